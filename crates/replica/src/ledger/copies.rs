//! What a log says of the services that fail over.

use std::collections::BTreeMap;

use amalgam_wire::record::{Adopted, ServiceCopy, ServiceImage};

/// By the name of each service's server.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Copies(pub(super) BTreeMap<String, ServiceImage>);

impl Copies {
    /// The servers that belong to services.
    pub fn servers(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// Whether this server is one of those.
    pub fn contains(&self, server: &str) -> bool {
        self.0.contains_key(server)
    }

    /// How many claims to the service its host has answered.
    pub fn yields(&self, server: &str) -> u64 {
        self.0.get(server).map_or(0, |it| it.yields)
    }

    pub(super) fn get(&self, server: &str) -> Option<&ServiceCopy> {
        self.0.get(server)?.copy.as_ref()
    }

    pub(super) fn count_yield(&mut self, server: &str) {
        let service = self.entry(server);
        service.yields = service.yields.saturating_add(1);
    }

    /// After the claim's epoch, another host may have been told that this log has no such copy.
    pub(super) fn adopt(&mut self, adopted: &Adopted, term: u64) {
        let Adopted { server, copy, .. } = adopted;
        if (adopted.term, adopted.yields) == (term, self.yields(server))
            || planted!("adopted-in-a-later-epoch")
        {
            self.entry(server).copy = Some(copy.clone());
        }
    }

    pub(super) fn discard(&mut self, server: &str) {
        self.entry(server).copy.iter_mut().for_each(|it| it.is_whole = false);
    }

    fn entry(&mut self, server: &str) -> &mut ServiceImage {
        self.0.entry(server.into()).or_default()
    }
}
