//! Finds the updates that a transaction's parallel tasks or handlers would lose, by reading a row in one call and
//! overwriting it in another. `calls` does that within one call.
//!
//! Each call comes with the numbers of the handlers and tasks that have led to it. While one of those runs, a call that
//! lacks its number is parallel to it. Many such tasks rightly scan a table and then write rows of their own. So two
//! writes clash only if they name the same row by its key, and the same column.

use std::collections::{BTreeSet, VecDeque};

use amalgam::{Caller, Reason, store::RACE};

use crate::{
    connection::Trouble,
    lexer::{Kind, Lexeme, lex},
    query::{Done, Query},
    reach::Reach,
};

/// A part's older statements are forgotten.
const EVENTS_MAX: usize = 4096;

/// Nothing stands for all.
type Columns = Option<BTreeSet<String>>;

#[derive(Default)]
pub struct Races(VecDeque<Event>);

struct Event {
    call: Caller,
    /// What it has returned.
    read: Reach,
    written: Reach,
    columns: Columns,
}

/// A write whose values may come from an earlier call.
struct Overwrite<'a> {
    call: &'a Caller,
    rows: &'a Reach,
    columns: Columns,
    /// Its own call has not read the row.
    is_blind: bool,
}

impl Races {
    /// `own` has the number of this call, and of those here from within which it was made.
    pub fn note(
        &mut self,
        (call, own): (&Caller, &[u64]),
        query: Query<'_>,
        done: &Done,
        returns_rows: bool,
    ) -> Result<(), Trouble> {
        let (mut read, mut written) = (Reach::default(), Reach::default());
        if done.count > 0 {
            [&done.touched.changed, &done.touched.inserted].iter().for_each(|it| written.merge(it));
        }
        if returns_rows {
            [&done.touched.read, &written].iter().for_each(|it| read.merge(it));
        }
        let (columns, overwritten) =
            if written.is_empty() { Default::default() } else { columns_of(query) };
        if !written.is_empty() {
            let events = self.0.iter().rev();
            let (own, others): (Vec<_>, Vec<_>) = events
                .filter(|it| it.read.overlaps(&written) || it.written.shares_key(&written))
                .partition(|it| it.call.call_number().is_some_and(|it| own.contains(&it)));
            let is_blind = !own.iter().any(|it| it.read.overlaps(&written));
            Overwrite { call, rows: &written, columns: overwritten, is_blind }.check(&others)?;
        }
        if !read.is_empty() || !written.is_empty() && !self.0.is_empty() {
            self.0.drain(..self.0.len().saturating_sub(EVENTS_MAX));
            self.0.push_back(Event { call: call.clone(), read, written, columns });
        }
        Ok(())
    }
}

impl Overwrite<'_> {
    /// `events` are those of other calls at its rows, from the latest back.
    fn check(&self, events: &[&Event]) -> Result<(), Trouble> {
        if !self.call.origins().any(|it| self.is_outdated_for(it, events)) {
            return Ok(());
        }
        let why = format!(
            "{RACE} between another's read and its write of that row: make such calls one after the other"
        );
        Err(Trouble::Refused(Reason::Vetoed, why))
    }

    fn clashes_with(&self, event: &Event) -> bool {
        event.written.shares_key(self.rows)
            && match (&self.columns, &event.columns) {
                (Some(ours), Some(theirs)) => !ours.is_disjoint(theirs),
                (ours, _) => ours.as_ref().is_none_or(|it| !it.is_empty()),
            }
    }

    /// Whether another has written the row since this handler or task last read it. Once it has made use of that read,
    /// it may go on with calls that each read and write by themselves.
    fn is_outdated_for(&self, origin: u64, events: &[&Event]) -> bool {
        let (mut is_overtaken, mut is_used) = (false, false);
        for event in events {
            if !event.call.origins().any(|it| it == origin) {
                is_overtaken |= self.clashes_with(event);
                continue;
            }
            is_used |= event.written.shares_key(self.rows);
            if event.read.overlaps(self.rows) {
                return is_overtaken && (self.is_blind || !is_used);
            }
        }
        false
    }
}

