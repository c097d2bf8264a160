# A slow link is not a full network

## The problem
In the calm runs on [400 machines](four-hundred-hosts.md), the slowest 1% spent half of their time waiting to begin. With the defaults, 6,868 of the 8,215 requests that the window delayed were on five hosts, which had counted 73 of the fleet's 77 epochs of a full network.
One of them refused 3,393. Five hosts are over 1% of all births, so they alone set the p99.

One round trip of over 100 ms is a jam. For 10 s after that, any delay over 10 ms shrinks the [window](one-window.md), down to a hundredth of a place in a fleet of 400. That drains a network which all hosts fill.
But one host's slow link stays slow, so its window never opened again. The rule for [stragglers](stragglers.md) needs late timers, which such a host does not have.

## The options
| | |
| --- | --- |
| A floor in proportion to the calls that a host serves | Only reasoned. It needs no message. But in a full network the floors would hold each other up, unless they were too low to serve a slow host's owners |
| Returns say whether the callee sees a jam | Only reasoned. A host that is held back gets hardly any |
| **Calls say whether the caller sees one** | They keep coming. The mark costs nothing while all is calm |

A host that sees a jam counts the calls that come from then on. If three quarters lack the mark, it gets a straggler's window of 128.
It goes on marking its own calls, so that hosts cannot excuse each other. Two things end the excuse: a delay of over 500 ms, since the calls in such a queue may be older than the jam, and a link whose calls are over three quarters its own.

So [a host that nobody calls is still held back](bugs/slow-link-needs-callers.md). A host of 0.3.0 never sets the mark. During an upgrade, a new host among old ones therefore holds back only at those two bounds.

## What it gains by itself
Eight simulated hosts at 600 a second for 4 s, with 5 s more to finish. One has fsyncs of 12 ms, and a link whose delay each way goes from 7 to 70 ms and back in 1.3 s. The cells are of that host's 205 to 216 transactions, for seeds 1 to 3.

| | not committed | p50, ms | p99, ms |
| --- | --- | --- | --- |
| defaults, before | 127, 112, 116 | never | never |
| **after** | 0, 0, 0 | 436, 269, 271 | 3,280, 633, 2,007 |
| `machines_are_never_rolled_back`, before | 30, 0, 0 | 349, 246, 238 | never, 1,838, 1,839 |
| **after** | 0, 0, 0 | 241, 246, 238 | 1,932, 1,838, 1,839 |

With twelve hosts at 1,800 a second, 330 of that host's 503 had not committed a second after the load, with the setting or without. Now it is 0 and 3.
What is left of the tail is retries: a call over such a link is sometimes given up, and its retry pauses for up to a second.

The price: the slow host's owners now hold locks again, for as long as their link needs. In that fleet of twelve, the p99 of those that never touch it went from 173 to 194 ms with the setting, and from 262 to 309 without.
The tests of full networks and rushes pass as they were. On real machines it has run only [with all other changes](four-hundred-hosts-again.md).

An independent check ran six hosts as processes, in single runs, and every history passed. Behind such a link of up to 100 ms each way, that host's p50 fell from 15 s to 0.4 s, and its p99 from 38 s to 2.3 s.
With a network that was full for all, nobody was excused. Two new hosts among four of 0.3.0 were, for 10 and 12 epochs: the longest queue was 364 ms against 166, and decisions stayed in time.
With hotter keys, two kills and a pause, the slow host's p99 fell from 61 s to 20 and 26, and that of the others rose from 22 s to 23 and 28.

Without the rule, `slow_links.rs` fails, with 115 of that host's 206 not committed. But it was narrowed after a real failure: it judges only what is due while [callers remain](bugs/slow-link-needs-callers.md).
And it leaves retries out of the wait to begin, rightly, since their pauses alone gave 575 ms with the rule and without. With seed 2 and the defaults, all that it judges commit, but only 78 of 216 need no retry.

## Hot keys are another matter
We guessed that the standard mix collapsed because waiting transactions filled the window. The machines' counters say no: it delayed 4,761 requests, against 228,348 that were refused and 691,318 retries that paused.
Those were retries in the lines of locks, and the jam was in the locks.

With the rule for [stuck holders](stuck-holders.md), 100 simulated hosts commit 14,800 of 15,000 a second, although six lose 40 to 50% of their time and a round trip takes 3 ms. We tried more rules for wary tries, in single runs.
The first column is the case of [the open bug](bugs/many-hot-keys-hold-up-cool-ones.md), whose limit is 270.

| | p99 of cool keys at round trips of 24 ms | 100 hosts: p99 of cool keys; p90 of all; aborts |
| --- | --- | --- |
| as it is | 339 | 135; 128; 10,116 |
| a holder is stuck only after 150 ms | 513 | |
| a stuck holder of a quiet key turns nobody away | 319 | |
| a cap of one turn | 352, with the row above | 151; 141; 12,374 |
| nobody passes a line uninvited, and the old have no extra place | 284 | 146; 146; 11,540 |
| that, and quiet keys turn nobody away | 292 | |

None met the limit, and those that we tried on the wide fleet made it worse. So none was kept.
