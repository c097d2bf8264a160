//! Keeps calls of one transaction that overlap in time from losing each other's updates.
//!
//! They share its locks, so nothing makes one wait for another, and to take turns would deadlock a call that comes
//! back. So a call is vetoed if it changes a row that another has changed since it read that. It is also
//! vetoed if parallel calls have each outdated what the next has read, since no order of them would do that.

use std::collections::{BTreeSet, HashMap};

use amalgam::{Caller, Reason, flows::RACE};
use amalgam_sql::{lex, names_in};

use crate::{
    absences::IS_OWN,
    connection::Trouble,
    keys::Keys,
    lock,
    locking::Locking,
    overlaps::{Footprint, may_set},
    query::{Done, Query},
    races::Races,
    reach::Reach,
    values::Arguments,
};

/// The rows that one statement may have touched.
#[derive(Default)]
pub struct Touched {
    pub read: Reach,
    /// Updated or deleted.
    pub changed: Reach,
    pub inserted: Reach,
    /// The table in which it may have given rows other keys than those that it names them by.
    pub rekeyed: Reach,
    /// How many rows it has updated or deleted, by table, if they were counted.
    pub changes: HashMap<u32, i64>,
    /// All that it has changed or inserted, which is never narrowed.
    pub written: Reach,
}

/// A part's calls that have run a statement. A new row is *unnamed* if it has no exact key, as when PostgreSQL draws it.
#[derive(Default)]
pub struct Calls {
    by_number: HashMap<u64, Call>,
    /// The tables that have such rows.
    unnamed: Reach,
    /// Rows that the part has written, and that are none of those.
    named: Reach,
    races: Races,
}

struct Call {
    caller: Caller,
    reads: HashMap<Columns, Read>,
    footprint: Footprint,
    /// The parallel calls that have since run a statement which conflicts with one of its own.
    followers: BTreeSet<u64>,
}

/// The names in a statement's result. Nothing if that may have any column.
type Columns = Option<BTreeSet<String>>;

#[derive(Default)]
struct Read {
    rows: Reach,
    /// Those that it has inserted, or found by their keys, which no insert can outdate.
    own: Reach,
    /// The tables of its unnamed rows.
    unnamed: Reach,
    /// What other calls have written there since.
    overtaken: Vec<Write>,
}

struct Write {
    call: u64,
    /// Neither that call nor the reader was made from within the other.
    is_parallel: bool,
    rows: Reach,
    kind: Kind,
    /// What the reader has since read by key.
    read_again: Reach,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    /// It has made unnamed rows.
    Unnamed,
    /// Its keys may be those of the reader's unnamed rows. That counts only once the reader names them too.
    OfUnnamed,
}

impl Touched {
    /// In this table, it was only the rows with these keys, unless it has changed more rows than that.
    pub fn narrow(&mut self, table: u32, keys: &Keys) {
        if self.changes.get(&table).is_none_or(|&it| it <= keys.values.len() as i64) {
            for reach in [&mut self.read, &mut self.changed, &mut self.inserted] {
                reach.narrow(table, keys);
            }
        }
    }
}

/// The part of its text that lists its result, if it returns rows. That is empty if there is no one such part.
fn result_list<'a>(query: Query<'a>) -> Option<&'a str> {
    let is_write = query.begins_with(&["insert", "update", "delete", "merge"]);
    let mut rest = lex(query.text).skip_while(|it| is_write && !it.is("returning"));
    let (first, mut depth) = (rest.next()?, 0);
    let end = rest.find(|it| {
        depth += i32::from(it.is("(")) - i32::from(it.is(")"));
        depth == 0 && it.is("from")
    });
    let is_plain = is_write || first.is("select") && !rest.any(|it| it.is("select"));
    let list = first.start + first.source.len()..end.map_or(query.text.len(), |it| it.start);
    Some(if is_plain { &query.text[list] } else { "" })
}

/// By its first words, `transact` knows to make the calls one by one in its next try.
fn race(why: &str) -> Trouble {
    Trouble::Refused(Reason::Vetoed, format!("{RACE} that another uses: {why}"))
}

fn has_all_columns(list: &str) -> bool {
    list.split(',').any(|it| it.trim_end().ends_with('*'))
}

/// A name before a dot or a bracket, or after `AS` or `::`, is no column.
fn columns_in(list: &str) -> Columns {
    let lexemes = Vec::from_iter(lex(",").chain(lex(list)).chain(lex(",")));
    let columns = lexemes
        .windows(3)
        .filter(|it| !(it[0].is("as") || it[0].is("::") || it[2].is(".") || it[2].is("(")));
    let names = BTreeSet::from_iter(columns.flat_map(|it| names_in(it[1].source)));
    (!names.is_empty() && !has_all_columns(list)).then_some(names)
}

