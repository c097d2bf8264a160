//! The rule, for a server whose data has keys.

use std::{
    collections::BTreeMap,
    fmt::{Display, from_fn},
};

use amalgam_wire::Abort;
use bytes::Bytes;
use rangemap::RangeMap;
use smallvec::SmallVec;

use super::{Outdated, Rule, Use, User};
use crate::{
    locks::{Keys, Mode},
    store::{Edge, KeyRange},
};

/// A new use is compared with so many of the latest, to find those that it replaces.
const REPLACED_MAX: usize = 4;

/// What the flows of one transaction have done to one server's keys. Keep it for as long as the locks.
#[derive(Default)]
pub struct KeyRule {
    rule: Rule,
    keys: BTreeMap<Bytes, Uses>,
    scanned: RangeMap<Edge, Uses>,
    outdated: BTreeMap<Bytes, Outdated>,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Uses(SmallVec<[Use; 1]>);

impl KeyRule {
    /// Notes a use of a key, unless the rule forbids it. [`Mode::Shared`] stands for a read.
    pub fn note(&mut self, user: &User, key: &Bytes, mode: Mode) -> Result<(), Abort> {
        let new = self.rule.begin(user, mode);
        let scans = (mode != Mode::Shared && !self.scanned.is_empty())
            .then(|| self.scanned.get(&Edge::Before(key.clone())))
            .flatten();
        if let Some(scans) = scans {
            scans.check(&self.rule, &new, key)?;
        }
        let uses = self.keys.entry(key.clone()).or_default();
        uses.check(&self.rule, &new, key)?;
        let known = self.outdated.get_mut(key);
        if mode == Mode::Shared {
            if known.is_some_and(|it| it.is_ended_by(&new)) {
                self.outdated.remove(key);
            }
        } else if known.is_none_or(|it| !it.is_by_race()) {
            let earlier = uses.0.iter().chain(scans.into_iter().flat_map(|it| &it.0));
            self.outdated.extend(Outdated::by(&new, earlier).map(|it| (key.clone(), it)));
        }
        uses.add(&self.rule, new);
        Ok(())
    }

    /// For a change that replaces the key's value. Fails if that may rest on a read that a parallel call has outdated.
    pub fn check_overwrite(&mut self, user: &User, key: &Bytes) -> Result<(), Abort> {
        match self.outdated.get(key) {
            Some(it) => it.check(&self.rule.begin(user, Mode::Exclusive), quoted(key)),
            None => Ok(()),
        }
    }

    /// The same for a read of a range that is not empty.
    pub(crate) fn note_scan(&mut self, user: &User, range: &KeyRange) -> Result<(), Abort> {
        let (new, edges) = (self.rule.begin(user, Mode::Shared), range.edges());
        for (key, uses) in self.keys.range::<Bytes, _>(Keys::Range(range).bounds()) {
            uses.check(&self.rule, &new, key)?;
        }
        let (start, end) = Keys::Range(range).bounds();
        let scanned = (start.cloned(), end.cloned());
        self.outdated.extract_if(scanned, |_, it| it.is_ended_by(&new)).for_each(drop);
        let earlier = self.scanned.overlapping(&edges).map(|(it, uses)| {
            ((&it.start).max(&edges.start).clone()..(&it.end).min(&edges.end).clone(), uses.clone())
        });
        for (part, mut uses) in
            Vec::from_iter([(edges.clone(), Uses::default())].into_iter().chain(earlier))
        {
            uses.add(&self.rule, new.clone());
            self.scanned.insert(part, uses);
        }
        Ok(())
    }
}

impl Uses {
    fn check(&self, rule: &Rule, new: &Use, key: &[u8]) -> Result<(), Abort> {
        match self.0.iter().rev().find_map(|it| rule.clash(new, it)) {
            Some(clash) => Err(clash.veto(quoted(key))),
            None => Ok(()),
        }
    }

    fn add(&mut self, rule: &Rule, new: Use) {
        // A call that reads may go on to change the key, and so outdate the read before its own.
        let mut spares_a_read = new.mode() == Mode::Shared;
        for at in (self.0.len().saturating_sub(REPLACED_MAX)..self.0.len()).rev() {
            let old = &self.0[at];
            if spares_a_read && old.mode() == Mode::Shared && old.call() != new.call() {
                spares_a_read = false;
            } else if rule.replaces(&new, old) {
                self.0.remove(at);
            }
        }
        self.0.push(new);
    }
}

fn quoted(key: &[u8]) -> impl Display {
    from_fn(move |f| write!(f, "\"{:.100}\"", String::from_utf8_lossy(key)))
}
