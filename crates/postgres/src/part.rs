//! One transaction's part in the database, from its first statement to its end.

use std::{
    collections::HashSet,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{Abort, Caller, Error, Lsn, Reason, Vote};
use futures::FutureExt;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use tokio_postgres::error::SqlState;

use crate::{
    Task,
    adapter::Adapter,
    calls::Calls,
    connection::{Backend, Connection, Trouble, promptly},
    effects::{self, Effects},
    history, janitor,
    keyed::Rows,
    lock,
    locking::Locking,
    numbers::Numbers,
    patience::{COURTESY, Patience},
    pool::{Loan, Spare},
    query::{Action, Done, Query},
    raw::Step,
    reach::Reach,
    readers::write_by_reader,
    report::Report,
    restores::Ids,
    savepoints::Savepoints,
    scans::{Cursors, Scans, Views},
    settings::{Afterwards, Applied},
    tables::Tables,
    upgrades::Upgrades,
};

/// Not ROLLBACK, after which SERIALIZABLE would no longer protect what it read. Row locks need no force.
/// A commit would run the rest of a cursor `WITH HOLD`, whose functions may write.
const LET_GO: &str = "CLOSE ALL; SET LOCAL synchronous_commit = off; COMMIT";

const IS_SERIALIZABLE_READ: &str =
    "SELECT current_setting('transaction_isolation') = 'serializable'
                                       AND pg_current_xact_id_if_assigned() IS NULL";

/// For a cancelled statement to end, before its backend is terminated.
const CANCEL_TIME: Duration = Duration::from_secs(1);

pub struct Part {
    pub txn: Caller,
    /// No other part of this run has the same.
    pub serial: u64,
    pub rows: Rows,
    /// The whole tables that the running statement has asked for, and not got yet.
    pub tables_asked: Mutex<Tables>,
    pub upgrades: Upgrades,
    pub cursors: Mutex<Cursors>,
    pub views: Mutex<Views>,
    pub calls: Mutex<Calls>,
    pub numbers: Mutex<Numbers>,
    pub applied: Mutex<Applied>,
    /// The tables that its keyed statements have written.
    pub written: Mutex<Ids>,
    /// The proxy owns its transaction.
    pub is_unjoined: AtomicBool,
    pub has_changed_catalog: AtomicBool,
    pub has_changed_functions: AtomicBool,
    pub savepoints: Mutex<Savepoints>,
    pub afterwards: Mutex<Afterwards>,
    state: Mutex<State>,
    /// Its statements take turns at this.
    loan: tokio::sync::Mutex<Option<Loan>>,
    /// Stops a statement that runs in a task of the handler's own.
    has_ended: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    activity: Activity,
    /// The call whose statement is running.
    call: Option<Caller>,
    doom: Option<Abort>,
    report: Option<Report>,
    /// It has begun to vote or to end.
    is_closed: bool,
    /// If not, it has an id only for the rows that it has locked.
    may_have_written: bool,
    /// One of its statements was not a [reader's](crate::readers).
    has_writer: bool,
    /// One was `LOCK`, which may name the table of commits.
    has_locked_tables: bool,
    /// PostgreSQL gives a transaction no id for a notification.
    may_notify: bool,
    /// One of its statements may have run SQL that it made as it went.
    may_hide_sql: bool,
    /// One may have written in a way that leaves no lock and no count.
    may_hide_write: bool,
    /// One of its statements may have run a function, a view or a rule.
    may_hide_code: bool,
    /// It may have left a check for the end. True if that may be a trigger of the user's.
    deferred: Option<bool>,
    /// The locking statements that may have left such a trigger.
    rehearsed: HashSet<String>,
    /// How many promises had been made here when its last statement ended.
    promises_seen: u64,
    /// From just before PREPARE is sent.
    gid: Option<String>,
    is_prepared: bool,
    /// Quits if the connection ends, and the locks with it. It runs until the vote or the end.
    sentry: Option<Task>,
}

/// What a part is doing. A value that it has left never returns.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Activity {
    pub has_seat: bool,
    /// That is one of the pool's spare ones.
    pub has_spare: bool,
    pub backend: Option<Backend>,
    pub statements: u64,
    /// Since when it has been waiting for a seat, or for PostgreSQL to answer.
    pub busy_since: Option<Instant>,
}

