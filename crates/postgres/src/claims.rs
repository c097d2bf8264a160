//! Locks on keys that no row has. PostgreSQL has none, so the adapter keeps them.
//!
//! A statement whose key finds no row claims that key's *absence*. One that inserts a row, or changes a key, claims
//! that *creation*. The two conflict if the new row may have that key. Where the adapter does not know a value, as
//! with a serial column or a trigger, the creation stands for every value. Creations do not conflict with each
//! other, since PostgreSQL's unique index sees to those. The reader of a [set](crate::sets) claims the absence of any
//! further row with its values, in the same way.
//!
//! Claims last until their transaction has been finished in PostgreSQL. They do not outlive the service, so
//! statements wait for all that an earlier run has prepared.

use std::collections::HashMap;

use amalgam::{Caller, TxnId, locks::Blockers, server::Waits};
use tokio::sync::watch;

use crate::{
    keys::KEYS_MAX,
    relation::{PATHS, Relation},
    values::Value,
};

#[derive(Clone, Debug, PartialEq)]
pub struct Claim {
    table: Relation,
    kind: Kind,
    /// By column. Nothing for a value that is not known.
    values: Vec<(String, Option<String>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// One that is exclusive is likely to be followed by an insert, so two such would deadlock.
    Absence {
        is_exclusive: bool,
    },
    Insert,
    /// It makes only keys that have one of its columns.
    Change,
}

impl Claim {
    pub fn absence<'a>(
        table: &Relation,
        key: impl Iterator<Item = (&'a str, &'a Value)>,
        is_exclusive: bool,
    ) -> Self {
        Self::new(table, Kind::Absence { is_exclusive }, key)
    }

    pub fn insert<'a>(table: &Relation, row: impl Iterator<Item = (&'a str, &'a Value)>) -> Self {
        Self::new(table, Kind::Insert, row.filter(|it| *it.1 != Value::Unknown))
    }

    pub fn change<'a>(
        table: &Relation,
        assigned: impl Iterator<Item = (&'a str, &'a Value)>,
    ) -> Self {
        Self::new(table, Kind::Change, assigned)
    }

    /// The creation of any key.
    pub fn any(table: &Relation) -> Self {
        Self { table: table.clone(), kind: Kind::Insert, values: Vec::new() }
    }

    fn new<'a>(
        table: &Relation,
        kind: Kind,
        values: impl Iterator<Item = (&'a str, &'a Value)>,
    ) -> Self {
        let values = values.map(|(column, value)| {
            let value = match value {
                // A `varchar` drops trailing spaces that do not fit.
                Value::Exact(text) => Some(text.trim_end_matches(' ').to_owned()),
                Value::Null => Some("\0".to_owned()),
                Value::Opaque(_) | Value::Unknown => None,
            };
            (column.to_owned(), value)
        });
        Self { table: table.clone(), kind, values: values.collect() }
    }

    fn is_absence(&self) -> bool {
        matches!(self.kind, Kind::Absence { .. })
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.table == other.table
            && match (self.kind, other.kind) {
                (Kind::Absence { is_exclusive: one }, Kind::Absence { is_exclusive: another }) => {
                    (one || another) && self.values == other.values
                }
                (Kind::Absence { .. }, _) => other.may_create(self),
                (_, Kind::Absence { .. }) => self.may_create(other),
                _ => false,
            }
    }

    fn may_create(&self, absence: &Self) -> bool {
        let own = |column: &String| self.values.iter().find(|it| it.0 == *column).map(|it| &it.1);
        let may_match = |(column, value): &(String, Option<String>)| {
            own(column).is_none_or(|own| own.is_none() || own == value)
        };
        absence.values.iter().all(may_match)
            && (self.kind == Kind::Insert || absence.values.iter().any(|it| own(&it.0).is_some()))
    }
}

#[derive(Default)]
pub struct Claims(watch::Sender<State>);

/// All by the serials of parts.
#[derive(Default)]
struct State {
    held: HashMap<u64, Holder>,
    /// In order of arrival. A part runs one statement at a time.
    queue: Vec<(u64, Holder)>,
}

