---
state: open
kind: stall
note: >
  The other survivor has the whole log, and `fleet refound` goes on from that.
---
# Wiping a survivor just after `fleet reopen` can stall the group

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
If a survivor loses its whole disk before the newcomers have caught up, and the other survivor has entered the next epoch or has rebooted, the group says that too few copies are left. Nothing is lost: the other survivor has the whole log, and `fleet refound` goes on from that.

## The cause
Three of the four new members have no log. The fourth sees just the same if those three had been rebuilt, had made a commit while it was cut off, and had then lost their disks. If it has rebooted in the old epoch, it may also have been restored from the next.

## The fix
No rule at the gate can tell these histories apart, and to open would lose that commit in silence. [The case in which the other survivor can prove that the epoch has not begun](wiped-survivor-stalls-its-group.md) is fixed.
Left to try: the command has the newcomers copy the log before it publishes the roster, as a move does. That was read through, and not built. Only a leader invites a learner and serves its pulls, and a reopening voids every replica but the survivors'.
Also, two of the gate's proofs (`is_unused_since_reopening` and `may_have_been_in_next_epoch`) assume that only survivors bring a log into the new epoch. They need new arguments and a model first, or this stall would become a lost commit.

## Tests
`a_survivor_that_is_wiped_after_the_roster_was_published_stalls_nothing` is expected to fail.
