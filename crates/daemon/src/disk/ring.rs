//! Forces without a thread: the event loop hands io_uring one direct, synchronous write of whole
//! pages, and hears of its end through the poller.
//!
//! The first page of a force usually holds durable frames. They are written again as they were, just
//! as the page cache would do, so whichever sectors a power loss lets through, they stay.
//!
//! Trouble with the ring says nothing of the disk. A force that the kernel does not take is submitted again,
//! and one that it takes but does not write is left to a thread.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, ErrorKind},
    mem::ManuallyDrop,
    os::{
        fd::{AsRawFd, BorrowedFd},
        unix::fs::FileExt,
    },
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::Duration,
};

use amalgam_core::log::{DiskReply, Force, PAGE_BYTES, Storage};
use io_uring::{IoUring, Probe, opcode::Write, types::Fd};
use mio::Waker;
use nix::libc;
use rustc_hash::FxHashMap;

use super::Files;
use crate::poller::{Poller, Source};

const PAGE: usize = PAGE_BYTES as usize;

/// With these the kernel says that it is busy or short of memory, or that it has called a write off.
const TRANSIENT: [i32; 5] = [libc::EAGAIN, libc::EBUSY, libc::EINTR, libc::ENOMEM, libc::ECANCELED];
const RESUBMIT_PAUSE: Duration = Duration::from_millis(1);
/// After so many refusals in a row, threads do all forces.
const REFUSALS_MAX: u32 = 200;

pub struct Ring {
    ring: IoUring,
    /// Hands the kernel the writes in the ring. Tests replace it.
    enter: fn(&IoUring) -> io::Result<usize>,
    /// The keys of the writes in the ring that the kernel has yet to take, oldest first.
    untaken: VecDeque<u64>,
    refusals: u32,
    /// The ring still holds writes that threads have done since, so it is never entered again.
    is_given_up: bool,
    /// The forces that are left to threads.
    declined: VecDeque<Force>,
    /// By lane.
    tails: [Option<Tail>; 2],
    /// By lane, the forces that wait until the first of them has its tail.
    waiting: [VecDeque<Force>; 2],
    /// To open a file and read its last page may block, so a thread does that.
    errands: Sender<Errand>,
    opened: Receiver<(Lane, io::Result<Tail>)>,
    /// By offset and lane. Never dropped, since the kernel would then write freed memory over good frames.
    under_way: ManuallyDrop<FxHashMap<u64, UnderWay>>,
    /// The answers for copies that are durable, each with the key of the other. One alone changes nothing.
    half_done: Vec<(u64, DiskReply)>,
    /// That of small writes which are over.
    spare_memory: Vec<Vec<u8>>,
}

/// A force, with the memory and the file that the kernel needs for it.
type UnderWay = (Force, Pages, Arc<File>);

enum Errand {
    /// A lane's file, whose next force starts at this offset.
    Open(Lane, u64, u64),
    WakeAfterPause,
}

/// Which of a force's two copies a write is.
#[derive(Clone, Copy)]
pub enum Lane {
    Log,
    Mirror,
}

/// Where the last force ended.
struct Tail {
    file: u64,
    handle: Arc<File>,
    end: u64,
    /// The bytes between the start of that page and `end`.
    page: Vec<u8>,
}

impl Tail {
    /// Once for each segment.
    fn open(files: &mut Files, file: u64, end: u64) -> io::Result<Self> {
        let mut page = vec![0; end as usize % PAGE];
        files.read(file, end - page.len() as u64, &mut page)?;
        Ok(Self { file, handle: files.open_direct(file)?.into(), end, page })
    }
}

/// Whole pages, at an address that direct I/O accepts.
struct Pages(Vec<u8>);

impl Pages {
    fn zeroed(len: usize, mut memory: Vec<u8>) -> Self {
        memory.clear();
        memory.resize(len.next_multiple_of(PAGE) + PAGE, 0);
        Self(memory)
    }

    fn bytes(&mut self) -> &mut [u8] {
        let (skip, len) = (self.0.as_ptr().align_offset(PAGE), self.0.len() - PAGE);
        &mut self.0[skip..][..len]
    }
}

