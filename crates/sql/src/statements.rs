//! The statements in a script, and the words and names in a statement.

use crate::lexer::{Kind, Lexeme, Strings, lex, lex_as};

/// How many levels of strings within strings [`spelled_out`] reads.
const DEPTH_MAX: usize = 8;

/// A script's statements, without their semicolons. There is at least one, and each has its place in bytes. A text in
/// which a string, a name or a comment does not end is given whole, since PostgreSQL runs none of it.
pub fn split(text: &str) -> Vec<(usize, &str)> {
    split_as(text, Strings::Standard)
}

/// The same for a session that reads strings in this way.
pub fn split_as(text: &str, strings: Strings) -> Vec<(usize, &str)> {
    if !text.trim_end().trim_end_matches(';').contains(';') {
        return vec![(0, text)];
    }
    let (mut statements, mut start, mut brackets, mut bodies) = (Vec::new(), None, 0, 0);
    let (mut is_definition, mut former) = (false, None::<Lexeme>);
    for lexeme in lex_as(text, strings) {
        let follows = |words| former.is_some_and(|it| it.is_any(words));
        match lexeme.source {
            _ if lexeme.kind == Kind::Unfinished => return vec![(0, text)],
            ";" if brackets <= 0 && bodies == 0 => {
                statements.extend(start.take().map(|start| (start, &text[start..lexeme.start])));
                continue;
            }
            _ if start.is_none() => is_definition = false,
            _ if lexeme.is_any(&["function", "procedure"]) && follows(&["create", "replace"]) => {
                is_definition = true
            }
            // A body is `BEGIN ATOMIC`, statements that each have a semicolon, and `END`.
            _ if is_definition && brackets == 0 && lexeme.is("atomic") && follows(&["begin"]) => {
                bodies = 1
            }
            _ if lexeme.is("end") && follows(&[";", "atomic"]) => bodies = 0,
            _ => {}
        }
        brackets += i32::from(lexeme.is("(")) - i32::from(lexeme.is(")"));
        start.get_or_insert(lexeme.start);
        former = Some(lexeme);
    }
    statements.extend(start.map(|start| (start, &text[start..])));
    if statements.is_empty() { vec![(0, "")] } else { statements }
}

/// Its keywords, numbers and names without quotes, as they were written.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    lex(text).filter(|it| it.kind == Kind::Word).map(|it| it.source)
}

/// The first of those, or an empty one.
pub fn first_word(text: &str) -> &str {
    words(text).next().unwrap_or_default()
}

/// Whether `standard_conforming_strings` changes what it means.
pub fn depends_on_strings(text: &str) -> bool {
    text.contains('\\')
        && lex(text).any(|it| it.source.starts_with('\'') && it.source.contains('\\'))
}

/// Each way in which a session may read it.
pub(crate) fn readings(text: &str) -> impl Iterator<Item = Strings> + use<> {
    [Strings::Standard].into_iter().chain(depends_on_strings(text).then_some(Strings::Escaping))
}

/// Its keywords and names, as PostgreSQL spells them, however a session reads strings.
pub fn names_in(text: &str) -> impl Iterator<Item = String> {
    let is_name = |it: &Lexeme| {
        matches!(it.kind, Kind::Word | Kind::QuotedName)
            && !it.source.as_bytes()[0].is_ascii_digit()
    };
    readings(text).flat_map(|it| lex_as(text, it)).filter(is_name).map(|it| it.name().into_owned())
}

/// Each word that may begin a statement in SQL or PL/pgSQL, in lower case.
pub fn commands_in(source: &str) -> impl Iterator<Item = String> {
    readings(source).flat_map(move |strings| {
        let lexemes = Vec::from_iter(lex(";").chain(lex_as(source, strings)).chain(lex(";")));
        let begins = |around: &&[Lexeme]| {
            // Before one of these it is a variable that is assigned, or a column within `CASE`.
            let is_name = around[2].is_any(&["else", "end", "when"])
                || around[2].kind == Kind::Sign && !around[2].is_any(&["%", "(", ";"]);
            around[1].kind == Kind::Word
                && around[0].is_any(&[";", "atomic", "begin", "else", "loop", "then"])
                && !is_name
        };
        Vec::from_iter(lexemes.windows(3).filter(begins).map(|it| it[1].text().into_owned()))
    })
}

