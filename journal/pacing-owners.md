# Pacing the owners that cannot yield

## The problem
With [one cap on a lock's queue](one-cap.md), a pause of 500 ms at hot keys aborted up to one in twenty of the owners that do not retry. With two retries, over one in a hundred used up all three tries.
The holds before the cap lost none, but had a p99 of 2.8 s. Some work must wait while it holds nothing, and for an owner that cannot retry, the only such place is before `begin`.

## The design
A full queue lets such a try in, and marks it, as a router with explicit congestion notification does. Its birth host keeps a congestion window for these tries (`overload/window.rs`).
If a request has waited for a second, the host goes back to the plain cap. So it does if a marked try has not ended in 1.5 s, since a host with few requests never has one that waits (reasoned, and added after the runs below).
Owners that can yield never wait for the window.

## The options
All runs are simulated: 16 hosts, 2,400 a second, a tail of 8 ms. Each seed plays three cases: one host pauses for 500 ms, or eight for 300 ms, with no retries; and the first again with two retries.
A run is *clean* if nothing aborts as `overload`. The steps are the places lost for a marked try, and won for another. The variants were switches in a prototype.

| | clean runs |
| --- | --- |
| the cap alone | 0 of 12, with 68 to 1,253 refusals |
| mark where the cap would refuse; start at 4 places; steps of 0.5 and 0.05; a host that has stood still starts its window unasked | 9 of 12 |
| that, and win 0.2 | 2 of 12, most of them worse than the cap alone |
| that, and never under 3 places | 9 of 12 |
| that, and start at 2 places | 12 of 12 |
| that, and mark from two turns on | 11 of 12 |

A start at 2 places is wrong for busy hosts. With 4 hosts at 4,000 a second and early marks, a healthy second's p99 rose from 20 to 309 ms. The rows below mark from two turns on, and only marks start a window.

| | clean runs |
| --- | --- |
| start at what is under way at the first mark | 11 of 18 |
| at half of that | 13 of 18 |
| at what is usually under way | 16 of 18 |
| that, with steps of 0.25 and 0.025, and two places for a marked try | 39 of 42 |
| **that, and 3 more places for each second that the oldest has waited** | 42 of 42 |
| the same with three places for a marked try, and 4 for a second | 41 of 42 |
| that, and a host that has stood still starts its window unasked | 41 of 42 |

The last four rows differ by one or two refusals in a run, which may be chance. In the chosen row, 98% or more committed within a second. With two retries, the slowest of those due 2.5 s after the pause took 53 to 142 ms.
Its mean latency over the 3 s was 48 to 197 ms, against 18 to 35 ms for those that the cap alone let commit.

## What it costs
A host cannot know which keys a request will want, so all of one local user's owners that cannot yield wait alike. These are single runs of `sim-load --no-overheads --replicas 4 --drain 6 --retries 0`, with times in ms.

| arguments | the cap alone: lost | p50 | p99 | paced: lost | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `--hosts 16 --rate 2400 --seconds 3 --tail-ms 8` | 7 | 12 | 39 | 3 | 13 | **65** |
| `--hosts 4 --rate 4000 --seconds 3 --fault pause@1s+200ms:3` | 121 | 8 | 190 | 2 | 10 | 193 |
| `--hosts 16 --rate 2400 --seconds 5 --fault power_loss@1s+2s:3` | 1,552 | 8 | 993 | 906 | 10 | 1,169 |
| `--rate 600 --seconds 12 --round-trip-ms 4 --fsync-ms 2` | 141 | 23 | 95 | 24 | **223** | **658** |
| `--hosts 16 --rate 2400 --seconds 5 --tail-ms 8 --hottest-rate 200` | 2,048 | 16 | 220 | **3,132** | 42 | **1,355** |

In the second after that power loss, the median of those that committed was 1,008 ms in place of 10. Keys that stay just at their limit (the fourth row) now cost time instead of work.
Keys far past it (the last) cost both for two seconds, until the windows are suspended. An owner that prefers a quick refusal can say that it can yield.

That fourth row made `past_the_limit_of_its_keys_a_fleet_refuses_early` fail. So a backlog that lasts for 4 s now suspends the window too, and the table is from before that.
With 3 s, and with those who waited left to wait out their second, one seed of eight was still slow 2.5 s after a pause.

## Wrong guesses
- That a host must notice its own stall, since all of its requests then begin at once. That lowered the mean latency after a pause of eight hosts by a third, and spared nobody.
- That what is under way at the first mark is a good first size. It already includes the pile-up.
- That a window which grows faster drains the backlog sooner. It jams the keys again, one host gives up, and its backlog makes the others give up too.

## What is left
A server with locks of its own, such as the PostgreSQL adapter, does not mark waits, and turns these owners away as before.