impl Ring {
    /// Fails where the kernel, its sandbox or the file system does not allow this.
    pub fn new(mut files: Files, poller: &Poller, waker: Arc<Waker>) -> io::Result<Self> {
        // SAFETY: it takes a number alone.
        #[allow(unsafe_code)]
        check_page_size(unsafe { libc::sysconf(libc::_SC_PAGESIZE) })?;
        let (ring, mut operations) = (IoUring::new(8)?, Probe::new());
        ring.submitter().register_probe(&mut operations)?;
        let &(file, len) = files.list()?.first().ok_or(ErrorKind::NotFound)?;
        if !operations.is_supported(Write::CODE) || !len.is_multiple_of(PAGE as u64) {
            return Err(ErrorKind::Unsupported.into());
        }
        files.open_direct(file)?.read_exact_at(Pages::zeroed(PAGE, Vec::new()).bytes(), 0)?;
        // SAFETY: the ring is open for the whole call.
        #[allow(unsafe_code)]
        poller.watch(unsafe { BorrowedFd::borrow_raw(ring.as_raw_fd()) }, Source::Wake)?;
        let ((errands, wanted), (done, opened)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("open".into()).spawn(move || {
            for errand in wanted {
                match errand {
                    Errand::Open(lane, file, end) => {
                        _ = done.send((lane, Tail::open(&mut files, file, end)))
                    }
                    Errand::WakeAfterPause => thread::sleep(RESUBMIT_PAUSE),
                }
                waker.wake().expect("an eventfd can be written");
            }
        })?;
        Ok(Self {
            ring,
            enter: IoUring::submit,
            untaken: VecDeque::new(),
            refusals: 0,
            is_given_up: false,
            declined: VecDeque::new(),
            tails: Default::default(),
            waiting: Default::default(),
            errands,
            opened,
            under_way: Default::default(),
            half_done: Vec::new(),
            spare_memory: Vec::new(),
        })
    }

    pub fn submit(&mut self, lane: Lane, force: Force) -> io::Result<()> {
        if self.is_given_up {
            self.declined.push_back(force);
            return Ok(());
        }
        let (file, offset) = (force.file, u64::from(force.offset));
        let (tail, waiting) = (&mut self.tails[lane as usize], &mut self.waiting[lane as usize]);
        tail.take_if(|tail| (tail.file, tail.end) != (file, offset));
        let Some(Tail { handle, end, page, .. }) = tail else {
            if waiting.is_empty() {
                self.errands.send(Errand::Open(lane, file, offset)).map_err(io::Error::other)?;
            }
            waiting.push_back(force);
            return Ok(());
        };
        let (start, len) = (offset - page.len() as u64, page.len() + force.bytes.len());
        let mut pages = Pages::zeroed(len, self.spare_memory.pop().unwrap_or_default());
        let bytes = pages.bytes();
        bytes[..page.len()].copy_from_slice(page);
        bytes[page.len()..len].copy_from_slice(&force.bytes);
        let kept = page.len() + force.frame_bytes;
        bytes[kept - kept % PAGE..kept].clone_into(page);
        *end = start + kept as u64;

        let write = Write::new(Fd(handle.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
        let key = 2 * offset + lane as u64;
        let write = write.offset(start).build().user_data(key);
        self.under_way.insert(key, (force, pages, handle.clone()));
        // SAFETY: `under_way` keeps the pages and the file until the kernel has answered, or until the
        // ring is given up before the kernel has seen this write.
        #[allow(unsafe_code)]
        unsafe { self.ring.submission().push(&write) }.map_err(io::Error::other)?;
        self.untaken.push_back(key);
        self.hand_over()
    }

    fn hand_over(&mut self) -> io::Result<()> {
        let error = (self.enter)(&self.ring).err();
        self.untaken.drain(..self.untaken.len() - self.ring.submission().len());
        self.refusals = if self.untaken.is_empty() { 0 } else { self.refusals + 1 };
        let is_transient =
            |it: &io::Error| it.raw_os_error().is_some_and(|it| TRANSIENT.contains(&it));
        if self.untaken.is_empty() {
            return Ok(());
        } else if self.refusals < REFUSALS_MAX && error.as_ref().is_none_or(is_transient) {
            return self.errands.send(Errand::WakeAfterPause).map_err(io::Error::other);
        }
        tracing::warn!(?error, "io_uring takes no more writes; using threads");
        self.is_given_up = true;
        let untaken = self.untaken.drain(..).filter_map(|key| self.under_way.remove(&key));
        self.declined.extend(untaken.map(|(force, ..)| force));
        Ok(())
    }

    /// Submits the forces that the kernel did not take, and those whose files are open by now.
    pub fn resume(&mut self) -> io::Result<()> {
        if !self.untaken.is_empty() {
            self.hand_over()?;
        }
        while let Ok((lane, tail)) = self.opened.try_recv() {
            self.tails[lane as usize] = Some(tail?);
            for force in std::mem::take(&mut self.waiting[lane as usize]) {
                self.submit(lane, force)?;
            }
        }
        Ok(())
    }

    pub fn poll_reply(&mut self) -> Option<DiskReply> {
        loop {
            let whole = self.half_done.iter().position(|it| !self.under_way.contains_key(&it.0));
            if let Some(at) = whole {
                return Some(self.half_done.swap_remove(at).1);
            }
            let answer = self.ring.completion().next()?;
            if let Some(reply) = self.complete(answer.user_data(), answer.result()) {
                return Some(reply);
            }
        }
    }

    fn complete(&mut self, key: u64, answer: i32) -> Option<DiskReply> {
        let (force, mut pages, _) = self.under_way.remove(&key).expect("it was asked");
        let result = match answer {
            ..0 if TRANSIENT.contains(&-answer) => {
                self.declined.push_back(force);
                return None;
            }
            ..0 => Err(io::Error::from_raw_os_error(-answer)),
            written if written as usize == pages.bytes().len() => Ok(()),
            // A write ends early if the disk fills meanwhile. If it was another cause, the retry shows it.
            _ => Err(ErrorKind::StorageFull.into()),
        };
        self.spare_memory.extend(Some(pages.0).filter(|it| it.capacity() <= 8 * PAGE));
        if result.is_err() || !self.under_way.contains_key(&(key ^ 1)) {
            return Some(force.reply(result));
        }
        self.half_done.push((key ^ 1, force.reply(result)));
        None
    }

    /// A force that the caller must have a thread do.
    pub fn poll_declined(&mut self) -> Option<Force> {
        self.declined.pop_front()
    }
}

/// Labels go through the cache while forces pass it by, so the two must never share one of the kernel's pages.
fn check_page_size(bytes: libc::c_long) -> io::Result<()> {
    match bytes == PAGE as libc::c_long {
        true => Ok(()),
        false => Err(io::Error::other(format!("the kernel's pages have {bytes} bytes"))),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::disk::Disk;

    fn ring_for(files: &Files) -> io::Result<Ring> {
        let poller = Poller::new()?;
        Ring::new(files.clone(), &poller, poller.waker()?.into())
    }

    fn next_reply(ring: &mut Ring) -> Option<DiskReply> {
        let poll = || ring.resume().map(|()| ring.poll_reply()).unwrap();
        std::iter::repeat_with(poll).flatten().next()
    }

    /// A disk whose ring enters the kernel in this way, and has been given a force. None without io_uring.
    fn forcing(
        directory: &std::path::Path,
        enter: fn(&IoUring) -> io::Result<usize>,
    ) -> Option<Disk> {
        let mut files = Files::open(directory).unwrap();
        files.create(1, 2 * PAGE as u64).unwrap();
        let mut disk = Disk::start(files.clone(), Some(files), &Poller::new().unwrap()).unwrap();
        disk.ring.as_mut()?.enter = enter;
        disk.submit(force_at(PAGE_BYTES, "one").into()).unwrap();
        Some(disk)
    }

    fn force_at(offset: u32, text: &'static str) -> Force {
        Force { file: 1, offset, bytes: text.into(), frame_bytes: text.len(), mirror: None }
    }

    fn await_success(disk: &mut Disk) {
        let mut inputs = Vec::new();
        while inputs.is_empty() {
            disk.collect(&mut inputs).unwrap();
        }
        assert!(matches!(&inputs[..], [only] if format!("{only:?}").contains("Ok(Forced")));
    }

    fn assert_forces_go_on(disk: &mut Disk, directory: &std::path::Path) {
        await_success(disk);
        disk.submit(force_at(PAGE_BYTES + 3, "two").into()).unwrap();
        await_success(disk);
        let found = std::fs::read(crate::disk::path(directory, 1)).unwrap();
        assert_eq!(&found[PAGE..][..6], b"onetwo");
    }

    #[test]
    fn forces_that_the_kernel_does_not_take_are_submitted_again_or_go_to_threads() {
        static ENTRIES: AtomicUsize = AtomicUsize::new(0);
        type Enter = fn(&IoUring) -> io::Result<usize>;
        let for_a_while: Enter = |ring| match TRANSIENT.get(ENTRIES.fetch_add(1, Relaxed)) {
            Some(&errno) => Err(io::Error::from_raw_os_error(errno)),
            None => ring.submit(),
        };
        let always: Enter = |_| Err(io::Error::from_raw_os_error(libc::EAGAIN));
        let forbidden: Enter = |_| Err(io::Error::from_raw_os_error(libc::EPERM));
        for (enter, is_given_up) in [(for_a_while, false), (always, true), (forbidden, true)] {
            let directory = tempfile::tempdir().unwrap();
            let Some(mut disk) = forcing(directory.path(), enter) else {
                return eprintln!("skipped: no io_uring, or no direct I/O");
            };
            assert_forces_go_on(&mut disk, directory.path());
            assert_eq!(disk.ring.unwrap().is_given_up, is_given_up);
        }
    }

    #[test]
    fn a_write_that_the_kernel_calls_off_goes_to_a_thread_and_one_that_fails_does_not() {
        for errno in [libc::ECANCELED, libc::EAGAIN, libc::EINTR, libc::EIO] {
            let directory = tempfile::tempdir().unwrap();
            let Some(mut disk) = forcing(directory.path(), |_| Ok(0)) else {
                return eprintln!("skipped: no io_uring, or no direct I/O");
            };
            let ring = disk.ring.as_mut().unwrap();
            while ring.untaken.is_empty() {
                ring.resume().unwrap();
            }
            // The kernel never sees this write, and the test answers in its place.
            ring.is_given_up = true;
            let key = ring.untaken.pop_front().unwrap();
            match ring.complete(key, -errno) {
                Some(reply) => assert!(errno == libc::EIO && format!("{reply:?}").contains("Err")),
                None if errno == libc::EIO => panic!("a failed write is tried again"),
                None => assert_forces_go_on(&mut disk, directory.path()),
            }
        }
    }

    #[test]
    fn a_force_leaves_alone_a_label_that_was_written_since_the_last() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::open(directory.path()).unwrap();
        files.create(1, PAGE as u64).unwrap();
        let poller = Poller::new().unwrap();
        let mut disk = Disk::start(files.clone(), Some(files.clone()), &poller).unwrap();
        for (offset, label) in [(3, b"old"), (6, b"new")] {
            files.write(1, 0, label).and_then(|()| files.sync(1)).unwrap();
            disk.submit(force_at(offset, "one").into()).unwrap();
            await_success(&mut disk);
        }
        let mut found = [0; 9];
        files.read(1, 0, &mut found).unwrap();
        assert_eq!(&found, b"newoneone");
    }

    #[test]
    fn a_kernel_with_larger_pages_gets_no_direct_writes() {
        assert_eq!(
            [4096, 16384, 65536].map(|it| check_page_size(it).is_ok()),
            [true, false, false]
        );
    }

    #[test]
    fn a_segment_that_does_not_open_holds_up_only_its_forces() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::open(directory.path()).unwrap();
        files.create(1, PAGE as u64).unwrap();
        let Ok(mut ring) = ring_for(&files) else {
            return eprintln!("skipped: no io_uring, or no direct I/O");
        };
        let obstacle = File::open(crate::disk::path(directory.path(), 1)).unwrap();
        obstacle.lock().unwrap();
        let (submitted, has_returned) = mpsc::channel();
        let remover = thread::spawn(move || {
            let is_prompt = has_returned.recv_timeout(std::time::Duration::from_secs(30)).is_ok();
            drop(obstacle);
            is_prompt
        });
        for (offset, bytes) in [(0, "one"), (3, "two")] {
            let force =
                Force { file: 1, offset, bytes: bytes.into(), frame_bytes: 3, mirror: None };
            ring.submit(Lane::Log, force).unwrap();
            if offset == 0 {
                _ = submitted.send(());
            }
            next_reply(&mut ring);
        }
        assert!(remover.join().unwrap(), "the event loop has waited for the file");
        let mut found = [0; 6];
        files.read(1, 0, &mut found).unwrap();
        assert_eq!(&found, b"onetwo");
    }

    #[test]
    fn forces_of_any_size_leave_all_earlier_bytes_as_they_were_also_for_the_page_cache() {
        const LEN: usize = 64 * PAGE;
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::open(directory.path()).unwrap();
        (1..=2).for_each(|file| files.create(file, LEN as u64).unwrap());
        let Ok(mut ring) = ring_for(&files) else {
            return eprintln!("skipped: no io_uring, or no direct I/O");
        };
        let mut rng = SmallRng::seed_from_u64(0);
        for file in [1, 2, 1] {
            let mut expected = vec![rng.random(); 36];
            files.write(file, 0, &expected).unwrap();
            files.sync(file).unwrap();
            while expected.len() < LEN {
                let (offset, to_page_end) = (expected.len(), PAGE - expected.len() % PAGE);
                let len = [1, 700, to_page_end, 3 * PAGE][rng.random_range(0..4)].min(LEN - offset);
                expected.extend((0..len).map(|_| rng.random::<u8>()));
                let end_mark = vec![7; 20.min(LEN - expected.len())];
                let bytes = [&expected[offset..], &end_mark].concat().into();
                let force =
                    Force { file, offset: offset as u32, bytes, frame_bytes: len, mirror: None };
                ring.submit(Lane::Log, force).unwrap();
                let reply = next_reply(&mut ring);
                let mut found = vec![0; expected.len()];
                files.read(file, 0, &mut found).unwrap();
                assert!(found == expected, "after {reply:?}");
            }
        }
        assert_eq!(files.list().unwrap(), [(1, LEN as u64), (2, LEN as u64)]);
    }
}
