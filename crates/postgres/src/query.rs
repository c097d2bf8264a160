//! A statement with its values, from a handler or from a client of the proxy, and what comes of it.

use std::{pin::pin, sync::Arc};

use amalgam_sql::{Lexeme, QUERY_RUNNERS, first_word, lex, spelled_out, words};
use futures::TryStreamExt;
use tokio_postgres::{Row, Statement, types::Type};

use crate::{
    calls::Touched,
    code::Code,
    connection::{Connection, Parameters, Trouble},
    raw::{Answer, RawStatement, Relayed},
    report::Report,
};

/// These read no table, and some would not work in a savepoint.
const SETTINGS: [&str; 4] = ["lock", "reset", "set", "show"];
/// A handler cannot roll back to a savepoint, so its own would have one effect: an error would free the
/// locks that were taken since, while the transaction still seemed to run. So these are only parsed.
const SAVEPOINTS: [&str; 2] = ["release", "savepoint"];
/// PostgreSQL takes no snapshot for these either. The first is the empty statement.
const SIGNALS: [&str; 5] = ["", "checkpoint", "listen", "notify", "unlisten"];
/// With these, a statement finds out at once whether a lock is taken.
const IMPATIENT: [&str; 3] = ["nowait", "skip", "pg_try_advisory"];
const WRITES: [&str; 4] = ["insert", "update", "delete", "merge"];
const MOVING_TIMES: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

/// What to do with a statement.
#[derive(Clone, Copy, PartialEq)]
pub enum Action {
    Run {
        locks_reads: bool,
    },
    /// Run it, and refuse it if it uses a table of the user's.
    RunWithoutTables {
        /// Its client has no right to the rows, so it must not even begin to read them.
        is_unlisted: bool,
    },
    /// Only say what parameters and columns it has.
    Describe,
    /// Run it as it is: it is the proxy's own, and reads no table.
    Consult,
    /// Roll back to its client's innermost savepoint. It has no text.
    RollBack,
}

/// A statement that PostgreSQL has parsed on one connection.
pub enum Prepared {
    Typed(Statement),
    Raw(Arc<RawStatement>),
}

