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

    /// This key is about to change.
    pub fn keep(&mut self, values: &Values, key: &Bytes) {
        if !self.differences.contains_key(key) {
            self.set(key.clone(), values.find(key).map(Value::to_bytes));
        }
    }

    /// Takes in a commit after all. Its keys have been [kept](Self::keep).
    pub fn include(&mut self, Commit { adds, writes }: Commit) -> Result<(), CounterError> {
        for (key, sum) in adds {
            let value = plus(self.differences[&key].as_deref(), sum)?;
            self.set(key, Some(value));
        }
        writes.into_iter().for_each(|(key, value)| self.set(key, value));
        Ok(())
    }

    fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        let fixed = ENTRY_BYTES + key.len();
        let weight = |value: &Option<Bytes>| fixed + value.as_ref().map_or(0, Bytes::len);
        self.bytes += weight(&value);
        self.bytes -= self.differences.insert(key, value).as_ref().map_or(0, weight);
    }
}
