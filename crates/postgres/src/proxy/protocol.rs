//! The simple and the extended query protocols.
//!
//! A client's statements and portals are kept here. PostgreSQL sees a statement only when it is described or run,
//! so that is when the client hears of a mistake in it.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use amalgam_sql::{first_word, lex, split_as};
use pgwire::messages::{
    PgWireFrontendMessage as Frontend,
    data::{FieldDescription, NoData, ParameterDescription, RowDescription},
    extendedquery::{
        Bind, BindComplete, CloseComplete, Execute, Parse, ParseComplete, PortalSuspended,
    },
    response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus},
    startup::ParameterStatus,
};

use super::{
    client::Client,
    commands::{self, Command},
    session::{Binding, Session, Statement},
};
use crate::{
    query::Query,
    raw::{Answer, Parameter},
    report::Report,
    shape::quote,
    socket::whole_message,
};

/// Nothing for the unnamed one.
type Name = Option<String>;

pub struct Conversation<'a> {
    session: Session,
    client: &'a mut Client,
    statements: HashMap<Name, Arc<Prepared>>,
    portals: HashMap<Name, Portal>,
    /// The client has asked for this portal's columns. If it runs the portal next, one request does both.
    undescribed: Option<Name>,
    /// After an error, all is ignored until the next `Sync`.
    is_skipping: bool,
}

struct Prepared {
    statement: Statement,
    /// The same with the types that the client was told its parameters have. It encodes them by those.
    described: OnceLock<Statement>,
    /// The names, types and type modifiers of its columns, when it was first described or run. The client reads
    /// rows by them.
    columns: OnceLock<Vec<(String, u32, i32)>>,
}

struct Portal {
    prepared: Arc<Prepared>,
    binding: Binding,
    /// The innermost when it was bound.
    savepoint: Option<u64>,
    /// What has not been sent yet, once it has run.
    answer: Option<Answer>,
}

impl Prepared {
    fn statement(&self) -> &Statement {
        self.described.get().unwrap_or(&self.statement)
    }

    fn is_query(&self) -> bool {
        let Statement { text, command, .. } = &self.statement;
        let query = Query { text, parameters: &[], relayed: None };
        matches!(command, Command::Sql | Command::Configure(_))
            && query.begins_with(&["select", "table", "values", "with"])
            && !query.has_write()
    }

    /// For an answer that its portal will give out in parts. PostgreSQL runs any statement but a query to its end at once.
    fn keep(&self, mut answer: Answer, session: &mut Session) -> Result<Answer, Report> {
        answer.has_written &= self.is_query();
        session.unfetched += usize::from(answer.has_written);
        self.check_columns(answer)
    }

    fn check_columns(&self, answer: Answer) -> Result<Answer, Report> {
        let columns =
            || answer.columns.iter().flatten().map(|it| (&it.name, it.type_id, it.type_modifier));
        let first =
            self.columns.get_or_init(|| columns().map(|it| (it.0.clone(), it.1, it.2)).collect());
        if first.iter().map(|it| (&it.0, it.1, it.2)).eq(columns()) {
            return Ok(answer);
        }
        // Drivers know this error by its routine, and then prepare the statement again.
        let mut report = Report::new("0A000", "cached plan must not change result type");
        report.fields.push((b'R', "RevalidateCachedQuery".into()));
        Err(report)
    }
}

fn note_fetch(rest: &mut Answer, session: &mut Session) {
    if rest.rows.is_empty() && std::mem::take(&mut rest.has_written) {
        session.unfetched = session.unfetched.saturating_sub(1);
    }
}

fn missing(code: &str, what: &str, name: &Name) -> Report {
    Report::new(code, format!("{what} {:?} does not exist", name.as_deref().unwrap_or_default()))
}

/// A list of formats has one for each value, one for all, or none if all are text.
fn format_at(formats: &[i16], index: usize) -> i16 {
    formats.get(index).or(formats.first()).copied().unwrap_or(0)
}

impl<'a> Conversation<'a> {
    pub fn new(session: Session, client: &'a mut Client) -> Self {
        let (statements, portals, undescribed, is_skipping) = Default::default();
        Self { session, client, statements, portals, undescribed, is_skipping }
    }

