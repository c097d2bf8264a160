//! Takes each connection's requests past the [guard](crate::guard) to the core, a share in each turn.

use amalgam_core::{Host, Input, Output, SessionId};
use amalgam_wire::{
    Abort, Reason,
    inspect::Presence,
    local::{
        Call, Cancel, Finished, Issue, Known, Notice, Refused, Reloaded, Request, Terminate, Write,
    },
};

use super::{Hearing, Sessions};
use crate::{HostConfig, config::Access, guard::Ruling, poller::Turn};

enum Progress {
    Done,
    /// It has had its share.
    Some,
    /// Its user has, or it waits for the log or for its own reading.
    None,
}

impl Sessions {
    pub fn serve(&mut self, host: &mut Host, turn: &Turn) {
        self.guard.note_remote(host.shares().remote());
        if host.shares().has_refused() {
            self.guard.forget_ended_offers(|txn| host.is_active(txn));
        }
        if !self.waiting.is_empty() {
            self.serve_waiting(host, turn);
        }
        self.finish_reloads(host, turn);
        // Only serving adds to it, so the next turn's remote owners never find too little.
        self.guard.report_local(host.shares_mut());
    }

    fn serve_waiting(&mut self, host: &mut Host, turn: &Turn) {
        let mut waiting = std::mem::take(&mut self.waiting);
        let share = self.guard.begin_turn(waiting.len());
        self.shares.retain(|_, shares| shares.is_fresh(turn.now));
        let mut served = Vec::new();
        waiting.retain(|&id| {
            match self.serve_one(id, share, host, turn) {
                Ok(Progress::None) => return true,
                Ok(Progress::Some) => served.push(id),
                Ok(Progress::Done) => {}
                Err(why) => self.expel(id, why, host, turn),
            }
            // Its buffer is measured there.
            self.due.push(id);
            false
        });
        waiting.append(&mut served);
        self.waiting = waiting;
    }

    /// Whether another turn would serve somebody.
    pub fn has_work(&mut self, host: &Host) -> bool {
        self.waiting.iter().any(|id| {
            self.open.get_mut(id).is_some_and(|it| {
                let has_room = |write: &Write| host.has_room_for_own_record(*id, write.data.len());
                it.parked.as_ref().is_none_or(has_room)
                    && !it.client.is_held_back(host.replicas())
                    && !host.holds_back(*id)
            })
        })
    }

