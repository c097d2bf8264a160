//! Keeps operators who work at the same time from spoiling each other's checks.
//!
//! Decrees merge in any order, but their preconditions do not: each of two removals may be safe only while the other
//! host stays. So such a decree takes the next *slot*, and is checked against a map that has all earlier slots. Who gets
//! a slot, or a new host's id, is settled by Paxos with the hosts as mere disks (Gafni and Lamport's Disk Paxos): a bid
//! is written to a majority, all bids are read back, and a higher ballot among them spoils the attempt.
//!
//! In plain Paxos the next command would have to complete an interrupted one, even a removal that nobody wants any more.
//! So a proposal names one host as its *arbiter*, and is chosen only when that host takes the decree. It does so only
//! while it has seen no later bid. An arbiter that has a later bid and lacks the decree thus proves that the proposal
//! can be dropped.

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{Bid, Decree, DecreeFrame, Held, NameService, Restate, State},
};
use anyhow::{Context, Result, ensure};
use prost::Message;

use super::{Fleet, POLL_PAUSE, Removal, line, list};
use amalgam_daemon::{certificate::fingerprint, clock};

/// A command bids for at least this long, whatever its timeout.
const BIDDING_TIME: Duration = Duration::from_secs(30);
/// So long others leave a command alone that has made a proposal.
const DELIVERY_TIME: Duration = Duration::from_secs(10);

/// One command's bids for one change.
#[derive(Default)]
struct Attempt {
    removal: Option<Removal>,
    /// Of the decrees that would make the change.
    names: Vec<u64>,
    /// The slots and ballots of its proposals, and whether the arbiter may have taken each.
    proposals: Vec<(u64, u64, bool)>,
    /// The ballot of the last rival that it has waited for.
    outwaited: u64,
}

impl Attempt {
    fn dead_host(&self) -> Option<HostId> {
        self.removal.filter(|it| it.is_dead).map(|it| it.host)
    }

    /// Without other replicas, most hosts may be lost for good while the rest work.
    fn needs_no_quorum(&self) -> bool {
        self.removal.is_some_and(|it| it.is_dead && it.accepts_loss)
    }

    fn ensure_quorum(&self, fleet: &Fleet) -> Result<()> {
        if self.needs_no_quorum() { Ok(()) } else { fleet.ensure_quorum(self.dead_host()) }
    }
}

impl Fleet {
    /// Signs the decree that `propose` makes, unless that is none. It is asked again if another operator's comes first.
    pub(super) fn change(
        &mut self,
        propose: impl FnMut(&Self) -> Result<Option<Decree>>,
    ) -> Result<()> {
        self.change_for(None, propose)
    }

    /// The same for a removal, with the operator's word on its host.
    pub(super) fn change_for(
        &mut self,
        removal: Option<Removal>,
        propose: impl FnMut(&Self) -> Result<Option<Decree>>,
    ) -> Result<()> {
        let mut attempt = Attempt { removal, ..Attempt::default() };
        let changed = self.contend(&mut attempt, propose);
        // A proposal that is left standing would reserve its standbys' names, and delay the next command.
        let slot = self.cluster.next_slot();
        let left = Vec::from_iter(attempt.proposals.iter().filter(|it| it.0 == slot));
        if !left.is_empty() && left.iter().all(|(.., may_be_taken)| !may_be_taken) {
            _ = self.contend(&mut attempt, |fleet| {
                Ok((fleet.cluster.next_slot() == slot).then(|| blank(slot).into()))
            });
        }
        changed
    }

    fn contend(
        &mut self,
        attempt: &mut Attempt,
        mut propose: impl FnMut(&Self) -> Result<Option<Decree>>,
    ) -> Result<()> {
        let (until, mut is_first) = (self.deadline.max(Instant::now() + BIDDING_TIME), true);
        let is_made = |fleet: &Self, attempt: &Attempt| {
            attempt.names.iter().any(|&name| fleet.cluster.has(&Held { names: vec![name] }))
        };
        loop {
            let mut wanted = |it: &Self| if is_made(it, attempt) { Ok(None) } else { propose(it) };
            let wanted =
                if std::mem::take(&mut is_first) { wanted(self) } else { self.outwait(wanted) };
            let Some(decree) = wanted? else { return Ok(()) };
            ensure!(
                Instant::now() < until,
                "gave up waiting: other commands keep changing the fleet"
            );
            let (slot, began) = (self.cluster.next_slot(), Instant::now());
            if self.outwait_rival(slot, attempt)? {
                continue;
            }
            if let Some(bid) = self.win(slot, decree, attempt)? {
                let is_ours = attempt.names.contains(&fingerprint(bid.proposal()));
                // The bids took time, in which a host may have died.
                let stands = self.outwait(|fleet| {
                    if !fleet.is_ahead(&bid) || is_ours && propose(fleet)?.is_none() {
                        return Ok(false);
                    }
                    fleet.reserve_names(&bid).map(|()| true)
                })?;
                if stands && self.submit(&bid, attempt)? {
                    continue;
                }
            }
            self.back_off()?;
            let is_overtaken = self.cluster.next_slot() > slot && !is_made(self, attempt);
            ensure!(
                !is_overtaken || began.elapsed() < DELIVERY_TIME,
                "another command has dropped this change, which took too long"
            );
        }
    }

