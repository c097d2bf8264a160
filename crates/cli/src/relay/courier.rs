//! Takes a topic's events to a sink, and deletes each once it is safe there.

use std::{cell::Cell, time::Duration};

use amalgam::{
    Bytes, Host, Reason,
    store::{Event, Topic},
};
use anyhow::{Context, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{nats::is_denial, sinks::Sink};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How long a full store has to find room for a record, before a smaller one is tried.
const ROOM_PATIENCE: Duration = Duration::from_millis(500);

pub struct Courier<'a> {
    host: &'a Host,
    topic: &'a Topic,
    sink: Sink,
    timeout: Duration,
    /// When the held events that were due were last reviewed.
    reviewed: Instant,
    /// When the last review of all held events began. `None` if the sink may have lost some since.
    reviewed_all: Option<Instant>,
}

impl<'a> Courier<'a> {
    pub fn new(host: &'a Host, topic: &'a Topic, sink: Sink, timeout: Duration) -> Self {
        Self { host, topic, sink, timeout, reviewed: Instant::now(), reviewed_all: None }
    }

    /// Returns how many new events there were.
    pub async fn deliver_batch(&mut self) -> Result<usize> {
        let topic = self.topic;
        let claim_and_fetch = |txn| async move {
            let claimed_until = Instant::now() + Topic::CLAIM;
            topic.acknowledge(&txn, &[]).await?;
            Ok::<_, amalgam::Error>((topic.fetch(&txn).await?, claimed_until))
        };
        let (events, claimed_until) = self.host.transact(claim_and_fetch).await?;
        if self.in_time(self.sink.has_restarted()).await? {
            self.reviewed_all = None;
        }
        if self.until_review().is_zero() {
            self.reviewed_all = Some(self.review_all().await?);
        } else if self.reviewed.elapsed() > REVIEW_INTERVAL {
            if !self.review(false).await? {
                self.reviewed_all = Some(self.review_all().await?);
            }
            self.reviewed = Instant::now();
        }
        let count = events.len();
        // After that claim another relay may have delivered the rest, so it must be fetched again.
        let until = claimed_until.min(Instant::now() + self.sending_time().min(Topic::CLAIM));
        let claimed = events.into_iter().take_while(|_| Instant::now() < until);
        self.update(claimed, async |event| self.deliver(event).await).await.map(|()| count)
    }

    /// The time until all held events are to be reviewed.
    pub fn until_review(&self) -> Duration {
        let interval = self.sink.review_interval().unwrap_or(Duration::MAX);
        self.reviewed_all.map_or(Duration::ZERO, |at| interval.saturating_sub(at.elapsed()))
    }

    /// For how long events may be sent in a row. After that they need a review, or their proof would be gone.
    fn sending_time(&self) -> Duration {
        self.sink.review_interval().unwrap_or(Duration::MAX)
    }

    /// Whether a drain may leave the held events to the next run. That may come too late for a proof, and
    /// repeat them, or on another machine, and restart their waits. So a run that has done either stays, or each
    /// run would do so again.
    pub async fn may_leave(&self) -> Result<bool> {
        let proofs_expire = self.sink.review_interval().is_some();
        if proofs_expire && self.sink.repeats() == 0 {
            self.review_all().await?;
        }
        let stays = proofs_expire && self.sink.repeats() > 0 || self.sink.has_restarted_a_wait();
        let fetch = |txn| async move { self.topic.fetch_held(&txn, None).await };
        Ok(!stays || self.host.transact(fetch).await?.is_empty())
    }

    /// Returns when the review began that has reached the last held event.
    async fn review_all(&self) -> Result<Instant> {
        loop {
            let began = Instant::now();
            if self.review(true).await? {
                return Ok(began);
            }
        }
    }

