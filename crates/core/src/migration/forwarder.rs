//! The owners' half: chooses where each transaction is born, and passes on the requests of those born elsewhere.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    Abort, HostId, Secret, TxnId,
    local::{
        Begin, Call, Cancel, Checkpoint, Commit, Confirm, HandOver, Issue, Notice, Recall, Refused,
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
use crate::{Intake, Recipient, Service, SessionId, State, Time, context::Context};

/// A retry waits so long for a birth host that is away, since owners count on the daemon to make them pause.
const PAUSE_MS_MAX: u32 = 1000;

pub(crate) struct Forwarder {
    /// By birth host.
    routes: BTreeMap<HostId, Route>,
    /// The transactions that their owners have yet to end, and whose roots take no more of their requests.
    lost: BTreeMap<(SessionId, TxnId), Abort>,
    paused: VecDeque<Paused>,
    hot_servers: HotServers,
    random: SmallRng,
    tick_at: Time,
}

/// A retry whose birth host is away.
struct Paused {
    since: Time,
    birth: HostId,
    session: SessionId,
    begin: Begin,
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
            // The owner of a plan may abandon it after its request to commit.
            if let (Request::Cancel(_), Some(route)) = (&request, self.routes.get_mut(&txn.birth))
                && route.has_stand_in(session)
            {
                route.forward(cx, session, request);
                return None;
            }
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
        let Some(birth) = self.choose(cx, &begin) else { return Some(begin) };
        let (here, tag) = (cx.config.host, begin.tag);
        let refusal = match cx.config.placement.state(birth) {
            None | Some(State::Removed) => {
                Refused { tag, why: format!("there is no host {birth}") }.into()
            }
            _ if !super::is_available(&cx.config) => {
                let why = format!(
                    "to begin on host {birth} from here takes release 0.4.0 on all hosts, and then `amalgam fleet upgrade`"
                );
                Refused { tag, why }.into()
            }
            _ if intake < Intake::All => Notice::from(finished(tag, Abort::draining(here))),
            _ if cx.peers.is_down(cx.now, birth) => {
                let map = &cx.config.placement;
                self.hot_servers.note_away(cx.now, map, birth);
                // A service with standbys may run elsewhere by now. Any other plan needs that host, wherever it is born.
                let may_move = |it: &Service| it.hosts.contains(&birth);
                if begin.birth_host.is_none() && map.services().iter().any(may_move) {
                    return Some(begin);
                }
                match begin.age.is_some() && self.paused.len() < cx.config.transactions_max {
                    true => self.paused.push_back(Paused { since: cx.now, birth, session, begin }),
                    false => cx.notify(session, finished(tag, unreachable(birth))),
                }
                return None;
            }
            _ => {
                self.forward_begin(cx, birth, session, begin);
                return None;
            }
        };
        if begin.birth_host.is_none() {
            return Some(begin);
        }
        cx.notify(session, refusal);
        None
    }

    /// The birth host, unless that is this one.
    fn choose(&mut self, cx: &Context, begin: &Begin) -> Option<HostId> {
        // Calls that go one by one are not made last, so they gain nothing there.
        let plan = begin.plan.as_deref().filter(|_| !begin.has_raced());
        let hot = || self.hot_servers.choose(cx.now, &cx.config.placement, plan?, begin.age);
        begin.birth_host.or_else(hot).filter(|&it| it != cx.config.host)
    }

    fn forward_begin(&mut self, cx: &mut Context, birth: HostId, session: SessionId, begin: Begin) {
        if let Err(abort) = reserve(cx, birth, begin.encoded_len()) {
            return cx.notify(session, finished(begin.tag, abort));
        }
        cx.out.count(if begin.birth_host.is_some() { "begins_elsewhere" } else { "plans_moved" });
        let new = || Route::new(Channel::new(cx.now, birth, self.random.random(), true));
        self.routes.entry(birth).or_insert_with(new).forward(cx, session, begin.into());
    }

    /// Lets a retry go on if its birth host is back, or refuses it if it has waited long enough.
    fn resume(&mut self, cx: &mut Context, paused: Paused) {
        let Paused { since, birth, session, ref begin } = paused;
        let waited_ms = cx.now.since(since).as_millis() as u32;
        if waited_ms >= PAUSE_MS_MAX.min(begin.timeout_ms / 4) {
            cx.notify(session, finished(begin.tag, unreachable(birth)));
        } else if cx.peers.is_down(cx.now, birth) {
            self.paused.push_back(paused);
        } else {
            let begin = Begin { timeout_ms: begin.timeout_ms - waited_ms, ..paused.begin };
            self.forward_begin(cx, birth, session, begin);
        }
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
            Taken::Draining => self.hot_servers.forget(from),
            Taken::Closed => self.hot_servers.note_away(cx.now, &cx.config.placement, from),
            Taken::Last => self.handle_link_lost(cx, from),
        }
    }

    pub fn handle_hot(&mut self, now: Time, from: HostId, hot: Hot) {
        self.hot_servers.note(now, from, hot);
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        self.hot_servers.note_away(cx.now, &cx.config.placement, peer);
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
        self.lost.extract_if(crate::by_session::txns_of(session), |_, _| true).for_each(drop);
        self.paused.retain(|it| it.session != session);
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.wake_at().is_none_or(|at| cx.now < at) {
            return;
        }
        self.tick_at = cx.now + TICK;
        std::mem::take(&mut self.paused).into_iter().for_each(|it| self.resume(cx, it));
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
