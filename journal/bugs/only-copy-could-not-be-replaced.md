---
state: fixed
---
# With one replica, a backup from before a rotation could never be used again

New.

Found by an independent tester of the operator's commands, on real processes.

## How it showed
A host without guardians was restored from a backup that was older than the last `fleet rotate`. Its certificate was void, and `fleet replace` refused it, so no command let the last copy of its data in again.

## The cause
`replace` is the only command that issues a certificate to a host which does not answer, and it assumed that the log would be rebuilt.

## The fix
With `--old-machine-is-off` it makes the directory for such a host too, and says to put the old `log/` into it. The daemon refuses to start on the empty one, as before.

## What it costs
Nothing.

## Tests
`a_log_without_guardians_can_be_given_to_a_new_machine`.

## An independent check
On real processes, in fleets of two and three, for a founder and an added host, and after a new authority. Each time the daemon refused the empty log, served the old one, and could be rotated again.
**A fleet of one host is not helped.** `replace` says that no host answers. The restored daemon serves its data, since its own map is old too, but the operator's map refuses it, so no `fleet` command reaches it again.
