//! Recognises the statements that read no row but those that they lock.
//!
//! They are an `INSERT` of `VALUES`, and a `SELECT`, `UPDATE` or `DELETE` of one table whose `WHERE`
//! gives a value to each column of a unique key. The text has to be that plain, and the catalog has
//! to show that no trigger, policy or function reads anything behind it. To miss one costs only time.

use bytes::BytesMut;
use tokio_postgres::types::{IsNull, ToSql, Type};

use crate::{
    connection::{Connection, Parameters, Trouble},
    tokens::Token::{self, Literal, Parameter, Quoted, Sign},
};

/// Outside of brackets, these bring in other rows or tables.
const CLAUSES: [&str; 17] = [
    "distinct",
    "except",
    "fetch",
    "for",
    "from",
    "group",
    "having",
    "intersect",
    "into",
    "limit",
    "nothing",
    "offset",
    "order",
    "over",
    "union",
    "using",
    "window",
];

/// In parsed code, a call of one of PostgreSQL's own functions that read tables, such as `query_to_xml`. The catalog
/// notes no dependence on those.
const READS: &str = "':funcid (292[3-9]|293[0-8]|3685|3689|3690) '";

/// The text does not show where an operator, a cast or a domain's check is used, so one that may read
/// leaves no statement plain. Language 13 is C, in which extensions write theirs.
const HAS_UNNAMED_CALLS: &str = "EXISTS (
    SELECT FROM (SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT refobjid FROM pg_constraint c JOIN pg_depend ON classid = c.tableoid AND objid = c.oid
                  WHERE contypid >= 16384 AND refclassid = 'pg_proc'::regclass) AS unnamed (function)
    WHERE (SELECT provolatile <> 'i' AND prolang <> 13 FROM pg_proc WHERE oid = function AND oid >= 16384))";

/// In the order in which an `INSERT` without names fills them.
const COLUMNS: &str = "SELECT attname::text FROM pg_attribute
                       WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// The low bits of a trigger's type stand for each row, before, and insert. These run only once an update or a
/// delete has locked its row.
const FOR_A_ROW: &str = "tgtype & 1 = 1";
/// The same for an upsert, whose key a trigger may change before the insert.
const AFTER_THE_LOCK: &str = "tgtype & 1 = 1 AND tgtype & 6 <> 6";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verb {
    /// `is_exclusive` is nothing if the statement asks for no lock.
    Select {
        is_exclusive: Option<bool>,
    },
    Insert,
    Update,
    Delete,
}

/// What the text of such a statement says.
#[derive(Debug)]
pub struct Shape {
    pub verb: Verb,
    /// In quotes, and perhaps with its schema.
    table: String,
    /// The columns that the condition fixes, and their values.
    values: Vec<(String, Token)>,
    /// Its condition says no more than that, and it is not to give up at a lock.
    is_bare: bool,
    may_insert: bool,
    /// The names that may be those of functions.
    calls: Vec<String>,
}

/// What the catalog adds.
pub struct Key {
    /// With its schema.
    pub table: String,
    columns: Vec<String>,
}

/// The parts of `INSERT INTO t (columns) VALUES (values) ON CONFLICT (target) DO UPDATE`.
struct Upsert<'a> {
    columns: Option<Vec<String>>,
    values: Vec<&'a [Token]>,
    target: Vec<String>,
}

impl<'a> Upsert<'a> {
    fn of(tokens: &'a [Token]) -> Option<Self> {
        let names = |list| -> Option<Vec<String>> {
            let name = |item: &[Token]| match item {
                [name] => name.name().map(str::to_owned),
                _ => None,
            };
            items(list)?.into_iter().map(name).collect()
        };
        let (_, rest) = table(tokens.strip_prefix(&[word("insert"), word("into")])?)?;
        let (columns, rest) = cut(rest, "values")?;
        let (values, rest) = cut(rest, "on")?;
        let (target, rest) = cut(rest.strip_prefix(&[word("conflict")])?, "do")?;
        rest.first().filter(|it| it.is("update"))?;
        let columns = if columns.is_empty() { None } else { Some(names(columns)?) };
        Some(Self { columns, values: items(values)?, target: names(target)? })
    }
}

