//! Finds a statement's calls of `set_config`, so that the proxy can treat each like a `SET`.

use sqlparser::tokenizer::Token;

use super::commands::{Lexeme, unsupported};
use crate::{raw::Parameter, report::Report};

#[derive(Debug, PartialEq)]
pub struct SetConfig {
    name: Operand,
    is_local: Operand,
}

#[derive(Debug, PartialEq)]
enum Operand {
    Constant(String),
    /// Counted from 0.
    Parameter(usize),
}

impl SetConfig {
    pub fn all_in(lexemes: &[Lexeme]) -> Result<Vec<Self>, Report> {
        let mut calls = Vec::new();
        for (start, pair) in lexemes.windows(2).enumerate() {
            if pair[0].text != "set_config" || pair[1].token != Token::LParen {
                continue;
            }
            let [name, _, is_local] = arguments(&lexemes[start + 2..])[..] else { continue };
            match (Operand::of(name), Operand::of(is_local)) {
                (Some(name), Some(is_local)) => calls.push(Self { name, is_local }),
                (None, Some(is_local)) if is_local.is_true(&[]) => {}
                _ => {
                    return unsupported(
                        "set_config for a whole session with a computed name, or with a computed third argument",
                    );
                }
            }
        }
        Ok(calls)
    }

    pub fn name(&self, values: &[Parameter]) -> String {
        self.name.text(values)
    }

    pub fn is_local(&self, values: &[Parameter]) -> bool {
        self.is_local.is_true(values)
    }
}

/// Splits what follows a call's opening bracket.
fn arguments(lexemes: &[Lexeme]) -> Vec<&[Lexeme]> {
    let (mut arguments, mut start, mut depth) = (Vec::new(), 0, 0);
    for (place, lexeme) in lexemes.iter().enumerate() {
        if depth == 0 && matches!(lexeme.token, Token::Comma | Token::RParen) {
            arguments.push(&lexemes[start..place]);
            start = place + 1;
        }
        match lexeme.token {
            Token::RParen if depth == 0 => break,
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
    }
    arguments
}

impl Operand {
    /// It may be in brackets, and have a cast.
    fn of(lexemes: &[Lexeme]) -> Option<Self> {
        let is_plain = |it: &&Lexeme| !matches!(&*it.text, "(" | ")" | "cast");
        let value = match Vec::from_iter(lexemes.iter().filter(is_plain))[..] {
            [value] => value,
            [value, cast, _] if matches!(&*cast.text, "::" | "as") => value,
            _ => return None,
        };
        match &value.token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => {
                Some(Self::Constant(text.clone()))
            }
            Token::Placeholder(text) => {
                text.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1).map(Self::Parameter)
            }
            _ => {
                matches!(&*value.text, "true" | "false").then(|| Self::Constant(value.text.clone()))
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
