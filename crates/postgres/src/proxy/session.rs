//! What a client's statements mean: its transaction blocks, and the proxy's own commands.

use std::sync::Arc;

use amalgam::{Abort, Error, Reason};
use bytes::{BufMut, BytesMut};
use pgwire::messages::{
    Message,
    data::{DataRow, FieldDescription},
    response::TransactionStatus,
};
use tokio::sync::Notify;
use tokio_postgres::types::{ToSql, Type};

use super::{
    Proxy,
    client::Client,
    commands::{Argument, Command, Function},
    set_config::SetConfig,
    variables::Variables,
    work::{Work, client_has_gone},
};
use crate::{
    Sql,
    query::{Action, Done, Query},
    raw::{Answer, Parameter, Relayed},
    report::Report,
};

/// The tags of the statements that a read-only transaction may run.
const READING: [&str; 9] =
    ["CLOSE", "DECLARE", "EXPLAIN", "FETCH", "LOCK", "MOVE", "SELECT", "SET", "SHOW"];

pub struct Session {
    proxy: Arc<Proxy>,
    pub variables: Variables,
    /// Idle outside a block, where statements form one transaction up to the next `ReadyForQuery`.
    pub status: TransactionStatus,
    is_read_only: Option<bool>,
    work: Option<Work>,
    cancelled: Arc<Notify>,
}

pub struct Statement {
    pub text: String,
    pub command: Command,
    /// See [`Relayed::types`].
    pub types: Vec<u32>,
}

/// What a client gives a statement to run it.
#[derive(Default)]
pub struct Binding {
    pub values: Vec<Parameter>,
    pub result_formats: Vec<i16>,
}

impl Statement {
    pub fn new(text: String, types: Vec<u32>) -> Result<Self, Report> {
        Ok(Self { command: Command::of(&text)?, text, types })
    }
}

impl Session {
    pub(super) fn new(proxy: Arc<Proxy>, variables: Variables, cancelled: Arc<Notify>) -> Self {
        Self {
            proxy,
            variables,
            status: TransactionStatus::Idle,
            is_read_only: None,
            work: None,
            cancelled,
        }
    }

