//! Services that outlive their host. `journal/service-failover.md` gives the reason for each rule.
//!
//! A service has a few *candidates*: the hosts that may run it. Each may have a *copy* of its records in its own log,
//! with a number that grows at each move. A start, a failover and a planned move are one procedure:
//!
//! 1. A host [claims](claim) the service from the groups of all other candidates.
//! 2. A candidate [answers](answer) once it has stopped serving and has logged that it *yields*. For one that is
//!    away, a guardian answers that has ended its term.
//! 3. The claimer imports the copy with the highest number, unless that is its own, and gives it the next number.
//! 4. It serves until its *epoch* ends: at its next yield, or with its term.
//!
//! Two hosts cannot both serve. Each asks the other only after its own claim has begun, and each answer ends the epoch
//! in which the other had claimed. So any host may claim at any time, and the [policy] bears only on speed.

mod answer;
mod callers;
mod claim;
mod handover;
mod policy;
mod routes;
mod transfer;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{HostId, fleet::ServiceState, peer::Message};

use self::{answer::Answers, claim::Candidate};
pub(crate) use self::{routes::Routes, transfer::Transfers};
use crate::{Service, State, Time, context::Context, servers::Duty, txn::Manager};

/// A host's term, and how often it has yielded the service.
pub(crate) type Epoch = (u64, u64);

/// The records that this host needs from another.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(crate) enum Want {
    /// All of this copy, since it is about to serve.
    Claim(Origin),
    /// Those that this host commits while it serves, so that a later claim has little left to import.
    Follow(HostId),
    /// The same, at once and whatever their size, since a planned move waits for them.
    CatchUp(HostId),
}

/// The newest copy, as a claim has found it.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(crate) struct Origin {
    pub host: HostId,
    /// The term in which that host's group answered.
    pub term: u64,
    pub number: u64,
    /// That of the claim.
    pub epoch: Epoch,
}

/// One host's part in all services.
#[derive(Default)]
pub(crate) struct Failover {
    /// By the name of the server.
    candidates: BTreeMap<String, Candidate>,
    answers: Answers,
    /// The servers that are about to become standbys. They take no calls until that change is made or dropped.
    reserved: BTreeSet<String>,
}

impl Failover {
    /// The host leads its group in a new term, which ends every epoch.
    pub fn handle_opened(&mut self, cx: &mut Context) {
        self.candidates.values_mut().for_each(|it| it.handle_opened(cx));
        // This host's map may be older than its log.
        for server in Vec::from_iter(cx.replicas.own_ledger().copies().servers().cloned()) {
            self.enlist(cx, server);
        }
        self.handle_map(cx);
        // These may have been reserved before a restart.
        for server in cx.config.placement.clone().proposed_standbys(cx.config.host) {
            let stream = cx.replicas.own_ledger().stream(server);
            if stream.is_none_or(|it| it.tail == it.next) && !may_have_state(cx, server) {
                self.reserve(cx, server);
            }
        }
    }

    /// The map may name new services. The host must have opened.
    pub fn handle_map(&mut self, cx: &mut Context) {
        self.candidates.values_mut().for_each(Candidate::handle_map);
        for service in cx.config.placement.clone().services() {
            // A command of the previous release reserves nothing.
            let is_in_use = service.first != cx.config.host && may_have_state(cx, &service.server);
            if service_of(cx, &service.server).is_some() && !is_in_use {
                self.enlist(cx, service.server.clone());
            }
        }
        let (map, host) = (&cx.config.placement, cx.config.host);
        let is_dropped = |server: &String| map.proposed_standbys(host).all(|it| it != server);
        for server in self.reserved.extract_if(.., is_dropped) {
            let id = cx.servers.intern(&server);
            cx.servers.set_duty(id, Duty::Plain);
        }
    }

    /// The limit of this host's log may have changed, and its copies name that.
    pub fn handle_policy(&mut self) {
        self.candidates.values_mut().for_each(Candidate::handle_map);
    }

    /// An admin has reloaded this host's config.
    pub fn handle_reload(&mut self, cx: &Context) {
        self.candidates.values_mut().for_each(|it| it.handle_reload(cx));
    }

    /// A server whose list of callers has not been logged since.
    pub fn unlogged_list(&self) -> Option<&str> {
        self.candidates.iter().find(|(_, it)| it.is_list_unlogged).map(|(server, _)| &**server)
    }

