//! What the recorded faults excuse.
//!
//! A history says when a fault was applied and healed, but not when a host had recovered, and
//! perhaps not who guards whom. Wherever it is silent we assume what excuses the most.

use std::{
    cmp::min_by_key,
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    sync::OnceLock,
};

use crate::history::{Attempt, Fault, FaultKind, History, Op};

/// How far from its recorded time a fault may have landed.
const LANDING_US: u64 = 30_000;
/// How long a host that was started again may take to count as a replica.
const RECOVERY_US: u64 = 5_000_000;
/// A disk this slow counts as stalled, since one decision may wait for many fsyncs in a row.
const STALLED_FSYNC_US: u64 = 100_000;

/// A stretch of the run, in microseconds.
pub type Span = RangeInclusive<u64>;

pub struct Outages<'a> {
    history: &'a History,
    /// By host, worked out when first needed.
    no_majority: Vec<OnceLock<Vec<Span>>>,
    /// By birth host, and then the host that holds its lock.
    unheard: Vec<OnceLock<Vec<OnceLock<Vec<Span>>>>>,
    /// By the first host of a service, and then its index. Every operation of a jam asks for these.
    moves_from_us: Vec<OnceLock<Option<u64>>>,
}

impl<'a> Outages<'a> {
    pub fn new(history: &'a History) -> Self {
        let hosts = usize::from(history.header.hosts);
        let moves_from_us = vec![OnceLock::new(); hosts * history.header.services.len()];
        let (no_majority, unheard) = (vec![OnceLock::new(); hosts], vec![OnceLock::new(); hosts]);
        Self { history, no_majority, unheard, moves_from_us }
    }

    /// When a service may have lost its cells with good reason.
    pub fn resets(&self, host: u16, service: u16) -> Vec<Span> {
        if !self.history.header.is_volatile(service) {
            return Vec::new();
        }
        let resets = |fault: &&Fault| fault.kind.resets(service) && fault.hosts.contains(&host);
        self.history.faults.iter().filter(resets).map(|fault| self.applied(fault)).collect()
    }

    /// When the attempt's coordinator may have had no majority, or the recorder no way to hear from it.
    /// A host of the attempt that is dead, silent or cut off is no excuse: the others must go on without it.
    pub fn excuses_for_deciding(&self, attempt: &Attempt) -> Vec<Span> {
        let group = self.group(attempt.birth());
        let hides_majority = |fault: &&Fault| {
            let sidelined = sidelined(fault, &group);
            let mut majority = group.iter().filter(|member| !sidelined.contains(member));
            let is_hidden = |&member| attempt.informants.iter().all(|&it| parts(fault, it, member));
            !attempt.informants.is_empty() && majority.all(is_hidden)
        };
        let hidden = self.history.faults.iter().filter(hides_majority);
        hidden.map(|fault| self.felt(fault)).chain(self.no_majority(attempt.birth())).collect()
    }

    /// When the operation's service may have been unable to learn that a transaction of `birth` is over, or
    /// to serve the next who wants its lock.
    pub fn excuses_for_freeing(&self, birth: u16, op: &Op) -> Vec<Span> {
        let excuses = |(host, from_us)| since(from_us, self.excuses_of_host(birth, host));
        self.places(op).flat_map(excuses).collect()
    }

    fn excuses_of_host(&self, birth: u16, host: u16) -> Vec<Span> {
        let find = || self.find_excuses_of_host(birth, host);
        let blank = || vec![OnceLock::new(); self.unheard.len()];
        let row = self.unheard.get(usize::from(birth)).map(|it| it.get_or_init(blank));
        let known = row.and_then(|it| it.get(usize::from(host)));
        known.map_or_else(find, |it| it.get_or_init(find).clone())
    }

