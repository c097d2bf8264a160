# Blockers first, short queues, and a stuck blocker yields

> Since then [nobody yields](bugs/cycles-ended-as-conflict.md), and [old retries have a place in every queue](bugs/starved-retries.md).

This is the rule for lock contention, and the limit for processors. They replace [clogs](clogs.md), haste, the
[window](twice-the-load.md) and the [lanes](failover.md). [The tour](../docs/architecture.md#under-load) says how they work.

## The problem
Ten mechanisms with 75 constants lived inside `txn`, and a retry could wait in five places. They won nothing on real machines, and Python and PostgreSQL
had no rule at all. In a simple model one rule beat a dozen others: *blockers* go first, and one that is stuck yields. The runner-up served blockers
first too, and refused others behind two waiters. We wanted the winner, with one condition: a real cycle must still end as `deadlock`.

## How to know that a blocker is in no cycle
| option | |
| --- | --- |
| yield at once, and name the reason afterwards (reasoned) | the waits are gone by then |
| yield only in a wait against the order of age (reasoned) | a cycle has waits of both kinds |
| trust the quick search (reasoned) | it skips what is costly, so its silence proves nothing |
| **a clearance: a search that skips nothing, and fails if the graph is large** | about 150 lines, and no timers of its own |

**That condition broke the model's winner.** Once queues are long they grow together into cycles, nobody can be cleared, and the jam is for good.
`amalgam sim-load --hosts 16 --rate 2400 --services 30 --seconds 4 --tail-ms 10`, with the older commit; p99 in ms (tries aborted, of 9,762):

| | `--round-trip-ms 3` | bystanders, at 2 ms with a pause of 0.5 s |
| --- | --- | --- |
| the ten mechanisms | 123 (880) | 74 (939) |
| yield with no clearance, which mislabels cycles | 307 (418) | 238 (753) |
| yield once cleared, with or without a budget of questions | gridlock | gridlock |
| the runner-up | 121 (1,029) | 240 (1,315) |
| **yield once cleared, and queues of three turns** | 119 (650) | 81 (851) |
| the same with two turns, or six | 111 (846), 191 (564) | 74 (978), 129 (641) |
| the same, and blockers do not go first | 153 (986) | 96 (1,006) |

So we need both: short queues keep the graph small enough to clear, and yielding frees what is already stuck.

## On real machines
`scripts/series` on 16 VMs of 8 cores, 64 hosts, with the coordinator log and no LTO; 10 s after 3 s of warm-up. The variants were switches in one binary.
The runner-up is `6e5ca62`. Each figure is one run. The hypervisor withheld 2 to 9% on average, and up to 47% from the worst machine, which
moves p99 more than small changes do. So only collapses count. *Jams* means that it had not ended 20 s after the load. p99 in ms:

| | 9,600 a second | `--hottest-rate 100` | a machine pauses twice for 0.5 s | 19,200, keys twice as hot |
| --- | --- | --- | --- | --- |
| **the rule** | 37 (bare: 9, 19) | 34, 49 | 457, 400 | p50 32, all commit |
| with 50 ms in place of 25 | | 39, 48 | 551, 407 | |
| the runner-up | 112 (bare: 19, 17) | 53, 28 | 959 | jams |
| no rule | 38 (bare: 17, 25) | jams | jams | |
| without short queues | | jams | jams | |
| without yielding | | 21,534, jams | 618 | |
| without blockers first | | 969, 7,146 | | |
| without the budget for retries | | 46 | | jams |
| without the limit | | | | p50 34, all commit |
| without a rushed fsync for blockers | | 2,869, 42 | | |
| a subordinate does not give up on a silent superior | | | 420, 445 | |

The last was dropped: only a root makes its blocker yield. With the pauses and three retries 99.995% committed, those that needed the paused machine included.
With no retries and one pause 98.9% did, and without the mark for thrashing 66%. The rushed fsync [went later](pace.md).

In the last five minutes the hypervisor withheld 11 to 18% on average, and the keys were past their limit. We tried a harsher answer to a blocker that is not
cleared: new tries wait for no lock at all (`fd772ab`). At 38,400 a second all committed with it, where the milder one had a little left at 20 s.
At 19,200 it was the other way round. With it, hot keys had a p99 of 16 s, and the pauses lost 0.8%. We kept the milder one, and the question is open.

### On machines that are past the keys' limit
A later draw of 16 VMs lost 10 to 16% of its time on average, and 25 to 45% on the worst machine. The bare pattern had a p50 of 9 to 12 ms there, so the hottest
keys were held for longer than the gap between their callers. All of the load still ended, but a fifth of the tries were refused, and p99 was seconds. Runs of 9 s at 9,600 a second;
p99 in ms (thousands of tries refused, for 115,000 transactions). The second round was calmer.

| | first round | second |
| --- | --- | --- |
| the rule, as it then was | 4,725 (29) | 223 (7) |
| a blocker that is not cleared marks nobody | 931 (18) | 93 (3) |
| that, and queues of two turns | 696 (20) | 199 (11) |
| that, and queues of six | 1,945 (23) | **gridlock**, with cycles that stood for over 3 s |
| that, and a commit earns 0.08 of a retry, not 0.25 | 232 (8) | 131 (5) |

In single runs before those, it was worse to let more retries through, to yield after 75 ms, to send every force to all guardians, to let the daemon spin, and to raise its
priority. **Whatever added work made it worse**, since the slowest machines were short of CPU. Giving each host two cores of its own (`bench --pin`) gave the best run of both series
that had it, 217 and 66 ms, and saved a tenth of the CPU. That is how the lab shares a machine, and no change to the system.

The mark guards against gridlock, so we kept it, but it now comes only after a blocker has stood for 200 ms. And a commit earns a tenth of a retry. In turn with the rule before, on calmer
machines, p99 was 80 against 77 ms, 53 against 66, and 74 against 71, so it showed no clear gain there. At twice and four times the load everything committed, and the checker passed.

## Owners without tries to spare
We first let their blockers yield after 100 ms if they blocked a busy lock. The audit's `buried_cycles` and a test of PostgreSQL's knots both lost transactions
to that which would have committed. Now their wait is never cut short, and is instead the sign of thrashing. The refusals that follow must be sharp. On the trace of
`healthy_contention` with round trips of 3 ms, p99 was 9 s if new work could still queue behind two, and 146 ms if behind nobody.

**One key at three times its limit** has no blocker that waits. It now sheds once it has kept changing hands for a second and is 1.5 s behind. In the model,
offered 750 a second for 4 s where it serves 358, p99 was 56 ms in the second after and 11 ms in the next. With 16 retries it was 729 and 23 ms,
because retries older than a second only fill an empty queue. The price is that a rush of some seconds loses work that it could have served within its deadline.

## The limit, and retries
Twice the load for 3 s on 8 hosts, `sim-load --round-trip-ms 0.3 --cpu-us 12`:

| | commits in its third second | p99 in the two seconds after, ms |
| --- | --- | --- |
| before | 10,642 | 101, 22 |
| no limit, and retries only pause | 905 | over 6,000 |
| a limit from 4 ms of delay | 2,653 | over 5,000 |
| and a budget for retries | 6,164 | over 4,000 |
| from 1 ms of delay | 8,416 | 4,592, 36 |
| **from twice the usual and 1 ms, and a connection queues 1,536 retries at most** | 11,662 | 30, 32 |

So the limit stays for the model's sake, although the VMs, whose keys give out before their processors, did not miss it. The bound in the SDK is a second place in
which a retry can wait, but only while the first is full. Without it refusals used up the backlog's tries, and last tries cannot yield.

## After a rush, with real processes
The model had recovered from a rush, and real processes did not: seconds after it, fresh work still waited. These changes followed. The first figures for each were not kept, so they are judged together below.

| what was wrong | now |
| --- | --- |
| On shared processors calls stay slow however few one host lets begin. That passed for *usual*, and the limit rose again | It is not usual while a crowd is held back, unless it lasts for 10 s |
| Once the limit was lifted the whole backlog began at once | It stays while a crowd waits, and the backlog gets a quarter of it, not half |
| A fresh retry that found the budget spent went behind the whole backlog | It pauses again. Only its age makes a retry backlog, here and at a lock, and the backlog's one turn costs no budget |
| Two timers marked thrashing, of 2 s and 200 ms | One, of 200 ms |
| A queue of a few turns is over in 2 ms at a quick lock, and a retry takes far longer | A queue is also short if it is served in 12 ms. It is [two turns](hot-locks.md) otherwise |
| Python's table never shed load | It follows the whole rule |
| Those who wait for a row of PostgreSQL fill the pool, so that every row waits | They can [wait for a name](../docs/postgres.md#a-row-that-many-want) in our lock table first. The adapter cannot tell a statement's rows by itself |

*Before* is `c48bf5f`. All ran without link-time optimisation, on 8 cores of a machine whose other cores and whose disk were busy. The commands are parts of `scripts/measure`.
*After* is the p99 in ms of those due in the third second after the rush, and of the hot key alone where there is one. The checker passed every history of the lab.

| | before | in turn with it | with the last two fixes, later |
| --- | --- | --- | --- |
| **Twice the load** for 4 s, where 4 cores carry 7,000 within 50 ms (`rush-on-4:7000`): commits a second | 9,002, 7,867, 9,121 | 6,814, 6,387, 7,282 | 7,078, 7,211, 7,137 |
| p99 in the first second after it | 3,570, 5,570, 4,010 | 4,360, 31, 33 | 24, 30, 20 |
| in the second | 1,830, 4,040, 1,540 | 23, 4,000, 26 | 25, 26, 20 |
| after | 61, 67, 163 | 27, 26, 27 | 22, 24, 19 |
| lost, or ended as `failure` | none | none | none in 353,469 tries |
| **One key**, offered 3,900 for 4 s, 16 retries (`hot-rush:1300,16`): commits a second | 1,011, 809, 1,293 | 1,012, 893, 909 | 1,378, 1,287, 1,424 |
| its limit just before (`hot:1500`) | 1,004, 890, 1,086 | 1,138, 851, 1,152 | 1,422, 1,407, 1,491 |
| after | 21,800, 10,300, 27 | 5, 400, 7 | 4, 4, 4 |
| other keys' worst second | 7, 11, 7 | 5, 20, 7 | 9, 5, 3 |
| with no retries: commits a second | 1,210, 848, 1,145 | 1,046, 834, 1,135 | |
| after; other keys | 5, 9, 3; 13, 9, 4 | 4, 8, 7; 11, 9, 6 | |
| **Three retries**, a host killed or paused (`few-retries`): others lost, of about 62,000 | 2 | 0 | 0 |
| **20,180 waits in convoys** (`convoys`): waiters lost | 0, 0, 0 | 0, 0, 0 | |

**The price is a fifth of the goodput during a rush,** since large batches are cheaper, and a backlog that lasts 2 to 3 s longer. An earlier series of `few-retries` lost 1, against 2 before.

**The worse runs.** In four more runs, while other work disturbed the machine so much that p99 was mostly seconds even before the rush, p99 after it was 21, 29, 85 and 4,110 ms,
and goodput fell as low as 3,900. A variant's run at that moment had not ended in 60 s. In two more runs of the hot key, other keys had a second of 91 and 106 ms, and in one of them the key had several of up to 1 s.

| one key at three times its limit, with 0, 3 and 16 retries; three runs | commits a second | slowest in the third second after, ms | slowest of other keys |
| --- | --- | --- | --- |
| Python (`tests/hot_key.py`), before, one run | 131 to 151 | 1,200 to 7,100 in the last two seconds | 30 |
| now | 125 to 156 | 10 to 23 | 24 |
| PostgreSQL (`hot_row.rs`), the row alone | 98 to 129 | 6,600 to 9,600 | 9,700 |
| with a name | 107 to 131 | 9 to 26 | 30 |

A first run of PostgreSQL, on the disturbed machine, fell to 6 commits in one second with a name, and other rows took up to 362 ms.

### Does a retry starve?
With 20 s of half the load after the rush (`rush-on-4:7000,20`), all had committed 9 to 11 s after its end, in three runs. At the hot key nobody with 16 retries was lost in any run. But the backlog gets only what
fresh work leaves. With 40 s after (`hot-rush:1300,16,40`), in one run where the key served about 1,000 and fresh work took 650, it needed 42 s and outlasted the load. And it is served in the order of asking, not of
age, so the first of a rush may be among the last to commit. Order by age (reasoned) would put the unlucky work of other keys behind all of it.

### Two tests had been changed to follow the code
- A *crowd* had become 64 who wait at the very end of an epoch. With fewer, slow calls passed for usual again. It is now more than eight, at any time in the epoch. With stolen time and no overload (`stolen`) p99 was
  34.5, 35.3 and 34.7 ms, against 34.8, 34.3 and 35.5. Counting more than the limit has places was tried too, and let 128 begin at once.
- An overloaded lock no longer looked at the mark of the backlog, so last tries filled its queue. They again queue behind nobody there.

The tests now run both their first workloads and their later ones.

## The constants
There were 36 with a name, and are 32: 5 for contention, 5 for the limit, 3 for the queue, 6 for retries, 7 for a lock's demand, 2 for its order, and 4 in the SDK. Six more say when a host is strained.

| taken out | p99 after twice the load, or the reason | |
| --- | --- | --- |
| a number of calls for a median, apart from *few* | 27, 24, and the run that did not end; `stolen` 35, 33, 37 against 34, 34, 38 | gone |
| the size of a crowd, apart from *few* | above | gone |
| how many pauses are remembered | they are forgotten once they are over | gone |
| the SDK's pause between dials | it uses the one backoff; `few-retries` as before | gone |
| 10 s until slow calls are usual | 36, 427, 2,920, 4,110 | kept |
| that, and keeping the limit for a crowd | 995, 3,720, 3,940 | kept |
| the backlog's share | 42, 3,230, 3,170, 2,100 | kept |
| the SDK's bound on queued retries | 30, but 1,723 lost and three times the tries | kept |
| the memory of a busy lock (reasoned) | it must outlast a cycle, in which no lock changes hands | kept |

Most of those runs were on the disturbed machine, so only large differences count.

## What is left
- There are 32 constants, not 25, and the lock table still has three grounds for a refusal. Most of the rest shape healthy traffic near a key's limit, which only real machines can judge.
- A retry waits in the daemon's queue, and also in the SDK while the daemon is away or that queue is full. `transact` has a short pause too, for errors that the daemon never saw, which overlaps with the daemon's.
- At 38,400 a second, before uncleared blockers shortened new queues, the fleet went into gridlock, and **a cycle stood for over 3 s**. So did one in two runs
  with a part switched off. The detector was too slow for knots of tens of thousands, and has [since been mended](sweeps.md).
- `healthy_contention` had 307 false `overload`s in one of four runs on VMs, and the older code none in four. The sign of thrashing then came after 50 ms, and now
  comes after 100; that has passed the audit on one machine, and has not been run on VMs. On a crowded machine both fail.
- A row of PostgreSQL that its service does not name has no rule: its queue is neither short nor in our order, and it holds up every other row.

## Wrong guesses
- That the daemon could tell a busy lock from reports alone. It can, but the table needs to know as well.
- That a last try should never yield, nor give any sign. With three retries, last tries alone made a gridlock.
- That retries could pause for just their age. Three times that saved a third of the aborts.
