# Bugs, and what found them
<!-- scripts/list-bugs writes this from the files in journal/bugs. -->

Each bug that was found at `7223469` or since has a file of its own. [Earlier ones](../earlier-bugs.md) share a page.
Independent reviews found those with an id: L for lost data, S for security, G for the gate, W for a wrong answer and H for a hang.
Those that are open are also [known issues](../../docs/known-issues.md). A *bound* is a case that no design can cover, or that lies outside a transaction.

| id | what was wrong | state |
| --- | --- | --- |
|  | [Beside a rolled-back host a cycle stood for 3.6 s, two restarts delayed decisions to 5.6 s, and two tries were refused with no fault](audit-failures-on-a-loaded-machine.md) | open |
|  | [No backup can be taken while a running host is out of reach, or an added host's guardian is down](backup-needs-every-running-host.md) | open |
|  | [A transaction that blocks others sometimes waits a whole second for a silent host, not a quarter of one](blocker-sometimes-waits-out-the-silence.md) | open |
|  | [Python's blocking `carry` returns only when its `send` does, even after the deadline](blocking-carry-outlasts-its-deadline.md) | open |
|  | [A handler that has not joined, and takes every path below its own, does its work for the handshake](catch-all-handler-works-for-the-handshake.md) | open |
|  | [A daemon stops all the transactions of a lost server in one turn](crowd-is-stopped-in-one-turn.md) | open |
| H1 | [Deadlocks stand far longer than 3 s while a burst overloads the CPUs](cycles-in-a-rush.md) | open |
|  | [A fleet of hundreds can jam under full load when many hosts fail or starve at once](deaths-still-swamp-a-wide-fleet.md) | open |
|  | [An asyncio owner that reads `tx.id` before its first reply can fail with no fault, beside a large call](early-id-fails-beside-large-calls.md) | open |
|  | [A force can wait for its host's one slow disk although the other three replicas are quick](force-waits-for-one-slow-disk.md) | open |
|  | [Threads that share a gateway's handle lose an update if each reads by one call and writes by another](gateway-threads-lose-an-update.md) | open |
|  | [A handler on a rolled-back machine, or one that is called from there, can see half of a transaction](handler-on-a-stale-machine-sees-a-mix.md) | open |
|  | [One force in each segment of a log takes twice as long](hedges-at-the-end-of-a-segment.md) | open |
|  | [A cycle goes unseen while one of its servers is held back for the disks](held-back-server-reports-no-waits.md) | open |
| H1 | [A burst on a narrow network can delay the breaking of a deadlock](herd-jams-a-narrow-network.md) | open |
|  | [In about one run of ten, hot keys recover late from a pause](hot-keys-recover-late-from-a-pause.md) | open |
|  | [A log that has met its disk's limit keeps more files at rest than one that never has](idle-log-keeps-the-spares-of-a-shortage.md) | open |
|  | [The rows of a prepared branch in MariaDB stay locked while its Java program is down](java-dead-program-keeps-its-rows.md) | open |
|  | [A Java program is refused, until an operator accepts it, after a migration has made one of its PostgreSQL tables anew outside its pools](java-outside-migration-is-taken-for-a-restore.md) | open |
|  | [On PostgreSQL, Java transactions at the default level run one at a time, so a long one holds up the others](java-postgres-transactions-take-turns.md) | open |
|  | [After an abort, a Java transaction that is in MariaDB's `SLEEP()` can keep its rows for 2 s](java-sleeping-statement-is-ended-late.md) | open |
|  | [A Java cycle lasts until a deadline if it passes through a resource that is registered unchecked](java-waits-outside-the-pools-are-not-seen.md) | open |
|  | [A Java wait that may close a cycle aborts as `conflict`, even if it closes none, when its database does not say who holds its lock or after a plain `suspend`](java-waits-that-mariadb-hides.md) | open |
|  | [A process that is killed loses its commit hooks, although their transaction commits](killed-process-loses-commit-hooks.md) | open |
|  | [A store answers nobody while a very large transaction passes its locks to an heir, or commits beside an open snapshot](large-checkpoint-freezes-its-store.md) | open |
|  | [One transaction's large redo delays the other decisions of its host](large-redo-delays-other-decisions.md) | open |
|  | [After a power loss on an overloaded cluster, a retry can wait 5 s to begin](late-locks-after-a-blackout-of-six.md) | open |
|  | [On overloaded machines, decisions took just over 5 s beside a hung disk, two calls through a newly added host hung for 6 to 8 s, a few locks and proofs were late, and three tries failed after a hung disk was back](late-on-overloaded-machines.md) | open |
|  | [With round trips of 2 to 10 ms, the defaults have a p99 of over a second at the standard load](long-round-trips-jam-the-defaults.md) | open |
|  | [When birth hosts die under load, their callers have waited 4.5 s, and bystanders 3 s](lost-birth-hosts-delay-bystanders.md) | open |
|  | [With four replicas, a rolled-back ward beside a lost disk can stall its group](lost-disk-between-two-branches.md) | open |
|  | [A record that is damaged on every replica makes their logs grow without end](lost-record-lets-logs-grow.md) | open |
| H3 | [A checkpoint that does not fit on the disks is never given up](no-room-for-a-checkpoint.md) | open |
|  | [After a power loss, one group without a majority keeps the stores of all busy hosts closed](one-dead-group-closes-all-stores.md) | open |
|  | [A host that stays past its capacity slows transactions that do not need it](one-full-host-slows-a-wide-fleet.md) | open |
|  | [A replica may not rejoin after a second instance of its host has briefly run](outbid-guardian-waits-for-its-own-group.md) | open |
|  | [A service without a standby that has outgrown its disk refuses all writes, and `status` does not show it](outgrown-service-is-not-shown.md) | open |
|  | [Parallel calls that each `get` a key and then `add` or `append` to it are vetoed, except under Rust's and Python's `transact`](parallel-get-and-add-is-vetoed.md) | open |
|  | [Two copies of a program with several names can each get some, if the running one is paused for over 3 s while its daemon restarts](paused-holder-loses-some-of-its-names.md) | open |
|  | [A planned move of a service aborts the transactions that take over 50 ms as `failure`](planned-move-aborts-its-users.md) | open |
|  | [Far past the limit of a key with early locks, most plans use up their tries](plans-far-past-the-limit-spend-their-tries.md) | open |
|  | [A deferred constraint of PostgreSQL that waits for 2.5 s aborts as `conflict`, long before its deadline](postgres-deferred-wait-times-out.md) | open |
|  | [A transaction in doubt holds up unlocked PostgreSQL statements at `REPEATABLE READ`, and all statements if it has changed the catalog](postgres-doubt-holds-up-a-snapshot.md) | open |
|  | [A PostgreSQL statement that locks a whole table waits until maintenance of that table has ended](postgres-maintenance-holds-up-a-scan.md) | open |
|  | [The PostgreSQL proxy refuses an ORM's read of its own rows after a joined `COMMIT`](postgres-orm-read-after-commit-is-refused.md) | open |
|  | [Busy PostgreSQL rows can thrash on hosts that are short of CPU, so that few transactions commit and deadlocks are broken late](postgres-rows-thrash.md) | open |
|  | [A deadlock through a PostgreSQL row's second sharer can be missed if no key names the row, and its writer shares it too or that sharer waits in the same database](postgres-sharer-of-an-unknown-row.md) | open |
|  | [After a power loss that leaves a host down, its groups open 850 ms later than they once did](power-loss-waits-a-second-for-a-dead-host.md) | open |
|  | [With four replicas, a power loss that leaves one down stalls the other three](power-loss-with-a-host-down.md) | open |
|  | [A host that first hits a disk quota during a burst of writes can stay full](quota-met-in-a-rush.md) | open |
|  | [A raised disk quota can go unnoticed, and a store at its largest size can be refused for good](raised-quota-goes-unnoticed.md) | open |
|  | [Readers are a little slower since the changes for slow hosts](readers-are-slower-than-before.md) | open |
|  | [A read after an idle time waits for a force, as does a volatile server that is not a store](readers-force-by-default.md) | open |
|  | [A rolled-back reader can still hear `committed` and then `failure`, if its group also loses power within a second, or it is a plan](readers-mark-is-lost.md) | open |
|  | [With four replicas, a host that reboots or loses its disk beside a dead one waits for an operator](reboot-beside-a-dead-host-of-four.md) | open |
|  | [With six replicas, a reboot beside two dead hosts stalls the group](reboot-beside-two-dead-hosts.md) | open |
|  | [With six replicas, a VM rollback beside a reboot can stall the group](reboot-between-two-branches.md) | open |
|  | [With four replicas, a reboot just after a change of members can stall the group](restart-in-an-unannounced-handover.md) | open |
|  | [Restoring a survivor just after `fleet reopen` can stall the group](restored-survivor-stalls-its-newcomers.md) | open |
|  | [A flow can still overwrite what its own call has changed in the background](setter-that-reads-overwrites-a-background-call.md) | open |
|  | [A worker that gets a handler's write past the standard queues can apply it after the abort](shared-helper-writes-after-an-abort.md) | open |
|  | [On a busy machine, plans with very short deadlines can end as `unknown` or `failure`, and not as `timeout`](short-plans-end-as-unknown.md) | open |
|  | [A host with a slow link holds its owners back if no other host calls it](slow-link-needs-callers.md) | open |
|  | [Nothing holds back the callers of a server that is slow because of its own queue](slow-server-gets-a-long-queue.md) | open |
|  | [If busy hosts get SIGTERM more than a second apart, a store may stay closed until another group is back](slow-shutdown-leaves-a-store-closed.md) | open |
|  | [A host with a small disk can stay full, and refuse work, after the load has ended](small-disk-can-stay-full-at-rest.md) | open |
|  | [A snapshot can take 9 s to begin, and pause writers meanwhile, while long transactions keep asking to commit](snapshot-waits-for-long-transactions.md) | open |
|  | [A service of 1 GB can take over 5 s to fail over if its standby has fallen behind](standby-that-is-behind-takes-over-late.md) | open |
|  | [A service with standbys opens only while the log of every listed host has a majority, even after a plain restart](standbys-lower-a-services-availability.md) | open |
|  | [`status` passes a server whose process has frozen after it began to take calls](status-passes-a-frozen-server.md) | open |
|  | [Wiping a survivor just after `fleet reopen` can stall the group](survivor-wiped-in-the-next-epoch.md) | open |
|  | [Beside hot keys, a host that cannot keep up holds its own owners back for seconds, whichever keys they want](swamped-host-sheds-cool-work-too.md) | open |
|  | [On a busy machine, a few tests have missed the 5 s or failed once, and nobody has traced why](tests-fail-on-a-busy-machine.md) | open |
|  | [A group of five decides nothing while two of its hosts are down](three-of-five-replicas-wait.md) | open |
|  | [A disk that suddenly has no more room can keep its host closed, if the log's ledgers are larger than its spares](trim-was-skipped-or-too-short.md) | open |
|  | [Two bad disks and a power loss can stall a group of four although all its hosts are back](two-bad-disks-beside-a-laggard.md) | open |
|  | [After a power loss, five of six replicas wait for the operator if two of them have empty disks](two-empty-disks-of-six-wait.md) | open |
|  | [A plain ASGI middleware that owns a transaction can send 200 before its commit, where the Python package has no hook](unhooked-server-answers-before-its-commit.md) | open |
|  | [A cycle through a wait that no server reports, such as for an `asyncio.Lock`, lasts until a deadline](unreported-wait-hides-a-cycle.md) | open |
|  | [A Rust or Java owner that does not wait for its task commits the half that is done](unseen-helper-commits-half.md) | open |
|  | [A write that the Python package does not watch commits by itself, and stays after the abort around it](unwatched-python-write-commits-alone.md) | open |
|  | [A group of four whose machines reboot stays closed while half of the fleet is down](whole-group-waits-for-the-fleet.md) | open |
|  | [400 daemons that share four cores need 10 to 19 s to open after a reboot of all](wide-reboot-on-few-cores.md) | open |
|  | [A host whose clock is behind has its transactions pass others for a while, and be spared in deadlocks](wrong-clock-passes-others-at-first.md) | open |
|  | [With four replicas, the log of a dead host replaces no guardian that dies later](dead-ward-and-dead-guardian.md) | bound |
|  | [Backups of a much smaller fleet can serve old state](epoch-revived-without-a-census.md) | bound |
|  | [An operator's mistaken word that machines are off, or that no disk was restored, can lose commits if no host in reach knows better](false-word-loses-commits.md) | bound |
|  | [A host that is silent for a second, on a full network or short of CPU, counts as down, and its work aborts as `failure`](full-network-makes-a-host-count-as-down.md) | bound |
|  | [Through a Java pool, a row outlives its abort if another client makes its MariaDB table without XA during that branch](java-engine-check-misses-some-tables.md) | bound |
|  | [A resource that a Java program registers unchecked can lose a commit without being refused](java-enlisted-resource-is-not-watched.md) | bound |
|  | [A Java pool serves a table that another client has refilled, or restored alone in MariaDB](java-refilled-table-goes-unnoticed.md) | bound |
|  | [A transaction that never asked to commit keeps its locks on other hosts while its birth host's group has no majority](locks-outlast-their-birth-group.md) | bound |
|  | [An owner that has lost a lock can see a later commit and miss an earlier one, before it aborts](lost-lock-hides-an-earlier-commit.md) | bound |
|  | [A move goes ahead although the new member has just lost its disk](newcomer-without-its-copy.md) | bound |
|  | [Hosts that are restored from old copies serve without some commits, if no host in reach has seen those](old-copies-without-a-witness.md) | bound |
|  | [Three restored disks among a group's former members lose a commit if no host in reach has heard of the move](old-disks-undo-a-move.md) | bound |
|  | [Through the PostgreSQL proxy, an undeclared setting of hidden SQL ends with its transaction if you have said that all are declared](postgres-hidden-setting-is-not-declared.md) | bound |
|  | [A PostgreSQL table that is emptied and filled from an older dump is served without its later commits](postgres-refilled-table-goes-unnoticed.md) | bound |
|  | [Reads that you choose to leave unlocked, in PostgreSQL or Java, can see half of a transaction](postgres-unlocked-read-sees-half-a-commit.md) | bound |
| S4 | [A host that has missed several removals believes the removed keys](stale-host-believes-removed-keys.md) | bound |
| G5 | [Three bad disks of four can lose a commit unnoticed](three-bad-disks-across-reboots.md) | bound |
| S5 | [A server that lied about its own callers could keep their cycle at other servers standing](a-called-server-can-shield-a-cycle.md) | fixed |
|  | [A Rust client that gives an HTTP response up between its head and its body aborts nothing, so its retry commits the request twice.](abandoned-body-commits-twice.md) | fixed |
|  | [A plan that its owner has abandoned commits after its timeout](abandoned-plan-commits-after-its-timeout.md) | fixed |
|  | [`retire` after an interrupted restore left the name dead](abandoned-restore-blocks-its-name.md) | fixed |
|  | [One transaction's timeout cancels a shielded task that a Python server's handlers share](abort-cancels-another-transactions-task.md) | fixed |
|  | [`Door::join` tells the owner that its transaction is aborted when the door is not open, yet the transaction can still commit.](abort-from-a-closed-door-commits.md) | fixed |
|  | [`amalgam abort` could not stop a job that made checkpoints](abort-misses-a-job-that-checkpoints.md) | fixed |
| H20 | [`transact` returned before its abort was sent](abort-not-sent.md) | fixed |
|  | [A Python server keeps an aborted transaction's locks for ever if its handler has started a lasting thread](abort-waits-for-ever-for-a-helper-thread.md) | fixed |
|  | [After a rollback, an owner heard "aborted" for an id that had committed](abort-without-calls-was-not-forced.md) | fixed |
|  | [Python's `checkpoint` raises an abort although its work has committed](aborted-checkpoint-has-committed.md) | fixed |
|  | [Owners that have heard of an abort keep their places at the gateway](aborted-handles-fill-the-gateway.md) | fixed |
|  | [After `fleet accept-loss`, `amalgam outcome` calls an acknowledged commit aborted while another host still has its half](accepted-loss-calls-a-commit-aborted.md) | fixed |
|  | [Parallel calls that read a key and then add or append to it are vetoed](add-after-a-read-is-vetoed.md) | fixed |
|  | [`fleet add` cannot be run again for a host that never started, once one of its guardians has restarted](add-cannot-be-repeated.md) | fixed |
|  | [`service add` put a host back on a list while it was being removed](add-during-a-removal-strands-the-service.md) | fixed |
|  | [`service add` overwrote what a standby's own server had just committed](add-overwrites-a-fresh-commit.md) | fixed |
|  | [`service add` emptied a volatile store on the standby](add-wipes-a-volatile-store.md) | fixed |
|  | [An added host that had run without opening never opened after a second `fleet add`](added-again-after-a-short-run-never-opens.md) | fixed |
|  | [An added host that loses its disk before it has first opened needs the last resort](added-host-has-one-copy.md) | fixed |
|  | [The operator's word opened an added host of three replicas, and one bad disk then stalled it for good](added-host-opened-on-a-word.md) | fixed |
|  | [After all hosts were restored in place, a host that was added again repeated its ids](added-host-repeats-ids-after-a-restore-in-place.md) | fixed |
|  | [No backup could be taken between `fleet add` and the first start](added-host-stops-all-backups.md) | fixed |
|  | [`amalgam store` is vetoed by a store whose list of callers lacks the admin](admin-cannot-read-a-store-that-lists-its-callers.md) | fixed |
|  | [`amalgam store` refused an admin who was not also a client](admin-cannot-read-a-store.md) | fixed |
| W13 | [`fleet show` said "All is well" beside a hung disk or a cut, and `status` called stalled groups sound](all-is-well-beside-a-hung-disk.md) | fixed |
|  | [`fleet show` said that all was well while outcomes piled up](all-is-well-beside-an-unsettled-host.md) | fixed |
|  | [The simulator took any fault for the cause of any `failure`, and believed every `overload`](any-fault-excused-any-failure.md) | fixed |
|  | [Any server could keep a stopped PostgreSQL service from starting](any-server-could-mark-a-log.md) | fixed |
|  | [With early locks, a write after a vetoed append does nothing, and can crash the store](append-after-a-vetoed-one-is-dropped.md) | fixed |
|  | [A request that has joined over ASGI, or a store's handler, writes SQL that commits by itself](asgi-request-writes-without-joining.md) | fixed |
|  | [The audit excused whole runs from two of its rules](audit-excused-whole-runs.md) | fixed |
|  | [The audit called a timeout of the votes a missed deadline](audit-forgot-the-votes-time.md) | fixed |
|  | [A flow overwrites what its own call has changed in the background](background-call-is-overwritten.md) | fixed |
|  | [A FastAPI background task keeps its aborted transaction's locks for as long as it runs](background-task-holds-an-aborts-locks.md) | fixed |
|  | [The backlog of a jam filled the network again, just as the slow start ended](backlog-fills-the-network-again.md) | fixed |
|  | [While most hosts are down, `backup` believes a removal that a restore has undone, and its cut restores without that host](backup-believes-an-undone-removal.md) | fixed |
|  | [If a running host cannot store a change to the fleet, `backup` calls it down, takes an outdated config and exits with 0](backup-calls-a-refusing-host-down.md) | fixed |
|  | [A backup gave up while it waited for another](backup-gives-up-behind-another-backup.md) | fixed |
|  | [A backup's locks did not reach other machines](backup-locks-miss-other-machines.md) | fixed |
|  | [A backup took an added host with commits for one that had never run](backup-takes-a-host-with-commits-for-unborn.md) | fixed |
|  | [If the guardians of an added host lose their disks while it is down, `backup` exits with 0 and takes a cut without that host's data](backup-takes-a-stalled-log-for-an-unborn-one.md) | fixed |
|  | [Former members that were restored to just after a reopening revived that epoch](backups-revive-a-reopened-epoch.md) | fixed |
|  | [A streamed request could show a mix to a bearer on an old copy of its host](bearer-on-an-old-copy.md) | fixed |
|  | [A peer was given up to 75 ms less than the patience when answers had just become slow](beat-counted-for-more-than-it-took.md) | fixed |
|  | [`bench` reported cycles "without a victim" that had never closed](bench-counts-cycles-that-never-closed.md) | fixed |
|  | [A blocking Python owner loses the update of a pool's job that runs beside it](blocking-owner-loses-its-jobs-update.md) | fixed |
|  | [A blocking `tx.request` outlasts its deadline](blocking-request-outlasts-its-deadline.md) | fixed |
|  | [A clone that booted beside its running original could lose a commit beside a bad disk](booted-clone-with-a-generation.md) | fixed |
|  | [With three replicas, a branch that gave way to a snapshot was dropped in silence, or mixed into the other](branch-dropped-for-a-snapshot.md) | fixed |
|  | [A burst of deaths or of closed connections froze a daemon for up to 40 s](burst-of-events-freezes-a-daemon.md) | fixed |
|  | [A Rust server takes quadratic time when thousands of its handlers go on at once](burst-of-handlers-is-quadratic.md) | fixed |
|  | [A busy gateway says that a sound request was wrong](busy-gateway-calls-a-good-request-wrong.md) | fixed |
|  | [One EAGAIN from io_uring stopped the daemon with "the disk failed"](busy-ring-passes-for-a-failed-disk.md) | fixed |
| W12 | [A cached success was passed on as the handler's, and the stale read committed](cached-response.md) | fixed |
|  | [A Python handler's `loop.call_later` outlives its abort, and overwrites a later commit](call-later-writes-after-its-abort.md) | fixed |
|  | [While a fleet is half upgraded, a call that comes back to its own server is taken for a parallel one, and vetoed](callback-through-an-old-host-is-vetoed.md) | fixed |
|  | [An HTTP service without the middleware, or behind a proxy that drops the token, keeps its work although the caller is vetoed](callee-without-middleware-keeps-its-work.md) | fixed |
|  | [An HTTP service without the middleware that works and then answers 500 does that work on every retry](callee-without-middleware-repeats-its-work.md) | fixed |
|  | [A callee that does not join does its work for the handshake, and keeps it](callee-works-for-the-handshake.md) | fixed |
|  | [Calls that are made in turn are vetoed as parallel if a third is outstanding meanwhile](calls-in-turn-beside-a-slow-one-are-vetoed.md) | fixed |
|  | [Parallel calls of one transaction that pass a daemon of 0.2.0 can each read what the other then writes](calls-through-an-old-daemon-are-not-ordered.md) | fixed |
|  | [A call that is cancelled while it waits for its turn is never made, and the rest commits](cancelled-call-vanishes-in-a-retry.md) | fixed |
|  | [A veto is reported as `failure` if a confirmation is under way](cancelled-confirmation-hid-a-veto.md) | fixed |
|  | [If middleware outside `Join` cancels a request, its `def` endpoint outlives the abort, and overwrites a later commit](cancelled-def-endpoint-writes-after-its-abort.md) | fixed |
|  | [On Python 3.14, a transaction commits without a rejected call behind a cancelled `shield`](cancelled-shield-hides-a-rejection.md) | fixed |
|  | [Work that an operator has aborted runs again if its owner wakes after the deadline](cancelled-transaction-is-retried.md) | fixed |
|  | [`Carry` holds a streamed response of any size in memory](carry-reads-without-a-limit.md) | fixed |
|  | [The loss of one failure domain could block a census](census-panel-in-one-domain.md) | fixed |
|  | [A change to the fleet that had reached only silent hosts could take effect after a later one that conflicted with it](change-on-a-silent-host-returns.md) | fixed |
|  | [A map that kept changing kept a removed host in its group](changing-map-put-off-moves.md) | fixed |
|  | [`amalgam check` passed a decision that took 14.8 s beside two cut links and a hung disk](checker-excuses-cut-links.md) | fixed |
|  | [The history checker took a plan's wait for its turn for a stranded lock](checker-takes-admission-for-a-lock-wait.md) | fixed |
|  | [A Python checkpoint commits without a call that lacks its `await`](checkpoint-commits-without-an-unawaited-call.md) | fixed |
|  | [A nearly full store whose checkpoint was cut short took no writes until its limit was raised](checkpoint-cut-short.md) | fixed |
| H3 | [One host's checkpoints could fill the disks, and then stalled everybody on them](checkpoint-stalled-its-hosts.md) | fixed |
|  | [An idle transaction could still hold a store at its log limit, if it wrote just after the others were aborted](checkpoint-waits-for-a-late-writer.md) | fixed |
| S8 | [One user could fill a host with checkpoints, despite `user.transactions`](checkpoints-fill-host.md) | fixed |
|  | [A client that made checkpoints could hold a lock for ever](checkpoints-outlast-the-time-limit.md) | fixed |
|  | [After a burst on a narrow network, the hosts' checks of each other kept it full for good](checks-kept-up-a-jam.md) | fixed |
|  | [A handler that aborted with the reason `deadlock` vetoed the work, which was then not retried](claimed-deadlock-becomes-a-veto.md) | fixed |
|  | [The cleaner reused damaged segments whose records no replica had](cleaner-erased-unmended-damage.md) | fixed |
|  | [A log that has to clean in its last file does not outlive the loss of that file](cleaning-in-the-last-file.md) | fixed |
|  | [A client crashes a store by acknowledging events that do not exist yet](client-crashes-a-store.md) | fixed |
|  | [A client replaces the saved result of another's idempotency key](client-erases-anothers-saved-result.md) | fixed |
|  | [A client could write lines of its own into the daemon's log](client-forges-lines-for-the-operator.md) | fixed |
|  | [Any client can read and delete a store's events](client-reads-and-deletes-events.md) | fixed |
|  | [A store's clients can choose keys that make its lock table slow](clients-can-choose-keys-that-collide.md) | fixed |
|  | [A transaction from a host whose clock was ahead was turned away from an empty queue](clock-ahead-turned-away-from-an-empty-queue.md) | fixed |
|  | [A host whose calendar began again in 1970 refused every peer](clock-in-1970-refused-all-peers.md) | fixed |
|  | [A jump of the store's clock lets an idempotent request run twice](clock-jump-repeats-an-order.md) | fixed |
|  | [After a step of its clock, the relay deletes events that NATS has not synced](clock-step-makes-the-relay-lose-events.md) | fixed |
|  | [A successor that shared its old machine's id passed for a reboot, and a confirmed commit was lost](clone-with-the-same-machine-id.md) | fixed |
|  | [A cloned or rolled-back machine can lose a commit beside another bad disk](cloned-machine-beside-a-bad-disk.md) | fixed |
|  | [Each closed connection looked at every plan of its host](closed-connection-looks-at-every-plan.md) | fixed |
|  | [A collector's password was written to the log, and was not sent to the collector](collector-password-is-logged-and-not-sent.md) | fixed |
|  | [Commands panicked when their reader had gone](commands-panic-on-a-closed-pipe.md) | fixed |
|  | [A host that was behind committed a transaction after its deadline](commit-after-deadline.md) | fixed |
|  | [The last copies of a commit were dropped in silence after a reopening from a ward that had been set back](commit-written-over-before-a-reopening.md) | fixed |
|  | [A store can stay closed for seconds while a birth host that has rebooted compares its log with a third host](comparing-host-holds-up-a-fence.md) | fixed |
|  | [A host that was cut off during its roll call stopped without need if its guardians changed members meanwhile](comparing-host-that-misses-a-move-stops.md) | fixed |
|  | [An unused function that computes a setting's name, as in current_setting('app.' || key), vetoes every transaction of two calls that leaves a deferred trigger.](computed-setting-name-vetoes-commits.md) | fixed |
|  | [`REFRESH MATERIALIZED VIEW CONCURRENTLY` passes a reader's lock, so one transaction reads two values of a row and commits.](concurrent-refresh-passes-a-reader.md) | fixed |
|  | [A handler's `confirm` succeeded although it had read what a forgotten call wrote](confirm-missed-a-forgotten-write.md) | fixed |
|  | [Consent to one loss of a named service let it open empty after the next](consent-covers-a-later-loss.md) | fixed |
|  | [`service move --accept-data-loss` left its consent in the map although nothing was lost](consent-outlives-a-move.md) | fixed |
|  | [A rolled-back host agreed to forget a commit that it had yet to collect](consent-to-forget-outlived-its-term.md) | fixed |
|  | [`amalgam-container install` took half an archive for a host](container-installs-half-a-host.md) | fixed |
|  | [`fleet replace` dropped a list of callers if the operator's directory had been copied](copied-directory-outranks-the-guardians.md) | fixed |
|  | [A transaction could read half of another from hosts that were restored from copies of different times](copies-of-different-times-serve-halves.md) | fixed |
|  | [Copies of a host that met at the gate kept all disks of its groups busy](copies-outbid-each-other-without-pause.md) | fixed |
|  | [A backup that was copied as the manual said was refused](copy-by-the-manual-is-no-backup.md) | fixed |
|  | [`restore --service` made a copy that was open to all, if the service's list was later than the cut](copy-from-before-a-list-is-open.md) | fixed |
|  | [A crash loop on a full disk could use up the cleaner's reserve](crash-loop-on-a-full-disk.md) | fixed |
|  | [A host that kept crashing could stop cleaning its log for good](crash-loop-stopped-cleaning.md) | fixed |
|  | [Beside a crowd of other knots, everybody in a queue was aborted for one cycle through it](crowd-of-knots-turned-a-queue-away.md) | fixed |
|  | [A large report made all its quick searches in one turn of the event loop](crowd-of-searches.md) | fixed |
|  | [If other programs delay every call by 25 ms, a slow service can hold back all owners of a host](crowded-machine-holds-back-owners.md) | fixed |
|  | [Hosts with many long waits all pinged in the same moment, and so kept their slow starts low](crowds-were-pinged-in-step.md) | fixed |
|  | [Through the PostgreSQL proxy, a driver's cursor outlives `ROLLBACK TO` its savepoint, and gives rows that were rolled back.](cursor-outlives-its-savepoint.md) | fixed |
|  | [A cut dropped the list of callers of a host that was down, so its restored service was open to all](cut-drops-a-down-hosts-list.md) | fixed |
|  | [A cut that was dated in the future stopped all pruning](cut-from-the-future-stops-pruning.md) | fixed |
|  | [A connection that breaks during a gRPC request to a Rust service vetoes the transaction, so `transact` does not retry.](cut-grpc-upload-becomes-a-veto.md) | fixed |
|  | [A cut gave a host that was down the config of the last command, and not the one that it ran with](cut-has-a-down-hosts-old-rights.md) | fixed |
|  | [A cut held an access policy that had been revoked](cut-holds-an-outdated-access-policy.md) | fixed |
|  | [After a reboot, nested calls fail for as long as the link between their birth host and their last host is cut](cut-link-after-a-reboot-fails-nested-calls.md) | fixed |
|  | [A dropped removal took effect through one host that was cut off, and a named service vanished with its data](cut-off-host-lets-a-dropped-removal-in.md) | fixed |
|  | [A streamed Python response that is cut short passes for whole](cut-response-passes-for-whole.md) | fixed |
|  | [A new cut reused a damaged file](cut-reuses-a-damaged-piece.md) | fixed |
|  | [An upload to a Python service that breaks off is a veto](cut-upload-becomes-a-veto.md) | fixed |
|  | [A deadlock between two scanners stands until a third scanner ends](cycle-behind-a-slow-scan.md) | fixed |
| W5 | [A cycle through a deferred constraint ended as a conflict](cycle-through-a-deferred-constraint.md) | fixed |
|  | [During a slow start, a cycle beside cut links could stand for over 3 s](cycles-beside-cuts-in-a-lull.md) | fixed |
| W5 | [With default settings, one real cycle in twenty ended as `conflict`](cycles-ended-as-conflict.md) | fixed |
|  | [A restart of a daemon kept the followers from completing a handover whose leader was lost](daemon-restart-in-an-unannounced-handover.md) | fixed |
|  | [A daemon's restart makes each of its stores replay all its data, although their processes have lived on](daemon-restart-replays-living-stores.md) | fixed |
|  | [A record could rot on one running host after another, until no copy was left](damage-gathers-unnoticed.md) | fixed |
|  | [Damage to a log's last forces passed for a torn tail, although its mirror had them](damaged-force-passed-for-a-torn-tail.md) | fixed |
|  | [One damaged manifest ended a series of backups](damaged-old-cut-stops-all-backups.md) | fixed |
|  | [A dead copy's knock and a takeover together left a healthy host down](dead-copy-and-a-takeover.md) | fixed |
|  | [A candidate that went deaf kept its guardians from taking over](deaf-candidate-holds-up-a-takeover.md) | fixed |
|  | [A host that hears nothing but sends much is called overloaded, so work aborts as `overload` in place of `failure`](deaf-host-passes-for-overloaded.md) | fixed |
|  | [A host with an empty disk was never rebuilt, once most of the first hosts had been removed](deaf-with-old-rosters.md) | fixed |
|  | [A server that writes faster than the disks delays its host's decisions](decision-waits-behind-a-servers-records.md) | fixed |
| H21 | [A host that lacked over 8 MiB of changes to the map could never be told them](decrees-outgrow-a-frame.md) | fixed |
|  | [A deep chain of nested calls over slow links never commits](deep-chains-outlast-the-vote.md) | fixed |
|  | [Waiters for a lock take all of FastAPI's threads, and its holder gets none](def-endpoints-jam-on-one-key.md) | fixed |
|  | [With the defaults, hot keys and narrow networks are overrun by a load that they used to carry](defaults-carry-less-load.md) | fixed |
|  | [A deferred trigger now runs before a transaction's later calls if they have any other setting, so a broken rule commits.](deferred-trigger-runs-before-later-calls.md) | fixed |
|  | [In a transaction of two calls, a deferred trigger sees an empty string for a setting that nobody has ever set, and stores a wrong value.](deferred-trigger-sees-an-unset-setting-as-empty.md) | fixed |
|  | [Deploying a large named service by a second process moves it to a standby that runs the old version](deploy-leaves-the-old-version-serving.md) | fixed |
|  | [A deposed leader took itself for a machine that had been set back](deposed-leader-thought-itself-set-back.md) | fixed |
|  | [A Java pool's cycle is not broken if one member waits while PostgreSQL describes its statement, as it does whenever Spring's JdbcTemplate gets a null argument.](described-statement-hides-a-cycle.md) | fixed |
|  | [A server's force waited for room that only its own checkpoint could free](diary-waited-for-its-own-garbage.md) | fixed |
|  | [`fleet discard --on` panicked for a host that does not exist](discard-on-an-unknown-host-panics.md) | fixed |
|  | [Django's cache keeps a page that shows an aborted write](django-cache-keeps-an-aborted-page.md) | fixed |
|  | [Django runs its `on_commit` hooks for joined work that then aborts](django-commit-hook-runs-for-an-abort.md) | fixed |
|  | [Django's `on_commit` hooks are dropped without a word if their transaction commits and has only read](django-drops-a-readers-hooks.md) | fixed |
|  | [A joined Django request got 503 if the transaction that set its time zone aborted](django-login-aborts-before-the-join.md) | fixed |
|  | [With `ATOMIC_REQUESTS`, a transaction commits without the work that Django has rolled back](django-rolls-joined-work-back-in-silence.md) | fixed |
|  | [Without the middleware, a `@joined` Django view does its work for the handshake, and keeps it](django-view-works-for-the-handshake.md) | fixed |
| H15 | [Removing the dead host that a group waited for was refused, because the group waited](documented-cure-was-refused.md) | fixed |
|  | [Two servers that denied their waits could keep a cycle standing at an honest server of the same user and host](doubted-user-hid-its-honest-servers.md) | fixed |
|  | [`fleet drain` of another host, or `fleet resume`, silently completes an abandoned removal, and puts later commits out of reach](drain-completes-an-abandoned-removal.md) | fixed |
|  | [`relay --drain` exits with 0 and leaves a committed event behind](drain-misses-an-acknowledged-event.md) | fixed |
|  | [A move that was under way gave a seat to a host that had just been drained](drained-host-got-a-seat.md) | fixed |
|  | [`fleet drain` succeeded although the host had refused the change](drained-host-still-begins-work.md) | fixed |
|  | [A convoy that drains turns away owners that block nobody](draining-convoy-refuses-owners.md) | fixed |
|  | [A draining convoy can still turn away some owners under a light load](draining-convoy-still-refuses-some.md) | fixed |
|  | [If a service was down at a cut and its database has since failed over, a restore drill commits in that live database, and the live service can no longer start.](drill-takes-a-promoted-live-database.md) | fixed |
|  | [A stalled removal that another command has declared dropped still takes effect, and a named service vanishes with its data](dropped-removal-still-takes-effect.md) | fixed |
|  | [A `retire` that only counted made backups forget a database](dry-retire-hides-a-missing-restore-point.md) | fixed |
|  | [Each end of a plan costs a store work for all its waiters](each-end-of-a-plan-wakes-all-waiters.md) | fixed |
|  | [In a PostgreSQL database with some hundreds of triggers, each statement that is unlocked or not keyed takes over a second, so ordinary transactions time out.](each-scan-takes-a-second-in-a-large-schema.md) | fixed |
|  | [A cut of the previous release cannot be restored if one config has a limit of 0, although `backup verify` calls it intact](earlier-cut-with-a-zero-limit-cannot-be-restored.md) | fixed |
|  | [An asyncio owner that read its id as it began failed beside another's large call](early-id-fails-beside-a-large-call.md) | fixed |
|  | [`restore --machines a,b,c,d` refuses a cluster whose last hosts are at the edge, although they would fit](edge-hosts-break-the-manuals-restore.md) | fixed |
|  | [A replica filled a gap from spares that nobody had said they lacked](empty-answer-about-another-gap.md) | fixed |
|  | [A last resort from empty replicas used terms again, so that `outcome` was wrong both ways](empty-last-resort-reuses-terms.md) | fixed |
|  | [A host with an empty disk made a new log before the rest of the fleet was upgraded](empty-log-is-upgraded-alone.md) | fixed |
| H20 | [The guide's `Meter` could not start again after a crash](empty-record-at-restart.md) | fixed |
|  | [Transactions that were handed over and never taken counted against their user's limit for an hour after they had ended](ended-hand-overs-counted-for-an-hour.md) | fixed |
|  | [Hand-overs that nobody took go on shrinking other users' shares of transactions after they have ended](ended-hand-overs-shrink-others-shares.md) | fixed |
|  | [A host that guarded hundreds of groups could clean its log for ever](endless-cleaning.md) | fixed |
|  | [A Python HTTP endpoint's work in `asyncio.to_thread` outlives its abort, and overwrites a later commit](endpoints-thread-writes-after-its-abort.md) | fixed |
|  | [A disk is old unnoticed if its last writes before a crash read as zeros, and their mirror cannot be read](erased-force-beside-an-unreadable-mirror.md) | fixed |
|  | [A failed `joined` block passes for a 200 if the response carries its error](error-extension-skips-the-check-of-the-block.md) | fixed |
|  | [A disk or a service manager that hangs could freeze a whole daemon](event-loop-waits-for-files.md) | fixed |
|  | [Events come out of order after a power loss or a takeover](events-out-of-order-after-a-power-loss.md) | fixed |
|  | [Events that were published under one exclusive lock are delivered out of order if that lock is in another host's store](events-under-another-stores-lock-are-swapped.md) | fixed |
| L16 | [In the freight example, uploading "manifest 2" replaced the file "manifest"](example-name-with-space.md) | fixed |
|  | [A FastAPI exception handler that redirects to an error page commits half of an endpoint's work](exception-handler-redirects-half-the-work.md) | fixed |
|  | [An exception leaves Python's `with` block although what led to it was stale](exception-leaves-a-with-block-unconfirmed.md) | fixed |
|  | [`restore --service` refused the service of a host that had died before an upgrade from a log format before 8](excused-hosts-service-cannot-be-restored.md) | fixed |
|  | [`fleet upgrade --without` sent the operator back to 0.3.0 although the upgrade had gone ahead](excused-upgrade-is-called-unfinished.md) | fixed |
|  | [Expired idempotency keys keep a store full](expired-keys-keep-a-store-full.md) | fixed |
|  | [After an error from `accept`, waiting connections were not served until another came](failed-accept-left-connections-waiting.md) | fixed |
|  | [A stream of server-sent events that fails halfway is retried](failed-event-stream-is-retried.md) | fixed |
|  | [A user directory that failed took its users' rights away](failed-lookup-revoked-rights.md) | fixed |
|  | [A Python transaction is vetoed for the error of another under the same `gather`](failed-sibling-vetoes-a-transaction.md) | fixed |
|  | [A Python transaction commits half of a thread that has failed, or of a task whose children made its calls](failed-thread-commits-half.md) | fixed |
|  | [After the last resort from a busy host's whole log, its guardians falsely say that commits may be lost](false-alert-after-a-last-resort.md) | fixed |
|  | [A member that returned during a reopening raised the alert about lost commits](false-alert-after-a-reopening.md) | fixed |
|  | [`AmalgamMajorityWasBehind` fired after disks had been replaced in turn](false-alert-of-old-disks.md) | fixed |
|  | [A Python task that fans out five calls between its read and its write loses a parallel update](fan-out-hides-a-lost-update.md) | fixed |
|  | [After a group is restored whole, a transaction of its lost run can stay undecided](far-id-stayed-undecided.md) | fixed |
|  | [A host without guardians took a far peer for a full network](far-peer-passed-for-a-queue.md) | fixed |
|  | [Guardians that were near each other deposed a healthy ward that was far away](far-ward-was-deposed.md) | fixed |
|  | [Three faults around the fence](faults-around-the-fence.md) | fixed |
|  | [Five faults in the first version of the commit with one force](faults-of-the-one-force-commit.md) | fixed |
|  | [A store stayed closed for up to 400 ms after guardians had taken over to answer its fence](fence-waited-for-its-repeat.md) | fixed |
|  | [A damaged disk that had much to fetch could fill up before it was cleaned](fetch-past-a-hole-fills-the-disk.md) | fixed |
|  | [Former members that start again as `init` made them revive their first epoch](first-disks-revive-an-ended-epoch.md) | fixed |
|  | [A guardian whose first round trip met a stall delayed takeovers by most of a second](first-round-trip-met-a-stall.md) | fixed |
|  | [A cluster that was restored in place to before its first start repeated its ids](first-run-repeats-ids.md) | fixed |
|  | [With five replicas the alerts came one failure too late](five-replicas-lose-their-majority-unalerted.md) | fixed |
|  | [A flow may change a row that another has read, by an unlocked function or by giving it another key](flows-miss-two-kinds-of-postgres-write.md) | fixed |
|  | [A Python client that follows a handler's redirect makes `transact` retry until its patience ends](followed-redirect-is-retried.md) | fixed |
|  | [`force_retry` does not make a snapshot's work run again](forced-retry-misses-a-snapshot.md) | fixed |
| L3 | [Another cluster's `cluster.changes` on one host erased every replica of a log](foreign-changes.md) | fixed |
| L4 | [Another cluster's segments on one host overwrote the three sound replicas](foreign-segments.md) | fixed |
| L1 | [Stored values that looked like frame headers made sound logs count as damaged](forged-headers.md) | fixed |
|  | [A host whose log had lost a move served its old copy beside the real one](forgotten-standby.md) | fixed |
|  | [Guardians that hold two branches of a log cannot take over without their ward](forked-guardians-wait-for-their-ward.md) | fixed |
|  | [After a failover, the former host confirmed forces of records that the service never got](former-host-confirms-a-lost-force.md) | fixed |
|  | [A handler on a host that has not heard of its service's failover can read old values](former-host-shows-a-handler-old-values.md) | fixed |
|  | [A former primary that restarts takes the PostgreSQL service off its sound successor, and the service advises giving commits up.](former-primary-shuts-out-its-successor.md) | fixed |
|  | [The service's user on a former standby could read the live store](former-standbys-user-reads-the-store.md) | fixed |
|  | [A newly named service that has never opened can stay closed if a standby is listed ahead of its first host](founder-and-standby-refuse-each-other.md) | fixed |
|  | [The group of an added host never opens if its guardians heard the founder too early](founder-is-asked-only-once.md) | fixed |
| S8 | [A request took 700 MiB to decode before anybody had judged it](frames-decoded-first.md) | fixed |
|  | [A transaction could abort as `failure` after its guardians had restarted in turn, or just after a cut had healed](fresh-seeds-abort-needlessly.md) | fixed |
|  | [At a key with a steady crowd, the oldest in line could wait five times as long as is fair](fresh-work-passed-a-line-for-ever.md) | fixed |
| G6 | [A replaced host whose clock had stood still answered from before an acknowledged commit](frozen-clock.md) | fixed |
|  | [A daemon exited when its log was on a full btrfs](full-copy-on-write-disk.md) | fixed |
|  | [A full disk could be cleaned without end](full-disk-cleaned-in-vain.md) | fixed |
|  | [A full disk did not show if the cleaner's reserve was more than the spares hold](full-disk-did-not-show.md) | fixed |
|  | [A daemon that waited for room on its disk held up its machine's boot](full-disk-held-up-the-boot.md) | fixed |
|  | [The mark of a full disk lapsed for a moment](full-disk-mark-lapsed.md) | fixed |
|  | [A host that could not store a change to the map never took it](full-disk-missed-a-change.md) | fixed |
| H3 | [A disk that filled once stayed full for ever, although most of it was garbage](full-for-ever.md) | fixed |
| H3 | [A guardian that had filled its disk during a checkpoint stayed full after that was complete](full-guardian-never-heard-the-tail.md) | fixed |
| H1 | [A fleet whose network was briefly full collapsed, and stayed down under its usual load](full-network.md) | fixed |
|  | [A service whose disk is full is restarted at doubling intervals for a standby that has no room either](full-service-yields-to-a-standby-without-room.md) | fixed |
|  | [A store that was full of saved replies refused plans for ever, although those had expired](full-store-refused-plans-after-its-keys-expired.md) | fixed |
|  | [A server that filled a sweep could have the callers of other servers aborted](full-sweep-turned-bystanders-away.md) | fixed |
|  | [A backup whose disk was full never deleted its expired cuts](full-vault-is-never-pruned.md) | fixed |
|  | [A setting that a function makes for one transaction lasts for the proxy's whole session if that function also has a RESET of it, so the next transaction sees another tenant's rows.](functions-local-setting-outlives-its-commit.md) | fixed |
|  | [A function that inserts a row and uses that row's own currval is vetoed, if its transaction has drawn from that sequence before.](functions-own-currval-is-vetoed.md) | fixed |
|  | [After a function's RESET, a client of the proxy loses that setting of its connection string for the rest of its session, so later writes go to another schema.](functions-reset-drops-a-logins-setting.md) | fixed |
|  | [The proxy silently drops a function's setting for the session if that function also has a RESET of it, so the next transaction sees the former tenant's rows.](functions-session-setting-is-dropped.md) | fixed |
|  | [The fuzzers' cluster met an objection only by luck](fuzzers-met-no-objection.md) | fixed |
|  | [After a reopening, two bad disks lost a commit without a wait](gate-skipped-members-after-a-reopening.md) | fixed |
|  | [The gateway changed its answer to a repeated commit, and its example clients changed values](gateway-changed-its-answer.md) | fixed |
|  | [After a rollback, the gateway gave wrong outcomes to clients on other machines](gateway-client-outlives-a-rollback.md) | fixed |
|  | [The gateway commits although its client has not read a call's rejection](gateway-commits-past-an-uncounted-rejection.md) | fixed |
|  | [A gateway exits if it starts, or takes over, while its daemon is away](gateway-exits-while-its-daemon-restarts.md) | fixed |
|  | [A gateway's client that gives no `status` commits after a rejection that it took for a success](gateway-hides-a-rejection-without-a-status.md) | fixed |
|  | [A request that is sent to the gateway again runs twice, and commits](gateway-runs-a-repeated-request-twice.md) | fixed |
|  | [After a restart, the gateway calls a reader aborted that it had called committed](gateway-takes-back-a-commit.md) | fixed |
|  | [The gateway takes equal calls in turn for a repeat, if others run beside them](gateway-takes-sequential-calls-for-a-repeat.md) | fixed |
|  | [Records that the last resort had given up could pass for new ones](given-up-records-came-back.md) | fixed |
|  | [A replacement that guarded nobody crashed as it gave up its own replica](giving-up-the-only-replica-crashed.md) | fixed |
|  | [The Go example's client stores the base64 of bytes that are nested in a request](go-client-garbles-a-batch.md) | fixed |
|  | [After `rotate --authority` has spared a host that was down, each host that goes back to the previous release shuts that host out](going-back-shuts-out-a-spared-host.md) | fixed |
| W15 | [A good token got 403 when its server was at a limit](good-token-forbidden.md) | fixed |
|  | [In a gridlock beside hosts that were 400 ms slower than the rest, a cycle could stand for 3 s](gridlock-beside-slow-hosts.md) | fixed |
| W1 | [A gRPC reply that was lost after its head aborted nothing, so a retry paid twice](grpc-reply-lost-after-head.md) | fixed |
|  | [A gRPC-Web stream that fails counts as a success](grpc-web-commits-half-a-handler.md) | fixed |
|  | [A reply or commit at the gateway overtakes a request whose body is still arriving](half-a-call-commits-during-an-upload.md) | fixed |
|  | [The first segment of a new log had half a mirror](half-a-mirror.md) | fixed |
|  | [A half restored service was restored again as if it were whole](half-restored-service-passes-for-whole.md) | fixed |
| H16 | [Whoever took a transaction over was turned away from a convoy](handed-over-turned-away.md) | fixed |
|  | [The gateway tells a handler that has replied of an abort that never happened](handler-hears-aborted-for-a-commit.md) | fixed |
| H20 | [One panic in a Rust handler ended its whole server](handler-panic.md) | fixed |
| W16 | [A handler could see a mix, in a transaction that was bound to abort](handler-sees-a-mix.md) | fixed |
|  | [A handler's abort waits for the handler's own call](handlers-abort-waits-for-its-own-call.md) | fixed |
|  | [The gateway misses a hang-up that follows a blank line](hang-up-after-a-blank-line-is-missed.md) | fixed |
|  | [After a Python checkpoint that lost its heir, `resolve` calls the next step committed](heir-keeps-a-committed-id.md) | fixed |
|  | [After a rollback, a checkpoint's locks could go to a transaction that had already voted](heir-voted-before-it-had-the-locks.md) | fixed |
|  | [An endless stream of events beside a dependency's transaction sends nothing, and never fails](held-event-stream-never-answers.md) | fixed |
|  | [Flows that update different rows are vetoed if a trigger inserts into one table of history](history-trigger-vetoes-flows.md) | fixed |
| H21 | [A cycle stood for good if its holders had no branch, and no link, where they were awaited](holder-without-a-branch-has-no-detour.md) | fixed |
|  | [Past the limit of a few keys, every owner without tries to spare waited for seconds](holds-fed-the-thrashing.md) | fixed |
|  | [One rotten bit could leave a returning guardian's disk full for ever](hole-held-the-cleaner-for-new-records.md) | fixed |
|  | [An entry that had been given up could stand in for its rotten replacement](hole-revived-a-dropped-entry.md) | fixed |
|  | [One rotten frame could cost a replica many records that were intact](hole-took-intact-records.md) | fixed |
|  | [A host that was back from an outage could be called overloaded](host-that-is-back-passes-for-overloaded.md) | fixed |
|  | [A host that was down during `fleet refound` opened a service with its superseded copy](host-that-missed-the-last-resort-opens-an-old-copy.md) | fixed |
|  | [The first call to a host that had started a moment later failed](host-that-starts-later-counts-as-down.md) | fixed |
|  | [After a pause, hot keys at their limit jammed for seconds in about one run of ten](hot-keys-jam-after-a-pause.md) | fixed |
|  | [A change to the fleet froze a host whose disk hung](hung-disk-and-a-fleet-change-freeze-a-host.md) | fixed |
| H2 | [One hung disk left transactions undecided for as long as it hung](hung-disk.md) | fixed |
|  | [A service whose process hung did not fail over](hung-service-does-not-fail-over.md) | fixed |
|  | [A standby whose process hangs takes the service over, and keeps it from a sound standby](hung-standby-keeps-a-service-from-a-sound-one.md) | fixed |
|  | [After SIGHUP, a relay's delivery runs on and lands after later events](hung-up-relay-leaves-its-delivery-running.md) | fixed |
|  | [A machine vouched for its old state although its hypervisor had shown that it was set back](hypervisor-generation-was-ignored.md) | fixed |
|  | [A binary result below the limit is rejected, and Python and Rust misread each other's](idempotent-result-below-the-limit-is-rejected.md) | fixed |
| S8 | [A connection with one unread byte could keep 8 MB of the daemon's memory](idle-buffers.md) | fixed |
|  | [An idle host that is cut off from all its peers stays ready, and `service move`, `service list` and `fleet reopen` say that all is well](idle-cut-off-host-passes-for-ready.md) | fixed |
|  | [An idle standby that had given up a claim never claimed again](idle-standby-never-claims-again.md) | fixed |
|  | [`amalgam init` overwrote an `authority.key` that lay in its directory without a cluster file](init-overwrote-a-key.md) | fixed |
|  | [In Python frameworks other than Starlette, middleware inside `Join` that ends a body after an error commits half of a handler's work](inner-middleware-commits-half-an-endpoint.md) | fixed |
|  | [A flood of questions from an inspector froze the host that they were about](inspector-freezes-another-host.md) | fixed |
|  | [`amalgam-install-host` broke full paths in a config](install-host-breaks-absolute-paths.md) | fixed |
|  | [If `/var/lib/amalgam` is a link, `amalgam-install-host` overwrites the log that is there](install-host-overwrites-a-linked-log.md) | fixed |
|  | [`amalgam-install-host` and `amalgam-container install` exit with 0 but leave a host that cannot start, if its config is valid but spelled another way](install-scripts-break-configs-that-a-daemon-takes.md) | fixed |
| L15 | [`amalgam-install-host` moved the log of a daemon that was running](install-under-a-running-daemon.md) | fixed |
|  | [Every user of a machine could read the installed config, with its collector's password](installed-config-is-open-to-all.md) | fixed |
|  | [`amalgam-install-host` left a dangling link in the place of the log](installed-log-dangled.md) | fixed |
|  | [A cut from a read-only directory had no configs](intact-cut-cannot-be-restored.md) | fixed |
| H15 | [Commands that were interrupted left wrong advice, or could not be run again](interrupted-commands.md) | fixed |
|  | [An interrupted `init` could not be repeated in a directory that had existed](interrupted-init-cannot-be-repeated.md) | fixed |
|  | [If `pg_restore --jobs` is interrupted, the service takes the half-loaded database for whole, and serves empty tables.](interrupted-parallel-restore-is-served.md) | fixed |
|  | [An interrupted `fleet readdress` cannot be repeated, so a renumbered cluster stays closed](interrupted-readdress-cannot-be-repeated.md) | fixed |
|  | [If `rotate --authority` dies together with its arbiter, the next command leaves the operator locked out of the whole fleet](interrupted-rotation-locks-the-operator-out.md) | fixed |
|  | [An interrupted `fleet set` could undo a later one](interrupted-word-undoes-a-later-one.md) | fixed |
| S5 | [A client could abort others' transactions, or keep their cycles standing, with invented waits](invented-waits.md) | fixed |
|  | [A Java program that goes back to the earlier jar and is upgraded again is refused its sound database](jar-rollback-makes-the-pool-refuse.md) | fixed |
|  | [A Java transaction that has lost a lock is shown half of another's commit, even after `confirm`](java-aborted-transaction-sees-a-mix.md) | fixed |
|  | [A Java pool that starts beside an ordinary bulk writer on MariaDB refuses all work while that goes on](java-bulk-writer-is-taken-for-a-dump.md) | fixed |
|  | [A Java pool's check for searches erases a statement's warnings, and FOUND_ROWS() after a comment with a semicolon](java-check-erases-warnings-and-counts.md) | fixed |
|  | [A checkpoint drops the counter that an earlier jar has logged, so a restored database is accepted](java-checkpoint-drops-an-earlier-counter.md) | fixed |
|  | [Closing a Java program just after a switchover can leave a branch of the pool's own prepared](java-close-leaves-the-pools-own-branch.md) | fixed |
|  | [A Java pool accepts a database that is up to two seconds of commits ahead of its restored cluster, so those commits are half there](java-cluster-restored-just-behind-its-database.md) | fixed |
|  | [A Java commit is lost if recovery finishes it while its MariaDB session closes](java-commit-lost-as-its-session-closes.md) | fixed |
|  | [Java's `resume` accepts a transaction that has committed](java-committed-transaction-can-be-resumed.md) | fixed |
|  | [Java transactions that wait for each other in PostgreSQL's prepare hang for ever](java-cycle-in-prepare-never-ends.md) | fixed |
|  | [A Java cycle through a suspended transaction lasts until a deadline](java-cycle-through-a-suspended-transaction.md) | fixed |
|  | [A Java program that dies or stands still keeps its PostgreSQL database from all other programs](java-dead-program-keeps-the-turn.md) | fixed |
|  | [A deadlock in `ResultSet.next` comes out of Java's `transact` with no retry](java-deadlock-in-a-result-is-not-retried.md) | fixed |
|  | [Beside a synchronous standby, a Java transaction that asks PostgreSQL for its debugging lines never commits](java-debug-lines-fail-a-commit.md) | fixed |
|  | [A deferred trigger's refusal makes Java's `transact` try again for 30 s](java-deferred-veto-is-retried-as-failure.md) | fixed |
|  | [A Java read outside a transaction misses a commit if PostgreSQL's driver does not list other roles' prepared branches](java-driver-hides-other-roles-branches.md) | fixed |
|  | [MariaDB's driver 3 can replay a Java branch on a new connection, and so hide that it has lost its locks](java-driver-replays-a-branch.md) | fixed |
|  | [A Java pool serves a half-loaded data-only dump of PostgreSQL if another role loads it with psql](java-dump-that-another-role-loads-is-served.md) | fixed |
|  | [A Java pool serves a half-loaded MariaDB dump that was made with --complete-insert](java-dump-with-column-names-is-served.md) | fixed |
|  | [Recovery can lose the commit of a MariaDB connection that a Java program has enlisted itself](java-enlisted-commit-lost-as-its-session-closes.md) | fixed |
|  | [A MariaDB or PostgreSQL connection that a Java program enlists itself can lose a commit, and its database is used on](java-enlisted-database-is-not-watched.md) | fixed |
|  | [`transact` does not try again after the database's own deadlock on a connection that a Java program enlists itself](java-enlisted-deadlock-is-not-retried.md) | fixed |
|  | [On an enlisted PostgreSQL connection with autocommit off, a commit is acknowledged before it is applied, and the next transaction misses it](java-enlisted-postgres-without-autocommit.md) | fixed |
|  | [Reads on a connection that a Java program enlists itself can see half of a commit, and in PostgreSQL miss an acknowledged one](java-enlisted-reads-are-not-guarded.md) | fixed |
|  | [The receipts of enlisted MariaDB connections abort transactions beside a dump, and all with a statement binlog](java-enlisted-receipts-abort-sound-work.md) | fixed |
|  | [A PostgreSQL table with the commits of enlisted connections is served after a restore of that table alone](java-enlisted-restored-table-is-served.md) | fixed |
|  | [A deadlock's victim that waits in the database on an enlisted connection keeps its rows until a deadline](java-enlisted-victim-keeps-its-cycle.md) | fixed |
|  | [A Java synchronization that waits for another thread's work hangs for ever](java-flush-on-another-thread-hangs.md) | fixed |
|  | [Java's recovery rolls a prepared branch back when its outcome is forgotten](java-forgotten-branch-is-rolled-back.md) | fixed |
|  | [An aborted Java transaction keeps its rows while its database takes no connections](java-full-database-keeps-an-aborts-rows.md) | fixed |
|  | [A full-text search in a Java transaction sees half of a commit](java-fulltext-search-sees-a-mix.md) | fixed |
|  | [A Java pool serves a database while its dump is still being loaded](java-half-loaded-dump-is-served.md) | fixed |
|  | [A MariaDB session whose client has vanished keeps a Java commit prepared for hours](java-half-open-session-blocks-recovery.md) | fixed |
|  | [A Java transaction can see half of a commit through a full-text search in a MariaDB view or routine whose text its pool has not read](java-hidden-fulltext-search-sees-a-mix.md) | fixed |
|  | [A Java transaction can see half of a commit through a full-text search that its user cannot see, if the same statement spells another that does not run](java-hidden-search-takes-anothers-place.md) | fixed |
|  | [A suspended Java transaction goes on after its inner one has changed a PostgreSQL function, enum or table that it had read](java-inner-transaction-changes-a-definition.md) | fixed |
|  | [`setTransactionIsolation` in a Java transaction on MariaDB succeeds and does nothing](java-isolation-setter-does-nothing.md) | fixed |
|  | [A Java pool serves half of a dump in a new MariaDB, whose ids are those of the former one](java-load-into-a-new-server-passes.md) | fixed |
|  | [A Java pool may serve an unfinished load into another server](java-load-into-another-server-may-pass.md) | fixed |
|  | [A Java transaction that sets a role in PostgreSQL stays prepared after its commit](java-local-role-leaves-a-commit-prepared.md) | fixed |
|  | [A Java transaction that turns `synchronous_commit` off votes before its standby has the branch](java-local-synchronous-commit-skips-the-standby.md) | fixed |
|  | [A Java pool goes on with a database that has lost commits](java-lost-commit-goes-unnoticed.md) | fixed |
|  | [A read of MariaDB through a Java pool misses an acknowledged commit if it is spelled unusually, or its session has a weaker level](java-mariadb-read-is-not-recognised.md) | fixed |
|  | [A Java transaction is a deadlock's victim because another cluster uses the same id](java-other-cluster-makes-a-false-victim.md) | fixed |
|  | [A Java pool for a database other than MariaDB, MySQL and PostgreSQL does not notice a lost commit](java-other-database-loses-a-commit-unnoticed.md) | fixed |
|  | [A statement of another thread commits by itself after its Java transaction's rollback](java-parallel-statement-commits-after-rollback.md) | fixed |
|  | [A paused database holds a Java thread long past its deadline](java-paused-database-outlasts-the-deadline.md) | fixed |
|  | [A cycle through a statement outside any Java transaction lasts until a deadline](java-plain-statement-hides-a-cycle.md) | fixed |
|  | [A Java transaction sees half of a commit if its PostgreSQL database is also behind the proxy](java-pool-beside-the-proxy-sees-a-mix.md) | fixed |
|  | [A Java transaction can see half of a commit if the proxy writes its table through a function in C that borrows another's rights](java-pool-cannot-read-functions-in-c.md) | fixed |
|  | [After a power loss, a Java program cannot start while its own branch is prepared in PostgreSQL](java-pool-cannot-start-beside-its-prepared-branch.md) | fixed |
|  | [A Java transaction can see half of a commit if the proxy writes its table through a function that a default, check, policy or view calls for a definer](java-pool-misses-a-write-by-a-default.md) | fixed |
|  | [A Java cycle lasts until a deadline if it passes a MariaDB pool with another default database, an outside reader, or a PostgreSQL row's second sharer](java-pool-misses-rare-waits.md) | fixed |
|  | [A Java transaction sees half of a commit if the proxy's role writes its table through a view or a SECURITY DEFINER function](java-pool-misses-the-proxys-indirect-write.md) | fixed |
|  | [A Java pool takes a restore for its program's migration, or the reverse](java-pool-mistakes-who-replaced-a-table.md) | fixed |
|  | [A Java pool refuses a promoted synchronous standby that has every commit](java-pool-refuses-a-sound-standby.md) | fixed |
|  | [After a promotion, a Java pool goes back to the former primary when that restarts, and confirms a commit there](java-pool-returns-to-a-former-primary.md) | fixed |
|  | [A slow CREATE TABLE ... AS SELECT in another database of a MariaDB server makes all of a Java pool's transactions time out](java-pool-stalls-behind-another-databases-report.md) | fixed |
|  | [After a planned switchover, a Java pool keeps watching the former primary, and its transactions abort without end](java-pool-watches-the-former-primary.md) | fixed |
|  | [With `autocommit=false` in its URL, a Java pool drops writes and cannot recover](java-pool-without-autocommit-drops-writes.md) | fixed |
|  | [After a restart of PostgreSQL, Java's `transact` fails once for each idle connection](java-postgres-restart-fails-later-work.md) | fixed |
|  | [A Java transaction that reads PostgreSQL sees half of a commit, and commits](java-postgres-snapshot-misses-a-commit.md) | fixed |
|  | [A MariaDB procedure that handles a deadlock commits the rest of its work outside its Java transaction](java-procedure-hides-a-deadlock-and-bills-twice.md) | fixed |
|  | [Through a Java pool, a row outlives its abort if a routine that is granted to PUBLIC writes a MariaDB table without XA](java-public-routine-outlives-an-abort.md) | fixed |
|  | [A read on a Java pool outside any transaction misses an acknowledged commit](java-read-outside-a-transaction-misses-a-commit.md) | fixed |
|  | [After a planned switchover of MariaDB, a Java pool's read goes to the former primary, and misses an acknowledged commit](java-read-stays-on-a-demoted-primary.md) | fixed |
|  | [A driver that connects anew commits statements of an aborted Java transaction](java-reconnecting-driver-bills-twice.md) | fixed |
|  | [A Java transaction commits although a call that was still under way is rejected](java-rejection-during-a-commit-is-lost.md) | fixed |
|  | [A Java pool serves a PostgreSQL table that was restored alone, without its later commits](java-replaced-postgres-table-is-served.md) | fixed |
|  | [A Java pool serves a database while the load of a whole dump stalls, or goes row by row](java-restored-table-is-served.md) | fixed |
|  | [An updatable result set writes outside its Java transaction](java-result-set-writes-outside-its-transaction.md) | fixed |
|  | [A Java commit returns as usual although somebody has rolled its branch back](java-rolled-back-branch-passes-for-committed.md) | fixed |
|  | [Through a Java pool, a row in a MariaDB table that is not InnoDB's outlives its abort](java-row-without-xa-outlives-an-abort.md) | fixed |
|  | [After setCatalog, a Java transaction's search through a view sees half of a commit before it aborts](java-search-after-set-catalog-sees-a-mix.md) | fixed |
|  | [After a full-text search, a Java pool overwrites FOUND_ROWS() and ROW_COUNT()](java-search-guard-overwrites-found-rows.md) | fixed |
|  | [A Java program's plain full-text search is vetoed if another database on its server has a full-text table](java-search-is-vetoed-for-a-strangers-table.md) | fixed |
|  | [Half of an enlisted PostgreSQL branch commits if the program asks its XAConnection for a second handle](java-second-handle-rolls-back-an-enlisted-branch.md) | fixed |
|  | [In a Java pool for PostgreSQL, SET TRANSACTION cannot change the level after another SET, or import a snapshot](java-set-transaction-fails-after-another-set.md) | fixed |
|  | [A setting of MariaDB changes what a Java pool's own queries return, so that an update is lost](java-settings-change-the-pools-queries.md) | fixed |
|  | [A silent database holds a Java commit's rows in a sound one](java-silent-database-holds-up-the-other.md) | fixed |
|  | [MariaDB's snapshot conflict comes out of Java's `transact` with no retry](java-snapshot-conflict-is-not-retried.md) | fixed |
|  | [Java's `transact` passes on a stale rejection if Spring has marked the transaction](java-spring-rejection-is-not-confirmed.md) | fixed |
|  | [`COMMIT` in SQL commits part of a Java transaction on PostgreSQL](java-sql-commit-outlives-an-abort.md) | fixed |
|  | [A Java program's own `ROLLBACK` or `COMMIT` in SQL splits a branch on a PostgreSQL connection that it has enlisted itself](java-sql-ends-an-enlisted-branch.md) | fixed |
|  | [`ROLLBACK` in SQL drops a Java transaction's writes to PostgreSQL, and the rest commits](java-sql-rollback-loses-half-a-commit.md) | fixed |
|  | [The Java pool ran statements in the wrong transaction, and could lose them](java-statement-in-the-wrong-transaction.md) | fixed |
|  | [A Java transaction's status stays active after its abort](java-status-stays-active-after-the-deadline.md) | fixed |
|  | [A cycle through a Java query with a fetch size lasts until a deadline](java-streamed-read-hides-a-cycle.md) | fixed |
|  | [A Java transaction that needs a server's lock from the one that it has suspended waits until a deadline, unless Spring suspended that and the program has an XA resource](java-suspension-is-not-reported.md) | fixed |
|  | [A Java transaction's write to PostgreSQL outlives its abort if the pool misreads the script that commits it](java-text-hides-a-commit.md) | fixed |
|  | [Java threads that share a transaction's connection lose an update](java-threads-lose-an-update.md) | fixed |
|  | [One call lowers a Java transaction's isolation level below its pool's, so that it can see half of a commit](java-transaction-lowers-its-level.md) | fixed |
|  | [A Java transaction that nobody ends is never freed](java-transaction-never-ended.md) | fixed |
|  | [A Java transaction waits for its own turn in PostgreSQL, or shares that of one which another thread has resumed](java-turn-is-shared-wrongly.md) | fixed |
|  | [A Java rollback in the middle of a `COPY` hangs for ever](java-unfinished-copy-hangs-the-rollback.md) | fixed |
|  | [A Java transaction can see half of a commit, through a full-text search that its pool had no cause to expect](java-unforeseen-search-is-caught-late.md) | fixed |
|  | [A Java transaction commits a write to an unlogged PostgreSQL table, and a crash then erases that half unnoticed](java-unlogged-table-loses-a-commit.md) | fixed |
|  | [What a query, function or procedure leaves in a session reaches the next Java transaction](java-variable-reaches-the-next-transaction.md) | fixed |
|  | [The Java test of dropped votes fails on a loaded machine](java-vote-test-ran-out-of-time.md) | fixed |
|  | [A Java pool votes although its prepare has reached no synchronous standby, so a failover loses the commit](java-vote-that-no-standby-has.md) | fixed |
|  | [A Java transaction that waits for its own lock under another name hangs until its deadline](java-wait-for-itself-is-no-deadlock.md) | fixed |
|  | [A Java cycle lasts until a deadline if a member waits inside a Blob, a Clob or an unwrapped connection](java-wait-in-a-large-object-is-not-seen.md) | fixed |
|  | [A cycle through a Java pool for PostgreSQL lasts until a deadline](java-waits-in-postgres-are-not-seen.md) | fixed |
|  | [The word "execute" in a trigger of a cascading child table vetoes every Java transaction](java-word-in-a-trigger-vetoes-every-table.md) | fixed |
|  | [Java's recovery commits no branch if its connector turns autocommit off, and wraps the driver's `XAResource` or shares the program's connection](java-wrapped-recovery-needs-autocommit.md) | fixed |
|  | [Parallel parts of a blocking Python owner can lose an update if each reads through a job of a thread pool](job-that-reads-through-a-job-loses-an-update.md) | fixed |
|  | [A joined connection lacked the options and listeners of the others, and wrote to another schema](joined-connection-loses-its-options.md) | fixed |
|  | [The simulator took the outcomes that a host must remember for garbage](judge-left-out-the-outcomes.md) | fixed |
|  | [The simulator called a server late at the instant at which it woke from a pause](judge-looked-as-a-server-woke.md) | fixed |
|  | [The simulator called a host well although its disk had just refused it a file](judge-missed-a-brief-full-disk.md) | fixed |
|  | [The simulator's judge did not see fences that go through a relay](judge-missed-relayed-fences.md) | fixed |
|  | [The simulator said that a host with an abandoned learner keeps too much](judge-omits-a-learners-entries.md) | fixed |
|  | [The simulator said that a nearly full disk keeps too much](judge-undercounts-long-numbers.md) | fixed |
| L5 | [The files of a damaged log were deleted while they were the last copy](kept-files-deleted.md) | fixed |
|  | [Python fails with "too many values to unpack" if an idempotency key's store is a service's name](key-store-takes-no-service-name.md) | fixed |
|  | [A host that had missed the removal of all its guardians believed their keys, although true hosts were in reach](keys-of-all-guardians-need-only-answer-first.md) | fixed |
|  | [After a relay is killed, its slow delivery runs on, and lands after later events.](killed-relays-delivery-lands-after-later-events.md) | fixed |
| H9 | [Nothing kept a knot from growing until its cycles outlasted 3 s](knots-have-no-limit.md) | fixed |
| H9 | [A deadlock of tens of thousands of waits could be broken late, above all on hosts with only part of a core](knots-on-starved-hosts.md) | fixed |
|  | [Guardians called a lost commit aborted although its birth host had found the loss](known-loss-is-called-aborted-behind-a-cut.md) | fixed |
|  | [A restored founder still hid a lost disk if the only replica that knew of it rebooted](laggard-forgot-the-founders-run.md) | fixed |
|  | [A store answers nobody while it commits or aborts a large transaction](large-commit-freezes-its-store.md) | fixed |
| H9 | [Cycles stood for 9 to 13 s among 20,000 upgrades or 64,000 waits](large-knots.md) | fixed |
|  | [A Java transaction sees half of a commit, and commits, if that commit changed only a large object in PostgreSQL](large-object-write-takes-no-turn.md) | fixed |
|  | [Large replies on a slow link aborted as `failure`, with no fault](large-replies-fail-on-a-slow-link.md) | fixed |
| H3 | [A server that was too large for a checkpoint filled the disks for everybody](large-server-filled-the-disk.md) | fixed |
|  | [Last calls were still made after one of them had aborted the transaction](last-call-after-an-abort.md) | fixed |
| L5 | [The loss of the last page of three logs stalled their groups](last-page-of-three-logs.md) | fixed |
|  | [A host that died just after its server's first record was not marked as unsettled](last-record-left-a-host-settled.md) | fixed |
|  | [The last resort went ahead beside a majority that neither the operator nor the survivor reached](last-resort-behind-a-cut.md) | fixed |
| L2 | [The last resort chose a replica that was still fetching, and erased the complete ones](last-resort-chose-an-incomplete-replica.md) | fixed |
|  | [After a last resort, `outcome` called a commit aborted whose loss had been accepted before](last-resort-forgets-an-accepted-loss.md) | fixed |
|  | [Records that the last resort had given up could still come back, and those that it had kept could go](last-resort-forgot-what-it-gave-up.md) | fixed |
|  | [`fleet refound` said "copying" while its new members waited for the operator](last-resort-hangs-on-hosts-replaced-earlier.md) | fixed |
|  | [The last resort went ahead on a log that worked](last-resort-on-a-working-log.md) | fixed |
|  | [After the last resort, a named service that had never moved opened empty by itself](last-resort-opens-a-service-empty.md) | fixed |
|  | [After `fleet refound` has lost a named service's newest copy, the service opens by itself with an older one if another host has kept that](last-resort-serves-a-superseded-copy.md) | fixed |
|  | [After the last resort has lost a commit, no backup can be taken while that log's host is dead](last-resort-stops-all-backups.md) | fixed |
|  | [The last resort went ahead if the survivor missed only its leader, or its cut had just healed](last-resort-took-silence-for-no-majority.md) | fixed |
|  | [The word of a last resort spared a replacement on a full disk from being heard by all](last-resort-vouches-for-a-replacement.md) | fixed |
|  | [The last resort never ended if the ward was among the lost hosts](last-resort-waited-for-its-lost-ward.md) | fixed |
|  | [Two last resorts from different survivors had the same epoch](last-resorts-shared-an-epoch.md) | fixed |
|  | [After a power loss, the last few retries could be turned away from a busy key for seconds](last-retries-starved-at-a-busy-key.md) | fixed |
|  | [A large save could leave an idle log longer than the cleaner allows](last-save-left-a-long-log.md) | fixed |
| H16 | [An owner with no tries to spare was turned away from a busy lock after one short stall](last-tries-turned-away.md) | fixed |
|  | [`lastval()` still stores the wrong number through the proxy if a function drew the right one.](lastval-after-a-function-is-wrong.md) | fixed |
|  | [A cycle through a server that took 0.8 s to answer was never broken](late-checks-counted-for-nothing.md) | fixed |
|  | [A call that starts beside a running one is vetoed for a key that an earlier, finished call has used](late-joining-call-clashes-with-an-earlier-one.md) | fixed |
|  | [In a rare race with no fault, a veto is reported as `failure`, and so retried](late-prepare-hides-a-veto.md) | fixed |
|  | [In a group that had ever been reopened, a replacement could vote before all had heard of it](late-replacement-in-a-reopened-group.md) | fixed |
|  | [A daemon spun for ever on an old retry in a lock's line whose deadline had passed](late-retry-in-line-hangs-its-daemon.md) | fixed |
|  | [A tower layer inside `JoinLayer` that turns an error into a success commits half of a handler's work](layer-inside-join-hides-an-error.md) | fixed |
|  | [If a birth host is cut from two of its five guardians while a third's disk hangs, its commits stay undecided, with their locks, until one of those faults ends](leader-that-cannot-force-keeps-the-lead.md) | fixed |
|  | [Followers completed a handover on the strength of a copy that its leader had lost](leaving-leader-was-counted.md) | fixed |
| H12 | [A bulk transfer on a slow link made cycles late](letters-behind-bulk.md) | fixed |
| S5 | [Hostile servers of several users could delay the breaking of a deadlock among their own callers](liars-of-many-users-can-shield-a-cycle.md) | fixed |
|  | [A limit of 0 was accepted, and stopped all work](limit-of-zero-stops-the-host.md) | fixed |
|  | [Links took a daemon's last open files, and it exited with "the disk failed"](links-use-up-the-logs-descriptors.md) | fixed |
|  | [A service's list could lose the host with its data](list-loses-its-serving-host.md) | fixed |
|  | [`service list` showed a host without a majority as serving](list-shows-a-closed-host-as-serving.md) | fixed |
|  | [The PostgreSQL proxy vetoes a joined request that says `SET LOCAL`, if a function that it calls could have made that setting for the session.](local-setting-fails-a-joined-commit.md) | fixed |
|  | [`log dump` of a sound log failed now and then while its daemon wrote](log-dump-fails-beside-a-busy-daemon.md) | fixed |
| L5 | [A log that stopped on a full disk, or just after a seal, did not outlive the loss of its last page or file](log-ends-without-a-mirror.md) | fixed |
|  | [`log verify --socket` checked another log](log-verify-ignores-its-socket.md) | fixed |
|  | [If most hosts of a group set damaged logs aside at once, the group waits until files are mended by hand](logs-set-aside-together-wait.md) | fixed |
|  | [The relay deletes events that a stream beyond a leaf node's link has lost](lone-nats-server-is-taken-to-have-the-stream.md) | fixed |
|  | [After a very long field, a turn with a small input can allocate megabytes](long-field-costs-a-later-turn.md) | fixed |
|  | [A store with over 32,000 tries in its lines lost its connection](long-line-disconnects-its-store.md) | fixed |
|  | [A stall at hot keys can turn away owners that do not retry, if its backlog lasts for over a second, or if the keys are PostgreSQL's](long-stall-turns-owners-away.md) | fixed |
|  | [When the round trip to a majority rose by 125 ms, almost nothing began for 20 s](longer-round-trip-stops-all-begins.md) | fixed |
|  | [A sweep counted a knot again in each look, and turned its members away within the limit](looks-counted-the-same-waits-twice.md) | fixed |
|  | [The last copy of a commit was dropped in silence after a reopening if its log was damaged further back](loose-commit-dropped-after-a-reopening.md) | fixed |
|  | [A host that was restored from an old copy missed its loss after 16 restarts](loss-is-forgotten-after-16-restarts.md) | fixed |
|  | [A request commits twice if its response is lost or given up after the head](lost-body-commits-twice.md) | fixed |
|  | [After a restore, a rescue or the last resort, `outcome` called lost commits aborted](lost-commit-is-called-aborted.md) | fixed |
|  | [A lost disk that had copied a rolled-back ward's branch made that branch win](lost-disk-counts-for-a-false-branch.md) | fixed |
|  | [A log that lost its end, its mirror's end and its last spare passed for sound](lost-end-without-the-last-spare.md) | fixed |
| L6 | [A lost last page took many commits with it in silence, even after a clean stop](lost-last-page.md) | fixed |
|  | [A healthy peer was taken for down, because a ping that its link had lost was not repeated](lost-ping-was-not-repeated-in-a-lull.md) | fixed |
|  | [A service that waited for consent opened empty in a restored or rescued cluster](lost-service-opens-empty-after-a-restore.md) | fixed |
|  | [With one replica, a lost standby closed the service for ever](lost-standby-locks-out-a-single-replica.md) | fixed |
|  | [A host that was added again after a restore repeated its old ids](lost-transaction-is-called-committed.md) | fixed |
| H20 | [A wake-up of the Rust SDK's connection could be lost](lost-wake-up.md) | fixed |
|  | [Lowering `log_mib` below the size of a store closed it at each write](lowered-limit-closes-a-store-at-each-write.md) | fixed |
|  | [A step of the installation ran a program that the Debian package lacks](manual-needs-a-program-that-the-package-lacks.md) | fixed |
|  | [The manual's examples of `restore` and `rescue` failed for a cluster with six replicas](manuals-restore-fails-with-six-replicas.md) | fixed |
|  | [When hundreds of hot keys are past their limit, transactions on cool keys wait too](many-hot-keys-hold-up-cool-ones.md) | fixed |
| S5 | [Many servers of one user could keep a cycle of their callers standing](many-liars-can-shield-a-cycle.md) | fixed |
| S6 | [A local user who could write the map's files could become the cluster's authority](map-open-to-others.md) | fixed |
|  | [Any local user could take a daemon's marker away, and a run without one left an earlier marker standing](marker-directory-taken.md) | fixed |
|  | [Three restored disks lost a commit on machines that had stayed up, if those had run on empty disks in between](marker-forgot-the-lost-log.md) | fixed |
|  | [Middleware inside Python's `Join` that answers an endpoint's error with a success commits half of its work](middleware-swallows-an-error.md) | fixed |
|  | [While any migration is open in the PostgreSQL proxy, a new asyncpg connection cannot read an unrelated table that has an enum.](migration-blocks-asyncpg-on-other-tables.md) | fixed |
|  | [With a very short retention of outcomes, milestones piled up before a slow log, and delayed decisions](milestones-pile-up-before-a-slow-log.md) | fixed |
|  | [A paste that starts with a mistyped `begin` runs each call alone](mistyped-begin-commits-half-a-paste.md) | fixed |
| W10 | [An owner was shown a mix after a server that had offered its vote lost a lock and quit](mix-after-quit.md) | fixed |
|  | [A host with `machines_are_never_set_back` aborted calls of hosts without it](mixed-settings-aborted-overtaken-calls.md) | fixed |
|  | [A planned move stopped a service that could not move](move-stops-a-service-that-cannot-move.md) | fixed |
|  | [`service move` to a host that was no standby never returned](move-to-a-new-host-never-returns.md) | fixed |
|  | [A planned move to a host that once had a last resort closed a sound service](move-to-a-refounded-host-closes-the-service.md) | fixed |
| H15 | [A move that could not end was never given up](moves-that-cannot-end.md) | fixed |
|  | [`fleet replace --config` dropped the host's list of callers](named-config-drops-a-list.md) | fixed |
|  | [A host with a DNS name did not listen on IPv6 where `bindv6only` was set](named-hosts-are-deaf-on-ipv6.md) | fixed |
|  | [A named service that was gone for good failed `status` for ever, and the advised command was refused](named-service-cannot-be-retired.md) | fixed |
|  | [The relay deletes events that a work queue on another NATS server has lost](nats-cluster-loses-events.md) | fixed |
|  | [In a Python server with its own state, a handler's `call_later` can keep an aborted transaction's locks for up to 10 s](near-timer-keeps-an-aborts-locks.md) | fixed |
|  | [A service that had outgrown its disk refused all writes, and did not fail over](nearly-full-disk-never-fails-over.md) | fixed |
|  | [In a half upgraded fleet, a store's call back to itself through a host of 0.2.0 waits a second, and is vetoed](nested-call-through-an-old-host-is-vetoed.md) | fixed |
|  | [A psycopg client that leaves a nested block with `raise Rollback` loses its whole transaction through the proxy, and gets no error.](nested-rollback-still-loses-the-commit.md) | fixed |
|  | [A Python transaction commits although an unawaited task has failed with a nested task's rejection](nested-task-hides-a-rejection.md) | fixed |
| L11 | [`fleet replace` said that a host with data had never run, and its removal was not refused](never-run-was-false.md) | fixed |
| H15 | [Removing a host that had never started blocked every later rolling restart](never-started-host-left-a-group.md) | fixed |
|  | [A new authority ended a series of backups](new-authority-ends-the-backup-series.md) | fixed |
|  | [A new gateway's service counted as running although no handler had ever come](new-gateway-without-handlers-counts-as-running.md) | fixed |
|  | [A service that had just been named could stay closed on every host](new-service-never-opens.md) | fixed |
|  | [A host that was added while the service was down was called ready](new-standby-is-ready-but-never-takes-over.md) | fixed |
|  | [A host that copied other logs onto a slow disk kept its own decisions waiting](newcomer-pulls-starve-its-own-commits.md) | fixed |
|  | [After a reopening, two lost disks were rebuilt from one that was old](newcomers-trusted-an-old-survivor.md) | fixed |
|  | [In a fleet of hundreds, the news of one silent host's callers could jam every host](news-storm-jams-a-wide-fleet.md) | fixed |
|  | [A service did not fail over from a crash loop or a full disk](no-failover-from-a-crash-loop.md) | fixed |
|  | [On a full disk, a last file that was cut short was not mended from its mirror](no-room-to-mend.md) | fixed |
|  | [The PostgreSQL proxy, its link to the database and the gateway have no TLS](no-tls-for-the-proxy-or-the-gateway.md) | fixed |
|  | [The example clients take a proxy's error for the gateway's](node-client-misses-a-lost-response.md) | fixed |
|  | [The Node client's `transact` runs its work again after that work has committed](node-transact-repeats-a-commit.md) | fixed |
|  | [A backup was silent about a PostgreSQL adapter that makes no restore points](old-adapter-gets-no-restore-point.md) | fixed |
|  | [While a host is down and not replaced, an old authority's key stays good on daemons of 0.2.0, and after a rotation that 0.2.0 began](old-authority-outlasts-an-upgrade.md) | fixed |
| G4 | [An old copy of a host vouched for an empty disk, and a confirmed commit was lost](old-copy-beside-a-bad-disk.md) | fixed |
|  | [An old copy of a host stopped as overruled, and not as replaced](old-copy-stops-as-overruled.md) | fixed |
|  | [A restore from a cut of an earlier release closed a host of a fleet that had no `[access]` at all](old-cut-closes-a-host-without-lists.md) | fixed |
| G5 | [Three restored disks lost a commit unnoticed although the fourth replica had met later runs of their hosts](old-disks-that-lack-a-run.md) | fixed |
|  | [After an upgrade, a Java transaction on PostgreSQL reads past a branch that the earlier jar left prepared, and sees half of a commit](old-jars-branch-is-missed-by-a-read.md) | fixed |
|  | [A host whose log had gone back could commit nothing, because others remembered a later term](old-news-doomed-a-restored-host.md) | fixed |
|  | [The answer to an old poll used up a follower's cue for its entries, so that a rush broke almost no cycle](old-poll-used-up-a-repair.md) | fixed |
|  | [Once the daemons were upgraded, a proxy of 0.3.0 refused a service's own writes for good](old-proxy-refuses-writes-after-an-upgrade.md) | fixed |
|  | [A store of 0.3.0 lets a newer owner overwrite what its own task has just changed](old-store-misses-an-owner-beside-its-task.md) | fixed |
| H16 | [On a busy host, a transaction could wait over 5 s to begin while newer ones passed it](old-waiters-begin-last.md) | fixed |
|  | [During an upgrade, an owner of the earlier release misreads an idempotent request's result](older-owner-misreads-a-saved-result.md) | fixed |
|  | [A lock serves waiters that are older than the head of its queue in order of arrival, so the oldest can come last](older-waiter-is-served-after-a-younger.md) | fixed |
|  | [If a transaction aborted before a request's response, the PostgreSQL proxy refused that process's unmarked writes: for 10 s, or until it ended](one-abort-refuses-a-programs-other-writes.md) | fixed |
|  | [After one joined request aborts, the proxy refuses unrelated writes on that pooled connection until `--timeout` has passed or it joins again.](one-abort-stops-plain-writes-for-a-minute.md) | fixed |
|  | [Word that one damaged record was needless let the cleaner erase the last copy of another](one-answer-wrote-off-every-hole.md) | fixed |
|  | [A few bad bodies take the gateway hundreds of megabytes, and nothing bounds all bodies together](one-body-holds-up-the-gateway.md) | fixed |
|  | [One client whose work waited for locks could have its host refuse the work of others](one-client-throttles-its-host.md) | fixed |
|  | [One client could use up a service's calls, and so abort all of its other callers](one-client-uses-up-a-services-calls.md) | fixed |
|  | [One client's waits had every other waiter on a host aborted](one-clients-waits-abort-all-waiters.md) | fixed |
|  | [One large commit beside many snapshots takes gigabytes and seconds](one-commit-under-snapshots-swells-a-store.md) | fixed |
|  | [No backup could be taken while one host's log had a full disk](one-full-disk-stops-all-backups.md) | fixed |
|  | [One handler that could not be validated kept everybody from committing on its host](one-handler-holds-up-its-host.md) | fixed |
|  | [While one host's disk hangs, no backup of the cluster can be taken](one-hung-disk-stops-all-backups.md) | fixed |
|  | [One packet that was a quarter of a second late aborted every call on its link as `failure`](one-late-packet-broke-a-link.md) | fixed |
|  | [One record that nobody had kept a replica from fetching those of all later servers](one-lost-record-stopped-all-fetching.md) | fixed |
|  | [Unlike users with one number on two machines shared idempotency keys and entries of lists](one-number-is-taken-for-one-user.md) | fixed |
|  | [A one-phase server heard that a transaction had aborted, although its owner had heard that it committed](one-phase-server-hears-aborted-for-a-commit.md) | fixed |
| L12 | [With one replica, removing or losing a birth host closed other hosts' stores for ever](one-replica-removal.md) | fixed |
|  | [One restart on a new binary stranded a host](one-restart-after-upgrade.md) | fixed |
|  | [Two wiped disks anywhere excused a whole simulated run from coming to rest](one-ruin-excused-the-run.md) | fixed |
|  | [One user could take all transactions of a host with a small `transactions_max`](one-user-fills-a-small-host.md) | fixed |
|  | [With one replica, a backup from before a rotation could never be used again](only-copy-could-not-be-replaced.md) | fixed |
| H13 | [A long log used up the open files](open-files.md) | fixed |
|  | [After a reopening or two moves, a daemon that restarted could take itself for another copy](origins-out-of-step.md) | fixed |
|  | [Two parallel calls of one transaction lose an update in PostgreSQL if one queries its SQLAlchemy object a second time.](orm-requery-hides-a-parallel-update.md) | fixed |
|  | [A PostgreSQL function that inserts into one table and then reads another's currval can get the number of an undone statement, and commit it.](other-insert-hides-a-wrong-currval.md) | fixed |
| H1 | [After an outage, one lost request for a voucher could stop a host for over 5 s](outage-taken-for-a-round-trip.md) | fixed |
|  | [A guardian that a dead copy of its host had outbid stayed out in spite of the operator's word and the site's setting](outbid-guardian-ignores-the-word.md) | fixed |
|  | [`amalgam outcome` now refuses to tell a client of an abort, unless that user is also an inspector](outcome-refuses-a-plain-client.md) | fixed |
| W14 | [Outcomes were forgotten early when a host came back with another clock](outcomes-forgotten-early.md) | fixed |
|  | [A middleware that owns a transaction sends 200 before its commit, if it belongs to a route or a mount, or wraps the whole application](outer-middleware-answers-before-its-commit.md) | fixed |
|  | [Middleware outside `Join` turns a rejection into a success, and half of a transaction commits](outer-middleware-changes-a-calls-ending.md) | fixed |
| H21 | [A log that was mostly garbage was read whole before its host voted](overgrown-log-delays-a-vote.md) | fixed |
|  | [A call that appends to a key between its read and its `put` can overwrite a parallel call's update](own-append-hides-an-outdated-read.md) | fixed |
|  | [A two-phase server with locks of its own loses an update between a transaction's parallel calls](own-locks-lose-a-parallel-update.md) | fixed |
|  | [A config with its own `metrics` address failed its pod's probes](own-metrics-port-fails-the-probes.md) | fixed |
|  | [After a move, a daemon that restarted took its own earlier run for another copy](own-origin-lost-in-a-move.md) | fixed |
|  | [A Python task that opens a transaction of its own loses a parallel update in the one that started it](own-transaction-hides-a-lost-update.md) | fixed |
|  | [Two Python threads lose an update if a worker makes their calls](own-worker-thread-loses-an-update.md) | fixed |
|  | [A Python owner beside its own task, and greenlets, are vetoed even under `transact`](owner-and-child-are-vetoed-for-good.md) | fixed |
|  | [After a VM rollback and a power loss, an owner can be told that its calls committed when others did](owner-is-told-of-another-historys-calls.md) | fixed |
|  | [A handler's pool job could outlive its abort if an owner began later in the same Python process](owners-hook-hides-a-handlers-job.md) | fixed |
|  | [A FastAPI dependency that owns a transaction sends 200 before its commit, unless it has the right scope](owning-dependency-answers-before-its-commit.md) | fixed |
|  | [A FastAPI middleware that owns a transaction around `call_next` is always vetoed](owning-middleware-is-always-vetoed.md) | fixed |
|  | [The udev rule waited for a reboot, and probes failed with only IPv6](package-and-container-miss-devices.md) | fixed |
|  | [On a link of 5 Mbit/s, every second page held the link up for 420 ms](pagers-window-swings-on-a-thin-link.md) | fixed |
|  | [With unlocked reads, parallel calls of one transaction lose an update in PostgreSQL if a function makes the write.](parallel-calls-lose-an-unlocked-functions-update.md) | fixed |
|  | [Parallel calls of one transaction can lose an update in PostgreSQL if one reads only another column of the row again, or if they write by TRUNCATE or to a large object.](parallel-calls-lose-an-unnoticed-update.md) | fixed |
|  | [Parallel calls of one transaction still lose an update in PostgreSQL if they read the row with `RETURNING`.](parallel-calls-lose-an-update-after-returning.md) | fixed |
|  | [Two parallel calls of one transaction lose an update if their handler reads a key by one call to a store, and writes it by another](parallel-calls-lose-an-update-one-hop-away.md) | fixed |
|  | [Parallel calls of one transaction lose an update in a store](parallel-calls-lose-an-update.md) | fixed |
|  | [Parallel calls of one transaction can each read a key that the other then writes, and both commit](parallel-calls-skew-two-keys.md) | fixed |
|  | [Parallel handlers lose an update one hop away if the store's setter looks at the key before it writes](parallel-handlers-lose-an-update-if-the-setter-looks-first.md) | fixed |
|  | [A call overwrites a parallel call's insert in PostgreSQL if the row's key is a date.](parallel-insert-by-a-date-is-overwritten.md) | fixed |
|  | [Parallel calls that each insert an order with its lines through SQLAlchemy, and then update their own order, are vetoed although they share no row.](parallel-orders-on-their-own-rows-are-vetoed.md) | fixed |
|  | [A Java snapshot that reads through a future does not add the store that it lacks](parallel-report-never-adds-a-store.md) | fixed |
|  | [Parallel tasks of one transaction can lose an update if each reads by one call and writes by another](parallel-tasks-race-between-their-calls.md) | fixed |
|  | [Parallel calls of one transaction lose an update in PostgreSQL if a trigger makes it in another row of its own table.](parallel-triggers-update-is-lost.md) | fixed |
|  | [A call that reads by a cursor in PostgreSQL overwrites a parallel call's update from before its first fetch.](parallel-update-before-a-fetch-is-lost.md) | fixed |
|  | [Parallel calls of one transaction lose an update in PostgreSQL if one upserts the row by a unique date.](parallel-upsert-by-a-date-loses-an-update.md) | fixed |
|  | [A Python owner loses an update of its own task if it reads by `gather` or `wait_for`](parent-loses-an-update-if-it-reads-by-gather.md) | fixed |
| S3 | [Any local user could freeze the daemon by passing it a socket](passed-descriptor.md) | fixed |
|  | [Before Linux 6.16, a client could freeze its daemon by passing it a socket that lingers](passed-socket-freezes-the-daemon.md) | fixed |
|  | [A reader that passed a convoy made its lock count as busy](passing-reader-counted-as-a-handover.md) | fixed |
| H7 | [A paused server kept a cycle standing in which it had no part](paused-bystander.md) | fixed |
|  | [One paused holder kept a host from fetching the records of any group](paused-holder-idles-every-backfill.md) | fixed |
|  | [A host that was paused during its roll call stopped, because its guardians had changed members meanwhile](paused-host-took-a-move-for-a-revival.md) | fixed |
|  | [A relay that was paused delivers the rest of its old batch after its successor has delivered later events.](paused-relay-delivers-beside-its-successor.md) | fixed |
|  | [A paused server with no room for a `Check` still kept a cycle of others standing](paused-server-without-room.md) | fixed |
|  | [A sweep whose host had been paused aborted transactions as overload for waits that might be long gone](paused-sweep-turned-stale-waiters-away.md) | fixed |
|  | [With `carry` and no digest, an owner can commit with the response of a run that a VM rollback has undone](plain-carry-misses-a-rollback.md) | fixed |
|  | [A store with plain two-phase commit was refused standbys](plain-store-is-refused-standbys.md) | fixed |
|  | [A plan that has all its replies stays undecided for longer than 5 s](plan-stays-undecided-after-its-last-reply.md) | fixed |
|  | [With early locks, plans keep an ordinary transaction from their key](plans-starve-an-ordinary-transaction.md) | fixed |
|  | [On Kubernetes a drained host blocked all evictions, and a rolling update did not wait for guardians](pods-are-probed-for-the-wrong-thing.md) | fixed |
|  | [A jam that lasted for 15 s taught the slow start that polls of seconds were usual](polls-of-seconds-became-usual.md) | fixed |
|  | [The Java pool drops the user variables that a MariaDB URL sets, so later transactions commit wrong values](pool-forgets-the-urls-variable.md) | fixed |
|  | [Work that a Python handler gives to `ThreadPoolExecutor.map` outlives its abort](pool-map-writes-after-its-abort.md) | fixed |
|  | [A statement through the PostgreSQL proxy could get 0A000, and not 40001, when its transaction aborted elsewhere](postgres-abort-elsewhere-passes-for-a-veto.md) | fixed |
|  | [A transaction failed for lack of a right after it had found a key absent and changed its role](postgres-absent-key-is-checked-in-another-role.md) | fixed |
|  | [A read by a row's address took no lock if its statement also inserted there](postgres-address-beside-an-insert.md) | fixed |
|  | [A read by address beside an insert took no lock if it was escaped, or run by text search](postgres-address-by-another-spelling.md) | fixed |
|  | [A service served a database that had commits which its restored cluster had lost](postgres-ahead-of-its-log.md) | fixed |
|  | [A read with `= ANY(ARRAY[$1])` locked one key, although the parameter was a list](postgres-array-in-an-array.md) | fixed |
|  | [A driver's pool waited for a connection to reset its own, while all were held by requests that waited for it](postgres-asyncpg-pool-jams-the-proxy.md) | fixed |
|  | [A statement with a backslash in a key locked its table](postgres-backslash-locks-the-table.md) | fixed |
|  | [One large `INSERT` took gigabytes of memory, and stopped the proxy for seconds](postgres-bulk-insert-freezes-the-proxy.md) | fixed |
|  | [A transaction that reads PostgreSQL's catalog or a sequence can see both sides of another's commit](postgres-catalog-is-not-locked.md) | fixed |
|  | [A statement whose error was caught did not count as its flow's read](postgres-caught-error-hides-a-read.md) | fixed |
|  | [A row that a function found by failing to insert it was not locked](postgres-caught-insert.md) | fixed |
|  | [Outside a join, a function still swallowed the refusal of a write that a view made for it](postgres-caught-refusal-behind-a-view.md) | fixed |
|  | [Outside a join, a function that caught all errors swallowed the refusal of its write](postgres-caught-refusal-drops-a-write.md) | fixed |
|  | [The service exited if it started while its database allowed no connections](postgres-closed-database-ends-the-service.md) | fixed |
|  | [A reader could not call a function that had a variable or a column named `load`, `copy` or `cluster`](postgres-column-passes-for-a-command.md) | fixed |
|  | [A commit that was finished at a former primary was missed at its successor](postgres-commit-finished-at-a-former-primary.md) | fixed |
|  | [A commit just after `pg_restore --clean` hid the loss of earlier commits for good](postgres-commit-hides-a-restore-in-place.md) | fixed |
|  | [SQL that computes the name of `dblink` or `max_parallel_workers` reads without a lock](postgres-computed-dblink-reads-unlocked.md) | fixed |
|  | [A reader's `NOTIFY` behind a computed name was sent at its vote](postgres-computed-notify-escapes.md) | fixed |
|  | [PostgreSQL's adapter and Java's pool use more and more memory, time or connections](postgres-costs-that-grow.md) | fixed |
|  | [Half a call committed when PostgreSQL's counts missed its write](postgres-counts-miss-a-write.md) | fixed |
|  | [A `SET` through the PostgreSQL proxy vetoed its transaction if PostgreSQL had just crashed](postgres-crash-during-a-set-vetoes.md) | fixed |
|  | [asyncpg's `cursor.forward()` failed through the PostgreSQL proxy](postgres-cursor-cannot-go-forward.md) | fixed |
|  | [A statement that had closed a cursor was run again, and one that had only waited beside a cursor was vetoed](postgres-cursor-looked-for-too-late.md) | fixed |
|  | [A cursor that was older than its table's lock gave an old answer](postgres-cursor-older-than-its-lock.md) | fixed |
|  | [A call's cursor stayed open for the transaction's next call](postgres-cursor-outlives-its-commit.md) | fixed |
|  | [A driver's cursor showed writes that came after it was opened](postgres-cursor-sees-later-writes.md) | fixed |
|  | [A cursor `WITH HOLD` could write at a reader's vote, outside its transaction](postgres-cursor-with-hold-writes.md) | fixed |
| H11 | [After a cut from its database, an aborted transaction kept its rows](postgres-cut-keeps-rows.md) | fixed |
|  | [A deadlock through a session that bypasses the PostgreSQL adapter lasts until a deadline](postgres-cycle-through-an-outsider.md) | fixed |
|  | [A statement that waited for an absent key or a connection never returned after a restart of the daemon](postgres-daemon-restart-strands-a-waiter.md) | fixed |
|  | [`DEALLOCATE ALL` in a `DO` block made all later clients fail](postgres-deallocate-in-a-block-breaks-the-proxy.md) | fixed |
|  | [`DEALLOCATE ALL` spoiled a connection for later transactions](postgres-deallocate.md) | fixed |
| H20 | [The adapter panicked if its login role had a default role](postgres-default-role.md) | fixed |
|  | [A default or a check that gave a query to one of PostgreSQL's own functions read without a lock](postgres-default-runs-a-query.md) | fixed |
|  | [Unless told otherwise, the PostgreSQL adapter does not verify its server, and goes on without TLS](postgres-default-tls-verifies-nothing.md) | fixed |
| W4 | [A deferred constraint missed an acknowledged commit](postgres-deferred-constraint-is-stale.md) | fixed |
|  | [A deferred constraint was satisfied by a transaction that came after its own](postgres-deferred-constraint-sees-a-mix.md) | fixed |
|  | [A deferred trigger ran under the settings of another call](postgres-deferred-trigger-gets-wrong-settings.md) | fixed |
|  | [A deferred trigger missed an acknowledged commit, and let a violation commit](postgres-deferred-trigger-is-stale.md) | fixed |
|  | [A deferred trigger was shown a mix, and its transaction committed](postgres-deferred-trigger.md) | fixed |
|  | [If a service behind the PostgreSQL proxy sends no digest, a rollback of its machine can leave its caller with the response of a run that did not commit](postgres-digest-is-optional.md) | fixed |
|  | [A transaction in doubt held up unlocked PostgreSQL statements with a function, and all statements after a restart](postgres-doubt-holds-up-other-tables.md) | fixed |
|  | [One transaction in doubt holds up every unlocked statement of its PostgreSQL service](postgres-doubt-holds-up-unlocked-reads.md) | fixed |
| H21 | [One transaction in doubt stopped its whole PostgreSQL service](postgres-doubt-stops-the-service.md) | fixed |
|  | [A service in a restore drill could take over the live cluster's database](postgres-drill-takes-the-live-database.md) | fixed |
| W8 | [A dropped statement aborted nothing](postgres-dropped-statement.md) | fixed |
|  | [After a dump was loaded, the first service of a database passed for its last](postgres-dump-hides-the-last-service.md) | fixed |
|  | [An owner whose session PostgreSQL had ended was shown a mix](postgres-ended-session-shows-a-mix.md) | fixed |
|  | [A name written `U&"..."` hid a function, so one transaction saw two versions of it](postgres-escaped-name-hides-a-function.md) | fixed |
| L9 | [After a failover to a synchronous standby, the janitor rolled back an acknowledged commit](postgres-failover-loses-a-commit.md) | fixed |
|  | [Overlapping calls lost an update of a PostgreSQL row that a write had read `FOR UPDATE` through a view](postgres-for-update-through-a-view-is-no-read.md) | fixed |
| W11 | [A write to a foreign table stayed after an abort](postgres-foreign-table.md) | fixed |
|  | [A former primary that could be reached again answered from before a commit](postgres-former-primary-reached-again.md) | fixed |
|  | [After a failover, a former primary that lived on answered from before a commit](postgres-former-primary.md) | fixed |
|  | [A service that was retired, or followed under an earlier version, took its database back unasked](postgres-former-service-needs-no-word.md) | fixed |
| W15 | [A full queue at `Sql::lock` could end as a veto](postgres-full-queue-is-a-veto.md) | fixed |
|  | [A statement that was run again skipped the rows that its function had fetched from a cursor](postgres-function-moves-a-cursor.md) | fixed |
|  | [What a function named `convert` read was not locked](postgres-function-named-convert-reads-unlocked.md) | fixed |
|  | [What a function set for the session ended with its transaction](postgres-functions-setting-does-not-last.md) | fixed |
|  | [Overlapping calls of one transaction lost an update of a PostgreSQL row whose key was generated](postgres-generated-key-hides-a-lost-update.md) | fixed |
|  | [A service that started during a `pg_restore` served empty tables](postgres-half-loaded-dump-is-served.md) | fixed |
|  | [A service that took over a PostgreSQL database served a partly loaded dump of release 0.3.0](postgres-heir-serves-a-partly-loaded-dump.md) | fixed |
|  | [Through the PostgreSQL proxy, a cursor `WITH HOLD` ended with its transaction, so Django's `iterator()` failed](postgres-held-cursor-is-lost.md) | fixed |
|  | [A notification in a function, view or rule was sent before its transaction was decided](postgres-hidden-notify.md) | fixed |
| H10 | [A cycle through a holder that kept running statements was not broken in time](postgres-holder-at-work.md) | fixed |
| W15 | [PostgreSQL's idle timeout was reported as a failure](postgres-idle-timeout.md) | fixed |
| W2 | [Half a call committed after a refused `ROLLBACK`](postgres-ignored-rollback.md) | fixed |
|  | [Transactions that read PostgreSQL by an index and then insert jam each other](postgres-indexed-read-locks-its-table.md) | fixed |
|  | [An insert that might do nothing lost its place in the queue for its table](postgres-insert-queues-twice.md) | fixed |
|  | [A simple write could commit a number from an unlogged sequence, which a crash then gave out again](postgres-keyed-write-draws-an-unlogged-number.md) | fixed |
|  | [A reader of a large object could see a mix and commit](postgres-large-objects-are-not-locked.md) | fixed |
|  | [`lastval` gave the number that an undone trial had drawn](postgres-lastval-names-the-wrong-row.md) | fixed |
|  | [The proxy's list of callers did not cover work outside a join](postgres-list-of-callers-misses-unjoined-work.md) | fixed |
|  | [Two transactions that excluded each other both committed, after reading a list of keys with casts](postgres-list-of-cast-keys-is-not-locked.md) | fixed |
|  | [A `set_config` that did not run made a `SET LOCAL ROLE` last for the session](postgres-local-role-lasts.md) | fixed |
| L10 | [`SET LOCAL ROLE` left a commit half applied, and the service dead for good](postgres-local-role.md) | fixed |
|  | [Two transactions missed each other's locks if their sessions printed a table's name differently](postgres-locks-go-by-names.md) | fixed |
|  | [With more transactions than connections, Django's requests committed nothing](postgres-login-jams-a-full-pool.md) | fixed |
| H10 | [A cycle through the pool outlived all its victims](postgres-long-queue-for-the-pool.md) | fixed |
|  | [An INSERT of several megabytes held up the proxy's other clients for seconds again](postgres-long-script-is-read-many-times.md) | fixed |
|  | [A new PostgreSQL table can hide one that an open transaction has read, if that is not in `public` or in the migration's search path](postgres-name-changes-its-meaning.md) | fixed |
|  | [A commit through the proxy raised no error and stored nothing, after a nested block had failed](postgres-nested-block-loses-the-commit.md) | fixed |
| W15 | [After `ADD COLUMN`, a sound `SELECT *` was vetoed](postgres-new-column.md) | fixed |
|  | [After `ALTER ROLE .. SET`, transactions got the old or the new default by chance](postgres-new-default-reaches-some-transactions.md) | fixed |
|  | [A PostgreSQL table got its first heir, and with it new rows, while others had locked its keys or values](postgres-new-heir-is-a-phantom.md) | fixed |
|  | [One transaction could read two different tables, or types, by one name](postgres-new-table-hides-a-locked-one.md) | fixed |
|  | [A deadlock went unseen while PostgreSQL had no free connection](postgres-no-free-connection.md) | fixed |
|  | [A statement's notices were lost if it failed](postgres-notices-before-an-error-are-lost.md) | fixed |
|  | [A `DROP TABLE` beside reads of that table ended the proxy's process](postgres-null-kills-the-proxy.md) | fixed |
| L14 | [PostgreSQL came back on an old disk, and its service answered from before a commit](postgres-old-disk.md) | fixed |
|  | [A cycle through a row's sharer was not seen while a writer that asked for the old value waited for the table](postgres-old-value-behind-a-scan.md) | fixed |
|  | [A `--restored-without` that was left in place excused the next restore of the table too](postgres-old-word-excuses-a-new-loss.md) | fixed |
|  | [An ORM's read after its commit hung until the request's deadline](postgres-orm-read-after-commit-hangs.md) | fixed |
|  | [A PostgreSQL aggregate or join can count a row that a session which bypasses the adapter adds and removes while that statement runs](postgres-outside-row-comes-and-goes.md) | fixed |
|  | [A transaction could see a row that a bypassing session had added to its set and later removed, and still commit](postgres-outside-row-is-a-phantom.md) | fixed |
|  | [`NOWAIT` and `pg_try_advisory_xact_lock` met the locks of a commit that had been acknowledged](postgres-own-commit-still-holds-its-locks.md) | fixed |
|  | [Two parallel SQL calls lost an update if the first had read it only within a write](postgres-parallel-calls-lose-an-unshown-read.md) | fixed |
|  | [Two calls of one transaction read a row, both wrote it, and one update was lost](postgres-parallel-calls-lose-an-update.md) | fixed |
|  | [Parallel calls to a Rust service ran under each other's settings](postgres-parallel-calls-swap-settings.md) | fixed |
|  | [A table that only a parallel worker read was never locked](postgres-parallel-worker.md) | fixed |
|  | [A user's trigger that the catalog calls internal read without locks](postgres-partition-trigger-on-14.md) | fixed |
|  | [A service that was said to have stopped for good took its database back if that was restored to before its successor](postgres-predecessor-on-an-old-disk.md) | fixed |
|  | [A service that was followed under an earlier version, or from another cluster, took its database back if that was restored to before the move](postgres-predecessor-without-a-mark.md) | fixed |
|  | [A prepared transaction that had locked `amalgam_commits` kept the service from ever starting](postgres-prepared-migration-blocks-every-start.md) | fixed |
|  | [A prepared `SELECT *` gave its columns in a new order under the old names](postgres-prepared-select-swaps-its-columns.md) | fixed |
|  | [The proxy listened on any address, although it has no TLS](postgres-proxy-listens-anywhere.md) | fixed |
|  | [Workers that took jobs with `FOR UPDATE SKIP LOCKED` deadlocked](postgres-queue-workers-deadlock.md) | fixed |
|  | [Five rare kinds of read took no lock](postgres-rare-reads-take-no-lock.md) | fixed |
|  | [A PostgreSQL name can still change its meaning for an open reader, by six rarer ways](postgres-rarer-changes-hide-a-name.md) | fixed |
|  | [Through the PostgreSQL proxy, a request's read after its joined `COMMIT` kept no lock, so its owner could commit having seen half of a transfer](postgres-read-after-the-commit-keeps-no-lock.md) | fixed |
|  | [A function that copied a table and then dropped it lost a committed row](postgres-read-before-drop.md) | fixed |
|  | [A function that copied a table and then emptied it lost a committed row](postgres-read-before-truncate.md) | fixed |
|  | [A `READ ONLY` transaction could delete rows and move sequences](postgres-read-only-block-commits-a-delete.md) | fixed |
|  | [A caller that may only read could set a sequence, notify, and end other sessions](postgres-reader-acts-beyond-read-only.md) | fixed |
|  | [A PostgreSQL handler that has only locked rows cannot always reject](postgres-reader-cannot-reject.md) | fixed |
|  | [A caller that may only read could write, by replacing one of the adapter's prepared statements](postgres-reader-replaces-a-statement.md) | fixed |
|  | [A PostgreSQL reader saw a function from before a migration, and rows from after it](postgres-reader-sees-half-of-a-migration.md) | fixed |
|  | [A reader could still set a sequence back, or end other sessions](postgres-reader-slips-past-the-check.md) | fixed |
|  | [A reader that had waited long for a row was made to wait as a writer, and became the victim of a cycle that was none](postgres-reader-waits-as-a-writer.md) | fixed |
|  | [Readers of one row kept its writer waiting until its deadline](postgres-readers-starve-a-writer.md) | fixed |
|  | [A reader of `amalgam_commits` stopped every vote](postgres-reading-the-commits-table-stops-all-writers.md) | fixed |
| W3 | [Through PostgreSQL a reader was shown a mix, and committed](postgres-reads-show-a-mix.md) | fixed |
|  | [A read by an index that was then dropped, or by a row's address, took no lock](postgres-reads-that-no-count-shows.md) | fixed |
|  | [A backup called its cut whole although the database lacked a commit](postgres-refused-database-gets-a-whole-cut.md) | fixed |
| L13 | [A removed host's commits stayed prepared in PostgreSQL, and its successor read past them](postgres-removed-host.md) | fixed |
|  | [A statement stored the label that its string had meant before a rename](postgres-renamed-enum-label-is-stored-wrongly.md) | fixed |
|  | [A stalled client that had changed `application_name` kept its rows after a restart of the daemon](postgres-renamed-session-keeps-its-locks.md) | fixed |
|  | [`SET SESSION AUTHORIZATION DEFAULT` kept the role](postgres-reset-authorization-keeps-the-role.md) | fixed |
|  | [After a long doubt, a restarted proxy took no write for half a minute](postgres-restart-beside-a-doubt.md) | fixed |
|  | [While a dump was loaded, readers committed sums of a table that was losing its partitions](postgres-restore-drops-partitions-under-readers.md) | fixed |
|  | [Open connections went on serving a database that the service had refused](postgres-restored-in-place-is-still-served.md) | fixed |
|  | [A single table that was restored from an older dump was served](postgres-restored-table-goes-unnoticed.md) | fixed |
|  | [A database that went back to before any service was taken as it was by a new one](postgres-restored-to-before-any-service.md) | fixed |
| H20 | [A retired name could never be used again for PostgreSQL](postgres-retired-name.md) | fixed |
|  | [A write through the PostgreSQL proxy within `transact` that joined nothing committed on every try](postgres-retry-repeats-an-unjoined-write.md) | fixed |
|  | [The PostgreSQL proxy refused `ROLLBACK TO`, so no nested block of a driver or an ORM could outlive an error](postgres-rollback-to-is-refused.md) | fixed |
|  | [`ROLLBACK TO` did not undo `SET CONSTRAINTS`](postgres-rollback-to-keeps-set-constraints.md) | fixed |
|  | [A statement that failed after a handler's own savepoint freed its locks unnoticed](postgres-savepoint-shows-a-mix.md) | fixed |
|  | [A transaction could see two versions of a type](postgres-scan-misses-a-changed-type.md) | fixed |
|  | [`SET search_path TO "default"` reset the path](postgres-schema-named-default-is-ignored.md) | fixed |
|  | [Through the PostgreSQL proxy, a request's write on a connection that has never joined commits by itself](postgres-second-commit-on-a-new-connection.md) | fixed |
|  | [What a request wrote after its first `COMMIT` committed by itself, and stayed when the owner aborted](postgres-second-commit-stands-alone.md) | fixed |
|  | [A cancelled PostgreSQL statement could abort as `vetoed`](postgres-second-error-hides-the-first.md) | fixed |
| W4 | [With two services on one database, reads were stale and cycles were not seen](postgres-second-service.md) | fixed |
| H10 | [A cycle through a row's second sharer was not seen](postgres-second-sharer.md) | fixed |
|  | [A committed `nextval` was given again after a crash of PostgreSQL](postgres-sequence-repeats-a-committed-number.md) | fixed |
|  | [One transaction's role, tenant, seed or advisory lock reached the next on its connection](postgres-session-state-reaches-other-clients.md) | fixed |
|  | [A `SET` or `RESET` was dropped after a function had changed that setting, and the next call inherited the function's](postgres-set-after-a-function-is-ignored.md) | fixed |
|  | [A client's `SET` could run a second statement on the proxy's own connection](postgres-setting-carries-a-statement.md) | fixed |
|  | [Through the PostgreSQL proxy, a session setting that dynamic SQL made ended with its transaction if no statement, code or small table spelled its name](postgres-setting-that-nothing-spells.md) | fixed |
| H10 | [A cycle through a row's sharer was not seen while its writer still waited for the table](postgres-sharer-behind-a-scan.md) | fixed |
| H10 | [A cycle through a row's second sharer is not seen if no key names the row](postgres-sharer-without-a-key.md) | fixed |
|  | [One connection that a firewall had forgotten stopped all logins to the proxy](postgres-silent-connection-stops-logins.md) | fixed |
|  | [With warnings turned off, a vote was cast that no standby had](postgres-silent-standby.md) | fixed |
|  | [The adapter's own query fixed a snapshot before the handler's first, which then missed an acknowledged commit](postgres-snapshot-taken-early.md) | fixed |
| W2 | [SQL that ran after the response committed in part](postgres-sql-after-the-response.md) | fixed |
|  | [A function with a `BEGIN ATOMIC` body made every scan lock its tables](postgres-sql-function-locks-unread-tables.md) | fixed |
|  | [A statement that was sent again stored an old time](postgres-stale-time-strings.md) | fixed |
|  | [The PostgreSQL adapter served a dump that was only partly loaded, if it did not recognize the loader](postgres-stalled-load-is-served.md) | fixed |
| W7 | [A statement began after its abort, and made a false victim](postgres-statement-after-its-abort.md) | fixed |
|  | [After a migration, a Rust handler's parameter kept its column's old type](postgres-statement-keeps-an-old-type.md) | fixed |
|  | [A removed host's commit was forgotten while it was still prepared in PostgreSQL](postgres-stranded-commit-is-forgotten.md) | fixed |
| S7 | [Any user of a database could keep its service from starting, with one `PREPARE`](postgres-strangers-entry.md) | fixed |
|  | [Any user of a database could keep its service from starting, with the name of an old commit](postgres-strangers-old-name.md) | fixed |
|  | [The adapter used a table of commits that a stranger had made](postgres-strangers-table.md) | fixed |
|  | [A successor that had moved under an earlier version never marked its predecessor's log](postgres-successor-left-no-mark.md) | fixed |
|  | [A service that was new to a database could not tell that it was on an old disk](postgres-successor-on-an-old-disk.md) | fixed |
|  | [A transaction that had locked a table was turned away from the queue that waited for it](postgres-table-holder-is-turned-away.md) | fixed |
|  | [A PostgreSQL table was served half loaded while a data-only script filled it, or after the load of a table without keys was interrupted](postgres-table-is-served-before-its-rows.md) | fixed |
|  | [`NOWAIT` and the timeouts did not end a wait for an absent key, a connection or an earlier outcome](postgres-timeouts-miss-the-adapters-waits.md) | fixed |
|  | [PostgreSQL's `transaction_timeout` reached the owner as `failure`](postgres-transaction-timeout-is-a-failure.md) | fixed |
|  | [A trigger that a deferred trigger put off again ran after other servers had let go](postgres-trigger-deferred-again.md) | fixed |
|  | [After `ROLLBACK TO`, a dropped partition changed what the transaction had read](postgres-undone-read-misses-a-definition.md) | fixed |
|  | [The proxy committed the writes of rows that a client had never fetched](postgres-unfetched-rows-commit-their-writes.md) | fixed |
|  | [A user whom the list of callers left out could read any row through the proxy](postgres-unlisted-user-reads-through-an-error.md) | fixed |
|  | [A job with unlocked reads could give a table an heir, past that table's readers](postgres-unlocked-heir-passes-a-reader.md) | fixed |
|  | [An unlocked PostgreSQL statement missed a commit in an inheriting table, or one that a partition's trigger reads](postgres-unlocked-read-misses-an-heir.md) | fixed |
|  | [A crash emptied an unlogged table, and so undid half of a commit](postgres-unlogged-table-loses-a-commit.md) | fixed |
|  | [What an operator, a cast or a domain read in PostgreSQL was not locked](postgres-unnamed-calls.md) | fixed |
|  | [Through the PostgreSQL proxy, a setting of your own read as empty or as null, depending on what other clients had made](postgres-unset-setting-reads-as-empty.md) | fixed |
|  | [An upsert that gave a row a key which it had found absent could never commit](postgres-upsert-is-blamed-on-an-outsider.md) | fixed |
|  | [A cycle through a row's second sharer stood if its writer was an upsert, or its table had a trigger](postgres-upsert-names-no-row.md) | fixed |
|  | [After `VACUUM FULL`, the PostgreSQL adapter served nothing until the administrator's `psql` had left](postgres-vacuum-full-closes-the-service.md) | fixed |
|  | [Some sound statements failed through the proxy, and a text with a late syntax error committed its start](postgres-valid-statements-fail.md) | fixed |
|  | [A victim of PostgreSQL's own detector was told of a cycle with only itself in it](postgres-victim-without-its-cycle.md) | fixed |
|  | [A commit at a former primary was acknowledged after its successor had been found to lack nothing](postgres-vote-overtaken-by-a-failover.md) | fixed |
|  | [With unlocked reads, a client that asked for `SERIALIZABLE` got `READ COMMITTED`](postgres-weaker-level-than-asked-for.md) | fixed |
|  | [A request that went on after an error, its own `ROLLBACK` or a restart of the PostgreSQL proxy could commit a write by itself](postgres-write-after-a-failed-join.md) | fixed |
|  | [A request that went on, unaware of its abort, committed a write through the PostgreSQL proxy: after 10 s, or on a new connection without a pool](postgres-write-long-after-an-abort.md) | fixed |
|  | [A writer that turned out to need its whole table was passed by later scans](postgres-writer-queues-twice.md) | fixed |
|  | [A power loss at NATS loses events that the relay has deleted](power-loss-at-nats-loses-events.md) | fixed |
|  | [If most of a group lose power within a second of a reader's commit, `outcome` says "aborted, or changed nothing"](power-loss-erases-a-readers-commit.md) | fixed |
|  | [An owner or a handler that was set back with its machine could be shown a mix](processes-that-are-set-back.md) | fixed |
|  | [The PostgreSQL adapter refuses a promoted synchronous standby as "ahead of its log", and leaves a confirmed commit prepared there.](promoted-standby-is-called-ahead.md) | fixed |
|  | [A root that was rolled back could show its owner a mix, if it repeated a call for a later term](proof-of-a-call-passes-for-another-term.md) | fixed |
|  | [`amalgam postgres` ignored SIGTERM](proxy-ignored-sigterm.md) | fixed |
|  | [A client of the proxy got another's `lastval`](proxy-leaked-lastval.md) | fixed |
|  | [The proxy lost some of a client's settings, and kept others too long](proxy-lost-settings.md) | fixed |
|  | [The PostgreSQL proxy refuses a row with the text "Reset password." if its table has a trigger that uses EXECUTE.](proxy-takes-a-rows-text-for-a-set.md) | fixed |
|  | [A guardian on a small disk waited for ever for room that its pull did not need](pull-waited-for-needless-room.md) | fixed |
|  | [Aborts used up the connections of an asynchronous HTTP client](python-abort-leaks-http-connections.md) | fixed |
|  | [A Python server's `async def end` never ran](python-async-end.md) | fixed |
| H20 | [Python's `Join` shut its door for good if the old process kept the name for two seconds](python-door-gives-up.md) | fixed |
|  | [Python's `Door.enter` returns although its work was rejected, so half of a transaction commits](python-door-hides-a-rejection.md) | fixed |
| H17 | [After a fork, the death of a Python owner or server went unnoticed](python-fork.md) | fixed |
| W15 | [A Python gateway that passed on the headers of a response aborted every time](python-gateway-receipt.md) | fixed |
|  | [Python lets an unjoined write pass by asyncpg, after a late import, or in a nested block](python-guard-misses-unjoined-writes.md) | fixed |
| H20 | [A Python `Host` that nobody held kept its connection for ever](python-host-leaks-connection.md) | fixed |
| H18 | [A large transaction could never commit in the Python store](python-large-transaction.md) | fixed |
|  | [Half of a streamed body's work commits behind middleware that is inside `Join`](python-middleware-hides-an-error.md) | fixed |
|  | [In Python, a plan that had moved to another birth host could be given another plan's replies](python-plan-gets-anothers-replies.md) | fixed |
|  | [The Python package hung, or gave a false reason, under gevent, after a fork and on a second event loop](python-runtimes.md) | fixed |
|  | [A Python handler that was slow to stop left a trace of its aborted transaction](python-slow-handler-outlives-end.md) | fixed |
| W11 | [A Python request ran on after its abort, and left a trace](python-steps-after-end.md) | fixed |
|  | [Half of the work of a streamed body committed behind other middleware](python-stream-behind-middleware.md) | fixed |
|  | [A Python transaction committed without a write or a call that lacked its `await`](python-unawaited-write.md) | fixed |
|  | [A Python request was told of a veto while its transaction committed without it](python-veto-after-commit.md) | fixed |
| L8 | [A Python server lost the write of a late call in a transaction that committed](python-voided-vote.md) | fixed |
|  | [In Python, a write on a connection that had not joined stayed after an abort, and each retry repeated it](python-write-beside-a-transaction-commits-alone.md) | fixed |
|  | [A write by psycopg2, in a function, in a greenlet or beside a `def` dependency stays after the abort around it](python-write-passes-by-psycopg2-or-a-dependency.md) | fixed |
|  | [A worker that takes its items by `asyncio.wait_for` applies a write after the abort](queued-write-escapes-by-wait-for.md) | fixed |
|  | [A Python server's worker applies a queued write after its transaction has aborted](queued-write-outlives-its-abort.md) | fixed |
|  | [A log under a user's quota used up its reserve, and stayed full for ever](quota-took-the-reserve.md) | fixed |
|  | [If a Python HTTP client raises for a handler's 304, the transaction aborts as `failure`, and is retried](raised-304-becomes-a-failure.md) | fixed |
|  | [If a Python HTTP client raises for its status, a cache's 404 passes for the handler's answer](raising-client-passes-a-foreign-404.md) | fixed |
|  | [A Python client that raises for a 4xx makes `transact` retry](raising-client-turns-409-into-failure.md) | fixed |
|  | [Round trips that are long only now and then cost a host of a wide fleet a part of its load](rare-slow-round-trips-cost-commits.md) | fixed |
|  | [On PostgreSQL 15, a `READ ONLY` block through the proxy now deletes a large object and commits.](read-only-block-deletes-a-large-object.md) | fixed |
|  | [`fleet readdress` took names that the hosts could not look up](readdress-cuts-hosts-off-later.md) | fixed |
|  | [The commands called a reader aborted whose owner had been told that it committed](reader-is-committed-then-aborted.md) | fixed |
|  | [A read-only call could set a sequence, if its statement reset the read-only mode](reader-set-a-sequence.md) | fixed |
|  | [A member of a group of readers could write, if it was also in a group of callers](reader-wrote-through-another-group.md) | fixed |
|  | [A reboot started a superseded copy of a host again](reboot-starts-a-superseded-copy.md) | fixed |
|  | [After a whole fleet has rebooted, each host links to every other before it opens](rebooted-fleet-links-all-hosts.md) | fixed |
|  | [Three restored disks lost a commit unnoticed if any machine rebooted again before the fourth replica was heard](reboots-hid-a-missing-run.md) | fixed |
|  | [A receipt that work with an idempotency key had saved was `unknown` for ever, with no fault](receipt-of-keyed-work-is-never-resolved.md) | fixed |
|  | [With no fault, a call's reply is held until an unrelated parallel call returns, and the transaction times out if that call waits for the owner](recheck-holds-a-reply-behind-a-slow-call.md) | fixed |
|  | [Parallel calls abort as `failure` while a link that none of them uses is cut](recheck-needs-a-link-that-no-call-uses.md) | fixed |
|  | [In a half-upgraded fleet with no fault, a veto is now and then reported as `failure`](recheck-through-an-old-host-hides-a-veto.md) | fixed |
|  | [A record that lists a crowd of transactions could outgrow a segment, and the daemon then panicked](record-of-a-crowd-outgrows-a-segment.md) | fixed |
|  | [The recorder aborted the transactions of a slow host, and so broke its cycles for it](recorder-drops-slow-hosts.md) | fixed |
| S8 | [A service could pass `log_mib` by moving its tail past an open transaction's records](records-behind-the-tail.md) | fixed |
|  | [After a last resort from a replica older than `service add`, the service opened with old data](records-from-before-the-naming-open-unasked.md) | fixed |
|  | [A server that recovers as the Python manual says revives aborted work](recovery-by-the-manual-revives-aborts.md) | fixed |
| H3 | [Redo took the room on the disks that the next checkpoint needed](redo-filled-the-disk.md) | fixed |
|  | [A transaction that a server had aborted could end as `failure` without a fault](refusal-overtakes-its-reason.md) | fixed |
| H6 | [A token that was refused at a limit hung its handler, or the commit, for ever](refused-token-hangs.md) | fixed |
|  | [A server with its own state commits what it did before it rejected a call](rejected-call-commits-its-record.md) | fixed |
|  | [Spans that a collector rejected were not counted as dropped](rejected-spans-are-not-counted.md) | fixed |
| W2 | [Half a call committed when its handler rejected after a nested write](rejection-after-nested-write.md) | fixed |
|  | [An error that cancels a parallel HTTP request is reported as `failure`, and retried](rejection-beside-a-request-becomes-failure.md) | fixed |
|  | [A transaction commits although a call was rejected and nobody saw that](rejection-of-an-unawaited-task-commits-half.md) | fixed |
|  | [`transact` passed on a rejection that it had not been able to confirm](rejection-unconfirmed-at-a-limit.md) | fixed |
|  | [A relay at a leaf node with a domain of its own repeats each event for ever](relay-at-a-leaf-repeats-for-ever.md) | fixed |
|  | [The relay gives NATS only 10 s](relay-ignores-its-timeout.md) | fixed |
|  | [The relay cannot delete the events that have filled a store](relay-is-stuck-on-a-full-store.md) | fixed |
|  | [The relay exits if NATS is down when it starts](relay-quits-if-nats-starts-later.md) | fixed |
|  | [A relay that holds more events than it can repeat within the window for duplicates repeats them for ever](relay-repeats-a-long-list-for-ever.md) | fixed |
|  | [The relay repeats events for as long as a busy NATS stream is always emptied between its window for duplicates and the sync](relay-repeats-for-a-periodic-consumer.md) | fixed |
|  | [A relay whose NATS user may not ask about its stream stalls after 150 s](relay-stalls-without-stream-rights.md) | fixed |
|  | [The relay deletes an event whose repeat NATS has not synced, if that has the number of the lost message](relay-takes-a-repeat-for-its-synced-original.md) | fixed |
|  | [A log that had grown long kept its released files for many seconds](released-files-go-one-at-a-time.md) | fixed |
|  | [A user who was made a reader, or taken off a list, went on writing in an open transaction](reload-spares-open-transactions.md) | fixed |
|  | [`reload` stopped at the first host that was down](reload-stops-at-a-dead-host.md) | fixed |
|  | [`reload` succeeded before a service's new list was logged, so a failover could bring the old one back](reload-succeeds-before-its-list-is-logged.md) | fixed |
|  | [A client of two hosts could keep all transactions from beginning on any third](remote-owners-fill-a-birth-host.md) | fixed |
|  | [A removal let the outcome of prepared work be forgotten](removal-forgets-a-commit-that-is-still-prepared.md) | fixed |
|  | [`fleet remove` succeeded although one removed key could still deceive a host that was down](removal-forgot-earlier-rosters.md) | fixed |
|  | [`fleet remove` succeeded although the removed key and the hosts that were down had been most of the fleet](removal-forgot-smaller-fleets.md) | fixed |
|  | [`fleet remove` stalled a log if a guardian died while it waited](removal-goes-on-after-a-guardian-dies.md) | fixed |
|  | [`fleet remove` left a group of five with too few replicas to go on](removal-leaves-three-of-five.md) | fixed |
|  | [Removing a running host while one of its guardians was down left its log without a majority](removal-stalled-its-own-log.md) | fixed |
|  | [`fleet remove` did not warn of the data of servers that were down](removal-warns-only-of-running-services.md) | fixed |
|  | [A removed host that ran on could be told that its commit was forgotten, and abort its part](removed-host-aborts-its-part.md) | fixed |
|  | [Once a named service had begun empty, a removed host's old copy outranked the new one](removed-hosts-copy-outranks-the-new-one.md) | fixed |
| S4 | [A removed host's key erased logs, by way of a host that had been down](removed-key-at-a-start.md) | fixed |
| S4 | [A host that was cut off during a removal, and ran on, still believed the removed key](removed-key-behind-a-cut.md) | fixed |
|  | [A host that had missed removals believed the removed keys if they answered before its true peers](removed-keys-need-only-answer-first.md) | fixed |
|  | [Two old disks revived an ended epoch of six replicas, after two hosts were removed](removed-leavers-let-six-revive-an-epoch.md) | fixed |
|  | [A reopened group lost a commit if a newcomer that had been rebuilt was removed](removed-newcomer-passed-for-unused.md) | fixed |
|  | [A named service that was removed with its only host comes back by itself, and answers from a former host's outdated copy](removed-service-returns-with-old-data.md) | fixed |
|  | [A gateway or proxy that waits for its address exits when its certificate or password is renewed](renewal-kills-the-waiting-gateway.md) | fixed |
| H14 | [`fleet reopen` kept deposing a group whose missing host had returned](reopen-deposed-a-sound-group.md) | fixed |
|  | [A reopening after a last resort stopped all backups, and then closed healthy hosts](reopen-forgets-a-last-resort.md) | fixed |
|  | [A log of five replicas that has lost its host and one guardian can be neither reopened nor refounded](reopen-refuses-three-of-five.md) | fixed |
|  | [After a service had opened with an old copy, every cut gave a removed host's copy in its place](reopened-copy-ranks-below-a-removed-hosts.md) | fixed |
|  | [A reopening lost a commit if a survivor's machine had been set back with its memory](reopening-from-a-set-back-survivor.md) | fixed |
|  | [After a later `fleet reopen`, `amalgam outcome` again calls a commit aborted that the last resort has lost](reopening-makes-a-lost-commit-aborted.md) | fixed |
|  | [A repaired machine joined the failure domain of the host that had left it](repaired-machine-cannot-guard.md) | fixed |
|  | [One repeat that NATS answers without a number stops a topic for good](repeat-without-a-number-stops-the-relay.md) | fixed |
|  | [`tx.request` keeps only the last value of a repeated header](repeated-header-loses-its-values.md) | fixed |
| G4 | [`fleet replace` succeeded while a member that could go on with the old machine lacked its decree](replace-beside-a-member-that-is-away.md) | fixed |
|  | [`fleet replace` silently dropped `[access]`, `[limits]`, settings and metrics](replace-dropped-the-config.md) | fixed |
|  | [`fleet replace` missed an edit that only the dead host's config had, if no `fleet` command had run since](replace-misses-a-late-edit.md) | fixed |
|  | [`fleet replace` failed if the operator's files could not be linked](replace-needs-hard-links.md) | fixed |
|  | [`fleet replace` put two replicas of a log on one machine](replace-puts-two-replicas-on-one-machine.md) | fixed |
|  | [`fleet replace` brought back a right that all hosts had revoked](replace-revives-a-revoked-right.md) | fixed |
|  | [A repeated `fleet replace --address` kept the first `metrics` address](replace-twice-keeps-the-first-address.md) | fixed |
|  | [A replacement kept the dead machine's IP address in its config](replacement-keeps-the-dead-machines-ip.md) | fixed |
|  | [A replacement let the small side of a cut give out a host's id, or reopen a log, a second time](replacement-made-up-a-majority.md) | fixed |
| S2 | [One report of waits could stall its daemon, or kill those of other hosts](report-stops-daemons.md) | fixed |
|  | [`backup` reports a PostgreSQL restore point that a crash of the database then erases](reported-restore-point-is-not-durable.md) | fixed |
|  | [A client that was admitted for reports could write through any service](reporting-user-could-write.md) | fixed |
|  | [With early locks, an abort tells its owner of a write that never commits](requested-abort-shows-an-aborted-write.md) | fixed |
|  | [`rescue` says that a log "has every commit", although its store loses acknowledged commits](rescue-calls-a-log-with-a-gap-whole.md) | fixed |
|  | [A rescue forgot that its cluster had been restored from a backup](rescue-forgets-a-restore.md) | fixed |
|  | [A rescue failed if the last force had reached only the mirror](rescue-ignored-the-mirror.md) | fixed |
|  | [`rescue` did not warn that a service's copy is superseded, if `fleet refound` had lost the newest before](rescue-overlooks-a-last-resort.md) | fixed |
|  | [`rescue` read a leftover `log/`, and not the log that the config names](rescue-reads-the-wrong-log.md) | fixed |
|  | [After a rescue, a service that is said to begin empty answers from an outdated copy](rescue-revives-an-outdated-copy.md) | fixed |
|  | [`rescue` served copies of different times as one state](rescue-shows-a-mix.md) | fixed |
|  | [`rescue` called a log whole although its group had gone on without those disks](rescue-trusts-disks-of-former-members.md) | fixed |
|  | [A service whose newest copy was lost never opened](rescued-service-never-opens.md) | fixed |
|  | [Restarts and large ledgers still left a full disk full for ever](reserve-ran-out.md) | fixed |
|  | [Python's `resolve` fails on an id that was saved as text](resolve-fails-on-a-saved-id.md) | fixed |
|  | [A request that was given up just after its response had come aborted nothing, so a retry paid twice](response-given-up.md) | fixed |
|  | [A statement's error through the PostgreSQL proxy could reach its owner as `failure`](response-overtakes-its-veto.md) | fixed |
|  | [A guardian's restart aborted its ward's work if the other guardians' disks were slow](restart-beside-slow-disks-ended-a-term.md) | fixed |
|  | [A server that restarted during a checkpoint never heard its end](restart-during-a-checkpoint-hears-no-end.md) | fixed |
|  | [A host that restarts in the middle of an upgrade passes for moved until its next restart](restart-during-an-upgrade.md) | fixed |
|  | [After a server's restart, its redo could fill a small disk again](restart-forgot-the-checkpoints-size.md) | fixed |
|  | [A store needs up to 2.7 times its running memory to restart, so one that only just fits may never start](restart-needs-much-more-memory.md) | fixed |
|  | [A standby whose `log_mib` is too low for its service can take over after its own restart, and then refuses all writes until the service is moved](restarted-standby-forgets-the-higher-limit.md) | fixed |
|  | [A named store that is restarted at once stays away for its whole replay, although a standby has it in memory](restarted-store-keeps-its-standby-waiting.md) | fixed |
|  | [A store that is full of idempotent results stays full for ever if it restarts more often than its keys last](restarts-keep-expired-keys-for-ever.md) | fixed |
|  | [A cleaner that had come to rest could spin](resting-cleaner-spins.md) | fixed |
|  | [The manual's restore drill does not start if the cluster has its own service named `billing`](restore-drill-fails-on-a-service-named-billing.md) | fixed |
|  | [A restore from a cut after `fleet refound` opened a service with a superseded copy](restore-forgets-a-last-resort.md) | fixed |
|  | [After a restore in place, aborted and erased transactions were called committed](restore-in-place-repeats-transaction-ids.md) | fixed |
|  | [`restore --service` gave a named service in place of a plain server of that name](restore-picks-the-wrong-namesake.md) | fixed |
|  | [A crash of PostgreSQL could lose the restore point of a finished backup](restore-point-lost-in-a-crash.md) | fixed |
|  | [`restore` refused names that do not resolve yet](restore-refuses-names-that-init-takes.md) | fixed |
|  | [`restore --machines` shifted every host if an edge host was not the last](restore-shifts-hosts-off-their-machines.md) | fixed |
|  | [Copies of different times were served as one state](restore-shows-a-mix.md) | fixed |
|  | [`restore --service` made a copy of a listed service that every client could call](restored-copy-has-no-list.md) | fixed |
|  | [Three logs of a group whose files were restored from backups lost a commit unnoticed, if their machines had rebooted](restored-files-go-unnoticed.md) | fixed |
|  | [A restored cluster counts every host that was ever removed as silent](restored-fleet-counts-removed-hosts-as-silent.md) | fixed |
|  | [A restored fleet forgot the outcomes that its next unsettled host needed](restored-fleet-forgets-an-unsettled-outcome.md) | fixed |
|  | [A restored founding disk hid a lost one, and commits vanished without a word](restored-founder-hides-a-lost-disk.md) | fixed |
|  | [Beside a restored founding disk, no replica took the operator's word](restored-founder-voids-every-word.md) | fixed |
|  | [A host that was restored during a cut could let two operators give out one id, or reopen both halves of a log](restored-host-forgets-a-bid.md) | fixed |
| G2 | [One restored host revived an epoch that had ended, and then overwrote the true replicas](restored-host-revives-an-ended-epoch.md) | fixed |
|  | [Hosts that were restored onto one machine shared a metrics port](restored-hosts-fight-over-the-metrics-port.md) | fixed |
|  | [A Java program in a restore drill rolls back the live cluster's confirmed commits](restored-java-copy-rolls-back-live-commits.md) | fixed |
|  | [In a restored cluster, a standby cannot take over from a host that has not started yet](restored-service-cannot-fail-over.md) | fixed |
|  | [Restored stores waited for a host that had been removed](restored-stores-wait-for-a-removed-host.md) | fixed |
|  | [A survivor that lost its disk during a reopening helped commit what was then overwritten](restored-survivor-forgot-its-vote.md) | fixed |
|  | [Java jobs that resume a transaction lose an update](resuming-threads-lose-an-update.md) | fixed |
|  | [A run that resumed could outrank another copy of its host by chance, and lose that copy's commits](resumption-steps-over-a-copy.md) | fixed |
|  | [`retire` on a new standby deleted the service's data](retire-on-a-standby.md) | fixed |
|  | [The retries of hot keys kept a jam up long after its cause](retries-of-hot-keys-kept-a-jam-up.md) | fixed |
|  | [At a key with a steady crowd, some owners ran out of patience while later ones committed](retries-starved-at-a-steady-key.md) | fixed |
|  | [The retry of Rust's `transact` commits the lost update that its first try was vetoed for](retry-commits-the-race-of-futures.md) | fixed |
|  | [The retry of a blocking Python owner commits the lost update of its one greenlet or thread](retry-loses-the-update-of-an-owners-greenlet.md) | fixed |
|  | [A retry waited for many seconds at a free lock, behind owners that had given up](retry-waits-behind-owners-that-left.md) | fixed |
|  | [An ASGI middleware that uses `transact` answers 500 for a transaction that has committed at its second try](retrying-middleware-fails-a-commit.md) | fixed |
|  | [With six replicas, a second use of an added host's first disk beside two lost disks could lose commits](reused-founder-hides-lost-disks-of-six.md) | fixed |
|  | [An owner can be handed the response of one run of a handler while another run commits](reverted-bearer-responds-twice.md) | fixed |
|  | [A reader whose machine is rolled back can hear `committed`, and then `failure` for the same transaction](reverted-reader-hears-two-answers.md) | fixed |
|  | [A reverted ward declared a commit lost that its own log held](reverted-ward-declares-a-loss.md) | fixed |
|  | [A reverted ward could stay closed for good, although every host ran](reverted-ward-never-opens.md) | fixed |
|  | [After a power loss, hosts can open over 5 s late, since they ask a dead host's guardians only once a dial has failed](roll-call-waits-for-a-failed-dial.md) | fixed |
|  | [Another host's rollback can restart a store, and calls to it fail meanwhile](rollback-elsewhere-restarts-a-store.md) | fixed |
|  | [After a VM rollback, `outcome` can call a transaction committed that only shares the id of one that was](rollback-repeats-an-id.md) | fixed |
|  | [An owner that is rolled back to before its first call is told that its new write has committed, and loses it](rolled-back-owner-is-told-of-anothers-commit.md) | fixed |
|  | [An owner that only read could hear `committed`, and then `failure` after its machine was rolled back](rolled-back-reader-hears-two-answers.md) | fixed |
| L5 | [Damage to the newest frames of three disks, or a missing file on each, put their data out of reach](rot-after-the-last-save.md) | fixed |
|  | [Damage to the promises that three disks had just made stalled their group](rot-in-fresh-promises.md) | fixed |
| L5 | [One rotten bit near the end of each of three logs put their data out of reach](rot-in-the-last-frames.md) | fixed |
| L5 | [One rotten bit on each of four hosts lost all their data](rot-on-every-disk.md) | fixed |
|  | [`fleet rotate` retires the old authority without sparing a host that is down, and so locks that host out](rotate-locks-out-a-host-that-is-down.md) | fixed |
|  | [`fleet rotate` broke links that carried large calls](rotation-broke-busy-links.md) | fixed |
|  | [A rotation closed every host whose disk was full](rotation-closes-a-host-with-a-full-disk.md) | fixed |
|  | [`rotate --authority` deleted the old key when only one host knew the new one](rotation-deletes-the-key-that-the-majority-needs.md) | fixed |
|  | [A rotation that reached only a cut-off machine voided the certificate of its later replacement](rotation-voided-a-replacement.md) | fixed |
|  | [Three logs of a group that were restored with rsync lost a commit unnoticed](rsync-restore-goes-unnoticed.md) | fixed |
|  | [A Python transaction commits between two calls of one of its tasks](running-task-commits-half.md) | fixed |
|  | [After the last resort, salvaged replicas destroyed the commits that it had given up](salvaged-commits-dropped-in-silence.md) | fixed |
|  | [A salvaged replica could leave its disk full for ever](salvaged-replica-kept-its-disk-full.md) | fixed |
|  | [The gateway rejects a repeat whose request is spelled in base64 where the first was text](same-bytes-count-as-another-request.md) | fixed |
|  | [The guide's `Meter` never checkpoints under a steady load](sample-never-checkpoints.md) | fixed |
|  | [A save could take more room than the cleaner's reserve, and the disk then stayed full](save-overruns-the-reserve.md) | fixed |
|  | [An owner that saved its id, as the manual said, could be told `took_effect` of calls that never committed](saved-id-names-another-historys-commit.md) | fixed |
|  | [With short segments, saves made garbage faster than a start could read it back](saves-outrun-the-readback.md) | fixed |
|  | [A burst of scans and writes freezes a store, and their cycles end as timeouts](scans-freeze-a-store.md) | fixed |
|  | [After a restore, a rescue or the last resort, the SDKs call a lost commit aborted](sdks-call-a-lost-commit-aborted.md) | fixed |
|  | [A replacement or two removals let the small side of a cut seal, and a new host's log was set aside](seal-counted-a-replacement.md) | fixed |
|  | [A rotation that reached one host had the log of a newly added host set aside](seal-covered-an-unknown-host.md) | fixed |
|  | [A rotation on the small side of a cut had the true replicas of a log set aside](seal-refuted-another-operators-rosters.md) | fixed |
|  | [One restored host let the small side of a cut seal, and a new host's log was set aside](seal-trusted-a-restored-host.md) | fixed |
|  | [After a long pause, a detector planned a search for a quarter of a minute later](search-planned-far-ahead.md) | fixed |
|  | [JetStream drops a second cluster's events as repeats](second-clusters-events-are-dropped.md) | fixed |
|  | [A joined request that commits twice still keeps its second write after the abort, if the pool gives it another connection.](second-commit-on-another-connection-stays.md) | fixed |
|  | [A second daemon took the socket of a running one, so that processes reached the wrong cluster](second-daemon-steals-the-socket.md) | fixed |
|  | [Behind a second `Join`, a request seems to have no transaction](second-door-never-joins.md) | fixed |
|  | [A second Java process gave up on a resource's name after 30 s](second-java-process-gave-up.md) | fixed |
|  | [A list of callers under a service's name was ignored beside one under its server's](second-list-is-ignored.md) | fixed |
|  | [A plain read after `get_for_update` lets parallel calls both append to an outdated value](second-read-hides-a-read-for-update.md) | fixed |
|  | [A second restore called the first one's transactions committed](second-restore-repeats-transaction-ids.md) | fixed |
|  | [A log that had just been mended was thrown away by the next start](second-salvage-drops-the-mended-log.md) | fixed |
|  | [Parallel requests to a Rust PostgreSQL service lose an update if a handler calls `Sql::from` on its visit twice.](second-sql-of-a-visit-loses-an-update.md) | fixed |
|  | [A second call to a volatile store fails if that store's host is cut off from the birth host](second-volatile-call-needs-the-birth-host.md) | fixed |
|  | [Four fixed seeds of the simulator failed, two by calling a veto a failure](seeds-that-fail.md) | fixed |
|  | [A host that has never run a later format than 4 takes another cluster's segments for its own, if the file `log/cluster` says so](segments-of-format-4-name-no-cluster.md) | fixed |
|  | [A server that waited for no force put four times as much ahead of every decision as one that does](server-got-far-ahead-of-the-disks.md) | fixed |
|  | [A server with a wrong socket runs on in silence](server-hides-a-wrong-socket.md) | fixed |
|  | [After the last resort, a named service lost its new commits at its next restart](service-goes-back-to-a-former-standbys-copy.md) | fixed |
|  | [After a promotion, the PostgreSQL adapter goes back to the former primary when that restarts, and confirms commits there.](service-returns-to-a-former-primary.md) | fixed |
|  | [With long logs, services can return more than 5 s after a power loss](services-return-late-from-long-logs.md) | fixed |
| G3 | [A machine that was set back with its memory forgot what it had promised without logging it](set-back-forgets-what-was-not-logged.md) | fixed |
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
| G3 | [A machine that was set back to a snapshot with its memory lost commits for good](set-back-machine-overwrites-commits.md) | fixed |
|  | [With three replicas or one, a VM rollback can lose a commit](set-back-with-an-odd-number-of-replicas.md) | fixed |
|  | [With five or seven replicas, a machine that was set back could replace a commit](set-back-with-five-replicas.md) | fixed |
|  | [One call's `SET CONSTRAINTS ALL IMMEDIATE` outlives its `COMMIT`, and fails another client's sound call.](set-constraints-reaches-later-calls.md) | fixed |
|  | [SET TRANSACTION as a Java transaction's first statement fails on PostgreSQL if it has a query timeout, or says DEFERRABLE.](set-transaction-fails-as-a-first-statement.md) | fixed |
|  | [The PostgreSQL proxy drops a function's setting for the session if that code could also make it locally, so the next transaction runs under the former value.](setting-of-unknown-scope-is-dropped.md) | fixed |
| S4 | [The keys of several removed hosts could have any log dropped, by way of a host that had missed their removals](several-removed-keys.md) | fixed |
|  | [A guardian that had dropped entries sat idle until its leader's next retry](shed-entries-waited-for-a-retry.md) | fixed |
|  | [After a restore or the last resort, the shell's `outcome` and `amalgam abort` still call an acknowledged commit aborted](shell-and-abort-call-a-lost-commit-aborted.md) | fixed |
|  | [`amalgam shell` changed the white space in a request, and misread scripts with CR line ends](shell-changes-the-request.md) | fixed |
|  | [A comment in a shell script hides the line after U+2028](shell-comment-hides-a-line.md) | fixed |
|  | [At a terminal, the shell committed the first 4,095 bytes of a longer line](shell-commits-a-line-that-was-cut-off.md) | fixed |
|  | [The shell commits the rest of a pasted transaction after its first call has failed](shell-commits-the-rest-after-an-abort.md) | fixed |
|  | [`shell --host` denies the host whose socket it was given](shell-denies-its-own-host.md) | fixed |
|  | [A shielded task that waits for a cancelled one keeps its aborted transaction's locks for ever](shielded-task-keeps-an-aborts-locks.md) | fixed |
|  | [While only a host that has missed a change answers, `fleet show` gives each group's first roster as its present one, with hosts that have been removed.](show-gives-first-rosters-as-current.md) | fixed |
|  | [`fleet show` and `status` passed a host that an unfinished removal had closed](show-says-all-is-well-of-a-closed-host.md) | fixed |
|  | [A second operator's `fleet show` undid a restore](show-undoes-a-restore.md) | fixed |
|  | [systemd left a daemon down that SIGHUP had killed](sighup-keeps-the-daemon-down.md) | fixed |
|  | [SIGTERM lost Django's `on_commit` hooks, although their transaction committed](sigterm-loses-commit-hooks.md) | fixed |
|  | [A host without guardians took a far peer for a full network once its near peer missed a ping](silent-near-peer-passed-for-a-queue.md) | fixed |
|  | [If the first server of a connection string goes silent, the PostgreSQL adapter never reaches the promoted second one.](silent-primary-hides-its-successor.md) | fixed |
|  | [A second of silence made a planned move close the service before its copy was done](silent-second-cuts-a-move-short.md) | fixed |
|  | [The simulator reported an id as issued twice when a plan moved to a machine that had just been set back](sim-begins-on-a-set-back-machine.md) | fixed |
|  | [Judged runs of the simulator charged nothing for work or packets, and their disks had no limit](simulated-work-was-free.md) | fixed |
|  | [A call that asks for a key's size between its read and its `put` can overwrite a parallel call's update](size-hides-an-outdated-read.md) | fixed |
|  | [Beside a dead guardian and one whose flushes take over about half a second, a restarted host can stay closed for a minute or more](slow-guardian-keeps-a-restarted-ward-closed.md) | fixed |
|  | [A slow guardian of an added host refused the operator's word](slow-guardian-refused-the-word.md) | fixed |
| H21 | [A deadlock through a host whose answers are over 700 ms later than the others' could stand for over 3 s](slow-hosts-delay-their-cycles.md) | fixed |
|  | [With early locks, a veto behind a slow plan is reported as a failure of its host](slow-key-store-turns-a-veto-into-a-failure.md) | fixed |
|  | [A host whose own link and disk were slow could refuse most of its owners](slow-link-holds-back-its-owners.md) | fixed |
|  | [Python tasks that race, and take over a second between their calls, are vetoed even under `transact`](slow-parts-race-again-in-the-retry.md) | fixed |
|  | [In a jam, slow readers kept all writers from a lock whose oldest in line had given up](slow-readers-starve-wary-writers.md) | fixed |
|  | [A veto was reported as a failure when cancelled calls took over 50 ms to return](slow-returns-hid-a-veto.md) | fixed |
| H21 | [A cycle with a root on a host that was 800 ms slower than the rest was never broken](slow-roots-answered-in-vain.md) | fixed |
|  | [A cycle whose servers took a second or more to answer could stand for over 3 s](slow-servers-delay-their-cycle.md) | fixed |
|  | [Slow servers of one cycle were hidden in turn, so that no sweep saw it whole](slow-servers-hidden-in-turn.md) | fixed |
|  | [A slow service held back all owners of a host](slow-service-holds-back-all-owners.md) | fixed |
|  | [A round trip that grew for good kept a host of a wide fleet at a tenth of its load](slow-start-after-a-longer-round-trip.md) | fixed |
|  | [A service that started slowly bounced between its hosts, and each hung start slowed the next failover](slow-start-bounces-between-hosts.md) | fixed |
| H1 | [A load just beyond its network jammed a fleet of 48 for seconds before anybody held back](slow-start-came-too-late.md) | fixed |
|  | [After a long rush, a small fleet on a full network stayed down](slow-start-grew-between-slow-polls.md) | fixed |
|  | [A full network stayed full, because the slow start had nothing left to time](slow-start-lost-its-signal.md) | fixed |
|  | [Round trips that were long only at times kept a host of a wide fleet at a fraction of its load](slow-start-under-changing-round-trips.md) | fixed |
|  | [With one replica, a lightly loaded wide fleet took its idle time for a full network](slow-start-without-guardians.md) | fixed |
|  | [A slow user directory froze a host during a reload](slow-user-lookup-freezes-a-host.md) | fixed |
|  | [A network so full that polls took a second started no slow start](slowest-polls-were-no-sign.md) | fixed |
|  | [Many small calls for a large value exhaust a server's memory](small-calls-exhaust-a-stores-memory.md) | fixed |
| H3 | [Hosts with small disks stayed full at rest](small-disks-stayed-full-at-rest.md) | fixed |
|  | [In a fleet of five, `status` and the manual advised a `fleet reopen` that is refused](small-fleet-is-told-to-reopen.md) | fixed |
| H1 | [A fleet of six hosts or fewer whose network was full stayed down under its usual load](small-fleet-on-a-full-network.md) | fixed |
|  | [Six simulated hosts whose load takes over 80% of their network commit only about three quarters of it](small-fleet-recovers-slowly-from-a-full-network.md) | fixed |
|  | [One user with many small servers could have the callers of another's larger server aborted](small-servers-turned-bystanders-away.md) | fixed |
|  | [Small updates of a large store make every daemon of its group several times as large as the store](small-updates-swell-every-daemon.md) | fixed |
|  | [With early locks, a snapshot has an append to a large value, and lacks the plan that read the value before it](snapshot-has-an-append-before-its-reader.md) | fixed |
|  | [A snapshot can show half of a transaction that follows two checkpoints](snapshot-loses-track-of-an-heirs-heir.md) | fixed |
|  | [A snapshot on a daemon of 0.3.0 did not say why it failed](snapshot-on-an-old-daemon-names-no-cause.md) | fixed |
|  | [A snapshot could go on opening for seconds after its deadline](snapshot-opens-past-its-deadline.md) | fixed |
|  | [A snapshot shows a topic's present events beside earlier values](snapshot-reads-present-events.md) | fixed |
|  | [The manual says that a request may be any bytes, but one prefix is refused](some-requests-cannot-be-sent.md) | fixed |
|  | [Parallel parts that each check a key and then increment it are vetoed even under `transact`](sound-parallel-work-is-vetoed-for-good.md) | fixed |
|  | [After a restart of the daemon, a waiting process takes a name from the running one](spare-splits-a-programs-pools.md) | fixed |
|  | [A replica filled a gap from spares although the holder only had yet to find the record](spares-taken-during-a-readback.md) | fixed |
|  | [SQLAlchemy's `after_commit` listeners ran for joined work that then aborted](sqlalchemy-after-commit-runs-for-an-abort.md) | fixed |
|  | [Redo was refused for a disk that had room again](stale-free-space-refused-redo.md) | fixed |
|  | [A stall at hot keys turns away owners that do not retry](stall-refuses-owners-without-retries.md) | fixed |
|  | [A `service add` that stalls for 30 s puts a standby's own commits out of reach, and its callers read another server's data](stalled-add-hides-a-standbys-commits.md) | fixed |
|  | [A backup that stalls while a host is added takes a cut without that host, with half of an acknowledged transaction](stalled-backup-misses-an-added-host.md) | fixed |
|  | [A standby whose log had no majority stopped a running server](stalled-standby-stops-a-running-server.md) | fixed |
|  | [A standby whose `log_mib` is below its service's size passes for ready and takes over, and every write then closes the store's connection](standby-takes-a-service-beyond-its-log-limit.md) | fixed |
|  | [A standby with another list of callers counted as ready, and then vetoed everybody or admitted too many](standby-with-another-list-looks-ready.md) | fixed |
|  | [A standby whose `log_mib` was under twice its service's size took over, and refused all writes](standby-with-half-the-limit-takes-over.md) | fixed |
|  | [A standby without room for the service was called ready](standby-without-room-is-called-ready.md) | fixed |
|  | [A service's list could not be changed after a restore](standbys-cannot-change-after-a-restore.md) | fixed |
|  | [On a slow link, a standby's copy of a large service made its healthy host count as down](standbys-import-makes-its-host-seem-down.md) | fixed |
|  | [Standbys took over out of their order](standbys-take-over-out-of-order.md) | fixed |
|  | [A start from the last save wrote zeros over a page that it could not read](start-zeroed-a-page-before-the-save.md) | fixed |
|  | [A start wrote zeros over intact frames when one read failed](start-zeroed-unread-frames.md) | fixed |
|  | [One starved host kept the quick ones from sweeping, and cycles stood for over 3 s](starved-host-held-off-the-sweeps.md) | fixed |
|  | [On a machine that was short of CPU, a slow service or long pauses held back all owners](starved-host-holds-back-its-owners.md) | fixed |
|  | [A busy host that is starved of CPU was deposed again and again, and its decisions and locks could take over 5 s](starved-host-is-deposed-again-and-again.md) | fixed |
| H4 | [A host that waited on 100 others, or knew 100 to be down, never pinged the rest](starved-pings.md) | fixed |
| H16 | [Old retries starved at a key that was merely busy](starved-retries.md) | fixed |
| H9 | [A sweep that was short of processor time went on choosing victims for as long as that took](starved-sweep-had-no-time-limit.md) | fixed |
| W9 | [A stateless server's `Quit` was ignored, and the transaction committed](stateless-quit.md) | fixed |
|  | [`status` exited with 0 although all disks were full](status-passes-a-full-disk.md) | fixed |
|  | [`status` passed a service whose process never finished starting](status-passes-a-server-that-never-starts.md) | fixed |
|  | [`status` and `services` exited with 0 while a named service ran nowhere](status-passes-a-service-that-runs-nowhere.md) | fixed |
|  | [A stolen authority's key stayed good while any host was down](stolen-authority-stays-trusted.md) | fixed |
|  | [A stopped service pinned every host that had ever been on its list](stopped-service-blocks-a-removal.md) | fixed |
| H5 | [A store that reached `log_mib` could never start again](store-at-log-limit.md) | fixed |
| H8 | [One call that waited for many keys stopped a Rust store for minutes](store-many-waits.md) | fixed |
|  | [A server never catches up after a burst](store-never-recovers-from-a-burst.md) | fixed |
|  | [A store that has filled a small disk can go on refusing writes after the load has ended](store-stays-without-room.md) | fixed |
| H20 | [A task that waited for a lock of the Rust store was never woken when its transaction aborted](store-task-never-woken.md) | fixed |
| L7 | [The Rust store committed and showed a write that it had never logged](store-write-after-reply.md) | fixed |
|  | [Nearly all stories tested a patience that nobody runs](stories-ran-impatient.md) | fixed |
| H1 | [After a rush, a wide fleet kept its cores busy with handshakes and sweeps](storm-of-handshakes.md) | fixed |
|  | [The simulator owed no time to anybody while any host had a fault](storms-were-never-timed.md) | fixed |
|  | [Hosts that answered late could take a sweep far beyond its limit](stragglers-overfilled-a-sweep.md) | fixed |
|  | [`amalgam check` never timed the locks that a lost owner or birth host left behind](stranded-locks-were-never-timed.md) | fixed |
| S1 | [One handshake by a stranger stopped a daemon for nine seconds](strangers-chain.md) | fixed |
|  | [A timeout inside a Python request's body is taken for the deadline](stream-timeout-commits-an-empty-upload.md) | fixed |
|  | [With requests and `stream=True`, `tx.request` garbles a chunked response](streamed-chunked-response-is-misread.md) | fixed |
|  | [A request that was streamed while its sender made other calls could show a handler a mix](streamed-request-shows-a-mix.md) | fixed |
|  | [A standby that could not import kept a sound one from taking over](stuck-standby-blocks-a-sound-one.md) | fixed |
|  | [A reopening lost a commit if a survivor went back in time after the command had begun](survivor-restored-during-a-reopening.md) | fixed |
|  | [A reopening wrote over a commit if its survivors were on two branches of a ward that had been set back](survivors-on-two-branches.md) | fixed |
|  | [A server that reported waits faster than they were looked at could fill its daemon's memory](suspects-pile-up.md) | fixed |
|  | [The PostgreSQL proxy ends a driver's cursor with the count of all its rows, so postgres.js yields an extra, empty batch.](suspended-portal-reports-a-wrong-count.md) | fixed |
|  | [A disk that was far behind starved its cleaner, and rival copies could put it ever further behind](swamped-disk-starved-its-cleaner.md) | fixed |
|  | [A sweep that was paused while it gathered aborted transactions as overload for waits that might be long gone](sweep-paused-while-it-gathered.md) | fixed |
| H9 | [Several sweeps worked on one large knot at once, and refuted each other's accusations](sweeps-of-one-knot-refuted-each-other.md) | fixed |
|  | [A table that is renamed aside and restored from an older dump is served, although it lacks confirmed commits.](table-restored-beside-its-original-is-served.md) | fixed |
|  | [The last resort gave up all of a server's records, although they were intact](tail-beyond-a-hole-took-the-records.md) | fixed |
|  | [With early locks, a handler that had seen a write which aborted could still scan, and so see a mix](taker-scans-a-mix.md) | fixed |
|  | [While all answers were slow, a peer that kept talking was given up after a quarter of the patience](talking-peer-given-up-early.md) | fixed |
|  | [A task or `threading.Thread` that a Python handler leaves running can change its server's own state after an abort](task-writes-after-its-abort.md) | fixed |
|  | [A large temporary file is refused as a streamed body](temporary-file-is-refused.md) | fixed |
|  | [A test with the pytest fixture passes, and commits in the cluster outside](test-commits-in-the-real-cluster.md) | fixed |
|  | [The test of putting kept files back failed now and then](test-left-new-segments.md) | fixed |
|  | [A test of PostgreSQL sometimes failed with "the votes did not come in time"](test-stops-postgres-with-a-lock.md) | fixed |
|  | [Tests went with their mechanisms, and nothing took their place](tests-without-successors.md) | fixed |
|  | [A host on a thin link got the same data again and again, and stayed closed](thin-link-fills-with-copies.md) | fixed |
|  | [A Python handler's thread overwrites a later commit after its own transaction has aborted](thread-writes-after-its-abort.md) | fixed |
| G5 | [With an old disk and two empty ones, a group opened without a word and showed a mix](three-bad-disks.md) | fixed |
|  | [Three needless waits: after a stop, for a rebuilding host, and for a hung log](three-needless-waits.md) | fixed |
| G5 | [Three disks were restored across reboots, and the group opened although the fourth replica could see it](three-old-disks-in-silence.md) | fixed |
| G8 | [With three replicas, a dead host and a restarted daemon left a majority that decided nothing](three-replicas-stall.md) | fixed |
|  | [A delivery that has timed out lands after later events](timed-out-delivery-lands-after-later-events.md) | fixed |
|  | [`fleet show` said "All is well" of a growth that had stopped halfway](timed-out-grow-does-not-go-on.md) | fixed |
|  | [Beside a crowd of tiny knots, the members of an ordinary cycle were aborted as overload](tiny-knots-turned-a-ring-away.md) | fixed |
|  | [A host forgot that its round trips were long at times, and held its work back again every three minutes](tolerated-polls-were-forgotten.md) | fixed |
|  | [A mirror that the next segment had torn could pass for whole](torn-mirror-passed-for-whole.md) | fixed |
|  | [No critical alert fired when all hosts of a group were down](total-outage-raises-no-critical-alert.md) | fixed |
|  | [Work under `transact` checkpoints, and is then called aborted or runs again](transact-aborts-after-committing-a-part.md) | fixed |
|  | [A `transactional` endpoint demands a parameter `tx`](transactional-endpoint-asks-for-tx.md) | fixed |
|  | [A sound log counts as lost if you put it back after starting the daemon on an old copy](true-log-after-a-backup.md) | fixed |
|  | [Three true logs were given up if their machines had rebooted with the logs' directories unmounted](true-log-after-an-empty-disk.md) | fixed |
|  | [A move that raced with a seal was taken for a forgery, and the log's replicas were set aside](true-roster-refuted-by-a-seal.md) | fixed |
| H19 | [A restart waited for a birth host that had fallen silent minutes before](trust-in-a-silent-host.md) | fixed |
| H19 | [A restart waited for a birth host that ran on without a majority](trust-in-a-stalled-group.md) | fixed |
|  | [The loser of a race for a service name never opened again](two-adds-of-one-name-lock-a-server-out.md) | fixed |
|  | [Two services got the same server of a standby](two-adds-share-a-standby.md) | fixed |
|  | [A service that kept dying on two hosts never reached its sound standby](two-bad-hosts-starve-a-sound-standby.md) | fixed |
|  | [Two stuck chains had a host refuse work that needed no lock](two-chains-throttled-a-host.md) | fixed |
| G7 | [Under the packaged unit, two copies of a host pushed each other out for ever](two-copies-take-turns.md) | fixed |
|  | [Two `rotate --authority` at once lost the cluster's key](two-new-authorities-lock-the-operator-out.md) | fixed |
| G1 | [Two old disks beside a silent replica lost a confirmed commit](two-old-disks.md) | fixed |
|  | [Two relays on one topic each get only some of its events](two-relays-share-a-topic.md) | fixed |
|  | [Two removals at once took both hosts of a service](two-removals-at-once.md) | fixed |
|  | [Two removals at once left a removed host on a service's list](two-removals-strand-a-third-host.md) | fixed |
|  | [Two guardians that stalled together could each hold up the same commit](two-stalls-held-up-one-commit.md) | fixed |
|  | [Two tasks within one handler lose an update, even with `get_for_update`](two-tasks-of-one-handler-lose-an-update.md) | fixed |
|  | [Two users together can take all of a host's transactions](two-users-fill-a-host.md) | fixed |
|  | [Two servers lose an update if each reads and writes a key as it votes](two-voters-lose-an-update.md) | fixed |
|  | [Two processes that wait for one Unix socket can remove each other's](two-waiting-gateways-unlink-each-other.md) | fixed |
|  | [A mistake in a host's config let a second daemon take its socket](typo-hands-the-socket-to-a-second-daemon.md) | fixed |
| H21 | [A ward that was lost just as it replaced a dead guardian left its transactions undecided](unannounced-handover.md) | fixed |
|  | [An uneven network held owners back](uneven-network-holds-back-owners.md) | fixed |
|  | [An old copy that restarted twice could outrank its successor by chance](unheard-resumption-steps-over-a-copy.md) | fixed |
| H20 | [The unit stopped restarting a daemon that had failed for five seconds](unit-gives-up.md) | fixed |
|  | [After a rollback, what Python's `OutcomeUnknown` gave an owner to keep resolved to another history's commit](unknown-outcome-names-only-the-id.md) | fixed |
|  | [One call that waited for the pledge of an abort held up the calls to every server of its host](unpledged-abort-held-up-all-calls.md) | fixed |
| H13 | [A sector that could not be read kept its host down for good](unreadable-sector.md) | fixed |
|  | [A function's local setting lasts for the proxy's session if a later statement calls another function with a SET of it that never runs, so the next transaction sees another tenant's rows.](unrun-set-makes-a-local-setting-last.md) | fixed |
|  | [A Rust handler's `COPY FROM STDIN`, or a statement with too many parameters, aborts as `failure` with no fault, and is retried.](unsendable-statement-is-retried-as-failure.md) | fixed |
|  | [While a removed host awaited `fleet settle`, no host forgot any outcome](unsettled-host-lets-outcomes-pile-up.md) | fixed |
|  | [While an added host has not started, one dead host stops all backups](unstarted-host-and-a-dead-one-stop-backups.md) | fixed |
|  | [Two hosts that had never run blocked each other's removal](unstarted-hosts-block-each-others-removal.md) | fixed |
|  | [Four hosts that rebooted stayed closed if two hosts had been added and had not started yet](unstarted-hosts-keep-the-cluster-closed.md) | fixed |
|  | [One unused function that calls `set_config` makes the proxy veto parallel calls that only read.](unused-function-vetoes-parallel-calls.md) | fixed |
|  | [A Java thread, or a Python task that calls by threads, is left between two steps at the commit](unwaited-thread-commits-half.md) | fixed |
|  | [After an upgrade, a reopening waited for its dead ward until every daemon had restarted once more](upgraded-hosts-passed-for-moved.md) | fixed |
|  | [Several users together could fill the 256 MiB of calls that one server has yet to answer](users-fill-a-servers-calls.md) | fixed |
|  | [A key that another user has used returns that user's result, and the work is not done](users-share-idempotency-keys.md) | fixed |
|  | [Under uvloop, a Python handler that calls `call_later(0, ..)` is vetoed](uvloop-timer-that-is-due-is-vetoed.md) | fixed |
|  | [A function with a variable named inserted_id gets the currval of an undone statement, and commits a row with the wrong parent.](variable-name-hides-a-wrong-currval.md) | fixed |
| W13 | [`amalgam log verify` said that no record was missing when most were](verify-misses-gaps.md) | fixed |
|  | [`log verify` of a copy of a packaged host judged the machine's own log](verify-of-a-copy-reads-the-installed-log.md) | fixed |
|  | [A veto is reported as `failure`, and so retried, if its calls take over 3 s to return](very-slow-veto-is-called-a-failure.md) | fixed |
|  | [A veto was reported as a rollback if further calls reached the vetoing host](veto-beside-later-calls.md) | fixed |
|  | [A veto in a deep tree of calls is reported as `failure` on busy hosts, and so retried](veto-climbs-a-deep-tree-too-slowly.md) | fixed |
| W16 | [A veto could rest on a mix](veto-rests-on-a-mix.md) | fixed |
| L6 | [A replica that was left out, or overruled, destroyed its copy without a word](void-replicas-were-destroyed.md) | fixed |
|  | [A vote waited for ever for an id that its birth host had forgotten](vote-for-a-forgotten-id.md) | fixed |
|  | [An empty disk beside an old one did not name the last resort](wait-did-not-name-the-last-resort.md) | fixed |
| W6 | [A request for a lock outlived its call, and a transaction that waited for nobody was aborted as a deadlock](wait-outlives-call.md) | fixed |
|  | [On a host without a majority, calls waited until their deadlines for the locks of a transaction that had aborted](waiters-hung-behind-an-unpledged-abort.md) | fixed |
|  | [A waiting gateway or proxy could make a daemon of 0.4.0 log its store as stateless](waiting-gateway-enrols-a-store-as-stateless.md) | fixed |
|  | [A waiting process of a service with standbys says nothing, and `amalgam services` does not show a waiting gateway](waiting-process-says-nothing.md) | fixed |
|  | [A `fleet show --wait` that is waiting while the hosts are restored removes a host again](waiting-show-undoes-a-restore.md) | fixed |
|  | [A wait that outlasted its server's part in the transaction kept a true cycle standing](waits-outlast-a-servers-part.md) | fixed |
|  | [A ward that had been set back could copy the false branch at the gate, and never open](ward-copied-the-false-branch.md) | fixed |
|  | [A ward that had made way deposed every successor, and one slow disk could make it give way](ward-that-made-way-deposes-every-successor.md) | fixed |
|  | [A host that was rebuilding its log could stay closed for ever](ward-with-a-gap-never-led.md) | fixed |
|  | [A watcher's watermark makes a healthy birth host stop serving, and abort its transactions](watcher-stops-a-healthy-root.md) | fixed |
| H8 | [One transaction with very many calls stopped its callee's daemon](wide-calls.md) | fixed |
|  | [A transaction that wrote in 31,000 stores crashed its birth host](wide-decision-crashes-the-birth-host.md) | fixed |
|  | [After a slow spell, the backlog of the hottest keys can last for tens of seconds](wide-fleet-jams-on-slow-machines.md) | fixed |
| H8 | [Two transactions that waited for thousands of keys stopped their host's daemon](wide-waits.md) | fixed |
|  | [A survivor that was wiped during an interrupted reopening stalled its group until the last resort](wiped-survivor-stalls-its-group.md) | fixed |
|  | [An idle log was not trimmed if work had come just after its last trim](work-after-a-trim.md) | fixed |
|  | [A host whose clock was behind starved the owners of all other hosts at a busy key](wrong-clock-starved-a-queue.md) | fixed |
|  | [A Java transaction committed although its XA resource had rolled back](xa-silent-rollback.md) | fixed |
