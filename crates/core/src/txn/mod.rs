//! The transaction manager: two-phase commit down a tree of hosts, with presumed abort.
//!
//! Each host keeps a [`Branch`] for every transaction that has touched it, and the files follow its
//! life: [`owner`] begins it, a [`call`] and its [`reply`] grow the tree, [`vote`] collects the
//! votes, and [`end`] commits or aborts. The rest can be read later, by subject:
//!
//! - **Speed.** [`early`], [`witness`] and [`pressed`] each take a wait off that walk.
//! - **Faults.** [`watch`] notices a branch that stands still, a [`probe`] finds a lost call, and
//!   [`inquiry`] asks the birth group what happened. [`forget`] trims the record of old commits.
//! - **What an owner sees.** Its [`view`] is one state at every reply, which [`era`]s show without a
//!   message. A call is [`held`] while the host has no lease.
//! - **Load.** [`admission`] holds new work back, and a transaction that others wait for is in a
//!   [`hurry`].
//! - **Other ways to work.** A [`token`] carries a call over another transport, an [`heir`] goes on
//!   after a checkpoint, and a [`handover`] changes the owner.

mod admission;
mod branch;
mod call;
mod early;
mod end;
mod era;
mod forget;
mod handover;
mod heir;
mod held;
mod hurry;
mod inquiry;
mod inspect;
mod owner;
mod pressed;
mod probe;
mod reply;
mod token;
mod view;
mod vote;
mod watch;
mod witness;

use amalgam_wire::{
    Abort, HostId, Reason, Stamp, Style, TxnId,
    local::InDoubt,
    peer::{NoDoubts, Vouch, Vouched},
    record::Ended,
};
use rustc_hash::FxHashMap;

pub use self::owner::Intake;
use self::{
    admission::{clogs::ClogGauge, lobby::Lobby, retries::Retries, window::Window},
    branch::{Asking, Branch, Member, Phase, Records, Role},
    era::Eras,
    forget::Forgetter,
    held::Invocation,
    inquiry::Questions,
    token::Bearers,
    witness::Hearings,
};
use crate::{
    Fatal, Output, SessionId, Time,
    context::{Awaiting, Context},
    replica::Ticket,
    servers::ServerId,
};

#[derive(Default)]
pub(crate) struct Manager {
    pub intake: Intake,
    branches: FxHashMap<TxnId, Branch>,
    /// The transaction of each outstanding call, by the sequence number of its stamp.
    calls: FxHashMap<u64, TxnId>,
    /// Transactions born here that have aborted, until their owners have heard why.
    failed: FxHashMap<TxnId, (SessionId, Abort)>,
    /// How many branches are roots.
    roots: usize,
    /// The newest call from each peer. Calls arrive in order, so an older one is a repeat.
    last_calls: FxHashMap<HostId, Stamp>,
    bearers: Bearers,
    held: Awaiting<Invocation>,

    /// The last term in which this host opened; 0 until it has.
    term: u64,
    last_txn: u64,
    last_stamp: u64,
    last_age: u64,
    eras: Eras,

    forces: Awaiting<Proved>,
    confirmations: Awaiting<Proved>,
    retries: Retries,
    clog_gauge: ClogGauge,
    lobby: Lobby,
    window: Window,
    hearings: Hearings,
    questions: Questions,
    forgetter: Forgetter,
    watch_at: Time,
    /// It had work at the end of the last turn, and so asked to be woken for the watch.
    is_busy: bool,
    watch_settled_at: Time,
    probe_at: Time,
}

/// What a force or a confirmation was for.
enum Proved {
    /// A branch's records are safe, or its host is no old copy.
    Vote {
        txn: TxnId,
        branch: Stamp,
    },
    Decision(TxnId),
    /// The two steps before a host is told that it may [`forget`]: a force, and a confirmation.
    EndsAreForced(HostId, NoDoubts),
    NoDoubts(HostId, NoDoubts),
    /// This host may vouch for eras up to this one.
    Ceiling(u64),
    /// A root's request for a voucher has waited for such a ceiling.
    CanVouch(HostId, Vouch),
    /// A voucher for an owner's request to confirm has waited for the group.
    Vouched(HostId, Vouched),
}

