//! Finds all who share the row that a statement waits for. PostgreSQL waits for them one after the other, and
//! names only the one in hand.
//!
//! The row itself lists them, by the ids of their transactions or savepoints. A waiter's locks say which row it
//! wants, unless it shares that row too. Then only an error names the row. And if the waiter has written the row,
//! only it can see the list. So after a while such a statement is cancelled. Its part reads the list, and waits
//! for that row in a statement of its own, before it runs the first one again. That asks for no stronger a lock than
//! the first is known to want, or it would wait for others who are not in its way.

use std::{collections::HashMap, pin::pin};

use amalgam::Reason;
use tokio_postgres::{Row, error::SqlState};

use crate::{
    adapter::Adapter,
    connection::Trouble,
    lock,
    locking::{Locking, Trial},
    part::Part,
    reasons::reason,
};

const LOCKS: &str = "
    SELECT pid, locktype, granted, mode, relation, transactionid::text::bigint AS id,
           coalesce(clock_timestamp() - waitstart > '250ms', false) AS is_long,
           format('(%s,%s)', page, tuple) AS address
    FROM pg_locks WHERE pid = ANY($1)
      AND (locktype IN ('transactionid', 'tuple') OR mode IN ('RowShareLock', 'RowExclusiveLock'))";
const RELEASE: &str = "SELECT transactionid FROM pg_locks
                       WHERE pid = pg_backend_pid() AND locktype = 'transactionid'; RELEASE amalgam";
/// A policy would run its code in the adapter's role.
const READABLE: &str = "SELECT $1::oid::regclass::text
                        WHERE has_table_privilege($1, 'SELECT') AND NOT row_security_active($1)";
const LOCKABLE: &str = "
    SELECT oid, oid::regclass::text FROM pg_class
    WHERE relname = $1 AND relkind = 'r' AND oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
      AND has_table_privilege(oid, 'SELECT') AND has_table_privilege(oid, 'UPDATE')";
/// Those that translations put around a name.
const QUOTES: [char; 6] = ['"', '«', '»', '“', '”', '„'];

/// A row, and the lock that is wanted on it.
#[derive(Clone)]
pub struct Target {
    row: Address,
    strength: u8,
    /// As the waiter itself saw it, before it began to wait.
    list: List,
}

/// A table's id, and a place there such as `(0,1)`.
type Address = (u32, String);

/// A line for each who has locked a row: its id, its mode, and the row's `xmax`. The first two are blank in a
/// row without a list. Empty if the row cannot be seen.
type List = Vec<Vec<String>>;

fn list_query(name: &str, (table, place): &Address) -> String {
    format!(
        "SELECT m.xid, m.mode, r.xmax FROM ONLY {name} r JOIN pg_class t ON t.oid = {table}
         LEFT JOIN pg_get_multixact_members(
             CASE WHEN mxid_age(r.xmax) BETWEEN 1 AND mxid_age(t.relminmxid) THEN r.xmax END) m ON true
         WHERE r.ctid = '{place}'"
    )
}

/// Of a row's lock, by its name among the row's members or in `pg_locks`. Two conflict if they add up to 3.
fn strength(mode: &str) -> u8 {
    match mode {
        "sh" | "RowShareLock" => 1,
        "fornokeyupd" | "nokeyupd" | "ExclusiveLock" => 2,
        "forupd" | "upd" | "AccessExclusiveLock" => 3,
        _ => 0,
    }
}

/// The table and the place in `while updating tuple (0,1) in relation "cells"`, or in a translation of that.
fn row_in(line: &str) -> Option<(&str, String)> {
    let mut pieces = line.split(QUOTES);
    let (before, name, after) = (pieces.next()?, pieces.next()?, pieces.next()?);
    let words =
        [before, after].into_iter().flat_map(|it| it.split(|it: char| !it.is_ascii_digit()));
    let [page, place] = Vec::from_iter(words.filter(|it| !it.is_empty()))[..] else { return None };
    Some((name.trim(), format!("({page},{place})")))
}

/// What the parts have locked, as far as that bears on rows.
pub struct Survey<'a> {
    adapter: &'a Adapter,
    /// By pid.
    parts: HashMap<i32, &'a Part>,
    locks: Vec<Row>,
    /// Of the rows that have been looked at.
    lists: HashMap<Address, List>,
}

impl<'a> Survey<'a> {
    pub async fn take(
        adapter: &'a Adapter,
        parts: HashMap<i32, &'a Part>,
    ) -> Result<Self, Trouble> {
        let pids = Vec::from_iter(parts.keys().copied());
        let locks = adapter.control.query(LOCKS, &[&pids]).await?;
        Ok(Self { adapter, parts, locks, lists: HashMap::new() })
    }

