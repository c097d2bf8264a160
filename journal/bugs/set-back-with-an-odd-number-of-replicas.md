---
state: fixed
---
# With three replicas or one, a VM rollback can lose a commit

New.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
In a fleet with three replicas or one, a machine that is reverted to a snapshot with its memory can lose a confirmed commit, if its hypervisor shows no generation and it reaches only the replica that missed that commit.
The default of four is safe, and [so are five and more](set-back-with-five-replicas.md), but a fleet of three hosts has only three. `init` used to choose that silently. Later it named the risk, and asked for `--replicas`.

## The cause
Two majorities of three may share only the reverted machine. So it and the laggard force a second entry for one place, and neither [checksums](set-back-machine-overwrites-commits.md) nor pledges meet anybody who knows better.

## The fix
No such fleet runs any more, unless the operator has [given the word that no machine is rolled back](../never-rolled-back.md), or it has three replicas and its machines show a VM generation. That holds for existing fleets too.
A rollback in spite of that word is [a false word](false-word-loses-commits.md).

## Why no rule could fix it
None that bears a dead host exists without [a generation](hypervisor-generation-was-ignored.md). The ward and the laggard hold the same bits as a majority whose third replica died just after the snapshot, and promise 2 demands that those go on.
To wait for all three would stop a fleet for every dead host, which is far commoner than this fault. With one replica nothing can save it.

The loss is now louder. A machine that finds itself set back logs `COMMITS MAY BE LOST` for each group of three in which it does. A guardian of three that must give up a branch keeps it as a copy aside, which raises the alert,
although it may never have heard that the branch was committed. A ward that has restarted may instead wait beside both branches.
It does so [also if the other branch comes as a snapshot](branch-dropped-for-a-snapshot.md), and no record of the losing branch is then mixed into the other.

A guardian still gives way to a snapshot in silence if the ward had not heard it for 64 entries, and it got nothing that the ward wrote after hearing it again. That is one round trip after its return.
The winning branch has no sign of where that was, so it would have to keep every checksum for as long as a guardian is away. Checksums at growing distances were tried, and missed a single entry against 2,000.
The only other way is not to count a returning guardian until it has one more entry. That was not built: it would save no commit, and would hold up decisions whenever that entry cannot be written, as behind a handover.

## The two histories
The group is {0, 1, 2}. At time T all logs are equal, and host 0's machine is saved with its memory. It is shown no generation.

| | A: one dead host | B: the loss |
| --- | --- | --- |
| at T | hosts 0 and 2 are paused, and host 1 dies | host 2 is paused |
| then | nothing | hosts 0 and 1 commit, as the second promise demands, and host 1 dies |
| a minute later | hosts 0 and 2 resume | host 0 is reverted to T, and host 2 resumes |

Hosts 0 and 2 hold the same bits in both. To wait for every replica that could hold a newer commit is to wait for host 1, for ever. In A two of three run with sound disks, so the second promise forbids that.
Both machines are frozen whole here. If host 2 was only cut off, host 0's clock has lost time against its own, which a second reader suggested as a sign. But it has lost the same time in A, if host 0 was saved at T and resumed from that image: a rollback is a second resumption of one image.

## Tests
`init_makes_fewer_than_four_replicas_only_when_it_is_asked_to` and `no_removal_leaves_a_log_with_three_replicas` show that no fleet gets there by default.
`a_small_fleet_serves_nothing_and_changes_nothing_before_the_word_and_then_opens_whole` and `a_vm_generation_stands_in_for_the_word_with_three_replicas_and_not_with_fewer` hold the fix. The two former expected failures are tests of a false word. `a_commit_that_three_replicas_have_replaced_is_kept_aside_and_reported` passes, and fails without the change.

## An independent check
By reading, the proof holds, since a revert looks to the ward like a pause. It shows that with three replicas promises 1 and 2 cannot both be kept.
