# The p99 of everybody, while a host is away

> **Superseded** by [blockers](blockers.md): retries now have one pause and one budget in place of the lanes.

## The problem
When one host of 8 to 40 is away for 2 s, over 1% of all transactions need it. The p99 of the whole run is then the outage, plus our
recovery, plus the wait of each retry. And whoever runs out of tries never commits. We had only ever watched the bystanders.

Figures are from `amalgam sim-load --hosts 16 --rate 4000 --seconds 9 --fault kill@2s+2s:0` and its like, one or two seeds each, unless we say
otherwise. *Over* is the p99 of all that committed, less the outage. *Drained* is from the fault's end until 99% of those that it held up have
committed. *Others* is the p99, in the worst second, of all that touch no failed host, even if they queued behind one that did.

Recovery was not the trouble: after every kind of fault the host committed again within 125 ms. But its *crowd*, the retries that had waited for it, took 2 to 4 s to drain, and
up to 1.6 s after a pause of 0.3 s. [The lanes](retries.md) had been made timid when locks could not yet [turn anybody away early](clogs.md).

## What held the crowd back
1. **A sixteenth of a token for each answer.** A lane starts at one a second, so it took seconds to get going.
2. **Those born on the lost host counted as backlog.** The window halves [the backlog's part](twice-the-load.md) at the first tangle, which is right
   after a rush and needless here. Their lane also had no answers to earn from.
3. **A refusal by a hot lock halved the whole lane**, and the refused stayed in it. On a crowded machine an independent check saw retries
   refused 6 s after their host was back.
4. **No order.** A refused retry comes back at the lane's end, so the oldest, who make the p99, went no sooner than anybody.
5. **A dead daemon refuses at once**, so its owners spent three retries in 70 ms.

## Options
Over and others, in ms, with 16 retries. The rows are changes to the old code.

| | 8 hosts at 375 a second | 16 at 250 | 100 at 150, four lost for 3 s, round trips of 2.5 ms |
| --- | --- | --- | --- |
| before | 745; 24 | 723; 20 | 1,945; 42 |
| the oldest first | 649; 27 | 592; 22 | |
| refused by a lock: to the common lane | 734; 25 | 663; 21 | |
| **that, and a quarter of a token for each answer** | 625; 32 | 123; 23 | 1,216; 45 |
| that, and a whole token | 851; 345 | -131; 27 | 1,525; 545 |
| a quarter, and the backlog keeps four places | 169; 36 | | |

We left the window alone, since a rush needs it as it is. Instead, a retry that has never begun is backlog only while this host is turning
owners away, and otherwise waits in the lane for this host, which its own commits feed. Two rushes of twice the load gave the very same figures before and after.

**With three retries the crowd is on its last try**, and may not yield. Let go at the same speed, it jammed: others 304 ms on 8 hosts. So such
a retry halves its lane if it had to wait for a lock: 61 to 185 ms. Doing that for every retry cost those with tries to spare 120 to 220 ms of p99. A slower growth,
1.25, kept others at 21 ms and gave the whole gain back. A ceiling of 400 a second in place of 1,000
took others from 45 to 27 ms, at a cost of 13 ms of p99.

**A longer wait in the lane lost.** With 700 ms in place of 500, three retries outlast an outage of 2 s, and 0.7% never committed instead of 2.5%. But that only moves
the edge, and half a second is a limit that we state and test. The SDK now waits the same half second for its own daemon before a retry.

## The result
The hottest key's host is killed for 2 s, unless the row says otherwise. Before, and after:

| hosts | | over, ms | drained, s | others, ms | never commit with 3 retries |
| --- | --- | --- | --- | --- | --- |
| 8 | | 745, 98 | 2.2, 1.1 | 24, 33 | 5.0%, 2.5% |
| 16 | | 723, -151 | 2.9, 1.4 | 20, 25 | 2.7%, 1.2% |
| 40 | | -103, -625 | 2.9, 1.7 | 20, 20 | 1.2%, 0.6% |
| 100 | as above | 1,945, 236 | 5.2, 3.8 | 42, 50 | |
| 8 | another, paused | 508, 4 | 1.8, 0.9 | 154, 153 | |
| 8 | cut off | 617, -8 | 1.9, 1.0 | 153, 160 | 3.3%, 2.5% |
| 16 | two killed | 2,213, 411 | 4.2, 1.6 | 26, 49 | |
| 16 | one service killed | | 2.6, 0.6 | 19, 20 | |
| 16 | paused for 0.3 s | | 1.4, 0.4 | 75, 75 | |

**Real processes**, `amalgam bench --hosts 8 --rate 2000 --seconds 6 --fault ...` with 16 retries: medians of three alternating runs, three clusters at a time
on 32 cores, so others are noisy. This was before the ceiling of 400, and with waits of 700 ms. The checker passed all 54. `74620e8`, and after:

| lost for 2 s | over, ms | drained, s | others, ms | commits again, ms |
| --- | --- | --- | --- | --- |
| killed | 704, 430 | 1.5, 1.8 | 16, 215 | 199, 213 |
| paused | 490, 86 | 1.2, 1.0 | 475, 193 | 14, 12 |
| cut one way | 1,109, 74 | 2.1, 1.0 | 284, 399 | 403, 78 |
| wiped | 673, 283 | 1.4, 1.1 | 98, 127 | 137, 171 |
| rolled back | 713, 294 | 1.6, 1.1 | 28, 124 | 207, 202 |
| without power, 16 hosts | 1,112, 275 | 2.9, 1.8 | 204, 39 | 193, 214 |

## What is left
- **Others miss 50 ms** in the second in which a host falls silent, as before: they queue behind those who wait for it. And on 8 hosts they now pay for the quicker return:
  with three retries 82 ms instead of 24, and on real processes more. It is the old trade, made the other way.
- On a machine with three times more work than cores, `74620e8` and the code before and after all took 10 to 20 s to drain. Lanes are not the limit there.
- Three retries last 1.6 s, whatever the outage.
- A host that campaigns still refuses begins and calls. That lasts tens of milliseconds, so we left it.

## Wrong guesses
- That the lease or the elections would show in the p99. The lanes hid both.
- That a refusal halving the lane was the main brake. On idle processors it was worth 10 to 60 ms.
