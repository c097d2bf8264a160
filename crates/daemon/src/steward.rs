//! Keeps one host's map and certificate, and carries out the operator's orders.
//!
//! Its few small files are written on the event loop. That costs a force or two for each change to
//! the fleet, and means that nobody ever sees a map that is not on the disk.

use std::{collections::BTreeSet, fs, io, sync::Arc, time::Duration};

use amalgam_core::{Host, Input, Intake, Time};
use amalgam_wire::{
    HostId, PEER_VERSION,
    fleet::{Action, Answer, Decrees, Order, Readiness, Renew, Replica, State},
    local::Status,
};
use anyhow::{Error, Result, ensure};
use rustls::time_provider::DefaultTimeProvider;

use crate::{
    HostConfig,
    certificate::{Der, Holder, WARNING_DAYS},
    disk::{self, wreck},
    durably::{self, PUBLIC, SECRET},
    links::{Credentials, Links, Mail},
    poller::Turn,
    quarantine::Quarantine,
};

const DAY: Duration = Duration::from_secs(86_400);

/// So long after it could not store changes to the map, it asks for them again.
const RETRY: Duration = Duration::from_secs(1);

/// So many of the servers that lack records are named to the operator.
const SERVERS_NAMED_MAX: usize = 16;

pub struct Steward {
    config: HostConfig,
    first_authority: Der,
    /// See [`Answer::settings`].
    settings: Option<String>,
    quarantine: Quarantine,
    /// When to look at the certificate's expiry, and to let go of the log's cached pages.
    look_at: Time,
    /// When to ask the peers whose changes it could not store. They offer those only once.
    retry: Option<(Time, BTreeSet<HostId>)>,
}

/// The rest of the daemon.
pub struct Parts<'a> {
    pub host: &'a mut Host,
    pub links: &'a mut Links,
    pub turn: &'a mut Turn,
}

impl Steward {
    pub fn new(config: HostConfig, first_authority: Der) -> Self {
        let quarantine = Quarantine::new(config.host);
        let settings = config.settings.with_defaults(config.host, config.cluster.placement());
        let settings = toml::to_string(&settings).ok();
        Self { config, first_authority, settings, quarantine, look_at: Time(0), retry: None }
    }

    pub fn wake_at(&self) -> Time {
        let retry_at = self.retry.as_ref().map(|it| it.0);
        self.quarantine.wake_at().into_iter().chain(retry_at).fold(self.look_at, Time::min)
    }

    pub fn state(&self) -> State {
        self.config.cluster.hosts[self.config.host as usize].state
    }

    pub fn intake(&self) -> Intake {
        match self.state() {
            State::Active => Intake::All,
            State::Draining => Intake::Calls,
            State::Closed | State::Removed => Intake::Nothing,
        }
    }

    /// Fails if another machine has taken this one's place.
    pub fn check(&self, links: &Links) -> Result<()> {
        let serial_min = self.config.cluster.hosts[self.config.host as usize].serial_min;
        ensure!(
            links.credentials.facts.serial >= serial_min,
            "this host has been replaced by a newer copy: its certificate is void. If it was only \
             shut out, `amalgam fleet replace` gives it a new directory"
        );
        Ok(())
    }

    pub fn serve(&mut self, parts: &mut Parts) {
        if self.look_at <= parts.turn.now {
            if self.look_at > Time(0) {
                disk::forget_cached_pages(self.config.log.clone());
            }
            self.look_at = parts.turn.now + DAY;
            let days = parts.links.credentials.facts.days_left();
            if days < WARNING_DAYS {
                tracing::warn!(days, "this host's certificate expires; run `amalgam fleet rotate`");
            }
        }
        if let Some((_, peers)) = self.retry.take_if(|it| it.0 <= parts.turn.now) {
            peers.into_iter().for_each(|peer| parts.links.ask_for_decrees(peer));
        }
        for mail in std::mem::take(&mut parts.links.mail) {
            match mail {
                Mail::Decrees(peer, decrees) => {
                    match (decrees.has_more(), self.learn(decrees, parts)) {
                        (false, Ok(())) => self.quarantine.note_shown_by(peer),
                        (true, Ok(())) => parts.links.ask_for_decrees(peer),
                        (_, Err(error)) => {
                            tracing::warn!(peer, "cannot take changes to the map: {error:#}");
                            if error.is::<io::Error>() {
                                let first = (parts.turn.now + RETRY, BTreeSet::new());
                                self.retry.get_or_insert(first).1.insert(peer);
                            }
                        }
                    }
                }
                Mail::Readiness(peer, Readiness { is_question: true, .. }) => {
                    let has_opened = parts.host.has_opened();
                    parts.links.gossip(peer, Readiness { is_question: false, has_opened });
                }
                Mail::Readiness(..) => {}
                Mail::Order(id, Order { action: Some(Action::Backup(order)), .. })
                    if parts.links.may_give_orders(id) =>
                {
                    parts.host.handle_backup(parts.turn.now, id, order);
                }
                Mail::Order(id, order) if parts.links.may_give_orders(id) => {
                    let answer = self.answer(order, parts);
                    parts.links.answer(id, &answer);
                }
                Mail::Order(id, _) => {
                    let refusal =
                        Some("the authority has been rotated, and this is its old key".into());
                    parts.links.answer(id, &Answer { refusal, ..Answer::default() });
                }
            }
        }
        let Parts { host, links, turn } = parts;
        for peer in
            self.quarantine.sift(turn.now, &self.config.cluster, host.replicas(), &mut turn.inputs)
        {
            links.ask_for_decrees(peer);
        }
    }

