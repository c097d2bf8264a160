//! How each transaction ended. All who hear of it must agree.

use std::{collections::BTreeSet, time::Duration};

use amalgam_core::Time;
use amalgam_wire::{Abort, HostId, Outcome, Reason, TxnId};

use super::{AccessId, Instant, RemoteOwner, Truth, reverts::id_of};
use crate::{
    actors::{JobId, Service},
    dice::ms,
};

/// No root gives up on votes sooner.
const VOTES_WAIT_MIN: Duration = ms(1000);
/// A plan whose owner has its id waits so long for that one's request to commit, once its calls have replied.
const PLAN_WAIT: Duration = ms(3000);

/// Who shows how a transaction ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hearer {
    Owner,
    /// A server on this host, which had promised, or heard "committed".
    Server(HostId),
    /// Another transaction, which read what it wrote.
    Reader(TxnId),
    /// Somebody on this host who asked for its outcome.
    Asker(HostId),
}

/// An abort whose reason is true only if something was wrong with the transaction's hosts.
pub struct Complaint {
    pub txn: TxnId,
    pub abort: Abort,
    pub begun_at: Time,
}

/// One try of a transaction.
#[derive(Clone, Debug, Default)]
pub struct Attempt {
    pub(super) begun: Instant,
    /// When its root showed that it was aborted.
    pub(super) doomed: Option<Instant>,
    pub(super) acknowledged: Option<Instant>,
    /// The accesses whose results its owner, or a server as it voted, has seen.
    pub(super) accesses: Vec<AccessId>,
    /// The accesses that its owner has seen.
    pub(super) shown: Vec<AccessId>,
    /// Its birth host and those that it has called. These four also hold for its heirs.
    pub(super) hosts: BTreeSet<HostId>,
    pub(super) has_called_roaming: bool,
    pub(super) can_yield: bool,
    has_mishandled_token: bool,
    /// The hosts to which the application has sent a good token by mistake, which they may redeem.
    strays: BTreeSet<HostId>,
    /// When its owner last made calls, or asked to confirm.
    pub(super) asked_at: Instant,
    /// An owner has been given this id. A server may hear of an heir's first.
    pub(super) is_owned: bool,
    /// Its owner's SDK would show the id by now.
    pub(super) is_disclosed: bool,
    pub(super) remote_owner: Option<RemoteOwner>,
    /// Known only with a remote owner.
    pub(super) is_plan: bool,
    /// A remote owner that has only one history takes it for aborted, so it must commit in none of its lives.
    pub(super) is_written_off: bool,
    begun_at: Time,
    pub(super) timeout: Duration,
    /// It was born on an old copy of a host, in a term that may have closed long before.
    pub(super) stillborn: bool,
    /// When its owner asked to commit, cancelled, or was lost.
    pub(super) released_at: Option<Time>,
    pub(super) commit_asked: Option<Instant>,
    /// It is a plan, whose owner has let its planner ask to commit.
    pub(super) may_commit: bool,
    /// The handlers that began before it was released and have not replied, and when the last of the others did.
    pub(super) at_work: BTreeSet<JobId>,
    replied_at: Option<Time>,
    /// The reasons that servers have given for aborting it.
    objections: Vec<Reason>,
    /// A server voted volatile or recoverable.
    changed: bool,
    pub(super) fate: Option<(bool, Hearer)>,
    /// Who was told that it had no effect, and who that it took effect.
    denied: Option<HostId>,
    affirmed: Option<HostId>,
    pub(super) forebear: Option<TxnId>,
    /// The one that its owner was given.
    pub(super) heir: Option<TxnId>,
    pub(super) heir_disowned_at: Option<Time>,
}

impl Attempt {
    pub fn is_committed(&self) -> bool {
        matches!(self.fate, Some((true, _)))
    }
}