impl Part {
    pub fn new(txn: Caller, serial: u64) -> Self {
        let (rows, tables_asked, cursors, views, calls, numbers, applied, written) =
            Default::default();
        let (is_unjoined, has_changed_catalog, savepoints, afterwards, state, loan, has_ended) =
            Default::default();
        Self {
            txn,
            serial,
            rows,
            tables_asked,
            upgrades: Upgrades::default(),
            cursors,
            views,
            calls,
            numbers,
            applied,
            written,
            is_unjoined,
            has_changed_catalog,
            savepoints,
            afterwards,
            has_changed_functions: false.into(),
            state,
            loan,
            has_ended,
        }
    }

    /// One that refuses every statement.
    pub fn closed(txn: Caller) -> Self {
        Self { state: State { is_closed: true, ..State::default() }.into(), ..Self::new(txn, 0) }
    }

    pub fn activity(&self) -> Activity {
        lock(&self.state).activity
    }

    /// The backend that holds its locks, while its owner may rely on them.
    pub fn lock_keeper(&self) -> Option<Backend> {
        let state = lock(&self.state);
        state.activity.backend.filter(|_| !state.is_closed && state.doom.is_none())
    }

    /// Aborts the transaction, whatever its handlers do next. Returns the first reason that it had.
    pub fn fail(&self, abort: Abort) -> Abort {
        let mut state = lock(&self.state);
        if state.doom.is_none() {
            self.txn.quit(abort.clone());
        }
        state.doom.get_or_insert(abort).clone()
    }

    /// Fails if one of its statements did, or is running although its call has returned.
    pub fn check(&self) -> Result<(), Abort> {
        if lock(&self.state).call.as_ref().is_some_and(Caller::is_over) {
            self.fail(outlived_call());
        }
        lock(&self.state).doom.clone().map_or(Ok(()), Err)
    }

