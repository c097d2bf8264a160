//! Connections from the processes of this host, over a Unix socket. Here are their bytes, and in
//! [`serve`] their requests.

mod claim;
mod descriptors;
mod identity;
mod reload;
mod room;
mod serve;

use std::{
    collections::VecDeque,
    fs::{self, Permissions},
    io,
    net::Shutdown,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    time::Duration,
};

use amalgam_core::{Input, Outbox, Recipient, SessionId, Time};
use amalgam_wire::{
    Shares,
    frame::Framed,
    local::{Notice, Refused, Write},
};
use bytes::BytesMut;
use mio::event::Event;
use rustc_hash::{FxHashMap, FxHashSet};
use socket2::{SockAddr, Socket};

pub use self::claim::claim_socket;
use self::{descriptors::Descriptors, reload::Reloader, room::Scope};
use crate::{
    HostConfig, SocketPath,
    config::{Identity, Resource},
    guard::{Client, Guard},
    open_files,
    poller::{Poller, Source, Turn},
    stream::{Listener, Stream, Taken},
};

/// The last few connections are kept for the operator.
const RESERVE_FRACTION: usize = 16;
const TURNED_AWAY_MAX: usize = 16;
/// A flood of refusals must not flood the operator's log too.
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(100);

pub struct Sessions {
    listener: Listener,
    /// Every connection is closed through this, and never just dropped.
    descriptors: Descriptors,
    open: FxHashMap<SessionId, Session>,
    /// Leaves half of the open files, at least, to links and the log.
    open_max: usize,
    accepted: u64,
    guard: Guard,
    /// Who holds how much, of each limit that has lately been reached.
    shares: FxHashMap<(Scope, Resource), Shares>,
    reloader: Reloader,
    /// The config that it has just loaded, for the steward to take.
    pub reloaded: Option<amalgam_wire::fleet::ConfigCopy>,
    complaints: Complaints,
    /// For a test of retries.
    aborts_next_commit: bool,
    /// Kept for a while, or their hello would fail before they had read why they are refused.
    turned_away: VecDeque<Socket>,
    /// Those that may have a request in `received`. The next to be served is first.
    waiting: Vec<SessionId>,
    /// Those with something to write in this turn.
    due: Vec<SessionId>,
    /// Those for which something could not be written at once.
    behind: FxHashSet<SessionId>,
}

struct Session {
    stream: Stream,
    client: Client,
    received: BytesMut,
    served: Taken,
    hearing: Hearing,
    /// Its next request, if that is a record outside transactions which the log cannot take yet.
    parked: Option<Write>,
    has_hung_up: bool,
    /// Nothing more is said, and it ends once all is written.
    closing: bool,
}

#[derive(PartialEq)]
enum Hearing {
    Idle,
    /// It is in `waiting`, and is not read from until its requests are served.
    Waiting {
        has_more: bool,
    },
    Never,
}

#[derive(Default)]
struct Complaints {
    quiet_until: Time,
    unreported: u64,
}

impl Sessions {
    /// Takes the place of the socket that an earlier run left behind, after [`claim_socket`]. Anybody
    /// who can reach it may connect, and is then asked who they are.
    pub fn listen(
        config: &HostConfig,
        transactions_max: usize,
        poller: &Poller,
    ) -> io::Result<Self> {
        let path = &config.socket;
        if fs::metadata(path).is_ok_and(|old| old.file_type().is_socket()) {
            fs::remove_file(path)?;
        }
        let short = SocketPath::new(path)?;
        let address = SockAddr::unix(short.as_path())?;
        let socket = Listener::socket_for(&address)?;
        let descriptors = Descriptors::keep_off(&socket, poller)?;
        let listener = Listener::on(socket, &address, Source::SessionListener, poller)?;
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        serve::warn_of_unknown(&config.access);
        Ok(Self {
            listener,
            descriptors,
            open: FxHashMap::default(),
            open_max: open_files::Shares::among(config.cluster.hosts.len()).sessions,
            accepted: 0,
            guard: Guard::new(config.access.clone(), config.limits.clone(), transactions_max)
                .on_host(config.host),
            shares: FxHashMap::default(),
            reloaded: None,
            reloader: Reloader::new(config),
            complaints: Complaints::default(),
            aborts_next_commit: false,
            turned_away: VecDeque::new(),
            waiting: Vec::new(),
            due: Vec::new(),
            behind: FxHashSet::default(),
        })
    }

    pub fn accept(&mut self, turn: &Turn) -> io::Result<()> {
        if self.descriptors.are_closers_behind() {
            self.listener.pause(turn.now);
            return Ok(());
        }
        for socket in self.listener.accept(turn.now, &turn.poller)? {
            let identity = self.descriptors.adopt(&socket).and_then(|()| identity::of(&socket));
            let Ok(identity) = identity else {
                self.descriptors.close(socket.into());
                continue;
            };
            let client = match self.admit(identity.clone()) {
                Ok(client) => client,
                Err(why) => {
                    self.complaints.make(turn.now, &identity, &why);
                    self.turn_away(socket, why);
                    continue;
                }
            };
            self.accepted += 1;
            let id = SessionId(self.accepted);
            let stream = Stream::new(socket, Source::Session(id.0), &turn.poller)?;
            let (received, hearing) = (BytesMut::new(), Hearing::Idle);
            let served = Taken::default();
            self.open.insert(
                id,
                Session {
                    stream,
                    client,
                    received,
                    served,
                    hearing,
                    parked: None,
                    has_hung_up: false,
                    closing: false,
                },
            );
        }
        Ok(())
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.listener.resumes_at.into_iter().chain(self.reloader.wake_at()).min()
    }

