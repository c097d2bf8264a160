//! Takes a topic's events to a sink, and deletes each once it is safe there.

use std::time::Duration;

use amalgam::{
    Host, Reason,
    store::{Event, Topic},
};
use anyhow::{Context, Result};
use tokio::time::{Instant, sleep, timeout};

use super::sinks::Sink;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How long a full store has to find room for a record, before a smaller one is tried.
const ROOM_PATIENCE: Duration = Duration::from_millis(500);

pub struct Courier<'a> {
    host: &'a Host,
    topic: &'a Topic,
    sink: Sink,
    timeout: Duration,
    /// When the held events were last looked at. `None` if the sink may have lost some since.
    reviewed: Option<Instant>,
}

impl<'a> Courier<'a> {
    pub fn new(host: &'a Host, topic: &'a Topic, sink: Sink, timeout: Duration) -> Self {
        Self { host, topic, sink, timeout, reviewed: None }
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
            self.reviewed = None;
        }
        if self.reviewed.is_none_or(|at| at.elapsed() > REVIEW_INTERVAL) {
            self.review(self.reviewed.is_none()).await?;
            self.reviewed = Some(Instant::now());
        }
        let count = events.len();
        // After that claim another relay may have delivered the rest, so it must be fetched again.
        let claimed = events.into_iter().take_while(|_| Instant::now() < claimed_until);
        self.deliver(claimed).await.map(|()| count)
    }

    /// Deletes the held events that are safe by now, and delivers the lost ones again.
    async fn review(&self, checks_all: bool) -> Result<()> {
        let mut last = None;
        loop {
            let after = last.as_ref();
            let fetch = |txn| async move { self.topic.fetch_held(&txn, after).await };
            let mut held = self.host.transact(fetch).await?;
            // A store with an earlier SDK holds none, and answers with its new events.
            held.retain(|event| event.receipt.is_some() && (checks_all || self.sink.is_due(event)));
            let Some(newest) = held.last() else { return Ok(()) };
            last = Some(newest.clone());
            let (mut safe, mut lost) = (Vec::new(), Vec::new());
            for event in held {
                match (self.sink.is_due(&event), self.has_kept(&event).await?) {
                    (_, false) => lost.push(event),
                    (true, true) => safe.push(Event { receipt: None, ..event }),
                    (false, true) => {}
                }
            }
            self.record(&safe).await?;
            self.deliver(lost).await?;
        }
    }

    /// They go one at a time, so that none passes one that fails.
    async fn deliver(&self, events: impl IntoIterator<Item = Event>) -> Result<()> {
        let (mut delivered, mut outcome) = (Vec::new(), Ok(()));
        for event in events {
            match self.in_time(self.sink.deliver(&event)).await {
                Ok(receipt) => delivered.push(Event { receipt, ..event }),
                Err(error) => {
                    outcome = Err(error.context(format!("cannot deliver {}", event.id)));
                    break;
                }
            }
        }
        self.record(&delivered).await.and(outcome)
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
                Err(_) => return Box::pin(self.delete_when_safe(events)).await,
            }
        }
        Ok(())
    }

    /// For a store that has no room for receipts.
    async fn delete_when_safe(&self, events: &[Event]) -> Result<()> {
        let mut safe = Vec::new();
        for event in events {
            while !self.sink.is_due(event) {
                sleep(REVIEW_INTERVAL).await;
            }
            if !self.has_kept(event).await? {
                break;
            }
            safe.push(Event { receipt: None, ..event.clone() });
        }
        self.record(&safe).await
    }

    async fn has_kept(&self, event: &Event) -> Result<bool> {
        let answer = self.in_time(self.sink.has_kept(event)).await;
        answer.with_context(|| {
            format!("cannot find out by $JS.API.STREAM whether NATS has kept {}", event.id)
        })
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.timeout, work).await.context("it took too long")?
    }
}