    fn find_excuses_of_host(&self, birth: u16, host: u16) -> Vec<Span> {
        let group = self.group(birth);
        let is_in_the_way = |fault: &&Fault| {
            let sidelined = sidelined(fault, &group);
            let mut majority = group.iter().filter(|member| !sidelined.contains(member));
            let is_cut = matches!(fault.kind, FaultKind::Cut { .. });
            (!is_cut && fault.hosts.contains(&host)) || majority.any(|&it| parts(fault, host, it))
        };
        let faults = self.history.faults.iter().filter(is_in_the_way).map(|it| self.felt(it));
        faults.chain(self.no_majority(birth)).chain(self.no_majority(host)).collect()
    }

    /// When the attempt's birth host fell out of its own group, while the attempt ran and for longer
    /// than `for_us`. Its owner may hear of that much later.
    pub fn birth_host_lost_us(&self, attempt: &Attempt, for_us: u64) -> Option<u64> {
        let is_loss = |fault: &&Fault| {
            !matches!(fault.kind, FaultKind::CutLink | FaultKind::SlowDisk { .. })
                && (attempt.begin_us..attempt.end_us).contains(&fault.at_us)
                && fault.until_us() - fault.at_us > for_us
                && sidelined(fault, &self.group(attempt.birth())).contains(&attempt.birth())
        };
        self.history.faults.iter().filter(is_loss).map(|fault| fault.at_us + LANDING_US).min()
    }

    /// When a fault may have taken a lock from the attempt or kept one of its calls from its server.
    pub fn disturbances(&self, attempt: &Attempt) -> Vec<Span> {
        let faults = self.history.faults.iter().filter_map(|fault| {
            Some(overlap(
                &self.felt(fault),
                &(self.stops_calls_from_us(fault, attempt)?..=u64::MAX),
            ))
        });
        let places =
            attempt.ops.iter().flat_map(|op| self.places(op)).chain([(attempt.birth(), 0)]);
        let stalls = BTreeSet::from_iter(places)
            .into_iter()
            .flat_map(|(host, from_us)| since(from_us, self.no_majority(host)));
        faults.filter(|span| !span.is_empty()).chain(stalls).collect()
    }

    /// When the attempt was over for its birth host. One that is paused has yet to hear that the
    /// owner gave up.
    pub fn gone_us(&self, attempt: &Attempt) -> u64 {
        let pauses = self.history.faults.iter().filter(|fault| fault.kind == FaultKind::Pause);
        let is_on_the_way = |host: &u16| [attempt.from, attempt.birth()].contains(host);
        let spans =
            pauses.filter(|it| it.hosts.iter().any(is_on_the_way)).map(|it| self.applied(it));
        let ends = spans.filter(|span| span.contains(&attempt.end_us)).map(|span| *span.end());
        ends.fold(attempt.end_us, u64::max)
    }

    fn candidates(&self, op: &Op) -> Range<u16> {
        self.history.header.candidates(op.host, op.service)
    }

    /// The hosts on which an operation may have run, each with the time from which it may have. A history does not
    /// say where a service with standbys was, but it leaves its first host only for a reason.
    fn places(&self, op: &Op) -> impl Iterator<Item = (u16, u64)> + use<> {
        let hosts = self.candidates(op);
        let first = hosts.start;
        let at = usize::from(first) * self.history.header.services.len() + usize::from(op.service);
        let known = self.moves_from_us.get(at).filter(|_| hosts.len() > 1);
        let moves_from_us = known.and_then(|it| *it.get_or_init(|| self.find_move_us(op)));
        hosts.filter_map(move |host| Some((host, if host == first { 0 } else { moves_from_us? })))
    }

    /// From when the operation's service may have left its first host.
    fn find_move_us(&self, op: &Op) -> Option<u64> {
        let hosts = self.candidates(op);
        let first = hosts.start;
        let may_move_it = |fault: &&Fault| match fault.kind {
            FaultKind::Move { service } => {
                service == op.service && fault.hosts.iter().any(|it| hosts.contains(it))
            }
            _ => {
                fault.hosts.contains(&first)
                    || sidelined(fault, &self.group(first)).contains(&first)
            }
        };
        let faults = self.history.faults.iter().filter(may_move_it).map(|it| self.applied(it));
        faults.chain(self.no_majority(first)).map(|span| *span.start()).min()
    }

