//! What a cut says of each host: its place in the map, and its config.

use amalgam_wire::{HostId, fleet::State};
use anyhow::Result;

use super::Backup;
use crate::configs::Fetched;
use amalgam_daemon::{
    backup::{Host, Manifest},
    setup::Options,
};

impl Backup {
    /// A manifest without logs or restore points.
    pub(super) fn begin_manifest(&self) -> Result<Manifest> {
        let (cluster, fetched) = (&self.fleet.cluster, self.fleet.fetch_configs());
        let (mut hosts, mut notes) = (Vec::new(), Vec::new());
        for (host, member) in (0..).zip(&cluster.hosts) {
            let is_removed = member.state == State::Removed;
            let config = match fetched.configs.get(&host) {
                Some((_, text)) => Some(text.clone()),
                None if is_removed => None,
                None => self.substitute_config(host, &fetched, &mut notes)?,
            };
            // The present guardians, so that a fleet which has grown is restored with six replicas.
            let mut member = member.clone();
            if let Some(roster) = self.fleet.rosters.get(&host) {
                let name = |&it: &HostId| cluster.hosts[it as usize].name.clone();
                member.guardians = roster.members.iter().skip(1).map(name).collect();
            }
            let config = config.map(|it| self.writer.write(it.as_bytes())).transpose()?;
            hosts.push(Host { is_removed, is_unsettled: member.is_unsettled, member, config });
        }
        Ok(Manifest {
            hosts,
            logs: Default::default(),
            replicas: self.fleet.replicas_wanted() as u32,
            machines_are_never_rolled_back: cluster.machines_are_never_rolled_back(),
            restore_points: Vec::new(),
            services: cluster.namings().cloned().collect(),
            notes,
            lacks_a_config: !fetched.failures.is_empty(),
        })
    }

    /// The operator's copy, with the changes that the other hosts have had since. A revoked right must not come back.
    fn substitute_config(
        &self,
        host: HostId,
        fetched: &Fetched,
        notes: &mut Vec<String>,
    ) -> Result<Option<String>> {
        let why = fetched.failures.get(&host).map_or("it is down".into(), |it| format!("{it:#}"));
        let lack = format!("host {host} has not given its config ({why})");
        let kept =
            self.fleet.kept_config(host).and_then(|it| Some((Options::read(&it).ok()?.0, it)));
        let Some((options, path)) = kept else {
            notes.push(format!("{lack}, so a restore gives it what the others share"));
            return Ok(None);
        };
        let keys = &fetched.outdated[&host];
        let changes = match Vec::from_iter(keys.iter().cloned()).join(", ") {
            keys if keys.is_empty() => keys,
            keys => format!(", with the other hosts' {keys}"),
        };
        notes.push(format!("{lack}, so the cut has {}{changes}", path.display()));
        let others = self.fleet.consensus(fetched, Some(host), self.fleet.address(host)).agreed;
        options
            .updated(keys, &others)
            .config_text(&self.fleet.cluster.hosts[host as usize].name)
            .map(Some)
    }
}