impl Truth {
    /// An owner that asked at `begun_at` has been given an id.
    pub fn begin(&mut self, txn: TxnId, begun_at: Time, timeout: Duration, stillborn: bool) {
        let (begun, mut hosts) = (self.tick(), BTreeSet::from([txn.birth]));
        if let Some(earlier) = self.attempts.get(&txn) {
            let is_forgotten = self.has_two_lives(txn) && !earlier.is_owned;
            require!(self, is_forgotten, Atomicity, "the id {txn} was issued twice");
            hosts.extend(&earlier.hosts);
        }
        let attempt = Attempt { begun, hosts, begun_at, timeout, stillborn, ..Attempt::default() };
        self.attempts.insert(txn, Attempt { is_owned: true, ..attempt });
        self.begun.push(txn);
        if let Some(since) = self.healthy_since.filter(|&since| since <= begun_at) {
            let term = *self.healthy_terms.entry((since, txn.birth)).or_insert(txn.term);
            let is_fair = term == txn.term || self.outcast == Some(txn.birth);
            require!(self, is_fair, Reasons, "a healthy host lost term {term} before {txn}");
        }
    }

    /// Every transaction so far, oldest first.
    pub fn begun(&self) -> &[TxnId] {
        &self.begun
    }

    pub fn hosts_of(&self, txn: TxnId) -> &BTreeSet<HostId> {
        &self.attempts[&self.founder(txn)].hosts
    }

    pub fn allow_to_yield(&mut self, txn: TxnId) {
        self.attempt(txn).can_yield = true;
    }

    pub fn misdirect_token(&mut self, txn: TxnId, to: HostId) {
        self.attempt(self.founder(txn)).strays.insert(to);
    }

    pub fn strays_of(&self, txn: TxnId) -> &BTreeSet<HostId> {
        &self.attempts[&self.founder(txn)].strays
    }

    /// The application has lost, delayed, misdirected or given up a request with a token.
    pub fn mishandle_token(&mut self, txn: TxnId) {
        self.attempt(self.founder(txn)).has_mishandled_token = true;
    }

    pub fn take_complaint(&mut self) -> Option<Complaint> {
        self.complaints.pop()
    }

    pub fn commits(&self) -> usize {
        self.attempts.values().filter(|attempt| attempt.is_committed()).count()
    }

    /// Since when the transaction's end has been up to the hosts alone.
    pub fn released_at(&self, txn: TxnId) -> Option<Time> {
        let Attempt { released_at, forebear, .. } = self.attempts[&txn];
        released_at.or_else(|| self.attempts[&forebear?].heir_disowned_at)
    }

    pub fn ask_commit(&mut self, txn: TxnId) {
        self.judge_own_writes(txn);
        let (now, instant) = (self.now, self.tick());
        if self.has_forked_owner(txn) && self.attempts[&txn].commit_asked.is_some() {
            return;
        }
        let attempt = self.attempt(txn);
        (attempt.commit_asked, attempt.released_at) = (Some(instant), Some(now));
    }

    /// The owner of a plan has its id, and asks to commit.
    pub fn allow_commit(&mut self, txn: TxnId) {
        self.attempt(txn).may_commit = true;
    }

    /// A planner has every reply, and asks to commit.
    pub fn commit_plan(&mut self, txn: TxnId) {
        let may_commit = self.attempts[&txn].may_commit;
        require!(self, may_commit, Answers, "the owner of {txn} could not ask for its outcome");
        self.ask_commit(txn);
    }

    /// The owner has cancelled, died or lost its daemon.
    pub fn abandon(&mut self, txn: TxnId) {
        let (now, is_forked) = (self.now, self.has_forked_owner(txn));
        let attempt = self.attempt(txn);
        attempt.released_at.get_or_insert(now);
        if attempt.commit_asked.is_none() && !attempt.may_commit && !is_forked {
            self.note_fate(txn, false, Hearer::Owner);
        }
    }

    /// The owner makes the calls of a stage, or asks to confirm. All its earlier calls have returned.
    pub fn ask(&mut self, txn: TxnId) {
        self.judge_own_writes(txn);
        self.attempt(txn).asked_at = self.tick();
    }

    /// A server's late call has made these accesses, which stand or fall with the transaction.
    pub fn claim(&mut self, txn: TxnId, accesses: Vec<AccessId>) {
        match self.fork_met_by(txn) {
            Some(fork) => fork.late_accesses.extend(accesses),
            None => self.attempt(txn).accesses.extend(accesses),
        }
    }

