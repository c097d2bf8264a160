//! The settings of a proxy's client. Its transactions run on any connection of the pool, so each of them
//! makes these settings anew, for itself alone.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam::Reason;

use crate::{
    connection::Trouble, lock, locking::Locking, query::Query, raw::Relayed, values::literal,
};

/// Whether a function of the user's may change a setting for longer than it runs. Parsed code calls `set_config` 2078.
const CODE_MAY_SET: &str = r"
    SELECT FROM pg_proc WHERE oid >= 16384 AND regexp_replace(concat(prosrc, prosqlbody), '--[^\n]*|/\*[^*]*\*/', ' ', 'g')
        ~* 'set_config|:funcid 2078 |(^|[;''$]|\m(begin|then|else|loop)\s)\s*(re)?set\s'
    LIMIT 1";
const DEFER_AGAIN: &str = "
    SELECT 'SET CONSTRAINTS ' || string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
           || ' DEFERRED'
    FROM pg_constraint WHERE condeferred AND has_schema_privilege(connamespace, 'USAGE')";

/// Values by lower-case name, as `current_setting` spells them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settings(pub BTreeMap<String, String>);

/// The settings that a client has set or reset since its last statement. Code may have changed them before that.
#[derive(Clone, Default)]
pub struct Renewed {
    pub names: BTreeSet<String>,
    /// All but the role.
    pub is_all: bool,
}

/// What a part's connection has been given.
#[derive(Default)]
pub struct Applied {
    settings: Settings,
    /// The call whose statement was the last.
    call: Option<u64>,
    calls: HashSet<u64>,
    /// The last has run code, so its settings may be others.
    has_run_code: bool,
    /// How many of its statements may themselves have changed them, in ways that the proxy has not read back.
    unseen: usize,
    /// A deferred trigger of an earlier call has yet to run, under these settings.
    owes_trigger: bool,
    /// The calls that may have lost settings which their code had made.
    displaced: HashSet<u64>,
}

impl Settings {
    /// The statement that brings a transaction from `former` to these, if they differ or any is `renewed`.
    pub fn statement(&self, former: &Self, renewed: &BTreeSet<String>) -> Option<String> {
        let set = |name: &str, value: &str| {
            format!("pg_catalog.set_config({}, {value}, true)", literal(name))
        };
        let dropped = former.0.keys().chain(renewed).filter(|name| !self.0.contains_key(*name));
        let changed = self
            .0
            .iter()
            .filter(|&(name, it)| former.0.get(name) != Some(it) || renewed.contains(name));
        let calls = dropped.map(|name| set(name, "NULL"));
        let calls = Vec::from_iter(calls.chain(changed.map(|(name, it)| set(name, &literal(it)))));
        (!calls.is_empty()).then(|| format!("SELECT {}", calls.join(", ")))
    }
}

impl Applied {
    /// A client's statement has made this setting, so the next one may have to undo it.
    pub fn note_setting(&mut self, name: &str, value: Option<String>) {
        let value = value.filter(|_| name != "application_name");
        self.settings.0.extend(value.map(|it| (name.to_owned(), it)));
    }

    pub fn note_code(&mut self, query: Query<'_>) {
        self.has_run_code = true;
        self.unseen += usize::from(may_set(query));
    }

    pub fn note_seen(&mut self) {
        self.unseen = self.unseen.saturating_sub(1);
    }
}

fn may_set(query: Query<'_>) -> bool {
    query.begins_with(&["do"]) || query.relayed.is_some_and(|it| it.calls_set_config)
}

fn overlap() -> Trouble {
    let why = "calls of one transaction overlap, and need different settings for their functions or \
               deferred triggers. Make them one after the other";
    Trouble::Refused(Reason::Vetoed, why.into())
}

impl Locking<'_> {
    /// Gives the connection the settings of the client whose statement is next, in the call with this number.
    pub async fn apply(
        &self,
        call: u64,
        query: Query<'_>,
        relayed: Relayed<'_>,
    ) -> Result<(), Trouble> {
        let (Relayed { settings, renewed, .. }, connection) = (relayed, self.connection);
        // A part runs one statement at a time, and none after an error.
        let mut applied = std::mem::take(&mut *lock(&self.part.applied));
        let former = applied.call.replace(call);
        let (is_new, overlaps) = (former != Some(call), lock(&self.part.calls).overlap());
        if applied.displaced.contains(&call) {
            return Err(overlap());
        }
        applied.owes_trigger |= is_new && self.part.has_deferred_trigger();
        let must_reset = is_new && applied.has_run_code;
        let loses_some = must_reset
            && (overlaps || applied.owes_trigger)
            && (applied.unseen > 0 || !connection.query(CODE_MAY_SET, &[]).await?.is_empty());
        if applied.owes_trigger && (loses_some || *settings != applied.settings || may_set(query)) {
            if overlaps {
                return Err(overlap());
            }
            Box::pin(self.run_triggers_now()).await?;
            applied.owes_trigger = false;
        }
        let mut script = Vec::new();
        if must_reset || renewed.is_all && applied.has_run_code {
            script.push(connection.reset_settings(must_reset));
            applied.settings.0.retain(|name, _| !must_reset && name == "role");
        }
        if applied.calls.insert(call) && !overlaps && former.is_some() {
            script.push("CLOSE ALL; DISCARD SEQUENCES".into());
        }
        let renewed = if applied.has_run_code { &renewed.names } else { &BTreeSet::new() };
        script.extend(settings.statement(&applied.settings, renewed));
        if is_new {
            applied.displaced.extend(former.filter(|_| loses_some));
            (applied.has_run_code, applied.unseen) = (false, 0);
        }
        applied.settings.clone_from(settings);
        *lock(&self.part.applied) = applied;
        if script.is_empty() {
            return Ok(());
        }
        if ["role", "client_min_messages"].iter().any(|&it| settings.0.contains_key(it)) {
            connection.note_unknown_role();
        }
        self.part.rows.next_epoch();
        connection.script(&script.join("; ")).await
    }

    /// As PostgreSQL would have at their client's `COMMIT`. Those that follow are deferred as usual.
    async fn run_triggers_now(&self) -> Result<(), Trouble> {
        self.check_deferred(true).await?;
        self.adapter.quit_losers(self.part, self.connection).await?;
        self.command(&self.connection.texts(DEFER_AGAIN).await?.concat().concat()).await
    }
}
