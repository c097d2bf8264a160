//! Raft with the restart gate, one step at a time.
//!
//! Each leader writes one entry, so a log is a set of terms, and the better of two logs is the
//! greater number. Requests stay in flight for ever. Replies are counted at the last
//! possible moment, all at once, which is when the counter knows least about who has restarted.

use std::collections::BTreeSet;

use super::{Gate, Rule};

pub const HOSTS: usize = 4;
/// Where a replaced copy of some host goes on running.
pub const OLD_COPY: usize = HOSTS;

/// A bit for each term that has an entry.
type Log = u16;
/// The newest known incarnation of each host.
type Incarnations = [u8; HOSTS];

/// An incarnation is a count of starts, followed by a number below this that no other run has.
const RUNS: u8 = 4 * RESUMES;
/// Those numbers are so far apart, since a start with a marker only adds one.
const RESUMES: u8 = 4;

fn above(incarnation: u8, random: u8) -> u8 {
    (incarnation / RUNS + 1) * RUNS + random
}

fn merged(first: Incarnations, second: Incarnations) -> Incarnations {
    std::array::from_fn(|host| first[host].max(second[host]))
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Disk {
    pub term: u8,
    vote_spent: bool,
    pub log: Log,
    known: Incarnations,
    pub empty: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    #[default]
    Stopped,
    AtGate,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Replica {
    pub host: u8,
    pub role: Role,
    pub disk: Disk,
    /// It has lost something, whether it can tell or not, and is not yet through the gate.
    pub forgot: bool,
    answers: [Option<Answer>; HOSTS],
    /// How many faults had struck when it started.
    started: u8,
    /// The term in which it outbid a rival, while it is at the gate for that.
    outbid_in: Option<u8>,
    /// A later copy of its host has led.
    succeeded: bool,
    /// It vouches while it is at the gate, since it found its marker.
    marked: bool,
    /// It may have a living forerunner, and is not yet through the gate.
    pub replaces: bool,
}

/// What a peer said to a replica at the gate.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Answer {
    disk: Disk,
    /// Kept only by a replica that would wait for everybody.
    proof: Option<Proof>,
    /// Kept only by an empty one.
    vouches: bool,
}

/// The real answer shows when it was made by the incarnations that it carries.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Proof {
    Current { started: u8 },
    MayBeOld { started: u8, made: u8 },
}

/// A candidate's request for a vote, or a leader's to store its log.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request {
    role: Role,
    from: u8,
    term: u8,
    log: Log,
    known: Incarnations,
}

/// Who asks, as what, and in which term.
type Round = (u8, Role, u8);

impl Proof {
    fn started(self) -> u8 {
        let (Self::Current { started } | Self::MayBeOld { started, .. }) = self;
        started
    }
}

impl Request {
    fn round(&self) -> Round {
        (self.from, self.role, self.term)
    }
}

/// A vote or an acknowledgement. It may reach a later run of the host that asked.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Promise {
    to: Round,
    from: u8,
    known: Incarnations,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Restart,
    RollBack,
    Wipe,
    /// A backup is started while the host still runs.
    Replace,
    /// The same with a whole image, so that the start looks like a reboot.
    Clone,
    /// Only the daemon restarts, so its marker is still there. An old copy may do that too.
    Resume,
    /// The marker goes back together with the disk, and then the daemon starts.
    Revert,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign,
    Receive(Request),
    Count(Promise, Promise),
    Suffer(Fault),
    Ask(usize),
    Stop,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Group {
    pub replicas: [Replica; HOSTS + 1],
    pub requests: BTreeSet<Request>,
    pub promises: BTreeSet<Promise>,
    pub campaigns: u8,
    pub faults: u8,
    /// What only the model knows: the terms that had a leader, and the longest committed log.
    led: Log,
    pub committed: Log,
    pub two_leaders: bool,
    pub diverged: bool,
    pub has_outbid: bool,
    pub old_copy_returned: bool,
}

impl Group {
    /// Host 0 campaigns in term 1, and the votes of hosts 1 and 2 are on their way.
    pub fn new() -> Self {
        let mut group = Self::default();
        for (host, replica) in (0..).zip(&mut group.replicas[..HOSTS]) {
            let disk = Disk { term: (host < 3).into(), vote_spent: host < 3, ..Disk::default() };
            *replica = Replica { host, role: Role::Follower, disk, ..Replica::default() };
        }
        group.replicas[0].role = Role::Candidate;
        let vote = |from| Promise { to: (0, Role::Candidate, 1), from, known: [0; HOSTS] };
        group.promises.extend([vote(1), vote(2)]);
        group
    }

