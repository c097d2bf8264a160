//! One host: its parts, and the turn in which they run. [`route`] passes each input to its part.

mod admit;
mod callers;
mod lost_terms;
mod migration;
mod opening;
mod plans;
mod planted;
mod roll;
mod route;
mod services;
mod status;
mod view;

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, TxnId,
    backup::BackupOrder,
    fleet::Assurance,
    local::{Attach, Call},
    replica::{Marker, ReopeningOrder},
};
use rustc_hash::FxHashSet;

pub use self::route::Input;
use self::{lost_terms::LostTerms, view::View};
use crate::{
    Config, Fatal, Outbox, SessionId, State, Time,
    backup::{self, Backups},
    comparison::Comparison,
    context::Context,
    deadlock::Detector,
    failover::{Failover, Routes, Transfers},
    fencing::Fencing,
    gossip::Gossip,
    inspect::Inspector,
    log::Storage,
    migration::{Forwarder, StandIns, Thermometer},
    news::Newsfeed,
    overload::Admission,
    peers::Peers,
    plans::Plans,
    replica::{Replicas, Standing},
    servers::{Bulk, Servers, Streams, Succession},
    stopping::Stopping,
    stragglers::Stragglers,
    txn::{Intake, Manager},
};

/// A host's recovery manager. One turn of its driver is any number of [`Host::handle`], then
/// [`Host::flush`], then carrying out what is in [`Host::outbox`].
pub struct Host {
    cx: Context,
    txns: Manager,
    plans: Plans,
    forwarder: Forwarder,
    stand_ins: StandIns,
    thermometer: Thermometer,
    fencing: Fencing,
    failover: Failover,
    transfers: Transfers,
    routes: Routes,
    /// Further processes of a named service, which wait until its name is free.
    spares: Vec<(SessionId, Attach)>,
    /// Whether each is to wait like that, for those that have said.
    waits_for_name: std::collections::BTreeMap<SessionId, bool>,
    stopping: Stopping,
    lost_terms: LostTerms,
    admission: Admission,
    streams: Streams,
    bulk: Bulk,
    backups: Backups,
    succession: Succession,
    detector: Detector,
    gossip: Gossip,
    inspector: Inspector,
    /// Those that have said hello.
    sessions: FxHashSet<SessionId>,
    /// It leads its group in this term, and has kept that from its transactions while it must not serve.
    withheld_term: Option<u64>,
    was_short_of_space: bool,
}