impl Shape {
    pub fn of(tokens: &[Token]) -> Option<Self> {
        let (first, rest) = tokens.split_first()?;
        if rest.iter().any(|it| it.is("select") || it.is("table") || *it == Sign('&')) {
            return None;
        }
        let (verb, table, own, condition) = match first.name()? {
            "select" => {
                let (rest, is_exclusive) = without_lock(rest);
                let rest = rest.strip_suffix(&[word("limit"), Literal("1".into())]).unwrap_or(rest);
                let (list, rest) = cut(rest, "from")?;
                let (table, rest) = table(rest)?;
                (Verb::Select { is_exclusive }, table, list, rest.strip_prefix(&[word("where")])?)
            }
            "update" => {
                let (table, rest) = table(rest)?;
                let (list, condition) = cut(rest.strip_prefix(&[word("set")])?, "where")?;
                (Verb::Update, table, list, condition)
            }
            "delete" => {
                let (table, rest) = table(rest.strip_prefix(&[word("from")])?)?;
                (Verb::Delete, table, &[][..], rest.strip_prefix(&[word("where")])?)
            }
            "insert" => {
                let (table, rest) = table(rest.strip_prefix(&[word("into")])?)?;
                cut(rest, "values")?;
                (Verb::Insert, table, rest, &[][..])
            }
            _ => return None,
        };
        let has_any = |tokens, words: &[&str]| words.iter().any(|it| cut(tokens, it).is_some());
        if has_any(own, &CLAUSES) || has_any(condition, &CLAUSES) {
            return None;
        }
        let mut rest = cut(condition, "returning").map_or(condition, |(condition, _)| condition);
        // With any of these, an AND need not join two things that must both hold.
        if has_any(rest, &["or", "between", "case"]) {
            return None;
        }
        let (mut values, mut terms) = (Vec::new(), 0);
        while !rest.is_empty() {
            terms += 1;
            let term;
            (term, rest) = cut(rest, "and").unwrap_or((rest, &[]));
            if let [column, Sign('='), value @ (Literal(_) | Parameter(_))] = term {
                values.extend(column.name().map(|name| (name.to_owned(), value.clone())));
            }
        }
        let pairs = own.windows(2).chain(condition.windows(2));
        let calls = pairs.filter_map(|pair| match pair {
            [name, Sign('(')] | [Sign('.'), name] => name.name().map(str::to_owned),
            _ => None,
        });
        let is_bare = values.len() == terms && !tokens.iter().any(|it| it.is("nowait"));
        Some(Self {
            verb,
            table,
            values,
            is_bare,
            may_insert: verb == Verb::Insert,
            calls: calls.collect(),
        })
    }

    /// The row that a statement locks of its own accord, before any other. That may also be in
    /// `UPDATE .. FROM (SELECT .. FOR UPDATE) old WHERE ..`, which is how to get a row's old values.
    pub fn of_first_lock(tokens: &[Token]) -> Option<Self> {
        if let Some(shape) = Self::of(tokens) {
            let locks = !matches!(shape.verb, Verb::Insert | Verb::Select { is_exclusive: None });
            return locks.then_some(shape);
        }
        let (target, rest) = cut(tokens.strip_prefix(&[word("update")])?, "from")?;
        let (source, condition) = cut(rest, "where")?;
        let ([Sign('('), select @ .., Sign(')'), old]
        | [Sign('('), select @ .., Sign(')'), _, old]) = source
        else {
            return None;
        };
        let shape =
            Self::of(select).filter(|it| it.verb == Verb::Select { is_exclusive: Some(true) })?;
        // Any other outer statement may find that it need not run this one.
        let is_needed = table(target).is_some_and(|(name, _)| name == shape.table)
            && shape.is_join_on_key(condition, old);
        Some(Self { is_bare: shape.is_bare && is_needed, ..shape })
    }

