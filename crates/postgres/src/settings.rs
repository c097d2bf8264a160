//! The settings of a proxy's client. Its transactions run on any connection of the pool, so each of them
//! makes these settings anew, for itself alone.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam::Reason;

use crate::{
    code::Code, connection::Trouble, lock, locking::Locking, query::Query, raw::Relayed,
    values::literal,
};

/// The settings that decide what stored code does. They are three of PostgreSQL's, and those that any code names. Parsed
/// code has numbers for `current_setting` and `set_config`. To print it locks tables, so this must be undone.
const NAMED: &str = r"
    SELECT name
    FROM (SELECT unnest('{role, search_path, timezone}'::text[]) UNION SELECT lower(found[1]) FROM (
              SELECT CASE WHEN prosqlbody::text ~ ':funcid (2077|2078|3294) ' THEN pg_get_function_sqlbody(oid)
                          ELSE prosrc END FROM pg_proc WHERE oid >= 16384
              UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite
              WHERE oid >= 16384 AND ev_action::text ~ ':funcid (2077|3294) '
              UNION ALL SELECT pg_get_expr(tree, id) FROM (
                  SELECT polqual, polrelid FROM pg_policy UNION ALL SELECT polwithcheck, polrelid FROM pg_policy
                  UNION ALL SELECT adbin, adrelid FROM pg_attrdef) AS parsed (tree, id)
              WHERE tree::text ~ ':funcid (2077|3294) ') AS code (text),
          regexp_matches(text, $$(?:(?:current_setting|set_config)\W?\s*\(\s*'+|\mset\s+local\s+)([\w.]+)$$, 'gi') AS found
    ) AS named (name)
    WHERE name LIKE '%.%' OR name IN ('role', 'search_path', 'timezone')";
/// A setting's value, and what that comes to.
const IN_EFFECT: &str = "current_setting(name, true),
    CASE name WHEN 'timezone' THEN extract(timezone FROM now())::text ELSE current_setting(name, true) END";
/// It grows with each row that may leave a trigger of the user's for the end.
const QUEUED: &str = "
    SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(tgrelid) + pg_stat_get_xact_tuples_updated(tgrelid)
                        + pg_stat_get_xact_tuples_deleted(tgrelid)), 0)::bigint
    FROM pg_trigger WHERE tgdeferrable AND (NOT tgisinternal OR tgfoid >= 16384)";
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
#[derive(Clone, Default)]
pub struct Applied {
    settings: Settings,
    /// Those that it has got for the session, beneath the others.
    lasting: Settings,
    /// The call whose statement was the last.
    call: Option<u64>,
    calls: HashSet<u64>,
    /// The last has run code, so its settings may be others.
    has_run_code: bool,
    /// An earlier call may have made constraints immediate.
    has_set_constraints: bool,
    /// What the deferred triggers must run under, and [`QUEUED`] when that was last noted.
    for_triggers: Option<(InEffect, i64)>,
}

/// A question for a part's session once its transaction there has ended, and the first column of the answer.
#[derive(Default)]
pub struct Afterwards {
    pub query: Option<String>,
    pub values: Vec<String>,
}

/// See [`IN_EFFECT`].
#[derive(Clone)]
struct InEffect {
    values: Settings,
    meanings: Settings,
}

impl Settings {
    /// The script that puts back those which have changed. One that was never set is empty here, and stays null. If a
    /// library has since given it a type, it gets its default.
    fn restoration(&self) -> String {
        let restore = |(name, value): (&String, &String)| {
            let (name, value) = (literal(name), literal(value));
            format!(
                "SELECT set_config({name}, nullif({value}, (SELECT '' FROM pg_settings WHERE name = {name} AND vartype <> 'string')), true)
                 WHERE concat(current_setting({name}, true)) <> {value};"
            )
        };
        self.0.iter().map(restore).collect()
    }

    /// The statement that brings a transaction from `former` to these, if they differ or any is `renewed`.
    pub fn statement(&self, former: &Self, renewed: &BTreeSet<String>) -> Option<String> {
        self.make(&(&self.differences(former) | renewed), true)
    }

    fn differences(&self, other: &Self) -> BTreeSet<String> {
        let names = self.0.keys().chain(other.0.keys());
        names.filter(|&it| self.0.get(it) != other.0.get(it)).cloned().collect()
    }

    /// Those that are not among these go back to their defaults first, since one may be a role with fewer rights.
    fn make(&self, names: &BTreeSet<String>, is_local: bool) -> Option<String> {
        let (dropped, given): (Vec<_>, Vec<_>) =
            names.iter().partition(|&it| !self.0.contains_key(it));
        let calls = Vec::from_iter(dropped.into_iter().chain(given).map(|name| {
            let value = self.0.get(name).map_or("NULL".into(), |it| literal(it));
            format!("pg_catalog.set_config({}, {value}, {is_local})", literal(name))
        }));
        (!calls.is_empty()).then(|| format!("SELECT {}", calls.join(", ")))
    }
}

impl Applied {
    /// A client's statement has made this setting, so the next one may have to undo it.
    pub fn note_setting(&mut self, name: &str, value: &str) {
        if name != "application_name" {
            self.settings.0.insert(name.to_owned(), value.to_owned());
        }
    }

    pub fn note_code(&mut self, query: Query<'_>, code: Option<&Code>) {
        self.has_run_code = true;
        self.has_set_constraints |=
            query.mentions("constraints") || code.is_some_and(|it| it.has_any(&["constraints"]));
    }
}

fn veto<T>(why: &str) -> Result<T, Trouble> {
    Err(Trouble::Refused(Reason::Vetoed, why.into()))
}

impl Locking<'_> {
    /// Gives the connection the settings of the client whose statement is next, in the call with this number.
    pub async fn apply(&self, call: u64, relayed: Relayed<'_>) -> Result<(), Trouble> {
        let (Relayed { settings, renewed, .. }, connection) = (relayed, self.connection);
        // A part runs one statement at a time, and none after an error.
        let mut applied = std::mem::take(&mut *lock(&self.part.applied));
        let former = applied.call.replace(call);
        let (is_new, overlaps) = (former != Some(call), lock(&self.part.calls).overlap());
        let must_reset = is_new && applied.has_run_code;
        if is_new && former.is_some() {
            Box::pin(self.note_triggers(&mut applied)).await?;
        }
        let mut script = Vec::new();
        if must_reset || renewed.is_all && applied.has_run_code {
            script.push(connection.reset_settings(must_reset));
            applied.settings.0.retain(|name, _| !must_reset && name == "role");
        }
        if applied.calls.insert(call) && !overlaps && former.is_some() {
            script.push("CLOSE ALL; DISCARD SEQUENCES".into());
            if std::mem::take(&mut applied.has_set_constraints) {
                script.insert(0, Box::pin(connection.texts(DEFER_AGAIN)).await?.concat().concat());
            }
        }
        let mut names = if applied.has_run_code { renewed.names.clone() } else { BTreeSet::new() };
        if let Some(lasting) = relayed.lasting.filter(|&it| *it != applied.lasting) {
            let changed =
                lasting.differences(&std::mem::replace(&mut applied.lasting, lasting.clone()));
            connection.note_code();
            script.extend(lasting.make(&changed, false));
            names.extend(changed);
        }
        script.extend(settings.statement(&applied.settings, &names));
        applied.has_run_code &= !is_new;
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

    /// Gives the deferred triggers the settings that their calls had at their `COMMIT`.
    pub async fn apply_for_triggers(&self) -> Result<(), Trouble> {
        let mut applied = std::mem::take(&mut *lock(&self.part.applied));
        if applied.for_triggers.is_some() {
            self.note_triggers(&mut applied).await?;
        }
        let Some((InEffect { values, .. }, _)) = applied.for_triggers else { return Ok(()) };
        self.command(&values.restoration()).await
    }

    /// The connection is leaving a call. All deferred triggers run together, so their calls must agree.
    async fn note_triggers(&self, applied: &mut Applied) -> Result<(), Trouble> {
        if !self.part.has_deferred_trigger() {
            return Ok(());
        }
        let queued = self.connection.value(QUEUED, &[]).await?;
        if applied.for_triggers.as_ref().is_some_and(|it| it.1 == queued) {
            return Ok(());
        }
        let own = self.in_effect().await?;
        let mut earlier = applied.for_triggers.iter().flat_map(|it| &it.0.meanings.0);
        if let Some((name, _)) = earlier.find(|&(name, it)| own.meanings.0.get(name) != Some(it)) {
            return veto(&format!(
                "two of its calls have left deferred triggers, which run together, but differ in {name}. \
                 Give them the same, or make the triggers NOT DEFERRABLE"
            ));
        }
        applied.for_triggers = Some((own, queued));
        Ok(())
    }

    async fn in_effect(&self) -> Result<InEffect, Trouble> {
        // Dynamic SQL may read a setting that no code names. Calls need not agree on such a one.
        let declared = self.connection.declared.clone().unwrap_or_default().as_array();
        let rows = self
            .connection
            .texts(&format!(
            "SAVEPOINT amalgam;
             SELECT name, current_setting(name, true), '' FROM unnest({declared}) AS name;
             SELECT name, {IN_EFFECT} FROM ({NAMED}) AS named; ROLLBACK TO amalgam; RELEASE amalgam"
        ))
            .await?;
        let column = |at: usize| {
            Settings(rows.iter().map(|row| (row[0].clone(), row[at].clone())).collect())
        };
        Ok(InEffect { values: column(1), meanings: column(2) })
    }
}
