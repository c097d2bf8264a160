//! Reads back the settings that a client's statement has made in PostgreSQL, so that they last as they would there.
//!
//! PostgreSQL shows a setting's value at any time, but whether it lasts only once the transaction has ended. So the
//! proxy takes it for local, or for lasting, only if all the code in reach agrees. Otherwise its scope is *unknown*.
//! That is asked after the commit if the proxy owns the transaction. A joined one goes on, so its `COMMIT` is refused.

use std::collections::BTreeSet;

use super::{
    client::Client,
    commands::{Command, unsupported},
    session::{Binding, Session, Statement},
    set_config::{Setter, may_run_script},
    variables::{FIXED, Scope, UNJOINED_WRITES},
};
use crate::{
    code::{Code, names_in},
    heard::dotted_names,
    lock,
    raw::Answer,
    reach::Reach,
    report::Report,
    settings::NAMED,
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

/// A query for each column of text that the client may read, in a table that is small enough to search every time.
const TEXT_COLUMNS: &str = r#"
    SELECT format('SELECT %I::text COLLATE "C" FROM ONLY %s.%I', attname, relnamespace::regnamespace, relname)
    FROM pg_class t JOIN pg_attribute ON attrelid = t.oid
    WHERE CASE WHEN t.oid >= 16384 AND relkind = 'r' AND atttypid IN ('text'::regtype, 'varchar'::regtype)
               THEN has_schema_privilege(relnamespace, 'USAGE') AND has_column_privilege(attrelid, attnum, 'SELECT')
                    AND NOT row_security_active(attrelid) AND pg_table_size(attrelid) <= 1024 * 1024 END"#;
const SETS: &str = r"set(_config\s*\(\s*'|\s+(local\s+|session\s+)?)\w+\.\w";

impl Session {
    /// Runs a statement, and makes what it has set the client's own, as if that had said `SET`.
    pub(super) async fn run_code(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        // A client that begins by naming its tenant need not have a new backend.
        if let Command::Configure(calls) = &statement.command
            && !names_in(&statement.text).any(|it| it == "current_setting")
        {
            let names = calls.iter().filter_map(|it| it.sure_name(&binding.values));
            names.for_each(|it| self.variables.heard.add(&it));
        }
        let done = self.run(statement, binding, client).await?;
        if let Some(code) = &done.code {
            Box::pin(self.read_back((code, &done.touched.read), statement, binding, client))
                .await?;
        }
        Ok(done.answer)
    }

    async fn read_back(
        &mut self,
        (code, read): (&Code, &Reach),
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<(), Report> {
        let strings = || {
            let values =
                binding.values.iter().filter_map(|it| str::from_utf8(it.bytes.as_ref()?).ok());
            code.strings(&statement.text).chain(values.map(str::to_owned))
        };
        let mut setters = Setter::all(code, statement, binding, strings())?;
        if code.sources.iter().any(|it| may_run_script(it)) {
            let scripts = self.scripts(read, client).await?;
            let is_new = |script: &Setter| {
                setters.iter().all(|it| {
                    it.name.as_ref().is_some_and(|it| it != "all") && it.name != script.name
                })
            };
            let new =
                Vec::from_iter(scripts.iter().flat_map(|it| Setter::in_script(it)).filter(is_new));
            setters.extend(new);
        }
        let has_computed = setters.iter().any(|it| it.name.is_none());
        let mut names = BTreeSet::from_iter(setters.iter().filter_map(|it| it.name.clone()));
        if has_computed
            || code.is_opaque()
            || code.has_any(&["pg_settings"])
            || names.contains("all")
        {
            names.extend(strings().flat_map(|it| dotted_names(&it)));
            names.extend(self.variables.settings().0.keys().cloned());
            let listed = format!(
                "{NAMED} UNION SELECT lower(name) FROM pg_settings WHERE source = 'session'
                 EXCEPT SELECT name FROM pg_settings WHERE source = 'default' AND name LIKE '%.%'"
            );
            names.extend(self.consult(listed, client).await?.first_column().into_iter().flatten());
        }
        let is_ours =
            |name: &str| OWN.contains(&name) || FIXED.contains(&name) || name == UNJOINED_WRITES;
        names.retain(|name| {
            !is_ours(name) || setters.iter().any(|it| it.is_sure && it.name.as_ref() == Some(name))
        });
        if names.is_empty() {
            return Ok(());
        }
        let has_changed =
            self.keep_changes(&Vec::from_iter(names.clone()), &setters, client).await?;
        // PostgreSQL lists no setting of the user's own, so one whose name was put together may have been missed.
        let joins_strings = || {
            code.has_any(&["concat", "concat_ws", "format"])
                || code.sources.iter().chain([&statement.text]).any(|it| it.contains("||"))
        };
        if has_computed && (!has_changed || joins_strings()) {
            self.variables.known_names.get_or_insert(names);
            self.work.iter().for_each(|it| lock(&it.sql.part.applied).note_unseen());
        }
        Ok(())
    }

    /// The texts in these tables that may make a setting of the user's.
    async fn scripts(
        &mut self,
        tables: &Reach,
        client: &mut Client,
    ) -> Result<Vec<String>, Report> {
        let ids = Vec::from_iter(tables.ids().iter().map(u32::to_string)).join(", ");
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let columns = self.consult(format!("{TEXT_COLUMNS} AND t.oid IN ({ids})"), client).await?;
        let columns =
            Vec::from_iter(columns.first_column().into_iter().flatten()).join(" UNION ALL ");
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let query = format!(
            "SELECT script FROM ({columns}) AS texts (script) WHERE script ~* {} LIMIT 1000",
            literal(SETS)
        );
        Ok(self.consult(query, client).await?.first_column().into_iter().flatten().collect())
    }

    /// True if there were any.
    async fn keep_changes(
        &mut self,
        names: &[String],
        setters: &[Setter],
        client: &mut Client,
    ) -> Result<bool, Report> {
        let after = self.consult(values_query(names), client).await?.first_column();
        let before = self.variables.values(&self.proxy, names, Scope::Transaction).await?;
        let mut has_changed = false;
        for ((name, value), before) in names.iter().zip(after).zip(before) {
            if value.is_some() {
                self.variables.heard.add(name);
            }
            let (text, one) = (value.clone().unwrap_or_default(), std::slice::from_ref(name));
            let any = |holds: fn(&Setter) -> bool| {
                setters.iter().any(|it| {
                    it.name.as_ref().is_none_or(|it| it == name || it == "all" && name != "role")
                        && holds(it)
                })
            };
            let (may_be_local, may_last) =
                (any(|it| it.is_local != Some(false)), any(|it| it.is_local != Some(true)));
            let is_sure = any(|it| it.is_sure && it.name.is_some());
            let is_set = is_sure || text != before;
            let was_known = self.variables.known_names.as_ref().is_none_or(|it| it.contains(name));
            // The user's own settings keep their spelling, so one of these would have shown.
            let mut own = setters
                .iter()
                .filter(|it| !it.may_be_data)
                .filter(|it| it.name.as_ref().is_none_or(|it| it == name || it == "all"));
            if !is_set
                && name.contains('.')
                && own.all(|it| it.value.as_ref().is_some_and(|it| *it != text))
            {
                continue;
            }
            let lasts = may_last
                && !may_be_local
                && (is_sure
                    || is_set && was_known
                    || self.variables.values(&self.proxy, one, Scope::Session).await? == [&*text]);
            if is_set {
                has_changed = true;
                self.work
                    .iter()
                    .for_each(|it| lock(&it.sql.part.applied).note_setting(name, value.clone()));
                let may_be_reset = any(|it| it.is_reset) || !may_last && !may_be_local;
                self.variables.adopt(&self.proxy, name, value, !lasts, may_be_reset).await?;
            }
            if !lasts && (may_last || is_set && !may_be_local) {
                self.variables.of_unknown_scope.insert(name.clone());
            }
        }
        Ok(has_changed)
    }

    /// Before a commit: sees to it that PostgreSQL is asked for the settings whose scope is unknown.
    pub(super) fn ask_for_scopes(&self) -> Result<(), Report> {
        let names = Vec::from_iter(self.variables.of_unknown_scope.iter().cloned());
        let Some(work) = self.work.as_ref().filter(|_| !names.is_empty()) else { return Ok(()) };
        // The adapter prepares under its own role.
        if let Some(name) = names.iter().find(|it| work.is_joined() || *it == "role") {
            return unsupported(&format!(
                "code that may have set {name} either for the transaction or for the session. Use SET LOCAL there, \
                 or SET or RESET it before the COMMIT"
            ));
        }
        lock(&work.sql.part.afterwards).query = Some(values_query(&names));
        Ok(())
    }
}

/// It gives a row for each of these settings, with its value.
pub fn values_query(names: &[String]) -> String {
    let names = Vec::from_iter(names.iter().map(|it| literal(it))).join(", ");
    format!("SELECT pg_catalog.current_setting(pg_catalog.unnest(ARRAY[{names}]), true)")
}