    /// `None` if the replica would not take this step.
    pub fn step(&mut self, rules: &Gate, me: usize, step: Step) -> Option<()> {
        match (self.replicas[me].role, step) {
            (Role::Stopped, _) => return None,
            (_, Step::Ask(peer)) => self.ask(rules, me, peer)?,
            (Role::AtGate, Step::Campaign) => return None,
            (_, Step::Campaign) => self.campaign(me),
            (_, Step::Receive(request)) => self.receive(rules, me, request)?,
            (_, Step::Count(first, second)) => self.count(rules, me, [first, second])?,
            (_, Step::Suffer(fault)) => self.suffer(rules, me, fault),
            (_, Step::Stop) => self.replicas[me] = Replica::default(),
        }
        if rules.has_learner {
            self.learn(rules);
        }
        let replicas = &self.replicas;
        self.promises.retain(|promise| {
            rules.has_learner && promise.to.1 == Role::Leader
                || replicas.iter().any(|it| it.may_yet_count(promise.to))
        });
        self.requests.retain(|request| {
            request.role == Role::Leader
                || replicas.iter().any(|it| it.may_yet_count(request.round()))
        });
        Some(())
    }

    fn campaign(&mut self, me: usize) {
        let disk = &mut self.replicas[me].disk;
        (disk.term, disk.vote_spent) = (disk.term + 1, true);
        self.campaigns += 1;
        self.take_role(me, Role::Candidate);
    }

    fn lead(&mut self, rules: &Gate, me: usize) {
        let disk = &mut self.replicas[me].disk;
        disk.log |= 1 << disk.term;
        self.two_leaders |= self.led & 1 << disk.term != 0;
        self.led |= 1 << disk.term;
        self.replicas[OLD_COPY].succeeded |= me != OLD_COPY
            && self.replicas[me].host == self.replicas[OLD_COPY].host
            && rules.old_copy_outbids
            && !self.replicas[OLD_COPY].forgot;
        self.take_role(me, Role::Leader);
    }

    fn take_role(&mut self, me: usize, role: Role) {
        self.replicas[me].role = role;
        self.requests.insert(self.replicas[me].request());
    }

    fn receive(&mut self, rules: &Gate, me: usize, request: Request) -> Option<()> {
        let Replica { host, role, disk, .. } = &mut self.replicas[me];
        let sender = request.from as usize;
        let outdated = request.known[sender] < disk.known[sender];
        if request.from == *host || request.term < disk.term || outdated && rules.keeps(Rule::Void)
        {
            return None;
        }
        if *role == Role::AtGate {
            let waits_for_leader = !rules.keeps(Rule::CopyDirectly) && request.role == Role::Leader;
            return waits_for_leader.then(|| disk.log = disk.log.max(request.log));
        }
        let own = disk.known[*host as usize];
        disk.known = merged(disk.known, request.known);
        (disk.known[*host as usize] == own).then_some(())?;
        if request.term > disk.term {
            (disk.term, disk.vote_spent, *role) = (request.term, false, Role::Follower);
        }
        if request.role == Role::Leader {
            (disk.log, *role) = (request.log, Role::Follower);
        } else if disk.vote_spent || request.log < disk.log {
            return None;
        }
        disk.vote_spent |= request.role == Role::Candidate;
        let promise = Promise { to: request.round(), from: *host, known: disk.known };
        let author = |it: &Promise| (it.to, it.from, it.known[it.from as usize]);
        if self.promises.iter().all(|earlier| author(earlier) != author(&promise)) {
            self.promises.insert(promise);
        }
        Some(())
    }

    /// With the counter's own, two promises make a majority.
    fn count(&mut self, rules: &Gate, me: usize, promises: [Promise; 2]) -> Option<()> {
        let Replica { host, role, disk, .. } = &mut self.replicas[me];
        let mine = promises.iter().all(|promise| promise.to == (*host, *role, disk.term));
        let known = promises.iter().map(|promise| promise.known).fold(disk.known, merged);
        let is_current = |host: u8, said: Incarnations| said[host as usize] == known[host as usize];
        let current = promises.iter().all(|it| is_current(it.from, it.known));
        if !mine || promises[0].from == promises[1].from || !current && rules.keeps(Rule::Void) {
            return None;
        }
        is_current(*host, disk.known).then_some(())?;
        disk.known = known;
        if *role == Role::Candidate {
            self.lead(rules, me);
        } else {
            *role = Role::Follower;
            self.commit(self.replicas[me].disk.log);
        }
        Some(())
    }

