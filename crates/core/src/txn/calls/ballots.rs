//! The ballots that a branch has received. The root keeps each host's latest, and the others pass them on.

use std::collections::BTreeSet;

use amalgam_wire::{
    Abort, HostId, Reason, Stamp, TxnId, Vote, frame::FRAME_BYTES_MAX, peer::Ballot, record::Part,
};
use prost::Message;

use crate::{
    Config,
    txn::calls::accounts::{Accounts, is_confirmed},
};

/// So much redo fits one decision.
const REDO_BYTES_MAX: usize = 64 << 10;
/// The most that a part of a decision takes, beside its redo and the names of its records.
const PART_BYTES_MAX: usize = 96;
/// So many bytes of ballots fit one message, beside a reply and the sender's own ballot.
const SENT_BYTES_MAX: usize = FRAME_BYTES_MAX / 2;

/// At most one of each host.
#[derive(Default)]
pub(crate) struct Ballots(Vec<Ballot>);

impl Ballots {
    /// Keeps the later of two ballots of one branch. False if its host has had another branch, and lost that.
    pub fn merge(&mut self, ballot: Ballot) -> bool {
        match self.0.iter_mut().find(|known| known.host == ballot.host) {
            Some(known) if known.branch != ballot.branch => return false,
            Some(_) if planted!("earlier-ballot-counts") => {}
            Some(known) if known.position < ballot.position || planted!("last-ballot-counts") => {
                *known = ballot
            }
            Some(_) => {}
            None => self.0.push(ballot),
        }
        true
    }

    /// Keeps them small enough for a decision and for a message. If that cannot be, the transaction must abort.
    pub fn limit_size(&mut self, config: &Config) -> Result<(), Abort> {
        self.limit_redo(config);
        let parts = self.0.iter().filter(|it| it.needs_outcome());
        let decision_bytes: usize =
            parts.map(|it| PART_BYTES_MAX + bytes_of(&it.redo) + bytes_of(&it.forced)).sum();
        if decision_bytes <= config.record_bytes_max() && bytes_of(&self.0) <= SENT_BYTES_MAX {
            return Ok(());
        }
        // The rest still travels with the abort.
        for ballot in &mut self.0 {
            let Ballot { host, branch, position, digest, superior, .. } = *ballot;
            *ballot = Ballot { host, branch, position, digest, superior, ..Ballot::default() };
        }
        let why =
            "it uses more servers than one decision can name; split it into smaller transactions";
        Err(Abort::new(Reason::Overload, why))
    }

    /// Drops the votes whose redo does not fit a decision. Those hosts will be asked, and then force their own.
    fn limit_redo(&mut self, config: &Config) {
        let mut room = REDO_BYTES_MAX.min(config.segment_bytes as usize / 4);
        for ballot in &mut self.0 {
            match room.checked_sub(ballot.redo.iter().map(Message::encoded_len).sum()) {
                Some(rest) => room = rest,
                None if planted!("vote-without-redo") => ballot.redo.clear(),
                None => (ballot.vote, ballot.redo) = (None, Vec::new()),
            }
        }
    }

    /// Gives them all up, to be sent.
    pub fn take(&mut self) -> Vec<Ballot> {
        std::mem::take(&mut self.0)
    }

    /// At the root: whether every call that a branch has taken is [confirmed](crate::txn::calls::accounts) by its caller.
    pub fn are_accounted_for(&self, root: HostId, own: &Accounts) -> bool {
        let confirmed_by = |caller| match self.0.iter().find(|it| it.host == caller) {
            _ if caller == root => &own.confirmed[..],
            ballot => ballot.map_or(&[][..], |it| &it.confirmed),
        };
        let mut all = self.0.iter().map(|it| (it.host, &it.taken)).chain([(root, &own.taken)]);
        all.all(|(callee, taken)| {
            taken.iter().all(|&it| is_confirmed(confirmed_by(it.host), callee, it))
        }) || planted!("no-accounting")
    }

