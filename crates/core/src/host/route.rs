//! Passes every input to the part that handles it, and what the parts produce to each other.

use amalgam_wire::{
    Abort, HostId, Marks, Reason, VERSION,
    deadlock::to_detector,
    local::{
        AskOutcome, CallerRights, FirstHost, HandOver, Refused, Request, Status, Terminate, Welcome,
    },
    peer::{Call, Message, Objection, Ping, Pong},
};

use super::{Host, View, planted};
use crate::{
    Fatal, Output, Placement, SessionId, State, Time, backup::Backups, comparison::Comparison,
    context::Violation, failover::Transfers, gossip::Gossip, log::DiskReply, replica::Event, txn,
};

/// One thing that happened outside.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most are of the large kind")]
pub enum Input {
    /// A local process asks. Its first request makes the session known.
    Request(SessionId, Request),
    /// A local process has gone.
    Disconnected(SessionId),
    /// A peer says.
    Message(HostId, Message),
    /// The link to a peer broke or could not be made, and messages may be lost.
    LinkLost(HostId),
    /// The disk answers.
    Disk(DiskReply),
    /// The cluster's map has changed. One with fewer hosts than the last is ignored.
    Map(Placement),
}

impl Host {
    /// Takes one input.
    pub fn handle(&mut self, now: Time, input: Input) {
        let cx = &mut self.cx;
        cx.now = now;
        let is_peer = |host| {
            let state = cx.config.placement.state(host);
            host != cx.config.host && state.is_some_and(|state| state != State::Removed)
        };
        match input {
            Input::Request(session, request) => {
                if let Some(request) = self.bulk.pass(cx, session, request) {
                    self.serve(session, request);
                }
            }
            Input::Disconnected(session) => self.handle_disconnected(session),
            Input::Message(from, message) if planted::drops(cx, from, &message) => {}
            Input::Message(from, message) if is_peer(from) => {
                self.backups.note_message(cx, from, &message);
                if cx.peers.heard(now, from, &message) {
                    cx.replicas.handle_peer_back(now, from, &mut cx.out);
                }
                cx.comparison.note_message(from, &message);
                self.detector.note_link(from, true);
                if let Some(message) =
                    cx.news.admit(now, (from, message), &mut cx.replicas, &mut cx.out)
                {
                    self.txns.heed_news(&mut cx.for_txns());
                    self.handle_message(from, message);
                }
            }
            Input::LinkLost(peer) if is_peer(peer) => {
                self.detector.note_link(peer, false);
                cx.peers.link_lost(now, peer);
                cx.comparison.handle_link_lost(peer);
                cx.news.handle_link_lost(peer);
                cx.replicas.handle_link_lost(now, peer, &mut cx.out);
                self.txns.handle_link_lost(&mut cx.for_txns(), peer);
                self.stopping.handle_link_lost(peer);
                self.failover.handle_link_lost(now, peer);
                self.routes.handle_link_lost(peer);
                self.forwarder.handle_link_lost(cx, peer);
                self.stand_ins.handle_link_lost(cx, peer);
                self.inspector.handle_link_lost(cx, peer);
                self.succession.handle_link_lost(cx, peer);
            }
            Input::Message(..) | Input::LinkLost(_) => {}
            Input::Disk(reply) => cx.replicas.handle_disk(now, reply, &mut cx.out),
            Input::Map(map) => self.handle_map(map),
        }
        self.settle();
    }

    fn handle_map(&mut self, map: Placement) {
        let cx = &mut self.cx;
        if map.state(cx.config.host) == Some(State::Removed) {
            cx.out.push(Output::Stop(Fatal::Removed));
        } else if map.hosts() >= cx.config.placement.hosts() {
            cx.peers.grow_to(map.hosts());
            self.detector.grow_to(map.hosts());
            cx.replicas.handle_map(cx.now, map.clone(), &mut cx.out);
            cx.config.placement = map;
            if self.txns.table().has_opened() {
                self.failover.handle_map(cx);
            }
        }
    }

    pub(super) fn serve(&mut self, session: SessionId, request: Request) {
        if let Err(Violation(why)) = self.handle_request(session, request) {
            self.close(session, why);
        }
    }

