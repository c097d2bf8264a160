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
use anyhow::{Context, Error, Result, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::{Request, Uri, header::CONTENT_TYPE};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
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
    url: Uri,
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
        Ok(Self { url, encode })
    }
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
            if let Err(error) = &posted {
                DROPPED.fetch_add(batch.len() as u64, Relaxed);
                if !is_failing {
                    tracing::warn!("drops spans until {} takes them: {error:#}", self.url);
                }
            }
            is_failing = posted.is_err();
            if batch.len() < BATCH_SPANS_MAX {
                thread::sleep(BATCH_PAUSE);
            }
        }
    }

    async fn post(&self, client: &Client<HttpConnector, String>, body: String) -> Result<()> {
        let request = Request::post(&self.url).header(CONTENT_TYPE, "application/json");
        let (head, body) = client.request(request.body(body)?).await?.into_parts();
        _ = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        ensure!(head.status.is_success(), "it answers {}", head.status);
        Ok(())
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
