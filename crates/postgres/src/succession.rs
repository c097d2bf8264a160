//! A service does not begin on a database, or take it over from another, without an operator's word.
//!
//! Only a service's own log says which commits its database must have. So a newcomer cannot tell whether
//! the database has gone back since its predecessor's last commit, and must know that it has had one. Each
//! service therefore *signs* with a row in the table of commits, which stays until a commit stands for it.
//!
//! One that takes over also leaves a row that names it as the *heir*, which keeps its predecessors out. And
//! it logs its signature like a commit, so that the database cannot go back to before the operator's word.
//!
//! All that is lost if the database goes back to before the move. So the heir first has its predecessor's log
//! *marked*. A service that finds a mark needs a word too, whatever its database shows. A log in another cluster
//! cannot be marked, so that service must *release* the database by itself. Either way a row then says that it is
//! *gone*, and no service starts while the database shows another that is not.
//!
//! A database with no row may be new, or may have gone back to before its first service. Nothing in it tells
//! which, so a newcomer needs a word for that too. The word names the newcomer, and so is of no use to the
//! next one that is started with the same settings.

use std::{collections::HashSet, time::Duration};

use amalgam::{Error, HostId, Lsn, Predecessor, server::Log};
use tokio::time::timeout;

use crate::{
    adapter::Adapter,
    connection::{Connection, Trouble, promptly},
    history::{self, History},
    names::{home_of, identity_of, place_of, tenure_of},
    record::column,
};

/// Followed by the heir's signature. There is at most one such row.
pub const HEIR: &str = "heir:";

/// Followed by the identity of a service that will not start again by itself.
const GONE: &str = "gone:";
const MARK_PATIENCE: Duration = Duration::from_secs(5);

/// Another service's row as the heir, or else the latest that is no bookmark. Earlier versions took over and left no heir.
/// All rows are of one age once a dump has been loaded. Then the heir counts, or else any other service.
const LAST: &str = "
    SELECT gid FROM public.amalgam_commits WHERE gid NOT LIKE 'gone:%'
       AND NOT (split_part(gid, ':', 4) LIKE '%-1' AND gid LIKE '%.0.0')
    ORDER BY gid LIKE 'heir:%' AND split_part(gid, ':', 3) <> $1 DESC, age(xmin)::bigint & 4294967295,
             gid LIKE 'heir:%' DESC, split_part(gid, ':', 2) = $1
    LIMIT 1";

/// The last row of each other service that is not gone.
const FORMERS: &str = "
    SELECT DISTINCT ON (split_part(gid, ':', 2)) gid, floor FROM public.amalgam_commits
    WHERE gid ~ '^amalgam:[0-9a-f]{32}:' AND split_part(gid, ':', 2) <> $1
      AND 'gone:' || split_part(gid, ':', 2) NOT IN (SELECT gid FROM public.amalgam_commits)
    ORDER BY split_part(gid, ':', 2), floor DESC";

/// The operator's words.
pub struct Warrant<'a> {
    /// The tenure that this service may follow.
    pub vouched: Option<&'a str>,
    /// The service that may be the first.
    pub adopter: Option<&'a str>,
    /// What this service would be called there.
    pub own_name: String,
    /// A successor's mark for which no word has been given yet, and that one's host.
    pub mark: Option<(Lsn, HostId)>,
    /// The former services that an earlier version has dealt with, each by its [`subject`].
    pub told: HashSet<u64>,
}

impl Warrant<'_> {
    /// Fails unless the service may have the database. Gives the name of the one that it follows there.
    pub async fn check(
        &self,
        connection: &Connection,
        identity: &str,
        is_newcomer: bool,
    ) -> Result<Option<String>, Trouble> {
        let rows = promptly(connection.query(LAST, &[&identity])).await?;
        match column::<&str>(&rows)?.first().map(|it| it.trim_start_matches(HEIR)) {
            Some(name) if identity_of(name) == identity => Ok(None),
            Some(name) if self.vouched == Some(&tenure_of(name)) => Ok(Some(name.to_owned())),
            Some(name) => Err(refusal(name)),
            None if !is_newcomer || self.adopter == Some(&self.own_name) => Ok(None),
            None => Err(Trouble::Unfit(format!(
                "the database shows no service's name, and this service is new to it. If it has never \
                 had a service, say Database::adopted_by({:?}), or --adopted-by. If it has, it may have been restored \
                 to before that one came, and lack its commits. Run that service on it once more, \
                 since it checks",
                self.own_name
            ))),
        }
    }

    /// For a database that shows no sign of a successor.
    fn check_mark(&self, identity: &str) -> Result<(), Trouble> {
        let Some((lsn, host)) = self.mark else { return Ok(()) };
        let word = format!("{identity}:followed:{lsn}");
        if self.vouched == Some(&word) {
            return Ok(());
        }
        Err(Trouble::Unfit(format!(
            "a service on host {host} has been told to take this service's database over, but the \
             database does not show that. It may have been restored to before then, and lack that \
             service's commits. Run that service on it once more, since it checks. If it never \
             served this database, or you give its commits up, say Database::taken_over_from({word:?}), or --taken-over-from"
        )))
    }
}

