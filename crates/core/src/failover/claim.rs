//! One host's role in one service, and the claim that leads from standing by to serving.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId, TxnId,
    fleet::ServiceState,
    peer::{ClaimAnswer, ClaimService, RoleAnswer},
    record::{Adopted, Discarded, Enrolled, Importing, ServiceCopy, Tail, Yielded},
};

use super::{
    Epoch, Origin, Transfers, Want, callers,
    handover::{Handover, Progress},
    is_member,
    policy::{self, PLAN_TIME_MAX, Policy, Readiness},
    service_of, transfer,
};
use crate::{
    Time,
    context::Context,
    replica::{Standing, Ticket},
    servers::{Duty, ServerId},
    txn::{Intake, Manager, Table},
};

/// A group that has not answered is asked again after a quarter of the time so far, within these bounds.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(20);
const ASK_INTERVAL_MAX: Duration = Duration::from_millis(200);

/// The protocol from which a copy names the limit of its host's log.
const LIMITS_SINCE: u32 = 12;

const OPENS_EMPTY: &str = "the service's newest copy was lost with a log; `amalgam service move \
                           --accept-data-loss` opens it empty";

const OPENS_OUTDATED: &str = "a newer copy of the service may have been lost with a log; `amalgam service \
                              move --accept-data-loss` opens it with an outdated one if so";

pub(super) struct Candidate {
    server: String,
    id: ServerId,
    role: Role,
    /// The force of its last yield. Until then the ledger does not show the epoch.
    yielded: Ticket,
    pub policy: Policy,
    /// Why its last claim found nothing that it could serve.
    setback: Option<&'static str>,
    /// It is the founder, and has given a claim up for want of the operator's consent to a loss.
    awaits_consent: bool,
    /// The epoch of each group's last resort, by the answers to its claims. This host's rosters may lag behind those.
    last_resorts: BTreeMap<HostId, u64>,
    /// An admin has reloaded the config while this host served, and no copy says so yet.
    is_list_confirmed: bool,
    /// The last reload found a list of callers here, and no copy that is forced has named it yet.
    pub is_list_unlogged: bool,
    /// The transactions for which it has given a handover up. It begins no other until they have ended.
    stranded: Vec<TxnId>,
}

enum Role {
    Standby,
    Asking(Claim),
    /// With the copy that it is making.
    Importing(Origin, ServiceCopy),
    /// It waits for the force of the copy's number.
    Adopting(Epoch, Ticket),
    /// After this force, if any, it compares its list of candidates with the map's.
    Serving(Epoch, Option<Ticket>),
    /// It is about to yield.
    Draining(Epoch, Handover),
}

struct Claim {
    epoch: Epoch,
    is_planned: bool,
    /// See [`Policy::outruns_owner`].
    is_caught_up: bool,
    /// The term and the copy of each group that has answered, this host's among them.
    answers: BTreeMap<HostId, (u64, Option<ServiceCopy>)>,
    /// The groups that were asked last.
    asked: Vec<HostId>,
    since: Time,
    ask_at: Time,
}

impl Claim {
    /// Whether the service has a host that would go on without this claim.
    fn is_optional(&self) -> bool {
        self.is_planned || self.is_caught_up
    }

    /// The copy with the highest number so far, its host and that host's term.
    fn newest(&self) -> Option<(&ServiceCopy, HostId, u64)> {
        let copies =
            self.answers.iter().filter_map(|(&host, it)| Some((it.1.as_ref()?, host, it.0)));
        copies.max_by_key(|(copy, ..)| copy.number)
    }

    /// The hosts on that copy's list whose groups have yet to answer.
    fn awaited(&self) -> impl Iterator<Item = HostId> {
        let listed = self.newest().into_iter().flat_map(|(copy, ..)| &copy.candidates);
        listed.copied().filter(|it| !self.answers.contains_key(it))
    }
}

impl Candidate {
    pub fn new(cx: &mut Context, server: &str) -> Self {
        let (id, policy) = (cx.servers.intern(server), Policy::new(cx, server));
        let mut candidate = Self {
            server: server.into(),
            id,
            role: Role::Standby,
            yielded: Ticket::default(),
            policy,
            setback: None,
            awaits_consent: false,
            last_resorts: BTreeMap::new(),
            is_list_confirmed: false,
            is_list_unlogged: false,
            stranded: Vec::new(),
        };
        match candidate.is_founder(cx) {
            true => candidate.claim(cx, false),
            false => candidate.enter(cx, Role::Standby),
        }
        candidate
    }

