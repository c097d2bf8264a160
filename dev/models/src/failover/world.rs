//! What a failover builds on: replicated logs, transactions and faults. Other models check these, so each is a few steps.
//!
//! The service has one lock. Its state is the list of the transactions that wrote it.

use super::{
    Failover, Rule,
    claim::{Answer, Claim},
};

pub const HOSTS: usize = 3;
pub const TXNS: usize = 3;

/// What one host's log says of the service.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Ledger {
    /// How often the service had moved when this copy was made. A partial copy has no number.
    pub number: Option<u8>,
    pub records: Vec<usize>,
    pub in_doubt: Option<usize>,
    pub ballots: [bool; TXNS],
    /// How many claims this host has answered.
    pub yields: u8,
    /// The votes of earlier terms are not settled yet.
    pub has_gap: bool,
}

impl Ledger {
    /// The committed records, given the parts that birth hosts hold.
    pub fn settle(&self, model: &Failover, held: [bool; TXNS]) -> Vec<usize> {
        let aborted = self.in_doubt.filter(|&txn| !held[txn] && model.keeps(Rule::SettleDoubts));
        let logged = self.records.iter().copied().filter(|&txn| Some(txn) != aborted);
        let missing = (0..TXNS).filter(|&txn| held[txn] && !self.ballots[txn]);
        logged.chain(missing.filter(|_| model.keeps(Rule::CollectRedo))).collect()
    }
}

/// The replicas of one host's log.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Group {
    pub term: u8,
    pub guardian_leads: bool,
    pub proved: Ledger,
    pub forced: Ledger,
}

/// A host's memory, which a rollback replaces.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Daemon {
    pub term: u8,
    /// With all that it has written, proved or not.
    pub ledger: Ledger,
    pub serves: bool,
    pub lock: Option<usize>,
    pub claim: Option<Claim>,
    /// The number in an `Adopted` record that is written and not yet forced.
    pub adopted: Option<u8>,
    pub has_unforced_yield: bool,
    /// Only used without [`Rule::NameClaimsByEpoch`].
    pub claims_made: u8,
    /// It has forgotten an entry that its guardians hold, so they refuse its next one.
    pub is_behind: bool,
}

/// A transaction as its birth group knows it. Each has a birth host of its own.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Txn {
    pub host: usize,
    pub term: u8,
    /// One that only reads here stands for one that writes elsewhere.
    pub writes: bool,
    pub writes_seen: usize,
    pub committed: Option<bool>,
    pub is_held: bool,
}

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Budget {
    pub writers: u8,
    pub readers: u8,
    pub claims: u8,
    pub stray_claims: u8,
    pub takeovers: u8,
    pub rollbacks: u8,
}

pub fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct World {
    pub groups: [Group; HOSTS],
    pub daemons: [Daemon; HOSTS],
    pub txns: Vec<Txn>,
    /// The last answer to each host from each group. It may arrive at any time, and more than once.
    pub answers: [[Option<Answer>; HOSTS]; HOSTS],
    pub snapshot: Option<(usize, Daemon)>,
    pub left: Budget,
    /// The writers that have committed, in order. Only the properties use this and the next.
    pub history: Vec<usize>,
    pub committed_stale_read: bool,
}

/// A host that is dead, paused or cut off just takes no step for a while.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Call { host: usize, writes: bool },
    Decide { txn: usize, commits: bool },
    HearOutcome(usize),
    Force(usize),
    ReleasePart(usize),
    TakeOver { host: usize, loses_memory: bool },
    Return { host: usize, has_restarted: bool },
    CloseGap(usize),
    Snapshot(usize),
    RollBack,
}

impl World {
    /// Host 0 runs the service.
    pub fn new(left: Budget) -> Self {
        let mut world = Self { left, ..Self::default() };
        (world.daemons[0].serves, world.daemons[0].adopted) = (true, Some(0));
        world.force(0);
        world
    }

    pub fn leads(&self, host: usize) -> bool {
        self.daemons[host].term == self.groups[host].term && !self.daemons[host].is_behind
    }

    /// Whether a call to this host would get the lock, and its owner the reply.
    pub fn would_reply(&self, model: &Failover, host: usize) -> bool {
        let is_proved = self.leads(host) || !model.keeps(Rule::ProveReturns);
        self.daemons[host].serves && self.daemons[host].lock.is_none() && is_proved
    }

    fn prove(&mut self, host: usize) -> Option<()> {
        require(self.leads(host))?;
        self.groups[host].proved = self.daemons[host].ledger.clone();
        if let Some((of, snapshot)) = &mut self.snapshot {
            snapshot.is_behind |= *of == host;
        }
        Some(())
    }

    pub fn force(&mut self, host: usize) -> Option<()> {
        require(self.leads(host))?;
        let Daemon { ledger, adopted, has_unforced_yield, .. } = &mut self.daemons[host];
        *has_unforced_yield = false;
        ledger.number = adopted.take().or(ledger.number);
        self.groups[host].forced = ledger.clone();
        self.prove(host)
    }