    /// From when the attempt's calls may use a host, a server or a link that the fault hits, if they ever do.
    fn stops_calls_from_us(&self, fault: &Fault, attempt: &Attempt) -> Option<u64> {
        let is_stopped = |op: &Op, host| {
            let is_killed = matches!(
                fault.kind,
                FaultKind::KillService { service } | FaultKind::Move { service } if service == op.service
            );
            // A history does not say which operation of its call made a nested one.
            let callers = attempt.ops.iter().filter(|it| op.nested && it.sent_us == op.sent_us);
            (is_killed && fault.hosts.contains(&host))
                || (!op.nested && parts(fault, attempt.birth(), host))
                || attempt.from != attempt.birth() && parts(fault, attempt.from, attempt.birth())
                || callers.flat_map(|it| self.candidates(it)).any(|it| parts(fault, it, host))
        };
        let stops = |op| self.places(op).filter(move |&(host, _)| is_stopped(op, host));
        attempt.ops.iter().flat_map(stops).map(|(_, from_us)| from_us).min()
    }

    /// The hosts that may hold a host's replicas.
    fn group(&self, ward: u16) -> Vec<u16> {
        let header = &self.history.header;
        let known = header.replica_groups.as_ref().and_then(|all| all.get(usize::from(ward)));
        known.cloned().unwrap_or_else(|| (0..header.hosts).collect())
    }

    /// When a majority of a host's replicas may have been out of action.
    fn no_majority(&self, ward: u16) -> Vec<Span> {
        let known = self.no_majority.get(usize::from(ward));
        known.map(|it| it.get_or_init(|| self.find_no_majority(ward)).clone()).unwrap_or_default()
    }

    fn find_no_majority(&self, ward: u16) -> Vec<Span> {
        let group = self.group(ward);
        // An unknown group may hold any host, and has the fewest replicas that survive a loss.
        let is_known = self.history.header.replica_groups.is_some();
        let replicas = if is_known { group.len() } else { group.len().min(3) };
        let faults = &self.history.faults;
        let members_hit = |faults: &[&Fault], by: fn(FaultKind) -> bool| {
            let hit = faults.iter().filter(|it| by(it.kind)).flat_map(|it| sidelined(it, &group));
            hit.collect::<BTreeSet<_>>().len()
        };
        let has_majority = |faults: &[&Fault]| match is_known {
            true => some_member_reaches_a_majority(&group, faults),
            false => 2 * members_hit(faults, |_| true) < replicas,
        };

        let bounds = faults.iter().flat_map(|it| <[u64; 2]>::from(self.felt(it).into_inner()));
        let bounds: BTreeSet<_> = bounds.collect();
        let mut spans = Vec::new();
        for (&from_us, &to_us) in bounds.iter().zip(bounds.iter().skip(1)) {
            let span = from_us..=to_us;
            let covers = |fault: &&Fault| overlap(&self.felt(fault), &span) == span;
            let faults = Vec::from_iter(faults.iter().filter(covers));
            if members_hit(&faults, forgets) >= replicas.min(2) {
                // Too many copies were lost at once, so the group may stall for good.
                spans.push(from_us..=u64::MAX);
            } else if !has_majority(&faults) {
                spans.push(span);
            }
        }
        spans
    }

    /// From the earliest that a fault may have landed to the latest that it may have been healed.
    fn applied(&self, fault: &Fault) -> Span {
        let slack_us = LANDING_US.saturating_add(self.history.header.clock_error_us.unwrap_or(0));
        fault.at_us.saturating_sub(slack_us)..=fault.until_us().saturating_add(slack_us)
    }

