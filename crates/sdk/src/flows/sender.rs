//! Labels the calls of one owner or handler.

use amalgam_wire::{UNNAMED_TASK, flows::Label};
use smallvec::SmallVec;

/// The flows of one owner or handler, and their batches of overlapping calls.
#[derive(Clone, Default)]
pub struct Sender {
    depth: u8,
    salt: u8,
    flows: SmallVec<[Flow; 1]>,
    last_batch: u32,
    outstanding: u32,
    hides_threads: bool,
    labels_first_flow: bool,
}

#[derive(Clone, Default)]
struct Flow {
    /// Its calls that have been created, and not yet sent.
    created: u32,
    outstanding: u32,
    batch: Option<u32>,
    /// Each of its later batches needs a number, even one of a single call.
    is_numbered: bool,
}

impl Sender {
    /// Stands for the flow of calls that use no data, and get no label.
    pub(crate) const NO_FLOW: u32 = u32::MAX;

    /// For the handler of a call that has so many `callers`. An owner takes the default.
    pub fn for_handler(call: u64, callers: usize) -> Self {
        Self {
            depth: callers.min(u8::MAX as usize - 1) as u8 + 1,
            salt: call as u8,
            ..Self::default()
        }
    }

    /// For an owner that takes a transaction over, whose batches must not pass for its forerunner's.
    pub fn for_successor() -> Self {
        Self { last_batch: getrandom::u32().unwrap_or(u32::MAX) >> 1, ..Self::default() }
    }

    /// Its one flow stands for threads that it cannot see, so any call may get company.
    pub fn hide_threads(&mut self) {
        self.hides_threads = true;
    }

    /// Another flow may run beside the first, which gets a label from now on. A server of 0.3.0 guards
    /// only the reads of calls that have one.
    pub fn label_first_flow(&mut self) {
        self.labels_first_flow = true;
    }

    /// Numbers a further flow. The first has 0.
    pub fn add_flow(&mut self) -> u32 {
        self.flows.push(Flow::default());
        self.flows.len() as u32 - 1
    }

    /// The flow has created a call, which it may send later.
    pub fn create(&mut self, flow: u32) {
        if flow != Self::NO_FLOW {
            self.flows[flow as usize].created += 1;
        }
    }

    /// The `tasks` of a call that is sent now. It `has_queued` if calls go one by one, and it had to wait.
    pub fn send(&mut self, number: u32, has_queued: bool) -> Vec<u64> {
        if number == Self::NO_FLOW {
            return Vec::new();
        }
        let has_rivals = self.hides_threads || self.flows.len() > 1;
        let flow = &mut self.flows[number as usize];
        flow.created = flow.created.saturating_sub(1);
        if flow.outstanding == 0 {
            flow.batch = (flow.created > 0 || flow.is_numbered).then(|| {
                self.last_batch = self.last_batch.checked_add(1).unwrap_or(1);
                self.last_batch
            });
        } else if flow.batch.is_none() {
            // The call that it joins has left without a label. Batch 0 overlaps with all such calls.
            (flow.batch, flow.is_numbered) = (Some(0), true);
        }
        flow.is_numbered |= self.hides_threads;
        let (depth, salt) = (self.depth, self.salt);
        let label = |is_batch, number| Label { is_batch, depth, salt, number }.encode();
        let tasks = [
            (number != 0 || self.labels_first_flow).then(|| label(false, number)),
            flow.batch.map(|it| label(true, it)),
            (has_rivals && (has_queued || self.outstanding > 0)).then_some(UNNAMED_TASK),
        ];
        flow.outstanding += 1;
        self.outstanding += 1;
        tasks.into_iter().flatten().collect()
    }

    /// A call that the flow has sent has returned.
    pub fn end(&mut self, flow: u32) {
        if flow != Self::NO_FLOW {
            self.flows[flow as usize].outstanding -= 1;
            self.outstanding -= 1;
        }
    }
}
