# Calls name terms

A failed host now makes one piece of news, and not one for each call that it leaves unanswered. Most other deaths are rationed, and news no longer costs each reply a second proof.
With 400 simulated hosts at 60,000 a second, nine faults and ten starved hosts, **deaths and bytes of news both fell to under a quarter.** The rush of retries when a host returns is not cured by this.

## The problem
[On 400 machines](four-hundred-hosts-again.md#2-with-the-defaults-deaths-can-still-swamp-the-fleet) the run with faults had 101,000 deaths and jammed. Each death crosses every link. It does not show on 56 machines, so we counted in `sim-load`, with a throwaway counter for each place that declares a death.

| why, of 9,400 deaths among 400 hosts | share |
| --- | --- |
| A call to a silent host was given up | 46% |
| A callee objected that it had been deposed, and its return was not awaited | 27% |
| A callee objected that its service was not running, and its return was not awaited | 8% |
| A lock turned the transaction away, and a cancelled call to a slow host was late | 8% |
| all others | 11% |

With the standard hot keys, the fourth row is nearly all that is left.

**We also found a cost that nobody had suspected.** A root took a second proof for a reply if any news had come since the call, in case the callee had restarted and run it again. Among 400 hosts some news nearly always has.
So once transactions were dying anywhere, every host paid 3.4 more proofs for each transaction, each a round trip under its locks. `machines_are_never_rolled_back` skips that proof, and with it the same run had held.

## The rules
1. **A call names its callee's term,** and its handler rests on that, even one without locks. So do all calls that it makes. A stopped caller that knows the term to be closed gives the call up at once, with no death.
2. **A callee in a later term holds the call, and asks its caller to renew it.** A caller renews only what it still waits for, and from then on the call names the new term. So a stale term aborts nothing.
3. **A root logs a renewal as it does a call.** That replaces the second proof, since no call can run again after a restart unless it is renewed.
4. **A caller names the last term in which the callee was open,** and not the latest in the news. That may be the guardians' own, which stays open until the host is back.
5. **A call is hopeless only if its host is silent.** One that has lost a server or its part will still return.
6. **Deaths that only spare a wait are rationed:** 160,000 a second divided by the square of the fleet's size, for each host, which may save six seconds' worth. Half of that is kept for blockers. Without a token a transaction waits for its returns, for 2 s at most. If its callee is down, it asks that host's guardians to take over.

So among 400 hosts, haste makes at most 400 deaths a second. By the [prices of a death](news-storms.md#what-a-death-costs) that is 1 to 2 MB a second and 1% of a loop on each host, where the jam had 17 MB.
It is no strict bound: a server that dies makes a death for each of its transactions, and so does a wait that outlasts the 2 s.

## What each gained
Each row is one run of `amalgam sim-load --services 4 --round-trip-ms 2.3 --tail-ms 4 --linked --retries 100`. Rules are added in turn. The last three columns are for each transaction.

| case | rules | deaths | p50; bystanders' p99, ms | bytes of news | second proofs | daemons' µs |
| --- | --- | --- | --- | --- | --- | --- |
| 54 hosts, cool keys, four lose 55 to 70% | none | 900 | 42; 478 | 544 | 1.10 | 5,665 |
| | 5 | 869 | 42; 488 | 498 | 1.18 | 5,676 |
| | and 1, 2 and 4 | 138 | 42; 494 | 63 | 0.99 | 5,653 |
| | and 3 | 54 | 37; 428 | 32 | 0.01 | 5,389 |
| | and 6, with the ration of 400 hosts | the same | | | | |
| 54 hosts, the standard mix, two lose 65 and 70% | none | 770 | 96; 3,534 | 491 | 1.93 | 6,918 |
| | 5 | 694 | 95; 3,581 | 426 | 1.85 | 6,925 |
| | and 1, 2 and 4 | 678 | 97; 3,557 | 412 | 1.96 | 6,936 |
| | and 3 | 713 | 85; 3,525 | 439 | 0.01 | 6,764 |
| | and 6, with the ration of 400 hosts | 308 | 86; 3,482 | 145 | 0.01 | 6,749 |
| 400 hosts at 60,000 a second for 6 s, cool keys: four are cut off, four lose power, one is wiped, ten lose 53 to 74% | none | 9,400 | 78; 994 | 24,215 | 3.38 | 5,918 |
| | all | 2,122 | 56; 903 | 5,267 | 0.01 | 5,477 |

At `3ea7c73a`, which adds the [relief of slow hosts](slow-hosts.md) and [lines that give way](giving-way.md), the same case had about 1,800 deaths, but a p50 of 76 ms and 1,294 for bystanders.
It sent 13 messages about late hosts for each transaction, and nearly twice the detector's. We did not separate those causes. The simulated loops are about 85% busy, where real ones are 50.

Over half of the 2,122 seem to be on the hosts that were cut off, whose next term makes them void. Each run of 400 took over 15 minutes, so neither is long enough to show the real jam, or its absence.
In the rush after a cut of 4 s, the ration moved bystanders' p99 from 505 to 432 ms with one seed, and from 567 to 720 with another.

**On 56 machines,** one run with the nine faults committed everything, with 521 deaths and 1,183 calls that a term covered, on the hosts that never restarted. No other host was deposed. We have no run of the old code beside it.
With one machine losing 75% and no deposition, one run each had a p99 of 341 ms with the rules and 223 without. Other runs of those minutes had 176 and 194, so we take that for noise, but did not repeat it.

## How we know that it is safe
[The model](commit-model.md) came first, and has five new rules, each with a seed that fails without it. The race for rule 3 needed an aim of its own: 100,000 broad seeds had missed it.
A million fresh seeds pass, with calls that name the latest term, an earlier one or none. Five bugs are planted in the product, and a story catches each.
8,900 fresh seeds of `amalgam sim`, of all kinds, had no wrong answer and no needless abort. Half ran before the last two changes. In 2,000 a throwaway switch left about half of the calls without a term, as during an upgrade, and 316 had the ration of 400 hosts.
One failed, at `c0e08192`: with seed 76561193747378559 a disk with a quota kept 57,344 bytes at rest, where 55,439 are allowed. The judge [undercounts its news](bugs/judge-undercounts-long-numbers.md) by 3,346 bytes, which is enough to explain that. We left it.
Two runs of `chaos` on real processes, with over 50 faults each, passed.

## What failed, and wrong guesses
- **We first held a stale call at the link,** with all that followed it, and renewed all of a caller's calls at once. But a call that reached a host while it was reopening was then doomed, where it used to wait. It now waits in its branch, beside the other held calls.
- **We first asked for the renewal once the host was open.** Behind a slow link that added 200 ms to some 150 calls at each deposition, and 6 of 14 runs of `slow_links.rs` failed, against 2 of 13. It now asks as soon as it has won the election, and 1 of 16 fails.
- **We meant to make each death cheaper,** by sending only the last few milliseconds of news and a proof of the rest. Only reasoned: a link carries three messages a second, so that would save nine tenths in a calm fleet. But it must allow for the time that news takes to spread, which grows in a jam, and would then save two thirds at best.
- **Verdicts were suspected,** since a branch that learns its outcome by asking always declares a death. They made under a tenth.

## What it costs
- A handler without locks now aborts if its host is elected anew while it runs, as one with locks always has.
- After a host's new term, each caller's first call may take one more round trip.
- A handler's `confirm` asks each host that its call rests on. Those now include hosts above it that hold no locks, so it needs a link to them too.
- In a wide fleet an aborted transaction may keep its locks for 2 s, where it kept them for 1.

## What still stands in the way
- **The rush when a host returns.** All retries that need it come within a second, which after a cut of 9 s is nine times its load. In the run of 400, locks turned 18,000 tries a second away after the faults had ended, with these rules and without.
- **A busy host cannot catch up.** On the 56 machines, one host with three times the usual load was saturated throughout. After its power loss it never cleared its owners' backlog, so they waited up to 34 s, and set the p99 of bystanders.
- **The last of 84 stranded locks was free after 1,027 ms** there. That is the second after which a silent host counts as down, so its waiter most likely needed one of the other failed hosts. The history was not kept, so this is a guess. Reports now also give the figure without such waiters.
  We did not find why it was 2.3 s on 400 machines.
- Pings and pongs are 1.3 for each transaction among 400 hosts, beside 39 packets, and we left them. We did not measure the handshakes of a host that returns.
