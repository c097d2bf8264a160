//! Notices tables that have been replaced, as by a dump that is loaded into the database.
//!
//! `history` reads a table of ours, which such a load replaces under open connections, or fills before the user's
//! tables, or leaves alone. So the service also logs that table's file, and the id of each table that its commits
//! have written. A table that is loaded anew has its old name and another id.

use std::{
    collections::HashMap,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use amalgam::{TxnId, server::Log};

use crate::{
    adapter::Adapter,
    connection::{Connection, Trouble, promptly},
    loads, lock,
    record::first,
    relation::label,
};

/// Followed by the id and the file of the table of commits, and the origin of its database.
const FILE: &str = "file ";
/// Followed by a table's id, a transaction that wrote it, and its name. The id 0 frees the name.
const TABLE: &str = "table ";
/// Release 0.3.0 also wrote these, which are of no use now.
const FORMER: [&str; 2] = ["keyed ", "filled "];

/// A dump makes a table's keys after its rows.
const LOOK: &str = "
    SELECT oid, pg_relation_filenode(oid),
           NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisunique) AS lacks_key
    FROM pg_class t WHERE oid = to_regclass('public.amalgam_commits')";
/// For each of these tables whose id and name no longer go together: what each of the two leads to now.
const SURVEY: &str = "
    SELECT * FROM (
        SELECT name, id,
               (SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = id) AS new_name,
               (SELECT t.oid FROM pg_class t JOIN pg_namespace n ON n.oid = relnamespace
                WHERE nspname = parts[1]::name AND relname = parts[2]::name) AS new_id
        FROM unnest($1::text[], $2::oid[]) AS known (name, id), parse_ident(name) AS parts) AS tables
    WHERE new_id IS DISTINCT FROM id";

/// Where the table of commits is kept.
#[derive(Clone, Copy, PartialEq)]
pub struct File {
    pub table: u32,
    pub node: u32,
}

/// Tables by [label], each with its id.
pub type Ids = HashMap<String, u32>;

pub struct Restores {
    log: Log,
    known: Mutex<Known>,
    /// This run has found that no load is under way.
    has_accepted: AtomicBool,
}

/// What the log says.
#[derive(Default)]
pub struct Known {
    /// As of the last time that the database had all commits, with its origin.
    file: Option<(File, String)>,
    /// By name: its id, and the commit that first wrote it. After commits have been given up, that is a mark of the term 0,
    /// until the next commit writes the table.
    tables: HashMap<String, (u32, TxnId)>,
    /// What each transaction that has voted changes there, if it commits.
    undecided: HashMap<TxnId, Ids>,
}

#[derive(PartialEq)]
struct Difference {
    name: String,
    id: u32,
    new_name: Option<String>,
    new_id: Option<u32>,
}

impl Known {
    /// Nothing if the record is of another kind.
    pub fn read(&mut self, record: &str, in_doubt: &[TxnId]) -> Option<()> {
        if FORMER.iter().any(|it| record.starts_with(it)) {
            return Some(());
        }
        let mut words = record.splitn(4, ' ').skip(1);
        let (id, second, rest) = (words.next()?.parse().ok()?, words.next()?, words.next()?);
        if record.starts_with(FILE) {
            self.file = Some((File { table: id, node: second.parse().ok()? }, rest.to_owned()));
            return Some(());
        }
        let txn = second.parse().ok().filter(|_| record.starts_with(TABLE))?;
        match in_doubt.contains(&txn) {
            true => _ = self.undecided.entry(txn).or_default().insert(label(rest), id),
            false => self.put(&label(rest), id, txn),
        }
        Some(())
    }

    fn put(&mut self, name: &str, id: u32, txn: TxnId) {
        match id {
            0 => self.tables.remove(name),
            _ => self.tables.insert(name.to_owned(), (id, txn)),
        };
    }

    /// Nothing if a commit has changed that name since it was looked up.
    fn writer(&self, table: &Difference) -> Option<TxnId> {
        self.tables.get(&table.name).filter(|it| it.0 == table.id).map(|it| it.1)
    }
}