    /// A server hears that the transaction has committed.
    pub fn keep(&mut self, txn: TxnId, host: HostId, service: Service) {
        let instant = self.tick();
        if let Some(fork) = self.fork_met_by(txn) {
            fork.ends.entry((txn, host, service)).or_default().push((instant, true));
        }
        self.note_fate(txn, true, Hearer::Server(host));
    }

    /// A server that had promised hears that the transaction has aborted.
    pub fn undo(&mut self, txn: TxnId, host: HostId, service: Service) {
        let instant = self.tick();
        match self.fork_met_by(txn) {
            Some(fork) => fork.ends.entry((txn, host, service)).or_default().push((instant, false)),
            None => self.note_fate(txn, false, Hearer::Server(host)),
        }
    }

    /// A handler has done its work, and replies.
    pub fn finish_handler(&mut self, txn: TxnId, job: JobId) {
        if let Some(attempt) = self.attempts.get_mut(&txn)
            && attempt.at_work.remove(&job)
        {
            attempt.replied_at = Some(self.now);
        }
    }

    pub fn object(&mut self, txn: TxnId, reason: Reason) {
        self.attempt(txn).objections.push(reason);
    }

    pub fn promise(&mut self, txn: TxnId) {
        self.attempt(txn).changed = true;
    }

    /// The transaction's root has begun to tell others that it is aborted.
    pub fn doom(&mut self, txn: TxnId) {
        let instant = self.tick();
        let is_news = self.attempts.get(&txn).is_some_and(|attempt| attempt.doomed.is_none());
        if is_news && !self.has_two_lives(txn) {
            self.attempt(txn).doomed = Some(instant);
        }
    }

    pub fn acknowledge(&mut self, txn: TxnId) {
        self.note_fate(txn, true, Hearer::Owner);
        if self.has_forked_owner(txn) && self.attempts[&txn].acknowledged.is_some() {
            return;
        }
        self.attempt(txn).acknowledged = Some(self.tick());
        self.publish(txn);
    }

    /// A call has aborted. An owner that is reverted may hear so although its other history goes on to commit.
    pub fn report_aborted_call(
        &mut self,
        txn: TxnId,
        abort: &Abort,
        needs: impl Fn(HostId) -> bool,
    ) {
        if !self.has_forked_owner(txn) {
            self.report_abort(txn, abort, needs);
        }
    }

    /// The owner hears of an abort. `needs` says whether its script calls a host.
    pub fn report_abort(&mut self, txn: TxnId, abort: &Abort, needs: impl Fn(HostId) -> bool) {
        self.note_fate(txn, false, Hearer::Owner);
        self.judge_victim(&abort.cycle);
        if self.has_two_lives(id_of(txn)) || self.has_forked_owner(txn) {
            // Its cause may lie in the other life.
            return;
        }
        let attempt = &self.attempts[&txn];
        let may_have_missed_a_host = self
            .healthy_since
            .is_none_or(|since| attempt.begun_at < since)
            || self.outcast.is_some_and(|host| host == txn.birth || needs(host))
            || self.outcast.is_some_and(|host| attempt.remote_owner.is_some_and(|it| it.0 == host));
        let honest = match abort.reason() {
            Reason::Deadlock => self.waits.is_victim(txn),
            Reason::Requested => attempt.released_at.is_some() && attempt.commit_asked.is_none(),
            Reason::Vetoed => attempt.objections.contains(&Reason::Vetoed),
            // The simulator's servers have no other cause for it.
            Reason::Conflict => self.has_taken_early(txn),
            // This and a failure are held against the health of its hosts, below.
            Reason::Overload => true,
            Reason::Failure => may_have_missed_a_host,
            Reason::Timeout => {
                self.may_have_passed(attempt.begun_at, attempt.timeout)
                    || attempt.may_commit
                        && attempt.at_work.is_empty()
                        && self.may_have_passed(
                            attempt.replied_at.unwrap_or(attempt.begun_at),
                            PLAN_WAIT,
                        )
                    || attempt
                        .released_at
                        .is_some_and(|asked| self.may_have_passed(asked, VOTES_WAIT_MIN))
            }
        };
        require!(self, honest, Reasons, "{txn} was {abort}, with no such cause: {attempt:?}");
        let founder = &self.attempts[&self.founder(txn)];
        let blames_hosts = match abort.reason() {
            Reason::Overload => !self.crowded && !attempt.objections.contains(&Reason::Overload),
            Reason::Failure => !founder.has_mishandled_token,
            _ => false,
        };
        if blames_hosts {
            self.complaints.push(Complaint {
                txn,
                abort: abort.clone(),
                begun_at: founder.begun_at,
            });
        }
    }

