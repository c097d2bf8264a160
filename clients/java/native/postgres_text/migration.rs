//! Finds the tables that a text may replace.

use std::collections::BTreeSet;

use amalgam_sql::{Kind, Lexeme, Strings, depends_on_strings, dynamic_in, lex_as};

/// How many levels of dynamic SQL within dynamic SQL are read.
const DEPTH_MAX: usize = 4;

/// What a script, or a function's source, may do to tables.
#[derive(Default)]
pub struct Migration {
    /// All names in its statements that make, change or drop a table.
    pub names: Vec<String>,
    /// It changes a whole schema, or a table whose name it computes.
    pub is_any_table: bool,
    /// The names of the routines that it may call.
    pub called: BTreeSet<String>,
}

impl Migration {
    pub fn read(text: &str) -> Self {
        let mut migration = Self::default();
        migration.note(text, 0, false);
        migration
    }

    /// `goes_on` says that the text is a string to which more is appended.
    fn note(&mut self, text: &str, depth: usize, goes_on: bool) {
        let reads_strings = depth < DEPTH_MAX && !dynamic_in(text, true).is_empty();
        let other = depends_on_strings(text).then_some(Strings::Escaping);
        for strings in [Strings::Standard].into_iter().chain(other) {
            let lexemes = Vec::from_iter(lex_as(text, strings));
            for (place, lexeme) in lexemes.iter().enumerate() {
                let rest = &lexemes[place + 1..];
                let precedes = |any| rest.first().is_some_and(|it| it.is_any(any));
                if let Some(string) = reads_strings.then(|| lexeme.string()).flatten() {
                    self.note(&string, depth + 1, precedes(&["|"]));
                } else if lexeme.is_any(&["drop", "alter"]) && precedes(&["schema", "owned"]) {
                    self.is_any_table = true;
                } else if lexeme.is_any(&["drop", "alter", "create", "unlogged"])
                    && precedes(&["table"])
                {
                    let end = rest.iter().position(|it| it.is(";"));
                    let change = &rest[..end.unwrap_or(rest.len())];
                    let has_mark = depth > 0 && change.windows(2).any(is_mark);
                    self.is_any_table |= has_mark || goes_on && end.is_none();
                    self.names.extend(change.iter().filter_map(name));
                } else if precedes(&["(", "}"]) {
                    self.called.extend(name(lexeme));
                }
            }
        }
    }
}

/// Where `format` puts a name.
fn is_mark(pair: &[Lexeme]) -> bool {
    pair[0].is("%") && pair[0].start + 1 == pair[1].start
}

fn name(lexeme: &Lexeme) -> Option<String> {
    matches!(lexeme.kind, Kind::Word | Kind::QuotedName).then(|| lexeme.name().into_owned())
}
