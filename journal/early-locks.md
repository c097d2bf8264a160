# Early locks

## The problem
A hot key's lock is held until its transaction's decision is forced. With *early locks*, a store that opts in gives it to the next [plan](plans.md) before that.
Those plans are born on the store's host, and make their call to it last. So one log orders all their decisions, and a later one cannot last without an earlier one.

A first model found that safe if **the root says when** a lock passes, once it has the call's reply. A sketch on the real daemon collapsed that way, since each hand-over took a turn of the daemon's loop: offered 5,000 updates a second of one key, it committed 86.
It committed 4,980 when **the store passed the lock on as its handler returned**. For that the root must allow it beforehand, with the call. It does not know the reply then, and may abort while the store passes the lock on.

## The model
`dev/models/src/early_locks` has one hot key, up to three plans, a cold key on another host, and an ordinary transaction from elsewhere. The root may abort a plan at any moment before its decision, and the cold host may restart and lose a lock.
In every state the judges look at each log that could be elected if the whole group lost power then. They ask for one chain of committed values, no lost write shown to an owner, no commit without its cold lock, and no mix shown to a handler.

| plans | states: by default | with `machines_are_never_rolled_back` |
| --- | --- | --- |
| three writers, two of them with the cold key | 580,000 | 136,000 |
| a writer, a reader and one that vetoes | 637,000 | 145,000 |
| two writers and the outsider | 21,000 | 9,000 |
| the same, and a rollback of the hot host | 2,526,000 | |

## What it found
**Allowing beforehand is safe, with the setting and without.** It needs these rules, and the model has a counter-example for each that is left out.

| rule | without it |
| --- | --- |
| The root allows only with the last call, when it has all other votes | A taker sees the plan's hot write, and not its cold one |
| Only such a call takes a lock early | An ordinary transaction commits elsewhere, on a write that aborts |
| A taker's veto stays in the store until those ahead have committed | An owner hears "sold out" for a sale that is lost |
| A taker's reply names those ahead, and it is decided only behind them | It commits on a write that has aborted |
| A taker's decision is forced, even if it only read | Its owner is shown a write that a power loss takes back |
| News still stops a plan that has been allowed to pass its lock on | It commits without the cold lock that it has lost |
| **An `Interrupt` withdraws a write that was passed on** | News frees the cold key at once, and the `End` comes only after a force. Meanwhile a taker sees a mix |
| It also stops all who came after that write | Their writes carry it to a later taker, who sees a mix |
| **A handler that was interrupted passes nothing on** | The root's permission outlives its abort, and a taker sees a mix |
| **The store gets an `Interrupt` before any later call** | The same. So an `Interrupt` must never wait for a wake-up, as an `End` may, without also holding back the calls behind it |
| Without the setting: a reply is proved before its decision | A rolled-back host commits over a vote that it has forgotten |
| Without the setting: **a withdrawn write keeps ordinary transactions from its key until its `End`** | See below |

Those in bold are new, or say more than the first model's rules did.

**Our first draft was wrong.** It let an `Interrupt` take a passed write away altogether. An ordinary transaction then took the key, and committed elsewhere, before the plan's abort was forced.
The machine was rolled back to when the plan still had its proved reply, and wrote the plan's decision to its own disk. After a power loss that log could be elected, and both had replaced the same value.
So withdrawing hides a write from takers, but frees the key for nobody else. Takers need not wait, since their decisions follow the abort in the same log.

**The setting changes only the two last rules.** With it a taker's reply needs no proof, so the root can append its decision as the reply comes. If the operator's word is false, a rollback loses an update, as it does without early locks.

**No safety needs a plan to be spared its deadline** once it may have passed its lock on. The model aborts plans at any time. That rule only keeps one timeout from aborting all the takers behind it.

## Standbys, and what follows an election
`takeovers.rs` beside that model has three plans, two elections, a checkpoint and a standby: 248,000 states. The host goes on passing its lock until it learns of the election, and then sends its lost entries again, whose decisions are void.

**A standby needs no rule of its own.** It replays an elected log, which holds a prefix of the decisions. The sketch lost writes under takeovers because it handed decisions to another log, and we never do. Two more rules showed up:

| rule | without it |
| --- | --- |
| A lock passes only within one term | A decision is appended, and an election voids it. A plan of the new term takes its lock, is appended behind it, and commits |
| A checkpoint copies only commits | A standby finds a write whose decision was lost |

Neither model has nested calls, two hot keys, a cold key beside a rollback, or time. The simulator has those.

## How it is built
| question | chosen | the others |
| --- | --- | --- |
| How do ordinary transactions wait for a passed lock? | The lock leaves the table, and a *trace* stays on its key. An ordinary transaction gets the lock, and waits with it until the traces are gone. So it keeps its place in the queue, and later plans wait behind it | A fourth mode in the lock table would have reached the detector's copy and its proofs. Those who leave traces wait for no lock, so no cycle can pass through them |
| Where does a taker's veto wait? | In the root, which holds back only the word to the owner. The store frees the lock at once | The model keeps it in the store. Each of the store's three drivers would then need a reply that waits. And once the goods are sold out, most calls are vetoes, which must not hold the lock until a force |
| Where does a taker's own call wait? | In the root. It tells the store to keep that plan's locks, and makes the call when the store says that those ahead have committed | In the SDKs it would be written for calls, tokens and `confirm`, in two languages |
| Must a writer follow an early reader? | Its decision does, since a snapshot or a backup could otherwise have the writer without the reader. It does not abort with the reader | |
| A store dies with two writes of one key in doubt | It stays closed until they have ended, which takes the force that attaching needs anyway | Recovery could have learnt to chain them. It would then no longer refuse a log that is really wrong |
| A plan with an idempotency key saves its replies after its last call | The store's own keys are never passed on, and the saving needs no other | Otherwise such plans would have held the hot lock for a proof and a call |
| Several calls to the hot store | They go together, and the lock passes when all have replied | |
| When is the last call made? | Only once the owner has asked to commit | All who came after it would wait for a slow owner |

