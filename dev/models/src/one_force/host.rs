//! One running copy of a host. It joins the roots, the participant, the log's writer and the fence.

use std::rc::Rc;

use super::{
    caller::Caller,
    env::{Env, narrate},
    fence::{self, Fence},
    history::Event,
    ledger::Ledger,
    log::{Log, Position, Record},
    message::{BallotId, Digest, HostId, Message, Packet, Reply, Term, TxnId},
    news::News,
    participant::Participant,
    proofs::Proofs,
    replica::Replica,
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
    fence: Option<Fence>,
    /// Its servers have been open since it started, so they can take no redo from elsewhere.
    has_served: bool,
}

impl Host {
    /// A start asks no other group, unless the log has a gap.
    pub fn start(id: HostId, mut replica: Replica, opening: &Log, env: &mut Env) -> Self {
        narrate!(env, "host {id} starts at {opening:?}");
        replica.open(opening);
        let mut writer = Writer::new(id, opening, env);
        if !env.has(Rule::NewsIsLogged) {
            let mut news = News::default();
            news.set_term(id, writer.term);
            writer.news = Rc::new(news);
        }
        let fence = writer.forced.has_gap.then(|| Fence::new(id, env));
        Self {
            status: Status::Leading,
            replica,
            proofs: Proofs::default(),
            caller: Caller::default(),
            roots: Vec::new(),
            last_serial: 0,
            participant: Participant::recover(&writer, env),
            has_served: fence.is_none(),
            fence,
            writer,
        }
    }

    /// The servers and their locks stay. The news of the new term ends all calls and undecided roots.
    pub fn lead_again(&mut self, opening: &Log, env: &mut Env) {
        narrate!(env, "host {} leads again at {opening:?}", self.writer.host);
        let Some(writer) = self.writer.reopen(opening, env) else {
            return self.stop_as_rolled_back(env);
        };
        env.history.count(Event::LeadingAgain);
        self.replica.open(opening);
        (self.status, self.writer) = (Status::Leading, writer);
        let must_fence = env.has(Rule::LiveWardFences) || !self.has_served;
        self.fence =
            (self.writer.forced.has_gap && must_fence).then(|| Fence::new(self.writer.host, env));
        if self.writer.forced.has_gap && !must_fence {
            self.writer.write(Record::Mended { term: self.writer.term }, env);
        }
    }

    fn stop_as_rolled_back(&mut self, env: &mut Env) {
        narrate!(env, "host {} finds that it was rolled back, and stops", self.writer.host);
        self.status = Status::Down;
    }

    pub fn is_fencing(&self) -> bool {
        self.fence.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.status == Status::Leading
            && !self.is_fencing()
            && self.roots.is_empty()
            && self.participant.is_idle()
    }

    pub fn receive(&mut self, packet: &Packet, env: &mut Env) {
        let writer = &mut self.writer;
        packet.news.iter().for_each(|news| writer.hear(news, env));
        match &packet.message {
            Message::Synced { member, term, log } if *term == writer.term => {
                writer.handle_synced(*member, log, env)
            }
            Message::Rejected { term } if *term == writer.term => self.status = Status::Deposed,
            Message::Append { .. } | Message::Synced { .. } | Message::Rejected { .. } => {}
            Message::Stored { member, entry } => {
                self.proofs.add(entry, *member);
                let is_heavy = matches!(&entry.record, Record::Return { reply: Some(reply), .. } if reply.ballot.is_heavy);
                if self.proofs.has(entry, env) && !(is_heavy && env.has(Rule::HeavyBallotIsForced))
                {
                    self.handle_proved(entry, env);
                }
            }
            Message::Forced { entry } => self.handle_proved(entry, env),
            Message::Call(call) => {
                let is_open = self.fence.is_none() || !env.has(Rule::NoCallsInGap);
                self.participant.handle_call(call, is_open, writer, env);
            }
            Message::Cancel(call) => self.participant.handle_cancel(call, writer, env),
            Message::Refused(call) => self.handle_return(*call, None, env),
            Message::Query { txn, from } => self.handle_query(*txn, *from, env),
            Message::Outcome { txn, named } => {
                self.participant.handle_outcome(*txn, named, writer, env)
            }
            Message::Settled { voter, through, in_doubt } => {
                self.release(*voter, *through, in_doubt, env)
            }
            Message::Fence { voter, term } => self.handle_fence(*voter, *term, env),
            Message::Fenced { birth, term, committed } => {
                if *term == writer.term || !env.has(Rule::FenceAnswerNamesTerm) {
                    self.fence.iter_mut().for_each(|fence| fence.handle_answer(*birth, committed));
                }
            }
        }
    }

