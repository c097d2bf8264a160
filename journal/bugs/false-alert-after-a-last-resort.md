---
state: fixed
---
# After the last resort from a busy host's whole log, its guardians falsely say that commits may be lost

Found by an independent check, through the audit's `failover_after_the_last_resort`.

## How it showed
A busy host outlived the disks of its three guardians, which then fetched its log. After `fleet refound` each raised `AmalgamCommitsMayBeLost` for that exact copy.

## The cause
A founding lists the checksums of only 64 uncommitted entries, and a copy that ended later was taken for a fork.

## The fix
The roster already has the running checksum of the log's end. A copy that reaches that end is compared there. It costs nothing.

## Tests
`exact_copies_of_a_long_uncommitted_tail_raise_no_alert_after_the_last_resort`.