    /// The pids of those who keep a waiter from its row, besides those that PostgreSQL has `named`.
    pub async fn hidden_from(&mut self, waiter: i32, named: &[i32]) -> Vec<i32> {
        let is_other = |pid: &i32| *pid != waiter && !named.contains(pid);
        let Some(Target { row, strength: wanted, list }) = self.target_of(waiter) else {
            if self.tables_of(waiter).any(|table| self.may_share(table, is_other)) {
                self.ask(waiter);
            }
            return Vec::new();
        };
        if !self.may_share(row.0, is_other) {
            return Vec::new();
        }
        if !self.lists.contains_key(&row) {
            self.lists.insert(row.clone(), self.read_list(&row).await.unwrap_or_default());
        }
        let list = Some(&self.lists[&row]).filter(|it| !it.is_empty()).unwrap_or(&list);
        if list.is_empty() {
            self.ask(waiter);
        }
        // Nothing says whether `xmax` numbers a list or a transaction. A list that is another row's shows by a
        // number that is a part's id, or by lacking the holder for whom the first in this row's queue waits.
        let member = |line: &Vec<String>| {
            let is_list = self.owner_of(line[2].parse().ok()?).is_none();
            is_list.then_some((line[0].parse::<i64>().ok()?, strength(&line[1])))
        };
        let members = Vec::from_iter(list.iter().filter_map(member));
        let queue =
            self.parts.keys().filter(|&&it| self.target_of(it).is_some_and(|it| it.row == row));
        let mut awaited = queue.filter_map(|&pid| self.awaited_by(pid)).map(|it| it.get("id"));
        if !awaited.any(|awaited| members.iter().any(|&(id, _)| self.are_one(id, awaited))) {
            return Vec::new();
        }
        let conflicting = members.iter().filter(|(_, held)| held + wanted >= 3);
        conflicting.filter_map(|&(id, _)| self.owner_of(id)).filter(is_other).collect()
    }

    /// Whether one of these may be among several who have locked a row there. At most one of several has written it.
    fn may_share(&self, table: u32, is_among: impl Fn(&i32) -> bool) -> bool {
        let is_there = |it: &&Row| it.get::<_, Option<u32>>("relation") == Some(table);
        let mut locks = self.locks.iter().filter(is_there);
        locks.clone().any(|it| is_among(&it.get("pid")))
            && locks.any(|it| it.get::<_, &str>("mode") == "RowShareLock")
    }

    /// Has a waiter's part find out about its row, if it has waited long.
    fn ask(&self, waiter: i32) {
        if let Some(awaited) = self.awaited_by(waiter).filter(|it| it.get("is_long")) {
            self.parts[&waiter].rows.asked_about.send_replace(awaited.get("id"));
        }
    }

    fn locks_of(&self, pid: i32, kind: &str) -> impl Iterator<Item = &Row> {
        let is_its = move |it: &&Row| {
            pid == it.get::<_, i32>("pid") && kind == it.get::<_, &str>("locktype")
        };
        self.locks.iter().filter(is_its)
    }

    fn tables_of(&self, pid: i32) -> impl Iterator<Item = u32> {
        self.locks_of(pid, "relation").map(|it| it.get("relation"))
    }

    /// Its wait for a transaction.
    fn awaited_by(&self, pid: i32) -> Option<&Row> {
        self.locks_of(pid, "transactionid").find(|it| !it.get::<_, bool>("granted"))
    }

    fn target_of(&self, pid: i32) -> Option<Target> {
        lock(&self.parts[&pid].rows.target).clone().or_else(|| {
            let lock = self.locks_of(pid, "tuple").next()?;
            let row = (lock.get("relation"), lock.get("address"));
            Some(Target { row, strength: strength(lock.get("mode")), list: List::new() })
        })
    }

    /// A savepoint's id shows among the locks only until it is released.
    fn owner_of(&self, id: i64) -> Option<i32> {
        let is_it = |it: &Row| it.get("granted") && it.get::<_, i64>("id") == id;
        let has_it = |&(&pid, part): &(&i32, &&Part)| {
            lock(&part.rows.ids).contains(&id) || self.locks_of(pid, "transactionid").any(is_it)
        };
        self.parts.iter().find(has_it).map(|(&pid, _)| pid)
    }

    fn are_one(&self, id: i64, other: i64) -> bool {
        id == other || self.owner_of(id).is_some_and(|it| Some(it) == self.owner_of(other))
    }

    /// The detector's looks must not wait for a table.
    async fn read_list(&self, row: &Address) -> Result<List, Trouble> {
        let control = &self.adapter.control;
        let [table] = &control.query(READABLE, &[&row.0]).await?[..] else {
            return Ok(List::new());
        };
        control
            .texts(&format!("SET LOCAL lock_timeout = 1; {}", list_query(table.get(0), row)))
            .await
    }
}

