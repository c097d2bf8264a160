//! What local owners and servers ask of the transaction manager.

use std::time::Duration;

use amalgam_wire::{
    Abort, NEVER_BEGUN, Reason, Token, TxnId,
    local::{
        Begin, Begun, Call, Checkpoint, Commit, Confirm, HandOver, Hello, Issue, Issued, Redeem,
        Request, TakeOver,
    },
    peer::Heir,
    record::Data,
};

use super::{
    Intake, Manager,
    branch::Branch,
    calls::{
        Callee, Caller, Presented,
        tokens::{dated, is_same, new_token},
    },
    coordinator::{
        RECEIPTS_SINCE,
        owner::{Owner, refuse},
    },
    index::Tie,
};
use crate::{
    SessionId, Time,
    context::{TxnContext, Violation},
    servers::ServerId,
};

impl Manager {
    /// Starts a transaction at once, or refuses it. Its owner asked at `since`.
    pub fn begin(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        begin: &Begin,
        since: Time,
    ) -> Option<TxnId> {
        if let Err(abort) = self.admit(cx, Intake::All, false) {
            refuse(cx, session, begin.tag, abort);
            return None;
        }
        let txn = self.table.next_id(cx.config.host);
        let age = begin
            .age
            .filter(|&age| age != NEVER_BEGUN)
            .unwrap_or_else(|| self.table.next_age(since));
        let deadline = since + Duration::from_millis(begin.timeout_ms.into());
        let mut root = Branch::root(cx.now, txn, age, Owner::Working(session), deadline);
        root.user = cx.user(session);
        root.credentials.note_owner(cx, session);
        root.observed.annotate(begin.label.as_deref(), begin.traceparent.as_deref());
        let begun = root.coordinator().map(|it| it.begun(begin.tag));
        self.table.insert(root);
        if self.id_hiders.contains(&session) || session.is_planner() || planted!("id-unproved") {
            begun.into_iter().for_each(|it| cx.notify(session, it));
        } else {
            self.step(cx, txn, |root, cx, shared| root.prove_id(cx, shared, session, begin.tag));
        }
        self.table.get(txn).map(Branch::txn)
    }

    /// A process says whether it hides ids from its users until they are proved.
    pub fn handle_hello(&mut self, session: SessionId, hello: &Hello) {
        if hello.hides_ids() {
            self.id_hiders.insert(session);
        }
    }

    /// Takes any other request that is about a transaction.
    pub fn handle_request(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        request: Request,
    ) -> Result<(), Violation> {
        let Some(request) = self.hold_for_early_locks(cx, session, request) else { return Ok(()) };
        match (request, cx.servers.of(session)) {
            (Request::Commit(Commit { tag, txn }), _) => {
                let is_at_rest = self.check_at_rest(cx, session, tag, txn);
                if is_at_rest {
                    self.step(cx, txn, |root, cx, shared| {
                        root.request_commit(cx, shared, session, tag)
                    });
                }
            }
            (Request::Cancel(cancel), _) => {
                if self.is_owner(session, cancel.txn) {
                    self.step(cx, cancel.txn, |root, cx, shared| {
                        root.set_owner(Owner::Gone);
                        root.fail(
                            cx,
                            shared,
                            Abort::new(Reason::Requested, "its owner aborted it"),
                        );
                    });
                }
                self.take_abort(session, cancel.txn);
            }
            (Request::Confirm(confirm), _) => self.confirm(cx, session, confirm),
            (Request::Checkpoint(checkpoint), _) => self.checkpoint(cx, session, checkpoint),
            (Request::HandOver(hand_over), _) => self.hand_over(cx, session, hand_over)?,
            (Request::TakeOver(take_over), _) => self.take_over(cx, session, take_over),
            (Request::AskOutcome(ask), _) => {
                self.shared.inquiries.ask_outcome(cx, &self.table, session, ask)
            }

            (Request::Issue(issue), _) => self.issue(cx, session, issue)?,
            (Request::Redeem(redeem), _) => self.redeem(cx, session, redeem),
            (Request::Recall(recall), _) => {
                self.step(cx, recall.txn, |it, cx, shared| {
                    it.recall_token(cx, shared, session, recall)
                });
            }

            (Request::Reply(reply), Some(server)) => {
                cx.servers.note_reply(server, reply.call);
                cx.servers.note_vote(server, reply.offer());
                if let Some(&txn) = self.shared.calls.get(&reply.call) {
                    self.step(cx, txn, |it, cx, shared| it.handle_reply(cx, shared, server, reply));
                }
            }
            (Request::Ballot(ballot), Some(server)) => {
                cx.servers.note_vote(server, ballot.vote());
                self.step(cx, ballot.txn, |it, cx, shared| {
                    it.handle_ballot(cx, shared, (session, server), ballot)
                });
            }
            (Request::LocksKept(kept), Some(server)) => self.handle_locks_kept(cx, server, kept),
            (Request::Quit(quit), Some(server)) => {
                self.step(cx, quit.txn, |it, cx, shared| {
                    it.handle_quit(cx, shared, server, quit.abort)
                });
            }
            _ => {}
        }
        Ok(())
    }

