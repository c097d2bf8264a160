# Earlier releases

The full notes of the releases before 0.4.0, as they were written. Their upgrade steps still apply to a fleet or a program that comes from an older version. Where [the changelog](../CHANGELOG.md) says otherwise, it holds.

## 0.3.0
This release only fixes bugs. Logs and backups keep their formats, and hosts upgrade from 0.2.0 [one by one](../docs/installing.md#upgrading-and-removing).
The peers' protocol is 11. **Finalize the upgrade once all hosts have it**, since the fixes for parallel calls, interrupted commands and old authorities wait for that.

### Upgrade steps
**Before you restart the daemons**
- Upgrade every operator's `amalgam` first, since commands of 0.2.0 can race with others. Then run `amalgam fleet show` once while all hosts are up, so that `rotate --authority` knows their certificates.
- Remove any limit of 0 under `[limits]`. A daemon refuses it.
- `limits.transaction_s`, an hour by default, now covers a job with all its checkpoints. Raise it where jobs take longer.
- With `transactions_max` under 256, a connection now gets three quarters of it, and a user half. With any value, a user's half is now of what other users leave. For more, set `limits.connection.transactions` and `limits.user.transactions`.
- A daemon makes `socket.lock` beside its socket, and refuses a socket that another existing config has used. To give a socket to another host's directory, remove the old config or that file.

**Running a fleet**
- `amalgam outcome`, `abort --json` and the shell's `outcome` say `aborted_or_read_only` in place of `aborted`. After a restore, a rescue or `refound`, `outcome` may say `unknown` and exit with 1. Change scripts that compare these words.
- `outcome` says `committed` of a transaction that changed nothing, unless a power loss followed within a second.
- `fleet remove --dead`, `replace --old-machine-is-off`, `reopen` and `refound` are refused while any host still reaches a machine that you call off. Turn it off first.
- `backup --every` no longer exits when a cut fails, so monitor the time of the last cut. `backup` exits with 1 if a running host's config is unusable, or if a PostgreSQL adapter is older than 0.2.0.
- `status` exits with 1 for a full disk, a log without a majority, or a host that takes no calls.
- `fleet drain`, `resume`, `remove`, `rotate --authority` and changes to a service's list need a majority of the hosts.
- After an interrupted change, the next command may refuse until a host that it names is back, replaced or upgraded. Until you finalize, `rotate --authority` exits with 1 while a host is down: bring that back or replace it, and rotate again.
- `service add --standby` needs three replicas, and refuses a standby whose own process of that name has taken a call. Start standbys after `service add`. If that was interrupted, run it again, or the server may not open on them.
- A standby whose `log_mib` is lower than the serving host's takes over only if the service uses at most 7/16 of it. Check `service list`.
- After `rescue`, a named service whose only copy is on a host that had left its list stays closed until `service move --accept-data-loss`. So does one that `fleet refound` has lost with its first host.
  A service that has lost a log in either way opens only after hearing from the group of every host that has been on its list and is not removed.
- Start or remove a host that was added under 0.2.0 and never started, or it may stop backups.
- In a pod, `amalgam-container install` always sets `metrics` to port 9400.
- Load the new `deploy/alerts.yml`. Apply the new `statefulset.yml`, which probes `/soundz`, together with the new image.
- Run a cluster that this release has made, restored or rescued with this release. 0.2.0 cannot start it.

**Owners and servers**
- A rejection by a server with its own state is now a veto. If your handlers reject only before they change anything, return true from `may_reject`. A scan of the log no longer gives aborted records.
- A transaction's parallel calls at one server take turns where they conflict, and are vetoed if they fit no serial order. In Rust and Python, `transact` then retries them one after the other. Elsewhere use `get_for_update`, or make such calls in turn. At a server's own locks, a call that waits for a parallel one for half of its time aborts as `conflict`.
- A store vetoes parallel handlers, tasks and threads that race between a read in one call and a write in another. PostgreSQL's adapter does so for handlers and Python's tasks that overwrite one column by its key. Rust's and Python's `transact` then retry them one by one. Elsewhere, and if tasks share one read, read and write in one call.
- After a restore, a rescue or the last resort, `resolve` reports an unknown outcome for what may have been lost. In Rust, `Host::verdict` gives the former answer.
- A door confirms each request that has no digest. Rust's `Door::enter` returns the abort whenever its call aborts, and Python's raises. Send no receipt then.
- Python: in a server with its own state, an abort cancels the tasks and timers that its handlers started, and waits for their threads. Start shared work in `recover`, or in an empty `contextvars.Context`.
- Python: await every call, and every task that makes one, or the transaction is vetoed. `checkpoint` under `transact` raises `Refused`, so use a `with` block. The default socket is `/run/amalgam/socket`.
- An idempotency key belongs to the Unix user that first used it. Name that user in `[access]`, or give it the same number on all hosts.
- Run one `amalgam relay` for each topic, on the store's host as a user that may hold the store's name, or as an admin. Upgrade daemons and stores before it. Its NATS user needs `$JS.API.STREAM.INFO` and `$JS.API.STREAM.MSG.GET`, and the store needs room for 150 s of events (`--nats-sync-s`).
- Gateway: copy the example clients again. `commit` may answer `unchanged`, which is safe to retry. Equal requests in parallel need the header `amalgam-request`.
- Rust: `Carry` needs response bodies of `Bytes`, and vetoes one of unknown length, such as gRPC's, beyond 16 MiB. Raise that with `with_stream_bytes_max`. `Machine::attempt` takes the call's number, its drivers must call `end_call` and handle `Hurdle::Call`, and `Event` has a field `receipt`.

**PostgreSQL**
- `amalgam postgres` needs `--allow-remote` to listen beyond loopback.
- Commit once in a request. In a process that has joined, a write that joins nothing fails while it may be part of a request. Unrelated work in the same pool must say `SET LOCAL amalgam.unjoined_writes = allowed`, and services that always join should set that to `refused`. Bind each of SQLAlchemy's sessions to a connection, as [the manual](../docs/postgres-proxy.md) shows.
- If a transaction aborts between a joined `COMMIT` and its response, the proxy refuses that process's unmarked writes until the process ends.
- To replace or drop a function through the adapter waits for the transactions that have run one.
- A Rust handler's plain `SET` ends with its transaction. Put lasting settings in the connection string, or use `ALTER ROLE`.
- These are now vetoed: a write to an unlogged table, a change or lock of `amalgam_commits`, a `lastval` or `currval` that could be wrong (use `RETURNING`), calls that leave deferred triggers under different roles or settings, and a Rust handler's `COPY`.
- The proxy refuses unlocked reads above `READ COMMITTED`. After any refusal, the block's `COMMIT` fails. A cursor ends with its call.
- A service refuses its database if a session that bypasses it has replaced a table which had its commits. Run such migrations through the adapter, or start once with `--restored-without` and the transaction that the error names. `amalgam_commits` must have its primary key.
- The proxy refuses code that may make a session's setting under a computed name. Make such settings local.
- Migrations through the adapter and readers of the catalog wait for each other. In a database with `dblink`, dynamic SQL locks all tables.
- A restored cluster refuses a database that was not recovered to the cut's restore point. Keep `recovery_target_name` set until the service has started. After a dump is loaded, a service waits for the loader to leave, and refuses a table that has lost all its rows.
- A service that has served a promoted standby passes over the former primary. To go back, start it once with `--moved`.

**Java**
- Every pool needs `SELECT`, `INSERT`, `UPDATE` and `DELETE` on a new table, `amalgam_branches`. It makes the table if it may, and otherwise its error has the statement. Back it up with the rest.
  Drop `amalgam_sessions` once no earlier jar runs. Until then, cycles between the two jars are not seen, and readers do not wait for the earlier jar's writes to PostgreSQL.
- **On PostgreSQL, transactions at the default level run one at a time in each database.** To run them side by side, with reads that may see a mix, give `dataSource` `READ COMMITTED` or `REPEATABLE READ`.
- On PostgreSQL, `COMMIT`, `END`, `ROLLBACK`, `ABORT` and `CLOSE ALL` in SQL veto the transaction. Use savepoints. A veto also follows a write to an unlogged table or sequence.
- At the default level, a pool vetoes the use of tables that an adapter or proxy in the same database may write, also through views, triggers, defaults or `SECURITY DEFINER` functions, and through any C code or dynamic SQL that those reach. Give them separate roles, or name a weaker level.
- Connections to MariaDB and PostgreSQL that a program enlists itself also write to `amalgam_branches`. Let their users make and write it. Recovery's connector is called for up to two more connections.
- A PostgreSQL database is refused if another session has replaced a table that has its commits. Run such migrations through the pool, or run the statement that the error gives.
- A long wait whose holder MariaDB does not name may abort as `conflict`.
- A pool refuses a read-only server, and MariaDB's `transactionReplay`. Give its user `SHOW VIEW` if views make full-text searches. A search that it cannot see through locks all full-text tables, so grant `SELECT` on one that a veto names. Give the recovery user of an enlisted MariaDB resource `PROCESS`.
- A statement that waits for 2 s for a transaction which its own thread has suspended aborts as `conflict`, or at once as `deadlock` under Spring.
- Name a level in `dataSource` for a database that is not known to lock its reads, such as Oracle or H2. Call `setTransactionIsolation` before a transaction's first statement.
- A pool refuses a database that has lost commits. After a restore of the cluster, run the statement that its error gives. A prepared branch whose outcome is forgotten waits for an operator.
- A pool keeps three connections of its own, and resets sessions between uses. Give PostgreSQL's custom settings in the URL, or to the role. Result sets are proxies, so use `unwrap` in place of a cast.

### Changed
- A call to a service with standbys takes one more round trip. A standby also takes over if the service's process hangs for 5 s or keeps crashing, or if its disk stays full or is outgrown. A host that has failed to serve goes last among the standbys. A store with plain two-phase commit may have standbys.
- While a removed host awaits `fleet settle`, hosts keep only the outcomes from before its removal.
- The PostgreSQL proxy passes `ROLLBACK TO`, so drivers' nested blocks work, and cursors `WITH HOLD`.
- The proxy gives no client a session that has heard another client's own settings, so an unset one is null. That can cost a new backend.
- A request may begin with any bytes. Upgrade the server's SDK before you send one that begins with `\xffamalgam\xff?`.
- A relay that is killed takes its command with it.
- At a service's limits on requests and waits, the caller who holds most is aborted, and not the newest.
- HTTP callers receive a handler's whole response before `request` or `Carry` returns.
- Idempotency keys last at least their time, and longer after a restart. The ids of transactions and events are longer.
- A handler that aborts with the reason `deadlock` gives `conflict`, which is retried.
- After a failed transaction, the shell refuses calls until `commit`, `abort` or `begin`.
- After a power loss that leaves a host down, six replicas open about a second later.
- Some fixes brought an option: `restore --configs`, `--no-lookup` for `restore` and `rescue`, and `service move --accept-data-loss`.
- `amalgam check` also judges the waits of nested calls. Earlier histories lack `sleep_us`, so a handler's sleep of over 5 s in one can be reported as a stranded lock.

### Fixed
[The journal](bugs/README.md) has each bug. The worst kinds were these:
- Commands that raced, were interrupted or ran from a stale directory could destroy a service's data. Some cuts that `backup` reported could not be restored.
- The PostgreSQL adapter could lose commits, leave reads unlocked, and pass one client's role or settings to another.
- Java's pool could lose half of a commit, or commit work twice or after an abort.
- A rejected or unawaited call could commit in part, and parallel calls could lose an update.
- Events could be lost or reordered. One client could delete events, crash a store or freeze a daemon.
- A veto could be reported as `failure`, and be run again.
- Retries of hot keys kept a jam up, and an uneven network held owners back.

## 0.2.0
The commit protocol is new. With the default settings, a commit among stores takes [one round trip and one force](../docs/commit.md), and still survives a machine that is rolled back with its memory.

### Upgrade steps
**Before you restart the daemons**
- **Delete `machines_never_freeze` and `machines_are_never_set_back` from every `amalgam.toml`.** A daemon refuses a config that has either.
  If you had the second, a group of five now needs four of its replicas, and `fleet reopen` always needs `--no-disk-was-restored`.
- If a host's disk is full, free at least one segment (4 MiB), or its start may wait for that room. A new log takes five segment files (20 MiB) at its first start, in place of three.
- **Restart all daemons together** ([the steps](../docs/installing.md#upgrading-and-removing)). The log's format and the peers' protocol are both 10. A new daemon serves and changes nothing until every host runs the new version, and until then the old binary still starts.
  `amalgam fleet upgrade` names the missing hosts, and `--without N` excuses one. After the conversion no earlier build reads the log.

**Running a fleet**
- **There is a new wait after a power loss.** If two or more replicas of a busy host's log lose their memory, its stores stay closed until [every other group has answered](../docs/guarantees.md#when-a-restart-waits). Two hosts of one copyset that stay down are enough to keep them closed. To avoid that at the price of slower commits, set `coordinator_log = false`.
- `trust_idle_s` now says after how long without calls a host forces all its votes. Its default is 10, in place of 900. Remove a value that you chose for the old meaning.
  The first transaction after such a pause takes more fsyncs than it did, so raise the value on a quiet fleet if those matter more than the wait after a power loss.
- A host's new term, also after an election or a guardian's move, now aborts the undecided transactions that hold locks there, and not only those born there. They abort as `failure`, which `transact` retries.
- `amalgam init` makes six replicas of each log where there are six failure domains, and so do `up`, `bench` and the other commands of the lab. That takes half as much disk again. Say `--replicas 4` for the old default. An existing fleet keeps its number until you run `amalgam fleet grow`.
- `init`, `fleet add` and `fleet replace` keep machines' names, so every machine must be able to look those up. A host with a name listens on all addresses of its machine. To have it as before, give IP addresses.
- `amalgam init` with fewer than four machines needs `--replicas N`, since one rolled-back machine can lose a commit with three replicas or one.
- `fleet reopen` and `fleet refound` need `--machines-off A,B`, naming each silent member, and `refound` needs most of the fleet. Those hosts are shut out, and return only by `fleet replace`.
  Afterwards a busy host's stores open only once the logs of the dead hosts have a majority too. Both commands name those logs, and `fleet reopen` without a list does them all.
- The counters `votes_implicit`, `votes_plain`, `pledges` and `trust_*` are gone. Use `votes_from_memory`, `votes_forced` and `releases`.
- Run `amalgam fleet show` once, so that the operator's directory has a copy of each host's config. `fleet replace` stops and asks for `--config` if a host's config is in doubt. Scripts that append to a new directory's `amalgam.toml` may find those keys there already.
- `demo`, `up`, `down`, `orders`, `bench` and the other commands for measuring and simulating are in `amalgam-lab`, which `amalgam` runs from its own folder. Wherever you copy `amalgam` to use them, copy `amalgam-lab` beside it.
  Cargo builds and installs both, and the Debian package leaves it out. Shell completions no longer name those commands' options.
- `amalgam shell` passes a request exactly as written. A script that relied on runs of spaces being collapsed, or on trailing spaces being dropped, must have the spaces that it means.

**Services**
- **The Rust and Python packages are now named `amalgam-sdk`**, since `amalgam` belongs to other projects. Imports stay `amalgam`. Rename the dependency in `Cargo.toml` or in your requirements,
  and run `pip uninstall amalgam` before you install the new package.
- **A service that takes up to 25 ms over a call no longer delays `Begin`** while its host has processors to spare.
- **A counter that is both added to and read turns tries away sooner** on a server with other contention. `transact` tries them again.
- **Hot locks hold back owners that cannot yield for a second at most**, and then turn some away. Use `transact`, or retry after `overload`. The counters `begins_held`, `signs_of_thrashing` and `depth_probes` are gone, and so are `Marks::THRASHING` and `Marks::BLOCKS_BUSY_LOCK`: delete any use of them.
- **One promise is narrower.** A handler that runs on a rolled-back machine or an old copy of a host, or is called from one, even indirectly, [may see stale values](../docs/guarantees.md#what-an-owner-is-shown). Its work never commits, and no owner is shown it.
  A handler that does something which no abort undoes must call `confirm` first.
- **Rebuild stores with this SDK.** Those built with an older one work, but are sent Prepare, and so commit more slowly. An SDK of your own must handle `Interrupt` and attach with `can_interrupt` to get the short commit.
- An owner hears of an abort once that is forced, or after a second. So aborts are reported one force later.
- Requests over HTTP and gRPC no longer stream within a transaction. `Carry` and Python's `tx.request` read a streamed body to its end before they send it, up to 16 MiB (`Carry::with_stream_bytes_max`; in Python, pass bytes or a file). Replace a gRPC stream whose client waits for responses with separate calls.
- Responses are held until they are complete, up to 16 MiB (`JoinLayer::with_stream_bytes_max`, `Join(stream_bytes_max=...)`). Serve endless streams without a token.
- A proxy that passes only listed response headers must also pass `amalgam-digest`, or requests are vetoed. A transport of your own gets the same protection once its handler calls `digest_response` and its client uses `carry_with_digest` (Python: the `digest` of `carry`).
  An SDK of your own must leave the payload of the `Reply` to a token empty, or make it that digest.
- The wire protocol has lost `Follow.subject` and `Attached.takes_subjects`, which neither SDK used. A client of your own that heeded the second needs no change.
- `pledge_lock` is gone from both SDKs: delete the calls, and read before `carry`. Its `send` is now refused if it calls or reads in its transaction. A client of the wire protocol completes its request before `Issue`, and needs no `Force` after a lock.
- Rust: `Carry` sends the body types of axum, tonic and `http-body-util`. For another, implement `amalgam_tower::RequestBody`. `JoinLayer` needs a response body that implements `http_body::Body`, and wraps it in `http_body_util::Either`.
- Rust: `locks::Mode` has a third variant, `Add`, so an exhaustive `match` needs one more arm. Upgrade the daemons before a store uses counters, since an older one leaves a cycle through an add to the deadline. An older SDK cannot open a store that has used them.
- A store rejects keys that begin with the nine bytes `\xffamalgam\xff`. If you have such keys, move them before you upgrade.
- Python: building the package needs Rust. For a machine without it, make a wheel with `pip wheel ./clients/python`. A store opens its old records, and once it has written new ones the old package refuses them.
- Python: add `Join` before any other middleware, or the application does not start. Work passed to `transact` may not return a generator: return a list.

**PostgreSQL**
- Locking statements get no parallel workers. One that may reach `dblink`, or a function that sets `max_parallel_workers`, is vetoed. Run it with `Sql::unlocked`.
- A session that bypasses the adapter no longer waits to insert a key that a transaction found absent. That transaction aborts as a `conflict`.
- A service that is older than `Database::adopted_by`, and whose program does not say it, must say it once with its own name and host. A service that moved under such a version waits for its former host at its first start.
- The word `…:elsewhere` is gone. Before a move to another cluster, call `amalgam_postgres::release` in place of the former service.
- `Log::follow_late` and `Scan::late_marks` are gone from the SDK. Use `Log::follow` and `Scan::last_mark`.
- Once a service has started under this version, earlier versions can no longer run it.

### Added
- [A client for Java](../docs/java.md), with a JTA transaction manager for Spring's `@Transactional`. Any XA resource takes part, with recovery after a crash, and cycles through MariaDB's rows are broken.
- [`amalgam gateway`](../docs/gateway.md) lets programs in any language own transactions and serve calls, over HTTP and JSON. It has an OpenAPI file, and examples in Go and Node.
- [Services fail over](../docs/failover.md) to standbys on other hosts, and are called by name: `amalgam service add`, `move` and `list`. `fleet remove` moves them away first.
- With six replicas, a fleet [opens by itself after a power loss](../docs/guarantees.md#with-six-replicas) that leaves a host down, even beside two restored disks. A reboot beside two dead replicas of six now waits for one of them, or for `fleet vouch`.
- A replica that starts no longer asks most of the fleet about its group. One of four asks twelve hosts at most, and one of six only its group.
- Hosts follow their [DNS names](../docs/hosts.md#names-and-addresses) to new IP addresses, and `amalgam fleet readdress` changes the addresses of an existing fleet. `init --port` works without `--machines`.
- A Containerfile and a StatefulSet, for [running hosts in containers](../docs/containers.md).
- `amalgam fleet grow` takes a running fleet [from four replicas to six](../docs/hosts.md#growing-to-six-replicas). `fleet regroup` changes several logs at once.
- [`amalgam postgres`](../docs/postgres-proxy.md): services in any language join a transaction with their own PostgreSQL driver or ORM. `amalgam orders` now bills from Python.
- Handlers can call `confirm`, as owners do.
- The store, in Rust and in Python, has [counters](../docs/guide.md#counters), whose adds do not wait for each other: `txn.add(key, -3, 0..)` and `txn.count(key)`. Traces have `bump`, `bench` and `chaos` have `--counters`, and the freight example's inventory has `load` and `unload`.
- The store has [scans](../docs/guide.md#scans) by prefix and by range, with no phantoms.
- [`amalgam backup` and `amalgam restore`](../docs/backups.md): consistent, incremental backups of a running cluster. A restore makes a new cluster, or brings one service back under another name. PostgreSQL gets a named restore point for each cut.
- [Idempotent requests](../docs/guide.md#idempotent-requests): a repeat, from any host, gets the first result and does nothing twice.
- A store's handler can [publish events](../docs/guide.md#events), which exist only if it commits. `amalgam relay` delivers them to a command or to NATS.
- A store's [values may hold 1 GiB](../docs/guide.md#large-values), and can be streamed with `append` and `get_slice`.
- [`amalgam abort` and `amalgam slow`](../docs/operating.md#slow-and-stuck-transactions). `amalgam txn` names the owner's process and user.
- Upgrades from this release on [roll, and can go back](../docs/installing.md#upgrading-and-removing) until `amalgam fleet upgrade --finalize`.
- `amalgam init` and `rescue` show progress and take `--json`. An `init` into a new directory can be run again after an interruption.
- [Labels and OpenTelemetry traces](../docs/operating.md#labels-and-traces) of transactions, [metrics for each service](../docs/operating.md#metrics-and-health), and a Grafana dashboard.
- `amalgam status` shows each host's release and whether its machine has a VM generation, and fits the terminal. Its columns have a new order, so scripts should use `--json`.
- `amalgam rescue` founds a new cluster from the disks that are left of one that has lost most of its hosts. It also moves a stopped fleet to new addresses.
- Hosts notice when they were [restored from copies of different times](../docs/recovery.md#restoring-a-whole-cluster), and refuse to serve until `amalgam fleet accept-loss --accept-data-loss`. For that, a host most of whose replicas have rebooted opens up to 2 s later while neither another host nor its guardians answer.
- `fleet show` lists the settings that differ between hosts. `fleet add` and `fleet replace` take `--config FILE`.
- `amalgam log dump` shows `witnesses`, `news` and `voided` records.
- PostgreSQL: aliases, qualified columns, `IN`, `= ANY`, `ON CONFLICT DO NOTHING` and keys that find no row lock their keys, and not their table. What still locks a table is logged, and counted in `amalgam_postgres_table_locks_total`.
- PostgreSQL: a keyed statement is faster, since it no longer asks the catalog each time.
- Python: `Host` works under gevent and can be pickled, and `AsyncHost` works on any number of event loops. eventlet and trio get an error that says what to use.
- `amalgam sim --revert` rolls back whole machines, with their servers and owners.

### Fixed
- A wide fleet that was short of processor time collapsed. Waiting transactions now share [one check for each peer](../docs/architecture.md#waiting-for-a-peer), and a host with little work pauses after aborts.
- A transaction that called a silent host could keep others waiting for its locks for a second. It now gives up once that host's guardians have taken over, after about a quarter of a second.
- A streamed HTTP or gRPC response could commit half of its work. A handler's call now ends with the last byte of its response.
- After a VM rollback, a custom server could send inconsistent data in an HTTP request, and a client could get the response of one run of a handler while another run committed.
- A host that was rolled back with its memory could stay closed for good.
- A log that cleaned on a full disk could lose commits with its last file. A host with guardians now never forces without the second copy, and refuses work until there is room for it.
- A daemon on a full btrfs or ZFS exited. It now refuses work, and serves again once there is room.
- Logs of format 1 did not open, and `amalgam fleet` refused the authority of such a cluster.
- A transaction that only read waited for fsyncs on busy hosts too, and a deep chain of calls over slow links never committed.
- A call to a host whose log had two hung disks lasted until its deadline. It now fails within about 4 s.
- `fleet refound` and `fleet reopen` could go on beside members that were only cut off, and lose their commits.
- `fleet replace` and `fleet add` silently dropped `[access]`, `[limits]`, `[settings]` and `metrics`.
- PostgreSQL: a string such as `'now'` or `'today'` in a statement kept the time at which its connection had first parsed it, and a time kept that moment's time zone.
- PostgreSQL: a table that only a parallel worker read was not locked, so a reader could commit a mix.
- PostgreSQL: a service served a database that was ahead of its log, as after the cluster alone was restored. It also served a restored database after a service of another cluster or an earlier version had taken over from it.
- PostgreSQL: deadlocks were not seen while the server had no free connection. A trigger that was made while a keyed statement waited for its table could read without a lock.
- Python: a transaction committed without a write or a call that lacked its `await`. It is now vetoed, with the operation's name.
- Python: a server's `async def end` never ran. Any other callback of the wrong kind now raises a `TypeError` that names it.
- Python: a transaction that was used in a forked child, on another event loop or while the interpreter exited could hang. It now raises `Refused`.
- `amalgam shell` changed the white space in requests. It now prints a reply's bytes unchanged, and refuses a line that has a lone CR or is not UTF-8. Scripts, traces and histories may begin with a byte order mark.
