//! Reads back the settings that a client's statement has made in PostgreSQL, so that they last as they would there.

use std::collections::{BTreeSet, HashMap};

use super::{
    client::Client,
    commands::unsupported,
    session::{Binding, Session, Statement},
    set_config::{self, Lasting, SetConfig},
    variables::Variables,
};
use crate::{
    catalog,
    lexer::{Kind, lex},
    lock,
    raw::Answer,
    report::Report,
    values::literal,
};

impl Session {
    /// Runs a statement, and keeps what its `DO` block, or a function that it names, has set for the session.
    pub(super) async fn run_code(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let mut earlier = None;
        if self.variables.has_run_code {
            let lasting = Box::pin(self.lasting(&statement.text, client)).await?;
            let values = Box::pin(self.read_settings(&lasting.names(), client)).await?;
            earlier = Some((lasting, values));
        }
        let done = self.run(statement, binding, client).await?;
        if done.may_hide_code {
            self.variables.has_run_code = true;
            let (lasting, before) = match earlier {
                Some(earlier) => earlier,
                None => (Box::pin(self.lasting(&statement.text, client)).await?, Vec::new()),
            };
            Box::pin(self.keep_changed(&lasting, &before, client)).await?;
        }
        Ok(done.answer)
    }

    /// Keeps those that differ from `before`, or from the client's own values if that is empty.
    async fn keep_changed(
        &mut self,
        lasting: &Lasting,
        before: &[Option<String>],
        client: &mut Client,
    ) -> Result<(), Report> {
        let names = lasting.names();
        let after = self.read_settings(&names, client).await?;
        for (place, (name, value)) in names.iter().zip(after).enumerate() {
            let former = match before.get(place) {
                Some(former) => former.clone().unwrap_or_default(),
                None => self.variables.value(&self.proxy, name, true).await?,
            };
            let text = value.as_deref().unwrap_or_default();
            if text == former {
                continue;
            }
            if lasting.reset.contains(name)
                && text == Variables::default_value(&self.proxy, name).await?
            {
                self.variables.set(&self.proxy, name, None, false).await?;
            } else if lasting.set.contains(name) {
                self.keep(name, value, false).await?;
            }
        }
        Ok(())
    }

    async fn lasting(&mut self, text: &str, client: &mut Client) -> Result<Lasting, Report> {
        let sources = self.sources(text, client).await?;
        Ok(set_config::lasting_in(&sources.join("\n;")).unwrap_or_default())
    }

    /// Of the block in this statement, or of the functions that it names and that may set something.
    async fn sources(&mut self, text: &str, client: &mut Client) -> Result<Vec<String>, Report> {
        if lex(text).next().is_some_and(|it| it.is("do")) {
            return Ok(lex(text).filter_map(|it| it.string()).collect());
        }
        let calls = lex(text)
            .zip(lex(text).skip(1))
            .filter(|(name, next)| next.is("(") && name.kind != Kind::Sign);
        let names = BTreeSet::from_iter(calls.map(|it| it.0.name().into_owned()));
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let query = format!(
            "SELECT string_agg(quote_literal(prosrc), ',') FROM pg_catalog.pg_proc
             WHERE proname = ANY({}) AND oid >= 16384 AND prosrc ~* 'set'",
            catalog::names(names.iter())
        );
        let literals = self.first_row(query, client).await?.pop().flatten().unwrap_or_default();
        Ok(lex(&literals).filter_map(|it| it.string()).collect())
    }

    async fn keep(
        &mut self,
        name: &str,
        value: Option<String>,
        is_local: bool,
    ) -> Result<(), Report> {
        if let Some(work) = &self.work {
            lock(&work.sql.part.applied).note_setting(name, value.clone());
        }
        self.variables.keep(&self.proxy, name, value, is_local).await
    }

    /// Runs a statement with these calls, and makes the values that they set the client's own, as if it had said `SET`.
    pub(super) async fn configure(
        &mut self,
        calls: &[SetConfig],
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let values = &binding.values[..];
        let are_all_named = calls.iter().all(|it| it.name(values).is_some());
        let (names, calls): (Vec<_>, Vec<_>) =
            calls.iter().filter_map(|it| Some((it.name(values)?, it))).unzip();
        let mut scopes = HashMap::new();
        for (name, call) in names.iter().zip(&calls) {
            if *scopes.entry(name).or_insert(call.is_local(values)) != call.is_local(values) {
                return unsupported(
                    "set_config for both the session and the transaction in one statement",
                );
            }
        }
        let before = match calls.iter().all(|it| it.is_sure) {
            true => Vec::new(),
            false => self.read_settings(&names, client).await?,
        };
        let answer = self.run(statement, binding, client).await?.answer;
        self.variables.has_run_code = true;
        let after = self.read_settings(&names, client).await?;
        for (place, ((name, call), value)) in names.iter().zip(calls).zip(after).enumerate() {
            let is_local = call.is_local(values);
            if call.is_sure || value != before[place] {
                self.keep(name, value, is_local).await?;
            } else if !is_local
                && self.variables.value(&self.proxy, name, false).await?
                    != value.unwrap_or_default()
            {
                return unsupported(
                    "set_config under a condition, for a setting that the transaction has changed. Use SET",
                );
            }
        }
        if let Some(work) = self.work.as_ref().filter(|_| are_all_named) {
            lock(&work.sql.part.applied).note_seen();
        }
        Ok(answer)
    }

    async fn read_settings(
        &mut self,
        names: &[String],
        client: &mut Client,
    ) -> Result<Vec<Option<String>>, Report> {
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let columns = Vec::from_iter(
            names.iter().map(|it| format!("pg_catalog.current_setting({}, true)", literal(it))),
        );
        self.first_row(format!("SELECT {}", columns.join(", ")), client).await
    }

    async fn first_row(
        &mut self,
        query: String,
        client: &mut Client,
    ) -> Result<Vec<Option<String>>, Report> {
        let answer = self.consult(query, client).await?;
        let row = answer.first_row().unwrap_or_default().into_iter();
        Ok(row.map(|it| it.map(|it| String::from_utf8_lossy(it).into())).collect())
    }
}
