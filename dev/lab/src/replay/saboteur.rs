//! Applies a trace's faults on time. Each has a thread of its own, so none waits for another.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::Probe;
use anyhow::{Context, Result};

use super::{Options, Run, Stage};
use crate::{
    cluster::LocalCluster,
    faults,
    history::{Fault, FaultKind},
    trace::FaultLine,
};

/// A fault's thread starts this early, which gives a rollback time to prepare its copy of the disk.
const LEAD_US: u64 = 2_000_000;

const MOVE_PATIENCE: Duration = Duration::from_secs(60);
/// Amid other faults a move may be impossible, or be undone by the next.
const MOVE_PATIENCE_AMID_FAULTS: Duration = Duration::from_secs(1);

const STATUS_PATIENCE: Duration = Duration::from_millis(10);

/// Whether a fault of this kind needs daemons whose disk and network can be interfered with.
pub fn needs_rig(kind: FaultKind) -> bool {
    use FaultKind::*;
    matches!(kind, Cut { .. } | CutLink | PowerLoss | SlowDisk { .. })
}

/// Returns the faults with their real times, once all are healed. A failure stops the run.
///
/// On several machines each applies every fault, and the one with a fault's first host reports it.
pub fn sabotage(
    run: &Run,
    stage: &Stage,
    options: &Options,
    planned: &[FaultLine],
) -> Vec<FaultLine> {
    let mut applied = stage.cluster.as_ref().map_or_else(Vec::new, |cluster| {
        let last_us = planned.iter().map(|line| line.fault.at_us).max().unwrap_or(0);
        let behind = options.spare_last_copies.then(Mutex::default);
        let only_moves = planned.iter().all(|it| matches!(it.fault.kind, FaultKind::Move { .. }));
        Saboteur { run, cluster, stage, last_us, only_moves, behind }.inflict_all(planned)
    });
    let _ = run.healed_at.set(Instant::now());
    let ours = stage.hosts();
    applied.retain(|line| ours.contains(line.fault.hosts.first().unwrap_or(&0)));
    applied
}

enum Deed {
    Harm(faults::Fault),
    Move(u16),
}

struct Saboteur<'a> {
    run: &'a Run,
    cluster: &'a LocalCluster,
    stage: &'a Stage,
    /// The trace has no other faults, so each move must succeed.
    only_moves: bool,
    /// When the last fault begins. The load does not end before that.
    last_us: u64,
    /// If last copies are spared: the hosts that lost their disk and have not been seen to catch up.
    behind: Option<Mutex<Vec<u16>>>,
}

impl Saboteur<'_> {
    fn inflict_all(&self, planned: &[FaultLine]) -> Vec<FaultLine> {
        let first_step_us = |line: &FaultLine| match line.fault.kind {
            FaultKind::Rollback { to_us } => to_us,
            _ => line.fault.at_us,
        };
        let mut planned = planned.to_vec();
        planned.sort_by_key(first_step_us);
        let applied = Mutex::new(Vec::new());
        thread::scope(|scope| {
            for line in &planned {
                let early_us = first_step_us(line).checked_sub(LEAD_US);
                if early_us.is_some_and(|early_us| !self.run.sleep_until(early_us)) {
                    break;
                }
                scope.spawn(|| {
                    let Fault { kind, at_us, .. } = line.fault;
                    let real =
                        self.inflict(&line.fault).with_context(|| format!("{kind} at {at_us} µs"));
                    if let Some(Some(fault)) = self.run.or_stop(real) {
                        lock(&applied).push(FaultLine { fault, unknown: line.unknown.clone() });
                    }
                });
            }
        });
        let mut applied = std::mem::take(&mut *lock(&applied));
        applied.sort_by_key(|line| line.fault.at_us);
        applied
    }

    /// `None` if the run was stopped first.
    fn inflict(&self, fault: &Fault) -> Result<Option<Fault>> {
        let hosts: Vec<u32> = fault.hosts.iter().map(|&host| host.into()).collect();
        let (mut kind, action) = (fault.kind, self.prepare(fault.kind, &hosts)?);
        if !self.run.sleep_until(fault.at_us) {
            return Ok(None);
        }
        let mut action = match action {
            Deed::Harm(action) => action,
            Deed::Move(service) => return self.move_service(service, fault).map(Some),
        };
        // Held until the fault has landed, or these hosts would still look caught up.
        let loses_disk = matches!(kind, FaultKind::Wipe | FaultKind::Rollback { .. });
        let mut behind = self.behind.as_ref().filter(|_| loses_disk).map(lock);
        if behind.as_mut().is_some_and(|behind| !self.may_lose_disks(&fault.hosts, behind)) {
            (kind, action) = (FaultKind::PowerLoss, faults::Fault::PowerLoss);
        }
        let at_us = self.run.clock.now_us();
        let applied = self.cluster.apply(action, &hosts)?;
        drop(behind);
        if fault.for_us.is_some() {
            self.run.sleep_until(fault.until_us());
        } else if self.run.wait_for_end_of_load() {
            self.run.sleep_until(self.last_us);
        }
        self.cluster.heal(applied)?;
        let for_us = Some(self.run.clock.now_us() - at_us);
        Ok(Some(Fault { kind, at_us, hosts: fault.hosts.clone(), for_us }))
    }

    fn move_service(&self, service: u16, fault: &Fault) -> Result<Fault> {
        let at_us = self.run.clock.now_us();
        let patience = if self.only_moves { MOVE_PATIENCE } else { MOVE_PATIENCE_AMID_FAULTS };
        for &host in &fault.hosts {
            let name = self.stage.service_name(host, service);
            let moved = self.cluster.operator(patience)?.move_service(&name, host.into());
            if self.only_moves {
                moved?;
            }
        }
        Ok(Fault { at_us, for_us: Some(self.run.clock.now_us() - at_us), ..fault.clone() })
    }

    fn prepare(&self, kind: FaultKind, hosts: &[u32]) -> Result<Deed> {
        use faults::Fault as Action;
        Ok(Deed::Harm(match kind {
            FaultKind::Move { service } => return Ok(Deed::Move(service)),
            FaultKind::Kill => Action::Kill,
            FaultKind::KillManager => Action::KillManager,
            FaultKind::KillService { service } => Action::KillService(service.into()),
            FaultKind::Pause => Action::Pause,
            FaultKind::Cut { one_way } => Action::Cut { one_way },
            FaultKind::CutLink => Action::CutLink,
            FaultKind::PowerLoss => Action::PowerLoss,
            FaultKind::Wipe => Action::Wipe,
            FaultKind::Rollback { to_us } => {
                Action::Rollback(self.cluster.snapshot(hosts, self.run.clock.instant(to_us))?)
            }
            FaultKind::SlowDisk { fsync_us } => Action::SlowDisk(Duration::from_micros(fsync_us)),
        }))
    }

    /// If so, `hosts` join those that are `behind`.
    fn may_lose_disks(&self, hosts: &[u16], behind: &mut Vec<u16>) -> bool {
        behind.retain(|&host| {
            let probe = Probe::connect(&self.cluster.socket(host.into()), STATUS_PATIENCE);
            !probe.and_then(|mut probe| probe.status()).is_ok_and(|status| status.caught_up())
        });
        let is_safe = |group: &Vec<u16>| {
            let lost = group.iter().filter(|host| hosts.contains(host) || behind.contains(host));
            lost.count() <= usize::from(group.len() > 2)
        };
        let safe = self.stage.replica_groups.iter().all(is_safe);
        if safe {
            behind.extend(hosts);
        }
        safe
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
