//! Joins [overload control](crate::overload) to the rest of the host.

use amalgam_wire::{
    Marks,
    deadlock::Invite,
    peer::{Blocking, LagRow},
};

use super::Host;
use crate::{
    Recipient,
    context::Context,
    overload::{Admission, Signals},
    peers::Urgency,
    relays,
    replica::Standing,
};

impl Host {
    /// Gives the next request its turn to begin. False if none may have it now.
    pub(super) fn admit_next(&mut self) -> bool {
        let Self { cx, txns, plans, admission, .. } = self;
        while let Some(txn) = cx.marks.poll_crowded() {
            if txn.birth == cx.config.host {
                cx.out.count("waits_in_full_queues");
                admission.handle_crowded(cx.now, txn);
            }
        }
        if admission.len() == 0 || txns.roots() >= cx.config.transactions_max || cx.is_reopening() {
            return false;
        }
        let is_away = |host| match host == cx.config.host {
            true => cx.replicas.standing() != Standing::Open,
            // Its service may run elsewhere by now.
            false if cx.config.placement.services().iter().any(|it| it.hosts.contains(&host)) => {
                false
            }
            false => {
                host < cx.config.placement.hosts()
                    && (cx.peers.is_down(cx.now, host)
                        || cx.peers.is_closed(cx.now, host)
                        || cx.peers.is_shunned(cx.now, host))
            }
        };
        let turn =
            |host: Option<_>, age| cx.stragglers.turn(cx.now, host.unwrap_or(cx.config.host), age);
        let Some(admitted) = admission.poll(cx.now, is_away, turn) else { return false };
        let request = &admitted.request;
        let (session, begin) = plans.take_begin(cx, request.session, &request.begin);
        if let Some(txn) = txns.begin(&mut cx.for_txns(), session, &begin, request.since) {
            admission.handle_begun(cx.now, txn, &admitted);
            cx.marks.set(txn, admitted.marks);
        }
        true
    }

    /// Any regular timer shows how late this host is.
    pub(super) fn measure_strain(&mut self) {
        let Context { now, config, strain, stragglers, peers, replicas, out, .. } = &mut self.cx;
        let next_due = self.txns.watch_at().or(self.admission.look_at());
        if let Some(lateness) = strain.note_turn(*now, next_due) {
            stragglers.note_lateness(lateness, replicas.lags_mut());
        }
        if replicas.standing() != Standing::Open {
            stragglers.note_closed(*now);
        }
        let transactions = self.txns.table().len();
        stragglers.note_turn(*now, transactions, strain, config, replicas.lags_mut(), out);
        peers.note_strain(strain);
    }

    pub(super) fn flush_admission(&mut self) {
        let Self { cx, txns, admission, .. } = self;
        if admission.len() > 0 {
            // In a quiet fleet, only a pong has a row to bring.
            for (host, heard_at) in cx.stragglers.cutoffs() {
                cx.peers.watch(cx.now, host, heard_at, Urgency::Pressing);
            }
        }
        while let Some(blocking) = cx.marks.poll_blocking(cx.now) {
            cx.out.count("roots_told_of_blocking");
            cx.send(blocking.txn.birth, blocking);
        }
        let (round_trip, awaited_since) = txns.take_round_trip();
        let guardians = cx.replicas.guardians(cx.config.host);
        let discount = |took| cx.peers.pacing.discount(cx.now, guardians, took);
        let round_trip = round_trip.map(discount);
        let awaited_since =
            awaited_since.map(|at| at + (cx.now.since(at) - discount(cx.now.since(at))));
        let signals = Signals {
            hosts: cx.config.placement.hosts(),
            is_strained: cx.strain.is_high(),
            lateness: cx.strain.lateness,
            lull: cx.peers.lull(),
            round_trip,
            awaited_since,
        };
        admission.flush(cx.now, &signals, || cx.peers.take_answers(cx.now), &mut cx.out);
        cx.strain.is_network_full = admission.is_network_full(cx.now);
        cx.marks.sees_jam = admission.sees_jam(cx.now);
        cx.strain.is_backlog_limited = admission.is_backlog_limited();
        cx.strain.round_trip = admission.round_trip();
    }
}

/// A peer says which hosts lag.
pub(super) fn hear_of_lags(cx: &mut Context, rows: Vec<LagRow>) {
    for row in rows.into_iter().filter(|it| it.host < cx.config.placement.hosts()) {
        if let Some(until) = cx.stragglers.handle_row(cx.now, row, cx.replicas.lags_mut()) {
            cx.peers.note_alive(row.host, until);
        }
    }
}

/// What a pong says of this host, so that a wide fleet need not call it to find out whether it is open.
pub(super) fn open_term(cx: &Context) -> Option<u64> {
    let is_open = cx.replicas.standing() == Standing::Open;
    let term = if is_open { cx.replicas.own_ledger().term() } else { 0 };
    relays::is_wide(cx.config.placement.hosts()).then_some(term)
}

/// A server of this host has room for the retries of some tries, and keeps others in line.
pub(super) fn pass_on_invitations(cx: &mut Context, admission: &mut Admission, invite: &Invite) {
    let mut marks = Marks::INVITED;
    marks.set(Marks::AWAITED, invite.gives_way());
    let invited = invite.txns.iter().map(|&it| (it, marks, "retries_invited"));
    let kept = invite.kept.iter().map(|&it| (it, Marks::IN_LINE, "retries_kept_in_line"));
    for (txn, mark, event) in invited.chain(kept) {
        cx.out.count(event);
        if txn.birth == cx.config.host {
            admission.handle_word_of_line(cx.now, txn, mark);
        } else if txn.birth < cx.config.placement.hosts()
            && !cx.peers.is_down(cx.now, txn.birth)
            && cx.out.reserve(Recipient::Peer(txn.birth), 0)
        {
            cx.send(txn.birth, Blocking { txn, marks: mark.into() });
        }
    }
}
