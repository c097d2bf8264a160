//! A relay between a process and its daemon that holds up a chosen frame, so that a test can kill
//! at an exact step. It can also make a store look like a server that never offers its vote, or
//! like one that asks for plain two-phase commit.

use std::{
    fmt::Debug,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use amalgam_wire::{
    frame::Framed,
    local::{Notice, Request},
};
use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        UnixListener, UnixStream,
        unix::{ReadHalf, WriteHalf},
    },
    sync::oneshot,
};

use crate::fleet::LIMIT;

pub struct Tripwire {
    pub socket: PathBuf,
    orders: Arc<Mutex<Orders>>,
}

#[derive(Default)]
struct Orders {
    /// The kind of frame to hold, and whom to tell.
    trap: Option<(&'static str, oneshot::Sender<Held>)>,
    strips_offers: bool,
    is_plain: bool,
}

/// A frame on its way. If this is dropped, the frame is lost and the connection closes.
pub struct Held(oneshot::Sender<()>);

impl Held {
    pub fn deliver(self) {
        _ = self.0.send(());
    }
}

impl Tripwire {
    pub fn new(socket: PathBuf, daemon: PathBuf) -> Self {
        let listener = UnixListener::bind(&socket).unwrap();
        let tripwire = Self { socket, orders: Arc::default() };
        let orders = tripwire.orders.clone();
        tokio::spawn(async move {
            while let Ok((process, _)) = listener.accept().await {
                let (daemon, orders) = (daemon.clone(), orders.clone());
                tokio::spawn(async move { relay(process, &daemon, &orders).await });
            }
        });
        tripwire
    }

    /// Holds the next frame of this kind, such as "Ballot", and all that follow in its direction.
    /// "End" is that of a commit, since those of earlier readers may still be to come. "Followed" is one that says `Told`.
    pub fn hold(&self, kind: &'static str) -> impl Future<Output = Held> + use<> {
        let (sender, held) = oneshot::channel();
        self.orders.lock().unwrap().trap = Some((kind, sender));
        async move {
            let held = tokio::time::timeout(LIMIT, held).await;
            held.unwrap_or_else(|_| panic!("no {kind} came")).unwrap()
        }
    }

    /// While this is on, the store is asked for its vote, and writes its redo only then. No server gets a last call.
    pub fn strip_offers(&self, strips: bool) {
        self.orders.lock().unwrap().strips_offers = strips;
    }

    /// From its next connection on, the store attaches without the coordinator log.
    pub fn ask_for_two_phase_commit(&self) {
        self.orders.lock().unwrap().is_plain = true;
    }
}

async fn relay(mut process: UnixStream, daemon: &Path, orders: &Mutex<Orders>) -> io::Result<()> {
    let mut daemon = UnixStream::connect(daemon).await?;
    let ((requests, to_process), (notices, to_daemon)) = (process.split(), daemon.split());
    let mut redo = Vec::new();
    let rewrite = |mut request| {
        let orders = orders.lock().unwrap();
        if let Request::Attach(attach) = &mut request {
            attach.coordinator_log.take_if(|_| orders.is_plain);
        }
        match orders.strips_offers {
            true => without_offer(request, &mut redo),
            false => redo.drain(..).chain([request]).collect(),
        }
    };
    tokio::select! {
        closed = pass(requests, to_daemon, orders, rewrite) => closed,
        closed = pass(notices, to_process, orders, |notice: Notice| vec![notice]) => closed,
    }
}

/// What a server that waits to be asked would send now. Its `redo` lets only replies overtake it.
fn without_offer(mut request: Request, redo: &mut Vec<Request>) -> Vec<Request> {
    match &mut request {
        Request::Write(write) if write.txn.is_some() => {
            redo.push(request);
            return Vec::new();
        }
        Request::Reply(reply) => {
            (reply.offer, reply.locks_are_logged, reply.wants_last_call) = (None, None, None);
            return vec![request];
        }
        Request::Attach(attach) => attach.ends_can_wait = None,
        _ => {}
    }
    redo.drain(..).chain([request]).collect()
}

async fn pass<F: Framed + Debug>(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    orders: &Mutex<Orders>,
    mut rewrite: impl FnMut(F) -> Vec<F>,
) -> io::Result<()> {
    let mut incoming = BytesMut::new();
    while from.read_buf(&mut incoming).await? > 0 {
        let frames = std::iter::from_fn(|| F::read(&mut incoming).unwrap());
        for frame in frames.flat_map(&mut rewrite).collect::<Vec<_>>() {
            let sprung = orders.lock().unwrap().trap.take_if(|(kind, _)| is_of(&frame, kind));
            if let Some((_, test)) = sprung {
                let (held, released) = oneshot::channel();
                _ = test.send(Held(held));
                released.await.map_err(io::Error::other)?;
            }
            let mut outgoing = BytesMut::new();
            frame.write(&mut outgoing).unwrap();
            to.write_all(&outgoing).await?;
        }
    }
    Ok(())
}

fn is_of(frame: &impl Debug, kind: &str) -> bool {
    let text = format!("{frame:?}");
    let detail = match kind {
        "End" => "committed: true",
        "Followed" => "Told",
        _ => "",
    };
    text.split('(').next() == Some(kind) && text.contains(detail)
}
