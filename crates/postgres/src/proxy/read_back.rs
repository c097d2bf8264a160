//! Reads back the settings that a client's statement has made in PostgreSQL, so that they last as they would there.
//!
//! PostgreSQL shows a setting's value at any time, but whether it lasts only once the transaction has ended. So the
//! proxy takes it for local, or for lasting, only if all the code in reach agrees. Otherwise its scope is *unknown*.
//! That is asked after the commit if the proxy owns the transaction. A joined one goes on, so its `COMMIT` is refused.

use std::collections::BTreeSet;

use super::{
    Proxy,
    client::Client,
    commands::unsupported,
    session::{Binding, Session, Statement},
    set_config::{Setter, read_by},
    variables::{FIXED, Scope, UNJOINED_WRITES},
};
use crate::{
    code::{Code, Visibility},
    lock,
    query::Query,
    raw::Answer,
    report::Report,
    values::literal,
};

/// The adapter makes these for itself.
const OWN: [&str; 7] = [
    "amalgam.numbers",
    "application_name",
    "client_connection_check_interval",
    "client_min_messages",
    "default_transaction_isolation",
    "max_parallel_workers",
    "max_parallel_workers_per_gather",
];

impl Session {
    /// Runs a statement, and makes what it has set the client's own, as if that had said `SET`.
    pub(super) async fn run_code(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let query = Query { text: &statement.text, parameters: &[], relayed: None };
        let setters = Setter::in_statement(statement, binding);
        let mut names = Vec::from_iter(setters.iter().map(|it| it.name.clone()));
        // A definition only stores the call.
        if query.begins_with(&["show"])
            || query.mentions("current_setting")
                && Code::shown_by(query).has_any(&["current_setting"])
        {
            names.extend(read_by(query.text, Some(&binding.values)));
        }
        if !names.is_empty() {
            Box::pin(check_names(&self.proxy, names)).await?;
        }
        let mut done = self.run(statement, binding, client).await?;
        if let Some(code) = &done.code {
            done.answer.has_written =
                code.has_functions && code.may_write() && !done.touched.written.is_empty();
            Box::pin(self.read_back(code, setters, (statement, binding), client)).await?;
        }
        Ok(done.answer)
    }

    async fn read_back(
        &mut self,
        code: &Code,
        mut setters: Vec<Setter>,
        (statement, binding): (&Statement, &Binding),
        client: &mut Client,
    ) -> Result<(), Report> {
        setters.extend(Setter::in_code(code));
        let texts =
            code.sources.iter().cloned().chain(code.strings("").filter(|_| code.is_dynamic()));
        let read = texts.flat_map(|it| read_by(&it, None)).chain(code.settings_read.clone());
        let used = read.chain(setters.iter().map(|it| it.name.clone())).collect();
        check_names(&self.proxy, used).await?;
        if code.is_dynamic() {
            let values =
                binding.values.iter().filter_map(|it| str::from_utf8(it.bytes.as_ref()?).ok());
            let strings = code.strings(&statement.text).chain(values.map(str::to_owned)).collect();
            setters.extend(self.setters_in(strings, client).await?);
        }
        if code.visibility == Visibility::Hidden && !self.proxy.declared.is_complete {
            return unsupported(
                "dynamic SQL that it cannot read, or code in a language other than SQL, PL/pgSQL and C, since a \
                 setting which that makes would be lost unless it is declared. Declare all such settings with \
                 --setting, and say so with --all-settings-declared",
            );
        }
        let mut names = BTreeSet::from_iter(setters.iter().filter_map(|it| it.name.clone()));
        if code.is_opaque() || code.has_any(&["pg_settings"]) || names.contains("all") {
            names.extend(self.variables.settings().0.keys().cloned());
            // An extension's setting is listed once its library is loaded, and has its default unless code has set it.
            let changed = format!(
                "SELECT unnest({}) EXCEPT SELECT lower(name) FROM pg_settings
                 UNION SELECT unnest('{{role, search_path, timezone}}'::text[])
                 UNION SELECT lower(name) FROM pg_settings WHERE source = 'session'",
                self.proxy.declared.as_array()
            );
            let changed = self.consult(changed, client).await?;
            names.extend(changed.first_column().into_iter().flatten());
        }
        let is_ours =
            |name: &str| OWN.contains(&name) || FIXED.contains(&name) || name == UNJOINED_WRITES;
        names.retain(|name| {
            !is_ours(name) || setters.iter().any(|it| it.is_sure && it.name.as_ref() == Some(name))
        });
        if names.is_empty() {
            return Ok(());
        }
        self.keep_changes(&Vec::from_iter(names.clone()), &setters, client).await?;
        // Hidden SQL may have made a local value last, which shows only after the commit.
        if code.is_opaque() && !self.is_joined() {
            let (current, lasting) = (&self.variables.settings().0, &self.variables.lasting().0);
            names.retain(|it| {
                it.contains('.') && !is_ours(it) && current.get(it) != lasting.get(it)
            });
            self.variables.of_unknown_scope.extend(names);
        }
        Ok(())
    }

