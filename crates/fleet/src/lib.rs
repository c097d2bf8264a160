//! Changes a running cluster, from any machine that has the authority's key and reaches the hosts.
//!
//! A [`Fleet`] asks all hosts at once, and each time both sides learn the decrees that they lack. A
//! command is a decree or two, and then a wait until the hosts' answers show that it has taken
//! effect. All progress is in the map, so a command that was interrupted can simply be run again.

mod addresses;
mod agreement;
mod assurance;
mod backup;
mod certificates;
mod checkup;
mod configs;
mod directory;
mod groups;
mod hosts;
mod line;
mod losses;
mod numbering;
mod refounding;
mod regrouping;
mod removal;
mod reopening;
mod sealing;
mod service_views;
mod services;
mod settings;
mod shutting_out;
mod survey;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{Action, Decree, Decrees, Held, Order, Signed, State},
    replica::Roster,
};
use anyhow::{Context, Result, bail, ensure};
pub use backup::{Backup, Taken};
pub use configs::Difference;
use directory::Lock;
pub use hosts::NewDirectory;
use line::Reply;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
pub use refounding::Refounding;
pub use removal::Removal;
use rustc_hash::FxHashSet;
pub use service_views::{ServiceView, StandbyView};
pub use survey::{GroupView, HostView, Survey};

pub use amalgam_daemon::setup::Layout;
use amalgam_daemon::{
    Address, Cluster, Credentials,
    certificate::{self, Der},
    setup::Authority,
};

const POLL_PAUSE: Duration = Duration::from_millis(200);
const ELECTION_TIME: Duration = Duration::from_secs(10);

/// A cluster, as its operator sees it.
pub struct Fleet {
    layout: Layout,
    cluster: Cluster,
    first_authority: Der,
    authority: Authority,
    credentials: Credentials,
    /// The names of the decrees that only the [directory] is known to have, and of those that were dropped for that.
    unconfirmed: FxHashSet<u64>,
    disowned: FxHashSet<u64>,
    /// All of the map has once been confirmed, so the command may have acted on it.
    was_confirmed: bool,
    /// The last from each host that is not removed.
    replies: BTreeMap<HostId, Result<Reply>>,
    /// The latest that any host has told of, for each group that has left its first.
    rosters: BTreeMap<HostId, Roster>,
    /// What a checkup has found, if the last replies are its own.
    findings: Vec<String>,
    /// They have not answered, and are not asked again.
    given_up: BTreeSet<HostId>,
    /// The run of each host when the first log was to be reopened. The operator's word covers no later one.
    runs_vouched_for: Option<BTreeMap<HostId, Option<u64>>>,
    /// The hosts whose machines are off, on the operator's word.
    said_to_be_off: BTreeSet<HostId>,
    /// Those of them whose certificates it has made void.
    shut_out: BTreeSet<HostId>,
    /// See [`Order::is_mending`].
    is_mending: bool,
    /// See [`Order::is_configuring`].
    is_configuring: bool,
    /// See [`Order::claimed_slot`]. It lasts for one round.
    claimed_slot: Option<u64>,
    deadline: Instant,
    narrate: Box<dyn Fn(&str) + Send + Sync>,
}

