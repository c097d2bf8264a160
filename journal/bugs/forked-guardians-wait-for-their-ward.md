# Guardians that hold two branches of a log cannot take over without their ward

New. Open.
Found by the simulator, in one of 6,000 seeds with a revert.

## How it showed
A ward was reverted, wrote a second branch to some of its guardians, and was then cut off from all three. Two held one branch, and the third held the other, which was longer.
They elected nobody until the ward was heard again. Meanwhile another host's fence at that group had no answer, so its stores stayed closed. Nothing was lost.

## The cause
A guardian needs the votes of both others. No candidate counts a vote from the other branch, and no guardian gives up its branch, since it may hold a commit.
Only the ward weighs the branches, and finds that one which two guardians lack can hold none.

## The fix
None was tried. A guardian could weigh the branches as the ward does. But it knows only where the others' logs end.
After two rollbacks they may leave its branch at different places, and its entries between those may be committed. So it would have to pull both logs before it gives any entry up.

## Tests
`guardians_on_two_branches_take_over_without_their_ward` is expected to fail. The seeds keep a reverted ward from its guardians for 2 s at most, and a decision is owed only after 5.
