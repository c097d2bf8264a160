//! Locks the rows that a [join](crate::joins) reads, table by table, and then runs it.
//!
//! It begins with a table whose conditions name keys or a [set](crate::sets). Once those rows are locked their columns
//! cannot change, so they name the rows of the next table.

use crate::{
    connection::Trouble,
    joins::{Join, Link},
    keyed::Keyed,
    keys::Keys,
    lock,
    locking::Locking,
    lookups::Fixed,
    query::{Done, Query},
    reach::Reach,
    reasons::reason,
    shape::Strength,
    strangers::Count,
    values::{Arguments, Value},
};

/// One table of a join.
struct Member<'a> {
    keyed: Keyed<'a>,
    fixed: Fixed,
    is_locked: bool,
}

/// How a member's rows can be locked.
enum Way {
    Keys(Keys),
    Set(Keys),
}

impl Member<'_> {
    fn way(&self) -> Option<Way> {
        let table = &self.keyed.table;
        let set = || self.fixed.indexed_values(table).filter(|_| table.can_lock_sets).map(Way::Set);
        self.fixed.unique_keys(table).map(Way::Keys).or_else(set).filter(|_| !self.is_locked)
    }
}

impl Locking<'_> {
    /// Nothing if it must lock its tables after all. Whatever else it has locked by then stays so.
    pub async fn run_join(&self, query: Query<'_>, join: &Join) -> Result<Option<Done>, Trouble> {
        if join.members.iter().all(|it| it.conditions.is_empty()) {
            return Ok(None);
        }
        if !join.members[0].calls.is_empty() {
            self.approach_catalog(query).await?;
        }
        let locking = Self { is_nowait: join.members[0].is_nowait, ..*self };
        let Some(members) = locking.open_members(query, join).await? else { return Ok(None) };
        self.command("SAVEPOINT amalgam").await?;
        match locking.lock_and_run(query, join, members).await {
            Ok(Some(done)) => return self.command("RELEASE amalgam").await.map(|()| Some(done)),
            Ok(None) => {}
            // The other way knows what such an error may have told.
            Err(trouble @ Trouble::Sql(_)) if reason(&trouble) == amalgam::Reason::Vetoed => {}
            Err(trouble) => return Err(trouble),
        }
        self.undo_and_lock(query, &Default::default()).await.map(|()| None)
    }

    /// Describes each table, and keeps it as it is.
    async fn open_members<'s>(
        &self,
        query: Query<'_>,
        join: &'s Join,
    ) -> Result<Option<Vec<Keyed<'s>>>, Trouble> {
        let mut members = Vec::new();
        for (place, shape) in join.members.iter().enumerate() {
            // The text under which the connection remembers this table.
            let text = &format!("{place}\0{}", query.text);
            match self.open_keyed(Query { text, ..query }, shape).await? {
                Some(keyed) if keyed.may_spare_table() => members.push(keyed),
                _ => return Ok(None),
            }
            self.command("RELEASE amalgam").await?;
        }
        let tables = members.iter().map(|it| &it.table);
        if tables.clone().any(|it| !it.can_lock) {
            return Ok(None);
        }
        self.adapter
            .restores
            .check_used(self.adapter, tables.clone().map(|it| (&it.label, &it.id)))
            .await?;
        self.guard_code(query, &members).await?;
        Ok(Some(members))
    }

    /// Runs in a savepoint. Each table's locks are kept as soon as they are whole.
    async fn lock_and_run(
        &self,
        query: Query<'_>,
        join: &Join,
        tables: Vec<Keyed<'_>>,
    ) -> Result<Option<Done>, Trouble> {
        let statement = query.parse_afresh(self.connection).await?;
        let arguments = Arguments { values: query.parameters, types: Some(statement.params()) };
        let mut members = Vec::from_iter(tables.into_iter().map(|keyed| Member {
            fixed: Fixed::by(&keyed.shape.conditions, &keyed.table, arguments),
            keyed,
            is_locked: false,
        }));
        let (mut read, mut latest, mut counts) = (Reach::default(), Vec::new(), Vec::new());
        for _ in 0..members.len() {
            // Few rows first: by a unique key, and then by what the last tables have named.
            let ways =
                members.iter().enumerate().filter_map(|(place, it)| Some((place, it.way()?)));
            let best = ways
                .min_by_key(|(place, way)| (matches!(way, Way::Set(_)), !latest.contains(place)));
            let Some((place, way)) = best else { return Ok(None) };
            let (Way::Keys(keys) | Way::Set(keys)) = &way;
            let (keys, table) = (keys.clone(), members[place].keyed.table.clone());
            read.add(table.root.id, matches!(way, Way::Keys(_)).then(|| keys.clone()));
            if !self.lock_member(&members[place].keyed, way, arguments, &mut counts).await? {
                return Ok(None);
            }
            members[place].is_locked = true;
            for Link { from, to } in join.links.iter().filter(|it| it.from.0 == place) {
                let Member { keyed, fixed, is_locked: false } = &mut members[to.0] else {
                    continue;
                };
                let Some((ours, theirs)) = table.place_of(&from.1).zip(keyed.table.place_of(&to.1))
                else {
                    continue;
                };
                let class = table.columns[ours].class;
                if class.is_none() || class != keyed.table.columns[theirs].class {
                    continue;
                }
                let mut values = Vec::new();
                if !keys.values.is_empty() {
                    let (column, condition) = (table.marked(ours), keys.condition(&table));
                    let text = format!("SELECT {column} FROM {} WHERE {condition}", table.name);
                    values = self.connection.texts(&text).await?.concat();
                }
                fixed.narrow(theirs, values.iter().map(|it| Value::marked(it)).collect());
                latest.push(to.0);
            }
        }
        let mut done =
            self.run_on_locked_rows((query, &statement), &join.members[0], &counts).await?;
        done.touched.read = read;
        Ok(Some(Done {
            may_have_written: false,
            may_hide_code: join.members[0].draws_numbers(),
            may_have_deferred: false,
            ..done
        }))
    }

    /// False if its rows are too many. Adds what would show a stranger among them.
    async fn lock_member(
        &self,
        keyed: &Keyed<'_>,
        way: Way,
        arguments: Arguments<'_>,
        counts: &mut Vec<Count>,
    ) -> Result<bool, Trouble> {
        let (naming, table) = (keyed.naming(arguments), &keyed.table);
        let keep = || self.command("RELEASE amalgam; SAVEPOINT amalgam");
        match way {
            Way::Set(keys) => {
                let Some(set) = self.lock_set(naming, keys).await? else { return Ok(false) };
                keep().await?;
                counts.extend(set.count(table));
                self.keep_set(table, set).await?;
            }
            Way::Keys(mut keys) => {
                if self.strength(naming) == Strength::Share {
                    self.let_writers_of_keys_pass(table, &keys).await?;
                }
                lock(&self.part.rows.reach).add(table.id, Some(keys.clone()));
                self.lock_rows(naming, &mut keys).await?;
                let has_room = self.claim_missing(naming, &mut keys).await?;
                keep().await?;
                if !has_room {
                    return Ok(false);
                }
                counts.extend(Count::of_missing(table, &keys));
                self.keep_missing(table, keys).await?;
            }
        }
        Ok(true)
    }
}
