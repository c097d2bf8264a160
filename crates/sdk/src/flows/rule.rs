//! Says whether two uses of the same data are by different flows.

use std::{fmt::Display, sync::Arc};

use amalgam_wire::{
    Abort, HostId, Reason, UNNAMED_TASK,
    flows::{CALLERS_MAX, Label, TASKS_MAX, VOTER_FLOW, handler_number},
    local::Invoke,
};
use rustc_hash::FxHashMap;

use super::history::Head;
use crate::locks::Mode;

/// Begins the detail of a veto of calls that may pass if they are made one after the other. Python knows it too.
pub const RACE: &str = "one of its calls changed a key";

/// How a call has come about: the handlers that have led to it, and the labels of each hop.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Origin {
    /// What stands for its own handler.
    own: u64,
    handlers: u8,
    /// Its `callers`, and then its `tasks`, if it has any.
    numbers: Option<Arc<[u64]>>,
}

/// One flow of a handler at this server.
#[derive(Clone, PartialEq, Eq)]
pub struct User {
    /// The handler's call.
    pub origin: Origin,
    /// The flow's number among the handler's.
    pub flow: u32,
}

/// What a user has done to some data: read it, added to it, or changed it in any other way.
#[derive(Clone, PartialEq, Eq)]
pub struct Use {
    user: User,
    mode: Mode,
    at: u64,
}

/// Why two uses must not touch the same data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clash {
    /// They come from these two flows of the owner, or of the handler at this depth.
    Flows(usize, [u32; 2]),
    /// They come from overlapping calls of this flow.
    Batch(usize, u32),
    /// A handler or a task has made calls here both before and after the other use.
    Interleaved,
    /// The daemons have not passed on enough to tell them apart.
    TooDeep,
}

/// How a use stands to an earlier one.
enum Relation {
    /// Whatever would clash with the earlier one from now on clashes with this one too.
    Follows,
    /// The same, but its call was created before the earlier one's had returned, or may have been.
    FollowsByChance,
    /// They are by parallel calls to this server.
    Parallel,
    /// They are by a handler, and by a call from within it.
    Beside,
    Clashes(Clash),
}

/// What a user did at one depth.
struct Hop {
    flow: u32,
    batch: Option<u32>,
    /// Nothing for the user's own operation.
    callee: Option<u64>,
}

/// The rule, for one transaction at one server, which keeps the uses and knows which of them overlap.
#[derive(Default)]
pub struct Rule {
    /// The number of uses so far.
    now: u64,
    /// When each handler, and each task of 0.3.0, was first seen, and in which call.
    first_seen: FxHashMap<u64, (u64, u64)>,
    /// Until it may have rivals: the call of each of the owner's batches.
    batches: FxHashMap<u32, u64>,
    may_have_rivals: bool,
}

impl Origin {
    /// For a call to a server on this host.
    pub fn of(host: HostId, invoke: &Invoke) -> Self {
        Self::new(host, invoke.call, &invoke.callers, &invoke.tasks)
    }

    /// The same from the fields of its Invoke.
    pub fn new(host: HostId, call: u64, callers: &[u64], tasks: &[u64]) -> Self {
        let callers = &callers[..callers.len().min(CALLERS_MAX)];
        let numbers = (callers.len() + tasks.len() > 0)
            .then(|| callers.iter().chain(tasks).copied().collect());
        Self { own: handler_number(host, call), handlers: callers.len() as u8, numbers }
    }

    /// Whether its call has overlapped with another, of which nothing says that one flow has made both.
    pub(crate) fn has_unnamed_task(&self) -> bool {
        self.tasks().contains(&UNNAMED_TASK)
    }

    fn numbers(&self) -> &[u64] {
        self.numbers.as_deref().unwrap_or_default()
    }

    fn tasks(&self) -> &[u64] {
        &self.numbers()[self.handlers.into()..]
    }

    fn labels(&self) -> impl DoubleEndedIterator<Item = Label> {
        self.tasks().iter().copied().filter_map(Label::decode)
    }

    /// The label of its batch at this depth, and then those of its [history](super::history).
    fn batch_labels(&self, depth: usize) -> impl Iterator<Item = Label> {
        self.labels().filter(move |it| it.is_batch && usize::from(it.depth) == depth)
    }

    fn head(&self, depth: usize) -> Head {
        let mut labels = self.batch_labels(depth);
        let place = labels.next().map_or(0, |it| it.place.into());
        Head::read(labels).map_or(Head { place, is_late: false }, |it| it.0)
    }

