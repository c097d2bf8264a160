//! Finds the knots in what a sweep has gathered, a little in each turn of the event loop, and keeps them within limits.

use std::time::Duration;

use amalgam_wire::{Time, TxnId};
use rustc_hash::FxHashSet;

use super::{
    graph::{Builder, Knots, Queues},
    knot::{Knot, VISITS_PER_NODE, VISITS_PER_TURN},
};

/// Choosing victims takes more than linear time, and for knots with so many waits it takes about a third of the 3 s.
/// The waiters that are too many are turned away as overload.
const KNOT_WAITS_MAX: usize = 1 << 16;
/// Only waits for many holders each come to so many nodes.
const KNOT_NODES_MAX: usize = 4 * KNOT_WAITS_MAX;
/// A knot of up to so many nodes never loses more than one member for the sake of those limits, if one is enough.
const THINNED_NODES_MAX: usize = 1 << 15;
/// What it costs to make a knot and to begin its confirmation, besides its nodes.
const VISITS_PER_KNOT: usize = 128;

/// Those limits assume a core. A host that is short of one stops judging after so long, and turns away the
/// suspects that are left. It never does so if the knots have fewer waits than this.
const JUDGING_TIME_MAX: Duration = Duration::from_millis(1500);
const JUDGED_WAITS_MIN: usize = KNOT_WAITS_MAX / 2;
/// After a pause of this length any of its waits may have ended, so it turns nobody away for them.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Untangling {
    queues: Queues,
    /// Those that are turned away are taken out.
    active: FxHashSet<TxnId>,
    /// None when it is done.
    stage: Option<Stage>,
    turned_away: Vec<TxnId>,
    gathered_at: Time,
    last_turn: Time,
    is_stale: bool,
    is_thinned: bool,
    /// The waits in its large knots.
    waits: usize,
}

enum Stage {
    Building(Box<Builder>),
    /// The knots are too many, so those that one victim undoes are taken out first.
    Thinning(Knots),
    Listing(Knots),
}

impl Untangling {
    /// Its waits were complete at this time, and stale already if its host had been paused.
    pub fn new(queues: Queues, active: FxHashSet<TxnId>, at: Time, is_stale: bool) -> Self {
        Self {
            stage: Some(Stage::Building(Builder::new(queues.clone(), active.clone()).into())),
            queues,
            active,
            turned_away: Vec::new(),
            gathered_at: at,
            last_turn: at,
            is_stale,
            is_thinned: false,
            waits: 0,
        }
    }

    pub fn is_done(&self) -> bool {
        self.stage.is_none()
    }

    pub fn take_turned_away(&mut self) -> Vec<TxnId> {
        std::mem::take(&mut self.turned_away)
    }

    /// When the time for judging the suspects of its knots is up, if it has a limit.
    pub fn give_up_at(&self) -> Option<Time> {
        (self.waits >= JUDGED_WAITS_MIN && !self.is_stale)
            .then_some(self.gathered_at + JUDGING_TIME_MAX)
    }

    /// As many knots as one turn has time for.
    pub fn advance(&mut self, now: Time) -> Vec<Knot> {
        self.is_stale |= now.since(std::mem::replace(&mut self.last_turn, now)) >= STALE_AFTER;
        if let Some(Stage::Building(builder)) = &mut self.stage
            && builder.advance()
        {
            let knots = builder.knots();
            self.limit(knots);
        }
        let (mut found, mut visits) = (Vec::new(), 0);
        while visits < VISITS_PER_TURN {
            let (knots, is_thinning) = match &mut self.stage {
                Some(Stage::Thinning(knots)) => (knots, true),
                Some(Stage::Listing(knots)) => (knots, false),
                Some(Stage::Building(_)) | None => break,
            };
            let Some(knot) = knots.next() else {
                self.stage = is_thinning.then(|| self.build());
                break;
            };
            visits += VISITS_PER_KNOT + knot.size();
            if is_thinning {
                visits += VISITS_PER_NODE * knot.size();
                let Some(sole) = knot.choose_one(now, &mut knot.finder()) else { continue };
                sole.iter().for_each(|it| _ = self.active.remove(&it.precedence.victim));
            }
            found.push(knot);
        }
        found
    }

    fn build(&self) -> Stage {
        Stage::Building(Builder::new(self.queues.clone(), self.active.clone()).into())
    }

    /// If the knots are too large, it begins again without their surplus.
    fn limit(&mut self, mut knots: Knots) {
        let surplus = knots.surplus(KNOT_WAITS_MAX, KNOT_NODES_MAX);
        if surplus.is_empty() {
            self.waits = knots.waits();
            self.stage = Some(Stage::Listing(knots));
        } else if !std::mem::replace(&mut self.is_thinned, true)
            && knots.keep_up_to(THINNED_NODES_MAX)
        {
            self.stage = Some(Stage::Thinning(knots));
        } else {
            surplus.iter().for_each(|txn| _ = self.active.remove(txn));
            self.stage = Some(self.build());
            self.turned_away.extend(surplus.into_iter().filter(|_| !self.is_stale));
        }
    }
}