    /// The same, and the recovery that follows a kill.
    fn felt(&self, fault: &Fault) -> Span {
        let (from_us, to_us) = self.applied(fault).into_inner();
        let kills =
            fault.kind.kills_manager() || matches!(fault.kind, FaultKind::KillService { .. });
        from_us..=to_us.saturating_add(if kills { RECOVERY_US } else { 0 })
    }
}

/// The longest part of `span` that none of `excuses` touches.
pub fn longest_unexcused(span: Span, mut excuses: Vec<Span>) -> Option<Span> {
    excuses.sort_unstable_by_key(|excuse| *excuse.start());
    let (mut from_us, end_us) = span.into_inner();
    let mut gaps = Vec::new();
    for excuse in excuses {
        gaps.push(from_us..=end_us.min(*excuse.start()));
        from_us = from_us.max(*excuse.end());
    }
    gaps.push(from_us..=end_us);
    gaps.into_iter().filter(|gap| !gap.is_empty()).max_by_key(length_us)
}

/// The same instants as spans that neither touch nor are empty, which keeps their number small.
pub fn join(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
    let mut spans: Vec<_> = spans.into_iter().filter(|span| !span.is_empty()).collect();
    spans.sort_unstable_by_key(|span| *span.start());
    spans.dedup_by(|next, kept| {
        let touches = next.start() <= kept.end();
        if touches {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        touches
    });
    spans
}

pub fn length_us(span: &Span) -> u64 {
    span.end().saturating_sub(*span.start())
}

/// What two spans have in common, which may be empty.
pub fn overlap(one: &Span, other: &Span) -> Span {
    *one.start().max(other.start())..=*one.end().min(other.end())
}

/// The parts of these spans from that time on.
fn since(from_us: u64, spans: Vec<Span>) -> impl Iterator<Item = Span> {
    spans.into_iter().map(move |it| overlap(&it, &(from_us..=u64::MAX))).filter(|it| !it.is_empty())
}

/// Whether the fault keeps two hosts from talking. An exchange needs both directions.
fn parts(fault: &Fault, one: u16, other: u16) -> bool {
    let [hits_one, hits_other] = [one, other].map(|host| fault.hosts.contains(&host));
    match fault.kind {
        FaultKind::Cut { .. } => hits_one != hits_other,
        FaultKind::CutLink => hits_one && hits_other && one != other,
        kind => (hits_one || hits_other) && (kind == FaultKind::Pause || kind.kills_manager()),
    }
}

/// Whether a member could lead beside all these faults. Both ends of a cut link still serve other leaders.
fn some_member_reaches_a_majority(group: &[u16], faults: &[&Fault]) -> bool {
    let (links, others): (Vec<&Fault>, Vec<_>) =
        faults.iter().partition(|fault| fault.kind == FaultKind::CutLink);
    let down = BTreeSet::from_iter(others.iter().flat_map(|fault| sidelined(fault, group)));
    let up = || group.iter().copied().filter(|member| !down.contains(member));
    up().any(|leader| {
        let reached = up().filter(|&member| !links.iter().any(|link| parts(link, leader, member)));
        2 * reached.count() > group.len()
    })
}

/// The fewest members of a group without whom the rest can work together.
fn sidelined(fault: &Fault, group: &[u16]) -> Vec<u16> {
    let (hit, spared): (Vec<_>, Vec<_>) = group.iter().partition(|it| fault.hosts.contains(it));
    match fault.kind {
        FaultKind::Cut { .. } => min_by_key(hit, spared, Vec::len),
        FaultKind::CutLink => hit.into_iter().skip(1).collect(),
        FaultKind::SlowDisk { fsync_us } if fsync_us < STALLED_FSYNC_US => Vec::new(),
        FaultKind::KillService { .. } | FaultKind::Move { .. } => Vec::new(),
        _ => hit,
    }
}

/// The host's replicas lose what they had saved.
fn forgets(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::Wipe | FaultKind::Rollback { .. })
}
