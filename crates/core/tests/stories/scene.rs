//! A reader and a writer, for the stories about what owners and handlers are shown.
//!
//! The reader is born on host 0, and the writer on host 12. They meet at `x` on host 4 and at `y` on host 8. No two
//! of those hosts share a guardian. A *mix* is the `x` from before the writer beside the `y` from after it.

use amalgam_wire::{
    Abort, Answer, HostId, Outcome, Reason, Style, TxnId, Vote,
    local::{Cancel, Confirm, Issue, Notice, Quit, Ready, Recall, Redeem, Reply},
    peer::Message,
};
use bytes::Bytes;

use crate::stage::{Process, Stage};

pub const HOSTS: u32 = 16;
pub const SECRET: Bytes = Bytes::from_static(&[7; 16]);

/// What `x` and `y` are, and how `x` loses a lock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Servers {
    /// They are asked for their votes. It dies.
    Plain,
    /// They vote with their returns. It dies, and stays closed until the reader has ended.
    StoresThatDie,
    /// The same, but it quits.
    StoresThatQuit,
}

#[derive(Clone, Copy, Debug)]
pub struct Cast {
    pub servers: Servers,
    /// The hosts have had work before, so their proofs come from memory. Otherwise the first ones are forces.
    pub is_warm: bool,
    /// The writer is done with `y` before it calls `x`, so only its commit can bring news to `y`.
    pub writes_y_first: bool,
}

pub fn casts() -> impl Iterator<Item = Cast> {
    let all = [Servers::Plain, Servers::StoresThatDie, Servers::StoresThatQuit].into_iter();
    let cast = |servers, way| Cast { servers, is_warm: way & 1 != 0, writes_y_first: way & 2 != 0 };
    all.flat_map(move |it| (0..4).map(move |way| cast(it, way))).inspect(|it| println!("{it:?}"))
}

pub struct Scene {
    pub stage: Stage,
    pub cast: Cast,
    pub reader: Process,
    pub txn: TxnId,
    pub owner: Process,
    pub writer: TxnId,
    pub x: Process,
    pub y: Process,
    /// The servers of the same kind as those.
    lockers: Vec<Process>,
    /// All that the processes have been told, in order, and whether the story has dealt with it.
    told: Vec<(Process, Notice, bool)>,
}

/// The steps of the plots.
impl Scene {
    pub fn new(cast: Cast) -> Self {
        Self::on(Stage::new(HOSTS), cast, 0)
    }

    /// The reader is born on this host.
    pub fn on(mut stage: Stage, cast: Cast, birth: HostId) -> Self {
        let (reader, owner) = (stage.owner(birth), stage.owner(12));
        if cast.is_warm {
            let servers =
                [0, 2, 4, 8, 12, 13].map(|host| stage.server(host, "store of earlier work"));
            [reader, owner].into_iter().for_each(|it| _ = stage.transact(it, &servers));
        }
        let [x, y] = [4, 8].map(|host| stage.server(host, cast.name()));
        let (txn, writer) = (stage.begin(reader), stage.begin(owner));
        Self {
            stage,
            cast,
            reader,
            txn,
            owner,
            writer,
            x,
            y,
            lockers: vec![x, y],
            told: Vec::new(),
        }
    }

    pub fn having_read_x(cast: Cast) -> Self {
        let mut scene = Self::new(cast);
        scene.read(scene.x);
        scene
    }

    /// Another server of the same kind as `x` and `y`.
    pub fn server(&mut self, host: HostId) -> Process {
        let server = self.stage.start(host, self.cast.name(), Style::TwoPhase);
        self.wait_for("an open server", |it| it.stage.attached(server));
        self.stage.ask(server, Ready {});
        self.lockers.push(server);
        server
    }

    pub fn stateless(&mut self, host: HostId, name: &'static str) -> Process {
        self.stage.styled_server(host, name, Style::Stateless)
    }

    pub fn read(&mut self, server: Process) {
        self.call(self.txn, self.reader, None, server);
    }

    pub fn call(&mut self, txn: TxnId, from: Process, within: Option<u64>, to: Process) {
        let call = self.start_call(txn, from, within, to);
        self.reply(to, txn, call);
        assert_eq!(self.returned(from), Some(Ok(())));
    }

    /// The reader calls. The handler may be waiting for the writer's lock, or may be slow to ask for it.
    pub fn leave_call_in_hand(&mut self, server: Process) -> u64 {
        self.start_call(self.txn, self.reader, None, server)
    }

    pub fn start_call(
        &mut self,
        txn: TxnId,
        from: Process,
        within: Option<u64>,
        to: Process,
    ) -> u64 {
        self.stage.send_call(from, within, txn, to);
        self.invoked(to, txn).expect("the call is kept from its server")
    }

