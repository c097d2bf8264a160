//! A host and its guardians, which are machines of their own here.

use std::{array, iter, mem};

use super::{
    election::Election,
    env::{Env, Tick, narrate},
    gap,
    host::{Host, Status},
    ledger::Ledger,
    log::Log,
    message::{HostId, Message, Packet},
    replica::{Incarnations, MEMBERS_MAX, Replica},
};

pub struct Group {
    pub id: HostId,
    pub ward: Host,
    pub paused_until: Tick,
    /// A copy of the host that was given up for lost, and runs on.
    pub old_copy: Option<Host>,
    /// Members 1 and up.
    pub guardians: Vec<Replica>,
    pub guardian_cut_until: [Tick; MEMBERS_MAX - 1],
    /// The ledger at the last election, from which guardians answer.
    elected: Ledger,
    is_led_by_guardian: bool,
}

impl Group {
    pub fn new(id: HostId, env: &mut Env) -> Self {
        let mut own = Replica::new(id, 0);
        let mut guardians = Vec::from_iter((1..env.members).map(|it| Replica::new(id, it)));
        let opening =
            Election::new(iter::once(&mut own).chain(&mut guardians).collect(), env).complete();
        Self {
            id,
            ward: Host::start(own, &opening, Incarnations::default(), env),
            paused_until: 0,
            old_copy: None,
            guardians,
            guardian_cut_until: Default::default(),
            elected: Ledger::of(&opening, env.rules),
            is_led_by_guardian: false,
        }
    }

    fn incarnations(&self) -> Incarnations {
        let mut replicas = iter::once(&self.ward.replica).chain(&self.guardians);
        array::from_fn(|_| replicas.next().map_or(0, |replica| replica.incarnation))
    }

    pub fn election(&mut self, env: &mut Env) -> Election<'_> {
        Election::new(iter::once(&mut self.ward.replica).chain(&mut self.guardians).collect(), env)
    }

    fn elect(&mut self, env: &mut Env) -> Log {
        let opening = self.election(env).complete();
        (self.elected, self.is_led_by_guardian) = (Ledger::of(&opening, env.rules), false);
        opening
    }

    pub fn take_over(&mut self, env: &mut Env) {
        narrate!(env, "a guardian of host {} takes over", self.id);
        self.elect(env);
        self.is_led_by_guardian = true;
    }

    pub fn lead_again(&mut self, env: &mut Env) {
        let opening = self.elect(env);
        self.ward.lead_again(&opening, self.incarnations(), env);
    }

    /// Starts the host on a new machine, from its guardians alone. The old machine runs on.
    pub fn replace_ward(&mut self, env: &mut Env) {
        let opening = Election::new(self.guardians.iter_mut().collect(), env).complete();
        (self.elected, self.is_led_by_guardian) = (Ledger::of(&opening, env.rules), false);
        let successor = Host::start(Replica::new(self.id, 0), &opening, self.incarnations(), env);
        self.old_copy = Some(mem::replace(&mut self.ward, successor));
    }

    pub fn receive(&mut self, packet: &Packet, env: &mut Env) {
        if let Message::ToGuardian { member, incarnation, term, request } = &packet.message {
            let old_term =
                self.old_copy.as_ref().map(|host| host.writer.term).filter(|it| it < term);
            let is_beside_old_copy = env.scenario.old_copies_are_cut_off
                && old_term == Some(self.guardians[member - 1].term);
            if self.guardian_cut_until[member - 1] <= env.now && !is_beside_old_copy {
                self.guardians[member - 1].receive(*incarnation, *term, request, env);
            }
            return;
        }
        if self.paused_until > env.now {
            env.deliver_after((self.paused_until - env.now) as usize, packet.clone());
        } else if self.ward.status != Status::Down {
            self.ward.receive(packet, env);
        }
        if let Some(host) = &mut self.old_copy {
            let has_news = packet.news.is_some_and(|news| news.term(self.id) > host.writer.term);
            if !has_news || !env.scenario.old_copies_are_cut_off {
                host.receive(packet, env);
            }
        }
        self.answer_as_guardian(&packet.message, env);
    }

    /// A guardian that still leads after a fence has come need not log it: every root that could commit
    /// one of the fenced ballots is of a closed term. `elected` is always the latest term, which stands
    /// for the poll that shows that.
    fn answer_as_guardian(&mut self, message: &Message, env: &mut Env) {
        match *message {
            Message::Query { txn, from } => {
                self.elected.answer_query(txn, from, env);
            }
            Message::Fence { voter, term } => {
                if self.ward.status == Status::Down
                    && !self.is_led_by_guardian
                    && env.dice.one_in(2)
                {
                    self.take_over(env);
                }
                let news = self.elected.log.news;
                if self.is_led_by_guardian || news.term(voter) >= term {
                    env.post(
                        voter,
                        Some(news),
                        gap::fence_answer(&self.elected, self.id, voter, term),
                    );
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.guardians.iter_mut().for_each(|guardian| guardian.tick(env));
        let traits = env.scenario.hosts[self.id];
        match self.ward.status {
            _ if self.paused_until > env.now => {}
            Status::Down if env.dice.one_in(traits.restart) => {
                let opening = self.elect(env);
                self.ward =
                    Host::start(self.ward.replica.clone(), &opening, self.incarnations(), env);
            }
            Status::Down => {}
            Status::Deposed if env.dice.one_in(traits.reelect) => self.lead_again(env),
            Status::Deposed | Status::Leading => self.ward.tick(env),
        }
        if let Some(host) = self.old_copy.as_mut().filter(|_| env.dice.one_in(2)) {
            host.tick(env);
        }
    }
}