    /// The service was named for this host's server, whose records have no number yet.
    fn is_founder(&self, cx: &Context) -> bool {
        cx.replicas.own_ledger().copy(&self.server).is_none()
            && service_of(cx, &self.server).is_some_and(|it| it.first == cx.config.host)
    }

    /// No copy may open while this holds, be it this host's own, another's or an empty one.
    fn is_in_doubt(&self, cx: &Context) -> bool {
        let answered = |host| self.last_resorts.get(&host).copied().unwrap_or(0);
        service_of(cx, &self.server).is_some_and(|it| {
            it.is_in_doubt(|host| cx.replicas.last_resort_of(host).max(answered(host)))
        })
    }

    /// The process may keep its state only while no other host can have served.
    fn enter(&mut self, cx: &mut Context, role: Role) {
        let duty = match role {
            Role::Standby => Duty::Standby,
            Role::Asking(_) | Role::Importing(..) | Role::Adopting(..) => Duty::Claiming,
            Role::Serving(..) => Duty::Serving,
            Role::Draining(..) => Duty::Draining,
        };
        if matches!(role, Role::Standby | Role::Importing(..))
            && !planted!("standby-keeps-its-state")
        {
            cx.servers.evict(
                cx.now,
                self.id,
                "its service is moving to another host, so start again",
            );
        }
        cx.servers.set_duty(self.id, duty);
        (self.is_list_confirmed, self.policy.is_closed) = (false, false);
        self.role = role;
    }

    /// A guardian may have answered a claim since the last term.
    pub fn handle_opened(&mut self, cx: &mut Context) {
        match self.role {
            Role::Serving(..) if planted!("serves-in-a-later-term") => {}
            Role::Standby => {}
            Role::Draining(..) => self.enter(cx, Role::Standby),
            _ => self.claim(cx, false),
        }
    }

    /// An operator wants the service here.
    pub fn take(&mut self, cx: &mut Context) -> Result<(), String> {
        if !cx.servers[self.id].is_held() {
            let (server, host) = (&self.server, cx.config.host);
            return Err(format!("no process has attached as {server:?} on host {host}; start one"));
        }
        if let Some(why) = self.list_obstacle(cx).filter(|_| !self.serves()) {
            return Err(why);
        }
        match &mut self.role {
            Role::Standby => self.policy.plan(cx.now),
            // With an owner, this claim is about to be refused, and the move must catch up first.
            Role::Asking(claim) => claim.is_planned |= self.policy.owner().is_none(),
            _ => {}
        }
        Ok(())
    }

    fn may_claim(&self, cx: &Context) -> bool {
        matches!(self.role, Role::Standby)
            && !self.is_retired(cx)
            && cx.replicas.standing() == Standing::Open
            && (transfer::is_settled(cx, &self.server)
                || cx.replicas.own_ledger().copy_number(&self.server).is_some()
                || self.is_founder(cx))
            && (self.yielded <= cx.replicas.forced() || planted!("claim-in-an-unforced-epoch"))
    }

    fn epoch(&self, cx: &Context) -> Epoch {
        let ledger = cx.replicas.own_ledger();
        (ledger.term(), ledger.copies().yields(&self.server))
    }

    fn claim(&mut self, cx: &mut Context, is_planned: bool) {
        let ledger = cx.replicas.own_ledger();
        let epoch = self.epoch(cx);
        let answers =
            [(cx.config.host, (ledger.term(), ledger.copy(&self.server).cloned()))].into();
        cx.out.count("service_claims");
        self.policy.end_plan();
        self.enter(
            cx,
            Role::Asking(Claim {
                epoch,
                is_planned,
                is_caught_up: self.policy.outruns_owner(),
                answers,
                asked: Vec::new(),
                since: cx.now,
                ask_at: cx.now,
            }),
        );
    }