    /// Runs one of a handler's statements. Its large steps are boxed, since every caller copies this future.
    pub async fn run(
        &self,
        adapter: &Adapter,
        call: &Caller,
        query: Query<'_>,
        action: Action,
    ) -> Result<Done, Abort> {
        let number = call.call_number().unwrap_or_default();
        let locks_reads = action != Action::Run { locks_reads: false };
        let locks_will_do = locks_reads && !adapter.promises.has_unguarded();
        let patience = query.relayed.map(|it| Patience::of(it.settings)).unwrap_or_default();
        let mut caught_up = Ok(true);
        if !locks_will_do {
            caught_up = Box::pin(patience.wait(adapter.try_to_catch_up(call))).await.flatten();
        } else if !adapter.promises.is_caught_up() && query.is_impatient() {
            // An owner hears of its commit a moment before PostgreSQL frees the locks.
            _ = Box::pin(timeout(COURTESY, adapter.promises.catch_up(|_| true))).await;
        }
        let mut loan = self.loan.lock().await;
        if lock(&self.state).is_closed {
            return Err(
                self.fail(Abort::new(Reason::Vetoed, "it ran SQL after its vote or its end"))
            );
        }
        {
            let (state, is_by_reader) = (&mut *lock(&self.state), query.is_by_reader(call));
            state.has_writer |= !is_by_reader;
            state.may_notify |= !is_by_reader && query.mentions("notify");
            state.has_locked_tables |= query.begins_with(&["lock"]);
            state.call = Some(call.clone());
        }
        self.attempt(adapter, async {
            let is_caught_up = caught_up?;
            let Loan { connection, .. } = match &mut *loan {
                Some(loan) => loan,
                none => {
                    let opens_as_keyed = action == Action::Run { locks_reads: true }
                        && !call.is_read_only()
                        && query.relayed.is_none_or(|it| {
                            [it.settings].into_iter().chain(it.lasting).all(|it| it.0.is_empty())
                                && !it.is_read_only
                                && it.savepoints.is_empty()
                        })
                        && adapter.texts.parse(query.text).shape.is_some();
                    let keyed = opens_as_keyed.then_some(query.text);
                    let spare = match action {
                        _ if !self.is_unjoined.load(Relaxed) => Spare::None,
                        Action::Run { .. } => Spare::Late,
                        _ => Spare::AtOnce,
                    };
                    none.insert(Box::pin(self.begin(adapter, keyed, spare, patience)).await?)
                }
            };
            let locking = Locking { txn: call, ..self.locking(adapter, connection) };
            lock(&self.calls).enter(number, call)?;
            if let Some(relayed) = query.relayed {
                locking.release_savepoints(number, relayed.savepoints).await?;
                locking.apply(number, relayed).await?;
                locking.make_savepoints(relayed.savepoints).await?;
            }
            locking.resume_numbers(number).await?;
            *lock(&self.rows.cause) = Reach::default();
            let older = locking.older_rows(query).await?;
            let done = match action {
                Action::Run { locks_reads: true } => {
                    Box::pin(locking.outlasting_suspects(|| locking.run(query))).await
                }
                Action::Run { locks_reads: false } if !is_caught_up => {
                    Box::pin(locking.outlasting_suspects(|| locking.run_beside_late_commits(query)))
                        .await
                }
                Action::Run { locks_reads: false } => {
                    Box::pin(locking.outlasting_suspects(|| locking.run_unlocked(query))).await
                }
                Action::RunWithoutTables { is_unlisted } => {
                    Box::pin(locking.run_without_tables(query, is_unlisted)).await
                }
                Action::Describe => {
                    let types = query.relayed.map_or(&[][..], |it| it.types);
                    locking.describe_statement(query.text, types).await
                }
                Action::Consult => Box::pin(locking.consult(query)).await,
                Action::RollBack => Box::pin(locking.roll_back()).await,
            };
            connection.note_statement();
            if done.is_ok() {
                self.upgrades.note_granted();
            }
            let done = match done.map_err(|it| lock(&self.numbers).explain(it)) {
                Err(trouble) if query.is_in_savepoint() && action != Action::RollBack => {
                    lock(&self.numbers).note_writer(number);
                    // It may have drawn a number, which its error shows.
                    lock(&self.state).may_hide_code = true;
                    Box::pin(locking.survive(trouble, locks_reads)).await?
                }
                done => done?,
            };
            if query.is_read_only_in(call) && done.may_have_written {
                return Err(write_by_reader());
            }
            lock(&self.calls).note((number, call), query, &done, &older)?;
            if done.may_have_written {
                locking.note_written(&done.touched.written).await?;
            }
            if query.is_in_savepoint() && locks_reads {
                let savepoints = &mut *lock(&self.savepoints);
                [&done.touched.read, &done.touched.written]
                    .into_iter()
                    .for_each(|it| savepoints.note_reached(it));
                savepoints.note_changed(&done.touched.written);
            }
            if done.may_have_written || done.may_hide_code || query.begins_with(&["insert"]) {
                lock(&self.numbers).note_writer(number);
            }
            if done.may_hide_code {
                lock(&self.applied).note_code(query, done.code.as_ref());
                lock(&self.state).may_hide_write |= query.begins_with(&["do"])
                    || ["emit_message", "track_counts"].iter().any(|it| query.mentions(it));
                lock(&self.state).may_hide_sql |= query.may_hide_read();
            }
            // The two share a round trip.
            let both = tokio::join!(
                async {
                    if done.may_have_written && done.may_have_deferred {
                        locking.deferred().await
                    } else {
                        Ok(None)
                    }
                },
                async {
                    if done.may_have_written {
                        adapter.quit_losers(self, connection).await
                    } else {
                        Ok(())
                    }
                },
            );
            let deferred = match both {
                // Whichever runs after a failure fails too, and does not say why.
                (Err(it), Err(cause)) if it.is(&SqlState::IN_FAILED_SQL_TRANSACTION) => Err(cause),
                (Ok(_), Err(cause)) => Err(cause),
                (deferred, _) => deferred,
            }?;
            let has_trigger = locks_reads && done.may_hide_code && deferred == Some(true);
            // Once for each text, or a loop of statements would take quadratic time.
            if has_trigger && lock(&self.state).rehearsed.insert(query.text.to_owned()) {
                Box::pin(locking.rehearse()).await?;
            }
            connection.check_server()?;
            let mut state = lock(&self.state);
            state.promises_seen = adapter.promises.made();
            // If nothing is locked, PostgreSQL's own checks can wait for the vote.
            state.deferred = state.deferred.max(deferred.filter(|&it| it || adapter.locks_reads));
            state.deferred =
                state.deferred.or(self.has_changed_catalog.load(Relaxed).then_some(false));
            state.may_have_written |= done.may_have_written;
            state.may_hide_code |= done.may_hide_code;
            Ok(done)
        })
        .await
    }

