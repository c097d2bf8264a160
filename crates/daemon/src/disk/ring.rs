//! Forces without a thread: the event loop hands io_uring one direct, synchronous write of whole
//! pages, and hears of its end through the poller.
//!
//! The first page of a force usually holds durable frames. They are written again as they were, just
//! as the page cache would do, so whichever sectors a power loss lets through, they stay.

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
};

use amalgam_core::log::{DiskReply, Force, PAGE_BYTES, Storage};
use io_uring::{IoUring, Probe, opcode::Write, types::Fd};
use mio::Waker;
use rustc_hash::FxHashMap;

use super::Files;
use crate::poller::{Poller, Source};

const PAGE: usize = PAGE_BYTES as usize;

pub struct Ring {
    ring: IoUring,
    /// By lane.
    tails: [Option<Tail>; 2],
    /// By lane, the forces that wait until the first of them has its tail.
    waiting: [VecDeque<Force>; 2],
    /// To open a file and read its last page may block, so a thread does that.
    to_open: Sender<(Lane, u64, u64)>,
    opened: Receiver<(Lane, io::Result<Tail>)>,
    /// By offset and lane. Never dropped, since the kernel would then write freed memory over good frames.
    under_way: ManuallyDrop<FxHashMap<u64, (Force, Pages)>>,
    /// The answers for copies that are durable, each with the key of the other. One alone changes nothing.
    half_done: Vec<(u64, DiskReply)>,
    /// That of small writes which are over.
    spare_memory: Vec<Vec<u8>>,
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
    handle: File,
    end: u64,
    /// The bytes between the start of that page and `end`.
    page: Vec<u8>,
}

impl Tail {
    /// Once for each segment.
    fn open(files: &mut Files, file: u64, end: u64) -> io::Result<Self> {
        let mut page = vec![0; end as usize % PAGE];
        files.read(file, end - page.len() as u64, &mut page)?;
        Ok(Self { file, handle: files.open_direct(file)?, end, page })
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
        let ((to_open, wanted), (done, opened)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("open".into()).spawn(move || {
            for (lane, file, end) in wanted {
                if done.send((lane, Tail::open(&mut files, file, end))).is_ok() {
                    waker.wake().expect("an eventfd can be written");
                }
            }
        })?;
        let (tails, waiting, under_way, half_done, spare_memory) = Default::default();
        Ok(Self { ring, tails, waiting, to_open, opened, under_way, half_done, spare_memory })
    }

    pub fn submit(&mut self, lane: Lane, force: Force) -> io::Result<()> {
        let (file, offset) = (force.file, u64::from(force.offset));
        let (tail, waiting) = (&mut self.tails[lane as usize], &mut self.waiting[lane as usize]);
        tail.take_if(|tail| (tail.file, tail.end) != (file, offset));
        let Some(Tail { handle, end, page, .. }) = tail else {
            if waiting.is_empty() {
                self.to_open.send((lane, file, offset)).map_err(io::Error::other)?;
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
        self.under_way.insert(key, (force, pages));
        // SAFETY: `under_way` keeps the pages until the kernel has answered, and the kernel takes
        // its own hold of the file below.
        #[allow(unsafe_code)]
        unsafe { self.ring.submission().push(&write) }.map_err(io::Error::other)?;
        self.ring.submit().map(drop)
    }

    /// Submits the forces whose files are open by now.
    pub fn resume(&mut self) -> io::Result<()> {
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
            let key = answer.user_data();
            let (force, mut pages) = self.under_way.remove(&key).expect("it was asked");
            let result = match answer.result() {
                errno @ ..0 => Err(io::Error::from_raw_os_error(-errno)),
                written if written as usize == pages.bytes().len() => Ok(()),
                // A write ends early if the disk fills meanwhile. If it was another cause, the retry shows it.
                _ => Err(ErrorKind::StorageFull.into()),
            };
            self.spare_memory.extend(Some(pages.0).filter(|it| it.capacity() <= 8 * PAGE));
            if result.is_err() || !self.under_way.contains_key(&(key ^ 1)) {
                return Some(force.reply(result));
            }
            self.half_done.push((key ^ 1, force.reply(result)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn ring_for(files: &Files) -> io::Result<Ring> {
        let poller = Poller::new()?;
        Ring::new(files.clone(), &poller, poller.waker()?.into())
    }

    fn next_reply(ring: &mut Ring) -> Option<DiskReply> {
        let poll = || ring.resume().map(|()| ring.poll_reply()).unwrap();
        std::iter::repeat_with(poll).flatten().next()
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