    pub fn handle_answer(&mut self, cx: &mut Context, answer: ClaimAnswer) {
        let ClaimService { group, term, yields, .. } = answer.claim;
        if let Some(epoch) = answer.last_resort_epoch {
            self.last_resorts.entry(group).and_modify(|it| *it = epoch.max(*it)).or_insert(epoch);
        }
        let Role::Asking(claim) = &mut self.role else { return };
        if claim.epoch != (term, yields) && !planted!("answer-to-an-old-claim") {
            return;
        }
        match answer.term {
            Some(_) if claim.answers.contains_key(&group) => {}
            Some(term) => {
                let first = service_of(cx, &self.server).map(|it| it.first);
                claim
                    .answers
                    .insert(group, (term, answer.copy.filter(|it| Some(it.first) == first)));
                claim.ask_at = cx.now;
            }
            None if answer.claim.is_planned != claim.is_planned => {}
            None => {
                self.policy.wait(cx);
                self.enter(cx, Role::Standby);
            }
        }
    }

    fn give_up(&mut self, cx: &mut Context) {
        self.policy.back_off(cx.now, cx.config.patience);
        self.enter(cx, Role::Standby);
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &mut Manager, transfers: &Transfers) {
        if self.is_retired(cx) {
            self.retire(cx, txns.table());
        }
        let is_stopping = txns.intake() == Intake::Nothing;
        self.stranded.retain(|&txn| txns.table().has_joined(txn, self.id));
        self.setback = self.setback.filter(|_| self.policy.owner().is_none());
        self.policy.note_process(cx.now, cx.servers[self.id].is_held(), is_stopping);
        self.policy.note_unready(cx.now, self.serves() && cx.servers[self.id].ready().is_none());
        let own = cx.replicas.own_ledger().copy(&self.server);
        self.policy.is_closed = self.serves()
            && !self.is_list_confirmed
            && cx.rights.lists.closure(&cx.config, &self.server, own).is_some();
        self.policy.readiness = self.readiness(cx, transfers);
        self.policy.watchdog.look(cx, txns.table(), self.id);
        // As at the naming, a founder opens even without a process, so that a standby can take over.
        let has_consent = self.awaits_consent && self.may_claim(cx) && !self.is_in_doubt(cx);
        if self.policy.poll(cx, &self.server, self.may_claim(cx)) || has_consent {
            self.awaits_consent = false;
            self.claim(cx, self.policy.is_planned(cx.now));
        }
        match self.role {
            Role::Asking(_) => self.ask(cx),
            Role::Adopting(epoch, force) if force <= cx.replicas.forced() => self.open(cx, epoch),
            Role::Draining(epoch, ref mut handover) => match handover.flush(cx, txns, self.id) {
                Progress::Waiting => {}
                Progress::Done => self.enter(cx, Role::Standby),
                Progress::Failed(stranded) => {
                    self.stranded = stranded;
                    self.open(cx, epoch);
                }
            },
            Role::Serving(epoch, Some(force)) if force <= cx.replicas.forced() => {
                let force = self.update_candidates(cx, epoch);
                self.is_list_unlogged &= force.is_some() || !self.is_list_confirmed;
                self.is_list_confirmed &= force.is_some();
                self.role = Role::Serving(epoch, force);
            }
            _ => {}
        }
    }

    fn is_retired(&self, cx: &Context) -> bool {
        service_of(cx, &self.server).is_some_and(|it| it.is_retired)
    }

    /// Stops serving, and deletes this host's copy once no transaction has a part in it.
    fn retire(&mut self, cx: &mut Context, txns: &Table) {
        if !matches!(self.role, Role::Standby) {
            self.enter(cx, Role::Standby);
        }
        let stream = cx.replicas.own_ledger().stream(&self.server).filter(|it| !it.is_retired);
        if let Some(lsn) = stream.map(|it| it.next.max(it.tail))
            && cx.replicas.standing() == Standing::Open
            && self.yielded <= cx.replicas.forced()
            && self.is_drained(txns)
            && transfer::is_settled(cx, &self.server)
        {
            let server = || self.server.clone();
            cx.replicas.write_together([
                Discarded { server: server() }.into(),
                Tail { server: server(), lsn, kept_bytes: 0 }.into(),
                Enrolled { server: server(), is_retired: Some(true), ..Enrolled::default() }.into(),
            ]);
            self.log_yield(cx);
        }
    }

    fn readiness(&self, cx: &Context, transfers: &Transfers) -> Readiness {
        let has_replayed_all = || {
            let stream = cx.replicas.own_ledger().stream(&self.server);
            stream.is_some_and(|it| it.tail < it.next && cx.servers[self.id].previewed == it.next)
        };
        if transfers.lacks_room(&self.server) {
            Readiness::NoRoom
        } else if transfers.has_caught_up(cx, &self.server) && has_replayed_all() {
            Readiness::CaughtUp
        } else {
            Readiness::Behind
        }
    }

