# Sweeps: every cycle in time, among 100,000 waits

> A sweep now [confirms its knots before it chooses victims](confirm-first.md). That replaces the lasting cycles, the second asking and the routes over
> a cycle's own links that are described here.

Figures are from the simulator of `amalgam sim-deadlock`, seed 1 unless it says otherwise. Simulated time counts the network and not the
CPU. CPU figures are wall time on a machine that many shared, and vary by a factor of two. "Before" is the detector as it was until
the commit "A sweep asks hosts, not transactions", with the same scenarios carried over to it.

## The problem
On 16 VMs at four times the standard load the locks fell into a gridlock, and cycles stood for over 3 s, some until their deadlines.
`sim-deadlock gridlock` shows the same. Its keys are far too hot, nobody yields or is turned away, and each transaction gives up after 10 s.
A census of the lock tables' reports says for how long any one cycle has stood.

Quick searches have run out of budget there, so the promise rests on sweeps. Those had three faults:
1. They asked about one transaction at a time, so their letters grew with the waits. Many ran at once, and stopped each other.
2. Choosing the victims of one large knot was quadratic.
3. A victim was accused of its shortest cycle. That passes through the heads of queues, who are about to give up, so the confirmation
   failed in sweep after sweep, while the victim's other cycles stood.

## Options
| option | for and against |
| --- | --- |
| keep sweeps that follow transactions | They cost least where there are few old waits. In a gridlock they fail, as the table below shows |
| one elected host gathers everything | Not built. It needs an election and a failure detector, a cut link hides a host from it, and it asks hosts that have nothing to show |
| abort whoever has waited long | Not built. It would not be reported as a deadlock, or else would break promise 4 |
| **any host asks the hosts that lasting transactions join to it** | Four letters for a host, however many wait there. It needs no link but those that the cycle's calls use, and no host is special |

| case | longest cycle, before | after | letters, before | after | longest turn, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| gridlock of 8 hosts for 25 s, 27,000 waits | 9.4 s | **0.8 s** | 6.8 million | 0.85 million | 200 ms | 18 ms |
| 16 hosts for 7 s, 78,000 waits | 6.8 s, nearly the whole run | **0.5 s** | 6.8 million | 0.58 million | 97 ms | 43 ms |
| 64 hosts for 4 s, 188,000 waits | 3.7 s, the same | **0.8 s** | 25 million | 1.4 million | 236 ms | 79 ms |
| ring of 1,000 on 400 hosts | 0.69 s | **0.18 s** | 348,000 | 163,000 | 2 ms | 1 ms |
| the same formed in 3 s, 5% of messages lost | 2.2 s | **0.51 s** | 407,000 | 153,000 | 2 ms | 8 ms |
| knot of 20,000 waits, 2 for each member | 1.1 s | **0.22 s** | 7.6 million | 1.9 million | 105 ms | 11 ms |
| the same, 4 for each | 0.56 s | **0.45 s** | 3.5 million | 1.5 million | 78 ms | 17 ms |
| the same, 20 for each | 0.34 s | **0.21 s** | 656,000 | 445,000 | 57 ms | 22 ms |

The counts of waits are those after. Before, they were 8 to 17% higher.

## Choosing victims in linear time
One depth-first walk takes out the youngest member of each cycle that it meets, and never again walks what it has finished with (`sieve.rs`).
Only those few are then put back, oldest first, each with a search for a cycle from both ends (`cycles.rs`). So the search is linear only in
practice: a long cycle is walked again after each pick. It costs about as many victims: 2,415, 2,957 and 943 in the three knots, against 2,531, 2,976 and 938.

Each root says how long its transactions have left. A victim is accused of a cycle whose other members are far from their deadlines, if a bounded search finds one.
We did not measure the three changes apart.

## What it costs a busy fleet
`sim-deadlock lingering`: 150 transactions a second on each host, of which one in so many keeps its locks for 300 ms while another waits for it. So some wait
is always old enough. These are all the detectors' letters, those of quick searches too, in the whole fleet.

| hosts | one in | letters a second, before | after | kB a second, before | after | longest turn, after |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 1,000 | **790** | 1,400 | **30** | 48 | 0.4 ms |
| 400 | 100 | **8,200** | 14,900 | **310** | 580 | 0.4 ms |
| 400 | 30 | **27,000** | 32,400 | **1,010** | 1,380 | 0.4 ms |
| 1,000 | 1,000 | **2,000** | 6,500 | **75** | 210 | 1.2 ms |
| 1,000 | 100 | **20,500** | 42,400 | **790** | 1,670 | 1.4 ms |
| 1,000 | 30 | **68,400** | 84,900 | **2,630** | 3,750 | 1.4 ms |

So the new sweeps cost up to three times as much here. At worst that is 85 letters and 4 kB a second for a host, and under a thousandth of a core. One
repeat of the fifth row had a turn of 12 ms, with the same events. The last row has 58 sweeps a second and not three, presumably because a host whose transactions
have no call out names only their superiors, so that many hosts are reached by no sweep but their own.

## Amid faults
An independent review added `sim-deadlock troubled-gridlock`. First the same runs with each detector: 8 hosts for 14 s, round trips of 30 to 60 ms.

| trouble | longest cycle, before | as first rewritten | now |
| --- | --- | --- | --- |
| none | 7.8 s | 0.7 s | 0.6 s |
| 5% of messages lost, late and repeated | 7.8 s | 1.7 s | 1.6 s |
| one link cut | 8.3 s | 1.6 s | 1.0 s |
| half of the sweepers restarted | not run | 0.8 s | 0.8 s |
| two hosts 100 ms slower | 6.4 s | 1.7 s | 1.6 s |
| two hosts 400 ms slower | 9.3 s | 7.3 s | 2.5 s; 2.3 to 3.0 s over six seeds |

