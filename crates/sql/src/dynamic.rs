//! Dynamic SQL: all the ways in which code runs a text as a statement.

use crate::{
    lexer::{Kind, Lexeme, lex, lex_as},
    statements::readings,
};

/// PostgreSQL's functions that run a query which they are given, each with its numbers in `pg_proc`.
pub const QUERY_RUNNERS: [(&str, &[u32]); 5] = [
    ("query_to_xml", &[2924]),
    ("query_to_xmlschema", &[2927]),
    ("query_to_xml_and_xmlschema", &[2930]),
    ("ts_rewrite", &[3685]),
    ("ts_stat", &[3689, 3690]),
];
/// PL/pgSQL's command, and PL/Python's function.
const EXECUTE: &str = "execute";
/// That command follows one of these, and a variable may then be called `function`.
const BEFORE_EXECUTE: [&str; 8] = [";", "begin", "else", "for", "in", "loop", "query", "then"];
/// These make one name or one string of any value.
const QUOTERS: [(&str, &str); 3] =
    [("quote_ident", "%I"), ("quote_literal", "%L"), ("quote_nullable", "%L")];
/// A name after one of these is not that of a function which is called.
const BEFORE_TABLES: [&str; 7] = ["exists", "index", "into", "on", "references", "table", "view"];

/// What one use of dynamic SQL will run.
#[derive(Clone, Debug, PartialEq)]
pub enum Dynamic {
    /// This text.
    Constant(String),
    /// This text, with a name for each `%I` and a string for each `%L`. No such name is a function's.
    Template(String),
    /// Anything.
    Hidden,
}

/// Whether code that has this keyword or name, in lower case, may run dynamic SQL.
pub fn is_dynamic_name(name: &str) -> bool {
    name == EXECUTE || is_query_runner(name)
}

fn is_query_runner(name: &str) -> bool {
    QUERY_RUNNERS.iter().any(|it| it.0 == name)
}

/// A regular expression by which PostgreSQL finds the same, with `~*`, in a function's source or in parsed code. It
/// cannot read an escape, so any name that may have one matches too.
pub fn dynamic_pattern() -> String {
    let names = QUERY_RUNNERS.map(|it| it.0).join("|");
    let ids = Vec::from_iter(QUERY_RUNNERS.iter().flat_map(|it| it.1).map(u32::to_string));
    format!(r"\m({EXECUTE}|{names})\M|\mu&|:funcid ({}) ", ids.join("|"))
}

/// Each use in a function's source, or in a statement. The body of a `DO` block counts as one. `EXECUTE` does so only in
/// `is_procedural` code, since it may otherwise be a column.
pub fn dynamic_in(source: &str, is_procedural: bool) -> Vec<Dynamic> {
    let mut all = Vec::new();
    for strings in readings(source) {
        let lexemes = Vec::from_iter(lex(";").chain(lex_as(source, strings)));
        for (place, pair) in lexemes.windows(2).enumerate() {
            let (former, word, rest) = (pair[0], pair[1], &lexemes[place + 2..]);
            if word.is("do") && former.is_any(&[";", "begin", "else", "loop", "then"]) {
                all.push(block(until(rest, &[";"])));
            } else if word.is(EXECUTE) && is_procedural && !is_in_definition(former, rest) {
                all.push(expression(until(rest, &[";", "into", "loop", "using"])));
            } else if word.kind != Kind::String && is_query_runner(&word.name()) {
                all.push(match rest {
                    [open, rest @ ..] if open.is("(") && word.name() != "ts_rewrite" => {
                        expression(until(rest, &[",", ")"]))
                    }
                    _ => Dynamic::Hidden,
                });
            }
        }
    }
    all
}

/// Each use of this function of an extension's, all of whose arguments are queries.
pub fn queries_given_to(function: &str, source: &str) -> Vec<Dynamic> {
    let mut all = Vec::new();
    for strings in readings(source) {
        let lexemes = Vec::from_iter(lex(";").chain(lex_as(source, strings)));
        for (place, pair) in lexemes.windows(2).enumerate() {
            match &lexemes[place + 2..] {
                _ if pair[1].name() != function || pair[0].is("as") => {}
                [open, rest @ ..] if open.is("(") => {
                    all.extend(until(rest, &[")"]).split(|it| it.is(",")).map(expression))
                }
                // `(a).f` is `f(a)`.
                _ if pair[0].is(".") => all.push(Dynamic::Hidden),
                _ => {}
            }
        }
    }
    all
}

/// `GRANT EXECUTE ON`, and a trigger's `EXECUTE FUNCTION f()`.
fn is_in_definition(former: Lexeme, rest: &[Lexeme]) -> bool {
    match rest {
        [next, ..] if next.is("on") => former.is_any(&["for", "grant", "revoke"]),
        [next, _, sign, ..] if next.is_any(&["function", "procedure"]) => {
            sign.is_any(&["(", "."])
                && rest[1].kind != Kind::Sign
                && !former.is_any(&BEFORE_EXECUTE)
        }
        _ => false,
    }
}

