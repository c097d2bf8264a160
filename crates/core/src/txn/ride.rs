//! Votes that ride a Return, with their redo.
//!
//! A subordinate whose servers have all offered promises at once, though nothing of it is forced.
//! If every host of a transaction has, the root asks nobody: it writes their redo with its decision,
//! and its ledger holds that until their own groups have caught up. Otherwise it asks everybody.
//!
//! A successor of the subordinate must know where to look for such votes. So they go only to birth
//! hosts that its own ledger names as *trusted*, for a term. [`super::fence`] does the looking.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId, Stamp, Style, TxnId, Vote,
    peer::{Plead, Release, Remind, Ride},
    record::{Data, Held, Released, Trust},
};

use super::{
    Manager, Proved,
    branch::{Branch, Member, Phase},
    call::lost_its_part,
};
use crate::{Time, context::Context, peers::Health, replica::Ticket, servers::ServerId};

/// The most redo that rides one vote. Ledgers hold it in memory.
const REDO_BYTES_MAX: usize = 4 << 10;
/// The most votes that one Return carries.
const VOTES_MAX: usize = 32;
/// A birth host that has had no vote for this long is no longer trusted.
const TRUST_LIFE: Duration = Duration::from_secs(10);
const TENDING_INTERVAL: Duration = Duration::from_secs(4);

/// A branch's share.
#[derive(Default)]
pub(super) struct Riding {
    redo: Vec<Data>,
    redo_bytes: usize,
    /// The first vote that carried redo.
    unsettled: Option<Stamp>,
    /// Those of other hosts. The root keeps the latest of each, and others pass them on.
    gathered: Vec<Ride>,
    /// Some host came back as another branch. Asking for votes will show whether that matters.
    is_spoiled: bool,
    /// The root relies on the gathered votes.
    are_counted: bool,
    /// Servers that died with locks which their records do not show.
    lost_locks: Vec<ServerId>,
}

/// The host's share.
#[derive(Default)]
pub(super) struct Rides {
    trusted: BTreeMap<HostId, Trusted>,
    /// By birth host, the votes whose redo or end is not yet in this host's ledger.
    unsettled: BTreeSet<(HostId, Stamp)>,
    /// The birth hosts that hold redo which they need not.
    owed: BTreeSet<HostId>,
    /// The newest redo that this host held for each other when it last looked.
    held_before: BTreeMap<HostId, Stamp>,
    tend_at: Option<Time>,
}

#[derive(Default)]
struct Trusted {
    written_term: u64,
    forced_term: u64,
    used_at: Time,
}

impl Rides {
    pub fn wake_at(&self) -> Option<Time> {
        self.tend_at
    }

    pub fn schedule(&mut self, cx: &Context) {
        self.tend_at.get_or_insert(cx.now + TENDING_INTERVAL);
    }

    pub fn handle_trusted(&mut self, birth: HostId, term: u64) {
        self.trusted.entry(birth).or_default().forced_term = term;
    }

    pub fn handle_settled(&mut self, birth: HostId, vote: Stamp) {
        self.unsettled.remove(&(birth, vote));
        self.owed.insert(birth);
    }
}

impl Manager {
    /// What a Return takes towards the root. This host's own comes last.
    pub(super) fn take_rides(&mut self, cx: &mut Context, txn: TxnId) -> Vec<Ride> {
        let may_ride = self.branches.get(&txn).is_some_and(|branch| branch.may_ride(cx))
            && self.trust(cx, txn);
        let stamp = self.next_stamp();
        let Some(branch) = self.branches.get_mut(&txn).filter(|branch| !branch.is_root()) else {
            return Vec::new();
        };
        let mut own = Ride { host: cx.config.host, branch: branch.stamp, stamp, ..Ride::default() };
        if may_ride {
            let offers = branch.members.iter().filter_map(|it| Some(it.strength(it.offer?)));
            own.set_vote(offers.max().unwrap_or(Vote::ReadOnly));
            own.redo.clone_from(&branch.riding.redo);
            (branch.phase, branch.promised) = (Phase::Voted(0), true);
            if !own.redo.is_empty() {
                let first = *branch.riding.unsettled.get_or_insert(stamp);
                self.rides.unsettled.insert((txn.birth, first));
            }
            cx.out.count("rides");
        }
        let mut rides = std::mem::take(&mut branch.riding.gathered);
        for ride in rides.iter_mut().skip(VOTES_MAX) {
            (ride.vote, ride.redo) = (None, Vec::new());
        }
        rides.push(own);
        rides
    }