impl Calls {
    /// A statement of this call is next.
    pub fn enter(&mut self, number: u64, caller: &Caller) -> Result<(), Trouble> {
        let running = self.by_number.iter().filter(|it| !it.1.caller.is_over()).map(|it| *it.0);
        let needed = self.all_after(running.collect());
        self.by_number.retain(|number, call| needed.contains(number) || !call.caller.is_over());
        let new = || Call {
            caller: caller.clone(),
            reads: HashMap::new(),
            footprint: Footprint::default(),
            followers: BTreeSet::new(),
        };
        if self.by_number.entry(number).or_insert_with(new).footprint.has_lost_settings {
            return Err(race(
                "another call of its transaction has changed a setting or the role between two statements of this one, \
                 and they share a connection. Make such calls one after the other",
            ));
        }
        Ok(())
    }

    /// The parallel calls that must come after these, since they have outdated a read or followed a write, and so on.
    fn all_after(&self, mut readers: Vec<u64>) -> BTreeSet<u64> {
        let mut found = BTreeSet::new();
        while let Some(reader) = readers.pop() {
            let reads = self.by_number.get(&reader).into_iter().flat_map(|it| it.reads.values());
            // Unlocked reads need not fit together.
            let reads = reads.filter(|it| !it.rows.is_anywhere);
            let writes = reads.flat_map(|it| &it.overtaken).filter(|it| it.kind != Kind::OfUnnamed);
            let writers = writes.filter(|it| it.is_parallel).map(|it| it.call);
            let followers = self.by_number.get(&reader).into_iter().flat_map(|it| &it.followers);
            readers.extend(writers.chain(followers.copied()).filter(|&it| found.insert(it)));
        }
        found
    }

    fn is_within(&self, inner: u64, outer: u64) -> bool {
        let parent = |call: &u64| self.by_number.get(call)?.caller.parent_call();
        std::iter::successors(Some(inner), parent).any(|it| it == outer)
    }

    /// Whether any other is under way.
    pub fn overlap(&self) -> bool {
        self.by_number.values().filter(|it| !it.caller.is_over()).count() > 1
    }

    /// Whether it matters which tables a statement of this flow writes.
    pub fn needs_tables_of(&mut self, call: &Caller) -> bool {
        self.may_conflict() || self.races.has_rival(call)
    }

    /// Whether a write may matter to another call, or undo what one has written that has ended since.
    pub fn may_conflict(&self) -> bool {
        self.overlap()
            || self
                .by_number
                .values()
                .flat_map(|it| it.reads.values())
                .any(|it| !it.overtaken.is_empty())
    }

    /// Whether the statement is sure to have changed no unnamed row.
    fn note_names(&mut self, query: Query<'_>, done: &Done, older: &Reach) -> bool {
        let Touched { changed, inserted, .. } = &done.touched;
        // A key that it has passed over may yet be, or already be, that of an unnamed row.
        let has_written_all = |rows: &Reach| rows.size() == Some(done.count);
        let is_named = changed.size().is_some()
            && !query.begins_with(&["insert"])
            && (!self.unnamed.overlaps(changed)
                || older.names_all_of(changed)
                || self.named.names_all_of(changed));
        match is_named && query.begins_with(&["update"]) && has_written_all(changed) {
            true => self.named.merge(changed),
            false => changed.ids().into_iter().for_each(|it| self.named.remove(it)),
        }
        if has_written_all(inserted) {
            self.named.merge(inserted);
        } else if inserted.size().is_none() {
            self.unnamed.merge(inserted);
        }
        is_named
    }