    pub fn check_not_failed(&self, command: &Command) -> Result<(), Report> {
        let is_allowed = matches!(command, Command::Commit | Command::Rollback | Command::Empty);
        if self.status == TransactionStatus::Error && !is_allowed {
            let why =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Report::new("25P02", why));
        }
        Ok(())
    }

    pub async fn describe(
        &mut self,
        statement: &Statement,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        self.check_not_failed(&statement.command)?;
        let mut answer = Answer::default();
        match &statement.command {
            Command::Sql | Command::Configure(_) => {
                let had_work = self.work.is_some();
                answer = self
                    .relay(statement, &Binding::default(), Action::Describe, client)
                    .await?
                    .answer;
                // The client may still join a transaction.
                if let Some(work) = self.work.take_if(|_| !had_work) {
                    work.roll_back().await;
                }
            }
            Command::Call { argument, column, .. } => {
                let text = Type::TEXT.oid();
                let kind = statement.types.first().copied().filter(|&it| it != 0).unwrap_or(text);
                answer.parameter_types.extend((*argument == Argument::Parameter).then_some(kind));
                answer.columns =
                    Some(vec![FieldDescription::new(column.clone(), 0, 0, text, -1, -1, 0)]);
            }
            _ => {}
        }
        Ok(answer)
    }

    pub async fn execute(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        self.check_not_failed(&statement.command)?;
        let mut answer = Answer::default();
        let tag = match &statement.command {
            Command::Sql => return self.run(statement, binding, client).await,
            Command::Configure(calls) => {
                let answer = self.run(statement, binding, client).await?;
                self.keep_settings(calls, &binding.values, client).await?;
                return Ok(answer);
            }
            Command::Empty => "",
            Command::Begin { is_read_only } => {
                self.status = TransactionStatus::Transaction;
                self.is_read_only = is_read_only.or(Some(self.is_read_only()));
                "BEGIN"
            }
            Command::SetTransaction { is_read_only } => {
                self.is_read_only = is_read_only.or(self.is_read_only);
                "SET"
            }
            Command::Commit if self.status != TransactionStatus::Error => {
                self.commit().await.map(|()| "COMMIT")?
            }
            Command::Commit | Command::Rollback => {
                if let Some(work) = self.work.take() {
                    work.roll_back().await;
                }
                self.end(false);
                "ROLLBACK"
            }
            Command::Ignored(tag) => tag,
            Command::Set { name, clause, is_local } => {
                self.variables.set(&self.proxy, name, clause.as_deref(), *is_local).await?;
                "SET"
            }
            Command::ResetAll => {
                self.variables.reset_all_but_the_role();
                "RESET"
            }
            Command::DiscardAll => {
                self.variables.reset_all();
                "DISCARD ALL"
            }
            Command::Deallocate(Some(_)) => "DEALLOCATE",
            Command::Deallocate(None) => "DEALLOCATE ALL",
            Command::Call { function, argument, .. } => {
                // It opens a block, so that after a failure here no statement commits by itself.
                if *function == Function::Join {
                    self.status = TransactionStatus::Transaction;
                }
                let result = self.call(*function, value_of(argument, binding)?, client).await?;
                answer = self.describe(statement, client).await?;
                let mut row = BytesMut::new();
                row.put_u32(result.len() as u32);
                row.put(result.as_bytes());
                DataRow::new(row, 1).encode(&mut answer.rows)?;
                "SELECT 1"
            }
        };
        answer.tag = tag.into();
        Ok(answer)
    }

    /// Commits the statements that have run outside a block.
    pub async fn commit_implicitly(&mut self) -> Result<(), Report> {
        if self.status == TransactionStatus::Idle { self.commit().await } else { Ok(()) }
    }

    /// Any error aborts the transaction. A block then stays failed until the client ends it.
    pub async fn fail(&mut self, report: &Report) {
        if let Some(work) = self.work.take() {
            work.abort(Error::veto(report)).await;
        }
        match self.status {
            TransactionStatus::Idle => self.end(false),
            _ => self.status = TransactionStatus::Error,
        }
    }

    async fn commit(&mut self) -> Result<(), Report> {
        let mut committed = Ok(());
        if let Some(work) = self.work.take() {
            // A deferred constraint fails only now.
            let part = work.sql.part.clone();
            committed =
                work.commit().await.map_err(|error| match (error.reason(), part.report()) {
                    (Some(Reason::Vetoed), Some(report)) => report.with_severity("ERROR"),
                    _ => error.into(),
                });
        }
        self.end(committed.is_ok());
        committed
    }

    fn is_read_only(&self) -> bool {
        self.is_read_only.unwrap_or_else(|| self.variables.is_read_only())
    }

    fn end(&mut self, is_committed: bool) {
        (self.status, self.is_read_only) = (TransactionStatus::Idle, None);
        self.variables.end_transaction(is_committed);
    }

    async fn call(
        &mut self,
        function: Function,
        value: &[u8],
        client: &mut Client,
    ) -> Result<String, Report> {
        match (function, self.work.is_some()) {
            (Function::Join, true) => {
                Err(Report::new("25001", "amalgam_join must be the first query of its transaction"))
            }
            (Function::Join, false) => {
                let work = Work::join(&self.proxy, String::from_utf8_lossy(value).into()).await?;
                Ok(self.work.insert(work).sql.id().to_string())
            }
            (Function::Lock, _) => self
                .attempt(client, |sql| async move { sql.lock(value).await })
                .await
                .map(|()| String::new()),
            (Function::Digest, _) => {
                self.attempt(client, |sql| async move { Ok(sql.digest_response(value)) }).await
            }
        }
    }

    async fn run(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let locks_reads = self.variables.locks_reads();
        let done = self.relay(statement, binding, Action::Run { locks_reads }, client).await?;
        // PostgreSQL is not told, since a read-only transaction could lock no rows there.
        if self.is_read_only() {
            let verb = done.answer.tag.split(' ').next().unwrap_or_default();
            if locks_reads && done.may_have_written || !READING.contains(&verb) {
                return Err(Report::new("25006", "cannot write in a read-only transaction"));
            }
        }
        Ok(done.answer)
    }

    /// Makes the values that these calls have set the client's own, as if it had said `SET`.
    async fn keep_settings(
        &mut self,
        calls: &[SetConfig],
        values: &[Parameter],
        client: &mut Client,
    ) -> Result<(), Report> {
        let names = &Vec::from_iter(calls.iter().map(|it| it.name(values)));
        let read = |sql: Sql| async move {
            let text = "SELECT current_setting(unnest($1::text[]), true)";
            Ok((sql.query(text, &[names]).await?, sql.part))
        };
        let (rows, part) = self.attempt(client, read).await?;
        for ((call, name), row) in calls.iter().zip(names).zip(rows) {
            let value: Option<String> = row.get(0);
            part.note_setting(name, value.clone());
            self.variables.keep(&self.proxy, name, value, call.is_local(values)).await?;
        }
        Ok(())
    }

    async fn relay(
        &mut self,
        Statement { text, types, .. }: &Statement,
        Binding { values, result_formats }: &Binding,
        action: Action,
        client: &mut Client,
    ) -> Result<Done, Report> {
        let settings = &self.variables.settings().clone();
        let parameters = &Vec::from_iter(values.iter().map(|it| it as &(dyn ToSql + Sync)));
        let query = Query {
            text,
            parameters,
            relayed: Some(Relayed { types, values, result_formats, settings }),
        };
        self.attempt(client, |sql| async move { sql.perform(query, action).await }).await
    }

    /// Does something in the transaction, which begins now if it has not. The client may cancel that, or hang up.
    async fn attempt<T, F: Future<Output = amalgam::Result<T>>>(
        &mut self,
        client: &mut Client,
        step: impl FnOnce(Sql) -> F,
    ) -> Result<T, Report> {
        let cancelled = self.cancelled.notified();
        let work = match self.work.take() {
            Some(work) => work,
            None => Work::own(&self.proxy).await?,
        };
        if let Err(error) = work.check() {
            return Err(work.abort(error).await);
        }
        let done = {
            // It is dropped only after the part has failed, or its reason would come first.
            let step = std::pin::pin!(step(work.sql.clone()));
            let fail = |abort| Err(work.sql.part.fail(abort).into());
            tokio::select! {
                biased;
                done = step => done,
                () = client.hung_up() => fail(client_has_gone()),
                () = cancelled => fail(Abort::new(Reason::Timeout, "canceling statement due to user request")),
            }
        };
        match done {
            Ok(done) => {
                self.work = Some(work);
                Ok(done)
            }
            Err(error) => Err(work.abort(error).await),
        }
    }
}

fn value_of<'a>(argument: &'a Argument, binding: &'a Binding) -> Result<&'a [u8], Report> {
    match (argument, &binding.values[..]) {
        (Argument::Literal(text), []) => Ok(text.as_bytes()),
        (Argument::Parameter, [value]) => value
            .bytes
            .as_deref()
            .ok_or_else(|| Report::new("22004", "the argument must not be null")),
        _ => Err(Report::new("08P01", "the statement takes another number of parameters")),
    }
}
