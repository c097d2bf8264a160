# The audit: checking from outside

## The problem
`amalgam check` and the standard mix were written beside the system, and share its authors' picture of what is hard. The
mix has no upgrades, no think time and no owner that gives up, and its cycles are accidents.

## The choices
These were reasoned, not measured.

- **Only `amalgam replay`, and another language.** Reusing the lab's types would have been shorter, but then a field that
  is written wrongly is read wrongly too. An outsider's checker will have nothing but the lines.
- **Expectations travel in the trace**, in fields that the driver ignores (`must_commit`, `ring`, `probes`). So a trace and
  its history are all that a failure needs to keep.
- **Aimed scenarios beside random storms.** A takeover is timed by probes that want the very locks that the lost host's
  transactions hold, since its own owners may be unable to hear anything.
- **Promises fail a run; aimed-for times are only printed**, because they follow the machine. False alarms do fail it.

## What we learnt
Doctored histories show that a rule can fire, but not that a scenario reaches the bug. So we planted ten real ones:

| bug | caught in |
| --- | --- |
| `ack-before-force`, `ack-before-fsync` | `fleet_power_loss`, `hail` |
| `vote-before-force` | `hail` |
| `presume-abort` | `no_majority`, `hail` |
| `no-takeover` | `dead_for_good`, `no_majority` |
| `no-sweep` | `knots` |
| `no-gate` | not in `old_disk_in_a_blackout` or `bad_disks`; then in `old_disk_outvotes` |
| `locks-not-retaken` | not in `hail` or `forgotten_locks`; then in `restarts_in_doubt` |
| `no-confirmation` | not in `cycles` or `knots` |
| `read-locks-logged` | not in `hail` or `forgotten_locks` |

Our wrong guess was that an old disk among four replicas tests the gate. Any three of four include one that remembers the
commit, so that scenario passes without a gate. With three replicas it does not.

Two rules proved too much at first. One took every listed nested op for a wait. The other timed an `unknown` commit to when
its owner gave up, and so found it faster than the disk. [The guarantees](../docs/guarantees.md) have the runs.

## Beyond traces
A trace cannot say "over HTTP", "checkpoint" or "remove this host", and `amalgam orders` judges itself. We could have written a checker
for each feature. Instead a driver in Python, `dev/audit/live`, plays the same traffic and writes the same history, so the old rules
judge the new paths: a request that ran twice is just a value that does not add up. The price is about 200 transactions a second, so a
slow pace of forces holds commits open for the faults to hit. One more scenario moves guardians under `replay`, at 1,000 a second.

| planted | caught in |
| --- | --- |
| `no-receipt`, `token-twice` | `python_under_kills` |
| `any-secret` | not while forgeries changed only a token's end, and nobody counted them; then in `python_under_kills` |
| `presume-abort` | each of the three live scenarios that were tried |
| `old-copy-votes` | `machines_are_replaced` |
| `handover-ends-nothing` | `guardians_move_in_a_storm`, but not `fleet_grows_and_shrinks` |
| `heir-before-bequest`, `late-replica-vouches`, `entries-outlive-their-epoch` | **not caught** |
| a checkpoint that is a commit and a new begin | `heirs_keep_locks` |
| a `drain` that does nothing | `closed_hosts_stay_closed` |
| a service that rolls back what PostgreSQL has prepared | `postgres_under_kills` |
| plain reads that bypass the adapter | `reads_are_fresh`, 101 and 56 times in its two scenarios |

