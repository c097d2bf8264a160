//! What a statement's text says about the rows that it reads and writes.
//!
//! Only a statement on one table, with no subquery, has a [`Shape`]. Whatever the parser cannot read, or might
//! read otherwise than PostgreSQL, has none. To miss one costs only time, since its tables are then locked.

use std::ops::ControlFlow;

use amalgam::locks::Mode;
use amalgam_sql::{Kind, lex};
use sqlparser::{
    ast::{
        self, AssignmentTarget, BinaryOperator, ConflictTarget, DataType, Expr, FromTable,
        GroupByExpr, Ident, InTarget, LimitClause, ObjectName, OnConflictAction, OnInsert, SetExpr,
        Statement, TableFactor, TableObject, TableWithJoins, UnaryOperator, UpdateTableFromKind,
        Visit, Visitor,
    },
    dialect::PostgreSqlDialect,
    keywords::Keyword,
    parser::Parser,
    tokenizer::{Location, Token, TokenWithSpan, Tokenizer},
};

use crate::{
    paths::types_in,
    values::{Class, Source, Term},
};

/// Each word or operator may make the parser's tree deeper, and a tree is dropped by recursion.
const OPERATORS_MAX: usize = 4000;
/// The parser takes over 100 bytes for each one of a text, and no other statement runs meanwhile.
const BYTES_MAX: usize = 256 << 10;
/// Before a bracket, these are not the names of functions, or the parser reads them as such.
const NO_CALLS: [&str; 10] =
    ["and", "any", "conflict", "in", "not", "on", "or", "select", "values", "where"];
/// These look like columns to the parser, and are not.
const NO_COLUMNS: [&str; 7] = [
    "current_catalog",
    "current_role",
    "current_schema",
    "current_user",
    "session_user",
    "system_user",
    "user",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verb {
    Select,
    Insert,
    Update,
    Delete,
}

/// How a statement locks the rows that it finds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strength {
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Debug)]
pub struct Shape {
    pub verb: Verb,
    /// In quotes, and perhaps with its schema.
    pub table: String,
    pub strength: Strength,
    pub is_nowait: bool,
    /// For a `SELECT` that asks for no lock, the same text with `FOR SHARE`.
    pub sharing_text: Option<String>,
    /// Every row that it reads meets all of these.
    pub conditions: Vec<Condition>,
    /// It takes every row that meets them.
    pub is_bare: bool,
    /// It has `GROUP BY`, `HAVING` or `DISTINCT`, with which PostgreSQL locks no rows.
    pub is_grouped: bool,
    /// It stands for one table of a [join](crate::joins).
    pub is_in_join: bool,
    /// What an update, or an upsert that finds its row, sets.
    pub assigned: Vec<(String, Term)>,
    pub insert: Option<Insert>,
    pub calls: Vec<String>,
    /// The names after a dot. PostgreSQL takes one that is no column for a function.
    pub fields: Vec<String>,
    /// It names a type that may be the user's, with casts or checks of its own.
    pub has_other_types: bool,
    /// The names that it may use as types.
    pub types: Vec<String>,
    /// That of its text, without any semicolon.
    pub length: usize,
    has_backslash: bool,
}

/// These columns have one of these sets of values.
#[derive(Debug)]
pub struct Condition {
    pub columns: Vec<String>,
    pub choices: Choices,
}

#[derive(Debug)]
pub enum Choices {
    Listed(Vec<Vec<Term>>),
    /// As in `id = ANY($1)`.
    Array(Term),
}

#[derive(Debug)]
pub struct Insert {
    /// Empty if it names none.
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Term>>,
    pub on_conflict: OnConflict,
    /// The columns of the key whose conflicts it expects. Nothing if that is any key.
    pub target: Option<Vec<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OnConflict {
    Fail,
    DoNothing,
    DoUpdate,
}

impl Strength {
    pub fn mode(self) -> Mode {
        if self == Self::Share { Mode::Shared } else { Mode::Exclusive }
    }

