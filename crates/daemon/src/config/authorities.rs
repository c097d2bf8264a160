//! Whose signatures count. A retired authority signs nothing any more, since its key may be stolen.
//!
//! A host that was down then still has a certificate of that authority. So the decree *spares* that one certificate, by
//! its digest, and the authority stays a root of TLS only for the sake of those.

use amalgam_wire::fleet::{Decree, Retire, Spared};

use super::Cluster;
use crate::certificate::{Der, Facts, Holder};

/// With their generations, the oldest first.
pub type Authorities = Vec<(u32, Der)>;

impl Cluster {
    /// Those that some good certificate may have come from. See [`Self::is_retired`].
    pub fn authorities(&self, first: &Der) -> Authorities {
        let is_final = |it: &&Retire| it.spared.is_empty();
        let oldest = self.retirements().filter(is_final).map(|it| it.generation).max();
        let later = self.decrees().filter_map(|decree| match decree {
            Decree::Trust(it) => Some((it.generation, it.certificate.to_vec().into())),
            _ => None,
        });
        let mut all = Vec::from_iter([(0, first.clone())].into_iter().chain(later));
        all.retain(|(generation, _)| Some(*generation) >= oldest);
        all.sort_by(|a, b| (a.0, &*a.1).cmp(&(b.0, &*b.1)));
        all
    }

    /// The generation of the oldest authority that may still sign.
    pub fn oldest_signer(&self) -> u32 {
        self.retirements().map(first_kept).max().unwrap_or(0)
    }

    /// The certificates of earlier authorities that are still good.
    pub fn spared(&self) -> Vec<Spared> {
        let generation = self.oldest_signer();
        let mut lists = self.retirements().filter(|it| first_kept(it) == generation);
        let mut spared = lists.next().map_or(Vec::new(), |it| it.spared.clone());
        lists.for_each(|other| spared.retain(|it| other.spared.contains(it)));
        spared
    }

    /// Whether a certificate is void because the authority of this generation has issued it.
    pub fn is_retired(&self, facts: &Facts, generation: u32) -> bool {
        let is_it =
            |it: &Spared| facts.holder == Holder::Host(it.host) && *it.digest == facts.digest;
        generation < self.oldest_signer() && !self.spared().iter().any(is_it)
    }

    fn retirements(&self) -> impl Iterator<Item = &Retire> {
        self.decrees().filter_map(|decree| match decree {
            Decree::Retire(it) => Some(it),
            _ => None,
        })
    }
}

/// Release 0.3.0 put it into a field of its own while hosts could still go back.
fn first_kept(retirement: &Retire) -> u32 {
    retirement.sparing_generation.unwrap_or(retirement.generation)
}