/// The text, followed by what each string and name with escapes or in pieces stands for, also within strings. A search
/// in this finds a word however it was written.
pub fn spelled_out(text: &str) -> String {
    let (mut all, mut level) = (text.to_owned(), vec![text.to_owned()]);
    for _ in 0..DEPTH_MAX {
        let mut inner = Vec::new();
        for text in level.iter().filter(|it| may_hide_word(it)) {
            for lexeme in readings(text).flat_map(|it| lex_as(text, it)) {
                let value = match lexeme.kind {
                    Kind::QuotedName => lexeme.name().into_owned(),
                    Kind::String => lexeme.string().unwrap_or_default(),
                    _ => continue,
                };
                if !lexeme.source.contains(&value) {
                    all.extend(["\n", &value]);
                }
                inner.push(value);
            }
        }
        // Both readings of a string are read further only while that stays cheap.
        let mut room = 2 * text.len();
        inner.retain(|it| room.checked_sub(it.len()).map(|rest| room = rest).is_some());
        level = inner;
    }
    all
}

/// Whether it may have an escape, or a string that goes on after its quote. A statement is asked this many times, and
/// may have megabytes, so each search is for one character, which is far quicker.
fn may_hide_word(text: &str) -> bool {
    let may_join = |gap: &str| {
        let rest = gap.trim_start_matches([' ', '\t', '\x0b', '\x0c']);
        rest.starts_with(['\n', '\r']) && rest.trim_start().is_empty()
            || ["--", "/*"].iter().any(|it| rest.trim_start().starts_with(it))
    };
    let has_lines = text.contains('\n') || text.contains('\r');
    text.contains('\\') || text.contains('&') || has_lines && text.split('\'').skip(1).any(may_join)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_semicolon_between_statements_splits_them() {
        let statements = [
            "SELECT 'é;', E'\\';', \"a;\" /* ; */",
            "DO $a$ BEGIN\r\n PERFORM 1; END $a$ -- ;\n",
            "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)",
            "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END",
            "CREATE OR REPLACE PROCEDURE p() BEGIN ATOMIC SELECT 1 AS case; SELECT 2 AS end; END",
            "SELECT begin atomic FROM t",
            "(SELECT 1)",
            "COMMIT",
        ];
        let script = statements.join(";\n;");
        assert_eq!(Vec::from_iter(split(&script).into_iter().map(|it| it.1)), statements);
        assert_eq!(split("; -- nothing"), [(0, "")]);
    }

    #[test]
    fn no_comment_hides_the_first_word() {
        for text in
            ["end", " ;\n end;", "-- a /*\rend work", "/* é /* b */ -- */end/**/", "/*/ a */end"]
        {
            assert_eq!(first_word(text), "end", "{text}");
        }
        assert_eq!(first_word("/* end */ (select 1)"), "select");
        assert_eq!(first_word("/* end"), "");
    }

    #[test]
    fn a_variable_or_a_column_is_no_command() {
        let source = "BEGIN load := CASE WHEN a THEN copy ELSE cluster END; NOTIFY a; ANALYZE (VERBOSE); CHECKPOINT";
        assert_eq!(
            Vec::from_iter(commands_in(source)),
            ["begin", "notify", "analyze", "checkpoint"]
        );
    }

    #[test]
    fn no_spelling_hides_a_word() {
        for text in [
            r#"SELECT U&"pg_n\006ftify"()"#,
            r#"DO $$BEGIN PERFORM U&"pg_n!006ftify" UESCAPE '!'(); END$$"#,
            r"DO E'BEGIN \x6eotify a; END'",
            r"DO 'BEGIN \156otify a; END'",
            "DO 'BEGIN not'\n'ify a; END'",
            "DO 'BEGIN not' \r -- '\n'ify a; END'",
            "DO 'BEGIN EXECUTE ''not''\n''ify a''; END'",
        ] {
            assert!(spelled_out(text).contains("notify"), "{text}");
        }
        assert!(!may_hide_word("INSERT INTO t VALUES ('a', ''),\n('b',\n'c')"));
        assert!(names_in(r"SELECT '\'', hidden() --'").any(|it| it == "hidden"));
    }
}
