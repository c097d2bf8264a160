//! Servers that keep their own state and choose their own commit style.
//!
//! Most servers want [`crate::store`] instead. One that does not implements [`Server`], and gives
//! [`serve`] a function that makes it. That function runs again for each new connection to the
//! daemon, because the daemon takes a lost connection for the server's crash.

mod backlog;
mod door;
mod driver;
mod handlers;
mod log;
mod reconnect;
mod timer;
mod waits;

use std::{
    convert::Infallible,
    ops::{Deref, DerefMut},
    path::Path,
    sync::Arc,
};

use amalgam_wire::{CallResult, HostId, Style, TxnId, Vote, local::Reply};
use bytes::Bytes;

pub use self::{
    door::Door,
    log::{Log, Scan},
    reconnect::stand_by,
    waits::{Arrival, Waiting, Waits},
};
pub(crate) use self::{
    door::Visitors,
    handlers::{Afterword, Handlers},
    reconnect::keep_connected,
    timer::Timer,
};
use crate::{Caller, Result};

/// A server. Its methods run concurrently on the task that called [`serve`], and start in the order
/// in which the daemon asked for them. Which of them are used depends on its [`Style`].
pub trait Server: Send + Sync {
    /// Whether a two-phase server implements [`Self::bequeath`]. If not, a transaction that has used
    /// it aborts at its [checkpoint](crate::Transaction::checkpoint).
    ///
    /// It lets long work commit and keep its locks here; no speed was measured. It is off because
    /// only the server can pass its locks on, and one that claimed to would let others in between.
    /// Turn it on once `bequeath` passes on every lock. See `journal/heirs.md`.
    const CAN_BEQUEATH: bool = false;

    /// Whether a two-phase server uses the coordinator log. Its [offers](Self::offer) then count as votes
    /// at once, and its small redo is forced together with the decision, so that a commit takes one round
    /// trip. An offer binds it: it must keep the transaction's locks even if it would rather abort. And
    /// after a power loss it starts only once every other host's group has answered.
    ///
    /// That is one round trip and one force in place of four and two. The time was not measured for
    /// a server of one's own. It is off because of those two terms. Turn it on if the server keeps
    /// all that it prepares in its log, and can bear that wait. See `journal/one-force.md`.
    const COORDINATOR_LOG: bool = false;

    /// Whether a two-phase server prepares nothing outside its log before [`Self::vote`]. It then hears of an
    /// earlier abort at once. Any other might undo its part of a commit, if its machine was set back to a
    /// snapshot. So it hears of each abort only after a force, and keeps its locks until then.
    ///
    /// It frees the locks of an aborted transaction one force sooner, which was not timed. It is
    /// off so that a server which says nothing is safe. Turn it on if neither a handler nor an
    /// offer prepares anything outside the log. See
    /// `journal/bugs/set-back-host-undoes-an-unread-offer.md`.
    const PREPARES_WHEN_ASKED: bool = false;

    /// Whether the server implements [`Self::mark_cut`].
    ///
    /// State outside the log can then be restored to the same moment as the cluster. It is off because a
    /// backup holds all of a server whose state is in its log. Turn it on if the outside state has
    /// backups of its own that can go back to a named point. See `journal/backups.md`.
    const MARKS_CUTS: bool = false;

    /// Whether the server changes nothing for a call that [is read-only](Caller::is_read_only), neither in its
    /// handler nor later. If not, and unless it is stateless, such a call is vetoed before it arrives.
    ///
    /// It lets in the users who may only read, and gains no speed. It is off because the SDK cannot see what a
    /// handler changes. Turn it on once each of them checks. See `journal/who-may-call.md`.
    const HEEDS_READ_ONLY: bool = false;

    /// Whether a two-phase server's data is safe from a transaction's own parallel calls and [flows](crate::flows),
    /// which share all of its locks. If not, a call that takes no [`Waits::lock`] counts as a change of the whole
    /// server: such calls take turns, and a second flow is vetoed.
    ///
    /// It lets those calls run side by side, which was not timed. It is off because the SDK cannot see what a
    /// handler reads or changes. Turn it on if all calls commute, or if the server applies
    /// [the rule](crate::flows::KeyRule) itself. See `journal/flows.md`.
    const KEEPS_FLOWS_APART: bool = false;

    /// Whether it waits while another process has its name, and then takes over. Say no for a one-off job, which must
    /// fail rather than run whenever the service next stops.
    const WAITS_FOR_NAME: bool = true;

    /// Answers a call. Once [`Self::end`] is due for the transaction, this takes no further step. With
    /// the coordinator log it may be stopped some time before `end`, and the locks must stay until then.
    fn handle(&self, txn: Caller, request: Bytes) -> impl Future<Output = Result<Bytes>> + Send;

    /// Work has come in by a [`Door`], and is about to get its [`Visit`]. A server that keeps state
    /// for each transaction makes it here: a visit can be kept, and used after [`Self::end`].
    fn expect_visit(&self, _txn: &Caller) {}

    /// Asked when a handler, or work behind a door, has rejected its call. Say yes only if it has changed
    /// nothing. Otherwise the transaction is vetoed, so that half a call never commits, as it always is after
    /// a write to the [`Log`] during the call. A stateless server is not asked.
    ///
    /// A yes lets the caller go on after a rejection, and gains no speed. The default is no, since the SDK
    /// cannot see the server's memory. Say yes if your handlers check first and change afterwards. See
    /// `journal/bugs/rejected-call-commits-its-record.md`.
    fn may_reject(&self, _txn: TxnId) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Asked after each call. A two-phase server may not read or lock anything new as it votes. One that
    /// has put off such work says so here, and does it in [`Self::last_call`].
    ///
    /// The default is no, since a last call makes the commit wait for one more call, which was not
    /// timed. Say yes only while such work is left, as a deferred constraint is: it then sees no
    /// mix. See `journal/bugs/postgres-deferred-constraint-sees-a-mix.md`.
    fn wants_last_call(&self, _txn: TxnId) -> bool {
        false
    }