    /// Whether it would give way to a standby that has caught up. A process that has waited for the name may be a new
    /// version, which that standby lacks.
    fn is_replaying(&self, cx: &Context) -> bool {
        self.policy.has_waited_for_start(cx.now)
            && cx.servers[self.id].has_started()
            && !cx.servers[self.id].was_spare
            && self.stranded.is_empty()
    }

    /// Asks the groups that have yet to answer, or goes on if none is needed.
    fn ask(&mut self, cx: &mut Context) {
        let is_in_doubt = self.is_in_doubt(cx);
        let Role::Asking(claim) = &mut self.role else { return };
        // The operator has given up whatever a removed host's log held when it was dissolved.
        let mut groups =
            BTreeSet::from_iter(claim.awaited().filter(|&it| !cx.replicas.is_dissolved(it)));
        if claim.awaited().any(|it| cx.replicas.is_dissolved(it))
            && service_of(cx, &self.server).is_some_and(|it| it.candidates.is_empty())
        {
            self.setback = Some("the service was removed with its only host");
            return self.give_up(cx);
        }
        // A log that has lost its end may have lost a change of the list, and then only the map leads to the newest copy.
        let wanted = service_of(cx, &self.server).into_iter().flat_map(|it| {
            // If that list was lost too, a former standby may have the newest copy that is left.
            let has_lost_a_log = is_in_doubt || it.given_up_after.is_some();
            if has_lost_a_log { &it.hosts } else { &it.candidates }
        });
        groups.extend(wanted.filter(|&it| !claim.answers.contains_key(it) && is_member(cx, *it)));
        let has_enough = groups.is_empty()
            || planted!("claim-hears-a-majority") && groups.len() < claim.answers.len();
        if let Some((copy, host, term)) = claim.newest().filter(|_| has_enough) {
            let (origin, copy) =
                (Origin { host, term, number: copy.number, epoch: claim.epoch }, copy.clone());
            return self.choose(cx, origin, copy);
        }
        if cx.now < claim.ask_at {
            return;
        }
        let waited = cx.now.since(claim.since);
        claim.ask_at = cx.now + (waited / 4).clamp(ASK_INTERVAL_MIN, ASK_INTERVAL_MAX);
        groups.extend(
            policy::others(cx, &self.server)
                .into_iter()
                .filter(|it| !claim.answers.contains_key(it)),
        );
        if groups.is_empty() {
            // Nobody has a copy.
            let epoch = claim.epoch;
            return match service_of(cx, &self.server) {
                _ if self.is_founder(cx) && is_in_doubt => {
                    let stream = cx.replicas.own_ledger().stream(&self.server);
                    let is_empty = stream.is_none_or(|it| it.tail == it.next);
                    self.setback = Some(if is_empty { OPENS_EMPTY } else { OPENS_OUTDATED });
                    self.awaits_consent = true;
                    self.give_up(cx)
                }
                _ if self.is_founder(cx) => self.open(cx, epoch),
                Some(service) if !is_member(cx, service.first) => self.begin_empty(cx, epoch, None),
                _ => self.give_up(cx),
            };
        } else if claim.is_optional() && waited > PLAN_TIME_MAX {
            return self.give_up(cx);
        }
        // The owner goes on serving until nothing else can hold the move up.
        if claim.is_optional()
            && let Some(owner) = self.policy.owner().filter(|it| {
                it.copy.candidates.iter().any(|host| *host != it.host && groups.contains(host))
            })
        {
            groups.remove(&owner.host);
        }
        let (claimer, (term, yields), is_planned) = (cx.config.host, claim.epoch, claim.is_planned);
        let (number, hosts) =
            (cx.replicas.own_ledger().copy_number(&self.server), cx.config.placement.hosts());
        let is_caught_up = claim.is_caught_up.then_some(true);
        claim.asked = groups.into_iter().filter(|&it| it < hosts).collect();
        for &group in &claim.asked {
            let server = self.server.clone();
            let claim = ClaimService {
                server,
                claimer,
                term,
                yields,
                group,
                number,
                is_planned,
                is_caught_up,
            };
            let widely = waited >= ASK_INTERVAL_MIN || cx.peers.is_down(cx.now, group);
            for member in cx.who_answers_for(group, widely) {
                cx.send(member, claim.clone());
            }
        }
    }

