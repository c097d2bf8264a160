//! A service that moves between hosts, after a failure or on purpose. **The daemon does not do this yet.**
//!
//! `journal/service-failover.md` has the design. Small scenarios are explored in full, and a large one plays seeds.

mod claim;
mod lists;
mod tests;
mod world;

use stateright::{Model, Property};

use self::{
    claim::Step,
    world::{Budget, Event, World},
};

const FRESH: &str = "a reply shows every commit and nothing else";
const LOCKED: &str = "what a commit has read was not overwritten before it";
const KEPT: &str = "some log has a whole copy";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The commit protocol has this rule already.
    ProveReturns,
    CloseInEachTerm,
    /// And not by a counter in memory.
    NameClaimsByEpoch,
    ClaimInAForcedEpoch,
    /// And not a majority of them.
    AskEveryGroup,
    /// And not any replica, from its ledger.
    OnlyALeaderAnswers,
    DrainWriters,
    DrainReaders,
    YieldEndsOwnClaim,
    /// And do not only confirm the lead.
    ForceTheYield,
    /// And not the host's own.
    TakeTheNewestCopy,
    FenceWriters,
    /// The log does not show them.
    FenceReaders,
    ReadAfterTheFence,
    SettleDoubts,
    CollectRedo,
    CloseOwnGapFirst,
    /// Discard what an earlier import has left.
    ImportAfresh,
    NumberTheCopyLast,
    AdoptInTheClaimsEpoch,
    ForceBeforeOpening,
    KeepUntilAdopted,
}

#[derive(Clone, Copy, Debug)]
struct Failover {
    /// How many may run the service.
    hosts: usize,
    budget: Budget,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    World(Event),
    Host(usize, Step),
}

impl Failover {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for Failover {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.budget)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use {Event::*, Step::*};
        let mut events = vec![RollBack];
        for host in 0..self.hosts {
            let others = (0..self.hosts).filter(|&other| other != host);
            let steps = others.flat_map(|other| [AnswerFrom(other), Hear(other)]);
            let steps = steps.chain([Claim, YieldToAStrayClaim, Advance, DropOldCopy]);
            actions.extend(steps.map(|step| Action::Host(host, step)));
            events.extend([HearOutcome(host), Force(host), CloseGap(host), Snapshot(host)]);
            events.extend([false, true].map(|writes| Call { host, writes }));
            events.extend([false, true].map(|loses_memory| TakeOver { host, loses_memory }));
            events.extend([false, true].map(|has_restarted| Return { host, has_restarted }));
        }
        for txn in 0..world.txns.len() {
            events.extend([false, true].map(|commits| Decide { txn, commits }));
            events.push(ReleasePart(txn));
        }
        actions.extend(events.into_iter().map(Action::World));
    }

    fn next_state(&self, old: &World, action: Action) -> Option<World> {
        let mut world = old.clone();
        match action {
            Action::World(event) => world.handle_event(self, event)?,
            Action::Host(host, step) => world.take_step(self, host, step)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |model: &Self, it: &World| {
                let mut replying = (0..model.hosts).filter(|&host| it.would_reply(model, host));
                replying.all(|host| it.daemons[host].ledger.records == it.history)
            }),
            Property::always(LOCKED, |_, it: &World| !it.committed_stale_read),
            Property::always(KEPT, |_, it: &World| {
                it.groups.iter().any(|group| group.forced.number.is_some())
            }),
            Property::sometimes(
                "a standby serves a commit of the first host",
                |model, it: &World| {
                    it.would_reply(model, 1) && it.history.iter().any(|&txn| it.txns[txn].host == 0)
                },
            ),
        ]
    }
}
