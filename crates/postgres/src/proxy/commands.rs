//! Splits a client's text into statements, and picks out those that the proxy carries out itself.

use amalgam_sql::{Kind, Lexeme, lex, spelled_out};

use super::set_config::SetConfig;
use crate::report::Report;

#[derive(Debug, PartialEq)]
pub enum Command {
    /// It goes to PostgreSQL.
    Sql,
    /// The same, and it calls `set_config`.
    Configure(Vec<SetConfig>),
    /// The same, unless the client has no transaction. Pools send these as they take a connection back.
    CloseAll,
    UnlockAll,
    Empty,
    Begin(Modes),
    SetTransaction(Modes),
    SetCharacteristics(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollBackTo(String),
    /// Nobody listens.
    Unlisten,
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

/// What a client has said of a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Modes {
    pub is_read_only: Option<bool>,
    pub isolation: Option<&'static str>,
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
const VERBS: [&str; 18] = [
    "abort",
    "begin",
    "close",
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
    "unlisten",
];
/// Their locks would stay with a connection of the pool, and pass to its next client.
const SESSION_LOCKS: [&str; 4] = [
    "pg_advisory_lock",
    "pg_advisory_lock_shared",
    "pg_try_advisory_lock",
    "pg_try_advisory_lock_shared",
];

pub fn unsupported<T>(what: &str) -> Result<T, Report> {
    Err(Report::new("0A000", format!("this proxy does not support {what}")))
}

impl Command {
    pub fn of(text: &str) -> Result<Self, Report> {
        let mut opening = lex(text).filter(|it| it.kind != Kind::Sign).map(Lexeme::name);
        let may_be_ours = opening.next().is_none_or(|verb| VERBS.contains(&&*verb))
            || opening.next().is_some_and(|it| it.starts_with("amalgam_"));
        let lower_case = spelled_out(text).to_ascii_lowercase();
        if !may_be_ours
            && !["_advisory_", "set_config", "pg_settings"].iter().any(|it| lower_case.contains(it))
        {
            return Ok(Self::Sql);
        }
        let mut lexemes = Vec::from_iter(lex(text).skip_while(|it| it.is(";")));
        while lexemes.pop_if(|it| it.is(";")).is_some() {}
        if lexemes.last().is_some_and(|it| it.kind == Kind::Unfinished) {
            return Err(Report::new("42601", "a string, a quoted name or a comment does not end"));
        }
        let texts = Vec::from_iter(lexemes.iter().map(|it| it.text()));
        let texts = Vec::from_iter(texts.iter().map(|it| &**it));
        if may_be_ours && texts.contains(&";") {
            return Err(Report::new(
                "42601",
                "cannot insert multiple commands into a prepared statement",
            ));
        }
        let last_name = || lexemes[texts.len() - 1].name().into_owned();
        Ok(match texts[..] {
            [] => Self::Empty,
            ["begin", ref modes @ ..] | ["start", "transaction", ref modes @ ..] => {
                Self::Begin(Modes::of(modes)?)
            }
            ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Self::Commit,
            ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => {
                Self::Rollback
            }
            ["rollback", "to", ref rest @ ..]
            | ["rollback", "work" | "transaction", "to", ref rest @ ..]
                if matches!(rest, [_] | ["savepoint", _]) =>
            {
                Self::RollBackTo(last_name())
            }
            ["commit" | "end" | "rollback" | "abort", ..] | ["prepare", "transaction", ..] => {
                return unsupported("chained or prepared transactions");
            }
            ["savepoint", _] => Self::Savepoint(last_name()),
            ["unlisten", _] => Self::Unlisten,
            ["release", _] | ["release", "savepoint", _] => Self::Release(last_name()),
            ["copy" | "listen" | "prepare" | "execute", ..] => {
                return unsupported(&texts[0].to_uppercase());
            }
            ["deallocate", name] | ["deallocate", "prepare", name] => {
                Self::Deallocate((name != "all").then(last_name))
            }
            ["discard", "all"] => Self::DiscardAll,
            ["close", "all"] => Self::CloseAll,
            ["select", "pg_advisory_unlock_all", "(", ")"]
            | ["select", "pg_catalog", ".", "pg_advisory_unlock_all", "(", ")"] => Self::UnlockAll,
            ["reset", "all"] => Self::ResetAll,
            ["reset", ..] => {
                Self::Set { name: setting(&lexemes[1..]).0, clause: None, is_local: false }
            }
            ["set", "constraints", next, ..] if next != "." => Self::Sql,
            ["set", "transaction", next, ..] if next != "." => {
                Self::SetTransaction(Modes::of(&texts[2..])?)
            }
            ["set", "session", "characteristics", "as", ref modes @ ..] => {
                Self::SetCharacteristics(Modes::of(modes)?)
            }
            ["set", scope, next, ..] => {
                let has_scope =
                    matches!(scope, "local" | "session") && !matches!(next, "authorization" | ".");
                let first = 1 + usize::from(has_scope);
                let (name, is_default) = setting(&lexemes[first..]);
                let clause = (!is_default).then(|| text[lexemes[first].start..].to_owned());
                Self::Set { name, clause, is_local: has_scope && scope == "local" }
            }
            _ if lexemes
                .windows(2)
                .any(|it| it[1].is("(") && SESSION_LOCKS.contains(&&*it[0].name())) =>
            {
                return unsupported("a session's advisory locks. Use pg_advisory_xact_lock");
            }
            ["update", ..]
                if lexemes
                    .iter()
                    .take_while(|it| !it.is("set"))
                    .any(|it| it.name() == "pg_settings") =>
            {
                return unsupported("UPDATE of pg_settings. Use SET");
            }
            [verb, ..]
                if verb != "create" && lexemes.iter().any(|it| it.name() == "set_config") =>
            {
                Self::Configure(SetConfig::all_in(&lexemes)?)
            }
            _ => call(&lexemes).unwrap_or(Self::Sql),
        })
    }
}

impl Modes {
    fn of(words: &[&str]) -> Result<Self, Report> {
        let mut modes = Self::default();
        for &word in words {
            match word {
                "only" | "write" => modes.is_read_only = Some(word == "only"),
                "serializable" => modes.isolation = Some("serializable"),
                "repeatable" => modes.isolation = Some("repeatable read"),
                "committed" | "uncommitted" => modes.isolation = Some("read committed"),
                "work" | "transaction" | "isolation" | "level" | "read" | "not" | "deferrable"
                | "," => {}
                _ => return Err(Report::new("42601", format!("syntax error at or near {word:?}"))),
            }
        }
        Ok(modes)
    }
}

/// The name of the setting at the start of a clause, and whether the clause gives it its default.
pub fn setting(clause: &[Lexeme]) -> (String, bool) {
    let texts = Vec::from_iter(clause.iter().map(|it| it.text()));
    let texts = Vec::from_iter(texts.iter().map(|it| &**it));
    let dots = texts.iter().skip(1).step_by(2).take_while(|it| **it == ".").count();
    let (name, value) = match &texts[..] {
        ["time", "zone", "local"] => return ("timezone".into(), true),
        ["time", "zone", value @ ..] => ("timezone".into(), value),
        ["session", "authorization", value @ ..] => ("session_authorization".into(), value),
        ["xml", "option", value @ ..] => ("xmloption".into(), value),
        ["names", value @ ..] if dots == 0 => ("client_encoding".into(), value),
        ["schema", value @ ..] if dots == 0 => ("search_path".into(), value),
        _ => {
            let length = clause.len().min(1 + 2 * dots);
            (
                String::from_iter(clause[..length].iter().map(|it| it.name())).to_ascii_lowercase(),
                &texts[length..],
            )
        }
    };
    (name, matches!(value, ["default"] | ["to" | "=", "default"]))
}

/// Reads `SELECT amalgam_join($1::text) AS name`. The cast and the name may be left out, and brackets added.
fn call(lexemes: &[Lexeme]) -> Option<Command> {
    let (call, alias) = lexemes.split_at(lexemes.iter().rposition(|it| it.is(")"))?);
    let [select, name, open, inside @ ..] = call else { return None };
    let count = |sign| inside.iter().filter(|it| it.is(sign)).count();
    let function = match &*name.name() {
        _ if !select.is("select") || !open.is("(") || count("(") != count(")") => return None,
        "amalgam_join" => Function::Join,
        "amalgam_lock" => Function::Lock,
        "amalgam_digest" => Function::Digest,
        _ => return None,
    };
    let value = operand(inside)?;
    let argument =
        if value.is("$1") { Argument::Parameter } else { Argument::Literal(value.string()?) };
    let column = match alias {
        [_] => name,
        [_, alias] => alias,
        [_, word, alias] if word.is("as") => alias,
        _ => return None,
    };
    Some(Command::Call { function, argument, column: column.name().into() })
}

/// The single value of an argument, which may be in brackets, and have a cast.
pub fn operand<'a>(lexemes: &[Lexeme<'a>]) -> Option<Lexeme<'a>> {
    let is_plain = |it: &&Lexeme| !["(", ")", "cast"].iter().any(|word| it.is(word));
    match Vec::from_iter(lexemes.iter().filter(is_plain))[..] {
        [value] => Some(*value),
        [value, cast, _] if cast.is("::") || cast.is("as") => Some(*value),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
