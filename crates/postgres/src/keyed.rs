//! Runs a statement whose rows all have keys that it names, and locks those keys alone.
//!
//! PostgreSQL locks the rows that are there. For a key that finds none the adapter takes a [claim](crate::claims),
//! and then looks again. A row that has the key is locked even if the rest of the statement's condition passes it over.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use amalgam::{Caller, TxnId, locks::Mode};
use tokio_postgres::error::SqlState;

use crate::{
    absences::{self, Absences, Absent},
    catalog::{Indexed, Table, Triggers},
    claims::Claim,
    connection::Trouble,
    keys::{Keys, Naming, keys_of},
    lock,
    locking::Locking,
    lookups::Fixed,
    part::{Activity, Part},
    query::{Done, Prepared, Query},
    reach::Reach,
    scans,
    shape::{OnConflict, Shape, Strength, Verb},
    strangers::Count,
    values::{Arguments, Value},
};

/// What the adapter knows of a part's rows. PostgreSQL does not say who shares one.
#[derive(Default)]
pub struct Rows {
    /// As far as keys name them.
    pub held: Mutex<HashMap<String, Mode>>,
    /// Each change to that, with what the row had before, so that a savepoint needs no copy.
    gains: Mutex<Vec<(String, Option<Mode>)>>,
    wanted: Mutex<Option<Wanted>>,
    stall: Mutex<Option<Stall>>,
    /// The writer that its running statement lets pass.
    pub is_behind: Mutex<Option<TxnId>>,
    /// The parts that its statement will outlast, while one runs. See [`crate::suspects`].
    pub suspects: Mutex<Option<Vec<Weak<Part>>>>,
    pub absences: Absences,
    pub reach: Mutex<Reach>,
    /// The rows to which the running statement may owe its error.
    pub cause: Mutex<Reach>,
    pub written: Mutex<Reach>,
    /// See [`crate::stamps`].
    epoch: AtomicU64,
}

/// The row that the running statement locks first.
#[derive(Clone)]
pub struct Wanted {
    pub row: String,
    pub mode: Mode,
    /// If that row is there, the statement will wait for it, whatever its other columns hold.
    pub is_sure: bool,
    /// A query that takes the weakest shared lock which would be in its way.
    pub sharing: Option<String>,
}

/// A writer has been seen to wait for one of these rows.
struct Stall {
    activity: Activity,
    rows: HashSet<String>,
    /// If not, they are only those that its blockers share.
    is_sure: bool,
}

/// A statement whose table the catalog has described.
pub struct Keyed<'a> {
    pub shape: &'a Shape,
    pub table: Arc<Table>,
    /// Its savepoint has been ended with it.
    is_released: AtomicBool,
}

/// A statement that is ready to be sent.
#[derive(Clone, Copy)]
struct Run<'a> {
    query: Query<'a>,
    statement: &'a Prepared,
    keyed: &'a Keyed<'a>,
}

/// Ends a wish for a row when it is dropped.
pub struct Wanting<'a>(&'a Rows);

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        *lock(&self.0.wanted) = None;
    }
}

impl Rows {
    pub fn shares(&self, row: &str) -> bool {
        lock(&self.held).get(row) == Some(&Mode::Shared)
    }

    pub fn shared(&self) -> Vec<String> {
        lock(&self.held).iter().filter(|it| *it.1 == Mode::Shared).map(|it| it.0.clone()).collect()
    }

    /// Whether it shares every row on which the other has any lock.
    pub fn shares_all_of(&self, other: &Self) -> bool {
        let rows = other.shared();
        other.are_all_shared_by_keys() && !rows.is_empty() && rows.iter().all(|it| self.shares(it))
    }

    /// Whether it has no lock but on the rows that are [`Self::shared`].
    pub fn are_all_shared_by_keys(&self) -> bool {
        let count = self.shared().len() as u64;
        lock(&self.reach).size() == Some(count) && lock(&self.written).is_empty()
    }

    pub fn note_stall(&self, activity: Activity, rows: HashSet<String>, is_sure: bool) {
        *lock(&self.stall) = Some(Stall { activity, rows, is_sure });
    }