    /// Whether the ledger names the birth host. If not, it will for the next vote.
    fn trust(&mut self, cx: &mut Context, TxnId { birth, term, .. }: TxnId) -> bool {
        self.rides.schedule(cx);
        let trusted = self.rides.trusted.entry(birth).or_default();
        trusted.used_at = cx.now;
        if trusted.written_term < term {
            trusted.written_term = term;
            cx.replicas.write(Trust { birth, term }.into());
            self.forces.push(cx.replicas.force(), Proved::Trust { birth, term });
            cx.out.count("trusts");
        }
        term <= trusted.forced_term
    }

    pub(super) fn take_release(&mut self, birth: HostId) -> Option<Release> {
        self.rides.owed.remove(&birth).then(|| self.release(birth))
    }

    fn release(&mut self, birth: HostId) -> Release {
        let oldest = self.rides.unsettled.range((birth, Stamp::default())..).next().copied();
        let oldest = oldest.filter(|&(host, _)| host == birth);
        Release { below: oldest.map_or_else(|| self.next_stamp(), |(_, vote)| vote) }
    }

    pub fn handle_remind(&mut self, cx: &mut Context, birth: HostId) {
        if self.has_opened() {
            cx.send(birth, self.release(birth));
        }
    }

    pub fn handle_release(&mut self, cx: &mut Context, host: HostId, Release { below }: Release) {
        let ledger = cx.replicas.ledger(cx.config.host).filter(|_| self.has_opened());
        if ledger.is_some_and(|ledger| ledger.held_for(host, below).next().is_some()) {
            cx.replicas.write(Released { host, below }.into());
        }
    }

    pub fn handle_plead(&mut self, cx: &mut Context, plead: Plead) {
        if plead.txn.birth == cx.config.host {
            self.fail(cx, plead.txn, plead.abort);
        } else if cx.replicas.ledger(plead.txn.birth).is_some() {
            cx.send(plead.txn.birth, plead);
        }
    }

    /// A restarted server must not serve while such a vote can still commit.
    pub fn has_lost_locks(&self, server: ServerId) -> bool {
        self.branches.values().any(|branch| branch.riding.lost_locks.contains(&server))
    }

    pub(super) fn tend_rides(&mut self, cx: &mut Context) {
        if self.rides.tend_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        self.expire_trust(cx);
        self.remind(cx);
        if !self.rides.trusted.is_empty() || !self.rides.held_before.is_empty() {
            self.rides.schedule(cx);
        }
    }

    /// The record follows the ends of all votes that went there, so a ledger that has it has them.
    fn expire_trust(&mut self, cx: &mut Context) {
        let busy: BTreeSet<_> = self.branches.keys().map(|txn| txn.birth).collect();
        let expired = self.rides.trusted.extract_if(.., |birth, trusted| {
            cx.now.since(trusted.used_at) >= TRUST_LIFE
                && trusted.forced_term == trusted.written_term
                && !busy.contains(birth)
        });
        for (birth, _) in expired {
            cx.replicas.write(Trust { birth, term: 0 }.into());
            cx.out.count("trusts_expired");
        }
    }

    fn remind(&mut self, cx: &mut Context) {
        let Some(ledger) = cx.replicas.ledger(cx.config.host) else { return };
        let newest = ledger.held().map(|held| (held.host, held.stamp)).collect();
        let before = std::mem::replace(&mut self.rides.held_before, newest);
        let is_old = |held: &&Held| before.get(&held.host).is_some_and(|&it| held.stamp <= it);
        let slow: BTreeSet<_> = ledger.held().filter(is_old).map(|held| held.host).collect();
        cx.out.add("reminders", slow.len() as u64);
        slow.into_iter().for_each(|host| cx.send(host, Remind {}));
    }
}

