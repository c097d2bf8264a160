---
state: fixed
---
# A reopened group lost a commit if a newcomer that had been rebuilt was removed

New.
Found by an independent check.

## How it showed
An independent reading of [an earlier fix](newcomers-trusted-an-old-survivor.md) found it, and a story confirmed it. Both newcomers and one survivor committed. That survivor was restored, one newcomer was wiped and the other was removed.
The group then opened without the commit, and without asking.

## The cause
A newcomer counted as never rebuilt if no survivor had answered an earlier run of it. One that is removed has no later run, and the gate does not wait for it.

## The fix
A newcomer that a survivor has ever answered must also have answered at this gate.

## What it costs
If such a newcomer is removed before it was rebuilt, and a survivor has no proof of its disk, the group asks for an operator.

## Tests
`nor_does_one_whose_fellow_newcomer_was_removed`.

## An independent check
On real processes, with cuts that kept a commit from one survivor. In the case above the group waited, and the build of 7223469 opened without the commit.
In 120 random cases the members were then wiped, restored to before or after the reopening, replaced, removed, rebooted or left down, with two or three bad disks that the fault model bears. None lost the commit: 11 served it, and 109 served nothing within 5 s. That earlier build lost it in 6 of 42.
Whether each of those waits was needed was not judged.
