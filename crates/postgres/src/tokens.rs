//! Splits plain SQL into its words. It gives up on whatever it might read otherwise than PostgreSQL.

#[derive(Clone, Debug, PartialEq)]
pub enum Token {
    /// A keyword or a name, in lower case.
    Word(String),
    /// A name in double quotes.
    Quoted(String),
    /// A whole number or a string.
    Literal(String),
    /// `$1` is 1.
    Parameter(usize),
    Sign(char),
}

impl Token {
    pub fn is(&self, word: &str) -> bool {
        matches!(self, Self::Word(it) if it == word)
    }

    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Word(name) | Self::Quoted(name) => Some(name),
            _ => None,
        }
    }
}

/// The tokens of one statement, and its text without what trails it.
pub fn split(text: &str) -> Option<(Vec<Token>, &str)> {
    let is_in_word = |it: char| it.is_ascii_alphanumeric() || it == '_' || it == '$';
    let (mut tokens, mut rest, mut end) = (Vec::new(), text, 0);
    while let Some(first) = rest.chars().next() {
        let (token, length) = match first {
            ' ' | '\t' | '\n' | '\r' | ';' => (None, 1),
            '-' if rest.starts_with("--") => (None, rest.find(['\n', '\r']).unwrap_or(rest.len())),
            '/' if rest.starts_with("/*") => {
                let length = rest[2..].find("*/")? + 4;
                (!rest[2..length].contains("/*")).then_some((None, length))?
            }
            '\'' | '"' => {
                let (inside, length) = unquote(rest, first)?;
                (
                    Some(if first == '"' { Token::Quoted(inside) } else { Token::Literal(inside) }),
                    length,
                )
            }
            _ if is_in_word(first) => {
                let word = rest.split(|it| !is_in_word(it)).next()?;
                let token = match first {
                    '$' => Token::Parameter(word[1..].parse().ok()?),
                    '0'..='9' => Token::Literal(word.parse::<u64>().ok()?.to_string()),
                    _ => Token::Word(word.to_ascii_lowercase()),
                };
                (Some(token), word.len())
            }
            _ if first.is_ascii_punctuation() => (Some(Token::Sign(first)), 1),
            _ => return None,
        };
        rest = &rest[length..];
        if let Some(token) = token {
            tokens.push(token);
            end = text.len() - rest.len();
        }
    }
    Some((tokens, &text[..end]))
}

/// What a backslash means depends on a prefix and on a setting.
fn unquote(text: &str, quote: char) -> Option<(String, usize)> {
    let mut length = 0;
    while text[length..].starts_with(quote) {
        length += text[length + 1..].find(quote)? + 2;
    }
    let inside = text[1..length - 1].replace(&format!("{quote}{quote}"), &quote.to_string());
    (!inside.contains('\\')).then_some((inside, length))
}