    /// An `INSERT` that would be plain but for `ON CONFLICT DO NOTHING`.
    pub fn of_timid_insert(tokens: &[Token]) -> Option<Self> {
        let (before, after) = cut(tokens, "nothing")?;
        let rest = [before.strip_suffix(&[word("do")])?, after].concat();
        Self::of(&rest).filter(|it| it.verb == Verb::Insert)
    }

    /// An `INSERT` of one row with `ON CONFLICT (..) DO UPDATE`, as the update that it is if that row is there.
    pub async fn of_upsert(
        tokens: &[Token],
        connection: &Connection,
    ) -> Result<Option<Self>, Trouble> {
        let Some((shape, upsert)) = Self::of(tokens).zip(Upsert::of(tokens)) else {
            return Ok(None);
        };
        let columns = match upsert.columns {
            Some(named) => named,
            None => {
                let rows = connection.query(COLUMNS, &[&shape.table]).await?;
                rows.iter().map(|row| row.get(0)).collect()
            }
        };
        let value =
            |name: String| match upsert.values.get(columns.iter().position(|it| *it == name)?)? {
                [value @ (Literal(_) | Parameter(_))] => Some((name, value.clone())),
                _ => None,
            };
        let values = upsert.target.into_iter().map(value).collect::<Option<_>>();
        Ok(values.map(|values| Self { verb: Verb::Update, values, is_bare: true, ..shape }))
    }

    /// Whether a condition only matches columns that this statement fixes with those of `old`.
    fn is_join_on_key(&self, condition: &[Token], old: &Token) -> bool {
        let condition = cut(condition, "returning").map_or(condition, |(condition, _)| condition);
        condition.split(|it| it.is("and")).all(|term| match term {
            [left, Sign('.'), column, Sign('='), right, Sign('.'), same] => {
                (left.name() == old.name()) != (right.name() == old.name())
                    && column == same
                    && self.values.iter().any(|(name, _)| column.name() == Some(name))
            }
            _ => false,
        })
    }

    /// An upsert locks a row only if that matches in all the columns that it names.
    pub fn names_a_row_by(&self, key: &Key) -> bool {
        !self.may_insert || self.is_sure_of(key)
    }

    /// Whether others may lock its row too.
    pub fn shares(&self) -> bool {
        matches!(self.verb, Verb::Select { is_exclusive: None | Some(false) })
    }

    /// Whether it is sure to wait for the row with this key, if there is one.
    pub fn is_sure_of(&self, key: &Key) -> bool {
        self.is_bare && self.values.len() == key.columns.len()
    }

    /// Asks the catalog afresh each time, since a table may get a trigger or lose its key. The names
    /// are part of the text, so that PostgreSQL plans this only once.
    pub async fn find_key(&self, connection: &Connection) -> Result<Option<Key>, Trouble> {
        self.look_up(connection, "false").await
    }

    /// The key of the row that it locks before any other, although triggers and cascades may then read anything.
    pub async fn find_first_key(&self, connection: &Connection) -> Result<Option<Key>, Trouble> {
        if self.values.is_empty() || !matches!(self.verb, Verb::Update | Verb::Delete) {
            return Ok(None);
        }
        // Only an upsert runs the triggers of an insert.
        self.look_up(connection, if self.may_insert { AFTER_THE_LOCK } else { FOR_A_ROW }).await
    }

