//! Delivers events to a JetStream stream, and decides when the store may delete them.
//!
//! JetStream acknowledges a message before that is on its disk, and tells no client when it syncs. So the store
//! holds each event with a receipt, until the stream still has it after the time that a sync may take.
//!
//! A message that is missing proves nothing: it was consumed, or the stream has lost its tail and gives those
//! numbers out again. It counts as consumed only if one of these shows that nothing was lost:
//!
//! - The stream is on the relay's own server alone, which has not restarted.
//! - The stream calls a repeat a duplicate. It keeps ids only in memory, and after a restart it knows just those
//!   of the messages on its disk. If it does not know the id, that repeat is the new delivery.
//!   So a stream that may drop a message before its sync must remember ids for longer than that takes.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::{Duration, Instant, SystemTime},
};

use amalgam::{Bytes, store::Event};
use anyhow::{Context, Result, bail, ensure};
use data_encoding::BASE64;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    nats::{Nats, Unfit},
    uptime::{Clock, Moment},
};

/// For how long the answer about a stream serves again.
const INFO_LIFE: Duration = Duration::from_secs(1);
/// The shortest window for duplicates in which the relay can count on making a repeat.
const WINDOW_MIN: Duration = Duration::from_secs(1);

pub struct JetStream {
    pub nats: Nats,
    subject: String,
    sync_time: Duration,
    clock: Clock,
    /// The stream that has last passed [`Self::admit`].
    admitted: RefCell<Option<Place>>,
    info: RefCell<Option<Rc<Info>>>,
    repeats: Cell<u64>,
    has_restarted_a_wait: Cell<bool>,
}

#[derive(Clone, PartialEq, Deserialize, Serialize)]
struct Place {
    stream: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    domain: Option<String>,
}

/// Where and when JetStream has taken an event.
#[derive(Clone, Deserialize, Serialize)]
struct Receipt {
    run: String,
    #[serde(flatten)]
    place: Place,
    /// 0 if NATS has only said that it knows the event's id.
    seq: u64,
    /// The wait for a sync counts from here. Release 0.4.0 wrote none.
    held_since: Option<Moment>,
    /// Only to compare with the stream's own clock.
    unix_s: u64,
    /// The message's time by the stream's clock, once that was found to be after `unix_s`.
    #[serde(skip_serializing_if = "Option::is_none")]
    saved_s: Option<u64>,
}

impl Receipt {
    fn of(event: &Event) -> Option<Self> {
        serde_json::from_slice(event.receipt()).ok()
    }

    /// A later message under this number is a repeat whose own receipt was never recorded, and its wait for a
    /// sync begins anew. A stream whose clock is ahead causes that once for each event.
    fn is_older_than(&self, saved_s: u64) -> bool {
        saved_s > self.saved_s.unwrap_or(self.unix_s + 1)
    }
}

/// What a stream has under a receipt's number.
#[derive(PartialEq)]
enum Found {
    Nothing,
    Another,
    Event { saved_s: u64 },
}

/// What a stream has said of itself.
struct Info {
    place: Place,
    asked_at: Instant,
    /// None if there is no such stream.
    last_seq: Option<u64>,
    /// The id of the relay's own server, if the stream is on that one alone.
    own_run: Option<String>,
    /// For how long it knows a message's id, if it may drop messages.
    window: Option<Duration>,
    /// It may drop a message that has yet to be synced.
    drops_early: bool,
    needs_interest: bool,
}

impl JetStream {
    pub fn new(nats: Nats, subject: String, sync_time: Duration) -> Result<Self> {
        let is_plain =
            |word: &str| !["", "*", ">"].contains(&word) && !word.contains(char::is_whitespace);
        ensure!(
            subject.split('.').all(is_plain),
            "{subject:?} is no NATS subject; name one with --subject"
        );
        let (admitted, info, repeats, has_restarted_a_wait) = Default::default();
        let clock = Clock::new()?;
        Ok(Self { nats, subject, sync_time, clock, admitted, info, repeats, has_restarted_a_wait })
    }

    /// Returns the receipt with which the store is to hold the event, if it is to.
    pub async fn deliver(&self, event: &Event) -> Result<Option<Bytes>> {
        let (receipt, _) = self.send(event).await?;
        self.hold_with(&receipt)
    }

