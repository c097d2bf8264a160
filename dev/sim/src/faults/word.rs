//! The operator gives the word that no machine is rolled back, and takes it back, while owners work. Each host hears of
//! that in its own time.

use super::{Action, fleet::SPREAD_MS};
use crate::{
    dice::ms,
    world::{Event, Machine, MachineId, World, trace},
};

impl World {
    pub fn has_word(&self) -> bool {
        self.mix.config.placement.machines_are_never_rolled_back()
    }

    pub fn set_word(&mut self, is_said: bool) {
        trace!(self, 0, "FAULT sets machines_are_never_rolled_back = {is_said}");
        self.count("sim_words_on_rollbacks", 1);
        let map = self.mix.config.placement.clone();
        self.publish_map(map.with_machines_are_never_rolled_back(is_said));
    }

    /// Returns once every host has heard, so that a snapshot may be taken.
    pub fn withdraw_word(&mut self) {
        let span = self.dice.span(ms(1), ms(300));
        self.run_until(self.now() + span);
        self.set_word(false);
        self.run_until(self.now() + ms(SPREAD_MS));
    }

    /// This machine is replaced, and will run on. If it skips proofs, or may yet, the word is false.
    pub(super) fn note_replacement(&mut self, id: MachineId) {
        let Machine { host, daemon, .. } = &self.machines[id];
        let may_get_word = self.has_word() || self.mix.weather.word_gap.is_some();
        if daemon.as_ref().is_some_and(|it| it.host.replicas().shows_skipped_proofs(*host))
            || may_get_word && self.nemesis.contested.contains(host)
        {
            self.truth.replaced_against_the_word.insert(*host);
        }
    }

    /// The word stands for three times as long as it is withdrawn. This is no fault, and excuses no failure.
    pub(super) fn switch_word(&mut self) {
        let Some(gap) = self.mix.weather.word_gap else { return };
        if self.now() < self.work_until {
            self.set_word(!self.has_word());
        }
        let gap = gap * self.dice.between(1, if self.has_word() { 3000 } else { 1000 }) / 1000;
        self.agenda.after(gap, Event::Fault(Action::SwitchWord));
    }
}
