//! An error as PostgreSQL's protocol carries it.

use std::fmt;

use tokio_postgres::error::DbError;

/// Its fields, each under the letter that the protocol gives it.
#[derive(Clone, Debug)]
pub struct Report(pub Vec<(u8, String)>);

impl Report {
    pub fn new(code: &str, message: impl fmt::Display) -> Self {
        let fields = [(b'S', "ERROR"), (b'V', "ERROR"), (b'C', code), (b'M', &message.to_string())];
        Self(fields.map(|(letter, text)| (letter, text.replace('\0', "\\0"))).into())
    }

    pub fn with_severity(mut self, severity: &str) -> Self {
        for (_, text) in self.0.iter_mut().filter(|it| matches!(it.0, b'S' | b'V')) {
            *text = severity.to_owned();
        }
        self
    }

    /// The SQLSTATE.
    pub fn code(&self) -> &str {
        self.field(b'C').unwrap_or_default()
    }

    pub fn detail(&self) -> Option<&str> {
        self.field(b'D')
    }

    /// The function in PostgreSQL's source that raised it.
    pub fn routine(&self) -> Option<&str> {
        self.field(b'R')
    }

    fn field(&self, letter: u8) -> Option<&str> {
        self.0.iter().find(|it| it.0 == letter).map(|it| &*it.1)
    }
}

impl From<&DbError> for Report {
    fn from(error: &DbError) -> Self {
        let mut report = Self::new(error.code().code(), error.message());
        let more = [
            (b'D', error.detail()),
            (b'H', error.hint()),
            (b's', error.schema()),
            (b't', error.table()),
            (b'c', error.column()),
            (b'n', error.constraint()),
            (b'R', error.routine()),
        ];
        report.0.extend(more.into_iter().filter_map(|(letter, text)| Some((letter, text?.into()))));
        report
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (SQLSTATE {})", self.field(b'M').unwrap_or_default(), self.code())
    }
}
