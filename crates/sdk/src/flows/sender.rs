//! Labels the calls of one owner or handler.

use std::{
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use amalgam_wire::{
    UNNAMED_TASK,
    flows::{CALLERS_MAX, Label, VOTER_FLOW},
};
use smallvec::SmallVec;

use super::history::Head;

/// The flows of one owner or handler, and their batches of overlapping calls.
#[derive(Clone, Default)]
pub struct Sender {
    depth: u8,
    /// The number in the label of its first flow.
    first_flow: u32,
    flows: SmallVec<[Flow; 1]>,
    last_batch: u32,
    /// Another sender may have made calls in the same flows.
    has_forerunner: bool,
    hides_threads: bool,
}

#[derive(Clone, Default)]
struct Flow {
    /// Its calls that have been created, and not yet sent.
    created: u32,
    /// Its calls that have returned.
    returned: u32,
    batch: Option<u32>,
    /// How many calls of that batch have been sent, and the places of those that are outstanding.
    sent: u32,
    outstanding: SmallVec<[u32; 4]>,
    /// Each of its later batches needs a number, even one of a single call.
    is_numbered: bool,
    may_serve_others: bool,
}

impl Sender {
    /// Stands for the flow of calls that use no data, and get no label.
    pub(crate) const NO_FLOW: u32 = u32::MAX;

    /// For the handler of a call that has so many `callers`. An owner takes the default.
    pub fn for_handler(callers: usize) -> Self {
        Self { depth: callers.min(u8::MAX as usize - 1) as u8 + 1, ..Self::default() }
    }

    /// For an owner that takes a transaction over, whose batches must not pass for its forerunner's.
    pub fn for_successor() -> Self {
        let last_batch = getrandom::u32().unwrap_or(u32::MAX) >> 1;
        Self { last_batch, has_forerunner: true, ..Self::default() }
    }

    /// For a voter. `server` tells the servers of this process apart. One that is asked again goes on in its flows.
    pub fn for_voter(server: usize) -> Self {
        static KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let own = KEYS.hash_one((std::process::id(), server)) as u32;
        Self { first_flow: VOTER_FLOW | own >> 2, ..Self::for_successor() }
    }

    /// Its one flow stands for threads that it cannot see. They show only by calls that overlap.
    pub fn hide_threads(&mut self) {
        self.hides_threads = true;
    }

    /// The flow may be a worker that makes calls for several others, one after the other.
    pub fn suspect_worker(&mut self, flow: u32) {
        self.flows[flow as usize].may_serve_others = true;
    }

    /// Numbers a further flow. The first has 0.
    pub fn add_flow(&mut self) -> u32 {
        self.flows.push(Flow { is_numbered: self.has_forerunner, ..Flow::default() });
        self.flows.len() as u32 - 1
    }

    /// The flow has created a call, which it may send later. Returns the date of that, for [`Self::send`].
    pub fn create(&mut self, flow: u32) -> u32 {
        let Some(flow) = self.flows.get_mut(flow as usize) else { return 0 };
        flow.created += 1;
        flow.returned
    }

    /// The `tasks` of a call that is sent now, and its place for [`Self::end`].
    pub fn send(&mut self, number: u32, created_at: u32) -> (Vec<u64>, u32) {
        let Some(flow) = self.flows.get_mut(number as usize) else { return (Vec::new(), 0) };
        flow.created = flow.created.saturating_sub(1);
        let (depth, is_alone) = (self.depth, flow.outstanding.is_empty());
        if is_alone {
            flow.sent = 0;
            flow.batch = (flow.created > 0 || flow.is_numbered).then(|| {
                self.last_batch = self.last_batch.checked_add(1).unwrap_or(1);
                self.last_batch
            });
        } else if flow.batch.is_none() {
            // It joins the flow's first call, which has left without a label.
            flow.batch = Some(0);
        }
        // Further down, servers cannot read labels, and take any for a clash.
        flow.is_numbered |= usize::from(depth) < CALLERS_MAX;
        let (head, own) = (
            Head { place: flow.sent, is_late: created_at != flow.returned },
            self.first_flow + number,
        );
        let mut labels = Vec::new();
        labels.extend((own != 0).then_some(Label {
            is_batch: false,
            depth,
            place: 0,
            number: own,
        }));
        if let Some(number) = flow.batch {
            let place = u8::try_from(head.place);
            labels.push(Label { is_batch: true, depth, place: place.unwrap_or(u8::MAX), number });
            if head.is_late || place.is_err() || flow.outstanding.len() < head.place as usize {
                labels.extend(head.write(depth, &flow.outstanding));
            }
        }
        let is_unnamed = flow.may_serve_others || self.hides_threads && (!is_alone || head.is_late);
        flow.outstanding.push(head.place);
        flow.sent += 1;
        let tasks = labels.into_iter().map(Label::encode).chain(is_unnamed.then_some(UNNAMED_TASK));
        (tasks.collect(), head.place)
    }

    /// The flow's call in this place has returned.
    pub fn end(&mut self, flow: u32, place: u32) {
        if let Some(flow) = self.flows.get_mut(flow as usize) {
            flow.outstanding.retain(|it| *it != place);
            flow.returned = flow.returned.wrapping_add(1);
        }
    }
}