    /// When it was last seen to wait for what may be one of these rows, and whether that is sure.
    pub fn stalled_at(&self, rows: &[String]) -> Option<(Activity, bool)> {
        let stall = lock(&self.stall);
        let stall = stall.as_ref().filter(|stall| rows.iter().any(|it| stall.rows.contains(it)))?;
        Some((stall.activity, stall.is_sure))
    }

    pub fn is_stalled(&self, now: Activity) -> bool {
        lock(&self.stall).as_ref().is_some_and(|it| it.activity == now)
    }

    pub fn epoch(&self) -> u64 {
        self.epoch.load(Relaxed)
    }

    /// The part may have let go of a table, or changed one.
    pub fn next_epoch(&self) {
        self.epoch.fetch_add(1, Relaxed);
    }

    /// It is about to run a statement that may lock or change anything.
    pub fn note_unkeyed(&self) {
        self.next_epoch();
        lock(&self.reach).add_everything();
    }

    pub fn let_go(&self) {
        self.let_go_since(0);
    }

    /// The mark for [`Self::let_go_since`].
    pub fn gains(&self) -> usize {
        lock(&self.gains).len()
    }

    pub fn let_go_since(&self, mark: usize) {
        let (held, gains) = (&mut *lock(&self.held), &mut *lock(&self.gains));
        for (row, before) in gains.drain(mark.min(gains.len())..).rev() {
            match before {
                Some(mode) => held.insert(row, mode),
                None => held.remove(&row),
            };
        }
    }

    pub fn wanted(&self) -> Option<Wanted> {
        lock(&self.wanted).clone()
    }

    /// Tells the detector, which then knows that the statement waits for all who share that row.
    pub fn want(&self, naming: Naming) -> Wanting<'_> {
        *lock(&self.wanted) = first_row(naming);
        Wanting(self)
    }

    fn hold(&self, table: &Table, keys: &Keys, mode: Mode) {
        self.hold_named(keys.values.iter().filter_map(|key| keys.row(table, key)), mode);
    }

    pub fn hold_named(&self, rows: impl IntoIterator<Item = String>, mode: Mode) {
        let held = &mut *lock(&self.held);
        for row in rows {
            if held.get(&row).is_none_or(|it| *it < mode) {
                lock(&self.gains).push((row.clone(), held.insert(row, mode)));
            }
        }
    }
}

fn mode(shape: &Shape) -> Mode {
    shape.strength.mode()
}

/// The only row that a statement locks by a key. An upsert does so if its row is there.
fn first_row(naming: Naming) -> Option<Wanted> {
    let keys = match &naming.shape.insert {
        None => naming.sought()?,
        Some(insert) if insert.on_conflict == OnConflict::DoUpdate => {
            keys_of(naming.arbiters().next()?, &naming.inserted())
        }
        Some(_) => return None,
    };
    let row = keys.row(naming.table, keys.single()?)?;
    let is_sure = naming.is_sure_of(&keys) && !naming.shape.is_nowait;
    let sharing = (mode(naming.shape) == Mode::Exclusive && keys.are_exact()).then(|| {
        let frees_key = matches!(
            (naming.shape.verb, naming.shape.strength),
            (Verb::Delete, _) | (Verb::Select, Strength::Update)
        );
        keys.query(naming.table, "") + if frees_key { " FOR KEY SHARE" } else { " FOR SHARE" }
    });
    (naming.table.triggers != Triggers::Any).then_some(Wanted {
        row,
        mode: mode(naming.shape),
        is_sure,
        sharing,
    })
}

impl<'s> Keyed<'s> {
    pub fn new(shape: &'s Shape, table: Arc<Table>) -> Self {
        Self { shape, table, is_released: false.into() }
    }

    /// Whether its savepoint is still open.
    pub fn is_open(&self) -> bool {
        !self.is_released.load(Relaxed)
    }

