---
state: fixed
---
# A replacement or two removals let the small side of a cut seal, and a new host's log was set aside

New.

Found by an independent tester who attacked [an earlier fix](seal-covered-an-unknown-host.md), on real processes.

## How it showed
The large side of a cut added a host, moved one of its guardians and committed there. Then one or two of its hosts died for good, and a second operator on the small side replaced or removed them, and sealed.
When the cut healed, all four replicas of the new host's log were set aside as forged. No disk was restored, and every word was true.

## The cause
A seal needs most hosts to answer, so that one of them tells of any bid or claim. But a replacement answers under the old id and knows only what its operator knows, and a removal makes the majority smaller.

## The fix
For a seal, a host that was removed or replaced since the last one counts as a silent member of the fleet. If every host answers there is no other side, and the seal is made anyway.

## What it costs
More commands seal nothing, and say so: the removal of one host of four while another is silent, for one. A later `rotate` makes up for it.
A host whose whole directory was restored [was a bug of its own](seal-trusted-a-restored-host.md).

## Tests
`a_replacement_does_not_make_up_the_majority_for_a_seal`. The tester's three cases, with a replacement, with removals and with a reopening's claim in the place of the bid, now keep every commit.

## An independent check
On real processes. The two cases with replacements, of a bid and of a claim, now keep every commit. **Three others do not end well**, each in every run, and none if the last command comes after the cut has healed:
- **A restored directory does make up the majority.** A host that had heard the bid went back to a backup and came to the small side. `rotate` sealed there, and all replicas of the new host's log were set aside.
- **`add` still counts a replacement.** Both sides gave out the same id, and both machines confirmed commits. Afterwards the second's were set aside, and the first was out of reach.
- **So does `reopen`.** Both halves of one log were reopened. Its host then stayed closed, while `reopen` and `refound` said that it had a majority.

The last two [have since been fixed](replacement-made-up-a-majority.md).

Another tester ran all three first cases again, also that with removals, and each kept every commit.