    pub(super) fn handle_request(
        &mut self,
        session: SessionId,
        mut request: Request,
    ) -> Result<(), Violation> {
        let Self { cx, txns, admission, streams, detector, sessions, .. } = self;
        match request.bound() {
            Ok(()) => {}
            Err(Refused { tag: 0, why }) => return Err(Violation(why)),
            Err(refusal) => {
                cx.notify(session, refusal);
                return Ok(());
            }
        }
        if let Some(refusal) = crate::txn::refusal_for_snapshot(cx, &request) {
            cx.notify(session, refusal);
            return Ok(());
        }
        if sessions.contains(&session) {
            let for_here = self.forwarder.handle_request(cx, txns.intake(), session, request);
            let Some(for_here) = for_here else { return Ok(()) };
            request = for_here;
        }
        if self.plans.take_request(&mut cx.out, txns, session, &mut request) {
            return Ok(());
        }
        if let Request::Scan(_) = request {
            cx.servers.note_scan(session);
        }
        if let Some(txn) = self.routes.overtaken_by(txns, session, &request) {
            txns.fail(
                &mut cx.for_txns(),
                txn,
                Abort::new(Reason::Vetoed, "a caller did not wait for its call"),
            );
        }
        match request {
            Request::Hello(hello) if hello.version != VERSION => {
                let why = format!("this daemon speaks version {VERSION}, not {}", hello.version);
                return Err(Violation(why));
            }
            Request::Hello(hello) => {
                txns.handle_hello(session, &hello);
                sessions.insert(session);
                let (host, hosts) = (cx.config.host, cx.config.placement.hosts());
                let descent = cx.config.placement.descent();
                let restored_in = descent.and_then(|it| it.restored_in);
                let rescued_in = descent.and_then(|it| it.rescued_in());
                let cluster = Some(cx.config.cluster);
                cx.notify(
                    session,
                    Welcome {
                        host,
                        hosts,
                        cluster,
                        restored_in,
                        rescued_in,
                        takes_attendance: Some(true),
                        tells_rights: Some(true),
                    },
                );
            }
            _ if !sessions.contains(&session) => return Err(Violation("say hello first".into())),

            Request::Begin(begin) => {
                admission.handle_begin(cx.now, session, begin, &cx.config, &mut cx.out)
            }
            Request::Reply(ref reply) => {
                self.thermometer.note_reply(cx, txns, session, reply);
                if let Some(bytes) = reply.live_bytes {
                    streams.note_live_bytes(cx, session, bytes);
                }
                if reply.has_waited()
                    && let Some((txn, ..)) = txns.outstanding(reply.call)
                    && cx.servers.of(session).is_some_and(|it| txns.table().has_joined(txn, it))
                {
                    cx.marks.add(txn, Marks::WAITED);
                }
                txns.handle_request(&mut cx.for_txns(), session, request)?;
            }
            Request::HandOver(HandOver { txn, .. }) => {
                if txns.is_owner(session, txn) {
                    // Whoever takes it over cannot try it again.
                    cx.marks.set(txn, Marks::empty());
                }
                txns.handle_request(&mut cx.for_txns(), session, request)?;
            }
            Request::Call(call) => {
                if let Some(call) = self.routes.resolve(cx, txns, session, call) {
                    self.make_call(session, call, None);
                }
            }
            Request::AskRights(ask) => {
                let (server, cx) = (cx.servers.of(session), &mut cx.for_txns());
                let terms = (ask.user.as_ref(), false);
                let is_read_only =
                    server.and_then(|it| cx.rights.judge(cx, &cx.servers[it], terms, &[]).ok());
                let (may_read, may_write) = (is_read_only.is_some(), is_read_only == Some(false));
                cx.out.notify(session, CallerRights { tag: ask.tag, may_read, may_write });
            }
            Request::AskFirstHost(ask) => {
                let service = cx.config.placement.service_at(ask.host, &ask.service);
                let host = service.map_or(ask.host, |it| it.first);
                cx.notify(session, FirstHost { tag: ask.tag, host });
            }
            Request::Terminate(Terminate { tag, txn, .. }) => {
                if cx.config.placement.state(txn.birth).is_some_and(|it| it != State::Removed) {
                    let detail = format!("an operator on host {} aborted it", cx.config.host);
                    cx.send(
                        txn.birth,
                        Objection { txn, abort: Abort::new(Reason::Vetoed, detail) },
                    );
                }
                txns.handle_request(&mut cx.for_txns(), session, AskOutcome { tag, txn }.into())?;
            }
            Request::Commit(_)
            | Request::Confirm(_)
            | Request::Cancel(_)
            | Request::AskOutcome(_)
            | Request::Checkpoint(_)
            | Request::TakeOver(_)
            | Request::Issue(_)
            | Request::Recall(_)
            | Request::Redeem(_)
            | Request::Ballot(_)
            | Request::LocksKept(_)
            | Request::Quit(_) => txns.handle_request(&mut cx.for_txns(), session, request)?,

            Request::Attach(attach) if self.backups.is_restoring(cx, &attach.name) => {
                let why = "its restore from a backup is unfinished; run `amalgam restore` again";
                cx.refuse(session, attach.tag, why);
            }
            Request::Attach(attach) => self.attach(session, attach),
            Request::Seize(seize)
                if cx.replicas.own_ledger().copies().contains(&seize.name)
                    || cx.config.placement.service_at(cx.config.host, &seize.name).is_some() =>
            {
                cx.refuse(
                    session,
                    seize.tag,
                    "that server belongs to a service with a name: see `amalgam service retire`",
                );
            }
            Request::Seize(seize) => streams.seize(cx, txns.table(), session, seize),
            Request::Follow(follow) => self.succession.ask(cx, session, follow),
            Request::Reload(reload) => cx.refuse(session, reload.tag, "that is for the driver"),
            Request::CutMarked(marked) => self.backups.handle_marked(session, marked),
            Request::Previewed(_) => streams.handle_previewed(session),
            Request::Attendance(it) => cx.servers.note_unattended(session, it.is_unattended),
            Request::Ready(_) => streams.ready(cx, session)?,
            Request::Write(write) => {
                let bulk_bytes = write.txn.is_none().then_some(write.data.len());
                streams.write(cx, txns, session, write)?;
                bulk_bytes.into_iter().for_each(|it| self.bulk.note_written(cx, session, it));
            }
            Request::Force(force) => streams.force(cx, session, force.tag)?,
            Request::Scan(scan) => streams.scan(cx, session, scan)?,
            Request::MoveTail(tail) => streams.move_tail(cx, session, tail.lsn)?,

            Request::Deadlock(request) => {
                if let Some(to_detector::Kind::Report(report)) = &request.kind
                    && let Some(server) = cx.servers.of(session)
                {
                    let has_joined = |txn| txns.table().has_joined(txn, server);
                    cx.marks.handle_report(cx.now, cx.config.host, report, has_joined);
                }
                if let Some(to_detector::Kind::Invite(invite)) = &request.kind
                    && cx.servers.of(session).is_some()
                {
                    super::admit::pass_on_invitations(cx, admission, invite);
                }
                let view = View { txns: txns.table(), servers: &cx.servers };
                for txn in detector.handle_request(cx.now, session, request, &view) {
                    cx.out.count("waits_turned_away");
                    let detail = "its server or that host has more waits than it may report";
                    txns.fail(&mut cx.for_txns(), txn, Abort::new(Reason::Overload, detail));
                }
            }
            Request::Inspect(inspect) => self.inspector.ask(cx, session, inspect),
            Request::AskStatus(ask) => {
                let status = Status { tag: ask.tag, ..self.status() };
                self.cx.notify(session, status);
            }
        }
        Ok(())
    }

