//! Posts [spans](super::spans) to a collector. One that is slow or down loses spans, and delays nothing else.

use std::{
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, UNIX_EPOCH},
};

use amalgam_core::{Span, Time};
use amalgam_wire::HostId;
use anyhow::{Context, Error, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::{BodyExt, Limited};
use hyper::{
    Request, Uri,
    header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue},
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value;
use tokio::{runtime, time::timeout};

use super::spans;
use crate::clock::Clock;

const QUEUE_SPANS_MAX: usize = 16_384;
const BATCH_SPANS_MAX: usize = 2048;
/// After each batch that was not full. The event loop wakes this thread no more often than this.
const BATCH_PAUSE: Duration = Duration::from_millis(100);
const POST_TIME_MAX: Duration = Duration::from_secs(5);
const RESPONSE_BYTES_MAX: usize = 64 << 10;

type Encode = fn(HostId, &[Span]) -> Value;
/// Each format has a standard path.
const FORMATS: [(&str, Encode); 2] =
    [("/v1/traces", spans::otlp), ("/api/v2/spans", spans::zipkin)];

static DROPPED: AtomicU64 = AtomicU64::new(0);

pub fn spans_dropped() -> u64 {
    DROPPED.load(Relaxed)
}

/// Where spans go, and in which format.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Collector {
    /// Without any user and password.
    url: Uri,
    authorization: Option<HeaderValue>,
    encode: Encode,
}

impl TryFrom<String> for Collector {
    type Error = Error;

    fn try_from(url: String) -> Result<Self> {
        let url = url.parse::<Uri>().ok().filter(|it| it.scheme_str() == Some("http"));
        let url = url
            .context("a collector's URL looks like http://127.0.0.1:4318/v1/traces, without TLS")?;
        let (_, encode) = (FORMATS.into_iter().find(|(path, _)| url.path().ends_with(path)))
            .context(
                "a collector's URL ends in /v1/traces for OTLP, or /api/v2/spans for Zipkin",
            )?;
        let rest = url.path_and_query().map_or("", |it| it.as_str());
        ensure!(
            !rest.contains('@'),
            "in a collector's user and password, write / as %2F and ? as %3F"
        );
        let Some((login, machine)) = url.authority().and_then(|it| it.as_str().rsplit_once('@'))
        else {
            return Ok(Self { url, authorization: None, encode });
        };
        let authorization = Some(basic_authorization(login)?);
        Ok(Self { url: format!("http://{machine}{rest}").parse()?, authorization, encode })
    }
}

fn basic_authorization(login: &str) -> Result<HeaderValue> {
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let login = Vec::from_iter(percent_decode_str(&format!("{user}:{password}")));
    let mut value = HeaderValue::try_from(format!("Basic {}", BASE64_STANDARD.encode(login)))?;
    value.set_sensitive(true);
    Ok(value)
}

/// How many spans an OTLP collector has rejected although it answers 200, and why.
fn rejections(response: &[u8]) -> Option<(u64, Error)> {
    let partial = &serde_json::from_slice::<Value>(response).ok()?["partialSuccess"];
    let count = &partial["rejectedSpans"];
    let count = count.as_u64().or_else(|| count.as_str()?.parse().ok()).filter(|&it| it > 0)?;
    let why = partial["errorMessage"].as_str().unwrap_or_default();
    Some((count, anyhow!("it rejects some: {why:.300}")))
}

impl Collector {
    /// Until the daemon drops its end of the queue.
    fn feed(&self, host: HostId, queue: &Receiver<Span>, runtime: &runtime::Runtime) {
        // Nothing drives a connection between two posts, so none is kept.
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        let mut is_failing = false;
        while let Ok(first) = queue.recv() {
            let batch =
                Vec::from_iter([first].into_iter().chain(queue.try_iter()).take(BATCH_SPANS_MAX));
            let post = self.post(&client, (self.encode)(host, &batch).to_string());
            let posted = runtime.block_on(async { timeout(POST_TIME_MAX, post).await? });
            let loss = posted.unwrap_or_else(|error| Some((u64::MAX, error)));
            if let Some((count, error)) = &loss {
                DROPPED.fetch_add((batch.len() as u64).min(*count), Relaxed);
                if !is_failing {
                    // The rest of the URL may hold a secret.
                    let machine = self.url.authority().map_or("", |it| it.as_str());
                    tracing::warn!("drops spans until {machine} takes them: {error:#}");
                }
            }
            is_failing = loss.is_some();
            if batch.len() < BATCH_SPANS_MAX {
                thread::sleep(BATCH_PAUSE);
            }
        }
    }

    async fn post(
        &self,
        client: &Client<HttpConnector, String>,
        body: String,
    ) -> Result<Option<(u64, Error)>> {
        let mut request = Request::post(&self.url).header(CONTENT_TYPE, "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let (head, body) = client.request(request.body(body)?).await?.into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        ensure!(head.status.is_success(), "it answers {}", head.status);
        Ok(body.ok().and_then(|it| rejections(&it.to_bytes())))
    }
}

/// The event loop's end of the queue. Without a collector it discards the spans.
pub struct Exporter(Option<SyncSender<Span>>);

impl Exporter {
    pub fn start(host: HostId, collector: Option<Collector>) -> Result<Self> {
        let Some(collector) = collector else { return Ok(Self(None)) };
        let (sender, queue) = sync_channel(QUEUE_SPANS_MAX);
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = thread::Builder::new().name("traces".into());
        thread.spawn(move || collector.feed(host, &queue, &runtime))?;
        Ok(Self(Some(sender)))
    }

    pub fn export(&self, clock: &Clock, spans: Vec<Span>) {
        let Some(queue) = self.0.as_ref().filter(|_| !spans.is_empty()) else { return };
        // The daemon's clock ignores steps of the wall clock, and the clocks of other programs' spans do not.
        let (now, wall) = (clock.now(), Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default());
        let on_the_wall = |time: Time| Time((time.0 + wall.0).saturating_sub(now.0));
        for span in spans {
            let span = Span { start: on_the_wall(span.start), end: on_the_wall(span.end), ..span };
            if queue.try_send(span).is_err() {
                DROPPED.fetch_add(1, Relaxed);
            }
        }
    }
}
