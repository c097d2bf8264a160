//! A client's settings. PostgreSQL checks and spells each one on the adapter's own connection, so that
//! neither a login nor a `SET` waits for the pool.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use amalgam_sql::Strings;
use tokio::time::timeout;

use super::{Proxy, read_back::values_query};
use crate::{
    connection::{Connection, Trouble},
    locking::READ_ONLY,
    patience::COURTESY,
    report::Report,
    settings::{Renewed, Settings},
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
/// Drivers are told this too. By it the Python package knows which connections lead to a proxy.
const PROXY: &str = "amalgam.proxy";
pub const READS: &str = "amalgam.reads";
pub const UNJOINED_WRITES: &str = "amalgam.unjoined_writes";
const STRINGS: &str = "standard_conforming_strings";
/// The adapter relies on these, and the value of `seed` cannot be read back.
pub const FIXED: [&str; 8] = [
    "standard_conforming_strings",
    "session_authorization",
    "seed",
    "synchronous_commit",
    "track_counts",
    "transaction_isolation",
    "transaction_read_only",
    "replication",
];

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
    /// The isolation level that the database or the login role has chosen.
    isolation: String,
    pub renewed: Renewed,
    /// Code may have made these for the transaction, or for the session.
    pub of_unknown_scope: BTreeSet<String>,
}

