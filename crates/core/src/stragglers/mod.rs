//! Hosts that are short of processor time, and how that gets known.
//!
//! A host's *lag* is how late its timers are, on average. A *straggler* lags far more than the hosts that it works with,
//! and says so in a *row*, which rides on packets that leave anyway. Where all hosts lag, nobody can spare another. If a
//! straggler has a cutoff, the others pass its row on, so that all have it within a few round trips. Only a host itself makes its row, and a row soon lapses.
//!
//! | the row says | so |
//! | --- | --- |
//! | it lags | Nobody [repeats, hedges or campaigns](crate::replica::Lags) as soon as usual for want of its answer. Waits that block nobody are checked once a second |
//! | it lags more than the reader | Its wards let it rest, and its callees [prove their returns first](crate::txn) |
//! | it has no time to spare | Its wards keep its entries until it has |
//! | it is far behind | Its peers do not [check](crate::peers) it while new rows keep coming |
//! | it has a [`cutoff`] | Younger transactions wait before they begin, if they can yield |
//!
//! Rows are advice. One that is lost or wrong, or a clock that is, costs only time.

mod cutoff;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use amalgam_wire::{
    Bucket, HostId,
    peer::{Call, LagRow, LagRows, Message, Return},
};
use rustc_hash::FxHashMap;

use self::cutoff::Cutoff;
use crate::{Config, Outbox, Output, Time, overload::Strain, replica::Lags};

const ROWS_SINCE: u32 = 13;
/// One stall, however long, counts for no more than this.
const LATENESS_MAX: Duration = Duration::from_millis(100);
/// The lag is over about so many timers.
const LAG_SMOOTHING: u32 = 8;
/// A host with such a lag is far behind.
const FAR_BEHIND: Duration = Duration::from_millis(20);
/// It is alone while its lag is so many times that of the senders of about so many calls and returns.
const ALONE_FACTOR: u32 = 4;
const USUAL_SAMPLES: u32 = 32;
/// With a loop that is busy for more of the time, it has none to spare.
const LOAD_MAX: f32 = 0.7;
/// A row counts for this long after it was made, and is told only in the first part of that.
const LIFE: Duration = Duration::from_secs(1);
const TELLING_TIME: Duration = Duration::from_millis(250);
/// A peer is told this often at most: if some row is urgent, and otherwise.
const SPREADING_INTERVAL: Duration = Duration::from_millis(20);
const TELLING_INTERVAL: Duration = Duration::from_millis(200);
/// In a wide fleet nearly every packet goes to a peer that is due. So many messages are enough to reach all in 50 ms.
const PASSED_ON_PER_SECOND: f64 = 300.0;
const PASSED_ON_AT_ONCE: f64 = 8.0;
const ROWS_PER_MESSAGE_MAX: usize = 32;
/// Whoever waits for a cutoff looks again within these times.
const WAIT_MIN: Duration = Duration::from_millis(5);
const WAIT_MAX: Duration = Duration::from_millis(150);

pub(crate) struct Stragglers {
    this_host: HostId,
    lag: Duration,
    /// Most of its timers are late.
    lags: bool,
    /// Of the hosts that this one works with, over so many of their messages.
    usual_lag: Duration,
    samples: u32,
    cutoff: Cutoff,
    rows: BTreeMap<HostId, Row>,
    /// When each peer was last told.
    told: FxHashMap<HostId, Time>,
    budget: Bucket,
}

#[derive(Clone, Copy)]
struct Row {
    said: LagRow,
    /// By this host's clock: when it came, and about when it was made.
    heard_at: Time,
    made_at: Time,
}

/// What a host's cutoff means for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Turn {
    Come,
    /// It is too young, and should look again after this long.
    Wait(Duration),
}

/// This host's own row.
impl Stragglers {
    pub fn new(this_host: HostId) -> Self {
        let (lag, lags, usual_lag, samples, cutoff, rows, told) = Default::default();
        let budget = Bucket::full(PASSED_ON_PER_SECOND, PASSED_ON_AT_ONCE);
        Self { this_host, lag, lags, usual_lag, samples, cutoff, rows, told, budget }
    }

    /// A regular timer has fired this late.
    pub fn note_lateness(&mut self, lateness: Duration, lags: &mut Lags) {
        self.lag = (self.lag * (LAG_SMOOTHING - 1) + lateness.min(LATENESS_MAX)) / LAG_SMOOTHING;
        lags.note_own(self.lag);
    }

    /// A turn ends, with so many transactions under way.
    pub fn note_turn(
        &mut self,
        now: Time,
        transactions: usize,
        strain: &Strain,
        config: &Config,
        lags: &mut Lags,
        out: &mut Outbox,
    ) {
        self.lags = strain.is_high() && strain.is_current();
        let is_alone = self.lags
            && self.samples == USUAL_SAMPLES
            && self.lag > self.usual_lag * ALONE_FACTOR
            && config.placement.protocol() >= ROWS_SINCE;
        let had_cutoff = self.cutoff.at.is_some();
        self.cutoff.note_turn(now, transactions, is_alone);
        if self.cutoff.at.is_some() && !had_cutoff {
            out.count("cutoffs");
        }
        // The end of a cutoff must get as far as the cutoff did.
        let has_had_cutoff = self.cutoff.was_used_within(now, TELLING_TIME);
        if is_alone || has_had_cutoff {
            let is_busy = has_had_cutoff || strain.load > LOAD_MAX;
            let said = LagRow {
                host: self.this_host,
                stamp: now.0,
                lag_us: self.lag.as_micros() as u32,
                cutoff: self.cutoff.at.map(|it| it.0),
                is_spread: has_had_cutoff.then_some(true),
                age_us: None,
                is_busy: is_busy.then_some(true),
            };
            self.keep(now, said, lags);
        }
    }

