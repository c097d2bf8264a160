//! What each connection and each user holds of the daemon, kept from the requests and notices that pass.

use std::collections::HashMap;

use amalgam_core::shares::UserId;
use amalgam_wire::{
    Outcome, TxnId,
    local::{Notice, Plan},
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::config::{Amounts, Resource};

const AGES_MAX: usize = 1 << 14;

/// All the connections of one user together.
#[derive(Default)]
pub struct User {
    /// A trusted user has limits only for each connection, and may give its retries any age.
    pub is_trusted: bool,
    pub id: UserId,
    pub connections: usize,
    pub used: Amounts,
    /// What its owners on other hosts hold here besides.
    pub remote: Amounts,
    /// How much of the event loop it has had, and in which turn.
    pub effort: (u64, usize),
    /// The ages of its tries that failed. Each may be claimed by one retry.
    pub ages: FxHashSet<u64>,
    /// What it has handed over and nobody has taken. No notice says when one of those ends.
    pub offered: FxHashSet<TxnId>,
    /// The last turn in which the core was asked about them.
    pub surveyed_in: Option<u64>,
}

/// One connection.
#[derive(Default)]
pub struct Account {
    pub used: Amounts,
    /// Its transactions that it has not yet asked to end.
    owned: FxHashMap<TxnId, Owned>,
    /// It chooses its tags, so they need a hash that it cannot make collide.
    unanswered: HashMap<u64, Debt>,
}

#[derive(Clone, Copy)]
pub struct Owned {
    age: u64,
    load: Load,
}

/// The calls of a plan. They count as outstanding from its Begin to its end.
#[derive(Clone, Copy, Default)]
pub struct Load {
    calls: u32,
    bytes: u32,
}

impl Load {
    /// A frame is too small to overflow these.
    pub fn of(plan: &Plan) -> Self {
        Self { calls: plan.calls.len() as u32, bytes: prost::Message::encoded_len(plan) as u32 }
    }
}

/// What a request holds until it is answered.
#[derive(Clone, Copy)]
pub enum Debt {
    Request {
        call_bytes: usize,
        /// The transaction whose abort would answer it.
        txn: Option<TxnId>,
    },
    /// Its transaction has been aborted to make room, and the answer is on its way.
    WrittenOff,
    /// It may bring a transaction.
    Begin {
        age: Option<u64>,
        load: Load,
    },
    /// It ends one, unless it is refused.
    End {
        txn: TxnId,
        owned: Owned,
        /// A checkpoint is two transactions for as long as it takes.
        has_heir: bool,
    },
    HandOver {
        txn: TxnId,
        owned: Owned,
    },
}

impl User {
    pub fn total(&self, at: usize) -> usize {
        self.used[at] + self.remote[at]
    }

    fn allow_retry(&mut self, age: u64) {
        if self.ages.len() == AGES_MAX {
            self.ages.clear();
        }
        if !self.is_trusted {
            self.ages.insert(age);
        }
    }

    pub fn note_taken(&mut self, txn: TxnId) {
        self.used[Resource::Transactions as usize] -= usize::from(self.offered.remove(&txn));
    }

    pub fn forget_ended_offers(&mut self, is_active: impl Fn(TxnId) -> bool) {
        let ended = self.offered.extract_if(|&txn| !is_active(txn)).count();
        self.used[Resource::Transactions as usize] -= ended;
    }
}

impl Account {
    /// Whether it has a transaction, or a call or token in another's.
    pub fn is_transacting(&self) -> bool {
        !self.owned.is_empty()
            || self.unanswered.values().any(|it| !matches!(it, Debt::Request { txn: None, .. }))
    }

    pub fn set(&mut self, user: &mut User, resource: Resource, amount: usize) {
        let before = std::mem::replace(&mut self.used[resource as usize], amount);
        user.used[resource as usize] = user.used[resource as usize] - before + amount;
    }

    pub fn add(&mut self, user: &mut User, resource: Resource, amount: isize) {
        self.set(user, resource, self.used[resource as usize].strict_add_signed(amount));
    }

    /// False if the tag is in use: then one answer could settle another request's debt.
    pub fn charge(&mut self, user: &mut User, tag: u64, debt: Debt) -> bool {
        let is_new = !self.unanswered.contains_key(&tag);
        if is_new {
            self.unanswered.insert(tag, debt);
            self.count(user, debt, 1);
        }
        is_new
    }

    /// The transaction of each request that has one, and the bytes of its call.
    pub fn requests(&self) -> impl Iterator<Item = (TxnId, usize)> {
        self.unanswered.values().filter_map(|debt| match *debt {
            Debt::Request { call_bytes, txn } => Some((txn?, call_bytes)),
            _ => None,
        })
    }

    /// Stops counting a transaction's requests. False if it has none.
    pub fn write_off(&mut self, user: &mut User, aborted: TxnId) -> bool {
        let is_its =
            |debt: &&mut Debt| matches!(debt, Debt::Request { txn, .. } if *txn == Some(aborted));
        let debts = self.unanswered.values_mut().filter(is_its);
        let debts = Vec::from_iter(debts.map(|debt| std::mem::replace(debt, Debt::WrittenOff)));
        debts.iter().for_each(|&debt| self.count(user, debt, -1));
        !debts.is_empty()
    }

    pub fn awaits_heir(&self, tag: u64) -> bool {
        matches!(self.unanswered.get(&tag), Some(Debt::End { has_heir: true, .. }))
    }

    /// Takes a transaction out of its hands.
    pub fn disown(&mut self, user: &mut User, txn: TxnId) -> Option<Owned> {
        let owned = self.owned.remove(&txn)?;
        self.count_transaction(user, owned.load, -1);
        Some(owned)
    }

    pub fn cancel(&mut self, user: &mut User, txn: TxnId) {
        if let Some(owned) = self.disown(user, txn) {
            user.allow_retry(owned.age);
        }
    }

    pub fn settle(&mut self, user: &mut User, notice: &Notice) {
        let Some(debt) = notice.tag().and_then(|tag| self.unanswered.remove(&tag)) else {
            return;
        };
        self.count(user, debt, -1);
        match (debt, notice) {
            (_, Notice::Begun(begun)) => {
                self.own(user, begun.txn, Owned { age: begun.age, load: debt.load() })
            }
            (Debt::End { txn, owned, .. } | Debt::HandOver { txn, owned }, Notice::Refused(_)) => {
                self.own(user, txn, owned);
            }
            (Debt::HandOver { txn, .. }, Notice::Issued(_)) if !user.is_trusted => {
                let is_new = user.offered.insert(txn);
                user.used[Resource::Transactions as usize] += usize::from(is_new);
            }
            (_, Notice::Finished(it)) if it.outcome() == Outcome::Committed => {}
            _ => debt.age().into_iter().for_each(|age| user.allow_retry(age)),
        }
    }

    pub fn close(self, user: &mut User) {
        user.connections -= 1;
        user.used.iter_mut().zip(self.used).for_each(|(total, own)| *total -= own);
        self.owned.into_values().for_each(|it| user.allow_retry(it.age));
    }

    fn own(&mut self, user: &mut User, txn: TxnId, owned: Owned) {
        self.disown(user, txn);
        self.owned.insert(txn, owned);
        self.count_transaction(user, owned.load, 1);
    }

    fn count_transaction(&mut self, user: &mut User, load: Load, sign: isize) {
        self.add(user, Resource::Transactions, sign);
        self.add(user, Resource::Requests, sign * load.calls as isize);
        self.add(user, Resource::CallBytes, sign * load.bytes as isize);
    }

    fn count(&mut self, user: &mut User, debt: Debt, sign: isize) {
        if let Debt::Request { call_bytes, .. } = debt {
            self.add(user, Resource::Requests, sign);
            self.add(user, Resource::CallBytes, sign * call_bytes as isize);
        } else if !matches!(debt, Debt::WrittenOff) {
            let has_heir = matches!(debt, Debt::End { has_heir: true, .. });
            self.add(user, Resource::Transactions, sign * isize::from(has_heir));
            self.count_transaction(user, debt.load(), sign);
        }
    }
}

impl Debt {
    fn age(self) -> Option<u64> {
        match self {
            Self::Request { .. } | Self::WrittenOff => None,
            Self::Begin { age, .. } => age,
            Self::End { owned, .. } | Self::HandOver { owned, .. } => Some(owned.age),
        }
    }

    fn load(self) -> Load {
        match self {
            Self::Request { .. } | Self::WrittenOff => Load::default(),
            Self::Begin { load, .. } => load,
            Self::End { owned, .. } | Self::HandOver { owned, .. } => owned.load,
        }
    }
}