    fn handle_proved(&mut self, entry: &Log, env: &mut Env) {
        if let Record::Return { call, reply, .. } = &entry.record {
            self.writer.hear(&entry.news, env);
            self.handle_return(*call, reply.as_ref(), env);
        }
    }

    fn handle_return(&mut self, call: Digest, reply: Option<&Reply>, env: &mut Env) {
        self.participant.handle_return(call, reply, &self.writer, env);
        self.roots
            .iter_mut()
            .for_each(|root| root.handle_return(call, reply, &mut self.writer, env));
    }

    /// Only the forced ledger answers, and only once the root has finished with its cancels.
    fn handle_query(&mut self, txn: TxnId, from: HostId, env: &mut Env) {
        if self.roots.iter().any(|root| root.txn == txn) {
            return;
        }
        if let Some(named) = self.writer.forced.outcome(txn) {
            self.writer.send(from, Message::Outcome { txn, named }, env);
        } else if txn.term == self.writer.term && txn.serial > self.last_serial {
            // An erased history of this host issued the id. A new term aborts it.
            if env.has(Rule::UnissuedIdEndsTerm) {
                self.status = Status::Deposed;
            }
        } else {
            self.writer.force();
        }
    }

    fn handle_fence(&mut self, voter: HostId, term: Term, env: &mut Env) {
        let writer = &mut self.writer;
        if writer.log.news.term(voter) < term {
            writer.write(Record::News, env);
        }
        let answer = match !env.has(Rule::FenceIsForced) {
            true => fence::answer(&Ledger::of(&writer.log, env.rules), writer.host, voter, term),
            false => fence::answer(&writer.forced, writer.host, voter, term),
        };
        match answer {
            Some(answer) => writer.send(voter, answer, env),
            None => writer.force(),
        }
    }

    /// Tells a birth host which ballots it need no longer keep.
    fn report_settled(&self, birth: HostId, env: &mut Env) {
        let unforced =
            (!env.has(Rule::SettledMeansForced)).then(|| Ledger::of(&self.writer.log, env.rules));
        let ledger = unforced.as_ref().unwrap_or(&self.writer.forced);
        if !ledger.has_gap || !env.has(Rule::NothingSettlesInGap) {
            let in_doubt = ledger.in_doubt.iter().map(|ballot| ballot.id).collect();
            let settled = Message::Settled {
                voter: self.writer.host,
                through: ledger.log.position,
                in_doubt,
            };
            self.writer.send(birth, settled, env);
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

    pub fn tick(&mut self, env: &mut Env) {
        let id = self.writer.host;
        env.greetings[id] = self.writer.news.term(id);
        if let Some(fence) = self.fence.take_if(|fence| fence.is_complete()) {
            if fence.mend(self.has_served, &mut self.participant, &mut self.writer, env).is_err() {
                return self.stop_as_rolled_back(env);
            }
            self.has_served = true;
        }
        self.fence.iter().for_each(|fence| fence.ask(&self.writer, env));
        self.participant.step(&mut self.caller, &mut self.writer, env);
        self.roots.retain_mut(|root| {
            env.dice.one_in(4) || root.step(&mut self.caller, &self.proofs, &mut self.writer, env)
        });
        if Owner::arrives(id, self.roots.len(), env) {
            self.last_serial += 1;
            let txn = TxnId { birth: id as u8, term: self.writer.term, serial: self.last_serial };
            self.roots.push(Root::new(txn));
        }
        if env.dice.one_in(env.scenario.hosts[id].report) {
            self.report_settled(env.dice.below(env.scenario.hosts.len()), env);
        }
        self.writer.flush(&mut self.replica, env);
        self.replica.tick(env);
    }
}
