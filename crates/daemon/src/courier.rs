//! A thread that writes to local sockets for the event loop, when a turn has many to write to.
//!
//! Waking a process on an idle core holds up the writer for longer than the write itself does. A
//! busy daemon would spend a quarter of its time on that. This way it wakes one thread instead.

use std::{
    io::{self, Write},
    mem,
    os::fd::AsFd,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    thread,
};

use amalgam_core::SessionId;
use bytes::{Buf, BytesMut};
use nix::sys::eventfd::{EfdFlags, EventFd};
use socket2::Socket;

use crate::poller::{Poller, Source};

pub struct Parcel {
    pub session: SessionId,
    pub socket: Arc<Socket>,
    pub unsent: BytesMut,
}

/// Makes one round at a time, and one try for each parcel.
pub struct Courier {
    rounds: Sender<Vec<Parcel>>,
    undelivered: Receiver<Vec<Parcel>>,
    is_out: bool,
}

impl Courier {
    pub fn start(poller: &Poller) -> io::Result<Self> {
        let bell = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        poller.watch(bell.as_fd(), Source::Wake)?;
        let (rounds, orders) = mpsc::channel::<Vec<Parcel>>();
        let (returns, undelivered) = mpsc::channel();
        let work = move || {
            for mut parcels in orders {
                parcels.retain_mut(|parcel| {
                    // The event loop will meet an error again, and knows what to do about it.
                    parcel.unsent.advance((&*parcel.socket).write(&parcel.unsent).unwrap_or(0));
                    !parcel.unsent.is_empty()
                });
                let needs_help = !parcels.is_empty();
                if returns.send(parcels).is_ok() && needs_help {
                    bell.write(1).expect("an eventfd can be written");
                }
            }
        };
        thread::Builder::new().name("courier".to_owned()).spawn(work)?;
        Ok(Self { rounds, undelivered, is_out: false })
    }

    /// Only after [`Self::wait`].
    pub fn send(&mut self, parcels: Vec<Parcel>) {
        self.is_out = true;
        self.rounds.send(parcels).expect("the courier lasts as long as its channel");
    }

    /// Waits for the round to end, and returns what did not fit into its sockets.
    pub fn wait(&mut self) -> Vec<Parcel> {
        match mem::take(&mut self.is_out) {
            true => self.undelivered.recv().expect("the courier lasts as long as its channel"),
            false => Vec::new(),
        }
    }
}