    /// The same for a held event, which is sent again unless it is known not to be lost.
    pub async fn review(&self, event: &Event) -> Result<Option<Bytes>> {
        let Some(old) = Receipt::of(event).filter(|it| it.seq > 0) else {
            return self.deliver(event).await;
        };
        // If a request fails, the next delivery must show that the stream can be asked at all.
        let admitted = self.admitted.take();
        let age = self.age_of(&old);
        let info = self.recent_info(&old.place).await?;
        let is_own = info.own_run.as_ref() == Some(&old.run);
        let found = if is_own { None } else { Some(self.find(&old, event).await?) };
        self.admitted.replace(admitted);
        let held_since = Some(self.clock.now());
        match (found, age) {
            (Some(Found::Nothing | Found::Another), _) => {}
            (Some(Found::Event { saved_s }), _) if old.is_older_than(saved_s) => {
                let (unix_s, saved_s) = (unix_s(), Some(saved_s));
                return self.hold_with(&Receipt { held_since, unix_s, saved_s, ..old });
            }
            (_, Some(age)) => return Ok(event.receipt.clone().filter(|_| age <= self.sync_time)),
            (_, None) => {
                self.has_restarted_a_wait.set(true);
                return self.hold_with(&Receipt { held_since, ..old });
            }
        }
        let (new, is_duplicate) = self.send(event).await?;
        // A message that was dropped for lack of a consumer is remembered without its number.
        let is_same = new.seq == old.seq || new.seq == 0 && info.needs_interest;
        if is_duplicate
            && is_same
            && new.place == old.place
            && self.find(&old, event).await? == Found::Nothing
        {
            return Ok(None);
        }
        self.repeats.update(|it| it + 1);
        self.hold_with(&new)
    }

    pub fn is_due(&self, event: &Event) -> bool {
        Receipt::of(event).and_then(|it| self.age_of(&it)).is_none_or(|age| age > self.sync_time)
    }

    /// Whether it has met a receipt from another boot or machine, whose wait for a sync has begun anew.
    pub fn has_restarted_a_wait(&self) -> bool {
        self.has_restarted_a_wait.get()
    }

    fn age_of(&self, receipt: &Receipt) -> Option<Duration> {
        self.clock.since(receipt.held_since?)
    }

    /// An event's last review comes after the sync, and must find its id remembered.
    fn window_min(&self) -> Duration {
        WINDOW_MIN.max(self.sync_time.saturating_add(self.sync_time / 3))
    }

    /// How often all held events must be reviewed, so that the stream still knows those that it has dropped.
    /// The fourth review comes just before the window ends.
    pub fn review_interval(&self) -> Option<Duration> {
        let info = self.info.borrow().clone()?;
        info.window.filter(|_| info.own_run.is_none()).map(|window| window.mul_f64(0.23))
    }

    pub fn repeats(&self) -> u64 {
        self.repeats.get()
    }

    fn hold_with(&self, receipt: &Receipt) -> Result<Option<Bytes>> {
        let is_safe = self.sync_time.is_zero() && receipt.seq > 0;
        Ok((!is_safe).then_some(serde_json::to_vec(receipt)?.into()))
    }

    /// Plain NATS drops what nobody listens for, so only a stream's acknowledgement counts. Also returns
    /// whether that calls the event a duplicate.
    async fn send(&self, event: &Event) -> Result<(Receipt, bool)> {
        let failure = || format!("no JetStream stream has saved it under {}", self.subject);
        let (run, reply) = self.nats.publish(&self.subject, event).await.with_context(failure)?;
        let (Value::Null, Ok(place), Some(seq)) =
            (&reply["error"], Place::deserialize(&reply), reply["seq"].as_u64())
        else {
            bail!("{}: {reply}", failure());
        };
        let held_since = Some(self.clock.now());
        let receipt = Receipt { run, place, seq, held_since, unix_s: unix_s(), saved_s: None };
        if !self.sync_time.is_zero() && self.admitted.borrow().as_ref() != Some(&receipt.place) {
            self.admit(&receipt, event).await?;
            self.admitted.replace(Some(receipt.place.clone()));
        }
        Ok((receipt, reply["duplicate"] == true))
    }

