//! `amalgam relay`: delivers a store's events at least once.

mod sinks;

use std::{ffi::OsString, process::ExitCode, time::Duration};

use amalgam::{Error, Host, HostId, store::Topic};
use amalgam_daemon::SocketPath;
use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

use self::sinks::Sink;
use crate::inspect::Daemons;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(5);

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

struct Relay {
    host: Host,
    topic: Topic,
    sink: Sink,
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let sockets = args.daemons.sockets()?;
    let nearest = sockets.iter().find(|(host, _)| *host == Some(args.host)).unwrap_or(&sockets[0]);
    let socket = SocketPath::new(&nearest.1)?;
    let host = Host::connect(socket.as_path()).await?;
    let sink = match args.nats {
        Some(server) => Sink::nats(server, args.subject.unwrap_or(args.topic.clone())).await?,
        None => Sink::Command { words: args.command, topic: args.topic.clone() },
    };
    let topic = Topic { host: args.host, store: args.store, name: args.topic };
    let relay = Relay { host, topic, sink, timeout: Duration::from_secs(args.timeout_s) };
    let mut pause = FIRST_PAUSE;
    loop {
        match relay.deliver_batch().await {
            Ok(0) if args.drain => return Ok(ExitCode::SUCCESS),
            Ok(0) => sleep(Duration::from_millis(args.poll_ms)).await,
            Ok(_) => pause = FIRST_PAUSE,
            Err(error) if args.drain || is_lasting(&error) => return Err(error),
            Err(error) => {
                eprintln!("{error:#}; trying again in {pause:?}");
                sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
        }
    }
}

/// A rejection is not: the store may only be restarting.
fn is_lasting(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(Error::reason) == Some(amalgam::Reason::Vetoed)
}

impl Relay {
    /// Returns how many events there were. They go one at a time, so that none passes one that fails.
    async fn deliver_batch(&self) -> Result<usize> {
        let events = self.host.transact(|txn| async move { self.topic.fetch(&txn).await }).await?;
        let (mut count, mut outcome) = (0, Ok(()));
        for event in &events {
            let delivery = timeout(self.timeout, self.sink.deliver(event)).await;
            outcome = delivery
                .context("it took too long")
                .flatten()
                .with_context(|| format!("cannot deliver {}", event.id));
            if outcome.is_err() {
                break;
            }
            count += 1;
        }
        if let delivered @ [_, ..] = &events[..count] {
            self.host
                .transact(|txn| async move { self.topic.acknowledge(&txn, delivered).await })
                .await?;
        }
        outcome.map(|()| count)
    }
}
