//! Raw requests and their answers. The proxy's statements go this way, so that their values, rows, tags and errors
//! pass through unchanged. [`crate::socket`] carries them.

use std::{
    collections::HashMap,
    error::Error,
    sync::{Arc, Mutex},
};

use bytes::{Buf, Bytes, BytesMut};
use pgwire::{
    error::PgWireError,
    messages::{
        DecodeContext, Message, PgWireBackendMessage,
        data::FieldDescription,
        extendedquery::{self, Bind, Close, Describe, Execute, Parse},
    },
};
use tokio_postgres::types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked};

use crate::{
    connection::{STANDBY_WAIT, Trouble},
    kept, lock,
    report::Report,
    settings::{Renewed, Settings},
    socket::{RawSender, whole_message},
};

/// A result is held in memory, since its statement may yet be undone and run again.
const ROW_BYTES_MAX: usize = 256 << 20;

/// What a client of the proxy has sent with a statement's text.
#[derive(Clone, Copy)]
pub struct Relayed<'a> {
    /// The types that it has declared for its first parameters. 0 leaves one to PostgreSQL.
    pub types: &'a [u32],
    pub values: &'a [Parameter],
    pub result_formats: &'a [i16],
    /// A query may stop after so many rows, since its client will ask for no more. 0 is no limit.
    pub row_limit: i32,
    pub settings: &'a Settings,
    pub renewed: &'a Renewed,
    /// Those that a commit leaves, if the proxy owns the transaction.
    pub lasting: Option<&'a Settings>,
    /// The ids of its savepoints, from the outermost on.
    pub savepoints: &'a [u64],
    /// Its client has said so. PostgreSQL's transaction is not, since it could then lock no rows.
    pub is_read_only: bool,
    /// Its client has no right to write.
    pub is_by_reader: bool,
}

/// A value as such a client has encoded it.
#[derive(Debug)]
pub struct Parameter {
    pub declared_type: u32,
    pub is_binary: bool,
    pub bytes: Option<Bytes>,
}

impl From<String> for Parameter {
    fn from(text: String) -> Self {
        Self { declared_type: 0, is_binary: false, bytes: Some(text.into()) }
    }
}

impl ToSql for Parameter {
    fn to_sql(
        &self,
        kind: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        // PostgreSQL chooses the type of a parameter that is declared `unknown`, too.
        if ![0, Type::UNKNOWN.oid(), kind.oid()].contains(&self.declared_type) {
            return Err("it was declared with another type".into());
        }
        let Some(bytes) = &self.bytes else { return Ok(IsNull::Yes) };
        out.extend_from_slice(bytes);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        if self.is_binary { Format::Binary } else { Format::Text }
    }

    to_sql_checked!();
}

/// What PostgreSQL has answered to a raw request.
#[derive(Default)]
pub struct Answer {
    pub parameter_types: Vec<u32>,
    /// Nothing for a statement that returns no rows.
    pub columns: Option<Vec<FieldDescription>>,
    /// Whole `DataRow` messages.
    pub rows: BytesMut,
    pub notices: Vec<Report>,
    /// That of the last statement, such as `UPDATE 1`.
    pub tag: String,
    /// It has stopped at its [limit](Relayed::row_limit).
    pub is_cut_short: bool,
    /// Its query has run functions that have written. PostgreSQL runs those only for the rows that a client fetches.
    pub has_written: bool,
    error: Option<Report>,
}

impl Answer {
    pub fn add(&mut self, mut message: BytesMut) {
        use PgWireBackendMessage as Backend;
        match message[0] {
            _ if self.has_failed() => {}
            b'D' if self.rows.len() + message.len() > ROW_BYTES_MAX => {
                let why = format!("a result is over {} MiB. Read it in parts", ROW_BYTES_MAX >> 20);
                *self = Self { error: Some(Report::new("54000", why)), ..Self::default() };
            }
            b'D' => self.rows.unsplit(message),
            _ => match Backend::decode(&mut message, &DecodeContext::default()) {
                Ok(Some(Backend::ParameterDescription(it))) => self.parameter_types = it.types,
                Ok(Some(Backend::RowDescription(it))) => self.columns = Some(it.fields),
                Ok(Some(Backend::CommandComplete(it))) => self.tag = it.tag,
                Ok(Some(Backend::PortalSuspended(_))) => self.is_cut_short = true,
                Ok(Some(Backend::NoticeResponse(it))) => self.notices.push(it.fields.into()),
                Ok(Some(Backend::ErrorResponse(it))) => self.error = Some(it.fields.into()),
                Ok(_) => {}
                Err(error) => self.error = Some(error.into()),
            },
        }
    }

    pub fn tagged(tag: String) -> Self {
        Self { tag, ..Self::default() }
    }

