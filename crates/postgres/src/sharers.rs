//! Finds all who share the row that a statement waits for. PostgreSQL waits for them one after the other, and
//! names only the one in hand.
//!
//! The row itself lists them, by the ids of their transactions or savepoints. A waiter's locks say which row it
//! wants, unless it shares that row too. Then only an error names the row. And if the waiter has written the row,
//! only it can see the list. So after a while such a statement is cancelled. Its part reads the list, and waits
//! for that row in a statement of its own, before it runs the first one again. That asks for no stronger a lock than
//! the first is known to want, or it would wait for others who are not in its way.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
};

use amalgam::Reason;
use futures::future::join_all;
use tokio_postgres::error::SqlState;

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
const RELEASE: &str = "
    SELECT transactionid, relation FROM pg_locks WHERE pid = pg_backend_pid()
       AND (locktype = 'transactionid' OR mode IN ('RowShareLock', 'RowExclusiveLock'));
    RELEASE amalgam";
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

/// What the parts have locked, as far as that bears on rows. A full pool may wait for one row, so nothing here
/// goes through all the locks for each waiter.
#[derive(Default)]
struct Survey {
    /// The pid that has each id. A savepoint's shows among the locks only until it is released.
    owners: HashMap<i64, i32>,
    /// By pid: the id that it waits for, and whether it has done so for long.
    awaited: HashMap<i32, (i64, bool)>,
    /// By pid.
    targets: HashMap<i32, Target>,
    /// For each row, the ids that its queue waits for.
    queues: HashMap<Address, HashSet<i64>>,
    /// By pid: the tables in which it has locked rows, and those in which it has written. One may be both.
    tables: HashMap<i32, Vec<u32>>,
    /// The same by table.
    users: HashMap<u32, Vec<i32>>,
    /// The tables in which a row may have several lockers. At most one of those has written it.
    shared: HashSet<u32>,
}

/// For each waiter, the pids of those who keep it from its row, besides those that PostgreSQL has named.
pub async fn find_hidden(
    adapter: &Adapter,
    parts: HashMap<i32, &Part>,
    waiters: Vec<(i32, Vec<i32>)>,
) -> Result<HashMap<i32, Vec<i32>>, Trouble> {
    let survey = Survey::take(adapter, &parts).await?;
    let rows = waiters.iter().filter_map(|(pid, _)| survey.targets.get(pid)).map(|it| &it.row);
    let rows = rows.filter(|row| survey.shared.contains(&row.0) && survey.queues.contains_key(row));
    // All of these share their round trips.
    let read = |row| async move { (row, read_list(adapter, row).await.unwrap_or_default()) };
    let reads = Vec::from_iter(HashSet::<_>::from_iter(rows).into_iter().map(read));
    let lists = HashMap::<_, _>::from_iter(join_all(reads).await);

    let mut hidden = HashMap::new();
    for (waiter, named) in &waiters {
        let is_other = |pid: &i32| pid != waiter && !named.contains(pid);
        let may_share =
            |table: &u32| survey.shared.contains(table) && survey.users[table].iter().any(is_other);
        let is_in_doubt = match survey.targets.get(waiter) {
            // Whoever has followed a row to a new version has no lock that names it either, and at a busy row that
            // is nearly everybody. A sharer has been at the table before, or its statement both locks and writes.
            None => {
                let tables = survey.tables.get(waiter).map_or(&[][..], Vec::as_slice);
                let is_twice = |table| tables.iter().filter(|&it| it == table).count() > 1;
                let rows = &parts[waiter].rows;
                tables.iter().any(|it| (is_twice(it) || rows.may_have_used(*it)) && may_share(it))
            }
            Some(target) if may_share(&target.row.0) => {
                let list = lists.get(&target.row).filter(|it| !it.is_empty());
                let list = list.unwrap_or(&target.list);
                let holders = survey.in_the_way(target, list).into_iter();
                hidden.insert(*waiter, Vec::from_iter(holders.filter(is_other)));
                list.is_empty()
            }
            Some(_) => false,
        };
        // Its own part must find out about its row, if it has waited long.
        if is_in_doubt && let Some(&(holder, true)) = survey.awaited.get(waiter) {
            parts[waiter].rows.asked_about.send_replace(holder);
        }
    }
    Ok(hidden)
}