    pub fn clause(self) -> &'static str {
        match self {
            Self::Share => "FOR SHARE",
            Self::NoKeyUpdate => "FOR NO KEY UPDATE",
            Self::Update => "FOR UPDATE",
        }
    }
}

/// A statement without a subquery, as the parser has read it.
pub struct Tree<'a> {
    pub statement: Statement,
    text: &'a str,
    clause: Option<Strength>,
    is_nowait: bool,
    calls: Vec<String>,
}

impl<'a> Tree<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        let (mut tokens, text) = tokenize(text)?;
        let (clause, is_nowait) = take_lock_clause(&mut tokens)?;
        let is_subquery = |it: &TokenWithSpan| is_word(it, "select") || is_word(it, "table");
        if tokens.iter().skip(1).any(is_subquery) {
            return None;
        }
        let calls = keywords_called(&tokens);
        Some(Self { statement: parse(tokens)?, text, clause, is_nowait, calls })
    }
}

/// Nothing unless it is one `SELECT`, which only reads.
pub fn plain_select(query: &ast::Query) -> Option<&ast::Select> {
    let SetExpr::Select(select) = &*query.body else { return None };
    (query.with.is_none() && query.locks.is_empty() && select.into.is_none()).then_some(select)
}

impl Shape {
    pub fn of(text: &str) -> Option<Self> {
        Self::of_tree(&Tree::of(text)?)
    }

    pub fn of_tree(tree: &Tree) -> Option<Self> {
        let clause = tree.clause;
        let shape = match &tree.statement {
            Statement::Query(query) => Self::of_select(query)?,
            Statement::Insert(insert) if clause.is_none() => Self::of_insert(insert)?,
            Statement::Update(update) if update.from.is_none() && clause.is_none() => {
                let shape = Self::new(Verb::Update, &update.table, update.selection.as_ref()?)?;
                Self { assigned: assignments(&update.assignments)?, ..shape }
            }
            Statement::Delete(delete) if delete.using.is_none() && clause.is_none() => {
                let FromTable::WithFromKeyword(tables) = &delete.from else { return None };
                Self::new(Verb::Delete, only(tables)?, delete.selection.as_ref()?)?
            }
            _ => return None,
        };
        shape.within(tree)
    }

    /// For one table of a join. It has the functions of the whole statement, and as yet no conditions.
    pub fn of_joined(table: &TableFactor, tree: &Tree) -> Option<Self> {
        let shape = Self::empty(Verb::Select, factor_name(table)?).within(tree)?;
        Some(Self { is_in_join: true, is_bare: false, fields: Vec::new(), ..shape })
    }

    fn within(mut self, Tree { statement, text, clause, is_nowait, calls }: &Tree) -> Option<Self> {
        if self.verb == Verb::Select {
            self.sharing_text = clause.is_none().then(|| format!("{text}\nFOR SHARE"));
            (self.strength, self.is_nowait) = (clause.unwrap_or(Strength::Share), *is_nowait);
        }
        (self.types, self.length) = (Vec::from_iter(types_in(text)), text.len());
        Self { calls: calls.clone(), has_backslash: text.contains('\\'), ..self }
            .note_names(statement)
    }

    pub fn draws_numbers(&self) -> bool {
        self.calls.iter().any(|it| it == "nextval")
    }

    /// The condition, in SQL, under which PostgreSQL reads its strings and arrays as the adapter does.
    pub fn is_read_alike(&self) -> String {
        let has_array = self.conditions.iter().any(|it| matches!(it.choices, Choices::Array(_)));
        let needs = [
            (true, "current_setting('client_encoding') = 'UTF8'"),
            (self.has_backslash, "current_setting('standard_conforming_strings') = 'on'"),
            (has_array || self.is_in_join, "current_setting('array_nulls') = 'on'"),
        ];
        Vec::from_iter(needs.iter().filter(|it| it.0).map(|it| it.1)).join(" AND ")
    }

