//! Passes every input to the part that handles it, and what the parts produce to each other.

use amalgam_wire::{
    Abort, HostId, Reason, VERSION,
    deadlock::to_detector,
    local::{Refused, Request, Status, Welcome},
    peer::{Message, Pong},
};

use super::{Host, View};
use crate::{
    Fatal, Output, Placement, SessionId, State, Time, context::Violation, gossip::Gossip,
    log::DiskReply, replica::Event,
};

/// One thing that happened outside.
#[derive(Debug)]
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
                if let Err(Violation(why)) = self.handle_request(session, request) {
                    self.cx.notify(session, Refused { tag: 0, why });
                    self.cx.out.push(Output::Close(session));
                    self.handle_disconnected(session);
                }
            }
            Input::Disconnected(session) => self.handle_disconnected(session),
            Input::Message(from, message) if is_peer(from) => {
                if cx.peers.heard(now, from, &message) {
                    cx.replicas.handle_peer_back(now, from, &mut cx.out);
                }
                self.handle_message(from, message);
            }
            Input::LinkLost(peer) if is_peer(peer) => {
                cx.peers.link_lost(now, peer);
                cx.replicas.handle_link_lost(now, peer, &mut cx.out);
                self.txns.handle_link_lost(cx, peer);
                self.inspector.handle_link_lost(cx, peer);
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
        }
    }

    fn handle_request(
        &mut self,
        session: SessionId,
        mut request: Request,
    ) -> Result<(), Violation> {
        let Self { cx, txns, streams, detector, sessions, .. } = self;
        match request.bound() {
            Ok(()) => {}
            Err(Refused { tag: 0, why }) => return Err(Violation(why)),
            Err(refusal) => {
                cx.notify(session, refusal);
                return Ok(());
            }
        }
        match request {
            Request::Hello(hello) if hello.version != VERSION => {
                let why = format!("this daemon speaks version {VERSION}, not {}", hello.version);
                return Err(Violation(why));
            }
            Request::Hello(_) => {
                sessions.insert(session);
                let (host, hosts) = (cx.config.host, cx.config.placement.hosts());
                cx.notify(session, Welcome { host, hosts });
            }
            _ if !sessions.contains(&session) => return Err(Violation("say hello first".into())),

            Request::Begin(begin) => txns.begin(cx, session, begin),
            Request::Call(call) => txns.call(cx, session, call),
            Request::Commit(commit) => txns.commit(cx, session, commit),
            Request::Confirm(confirm) => txns.confirm(cx, session, confirm),
            Request::Cancel(cancel) => txns.cancel(cx, session, cancel.txn),
            Request::AskOutcome(ask) => txns.ask_outcome(cx, session, ask),
            Request::Checkpoint(checkpoint) => txns.checkpoint(cx, session, checkpoint),
            Request::HandOver(hand_over) => txns.hand_over(cx, session, hand_over)?,
            Request::TakeOver(take_over) => txns.take_over(cx, session, take_over),

            Request::Issue(issue) => txns.issue(cx, session, issue)?,
            Request::Recall(recall) => txns.recall(cx, session, recall),
            Request::Redeem(redeem) => txns.redeem(cx, session, redeem),

            Request::Attach(attach) => streams.attach(cx, txns, session, attach),
            Request::Seize(seize) => streams.seize(cx, txns, session, seize),
            Request::Reload(reload) => cx.refuse(session, reload.tag, "that is for the driver"),
            Request::Ready(_) => streams.ready(cx, session)?,
            Request::Reply(reply) => txns.reply(cx, session, reply),
            Request::Ballot(ballot) => txns.handle_ballot(cx, session, ballot),
            Request::Quit(quit) => txns.quit(cx, session, quit),

            Request::Write(write) => streams.write(cx, txns, session, write)?,
            Request::Force(force) => streams.force(cx, session, force.tag)?,
            Request::Scan(scan) => streams.scan(cx, session, scan)?,
            Request::MoveTail(tail) => streams.move_tail(cx, session, tail.lsn)?,

            Request::Deadlock(request) => {
                if let Some(to_detector::Kind::Report(report)) = &request.kind
                    && let Some(server) = cx.servers.of(session)
                {
                    txns.note_claims(server, report);
                }
                let view = View { txns, servers: &cx.servers };
                detector.handle_request(cx.now, session, request, &view, &mut cx.out);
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
        let Self { cx, txns, detector, .. } = self;
        match message {
            Message::Call(call) => txns.handle_call(cx, from, call),
            Message::Return(returned) => txns.handle_return(cx, from, returned),
            Message::Probe(probe) => txns.handle_probe(cx, from, probe),
            Message::Redeem(redeem) => txns.handle_redeem(cx, from, redeem),
            Message::Dishonoured(refusal) => txns.handle_dishonoured(cx, refusal.id),
            Message::Vouch(vouch) => txns.handle_vouch(cx, from, vouch),
            Message::Vouched(vouched) => txns.handle_vouched(cx, vouched),
            Message::Prepare(prepare) => txns.handle_prepare(cx, from, prepare),
            Message::Voted(voted) => txns.handle_voted(cx, from, voted),
            Message::Witness(witness) => txns.handle_witness(cx, from, witness),
            Message::Witnessed(witnessed) => txns.handle_witnessed(cx, from, witnessed),
            Message::Hurry(hurry) => txns.hurry(hurry.txn, hurry.is_busy()),
            Message::Replaced(replaced) => txns.handle_replaced(cx, replaced),
            Message::Commit(commit) => txns.handle_commit(cx, from, commit),
            Message::Stored(stored) => txns.handle_stored(cx, from, stored),
            Message::Abort(abort) => txns.handle_abort(cx, from, abort),
            Message::Heard(heard) => txns.handle_heard(cx, from, heard.txn),
            Message::Finish(finish) => txns.handle_finish(cx, from, finish.txn),

            Message::Inquire(inquire) => txns.handle_inquire(cx, from, inquire),
            Message::Verdicts(verdicts) => txns.handle_verdicts(cx, from, verdicts),
            Message::MayForget(ask) => txns.handle_may_forget(cx, from, ask),
            Message::NoDoubts(answer) => txns.handle_no_doubts(cx, from, answer),

            Message::Asked(asked) => {
                cx.send(from, self.inspector.answer(cx, txns, detector, asked));
            }
            Message::Answered(answered) => self.inspector.handle_answered(cx, from, answered),

            Message::Ping(_) => cx.send(from, Pong {}),
            Message::Digest(digest) => Gossip::handle_digest(cx, from, digest),
            // The daemon spreads the map and paces its links itself.
            Message::Pong(_) | Message::Fleet(_) | Message::Receipt(_) => {}
            Message::Replica(message) => {
                cx.replicas.handle_message(cx.now, from, message, &mut cx.out);
            }
            Message::Deadlock(message) => {
                let view = View { txns, servers: &cx.servers };
                detector.handle_message(cx.now, from, message, &view, &mut cx.out);
            }
        }
    }

    fn handle_disconnected(&mut self, session: SessionId) {
        let Self { cx, txns, streams, detector, sessions, .. } = self;
        sessions.remove(&session);
        detector.handle_disconnected(session);
        self.inspector.handle_disconnected(session);
        streams.handle_disconnected(session);
        if let Some(server) = cx.servers.release(session) {
            txns.handle_server_lost(cx, server, session);
        }
        txns.handle_owner_lost(cx, session);
    }

    fn handle_event(&mut self, event: Event) {
        let Self { cx, txns, streams, .. } = self;
        match event {
            Event::Opened(term) => {
                txns.handle_opened(cx, term);
                streams.handle_opened(cx, txns);
            }
            Event::Deposed => txns.handle_deposed(cx),
            Event::Forced(ticket) => {
                txns.handle_forced(cx, ticket);
                streams.handle_forced(cx, ticket);
            }
            Event::Confirmed(ticket) => txns.handle_confirmed(cx, ticket),
            Event::Advanced(group) => txns.answer_questions(cx, group),
            Event::Stored(hosts, stored) => txns.send_stored(cx, hosts, stored),
            Event::Read(token, records) => streams.handle_read(cx, token, records),
        }
    }

    /// Passes on whatever the parts have for each other. True if there was anything.
    pub(super) fn settle(&mut self) -> bool {
        let mut any = false;
        loop {
            if let Some(cycle) = self.detector.poll_victim() {
                let victim = cycle[0].waiter;
                let detail = format!("it was in a cycle of {} waits", cycle.len());
                let mut abort = Abort { cycle, ..Abort::new(Reason::Deadlock, detail) };
                abort.bound();
                self.txns.fail(&mut self.cx, victim, abort);
            } else if let Some(event) = self.cx.replicas.poll_event() {
                self.handle_event(event);
            } else if let Some(message) = self.cx.loopback.pop_front() {
                self.handle_message(self.cx.config.host, message);
            } else {
                return any;
            }
            any = true;
        }
    }
}
