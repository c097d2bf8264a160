//! No statement reads in a process whose locks the adapter cannot see.

use amalgam::Reason;

use crate::{
    fleet::{Fleet, bump, sql},
    isolation::is_free,
};

/// The planner then gives all of a scan to workers, as it does with a large table whose rows the leader never reaches.
const EAGER: &str = "SET LOCAL parallel_setup_cost = 0
                     SET LOCAL parallel_tuple_cost = 0
                     SET LOCAL min_parallel_table_scan_size = 0
                     SET LOCAL parallel_leader_participation = off";
const SCHEMA: &str = "
    CREATE TABLE notes WITH (parallel_workers = 2) AS SELECT generate_series(1, 100) AS id;
    CREATE FUNCTION cell(int) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
        AS 'BEGIN RETURN n FROM cells WHERE id = $1 % 1; END'";
const READ: &str = "SELECT sum(cell(id)) FROM notes";
const ON: &str = "SET max_parallel_workers_per_gather = 2 SET max_parallel_workers = 8";

fn function(settings: &str, body: &str) -> String {
    format!(
        "CREATE FUNCTION odd.total() RETURNS numeric LANGUAGE plpgsql {settings} AS $f${body}$f$"
    )
}

async fn start() -> Fleet {
    let fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute(SCHEMA).await.unwrap();
    let admin = "GRANT CREATE ON DATABASE postgres TO clerk; CREATE EXTENSION dblink;
                 GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO clerk";
    fleet.session(1, "postgres").await.batch_execute(admin).await.unwrap();
    fleet
}

#[tokio::test]
async fn a_table_that_a_parallel_worker_would_read_is_locked() {
    let fleet = start().await;
    let body = format!("DECLARE s numeric; BEGIN EXECUTE '{READ}' INTO s; RETURN s; END");
    let planned = function("SET max_parallel_workers_per_gather = 2", &body);
    fleet.bypass(1).await.batch_execute(&format!("CREATE SCHEMA odd; {planned}")).await.unwrap();
    for read in [
        READ,
        &format!("SET LOCAL max_parallel_workers = 8\n{READ}"),
        &format!("SELECT 1\nRESET ALL\n{EAGER}\n{READ}"),
        &format!("unlocked SELECT set_config('max_parallel_workers', '8', true)\n{READ}"),
        &format!("CREATE TABLE sums AS {READ}"),
        "SELECT odd.total()",
    ] {
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("{EAGER}\n{read}")).await.unwrap();
        assert!(!is_free(&fleet, &bump(0)).await, "{read}");
        txn.abort();
        fleet.settle().await;
    }
}

#[tokio::test]
async fn a_statement_that_may_start_workers_or_a_session_by_itself_is_vetoed() {
    let fleet = start().await;
    let around = |before: &str, after: &str| {
        format!(
            "DECLARE s numeric; BEGIN {before}; EXECUTE '{READ}' INTO s; {after}; RETURN s; END"
        )
    };
    let gather = "SET max_parallel_workers_per_gather = 2";
    let clause = function(ON, &around("NULL", "NULL"));
    let (on, off) = ("SET LOCAL max_parallel_workers = 8", "SET LOCAL max_parallel_workers = 0");
    let made_up = "PERFORM set_config('max_parallel_' || 'workers', '8', true)";
    let (call, insert) = ("SELECT odd.total()", "INSERT INTO odd.sums VALUES (0)");
    let address = fleet.address(1);
    let link = format!(
        "SELECT n FROM dblink_connect_u($${address}$$), dblink('TABLE cells') AS t (id int, n bigint)"
    );
    for (schema, read) in [
        (clause.clone(), call),
        (function(gather, &around(on, off)), call),
        (function(gather, &around(made_up, "NULL")), call),
        (function("", &around("RESET ALL", "NULL")), call),
        (String::new(), &*format!("DO $f$BEGIN {on}; {gather}; PERFORM ({READ}); {off}; END$f$")),
        (format!("{clause}; CREATE VIEW odd.a AS {call}; CREATE VIEW odd.b AS TABLE odd.a"), "TABLE odd.b"),
        (
            format!("{clause}; CREATE FUNCTION odd.outer() RETURNS numeric LANGUAGE sql AS '{call}'"),
            "SELECT odd.outer()",
        ),
        (format!("{clause}; CREATE TABLE odd.sums (id int, n numeric DEFAULT odd.total())"), insert),
        (
            format!(
                "{clause}; CREATE TABLE odd.sums (n numeric);
                 CREATE FUNCTION odd.fill() RETURNS trigger LANGUAGE plpgsql
                     AS 'BEGIN NEW.n = odd.total(); RETURN NEW; END';
                 CREATE TRIGGER fill BEFORE INSERT ON odd.sums FOR EACH ROW EXECUTE FUNCTION odd.fill()"
            ),
            insert,
        ),
        (String::new(), &*link),
    ] {
        let session = fleet.bypass(1).await;
        session.batch_execute(&format!("CREATE SCHEMA odd; {schema}")).await.unwrap();
        let txn = fleet.begin().await;
        sql(&txn, 1, "SELECT sum(n) FROM cells").await.expect("other statements go on");
        sql(&txn, 1, &format!("{EAGER}\nunlocked {read}")).await.expect(read);
        let error = sql(&txn, 1, read).await.expect_err(&format!("{schema}: {read}"));
        assert_eq!(error.reason(), Some(Reason::Vetoed));
        assert!(error.to_string().contains("cannot be locked"), "{error}");
        session.batch_execute("DROP SCHEMA odd CASCADE").await.unwrap();
    }
}

#[tokio::test]
async fn a_second_session_behind_a_computed_name_is_vetoed() {
    let fleet = Fleet::start(2).await;
    let admin = "CREATE EXTENSION dblink; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO clerk";
    fleet.session(1, "postgres").await.batch_execute(admin).await.unwrap();
    let read = format!(
        "DO $a$BEGIN EXECUTE 'SELECT db' || 'link_connect_u($1)' USING $${}$$; \
         EXECUTE 'SELECT n FROM db' || 'link(''TABLE cells'') AS t (id int, n bigint)'; END$a$",
        fleet.address(1)
    );
    let txn = fleet.begin().await;
    assert!(
        sql(&txn, 1, &read).await.is_err() || !is_free(&fleet, &bump(0)).await,
        "its read is not locked"
    );
}
