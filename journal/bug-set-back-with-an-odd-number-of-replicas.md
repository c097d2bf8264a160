# With three replicas or one, a machine that is set back can replace a commit

New. Open.

## How it showed
In a fleet with three replicas or one, a machine that is reverted to a snapshot with its memory can lose a confirmed commit, if its hypervisor shows no generation and it reaches only the replica that missed that commit.
The default of four is safe, and [so are five and more](bug-set-back-with-five-replicas.md), but a fleet of three hosts has only three.

## The cause
Two majorities of three may share only the reverted machine. So it and the laggard force a second entry for one place, and neither [checksums](bug-set-back-machine-overwrites-commits.md) nor pledges meet anybody who knows better.

## The fix
None that bears a dead host exists without [a generation](bug-hypervisor-generation-was-ignored.md). The ward and the laggard hold the same bits as a majority whose third replica died just after the snapshot, and promise 2 demands that those go on.
To wait for all three would stop a fleet for every dead host, which is far commoner than this fault. With one replica nothing can save it.

The loss is now louder. A machine that finds itself set back logs `COMMITS MAY BE LOST` for each group of three in which it does. A guardian of three that must give up a branch keeps it as a copy aside, which raises the alert,
although it may never have heard that the branch was committed. A ward that has restarted may instead wait beside both branches.
But a guardian can tell only while the two logs can be compared. If the other branch has gone on so far that it comes as a snapshot, the first is still dropped. And the ward may fetch a record from the branch that loses.

It was tried to keep in each snapshot the checksums of the last 16 entries, of every second one of the last 32, and so on. Branches of 30 to 200 entries were then kept aside, but not one of a single entry against 2,000.
That was left out, since a simulated host with segments of 2 kB then kept too much on its disk (seed 2199023256091). Whether the larger snapshots were the cause was not found out.

## Tests
`a_ward_of_three_replicas_that_is_set_back_forces_nothing_with_a_laggard` and `so_is_one_that_gives_way_to_a_snapshot` are expected to fail. `a_commit_that_three_replicas_have_replaced_is_kept_aside_and_reported` passes, and fails without the change.

## An independent check
By reading, the proof holds, since a revert looks to the ward like a pause. It shows that with three replicas promises 1 and 2 cannot both be kept.