    /// The driver has no room for a local call, which aborts its transaction.
    pub fn push_back(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        call: &Call,
        abort: Abort,
    ) {
        if let Some(caller) = self.admit_caller(cx, call.txn, session, call.tag, call.within) {
            cx.out.count("pushed_back");
            self.step(cx, call.txn, |it, cx, shared| it.fail_call(cx, shared, caller, abort));
        }
    }

    /// A server writes a record for a transaction. False if the record cannot count.
    pub fn note_record(
        &mut self,
        cx: &mut TxnContext,
        server: ServerId,
        txn: TxnId,
        record: &Data,
    ) -> bool {
        self.step(cx, txn, |it, cx, shared| it.note_record(cx, shared, server, record))
            == Some(true)
    }

    /// The log has no room for a record that a server writes for a transaction.
    pub fn refuse_record(
        &mut self,
        cx: &mut TxnContext,
        server: ServerId,
        txn: TxnId,
        abort: Abort,
    ) {
        if self.table.get(txn).is_some_and(|it| it.has_participant(server)) {
            cx.out.count("pushed_back");
            self.fail(cx, txn, abort);
        }
    }

    /// Aborts the transactions that a server has written for, and that have not asked to commit.
    pub fn abort_writers(&mut self, cx: &mut TxnContext, server: ServerId, abort: &Abort) {
        let is_writer = |it: &Branch| it.is_at_work_with_records_of(server);
        self.step_tied(cx, &[Tie::Server(server)], is_writer, |it, cx, shared| {
            it.fail(cx, shared, abort.clone())
        });
    }

    /// A process has gone. If it was a server, so have its locks.
    pub fn handle_disconnected(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        server: Option<ServerId>,
    ) {
        if let Some(server) = server {
            let is_involved =
                |it: &Branch| it.has_participant(server) || it.calls().involve(session, server);
            self.step_tied(
                cx,
                &[Tie::Server(server), Tie::Session(session)],
                is_involved,
                |it, cx, shared| it.handle_server_lost(cx, shared, (session, server)),
            );
        }
        let is_owned =
            |it: &Branch| it.owner().is_some_and(|owner| owner.session() == Some(session));
        self.step_tied(cx, &[Tie::Session(session)], is_owned, |root, cx, shared| {
            root.set_owner(Owner::Gone);
            root.fail(cx, shared, Abort::new(Reason::Requested, "its owner has gone"));
        });
        self.shared.aborted.forget_owner(session);
        self.id_hiders.remove(&session);
    }