    /// Those that dynamic SQL may have made of these strings. As they may be mere data, an undeclared name is refused
    /// only if PostgreSQL has heard it.
    async fn setters_in(
        &mut self,
        strings: Vec<String>,
        client: &mut Client,
    ) -> Result<Vec<Setter>, Report> {
        let mut setters = Vec::from_iter(strings.iter().flat_map(|it| Setter::in_string(it)));
        setters.retain(|it| it.name.is_some());
        let names = setters.iter().filter_map(|it| it.name.clone());
        let names = Vec::from_iter(names.filter(|it| !self.proxy.declared.allows(it)));
        if !names.is_empty() {
            let values = self.consult(values_query(&names), client).await?.first_column();
            let heard = names.into_iter().zip(values).filter(|it| it.1.is_some());
            check_names(&self.proxy, heard.map(|it| Some(it.0)).collect()).await?;
        }
        Ok(setters)
    }

    async fn keep_changes(
        &mut self,
        names: &[String],
        setters: &[Setter],
        client: &mut Client,
    ) -> Result<(), Report> {
        let after = self.consult(values_query(names), client).await?.first_column();
        let before = self.variables.values(&self.proxy, names, Scope::Transaction).await?;
        for ((name, value), before) in names.iter().zip(after).zip(before) {
            // PostgreSQL has never heard of it, so nothing has set it.
            let Some(text) = value else { continue };
            let concerns = |it: &&Setter| {
                it.name.as_ref().is_some_and(|it| it == name || it == "all" && name != "role")
            };
            let (own, one) =
                (Vec::from_iter(setters.iter().filter(concerns)), std::slice::from_ref(name));
            let any = |holds: fn(&Setter) -> bool| own.iter().any(|it| holds(it));
            let (may_be_local, may_last) =
                (any(|it| it.is_local != Some(false)), any(|it| it.is_local != Some(true)));
            let is_set = any(|it| it.is_sure) || text != before;
            // The user's own settings keep their spelling, so one of these would have shown.
            if !is_set
                && name.contains('.')
                && own.iter().all(|it| it.value.as_ref().is_some_and(|it| *it != text))
            {
                continue;
            }
            let lasts = may_last
                && !may_be_local
                && (is_set
                    || self.variables.values(&self.proxy, one, Scope::Session).await? == [&*text]);
            if is_set {
                self.work
                    .iter()
                    .for_each(|it| lock(&it.sql.part.applied).note_setting(name, &text));
                let may_be_reset = any(|it| it.is_reset) || !may_last && !may_be_local;
                self.variables.adopt(&self.proxy, name, Some(text), !lasts, may_be_reset).await?;
            }
            if !lasts && (may_last || is_set && !may_be_local) {
                self.variables.of_unknown_scope.insert(name.clone());
            }
        }
        Ok(())
    }

    /// Before a commit: sees to it that PostgreSQL is asked for the settings whose scope is unknown.
    pub(super) fn ask_for_scopes(&self) -> Result<(), Report> {
        let names = Vec::from_iter(self.variables.of_unknown_scope.iter().cloned());
        let Some(work) = self.work.as_ref().filter(|_| !names.is_empty()) else { return Ok(()) };
        // The adapter prepares under its own role, and rolls a reader's work back.
        if let Some(name) =
            names.iter().find(|it| work.is_joined() || self.is_reader() || *it == "role")
        {
            return unsupported(&format!(
                "code that may have set {name} either for the transaction or for the session. Use SET LOCAL there, \
                 or SET or RESET it before the COMMIT"
            ));
        }
        lock(&work.sql.part.afterwards).query = Some(values_query(&names));
        Ok(())
    }
}

/// Fails if one of these settings is not declared, or has no name since that is computed.
async fn check_names(proxy: &Proxy, names: Vec<Option<String>>) -> Result<(), Report> {
    for name in BTreeSet::from_iter(names) {
        let Some(name) = name else {
            return unsupported(
                "a statement or code that computes the name of a setting, which might not be declared. Give SET, \
                 set_config and current_setting each name as a constant",
            );
        };
        proxy.check_setting(&name).await?;
    }
    Ok(())
}

/// It gives a row for each of these settings, with its value.
pub fn values_query(names: &[String]) -> String {
    let names = Vec::from_iter(names.iter().map(|it| literal(it))).join(", ");
    format!("SELECT pg_catalog.current_setting(pg_catalog.unnest(ARRAY[{names}]), true)")
}