    /// Makes sure that receipts like this one can be checked. Only an acknowledgement names the stream.
    async fn admit(&self, receipt: &Receipt, event: &Event) -> Result<()> {
        let (info, stream) = (self.info(&receipt.place).await?, &receipt.place.stream);
        let lost_sight = format!(
            "the stream {stream} has acknowledged an event, but the relay's NATS server does not find it there. \
             Connect the relay to one of that stream's servers, or give their JetStream a domain"
        );
        let Some(last_seq) = info.last_seq else { bail!(Unfit(lost_sight)) };
        let has_another = self.find(receipt, event).await? == Found::Another && receipt.seq > 0;
        // A stream of the same name has answered, or this one has just lost its tail.
        ensure!(last_seq >= receipt.seq && !has_another, lost_sight);
        let window_s = self.window_min().as_secs_f64().ceil();
        ensure!(
            info.own_run.is_some() || !info.drops_early || info.window >= Some(self.window_min()),
            Unfit(format!(
                "the stream {stream} may drop a message, and forget its id, before NATS has synced it. \
                 The relay could not tell that from a loss, and would repeat the event for ever. Give the \
                 stream a duplicate_window of {window_s} s or more, or lower both NATS's sync_interval \
                 and --nats-sync-s"
            ))
        );
        Ok(())
    }

    async fn find(&self, receipt: &Receipt, event: &Event) -> Result<Found> {
        let message = self.message(&receipt.place, receipt.seq.max(1)).await?;
        let headers = BASE64.decode(message["hdrs"].as_str().unwrap_or("").as_bytes())?;
        let has_id = String::from_utf8_lossy(&headers).contains(&format!(" {}\r\n", event.id));
        if !has_id {
            return Ok(if message.is_object() { Found::Another } else { Found::Nothing });
        }
        let saved = Timestamp::deserialize(&message["time"])?;
        Ok(Found::Event { saved_s: saved.as_second().try_into()? })
    }

    async fn message(&self, place: &Place, seq: u64) -> Result<Value> {
        Ok(self.ask(place, "MSG.GET", json!({ "seq": seq })).await?["message"].take())
    }

    async fn recent_info(&self, place: &Place) -> Result<Rc<Info>> {
        let server = self.nats.server().await?;
        let last = self.info.borrow().clone();
        let is_fresh = |it: &Rc<Info>| {
            it.place == *place
                && it.asked_at.elapsed() < INFO_LIFE
                && it.own_run.as_ref().is_none_or(|run| *run == server.server_id)
        };
        match last.filter(is_fresh) {
            Some(info) => Ok(info),
            None => self.info(place).await,
        }
    }

    /// This also shows that the server lives. A connection to a machine without power looks open until it is used.
    async fn info(&self, place: &Place) -> Result<Rc<Info>> {
        let asked_at = Instant::now();
        let reply = self.ask(place, "INFO", json!({})).await?;
        let (config, state, server) =
            (&reply["config"], &reply["state"], self.nats.server().await?);
        let mut filters = config["subjects"].as_array().into_iter().flatten();
        // Subjects cross the links of leaf nodes, so even a lone server may not have the stream.
        let is_own = server.jetstream
            && server.cluster.is_none()
            && server.domain == place.domain
            && reply["cluster"]["leader"].as_str().is_none_or(|it| it == server.server_name)
            && filters.any(|it| covers(it.as_str().unwrap_or(""), &self.subject));
        let max_age = config["max_age"].as_u64().filter(|&it| it > 0).map(Duration::from_nanos);
        let limits = ["max_bytes", "max_msgs", "max_msgs_per_subject"];
        let drops_early = config["retention"] != "limits"
            || limits.iter().any(|it| config[it].as_i64() > Some(0))
            || max_age.is_some_and(|it| it < self.window_min());
        let info = Rc::new(Info {
            place: place.clone(),
            asked_at,
            last_seq: state["last_seq"].as_u64(),
            own_run: is_own.then_some(server.server_id),
            window: config["duplicate_window"]
                .as_u64()
                .filter(|_| drops_early || max_age.is_some())
                .map(Duration::from_nanos),
            drops_early,
            needs_interest: config["retention"] == "interest",
        });
        self.info.replace(Some(info.clone()));
        Ok(info)
    }

    /// `$JS.API` reaches only the domain of the relay's own server.
    async fn ask(&self, place: &Place, question: &str, request: Value) -> Result<Value> {
        let api = match &place.domain {
            Some(domain) if place.domain != self.nats.server().await?.domain => {
                format!("$JS.{domain}.API")
            }
            _ => "$JS.API".into(),
        };
        self.nats.ask(format!("{api}.STREAM.{question}.{}", place.stream), request).await
    }
}

/// Whether a subject with wildcards stands for this plain one.
fn covers(filter: &str, subject: &str) -> bool {
    let mut words = subject.split('.');
    for pattern in filter.split('.') {
        match words.next() {
            Some(_) if pattern == ">" => return true,
            Some(word) if pattern == "*" || pattern == word => {}
            _ => return false,
        }
    }
    words.next().is_none()
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
