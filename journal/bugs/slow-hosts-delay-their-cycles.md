# Cycles through a host that is far slower than the rest can stand for over 3 s

H21. Open.
Found while H21, which an independent review had reported, was being fixed and checked.

## How it showed
If some hosts take over half a second longer than the rest to be heard, a cycle through them may be broken after more than 3 s.

In the detectors' simulator, with two such hosts of eight, the worst of 210 cycles stood for 2.3 s at 400 ms, 3.1 s at 600 ms and 6.0 s at 800 ms. In gridlocks the worst [is 2.6 s at 400 ms](gridlock-beside-slow-hosts.md), and was 9 s at 800 ms.

## The cause
A cycle waits for a slow host up to five times: twice in the sweep, once for the accusation, and twice in the confirmation. A sweep also gives up on a host after 750 ms, and then only the slow hosts' own sweeps see it.

## The fix
A sweep that waited for 2.5 s was tried. At 800 ms it gave 3.9 s, and 3.6 to 4.5 s in the gridlocks, and below that it changed nothing. It was not kept: those cycles were still late, and beside a dead host it would keep its host from the next sweep for as long.
Then a host that had been silent was also asked to send its waits with its neighbours, and a sweep waited for 1.2 s. Over four seeds the worst was 2.1 to 2.6 s at 600 ms, 2.4 to 2.9 s at 700 ms and 2.7 to 3.1 s at 800 ms.
That was not kept either. The test below passed only by its seed, and the longer wait would cost time beside a dead host, which the promise covers, for the sake of round trips that it does not.
Left to try: the same, and to confirm from a quick host. Three delays would remain, so nothing helps from 1 s on.

## Tests
`cycles_are_broken_in_time_although_two_hosts_are_800_ms_slower` is expected to fail. `so_do_two_that_are_400_ms_slower_than_the_rest` passes.