    fn handle_message(&mut self, from: HostId, message: Message) {
        let Self { cx, txns, fencing, admission, detector, .. } = self;
        match message {
            Message::Call(Call { txn, marks, lag_us, age, .. }) => {
                cx.marks.set(txn, marks.into());
                if from != cx.config.host {
                    admission.handle_call(marks.into());
                    cx.stragglers.note_work(lag_us);
                    let is_retry = Marks::from(marks).contains(Marks::RETRY);
                    cx.stragglers.note_call(cx.now, cx.now.since(Time(age)) * u32::from(is_retry));
                }
                txns.handle_message(&mut cx.for_txns(), from, message);
                if txns.table().age(txn).is_none() {
                    cx.marks.remove(txn);
                }
            }
            Message::Return(ref returned) => {
                cx.peers.note_return(cx.now, from, returned.is_closed());
                if from != cx.config.host {
                    cx.stragglers.note_work(returned.lag_us);
                }
                if let Some((txn, call, sent_at)) = txns.outstanding(returned.call.sequence)
                    && call == returned.call
                {
                    let marks = Marks::from(returned.marks);
                    cx.marks.add(txn, marks);
                    if !marks.contains(Marks::WAITED) {
                        admission.handle_return(cx.now.since(sent_at), returned);
                    }
                    let has_proofs =
                        cx.replicas.has_guardians() && !cx.config.placement.waives_proofs();
                    if !has_proofs && from != cx.config.host {
                        admission.time_round_trip(cx.now, from, &mut cx.out);
                    }
                }
                fencing.hear_settled(cx, &returned.ballots);
                txns.handle_message(&mut cx.for_txns(), from, message);
            }
            Message::Voted(ref voted) => {
                fencing.hear_settled(cx, &voted.ballots);
                txns.handle_message(&mut cx.for_txns(), from, message);
            }
            Message::Blocking(blocking) => {
                let marks = Marks::from(blocking.marks);
                if marks.intersects(Marks::INVITED | Marks::IN_LINE) {
                    admission.handle_word_of_line(cx.now, blocking.txn, marks);
                } else if txns.table().age(blocking.txn).is_some() {
                    cx.marks.add(blocking.txn, marks);
                }
            }
            Message::Probe(_)
            | Message::AskRenewal(_)
            | Message::Renewal(_)
            | Message::Redeem(_)
            | Message::Dishonoured(_)
            | Message::Recalled(_)
            | Message::Witnessed(_)
            | Message::Prove(_)
            | Message::Prepare(_)
            | Message::Commit(_)
            | Message::Deciding(_)
            | Message::Stored(_)
            | Message::Cancel(_)
            | Message::Abort(_)
            | Message::Objection(_)
            | Message::Heard(_)
            | Message::Finish(_)
            | Message::Inquire(_)
            | Message::Verdicts(_)
            | Message::MayForget(_)
            | Message::NoDoubts(_) => txns.handle_message(&mut cx.for_txns(), from, message),

            Message::AskNews(_) => cx.out.send(from, cx.news.all_for(from)),
            Message::News(all) => cx.news.handle_all(cx.now, from, all, &mut cx.replicas),

            Message::Fence(_)
            | Message::Fenced(_)
            | Message::Fences(_)
            | Message::AskSettled(_)
            | Message::Settled(_) => fencing.handle_message(cx, from, message),

            Message::ClaimService(_)
            | Message::ClaimAnswer(_)
            | Message::AskRole(_)
            | Message::RoleAnswer(_) => self.failover.handle_message(cx, from, message),

            Message::AskOutline(_)
            | Message::CopyOutline(_)
            | Message::ReadCopy(_)
            | Message::CopyPage(_) => self.transfers.handle_message(cx, from, message),
            Message::Locate(locate) => self.routes.handle_locate(cx, from, locate),
            Message::Located(located) => self.routes.handle_located(from, located),

            Message::Forwarded(forwarded) => self.handle_forwarded(from, forwarded),
            Message::Hot(hot) => self.forwarder.handle_hot(cx.now, from, hot),

            Message::AskToStop(_) => self.stopping.handle_ask(from),
            Message::MayStop(_) => self.stopping.handle_answer(from),

            Message::Mark(mark) => self.succession.handle_mark(cx, txns.table(), from, mark),
            Message::Marked(marked) => self.succession.handle_marked(cx, from, marked),

            Message::Asked(asked) => self.inspector.handle_asked(from, asked),
            Message::Answered(answered) => self.inspector.handle_answered(cx, from, answered),

            Message::Suspect(it) => cx.replicas.doubt(cx.now, it.host, &mut cx.out),
            Message::Ping(Ping { sent_us }) => {
                let open_term = super::admit::open_term(cx);
                cx.send(from, Pong { sent_us, open_term });
            }
            Message::Pong(pong) => {
                cx.peers.note_pong(cx.now, from, &pong, cx.news.table().term(from));
                admission.handle_pong(cx.now, from, pong);
            }
            Message::Watermarks(marks) => {
                Comparison::handle_watermarks(cx, from, marks);
                self.heed_comparison();
            }
            Message::Digest(digest) => Gossip::handle_digest(cx, from, digest),
            Message::LagRows(it) => super::admit::hear_of_lags(cx, it.rows),
            // The daemon spreads the map and paces its links itself.
            Message::Fleet(_) | Message::Receipt(_) => {}
            Message::Replica(message) => {
                cx.replicas.handle_message(cx.now, from, message, &mut cx.out);
            }
            Message::Deadlock(message) => {
                let view = View { txns: txns.table(), servers: &cx.servers };
                detector.handle_message(cx.now, from, message, &view, &mut cx.out);
            }
        }
    }

