# During a slow start, a cycle beside cut links can stand for over 3 s

New. Open.

## How it showed
While hosts recover from a full network, or a wide fleet is far behind, a cycle may be broken late if links are also cut and letters are lost. In the detectors' simulator one stood for 5.9 s.

That was one of 400 races with the lull forced on and no links but those of calls. No victim was false, and no deadlock stood for good. Single cycles on 400 hosts with the same cuts and no losses took up to 2.1 s, in eight runs.

## The cause
[The fix for a full network](bug-full-network.md) has a sweep begin up to 0.5 s later, and repeat a question only after 500 ms and by one detour. So each question that meets a cut link, or is lost, costs half a second. This is reasoned: the late race was not traced.

## The fix
The lull stays, since the collapse that it ends is worse. Two changes were tried on 300 races. With all four detours on repeats, three were late. With a detour on the first question, one was, at 3.25 s. Both add letters when there is least room for them, so neither was kept.
Left to try: the second together with quicker repeats for a sweep that awaits only a few hosts, measured on 240 real hosts.

## Tests
`detours_are_in_time_during_a_lull_too` is expected to fail. It first shows that the same race is in time without the lull.