    fn serve_one(
        &mut self,
        id: SessionId,
        share: usize,
        host: &mut Host,
        turn: &Turn,
    ) -> Result<Progress, String> {
        let mut effort = 0;
        while let Some(session) = self.open.get_mut(&id)
            && let Hearing::Waiting { has_more } = session.hearing
        {
            let (client, before) = (&mut session.client, session.received.len());
            let must_wait = effort >= share
                || !self.guard.has_turn(client)
                || client.is_held_back(host.replicas());
            if (before > 0 || session.parked.is_some()) && must_wait || host.holds_back(id) {
                return Ok(if effort > 0 { Progress::Some } else { Progress::None });
            }
            let mut steps = 0;
            let was_parked = session.parked.is_some();
            let request = match session.parked.take() {
                Some(write) => Ok(Some(write.into())),
                None => Request::read_counting(&mut session.received, &mut steps),
            };
            effort += self.guard.spend_on_reading(client, steps);
            let Some(mut request) = request.map_err(|it| it.to_string())? else {
                session.hearing = Hearing::Idle;
                if has_more {
                    session.stream.watch_again(&turn.poller).map_err(|it| it.to_string())?;
                }
                break;
            };
            if !was_parked {
                let frame_bytes = before - session.received.len();
                session.served.note(frame_bytes, &mut session.received);
                effort += self.guard.spend(client, &request, frame_bytes);
            }
            if let Request::Write(write @ Write { txn: None, .. }) = &mut request {
                let has_room = host.has_room_for_own_record(id, write.data.len());
                if !has_room && session.has_hung_up {
                    return Err("it has gone, and the disks have no room for its records".into());
                }
                if !has_room {
                    session.parked = Some(std::mem::take(write));
                    return Ok(if effort > 0 { Progress::Some } else { Progress::None });
                }
            }
            self.make_room(id, &request, host, turn.now);
            self.guard.note_map(host.placement());
            let client = &mut self.open.get_mut(&id).expect("only a flush removes one").client;
            let log_bytes = match &request {
                Request::Write(write) if write.txn.is_some() => host.log_bytes_to_blame(id),
                Request::Write(_) => host.log_bytes(id),
                _ => 0,
            };
            match self.guard.judge(client, &mut request, |txn| host.is_active(txn), || log_bytes) {
                Ok(()) => self.carry_out(id, request, host, turn)?,
                Err(Ruling::Expel(why)) => {
                    if matches!(request, Request::Write(_)) {
                        host.allow_log_bytes(self.guard.log_bytes_max());
                        host.note_log_outgrown(id);
                    }
                    return Err(why);
                }
                Err(Ruling::PushBack(call, abort)) => host.push_back(id, &call, abort),
                Err(Ruling::Withhold { issue, why, aborts }) => {
                    self.complaints.make(turn.now, &client.identity, &why);
                    host.outbox().count("requests_refused");
                    let Issue { tag, returned_tag, txn, within, .. } = *issue;
                    host.outbox().notify(id, Refused { tag, why: why.clone() });
                    if aborts {
                        let call = Call { tag: returned_tag, txn, within, ..Call::default() };
                        host.push_back(id, &call, Abort::new(Reason::Overload, why));
                    } else {
                        host.outbox().notify(id, Refused { tag: returned_tag, why });
                    }
                }
                Err(Ruling::Refuse(notice)) => {
                    self.complaints.make(turn.now, &client.identity, reason(&notice));
                    host.outbox().count("requests_refused");
                    // A backlog must not keep fresh work out.
                    if let Notice::Finished(Finished { abort: Some(abort), .. }) = &*notice
                        && matches!(request, Request::Begin(_) | Request::Checkpoint(_))
                        && host.bump(id, abort.clone())
                    {
                        self.carry_out(id, request, host, turn)?;
                    } else {
                        if let (Request::Checkpoint(it), Notice::Finished(_)) = (&request, &*notice)
                        {
                            self.carry_out(id, Cancel { txn: it.txn }.into(), host, turn)?;
                        }
                        // Behind what the core has said to it so far.
                        host.outbox().notify(id, *notice);
                    }
                }
            }
        }
        Ok(Progress::Done)
    }

    fn carry_out(
        &mut self,
        id: SessionId,
        request: Request,
        host: &mut Host,
        turn: &Turn,
    ) -> Result<(), String> {
        if let Request::Reload(reload) = request {
            self.reloader.ask((id, reload.tag));
            return Ok(());
        }
        if let (Request::Seize(seize), Some(session)) = (&request, self.open.get(&id)) {
            let (uid, name) = (session.client.identity.uid, format!("{:.128}", seize.name));
            tracing::warn!(uid, name, "an admin seizes a server's name, to retire it");
        }
        match &request {
            &Request::Terminate(Terminate { tag, is_next_commit: Some(true), .. }) => {
                tracing::warn!("an admin asks to abort the next commit");
                self.aborts_next_commit = true;
                host.outbox().notify(id, Known { tag, ..Known::default() });
                return Ok(());
            }
            Request::Commit(it) if self.aborts_next_commit && host.is_active(it.txn) => {
                self.aborts_next_commit = !host.force_retry(it.txn);
            }
            Request::Hello(it) if it.waits_for_name.is_some() => {
                host.let_wait_for_name(id, it.waits_for_name())
            }
            _ => {}
        }
        if let (Request::Terminate(it), Some(session)) = (&request, self.open.get(&id)) {
            tracing::warn!(uid = session.client.identity.uid, txn = %it.txn, "an admin asks to abort");
        }
        let mut waits = None;
        if let (Request::Deadlock(_), Some(session)) = (&request, self.open.get(&id)) {
            host.allow_waits(self.guard.waits_max(&session.client));
            waits = Some(host.waits_of(id).of_server);
        }
        if let (Request::Hello(_), Some(session)) = (&request, self.open.get(&id)) {
            host.note_user(id, session.client.identity.uid);
            host.note_client(id, self.guard.vouch_for(&session.client));
            host.note_process(id, session.client.identity.pid, session.client.identity.uid);
        }
        host.allow_log_bytes(self.guard.log_bytes_max());
        host.allow_chain_time(self.guard.transaction_time());
        host.handle(turn.now, Input::Request(id, request));
        match waits.and_then(|before| Some((before, host.waits_of(id), self.open.get(&id)?))) {
            Some((before, held, it)) if held.of_server > before => {
                self.guard.check_waits(&it.client, held)
            }
            _ => Ok(()),
        }
    }

