//! A relay between a process and its daemon that holds up a chosen frame, so that a test can kill
//! at an exact step.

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

/// The kind of frame to hold, and whom to tell.
type Trap = Arc<Mutex<Option<(&'static str, oneshot::Sender<Held>)>>>;

pub struct Tripwire {
    pub socket: PathBuf,
    trap: Trap,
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
        let tripwire = Self { socket, trap: Trap::default() };
        let trap = tripwire.trap.clone();
        tokio::spawn(async move {
            while let Ok((process, _)) = listener.accept().await {
                let (daemon, trap) = (daemon.clone(), trap.clone());
                tokio::spawn(async move { relay(process, &daemon, &trap).await });
            }
        });
        tripwire
    }

    /// Holds the next frame of this kind, such as "Ballot", and all that follow in its direction.
    pub fn hold(&self, kind: &'static str) -> impl Future<Output = Held> + use<> {
        let (sender, held) = oneshot::channel();
        *self.trap.lock().unwrap() = Some((kind, sender));
        async move {
            let held = tokio::time::timeout(LIMIT, held).await;
            held.unwrap_or_else(|_| panic!("no {kind} came")).unwrap()
        }
    }
}

async fn relay(mut process: UnixStream, daemon: &Path, trap: &Trap) -> io::Result<()> {
    let mut daemon = UnixStream::connect(daemon).await?;
    let ((requests, to_process), (notices, to_daemon)) = (process.split(), daemon.split());
    tokio::select! {
        closed = pass::<Request>(requests, to_daemon, trap) => closed,
        closed = pass::<Notice>(notices, to_process, trap) => closed,
    }
}

async fn pass<F: Framed + Debug>(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    trap: &Trap,
) -> io::Result<()> {
    let mut incoming = BytesMut::new();
    while from.read_buf(&mut incoming).await? > 0 {
        while let Some(frame) = F::read(&mut incoming).unwrap() {
            let is_it =
                |(kind, _): &mut (&str, _)| format!("{frame:?}").split('(').next() == Some(kind);
            let sprung = trap.lock().unwrap().take_if(is_it);
            if let Some((_, test)) = sprung {
                let (held, released) = oneshot::channel();
                _ = test.send(Held(held));
                released.await.map_err(io::Error::other)?;
            }
            let mut outgoing = BytesMut::new();
            frame.write(&mut outgoing);
            to.write_all(&outgoing).await?;
        }
    }
    Ok(())
}