A last call is spared the lock's cap, since its queue moves at the speed of handlers. Admission bounds it.

## When a store is hot
Calling a store last costs a plan one round trip, for the proof of that reply, and moving there costs another. So a store must not count as hot for a few meetings by chance.
`amalgam sim-load --hosts 8 --plans --seconds 4`, one run each: the p99 in ms of the worst of three seconds. The second row is of an earlier build.

| a store is hot | 2,000 a second, and the hottest key gets 50 | 100 | 200 | 1,200 a second, a round trip of 4 ms |
| --- | --- | --- | --- | --- |
| never: no early locks | 12.4 | 22 | 1,398 | 50 |
| after three waits in 200 calls, and plans do not move (our first guess) | 16.4 | | 2,160 | |
| at one wait in four calls | 13.0 | 21 | 116 | 63 |
| at one refusal in 16 calls, and stays so while takers meet several | 12.3 | 25 | 190 | 54 |
| **the same, and long queues count too** | 12.3 | 24 | 59 | 54 |

The first guess shows that **early locks gain nothing unless plans move:** only one in eight was born on the key's host. Long queues count since owners that cannot yield are seldom refused.
The heat counts calls and not time, so a pause does not cool a store just when its backlog comes.

## What it gains
`amalgam bench --hosts 6 --one-hot-key --plans --early-locks` on 32 cores, with real fsync and checked histories: three runs of 2 to 4 s, in a release build without LTO.
Before, such a key carried about 300 a second. In the runs marked *, the hypervisor withheld about a tenth of the CPU or more.

| offered a second | p99, ms | |
| --- | --- | --- |
| 5,000 | 12, 45*, 47* | |
| the same, with a standby | 32, 32, 14 | |
| 2,000, with `--round-trip-ms 2,10` | 60, 83*, 89* | |
| 10,000 | 36, 17, 35 | |
| the same, with `machines_are_never_rolled_back` | 35, 39, 38 | p50 falls from 12 to 6 ms |
| 14,000 | 923, 77, 118 | all commit, but this is the limit |
| 20,000 for 3 s | never* | a third commit, and the others use up their 17 tries as `overload` |
| 40,000 for 3 s | never* | 14 to 33% commit |

On idle cores, `e345223c` had a p99 of 10.3, 11.3 and 11.6 ms at 5,000 a second, in runs of 4 s.

The standard mix as plans, 3,000 a second on eight hosts, has a p99 of 9.5, 9.2 and 9.7 ms without early locks, and 9.3, 9.4 and 9.7 with them.
In two earlier rounds with much CPU withheld it had 45 and 165 without, and 498 and 1,570 with. Those lost more CPU too, so they prove little.
But the simulator agrees that **early locks can deepen a jam of many hot keys.** At 2,000 a second with `--tail-ms 40`, p99 is 4.7 s without them and 11 s with. With `--round-trip-ms 8` it is 1.9 s and 0.55 s.
Most likely that is the sketch's second hot key, which a plan now holds for one more round trip.

**Two misses.** Far past the limit, tries are refused so fast that owners spend their retries. We have not found by which bound.
And after a pause of 2 s at 200 a second, half of the backlog has committed in 0.5 s, but 99% only in 2.1 s. With `patience_ms = 5000`, so that nobody takes over, that is 0.05 and 0.7 s.
The lock seems no longer to be the cause: tries fail while the host is away, and each retry then sleeps for up to a second, although the host is back.

## How it is checked
- `amalgam sim --early-locks` goes with every other mix. Owners come in crowds, and most of their plans want one key of their own host. In four runs of five every store counts as hot.
- The judges used to take whatever was read for committed. For a last call's read they do so once its plan commits, its handler calls another server, or its owner hears its veto. A new judge asks that a taker sees all the writes of those ahead, on any host, or none. All other reads are judged as before.
- The history checker is unchanged, since no owner is shown anything new.
- Each of 14 planted bugs fails a story of the root or a test of the store.

**One seed failed, by a fault of the new mix.** Each replacement of a machine multiplied its crowd of owners by four. With 18,000 of them, a record outgrew the simulator's segments of 2 KiB. A replaced machine now keeps its crowd.

## Large values
At first a value's size and pieces had locks of their own, and a plan that wrote any kept all its locks. That exception missed vetoed plans, and the readers ahead of an append.

| option | verdict |
| --- | --- |
| Mend the exception in both places | Small, but the pieces' locks would still protect nothing, and each new rule on keys would have to remember them |
| Pieces take no locks, and a plan that writes any keeps its key | It ends both bugs, and keeps a rule |
| **Pieces take no locks, and pass on with their key** | Chosen. The traces keep passed writes in order of key, so a taker walks a value's pieces as it walks its own writes |

A taker names only the last writer of a key, although it may see pieces of several. That is enough, since each of those has named the one before.
`store/tests/serial.rs` checks the store against a serial model, with every operation and size, vetoes, timeouts, snapshots and cuts of the log.
