//! Keeps a *reader* from changing anything. That is a caller who may only read, or a client with the readers' password.
//!
//! PostgreSQL itself stops a write: each of a reader's statements runs read-only, after the adapter has taken its locks
//! by queries of its own. And a transaction in which only readers have worked is rolled back.
//!
//! PostgreSQL still lets such a statement signal other sessions, notify, replace the adapter's prepared statements, and
//! before version 16 leave the mode. No rollback undoes those, so a statement that can reach one is refused before it runs.

use amalgam::Reason;
use amalgam_sql::{Lexeme, commands_in, lex};

use crate::{
    code::{Code, Visibility},
    connection::Trouble,
    locking::{Locking, READ_ONLY},
    query::{Done, Query},
    report::Report,
    unlocked::IDS,
    values::{Arguments, Class, Source, Term, Value},
};

/// The beginnings of the names of functions that act on the server, although the transaction is read-only.
const FUNCTIONS: [&str; 21] = [
    "brin_desummarize_",
    "brin_summarize_",
    "gin_clean_pending_list",
    "lo_export",
    "pg_backup_",
    "pg_cancel_backend",
    "pg_copy_",
    "pg_create_",
    "pg_drop_",
    "pg_log",
    "pg_notify",
    "pg_promote",
    "pg_reload_conf",
    "pg_replication_origin_",
    "pg_replication_slot_advance",
    "pg_rotate_logfile",
    "pg_start_backup",
    "pg_stat_reset",
    "pg_stop_backup",
    "pg_switch_wal",
    "pg_terminate_backend",
];
/// The same for commands.
const COMMANDS: [&str; 10] = [
    "analyse",
    "analyze",
    "checkpoint",
    "cluster",
    "copy",
    "deallocate",
    "load",
    "notify",
    "prepare",
    "reindex",
];
const MODE: &str = "transaction_read_only";

impl Locking<'_> {
    /// Fails if it is a reader's, and may do what read-only mode does not stop. Unless it `may_run_code`, it runs only what
    /// its text names.
    pub async fn vet_reader(&self, query: Query<'_>, may_run_code: bool) -> Result<(), Trouble> {
        if !query.is_by_reader(self.txn) {
            return Ok(());
        }
        let code = match may_run_code {
            true => Box::pin(Code::named_by(query, self.connection)).await?,
            false => Code::shown_by(query),
        };
        escape(&code, query).map_or(Ok(()), |what| {
            let why = format!(
                "a caller that may only read cannot run {what}, since PostgreSQL's read-only mode would not stop \
                 it. Leave that out of the statement and the code that it reaches, or use a caller that may write"
            );
            Err(Trouble::Refused(Reason::Vetoed, why))
        })
    }

    /// Runs a statement read-only, and says whether it has written even so.
    pub async fn read_only(
        &self,
        run: impl Future<Output = Result<Done, Trouble>>,
    ) -> Result<Done, Trouble> {
        self.command(&format!("SAVEPOINT amalgam; {READ_ONLY}")).await?;
        let done = run.await?;
        let ids = self.connection.texts(&format!("{IDS}; RELEASE amalgam; {IDS}")).await?;
        Ok(Done { may_have_written: ids.first() != ids.last(), ..done })
    }
}

/// PostgreSQL's own check misses some writes, such as those to large objects before version 16.
pub fn write_by_reader() -> Trouble {
    Trouble::Sql(Report::new("25006", "cannot write in a read-only transaction"))
}

/// The first thing in it that read-only mode would not stop.
fn escape(code: &Code, query: Query<'_>) -> Option<String> {
    let sources = || code.sources.iter().map(String::as_str);
    let commands = sources().flat_map(commands_in).chain(commands_in(query.text).take(1));
    // A setting's name has no case, even in quotes.
    let may_leave_mode = code.names.iter().any(|it| it.eq_ignore_ascii_case(MODE))
        && !query.begins_with(&["show"])
        || code.has_any(&["pg_settings"]) && code.has_any(&["update"])
        || code.settings_made.iter().any(|it| it.as_ref().is_none_or(|it| it == MODE))
        || code.sources.iter().any(|it| may_set_mode(it, None))
        || may_set_mode(query.text, Some(query));
    let function = code.names.iter().find(|name| FUNCTIONS.iter().any(|it| name.starts_with(it)));
    (function.cloned())
        .or(commands.filter(|it| COMMANDS.contains(&&**it)).map(|it| it.to_uppercase()).next())
        .or(may_leave_mode.then(|| format!("code that may set {MODE}")))
        .or((code.visibility > Visibility::Whole).then(|| "dynamic SQL".into()))
        .or(code.is_foreign.then(|| "a volatile function that is not in SQL or PL/pgSQL".into()))
}

/// Whether it gives `set_config` a name that is not sure to be another.
fn may_set_mode(source: &str, query: Option<Query<'_>>) -> bool {
    let name_in = |argument: Lexeme| {
        let number = argument.source.strip_prefix('$').and_then(|it| it.parse::<usize>().ok());
        let Some(number) = number else { return argument.string() };
        let term = Term { source: Source::Parameter(number.checked_sub(1)?), cast: None };
        let types = vec![tokio_postgres::types::Type::TEXT; number.min(query?.parameters.len())];
        let declared = query?.relayed.and_then(|it| it.values.get(number - 1)?.bytes.clone());
        let arguments = Arguments { values: query?.parameters, types: Some(&types) };
        match term.value(Some(Class::Text), arguments) {
            Value::Exact(name) => Some(name),
            _ => String::from_utf8(declared?.into()).ok(),
        }
    };
    // A parameter's type may drop what is no part of a name, as `char` does with spaces.
    let is_in_name = |it: char| it.is_alphanumeric() || "_.$".contains(it);
    let is_other = |argument: Lexeme| {
        name_in(argument)
            .is_some_and(|it| !it.eq_ignore_ascii_case(MODE) && it.chars().all(is_in_name))
    };
    let lexemes = Vec::from_iter(lex(source));
    let calls = lexemes
        .windows(2)
        .enumerate()
        .filter(|(_, it)| it[0].name() == "set_config" && it[1].is("("));
    let is_harmless = |(place, _): &(usize, _)| match lexemes[place + 2..] {
        [name, comma, ..] if comma.is(",") => is_other(name),
        [name, cast, kind, comma, ..] if cast.is("::") && comma.is(",") => {
            kind.is_any(&["text", "varchar"]) && is_other(name)
        }
        _ => false,
    };
    calls.into_iter().any(|it| !is_harmless(&it))
        || amalgam_sql::depends_on_strings(source)
            && source.to_ascii_lowercase().contains("set_config")
}
