//! Keeps the catalog still for those who read it.
//!
//! Only a superuser may lock it, so all of it goes by one [claim](crate::claims). Its counts show who has written it.
//! They cannot show who has read it, since every statement does, so that goes by the names in the statement's code.
//!
//! A writer takes that claim only as it commits. Until then nobody sees its changes, so drivers can look up their types.

use std::sync::atomic::Ordering::Relaxed;

use amalgam_sql::{Lexeme, lex, names_in};

use crate::{
    claims::Claim,
    code::{Code, DEFINITIONS},
    connection::Trouble,
    locking::Locking,
    part::Part,
    query::Query,
    relation::{CATALOG, FUNCTIONS, NAMES, Relation},
};

/// Whether the transaction has added something that changes what an older statement means: a cast, an operator, or a
/// function, a collation or a setting of text search whose name another has.
const HAS_ADDED_MEANING: &str = "
    SELECT EXISTS (SELECT FROM pg_cast WHERE oid >= 16384 AND age(xmin) <= 0)
        OR EXISTS (SELECT FROM pg_operator WHERE oid >= 16384 AND age(xmin) <= 0)
        OR EXISTS (SELECT FROM pg_proc new JOIN pg_proc old USING (proname)
                   WHERE new.oid >= 16384 AND age(new.xmin) <= 0 AND age(old.xmin) > 0)
        OR EXISTS (SELECT FROM pg_collation new JOIN pg_collation old USING (collname)
                   WHERE new.oid >= 16384 AND age(new.xmin) <= 0 AND old.oid <> new.oid)
        OR EXISTS (SELECT FROM pg_ts_config new JOIN pg_ts_config old USING (cfgname)
                   WHERE new.oid >= 16384 AND age(new.xmin) <= 0 AND old.oid <> new.oid)
        OR EXISTS (SELECT FROM pg_ts_dict new JOIN pg_ts_dict old USING (dictname)
                   WHERE new.oid >= 16384 AND age(new.xmin) <= 0 AND old.oid <> new.oid)";
/// Whether a statement that has just run may have used a type of the user's: by a table that it has locked, or by one of the
/// names in `$1`. Nothing shows the use of a label, an operator, a cast or a setting of text search, so any one counts.
const MAY_USE_OWN_TYPES: &str = "
    SELECT EXISTS (SELECT FROM pg_enum) OR EXISTS (SELECT FROM pg_operator WHERE oid >= 16384)
        OR EXISTS (SELECT FROM pg_cast WHERE oid >= 16384) OR EXISTS (SELECT FROM pg_ts_config WHERE oid >= 16384)
        OR EXISTS (SELECT FROM pg_collation WHERE oid >= 16384)
        OR EXISTS (SELECT FROM pg_attribute WHERE atttypid >= 16384 AND attrelid = ANY(ARRAY(
            SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384)))
        OR EXISTS (SELECT FROM pg_type WHERE typname = ANY($1::text[]::name[]) AND oid >= 16384
                   AND (typrelid = 0 OR (SELECT relkind FROM pg_class c WHERE c.oid = typrelid) = 'c'))";
