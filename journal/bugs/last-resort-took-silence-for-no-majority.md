---
state: fixed
---
# The last resort went ahead if the survivor missed only its leader, or its cut had just healed

New.

Found by an independent tester of the operator's tools, on real processes.

## How it showed
A log worked, but the operator reached only one of its guardians. With the link from that guardian to the ward down, `fleet refound --accept-data-loss` went ahead, and the ward kept 1 of 126 confirmed commits.
It also went ahead if the guardian had been cut off from all, and came back between the command's two tries.

## The cause
[The first fix](last-resort-on-a-working-log.md) took a leader that showed no majority for proof that there was none. The other guardians trusted their leader and ignored the survivor's trial, which looked like silence.
And the doubt lasted a second, while its verdict was kept for thirty.

## The fix
The survivor calls the roll four times a second, until 30 s after the operator last asked. Every member that is past the gate answers, and says whether it lacks records and whether its leader has just shown it a majority.
The survivor refuses if a majority votes and a voter that it knows of lacks no record, which is the operator's own rule. It agrees only if the last five calls have not found that.
A replica that is at the gate or lacks records now asks too, and so does a ward that does not lead.

## What it costs
`Probe` has one new optional field and `CaughtUp` two, which are sent only during a roll call. A follower of an earlier version does not answer, and counts as gone. No format on disk changes.
The last resort takes three seconds more from the replicas that did not ask before. A majority behind a cut [still looks dead](last-resort-behind-a-cut.md).

## Tests
`a_survivor_that_reaches_any_member_of_a_working_group_refuses_the_last_resort` and those after it. `a_survivor_agrees_to_the_last_resort_if_the_majority_is_gone` and the two after that show that it does not refuse too much.

## An independent check
On real processes, one run each. Both of the tester's cases are refused and keep every commit. So is a third, in which the ward is cut off from two guardians.
The last resort still went ahead, and kept every commit, from the ward alone, from one guardian, from two, and after three disks were wiped in a power loss.
