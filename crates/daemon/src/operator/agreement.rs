//! Keeps operators who work at the same time from spoiling each other's checks.
//!
//! Decrees merge in any order, but their preconditions do not: each of two removals may be safe only while the other
//! host stays. So such a decree takes the next *slot*, and is checked against a map that has all earlier slots. Who gets
//! a slot, or a new host's id, is settled by Paxos with the hosts as mere disks (Gafni and Lamport's Disk Paxos): a bid
//! is written to a majority, all bids are read back, and a higher ballot among them spoils the attempt.

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{Bid, Decree, DecreeFrame, Held},
};
use anyhow::{Result, ensure};
use prost::Message;

use super::{Fleet, POLL_PAUSE, list};
use crate::{certificate, clock};

/// A command bids for at least this long, whatever its timeout.
const BIDDING_TIME: Duration = Duration::from_secs(30);
/// So long the winner of a slot has to deliver its decree.
const DELIVERY_TIME: Duration = Duration::from_secs(10);

impl Fleet {
    /// Signs the decree that `propose` makes, unless that is none. It is asked again if another operator's comes first.
    pub(super) fn change(
        &mut self,
        propose: impl FnMut(&Self) -> Result<Option<Decree>>,
    ) -> Result<()> {
        self.change_among(|fleet| fleet.ensure_quorum(None), propose)
    }

    /// The same, with another rule for which hosts must answer.
    pub(super) fn change_among(
        &mut self,
        quorum: impl Fn(&Self) -> Result<()>,
        mut propose: impl FnMut(&Self) -> Result<Option<Decree>>,
    ) -> Result<()> {
        let (until, mut ours) = (self.deadline.max(Instant::now() + BIDDING_TIME), Vec::new());
        while !ours.iter().any(|&name| self.cluster.has(&Held { names: vec![name] })) {
            ensure!(
                Instant::now() < until,
                "gave up waiting: other commands keep changing the fleet"
            );
            let proposal = if ours.is_empty() { propose(self) } else { self.outwait(&mut propose) };
            let Some(decree) = proposal? else { break };
            let slot = self.cluster.next_slot();
            let frame = DecreeFrame { decree: Some(decree), slot: Some(slot) }.encode_to_vec();
            ours.push(certificate::fingerprint(&frame));
            if let Some(chosen) =
                self.vote(Bid { proposal: Some(frame.into()), ..blank(slot) }, &quorum)?
            {
                // No command delivers another's decree, whose operator may have thought better of it long ago.
                let is_ours = ours.contains(&certificate::fingerprint(chosen.proposal()));
                self.fill(slot, chosen.proposal(), |fleet| {
                    ensure!(is_ours, "its command has not gone on");
                    propose(fleet).map(drop)
                })?;
            }
        }
        Ok(())
    }

    /// Delivers the decree that has won a slot once it passes `check`. If it does not in time, the slot is left empty.
    fn fill(
        &mut self,
        slot: u64,
        frame: &[u8],
        mut check: impl FnMut(&Self) -> Result<()>,
    ) -> Result<()> {
        let until = Instant::now() + DELIVERY_TIME;
        while self.cluster.next_slot() == slot {
            let (frame, claim) = match check(self).and_then(|()| self.reserve_names(frame)) {
                Ok(()) => (frame.to_vec(), Some(slot)),
                Err(why) if Instant::now() >= until => {
                    (self.narrate)(&format!("an unfinished change is dropped: {why:#}"));
                    (
                        DecreeFrame { decree: Some(blank(slot).into()), slot: Some(slot) }
                            .encode_to_vec(),
                        None,
                    )
                }
                Err(_) => {
                    thread::sleep(POLL_PAUSE);
                    self.canvass()?;
                    continue;
                }
            };
            self.deliver(self.authority.sign_encoded(frame)?, claim)?;
        }
        Ok(())
    }

    fn reserve_names(&self, frame: &[u8]) -> Result<()> {
        match DecreeFrame::decode(frame)?.decree {
            Some(Decree::NameService(naming)) => self.check_new_hosts(&naming, true),
            _ => Ok(()),
        }
    }

    /// One round of Paxos. Returns the bid whose proposal is chosen, or none after another operator's higher ballot.
    pub(super) fn vote(
        &mut self,
        ours: Bid,
        quorum: &impl Fn(&Self) -> Result<()>,
    ) -> Result<Option<Bid>> {
        let ballot = self.next_number();
        if self.bid(Bid { ballot, admit: None, proposal: None, ..ours.clone() }, quorum)? {
            let proposals = self
                .bids(ours.host, ours.slot)
                .filter(|it| it.admit.is_some() || it.proposal.is_some());
            let bid =
                Bid { ballot, ..proposals.max_by_key(|it| it.ballot).unwrap_or(&ours).clone() };
            if self.bid(bid.clone(), quorum)? {
                return Ok(Some(bid));
            }
        }
        thread::sleep(Duration::from_millis(clock::unique_seed() % 500));
        self.canvass().map(|()| None)
    }

    /// Whether it is the highest that a quorum has. Hosts that were silent are not waited for again.
    fn bid(&mut self, bid: Bid, quorum: &impl Fn(&Self) -> Result<()>) -> Result<bool> {
        quorum(self)?;
        let silent = self.replies.keys().copied().filter(|&it| !self.is_running(it)).collect();
        let given_up = std::mem::replace(&mut self.given_up, silent);
        let delivered = self.decree(bid.clone());
        self.given_up = given_up;
        delivered.and_then(|()| quorum(self))?;
        Ok(self.bids(bid.host, bid.slot).all(|other| other.ballot <= bid.ballot))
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
