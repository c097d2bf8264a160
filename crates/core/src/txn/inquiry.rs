//! Asking what became of a transaction, and answering for the groups that this host is in.
//!
//! Any replica answers what its ledger knows. The birth host also knows what is still running, and
//! so what has aborted without a record. A guardian that does not know keeps the question, passes
//! it on to its ward, and doubts the ward: either the ward answers, or the guardians take over, and
//! then their ledgers know.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, TxnId,
    local::{AskOutcome, Known},
    peer::{Inquire, Verdict, Verdicts},
};

use super::{Manager, branch::Phase};
use crate::{SessionId, Time, context::Context, replica::Standing};

/// After this long, whoever still cares has asked again.
const QUESTION_LIFE: Duration = Duration::from_millis(500);
const QUESTIONS_MAX: usize = 1 << 16;
const TXNS_PER_MESSAGE: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Peer(HostId),
    Session(SessionId, u64),
}

#[derive(Default)]
pub(super) struct Questions {
    /// Those that wait for an answer here, and when they give up.
    waiting: BTreeMap<(TxnId, Asker), Time>,
    /// What this turn has gathered for each host.
    inquiries: BTreeMap<HostId, Vec<TxnId>>,
    verdicts: BTreeMap<HostId, Vec<Verdict>>,
    /// Guardians have been asked, and may not be the present ones.
    unanswered_until: Time,
}

impl Questions {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Asks the birth host, and if `widely`, its guardians too.
    pub fn ask(&mut self, cx: &Context, txn: TxnId, widely: bool) {
        let guardians = if widely { cx.replicas.guardians(txn.birth) } else { &[] };
        if widely {
            self.unanswered_until = cx.now + QUESTION_LIFE;
        }
        // Anybody who knows that a group is dissolved can answer for it.
        let birth = if cx.replicas.is_dissolved(txn.birth) { cx.config.host } else { txn.birth };
        for &host in guardians.iter().chain([&birth]) {
            self.inquiries.entry(host).or_default().push(txn);
        }
    }

    fn keep(&mut self, cx: &mut Context, txn: TxnId, asker: Asker) {
        if self.waiting.len() < QUESTIONS_MAX {
            self.waiting.insert((txn, asker), cx.now + QUESTION_LIFE);
        } else {
            self.give_up(cx, txn, asker);
        }
    }

    /// Silence tells a peer more than "undecided" would: that it should ask others.
    fn give_up(&mut self, cx: &mut Context, txn: TxnId, asker: Asker) {
        if let Asker::Session(..) = asker {
            self.tell(cx, txn, asker, Outcome::Undecided);
        }
    }

    fn tell(&mut self, cx: &mut Context, txn: TxnId, asker: Asker, outcome: Outcome) {
        let outcome = outcome.into();
        match asker {
            Asker::Peer(host) => {
                self.verdicts.entry(host).or_default().push(Verdict { txn, outcome })
            }
            Asker::Session(session, tag) => cx.notify(session, Known { tag, outcome }),
        }
    }

    fn tell_all(&mut self, cx: &mut Context, txn: TxnId, outcome: Outcome) {
        let all = (txn, Asker::Peer(0))..=(txn, Asker::Session(SessionId(u64::MAX), u64::MAX));
        let askers: Vec<_> = self.waiting.extract_if(all, |_, _| true).collect();
        askers.into_iter().for_each(|((_, asker), _)| self.tell(cx, txn, asker, outcome));
    }
}

impl Manager {
    /// A local process asks about any transaction.
    pub fn ask_outcome(&mut self, cx: &mut Context, session: SessionId, ask: AskOutcome) {
        let AskOutcome { tag, txn } = ask;
        let asker = Asker::Session(session, tag);
        if txn.birth >= cx.config.placement.hosts() {
            cx.refuse(session, tag, format!("there is no host {}", txn.birth));
        } else if let Some(outcome) = self.outcome(cx, txn) {
            self.questions.tell(cx, txn, asker, outcome);
        } else {
            self.questions.keep(cx, txn, asker);
            self.questions.ask(cx, txn, true);
        }
    }

    /// Whether a later roster might help some question.
    pub fn is_unanswered(&self, now: Time) -> bool {
        now < self.questions.unanswered_until
    }

