//! Remembers what the catalog has said of a statement's table, for as long as that cannot have changed.
//!
//! PostgreSQL parses a prepared statement again whenever a table that it names changes in any way, or the search path
//! does. It works out `'now'::timestamptz` as it parses. So a statement with both gives a *stamp*, which is new after
//! every such change, and costs almost nothing. Changes to functions, casts, domains and labels do not count for that, so
//! the stamp adds up the versions of those that matter.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use bytes::Buf;

use crate::{
    catalog::{Table, names},
    connection::{Connection, Trouble},
    kept, lock,
    paths::schemas_in,
    raw::Step,
    shape::Shape,
    values::literal,
};

const ALL_CODE: &str = "
    SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_constraint WHERE contypid >= 16384
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typtype = 'd' UNION ALL SELECT xmin FROM pg_enum";

/// One connection's memory, by the text of a handler's statement.
#[derive(Default)]
pub struct Tables(Mutex<HashMap<String, Known>>);

#[derive(Clone)]
pub struct Known {
    pub table: Arc<Table>,
    question: Arc<str>,
    /// Nothing until the table has been read after a stamp.
    stamp: Option<Stamp>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    parsed: i64,
    code: Option<i64>,
    /// Its name leads to the same table, in a transaction that may lock rows.
    is_usable: bool,
    /// `now` is when the transaction began, so a second change within that would not show. Such a stamp is good
    /// only while the transaction keeps its lock on the table, and runs keyed statements alone. This counts the
    /// times that it has not.
    epoch: Option<u64>,
}

impl Known {
    pub fn new(shape: &Shape, table: Arc<Table>) -> Self {
        let versions = if table.rests_on_code || shape.has_other_types {
            Some(ALL_CODE.to_owned())
        } else {
            let calls = names(shape.calls.iter());
            (!shape.calls.is_empty())
                .then(|| format!("SELECT xmin FROM pg_proc WHERE proname = ANY({calls})"))
        };
        let code = versions.map_or("NULL::bigint".into(), |it| {
            format!("(SELECT sum(xmin::text::bigint)::bigint FROM ({it}) AS code)")
        });
        let name = literal(&shape.table);
        let question = format!(
            "SELECT 'now'::timestamptz, now(), {code}, coalesce({name}::regclass = {id} AND to_regclass({name}) = {id}
                AND current_setting('transaction_isolation') = 'read committed'
                AND current_setting('transaction_read_only') = 'off' AND {strings}, false),
                nullif(current_setting('search_path'), '\"$user\", public')",
            strings = shape.is_read_alike(),
            id = format_args!("{}::oid", table.id)
        );
        Self { table, question: question.into(), stamp: None }
    }

    /// Runs `opening` first, in the same request. Also gives the schemas of the search path, unless only `public` can be
    /// hidden there. Whoever hides a table of that locks it, which spares most statements a claim.
    pub async fn read_stamp(
        &self,
        connection: &Connection,
        opening: &[&str],
        epoch: u64,
    ) -> Result<(Stamp, Vec<String>), Trouble> {
        let texts = opening.iter().copied().chain([&*self.question]);
        let steps = Vec::from_iter(texts.map(|it| Step::Kept(it, &[])));
        let answer = connection.raw.batch(&steps).await?;
        let Some([Some(mut parsed), Some(began), code, Some(is_usable), path]) =
            answer.first_row().and_then(|it| <[_; 5]>::try_from(it).ok())
        else {
            return Err(Trouble::Away("it gave no stamp"));
        };
        let epoch = (parsed == began).then_some(epoch);
        let mut schemas = path.map_or(Vec::new(), |it| schemas_in(&String::from_utf8_lossy(it)));
        if schemas.iter().skip(1).all(|it| it == "public") {
            schemas.clear();
        }
        let stamp = Stamp {
            parsed: parsed.get_i64(),
            code: code.map(|mut it| it.get_i64()),
            is_usable: is_usable == [1],
            epoch,
        };
        Ok((stamp, schemas))
    }
}

impl Tables {
    pub fn get(&self, text: &str) -> Option<Known> {
        lock(&self.0).get(text).cloned()
    }

    pub fn forget(&self, text: &str) {
        lock(&self.0).remove(text);
    }

    /// Whether `known` is still true, given a stamp that has just been read. Asks the catalog if that is new.
    pub async fn confirm(
        &self,
        (text, shape): (&str, &Shape),
        known: &Known,
        stamp: Stamp,
        connection: &Connection,
    ) -> Result<bool, Trouble> {
        if known.stamp == Some(stamp) && stamp.is_usable {
            return Ok(true);
        }
        [text]
            .into_iter()
            .chain(shape.sharing_text.as_deref())
            .for_each(|it| connection.forget_statement(it));
        connection.checked_script("").await?;
        let is_true = Table::of(shape, connection).await?.as_ref() == Some(&*known.table);
        let mut all = lock(&self.0);
        if kept::are_too_many(all.keys()) {
            all.clear();
        }
        match is_true && kept::is_worth_keeping(text) {
            true => all.insert(text.to_owned(), Known { stamp: Some(stamp), ..known.clone() }),
            false => all.remove(text),
        };
        Ok(is_true)
    }
}