    /// Whether another call of its batch at this depth had returned when its own was sent.
    fn was_sent_after(&self, other: &Self, depth: usize) -> bool {
        Head::read(self.batch_labels(depth).skip(1)).is_some_and(|(_, mut returned)| {
            let place = other.head(depth).place;
            returned.any(|it| it.contains(&place))
        })
    }

    /// Its handlers, and the tasks that a caller without labels has named.
    fn parts(&self) -> impl Iterator<Item = u64> {
        let tasks =
            self.tasks().iter().filter(|&&it| it != UNNAMED_TASK && Label::decode(it).is_none());
        self.numbers()[..self.handlers.into()].iter().chain(tasks).copied()
    }

    /// Whether the daemons may have dropped labels of this depth.
    fn is_cut_at(&self, depth: usize) -> bool {
        self.tasks().len() >= TASKS_MAX
            && self.labels().next_back().is_some_and(|last| usize::from(last.depth) <= depth)
    }
}

impl User {
    fn hop(&self, depth: usize) -> Hop {
        let (origin, handlers) = (&self.origin, usize::from(self.origin.handlers));
        if depth > handlers {
            return Hop { flow: self.flow, batch: None, callee: None };
        }
        let label = |is_batch| {
            let mut labels = origin.labels();
            labels.find(|it| usize::from(it.depth) == depth && it.is_batch == is_batch)
        };
        Hop {
            flow: label(false).map_or(0, |it| it.number),
            batch: label(true).map(|it| it.number),
            callee: Some(if depth < handlers { origin.numbers()[depth] } else { origin.own }),
        }
    }

    /// The first hop at which they differ decides.
    fn relation_to(&self, earlier: &Self) -> Relation {
        let origins = [&self.origin, &earlier.origin];
        if self.origin.own == earlier.origin.own {
            let depth = usize::from(self.origin.handlers) + 1;
            return match self.flow == earlier.flow {
                true => Relation::Follows,
                false => Relation::Clashes(Clash::Flows(depth, [earlier.flow, self.flow])),
            };
        }
        for depth in 0..CALLERS_MAX {
            let (ours, theirs) = (self.hop(depth), earlier.hop(depth));
            if ours.callee == theirs.callee {
                continue;
            }
            if origins.iter().any(|it| it.is_cut_at(depth)) {
                return Relation::Clashes(Clash::TooDeep);
            }
            if (ours.flow >= VOTER_FLOW) != (theirs.flow >= VOTER_FLOW) {
                return Relation::Follows;
            }
            if ours.flow != theirs.flow {
                return Relation::Clashes(Clash::Flows(depth, [theirs.flow, ours.flow]));
            }
            let is_one_batch = ours.batch.or(theirs.batch).is_some()
                && ours.batch.unwrap_or(0) == theirs.batch.unwrap_or(0);
            let are_calls_to_here = origins.iter().all(|it| usize::from(it.handlers) == depth);
            return match (ours.callee, theirs.callee) {
                (None, _) => Relation::Beside,
                (_, None) => Relation::Follows,
                _ if !is_one_batch || self.origin.was_sent_after(&earlier.origin, depth) => {
                    match self.origin.head(depth).is_late {
                        true => Relation::FollowsByChance,
                        false => Relation::Follows,
                    }
                }
                _ if are_calls_to_here => Relation::Parallel,
                _ => Relation::Clashes(Clash::Batch(depth, ours.flow)),
            };
        }
        let is_plain = |it: &Self| {
            let is_deep = |label: Label| usize::from(label.depth) >= CALLERS_MAX;
            it.flow == 0 && !it.origin.is_cut_at(CALLERS_MAX) && !it.origin.labels().any(is_deep)
        };
        match is_plain(self) && is_plain(earlier) {
            true => Relation::Follows,
            false => Relation::Clashes(Clash::TooDeep),
        }
    }
}

impl Use {
    /// Whether both are by one flow of one handler, and of one kind.
    pub fn is_like(&self, other: &Self) -> bool {
        self.mode == other.mode && self.user == other.user
    }

    pub(super) fn mode(&self) -> Mode {
        self.mode
    }

    /// What stands for the call in which it was made.
    pub(super) fn call(&self) -> u64 {
        self.user.origin.own
    }

    /// Whether its call was created once that of the earlier use had returned, and so may rest on its reply.
    pub(super) fn may_rest_on(&self, earlier: &Self) -> bool {
        self.call() != earlier.call()
            && matches!(self.user.relation_to(&earlier.user), Relation::Follows)
    }

