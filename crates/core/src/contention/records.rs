//! How the work of each user and each owner of this host has fared at locks.
//!
//! Signs of thrashing count only against the user whose blockers gave them, since any client can give them at will.

use std::collections::BTreeMap;

use amalgam_wire::TxnId;

use super::Thrashing;
use crate::{SessionId, Time};

/// An owner meets no locks if so many of its transactions in a row have had no trouble.
const UNTROUBLED_MIN: u32 = 64;

/// What decides how an owner's new work is treated.
#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub user: u32,
    /// That of its user.
    pub thrashing: Thrashing,
    pub meets_no_locks: bool,
}

#[derive(Default)]
pub(crate) struct Records {
    owners: BTreeMap<SessionId, Owner>,
    users: BTreeMap<u32, Thrashing>,
}

#[derive(Clone, Copy, Default)]
struct Owner {
    user: u32,
    /// How many have ended since the last that had trouble.
    untroubled: u32,
}

impl Records {
    pub fn of(&self, session: SessionId) -> Record {
        let Owner { user, untroubled } = self.owners.get(&session).copied().unwrap_or_default();
        let thrashing = self.users.get(&user).copied().unwrap_or_default();
        Record { user, thrashing, meets_no_locks: untroubled >= UNTROUBLED_MIN }
    }

    pub fn note_user(&mut self, session: SessionId, user: u32) {
        self.owners.entry(session).or_default().user = user;
    }

    pub fn handle_hello(&mut self, session: SessionId) {
        self.owners.entry(session).or_default();
    }

    /// What it leaves behind counts against nobody.
    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.owners.remove(&session);
    }

    pub(super) fn note_sign(&mut self, now: Time, session: SessionId, blocker: TxnId) {
        if let Some(owner) = self.owners.get(&session) {
            self.users.entry(owner.user).or_default().note_sign(now, blocker);
        }
    }

    pub(super) fn note_end(&mut self, session: SessionId, is_troubled: bool) {
        if let Some(owner) = self.owners.get_mut(&session) {
            owner.untroubled = if is_troubled { 0 } else { owner.untroubled.saturating_add(1) };
            self.users.entry(owner.user).or_default().note_end(is_troubled);
        }
    }
}
