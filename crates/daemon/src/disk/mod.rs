//! Who waits for the disk. Forces go to the kernel's `ring`, or to threads where that cannot be. All
//! other work has a thread of its own, so that no commit waits while a segment is made or a
//! guardian's records are read.

mod files;
pub(crate) mod identity;
pub(crate) mod name;
mod ring;
pub(crate) mod room;
pub(crate) mod wreck;

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread,
};

use amalgam_core::{
    Input,
    log::{DiskReply, DiskRequest, Force, PAGE_BYTES, Storage},
};
use anyhow::{Context, Result, bail};
pub use files::Files;
pub(crate) use files::{as_loss, list, path};
use mio::Waker;

use self::ring::{Lane, Ring};
use crate::poller::Poller;

/// Or the scrubber would check the kernel's memory, and not the disk.
pub(crate) fn forget_cached_pages(directory: std::path::PathBuf) {
    use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
    let forget = move || {
        let numbers = files::list(&directory).into_iter().flatten();
        for file in numbers.flat_map(|(number, _)| File::open(files::path(&directory, number))) {
            _ = posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED);
        }
    };
    _ = std::thread::Builder::new().spawn(forget);
}

/// Keeps other daemons out of a log directory, until the result is dropped or the process dies.
pub(crate) fn lock(directory: &Path) -> Result<File> {
    let name = directory.display();
    let lock = File::open(directory).with_context(|| format!("cannot open {name}"))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => bail!("another daemon is using {name}"),
        Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {name}")),
    }
}

type Hire = Box<dyn Fn(&str) -> io::Result<Worker>>;

/// The channels hold only what the core has in flight. The core bounds that, since it must never
/// wait for them.
pub(crate) struct Disk {
    ring: Option<Ring>,
    /// One for each write of a force that is under way and not in the ring.
    forcers: Vec<Worker>,
    background: Worker,
    hire: Hire,
}

struct Worker {
    requests: Sender<DiskRequest>,
    replies: Receiver<DiskReply>,
    unanswered: usize,
}

impl Disk {
    /// `bare` is the same as `storage`, if forces need not pass through that.
    pub fn start(
        storage: impl Storage + Clone + Send + 'static,
        bare: Option<Files>,
        poller: &Poller,
    ) -> io::Result<Self> {
        let waker = Arc::new(poller.waker()?);
        let ring = bare.and_then(|files| {
            let note =
                |error: &_| tracing::info!(%error, "no direct writes by io_uring; using threads");
            Ring::new(files, poller, waker.clone()).inspect_err(note).ok()
        });
        let hire: Hire = Box::new(move |name| Worker::start(name, storage.clone(), waker.clone()));
        Ok(Self { ring, forcers: vec![hire("force")?], background: hire("disk")?, hire })
    }

    pub fn submit(&mut self, mut request: DiskRequest) -> io::Result<()> {
        let mirror = request.split_off_mirror();
        match request.into_force() {
            Ok(force) => self.force(Lane::Log, force)?,
            Err(other) if other.is_background() => self.background.submit(other),
            Err(seal) => self.idle_forcer().submit(seal),
        }
        mirror.map_or(Ok(()), |mirror| self.force(Lane::Mirror, mirror))
    }

    fn force(&mut self, lane: Lane, force: Force) -> io::Result<()> {
        match &mut self.ring {
            // The ring writes whole pages, and would undo a label that is written meanwhile.
            Some(ring) if force.offset >= PAGE_BYTES => ring.submit(lane, force)?,
            _ => self.idle_forcer().submit(force.into()),
        }
        self.take_over_from_ring();
        Ok(())
    }

    fn take_over_from_ring(&mut self) {
        while let Some(force) = self.ring.as_mut().and_then(Ring::poll_declined) {
            self.idle_forcer().submit(force.into());
        }
    }

    fn idle_forcer(&mut self) -> &mut Worker {
        if self.forcers.iter().all(|worker| worker.unanswered > 0) {
            // If no thread is to be had, the force waits for one of the others.
            self.forcers.extend((self.hire)("force"));
        }
        let idlest = self.forcers.iter_mut().min_by_key(|worker| worker.unanswered);
        idlest.expect("there is always one")
    }

    pub fn collect(&mut self, inputs: &mut Vec<Input>) -> io::Result<()> {
        self.ring.as_mut().map_or(Ok(()), Ring::resume)?;
        while let Some(reply) = self.ring.as_mut().and_then(Ring::poll_reply) {
            inputs.push(Input::Disk(reply));
        }
        self.take_over_from_ring();
        for worker in self.forcers.iter_mut().chain([&mut self.background]) {
            for reply in worker.replies.try_iter() {
                worker.unanswered -= 1;
                inputs.push(Input::Disk(reply));
            }
        }
        Ok(())
    }
}

impl Worker {
    fn start(
        name: &str,
        mut storage: impl Storage + Send + 'static,
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let (requests, work) = mpsc::channel::<DiskRequest>();
        let (done, replies) = mpsc::channel();
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            for request in work {
                if done.send(request.execute(&mut storage)).is_ok() {
                    waker.wake().expect("an eventfd can be written");
                }
            }
        })?;
        Ok(Self { requests, replies, unanswered: 0 })
    }

    fn submit(&mut self, request: DiskRequest) {
        self.requests.send(request).expect("a disk thread lasts as long as its channel");
        self.unanswered += 1;
    }
}