    /// Triggers for which `harmless` holds do not count.
    async fn look_up(
        &self,
        connection: &Connection,
        harmless: &str,
    ) -> Result<Option<Key>, Trouble> {
        let quote = |name: &String| format!("'{}'", name.replace('\'', "''"));
        let list = |names: Vec<String>| format!("ARRAY[{}]::name[]", names.join(", "));
        let columns = list(self.values.iter().map(|(column, _)| quote(column)).collect());
        let key = match self.verb {
            Verb::Insert => "ARRAY[]::text[]".into(),
            _ => format!(
                "(SELECT array_agg(attname::text ORDER BY attnum) FROM pg_index, pg_attribute
                  WHERE indrelid = t.oid AND indisunique AND indimmediate AND indisvalid
                    AND indpred IS NULL AND indexprs IS NULL
                    AND attrelid = t.oid AND attnum = ANY((indkey::int2[])[0:indnkeyatts - 1])
                  GROUP BY indexrelid HAVING every(attname = ANY({columns}))
                  ORDER BY indexrelid LIMIT 1)"
            ),
        };
        let mut text = format!(
            "SELECT format('%s.%I', relnamespace::regnamespace, relname), {key}
             FROM pg_class t WHERE t.oid = to_regclass({}) AND t.oid >= 16384 AND relkind = 'r'
               AND NOT (relhassubclass OR relhasrules OR relrowsecurity) AND NOT {HAS_UNNAMED_CALLS}
               AND NOT EXISTS (SELECT FROM pg_constraint WHERE contypid >= 16384 AND conbin::text ~ {READS})
               AND current_setting('transaction_isolation') = 'read committed'
               AND current_setting('transaction_read_only') = 'off'",
            quote(&self.table)
        );
        if !self.calls.is_empty() {
            // Of PostgreSQL's own functions, those that run a query are not safe in parallel.
            text += &format!(
                " AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = ANY({})
                    AND (prokind <> 'f' OR proretset OR provolatile <> 'i'
                         AND (oid >= 16384 OR proparallel <> 's' AND proname NOT IN ('nextval', 'random'))))",
                list(self.calls.iter().map(quote).collect())
            );
        }
        if !matches!(self.verb, Verb::Select { .. }) {
            let action = if self.verb == Verb::Delete { "confdeltype" } else { "confupdtype" };
            text += &format!(
                " AND NOT EXISTS (SELECT FROM pg_trigger g LEFT JOIN pg_constraint c ON c.oid = tgconstraint
                    WHERE tgrelid = t.oid AND NOT ({harmless})
                      AND (NOT tgisinternal OR tgfoid >= 16384 OR confrelid = t.oid AND {action} NOT IN ('a', 'r')))
                  AND NOT EXISTS (SELECT FROM pg_depend d JOIN pg_proc p ON p.oid = refobjid
                    WHERE refclassid = 'pg_proc'::regclass AND provolatile <> 'i' AND prolang <> 13
                      AND (classid, objid) IN (
                        SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = t.oid UNION ALL
                        SELECT 'pg_type'::regclass, atttypid FROM pg_attribute
                        WHERE attrelid = t.oid AND atttypid >= 16384 UNION ALL
                        SELECT tableoid, oid FROM pg_constraint WHERE conrelid = t.oid))
                  AND NOT EXISTS (SELECT FROM (
                        SELECT adbin FROM pg_attrdef WHERE adrelid = t.oid UNION ALL
                        SELECT (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid) FROM pg_attribute
                        WHERE attrelid = t.oid AND atttypid >= 16384 UNION ALL
                        SELECT conbin FROM pg_constraint WHERE conrelid = t.oid) AS code (tree)
                    WHERE tree::text ~ {READS})"
            );
        }
        let rows = connection.query(&text, &[]).await?;
        Ok(rows
            .first()
            .and_then(|row| Some(Key { table: row.get(0), columns: row.get::<_, Option<_>>(1)? })))
    }

    /// Statements for which this is the same are about the same row. Without the parameters' types it
    /// guesses those, and may then give a name that nobody else has.
    pub fn row(
        &self,
        key: &Key,
        types: Option<&[Type]>,
        parameters: Parameters<'_>,
    ) -> Option<String> {
        let value = |column: &String| match &self.values.iter().find(|it| it.0 == *column)?.1 {
            Literal(text) => Some(text.clone()),
            Parameter(number) => {
                let (index, mut bytes) = (number.checked_sub(1)?, BytesMut::new());
                let value = *parameters.get(index)?;
                let kind = types.map_or_else(|| likely_type(value), |it| it.get(index).cloned())?;
                let IsNull::No = value.to_sql_checked(&kind, &mut bytes).ok()? else { return None };
                Some(match kind {
                    Type::INT2 => i16::from_be_bytes(bytes[..].try_into().ok()?).to_string(),
                    Type::INT4 => i32::from_be_bytes(bytes[..].try_into().ok()?).to_string(),
                    Type::INT8 => i64::from_be_bytes(bytes[..].try_into().ok()?).to_string(),
                    Type::TEXT | Type::VARCHAR => String::from_utf8(bytes.into()).ok()?,
                    _ => format!("\\{kind} {bytes:x}"),
                })
            }
            _ => None,
        };
        let values: Vec<_> = key.columns.iter().map(value).collect::<Option<_>>()?;
        (!values.is_empty()).then(|| format!("{} {:?} {values:?}", key.table, key.columns))
    }
}