    fn close(&mut self, session: SessionId, why: String) {
        self.cx.notify(session, Refused { tag: 0, why });
        self.cx.out.push(Output::Close(session));
        self.handle_disconnected(session);
    }

    pub(super) fn handle_disconnected(&mut self, session: SessionId) {
        let Self { cx, txns, streams, detector, sessions, .. } = self;
        sessions.remove(&session);
        cx.users.remove(&session);
        cx.rights.forget(session);
        self.admission.handle_disconnected(session);
        detector.handle_disconnected(session);
        self.inspector.handle_disconnected(session);
        streams.handle_disconnected(session);
        self.bulk.handle_disconnected(session);
        self.forwarder.handle_disconnected(cx, session);
        self.succession.handle_disconnected(session);
        let server = cx.servers.release(session);
        txns.handle_disconnected(&mut cx.for_txns(), session, server);
        self.plans.handle_disconnected(session);
        self.offer_names_to_spares(session);
    }

    fn handle_event(&mut self, event: Event) {
        let Self { cx, txns, streams, .. } = self;
        match event {
            Event::Opened(term) => self.handle_opened(term),
            Event::Deposed => self.handle_deposed(),
            Event::Forced(ticket) => {
                txns.handle_forced(&mut cx.for_txns(), ticket);
                streams.handle_forced(cx, ticket);
                self.succession.handle_forced(cx, ticket);
            }
            Event::Proposed(ticket, proof) => {
                txns.handle_proposed(&mut cx.for_txns(), ticket, proof)
            }
            Event::Confirmed(ticket) => txns.handle_confirmed(&mut cx.for_txns(), ticket),
            Event::Advanced(group) => txns.handle_advanced(&mut cx.for_txns(), group),
            // A guardian's map may lack a host that its ward knows.
            Event::Witnessed(to, _) | Event::Deciding(to, _) | Event::Stored(to, _)
                if to >= cx.config.placement.hosts() => {}
            Event::Witnessed(to, it) if to == cx.config.host => cx.loopback.push_back(it.into()),
            Event::Witnessed(to, it) => cx.out.send(to, it),
            Event::Deciding(to, it) => cx.send(to, *it),
            Event::Stored(to, it) if to == cx.config.host => cx.loopback.push_back(it.into()),
            Event::Stored(to, it) => cx.out.send(to, it),
            Event::Read(token, records) if Backups::has_read(token) => {
                self.backups.handle_read(token, records)
            }
            Event::Read(token, records) if Transfers::has_read(token) => {
                self.transfers.handle_read(cx, token, records)
            }
            Event::Read(token, records) => streams.handle_read(cx, token, records),
        }
    }

