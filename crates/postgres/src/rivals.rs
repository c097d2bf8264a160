//! A database has one service at a time.
//!
//! A second one would know neither what the first has promised, nor who waits for whom there. So no
//! connection is used while another service has a session or a prepared transaction. Each shows its
//! own name before it looks for others, so of two that come at once at least one sees the other.

use tokio_postgres::{Client, types::Type};

use crate::{connection::Trouble, record::Record};

const SESSIONS: &str = "SELECT application_name AS name, usesysid AS role, pid::text AS label
                        FROM pg_stat_activity WHERE datname = current_database()";
const PREPARED: &str =
    "SELECT gid AS name, to_regrole(quote_ident(owner))::oid AS role, gid AS label
                        FROM pg_prepared_xacts WHERE database = current_database()";

/// Gives the connection its name, if it has one, unless the database is taken.
pub async fn claim(client: &Client, identity: &str, name: Option<&str>) -> Result<(), Trouble> {
    // A service that is turned away here has not shown its name, and so disturbs nobody.
    check(client, identity).await?;
    let Some(name) = name else { return Ok(()) };
    client.batch_execute(&format!("SET application_name = '{name}'")).await?;
    check(client, identity).await
}

/// Sessions come first, because one may prepare a transaction and then end.
async fn check(client: &Client, identity: &str) -> Result<(), Trouble> {
    if let Some(pids) = find(client, SESSIONS, identity).await? {
        return Err(Trouble::Taken(format!(
            "another service is using this database, in the sessions with the pids {pids}. Give \
             each service a database of its own. If the other is dead, end those sessions"
        )));
    }
    if let Some(gids) = find(client, PREPARED, identity).await? {
        return Err(Trouble::Taken(format!(
            "another service has left transactions prepared in this database: {gids}. Run that \
             service until it has finished them. If it is gone for good, give the end of each name \
             to `amalgam outcome`, and run COMMIT PREPARED or ROLLBACK PREPARED as that says"
        )));
    }
    Ok(())
}

/// Anybody can take any name, so only a role that could be a service here counts.
async fn find(client: &Client, among: &str, identity: &str) -> Result<Option<String>, Trouble> {
    let find = format!(
        "SELECT string_agg(label, ', ') FROM ({among}) AS them, pg_class AS commits
         WHERE commits.oid = 'public.amalgam_commits'::regclass
           AND name ~ '^amalgam:[0-9a-f]{{32}}:' AND split_part(name, ':', 2) <> $1
           AND (has_table_privilege(role, commits.oid, 'INSERT') OR pg_has_role(role, relowner, 'MEMBER'))"
    );
    Record::from(client.query_typed_one(&find, &[(&identity, Type::TEXT)]).await?).get(0)
}
