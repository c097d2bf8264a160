//! Cuts a text where PostgreSQL's own lexer does, as far as strings, names and comments go. It copies nothing.

use std::borrow::Cow;

use crate::escapes;

/// What a [`Lexeme`] is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A keyword, a number, or a name without quotes.
    Word,
    /// `"a"`, or `U&"a"` with any `UESCAPE`.
    QuotedName,
    /// In any kind of quotes, with the pieces that continue it on later lines.
    String,
    /// Such as `$1`.
    Parameter,
    /// `::`, or any other single character.
    Sign,
    /// A string, a name or a comment that does not end.
    Unfinished,
}

/// What a backslash means in `'..'`, which `standard_conforming_strings` decides.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strings {
    /// Itself. The setting is on, as it is by default.
    Standard,
    /// An escape, as in `E'..'`.
    Escaping,
}

/// A token that is neither space nor comment.
#[derive(Clone, Copy, Debug)]
pub struct Lexeme<'a> {
    /// What it is.
    pub kind: Kind,
    /// As it was written.
    pub source: &'a str,
    /// In bytes.
    pub start: usize,
    strings: Strings,
}

impl<'a> Lexeme<'a> {
    /// Whether it is this keyword or sign. A name in quotes is neither.
    pub fn is(self, word: &str) -> bool {
        self.source.eq_ignore_ascii_case(word)
    }

    /// The same for any of these.
    pub fn is_any(self, words: &[&str]) -> bool {
        words.iter().any(|it| self.is(it))
    }

    /// A word in lower case, and anything else as it was written.
    pub fn text(self) -> Cow<'a, str> {
        match self.kind {
            Kind::Word => self.source.to_ascii_lowercase().into(),
            _ => self.source.into(),
        }
    }

    /// The same, but a name without its quotes and escapes.
    pub fn name(self) -> Cow<'a, str> {
        match self.kind {
            Kind::QuotedName => self.value().map_or(self.source.into(), Cow::Owned),
            _ => self.text(),
        }
    }

    /// What a string stands for. Nothing if it is no string, or has an escape that PostgreSQL refuses.
    pub fn string(self) -> Option<String> {
        (self.kind == Kind::String).then(|| self.value())?
    }

    fn value(self) -> Option<String> {
        let source = self.source;
        match source.as_bytes()[0] {
            b'$' => {
                let tag = dollar_tag(source)?.len();
                Some(source[tag..source.len() - tag].to_owned())
            }
            b'e' | b'E' => escapes::backslashes(&inside(&source[1..], true)?.0),
            b'u' | b'U' => {
                let (text, length) = inside(&source[2..], false)?;
                let mark = match lex_as(&source[2 + length..], self.strings).nth(1) {
                    Some(mark) => mark.string()?.chars().next()?,
                    None => '\\',
                };
                escapes::unicode(&text, mark)
            }
            b'\'' if self.strings == Strings::Escaping => {
                escapes::backslashes(&inside(source, true)?.0)
            }
            _ => Some(inside(source, false)?.0),
        }
    }
}

/// Cuts a text as a session with PostgreSQL's default settings does.
pub fn lex(text: &str) -> impl Iterator<Item = Lexeme<'_>> {
    lex_as(text, Strings::Standard)
}

/// The same for a session that reads strings in this way.
pub fn lex_as(text: &str, strings: Strings) -> impl Iterator<Item = Lexeme<'_>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + blank(&text[end..]);
        let rest = &text[start..];
        let (kind, length) = match rest.as_bytes() {
            [] => return None,
            [b'/', b'*', ..] => (Kind::Unfinished, None),
            [b'"', ..] => (Kind::QuotedName, quoted(rest, false, |_| ())),
            [b'u' | b'U', b'&', b'"', ..] => (Kind::QuotedName, with_unicode(rest, strings)),
            [b'u' | b'U', b'&', b'\'', ..] => (Kind::String, with_unicode(rest, strings)),
            [b'$', b'0'..=b'9', ..] => {
                (Kind::Parameter, Some(1 + span(&rest[1..], |it| it.is_ascii_digit())))
            }
            _ if begins_string(rest) => (Kind::String, string(rest, strings)),
            [b':', b':', ..] => (Kind::Sign, Some(2)),
            [b'0'..=b'9', ..] => (Kind::Word, Some(span(rest, |it| it.is_ascii_digit()))),
            [first, ..] if is_in_name(*first) => (Kind::Word, Some(word(rest))),
            _ => (Kind::Sign, Some(1)),
        };
        end = start + length.unwrap_or(rest.len());
        let kind = length.map_or(Kind::Unfinished, |_| kind);
        Some(Lexeme { kind, source: &text[start..end], start, strings })
    })
}