struct Holder {
    txn: TxnId,
    absences: Vec<Claim>,
    creations: Vec<Claim>,
}

impl Holder {
    fn new(txn: TxnId, claims: Vec<Claim>) -> Self {
        let (absences, creations) = claims.into_iter().partition(Claim::is_absence);
        Self { txn, absences, creations }
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let any = |ours: &[Claim], theirs: &[Claim]| {
            ours.iter().any(|it| theirs.iter().any(|their| it.conflicts_with(their)))
        };
        any(&self.absences, &other.absences)
            || any(&self.absences, &other.creations)
            || any(&other.absences, &self.creations)
    }
}

impl State {
    /// The holders in its way, and those ahead of it in the queue, unless they wait for it anyway.
    fn blockers(&self, serial: u64, wanted: &Holder) -> Vec<TxnId> {
        let own = self.held.get(&serial);
        let ahead = self.queue.iter().take_while(|it| it.0 != serial).map(|it| &it.1);
        let ahead = ahead.filter(|it| own.is_none_or(|own| !own.conflicts_with(it)));
        let others = self.held.iter().filter(|it| *it.0 != serial).map(|it| it.1).chain(ahead);
        others.filter(|it| it.conflicts_with(wanted)).map(|it| it.txn).collect()
    }

    fn grant(&mut self, serial: u64, Holder { txn, absences, creations }: Holder) {
        let held = self.held.entry(serial).or_insert_with(|| Holder::new(txn, Vec::new()));
        held.absences.extend(absences);
        held.creations.extend(creations);
    }

    /// Leaves out what the part has, and puts one claim for a whole table in the place of too many creations.
    fn needed(&self, serial: u64, txn: TxnId, mut claims: Vec<Claim>) -> Holder {
        let held = self.held.get(&serial);
        let created = held.map_or(&[][..], |it| &it.creations);
        if let Some(first) = claims.first().filter(|it| !it.is_absence())
            && created.len() + claims.len() > KEYS_MAX
            && claims.iter().all(|it| it.table == first.table)
        {
            claims = vec![Claim::any(&first.table)];
        }
        claims.retain(|claim| match claim.is_absence() {
            true => held.is_none_or(|it| !it.absences.contains(claim)),
            false => {
                !created.iter().rev().any(|it| it.values.is_empty() && it.table == claim.table)
            }
        });
        Holder::new(txn, claims)
    }
}

/// Takes a part out of the queue when its wait is over, for whatever reason.
struct Queued<'a>(&'a Claims, u64);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| state.queue.retain(|it| it.0 != self.1));
    }
}

/// One part's way to the claims.
#[derive(Clone, Copy)]
pub struct Claimant<'a> {
    pub claims: &'a Claims,
    pub waits: &'a Waits,
    pub txn: &'a Caller,
    pub serial: u64,
}

impl Claims {
    pub fn release(&self, serial: u64) {
        self.0.send_if_modified(|state| {
            state.held.remove(&serial).is_some() && !state.queue.is_empty()
        });
    }

    /// Each transaction that waits, with those in its way.
    pub fn waits(&self) -> Vec<(TxnId, Vec<TxnId>)> {
        let state = self.0.borrow();
        state.queue.iter().map(|(serial, it)| (it.txn, state.blockers(*serial, it))).collect()
    }

    /// Whether anybody has claimed the absence of a row, or waits to.
    pub fn has_absences(&self) -> bool {
        let state = self.0.borrow();
        state
            .held
            .values()
            .chain(state.queue.iter().map(|it| &it.1))
            .any(|it| it.absences.iter().any(|it| it.table != PATHS))
    }
}

