//! Keeps one host's map and certificate, and carries out the operator's orders.
//!
//! A host goes by a new map at once, since its peers may listen to no host that lacks it. But it answers an
//! operator only while all of its map is on the disk.

mod map_file;
mod report;
mod ward_configs;

use std::{collections::BTreeSet, fs, sync::Arc, time::Duration};

use amalgam_core::{Host, Input, Intake, Time};
use amalgam_wire::{
    HostId,
    fleet::{Action, Answer, ConfigCopy, Decrees, Order, Readiness, Renew, State},
};
use anyhow::{Error, Result, anyhow, ensure};
use rustls::time_provider::DefaultTimeProvider;

use self::{map_file::MapFile, ward_configs::WardConfigs};
use crate::{
    Address, HostConfig,
    certificate::{Der, Holder, WARNING_DAYS},
    chore::Chore,
    disk,
    durably::{self, PUBLIC, SECRET},
    links::{ConnectionId, Credentials, Links, Mail},
    poller::Turn,
    quarantine::Quarantine,
};

const DAY: Duration = Duration::from_secs(86_400);

/// So many orders may wait for the disk or the name server.
const ORDERS_MAX: usize = 256;

/// The refusal of an order by an earlier authority.
pub const OLD_KEY: &str = "the authority has been rotated, and this is its old key";

pub struct Steward {
    config: HostConfig,
    first_authority: Der,
    /// See [`Answer::settings`].
    settings: Option<String>,
    quarantine: Quarantine,
    /// When to look at the certificate's expiry, and to let go of the log's cached pages.
    look_at: Time,
    map_file: MapFile,
    ward_configs: WardConfigs,
    /// See [`Answer::hailed`].
    hailed: BTreeSet<HostId>,
    /// The orders that wait until the map is on the disk.
    waiting: Vec<(ConnectionId, Order)>,
    /// Those that a chore carries out.
    errands: Vec<(ConnectionId, Order, Chore<Done>)>,
    /// That of the last turn.
    now: Time,
}