    /// Takes up to so many of its first rows, and counts them.
    pub fn take_rows(&mut self, limit: usize) -> (usize, BytesMut) {
        let ends =
            std::iter::successors(Some(0), |&end| Some(end + whole_message(&self.rows[end..])?));
        let (count, end) =
            ends.enumerate().take_while(|it| it.0 <= limit).last().unwrap_or_default();
        (count, self.rows.split_to(end))
    }

    pub fn copy_columns(&self) -> Option<Vec<FieldDescription>> {
        let copy = |it: &FieldDescription| {
            FieldDescription::new(
                it.name.clone(),
                it.table_id,
                it.column_id,
                it.type_id,
                it.type_size,
                it.type_modifier,
                it.format_code,
            )
        };
        Some(self.columns.as_ref()?.iter().map(copy).collect())
    }

    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    pub fn into_result(mut self) -> Result<Self, Trouble> {
        if self.notices.iter().any(|it| it.routine() == Some(STANDBY_WAIT)) {
            return Err(Trouble::Away("its wait for a standby was cancelled"));
        }
        match self.error.take() {
            Some(report) => Err(Trouble::Sql(Report { notices: self.notices, ..report })),
            None => Ok(self),
        }
    }

    /// The values of the first row.
    pub fn first_row(&self) -> Option<Vec<Option<&[u8]>>> {
        values_of(&self.rows)
    }

    /// The first value of each row, as text.
    pub fn first_column(&self) -> Vec<Option<String>> {
        let mut rest = &self.rows[..];
        let rows = std::iter::from_fn(|| values_of(rest.split_off(..whole_message(rest)?)?));
        rows.map(|row| row.first().copied().flatten().map(|it| String::from_utf8_lossy(it).into()))
            .collect()
    }

    /// How many rows the last statement returned or changed.
    pub fn count(&self) -> u64 {
        self.tag.rsplit(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0)
    }
}

/// Those of the `DataRow` at the start of these messages.
fn values_of(messages: &[u8]) -> Option<Vec<Option<&[u8]>>> {
    let mut rest = messages.get(5..)?;
    let columns = 0..rest.try_get_u16().ok()?;
    let value = |_| match usize::try_from(rest.try_get_i32().ok()?) {
        Ok(length) => rest.split_off(..length).map(Some),
        Err(_) => Some(None),
    };
    columns.map(value).collect()
}

impl From<PgWireError> for Report {
    fn from(error: PgWireError) -> Self {
        Self::new("08P01", error)
    }
}

/// A statement that a raw request has had PostgreSQL parse.
pub struct RawStatement {
    name: String,
    pub parameter_types: Vec<Type>,
}

/// One of the adapter's own statements in a [batch](Raw::batch).
#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// It is parsed once on each connection.
    Kept(&'a str, &'a [Parameter]),
    /// Its text does not come again.
    Once(&'a str),
}

#[derive(Default)]
struct Request(BytesMut);

impl Request {
    fn add(&mut self, message: impl Message) -> Result<&mut Self, Trouble> {
        message.encode(&mut self.0).map_err(|error| Trouble::Sql(Report::new("54000", error)))?;
        Ok(self)
    }

    fn parse(&mut self, name: Option<String>, text: &str, types: &[u32]) -> Result<(), Trouble> {
        self.add(Parse::new(name.clone(), text.to_owned(), types.to_vec()))?;
        self.add(Describe::new(b'S', name)).map(drop)
    }

    fn bind(
        &mut self,
        statement: Option<&RawStatement>,
        values: &[Parameter],
        result_formats: &[i16],
    ) -> Result<&mut Self, Trouble> {
        let formats = values.iter().map(|it| it.is_binary.into()).collect();
        let values = values.iter().map(|it| it.bytes.clone()).collect();
        self.add(Bind::new(
            None,
            statement.map(|it| it.name.clone()),
            formats,
            values,
            result_formats.to_vec(),
        ))
    }
}

/// One connection's way to make raw requests.
pub struct Raw {
    sender: RawSender,
    statements: Mutex<Statements>,
}

#[derive(Default)]
struct Statements {
    /// By text and declared types.
    known: HashMap<(String, Vec<u32>), Arc<RawStatement>>,
    /// Each is closed by the next request after its last use.
    forgotten: Vec<Arc<RawStatement>>,
    names_given: u64,
}

impl Raw {
    pub fn new(sender: RawSender) -> Self {
        Self { sender, statements: Mutex::default() }
    }

    pub fn parsed(&self, text: &str, types: &[u32]) -> Option<Arc<RawStatement>> {
        lock(&self.statements).known.get(&(text.to_owned(), types.to_vec())).cloned()
    }