fn is_in_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn span(text: &str, belongs: impl Fn(u8) -> bool) -> usize {
    text.bytes().position(|it| !belongs(it)).unwrap_or(text.len())
}

fn word(text: &str) -> usize {
    span(text, |it| is_in_name(it) || it == b'$')
}

fn dollar_tag(text: &str) -> Option<&str> {
    text.get(..2 + span(&text[1..], is_in_name)).filter(|it| it.ends_with('$'))
}

fn begins_string(text: &str) -> bool {
    match text.as_bytes() {
        [b'\'', ..] | [b'e' | b'E', b'\'', ..] => true,
        [b'$', ..] => dollar_tag(text).is_some(),
        _ => false,
    }
}

/// The length of the string with which it begins.
fn string(text: &str, strings: Strings) -> Option<usize> {
    match text.as_bytes()[0] {
        b'\'' => quoted(text, strings == Strings::Escaping, |_| ()),
        b'$' => {
            let tag = dollar_tag(text)?;
            Some(text[tag.len()..].find(tag)? + 2 * tag.len())
        }
        _ => Some(1 + quoted(&text[1..], true, |_| ())?),
    }
}

/// The same for a string or a name after `U&`, with the clause that chooses its escape.
fn with_unicode(text: &str, strings: Strings) -> Option<usize> {
    let end = 2 + quoted(&text[2..], false, |_| ())?;
    let clause = end + blank(&text[end..]);
    let after = clause + word(&text[clause..]);
    let mark = after + blank(&text[after..]);
    if text[clause..after].eq_ignore_ascii_case("uescape") && begins_string(&text[mark..]) {
        return Some(mark + string(&text[mark..], strings)?);
    }
    Some(end)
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

/// The length up to the quote that closes its first character. A string goes on if another follows on a later line.
/// `keep` gets each piece of what is within the quotes.
fn quoted(text: &str, has_escapes: bool, mut keep: impl FnMut(&str)) -> Option<usize> {
    let (bytes, mut place, mut piece) = (text.as_bytes(), 1, 1);
    loop {
        let byte = *bytes.get(place)?;
        place += 1 + usize::from(byte == b'\\' && has_escapes);
        if byte == bytes[0] {
            let gap = &text[place..][..if byte == b'\'' { blank(&text[place..]) } else { 0 }];
            let next = place + if gap.contains(['\n', '\r']) { gap.len() } else { 0 };
            let goes_on = bytes.get(next) == Some(&byte);
            // A doubled quote stands for one.
            keep(&text[piece..place - usize::from(!goes_on || next > place)]);
            if !goes_on {
                return Some(place);
            }
            (place, piece) = (next + 1, next + 1);
        }
    }
}

/// What is within the quotes at its start, and their length.
fn inside(text: &str, has_escapes: bool) -> Option<(String, usize)> {
    let mut value = String::new();
    let length = quoted(text, has_escapes, |it| value.push_str(it))?;
    Some((value, length))
}

#[cfg(test)]
mod tests {
    use super::*;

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
            ("a -- b\r; c", &["a", ";", "c"]),
            (
                r#"u&"a" UESCAPE '!'(menu&"b")"#,
                &[r#"u&"a" UESCAPE '!'"#, "(", "menu", "&", "\"b\"", ")"],
            ),
        ] {
            assert_eq!(Vec::from_iter(lex(text).map(|it| it.source)), pieces);
        }
        let pieces = lex_as(r"'a\', '; b", Strings::Escaping).map(|it| it.source);
        assert_eq!(Vec::from_iter(pieces), [r"'a\', '", ";", "b"]);
    }

    #[test]
    fn every_spelling_gives_the_same_name_or_string() {
        for name in ["RATE", "\"rate\"", r#"U&"r\0061te""#, r#"u&"r!+000061te" /**/ uescape E'!'"#]
        {
            assert_eq!(lex(name).next().unwrap().name(), "rate", "{name}");
        }
        for string in [
            "'it''s 😀'",
            "'it' -- '\n'''s 😀'",
            "$a$it's 😀$a$",
            r"E'\x69\164\'s \U0001F600'",
            r"e'it''s \uD83D\uDE00'",
            r"U&'it''s \D83D\DE00'",
        ] {
            assert_eq!(lex(string).next().unwrap().string().unwrap(), "it's 😀", "{string}");
        }
    }
}
