//! What one input costs, in counts that are the same in every run: the allocations that it makes, and their bytes.
//!
//! Nearly every step of the protocol allocates, so the first count stands for time. A loop that only looks does
//! not show in it.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

/// Of one thread, since it began.
#[derive(Clone, Copy, Debug)]
struct Counts {
    steps: usize,
    bytes: usize,
    /// Below zero if it has freed what others allocated.
    held: isize,
    held_max: isize,
}

thread_local! {
    static COUNTS: Cell<Counts> = const { Cell::new(Counts { steps: 0, bytes: 0, held: 0, held_max: 0 }) };
}

/// The libraries that count lose the peak of a round when its inputs are counted within it.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: the system's allocator does all the work, and counting allocates nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Counts { steps, bytes, held, held_max } = COUNTS.get();
        let (bytes, held) = (bytes + layout.size(), held + layout.size() as isize);
        COUNTS.set(Counts { steps: steps + 1, bytes, held, held_max: held_max.max(held) });
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        COUNTS.set(Counts { held: COUNTS.get().held - layout.size() as isize, ..COUNTS.get() });
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The most bytes that this thread has held at once.
pub fn peak_bytes() -> u64 {
    COUNTS.get().held_max as u64
}

/// The most that some work may take.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// Allocations.
    pub steps: usize,
    /// The sum of their sizes, whether or not they are kept.
    pub bytes: usize,
}

impl Allowance {
    /// Does the work, and fails if it took more.
    #[track_caller]
    pub fn spend<T>(self, work: impl FnOnce() -> T) -> T {
        let (before, result, after) = (COUNTS.get(), work(), COUNTS.get());
        let (steps, bytes) = (after.steps - before.steps, after.bytes - before.bytes);
        let fits = steps <= self.steps && bytes <= self.bytes;
        assert!(fits, "{steps} steps and {bytes} bytes are out of proportion: {self:?}");
        result
    }
}
