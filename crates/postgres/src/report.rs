//! An error as PostgreSQL's protocol carries it.

use std::fmt;

use tokio_postgres::error::DbError;

#[derive(Clone, Debug)]
pub struct Report {
    /// Each under the letter that the protocol gives it.
    pub fields: Vec<(u8, String)>,
    /// Those that its statement raised before it.
    pub notices: Vec<Report>,
}

impl From<Vec<(u8, String)>> for Report {
    fn from(fields: Vec<(u8, String)>) -> Self {
        Self { fields, notices: Vec::new() }
    }
}

impl Report {
    pub fn new(code: &str, message: impl fmt::Display) -> Self {
        let fields = [(b'S', "ERROR"), (b'V', "ERROR"), (b'C', code), (b'M', &message.to_string())];
        Vec::from(fields.map(|(letter, text)| (letter, text.replace('\0', "\\0")))).into()
    }

    pub fn with_severity(mut self, severity: &str) -> Self {
        for (_, text) in self.fields.iter_mut().filter(|it| matches!(it.0, b'S' | b'V')) {
            *text = severity.to_owned();
        }
        self
    }

    /// Moves the place in the statement at which it points, by this many characters.
    pub fn shifted(mut self, by: isize) -> Self {
        for (_, text) in self.fields.iter_mut().filter(|it| it.0 == b'P') {
            *text = (text.parse().unwrap_or(0) + by).to_string();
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
        self.fields.iter().find(|it| it.0 == letter).map(|it| &*it.1)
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
        report
            .fields
            .extend(more.into_iter().filter_map(|(letter, text)| Some((letter, text?.into()))));
        report
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (SQLSTATE {})", self.field(b'M').unwrap_or_default(), self.code())
    }
}