    /// PostgreSQL's own error, if that is why it has failed.
    pub fn report(&self) -> Option<Report> {
        lock(&self.state).report.clone()
    }

    /// Lets `work` use its connection, if that is idle, and says whether it has been prepared. Nothing if a query
    /// could take its snapshot too soon.
    pub async fn lend<T>(&self, work: impl AsyncFnOnce(&Connection, bool) -> T) -> Option<T> {
        let loan = self.loan.try_lock().ok().filter(|_| self.check().is_ok())?;
        let connection = &loan.as_ref()?.connection;
        let (is_prepared, has_queried) = {
            let state = lock(&self.state);
            (state.is_prepared, state.may_hide_code)
        };
        if !is_prepared && !has_queried {
            let level = promptly(connection.texts("SHOW transaction_isolation")).await.ok()?;
            level.concat().first().filter(|it| *it == "read committed")?;
        }
        Some(work(connection, is_prepared).await)
    }

    pub fn may_have_written(&self) -> bool {
        lock(&self.state).may_have_written
    }

    pub fn has_deferred(&self) -> bool {
        lock(&self.state).deferred.is_some()
    }

    pub fn has_deferred_trigger(&self) -> bool {
        lock(&self.state).deferred == Some(true)
    }

    /// Makes the checks that were deferred, as its last statement. They read and lock like any other.
    pub async fn run_deferred(&self, adapter: &Adapter, call: &Caller) -> Result<(), Abort> {
        let Some(Loan { connection, .. }) = &*self.loan.lock().await else { return self.check() };
        lock(&self.state).call = Some(call.clone());
        let locking = Locking { txn: call, ..self.locking(adapter, connection) };
        self.attempt(adapter, async {
            let has_triggers = lock(&self.state).deferred == Some(true);
            locking.check_deferred(has_triggers).await?;
            locking.claim_catalog().await?;
            adapter.quit_losers(self, connection).await?;
            connection.check_server()
        })
        .await?;
        lock(&self.state).deferred = None;
        Ok(())
    }

    /// Waits for a lock of the adapter's own. `call` is the one in hand, which has the latest marks.
    pub async fn lock(&self, adapter: &Adapter, call: &Caller, name: &[u8]) -> Result<(), Error> {
        // Locks are given up only after it has closed, so none is left behind.
        let granted = match &*lock(&self.state) {
            State { is_closed: true, .. } => return Err(Error::veto("it has voted or ended")),
            _ => adapter.watch.waits().queue(call, name),
        };
        let mut has_ended = self.has_ended.subscribe();
        tokio::select! {
            biased;
            granted = granted => granted,
            _ = has_ended.wait_for(|&it| it) => Err(self.fail(ended()).into()),
        }
    }

    /// Whether it may have changed anything. If it has notified, its vote will fail in any case.
    pub async fn has_written(&self, adapter: &Adapter) -> Result<bool, Abort> {
        let Some(Loan { connection, .. }) = &*self.loan.lock().await else { return Ok(false) };
        if !self.may_have_written() {
            // It may have run no query yet, and one of ours would take its snapshot too soon.
            return self.check().map(|()| false);
        }
        let effects = self.attempt(adapter, self.effects(connection)).await?;
        let State { may_hide_code, may_hide_write, .. } = *lock(&self.state);
        if !effects.has_id || !may_hide_code || may_hide_write {
            return Ok(effects.has_id);
        }
        let may_have_changed_row = !lock(&self.rows.written).is_empty();
        self.attempt(adapter, effects::may_have_written(connection, may_have_changed_row)).await
    }

