//! Transaction ids as people read and type them: `birth.term.sequence`.

use std::{fmt, str::FromStr};

use crate::{HostId, Stamp, TxnId};

/// A server's name in a form that is short and needs no quoting, for use outside of Amalgam.
pub fn plain_name(name: &str) -> String {
    name.chars().map(|it| if it.is_ascii_alphanumeric() { it } else { '-' }).take(48).collect()
}

impl TxnId {
    /// An id that names this host, and that no transaction has, since terms begin at 1.
    pub fn none_at(birth: HostId) -> Self {
        Self { birth, term: 0, sequence: 0 }
    }

    /// Its place among the transactions of its birth host.
    pub fn stamp(self) -> Stamp {
        Stamp { term: self.term, sequence: self.sequence }
    }
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.birth, self.term, self.sequence)
    }
}

impl fmt::Debug for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The text is not a transaction id.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("a transaction id is three numbers, such as 3.1.207")]
pub struct ParseIdError;

impl FromStr for TxnId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let [birth, term, sequence] = text.split('.').collect::<Vec<_>>()[..] else {
            return Err(ParseIdError);
        };
        match (birth.parse(), term.parse(), sequence.parse()) {
            (Ok(birth), Ok(term), Ok(sequence)) => Ok(Self { birth, term, sequence }),
            _ => Err(ParseIdError),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_reads_back_and_nothing_else_does() {
        let id = TxnId { birth: 3, term: 1, sequence: 207 };
        assert_eq!(id.to_string().parse(), Ok(id));
        for text in ["", "3.1", "3.1.2.0", "3.x.2", "-3.1.2"] {
            assert_eq!(text.parse::<TxnId>(), Err(ParseIdError));
        }
    }
}