    /// An error ends the connection.
    pub async fn run(mut self) -> Result<(), Report> {
        self.send_ready();
        self.client.flush().await?;
        loop {
            let message = self.client.receive().await?;
            self.session
                .fatal
                .take_if(|_| !matches!(message, Frontend::Sync(_)))
                .map_or(Ok(()), Err)?;
            let (is_last, is_flush) = match message {
                Frontend::Terminate(_) => return Ok(()),
                Frontend::Sync(_) => (true, true),
                _ if self.is_skipping => continue,
                Frontend::Query(_) => (true, true),
                _ => (false, matches!(message, Frontend::Flush(_))),
            };
            if let Err(report) = self.handle(message).await {
                self.session.fail(&report).await;
                self.client.send_error(report);
                self.is_skipping = true;
            }
            if is_last {
                self.send_ready();
            }
            if is_flush || self.is_skipping || self.client.should_flush() {
                self.client.flush().await?;
            }
        }
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Report> {
        let runs = |name: &Name| matches!(&message, Frontend::Execute(it) if it.name == *name);
        if let Some(name) = self.undescribed.take_if(|it| !runs(it)) {
            self.describe_portal(&name).await?;
        }
        match message {
            Frontend::Query(query) => self.query(&query.query).await?,
            Frontend::Parse(parse) => self.parse(parse)?,
            Frontend::Bind(bind) => self.bind(bind)?,
            Frontend::Describe(it) if it.target_type == b'S' => {
                self.describe_statement(&it.name).await?
            }
            Frontend::Describe(it) => self.undescribed = Some(it.name),
            Frontend::Execute(execute) => self.execute(execute).await?,
            Frontend::Close(close) => {
                match close.target_type {
                    b'S' => drop(self.statements.remove(&close.name)),
                    _ => drop(self.portals.remove(&close.name)),
                }
                self.client.send(CloseComplete::new());
            }
            Frontend::Sync(_) => self.session.commit_implicitly(self.client).await?,
            Frontend::Flush(_) => {}
            _ => return Err(Report::new("08P01", "unexpected message")),
        }
        Ok(())
    }

    async fn query(&mut self, text: &str) -> Result<(), Report> {
        self.portals.remove(&None);
        // PostgreSQL is sent each in a way that allows only one statement, so none can hide in another.
        let texts = split_as(text, self.session.variables.strings());
        let commits = |it: &(usize, &str)| {
            ["commit", "end"].iter().any(|verb| verb.eq_ignore_ascii_case(first_word(it.1)))
        };
        if texts[..texts.len() - 1].iter().any(commits) {
            self.session.check_syntax(text).await?;
        }
        let mut texts = texts.into_iter().peekable();
        while let Some((start, part)) = texts.next() {
            let statement = Statement::new(part.to_owned(), Vec::new())?;
            let answer = self.perform(&statement, &Binding::default()).await;
            let mut answer =
                answer.map_err(|it| it.shifted(text[..start].chars().count() as isize))?;
            if texts.peek().is_none() {
                self.session.commit_implicitly(self.client).await?;
            }
            if let Some(columns) = answer.columns.take() {
                self.client.send(RowDescription::new(columns));
            }
            self.send_rows(&mut answer, 0);
        }
        Ok(())
    }

    fn parse(&mut self, Parse { name, query, type_oids, .. }: Parse) -> Result<(), Report> {
        if let Some(taken) = name.as_ref().filter(|_| self.statements.contains_key(&name)) {
            return Err(Report::new(
                "42P05",
                format!("prepared statement {taken:?} already exists"),
            ));
        }
        let (statement, (described, columns)) =
            (Statement::new(query, type_oids)?, Default::default());
        self.session.check_not_failed(&statement.command)?;
        self.statements.insert(name, Arc::new(Prepared { statement, described, columns }));
        self.client.send(ParseComplete::new());
        Ok(())
    }

    fn bind(&mut self, bind: Bind) -> Result<(), Report> {
        let (prepared, formats) =
            (self.prepared(&bind.statement_name)?, &bind.parameter_format_codes);
        if formats.len() > 1 && formats.len() != bind.parameters.len()
            || formats.iter().any(|it| !matches!(it, 0 | 1))
        {
            return Err(Report::new("08P01", "the formats do not fit the parameters"));
        }
        let values = bind.parameters.into_iter().enumerate().map(|(index, bytes)| Parameter {
            declared_type: prepared.statement().types.get(index).copied().unwrap_or(0),
            is_binary: format_at(formats, index) == 1,
            bytes,
        });
        let binding = Binding {
            values: values.collect(),
            result_formats: bind.result_column_format_codes,
            row_limit: 0,
        };
        self.portals.insert(
            bind.portal_name,
            Portal { prepared, binding, savepoint: self.session.innermost(), answer: None },
        );
        self.client.send(BindComplete::new());
        Ok(())
    }

    fn prepared(&self, name: &Name) -> Result<Arc<Prepared>, Report> {
        self.statements
            .get(name)
            .cloned()
            .ok_or_else(|| missing("26000", "prepared statement", name))
    }

    async fn describe_statement(&mut self, name: &Name) -> Result<(), Report> {
        let prepared = self.prepared(name)?;
        let answer = self.session.describe(prepared.statement(), self.client).await?;
        let Answer { parameter_types, columns, .. } = prepared.check_columns(answer)?;
        _ = prepared
            .described
            .set(Statement::new(prepared.statement.text.clone(), parameter_types.clone())?);
        self.client.send(ParameterDescription::new(parameter_types));
        send_columns(self.client, columns, &[]);
        Ok(())
    }

    async fn describe_portal(&mut self, name: &Name) -> Result<(), Report> {
        let Some(portal) = self.portals.get(name) else {
            // A cursor that was declared in SQL is a portal too.
            let cursor = name.as_deref().ok_or_else(|| missing("34000", "portal", name))?;
            let fetch = Statement::new(format!("FETCH FROM {}", quote(cursor)), Vec::new())?;
            let columns = self.session.describe(&fetch, self.client).await?.columns;
            self.client.send(RowDescription::new(
                columns.ok_or_else(|| missing("34000", "portal", name))?,
            ));
            return Ok(());
        };
        let answer = self.session.describe(portal.prepared.statement(), self.client).await?;
        send_columns(
            self.client,
            portal.prepared.check_columns(answer)?.columns,
            &portal.binding.result_formats,
        );
        Ok(())
    }

    async fn execute(&mut self, Execute { name, max_rows, .. }: Execute) -> Result<(), Report> {
        let must_describe = self.undescribed.take().is_some();
        let portal = self.portals.remove(&name).ok_or_else(|| missing("34000", "portal", &name))?;
        let Portal { prepared, mut binding, savepoint, answer } = portal;
        self.session.check_not_failed(&prepared.statement.command)?;
        let mut answer = match answer {
            Some(rest) if rest.is_cut_short => {
                return commands::unsupported(
                    "more rows from the unnamed portal after a Sync. Give the portal a name",
                );
            }
            Some(rest) => rest,
            None => {
                // This is how drivers ask for only the first rows. One that wants more later names its portal.
                if name.is_none() && self.client.syncs_next() && prepared.is_query() {
                    binding.row_limit = max_rows.max(0);
                }
                let answer = self.perform(prepared.statement(), &binding).await?;
                prepared.keep(answer, &mut self.session)?
            }
        };
        if must_describe {
            let columns = match answer.columns.take() {
                None if !answer.rows.is_empty() => {
                    self.session.describe(prepared.statement(), self.client).await?.columns
                }
                columns => columns,
            };
            send_columns(self.client, columns, &binding.result_formats);
        }
        self.send_rows(&mut answer, max_rows);
        note_fetch(&mut answer, &mut self.session);
        self.portals.insert(name, Portal { prepared, binding, savepoint, answer: Some(answer) });
        Ok(())
    }

    async fn perform(
        &mut self,
        statement: &Statement,
        binding: &Binding,
    ) -> Result<Answer, Report> {
        if !matches!(
            statement.command,
            Command::Commit
                | Command::Rollback
                | Command::RollBackTo(_)
                | Command::Call { .. }
                | Command::Begin(_)
                | Command::Empty
        ) {
            self.session.check_not_failed(&statement.command)?;
            self.run_bound_queries().await?;
        }
        if let Some(answer) = self.move_portal(&statement.text) {
            return Ok(answer);
        }
        let mut answer = self.session.execute(statement, binding, self.client).await?;
        match &statement.command {
            Command::Commit | Command::Rollback | Command::CloseAll => self.portals.clear(),
            Command::RollBackTo(_) => {
                self.portals.retain(|_, it| it.savepoint < self.session.innermost())
            }
            Command::Deallocate(None) | Command::DiscardAll => {
                self.statements.retain(|name, _| name.is_none())
            }
            Command::Deallocate(name) => drop(self.statements.remove(name)),
            _ => {}
        }
        self.client.send_notices(&mut answer.notices);
        Ok(answer)
    }

    /// SQL can name a portal as a cursor, which is how asyncpg skips rows.
    fn move_portal(&mut self, text: &str) -> Option<Answer> {
        lex(text).next().filter(|it| it.is("move"))?;
        let [_, way, count, name] = Vec::from_iter(lex(text))[..] else { return None };
        let count = if count.is("all") { usize::MAX } else { count.source.parse().ok()? };
        let rest = self.portals.get_mut(&Some(name.name().into()))?.answer.as_mut()?;
        (way.is("forward") && count > 0).then(|| {
            let moved = rest.take_rows(count).0;
            if rest.tag.starts_with("SELECT") {
                rest.tag = format!("SELECT {}", rest.count().saturating_sub(moved as u64));
            }
            note_fetch(rest, &mut self.session);
            Answer::tagged(format!("MOVE {moved}"))
        })
    }

    /// In PostgreSQL, a query sees the rows as they were at its `Bind`. Any other statement begins at its `Execute`.
    async fn run_bound_queries(&mut self) -> Result<(), Report> {
        for portal in
            self.portals.values_mut().filter(|it| it.answer.is_none() && it.prepared.is_query())
        {
            let (statement, binding) = (portal.prepared.statement(), &portal.binding);
            if statement.command != Command::Sql {
                return commands::unsupported(
                    "another statement between the Bind of a call of set_config and its Execute",
                );
            }
            let mut answer =
                Box::pin(self.session.run_ahead(statement, binding, self.client)).await?;
            self.client.send_notices(&mut answer.notices);
            portal.answer = Some(portal.prepared.check_columns(answer)?);
        }
        Ok(())
    }

    /// Sends up to `limit` rows, or all if that is 0.
    fn send_rows(&mut self, answer: &mut Answer, limit: i32) {
        let end_of_next = |end, _| Some(end + whole_message(&answer.rows[end..])?);
        let end = (0..limit).try_fold(0, end_of_next).filter(|&end| end > 0);
        self.client.send_bytes(answer.rows.split_to(end.unwrap_or(answer.rows.len())));
        match end {
            Some(_) => {
                // A query's tag counts only the rows of its last part.
                if answer.tag.starts_with("SELECT") {
                    answer.tag = format!("SELECT {}", answer.count().saturating_sub(limit as u64));
                }
                self.client.send(PortalSuspended::new())
            }
            None if answer.tag.is_empty() => self.client.send(EmptyQueryResponse::new()),
            None => self.client.send(CommandComplete::new(answer.tag.clone())),
        }
    }

    fn send_ready(&mut self) {
        self.is_skipping = false;
        if self.session.status == TransactionStatus::Idle {
            self.portals.clear();
        }
        for (name, value) in self.session.variables.news() {
            self.client.send(ParameterStatus::new(name.into(), value));
        }
        self.client.send(ReadyForQuery::new(self.session.status));
    }
}

fn send_columns(client: &mut Client, columns: Option<Vec<FieldDescription>>, formats: &[i16]) {
    let Some(mut columns) = columns else { return client.send(NoData::new()) };
    for (index, column) in columns.iter_mut().enumerate() {
        column.format_code = format_at(formats, index);
    }
    client.send(RowDescription::new(columns));
}