    /// Two hosts of the transaction that have yet to [compare](crate::comparison) their logs.
    pub fn uncompared_pair(
        &self,
        own: HostId,
        of_own: &BTreeSet<HostId>,
    ) -> Option<(HostId, HostId)> {
        let told = self.0.iter().flat_map(|it| it.uncompared.iter().map(|&other| (it.host, other)));
        let mut pairs = told.chain(of_own.iter().map(|&other| (own, other)));
        pairs.find(|&(_, other)| other == own || self.0.iter().any(|it| it.host == other))
    }

    /// The hosts whose ballots are wanted, and all between them and the root.
    pub fn paths_to(&self, is_wanted: impl Fn(&Ballot) -> bool) -> Vec<HostId> {
        let mut hosts = Vec::new();
        for wanted in self.0.iter().filter(|ballot| is_wanted(ballot)) {
            let mut step = Some(wanted);
            while let Some(ballot) = step.filter(|ballot| !hosts.contains(&ballot.host)) {
                hosts.push(ballot.host);
                step = self.0.iter().find(|above| Some(above.host) == ballot.superior);
            }
        }
        hosts
    }

    /// Those of these hosts that begin a new stretch of so many levels below the root, with their branches.
    pub fn every_nth_level(&self, hosts: &[HostId], levels: usize) -> Vec<(HostId, Stamp)> {
        let above = |it: &&Ballot| self.0.iter().find(|above| Some(above.host) == it.superior);
        let is_first = |it: &&Ballot| {
            let between = std::iter::successors(above(it), above).take(self.0.len()).count();
            between > 0 && between % levels == 0
        };
        let asked = self.0.iter().filter(|it| hosts.contains(&it.host));
        asked.filter(is_first).map(|it| (it.host, it.branch)).collect()
    }

    /// The servers that want a last call, and their hosts.
    pub fn last_calls(&self) -> Vec<(HostId, String)> {
        let all = self.0.iter();
        all.flat_map(|it| it.last_calls.iter().map(|server| (it.host, server.clone()))).collect()
    }

    pub fn strongest(&self) -> Vote {
        self.0.iter().map(Ballot::vote).fold(Vote::ReadOnly, Vote::max)
    }

    /// Whether a host that has changed nothing needs the outcome all the same.
    pub fn has_one_phase_server(&self) -> bool {
        self.0.iter().any(|it| it.needs_outcome() && it.vote() == Vote::ReadOnly)
    }

    /// The hosts where the transaction has had to wait for a lock.
    pub fn contended_hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().filter(|it| it.has_waited()).map(|it| it.host)
    }

    pub fn is_any_delayed(&self) -> bool {
        self.0.iter().any(Ballot::delayed)
    }

    /// The digests of those that need the outcome.
    pub fn digests(&self) -> Vec<u32> {
        self.0.iter().filter(|it| it.needs_outcome()).map(|it| it.digest).collect()
    }

    /// The same ballots, as a decision holds them. It takes their redo.
    pub fn take_parts(&mut self, txn: TxnId) -> Vec<Part> {
        let part = |it: &mut Ballot| Part {
            host: it.host,
            position: it.position,
            txn,
            redo: if planted!("redo-unlogged") { Vec::new() } else { std::mem::take(&mut it.redo) },
            forced: std::mem::take(&mut it.forced),
            branch: Some(it.branch),
            digest: Some(it.digest),
        };
        self.0.iter_mut().filter(|it| it.needs_outcome()).map(part).collect()
    }

    /// For the next transaction of a chain, which has the same tree and has yet to hear from any of it.
    pub fn without_votes(&self) -> Self {
        let blank = |&Ballot { host, branch, superior, .. }| Ballot {
            host,
            branch,
            superior,
            ..Ballot::default()
        };
        Self(self.0.iter().map(blank).collect())
    }
}

/// As a repeated field.
fn bytes_of(messages: &[impl Message]) -> usize {
    prost::encoding::message::encoded_len_repeated(1, messages)
}
