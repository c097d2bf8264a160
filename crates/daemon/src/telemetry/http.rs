//! `/metrics`, `/healthz` and `/readyz`. The thread that serves them is a client of the event loop
//! like any other, on the local socket. So an answer shows that the loop turns.

use std::{
    collections::VecDeque,
    convert::Infallible,
    net::{SocketAddr, TcpListener},
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use amalgam_wire::inspect::{Question, Report};
use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::Full;
use hyper::{Response, StatusCode, header::CONTENT_TYPE, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    runtime,
    task::{self, JoinHandle},
    time,
};

use super::metrics;
use crate::{
    HostConfig, Probe,
    certificate::{self, Facts},
    open_files::check_room_for_socket,
};

const LOOP_PATIENCE: Duration = Duration::from_secs(2);
/// However many scrape, the event loop is asked no more often than this.
const FRESH: Duration = Duration::from_millis(100);
/// A host whose majority takes longer is not ready. Kubernetes gives a probe one second.
const POLL_PATIENCE: Duration = Duration::from_millis(900);
const POLL_PAUSE: Duration = Duration::from_millis(5);
const CONNECTIONS_MAX: usize = 32;
const CONNECTION_LIFE: Duration = Duration::from_secs(5);
const REQUEST_BYTES_MAX: usize = 16 << 10;

pub fn serve(address: SocketAddr, config: &HostConfig) -> Result<()> {
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen for scrapers at {address}"))?;
    listener.set_nonblocking(true)?;
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let (socket, certificate) = (config.socket.clone(), config.tls.certificate.clone());
    let source = Source { socket, certificate, probe: None, latest: None };
    let thread = thread::Builder::new().name("metrics".into());
    thread.spawn(move || runtime.block_on(accept(listener, Arc::new(Mutex::new(source)))))?;
    Ok(())
}

/// A newcomer pushes out the oldest, so that idle connections cannot fail a health check.
async fn accept(listener: tokio::net::TcpListener, source: Arc<Mutex<Source>>) {
    let mut latest = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            time::sleep(FRESH).await;
            continue;
        };
        if latest.len() >= CONNECTIONS_MAX || check_room_for_socket(&listener).is_err() {
            latest.pop_front().inspect(JoinHandle::abort);
        }
        let source = source.clone();
        let service = service_fn(move |request| {
            let mut source = source.lock().unwrap_or_else(PoisonError::into_inner);
            std::future::ready(Ok::<_, Infallible>(respond(request.uri().path(), &mut source)))
        });
        latest.push_back(tokio::spawn(async move {
            let mut http = http1::Builder::new();
            http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
            let connection = http.serve_connection(TokioIo::new(stream), service);
            _ = time::timeout(CONNECTION_LIFE, connection).await;
        }));
        task::yield_now().await;
    }
}

fn respond(path: &str, source: &mut Source) -> Response<Full<Bytes>> {
    let answer = match path {
        "/metrics" => source.metrics(),
        "/healthz" => source.report().map(|_| "ok\n".into()),
        "/readyz" => source.confirmed_report().and_then(readiness),
        "/soundz" => source.confirmed_report().and_then(soundness),
        _ => {
            return text(
                StatusCode::NOT_FOUND,
                "try /metrics, /healthz, /readyz or /soundz\n".into(),
            );
        }
    };
    match answer {
        Ok(body) => text(StatusCode::OK, body),
        Err(why) => text(StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
    }
}

fn readiness(Report { summary, .. }: &Report) -> Result<String, String> {
    match summary {
        _ if !summary.open => Err(summary.standing.clone()),
        _ if summary.draining => Err("draining".into()),
        _ if summary.disk_full => Err("its disk is full".into()),
        _ => Ok("ready\n".into()),
    }
}

/// Whether the host does its part for the others' logs, so that another may be stopped. A drained one does.
fn soundness(report: &Report) -> Result<String, String> {
    match &report.summary {
        summary if !summary.open => Err(summary.standing.clone()),
        summary if !summary.caught_up => Err("its replicas are catching up".into()),
        summary if summary.disk_full => Err("its disk is full".into()),
        _ => Ok("sound\n".into()),
    }
}

fn text(status: StatusCode, body: String) -> Response<Full<Bytes>> {
    let response = Response::builder().status(status);
    let response = response.header(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
    response.body(body.into()).expect("the headers are constant")
}

struct Source {
    socket: PathBuf,
    /// Read at each scrape, since a rotation replaces it.
    certificate: PathBuf,
    /// Kept, so that a flood of local connections does not hide itself.
    probe: Option<Probe>,
    latest: Option<(Instant, Result<Report, String>)>,
}

impl Source {
    /// A certificate that cannot be read would stop the next start, so it counts as expired.
    fn metrics(&mut self) -> Result<String, String> {
        let facts = certificate::read(&self.certificate).ok().and_then(|it| Facts::of(&it));
        let expires = facts.map_or(UNIX_EPOCH, |facts| facts.expires);
        metrics::render(self.report()?, expires).map_err(|error| error.to_string())
    }

    /// An idle host believes that it is open, even if it has long been cut off.
    fn confirmed_report(&mut self) -> Result<&Report, String> {
        let is_unsure = |it: &Report| it.summary.open && it.summary.is_unconfirmed();
        self.report()?;
        while let Some((at, Ok(report))) = &mut self.latest
            && let Some(probe) = self.probe.as_mut().filter(|_| is_unsure(report))
        {
            std::thread::sleep(POLL_PAUSE);
            match probe.inspect(Question::default()) {
                Ok(later) if is_unsure(&later) && at.elapsed() >= POLL_PATIENCE => {
                    return Err("no majority of its log's replicas answers".into());
                }
                Ok(later) => report.summary = later.summary,
                Err(error) => {
                    self.probe = None;
                    return Err(error.to_string());
                }
            }
        }
        self.latest.as_ref().expect("it has just been made").1.as_ref().map_err(String::clone)
    }

    fn report(&mut self) -> Result<&Report, String> {
        let latest =
            self.latest.take().filter(|(at, _)| at.elapsed() < FRESH).unwrap_or_else(|| {
                let report = self.ask().map_err(|error| error.to_string());
                (Instant::now(), report)
            });
        self.latest.insert(latest).1.as_ref().map_err(String::clone)
    }

    fn ask(&mut self) -> Result<Report> {
        let connect = || Probe::connect(&self.socket, LOOP_PATIENCE);
        let mut probe = self.probe.take().map_or_else(connect, Ok)?;
        let report = probe.inspect(Question {
            figures: true,
            streams: true,
            servers: Some(true),
            polls: Some(true),
            ..Default::default()
        })?;
        self.probe = Some(probe);
        Ok(report)
    }
}
