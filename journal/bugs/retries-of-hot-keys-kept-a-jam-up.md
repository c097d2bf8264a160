---
state: fixed
---
# The retries of hot keys kept a jam up long after its cause

Found by benchmarks, and then played in the simulator.

## How it showed
Twelve real daemons lost most of their CPU for 5 s. Ten seconds later half of all tries were still turned away.

## The cause
The backlog got 20 to 160 turns a second on each host, with or without budget. It soon holds only work for the few hottest keys, and a lock lets one such try wait. So nearly all turns failed, and their number grew with the fleet.
They took the spare CPU. Locks were then held for longer, the keys stayed past their limit, and the backlog grew.

## The fix
When an old retry is turned away, a host whose timers are late gives others of that kind no free turn for 50 ms times the number of hosts. First tries, and retries after a failure, keep theirs.

Forty simulated hosts share six cores, at 500 transactions a second, and lose 70% of their time for 4 s. The median was 11 ms before. These are the figures for 5 to 9 s afterwards, with one seed:

| | commits a second | `overload` aborts a second | median, ms |
| --- | --- | --- | --- |
| before | 565 | 368 | 60 |
| no mark of backlog on any retry | 547 | 405 | 61 |
| no spacing of entries on congested hosts | 456 | 581 | 176 |
| any quick round trip ends the slow start | 430 | 838 | 225 |
| no free turn for 250 ms | 597 | 207 | 28 |
| **no free turn for a second** | 593 | 130 | 19 |
| that, and a failure costs four times the budget | 572 | 92 | 12 |

We had guessed that the spacing and the slow start fed the jam. Both help. The last row made the backlog itself last 2 to 3 s longer. On idle processors the rule only delayed the last retries after a power loss, by 3 s.

## What it costs
The last retries of a hot key commit up to 2 s later. [A key's backlog still drains slowly](wide-fleet-jams-on-slow-machines.md).

## Tests
`five_seconds_after_a_slow_spell_the_retries_of_hot_keys_delay_no_other_work`. Without the rule its median is 240 ms.
