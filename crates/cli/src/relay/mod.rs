//! `amalgam relay`: delivers a store's events at least once.

mod command;
mod courier;
mod jetstream;
mod nats;
mod sinks;
mod uptime;

use std::{ffi::OsString, process::ExitCode, time::Duration};

use amalgam::{Error, Host, HostId, store::Topic};
use amalgam_daemon::SocketPath;
use anyhow::Result;
use futures::future::select_all;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    time::{Instant, sleep, timeout},
};

use self::{courier::Courier, jetstream::JetStream, nats::Nats, sinks::Sink};
use crate::inspect::Daemons;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(5);
const RENEWAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("sink").required(true).args(["nats", "command"])))]
pub struct Args {
    /// The store's host
    host: HostId,
    /// The store's name
    store: String,
    /// The topic to which its handlers publish
    topic: String,
    /// Publish to a JetStream stream of this NATS server, with each event's id as Nats-Msg-Id
    #[arg(long, value_name = "URL")]
    nats: Option<async_nats::ServerAddr>,
    /// The NATS subject [default: the topic]
    #[arg(long, conflicts_with = "command")]
    subject: Option<String>,
    /// How long NATS may take to sync a message to its disk. The store holds each event for so long.
    /// Give 0 if NATS has `sync_interval: always`. On another NATS server, a stream that drops messages
    /// needs a `duplicate_window` that is a third longer
    #[arg(long, default_value_t = 150, conflicts_with = "command")]
    nats_sync_s: u64,
    /// Exit with 0 when no event is left, or with 1 at the first failure
    #[arg(long)]
    drain: bool,
    /// How often to look for events while there are none
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    poll_ms: u64,
    /// How long one delivery may take
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    timeout_s: u64,
    #[command(flatten)]
    daemons: Daemons,
    /// Run this for each event, with the event as its input, and $AMALGAM_EVENT_ID and $AMALGAM_TOPIC set
    #[arg(last = true)]
    command: Vec<OsString>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let sockets = args.daemons.sockets()?;
    let nearest = sockets.iter().find(|(host, _)| *host == Some(args.host)).unwrap_or(&sockets[0]);
    let socket = SocketPath::new(&nearest.1)?;
    let host = Host::connect(socket.as_path()).await?;
    let sink = match args.nats {
        Some(server) => {
            let subject = args.subject.unwrap_or(args.topic.clone());
            let sync_time = Duration::from_secs(args.nats_sync_s);
            Sink::Nats(JetStream::new(Nats::new(server)?, subject, sync_time)?.into())
        }
        None => Sink::Command { words: args.command, topic: args.topic.clone() },
    };
    let topic = Topic { host: args.host, store: args.store, name: args.topic };
    let courier = Courier::new(&host, &topic, sink, Duration::from_secs(args.timeout_s));
    let poll = (!args.drain).then_some(Duration::from_millis(args.poll_ms));
    let mut signals = stop_signals()?;
    // A drain that is stopped has not finished.
    let stopped = if args.drain { ExitCode::FAILURE } else { ExitCode::SUCCESS };
    let ending = tokio::select! {
        ended = relay(courier, poll) => ended.map(|()| ExitCode::SUCCESS),
        taken = keep_claim(&host, &topic) => Err(taken.into()),
        _ = select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))) => Ok(stopped),
    };
    // Otherwise the next relay waits for the claim to lapse.
    _ = timeout(RENEWAL, async { topic.release(&*host.begin().await?).await }).await;
    ending
}

/// A delivery is in another process group, so the relay must stop it. A signal that is ignored, as under
/// `nohup`, stays so.
fn stop_signals() -> Result<Vec<Signal>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = u64::from_str_radix(ignored.unwrap_or("0").trim(), 16)?;
    let of_terminal = [SignalKind::hangup(), SignalKind::interrupt(), SignalKind::quit()];
    let heeded = of_terminal.into_iter().filter(|it| ignored & (1 << (it.as_raw_value() - 1)) == 0);
    heeded.chain([SignalKind::terminate()]).map(|it| Ok(signal(it)?)).collect()
}

/// Without an interval at which to `poll`, it ends when no event is left, or at the first failure.
async fn relay(mut courier: Courier<'_>, poll: Option<Duration>) -> Result<()> {
    let mut pause = FIRST_PAUSE;
    loop {
        match (courier.deliver_batch().await, poll) {
            (Ok(0), None) if courier.may_leave().await? => return Ok(()),
            (Ok(0), _) => sleep(courier.until_review().min(poll.unwrap_or(RENEWAL))).await,
            (Ok(_), _) => pause = FIRST_PAUSE,
            // `keep_claim` finds out whether the other relay lives.
            (Err(error), _) if error.downcast_ref().is_some_and(Topic::is_taken) => {
                sleep(FIRST_PAUSE).await
            }
            (Err(error), _) if poll.is_none() || is_lasting(&error) => return Err(error),
            (Err(error), _) => {
                eprintln!("{error:#}; trying again in {pause:?}");
                sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
        }
    }
}

/// Renews the claim to the topic, also during a long delivery. Returns if another relay keeps renewing its own.
async fn keep_claim(host: &Host, topic: &Topic) -> Error {
    let mut taken_since = None;
    loop {
        sleep(RENEWAL).await;
        match host.transact(|txn| async move { topic.acknowledge(&txn, &[]).await }).await {
            Err(error) if Topic::is_taken(&error) => {
                if taken_since.get_or_insert_with(Instant::now).elapsed() > Topic::CLAIM + RENEWAL {
                    return error;
                }
            }
            _ => taken_since = None,
        }
    }
}

/// A rejection is not: the store may only be restarting.
fn is_lasting(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<Error>() {
        Some(refusal @ Error::Refused(_)) => !refusal.is_over_limit(),
        Some(other) => other.reason() == Some(amalgam::Reason::Vetoed),
        None => nats::is_denial(error),
    }
}