    /// Calls, and the server replies if it gets the call.
    pub fn try_call(&mut self, txn: TxnId, from: Process, within: Option<u64>, to: Process) {
        self.stage.send_call(from, within, txn, to);
        if let Some(call) = self.invoked(to, txn) {
            self.reply(to, txn, call);
        }
    }

    /// The reader only reads.
    pub fn reply(&mut self, server: Process, txn: TxnId, call: u64) {
        if self.cast.servers != Servers::Plain && self.lockers.contains(&server) {
            let vote = if txn == self.txn { Vote::ReadOnly } else { Vote::Recoverable };
            self.stage.offer(server, txn, vote);
        }
        self.stage.reply(server, call);
    }

    pub fn refuse(&mut self, server: Process, call: u64, reason: Reason) {
        let result = Abort::new(reason, "x and y do not add up").into();
        self.stage.ask(server, Reply { call, result, ..Reply::default() });
    }

    pub fn cancel(&mut self) {
        self.stage.ask(self.reader, Cancel { txn: self.txn });
    }

    pub fn confirm(&mut self, who: Process, within: Option<u64>) {
        self.stage.ask(who, Confirm { tag: 73, txn: self.txn, within });
    }

    pub fn issue(&mut self, txn: TxnId, issuer: Process, within: Option<u64>) -> String {
        self.stage.ask(
            issuer,
            Issue { tag: 70, returned_tag: 71, txn, secret: SECRET, within, tasks: vec![] },
        );
        match self.take(issuer, |it| matches!(it, Notice::Issued(_))) {
            Some(Notice::Issued(issued)) => issued.token,
            _ => panic!("no token is issued"),
        }
    }

    /// The bearer's call, if it gets one.
    pub fn redeem(&mut self, txn: TxnId, bearer: Process, token: String) -> Option<u64> {
        self.stage.ask(bearer, Redeem { tag: 72, token });
        self.invoked(bearer, txn)
    }

    pub fn recall(&mut self, txn: TxnId, issuer: Process) {
        self.stage.ask(issuer, Recall { txn, secret: SECRET, has_receipt: true });
    }

    /// The reader loses its lock on `x`, and the objection is lost.
    pub fn lose_x(&mut self) {
        self.stage.lose(|_, _, message| matches!(message, Message::Objection(_)));
        self.x = self.lose_lock(self.x);
    }

    /// Gives the server that the writer can use.
    pub fn lose_lock(&mut self, server: Process) -> Process {
        if self.cast.servers == Servers::StoresThatQuit {
            let abort = Abort::new(Reason::Failure, "its lock has gone");
            self.stage.ask(server, Quit { txn: self.txn, abort });
            return server;
        }
        self.stage.kill(server);
        self.server(server.host)
    }

    /// The writer does its work at both servers, and commits.
    pub fn write(&mut self) {
        let mut servers = [self.x, self.y];
        servers.rotate_left(self.cast.writes_y_first.into());
        servers.into_iter().for_each(|it| self.call(self.writer, self.owner, None, it));
        self.commit();
    }

    pub fn commit(&mut self) {
        self.commit_at(self.owner, self.writer, &[self.x, self.y]);
    }

    /// The transaction commits at once, and these servers have written for it.
    pub fn commit_at(&mut self, owner: Process, txn: TxnId, servers: &[Process]) {
        self.stage.commit(owner, txn);
        servers.iter().for_each(|&it| self.vote_if_asked(it, txn, Vote::Recoverable));
        assert_eq!(self.finished(owner), Some(Ok(Outcome::Committed)));
        servers.iter().for_each(|&it| assert_eq!(self.ended(it, txn), Some(true)));
    }

    pub fn vote_if_asked(&mut self, server: Process, txn: TxnId, vote: Vote) {
        if self.take(server, |it| matches!(it, Notice::Prepare(it) if it.txn == txn)).is_some() {
            self.stage.cast(server, txn, vote);
        }
    }

    pub fn lose_x_to_the_writer(&mut self) {
        self.lose_x();
        self.write();
    }

    /// While the host is paused, a successor `lives`. Then the old copy wakes up.
    pub fn while_replaced(&mut self, host: HostId, lives: impl FnOnce(&mut Self)) {
        let mut stage = std::mem::replace(&mut self.stage, Stage::new(4));
        stage.supplant(host, |stage| {
            std::mem::swap(stage, &mut self.stage);
            lives(self);
            std::mem::swap(stage, &mut self.stage);
        });
        self.stage = stage;
    }

