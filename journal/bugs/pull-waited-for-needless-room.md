---
state: fixed
---
# A guardian on a small disk waited for ever for room that its pull did not need

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a test, a guardian restarted with two segments of entries that it had not applied, and stayed at the gate. The ledger that it tried to pull would have freed half of its disk.

## The cause
The pull asked for twice the size of those entries, on top of a reserve that counts them too. But only the records that the new ledger names are kept.

## The fix
The pull counts just those, and takes off what the reserve has for the entries that it gives up.

## Tests
`a_restart_on_a_full_disk_leaves_the_cleaner_its_reserve` showed it, unchanged, with seed 2, while the frames that say where the logs end were being added.

## An independent check
The test's load held on disks of 18 to 28 segments, with up to eight restarts in each checkpoint and with large ledgers. On a disk of 11 to 14 segments [the pull did not even begin](full-guardian-never-heard-the-tail.md), which is fixed.
