//! An earlier state of a store, kept as its differences from the present one.

use bytes::Bytes;

use super::{CounterError, Values, Writes, counters::plus, values::Value};

/// What a difference takes in memory, besides its key and value.
const ENTRY_BYTES: usize = 128;

/// What one transaction has committed.
pub(super) struct Commit {
    /// The sum for each counter. These come before the writes.
    pub adds: Vec<(Bytes, i64)>,
    pub writes: Writes,
}

/// The values that one commit is about to replace. All versions share their bytes.
pub(super) struct Replaced {
    entries: Writes,
    bytes: usize,
}

impl Replaced {
    /// `None` if they weigh more than `bytes_max`, in which case no more than that has been copied.
    pub fn new<'a>(
        values: &Values,
        keys: impl Iterator<Item = &'a Bytes>,
        bytes_max: usize,
    ) -> Option<Self> {
        let mut bytes = 0;
        let entries = keys.map(|key| {
            let value = values.find(key).map(Value::to_bytes);
            bytes += weight(key, value.as_deref());
            (bytes <= bytes_max).then(|| (key.clone(), value))
        });
        Some(Self { entries: entries.collect::<Option<_>>()?, bytes })
    }
}

#[derive(Default)]
pub(super) struct Version {
    differences: Writes,
    bytes: usize,
}

impl Version {
    pub fn get(&self, values: &Values, key: &[u8]) -> Option<Bytes> {
        match self.differences.get(key) {
            Some(value) => value.clone(),
            None => values.find(key).map(Value::to_bytes),
        }
    }

    pub fn differences(&self) -> &Writes {
        &self.differences
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What [`Self::bytes`] would be after [`Self::keep`].
    pub fn bytes_with(&self, replaced: &Replaced) -> usize {
        // Either may be far the larger, so the other is walked.
        let has = |(key, _): &(&Bytes, _)| self.differences.contains_key(*key);
        let kept: usize = if self.differences.len() < replaced.entries.len() {
            let old = self.differences.keys().filter_map(|key| replaced.entries.get_key_value(key));
            old.map(|(key, value)| weight(key, value.as_deref())).sum()
        } else {
            replaced
                .entries
                .iter()
                .filter(has)
                .map(|(key, value)| weight(key, value.as_deref()))
                .sum()
        };
        self.bytes + replaced.bytes - kept
    }

    /// These keys are about to change.
    pub fn keep(&mut self, replaced: &Replaced) {
        for (key, value) in &replaced.entries {
            if !self.differences.contains_key(key) {
                self.set(key.clone(), value.clone());
            }
        }
    }

    /// Takes in a commit after all. Its keys have been [kept](Self::keep).
    pub fn include(&mut self, Commit { adds, writes }: &Commit) -> Result<(), CounterError> {
        for (key, sum) in adds {
            let value = plus(self.differences[key].as_deref(), *sum)?;
            self.set(key.clone(), Some(value));
        }
        writes.iter().for_each(|(key, value)| self.set(key.clone(), value.clone()));
        Ok(())
    }

    fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        self.bytes += weight(&key, value.as_deref());
        let former = self.differences.insert(key.clone(), value);
        self.bytes -= former.map_or(0, |it| weight(&key, it.as_deref()));
    }
}

fn weight(key: &[u8], value: Option<&[u8]>) -> usize {
    ENTRY_BYTES + key.len() + value.map_or(0, <[u8]>::len)
}
