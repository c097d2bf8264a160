//! Keeps `lastval` and `currval` from giving a number that is not the caller's.
//!
//! They belong to the session. So they do not go back when a trial is undone, and all calls of a transaction share
//! them. Nothing can set them right without moving the sequence. So before a statement that could ask for a wrong one,
//! the session forgets them all. PostgreSQL then refuses any that has not been drawn anew.

use std::collections::{HashMap, HashSet};

use amalgam::Reason;
use amalgam_sql::lex;

use crate::{code::Code, connection::Trouble, lock, locking::Locking, query::Query};

/// No sequence has this name.
const LAST: &str = "";
/// In place of a value that the role may not ask for.
const HIDDEN: &str = "?";
/// Either function fails if it has no value yet.
const READ: &str = "
    DO $$DECLARE id oid; known text[] = '{}'; BEGIN
        FOR id IN SELECT 0 UNION SELECT relation FROM pg_locks JOIN pg_sequence ON seqrelid = relation
                  WHERE pid = pg_backend_pid()
        LOOP BEGIN
            known = known || ARRAY[id::text, CASE id WHEN 0 THEN lastval() ELSE currval(id) END::text];
        EXCEPTION WHEN insufficient_privilege THEN known = known || ARRAY[id::text, '?']; WHEN OTHERS THEN NULL;
        END; END LOOP;
        PERFORM set_config('amalgam.numbers', known::text, true);
    END$$;
    SELECT nullif(key, '0')::oid::regclass, value FROM json_each_text(json_object(current_setting('amalgam.numbers')::text[]))";

/// What `currval` gives, by the name of each sequence, and `lastval` under [`LAST`].
pub type Values = HashMap<String, String>;

#[derive(Default)]
pub struct Numbers {
    spoiled: HashMap<(String, String), Spoiler>,
    /// The calls that may have drawn a number, and the last of them.
    writers: HashSet<u64>,
    last_writer: u64,
    call: u64,
    has_forgotten: bool,
}

/// What has left a wrong value.
#[derive(Clone, PartialEq)]
enum Spoiler {
    Trial,
    /// The same, where there was no value before.
    FirstTrial,
    /// It is wrong only for these calls.
    OtherThan(HashSet<u64>),
}

impl Numbers {
    pub fn note_writer(&mut self, call: u64) {
        self.writers.insert(call);
        self.last_writer = call;
    }

    /// Says why PostgreSQL has no value, if that is the adapter's doing.
    pub fn explain(&self, trouble: Trouble) -> Trouble {
        let is_missing = |routine| matches!(routine, Some("lastval" | "currval_oid"));
        match trouble {
            Trouble::Sql(it)
                if self.has_forgotten && it.code() == "55000" && is_missing(it.routine()) =>
            {
                let why = "lastval or currval could give a number that was drawn by another call, or by a \
                           statement that had to be undone and run again. Use RETURNING";
                Trouble::Refused(Reason::Vetoed, why.into())
            }
            other => other,
        }
    }
}

impl Locking<'_> {
    /// A statement of this call is next. Another call may have drawn numbers since its last.
    pub async fn resume_numbers(&self, call: u64) -> Result<(), Trouble> {
        let is_overtaken = {
            let numbers = &mut *lock(&self.part.numbers);
            std::mem::replace(&mut numbers.call, call) != call
                && numbers.last_writer != call
                && numbers.writers.contains(&call)
        };
        if is_overtaken {
            let values = Box::pin(self.numbers()).await?;
            let spoiled = &mut lock(&self.part.numbers).spoiled;
            for value in values {
                match spoiled.entry(value).or_insert(Spoiler::OtherThan(HashSet::new())) {
                    Spoiler::OtherThan(calls) => _ = calls.insert(call),
                    trial => *trial = Spoiler::Trial,
                }
            }
        }
        Ok(())
    }

    /// The values with which this statement begins. None that it can ask for is wrong.
    pub async fn numbers_for(&self, query: Query<'_>) -> Result<Values, Trouble> {
        let values = self.numbers().await?;
        let mut wrong = Vec::new();
        for value in values.clone() {
            let Numbers { spoiled, call, .. } = &*lock(&self.part.numbers);
            match spoiled.get(&value) {
                Some(Spoiler::OtherThan(calls)) if !calls.contains(call) => {}
                spoiler => wrong.extend(spoiler.map(|it| (value.0, *it == Spoiler::FirstTrial))),
            }
        }
        if wrong.is_empty() {
            return Ok(values);
        }
        let code = Code::before(query, self.connection).await?;
        let text = format!("{}\n{}", code.sources.join("\n"), query.text).to_lowercase();
        if !wrong.iter().any(|(name, is_first)| may_ask_for(&text, name, *is_first)) {
            return Ok(values);
        }
        self.command("DISCARD SEQUENCES").await?;
        let numbers = &mut *lock(&self.part.numbers);
        (numbers.spoiled, numbers.has_forgotten) = (HashMap::new(), true);
        Ok(Values::new())
    }

    /// The same for a statement that will not be undone.
    pub async fn check_numbers(&self, query: Query<'_>) -> Result<(), Trouble> {
        if lock(&self.part.numbers).spoiled.is_empty() {
            return Ok(());
        }
        self.numbers_for(query).await.map(drop)
    }

    /// A trial has been undone, which began with these values.
    pub async fn note_undone(&self, before: &Values) -> Result<(), Trouble> {
        if before.is_empty() {
            return self.command("DISCARD SEQUENCES").await;
        }
        for (name, value) in self.numbers().await? {
            let spoiled = &mut lock(&self.part.numbers).spoiled;
            let spoiler = match before.get(&name) {
                Some(former) if *former == value && value != HIDDEN => continue,
                Some(former)
                    if spoiled.get(&(name.clone(), former.clone()))
                        != Some(&Spoiler::FirstTrial) =>
                {
                    Spoiler::Trial
                }
                _ => Spoiler::FirstTrial,
            };
            spoiled.insert((name, value), spoiler);
        }
        Ok(())
    }

    pub async fn numbers(&self) -> Result<Values, Trouble> {
        if lock(&self.part.numbers).writers.is_empty() {
            return Ok(Values::new());
        }
        let rows = self.connection.texts(READ).await?;
        Ok(rows
            .into_iter()
            .filter_map(|row| <[_; 2]>::try_from(row).ok())
            .map(Into::into)
            .collect())
    }
}

/// Whether this code, in lower case, may ask for that value. Where PostgreSQL would have had none, only code that
/// names the sequence, or catches the error, is taken to.
fn may_ask_for(code: &str, sequence: &str, had_none: bool) -> bool {
    if sequence == LAST {
        return code.contains("lastval");
    }
    let own_name = |name: &str| lex(name).last().map(|it| it.name().to_lowercase());
    code.split("currval").skip(1).any(|rest| {
        let named = match Vec::from_iter(lex(rest).take(5))[..] {
            [open, name, close, ..] if open.is("(") && close.is(")") => name.string(),
            [open, name, cast, _, close] if open.is("(") && cast.is("::") && close.is(")") => {
                name.string()
            }
            _ => None,
        };
        named.map_or(!had_none || code.contains("exception when"), |it| {
            own_name(&it) == own_name(sequence)
        })
    })
}
