//! The owners' half: chooses where each transaction is born, and passes on the requests of those born elsewhere.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, Secret, TxnId,
    local::{
        Begin, Call, Cancel, Checkpoint, Commit, Confirm, Finished, HandOver, Issue, Recall,
        Request,
    },
    peer::{Forwarded, Hot},
};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    asked::{Asked, finished},
    channel::{Channel, TICK},
    hot_servers::HotServers,
    route::{Route, Taken},
};
use crate::{Intake, Recipient, SessionId, State, Time, context::Context};

/// A retry hears this late that it cannot begin, since owners count on the daemon to make them pause.
const PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Forwarder {
    /// By birth host.
    routes: BTreeMap<HostId, Route>,
    /// The transactions that their owners have yet to end, and whose roots take no more of their requests.
    lost: BTreeMap<(SessionId, TxnId), Abort>,
    /// The requests to begin that will be refused, and when.
    paused: VecDeque<(Time, SessionId, Finished)>,
    hot_servers: HotServers,
    random: SmallRng,
    tick_at: Time,
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        let (routes, lost, paused, hot_servers, tick_at) = Default::default();
        Self { routes, lost, paused, hot_servers, random: SmallRng::seed_from_u64(seed), tick_at }
    }

    /// Gives the request back if it is for this host.
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        intake: Intake,
        session: SessionId,
        request: Request,
    ) -> Option<Request> {
        if session.is_remote() {
            return Some(request);
        }
        let txn = match request {
            Request::Begin(begin) => return self.begin(cx, intake, session, begin).map(Into::into),
            // This host's own manager closes the connection for that.
            Request::Issue(ref it) if it.secret.len() != size_of::<Secret>() => {
                return Some(request);
            }
            Request::Call(Call { txn, within: None, .. })
            | Request::Confirm(Confirm { txn, within: None, .. })
            | Request::Issue(Issue { txn, within: None, .. })
            | Request::Recall(Recall { txn, .. })
            | Request::Commit(Commit { txn, .. })
            | Request::Cancel(Cancel { txn })
            | Request::Checkpoint(Checkpoint { txn, .. })
            | Request::HandOver(HandOver { txn, .. }) => txn,
            _ => return Some(request),
        };
        if !self.is_owner(session, txn) {
            return Some(request);
        }
        if let Request::Call(call) = &request
            && let Err(abort) = reserve(cx, txn.birth, call.payload.len())
        {
            self.abort(cx, session, txn, abort);
        }
        match (&request, self.lost.get(&(session, txn))) {
            (
                Request::Checkpoint(Checkpoint { tag, .. })
                | Request::HandOver(HandOver { tag, .. }),
                _,
            ) => {
                let why = "only a transaction that was born on its owner's host can take a checkpoint or be handed over";
                cx.refuse(session, *tag, why);
            }
            (_, None) => {
                // The same connection may be a server, which has issued the token.
                let for_here = matches!(request, Request::Recall(_)).then(|| request.clone());
                let route = self.routes.get_mut(&txn.birth).expect("it is not lost");
                route.forward(cx, session, request);
                return for_here;
            }
            (Request::Recall(_), _) => return Some(request),
            (_, Some(why)) => {
                Asked::by(&request).for_each(|(tag, it)| it.answer_as_lost(cx, session, tag, why));
                if let Request::Commit(_) | Request::Cancel(_) = request {
                    self.lost.remove(&(session, txn));
                }
            }
        }
        None
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        intake: Intake,
        session: SessionId,
        begin: Begin,
    ) -> Option<Begin> {
        let (here, tag) = (cx.config.host, begin.tag);
        // Calls that go one by one are not made last, so they gain nothing there.
        let plan = begin.plan.as_deref().filter(|_| !begin.has_raced());
        let hot = || self.hot_servers.choose(cx.now, &cx.config.placement, plan?, begin.age);
        let Some(birth) = begin.birth_host.or_else(hot).filter(|&it| it != here) else {
            return Some(begin);
        };
        let refusal = match cx.config.placement.state(birth) {
            None | Some(State::Removed) => Err(format!("there is no host {birth}")),
            _ if !super::is_available(&cx.config) => Err(format!(
                "to begin on host {birth} from here takes release 0.4.0 on all hosts, and then `amalgam fleet upgrade`"
            )),
            _ if intake < Intake::All => {
                Ok(Some(Abort::lost(here, format!("host {here} is draining"))))
            }
            _ if cx.peers.is_down(cx.now, birth) => Ok(Some(unreachable(birth))),
            _ => Ok(reserve(cx, birth, begin.encoded_len()).err()),
        };
        match refusal {
            Ok(None) => {
                cx.out.count(if begin.birth_host.is_some() {
                    "begins_elsewhere"
                } else {
                    "plans_moved"
                });
                let new = || Route::new(Channel::new(cx.now, birth, self.random.random(), true));
                self.routes.entry(birth).or_insert_with(new).forward(cx, session, begin.into());
            }
            _ if begin.birth_host.is_none() => return Some(begin),
            Ok(Some(abort)) if begin.age.is_some() => {
                self.paused.push_back((cx.now + PAUSE, session, finished(tag, abort)));
            }
            Ok(Some(abort)) => cx.notify(session, finished(tag, abort)),
            Err(why) => cx.refuse(session, tag, why),
        }
        None
    }

    /// Whether the session owns a transaction that was born elsewhere, and has not asked to commit it.
    pub fn is_owner(&self, session: SessionId, txn: TxnId) -> bool {
        self.routes.get(&txn.birth).is_some_and(|it| it.is_owner(session, txn))
            || self.lost.contains_key(&(session, txn))
    }

    /// Aborts such a transaction. Its outstanding calls are still answered by its root.
    pub fn abort(&mut self, cx: &mut Context, session: SessionId, txn: TxnId, abort: Abort) {
        if let Some(route) = self.routes.get_mut(&txn.birth).filter(|it| it.is_owner(session, txn))
        {
            route.forward(cx, session, Cancel { txn }.into());
            self.lost.insert((session, txn), abort);
        }
    }

    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Forwarded) {
        let Some(route) = self.routes.get_mut(&from).filter(|it| it.id() == message.channel) else {
            return Channel::disown(&mut cx.out, from, &message);
        };
        match route.take(cx, message, |owned| self.lost.contains_key(&owned)) {
            Taken::Fine => {}
            Taken::TakesNoWork => self.hot_servers.forget(from),
            Taken::Last => self.handle_link_lost(cx, from),
        }
    }

    pub fn handle_hot(&mut self, now: Time, from: HostId, hot: Hot) {
        self.hot_servers.note(now, from, hot);
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        self.hot_servers.forget(peer);
        let Some(route) = self.routes.remove(&peer) else { return };
        let (abort, (owned, asked)) = (unreachable(peer), route.close(&mut cx.out));
        cx.out.count("owner_channels_lost");
        self.lost.extend(owned.into_iter().map(|it| (it, abort.clone())));
        for ((session, tag), asked) in asked {
            asked.answer_as_lost(cx, session, tag, &abort);
        }
    }

    pub fn handle_disconnected(&mut self, cx: &mut Context, session: SessionId) {
        self.routes.values_mut().for_each(|it| it.handle_disconnected(cx, session));
        self.lost.retain(|(owner, _), _| *owner != session);
        self.paused.retain(|(_, owner, _)| *owner != session);
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.wake_at().is_none_or(|at| cx.now < at) {
            return;
        }
        self.tick_at = cx.now + TICK;
        while let Some((_, session, refusal)) = self.paused.pop_front_if(|it| it.0 <= cx.now) {
            cx.notify(session, refusal);
        }
        for (_, unused) in self.routes.extract_if(.., |_, it| it.is_unused(cx.now)) {
            unused.close(&mut cx.out);
        }
        let routes = self.routes.iter_mut();
        let lost = routes.filter_map(|(&host, it)| (!it.keep_alive(cx)).then_some(host));
        Vec::from_iter(lost).into_iter().for_each(|host| self.handle_link_lost(cx, host));
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.routes.is_empty() || !self.paused.is_empty()).then_some(self.tick_at)
    }

    /// Whether some owner still runs a transaction through it.
    pub fn is_busy(&self) -> bool {
        self.routes.values().any(Route::is_busy)
    }
}

fn reserve(cx: &mut Context, birth: HostId, bytes: usize) -> Result<(), Abort> {
    cx.for_txns().reserve(Recipient::Peer(birth), bytes)
}

fn unreachable(birth: HostId) -> Abort {
    Abort::lost(birth, format!("its owner's host has lost touch with host {birth}, its birth host"))
}