    /// Every host on the newest copy's list has yielded.
    fn choose(&mut self, cx: &mut Context, origin: Origin, copy: ServiceCopy) {
        let host = cx.config.host;
        let is_ours = service_of(cx, &self.server).is_some_and(|it| it.first == copy.first);
        let has_copy = cx.replicas.own_ledger().copy_number(&self.server).is_some();
        // The copy that had the later list is lost.
        let is_heir = service_of(cx, &self.server).is_some_and(|it| {
            it.given_up_after >= Some(copy.number) && it.candidates.contains(&host)
        });
        if !is_ours {
            self.give_up(cx);
        } else if !copy.is_whole {
            self.begin_empty(cx, origin.epoch, Some(&copy));
        } else if self.is_in_doubt(cx) {
            self.setback = Some(OPENS_OUTDATED);
            self.give_up(cx);
        } else if !copy.candidates.contains(&host) && !is_heir {
            self.setback = Some("the host that last ran the service never logged it as a standby");
            self.give_up(cx);
        } else if origin.host == host || has_copy && planted!("old-copy-serves") {
            self.open(cx, origin.epoch);
        } else if !transfer::is_settled(cx, &self.server) {
            // It would refuse the other standbys for as long as it waited.
            self.give_up(cx);
        } else {
            tracing::info!(server = self.server, from = origin.host, "taking a service over");
            if let Some(limit) = copy.log_bytes_max {
                cx.servers.log_bytes_max_elsewhere.insert(self.server.clone(), limit);
            }
            let next = self.next_copy(cx, Some(&copy), copy.candidates.clone());
            self.enter(cx, Role::Importing(origin, next));
        }
    }

    /// The copy after the `last` is in no log any more. Only the operator can give that up.
    fn begin_empty(&mut self, cx: &mut Context, epoch: Epoch, last: Option<&ServiceCopy>) {
        let number = last.map_or(0, |it| it.number);
        let service = service_of(cx, &self.server)
            .filter(|it| it.given_up_after >= Some(number) && !self.is_in_doubt(cx));
        let Some(service) = service.filter(|it| it.candidates.contains(&cx.config.host)).cloned()
        else {
            self.setback = Some(OPENS_EMPTY);
            return self.give_up(cx);
        };
        if !transfer::is_settled(cx, &self.server) || cx.servers[self.id].has_started() {
            return self.give_up(cx);
        }
        tracing::warn!(server = self.server, "the service's records are lost, so it begins empty");
        let end =
            cx.replicas.own_ledger().stream(&self.server).map_or(0, |it| it.next.max(it.tail));
        let server = || self.server.clone();
        cx.replicas.write_together([
            Discarded { server: server() }.into(),
            Tail { server: server(), lsn: end, kept_bytes: 0 }.into(),
            Importing { server: server(), shift: end, follows: None, kept_bytes: 0 }.into(),
        ]);
        let force = self.adopt(cx, epoch, self.next_copy(cx, last, service.candidates));
        self.enter(cx, Role::Adopting(epoch, force));
    }

    pub fn want(&self, cx: &Context) -> Option<Want> {
        match self.role {
            Role::Importing(origin, _) => Some(Want::Claim(origin)),
            Role::Standby if cx.servers[self.id].is_held() && self.may_claim(cx) => {
                let own = cx.replicas.own_ledger().copy(&self.server).map(|it| it.number);
                // A host that has left the list has no right to the records.
                let is_due = |it: &ServiceCopy| {
                    Some(it.number) > own && it.candidates.contains(&cx.config.host)
                };
                let owner = self.policy.owner().filter(|it| is_due(&it.copy))?.host;
                Some(if self.policy.is_planned(cx.now) {
                    Want::CatchUp(owner)
                } else {
                    Want::Follow(owner)
                })
            }
            _ => None,
        }
    }

    pub fn handle_transferred(&mut self, cx: &mut Context, is_imported: bool) {
        if !is_imported {
            return self.give_up(cx);
        }
        let Role::Importing(Origin { epoch, .. }, ref copy) = self.role else {
            return self.claim(cx, true);
        };
        cx.out.count("services_imported");
        let force = self.adopt(cx, epoch, copy.clone());
        self.enter(cx, Role::Adopting(epoch, force));
    }

