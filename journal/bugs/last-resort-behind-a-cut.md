# The last resort goes ahead beside a majority that neither the operator nor the survivor reaches

New. Open.

Found by its fixer, by reading.

## How it showed
Three members of a group work, and the fourth is cut off from them together with the operator. It agrees to `fleet refound --accept-data-loss`, so what the three have committed since the cut is lost.
The same holds if the cut heals only after [the last roll call](last-resort-took-silence-for-no-majority.md), a quarter of a second before the order, or if the links are not up again by then.

## The cause
The survivor hears exactly what it would hear if the three were dead.

## The fix
None exists for a full cut. Whatever refused here would also refuse when the three are gone for good, which is what the command is for. The plan names the silent hosts, and the operator must know that they are gone.

Some partial cuts could be told from death, and are not. Hosts outside the group are not asked what they reach. A member passes on its leader's word, but not which other voters it reaches or whether they lack records.
A survivor that is the ward and still leads goes by its own polls, and a copy that has no seat does not ask at all.

## Tests
`a_survivor_that_is_cut_off_with_the_operator_refuses_the_last_resort` is expected to fail.