/// Up to the first of these that is outside brackets.
fn until<'a>(lexemes: &'a [Lexeme<'a>], ends: &[&str]) -> &'a [Lexeme<'a>] {
    let mut depth = 0;
    let end = lexemes.iter().position(|it| {
        let is_end = depth == 0 && it.is_any(ends);
        depth += i32::from(it.is("(")) - i32::from(it.is(")"));
        is_end
    });
    &lexemes[..end.unwrap_or(lexemes.len())]
}

fn block(lexemes: &[Lexeme]) -> Dynamic {
    let is_ours = |word: &Lexeme, name: &Lexeme| {
        word.is("language") && name.string().unwrap_or_else(|| name.name().into()) == "plpgsql"
    };
    let body = match lexemes {
        [body] => body.string(),
        [word, name, body] | [body, word, name] if is_ours(word, name) => body.string(),
        _ => None,
    };
    body.map_or(Dynamic::Hidden, Dynamic::Constant)
}

/// It knows strings, `format` and the functions that quote, joined by `||`.
fn expression(mut lexemes: &[Lexeme]) -> Dynamic {
    let (mut text, mut is_constant) = (String::new(), true);
    loop {
        let (piece, rest) = lexemes.split_at(until(lexemes, &["|"]).len());
        let more = match piece {
            [string] => string.string(),
            [name, open, inside @ .., _]
                if open.is("(") && until(inside, &[")"]).len() == inside.len() =>
            {
                is_constant = false;
                call(*name, inside)
            }
            _ => None,
        };
        let Some(more) = more else { return Dynamic::Hidden };
        text += &more;
        lexemes = match rest {
            [] if is_constant => return Dynamic::Constant(text),
            [] if keeps_its_form(&text) => return Dynamic::Template(text),
            [_, second, rest @ ..] if second.is("|") => rest,
            _ => return Dynamic::Hidden,
        };
    }
}

/// What such a call gives, with a mark for each value.
fn call(name: Lexeme, arguments: &[Lexeme]) -> Option<String> {
    if let Some((_, mark)) = QUOTERS.iter().find(|it| name.is(it.0)) {
        return Some((*mark).to_owned());
    }
    let ([pattern], true) = (until(arguments, &[","]), name.is("format")) else { return None };
    let (pattern, mut text) = (pattern.string()?, String::new());
    let mut rest = &*pattern;
    while let Some((plain, mark)) = rest.split_once('%') {
        let mut kind = mark.trim_start_matches(|it: char| it.is_ascii_digit() || it == '$').chars();
        text += plain;
        text += match kind.next()? {
            '%' => "% ",
            'I' => "%I",
            'L' => "%L",
            _ => return None,
        };
        rest = kind.as_str();
    }
    Some(text + rest)
}

/// Whether no value can add a command or a call to this template. One that lands within quotes could.
fn keeps_its_form(template: &str) -> bool {
    let lexemes = Vec::from_iter(lex(";").chain(lex(template)).chain(lex("; ;")));
    let is_free = |&(place, around): &(usize, &[Lexeme])| {
        let is_mark = around[1].is("%") && matches!(around[2].source, "I" | "L");
        let mut earlier = lexemes[..=place].iter().rev();
        let is_table = earlier
            .find(|it| !it.is_any(&[".", "%", "I"]))
            .is_some_and(|it| it.is_any(&BEFORE_TABLES));
        is_mark && !around[0].is(";") && (is_table || !around[3].is("("))
    };
    let marks = template.matches("%I").count() + template.matches("%L").count();
    lexemes.windows(4).enumerate().filter(is_free).count() == marks
}

#[test]
fn dynamic_sql_is_hidden_unless_its_form_is_spelled() {
    let constant = |text: &str| vec![Dynamic::Constant(text.into())];
    let template = |text: &str| vec![Dynamic::Template(text.into())];
    for (source, found) in [
        (
            "GRANT EXECUTE ON f TO a; CREATE TRIGGER t .. EXECUTE FUNCTION f(); SELECT 'execute'",
            vec![],
        ),
        ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", vec![]),
        ("BEGIN EXECUTE 'SELECT ' || '1' INTO n; END", constant("SELECT 1")),
        ("BEGIN DO LANGUAGE plpgsql $$x$$; END", constant("x")),
        (r#"SELECT U&"query_to_xm\006c"('TABLE t', true)"#, constant("TABLE t")),
        (
            "EXECUTE format('INSERT INTO %I (a) VALUES (%2$L)', f(a), b)",
            template("INSERT INTO %I (a) VALUES (%L)"),
        ),
        ("EXECUTE 'TABLE ' || quote_ident(name) USING 1", template("TABLE %I")),
    ] {
        assert_eq!(dynamic_in(source, true), found, "{source}");
    }
    for source in [
        "EXECUTE script",
        "EXECUTE function",
        "EXECUTE function OPERATOR(pg_catalog.||) ''",
        "EXECUTE 'TABLE ' || name",
        "EXECUTE reverse('1 TCELES')",
        "EXECUTE format('TABLE %s', name)",
        "EXECUTE format('SELECT %I()', name)",
        "EXECUTE format('SELECT $$%L$$', name)",
        "EXECUTE format('%I a', name)",
        "EXECUTE format('TABLE t') + f(1)",
        "DO LANGUAGE plperl 'plpgsql'",
        "SELECT ts_stat(script)",
    ] {
        assert_eq!(dynamic_in(source, true), [Dynamic::Hidden], "{source}");
    }
}
