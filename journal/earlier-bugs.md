# Bugs without a file of their own

Each bug that was found at `7223469` or since has [a file](bugs/README.md). These are older, or are told elsewhere.

## Earlier bugs
| what was wrong | what found it | the fix |
| --- | --- | --- |
| `amalgam down` could return while the process that owned the cluster was still ending | the test of `up` and `down`, on a busy machine | its lock is released only by its exit |
| Any message from a peer counted as proof that it was up. With a link cut one way, the deaf side pinged, so the other never gave up: calls hung, with their locks, until their deadlines. | The simulator: a participant still waited after 5 s | Only an answer counts (`peers.rs`) |
| A pulled log could replace entries that the present leader counted as matched, and its next poll then had the wrong ones applied: a guardian said "aborted" of a commit | review, then `replicas::scripted` | a puller that gives up such entries leaves the term |
| When a tail moved, records still on their way to the ledger were left out of the size of the stream, so checkpoints were asked for at the wrong times. | The simulator: a disk held far more than its ledgers accounted for | They count as kept (`servers/streams.rs`) |
| After a pause of 2 s the hot locks jammed for good: 100 commits a second of 1,000, with 3,000 in flight | `amalgam chaos`, whose runs took 30 s to drain | a jammed lock turns newcomers away ([lock-jams.md](lock-jams.md)) |
| A return that was lost in a short cut left its call hanging until the deadline, with its locks, since the callee's host answered pings again. So did a lost call, and a callee that restarted unnoticed. We first blamed tokens, but they only used up the 5 s that the hang had left | the simulator, seeds 10346424, 10821715 and 10978432; then `stories::lost_calls` | a caller probes the call itself, twice a second once it is 500 ms old (`txn/probe.rs`). Counting each link's messages would also show a loss, but only at the next message, which may be that of an innocent call an hour later |
| One cut link that no call used left a cycle standing until its deadline. It could also abort a transaction whose nested calls all got through | an independent check; then the audit's `cycles_beside_cut_links` | [detours](cut-links.md) |
| `amalgam check` and the audit excused any late outcome while the birth host was cut off, and any late cycle beside a fault | an independent check, with a history doctored to 14.5 s | [fewer excuses](history-checker.md#what-faults-excuse) |
| A root that had every vote while a call was still outstanding started round after round until its stack overflowed. Only a peer that breaks the protocol can cause it | fuzzing peer messages | it aborts |
| A pull that could not succeed (the holder's ledger named records that it lacked) was repeated at once, for ever | fuzzing peer messages | pulls start at least 5 ms apart |
| Well-checksummed frames with an index of 0 or 2^64 - 1, or with entries of a later term than the replica's own, overflowed in recovery or were served to others for ever | fuzzing log frames | recovery refuses the disk |
| A host in doubt about a transaction whose birth host is not in the cluster file indexed past its table of peers | fuzzing log frames, after 1.8 million | it stops, and says why |
| A stream's size in a senseless ledger image overflowed at the next record | fuzzing ledger images and peer messages | it saturates |
| A young term's committed ids were saved at two bytes each, not one bit, so four ledgers outweighed all records on a tiny disk | The simulator, seed 19556: a disk did not shrink | Ids in a row are saved as runs. For a term with many gaps, see seed 140963457 |
| A `Visit` that outlived its transaction could begin one in PostgreSQL that never ended | reading | [it only finds its part](rough-edges.md), and makes none |
| Python's test cluster could kill a daemon while `amalgam up` was still starting, which then stopped every host | two new tests that restart a daemon at once, on a busy machine | the fixture also waits for `up` to report |
| After a server's `Quit` no era began for up to 50 ms, although PostgreSQL had freed the locks, so an owner could be shown a mix | [review](audit.md#the-round-of-eras-and-leases), then `nor_after_its_server_quit` | a `Quit` lets go at once |
| A successor that first passed the gate of an ended epoch ignored its old copy's lease in the next | the same review, then `a_successor_that_passes_the_gate_of_an_ended_epoch_…` | every gate counts, until the host first opens |
| When PostgreSQL died, the adapter said nothing of an idle reader's lost locks until its vote. The reader was shown a mix, and could even confirm it | the audit's `postgres_hears_late`, then `postgres/lost_locks.rs` | a part quits when its connection ends. That may go unnoticed across a network, so a new connection first looks for backends that have gone |
| A late append from a dead ward spoilt the guardians' pre-votes, and the takeover took 37 ms | `guardians_take_over_at_once_…` | the first pre-vote is repeated within 10 ms |
| After a crash between a snapshot and the entries that follow it, a later recovery could take a sound disk for damaged | review, then `replica::store::tests` | every start writes the unapplied entries again |
| The peer's sessions read one cell and then wrote it while warming up, so with several client threads they deadlocked | the first comparison above 1,000 a second | they write first |
| a timeout of 250 ms on unacknowledged data broke every busy link of a machine that stalled | the first run on several machines | 2 s, and a second dial beside a link that is stuck |
| Offering a vote wrote the redo with every reply, so a large upload never filled a batch and lost its pace | the test of a 100 MB file | a transaction over 128 KiB offers nothing, and takes turns as before |
| A guardian that raised the term, failed to win and lost interest told nobody. Its idle ward found out with its next transaction, however much later, was deposed, and aborted all that it had running. | The simulator, on 1,000 hosts: an abort as `failure` in a healthy cluster | A doubt lasts until somebody leads the term (`replica/group/election.rs`) |
| A witness refused by silence, so the transaction held its locks for 3 s, and an old copy that only read never learnt of its successor | review; `stories::witnesses` | the witness answers `Replaced`; the superior aborts, and has that copy ask its group |
| A stalled vote asked its silent witnesses again at every look: 196 messages in a second | review; `stories::stalls` | every 100 ms |
| Haste followed calls but not Prepare, so a holder stuck two hosts down waited until that host counted as down | review; `stories::stalls` | it also goes to subordinates that have been asked |
| The simulator overflowed its stack while it judged the order of a long run | seed 108900 | an iterative search for cycles |
| A cycle through a waiter deep in a queue froze that queue from its grant until the next sweep | a pause under load, then `sim-deadlock jam` | a search at each hand-over |
| A long sweep never repeated a lost question, so a ring of 1,000 outlived 1% of loss | `sim-deadlock ring` | each question has its own patience |
| Each period's sweeps stopped the last one's, so a graph that took longer to read was never read whole | the same at 5% of loss | a sweep that has grown far goes on |
| One waiter that ran out of time made an honest convoy count as jammed, and half of it was aborted as `overload` | the audit, `convoys_with_quitters` | timeouts and requested aborts are no evidence of a jam (`sdk/locks/table.rs`) |
| A cut that began while a host was paused let packets through to that host, since only receivers enforced it | the audit, `storm_12` | senders enforce it too (`lab/faults/network.rs`) |
| A member of a real cycle was aborted as `overload`, because the search for an obstruction took part of a long queue for all of it | reading; then the audit, `buried_cycles` | such a search follows everybody ahead, and gives no verdict on a queue that it cannot see whole (`crates/deadlock/src/search.rs`) |
| A birth host that restarted unnoticed and stuck at its gate answered pings but no inquiries, so unprepared orphans kept their locks until their deadlines, and a cycle through one stood for over 3 s | one seed in a million (1808022) | a branch that has not promised lets go after twelve unanswered inquiries |
| A waiter with a deadline of 20 ms was refused as `overload` by a queue of 50 ms on a healthy cluster | the audit's `convoys_with_quitters` | a queue of under half a second turns nobody away |
| The cleaner counted a ledger at its last saved size, so an idle host kept the space of all that it had since forgotten | 30 seeds in a million (220623) | it is measured when it forgets ([second-attack.md](second-attack.md), as are those below) |
| The one guardian that was telling an idle ward of a takeover restarted, and the ward's next commit aborted | 2 seeds in a million (1223318) | every guardian reminds it |
| Logs that looked damaged on all hosts at once were all erased | reading; `daemon/bad_disks.rs` | they are kept until the rebuild is done |
| A flood of local connections used up the open files, and the daemon stopped | reading; `daemon/bad_input.rs` | sessions get half of the limit |
| After one run with a clock far ahead, commits were never forgotten; beyond the year 2248, the host never started again | reading; `stories::survival`, `replicas::gate` | such times are passed over, and capped |
| A replica pulled a log that ended in a later term but lacked an entry that it knew to be committed, took that for damage, and stopped | seed 1385607, among long storms picked to test the cleaner | it keeps its own log (`replica/group/pull.rs`) |
| The recorder stopped asking about unknown outcomes 90 s after its own last fault, or after its start if it had none | 46 late decisions after a loss of power on 8 VMs, whose locks were [free when next asked for](audit-runs.md#two-runs-on-real-machines). It would explain the next row too | it waits 90 s from each question as well |
| The recorder threw away answers that took over 1 s and kept asking, so once behind it learned no outcome until the load ended | 2,551 late decisions on 48 VMs | it keeps them, and asks no faster than they come ([far-behind.md](far-behind.md), as are those below) |
| With round trips of over 100 ms the window shed nothing, and pings and inquiries took the CPU that decisions needed | 120 hosts on two cores | all three follow the round trip |
| A full host refused a crowd that woke together, and then stood idle, so the last starved | seeds 5110 and 9341 | they wait to begin |
| The simulated server forgot `keep_locks` after a read-only vote, so in a second round its store let go of a checkpoint's locks | seeds 24904, 25243 and 222830 | it passes it on in every round; real servers did (`sim/actors/server.rs`) |
| A host that had flapped through hundreds of terms kept 34 bytes for each, which outweighed all records on its disk | seed 105256 | a short term is saved as a list ([all-together.md](all-together.md), as are the next three) |
| A checkpoint that changed nothing wrote no decision, so a host that asked heard "aborted", and aborted the heir in a healthy cluster | seed 3011380 | every checkpoint writes one |
| A senseless ledger image with an empty part in a bitmap read back unequal, once short terms were lists | fuzzing ledger images | such parts are dropped |
| The simulator did not count a newcomer that had lost its copy as a lost disk, and blamed a group for a stall that safety demands | seed 3114813 | it does, and the fault model names the case |
| A PostgreSQL service that restarted after its vote and got a late call left the transaction prepared after an abort, and hung | an independent review | see [audit.md](audit.md) |
| Any process could report waits for any transaction, and so have it aborted | reading | see [tokens.md](tokens.md) |
| An HTTP handler's panic was answered without a receipt, so its veto raced the abort for a lost response. When that won, the owner heard `failure`, and retried | `sdk/transports/http.rs`, in 2 of 6 runs on a busy machine | whatever has started answers with a receipt, as in Python (`tower/src/join.rs`) |
| A test's daemon once never came up. Its last words were lost, so this is inferred: a child that another test is starting holds copies of all files until its exec, and so kept the log's lock or a probed port | `daemon/telemetry.rs`, in 1 of 7 runs on a busy machine | the test unlocks before it closes, and the probe for free ports does not listen |
| A test expected three prepared names in a fixed order, and one of them is random | `postgres/crashes.rs`, in 1 of 11 runs | it compares sets |
| A guardian that had been cut off deposed its healthy ward as the cut ended, which aborted all that the ward had under way | the audit, on real machines; now the simulator's outcast | a guardian backs another only once its own probe has failed ([elections.md](elections.md#a-guardian-that-was-cut-off)) |
| Any server that a transaction had called could have it aborted as a `deadlock`, with any cycle or none. So could any SQL that raised 40P01 | a review | it must be working for the transaction, and name only its own locks; PostgreSQL's report must come from its detector. The rest is `conflict` |
| A cycle through the middle of a long queue waited for a sweep, 450 ms at p99 | the audit's `buried_cycles` | a queue shows a search its own origin ([when-to-search.md](when-to-search.md#cycles-through-the-middle-of-a-queue)) |
| Once guardians probed for themselves, one that had voted for a loser probed it for 590 ms, and ignored its new trials meanwhile | the simulator, seed 9083 | the presumed leader's own trial shows that it does not lead |
| A host said that its disk was full for ever. Short of space, the cleaner began a pass on every turn, and took what the last had written for garbage. It ran 11 MB ahead of the disk, in memory, so the spares that end a shortage were never there | seed 6140237, one in 264,000; it takes many groups on small segments | in a shortage a pass waits until the last one's segment is reused, and the disk has answered any request for room that is due (`replica/cleaner.rs`) |
| A daemon panicked when a validation waited for a host that was not on its map yet. A call had gone on to it from a host that knew it, and its voucher came back to the root | seed 7342707 | such a host counts as down, so the transaction aborts (`peers.rs`) |
| An apprentice whose first pull was cut short kept the records that it had fetched until the group next changed. It had no entries, and so passed for one that was already dismissed | seed 7389748 | they go 10 s after the last invitation, since no handover can name it (`replica/group/learner.rs`) |
| A newcomer that was down for its own move and the next took itself for a lost disk, since only one roster named its ticket. With a dead ward and one disk really lost, the group stalled for good | seed 7487741 | every roster names the ticket of each seat ([changing-members.md](changing-members.md#a-newcomer-that-sleeps), as is the next) |
| An old copy of a host pulled the log and its successor got the seat, so that was a lost disk. The simulator did not count it, lost another beside a removed host, and blamed the group for a stall that safety demands | seed 7250015 | it counts such a newcomer until it has caught up. The hosts are unchanged |
| An added host opened before its slowest guardian had the new map, so that guardian counted as a lost disk. One more bad disk and a pause then stalled the group, with a commit in doubt | the simulator, seed 7085307 | the founder waits for all its guardians, for at most the grace. Trusting the latecomer's empty log instead would be unsafe: the others cannot tell it from a wiped one |
| A host that asked about a removed host's transaction learnt from the first reply that the group was dissolved, then ignored the verdicts as strangers', and said "undecided" after 500 ms | the simulator, seed 7502259 | the news of a dissolution answers the questions that wait |
| Once a founder waited for all its guardians, an added host that was set back to its first disk waited ten minutes for a dead guardian, and its transactions stayed undecided | [review](audit.md#the-last-fixes-of-that-round), then `an_added_host_that_is_set_back_to_its_first_disk_…` | only a founder with an empty log waits for all |
| A volatile store lost committed data with no crash: its daemon closed it at 64 MiB unread, or at 98,304 reported waits, and neither SDK said so | an outside client, then `daemon/floods.rs` | [its callers are pushed back](push-back.md), and a loss is an error that is seen |
| A service's name of 2 MiB, a server's long reason or a report of many calls made a frame that the peer refused, which broke the link for everybody | an outside client, then `daemon/oversize.rs` | [fields are bounded where they enter](push-back.md#long-fields), and no such frame can be written |
| A flood of calls held up the guardians' answers on the same link, so a healthy host had no majority and aborted calls as `failure` | `a_paused_store_keeps_its_data_…`, on two busy cores | pings and the replicas' messages go ahead (`links/queue.rs`) |
| With 21 transactions that each waited for the same 1,024 locks, listing a sweep's leads stopped the daemon for over 30 s | `a_store_outlasts_a_crowd_of_waiters`, on two busy cores | each transaction is followed once |
| A guardian that was behind, or empty, fetched every record before it voted. With its ward dead, a decision took 22 s after 1 GB | an independent check; now the simulator's straggler, `replicas::backfill` and `daemon/catching_up.rs` | [the ledger first, the records later](backfill.md) |
| A host that had missed a reopening and kept its seat stopped as "replaced" when it returned | the simulator; then `stories::reopening` | [its new replica takes over the incarnation](reopening.md#what-went-wrong) |
| A return that was meant for a host's earlier run gave its marks to the transaction whose call had the same number, which then yielded as a blocker that it was not | the simulator's judge of reasons, once in 12,000 seeds | the whole stamp must match |
| An old disk and a replica that was behind vouched for an empty one, and a confirmed commit was lost. Two old disks did the same if the sound one answered last | an independent check, then `an_old_disk_and_an_empty_one_…` | [a replica relies on those that have passed the gate, or hears everybody](two-bad-disks.md) |
| A dead copy's late knock reached one guardian, whose word then stopped the healthy host as "replaced" | the simulator, seed 7099284, then `the_late_knock_of_a_dead_copy_…` | [a host that a majority still follows outbids its rival](two-bad-disks.md#a-copy-that-only-knocked) |
| A host that had come to keep 96 replicas cleaned its idle log for ever, 400 segments a second. Each pass writes every replica's promises again, and they were counted as garbage | the simulator, seed 10045224, then `a_host_that_guards_hundreds_…` | they count as live. The judge saw only the size of the disk, which was right for so many replicas; it now allows for them, and demands that cleaning ends |
| A fault of the judge: it demanded an outcome from a host that was cut off from everybody when it was asked. The owner was left over from the rush, and had been restarted in the outcast's season. The election that we first blamed had no part in it | the simulator, seed 10992286 | the outcast is asked again, and must tell once it is back |
| With the coordinator log, a commit was lost if its server came back in the plain style before the host crashed. And a chained transaction could commit without an inherited lock. Neither was ever released | reading, then the model `fence` and a story each | [a restart holds any redo of a trusted birth host in doubt, and only a vote that answers `Prepare` outlives its server](coordinator-log.md#what-we-guessed-wrong) |
| Retries that needed only healthy hosts waited 4 s to begin, because those that called a dead host had emptied the retry budget | the audit's `blackout_leaves_one_down` | a retry that meets a failure gives its token back |
| `transact` ran its work 4,000 times a second while that failed for a reason which the daemon had not seen | the audit's `tower_under_kills`, then `sdk/owners.rs` | both SDKs pause between tries again |
| A cycle stood across a partition until its deadlines. Each member held a lock on the other side by an implicit vote, which could not let go, and neither root had a call outstanding there | the simulator's `BrokenInTime`, once in 30,000 seeds | a transaction that may be waiting aborts when a subordinate is down, whether or not that has voted |
| One key at three times its limit refused nobody until its queue was 8 s long, and then everybody | `scripts/measure SEED hot-rush:750`; then `locks::tests` | it sheds once it is 1.5 s behind ([blockers.md](blockers.md)) |
| A reader that waited to upgrade counted as its own blocker, and yielded | the simulator's judge `Reasons`; then `a_reader_that_waits_to_upgrade_is_no_blocker` | a report is read as a whole |
| A convoy that drained a little too slowly was taken for an overloaded key | the audit's `convoys_with_quitters` | the excess must be 1.5 s of work |
| A detector's question climbed for long between two hosts that were each other's superior, and copies of it multiplied on the way | the simulator, whose seed 1530 ran out of memory on a draft of [blockers](blockers.md) | it stops climbing at a host that it has passed twice |
| A detector's letter circled between two hosts that named each other as superior, up to its limit of hops. A network that repeats messages multiplied it without bound | two seeds of 19,000 that never ended | it climbs to no host a third time, which replaces the rule above and the limit of hops (`stories::cut_links`) |
| In a gridlock, cycles stood for over 3 s, and some until their deadlines. Sweeps stopped each other, choosing victims was quadratic, and accusations named members that were about to give up | 16 VMs at four times the standard load; then `sim-deadlock gridlock` | [sweeps that ask hosts](sweeps.md) |
| An old waiter behind a young head took that one's turn, and younger victims that came back at once passed it for ever | `sim-deadlock jam`, in half of its seeds | [the turn at the head never falls](sweeps.md#the-jam-that-never-cleared). A first fix looked only near the front, and left one seed of six |
| In a gridlock, cycles stood for over 3 s if messages were both lost and slow, or if some hosts took over 300 ms to answer | an independent check, with `sim-deadlock troubled-gridlock` | [a sweep repeats sooner and waits longer](sweeps.md#amid-faults) |
| No sweep followed a holder that had no branch on the host of its queue | the same check; then `a_sweep_follows_a_holder_…` | its birth host is a neighbour |
| A root confirmed each step of an accusation, but not that they closed a cycle | the same check; then `true_waits_that_close_no_cycle_…` | it checks |
| A clearance gave a detour 25 ms, so a cycle beyond a cut link could end as `conflict` | reading; then `stories::contention` | the host that passes a detour on says if the next is silent |
| Callers could get a server closed for its reported waits, and a host's own limit dropped waits without a word | reading; then `daemon/floods.rs` | the waiter is aborted as `overload` |
| With one link cut, a cycle among owners that can yield ended as `conflict`, since the host beyond the cut looked silent | reading; then `a_blocker_whose_cycle_lies_beyond_…` | a clearance asks by a detour before it gives up on a host |
| A cycle among the orphans of a host that was stuck at its gate stood for over 3 s, once patience was a second | the simulator, seed 70242796 | [a blocker gives up sooner](slow-is-not-dead.md#what-we-guessed-wrong) |
| One guardian had noted a dead copy of a host, and another was dead. The host could neither outbid that copy nor be sure that it was replaced, and never committed again | the simulator, seeds 70327647, 90072356 and 90482840, then `a_dead_copy_beside_a_dead_guardian_…` | [silence counts as a refusal in the end](two-bad-disks.md#a-copy-that-only-knocked), so it restarts |
| An old copy took its successor for dead and outbid it, just as that passed the gate. The successor then stopped as "replaced" | the simulator, seeds 90222542, 90341017 and 90680222, then `a_successor_outlives_the_late_bid_…` | [a bid can be told from a start](two-bad-disks.md#a-copy-that-only-knocked), and is answered |
| A fault of the judge: it counted a majority by a roster that only a ward knew, which was cut off as it committed the handover | the simulator, seed 70137922 | [a roster counts once a host in reach knows it](changing-members.md#a-roster-that-nobody-else-knows) |
| A host that kept stopping before the end of its readback never cleaned its log, which grew without bound | the simulator, seed 95016408, then `a_host_that_never_lives_to_the_end_…` | [an overgrown log is read at the start](restart-points.md#a-host-that-keeps-stopping) |
| A seed seemed never to end. It passes after 160 s: in a long storm, copies of one host stopped each other 1,519 times, and each start searched several segments of 2 MiB | seed 70295185, and a profile | none was needed, but [a run's steps are now bounded](simulator.md#runs-that-do-not-end), so that we can tell |
| A daemon read its whole log before it listened, so a decision that needed it took longer the more was on its disk: 2.5 s with 4.5 GB | reading; then `what_a_guardian_reads_before_it_helps_to_decide_…` | [restart points](restart-points.md) |
| A restart stayed closed for a second beside a silent birth host, although that host's guardians had taken over and could answer | the audit's `birth_host_and_participant_lost`; then `guardians_that_have_taken_over_answer_…` | they are asked early, but not yet to take over |
| Guardians deposed a flooded ward that was short of a core, although it was answering their probes | the audit's `one_client_floods` on a busy machine; then `a_doubt_does_not_depose_a_ward_that_answers_…` | [longer patience once it has heard the probe](slow-is-not-dead.md#options) |
| On a network with packets of 60 KB, one burst stopped a busy link for seconds, and its calls ended as `failure` | runs of three minutes on 16 VMs, then a test of the links | [segments far smaller than the window](links.md#segments-larger-than-the-window) |
| At 400 hosts, one slow machine drew the searches of all the others, stayed slow, and jammed the fleet | a cut on 100 VMs; then `sim-load` with 400 hosts | [no repeats, and no searches from those who can yield](storms.md#the-detector) |
| With 10,000 links on a machine, dials that timed out kept the whole fleet down | 16 VMs with 25 hosts each | [a few dials at a time](storms.md#dials) |
| A thousand words to learners that waited for one fsync crowded out its acknowledgement, which then came late | review, then `words_to_learners_crowd_out_no_acknowledgement` | they wait as one |
| A host whose guardians stalled together for a moment failed its calls | `scripts/measure stalls`; then `the_work_of_a_host_whose_guardians_stall_together_…` | [it holds them for a second](slow-is-not-dead.md) |
| After a rush, the backlog kept fresh work slow for seconds | `rush-on-4` and `hot-rush`, with real processes | [the limit stays, and only age makes a retry backlog](blockers.md#after-a-rush-with-real-processes) |
| With fewer than 64 held back, slow calls passed for usual and the limit was lifted | `calls_that_stay_slow_while_a_crowd_…` | a crowd is more than a few, at any time in an epoch |
| At an overloaded lock, old retries that cannot yield kept fresh work out | an independent check of changed tests | they queue behind nobody there, in Rust and in Python |
| A confirmation's detours led over the links of other cycles, and were cut off when those ended | `a_cycle_needs_no_links_…`, once quick searches took no detours | [they also follow its own calls](sweeps.md#routes-that-did-not-last) |
| A disk kept 34 empty segments at rest. After a pause its host had made files for a long backlog, and a crash took the backlog. The start kept them all as spares, and only the log's growth would have used them up | the simulator, seed 7312703, then `a_start_gives_back_the_spares_…` | a start keeps four spares at most |
| A start overflowed on a ledger whose tail lay beyond its last record, while it judged whether the log was overgrown. The frame had a good checksum and senseless contents | the fuzzer `log_frames`, then `a_tail_beyond_the_last_record_…` | such a stream names no records |
| A host that was back on a new link stayed down until its next ping, once pings were rarer | `the_root_dies_during_commit`, in 13 runs of 24 | it is pinged at once |
| A veto deep in the tree was reported as `failure`. A late call began a new branch on that host, whose return overtook the objection | the simulator, seed 130963090, then `a_veto_deep_in_the_tree_…` | every objection also goes straight to the root |
| A prepared branch never asked the guardians of its paused birth host. Its superior was dead, and each ping to that lost a link, upon which the branch asked the birth host alone. That used up its one question for the interval, and both came every 200 ms | the simulator, seed 140797906, then `a_superior_whose_link_keeps_breaking_…` | a lost link to the superior goes by the same rule as the watch, which asks the guardians when that is due |
| A young term with many gaps was still saved at two bytes for each commit. Four ledgers took 11,395 bytes beside 3,663 of records, and a tiny disk did not shrink | the simulator, seed 140963457, then `a_young_term_with_many_gaps_…` | a plain bitmap where that takes half or less. The log's format and the peers' protocol are now version 4; older logs are still read |
| Beside a cut link, a cycle through a nested call ended as `conflict`, against promise 3. The root took that callee for its own, and so tried no detour | the audit's `cut_links_make_no_cycle_yield`, then `so_does_one_whose_nested_call_…` | [only a failed detour counts](audit-runs.md#a-cycle-that-ends-as-a-conflict) |

## Seen before `7223469`, and not measured again
- On 100 VMs, 1,000 hosts at 60,000 a second collapsed, 400 hosts jammed beside 20,000 waits and were slow after a cold start, and two decisions took 5.1 and 5.2 s ([storms.md](storms.md)).
  [A full network](bugs/full-network.md) is the likely cause.
- The audit's `gridlocks`, `one_client_floods`, `birth_hosts_lost` and `healthy_contention` failed on machines with more work than cores ([audit-runs.md](audit-runs.md#three-loose-ends)).

## Told elsewhere
Bugs that were found while a part was being built are with that part.

| part | what found them |
| --- | --- |
| [changes of members](changing-members.md#what-the-simulator-found): a last resort announced before it was durable, a lost ticket, five stalls | reading, the simulator and a model |
| [the map and the certificates](fleet-map.md#what-we-got-wrong): a flood that kept peers out, a move to a host that never started, messages from strangers | trying by hand, reading, and the links' fuzzer |
| [the gate](gate-model.md) | its model |
| [retries that passed every lane](gridlock.md) | runs with faults |
| [a package whose removal left the daemon running](local-guard.md) | installing it |
| [redo that rides the vote](redo-rides-the-vote.md#what-the-simulator-found), which was not kept | the simulator |
| [replies to a transaction that can no longer commit](doomed-readers.md) | the audit |
| [services that fail over](service-failover.md#the-stories-and-the-simulator) | stories and the simulator |
