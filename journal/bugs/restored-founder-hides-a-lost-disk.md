---
state: fixed
---
# A restored founding disk hid a lost one, and commits vanished without a word

New.
Found by the independent check of [another fix](restored-founder-voids-every-word.md).

## How it showed
An added host with three replicas went back to its first disk, one guardian was wiped, and the other had missed the last commits and rebooted.
The group opened without those commits, although a lost disk beside a reboot must wait for the operator. It took only that the wiped host heard the laggard before the founder, or that the laggard had no entry at all.

## The cause
An empty replica took any founder's word that it had forgotten nothing, even when it held the group's entries by then, or the founder did. From then on it counted as a sound disk, unless it was later found to lack a commit.

## The fix
- A founder is believed only in the epoch that it founded, while its log shows nothing later, and in a first epoch only by a replica without entries.
- A replica says in its answers that it has believed a founder, until it has passed the gate. Beside a founder that is behind, it counts as behind too.
- A founder that lacks a run of its own is behind on any machine. Other replacements are excused from that.

## What it costs
An answer at the gate has one more field. If an added host's first disk is made twice, the first run was heard, and so many guardians are still at the gate that they and the founder are a majority, the group now waits for the operator.
With every guardian's disk lost as well, nothing is left that could tell a restored founder from a new one.

## Tests
`a_restored_founder_does_not_hide_a_lost_disk_whoever_starts_last`, `a_restored_founder_hides_no_lost_disk_from_a_replica_that_never_had_an_entry` and `nor_does_a_restored_founder_on_another_machine` each lose a commit without the fix.
`a_restored_founder_does_not_hide_two_lost_disks_of_four` passed before too.

## An independent check
By reading, and nothing was run. The rules hold in every order of answers that was traced, and a believer's mark and a founder's lag both outlive a restart.
**A narrow gap seems to be left.** If the laggard has no entry, only its memory of the founder's earlier run gives the founder away, and forerunners are not on the disk.
If it notes the new run and restarts before any answer of its own has arrived, nobody can find the founder behind, and the wiped replica counts as sound again. That [was then reproduced and fixed](laggard-forgot-the-founders-run.md).