impl Locking<'_> {
    /// Runs a trial in its savepoint, unless the row that it waits for is asked about. Then it is undone, that row is
    /// waited for, and nothing is returned. `asked` has the holders for whom that has been done.
    pub async fn unless_asked(
        &self,
        asked: &mut Vec<i64>,
        trial: impl Future<Output = Result<Trial, Trouble>>,
    ) -> Result<Option<Trial>, Trouble> {
        let (mut questions, mut trial) = (self.part.rows.asked_about.subscribe(), pin!(trial));
        let question = async {
            loop {
                _ = questions.changed().await;
                let holder = *questions.borrow();
                if !asked.contains(&holder) {
                    return holder;
                }
            }
        };
        let holder = tokio::select! {
            biased;
            tried = &mut trial => return tried.map(Some),
            holder = question => holder,
        };
        // Nothing more is sent until both are over, so the signal can hit no later statement.
        let (cancelled, tried) =
            tokio::join!(self.adapter.control.cancel(self.connection.backend), trial);
        cancelled?;
        // Any other result is thrown away too, since a function may have caught the error.
        let context = match tried.and_then(|(done, _)| done) {
            Err(Trouble::Postgres(error)) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                error.as_db_error().and_then(|it| it.where_()).unwrap_or_default().to_owned()
            }
            Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
            _ => String::new(),
        };
        self.command("ROLLBACK TO amalgam").await?;
        match self.wait_for_row(context.lines().next().unwrap_or_default(), holder).await {
            Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
            _ => asked.push(holder),
        }
        self.command("ROLLBACK TO amalgam; RELEASE amalgam").await?;
        Ok(None)
    }

    /// Waits for the row that an error names, if there may be others besides `holder` to wait for.
    async fn wait_for_row(&self, line: &str, holder: i64) -> Result<(), Trouble> {
        let Some((name, address)) = row_in(line) else { return Ok(()) };
        let [table] = &self.connection.query(LOCKABLE, &[&name]).await?[..] else {
            return Ok(());
        };
        let (name, row) = (table.get(1), (table.get(0), address));
        let list = self.connection.texts(&list_query(name, &row)).await?;
        // The statement's lock conflicts with the holder's strongest, and mostly nothing more is known of it.
        let (mode, strength) = match self.held_by(holder, &list) {
            Some(_) if line.starts_with("while deleting") => ("UPDATE", 3),
            Some(0) => ("UPDATE", 3),
            Some(1) => ("NO KEY UPDATE", 2),
            _ => return Ok(()),
        };
        let take = format!("SELECT FROM ONLY {name} WHERE ctid = '{}' FOR {mode}", row.1);
        *lock(&self.part.rows.target) = Some(Target { row, strength, list });
        let taken = self.command(&take).await;
        *lock(&self.part.rows.target) = None;
        taken
    }

    /// The strongest lock in a list that may be this holder's. Nothing if none is sure to be.
    fn held_by(&self, holder: i64, list: &List) -> Option<u8> {
        let parts = Vec::from_iter(lock(&self.adapter.parts).values().cloned());
        let owner = |id| parts.iter().position(|part| lock(&part.rows.ids).contains(&id));
        let is_its = |id| id == holder || owner(id).is_some_and(|it| Some(it) == owner(holder));
        let member = |line: &Vec<String>| {
            let is_list = !is_its(line[2].parse().ok()?);
            is_list.then_some((line[0].parse::<i64>().ok()?, strength(&line[1])))
        };
        let mut members = Vec::from_iter(list.iter().filter_map(member));
        members.retain(|&(id, _)| is_its(id) || owner(id).is_none());
        let strongest = members.iter().map(|&(_, held)| held).max();
        strongest.filter(|_| members.iter().any(|&(id, _)| is_its(id)))
    }

    /// Ends the savepoint, and notes its id, under which its rows stay locked.
    pub async fn release(&self) -> Result<(), Trouble> {
        let ids = self.connection.texts(RELEASE).await?;
        lock(&self.part.rows.ids).extend(ids.iter().filter_map(|it| it[0].parse::<i64>().ok()));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_is_found_in_every_form_that_a_translation_gives_it() {
        for line in [
            r#"while locking tuple (70,1) in relation "t(2,3)""#,
            "beim Sperren von Tupel (70,1) in Relation »t(2,3)«",
            "lors du verrouillage de la ligne (70,1) dans la relation «\u{a0}t(2,3)\u{a0}»",
            r#"リレーション"t(2,3)"のタプル(70,1)のロック中"#,
            r#"70,1 튜플을 "t(2,3)" 릴레이션에서 잠그는 중에 발생"#,
            r#"当锁定关系"t(2,3)"的元组(70, 1)时"#,
        ] {
            assert_eq!(row_in(line), Some(("t(2,3)", "(70,1)".into())), "{line}");
        }
        assert_eq!(row_in(r#"SQL function "f" statement 1"#), None);
    }
}