**Two things were found**, both in what a transaction reads before it aborts: [a mix, and an old copy's state](doomed-readers.md).
Random storms showed neither. The old copy stopped within moments until we silenced its peers too. We first blamed the mix on a
stalled daemon, but it comes from cuts. We reasoned that a cure needs leases, and so clocks, or a round trip at every call.
That was wrong for the mix, which [eras](doomed-readers.md#eras) cure with neither. The old copy did take [a lease](old-copies.md#its-answers-before-any-vote).

**Three times the audit's own clients were wrong**, each in a way that a user could be:
- Its SQL service read a row `FOR UPDATE` and then wrote it. Two parallel calls of one transaction share that lock, and interleave.
- It retried a 409. But a handler that rejects leaves what its own calls did in the transaction. It now retries only without a receipt.
- It took an `Aborted` from `checkpoint` to mean that nothing remained. `tx.checkpoints` tells, and was right in 25 aimed kills of 25.

## Every aborted attempt
Eras promise one state to every owner, but the audit looked for a mix only in readers of a whole bank, by their sum. Now each attempt
that did not commit needs a place among the commits: no commit that replaced what it saw may come before one whose write it saw. One search
in the graph of conflicts decides that, with no clock. Daemons built shortly before `74620e8`, without eras and leases, showed which scenarios bite:

| scenario | on the old daemons |
| --- | --- |
| `news_is_held_up`: a host loses locks while whoever should pass that on is silent | 36 mixes, and 14 cells that changed under their lock |
| `python_hears_late`: the same with tokens and checkpoints | 34 and 3, and 21 false rejections |
| `old_copies_wake` | 17 stale answers, and 83 false rejections |
| `python_browsers`: slow readers in a random storm | no mix, 9 false rejections |
| the same readers under `replay`, in two forms | **nothing**, and under 20 lost locks in 20,000 attempts; dropped |

A mix needs a lock that is lost while its owner runs on, so each run now counts those *lost locks*, and an aimed one fails if it has too few.

**Our wrong guess** was that pausing a host is enough to keep news from it. Its links still take bytes, so it woke to a later term and
refused everything: two forms of `old_copies_wake` found no stale answer in the old daemons. Now all other daemons are killed as it
falls asleep, which ends its links with nothing in them.

`tower_cells` is a service and an owner in Rust, written from [the documents](../docs/transports.md) since no example uses gRPC.

**Two rules were wrong.** Without a trace, `no_false_alarm` could not see which hosts a refused retry needs. It now takes those that its earlier
tries called, but only if it made no call itself. Taking just the last try's was too few, since that may have stopped short. And
`decided_in_5_s` timed an owner whose own daemon was paused, which the new scenarios do for over 5 s. For such an owner alone it now takes the time
at which another host knew the outcome, as `replay` always has.

## Tests that were changed, and a second opinion
Each of these was changed by its own author after it failed. Somebody who had written none of them then read the change.
The verdicts are reasoned unless they give a number. Where the first version was never committed, only its description
and the present test could be read.

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Simulator.** A host may stop as "replaced" with no rival | no | Yes, and the fault model says so. But the judge took a leap of *any* host's clock as the excuse. **Tightened** to that host's own |
| A group of three owes no decision while its gate cannot be passed | no, for three replicas only | It asked what three cannot give. That is a real gap in promise 2, which is therefore made for four |
| A paused server is not late | no | Yes: it cannot hear. It is judged again once it wakes, with no new allowance |
| An id from an old copy may be "forgotten" at once | no | Yes: its term had closed. "Committed" and "aborted" are judged as before |
| Rival copies that take turns count as a leap of the clock | no | Yes. The excuse is wider than needed: any leap spares every transaction then open from the checks that a timeout or "forgotten" came too soon |
| A disk at rest may hold its saved ledgers | **no: the bound grew with the time of the run**, so a slow leak would pass | Yes, but the cure was too wide. **Tightened** to the milestones that the ledgers hold; see below |
| A running old copy is its group's one bad disk | the judges are; the faults are milder | Yes for three replicas, where two old copies are a majority. It also spares groups of four, which the fault model allows. So no seed now has an old copy beside another bad disk |
| A store may turn a newcomer away as `overload` | no | Yes: the behaviour is new. The judge believes the store, so only the audit's `no_false_overload` would see one that is too eager |
| A transaction that a store reported as an obstruction may end as `overload` | no | The same, but **it hid a bug**; see below |
| The seed for a thousand hosts went from 1 to 31 | yes, now that both run | No. Replacing it was a mistake |
| **Log.** A synced frame may be missing if its segment was released | yes, for every frame that is still owed | Yes. A segment that goes unreleased, or too early, is caught by the next assertion |
| The test of a full disk flushes before it reads `wake_at` | yes | Yes: it never reached the retry |
| **Replicas.** `a_busy_ward_…` allows half as much again on random disks | yes, with the exact bound on steady disks that it gained | Yes: of two like samples, the second has the larger maximum half of the time |
| **Audit.** `cycles_are_broken` skips a nested op if another cell of its call was ever shared | no | Yes: such an op may not have been reached. It is now blind to most nested waits on busy keys. Built rings and the simulator's `BrokenInTime` still see nested waits |
| `faults_are_real` times an `unknown` commit to its resolution | yes, for every acknowledged commit | Yes: an owner that gives up has been told nothing |

**The bug.** The holder of a stopped lock is aborted as `overload` if a search finds it in no cycle. That search saw only
six of those ahead in a queue, and soon stopped following them, yet took itself for complete. With 30 waiters between the
two members of a cycle, real daemons gave the wrong label 10 times of 10, and after the fix never. `buried_cycles` holds it.

A search is not an instant, so a cycle can still close behind it. We counted against the simulator's true graph, with a
probe that was not kept: in 10,000 seeds, 12 of 351 such aborts hit a member of a cycle. Eleven of those cycles were under
5 ms old, and the other under 20. No judge holds that bound. To close the gap, the search would have to stop new waits.

**We blamed the wrong party.** The tighter bound on a disk failed 30 seeds in a million, and we took it for too tight. It was
right, and [the cleaner was not](second-attack.md).

`buried_cycles` has 35 ms between the closing of a cycle and the report of its holder. A longer stall could fail it falsely.

## An independent review, after the next round
Somebody who had written none of them read every change to an existing test or judge since 6082315. These verdicts are reasoned too.

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Simulator.** Errands kept off the owners' beat (cf19aab) | no: a workload changed to pass two seeds | No. It was reverted, and a full host now lets owners wait in turn |
| A paused server's table is not judged for cycles (45fb560) | **no: it spared every paused server** | Only for an old copy. **Tightened** to those; 22,000 seeds pass |
| A disk's bound counts the replicas that the host says it has | **no: a replica that was never dropped raised its own bound** | Yes, since members change. **Tightened**: at rest a leaver holds none. The judge of catching up saw a planted leak already |
| That bound also allows 128 bytes for each changed roster (14599f2) | wider, by an amount that cannot grow with time | Yes: rosters are live |
| A line of checkpoints is serialized as one transaction | yes: a forebear's freshness is still judged at each read | New behaviour |
| A new roster restarts the clocks of promises 2 and 3, and in seeds with an operator only one disk of the fleet is bad at a time | the faults are milder in those seeds | It keeps to the fault model, which did not say that former members count. It does now |
| A host that is being added keeps its disk | no | Yes: a documented stall, with nothing confirmed to lose |
| A rush (a8415c4), tokens, the default pace; no excuse for an obstruction | yes, or stricter | They only add |
| A dismissed apprentice left the rare paths (d041269) | yes: a story took its place | Yes: too few seeds reach it |
| That story then expects an empty replica, not none (3fba80c) | yes | New behaviour: the ticket stays. An empty log's word counts at no gate |
| **Retries** (a72ac7b). Waits are half as long | the story is; **the unit test's equalities became bounds, and lost a case** | The numbers follow a change of design. Equalities **restored** |
| A full host refuses after half of the timeout, not at once | yes, with the story of a crowd | The old behaviour starved an owner |
| **Locks** (6024896). The tests of the old jam rules went | for the new rule | No, but the rule changed. Nothing now says that a rush which could be served in time loses nobody, and that is no longer so |
| **Store** (cab5c62). Keys come from two shards | yes | It would have lost its grip on the checkpoint's cursor |
| **Log** (a2d105b). Recovery's failures move later after 100 tries; the lab's syncs overlap | yes; a sync now covers less | Yes: it could loop for ever |
| **Recorder** (52d9201). It asks more slowly, and keeps late answers; `merge` sorts once (c4d2962) | yes: the limit is the same, and a slower question can only make a decision look later | Yes: it threw answers away |
| **Daemons** (9b9a11b). Two tests wait for a lock, and for a healed cluster | yes | Yes: they raced their own setup |
| **PostgreSQL** (eb66b86). Two tests of crashes | **no: they lost the reason of a failed statement, and the owner's `unknown`** | The first waited for rest too soon. Both assertions are **restored** |

The same review attacked heralds, witnesses and epochs, tokens and heirs, overlapping forces and the PostgreSQL adapter, on paper.
**It found one bug.** If the service restarted after its vote, and then got a late call of that transaction, an abort ended only the
new part. The prepared transaction stayed, and every later statement waited for it. `a_successor_ends_what_it_inherited_…` hung
before the fix.

No test cuts the power under io_uring's direct writes, since the lab's faulty disk uses threads. That path rests on reasoning: forces
under way together share no page, and each counts only after those before it.

## The last changes of that round
Read by somebody who had written none of them, nor any of the system. The verdicts are reasoned, except where they give a count.

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Audit.** No retry of a request that came back with a receipt (8d8c47b) | yes; an accepted forgery now fails it too | Yes: after a 4xx the handler's own calls stand, as documented |
| Its SQL service adds in one statement (fa4d174) | yes: it takes the same lock and reports what it replaced | Yes: a transaction's locks do not keep its own calls apart. The guide now warns of it |
| A checkpoint that raises is recorded by `tx.checkpoints` (2581ea0) | yes: a wrong count either way breaks a rule of promise 1 | Yes. But a user could as easily take that `Aborted` for an abort of the work |
| **Simulator.** No progress is owed after a newcomer and another member lose their disks in one move, with fewer than two living members left (1766bc0) | for answers, yes. **For time, wider than needed**: the whole run is excused, in every group, even if the other disk was rebuilt before the move ended. But it fired in none of 10,000 other seeds | Yes: the fault model already counted that newcomer as lost, and already let two lost disks and a third replica down stall a group |
| **Fuzzer.** Tokens are taken over before rest is judged (e3bae8b) | nearly: it no longer sees an offer that never expires | Yes: an offer rightly lasts until its deadline |
| A message to a host beyond the map is a lost link (e3bae8b) | in the other targets, yes | Yes: that is what the daemon does |
| **Daemons.** A test unlocks the log before closing it, and the probe for ports does not listen (a479bb4) | yes: only the setup changed | Probably. The cause is inferred from one failure, so a daemon that rarely fails to start is not ruled out |
| **PostgreSQL.** Prepared names are compared as a set (3da3a92) | yes: names are unique there | Yes: one name is random |
| **Recorder.** It asks for 90 s from each question too (f333e82) | yes: the limit of 5 s stands, and it only asks for longer | Yes: past its 90 s it asked nobody at all. [The record fits](audit-runs.md#two-runs-on-real-machines) |

## The round of eras and leases
Somebody who had written none of it read every change to an existing test or judge since 74620e8. The verdicts are reasoned, except where a bug was planted.

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Simulator.** An outcast, whom nobody else may notice; a crippled move excuses only its group, until it is led (9914007) | stricter. `Rest` still spares the whole run while one group is crippled | It was too wide, as the last review said |
| The judge `Views`, the mirage, and owners that confirm (c51ae87) | stricter: commits are judged in real time as before | It had no place for a transaction that aborts |
| A judge for the calls that an old copy serves (adf7c87) | stricter | It had spared every such read |
| Clocks that stand still, and an excuse of 750 ms after a clock fails, not 100 (d24f02f, fe1f55e) | **no, for calls; commits have no excuse.** It follows the longer lease, and the fault model says so. But a leap of any clock spared all groups. **Tightened** to those with a replica on that host | No: the promise is weaker now |
| Half of the owners can yield (5be4924) | for answers, yes. The judge believes a store about `overload`, so it would not see one refused too early | New behaviour |
| **Stories.** On the second path, the call to a restarted host must fail too (da0b9d8) | **no: a voucher now ends it before any stamp is compared**, and the planted `half-a-branch` passed every story. **Tightened** by `nor_can_one_that_only_passed_a_call_on`, which catches it | Yes: it let the owner be shown a mix |
| Confirmations are counted from the commit on (adf7c87) | yes: still exactly one | New behaviour: the lease polls too |
| A backlog is served in order (fa8daad) | yes: the whole order is checked, and newest first has a story of its own | New behaviour |
| **Locks** (5be4924). Two convoys ask as calm, not wary; a jam's stop is 35 ms, not 25; a lasting rush must be served in time, not kept short; a calm server lets any crowd gather | for an owner that cannot yield, yes, with the alarm's tests, which show that it is calm after a failure. **Nothing says any more that a convoy which drains loses no try of one who can**, and that is no longer so | No, but the rule changed, and the guarantees say so |
| **Store** (5be4924). The uses of a busy key have ages apart | yes | The rule changed |
| **Fuzzer.** Offers must expire (1cd46a6) | stricter: it mends what the last review found | It was too wide |
| **Daemons.** A guardian is killed after the call, not before (5b80e6a) | yes: the same assertions, and `leases.rs` has the refused call | Yes: a host without a majority now serves no call |
| The peers' versions are swapped (da0b9d8) | yes | The version changed |
| **Python.** The fixture waits until `up` has reported (e3017cc) | yes: only the setup changed | Yes: it raced its own setup, and `up` rightly gives up if a daemon dies as it starts |
| **Audit.** Without the trace, a retry that made no call needs the hosts of its earlier tries (6f87ed0) | no wider than with the trace, which names all its hosts; three doctored histories hold the edges | Yes: it took every refused retry for a false alarm |
| Every aborted attempt is judged for a mix, and rejections must be true (6f7c5d7) | stricter: no rule or scenario went | It only adds |
| An owner whose own daemon was paused, or an old copy, has its decision once another host knows it (bb0dda1) | no, for those owners alone, and however short the pause. The limit stands, with two more doctored histories | Yes: such an owner cannot hear, and replayed runs were judged so already |
| Unseen hosts may be named on any line (d429d67) | yes: still exactly those, in all of the message | Yes: it read only the first line |
| `amalgam takeover` times only what was under way (046ca8b) | not a test. The figure was narrower, and 3d0fd36 prints the old one beside it | It timed retries and the recorder too |

The same review attacked eras, the lease and the rule for elections on paper. **It found two bugs**, and each has a story that failed first.
- A server's `Quit` was referred to the root, so no era began, although PostgreSQL had let go of the locks. The simulator's servers never quit.
- A successor that passed the gate of an epoch that had ended counted as established, and did not wait for the lease that its old copy held in the next.
  The long lease (fe1f55e) had just cured that by chance.

## The last fixes of that round
Somebody who had written none of it read every later change to an existing test or judge, up to f61d0d2. The verdicts are reasoned, except where they give a count.

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Simulator.** A newcomer without its copy is a lost disk until it has caught up (b2e332d) | for answers, yes. **For time, no, but narrowly.** It takes a second bad disk and under two members left, and ends with the group's next append. Of 20,000 other seeds, 42 had such a newcomer, 6 spoilt a disk before it had caught up, and none got the excuse. While it lasts, `Rest` still spares the whole run | Yes: one good replica cannot know what three others committed, and promise 2 allows one bad disk. The fault model gained the case in the same breath, so it is a limit that was found, not one that was foreseen |
| A leap of a clock excuses only the groups with a replica on that host (66c1581) | stricter | It was too wide |
| The load's owners wait for their daemon on a retry (cd149e5) | not a judge. It follows the Rust SDK, so failures in `sim-load` before and after cannot be compared | New behaviour |
| **Model.** A ticket holds for as long as its seat is kept (9e38399) | yes: the same properties, and more replicas count as sound. It takes for granted that rosters carry the ticket, which two stories check | New behaviour |
| **Stories.** A strained callee leaves 8 places, not 2; tangles are tested with calls that queue (9bc2a20) | for the new rule: still exact, with two more stories for its other side. Nothing says any more that tangles alone hold a crowd back, and that is no longer so | No, but the rule changed |
| 32 answers let 8 retries go, not 2 (bd6f08d) | yes: still exact | No: it restates a constant that changed |
| **Retries** (cd149e5, e61b957). A lost host's lane is slowed by a lost host, not by `overload`; at best it lets 183 of 500 go by time alone, not 445 | for the new rule: still exact, and `overload` has a test of its own. The best case is lower, so a crowd now depends on the host's answers | No, but the rule changed |
| **Audit.** Unseen hosts on any line (d429d67), read again | yes: a host that is missing, extra or named twice still fails it | Yes |

The same review attacked the last fixes to the system, on paper. **It found one bug**, in the founder's wait for all its guardians (f61d0d2).
A host that was set back to its first disk took itself for a founder again, and waited ten minutes for a dead guardian, with its
transactions undecided. `an_added_host_that_is_set_back_to_its_first_disk_…` failed first, and the reviewer wrote the cure (b3f7851).

It found nothing against the others.
- **Tickets.** A wiped disk draws a new one. A disk that is set back to its apprenticeship is an old disk like any other.
  An apprentice that dropped its copy keeps its ticket, but no gate counts a log that ends before the epoch.
- **PostgreSQL.** Every statement after a restart needs a new connection, and the `Quit`s go down the same link before its reply.
  If one backend is ended alone, a writer on a pooled connection can still race the `Quit`, as the guarantees say.
- **The SDK's wait for its daemon** comes before `Begin`, and after the last try's outcome is known, so no work takes effect twice.
- **The cleaner, half a copy, and a host beyond the map** can only delay, drop what no handover names, or abort.

## The round of the coordinator log
Somebody who had written none of it read every change to an existing test, judge or checker since ad7c76d. The verdicts are reasoned, except where they say what was run.

**Five were looser than they had to be, and are tight again.**

| the change | what it let through | now |
| --- | --- | --- |
| **Stories.** `retries_that_wait_for_a_lost_host_hold_up_no_others` went with the old budget for retries, and had no successor | A real fault: retries that needed only healthy hosts waited 4 s to begin. The audit's `blackout_leaves_one_down` found it | `retries_that_fail_for_a_lost_host_hold_up_no_others` failed first |
| **Audit.** A blocker that gives up on a silent host ends as `conflict`, and no longer as `failure` | `no_false_alarm` no longer saw those false alarms. Nor did any rule see a try without tries to spare that yields for a lock | It judges both |
| **Simulator.** `Reasons` accepts `conflict` for a stuck blocker in no standing cycle | Any blocker that had waited, although only a try with tries to spare may yield for a lock | It asks for that too |
| **Simulator.** What a store with the coordinator log does on a replaced copy may commit, until its successor's store has attached (`Currency::Displaced`) | The exception is sound, since the successor collects that commit, and such reads are now held to be fresh. But it also covered clusters with `coordinator_log = false` | Those have the old rule. A new story shows the exception itself |
| **Stories.** `old_copies.rs` in place of `witnesses.rs`; a refusal at half of the time gets 30 ms more | An old copy had 3.1 s to be refused, and did not have to stop. The 30 ms were not needed | At once for an implicit vote and 350 ms for a plain one, and it must stop. The 30 ms are gone |

**The rest stand.**

| the change | as strict as before? | was the old test wrong? |
| --- | --- | --- |
| **Stories.** `implicit_votes.rs` and `restarts.rs` in place of `early.rs` and `pressed.rs` | yes: each danger that remains has its story. Nobody hears of a commit from the replicas any more | No: those rules are gone |
| The stage keeps a patience of 250 ms, while the default is 1 s | yes, for that setting. Run with the default, 10 of 160 stories fail, and pass once their waits are a second longer. `stalls.rs`, the simulator and the audit use the default | No. **But the system is slower:** callers of a silent host hear after 1.1 s, where it was 0.3 to 0.7 |
| The stories of overload, and those of haste as `contention.rs` | for the new rules: still exact. A strained *callee* now holds a crowd back only through its slow calls, and the backlog gets 20 places a second, not every other one | No, but the rules changed |
| `a_newcomer_that_sleeps…` restarts three replicas, where it wiped one and restarted another | yes: no gate is passed without the newcomer's word | Yes: it asked an empty disk to believe a replica that may be old |
| **Simulator.** No decision is owed while an empty replica can hear neither all others nor enough that have passed the gate. **Model.** The gate's progress has the same exception | for answers, stricter: an old disk beside an empty one is now drawn. **For time, no:** three replicas run, and nothing is decided. It needs a disk that was really spoilt and a replica out of reach, and the model still demands progress once the fourth is back | Yes: that progress [lost commits](two-bad-disks.md) |
| `has_passed_gates()` for `is_caught_up()` | stricter: it is true sooner, so decisions are owed sooner, and fewer copies count as rivals | New behaviour |
| No cut excuses a cycle; logs must finish cleaning; no lock is lost before a commit; no redo is held at the end | stricter | They were too wide, or missing |
| A disk at rest may hold 768 more bytes for each replica beyond eight | looser by that much, and the same up to eight | Yes: its slack was fixed, and a host can now guard more groups |
| An outcast that answers "undecided" is asked again | yes: it still owes the answer once it is back | Yes: a host that is cut off cannot know |
| A ward that a reopening left out may stop as replaced | nearly: only while it still holds an epoch from before that reopening | New behaviour |
| **Checkers.** A birth host that is cut off, or one silent host, excuses no late decision (`one_silent_host_is_no_excuse…`), and only a fault on its own calls excuses a cycle | stricter | Yes: 14.5 s passed |
| A recorder that can ask only its own machine's hosts is excused while a fault parts all those `informants` from the majority | looser than the row above, on several machines only, and never than ad7c76d for a cut of the birth host. Such a run says nothing about promise 2 for those commits | Yes: it timed the recorder's blindness |
| A blocker may yield after 25 ms, not 50, in a story, `Reasons` and `only_blockers_yield`; one story no longer asks that a subordinate tried to yield | yes: they restate a constant, and only a root yields now | No, but the rule changed |
| **Simulator.** A birth host is not lost to a branch that reaches it through its superiors | for a transaction that is still running, looser. Once its owner has asked to commit or is gone, the 5 s stand | Yes: it asked for the end of a transaction that nothing hindered |
| A blocker that is not cleared marks new tries after 200 ms; the pace may stretch ninefold; Python's lock table is tried with ages and marks; `RARE_PATHS` loses the paths that are gone | yes: still exact, and the first has both sides | No, but the rules changed |
| **Real processes.** `sdk/crashes.rs`, `costs.rs` and Python's recovery run on both protocols | stricter | No |
| A link is given up at 192 MiB unread, not 64 | yes: its test sends twice the limit, whatever that is. A peer that stalls can now cost three times the memory | No: calls are pushed back at 48 MiB, and logs need room above that |

### Seven more scenarios
A commit now rests on redo that only its birth group holds, and a reader votes with its reply. Random storms seldom catch a host with much of that, so
`participants_forget`, `birth_host_and_participant_lost` and `blackout_leaves_one_down` slow the participant's disks to 200 ms just before it dies.
`readers_outlive_their_locks`, `two_bad_disks` and `guardian_lacks_much` are the other three. We planted 13 bugs for them, with seed 1:

| planted | caught in |
| --- | --- |
| `redo-unlogged`, `no-fence`, `release-early`, `open-before-fence`, `restore-out-of-order` | `participants_forget`, as lost updates |
| `implicit-presumed-aborted`, `stale-replica-answers` | `birth_host_and_participant_lost`, the same |
| `empty-disk-gives-up`, `gate-never-waits` | `two_bad_disks`, which did not run to its end |
| `fence-unheeded`, `readers-unfenced` | not at first; then in `readers_outlive_their_locks` |
| `dead-reader-reopens`, `first-page-only` | **not caught** |

Our wrong guess was that a reader which commits without its lock would show as write skew. But the write needs a call, and eras abort it at that call's reply.
So other readers now commit with no further call, and `commits_kept_their_locks` asks that nobody had replaced what they read. That is more than the five promises say.

A seventh came later. The simulator found that a cycle could stand across a partition, which `cycles_are_broken` excuses, since the cut parts each member from a lock that it holds.
In `cycles_across_a_partition` 59 rings of 60 stood for over 3 s before the fix (208fa44), and none after.
