//! What an owner may say of its transaction's id, and of a commit under that id.
//!
//! A machine that is rolled back gives the same ids out again. So an owner shows its id only once an answer has proved
//! it, which only one history of the machine can get. A snapshot from the middle of a transaction leaves the id to
//! both histories. So each answer also brings a *receipt*, and a commit is the owner's only if it has the latest.

use std::{collections::BTreeMap, fmt, str::FromStr};

use amalgam_wire::{Abort, Answer, NEVER_ISSUED, ParseIdError, Reason, TxnId, local::Notice};

/// So many commits without an answer are remembered.
const RECEIPTS_MAX: usize = 1 << 16;

/// Names a transaction and its owner's last call, as in `3.1.207+209`. An owner that may crash saves this.
/// A bare id parses too, and names no call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    txn: TxnId,
    last_call: Option<u64>,
}

impl Receipt {
    pub(crate) fn new(txn: TxnId, last_call: Option<u64>) -> Self {
        Self { txn, last_call }
    }

    /// The transaction.
    pub fn txn(self) -> TxnId {
        self.txn
    }

    /// The id under which daemons answer for the last call.
    pub fn last_call(self) -> Option<TxnId> {
        self.last_call.map(|sequence| TxnId { sequence, ..self.txn })
    }
}

impl crate::Caller {
    /// What an owner that may crash saves before it commits, for [`crate::Host::resolve_receipt`]. Take it once the
    /// last call has returned: the outcome is unknown if any other calls commit.
    pub async fn receipt(&self) -> crate::Result<Receipt> {
        if self.identity(|it| it.has_key) {
            let why = "work with an idempotency key has no receipt, since one more call saves its result: \
                       after a crash, repeat the request with its key";
            return Err(crate::Error::Refused(why.into()));
        }
        Ok(Receipt::new(self.proved_id().await?, self.identity(|it| it.receipt)))
    }
}

impl From<TxnId> for Receipt {
    fn from(txn: TxnId) -> Self {
        Self::new(txn, None)
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.last_call {
            Some(call) => write!(out, "{}+{call}", self.txn),
            None => write!(out, "{}", self.txn),
        }
    }
}

impl FromStr for Receipt {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let Some((txn, call)) = text.split_once('+') else {
            return text.parse::<TxnId>().map(Self::from);
        };
        Ok(Self::new(txn.parse()?, Some(call.parse().map_err(|_| ParseIdError)?)))
    }
}

/// What the answers to one owner's calls have shown.
#[derive(Clone, Default)]
pub(crate) struct Identity {
    pub is_proved: bool,
    pub receipt: Option<u64>,
    /// It has an idempotency key, so its last call comes after the owner's work.
    pub has_key: bool,
    /// The first that a call has met.
    pub abort: Option<Abort>,
}

impl Identity {
    pub fn note_answer(&mut self, answer: &Notice) {
        let Notice::Returned(returned) = answer else { return };
        self.receipt = self.receipt.max(returned.receipt);
        match &returned.result.answer {
            Some(Answer::Reply(_)) => self.is_proved = true,
            Some(Answer::Aborted(abort)) => _ = self.abort.get_or_insert_with(|| abort.clone()),
            Some(Answer::Rejected(_)) | None => {}
        }
    }

    /// Why a request to commit that got no answer cannot have had an effect, if that is so. Any commit under
    /// the id is then another history's.
    pub fn sure_abort(&self) -> Option<Abort> {
        let idle = || Abort::new(Reason::Failure, "its host failed before it had done anything");
        self.abort.clone().or_else(|| (!self.is_proved).then(idle))
    }
}

/// What stands in for an id that is not proved.
pub(crate) fn stand_in(txn: TxnId) -> TxnId {
    TxnId { sequence: NEVER_ISSUED, ..txn }
}

/// Ends a transaction whose owner has been given the stand-in, and may have saved it.
pub(crate) fn asked_too_soon() -> Abort {
    let why = "its owner called `id()` before any call had returned: use `proved_id().await`";
    Abort::new(Reason::Vetoed, why)
}

/// The receipts of the transactions whose requests to commit got no answer.
#[derive(Default)]
pub(super) struct Receipts(BTreeMap<TxnId, u64>);

impl Receipts {
    pub fn keep(&mut self, txn: TxnId, receipt: u64) {
        if self.0.len() >= RECEIPTS_MAX {
            self.0.pop_first();
        }
        self.0.insert(txn, receipt);
    }

    pub fn of(&self, txn: TxnId) -> Receipt {
        Receipt::new(txn, self.0.get(&txn).copied())
    }
}