    /// These orders may wait for the disk or for other hosts, so any turn can bring their answers.
    pub fn answer_backups(host: &mut Host, links: &mut Links) {
        while let Some((id, answer)) = host.poll_backup_answer() {
            let refusal = answer.as_ref().err().cloned();
            links.answer(id, &Answer { refusal, backup: answer.ok(), ..Answer::default() });
        }
    }

    fn learn(&mut self, decrees: Decrees, parts: &mut Parts) -> Result<()> {
        let Some(cluster) = self.config.cluster.with(decrees, &self.first_authority)? else {
            return Ok(());
        };
        cluster.save(&self.config.cluster_file)?;
        parts.links.adopt(&cluster, cluster.authorities(&self.first_authority), parts.turn)?;
        self.config.cluster = cluster;
        // A removed host stops with this turn, which is no error.
        if self.state() != State::Removed {
            parts.host.handle(parts.turn.now, Input::Map(self.config.cluster.placement()));
        }
        let changes = self.config.cluster.changes();
        tracing::info!(changes, state = ?self.state(), "the map has changed");
        Ok(())
    }

    fn answer(&mut self, order: Order, parts: &mut Parts) -> Answer {
        let unproven_peers = match &order.action {
            Some(Action::ListLinks(it)) => parts.links.unproven_peers(&it.hosts),
            _ => Vec::new(),
        };
        let done = self.learn(order.decrees, parts).and_then(|()| self.act(order.action, parts));
        let (host, cluster) = (&*parts.host, &self.config.cluster);
        if order.is_mending == Some(true) && cluster.has(&order.held) {
            self.quarantine.note_shown_by_operator(parts.turn.now);
        }
        let status = host.status();
        let known = |group| order.epochs.get(group as usize).copied().unwrap_or(0);
        let rosters = host.replicas().changed_rosters().filter(|it| it.epoch > known(it.group));
        Answer {
            refusal: done.as_ref().err().map(|error| format!("{error:#}")),
            remark: done.ok().flatten(),
            held: cluster.held(),
            decrees: cluster.beyond(&order.held),
            rosters: rosters.cloned().collect(),
            depends_on: host.depends_on().into_iter().collect(),
            holds_redo_of: host.holds_redo_of().into_iter().collect(),
            troubles: troubles(host, &status),
            owes_force: Some(host.replicas().owes_force()),
            kept_bytes: Some(wreck::bytes(&self.config.log)),
            unproven_peers,
            settings: self.settings.clone(),
            upgrade_awaits: Vec::new(),
            backup: None,
            services: host.service_states(),
            protocol: Some(PEER_VERSION),
            logs_with_losses: host.logs_with_losses().into_iter().collect(),
            open: status.open,
            standing: status.standing,
            transactions: status.transactions,
            servers: status.servers,
            replicas: replicas(host),
            groups_with_excess: (host.replicas().copies_aside().into_iter())
                .filter_map(|copy| copy.excess.and(Some(copy.group)))
                .collect(),
        }
    }

