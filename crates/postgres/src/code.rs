//! All the code that a statement may run: its own text, and the functions, triggers, views, defaults, checks and
//! policies that it can reach, however deeply.
//!
//! This is never less than what runs, unless the code is [opaque](Code::is_opaque). So it can prove that a statement
//! does not do something. What it did do must be asked of PostgreSQL.

use std::collections::BTreeSet;

use amalgam_sql::{
    Dynamic, Lexeme, dynamic_in, is_dynamic_name, lex, names_in, queries_given_to, spelled_out,
    words,
};

use crate::{
    connection::{Connection, Parameters, Trouble},
    declared::{made_by_tree, read_by_tree, texts_given_to},
    query::Query,
    record::column,
};

/// The parsed code of the tables that the transaction has locked, or with `$1` of all, and what needs no table.
///
/// To print such code locks tables. So that is done only for the arguments of `set_config`, whose number is 2078.
/// `$NEAR` lets it use the catalog's indexes, and `$KIND` may leave out what only a write runs.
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
    FROM attached WHERE tree IS NOT NULL AND $KIND AND ($1 OR id = 0 OR id = ANY(CASE
        WHEN is_for_writes THEN ARRAY(SELECT relation FROM held WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock'))
        ELSE ARRAY(SELECT relation FROM held) END))";
/// The user's functions with these names or numbers. Languages 12 to 14 are the internal one, C and SQL. Two of
/// PostgreSQL's extensions have stable functions in C that run SQL, which they are given whole or in pieces.
///
/// One recursive query would find all at once. But its estimated cost makes PostgreSQL compile it, for seconds.
const FUNCTIONS: &str = "
    SELECT CASE WHEN prolang <= 13 THEN ''
                WHEN NOT $1 AND strpos(prosqlbody::text, ':funcid 2078 ') > 0 THEN pg_get_function_sqlbody(oid)
                ELSE prosrc END,
           concat(prosqlbody, proargdefaults, (
               SELECT concat(':funcid ', aggtransfn::oid, ' :funcid ', aggfinalfn::oid) FROM pg_aggregate WHERE aggfnoid = p.oid)),
           oid, proparallel = 's' AND provolatile <> 'i' AND prolang > 13 AS is_for_workers,
           provolatile = 'v' AND prolang NOT IN (12, 14) AND lanname <> 'plpgsql' AS is_foreign,
           lanname = 'plpgsql' AS is_procedural, prolang > 14 AND lanname <> 'plpgsql' AS is_unreadable,
           proname::text, CASE WHEN probin ~ 'tablefunc|pgxml' AND prosrc ~ '^(crosstab|connectby|xpath_table)'
                               THEN prosrc ~ '^crosstab' END AS takes_whole_queries
    FROM pg_proc p, LATERAL (SELECT lanname FROM pg_language l WHERE l.oid = prolang) AS language WHERE oid >= 16384 AND (proname = ANY($2::text[]::name[]) OR oid = ANY($3))";
/// The names of PostgreSQL's own functions and tables.
const BUILT_IN: &str = "SELECT proname::text FROM pg_proc WHERE oid = ANY($1)
                        UNION ALL SELECT oid::regclass::text FROM pg_class WHERE oid = ANY($1)";
/// The tables and views with these names or numbers, and domains, whose checks have none.
const NAMED: &str = "= ANY(ARRAY(SELECT oid FROM pg_class WHERE relname = ANY($2::text[]::name[])) || $3::oid[] || 0::oid)";
/// The beginnings of the names of functions that read tables and views which no name in the code shows.
pub const EXPORTERS: [&str; 3] = ["table_to_xml", "schema_to_xml", "database_to_xml"];
/// How many levels of SQL within strings it reads.
const DEPTH_MAX: usize = 8;
const FIRST_USER_ID: u32 = 16384;

/// These only store or name code.
pub const DEFINITIONS: [&str; 6] = ["alter", "comment", "create", "drop", "grant", "revoke"];

/// With definitions and large objects, these are what a read-only transaction refuses.
const WRITERS: [&str; 14] = [
    "copy", "delete", "import", "insert", "label", "lowrite", "merge", "nextval", "reassign",
    "refresh", "setval", "share", "truncate", "update",
];

/// How much of the SQL that it runs is in its sources.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Visibility {
    #[default]
    Whole,
    /// All but some values, and the names of some tables or columns.
    Commands,
    /// It may run anything.
    Hidden,
}

/// Whose attached code counts.
#[derive(Clone, Copy, PartialEq)]
enum Tables {
    Locked,
    All,
    /// Those that it names, as far as they are only read.
    Named,
    /// All, as far as they are only read.
    Readable,
}

/// A function of an extension's that runs SQL.
struct Runner {
    id: u32,
    name: String,
    takes_whole_queries: bool,
}

