//! How a call says which flow has made it. Daemons pass its `tasks` on, and add those of each further hop.

use crate::HostId;

/// A daemon names so many of the handlers that have led to a call.
pub const CALLERS_MAX: usize = 16;
/// And it passes on so many numbers in `tasks`, the outermost first.
pub const TASKS_MAX: usize = 32;

/// The top 16 bits of a label. Its lowest bit is 0, which that of 0.3.0's numbers for tasks never is.
const TAG: u64 = 0xf10e;

/// The flows of voters have the numbers from here on. They call at the owner's depth, after all of its flows.
pub const VOTER_FLOW: u32 = 1 << 31;

/// The batches of plans have the numbers from here on, which no other owner reaches.
const PLAN_BATCH: u32 = u32::MAX - crate::PLAN_CALLS_MAX as u32;

/// One number of a call's `tasks`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Whether it names a batch of overlapping calls, and not a flow.
    pub is_batch: bool,
    /// 0 for the owner, 1 for a handler that it has called, and so on up to [`CALLERS_MAX`].
    pub depth: u8,
    /// For a batch: how many of its calls were sent before this one.
    pub place: u8,
    /// Of the flow or the batch, among those of its owner or handler.
    pub number: u32,
}

impl Label {
    /// For the call in this place of a plan. All are one batch, unless they go one by one.
    pub fn of_plan(place: u8, is_alone: bool) -> Self {
        let number = PLAN_BATCH + if is_alone { u32::from(place) } else { 0 };
        Self { is_batch: true, depth: 0, place, number }
    }

    /// The place in its plan of the call that has led to one with these `tasks`, if it is a plan's.
    pub fn place_in_plan(tasks: &[u64]) -> Option<u32> {
        let outermost = Self::decode(*tasks.first()?)?;
        (outermost.is_batch && outermost.depth == 0 && outermost.number >= PLAN_BATCH)
            .then_some(outermost.place.into())
    }

    /// As it stands in `tasks`.
    pub fn encode(self) -> u64 {
        let Self { is_batch, depth, place, number } = self;
        TAG << 48
            | u64::from(is_batch) << 47
            | u64::from(depth.min(CALLERS_MAX as u8)) << 41
            | u64::from(place) << 33
            | u64::from(number) << 1
    }

    /// Nothing for a number that is no label.
    pub fn decode(task: u64) -> Option<Self> {
        (task >> 48 == TAG && task & 1 == 0).then_some(Self {
            is_batch: task >> 47 & 1 == 1,
            depth: (task >> 41) as u8 & 0x3f,
            place: (task >> 33) as u8,
            number: (task >> 1) as u32,
        })
    }
}

/// What stands for a call's handler in the `callers` of the calls that are made from within it.
pub fn handler_number(host: HostId, call: u64) -> u64 {
    call ^ u64::from(host).reverse_bits()
}