    /// Whether its call might just as well have come before that of the earlier use.
    pub(super) fn has_raced_with(&self, earlier: &Self) -> bool {
        let relation = self.user.relation_to(&earlier.user);
        matches!(relation, Relation::Parallel | Relation::FollowsByChance)
    }
}

impl Rule {
    /// Dates a use that is made now. [`Mode::Shared`] stands for a read.
    pub fn begin(&mut self, user: &User, mode: Mode) -> Use {
        self.now += 1;
        self.may_have_rivals =
            self.may_have_rivals || user.flow != 0 || !self.is_lone(&user.origin);
        for part in user.origin.parts() {
            self.first_seen.entry(part).or_insert((self.now, user.origin.own));
        }
        Use { user: user.clone(), mode, at: self.now }
    }

    /// Whether it is a call by the owner's first flow, and the only one of its batch so far.
    fn is_lone(&mut self, origin: &Origin) -> bool {
        match (origin.handlers, origin.tasks()) {
            (0, []) => true,
            (0, &[task]) => Label::decode(task).is_some_and(|it| {
                it.is_batch
                    && it.number != 0
                    && *self.batches.entry(it.number).or_insert(origin.own) == origin.own
            }),
            _ => false,
        }
    }

    /// Whether all uses so far were by the owner's own calls, one at a time, so that none can clash.
    pub fn has_seen_one_flow(&self) -> bool {
        !self.may_have_rivals
    }

    /// Why a use must not touch what an earlier one has, if it must not.
    pub fn clash(&self, later: &Use, earlier: &Use) -> Option<Clash> {
        let commute = later.mode == earlier.mode && later.mode != Mode::Exclusive;
        match (!commute).then(|| self.relation(later, earlier))? {
            Relation::Clashes(clash) => Some(clash),
            _ => None,
        }
    }

    /// Whether an earlier use of the same data need not be kept beside this one.
    pub fn replaces(&self, later: &Use, earlier: &Use) -> bool {
        later.mode.covers(earlier.mode)
            && matches!(
                self.relation(later, earlier),
                Relation::Follows | Relation::FollowsByChance
            )
    }

    /// A caller on 0.3.0's SDK, or on none, sends no labels. Its parts are known to be parallel once they interleave.
    fn relation(&self, later: &Use, earlier: &Use) -> Relation {
        let (ours, theirs) = (&later.user.origin, &earlier.user.origin);
        let runs_around = |part: u64| {
            let (first_at, first_call) = self.first_seen[&part];
            first_at < earlier.at
                && first_call != ours.own
                && part != theirs.own
                && !theirs.numbers().contains(&part)
        };
        match later.user.relation_to(&earlier.user) {
            Relation::Clashes(clash) => Relation::Clashes(clash),
            _ if ours.parts().any(runs_around) => Relation::Clashes(Clash::Interleaved),
            relation => relation,
        }
    }
}

impl Clash {
    /// The veto of a transaction whose flows have met at `what`.
    pub fn veto(self, what: impl Display) -> Abort {
        let caller = |depth| match depth {
            0 if matches!(self, Self::Batch(_, VOTER_FLOW..)) => "a voter".to_owned(),
            0 => "the owner".to_owned(),
            _ => format!("a handler at depth {depth}"),
        };
        let one_by_one = "make such calls one after the other";
        let detail = match self {
            Self::Flows(0, [one, _]) if one >= VOTER_FLOW => format!(
                "two voters, or two flows of one, both use {what}, and one changes it: only add to it, \
                 or do these steps in the servers' handlers"
            ),
            Self::Flows(depth, [one, other]) => format!(
                "flows {one} and {other} of {} both use {what}, and one changes it: do these steps \
                 in one flow, only add to it, or give both one `shared()` handle and order them yourself",
                caller(depth)
            ),
            Self::Batch(depth, flow) => format!(
                "{RACE} that another uses: two parallel calls by flow {flow} of {} both lead to \
                 {what}: {one_by_one}",
                caller(depth)
            ),
            Self::Interleaved => format!(
                "{RACE} that another uses: two parallel handlers or tasks both use {what}: {one_by_one}"
            ),
            Self::TooDeep => format!(
                "two calls use {what}, and one changes it. They are nested too deeply to tell their \
                 flows apart: fan out within the first {CALLERS_MAX} hops, and less often"
            ),
        };
        Abort::new(Reason::Vetoed, detail)
    }
}