    /// The inner statement of `UPDATE .. FROM (SELECT .. FOR UPDATE) old WHERE ..`, which is how to get a row's
    /// old values. That locks its row before any other.
    pub fn of_old_values(text: &str) -> Option<Self> {
        let Statement::Update(update) = parse(tokenize(text)?.0)? else { return None };
        let UpdateTableFromKind::AfterSet(sources) = update.from.as_ref()? else { return None };
        let TableWithJoins { relation, joins } = only(sources)?;
        let TableFactor::Derived { subquery, alias: Some(old), .. } = relation else { return None };
        let mut shape = Self::of(&subquery.to_string())?;
        let is_key =
            |column: &Ident| shape.conditions.iter().any(|it| it.columns == [name(column)]);
        let joins_on_key = |term: &&Expr| {
            let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = term else { return false };
            let (Expr::CompoundIdentifier(left), Expr::CompoundIdentifier(right)) =
                (&**left, &**right)
            else {
                return false;
            };
            let ([left, column], [right, same]) = (&left[..], &right[..]) else { return false };
            (name(left) == name(&old.name)) != (name(right) == name(&old.name))
                && name(column) == name(same)
                && is_key(column)
        };
        // Any other outer statement may find that it need not run this one.
        let is_needed = table_name(&update.table).as_ref() == Some(&shape.table)
            && conjuncts(update.selection.as_ref()?).iter().all(joins_on_key);
        shape.is_bare &= is_needed;
        (joins.is_empty() && shape.strength != Strength::Share).then_some(shape)
    }

    fn empty(verb: Verb, table: String) -> Self {
        let strength = if verb == Verb::Delete { Strength::Update } else { Strength::NoKeyUpdate };
        let (conditions, assigned, calls, fields) = Default::default();
        let (is_nowait, sharing_text, is_bare, insert) = (false, None, true, None);
        Self {
            verb,
            table,
            strength,
            is_nowait,
            sharing_text,
            conditions,
            is_bare,
            is_grouped: false,
            is_in_join: false,
            assigned,
            insert,
            calls,
            fields,
            has_other_types: false,
            types: Vec::new(),
            length: 0,
            has_backslash: false,
        }
    }

    fn new(verb: Verb, table: &TableWithJoins, condition: &Expr) -> Option<Self> {
        let mut shape = Self::empty(verb, table_name(table)?);
        for term in conjuncts(condition) {
            match Condition::of(term, &column) {
                Some(condition) => shape.conditions.push(condition),
                None if has_loose_or(term) => return None,
                None => shape.is_bare = false,
            }
        }
        Some(shape)
    }

    fn of_select(query: &ast::Query) -> Option<Self> {
        let select = plain_select(query)?;
        let mut shape = Self::new(Verb::Select, only(&select.from)?, select.selection.as_ref()?)?;
        shape.is_grouped = select.distinct.is_some()
            || select.having.is_some()
            || !matches!(&select.group_by, GroupByExpr::Expressions(it, _) if it.is_empty());
        shape.is_bare &= query.fetch.is_none()
            && !shape.is_grouped
            && match &query.limit_clause {
                None => true,
                Some(LimitClause::LimitOffset { limit: Some(limit), offset: None, .. }) => {
                    matches!(term(limit).source, Source::Integer(1..))
                }
                Some(_) => false,
            };
        Some(shape)
    }

