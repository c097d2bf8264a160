//! A host and its three guardians, which are machines of their own here.

use std::{array, iter};

use super::{
    env::{Env, Tick, narrate},
    fence,
    host::{Host, Status},
    ledger::Ledger,
    log::Log,
    message::{HostId, Message, Packet},
    news::News,
    replica::{Election, MEMBERS, Replica},
};

pub struct Group {
    pub id: HostId,
    pub ward: Host,
    pub paused_until: Tick,
    /// A copy of the host that was given up for lost, and runs on.
    pub old_copy: Option<Host>,
    /// Members 1 to 3.
    pub guardians: [Replica; MEMBERS - 1],
    pub guardian_cut_until: [Tick; MEMBERS - 1],
    /// The ledger at the last election, from which guardians answer.
    elected: Ledger,
}

impl Group {
    pub fn new(id: HostId, env: &mut Env) -> Self {
        let mut own = Replica::new(id, 0);
        let mut guardians = array::from_fn(|index| Replica::new(id, index + 1));
        let opening = Election::new(
            iter::once(&mut own).chain(&mut guardians).collect(),
            &News::default(),
            env,
        );
        let opening = opening.complete();
        Self {
            id,
            ward: Host::start(id, own, &opening, env),
            paused_until: 0,
            old_copy: None,
            guardians,
            guardian_cut_until: Default::default(),
            elected: Ledger::of(&opening, env.rules),
        }
    }

    pub fn election(&mut self, news: &News, env: &mut Env) -> Election<'_> {
        Election::new(
            iter::once(&mut self.ward.replica).chain(&mut self.guardians).collect(),
            news,
            env,
        )
    }

    /// Opens a new term. Unless the ward then leads it, this is a takeover by a guardian.
    pub fn elect(&mut self, news: &News, env: &mut Env) -> Log {
        let opening = self.election(news, env).complete();
        self.elected = Ledger::of(&opening, env.rules);
        opening
    }

    /// Starts the host on a new machine, from its guardians alone. The old machine runs on.
    pub fn replace_ward(&mut self, env: &mut Env) {
        let opening =
            Election::new(self.guardians.iter_mut().collect(), &News::default(), env).complete();
        self.elected = Ledger::of(&opening, env.rules);
        let successor = Host::start(self.id, Replica::new(self.id, 0), &opening, env);
        self.old_copy = Some(std::mem::replace(&mut self.ward, successor));
    }

    pub fn receive(&mut self, packet: &Packet, env: &mut Env) {
        if let Message::Append { member, term, log, after, wants_sync } = &packet.message {
            if self.guardian_cut_until[member - 1] <= env.now {
                self.guardians[member - 1].append(*term, log, *after, *wants_sync, env);
            }
            return;
        }
        if self.paused_until > env.now {
            env.deliver_after((self.paused_until - env.now) as usize, packet.clone());
        } else if self.ward.status != Status::Down {
            self.ward.receive(packet, env);
        }
        self.old_copy.iter_mut().for_each(|host| host.receive(packet, env));
        self.answer_as_guardian(packet, env);
    }

    /// Guardians answer for closed terms. While the ward is down, they force a fence's news themselves.
    fn answer_as_guardian(&mut self, packet: &Packet, env: &mut Env) {
        let (asker, answer) = match packet.message {
            Message::Query { txn, from } if txn.term < self.elected.log.position.term => {
                (from, self.elected.outcome(txn).map(|named| Message::Outcome { txn, named }))
            }
            Message::Fence { voter, term } => {
                let is_new = self.elected.log.news.term(voter) < term;
                if is_new && self.ward.status == Status::Down && env.dice.one_in(2) {
                    narrate!(env, "a guardian of host {} takes over, for a fence", self.id);
                    self.elect(packet.news.as_ref().expect("a fence brings news"), env);
                }
                (voter, fence::answer(&self.elected, self.id, voter, term))
            }
            _ => return,
        };
        if let Some(answer) = answer.filter(|answer| !env.is_cut(self.id, asker, answer)) {
            env.post(asker, Some(self.elected.log.news.clone()), answer);
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.guardians.iter_mut().for_each(|guardian| guardian.tick(env));
        self.old_copy.iter_mut().for_each(|host| host.tick(env));
        let traits = env.scenario.hosts[self.id];
        match self.ward.status {
            _ if self.paused_until > env.now => {}
            Status::Down if env.dice.one_in(traits.restart) => {
                let opening = self.elect(&News::default(), env);
                self.ward = Host::start(self.id, self.ward.replica.clone(), &opening, env);
            }
            Status::Down => {}
            Status::Deposed if env.dice.one_in(traits.reelect) => self.lead_again(env),
            Status::Deposed | Status::Leading => self.ward.tick(env),
        }
    }

    pub fn lead_again(&mut self, env: &mut Env) {
        let opening = self.elect(&News::default(), env);
        self.ward.lead_again(&opening, env);
    }
}