impl Restores {
    pub fn new(log: Log, known: Known) -> Self {
        Self { log, known: known.into(), has_accepted: false.into() }
    }

    /// Fails if the table of commits is being loaded, or has been since this connection was made.
    pub async fn look(&self, connection: &Connection) -> Result<(), Trouble> {
        let rows = promptly(connection.query(LOOK, &[])).await?;
        let node = match rows.first() {
            Some(row) if connection.file.table == row.get::<u32>(0)? => row.get(1)?,
            _ => None,
        };
        connection.check_file(node)?;
        if first(&rows)?.get("lacks_key")? { Err(loads::refuse(connection)) } else { Ok(()) }
    }

    /// For a database whose table of commits is in order. If that is a new one, so are all other tables.
    pub async fn accept(&self, adapter: &Adapter, connection: &Connection) -> Result<(), Trouble> {
        let (former, file) =
            (lock(&self.known).file.clone(), (connection.file, connection.origin.clone()));
        // The operator, or release 0.3.0, may have made the table.
        let may_predate_words = !self.has_accepted.load(Relaxed)
            && match &former {
                Some((logged, _)) => *logged == file.0,
                None => !loads::is_inherited(connection).await?,
            };
        loads::check(connection, may_predate_words).await?;
        self.has_accepted.store(true, Relaxed);
        if former.as_ref() != Some(&file) {
            if former.is_none_or(|it| (it.0.table, &it.1) != (file.0.table, &file.1)) {
                self.adopt(&self.survey(connection).await?);
            }
            let known = &mut *lock(&self.known);
            self.write_file(known.file.insert(file));
        }
        self.check(adapter, connection).await
    }

    /// Fails if one of these tables, which a transaction has used, has taken the place of one with commits.
    pub async fn check_used(
        &self,
        adapter: &Adapter,
        mut tables: impl Iterator<Item = (&String, &u32)>,
    ) -> Result<(), Trouble> {
        if tables.any(|(name, &id)| lock(&self.known).tables.get(name).is_some_and(|it| it.0 != id))
        {
            // Another session does not see what the transaction itself has replaced.
            Box::pin(adapter.control.ask(|it| async move { self.check(adapter, &it).await }))
                .await?;
        }
        Ok(())
    }

