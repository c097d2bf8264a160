---
state: fixed
---
# After a pause, hot keys at their limit jammed for seconds in about one run of ten

Found by the test suite, when other changes had shifted seed 3 of `hot_keys_at_their_limit_recover_from_a_pause_even_if_no_owner_can_yield`.

**Cause.** The window for tries that cannot yield shrinks by a quarter of a place for each crowded try. In the first moments after a pause that is too slow, and so many begin that the queues jam.
A crowded try also takes extra places while it runs, which acts at once, but it took only two.

**What was tried.** Each row is 24 fresh seeds of a harsher trace: 2,550 a second, with a pause of 0.5 s. The figure is the mean, over the seeds, of the slowest transaction that was due 1.5 s or more after the pause.

| change | ms |
| --- | --- |
| none | 301 |
| a crowded try takes three places; **four** | 251; **233** |
| the window shrinks twice as fast | 406 |
| it grows half as fast; twice as fast | 428; 1,120 |
| a waiting second earns one place, not three | 309 |
| it earns seven, and a crowded try takes three; four | 276; 279 |
| it grows a fifth faster, and a crowded try takes three; four | 292; 268 |

**Fix.** A crowded try takes four places. On the test's own trace, seeds 1 to 24 then all recovered, with nothing slower than 127 ms. Before, seeds 3 and 21 jammed, with 736 and 611 ms.

**How sure this is.** Not very. The mean of a row is uncertain by about 40 ms, and none of 24 against two of 24 could be chance. This tunes a constant, and the controllers still need a new design.

**Cost.** On a host with a small window, one crowded try that is stuck holds back the next request for up to a second, where it was a third of one.
`a_request_waits_for_crowded_tries_but_not_for_sleepers` now ends both of its crowded tries before it expects room.