impl Survey {
    async fn take(adapter: &Adapter, parts: &HashMap<i32, &Part>) -> Result<Self, Trouble> {
        let (mut survey, pids) = (Self::default(), Vec::from_iter(parts.keys().copied()));
        for lock in adapter.control.query(LOCKS, &[&pids]).await? {
            let (pid, mode) = (lock.get("pid"), lock.get("mode"));
            match lock.get("locktype") {
                "transactionid" if lock.get("granted") => {
                    survey.owners.insert(lock.get("id"), pid);
                }
                "transactionid" => {
                    survey.awaited.insert(pid, (lock.get("id"), lock.get("is_long")));
                }
                "tuple" => {
                    let row = (lock.get("relation"), lock.get("address"));
                    let target = Target { row, strength: strength(mode), list: List::new() };
                    survey.targets.insert(pid, target);
                }
                "relation" => {
                    let table = lock.get("relation");
                    survey.tables.entry(pid).or_default().push(table);
                    survey.users.entry(table).or_default().push(pid);
                    survey.shared.extend((mode == "RowShareLock").then_some(table));
                }
                _ => {}
            }
        }
        for (&pid, part) in parts {
            survey.owners.extend(lock(&part.rows.ids).iter().map(|&id| (id, pid)));
            survey.targets.extend(lock(&part.rows.target).clone().map(|it| (pid, it)));
        }
        for (pid, &(id, _)) in &survey.awaited {
            if let Some(target) = survey.targets.get(pid) {
                survey.queues.entry(target.row.clone()).or_default().insert(id);
            }
        }
        Ok(survey)
    }

    /// The pids in a row's list whose locks conflict with the one that is wanted.
    fn in_the_way(&self, target: &Target, list: &List) -> Vec<i32> {
        let owner = |id: i64| self.owners.get(&id).copied();
        // Nothing says whether `xmax` numbers a list or a transaction. A list that is another row's shows by a
        // number that is a part's id, or by lacking the holder for whom the first in this row's queue waits.
        let member = |line: &Vec<String>| {
            let is_list = owner(line[2].parse().ok()?).is_none();
            is_list.then_some((line[0].parse::<i64>().ok()?, strength(&line[1])))
        };
        let members = Vec::from_iter(list.iter().filter_map(member));
        let are_one =
            |id, other| id == other || owner(id).is_some_and(|it| Some(it) == owner(other));
        let mut awaited = self.queues.get(&target.row).into_iter().flatten();
        if !awaited.any(|&awaited| members.iter().any(|&(id, _)| are_one(id, awaited))) {
            return Vec::new();
        }
        let conflicting = members.iter().filter(|(_, held)| held + target.strength >= 3);
        conflicting.filter_map(|&(id, _)| owner(id)).collect()
    }
}

/// The detector's looks must not wait for a table.
async fn read_list(adapter: &Adapter, row: &Address) -> Result<List, Trouble> {
    let [table] = &adapter.control.query(READABLE, &[&row.0]).await?[..] else {
        return Ok(List::new());
    };
    let query = format!("SET LOCAL lock_timeout = 1; {}", list_query(table.get(0), row));
    adapter.control.texts(&query).await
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

    /// Ends the savepoint, and notes its id, under which its rows stay locked, and their tables.
    pub async fn release(&self) -> Result<(), Trouble> {
        let (locks, rows) = (self.connection.texts(RELEASE).await?, &self.part.rows);
        lock(&rows.ids).extend(locks.iter().filter_map(|it| it[0].parse::<i64>().ok()));
        *lock(&rows.tables_used) = Some(locks.iter().filter_map(|it| it[1].parse().ok()).collect());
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
