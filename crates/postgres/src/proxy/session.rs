//! What a client's statements mean: its transaction blocks, and the proxy's own commands.

use std::sync::Arc;

use amalgam::{Abort, Error, Reason};
use amalgam_sql::first_word;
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
    blocks::{Failure, Savepoint},
    client::Client,
    commands::{Argument, Command, Function, Modes, unsupported},
    held::Held,
    rights::{Rights, unlisted},
    variables::{self, Variables, shown_to},
    work::{Work, client_has_gone},
};
use crate::{
    Sql,
    connection::{Connection, Trouble},
    lock,
    query::{Action, Done, Query},
    raw::{Answer, Parameter, Relayed},
    report::Report,
    unjoined,
};

pub struct Session {
    pub(super) proxy: Arc<Proxy>,
    pub variables: Variables,
    /// Idle outside a block, where statements form one transaction up to the next `ReadyForQuery`.
    pub status: TransactionStatus,
    pub(super) modes: Modes,
    pub(super) savepoints: Vec<Savepoint>,
    pub(super) failure: Option<Failure>,
    /// Why the connection must end: the proxy has lost track of its settings.
    pub fatal: Option<Report>,
    pub(super) work: Option<Work>,
    pub(super) held: Held,
    /// How many of its transaction's queries have [written](Answer::has_written) for rows that it has not fetched.
    pub unfetched: usize,
    cancelled: Arc<Notify>,
    pub(super) rights: Rights,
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
    /// See [`Relayed::row_limit`].
    pub row_limit: i32,
}

impl Statement {
    pub fn new(text: String, types: Vec<u32>) -> Result<Self, Report> {
        Ok(Self { command: Command::of(&text)?, text, types })
    }
}

impl Session {
    pub(super) fn new(
        proxy: Arc<Proxy>,
        variables: Variables,
        cancelled: Arc<Notify>,
        rights: Rights,
    ) -> Self {
        Self {
            proxy,
            variables,
            status: TransactionStatus::Idle,
            modes: Modes::default(),
            savepoints: Vec::new(),
            failure: None,
            fatal: None,
            held: Held::default(),
            unfetched: 0,
            work: None,
            cancelled,
            rights,
        }
    }