    /// A statement that returns rows has read all that it touched. See [`Locking::older_rows`] for `older`.
    pub fn note(
        &mut self,
        (number, call): (u64, &Caller),
        query: Query<'_>,
        done: &Done,
        older: &Reach,
    ) -> Result<(), Trouble> {
        let Touched { read, changed, inserted, .. } = &done.touched;
        self.races.note(call, query, done)?;
        let is_named = self.note_names(query, done, older);
        let is_parallel = |&it: &u64| !self.is_within(it, number) && !self.is_within(number, it);
        let parallel = BTreeSet::from_iter(self.by_number.keys().copied().filter(is_parallel));
        // The proxy gives each call its own settings.
        let (footprint, may_set) =
            (Footprint::of(query, done), query.relayed.is_none() && may_set(query, done));
        for (other, earlier) in self.by_number.iter_mut().filter(|it| *it.0 != number) {
            if parallel.contains(other) && earlier.footprint.conflicts_with(&footprint) {
                earlier.followers.insert(number);
            }
            if may_set {
                earlier.footprint.note_others_setting(query);
            }
        }
        let others = self.by_number.iter_mut().filter(|it| *it.0 != number);
        for (reader, earlier) in
            others.flat_map(|(reader, it)| it.reads.values_mut().map(move |it| (reader, it)))
        {
            let is_parallel = parallel.contains(reader);
            let write = |rows: &Reach, kind| Write {
                call: number,
                is_parallel,
                rows: rows.clone(),
                kind,
                read_again: Reach::default(),
            };
            if changed.overlaps(&earlier.rows)
                || changed.overlaps(&earlier.own)
                || changed.size().is_none() && changed.overlaps(&earlier.unnamed)
            {
                earlier.overtaken.push(write(changed, Kind::Plain));
            } else if !is_named && changed.overlaps(&earlier.unnamed) {
                earlier.overtaken.push(write(changed, Kind::OfUnnamed));
            }
            if inserted.overlaps(&earlier.rows) {
                let kind = if inserted.size().is_some() { Kind::Plain } else { Kind::Unnamed };
                earlier.overtaken.push(write(inserted, kind));
            }
        }
        let is_in_cycle = self.all_after(vec![number]).contains(&number);
        let Some(Call { reads, footprint: own, .. }) = self.by_number.get_mut(&number) else {
            return Ok(());
        };
        own.merge(footprint);
        let is_lost = |it: &Write| {
            it.rows.overlaps(changed)
                && !(it.kind == Kind::Unnamed && (is_named || it.read_again.names_all_of(changed)))
        };
        if let Some(lost) = reads.values().flat_map(|it| &it.overtaken).find(|it| is_lost(it)) {
            let why = "a call wrote a row that another call of its transaction may have changed since it was \
                       read. Make such calls one after the other. After a nested one, read those columns again by key";
            return Err(if lost.is_parallel {
                race(why)
            } else {
                Trouble::Refused(Reason::Vetoed, why.into())
            });
        }
        if is_in_cycle {
            return Err(race(
                "parallel calls of its transaction have each written what another had read or written. Make such calls \
                 one after the other",
            ));
        }
        let Some(list) = result_list(query) else {
            // It shows nothing, but what it has written may rest on other rows.
            let has_source =
                lex(query.text).skip(2).any(|it| it.is_any(&["from", "select", "table", "using"]));
            if has_source || done.code.as_ref().is_some_and(|it| it.has_immediate_functions) {
                reads.entry(None).or_default().rows.merge(read);
            }
            return Ok(());
        };
        let columns = columns_in(list);
        for (seen, earlier) in reads.iter_mut().filter(|it| !it.1.overtaken.is_empty()) {
            let is_as_wide = has_all_columns(list)
                || seen
                    .as_ref()
                    .zip(columns.as_ref())
                    .is_some_and(|(seen, now)| seen.is_subset(now));
            // A row that its condition passes over is not read again. And a caller that does not expect the
            // change may keep the first value, as an ORM does.
            if is_as_wide && read.size() == Some(done.count) {
                earlier.overtaken.retain(|it| it.is_parallel || !read.names_all_of(&it.rows));
                let nested = earlier.overtaken.iter_mut().filter(|it| !it.is_parallel);
                nested.for_each(|it| it.read_again.merge(read));
            }
        }
        let Read { rows, own, unnamed, .. } = reads.entry(columns).or_default();
        for seen in [read, changed] {
            if seen.size() == Some(done.count) && !list.contains('(') {
                own.merge(seen)
            } else {
                rows.merge(seen)
            }
        }
        if inserted.size().is_some() { own } else { unnamed }.merge(inserted);
        Ok(())
    }
}

impl Locking<'_> {
    /// The rows that this `UPDATE` or `DELETE` is about to name, without those that its transaction has written.
    /// It asks only if they could be taken for another call's unnamed rows.
    pub async fn older_rows(&self, query: Query<'_>) -> Result<Reach, Trouble> {
        let matters = {
            let calls = lock(&self.part.calls);
            !calls.unnamed.is_empty() && calls.may_conflict()
        };
        if !matters || !query.begins_with(&["update", "delete"]) {
            return Ok(Reach::default());
        }
        self.command("SAVEPOINT amalgam").await?;
        // The statement itself will meet any error again.
        let rows = Box::pin(self.find_older_rows(query)).await.unwrap_or_default();
        Box::pin(self.undo_and_lock(query, &Default::default())).await.map(|()| rows)
    }

    async fn find_older_rows(&self, query: Query<'_>) -> Result<Reach, Trouble> {
        let (parsed, mut rows) = (self.adapter.texts.parse(query.text), Reach::default());
        let Some(shape) = parsed.shape.as_ref().or(parsed.old_values.as_ref()) else {
            return Ok(rows);
        };
        let Some(keyed) = self.describe(shape).await? else { return Ok(rows) };
        let statement = query.parse(self.connection).await?;
        let arguments = Arguments { values: query.parameters, types: Some(statement.params()) };
        if let Some(mut keys) = keyed.naming(arguments).sought().filter(Keys::are_exact) {
            let text = keys.query(&keyed.table, &format!(", {IS_OWN}"));
            for row in self.connection.texts(&text).await? {
                if row.last().is_some_and(|it| it == "t") {
                    keys.values.remove(&keys.found(&row));
                }
            }
            rows.add(keyed.table.root.id, Some(keys));
        }
        Ok(rows)
    }
}
