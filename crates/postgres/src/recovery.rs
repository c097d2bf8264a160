//! How a run begins: it reads its promises from the log, and keeps them before it takes a call.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use amalgam::{Error, Reason, Result, server::Start};
use tokio::time::Instant;

use crate::{
    Database,
    adapter::Adapter,
    connection::{Address, Trouble},
    control::Control,
    history,
    janitor::{self, Janitor},
    names::{self, Names},
    pool::Pool,
    promises::{Promise, Promises, TOLD},
    reasons::{Place, reason},
    succession::{self, Warrant},
    watch::Watch,
};

const PAUSE: Duration = Duration::from_millis(50);
/// The sessions of a service that has just stopped take a moment to end.
const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
/// A header is this, the identity in our names, a space, and the origin of the database.
const HEADER: &str = "postgres ";
/// The operator has given a word for every successor's mark before this record.
const RESUMED: &str = "resumed";

pub async fn recover(start: Start, service: &str, database: &Database) -> Result<Adapter> {
    let Start { host, log, in_doubt, waits, .. } = start;
    let (mut known, mut promises, mut resumed) = (None, HashMap::new(), 0);
    let mut told = HashSet::new();
    let mut records = log.scan(log.tail());
    while let Some(record) = records.next().await? {
        let text = String::from_utf8_lossy(&record.data);
        if let Some(header) = text.strip_prefix(HEADER).and_then(|rest| rest.split_once(' ')) {
            known = Some((header.0.to_owned(), header.1.to_owned()));
        } else if text == RESUMED {
            resumed = record.lsn;
        } else if let Some(Ok(subject)) = text.strip_prefix(TOLD).map(str::parse) {
            told.insert(subject);
        } else if !record.aborted {
            promises.extend(Promise::read(&record, &in_doubt));
        }
    }
    if known.is_none() && log.next() > log.tail() {
        return Err(Error::Unrecoverable(format!("{service:?} has another kind of server's log")));
    }

    // The word that a name was given before it was retired is not for its new log.
    let own_name = match (names::place(host, service), log.tail()) {
        (place, tail) if known.is_none() && tail > 0 => format!("{place}+{tail}"),
        (place, _) => place,
    };
    let (vouched, adopter) = (database.predecessor.as_deref(), database.adopter.as_deref());
    let mark = records.last_mark().filter(|&(lsn, _)| lsn > resumed);
    let late_marks =
        Vec::from_iter(records.late_marks().iter().copied().filter(|it| it.0 > resumed));
    let is_marked = mark.is_some() || !late_marks.is_empty();
    let warrant = Warrant { vouched, adopter, own_name, mark, late_marks };
    let (identity, origin) = known.unzip();
    let mut address = Address {
        config: database.config.clone(),
        origin: origin.filter(|_| !database.has_moved),
        identity: identity.clone().unwrap_or_default(),
        application: None,
        latest_server: Default::default(),
    };
    let (origin, drawn) = persist(|| introduce(&address, &warrant)).await?;
    let identity = identity.unwrap_or(drawn);
    let header = format!("{HEADER}{identity} {origin}");
    let names = Names::new(identity.clone(), log.write(None, header.clone())?, host, service);
    log.force().await?;

    address = Address {
        origin: Some(origin),
        identity,
        application: Some(names.application()),
        ..address
    };
    let adapter = Adapter {
        place: Place { host, service: service.to_owned() },
        locks_reads: database.locks_reads,
        names,
        promises: Promises::new(log.clone(), header, promises, told),
        pool: Pool::new(address.clone(), database.connections),
        control: Control::new(address.clone()),
        janitor: Janitor::new(Control::new(address)),
        watch: Watch::new(waits),
        parts: Default::default(),
        cut_short: Default::default(),
    };
    if let Some(lost) = database.lost {
        persist(|| history::write_off(&adapter, lost)).await?;
    }
    persist(|| succession::sign(&adapter, &log, &warrant)).await?;
    if is_marked {
        log.write(None, RESUMED)?;
    }
    // Only now, or the tail would pass a mark that has had no word.
    if database.lost.is_some() {
        adapter.promises.checkpoint()?;
    }
    log.force().await?;
    persist(|| janitor::sweep(&adapter)).await?;
    Ok(adapter)
}

/// The database's origin, and an identity for a service that has none yet. Such a newcomer is refused before
/// it writes to its log, so that it is still one at its next start.
async fn introduce(address: &Address, warrant: &Warrant<'_>) -> Result<(String, String), Trouble> {
    let connection = address.connect().await?;
    let draw = "SELECT replace(gen_random_uuid()::text, '-', '')";
    let drawn: String = connection.client.query_typed_one(draw, &[]).await?.get(0);
    if address.identity.is_empty() {
        warrant.check(&connection, &drawn, true).await?;
    }
    Ok((connection.origin, drawn))
}

/// Waits for a database that is away, but not for one that turns us down.
async fn persist<T, F>(work: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T, Trouble>>,
{
    let (mut has_warned, mut taken_since) = (false, None);
    loop {
        match work().await {
            Ok(done) => return Ok(done),
            Err(trouble)
                if matches!(trouble, Trouble::Unfit(_)) || reason(&trouble) == Reason::Vetoed =>
            {
                return Err(Error::Unrecoverable(trouble.to_string()));
            }
            Err(Trouble::Taken(why)) => {
                if taken_since.get_or_insert_with(Instant::now).elapsed() > RIVAL_PATIENCE {
                    return Err(Error::Unrecoverable(why));
                }
            }
            Err(trouble) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%trouble, "waiting to start");
            }
            Err(_) => {}
        }
        tokio::time::sleep(PAUSE).await;
    }
}
