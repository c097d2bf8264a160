//! The threads that wait for the disk: one for forces, and one for all other work, so that no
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

/// The channels hold only what the core has in flight. The core bounds that, since it must never
/// wait for them.
pub(crate) struct Disk {
    forces: Sender<DiskRequest>,
    background: Sender<DiskRequest>,
    replies: Receiver<DiskReply>,
}

impl Disk {
    pub fn start(storage: impl Storage + Clone + Send + 'static, waker: Waker) -> io::Result<Self> {
        let (done, replies) = mpsc::channel();
        let waker = Arc::new(waker);
        let spawn = |name: &str| {
            let (sender, requests) = mpsc::channel::<DiskRequest>();
            let (mut storage, done, waker) = (storage.clone(), done.clone(), waker.clone());
            let work = move || {
                for request in requests {
                    if done.send(request.execute(&mut storage)).is_ok() {
                        waker.wake().expect("an eventfd can be written");
                    }
                }
            };
            thread::Builder::new().name(name.to_owned()).spawn(work).map(|_| sender)
        };
        Ok(Self { forces: spawn("force")?, background: spawn("disk")?, replies })
    }

    pub fn submit(&self, request: DiskRequest) {
        let thread = if request.is_background() { &self.background } else { &self.forces };
        thread.send(request).expect("a disk thread lasts as long as its channel");
    }

    pub fn collect(&self, inputs: &mut Vec<Input>) {
        inputs.extend(self.replies.try_iter().map(Input::Disk));
    }
}
