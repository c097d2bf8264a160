//! The room that is left at the ends of segments, because the next frame did not fit. Cleaning does not win it back.

use std::collections::BTreeMap;

use super::format::Position;

/// Of the segments that have ended, as far as this run has written or read them.
#[derive(Default)]
pub struct Slack {
    by_segment: BTreeMap<u64, u32>,
    bytes: u64,
}

impl Slack {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Says that a segment's frames reach at least this far.
    pub fn note(&mut self, end: Position, segment_bytes: u32) {
        let known = self.by_segment.get(&end.segment).copied().unwrap_or(u32::MAX);
        let unused = segment_bytes.saturating_sub(end.offset).min(known);
        self.bytes += u64::from(unused);
        self.bytes -= self.by_segment.insert(end.segment, unused).map_or(0, u64::from);
    }

    pub fn forget_below(&mut self, floor: u64) {
        let released = self.by_segment.extract_if(..floor, |_, _| true);
        self.bytes -= released.map(|(_, unused)| u64::from(unused)).sum::<u64>();
    }
}
