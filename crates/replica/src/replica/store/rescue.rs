//! Writes the logs of a new cluster from the disks that are left of an old one. No daemon runs meanwhile.
//!
//! Each log is taken from its best replica, with all its entries applied, as a new leader would commit
//! them. Every member of the new group gets that ledger and its records, in a term beyond all that the
//! old cluster has used. So whatever the old one left undecided counts as aborted.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, Lsn,
    record::{Data, Loss},
    replica::{Promises, Snapshot},
};

use super::{Indexer, Store, founding, recovery::replay};
use crate::{
    Config, Fatal, Outbox, Output, State, Time,
    ledger::Ledger,
    log::{Start, Storage},
    replica::{
        directory::Directory,
        disk::{Disk, Done, Reader},
        reopening::survivors_needed,
    },
};

/// The disks that are left. It never writes to them, provided that `S` keeps what a start writes in memory.
pub struct Rescue<S> {
    disks: Vec<OldDisk<S>>,
}

struct OldDisk<S> {
    storage: S,
    disk: Disk,
    directory: Directory,
    /// By group, with all their entries applied.
    stores: BTreeMap<HostId, Store>,
}

/// What is left of one log.
#[derive(Debug, PartialEq)]
pub struct Rescued {
    /// The host whose replica counts.
    pub from: HostId,
    /// Its last entry.
    pub index: u64,
    /// Enough replicas were found to have every commit between them, unless a disk has gone back in time.
    pub is_whole: bool,
    /// The hosts that are missing were enough to reopen or refound it without these replicas, and to commit more.
    pub may_be_left_out: bool,
    /// The servers of which no disk has every record. Each keeps only those before its first gap.
    pub incomplete_servers: Vec<String>,
    /// The hosts whose replicas are longer, but lack records that no other disk has.
    pub passed_over: Vec<HostId>,
    /// A host that has seen commits which it lacks although enough replicas were found. So the disks
    /// are copies of different times, and both hosts refuse to serve in the new cluster too.
    pub witness: Option<HostId>,
}

/// One replica: which disk it is on, and its store.
type Found<'a> = (usize, &'a Store);

impl<S> Default for Rescue<S> {
    fn default() -> Self {
        Self { disks: Vec::new() }
    }
}

impl<S: Storage> Rescue<S> {
    /// Reads the disk of `config.host`, past any damage. False if it is empty.
    pub fn read(&mut self, config: &Config, mut storage: S) -> Result<bool, Fatal> {
        let mut replayed = replay(config, &mut storage, Start::Floor);
        for start in [Start::LastSave, Start::Salvage] {
            if matches!(replayed, Err(Fatal::Damaged(_))) {
                replayed = replay(config, &mut storage, start);
            }
        }
        let Some((mut disk, directory, mut stores)) = replayed? else { return Ok(false) };
        if disk.log.is_reading_back() {
            let mut indexer = Indexer::new(config, &stores);
            while disk.log.is_reading_back() {
                disk.log.read_back_now(&mut storage)?;
                indexer.step(&mut disk, &mut Outbox::default())?;
            }
            indexer.finish(stores.iter_mut(), &mut disk);
        }
        stores.retain(|store| store.promises.aside.is_none());
        stores.iter_mut().try_for_each(|store| store.apply(u64::MAX))?;
        let stores = stores.into_iter().map(|store| (store.group, store)).collect();
        self.disks.push(OldDisk { storage, disk, directory, stores });
        Ok(true)
    }

    /// The size of the largest group that any disk knows of.
    pub fn replicas_max(&self) -> usize {
        let rosters =
            self.disks.iter().flat_map(|it| (0..).map_while(|id| it.directory.roster(id)));
        rosters.map(|roster| roster.members.len()).max().unwrap_or(1)
    }

    /// The epoch in which the last resort has founded a group anew, or 0.
    pub fn last_resort_of(&self, group: HostId) -> u64 {
        let rosters = self.disks.iter().filter_map(|it| it.directory.roster(group));
        rosters.map(|it| crate::replica::last_resort_epoch(&it)).max().unwrap_or(0)
    }

    /// None if no disk has an entry of this host's log.
    pub fn plan(&self, group: HostId) -> Option<Rescued> {
        let mut plan = self.plan_from_replicas(group)?;
        plan.witness = self.losses().find(|it| it.lacking.host == group).map(|it| it.witness);
        plan.is_whole &= plan.witness.is_none() && !self.needs_a_lost_log(self.ledger(group)?);
        Some(plan)
    }

    /// Whether a log may lack commits that only their birth hosts had logged, and one of those logs is not whole.
    fn needs_a_lost_log(&self, ledger: &Ledger) -> bool {
        let voted_from_memory = ledger.streams().values().any(|it| it.coordinator_log)
            && ledger.witnesses().is_some_and(|it| it.with_votes());
        let callers = ledger.news().hosts().filter(|_| voted_from_memory);
        let in_doubt = ledger.open().keys().map(|txn| txn.birth);
        callers.chain(ledger.trusted().keys().copied()).chain(in_doubt).any(|birth| {
            !self.disks.iter().any(|it| it.directory.is_dissolved(birth))
                && !self.plan_from_replicas(birth).is_some_and(|it| it.is_whole)
        })
    }