    fn adopt(&self, cx: &mut Context, (term, yields): Epoch, copy: ServiceCopy) -> Ticket {
        cx.replicas.write(Adopted { server: self.server.clone(), copy, term, yields }.into());
        cx.replicas.force()
    }

    fn open(&mut self, cx: &mut Context, epoch: Epoch) {
        tracing::info!(server = self.server, "serving");
        self.policy.forget_owner();
        self.setback = None;
        let force = self.update_candidates(cx, epoch);
        self.enter(cx, Role::Serving(epoch, force));
        for host in policy::others(cx, &self.server) {
            cx.send(host, self.role_answer(cx));
        }
    }

    /// The map only says which candidates the operator wants. The list that counts is the copy's, and only the host
    /// that serves changes it.
    fn update_candidates(&self, cx: &mut Context, epoch: Epoch) -> Option<Ticket> {
        let service = service_of(cx, &self.server)?;
        let own = Some(cx.config.host).filter(|it| !service.candidates.contains(it));
        let candidates = Vec::from_iter(service.candidates.iter().copied().chain(own));
        let old = cx.replicas.own_ledger().copy(&self.server);
        let next = self.next_copy(cx, old, candidates);
        // A consent since the old one makes the number leap.
        let differs = |it: &ServiceCopy| {
            next != ServiceCopy { number: it.number.saturating_add(1), ..it.clone() }
        };
        let is_due = epoch == self.epoch(cx) && old.is_none_or(differs);
        is_due.then(|| self.adopt(cx, epoch, next))
    }

    /// The copy that this host would make after the `last`.
    fn next_copy(
        &self,
        cx: &Context,
        last: Option<&ServiceCopy>,
        candidates: Vec<HostId>,
    ) -> ServiceCopy {
        let service = service_of(cx, &self.server).expect("only a service of the map gets copies");
        let mut copy = ServiceCopy {
            number: service.number_after(last.map_or(0, |it| it.number)),
            first: service.first,
            candidates,
            is_whole: true,
            log_bytes_max: own_limit(cx),
            ..ServiceCopy::default()
        };
        callers::note(cx, &self.server, last, self.is_list_confirmed, &mut copy);
        copy
    }

    pub fn handle_reload(&mut self, cx: &Context) {
        self.is_list_confirmed = self.serves();
        self.is_list_unlogged =
            self.serves() && cx.rights.lists.of(&cx.config, &self.server).is_some();
        self.handle_map();
    }

    pub fn handle_map(&mut self) {
        if let Role::Serving(_, check) = &mut self.role {
            check.get_or_insert_default();
        }
    }

    /// Begins to yield to another's claim, unless this host has the better one.
    pub fn stand_down(&mut self, cx: &mut Context, rival: &ClaimService) -> bool {
        let copy = cx.replicas.own_ledger().copy(&self.server);
        let is_stranger = copy.is_none_or(|it| !it.candidates.contains(&rival.claimer));
        let goes_first = match &self.role {
            // Its claim would fail, and leave nobody serving.
            Role::Serving(..) if is_stranger || self.is_in_doubt(cx) => return false,
            Role::Standby | Role::Draining(..) => false,
            Role::Asking(claim) => policy::goes_first(cx, claim.is_planned, rival),
            // The host of the newest copy needs no import.
            Role::Importing(origin, _) => !rival.is_planned && rival.claimer != origin.host,
            Role::Serving(..) if rival.is_caught_up() && self.is_replaying(cx) => false,
            Role::Adopting(..) | Role::Serving(..) => {
                !rival.is_planned || !self.stranded.is_empty()
            }
        };
        if goes_first && self.policy.is_able(cx) {
            return false;
        }
        match self.role {
            Role::Standby | Role::Draining(..) => return true,
            Role::Serving(epoch, _) => {
                self.policy.note_relief(cx, &self.server);
                let handover = Handover::begin(cx.now, self.policy.is_able(cx));
                self.enter(cx, Role::Draining(epoch, handover))
            }
            _ if planted!("yield-keeps-own-claim") => {}
            _ => self.enter(cx, Role::Standby),
        }
        self.policy.wait(cx);
        true
    }

    /// Whether it has begun a claim since it stood down.
    pub fn is_contending(&self) -> bool {
        !matches!(self.role, Role::Standby | Role::Draining(..))
            && !planted!("yield-keeps-own-claim")
    }