/// What has come of an order.
enum Done {
    Remark(Option<String>),
    /// These are on the disk now.
    Renewed(Box<Credentials>),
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
        Self {
            map_file: MapFile::new(&config.cluster_file, &config.cluster),
            ward_configs: WardConfigs::new(&config),
            hailed: BTreeSet::new(),
            config,
            first_authority,
            settings,
            quarantine,
            look_at: Time(0),
            waiting: Vec::new(),
            errands: Vec::new(),
            now: Time(0),
        }
    }

    pub fn wake_at(&self) -> Time {
        let errands = self.errands.iter().map(|(.., chore)| chore.look_at(self.now));
        let times = errands.chain(self.map_file.wake_at(self.now)).chain(self.quarantine.wake_at());
        times.chain(self.ward_configs.wake_at(self.now)).fold(self.look_at, Time::min)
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
        self.now = parts.turn.now;
        for mail in std::mem::take(&mut parts.links.mail) {
            match mail {
                Mail::Decrees(peer, decrees) => {
                    match (decrees.has_more(), self.learn(decrees, parts)) {
                        (false, Ok(())) => self.quarantine.note_shown_by(peer),
                        (true, Ok(())) => parts.links.ask_for_decrees(peer),
                        (_, Err(error)) => {
                            tracing::warn!(peer, "cannot take changes to the map: {error:#}");
                        }
                    }
                }
                Mail::Readiness(peer, Readiness { is_question: true, .. }) => {
                    let has_opened = parts.host.has_opened();
                    let incarnations = parts.host.replicas().known_incarnations();
                    parts.links.gossip(
                        peer,
                        Readiness { has_opened, incarnations, ..Readiness::default() },
                    );
                }
                Mail::Readiness(peer, _) => _ = self.hailed.insert(peer),
                Mail::Config(ward, copy) => self.ward_configs.keep(ward, copy),
                Mail::Order(id, Order { action: Some(Action::Backup(order)), .. })
                    if parts.links.may_give_orders(id) =>
                {
                    parts.host.handle_backup(parts.turn.now, id, order);
                }
                Mail::Order(id, _) if !parts.links.may_give_orders(id) => {
                    refuse(parts.links, id, anyhow!(OLD_KEY));
                }
                Mail::Order(id, _) if self.waiting.len() >= ORDERS_MAX => {
                    refuse(parts.links, id, anyhow!("too many orders wait for its disk"));
                }
                Mail::Order(id, order)
                    if order.is_conditional()
                        && !self.config.cluster.beyond(&order.held).signed.is_empty() =>
                {
                    self.waiting.push((id, order));
                }
                Mail::Order(id, Order { claimed_slot: Some(slot), held, .. })
                    if slot < self.config.cluster.next_slot()
                        && !self.config.cluster.has(&held) =>
                {
                    refuse(
                        parts.links,
                        id,
                        anyhow!("another command has dropped this change, which took too long"),
                    );
                }
                Mail::Order(id, mut order) => {
                    match self.learn(std::mem::take(&mut order.decrees), parts) {
                        Ok(()) => self.waiting.push((id, order)),
                        Err(error) => refuse(parts.links, id, error),
                    }
                }
            }
        }
        self.ward_configs.flush(self.now);
        self.carry_out_orders(parts);
        let Parts { host, links, turn } = parts;
        let (cluster, inputs) = (&self.config.cluster, &mut turn.inputs);
        let has_sent_to = |peer| links.has_sent_to(peer);
        for peer in self.quarantine.sift(turn.now, cluster, host.replicas(), has_sent_to, inputs) {
            links.ask_for_decrees(peer);
        }
    }

    /// Gives the guardians this host's config, if they may lack it.
    pub fn share_config(&mut self, reloaded: Option<ConfigCopy>, host: &Host, links: &mut Links) {
        self.ward_configs.share(reloaded, host.replicas().guardians(self.config.host), links);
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

    fn carry_out_orders(&mut self, parts: &mut Parts) {
        self.map_file.flush(self.now, &self.config.cluster);
        if self.waiting.is_empty() && self.errands.is_empty() {
            return;
        }
        let Some(stored) = self.map_file.verdict(self.now, &self.config.cluster) else { return };
        let stored = || stored.as_ref().map_err(|why| anyhow!("{why}"));
        for (id, order, chore) in Vec::from_iter(self.errands.extract_if(.., |it| it.2.is_done())) {
            let remark = chore.finish().map(|done| match done {
                Done::Remark(remark) => remark,
                Done::Renewed(new) => {
                    tracing::info!(days = new.facts.days_left(), "took a new certificate");
                    // The authorities may have changed meanwhile.
                    let trusting = new.trusting(parts.links.credentials.authorities.clone());
                    parts.links.renew(trusting.unwrap_or(*new));
                    None
                }
            });
            self.answer(id, &order, stored().and(remark), parts);
        }
        for (id, order) in std::mem::take(&mut self.waiting) {
            match stored().and_then(|()| self.begin_errand(&order, parts.links)) {
                Ok(Some(chore)) => self.errands.push((id, order, chore)),
                Ok(None) => {
                    let remark = self.act(order.action.clone(), parts);
                    self.answer(id, &order, remark, parts);
                }
                Err(error) => refuse(parts.links, id, error),
            }
        }
    }

    fn answer(
        &mut self,
        id: ConnectionId,
        order: &Order,
        remark: Result<Option<String>>,
        parts: &mut Parts,
    ) {
        if order.is_mending == Some(true) && self.config.cluster.has(&order.held) {
            self.quarantine.note_shown_by_operator(self.now);
        }
        match remark.map(|remark| self.report(order, remark, parts)) {
            Ok(answer) => parts.links.answer(id, &answer),
            Err(error) => refuse(parts.links, id, error),
        }
    }

    /// None for an order that cannot block.
    fn begin_errand(&self, order: &Order, links: &Links) -> Result<Option<Chore<Done>>> {
        let work: Box<dyn FnOnce() -> Result<Done> + Send> = match order.action.clone() {
            Some(Action::Renew(renew)) => Box::new(self.renewal(renew, links)?),
            Some(Action::ReadConfig(_)) => {
                let path = self.config.path.clone();
                Box::new(|| Ok(Done::Remark(Some(fs::read_to_string(path)?))))
            }
            Some(Action::ReadWardConfig(it)) if it.ward == self.config.host => {
                let own = self.ward_configs.own();
                Box::new(|| Ok(Done::Remark(Some(own))))
            }
            Some(Action::ReadWardConfig(it)) => {
                let read = self.ward_configs.reading(it.ward);
                Box::new(|| Ok(Done::Remark(read())))
            }
            Some(Action::LookUp(it)) => Box::new(|| {
                for address in it.addresses {
                    address.parse::<Address>()?.look_up()?;
                }
                Ok(Done::Remark(None))
            }),
            _ => return Ok(None),
        };
        ensure!(self.errands.len() < ORDERS_MAX, "too many orders wait for its disk");
        Chore::start(self.now, work).map(Some)
    }

    fn act(&mut self, action: Option<Action>, parts: &mut Parts) -> Result<Option<String>> {
        let (host, now) = (&mut *parts.host, parts.turn.now);
        match action {
            None | Some(Action::ListLinks(_) | Action::Excuse(_) | Action::Backup(_)) => {}
            Some(Action::CheckCandidate(it)) => host.check_candidate(&it).map_err(Error::msg)?,
            Some(Action::TakeService(it)) => {
                host.take_service(now, &it.name).map_err(Error::msg)?
            }
            Some(Action::Hail(hail)) => {
                let peers = self.config.cluster.present().filter(|&it| it != self.config.host);
                for peer in peers.filter(|it| hail.hosts.contains(it)) {
                    self.hailed.remove(&peer);
                    parts
                        .links
                        .gossip(peer, Readiness { is_question: true, ..Readiness::default() });
                }
            }
            Some(Action::AcceptLosses(_)) => _ = host.accept_losses(now),
            Some(
                Action::Renew(_)
                | Action::ReadConfig(_)
                | Action::ReadWardConfig(_)
                | Action::LookUp(_),
            ) => {
                unreachable!("it is an errand")
            }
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
            Some(Action::MembersOff(it)) => host.note_members_off(now, it.group, &it.hosts),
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

    /// Checks a new certificate, and returns the work of storing it.
    fn renewal(
        &self,
        Renew { chain, key }: Renew,
        links: &Links,
    ) -> Result<impl FnOnce() -> Result<Done> + use<>> {
        let is_renewal = |order: &Order| matches!(order.action, Some(Action::Renew(_)));
        ensure!(
            !self.errands.iter().any(|it| is_renewal(&it.1)),
            "it is still storing another certificate"
        );
        let authorities = links.credentials.authorities.clone();
        let new = Credentials::parse(&chain, &key, authorities, Arc::new(DefaultTimeProvider))?;
        let HostConfig { host, tls, .. } = &self.config;
        ensure!(new.verify_own()?.facts.holder == Holder::Host(*host), "it is not for this host");
        // Or another operator, who rotates at the same time, would void it.
        ensure!(new.facts.serial >= links.credentials.facts.serial, "it has a later certificate");
        let (key_file, certificate_file) = (tls.key.clone(), tls.certificate.clone());
        Ok(move || {
            // Wherever a crash falls, the certificate on the disk has its key there.
            durably::write(&key_file, &(fs::read_to_string(&key_file)? + &key), SECRET)?;
            durably::write(&certificate_file, &chain, PUBLIC)?;
            durably::write(&key_file, &key, SECRET)?;
            Ok(Done::Renewed(Box::new(new)))
        })
    }
}

impl Drop for Steward {
    fn drop(&mut self) {
        self.map_file.close(self.now, &self.config.cluster);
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

fn refuse(links: &mut Links, id: ConnectionId, why: Error) {
    links.answer(id, &Answer { refusal: Some(format!("{why:#}")), ..Answer::default() });
}
