//! One replica: Raft, incarnations, and recovery by counting answers.

use super::{
    Rule::{self, *},
    Scenario,
};

/// Six members, and one host that may join.
pub const HOSTS: usize = 7;

/// The newest known incarnation of each host.
type Incarnations = [u16; HOSTS];

/// Every entry of a run has a bit of its own, so a prefix is a subset.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Log {
    pub entries: u64,
    /// The term of the last entry, and the leader that wrote it.
    pub term: u16,
    pub author: usize,
    /// If it has a handover, the entries before that.
    pub handed_over: Option<u64>,
}

impl Log {
    pub fn contains(&self, entries: u64) -> bool {
        self.entries & entries == entries
    }

    /// Only a leader that was rolled back or cloned writes two branches in one term.
    pub fn forks_from(&self, other: &Self) -> bool {
        self.term == other.term && !self.contains(other.entries) && !other.contains(self.entries)
    }

    pub fn rank(&self) -> (u16, u32) {
        (self.term, self.entries.count_ones())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Disk {
    pub epoch: usize,
    /// The entries that its roster says were committed before this epoch.
    pub inherited: u64,
    pub term: u16,
    pub has_voted: bool,
    pub log: Log,
    pub known: Incarnations,
    pub is_empty: bool,
    /// It was rebuilt from a log with a handover, so it may have lost the next epoch too.
    pub may_lack_next_epoch: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Role {
    Recovering,
    #[default]
    Follower,
    Candidate,
    Leader,
}

/// A request shows its sender's state, and the role says what is asked for.
#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub from: usize,
    pub role: Role,
    pub disk: Disk,
    /// In a reply, the role and the log of the request that it grants.
    pub grants: Option<(Role, Log)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Replica {
    pub host: usize,
    pub role: Role,
    pub disk: Disk,
    /// The answers, votes or acknowledgements that it has in this role.
    replies: [Option<Message>; HOSTS],
}

/// What a quorum of replies has brought about.
pub enum Event {
    Recovered,
    Elected,
    Committed,
}

impl Replica {
    pub fn new(host: usize, disk: Disk) -> Self {
        Self { host, disk, ..Self::default() }
    }

    pub fn take_role(&mut self, role: Role) {
        (self.role, self.replies) = (role, Default::default());
    }

    /// The count of starts is in the high byte. `lot` stands for the random bits below it.
    pub fn begin_recovery(&mut self, lot: u8) {
        let own = &mut self.disk.known[self.host];
        *own = (*own | 0xff) + 1 + u16::from(lot);
        self.take_role(Role::Recovering);
    }

    pub fn campaign(&mut self) {
        (self.disk.term, self.disk.has_voted) = (self.disk.term + 1, true);
        self.take_role(Role::Candidate);
    }

    pub fn append(&mut self, entry: u64) {
        let Disk { log, term, .. } = &mut self.disk;
        *log = Log { entries: log.entries | entry, term: *term, author: self.host, ..*log };
        self.take_role(Role::Leader);
    }

    pub fn request(&self) -> Message {
        Message { from: self.host, role: self.role, disk: self.disk, grants: None }
    }

    pub fn enter_next_epoch(&mut self, inherited: u64) {
        let old = self.disk;
        let log = Log { entries: old.log.entries & inherited, ..Log::default() };
        let is_empty = old.is_empty || old.may_lack_next_epoch;
        self.disk =
            Disk { epoch: 1, inherited, log, is_empty, known: old.known, ..Disk::default() };
        self.take_role(Role::Recovering);
    }

    /// Notes the incarnations that a message names. True if one of them outranks this replica.
    pub fn learn_incarnations(&mut self, scenario: &Scenario, message: &Message) -> bool {
        let own = self.disk.known[self.host];
        for (host, known) in self.disk.known.iter_mut().enumerate() {
            if scenario.keeps(PassOnIncarnations) || [message.from, self.host].contains(&host) {
                *known = message.disk.known[host].max(*known);
            }
        }
        self.disk.known[self.host] > own
    }

    /// Whether it grants the request.
    pub fn handle_request(&mut self, scenario: &Scenario, request: &Message) -> bool {
        let theirs = request.disk;
        if self.is_outdated(scenario, request) {
            return false;
        } else if request.role == Role::Recovering {
            return self.role != Role::Recovering || scenario.keeps(AnswerWhileRecovering);
        } else if self.role == Role::Recovering || theirs.term < self.disk.term {
            return false;
        } else if theirs.term > self.disk.term {
            (self.disk.term, self.disk.has_voted) = (theirs.term, false);
            self.take_role(Role::Follower);
        }
        let own = &mut self.disk;
        let minds_fork = |rule: Rule| theirs.log.forks_from(&own.log) && scenario.keeps(rule);
        match request.role {
            Role::Leader if !minds_fork(NoAppendAcrossFork) => {
                if !own.log.contains(theirs.log.entries) {
                    own.log = theirs.log;
                }
                true
            }
            Role::Candidate if !minds_fork(NoVoteAcrossFork) => {
                theirs.log.rank() >= own.log.rank() && !std::mem::replace(&mut own.has_voted, true)
            }
            _ => false,
        }
    }

    pub fn handle_reply(&mut self, scenario: &Scenario, reply: &Message) -> Option<Event> {
        let (role, log) = reply.grants.filter(|(role, _)| *role == self.role)?;
        if role != Role::Recovering && (reply.disk.term, log) != (self.disk.term, self.disk.log) {
            return None;
        }
        self.replies[reply.from] = Some(*reply);
        if role == Role::Recovering {
            return self.try_to_recover(scenario);
        }
        let replies = self.replies.iter().flatten().filter(|it| !self.is_outdated(scenario, it));
        let event = if role == Role::Leader { Event::Committed } else { Event::Elected };
        (1 + replies.count() >= scenario.quorum(self.disk.epoch)).then_some(event)
    }

    fn is_outdated(&self, scenario: &Scenario, message: &Message) -> bool {
        message.disk.known[message.from] < self.disk.known[message.from]
            && scenario.keeps(VoidOldIncarnations)
    }

    /// The counting rule.
    fn try_to_recover(&mut self, scenario: &Scenario) -> Option<Event> {
        let own = self.request();
        // Answers that name the same incarnations were all made after the last of those had started. At that
        // moment at most two disks were bad. Answers from different times could come from three bad disks.
        let is_fresh = |it: &&Message| {
            let agrees = |host: usize| it.disk.known[host] == own.disk.known[host];
            match scenario.keeps(SameIncarnations) {
                true => (0..HOSTS).all(agrees),
                false => agrees(it.from) && agrees(own.from),
            }
        };
        let answers = || self.replies.iter().flatten().filter(is_fresh).chain([&own]);
        let members = scenario.members(own.disk.epoch).count();
        let may_lag = members - scenario.quorum(own.disk.epoch);

        let heard = answers().count();
        let logs = answers().filter(|it| !it.disk.is_empty).count();
        let voters = answers().filter(|it| it.role != Role::Recovering).count();
        let has_heard_enough = heard > may_lag + 1 + usize::from(scenario.keeps(HearFive));
        let has_enough_logs = logs > may_lag + usize::from(scenario.keeps(FourWithLogs))
            || heard == members && voters > may_lag && scenario.keeps(ThreeVotersRebuildTheRest);
        if !has_heard_enough || !has_enough_logs {
            return None;
        }

        let minds_forks = scenario.keeps(NoRecoveryAcrossFork);
        let may_have_commit = |log: &Log| {
            let opposes = |it: &&Message| it.from != log.author && it.disk.log.forks_from(log);
            !minds_forks || answers().filter(opposes).count() <= may_lag
        };
        let candidates = || answers().map(|it| it.disk.log).filter(may_have_commit);
        let log = candidates().max_by_key(Log::rank)?;
        let is_ambiguous = minds_forks && candidates().any(|it| it.forks_from(&log));
        if is_ambiguous || !log.contains(own.disk.inherited) {
            return None;
        }
        let term = answers().map(|it| it.disk.term).max()?;
        let disk = &mut self.disk;
        disk.term = if scenario.keeps(TakeHighestTerm) { term } else { disk.term.max(log.term) };
        disk.has_voted |= scenario.keeps(SpendVote);
        disk.may_lack_next_epoch |= disk.is_empty && log.handed_over.is_some();
        (disk.log, disk.is_empty) = (log, false);
        self.take_role(Role::Follower);
        Some(Event::Recovered)
    }
}
