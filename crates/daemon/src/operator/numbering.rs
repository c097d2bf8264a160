//! Who gets the next id, when operators add hosts at the same time.
//!
//! Other decrees commute, but two hosts with one id would be two logs with one name. So this one
//! choice is Paxos, with the hosts as mere disks (Gafni and Lamport's Disk Paxos): a bid is written to a
//! majority, all bids are read back, and a higher ballot among them spoils the attempt.

use std::{thread, time::Duration};

use amalgam_wire::{
    HostId,
    fleet::{Admit, Bid, Decree},
};
use anyhow::Result;

use super::Fleet;
use crate::clock;

impl Fleet {
    /// Puts a host under this id into the map. It may be another operator's.
    pub(super) fn admit(&mut self, ours: &Admit) -> Result<()> {
        while self.cluster.hosts.len() <= ours.host as usize {
            let ballot = self.next_number();
            if self.bid(Bid { host: ours.host, ballot, admit: None })? {
                let last =
                    self.bids(ours.host).filter(|it| it.admit.is_some()).max_by_key(|it| it.ballot);
                let admit = last.and_then(|bid| bid.admit.clone()).unwrap_or_else(|| ours.clone());
                if self.bid(Bid { host: ours.host, ballot, admit: Some(admit.clone()) })? {
                    return self.decree(admit);
                }
            }
            thread::sleep(Duration::from_millis(clock::unique_seed() % 500));
            self.canvass()?;
        }
        Ok(())
    }

    /// With the one that another operator may have given out, although only its bid is known here.
    pub(super) fn ids_in_use(&self) -> HostId {
        let known = self.cluster.hosts.len() as HostId;
        known + HostId::from(self.bids(known).next().is_some())
    }

    /// Greater than any that went with an earlier map, and unlike any other operator's.
    pub(super) fn next_number(&self) -> u64 {
        ((self.cluster.changes() + 1) << 32) + 1 + u64::from(clock::unique_seed() as u32 >> 1)
    }

    /// Whether it is the highest that a majority has.
    fn bid(&mut self, bid: Bid) -> Result<bool> {
        self.ensure_majority()?;
        self.decree(bid.clone())?;
        self.ensure_majority()?;
        Ok(self.bids(bid.host).all(|other| other.ballot <= bid.ballot))
    }

    fn bids(&self, host: u32) -> impl Iterator<Item = &Bid> {
        self.cluster.decrees().filter_map(move |decree| match decree {
            Decree::Bid(bid) if bid.host == host => Some(bid),
            _ => None,
        })
    }
}
