//! All the code that a statement may run: its own text, and the functions, triggers, views, defaults, checks and
//! policies that it can reach, however deeply.
//!
//! This is never less than what runs, unless the code is [opaque](Code::is_opaque). So it can prove that a statement
//! does not do something. What it did do must be asked of PostgreSQL.

use std::collections::BTreeSet;

use crate::{
    connection::{Connection, Trouble},
    lexer::{Kind, Lexeme, lex},
    query::Query,
    sql::words,
};

/// `$1` has the statement's names. A table's code counts if the transaction has locked that table. With `$2`, all
/// tables count, and dynamic SQL reaches all functions.
///
/// Parsed code is given as the names that it uses, since to print it locks tables. It is printed only for the
/// arguments of `set_config`, whose number is 2078. Languages 12 to 14 are the internal one, C and SQL.
const REACHED: &str = r"
    WITH RECURSIVE held AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid()),
    attached (id, is_for_writes, tree, rule, expression) AS (
        SELECT ev_class, ev_type <> '1', ev_action::text, oid, NULL::pg_node_tree FROM pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT tgrelid, true, concat(':funcid ', tgfoid, ' ', tgqual), NULL, NULL FROM pg_trigger
                  WHERE tgfoid >= 16384
        UNION ALL SELECT adrelid, true, adbin::text, NULL, adbin FROM pg_attrdef
        UNION ALL SELECT conrelid, true, conbin::text, NULL, conbin FROM pg_constraint
                  WHERE oid >= 16384 AND conbin IS NOT NULL
        UNION ALL SELECT polrelid, false, it::text, NULL, it
                  FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS sides (it)
        UNION ALL SELECT 0, true, typdefaultbin::text, NULL, typdefaultbin FROM pg_type
                  WHERE oid >= 16384 AND typdefaultbin IS NOT NULL
        UNION ALL SELECT 0, false, concat(':funcid ', oid, ' '), NULL, NULL FROM pg_proc
                  WHERE oid >= 16384 AND provolatile <> 'i' AND prolang > 13 AND oid IN (
                      SELECT oprcode FROM pg_operator WHERE oid >= 16384
                      UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384)),
    reached (source, tree, is_foreign, is_for_workers) AS (
        SELECT $1::text COLLATE pg_catalog.default, '' COLLATE pg_catalog.default, false, false
        UNION SELECT CASE WHEN $2 OR strpos(tree, ':funcid 2078 ') = 0 THEN ''
                          ELSE concat(pg_get_ruledef(rule), pg_get_expr(expression, id)) END, tree, false, false
              FROM attached WHERE $2 OR id = 0 OR id IN (SELECT relation FROM held WHERE NOT is_for_writes
                                                         OR mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
        UNION SELECT CASE WHEN prolang <= 13 THEN ''
                          WHEN NOT $2 AND strpos(prosqlbody::text, ':funcid 2078 ') > 0 THEN pg_get_function_sqlbody(p.oid)
                          ELSE prosrc END COLLATE pg_catalog.default,
                     concat(prosqlbody, proargdefaults, (
                         SELECT concat(':funcid ', aggtransfn::oid, ' :funcid ', aggfinalfn::oid, ' ')
                         FROM pg_aggregate WHERE aggfnoid = p.oid)) COLLATE pg_catalog.default,
                     provolatile = 'v' AND prolang NOT IN (12, 14, (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')),
                     proparallel = 's' AND provolatile <> 'i' AND prolang > 13
              FROM reached, LATERAL (
                  SELECT lower(source), regexp_split_to_array(' ' || lower(source), '\W+'), ARRAY(
                      SELECT it[1]::oid FROM regexp_matches(tree, '(?:funcid|fnoid) (\d+) ', 'g') AS it) OFFSET 0
              ) AS used (lowered, words, ids), pg_proc p
              WHERE p.oid >= 16384 AND (p.oid = ANY(ids) OR strpos(lowered, lower(proname::text COLLATE pg_catalog.default)) > 0
                  AND words @> regexp_split_to_array(lower(proname::text COLLATE pg_catalog.default), '\W+')))
    SELECT concat(source, E'\n;', (
               SELECT string_agg(CASE it[1] WHEN 'relid' THEN it[2]::oid::regclass::text ELSE it[2]::oid::regproc::text END, ',')
               FROM regexp_matches(tree, ':(relid|funcid) (\d+) ', 'g') AS it WHERE it[2]::oid < 16384)),
           is_foreign, is_for_workers
    FROM reached WHERE (source, tree) IS DISTINCT FROM ($1, '') OR is_foreign";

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
    /// Some is volatile, and in a language that the adapter cannot read.
    is_foreign: bool,
    /// Some may read tables from a parallel worker.
    pub is_for_workers: bool,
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
        let shown = Vec::from_iter(code.names.iter().chain(&code.sources).map(String::as_str));
        for row in connection.query(REACHED, &[&shown.join(" "), &is_wide]).await? {
            code.add(row.get(0));
            code.is_foreign |= row.get::<_, bool>(1);
            code.is_for_workers |= row.get::<_, bool>(2);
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

pub fn names_in(text: &str) -> impl Iterator<Item = String> {
    let is_name = |it: &Lexeme| {
        matches!(it.kind, Kind::Word | Kind::QuotedName)
            && !it.source.as_bytes()[0].is_ascii_digit()
    };
    lex(text).filter(is_name).map(|it| it.name().into_owned())
}
