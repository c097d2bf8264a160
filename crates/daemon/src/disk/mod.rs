//! The threads that wait for the disk: some for forces, and one for all other work, so that no
//! commit waits while a segment is made or a guardian's records are read.

mod files;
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
    log::{DiskReply, DiskRequest, Storage},
};
use anyhow::{Context, Result, bail};
pub use files::Files;
use mio::Waker;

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
    /// One for each force that is under way. Only a slow disk needs a second.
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
    pub fn start(storage: impl Storage + Clone + Send + 'static, waker: Waker) -> io::Result<Self> {
        let waker = Arc::new(waker);
        let hire: Hire = Box::new(move |name| Worker::start(name, storage.clone(), waker.clone()));
        Ok(Self { forcers: vec![hire("force")?], background: hire("disk")?, hire })
    }

    pub fn submit(&mut self, request: DiskRequest) {
        if request.is_background() {
            return self.background.submit(request);
        }
        if self.forcers.iter().all(|worker| worker.unanswered > 0) {
            // If no thread is to be had, the force waits for one of the others.
            self.forcers.extend((self.hire)("force"));
        }
        let idlest = self.forcers.iter_mut().min_by_key(|worker| worker.unanswered);
        idlest.expect("there is always one").submit(request);
    }

    pub fn collect(&mut self, inputs: &mut Vec<Input>) {
        for worker in self.forcers.iter_mut().chain([&mut self.background]) {
            for reply in worker.replies.try_iter() {
                worker.unanswered -= 1;
                inputs.push(Input::Disk(reply));
            }
        }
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