impl Manager {
    pub fn has_opened(&self) -> bool {
        self.term > 0
    }

    pub fn handle_opened(&mut self, cx: &mut Context, term: u64) {
        let is_first = !self.has_opened();
        (self.term, self.last_txn) = (term, 0);
        if is_first {
            self.open_era(cx);
            self.recover(cx);
        }
        tracing::info!(term, "open");
        self.forgetter.schedule(cx);
        self.answer_questions(cx, cx.config.host);
    }

    /// The guardians now answer "aborted" for whatever this host has not proposed.
    pub fn handle_deposed(&mut self, cx: &mut Context) {
        tracing::warn!("no longer leads its group");
        let abort = Abort::new(Reason::Failure, "its birth host lost the lead of its group");
        for txn in self.select(Branch::is_root) {
            self.fail(cx, txn, abort.clone());
        }
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(proved) = self.forces.pop_done(done) {
            self.handle_proved(cx, proved);
        }
        self.answer_questions(cx, cx.config.host);
    }

    pub fn handle_confirmed(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(proved) = self.confirmations.pop_done(done) {
            self.handle_proved(cx, proved);
        }
        self.release_held(cx, done);
    }

    fn handle_proved(&mut self, cx: &mut Context, proved: Proved) {
        match proved {
            Proved::Vote { txn, branch } => self.handle_proof(cx, txn, branch),
            Proved::Decision(txn) => self.handle_decision(cx, txn),
            Proved::EndsAreForced(asker, answer) => {
                self.confirmations.push(cx.replicas.confirm(), Proved::NoDoubts(asker, answer));
            }
            Proved::NoDoubts(asker, answer) => cx.send(asker, answer),
            Proved::Ceiling(ceiling) => self.eras.handle_forced(ceiling),
            Proved::CanVouch(root, vouch) => self.handle_vouch(cx, root, vouch),
            Proved::Vouched(root, vouched) => cx.send(root, vouched),
        }
    }

    /// What the last run had prepared is in doubt. What it had not, it cannot have promised.
    fn recover(&mut self, cx: &mut Context) {
        let ledger = cx.replicas.ledger(cx.config.host).expect("an open host has its ledger");
        for (txn, open) in ledger.open().clone() {
            if !open.prepared {
                cx.replicas.write(Ended { txn, committed: false }.into());
                cx.out.count("unprepared_records_aborted");
                continue;
            }
            if txn.birth >= cx.config.placement.hosts() {
                let why =
                    format!("it is in doubt about {txn}, whose birth host is not in the cluster");
                return cx.out.push(Output::Stop(Fatal::Unusable(why)));
            }
            let mut branch = Branch::new(txn, Stamp::default(), 0, Role::Recovered, cx.now, cx.now);
            branch.phase = Phase::Voted(0);
            branch.promised = true;
            branch.records = Records::Prepared;
            for record in open.records {
                let server = cx.servers.intern(&record.server);
                if branch.member(server).is_none() {
                    let member = Member::new(server, Style::TwoPhase);
                    branch.members.push(Member { state: Asking::Answered, wrote: true, ..member });
                }
            }
            self.branches.insert(txn, branch);
            // If it was forced early and never voted on, it could run on for long and still fail.
            end::send_objection(cx, txn.birth, txn, call::lost_its_part(cx.config.host));
            cx.out.count("recovered_in_doubt");
            tracing::info!(%txn, "found in doubt in the log");
        }
    }

    /// The transactions that a server has a part in.
    pub fn joined_by(&self, server: ServerId) -> Vec<TxnId> {
        self.select(|branch| branch.members.iter().any(|member| member.server == server))
    }

    /// Whether a server is being called for the transaction, or is still a member of it.
    pub fn has_joined(&self, txn: TxnId, server: ServerId) -> bool {
        self.branches.get(&txn).is_some_and(|branch| {
            branch.is_calling(server) || branch.members.iter().any(|it| it.server == server)
        })
    }

