//! Copies that are set aside: what a void replica held is not destroyed on somebody's word.
//!
//! Such a copy stays in the shared log under a name that no group has. It has no seat, hears nothing
//! and says nothing, but recovery and the cleaner keep it like any replica. If the log that replaces it
//! has all that it has, it goes as soon as this host has that log in full. Otherwise it may be the last
//! trace of a commit, so it raises an alert and stays until an operator discards it.

use amalgam_wire::{
    HostId,
    inspect::CopyAside,
    replica::{Aside, Entry, Founding, Point, Position, Roster},
};

use super::{Replicas, consensus::are_forked, group::Group, store::handover};
use crate::{Outbox, Time};

/// A founding lists so many. A copy that ends between them and the founder's end cannot be compared, and is kept.
const CHECKSUMS_MAX: usize = 64;

impl Group {
    /// It has no entry, in its log or beyond a hole.
    pub(super) fn is_blank(&self) -> bool {
        self.last().index == 0 && self.store.last_loose().is_none()
    }

    /// What those who are left out must know if this log is founded anew as it stands.
    pub(super) fn founding(&self, is_proven: Option<bool>) -> Founding {
        let (after, previous) = (self.last(), self.roster().founded);
        let mut founding = Founding { after, previous, is_proven, ..Founding::default() };
        if !founding.is_proven() {
            let unsure = self.store.unapplied().take(CHECKSUMS_MAX);
            founding.checksums = unsure.map(|entry| entry.checksum()).collect();
            founding.committed = Some(self.store.applied.index);
        }
        founding
    }

    /// Why its log may hold a commit that the roster's lacks. None if it is sure not to.
    pub(super) fn excess_over(&self, roster: &Roster) -> Option<&'static str> {
        let (own, last, applied) = (self.roster(), self.last(), self.store.applied);
        let last = last.max(self.store.last_loose().unwrap_or(last));
        if own.founded == roster.founded || last.index == 0 {
            return self
                .has_overrun(roster)
                .then_some("it has committed in an epoch that had ended");
        }
        match roster.founding.as_ref().filter(|it| it.previous == own.founded) {
            None => Some("the log was founded anew, from replicas that may have lacked some of it"),
            Some(founding) if applied.index > founding.after.index || self.has_overrun(roster) => {
                Some("it has commits that were missing when the log was reopened or founded anew")
            }
            Some(founding) if self.may_have_forked_from(founding, roster) => Some(
                "its last entries, which may have been committed, may not be those with which the \
                 log was reopened or founded anew",
            ),
            Some(founding) if self.adds_nothing_to(founding) => None,
            Some(founding) if last > founding.after && !founding.is_proven() => Some(
                "its last entries, which may have been committed, were missing when the log was \
                 reopened or founded anew",
            ),
            Some(_) => None,
        }
    }

    /// A ward that was set back writes other entries in the same term, so that positions alone show nothing.
    fn may_have_forked_from(&self, founding: &Founding, roster: &Roster) -> bool {
        // Nothing for an entry that the founder knew to be committed. For any other, its point if that is listed.
        let unsure_at = |index: u64| {
            let at = index.checked_sub(founding.committed?)?.checked_sub(1)?;
            let at_end = roster.checksum.filter(|_| index == roster.after.index);
            Some(founding.checksums.get(at as usize).copied().or(at_end).map(|it| Point {
                position: Position { index, ..founding.after },
                // Entries of the first version have no checksum.
                checksum: (it != 0).then_some(it),
            }))
        };
        let index = self.last().index.min(founding.after.index);
        let is_log_forked = unsure_at(index).is_some_and(|listed| match listed {
            Some(listed) => self.forks_from(listed),
            None => self.has_reached(Position { index, ..founding.after }),
        });
        // Damage may have cut its log short of the entries in question.
        let mut loose = self.store.loose_points().filter(|it| it.position <= founding.after);
        is_log_forked
            || loose.any(|own| {
                let listed = unsure_at(own.position.index);
                listed.is_some_and(|listed| listed.is_none_or(|it| are_forked(own, it)))
            })
    }

    /// A member that returns during a reopening may store its handover, or the empty entry of a new term.
    fn adds_nothing_to(&self, founding: &Founding) -> bool {
        let known = founding.after.index.saturating_sub(self.store.applied.index);
        let is_harmless = |entry: Entry| {
            entry.batch.is_empty()
                || handover::decode(&entry).is_some_and(|it| it.founding.as_ref() == Some(founding))
        };
        self.has_reached(founding.after)
            && self.store.last_loose().is_none()
            && self.store.unapplied().skip(known as usize).all(is_harmless)
    }

    /// Former members with bad disks can revive an epoch that has ended, and commit in it.
    pub(super) fn has_overrun(&self, roster: &Roster) -> bool {
        let (applied, end) = (self.store.applied, roster.after);
        let is_forked = are_forked(
            self.store.applied_point(),
            Point { position: end, checksum: roster.checksum },
        );
        applied.index > end.index || applied.term > end.term || is_forked
    }
}

impl Replicas {
    /// Takes a replica out of its group, and keeps what it holds.
    pub(super) fn set_aside(
        &mut self,
        now: Time,
        at: usize,
        excess: Option<&str>,
        out: &mut Outbox,
    ) {
        let is_free = |name: &HostId| self.groups.iter().all(|it| it.store.group != *name);
        let name = (0..=HostId::MAX).rev().find(is_free).expect("a host has few replicas");
        let mut store = self.groups.remove(at).store;
        let (group, disk) = (store.group, &mut self.shared.disk);
        match excess {
            Some(why) => {
                tracing::error!(group, "COMMITS MAY BE LOST. A replica is set aside: {why}")
            }
            None => tracing::error!(group, "a replica is void, and set aside until it is rebuilt"),
        }
        self.cleaner.rename(group, name);
        store.set_aside(Aside { name, excess: excess.map(str::to_owned), at: None }, disk);
        self.groups.push(Group::new(store, disk, now));
        out.count(if excess.is_some() {
            "copies_set_aside_with_excess"
        } else {
            "copies_set_aside"
        });
    }

    /// Drops those that hold nothing which this disk does not hold again.
    pub(super) fn drop_needless_copies(&mut self) {
        let is_needless = |copy: &Group| {
            let mut replicas = self.groups.iter().filter(|it| !it.is_learner());
            copy.store.promises.aside.as_ref().is_some_and(|aside| aside.excess.is_none())
                && replicas.any(|it| {
                    it.store.group == copy.roster().group && it.is_caught_up(&self.shared.disk)
                })
        };
        if let Some(at) = self.groups.iter().position(is_needless) {
            self.drop_replica(at);
        }
    }

    /// The copies that this host has set aside.
    pub fn copies_aside(&self) -> Vec<CopyAside> {
        let describe = |copy: &Group| {
            let Aside { name, excess, .. } = copy.store.promises.aside.clone()?;
            let (group, bytes) = (copy.roster().group, copy.store.live_bytes());
            Some(CopyAside { group, name, last: copy.last().index, bytes, excess })
        };
        self.groups.iter().filter_map(describe).collect()
    }

    /// At the operator's wish, destroys those of one group.
    pub fn discard_copies(&mut self, group: HostId) -> Result<(), String> {
        let is_meant = |it: &Group| it.is_aside() && it.roster().group == group;
        if !self.groups.iter().any(is_meant) {
            return Err(format!("it has set no copy of the log of host {group} aside"));
        }
        tracing::warn!(group, "the operator discards what was set aside");
        while let Some(at) = self.groups.iter().position(is_meant) {
            self.drop_replica(at);
        }
        Ok(())
    }
}
