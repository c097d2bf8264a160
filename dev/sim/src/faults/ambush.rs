//! Faults around votes that stand. Slow transactions have voted on one host, and writers queue
//! for their cells. Then that host loses a server, its daemon or its replicas' memory, several times in a row, while
//! some kinds of message go missing. In a storm few votes stand for long enough to meet two faults.

use amalgam_wire::{HostId, peer::Message, replica::Body};

use super::Kind;
use crate::{
    actors::{Interlude, Job, Script, Service},
    dice::ms,
    world::{Censor, Cut, Manner, World},
};

/// No workload uses these.
const KEYS: [u8; 3] = [120, 121, 122];
const IDLE_KEY: u8 = 119;
const BLOWS: [Kind; 8] = [
    Kind::KillDaemon,
    Kind::KillDaemon,
    Kind::StopDaemon,
    Kind::StopDaemon,
    Kind::PowerLoss,
    Kind::Wipe,
    Kind::Rollback,
    Kind::Replace,
];

/// The parts in one ambush. The hosts need not all differ.
#[derive(Clone, Copy)]
struct Cast {
    voter: HostId,
    birth: HostId,
    /// Where the other transactions are born.
    other: HostId,
}

impl World {
    /// Returns the host whose votes stood.
    pub fn stage_ambush(&mut self) -> HostId {
        let hosts = Vec::from_iter(self.hosts());
        let [voter, birth, other] = [(); 3].map(|()| self.dice.pick(&hosts));
        let birth = self.distant_host(voter).filter(|_| self.dice.chance(700)).unwrap_or(birth);
        let cast = Cast { voter, birth, other };
        self.nemesis.standing = false;
        self.count("sim_ambushes", 1);
        if self.dice.chance(200) {
            // After the first, its hosts know the birth host and vote from memory.
            (0..2).for_each(|_| self.commit_wide_writer(cast));
            self.deal_blow(cast);
        }
        for _ in 0..self.dice.between(1, 3) {
            self.send_quick_writer(cast);
            self.let_a_moment_pass();
            if self.dice.chance(500) {
                self.lose_committed_votes(cast);
            }
            self.censor(cast);
            self.censor_the_commit([voter, birth]);
            for _ in 0..self.dice.spread(1, 12) {
                self.send_quick_writer(cast);
            }
            for _ in 0..self.dice.between(1, 2) {
                let script = self.slow_transaction(cast);
                self.send_messenger(birth, script);
            }
            for _ in 0..self.dice.between(1, 4) {
                self.send_quick_writer(cast);
                self.let_a_moment_pass();
                self.deal_blow(cast);
            }
            self.send_quick_writer(cast);
            let lull = self.dice.span(ms(100), ms(2000));
            self.run_until(self.now() + lull);
        }
        self.run_until(self.now() + ms(2000));
        self.retire_old_copies();
        self.nemesis.struck_at = self.now();
        voter
    }

    /// Reads every cell that an ambush may have written.
    pub fn audit_ambush(&mut self, voter: HostId) {
        let script = self.jobs.errand(KEYS.map(|it| Job::plain(voter, Service::Stock, it, false)));
        self.send_messenger(voter, script);
    }

    fn let_a_moment_pass(&mut self) {
        let moment = self.dice.span(ms(2), ms(500));
        self.run_until(self.now() + moment);
    }

    fn send_quick_writer(&mut self, Cast { voter, birth, other }: Cast) {
        let mut job = Job::plain(voter, Service::Stock, self.dice.pick(&KEYS), true);
        job.write_bytes = Some(self.dice.pick(&[4, self.value_bytes_max()]));
        let (script, from) =
            (self.jobs.errand([job]), self.dice.pick(&[birth, birth, other, voter]));
        self.send_messenger(from, script);
    }

    /// Writers commit while the voter's disks stall, and then its replicas lose their memory.
    fn lose_committed_votes(&mut self, cast @ Cast { voter, birth, .. }: Cast) {
        let stalled_until = self.stall_disks(voter);
        let writers = self.dice.spread(1, 12) as usize;
        (0..writers).for_each(|_| self.send_quick_writer(Cast { other: birth, ..cast }));
        self.await_commits(writers, stalled_until);
        self.erase_memories(voter, None);
    }

