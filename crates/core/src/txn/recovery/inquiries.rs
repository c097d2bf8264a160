//! Asking what became of a transaction, and answering for the groups that this host is in.
//!
//! Any replica answers what its ledger knows. The birth host also knows what is still running, and
//! so what has aborted without a record. A guardian that does not know keeps the question, passes
//! it on to its ward, and doubts the ward: either the ward answers, or the guardians take over, and
//! then their ledgers know. An objection takes the same way, so one that is cut off from the root alone
//! can still have the transaction aborted.
//!
//! A birth host that was rolled back may have forgotten a commit, or may yet forget an abort. So it forces an
//! abort before it answers from memory. A verdict brings the news of the ledger that it comes from.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, NEVER_ISSUED, Outcome, TxnId,
    local::{AskOutcome, Finished, Known},
    peer::{Inquire, Verdict, Verdicts},
    record::Part,
};
use prost::Message;

use crate::{
    SessionId, Time,
    context::TxnContext,
    replica::Ticket,
    txn::{coordinator::owner, proofs::digest_of},
};

/// An outcome that should have come at once is asked for after this long.
pub(crate) const OVERDUE: Duration = Duration::from_millis(200);
/// After this long, whoever still cares has asked again.
const QUESTION_LIFE: Duration = Duration::from_millis(500);
const QUESTIONS_MAX: usize = 1 << 16;
const TXNS_PER_MESSAGE: usize = 4096;
const VERDICTS_PER_MESSAGE: usize = 256;
/// A message ends with the verdict that reaches this. One verdict is no larger than its decision.
const VERDICTS_BYTES: usize = 1 << 20;

/// What the answers need of a host's running transactions.
pub(crate) trait Branches {
    /// What this host can say of a transaction by itself.
    fn outcome(&self, cx: &TxnContext, txn: TxnId) -> Option<Outcome>;

    fn has_branch(&self, txn: TxnId) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Peer(HostId),
    Session(SessionId, u64),
}

#[derive(Default)]
pub(crate) struct Inquiries {
    /// Those that wait for an answer here, and when they give up.
    waiting: BTreeMap<(TxnId, Asker), Time>,
    /// What this turn has gathered for each host. A question says whether it is an objection too.
    questions: BTreeMap<HostId, BTreeMap<TxnId, bool>>,
    verdicts: BTreeMap<HostId, Vec<Verdict>>,
    /// The aborts whose pledges are being forced.
    pledging: BTreeMap<TxnId, Ticket>,
    /// The requests to commit that wait for those, and since when.
    refusals: BTreeMap<TxnId, ((SessionId, u64), Abort, Time)>,
    /// Guardians have been asked, and may not be the present ones.
    unanswered_until: Time,
}