    /// The learner commits at the first moment at which it could. A leader's request stands for its own
    /// word, and the majority need not include that.
    fn learn(&mut self, rules: &Gate) {
        let agree = |one, other| one == other || !rules.keeps(Rule::SameIncarnations);
        let is_learnt = |request: &&Request| {
            let promises = self.promises.iter().filter(|it| it.to == request.round());
            let words =
                promises.map(|it| (it.from, it.known)).chain([(request.from, request.known)]);
            words.clone().any(|(_, known)| {
                let agreeing = words.clone().filter(|&(_, other)| agree(known, other));
                agreeing.map(|(from, _)| from).collect::<BTreeSet<_>>().len() > HOSTS / 2
            })
        };
        let entries = self.requests.iter().filter(|it| it.role == Role::Leader);
        let learnt: Vec<_> = entries.filter(is_learnt).map(|request| request.log).collect();
        learnt.into_iter().for_each(|log| self.commit(log));
    }

    fn commit(&mut self, log: Log) {
        let (short, long) = (log.min(self.committed), log.max(self.committed));
        self.diverged |= short & long != short;
        self.committed = long;
    }

    fn suffer(&mut self, rules: &Gate, me: usize, fault: Fault) {
        let old = self.replicas[me];
        if matches!(fault, Fault::Replace | Fault::Clone) {
            self.replicas[OLD_COPY] = old;
        }
        let keeps_disk = matches!(fault, Fault::Restart | Fault::Resume);
        let mut disk = match fault {
            _ if keeps_disk => old.disk,
            _ => Disk { empty: fault == Fault::Wipe, ..Disk::default() },
        };
        // Later runs draw lower numbers, which is the harder case.
        let random = if rules.keeps(Rule::UniqueIncarnation) { 3 - self.faults } else { 0 };
        let has_marker = old.vouches() || !rules.keeps(Rule::MarkOnlyIfCurrent);
        let marked = fault == Fault::Resume && has_marker || fault == Fault::Revert;
        let host = old.host as usize;
        let newest = self.replicas[host].disk.known[host];
        disk.known[host] = match marked {
            true if rules.keeps(Rule::ResumeKeepsCount) => disk.known[host] + 1,
            // By the clock.
            true => above(newest, random * RESUMES),
            false => above(disk.known[host], random * RESUMES),
        };
        let skips = !rules.keeps(Rule::Gate) || marked && !rules.keeps(Rule::ResumePassesGate);
        let role = if skips { Role::Follower } else { Role::AtGate };
        disk.vote_spent |= marked && skips;
        let forgot = role == Role::AtGate && (old.forgot || !keeps_disk);
        let replaces = rules.has_defaults
            && (fault == Fault::Replace && rules.keeps(Rule::ReplacementHearsAll)
                || old.replaces && rules.keeps(Rule::ReplacementUntilPassed)
                || !marked && !rules.keeps(Rule::RebootIsNoReplacement));
        self.faults += 1;
        let (started, marked) = (self.faults, marked && !skips);
        self.replicas[me] = Replica {
            host: old.host,
            role,
            disk,
            forgot,
            started,
            marked,
            replaces,
            ..Replica::default()
        };
        if me == OLD_COPY && disk.known[host] > newest {
            self.replicas[me].forgot = !skips;
            self.replicas.swap(host, OLD_COPY);
        }
    }

    /// The peer notes the incarnation and answers, or says that the number is too low.
    fn ask(&mut self, rules: &Gate, me: usize, peer: usize) -> Option<()> {
        let [asker, peer] = self.replicas.get_disjoint_mut([me, peer]).ok()?;
        let silent = peer.role == Role::AtGate && !rules.keeps(Rule::AnswerAtGate);
        if peer.role == Role::Stopped || peer.host == asker.host || silent {
            return None;
        }
        let at_gate = asker.role == Role::AtGate;
        let mine = &mut asker.disk.known[asker.host as usize];
        let noted = &mut peer.disk.known[asker.host as usize];
        if *noted > *mine && rules.keeps(Rule::HigherIncarnation) {
            // Past the gate too: an earlier run may have got a higher one noted by a single peer.
            let may_start_over = match me {
                OLD_COPY => rules.old_copy_outbids && !self.has_outbid,
                _ => rules.keeps(Rule::StartOverWhenOutranked),
            };
            (at_gate && asker.outbid_in.is_none() || !at_gate && may_start_over).then_some(())?;
            // An old copy that is outranked stops. If it came back, that would be a `Clone`.
            (me != OLD_COPY || !rules.has_defaults).then_some(())?;
            asker.marked = false;
            if me == OLD_COPY && !at_gate {
                (asker.outbid_in, self.has_outbid) = (Some(asker.disk.term), true);
            }
            // Its rival may have made promises in its seat.
            asker.forgot |= (rules.old_copy_outbids || rules.has_defaults) && me != OLD_COPY;
            *mine = above(*noted, *mine % RUNS);
            (asker.answers, asker.role) = (Default::default(), Role::AtGate);
            return Some(());
        }
        at_gate.then_some(())?;
        *noted = (*noted).max(*mine);
        let is_patient = asker.disk.empty && rules.keeps(Rule::EmptyWaitsForAll)
            || rules.everybody_is_heard && rules.keeps(Rule::AllWaitForAll);
        let doubts =
            asker.replaces && rules.keeps(Rule::ReplacementAsksAgain) || asker.hears_all(rules);
        let proof = is_patient.then_some(match peer.vouches() && !doubts {
            false => Proof::MayBeOld { started: peer.started, made: self.faults },
            true => Proof::Current { started: peer.started },
        });
        let vouches = rules.has_defaults && asker.disk.empty && peer.vouches();
        let mut disk = peer.disk;
        disk.empty &= rules.keeps(Rule::IgnoreEmpty);
        if is_patient || !disk.empty {
            asker.answers[peer.host as usize] = Some(Answer { disk, proof, vouches });
        }
        let before = *asker;
        if asker.try_to_pass(rules, self.committed).is_some() && me == OLD_COPY {
            self.old_copy_returned |= before.outbid_in.is_some() && before.succeeded;
            // Of two copies, the one that has passed with the higher incarnation is the host.
            let host = before.host as usize;
            if before.disk.known[host] > self.replicas[host].disk.known[host] {
                self.replicas.swap(host, OLD_COPY);
            }
        }
        Some(())
    }
}

