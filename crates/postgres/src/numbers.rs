//! Keeps `lastval` and `currval` from giving a number that is not the caller's.
//!
//! They belong to the session. So they do not go back when a trial is undone, and all calls of a transaction share
//! them. Nothing can set them right without moving the sequence, so a statement that would be misled is vetoed.

use std::collections::{HashMap, HashSet};

use amalgam::Reason;

use crate::{connection::Trouble, lock, locking::Locking, query::Query};

const LAST: &str = "last";
/// Which of the two this text calls, or a function that it names and that draws no number first. Parsed code has numbers for them.
const USES: &str = r"
    SELECT bool_or(text ~* 'lastval|:funcid 2559 '), bool_or(text ~* 'currval|:funcid 1575 ')
    FROM (SELECT $1::text UNION ALL SELECT concat(prosrc, prosqlbody) FROM pg_proc
          WHERE oid >= 16384 AND concat(prosrc, prosqlbody) ~* 'lastval|currval|:funcid (2559|1575) '
            AND regexp_replace(regexp_replace(prosrc, '(lastval|currval).*', '', 'i'),
                               '--[^\n]*|/\*([^*]|\*+[^*/])*\*+/', ' ', 'g') !~* '\m(insert\s+into|nextval)\M.*;'
            AND strpos((SELECT lower($1)), lower(proname)) > 0) AS code (text)";
/// Either fails if it has no value yet.
const READ: &str = "
    DO $$DECLARE id oid; known text = ''; BEGIN
        BEGIN known = 'last=' || lastval(); EXCEPTION WHEN OTHERS THEN NULL; END;
        FOR id IN SELECT DISTINCT relation FROM pg_locks JOIN pg_sequence ON seqrelid = relation
                  WHERE pid = pg_backend_pid()
        LOOP BEGIN known = concat(known, ' ', id, '=', currval(id)); EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP;
        PERFORM set_config('amalgam.numbers', known, true);
    END$$; SHOW amalgam.numbers";

/// What `currval` gives for each sequence, and `lastval` under [`LAST`].
pub type Values = HashMap<String, String>;

#[derive(Default)]
pub struct Numbers {
    /// Those that a trial has left.
    spoiled: Values,
    /// The calls that may have drawn a number, and the last of them.
    writers: HashSet<u64>,
    last_writer: u64,
    /// Another call may have drawn one since the call in hand did.
    is_overtaken: bool,
}

impl Numbers {
    pub fn begin_statement(&mut self, call: u64) {
        self.is_overtaken = self.last_writer != call && self.writers.contains(&call);
    }

    pub fn note_writer(&mut self, call: u64) {
        self.writers.insert(call);
        self.last_writer = call;
    }
}

impl Locking<'_> {
    /// The values that this statement may use. Fails if one is wrong.
    pub async fn numbers_for(&self, query: Query<'_>) -> Result<Values, Trouble> {
        if lock(&self.part.numbers).writers.is_empty() {
            return Ok(Values::new());
        }
        let uses = &self.connection.query(USES, &[&query.text]).await?[0];
        let (uses_last, uses_current): (bool, bool) = (uses.get(0), uses.get(1));
        if !uses_last && !uses_current {
            return Ok(Values::new());
        }
        let mut values = self.numbers().await?;
        values.retain(|name, _| if name == LAST { uses_last } else { uses_current });
        let Numbers { spoiled, is_overtaken, .. } = &*lock(&self.part.numbers);
        if values.iter().any(|(name, value)| *is_overtaken || spoiled.get(name) == Some(value)) {
            let why = "lastval or currval could give a number that was drawn by another call, or by a \
                       statement that had to be undone and run again. Use RETURNING";
            return Err(Trouble::Refused(Reason::Vetoed, why.into()));
        }
        Ok(values)
    }

    /// A trial has been undone, which began with these values.
    pub async fn note_undone(&self, before: &Values) -> Result<(), Trouble> {
        if !before.is_empty() {
            let mut after = self.numbers().await?;
            after.retain(|name, value| before.get(name).is_some_and(|it| it != value));
            lock(&self.part.numbers).spoiled.extend(after);
        }
        Ok(())
    }

    pub async fn numbers(&self) -> Result<Values, Trouble> {
        let known = self.connection.texts(READ).await?.concat().concat();
        let pairs = known.split(' ').filter_map(|it| it.split_once('='));
        Ok(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    }
}
