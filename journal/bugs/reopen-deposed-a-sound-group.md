---
state: fixed
id: H14
---
# `fleet reopen` kept deposing a group whose missing host had returned

H14.
Found by the independent reviews of `7223469`.

## How it showed
The group had its majority again, but its ward was deposed five times a second until the command's timeout of ten minutes.

## The cause
The command no longer asked the hosts that had not answered at first. It took each new leader's entry for a reason to call another vote.

## The fix
An entry of a later term that is no handover can only be a leader's, and so shows that there is a majority. The command then stops, and asks all hosts again.

## Tests
`it_leaves_a_group_alone_once_a_missing_host_has_returned`. The first reproducer ends at once.

## An independent check
The first reproducer was run again, and passes. The ward was deposed once, and all 20 transactions committed.
