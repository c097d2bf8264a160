# Bugs, and what found them

Each bug that was found at `7223469` or since has a file of its own. Independent reviews found those with an id: L for lost data, S for security, G for the gate, W for a wrong answer and H
for a hang. The rest came to light while those were fixed and the fixes attacked. Those that are open are also [known issues](../../README.md#known-issues).

| id | what was wrong | |
| --- | --- | --- |
| L1 | [Stored values that looked like frame headers made sound logs count as damaged](forged-headers.md) | fixed |
| L2 | [The last resort chose a replica that was still fetching, and erased the complete ones](last-resort-chose-an-incomplete-replica.md) | fixed |
| L3 | [Another cluster's `cluster.changes` on one host erased every replica of a log](foreign-changes.md) | fixed |
| L4 | [Another cluster's segments on one host overwrote the three sound replicas](foreign-segments.md) | fixed |
| L5 | [The files of a damaged log were deleted while they were the last copy](kept-files-deleted.md) | fixed |
| L5 | [The loss of the last page of three logs stalled their groups](last-page-of-three-logs.md) | fixed |
| L5 | [A log that stopped on a full disk, or just after a seal, did not outlive the loss of its last page or file](log-ends-without-a-mirror.md) | fixed |
|  | [A veto was reported as a failure when cancelled calls took over 50 ms to return](slow-returns-hid-a-veto.md) | fixed |
|  | [After a rollback, an owner heard "aborted" for an id that had committed](abort-without-calls-was-not-forced.md) | fixed |
|  | [A guardian that had dropped entries sat idle until its leader's next retry](shed-entries-waited-for-a-retry.md) | fixed |
|  | [A reader that passed a convoy made its lock count as busy](passing-reader-counted-as-a-handover.md) | fixed |
|  | [The first segment of a new log had half a mirror](half-a-mirror.md) | fixed |
|  | [On a full disk, a last file that was cut short was not mended from its mirror](no-room-to-mend.md) | fixed |
|  | [`fleet add` cannot be run again for a host that never started, once one of its guardians has restarted](add-cannot-be-repeated.md) | fixed |
|  | [A log that has to clean in its last file does not outlive the loss of that file](cleaning-in-the-last-file.md) | fixed |
| L5 | [Damage to the newest frames of three disks, or a missing file on each, put their data out of reach](rot-after-the-last-save.md) | fixed |
| L5 | [One rotten bit near the end of each of three logs put their data out of reach](rot-in-the-last-frames.md) | fixed |
| L5 | [One rotten bit on each of four hosts lost all their data](rot-on-every-disk.md) | fixed |
| L6 | [A lost last page took many commits with it in silence, even after a clean stop](lost-last-page.md) | fixed |
| L6 | [A replica that was left out, or overruled, destroyed its copy without a word](void-replicas-were-destroyed.md) | fixed |
| L7 | [The Rust store committed and showed a write that it had never logged](store-write-after-reply.md) | fixed |
| L8 | [A Python server lost the write of a late call in a transaction that committed](python-voided-vote.md) | fixed |
| L9 | [After a failover to a synchronous standby, the janitor rolled back an acknowledged commit](postgres-failover-loses-a-commit.md) | fixed |
| L10 | [`SET LOCAL ROLE` left a commit half applied, and the service dead for good](postgres-local-role.md) | fixed |
| L11 | [`fleet replace` said that a host with data had never run, and its removal was not refused](never-run-was-false.md) | fixed |
| L12 | [With one replica, removing or losing a birth host closed other hosts' stores for ever](one-replica-removal.md) | fixed |
| L13 | [A removed host's commits stayed prepared in PostgreSQL, and its successor read past them](postgres-removed-host.md) | fixed |
| L14 | [PostgreSQL came back on an old disk, and its service answered from before a commit](postgres-old-disk.md) | fixed |
| L15 | [`amalgam-install-host` moved the log of a daemon that was running](install-under-a-running-daemon.md) | fixed |
| L16 | [In the freight example, uploading "manifest 2" replaced the file "manifest"](example-name-with-space.md) | fixed |
| S1 | [One handshake by a stranger stopped a daemon for nine seconds](strangers-chain.md) | fixed |
| S2 | [One report of waits could stall its daemon, or kill those of other hosts](report-stops-daemons.md) | fixed |
| S3 | [Any local user could freeze the daemon by passing it a socket](passed-descriptor.md) | fixed |
| S4 | [A removed host's key erased logs, by way of a host that had been down](removed-key-at-a-start.md) | fixed |
| S4 | [A host that was cut off during a removal, and ran on, still believed the removed key](removed-key-behind-a-cut.md) | fixed |
| S4 | [The keys of several removed hosts could have any log dropped, by way of a host that had missed their removals](several-removed-keys.md) | fixed |
| S4 | [A host that reaches only the keys of several removed hosts believes them until it meets a true one](stale-host-believes-removed-keys.md) | **open** |
| S5 | [A server that lied about its own callers could keep their cycle at other servers standing](a-called-server-can-shield-a-cycle.md) | fixed |
| S5 | [A client could abort others' transactions, or keep their cycles standing, with invented waits](invented-waits.md) | fixed |
| S5 | [Servers of many users that lie about the same callers can keep their cycle standing](liars-of-many-users-can-shield-a-cycle.md) | **open** |
| S5 | [Many servers of one user could keep a cycle of their callers standing](many-liars-can-shield-a-cycle.md) | fixed |
| S6 | [A local user who could write the map's files could become the cluster's authority](map-open-to-others.md) | fixed |
| S7 | [Any user of a database could keep its service from starting, with one `PREPARE`](postgres-strangers-entry.md) | fixed |
| S8 | [One user could fill a host with checkpoints, despite `user.transactions`](checkpoints-fill-host.md) | fixed |
| S8 | [A request took 700 MiB to decode before anybody had judged it](frames-decoded-first.md) | fixed |
| S8 | [A connection with one unread byte could keep 8 MB of the daemon's memory](idle-buffers.md) | fixed |
| S8 | [A service could pass `log_mib` by moving its tail past an open transaction's records](records-behind-the-tail.md) | fixed |
| G1 | [Two old disks beside a silent replica lost a confirmed commit](two-old-disks.md) | fixed |
| G2 | [One restored host revived an epoch that had ended, and then overwrote the true replicas](restored-host-revives-an-ended-epoch.md) | fixed |
| G3 | [A machine that was set back with its memory forgot what it had promised without logging it](set-back-forgets-what-was-not-logged.md) | fixed |
| G3 | [A machine that was set back to a snapshot with its memory lost commits for good](set-back-machine-overwrites-commits.md) | fixed |
| G4 | [An old copy of a host vouched for an empty disk, and a confirmed commit was lost](old-copy-beside-a-bad-disk.md) | fixed |
| G4 | [`fleet replace` succeeded while a member that could go on with the old machine lacked its decree](replace-beside-a-member-that-is-away.md) | fixed |
| G5 | [Three restored disks lost a commit unnoticed although the fourth replica had met later runs of their hosts](old-disks-that-lack-a-run.md) | fixed |
| G5 | [Three bad disks of four lose a commit unnoticed if the fourth replica knows of no commit that they all lack](three-bad-disks-across-reboots.md) | **open** |
| G5 | [With an old disk and two empty ones, a group opened without a word and showed a mix](three-bad-disks.md) | fixed |
| G5 | [Three disks were restored across reboots, and the group opened although the fourth replica could see it](three-old-disks-in-silence.md) | fixed |
| G6 | [A replaced host whose clock had stood still answered from before an acknowledged commit](frozen-clock.md) | fixed |
| G7 | [Under the packaged unit, two copies of a host pushed each other out for ever](two-copies-take-turns.md) | fixed |
| G8 | [With three replicas, a dead host and a restarted daemon left a majority that decided nothing](three-replicas-stall.md) | fixed |
| W1 | [A gRPC reply that was lost after its head aborted nothing, so a retry paid twice](grpc-reply-lost-after-head.md) | fixed |
| W2 | [Half a call committed after a refused `ROLLBACK`](postgres-ignored-rollback.md) | fixed |
| W2 | [SQL that ran after the response committed in part](postgres-sql-after-the-response.md) | fixed |
| W2 | [Half a call committed when its handler rejected after a nested write](rejection-after-nested-write.md) | fixed |
| W3 | [Through PostgreSQL a reader was shown a mix, and committed](postgres-reads-show-a-mix.md) | fixed |
| W4 | [A deferred constraint missed an acknowledged commit](postgres-deferred-constraint-is-stale.md) | fixed |
|  | [With one replica, a backup from before a rotation could never be used again](only-copy-could-not-be-replaced.md) | fixed |
|  | [A deferred trigger missed an acknowledged commit, and let a violation commit](postgres-deferred-trigger-is-stale.md) | fixed |
|  | [The adapter's own query fixed a snapshot before the handler's first, which then missed an acknowledged commit](postgres-snapshot-taken-early.md) | fixed |
|  | [A PostgreSQL handler that has only locked rows cannot always reject](postgres-reader-cannot-reject.md) | fixed |
|  | [Half a call committed when PostgreSQL's counts missed its write](postgres-counts-miss-a-write.md) | fixed |
|  | [A cancelled PostgreSQL statement could abort as `vetoed`](postgres-second-error-hides-the-first.md) | fixed |
|  | [A cursor that was older than its table's lock gave an old answer](postgres-cursor-older-than-its-lock.md) | fixed |
|  | [A cursor `WITH HOLD` could write at a reader's vote, outside its transaction](postgres-cursor-with-hold-writes.md) | fixed |
|  | [`DEALLOCATE ALL` spoiled a connection for later transactions](postgres-deallocate.md) | fixed |
|  | [A user's trigger that the catalog calls internal read without locks](postgres-partition-trigger-on-14.md) | fixed |
| W4 | [With two services on one database, reads were stale and cycles were not seen](postgres-second-service.md) | fixed |
| W5 | [A cycle through a deferred constraint ended as a conflict](cycle-through-a-deferred-constraint.md) | fixed |
| W5 | [With default settings, one real cycle in twenty ended as `conflict`](cycles-ended-as-conflict.md) | fixed |
| W6 | [A request for a lock outlived its call, and a transaction that waited for nobody was aborted as a deadlock](wait-outlives-call.md) | fixed |
| W7 | [A statement began after its abort, and made a false victim](postgres-statement-after-its-abort.md) | fixed |
| W8 | [A dropped statement aborted nothing](postgres-dropped-statement.md) | fixed |
| W9 | [A stateless server's `Quit` was ignored, and the transaction committed](stateless-quit.md) | fixed |
| W10 | [An owner was shown a mix after a server that had offered its vote lost a lock and quit](mix-after-quit.md) | fixed |
| W11 | [A write to a foreign table stayed after an abort](postgres-foreign-table.md) | fixed |
| W11 | [A Python request ran on after its abort, and left a trace](python-steps-after-end.md) | fixed |
| W12 | [A cached success was passed on as the handler's, and the stale read committed](cached-response.md) | fixed |
| W13 | [`fleet show` said "All is well" beside a hung disk or a cut, and `status` called stalled groups sound](all-is-well-beside-a-hung-disk.md) | fixed |
| W13 | [`amalgam log verify` said that no record was missing when most were](verify-misses-gaps.md) | fixed |
| W14 | [Outcomes were forgotten early when a host came back with another clock](outcomes-forgotten-early.md) | fixed |
| W15 | [A good token got 403 when its server was at a limit](good-token-forbidden.md) | fixed |
| W15 | [A full queue at `Sql::lock` could end as a veto](postgres-full-queue-is-a-veto.md) | fixed |
| W15 | [PostgreSQL's idle timeout was reported as a failure](postgres-idle-timeout.md) | fixed |
| W15 | [After `ADD COLUMN`, a sound `SELECT *` was vetoed](postgres-new-column.md) | fixed |
| W15 | [A Python gateway that passed on the headers of a response aborted every time](python-gateway-receipt.md) | fixed |
|  | [A host whose log had lost a move served its old copy beside the real one](forgotten-standby.md) | fixed |
|  | [After a rollback, the gateway gave wrong outcomes to clients on other machines](gateway-client-outlives-a-rollback.md) | fixed |
|  | [Half of the work of a streamed body committed behind other middleware](python-stream-behind-middleware.md) | fixed |
|  | [Half of a streamed body's work commits behind middleware that is inside `Join`](python-middleware-hides-an-error.md) | fixed |
|  | [Aborts used up the connections of an asynchronous HTTP client](python-abort-leaks-http-connections.md) | fixed |
|  | [`transact` passed on a rejection that it had not been able to confirm](rejection-unconfirmed-at-a-limit.md) | fixed |
| W16 | [A handler could see a mix, in a transaction that was bound to abort](handler-sees-a-mix.md) | fixed |
| W16 | [A veto could rest on a mix](veto-rests-on-a-mix.md) | fixed |
| H1 | [A cycle can stand for over 3 s while a rush swamps the processors of a wide fleet](cycles-in-a-rush.md) | **open** |
| | [A rescue failed if the last force had reached only the mirror](rescue-ignored-the-mirror.md) | fixed |
| | [A wide fleet on slow machines jams](wide-fleet-jams-on-slow-machines.md) | **open** |
| H1 | [A fleet whose network was briefly full collapsed, and stayed down under its usual load](full-network.md) | fixed |
| H1 | [A herd that comes all at once can keep a narrow network full until a cycle or a decision is late](herd-jams-a-narrow-network.md) | **open** |
| H1 | [After an outage, one lost request for a voucher could stop a host for over 5 s](outage-taken-for-a-round-trip.md) | fixed |
| H1 | [A load just beyond its network jammed a fleet of 48 for seconds before anybody held back](slow-start-came-too-late.md) | fixed |
| H1 | [A fleet of six hosts or fewer whose network was full stayed down under its usual load](small-fleet-on-a-full-network.md) | fixed |
| H1 | [After a rush, a wide fleet kept its cores busy with handshakes and sweeps](storm-of-handshakes.md) | fixed |
| H2 | [One hung disk left transactions undecided for as long as it hung](hung-disk.md) | fixed |
| H3 | [One host's checkpoints could fill the disks, and then stalled everybody on them](checkpoint-stalled-its-hosts.md) | fixed |
| H3 | [A disk that filled once stayed full for ever, although most of it was garbage](full-for-ever.md) | fixed |
| H3 | [A guardian that had filled its disk during a checkpoint stayed full after that was complete](full-guardian-never-heard-the-tail.md) | fixed |
| H3 | [A server that was too large for a checkpoint filled the disks for everybody](large-server-filled-the-disk.md) | fixed |
| H3 | [A checkpoint that does not fit on the disks is never given up](no-room-for-a-checkpoint.md) | **open** |
| H3 | [Hosts with small disks stayed full at rest](small-disks-stayed-full-at-rest.md) | fixed |
|  | [The mark of a full disk lapsed for a moment](full-disk-mark-lapsed.md) | fixed |
|  | [An empty disk beside an old one did not name the last resort](wait-did-not-name-the-last-resort.md) | fixed |
| H3 | [Redo took the room on the disks that the next checkpoint needed](redo-filled-the-disk.md) | fixed |
| H4 | [A host that waited on 100 others, or knew 100 to be down, never pinged the rest](starved-pings.md) | fixed |
| H5 | [A store that reached `log_mib` could never start again](store-at-log-limit.md) | fixed |
| H6 | [A token that was refused at a limit hung its handler, or the commit, for ever](refused-token-hangs.md) | fixed |
| H7 | [A paused server kept a cycle standing in which it had no part](paused-bystander.md) | fixed |
| H8 | [One call that waited for many keys stopped a Rust store for minutes](store-many-waits.md) | fixed |
| H8 | [One transaction with very many calls stopped its callee's daemon](wide-calls.md) | fixed |
| H8 | [Two transactions that waited for thousands of keys stopped their host's daemon](wide-waits.md) | fixed |
| H9 | [Nothing kept a knot from growing until its cycles outlasted 3 s](knots-have-no-limit.md) | fixed |
| H9 | [On hosts that are short of processor time, a knot within the limit is not all broken as deadlocks in 3 s](knots-on-starved-hosts.md) | **open** |
| H9 | [Cycles stood for 9 to 13 s among 20,000 upgrades or 64,000 waits](large-knots.md) | fixed |
| H9 | [A sweep that was short of processor time went on choosing victims for as long as that took](starved-sweep-had-no-time-limit.md) | fixed |
| H9 | [Several sweeps worked on one large knot at once, and refuted each other's accusations](sweeps-of-one-knot-refuted-each-other.md) | fixed |
| H10 | [A cycle through a holder that kept running statements was not broken in time](postgres-holder-at-work.md) | fixed |
| H10 | [A cycle through the pool outlived all its victims](postgres-long-queue-for-the-pool.md) | fixed |
| H10 | [A cycle through a row's second sharer was not seen](postgres-second-sharer.md) | fixed |
|  | [A cycle through a row's second sharer stood if its writer was an upsert, or its table had a trigger](postgres-upsert-names-no-row.md) | fixed |
| H10 | [A cycle through a row's sharer was not seen while its writer still waited for the table](postgres-sharer-behind-a-scan.md) | fixed |
| H10 | [A cycle through a row's second sharer is not seen if no key names the row](postgres-sharer-without-a-key.md) | fixed |
| H11 | [After a cut from its database, an aborted transaction kept its rows](postgres-cut-keeps-rows.md) | fixed |
| H12 | [A bulk transfer on a slow link made cycles late](letters-behind-bulk.md) | fixed |
| H13 | [A long log used up the open files](open-files.md) | fixed |
| H13 | [A sector that could not be read kept its host down for good](unreadable-sector.md) | fixed |
| H14 | [`fleet reopen` kept deposing a group whose missing host had returned](reopen-deposed-a-sound-group.md) | fixed |
| H15 | [Removing the dead host that a group waited for was refused, because the group waited](documented-cure-was-refused.md) | fixed |
| H15 | [Commands that were interrupted left wrong advice, or could not be run again](interrupted-commands.md) | fixed |
| H15 | [A move that could not end was never given up](moves-that-cannot-end.md) | fixed |
| H15 | [Removing a host that had never started blocked every later rolling restart](never-started-host-left-a-group.md) | fixed |
| H16 | [Whoever took a transaction over was turned away from a convoy](handed-over-turned-away.md) | fixed |
| H16 | [An owner with no tries to spare was turned away from a busy lock after one short stall](last-tries-turned-away.md) | fixed |
| H16 | [On a busy host, a transaction could wait over 5 s to begin while newer ones passed it](old-waiters-begin-last.md) | fixed |
| H16 | [Old retries starved at a key that was merely busy](starved-retries.md) | fixed |
| H17 | [After a fork, the death of a Python owner or server went unnoticed](python-fork.md) | fixed |
| H18 | [A large transaction could never commit in the Python store](python-large-transaction.md) | fixed |
| H19 | [A restart waited for a birth host that had fallen silent minutes before](trust-in-a-silent-host.md) | fixed |
| H19 | [A restart waited for a birth host that ran on without a majority](trust-in-a-stalled-group.md) | fixed |
| H20 | [`transact` returned before its abort was sent](abort-not-sent.md) | fixed |
| H20 | [The guide's `Meter` could not start again after a crash](empty-record-at-restart.md) | fixed |
| H20 | [One panic in a Rust handler ended its whole server](handler-panic.md) | fixed |
| H20 | [A wake-up of the Rust SDK's connection could be lost](lost-wake-up.md) | fixed |
| H20 | [The adapter panicked if its login role had a default role](postgres-default-role.md) | fixed |
| H20 | [A retired name could never be used again for PostgreSQL](postgres-retired-name.md) | fixed |
| H20 | [Python's `Join` shut its door for good if the old process kept the name for two seconds](python-door-gives-up.md) | fixed |
| H20 | [A Python `Host` that nobody held kept its connection for ever](python-host-leaks-connection.md) | fixed |
| H20 | [A task that waited for a lock of the Rust store was never woken when its transaction aborted](store-task-never-woken.md) | fixed |
| H20 | [The unit stopped restarting a daemon that had failed for five seconds](unit-gives-up.md) | fixed |
| H21 | [A host that lacked over 8 MiB of changes to the map could never be told them](decrees-outgrow-a-frame.md) | fixed |
| H21 | [A cycle stood for good if its holders had no branch, and no link, where they were awaited](holder-without-a-branch-has-no-detour.md) | fixed |
| H21 | [A log that was mostly garbage was read whole before its host voted](overgrown-log-delays-a-vote.md) | fixed |
| H21 | [One transaction in doubt stopped its whole PostgreSQL service](postgres-doubt-stops-the-service.md) | fixed |
| H21 | [Cycles through a host that is far slower than the rest can stand for over 3 s](slow-hosts-delay-their-cycles.md) | **open** |
| H21 | [A cycle with a root on a host that was 800 ms slower than the rest was never broken](slow-roots-answered-in-vain.md) | fixed |
| H21 | [A ward that was lost just as it replaced a dead guardian left its transactions undecided](unannounced-handover.md) | fixed |
|  | [The operator's word opened an added host of three replicas, and one bad disk then stalled it for good](added-host-opened-on-a-word.md) | fixed |
|  | [`fleet show` said that all was well while outcomes piled up](all-is-well-beside-an-unsettled-host.md) | fixed |
|  | [The simulator took any fault for the cause of any `failure`, and believed every `overload`](any-fault-excused-any-failure.md) | fixed |
|  | [Any server could keep a stopped PostgreSQL service from starting](any-server-could-mark-a-log.md) | fixed |
|  | [The audit excused whole runs from two of its rules](audit-excused-whole-runs.md) | fixed |
|  | [The backlog of a jam filled the network again, just as the slow start ended](backlog-fills-the-network-again.md) | fixed |
|  | [Former members that were restored to just after a reopening revived that epoch](backups-revive-a-reopened-epoch.md) | fixed |
|  | [A streamed request could show a mix to a bearer on an old copy of its host](bearer-on-an-old-copy.md) | fixed |
|  | [With three replicas, a branch that gave way to a snapshot was dropped in silence, or mixed into the other](branch-dropped-for-a-snapshot.md) | fixed |
|  | [A nearly full store whose checkpoint was cut short took no writes until its limit was raised](checkpoint-cut-short.md) | fixed |
|  | [An idle transaction could still hold a store at its log limit, if it wrote just after the others were aborted](checkpoint-waits-for-a-late-writer.md) | fixed |
|  | [The cleaner reused damaged segments whose records no replica had](cleaner-erased-unmended-damage.md) | fixed |
|  | [A successor that shared its old machine's id passed for a reboot, and a confirmed commit was lost](clone-with-the-same-machine-id.md) | fixed |
|  | [A whole machine that is cloned or set back can lose a commit beside another bad disk](cloned-machine-beside-a-bad-disk.md) | **open** |
|  | [A host that was behind committed a transaction after its deadline](commit-after-deadline.md) | fixed |
|  | [The last copies of a commit were dropped in silence after a reopening from a ward that had been set back](commit-written-over-before-a-reopening.md) | fixed |
|  | [Copies of a host that met at the gate kept all disks of its groups busy](copies-outbid-each-other-without-pause.md) | fixed |
|  | [A crash loop on a full disk could use up the cleaner's reserve](crash-loop-on-a-full-disk.md) | fixed |
|  | [Beside a crowd of other knots, everybody in a queue was aborted for one cycle through it](crowd-of-knots-turned-a-queue-away.md) | fixed |
|  | [A large report made all its quick searches in one turn of the event loop](crowd-of-searches.md) | fixed |
|  | [Hosts with many long waits all pinged in the same moment, and so kept their slow starts low](crowds-were-pinged-in-step.md) | fixed |
|  | [During a slow start, a cycle beside cut links could stand for over 3 s](cycles-beside-cuts-in-a-lull.md) | fixed |
|  | [A restart of a daemon kept the followers from completing a handover whose leader was lost](daemon-restart-in-an-unannounced-handover.md) | fixed |
|  | [A record could rot on one running host after another, until no copy was left](damage-gathers-unnoticed.md) | fixed |
|  | [Damage to a log's last forces passed for a torn tail, although its mirror had them](damaged-force-passed-for-a-torn-tail.md) | fixed |
|  | [A dead copy's knock and a takeover together left a healthy host down](dead-copy-and-a-takeover.md) | fixed |
|  | [A group whose ward is dead replaces no guardian that dies later](dead-ward-and-dead-guardian.md) | **open** |
|  | [A host with an empty disk was never rebuilt, once most of the first hosts had been removed](deaf-with-old-rosters.md) | fixed |
|  | [A decision waits behind all that the host's servers have written before](decision-waits-behind-a-servers-records.md) | **open** |
|  | [A move that was under way gave a seat to a host that had just been drained](drained-host-got-a-seat.md) | fixed |
|  | [Three restored disks lost a commit on machines that had stayed up, if those had run on empty disks in between](marker-forgot-the-lost-log.md) | fixed |
|  | [Three true logs were given up if their machines had rebooted with the logs' directories unmounted](true-log-after-an-empty-disk.md) | fixed |
|  | [A true log is given up if its daemon has just been started on a backup](true-log-after-a-backup.md) | **open** |
|  | [A server that waited for no force put four times as much ahead of every decision as one that does](server-got-far-ahead-of-the-disks.md) | fixed |
|  | [Transactions that were handed over and never taken counted against their user's limit for an hour after they had ended](ended-hand-overs-counted-for-an-hour.md) | fixed |
|  | [A deep chain of nested calls over slow links never commits](deep-chains-outlast-the-vote.md) | fixed |
|  | [A host whose clock was behind starved the owners of all other hosts at a busy key](wrong-clock-starved-a-queue.md) | fixed |
|  | [A rotation that reached only a cut-off machine voided the certificate of its later replacement](rotation-voided-a-replacement.md) | fixed |
|  | [With the defaults, hot keys and narrow networks are overrun by a load that they used to carry](defaults-carry-less-load.md) | fixed |
|  | [A deposed leader took itself for a machine that had been set back](deposed-leader-thought-itself-set-back.md) | fixed |
|  | [A server's force waited for room that only its own checkpoint could free](diary-waited-for-its-own-garbage.md) | fixed |
|  | [Two servers that denied their waits could keep a cycle standing at an honest server of the same user and host](doubted-user-hid-its-honest-servers.md) | fixed |
|  | [A replica filled a gap from spares that nobody had said they lacked](empty-answer-about-another-gap.md) | fixed |
|  | [A host that guarded hundreds of groups could clean its log for ever](endless-cleaning.md) | fixed |
|  | [Backups of a much smaller fleet can revive an ended epoch](epoch-revived-without-a-census.md) | **open** |
|  | [Two old disks revived an ended epoch of six replicas, after two hosts were removed](removed-leavers-let-six-revive-an-epoch.md) | fixed |
|  | [The loss of one failure domain could block a census](census-panel-in-one-domain.md) | fixed |
|  | [A host that was rebuilding its log could stay closed for ever](ward-with-a-gap-never-led.md) | fixed |
|  | [A member that returned during a reopening raised the alert about lost commits](false-alert-after-a-reopening.md) | fixed |
|  | [`AmalgamMajorityWasBehind` fired after disks had been replaced in turn](false-alert-of-old-disks.md) | fixed |
|  | [A host without guardians took a far peer for a full network](far-peer-passed-for-a-queue.md) | fixed |
|  | [A damaged disk that had much to fetch could fill up before it was cleaned](fetch-past-a-hole-fills-the-disk.md) | fixed |
|  | [Former members that start again as `init` made them revive their first epoch](first-disks-revive-an-ended-epoch.md) | fixed |
|  | [A full disk could be cleaned without end](full-disk-cleaned-in-vain.md) | fixed |
|  | [A full disk did not show if the cleaner's reserve was more than the spares hold](full-disk-did-not-show.md) | fixed |
|  | [A server that filled a sweep could have the callers of other servers aborted](full-sweep-turned-bystanders-away.md) | fixed |
|  | [The fuzzers' cluster met an objection only by luck](fuzzers-met-no-objection.md) | fixed |
|  | [After a reopening, two bad disks lost a commit without a wait](gate-skipped-members-after-a-reopening.md) | fixed |
|  | [Records that the last resort had given up could pass for new ones](given-up-records-came-back.md) | fixed |
|  | [In a gridlock beside hosts that were 400 ms slower than the rest, a cycle could stand for 3 s](gridlock-beside-slow-hosts.md) | fixed |
|  | [A busy ward asks its resting guardian whenever a replica comes to the end of a segment](hedges-at-the-end-of-a-segment.md) | **open** |
|  | [Past the limit of a few keys, every owner without tries to spare waited for seconds](holds-fed-the-thrashing.md) | fixed |
|  | [One rotten bit could leave a returning guardian's disk full for ever](hole-held-the-cleaner-for-new-records.md) | fixed |
|  | [An entry that had been given up could stand in for its rotten replacement](hole-revived-a-dropped-entry.md) | fixed |
|  | [One rotten frame could cost a replica many records that were intact](hole-took-intact-records.md) | fixed |
|  | [A machine vouched for its old state although its hypervisor had shown that it was set back](hypervisor-generation-was-ignored.md) | fixed |
|  | [`amalgam init` overwrote an `authority.key` that lay in its directory without a cluster file](init-overwrote-a-key.md) | fixed |
|  | [The simulator called a host well although its disk had just refused it a file](judge-missed-a-brief-full-disk.md) | fixed |
|  | [A restored founder still hid a lost disk if the only replica that knew of it rebooted](laggard-forgot-the-founders-run.md) | fixed |
|  | [Last calls were still made after one of them had aborted the transaction](last-call-after-an-abort.md) | fixed |
|  | [Records that the last resort had given up could still come back, and those that it had kept could go](last-resort-forgot-what-it-gave-up.md) | fixed |
|  | [The word of a last resort spared a replacement on a full disk from being heard by all](last-resort-vouches-for-a-replacement.md) | fixed |
|  | [The last resort never ended if the ward was among the lost hosts](last-resort-waited-for-its-lost-ward.md) | fixed |
|  | [A large save could leave an idle log longer than the cleaner allows](last-save-left-a-long-log.md) | fixed |
|  | [An idle log can still rest longer than the cleaner allows](trim-was-skipped-or-too-short.md) | **open** |
|  | [An idle log was not trimmed if work had come just after its last trim](work-after-a-trim.md) | fixed |
|  | [A guardian whose first round trip met a stall delayed takeovers by most of a second](first-round-trip-met-a-stall.md) | fixed |
|  | [The simulator's judge did not see fences that go through a relay](judge-missed-relayed-fences.md) | fixed |
|  | [A veto can be reported as a rollback if further calls reach the vetoing host](veto-beside-later-calls.md) | fixed |
|  | [A cycle through a server that took 0.8 s to answer was never broken](late-checks-counted-for-nothing.md) | fixed |
|  | [In a group that had ever been reopened, a replacement could vote before all had heard of it](late-replacement-in-a-reopened-group.md) | fixed |
|  | [Followers completed a handover on the strength of a copy that its leader had lost](leaving-leader-was-counted.md) | fixed |
|  | [The last copy of a commit was dropped in silence after a reopening if its log was damaged further back](loose-commit-dropped-after-a-reopening.md) | fixed |
|  | [A healthy peer was taken for down, because a ping that its link had lost was not repeated](lost-ping-was-not-repeated-in-a-lull.md) | fixed |
|  | [Any local user could take a daemon's marker away, and a run without one left an earlier marker standing](marker-directory-taken.md) | fixed |
|  | [A host with `machines_are_never_set_back` aborted calls of hosts without it](mixed-settings-aborted-overtaken-calls.md) | fixed |
|  | [A host that copied other logs onto a slow disk kept its own decisions waiting](newcomer-pulls-starve-its-own-commits.md) | fixed |
|  | [A move lets a sound replica go although its newcomer has lost its copy](newcomer-without-its-copy.md) | **open** |
|  | [After a reopening, two lost disks were rebuilt from one that was old](newcomers-trusted-an-old-survivor.md) | fixed |
|  | [Word that one damaged record was needless let the cleaner erase the last copy of another](one-answer-wrote-off-every-hole.md) | fixed |
|  | [One client whose work waited for locks could have its host refuse the work of others](one-client-throttles-its-host.md) | fixed |
|  | [One handler that could not be validated kept everybody from committing on its host](one-handler-holds-up-its-host.md) | fixed |
|  | [One packet that was a quarter of a second late aborted every call on its link as `failure`](one-late-packet-broke-a-link.md) | fixed |
|  | [One record that nobody had kept a replica from fetching those of all later servers](one-lost-record-stopped-all-fetching.md) | fixed |
|  | [Two wiped disks anywhere excused a whole simulated run from coming to rest](one-ruin-excused-the-run.md) | fixed |
|  | [After a reopening or two moves, a daemon that restarted could take itself for another copy](origins-out-of-step.md) | fixed |
|  | [A guardian that a dead copy of its host had outbid stayed out in spite of the operator's word and the site's setting](outbid-guardian-ignores-the-word.md) | fixed |
|  | [A guardian that a dead copy of its host has outbid stays out until its own group has a majority or an operator vouches](outbid-guardian-waits-for-its-own-group.md) | **open** |
|  | [After a move, a daemon that restarted took its own earlier run for another copy](own-origin-lost-in-a-move.md) | fixed |
|  | [A paused server with no room for a `Check` still kept a cycle of others standing](paused-server-without-room.md) | fixed |
|  | [A sweep whose host had been paused aborted transactions as overload for waits that might be long gone](paused-sweep-turned-stale-waiters-away.md) | fixed |
|  | [So did one that was paused while it gathered](sweep-paused-while-it-gathered.md) | fixed |
|  | [A sweep counted a knot again in each look, and turned its members away within the limit](looks-counted-the-same-waits-twice.md) | fixed |
|  | [A jam that lasted for 15 s taught the slow start that polls of seconds were usual](polls-of-seconds-became-usual.md) | fixed |
|  | [A read by a row's address took no lock if its statement also inserted there](postgres-address-beside-an-insert.md) | fixed |
|  | [A read by address beside an insert took no lock if it was escaped, or run by text search](postgres-address-by-another-spelling.md) | fixed |
|  | [A row that a function found by failing to insert it was not locked](postgres-caught-insert.md) | fixed |
|  | [A commit that was finished at a former primary was missed at its successor](postgres-commit-finished-at-a-former-primary.md) | fixed |
|  | [A statement that had closed a cursor was run again, and one that had only waited beside a cursor was vetoed](postgres-cursor-looked-for-too-late.md) | fixed |
|  | [A default or a check that gave a query to one of PostgreSQL's own functions read without a lock](postgres-default-runs-a-query.md) | fixed |
|  | [A deferred constraint was satisfied by a transaction that came after its own](postgres-deferred-constraint-sees-a-mix.md) | fixed |
|  | [A deferred trigger was shown a mix, and its transaction committed](postgres-deferred-trigger.md) | fixed |
|  | [After a dump was loaded, the first service of a database passed for its last](postgres-dump-hides-the-last-service.md) | fixed |
|  | [An owner whose session PostgreSQL had ended was shown a mix](postgres-ended-session-shows-a-mix.md) | fixed |
|  | [A former primary that could be reached again answered from before a commit](postgres-former-primary-reached-again.md) | fixed |
|  | [After a failover, a former primary that lived on answered from before a commit](postgres-former-primary.md) | fixed |
|  | [A service that was retired, or followed under an earlier version, took its database back unasked](postgres-former-service-needs-no-word.md) | fixed |
|  | [A statement that was run again skipped the rows that its function had fetched from a cursor](postgres-function-moves-a-cursor.md) | fixed |
|  | [A notification in a function, view or rule was sent before its transaction was decided](postgres-hidden-notify.md) | fixed |
|  | [An insert that might do nothing lost its place in the queue for its table](postgres-insert-queues-twice.md) | fixed |
|  | [A cycle through a row's sharer was not seen while a writer that asked for the old value waited for the table](postgres-old-value-behind-a-scan.md) | fixed |
|  | [A service that was said to have stopped for good took its database back if that was restored to before its successor](postgres-predecessor-on-an-old-disk.md) | fixed |
|  | [A service that was followed under an earlier version, or from another cluster, took its database back if that was restored to before the move](postgres-predecessor-without-a-mark.md) | fixed |
|  | [A successor that had moved under an earlier version never marked its predecessor's log](postgres-successor-left-no-mark.md) | fixed |
|  | [A function that copied a table and then dropped it lost a committed row](postgres-read-before-drop.md) | fixed |
|  | [A function that copied a table and then emptied it lost a committed row](postgres-read-before-truncate.md) | fixed |
|  | [A reader that had waited long for a row was made to wait as a writer, and became the victim of a cycle that was none](postgres-reader-waits-as-a-writer.md) | fixed |
|  | [A read by an index that was then dropped, or by a row's address, took no lock](postgres-reads-that-no-count-shows.md) | fixed |
|  | [A database that went back to before any service was taken as it was by a new one](postgres-restored-to-before-any-service.md) | fixed |
|  | [Rows that many wanted in PostgreSQL thrashed for as long as the load lasted](postgres-rows-thrash.md) | **open** |
|  | [A statement that failed after a handler's own savepoint freed its locks unnoticed](postgres-savepoint-shows-a-mix.md) | fixed |
|  | [With warnings turned off, a vote was cast that no standby had](postgres-silent-standby.md) | fixed |
|  | [A removed host's commit was forgotten while it was still prepared in PostgreSQL](postgres-stranded-commit-is-forgotten.md) | fixed |
|  | [Any user of a database could keep its service from starting, with the name of an old commit](postgres-strangers-old-name.md) | fixed |
|  | [The adapter used a table of commits that a stranger had made](postgres-strangers-table.md) | fixed |
|  | [A service that was new to a database could not tell that it was on an old disk](postgres-successor-on-an-old-disk.md) | fixed |
|  | [A transaction that had locked a table was turned away from the queue that waited for it](postgres-table-holder-is-turned-away.md) | fixed |
|  | [A trigger that a deferred trigger put off again ran after other servers had let go](postgres-trigger-deferred-again.md) | fixed |
|  | [What an operator, a cast or a domain read in PostgreSQL was not locked](postgres-unnamed-calls.md) | fixed |
|  | [A victim of PostgreSQL's own detector was told of a cycle with only itself in it](postgres-victim-without-its-cycle.md) | fixed |
|  | [A commit at a former primary was acknowledged after its successor had been found to lack nothing](postgres-vote-overtaken-by-a-failover.md) | fixed |
|  | [A writer that turned out to need its whole table was passed by later scans](postgres-writer-queues-twice.md) | fixed |
|  | [After a power loss that leaves one replica down, three of four run and decide nothing](power-loss-with-a-host-down.md) | **open** |
|  | [An owner or a handler that was set back with its machine could be shown a mix](processes-that-are-set-back.md) | fixed |
|  | [A guardian on a small disk waited for ever for room that its pull did not need](pull-waited-for-needless-room.md) | fixed |
|  | [A Python handler that was slow to stop left a trace of its aborted transaction](python-slow-handler-outlives-end.md) | fixed |
|  | [A Python request was told of a veto while its transaction committed without it](python-veto-after-commit.md) | fixed |
|  | [A host that first meets a user's quota while it catches up can stay full](quota-met-in-a-rush.md) | **open** |
|  | [A host that could not store a change to the map never took it](full-disk-missed-a-change.md) | fixed |
|  | [A log under a user's quota used up its reserve, and stayed full for ever](quota-took-the-reserve.md) | fixed |
|  | [Round trips that are long only now and then cost a host of a wide fleet a part of its load](rare-slow-round-trips-cost-commits.md) | fixed |
|  | [A convoy that drains turns away owners that block nobody](draining-convoy-refuses-owners.md) | fixed |
|  | [A deadlock between two scanners stands until a third scanner ends](cycle-behind-a-slow-scan.md) | fixed |
|  | [A store that has filled a small disk can go on refusing writes after the load has ended](store-stays-without-room.md) | fixed |
|  | [After a power loss that leaves a host down, six replicas free some locks only after 5 s](late-locks-after-a-blackout-of-six.md) | **open** |
|  | [A draining convoy can still turn away some owners under a light load](draining-convoy-still-refuses-some.md) | fixed |
|  | [With long logs, services can return more than 5 s after a power loss](services-return-late-from-long-logs.md) | fixed |
|  | [A stall at hot keys turns away owners that do not retry](stall-refuses-owners-without-retries.md) | fixed |
|  | [A reader after a pause, and a volatile voter that is not a store, force the log](readers-force-by-default.md) | **open** |
|  | [Three restored disks lost a commit unnoticed if any machine rebooted again before the fourth replica was heard](reboots-hid-a-missing-run.md) | fixed |
|  | [The recorder aborted the transactions of a slow host, and so broke its cycles for it](recorder-drops-slow-hosts.md) | fixed |
|  | [A transaction that a server had aborted could end as `failure` without a fault](refusal-overtakes-its-reason.md) | fixed |
|  | [`fleet remove` succeeded although one removed key could still deceive a host that was down](removal-forgot-earlier-rosters.md) | fixed |
|  | [`fleet remove` succeeded although the removed key and the hosts that were down had been most of the fleet](removal-forgot-smaller-fleets.md) | fixed |
|  | [`fleet remove` left a group of five with too few replicas to go on](removal-leaves-three-of-five.md) | fixed |
|  | [Removing a running host while one of its guardians was down left its log without a majority](removal-stalled-its-own-log.md) | fixed |
|  | [A removed host that ran on could be told that its commit was forgotten, and abort its part](removed-host-aborts-its-part.md) | fixed |
|  | [A reopened group lost a commit if a newcomer that had been rebuilt was removed](removed-newcomer-passed-for-unused.md) | fixed |
|  | [A reopening lost a commit if a survivor's machine had been set back with its memory](reopening-from-a-set-back-survivor.md) | fixed |
|  | [Restarts and large ledgers still left a full disk full for ever](reserve-ran-out.md) | fixed |
|  | [A request that was given up just after its response had come aborted nothing, so a retry paid twice](response-given-up.md) | fixed |
|  | [After a server's restart, its redo could fill a small disk again](restart-forgot-the-checkpoints-size.md) | fixed |
|  | [A reboot just after a handover whose leader was lost keeps the next epoch at its gate](restart-in-an-unannounced-handover.md) | **open** |
|  | [A cleaner that had come to rest could spin](resting-cleaner-spins.md) | fixed |
|  | [A restored founding disk hid a lost one, and commits vanished without a word](restored-founder-hides-a-lost-disk.md) | fixed |
|  | [Beside a restored founding disk, no replica took the operator's word](restored-founder-voids-every-word.md) | fixed |
|  | [A slow guardian of an added host refused the operator's word](slow-guardian-refused-the-word.md) | fixed |
|  | [A survivor that lost its disk during a reopening helped commit what was then overwritten](restored-survivor-forgot-its-vote.md) | fixed |
|  | [A survivor that is restored before the newcomers are rebuilt can leave a reopened group to the last resort](restored-survivor-stalls-its-newcomers.md) | **open** |
|  | [A run that resumed could outrank another copy of its host by chance, and lose that copy's commits](resumption-steps-over-a-copy.md) | fixed |
|  | [Damage to the promises that three disks had just made stalled their group](rot-in-fresh-promises.md) | fixed |
|  | [After the last resort, salvaged replicas destroyed the commits that it had given up](salvaged-commits-dropped-in-silence.md) | fixed |
|  | [A salvaged replica could leave its disk full for ever](salvaged-replica-kept-its-disk-full.md) | fixed |
|  | [A save could take more room than the cleaner's reserve, and the disk then stayed full](save-overruns-the-reserve.md) | fixed |
|  | [With short segments, saves made garbage faster than a start could read it back](saves-outrun-the-readback.md) | fixed |
|  | [After a long pause, a detector planned a search for a quarter of a minute later](search-planned-far-ahead.md) | fixed |
|  | [A log that had just been mended was thrown away by the next start](second-salvage-drops-the-mended-log.md) | fixed |
|  | [A server that took its own locks could show a bearer a mix, if its machine was set back](set-back-handler-sends-what-it-read-unpledged.md) | fixed |
|  | [A machine that was set back could take a call that had left for one that never did, and a handler was then shown a mix](set-back-host-drops-a-call-that-had-left.md) | fixed |
|  | [A machine that was set back could forget what its bearer relied on, and that handler was then shown a mix](set-back-host-forgets-a-brief.md) | fixed |
|  | [A machine that was set back could forget a call that rested on no lock, and a handler was then shown a mix](set-back-host-forgets-a-first-call.md) | fixed |
|  | [A machine that was set back could forget a call, whose handler was then shown a mix](set-back-host-forgets-an-orphan.md) | fixed |
|  | [A machine that was set back and then refused a call could leave an orphan that was shown a mix](set-back-host-refuses-a-call-that-it-took.md) | fixed |
|  | [A machine that was set back could take a forgotten commit for an abort, and have a database undo its part](set-back-host-takes-a-forgotten-commit-for-an-abort.md) | fixed |
|  | [A machine that was set back could have a server undo a vote that a late call had voided](set-back-host-undoes-a-voided-vote.md) | fixed |
|  | [A machine that was set back could have a database on another machine undo its part of a commit](set-back-host-undoes-an-outside-part.md) | fixed |
|  | [A machine that was set back could have a server undo a vote that it had offered and prepared elsewhere](set-back-host-undoes-an-unread-offer.md) | fixed |
|  | [A machine that was set back could forget a read that it had sent on with a token, and the bearer was then shown a mix](set-back-issuer-forgets-what-it-sent.md) | fixed |
|  | [With three replicas or one, a machine that is set back can replace a commit](set-back-with-an-odd-number-of-replicas.md) | **open** |
|  | [With five or seven replicas, a machine that was set back could replace a commit](set-back-with-five-replicas.md) | fixed |
|  | [A host without guardians took a far peer for a full network once its near peer missed a ping](silent-near-peer-passed-for-a-queue.md) | fixed |
|  | [Judged runs of the simulator charged nothing for work or packets, and their disks had no limit](simulated-work-was-free.md) | fixed |
|  | [A cycle whose servers took a second or more to answer could stand for over 3 s](slow-servers-delay-their-cycle.md) | fixed |
|  | [Slow servers of one cycle were hidden in turn, so that no sweep saw it whole](slow-servers-hidden-in-turn.md) | fixed |
|  | [A round trip that grew for good kept a host of a wide fleet at a tenth of its load](slow-start-after-a-longer-round-trip.md) | fixed |
|  | [After a long rush, a small fleet on a full network stayed down](slow-start-grew-between-slow-polls.md) | fixed |
|  | [Round trips that were long only at times kept a host of a wide fleet at a fraction of its load](slow-start-under-changing-round-trips.md) | fixed |
|  | [With one replica, a lightly loaded wide fleet took its idle time for a full network](slow-start-without-guardians.md) | fixed |
|  | [A network so full that polls took a second started no slow start](slowest-polls-were-no-sign.md) | fixed |
|  | [One user with many small servers could have the callers of another's larger server aborted](small-servers-turned-bystanders-away.md) | fixed |
|  | [A replica filled a gap from spares although the holder only had yet to find the record](spares-taken-during-a-readback.md) | fixed |
|  | [Redo was refused for a disk that had room again](stale-free-space-refused-redo.md) | fixed |
|  | [A start from the last save wrote zeros over a page that it could not read](start-zeroed-a-page-before-the-save.md) | fixed |
|  | [A start wrote zeros over intact frames when one read failed](start-zeroed-unread-frames.md) | fixed |
|  | [One starved host kept the quick ones from sweeping, and cycles stood for over 3 s](starved-host-held-off-the-sweeps.md) | fixed |
|  | [Nearly all stories tested a patience that nobody runs](stories-ran-impatient.md) | fixed |
|  | [The simulator owed no time to anybody while any host had a fault](storms-were-never-timed.md) | fixed |
|  | [Hosts that answered late could take a sweep far beyond its limit](stragglers-overfilled-a-sweep.md) | fixed |
|  | [`amalgam check` never timed the locks that a lost owner or birth host left behind](stranded-locks-were-never-timed.md) | fixed |
|  | [A request that was streamed while its sender made other calls could show a handler a mix](streamed-request-shows-a-mix.md) | fixed |
|  | [A reopening lost a commit if a survivor went back in time after the command had begun](survivor-restored-during-a-reopening.md) | fixed |
|  | [A survivor that is wiped just after a reopening stalls its group until the last resort](survivor-wiped-in-the-next-epoch.md) | **open** |
|  | [A reopening wrote over a commit if its survivors were on two branches of a ward that had been set back](survivors-on-two-branches.md) | fixed |
|  | [A server that reported waits faster than they were looked at could fill its daemon's memory](suspects-pile-up.md) | fixed |
|  | [A disk that was far behind starved its cleaner, and rival copies could put it ever further behind](swamped-disk-starved-its-cleaner.md) | fixed |
|  | [The last resort gave up all of a server's records, although they were intact](tail-beyond-a-hole-took-the-records.md) | fixed |
|  | [While all answers were slow, a peer that kept talking was given up after a quarter of the patience](talking-peer-given-up-early.md) | fixed |
|  | [The test of putting kept files back failed now and then](test-left-new-segments.md) | fixed |
|  | [Tests went with their mechanisms, and nothing took their place](tests-without-successors.md) | fixed |
|  | [With the defaults, a group of five decides nothing while two of its hosts are down](three-of-five-replicas-wait.md) | **open** |
|  | [Beside a crowd of tiny knots, the members of an ordinary cycle were aborted as overload](tiny-knots-turned-a-ring-away.md) | fixed |
|  | [A host forgot that its round trips were long at times, and held its work back again every three minutes](tolerated-polls-were-forgotten.md) | fixed |
|  | [A mirror that the next segment had torn could pass for whole](torn-mirror-passed-for-whole.md) | fixed |
|  | [A move that raced with a seal was taken for a forgery, and the log's replicas were set aside](true-roster-refuted-by-a-seal.md) | fixed |
|  | [Two bad disks and a power loss can stall a group until an operator vouches, although all its hosts are back](two-bad-disks-beside-a-laggard.md) | **open** |
|  | [Two stuck chains had a host refuse work that needed no lock](two-chains-throttled-a-host.md) | fixed |
|  | [An old copy that restarted twice could outrank its successor by chance](unheard-resumption-steps-over-a-copy.md) | fixed |
|  | [One call that waited for the pledge of an abort held up the calls to every server of its host](unpledged-abort-held-up-all-calls.md) | fixed |
|  | [After an upgrade, a reopening waited for its dead ward until every daemon had restarted once more](upgraded-hosts-passed-for-moved.md) | fixed |
|  | [On a host without a majority, calls waited until their deadlines for the locks of a transaction that had aborted](waiters-hung-behind-an-unpledged-abort.md) | fixed |
|  | [A wait that outlasted its server's part in the transaction kept a true cycle standing](waits-outlast-a-servers-part.md) | fixed |
|  | [A ward that had been set back could copy the false branch at the gate, and never open](ward-copied-the-false-branch.md) | fixed |
|  | [With six replicas, a reboot beside two dead hosts stalls the group](reboot-beside-two-dead-hosts.md) | **open** |
|  | [With six replicas, a rollback beside a reboot can stall the group](reboot-between-two-branches.md) | **open** |
|  | [After a whole fleet has rebooted, each host links to every other before it opens](rebooted-fleet-links-all-hosts.md) | fixed |
|  | [A group that reboots whole stays closed while half of the fleet is down](whole-group-waits-for-the-fleet.md) | **open** |
|  | [A survivor that was wiped during an interrupted reopening stalled its group until the last resort](wiped-survivor-stalls-its-group.md) | fixed |
|  | [`amalgam-install-host` left a dangling link in the place of the log](installed-log-dangled.md) | fixed |
|  | [A map that kept changing kept a removed host in its group](changing-map-put-off-moves.md) | fixed |
|  | [The last resort went ahead on a log that worked](last-resort-on-a-working-log.md) | fixed |
|  | [The last resort went ahead if the survivor missed only its leader, or its cut had just healed](last-resort-took-silence-for-no-majority.md) | fixed |
|  | [The last resort went ahead beside a majority that neither the operator nor the survivor reached](last-resort-behind-a-cut.md) | fixed |
|  | [Two last resorts from different survivors had the same epoch](last-resorts-shared-an-epoch.md) | fixed |
|  | [`fleet rotate` broke links that carried large calls](rotation-broke-busy-links.md) | fixed |
|  | [A rotation on the small side of a cut had the true replicas of a log set aside](seal-refuted-another-operators-rosters.md) | fixed |
|  | [A replacement or two removals let the small side of a cut seal, and a new host's log was set aside](seal-counted-a-replacement.md) | fixed |
|  | [A rotation that reached one host had the log of a newly added host set aside](seal-covered-an-unknown-host.md) | fixed |
|  | [Guardians that were near each other deposed a healthy ward that was far away](far-ward-was-deposed.md) | fixed |
|  | [A host that died just after its server's first record was not marked as unsettled](last-record-left-a-host-settled.md) | fixed |
|  | [A host whose calendar began again in 1970 refused every peer](clock-in-1970-refused-all-peers.md) | fixed |
|  | [The simulator called a server late at the instant at which it woke from a pause](judge-looked-as-a-server-woke.md) | fixed |
|  | [A host that restarts in the middle of an upgrade passes for moved until its next restart](restart-during-an-upgrade.md) | fixed |
|  | [A replacement that guarded nobody crashed as it gave up its own replica](giving-up-the-only-replica-crashed.md) | fixed |
|  | [A replacement let the small side of a cut give out a host's id, or reopen a log, a second time](replacement-made-up-a-majority.md) | fixed |
|  | [One restored host let the small side of a cut seal, and a new host's log was set aside](seal-trusted-a-restored-host.md) | fixed |
|  | [A host that was restored during a cut could let two operators give out one id, or reopen both halves of a log](restored-host-forgets-a-bid.md) | fixed |
|  | [Two guardians that stalled together could each hold up the same commit](two-stalls-held-up-one-commit.md) | fixed |
|  | [A peer was given up to 75 ms less than the patience when answers had just become slow](beat-counted-for-more-than-it-took.md) | fixed |
|  | [The audit called a timeout of the votes a missed deadline](audit-forgot-the-votes-time.md) | fixed |
|  | [After a very long field, a turn with a small input can allocate megabytes](long-field-costs-a-later-turn.md) | fixed |
|  | [A daemon exited when its log was on a full btrfs](full-copy-on-write-disk.md) | fixed |
|  | [One restart on a new binary stranded a host](one-restart-after-upgrade.md) | fixed |
|  | [A service served a database that had commits which its restored cluster had lost](postgres-ahead-of-its-log.md) | fixed |
|  | [A deadlock went unseen while PostgreSQL had no free connection](postgres-no-free-connection.md) | fixed |
|  | [A table that only a parallel worker read was never locked](postgres-parallel-worker.md) | fixed |
|  | [A statement that was sent again stored an old time](postgres-stale-time-strings.md) | fixed |
|  | [A client of the proxy got another's `lastval`](proxy-leaked-lastval.md) | fixed |
|  | [The proxy lost some of a client's settings, and kept others too long](proxy-lost-settings.md) | fixed |
|  | [`amalgam postgres` ignored SIGTERM](proxy-ignored-sigterm.md) | fixed |
|  | [A Python transaction committed without a write or a call that lacked its `await`](python-unawaited-write.md) | fixed |
|  | [A Python server's `async def end` never ran](python-async-end.md) | fixed |
|  | [The Python package hung, or gave a false reason, under gevent, after a fork and on a second event loop](python-runtimes.md) | fixed |
|  | [`fleet replace` silently dropped `[access]`, `[limits]`, settings and metrics](replace-dropped-the-config.md) | fixed |
|  | [Copies of different times were served as one state](restore-shows-a-mix.md) | fixed |
|  | [An owner can be handed the response of one run of a handler while another run commits](reverted-bearer-responds-twice.md) | fixed |
|  | [A reverted ward declared a commit lost that its own log held](reverted-ward-declares-a-loss.md) | fixed |
|  | [A reverted ward could stay closed for good, although every host ran](reverted-ward-never-opens.md) | fixed |
|  | [`amalgam shell` changed the white space in a request, and misread scripts with CR line ends](shell-changes-the-request.md) | fixed |
|  | [A vote waited for ever for an id that its birth host had forgotten](vote-for-a-forgotten-id.md) | fixed |
|  | [Five faults in the first version of the commit with one force](faults-of-the-one-force-commit.md) | fixed |
|  | [Three faults around the fence](faults-around-the-fence.md) | fixed |
|  | [A rolled-back host agreed to forget a commit that it had yet to collect](consent-to-forget-outlived-its-term.md) | fixed |
|  | [A server that restarted during a checkpoint never heard its end](restart-during-a-checkpoint-hears-no-end.md) | fixed |
|  | [Three needless waits: after a stop, for a rebuilding host, and for a hung log](three-needless-waits.md) | fixed |
|  | [Guardians that hold two branches of a log cannot take over without their ward](forked-guardians-wait-for-their-ward.md) | fixed |
|  | [A host whose log had gone back could commit nothing, because others remembered a later term](old-news-doomed-a-restored-host.md) | fixed |
|  | [`rescue` served copies of different times as one state](rescue-shows-a-mix.md) | fixed |
|  | [A full network stayed full, because the slow start had nothing left to time](slow-start-lost-its-signal.md) | fixed |
|  | [A Java transaction committed although its XA resource had rolled back](xa-silent-rollback.md) | fixed |
|  | [The Java pool ran statements in the wrong transaction, and could lose them](java-statement-in-the-wrong-transaction.md) | fixed |
|  | [The gateway changed its answer to a repeated commit, and its example clients changed values](gateway-changed-its-answer.md) | fixed |
|  | [A Rust client that gives an HTTP response up between its head and its body aborts nothing, so its retry commits the request twice](abandoned-body-commits-twice.md) | fixed |
|  | [`Door::join` tells the owner that its transaction is aborted when the door is not open, yet the transaction can still commit](abort-from-a-closed-door-commits.md) | fixed |
|  | [A client could write lines of its own into the daemon's log](client-forges-lines-for-the-operator.md) | fixed |
|  | [A collector's password was written to the log, and was not sent to the collector](collector-password-is-logged-and-not-sent.md) | fixed |
|  | [A connection that breaks during a gRPC request to a Rust service vetoes the transaction, so `transact` does not retry](cut-grpc-upload-becomes-a-veto.md) | fixed |
|  | [After a failover, the former host confirmed forces of records that the service never got](former-host-confirms-a-lost-force.md) | fixed |
|  | [A former primary that restarts takes the PostgreSQL service off its sound successor, and the service advises giving commits up](former-primary-shuts-out-its-successor.md) | fixed |
|  | [A flood of questions from an inspector froze the host that they were about](inspector-freezes-another-host.md) | fixed |
|  | [If `/var/lib/amalgam` is a link, `amalgam-install-host` overwrites the log that is there](install-host-overwrites-a-linked-log.md) | fixed |
|  | [A host with a DNS name did not listen on IPv6 where `bindv6only` was set](named-hosts-are-deaf-on-ipv6.md) | fixed |
|  | [A lock serves waiters that are older than the head of its queue in order of arrival, so the oldest can come last](older-waiter-is-served-after-a-younger.md) | **open** |
|  | [One client could use up a service's calls, and so abort all of its other callers](one-client-uses-up-a-services-calls.md) | fixed |
|  | [One client's waits had every other waiter on a host aborted](one-clients-waits-abort-all-waiters.md) | fixed |
|  | [While one host's disk hangs, no backup of the cluster can be taken](one-hung-disk-stops-all-backups.md) | fixed |
|  | [One user could take all transactions of a host with a small `transactions_max`](one-user-fills-a-small-host.md) | fixed |
|  | [Before Linux 6.16, a client could freeze its daemon by passing it a socket that lingers](passed-socket-freezes-the-daemon.md) | fixed |
|  | [The PostgreSQL adapter refuses a promoted synchronous standby as "ahead of its log", and leaves a confirmed commit prepared there](promoted-standby-is-called-ahead.md) | fixed |
|  | [Spans that a collector rejected were not counted as dropped](rejected-spans-are-not-counted.md) | fixed |
|  | [A rejection beside a parallel HTTP request is reported as `failure` with no fault, and `transact` repeats the work until its patience ends](rejection-beside-a-request-becomes-failure.md) | fixed |
|  | [`rescue` says that a log "has every commit", although its store loses acknowledged commits](rescue-calls-a-log-with-a-gap-whole.md) | fixed |
|  | [After a restore in place, aborted and erased transactions are called committed](restore-in-place-repeats-transaction-ids.md) | fixed |
|  | [A Java program in a restore drill rolls back the live cluster's confirmed commits](restored-java-copy-rolls-back-live-commits.md) | fixed |
|  | [In a restored cluster, a standby cannot take over from a host that has not started yet](restored-service-cannot-fail-over.md) | fixed |
|  | [A second daemon took the socket of a running one, so that processes reached the wrong cluster](second-daemon-steals-the-socket.md) | fixed |
|  | [After a promotion, the PostgreSQL adapter goes back to the former primary when that restarts, and confirms commits there](service-returns-to-a-former-primary.md) | fixed |
|  | [systemd left a daemon down that SIGHUP had killed](sighup-keeps-the-daemon-down.md) | fixed |
|  | [If the first server of a connection string goes silent, the PostgreSQL adapter never reaches the promoted second one](silent-primary-hides-its-successor.md) | fixed |
|  | [A slow user directory froze a host during a reload](slow-user-lookup-freezes-a-host.md) | fixed |
|  | [A backup that stalls while a host is added takes a cut without that host, with half of an acknowledged transaction](stalled-backup-misses-an-added-host.md) | fixed |
|  | [In Python, a timeout of a request's streamed body is reported as the transaction's deadline, so `transact` retries and commits an empty body](stream-timeout-commits-an-empty-upload.md) | fixed |
|  | [A Rust handler's `COPY FROM STDIN`, or a statement with too many parameters, aborts as `failure` with no fault, and is retried](unsendable-statement-is-retried-as-failure.md) | fixed |
|  | [`backup` reports a PostgreSQL restore point that a crash of the database then erases](reported-restore-point-is-not-durable.md) | fixed |
|  | [After a rescue, a service that is said to begin empty answers from an outdated copy](rescue-revives-an-outdated-copy.md) | fixed |
|  | [The manual's restore drill does not start if the cluster has its own service named `billing`](restore-drill-fails-on-a-service-named-billing.md) | fixed |
|  | [A restored cluster counts every host that was ever removed as silent](restored-fleet-counts-removed-hosts-as-silent.md) | fixed |
|  | [On a slow link, a standby's copy of a large service makes its healthy host count as down, and other work there aborts as `failure`](standbys-import-makes-its-host-seem-down.md) | fixed |
|  | [A `Standard` server is told that a transaction aborted although its owner was told that it committed](one-phase-server-hears-aborted-for-a-commit.md) | fixed |
|  | [`retire` after an interrupted restore left the name dead](abandoned-restore-blocks-its-name.md) | fixed |
|  | [Python's `checkpoint` raises an abort although its work has committed](aborted-checkpoint-has-committed.md) | fixed |
|  | [Owners that have heard of an abort keep their places at the gateway](aborted-handles-fill-the-gateway.md) | fixed |
|  | [`service add` put a host back on a list while it was being removed](add-during-a-removal-strands-the-service.md) | fixed |
|  | [`service add` overwrote what a standby's own server had just committed](add-overwrites-a-fresh-commit.md) | fixed |
|  | [`service add` emptied a volatile store on the standby](add-wipes-a-volatile-store.md) | fixed |
|  | [No backup could be taken between `fleet add` and the first start](added-host-stops-all-backups.md) | fixed |
|  | [A backup gave up while it waited for another](backup-gives-up-behind-another-backup.md) | fixed |
|  | [A backup's locks did not reach other machines](backup-locks-miss-other-machines.md) | fixed |
|  | [A blocking `tx.request` outlasts its deadline](blocking-request-outlasts-its-deadline.md) | fixed |
|  | [A busy gateway says that a sound request was wrong](busy-gateway-calls-a-good-request-wrong.md) | fixed |
|  | [Work that an operator has aborted runs again if its owner wakes after the deadline](cancelled-transaction-is-retried.md) | fixed |
|  | [A Python checkpoint commits without a call that lacks its `await`](checkpoint-commits-without-an-unawaited-call.md) | fixed |
|  | [A client crashes a store by acknowledging events that do not exist yet](client-crashes-a-store.md) | fixed |
|  | [A client replaces the saved result of another's idempotency key](client-erases-anothers-saved-result.md) | fixed |
|  | [Any client can read and delete a store's events](client-reads-and-deletes-events.md) | fixed |
|  | [A jump of the store's clock lets an idempotent request run twice](clock-jump-repeats-an-order.md) | fixed |
|  | [Commands panicked when their reader had gone](commands-panic-on-a-closed-pipe.md) | fixed |
|  | [`amalgam-container install` took half an archive for a host](container-installs-half-a-host.md) | fixed |
|  | [A backup that was copied as the manual said was refused](copy-by-the-manual-is-no-backup.md) | fixed |
|  | [A cut that was dated in the future stopped all pruning](cut-from-the-future-stops-pruning.md) | fixed |
|  | [A cut held an access policy that had been revoked](cut-holds-an-outdated-access-policy.md) | fixed |
|  | [A streamed Python response that is cut short passes for whole](cut-response-passes-for-whole.md) | fixed |
|  | [A new cut reused a damaged file](cut-reuses-a-damaged-piece.md) | fixed |
|  | [An upload to a Python service that breaks off is a veto](cut-upload-becomes-a-veto.md) | fixed |
|  | [One damaged manifest ended a series of backups](damaged-old-cut-stops-all-backups.md) | fixed |
|  | [Waiters for a lock take all of FastAPI's threads, and its holder gets none](def-endpoints-jam-on-one-key.md) | fixed |
|  | [`fleet discard --on` panicked for a host that does not exist](discard-on-an-unknown-host-panics.md) | fixed |
|  | [`relay --drain` exits with 0 and leaves a committed event behind](drain-misses-an-acknowledged-event.md) | fixed |
|  | [`fleet drain` succeeded although the host had refused the change](drained-host-still-begins-work.md) | fixed |
|  | [A `retire` that only counted made backups forget a database](dry-retire-hides-a-missing-restore-point.md) | fixed |
|  | [A host with an empty disk makes a new log before the rest of the fleet is upgraded](empty-log-is-upgraded-alone.md) | fixed |
|  | [Events come out of order after a power loss or a takeover](events-out-of-order-after-a-power-loss.md) | fixed |
|  | [Expired idempotency keys keep a store full](expired-keys-keep-a-store-full.md) | fixed |
|  | [A stream of server-sent events that fails halfway is retried](failed-event-stream-is-retried.md) | fixed |
|  | [With five replicas the alerts came one failure too late](five-replicas-lose-their-majority-unalerted.md) | fixed |
|  | [A backup whose disk was full never deleted its expired cuts](full-vault-is-never-pruned.md) | fixed |
|  | [A request that is sent to the gateway again runs twice, and commits](gateway-runs-a-repeated-request-twice.md) | fixed |
|  | [After a restart, the gateway calls a reader aborted that it had called committed](gateway-takes-back-a-commit.md) | fixed |
|  | [A gRPC-Web stream that fails counts as a success](grpc-web-commits-half-a-handler.md) | fixed |
|  | [A reply or commit at the gateway overtakes a request whose body is still arriving](half-a-call-commits-during-an-upload.md) | fixed |
|  | [A half restored service was restored again as if it were whole](half-restored-service-passes-for-whole.md) | fixed |
|  | [The gateway tells a handler that has replied of an abort that never happened](handler-hears-aborted-for-a-commit.md) | fixed |
|  | [A handler's abort waits for the handler's own call](handlers-abort-waits-for-its-own-call.md) | fixed |
|  | [The gateway misses a hang-up that follows a blank line](hang-up-after-a-blank-line-is-missed.md) | fixed |
|  | [A change to the fleet froze a host whose disk hung](hung-disk-and-a-fleet-change-freeze-a-host.md) | fixed |
|  | [A binary result below the limit is rejected, and Python and Rust misread each other's](idempotent-result-below-the-limit-is-rejected.md) | fixed |
|  | [An idle standby that had given up a claim never claimed again](idle-standby-never-claims-again.md) | fixed |
|  | [`amalgam-install-host` broke full paths in a config](install-host-breaks-absolute-paths.md) | fixed |
|  | [A cut from a read-only directory had no configs](intact-cut-cannot-be-restored.md) | fixed |
|  | [An interrupted `init` could not be repeated in a directory that had existed](interrupted-init-cannot-be-repeated.md) | fixed |
|  | [A Java transaction that has lost a lock is shown half of another's commit, even after `confirm`](java-aborted-transaction-sees-a-mix.md) | fixed |
|  | [A Java commit is lost if recovery finishes it while its MariaDB session closes](java-commit-lost-as-its-session-closes.md) | fixed |
|  | [Java's `resume` accepts a transaction that has committed](java-committed-transaction-can-be-resumed.md) | fixed |
|  | [Java transactions that wait for each other in PostgreSQL's prepare hang for ever](java-cycle-in-prepare-never-ends.md) | fixed |
|  | [A deadlock in `ResultSet.next` comes out of Java's `transact` with no retry](java-deadlock-in-a-result-is-not-retried.md) | fixed |
|  | [A deferred trigger's refusal makes Java's `transact` try again for 30 s](java-deferred-veto-is-retried-as-failure.md) | fixed |
|  | [An XA resource that a Java program enlists itself can lose a commit unnoticed](java-enlisted-resource-is-not-watched.md) | **open** |
|  | [A Java synchronization that waits for another thread's work hangs for ever](java-flush-on-another-thread-hangs.md) | fixed |
|  | [Java's recovery rolls a prepared branch back when its outcome is forgotten](java-forgotten-branch-is-rolled-back.md) | fixed |
|  | [An aborted Java transaction keeps its rows while its database takes no connections](java-full-database-keeps-an-aborts-rows.md) | fixed |
|  | [A full-text search in a Java transaction sees half of a commit](java-fulltext-search-sees-a-mix.md) | fixed |
|  | [A MariaDB session whose client has vanished keeps a Java commit prepared for hours](java-half-open-session-blocks-recovery.md) | fixed |
|  | [`setTransactionIsolation` in a Java transaction on MariaDB succeeds and does nothing](java-isolation-setter-does-nothing.md) | fixed |
|  | [A Java transaction that sets a role in PostgreSQL stays prepared after its commit](java-local-role-leaves-a-commit-prepared.md) | fixed |
|  | [A Java pool goes on with a database that has lost commits](java-lost-commit-goes-unnoticed.md) | fixed |
|  | [A Java transaction is a deadlock's victim because another cluster uses the same id](java-other-cluster-makes-a-false-victim.md) | fixed |
|  | [A statement of another thread commits by itself after its Java transaction's rollback](java-parallel-statement-commits-after-rollback.md) | fixed |
|  | [A paused database holds a Java thread long past its deadline](java-paused-database-outlasts-the-deadline.md) | fixed |
|  | [A cycle through a statement outside any Java transaction lasts until a deadline](java-plain-statement-hides-a-cycle.md) | fixed |
|  | [With `autocommit=false` in its URL, a Java pool drops writes and cannot recover](java-pool-without-autocommit-drops-writes.md) | fixed |
|  | [After a restart of PostgreSQL, Java's `transact` fails once for each idle connection](java-postgres-restart-fails-later-work.md) | fixed |
|  | [A Java transaction that reads PostgreSQL sees half of a commit, and commits](java-postgres-snapshot-misses-a-commit.md) | fixed |
|  | [A MariaDB procedure that handles a deadlock commits the rest of its work outside its Java transaction](java-procedure-hides-a-deadlock-and-bills-twice.md) | fixed |
|  | [A read on a Java pool outside any transaction misses an acknowledged commit](java-read-outside-a-transaction-misses-a-commit.md) | fixed |
|  | [A driver that connects anew commits statements of an aborted Java transaction](java-reconnecting-driver-bills-twice.md) | fixed |
|  | [An updatable result set writes outside its Java transaction](java-result-set-writes-outside-its-transaction.md) | fixed |
|  | [A Java commit returns as usual although somebody has rolled its branch back](java-rolled-back-branch-passes-for-committed.md) | fixed |
|  | [A silent database holds a Java commit's rows in a sound one](java-silent-database-holds-up-the-other.md) | fixed |
|  | [MariaDB's snapshot conflict comes out of Java's `transact` with no retry](java-snapshot-conflict-is-not-retried.md) | fixed |
|  | [Java's `transact` passes on a stale rejection if Spring has marked the transaction](java-spring-rejection-is-not-confirmed.md) | fixed |
|  | [`COMMIT` in SQL commits part of a Java transaction on PostgreSQL](java-sql-commit-outlives-an-abort.md) | fixed |
|  | [`ROLLBACK` in SQL drops a Java transaction's writes to PostgreSQL, and the rest commits](java-sql-rollback-loses-half-a-commit.md) | fixed |
|  | [A Java transaction's status stays active after its abort](java-status-stays-active-after-the-deadline.md) | fixed |
|  | [A cycle through a Java query with a fetch size lasts until a deadline](java-streamed-read-hides-a-cycle.md) | fixed |
|  | [A Java transaction that nobody ends is never freed](java-transaction-never-ended.md) | fixed |
|  | [A Java rollback in the middle of a `COPY` hangs for ever](java-unfinished-copy-hangs-the-rollback.md) | fixed |
|  | [What a query, function or procedure leaves in a session reaches the next Java transaction](java-variable-reaches-the-next-transaction.md) | fixed |
|  | [A Java transaction that waits for its own lock under another name hangs until its deadline](java-wait-for-itself-is-no-deadlock.md) | fixed |
|  | [A cycle through a Java pool for PostgreSQL lasts until a deadline](java-waits-in-postgres-are-not-seen.md) | fixed |
|  | [A Java cycle through MariaDB's metadata locks, or through its read locks beside a monitor, lasts until a deadline](java-waits-that-mariadb-hides.md) | **open** |
|  | [`fleet refound` said "copying" while its new members waited for the operator](last-resort-hangs-on-hosts-replaced-earlier.md) | fixed |
|  | [A limit of 0 was accepted, and stopped all work](limit-of-zero-stops-the-host.md) | fixed |
|  | [A service's list could lose the host with its data](list-loses-its-serving-host.md) | fixed |
|  | [`service list` showed a host without a majority as serving](list-shows-a-closed-host-as-serving.md) | fixed |
|  | [`log verify --socket` checked another log](log-verify-ignores-its-socket.md) | fixed |
|  | [A request commits twice if its response is lost or given up after the head](lost-body-commits-twice.md) | fixed |
|  | [After a restore or a rescue, `outcome` called lost commits aborted](lost-commit-is-called-aborted.md) | fixed |
|  | [With one replica, a lost standby closed the service for ever](lost-standby-locks-out-a-single-replica.md) | fixed |
|  | [A host that was added again after a restore repeated its old ids](lost-transaction-is-called-committed.md) | fixed |
|  | [A planned move stopped a service that could not move](move-stops-a-service-that-cannot-move.md) | fixed |
|  | [`service move` to a host that was no standby never returned](move-to-a-new-host-never-returns.md) | fixed |
|  | [A new authority ended a series of backups](new-authority-ends-the-backup-series.md) | fixed |
|  | [A service that had just been named could stay closed on every host](new-service-never-opens.md) | fixed |
|  | [A host that was added while the service was down was called ready](new-standby-is-ready-but-never-takes-over.md) | fixed |
|  | [The example clients take a proxy's error for the gateway's](node-client-misses-a-lost-response.md) | fixed |
|  | [A backup was silent about a PostgreSQL adapter that makes no restore points](old-adapter-gets-no-restore-point.md) | fixed |
|  | [No backup can be taken while one host's log has a full disk](one-full-disk-stops-all-backups.md) | fixed |
|  | [The udev rule waited for a reboot, and probes failed with only IPv6](package-and-container-miss-devices.md) | fixed |
|  | [Parallel calls of one transaction lose an update in a store](parallel-calls-lose-an-update.md) | fixed |
|  | [A transaction failed for lack of a right after it had found a key absent and changed its role](postgres-absent-key-is-checked-in-another-role.md) | fixed |
|  | [A driver's pool waited for a connection to reset its own, while all were held by requests that waited for it](postgres-asyncpg-pool-jams-the-proxy.md) | fixed |
|  | [A statement with a backslash in a key locked its table](postgres-backslash-locks-the-table.md) | fixed |
|  | [One large `INSERT` took gigabytes of memory, and stopped the proxy for seconds](postgres-bulk-insert-freezes-the-proxy.md) | fixed |
|  | [The service exited if it started while its database allowed no connections](postgres-closed-database-ends-the-service.md) | fixed |
|  | [A commit just after `pg_restore --clean` hid the loss of earlier commits for good](postgres-commit-hides-a-restore-in-place.md) | fixed |
|  | [A reader's `NOTIFY` behind a computed name was sent at its vote](postgres-computed-notify-escapes.md) | fixed |
|  | [A call's cursor stayed open for the transaction's next call](postgres-cursor-outlives-its-commit.md) | fixed |
|  | [A driver's cursor showed writes that came after it was opened](postgres-cursor-sees-later-writes.md) | fixed |
|  | [A statement that waited for an absent key or a connection never returned after a restart of the daemon](postgres-daemon-restart-strands-a-waiter.md) | fixed |
|  | [`DEALLOCATE ALL` in a `DO` block made all later clients fail](postgres-deallocate-in-a-block-breaks-the-proxy.md) | fixed |
|  | [A deferred trigger ran under the settings of another call](postgres-deferred-trigger-gets-wrong-settings.md) | fixed |
|  | [A service in a restore drill could take over the live cluster's database](postgres-drill-takes-the-live-database.md) | fixed |
|  | [What a function named `convert` read was not locked](postgres-function-named-convert-reads-unlocked.md) | fixed |
|  | [A service that started during a `pg_restore` served empty tables](postgres-half-loaded-dump-is-served.md) | fixed |
|  | [A reader of a large object could see a mix and commit](postgres-large-objects-are-not-locked.md) | fixed |
|  | [`lastval` gave the number that an undone trial had drawn](postgres-lastval-names-the-wrong-row.md) | fixed |
|  | [Two transactions that excluded each other both committed, after reading a list of keys with casts](postgres-list-of-cast-keys-is-not-locked.md) | fixed |
|  | [A `set_config` that did not run made a `SET LOCAL ROLE` last for the session](postgres-local-role-lasts.md) | fixed |
|  | [A commit through the proxy raised no error and stored nothing, after a nested block had failed](postgres-nested-block-loses-the-commit.md) | fixed |
|  | [After `ALTER ROLE .. SET`, transactions got the old or the new default by chance](postgres-new-default-reaches-some-transactions.md) | fixed |
|  | [A statement's notices were lost if it failed](postgres-notices-before-an-error-are-lost.md) | fixed |
|  | [An ORM's read after its commit hung until the request's deadline](postgres-orm-read-after-commit-hangs.md) | fixed |
|  | [`NOWAIT` and `pg_try_advisory_xact_lock` met the locks of a commit that had been acknowledged](postgres-own-commit-still-holds-its-locks.md) | fixed |
|  | [Two calls of one transaction read a row, both wrote it, and one update was lost](postgres-parallel-calls-lose-an-update.md) | fixed |
|  | [A prepared transaction that had locked `amalgam_commits` kept the service from ever starting](postgres-prepared-migration-blocks-every-start.md) | fixed |
|  | [A prepared `SELECT *` gave its columns in a new order under the old names](postgres-prepared-select-swaps-its-columns.md) | fixed |
|  | [The proxy listened on any address, although it has no TLS](postgres-proxy-listens-anywhere.md) | fixed |
|  | [Workers that took jobs with `FOR UPDATE SKIP LOCKED` deadlocked](postgres-queue-workers-deadlock.md) | fixed |
|  | [Five rare kinds of read took no lock](postgres-rare-reads-take-no-lock.md) | fixed |
|  | [A `READ ONLY` transaction could delete rows and move sequences](postgres-read-only-block-commits-a-delete.md) | fixed |
|  | [Readers of one row kept its writer waiting until its deadline](postgres-readers-starve-a-writer.md) | fixed |
|  | [A reader of `amalgam_commits` stopped every vote](postgres-reading-the-commits-table-stops-all-writers.md) | fixed |
|  | [A statement stored the label that its string had meant before a rename](postgres-renamed-enum-label-is-stored-wrongly.md) | fixed |
|  | [A stalled client that had changed `application_name` kept its rows after a restart of the daemon](postgres-renamed-session-keeps-its-locks.md) | fixed |
|  | [`SET SESSION AUTHORIZATION DEFAULT` kept the role](postgres-reset-authorization-keeps-the-role.md) | fixed |
|  | [Open connections went on serving a database that the service had refused](postgres-restored-in-place-is-still-served.md) | fixed |
|  | [A single table that was restored from an older dump was served](postgres-restored-table-goes-unnoticed.md) | fixed |
|  | [`SET search_path TO "default"` reset the path](postgres-schema-named-default-is-ignored.md) | fixed |
|  | [What a request wrote after its first `COMMIT` committed by itself, and stayed when the owner aborted](postgres-second-commit-stands-alone.md) | fixed |
|  | [A committed `nextval` was given again after a crash of PostgreSQL](postgres-sequence-repeats-a-committed-number.md) | fixed |
|  | [One transaction's role, tenant, seed or advisory lock reached the next on its connection](postgres-session-state-reaches-other-clients.md) | fixed |
|  | [A `SET` or `RESET` was dropped after a function had changed that setting, and the next call inherited the function's](postgres-set-after-a-function-is-ignored.md) | fixed |
|  | [A function with a `BEGIN ATOMIC` body made every scan lock its tables](postgres-sql-function-locks-unread-tables.md) | fixed |
|  | [`NOWAIT` and the timeouts did not end a wait for an absent key, a connection or an earlier outcome](postgres-timeouts-miss-the-adapters-waits.md) | fixed |
|  | [A crash emptied an unlogged table, and so undid half of a commit](postgres-unlogged-table-loses-a-commit.md) | fixed |
|  | [An upsert that gave a row a key which it had found absent could never commit](postgres-upsert-is-blamed-on-an-outsider.md) | fixed |
|  | [Some sound statements failed through the proxy, and a text with a late syntax error committed its start](postgres-valid-statements-fail.md) | fixed |
|  | [With unlocked reads, a client that asked for `SERIALIZABLE` got `READ COMMITTED`](postgres-weaker-level-than-asked-for.md) | fixed |
|  | [A power loss at NATS loses events that the relay has deleted](power-loss-at-nats-loses-events.md) | fixed |
|  | [A Python client that raises for a 4xx makes `transact` retry](raising-client-turns-409-into-failure.md) | fixed |
|  | [`fleet readdress` took names that the hosts could not look up](readdress-cuts-hosts-off-later.md) | fixed |
|  | [A reboot started a superseded copy of a host again](reboot-starts-a-superseded-copy.md) | fixed |
|  | [A server that recovers as the Python manual says revives aborted work](recovery-by-the-manual-revives-aborts.md) | fixed |
|  | [A server with its own state commits what it did before it rejected a call](rejected-call-commits-its-record.md) | fixed |
|  | [A transaction commits although a call was rejected and nobody saw that](rejection-of-an-unawaited-task-commits-half.md) | fixed |
|  | [The relay gives NATS only 10 s](relay-ignores-its-timeout.md) | fixed |
|  | [The relay cannot delete the events that have filled a store](relay-is-stuck-on-a-full-store.md) | fixed |
|  | [The relay exits if NATS is down when it starts](relay-quits-if-nats-starts-later.md) | fixed |
|  | [`reload` stopped at the first host that was down](reload-stops-at-a-dead-host.md) | fixed |
|  | [A removal let the outcome of prepared work be forgotten](removal-forgets-a-commit-that-is-still-prepared.md) | fixed |
|  | [`fleet remove` stalled a log if a guardian died while it waited](removal-goes-on-after-a-guardian-dies.md) | fixed |
|  | [`fleet remove` did not warn of the data of servers that were down](removal-warns-only-of-running-services.md) | fixed |
|  | [A repaired machine joined the failure domain of the host that had left it](repaired-machine-cannot-guard.md) | fixed |
|  | [`tx.request` keeps only the last value of a repeated header](repeated-header-loses-its-values.md) | fixed |
|  | [`fleet replace` failed if the operator's files could not be linked](replace-needs-hard-links.md) | fixed |
|  | [`fleet replace` put two replicas of a log on one machine](replace-puts-two-replicas-on-one-machine.md) | fixed |
|  | [`fleet replace` brought back a right that all hosts had revoked](replace-revives-a-revoked-right.md) | fixed |
|  | [A repeated `fleet replace --address` kept the first `metrics` address](replace-twice-keeps-the-first-address.md) | fixed |
|  | [A replacement kept the dead machine's IP address in its config](replacement-keeps-the-dead-machines-ip.md) | fixed |
|  | [`rescue` read a leftover `log/`, and not the log that the config names](rescue-reads-the-wrong-log.md) | fixed |
|  | [A service whose newest copy was lost never opened](rescued-service-never-opens.md) | fixed |
|  | [Python's `resolve` fails on an id that was saved as text](resolve-fails-on-a-saved-id.md) | fixed |
|  | [`restore --service` gave a named service in place of a plain server of that name](restore-picks-the-wrong-namesake.md) | fixed |
|  | [A crash of PostgreSQL could lose the restore point of a finished backup](restore-point-lost-in-a-crash.md) | fixed |
|  | [`restore` refused names that do not resolve yet](restore-refuses-names-that-init-takes.md) | fixed |
|  | [Hosts that were restored onto one machine shared a metrics port](restored-hosts-fight-over-the-metrics-port.md) | fixed |
|  | [Restored stores waited for a host that had been removed](restored-stores-wait-for-a-removed-host.md) | fixed |
|  | [`retire` on a new standby deleted the service's data](retire-on-a-standby.md) | fixed |
|  | [A rotation closed every host whose disk was full](rotation-closes-a-host-with-a-full-disk.md) | fixed |
|  | [A burst of scans and writes freezes a store, and their cycles end as timeouts](scans-freeze-a-store.md) | fixed |
|  | [JetStream drops a second cluster's events as repeats](second-clusters-events-are-dropped.md) | fixed |
|  | [Behind a second `Join`, a request seems to have no transaction](second-door-never-joins.md) | fixed |
|  | [A second restore called the first one's transactions committed](second-restore-repeats-transaction-ids.md) | fixed |
|  | [A server with a wrong socket runs on in silence](server-hides-a-wrong-socket.md) | fixed |
|  | [A comment in a shell script hides the line after U+2028](shell-comment-hides-a-line.md) | fixed |
|  | [The shell commits the rest of a pasted transaction after its first call has failed](shell-commits-the-rest-after-an-abort.md) | fixed |
|  | [`shell --host` denies the host whose socket it was given](shell-denies-its-own-host.md) | fixed |
|  | [`fleet show` and `status` passed a host that an unfinished removal had closed](show-says-all-is-well-of-a-closed-host.md) | fixed |
|  | [A second operator's `fleet show` undid a restore](show-undoes-a-restore.md) | fixed |
|  | [Many small calls for a large value exhaust a server's memory](small-calls-exhaust-a-stores-memory.md) | fixed |
|  | [A standby whose log had no majority stopped a running server](stalled-standby-stops-a-running-server.md) | fixed |
|  | [A standby without room for the service was called ready](standby-without-room-is-called-ready.md) | fixed |
|  | [A service's list could not be changed after a restore](standbys-cannot-change-after-a-restore.md) | fixed |
|  | [Standbys took over out of their order](standbys-take-over-out-of-order.md) | fixed |
|  | [`status` exited with 0 although all disks were full](status-passes-a-full-disk.md) | fixed |
|  | [A stolen authority's key stayed good while any host was down](stolen-authority-stays-trusted.md) | fixed |
|  | [A stopped service pinned every host that had ever been on its list](stopped-service-blocks-a-removal.md) | fixed |
|  | [A server never catches up after a burst](store-never-recovers-from-a-burst.md) | fixed |
|  | [A standby that could not import kept a sound one from taking over](stuck-standby-blocks-a-sound-one.md) | fixed |
|  | [A large temporary file is refused as a streamed body](temporary-file-is-refused.md) | fixed |
|  | [A Python handler's thread overwrites a later commit after its own transaction has aborted](thread-writes-after-its-abort.md) | fixed |
|  | [A delivery that has timed out lands after later events](timed-out-delivery-lands-after-later-events.md) | fixed |
|  | [`fleet show` said "All is well" of a growth that had stopped halfway](timed-out-grow-does-not-go-on.md) | fixed |
|  | [No critical alert fired when all hosts of a group were down](total-outage-raises-no-critical-alert.md) | fixed |
|  | [Work under `transact` checkpoints, and is then called aborted or runs again](transact-aborts-after-committing-a-part.md) | fixed |
|  | [A `transactional` endpoint demands a parameter `tx`](transactional-endpoint-asks-for-tx.md) | fixed |
|  | [The loser of a race for a service name never opened again](two-adds-of-one-name-lock-a-server-out.md) | fixed |
|  | [Two services got the same server of a standby](two-adds-share-a-standby.md) | fixed |
|  | [Two `rotate --authority` at once lost the cluster's key](two-new-authorities-lock-the-operator-out.md) | fixed |
|  | [Two relays on one topic each get only some of its events](two-relays-share-a-topic.md) | fixed |
|  | [Two removals at once took both hosts of a service](two-removals-at-once.md) | fixed |
|  | [Two removals at once left a removed host on a service's list](two-removals-strand-a-third-host.md) | fixed |
|  | [Two hosts that had never run blocked each other's removal](unstarted-hosts-block-each-others-removal.md) | fixed |
|  | [A key that another user has used returns that user's result, and the work is not done](users-share-idempotency-keys.md) | fixed |
|  | [A deferred trigger now runs before a transaction's later calls if they have any other setting, so a broken rule commits](deferred-trigger-runs-before-later-calls.md) | fixed |
|  | [A Java program that goes back to the earlier jar and is upgraded again is refused its sound database](jar-rollback-makes-the-pool-refuse.md) | fixed |
|  | [A Java transaction sees half of a commit, and commits, if that commit changed only a large object in PostgreSQL](large-object-write-takes-no-turn.md) | fixed |
|  | [`lastval()` still stores the wrong number through the proxy if a function drew the right one](lastval-after-a-function-is-wrong.md) | fixed |
|  | [A psycopg client that leaves a nested block with `raise Rollback` loses its whole transaction through the proxy, and gets no error](nested-rollback-still-loses-the-commit.md) | fixed |
|  | [After an upgrade, a Java transaction on PostgreSQL reads past a branch that the earlier jar left prepared, and sees half of a commit](old-jars-branch-is-missed-by-a-read.md) | fixed |
|  | [After one joined request aborts, the proxy refuses unrelated writes on that pooled connection until `--timeout` has passed or it joins again](one-abort-stops-plain-writes-for-a-minute.md) | fixed |
|  | [Parallel calls of one transaction still lose an update in PostgreSQL if they read the row with `RETURNING`](parallel-calls-lose-an-update-after-returning.md) | fixed |
|  | [The Java pool drops the user variables that a MariaDB URL sets, so later transactions commit wrong values](pool-forgets-the-urls-variable.md) | fixed |
|  | [On PostgreSQL 15, a `READ ONLY` block through the proxy now deletes a large object and commits](read-only-block-deletes-a-large-object.md) | fixed |
|  | [A joined request that commits twice still keeps its second write after the abort, if the pool gives it another connection](second-commit-on-another-connection-stays.md) | fixed |
|  | [One call's `SET CONSTRAINTS ALL IMMEDIATE` outlives its `COMMIT`, and fails another client's sound call](set-constraints-reaches-later-calls.md) | fixed |
|  | [A table that is renamed aside and restored from an older dump is served, although it lacks confirmed commits](table-restored-beside-its-original-is-served.md) | fixed |
|  | [A mistake in a host's config lets a second daemon take its socket, so committed data reads as absent](typo-hands-the-socket-to-a-second-daemon.md) | fixed |
|  | [One unused function that calls `set_config` makes the proxy veto parallel calls that only read](unused-function-vetoes-parallel-calls.md) | fixed |
|  | [`REFRESH MATERIALIZED VIEW CONCURRENTLY` passes a reader's lock, so one transaction reads two values of a row and commits](concurrent-refresh-passes-a-reader.md) | fixed |
|  | [If `pg_restore --jobs` is interrupted, the service takes the half-loaded database for whole, and serves empty tables](interrupted-parallel-restore-is-served.md) | fixed |
|  | [`amalgam abort` could not stop a job that made checkpoints](abort-misses-a-job-that-checkpoints.md) | fixed |
|  | [An added host that loses its disk before it has first opened needs the last resort](added-host-has-one-copy.md) | fixed |
|  | [A client that made checkpoints could hold a lock for ever](checkpoints-outlast-the-time-limit.md) | fixed |
|  | [A handler that aborted with the reason `deadlock` vetoed the work, which was then not retried](claimed-deadlock-becomes-a-veto.md) | fixed |
|  | [A handler's `confirm` succeeded although it had read what a forgotten call wrote](confirm-missed-a-forgotten-write.md) | fixed |
|  | [Hosts that are restored from copies of different times can serve half of a transaction](copies-of-different-times-serve-halves.md) | fixed |
|  | [A host that kept crashing could stop cleaning its log for good](crash-loop-stopped-cleaning.md) | fixed |
|  | [A stalled removal that another command has declared dropped still takes effect, and a named service vanishes with its data](dropped-removal-still-takes-effect.md) | fixed |
|  | [A disk is old unnoticed if its last writes before a crash read as zeros, and their mirror cannot be read](erased-force-beside-an-unreadable-mirror.md) | fixed |
|  | [After an error from `accept`, waiting connections were not served until another came](failed-accept-left-connections-waiting.md) | fixed |
|  | [A user directory that failed took its users' rights away](failed-lookup-revoked-rights.md) | fixed |
|  | [An operator's mistaken word that machines are off, or that no disk was restored, can lose commits](false-word-loses-commits.md) | **open** |
|  | [A force can wait for its host's one slow disk although the other three replicas are quick](force-waits-for-one-slow-disk.md) | **open** |
|  | [A handler on a host that has not heard of its service's failover can read old values](former-host-shows-a-handler-old-values.md) | fixed |
|  | [A daemon that waited for room on its disk held up its machine's boot](full-disk-held-up-the-boot.md) | fixed |
|  | [A host that is only slow, on a full network or short of CPU, counts as down, and its work aborts as `failure`](full-network-makes-a-host-count-as-down.md) | **open** |
|  | [A handler on a rolled-back machine or an old copy of a host, or one that is called from there, can see half of a transaction](handler-on-a-stale-machine-sees-a-mix.md) | **open** |
|  | [After a rollback, a checkpoint's locks could go to a transaction that had already voted](heir-voted-before-it-had-the-locks.md) | fixed |
|  | [A service whose process hangs does not fail over](hung-service-does-not-fail-over.md) | fixed |
|  | [Large replies on a slow link aborted as `failure`, with no fault](large-replies-fail-on-a-slow-link.md) | fixed |
|  | [A transaction that never asked to commit keeps its locks on other hosts while its birth host's group has no majority](locks-outlast-their-birth-group.md) | **open** |
|  | [If most hosts of a group set damaged logs aside at once, the group waits until files are mended by hand](logs-set-aside-together-wait.md) | fixed |
|  | [An owner that has lost a lock can see a later commit and miss an earlier one, before it aborts](lost-lock-hides-an-earlier-commit.md) | **open** |
|  | [A record that is damaged on every replica makes their logs grow without end](lost-record-lets-logs-grow.md) | **open** |
|  | [The manual's examples of `restore` and `rescue` failed for a cluster with six replicas](manuals-restore-fails-with-six-replicas.md) | fixed |
|  | [Hosts that are restored from old copies serve without some commits, if no host in reach has seen those](old-copies-without-a-witness.md) | **open** |
|  | [After guardians have moved, restored disks can lose a commit although no group has more than two of them](old-disks-undo-a-move.md) | **open** |
|  | [After a power loss, one group without a majority keeps the stores of all busy hosts closed](one-dead-group-closes-all-stores.md) | **open** |
|  | [On Kubernetes a drained host blocked all evictions, and a rolling update did not wait for guardians](pods-are-probed-for-the-wrong-thing.md) | fixed |
|  | [A transaction that reads PostgreSQL's catalog or a sequence can see both sides of another's commit](postgres-catalog-is-not-locked.md) | fixed |
|  | [SQL that computes the name of `dblink` or `max_parallel_workers` reads without a lock](postgres-computed-dblink-reads-unlocked.md) | fixed |
|  | [A deadlock through a session that bypasses the PostgreSQL adapter lasts until a deadline](postgres-cycle-through-an-outsider.md) | fixed |
|  | [A deferred constraint of PostgreSQL that waits for 3 s aborts as `timeout`, long before its deadline](postgres-deferred-wait-times-out.md) | **open** |
|  | [If a service behind the PostgreSQL proxy sends no digest, a rollback of its machine can leave its caller with the response of a run that did not commit](postgres-digest-is-optional.md) | fixed |
|  | [One transaction in doubt holds up every unlocked statement of its PostgreSQL service](postgres-doubt-holds-up-unlocked-reads.md) | fixed |
|  | [What a function set for the session ended with its transaction](postgres-functions-setting-does-not-last.md) | fixed |
|  | [A PostgreSQL table that is emptied and filled from an older dump is served without its later commits](postgres-refilled-table-goes-unnoticed.md) | **open** |
|  | [Through the PostgreSQL proxy, a request's write on a connection that has never joined commits by itself](postgres-second-commit-on-a-new-connection.md) | fixed |
|  | [The commands called a reader aborted whose owner had been told that it committed](reader-is-committed-then-aborted.md) | fixed |
|  | [`fleet replace` misses an edit that only the dead host's config had, if no `fleet` command has run since](replace-misses-a-late-edit.md) | fixed |
|  | [With six replicas, a second use of an added host's first disk beside two lost disks could lose commits](reused-founder-hides-lost-disks-of-six.md) | fixed |
|  | [A reader whose machine is rolled back can hear `committed`, and then `failure` for the same transaction](reverted-reader-hears-two-answers.md) | fixed |
|  | [After a VM rollback, `outcome` can call a transaction committed that only shares the id of one that was](rollback-repeats-an-id.md) | **open** |
|  | [A second call to a volatile store fails if that store's host is cut off from the birth host](second-volatile-call-needs-the-birth-host.md) | fixed |
|  | [A slow service or an uneven network held back all owners of a host](slow-service-holds-back-all-owners.md) | fixed |
|  | [If busy hosts get SIGTERM more than a second apart, a store may stay closed until another group is back](slow-shutdown-leaves-a-store-closed.md) | **open** |
|  | [After a power loss, five of six replicas wait for the operator if two of them have empty disks](two-empty-disks-of-six-wait.md) | **open** |
|  | [Two users together can take all of a host's transactions](two-users-fill-a-host.md) | fixed |
|  | [Four hosts that reboot stay closed if two hosts were added and have not started yet](unstarted-hosts-keep-the-cluster-closed.md) | fixed |
|  | [A `fleet show --wait` that is waiting while the hosts are restored removes a host again](waiting-show-undoes-a-restore.md) | fixed |
|  | [A store now vetoes parallel calls that read a key and then `add` or `append` to it, although they lose no update](add-after-a-read-is-vetoed.md) | fixed |
|  | [Python's blocking `carry` returns only when its `send` does, even after the deadline](blocking-carry-outlasts-its-deadline.md) | **open** |
|  | [An HTTP service without the middleware, or behind a proxy that drops the token, keeps its work although the caller is vetoed](callee-without-middleware-keeps-its-work.md) | **open** |
|  | [In Python, a sound transaction is vetoed for the error of another, unrelated transaction under the same `asyncio.gather`](failed-sibling-vetoes-a-transaction.md) | fixed |
|  | [The gateway still commits without an unawaited call that was rejected, if the rejection comes before the request to commit](gateway-commits-past-an-uncounted-rejection.md) | fixed |
|  | [The gateway aborts a transaction as `failure` for equal calls that are made one after the other, if other calls run beside them](gateway-takes-sequential-calls-for-a-repeat.md) | fixed |
|  | [After a relay's process group gets SIGHUP, its delivery now keeps running, and lands after later events](hung-up-relay-leaves-its-delivery-running.md) | fixed |
|  | [A Python transaction still commits without a rejected call of an unawaited task, if that task uses `wait_for`, a `TaskGroup` or `as_completed`](nested-task-hides-a-rejection.md) | fixed |
|  | [During a rolling upgrade, an owner of the earlier release gets another result than the first for an idempotent request, or is told that it was rejected](older-owner-misreads-a-saved-result.md) | fixed |
|  | [Parallel calls of one transaction can each read a key that the other then writes, and both commit](parallel-calls-skew-two-keys.md) | fixed |
|  | [With `carry` and no digest, an owner can commit with the response of a run that a VM rollback has undone](plain-carry-misses-a-rollback.md) | fixed |
|  | [The guide's `Meter` never checkpoints under a steady load](sample-never-checkpoints.md) | fixed |
|  | [The manual says that a request may be any bytes, but one prefix is refused](some-requests-cannot-be-sent.md) | fixed |
|  | [A task or `threading.Thread` that a Python handler leaves running can change its server's own state after an abort](task-writes-after-its-abort.md) | fixed |
|  | [`fleet drain` of another host, or `fleet resume`, silently completes an abandoned removal, and puts later commits out of reach](drain-completes-an-abandoned-removal.md) | fixed |
|  | [`fleet rotate` retires the old authority without sparing a host that is down, and so locks that host out](rotate-locks-out-a-host-that-is-down.md) | fixed |
|  | [An unused function that computes a setting's name, as in current_setting('app.' || key), vetoes every transaction of two calls that leaves a deferred trigger](computed-setting-name-vetoes-commits.md) | fixed |
|  | [In a transaction of two calls, a deferred trigger sees an empty string for a setting that nobody has ever set, and stores a wrong value](deferred-trigger-sees-an-unset-setting-as-empty.md) | fixed |
|  | [A Java pool's cycle is not broken if one member waits while PostgreSQL describes its statement, as it does whenever Spring's JdbcTemplate gets a null argument](described-statement-hides-a-cycle.md) | fixed |
|  | [A setting that a function makes for one transaction lasts for the proxy's whole session if that function also has a RESET of it, so the next transaction sees another tenant's rows](functions-local-setting-outlives-its-commit.md) | fixed |
|  | [A function that inserts a row and uses that row's own currval is vetoed, if its transaction has drawn from that sequence before](functions-own-currval-is-vetoed.md) | fixed |
|  | [After a function's RESET, a client of the proxy loses that setting of its connection string for the rest of its session, so later writes go to another schema](functions-reset-drops-a-logins-setting.md) | fixed |
|  | [SET TRANSACTION as a Java transaction's first statement fails on PostgreSQL if it has a query timeout, or says DEFERRABLE](set-transaction-fails-as-a-first-statement.md) | fixed |
|  | [A host whose clock is behind has its transactions pass others for a while, and be spared in deadlocks](wrong-clock-passes-others-at-first.md) | **open** |
|  | [A change to the fleet that has reached only silent hosts can take effect after a later one that conflicts with it](change-on-a-silent-host-returns.md) | fixed |
|  | [A dropped removal still takes effect through one host that was cut off, and a named service vanishes with its data](cut-off-host-lets-a-dropped-removal-in.md) | fixed |
|  | [An old authority's key stays good while a host is down, if daemons of 0.2.0 run or that host's certificate is unknown](old-authority-outlasts-an-upgrade.md) | **open** |
|  | [`rescue` calls a log whole if all its disks are from before their group changed members](rescue-trusts-disks-of-former-members.md) | fixed |
|  | [Another cluster's segments of format 4 can pass for a host's own](segments-of-format-4-name-no-cluster.md) | fixed |
|  | [A `service add` that stalls for 30 s puts a standby's own commits out of reach, and its callers read another server's data](stalled-add-hides-a-standbys-commits.md) | fixed |
|  | [An uneven network holds owners back](uneven-network-holds-back-owners.md) | fixed |
|  | [An interrupted `fleet readdress` cannot be repeated, so a renumbered cluster stays closed](interrupted-readdress-cannot-be-repeated.md) | fixed |
|  | [`amalgam outcome` now refuses to tell a client of an abort, unless that user is also an inspector](outcome-refuses-a-plain-client.md) | fixed |
|  | [If a service was down at a cut and its database has since failed over, a restore drill commits in that live database, and the live service can no longer start](drill-takes-a-promoted-live-database.md) | fixed |
|  | [The proxy silently drops a function's setting for the session if that function also has a RESET of it, so the next transaction sees the former tenant's rows](functions-session-setting-is-dropped.md) | fixed |
|  | [With unlocked reads, parallel calls of one transaction lose an update in PostgreSQL if a function makes the write](parallel-calls-lose-an-unlocked-functions-update.md) | fixed |
|  | [While only a host that has missed a change answers, `fleet show` gives each group's first roster as its present one, with hosts that have been removed](show-gives-first-rosters-as-current.md) | fixed |
|  | [A function's local setting lasts for the proxy's session if a later statement calls another function with a SET of it that never runs, so the next transaction sees another tenant's rows](unrun-set-makes-a-local-setting-last.md) | fixed |
|  | [A function with a variable named inserted_id gets the currval of an undone statement, and commits a row with the wrong parent](variable-name-hides-a-wrong-currval.md) | fixed |
|  | [A plain read after `get_for_update` turns the store's check off, so parallel calls both append on an outdated value and commit](second-read-hides-a-read-for-update.md) | fixed |
|  | [A Java pool accepts a database that is up to two seconds of commits ahead of its restored cluster, so those commits are half there](java-cluster-restored-just-behind-its-database.md) | fixed |
|  | [A Java transaction can see half of a commit through a full-text search in a MariaDB view or routine whose text its pool has not read](java-hidden-fulltext-search-sees-a-mix.md) | fixed |
|  | [In a Java pool for PostgreSQL, SET TRANSACTION cannot change the level after another SET, or import a snapshot](java-set-transaction-fails-after-another-set.md) | fixed |
|  | [The Java test of dropped votes fails on a loaded machine](java-vote-test-ran-out-of-time.md) | fixed |
|  | [A Java cycle lasts until a deadline if a member waits inside a Blob, a Clob or an unwrapped connection](java-wait-in-a-large-object-is-not-seen.md) | fixed |
|  | [`Carry` holds a streamed response of any size in memory](carry-reads-without-a-limit.md) | fixed |
|  | [A paste that starts with a mistyped `begin` runs each call alone](mistyped-begin-commits-half-a-paste.md) | fixed |
|  | [A PostgreSQL function that inserts into one table and then reads another's currval can get the number of an undone statement, and commit it](other-insert-hides-a-wrong-currval.md) | fixed |
|  | [Parallel calls of one transaction can lose an update in PostgreSQL if one reads only another column of the row again, or if they write by TRUNCATE or to a large object](parallel-calls-lose-an-unnoticed-update.md) | fixed |
|  | [A relay whose NATS user may not ask about its stream stalls after 150 s](relay-stalls-without-stream-rights.md) | fixed |
|  | [The PostgreSQL proxy drops a function's setting for the session if that code could also make it locally, so the next transaction runs under the former value](setting-of-unknown-scope-is-dropped.md) | fixed |
|  | [A call that asks for a key's size between its read and its `put` can overwrite a parallel call's update](size-hides-an-outdated-read.md) | fixed |
|  | [A statement's error through the PostgreSQL proxy could reach its owner as `failure`](response-overtakes-its-veto.md) | fixed |
|  | [After `fleet accept-loss`, `amalgam outcome` calls an acknowledged commit aborted while another host still has its half](accepted-loss-calls-a-commit-aborted.md) | fixed |
|  | [If the guardians of an added host lose their disks while it is down, `backup` exits with 0 and takes a cut without that host's data](backup-takes-a-stalled-log-for-an-unborn-one.md) | fixed |
|  | [A cut of the previous release cannot be restored if one config has a limit of 0, although `backup verify` calls it intact](earlier-cut-with-a-zero-limit-cannot-be-restored.md) | fixed |
|  | [A Python HTTP endpoint's work in `asyncio.to_thread` outlives its abort, and overwrites a later commit](endpoints-thread-writes-after-its-abort.md) | fixed |
|  | [After `rotate --authority` has spared a host that was down, each host that goes back to the previous release shuts that host out](going-back-shuts-out-a-spared-host.md) | fixed |
|  | [An idle host that is cut off from all its peers stays ready, and `service move`, `service list` and `fleet reopen` say that all is well](idle-cut-off-host-passes-for-ready.md) | fixed |
|  | [A Java transaction at the default level sees half of a commit, and commits, if its PostgreSQL database is also behind the proxy](java-pool-beside-the-proxy-sees-a-mix.md) | fixed |
|  | [After a promotion, a Java pool goes back to the former PostgreSQL primary when that restarts, and confirms a commit there](java-pool-returns-to-a-former-primary.md) | fixed |
|  | [A Java transaction commits a write to an unlogged PostgreSQL table, and a crash then erases that half unnoticed](java-unlogged-table-loses-a-commit.md) | fixed |
|  | [A Java pool votes although its PREPARE has reached no synchronous standby, so a failover loses the confirmed commit](java-vote-that-no-standby-has.md) | fixed |
|  | [Parallel calls of one transaction lose an update in PostgreSQL if a trigger makes it in another row of its own table](parallel-triggers-update-is-lost.md) | fixed |
|  | [Parallel calls of one transaction lose an update in PostgreSQL if one upserts the row by a unique date](parallel-upsert-by-a-date-loses-an-update.md) | fixed |
|  | [If a Python HTTP client raises for its status, a cache's 404 passes for the handler's answer, and the transaction commits](raising-client-passes-a-foreign-404.md) | fixed |
|  | [A named service that was removed with its only host comes back by itself, and answers from a former host's outdated copy](removed-service-returns-with-old-data.md) | fixed |
|  | [After a restore or the last resort, the shell's `outcome` and `amalgam abort` still call an acknowledged commit aborted](shell-and-abort-call-a-lost-commit-aborted.md) | fixed |
|  | [With requests and `stream=True`, `tx.request` garbles a chunked response, so the owner reads an empty body or gets an error](streamed-chunked-response-is-misread.md) | fixed |
|  | [If middleware outside `Join` cancels a request, its `def` endpoint outlives the abort, and overwrites a later commit](cancelled-def-endpoint-writes-after-its-abort.md) | fixed |
|  | [Events that were published under one exclusive lock are delivered out of order if that lock is in another host's store](events-under-another-stores-lock-are-swapped.md) | fixed |
|  | [After a daemon's crash in a Python checkpoint, the next step has the committed step's id, so `resolve` calls work committed that never ran](heir-keeps-a-committed-id.md) | fixed |
|  | [Recovery can lose the commit of a MariaDB connection that a Java program has enlisted itself](java-enlisted-commit-lost-as-its-session-closes.md) | fixed |
|  | [A Java pool serves a database while its dump is still being loaded, so transactions miss confirmed commits, and commit](java-half-loaded-dump-is-served.md) | fixed |
|  | [A Java transaction that turns `synchronous_commit` off votes before its standby has the branch, so a failover leaves half of it](java-local-synchronous-commit-skips-the-standby.md) | fixed |
|  | [A Java pool for a database other than MariaDB, MySQL and PostgreSQL does not notice a lost commit](java-other-database-loses-a-commit-unnoticed.md) | fixed |
|  | [The Node client's `transact` runs its work again after that work has committed, so it takes effect twice](node-transact-repeats-a-commit.md) | fixed |
|  | [A store's call that appends to a key between its read and its `put` can overwrite a parallel call's update](own-append-hides-an-outdated-read.md) | fixed |
|  | [A relay that was paused delivers the rest of its old batch after its successor has delivered later events](paused-relay-delivers-beside-its-successor.md) | fixed |
|  | [A store that is full of idempotent results stays full for ever if it restarts more often than its keys last](restarts-keep-expired-keys-for-ever.md) | fixed |
|  | [Parallel requests to a Rust PostgreSQL service lose an update if a handler calls `Sql::from` on its visit twice](second-sql-of-a-visit-loses-an-update.md) | fixed |
|  | [A standby whose `log_mib` is below its service's size passes for ready and takes over, and every write then closes the store's connection](standby-takes-a-service-beyond-its-log-limit.md) | fixed |
|  | [The PostgreSQL proxy ends a driver's cursor with the count of all its rows, so postgres.js yields an extra, empty batch](suspended-portal-reports-a-wrong-count.md) | fixed |
|  | [A log of five replicas that has lost its host and one guardian can be neither reopened nor refounded](reopen-refuses-three-of-five.md) | fixed |
|  | [A Java cycle through a suspended transaction lasts until a deadline](java-cycle-through-a-suspended-transaction.md) | fixed |
|  | [A Java program that dies or stands still keeps its PostgreSQL database from all other programs](java-dead-program-keeps-the-turn.md) | fixed |
|  | [MariaDB's driver 3 can replay a Java branch on a new connection, and so hide that it has lost its locks](java-driver-replays-a-branch.md) | fixed |
|  | [A Java pool refuses a promoted synchronous standby that has every commit, and advises accepting a loss](java-pool-refuses-a-sound-standby.md) | fixed |
|  | [After a planned switchover, a Java pool keeps watching the former primary, and its transactions abort without end](java-pool-watches-the-former-primary.md) | fixed |
|  | [After a planned switchover of MariaDB, a Java pool's read goes to the former primary, and misses an acknowledged commit](java-read-stays-on-a-demoted-primary.md) | fixed |
|  | [A Java transaction commits although a call that was still under way is rejected](java-rejection-during-a-commit-is-lost.md) | fixed |
|  | [A Java transaction that needs a server's lock from the one that it has suspended waits until a deadline, unless Spring suspended that and the program has an XA resource](java-suspension-is-not-reported.md) | fixed |
|  | [A Java transaction waits for its own turn in PostgreSQL, or shares that of one which another thread has resumed](java-turn-is-shared-wrongly.md) | fixed |
|  | [After a relay is killed, its slow delivery runs on, and lands after later events](killed-relays-delivery-lands-after-later-events.md) | fixed |
|  | [A call overwrites a parallel call's insert in PostgreSQL if the row's key is a date](parallel-insert-by-a-date-is-overwritten.md) | fixed |
|  | [A call that reads by a cursor in PostgreSQL overwrites a parallel call's update from before its first fetch](parallel-update-before-a-fetch-is-lost.md) | fixed |
|  | [If a Python HTTP client raises for a handler's 304, the transaction aborts as `failure` with no fault, and is retried](raised-304-becomes-a-failure.md) | fixed |
|  | [If a running host cannot store a change to the fleet, `backup` calls it down, takes an outdated config and exits with 0](backup-calls-a-refusing-host-down.md) | fixed |
|  | [`restore --machines a,b,c,d` refuses a cluster whose last hosts are at the edge, although they would fit](edge-hosts-break-the-manuals-restore.md) | fixed |
|  | [After a power loss, a Java program cannot start while its own branch is prepared in PostgreSQL, so that branch keeps its locks for ever](java-pool-cannot-start-beside-its-prepared-branch.md) | fixed |
|  | [After the last resort has lost a commit, no backup can be taken while that log's host is dead](last-resort-stops-all-backups.md) | fixed |
|  | [After a later `fleet reopen`, `amalgam outcome` again calls a commit aborted that the last resort has lost](reopening-makes-a-lost-commit-aborted.md) | fixed |
|  | [After a group is restored whole, a transaction of its lost run can stay undecided](far-id-stayed-undecided.md) | fixed |
|  | [While most hosts are down, `backup` believes a removal that a restore has undone, and its cut restores without that host](backup-believes-an-undone-removal.md) | fixed |
|  | [`service move --accept-data-loss` left its consent in the map although nothing was lost](consent-outlives-a-move.md) | fixed |
|  | [`restore --service` refused the service of a host that had died before an upgrade from a log format before 8](excused-hosts-service-cannot-be-restored.md) | fixed |
|  | [A Python client that follows a handler's redirect makes `transact` retry until its patience ends](followed-redirect-is-retried.md) | fixed |
|  | [In Python frameworks other than Starlette, middleware inside `Join` that ends a body after an error commits half of a handler's work](inner-middleware-commits-half-an-endpoint.md) | fixed |
|  | [`amalgam-install-host` and `amalgam-container install` exit with 0 but leave a host that cannot start, if its config is valid but spelled another way](install-scripts-break-configs-that-a-daemon-takes.md) | fixed |
|  | [After a restore, a rescue or the last resort, the SDKs call a lost commit aborted](sdks-call-a-lost-commit-aborted.md) | fixed |
|  | [While an added host has not started, one dead host stops all backups](unstarted-host-and-a-dead-one-stop-backups.md) | fixed |
|  | [The PostgreSQL proxy refused `ROLLBACK TO`, so no nested block of a driver or an ORM could outlive an error](postgres-rollback-to-is-refused.md) | fixed |
|  | [Through the PostgreSQL proxy, a session setting that dynamic SQL makes ends with its transaction if no statement or code spells its name](postgres-setting-that-nothing-spells.md) | **open** |
|  | [A deadlock through a PostgreSQL row's second sharer can be missed if no key names the row, and its writer shares it too or that sharer waits in the same database](postgres-sharer-of-an-unknown-row.md) | **open** |
|  | [A PostgreSQL table was served half loaded while a data-only script filled it, or after the load of a table without keys was interrupted](postgres-table-is-served-before-its-rows.md) | fixed |
|  | [Without `amalgam.unjoined_writes = refused`, a request that goes on after its abort can commit a write through the PostgreSQL proxy: after 10 s, or on a new connection without a pool](postgres-write-long-after-an-abort.md) | fixed |
|  | [A Java read outside a transaction misses a commit if PostgreSQL's driver does not list other roles' prepared branches](java-driver-hides-other-roles-branches.md) | fixed |
|  | [A Java pool serves a database whose receipts are whole although another table is not, as after a restore of one table, or while a dump's load stalls in MariaDB](java-restored-table-is-served.md) | **open** |
|  | [A Java transaction that then aborts can see half of a commit, through a full-text search that its pool had no cause to expect](java-unforeseen-search-is-caught-late.md) | fixed |
|  | [A FastAPI background task keeps its aborted transaction's locks for as long as it runs](background-task-holds-an-aborts-locks.md) | fixed |
|  | [After a reboot, nested calls fail for as long as the link between their birth host and their last host is cut](cut-link-after-a-reboot-fails-nested-calls.md) | fixed |
|  | [In a half upgraded fleet, a store's call back to itself through a host of 0.2.0 waits a second, and is vetoed](nested-call-through-an-old-host-is-vetoed.md) | fixed |
|  | [Work that a Python handler gives to `ThreadPoolExecutor.map` outlives its abort, and overwrites a later commit](pool-map-writes-after-its-abort.md) | fixed |
|  | [Through the PostgreSQL proxy, a cursor `WITH HOLD` ended with its transaction, so Django's `iterator()` failed](postgres-held-cursor-is-lost.md) | fixed |
|  | [A rescue forgot that its cluster had been restored from a backup](rescue-forgets-a-restore.md) | fixed |
|  | [One transaction's timeout cancels a shielded task that a Python server's handlers share](abort-cancels-another-transactions-task.md) | fixed |
|  | [A Python server keeps an aborted transaction's locks for ever if its handler has started a lasting thread](abort-waits-for-ever-for-a-helper-thread.md) | fixed |
|  | [While a fleet is half upgraded, a call that comes back to its own server is taken for a parallel one, and vetoed](callback-through-an-old-host-is-vetoed.md) | fixed |
|  | [In a PostgreSQL database with some hundreds of triggers, each statement that is unlocked or not keyed takes over a second, so ordinary transactions time out](each-scan-takes-a-second-in-a-large-schema.md) | fixed |
|  | [A standby whose process hangs takes the service over, and keeps it from a sound standby](hung-standby-keeps-a-service-from-a-sound-one.md) | fixed |
|  | [After one aborted join, the PostgreSQL proxy refuses for 10 s all writes of that program's connections that have never joined](one-abort-refuses-a-programs-other-writes.md) | **open** |
|  | [Two parallel calls of one transaction lose an update in PostgreSQL if one queries its SQLAlchemy object a second time](orm-requery-hides-a-parallel-update.md) | fixed |
|  | [Two parallel calls of one transaction lose an update if their handler reads a key by one call to a store, and writes it by another](parallel-calls-lose-an-update-one-hop-away.md) | fixed |
|  | [The PostgreSQL proxy refuses a row with the text "Reset password." if its table has a trigger that uses EXECUTE](proxy-takes-a-rows-text-for-a-set.md) | fixed |
|  | [A helper of a Python server that looks shared, such as a queue's worker or a slow daemon thread, can change its state after an abort](shared-helper-writes-after-an-abort.md) | **open** |
|  | [Through the PostgreSQL proxy, a driver's cursor outlives `ROLLBACK TO` its savepoint, and gives rows that were rolled back](cursor-outlives-its-savepoint.md) | fixed |
|  | [The PostgreSQL proxy vetoes a joined request that says `SET LOCAL`, if a function that it calls could have made that setting for the session](local-setting-fails-a-joined-commit.md) | fixed |
|  | [While any migration is open in the PostgreSQL proxy, a new asyncpg connection cannot read an unrelated table that has an enum](migration-blocks-asyncpg-on-other-tables.md) | fixed |
|  | [Parallel calls that each insert an order with its lines through SQLAlchemy, and then update their own order, are vetoed although they share no row](parallel-orders-on-their-own-rows-are-vetoed.md) | fixed |
|  | [Parallel tasks of one transaction can lose an update if each reads by one call and writes by another](parallel-tasks-race-between-their-calls.md) | **open** |
|  | [If `rotate --authority` dies together with its arbiter, the next command leaves the operator locked out of the whole fleet](interrupted-rotation-locks-the-operator-out.md) | fixed |
|  | [A Java pool serves a half-loaded MariaDB dump if that was made with --complete-insert](java-dump-with-column-names-is-served.md) | fixed |
|  | [After a full-text search, a Java pool overwrites FOUND_ROWS() and ROW_COUNT(), and the transaction commits the wrong count](java-search-guard-overwrites-found-rows.md) | fixed |
|  | [A Java program's plain full-text search is vetoed for good if another database on its MariaDB server has a full-text table](java-search-is-vetoed-for-a-strangers-table.md) | fixed |
|  | [A statement through the PostgreSQL proxy could get 0A000, and not 40001, when its transaction aborted elsewhere](postgres-abort-elsewhere-passes-for-a-veto.md) | fixed |
|  | [A veto is reported as `failure` if a confirmation is under way](cancelled-confirmation-hid-a-veto.md) | fixed |
|  | [A slow CREATE TABLE ... AS SELECT in another database of a MariaDB server makes all of a Java pool's transactions time out](java-pool-stalls-behind-another-databases-report.md) | fixed |
|  | [With no fault, a call's reply is held until an unrelated parallel call returns, and the transaction times out if that call waits for the owner](recheck-holds-a-reply-behind-a-slow-call.md) | fixed |
|  | [Parallel calls abort as `failure` while a link that none of them uses is cut](recheck-needs-a-link-that-no-call-uses.md) | fixed |
|  | [Hand-overs that nobody took go on shrinking other users' shares of transactions after they have ended](ended-hand-overs-shrink-others-shares.md) | fixed |
|  | [A Java pool serves a half-loaded data-only dump of PostgreSQL if another role loads it with psql](java-dump-that-another-role-loads-is-served.md) | fixed |
|  | [A Java transaction sees half of a commit if the proxy's role writes its table through a view or a SECURITY DEFINER function](java-pool-misses-the-proxys-indirect-write.md) | fixed |
|  | [After setCatalog, a Java transaction's search through a view sees half of a commit before it aborts](java-search-after-set-catalog-sees-a-mix.md) | fixed |
|  | [An owner that is rolled back to before its first call is told that its new write has committed, and loses it](rolled-back-owner-is-told-of-anothers-commit.md) | fixed |
|  | [In a half-upgraded fleet with no fault, a veto is now and then reported as `failure`](recheck-through-an-old-host-hides-a-veto.md) | fixed |
|  | [A Python handler's `loop.call_later` outlives its abort, and overwrites a later commit](call-later-writes-after-its-abort.md) | fixed |
|  | [Parallel calls that pass a daemon of 0.2.0 can each read what the other then writes](calls-through-an-old-daemon-are-not-ordered.md) | **open** |
|  | [After the last resort from a busy host's whole log, its guardians falsely say that commits may be lost](false-alert-after-a-last-resort.md) | fixed |
|  | [A Java pool that starts beside an ordinary bulk writer on MariaDB refuses all work while that goes on](java-bulk-writer-is-taken-for-a-dump.md) | fixed |
|  | [A Java pool's check for searches erases a statement's warnings, and FOUND_ROWS() after a comment with a semicolon](java-check-erases-warnings-and-counts.md) | fixed |
|  | [A checkpoint drops the counter that an earlier jar has logged, so a restored database is accepted](java-checkpoint-drops-an-earlier-counter.md) | fixed |
|  | [Closing a Java program just after a switchover can leave a branch of the pool's own prepared](java-close-leaves-the-pools-own-branch.md) | fixed |
|  | [Beside a synchronous standby, a Java transaction that asks PostgreSQL for its debugging lines never commits](java-debug-lines-fail-a-commit.md) | fixed |
|  | [A MariaDB or PostgreSQL connection that a Java program enlists itself can lose a commit, and its database is used on](java-enlisted-database-is-not-watched.md) | fixed |
|  | [The receipts of enlisted MariaDB connections abort transactions beside a dump, and all with a statement binlog](java-enlisted-receipts-abort-sound-work.md) | fixed |
|  | [A PostgreSQL table with the commits of enlisted connections is served after a restore of that table alone](java-enlisted-restored-table-is-served.md) | fixed |
|  | [A Java transaction can see half of a commit through a full-text search that its user cannot see, if the same statement spells another that does not run](java-hidden-search-takes-anothers-place.md) | fixed |
|  | [A Java transaction can see half of a commit if the proxy writes its table through a function in C that borrows another's rights](java-pool-cannot-read-functions-in-c.md) | fixed |
|  | [A Java pool takes a restore for its program's migration, or the reverse](java-pool-mistakes-who-replaced-a-table.md) | fixed |
|  | [On PostgreSQL, Java transactions at the default level run one at a time, so a long one holds up the others](java-postgres-transactions-take-turns.md) | **open** |
|  | [A Java pool serves a PostgreSQL table that was restored alone, without its later commits](java-replaced-postgres-table-is-served.md) | fixed |
|  | [After a power loss, the last few retries could be turned away from a busy key for seconds](last-retries-starved-at-a-busy-key.md) | fixed |
|  | [A birth host that can poll a majority, but not force on one, keeps the lead](leader-that-cannot-force-keeps-the-lead.md) | **open** |
|  | [When the round trip to a majority rose by 125 ms, almost nothing began for 20 s](longer-round-trip-stops-all-begins.md) | fixed |
|  | [In Python, middleware inside `Join` that swallows an error can commit half of a handler's work](middleware-swallows-an-error.md) | **open** |
|  | [Parallel handlers lose an update one hop away if the store's setter looks at the key before it writes](parallel-handlers-lose-an-update-if-the-setter-looks-first.md) | fixed |
|  | [asyncpg's `cursor.forward()` failed through the PostgreSQL proxy](postgres-cursor-cannot-go-forward.md) | fixed |
|  | [A transaction in doubt holds up unlocked PostgreSQL statements at `REPEATABLE READ`, and all statements if it has changed the catalog](postgres-doubt-holds-up-a-snapshot.md) | **open** |
|  | [A transaction in doubt held up unlocked PostgreSQL statements with a function, and all statements after a restart](postgres-doubt-holds-up-other-tables.md) | fixed |
|  | [Overlapping calls lost an update of a PostgreSQL row that a write had read `FOR UPDATE` through a view](postgres-for-update-through-a-view-is-no-read.md) | fixed |
|  | [Overlapping calls of one transaction lost an update of a PostgreSQL row whose key was generated](postgres-generated-key-hides-a-lost-update.md) | fixed |
|  | [The PostgreSQL proxy refuses an ORM's read of its own rows after a joined `COMMIT`](postgres-orm-read-after-commit-is-refused.md) | **open** |
|  | [A PostgreSQL reader saw a function from before a migration, and rows from after it](postgres-reader-sees-half-of-a-migration.md) | fixed |
|  | [An unlocked PostgreSQL statement missed a commit in an inheriting table, or one that a partition's trigger reads](postgres-unlocked-read-misses-an-heir.md) | fixed |
|  | [Reads that you choose to leave unlocked can see half of a transaction, and so can a session that bypasses Amalgam](postgres-unlocked-read-sees-half-a-commit.md) | **open** |
|  | [Through the PostgreSQL adapter, a setting of your own that only another client has made reads as empty, not as null](postgres-unset-setting-reads-as-empty.md) | **open** |
|  | [Without `amalgam.unjoined_writes = refused`, a request that goes on after an error, or a restart of the PostgreSQL proxy, can commit a write by itself](postgres-write-after-a-failed-join.md) | **open** |
|  | [The retries of hot keys kept a jam up long after its cause](retries-of-hot-keys-kept-a-jam-up.md) | fixed |
|  | [A shielded task that waits for a cancelled one keeps its aborted transaction's locks for ever](shielded-task-keeps-an-aborts-locks.md) | fixed |
|  | [On a machine that was short of CPU, a slow service or long pauses held back all owners](starved-host-holds-back-its-owners.md) | fixed |
|  | [A cycle through a wait that no server reports, such as for an `asyncio.Lock`, lasts until a deadline](unreported-wait-hides-a-cycle.md) | **open** |
|  | [While a removed host awaited `fleet settle`, no host forgot any outcome](unsettled-host-lets-outcomes-pile-up.md) | fixed |
|  | [If other programs delay every call by 25 ms, a slow service holds back all owners](crowded-machine-holds-back-owners.md) | **open** |
|  | [A last resort from empty replicas used terms again, so that `outcome` was wrong both ways](empty-last-resort-reuses-terms.md) | fixed |
|  | [A disk or a service manager that hangs could freeze a whole daemon](event-loop-waits-for-files.md) | fixed |
|  | [A Java program is refused after a migration has made one of its PostgreSQL tables anew, outside its pools and transactions](java-outside-migration-is-taken-for-a-restore.md) | **open** |
|  | [A Java cycle lasts until a deadline if an enlisted connection and another resource's wait for each other](java-waits-outside-the-pools-are-not-seen.md) | **open** |
|  | [Guardians called a lost commit aborted although its birth host had found the loss](known-loss-is-called-aborted-behind-a-cut.md) | fixed |
|  | [After a last resort, `outcome` called a commit aborted whose loss had been accepted before](last-resort-forgets-an-accepted-loss.md) | fixed |
|  | [On overloaded machines, some decisions, calls and locks were late for unknown reasons](late-on-overloaded-machines.md) | **open** |
|  | [A stall of over a second at hot keys turns away owners that do not retry](long-stall-turns-owners-away.md) | **open** |
|  | [A host that was restored from an old copy missed its loss after 16 restarts](loss-is-forgotten-after-16-restarts.md) | fixed |
|  | [Lowering `log_mib` below the size of a store closed it at each write](lowered-limit-closes-a-store-at-each-write.md) | fixed |
|  | [A service did not fail over from a crash loop or a full disk](no-failover-from-a-crash-loop.md) | fixed |
|  | [A config with its own `metrics` address failed its pod's probes](own-metrics-port-fails-the-probes.md) | fixed |
|  | [Parallel calls that each `get` a key and then `add` or `append` to it are vetoed, except under Rust's and Python's `transact`](parallel-get-and-add-is-vetoed.md) | **open** |
|  | [A Python owner loses an update of its own task if it reads by `gather` or `wait_for`](parent-loses-an-update-if-it-reads-by-gather.md) | fixed |
|  | [A store with plain two-phase commit was refused standbys](plain-store-is-refused-standbys.md) | fixed |
|  | [A power loss within a second of a reader's commit erases that commit](power-loss-erases-a-readers-commit.md) | **open** |
|  | [A reopening after a last resort stopped all backups, and then closed healthy hosts](reopen-forgets-a-last-resort.md) | fixed |
|  | [`restore --machines` shifted every host if an edge host was not the last](restore-shifts-hosts-off-their-machines.md) | fixed |
|  | [A restored fleet forgot the outcomes that its next unsettled host needed](restored-fleet-forgets-an-unsettled-outcome.md) | fixed |
|  | [`rotate --authority` deleted the old key when only one host knew the new one](rotation-deletes-the-key-that-the-majority-needs.md) | fixed |
|  | [A service that started slowly bounced between its hosts, and each hung start slowed the next failover](slow-start-bounces-between-hosts.md) | fixed |
|  | [Parallel parts that each check a key and then increment it are vetoed even under `transact`](sound-parallel-work-is-vetoed-for-good.md) | fixed |
|  | [A standby whose `log_mib` was under twice its service's size took over, and refused all writes](standby-with-half-the-limit-takes-over.md) | fixed |
|  | [Several users together could fill the 256 MiB of calls that one server has yet to answer](users-fill-a-servers-calls.md) | fixed |
|  | [Hundreds of daemons that share a few cores need over 10 s to open after a reboot](wide-reboot-on-few-cores.md) | **open** |
|  | [Consent to one loss of a named service let it open empty after the next](consent-covers-a-later-loss.md) | fixed |
|  | [The group of an added host never opens if its guardians heard the founder too early](founder-is-asked-only-once.md) | fixed |
|  | [A large service fails over late if its standby has fallen behind](standby-that-is-behind-takes-over-late.md) | **open** |
|  | [Six hosts on a narrow network still carry less than their load 23 s after a cut](small-fleet-recovers-slowly-from-a-full-network.md) | **open** |
|  | [Four fixed seeds of the simulator fail, two by calling a veto a failure](seeds-that-fail.md) | fixed |
|  | [An added host that had run without opening never opened after a second `fleet add`](added-again-after-a-short-run-never-opens.md) | fixed |
|  | [A backup took an added host with commits for one that had never run](backup-takes-a-host-with-commits-for-unborn.md) | fixed |
|  | [A transaction that blocks others sometimes waits a whole second for a silent host](blocker-sometimes-waits-out-the-silence.md) | **open** |
|  | [A blocking Python owner loses the update of a pool's job that runs beside it](blocking-owner-loses-its-jobs-update.md) | fixed |
|  | [On Python 3.14, a transaction commits without a rejected call behind a cancelled `shield`](cancelled-shield-hides-a-rejection.md) | fixed |
|  | [A Python task that fans out five calls between its read and its write loses a parallel update](fan-out-hides-a-lost-update.md) | fixed |
|  | [A host that was back from an outage could be called overloaded](host-that-is-back-passes-for-overloaded.md) | fixed |
|  | [The rows of a prepared branch in MariaDB stay locked while its Java program is down](java-dead-program-keeps-its-rows.md) | **open** |
|  | [`transact` does not try again after the database's own deadlock on a connection that a Java program enlists itself](java-enlisted-deadlock-is-not-retried.md) | **open** |
|  | [On an enlisted PostgreSQL connection with autocommit off, a commit is acknowledged before it is applied, and the next transaction misses it](java-enlisted-postgres-without-autocommit.md) | fixed |
|  | [Reads on a connection that a Java program enlists itself can see half of a commit, and in PostgreSQL miss an acknowledged one](java-enlisted-reads-are-not-guarded.md) | **open** |
|  | [A deadlock's victim that waits in the database on an enlisted connection keeps its rows until a deadline](java-enlisted-victim-keeps-its-cycle.md) | fixed |
|  | [A Java transaction can see half of a commit if the proxy writes its table through a function that a default, check, policy or view calls for a definer](java-pool-misses-a-write-by-a-default.md) | fixed |
|  | [A Java cycle lasts until a deadline if it passes a MariaDB pool with another default database, an outside reader, or a PostgreSQL row's second sharer](java-pool-misses-rare-waits.md) | **open** |
|  | [Half of an enlisted PostgreSQL branch commits if the program asks its XAConnection for a second handle](java-second-handle-rolls-back-an-enlisted-branch.md) | fixed |
|  | [A Java program's own `ROLLBACK` or `COMMIT` in SQL splits a branch on a PostgreSQL connection that it has enlisted itself](java-sql-ends-an-enlisted-branch.md) | **open** |
|  | [The word "execute" in a trigger of a cascading child table vetoes every Java transaction](java-word-in-a-trigger-vetoes-every-table.md) | fixed |
|  | [Java's recovery commits no branch if its connector turns autocommit off, and wraps the driver's XAResource or shares the program's connection](java-wrapped-recovery-needs-autocommit.md) | **open** |
|  | [Parallel parts of a blocking Python owner lose an update if they read through a pool's job](job-that-reads-through-a-job-loses-an-update.md) | **open** |
|  | [The simulator said that a nearly full disk keeps too much](judge-undercounts-long-numbers.md) | fixed |
|  | [After the last resort, a named service that had never moved opened empty by itself](last-resort-opens-a-service-empty.md) | fixed |
|  | [After the last resort, a named service can open by itself with an older copy](last-resort-serves-a-superseded-copy.md) | **open** |
|  | [A Python handler's harmless timer can keep an aborted transaction's locks for up to 10 s](near-timer-keeps-an-aborts-locks.md) | **open** |
|  | [A service that had outgrown its disk refused all writes, and did not fail over](nearly-full-disk-never-fails-over.md) | fixed |
|  | [A Python task that opens a transaction of its own loses a parallel update in the one that started it](own-transaction-hides-a-lost-update.md) | fixed |
|  | [A Python owner beside its own task, and greenlets, are vetoed even under `transact`](owner-and-child-are-vetoed-for-good.md) | fixed |
|  | [Once a named service had begun empty, a removed host's old copy outranked the new one](removed-hosts-copy-outranks-the-new-one.md) | fixed |
|  | [A standby with too low a `log_mib` takes over after its own restart, and refuses all writes](restarted-standby-forgets-the-higher-limit.md) | **open** |
|  | [The retry of Rust's `transact` commits the lost update that its first try was vetoed for](retry-commits-the-race-of-futures.md) | fixed |
|  | [The retry of a blocking Python owner commits the lost update of its one greenlet or thread](retry-loses-the-update-of-an-owners-greenlet.md) | fixed |
|  | [After a power loss, hosts can wait 3 s for a dead host whose guardians could answer](roll-call-waits-for-a-failed-dial.md) | **open** |
|  | [After the last resort, a named service lost its new commits at its next restart](service-goes-back-to-a-former-standbys-copy.md) | fixed |
|  | [Python tasks that take over a second between their calls are vetoed even under `transact`](slow-parts-race-again-in-the-retry.md) | **open** |
|  | [In a fleet of five, `status` and the manual advised a `fleet reopen` that is refused](small-fleet-is-told-to-reopen.md) | fixed |
|  | [A service that kept dying on two hosts never reached its sound standby](two-bad-hosts-starve-a-sound-standby.md) | fixed |
|  | [Under uvloop, a Python handler that calls `call_later(0, ..)` is vetoed](uvloop-timer-that-is-due-is-vetoed.md) | fixed |
|  | [A veto in a deep tree of calls is reported as `failure` on busy hosts, and so retried](veto-climbs-a-deep-tree-too-slowly.md) | fixed |
|  | [A ward that had made way deposed every successor, and one slow disk could make it give way](ward-that-made-way-deposes-every-successor.md) | fixed |
|  | [A service whose disk is full is restarted for a standby that has no room either](full-service-yields-to-a-standby-without-room.md) | **open** |
|  | [After an abort, a Java transaction that is in MariaDB's `SLEEP()` can keep its rows for 2 s](java-sleeping-statement-is-ended-late.md) | **open** |
|  | [Beside a dead host and a very slow disk, a restarted ward can stay closed for a minute or more](slow-guardian-keeps-a-restarted-ward-closed.md) | **open** |
|  | [A host that gets no pings, but sends much, is called overloaded](deaf-host-passes-for-overloaded.md) | **open** |
|  | [A newly named service can stay closed while its first host and a standby refuse each other's claims](founder-and-standby-refuse-each-other.md) | **open** |
|  | [A veto whose returns take over 3 s is reported as `failure`, and so retried](very-slow-veto-is-called-a-failure.md) | **open** |
|  | [A store can stay closed for seconds while a birth host waits to compare its log with a third host](comparing-host-holds-up-a-fence.md) | **open** |
|  | [With no fault, a veto can be reported as `failure` if its cancel overtakes a prepare](late-prepare-hides-a-veto.md) | **open** |
|  | [A host with a small disk can still stay full at rest](small-disk-can-stay-full-at-rest.md) | **open** |
|  | [Another host's rollback restarts a store, and calls between hosts that are well fail meanwhile](rollback-elsewhere-restarts-a-store.md) | **open** |

## Earlier bugs
| what was wrong | what found it | the fix |
| --- | --- | --- |
| `amalgam down` could return while the process that owned the cluster was still ending | the test of `up` and `down`, on a busy machine | its lock is released only by its exit |
| Any message from a peer counted as proof that it was up. With a link cut one way, the deaf side pinged, so the other never gave up: calls hung, with their locks, until their deadlines. | The simulator: a participant still waited after 5 s | Only an answer counts (`peers.rs`) |
| A pulled log could replace entries that the present leader counted as matched, and its next poll then had the wrong ones applied: a guardian said "aborted" of a commit | review, then `replicas::scripted` | a puller that gives up such entries leaves the term |
| When a tail moved, records still on their way to the ledger were left out of the size of the stream, so checkpoints were asked for at the wrong times. | The simulator: a disk held far more than its ledgers accounted for | They count as kept (`servers/streams.rs`) |
| After a pause of 2 s the hot locks jammed for good: 100 commits a second of 1,000, with 3,000 in flight | `amalgam chaos`, whose runs took 30 s to drain | a jammed lock turns newcomers away ([lock-jams.md](../lock-jams.md)) |
| A return that was lost in a short cut left its call hanging until the deadline, with its locks, since the callee's host answered pings again. So did a lost call, and a callee that restarted unnoticed. We first blamed tokens, but they only used up the 5 s that the hang had left | the simulator, seeds 10346424, 10821715 and 10978432; then `stories::lost_calls` | a caller probes the call itself, twice a second once it is 500 ms old (`txn/probe.rs`). Counting each link's messages would also show a loss, but only at the next message, which may be that of an innocent call an hour later |
| One cut link that no call used left a cycle standing until its deadline. It could also abort a transaction whose nested calls all got through | an independent check; then the audit's `cycles_beside_cut_links` | [detours](../cut-links.md) |
| `amalgam check` and the audit excused any late outcome while the birth host was cut off, and any late cycle beside a fault | an independent check, with a history doctored to 14.5 s | [fewer excuses](../history-checker.md#what-faults-excuse) |
| A root that had every vote while a call was still outstanding started round after round until its stack overflowed. Only a peer that breaks the protocol can cause it | fuzzing peer messages | it aborts |
| A pull that could not succeed (the holder's ledger named records that it lacked) was repeated at once, for ever | fuzzing peer messages | pulls start at least 5 ms apart |
| Well-checksummed frames with an index of 0 or 2^64 - 1, or with entries of a later term than the replica's own, overflowed in recovery or were served to others for ever | fuzzing log frames | recovery refuses the disk |
| A host in doubt about a transaction whose birth host is not in the cluster file indexed past its table of peers | fuzzing log frames, after 1.8 million | it stops, and says why |
| A stream's size in a senseless ledger image overflowed at the next record | fuzzing ledger images and peer messages | it saturates |
| A young term's committed ids were saved at two bytes each, not one bit, so four ledgers outweighed all records on a tiny disk | The simulator, seed 19556: a disk did not shrink | Ids in a row are saved as runs. For a term with many gaps, see seed 140963457 |
| A `Visit` that outlived its transaction could begin one in PostgreSQL that never ended | reading | [it only finds its part](../rough-edges.md), and makes none |
| Python's test cluster could kill a daemon while `amalgam up` was still starting, which then stopped every host | two new tests that restart a daemon at once, on a busy machine | the fixture also waits for `up` to report |
| After a server's `Quit` no era began for up to 50 ms, although PostgreSQL had freed the locks, so an owner could be shown a mix | [review](../audit.md#the-round-of-eras-and-leases), then `nor_after_its_server_quit` | a `Quit` lets go at once |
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
| The cleaner counted a ledger at its last saved size, so an idle host kept the space of all that it had since forgotten | 30 seeds in a million (220623) | it is measured when it forgets ([second-attack.md](../second-attack.md), as are those below) |
| The one guardian that was telling an idle ward of a takeover restarted, and the ward's next commit aborted | 2 seeds in a million (1223318) | every guardian reminds it |
| Logs that looked damaged on all hosts at once were all erased | reading; `daemon/bad_disks.rs` | they are kept until the rebuild is done |
| A flood of local connections used up the open files, and the daemon stopped | reading; `daemon/bad_input.rs` | sessions get half of the limit |
| After one run with a clock far ahead, commits were never forgotten; beyond the year 2248, the host never started again | reading; `stories::survival`, `replicas::gate` | such times are passed over, and capped |
| A replica pulled a log that ended in a later term but lacked an entry that it knew to be committed, took that for damage, and stopped | seed 1385607, among long storms picked to test the cleaner | it keeps its own log (`replica/group/pull.rs`) |
| The recorder stopped asking about unknown outcomes 90 s after its own last fault, or after its start if it had none | 46 late decisions after a loss of power on 8 VMs, whose locks were [free when next asked for](../audit-runs.md#two-runs-on-real-machines). It would explain the next row too | it waits 90 s from each question as well |
| The recorder threw away answers that took over 1 s and kept asking, so once behind it learned no outcome until the load ended | 2,551 late decisions on 48 VMs | it keeps them, and asks no faster than they come ([far-behind.md](../far-behind.md), as are those below) |
| With round trips of over 100 ms the window shed nothing, and pings and inquiries took the CPU that decisions needed | 120 hosts on two cores | all three follow the round trip |
| A full host refused a crowd that woke together, and then stood idle, so the last starved | seeds 5110 and 9341 | they wait to begin |
| The simulated server forgot `keep_locks` after a read-only vote, so in a second round its store let go of a checkpoint's locks | seeds 24904, 25243 and 222830 | it passes it on in every round; real servers did (`sim/actors/server.rs`) |
| A host that had flapped through hundreds of terms kept 34 bytes for each, which outweighed all records on its disk | seed 105256 | a short term is saved as a list ([all-together.md](../all-together.md), as are the next three) |
| A checkpoint that changed nothing wrote no decision, so a host that asked heard "aborted", and aborted the heir in a healthy cluster | seed 3011380 | every checkpoint writes one |
| A senseless ledger image with an empty part in a bitmap read back unequal, once short terms were lists | fuzzing ledger images | such parts are dropped |
| The simulator did not count a newcomer that had lost its copy as a lost disk, and blamed a group for a stall that safety demands | seed 3114813 | it does, and the fault model names the case |
| A PostgreSQL service that restarted after its vote and got a late call left the transaction prepared after an abort, and hung | an independent review | see [audit.md](../audit.md) |
| Any process could report waits for any transaction, and so have it aborted | reading | see [tokens.md](../tokens.md) |
| An HTTP handler's panic was answered without a receipt, so its veto raced the abort for a lost response. When that won, the owner heard `failure`, and retried | `sdk/transports/http.rs`, in 2 of 6 runs on a busy machine | whatever has started answers with a receipt, as in Python (`tower/src/join.rs`) |
| A test's daemon once never came up. Its last words were lost, so this is inferred: a child that another test is starting holds copies of all files until its exec, and so kept the log's lock or a probed port | `daemon/telemetry.rs`, in 1 of 7 runs on a busy machine | the test unlocks before it closes, and the probe for free ports does not listen |
| A test expected three prepared names in a fixed order, and one of them is random | `postgres/crashes.rs`, in 1 of 11 runs | it compares sets |
| A guardian that had been cut off deposed its healthy ward as the cut ended, which aborted all that the ward had under way | the audit, on real machines; now the simulator's outcast | a guardian backs another only once its own probe has failed ([elections.md](../elections.md#a-guardian-that-was-cut-off)) |
| Any server that a transaction had called could have it aborted as a `deadlock`, with any cycle or none. So could any SQL that raised 40P01 | a review | it must be working for the transaction, and name only its own locks; PostgreSQL's report must come from its detector. The rest is `conflict` |
| A cycle through the middle of a long queue waited for a sweep, 450 ms at p99 | the audit's `buried_cycles` | a queue shows a search its own origin ([when-to-search.md](../when-to-search.md#cycles-through-the-middle-of-a-queue)) |
| Once guardians probed for themselves, one that had voted for a loser probed it for 590 ms, and ignored its new trials meanwhile | the simulator, seed 9083 | the presumed leader's own trial shows that it does not lead |
| A host said that its disk was full for ever. Short of space, the cleaner began a pass on every turn, and took what the last had written for garbage. It ran 11 MB ahead of the disk, in memory, so the spares that end a shortage were never there | seed 6140237, one in 264,000; it takes many groups on small segments | in a shortage a pass waits until the last one's segment is reused, and the disk has answered any request for room that is due (`replica/cleaner.rs`) |
| A daemon panicked when a validation waited for a host that was not on its map yet. A call had gone on to it from a host that knew it, and its voucher came back to the root | seed 7342707 | such a host counts as down, so the transaction aborts (`peers.rs`) |
| An apprentice whose first pull was cut short kept the records that it had fetched until the group next changed. It had no entries, and so passed for one that was already dismissed | seed 7389748 | they go 10 s after the last invitation, since no handover can name it (`replica/group/learner.rs`) |
| A newcomer that was down for its own move and the next took itself for a lost disk, since only one roster named its ticket. With a dead ward and one disk really lost, the group stalled for good | seed 7487741 | every roster names the ticket of each seat ([changing-members.md](../changing-members.md#a-newcomer-that-sleeps), as is the next) |
| An old copy of a host pulled the log and its successor got the seat, so that was a lost disk. The simulator did not count it, lost another beside a removed host, and blamed the group for a stall that safety demands | seed 7250015 | it counts such a newcomer until it has caught up. The hosts are unchanged |
| An added host opened before its slowest guardian had the new map, so that guardian counted as a lost disk. One more bad disk and a pause then stalled the group, with a commit in doubt | the simulator, seed 7085307 | the founder waits for all its guardians, for at most the grace. Trusting the latecomer's empty log instead would be unsafe: the others cannot tell it from a wiped one |
| A host that asked about a removed host's transaction learnt from the first reply that the group was dissolved, then ignored the verdicts as strangers', and said "undecided" after 500 ms | the simulator, seed 7502259 | the news of a dissolution answers the questions that wait |
| Once a founder waited for all its guardians, an added host that was set back to its first disk waited ten minutes for a dead guardian, and its transactions stayed undecided | [review](../audit.md#the-last-fixes-of-that-round), then `an_added_host_that_is_set_back_to_its_first_disk_…` | only a founder with an empty log waits for all |
| A volatile store lost committed data with no crash: its daemon closed it at 64 MiB unread, or at 98,304 reported waits, and neither SDK said so | an outside client, then `daemon/floods.rs` | [its callers are pushed back](../push-back.md), and a loss is an error that is seen |
| A service's name of 2 MiB, a server's long reason or a report of many calls made a frame that the peer refused, which broke the link for everybody | an outside client, then `daemon/oversize.rs` | [fields are bounded where they enter](../push-back.md#long-fields), and no such frame can be written |
| A flood of calls held up the guardians' answers on the same link, so a healthy host had no majority and aborted calls as `failure` | `a_paused_store_keeps_its_data_…`, on two busy cores | pings and the replicas' messages go ahead (`links/queue.rs`) |
| With 21 transactions that each waited for the same 1,024 locks, listing a sweep's leads stopped the daemon for over 30 s | `a_store_outlasts_a_crowd_of_waiters`, on two busy cores | each transaction is followed once |
| A guardian that was behind, or empty, fetched every record before it voted. With its ward dead, a decision took 22 s after 1 GB | an independent check; now the simulator's straggler, `replicas::backfill` and `daemon/catching_up.rs` | [the ledger first, the records later](../backfill.md) |
| A host that had missed a reopening and kept its seat stopped as "replaced" when it returned | the simulator; then `stories::reopening` | [its new replica takes over the incarnation](../reopening.md#what-went-wrong) |
| A return that was meant for a host's earlier run gave its marks to the transaction whose call had the same number, which then yielded as a blocker that it was not | the simulator's judge of reasons, once in 12,000 seeds | the whole stamp must match |
| An old disk and a replica that was behind vouched for an empty one, and a confirmed commit was lost. Two old disks did the same if the sound one answered last | an independent check, then `an_old_disk_and_an_empty_one_…` | [a replica relies on those that have passed the gate, or hears everybody](../two-bad-disks.md) |
| A dead copy's late knock reached one guardian, whose word then stopped the healthy host as "replaced" | the simulator, seed 7099284, then `the_late_knock_of_a_dead_copy_…` | [a host that a majority still follows outbids its rival](../two-bad-disks.md#a-copy-that-only-knocked) |
| A host that had come to keep 96 replicas cleaned its idle log for ever, 400 segments a second. Each pass writes every replica's promises again, and they were counted as garbage | the simulator, seed 10045224, then `a_host_that_guards_hundreds_…` | they count as live. The judge saw only the size of the disk, which was right for so many replicas; it now allows for them, and demands that cleaning ends |
| A fault of the judge: it demanded an outcome from a host that was cut off from everybody when it was asked. The owner was left over from the rush, and had been restarted in the outcast's season. The election that we first blamed had no part in it | the simulator, seed 10992286 | the outcast is asked again, and must tell once it is back |
| With the coordinator log, a commit was lost if its server came back in the plain style before the host crashed. And a chained transaction could commit without an inherited lock. Neither was ever released | reading, then the model `fence` and a story each | [a restart holds any redo of a trusted birth host in doubt, and only a vote that answers `Prepare` outlives its server](../coordinator-log.md#what-we-guessed-wrong) |
| Retries that needed only healthy hosts waited 4 s to begin, because those that called a dead host had emptied the retry budget | the audit's `blackout_leaves_one_down` | a retry that meets a failure gives its token back |
| `transact` ran its work 4,000 times a second while that failed for a reason which the daemon had not seen | the audit's `tower_under_kills`, then `sdk/owners.rs` | both SDKs pause between tries again |
| A cycle stood across a partition until its deadlines. Each member held a lock on the other side by an implicit vote, which could not let go, and neither root had a call outstanding there | the simulator's `BrokenInTime`, once in 30,000 seeds | a transaction that may be waiting aborts when a subordinate is down, whether or not that has voted |
| One key at three times its limit refused nobody until its queue was 8 s long, and then everybody | `scripts/measure SEED hot-rush:750`; then `locks::tests` | it sheds once it is 1.5 s behind ([blockers.md](../blockers.md)) |
| A reader that waited to upgrade counted as its own blocker, and yielded | the simulator's judge `Reasons`; then `a_reader_that_waits_to_upgrade_is_no_blocker` | a report is read as a whole |
| A convoy that drained a little too slowly was taken for an overloaded key | the audit's `convoys_with_quitters` | the excess must be 1.5 s of work |
| A detector's question climbed for long between two hosts that were each other's superior, and copies of it multiplied on the way | the simulator, whose seed 1530 ran out of memory on a draft of [blockers](../blockers.md) | it stops climbing at a host that it has passed twice |
| A detector's letter circled between two hosts that named each other as superior, up to its limit of hops. A network that repeats messages multiplied it without bound | two seeds of 19,000 that never ended | it climbs to no host a third time, which replaces the rule above and the limit of hops (`stories::cut_links`) |
| In a gridlock, cycles stood for over 3 s, and some until their deadlines. Sweeps stopped each other, choosing victims was quadratic, and accusations named members that were about to give up | 16 VMs at four times the standard load; then `sim-deadlock gridlock` | [sweeps that ask hosts](../sweeps.md) |
| An old waiter behind a young head took that one's turn, and younger victims that came back at once passed it for ever | `sim-deadlock jam`, in half of its seeds | [the turn at the head never falls](../sweeps.md#the-jam-that-never-cleared). A first fix looked only near the front, and left one seed of six |
| In a gridlock, cycles stood for over 3 s if messages were both lost and slow, or if some hosts took over 300 ms to answer | an independent check, with `sim-deadlock troubled-gridlock` | [a sweep repeats sooner and waits longer](../sweeps.md#amid-faults) |
| No sweep followed a holder that had no branch on the host of its queue | the same check; then `a_sweep_follows_a_holder_…` | its birth host is a neighbour |
| A root confirmed each step of an accusation, but not that they closed a cycle | the same check; then `true_waits_that_close_no_cycle_…` | it checks |
| A clearance gave a detour 25 ms, so a cycle beyond a cut link could end as `conflict` | reading; then `stories::contention` | the host that passes a detour on says if the next is silent |
| Callers could get a server closed for its reported waits, and a host's own limit dropped waits without a word | reading; then `daemon/floods.rs` | the waiter is aborted as `overload` |
| With one link cut, a cycle among owners that can yield ended as `conflict`, since the host beyond the cut looked silent | reading; then `a_blocker_whose_cycle_lies_beyond_…` | a clearance asks by a detour before it gives up on a host |
| A cycle among the orphans of a host that was stuck at its gate stood for over 3 s, once patience was a second | the simulator, seed 70242796 | [a blocker gives up sooner](../slow-is-not-dead.md#what-we-guessed-wrong) |
| One guardian had noted a dead copy of a host, and another was dead. The host could neither outbid that copy nor be sure that it was replaced, and never committed again | the simulator, seeds 70327647, 90072356 and 90482840, then `a_dead_copy_beside_a_dead_guardian_…` | [silence counts as a refusal in the end](../two-bad-disks.md#a-copy-that-only-knocked), so it restarts |
| An old copy took its successor for dead and outbid it, just as that passed the gate. The successor then stopped as "replaced" | the simulator, seeds 90222542, 90341017 and 90680222, then `a_successor_outlives_the_late_bid_…` | [a bid can be told from a start](../two-bad-disks.md#a-copy-that-only-knocked), and is answered |
| A fault of the judge: it counted a majority by a roster that only a ward knew, which was cut off as it committed the handover | the simulator, seed 70137922 | [a roster counts once a host in reach knows it](../changing-members.md#a-roster-that-nobody-else-knows) |
| A host that kept stopping before the end of its readback never cleaned its log, which grew without bound | the simulator, seed 95016408, then `a_host_that_never_lives_to_the_end_…` | [an overgrown log is read at the start](../restart-points.md#a-host-that-keeps-stopping) |
| A seed seemed never to end. It passes after 160 s: in a long storm, copies of one host stopped each other 1,519 times, and each start searched several segments of 2 MiB | seed 70295185, and a profile | none was needed, but [a run's steps are now bounded](../simulator.md#runs-that-do-not-end), so that we can tell |
| A daemon read its whole log before it listened, so a decision that needed it took longer the more was on its disk: 2.5 s with 4.5 GB | reading; then `what_a_guardian_reads_before_it_helps_to_decide_…` | [restart points](../restart-points.md) |
| A restart stayed closed for a second beside a silent birth host, although that host's guardians had taken over and could answer | the audit's `birth_host_and_participant_lost`; then `guardians_that_have_taken_over_answer_…` | they are asked early, but not yet to take over |
| Guardians deposed a flooded ward that was short of a core, although it was answering their probes | the audit's `one_client_floods` on a busy machine; then `a_doubt_does_not_depose_a_ward_that_answers_…` | [longer patience once it has heard the probe](../slow-is-not-dead.md#options) |
| On a network with packets of 60 KB, one burst stopped a busy link for seconds, and its calls ended as `failure` | runs of three minutes on 16 VMs, then a test of the links | [segments far smaller than the window](../links.md#segments-larger-than-the-window) |
| At 400 hosts, one slow machine drew the searches of all the others, stayed slow, and jammed the fleet | a cut on 100 VMs; then `sim-load` with 400 hosts | [no repeats, and no searches from those who can yield](../storms.md#the-detector) |
| With 10,000 links on a machine, dials that timed out kept the whole fleet down | 16 VMs with 25 hosts each | [a few dials at a time](../storms.md#dials) |
| A thousand words to learners that waited for one fsync crowded out its acknowledgement, which then came late | review, then `words_to_learners_crowd_out_no_acknowledgement` | they wait as one |
| A host whose guardians stalled together for a moment failed its calls | `scripts/measure stalls`; then `the_work_of_a_host_whose_guardians_stall_together_…` | [it holds them for a second](../slow-is-not-dead.md) |
| After a rush, the backlog kept fresh work slow for seconds | `rush-on-4` and `hot-rush`, with real processes | [the limit stays, and only age makes a retry backlog](../blockers.md#after-a-rush-with-real-processes) |
| With fewer than 64 held back, slow calls passed for usual and the limit was lifted | `calls_that_stay_slow_while_a_crowd_…` | a crowd is more than a few, at any time in an epoch |
| At an overloaded lock, old retries that cannot yield kept fresh work out | an independent check of changed tests | they queue behind nobody there, in Rust and in Python |
| A confirmation's detours led over the links of other cycles, and were cut off when those ended | `a_cycle_needs_no_links_…`, once quick searches took no detours | [they also follow its own calls](../sweeps.md#routes-that-did-not-last) |
| A disk kept 34 empty segments at rest. After a pause its host had made files for a long backlog, and a crash took the backlog. The start kept them all as spares, and only the log's growth would have used them up | the simulator, seed 7312703, then `a_start_gives_back_the_spares_…` | a start keeps four spares at most |
| A start overflowed on a ledger whose tail lay beyond its last record, while it judged whether the log was overgrown. The frame had a good checksum and senseless contents | the fuzzer `log_frames`, then `a_tail_beyond_the_last_record_…` | such a stream names no records |
| A host that was back on a new link stayed down until its next ping, once pings were rarer | `the_root_dies_during_commit`, in 13 runs of 24 | it is pinged at once |
| A veto deep in the tree was reported as `failure`. A late call began a new branch on that host, whose return overtook the objection | the simulator, seed 130963090, then `a_veto_deep_in_the_tree_…` | every objection also goes straight to the root |
| A prepared branch never asked the guardians of its paused birth host. Its superior was dead, and each ping to that lost a link, upon which the branch asked the birth host alone. That used up its one question for the interval, and both came every 200 ms | the simulator, seed 140797906, then `a_superior_whose_link_keeps_breaking_…` | a lost link to the superior goes by the same rule as the watch, which asks the guardians when that is due |
| A young term with many gaps was still saved at two bytes for each commit. Four ledgers took 11,395 bytes beside 3,663 of records, and a tiny disk did not shrink | the simulator, seed 140963457, then `a_young_term_with_many_gaps_…` | a plain bitmap where that takes half or less. The log's format and the peers' protocol are now version 4; older logs are still read |
| Beside a cut link, a cycle through a nested call ended as `conflict`, against promise 3. The root took that callee for its own, and so tried no detour | the audit's `cut_links_make_no_cycle_yield`, then `so_does_one_whose_nested_call_…` | [only a failed detour counts](../audit-runs.md#a-cycle-that-ends-as-a-conflict) |

## Seen before `7223469`, and not measured again
- On 100 VMs, 1,000 hosts at 60,000 a second collapsed, 400 hosts jammed beside 20,000 waits and were slow after a cold start, and two decisions took 5.1 and 5.2 s ([storms.md](../storms.md)).
  [A full network](full-network.md) is the likely cause.
- The audit's `gridlocks`, `one_client_floods`, `birth_hosts_lost` and `healthy_contention` failed on machines with more work than cores ([audit-runs.md](../audit-runs.md#three-loose-ends)).

## Told elsewhere
Bugs that were found while a part was being built are with that part.

| part | what found them |
| --- | --- |
| [changes of members](../changing-members.md#what-the-simulator-found): a last resort announced before it was durable, a lost ticket, five stalls | reading, the simulator and a model |
| [the map and the certificates](../fleet-map.md#what-we-got-wrong): a flood that kept peers out, a move to a host that never started, messages from strangers | trying by hand, reading, and the links' fuzzer |
| [the gate](../gate-model.md) | its model |
| [retries that passed every lane](../gridlock.md) | runs with faults |
| [a package whose removal left the daemon running](../local-guard.md) | installing it |
| [redo that rides the vote](../redo-rides-the-vote.md#what-the-simulator-found), which was not kept | the simulator |
| [replies to a transaction that can no longer commit](../doomed-readers.md) | the audit |
| [services that fail over](../service-failover.md#the-stories-and-the-simulator) | stories and the simulator |