    fn handle_txn_event(&mut self, event: txn::Event) {
        let Self { cx, admission, .. } = self;
        match event {
            txn::Event::Slow(slow, owner) => self.inspector.note_slow(cx.now, *slow, owner),
            txn::Event::Aborted { txn, age, abort } => {
                admission.handle_ended(cx.now, txn, age, Some(&abort))
            }
            txn::Event::Ended { txn, age, abort } => {
                cx.marks.remove(txn);
                if txn.birth == cx.config.host && abort.is_none() {
                    admission.handle_ended(cx.now, txn, age, None);
                }
            }
        }
    }

    /// Passes on whatever the parts have for each other. True if there was anything.
    pub(super) fn settle(&mut self) -> bool {
        let mut any = false;
        loop {
            self.txns.heed_news(&mut self.cx.for_txns());
            if let Some(cycle) = self.detector.poll_victim() {
                let victim = cycle[0].waiter;
                let detail = format!("it was in a cycle of {} waits", cycle.len());
                let mut abort = Abort { cycle, ..Abort::new(Reason::Deadlock, detail) };
                abort.bound();
                self.txns.fail(&mut self.cx.for_txns(), victim, abort);
            } else if let Some(txn) = self.detector.poll_turned_away() {
                self.cx.out.count("waits_turned_away");
                let detail = "there are more waits than can be searched for deadlocks in time";
                self.txns.fail(&mut self.cx.for_txns(), txn, Abort::new(Reason::Overload, detail));
            } else if let Some(event) = self.cx.replicas.poll_event() {
                self.handle_event(event);
            } else if let Some(message) = self.cx.loopback.pop_front() {
                self.handle_message(self.cx.config.host, message);
            } else if let Some((from, message)) = self.cx.news.poll_released() {
                self.handle_message(from, message);
            } else if let Some((session, why)) = self.cx.servers.poll_evicted() {
                self.close(session, why.into());
            } else if let Some((session, call, abort)) = self.routes.poll() {
                self.make_call(session, call, abort);
            } else if self.advance_stand_ins() || self.advance_plans() {
            } else if let Some(event) = self.txns.poll_event() {
                self.handle_txn_event(event);
            } else if let Some((session, request)) = self.bulk.poll(&self.cx) {
                self.serve(session, request);
            } else if !self.admit_next() {
                return any;
            }
            any = true;
        }
    }
}
