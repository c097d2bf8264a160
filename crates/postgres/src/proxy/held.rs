//! Cursors `WITH HOLD`. PostgreSQL works out the rest of their rows at the commit, and keeps those in the session.
//! A client has none between transactions, so the proxy keeps them.

use std::collections::HashMap;

use amalgam_sql::lex;

use super::{
    client::Client,
    commands::unsupported,
    session::{Binding, Session, Statement},
};
use crate::{raw::Answer, report::Report, shape::quote};

#[derive(Default)]
pub struct Held {
    /// The rows that are left, by the name of their cursor.
    pub cursors: HashMap<String, Answer>,
    /// The names that the client has declared in this call. Another call's cursors are not its own.
    pub declared: Vec<String>,
}

impl Held {
    /// The one that this `FETCH`, `MOVE` or `CLOSE` names.
    pub fn named_by(&self, text: &str) -> Option<(&String, &Answer)> {
        lex(text).next().filter(|verb| ["fetch", "move", "close"].iter().any(|it| verb.is(it)))?;
        self.cursors.get_key_value(&*lex(text).filter(|it| !it.is(";")).last()?.name())
    }

    /// Nothing if the statement must go to PostgreSQL.
    pub fn answer(&mut self, text: &str, binding: &Binding) -> Result<Option<Answer>, Report> {
        if let [verb, name] = Vec::from_iter(lex(text).take(2))[..]
            && verb.is("declare")
        {
            if self.cursors.contains_key(&*name.name()) {
                return Err(Report::new(
                    "42P03",
                    format!("cursor {:?} already exists", name.name()),
                ));
            }
            self.declared.extend(lex(text).any(|it| it.is("hold")).then(|| name.name().into()));
        }
        let Some(name) = self.named_by(text).map(|it| it.0.clone()) else { return Ok(None) };
        let mut words = Vec::from_iter(lex(text).filter(|it| !it.is(";")).map(|it| it.text()));
        words.pop();
        words.retain(|it| !["forward", "next", "from", "in"].contains(&&**it));
        let limit = match Vec::from_iter(words.iter().map(|it| &**it))[..] {
            ["close"] => {
                return Ok(self
                    .cursors
                    .remove(&name)
                    .map(|_| Answer::tagged("CLOSE CURSOR".into())));
            }
            ["fetch"] => Some(1),
            ["fetch", "all"] => Some(usize::MAX),
            ["fetch", count] => count.parse().ok().filter(|&it| it > 0),
            _ => None,
        };
        let Some(limit) = limit.filter(|_| !binding.result_formats.contains(&1)) else {
            return unsupported(
                "anything but FETCH FORWARD as text, and CLOSE, for a cursor that has outlived its transaction",
            );
        };
        let rest = self.cursors.get_mut(&name).expect("it has just been found");
        let (count, rows) = rest.take_rows(limit);
        let mut answer = Answer::tagged(format!("FETCH {count}"));
        (answer.columns, answer.rows) = (rest.copy_columns(), rows);
        Ok(Some(answer))
    }
}

impl Session {
    /// Reads the rest of those that its transaction has declared. They count only if that commits.
    pub(super) async fn read_held(
        &mut self,
        client: &mut Client,
    ) -> Result<Vec<(String, Answer)>, Report> {
        let mut all = Vec::new();
        if !self.held.declared.is_empty() && self.work.is_some() {
            let list = "SELECT name FROM pg_catalog.pg_cursors WHERE is_holdable AND NOT is_binary";
            let mut names = self.consult(list.into(), client).await?.first_column();
            names.retain(|name| self.held.declared.iter().any(|it| Some(it) == name.as_ref()));
            for name in names.into_iter().flatten() {
                let fetch = Statement::new(format!("FETCH ALL FROM {}", quote(&name)), Vec::new())?;
                let rest = self.run_code(&fetch, &Binding::default(), client).await?;
                // It would keep its transaction from being prepared.
                self.consult(format!("CLOSE {}", quote(&name)), client).await?;
                all.push((name, rest));
            }
        }
        Ok(all)
    }
}
