//! What a cut says of each host: its place in the map, and its config.

use amalgam_wire::{HostId, fleet::State};
use anyhow::Result;

use super::Backup;
use crate::configs::Fetched;
use amalgam_daemon::{
    backup::{Host, Manifest},
    setup::name_changes,
};

impl Backup {
    /// A manifest without logs or restore points.
    pub(super) fn begin_manifest(&self) -> Result<Manifest> {
        let (cluster, fetched) = (&self.fleet.cluster, self.fleet.fetch_configs());
        let (mut hosts, mut notes) = (Vec::new(), Vec::new());
        let loaded = self.fleet.loaded_configs(fetched.configs.keys().copied());
        for (host, member) in (0..).zip(&cluster.hosts) {
            let is_removed = member.state == State::Removed;
            let config = match fetched.configs.get(&host) {
                Some((file, text)) => {
                    let whole = loaded.get(&host).map_or(file.clone(), |it| file.with_lists_of(it));
                    match name_changes(file, &whole, "its file lacks") {
                        lacks if lacks.is_empty() => Some(text.clone()),
                        lacks => {
                            notes.push(format!(
                                "the cut has the lists that host {host} runs with, although{lacks}"
                            ));
                            Some(whole.config_text(&member.name)?)
                        }
                    }
                }
                None if is_removed => None,
                None => Some(self.substitute_config(host, &fetched, &mut notes)?),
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

    /// The one that the host has last loaded, with the changes that the other hosts have had since. A revoked right must
    /// not come back.
    fn substitute_config(
        &self,
        host: HostId,
        fetched: &Fetched,
        notes: &mut Vec<String>,
    ) -> Result<String> {
        let why = fetched.failures.get(&host).map_or("it is down".into(), |it| format!("{it:#}"));
        let others = self.fleet.consensus(fetched, Some(host), self.fleet.address(host));
        let (traces, _) = self.fleet.traces(host, fetched)?;
        // The host may have had such a change too, after the operator's copy was made.
        let copied = traces.copies.first().map(|(it, _)| it.by_key()).unwrap_or_default();
        let (options, account) = traces.into_config(|| Ok(others.clone().into_options()))?;
        let (own, mut keys) = (options.by_key(), fetched.outdated[&host].clone());
        keys.retain(|key| own.get(key) == copied.get(key));
        let updated = options.updated(&keys, &others.agreed);
        let changes = name_changes(&options, &updated, "The other hosts have since changed");
        notes.push(format!("host {host} has not given its config ({why}). {account}{changes}"));
        updated.config_text(&self.fleet.cluster.hosts[host as usize].name)
    }
}