    /// Deletes the held events that are safe by now, and delivers the lost ones again. Returns false if it has
    /// stopped because those repeats need a review. Otherwise a long list would be repeated for ever.
    async fn review(&self, checks_all: bool) -> Result<bool> {
        let (mut last, repeats) = (None, self.sink.repeats());
        let first_repeat = Cell::new(None);
        let has_time = || {
            if first_repeat.get().is_none() && self.sink.repeats() > repeats {
                first_repeat.set(Some(Instant::now()));
            }
            first_repeat.get().is_none_or(|at| at.elapsed() < self.sending_time())
        };
        loop {
            let after = last.as_ref();
            let fetch = |txn| async move { self.topic.fetch_held(&txn, after).await };
            let mut held = self.host.transact(fetch).await?;
            // A store with an earlier SDK holds none, and answers with its new events.
            held.retain(|event| event.receipt.is_some() && (checks_all || self.sink.is_due(event)));
            let Some(newest) = held.last() else { return Ok(true) };
            last = Some(newest.clone());
            let in_time = held.into_iter().take_while(|_| has_time());
            self.update(in_time, async |event| self.check(event).await).await?;
            if !has_time() {
                return Ok(false);
            }
        }
    }

    /// Gives each event the receipt that `step` returns. They go one at a time, so that none passes one that fails.
    async fn update(
        &self,
        events: impl IntoIterator<Item = Event>,
        step: impl AsyncFn(&Event) -> Result<Option<Bytes>>,
    ) -> Result<()> {
        let (mut safe, mut held, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        for event in events {
            match step(&event).await {
                Ok(None) => safe.push(Event { receipt: None, ..event }),
                Ok(receipt) if receipt == event.receipt => {}
                Ok(receipt) => held.push(Event { receipt, ..event }),
                Err(error) => {
                    outcome = Err(error);
                    break;
                }
            }
        }
        self.record(&safe).await?;
        self.record(&held).await.and(outcome)
    }

    async fn deliver(&self, event: &Event) -> Result<Option<Bytes>> {
        let receipt = self.in_time(self.sink.deliver(event)).await;
        receipt.with_context(|| format!("cannot deliver {}", event.id))
    }

    /// A receipt that cannot be checked must not stop its topic, so its event gets a new one.
    async fn check(&self, event: &Event) -> Result<Option<Bytes>> {
        match self.in_time(self.sink.review(event)).await {
            Err(error) if matches!(self.sink, Sink::Nats(_)) && !is_denial(&error) => {
                eprintln!("cannot check the receipt of {}: {error:#}; sending it again", event.id);
                self.deliver(event).await
            }
            receipt => receipt.with_context(|| format!("cannot deliver {}", event.id)),
        }
    }

    /// Has the store hold the events if they have receipts, or else delete them. A full store takes only
    /// small records.
    async fn record(&self, mut events: &[Event]) -> Result<()> {
        let mut size = events.len();
        while let [first, ..] = events {
            let (some, rest) = events.split_at(size.min(events.len()));
            let is_last_resort = size == 1 && first.receipt.is_none();
            let host = if is_last_resort || first.receipt.is_some() {
                self.host
            } else {
                &self.host.with_patience(ROOM_PATIENCE)
            };
            let write = |txn| async move {
                match first.receipt {
                    Some(_) => self.topic.hold(&txn, some).await,
                    None => self.topic.acknowledge(&txn, some).await,
                }
            };
            match host.transact(write).await {
                Ok(()) => events = rest,
                Err(error) if is_last_resort => return Err(error.into()),
                Err(error) if error.reason() != Some(Reason::Overload) => {
                    self.host.transact(write).await?;
                    events = rest;
                }
                // Receipts must not use up the room that is left for deletes.
                Err(_) if first.receipt.is_none() => size = size.div_ceil(8),
                Err(_) => return Box::pin(self.delete_when_safe(events.to_vec())).await,
            }
        }
        Ok(())
    }

    /// For a store that has no room for receipts.
    async fn delete_when_safe(&self, mut held: Vec<Event>) -> Result<()> {
        let mut reviewed_all = Instant::now();
        while !held.is_empty() {
            let interval = self.sink.review_interval().unwrap_or(Duration::MAX);
            sleep(REVIEW_INTERVAL.min(interval)).await;
            let checks_all = reviewed_all.elapsed() >= interval;
            if checks_all {
                reviewed_all = Instant::now();
            }
            for event in held.iter_mut().filter(|it| checks_all || self.sink.is_due(it)) {
                event.receipt = self.check(event).await?;
            }
            let safe: Vec<_> = held.extract_if(.., |it| it.receipt.is_none()).collect();
            self.record(&safe).await?;
        }
        Ok(())
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.timeout, work).await.context("it took too long")?
    }
}