    fn of_insert(insert: &ast::Insert) -> Option<Self> {
        let TableObject::TableName(table) = &insert.table else { return None };
        let source = insert.source.as_ref().filter(|_| insert.overriding.is_none())?;
        let ast::Query { with: None, limit_clause: None, fetch: None, body, .. } = &**source else {
            return None;
        };
        let SetExpr::Values(values) = &**body else { return None };
        let mut shape = Self::empty(Verb::Insert, quoted(table)?);
        let (mut on_conflict, mut target) = (OnConflict::Fail, None);
        if let Some(clause) = &insert.on {
            let OnInsert::OnConflict(clause) = clause else { return None };
            target = clause.conflict_target.as_ref().map(|target| match target {
                ConflictTarget::Columns { columns, predicate: None } => {
                    columns.iter().map(name).collect()
                }
                _ => Vec::new(),
            });
            on_conflict = match &clause.action {
                OnConflictAction::DoNothing => OnConflict::DoNothing,
                OnConflictAction::DoUpdate(update) => {
                    shape.assigned = assignments(&update.assignments)?;
                    OnConflict::DoUpdate
                }
            };
        }
        let columns = insert.columns.iter().map(column_name).collect::<Option<_>>()?;
        let rows = values.rows.iter().map(|row| row.content.iter().map(term).collect()).collect();
        Some(Self { insert: Some(Insert { columns, rows, on_conflict, target }), ..shape })
    }

    /// Notes every name that may be a function's. Gives up at any other way to a function or a table.
    fn note_names(mut self, statement: &Statement) -> Option<Self> {
        let walk = ast::visit_expressions(statement, |expr| {
            match expr {
                Expr::Function(call) => match call.name.0.last().and_then(|it| it.as_ident()) {
                    Some(last) if call.over.is_none() => self.calls.push(name(last)),
                    _ => return ControlFlow::Break(()),
                },
                Expr::Cast { data_type, .. } => {
                    self.has_other_types |= class(member(data_type).unwrap_or(data_type)).is_none()
                }
                Expr::TypedString(_) | Expr::Prefixed { .. } => self.has_other_types = true,
                Expr::CompoundIdentifier(parts) => self.fields.extend(parts.last().map(name)),
                Expr::CompoundFieldAccess { access_chain, .. }
                    if access_chain
                        .iter()
                        .all(|it| matches!(it, ast::AccessExpr::Subscript(_))) => {}
                Expr::CompoundFieldAccess { .. } | Expr::Subquery(_) | Expr::Exists { .. } => {
                    return ControlFlow::Break(());
                }
                Expr::In { target, .. } if !matches!(target, InTarget::List(_)) => {
                    return ControlFlow::Break(());
                }
                _ => {}
            }
            ControlFlow::Continue(())
        });
        // The catalog has these aggregates under other names.
        if self.calls.iter().any(|it| it == "json_arrayagg" || it == "json_objectagg") {
            self.calls.push("json_agg".into());
        }
        self.calls.sort();
        self.calls.dedup();
        walk.is_continue().then_some(self)
    }
}

impl Condition {
    /// `column` gives the name of an expression that is a column of the table.
    pub fn of(expr: &Expr, column: &impl Fn(&Expr) -> Option<String>) -> Option<Self> {
        let listed = |left: &Expr, choices: &[Expr]| {
            let columns: Vec<_> = members(left).iter().map(column).collect::<Option<_>>()?;
            let choices = Vec::from_iter(
                choices.iter().map(|it| Vec::from_iter(members(it).iter().map(term))),
            );
            let is_fixed =
                |it: &Vec<Term>| it.len() == columns.len() && it.iter().all(Term::is_fixed);
            choices
                .iter()
                .all(is_fixed)
                .then_some(Self { columns, choices: Choices::Listed(choices) })
        };
        match expr {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
                listed(left, std::slice::from_ref(right))
                    .or_else(|| listed(right, std::slice::from_ref(left)))
            }
            Expr::In { expr, target: InTarget::List(list), negated: false, .. } => {
                listed(expr, list)
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => match &**right {
                Expr::Array(array) => listed(left, &array.elem),
                array => {
                    let array = match bare(array) {
                        Expr::Cast { expr, data_type, .. } if term(expr).cast.is_none() => {
                            Term { cast: Some(class(member(data_type)?)?), ..term(expr) }
                        }
                        other => term(other),
                    };
                    let array =
                        Some(array).filter(|it| matches!(it.source, Source::Parameter(_)))?;
                    Some(Self { columns: vec![column(left)?], choices: Choices::Array(array) })
                }
            },
            _ => None,
        }
    }
}

