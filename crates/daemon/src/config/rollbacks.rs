//! The operator's [word on rollbacks](amalgam_core::Placement::machines_are_never_rolled_back), and the fleets that need it.

use amalgam_wire::fleet::Decree;

use super::Cluster;

/// The setting's key.
pub const NEVER_ROLLED_BACK: &str = "machines_are_never_rolled_back";

/// Fewer replicas than this can lose a commit to one machine that is rolled back.
pub const REPLICAS_SAFE: u32 = 4;

impl Cluster {
    /// As the latest decree has it, or else the cluster file.
    pub fn machines_are_never_rolled_back(&self) -> bool {
        let words = self.decrees().filter_map(|decree| match decree {
            Decree::Configure(it) => Some((it.clock, it.machines_are_never_rolled_back)),
            _ => None,
        });
        words.max().map_or(self.first_word_on_rollbacks, |(_, word)| word)
    }

    /// How many replicas the smallest log began with. One with fewer than four never grows.
    pub fn first_replicas(&self) -> u32 {
        self.hosts.iter().map(|it| it.guardians.len() as u32 + 1).min().unwrap_or(1)
    }

    /// Why a host of this fleet may not serve, on a machine with or without a VM generation.
    pub fn lack_of_word(&self, shows_generation: bool) -> Option<String> {
        let risk = rollback_risk(self.first_replicas(), shows_generation);
        risk.filter(|_| !self.machines_are_never_rolled_back())
    }
}

/// Why so few replicas need the word, if they do.
pub fn rollback_risk(replicas: u32, shows_generation: bool) -> Option<String> {
    let size = match replicas {
        REPLICAS_SAFE.. => return None,
        3 if shows_generation => return None,
        3 => "three replicas of each log and no VM generation",
        2 => "two replicas of each log",
        _ => "one replica of each log",
    };
    Some(format!(
        "with {size}, commits are safe only if no machine is ever reverted to a snapshot with its \
         memory or cloned while it runs, and if a replaced machine is really off"
    ))
}
