---
state: fixed
id: H9
---
# Several sweeps worked on one large knot at once, and refuted each other's accusations

H9.
Found while H9, which an independent review had reported, was being fixed and checked.

## How it showed
Among 64,000 waits on eight hosts that shared six cores, cycles stood for 3 to 5 s. That was later than at 094eee6, where the cause was already present.

## The cause
A host that chose victims asked nobody, so every 300 ms another began a sweep of the same knot. A trace showed five at once, each with other waits and so with other victims. Each victim
broke cycles of which the other sweeps had accused theirs. Those were let off, and their remaining cycles waited for a later sweep. About 20,000 confirmations were begun for 8,500 victims.

The second look of a sweep was suspected, since it builds the graph again. Without it, two alternating runs were no quicker.

## The fix
A sweep that is still choosing after 100 ms tells the hosts whose waits it has, and again every 100 ms for up to a second. They begin no sweep meanwhile, and give up one that it outranks.

## What it costs
Beside a large knot, a cycle that closes just after a sweep has gathered may wait a second longer for the next one. The peers' protocol has changed.

## Tests
`other_hosts_do_not_sweep_a_knot_while_one_is_choosing_its_victims` counts accusations: 2,373 for as many victims, against 5,006 for 2,375.

The first reproducer ran four times in turn with two earlier builds: test builds, on six cores of a machine with two to four times as much work as cores. It failed once, so [a part remains](knots-on-starved-hosts.md).

| build | the median cycle, in s | the longest |
| --- | --- | --- |
| 094eee6 | 1.3, 1.2, 1.2, 1.8 | 2.3, 2.2, 2.3, 2.5 |
| bc0829a9 | 1.8, 0.7, 1.5, 2.6 | 3.6, 1.8, 2.5, 4.1 |
| with this fix and [the limit on time](starved-sweep-had-no-time-limit.md) | 1.1, 1.0, 0.9, 1.6 | 3.3, 2.0, 2.1, 3.0 |

No one change was found that made bc0829a9 later than 094eee6.

## An independent check
Knots and gridlocks were simulated beside one starved host, with and without this fix. It [made cycles late there](starved-host-held-off-the-sweeps.md), which is fixed. The first reproducer was not run again.
