//! The replicas, their faults, and the judge that sees everything.

use std::collections::BTreeMap;

use super::{
    Broken, Fault,
    Rule::*,
    Scenario,
    replica::{Disk, Event, HOSTS, Message, Replica, Role},
};

pub struct World<'a> {
    scenario: &'a Scenario,
    /// One for each host, and then the clone, if there is one.
    pub replicas: Vec<Replica>,
    pub snapshots: Vec<Replica>,
    /// What has made each host's disk bad. It stays so until it has recovered in the present epoch.
    bad: [Option<Fault>; HOSTS],
    /// All the faults that have made a disk bad.
    history: Vec<Fault>,
    starts: u8,
    entries: u32,
    leaders: BTreeMap<(usize, u16), usize>,
    /// The committed entries, for each epoch so far.
    pub committed: Vec<u64>,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let disk = |host| Disk { is_empty: !scenario.is_member(host, 0), ..Disk::default() };
        let replicas = Vec::from_iter((0..HOSTS).map(|host| Replica::new(host, disk(host))));
        Self {
            scenario,
            snapshots: replicas.clone(),
            replicas,
            bad: [None; HOSTS],
            history: Vec::new(),
            starts: 0,
            entries: 0,
            leaders: BTreeMap::new(),
            committed: vec![0],
        }
    }

    pub fn epoch(&self) -> usize {
        self.committed.len() - 1
    }

    /// Returns the reply.
    pub fn deliver(&mut self, to: usize, message: &Message) -> Result<Option<Message>, Broken> {
        let (scenario, replica) = (self.scenario, &mut self.replicas[to]);
        if replica.host == message.from {
            return Ok(None);
        }
        if message.disk.epoch > replica.disk.epoch {
            replica.enter_next_epoch(message.disk.inherited);
        }
        let (host, epoch) = (replica.host, replica.disk.epoch);
        let mut grants = None;
        if !scenario.is_member(host, epoch) {
            if epoch > 0 {
                self.note_recovery(to);
            }
        } else if message.disk.epoch == epoch && scenario.is_member(message.from, epoch) {
            if replica.learn_incarnations(scenario, message) {
                self.begin_recovery(to);
            }
            if message.grants.is_none() {
                let is_granted = self.replicas[to].handle_request(scenario, message);
                grants = is_granted.then_some((message.role, message.disk.log));
            } else if let Some(event) = self.replicas[to].handle_reply(scenario, message) {
                self.judge(to, event)?;
            }
        }
        // A refusal carries news, and asks for nothing.
        let state = self.replicas[to].request();
        let role = if grants.is_some() { state.role } else { Role::Follower };
        Ok(message.grants.is_none().then_some(Message { grants, role, ..state }))
    }

    /// A leader writes an entry. With `hands_over` that ends the epoch, once the newcomer has copied the log.
    pub fn append(&mut self, leader: usize, hands_over: bool) {
        let log = self.replicas[leader].disk.log;
        if hands_over
            && let Some(newcomer) = self.scenario.newcomer()
            && self.committed == [log.entries]
        {
            let copy = &mut self.replicas[newcomer].disk;
            (copy.log, copy.is_empty) = (log, false);
            self.replicas[leader].disk.log.handed_over = Some(log.entries);
        }
        self.replicas[leader].append(1 << self.entries);
        self.entries += 1;
    }

    pub fn has_room(&self) -> bool {
        self.entries < u64::BITS / 2 && self.starts < u8::MAX / 2
    }

    /// Does nothing if the fault would be beyond the bound.
    pub fn strike(&mut self, host: usize, fault: Fault) {
        if !matches!(fault, Fault::Restart | Fault::Reboot) {
            if !self.is_within_bound(host, fault) {
                return;
            }
            self.bad[host] = self.bad[host].max(Some(fault));
            self.history.push(fault);
        }
        let before = self.replicas[host];
        match fault {
            Fault::Restart => {
                if before.role != Role::Recovering || !self.scenario.keeps(MarkOnlyAfterRecovery) {
                    self.replicas[host].take_role(Role::Follower);
                    return;
                }
            }
            Fault::Reboot => {}
            Fault::Wipe => self.replicas[host].disk = Disk { is_empty: true, ..Disk::default() },
            Fault::Restore => self.replicas[host].disk = self.snapshots[host].disk,
            Fault::RollBack => return self.replicas[host] = self.snapshots[host],
            Fault::Clone => self.replicas.push(before),
        }
        self.begin_recovery(host);
    }

    fn is_within_bound(&self, host: usize, fault: Fault) -> bool {
        let mut bad = self.bad;
        bad[host] = bad[host].max(Some(fault));
        let at_least = |least: Fault| bad.iter().filter(|&&it| it >= Some(least)).count();
        let bound = if self.scenario.keeps(TwoBadDisks) { 2 } else { 3 };
        // A machine that is rolled back forgets the incarnations that it has noted. So an acknowledgement that
        // is delayed across two recoveries and a rollback could count again. Runs with a rollback stop short of that.
        let has_rollback = fault == Fault::RollBack || self.history.contains(&Fault::RollBack);
        let is_mostly_empty = at_least(Fault::Restore) <= 1 && at_least(Fault::RollBack) == 0;
        (at_least(Fault::Wipe) <= bound || is_mostly_empty)
            && (at_least(Fault::RollBack) <= 1 || !self.scenario.keeps(OneRollback))
            && (!has_rollback || self.history.len() < 2)
            && (fault != Fault::Clone || self.replicas.len() == HOSTS)
    }

    fn begin_recovery(&mut self, replica: usize) {
        self.starts += 1;
        // Later starts draw lower lots, which is the harder case.
        self.replicas[replica].begin_recovery(u8::MAX - self.starts);
    }

    fn note_recovery(&mut self, replica: usize) {
        let Replica { host, disk, .. } = self.replicas[replica];
        if disk.epoch == self.epoch() {
            self.bad[host].take_if(|it| *it < Fault::RollBack);
        }
    }

    fn judge(&mut self, replica: usize, event: Event) -> Result<(), Broken> {
        let Replica { host, disk: Disk { epoch, term, log, .. }, .. } = self.replicas[replica];
        match event {
            Event::Recovered => self.note_recovery(replica),
            Event::Elected => {
                if *self.leaders.entry((epoch, term)).or_insert(host) != host {
                    return Err(Broken::TwoLeaders);
                }
                self.append(replica, false);
            }
            Event::Committed => {
                let both = self.committed[epoch] | log.entries;
                if both != self.committed[epoch] && both != log.entries {
                    return Err(Broken::CommitLost);
                }
                self.committed[epoch] = both;
                if let Some(inherited) = log.handed_over {
                    self.committed.resize(2, inherited);
                    self.replicas[replica].enter_next_epoch(inherited);
                }
            }
        }
        let is_durable = (0..=self.epoch()).all(|it| self.copies(it) >= self.scenario.quorum(it));
        if is_durable { Ok(()) } else { Err(Broken::TooFewCopies) }
    }

    /// The members that hold all commits of an epoch, know that it has ended, or still count as bad.
    fn copies(&self, epoch: usize) -> usize {
        let counts = |&host: &usize| {
            let disk = &self.replicas[host].disk;
            let committed = self.committed[epoch];
            self.bad[host].is_some() || disk.epoch > epoch || disk.log.contains(committed)
        };
        self.scenario.members(epoch).filter(counts).count()
    }
}