    pub async fn vote(&self, adapter: &Adapter) -> Result<Vote, Abort> {
        self.check()?;
        self.close();
        if lock(&self.state).is_prepared {
            return Ok(Vote::Recoverable);
        }
        let mut loan = self.loan.lock().await;
        let Some(Loan { connection, .. }) = &*loan else {
            return self.check().map(|()| Vote::ReadOnly);
        };
        if !self.rows.absences.is_empty() {
            self.attempt(adapter, self.rows.absences.check(connection, None)).await?;
        }
        if !lock(&self.views).is_empty() {
            let check = async { Scans::look(connection).await?.check_views(&lock(&self.views)) };
            self.attempt(adapter, check).await?;
        }
        // In a transaction that has failed, COMMIT and PREPARE would roll back without an error. So each follows
        // another statement in its script.
        let mut effects = self.attempt(adapter, self.effects(connection)).await?;
        self.attempt(adapter, adapter.restores.check_used(adapter, effects.used.iter())).await?;
        if !lock(&self.state).has_writer || !self.has_any(&effects) && !effects.has_used_sequence {
            self.attempt(adapter, self.let_go(adapter, connection)).await?;
            self.ask_afterwards(adapter, connection).await?;
            lock(&self.state).activity.has_seat = false;
            adapter.pool.give_back(loan.take().expect("it has just been used")).await;
            return Ok(Vote::ReadOnly);
        }
        if self.has_deferred() || effects.can_defer && !adapter.locks_reads {
            self.attempt(adapter, Box::pin(self.check_at_vote(adapter, connection))).await?;
            effects = self.attempt(adapter, self.effects(connection)).await?;
        }
        let mut tables = std::mem::take(&mut *lock(&self.written));
        if effects.may_change_catalog {
            let changed = Box::pin(adapter.restores.changed_by(adapter, connection));
            tables = self.attempt(adapter, changed).await?;
        }
        tables.extend(effects.written);
        let (gid, floor) = self.reserve(adapter);
        let row = [gid.clone().into(), floor.to_string().into()];
        self.attempt(adapter, connection.prepare(Step::Kept(history::ADD_ROW, &row), &gid)).await?;
        let mut written = lock(&self.rows.written).clone();
        if written.is_anywhere && lock(&self.state).may_hide_code {
            written = effects.rows;
        }
        adapter.promises.make(&gid, self.txn.id(), effects.may_change_catalog, written);
        adapter.restores.note_vote(self.txn.id(), tables);
        lock(&self.state).is_prepared = true;
        // A connection to another server that was checked before this promise knows nothing of it.
        connection.check_server().map_err(|trouble| self.fail(adapter.place.explain(&trouble)))?;
        self.ask_afterwards(adapter, connection).await?;
        Ok(Vote::Recoverable)
    }

    async fn ask_afterwards(
        &self,
        adapter: &Adapter,
        connection: &Connection,
    ) -> Result<(), Abort> {
        let Some(query) = lock(&self.afterwards).query.take() else { return Ok(()) };
        let rows = promptly(connection.texts(&query)).await;
        lock(&self.afterwards).values =
            rows.map_err(|it| self.fail(adapter.place.explain(&it)))?.concat();
        Ok(())
    }