    fn act(&mut self, action: Option<Action>, parts: &mut Parts) -> Result<Option<String>> {
        let (host, now) = (&mut *parts.host, parts.turn.now);
        match action {
            None | Some(Action::ListLinks(_) | Action::Excuse(_) | Action::Backup(_)) => {}
            Some(Action::CheckCandidate(it)) => {
                host.check_candidate(&it.server, it.is_first).map_err(Error::msg)?
            }
            Some(Action::TakeService(it)) => {
                host.take_service(now, &it.name).map_err(Error::msg)?
            }
            Some(Action::AcceptLosses(_)) => _ = host.accept_losses(now),
            Some(Action::Renew(renew)) => self.renew(&renew, parts.links)?,
            Some(Action::MoveGuardian(it)) => {
                let begun = match it.from {
                    Some(from) => host.move_guardian(now, it.group, from, Some(it.to)),
                    None => host.add_guardian(now, it.group, Some(it.to)),
                };
                begun.map_err(Error::msg)?;
                tracing::info!(it.group, it.from, it.to, "the operator moves a guardian");
            }
            Some(Action::Reopening(order)) => host.handle_reopening(now, order),
            Some(Action::Discard(it)) => host.discard_copies(it.group).map_err(Error::msg)?,
            Some(Action::Check(_)) => host.check(now),
            Some(Action::Assurance(word)) => {
                let replicas = host.assure(now, word);
                if replicas > 0 {
                    tracing::warn!(replicas, ?word, "the operator vouches for this host");
                    return Ok(Some(format!("{replicas} replicas took the word")));
                }
            }
            Some(Action::Refounded(it)) => host.assure_refounded(now, it.group, it.epoch),
            Some(Action::ReadConfig(_)) => return Ok(Some(fs::read_to_string(&self.config.path)?)),
            Some(Action::SoundOut(it)) => ensure_no_majority(host, now, it.group)?,
            Some(Action::Refound(it)) => {
                let state = host.replicas().state(it.group);
                ensure!(
                    it.with_gaps() || !state.is_some_and(|state| state.lacks_records),
                    "its replica has come to lack records; try again"
                );
                ensure_no_majority(host, now, it.group)?;
                return host.refound(now, it.group, it.members).map(Some).map_err(Error::msg);
            }
        }
        Ok(None)
    }

    fn renew(&mut self, Renew { chain, key }: &Renew, links: &mut Links) -> Result<()> {
        let authorities = links.credentials.authorities.clone();
        let new = Credentials::parse(chain, key, authorities, Arc::new(DefaultTimeProvider))?;
        let HostConfig { host, tls, .. } = &self.config;
        ensure!(new.verify_own()?.facts.holder == Holder::Host(*host), "it is not for this host");
        // Or another operator, who rotates at the same time, would void it.
        ensure!(new.facts.serial >= links.credentials.facts.serial, "it has a later certificate");
        // Wherever a crash falls, the certificate on the disk has its key there.
        durably::write(&tls.key, &(fs::read_to_string(&tls.key)? + key), SECRET)?;
        durably::write(&tls.certificate, chain, PUBLIC)?;
        durably::write(&tls.key, key, SECRET)?;
        tracing::info!(days = new.facts.days_left(), "took a new certificate");
        links.renew(new);
        Ok(())
    }
}

fn ensure_no_majority(host: &mut Host, now: Time, group: HostId) -> Result<()> {
    ensure!(
        !host.sound_out(now, group),
        "it is asking whether the group still works. If it keeps saying so, the log has a majority \
         that this machine does not reach"
    );
    Ok(())
}

fn troubles(host: &Host, status: &Status) -> Vec<String> {
    let awaited = status.awaited_groups.iter();
    let awaited = awaited.map(|it| format!("its stores wait for the log of host {it}"));
    let full = host.replicas().is_short_of_space().then(|| "its disk is full".into());
    // The ward may have passed its gate, and then does not say why its guardians wait.
    let replicas = host.replicas();
    let groups = replicas.reports().into_iter().map(|report| report.roster.group);
    let stalls = groups.filter(|_| replicas.awaits_operator()).filter_map(|group| {
        Some(format!("as a replica of the log of host {group}, {}", replicas.stall(group)?))
    });
    awaited.chain(full).chain(stalls).collect()
}

fn replicas(host: &Host) -> Vec<Replica> {
    let reports = host.replicas().reports().into_iter().filter(|report| !report.is_apprentice);
    let replica = |report: amalgam_core::replica::Report| Replica {
        state: host.replicas().state(report.roster.group),
        may_have_outside_state: host.replicas().may_have_outside_state(report.roster.group),
        group: report.roster.group,
        epoch: report.roster.epoch,
        members: report.roster.members,
        caught_up: report.caught_up,
        leads: report.leads,
        term: report.last.term,
        index: report.last.index,
        unanswered: report.unanswered,
        incomplete_servers: report.incomplete_servers.into_iter().take(SERVERS_NAMED_MAX).collect(),
        records_lacking: Some(report.records_lacking),
    };
    reports.map(replica).collect()
}
