//! Reverts a whole machine to a snapshot with its memory, and tells nothing on it.
//!
//! A process cannot be copied. But a seed repeats exactly, so a twin of the world that has stopped earlier holds
//! the snapshot: the disk, the daemon, the servers and owners, and the bytes and timers between them.

use amalgam_core::Time;

use super::{Event, MachineId, World, trace};
use crate::dice::us;

impl World {
    /// The machine goes on from where it is in `snapshot`. Its clock goes back too, or else is right at once.
    pub fn revert(&mut self, id: MachineId, mut snapshot: Self) {
        let (now, host) = (self.now(), self.machines[id].host);
        let age = now.since(snapshot.now());
        trace!(self, id, "FAULT is reverted to {} us", snapshot.now().0);
        self.count("sim_reverts", 1);
        self.truth.revert(&snapshot.truth);

        // No two histories keep time to the microsecond.
        let delay = age + self.dice.span(us(1), us(200));
        self.take_events_within(id);
        for (at, event) in snapshot.take_events_within(id) {
            self.agenda.at(at + delay, event);
        }
        let processes = std::mem::take(&mut self.machines[id].processes);
        processes.iter().for_each(|&process| self.revert_process(process, &mut snapshot, delay));

        let lost = std::mem::replace(&mut self.machines[id], snapshot.machines.swap_remove(id));
        let machine = &mut self.machines[id];
        let daemon = machine.daemon.as_mut().expect("a snapshot is of a running daemon");
        daemon.postpone(delay);
        (machine.processes, machine.reverted_run) = (processes, Some(daemon.run));
        (machine.was_set_back, machine.was_reverted, machine.is_unshaken) = (true, true, false);
        if self.dice.chance(500) {
            machine.clock.stand_still(age);
            machine.clock_has_leapt = true;
        }
        self.note_illness(id, now);

        // A link lasts if nothing has passed over it, or until either end notices.
        let noticed = self.dice.pick(&[0, 0, 500, 1000]);
        for (peer, other) in lost.daemon.into_iter().flat_map(|daemon| daemon.peers) {
            for (end, lost_peer) in [(id, peer), (other, host)] {
                if self.dice.chance(noticed) {
                    self.lose_link(end, lost_peer);
                }
            }
        }
    }

    /// Nothing that either history began is still under way, so the judges excuse no more.
    pub fn close_fork(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.reverted_run = None);
        self.truth.close_fork();
    }

    /// What is under way inside a machine. Messages and faults that come from outside are not.
    fn take_events_within(&mut self, id: MachineId) -> Vec<(Time, Event)> {
        self.agenda.extract(|event| match *event {
            Event::Input(machine, ..) | Event::Turn(machine) | Event::Disk(machine, ..) => {
                machine == id
            }
            Event::Dial(process) | Event::Stir(process, ..) | Event::Resume(process) => {
                self.processes[process].machine == id
            }
            Event::Arrive { .. } | Event::Post(..) | Event::Fault(_) => false,
            Event::CoreFree | Event::AckDue { .. } => false,
        })
    }
}
