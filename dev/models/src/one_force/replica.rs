//! One copy of a host's log, in memory and on disk.

use super::{
    env::Env,
    log::{Log, Record},
    message::{HostId, Incarnation, Member, Message, Term, ToGuardian},
    rules::Rule,
};

pub const MEMBERS_MAX: usize = 6;
/// Only the first four members can be witnesses: the ward and three guardians.
pub const WITNESSES: usize = 4;
/// Any two proofs share two members, so at least one that was not rolled back.
pub const PROOF: usize = 3;

pub type Incarnations = [Incarnation; MEMBERS_MAX];

/// Whether these members may force an entry, or elect a leader.
pub fn is_quorum(members: impl Iterator<Item = Member> + Clone, env: &Env) -> bool {
    let witnesses = members.clone().filter(|&member| member < WITNESSES).count();
    let rule = match members.clone().any(|member| member == 0) {
        true => Rule::QuorumHasThreeWitnesses,
        false => Rule::TakeoverHasThreeWitnesses,
    };
    members.count() > env.members / 2 && (witnesses >= PROOF || !env.has(rule))
}

#[derive(Clone)]
pub struct Replica {
    pub group: HostId,
    pub member: Member,
    pub incarnation: Incarnation,
    pub term: Term,
    pub memory: Log,
    term_on_disk: Term,
    disk: Log,
    wants_sync: bool,
    /// The latest term in which it has acknowledged an entry that a later term has truncated.
    truncated_term: Term,
}

impl Replica {
    pub fn new(group: HostId, member: Member) -> Self {
        let log = Log::new(group);
        Self {
            group,
            member,
            incarnation: 0,
            term: 0,
            memory: log.clone(),
            term_on_disk: 0,
            disk: log,
            wants_sync: false,
            truncated_term: 0,
        }
    }

    pub fn restart(&mut self, env: &mut Env) {
        (self.incarnation, self.truncated_term) = (env.new_incarnation(), 0);
    }

    pub fn lose_memory(&mut self, env: &mut Env) {
        (self.term, self.memory) = (self.term_on_disk, self.disk.clone());
        self.restart(env);
    }

    /// A request is for one incarnation. Any other only says who it is.
    pub fn receive(
        &mut self,
        incarnation: Incarnation,
        term: Term,
        request: &ToGuardian,
        env: &mut Env,
    ) {
        let member = self.member;
        if incarnation != self.incarnation {
            env.post(
                self.group,
                None,
                Message::Restarted { member, incarnation: self.incarnation },
            );
            if env.has(Rule::AppendNamesIncarnation) {
                return;
            }
        }
        match request {
            ToGuardian::Append { log, after, wants_sync } => {
                self.append(term, log, *after, *wants_sync, env)
            }
            ToGuardian::Poll { probe } if term >= self.term && probe.starts_with(&self.memory) => {
                env.post(self.group, None, Message::Polled { member, probe: probe.clone() });
            }
            ToGuardian::Poll { .. } => env.post(self.group, None, Message::Rejected { term }),
            ToGuardian::Inquiry { witnessed_term } => {
                let has_followed =
                    self.memory.position.term == term || !env.has(Rule::EvidenceIsOfNewTerm);
                let has_kept = self.truncated_term < *witnessed_term
                    || !env.has(Rule::TruncationVoidsEvidence);
                if has_followed && has_kept {
                    env.post(
                        self.group,
                        None,
                        Message::Evidence { member, incarnation: self.incarnation, term },
                    );
                }
            }
        }
    }

    /// Takes a log into memory, and tells the hosts that wait for its new entries.
    pub fn append(&mut self, term: Term, log: &Log, after: u32, wants_sync: bool, env: &mut Env) {
        if term < self.term || log.is_fork_of(&self.memory) && env.has(Rule::Checksum) {
            return env.post(self.group, None, Message::Rejected { term });
        }
        self.term = term;
        if !self.memory.starts_with(log) {
            self.replace_memory(log);
        }
        self.wants_sync |= wants_sync;
        if self.member >= WITNESSES && env.has(Rule::OnlyWitnessesProve) {
            return;
        }
        for entry in log
            .after(after)
            .into_iter()
            .filter(|entry| entry.has_listener && entry.position.term == term)
        {
            let listener = match &entry.record {
                Record::Return { caller, .. } => *caller,
                _ => self.group,
            };
            env.post(listener, None, Message::Seen { member: self.member, entry: entry.clone() });
        }
    }

    fn replace_memory(&mut self, log: &Log) {
        let kept = self.memory.common_prefix(log).position.index;
        let truncated = self.memory.after(kept).into_iter().filter(|entry| entry.has_listener);
        self.truncated_term =
            truncated.map(|entry| entry.position.term).fold(self.truncated_term, Term::max);
        self.memory = log.clone();
    }

    /// A disk syncs soon if it was asked to, and otherwise late or never.
    pub fn tick(&mut self, env: &mut Env) {
        let host = &env.scenario.hosts[self.group];
        let odds = if self.wants_sync { host.sync } else { host.idle_sync };
        if (self.wants_sync || self.disk != self.memory) && env.dice.one_in(odds) {
            (self.term_on_disk, self.disk, self.wants_sync) =
                (self.term, self.memory.clone(), false);
            let (member, incarnation, term) = (self.member, self.incarnation, self.term);
            env.post(
                self.group,
                None,
                Message::Synced { member, incarnation, term, log: self.disk.clone() },
            );
        }
    }

    pub fn vote(&mut self, term: Term) {
        (self.term, self.term_on_disk) = (term, term);
    }

    /// Stores the first entry of a term on its disk.
    pub fn open(&mut self, opening: &Log) {
        self.vote(opening.position.term);
        self.replace_memory(opening);
        self.disk = opening.clone();
    }
}
