//! Connections from the processes of this host, over a Unix socket.

use std::{fs, io, os::unix::fs::FileTypeExt, path::Path};

use amalgam_core::{Input, SessionId};
use amalgam_wire::{
    frame::{FrameError, Framed},
    local::{Notice, Refused, Request},
};
use bytes::BytesMut;
use mio::event::Event;
use rustc_hash::FxHashMap;
use socket2::SockAddr;

use crate::{
    SocketPath,
    poller::{Poller, Source, Turn},
    stream::{Listener, Stream, release_if_empty},
};

const SESSIONS_MAX: u64 = 8192;

pub struct Sessions {
    listener: Listener,
    open: FxHashMap<SessionId, Session>,
    /// Leaves half of the open files, at least, to links and the log.
    open_max: usize,
    accepted: u64,
    /// Those with something to write in this turn.
    due: Vec<SessionId>,
}

struct Session {
    stream: Stream,
    received: BytesMut,
    /// Nothing more is heard or said, and it ends once all is written.
    closing: bool,
}

impl Sessions {
    /// Takes the place of the socket that an earlier run left behind.
    pub fn listen(path: &Path, files_max: u64, poller: &Poller) -> io::Result<Self> {
        if fs::metadata(path).is_ok_and(|old| old.file_type().is_socket()) {
            fs::remove_file(path)?;
        }
        let short = SocketPath::new(path)?;
        let address = SockAddr::unix(short.as_path())?;
        let listener = Listener::bind(&address, Source::SessionListener, poller)?;
        let open_max = SESSIONS_MAX.min(files_max / 2) as usize;
        Ok(Self { listener, open: FxHashMap::default(), open_max, accepted: 0, due: Vec::new() })
    }

    pub fn accept(&mut self, poller: &Poller) -> io::Result<()> {
        for socket in self.listener.accept(poller)? {
            self.accepted += 1;
            let id = SessionId(self.accepted);
            let stream = Stream::new(socket, Source::Session(id.0), poller)?;
            self.open.insert(id, Session { stream, received: BytesMut::new(), closing: false });
            if self.open.len() > self.open_max {
                self.refuse(id, format!("this host has {} connections already", self.open_max));
            }
        }
        Ok(())
    }

    pub fn on_ready(&mut self, id: SessionId, event: &Event, turn: &mut Turn) {
        let Turn { poller, scratch, inputs, .. } = turn;
        let Some(session) = self.open.get_mut(&id) else { return };
        if event.is_writable() {
            self.due.push(id);
        }
        match session.stream.read(event, scratch, poller) {
            Ok(_) if session.closing => {}
            Ok(bytes) => {
                if let Err(error) = session.decode(id, bytes, inputs) {
                    inputs.push(Input::Disconnected(id));
                    self.refuse(id, error.to_string());
                }
            }
            Err(_) => self.remove(id, inputs),
        }
    }

    pub fn send(&mut self, id: SessionId, notice: &Notice) {
        let Some(session) = self.open.get_mut(&id).filter(|session| !session.closing) else {
            return;
        };
        notice.write(&mut session.stream.unsent);
        self.due.push(id);
    }

    pub fn close(&mut self, id: SessionId) {
        if let Some(session) = self.open.get_mut(&id) {
            session.closing = true;
            self.due.push(id);
        }
    }

    /// Writes what this turn has gathered.
    pub fn flush(&mut self, turn: &mut Turn) {
        let Turn { poller, inputs, .. } = turn;
        self.due.sort_unstable();
        self.due.dedup();
        while let Some(id) = self.due.pop() {
            let Some(session) = self.open.get_mut(&id) else { continue };
            let failed = session.stream.flush(poller).is_err();
            if failed || session.closing && session.stream.unsent.is_empty() {
                self.remove(id, inputs);
            }
        }
    }

    fn refuse(&mut self, id: SessionId, why: String) {
        tracing::warn!(session = id.0, "refused a local connection: {why}");
        self.send(id, &Refused { tag: 0, why }.into());
        self.close(id);
    }

    fn remove(&mut self, id: SessionId, inputs: &mut Vec<Input>) {
        self.open.remove(&id);
        inputs.push(Input::Disconnected(id));
    }
}

impl Session {
    fn decode(
        &mut self,
        id: SessionId,
        bytes: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), FrameError> {
        self.received.extend_from_slice(bytes);
        while let Some(request) = Request::read(&mut self.received)? {
            inputs.push(Input::Request(id, request));
        }
        release_if_empty(&mut self.received);
        Ok(())
    }
}
