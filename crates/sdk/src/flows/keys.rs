//! The rule, for a server whose data has keys.

use std::collections::BTreeMap;

use amalgam_wire::Abort;
use bytes::Bytes;
use rangemap::RangeMap;
use smallvec::SmallVec;

use super::{Rule, Use, User};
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
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Uses(SmallVec<[Use; 1]>);

impl KeyRule {
    /// Notes a use of a key, unless the rule forbids it. [`Mode::Shared`] stands for a read.
    pub fn note(&mut self, user: &User, key: &Bytes, mode: Mode) -> Result<(), Abort> {
        let new = self.rule.begin(user, mode);
        if mode != Mode::Shared
            && !self.scanned.is_empty()
            && let Some(scans) = self.scanned.get(&Edge::Before(key.clone()))
        {
            scans.check(&self.rule, &new, key)?;
        }
        let uses = self.keys.entry(key.clone()).or_default();
        uses.check(&self.rule, &new, key)?;
        uses.add(&self.rule, new);
        Ok(())
    }

    /// The same for a read of a range that is not empty.
    pub(crate) fn note_scan(&mut self, user: &User, range: &KeyRange) -> Result<(), Abort> {
        let (new, edges) = (self.rule.begin(user, Mode::Shared), range.edges());
        for (key, uses) in self.keys.range::<Bytes, _>(Keys::Range(range).bounds()) {
            uses.check(&self.rule, &new, key)?;
        }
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
            Some(clash) => {
                Err(clash.veto(format_args!("\"{:.100}\"", String::from_utf8_lossy(key))))
            }
            None => Ok(()),
        }
    }

    fn add(&mut self, rule: &Rule, new: Use) {
        for at in (self.0.len().saturating_sub(REPLACED_MAX)..self.0.len()).rev() {
            if rule.replaces(&new, &self.0[at]) {
                self.0.remove(at);
            }
        }
        self.0.push(new);
    }
}