    fn admit(&mut self, identity: Identity) -> Result<Client, String> {
        let reserve = if identity.is_trusted { 0 } else { self.open_max / RESERVE_FRACTION };
        if self.open.len() + reserve >= self.open_max {
            return Err(format!("this host has {} connections already", self.open.len()));
        }
        self.guard.admit(identity, self.open_max)
    }

    /// A new socket always has room for one frame.
    fn turn_away(&mut self, socket: Socket, why: String) {
        let mut frame = BytesMut::new();
        let _ = Notice::from(Refused { tag: 0, why }).write(&mut frame);
        let _ = socket.send(&frame).and_then(|_| socket.shutdown(Shutdown::Write));
        self.turned_away.push_front(socket);
        if self.turned_away.len() > TURNED_AWAY_MAX
            && let Some(oldest) = self.turned_away.pop_back()
        {
            self.descriptors.close(oldest.into());
        }
    }

    pub fn on_ready(&mut self, id: SessionId, event: &Event, turn: &mut Turn) {
        let Turn { poller, scratch, inputs, now } = turn;
        let Some(session) = self.open.get_mut(&id) else { return };
        if event.is_writable() {
            self.due.push(id);
        }
        session.has_hung_up |= event.is_read_closed();
        if let Hearing::Waiting { has_more } = &mut session.hearing {
            *has_more = true;
            return;
        }
        let read = match self.descriptors.safe_to_read(&session.stream.socket, scratch) {
            Ok(0) => return,
            Ok(len) => session.stream.read_up_to(len, event, scratch, poller),
            Err(error) => Err(error),
        };
        match read {
            Ok(bytes) if bytes.is_empty() || session.hearing == Hearing::Never => {}
            Ok(bytes) => {
                session.received.extend_from_slice(bytes);
                session.hearing = Hearing::Waiting { has_more: false };
                self.waiting.push(id);
                // Its buffer is measured there, even if it gets no turn.
                self.due.push(id);
            }
            Err(error) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    self.complaints.make(*now, &session.client.identity, &error.to_string());
                }
                self.remove(id, inputs);
            }
        }
    }

    pub fn send(&mut self, id: SessionId, notice: &Notice) {
        let Some(session) = self.open.get_mut(&id).filter(|session| !session.closing) else {
            return;
        };
        self.guard.note(&mut session.client, notice);
        self.due.push(id);
        if let Err(error) = notice.write(&mut session.stream.unsent) {
            tracing::error!(%error, "dropped a notice for a process, which is a bug in Amalgam");
            if let Some(tag) = notice.tag() {
                self.send(id, &Refused { tag, why: error.to_string() }.into());
            }
        }
    }

    pub fn close(&mut self, id: SessionId) {
        if let Some(session) = self.open.get_mut(&id) {
            (session.closing, session.hearing) = (true, Hearing::Never);
            session.received = BytesMut::new();
            self.due.push(id);
        }
    }

    /// Writes what this turn has gathered, and drops a client that makes the daemon keep too much.
    pub fn flush(&mut self, turn: &mut Turn) {
        let Turn { poller, inputs, now, .. } = turn;
        self.listener.resume_if_due(*now, poller);
        self.due.sort_unstable();
        self.due.dedup();
        while let Some(id) = self.due.pop() {
            let Some(session) = self.open.get_mut(&id) else { continue };
            let failed = session.stream.flush(poller).is_err();
            let bytes = session.stream.unsent.len() + session.received.len();
            if let Err(why) = self.guard.note_buffers(&mut session.client, bytes) {
                self.complaints.make(*now, &session.client.identity, &why);
                self.remove(id, inputs);
            } else if failed || session.closing && session.stream.unsent.is_empty() {
                self.remove(id, inputs);
            } else if !session.stream.unsent.is_empty() {
                self.behind.insert(id);
            }
        }
    }

    /// Tells the core who is behind with reading, so that it pushes back on those who send more.
    pub fn report_unread(&mut self, outbox: &mut Outbox) {
        self.behind.retain(|&id| {
            let bytes = self.open.get(&id).map_or(0, |session| session.stream.unsent.len());
            outbox.note_unread(Recipient::Session(id), bytes);
            bytes > 0
        });
    }

    fn remove(&mut self, id: SessionId, inputs: &mut Vec<Input>) {
        if let Some(session) = self.open.remove(&id) {
            self.descriptors.close(session.stream.socket);
            self.guard.forget(session.client);
            inputs.push(Input::Disconnected(id));
        }
    }
}

impl Drop for Sessions {
    fn drop(&mut self) {
        self.descriptors.leave_to_exit(&self.listener.socket);
        let open = self.open.drain().map(|(_, session)| session.stream.socket);
        let all = open.chain(self.turned_away.drain(..).map(Into::into));
        all.for_each(|socket| self.descriptors.close(socket));
    }
}

impl Complaints {
    fn make(&mut self, now: Time, identity: &Identity, why: &str) {
        if now < self.quiet_until {
            self.unreported += 1;
            return;
        }
        self.quiet_until = now + COMPLAINT_INTERVAL;
        let (uid, pid, unreported) =
            (identity.uid, identity.pid, std::mem::take(&mut self.unreported));
        tracing::warn!(uid, pid, unreported, "refused a local process: {why}");
    }
}