impl Host {
    /// Prepares an empty disk for a host of a new cluster.
    pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        Replicas::init(config, storage)
    }

    /// Prepares an empty disk for a host that is added to a running cluster. Only ever once for a host.
    pub fn join(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        Replicas::join(config, storage)
    }

    /// Starts from whatever the disk holds. `seed` differs from run to run.
    pub fn recover(
        config: Config,
        storage: &mut impl Storage,
        now: Time,
        seed: u64,
    ) -> Result<Self, Fatal> {
        if config.placement.state(config.host) == Some(State::Removed) {
            return Err(Fatal::Removed);
        }
        let mut peers = Peers::new(&config);
        peers.pacing.interval_min = config.packet_interval;
        Ok(Self {
            gossip: Gossip::new(now, seed),
            txns: Manager::default(),
            plans: Plans::default(),
            forwarder: Forwarder::new(seed),
            stand_ins: StandIns::default(),
            thermometer: Thermometer::default(),
            fencing: Fencing::default(),
            failover: Failover::default(),
            transfers: Transfers::default(),
            routes: Routes::default(),
            spares: Vec::new(),
            waits_for_name: Default::default(),
            stopping: Stopping::default(),
            lost_terms: LostTerms::default(),
            admission: Admission::new(seed),
            streams: Streams::default(),
            bulk: Bulk::default(),
            backups: Backups::default(),
            succession: Succession::new(seed),
            detector: Detector::new(config.host, config.placement.hosts(), seed),
            inspector: Inspector::new(now, seed),
            sessions: FxHashSet::default(),
            withheld_term: None,
            was_short_of_space: false,
            cx: Context {
                now,
                out: Outbox::default(),
                replicas: Replicas::recover(&config, storage, now, seed)?,
                servers: Servers::default(),
                peers,
                comparison: Comparison::new(config.host, now),
                news: Newsfeed::new(&config),
                strain: Default::default(),
                stragglers: Stragglers::new(config.host),
                marks: Default::default(),
                observer: Default::default(),
                users: Default::default(),
                rights: Default::default(),
                loopback: Default::default(),
                config,
            },
        })
    }

    /// Takes what the machine knows of earlier runs: see [`Replicas::recall`].
    pub fn recall(&mut self, marker: Option<&Marker>, is_replacement: bool) -> Result<(), Fatal> {
        if marker.is_some() {
            self.cx.comparison.note_marker();
        }
        self.cx.replicas.recall(self.cx.now, marker, is_replacement, &mut self.cx.out)
    }

    /// Takes the operator's word: see [`Replicas::assure`].
    pub fn assure(&mut self, now: Time, word: Assurance) -> usize {
        if word.no_disk_was_restored {
            self.cx.comparison.note_vouched_for();
        }
        self.cx.replicas.assure(now, word, &mut self.cx.out)
    }

    /// The operator accepts the losses for which this host refuses to serve. False if there are none.
    pub fn accept_losses(&mut self, now: Time) -> bool {
        self.cx.comparison.accept_losses(now, &mut self.cx.replicas, &mut self.cx.out)
    }

    /// Refuses the session's oldest request to begin, if it has one that has waited long.
    pub fn bump(&mut self, session: SessionId, abort: Abort) -> bool {
        self.admission.shed(self.cx.now, Some(session), abort, &mut self.cx.out)
    }

    /// Aborts a call's transaction instead of making the call.
    pub fn push_back(&mut self, session: SessionId, call: &Call, abort: Abort) {
        if call.within.is_none() && self.forwarder.is_owner(session, call.txn) {
            self.forwarder.abort(&mut self.cx, session, call.txn, abort);
            return self.serve(session, call.clone().into());
        }
        self.txns.push_back(&mut self.cx.for_txns(), session, call, abort);
    }

    /// Whether the session owns the transaction, or is a server that it has called.
    pub fn has_part(&self, txn: TxnId, session: SessionId) -> bool {
        self.txns.is_owner(session, txn)
            || self.cx.servers.of(session).is_some_and(|it| self.txns.table().has_joined(txn, it))
    }

    /// Aborts a transaction that holds too much of what the driver rations.
    pub fn displace(&mut self, txn: TxnId, abort: Abort) {
        self.cx.out.count("pushed_back");
        self.txns.fail(&mut self.cx.for_txns(), txn, abort);
    }

    /// Begins to move a guardian of a group that this host leads, to the best host if none is named.
    pub fn move_guardian(
        &mut self,
        now: Time,
        group: HostId,
        from: HostId,
        to: Option<HostId>,
    ) -> Result<(), String> {
        self.cx.replicas.move_guardian(now, group, from, to, &mut self.cx.out)
    }

    /// See [`Replicas::add_guardian`].
    pub fn add_guardian(
        &mut self,
        now: Time,
        group: HostId,
        to: Option<HostId>,
    ) -> Result<(), String> {
        self.cx.replicas.add_guardian(now, group, to, &mut self.cx.out)
    }

    /// See [`Replicas::check`].
    pub fn check(&mut self, now: Time) {
        self.cx.replicas.check(now, &mut self.cx.out);
    }

    /// One step of a [reopening](crate::replica::reopening).
    pub fn handle_reopening(&mut self, now: Time, order: ReopeningOrder) {
        self.cx.replicas.handle_reopening(now, order, &mut self.cx.out);
    }

    /// See [`Replicas::assure_refounded`].
    pub fn assure_refounded(&mut self, now: Time, group: HostId, epoch: u64) {
        self.cx.replicas.assure_refounded(now, group, epoch, &mut self.cx.out);
    }

    /// See [`Replicas::note_members_off`].
    pub fn note_members_off(&mut self, now: Time, group: HostId, hosts: &[HostId]) {
        self.cx.replicas.note_members_off(now, group, hosts, &mut self.cx.out);
    }

    /// What comes before the last resort: see [`Replicas::sound_out`].
    pub fn sound_out(&mut self, now: Time, group: HostId) -> bool {
        self.cx.replicas.sound_out(now, group, &mut self.cx.out)
    }

    /// The last resort: see [`Replicas::refound`].
    pub fn refound(
        &mut self,
        now: Time,
        group: HostId,
        members: Vec<HostId>,
    ) -> Result<String, String> {
        self.cx.replicas.refound(now, group, members, &mut self.cx.out)
    }

    /// Destroys the copies of a group's log that this host has set aside.
    pub fn discard_copies(&mut self, group: HostId) -> Result<(), String> {
        self.cx.replicas.discard_copies(group)
    }

    /// One step of a backup or a restore. Its answer will have the number `asker`, which is below 2^63.
    pub fn handle_backup(&mut self, now: Time, asker: u64, order: BackupOrder) {
        self.cx.now = now;
        self.backups.handle_order(&mut self.cx, asker, order);
    }

    /// Takes the oldest of those answers. A flush may bring more.
    pub fn poll_backup_answer(&mut self) -> Option<(u64, backup::Answer)> {
        self.backups.poll_answer()
    }

    /// Begins to move a service to this host. It may be repeated until the host serves.
    pub fn take_service(&mut self, now: Time, name: &str) -> Result<(), String> {
        self.cx.now = now;
        self.failover.take(&mut self.cx, name)
    }

    /// Fires timers, and sends and writes what this turn has gathered.
    ///
    /// Most turns concern few parts, so one whose `is_idle` says so is passed over. That is read off the part's state,
    /// so there is no flag to set, and a part without such a method runs in every turn. An idle part's flush must do
    /// nothing. The simulator checks that: a seed must give the same trace with and without [`Config::skips_idle_parts`].
    pub fn flush(&mut self, now: Time) {
        self.cx.now = now;
        self.cx.replicas.expect_answers_in(self.cx.peers.answer_time());
        // What one part flushes can give another more to flush.
        loop {
            self.compare();
            self.lost_terms.flush(&mut self.cx, self.txns.table());
            self.flush_admission();
            self.forwarder.flush(&mut self.cx);
            self.stand_ins.flush(&mut self.cx);
            if self.cx.runs(self.inspector.is_idle()) {
                self.answer_inspectors();
            }
            let Self { cx, txns, fencing, failover, transfers, streams, detector, .. } = self;
            detector.set_lull(cx.strain.sweep_lull(cx.peers.lull(), cx.config.placement.hosts()));
            detector.set_strained(cx.strain.is_high());
            detector.flush(now, &View { txns: txns.table(), servers: &cx.servers }, &mut cx.out);
            fencing.flush(cx, txns);
            if cx.runs(failover.is_idle() && transfers.is_idle() && fencing.collected.is_empty()) {
                failover.flush(cx, txns, transfers);
                for (server, is_imported) in transfers.flush(cx, fencing, failover.wanted(cx)) {
                    failover.handle_transferred(cx, &server, is_imported);
                }
            }
            txns.flush(&mut cx.for_txns());
            streams.flush(cx, txns.table());
            if cx.runs(self.routes.is_idle()) {
                self.routes.flush(cx, txns, failover);
            }
            cx.replicas.set_stopping(txns.intake() == Intake::Nothing);
            cx.replicas.flush(now, &mut cx.out);
            if !self.settle() {
                break;
            }
        }
        self.backups.flush(&mut self.cx);
        let has_finished = self.has_finished();
        self.stopping.flush(&mut self.cx, self.txns.intake() == Intake::Nothing, has_finished);
        if self.gossip.is_due(now) {
            let replicas = &self.cx.replicas;
            let is_stalled = replicas.standing() != Standing::Open
                || !replicas.is_caught_up()
                || replicas.own_ledger().has_gap();
            self.gossip.flush(&mut self.cx, is_stalled, self.txns.is_unanswered(now));
        }
        self.measure_strain();
        self.cx.servers.flush(now, &mut self.cx.out);
        let is_short = self.cx.replicas.is_short_of_space();
        if !std::mem::replace(&mut self.was_short_of_space, is_short) && is_short {
            self.streams.handle_short_of_space(&mut self.cx);
        }
        self.cx.peers.pacing.flush(now, &mut self.cx.out);
        self.cx.stragglers.flush(now, &mut self.cx.out);
    }

    /// Says for how long the driver's loop has run, or has waited for a core, since the last such call. That should
    /// come every few hundredths of a second, and in the first turn after a longer sleep.
    pub fn note_busy(&mut self, now: Time, busy: Duration) {
        self.cx.strain.note_busy(now, busy);
    }

    /// Says for how long the driver's loop has waited for a core since the last such call, which is due as often.
    pub fn note_wait_for_core(&mut self, now: Time, waited: Duration) {
        self.cx.peers.pacing.note_wait_for_core(now, waited, self.cx.strain.load);
    }

    /// Says which new work the host takes from now on.
    pub fn set_intake(&mut self, intake: Intake) {
        self.txns.set_intake(intake);
    }

    /// Whether it could stop now, and leave nobody waiting and nothing to recover.
    pub fn is_drained(&self) -> bool {
        self.has_finished() && self.stopping.wake_at().is_none()
    }

    fn has_finished(&self) -> bool {
        self.txns.len() == 0 && !self.forwarder.is_busy() && self.cx.replicas.is_all_forced()
    }

    /// Says how much the driver keeps of a damaged log, for an operator to see.
    pub fn note_kept_bytes(&mut self, bytes: u64) {
        self.cx.replicas.kept_bytes = bytes;
    }

    /// What the driver has last said of that.
    pub fn kept_bytes(&self) -> u64 {
        self.cx.replicas.kept_bytes
    }

    /// The last turns before a stop, in which only the disk has work. True once there is none.
    pub fn come_to_rest(&mut self, now: Time) -> bool {
        self.cx.replicas.come_to_rest(now, &mut self.cx.out)
    }

    /// The host that first called this one for the transaction, while it has a branch here.
    pub fn superior(&self, txn: TxnId) -> Option<HostId> {
        self.txns.table().superior(txn)
    }

    /// What the driver must do.
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.cx.out
    }

    /// When the next turn is due if nothing happens.
    pub fn wake_at(&self) -> Option<Time> {
        let times = [
            self.txns.wake_at(),
            self.streams.wake_at(),
            self.backups.wake_at(),
            self.fencing.wake_at(&self.cx),
            self.failover.wake_at(),
            self.transfers.wake_at(),
            self.stopping.wake_at(),
            self.routes.wake_at(),
            self.forwarder.wake_at(),
            self.stand_ins.wake_at(),
            self.admission.wake_at(),
            self.cx.marks.wake_at(),
            self.detector.wake_at(),
            self.gossip.wake_at(),
            self.inspector.wake_at(),
            self.cx.replicas.wake_at(),
            self.cx.replicas.look_at(),
            self.cx.servers.wake_at(),
            self.cx.peers.wake_at(),
            self.cx.stragglers.wake_at(),
            self.cx.comparison.wake_at(),
        ];
        times.into_iter().flatten().min()
    }
}