/// What PostgreSQL is likely to take this for. Its own types have low numbers.
fn likely_type(value: &(dyn ToSql + Sync)) -> Option<Type> {
    let mut all = [Type::TEXT].into_iter().chain((0..5000).filter_map(Type::from_oid));
    all.find(|it| value.to_sql_checked(it, &mut BytesMut::new()).is_ok())
}

fn word(word: &str) -> Token {
    Token::Word(word.into())
}

/// What comes before and after the first `word` that is outside of all brackets.
fn cut<'a>(tokens: &'a [Token], word: &str) -> Option<(&'a [Token], &'a [Token])> {
    let mut depth = 0;
    let at = tokens.iter().position(|token| {
        depth += i32::from(matches!(token, Sign('(' | '[')))
            - i32::from(matches!(token, Sign(')' | ']')));
        depth == 0 && token.is(word)
    })?;
    Some((&tokens[..at], &tokens[at + 1..]))
}

/// What the commas divide in one pair of brackets, if there is nothing else.
fn items(tokens: &[Token]) -> Option<Vec<&[Token]>> {
    let [Sign('('), inside @ .., Sign(')')] = tokens else { return None };
    let (mut depth, mut is_one) = (0, true);
    let items = Vec::from_iter(inside.split(|token| {
        depth += i32::from(matches!(token, Sign('(' | '[')))
            - i32::from(matches!(token, Sign(')' | ']')));
        is_one &= depth >= 0;
        depth == 0 && *token == Sign(',')
    }));
    is_one.then_some(items)
}

fn table(tokens: &[Token]) -> Option<(String, &[Token])> {
    let quote = |token: &Token| Some(format!("\"{}\"", token.name()?.replace('"', "\"\"")));
    match tokens {
        [schema, Sign('.'), name, rest @ ..] => {
            Some((format!("{}.{}", quote(schema)?, quote(name)?), rest))
        }
        [name @ (Token::Word(_) | Quoted(_)), rest @ ..] => Some((quote(name)?, rest)),
        _ => None,
    }
}

