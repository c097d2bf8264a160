//! The names of the user's own settings, such as `app.tenant`, that a session has heard.
//!
//! PostgreSQL never forgets one: from then on that setting is empty, where it was null or an error. So a client of the
//! proxy gets only a connection that has heard no name but its own, and that connection is told the rest of those.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use crate::{lexer::lex, lock, query::Query, values::literal};

pub type Names = BTreeSet<String>;

/// What stored code may have set. Most of these are columns, which PostgreSQL then rules out.
const IN_CODE: &str = r"
    SELECT lower(found[1]) FROM pg_catalog.pg_proc, concat(prosrc, ' ', proconfig) AS code,
        regexp_matches(code, '([[:alpha:]_]\w*(?:\.\w+)+)', 'g') AS found
    WHERE oid >= 16384 AND (proconfig IS NOT NULL OR code ~* 'set_config|set\s+(local\s+|session\s+)?\w+\.')";

/// What a session of the client's own would have heard. Clones share it, since no rollback takes a name back.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Names>>);

/// What a pooled session has heard.
#[derive(Default)]
pub struct Pooled {
    at_least: Names,
    at_most: Names,
    /// Those of its running transaction.
    clients: Vec<Heard>,
    /// What the statements that have failed in that transaction spell, if there were any.
    suspects: Option<Names>,
}

/// A client's statement, which has failed unless this is forgotten. Nobody reads back what such a one has set.
pub struct Unfinished<'a>(pub &'a Mutex<Pooled>, pub Query<'a>);

impl Heard {
    /// The proxy's own settings are no business of a client's code.
    pub fn add(&self, name: &str) {
        if name.contains('.') && !name.starts_with("amalgam.") {
            lock(&self.0).insert(name.to_owned());
        }
    }
}

impl Pooled {
    /// Nothing if it has heard too much for this client. Otherwise more is better, which spares the new connections.
    pub fn fitness(&self, client: Option<&Heard>) -> Option<usize> {
        client.is_none_or(|it| self.at_most.is_subset(&lock(&it.0))).then_some(self.at_most.len())
    }

    /// The script that tells it the client's other names. A library that it has loaded allows none with its prefix.
    pub fn meet(&mut self, client: &Heard) -> Option<String> {
        if !self.clients.iter().any(|it| Arc::ptr_eq(&it.0, &client.0)) {
            self.clients.push(client.clone());
        }
        let new = &*lock(&client.0) - &self.at_least;
        self.at_least.extend(new.iter().cloned());
        (!new.is_empty()).then(|| {
            format!(
                "SELECT pg_catalog.set_config(new, NULL, true) FROM {} AS new
                 WHERE CASE WHEN pg_catalog.current_setting(new, true) IS NULL THEN NOT EXISTS (
                     SELECT FROM pg_catalog.pg_settings WHERE starts_with(name, split_part(new, '.', 1) || '.')) END",
                rows_of(&new)
            )
        })
    }

    /// The query for the names that failed statements have left, if any of those may have.
    pub fn question(&mut self) -> Option<String> {
        Some(format!(
            "SELECT name FROM ({IN_CODE} UNION SELECT {}) AS suspects (name)
             WHERE pg_catalog.current_setting(name, true) IS NOT NULL",
            rows_of(&self.suspects.take()?)
        ))
    }

    /// Its transaction is over, and has left these names too.
    pub fn part(&mut self, left: &[String]) {
        self.suspects = None;
        for client in self.clients.drain(..) {
            left.iter().for_each(|it| client.add(it));
            self.at_most.extend(lock(&client.0).iter().cloned());
        }
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        let Some(relayed) = self.1.relayed else { return };
        let values = relayed.values.iter().filter_map(|it| str::from_utf8(it.bytes.as_ref()?).ok());
        let strings = lex(self.1.text).filter_map(|it| it.string());
        let names = strings.chain(values.map(str::to_owned)).flat_map(|it| dotted_names(&it));
        lock(self.0).suspects.get_or_insert_default().extend(names);
    }
}

/// What may be the names of the user's own settings. A long text is taken for data.
pub fn dotted_names(text: &str) -> Vec<String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && !"_.$".contains(it)).take(1000);
    words
        .filter(|it| it.contains('.') && it.starts_with(char::is_alphabetic))
        .map(str::to_ascii_lowercase)
        .collect()
}

fn rows_of(names: &Names) -> String {
    let names = Vec::from_iter(names.iter().map(|it| literal(it))).join(", ");
    format!("pg_catalog.unnest(ARRAY[{names}]::text[])")
}
