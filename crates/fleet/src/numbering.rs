//! Who gets the next id, when operators add hosts at the same time.
//!
//! Two hosts with one id would be two logs with one name, so operators [agree](super::agreement) on that.

use amalgam_wire::{
    HostId,
    fleet::{Admit, Bid},
};
use anyhow::Result;

use super::Fleet;
use amalgam_daemon::clock;

impl Fleet {
    /// Puts a host under this id into the map. It may be another operator's.
    pub(super) fn admit(&mut self, ours: &Admit) -> Result<()> {
        while self.cluster.hosts.len() <= ours.host as usize {
            let bid = Bid { host: ours.host, ballot: self.next_number(), ..Bid::default() };
            if self.bid(bid.clone(), Self::ensure_majority)? {
                let bids = self.bids(ours.host, None).filter(|it| it.admit.is_some());
                let earlier = bids.max_by_key(|it| it.ballot).and_then(|it| it.admit.as_ref());
                let admit = earlier.unwrap_or(ours).clone();
                if self.bid(Bid { admit: Some(admit.clone()), ..bid }, Self::ensure_majority)? {
                    return self.decree(admit);
                }
            }
            self.back_off()?;
        }
        Ok(())
    }

    /// With the one that another operator may have given out, although only its bid is known here.
    pub(super) fn ids_in_use(&self) -> HostId {
        let known = self.cluster.hosts.len() as HostId;
        known + HostId::from(self.bids(known, None).next().is_some())
    }

    /// Greater than any that went with an earlier map, and unlike any other operator's.
    pub(super) fn next_number(&self) -> u64 {
        ((self.cluster.changes() + 1) << 32) + 1 + u64::from(clock::unique_seed() as u32 >> 1)
    }
}
