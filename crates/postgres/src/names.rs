//! What marks prepared transactions and connections as ours.

use amalgam::{HostId, Lsn, TxnId, plain_name};

/// The names that one run of a service gives out.
pub struct Names {
    /// Drawn at random once and kept in the service's log, so it stands for cluster, host and name.
    identity: String,
    /// The number of a record that this run forced as it began. Later runs have greater ones.
    run: Lsn,
    /// For people.
    place: String,
}

impl Names {
    pub fn new(identity: String, run: Lsn, host: HostId, service: &str) -> Self {
        Self { identity, run, place: place(host, service) }
    }

    /// The `application_name` of its connections.
    pub fn application(&self) -> String {
        format!("amalgam:{}:{}", self.identity, self.run)
    }

    /// A name for a prepared transaction, which never recurs and needs no quoting. `position` is where the
    /// log ends now. The part's `serial` tells two parts of one transaction apart.
    pub fn gid(&self, position: Lsn, serial: u64, txn: TxnId) -> String {
        format!("{}:{position}-{}:{}:{txn}", self.application(), serial % 1000, self.place)
    }

    /// The name of the row with which this run signs the database.
    pub fn signature(&self, host: HostId) -> String {
        self.gid(self.run, 0, TxnId::none_at(host))
    }

    /// The name of a bookmark at this position, and a pattern for those of all runs.
    pub fn bookmark(&self, position: Lsn, host: HostId) -> (String, String) {
        let none = TxnId::none_at(host);
        (
            self.gid(position, 1, none),
            format!(
                "^amalgam:{}:[0-9]+:[0-9]+-1:.*:{}$",
                self.identity,
                none.to_string().replace('.', "[.]")
            ),
        )
    }

    /// Whether this run or an earlier one gave the name. A run that was replaced while it stood
    /// still knows nothing of its successor's transactions, and must leave them alone.
    pub fn is_ours(&self, name: &str) -> bool {
        self.run_of(name).is_some_and(|run| run <= self.run)
    }

    /// Whether an earlier run gave the name.
    pub fn is_inherited(&self, name: &str) -> bool {
        self.run_of(name).is_some_and(|run| run < self.run)
    }

    /// Whether any run of this service gave the name.
    pub fn has_our_identity(&self, name: &str) -> bool {
        self.run_of(name).is_some()
    }

    pub fn identity(&self) -> &str {
        &self.identity
    }

    fn run_of(&self, name: &str) -> Option<Lsn> {
        let rest =
            name.strip_prefix("amalgam:")?.strip_prefix(&self.identity)?.strip_prefix(':')?;
        // Anybody can prepare under any name, and ours are pasted into statements.
        let is_plain = rest.chars().all(|it| it.is_ascii_alphanumeric() || ":.@-".contains(it));
        rest.split(':').next().filter(|_| is_plain)?.parse().ok()
    }
}

/// A service and its host, as people see them in gids.
pub fn place(host: HostId, service: &str) -> String {
    format!("{}@{host}", plain_name(service))
}

/// The transaction in one of our gids.
pub fn txn_of(gid: &str) -> Option<TxnId> {
    gid.rsplit(':').next()?.parse().ok()
}

/// Where the log ended when one of our gids was given. Earlier versions did not say.
pub fn position_of(gid: &str) -> Option<Lsn> {
    gid.split(':').nth(3)?.split_once('-')?.0.parse().ok()
}

/// The identity in any service's gid.
pub fn identity_of(gid: &str) -> &str {
    gid.split(':').nth(1).unwrap_or_default()
}

/// The identity and the run in any service's gid.
pub fn tenure_of(gid: &str) -> String {
    Vec::from_iter(gid.split(':').skip(1).take(2)).join(":")
}

/// The service and the host in any service's gid.
pub fn place_of(gid: &str) -> &str {
    gid.split(':').nth(4).unwrap_or_default()
}

/// The same, apart.
pub fn home_of(gid: &str) -> Option<(&str, HostId)> {
    let (service, host) = place_of(gid).split_once('@')?;
    Some((service, host.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_claims_its_own_and_earlier_names_alone() {
        let names = |identity: &str, run| Names::new(identity.into(), run, 3, "bill'ing");
        let gid = names("ab", 7).gid(9, 0, "1.2.3".parse().unwrap());
        assert_eq!(gid, "amalgam:ab:7:9-0:bill-ing@3:1.2.3");
        assert_eq!(position_of(&gid), Some(9));
        let claims = |names: Names| (names.is_ours(&gid), names.is_inherited(&gid));
        assert_eq!(claims(names("ab", 7)), (true, false));
        assert_eq!(claims(names("ab", 70)), (true, true));
        assert_eq!(claims(names("ab", 6)), (false, false));
        assert_eq!(claims(names("a", 7)), (false, false));
        assert!(!names("ab", 7).is_ours("amalgam:ab:7:'; DROP TABLE accounts; --"));
    }

    #[test]
    fn the_longest_gid_fits() {
        let names = Names::new("f".repeat(32), Lsn::MAX, HostId::MAX, &"é".repeat(64));
        let txn = TxnId { birth: HostId::MAX, term: u64::MAX, sequence: u64::MAX };
        assert!(names.gid(Lsn::MAX, 999, txn).len() < 200);
        assert!(names.application().len() < 64);
    }
}
