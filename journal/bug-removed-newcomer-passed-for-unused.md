# A reopened group lost a commit if a newcomer that had been rebuilt was removed

New. Fixed.

## How it showed
An independent reading of [an earlier fix](bug-newcomers-trusted-an-old-survivor.md) found it, and a story confirmed it. Both newcomers and one survivor committed. That survivor was restored, one newcomer was wiped and the other was removed.
The group then opened without the commit, and without asking.

## The cause
A newcomer counted as never rebuilt if no survivor had answered an earlier run of it. One that is removed has no later run, and the gate does not wait for it.

## The fix
A newcomer that a survivor has ever answered must also have answered at this gate.

## What it costs
If such a newcomer is removed before it was rebuilt, and a survivor has no proof of its disk, the group asks for an operator.

## Tests
`nor_does_one_whose_fellow_newcomer_was_removed`.