/// A `SELECT` without its locking clause, and whether that is for an exclusive lock.
fn without_lock(tokens: &[Token]) -> (&[Token], Option<bool>) {
    let Some((rest, clause)) = cut(tokens, "for") else { return (tokens, None) };
    let clause = clause.strip_suffix(&[word("nowait")]).unwrap_or(clause);
    match Vec::from_iter(clause.iter().map(|it| it.name().unwrap_or_default()))[..] {
        ["share"] => (rest, Some(false)),
        ["update"] | ["no", "key", "update"] => (rest, Some(true)),
        _ => (tokens, None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fixed_columns(text: &str) -> Option<String> {
        let shape = Shape::of(&crate::tokens::split(text)?.0)?;
        Some(Vec::from_iter(shape.values.into_iter().map(|(column, _)| column)).join(" "))
    }

    #[test]
    fn a_row_has_the_same_name_before_its_statement_is_parsed() {
        let tokens = crate::tokens::split("DELETE FROM t WHERE a = $1 AND b = $2 AND c = $3");
        let shape = Shape::of(&tokens.unwrap().0).unwrap();
        let key = Key { table: "t".into(), columns: ["a", "b", "c"].map(String::from).into() };
        let parameters: Parameters = &[&7_i64, &"tea", &vec![1_u8]];
        let parsed = shape.row(&key, Some(&[Type::INT8, Type::VARCHAR, Type::BYTEA]), parameters);
        assert!(parsed.is_some() && shape.is_sure_of(&key));
        assert_eq!(shape.row(&key, None, parameters), parsed);
    }

    #[test]
    fn only_an_upsert_of_one_row_that_names_its_key_is_taken_for_one() {
        for (text, is_one) in [
            ("t VALUES (f(1, 2), 3) ON CONFLICT (a) DO UPDATE SET n = 1", true),
            ("t (n, a) VALUES (1, 3) ON CONFLICT (a) DO UPDATE SET n = 1", true),
            ("t VALUES (1, 2), (3, 4) ON CONFLICT (a) DO UPDATE SET n = 1", false),
            (
                "t (n, a) OVERRIDING USER VALUE VALUES (1, 3) ON CONFLICT (a) DO UPDATE SET n = 1",
                false,
            ),
            ("t VALUES (1, 3) ON CONFLICT (a) WHERE (n > 1) DO UPDATE SET n = 1", false),
            ("t VALUES (1, 3) ON CONFLICT (lower(a)) DO UPDATE SET n = 1", false),
            ("t VALUES (1, 3) ON CONFLICT (a) DO NOTHING", false),
        ] {
            let tokens = crate::tokens::split(&format!("INSERT INTO {text}")).unwrap().0;
            assert_eq!(
                Upsert::of(&tokens).map(|it| it.values.len()),
                is_one.then_some(2),
                "{text}"
            );
        }
    }

    #[test]
    fn a_column_is_fixed_only_if_every_row_that_is_read_has_that_value() {
        for (text, columns) in [
            ("SELECT n FROM t WHERE id = $1; -- one", "id"),
            ("select f(a or b) from s.\"T\" where A = 'it''s' and b=2 limit 1 for update", "a b"),
            ("UPDATE t SET n = n - $2 WHERE id = $1 AND n >= $2 RETURNING n", "id"),
            ("DELETE FROM t WHERE (a = 1 OR b = 2) /* and c = 3 */ AND d = 4", "d"),
            ("DELETE FROM t WHERE NOT id = 1 AND id = 1 + n AND id <= 1", ""),
            ("INSERT INTO t (a) VALUES (1) ON CONFLICT (a) DO UPDATE SET n = t.n + 1", ""),
        ] {
            assert_eq!(fixed_columns(text).as_deref(), Some(columns), "{text}");
        }
        for text in [
            "SELECT n FROM t WHERE id = 1 AND true OR true",
            "SELECT n FROM t WHERE a BETWEEN false AND id = 1",
            "SELECT n FROM t WHERE CASE WHEN a AND id = 1 AND b THEN true ELSE true END",
            "SELECT n FROM t, u WHERE id = 1",
            "SELECT (SELECT n FROM u) FROM t WHERE id = 1",
            "SELECT n FROM t WHERE id = 1 AND n IN (TABLE u)",
            "SELECT n FROM t WHERE id = 1 FOR KEY SHARE",
            "SELECT n FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED",
            "SELECT n FROM t WHERE a = $$ AND id = 1 AND $$",
            "SELECT n FROM t WHERE a = E'\\' AND id = 1 AND \\''",
            "SELECT n FROM t WHERE true /* /* */ AND id = 1 AND true -- */",
            "SELECT n FROM t WHERE id = 1or true",
            "UPDATE t SET n = u.n FROM u WHERE id = 1",
            "DELETE FROM t USING u WHERE id = 1",
            "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
            "INSERT INTO t SELECT * FROM u",
        ] {
            assert_eq!(fixed_columns(text), None, "{text}");
        }
    }
}