    pub fn call(&mut self, cx: &mut TxnContext, session: SessionId, call: Call) {
        let Some(Request::Call(call)) = self.hold_for_early_locks(cx, session, call.into()) else {
            return;
        };
        let Call { tag, txn, host, service, payload, within, tasks } = call;
        let Some(host) = host else {
            let why = format!("no service is named {service:?}; see `amalgam service list`");
            return cx.refuse(session, tag, why);
        };
        if host >= cx.config.placement.hosts() {
            cx.refuse(session, tag, format!("there is no host {host}"));
        } else if let Some(caller) = self.admit_caller(cx, txn, session, tag, within) {
            self.draw_receipt(cx, txn, session, within);
            let service = (host, service);
            let working = self.table.say_who_works(cx, txn, &service, &payload);
            self.step(cx, txn, |it, cx, shared| {
                it.expect_call(&tasks);
                match working {
                    Some(reply) => it.answer_for_host(cx, shared, caller, reply),
                    None => it.call(cx, shared, caller, service, Some(payload)),
                }
            });
        }
    }

    /// Gives a call its receipt, if it is the owner's. A plan needs none, since its id stands for all its calls.
    fn draw_receipt(
        &mut self,
        cx: &TxnContext,
        txn: TxnId,
        session: SessionId,
        within: Option<u64>,
    ) {
        if within.is_none()
            && !session.is_planner()
            && self.is_owner(session, txn)
            && self.table.peek_id(txn.birth).term == txn.term
            && cx.config.placement.protocol() >= RECEIPTS_SINCE
        {
            let receipt = self.table.next_id(txn.birth).sequence;
            let coordinator = self.table.get_mut(txn).and_then(Branch::coordinator_mut);
            coordinator.into_iter().for_each(|it| it.set_receipt(receipt));
        }
    }

    fn confirm(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        Confirm { tag, txn, within }: Confirm,
    ) {
        if self.admit_caller(cx, txn, session, tag, within).is_some() {
            let caller = Caller::Confirmer { session, tag, within };
            self.step(cx, txn, |it, cx, shared| it.confirm(cx, shared, caller));
        }
    }

    /// Commits, and leaves the locks to a new transaction of the same age.
    fn checkpoint(&mut self, cx: &mut TxnContext, session: SessionId, checkpoint: Checkpoint) {
        let Checkpoint { tag, txn, timeout_ms } = checkpoint;
        if self.check_at_rest(cx, session, tag, txn) {
            let heir = Heir { txn: self.table.next_id(cx.config.host), timeout_ms };
            self.extend_chain(cx, txn, heir, None);
            if let Some((heir, most)) = self.table.get_mut(heir.txn).zip(self.chain_time_max) {
                heir.limit_chain(most);
            }
            if let Some(abort) = self.take_abort(session, txn) {
                return self.shared.inquiries.refuse_commit(cx, txn, (session, tag), abort);
            }
            self.step(cx, txn, |root, cx, shared| root.request_commit(cx, shared, session, tag));
        }
    }

    fn hand_over(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        hand_over: HandOver,
    ) -> Result<(), Violation> {
        let HandOver { tag, txn, secret } = hand_over;
        let token = new_token(cx, txn, &secret)?;
        if self.check_at_rest(cx, session, tag, txn) {
            self.step(cx, txn, |root, _, _| root.set_owner(Owner::HandedOver(token.secret)));
            cx.notify(session, Issued { tag, token: token.to_string() });
        }
        Ok(())
    }

    fn take_over(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        TakeOver { tag, token }: TakeOver,
    ) {
        let offered = Token::parse(&token).and_then(|token| {
            let root = self.table.get_mut(token.txn)?;
            let (timeout_ms, coordinator) = (root.timeout_ms(cx.now), root.coordinator_mut()?);
            let Owner::HandedOver(secret) = coordinator.owner() else { return None };
            is_same(&secret, &token.secret).then_some(())?;
            root.credentials.note_owner(cx, session);
            Some((timeout_ms, root.coordinator()?))
        });
        let Some((timeout_ms, coordinator)) = offered else {
            let why = "the token is used, forged or another host's, or its transaction is over";
            return cx.refuse(session, tag, why);
        };
        cx.out.count("hand_overs");
        let begun = Begun { timeout_ms: Some(timeout_ms), ..coordinator.begun(tag) };
        self.table.change(begun.txn, |root| root.set_owner(Owner::Working(session)));
        cx.notify(session, begun);
    }

