//! A map by hosts, for tables that have a row for nearly every host.
//!
//! Each replica looks several rows up for each transaction. In a fleet of hundreds, a tree would take a dozen misses of
//! the processor's cache for each, and this takes one if no row is missing.

use amalgam_wire::HostId;

/// The rows, in the order of their hosts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByHost<T>(Vec<(HostId, T)>);

impl<T> ByHost<T> {
    pub fn get(&self, host: HostId) -> Option<&T> {
        Some(&self.0[self.find(host).ok()?].1)
    }

    pub fn get_or_default(&mut self, host: HostId) -> &mut T
    where
        T: Default,
    {
        let at = self.find(host).unwrap_or_else(|at| {
            self.0.insert(at, (host, T::default()));
            at
        });
        &mut self.0[at].1
    }

    pub fn remove(&mut self, host: HostId) {
        if let Ok(at) = self.find(host) {
            self.0.remove(at);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (HostId, &T)> {
        self.0.iter().map(|(host, row)| (*host, row))
    }

    /// Where its row is, or would be. That is at the host's own number, less at most one for each host that has none.
    fn find(&self, host: HostId) -> Result<usize, usize> {
        let rows = &self.0[..self.0.len().min((host as usize).saturating_add(1))];
        let Some(&(last, _)) = rows.last().filter(|&&(last, _)| host <= last) else {
            return Err(rows.len());
        };
        let first = (rows.len() - 1).saturating_sub((last - host) as usize);
        let near = &rows[first..];
        near.binary_search_by_key(&host, |&(host, _)| host)
            .map(|at| first + at)
            .map_err(|at| first + at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_is_found_whichever_others_have_rows() {
        let hosts = [0, 1, 2, 3, 4, 6, 7, 400, HostId::MAX];
        for chosen in 0..1 << hosts.len() {
            let has_row = |at: &usize| chosen >> at & 1 == 1;
            let mut map = ByHost::default();
            (0..hosts.len())
                .rev()
                .for_each(|at| *map.get_or_default(hosts[at * 4 % 9]) = at * 4 % 9);
            (0..hosts.len()).filter(|at| !has_row(at)).for_each(|at| map.remove(hosts[at]));
            for (at, &host) in hosts.iter().enumerate() {
                assert_eq!(map.get(host), Some(&at).filter(|at| has_row(at)));
                assert_eq!(map.find(host), map.0.binary_search_by_key(&host, |it| it.0));
            }
            assert!(map.iter().is_sorted());
        }
    }
}
