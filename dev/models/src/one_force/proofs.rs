//! Counts the replicas that have an entry in memory. Three of them *prove* it.

use std::collections::BTreeMap;

use super::{
    env::Env,
    log::Log,
    message::{Digest, Member},
    replica::PROOF,
    rules::Rule,
};

/// For each entry's checksum, one bit for each member that has acknowledged it.
#[derive(Clone, Default)]
pub struct Proofs(BTreeMap<Digest, u8>);

impl Proofs {
    pub fn add(&mut self, entry: &Log, member: Member) {
        *self.0.entry(entry.checksum).or_default() |= 1 << member;
    }

    pub fn has(&self, entry: &Log, env: &Env) -> bool {
        let needed = if env.has(Rule::ProofTakesThree) { PROOF } else { PROOF - 1 };
        self.0.get(&entry.checksum).is_some_and(|members| members.count_ones() as usize >= needed)
    }
}