    /// Waits for a command that is about to fill the slot. False if there is none, or it has had its time.
    fn outwait_rival(&mut self, slot: u64, attempt: &mut Attempt) -> Result<bool> {
        let bids = || self.bids(HostId::MAX, Some(slot));
        let highest = bids().map(|it| it.ballot).max().unwrap_or(0);
        if highest <= attempt.outwaited || bids().all(|it| it.proposal.is_none()) {
            return Ok(false);
        }
        attempt.outwaited = highest;
        let until = Instant::now() + DELIVERY_TIME;
        while self.cluster.next_slot() == slot && Instant::now() < until {
            thread::sleep(POLL_PAUSE);
            self.canvass()?;
        }
        Ok(true)
    }

    /// Both rounds of Paxos. Returns the bid that a quorum has accepted, or none if another command is ahead.
    fn win(&mut self, slot: u64, wanted: Decree, attempt: &mut Attempt) -> Result<Option<Bid>> {
        let bid = Bid { ballot: self.next_number(), ..blank(slot) };
        attempt.outwaited = bid.ballot;
        if !self.bid(bid.clone(), |fleet| attempt.ensure_quorum(fleet))? {
            return Ok(None);
        }
        let proposal = Some(self.choose(slot, wanted, attempt)?.into());
        let drawbacks = |&host: &HostId| {
            let is_leaving = attempt.removal.is_some_and(|it| it.host == host);
            (is_leaving, self.cluster.hosts[host as usize].edge)
        };
        let bid = Bid { proposal, arbiter: self.answering().min_by_key(drawbacks), ..bid };
        attempt.proposals.push((slot, bid.ballot, false));
        Ok(self.bid(bid.clone(), |fleet| attempt.ensure_quorum(fleet))?.then_some(bid))
    }

    /// What to propose: the latest earlier proposal that may have been chosen, or else what this command wants.
    fn choose(&self, slot: u64, wanted: Decree, attempt: &mut Attempt) -> Result<Vec<u8>> {
        let earlier = self.bids(HostId::MAX, Some(slot)).filter(|it| it.proposal.is_some());
        let earlier = Vec::from_iter(
            earlier.filter(|it| !attempt.proposals.contains(&(slot, it.ballot, false))),
        );
        let doubts = earlier.iter().filter_map(|it| Some((it, self.doubt_about(it, attempt)?)));
        if let Some((bid, doubt)) = doubts.max_by_key(|(it, _)| it.ballot) {
            let decree = proposed(bid)?;
            if is_same_change(&decree, &wanted) {
                attempt.names.push(fingerprint(bid.proposal()));
            } else {
                let what = describe(&decree);
                ensure!(
                    is_harmless(&decree),
                    "an unfinished command may already have {what}, and {doubt}. Or run that command \
                     again, if you still want its change"
                );
                (self.narrate)(&format!("an unfinished command may have {what}; that stands"));
            }
            return Ok(bid.proposal().to_vec());
        }
        let mut overrules = Vec::from_iter(earlier.iter().map(|it| fingerprint(it.proposal())));
        if overrules.iter().any(|it| !attempt.names.contains(it)) {
            (self.narrate)("an unfinished change is dropped: its command has not gone on");
        }
        // Without a quorum, the other hosts may have chosen one of them since.
        if self.ensure_quorum(attempt.dead_host()).is_err() {
            overrules.clear();
        }
        let frame = DecreeFrame { decree: Some(wanted), slot: Some(slot), overrules };
        let frame = frame.encode_to_vec();
        attempt.names.push(fingerprint(&frame));
        Ok(frame)
    }

    /// Why a proposal cannot be dropped, and what would help. All hosts that answer have a later bid, and lack the decree.
    fn doubt_about(&self, bid: &Bid, attempt: &Attempt) -> Option<String> {
        let is_gone =
            |host| attempt.dead_host() == Some(host) || self.is_replaced(host, bid.ballot);
        // Such a host gets the decree only after all others.
        let is_removed = |host| matches!(proposed(bid), Ok(Decree::Restate(it)) if it.host == host && it.state() == State::Removed);
        let witnesses = match bid.arbiter.filter(|&it| !is_gone(it)) {
            Some(arbiter) => vec![arbiter],
            None if attempt.needs_no_quorum() => Vec::new(),
            // The arbiter may have passed the decree on to anybody.
            None => self.cluster.present().filter(|&it| !is_gone(it) && !is_removed(it)).collect(),
        };
        let is_silent =
            |&host: &HostId| self.reply(host).is_none() && !self.has_left_no_trace(host);
        let silent = Vec::from_iter(witnesses.into_iter().filter(is_silent));
        (!silent.is_empty()).then(|| {
            format!(
                "only hosts {} can tell, which do not answer; bring them back, or `amalgam fleet \
                 replace` them",
                list(&silent)
            )
        })
    }

