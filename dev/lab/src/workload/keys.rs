//! Which keys, and so which hosts, are popular.
//!
//! The key of rank `r` has the weight `1 / (r + flattening)`: Zipf's law, levelled at the top. Ranks are
//! dealt out in turn to *hands*, of which a busy host holds three and any other host one. A host is drawn
//! by the weight of its keys, and then a key among them, so the law holds for the cluster as a whole
//! although a transaction keeps to a few hosts.

use rand::{
    Rng, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::SmallRng,
};

use super::{Workload, shape};

const KEYS: f64 = 100e6;

pub struct Keys {
    services: u16,
    /// The host that holds each hand.
    holders: Vec<u16>,
    /// The hands of each host.
    hands: Vec<Vec<usize>>,
    flattening: f64,
    hosts: WeightedIndex<f64>,
}

fn is_busy(host: u16) -> bool {
    host % 4 == 1
}

impl Keys {
    pub fn new(workload: &Workload) -> Self {
        let busy = (0..workload.hosts).filter(|&host| is_busy(host));
        let holders: Vec<u16> = (0..workload.hosts).chain(busy.clone()).chain(busy).collect();
        let mut hands = vec![Vec::new(); workload.hosts as usize];
        holders.iter().enumerate().for_each(|(hand, &host)| hands[host as usize].push(hand));
        let hosts = WeightedIndex::new([1.0]).expect("one weight");
        let mut keys =
            Self { services: workload.services, holders, hands, flattening: KEYS, hosts };
        // The law alone misses by up to a third, as a transaction draws no host or server twice.
        let wanted = workload.hottest_rate / (workload.rate * shape::UPDATE_SHARE);
        let mut share = wanted / shape::SERVERS_MEAN;
        for _ in 0..2 {
            keys.give_hottest(share);
            share *= keys.sample_hottest(workload).map_or(1.0, |touched| wanted / touched);
        }
        keys.give_hottest(share);
        keys
    }

    /// The hottest key has the share `1 / (f · ln(KEYS / f))` of all weight; solves that for `f`.
    fn give_hottest(&mut self, share: f64) {
        let step = |f: f64, _| (1.0 / (share * (1.0 + KEYS / f).ln())).clamp(1.0, KEYS);
        self.flattening = (0..20).fold(1.0, step);
        let weight = |hands: &Vec<usize>| hands.iter().map(|&hand| self.weight(hand)).sum::<f64>();
        self.hosts = WeightedIndex::new(self.hands.iter().map(weight)).expect("positive weights");
    }

    /// The part of all transactions that touch the hottest key, unless that is too rare to sample.
    fn sample_hottest(&self, workload: &Workload) -> Option<f64> {
        const HITS: usize = 400;
        let rng = &mut SmallRng::seed_from_u64(0);
        let mut hits = (1..500_000).filter(|_| {
            let cells = shape::draw_cells(workload, self, self.draw_host(rng), rng);
            cells.iter().any(|&(_, _, rank)| rank == 0)
        });
        hits.nth(HITS - 1).map(|samples| HITS as f64 / f64::from(samples))
    }

    /// The part of all traffic that is `host`'s.
    pub fn share_of(&self, host: u16) -> f64 {
        self.hosts.weight(host as usize).unwrap_or(0.0) / self.hosts.total_weight()
    }

    pub fn draw_host(&self, rng: &mut SmallRng) -> u16 {
        self.hosts.sample(rng) as u16
    }

    /// One of `host`'s keys: its service and its rank.
    pub fn draw_key(&self, host: u16, rng: &mut SmallRng) -> (u16, u64) {
        let hands = &self.hands[host as usize];
        let hand = hands[rng.random_range(0..hands.len())];
        let offset = self.offset(hand);
        let beyond_first = rng.random::<f64>() * self.weight(hand) - 1.0 / offset;
        let place = match beyond_first > 0.0 {
            true => ((0.5 + offset) * beyond_first.exp() - offset).round() as u64,
            false => 0,
        };
        let service = (place + hand as u64) % u64::from(self.services);
        (service as u16, place * self.holders.len() as u64 + hand as u64)
    }

    /// The key at `place` in a hand has a weight in proportion to `1 / (place + offset)`.
    fn offset(&self, hand: usize) -> f64 {
        (hand as f64 + self.flattening) / self.holders.len() as f64
    }

    /// A hand's first key exactly, and the others as an integral.
    fn weight(&self, hand: usize) -> f64 {
        let (offset, places) = (self.offset(hand), KEYS / self.holders.len() as f64);
        1.0 / offset + ((places - 1.0 + offset) / (0.5 + offset)).ln()
    }
}