pub fn has_loose_or(term: &Expr) -> bool {
    term.visit(&mut LooseOr::default()).is_break()
}

/// Finds an `OR` outside brackets. PostgreSQL lets that bind last, even if the parser has put it under an `AND`.
#[derive(Default)]
struct LooseOr {
    depth: usize,
}

impl Visitor for LooseOr {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.depth += usize::from(matches!(expr, Expr::Nested(_) | Expr::Function(_)));
        match expr {
            Expr::BinaryOp { op: BinaryOperator::Or, .. } if self.depth == 0 => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.depth -= usize::from(matches!(expr, Expr::Nested(_) | Expr::Function(_)));
        ControlFlow::Continue(())
    }
}

/// The tokens of one statement, and its text without the semicolons that trail it.
fn tokenize(text: &str) -> Option<(Vec<TokenWithSpan>, &str)> {
    // The parser takes more for white space than PostgreSQL.
    let is_odd = |it: char| it.is_whitespace() && !it.is_ascii_whitespace();
    if text.len() > BYTES_MAX || text.contains(is_odd) || text.contains("u&") || text.contains("U&")
    {
        return None;
    }
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().ok()?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    if !is_read_alike(text, &tokens) {
        return None;
    }
    let mut end = text.len();
    while let Some(semicolon) = tokens.pop_if(|it| it.token == Token::SemiColon) {
        end = offset(text, semicolon.span.start)?;
    }
    let is_flat = |it: &&TokenWithSpan| {
        use Token::{Comma, LParen, Number, Placeholder, RParen, SingleQuotedString};
        matches!(
            it.token,
            Comma | LParen | RParen | Number(..) | Placeholder(_) | SingleQuotedString(_)
        )
    };
    (tokens.iter().filter(|it| !is_flat(it)).count() <= OPERATORS_MAX)
        .then_some((tokens, &text[..end]))
}

/// Whether PostgreSQL finds the same strings and comments. Of escapes, only a doubled backslash is sure to mean the same.
fn is_read_alike(text: &str, tokens: &[TokenWithSpan]) -> bool {
    let hides_comment = |it: &TokenWithSpan| matches!(&it.token, Token::CustomBinaryOperator(it) if it.contains("--") || it.contains("/*"));
    let found = tokens.iter().filter_map(|it| match &it.token {
        Token::SingleQuotedString(it) | Token::EscapedStringLiteral(it) => Some(Some(it.clone())),
        Token::DollarQuotedString(it) => Some(Some(it.value.clone())),
        _ => None,
    });
    let strings = lex(text).filter(|it| it.kind == Kind::String).map(|it| {
        let is_plain =
            !it.source.starts_with(['e', 'E']) || !it.source.replace(r"\\", "").contains('\\');
        it.string().filter(|_| is_plain)
    });
    !tokens.iter().any(hides_comment) && (!text.contains('\\') || found.eq(strings))
}

/// The parser has forms of its own for some calls, such as `convert(..)`, which may be of the user's functions.
fn keywords_called(tokens: &[TokenWithSpan]) -> Vec<String> {
    let called = tokens.windows(3).filter_map(|it| match (&it[1].token, &it[2].token) {
        (Token::Word(word), Token::LParen)
            if word.keyword != Keyword::NoKeyword && !is_word(&it[0], "into") =>
        {
            Some(word.value.to_ascii_lowercase())
        }
        _ => None,
    });
    called.filter(|it| !NO_CALLS.contains(&&**it)).collect()
}

fn offset(text: &str, Location { line, column }: Location) -> Option<usize> {
    let start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    Some(start + text[start..].char_indices().nth(column as usize - 1)?.0)
}