    /// The transaction was born here, and its owner is still at work.
    pub fn is_active(&self, txn: TxnId) -> bool {
        let active = |branch: &Branch| branch.is_root() && branch.phase == Phase::Working;
        self.branches.get(&txn).is_some_and(active)
    }

    /// Whether its owner has asked to commit, as far as this host has heard.
    pub fn is_ending(&self, txn: TxnId) -> bool {
        self.branches.get(&txn).is_some_and(|branch| branch.late || branch.phase != Phase::Working)
    }

    pub fn age(&self, txn: TxnId) -> Option<u64> {
        Some(self.branches.get(&txn)?.age)
    }

    /// The other hosts to which the transaction has calls outstanding from here.
    pub fn callees(&self, txn: TxnId) -> Vec<HostId> {
        let mut hosts: Vec<_> =
            self.branches.get(&txn).into_iter().flat_map(Branch::callees).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    /// The host that first called this one for the transaction.
    pub fn superior(&self, txn: TxnId) -> Option<HostId> {
        self.branches.get(&txn)?.superior()
    }

    /// How many transactions this host holds any state for.
    pub fn len(&self) -> usize {
        self.branches.len() + self.failed.len()
    }

    pub fn leftovers(&self) -> impl Iterator<Item = String> {
        let proofs = self.forces.len() + self.confirmations.len();
        let others = [
            (self.roots > 0, "a count of roots"),
            (!self.lobby.is_empty(), "a request to begin"),
            (!self.calls.is_empty() || !self.held.is_empty(), "a call"),
            (!self.bearers.is_empty(), "a token's bearer"),
            (!self.questions.is_empty(), "a question"),
            (proofs > 0, "a force or a confirmation"),
        ];
        (others.into_iter().filter(|(is_left, _)| *is_left).map(|(_, what)| what.into()))
            .chain(self.failed.keys().map(|txn| format!("the abort of {txn}")))
            .chain(self.branches.keys().map(|txn| format!("a branch of {txn}")))
    }

    /// The transactions that this host may not decide, and what each waits for.
    pub fn in_doubt(&self, cx: &Context) -> impl Iterator<Item = InDoubt> {
        self.branches.values().filter_map(move |branch| {
            let Branch { txn, since, .. } = *branch;
            let why = match branch.phase {
                Phase::Deciding => "its decision is not yet on a majority of the replicas".into(),
                Phase::Voted(_) if branch.inquiry.unanswered > 0 => {
                    format!("neither host {} nor a majority of its replicas answers", txn.birth)
                }
                Phase::Voted(_) => format!("it has voted, and host {} is deciding", txn.birth),
                _ => return None,
            };
            Some(InDoubt { txn, waited_ms: cx.now.since(since).as_millis() as u64, why })
        })
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.watch_at <= cx.now {
            let asked_for = if self.is_busy { self.watch_at } else { cx.now };
            cx.strain.note(cx.now.since(asked_for));
            cx.peers.note_strain(&cx.strain);
            self.watch(cx);
        }
        self.start_waiting(cx);
        self.hedge_hearings(cx);
        self.send_inquiries(cx);
        self.tend_milestones(cx);
        self.is_busy = self.has_work();
    }

    pub fn wake_at(&self) -> Option<Time> {
        let busy = self.has_work();
        let times =
            [busy.then_some(self.watch_at), self.hearings.wake_at(), self.forgetter.wake_at()];
        times.into_iter().flatten().chain(self.retries.wake_at()).min()
    }

    fn has_work(&self) -> bool {
        let waits =
            !(self.questions.is_empty() && self.lobby.is_empty() && self.bearers.is_empty());
        waits || !self.branches.is_empty() || !self.held.is_empty()
    }

    fn select(&self, wanted: impl Fn(&Branch) -> bool) -> Vec<TxnId> {
        self.branches.values().filter(|branch| wanted(branch)).map(|branch| branch.txn).collect()
    }

    fn next_stamp(&mut self) -> Stamp {
        self.last_stamp += 1;
        Stamp { term: self.term, sequence: self.last_stamp }
    }
}
