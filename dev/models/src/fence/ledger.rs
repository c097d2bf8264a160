//! The participant's log, and what a prefix of it adds up to. It has one server, with one key.

use super::{Births, Lsn, Term, TxnId, Txns};

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Record {
    /// The server's next record, which is void if no transaction is named.
    Data(Option<TxnId>),
    Prepared {
        txn: TxnId,
        closes_server: bool,
    },
    End {
        txn: TxnId,
        committed: bool,
    },
    /// A term of none withdraws trust.
    Trust {
        birth: usize,
        term: Option<Term>,
    },
    /// The server has attached for plain two-phase commit.
    AttachedPlain,
}

/// A transaction that has records and no end.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Open {
    pub lsn: Option<Lsn>,
    pub is_prepared: bool,
    pub closes_server: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Ledger {
    pub trust: Births<Option<Term>>,
    pub open: Txns<Option<Open>>,
    pub is_server_plain: bool,
    /// The writer of each record, unless that is void or aborted.
    stream: Vec<Option<TxnId>>,
}

impl Ledger {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Data(txn) => {
                if let Some(txn) = txn {
                    self.open[txn].get_or_insert_default().lsn = Some(self.next());
                }
                self.stream.push(txn);
            }
            Record::Prepared { txn, closes_server } => {
                let open = self.open[txn].get_or_insert_default();
                open.is_prepared = true;
                open.closes_server |= closes_server;
            }
            Record::End { txn, committed } => {
                let lsn = self.open[txn].take().and_then(|open| open.lsn);
                if let Some(lsn) = lsn.filter(|_| !committed) {
                    self.stream[usize::from(lsn)] = None;
                }
            }
            Record::Trust { birth, term } => self.trust[birth] = term,
            Record::AttachedPlain => self.is_server_plain = true,
        }
    }

    pub fn next(&self) -> Lsn {
        self.stream.len() as Lsn
    }

    /// The value that a server recovers: that of the last record whose transaction committed.
    pub fn value(&self) -> Option<TxnId> {
        self.stream.iter().flatten().copied().rfind(|&txn| self.open[txn].is_none())
    }
}
