# Searching less

**A grace before searches saved two thirds of the detector's messages, but those were not what jams the standard mix. It was [taken out again](#why-the-grace-was-taken-out).** [When to search](when-to-search.md) has the rules that came before.

## The problem
On 56 machines the standard mix cost 3 to 7 detector messages for each commit, against 0.1 with cool keys. In the timed seconds of one run, 58,910 searches found 37 cycles.
Retries are old, so they wait for younger holders, and each such wait was searched at once, and up to five times more. We suspected that this work slows every call, and so feeds the jam.

And on 400 machines, 99% of the cycles took 522 ms where the goal is 250.

## What there was to gain
56 machines at 8,400 a second, for 10 s and then 10 s of retries alone. Each row is one run. The machines changed from minute to minute, so only the counts can be compared.

| | searches a transaction | messages a transaction: under load; in all | committed | p99 of cool keys, ms | CPU withheld: mean; worst |
| --- | --- | --- | --- | --- | --- |
| before | 0.81 | 2.79; 6.0 | 90.5% | 2,105 | 9; 52% |
| no quick searches, only sweeps | 0 | 0.05; 0.12 | 93.5% | 4,035 | 7; 54% |
| **the grace** | 0.24 | 0.88; 4.1 | 89.6% | 5,099 | 8; 45% |
| the grace, and servers report a wait after 50 ms in place of 2 | 0.17 | 0.67; 1.4 | 98.3% | 706 | 6; 32% |
| a second round: before | 0.84 | 2.75; 7.0 | 87.8% | 2,429 | 10; 62% |
| **the grace** | 0.25 | 0.87; 4.0 | 86.9% | 1,336 | 10; 50% |

Without any quick search the mix jams all the same. The detector's messages were 2.8 beside 55 segments for each transaction.

## Options
| | |
| --- | --- |
| sweeps only | Every cycle stops its keys for about half a second |
| search only from a transaction that is known to block another (reasoned) | The mark reaches a parallel call too late, so a timer is needed anyway |
| let the root search when its blocker's call is slow (reasoned) | The fewest messages, but the detector would depend on advice for locks |
| remember each key's usual hold (reasoned) | Most waits are on hundreds of warm keys, whose queues open and close all the time |
| **a grace for each host** | One number, learnt from what the reports already show |

A lock that outlasts the grace and then moves on adds 1 ms to it, and each 100 ms takes one away. A cycle that is found ends it, and 80 ms is the most (`grace.rs`).
So a host with few waits searches at once, as before, and so does one with many deadlocks.

`amalgam sim-load --hosts 24 --services 30 --rate 3600 --seconds 6 --round-trip-ms 2.3 --tail-ms 4 --cpu-us 35 --linked --retries 100 --drain 3`, seed 1:

| | messages a commit | refusals | p50 | p99 of cool keys | never committed |
| --- | --- | --- | --- | --- | --- |
| before | 2.32 | 13,447 | 79 | 197 | 13 |
| sweeps only | 0.04 | 13,188 | 72 | 190 | 36 |
| **the grace** | 0.71 | 13,129 | 75 | 191 | 2 |
| that, and no search from a wait whose lock has since moved | 0.77 | 13,479 | 77 | 202 | 16 |
| the grace, and reports after 50 ms | 0.35 | 11,447 | 66 | 157 | 0 |
| the fourth row, and a blocker's root is told after 64 ms in place of 8 | 0.66 | 11,810 | 69 | 168 | 0 |

The last row shows that late reports gain by making fewer blockers, and not by sparing the detector. Reports also set those marks, so their time stays as it is.

On real machines, all rows but the two of "before" also had the first form of the next section's change. The grace alone has not run there.

## Outlasting a stall: built, and not landed
One answer that takes over 25 ms ends its search, and no search asks that host for the next 400 ms. So a brief stall leaves every cycle through that host to a sweep.
In [the patch](searching-less-stalls.patch) a search waits up to 400 ms. Further questions for the silent host are held, and go in one message when it answers.

| 50 cycles a second, ms | as it is | with the patch's second form |
| --- | --- | --- |
| 24 simulated hosts, of which three lose 30 to 50% of their time: p99 of three seeds | 250, 239, 296 | **172, 192, 187**, for a tenth more messages |
| 56 machines, of which two lose 65% more; one run each, on builds that differ in much else: p50, p99, worst | 77, 500, 832 | 66, 419, 501 |

- In the first form every host waited so, and repeated such searches. On processors that take 12 ms for each input, the slowest of 240 rings then took 4.9 s in place of 3.0.
- In the second, a strained host did not wait. In a rush on slow processors it still broke only 16 of 60 cycles in time, in place of 35.
- The patch waits only while other answers are prompt, and breaks the same 35.

But with it `past_the_limit_of_many_hot_keys_the_cool_ones_keep_twice_their_p99` fails, with 269 ms beside hot keys against 134 alone. Before both changes that was 273 against 138, and with the grace alone it is 258 against 138.
So the test has little margin, and the patch lowers both figures. We had no time to find out more, and left the patch out. **The goal of 99% in 250 ms is still missed beside slow machines.**

## Other workloads
These are of the grace together with the patch's second form.

| `amalgam sim-deadlock` | before | now |
| --- | --- | --- |
| cycles amid 20,000 waits: p50, p99 | 7.4, 11.7 ms | 7.5, 11.6 ms |
| with 5% lost and a silent host | 433, 893 ms | 357, 813 ms |
| where messages take up to 50 ms | **395, 598 ms** | 418, 605 ms |
| hot keys in a steady flow: messages a transaction | 0.11 | 0.07 |
| a jam of 2,000 clears, in four seeds | **18.1, 15.3, 16.7, 18.3 s** | 20.1, 19.3, 17.8, 16.8 s |

## Wrong guesses
- *The searches feed the jam.* See the second row of the first table.
- *The grace prolongs a hot key's backlog.* The test of a slow spell failed with it. But that scenario missed its limit in 7 of 20 seeds without the grace, and in 5 with it. Since lines give way to fresh work, it does so in none of 14, either way.

## Why the grace was taken out
With it, `past_the_limit_of_its_keys_a_fleet_refuses_early` failed: with seed 5 and two retries, 89% of the owners were answered in a second, and the test asks for 90.
The grace had shown no gain in commits or p99 on real machines, so we undid it. It is kept as [a patch](searching-less-grace.patch), and the patch for stalls applies on top of that.

| 32 seeds of that test, with two retries | owners not answered in a second |
| --- | --- |
| with the grace | 10.7% and 8.6% in two seeds, and none in the others |
| without | 0.2% in one seed |

Those owners had all waited to begin. The keys of that test are at their limit, so their hosts [pace them](pacing-owners.md), and give that up after 4 s. In the two seeds this came during the measured seconds, and waits had by then grown to about a second.
A cycle that stands for longer also stops its hot keys for longer, which may tip them over. But two seeds in 32 do not prove that. The pacing may do the same without the grace, under a slightly higher load.

## What was left with the grace
- A cycle among hot keys stands for up to 80 ms longer. The mix on 56 machines has one to four a second.
- While only retries ran, the grace saved nothing. Our reading is that it counts locks and not messages, and that ten long queues a second still cost hundreds of those. The machines are mostly idle then.
- Where round trips take 20 ms, a ring of eight needs over 250 ms for its 16 questions alone.
