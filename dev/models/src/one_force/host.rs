//! One running copy of a host. It joins the roots, the participant, the log's writer and the gap.

use std::rc::Rc;

use super::{
    caller::{Caller, send_renewal},
    env::{Env, narrate},
    gap::{self, Gap},
    history::Event,
    ledger::Ledger,
    log::{Log, Position, Record},
    message::{BallotId, Call, Digest, HostId, Message, Packet, Reply, Term, TxnId},
    news::News,
    participant::Participant,
    proofs::Proofs,
    replica::{Incarnations, Replica},
    root::Root,
    rules::Rule,
    workload::Owner,
    writer::Writer,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Status {
    Leading,
    /// It has heard that its term is over. It runs on until it leads again or stops.
    Deposed,
    Down,
}

#[derive(Clone)]
pub struct Host {
    pub status: Status,
    pub replica: Replica,
    pub writer: Writer,
    proofs: Proofs,
    caller: Caller,
    roots: Vec<Root>,
    last_serial: u16,
    participant: Participant,
    gap: Option<Gap>,
    /// Its servers have been open since it started, so they can take no redo from elsewhere.
    has_served: bool,
}

impl Host {
    pub fn start(
        mut replica: Replica,
        opening: &Log,
        mut incarnations: Incarnations,
        env: &mut Env,
    ) -> Self {
        narrate!(env, "host {} starts at {opening:?}", replica.group);
        replica.restart(env);
        replica.open(opening);
        incarnations[0] = replica.incarnation;
        let mut writer = Writer::new(replica.group, opening, incarnations, env);
        let gap = Gap::of(&writer, replica.incarnation, env);
        if !env.has(Rule::NewsIsLogged) {
            writer.news = News::default();
            writer.news.add_term(writer.host, writer.term);
        }
        Self {
            status: Status::Leading,
            replica,
            proofs: Proofs::default(),
            caller: Caller::default(),
            roots: Vec::new(),
            last_serial: 0,
            participant: Participant::recover(&writer, env),
            has_served: gap.is_none(),
            gap,
            writer,
        }
    }

    /// The servers and their locks stay. The news of the new term dooms all that depends on the old one.
    pub fn lead_again(&mut self, opening: &Log, incarnations: Incarnations, env: &mut Env) {
        narrate!(env, "host {} leads again at {opening:?}", self.writer.host);
        let Some(writer) = self.writer.reopen(opening, incarnations, env) else {
            return self.stop_as_rolled_back(env);
        };
        env.history.count(Event::LeadingAgain);
        self.replica.open(opening);
        (self.status, self.writer) = (Status::Leading, writer);
        self.gap = Gap::of(&self.writer, self.replica.incarnation, env);
        if self.has_served && !env.has(Rule::LiveWardHasGapsToo) {
            self.gap = None;
        }
    }

    fn stop_as_rolled_back(&mut self, env: &mut Env) {
        narrate!(env, "host {} finds that it was rolled back, and stops", self.writer.host);
        self.status = Status::Down;
    }

    pub fn is_idle(&self) -> bool {
        self.status == Status::Leading
            && self.gap.is_none()
            && self.roots.is_empty()
            && self.participant.is_idle()
    }

    pub fn receive(&mut self, packet: &Packet, env: &mut Env) {
        let writer = &mut self.writer;
        packet.news.iter().for_each(|news| writer.news.merge(news));
        match &packet.message {
            Message::Synced { member, incarnation, term, log } => {
                if *term == writer.term && writer.witnesses.unmasked(*member) == Some(*incarnation)
                {
                    writer.handle_synced(*member, log, env);
                }
            }
            Message::Restarted { member, incarnation } => {
                if writer.handle_restart(*member, *incarnation, env).is_err() {
                    self.status = Status::Deposed;
                }
            }
            Message::Rejected { term } if *term == writer.term => self.status = Status::Deposed,
            Message::Polled { member, probe } => {
                writer.witnesses.handle_poll_answer(*member, probe)
            }
            Message::Seen { member, entry } => {
                self.proofs.add(entry, *member);
                if self.proofs.has(entry, env) {
                    self.handle_proved(entry, env);
                }
            }
            Message::Forced { entry } => self.handle_proved(entry, env),

            Message::Call { call, run } if *run == self.replica.incarnation => {
                self.handle_call(call, call.callee_term, env)
            }
            Message::Renewed { call, term, run } if *run == self.replica.incarnation => {
                self.handle_call(call, Some(*term), env)
            }
            Message::Stale { call, term } => self.handle_stale(call, *term, env),
            Message::Cancel(call) => self.participant.handle_cancel(call, writer, env),
            Message::Refused(call) => self.handle_return(*call, None, env),
            Message::Query { txn, from } => self.handle_query(*txn, *from, env),
            Message::Outcome { txn, named, was_asked } => {
                self.participant.handle_outcome(*txn, named, *was_asked, writer, env)
            }
            Message::Settled { voter, through, in_doubt } => {
                self.release(*voter, *through, in_doubt, env)
            }

            Message::Evidence { member, incarnation, term } if *term == writer.term => {
                self.gap.iter_mut().for_each(|gap| gap.handle_evidence(*member, *incarnation, env));
            }
            Message::Fence { voter, term } => self.handle_fence(*voter, *term, env),
            Message::Fenced { birth, term, committed } => {
                if *term == writer.term || !env.has(Rule::FenceAnswerNamesTerm) {
                    self.gap.iter_mut().for_each(|gap| gap.handle_fenced(*birth, committed));
                }
            }
            // For a guardian, another run or another term.
            Message::ToGuardian { .. }
            | Message::Rejected { .. }
            | Message::Call { .. }
            | Message::Renewed { .. }
            | Message::Evidence { .. } => {}
        }
    }

    fn handle_call(&mut self, call: &Rc<Call>, named: Option<Term>, env: &mut Env) {
        let term = self.writer.term;
        if named.is_some_and(|it| it < term) && env.has(Rule::StaleCallWaitsForRenewal) {
            return self.writer.send(call.caller, Message::Stale { call: call.clone(), term }, env);
        }
        let is_open = self.gap.is_none() || !env.has(Rule::NoCallsInGap);
        self.participant.handle_call(call, is_open, &mut self.writer, env);
    }

    fn handle_stale(&mut self, call: &Rc<Call>, term: Term, env: &mut Env) {
        env.history.count(Event::StaleCall);
        self.participant.handle_stale(call.id, term, &self.writer, env);
        self.roots
            .iter_mut()
            .for_each(|root| root.handle_stale(call.id, term, &mut self.writer, env));
        if !env.has(Rule::OnlyAwaitedCallIsRenewed) {
            send_renewal(call, term, &self.writer, env);
        }
    }

    fn handle_proved(&mut self, entry: &Log, env: &mut Env) {
        if let Record::Return { call, reply, .. } = &entry.record {
            self.writer.news.merge(&entry.news);
            self.handle_return(*call, reply.as_ref(), env);
        }
    }

    fn handle_return(&mut self, call: Digest, reply: Option<&Reply>, env: &mut Env) {
        self.participant.handle_return(call, reply, &self.writer, env);
        for root in &mut self.roots {
            root.handle_return(call, reply, &mut self.caller, &mut self.writer, env);
        }
    }

    /// Only the forced ledger answers.
    fn handle_query(&mut self, txn: TxnId, from: HostId, env: &mut Env) {
        if self.writer.forced.answer_query(txn, from, env)
            || self.roots.iter().any(|root| root.txn == txn)
        {
            return;
        }
        if txn.term != self.writer.term || txn.serial <= self.last_serial {
            self.writer.force();
        } else if env.has(Rule::UnissuedIdEndsTerm) {
            // An erased history of this host issued the id. A new term aborts it.
            self.status = Status::Deposed;
        }
    }

    fn handle_fence(&mut self, voter: HostId, term: Term, env: &mut Env) {
        let writer = &mut self.writer;
        if writer.log.news.term(voter) < term {
            writer.write(Record::News, env);
        }
        let unforced = (!env.has(Rule::FenceIsForced)).then(|| Ledger::of(&writer.log, env.rules));
        let ledger = unforced.as_ref().unwrap_or(&writer.forced);
        if ledger.log.news.term(voter) >= term {
            writer.send(voter, gap::fence_answer(ledger, writer.host, voter, term), env);
        } else {
            writer.force();
        }
    }

    /// Tells a birth host which ballots it need no longer keep.
    fn report_settled(&self, birth: HostId, env: &mut Env) {
        let unforced =
            (!env.has(Rule::SettledMeansForced)).then(|| Ledger::of(&self.writer.log, env.rules));
        let ledger = unforced.as_ref().unwrap_or(&self.writer.forced);
        let has_gap = if env.has(Rule::GapLastsUntilForced) {
            ledger.gap().is_some()
        } else {
            self.gap.is_some()
        };
        if !has_gap || !env.has(Rule::NothingSettlesInGap) {
            let in_doubt = ledger.in_doubt.iter().map(|ballot| ballot.id).collect();
            self.writer.send(
                birth,
                Message::Settled {
                    voter: self.writer.host,
                    through: ledger.log.position,
                    in_doubt,
                },
                env,
            );
        }
    }

    fn release(&mut self, voter: HostId, through: Position, in_doubt: &[BallotId], env: &mut Env) {
        let held = self.writer.forced.custody_of(voter).map(|ballot| ballot.id);
        let settled: Vec<_> =
            held.filter(|id| id.position <= through && !in_doubt.contains(id)).collect();
        if !settled.is_empty() {
            self.writer.write(Record::Released(settled), env);
        }
    }

    /// Keeps the host's own row of the news short, by declaring all ids dead that no longer run.
    fn compact_news(&mut self) {
        for txn in (1..=self.last_serial).map(|serial| self.txn_id(serial)).collect::<Vec<_>>() {
            if self.roots.iter().all(|root| root.txn != txn) {
                self.writer.news.add_dead(txn);
            }
        }
    }

    fn txn_id(&self, serial: u16) -> TxnId {
        TxnId { birth: self.writer.host as u8, term: self.writer.term, serial }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let id = self.writer.host;
        env.runs[id] = self.replica.incarnation;
        if let Some(gap) = self.gap.take_if(|gap| gap.can_close(env)) {
            if gap.close(self.has_served, &mut self.participant, &mut self.writer, env).is_err() {
                return self.stop_as_rolled_back(env);
            }
            self.has_served = true;
        }
        match &self.gap {
            Some(gap) => gap.ask(&self.writer, env),
            None => self.writer.tend_witnesses(&self.proofs, env),
        }
        self.participant.step(&mut self.caller, &mut self.writer, env);
        self.roots.retain_mut(|root| {
            env.dice.one_in(4) || root.step(&mut self.caller, &self.proofs, &mut self.writer, env)
        });
        if Owner::arrives(id, self.roots.len(), env) {
            self.last_serial += 1;
            self.roots.push(Root::new(self.txn_id(self.last_serial)));
        }
        if env.dice.one_in(env.scenario.hosts[id].report) {
            self.report_settled(env.dice.below(env.scenario.hosts.len()), env);
        }
        if env.dice.one_in(env.scenario.compaction) {
            self.compact_news();
        }
        self.caller.flush(&self.writer, env);
        self.writer.flush(&mut self.replica, env);
        self.replica.tick(env);
    }
}
