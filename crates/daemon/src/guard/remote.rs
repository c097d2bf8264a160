//! A user's limits also cover its owners on other hosts whose transactions are born here. The core counts those.

use std::collections::BTreeMap;

use amalgam_core::shares::{Held, Shares, UserId};
use amalgam_wire::TxnId;

use super::Guard;

impl Guard {
    /// Learns what the remote owners hold.
    pub fn note_remote(&mut self, remote: &BTreeMap<UserId, Held>) {
        self.remote_transactions = remote.values().map(|held| held[0]).sum();
        for user in self.users.values_mut().filter(|it| !it.is_trusted) {
            let [transactions, requests, call_bytes] =
                remote.get(&user.id).copied().unwrap_or_default();
            user.remote = [transactions, requests, call_bytes, 0, 0];
        }
    }

    /// A remote owner has met a limit. What has ended unnoticed must not keep its retry out too.
    pub fn forget_ended_offers(&mut self, is_active: impl Fn(TxnId) -> bool) {
        self.users.values_mut().for_each(|it| it.forget_ended_offers(&is_active));
    }

    /// Tells the core the limits, and what the connections of this host hold.
    pub fn report_local(&self, shares: &mut Shares) {
        let limited = self.users.values().filter(|it| !it.is_trusted);
        let held = limited.map(|it| (it.id.clone(), std::array::from_fn(|at| it.used[at])));
        shares.note_local(self.limits.allowance(), held);
    }
}