impl Inquiries {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.refusals.is_empty()
    }

    /// Whether a later roster might help some question.
    pub fn is_unanswered(&self, now: Time) -> bool {
        now < self.unanswered_until
    }

    /// Asks the birth host at once, and if `widely`, its guardians too.
    pub fn ask(&mut self, cx: &TxnContext, txn: TxnId, widely: bool, objects: bool) {
        for host in cx.log.groups().who_answers_for(txn.birth, widely) {
            self.ask_host(cx, host, txn, objects);
        }
    }

    /// Asks those of them that get a [check](crate::peers) in this turn.
    pub fn add_to_checks(&mut self, cx: &TxnContext, txn: TxnId, widely: bool, objects: bool) {
        for host in cx.log.groups().who_answers_for(txn.birth, widely) {
            if cx.peers.check_of(host).is_some() {
                self.ask_host(cx, host, txn, objects);
            }
        }
    }

    fn ask_host(&mut self, cx: &TxnContext, host: HostId, txn: TxnId, objects: bool) {
        if host != txn.birth {
            self.unanswered_until = cx.now + QUESTION_LIFE;
        }
        *self.questions.entry(host).or_default().entry(txn).or_default() |= objects;
    }

    /// A local process asks about any transaction.
    pub fn ask_outcome(
        &mut self,
        cx: &mut TxnContext,
        table: &impl Branches,
        session: SessionId,
        ask: AskOutcome,
    ) {
        let AskOutcome { tag, txn } = ask;
        let asker = Asker::Session(session, tag);
        if txn.birth >= cx.config.placement.hosts() {
            cx.refuse(session, tag, format!("there is no host {}", txn.birth));
        } else if txn.sequence == NEVER_ISSUED {
            self.tell(cx, asker, plain(txn, Outcome::Aborted));
        } else if let Some(verdict) = self.verdict(cx, table, txn) {
            self.tell(cx, asker, verdict);
        } else {
            self.keep(cx, txn, asker);
            if !self.pledging.contains_key(&txn) {
                self.ask(cx, txn, true, false);
            }
        }
    }

    pub fn handle_inquire(
        &mut self,
        cx: &mut TxnContext,
        table: &impl Branches,
        from: HostId,
        inquire: Inquire,
    ) {
        for born_together in inquire.txns.chunk_by(|one, next| one.birth == next.birth) {
            cx.share_roster(from, born_together[0].birth);
        }
        let objected = BTreeSet::from_iter(inquire.objected);
        for txn in inquire.txns {
            if let Some(verdict) = self.verdict(cx, table, txn) {
                self.tell(cx, Asker::Peer(from), verdict);
            } else if txn.birth == cx.config.host {
                self.keep(cx, txn, Asker::Peer(from));
            } else if cx.log.groups().guardians(txn.birth).contains(&cx.config.host) {
                self.keep(cx, txn, Asker::Peer(from));
                if from != txn.birth && !cx.peers.is_backed_up(cx.now, txn.birth) {
                    self.ask(
                        cx,
                        txn,
                        false,
                        objected.contains(&txn) && !planted!("objection-not-relayed"),
                    );
                }
                if !planted!("no-takeover") {
                    cx.doubt(txn.birth);
                }
            }
        }
    }

    /// Answers the waiting questions about a group whose ledger has moved on.
    pub fn answer_for(&mut self, cx: &mut TxnContext, table: &impl Branches, group: HostId) {
        if group != cx.config.host
            && cx.log.groups().leads(group)
            && cx
                .log
                .groups()
                .ledger(group)
                .is_some_and(|it| cx.news.table().term(group) < it.term())
        {
            // The news of the takeover tells all hosts that the ward is gone.
            cx.learn_news_of(group);
        }
        let first = (TxnId { birth: group, term: 0, sequence: 0 }, Asker::Peer(0));
        let asked = self.waiting.range(first..).map(|(&(txn, _), _)| txn);
        for txn in Vec::from_iter(asked.take_while(|txn| txn.birth == group)) {
            if let Some(verdict) = self.verdict(cx, table, txn) {
                self.tell_all(cx, &verdict);
            }
        }
    }

    pub fn handle_forced(&mut self, cx: &mut TxnContext, done: Ticket) {
        for (txn, _) in Vec::from_iter(self.pledging.extract_if(.., |_, force| *force <= done)) {
            // A receipt reaches the ledger only with its decision, and is then told from there.
            if cx.log.outcome(txn) != Outcome::Committed {
                self.tell_all(cx, &plain(txn, Outcome::Aborted));
            }
            if let Some(((session, tag), abort, _)) = self.refusals.remove(&txn) {
                owner::refuse(cx, session, tag, abort);
            }
        }
    }

    /// Answers a request to commit with an abort, once that is pledged.
    pub fn refuse_commit(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        (session, tag): (SessionId, u64),
        abort: Abort,
    ) {
        if cx.log.has_guardians() && cx.log.outcome(txn) != Outcome::Aborted {
            self.pledge(cx, txn);
            self.refusals.insert(txn, ((session, tag), abort, cx.now));
        } else {
            owner::refuse(cx, session, tag, abort);
        }
    }

    fn pledge(&mut self, cx: &mut TxnContext, txn: TxnId) {
        if self.pledging.len() < QUESTIONS_MAX && !self.pledging.contains_key(&txn) {
            cx.log.pledge(digest_of("abort", txn));
            self.pledging.insert(txn, cx.log.force());
        }
    }

    /// What this host may say of a transaction at once.
    fn verdict(
        &mut self,
        cx: &mut TxnContext,
        table: &impl Branches,
        txn: TxnId,
    ) -> Option<Verdict> {
        let outcome = self.outcome(cx, table, txn)?;
        if outcome != Outcome::Undecided {
            cx.learn_news_of(txn.birth);
        }
        let held = cx.log.groups().ledger(txn.birth).filter(|_| outcome == Outcome::Committed);
        let parts = held.into_iter().flat_map(|ledger| ledger.held().of_txn(txn));
        // A guardian answers even while the birth host refuses to serve for that.
        let lacks_commits = (cx.log.groups().ledger(txn.birth))
            .is_some_and(|it| it.watermarks().losses().contains_key(&txn.birth));
        let is_lost = outcome == Outcome::Aborted
            && (lacks_commits || cx.log.groups().has_accepted_loss_since(txn));
        Some(Verdict {
            parts: parts.map(Part::without_redo).collect(),
            may_be_lost: is_lost.then_some(true),
            ..plain(txn, outcome)
        })
    }

    fn outcome(
        &mut self,
        cx: &mut TxnContext,
        table: &impl Branches,
        txn: TxnId,
    ) -> Option<Outcome> {
        let outcome = table.outcome(cx, txn)?;
        let is_from_memory =
            txn.birth == cx.config.host && cx.log.outcome(txn) == Outcome::Undecided;
        if !is_from_memory || planted!("abort-not-pledged") {
            return Some(outcome);
        }
        if outcome != Outcome::Aborted {
            // If this host has forgotten that it gave out the id, a poll finds it out.
            if !table.has_branch(txn) {
                cx.log.confirm();
            }
            return Some(outcome);
        }
        self.pledge(cx, txn);
        None
    }

    pub fn tell_all(&mut self, cx: &mut TxnContext, verdict: &Verdict) {
        let txn = verdict.txn;
        let all = (txn, Asker::Peer(0))..=(txn, Asker::Session(SessionId(u64::MAX), u64::MAX));
        let askers: Vec<_> = self.waiting.extract_if(all, |_, _| true).collect();
        askers.into_iter().for_each(|((_, asker), _)| self.tell(cx, asker, verdict.clone()));
    }

    pub fn expire(&mut self, cx: &mut TxnContext) {
        let expired: Vec<_> = self.waiting.extract_if(.., |_, at| *at <= cx.now).collect();
        expired.into_iter().for_each(|((txn, asker), _)| self.give_up(cx, txn, asker));
        let (now, patience) = (cx.now, owner::patience(cx));
        let overdue = self.refusals.extract_if(.., |_, (.., since)| now.since(*since) >= patience);
        for (_, ((session, tag), ..)) in overdue {
            cx.notify(session, Finished { tag, outcome: Outcome::Undecided.into(), abort: None });
        }
    }

    pub fn flush(&mut self, cx: &mut TxnContext) {
        while let Some((host, questions)) = self.questions.pop_first() {
            for questions in Vec::from_iter(questions).chunks(TXNS_PER_MESSAGE) {
                let txns = questions.iter().map(|&(txn, _)| txn).collect();
                let objected =
                    questions.iter().filter_map(|&(txn, objects)| objects.then_some(txn));
                cx.send(host, Inquire { txns, objected: objected.collect() });
            }
        }
        while let Some((host, verdicts)) = self.verdicts.pop_first() {
            in_messages(verdicts).for_each(|message| cx.send(host, message));
        }
    }

    fn keep(&mut self, cx: &mut TxnContext, txn: TxnId, asker: Asker) {
        if self.waiting.len() < QUESTIONS_MAX {
            self.waiting.insert((txn, asker), cx.now + QUESTION_LIFE);
        } else {
            self.give_up(cx, txn, asker);
        }
    }

    /// Silence tells a peer more than "undecided" would: that it should ask others.
    fn give_up(&mut self, cx: &mut TxnContext, txn: TxnId, asker: Asker) {
        if let Asker::Session(..) = asker {
            self.tell(cx, asker, plain(txn, Outcome::Undecided));
        }
    }

    fn tell(&mut self, cx: &mut TxnContext, asker: Asker, verdict: Verdict) {
        match asker {
            Asker::Peer(host) => self.verdicts.entry(host).or_default().push(verdict),
            Asker::Session(session, tag) => {
                let is_given_up = verdict.outcome() == Outcome::Aborted
                    && cx.log.groups().has_given_up_term_of(verdict.txn);
                let may_be_lost = is_given_up.then_some(true).or(verdict.may_be_lost);
                cx.notify(session, Known { tag, outcome: verdict.outcome, may_be_lost })
            }
        }
    }
}

