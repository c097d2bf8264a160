//! Branches that make no progress: deadlines, hosts that are down, and outcomes that do not come.
//!
//! There is no timer for each transaction. While there are any, all are looked over at a fixed
//! interval, and the usual one is gone before it has been looked at twice.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Outcome, Reason, TxnId};

use super::{
    Manager,
    branch::{Branch, Haste, Phase, Role},
    call::unreachable,
};
use crate::{Time, context::Context, peers::Health, replica::Standing};

pub(super) const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// A branch that moved this recently is left alone: in general, and if others wait for it.
const STALLED: Duration = Duration::from_millis(50);
const STALLED_IN_HASTE: Duration = Duration::from_millis(15);
/// A branch that has stood still for this long is not waiting for a silent host, or that would be
/// down by now. It is looked at less often, and haste would only throw its long wait away.
const SETTLED: Duration = Duration::from_millis(400);
const WATCH_INTERVAL_SETTLED: Duration = Duration::from_millis(50);
/// How often a branch asks for its outcome: when its birth host is in doubt, when it has voted,
/// and when it only wants to be sure that it is no orphan.
const ASK_URGENTLY: Duration = Duration::from_millis(100);
const ASK_PROMISED: Duration = Duration::from_millis(250);
const ASK_WORKING: Duration = Duration::from_secs(1);
/// A birth host that answers pings but not these has lost its majority, or has restarted.
const UNANSWERED_MAX: u32 = 12;
/// How long an owner waits for a decision before it hears that there is none yet: when the host
/// knows that it has no majority, and at most.
const UNDECIDED_AFTER: Duration = Duration::from_millis(500);
const UNDECIDED_AFTER_MAX: Duration = Duration::from_secs(5);

impl Manager {
    pub(super) fn watch(&mut self, cx: &mut Context) {
        self.watch_at = cx.now + WATCH_INTERVAL;
        self.expire_questions(cx);
        self.watch_issuers(cx);
        self.watch_held(cx);
        self.probe_if_due(cx);
        let now = cx.now;
        let looks_at_all = self.watch_settled_at <= now;
        if looks_at_all {
            self.watch_settled_at = now + WATCH_INTERVAL_SETTLED;
            self.expire_lobby(cx);
        }
        self.count_clogs(now);
        let is_due = |branch: &Branch| {
            branch.deadline <= now
                || (branch.is_stalled(now) && (looks_at_all || !branch.is_settled(now)))
        };
        for txn in self.select(is_due) {
            self.look_at(cx, txn);
        }
    }

    fn look_at(&mut self, cx: &mut Context, txn: TxnId) {
        let Some(branch) = self.branches.get_mut(&txn) else { return };
        let overdue = branch.deadline <= cx.now;
        match branch.phase {
            Phase::Lingering if overdue => self.finish(cx, txn),
            Phase::Lingering => {}
            Phase::Deciding => branch.give_up_on_decision_if_due(cx),
            _ if branch.doomed.is_some() && !branch.promised => {
                if cx.now.since(branch.since) >= STALLED.max(cx.peers.lull()) {
                    self.let_go(cx, txn);
                }
            }
            Phase::Voting(_)
                if !branch.promised
                    && branch.proofs_pending > 0
                    && cx.replicas.standing() == Standing::NoMajority =>
            {
                let detail =
                    format!("host {} cannot reach a majority of its replicas", cx.config.host);
                self.fail(cx, txn, Abort::new(Reason::Failure, detail));
            }
            _ if !branch.promised && branch.inquiry.unanswered >= UNANSWERED_MAX => {
                let detail = format!("host {} no longer answers for it", txn.birth);
                self.fail(cx, txn, Abort::new(Reason::Failure, detail));
            }
            _ if overdue && !branch.promised => {
                let late = if branch.late {
                    "the votes did not come in time"
                } else {
                    "its deadline passed"
                };
                self.fail(cx, txn, Abort::new(Reason::Timeout, late));
            }
            _ => {
                branch.spread_haste(cx);
                branch.validate(cx);
                let is_patient = branch.haste == Haste::None || branch.is_settled(cx.now);
                let fatal = if is_patient { Health::Down } else { Health::Quiet };
                let down = branch
                    .depends_on()
                    .find(|&host| cx.peers.watch(cx.now, host, branch.since) >= fatal);
                if !branch.is_root()
                    && let Some(widely) = branch.inquiry_due(cx)
                {
                    self.questions.ask(cx, txn, widely);
                }
                if let Some(host) = down {
                    self.fail(cx, txn, unreachable(host));
                }
                self.ask_all_witnesses(cx, txn);
            }
        }
    }

    /// Messages to and from `peer` may be lost, and most likely it has died.
    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        for txn in self.select(|branch| branch.depends_on().any(|host| host == peer)) {
            self.fail(cx, txn, unreachable(peer));
        }
        for branch in self.branches.values_mut() {
            let is_above = branch.txn.birth == peer || branch.superior() == Some(peer);
            if is_above && branch.promised && branch.note_inquiry(cx, ASK_URGENTLY) {
                self.questions.ask(cx, branch.txn, branch.txn.birth == peer);
            }
        }
    }
}

impl Branch {
    fn is_stalled(&self, now: Time) -> bool {
        now.since(self.since) >= if self.haste == Haste::None { STALLED } else { STALLED_IN_HASTE }
    }

    fn is_settled(&self, now: Time) -> bool {
        now.since(self.since) >= SETTLED
    }

    /// Whether it is time to ask for the outcome, and if so, whether to ask the guardians too.
    fn inquiry_due(&mut self, cx: &mut Context) -> Option<bool> {
        let is_quiet = cx.peers.watch(cx.now, self.txn.birth, self.since) != Health::Fine;
        if self.inquiry.unanswered > 0 && cx.now.since(self.inquiry.at) < cx.peers.lull() / 2 {
            return None;
        }
        let widely = is_quiet || self.inquiry.unanswered > 0;
        let interval = match self.promised {
            _ if widely => ASK_URGENTLY * cx.peers.slowness() as u32,
            true => ASK_PROMISED,
            false => ASK_WORKING,
        };
        let is_overdue =
            widely || self.role == Role::Recovered || cx.now.since(self.since) >= interval;
        (is_overdue && self.note_inquiry(cx, interval)).then_some(widely)
    }

    /// Once in each interval of the host's clock, so that branches ask together, in one message.
    fn note_inquiry(&mut self, cx: &Context, interval: Duration) -> bool {
        let period = |at: Time| u128::from(at.0) / interval.as_micros();
        let is_due = period(self.inquiry.at) < period(cx.now);
        if is_due {
            self.inquiry.at = cx.now;
            self.inquiry.unanswered = self.inquiry.unanswered.saturating_add(1);
            if self.promised && self.inquiry.unanswered == UNANSWERED_MAX {
                tracing::warn!(txn = %self.txn, "in doubt, and its birth group does not answer");
            }
        }
        is_due
    }

    fn give_up_on_decision_if_due(&mut self, cx: &mut Context) {
        let is_open = cx.replicas.standing() == Standing::Open;
        if cx.now.since(self.since) >= if is_open { UNDECIDED_AFTER_MAX } else { UNDECIDED_AFTER } {
            if self.owner().is_some() {
                tracing::warn!(txn = %self.txn, "its decision has not reached a majority");
            }
            self.tell_owner(cx, Outcome::Undecided, None);
        }
    }
}