fn parse(tokens: Vec<TokenWithSpan>) -> Option<Statement> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens);
    let statement = parser.parse_statement().ok()?;
    (parser.peek_token_ref().token == Token::EOF).then_some(statement)
}

/// Removes a final locking clause, not all of which the parser knows, and says whether it has `NOWAIT`.
/// Nothing if that clause would leave a row unlocked.
fn take_lock_clause(tokens: &mut Vec<TokenWithSpan>) -> Option<(Option<Strength>, bool)> {
    let last = tokens.iter().rposition(|it| is_word(it, "for") || it.token == Token::RParen);
    let Some(at) = last.filter(|&at| is_word(&tokens[at], "for")) else {
        return Some((None, false));
    };
    let words =
        Vec::from_iter(tokens.drain(at..).map(|it| it.token.to_string().to_ascii_lowercase()));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let (strength, rest) = match &words[1..] {
        ["share", rest @ ..] => (Strength::Share, rest),
        ["update", rest @ ..] => (Strength::Update, rest),
        ["no", "key", "update", rest @ ..] => (Strength::NoKeyUpdate, rest),
        _ => return None,
    };
    match rest {
        [] | ["of", _] => Some((Some(strength), false)),
        ["nowait"] | ["of", _, "nowait"] => Some((Some(strength), true)),
        _ => None,
    }
}

fn is_word(token: &TokenWithSpan, word: &str) -> bool {
    matches!(&token.token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

fn only<T>(items: &[T]) -> Option<&T> {
    items.first().filter(|_| items.len() == 1)
}

pub fn name(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn quoted(table: &ObjectName) -> Option<String> {
    let parts = table.0.iter().map(|part| Some(quote(&name(part.as_ident()?))));
    Some(parts.collect::<Option<Vec<_>>>().filter(|it| it.len() <= 2)?.join("."))
}

fn table_name(TableWithJoins { relation, joins }: &TableWithJoins) -> Option<String> {
    factor_name(relation).filter(|_| joins.is_empty())
}

fn factor_name(relation: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, alias, args: None, sample: None, .. } = relation else {
        return None;
    };
    let renames_columns = alias.as_ref().is_some_and(|it| !it.columns.is_empty());
    quoted(name).filter(|_| !renames_columns)
}

/// Nothing if it is a field of a column.
fn column_name(column: &ObjectName) -> Option<String> {
    only(&column.0)?.as_ident().map(name)
}

/// With one table, whatever qualifies a column can only be that table.
pub fn column(expr: &Expr) -> Option<String> {
    match bare(expr) {
        Expr::Identifier(it) if it.quote_style.is_none() && NO_COLUMNS.contains(&&*name(it)) => {
            None
        }
        Expr::Identifier(it) => Some(name(it)),
        Expr::CompoundIdentifier(parts) => parts.last().map(name),
        _ => None,
    }
}

fn assignments(all: &[ast::Assignment]) -> Option<Vec<(String, Term)>> {
    let mut assigned = Vec::new();
    for assignment in all {
        match &assignment.target {
            AssignmentTarget::ColumnName(it) => {
                assigned.push((column_name(it)?, term(&assignment.value)))
            }
            AssignmentTarget::Tuple(columns) => {
                for it in columns {
                    assigned.push((column_name(it)?, Term::default()));
                }
            }
        }
    }
    Some(assigned)
}

pub fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn members(expr: &Expr) -> &[Expr] {
    match bare(expr) {
        Expr::Tuple(members) => members,
        single => std::slice::from_ref(single),
    }
}

/// What `AND` joins.
pub fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    let (mut found, mut rest) = (Vec::new(), vec![condition]);
    while let Some(expr) = rest.pop() {
        match bare(expr) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                rest.extend([&**right, &**left])
            }
            Expr::BinaryOp { op: BinaryOperator::Or, .. } => found.push(expr),
            inner => found.push(inner),
        }
    }
    found
}

