//! `amalgam store`: reads any store from a snapshot, without its handler.

mod readable;

use std::{
    io::{BufWriter, Write, stdout},
    time::Duration,
};

use amalgam::{
    Bytes, Host, HostId, Transaction,
    snapshot::{Entries, StoreName},
    store::KeyRange,
};
use amalgam_daemon::SocketPath;
use anyhow::{Context, Result};
use data_encoding::BASE64;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use self::readable::Readable;
use crate::inspect::Daemons;

/// It outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
#[command(
    after_help = "A STORE is HOST/NAME, such as 1/inventory, or a name from `amalgam service \
add`.\nIn keys and values, \\\\, \\t, \\n and \\xNN stand for bytes."
)]
pub enum Command {
    /// Print a key's value; exits 1 if it has none
    Get {
        #[arg(value_parser = store_name, help = STORE)]
        store: StoreName,
        #[arg(value_parser = readable::parse, help = r"\\, \t, \n and \xNN stand for bytes")]
        key: Bytes,
        /// Write its bytes as they are, and no line break
        #[arg(long)]
        raw: bool,
        #[command(flatten)]
        source: Source,
    },
    /// Print keys and their values in order, with a tab between them
    Scan {
        #[arg(value_parser = store_name, help = STORE)]
        store: StoreName,
        #[command(flatten)]
        keys: Keys,
        /// Stop after so many
        #[arg(long)]
        limit: Option<u64>,
        #[command(flatten)]
        source: Source,
    },
    /// Write one state of several stores, as a line of JSON for each key
    Export {
        #[arg(required = true, value_parser = store_name, help = STORE)]
        stores: Vec<StoreName>,
        #[command(flatten)]
        keys: Keys,
        #[command(flatten)]
        source: Source,
    },
}

const STORE: &str = "HOST/NAME, such as 1/inventory, or a name from `amalgam service add`";

#[derive(clap::Args)]
pub struct Keys {
    /// Only the keys that begin so
    #[arg(long, value_parser = readable::parse)]
    prefix: Option<Bytes>,
    /// Only this key and later ones
    #[arg(long, value_name = "KEY", value_parser = readable::parse)]
    from: Option<Bytes>,
    /// Only the keys before this one
    #[arg(long, value_name = "KEY", value_parser = readable::parse)]
    before: Option<Bytes>,
}

#[derive(clap::Args)]
pub struct Source {
    /// How long the snapshot may last
    #[arg(long, default_value_t = 3600, value_parser = clap::value_parser!(u64).range(1..))]
    timeout_s: u64,
    #[command(flatten)]
    daemons: Daemons,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<HostId>,
    store: &'a str,
    key: Data<'a>,
    value: Data<'a>,
}

/// As in the gateway.
#[derive(Serialize)]
#[serde(untagged)]
enum Data<'a> {
    Text(&'a str),
    Other { base64: String },
}

/// False if the key of a `get` has no value.
#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command) -> Result<bool> {
    const BROKEN_OFF: &str = "the snapshot has ended early, so the output is not whole";
    let mut out = BufWriter::new(stdout().lock());
    match command {
        Command::Get { store, key, raw, source } => {
            let txn = source.open(std::slice::from_ref(&store)).await?;
            let mut entries =
                Entries::new(&txn, store.clone(), KeyRange::new(key.clone()..=key.clone()));
            match entries.next().await? {
                Some((_, value)) if raw => out.write_all(&value)?,
                Some((_, value)) => writeln!(out, "{}", Readable(&value))?,
                None => {
                    eprintln!("{store} has no key {}", Readable(&key));
                    return Ok(false);
                }
            }
        }
        Command::Scan { store, keys, limit, source } => {
            let txn = source.open(std::slice::from_ref(&store)).await?;
            let mut entries = Entries::new(&txn, store, keys.range());
            for _ in 0..limit.unwrap_or(u64::MAX) {
                let Some((key, value)) = entries.next().await.context(BROKEN_OFF)? else { break };
                writeln!(out, "{}\t{}", Readable(&key), Readable(&value))?;
            }
        }
        Command::Export { stores, keys, source } => {
            let txn = source.open(&stores).await?;
            for store in &stores {
                let mut entries = Entries::new(&txn, store.clone(), keys.range());
                while let Some((key, value)) = entries.next().await.context(BROKEN_OFF)? {
                    let (key, value) = (Data::of(&key), Data::of(&value));
                    let line = Line { host: store.host, store: &store.name, key, value };
                    serde_json::to_writer(&mut out, &line).map_err(std::io::Error::from)?;
                    out.write_all(b"\n")?;
                }
            }
        }
    }
    out.flush()?;
    Ok(true)
}

impl Source {
    /// Only the opening is tried again, since what has been printed cannot be taken back.
    async fn open(&self, stores: &[StoreName]) -> Result<Transaction> {
        let host = self.connect(stores[0].host).await?.with_label("amalgam store");
        let host = host.with_timeout(Duration::from_secs(self.timeout_s));
        let (host, started) = (host.with_snapshot(stores.to_vec()), Instant::now());
        loop {
            let begun = tokio::time::timeout(PATIENCE, host.begin()).await;
            match begun.context("a store does not answer; `amalgam txns` may show which")? {
                Err(error) if error.is_transient() && started.elapsed() < PATIENCE => {
                    sleep(RETRY_PAUSE).await
                }
                begun => return Ok(begun?),
            }
        }
    }

    async fn connect(&self, nearest: Option<HostId>) -> Result<Host> {
        let mut sockets = self.daemons.sockets()?;
        sockets.sort_by_key(|(host, _)| *host != nearest);
        let mut connected = Err(anyhow::anyhow!("no daemon answers"));
        for (_, socket) in sockets {
            if connected.is_err() {
                let host = Host::connect(SocketPath::new(&socket)?.as_path()).await;
                connected = host.map_err(Into::into);
            }
        }
        connected
    }
}

impl Keys {
    fn range(&self) -> KeyRange {
        let range =
            KeyRange { start: self.from.clone().unwrap_or_default(), end: self.before.clone() };
        range.with_prefix(self.prefix.as_deref().unwrap_or_default())
    }
}

impl<'a> Data<'a> {
    fn of(bytes: &'a [u8]) -> Self {
        str::from_utf8(bytes)
            .map_or_else(|_| Self::Other { base64: BASE64.encode(bytes) }, Self::Text)
    }
}

fn store_name(text: &str) -> Result<StoreName, String> {
    let placed = text.split_once('/').and_then(|(host, name)| Some((host.parse().ok()?, name)));
    let store = placed.map_or_else(|| text.into(), StoreName::from);
    if store.name.is_empty() || store.host.is_none() && text.parse::<HostId>().is_ok() {
        return Err(format!("a store is {STORE}"));
    }
    Ok(store)
}
