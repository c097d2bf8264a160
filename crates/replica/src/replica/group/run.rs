//! What a run of a replica knows of its own disk, and of other instances of its host.
//!
//! It learns that from its [recovery](super::recovery), from the [marker](crate::replica::marker) in its
//! machine's memory, or from the operator.
//!
//! A host that starts on a new machine is a *replacement*: its old instance may still run. An old machine that
//! boots again is one too, but does not know of the move. So each replica remembers the last machine that
//! claimed each seat, and tells whoever recovers there.

use amalgam_wire::{
    HostId,
    fleet::Assurance,
    replica::{Mark, Whereabouts},
};

use super::{Condition, Disk, Group};
use crate::{
    log::Location,
    replica::{Seat, Turn},
};

/// A run lasts from a start of the daemon to its stop, through any number of epochs.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// It holds all that its seat has acknowledged. That stays so while it recovers in a later epoch.
    pub(super) is_up_to_date: bool,
    /// Its disk does too, once this frame is durable.
    pub(super) up_to_date_frame: Option<Location>,
    old_instance: OldInstance,
    /// It began as a replacement only because its log is from before machines were noted.
    pub is_upgraded: bool,
    /// The start has found it in files that were restored or moved.
    pub has_copied_files: bool,
    /// It stops because a newer instance holds its seat in a later term.
    pub is_superseded: bool,
    /// The last term in which it led.
    pub(super) led_in: Option<u64>,
    /// The same, while a ward that has outbid a rival recovers.
    pub(super) outbid_in: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum OldInstance {
    #[default]
    NoneKnown,
    /// One may run, and some member may not have heard of this one.
    MayRun,
    /// The operator has said that none runs.
    Off,
}

impl Run {
    pub fn is_replacement(&self) -> bool {
        self.old_instance == OldInstance::MayRun
    }

    pub(super) fn note_up_to_date(&mut self, written: Option<Location>) {
        if !std::mem::replace(&mut self.is_up_to_date, true) {
            self.up_to_date_frame = written;
            self.end_replacement();
        }
    }

    pub(super) fn whereabouts(&self, turn: &Turn) -> Option<Whereabouts> {
        // A claim wipes out what the others know of an earlier machine.
        let is_claim = self.is_up_to_date
            || self.old_instance == OldInstance::Off
            || self.is_replacement() && !self.is_upgraded;
        let machine = turn.directory.machine;
        (machine != 0).then_some(Whereabouts { machine, is_claim })
    }

    fn end_replacement(&mut self) {
        if self.is_replacement() {
            self.old_instance = OldInstance::NoneKnown;
        }
    }
}

/// The marker.
impl Group {
    /// What the next run may rely on.
    pub fn mark(&self, disk: &Disk) -> Option<Mark> {
        let incarnation = self.incarnation()?;
        let is_proven = self.condition == Condition::Sound
            && (self.run.is_up_to_date || planted!("marker-before-gate"))
            && !self.store.promises.rebuilding
            && disk.is_durable(self.run.up_to_date_frame);
        is_proven.then_some(Mark { group: self.store.group, incarnation, ..Mark::default() })
    }

    /// The log is known to be old. It stays, in case all better ones are gone, but is not shown.
    pub fn give_up_disk(&mut self, turn: &mut Turn) {
        (self.store.promises.rebuilding, self.store.promises.founding) = (true, false);
        self.store.promises.is_first = None;
        self.store.promises.salvage.iter_mut().for_each(|it| it.end = None);
        self.write_promises(turn);
    }
}

/// Machines.
impl Group {
    /// One that has resumed from its marker had been heard by all already.
    pub fn begin_as_replacement(&mut self, turn: &Turn) {
        if !self.run.is_up_to_date && !self.is_learner() {
            self.note_other_instance(turn);
        }
    }

    /// For a start. A log that has been in service and names no machine is of an earlier format. So was one that names
    /// this machine in its own seat, which it does only until the host has passed its gates.
    pub fn is_being_upgraded(&self, turn: &Turn) -> bool {
        let (promises, machine) = (&self.store.promises, turn.directory.machine);
        machine != 0
            && (promises.machines.iter().all(|&it| it == 0)
                || self.machine_in(self.seat) == Some(machine))
            && !promises.rebuilding
            && self.node.last().index > 0
    }

    /// The note reaches the disk together with the first machine of a peer.
    pub fn note_upgrade(&mut self, turn: &Turn) {
        self.run.is_upgraded = self.run.is_replacement() && !self.store.promises.rebuilding;
        if self.run.is_upgraded {
            self.store.promises.machines.resize(self.quorums.replicas, 0);
            self.store.promises.machines[self.seat] = turn.directory.machine;
        }
    }