impl Prepared {
    pub fn params(&self) -> &[Type] {
        match self {
            Self::Typed(statement) => statement.params(),
            Self::Raw(statement) => &statement.parameter_types,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Query<'a> {
    pub text: &'a str,
    pub parameters: Parameters<'a>,
    /// If it is from a client of the proxy. Its values are then among `parameters` too.
    pub relayed: Option<Relayed<'a>>,
}

#[derive(Default)]
pub struct Done {
    pub rows: Vec<Row>,
    /// In place of `rows`, for a statement that is relayed.
    pub answer: Answer,
    pub count: u64,
    /// If not, it has at most locked rows.
    pub may_have_written: bool,
    /// If not, it has run nothing but what its text shows.
    pub may_hide_code: bool,
    /// If not, nothing that it has written can leave a check for the end.
    pub may_have_deferred: bool,
    pub touched: Touched,
    /// All that it may have run, if that has been looked up.
    pub code: Option<Code>,
    /// It has failed within its client's savepoint, and has been undone.
    pub error: Option<Report>,
}

impl Query<'_> {
    /// Whether its text has this word anywhere, in any case and any spelling.
    pub fn mentions(self, word: &str) -> bool {
        spelled_out(self.text).to_ascii_lowercase().contains(word)
    }

    pub fn begins_with(self, verbs: &[&str]) -> bool {
        verbs.iter().any(|it| it.eq_ignore_ascii_case(first_word(self.text)))
    }

    /// Whether it may read a row by its address, or run a query from a string.
    pub fn may_hide_read(self) -> bool {
        self.begins_with(&["do"])
            || self.mentions("ctid")
            || QUERY_RUNNERS.iter().any(|it| self.mentions(it.0))
    }

    pub fn is_about_savepoint(self) -> bool {
        self.begins_with(&SAVEPOINTS)
    }

    /// Whether its text shows a write, also within `WITH`.
    pub fn has_write(self) -> bool {
        let mut pairs = lex(self.text).zip(lex(self.text).skip(1));
        self.begins_with(&WRITES)
            || pairs.any(|(before, word)| {
                (before.is("(") || before.is(")")) && WRITES.iter().any(|it| word.is(it))
            })
    }

    /// Whether its client can catch its error, and go on.
    pub fn is_in_savepoint(self) -> bool {
        self.relayed.is_some_and(|it| !it.savepoints.is_empty())
    }

    pub fn is_impatient(self) -> bool {
        let text = self.text.to_ascii_lowercase();
        IMPATIENT.iter().any(|it| text.contains(it) && (*it != "skip" || text.contains("locked")))
    }

    /// Its client has said so, or the caller may only read.
    pub fn is_read_only_in(self, call: &amalgam::Caller) -> bool {
        call.is_read_only() || self.relayed.is_some_and(|it| it.is_read_only)
    }

    /// Whoever has sent it has no right to write. See [`crate::readers`].
    pub fn is_by_reader(self, call: &amalgam::Caller) -> bool {
        call.is_read_only() || self.relayed.is_some_and(|it| it.is_by_reader)
    }

    /// Whether it may have a locking clause of one of these kinds, by their first words.
    pub fn locks_for(self, kinds: &[&str]) -> bool {
        let has_clause = |text: &str| {
            words(text).zip(words(text).skip(1)).any(|(it, next)| {
                it.eq_ignore_ascii_case("for")
                    && kinds.iter().any(|it| it.eq_ignore_ascii_case(next))
            })
        };
        // A string may be the body of a `DO` block.
        self.mentions("for")
            && (has_clause(self.text)
                || lex(self.text).filter_map(Lexeme::string).any(|it| has_clause(&it)))
    }

    pub fn is_setting(self) -> bool {
        let mut words = words(self.text);
        words.next().is_some_and(|verb| SETTINGS.iter().any(|it| it.eq_ignore_ascii_case(verb)))
            && !words.next().is_some_and(|it| it.eq_ignore_ascii_case("constraints"))
    }

    pub fn takes_no_snapshot(self) -> bool {
        [&SETTINGS[..], &SAVEPOINTS, &SIGNALS].iter().any(|it| self.begins_with(it))
    }

    /// PostgreSQL turns a string such as `'now'` or `'2026-03-01 12:00'` into a time as it parses, by the clock and the
    /// time zone of that moment. So such a statement must be parsed again. To take another for one costs a round trip.
    pub fn forget_if_it_has_a_time(self, connection: &Connection) {
        let is_digit = |it: char| it.is_ascii_digit();
        let is_quote = |&(place, mark): &(usize, &str)| {
            mark == "'" || !self.text[place + 1..].starts_with(is_digit)
        };
        let mut quotes = self.text.match_indices(['\'', '$']).filter(is_quote);
        let Some(((first, _), (last, _))) = quotes.next().zip(quotes.next_back()) else { return };
        let strings = Self { text: &self.text[first..last], ..self };
        if strings.text.contains(is_digit) || MOVING_TIMES.iter().any(|it| strings.mentions(it)) {
            connection.forget_statement(self.text);
        }
    }

    pub fn parsed(self, connection: &Connection) -> Option<Prepared> {
        match self.relayed {
            Some(it) => connection.raw.parsed(self.text, it.types).map(Prepared::Raw),
            None => connection.parsed(self.text).map(Prepared::Typed),
        }
    }

    /// Has PostgreSQL parse it, the first time that it is used on this connection.
    pub async fn parse(self, connection: &Connection) -> Result<Prepared, Trouble> {
        match self.relayed {
            Some(it) => connection.raw.statement(self.text, it.types).await.map(Prepared::Raw),
            None => connection.statement(self.text).await.map(Prepared::Typed),
        }
    }

    /// The same where no stamp shows whether its tables have changed, or the label that a string stands for.
    pub async fn parse_afresh(self, connection: &Connection) -> Result<Prepared, Trouble> {
        connection.forget_statement(self.text);
        self.parse(connection).await
    }

    /// Runs it as it is.
    pub async fn run(self, connection: &Connection) -> Result<Done, Trouble> {
        let statement = self.parse_afresh(connection).await?;
        if self.is_about_savepoint() {
            return Ok(Done::default());
        }
        self.send(&statement, connection).await
    }

    /// The same once it has been parsed, and to its end, so that its rows can be counted. Its request is sent at the first poll.
    pub async fn run_as(
        self,
        statement: &Prepared,
        connection: &Connection,
    ) -> Result<Done, Trouble> {
        let relayed = self.relayed.map(|it| Relayed { row_limit: 0, ..it });
        Self { relayed, ..self }.send(statement, connection).await
    }

    async fn send(self, statement: &Prepared, connection: &Connection) -> Result<Done, Trouble> {
        let done = async {
            let (count, rows, answer) = match (statement, self.relayed) {
                (Prepared::Raw(statement), relayed) => {
                    let relayed = relayed.expect("only a relayed statement is parsed raw");
                    let answer = connection.raw.run(statement, relayed).await?;
                    (answer.count(), Vec::new(), answer)
                }
                (Prepared::Typed(statement), _) => {
                    let parameters = self.parameters.iter().copied();
                    let mut stream =
                        pin!(connection.client.query_raw(statement, parameters).await?);
                    let rows = stream.as_mut().try_collect().await?;
                    (stream.rows_affected().unwrap_or(0), rows, Answer::default())
                }
            };
            Ok(Done {
                rows,
                answer,
                count,
                may_have_written: true,
                may_hide_code: true,
                may_have_deferred: true,
                ..Done::default()
            })
        };
        // A change to a table can spoil a statement that was parsed before it.
        done.await.inspect_err(|_| connection.forget_statements())
    }
}
