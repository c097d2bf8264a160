//! Finds all that may make or read a setting, in a statement and in the code that it can reach.

use amalgam_sql::{Kind, Lexeme, lex};

use super::{
    commands::{Command, operand, setting, unsupported},
    session::{Binding, Statement},
};
use crate::{code::Code, raw::Parameter, report::Report};

/// Without these, a `SELECT` works out all that it lists.
const CONDITIONS: [&str; 6] = ["from", "where", "having", "limit", "fetch", "intersect"];

#[derive(Debug, PartialEq)]
pub struct SetConfig {
    /// Nothing if it is computed.
    name: Option<Operand>,
    /// Nothing if it is computed.
    is_local: Option<Operand>,
    may_be_null: bool,
    value: Option<String>,
    /// It has run if its statement has.
    is_sure: bool,
}

#[derive(Debug, PartialEq)]
enum Operand {
    Constant(String),
    /// Counted from 0.
    Parameter(usize),
}

impl SetConfig {
    /// Those of a client's own statement.
    pub fn all_in(lexemes: &[Lexeme]) -> Result<Vec<Self>, Report> {
        let calls = Self::find(lexemes);
        if calls.iter().any(|it| it.is_local.is_none()) {
            return unsupported("set_config with a computed third argument");
        }
        Ok(calls)
    }

    fn find(lexemes: &[Lexeme]) -> Vec<Self> {
        let is_bare = lexemes[0].is("select")
            && !lexemes.iter().any(|it| CONDITIONS.iter().any(|word| it.is(word)));
        let (mut calls, mut depth) = (Vec::new(), 0);
        for (start, pair) in lexemes.windows(2).enumerate() {
            depth += i32::from(pair[0].is("(")) - i32::from(pair[0].is(")"));
            if !pair[1].is("(") || pair[0].name() != "set_config" {
                continue;
            }
            let before =
                lexemes[..start].iter().rfind(|it| !it.is(".") && it.name() != "pg_catalog");
            let is_sure =
                is_bare && depth == 0 && before.is_some_and(|it| it.is("select") || it.is(","));
            let [name, value, is_local] = arguments(&lexemes[start + 2..])[..] else { continue };
            let may_be_null = value.iter().any(|it| it.is("null"));
            calls.push(Self {
                name: Operand::of(name),
                is_local: Operand::of(is_local),
                may_be_null,
                value: operand(value).and_then(Lexeme::string),
                is_sure,
            });
        }
        calls
    }

    /// A function's parameters have no `values`.
    fn setter(&self, values: Option<&[Parameter]>) -> Setter {
        let is_known = |it: &&Operand| values.is_some() || matches!(it, Operand::Constant(_));
        let given = values.unwrap_or_default();
        Setter {
            name: self.name.as_ref().filter(is_known).map(|it| it.text(given)),
            is_local: self.is_local.as_ref().filter(is_known).map(|it| it.is_true(given)),
            is_reset: self.may_be_null,
            value: self.value.clone(),
            is_sure: self.is_sure && values.is_some(),
        }
    }
}

/// A `SET`, a `RESET` or a call of `set_config`. What it computes is left out.
pub struct Setter {
    pub name: Option<String>,
    pub is_local: Option<bool>,
    pub is_reset: bool,
    pub value: Option<String>,
    /// It has run if its statement has.
    pub is_sure: bool,
}

impl Setter {
    /// Those that a statement spells.
    pub fn in_statement(statement: &Statement, binding: &Binding) -> Vec<Self> {
        let Command::Configure(calls) = &statement.command else { return Vec::new() };
        calls.iter().map(|it| it.setter(Some(&binding.values))).collect()
    }

    /// Those that its code spells.
    pub fn in_code(code: &Code) -> Vec<Self> {
        let dynamic = code.sources.iter().filter(|_| code.is_dynamic()).flat_map(|it| executed(it));
        code.sources
            .iter()
            .cloned()
            .chain(dynamic)
            .flat_map(|it| Self::in_source(&it, true))
            .collect()
    }

    /// Those in a string from which dynamic SQL may be made. It may be mere data.
    pub fn in_string(text: &str) -> Vec<Self> {
        Self::in_source(text, false)
    }

