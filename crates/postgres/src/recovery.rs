//! How a run begins: it reads its promises from the log, and keeps them before it takes a call.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use amalgam::{Error, HostId, Lsn, Reason, Result, server::Start};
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
    promises::{Promise, Promises},
    reasons::{Place, reason},
    restores::{Known, Restores},
    succession::{self, Warrant},
    timelines::{Served, Timelines},
    watch::Watch,
};

const PAUSE: Duration = Duration::from_millis(50);
/// The sessions of a service that has just stopped take a moment to end.
const RIVAL_PATIENCE: Duration = Duration::from_secs(2);
/// A header is this, the identity in our names, a space, and the origin of the database.
const HEADER: &str = "postgres/2 ";
/// The same from a version that may have been followed without a mark.
const EARLIER_HEADER: &str = "postgres ";
/// In a log of that format, a former service that needs no further mark. Only versions with marks wrote this.
const TOLD: &str = "told ";
/// The operator has given a word for every successor's mark before this record.
const RESUMED: &str = "resumed";
/// The service has given its database up for good.
const RELEASED: &str = "released";

/// What a service's log says.
#[derive(Default)]
struct Logged {
    /// Its identity, and the origin of its database.
    known: Option<(String, String)>,
    is_of_this_format: bool,
    promises: HashMap<String, Promise>,
    served: Served,
    tables: Known,
    told: HashSet<u64>,
    /// A successor's mark for which no word has been given yet, and that one's host.
    mark: Option<(Lsn, HostId)>,
    is_released: bool,
}

impl Logged {
    async fn read(Start { log, in_doubt, .. }: &Start) -> Result<Self> {
        let (mut logged, mut resumed) = (Self::default(), 0);
        let mut records = log.scan(log.tail());
        while let Some(record) = records.next().await? {
            let text = String::from_utf8_lossy(&record.data);
            let header = text.strip_prefix(HEADER).or_else(|| text.strip_prefix(EARLIER_HEADER));
            if let Some((identity, origin)) = header.and_then(|rest| rest.split_once(' ')) {
                logged.known = Some((identity.to_owned(), origin.to_owned()));
                logged.is_of_this_format = text.starts_with(HEADER);
            } else if let Some(served) = Served::read(&text) {
                logged.served = served;
            } else if text == RESUMED {
                resumed = record.lsn;
            } else if text == RELEASED {
                logged.is_released = true;
            } else if let Some(Ok(subject)) = text.strip_prefix(TOLD).map(str::parse) {
                logged.told.insert(subject);
            } else if !record.aborted
                && Promise::read_tables(&text, &mut logged.promises).is_none()
                && logged.tables.read(&text, in_doubt).is_none()
            {
                logged.promises.extend(Promise::read(&record, in_doubt));
            }
        }
        logged.mark = records.last_mark().filter(|it| it.0 > resumed);
        Ok(logged)
    }

    /// A service may have been followed without a mark, unless it ran under a version that left marks. Its log
    /// shows that, or its program does, since `adopted_by` came with them.
    fn check_format(&self, place: &str, database: &Database) -> Result<()> {
        let is_named =
            database.adopter.as_ref().is_some_and(|it| it.split('+').next() == Some(place));
        if self.known.is_none() || self.is_of_this_format || !self.told.is_empty() || is_named {
            return Ok(());
        }
        Err(Error::Unrecoverable(format!(
            "this service last ran under a version in which another could take its database over \
             without telling it. If one did, `amalgam retire` this service. If no other has had the \
             database since, say Database::adopted_by({place:?}), or --adopted-by"
        )))
    }
}

pub async fn recover(start: Start, service: &str, database: &Database) -> Result<Adapter> {
    let logged = Logged::read(&start).await?;
    if logged.is_released {
        return Err(Error::Unrecoverable(format!(
            "{service:?} has released its database for good. To use the name again, `amalgam retire` it"
        )));
    }
    resume(start, logged, service, database).await
}

/// The log comes first, so the database never says that a service is gone which may yet start.
pub async fn release(start: Start, service: &str, database: &Database) -> Result<()> {
    let (logged, log) = (Logged::read(&start).await?, start.log.clone());
    if logged.known.is_none() {
        return Err(Error::Unrecoverable(format!("{service:?} has had no database on this host")));
    }
    let adapter = resume(start, logged, service, database).await?;
    if !adapter.promises.is_caught_up() {
        let why = "the service has a transaction in doubt. Run it until that has ended";
        return Err(Error::Unrecoverable(why.into()));
    }
    log.write(None, RELEASED)?;
    log.force().await?;
    let gone = succession::gone(adapter.names.identity());
    persist(|| async { adapter.control.connection().await?.script(&gone).await }).await
}

