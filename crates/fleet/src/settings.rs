//! Changes the setting that belongs to the whole fleet. Hosts of the previous release take that change too, and so do
//! daemons that wait for it.

use amalgam_daemon::{NEVER_ROLLED_BACK, rollback_risk};
use amalgam_wire::{HostId, fleet::Configure};
use anyhow::{Result, bail};

use super::{Fleet, list};

impl Fleet {
    /// Gives the operator's word on rollbacks, or takes it back. Returns the hosts that have yet to hear of that.
    pub fn set_machines_are_never_rolled_back(&mut self, word: bool) -> Result<Vec<HostId>> {
        self.is_configuring = true;
        self.canvass()?;
        self.ensure_answers()?;
        // A majority has every earlier change of the setting, so this one gets a later clock.
        self.ensure_quorum(None)?;
        if !word {
            self.ensure_safe_without_word()?;
        }
        // A silent host may be the only one that has an interrupted command's decree. That has the next clock at most.
        let is_any_silent = self.cluster.present().any(|it| self.reply(it).is_none());
        let differs = self.cluster.machines_are_never_rolled_back() != word;
        for _ in 0..if is_any_silent { 2 } else { u32::from(differs) } {
            let signed = self.authority.sign_configure(Configure {
                clock: self.next_number(),
                machines_are_never_rolled_back: word,
            })?;
            let lock = self.lock_directory()?;
            self.prepare_to_sign(&lock)?;
            self.spread(signed, None, &lock)?;
            self.ensure_quorum(None)?;
        }
        self.ensure_confirmed()?;
        if self.cluster.machines_are_never_rolled_back() != word {
            bail!("another operator has changed the setting at the same time");
        }
        Ok(self.cluster.present().filter(|&it| self.reply(it).is_none()).collect())
    }

    /// A machine that skips proofs would go on answering from its old data. It may have missed that the word was taken back.
    pub(super) fn ensure_old_machine_needs_proofs(&self, host: HostId) -> Result<()> {
        let why = if self.cluster.machines_are_never_rolled_back() {
            format!("the fleet has {NEVER_ROLLED_BACK} = true")
        } else if self.replicas().any(|(_, it)| it.group == host && it.skips_proofs()) {
            format!("host {host} fell silent while the fleet had {NEVER_ROLLED_BACK} = true")
        } else {
            return Ok(());
        };
        bail!(
            "{why}, so the old machine of host {host} could wake up and answer from old data. Turn \
             it off for good, and then say --old-machine-is-off"
        )
    }

    fn ensure_safe_without_word(&self) -> Result<()> {
        let replicas = self.cluster.first_replicas();
        let shows_none =
            |&host: &HostId| self.reply(host).is_none_or(|it| !it.answer.shows_vm_generation());
        let without = Vec::from_iter(self.cluster.present().filter(shows_none));
        let Some(risk) = rollback_risk(replicas, without.is_empty()) else { return Ok(()) };
        let which = match rollback_risk(replicas, true) {
            None => format!(" Hosts {} show no VM generation, or do not answer.", list(&without)),
            Some(_) => String::new(),
        };
        bail!(
            "nothing was changed, since {risk}.{which} `amalgam rescue --replicas 4` gives a stopped \
             fleet more replicas"
        )
    }
}