    /// Whether the statement itself can lock the rows that it finds. A reader's cannot, since it runs read-only.
    fn locks_itself(&self, query: Query<'_>, call: &Caller) -> bool {
        !self.table.is_aggregated && !query.is_by_reader(call)
    }

    /// The text with which it does so, if it can.
    pub fn text<'a>(&'a self, query: Query<'a>, call: &Caller) -> &'a str {
        self.shape
            .sharing_text
            .as_ref()
            .filter(|_| self.locks_itself(query, call))
            .map_or(query.text, String::as_str)
    }

    pub fn naming<'a>(&'a self, arguments: Arguments<'a>) -> Naming<'a> {
        Naming { shape: self.shape, table: &self.table, arguments }
    }

    /// Whether it runs no trigger, and reads only by a key.
    pub fn is_plain(&self) -> bool {
        let is_fixed = |&place: &usize| {
            let name = &self.table.columns[place].name;
            self.shape.conditions.iter().any(|it| it.columns.contains(name))
        };
        self.table.triggers == Triggers::None
            && (self.shape.insert.is_some()
                || self.table.keys.iter().any(|key| key.iter().all(is_fixed)))
    }

    /// The same, or it may read only a [set](crate::sets), or it stands for one table of a join.
    pub fn may_spare_table(&self) -> bool {
        let Table { triggers, can_lock_sets, columns, .. } = &*self.table;
        let mut fixed = self.shape.conditions.iter().flat_map(|it| &it.columns);
        let leads_index = |name: &String| {
            columns
                .iter()
                .any(|it| it.name == *name && it.indexed == Indexed::First && it.class.is_some())
        };
        self.is_plain()
            || *triggers == Triggers::None
                && (self.shape.is_in_join || *can_lock_sets && fixed.any(leads_index))
    }
}

