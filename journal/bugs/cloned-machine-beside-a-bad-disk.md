---
state: fixed
---
# A cloned or rolled-back machine can lose a commit beside another bad disk

New.
Found by the independent check of [another fix](set-back-machine-overwrites-commits.md).

## How it showed
A commit can vanish if a group has a bad disk and, at the same time, a machine that was set back to a snapshot with its memory by a hypervisor that shows no generation, or a clone with the same machine id, name, network card and paths that runs beside its original.
The gate's model and a story in memory show it.

## The cause
Such a machine has all the proof that a healthy one has: it has passed the gate, or finds a marker that its log reaches. Together with a replica that missed the commit it vouches for the bad disk, and the three go on without
the fourth.

## What was tried first
The three cannot tell this from one bad disk beside a dead host, where promise 2 demands that they go on: every bit that they hold is the same. So it needs proof from outside the machine's image.
[The hypervisor's generation](hypervisor-generation-was-ignored.md) now gives that for snapshots and clones with memory, where the kernel shows one. No fix exists for a machine that is shown nothing, or for a
clone that boots with the same id, name and card: the count does not tell machines apart. [A clone with another name or network card](clone-with-the-same-machine-id.md) is told apart. `amalgam fleet replace` rules out the clone, since it voids the old certificate.

## With six replicas
The bad disk must hear five, and so a sound holder of the commit. That ends the case above: `a_machine_that_goes_back_with_its_marker_misleads_no_empty_disk_among_six`.
A rolled-back ward could still lead the bad disk onto its new branch, until [two more rules](../replicas-by-counting.md#forks) ended that. So this is left only for smaller groups.

## The two histories
The group is {0, 1, 2, 3}. At time T all logs are equal, and host 1's machine is saved with its memory. It is shown no generation.

| | A: one lost disk | B: the loss |
| --- | --- | --- |
| at T | hosts 1 and 3 are paused, and host 0 dies | host 3 is paused |
| then | nothing | hosts 0 to 2 commit, and host 0 dies |
| a minute later | host 2 starts on an empty disk, and 1 and 3 resume | host 2 starts on an empty disk, 1 is reverted to T, and 3 resumes |

Hosts 1 to 3 hold the same bits in both, and host 0 is silent for ever. In A a majority runs with one lost disk, so the second promise demands that host 2 catches up from 1 and 3, and that they decide host 0's transactions.
To wait for host 0 would close B, but in A nothing would ever be decided. So with four replicas the first two promises cannot both be kept here. Six keep both.

## If a lost disk waited for all
A second reader objects that host 2 might wait for host 0 or an operator. In A a majority is in reach and has every commit, so that wait would break the second promise after two ordinary faults, with no word that could end it: none covers a lost disk.
Nor would it close the gap. Give host 2 an old disk in B, and a plain reboot in A, and the same commit is lost.

## The bound
In a group of under six, a machine that was cloned or rolled back counts as two bad disks, so this case has three. Six replicas bear it.
That harmless history has nothing in doubt, so a group could abort all new work in it and still keep the second promise. [A transaction in doubt](three-bad-disks-across-reboots.md#the-argument-with-a-transaction-in-doubt) closes that gap: let one be prepared on host 3 at T.

## The fix
That argument shows only that the first two promises conflict here. Everywhere else a group then waits, so now it does here too. A replica of four that is not up to date hears all four, takes the best of their logs, and follows
[the six's rules for forks](../replicas-by-counting.md#forks). `group/recovery/rollbacks.rs` has the rule. Two up-to-date replicas are still enough in these cases:

| case | why it is safe |
| --- | --- |
| The fleet has the word on rollbacks | Nobody who says that it is up to date is wrong |
| The operator vouches | The statement now names rollbacks and clones too |
| `disks_are_never_restored` is set, and the disk is not lost | The asker has forgotten nothing |
| It is a newcomer that has run ever since it was a learner | The same |
| Nothing was committed since a reopening | There is nothing to forget. One sound survivor is enough to show that |

Three replicas hear all anyway, and five commit on four disks.

A first trial only let `needs_count` hold for four. That also made the guardians of an added host wait before they believed its founder, which the rule does not need.

## What it costs
[A host of four that reboots beside a dead one now waits](reboot-beside-a-dead-host-of-four.md), against the second promise. The main path is unchanged.
At first machines that show a VM generation were spared that, [which was not safe](booted-clone-with-a-generation.md).

## Tests
`a_machine_that_goes_back_with_its_marker_does_not_vouch_for_an_empty_disk` was expected to fail, and passes. `four_replicas_keep_every_commit_beside_any_reverted_machine_and_any_bad_disk` tries every pair of seats.
`a_machine_that_goes_back_unawares_vouches_for_no_empty_disk` runs on real processes. The model's `by_default_a_machine_that_is_cloned_or_set_back_is_safe_beside_a_bad_disk` holds with the rule, and loses a commit without it.
[The tests that demanded the unsafe opening](../changed-tests-gate.md) were changed.

## An independent check
By reading, the proof holds for a machine that differs in nothing: promise 2 demands both a reboot and a lost log beside a silent host, and the loss needs no more than those two steps.
It did not hold for clones that share only their machine id. One of those lost a commit on real processes, and that is now fixed.