    pub fn check_not_failed(&self, command: &Command) -> Result<(), Report> {
        let is_allowed = matches!(
            command,
            Command::Commit | Command::Rollback | Command::RollBackTo(_) | Command::Empty
        );
        if self.status == TransactionStatus::Error && !is_allowed {
            let why =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Report::new("25P02", why));
        }
        Ok(())
    }

    /// PostgreSQL runs nothing of a text that has a syntax error anywhere.
    pub async fn check_syntax(&mut self, text: &str) -> Result<(), Report> {
        // It refuses to prepare several statements, as soon as it has parsed them.
        const FIRST: &str = "SELECT;";
        let describe = |it: Arc<Connection>| async move {
            it.raw.describe(&format!("{FIRST}{text}"), &[]).await
        };
        match self.proxy.adapter()?.control.ask(describe).await {
            Err(Trouble::Sql(it)) if it.routine() == Some("exec_parse_message") => Ok(()),
            other => {
                other.map(drop).map_err(|it| variables::report(it).shifted(-(FIRST.len() as isize)))
            }
        }
    }

    pub async fn describe(
        &mut self,
        statement: &Statement,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        self.check_not_failed(&statement.command)?;
        let mut answer = Answer::default();
        if let Some((_, rest)) = self.held.named_by(&statement.text) {
            answer.columns = rest
                .copy_columns()
                .filter(|_| first_word(&statement.text).eq_ignore_ascii_case("fetch"));
            return Ok(answer);
        }
        match &statement.command {
            Command::Sql | Command::Configure(_) => {
                let had_work = self.work.is_some();
                self.renew_rights().await?;
                answer = self
                    .relay(statement, &Binding::default(), Action::Describe, client)
                    .await?
                    .answer;
                // The client may still join a transaction.
                if let Some(work) = self.work.take_if(|_| !had_work) {
                    _ = work.roll_back().await;
                }
            }
            Command::Call { argument, column, .. } => {
                let text = Type::TEXT.oid();
                let kind = statement.types.first().copied().filter(|&it| it != 0).unwrap_or(text);
                answer.parameter_types.extend((*argument == Argument::Parameter).then_some(kind));
                answer.columns =
                    Some(vec![FieldDescription::new(column.clone(), 0, 0, text, -1, -1, 0)]);
            }
            Command::UnlockAll => {
                let name = "pg_advisory_unlock_all".into();
                answer.columns =
                    Some(vec![FieldDescription::new(name, 0, 0, Type::VOID.oid(), 4, -1, 0)]);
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
        if matches!(statement.command, Command::CloseAll | Command::DiscardAll) {
            self.held.cursors.clear();
        } else if let Some(answer) = self.held.answer(&statement.text, binding)? {
            return Ok(answer);
        }
        let mut answer = Answer::default();
        let tag = match &statement.command {
            Command::Sql | Command::Configure(_) => {
                return self.run_code(statement, binding, client).await;
            }
            Command::CloseAll | Command::UnlockAll if self.work.is_some() => {
                return self.run_code(statement, binding, client).await;
            }
            Command::CloseAll => "CLOSE CURSOR ALL",
            Command::UnlockAll => return self.one_value(statement, "", client).await,
            Command::Empty => "",
            Command::Begin(modes) => {
                self.status = TransactionStatus::Transaction;
                self.set_modes(*modes).map(|()| "BEGIN")?
            }
            Command::SetTransaction(modes) => self.set_modes(*modes).map(|()| "SET")?,
            Command::SetCharacteristics(Modes { is_read_only, isolation }) => {
                let is_read_only = is_read_only.map(|it| if it { "on" } else { "off" });
                for (name, value) in [
                    ("default_transaction_read_only", is_read_only),
                    ("default_transaction_isolation", *isolation),
                ] {
                    if value.is_some() {
                        self.variables
                            .keep(&self.proxy, name, value.map(Into::into), false)
                            .await?;
                    }
                }
                "SET"
            }
            Command::Commit if self.status != TransactionStatus::Error => {
                self.commit(client).await.map(|()| "COMMIT")?
            }
            command @ (Command::Commit | Command::Rollback) => {
                let (failure, mut ended) = (self.failure.take(), Ok(()));
                match (self.work.take(), &failure) {
                    (Some(work), Some(Failure::Statement(it))) => {
                        _ = work.abort(abort_for(it)).await
                    }
                    (Some(work), _) => ended = work.roll_back().await,
                    (None, _) => {}
                }
                self.end(false);
                ended?;
                failure
                    .and_then(|it| it.at_the_end(*command == Command::Commit))
                    .map_or(Ok("ROLLBACK"), Err)?
            }
            Command::Savepoint(name) => self.make_savepoint(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => self.release(name).map(|()| "RELEASE")?,
            Command::RollBackTo(name) => {
                Box::pin(self.roll_back_to(name, client)).await.map(|()| "ROLLBACK")?
            }
            Command::Unlisten => "UNLISTEN",
            Command::Set { name, clause, is_local } => {
                self.variables.set(&self.proxy, name, clause.as_deref(), *is_local).await?;
                "SET"
            }
            Command::ResetAll => {
                self.variables.reset_all_but_the_role();
                "RESET"
            }
            Command::DiscardAll if self.status != TransactionStatus::Idle => {
                return Err(Report::new(
                    "25001",
                    "DISCARD ALL cannot run inside a transaction block",
                ));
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
                let result =
                    async { self.call(*function, value_of(argument, binding)?, client).await }
                        .await;
                if *function == Function::Join {
                    self.failure = result.as_ref().err().cloned().map(Failure::Transaction);
                }
                let result = result?;
                return self.one_value(statement, &result, client).await;
            }
        };
        answer.tag = tag.into();
        Ok(answer)
    }

    /// Runs a query that has been bound, before a later statement can change its rows. Its client may never ask for them,
    /// so it must not write.
    pub async fn run_ahead(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let (modes, query) =
            (self.modes, Query { text: &statement.text, parameters: &[], relayed: None });
        let is_forced = !self.is_read_only() && !query.locks_for(&["update", "no", "share", "key"]);
        self.modes.is_read_only = Some(is_forced || self.is_read_only());
        let answer = self.run_code(statement, binding, client).await;
        self.modes = modes;
        match answer {
            Err(report) if is_forced && report.code() == "25006" => unsupported(
                "another statement between the Bind of a query that writes and its first Execute",
            ),
            answer => answer,
        }
    }

    async fn one_value(
        &mut self,
        statement: &Statement,
        value: &str,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let (mut answer, mut row) = (self.describe(statement, client).await?, BytesMut::new());
        row.put_u32(value.len() as u32);
        row.put(value.as_bytes());
        DataRow::new(row, 1).encode(&mut answer.rows)?;
        answer.tag = "SELECT 1".into();
        Ok(answer)
    }

    fn set_modes(&mut self, Modes { is_read_only, isolation }: Modes) -> Result<(), Report> {
        if is_read_only == Some(false) && self.rights.has_readers_password() {
            return Err(Report::new("25006", "this connection's password allows only reads"));
        }
        if is_read_only == Some(false) && self.is_read_only() && self.work.is_some() {
            return Err(Report::new(
                "25001",
                "transaction read-write mode must be set before any query",
            ));
        }
        self.modes = Modes {
            is_read_only: is_read_only.or(Some(self.is_read_only())),
            isolation: isolation.or(self.modes.isolation),
        };
        Ok(())
    }

    /// Commits the statements that have run outside a block.
    pub async fn commit_implicitly(&mut self, client: &mut Client) -> Result<(), Report> {
        if self.status == TransactionStatus::Idle { self.commit(client).await } else { Ok(()) }
    }

    /// An error aborts the transaction, unless the client has a savepoint to go back to. A block stays failed until then,
    /// or until the client ends it.
    pub async fn fail(&mut self, report: &Report) {
        let kind =
            if self.savepoints.is_empty() { Failure::Transaction } else { Failure::Statement };
        if !matches!(
            self.failure.get_or_insert_with(|| kind(report.clone())),
            Failure::Statement(_)
        ) && let Some(work) = self.work.take()
        {
            work.abort(abort_for(report)).await;
        }
        match self.status {
            TransactionStatus::Idle => self.end(false),
            _ => self.status = TransactionStatus::Error,
        }
    }

    async fn commit(&mut self, client: &mut Client) -> Result<(), Report> {
        self.savepoints.clear();
        let held = Box::pin(self.read_held(client)).await.inspect_err(|_| self.end(false))?;
        let mut committed = self.get_ready_to_commit(client).await;
        if let Some(work) = self.work.take_if(|_| committed.is_ok()) {
            // A deferred constraint fails only now.
            let part = work.sql.part.clone();
            committed =
                work.commit().await.map_err(|error| match (error.reason(), part.report()) {
                    (Some(Reason::Vetoed), Some(report)) => report.with_severity("ERROR"),
                    _ => error.into(),
                });
            let values = std::mem::take(&mut lock(&part.afterwards).values);
            if committed.is_ok() && !values.is_empty() {
                self.fatal = Box::pin(self.variables.settle(&self.proxy, values)).await.err();
            }
        }
        self.end(committed.is_ok());
        committed.map(|()| self.held.cursors.extend(held))
    }

    async fn get_ready_to_commit(&mut self, client: &mut Client) -> Result<(), Report> {
        if self.unfetched > 0 {
            return unsupported(
                "a COMMIT after a query whose functions write, unless all its rows were fetched, since it has run them \
                 for every row. Give the query a LIMIT",
            );
        }
        self.ask_for_scopes()?;
        let Some(work) = &self.work else { return Ok(()) };
        let is_joined = work.is_joined();
        if work.sql.part.has_deferred_trigger() {
            self.consult("SELECT".into(), client).await?;
        }
        if !is_joined && self.work.as_ref().is_some_and(|it| it.sql.part.has_deferred()) {
            // Once it has asked to commit, they would have only as long as the votes.
            let check =
                |sql: Sql| async move { Ok(sql.part.run_deferred(&sql.adapter, &sql).await?) };
            Box::pin(self.attempt(client, check)).await?;
        }
        Ok(())
    }

    /// Whether it must keep off the user's tables for now.
    fn must_join_first(&self) -> bool {
        self.variables.refuses_unjoined_work() && !self.is_joined() || self.is_unlisted()
    }

    /// Before anything that may begin a transaction of the proxy's own.
    async fn renew_rights(&mut self) -> Result<(), Report> {
        if self.work.is_none() {
            self.rights.renew(&self.proxy).await?;
        }
        Ok(())
    }

    fn is_read_only(&self) -> bool {
        self.rights.has_readers_password()
            || self.modes.is_read_only.unwrap_or_else(|| self.variables.is_read_only())
    }

    fn end(&mut self, is_committed: bool) {
        (self.status, self.modes, self.failure) = (TransactionStatus::Idle, Modes::default(), None);
        self.savepoints.clear();
        self.held.declared.clear();
        self.unfetched = 0;
        self.variables.end_transaction(is_committed);
    }

    async fn call(
        &mut self,
        function: Function,
        value: &[u8],
        client: &mut Client,
    ) -> Result<String, Report> {
        if function != Function::Join {
            self.renew_rights().await?;
        }
        match (function, self.work.is_some()) {
            (Function::Join, true) => {
                Err(Report::new("25001", "amalgam_join must be the first query of its transaction"))
            }
            (Function::Join, false) if !self.variables.may_join() => Err(Report::new(
                "0A000",
                "a connection must say at its login that it joins transactions. Connect with \
                 options='--amalgam.unjoined_writes=refused'",
            )),
            (Function::Join, false) => {
                let work = Work::join(&self.proxy, String::from_utf8_lossy(value).into()).await?;
                Ok(self.work.insert(work).sql.id().to_string())
            }
            (Function::Lock, _) if self.is_unlisted() => Err(unlisted()),
            (Function::Lock, _) if self.must_join_first() => {
                Err(Error::from(unjoined::refusal()).into())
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

    pub(super) async fn run(
        &mut self,
        statement: &Statement,
        binding: &Binding,
        client: &mut Client,
    ) -> Result<Done, Report> {
        self.renew_rights().await?;
        if self.must_join_first() {
            let is_unlisted = self.is_unlisted();
            let done = self
                .relay(statement, binding, Action::RunWithoutTables { is_unlisted }, client)
                .await;
            return done.map_err(|it| {
                if is_unlisted && unjoined::is_refusal(&it) { unlisted() } else { it }
            });
        }
        let locks_reads = self.variables.locks_reads();
        let isolation = self.modes.isolation.unwrap_or(self.variables.isolation()).to_uppercase();
        if !locks_reads && !isolation.starts_with("READ") {
            return unsupported(&format!(
                "{isolation} with unlocked reads. Ask for READ COMMITTED, or SET amalgam.reads = locked"
            ));
        }
        self.relay(statement, binding, Action::Run { locks_reads }, client).await
    }

    /// Runs a query of the proxy's own, which reads no table, under the client's settings.
    pub(super) async fn consult(
        &mut self,
        text: String,
        client: &mut Client,
    ) -> Result<Answer, Report> {
        let statement = Statement { text, command: Command::Sql, types: Vec::new() };
        Ok(self.relay(&statement, &Binding::default(), Action::Consult, client).await?.answer)
    }

    pub(super) async fn relay(
        &mut self,
        Statement { text, types, .. }: &Statement,
        Binding { values, result_formats, row_limit }: &Binding,
        action: Action,
        client: &mut Client,
    ) -> Result<Done, Report> {
        let settings = &shown_to(text, self.variables.settings());
        let (renewed, is_read_only) =
            (&std::mem::take(&mut self.variables.renewed), self.is_read_only() || self.is_reader());
        let lasting = (!self.is_joined()).then(|| shown_to(text, self.variables.lasting()));
        let savepoints = &Vec::from_iter(self.savepoints.iter().map(|it| it.id));
        let parameters = &Vec::from_iter(values.iter().map(|it| it as &(dyn ToSql + Sync)));
        let query = Query {
            text,
            parameters,
            relayed: Some(Relayed {
                types,
                values,
                result_formats,
                row_limit: *row_limit,
                settings,
                renewed,
                lasting: lasting.as_ref(),
                savepoints,
                is_read_only,
                is_by_reader: self.is_reader(),
            }),
        };
        let must_not_wait = self.must_join_first();
        let perform = |sql: Sql| async move {
            // It is dropped only after the part has failed, or its reason would come first.
            let done = std::pin::pin!(sql.perform(query, action));
            let blocked = async { Box::pin(unjoined::until_blocked(&sql, action)).await };
            tokio::select! {
                biased;
                done = done => done,
                () = blocked, if must_not_wait => Err(sql.part.fail(unjoined::refusal()).into()),
            }
        };
        let mut done = self.attempt(client, perform).await?;
        done.error.take().map_or(Ok(done), |it| Err(it.with_severity("ERROR")))
    }

    /// Does something in the transaction, which begins now if it has not. The client may cancel that, or hang up.
    async fn attempt<T, F: Future<Output = amalgam::Result<T>>>(
        &mut self,
        client: &mut Client,
        step: impl FnOnce(Sql) -> F,
    ) -> Result<T, Report> {
        let cancelled = self.cancelled.clone().notified_owned();
        let work = match self.work.take() {
            Some(work) => work,
            None => Work::own(&self.proxy).await?,
        };
        if let Err(error) = work.check() {
            return Err(self.abort(work, error).await);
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
            Err(error) => Err(self.abort(work, error).await),
        }
    }

    async fn abort(&mut self, work: Work, error: Error) -> Report {
        let report = work.abort(error).await;
        self.failure = Some(Failure::Transaction(report.clone()));
        report
    }
}

/// For an error that a client has got. One that says that PostgreSQL is away is worth another try.
fn abort_for(report: &Report) -> Error {
    let reason = if report.code().starts_with("57P") { Reason::Failure } else { Reason::Vetoed };
    Abort::new(reason, report.to_string()).into()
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
