//! What an owner asks for: begin, commit and cancel.

use std::time::Duration;

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{Begin, Begun, Commit, Finished},
};

use super::{
    Manager,
    branch::{Branch, Phase, Role},
    retries::Turn,
};
use crate::{SessionId, context::Context, replica::Standing};

/// With this much waiting for the disks, new work would only wait behind it.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

impl Manager {
    pub fn begin(&mut self, cx: &mut Context, session: SessionId, begin: Begin) {
        if self.retries.needs_token(&begin) && self.retries.len() < cx.config.transactions_max {
            self.retries.push(cx.now, session, begin);
        } else {
            self.start(cx, session, begin, false);
        }
    }

    pub(super) fn start_retries(&mut self, cx: &mut Context) {
        while let Some(turn) = self.retries.poll(cx.now) {
            match turn {
                Turn::Go(session, begin) => self.start(cx, session, begin, true),
                Turn::GiveUp(session, Begin { tag, .. }) => {
                    cx.out.count("retries_refused");
                    let abort = Abort::new(Reason::Overload, "too many retries are failing");
                    cx.notify(session, finished(tag, Outcome::Aborted, Some(abort)));
                }
            }
        }
    }

    fn start(&mut self, cx: &mut Context, session: SessionId, begin: Begin, has_token: bool) {
        let tag = begin.tag;
        let unfinished =
            self.roots + self.failed.len() + if has_token { 0 } else { self.retries.len() };
        if let Err(abort) = self.admit(cx, unfinished >= cx.config.transactions_max) {
            return cx.notify(session, finished(tag, Outcome::Aborted, Some(abort)));
        }
        self.last_txn += 1;
        let txn = TxnId { birth: cx.config.host, term: self.term, sequence: self.last_txn };
        let age = begin.age.unwrap_or(cx.now.0);
        let role = Role::Root { owner: Some(session), commit: None };
        let deadline = cx.now + Duration::from_millis(begin.timeout_ms.into());
        let branch = Branch::new(txn, txn.stamp(), age, role, cx.now, deadline);
        self.branches.insert(txn, Branch { has_token, ..branch });
        self.roots += 1;
        cx.notify(session, Begun { tag, txn, age });
    }

    /// Whether this host takes a new branch. It is cheapest to refuse before any lock is held.
    pub(super) fn admit(&self, cx: &mut Context, crowded: bool) -> Result<(), Abort> {
        let host = cx.config.host;
        let standing = cx.replicas.standing();
        let (reason, detail) = if standing != Standing::Open || !self.has_opened() {
            (Reason::Failure, format!("host {host} is not open: {standing}"))
        } else if cx.replicas.is_short_of_space() {
            (Reason::Overload, format!("the disk of host {host} is full"))
        } else if crowded || cx.replicas.backlog_bytes() > BACKLOG_BYTES_MAX {
            (Reason::Overload, format!("host {host} has too much unfinished work"))
        } else {
            return Ok(());
        };
        cx.out.count("refusals");
        Err(Abort::new(reason, detail))
    }

    pub fn commit(&mut self, cx: &mut Context, session: SessionId, Commit { tag, txn }: Commit) {
        if let Some(abort) = self.take_failed(session, txn) {
            return cx.notify(session, finished(tag, Outcome::Aborted, Some(abort)));
        }
        let Some(branch) = self.owned(session, txn) else {
            let why = format!("this connection is not the owner of a running transaction {txn}");
            return cx.refuse(session, tag, why);
        };
        if !branch.calls.is_empty() {
            return cx.refuse(
                session,
                tag,
                "a transaction cannot commit while calls are outstanding",
            );
        }
        branch.role = Role::Root { owner: Some(session), commit: Some(tag) };
        self.start_round(cx, txn, 1, false);
    }

    pub fn cancel(&mut self, cx: &mut Context, session: SessionId, txn: TxnId) {
        if self.owned(session, txn).is_some() {
            self.fail(cx, txn, Abort::new(Reason::Requested, "its owner aborted it"));
        }
        self.take_failed(session, txn);
    }

    pub fn handle_owner_lost(&mut self, cx: &mut Context, session: SessionId) {
        for txn in self.select(|branch| branch.owner() == Some(session)) {
            if let Some(branch) = self.branches.get_mut(&txn) {
                branch.role = Role::Root { owner: None, commit: None };
            }
            self.fail(cx, txn, Abort::new(Reason::Requested, "its owner has gone"));
        }
        self.retries.forget(session);
        self.failed.retain(|_, (owner, _)| *owner != session);
    }

    fn owned(&mut self, session: SessionId, txn: TxnId) -> Option<&mut Branch> {
        let branch = self.branches.get_mut(&txn)?;
        (branch.owner() == Some(session) && branch.phase == Phase::Working).then_some(branch)
    }

    fn take_failed(&mut self, session: SessionId, txn: TxnId) -> Option<Abort> {
        self.failed.get(&txn).filter(|(owner, _)| *owner == session)?;
        self.failed.remove(&txn).map(|(_, abort)| abort)
    }
}

impl Branch {
    /// Answers the owner's request to commit, if one is waiting. The owner hears no more after it.
    pub(super) fn tell_owner(&mut self, cx: &mut Context, outcome: Outcome, abort: Option<&Abort>) {
        if let Role::Root { owner: Some(owner), commit: Some(tag) } = self.role {
            cx.notify(owner, finished(tag, outcome, abort.cloned()));
            self.role = Role::Root { owner: None, commit: None };
        }
    }
}

fn finished(tag: u64, outcome: Outcome, abort: Option<Abort>) -> Finished {
    Finished { tag, outcome: outcome.into(), abort }
}