    /// A config with any mistake changes nothing.
    fn finish_reloads(&mut self, host: &mut Host, turn: &Turn) {
        while let Some((config, askers)) = self.reloader.poll(turn.now) {
            let outcome = config.and_then(|config| self.reload(config, host, turn));
            self.reloader.note_outcome(turn.now, outcome, askers);
        }
        while let Some((unknown, askers)) = self.reloader.next_answer(turn.now, host) {
            for (id, tag) in askers {
                let answer: Notice = match &unknown {
                    Ok(unknown) => {
                        let servers = host.describe_servers().into_iter();
                        let unseen = servers.filter(|it| it.presence() == Presence::Unseen);
                        let unknown_servers = unseen.map(|it| it.name).collect();
                        Reloaded { tag, unknown: unknown.clone(), unknown_servers }.into()
                    }
                    Err(error) => Refused { tag, why: format!("{error:#}") }.into(),
                };
                host.outbox().notify(id, answer);
            }
        }
    }

    fn reload(
        &mut self,
        config: HostConfig,
        host: &mut Host,
        turn: &Turn,
    ) -> anyhow::Result<Vec<String>> {
        let HostConfig { access, limits, copy, .. } = config;
        host.reload_callers(access.callers()).map_err(anyhow::Error::msg)?;
        self.reloaded = Some(copy);
        let unknown = warn_of_unknown(&access);
        self.guard.reload(access, limits);
        for (&id, session) in self.open.iter().filter(|(_, it)| it.hearing != Hearing::Never) {
            host.note_client(id, self.guard.vouch_for(&session.client));
        }
        host.allow_log_bytes(self.guard.log_bytes_max());
        tracing::info!("reloaded [access] and [limits]");
        let reviews = self.open.iter_mut().map(|(&id, it)| (id, self.guard.review(&mut it.client)));
        for (id, review) in reviews.collect::<Vec<_>>() {
            review.unwrap_or_else(|why| self.expel(id, why, host, turn));
        }
        Ok(unknown)
    }

    fn expel(&mut self, id: SessionId, why: String, host: &mut Host, turn: &Turn) {
        let Some(session) = self.open.get_mut(&id) else { return };
        session.hearing = Hearing::Never;
        self.complaints.make(turn.now, &session.client.identity, &why);
        host.outbox().count("sessions_expelled");
        host.outbox().notify(id, Refused { tag: 0, why });
        host.outbox().push(Output::Close(id));
        host.handle(turn.now, Input::Disconnected(id));
    }
}

pub(super) fn warn_of_unknown(access: &Access) -> Vec<String> {
    let unknown = access.unknown();
    if !unknown.is_empty() {
        tracing::warn!(?unknown, "[access] names users or groups that this machine lacks");
    }
    unknown
}

fn reason(refusal: &Notice) -> &str {
    match refusal {
        Notice::Refused(it) => &it.why,
        Notice::Finished(it) => it.abort.as_ref().map_or("", |abort| &abort.detail),
        _ => "",
    }
}