fn term(expr: &Expr) -> Term {
    let source = match bare(expr) {
        Expr::Cast { expr, data_type, .. } => {
            return match (term(expr), class(data_type)) {
                (Term { source, cast: None }, cast @ Some(_)) => Term { source, cast },
                _ => Term::default(),
            };
        }
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match term(expr) {
            Term { source: Source::Integer(number), cast: None } => Source::Integer(-number),
            _ => Source::Unknown,
        },
        Expr::Value(value) => match &value.value {
            ast::Value::Number(digits, false) => {
                digits.parse().map_or(Source::Unknown, Source::Integer)
            }
            ast::Value::SingleQuotedString(text) | ast::Value::EscapedStringLiteral(text) => {
                Source::Text(text.clone())
            }
            ast::Value::Null => Source::Null,
            ast::Value::Placeholder(it) => match it.strip_prefix('$').map(str::parse::<usize>) {
                Some(Ok(number @ 1..)) => Source::Parameter(number - 1),
                _ => Source::Unknown,
            },
            _ => Source::Unknown,
        },
        Expr::CompoundIdentifier(parts) => match &parts[..] {
            [table, column] if name(table) == "excluded" => Source::Excluded(name(column)),
            _ => Source::Unknown,
        },
        _ => Source::Unknown,
    };
    Term { source, cast: None }
}

/// Only for a cast that leaves a value of that class as it is.
fn class(kind: &DataType) -> Option<Class> {
    use DataType::{
        BigInt, CharacterVarying, Int, Int2, Int4, Int8, Integer, SmallInt, Text, Uuid, Varchar,
    };
    match kind {
        SmallInt(_) | Int(_) | Integer(_) | BigInt(_) | Int2(_) | Int4(_) | Int8(_) => {
            Some(Class::Integer)
        }
        Text | Varchar(None) | CharacterVarying(None) => Some(Class::Text),
        Uuid => Some(Class::Uuid),
        _ => None,
    }
}

