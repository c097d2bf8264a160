# Twice the load: why it fell, and why it stayed down

> **Superseded** by [blockers](blockers.md), whose one limit keeps the idea of a usual call time, and the backlog.

> The window's rules were [changed once more](#it-held-back-where-that-cured-nothing) after the main results here: tangles now count only while calls
> queue for processors.

## The problem
Offered twice its peak for 4 s, a cluster committed a third of the peak and was not back 4 s later. Nobody had looked why.

We took the same shape of trace (half the peak for 2 s, twice it for 4 s, half again) to 8 hosts on 8 cores that carry about
8,000 a second, and read the history second by second. Others used those cores too, so only large differences count. Figures
from *the model* are `amalgam sim-load TRACE --round-trip-ms 0.3 --cpu-us 12`, which is exact but has no economy of batches.

1. **The window never knew.** [That limit](overload.md) on a host's transactions under way shrank only on *marks*, which a host with late timers
   puts on its answers. Where daemons share cores with their services, timers were 0.2 to 0.8 ms late even while the locks
   were past saving: the scheduler favours whoever wakes from a sleep. Marks begin at 3 ms.
2. **The backlog kept fresh work out.** The *lobby*, where transactions wait to begin, served the newest first. But a connection may have only
   3,072 requests to begin, and [the guard](local-guard.md) refused the *newcomer*. So after the rush nearly every fresh transaction was refused, and came back as a retry.
3. **Refusals were the load.** 92,000 transactions made 992,000 aborted tries, each a message both ways and a line of history.

The driver was late by 20 to 120 ms, which was an effect. The detector sent two to four messages a transaction.

With 2 and 3 mended, we fixed the window by hand:

| under way | commits a second | had to wait for a lock | p99 of fresh work afterwards |
| --- | --- | --- | --- |
| 96 | 7,100 | 15% | 30 ms |
| 192 | 10,900 | 31% | 35 ms |
| 400 | 10,300 | 52% | 1.2 s |
| 1,200 | 7,700 | 70% | 5 s |

So the best place is broad, and the locks show where it is.