impl Replica {
    fn try_to_pass(&mut self, rules: &Gate, committed: Log) -> Option<()> {
        let Self { host, disk, started, .. } = *self;
        let heard = || (0..HOSTS).filter_map(|peer| Some((peer, self.answers[peer]?)));
        let mut known = heard().map(|(_, it)| it.disk.known).fold(disk.known, merged);
        known[host as usize] = disk.known[host as usize];
        let starts = heard().filter_map(|(_, it)| it.proof).map(Proof::started);
        let last_start = starts.max().unwrap_or(0);
        let is_valid = |&(peer, it): &(usize, Answer)| {
            let is_early =
                matches!(it.proof, Some(Proof::MayBeOld { made, .. }) if made < last_start);
            (it.disk.known[peer] == known[peer] || !rules.keeps(Rule::VoidAnswers))
                && !(is_early && rules.keeps(Rule::AskAgainAfterAnyStart))
        };
        let valid: Vec<_> = heard().filter(is_valid).map(|(_, it)| it).collect();
        let logs = || valid.iter().filter(|it| !it.disk.empty);
        let vouchers = logs().filter(|it| !matches!(it.proof, Some(Proof::MayBeOld { .. })));
        let needed = if rules.keeps(Rule::HearTwo) { 2 } else { 1 };
        let rests_on_one_disk = rules.has_defaults
            && rules.keeps(Rule::LastTwoMustBeCurrent)
            && disk.empty
            && logs().count() == needed
            && logs().any(|it| !it.vouches);
        let is_enough = vouchers.count() >= needed && !self.replaces && !self.hears_all(rules)
            || valid.len() == HOSTS - 1 && logs().count() >= needed && !rests_on_one_disk;
        let best = logs().map(|it| it.disk.log).max()?;
        let term = valid.iter().map(|it| it.disk.term).fold(disk.term, u8::max);
        let is_succeeded = self.outbid_in.is_some_and(|it| it < term);
        if !is_enough
            || best > disk.log && !rules.keeps(Rule::CopyDirectly)
            || is_succeeded && rules.keeps(Rule::StopIfTermChanged)
        {
            return None;
        }
        let disk = Disk {
            term,
            vote_spent: rules.keeps(Rule::SpendVote) || disk.vote_spent,
            log: disk.log.max(if rules.keeps(Rule::CopyUncommitted) {
                best
            } else {
                best & committed
            }),
            known: if rules.keeps(Rule::LearnIncarnations) { known } else { disk.known },
            empty: false,
        };
        *self = Self { host, role: Role::Follower, disk, started, ..Self::default() };
        Some(())
    }

    fn hears_all(&self, rules: &Gate) -> bool {
        rules.doubts_vouchers && !self.marked && rules.keeps(Rule::RebootHearsAll)
    }

    pub fn vouches(&self) -> bool {
        self.role != Role::AtGate || self.marked
    }

    pub fn starts(&self) -> u8 {
        self.disk.known[self.host as usize] / RUNS
    }

    pub fn request(&self) -> Request {
        let Disk { term, log, known, .. } = self.disk;
        Request { role: self.role, from: self.host, term, log, known }
    }

    fn may_yet_count(&self, (host, role, term): Round) -> bool {
        let may_campaign_again = role == Role::Candidate && self.disk.term < term;
        self.role != Role::Stopped
            && self.host == host
            && (may_campaign_again || (self.role, self.disk.term) == (role, term))
    }
}