    /// Unless the source `is_a_start` of a statement, its `SET` may be a piece of an `UPDATE`.
    fn in_source(source: &str, is_a_start: bool) -> Vec<Self> {
        let lexemes = Vec::from_iter(lex(";").chain(lex(source)));
        let mut all = Vec::from_iter(SetConfig::find(&lexemes).iter().map(|it| it.setter(None)));
        let is_any = |it: &Lexeme, words: &[&str]| words.iter().any(|word| it.is(word));
        for statement in lexemes.split(|it| is_any(it, &[";", "begin", "then", "else", "loop"])) {
            let [verb, clause @ ..] = statement else { continue };
            let has_scope = clause.first().is_some_and(|it| is_any(it, &["session", "local"]))
                && !clause.get(1).is_some_and(|it| is_any(it, &[".", "authorization"]));
            if is_any(verb, &["set", "reset"]) {
                let (name, is_default) = setting(&clause[usize::from(has_scope)..]);
                let is_local = has_scope && clause[0].is("local");
                let is_computed = name.is_empty() || name.ends_with('.') || name.contains('%');
                if !is_computed || is_a_start || is_local {
                    let (name, is_reset) =
                        ((!is_computed).then_some(name), is_default || verb.is("reset"));
                    let value = match clause {
                        [.., to, value] if is_any(to, &["=", "to"]) => {
                            value.string().filter(|it| !it.contains('%'))
                        }
                        _ => None,
                    };
                    all.push(Self {
                        name,
                        value,
                        is_local: Some(is_local),
                        is_reset,
                        is_sure: false,
                    });
                }
            }
        }
        all
    }
}

/// The names of the settings that this text reads. Nothing for one that it computes. A function's parameters have no
/// `values`.
pub fn read_by(text: &str, values: Option<&[Parameter]>) -> Vec<Option<String>> {
    let lexemes = Vec::from_iter(lex(";").chain(lex(text)));
    let read = |(start, around): (usize, &[Lexeme])| {
        if around[1].is("show") && [";", "begin"].iter().any(|it| around[0].is(it)) {
            return Some(Some(setting(&lexemes[start + 2..]).0));
        }
        (around[2].is("(") && around[1].name() == "current_setting").then(|| {
            let name = Operand::of(arguments(&lexemes[start + 3..]).first()?)?;
            (values.is_some() || matches!(name, Operand::Constant(_)))
                .then(|| name.text(values.unwrap_or_default()))
        })
    };
    lexemes.windows(3).enumerate().filter_map(read).collect()
}

/// The strings with which the dynamic statements in this source begin: those after `EXECUTE`, and those that put
/// together a name with a dot.
fn executed(source: &str) -> Vec<String> {
    let lexemes =
        Vec::from_iter(lex(";").chain(lex(source)).chain(lex(";")).filter(|it| !it.is("(")));
    let start = |around: &[Lexeme]| {
        let (text, is_call) =
            (around[2].string()?, around[1].is("format") || around[1].is("concat"));
        let has_dot = text.split_whitespace().nth(1).is_some_and(|it| it.contains('.'));
        (around[usize::from(!is_call)].is("execute") || has_dot && (is_call || around[3].is("|")))
            .then_some(text)
    };
    lexemes.windows(4).filter_map(start).collect()
}

/// Splits what follows a call's opening bracket.
fn arguments<'a>(lexemes: &'a [Lexeme<'a>]) -> Vec<&'a [Lexeme<'a>]> {
    let (mut arguments, mut start, mut depth) = (Vec::new(), 0, 0);
    for (place, lexeme) in lexemes.iter().enumerate() {
        if depth == 0 && matches!(lexeme.source, "," | ")") {
            arguments.push(&lexemes[start..place]);
            start = place + 1;
        }
        match lexeme.source {
            ")" if depth == 0 => break,
            "(" | "[" => depth += 1,
            ")" | "]" => depth -= 1,
            _ => {}
        }
    }
    arguments
}

impl Operand {
    fn of(lexemes: &[Lexeme]) -> Option<Self> {
        let value = operand(lexemes)?;
        match value.kind {
            Kind::String => value.string().map(Self::Constant),
            Kind::Parameter => {
                value.source[1..].parse::<usize>().ok()?.checked_sub(1).map(Self::Parameter)
            }
            _ => {
                (value.is("true") || value.is("false")).then(|| Self::Constant(value.source.into()))
            }
        }
    }

    /// In lower case. A null is empty.
    fn text(&self, values: &[Parameter]) -> String {
        let bytes = match self {
            Self::Constant(text) => Some(text.as_bytes()),
            Self::Parameter(index) => values.get(*index).and_then(|it| it.bytes.as_deref()),
        };
        String::from_utf8_lossy(bytes.unwrap_or_default()).to_ascii_lowercase()
    }

    /// For a boolean that PostgreSQL accepts, in binary or as text.
    fn is_true(&self, values: &[Parameter]) -> bool {
        let text = self.text(values);
        text.trim().starts_with(['\x01', '1', 't', 'y']) || text.trim() == "on"
    }
}