    /// True if it had such a note.
    fn forget_upgrade(&mut self) -> bool {
        self.store.promises.machines.get_mut(self.seat).is_some_and(|it| std::mem::take(it) != 0)
    }

    /// Its next start as a replacement is no longer part of the upgrade.
    pub fn end_upgrade(&mut self, turn: &mut Turn) {
        if self.forget_upgrade() {
            self.write_promises(turn);
        }
    }

    /// To copy a host's directory is to restore it, so a site that never restores a disk has no replacements.
    pub(super) fn note_other_instance(&mut self, turn: &Turn) {
        let may_run =
            !turn.directory.disks_are_never_restored && !planted!("replacement-hears-two");
        self.run.old_instance = if may_run { OldInstance::MayRun } else { OldInstance::NoneKnown };
        self.run.is_upgraded = false;
        self.forget_upgrade();
        self.earlier_runs.found.take_if(|_| !self.store.promises.founding);
    }

    pub(super) fn machine_in(&self, seat: Seat) -> Option<u32> {
        self.store.promises.machines.get(seat).copied().filter(|&machine| machine != 0)
    }

    pub(super) fn note_whereabouts(
        &mut self,
        from: Seat,
        it: Option<Whereabouts>,
        turn: &mut Turn,
    ) {
        let Some(Whereabouts { machine, is_claim }) = it else { return };
        if self.machine_in(from).is_none_or(|known| known != machine && is_claim) {
            self.store.promises.machines.resize(self.quorums.replicas, 0);
            self.store.promises.machines[from] = machine;
            self.write_promises(turn);
        }
    }

    /// Becomes a replacement if the host has moved away from this machine, and says whether it did. The
    /// others must then hear its claim, so it asks them all again.
    pub(super) fn notes_move(&mut self, claimed_by: Option<u32>, turn: &mut Turn) -> bool {
        if claimed_by.is_none_or(|it| it == turn.directory.machine)
            || planted!("move-goes-unnoticed")
        {
            return false;
        }
        if std::mem::take(&mut self.run.is_upgraded) {
            self.run.end_replacement();
            self.end_upgrade(turn);
        }
        if !self.is_recovering() || self.run.old_instance != OldInstance::NoneKnown {
            return false;
        }
        self.begin_as_replacement(turn);
        if let Some(recovery) = self.role.recovery_mut().filter(|_| self.run.is_replacement()) {
            recovery.tally.others().for_each(|seat| recovery.ask_again(seat, turn.now));
            turn.out.count("moves_noticed_at_the_gate");
        }
        self.run.is_replacement()
    }

    /// Its log is as `init` made it. It has an old instance only if that log is used twice.
    pub fn is_unused(&self) -> bool {
        self.node.last().index == 0 && !self.knows_of_bad_disk()
    }
}

/// The operator.
impl Group {
    /// Takes the operator's word, and says whether it was news.
    pub fn assure(&mut self, word: Assurance, turn: &mut Turn) -> bool {
        if word.old_machines_are_off && self.awaits_own_group() {
            // The rival may have acknowledged what this disk lacks, so the word about disks does not count.
            self.outbid_rival(turn);
            return self.assure(Assurance { no_disk_was_restored: false, ..word }, turn);
        } else if !self.is_recovering() {
            return false;
        }
        let was_replacement = self.run.is_replacement();
        if word.old_machines_are_off {
            self.run.old_instance = OldInstance::Off;
        } else if word.no_disk_was_restored
            && (self.is_unused() || self.has_heard_all(turn.directory))
        {
            self.run.end_replacement();
        }
        let mut is_news = was_replacement && !self.run.is_replacement();
        let covers_own_disk = self.may_be_vouched_for();
        let is_count_news = self.quorums.recovers_by_count() || self.needs_count(turn.directory);
        if let Some(recovery) = self.role.recovery_mut().filter(|_| word.no_disk_was_restored) {
            is_news |= recovery.waive_count() && is_count_news;
            if covers_own_disk && !std::mem::replace(&mut recovery.is_intact, true) {
                self.run.note_up_to_date(self.store.written);
                is_news = true;
            }
        }
        turn.out.add("assurances_taken", is_news.into());
        is_news
    }

    /// A replacement need not be heard by members that are off and shut out. Whatever takes their seats must first
    /// recover, and then learns of it from those that have heard it.
    pub fn do_without(&mut self, off: &[HostId], turn: &Turn) {
        if self.has_heard_all_but(off, turn.directory) {
            self.run.end_replacement();
        }
    }

    /// The word covers no disk that is known to be bad, nor one whose old instance may still be acknowledging.
    pub(super) fn may_be_vouched_for(&self) -> bool {
        !(self.knows_own_disk_is_bad() || self.store.promises.amnesic || self.run.is_replacement())
    }
}
