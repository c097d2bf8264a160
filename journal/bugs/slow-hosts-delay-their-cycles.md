---
state: fixed
id: H21
---
# A deadlock through a host whose answers are over 700 ms later than the others' could stand for over 3 s

H21.
Found while H21, which an independent review had reported, was being fixed and checked.

## How it showed
If some hosts take over half a second longer than the rest to be heard, a cycle through them may be broken after more than 3 s.

In the detectors' simulator, with two such hosts of eight, the worst of 210 cycles stood for 2.3 s at 400 ms, 3.1 s at 600 ms and 6.0 s at 800 ms. In gridlocks the worst [is 2.6 s at 400 ms](gridlock-beside-slow-hosts.md), and was 9 s at 800 ms.

## The cause
A cycle waits for a slow host up to five times: twice in the sweep, once for the accusation, and twice in the confirmation. A sweep also gives up on a host after 750 ms, and then only the slow hosts' own sweeps see it.

## The fix
[A sweep now waits for a slow host twice](../confirm-first.md): for its waits, which come with its neighbours, and for its part of the confirmation. It gives up on a host after 1.2 s.
The worst of 560 cycles, in 8 seeds, stands for 1.7 s at 400 ms, 2.3 s at 800 ms and 2.7 s at 1 s.

## What was tried before
A sweep that waited for 2.5 s was tried. At 800 ms it gave 3.9 s, and 3.6 to 4.5 s in the gridlocks, and below that it changed nothing. It was not kept: those cycles were still late, and beside a dead host it would keep its host from the next sweep for as long.
Then a host that had been silent was also asked to send its waits with its neighbours, and a sweep waited for 1.2 s. Over four seeds the worst was 2.1 to 2.6 s at 600 ms, 2.4 to 2.9 s at 700 ms and 2.7 to 3.1 s at 800 ms.
That was not kept either. The test below passed only by its seed, and the longer wait would cost time beside a dead host, which the promise covers, for the sake of round trips that it does not.

In a third attempt, a host notes who has just answered after 450 to 1,200 ms. Its sweep asks such a host for its neighbours and its waits at once, and waits for it as long as its last answer took. A dead host costs nothing, since it has not answered. That is done for at most four hosts, and not during a lull, since their waits come before the sweep has counted its room.

| the worst of 560 cycles, in 8 seeds | 500 ms | 600 ms | 700 ms | 800 ms | 1 s |
| --- | --- | --- | --- | --- | --- |
| without it | 2.7 s | 3.1 s | 3.5 s | 6.2 s | 7.4 s |
| with it | 2.2 s | 2.5 s | 2.8 s | 3.2 s | 4.0 s |

Four delays remained. To ask all slow hosts as soon as one is named changed none of those numbers.
It was undone, since a cycle in a gridlock at 400 ms then stood for 3.2 s: `nor_beside_slow_hosts_whatever_the_seed`, seed 9. Why was not traced.

Some limit must stay. A wait on a slow host has to be heard of, and then vouched for, or promise 4 is lost. So from 1.5 s on, no detector that compares no clocks is in time.

## Tests
`cycles_are_broken_in_time_although_two_hosts_are_800_ms_slower`, which failed before, and now has eight seeds.