    /// What other logs have seen of a log that looks whole, and that it lacks. Of any other log the
    /// operator is told that it may lack commits, and accepts that.
    fn losses(&self) -> impl Iterator<Item = Loss> {
        let groups = BTreeSet::from_iter(self.disks.iter().flat_map(|it| it.stores.keys()));
        let best = BTreeMap::from_iter(groups.into_iter().filter_map(|&group| {
            let replicas = self.replicas(group);
            Some((group, replicas[self.choose(&replicas)?].1))
        }));
        let mut claims = Vec::new();
        for (&witness, store) in &best {
            let marks = store.ledger.watermarks();
            claims.extend(marks.seen().iter().map(|lacking| Loss { lacking, witness }));
            claims.extend(marks.losses().values());
        }
        claims.into_iter().filter(move |Loss { lacking, .. }| {
            best.get(&lacking.host).is_some_and(|store| {
                let roster = &store.promises.roster;
                let is_given_up = lacking.generation < crate::replica::last_resort_epoch(roster);
                !is_given_up
                    && store.ledger.watermarks().lacks(lacking)
                    && self.plan_from_replicas(lacking.host).is_some_and(|it| it.is_whole)
            })
        })
    }

    fn plan_from_replicas(&self, group: HostId) -> Option<Rescued> {
        let replicas = self.replicas(group);
        let place = self.choose(&replicas)?;
        let store = replicas[place].1;
        let incomplete_servers = Vec::from_iter(self.first_gaps(store).into_keys());
        let rosters = self.disks.iter().flat_map(|it| {
            let signed = it.directory.map.rosters().iter().filter(|it| it.group == group);
            signed.cloned().chain(it.directory.roster(group))
        });
        let roster = rosters.max_by_key(|it| it.epoch)?;
        // A handover may have begun a later epoch, on hosts that are lost.
        let is_sound = |(_, it): &&Found| {
            let Promises { host, roster: own, rebuilding, .. } = &it.promises;
            let is_member = own.epoch == roster.epoch && roster.members.contains(host);
            is_member && !rebuilding && it.promises.salvage.is_none() && !it.has_handover()
        };
        let has_enough = replicas.iter().filter(is_sound).count()
            >= survivors_needed(roster.members.len()).max(1);
        let is_longer = |(_, it): &&Found| it.applied > store.applied;
        let passed_over = replicas[..place].iter().filter(is_longer).map(|it| it.1.promises.host);
        let passed_over = Vec::from_iter(passed_over);
        let (map, found) = (&self.disks[0].directory.map, self.disks.len());
        let is_missing = |&host: &HostId| {
            map.state(host) != Some(State::Removed)
                && self.disks.iter().all(|it| it.directory.host != host)
        };
        Some(Rescued {
            // Both commands need most of the fleet, by a margin of two.
            may_be_left_out: roster.members.iter().any(is_missing)
                && (0..map.hosts()).filter(is_missing).count() >= found + 2,
            from: store.promises.host,
            index: store.applied.index,
            is_whole: has_enough && passed_over.is_empty() && incomplete_servers.is_empty(),
            incomplete_servers,
            passed_over,
            witness: None,
        })
    }

    /// The ledger of the replica that counts.
    pub fn ledger(&self, group: HostId) -> Option<&Ledger> {
        let replicas = self.replicas(group);
        Some(&replicas[self.choose(&replicas)?].1.ledger)
    }

    /// The latest term that any disk knows of.
    pub fn last_term(&self) -> u64 {
        let stores = self.disks.iter().flat_map(|it| it.stores.values());
        let heard = stores.clone().flat_map(|it| it.ledger.news().rows()).map(|row| row.term);
        stores.map(|it| it.promises.term).chain(heard).max().unwrap_or(0)
    }

    /// Makes the log of a host of the new cluster, on an empty disk. Its live records pass through memory.
    pub fn write(&mut self, config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        let (last_term, mut contents) = (self.last_term(), BTreeMap::new());
        for group in founding::promises(config).map(|it| it.roster.group) {
            contents.insert(group, self.contents(group, config.placement.hosts())?);
        }
        founding::write(config, storage, last_term, |group| contents.remove(&group)?)
    }

