---
state: fixed
---
# When the round trip to a majority rose by 125 ms, almost nothing began for 20 s

Found by an independent check.

## How it showed
Two of six hosts are 140 ms away, and a near guardian dies. A transaction then needs 0.46 s, but at 60 a second the median was 15 to 21 s.

## The cause
The slow start took the rise for a jam, until its window of 10 to 20 s had passed.

## The fix
A queue grows or drains while hosts hold back. So a delay that stays within 5% for four rounds becomes the base.

## What it costs
A real jam whose delay holds that steady for four rounds is taken for distance, so hosts stop holding back for it. Owners still wait through those rounds. Neither was measured by itself. A commit has no further message or force.

## Tests
`a_majority_that_is_suddenly_far_away_holds_nobody_back_two_seconds_later`.