    /// Applies the outcome. If anything is amiss the connection is closed, never used again, and
    /// the janitor sees to its backend and to what may be prepared.
    pub async fn end(&self, adapter: &Adapter, committed: bool) {
        self.close();
        self.has_ended.send_replace(true);
        if let Activity { backend: Some(backend), busy_since: Some(_), .. } = self.activity() {
            adapter.note_cut_short(backend);
        }
        let Some(loan) = self.loan.lock().await.take() else { return };
        let (gid, is_prepared, is_idle) = {
            let state = lock(&self.state);
            (state.gid.clone(), state.is_prepared, state.activity.busy_since.is_none())
        };
        let connection = &loan.connection;
        let is_idle = is_idle || gid.is_none() && Self::interrupt(adapter, connection).await;
        if !is_idle {
            _ = adapter.control.terminate(connection.backend).await;
        }
        // Code has deallocated the adapter's own statements.
        let is_spoiled = self
            .report()
            .is_some_and(|it| it.code() == SqlState::INVALID_SQL_STATEMENT_NAME.code());
        match gid {
            None if is_idle && !is_spoiled && connection.script("ROLLBACK").await.is_ok() => {
                return adapter.pool.give_back(loan).await;
            }
            None => {}
            Some(gid) if is_prepared && connection.finish(&gid, committed).await.is_ok() => {
                // A standby that has taken over may still have it prepared.
                if !committed {
                    adapter.promises.forget(&gid);
                } else if connection.if_current(|| adapter.promises.kept(&gid)).is_err() {
                    adapter.promises.hand_over(&gid, committed);
                }
                return adapter.pool.give_back(loan).await;
            }
            Some(gid) => {
                if !is_prepared {
                    // Whether PREPARE got through shows only once its backend has answered or gone.
                    _ = connection.script("").await;
                }
                adapter.promises.hand_over(&gid, committed);
            }
        }
        janitor::dismiss(adapter, connection.backend);
    }

    /// False if the statement goes on. A new backend for each victim would take the CPU that a crowd needs to recover.
    async fn interrupt(adapter: &Adapter, connection: &Connection) -> bool {
        // Nobody knows how far the statement has got.
        connection.note_code();
        connection.note_statement();
        let (mut answered, began) = (std::pin::pin!(connection.script("")), Instant::now());
        while began.elapsed() < CANCEL_TIME
            && adapter.control.cancel(connection.backend).await.is_ok()
        {
            if let Ok(answered) = timeout(CANCEL_TIME / 10, &mut answered).await {
                return answered.is_ok();
            }
        }
        false
    }

    /// Stops its statement and closes its connection, without a word to the daemon.
    pub fn abandon(&self, why: Abort) {
        lock(&self.state).doom.get_or_insert(why);
        self.close();
        self.has_ended.send_replace(true);
        if let Ok(mut loan) = self.loan.try_lock() {
            *loan = None;
        }
    }

    async fn begin(
        &self,
        adapter: &Adapter,
        keyed: Option<&str>,
        spare: Spare,
        patience: Patience,
    ) -> Result<Loan, Trouble> {
        let seat = patience.wait(adapter.pool.seat(self.txn.id(), spare)).await?;
        {
            let activity = &mut lock(&self.state).activity;
            (activity.has_seat, activity.has_spare) = (true, seat.is_spare());
        }
        let loan = adapter.pool.begin(seat, adapter, keyed).await?;
        let (txn, place) = (self.txn.clone(), adapter.place.clone());
        let quit = move |trouble| txn.quit(place.explain(&trouble));
        let mut state = lock(&self.state);
        state.activity.backend = Some(loan.connection.backend);
        state.sentry = (!state.is_closed).then(|| Task::spawn(loan.connection.closed().map(quit)));
        Ok(loan)
    }

    /// For a part that has had no last call, since its reads are unlocked and it has left no trigger, or a daemon
    /// is of an earlier version. Servers that it only read may have let go by now. Whoever has used that to get past
    /// it there has voted here since its last statement.
    async fn check_at_vote(
        &self,
        adapter: &Adapter,
        connection: &Connection,
    ) -> Result<(), Trouble> {
        let has_triggers = lock(&self.state).deferred == Some(true);
        self.locking(adapter, connection).check_deferred(has_triggers).await?;
        self.locking(adapter, connection).claim_catalog().await?;
        if adapter.locks_reads && adapter.promises.made() != lock(&self.state).promises_seen {
            let why = "its deferred checks had no last call, and may have seen a later transaction";
            return Err(Trouble::Refused(Reason::Conflict, why.into()));
        }
        Ok(())
    }

    /// Its gid, and the floor for its row.
    fn reserve(&self, adapter: &Adapter) -> (String, Lsn) {
        let name = |position| adapter.names.gid(position, self.serial, self.txn.id());
        let (gid, floor) = adapter.promises.reserve(name);
        lock(&self.state).gid = Some(gid.clone());
        (gid, floor)
    }