    /// A call like any other, which comes when the owner has asked to commit, and before anybody lets go of
    /// a lock. An error aborts the transaction. None comes before a checkpoint, nor from an earlier daemon.
    fn last_call(&self, _txn: Caller) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Votes, for a two-phase server, which must override this. It may call other servers first.
    /// If it is itself called after that, it is asked again. So one that only read must find that out and
    /// let go in one step, with no `await` between.
    fn vote(&self, _txn: Caller) -> impl Future<Output = Vote> + Send {
        async { Vote::Abort }
    }

    /// A two-phase server that knows its vote once it has handled a call may give it here. It then
    /// goes with the reply, and [`Self::vote`] is usually not needed. The server's records must be
    /// written by now, and it must keep all its locks until [`Self::end`], even if it only read.
    fn offer(&self, _txn: TxnId) -> Option<Offer> {
        None
    }

    /// The transaction is over, and whatever it held must be let go. This is not called for a
    /// stateless server, nor after a read-only vote. An immediate server, and one whose offer was
    /// read-only, is told before the outcome is known, so for those `committed` is always false.
    fn end(&self, _txn: TxnId, _committed: bool) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// The detector is about to take the server's word for its [`Waits`]. One that only observes
    /// them, in another process, must look afresh now.
    fn refresh_waits(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Takes the place of [`Self::end`] after a transaction's checkpoint. Give its locks to `heir`,
    /// and do so before the first `await`. The server will be asked to vote on the heir even if that
    /// never calls it. `committed` is false if `txn` only read here: see [`Caller::keeps_locks`].
    fn bequeath(
        &self,
        txn: TxnId,
        committed: bool,
        _heir: TxnId,
    ) -> impl Future<Output = ()> + Send {
        self.end(txn, committed)
    }

    /// A backup has cut the log. Mark this moment in the outside state, under this name. No commit whose
    /// [`Self::end`] is called after this may be applied there before the mark is made.
    fn mark_cut(&self, _name: String) -> impl Future<Output = Result<()>> + Send {
        async { Err(crate::Error::rejected("the server makes no marks")) }
    }

    /// The server's records take too much room: write a checkpoint, force it, and move the tail.
    fn checkpoint(&self) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }
}

/// A vote that comes with a reply, and stands until the server is called again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    /// How it would vote if it were asked now.
    pub vote: Vote,
    /// After a crash it would take every one of the transaction's locks again from its records, as
    /// none is for a key that was only read. It may then restart while the transaction runs.
    pub locks_are_logged: bool,
    /// The transaction had to wait for a lock here, so others will likely wait for it. The hosts then
    /// spend a little more to end it sooner.
    pub has_waited: bool,
}

impl From<Vote> for Offer {
    fn from(vote: Vote) -> Self {
        Self { vote, locks_are_logged: false, has_waited: false }
    }
}

impl Offer {
    /// The reply to a call, with or without an offer, for those who speak the protocol themselves.
    pub fn reply(call: u64, result: CallResult, offer: Option<Self>) -> Reply {
        let locks_are_logged = offer.map(|offer| offer.locks_are_logged);
        let has_waited = offer.is_some_and(|offer| offer.has_waited).then_some(true);
        let offer = offer.map(|offer| offer.vote.into());
        Reply { call, result, offer, locks_are_logged, has_waited, ..Reply::default() }
    }
}

/// What a server starts from.
pub struct Start {
    /// Where it runs.
    pub host: HostId,
    /// Its records. One whose transaction is not in doubt is committed.
    pub log: Log,
    /// The transactions that it voted recoverable for and that are still undecided. It must take
    /// their locks again now. [`Server::end`] follows for each.
    pub in_doubt: Vec<TxnId>,
    /// Where it reports waits.
    pub waits: Waits,
}

/// Serves calls to `name`, through any number of restarts of the daemon. `recover` makes the
/// server, which gets no call before that. While another process has the name, this waits
/// and then takes over. Returns only if the name is refused or `recover` fails.
pub async fn serve<S: Server, F>(
    socket: impl AsRef<Path>,
    name: &str,
    style: Style,
    recover: impl Fn(Start) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<S>>,
{
    Door::<Visit<S>>::new().serve(socket, name, style, recover).await
}

/// What the work behind a [`Server`]'s door is given. It is also a [`Caller`].
pub struct Visit<S> {
    /// The server, as it was made for the connection that the transaction has joined.
    pub server: Arc<S>,
    txn: Caller,
}

impl<S> Visit<S> {
    /// See [`Caller::shared`].
    pub fn shared(&self) -> Self {
        Self { server: self.server.clone(), txn: self.txn.shared() }
    }
}

impl<S> Clone for Visit<S> {
    fn clone(&self) -> Self {
        Self { server: self.server.clone(), txn: self.txn.clone() }
    }
}

impl<S> Deref for Visit<S> {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.txn
    }
}

impl<S> DerefMut for Visit<S> {
    fn deref_mut(&mut self) -> &mut Caller {
        &mut self.txn
    }
}

impl<S> AsMut<Caller> for Visit<S> {
    fn as_mut(&mut self) -> &mut Caller {
        self
    }
}

impl<S> AsRef<Caller> for Visit<S> {
    fn as_ref(&self) -> &Caller {
        self
    }
}