    /// Those with entries, the best first. One in a later epoch may yet have copied less of the log.
    fn replicas(&self, group: HostId) -> Vec<Found<'_>> {
        let found = self.disks.iter().enumerate();
        let found = found.filter_map(|(at, disk)| Some((at, disk.stores.get(&group)?)));
        let mut found = Vec::from_iter(found.filter(|(_, it)| it.applied.index > 0));
        found.sort_by_key(|(_, it)| {
            let roster = &it.promises.roster;
            std::cmp::Reverse((roster.founded, it.applied, !it.lacks_records(), roster.epoch))
        });
        found
    }

    /// A shorter log with all its records is a state that the servers were once in. One with gaps is not.
    fn choose(&self, replicas: &[Found]) -> Option<usize> {
        let complete = replicas.iter().position(|(_, it)| self.first_gaps(it).is_empty());
        complete.or((!replicas.is_empty()).then_some(0))
    }

    /// The replicas whose records are this one's too, itself first.
    fn sources<'a>(&'a self, store: &'a Store) -> Vec<Found<'a>> {
        let mut sources = self.replicas(store.group);
        sources.retain(|(_, other)| {
            other.promises.roster.founded == store.promises.roster.founded
                && (store.ledger.extends(&other.ledger) || other.ledger.extends(&store.ledger))
        });
        sources.sort_by_key(|(_, other)| other.promises.host != store.promises.host);
        sources
    }

    /// For each server that lacks records on all disks, the first of those.
    fn first_gaps(&self, store: &Store) -> BTreeMap<String, Lsn> {
        let sources = self.sources(store);
        let first_gap = |server: &String| {
            let is_held = |&lsn: &Lsn| {
                store.spares.contains_key(&(server.clone(), lsn))
                    || sources.iter().any(|it| it.1.index.find(server, lsn..lsn + 1).count() > 0)
            };
            Some((server.clone(), store.extent(server, 0).find(|lsn| !is_held(lsn))?))
        };
        store.incomplete_servers().keys().filter_map(first_gap).collect()
    }

    /// A log's ledger, and every record that it names.
    fn contents(
        &mut self,
        group: HostId,
        hosts: u32,
    ) -> Result<Option<(Snapshot, Vec<Data>)>, Fatal> {
        let replicas = self.replicas(group);
        let Some(place) = self.choose(&replicas) else { return Ok(None) };
        let (home, store) = replicas[place];
        let sources = Vec::from_iter(self.sources(store).into_iter().map(|(at, _)| at));
        let mut ledger = store.ledger.clone();
        let is_concerned = |it: &Loss| it.lacking.host == group || it.witness == group;
        ledger.reset_watermarks(group, self.losses().filter(is_concerned));
        ledger.forget_hosts_from(hosts);
        // A server can recover from a prefix of its log, but not from one with holes.
        self.first_gaps(store).iter().for_each(|(server, lsn)| ledger.abort_from(server, *lsn));
        let snapshot = Snapshot { ledger: ledger.encode(), trails: None, ..store.snapshot() };

        let mut all = Vec::new();
        for (server, stream) in ledger.streams() {
            let mut wanted = BTreeSet::from_iter(stream.tail..stream.next);
            let mut records = Vec::new();
            for &at in &sources {
                self.disks[at].take(group, server, &mut wanted, &mut records)?;
            }
            let spares = &self.disks[home].stores[&group].spares;
            records.extend(wanted.into_iter().map(|lsn| {
                let blank = || Data { server: server.clone(), lsn, void: true, ..Data::default() };
                spares.get(&(server.clone(), lsn)).cloned().unwrap_or_else(blank)
            }));
            records.sort_unstable_by_key(|it| it.lsn);
            all.extend(records);
        }
        Ok(Some((snapshot, all)))
    }
}

impl<S: Storage> OldDisk<S> {
    /// Reads those of the `wanted` records that are here, and strikes them from that set.
    fn take(
        &mut self,
        group: HostId,
        server: &str,
        wanted: &mut BTreeSet<Lsn>,
        records: &mut Vec<Data>,
    ) -> Result<(), Fatal> {
        let (index, mut from) = (&self.stores[&group].index, 0);
        loop {
            let here = index.find(server, from..Lsn::MAX).filter(|(lsn, _)| wanted.contains(lsn));
            let Some(last) = self.disk.read(Reader::Scrubber, server, here) else { return Ok(()) };
            from = last + 1;
            for data in read_now(&mut self.disk, &mut self.storage)? {
                wanted.remove(&data.lsn);
                records.push(data);
            }
        }
    }
}

/// Finishes the one read that is under way. No force is carried out, so what recovery has appended
/// stays in memory, and is read from there.
fn read_now(disk: &mut Disk, storage: &mut impl Storage) -> Result<Vec<Data>, Fatal> {
    let (now, out) = (Time::default(), &mut Outbox::default());
    disk.log.flush(now, out);
    while let Some(output) = out.poll() {
        match output {
            Output::Disk(request) if request.is_background() => {
                disk.log.handle_disk(now, request.execute(storage), out);
            }
            Output::Stop(fatal) => return Err(fatal),
            _ => {}
        }
    }
    let mut done = std::iter::from_fn(|| disk.poll());
    let read = done.find_map(|done| match done {
        Done::Read(_, records) => Some(records),
        Done::Synced => None,
    });
    read.unwrap_or_else(|| Err(Fatal::Damaged("a record cannot be read".into())))
}