    /// Has PostgreSQL parse a statement, the first time that it is used here.
    pub async fn statement(&self, text: &str, types: &[u32]) -> Result<Arc<RawStatement>, Trouble> {
        if let Some(known) = self.parsed(text, types) {
            return Ok(known);
        }
        let mut request = Request::default();
        let name = self.new_name();
        request.parse(Some(name.clone()), text, types)?;
        let kind = |&id: &u32| {
            Type::from_oid(id)
                .unwrap_or_else(|| Type::new(id.to_string(), id, Kind::Simple, "public".into()))
        };
        let parameter_types = self.ask(request).await?.parameter_types.iter().map(kind).collect();
        let statement = Arc::new(RawStatement { name, parameter_types });
        let Statements { known, forgotten, .. } = &mut *lock(&self.statements);
        match kept::is_worth_keeping(text) {
            true => _ = known.insert((text.to_owned(), types.to_vec()), statement.clone()),
            false => forgotten.push(statement.clone()),
        }
        Ok(statement)
    }

    /// For a statement that is about to be parsed, and makes room for that.
    fn new_name(&self) -> String {
        if kept::are_too_many(lock(&self.statements).known.keys().map(|it| &it.0)) {
            self.forget_statements();
        }
        let statements = &mut *lock(&self.statements);
        statements.names_given += 1;
        format!("raw{}", statements.names_given)
    }

    /// Runs these in one request, up to the first error. Their rows are binary.
    pub async fn batch(&self, steps: &[Step<'_>]) -> Result<Answer, Trouble> {
        // None may be closed before it has run, even if it is forgotten meanwhile.
        let (mut request, mut new, mut bound) = (Request::default(), Vec::new(), Vec::new());
        for &step in steps {
            match step {
                Step::Once(text) => {
                    request.add(Parse::new(None, text.into(), Vec::new()))?.bind(None, &[], &[1])?
                }
                Step::Kept(text, values) => {
                    let mut statement = self.parsed(text, &[]);
                    if statement.is_none() {
                        let name = self.new_name();
                        request.add(Parse::new(Some(name.clone()), text.into(), Vec::new()))?;
                        // No parameter of the adapter's own names a key, so their types are not needed.
                        let parsed = statement
                            .insert(Arc::new(RawStatement { name, parameter_types: Vec::new() }));
                        new.push(((text.to_owned(), Vec::new()), parsed.clone()));
                    }
                    bound.push(statement.clone());
                    request.bind(statement.as_deref(), values, &[1])?
                }
            }
            .add(Execute::new(None, 0))?;
        }
        let answer = self.ask(request).await;
        match answer {
            Ok(_) => lock(&self.statements).known.extend(new),
            Err(_) => lock(&self.statements).forgotten.extend(new.into_iter().map(|it| it.1)),
        }
        answer
    }

    /// A statement keeps the types that it got when it was parsed. A client that sends its text again expects
    /// those that its tables have now.
    pub fn forget(&self, text: &str) {
        let Statements { known, forgotten, .. } = &mut *lock(&self.statements);
        forgotten.extend(known.extract_if(|key, _| key.0 == text).map(|it| it.1));
    }

    pub fn forget_statements(&self) {
        let Statements { known, forgotten, .. } = &mut *lock(&self.statements);
        forgotten.extend(known.drain().map(|it| it.1));
    }

    /// Its parameters and columns as they are now.
    pub async fn describe(&self, text: &str, types: &[u32]) -> Result<Answer, Trouble> {
        let mut request = Request::default();
        request.parse(None, text, types)?;
        self.ask(request).await
    }

    /// Its request is sent at the first poll.
    pub async fn run(
        &self,
        statement: &RawStatement,
        relayed: Relayed<'_>,
    ) -> Result<Answer, Trouble> {
        let mut request = Request::default();
        request.bind(Some(statement), relayed.values, relayed.result_formats)?;
        request.add(Describe::new(b'P', None))?.add(Execute::new(None, relayed.row_limit))?;
        let mut answer = self.ask(request).await?;
        if answer.is_cut_short {
            answer.tag = format!("SELECT {}", relayed.row_limit);
        }
        Ok(answer)
    }

    async fn ask(&self, mut request: Request) -> Result<Answer, Trouble> {
        request.add(extendedquery::Sync::new())?;
        // These go first, since PostgreSQL skips all that follows an error.
        let mut whole = Request::default();
        for unused in
            lock(&self.statements).forgotten.extract_if(.., |it| Arc::strong_count(it) == 1)
        {
            whole.add(Close::new(b'S', Some(unused.name.clone())))?;
        }
        whole.0.unsplit(request.0);
        self.sender.ask(&whole.0).await
    }
}