impl Riding {
    pub fn counted(&self) -> &[Ride] {
        if self.are_counted { &self.gathered } else { &[] }
    }
}

impl Branch {
    pub(super) fn keep_redo(&mut self, cx: &Context, record: &Data) {
        self.riding.redo_bytes += prost::Message::encoded_len(record);
        if self.is_small(cx) && !self.is_root() {
            self.riding.redo.push(record.clone());
        }
    }

    fn is_small(&self, cx: &Context) -> bool {
        self.riding.redo_bytes <= REDO_BYTES_MAX.min(cx.config.segment_bytes as usize / 16)
    }

    /// The other one-phase styles need the questions, or the answers, to time their ends.
    fn may_ride(&self, cx: &Context) -> bool {
        let fits = |member: &Member| matches!(member.style, Style::TwoPhase | Style::Standard);
        self.has_all_offers()
            && !(self.late || self.doomed)
            && self.is_small(cx)
            && self.members.iter().all(fits)
    }

    pub(super) fn gather(&mut self, rides: Vec<Ride>) {
        let is_root = self.is_root();
        let Riding { gathered, is_spoiled, .. } = &mut self.riding;
        for ride in rides {
            match gathered.iter_mut().find(|known| is_root && known.host == ride.host) {
                Some(known) if known.branch != ride.branch => *is_spoiled = true,
                Some(known) if known.stamp < ride.stamp => *known = ride,
                Some(_) => {}
                None => gathered.push(ride),
            }
        }
    }

    /// Whether the root has every host's vote already, so that this round need not leave it.
    pub(super) fn count_rides(&mut self, round: u32) -> bool {
        let Riding { gathered, is_spoiled, .. } = &self.riding;
        let weakest = gathered.iter().map(Ride::vote).min().unwrap_or(Vote::Abort);
        let has_all = self.is_root() && round == 1 && !is_spoiled && weakest != Vote::Abort;
        if has_all {
            self.strongest = gathered.iter().map(Ride::vote).fold(self.strongest, Vote::max);
        }
        self.riding.are_counted = has_all;
        has_all
    }

    pub(super) fn hold_redo(&mut self, cx: &mut Context) {
        if !self.riding.are_counted {
            return;
        }
        cx.out.count("decisions_on_rides");
        for Ride { host, stamp, redo, .. } in self.riding.gathered.drain(..) {
            if !redo.is_empty() {
                cx.replicas.write(Held { host, stamp, txn: self.txn, redo }.into());
            }
        }
    }

    /// Its end has just been written.
    pub(super) fn settle(&mut self, cx: &mut Context) -> Option<(Ticket, Proved)> {
        let vote = self.riding.unsettled.take()?;
        Some((cx.replicas.force_lazily(), Proved::Settled { birth: self.txn.birth, vote }))
    }

    pub(super) fn note_lost_locks(&mut self, server: ServerId) {
        // The transaction may still be taking locks elsewhere, so its reads here still count.
        if self.phase == Phase::Voted(0) && self.member(server).is_some_and(|it| it.needs_proof()) {
            self.riding.lost_locks.push(server);
        }
    }

    /// It would have aborted by itself, had it not promised. The root may know of no trouble.
    pub(super) fn plead_for_abort(&self, cx: &mut Context) {
        let txn = self.txn;
        let is_cut_off =
            self.phase == Phase::Voted(0) && cx.peers.health(txn.birth) == Health::Down;
        if is_cut_off || !self.riding.lost_locks.is_empty() {
            for host in [cx.config.placement.guardians(txn.birth), &[txn.birth]].concat() {
                cx.send(host, Plead { txn, abort: lost_its_part(cx.config.host) });
            }
        }
    }
}
