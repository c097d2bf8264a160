//! Splits a client's text into statements, and picks out those that the proxy carries out itself.

use sqlparser::{
    dialect::PostgreSqlDialect,
    tokenizer::{Token, Tokenizer},
};

use super::set_config::SetConfig;
use crate::{report::Report, sql::words};

#[derive(Debug, PartialEq)]
pub enum Command {
    /// It goes to PostgreSQL.
    Sql,
    /// The same, and it calls `set_config`.
    Configure(Vec<SetConfig>),
    Empty,
    Begin {
        is_read_only: Option<bool>,
    },
    SetTransaction {
        is_read_only: Option<bool>,
    },
    Commit,
    Rollback,
    /// With its tag. Any error aborts the whole transaction, so a savepoint is of no use. And nobody listens.
    Ignored(&'static str),
    /// `clause` is what follows `SET`, or nothing for the default.
    Set {
        name: String,
        clause: Option<String>,
        is_local: bool,
    },
    ResetAll,
    DiscardAll,
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    Call {
        function: Function,
        argument: Argument,
        column: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Function {
    Join,
    Lock,
    Digest,
}

#[derive(Debug, PartialEq)]
pub enum Argument {
    Literal(String),
    Parameter,
}

/// The first words of all commands but calls.
const VERBS: [&str; 16] = [
    "abort",
    "begin",
    "commit",
    "copy",
    "deallocate",
    "discard",
    "end",
    "execute",
    "listen",
    "prepare",
    "release",
    "reset",
    "rollback",
    "savepoint",
    "set",
    "start",
];
/// Their locks would stay with a connection of the pool, and pass to its next client.
const SESSION_LOCKS: [&str; 4] = [
    "pg_advisory_lock",
    "pg_advisory_lock_shared",
    "pg_try_advisory_lock",
    "pg_try_advisory_lock_shared",
];

/// A token that is neither space nor comment.
pub struct Lexeme {
    pub token: Token,
    /// A name as PostgreSQL folds it, and anything else as SQL.
    pub text: String,
    /// In bytes.
    start: usize,
}

fn lex(text: &str) -> Result<Vec<Lexeme>, Report> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let (mut characters, mut place, mut lexemes) = (text.char_indices(), (1, 1), Vec::new());
    for spanned in tokens.map_err(|error| Report::new("42601", error))? {
        while place < (spanned.span.start.line, spanned.span.start.column)
            && let Some((_, character)) = characters.next()
        {
            place = if character == '\n' { (place.0 + 1, 1) } else { (place.0, place.1 + 1) };
        }
        let text = match &spanned.token {
            Token::Whitespace(_) => continue,
            Token::Word(word) if word.quote_style.is_some() => word.value.clone(),
            Token::Word(word) => word.value.to_ascii_lowercase(),
            other => other.to_string(),
        };
        lexemes.push(Lexeme { token: spanned.token, text, start: characters.offset() });
    }
    Ok(lexemes)
}

/// At least one. PostgreSQL is sent each in a way that allows only one statement, so none can hide in another.
pub fn split(text: &str) -> Vec<&str> {
    let may_be_several = text.trim_end().trim_end_matches(';').contains(';');
    let Some(Ok(lexemes)) = may_be_several.then(|| lex(text)) else { return vec![text] };
    let (mut statements, mut start, mut brackets, mut bodies, mut last) =
        (Vec::new(), None, 0, 0, "");
    for lexeme in &lexemes {
        match &*lexeme.text {
            ";" if brackets <= 0 && bodies == 0 => {
                statements.extend(start.take().map(|start| &text[start..lexeme.start]));
                continue;
            }
            "(" => brackets += 1,
            ")" => brackets -= 1,
            "atomic" if last == "begin" => bodies += 1,
            "case" if bodies > 0 => bodies += 1,
            "end" if bodies > 0 => bodies -= 1,
            _ => {}
        }
        start.get_or_insert(lexeme.start);
        last = &lexeme.text;
    }
    statements.extend(start.map(|start| &text[start..]));
    if statements.is_empty() { vec![""] } else { statements }
}

pub fn unsupported<T>(what: &str) -> Result<T, Report> {
    Err(Report::new("0A000", format!("this proxy does not support {what}")))
}

impl Command {
    pub fn of(text: &str) -> Result<Self, Report> {
        let mut opening = words(text).map(str::to_ascii_lowercase);
        let may_be_ours = opening.next().is_none_or(|verb| VERBS.contains(&&*verb))
            || opening.next().is_some_and(|it| it == "amalgam");
        let lower_case = text.to_ascii_lowercase();
        if !may_be_ours
            && !lower_case.contains("advisory_lock")
            && !lower_case.contains("set_config")
        {
            return Ok(Self::Sql);
        }
        let mut lexemes = lex(text)?;
        while lexemes.pop_if(|it| it.token == Token::SemiColon).is_some() {}
        let texts = Vec::from_iter(lexemes.iter().map(|it| &*it.text));
        if may_be_ours && texts.contains(&";") {
            return Err(Report::new(
                "42601",
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        Ok(match texts[..] {
            [] => Self::Empty,
            ["begin", ref modes @ ..] | ["start", "transaction", ref modes @ ..] => {
                Self::Begin { is_read_only: access(modes)? }
            }
            ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Self::Commit,
            ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => {
                Self::Rollback
            }
            ["rollback", ..] if texts.contains(&"to") => {
                return unsupported("rolling back to a savepoint");
            }
            ["commit" | "end" | "rollback" | "abort", ..] | ["prepare", "transaction", ..] => {
                return unsupported("chained or prepared transactions");
            }
            ["savepoint", _] => Self::Ignored("SAVEPOINT"),
            ["unlisten", _] => Self::Ignored("UNLISTEN"),
            ["release", _] | ["release", "savepoint", _] => Self::Ignored("RELEASE"),
            ["copy" | "listen" | "prepare" | "execute", ..] => {
                return unsupported(&texts[0].to_uppercase());
            }
            ["deallocate", name] | ["deallocate", "prepare", name] => {
                Self::Deallocate((name != "all").then(|| name.to_owned()))
            }
            ["discard", "all"] => Self::DiscardAll,
            ["reset", "all"] => Self::ResetAll,
            ["reset", ref rest @ ..] => {
                Self::Set { name: setting(rest).0, clause: None, is_local: false }
            }
            ["set", "constraints", ..] => Self::Sql,
            ["set", "transaction", ref modes @ ..] => {
                Self::SetTransaction { is_read_only: access(modes)? }
            }
            ["set", "session", "characteristics", "as", ref modes @ ..] => match access(modes)? {
                None => Self::SetTransaction { is_read_only: None },
                Some(is_read_only) => {
                    let name = "default_transaction_read_only".to_owned();
                    Self::Set {
                        clause: Some(format!("{name} = {is_read_only}")),
                        name,
                        is_local: false,
                    }
                }
            },
            ["set", scope, _, ..] => {
                let has_scope =
                    scope == "local" || scope == "session" && texts[2] != "authorization";
                let first = 1 + usize::from(has_scope);
                let (name, is_default) = setting(&texts[first..]);
                let clause = (!is_default).then(|| text[lexemes[first].start..].to_owned());
                Self::Set { name, clause, is_local: scope == "local" }
            }
            _ if texts.windows(2).any(|it| SESSION_LOCKS.contains(&it[0]) && it[1] == "(") => {
                return unsupported("a session's advisory locks. Use pg_advisory_xact_lock");
            }
            [verb, ..] if verb != "create" && texts.contains(&"set_config") => {
                let calls = SetConfig::all_in(&lexemes)?;
                if calls.is_empty() { Self::Sql } else { Self::Configure(calls) }
            }
            _ => call(&lexemes, &texts).unwrap_or(Self::Sql),
        })
    }
}

/// Whether these modes say read only, or read write. Every isolation level is met, since reads are locked.
fn access(modes: &[&str]) -> Result<Option<bool>, Report> {
    let known = "work transaction isolation level serializable repeatable read committed uncommitted only write not deferrable ,";
    match modes.iter().find(|word| !known.split(' ').any(|it| it == **word)) {
        Some(word) => Err(Report::new("42601", format!("syntax error at or near {word:?}"))),
        None => {
            Ok(modes.iter().rfind(|it| matches!(**it, "only" | "write")).map(|it| *it == "only"))
        }
    }
}

/// The name of the setting at the start of a clause, and whether the clause gives it its default.
fn setting(clause: &[&str]) -> (String, bool) {
    let (name, value) = match clause {
        ["time", "zone", "local"] => return ("timezone".into(), true),
        ["time", "zone", value @ ..] => ("timezone".into(), value),
        ["session", "authorization", value @ ..] => ("session_authorization".into(), value),
        ["xml", "option", value @ ..] => ("xmloption".into(), value),
        ["names", value @ ..] => ("client_encoding".into(), value),
        ["schema", value @ ..] => ("search_path".into(), value),
        _ => {
            let dots = clause.iter().skip(1).step_by(2).take_while(|it| **it == ".").count();
            let (name, value) = clause.split_at(clause.len().min(1 + 2 * dots));
            (name.concat().to_lowercase(), value)
        }
    };
    (name, matches!(value, ["default"] | ["to" | "=", "default"]))
}

/// Reads `SELECT amalgam_join($1::text) AS name`, in which the cast and the name may be left out.
fn call(lexemes: &[Lexeme], texts: &[&str]) -> Option<Command> {
    let (["select", name, "(", _, ")", rest @ ..]
    | ["select", name, "(", _, "::", _, ")", rest @ ..]) = texts
    else {
        return None;
    };
    let function = match *name {
        "amalgam_join" => Function::Join,
        "amalgam_lock" => Function::Lock,
        "amalgam_digest" => Function::Digest,
        _ => return None,
    };
    let argument = match &lexemes[3].token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => {
            Argument::Literal(text.clone())
        }
        Token::Placeholder(number) if number == "$1" => Argument::Parameter,
        _ => return None,
    };
    let column = match rest {
        [] => name,
        [alias] | ["as", alias] => alias,
        _ => return None,
    };
    Some(Command::Call { function, argument, column: (*column).to_owned() })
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
            "COMMIT",
        ];
        assert_eq!(split(&statements.join(";\n;")), statements);
        assert_eq!(split("; -- nothing"), [""]);
    }

    #[test]
    fn a_setting_is_known_by_its_name_in_every_spelling() {
        for (text, name, clause, is_local) in [
            ("SET search_path TO a, b", "search_path", Some("search_path TO a, b"), false),
            ("set local App.\"Tenant\" = 'é'", "app.tenant", Some("App.\"Tenant\" = 'é'"), true),
            ("/* x */ SET SESSION TIME ZONE 'UTC'", "timezone", Some("TIME ZONE 'UTC'"), false),
            ("SET ROLE clerk", "role", Some("ROLE clerk"), false),
            ("SET work_mem = DEFAULT;", "work_mem", None, false),
            ("RESET TIME ZONE", "timezone", None, false),
        ] {
            let (name, clause) = (name.into(), clause.map(Into::into));
            assert_eq!(Command::of(text).unwrap(), Command::Set { name, clause, is_local });
        }
    }

    #[test]
    fn a_string_that_looks_like_a_command_is_only_data() {
        for text in [
            "SELECT 'amalgam_join($1)'",
            "INSERT INTO t VALUES ('pg_advisory_lock(1)', 'set_config', false)",
        ] {
            assert_eq!(Command::of(text).unwrap(), Command::Sql);
        }
    }
}
