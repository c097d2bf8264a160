//! The settings of a proxy's client. Its transactions run on any connection of the pool, so each of them
//! makes these settings anew, for itself alone.

use std::collections::BTreeMap;

use crate::values::literal;

/// Values by lower-case name, as `current_setting` spells them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settings(pub BTreeMap<String, String>);

impl Settings {
    /// The statement that brings a transaction from `former` to these, if they differ.
    pub fn statement(&self, former: &Self) -> Option<String> {
        let set = |name: &str, value: &str| {
            format!("pg_catalog.set_config({}, {value}, true)", literal(name))
        };
        let dropped = former.0.keys().filter(|name| !self.0.contains_key(*name));
        let changed = self.0.iter().filter(|(name, value)| former.0.get(*name) != Some(value));
        let calls = dropped.map(|name| set(name, "NULL"));
        let calls = Vec::from_iter(calls.chain(changed.map(|(name, it)| set(name, &literal(it)))));
        (!calls.is_empty()).then(|| format!("SELECT {}", calls.join(", ")))
    }
}
