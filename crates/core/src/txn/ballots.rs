//! The ballots that a branch has received. The root keeps each host's latest, and the others pass them on.

use amalgam_wire::{HostId, Vote, peer::Ballot, record::Redo};
use prost::Message;

use super::pledges::Traffic;
use crate::{Config, fencing::Fences};

/// So much redo fits one decision.
const REDO_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Ballots {
    /// At most one of each host.
    ballots: Vec<Ballot>,
    /// How many of its own the branch has sent.
    sent: u32,
}

impl Ballots {
    /// The error is a host that has lost an earlier branch, and the work that was done there.
    pub fn merge(&mut self, config: &Config, ballots: Vec<Ballot>) -> Result<(), HostId> {
        for ballot in ballots {
            match self.ballots.iter_mut().find(|known| known.host == ballot.host) {
                Some(known) if known.branch != ballot.branch => return Err(known.host),
                Some(known)
                    if planted!("earlier-ballot-counts")
                        && known.vote.is_some()
                        && ballot.vote.is_none() => {}
                Some(known) if known.serial < ballot.serial || planted!("last-ballot-counts") => {
                    *known = ballot
                }
                Some(_) => {}
                None => self.ballots.push(ballot),
            }
        }
        // A vote without its redo is none. That host will be asked, and will then force its own.
        let mut room = REDO_BYTES_MAX.min(config.segment_bytes as usize / 4);
        for ballot in &mut self.ballots {
            match room.checked_sub(ballot.redo.as_ref().map_or(0, Redo::encoded_len)) {
                Some(rest) => room = rest,
                None if planted!("vote-without-redo") => ballot.redo = None,
                None => (ballot.vote, ballot.implicit, ballot.redo) = (None, None, None),
            }
        }
        Ok(())
    }

    /// Gives them all up, together with the branch's own.
    pub fn send_with(&mut self, own: Ballot) -> Vec<Ballot> {
        self.sent += 1;
        let mut ballots = std::mem::take(&mut self.ballots);
        ballots.push(Ballot { serial: self.sent, ..own });
        ballots
    }

    /// The hosts whose ballots are wanted, and all between them and the root.
    pub fn paths_to(&self, is_wanted: impl Fn(&Ballot) -> bool) -> Vec<HostId> {
        let mut hosts = Vec::new();
        for wanted in self.ballots.iter().filter(|ballot| is_wanted(ballot)) {
            let mut step = Some(wanted);
            while let Some(ballot) = step.filter(|ballot| !hosts.contains(&ballot.host)) {
                hosts.push(ballot.host);
                step = self.ballots.iter().find(|above| above.host == ballot.superior);
            }
        }
        hosts
    }

    /// A host whose implicit vote is from before its latest start.
    pub fn fenced(&self, fences: &Fences) -> Option<HostId> {
        let is_fenced = |it: &&Ballot| {
            it.implicit()
                && fences.bar(it.host, it.branch)
                && !(planted!("readers-unfenced") && it.redo.is_none())
        };
        self.ballots.iter().find(is_fenced).map(|ballot| ballot.host)
    }

    /// Whether all calls and returns were received just as they were sent, as far as the ballots say.
    pub fn balance(&self, own: Traffic) -> bool {
        let mut sums = self.ballots.iter().map(|ballot| ballot.traffic);
        sums.try_fold(own.0, |total, sum| Some(total.wrapping_add(sum?))).is_none_or(|it| it == 0)
    }

    /// The hosts that keep contended locks until they hear the outcome.
    pub fn learners(&self) -> Vec<HostId> {
        let learners = self.ballots.iter().filter(|it| it.contended() && it.needs_outcome());
        learners.map(|ballot| ballot.host).collect()
    }

    /// The servers that want a last call, and their hosts.
    pub fn last_calls(&self) -> Vec<(HostId, String)> {
        let all = self.ballots.iter();
        all.flat_map(|it| it.last_calls.iter().map(|server| (it.host, server.clone()))).collect()
    }

    pub fn strongest(&self) -> Vote {
        self.ballots.iter().map(Ballot::vote).fold(Vote::ReadOnly, Vote::max)
    }

    pub fn is_any_implicit(&self) -> bool {
        self.ballots.iter().any(Ballot::implicit)
    }

    pub fn is_any_delayed(&self) -> bool {
        self.ballots.iter().any(Ballot::delayed)
    }

    pub fn take_redo(&mut self) -> Vec<Redo> {
        self.ballots.iter_mut().filter_map(|ballot| ballot.redo.take()).collect()
    }

    /// For the next transaction of a chain, which has the same tree and has yet to hear from any of it.
    pub fn without_votes(&self) -> Self {
        let blank = |&Ballot { host, branch, superior, .. }| Ballot {
            host,
            branch,
            superior,
            ..Ballot::default()
        };
        Self { ballots: self.ballots.iter().map(blank).collect(), sent: 0 }
    }
}