#[derive(Default)]
pub struct Code {
    /// That of all stored code, and each string that runs as SQL, such as a `DO` block's.
    pub sources: Vec<String>,
    /// All names in those, and in the statement.
    pub names: BTreeSet<String>,
    /// The functions and tables that parsed code uses.
    pub ids: BTreeSet<u32>,
    /// The settings that parsed code reads. Nothing for one whose name it computes.
    pub settings_read: BTreeSet<Option<String>>,
    /// The same for those that it sets.
    pub settings_made: BTreeSet<Option<String>>,
    pub visibility: Visibility,
    /// It has a function of the user's.
    pub has_functions: bool,
    /// The same, without the triggers that are left for the end.
    pub has_immediate_functions: bool,
    /// Some that is parsed has a value of one of the user's types.
    pub has_own_types: bool,
    /// Some is volatile, and in a language that the adapter cannot read.
    pub is_foreign: bool,
    /// Some may read tables from a parallel worker.
    pub is_for_workers: bool,
    /// Some that is parsed has a locking clause.
    has_row_marks: bool,
    /// Some that is parsed is not a `SELECT`.
    has_parsed_writes: bool,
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
            code.add_dynamic(query.text, false, 0);
            // That is a block in another language.
            code.is_foreign = code.sources.is_empty();
            if code.is_foreign {
                code.sources.extend(lex(query.text).filter_map(Lexeme::string));
                code.names.extend(code.sources.iter().flat_map(|it| names_in(it)));
            }
        } else if !query.begins_with(&DEFINITIONS) || fills_table() {
            code.names.extend(names_in(query.text));
            if code.is_dynamic() {
                code.add_dynamic(query.text, false, 0);
            }
        }
        code
    }

    /// For a statement that has just run, and still has its locks.
    pub async fn after(query: Query<'_>, connection: &Connection) -> Result<Self, Trouble> {
        Self::read(query, connection, Tables::Locked).await
    }

    /// For one whose tables are not known yet.
    pub async fn before(query: Query<'_>, connection: &Connection) -> Result<Self, Trouble> {
        Self::read(query, connection, Tables::All).await
    }

    /// The same for one that will run read-only. It is whole only if its [`Visibility`] is.
    pub async fn named_by(query: Query<'_>, connection: &Connection) -> Result<Self, Trouble> {
        let code = Self::read(query, connection, Tables::Named).await?;
        match code.has_any_beginning(&EXPORTERS) {
            true => Self::read(query, connection, Tables::Readable).await,
            false => Ok(code),
        }
    }

    async fn read(
        query: Query<'_>,
        connection: &Connection,
        tables: Tables,
    ) -> Result<Self, Trouble> {
        let mut code = Self::shown_by(query);
        let (mut words, mut ids) = (code.names.clone(), BTreeSet::new());
        code.sources.iter().for_each(|it| words.extend(words_in(it)));
        let (near, kind) = match tables {
            Tables::Locked => ("= ANY(ARRAY(SELECT relation FROM held) || 0::oid)", "true"),
            Tables::All => ("IS NOT NULL", "true"),
            Tables::Named => (NAMED, "(id = 0 OR NOT is_for_writes)"),
            Tables::Readable => ("IS NOT NULL", "(id = 0 OR NOT is_for_writes)"),
        };
        let attached = &ATTACHED.replace("$NEAR", near).replace("$KIND", kind);
        let (is_unlocked, mut found) = (tables != Tables::Locked, BTreeSet::new());
        let (mut pieces, mut deferred) = (Vec::new(), Vec::new());
        let (mut trees, mut runners, mut given) = (Vec::new(), Vec::new(), BTreeSet::new());
        if tables != Tables::Named {
            for row in connection.query(attached, &[&is_unlocked]).await? {
                let piece: (String, String, bool) = (row.get(0)?, row.get(1)?, false);
                if piece.1.starts_with(":deferred t") { &mut deferred } else { &mut pieces }
                    .push(piece);
            }
        }
        let (mut deferred, mut asked_words, mut asked_ids) =
            (Some(deferred), BTreeSet::new(), BTreeSet::new());
        loop {
            for (source, tree, is_procedural) in pieces.drain(..) {
                words.extend(names_in(&source).chain(words_in(&source)));
                ids.extend(ids_in(&tree, &["funcid", "fnoid", ":relid"]));
                code.has_own_types |=
                    ids_in(&tree, &["type", "typeid"]).any(|it| it >= FIRST_USER_ID);
                code.settings_read.extend(read_by_tree(&tree));
                code.settings_made.extend(made_by_tree(&tree));
                code.has_row_marks |= tree.contains("{ROWMARKCLAUSE");
                code.has_parsed_writes |= ids_in(&tree, &[":commandType"]).any(|it| it != 1);
                code.add(source, is_procedural, 0);
                trees.push(tree);
            }
            for runner in
                runners.iter().filter(|_| matches!(tables, Tables::Named | Tables::Readable))
            {
                let Some(texts) = code.queries_of(runner, query, &trees) else {
                    code.visibility = Visibility::Hidden;
                    continue;
                };
                let texts = texts.into_iter().filter(|it| given.insert(it.clone()));
                pieces.extend(texts.map(|it| (it, String::new(), false)));
            }
            if !pieces.is_empty() {
                continue;
            }
            words.extend(code.names.iter().cloned());
            let (new_words, new_ids) =
                (Vec::from_iter(&words - &asked_words), Vec::from_iter(&ids - &asked_ids));
            if new_words.is_empty() && new_ids.is_empty() {
                let Some(rest) = deferred.take() else { break };
                (code.has_immediate_functions, pieces) = (!found.is_empty(), rest);
                continue;
            }
            (asked_words, asked_ids) = (words.clone(), ids.clone());
            let asked: Parameters = &[&is_unlocked, &new_words, &new_ids];
            if tables == Tables::Named {
                for row in connection.query(attached, asked).await? {
                    pieces.push((row.get(0)?, row.get(1)?, false));
                }
            }
            for row in connection.query(FUNCTIONS, asked).await? {
                if found.insert(row.get::<u32>("oid")?) {
                    code.is_foreign |= row.get::<bool>("is_foreign")?;
                    code.is_for_workers |= row.get::<bool>("is_for_workers")?;
                    if row.get("is_unreadable")? {
                        code.visibility = Visibility::Hidden;
                    }
                    if let Some(takes_whole_queries) = row.get("takes_whole_queries")? {
                        let (id, name) = (row.get("oid")?, row.get("proname")?);
                        runners.push(Runner { id, name, takes_whole_queries });
                    }
                    pieces.push((row.get(0)?, row.get(1)?, row.get("is_procedural")?));
                }
            }
        }
        code.has_functions = !found.is_empty();
        let built_in = Vec::from_iter(ids.range(..FIRST_USER_ID));
        if !built_in.is_empty() {
            let rows = connection.query(BUILT_IN, &[&built_in]).await?;
            code.add(column::<&str>(&rows)?.join(","), false, 0);
        }
        Ok(Self { ids, ..code })
    }

    /// What it makes this function run. Nothing unless all of that is constant.
    fn queries_of(
        &self,
        runner: &Runner,
        query: Query<'_>,
        trees: &[String],
    ) -> Option<Vec<String>> {
        let mut all = Vec::new();
        let sources = self.sources.iter().map(String::as_str).chain([query.text]);
        for dynamic in sources.flat_map(|it| queries_given_to(&runner.name, it)) {
            let Dynamic::Constant(text) = dynamic else { return None };
            all.push(text);
        }
        for tree in trees {
            all.extend(texts_given_to(runner.id, tree)?);
        }
        (runner.takes_whole_queries || all.is_empty()).then_some(all)
    }

    fn add(&mut self, source: String, is_procedural: bool, depth: usize) {
        self.names.extend(names_in(&source));
        self.add_dynamic(&source, is_procedural, depth);
        self.sources.push(source);
    }

    /// Adds the SQL that this source runs from strings.
    fn add_dynamic(&mut self, source: &str, is_procedural: bool, depth: usize) {
        for dynamic in dynamic_in(source, is_procedural) {
            match dynamic {
                Dynamic::Constant(text) if depth < DEPTH_MAX => self.add(text, true, depth + 1),
                Dynamic::Template(text) if depth < DEPTH_MAX => {
                    if self.visibility == Visibility::Whole {
                        self.visibility = Visibility::Commands;
                    }
                    self.add(text, true, depth + 1);
                }
                _ => self.visibility = Visibility::Hidden,
            }
        }
    }

    pub fn has_any(&self, names: &[&str]) -> bool {
        names.iter().any(|&it| self.names.contains(it))
    }

    pub fn has_any_beginning(&self, beginnings: &[&str]) -> bool {
        self.names.iter().any(|name| beginnings.iter().any(|it| name.starts_with(it)))
    }

    pub fn is_dynamic(&self) -> bool {
        self.names.iter().any(|it| is_dynamic_name(it))
    }

    /// Whether it may do anything that a read-only transaction may not.
    pub fn may_write(&self) -> bool {
        self.is_foreign
            || self.visibility > Visibility::Whole
            || self.has_parsed_writes
            || self.has_any(&WRITERS)
            || self.has_any(&DEFINITIONS)
            || self.names.iter().any(|it| it.starts_with("lo_"))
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
        self.is_foreign || self.is_dynamic() || self.visibility == Visibility::Hidden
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

/// The numbers that parsed code has in the fields whose names have these ends.
fn ids_in(tree: &str, fields: &[&str]) -> impl Iterator<Item = u32> {
    let pairs = tree.split(' ').zip(tree.split(' ').skip(1));
    let is_id = |field: &str| fields.iter().any(|it| field.ends_with(it));
    pairs.filter(move |it| is_id(it.0)).filter_map(|it| it.1.parse().ok())
}