    /// Fences a host's terms before this one at a transaction's birth group. True if that holds a part of the host.
    /// The group does not remember the fence, as when a guardian answers it.
    pub fn fence(&mut self, model: &Failover, txn: usize, host: usize, term: u8) -> bool {
        let Some(txn) = self.txns.get_mut(txn).filter(|it| it.host == host) else { return false };
        let rule = if txn.writes { Rule::FenceWriters } else { Rule::FenceReaders };
        if txn.term < term && model.keeps(rule) {
            txn.committed.get_or_insert(false);
        }
        txn.is_held
    }

    /// None if the event cannot happen now. The world must then be discarded.
    pub fn handle_event(&mut self, model: &Failover, event: Event) -> Option<()> {
        match event {
            Event::Call { host, writes } => self.call(model, host, writes)?,
            Event::Decide { txn: id, commits } => {
                let txn = self.txns.get_mut(id).filter(|it| it.committed.is_none())?;
                (txn.committed, txn.is_held) = (Some(commits), commits && txn.writes);
                self.committed_stale_read |= commits && txn.writes_seen != self.history.len();
                self.history.extend(txn.is_held.then_some(id));
            }
            Event::HearOutcome(host) => {
                let Daemon { ledger, lock, .. } = &mut self.daemons[host];
                let committed = self.txns[lock.take()?].committed?;
                let aborted = ledger.in_doubt.take().filter(|_| !committed);
                ledger.records.retain(|&txn| Some(txn) != aborted);
            }
            Event::Force(host) => {
                require(self.groups[host].forced != self.daemons[host].ledger)?;
                self.force(host)?;
            }
            Event::ReleasePart(id) => {
                let txn = self.txns.get_mut(id).filter(|it| it.is_held)?;
                let ledger = &self.groups[txn.host].forced;
                require(ledger.ballots[id] && ledger.in_doubt != Some(id))?;
                txn.is_held = false;
            }
            Event::TakeOver { host, loses_memory } => {
                spend(&mut self.left.takeovers)?;
                let Group { term, guardian_leads, proved, forced } = &mut self.groups[host];
                (*term, *guardian_leads) = (*term + 1, true);
                if loses_memory { proved.clone_from(forced) } else { forced.clone_from(proved) }
            }
            Event::Return { host, has_restarted } => self.lead_again(model, host, has_restarted)?,
            Event::CloseGap(host) => {
                require(self.daemons[host].ledger.has_gap)?;
                // A host's own recovery keeps every rule, so that each counter-example is a failover's.
                let model = &Failover { without: None, ..*model };
                let term = self.daemons[host].term;
                let held = std::array::from_fn(|txn| self.fence(model, txn, host, term));
                let ledger = &mut self.daemons[host].ledger;
                ledger.records = ledger.settle(model, held);
                ledger.ballots = std::array::from_fn(|txn| ledger.ballots[txn] || held[txn]);
                (ledger.in_doubt, ledger.has_gap) = (None, false);
                self.force(host)?;
            }
            Event::Snapshot(host) => {
                require(self.snapshot.is_none())?;
                spend(&mut self.left.rollbacks)?;
                self.snapshot = Some((host, self.daemons[host].clone()));
            }
            Event::RollBack => {
                let (host, daemon) = self.snapshot.take()?;
                self.daemons[host] = daemon;
            }
        }
        Some(())
    }

    fn call(&mut self, model: &Failover, host: usize, writes: bool) -> Option<()> {
        require(self.would_reply(model, host) && self.txns.len() < TXNS)?;
        spend(if writes { &mut self.left.writers } else { &mut self.left.readers })?;
        let (id, Daemon { term, ledger, lock, .. }) = (self.txns.len(), &mut self.daemons[host]);
        let (term, writes_seen) = (*term, ledger.records.len());
        self.txns.push(Txn { host, term, writes, writes_seen, committed: None, is_held: false });
        *lock = Some(id);
        if writes {
            ledger.records.push(id);
            (ledger.in_doubt, ledger.ballots[id]) = (Some(id), true);
        }
        self.prove(host);
        Some(())
    }

    /// A daemon that has kept its memory proposes again whatever its group has dropped.
    fn lead_again(&mut self, model: &Failover, host: usize, has_restarted: bool) -> Option<()> {
        let (group, daemon) = (&mut self.groups[host], &mut self.daemons[host]);
        require(group.guardian_leads && (has_restarted || !daemon.is_behind))?;
        (group.term, group.guardian_leads) = (group.term + 1, false);
        if has_restarted {
            *daemon = Daemon { ledger: group.forced.clone(), ..Daemon::default() };
        }
        (daemon.term, daemon.claim) = (group.term, None);
        daemon.adopted.take_if(|_| model.keeps(Rule::AdoptInTheClaimsEpoch));
        daemon.serves &= !model.keeps(Rule::CloseInEachTerm);
        if !daemon.serves {
            (daemon.lock, daemon.ledger.has_gap) = (None, true);
        }
        self.force(host)
    }
}