    /// A peer has sent a call or a return, which has that field.
    pub fn note_work(&mut self, lag_us: Option<u32>) {
        self.samples = USUAL_SAMPLES.min(self.samples + 1);
        let lag = Duration::from_micros(lag_us.unwrap_or(0).into());
        // When a rush slows all hosts, each must soon see that.
        let weight =
            if lag > self.usual_lag { self.samples.min(LAG_SMOOTHING) } else { self.samples };
        self.usual_lag = (self.usual_lag * (weight - 1) + lag) / weight;
    }

    /// A peer calls. `tried_for` is zero for a first try.
    pub fn note_call(&mut self, now: Time, tried_for: Duration) {
        self.cutoff.note_call(now, tried_for);
    }

    /// This host takes no calls at this moment.
    pub fn note_closed(&mut self, now: Time) {
        self.cutoff.note_closed(now);
    }

    /// Whether this host has lately said that it is one.
    pub fn is_one(&self, now: Time) -> bool {
        self.row(now, self.this_host).is_some()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.cutoff.wake_at()
    }
}

/// The rows of all hosts.
impl Stragglers {
    /// If the row is new, and its host far behind: until when that host need not be asked whether it is alive.
    pub fn handle_row(&mut self, now: Time, said: LagRow, lags: &mut Lags) -> Option<Time> {
        let is_known = self.row(now, said.host).is_some_and(|it| it.said.stamp >= said.stamp);
        if is_known || said.host == self.this_host {
            return None;
        }
        let made_at = self.keep(now, said, lags);
        is_urgent(&said).then(|| made_at + lags.allowance(now, said.host))
    }

    fn keep(&mut self, now: Time, said: LagRow, lags: &mut Lags) -> Time {
        let made_at = Time(now.0.saturating_sub(said.age_us().into()));
        lags.note(
            said.host,
            Duration::from_micros(said.lag_us.into()),
            said.is_busy(),
            made_at + LIFE,
        );
        self.rows.insert(said.host, Row { said, heard_at: now, made_at });
        made_at
    }

    fn row(&self, now: Time, host: HostId) -> Option<&Row> {
        self.rows.get(&host).filter(|it| now < it.made_at + LIFE)
    }

    /// Whether a transaction of this age may call that host. None if the host has no cutoff.
    pub fn turn(&self, now: Time, host: HostId, age: u64) -> Option<Turn> {
        let wait = |early_us| (Duration::from_micros(early_us) / 4).clamp(WAIT_MIN, WAIT_MAX);
        let cutoff = self.row(now, host)?.said.cutoff?;
        Some(age.checked_sub(cutoff).map_or(Turn::Come, |it| Turn::Wait(wait(it))))
    }

    /// The other hosts that have a cutoff, and when the last row of each came.
    pub fn cutoffs(&self) -> impl Iterator<Item = (HostId, Time)> {
        let has_one = |it: &&Row| it.said.cutoff.is_some() && it.said.host != self.this_host;
        self.rows.values().filter(has_one).map(|it| (it.said.host, it.heard_at))
    }

    /// The last step of a turn: puts this host's lag on its calls and returns, and adds rows for the peers that are
    /// sent something.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        for output in out.outputs_mut().iter_mut().take_while(|_| self.lags) {
            if let Output::Message(
                _,
                Message::Call(Call { lag_us, .. }) | Message::Return(Return { lag_us, .. }),
            ) = output
            {
                *lag_us = Some(self.lag.as_micros() as u32);
            }
        }
        self.rows.retain(|_, it| now < it.made_at + LIFE);
        // A host that lags itself has no time to pass rows on.
        let is_told =
            |it: &Row| it.said.host == self.this_host || it.said.is_spread() && !self.lags;
        let rows = self.rows.values().filter(|it| now < it.made_at + TELLING_TIME && is_told(it));
        let interval = match rows.clone().map(|it| is_urgent(&it.said)).max() {
            Some(true) => SPREADING_INTERVAL,
            Some(false) => TELLING_INTERVAL,
            None => return,
        };
        for at in 0..out.outputs_mut().len() {
            let Output::Message(to, _) = out.outputs_mut()[at] else { continue };
            let told_at = self.told.entry(to).or_default();
            if now.since(*told_at) < interval {
                continue;
            }
            let since = mem::replace(told_at, now);
            let news = rows.clone().filter(|it| it.heard_at > since && it.said.host != to);
            let rows = Vec::from_iter(news.take(ROWS_PER_MESSAGE_MAX).map(|it| it.as_of(now)));
            let has_own = rows.iter().any(|it| it.host == self.this_host);
            if rows.is_empty() || !has_own && !self.budget.take(now) {
                *told_at = since;
            } else {
                // It changes no state, so it needs no marker of a backup's cut.
                out.count("messages_lags");
                out.push(Output::Message(to, Message::LagRows(LagRows { rows })));
            }
        }
    }
}

/// Whether its readers need it to be fresh.
fn is_urgent(row: &LagRow) -> bool {
    row.is_spread() || Duration::from_micros(row.lag_us.into()) >= FAR_BEHIND
}

impl Row {
    fn as_of(&self, now: Time) -> LagRow {
        let age_us = now.since(self.made_at).as_micros() as u32;
        LagRow { age_us: Some(age_us).filter(|&it| it > 0), ..self.said }
    }
}
