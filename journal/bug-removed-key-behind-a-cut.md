# A host that is cut off during a removal, and runs on, still believes the removed key

S4. Open.

## How it showed
If whoever has a removed host's key reaches a running host that neither the operator nor any peer has reached since the removal, that host believes it. A forged roster then spreads when the cut heals.
`remove` and `replace` name such hosts, and stopping them before the cut heals does not undo what they have been told.

## The cause
A running host hears of a decree only from others, and any member is believed about any roster.

## The fix
[A host that starts](bug-removed-key-at-a-start.md) is covered. The same rule for every new link was considered and not built: each dial would wait for a majority of some group, and a birth host without one could no longer answer a fence.
What is left to try is that rule for the links of a host that has lost its majority, or rosters that carry the signatures of the majority that committed them.

## Tests
`a_host_that_was_cut_off_during_a_removal_does_not_believe_the_removed_key` is expected to fail.