pub enum Scope {
    Transaction,
    Session,
    /// What code's `RESET` leaves in a pooled session, which knows nothing of the client's login.
    Database,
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
            let name = name.to_ascii_lowercase();
            proxy.check_setting(&name).await?;
            values.put(&name, Some(value))?;
        }
        let adapter = proxy.adapter()?;
        if adapter.promises.has_unguarded() {
            // A commit that has been acknowledged may have changed the defaults.
            _ = timeout(COURTESY, adapter.promises.catch_up(|it| it.concerns(&Default::default())))
                .await;
        }
        let isolation = adapter.control.connection().await.map_err(report)?.isolation.clone();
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
        Ok(Self { at_login, committed, session, current, isolation, ..Self::default() })
    }

    pub fn settings(&self) -> &Settings {
        &self.current.settings
    }

    /// Those that a commit leaves.
    pub fn lasting(&self) -> &Settings {
        &self.session.settings
    }

    pub fn locks_reads(&self) -> bool {
        self.settings().0.get(READS).is_none_or(|it| it != "unlocked")
    }

    /// Only the login counts, since all connections of a pool share that.
    pub fn may_join(&self) -> bool {
        self.at_login.settings.0.contains_key(UNJOINED_WRITES)
    }

    pub fn refuses_unjoined_work(&self) -> bool {
        self.current.refuses_unjoined_work()
    }

    /// The level of a transaction that asks for none.
    pub fn isolation(&self) -> &str {
        self.settings().0.get("default_transaction_isolation").unwrap_or(&self.isolation)
    }

    /// How PostgreSQL reads its strings. The database or the role may have chosen that.
    pub fn strings(&self) -> Strings {
        let mut reported = REPORTED.into_iter().zip(&self.current.reported);
        let is_off = reported.any(|(name, value)| name == STRINGS && value == "off");
        if is_off { Strings::Escaping } else { Strings::Standard }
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
        proxy.check_setting(name).await?;
        let value = match clause {
            // Even for a moment, the adapter's own connection must not go by another name.
            _ if name == "application_name" => return Ok(()),
            None if name == "session_authorization" => {
                let role = self.at_login.settings.0.get("role").cloned();
                return self.keep(proxy, "role", role, is_local).await;
            }
            Some(clause) => {
                let (set, get) = (format!("SET LOCAL {clause}\n"), current_setting(name));
                check_is_one_statement(proxy, &set).await?;
                self.current.clone().look(proxy, &set, &[&get]).await?.pop()
            }
            None if name == "transaction" || FIXED.contains(&name) && name != STRINGS => {
                return Ok(());
            }
            None => {
                // It fails for a name that PostgreSQL does not know.
                let reset = format!("pg_catalog.set_config({}, NULL, true)", literal(name));
                self.current.clone().look(proxy, "", &[&reset]).await?;
                self.at_login.settings.0.get(name).cloned()
            }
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
        if (name, value.as_deref(), is_local) == (UNJOINED_WRITES, Some("allowed"), false)
            && self.at_login.refuses_unjoined_work()
        {
            let why = "this would outlast its transaction, and reach the next request that gets this \
                       connection. Say SET LOCAL amalgam.unjoined_writes = allowed, or use a second pool";
            return Err(Report::new("0A000", why));
        }
        if !is_local {
            self.of_unknown_scope.remove(name);
        }
        let scopes = [&mut self.current, &mut self.session];
        for values in scopes.into_iter().take(if is_local { 1 } else { 2 }) {
            values.put(name, value.clone())?;
            if REPORTED.iter().any(|it| it.eq_ignore_ascii_case(name)) {
                values.look(proxy, "", &[]).await?;
            }
        }
        if name != "application_name" {
            self.renewed.names.insert(name.to_owned());
        }
        Ok(())
    }

    /// The same for one that code has left. The database's default stands for the login's, if it `may_be_reset`.
    pub async fn adopt(
        &mut self,
        proxy: &Proxy,
        name: &String,
        mut value: Option<String>,
        is_local: bool,
        may_be_reset: bool,
    ) -> Result<(), Report> {
        let text = value.as_deref().unwrap_or_default();
        if may_be_reset
            && self.values(proxy, std::slice::from_ref(name), Scope::Database).await? == [text]
        {
            value = self.at_login.settings.0.get(name).cloned();
        }
        self.keep(proxy, name, value, is_local).await
    }

    /// PostgreSQL has shown these values after the commit, for the settings whose scope was unknown.
    pub async fn settle(&mut self, proxy: &Proxy, values: Vec<String>) -> Result<(), Report> {
        let names = Vec::from_iter(std::mem::take(&mut self.of_unknown_scope));
        let former = self.values(proxy, &names, Scope::Session).await?;
        for ((name, value), former) in names.iter().zip(values).zip(former) {
            if value != former {
                self.adopt(proxy, name, Some(value), false, true).await?;
            }
        }
        Ok(())
    }

    /// What these settings are. One that is unknown is empty.
    pub async fn values(
        &self,
        proxy: &Proxy,
        names: &[String],
        scope: Scope,
    ) -> Result<Vec<String>, Report> {
        let values = match scope {
            Scope::Transaction => &self.current,
            Scope::Session => &self.session,
            Scope::Database => &Values::default(),
        };
        // The adapter's own connection has given up the role that sessions begin with.
        let role = proxy.adapter()?.control.connection().await.map_err(report)?.role.clone();
        let role = role
            .filter(|_| !values.settings.0.contains_key("role"))
            .map(|it| format!("SET LOCAL ROLE {it};"));
        let rows = values.ask(proxy, &(role.unwrap_or_default() + &values_query(names))).await?;
        Ok(rows[rows.len().saturating_sub(names.len())..].concat())
    }

    pub fn roll_back_to(&mut self, earlier: &Self) {
        *self = Self { told: std::mem::take(&mut self.told), ..earlier.clone() };
    }

    pub fn reset_all(&mut self) {
        self.of_unknown_scope.clear();
        self.renewed = Renewed { names: ["role".into()].into(), is_all: true };
        (self.session, self.current) = (self.at_login.clone(), self.at_login.clone());
    }

    /// As PostgreSQL's `RESET ALL`, which pools send when they take a connection back.
    pub fn reset_all_but_the_role(&mut self) {
        self.of_unknown_scope.retain(|it| it == "role");
        self.renewed.is_all = true;
        for values in [&mut self.session, &mut self.current] {
            let role = values.settings.0.remove_entry("role");
            values.clone_from(&self.at_login);
            values.settings.0.extend(role);
        }
    }

    pub fn end_transaction(&mut self, is_committed: bool) {
        self.renewed = Renewed::default();
        self.of_unknown_scope.clear();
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
        let all = REPORTED.into_iter().zip(self.current.reported.iter().map(String::as_str));
        let all = all.chain([(PROXY, "on")]);
        let news = all.filter(|(name, value)| self.told.get(name).is_none_or(|it| it != value));
        let news = Vec::from_iter(news.map(|(name, value)| (name, value.to_owned())));
        self.told.extend(news.clone());
        news
    }
}