    /// Keeps a server that has no data from getting any, while the decree is on its way.
    pub fn reserve(&mut self, cx: &mut Context, server: &str) {
        if !self.candidates.contains_key(server) {
            let id = cx.servers.intern(server);
            cx.servers.set_duty(id, Duty::Standby);
            self.reserved.insert(server.into());
        }
    }

    fn enlist(&mut self, cx: &mut Context, server: String) {
        self.reserved.remove(&server);
        self.candidates.entry(server).or_insert_with_key(|server| Candidate::new(cx, server));
    }

    /// Takes any message that is about claims or roles.
    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Message) {
        let Self { candidates, answers, .. } = self;
        match message {
            Message::ClaimService(claim) => {
                answers.handle_claim(cx, candidates.get_mut(&claim.server), from, claim)
            }
            Message::ClaimAnswer(it) if it.claim.claimer != cx.config.host => {
                answer::pass_on(cx, it)
            }
            Message::ClaimAnswer(answer) => {
                if let Some(candidate) = candidates.get_mut(&answer.claim.server) {
                    candidate.handle_answer(cx, answer);
                }
            }
            Message::AskRole(ask) => {
                if let Some(candidate) = candidates.get(&ask.server) {
                    cx.send(from, candidate.role_answer(cx));
                }
            }
            Message::RoleAnswer(answer) => {
                if let Some(candidate) = candidates.get_mut(&answer.server) {
                    candidate.policy.handle_role(cx, from, &answer);
                    if let Some(limit) = answer.copy.and(answer.log_bytes_max) {
                        cx.servers.log_bytes_max_elsewhere.insert(answer.server, limit);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn handle_link_lost(&mut self, now: Time, peer: HostId) {
        self.candidates.values_mut().for_each(|it| it.policy.note_gone(now, peer));
    }

    /// Begins a planned move of the service to this host, unless one is under way or done.
    pub fn take(&mut self, cx: &mut Context, name: &str) -> Result<(), String> {
        let host = cx.config.host;
        let service = cx.config.placement.service(name).filter(|it| it.hosts.contains(&host));
        let candidate = service.and_then(|it| self.candidates.get_mut(&it.server));
        candidate.ok_or(format!("host {host} is not open, or is no standby of {name:?}"))?.take(cx)
    }

    /// The number of this host's copy, if it takes calls for it.
    pub fn serves(&self, cx: &Context, server: &str) -> Option<u64> {
        let number = cx.replicas.own_ledger().copy_number(server);
        self.candidates.get(server)?.serves().then(|| number.unwrap_or(0))
    }

    /// What is to be imported, by server.
    pub fn wanted(&self, cx: &Context) -> Vec<(String, Want)> {
        self.candidates
            .iter()
            .filter_map(|(server, it)| Some((it.want(cx)?, server)))
            .map(|(want, server)| (server.clone(), want))
            .collect()
    }

    /// The records of a [`Want::Claim`] or a [`Want::CatchUp`] are written, or they cannot be had.
    pub fn handle_transferred(&mut self, cx: &mut Context, server: &str, is_imported: bool) {
        if let Some(candidate) = self.candidates.get_mut(server) {
            candidate.handle_transferred(cx, is_imported);
        }
    }

    /// What an operator sees.
    pub fn states(&self, cx: &Context, transfers: &Transfers) -> Vec<ServiceState> {
        self.candidates.values().filter_map(|it| it.state(cx, transfers)).collect()
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &mut Manager, transfers: &Transfers) {
        for candidate in self.candidates.values_mut() {
            candidate.flush(cx, txns, transfers);
        }
        self.answers.flush(cx, txns.table(), &mut self.candidates);
    }

    pub fn is_idle(&self) -> bool {
        self.candidates.is_empty() && self.answers.is_idle()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.candidates.values().filter_map(Candidate::wake_at).min()
    }
}

fn may_have_state(cx: &Context, server: &str) -> bool {
    cx.servers.named(server).is_some_and(|it| cx.servers[it].may_have_state())
}

fn is_member(cx: &Context, host: HostId) -> bool {
    cx.config.placement.state(host).is_some_and(|it| it != State::Removed)
}

/// The service to which a server of this host belongs. Records that are somebody else's must never be replaced.
fn service_of<'a>(cx: &'a Context, server: &str) -> Option<&'a Service> {
    let (host, ledger) = (cx.config.host, cx.replicas.own_ledger());
    cx.config.placement.service_at(host, server).filter(|service| match ledger.copy(server) {
        Some(copy) => copy.first == service.first,
        None => {
            service.first == host
                || ledger.copies().contains(server)
                || ledger.stream(server).is_none_or(|it| it.tail == it.next)
        }
    })
}
