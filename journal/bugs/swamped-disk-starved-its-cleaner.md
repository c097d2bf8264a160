---
state: fixed
---
# A disk that was far behind starved its cleaner, and rival copies could put it ever further behind

New.
Found by the simulator.

## How it showed
In three seeds of 25,000 a log that was nearly all garbage grew to thousands of segments. Its host then took more than 14 s to read it back, or to remove it. Nothing was lost.
All three have segments of 2 kB and fsyncs of 6 ms or more; it was not seen with real processes.

## The cause
The cleaner had two steps of an eighth of a segment waiting for the disk, behind up to eight segments of entries. So on a disk that never caught up it got a thirtieth of the writes, or less.

Nor did anything bound that queue. Entries are shed when it is long, but each new incarnation costs a write too, and two copies of a host that both start keep outbidding each other.

## The fix
Copying may take up to half of what waits for the disk. A replica whose disk is 24 segments behind drops the messages that would teach it a new incarnation, as the network might have.

## What it costs
While a disk is behind and its log needs cleaning or filling, entries get as little as half of it.

## Tests
`the_cleaner_keeps_up_on_a_disk_that_is_always_far_behind` and `a_flood_of_incarnations_leaves_a_slow_disk_only_seconds_behind` each fail without their half of the fix. The seeds are
201002469, 2199223258089 and 2199223263892.

## An independent check
Both tests fail without the fix. A guardian that restarts while the other disk of its majority is swamped gets in afterwards (`a_guardian_that_restarts_beside_a_swamped_disk_gets_in_once_that_has_caught_up`). By reading, copying never takes more than what else waits, even on a disk that hangs, and a dropped incarnation is like a lost message.
