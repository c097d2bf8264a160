//! Plays one seed: a storm of faults, then a calm in which everything must end, then the judges.

use super::{
    env::{Env, Tick, narrate},
    faults::{Faults, lose_power},
    group::Group,
    history::Counts,
    judge::{Verdict, Violation, judge},
    log::Record,
    rules::Rules,
};

const CALM_TICKS_MAX: Tick = 4000;

struct World {
    env: Env,
    groups: Vec<Group>,
    faults: Faults,
}

pub fn play(seed: u64, rules: Rules, narrates: bool) -> (Verdict, Counts) {
    let mut env = Env::new(seed, rules, narrates);
    narrate!(env, "{:?}", env.scenario);
    let hosts = 0..env.scenario.hosts.len();
    let mut groups: Vec<_> = hosts.clone().map(|id| Group::new(id, &mut env)).collect();
    if env.scenario.hosts_have_met {
        groups.iter_mut().for_each(|group| {
            hosts.clone().for_each(|host| group.ward.writer.news.add_term(host, 1))
        });
    }
    let mut world = World { faults: Faults::new(&mut env.dice), env, groups };
    world.storm();
    let verdict = world.calm().and_then(|()| {
        let ledgers: Vec<_> = world.groups.iter().map(|group| &group.ward.writer.forced).collect();
        judge(&ledgers, &world.env.history)
    });
    (verdict, world.env.history.counts)
}

impl World {
    /// Snapshots are taken both before and after a tick's packets arrive.
    fn tick(&mut self) {
        let are_faults_first = self.env.dice.one_in(2);
        if are_faults_first {
            self.faults.tick(&mut self.groups, &mut self.env);
        }
        for packet in self.env.advance() {
            self.faults.note_delivery(&packet);
            self.groups[packet.to].receive(&packet, &mut self.env);
        }
        if !are_faults_first {
            self.faults.tick(&mut self.groups, &mut self.env);
        }
        self.groups.iter_mut().for_each(|group| group.tick(&mut self.env));
    }

    /// One storm in four ends with a loss of power everywhere.
    fn storm(&mut self) {
        while self.env.now < self.env.scenario.storm_ticks {
            self.tick();
        }
        if self.env.dice.one_in(4) {
            let members = self.env.members;
            self.groups.iter_mut().for_each(|group| lose_power(group, 0..members, &mut self.env));
        }
    }

    /// Runs until all hosts are idle, and then until each has forced one more entry. That finds out
    /// every ward that is deposed or rolled back, so the forced ledgers are final.
    fn calm(&mut self) -> Verdict {
        narrate!(self.env, "the storm is over");
        self.env.scenario.calm();
        self.env.cut_until = Default::default();
        self.faults = Faults::default();
        for group in &mut self.groups {
            (group.old_copy, group.paused_until, group.guardian_cut_until) = Default::default();
            group.ward.writer.write(Record::Calm, &mut self.env);
        }
        for _ in 0..CALM_TICKS_MAX {
            self.groups.iter_mut().for_each(|group| group.ward.writer.force());
            self.tick();
            if self.groups.iter().all(|group| {
                group.ward.is_idle() && group.ward.writer.forced.log == group.ward.writer.log
            }) {
                return Ok(());
            }
        }
        Err((Violation::Stuck, String::new()))
    }
}