    /// Host 4 makes news, for the sake of some other transaction.
    pub fn make_news(&mut self) {
        let (owner, other) = (self.stage.owner(12), self.stage.server(4, "other"));
        let (txn, before) = (self.stage.begin(owner), self.total("declared_dead"));
        self.stage.call(txn, &[owner, other]);
        self.stage.kill(other);
        assert!(self.total("declared_dead") > before);
    }

    /// Lets time pass until this gives something, for 4 s at most.
    #[track_caller]
    pub fn wait_for<T>(&mut self, what: &str, mut get: impl FnMut(&mut Self) -> Option<T>) -> T {
        for _ in 0..400 {
            match get(self) {
                Some(it) => return it,
                None => self.stage.pass_ms(10),
            }
        }
        panic!("{what} does not come")
    }

    #[track_caller]
    pub fn wait_for_return(&mut self, caller: Process) -> Result<(), Reason> {
        self.wait_for("a return", |it| it.returned(caller))
    }

    /// Until the server is told that the reader has aborted.
    #[track_caller]
    pub fn wait_for_abort(&mut self, server: Process) {
        assert!(!self.wait_for("the reader's end", |it| it.ended(server, it.txn)));
    }
}

/// What the processes have been told. Each notice is given only once.
impl Scene {
    pub fn invoked(&mut self, server: Process, txn: TxnId) -> Option<u64> {
        match self.take(server, |it| matches!(it, Notice::Invoke(it) if it.txn == txn))? {
            Notice::Invoke(invoke) => Some(invoke.call),
            _ => None,
        }
    }

    pub fn returned(&mut self, caller: Process) -> Option<Result<(), Reason>> {
        match self.take(caller, |it| matches!(it, Notice::Returned(_)))? {
            Notice::Returned(returned) => Some(match returned.result.answer {
                Some(Answer::Aborted(abort)) => Err(abort.reason()),
                _ => Ok(()),
            }),
            _ => None,
        }
    }

    pub fn finished(&mut self, owner: Process) -> Option<Result<Outcome, Reason>> {
        match self.take(owner, |it| matches!(it, Notice::Finished(_)))? {
            Notice::Finished(it) => {
                Some(it.abort.as_ref().map_or(Ok(it.outcome()), |it| Err(it.reason())))
            }
            _ => None,
        }
    }

    pub fn ended(&mut self, server: Process, txn: TxnId) -> Option<bool> {
        let end = self.take(server, |it| matches!(it, Notice::End(it) if it.txn == txn))?;
        Some(matches!(end, Notice::End(it) if it.committed))
    }

    pub fn is_turned_away(&mut self, bearer: Process) -> bool {
        self.take(bearer, |it| matches!(it, Notice::Finished(_) | Notice::Refused(_))).is_some()
    }

    /// Whether the reader's handlers at this server have been told to stop.
    pub fn is_stopped(&mut self, server: Process) -> bool {
        self.stopped_at(server).is_some()
    }

    /// A handler can get the new `y` only once the writer has ended there.
    #[track_caller]
    pub fn assert_stopped_in_time(&mut self) {
        let (y, writer) = (self.y, self.writer);
        let ended_at = self.position(y, |it| matches!(it, Notice::End(it) if it.txn == writer));
        let is_in_time =
            self.stopped_at(y).is_some_and(|at| at < ended_at.expect("it has committed"));
        assert!(is_in_time, "a handler with the old x can read the new y");
    }

    pub fn total(&self, counter: &str) -> u64 {
        let up = (0..HOSTS).filter(|&host| self.stage.is_up(host));
        up.map(|host| self.stage.counter(host, counter)).sum()
    }

    fn stopped_at(&mut self, server: Process) -> Option<usize> {
        let txn = self.txn;
        self.position(server, |notice| match notice {
            Notice::Interrupt(it) => it.txn == txn,
            Notice::End(it) => it.txn == txn && !it.committed,
            _ => false,
        })
    }

    fn position(&mut self, process: Process, is_it: impl Fn(&Notice) -> bool) -> Option<usize> {
        self.listen(process);
        self.told.iter().position(|(to, notice, _)| *to == process && is_it(notice))
    }

    fn take(&mut self, process: Process, is_it: impl Fn(&Notice) -> bool) -> Option<Notice> {
        self.listen(process);
        let mut new = self.told.iter_mut().filter(|(to, _, is_done)| *to == process && !is_done);
        let (_, notice, is_done) = new.find(|(_, notice, _)| is_it(notice))?;
        *is_done = true;
        Some(notice.clone())
    }

    fn listen(&mut self, process: Process) {
        let notices = std::iter::from_fn(|| self.stage.next(process));
        self.told.extend(notices.map(|notice| (process, notice, false)));
    }
}

impl Cast {
    fn name(self) -> &'static str {
        if self.servers == Servers::Plain { "plain" } else { "store" }
    }
}
