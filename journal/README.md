# The journal

One file for each decision: the problem and how we knew, the options with their numbers, the choice, and what we guessed wrong.
Figures are from the code of their day. [The manual](../README.md#the-manual) says how things work now.

## The ten decisions that matter most
1. [How the decision outlives its host](coordinator-survival.md): each host's log is a Raft group, so one election settles all that a dead host had begun.
2. [One force](one-force.md): every return is proved by the memory of three replicas, and the decision holds the redo. That survives a rollback with one force in place of five.
3. [The shared log](shared-log.md): one log and one fsync for all of a host's services, which can tell a torn tail from damage.
4. [The gate](gate.md): every start is treated as a restore from backup.
5. [The ledger and cleaning](ledger-and-cleaning.md): Raft replicates a small ledger, and the records stay where they are.
6. [Elections](elections.md): no heartbeats. A group elects only when somebody waits for it.
7. [Finding cycles](deadlock-search.md): two detectors were raced, and pulling the graph to one host beat probes.
8. [Victims](deadlock-victims.md): nobody is aborted until every server and root in the cycle has confirmed it.
9. [Blockers](blockers.md): one rule and one limit against jams, in place of ten mechanisms.
10. [Doomed readers](doomed-readers.md): a transaction that will abort must not see a mix either, which a million clean seeds had missed.

## The story
We began with QuickSilver's design, and had to make a decision outlive its host. The answer was to replicate each host's log with Raft,
and put the decision there. Since a disk may come back old, and a replaced machine may wake up, no replica trusts its own disk and no commit
trusts a clock. We built two faster designs and gave both up: one could keep the fleet from restarting, and the other trusted a clock.

We expected the trouble to be wrong answers, and the simulator found hardly any. The trouble was that on real machines one stall of half a second
jammed the hot locks for good. We cured that several times over, each time with a rule that a later one replaced, and learnt that some load must wait
outside, early, and holding nothing. The other surprise came from an independent check, which read our promises as a user would. It found that a
transaction which was bound to abort could be shown a mix, where our own judges had looked only at commits.

What was left was speed. A commit costs packets and wake-ups more than instructions, and its tail is the time for which a few hot locks are held.
At 60,000 a second the system jammed, and no rule could cure that. So we went back to one of the designs that we had given up, found ways to make its price
small, and wrote the transaction manager anew around it. Ten mechanisms against jams gave way to one rule and one limit.

Then independent reviews read the code with our promises in hand, and reproduced some hundred bugs that no seed had found. Half of those that lost data destroyed a sound copy on
somebody's word. We gave up the gate's timeout, the lease and yielding, each of which had bought time with a wrong answer, and [paid for it](cost-of-the-fixes.md). Where an older entry disagrees with
[a bug's file](bugs/README.md), that file is right.

The dearest fix forced a record before every message, so that a machine could be rolled back with its memory. A transaction then took eight round trips and five forces, and hot keys jammed with no fault at all.
Only a reply has to be seen by other machines before anybody relies on it, and their memory is enough for that. So we wrote the commit a third time, [with one force](one-force.md), and deleted pledged calls, leases and eras.

## Commit
| entry | question | answer |
| --- | --- | --- |
| [Coordinator survival](coordinator-survival.md) | Who decides when the birth host dies? | Its replicated log. One election settles all that it had begun |
| [**One force**](one-force.md) | How does a commit survive a rollback, and still take one force? | Each return is proved from the memory of three replicas, and the decision holds the redo |
| [What limits a commit](commit-roofline.md) | Why is it slower than the unsafe one? | Cold wake-ups, one core that finishes all writes, and the slower of two guardians. A spare witness halves the tail |
| [**The commit without proofs**](commit-without-proofs.md) | What does the operator's word on rollbacks buy? | 20 segments in place of 60, for a fence after every crash |
| [**Paced links**](paced-links.md) | How does the default commit send fewer packets, and hold hot locks for less time? | Links are paced while a queue stands. Contended work passes, goes to all guardians, and has watchers |
| [**Plans**](plans.md) | How are independent calls sent as one request? | An owner within the daemon runs them. The real owner still sends Commit |
| [**Migration**](migration.md) | How does a transaction get another coordinator than its owner's host? | It is born there. The owner's daemon forwards its requests, and remembers which stores are hot |
| [Early locks](early-locks.md) | May a store pass a hot lock on as its handler returns? | Yes, with standbys too: under fourteen rules, one of which our first draft lacked |
| [On many machines](one-force-on-vms.md) | Does the commit with one force carry the target? | No. Packets queue, and hot keys are past their limit. Fewer packets helped |
| [Four hundred hosts](four-hundred-hosts.md) | Do 400 machines carry the target, and where does their time go? | Only with cool keys, and until one stalls: news of its dead transactions then swamps all |
| [Four hundred hosts again](four-hundred-hosts-again.md) | Do they carry it after the cures for news, stragglers and stuck holders? | With cool keys, for two minutes, at a p99 of 1.6 s. Starved machines set it, and the standard mix does not hold |
| [Fences through relays](fence-relays.md) | How do 1,000 hosts fence at each other after a power loss? | Through one relay each, with about 2√n links for a host |
| [Starting a wide fleet](wide-starts.md) | What does a start cost that grows with the fleet? | Links to strangers. The roll call now takes the relays, and guardians answer for a dead host |
| [A model of that commit](commit-model.md) | Does it hold under rollbacks and losses of memory? | After the holes of two drafts were mended. Some rules could go |
| [The coordinator log](coordinator-log.md) | How does a commit take one round trip and one force? | **Replaced**, since it did not survive a rollback. Votes and redo still ride on the returns |
| [Hot locks](hot-locks.md) | What still shortens the tail, and may a lock go before the force? | Shorter queues. No: that would trade a promise |
| [Why the main job jams](why-the-main-job-jams.md) | Which levers would carry the target? | Fewer packets and shorter holds. No proof is spare, unless rollbacks are ruled out |
| [Ids and outcomes](ids-and-outcomes.md) | What does an id prove, and what may an outcome say? | An owner learns its id with its first reply, readers have no effect, and receipts tell two histories apart |
| [Parting the branch](parting-the-branch.md) | Where can the commit change? | In a coordinator, a participant, calls and recovery that own their state, behind a narrow log |
| [Outcomes are asked for](outcomes-are-asked-for.md) | When may a decision be forgotten? | After a day, once every host has been asked. Nobody acknowledges a single one |
| [Late calls](late-calls.md) | What if a server calls while it votes? | The root asks for another round of votes |
| [Early prepare](early-prepare.md) | Can a commit take two round trips, not three? | Yes: force with the reply, and promise only when asked |
| [Awaited locks](awaited-locks.md) | What else can leave the commit's path? | Little. So spend packets only where others wait for the locks |
| [Old copies](old-copies.md) | How is a replaced host kept from voting, or answering? | **Replaced.** It was by witnesses for a vote, and a lease for a call |
| [Doomed readers](doomed-readers.md) | How is an owner that will abort kept from seeing a mix? | By eras, a logical clock. News has **replaced** those |
| [Redo that rides the vote](redo-rides-the-vote.md) | One round trip and one force? | **Lost, at first.** Twice as fast, but one lost group could keep the fleet from starting |
| [Leased votes](leased-votes.md) | May a vote rest on the lease? | **Lost.** It saves 8% of the CPU, but a pause could commit a wrong answer |

## The log and its replicas
| entry | question | answer |
| --- | --- | --- |
| [The shared log](shared-log.md) | How is a torn tail told from damage, in files that are reused? | Each frame says how much was durable before it |
| [The pace](pace.md) | Do fewer fsyncs shorten the tail? | No. A pause between them only spares the disk, so it is short unless they queue, and no force is rushed |
| [Earlier benchmarks](earlier-benchmarks.md) | What did we measure before the coordinator log? | All of it, with the baseline and the first runs on many machines |
| [The force path](force-path.md) | Who waits for the disk? | io_uring, where it is allowed. On a slow disk, forces overlap |
| [The mirror's cost](mirror-cost.md) | Can a force be one write again? | No. The mirror stays, and six forms of it were measured |
| [Quiet hosts](quiet-hosts.md) | Why did a quiet host pay three times the packets? | Its timers suited a busy one. Now they are counts, or far longer |
| [The replicated log](replicated-log.md) | Whose Raft? | The `raft` crate's, without its timers, storage or snapshots |
| [Elections](elections.md) | Heartbeats? | None. A group elects only when somebody waits for it |
| [Detours between replicas](detours-between-replicas.md) | What does a leader do about its cut links? | It goes by way of another member, and nobody is deposed |
| [The word on rollbacks](never-rolled-back.md) | May a fleet have fewer than four replicas? | Only on the operator's word that no machine is rolled back |
| [Slow is not dead](slow-is-not-dead.md) | When is a silent host given up? | After a second, or sooner if somebody waits for its locks |
| [The gate](gate.md) | What if a disk is an old backup? | No replica can tell, so each catches up after every start |
| [Two bad disks](two-bad-disks.md) | What if an old disk meets another bad one? | A replica relies on those that have passed the gate, or else hears everybody |
| [Replicas by counting](replicas-by-counting.md) | How can a fleet open after a power loss with a host down? | With six replicas, of which a rebooted one hears five |
| [Changing members](changing-members.md) | How is a guardian replaced, if any disk may be old? | One entry ends the epoch, and the new members pass a gate |
| [Copysets](copysets.md) | Which hosts should guard each other? | Sets of four or six, so that fewer pairs of dead hosts stall a group. One command restores them after changes |
| [Two histories](two-histories.md) | What could a machine that is set back contradict? | **Replaced.** Each message was forced first, or harmless |
| [Who rests](thrift.md) | Which guardians get a force late? | The slowest on average, and as many as a majority can spare. So six replicas cost two packets more than four |
| [Reopening](reopening.md) | Can two replicas of four go on without loss? | Yes: they meet every majority, so both together can hold an election and commit a handover |
| [Backups](backups.md) | How is a running fleet copied at one moment? | Markers cut every log where a power loss could have. A fault within those milliseconds costs another try |
| [Comparing logs](comparing-logs.md) | Who notices a restore from copies of different times? | Hosts log how far they have seen each other's logs come, and refuse a log that lacks it |
| [Services that fail over](service-failover.md) | How can a standby take over from a host that may only be paused? | It asks every other candidate, fences the newest copy, and imports it |
| [Naming a service](service-names.md) | How do callers find a service that moves, and how do its standbys change? | The caller's daemon asks the candidates. The list is part of the copy, and the map is only a wish |
| [Moving a service's records](moving-records.md) | How does a standby get 1 GB in time? | It follows the decided records, under shifted LSNs, and its store replays them ahead of time |
| [The ledger and cleaning](ledger-and-cleaning.md) | What is Raft's state machine, with 1 GB of state? | A small ledger of which records matter. They stay where they are |
| [Ledger first, records later](backfill.md) | May a replica vote before it has copied 4 GB? | Yes, if nobody gives up a record that it was counted for |
| [Restart points](restart-points.md) | May a replica vote before it has read its own 4 GB? | Yes. It replays from its newest saved ledgers, and its older records are gaps until it has read them back |
| [The store](store.md) | How does a service do without recovery code? | Redo only, with checkpoints that stop nothing |
| [Python's store](python-store.md) | How does Python get the Rust store? | By bindings to its state machine, which were three times as fast as a store server |
| [Scans](store-scans.md) | How does a scan keep phantoms out, and how are values kept in order? | Ranges whose waits are put in terms of keys, over a B-tree with packed leaves |
| [**Snapshots**](snapshots.md) | How does a report see one state of many stores without locks? | New writers pause for a few round trips, while birth hosts say who has asked to commit |
| [Idempotent requests and events](store-requests.md) | Where do they live, and how does a caller reach them? | Under reserved keys, by calls that the store answers itself |
| [Counters](counters.md) | How can many transactions update one key at once, within a bound? | By escrow: adds share a lock, and wait only when the bound makes their answer depend on others |
| [Reserving space](reserving-space.md) | How does a full disk clear by itself? | **Taken back.** Files made before each promise ended four bugs, and left other disks full for good |
| [Large stores](large-stores.md) | How is a large store away for less time? | It keeps its values over its daemon's restart, and a standby takes over from a replay |

## Deadlocks
| entry | question | answer |
| --- | --- | --- |
| [Finding cycles](deadlock-search.md) | Send probes along the waits, or pull the graph to one host? | Pull. Probes win only on the simplest cycle |
| [When to search](when-to-search.md) | Which waits are worth a search? | At once, an older transaction's for a younger. The rest, once the lock stands still |
| [**Sweeps**](sweeps.md) | How is every cycle broken in time among 100,000 waits? | Ask hosts and not transactions, sieve the graph once, and accuse of cycles that will last |
| [Cut links](cut-links.md) | How is a cycle found when its hosts cannot all reach each other? | A repeated question also goes by way of the host that said whom to ask |
| [Victims](deadlock-victims.md) | Who is aborted, and how do we know that the cycle is real? | One that frees all, once every server and root in it has confirmed it |
| [**Confirming first**](confirm-first.md) | How does the detector need fewer round trips, and not believe liars? | It asks about a whole knot once, and only then chooses victims |

## Jams and overload
In the order in which they happened. Most are superseded, in whole or in part, and say so at the top. Those in bold describe the system as it is.

| entry | question | answer |
| --- | --- | --- |
| [Lock jams](lock-jams.md) | Why did one pause never end? | Waiters hold locks too. No order of service cures that; newcomers must be turned away |
| [Stalls](stalls.md) | Why did it collapse on real machines all the same? | Retries, pings and the detector each multiplied the packets. Each got a budget |
| [First contact](first-contact.md) | Did handshakes sink 1,000 quiet hosts? | No. Every limit was for each host, and one machine had a thousand |
| [Overload](overload.md) | What shows that there is too little CPU? | Late timers. A window then limits how many transactions begin |
| [Retries](retries.md) | Why does a host's return hurt more than its loss? | All its retries come at once. So they wait in a lane for each cause |
| [Short of CPU](short-of-cpu.md) | Do waits that follow the round trip keep decisions in time? | No, though far fewer living hosts are deposed |
| [One rule for jams](one-rule-for-jams.md) | Can a jam be ended without aborting a waiter? | Yes: nobody joins the queue of a busy lock that has fallen behind |
| [Follow-up traffic](follow-up.md) | What should a host send while it waits? | One batched check for each peer, on one budget. Most of a collapse lay elsewhere |
| [**Far behind**](far-behind.md) | Where did the late decisions come from? | From our own recorder, and from hosts that took slowness for trouble |
| [Gridlock](gridlock.md) | Why did everything stop past the hot keys' limit? | The locks that looked quiet fed the jam |
| [Twice the load](twice-the-load.md) | Why did goodput fall to a third, and stay there? | The window saw nothing, and the backlog kept fresh work out |
| [Clogs](clogs.md) | How can a lock refuse early, and spare an honest convoy? | Count the waiters that block a busy lock, and first refuse owners who can retry |
| [Failover](failover.md) | What does an outage add to the p99 of everybody? | Mostly our own caution. The retries that waited now go sooner, oldest first |
| [**Blockers**](blockers.md) | Can one rule and one limit replace all that? | Blockers go first, queues stay short, and a stuck blocker yields. Without any one of the three, real machines jam |
| [**The server's time**](server-time.md) | Is a slow call a sign of overload? | Not its first 25 ms in a server that has processors to spare |
| [**One cap**](one-cap.md) | How little overload control is enough? | A cap on each lock's queue, a pace that follows the queueing delay, and timeouts that follow the round trip |
| [**Pacing owners**](pacing-owners.md) | How does a stall spare owners that cannot retry? | A full queue marks them, and their birth host keeps a congestion window |
| [**Storms**](storms.md) | Why did 400 hosts jam when one came back, where 64 did not? | Each sender had a budget, and all aimed at one slow machine. Searches now spare it, and dials take turns |
| [**One window**](one-window.md) | What did each controller of overload buy? | Little that one admission window does not |
| [**Lines**](lines.md) | How do retries at a hot lock neither starve nor swamp it? | They keep their place in a line, and the lock invites them |
| [**Stragglers**](stragglers.md) | Why did a few slow hosts jam a whole fleet? | Their own owners were held back for nothing, and hot locks let a second waiter in |
| [**Storms of news**](news-storms.md) | Why did one slow host make thousands of deaths a second? | It was closed, and each call that it refused made one. Pings now find out when it opens |
| [**Stuck holders**](stuck-holders.md) | Why did a wide fleet never recover from a stall at its hot keys? | Waiters drew more waiters. In a jam, nobody who can yield waits behind a holder that stands still |
| [**Slow links**](slow-links.md) | Why did a few hosts of 400 refuse their own owners? | They took their own slow link for a full network. Calls now say whether their sender sees a jam too |

## Processes, packets and CPU
| entry | question | answer |
| --- | --- | --- |
| [The event loop](event-loop.md) | An async runtime, or one loop? | One loop, which writes once to each socket in a turn |
| [Links](links.md) | What about dials that cross, cuts, and the cost of TLS? | The lower host chooses, a stuck link gets a second dial, and the curves matter |
| [Packets](packets.md) | What does a packet cost between machines? | Enough to set the limit. Links are made ahead, and acknowledgements wait for a ride |
| [Fewer segments](fewer-segments.md) | Which packets buy nothing? | Half of the bare acknowledgements, and most entries for a root's own records |
| [Links that are always paced](always-paced.md) | Can the default commit do with half of its packets? | Yes, for 6 ms. That pays beside slow machines, so it is a setting |
| [What grows with the fleet](growth.md) | Does a host do more at 400 hosts than at 40? | A sixth more segments, without faults. The count missed the news after one |
| [Wake-ups](wake-ups.md) | Where does a daemon's CPU go? | Three quarters to the kernel, above all for waking others |
| [A transaction's CPU](cpu.md) | What shortens a turn? | The allocator and the build, a little. A second thread lost |
| [Less CPU for each turn](cheaper-turns.md) | Where does a daemon's CPU go, and which durable writes are spare? | Passing over idle parts and reusing buffers saves 7%. The rest is flat, and no durable write is spare |
| [Where a transaction waits when the fleet is busy](long-turns.md) | Why is a busy fleet slower than `7223469`, even without proofs? | Eight hosts wait for their daemons' longer turns, and forty for the disk that they share. Changes to the pace of forces were not kept |
| [The guided build](guided-build.md) | What do a profile, another allocator and huge pages gain? | Only the profile is worth its cost |
| [The time line](time-line.md) | Where does a commit's time go? | At 8 hosts, nowhere in particular. At 40, to their one disk |

## Ways in
| entry | question | answer |
| --- | --- | --- |
| [The SDK's runtime](sdk-runtime.md) | How does an abort stop a running handler? | Handlers are polled inside their connection's future |
| [Tokens](tokens.md) | How does a transaction cross HTTP? | As a token that is good once, and a receipt for the response |
| [Heirs](heirs.md) | How does long work commit, and keep its locks? | A new transaction inherits them as the votes are asked for |
| [Java](java.md) | How do JTA and XA resources take part? | By JNI over the Rust SDK, with a two-phase server for each resource |
| [The Java pool](java-pool.md) | What may the pool assume of its database? | Nothing. The database keeps a branch's bounds, and a row proves each commit |
| [The gateway](gateway.md) | How does a language without an SDK take part? | Over HTTP, with a secret handle for each transaction. Servers poll for their calls |
| [PostgreSQL](postgres.md) | How does a database take part? | Its gid goes into the host's log, and its reads wait for what is prepared |
| [Keys in PostgreSQL](postgres-keys.md) | What does ordinary SQL lock? | The keys that it names, and not their table |
| [Values in PostgreSQL](postgres-values.md) | What does a read by an index lock? | A claim on the value, and the rows that have it |
| [The PostgreSQL proxy](postgres-proxy.md) | How does a service in another language use the adapter? | Through its own driver. The proxy runs each statement as a handler would |
| [Writes that follow a join](postgres-unjoined-writes.md) | What if a request commits twice? | A connection says at its login that it joins, and then uses no table outside a join |
| [A proxy client's session state](postgres-session-state.md) | How does the proxy learn what a function has set? | It asks PostgreSQL, and uses the source only to rule things out |
| [Parallel calls](parallel-calls.md) | What keeps one transaction's calls apart at a server? | A short wait, and then a veto for any cycle among them |
| [Flows](flows.md) | What keeps a transaction's tasks apart? | One rule: no flow may change what another has read or written |
| [Joined blocks](joined-blocks.md) | When has an HTTP request succeeded? | When its block has ended. No work is sent before a handshake |
| [Declared settings](postgres-declared-settings.md) | How does the proxy know a user's own settings? | The operator declares them, and it refuses the rest |
| [Loads of a dump](postgres-loads.md) | When is a load over? | When the operator says so, by a row that no dump can copy |
| [Java's databases](java-databases.md) | What can Java guard? | Only databases that go through a pool, and only tables with XA |
| [The relay's proofs](relay-proofs.md) | What shows that NATS has kept an event? | Never that a message is missing |
| [PostgreSQL's speed](postgres-speed.md) | What does a keyed statement cost? | Less, since the catalog is remembered. The aim of half of plain two-phase commit was missed, and a server that adds no SQL misses it too |
| [Python](python.md) | Bind the Rust SDK, or write another? | Another, on asyncio, which also tried the protocol's page |
| [Rough edges](rough-edges.md) | What does a new user trip over? | Three things that we mended, and three that we left |

## Running a fleet
| entry | question | answer |
| --- | --- | --- |
| [The map and the certificates](fleet-map.md) | How do 400 hosts change, with no central place? | By signed decrees, in a set that only grows |
| [Agreeing on changes](agreeing-on-changes.md) | What if two of the operator's commands race? | Each change takes a slot by Paxos, and the loser checks again |
| [The model of counting](replicas-model.md) | Does hearing five of six hold with delayed messages, and how do four grow to six? | Yes, with three more rules. One learner at a time |
| [Names](names.md) | What if addresses change? | Names are kept, looked up on other threads, and remembered on disk |
| [Going on without hosts](going-on-without-hosts.md) | How does an operator go on without hosts that do not answer? | With most of the fleet, and only after shutting those hosts out |
| [Traces](tracing.md) | Who makes the spans? | The daemons, with ids that need no state |
| [Rolling upgrades](rolling-upgrades.md) | When may a host write a new version? | After two decrees |
| [Fields that protocol 10 skips](optional-fields.md) | May new fields go to older peers? | All but two |
| [The upgrade](upgrade-gate.md) | When may a log be converted? | Not until the whole fleet can follow |
| [Two binaries](two-binaries.md) | Why is the lab a second binary? | The daemon's package does without it. The entry says what that gained |
| [Seeing](seeing.md) | How does one command see every host? | The local daemon passes the question on, and the command draws the conclusions |
| [Who may call what](who-may-call.md) | How is a reporting user kept from writing? | The caller's daemon says who calls, and the server's decides. Read-only is a mark on each call |
| [Services and deploys](services-and-deploys.md) | How does an operator see that a service is dead, and replace it? | Each name in the log should run. A second process waits, and says so |
| [The local guard](local-guard.md) | What can one greedy client do? | Use up its own share. Each user has an account, outside the core |
| [Who gives way](who-gives-way.md) | Who is refused at a limit that callers share? | The user who holds far more than the newcomer's, or else the newcomer |
| [Pushing back](push-back.md) | Who pays when a server or a link is flooded, or a field is too long? | The transaction that does not fit. Nobody is closed for what others sent |

## Testing and measuring
| entry | question | answer |
| --- | --- | --- |
| [Bugs](bugs/README.md) | What was wrong, and what found it? | An index of their files. [Earlier ones](earlier-bugs.md) have a line each |
| [Earlier releases](earlier-releases.md) | What did 0.2.0 and 0.3.0 change? | Their notes, with every upgrade step |
| [Crates and lists](crates-and-lists.md) | What slowed every change? | Parts that shared a crate, and lists of bugs that were kept by hand |
| [The simulator](simulator.md) | What runs under a seed, and who judges it? | The real state machines, judged by what everybody heard |
| [Rollbacks in the simulator](reverts-in-the-simulator.md) | How is a whole machine rolled back under a seed? | With its daemon, disk, servers and owners. What owners heard in either history counts |
| [The test suite](test-suite.md) | How do the tests run side by side? | Each in its own process, in four lanes. Simulated tests take what real clusters leave |
| [Models](gate-model.md) | Is each rule of the gate, of commit and of the detector needed? | Yes: each has a counter-example without it |
| [Models of the coordinator log](coordinator-log-model.md) | Does it hold in deep trees, at old copies, and through crashes in a restart? | Yes, with 41 rules, each of which has a counter-example. Seven were missing or loosely worded |
| [The cost of the fixes](cost-of-the-fixes.md) | What did correctness cost in speed and availability? | Measured in alternating runs |
| [Proved ids and rechecked locks](proved-ids-and-rechecks.md) | Can a round trip before each begin and reply end two wrong answers? | Perhaps. The first try brought worse bugs, and was undone |
| [Planted bugs](planted-bugs.md) | Can the tests fail? | Each bug names the test that catches it. Three have none |
| [Fresh seeds](fresh-seeds.md) | Do seeds that nobody has seen pass? | Each batch, with its commit and failures |
| [Fuzzing](fuzzing.md) | How do we get behind the parser? | By mutating the traffic of a working cluster |
| [What the simulator cannot reach](second-attack.md) | What does reading find after a million seeds? | Four bugs, one of which erased every log |
| [All features together](all-together.md) | What were the four unexplained seeds? | Two bugs in the system, and two in the simulator |
| [Real faults](fault-injection.md) | How are cuts and power losses made without root? | With a socket option, and a journal of unsynced writes |
| [The driver](driver.md) | How do we measure without getting in the way? | All owners live in one recorder, which no fault touches |
| [Real machines](real-machines.md) | How do we measure on many machines, and see their jam on one? | In turn with the bare pattern; and with a delay line and stolen slices |
| [The checker](history-checker.md) | How are 18 million attempts checked in a minute? | Each write says what it replaced, so the order need not be searched for |
| [The audit](audit.md) | What does a check by outsiders add? | Two faults that our own judges had missed, and a second opinion on every test that was changed |
| [The audit's runs](audit-runs.md) | What did each run show? | All of them, the failures too |
| [The audit of failover](audit-of-failover.md) | Do failover, the roll call, upgrades and the gateway keep their promises? | The gateway and the ids of events did not. Both are fixed |
| [The checks of the promises](promise-checks.md) | Does each saved promise hold, seen from outside? | Every run, the failing ones too |
| [The final check](final-check.md) | What holds after all the fixes since 0.2.0? | No outside reproducer shows its bug. The audit and ten seeds in 100,000 still fail |
| [The brief and the manual](brief-and-manual.md) | Where does the manual grant less than the brief? | Each such place, with its state |
| [Changed tests](changed-tests.md) | Are the tests that changed with the last fixes as strict? | Most are. Some limits and workloads changed after a failure, and it says which |
| [The tests that changed for 0.4.0](changed-tests-0.4.0.md) | Is each fault still played as strictly? | Nearly. One judge of the simulator is looser, and a few changes had no second reader |
| [The tests that changed with the cheaper commit](changed-tests-cheaper-commit.md) | Is each fault still played as strictly? | Second readers found six weaker changes, and restored them. The checker proves less of plans |
| [The tests that changed with early locks](changed-tests-early-locks.md) | Is each fault still played as strictly? | Two judges changed after a failure, and two for new rules. Two changes had no second reader |
| [The tests that changed with the last check](changed-tests-last-check.md) | Is each fault still played as strictly? | Two changes after a failure are less strict, and their bugs are open. A second reader closed ten gaps in the audit, and one stays |
| [The check after early locks](check-after-early-locks.md) | Do the promises hold under faults with the new features? | No wrong answer in twelve histories. The audit cannot judge plans, and four of its scenarios failed on the crowded machine |
| [The final check of 0.4.0](final-check-0.4.0.md) | Do the promises hold on the last code, and does 0.3.0 upgrade to it? | No loss or wrong answer within the bounds, and the upgrades pass. Eleven of 269 scenarios fail unexpectedly |
| [Benchmarks before rollbacks](benchmarks-before-rollbacks.md) | How fast was the commit that did not survive a rollback? | Every run, on one machine and on 100, and against PostgreSQL |
| [The benchmarks of 0.2.0](benchmarks-of-0.2.0.md) | What did surviving a rollback cost? | Half of the commits per core, and jams on any noise |
| [Benchmarks on the way to 0.4.0](benchmarks-before-0.4.0.md) | How fast were the builds after 0.3.0? | The figures that the manual had then |
| [The benchmarks of 0.4.0](benchmarks-of-0.4.0.md) | How does the release compare with earlier ones, and with PostgreSQL? | A little cheaper than 0.3.0. Ahead of PostgreSQL with standbys, and behind one without |
| [The peer](peer.md) | Is our PostgreSQL a fair rival? | We settled each doubt in its favour |

## The bug round after 0.4.0
| entry | question | answer |
| --- | --- | --- |
| [The review of 0.4.0](review-of-0.4.0.md) | What did independent checks find in the release? | 104 reproducers from six habits, and a jam that shows on 56 machines |
| [The checks since then](checks-after-0.4.0.md) | Do they find fewer bugs? | Not yet by much |
| [What the fixes cost](cost-of-the-fixes-after-0.4.0.md) | Is anything slower than 0.4.0? | The main job barely. Stores, Python and the proxy lose 10 to 30% |
| [One reader of SQL](one-reader-of-sql.md) | Who reads a statement's text? | One lexer, for the adapter and for Java |
| [True endings](true-endings.md) | When has a joined call succeeded? | Only if its callee says so |
| [One source for a host's config](one-source-for-a-hosts-config.md) | How do rights outlive a restore? | One function gives the config, and drops no restriction |
| [One rule for lost copies](one-rule-for-lost-copies.md) | When may a copy of a service open? | If nothing can have lost a later one, or on the operator's word |
| [The limits of security](security-limits-weighed.md) | Which stated limits are holes? | A verdict on each |
| [Unjoined writes in Python](unjoined-writes-in-python.md) | What keeps a framework's other connections from committing alone? | They are refused while a transaction is current, unless marked |
| [No scans](no-scans.md) | How does an event find its transactions? | By an index that may name too many |
| [One pager](one-pager.md) | How is bulk data copied over a slow link? | In pages that follow the link's speed |
| Changed tests, of [the gate](changed-tests-gate.md), [rollbacks](changed-tests-rollbacks.md), [Java](changed-tests-java.md), [frameworks](changed-tests-frameworks.md), [limits](changed-tests-limits.md), [stores](changed-tests-stores.md), [joins](changed-tests-joins.md), [PostgreSQL](changed-tests-postgres.md) and [the operator's tools](changed-tests-operator.md) | Is each as strict as before? | Each change, with its reason |
| Changed tests, of [connectors](changed-tests-connectors.md) and [copies and clones](changed-tests-copies-and-clones.md) | Is each as strict as before? | Each file says |
| [Stamps](stamps.md) | How can no handler see a mix? | By rules that hold in a model. Their code is unfinished |

## Speed after 0.4.0
| entry | question | answer |
| --- | --- | --- |
| [Speed on 56 machines](speed-on-56-machines.md) | Where does the time go, and what did the changes gain together? | Slow machines no longer cost seconds in short runs, and the mix spares its cool keys |
| [Four hundred hosts, the third try](four-hundred-hosts-third.md) | Do they meet the target now? | No: p99 is 1.7 s, once two hosts stay past their capacity. Nine failures no longer jam them |
| [Lines give way](giving-way.md) | How do keys past their limit spare the rest? | In a jam, a line invites a retry only when its lock falls free |
| [Calls name terms](calls-name-terms.md) | How does a failed host make less news? | One piece covers all the calls that it leaves unanswered |
| [A host that cannot keep up](slow-hosts.md) | How does a slow machine stop setting the p99? | It gets less work and more patience, and a cutoff only once a queue stands |
| [Busy hosts' links](busy-links.md) | Which helps a busy loop: pacing, or a thread for writes? | Pacing, once the loop waits for cores. The thread lost |
| [Searching less](searching-less.md) | Which waits need no search? | **Taken back.** A grace saved two thirds of the messages, and gained no commits |
| [What a commit costs on a real machine](cpu-on-real-machines.md) | What can the code alone take off a host's loop? | 1 to 6%. A fifth of the load was the build without LTO |
| [Cheaper connectors](cheaper-connectors.md) | What did Python and the proxy lose to the fixes? | Work in each call, of which a part is gone again |
| Changed tests, of [lines](changed-tests-lines.md), [links](changed-tests-links.md), [slow hosts](changed-tests-slow-hosts.md) and [named terms](changed-tests-named-terms.md) | Is each as strict as before? | Each file says |
| [Other workloads, after the work on speed](other-workloads-after-speed.md) | Did anything get slower? | Readers, by 9% at p50, and probably large writes |
