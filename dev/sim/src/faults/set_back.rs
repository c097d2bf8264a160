//! Sets a machine back to a snapshot with its memory, as a hypervisor can.
//!
//! A daemon cannot be copied. But a seed repeats exactly, so a twin of the world that stops earlier holds
//! the snapshot.

use amalgam_core::Time;

use super::Kind;
use crate::{
    actors::Role,
    dice::ms,
    world::{MachineId, World},
};

impl World {
    /// What happens before the snapshot, in the world and in its twin alike. Returns whose it is. The
    /// other hosts are at work, but no transaction is born on this one.
    pub fn approach_snapshot(&mut self) -> MachineId {
        let host = self.dice.below(self.mix.workload.hosts_called);
        self.work_until = Time(u64::MAX);
        let others = Vec::from_iter(self.hosts().filter(|&other| other != host));
        for _ in 0..self.dice.below(3) {
            let other = self.dice.pick(&others);
            self.add_process(self.current[other as usize], Role::Owner);
        }
        if self.has_word() {
            self.withdraw_word();
        }
        let span = self.dice.span(ms(1), ms(300));
        self.run_until(self.now() + span);
        self.current[host as usize]
    }

    /// The host commits, perhaps without one guardian. Then it is set back, and may be heard by that
    /// one alone, or be killed before anybody has heard it.
    pub fn stage_set_back(&mut self, id: MachineId, twin: Self) {
        let host = self.machines[id].host;
        let guardians = self.members(host).split_off(1);
        let laggard = self.dice.pick(&guardians);
        let owners = self.processes.len()..self.processes.len() + self.dice.below(3) as usize;
        owners.clone().for_each(|_| self.add_process(id, Role::Owner));
        let spell = self.dice.span(ms(100), ms(1000));
        if self.dice.chance(600) {
            self.strike_with(Kind::Isolate, self.current[laggard as usize], spell);
        }
        self.run_until(self.now() + spell);

        // Its links break, so nothing that is on its way may reach it.
        let back_at = self.now() + self.dice.span(ms(150), ms(1000));
        let stopped_at = back_at + self.dice.span(ms(5), ms(1000));
        self.cut_power(id, back_at);
        // Its next transaction would get the id of one that it has forgotten, and the judges know each by
        // its id. The stories of two histories have owners that live on.
        for process in self.machines[id].processes.clone() {
            if !matches!(self.processes[process].role, Role::Server(_)) {
                self.kill_process(process, stopped_at + ms(1));
            }
        }
        self.run_until(Time(back_at.0 - 1));
        // The same goes for the owners of other hosts. The reverts have those that begin there.
        self.machines[id].bears_nothing_until = stopped_at;
        let has_borne = self.truth.begun().iter().any(|txn| txn.birth == host);
        let is_killed = self.dice.chance(500) || !owners.is_empty() || has_borne;
        for guardian in guardians {
            if self.dice.chance(if guardian == laggard { 300 } else { 600 }) {
                self.cut_between(host, guardian, stopped_at);
            }
        }
        self.set_back(id, twin);
        self.count("sim_set_backs", 1);
        self.run_until(stopped_at);
        if is_killed {
            self.crash(id, stopped_at);
        }
        self.run_until(stopped_at + ms(300));
        (self.work_until, self.nemesis.struck_at) = (self.now(), self.now());
    }
}