impl Claimant<'_> {
    /// How many more absences it may claim.
    pub fn room(self) -> usize {
        let state = self.claims.0.borrow();
        KEYS_MAX.saturating_sub(state.held.get(&self.serial).map_or(0, |it| it.absences.len()))
    }

    /// Those that it has already need none.
    pub fn has_room_for(self, absences: &[Claim]) -> bool {
        let is_new = |claim: &&Claim| {
            let state = self.claims.0.borrow();
            state.held.get(&self.serial).is_none_or(|it| !it.absences.contains(claim))
        };
        let room = self.room();
        absences.len() <= room || absences.iter().filter(is_new).count() <= room
    }

    pub fn has_all(self, absences: &[Claim]) -> bool {
        let state = self.claims.0.borrow();
        let held = state.held.get(&self.serial).map_or(&[][..], |it| &it.absences);
        absences.iter().all(|it| held.contains(it))
    }

    pub fn has_absence_in(self, table: &Relation) -> bool {
        let state = self.claims.0.borrow();
        state
            .held
            .get(&self.serial)
            .is_some_and(|it| it.absences.iter().any(|it| it.table == *table))
    }

    pub async fn take(self, claims: Vec<Claim>) {
        self.wait(claims, true).await;
    }

    /// Waits until these could be taken. A writer does that before it writes, so that it does not then wait with
    /// a row that the reader may want to insert. It takes them only afterwards, or a reader that has locked the
    /// whole table would wait for a writer that waits for it.
    pub async fn wait_for(self, claims: Vec<Claim>) {
        self.wait(claims, false).await;
    }

    async fn wait(self, claims: Vec<Claim>, keeps: bool) {
        let (Self { serial, txn, .. }, state) = (self, &self.claims.0);
        let Some(first) = claims.first() else { return };
        let what = || format!("a key of {} that no row has", first.table);
        let (mut changes, mut blockers) = (state.subscribe(), Vec::new());
        state.send_if_modified(|state| {
            let wanted = state.needed(serial, txn.id(), claims.clone());
            blockers = state.blockers(serial, &wanted);
            match blockers.is_empty() {
                true if keeps => state.grant(serial, wanted),
                true => {}
                false => state.queue.push((serial, wanted)),
            }
            false
        });
        if blockers.is_empty() {
            return;
        }
        let _queued = Queued(self.claims, serial);
        let waiting = self.waits.begin(txn, what(), Blockers::All(blockers.clone()));
        while !blockers.is_empty() {
            _ = changes.changed().await;
            state.send_if_modified(|state| {
                let at = state.queue.iter().position(|it| it.0 == serial).expect("it is queued");
                blockers = state.blockers(serial, &state.queue[at].1);
                if blockers.is_empty() && keeps {
                    let (_, wanted) = state.queue.remove(at);
                    state.grant(serial, wanted);
                }
                false
            });
            waiting.update(Blockers::All(blockers.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(id: u32) -> Relation {
        Relation::new(id, "t".into())
    }

    fn claim(kind: Kind, values: &[(&str, &str)]) -> Claim {
        let value =
            |text: &str| if text == "?" { Value::Unknown } else { Value::Exact(text.into()) };
        let values = Vec::from_iter(values.iter().map(|&(column, text)| (column, value(text))));
        Claim::new(&table(1), kind, values.iter().map(|(column, value)| (*column, value)))
    }

    #[test]
    fn an_absence_conflicts_with_whatever_may_make_its_key() {
        let (shared, exclusive) =
            (Kind::Absence { is_exclusive: false }, Kind::Absence { is_exclusive: true });
        let key = [("a", "1"), ("b", "x")];
        for (other, conflicts) in [
            (claim(Kind::Insert, &[("a", "1"), ("b", "x  "), ("c", "9")]), true),
            (claim(Kind::Insert, &[("a", "1"), ("b", "y")]), false),
            (claim(Kind::Insert, &[("a", "2")]), false),
            (claim(Kind::Insert, &[("c", "9")]), true),
            (claim(Kind::Change, &[("c", "9")]), false),
            (claim(Kind::Change, &[("a", "1")]), true),
            (claim(Kind::Change, &[("a", "?")]), true),
            (claim(Kind::Change, &[("a", "?"), ("b", "y")]), false),
            (claim(shared, &key), false),
            (claim(exclusive, &key), true),
            (claim(exclusive, &[("c", "9")]), false),
            (Claim::any(&Relation::new(1, "\"t\"".into())), true),
            (Claim::any(&table(2)), false),
        ] {
            let absence = claim(shared, &key);
            assert_eq!(
                [absence.conflicts_with(&other), other.conflicts_with(&absence)],
                [conflicts; 2],
                "{other:?}"
            );
        }
    }
}
