//! A client's settings. PostgreSQL checks and spells each one on the adapter's own connection, so that
//! neither a login nor a `SET` waits for the pool.

use std::collections::BTreeMap;

use super::Proxy;
use crate::{
    connection::{Trouble, promptly},
    lock,
    report::Report,
    settings::Settings,
    values::literal,
};

/// Drivers are told these at login, and whenever they change.
const REPORTED: [&str; 12] = [
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];
const READS: &str = "amalgam.reads";

#[derive(Clone, Default)]
pub struct Variables {
    /// What `RESET` goes back to.
    at_login: Values,
    /// What a rollback goes back to.
    committed: Values,
    /// What a commit leaves.
    session: Values,
    /// With those of `SET LOCAL`.
    current: Values,
    /// What the client has been told.
    told: BTreeMap<&'static str, String>,
}

#[derive(Clone, Default)]
struct Values {
    settings: Settings,
    /// In the order of [`REPORTED`].
    reported: Vec<String>,
}

impl Variables {
    pub async fn at_login(
        proxy: &Proxy,
        (user, database): (&str, &str),
        given: Vec<(String, String)>,
    ) -> Result<Self, Report> {
        let mut values = Values::default();
        for (name, value) in given {
            values.put(&name.to_lowercase(), Some(value))?;
        }
        let served = values.look(proxy, "", &["session_user", "current_database()"]).await?;
        for (what, code, asked, served) in
            [("user", "28000", user, &served[0]), ("database", "3D000", database, &served[1])]
        {
            if asked != served {
                return Err(Report::new(
                    code,
                    format!("this proxy serves the {what} {served:?}, not {asked:?}"),
                ));
            }
        }
        let [at_login, committed, session, current] = [(); 4].map(|()| values.clone());
        Ok(Self { at_login, committed, session, current, told: BTreeMap::new() })
    }

    pub fn settings(&self) -> &Settings {
        &self.current.settings
    }

    pub fn locks_reads(&self) -> bool {
        self.settings().0.get(READS).is_none_or(|it| it != "unlocked")
    }

    pub fn is_read_only(&self) -> bool {
        let mut reported = REPORTED.into_iter().zip(&self.current.reported);
        reported.any(|(name, value)| name == "default_transaction_read_only" && value == "on")
    }

    /// `clause` is what follows `SET`. Without one, the setting goes back to its value at login.
    pub async fn set(
        &mut self,
        proxy: &Proxy,
        name: &str,
        clause: Option<&str>,
        is_local: bool,
    ) -> Result<(), Report> {
        let value = match clause {
            // Even for a moment, the adapter's own connection must not go by another name.
            _ if name == "application_name" => return Ok(()),
            Some(clause) => {
                let (set, get) = (format!("SET LOCAL {clause}\n"), current_setting(name));
                self.current.clone().look(proxy, &set, &[&get]).await?.pop()
            }
            None => self.at_login.settings.0.get(name).cloned(),
        };
        self.keep(proxy, name, value, is_local).await
    }

    /// The same for a value that PostgreSQL has accepted.
    pub async fn keep(
        &mut self,
        proxy: &Proxy,
        name: &str,
        value: Option<String>,
        is_local: bool,
    ) -> Result<(), Report> {
        let scopes = [&mut self.current, &mut self.session];
        for values in scopes.into_iter().take(if is_local { 1 } else { 2 }) {
            values.put(name, value.clone())?;
            if REPORTED.iter().any(|it| it.eq_ignore_ascii_case(name)) {
                values.look(proxy, "", &[]).await?;
            }
        }
        Ok(())
    }

    pub fn reset_all(&mut self) {
        (self.session, self.current) = (self.at_login.clone(), self.at_login.clone());
    }

    /// As PostgreSQL's `RESET ALL`, which pools send when they take a connection back.
    pub fn reset_all_but_the_role(&mut self) {
        for values in [&mut self.session, &mut self.current] {
            let role = values.settings.0.remove_entry("role");
            values.clone_from(&self.at_login);
            values.settings.0.extend(role);
        }
    }

    pub fn end_transaction(&mut self, is_committed: bool) {
        let lasting = if is_committed { &self.session } else { &self.committed };
        if [&self.committed, &self.session, &self.current]
            .iter()
            .any(|it| it.settings != lasting.settings)
        {
            [self.committed, self.session, self.current] = [(); 3].map(|()| lasting.clone());
        }
    }

    /// The reported settings that have changed since this was last called.
    pub fn news(&mut self) -> Vec<(&'static str, String)> {
        let all = REPORTED.into_iter().zip(&self.current.reported);
        let news = all.filter(|(name, value)| self.told.get(name) != Some(value));
        let news = Vec::from_iter(news.map(|(name, value)| (name, value.clone())));
        self.told.extend(news.clone());
        news
    }
}

fn current_setting(name: &str) -> String {
    format!("pg_catalog.current_setting({})", literal(name))
}

impl Values {
    /// Refuses the settings on which the adapter relies, and `seed`, whose value cannot be read back.
    fn put(&mut self, name: &str, value: Option<String>) -> Result<(), Report> {
        let Some(value) = value else {
            self.settings.0.remove(name);
            return Ok(());
        };
        let word = value.replace(['-', '\''], "").to_lowercase();
        let refuse = |rule| Err(Report::new("0A000", format!("through this proxy, {name} {rule}")));
        match (name, &*word) {
            ("application_name", _)
            | ("client_encoding", "utf8" | "unicode" | "sql_ascii")
            | ("standard_conforming_strings", "on") => Ok(()),
            ("client_encoding", _) => refuse("must be UTF8"),
            (READS, _) if value != "locked" && value != "unlocked" => {
                refuse("must be locked or unlocked")
            }
            (
                "standard_conforming_strings"
                | "session_authorization"
                | "seed"
                | "synchronous_commit"
                | "track_counts"
                | "transaction_isolation"
                | "transaction_read_only"
                | "replication",
                _,
            ) => refuse("cannot be set"),
            _ => {
                self.settings.0.insert(name.to_owned(), value);
                Ok(())
            }
        }
    }

    /// Makes these settings for a moment, runs `statement`, and reads the reported settings and `expressions`.
    async fn look(
        &mut self,
        proxy: &Proxy,
        statement: &str,
        expressions: &[&str],
    ) -> Result<Vec<String>, Report> {
        let adapter = lock(&proxy.adapter).upgrade().filter(|_| proxy.door.is_open());
        let adapter = adapter.ok_or_else(|| {
            Report::new("57P03", "the proxy is waiting for its daemon or for PostgreSQL")
        })?;
        let columns = REPORTED.map(current_setting);
        let columns =
            Vec::from_iter(columns.iter().map(String::as_str).chain(expressions.iter().copied()));
        let settings = self.settings.statement(&Settings::default()).unwrap_or_default();
        let script = format!("{settings}; {statement}; SELECT {}", columns.join(", "));
        let rows =
            promptly(async { adapter.control.connection().await?.texts(&script).await }).await;
        let mut rows = rows.map_err(|trouble| match trouble {
            Trouble::Sql(report) => report,
            other => Report::new("57P03", format!("PostgreSQL: {other}")),
        })?;
        let row = rows.pop().filter(|it| it.len() == columns.len());
        self.reported = row.ok_or_else(|| Report::new("42601", "that is not one setting"))?;
        Ok(self.reported.split_off(REPORTED.len()))
    }
}