    /// Whether its process is gone, and no transaction has a lock in the service or is in doubt there.
    pub fn is_drained(&self, txns: &Table) -> bool {
        !matches!(self.role, Role::Draining(..))
            && (!txns.is_using(self.id) || planted!("yield-with-locks-held"))
    }

    pub fn log_yield(&mut self, cx: &mut Context) {
        cx.replicas.write(Yielded { server: self.server.clone() }.into());
        self.yielded = cx.replicas.force();
    }

    pub fn serves(&self) -> bool {
        matches!(self.role, Role::Serving(..))
    }

    pub fn role_answer(&self, cx: &Context) -> RoleAnswer {
        let is_active =
            !matches!(self.role, Role::Standby | Role::Asking(_)) && self.policy.is_able(cx);
        let copy = cx.replicas.own_ledger().copy(&self.server).filter(|_| self.serves()).cloned();
        let start_ms = self.policy.watchdog.start_time_so_far(cx.now).as_millis().try_into().ok();
        RoleAnswer {
            server: self.server.clone(),
            is_active,
            copy,
            start_ms,
            log_bytes_max: cx.servers.log_bytes_max,
            is_replaying: self.is_replaying(cx).then_some(true),
        }
    }

    pub fn state(&self, cx: &Context, transfers: &Transfers) -> Option<ServiceState> {
        let standing = match &self.role {
            Role::Standby => "standing by".into(),
            Role::Asking(it) if it.asked.is_empty() => "starting".into(),
            Role::Asking(it) => {
                format!("taking over: waiting for the groups of hosts {:?}", it.asked)
            }
            Role::Importing(origin, _) => match transfers.awaited(&self.server) {
                groups if groups.is_empty() => {
                    format!("taking over: copying from host {}", origin.host)
                }
                groups => {
                    format!("taking over: collecting commits from the groups of hosts {groups:?}")
                }
            },
            Role::Adopting(..) => "taking over: forcing its copy".into(),
            Role::Serving(..) => "serving".into(),
            Role::Draining(..) => "handing over".into(),
        };
        let copy = cx.replicas.own_ledger().copy(&self.server);
        Some(ServiceState {
            name: service_of(cx, &self.server)?.name.clone(),
            serves: self.serves(),
            standing,
            has_process: cx.servers[self.id].is_held(),
            number: copy.map(|it| it.number),
            candidates: copy.map_or(Vec::new(), |it| it.candidates.clone()),
            is_whole: copy.map(|it| it.is_whole),
            obstacle: self.obstacle(cx, transfers),
            closure: cx
                .rights
                .lists
                .closure(&cx.config, &self.server, copy)
                .filter(|_| self.serves()),
        })
    }

    /// Why it could not take the service over now, or hand it over if it serves.
    fn obstacle(&self, cx: &Context, transfers: &Transfers) -> Option<String> {
        if matches!(self.role, Role::Serving(..) | Role::Draining(..)) {
            let txn = self.stranded.first()?;
            Some(format!(
                "{txn} uses the service, and cannot end until the log of host {} answers",
                txn.birth
            ))
        } else if self.is_retired(cx) {
            Some("the service is retired, so stop its process".into())
        } else if !transfer::is_settled(cx, &self.server) {
            Some("it waits for other hosts' logs to settle its own; see `amalgam status`".into())
        } else if transfers.lacks_room(&self.server) {
            Some("its log has no room for the service, on its disk or within limits.log_mib".into())
        } else {
            let doubt = self.is_in_doubt(cx).then_some(OPENS_OUTDATED);
            self.setback.or(doubt).map(Into::into).or_else(|| self.list_obstacle(cx))
        }
    }

    fn list_obstacle(&self, cx: &Context) -> Option<String> {
        callers::difference(cx, &self.server, self.policy.owner().map(|it| &it.copy))
    }

    pub fn wake_at(&self) -> Option<Time> {
        match self.role {
            Role::Standby => self.policy.wake_at(),
            Role::Asking(Claim { ask_at: at, .. })
            | Role::Draining(_, Handover { due: at, .. }) => Some(at),
            _ => None,
        }
    }
}

/// A copy names it, so that a standby with a lower one knows so even if it has never heard from this host.
fn own_limit(cx: &Context) -> Option<u64> {
    cx.servers.log_bytes_max.filter(|_| cx.config.placement.protocol() >= LIMITS_SINCE)
}
