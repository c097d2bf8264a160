//! Finds the statements that end a transaction, or set its modes.

use std::ops::Range;

use amalgam_sql::{Kind, Lexeme, Strings, lex_as, split_as};

/// The isolation levels, each with its number in JDBC.
const LEVELS: [(i32, &str); 4] =
    [(1, "read uncommitted"), (2, "read committed"), (4, "repeatable read"), (8, "serializable")];

/// What one text does to its transaction. Each range is a place in that text.
#[derive(Default)]
pub struct Script<'a> {
    text: &'a str,
    /// The first words of a statement that would leave the branch, so that later ones could commit.
    pub escape: Option<String>,
    pub may_take_snapshot: bool,
    /// The first statement that imports a snapshot, and that snapshot's name.
    import: Option<(Range<usize>, String)>,
    /// Where it names a level, which one, and whether as the value of a setting.
    levels: Vec<(Range<usize>, i32, bool)>,
    /// `DEFERRABLE`, with any `NOT`.
    deferrals: Vec<Range<usize>>,
}

impl<'a> Script<'a> {
    pub fn read(text: &'a str, strings: Strings) -> Self {
        let mut script = Self { text, ..Self::default() };
        // The driver sends statements one by one, so those before an open quote may still run.
        let unfinished = lex_as(text, strings).find(|it| it.kind == Kind::Unfinished);
        let whole = &text[..unfinished.map_or(text.len(), |it| it.start)];
        for (offset, statement) in split_as(whole, strings) {
            let mut lexemes = lex_as(statement, strings).skip_while(|it| it.is(";"));
            let mut words = Vec::from_iter(lexemes.by_ref().take(3));
            let Some(first) = words.first().copied() else { continue };
            script.escape = script.escape.or_else(|| escape(&words));
            script.may_take_snapshot |=
                !first.is_any(&["set", "reset", "show", "lock", "begin", "start"]);
            if first.is_any(&["set", "begin", "start"]) {
                words.extend(lexemes);
                words.iter_mut().for_each(|it| it.start += offset);
                script.note_modes(&words);
            }
        }
        script
    }

    /// The statement by which it imports a snapshot.
    pub fn snapshot(&self) -> Option<String> {
        self.import.as_ref().map(|(_, name)| format!("SET TRANSACTION SNAPSHOT '{name}';"))
    }

    /// The last level that it asks for.
    pub fn level(&self) -> Option<i32> {
        self.levels.last().map(|it| it.1)
    }

    /// The text in a form that may follow the pool's own first query in a branch of this level, unless it has that form.
    ///
    /// After a query PostgreSQL refuses `DEFERRABLE`, so the level is named in its place. That mode only waits for writers
    /// to end, as the branch has done for its turn. The branch has begun with any snapshot that it may import.
    pub fn rewrite(&self, level: i32, replaces_levels: bool) -> Option<String> {
        let level = self.level().filter(|_| !replaces_levels).unwrap_or(level);
        let name = LEVELS.iter().find(|it| it.0 == level)?.1;
        let mode = format!("ISOLATION LEVEL {name}");
        let mut edits = Vec::from_iter(self.deferrals.iter().map(|it| (it, mode.clone())));
        edits.extend(self.import.iter().map(|it| (&it.0, "RESET amalgam.x".into())));
        for (place, _, is_value) in self.levels.iter().filter(|_| replaces_levels) {
            edits.push((place, if *is_value { format!("'{name}'") } else { name.into() }));
        }
        edits.sort_by_key(|it| it.0.start);
        let (mut text, mut copied) = (String::new(), 0);
        for (place, words) in &edits {
            text.extend([&self.text[copied..place.start], words]);
            copied = place.end;
        }
        (!edits.is_empty()).then(|| text + &self.text[copied..])
    }

    fn note_modes(&mut self, statement: &[Lexeme]) {
        let rest = match statement {
            [_, scope, rest @ ..] if scope.is_any(&["local", "session"]) => rest,
            _ => &statement[1..],
        };
        match rest {
            [name, _, value, ..] if name.name().eq_ignore_ascii_case("transaction_isolation") => {
                let level = level_named(&value.string().unwrap_or_else(|| value.name().into()));
                self.levels.extend(level.map(|it| (span(&[*value]), it, true)));
            }
            [first, second, name, ..] if first.is("transaction") && second.is("snapshot") => {
                let is_name = |it: &String| it.chars().all(|c| c == '-' || c.is_ascii_hexdigit());
                let name = name.string().filter(is_name);
                self.may_take_snapshot = true;
                if self.import.is_none() {
                    self.import = name.map(|it| (span(&[statement[0], rest[2]]), it));
                }
            }
            [first, ..] if first.is("transaction") || !statement[0].is("set") => {
                self.note_list_of_modes(statement);
            }
            _ => {}
        }
    }

    fn note_list_of_modes(&mut self, statement: &[Lexeme]) {
        for (place, pair) in statement.windows(2).enumerate() {
            if pair[1].is("deferrable") {
                self.deferrals.push(span(if pair[0].is("not") { pair } else { &pair[1..] }));
            } else if pair[0].is("level") {
                let length = if pair[1].is("serializable") { 1 } else { 2 };
                let words = statement.get(place + 1..=place + length).unwrap_or_default();
                let name = Vec::from_iter(words.iter().map(|it| it.source)).join(" ");
                self.levels.extend(level_named(&name).map(|it| (span(words), it, false)));
            }
        }
    }
}

/// Judges a statement by its first three lexemes. `COMMIT` drops the branch's guard too, after an error.
fn escape(words: &[Lexeme]) -> Option<String> {
    let is = |place: usize, any: &[&str]| words.get(place).is_some_and(|it| it.is_any(any));
    // The driver takes the braces of JDBC's escapes away, so that `{oj END}` or `E{oj ND}` is a command.
    let touches_brace = is(1, &["{"]) && span(&words[..1]).end == words[1].start;
    let length = if is(0, &["{"]) && !is(1, &["call", "?"]) || touches_brace {
        2
    } else if is(0, &["commit", "end", "abort"])
        || is(0, &["rollback"]) && !is(1, &["to"]) && !is(2, &["to"])
    {
        1
    } else if is(0, &["close"]) && (is(1, &["all", "{"]) || is(2, &["{"]))
        || is(0, &["prepare"]) && words.get(2).is_some_and(|it| it.kind == Kind::String)
    {
        2
    } else {
        return None;
    };
    Some(Vec::from_iter(words.iter().take(length).map(|it| it.source)).join(" "))
}

fn level_named(name: &str) -> Option<i32> {
    LEVELS.iter().find(|it| it.1.eq_ignore_ascii_case(name)).map(|it| it.0)
}

/// From the first to the last. There is at least one.
fn span(lexemes: &[Lexeme]) -> Range<usize> {
    let last = lexemes[lexemes.len() - 1];
    lexemes[0].start..last.start + last.source.len()
}
