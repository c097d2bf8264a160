//! How much memory a store needs to start, by the bytes that it has allocated.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    time::Duration,
};

use amalgam::{
    Bytes, TxnId,
    store::{Durability, Machine, Operation, Step},
};
use amalgam_wire::local::{
    Attached, CheckpointWanted, End, Forced, Invoke, LogRecord, Notice, Prepare, Request, Scanned,
};

const ROWS: u64 = 250_000;
const ROWS_PER_COMMIT: u64 = 100;
const PAGE_BYTES: usize = 256 << 10;

thread_local! {
    /// What this thread holds, and the most that it has.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    let (held, peak) = BYTES.get();
    BYTES.set((held + bytes, peak.max(held + bytes)));
}

// SAFETY: both methods pass their arguments on as they are.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Default)]
struct Log {
    records: Vec<LogRecord>,
    tail: u64,
    is_forcing: bool,
}

impl Log {
    fn start(&mut self) -> Machine {
        let mut machine = Machine::new("store", Durability::Recoverable);
        let (tail, next) = (self.tail, self.records.len() as u64);
        self.tell(&mut machine, Attached { tail, next, ..Attached::default() });
        assert!(machine.is_serving());
        machine
    }

    fn tell(&mut self, machine: &mut Machine, notice: impl Into<Notice>) {
        machine.handle_notice(&notice.into()).unwrap();
        while let Some(request) = machine.poll_request(Duration::ZERO) {
            match request {
                Request::Scan(scan) => machine.handle_notice(&self.page(scan.from).into()).unwrap(),
                Request::Write(it) => {
                    let (lsn, txn, data) = (it.lsn, it.txn, it.data);
                    self.records.push(LogRecord { lsn, txn, data, aborted: false });
                }
                Request::Force(_) => self.is_forcing = true,
                Request::MoveTail(tail) => self.tail = tail.lsn,
                _ => {}
            }
        }
    }

    /// A copy, as from a socket.
    fn page(&self, from: u64) -> Scanned {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for record in &self.records[from as usize..] {
            if bytes >= PAGE_BYTES {
                return Scanned { tag: 1, records, next: Some(record.lsn) };
            }
            bytes += record.data.len();
            records.push(LogRecord { data: Bytes::copy_from_slice(&record.data), ..*record });
        }
        Scanned { tag: 1, records, next: None }
    }

    /// Rows of 32 bytes, scattered over the keys.
    fn write(&mut self, machine: &mut Machine, rows: std::ops::Range<u64>, value: Option<Bytes>) {
        for first in rows.step_by(ROWS_PER_COMMIT as usize) {
            let txn = TxnId { birth: 0, term: 1, sequence: self.records.len() as u64 };
            self.tell(machine, Invoke { txn, ..Invoke::default() });
            for row in first..first + ROWS_PER_COMMIT {
                let key = u128::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
                let write = Operation::Write(key.to_be_bytes().to_vec().into(), value.clone());
                assert_eq!(machine.execute(Duration::ZERO, txn, &write), Step::Done(None));
            }
            self.tell(machine, Prepare { txn, keep_locks: None });
            self.tell(machine, End { txn, committed: true, reason: None });
        }
    }

    /// Lets a checkpoint write so many chunks at most.
    fn checkpoint(&mut self, machine: &mut Machine, chunks: usize) {
        self.tell(machine, CheckpointWanted {});
        for _ in 1..chunks {
            if std::mem::take(&mut self.is_forcing) {
                self.tell(machine, Forced { tag: 1 });
            }
        }
    }

    /// The peak of a start, as a multiple of what this machine holds.
    fn restart(&mut self, machine: Machine) -> (Machine, f64) {
        let (with, _) = BYTES.get();
        drop(machine);
        let (without, _) = BYTES.get();
        BYTES.set((without, without));
        let machine = self.start();
        (machine, (BYTES.get().1 - without) as f64 / (with - without) as f64)
    }
}

#[test]
fn a_restart_needs_at_most_half_as_much_again_as_the_running_store() {
    let (mut log, value) = (Log::default(), Some(Bytes::from(vec![7; 16])));
    let mut machine = log.start();
    let mut restart = |log: &mut Log, when: &str, before: &dyn Fn(&mut Log, &mut Machine)| {
        before(log, &mut machine);
        let old = std::mem::replace(&mut machine, Machine::new("", Durability::Volatile));
        let peak;
        (machine, peak) = log.restart(old);
        println!("{when}: {peak:.2}");
        assert!(peak <= 1.5, "{when}, it needs {peak:.2} times as much");
    };
    restart(&mut log, "with redo only", &|log, it| log.write(it, 0..ROWS, value.clone()));
    restart(&mut log, "after a checkpoint", &|log, it| log.checkpoint(it, usize::MAX >> 48));
    restart(&mut log, "after rows have come and gone", &|log, it| {
        for first in (ROWS..2 * ROWS).step_by(1000) {
            log.write(it, first..first + 1000, value.clone());
            log.write(it, first..first + 1000, None);
        }
    });
    restart(&mut log, "early in a checkpoint", &|log, it| log.checkpoint(it, 3));
    restart(&mut log, "late in a checkpoint", &|log, it| log.checkpoint(it, 25));
    assert!(log.tail < log.records.len() as u64 - 1000, "that checkpoint has ended");
}
