---
state: fixed
---
# A wait that outlasted its server's part in the transaction kept a true cycle standing

New.
Found by the independent check of [another fix](invented-waits.md).

## How it showed
A stateless server invented a wait for each of three callers, replied to them, and left its reports as they were. The true cycle that those three then formed was not broken.

## The cause
A wait was checked against its reporter [as it arrived](invented-waits.md), and at the confirmation. That second check refuted the accusation without asking the server, so no denial was noted, and each sweep made it again.

## The fix
Before a host shows its waits to a sweep, it drops those whose transactions no longer have a part at their reporters.

## What it costs
One more look at each wait for each sweep, which was not measured.

## Tests
`a_wait_that_outlasts_its_servers_part_keeps_no_cycle_standing`.

## An independent check
The test fails without the fix. By reading, only waits that a confirmation would refuse are dropped.
