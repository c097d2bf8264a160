//! All the code that a statement may run: its own text, and the functions, triggers, views, defaults, checks and
//! policies that it can reach, however deeply.
//!
//! This is never less than what runs, unless the code is [opaque](Code::is_opaque). So it can prove that a statement
//! does not do something. What it did do must be asked of PostgreSQL.

use std::collections::BTreeSet;

use amalgam_sql::{Lexeme, lex, names_in, spelled_out, words};
use tokio_postgres::Row;

use crate::{
    connection::{Connection, Trouble},
    declared::read_by_tree,
    query::Query,
};

/// The parsed code of the tables that the transaction has locked, or with `$1` of all, and what needs no table.
///
/// To print such code locks tables. So that is done only for the arguments of `set_config`, whose number is 2078.
/// `$NEAR` lets it use the catalog's indexes.
const ATTACHED: &str = "
    WITH held AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid()),
    attached (id, is_for_writes, tree, rule, expression) AS (
        SELECT ev_class, ev_type <> '1', ev_action::text, oid, NULL::pg_node_tree FROM pg_rewrite
                  WHERE oid >= 16384 AND ev_class $NEAR
        UNION ALL SELECT tgrelid, true, concat(':deferred ', tginitdeferred, ' :funcid ', tgfoid, ' ', tgqual), NULL, NULL
                  FROM pg_trigger WHERE tgfoid >= 16384 AND tgrelid $NEAR
        UNION ALL SELECT adrelid, true, adbin::text, NULL, adbin FROM pg_attrdef WHERE adrelid $NEAR
        UNION ALL SELECT conrelid, true, conbin::text, NULL, conbin FROM pg_constraint
                  WHERE oid >= 16384 AND conbin IS NOT NULL AND conrelid $NEAR
        UNION ALL SELECT polrelid, false, it::text, NULL, it
                  FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS sides (it) WHERE polrelid $NEAR
        UNION ALL SELECT attrelid, true, typdefaultbin::text, NULL, typdefaultbin
                  FROM pg_attribute, LATERAL (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid OFFSET 0) AS types
                  WHERE atttypid >= 16384 AND typdefaultbin IS NOT NULL AND attrelid $NEAR
        UNION ALL SELECT 0, false, concat(':funcid ', oid, ' '), NULL, NULL FROM pg_proc
                  WHERE oid >= 16384 AND provolatile <> 'i' AND prolang > 13 AND oid IN (
                      SELECT oprcode FROM pg_operator WHERE oid >= 16384
                      UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384))
    SELECT DISTINCT CASE WHEN $1 OR strpos(tree, ':funcid 2078 ') = 0 THEN ''
                         ELSE concat(pg_get_ruledef(rule), pg_get_expr(expression, id)) END, tree
    FROM attached WHERE tree IS NOT NULL AND ($1 OR id = 0 OR id = ANY(CASE
        WHEN is_for_writes THEN ARRAY(SELECT relation FROM held WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
        ELSE ARRAY(SELECT relation FROM held) END))";
/// The user's functions with these names or numbers. Languages 12 to 14 are the internal one, C and SQL.
///
/// One recursive query would find all at once. But its estimated cost makes PostgreSQL compile it, for seconds.
const FUNCTIONS: &str = "
    SELECT CASE WHEN prolang <= 13 THEN ''
                WHEN NOT $1 AND strpos(prosqlbody::text, ':funcid 2078 ') > 0 THEN pg_get_function_sqlbody(oid)
                ELSE prosrc END,
           concat(prosqlbody, proargdefaults, (
               SELECT concat(':funcid ', aggtransfn::oid, ' :funcid ', aggfinalfn::oid) FROM pg_aggregate WHERE aggfnoid = p.oid)),
           oid, proparallel = 's' AND provolatile <> 'i' AND prolang > 13 AS is_for_workers,
           provolatile = 'v' AND prolang NOT IN (12, 14, (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')) IS NOT FALSE AS is_foreign
    FROM pg_proc p WHERE oid >= 16384 AND (proname = ANY($2::text[]::name[]) OR oid = ANY($3))";
/// The names of PostgreSQL's own functions and tables.
const BUILT_IN: &str = "SELECT proname::text FROM pg_proc WHERE oid = ANY($1)
                        UNION ALL SELECT oid::regclass::text FROM pg_class WHERE oid = ANY($1)";
const FIRST_USER_ID: u32 = 16384;

/// These run SQL that is made as they go.
const DYNAMIC: [&str; 5] =
    ["execute", "query_to_xml", "query_to_xml_and_xmlschema", "ts_stat", "ts_rewrite"];
/// These only store or name code.
pub const DEFINITIONS: [&str; 6] = ["alter", "comment", "create", "drop", "grant", "revoke"];

#[derive(Default)]
pub struct Code {
    /// That of a `DO` block, and of all stored code.
    pub sources: Vec<String>,
    /// All names in those, and in the statement.
    pub names: BTreeSet<String>,
    /// The settings that parsed code reads. Nothing for one whose name it computes.
    pub settings_read: BTreeSet<Option<String>>,
    /// It has a function of the user's.
    pub has_functions: bool,
    /// The same, without the triggers that are left for the end.
    pub has_immediate_functions: bool,
    /// Some is volatile, and in a language that the adapter cannot read.
    is_foreign: bool,
    /// Some may read tables from a parallel worker.
    pub is_for_workers: bool,
    /// Some that is parsed has a locking clause.
    has_row_marks: bool,
}

impl Code {
    /// Only what the statement's own text runs.
    pub fn shown_by(query: Query<'_>) -> Self {
        let mut code = Self::default();
        let fills_table = || {
            let is_table = |it: &str| ["table", "materialized"].contains(&&*it.to_lowercase());
            query.begins_with(&["create"])
                && words(query.text).take(3).any(is_table)
                && lex(query.text).any(|it| it.is("select"))
        };
        if query.begins_with(&["do"]) {
            code.is_foreign =
                lex(query.text).any(|it| it.is("language")) && !query.mentions("plpgsql");
            lex(query.text).filter_map(Lexeme::string).for_each(|it| code.add(it));
        } else if !query.begins_with(&DEFINITIONS) || fills_table() {
            code.names.extend(names_in(query.text));
        }
        code
    }

    /// For a statement that has just run, and still has its locks.
    pub async fn after(query: Query<'_>, connection: &Connection) -> Result<Self, Trouble> {
        Self::read(query, connection, false).await
    }

    /// For one whose tables are not known yet.
    pub async fn before(query: Query<'_>, connection: &Connection) -> Result<Self, Trouble> {
        Self::read(query, connection, true).await
    }

    async fn read(
        query: Query<'_>,
        connection: &Connection,
        is_wide: bool,
    ) -> Result<Self, Trouble> {
        let mut code = Self::shown_by(query);
        let (mut words, mut ids) = (code.names.clone(), BTreeSet::new());
        code.sources.iter().for_each(|it| words.extend(words_in(it)));
        let near = if is_wide {
            "IS NOT NULL"
        } else {
            "= ANY(ARRAY(SELECT relation FROM held) || 0::oid)"
        };
        let (mut rows, mut found) = (
            connection.query(&ATTACHED.replace("$NEAR", near), &[&is_wide]).await?,
            BTreeSet::new(),
        );
        let (mut asked_words, mut asked_ids) = Default::default();
        let is_deferred = |it: &mut Row| it.get::<_, &str>(1).starts_with(":deferred t");
        let mut deferred = Some(Vec::from_iter(rows.extract_if(.., is_deferred)));
        loop {
            for row in &rows {
                let source: String = row.get(0);
                words.extend(names_in(&source).chain(words_in(&source)));
                ids.extend(ids_in(row.get(1)));
                code.settings_read.extend(read_by_tree(row.get(1)));
                code.has_row_marks |= row.get::<_, &str>(1).contains("{ROWMARKCLAUSE");
                code.add(source);
            }
            let (new_words, new_ids) =
                (Vec::from_iter(&words - &asked_words), Vec::from_iter(&ids - &asked_ids));
            if new_words.is_empty() && new_ids.is_empty() {
                let Some(rest) = deferred.take() else { break };
                (code.has_immediate_functions, rows) = (!found.is_empty(), rest);
                continue;
            }
            (asked_words, asked_ids) = (words.clone(), ids.clone());
            rows = connection.query(FUNCTIONS, &[&is_wide, &new_words, &new_ids]).await?;
            rows.retain(|it| found.insert(it.get::<_, u32>("oid")));
            code.is_foreign |= rows.iter().any(|it| it.get("is_foreign"));
            code.is_for_workers |= rows.iter().any(|it| it.get("is_for_workers"));
        }
        code.has_functions = !found.is_empty();
        let built_in = Vec::from_iter(ids.range(..FIRST_USER_ID));
        if !built_in.is_empty() {
            let rows = connection.query(BUILT_IN, &[&built_in]).await?;
            code.add(Vec::from_iter(rows.iter().map(|it| it.get::<_, &str>(0))).join(","));
        }
        Ok(code)
    }

    fn add(&mut self, source: String) {
        self.names.extend(names_in(&source));
        self.sources.push(source);
    }

    pub fn has_any(&self, names: &[&str]) -> bool {
        names.iter().any(|&it| self.names.contains(it))
    }

    pub fn is_dynamic(&self) -> bool {
        self.has_any(&DYNAMIC)
    }

    /// Whether it may have a clause such as `FOR UPDATE`.
    pub fn may_lock_rows(&self) -> bool {
        self.is_opaque()
            || self.has_row_marks
            || self.has_any(&["for"]) && self.has_any(&["update", "share"])
    }

    /// Whether it runs nothing of the user's, and so catches no error.
    pub fn is_built_in(&self) -> bool {
        !self.has_functions && !self.is_opaque()
    }

    /// Whether it may do what no source shows.
    pub fn is_opaque(&self) -> bool {
        self.is_foreign || self.is_dynamic()
    }

    /// The strings in it and in its statement, from which it may make SQL or names.
    pub fn strings<'a>(&'a self, text: &'a str) -> impl Iterator<Item = String> {
        let texts = self.sources.iter().map(String::as_str).chain([text]);
        texts.flat_map(lex).filter_map(Lexeme::string)
    }
}

/// Also those in its strings, and in any language, each as it is and in lower case.
fn words_in(source: &str) -> impl Iterator<Item = String> {
    let source = spelled_out(source);
    let words = source.split(|it: char| !it.is_alphanumeric() && it != '_').map(str::to_owned);
    BTreeSet::from_iter(words).into_iter().flat_map(|it| [it.to_ascii_lowercase(), it])
}

/// The functions and tables that parsed code uses.
fn ids_in(tree: &str) -> impl Iterator<Item = u32> {
    let pairs = tree.split(' ').zip(tree.split(' ').skip(1));
    let is_id = |field: &str| ["funcid", "fnoid", ":relid"].iter().any(|it| field.ends_with(it));
    pairs.filter(move |it| is_id(it.0)).filter_map(|it| it.1.parse().ok())
}