/// The columns that a write sets, and those of them whose new values it does not work out from the old.
fn columns_of(query: Query<'_>) -> (Columns, Columns) {
    if query.begins_with(&["delete"]) {
        return (None, None);
    }
    let (mut depth, mut all, mut overwritten) = (0, BTreeSet::new(), BTreeSet::new());
    let mut nest = |it: Lexeme| {
        depth += i32::from(it.is("(") || it.is("[")) - i32::from(it.is(")") || it.is("]"));
        depth == 0
    };
    let clause = lex(query.text).map(|it| (it, nest(it)));
    let clause = clause.skip_while(|&(it, is_outer)| !(is_outer && it.is("set"))).skip(1);
    let is_end = |it: Lexeme| it.is("where") || it.is("returning");
    let clause = Vec::from_iter(clause.take_while(|&(it, is_outer)| !(is_outer && is_end(it))));
    for assignment in clause.split(|&(it, is_outer)| is_outer && it.is(",")) {
        let Some(at) = assignment.iter().position(|it| it.0.is("=")) else { continue };
        let is_name = |it: &Lexeme| matches!(it.kind, Kind::Word | Kind::QuotedName);
        let value = Vec::from_iter(assignment[at..].iter().map(|it| it.0));
        for column in assignment[..at].iter().map(|it| it.0).filter(is_name) {
            all.insert(column.name().into_owned());
            if may_come_from_client(&value) && !rests_on(column, &value) {
                overwritten.insert(column.name().into_owned());
            }
        }
    }
    (query.begins_with(&["update"]).then_some(all), Some(overwritten))
}

/// PostgreSQL works out some values by itself, such as the time.
fn may_come_from_client(value: &[Lexeme]) -> bool {
    let is_constant = |it: &Lexeme| {
        it.kind == Kind::String
            || it.source.as_bytes()[0].is_ascii_digit()
            || ["true", "false", "null"].iter().any(|word| it.is(word))
    };
    let is_time = |it: &Lexeme| {
        ["now", "current_timestamp", "clock_timestamp"].iter().any(|word| it.is(word))
    };
    value.iter().any(|it| it.kind == Kind::Parameter || it.is("excluded"))
        || value.iter().any(is_constant) && !value.iter().any(is_time)
}

/// Whether a value, from its `=` on, uses the column's old one. Merely to fall back on that does not count.
fn rests_on(column: Lexeme, value: &[Lexeme]) -> bool {
    let has_coalesce = value.get(1).is_some_and(|it| it.is("coalesce"));
    (1..value.len()).filter(|&at| value[at].name() == column.name()).any(|at| {
        let start = if value[at - 1].is(".") && at > 2 { at - 2 } else { at };
        let (before, after) = (value[start - 1], value.get(at + 1));
        let is_fallback = match after {
            Some(it) if it.is("end") => before.is("else"),
            Some(it) if it.is(")") => has_coalesce && before.is(",") && at + 2 == value.len(),
            _ => false,
        };
        value[start].name() != "excluded" && !is_fallback
    })
}

#[test]
fn only_a_value_that_ignores_the_old_one_overwrites_it() {
    for (text, all, overwritten) in [
        ("UPDATE t SET n = n + 1, \"M\" = f(1, 2) WHERE m = 1", "M n", "M"),
        ("UPDATE t SET (a, b) = (1, t.b), c = ARRAY[1, 2] RETURNING a, c", "a b c", "a c"),
        ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = excluded.n", "*", "n"),
        ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n", "*", ""),
        ("INSERT INTO t VALUES (1)", "*", ""),
        ("UPDATE t SET a = now(), b = DEFAULT, c = timezone('utc', now()), d = $1", "a b c d", "d"),
        ("UPDATE t SET a = coalesce($1, a), b = coalesce(b, 0) + 1", "a b", "a"),
        ("UPDATE t SET a = CASE WHEN b THEN 1 ELSE t.a END, b = f(1, b)", "a b", "a"),
        ("DELETE FROM t", "*", "*"),
    ] {
        let list = |it: Columns| it.map_or("*".into(), |it| Vec::from_iter(it).join(" "));
        let columns = columns_of(Query { text, parameters: &[], relayed: None });
        assert_eq!([columns.0, columns.1].map(list), [all, overwritten], "{text}");
    }
}
