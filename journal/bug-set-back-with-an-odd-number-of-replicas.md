# With an odd number of replicas, a machine that is set back can replace a commit

New. Open.

## How it showed
In a fleet with one, three or five replicas, a machine that is reverted to a snapshot with its memory can lose a confirmed commit, if its hypervisor shows no generation and it reaches only replicas that missed that commit.
The default of four is safe, but a fleet of three hosts has only three. A story in memory shows it for three.

## The cause
Two majorities of an odd number may share only the reverted machine. So it and the laggards force a second entry for one place, and neither [checksums](bug-set-back-machine-overwrites-commits.md) nor pledges meet anybody who knows better.

## The fix
None that keeps promise 2 exists without [a generation](bug-hypervisor-generation-was-ignored.md). The ward and the laggard hold the same bits as a majority whose third replica died just after the snapshot, and promise 2 demands that those go on.
To wait for all three would make three replicas bear no dead host. To refuse an odd number unless the site sets `machines_are_never_set_back` would save no commit, and would teach small sites to give a word that takes away their pledges.

## Tests
`a_ward_of_three_replicas_that_is_set_back_forces_nothing_with_a_laggard` is expected to fail.

## An independent check
By reading, the proof holds, since a revert looks to the ward like a pause. But it shows only that promises 1 and 2 cannot both be kept: quorums of three in three, or four in five, would save the commit at the cost of bearing one dead host fewer, and were not tried.
With one replica nothing can save it.