pub fn report(trouble: Trouble) -> Report {
    match trouble {
        Trouble::Sql(report) => report,
        other => Report::new("57P03", format!("PostgreSQL: {other}")),
    }
}

/// The settings that PostgreSQL gets for this statement. Every client that joins has [`UNJOINED_WRITES`], which is of
/// no use there, and would cost each transaction a round trip.
pub fn shown_to(text: &str, settings: &Settings) -> Settings {
    let mut settings = settings.clone();
    if !text.to_ascii_lowercase().contains(UNJOINED_WRITES) {
        settings.0.remove(UNJOINED_WRITES);
    }
    settings
}

/// A client's text goes into a script only once PostgreSQL itself has read it as one statement.
async fn check_is_one_statement(proxy: &Proxy, text: &str) -> Result<(), Report> {
    let describe = |it: Arc<Connection>| async move { it.raw.describe(text, &[]).await };
    proxy.adapter()?.control.ask(describe).await.map(drop).map_err(report)
}

fn current_setting(name: &str) -> String {
    format!("pg_catalog.current_setting({})", literal(name))
}

impl Values {
    fn refuses_unjoined_work(&self) -> bool {
        self.settings.0.get(UNJOINED_WRITES).is_some_and(|it| it == "refused")
    }

    /// Makes these settings for a moment, and runs a script read-only.
    async fn ask(&self, proxy: &Proxy, script: &str) -> Result<Vec<Vec<String>>, Report> {
        let settings = self.settings.statement(&Settings::default(), &BTreeSet::new());
        let (adapter, script) =
            (proxy.adapter()?, format!("{READ_ONLY}; {}; {script}", settings.unwrap_or_default()));
        adapter.control.ask(|it| async move { it.texts(&script).await }).await.map_err(report)
    }

    fn put(&mut self, name: &str, value: Option<String>) -> Result<(), Report> {
        let Some(value) = value else {
            self.settings.0.remove(name);
            return Ok(());
        };
        let word = value.replace(['-', '\''], "").to_lowercase();
        let refuse = |rule| Err(Report::new("0A000", format!("through this proxy, {name} {rule}")));
        match (name, &*word) {
            ("application_name", _) | ("client_encoding", "utf8" | "unicode" | "sql_ascii") => {
                Ok(())
            }
            ("client_encoding", _) => refuse("must be UTF8"),
            (READS, _) if value != "locked" && value != "unlocked" => {
                refuse("must be locked or unlocked")
            }
            (UNJOINED_WRITES, _) if value != "allowed" && value != "refused" => {
                refuse("must be allowed or refused")
            }
            _ if FIXED.contains(&name) && (name, &*word) != (STRINGS, "on") => {
                refuse("cannot be set")
            }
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
        let columns = REPORTED.map(current_setting);
        let columns =
            Vec::from_iter(columns.iter().map(String::as_str).chain(expressions.iter().copied()));
        let mut rows =
            self.ask(proxy, &format!("{statement}; SELECT {}", columns.join(", "))).await?;
        let row = rows.pop().filter(|it| it.len() == columns.len());
        self.reported = row.ok_or_else(|| Report::new("42601", "that is not one setting"))?;
        Ok(self.reported.split_off(REPORTED.len()))
    }
}
