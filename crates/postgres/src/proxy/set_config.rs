//! Finds a statement's calls of `set_config`, so that the proxy can treat each like a `SET`.

use std::collections::BTreeSet;

use super::{
    commands::{operand, setting, unsupported},
    variables::FIXED,
};
use crate::{
    lexer::{Kind, Lexeme, lex},
    raw::Parameter,
    report::Report,
};

/// Without these, a `SELECT` works out all that it lists.
const CONDITIONS: [&str; 6] = ["from", "where", "having", "limit", "fetch", "intersect"];

#[derive(Debug, PartialEq)]
pub struct SetConfig {
    /// Nothing if it is computed.
    name: Option<Operand>,
    is_local: Operand,
    /// It has run if its statement has.
    pub is_sure: bool,
}

#[derive(Debug, PartialEq)]
enum Operand {
    Constant(String),
    /// Counted from 0.
    Parameter(usize),
}

impl SetConfig {
    pub fn all_in(lexemes: &[Lexeme]) -> Result<Vec<Self>, Report> {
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
            let [name, _, is_local] = arguments(&lexemes[start + 2..])[..] else { continue };
            match (Operand::of(name), Operand::of(is_local)) {
                (name, Some(is_local)) if name.is_some() || is_local.is_true(&[]) => {
                    calls.push(Self { name, is_local, is_sure })
                }
                _ => {
                    return unsupported(
                        "set_config for a whole session with a computed name, or with a computed third argument",
                    );
                }
            }
        }
        Ok(calls)
    }

    pub fn name(&self, values: &[Parameter]) -> Option<String> {
        self.name.as_ref().map(|it| it.text(values))
    }

    pub fn is_local(&self, values: &[Parameter]) -> bool {
        self.is_local.is_true(values)
    }
}

/// The names of the settings that code may set, and reset, for the whole session.
#[derive(Default)]
pub struct Lasting {
    pub set: Vec<String>,
    pub reset: Vec<String>,
}

impl Lasting {
    pub fn names(&self) -> Vec<String> {
        let names = self.set.iter().chain(&self.reset).filter(|it| !FIXED.contains(&it.as_str()));
        Vec::from_iter(BTreeSet::from_iter(names.cloned()))
    }
}

/// Those of a function's source, as far as it spells their names out.
/// Not those that it also makes for the transaction, whose values may be of either kind.
pub fn lasting_in(source: &str) -> Option<Lasting> {
    let lexemes = Vec::from_iter(lex(";").chain(lex(source)));
    let (mut lasting, mut reset, mut local) = (Vec::new(), Vec::new(), Vec::new());
    for call in SetConfig::all_in(&lexemes).ok()? {
        let Some(Operand::Constant(name)) = &call.name else { return None };
        let is_lasting = matches!(call.is_local, Operand::Constant(_)) && !call.is_local(&[]);
        if is_lasting { &mut lasting } else { &mut local }.push(name.to_lowercase());
    }
    let is_any = |it: &Lexeme, words: &[&str]| words.iter().any(|word| it.is(word));
    for statement in lexemes.split(|it| is_any(it, &[";", "begin", "then", "else", "loop"])) {
        if let [verb, first, rest @ ..] = statement
            && is_any(verb, &["set", "reset"])
            && !is_any(first, &["constraints", "transaction"])
        {
            let has_scope =
                is_any(first, &["session", "local"]) && !rest.first().is_some_and(|it| it.is("."));
            let (name, is_default) = setting(if has_scope { rest } else { &statement[1..] });
            if has_scope && first.is("local") {
                local.push(name);
            } else if is_default || verb.is("reset") {
                reset.push(name);
            } else {
                lasting.push(name);
            }
        }
    }
    for names in [&mut lasting, &mut reset] {
        names.retain(|it| !it.is_empty() && !local.contains(it));
    }
    Some(Lasting { set: lasting, reset })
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
        String::from_utf8_lossy(bytes.unwrap_or_default()).to_lowercase()
    }

    /// For a boolean that PostgreSQL accepts, in binary or as text.
    fn is_true(&self, values: &[Parameter]) -> bool {
        let text = self.text(values);
        text.trim().starts_with(['\x01', '1', 't', 'y']) || text.trim() == "on"
    }
}