## What to listen to
| option | |
| --- | --- |
| the share that waited for a lock (the textbook's rule) | works, but one overrun key would shut the window on everybody else |
| a window that is always on (reasoned) | stops the first inrush, but slows every honest burst and convoy |
| latency against its usual value (reasoned) | a disk that turns slow looks the same |
| **those who wait at two servers** | one hot key or a convoy has none, and their share grows with the square of the load |
| and refusals from many servers too (`90aacb2`) | 8,100 to 9,500 a second instead of 11,300 to 12,700: a lock sheds just the work that cannot be done, and the window sheds any |

A transaction that has had to wait at two servers is a *tangle*. The first one sets the window to what ended in the last 50 ms, which binds nobody in a healthy cluster. Each further
one costs a place. At first that had no floor, and with keys over their limit on idle processors (`--rate 5000 --hottest-rate 200`)
p99 rose from 0.5 s to 3. Now tangles take it no lower than what ends in 20 ms. Counting them when a transaction *ends* was too late:
700 were under way by then, and stood for a second. They are counted as its calls return.

In the model the first version changed p99 by 2 ms at most near the peak, with fsyncs of 5 ms and at 100 hosts, and by 1% with round
trips of 40 ms. It does not help a large fleet whose hot keys are over their limit: each host has too few under way.

## The backlog
Twice the load for 4 s leaves 4 s of work, and at half the load that takes 8 s to clear. So "normal in 2 s" can only mean that fresh work
passes it. Whoever has waited 100 ms, or was refused before, is *backlog*. When there is no room to wait, its oldest is refused and not the
newcomer. The SDK lets 512 of those that could not begin ask again at once, and the others wait there for nothing. Aborted tries fell to
20,000 to 180,000. At first that was only for those that had never begun, and those that a lock had refused filled the connection instead.

A backlog is rich in hot keys, since those were refused. The model, p99 in ms of what was due in each second after the rush:

| the backlog gets | second 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| half of the window (with an earlier count of tangles) | 3,840 | 2,957 | 703 | 473 | 152 |
| every fifth place, and room while few wait (`288c3e5`) | 59 | 11 | 11 | 8 | 18 |
| a part that halves when 5% tangle or 1% are refused | 57 | 188 | 76 | 381 | 48 |
| at 3% and 0.5% | 30 | 39 | 60 | 41 | 38 |
| **at 1.5% and 0.5%, and always one place** | 40 | 20 | 19 | 34 | 14 |

The second row looks best, but on 32 cores it gave 15,000, 812, 193, 58 and 87: a fifth of the places was too much there, and
nothing could take them back. The one place that is always kept stops owners who come straight back from starving the others.

**A host that has stood still** meets all that gathered meanwhile in one turn. After a pause of 300 ms of all hosts, a model of a
contended workload jammed for good. Such a host now starts from the window that it was using, and the same run is normal in the next second.

## The result
`scripts/measure SEED rush:PEAK` on 32 cores; single runs, and the checker passed each. The first two rows for four cores alternated on a calm
machine. During the runs at `7659fea` (thin LTO) the hypervisor withheld 4 to 9%, and that machine held no p99 under 50 ms at 30,000 a second,
nor at 5,000 on four cores. So those rushes were nearer three times its peak.

| offered | | commits in each second of the rush | p99 before, ms | and in each second after |
| --- | --- | --- | --- | --- |
| 100,000 | before, on another machine | 17,993, 6,453, 18,679, 21,127 | | over 8,000 |
| | `75a98e8` | 39,498, 40,975, 39,916, 40,154 | 22 | 15,000, 812, 193, 58, 87 |
| | `7659fea` | 37,918, 42,312, 37,520, 37,243 | 26 | 25,100, 58, 71, 70, 77 |
| 80,000 | `7659fea` | 36,263, 38,313, 36,549, 36,607 | 23 | 5,040, 44, 34, 40, 36 |
| 14,000, four cores | before | 5,178, 4,717, 4,926, 6,248 | 22 | 9,940, 9,200, 8,410, 7,430, 6,470 |
| | `75a98e8` | 6,325, 7,575, 7,916, 8,080 | 20 | 1,550, 221, 47, 145, 849 |
| | `7659fea` | 5,158, 5,597, 6,295, 4,964 | 35 | 4,410, 1,530, 512, 133, 120 |
| | the same, seed 803 | 4,784, 5,652, 6,808, 6,209 | 42 | 10,400, 700, 76, 42, 62 |

**What is left.** Where half the nominal peak is already near the limit, recovery takes 3 or 4 s. Locks that refuse early hide the second wait, so
on crowded cores over 1,000 stay under way, with a mean of 100 ms. Counting refusals, but only down to the floor of 20 ms, is the next thing to try.
The backlog then drains at a few thousand a second until the load falls, so what was due in the rush waits for up to 40 s.

## It held back where that cured nothing
An independent check lost 396 transactions on fresh keys after 5 s in the lobby, on a machine that others were crowding. Once begun they took
80 ms. Two rules were at fault. Over 20 ms, tangles shrank the window whatever made transactions slow, and its floor sank with it. And a strained host
kept two places, of which the backlog had one, though that made nothing quicker.

Now there is one idea: **what is slow with only eight under way is not slow because of them.** A host times its calls that waited for no lock, and what
they take with so few is *usual*. Tangles and refusals count only while calls take twice that. Strain leaves eight places, unless the host is very far
behind, and with no more than eight under way the backlog's part grows. So a window that has shrunk in vain learns a new usual time, and opens.
We did not time whole transactions, which a slow disk would spoil, nor the loop's idle share, which says little where daemons share cores (both reasoned).

| single runs | before | after |
| --- | --- | --- |
| the model, `--rate 5000 --seconds 5 --fsync-ms 10 --round-trip-ms 3 --hottest-rate 40`: had to wait to begin | 12% | 1% |
| and never committed, of 25,000, all refused at hot keys | 2 | 42 |
| the model's rush: commits a second, and p99 in the two seconds after | 10,400; 74, 20 | 10,100; 54, 20 |
| `scripts/measure 901 rush:40000` | 37,300; 4,970, 38 | 34,400; 3,280, 57 |
| the check's trace on 4 cores of a crowded machine, beside 4 busy loops: bystanders refused | 3,527, 2,449, 1,699 | **8,090**, 16, 729 |
| the same, if strain leaves two places, or four | | 3,143; or 2,144, 482 |
| 40 hosts at 2,000 a second on 2 quiet cores: lost, of 14,859 | 2,231 | **4,545** |
| on 4 cores with 4 busy loops, 8 with 24, and 18 with 108 | 981, 246, 401 | **1,290, 1,252**, 365 |

So eight places cost a cluster that really lacks processors, and the gain on a crowded machine is likely but not proved. One host cannot tell its
fleet's load from a stranger's. We chose not to starve those whom waiting cannot help.

**Wrong guesses.** The model showed bystanders at 220 to 340 ms in the check's trace, but those wait for hot keys: 0.3% waited to begin. A collapse of 64 hosts
on 32 machines, beside 20,000 waiters, does not show in the model, where nobody waited to begin; it is unexplained. And the window does not cost the highest rate.
In three alternating runs (no LTO), p99 at 30,000 a second was 35, 47 and 163 ms (2% of the CPU withheld) at `74620e8` and 31, 35 and 41 now. At 40,000 it was 105 to 2,172 and 71 to 1,777,
and no better when tangles were ignored, or had a floor of 50 ms.

## Not mended: 240 hosts on two cores
Promise 2 is [still broken there](far-behind.md): 110 late decisions where the earlier code had 165, side by side. Most of that time is the driver's, whose one thread
for 240 hosts' owners took 3 to 5 s for a turn. With `--threads 240` it was 5 against 14. Those that are late began in the first half second, before
any host could know.

## The highest rate
**More hosts are worse.** At 40,000 a second a core-second gave 2,086 commits on 8 hosts, 1,380 on 12 and 1,158 on 16, and only 8 kept up: batches
are smaller, and all 32 cores are busy. With locks in order, at 25,000, it was 1,464, 1,147 and 965.

**The profile of a saturated daemon is flat.** The kernel takes 30%, the allocator 9%, protocol buffers about 7%, applying entries to four ledgers 8%,
and TLS with its copies 8%. No function of the transaction manager has 1%.

| tried | |
| --- | --- |
| keeping small socket buffers from turn to turn | 577 µs a transaction with and without, in four pairs side by side |
| writing to services before peers, so that their replies catch the next turn | p50 24 and 18 ms instead of 16 on the standard mix, and 16 instead of 19 in order; single runs, no clear gain |

Neither is in. The second was [tried again](time-line.md#the-choice), and lost.
 Five times PostgreSQL would be 55,000 a second in order, at about 40 hops each and 0.3 ms a hop. That needs fewer hops, not cheaper ones.
