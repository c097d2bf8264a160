//! The simplest client: it blocks, and never for longer than it is told to.

use std::{
    io::{ErrorKind, Read, Write},
    path::Path,
    time::Duration,
};

use amalgam_wire::{
    HostId, Outcome, TxnId, VERSION,
    frame::Framed,
    inspect::{Inspect, Inspected, Question, Report},
    local::{AskOutcome, AskStatus, Hello, Notice, Request, Status},
};
use anyhow::{Context, Result, bail};
use bytes::BytesMut;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::SocketPath;

/// A connection to a daemon, for commands and tests. Services use the SDK.
pub struct Probe {
    socket: Socket,
    received: BytesMut,
    host: HostId,
    hosts: u32,
    first_term: u64,
}

impl Probe {
    /// Connects and says hello. This and each later step may take up to `patience`.
    pub fn connect(path: &Path, patience: Duration) -> Result<Self> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        let mut probe =
            Self { socket, received: BytesMut::new(), host: 0, hosts: 0, first_term: 0 };
        probe.set_patience(patience)?;
        SocketPath::new(path)
            .and_then(|short| probe.socket.connect(&SockAddr::unix(short.as_path())?))
            .with_context(|| format!("no daemon listens at {}", path.display()))?;
        match probe.ask(Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None })? {
            Notice::Welcome(welcome) => {
                let first_term = welcome.restored_in().max(welcome.rescued_in());
                Ok(Self { host: welcome.host, hosts: welcome.hosts, first_term, ..probe })
            }
            other => unexpected(other),
        }
    }

    /// Whether a restore, a rescue or the last resort may have lost the commit of a transaction that counts as aborted.
    pub fn may_have_lost(&mut self, txn: TxnId) -> Result<bool> {
        match self.ask(AskOutcome { tag: 1, txn })? {
            Notice::Known(known) => Ok(txn.term < self.first_term || known.may_be_lost()),
            other => unexpected(other),
        }
    }

    /// The daemon's host.
    pub fn host(&self) -> HostId {
        self.host
    }

    /// The size of the cluster.
    pub fn hosts(&self) -> u32 {
        self.hosts
    }

    /// Changes how long a step may take.
    pub fn set_patience(&mut self, patience: Duration) -> Result<()> {
        self.socket.set_read_timeout(Some(patience))?;
        Ok(self.socket.set_write_timeout(Some(patience))?)
    }

    /// How the host is.
    pub fn status(&mut self) -> Result<Status> {
        match self.ask(AskStatus { tag: 1 })? {
            Notice::Status(status) => Ok(status),
            other => unexpected(other),
        }
    }

    /// Looks into the daemon's own host.
    pub fn inspect(&mut self, question: Question) -> Result<Report> {
        match self.ask(Inspect { tag: 1, host: self.host, question })? {
            Notice::Inspected(Inspected { report: Some(report), .. }) => Ok(*report),
            other => unexpected(other),
        }
    }

    /// What became of a transaction.
    pub fn outcome(&mut self, txn: TxnId) -> Result<Outcome> {
        match self.ask(AskOutcome { tag: 1, txn })? {
            Notice::Known(known) => Ok(known.outcome()),
            other => unexpected(other),
        }
    }

    /// Sends a request and waits for the next notice.
    pub fn ask(&mut self, request: impl Into<Request>) -> Result<Notice> {
        self.send(request)?;
        self.receive()
    }

    /// Sends a request.
    pub fn send(&mut self, request: impl Into<Request>) -> Result<()> {
        self.send_all([request.into()])
    }

    /// Sends requests in one write.
    pub fn send_all(&mut self, requests: impl IntoIterator<Item = Request>) -> Result<()> {
        let mut frames = BytesMut::new();
        requests.into_iter().try_for_each(|request| request.write(&mut frames))?;
        self.send_bytes(&frames)
    }

    /// Sends anything.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.socket.write_all(bytes).context("cannot write to the daemon")
    }

    /// Waits for the next notice.
    pub fn receive(&mut self) -> Result<Notice> {
        let mut chunk = [0; 16 << 10];
        loop {
            if let Some(notice) = Notice::read(&mut self.received)? {
                return Ok(notice);
            }
            match self.socket.read(&mut chunk) {
                Ok(0) => bail!("the daemon closed the connection"),
                Ok(len) => self.received.extend_from_slice(&chunk[..len]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    bail!("the daemon does not answer")
                }
                Err(error) => return Err(error).context("the daemon closed the connection"),
            }
        }
    }
}

/// The error for an answer that is not the one hoped for.
pub fn unexpected<T>(notice: Notice) -> Result<T> {
    match notice {
        Notice::Refused(refused) => bail!("the daemon refuses: {}", refused.why),
        other => bail!("the daemon answers with {other:?}"),
    }
}