    pub fn handle_inquire(&mut self, cx: &mut Context, from: HostId, inquire: Inquire) {
        // The asker may know only members that have left, or few that remain.
        for born_together in inquire.txns.chunk_by(|one, next| one.birth == next.birth) {
            let birth = born_together[0].birth;
            if from != cx.config.host && birth != cx.config.host {
                cx.replicas.compare_epochs(from, birth, 0, &mut cx.out);
            }
        }
        for txn in inquire.txns {
            let is_guardian = cx.replicas.guardians(txn.birth).contains(&cx.config.host);
            if let Some(outcome) = self.outcome(cx, txn) {
                self.questions.tell(cx, txn, Asker::Peer(from), outcome);
            } else if txn.birth == cx.config.host {
                self.questions.keep(cx, txn, Asker::Peer(from));
            } else if is_guardian {
                self.questions.keep(cx, txn, Asker::Peer(from));
                if from != txn.birth {
                    self.questions.ask(cx, txn, false);
                }
                cx.replicas.doubt(cx.now, txn.birth, &mut cx.out);
            }
        }
    }

    pub fn handle_verdicts(&mut self, cx: &mut Context, from: HostId, verdicts: Verdicts) {
        for verdict in verdicts.verdicts {
            let (txn, outcome) = (verdict.txn, verdict.outcome());
            let is_member = from == txn.birth || cx.replicas.guardians(txn.birth).contains(&from);
            if is_member || from == cx.config.host {
                self.questions.tell_all(cx, txn, outcome);
                self.obey(cx, txn, outcome);
            }
        }
    }

    fn obey(&mut self, cx: &mut Context, txn: TxnId, outcome: Outcome) {
        let Some(branch) = self.branches.get_mut(&txn) else { return };
        if branch.is_root() || branch.phase == Phase::Lingering {
            return;
        }
        match outcome {
            Outcome::Undecided => branch.inquiry.unanswered = 0,
            Outcome::Committed if branch.promised => {
                cx.out.count("commits_learned_by_asking");
                self.commit_branch(cx, txn, false);
            }
            // A commit is forgotten only when nobody can be in doubt about it, and a branch that
            // was never asked to vote has no part in one.
            _ => {
                cx.out.count("aborted_on_asking");
                self.abort_branch(cx, txn, Abort::new(Reason::Failure, "it had already ended"));
            }
        }
    }

    /// What this host can say by itself.
    fn outcome(&self, cx: &Context, txn: TxnId) -> Option<Outcome> {
        if cx.replicas.is_dissolved(txn.birth) {
            return Some(Outcome::Forgotten);
        }
        let logged = cx.replicas.ledger(txn.birth)?.outcome(txn);
        if logged != Outcome::Undecided {
            return Some(logged);
        }
        if txn.birth != cx.config.host || !self.has_opened() {
            return None;
        }
        let is_issued = txn.term == self.term && txn.sequence <= self.last_txn;
        match self.branches.get(&txn).map(|branch| branch.phase) {
            None if is_issued => Some(Outcome::Aborted),
            Some(Phase::Deciding) => None,
            _ => (cx.replicas.standing() == Standing::Open).then_some(Outcome::Undecided),
        }
    }

    /// Answers the waiting questions about a group whose ledger has moved on.
    pub fn answer_questions(&mut self, cx: &mut Context, group: HostId) {
        let first = (TxnId { birth: group, term: 0, sequence: 0 }, Asker::Peer(0));
        let asked = self.questions.waiting.range(first..).map(|(&(txn, _), _)| txn);
        let known: Vec<_> = asked
            .take_while(|txn| txn.birth == group)
            .filter_map(|txn| Some((txn, self.outcome(cx, txn)?)))
            .collect();
        for (txn, outcome) in known {
            self.questions.tell_all(cx, txn, outcome);
        }
    }

    pub(super) fn expire_questions(&mut self, cx: &mut Context) {
        let expired: Vec<_> =
            self.questions.waiting.extract_if(.., |_, at| *at <= cx.now).collect();
        expired.into_iter().for_each(|((txn, asker), _)| self.questions.give_up(cx, txn, asker));
    }

    pub(super) fn send_inquiries(&mut self, cx: &mut Context) {
        while let Some((host, mut txns)) = self.questions.inquiries.pop_first() {
            txns.sort_unstable();
            txns.dedup();
            txns.chunks(TXNS_PER_MESSAGE)
                .for_each(|txns| cx.send(host, Inquire { txns: txns.into() }));
        }
        while let Some((host, verdicts)) = self.questions.verdicts.pop_first() {
            for verdicts in verdicts.chunks(TXNS_PER_MESSAGE) {
                cx.send(host, Verdicts { verdicts: verdicts.into() });
            }
        }
    }
}