    /// Offers the decree to its arbiter, and then gives it to all. False unless the arbiter says that it has taken it.
    fn submit(&mut self, bid: &Bid, attempt: &mut Attempt) -> Result<bool> {
        let signed = self.authority.sign_encoded(bid.proposal().to_vec())?;
        let lock = self.lock_directory()?;
        self.prepare_to_sign(&lock)?;
        if !self.is_ahead(bid) {
            return Ok(false);
        }
        // Hosts that know of a new authority take no order by the old one's key.
        let before = self.save_in_advance(signed.clone(), &lock)?;
        match line::offer(&self.cluster, &self.credentials, bid.arbiter(), signed.clone()) {
            Ok(held) if !held.names.contains(&fingerprint(bid.proposal())) => {
                before.save(&self.layout.cluster_file()).map(|()| false)
            }
            answer => {
                attempt.proposals.last_mut().expect("it has proposed").2 = true;
                match answer {
                    Ok(_) => self.spread(signed, bid.slot, &lock).map(|()| true),
                    Err(_) => Ok(false),
                }
            }
        }
    }

    fn reserve_names(&self, bid: &Bid) -> Result<()> {
        match proposed(bid)? {
            Decree::NameService(naming) => self.check_new_hosts(&naming, true),
            _ => Ok(()),
        }
    }

    /// Lets a command with a higher ballot get on.
    pub(super) fn back_off(&mut self) -> Result<()> {
        thread::sleep(Duration::from_millis(clock::unique_seed() % 500));
        self.canvass()
    }

    /// Whether no higher ballot is known, and no decree in its slot.
    fn is_ahead(&self, bid: &Bid) -> bool {
        bid.slot.is_none_or(|slot| slot == self.cluster.next_slot())
            && self.bids(bid.host, bid.slot).all(|other| other.ballot <= bid.ballot)
    }

    /// Whether it is the highest that a quorum has. Hosts that were silent are not waited for again.
    pub(super) fn bid(&mut self, bid: Bid, quorum: impl Fn(&Self) -> Result<()>) -> Result<bool> {
        quorum(self)?;
        let silent = self.replies.keys().copied().filter(|&it| !self.is_running(it)).collect();
        let given_up = std::mem::replace(&mut self.given_up, silent);
        let delivered = self.decree(bid.clone());
        self.given_up = given_up;
        delivered.and_then(|()| quorum(self))?;
        Ok(self.is_ahead(&bid))
    }

    pub(super) fn bids(&self, host: HostId, slot: Option<u64>) -> impl Iterator<Item = &Bid> {
        self.cluster.decrees().filter_map(move |decree| match decree {
            Decree::Bid(bid) if (bid.host, bid.slot) == (host, slot) => Some(bid),
            _ => None,
        })
    }

    /// Fails unless any other operator who passes this check reaches one of the same hosts. That takes more than half
    /// of those that have ever run, or half with the lowest id. A host that is `dead` for good does not count.
    pub(super) fn ensure_quorum(&self, dead: Option<HostId>) -> Result<()> {
        let (answering, mut silent): (Vec<_>, Vec<_>) =
            self.cluster.present().partition(|&host| self.reply(host).is_some());
        silent.retain(|&host| Some(host) != dead && !self.has_left_no_trace(host));
        ensure!(
            answering.len() > silent.len() || answering.len() == silent.len() && answering < silent,
            "this needs a majority of the hosts, so that no other command can work against it, and \
             hosts {} do not answer; bring them back, or `amalgam fleet replace` them",
            list(&silent)
        );
        Ok(())
    }
}

/// A bid for this slot, with no ballot and no proposal.
fn blank(slot: u64) -> Bid {
    Bid { host: HostId::MAX, slot: Some(slot), ..Bid::default() }
}

pub(super) fn proposed(bid: &Bid) -> Result<Decree> {
    DecreeFrame::decode(bid.proposal())?.decree.context("a later release has proposed a change")
}

/// Whether a command that is run again asks for what its first run had proposed.
fn is_same_change(one: &Decree, other: &Decree) -> bool {
    match (one, other) {
        (Decree::Restate(one), Decree::Restate(other)) => {
            *one == Restate { clock: one.clock, ..*other }
        }
        (Decree::NameService(one), Decree::NameService(other)) => {
            *one == NameService { clock: one.clock, ..other.clone() }
        }
        _ => one == other,
    }
}

/// Whether another command may complete this, since it puts no data out of reach and can be undone.
fn is_harmless(decree: &Decree) -> bool {
    match decree {
        Decree::Restate(it) => matches!(it.state(), State::Active | State::Draining),
        other => matches!(other, Decree::Bid(_)),
    }
}

fn describe(decree: &Decree) -> String {
    match decree {
        Decree::Restate(it) => match it.state() {
            State::Active => format!("resumed host {}", it.host),
            State::Draining => format!("drained host {}", it.host),
            State::Closed => format!("closed host {} for its removal", it.host),
            State::Removed => format!("removed host {}", it.host),
        },
        Decree::NameService(it) => format!("changed the service {}", it.name),
        Decree::Trust(_) => "made a new authority".into(),
        _ => "withdrawn its change".into(),
    }
}
