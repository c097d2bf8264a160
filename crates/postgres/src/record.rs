//! The rows that PostgreSQL gives to the adapter's own queries. No value in one can make the adapter panic.

use std::fmt::Display;

use amalgam::Reason;
use tokio_postgres::{Row, row::RowIndex, types::FromSql};

use crate::connection::Trouble;

/// One such row.
pub struct Record(Row);

impl Record {
    /// PostgreSQL's functions give null for an object that is dropped while a query runs. So a value that does not fit
    /// aborts the transaction as a conflict, and its next try finds the catalog at rest.
    pub fn get<'a, T: FromSql<'a>>(
        &'a self,
        column: impl RowIndex + Display + Copy,
    ) -> Result<T, Trouble> {
        self.0.try_get(column).map_err(|error| unexpected(format_args!("{column}: {error}")))
    }

    pub fn all(rows: Vec<Row>) -> Vec<Self> {
        rows.into_iter().map(Self).collect()
    }
}

impl From<Row> for Record {
    fn from(row: Row) -> Self {
        Self(row)
    }
}

/// For a query that always has a row.
pub fn first(rows: &[Record]) -> Result<&Record, Trouble> {
    rows.first().ok_or_else(|| unexpected("no row"))
}

/// The first value of each row.
pub fn column<'a, T: FromSql<'a>>(rows: &'a [Record]) -> Result<Vec<T>, Trouble> {
    rows.iter().map(|it| it.get(0)).collect()
}

pub fn unexpected(what: impl Display) -> Trouble {
    let why = format!("the catalog may have changed while the adapter read it ({what}). Try again");
    Trouble::Refused(Reason::Conflict, why)
}