impl Locking<'_> {
    /// Nothing if it must be undone, and its table locked after all.
    pub async fn run_keyed(
        &self,
        query: Query<'_>,
        keyed: &Keyed<'_>,
    ) -> Result<Option<Done>, Trouble> {
        let (Keyed { shape, table, .. }, rows) = (keyed, &self.part.rows);
        let query = Query { text: keyed.text(query, self.txn), ..query };
        let statement = self.parse(query, keyed).await?;
        let naming =
            keyed.naming(Arguments { values: query.parameters, types: Some(statement.params()) });
        match shape.insert.as_ref().map(|it| it.on_conflict) {
            _ if shape.verb == Verb::Select => {}
            Some(OnConflict::Fail) => {}
            Some(OnConflict::DoUpdate) => rows.absences.check(self.connection, Some(table)).await?,
            _ => rows.absences.check_keys(self.connection, table).await?,
        }
        self.adapter
            .restores
            .check_used(self.adapter, [(&table.label, &table.id)].into_iter())
            .await?;
        let (creations, mut reach) = (naming.creations(), Reach::default());
        let named = naming.named();
        reach.add(table.root.id, named.clone());
        if let Some(keys) = named.filter(|_| mode(shape) == Mode::Shared) {
            self.let_writers_of_keys_pass(table, &keys).await?;
        }
        // A foreign key ties a row that is deleted, or whose key changes, to rows in other tables.
        match (shape.verb, naming.sought()) {
            _ if shape.verb == Verb::Delete || naming.may_rekey() => {
                lock(&rows.reach).add_everything()
            }
            // A set adds itself.
            (Verb::Select, None) => {}
            (_, keys) => lock(&rows.reach).add(table.id, keys),
        }
        if self.adapter.claims.has_absences() {
            self.wait(self.claimant().wait_for(creations.clone())).await?;
        }
        let run = Run { query, statement: &statement, keyed };
        let done = match shape.verb {
            Verb::Insert => self.insert(run, naming).await?,
            _ => self.find(run, naming).await?,
        };
        let Some(mut done) = done else { return Ok(None) };
        let may_have_written = shape.verb != Verb::Select && done.count > 0;
        if may_have_written {
            self.wait(self.claimant().take(creations)).await?;
            lock(&self.part.written).insert(table.label.clone(), table.id);
            done.touched.written = naming.reach();
        }
        match &shape.insert {
            _ if !may_have_written => done.touched.read = reach,
            Some(it) if it.on_conflict != OnConflict::DoUpdate => done.touched.inserted = reach,
            _ => done.touched.changed = reach,
        }
        naming.narrow(&mut done.touched);
        Ok(Some(Done {
            may_have_written,
            may_hide_code: shape.draws_numbers() || table.may_use_unlogged,
            may_have_deferred: table.can_defer,
            ..done
        }))
    }

    /// For a statement that is about to share the rows with these keys.
    pub async fn let_writers_of_keys_pass(
        &self,
        table: &Table,
        keys: &Keys,
    ) -> Result<(), Trouble> {
        let (rows, mut reach) = (&self.part.rows, Reach::default());
        reach.add(table.root.id, Some(keys.clone()));
        let mut new = Vec::from_iter(keys.values.iter().filter_map(|it| keys.row(table, it)));
        new.retain(|row| !lock(&rows.held).contains_key(row));
        let may_have_them = self.part.may_have_written()
            || table.id != table.root.id
            || lock(&rows.reach).overlaps(&reach);
        self.let_writers_pass(&new, may_have_them).await
    }

    /// Locks the rows to which a statement that has been undone owes this error. False if keys do not name them all.
    pub async fn lock_cause(
        &self,
        query: Query<'_>,
        keyed: &Keyed<'_>,
        error: &Trouble,
    ) -> Result<bool, Trouble> {
        let is_about_row =
            error.is(&SqlState::CHECK_VIOLATION) || error.is(&SqlState::NOT_NULL_VIOLATION);
        if !is_about_row && !error.is(&SqlState::UNIQUE_VIOLATION) {
            return Ok(false);
        }
        let statement = query.parse(self.connection).await?;
        let naming =
            keyed.naming(Arguments { values: query.parameters, types: Some(statement.params()) });
        let candidates = match &keyed.shape.insert {
            None if is_about_row => Vec::from_iter(naming.sought()),
            Some(it) if it.on_conflict == OnConflict::Fail && is_about_row => return Ok(true),
            Some(it) if it.on_conflict == OnConflict::Fail && it.rows.len() == 1 => {
                keyed.table.keys.iter().map(|it| keys_of(it, &naming.inserted())).collect()
            }
            _ => Vec::new(),
        };
        for keys in candidates.into_iter().filter(Keys::are_exact) {
            let (mut missing, mut reach) = (keys.clone(), Reach::default());
            reach.add(keyed.table.root.id, Some(keys));
            self.lock_rows(naming, &mut missing).await?;
            if missing.values.is_empty() {
                *lock(&self.part.rows.cause) = reach;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For a statement that takes its own locks. It is only named to the detector.
    pub async fn run_on_row(
        &self,
        query: Query<'_>,
        keyed: &Keyed<'_>,
        run: impl Future<Output = Result<Done, Trouble>>,
    ) -> Result<Done, Trouble> {
        let statement = self.parse(query, keyed).await?;
        let naming =
            keyed.naming(Arguments { values: query.parameters, types: Some(statement.params()) });
        let mut done = self.queue_for_row(naming, run, |done| done.count > 0).await?;
        naming.narrow(&mut done.touched);
        if naming.shape.verb != Verb::Select && done.count > 0 {
            done.touched.written = naming.reach();
        }
        if let Some(keys) = naming.sought().filter(|it| it.values.len() as u64 == done.count) {
            self.part.rows.hold(naming.table, &keys, mode(naming.shape));
        }
        Ok(done)
    }

    /// Parsing already waits for the table, and only then are the parameters' true types known.
    async fn parse(&self, query: Query<'_>, keyed: &Keyed<'_>) -> Result<Prepared, Trouble> {
        query.forget_if_it_has_a_time(self.connection);
        if let Some(known) = query.parsed(self.connection) {
            return Ok(known);
        }
        let _wanting =
            self.part.rows.want(keyed.naming(Arguments { values: query.parameters, types: None }));
        query.parse(self.connection).await
    }

    /// Does `work`, which locks the statement's only row, unless that row's queue is too long.
    async fn queue_for_row<T>(
        &self,
        naming: Naming<'_>,
        work: impl Future<Output = Result<T, Trouble>>,
        has_got_it: impl FnOnce(&T) -> bool,
    ) -> Result<T, Trouble> {
        let _wanting = self.part.rows.want(naming);
        let Some(Wanted { row, mode, .. }) =
            self.part.rows.wanted().filter(|_| naming.shape.insert.is_none())
        else {
            return work.await;
        };
        let is_new = !lock(&self.part.rows.held).contains_key(&row);
        // Readers share a turn. But each one that waits for a writer keeps a connection, and so counts as a writer does.
        let is_written = |it: &Arc<Part>| lock(&it.rows.held).get(&row) == Some(&Mode::Exclusive);
        let must_wait =
            mode == Mode::Shared && is_new && lock(&self.adapter.parts).values().any(is_written);
        let counted = if must_wait { Mode::Exclusive } else { mode };
        let arrive =
            |is_new| self.adapter.watch.waits().arrive(self.txn, row.as_bytes(), counted, is_new);
        let arrival = match arrive(is_new) {
            // The whole queue waits for whoever has locked the table.
            Err(_) if scans::is_covered(self.connection, naming.table.id).await? => arrive(false),
            arrival => arrival,
        };
        let arrival = arrival.map_err(|it| Trouble::Refused(it.reason(), it.detail))?;
        let done = work.await?;
        if has_got_it(&done) && !must_wait {
            arrival.granted();
        }
        Ok(done)
    }

    /// If it `is_final`, nothing but an error can make it need to be undone. Its savepoint then ends in the same
    /// round trip, which an error prevents.
    async fn send(&self, run: Run<'_>, is_final: bool) -> Result<Done, Trouble> {
        if !run.keyed.locks_itself(run.query, self.txn) {
            return Box::pin(self.run_without_locks(run.query, run.statement)).await;
        }
        let done = run.query.run_as(run.statement, self.connection);
        if !is_final {
            return done.await;
        }
        let (done, released) = tokio::join!(biased; done, self.command("RELEASE amalgam"));
        run.keyed.is_released.store(released.is_ok(), Relaxed);
        done.and_then(|done| released.map(|()| done))
    }

    /// The same once all the rows that it should find have been locked.
    async fn send_after_locks(
        &self,
        run: Run<'_>,
        count: impl FnOnce() -> Option<Count>,
    ) -> Result<Done, Trouble> {
        if run.keyed.locks_itself(run.query, self.txn) || run.keyed.shape.verb != Verb::Select {
            return self.send(run, true).await;
        }
        let (parsed, count) = ((run.query, run.statement), count());
        Box::pin(self.run_on_locked_rows(parsed, run.keyed.shape, count.as_slice())).await
    }

    /// Runs a `SELECT`, `UPDATE` or `DELETE`. One key is likely to find its row, so that is tried first.
    async fn find(&self, run: Run<'_>, naming: Naming<'_>) -> Result<Option<Done>, Trouble> {
        let keyed = run.keyed;
        let Some(keys) = naming.sought() else { return Box::pin(self.find_set(run, naming)).await };
        if naming.shape.verb != Verb::Select && self.part.rows.absences.has_sets_in(naming.table) {
            match keys.are_exact() {
                true => Box::pin(self.vet_targets(naming, &keys)).await?,
                false => self.part.rows.absences.check(self.connection, Some(naming.table)).await?,
            }
        }
        let mut has_missed = false;
        let is_stronger = keys.are_exact() && self.strength(naming) != naming.shape.strength;
        let is_tried =
            keys.single().is_some() && keyed.locks_itself(run.query, self.txn) && !is_stronger;
        if is_tried {
            // A miss changes nothing, so it need be undone only to make way for the table's lock.
            let is_final = keys.are_exact() && self.claimant().room() > 0;
            let done =
                self.queue_for_row(naming, self.send(run, is_final), |it| it.count > 0).await?;
            if done.count > 0 {
                return self.note_found(naming, &keys, mode(naming.shape)).map(|()| Some(done));
            }
            has_missed = naming.is_sure_of(&keys);
            if keyed.is_released.swap(false, Relaxed) {
                self.command("SAVEPOINT amalgam").await?;
            }
        }
        if !keys.are_exact() {
            return Ok(None);
        }
        let mut missing = keys.clone();
        // A row that the condition passes over is only read. But if it has a writer it may match afterwards, and
        // all who had waited to share it would deadlock.
        if is_tried && !has_missed && mode(naming.shape) == Mode::Exclusive {
            self.lock_rows_as(naming, &mut missing, "FOR SHARE SKIP LOCKED", Mode::Shared).await?;
        }
        if !has_missed {
            self.lock_rows(naming, &mut missing).await?;
        }
        if !self.claim_missing(naming, &mut missing).await? {
            return Ok(None);
        }
        let done = self.send_after_locks(run, || Count::of_missing(&keyed.table, &missing)).await?;
        let found = keys.values.len() - missing.values.len();
        if done.count > found as u64 && !keyed.table.is_aggregated {
            return Err(absences::conflict());
        }
        self.keep_missing(&keyed.table, missing).await?;
        Ok(Some(done))
    }

    /// The same for one that names no unique key.
    async fn find_set(&self, run: Run<'_>, naming: Naming<'_>) -> Result<Option<Done>, Trouble> {
        let Naming { shape, table, arguments } = naming;
        let keys = Fixed::by(&shape.conditions, table, arguments).indexed_values(table);
        let Some(keys) = keys.filter(|_| table.can_lock_sets) else { return Ok(None) };
        let Some(set) = self.lock_set(naming, keys).await? else { return Ok(None) };
        let done = self.send_after_locks(run, || set.count(table)).await?;
        if done.count > set.size() && !table.is_aggregated {
            return Err(absences::conflict());
        }
        self.keep_set(&run.keyed.table, set).await?;
        Ok(Some(done))
    }

    /// Claims these keys, which have found no row, and leaves those that still find none. False if they are too many.
    pub async fn claim_missing(
        &self,
        naming: Naming<'_>,
        missing: &mut Keys,
    ) -> Result<bool, Trouble> {
        if missing.values.len() > self.claimant().room() {
            return Ok(false);
        }
        if !missing.values.is_empty() {
            let claims = missing.absences(naming.table, self.strength(naming) != Strength::Share);
            let mut reach = Reach::default();
            reach.add(naming.table.root.id, Some(missing.clone()));
            self.claim_absences(claims, &reach).await?;
            self.lock_rows(naming, missing).await?;
        }
        Ok(true)
    }

    /// For the keys that a statement has relied on finding no row for.
    pub async fn keep_missing(&self, table: &Arc<Table>, keys: Keys) -> Result<(), Trouble> {
        if !keys.values.is_empty() {
            let role = self.connection.role().await?;
            self.part.rows.absences.add(Absent { table: table.clone(), keys, role, members: None });
        }
        Ok(())
    }

    /// They are among these `rows`, or in the catalog.
    pub async fn claim_absences(&self, claims: Vec<Claim>, rows: &Reach) -> Result<(), Trouble> {
        self.wait(self.claimant().take(claims)).await?;
        // The janitor may have been left to finish its creator.
        if self.adapter.promises.has_unguarded() {
            self.catch_up_with(rows).await?;
        }
        Ok(())
    }

    /// Locks the rows that have these exact keys, and leaves only the keys that found none.
    pub async fn lock_rows(&self, naming: Naming<'_>, keys: &mut Keys) -> Result<(), Trouble> {
        let (strength, _wanting) = (self.strength(naming), self.part.rows.want(naming));
        self.lock_rows_as(naming, keys, &Self::clause(naming, strength), strength.mode()).await
    }

    pub fn clause(naming: Naming<'_>, strength: Strength) -> String {
        format!("{} {}", strength.clause(), if naming.shape.is_nowait { "NOWAIT" } else { "" })
    }

    /// How it locks the rows that it finds: as it asks, or [as a writer](crate::upgrades).
    pub fn strength(&self, naming: Naming<'_>) -> Strength {
        match naming.shape.strength {
            Strength::Share if self.part.upgrades.is_expected(&naming.table.root) => {
                Strength::NoKeyUpdate
            }
            asked => asked,
        }
    }

    async fn lock_rows_as(
        &self,
        naming: Naming<'_>,
        keys: &mut Keys,
        clause: &str,
        mode: Mode,
    ) -> Result<(), Trouble> {
        if keys.values.is_empty() {
            return Ok(());
        }
        let text = format!("{} {clause}", keys.query(naming.table, ""));
        let rows = self.connection.texts(&text).await?;
        let found = Keys {
            columns: keys.columns.clone(),
            values: rows.iter().map(|it| keys.found(it)).collect(),
        };
        keys.values.retain(|key| !found.values.contains(key));
        self.note_found(naming, &found, mode)
    }

    fn note_found(&self, naming: Naming, keys: &Keys, mode: Mode) -> Result<(), Trouble> {
        let rows = &self.part.rows;
        // A reader may find a row of its own making, which only the vote's check tells apart.
        let was_absent =
            |key: &Vec<Value>| rows.absences.contains(naming.table, &keys.columns, key);
        if matches!(naming.shape.verb, Verb::Update | Verb::Delete)
            && keys.values.iter().any(was_absent)
        {
            return Err(absences::conflict());
        }
        rows.hold(naming.table, keys, mode);
        Ok(())
    }

    async fn insert(&self, run: Run<'_>, naming: Naming<'_>) -> Result<Option<Done>, Trouble> {
        let Some(insert) = &naming.shape.insert else { return Ok(None) };
        let absences = &self.part.rows.absences;
        let is_final = match insert.on_conflict {
            OnConflict::Fail => true,
            OnConflict::DoNothing => false,
            OnConflict::DoUpdate => absences.is_empty(),
        };
        let done = self.send(run, is_final);
        let done = self.queue_for_row(naming, done, |_| true).await?;
        let is_whole = done.count == insert.rows.len() as u64;
        match insert.on_conflict {
            OnConflict::DoNothing if !is_whole => {
                return Ok(self.lock_conflicts(naming).await?.then_some(done));
            }
            _ if absences.is_empty() => {}
            OnConflict::DoUpdate => {
                return Ok(absences
                    .are_inserted(self.connection, naming.table)
                    .await?
                    .then_some(done));
            }
            _ => absences.note_inserted(naming.table, &naming.inserted()),
        }
        Ok(Some(done))
    }

    /// An insert that has done nothing has read the rows in its way. False unless each of its rows has a key that
    /// is now locked. The lock is exclusive, since an update is likely to follow.
    async fn lock_conflicts(&self, naming: Naming<'_>) -> Result<bool, Trouble> {
        let mut rows = naming.inserted();
        // The row that has a key may be the statement's own, while an index of another kind kept its twin out.
        let may_repeat = |columns: &Vec<usize>| {
            let keys = keys_of(columns, &rows).values;
            let exact =
                keys.iter().filter(|key| key.iter().all(|it| matches!(it, Value::Exact(_))));
            (1..rows.len()).contains(&exact.count())
        };
        if naming.shape.insert.as_ref().is_some_and(|it| it.target.is_none())
            && naming.arbiters().any(may_repeat)
        {
            return Ok(false);
        }
        for columns in naming.arbiters() {
            let mut keys = keys_of(columns, &rows);
            keys.values.retain(|key| key.iter().all(|it| matches!(it, Value::Exact(_))));
            let asked = keys.values.clone();
            self.lock_rows(naming, &mut keys).await?;
            let found = BTreeSet::from_iter(asked.difference(&keys.values));
            rows.retain(|row| {
                !found.contains(&Vec::from_iter(columns.iter().map(|&it| row[it].clone())))
            });
        }
        Ok(rows.is_empty())
    }
}