fn plain(txn: TxnId, outcome: Outcome) -> Verdict {
    Verdict { txn, outcome: outcome.into(), ..Verdict::default() }
}

fn in_messages(verdicts: Vec<Verdict>) -> impl Iterator<Item = Verdicts> {
    let mut rest = verdicts.into_iter();
    std::iter::from_fn(move || {
        let (mut verdicts, mut bytes) = (Vec::new(), 0);
        while verdicts.len() < VERDICTS_PER_MESSAGE
            && bytes < VERDICTS_BYTES
            && let Some(verdict) = rest.next()
        {
            bytes += verdict.encoded_len();
            verdicts.push(verdict);
        }
        (!verdicts.is_empty()).then_some(Verdicts { verdicts, news: None })
    })
}

#[cfg(test)]
mod tests {
    use amalgam_wire::{frame::FRAME_BYTES_MAX, record::RecordName};

    use super::*;

    #[test]
    fn verdicts_that_name_many_servers_all_travel_in_messages_that_fit_a_frame() {
        let forced = vec![RecordName { server: "s".repeat(128), lsn: 0 }; 500];
        let parts = vec![Part { forced, ..Part::default() }];
        let messages =
            Vec::from_iter(in_messages(vec![Verdict { parts, ..Verdict::default() }; 300]));
        assert!(messages.iter().all(|it| it.encoded_len() < FRAME_BYTES_MAX / 2));
        assert_eq!(messages.iter().map(|it| it.verdicts.len()).sum::<usize>(), 300);
    }
}
