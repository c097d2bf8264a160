---
state: fixed
---
# A lost disk that had copied a rolled-back ward's branch made that branch win

Found by an independent check, in a story in memory. It has not been shown on real processes, since it takes a leader that goes on from a snapshot of its memory.

## How it showed
A ward of four commits an entry with two guardians. It is rolled back, and sends other entries to the third. One of the first two loses its disk.
The group then opened without the commit, although all four answered. That took a commit of which its last holder had not yet heard that it was one.

## The cause
The empty replica copies the longer branch, and each of its messages said where its log ended. So the ward saw two guardians on its side, concluded that the other side had never had a quorum, and counted the holder's vote.

## The fix
A guardian that is being rebuilt no longer says where its log ends, in groups of four or more.

The same story showed a wait without end or message, if both branches had one length and the holder knew of the commit. The empty replica asked for the false branch again and again. Now a branch that leaves a committed entry counts as refuted.

## What it costs
Where nothing tells the branches apart, [the group waits](lost-disk-between-two-branches.md).

## Tests
`a_lost_disk_that_has_copied_the_false_branch_does_not_count_for_it` and `a_lost_disk_takes_the_branch_that_is_known_to_be_committed_whatever_its_length`.