Restarts abort so much that only 3,000 waits are left. Then at the limit that [the guarantees](../docs/guarantees.md) state, round trips of 50 to 100 ms, for 20 s and over six seeds:
0.9 to 1.1 s with no trouble, 1.3 to 1.5 s with a cut link, 0.7 to 1.0 s with restarts, 1.6 to 2.1 s with two hosts 100 ms slower, and 1.8 to 2.5 s with losses (twelve seeds).

The review changed these things:
- **Losses on a slow network** gave 3.0 to 3.3 s in three seeds of six. A sweep repeated a question after five round trips, and now does after two.
  Repeating a confirmation's questions as soon gained another 0.2 s. We left that, since they are many, and hosts that are [short of CPU](short-of-cpu.md) suffer from repeats.
- **A host that took over 300 ms** was left out of every sweep but its own. A sweep now waits 750 ms, which alone left 3.2 to 4.7 s: by then the others' waits were stale, and the slow
  hosts' own sweeps put off better ones. So it asks the others afresh (alone: 2.5 to 3.6 s), and a sweep of an old round puts off nobody (alone: 3.0 to 3.6 s).
  Leaving out those already accused, more confirmations for each victim, and a longer wait before making do gained little or nothing.
- **One turn took 135 to 190 ms** at 188,000 waits, most of it in a library's search for strongly connected components. A host can be deposed after 120 ms. Ours goes in slices (`components.rs`).
- **A holder with no branch on the host of its queue** was followed by no sweep. A server that reports its own waits may name one. Its birth host now counts as a neighbour.
- **A root believed that an accusation's steps formed a cycle,** and checked only each step. We found no accuser that errs, but promise 4 should not rest on the sieve. The root now checks.

## Routes that did not last
Once quick searches took no detours, `a_cycle_needs_no_links_but_those_of_its_own_calls` failed: a cycle stood for 4.1 s. A trace showed that sweeps found it
again and again. But its confirmation went by way of the sweeper, over up to 15 relays and the links of other cycles, and in that case a link works only
while a transaction uses it. So the first victims of a sweep cut off the confirmations of the rest. Each of those then kept out the same accusation, with fresh routes, for 775 ms.

Now a host also shows a sweep the superiors of its nested branches. From those an accusation lists the links of its members' own calls, and the victim's root finds routes over them.

| a confirmation's detours | the worst of 42 cycles, over seeds 1 to 1,000 | gridlock with one link cut |
| --- | --- | --- |
| by the accuser's routes | 4.1 s in seed 1; no others run | passes |
| over the cycle's own links | median 0.66 s, worst 1.5 s | **9.9 s**, since there the cut link is one that calls use |
| **each in turn, its own links first** | median 0.66 s, nine in ten within 0.92 s, three over 1.5 s, worst 1.9 s | passes; 1.5 s in `troubled-gridlock` |

A repeat is still two letters at most. A sweep's gathering and its accusations still go over any link, so one that ends under them costs another sweep.

## The jam that never cleared
In `sim-deadlock jam` of 2,000 every victim comes back at once, with its age. Each cycle was broken in time, and yet some runs made no progress for two minutes.

Nobody passes the head of a lock's queue, so an old newcomer is given the head's turn. But the turn at the head could fall again. An upgrade stands in front whatever its turn, and so does a blocker.
In seed 5 the oldest transaction of all stood 50th, with a young one's turn. Victims took earlier turns, passed it, met its locks, and were aborted again: 53,000 times.

| rule | runs that never cleared |
| --- | --- |
| a newcomer's turn is no earlier than the head's | 4 of 6 |
| nor than that of an older waiter among the first 16 | 1 of 6 |
| **nor than any that a newcomer has found at the head, upgrades apart, since the queue was empty** | **0 of 100**, in 12 to 21 s |

The last rule is also the cheapest: one number for each lock. We did not measure it with real processes.

## Three smaller things
These came with the new sweeps, each from reading.
- **A waiter whose claims do not fit** is aborted as `overload`. Before, its server was closed for reporting too much, which its callers could bring about, and a host at its own limit dropped waits, which could hide a cycle.
- **A clearance waits for a slow detour.** It gave one 25 ms, so a cycle beyond a cut link could end as `conflict`. Now the host that passes a detour on says if the next one is silent (`relays.rs`).
- **One rule ends a letter's climb** up a transaction's tree: it goes to no host a third time. That replaces a limit of hops.

## What is left
- **A sweep's CPU time grows with its waits,** and the simulator does not charge for it. At 433,000 waits on 64 hosts, cycles stood for 0.8 s of simulated time, but the detectors spent 1.2 s of a core for each sweep, on average and with
  everything else that they did. So the number of waits [is limited](bugs/knots-have-no-limit.md).
- **Two steps are not sliced:** making a knot, and trying its sole victims. One turn took 79 ms at 188,000 waits, and 374 ms at 433,000, which could get the sweeper deposed. [The limit on knots](bugs/knots-have-no-limit.md) now bounds them.
- **Hosts that are 400 ms slower than the rest** use up [most of the 3 s](bugs/gridlock-beside-slow-hosts.md) in a gridlock. That is four times the stated limit. One that is over 750 ms slower is in no sweep but its own. That is [open](bugs/slow-hosts-delay-their-cycles.md).
- The gridlock has not been run on real machines again.
