//! Keeps a name's meaning while a transaction that has used it is open.
//!
//! PostgreSQL locks the table that a name has led to, and not the absence of that name in the earlier schemas of the
//! search path. So a reader [claims](crate::claims) those schemas. Whoever gives one of them a name that another schema
//! has too waits for that claim. A tenant's new tables then wait only for those who search that tenant's schema.

use std::{collections::BTreeSet, iter::once, sync::atomic::Ordering::Relaxed};

use amalgam_sql::{Kind, Lexeme, lex};

use crate::{
    claims::Claim,
    code::Code,
    connection::Trouble,
    locking::Locking,
    query::Query,
    relation::{FUNCTIONS, PATHS},
    values::Value,
};

/// The schemas in which the transaction has made a name that may hide another. Each comes with whether `$user` may stand
/// for it, and whether a function's own search path may have it. A table's row in `pg_type` changes only with its name.
const HIDING: &str = "
    WITH names AS NOT MATERIALIZED (
        SELECT typname AS name, typnamespace AS home, xmin FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT relname, relnamespace, xmin FROM pg_class WHERE oid >= 16384 AND relkind = 'S')
    SELECT nspname::text, EXISTS (SELECT FROM pg_roles WHERE rolname = nspname),
           EXISTS (SELECT FROM pg_proc p WHERE p.oid >= 16384 AND (prosrc ~* 'search_path' OR EXISTS (
               SELECT FROM unnest(proconfig) AS setting WHERE setting LIKE 'search_path=%'
                  AND (strpos(setting, nspname) > 0 OR strpos(setting, '$user') > 0))))
    FROM pg_namespace WHERE oid IN (
        SELECT home FROM names new JOIN pg_namespace n ON n.oid = home
        WHERE (age(new.xmin) <= 0 OR age(n.xmin) <= 0) AND nspname !~ '^pg_' AND (
            EXISTS (SELECT FROM pg_type WHERE typname = name AND typnamespace <> home)
            OR EXISTS (SELECT FROM pg_class WHERE relname = name AND relnamespace <> home AND relkind = 'S')))";
/// Whether the transaction has changed the columns of a table that an older function, column, view or domain has as a type.
const HAS_CHANGED_ROW_TYPE: &str = "
    SELECT EXISTS (SELECT FROM pg_depend d JOIN pg_type y ON y.oid = refobjid
                   JOIN pg_type whole ON whole.oid = coalesce(nullif(y.typelem, 0), y.oid)
                   WHERE refclassid = 'pg_type'::regclass AND refobjid >= 16384 AND deptype = 'n' AND age(d.xmin) > 0
                     AND EXISTS (SELECT FROM pg_attribute a WHERE attrelid = whole.typrelid AND age(a.xmin) <= 0))";
/// Whether it has made a name that may hide a type in `public`, other than a table's. A simple statement claims no path for that.
const HIDES_PUBLIC_TYPE: &str = "
    SELECT EXISTS (SELECT FROM pg_type old JOIN pg_type new USING (typname) JOIN pg_namespace n ON n.oid = new.typnamespace
                   WHERE old.oid >= 16384 AND old.typnamespace = to_regnamespace('public') AND old.typelem = 0
                     AND (old.typrelid = 0 OR (SELECT relkind FROM pg_class c WHERE c.oid = old.typrelid) = 'c')
                     AND new.oid <> old.oid AND (age(new.xmin) <= 0 OR age(n.xmin) <= 0) AND nspname !~ '^pg_')";
/// A table or a view with one of these names, on which the transaction has no lock.
const UNLOCKED_ROW_TYPE: &str = "
    SELECT FROM pg_class WHERE relname = ANY($1::text[]::name[]) AND oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
       AND NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = pg_class.oid)";
/// After each of these, names come with their types.
const DECLARERS: [&str; 7] = [
    "declare",
    "json_table",
    "json_to_record",
    "json_to_recordset",
    "jsonb_to_record",
    "jsonb_to_recordset",
    "xmltable",
];
/// PostgreSQL cuts a longer name.
const NAME_BYTES_MAX: usize = 63;

/// The schemas in a value of `search_path`.
pub fn schemas_in(path: &str) -> Vec<String> {
    let (mut all, mut is_quoted) = (vec![String::new()], false);
    let mut chars = path.chars().peekable();
    while let (Some(next), Some(name)) = (chars.next(), all.last_mut()) {
        match next {
            '"' if is_quoted && chars.next_if_eq(&'"').is_some() => name.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => name.push(next),
            ',' => all.push(String::new()),
            _ if next.is_ascii_whitespace() => {}
            _ => name.push(next.to_ascii_lowercase()),
        }
    }
    all.iter_mut().for_each(|it| it.truncate(it.floor_char_boundary(NAME_BYTES_MAX)));
    all
}

