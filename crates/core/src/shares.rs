//! What each user holds of this host as the birth host of its transactions, from all hosts together.
//!
//! The driver's guard counts and judges the owners of this host. Those of other hosts have passed only their own
//! daemon's guard, which cannot see what the same user has here. So they are counted and judged here, and the two
//! exchange their counts in each turn. See `journal/bugs/remote-owners-fill-a-birth-host.md`.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use amalgam_wire::{
    TxnId,
    local::{Call, Notice, Request},
};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::{Config, SessionId};

/// Unfinished transactions, unanswered requests, and the bytes in those.
pub type Held = [usize; 3];

/// A transaction counts twice while it makes a checkpoint.
pub const TRANSACTIONS_MIN: usize = 2;

/// What each part of [`Held`] is, and its key in `[limits]`.
pub const WORDS: [(&str, &str); 3] = [
    ("unfinished transactions", "transactions"),
    ("unanswered requests", "requests"),
    ("bytes in unanswered calls", "call_mib"),
];

/// One user of any host: its name, or its number if its host knows no name.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UserId(Arc<str>);

impl UserId {
    /// The name may be empty.
    pub fn new(name: &str, uid: u32) -> Self {
        Self(if name.is_empty() { uid.to_string().into() } else { name.into() })
    }
}

/// How much one user may hold.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// Left out, it is [half](half_of) of what the other users leave.
    pub transactions: Option<usize>,
    /// A plan's calls count from its beginning to its end.
    pub requests: usize,
    /// In those requests.
    pub call_bytes: usize,
}

/// A user's share of the transactions that the others leave.
pub fn half_of(transactions: usize) -> usize {
    (transactions / 2).max(TRANSACTIONS_MIN)
}

/// What a call counts as.
pub fn call_bytes(call: &Call) -> usize {
    call.payload.len() + call.service.len() + size_of_val(call.tasks.as_slice())
}

/// It knows only the users that have limits.
#[derive(Default)]
pub struct Shares {
    allowance: Option<Allowance>,
    local: Vec<(UserId, Held)>,
    /// A user that holds nothing has no entry.
    remote: BTreeMap<UserId, Held>,
    accounts: FxHashMap<SessionId, Account>,
    has_refused: bool,
}

/// One remote owner.
#[derive(Default)]
struct Account {
    user: UserId,
    /// It chooses its tags, so they need a hash that it cannot make collide.
    debts: HashMap<Debt, Held>,
    /// The transaction that each request to commit would end.
    commits: HashMap<u64, TxnId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Debt {
    /// By its tag.
    Unanswered(u64),
    Begun(TxnId),
}

impl Shares {
    /// Sets the limits, and what each user holds through its connections to this host.
    pub fn note_local(&mut self, allowance: Allowance, held: impl Iterator<Item = (UserId, Held)>) {
        (self.allowance, self.has_refused) = (Some(allowance), false);
        self.local.clear();
        self.local.extend(held);
    }

    /// Whether a remote owner has met a limit since then.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    /// What each user holds from other hosts.
    pub fn remote(&self) -> &BTreeMap<UserId, Held> {
        &self.remote
    }

    pub(crate) fn open(&mut self, session: SessionId, user: UserId) {
        self.accounts.insert(session, Account { user, ..Account::default() });
    }

    pub(crate) fn close(&mut self, session: SessionId) {
        let Some(account) = self.accounts.remove(&session) else { return };
        for held in account.debts.into_values() {
            exchange(&mut self.remote, &account.user, held, Held::default());
        }
    }

    /// Counts a request until it is answered, also if it fails for going over a limit.
    pub(crate) fn charge(
        &mut self,
        config: &Config,
        session: SessionId,
        request: &Request,
    ) -> Result<(), String> {
        let Some(account) = self.accounts.get_mut(&session) else { return Ok(()) };
        let (tag, held) = match request {
            Request::Begin(it) => {
                let plan = it.plan.as_deref();
                (it.tag, plan.map_or([1, 0, 0], |it| [1, it.calls.len(), it.encoded_len()]))
            }
            Request::Call(it) => (it.tag, [0, 1, call_bytes(it)]),
            Request::Confirm(it) => (it.tag, [0, 1, 0]),
            Request::Issue(it) => (it.returned_tag, [0, 2, 0]),
            Request::Commit(it) => {
                account.commits.insert(it.tag, it.txn);
                return Ok(());
            }
            Request::Cancel(it) => {
                account.release(&mut self.remote, Debt::Begun(it.txn));
                return Ok(());
            }
            _ => return Ok(()),
        };
        account.hold(&mut self.remote, Debt::Unanswered(tag), held);
        let verdict = self.check(config, &self.accounts[&session].user, held);
        self.has_refused |= verdict.is_err();
        verdict
    }

    /// Sees a notice on its way to a remote owner.
    pub(crate) fn settle(&mut self, session: SessionId, notice: &Notice) {
        let Some((account, tag)) = self.accounts.get_mut(&session).zip(notice.tag()) else {
            return;
        };
        let held = account.release(&mut self.remote, Debt::Unanswered(tag));
        match (notice, account.commits.remove(&tag)) {
            (Notice::Begun(it), _) => account.hold(&mut self.remote, Debt::Begun(it.txn), held),
            (Notice::Refused(_), _) | (_, None) => {}
            (_, Some(txn)) => _ = account.release(&mut self.remote, Debt::Begun(txn)),
        }
    }

    /// Looks only at what has just been `added` to.
    fn check(&self, config: &Config, user: &UserId, added: Held) -> Result<(), String> {
        let Some(allowance) = self.allowance else { return Ok(()) };
        let (mut own, mut of_others) = (Held::default(), 0);
        for (holder, held) in self.local.iter().map(|(it, held)| (it, held)).chain(&self.remote) {
            match holder == user {
                true => own = std::array::from_fn(|at| own[at] + held[at]),
                false => of_others += held[0],
            }
        }
        let left = config.transactions_max.saturating_sub(of_others);
        // As for the owners of this host, a backlog of plans must leave room for the calls of other transactions.
        let (parts, scope) = if added[0] > 0 { (2, " in plans") } else { (1, "") };
        let limits = [
            allowance.transactions.unwrap_or(half_of(left)),
            allowance.requests / parts,
            allowance.call_bytes / parts,
        ];
        let Some(at) = (0..3).find(|&at| added[at] > 0 && own[at] > limits[at]) else {
            return Ok(());
        };
        let (host, limit, (what, key)) = (config.host, limits[at], WORDS[at]);
        let scope = if at == 0 { "" } else { scope };
        Err(format!(
            "on host {host}, its birth host, a user may have {limit} {what}{scope} from all hosts together \
             (limits.user.{key})"
        ))
    }
}

impl Account {
    fn hold(&mut self, totals: &mut BTreeMap<UserId, Held>, debt: Debt, held: Held) {
        exchange(totals, &self.user, self.debts.insert(debt, held).unwrap_or_default(), held);
    }

    fn release(&mut self, totals: &mut BTreeMap<UserId, Held>, debt: Debt) -> Held {
        let held = self.debts.remove(&debt).unwrap_or_default();
        exchange(totals, &self.user, held, Held::default());
        held
    }
}

fn exchange(totals: &mut BTreeMap<UserId, Held>, user: &UserId, old: Held, new: Held) {
    let total = totals.entry(user.clone()).or_default();
    *total = std::array::from_fn(|at| total[at] - old[at] + new[at]);
    if *total == Held::default() {
        totals.remove(user);
    }
}
