---
state: fixed
---
# One starved host kept the quick ones from sweeping, and cycles stood for over 3 s

New.
Found by the independent check of [another fix](gridlock-beside-slow-hosts.md).

## How it showed
One of eight simulated hosts ended a turn only every 200 ms, and a knot of 16,000 waits stood for 3.4 s. With turns of 50 ms, a cycle in a gridlock stood for 3.0 s, where 1.2 s was the longest if no sweep made way.

## The cause
Hosts [make way for a sweep that is choosing](sweeps-of-one-knot-refuted-each-other.md), and gave up their own for one of an earlier round. They did so also if it took long only because its host was slow.

## The fix
A sweep says what its turns take. Nobody waits for one whose turns take 20 ms, except a host that is strained itself, which does so up to 100 ms. Those two cases now take 2.2 s and 1.4 s at most, over 16 seeds and 6.

## What it costs
Where all hosts take over 100 ms for a turn, their sweeps can again refute each other. The peers' protocol has changed.

## Tests
`but_one_starved_host_does_not_keep_the_others_from_sweeping`. The fix was tried only in the simulator.
