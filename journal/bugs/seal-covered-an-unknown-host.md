---
state: fixed
---
# A rotation that reached one host had the log of a newly added host set aside

New.
Found by an independent tester of the operator's tools, on real processes.

## How it showed
One host and a second operator were cut off. The first operator added a host and moved one of its guardians, and commits were confirmed there. The second ran `fleet rotate`.
When the cut healed, all four replicas of the new host's log were set aside as forged.

## The cause
A [seal](several-removed-keys.md) lists the groups that it leaves out, so it covers every host that its signer has not heard of. That is right only for those that are added after the shut-out is known.

## The fix
Nothing is sealed [unless most hosts answer](seal-refuted-another-operators-rosters.md). A new host's id is agreed with most hosts, so the signer then knows of the host or of a bid for its id, and leaves that id out too.
To cover only the known hosts would let old keys forge a roster for a later one, by way of a host that had heard of neither.

## What it costs
Nothing more. The decrees are as they were.

## Tests
`a_rotation_that_reaches_one_host_spares_the_log_of_a_host_that_it_has_not_heard_of`, which fails without the fix. The tester's case now keeps every commit. No test has a bid whose host the signer does not know.

## An independent check
On real processes the first case keeps every commit. But the new host's log was still set aside if the hosts that had the bid in common with the small side died, and the second operator replaced one and rotated, or removed two.
A replacement answers without the bid, and a removal makes the majority smaller. Each way lost the log in every run, three or more, and kept it if the last command came after the cut had healed.
That is [fixed](seal-counted-a-replacement.md) too.