    /// It writes on other hosts first, so that its decision has no room for the voter's redo.
    fn commit_wide_writer(&mut self, Cast { voter, birth, .. }: Cast) {
        let others = self.hosts().filter(|&it| it != voter && it != birth).take(4);
        let hosts = Vec::from_iter(others.chain([voter]));
        let write_bytes = Some(self.value_bytes_max());
        let write = |host| Job { write_bytes, ..Job::plain(host, Service::Stock, KEYS[0], true) };
        let stages = hosts.into_iter().map(|host| vec![self.jobs.add(write(host))]).collect();
        self.send_messenger(birth, Script::plain(stages));
        let commits = self.truth.commits();
        for _ in 0..100 {
            if self.truth.commits() == commits {
                self.run_until(self.now() + ms(5));
            }
        }
    }

    /// It rides a vote. Four are more than a decision holds, and two fill a page of the answer to a fence.
    fn value_bytes_max(&self) -> u32 {
        (self.mix.config.segment_bytes / 16).min(3900)
    }

    /// Touches a cell or two of the voter's, and dawdles on its birth host.
    fn slow_transaction(&mut self, Cast { voter, birth, .. }: Cast) -> Script {
        let mut stages = Vec::new();
        for _ in 0..self.dice.between(1, 2) {
            let (key, writes) = (self.dice.pick(&KEYS), self.dice.chance(400));
            stages.push(vec![self.jobs.add(Job::plain(voter, Service::Stock, key, writes))]);
        }
        let dawdle = self.dice.span(ms(50), ms(1500));
        // With no lock of its own, a root has only the votes of others to confirm.
        let has_stateless = self.mix.workload.services.contains(&Service::Stateless);
        let service = if has_stateless { Service::Stateless } else { Service::Stock };
        let idle = Job { dawdle, ..Job::plain(birth, service, IDLE_KEY, false) };
        stages.push(vec![self.jobs.add(idle)]);
        let mut script = Script::plain(stages);
        if self.dice.chance(200) {
            let done = self.dice.between(1, script.stages.len() as u32);
            script.interludes.push((done as usize, Interlude::Checkpoint));
        }
        script
    }

    /// Keeps the voter from objecting, from hearing outcomes or from fencing, or either host from logging.
    fn censor(&mut self, Cast { voter, birth, .. }: Cast) {
        let objects: fn(&Message) -> bool =
            |it| matches!(it, Message::Objection(_) | Message::Inquire(_));
        let ends = |it: &Message| matches!(it, Message::Commit(_) | Message::Verdicts(_));
        let fences = |it: &Message| matches!(it, Message::Fence(_));
        let logs = |it: &Message| match it {
            Message::Replica(it) => matches!(it.body, Some(Body::Append(_))),
            _ => false,
        };
        let choices = [
            (700, Some(voter), None, objects),
            (300, None, Some(voter), ends),
            (200, None, Some(birth), fences),
            (300, Some(voter), None, logs),
            (200, Some(birth), None, logs),
        ];
        for (chance, sender, receiver, picks) in choices {
            if self.dice.chance(chance) {
                let until = self.now() + self.dice.span(ms(250), ms(2000));
                self.network.censors.push(Censor { sender, receiver, picks, until });
            }
        }
    }

    /// Briefly, and only by a fault that this cluster is known to survive.
    fn deal_blow(&mut self, Cast { voter, birth, .. }: Cast) {
        let (id, spell) = (self.current[voter as usize], self.dice.span(ms(1), ms(300)));
        (self.nemesis.horizon, self.nemesis.struck_at) = (self.now() + spell, self.now());
        match self.dice.below(10) {
            // The first process of a machine is its stock.
            0 | 1 => self.kill_process(self.machines[id].processes[0], self.now() + spell),
            2 => {
                let until = self.now() + self.dice.span(ms(250), ms(2000));
                let group = if self.dice.chance(500) { self.members(birth) } else { vec![birth] };
                let (senders, receivers) = ([voter].into(), group.into_iter().collect());
                let manner = self.dice.pick(&[Manner::Swallow, Manner::Refuse]);
                self.network.cuts.push(Cut { senders, receivers, until, flap: None, manner });
            }
            3 => {
                let kind = self.dice.pick(&[Kind::KillDaemon, Kind::PauseDaemon, Kind::Isolate]);
                // For long enough that its guardians may take over, and answer a fence without it.
                self.nemesis.horizon = self.now() + self.dice.span(ms(200), ms(2000));
                self.strike(kind, self.current[birth as usize]);
            }
            _ => {
                let kind = self.dice.pick(&BLOWS);
                self.strike(if self.survives(kind) { kind } else { Kind::KillDaemon }, id);
            }
        }
    }
}