impl Fleet {
    /// From the directory that `init` made. It waits for `patience` in all, and says what for.
    pub fn open(
        layout: Layout,
        patience: Duration,
        narrate: impl Fn(&str) + Send + Sync + 'static,
    ) -> Result<Self> {
        // It dials all hosts at once.
        let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)?;
        let cluster = Cluster::load(&layout.cluster_file())
            .context("found no cluster; name the directory that `amalgam init` made with --dir")?;
        let first_authority = certificate::read(&layout.authority())?;
        let authority = Authority::load(&layout.authority_key(), &cluster, &first_authority)?;
        let mut fleet = Self {
            credentials: line::credentials(&authority, cluster.authorities(&first_authority))?,
            unconfirmed: FxHashSet::default(),
            disowned: FxHashSet::default(),
            was_confirmed: false,
            replies: BTreeMap::new(),
            rosters: BTreeMap::new(),
            findings: Vec::new(),
            given_up: BTreeSet::new(),
            runs_vouched_for: None,
            said_to_be_off: BTreeSet::new(),
            shut_out: BTreeSet::new(),
            is_mending: false,
            is_configuring: false,
            claimed_slot: None,
            deadline: Instant::now() + patience,
            narrate: Box::new(narrate),
            layout,
            cluster,
            first_authority,
            authority,
        };
        fleet.canvass()?;
        fleet.try_proposed_authority()?;
        Ok(fleet)
    }

    /// Reads the directory anew, and asks the hosts. It may have another authority's key by now, or other addresses.
    fn begin_again(&mut self) -> Result<()> {
        let cluster = Cluster::load(&self.layout.cluster_file())?;
        // A directory that is read-only has not kept what the hosts have told.
        if !self.cluster.has(&cluster.held()) {
            self.adopt(Some(cluster))?;
        }
        self.was_confirmed = false;
        self.rosters.clear();
        self.canvass()?;
        self.try_proposed_authority()
    }

    /// Fails unless some host answers, and says why not.
    pub fn ensure_answers(&self) -> Result<()> {
        match self.replies.first_key_value() {
            Some((host, Err(why))) if self.answering().next().is_none() => {
                bail!("no host answers; host {host}: {why:#}")
            }
            _ => Ok(()),
        }
    }

    /// Asks every host, and keeps what they tell of the map.
    fn canvass(&mut self) -> Result<()> {
        let before = self.cluster.digest();
        // The hosts may have been restored since they were last asked.
        self.unconfirmed = self.cluster.held().names.into_iter().collect();
        self.exchange()?;
        if self.cluster.digest() != before {
            self.cache_map();
        }
        Ok(())
    }

    /// Asks every host, until none has told of another change, and each has been given all that are confirmed.
    fn exchange(&mut self) -> Result<()> {
        self.findings.clear();
        loop {
            let (digest, unconfirmed) = (self.cluster.digest(), self.unconfirmed.len());
            let asked = self.cluster.present().filter(|host| !self.given_up.contains(host));
            self.absorb(self.tell(asked.map(|host| (host, None))))?;
            let is_behind =
                |it: &Reply| (it.answer.held.names.len() as u64) < self.cluster.changes();
            let has_more = self.unconfirmed.len() < unconfirmed
                && self.replies.values().flatten().any(is_behind);
            if self.cluster.digest() == digest && !has_more {
                return Ok(());
            }
        }
    }

    fn absorb(&mut self, mut replies: BTreeMap<HostId, Result<Reply>>) -> Result<()> {
        self.claimed_slot = None;
        let changes = self.cluster.changes();
        for reply in replies.values_mut() {
            let Ok(Reply { answer, .. }) = reply else { continue };
            // A host that lacks a seal may have its rosters from void keys.
            let is_current = answer.held.names.len() as u64 >= changes;
            for roster in answer.rosters.iter().filter(|_| is_current) {
                if roster.epoch > self.epoch(roster.group) {
                    self.rosters.insert(roster.group, roster.clone());
                }
            }
            answer.held.names.iter().for_each(|name| _ = self.unconfirmed.remove(name));
            match self.cluster.with(answer.decrees.clone(), &self.first_authority) {
                Ok(later) => self.adopt(later)?,
                Err(forged) => *reply = Err(forged),
            }
        }
        replies.extend(self.replies.extract_if(.., |host, _| self.given_up.contains(host)));
        self.replies = replies;
        self.disown_unconfirmed()
    }

    /// All at once, so that any number of silent hosts cost one wait.
    fn tell(
        &self,
        orders: impl IntoIterator<Item = (HostId, Option<Action>)>,
    ) -> BTreeMap<HostId, Result<Reply>> {
        let epochs =
            Vec::from_iter((0..self.cluster.hosts.len()).map(|it| self.epoch(it as HostId)));
        let withheld = &Held { names: self.unconfirmed.iter().copied().collect() };
        thread::scope(|scope| {
            let ask = |(host, action)| {
                let (epochs, is_mending) = (epochs.clone(), Some(self.is_mending));
                let order = Order {
                    action,
                    epochs,
                    is_mending,
                    is_configuring: Some(self.is_configuring),
                    claimed_slot: self.claimed_slot,
                    ..Order::default()
                };
                (
                    host,
                    scope.spawn(move || {
                        line::ask(&self.cluster, withheld, &self.credentials, host, order)
                    }),
                )
            };
            let asking: Vec<_> = orders.into_iter().map(ask).collect();
            asking
                .into_iter()
                .map(|(host, it)| (host, it.join().expect("it does not panic")))
                .collect()
        })
    }

    fn order(&self, host: HostId, action: impl Into<Action>) -> Result<Reply> {
        self.ensure_present(host)?;
        let reply = self.tell([(host, Some(action.into()))]).remove(&host).expect("it was asked");
        reply.with_context(|| format!("host {host}"))
    }

    fn adopt(&mut self, later: Option<Cluster>) -> Result<()> {
        let Some(cluster) = later else { return Ok(()) };
        let authorities = cluster.authorities(&self.first_authority);
        if authorities != self.credentials.authorities {
            let key = self.layout.authority_key();
            self.authority = Authority::load(&key, &cluster, &self.first_authority)?;
            self.credentials = line::credentials(&self.authority, authorities)?;
        }
        self.cluster = cluster;
        Ok(())
    }

    /// Returns once it is on the disk of every host that answers. The others hear of it by gossip.
    fn decree(&mut self, decree: impl Into<Decree>) -> Result<()> {
        let signed = self.authority.sign(decree)?;
        self.ensure_answers()?;
        let lock = self.lock_directory()?;
        self.prepare_to_sign(&lock)?;
        self.spread(signed, None, &lock)
    }

    fn spread(&mut self, signed: Signed, slot: Option<u64>, lock: &Lock) -> Result<()> {
        self.adopt(self.cluster.with(Decrees::from(vec![signed]), &self.first_authority)?)?;
        self.save_map(lock)?;
        let saved = self.cluster.digest();
        self.claimed_slot = slot;
        self.exchange()?;
        if self.cluster.digest() != saved {
            self.save_map(lock)?;
        }
        self.ensure_answers().context("the change may have reached no host; run this command again")
    }

    /// Repeats a check for a moment while it fails. A change of guardians closes hosts for an election.
    fn outwait<T>(&mut self, mut check: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        let until = Instant::now() + ELECTION_TIME;
        loop {
            match check(self) {
                Err(_) if Instant::now() < until => thread::sleep(POLL_PAUSE),
                checked => return checked,
            }
            self.canvass()?;
        }
    }

    fn wait(&mut self, mut obstacle: impl FnMut(&Self) -> Option<String>) -> Result<()> {
        let mut last = String::new();
        while let Some(obstacle) = obstacle(self) {
            ensure!(Instant::now() < self.deadline, "gave up waiting: {obstacle}");
            if obstacle != last {
                (self.narrate)(&format!("waiting: {obstacle}"));
                last = obstacle;
            }
            thread::sleep(POLL_PAUSE);
            self.canvass()?;
        }
        Ok(())
    }

    /// Of two operators who each write a decree and read all back, one then sees the other's. Their
    /// majorities must share two hosts, since one may have been restored from a backup in between. Hosts that
    /// have yet to be started are left out of that margin, or several could not be added in a row.
    ///
    /// A host that was removed or replaced may have taken a claim or a bid with it. So it counts as silent
    /// until a seal has met a majority without it, or nobody is left who could be on another side.
    fn ensure_majority(&self) -> Result<()> {
        let mut missing = self.cluster.gone_since_seal();
        let silent = Vec::from_iter(self.cluster.present().filter(|&it| self.reply(it).is_none()));
        let witnesses = self.answering().filter(|host| !missing.contains(host)).count();
        missing.extend(&silent);
        let have_run = missing.iter().filter(|&&host| !self.has_left_no_trace(host)).count();
        ensure!(
            silent.is_empty() || witnesses > missing.len().max(have_run + 1),
            "this needs most hosts to answer, by a margin of two, and only {witnesses} of {} do, if \
             those that were removed or replaced since the last seal count as silent",
            witnesses + missing.len()
        );
        Ok(())
    }

    fn answering(&self) -> impl Iterator<Item = HostId> {
        self.replies.iter().filter(|(_, reply)| reply.is_ok()).map(|(&host, _)| host)
    }

    /// The hosts of the cluster, other than this one, that have not answered.
    fn silent_besides(&self, host: HostId) -> Vec<HostId> {
        self.cluster.present().filter(|&it| it != host && self.reply(it).is_none()).collect()
    }

    fn address(&self, host: HostId) -> &Address {
        &self.cluster.hosts[host as usize].address
    }

    fn epoch(&self, ward: HostId) -> u64 {
        self.rosters.get(&ward).map_or(0, |roster| roster.epoch)
    }

    fn reply(&self, host: HostId) -> Option<&Reply> {
        self.replies.get(&host)?.as_ref().ok()
    }

    /// Why a host that runs has given no reply. That must never pass for silence.
    fn refusal(&self, host: HostId) -> Option<&line::Refusal> {
        self.replies.get(&host)?.as_ref().err()?.downcast_ref()
    }

    fn is_running(&self, host: HostId) -> bool {
        self.reply(host).is_some() || self.refusal(host).is_some()
    }

    /// In words, the hosts that run but refuse, such as those that cannot store a change.
    pub fn refusals(&self) -> Vec<String> {
        let refusal = |host| Some(format!("host {host}: {}", self.refusal(host)?));
        self.cluster.present().filter_map(refusal).collect()
    }

    fn state(&self, host: HostId) -> Result<State> {
        let member = self.cluster.hosts.get(host as usize);
        Ok(member.with_context(|| format!("there is no host {host}"))?.state)
    }

    fn ensure_present(&self, host: HostId) -> Result<()> {
        ensure!(self.state(host)? != State::Removed, "host {host} has been removed");
        Ok(())
    }
}

/// "1, 2, 3"
fn list(hosts: &[HostId]) -> String {
    hosts.iter().map(HostId::to_string).collect::<Vec<_>>().join(", ")
}
