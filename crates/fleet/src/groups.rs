//! Who guards whom. The groups see to that themselves, unless they are told otherwise or cannot.

use amalgam_core::copysets;
use amalgam_wire::{
    HostId,
    fleet::{Discard, MoveGuardian, State},
};
use anyhow::{Context, Result, ensure};

use super::{Fleet, GroupView};

impl Fleet {
    /// Gives the seat of one of `ward`'s guardians to another host, and returns which.
    pub fn move_guardian(
        &mut self,
        ward: HostId,
        from: HostId,
        to: Option<HostId>,
    ) -> Result<HostId> {
        let mut others = self.group(ward)?.members;
        self.state(from)?;
        // An earlier run has timed out, and its move has ended since.
        if let Some(to) =
            to.filter(|it| *it != ward && others.contains(it) && !others.contains(&from))
        {
            return Ok(to);
        }
        ensure!(from != ward && others.contains(&from), "host {from} does not guard host {ward}");
        others.retain(|&host| host != from);
        let is_wanted = |host: &HostId| *host != from && to.is_none_or(|to| to == *host);
        let to = self.spares(&others, None).into_iter().find(is_wanted).context(
            "a new guardian must answer, be active, be no edge host, and be alone in its failure domain",
        )?;
        let is_active = |fleet: &Self| fleet.state(to).is_ok_and(|it| it == State::Active);
        self.wait(|fleet| {
            let Ok(group) = fleet.group(ward) else { return Some("its group is gone".into()) };
            if !group.members.contains(&from) && group.sound.contains(&to) || !is_active(fleet) {
                return None;
            }
            let Some(leader) = group.leader else { return Some("its group has no leader".into()) };
            // A leader forgets a move that fails, and refuses a second while one goes on.
            let _ = fleet.order(leader, MoveGuardian { group: ward, from: Some(from), to });
            Some(format!("host {to} is copying the log of host {ward}"))
        })?;
        ensure!(is_active(self), "host {to} has been drained or removed meanwhile");
        Ok(to)
    }

    /// Has `host` destroy what it has set aside of the log of `ward`.
    pub fn discard(&self, ward: HostId, host: HostId) -> Result<()> {
        self.order(host, Discard { group: ward }).map(drop)
    }

    pub(super) fn group(&self, ward: HostId) -> Result<GroupView> {
        let group = self.groups().into_iter().find(|group| group.ward == ward);
        group.with_context(|| format!("there is no log of a host {ward}"))
    }

    /// The hosts that could sit beside these, and beside one in this domain, the best first.
    pub(super) fn spares(&self, others: &[HostId], domain: Option<&str>) -> Vec<HostId> {
        let member = |host: HostId| &self.cluster.hosts[host as usize];
        let taken = others.iter().map(|&host| member(host).failure_domain.as_str()).chain(domain);
        let taken: Vec<_> = taken.collect();
        let is_spare = |&host: &HostId| {
            let it = member(host);
            it.state == State::Active && !it.edge && !taken.contains(&it.failure_domain.as_str())
        };
        let mut spares: Vec<_> = self.answering().filter(is_spare).collect();
        let groups = self.groups().into_iter().map(|group| group.members);
        copysets::sort_successors(&mut spares, others, groups);
        spares
    }
}
