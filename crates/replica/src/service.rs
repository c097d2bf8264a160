//! What the map says of a named service, and the one rule for losses: **a copy opens only if nothing since its last
//! write can have lost a later one, or the operator has said so.** See `journal/one-rule-for-lost-copies.md`.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, fleet::NameService};

use crate::replica::EPOCHS_PER_CHANGE;

/// A server that has a name for the whole fleet, and may move between hosts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Service {
    /// What callers name it by.
    pub name: String,
    /// What its processes attach as, on every host.
    pub server: String,
    /// The host that had its records when it was named.
    pub first: HostId,
    /// The hosts that the operator wants to be able to run it, in the order in which they take over.
    pub candidates: Vec<HostId>,
    /// All that have ever been candidates. On these, the server's name belongs to this service.
    pub hosts: Vec<HostId>,
    /// The operator has ended it for good. Each of its hosts deletes its copy.
    pub is_retired: bool,
    /// Any copy with a higher number is lost, and the operator has accepted that.
    pub given_up_after: Option<u64>,
    /// How many changes the map had when the operator last said so.
    pub given_up_at: u64,
    /// The same for when each of its hosts first became a candidate.
    pub listed_at: BTreeMap<HostId, u64>,
    /// It has come from an earlier cluster with a loss that the operator has yet to accept.
    pub has_inherited_doubt: bool,
    /// No copy that has come from an earlier cluster has a higher number.
    pub highest_inherited: u64,
}

/// What a restore or a rescue knows of a service's newest copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// It is among the logs.
    Kept,
    /// Any copy after the one with this number is lost, and the command has the operator's word for that.
    GivenUpAfter(u64),
    /// It may be lost, and nobody has accepted that.
    InDoubt,
}

impl Service {
    /// The services that these decrees make, in order of name.
    pub fn all<'a>(decrees: impl IntoIterator<Item = &'a NameService>) -> Vec<Self> {
        let mut decrees = Vec::from_iter(decrees);
        decrees.sort_by_key(|it| (it.clock, &it.server, it.first, &it.candidates));
        let mut services = BTreeMap::new();
        for decree in decrees {
            let new = || Self::new(&decree.name, &decree.server, decree.first);
            let service = services.entry(&decree.name).or_insert_with(new);
            if (&service.server, service.first) == (&decree.server, decree.first) {
                service.apply(decree);
            }
        }
        services.into_values().collect()
    }

    /// One that no decree has named yet.
    pub fn new(name: &str, server: &str, first: HostId) -> Self {
        Self { name: name.into(), server: server.into(), first, ..Self::default() }
    }

    fn apply(&mut self, decree: &NameService) {
        // A clock's upper half counts the changes.
        let changes = decree.clock >> 32;
        self.is_retired |= decree.is_retired();
        self.candidates = if self.is_retired { Vec::new() } else { decree.candidates.clone() };
        for &host in decree.candidates.iter().chain([&decree.first]) {
            self.listed_at.entry(host).or_insert(changes);
        }
        self.hosts = self.listed_at.keys().copied().collect();
        let inherited = decree.highest_copy.max(decree.outdated).unwrap_or(0);
        self.highest_inherited = self.highest_inherited.max(inherited);
        self.has_inherited_doubt |= decree.outdated.is_some();
        if decree.given_up_after.is_some() {
            self.given_up_after = self.given_up_after.max(decree.given_up_after);
            (self.given_up_at, self.has_inherited_doubt) = (changes, false);
        }
    }

    /// Whether its newest copy may be gone without the operator's consent. No copy may open then. A log that the last
    /// resort has founded anew answers like one that never had a later copy, so the epoch of each host's last one counts.
    pub fn is_in_doubt(&self, last_resort_epoch: impl Fn(HostId) -> u64) -> bool {
        let may_have_lost_it = |host: &HostId| {
            let listed_at = self.listed_at.get(host).copied().unwrap_or(0);
            last_resort_epoch(*host) / EPOCHS_PER_CHANGE > listed_at.max(self.given_up_at)
        };
        self.has_inherited_doubt || self.hosts.iter().any(may_have_lost_it)
    }

    /// The number of the copy that follows this one, or the first after 0. Each consent makes the numbers leap, since a
    /// removed host, which no claim asks, may keep a copy that is later than any that was left.
    pub fn number_after(&self, number: u64) -> u64 {
        let floor = self.given_up_after.map_or(0, |given_up| {
            given_up.max(self.highest_inherited).saturating_add((self.given_up_at + 1) << 32)
        });
        number.max(floor).saturating_add(1)
    }

    /// One of a service's decrees, for a cluster that begins with this one's logs, and so knows of no last resort.
    /// `highest` is the highest number of the service's copies in those logs.
    pub fn inherit(decree: &NameService, fate: Fate, highest: u64) -> NameService {
        let (given_up_after, outdated) = match fate {
            Fate::Kept => (decree.given_up_after, None),
            Fate::GivenUpAfter(number) => (decree.given_up_after.max(Some(number)), None),
            Fate::InDoubt => (None, Some(highest)),
        };
        NameService { given_up_after, outdated, highest_copy: Some(highest), ..decree.clone() }
    }
}
