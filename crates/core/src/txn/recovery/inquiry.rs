//! One branch that stands still: how it watches the hosts that it waits for, and when it [asks](super::inquiries)
//! its birth group.

use std::time::Duration;

use amalgam_wire::{HostId, TxnId, peer::Suspect};

use super::inquiries::{Inquiries, OVERDUE};
use crate::{
    Time,
    context::TxnContext,
    peers::{Check, Health, Uptime, Urgency},
};

/// A branch that moved this recently is left alone.
pub(crate) const STALLED: Duration = Duration::from_millis(50);
/// How long a branch asks the whole birth group in vain before it gives up. A blocker asks it at once,
/// and may be in a cycle that no root is left to break, so this is well within the 3 s for that.
const GROUP_SILENCE_MAX: Duration = Duration::from_secs(1);

/// What a branch has asked its birth group since the last answer. [`crate::peers`] decides when it asks again.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// When it first asked the birth host, and the guardians.
    asked_at: Option<Uptime>,
    widened_at: Option<(Time, Uptime)>,
    /// The answer is overdue.
    is_unanswered: bool,
    /// Even the guardians have been silent for too long.
    is_in_vain: bool,
    /// The root has probed a call here, and is due to do so again before then.
    probed_until: Time,
}

/// How the branch stands.
#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub txn: TxnId,
    pub moved_at: Time,
    pub is_late: bool,
    pub is_bound: bool,
    /// It has stopped, and asks for the transaction to be aborted.
    pub objects: bool,
}

impl Waiter {
    fn is_urgent(self, cx: &TxnContext) -> bool {
        self.objects || cx.marks.is_blocker(self.txn)
    }
}

/// Has a silent host's guardians look whether they should take over.
pub(crate) fn report(cx: &mut TxnContext, host: HostId) {
    if cx.peers.may_report(cx.now, host) {
        for guardian in cx.log.groups().guardians(host).to_vec() {
            cx.send(guardian, Suspect { host });
        }
    }
}

impl Inquiry {
    pub fn is_open(&self) -> bool {
        self.asked_at.is_some()
    }

    pub fn is_unanswered(&self) -> bool {
        self.is_unanswered
    }

    pub fn is_in_vain(&self) -> bool {
        self.is_in_vain
    }

    /// The birth group says that the transaction is still running.
    pub fn note_undecided(&mut self) {
        *self = Self { probed_until: self.probed_until, ..Self::default() };
    }

    /// A probe from the root shows that the transaction runs, and that the root watches the link between the two.
    /// So a long call needs checks in only one direction.
    pub fn note_probe(&mut self, cx: &TxnContext) {
        self.probed_until = cx.now + cx.peers.longest_interval() * 5 / 4;
    }

    /// A blocker does not wait out a silence. It has the host's guardians look, and gives up once they have taken over.
    pub fn gives_up(&self, cx: &mut TxnContext, it: Waiter, host: HostId) -> bool {
        let (health, is_blocker) = (self.watch_peer(cx, it, host), cx.marks.is_blocker(it.txn));
        if is_blocker && health == Health::Quiet && host != it.txn.birth {
            report(cx, host);
        }
        health >= if is_blocker { Health::Deposed } else { Health::Down }
    }

    fn watch_peer(&self, cx: &mut TxnContext, it: Waiter, host: HostId) -> Health {
        if it.is_late || it.is_urgent(cx) {
            cx.peers.watch(cx.now, host, it.moved_at, Urgency::Pressing)
        } else if host == it.txn.birth && cx.now < self.probed_until && !self.is_open() {
            cx.peers.health(host)
        } else if [host, cx.config.host].iter().any(|&it| !cx.log.lags().of(cx.now, it).is_zero()) {
            cx.peers.watch(cx.now, host, it.moved_at, Urgency::Idle)
        } else {
            cx.peers.watch(cx.now, host, it.moved_at, Urgency::Routine)
        }
    }

    /// To ask the guardians is to have them take over, and a host that only stalled then loses all that it
    /// had under way. So that is done early only for the sake of those who wait for the locks.
    pub fn watch_birth_group(
        &mut self,
        cx: &mut TxnContext,
        it: Waiter,
        inquiries: &mut Inquiries,
    ) {
        let birth = cx.log.groups().who_leads(it.txn.birth);
        let silence = self.asked_at.map_or(Health::Fine, |at| cx.peers.judge_silence(birth, at));
        self.is_unanswered = silence != Health::Fine;
        let health = self.watch_peer(cx, it, birth).max(silence);
        if health == Health::Down
            || health >= Health::Quiet && it.is_urgent(cx)
            || self.widened_at.is_some()
        {
            self.ask_guardians(cx, it, inquiries);
        }
    }

    /// The first question leaves at once, and later ones go with checks.
    pub fn ask_guardians(&mut self, cx: &mut TxnContext, it: Waiter, inquiries: &mut Inquiries) {
        let Some((since, widened_at)) = self.widened_at else {
            self.widened_at = Some((cx.now, cx.peers.uptime()));
            self.asked_at.get_or_insert(cx.peers.uptime());
            return inquiries.ask(cx, it.txn, true, it.objects);
        };
        let silence = cx.peers.uptime_since(widened_at);
        for host in cx.log.groups().who_answers_for(it.txn.birth, true) {
            cx.peers.watch(cx.now, host, since, Urgency::Takeover);
        }
        if silence >= GROUP_SILENCE_MAX
            && !std::mem::replace(&mut self.is_in_vain, true)
            && it.is_bound
        {
            tracing::warn!(txn = %it.txn, "in doubt, and its birth group does not answer");
        }
    }

    /// Adds its question to those checks of this turn that go to its birth group.
    pub fn add_to_checks(&mut self, cx: &TxnContext, it: Waiter, inquiries: &mut Inquiries) {
        let (still, widely) = (cx.now.since(it.moved_at), self.widened_at.is_some());
        let is_wanted = |check| {
            self.is_open()
                || it.objects
                || still >= OVERDUE && (it.is_late || it.is_urgent(cx))
                || still >= cx.peers.longest_interval() / 2 && check == Check::Full
        };
        if widely
            || still >= STALLED
                && cx.peers.check_of(cx.log.groups().who_leads(it.txn.birth)).is_some_and(is_wanted)
        {
            self.asked_at.get_or_insert(cx.peers.uptime());
            inquiries.add_to_checks(cx, it.txn, widely, it.objects);
        }
    }

    /// Whether its question goes to the birth host's guardians too.
    pub fn is_widened(&self) -> bool {
        self.widened_at.is_some()
    }
}