    pub fn answer(&mut self, txn: TxnId, outcome: Outcome, asker: HostId) {
        self.judge_lasting_answer(txn, outcome, asker);
        match outcome {
            Outcome::Undecided => {}
            Outcome::Committed if self.is_only_a_receipt(txn) => {}
            Outcome::Committed => self.note_fate(txn, true, Hearer::Asker(asker)),
            Outcome::Aborted if self.has_two_lives(txn) => {
                self.note_fate(txn, false, Hearer::Asker(asker))
            }
            Outcome::Aborted => self.judge_denial(txn),
            Outcome::Forgotten => {
                let attempt = &self.attempts[&txn];
                // Only a clock that jumps while its daemon runs can make a commit look older than it is.
                let leap = self.clock_broke_at.get(&txn.birth);
                let old = attempt.stillborn
                    || self.has_two_lives(txn)
                    || leap.is_some_and(|&leap| leap >= attempt.begun_at)
                    || self.has_passed(attempt.begun_at, self.retention);
                require!(self, old, Answers, "host {asker} heard too soon that {txn} is forgotten");
            }
        }
    }

    /// An answer never changes, not even a reader's.
    fn judge_lasting_answer(&mut self, txn: TxnId, outcome: Outcome, asker: HostId) {
        let attempt = self.attempt(txn);
        match outcome {
            Outcome::Committed => attempt.affirmed = Some(asker),
            Outcome::Aborted => attempt.denied = Some(asker),
            Outcome::Undecided | Outcome::Forgotten => {}
        }
        if let Some((one, other)) = attempt.affirmed.zip(attempt.denied) {
            require!(self, false, Answers, "{txn} took effect for host {one}, and not for {other}");
        }
    }

    pub fn note_fate(&mut self, txn: TxnId, committed: bool, hearer: Hearer) {
        if let Some(attempt) = self.attempts.get_mut(&txn).filter(|it| it.remote_owner.is_some()) {
            attempt.is_written_off |= hearer == Hearer::Owner && !committed;
        }
        if self.has_two_lives(id_of(txn)) {
            return self.note_fate_of_either_life(txn, committed, hearer);
        }
        let attempt = self.attempt(txn);
        let asked = attempt.commit_asked.is_some();
        let (fate, first) = *attempt.fate.get_or_insert((committed, hearer));
        let word = |committed| if committed { "committed" } else { "aborted" };
        require!(
            self,
            fate == committed,
            Atomicity,
            "{txn} {} for {first:?}, but {} for {hearer:?}",
            word(fate),
            word(committed)
        );
        require!(self, asked || !committed, Atomicity, "{txn} committed unasked for {hearer:?}");
        self.judge_denial(txn);
    }

    fn judge_denial(&self, txn: TxnId) {
        let attempt = &self.attempts[&txn];
        let Some(asker) = attempt.denied else { return };
        let wrong = attempt.is_committed() && attempt.changed;
        require!(self, !wrong, Answers, "{txn} committed, but host {asker} heard that it did not");
    }

    /// Whether some host's clock could have measured `span` since `start`.
    fn may_have_passed(&self, start: Time, span: Duration) -> bool {
        self.clock_leapt_at.is_some_and(|leap| leap >= start) || self.has_passed(start, span)
    }

    /// Clocks drift by a twentieth, and timeouts travel in whole milliseconds.
    fn has_passed(&self, start: Time, span: Duration) -> bool {
        self.now.since(start) + ms(5) >= span * 9 / 10
    }

    pub(super) fn attempt(&mut self, txn: TxnId) -> &mut Attempt {
        self.attempts.get_mut(&txn).expect("only transactions that owners began go round")
    }
}
