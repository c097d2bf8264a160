//! Chooses guardians: each replica of a log in another failure domain, none on an edge host, and
//! the duty spread evenly.

use amalgam_wire::HostId;
use anyhow::{Result, bail, ensure};

use super::Site;

/// The first pass leaves the last wards little choice. Later ones let each choose again.
const PASSES: usize = 3;

/// The guardians of each host.
pub(super) fn place(sites: &[Site], replicas: u32) -> Result<Vec<Vec<HostId>>> {
    ensure!(replicas > 0, "a log needs a replica");
    let mut guardians = vec![Vec::new(); sites.len()];
    let mut duties = vec![0; sites.len()];
    for ward in (0..sites.len()).cycle().take(PASSES * sites.len()) {
        for guardian in guardians[ward].drain(..) {
            duties[guardian as usize] -= 1;
        }
        let mut domains = vec![&sites[ward].failure_domain];
        while domains.len() < replicas as usize {
            let Some(guardian) = (ward..sites.len())
                .chain(0..ward)
                .filter(|&host| {
                    !sites[host].edge && !domains.contains(&&sites[host].failure_domain)
                })
                .min_by_key(|&host| duties[host])
            else {
                bail!(
                    "cannot place {replicas} replicas of the log of host {ward}: each needs its own \
                     failure domain, and edge hosts guard nobody, which leaves room for {}",
                    domains.len()
                );
            };
            duties[guardian] += 1;
            domains.push(&sites[guardian].failure_domain);
            guardians[ward].push(guardian as HostId);
        }
    }
    Ok(guardians)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn sites(machines: usize, hosts_each: usize) -> Vec<Site> {
        let site = |host| Site {
            address: ([10, 0, 0, 1], 1).into(),
            failure_domain: format!("machine {}", host / hosts_each),
            edge: false,
        };
        (0..machines * hosts_each).map(site).collect()
    }

    #[test]
    fn replicas_are_in_different_domains_and_the_duty_is_even() {
        for (machines, hosts_each) in [(4, 1), (5, 1), (7, 1), (40, 1), (4, 3), (5, 8), (50, 8)] {
            let sites = sites(machines, hosts_each);
            let mut duties = vec![0; sites.len()];
            for (ward, guardians) in (0..).zip(place(&sites, 4).unwrap()) {
                let replicas = guardians.iter().chain([&ward]);
                let domains: HashSet<_> =
                    replicas.map(|&host| host as usize / hosts_each).collect();
                assert_eq!(domains.len(), 4);
                guardians.iter().for_each(|&guardian| duties[guardian as usize] += 1);
            }
            assert!(duties.iter().all(|&duty| duty == 3), "{machines} machines: {duties:?}");
        }
    }

    #[test]
    fn an_edge_host_has_guardians_but_is_none() {
        let mut sites = sites(5, 1);
        sites[2].edge = true;
        let guardians = place(&sites, 4).unwrap();
        assert_eq!(guardians[2].len(), 3);
        assert!(!guardians.concat().contains(&2));
    }

    #[test]
    fn too_few_domains_are_refused() {
        let error = place(&sites(3, 4), 4).unwrap_err().to_string();
        assert!(error.ends_with("leaves room for 3"), "{error}");
    }
}