/// How a log of the earlier format names a former service, from that one's last row.
fn subject(gid: &str, floor: Lsn) -> u64 {
    let drawn = identity_of(gid).get(16..).and_then(|it| u64::from_str_radix(it, 16).ok());
    (1 << 63 | drawn.unwrap_or(0) & u64::MAX >> 2).wrapping_add(floor)
}

/// Has the log of the service that gave this name marked.
async fn follow(log: &Log, name: &str) -> Result<(), Trouble> {
    let place = place_of(name);
    let answer = match home_of(name) {
        Some((service, host)) => timeout(MARK_PATIENCE, log.follow(host, service)).await,
        None => Ok(Ok(Predecessor::Unknown)),
    };
    let advice = format!(
        "If the one that had this database is in another cluster, run amalgam_postgres::release in its \
         place there. If it can never reach this database, because that cluster is destroyed or this \
         is a copy, run `{}`",
        gone(identity_of(name))
    );
    match answer {
        Ok(Ok(Predecessor::Told)) => Ok(()),
        Ok(Ok(Predecessor::Running)) => Err(Trouble::Taken(format!(
            "{place} is running, and must be stopped before it can be followed. {advice}"
        ))),
        Ok(Ok(Predecessor::Unknown)) => {
            Err(Trouble::Unfit(format!("this cluster has had no {place}. {advice}")))
        }
        Ok(Err(Error::Refused(why))) => Err(Trouble::Unfit(format!(
            "this service may not follow {place}: {why}. Name its user there until it has moved"
        ))),
        _ => Err(Trouble::Away(
            "the host of the database's last service does not answer. Bring it back, or remove it",
        )),
    }
}

/// The statement that says that this service is gone.
pub fn gone(identity: &str) -> String {
    history::row(&format!("{GONE}{identity}"), 0) + " ON CONFLICT DO NOTHING"
}

/// Takes the database, if it is this service's or may become so.
pub async fn sign(adapter: &Adapter, log: &Log, warrant: &Warrant<'_>) -> Result<(), Trouble> {
    let Adapter { names, promises, .. } = adapter;
    let connection = adapter.control.connection().await?;
    let (voted, history) = (promises.voted(), History::read(adapter, &connection).await?);
    history.check(adapter, &voted)?;
    // An heir is a newcomer until it has logged its signature.
    let is_newcomer = warrant.vouched.is_some() && voted.is_empty();
    // The row of a prepared transaction does not show yet, but no other service has come since its vote.
    let is_at_work = voted.iter().any(|(gid, _)| history.prepared.contains_key(gid));
    let predecessor = match is_at_work && history.heir.is_none() {
        true => None,
        false => warrant.check(&connection, names.identity(), is_newcomer).await?,
    };
    if predecessor.is_none() {
        warrant.check_mark(names.identity())?;
    }
    history.check_log(adapter, &voted)?;
    history.check_is_latest_run()?;
    let own = names.identity();
    let mut script = format!("DELETE FROM public.amalgam_commits WHERE gid = '{GONE}{own}'; ");
    for former in promptly(connection.query(FORMERS, &[&own])).await? {
        let (gid, floor) = (former.get(0)?, former.get::<i64>(1)? as Lsn);
        if predecessor.is_some() || !warrant.told.contains(&subject(gid, floor)) {
            follow(log, gid).await?;
        }
        script += &format!("{}; ", gone(identity_of(gid)));
    }

    let is_heir = predecessor.is_some() || history.heir.is_some();
    let is_logged = voted.iter().any(|(_, promise)| promise.is_committed() && promise.has_row);
    if predecessor.is_none() && history.has_rows() && (is_logged || !is_heir) {
        return connection.script(&script).await;
    }
    let signature = names.signature(adapter.place.host);
    script += &format!("{} ON CONFLICT DO NOTHING", history::row(&signature, 0));
    if predecessor.is_some() {
        let heir = history::row(&format!("{HEIR}{signature}"), 0);
        script += &format!("; DELETE FROM public.amalgam_commits WHERE gid LIKE '{HEIR}%'; {heir}");
    }
    connection.script(&script).await?;
    if is_heir {
        promises.note_commit(&signature);
    }
    Ok(())
}

/// For a service that has found this name of another.
pub fn refusal(name: &str) -> Trouble {
    Trouble::Unfit(format!(
        "the database was last served by {}, and only that service's log knows which commits it must \
         have. If that service has stopped for good, and the database has not been restored or failed \
         over to a standby that lagged since it last served, say Database::taken_over_from({:?}), or --taken-over-from. If \
         you are not sure, run that service on this database once more, since it checks. Its host must \
         be up or have been removed, or the move waits",
        place_of(name),
        tenure_of(name)
    ))
}
