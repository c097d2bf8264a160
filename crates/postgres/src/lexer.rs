//! Cuts a text where PostgreSQL's own lexer does, as far as strings, names and comments go. It copies nothing.
//!
//! The parser's tokenizer differs in those, and takes over 100 bytes of memory for each one of a text.

use std::borrow::Cow;

use sqlparser::{
    dialect::PostgreSqlDialect,
    tokenizer::{Token, Tokenizer},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A keyword, a number, or a name without quotes.
    Word,
    QuotedName,
    String,
    Parameter,
    /// `::`, or any other single character.
    Sign,
    /// A string, a name or a comment that does not end.
    Unfinished,
}

/// A token that is neither space nor comment.
#[derive(Clone, Copy, Debug)]
pub struct Lexeme<'a> {
    pub kind: Kind,
    pub source: &'a str,
    /// In bytes.
    pub start: usize,
}

impl<'a> Lexeme<'a> {
    /// Whether it is this keyword or sign. A name in quotes is neither.
    pub fn is(self, word: &str) -> bool {
        self.source.eq_ignore_ascii_case(word)
    }

    /// A word in lower case, and anything else as it was written.
    pub fn text(self) -> Cow<'a, str> {
        match self.kind {
            Kind::Word => self.source.to_ascii_lowercase().into(),
            _ => self.source.into(),
        }
    }

    /// The same, but a name without its quotes.
    pub fn name(self) -> Cow<'a, str> {
        match self.kind {
            Kind::QuotedName => self.inside(1).replace("\"\"", "\"").into(),
            _ => self.text(),
        }
    }

    /// What a string stands for.
    pub fn string(self) -> Option<String> {
        match (self.kind, self.source.as_bytes()[0]) {
            (Kind::String, b'\'') => Some(self.inside(1).replace("''", "'")),
            (Kind::String, b'$') => Some(self.inside(dollar_tag(self.source)?.len()).to_owned()),
            (Kind::String, _) => {
                match Tokenizer::new(&PostgreSqlDialect {}, self.source).tokenize().as_deref() {
                    Ok([Token::EscapedStringLiteral(text)]) => Some(text.clone()),
                    _ => None,
                }
            }
            _ => None,
        }
    }

    fn inside(self, quote: usize) -> &'a str {
        &self.source[quote..self.source.len() - quote]
    }
}

pub fn lex(text: &str) -> impl Iterator<Item = Lexeme<'_>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + blank(&text[end..]);
        let rest = &text[start..];
        let (kind, length) = match rest.as_bytes() {
            [] => return None,
            [b'/', b'*', ..] => (Kind::Unfinished, None),
            [b'"', ..] => (Kind::QuotedName, quoted(rest, false)),
            [b'\'', ..] => (Kind::String, quoted(rest, false)),
            [b'e' | b'E', b'\'', ..] => (Kind::String, quoted(&rest[1..], true).map(|it| it + 1)),
            [b'$', b'0'..=b'9', ..] => {
                (Kind::Parameter, Some(1 + span(&rest[1..], |it| it.is_ascii_digit())))
            }
            [b'$', ..] => match dollar_tag(rest) {
                Some(tag) => {
                    (Kind::String, rest[tag.len()..].find(tag).map(|it| it + 2 * tag.len()))
                }
                None => (Kind::Sign, Some(1)),
            },
            [b':', b':', ..] => (Kind::Sign, Some(2)),
            [b'0'..=b'9', ..] => (Kind::Word, Some(span(rest, |it| it.is_ascii_digit()))),
            [first, ..] if is_in_name(*first) => {
                (Kind::Word, Some(span(rest, |it| is_in_name(it) || it == b'$')))
            }
            _ => (Kind::Sign, Some(1)),
        };
        end = start + length.unwrap_or(rest.len());
        Some(Lexeme {
            kind: length.map_or(Kind::Unfinished, |_| kind),
            source: &text[start..end],
            start,
        })
    })
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn span(text: &str, belongs: impl Fn(u8) -> bool) -> usize {
    text.bytes().position(|it| !belongs(it)).unwrap_or(text.len())
}

fn dollar_tag(text: &str) -> Option<&str> {
    text.get(..2 + span(&text[1..], is_in_name)).filter(|it| it.ends_with('$'))
}

/// The length of the spaces and whole comments at its start.
fn blank(text: &str) -> usize {
    let (mut place, mut depth, mut end) = (0, 0, 0);
    loop {
        place += match &text.as_bytes()[place..] {
            [b'/', b'*', ..] => {
                depth += 1;
                2
            }
            [b'*', b'/', ..] if depth > 0 => {
                depth -= 1;
                2
            }
            [_, ..] if depth > 0 => 1,
            [b'-', b'-', ..] => span(&text[place..], |it| !matches!(it, b'\n' | b'\r')),
            [b' ' | b'\t'..=b'\r', ..] => 1,
            _ => return end,
        };
        if depth == 0 {
            end = place;
        }
    }
}

/// The length up to the quote that closes its first character. A string with escapes keeps them if it goes on in a new line.
fn quoted(text: &str, has_escapes: bool) -> Option<usize> {
    let (bytes, mut place) = (text.as_bytes(), 1);
    loop {
        let byte = *bytes.get(place)?;
        place += 1 + usize::from(byte == b'\\' && has_escapes);
        if byte == bytes[0] {
            let gap = &text[place..][..if has_escapes { blank(&text[place..]) } else { 0 }];
            let next = place + if gap.contains(['\n', '\r']) { gap.len() } else { 0 };
            if bytes.get(next) != Some(&byte) {
                return Some(place);
            }
            place = next + 1;
        }
    }
}

#[test]
fn a_text_is_cut_where_postgres_cuts_it() {
    for (text, pieces) in [
        ("a||-- b;\n'c''d' /* /* ; */ */é$1", &["a", "|", "|", "'c''d'", "é$1"][..]),
        (
            "E'\\xc3\\''\n'\\'' '\\'::\"a\"\"b\"",
            &["E'\\xc3\\''\n'\\''", "'\\'", "::", "\"a\"\"b\""],
        ),
        ("$1$a$ $$ $a$ $ /* open", &["$1", "$a$ $$ $a$", "$", "/* open"]),
        ("E'\\é", &["E'\\é"]),
    ] {
        assert_eq!(Vec::from_iter(lex(text).map(|it| it.source)), pieces);
    }
}
