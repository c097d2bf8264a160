# A group whose ward is dead replaces no guardian that dies later

New. Open.
Found in the course of the other fixes. By whom was not recorded.

## How it showed
A ward dies and is neither replaced nor removed. If one of its guardians then dies too, however much later, that log has no majority until one is back or an operator reopens it. Nothing is lost, and no promise covers two replicas of four.

## The cause
A ward keeps its seat until it is removed, so its group has no replica to spare, and a move needs a majority.

## The fix
None was built. Two guardians cannot tell this from a cut between them and the other two. They could reopen the group by themselves, since any two of three guardians overlap, but that would void the log of a ward that is only cut off, and it
[would lose commits beside a machine that was set back](reopening-from-a-set-back-survivor.md). So the only cure comes before the second death: lend the dead ward's seat to another host after the grace, and give it back.
That was not built. A host that finds itself out of its own group stops as removed, and the holder of that seat dissolves the group as its executor, so a slip there would delete the log of a host that is only away.
`fleet replace` or `fleet remove` of the first host closes the window, and `AmalgamGroupAtRisk` asks for that.

## Tests
`a_group_outlives_a_ward_and_a_guardian_that_die_long_after_each_other` is expected to fail.