/// Nothing unless it is the type of an array.
fn member(kind: &DataType) -> Option<&DataType> {
    match kind {
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(member, None)) => Some(member),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fixed_columns(text: &str) -> Option<String> {
        let columns = Shape::of(text)?.conditions.into_iter().flat_map(|it| it.columns);
        Some(Vec::from_iter(columns).join(" "))
    }

    #[test]
    fn a_column_is_fixed_only_if_every_row_that_is_read_has_one_of_the_listed_values() {
        for (text, columns) in [
            ("SELECT n FROM t WHERE id = $1; -- one", "id"),
            ("select f(a or b) from s.\"T\" where A = 'it''s' and b=2 limit 1 for update", "a b"),
            ("UPDATE t SET n = n - $2 WHERE id = $1 AND n >= $2 RETURNING n", "id"),
            ("DELETE FROM t WHERE (a = 1 OR b = 2) /* and c = 3 */ AND d = 4", "d"),
            ("DELETE FROM t WHERE NOT id = 1 AND id = 1 + n AND id <= 1", ""),
            ("INSERT INTO t (a) VALUES (1) ON CONFLICT (a) DO UPDATE SET n = t.n + 1", ""),
            ("INSERT INTO t AS old VALUES (1), (DEFAULT) ON CONFLICT DO NOTHING RETURNING *", ""),
            (
                "SELECT x.n AS n FROM t x WHERE (x.a = $1::INTEGER AND -2 = \"x\".\"B\") LIMIT $2",
                "a B",
            ),
            ("SELECT n FROM t WHERE id IN (1, $1) ORDER BY n FOR NO KEY UPDATE OF t NOWAIT", "id"),
            (
                "UPDATE t AS x SET n = 1 WHERE (a, b) IN ((1, 2), (3, 4)) AND c = ANY($1::int[])",
                "a b c",
            ),
            (
                "SELECT n FROM t WHERE id NOT IN (1) AND id IN (1, n) AND id <> ANY($1) AND id = ALL($1)",
                "",
            ),
            ("SELECT n FROM t WHERE id = 1 IS NOT TRUE AND id = 1.5 AND id = $1::varchar(2)", ""),
            (
                "SELECT n FROM t WHERE a = ANY(ARRAY[$1::int[]]) AND b = ANY(ARRAY['{x}'::text[]])",
                "",
            ),
            ("SELECT n FROM t WHERE current_role = 'a' AND id::text = 'a'", ""),
            ("SELECT n FROM t WHERE a BETWEEN false AND id = 1", ""),
            ("SELECT n FROM t WHERE CASE WHEN a AND id = 1 AND b THEN true ELSE true END", ""),
            ("SELECT n FROM t WHERE a = $$ AND id = 1 AND $$", ""),
            ("SELECT n FROM t WHERE true /* /* */ AND id = 1 AND true -- */", ""),
            ("SELECT n FROM t WHERE true -- \r AND id = 1", "id"),
        ] {
            assert_eq!(fixed_columns(text).as_deref(), Some(columns), "{text}");
        }
    }

    #[test]
    fn a_statement_that_may_read_other_rows_has_no_shape() {
        for text in [
            "SELECT n FROM t WHERE id = 1 AND true OR true",
            "SELECT n FROM t WHERE (id = 1 AND a IS DISTINCT FROM b OR true)",
            "SELECT n FROM t WHERE id = 1 -- \r OR true",
            "SELECT n FROM t, u WHERE id = 1",
            "SELECT n FROM t JOIN u USING (id) WHERE id = 1",
            "SELECT n FROM t x (n, id) WHERE id = 1",
            "SELECT n FROM t TABLESAMPLE SYSTEM (1) WHERE id = 1",
            "SELECT (SELECT n FROM u) FROM t WHERE id = 1",
            "SELECT (t).total FROM t WHERE id = 1",
            "SELECT n FROM t WHERE id = 1 AND n IN (TABLE u)",
            "SELECT n FROM t WHERE id = 1 UNION VALUES (1)",
            "SELECT n INTO u FROM t WHERE id = 1",
            "SELECT n FROM t WHERE id = 1 FOR KEY SHARE",
            "SELECT n FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED",
            "SELECT n FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED FOR SHARE",
            "SELECT n FROM t WHERE a = E'\\' AND id = 1 AND \\''",
            "SELECT n FROM t WHERE id = 1or true",
            "SELECT n FROM t WHERE id = 1; SELECT 1",
            "WITH t AS (DELETE FROM u RETURNING *) DELETE FROM t WHERE id = 1",
            "UPDATE t SET n = u.n FROM u WHERE id = 1",
            "DELETE FROM t USING u WHERE id = 1",
            "INSERT INTO t SELECT * FROM u",
            "INSERT INTO t (n, a) OVERRIDING USER VALUE VALUES (1, 3)",
            &format!("SELECT n{} FROM t WHERE id = 1", " + 1".repeat(100_000)),
        ] {
            let columns = fixed_columns(text).unwrap_or_default();
            assert!(
                Shape::of(text).is_none() || text.contains("DISTINCT") && columns.is_empty(),
                "{text:.99}"
            );
        }
    }

    #[test]
    fn a_lock_is_added_before_the_semicolon_and_after_a_comment() {
        for (text, start) in [
            ("SELECT 'é;\n' FROM t WHERE a = 1 ; ;", "SELECT 'é;\n' FROM t WHERE a = 1 "),
            ("SELECT FROM t WHERE a = 1 -- ;", "SELECT FROM t WHERE a = 1 -- ;"),
        ] {
            assert_eq!(Shape::of(text).unwrap().sharing_text, Some(format!("{start}\nFOR SHARE")));
        }
    }
}
