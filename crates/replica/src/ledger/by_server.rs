//! A map by the names of servers.
//!
//! Each replica looks a server up twice for each record. A tree would compare a dozen names, each in another place in
//! memory. The hash has a random seed, since users choose the names, but the order does not depend on that.

use std::ops::Deref;

use indexmap::IndexMap;

/// The entries, in the order of their names.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByServer<T>(IndexMap<String, T>);

impl<T> ByServer<T> {
    pub(crate) fn get_mut(&mut self, server: &str) -> Option<&mut T> {
        self.0.get_mut(server)
    }

    pub(crate) fn get_or_insert_with(&mut self, server: &str, new: impl FnOnce() -> T) -> &mut T {
        let at = self.0.get_index_of(server);
        let at = at.unwrap_or_else(|| self.0.insert_sorted(server.into(), new()).0);
        &mut self.0[at]
    }

    pub(crate) fn get_or_default(&mut self, server: &str) -> &mut T
    where
        T: Default,
    {
        self.get_or_insert_with(server, T::default)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&String, &mut T)> {
        self.0.iter_mut()
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.values_mut()
    }
}

impl<T> Deref for ByServer<T> {
    type Target = IndexMap<String, T>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<'a, T> IntoIterator for &'a ByServer<T> {
    type Item = (&'a String, &'a T);
    type IntoIter = indexmap::map::Iter<'a, String, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl<T> FromIterator<(String, T)> for ByServer<T> {
    fn from_iter<I: IntoIterator<Item = (String, T)>>(entries: I) -> Self {
        let mut entries = IndexMap::from_iter(entries);
        entries.sort_unstable_keys();
        Self(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_are_in_the_order_of_their_names_however_they_came() {
        let mut map = ByServer::from_iter([("yard".into(), 1), ("dock".into(), 2)]);
        ["gate", "yard", "bank"].into_iter().for_each(|it| *map.get_or_default(it) += 10);
        let found = map.iter().map(|(name, &count)| (name.as_str(), count));
        assert!(found.eq([("bank", 10), ("dock", 2), ("gate", 10), ("yard", 11)]));
    }
}