    async fn check(&self, adapter: &Adapter, connection: &Connection) -> Result<(), Trouble> {
        let (tables, unfinished) = (self.tables(), adapter.promises.open_transactions(|_| true));
        for table in survey(connection, tables).await? {
            let known = &mut *lock(&self.known);
            let Some(txn) = known.writer(&table).filter(|it| !unfinished.contains(it)) else {
                continue;
            };
            match &table {
                Difference { new_name: Some(new), new_id: None, .. }
                    if !known.tables.contains_key(new) =>
                {
                    self.put(known, new, table.id, txn);
                }
                Difference { name, new_id: Some(_), .. } => {
                    connection.end_tenure();
                    let lost = match txn.term {
                        0 => format!(
                            "commits from before the mark {txn}, at which others were given up"
                        ),
                        _ => format!("the commit of {txn}, and later ones"),
                    };
                    return Err(Trouble::Unfit(format!(
                        "{name} has been dropped or renamed, and made anew, by a session that bypasses the adapter, \
                         as pg_restore does. It may lack {lost}. Bring \
                         back the whole database, or accept the table as it is with \
                         Database::restored_without, or --restored-without"
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Accepts the tables that have been replaced, if one goes by the commit that is `named`, or that `is_lost` anyway.
    pub async fn write_off(
        &self,
        connection: &Connection,
        named: TxnId,
        is_lost: bool,
    ) -> Result<(), Trouble> {
        let tables = self.survey(connection).await?;
        if is_lost || tables.iter().any(|it| lock(&self.known).writer(it) == Some(named)) {
            // No table may go by that word any longer, or it would excuse the next loss too.
            let mark = TxnId { term: 0, sequence: self.log.next(), ..named };
            let known = &mut *lock(&self.known);
            let is_replaced = |name: &String| tables.iter().any(|it| it.name == *name);
            let others =
                known.tables.iter().filter(|(name, it)| it.1 == named && !is_replaced(name));
            for (name, id) in Vec::from_iter(others.map(|(name, it)| (name.clone(), it.0))) {
                self.put(known, &name, id, mark);
            }
            for table in &tables {
                if known.writer(table).is_some() {
                    tracing::error!(
                        table.name,
                        "giving up the commits that a replaced table may lack"
                    );
                    self.put(known, &table.name, table.new_id.unwrap_or(0), mark);
                }
            }
        }
        Ok(())
    }

    /// The names that the transaction on this connection has freed, or given to other tables.
    pub async fn changed_by(
        &self,
        adapter: &Adapter,
        connection: &Connection,
    ) -> Result<Ids, Trouble> {
        let mut own = self.survey(connection).await?;
        if !own.is_empty() {
            let others = adapter.control.ask(|outside| async move {
                let others = self.survey(&outside).await?;
                self.check(adapter, &outside).await.map(|()| others)
            });
            let others = others.await?;
            own.retain(|it| !others.contains(it));
        }
        Ok(own.into_iter().map(|it| (it.name, it.new_id.unwrap_or(0))).collect())
    }

    /// Logs what is new among the tables of a transaction whose promise has just been made.
    pub fn note_vote(&self, txn: TxnId, mut tables: Ids) {
        let known = &mut *lock(&self.known);
        tables.retain(|name, id| {
            known.tables.get(name).is_none_or(|it| it.0 != *id || it.1.term == 0)
        });
        if !tables.is_empty() {
            tables.iter().for_each(|(name, &id)| self.write_table(Some(txn), name, (id, txn)));
            known.undecided.entry(txn).or_default().extend(tables);
        }
    }

    /// Must come before PostgreSQL hears of the outcome.
    pub fn note_end(&self, txn: TxnId, committed: bool) {
        let known = &mut *lock(&self.known);
        for (name, id) in known.undecided.remove(&txn).unwrap_or_default() {
            if committed {
                known.put(&name, id, txn);
            } else if let Some(&table) = known.tables.get(&name) {
                self.write_table(None, &name, table);
            }
        }
    }

    /// Logs it all again, for a checkpoint. But no copy may follow the record of a change that may yet commit.
    pub fn copy(&self) {
        let Known { file, tables, undecided } = &*lock(&self.known);
        file.iter().for_each(|it| self.write_file(it));
        for (name, &table) in tables {
            if !undecided.values().any(|it| it.contains_key(name)) {
                self.write_table(None, name, table);
            }
        }
    }

    fn adopt(&self, tables: &[Difference]) {
        let known = &mut *lock(&self.known);
        for table in tables {
            if let Some(txn) = known.writer(table) {
                self.put(known, &table.name, table.new_id.unwrap_or(0), txn);
            }
        }
    }

    fn tables(&self) -> (Vec<String>, Vec<u32>) {
        lock(&self.known).tables.iter().map(|(name, it)| (name.clone(), it.0)).unzip()
    }

    async fn survey(&self, connection: &Connection) -> Result<Vec<Difference>, Trouble> {
        survey(connection, self.tables()).await
    }

    fn put(&self, known: &mut Known, name: &str, id: u32, txn: TxnId) {
        known.put(name, id, txn);
        self.write_table(None, name, (id, txn));
    }

    fn write_table(&self, voter: Option<TxnId>, name: &str, (id, txn): (u32, TxnId)) {
        self.log.write(voter, format!("{TABLE}{id} {txn} {name}")).expect("a name is short");
    }

    fn write_file(&self, (File { table, node }, origin): &(File, String)) {
        self.log.write(None, format!("{FILE}{table} {node} {origin}")).expect("an origin is short");
    }
}

async fn survey(
    connection: &Connection,
    (names, ids): (Vec<String>, Vec<u32>),
) -> Result<Vec<Difference>, Trouble> {
    let rows = promptly(connection.query(SURVEY, &[&names, &ids])).await?.into_iter();
    rows.map(|it| {
        let new_name = it.get::<Option<&str>>(2)?.map(label);
        Ok(Difference { name: it.get(0)?, id: it.get(1)?, new_name, new_id: it.get(3)? })
    })
    .collect()
}