    fn issue(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        issue: Issue,
    ) -> Result<(), Violation> {
        let Issue { tag, returned_tag, txn, within, .. } = issue;
        let token = new_token(cx, txn, &issue.secret)?;
        let shown = Token { secret: dated(&token.secret, cx.now), ..token };
        cx.notify(session, Issued { tag, token: shown.to_string() });
        if let Some(caller) = self.admit_caller(cx, txn, session, returned_tag, within) {
            self.draw_receipt(cx, txn, session, within);
            let callee = Callee::Token(token.secret, Presented::Never);
            self.step(cx, txn, |it, cx, shared| {
                it.expect_call(&issue.tasks);
                it.track(cx, shared, caller, callee)
            });
        }
        Ok(())
    }

    fn redeem(&mut self, cx: &mut TxnContext, session: SessionId, Redeem { tag, token }: Redeem) {
        let token = Token::parse(&token).filter(|token| token.issuer < cx.config.placement.hosts());
        let Some(token) = token else { return cx.refuse(session, tag, "that is not a token") };
        let server = cx.servers.of(session).unwrap_or_else(|| cx.servers.admit_guest(session));
        if cx.servers[server].ready().is_none() {
            return cx.refuse(session, tag, "this server is not ready");
        }
        match self.admit(cx, Intake::Calls, self.bearers.is_full()) {
            Ok(()) => self.bearers.redeem(cx, self.shared.next_stamp(), session, tag, token),
            Err(abort) => refuse(cx, session, tag, abort),
        }
    }

    /// The caller, if the session may call. Otherwise answers it.
    fn admit_caller(
        &self,
        cx: &mut TxnContext,
        txn: TxnId,
        session: SessionId,
        tag: u64,
        within: Option<u64>,
    ) -> Option<Caller> {
        let caller = Caller::Session { session, tag, within };
        let is_working =
            |server| self.table.get(txn).is_some_and(|it| it.lets_call(server, within));
        if within.is_none() && self.is_owner(session, txn)
            || cx.servers.of(session).is_some_and(is_working)
        {
            return Some(caller);
        }
        caller.abort(cx, self.why_no_part(session, txn));
        None
    }

    /// Whether the session owns the transaction, and no call is outstanding. Otherwise answers the request.
    fn check_at_rest(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        tag: u64,
        txn: TxnId,
    ) -> bool {
        if let Some(abort) = self.take_abort(session, txn) {
            self.shared.inquiries.refuse_commit(cx, txn, (session, tag), abort);
        } else if !self.is_owner(session, txn) {
            cx.refuse(
                session,
                tag,
                format!("this connection is not the owner of a running transaction {txn}"),
            );
        } else if !self.table.get(txn).is_some_and(Branch::is_at_rest) {
            cx.refuse(
                session,
                tag,
                "an owner cannot let go of a transaction while calls are outstanding",
            );
        } else if let Some(root) = self.table.get_mut(txn).filter(|it| it.has_stopped()) {
            // It hears of the abort when that is forced.
            root.set_owner(Owner::Waiting { session, tag });
        } else {
            return true;
        }
        false
    }

    /// Nobody may use a chained transaction until the one before it has committed.
    pub fn is_owner(&self, session: SessionId, txn: TxnId) -> bool {
        let Some(root) = self.table.get(txn) else { return false };
        let previous = root.chain.previous().and_then(|txn| self.table.get(txn));
        root.owner() == Some(Owner::Working(session)) && previous.is_none_or(Branch::is_committed)
    }

    pub(super) fn why_no_part(&self, session: SessionId, txn: TxnId) -> Abort {
        match self.shared.aborted.get(session, txn) {
            Some(abort) => abort.clone(),
            None => Abort::new(Reason::Failure, "the caller has no part in it, or no longer"),
        }
    }

    fn take_abort(&mut self, session: SessionId, txn: TxnId) -> Option<Abort> {
        self.shared.aborted.get(session, txn)?;
        self.shared.aborted.remove(txn)
    }
}