/// To `ALTER` or `DROP` one of these changes [`FUNCTIONS`]. The counts cannot tell that from making one, or from dropping a table.
const ALTERED: [&str; 6] = ["collation", "domain", "owned", "schema", "text", "type"];
/// The tables whose readers PostgreSQL would let a change pass: those that may have got an heir, with `$1` those
/// whose schema may have got another name, and those in `public` or its search path that a relation may hide which it has
/// changed, or whose schema's name or rights it has. `$2` is the table of commits.
const UNGUARDED: &str = "
    WITH held AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid())
    SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class t
    WHERE oid >= 16384 AND oid <> $2 AND (
        relkind = 'r' AND relhassubclass AND (oid, 'ShareUpdateExclusiveLock') IN (TABLE held)
        OR $1 AND relkind IN ('r', 'p') AND has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE')
           AND relnamespace IN (SELECT n.oid FROM pg_namespace n WHERE age(n.xmin) <= 0)
        OR relkind IN ('r', 'p') AND relnamespace IN (
               SELECT n.oid FROM pg_namespace n WHERE nspname = ANY(current_schemas(false) || 'public'::name))
           AND EXISTS (SELECT FROM pg_class new WHERE new.relname = t.relname AND new.oid <> t.oid
                       AND (age(new.xmin) <= 0 AND (new.oid, 'AccessExclusiveLock') IN (TABLE held)
                            OR new.relnamespace IN (SELECT n.oid FROM pg_namespace n WHERE age(n.xmin) <= 0)))
           AND has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE'))
      AND NOT EXISTS (SELECT FROM held WHERE relation = t.oid AND mode IN ('ExclusiveLock', 'AccessExclusiveLock'))
    ORDER BY oid";

/// The beginnings of names that may read it.
const READERS: [&str; 15] = [
    "database_to_xml",
    "json_populate_record",
    "jsonb_populate_record",
    "regclass",
    "regnamespace",
    "regproc",
    "regrole",
    "regtype",
    "schema_to_xml",
    "pg_",
    "information_schema",
    "to_reg",
    "obj_description",
    "col_description",
    "shobj_description",
];
/// Those among them that tell only of the server or the session.
const HARMLESS: [&str; 16] = [
    "pg_advisory",
    "pg_backend",
    "pg_blocking",
    "pg_catalog",
    "pg_current",
    "pg_cursors",
    "pg_is_",
    "pg_locks",
    "pg_notify",
    "pg_prepared",
    "pg_settings",
    "pg_sleep",
    "pg_stat_activity",
    "pg_stat_get",
    "pg_try_advisory",
    "pg_typeof",
];

pub fn may_read(code: &Code, query: Query<'_>) -> bool {
    let is_reader = |name: &String| {
        let is_among = |starts: &[&str]| starts.iter().any(|it| name.starts_with(it));
        is_among(&READERS) && !is_among(&HARMLESS)
            || name.starts_with("has_") && name.ends_with("_privilege")
    };
    code.names.iter().any(is_reader)
        || code.is_dynamic()
            && code.strings(query.text).any(|it| names_in(&it).any(|it| is_reader(&it)))
}

impl Locking<'_> {
    /// A statement may have made any key in these tables, among which may be the catalog. Whether or not it locks its
    /// reads, it ends here.
    pub async fn claim_written(
        &self,
        query: Query<'_>,
        mut tables: Vec<Relation>,
    ) -> Result<(), Trouble> {
        let has_changed_code = tables.extract_if(.., |it| *it == FUNCTIONS).count() > 0;
        if tables.extract_if(.., |it| *it == CATALOG).count() > 0 {
            Box::pin(self.guard_definitions(query, has_changed_code)).await?;
        }
        self.wait(self.claimant().take(tables.iter().map(Claim::any).collect())).await
    }

    /// For a statement that has changed the catalog. Nobody sees that yet, so no lock comes too late.
    async fn guard_definitions(
        &self,
        query: Query<'_>,
        has_changed_code: bool,
    ) -> Result<(), Trouble> {
        let (connection, part) = (self.connection, self.part);
        if !part.has_changed_catalog.swap(true, Relaxed) {
            self.wait(self.claimant().wait_for(vec![Claim::any(&CATALOG)])).await?;
        }
        let sources = Code::after(query, connection).await?.sources;
        let texts = || sources.iter().map(String::as_str).chain([query.text]);
        let alters = |kinds: &[&str]| {
            texts().any(|text| {
                let strings = Vec::from_iter(lex(text).filter_map(Lexeme::string));
                strings.iter().map(String::as_str).chain([text]).any(|text| {
                    lex(text)
                        .zip(lex(text).skip(1))
                        .any(|(verb, it)| verb.is_any(&["alter", "drop"]) && it.is_any(kinds))
                })
            })
        };
        if (has_changed_code
            || alters(&ALTERED)
            || connection.value(HAS_ADDED_MEANING, &[]).await?)
            && !part.has_changed_functions.swap(true, Relaxed)
        {
            self.wait(self.claimant().wait_for(vec![Claim::any(&FUNCTIONS)])).await?;
        }
        self.wait(self.claimant().wait_for(self.hiding_claims().await?)).await?;
        let rows =
            connection.query(UNGUARDED, &[&alters(&["schema"]), &connection.file.table]).await?;
        for table in Relation::all(&rows)? {
            self.command(&format!("LOCK {table} IN EXCLUSIVE MODE")).await?;
        }
        Ok(())
    }

    /// For a transaction that is about to commit.
    pub async fn claim_catalog(&self) -> Result<(), Trouble> {
        let Part { has_changed_catalog: catalog, has_changed_functions: functions, .. } = self.part;
        let all = [(CATALOG, catalog), (NAMES, catalog), (FUNCTIONS, functions)];
        let mut claims =
            Vec::from_iter(all.iter().filter(|it| it.1.load(Relaxed)).map(|it| Claim::any(&it.0)));
        if catalog.load(Relaxed) {
            claims.extend(Box::pin(self.hiding_claims()).await?);
        }
        self.wait(self.claimant().take(claims)).await
    }

    /// Whether a statement that has just run this code must keep [`FUNCTIONS`] as they are.
    pub async fn may_rest_on_code(&self, code: &Code) -> Result<bool, Trouble> {
        if code.has_immediate_functions || code.is_dynamic() || code.has_own_types {
            return Ok(true);
        }
        // Two mere definitions that kept them, and then changed one, would deadlock.
        let names = Vec::from_iter(&code.names);
        Ok(!names.is_empty() && self.connection.value(MAY_USE_OWN_TYPES, &[&names]).await?)
    }

    /// Keeps the user's functions and types as they are now.
    pub async fn claim_functions(&self) -> Result<(), Trouble> {
        let claim = Claim::absence(&FUNCTIONS, std::iter::empty(), false);
        Box::pin(self.claim_absences(vec![claim], &Default::default())).await
    }

    /// Keeps all of the catalog as it is now.
    pub async fn claim_whole_catalog(&self) -> Result<(), Trouble> {
        let claim = Claim::absence(&CATALOG, std::iter::empty(), false);
        Box::pin(self.claim_absences(vec![claim], &Default::default())).await
    }

    /// Does what the text alone shows to be needed. That spares a reader its second run. And a writer does not then
    /// wait with a table that a reader may want.
    pub async fn approach_catalog(&self, query: Query<'_>) -> Result<(), Trouble> {
        if query.begins_with(&DEFINITIONS) && lex(query.text).any(|it| it.is("if")) {
            self.claim_absences(
                vec![Claim::absence(&NAMES, std::iter::empty(), true)],
                &Default::default(),
            )
            .await?;
        }
        if query.begins_with(&DEFINITIONS) && !self.part.has_changed_catalog.load(Relaxed) {
            self.wait(self.claimant().wait_for(vec![Claim::any(&CATALOG)])).await
        } else if may_read(&Code::shown_by(query), query) {
            self.claim_whole_catalog().await
        } else {
            Ok(())
        }
    }
}