    /// Ends a transaction that wrote nothing. If it has notified, only PREPARE can tell, by failing.
    async fn let_go(&self, adapter: &Adapter, connection: &Connection) -> Result<(), Trouble> {
        self.rows.let_go();
        let State { may_hide_code, may_hide_sql, has_writer, .. } = *lock(&self.state);
        if !may_hide_code {
            let script = if has_writer { LET_GO } else { "ROLLBACK" };
            let steps = Vec::from_iter(script.split("; ").map(|it| Step::Kept(it, &[])));
            connection.checked_steps(&steps).await?;
            return connection.check_server();
        }
        if !has_writer {
            // Only a commit lets SERIALIZABLE go on protecting what was read. Without an id it commits no change.
            let must_commit = promptly(connection.value(IS_SERIALIZABLE_READ, &[])).await?;
            promptly(connection.checked_script(if must_commit { LET_GO } else { "ROLLBACK" }))
                .await?;
            return connection.check_server();
        }
        if !effects::may_have_notified(connection, may_hide_sql).await? {
            promptly(connection.checked_script(LET_GO)).await?;
            return connection.check_server();
        }
        let (gid, _) = self.reserve(adapter);
        connection.prepare(Step::Kept("CLOSE ALL", &[]), &gid).await?;
        connection.finish(&gid, true).await?;
        adapter.promises.forget(&gid);
        Ok(())
    }

    fn close(&self) {
        let mut state = lock(&self.state);
        (state.is_closed, state.sentry) = (true, None);
    }

    fn locking<'a>(&'a self, adapter: &'a Adapter, connection: &'a Connection) -> Locking<'a> {
        Locking { adapter, txn: &self.txn, connection, part: self, is_nowait: false }
    }

    async fn effects(&self, connection: &Connection) -> Result<Effects, Trouble> {
        // Keyed statements and settings do nothing that the adapter has not seen.
        let State { may_hide_code, has_locked_tables, .. } = *lock(&self.state);
        if !may_hide_code && !has_locked_tables {
            return Ok(Effects { has_id: true, ..Effects::default() });
        }
        Effects::read(connection).await
    }

    fn has_any(&self, effects: &Effects) -> bool {
        let state = lock(&self.state);
        state.may_have_written && effects.has_id || state.may_notify
    }

    /// Does `work` on the connection. Unless it runs to its end and succeeds, the transaction aborts.
    async fn attempt<T>(
        &self,
        adapter: &Adapter,
        work: impl Future<Output = Result<T, Trouble>>,
    ) -> Result<T, Abort> {
        self.check()?;
        let abandoned = Abandoned(self);
        {
            let activity = &mut lock(&self.state).activity;
            activity.statements += 1;
            activity.busy_since = Some(Instant::now());
        }
        adapter.watch.wake();
        let mut has_ended = self.has_ended.subscribe();
        let done = tokio::select! {
            biased;
            // The part stays busy, so that its backend is ended too.
            _ = has_ended.wait_for(|&it| it) => {
                return Err(self.fail(ended()));
            }
            done = work => done,
        };
        std::mem::forget(abandoned);
        if let (Err(Trouble::Sql(report)), state @ State { doom: None, .. }) =
            (&done, &mut *lock(&self.state))
        {
            state.report = Some(report.clone());
        }
        let done = done.map_err(|trouble| self.fail(adapter.explain(self.txn.id(), &trouble)));
        let checked = self.check();
        let mut state = lock(&self.state);
        (state.activity.busy_since, state.call) = (None, None);
        checked.and(done)
    }
}

pub fn outlived_call() -> Abort {
    Abort::new(Reason::Vetoed, "it ran SQL after its call had returned")
}

fn ended() -> Abort {
    Abort::new(Reason::Failure, "it ended during the statement")
}

/// Aborts a transaction whose statement was dropped: it may be running still, and nobody knows what it did.
struct Abandoned<'a>(&'a Part);

impl Drop for Abandoned<'_> {
    fn drop(&mut self) {
        self.0.fail(Abort::new(Reason::Vetoed, "a handler dropped a statement that had begun"));
    }
}