/// The names that a text may use as types: in a cast, before a row in quotes, or in a list of variables or columns.
pub fn types_in(text: &str) -> BTreeSet<String> {
    let has = |word: &str| {
        text.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    };
    let (mut found, mut is_declaring) = (BTreeSet::new(), false);
    // A text may have megabytes, and no other statement runs meanwhile.
    let is_quoted = |(at, _): (usize, _)| text[..at].trim_end().ends_with(['\'', '$']);
    if !(text.contains("::")
        || ["cast", "declare", "to_record", "n_table", "xmltable"].into_iter().any(has)
        || text.match_indices('(').any(is_quoted))
    {
        return found;
    }
    // What came before the name in hand, and before its schema.
    let (mut before, mut lexemes) = (None::<Lexeme>, lex(text).peekable());
    while let Some(lexeme) = lexemes.next() {
        if lexeme.is(".") {
            continue;
        }
        let is_name = matches!(lexeme.kind, Kind::Word | Kind::QuotedName);
        let follows = |words: &[&str]| before.is_some_and(|it| it.is_any(words));
        let next = lexemes.peek().copied();
        let precedes = |words: &[&str]| next.is_some_and(|it| it.is_any(words));
        let precedes_row =
            || next.and_then(Lexeme::string).is_some_and(|it| it.trim_start().starts_with('('));
        is_declaring &= !lexeme.is("begin");
        if is_name
            && (follows(&["::"])
                || follows(&["as"]) && precedes(&[")", "[", "array"])
                || precedes_row()
                || is_declaring && !follows(&["declare", ";", ",", "(", "from", "join"]))
        {
            found.insert(lexeme.name().into_owned());
        }
        is_declaring |= lexeme.is_any(&DECLARERS);
        if !(is_name && precedes(&["."])) {
            before = Some(lexeme);
        }
    }
    found
}

impl Locking<'_> {
    /// Keeps anything new in the earlier of these schemas from hiding what is in the later ones. False if the catalog
    /// has changed since `era`, so that a name which was looked up in that must be looked up again.
    pub async fn claim_path(&self, schemas: &[String], era: u64) -> Result<bool, Trouble> {
        let earlier = schemas.split_last().map_or(&[][..], |it| it.1);
        let claims = earlier
            .iter()
            .map(|it| Claim::absence(&PATHS, once(("schema", &Value::Exact(it.clone()))), false));
        let claims = Vec::from_iter(claims);
        if self.claimant().has_all(&claims) {
            return Ok(true);
        }
        Box::pin(self.claim_absences(claims, &Default::default())).await?;
        Ok(era == self.adapter.promises.era.load(Relaxed))
    }

    /// What a transaction that has changed the catalog must claim, so that no name changes its meaning for an open reader.
    pub async fn hiding_claims(&self) -> Result<Vec<Claim>, Trouble> {
        let of = |name: &str| Claim::insert(&PATHS, once(("schema", &Value::Exact(name.into()))));
        let mut claims = Vec::new();
        for row in self.connection.query(HIDING, &[]).await? {
            claims.push(of(row.get(0)?));
            claims.extend(row.get::<bool>(1)?.then(|| of("$user")));
            claims.extend(row.get::<bool>(2)?.then(|| Claim::any(&FUNCTIONS)));
        }
        if self.connection.value(HAS_CHANGED_ROW_TYPE, &[]).await?
            || self.connection.value(HIDES_PUBLIC_TYPE, &[]).await?
        {
            claims.push(Claim::any(&FUNCTIONS));
        }
        Ok(claims)
    }

    /// Whether a statement that has just run may have used a table only as a type. PostgreSQL keeps no lock for that.
    pub async fn has_unlocked_row_type(
        &self,
        query: Query<'_>,
        code: &Code,
    ) -> Result<bool, Trouble> {
        let texts = code.sources.iter().map(String::as_str).chain([query.text]);
        let names = Vec::from_iter(texts.flat_map(types_in));
        Ok(!names.is_empty()
            && !self.connection.query(UNLOCKED_ROW_TYPE, &[&names]).await?.is_empty())
    }
}

#[test]
fn a_path_is_read_as_postgres_reads_it() {
    assert_eq!(schemas_in(r#""$user", My-App ,"a, ""B""#), ["$user", "my-app", "a, \"B"]);
}

#[test]
fn only_a_name_in_the_place_of_a_type_counts_as_one() {
    let text = r#"SELECT a AS b, c::d, CAST(e AS s."F"[]) FROM h AS i; DECLARE j g; k g BEGIN l m"#;
    assert_eq!(Vec::from_iter(types_in(text)), ["F", "d", "g"]);
}