async fn resume(
    start: Start,
    logged: Logged,
    service: &str,
    database: &Database,
) -> Result<Adapter> {
    let Start { host, log, waits, .. } = start;
    logged.check_format(&names::place(host, service), database)?;
    let Logged { known, promises, served, tables, told, mark, .. } = logged;
    if known.is_none() && log.next() > log.tail() {
        return Err(Error::Unrecoverable(format!("{service:?} has another kind of server's log")));
    }

    // The word that a name was given before it was retired is not for its new log.
    let own_name = match (names::place(host, service), log.tail()) {
        (place, tail) if known.is_none() && tail > 0 => format!("{place}+{tail}"),
        (place, _) => place,
    };
    let (vouched, adopter) = (database.predecessor.as_deref(), database.adopter.as_deref());
    let warrant = Warrant { vouched, adopter, own_name, mark, told };
    let (identity, origin) = known.unzip();
    let origin = origin.filter(|_| !database.has_moved);
    let mut address = Address {
        timelines: Arc::new(Timelines::new(log.clone(), origin.as_ref().map(|_| served))),
        config: database.config.clone(),
        tls: database.tls.clone(),
        origin,
        identity: identity.clone().unwrap_or_default(),
        application: None,
        latest_server: Default::default(),
        era: Default::default(),
        declared: database.declared.clone(),
        // A new table would be in the way of a dump that is about to bring the right one.
        needs_table: history::lacking(
            promises.iter().filter(|(_, it)| it.is_committed() && it.has_row),
        )
        .filter(|_| database.lost.is_none()),
    };
    let (origin, drawn) = persist(|| introduce(&address, &warrant, log.next())).await?;
    let identity = identity.unwrap_or(drawn);
    let header = format!("{HEADER}{identity} {origin}");
    let run = log.write(None, header.clone())?;
    let names = Names::new(identity.clone(), run, host, service);
    log.force().await?;

    address = Address {
        origin: Some(origin),
        identity,
        application: Some(names.application()),
        needs_table: Some(
            "public.amalgam_commits has gone. Restore the database, or start the service again"
                .into(),
        ),
        ..address
    };
    let adapter = Adapter {
        place: Place { host, service: service.to_owned() },
        locks_reads: database.locks_reads,
        names,
        promises: Promises::new(log.clone(), header, promises, address.era.clone()),
        restores: Restores::new(log.clone(), tables),
        timelines: address.timelines.clone(),
        pool: Pool::new(address.clone(), database.connections),
        control: Control::new(address.clone()),
        janitor: Janitor::new(Control::new(address)),
        watch: Watch::new(waits),
        claims: Default::default(),
        texts: Default::default(),
        parts: Default::default(),
        cut_short: Default::default(),
    };
    if let Some(lost) = database.lost {
        persist(|| history::write_off(&adapter, lost)).await?;
    }
    persist(|| succession::sign(&adapter, &log, &warrant)).await?;
    if mark.is_some() {
        log.write(None, RESUMED)?;
    }
    log.force().await?;
    persist(|| janitor::sweep(&adapter)).await?;
    persist(|| janitor::leave_bookmark(&adapter, Some(run))).await?;
    // Only now, or the tail would pass a mark that has had no word, or be held back by a commit that is still open.
    if database.lost.is_some() {
        adapter.checkpoint()?;
        log.force().await?;
    }
    persist(|| async {
        history::shut_out_earlier_versions(&*adapter.control.connection().await?).await
    })
    .await?;
    Ok(adapter)
}

/// The database's origin, and an identity for a service that has none yet. Such a newcomer is refused before
/// it writes to its log, so that it is still one at its next start. So is a service whose log is too short.
async fn introduce(
    address: &Address,
    warrant: &Warrant<'_>,
    end: Lsn,
) -> Result<(String, String), Trouble> {
    let connection = address.connect().await?;
    let draw = "SELECT replace(gen_random_uuid()::text, '-', '')";
    let drawn: String = connection.value(draw, &[]).await?;
    if address.identity.is_empty() {
        warrant.check(&connection, &drawn, true).await?;
    } else {
        history::check_bookmark(&connection, &address.identity, end).await?;
    }
    Ok((connection.origin, drawn))
}

/// Waits for a database that is away, but not for one that turns us down.
async fn persist<T, F>(work: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T, Trouble>>,
{
    let (mut complaint, mut taken_since) = (None, None);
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
            Err(trouble) if complaint.replace(trouble.to_string()) != complaint => {
                tracing::warn!(%trouble, "waiting to start");
            }
            Err(_) => {}
        }
        tokio::time::sleep(PAUSE).await;
    }
}
