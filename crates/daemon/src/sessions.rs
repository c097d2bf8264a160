//! Connections from the processes of this host, over a Unix socket.

use std::{fs, io, mem, os::unix::fs::FileTypeExt, path::Path};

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
    courier::{Courier, Parcel},
    poller::{Poller, Source, Turn},
    stream::{Listener, Stream, release_if_empty},
};

const SESSIONS_MAX: u64 = 8192;

/// For fewer, waking the courier costs about as much as it saves.
const PARCELS_MIN: usize = 4;

pub struct Sessions {
    listener: Listener,
    open: FxHashMap<SessionId, Session>,
    /// Leaves half of the open files, at least, to links and the log.
    open_max: usize,
    accepted: u64,
    /// Those with something to write in this turn.
    due: Vec<SessionId>,
    courier: Courier,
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
        let (open, open_max) = (FxHashMap::default(), SESSIONS_MAX.min(files_max / 2) as usize);
        let courier = Courier::start(poller)?;
        Ok(Self { listener, open, open_max, accepted: 0, due: Vec::new(), courier })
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

    /// Lets the courier write what this turn has gathered, if that is for many. Comes before
    /// [`Self::flush`], with no notice sent between the two.
    pub fn delegate(&mut self) {
        let is_clear = self.take_back();
        self.due.sort_unstable();
        self.due.dedup();
        if !is_clear || self.due.len() < PARCELS_MIN {
            return;
        }
        let mut parcels = Vec::with_capacity(self.due.len());
        self.due.retain(|&id| match self.open.get_mut(&id) {
            Some(Session { stream, closing: false, .. }) if !stream.is_full() => {
                let (socket, unsent) = (stream.socket.clone(), mem::take(&mut stream.unsent));
                parcels.push(Parcel { session: id, socket, unsent });
                false
            }
            _ => true,
        });
        self.courier.send(parcels);
    }

    /// Puts what the courier could not write before what has gathered since. True if there is none.
    fn take_back(&mut self) -> bool {
        let parcels = self.courier.wait();
        let is_clear = parcels.is_empty();
        for Parcel { session: id, unsent, .. } in parcels {
            let Some(session) = self.open.get_mut(&id) else { continue };
            let later = mem::replace(&mut session.stream.unsent, unsent);
            session.stream.unsent.unsplit(later);
            self.due.push(id);
        }
        is_clear
    }

    /// Writes the rest.
    pub fn flush(&mut self, turn: &mut Turn) {
        let Turn { poller, inputs, .. } = turn;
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

#[cfg(test)]
mod tests {
    use std::{io::Read, os::unix::net::UnixStream, thread, time::Duration};

    use mio::Events;

    use super::*;

    /// Small ones that the courier delivers, and large ones that it brings back.
    fn notice(tag: u64) -> Notice {
        Refused { tag, why: "x".repeat(if tag % 8 == 7 { 1 << 20 } else { 10 }) }.into()
    }

    #[test]
    fn notices_arrive_whole_and_in_order_whoever_writes_them() {
        let (directory, mut turn) = (tempfile::tempdir().unwrap(), Turn::new().unwrap());
        let path = directory.path().join("socket");
        let mut sessions = Sessions::listen(&path, 1024, &turn.poller).unwrap();
        let clients = [(); PARCELS_MIN].map(|()| UnixStream::connect(&path).unwrap());
        sessions.accept(&turn.poller).unwrap();
        let ids: Vec<_> = sessions.open.keys().copied().collect();
        let readers = clients.map(|mut client| {
            thread::spawn(move || {
                let mut all = Vec::new();
                client.read_to_end(&mut all).map(|_| all).unwrap()
            })
        });

        let (mut expected, mut events) = (BytesMut::new(), Events::with_capacity(16));
        for tag in 0..=32 {
            notice(tag).write(&mut expected);
            ids.iter().for_each(|&id| sessions.send(id, &notice(tag)));
            if tag == 32 {
                ids.iter().for_each(|&id| sessions.close(id));
            }
            loop {
                sessions.delegate();
                sessions.flush(&mut turn);
                if !sessions.open.values().any(|session| session.stream.is_full()) {
                    break;
                }
                turn.poller.wait(&mut events, Some(Duration::from_secs(30))).unwrap();
                for event in &events {
                    if let Source::Session(id) = event.token().into() {
                        sessions.on_ready(SessionId(id), event, &mut turn);
                    }
                }
            }
        }
        readers.into_iter().for_each(|reader| assert!(reader.join().unwrap() == expected));
    }

    #[test]
    fn the_courier_rings_when_it_brings_something_back() {
        let mut poller = Poller::new().unwrap();
        let (socket, _unread) = UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut courier = Courier::start(&poller).unwrap();
        let (socket, unsent) = (std::sync::Arc::new(socket.into()), BytesMut::zeroed(32 << 20));
        courier.send(vec![Parcel { session: SessionId(1), socket, unsent }]);
        let mut events = Events::with_capacity(1);
        poller.wait(&mut events, Some(Duration::from_secs(30))).unwrap();
        assert!(!events.is_empty() && courier.wait().len() == 1);
    }
}
