//! What the adapter remembers of a table is never used once the catalog has changed.

use crate::{
    fleet::{Fleet, bump, sql},
    isolation::is_free,
};

const SCHEMA: &str = "
    CREATE SCHEMA odd; SET search_path = odd, public;
    CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN sum(n) FROM cells; END';
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM total(); RETURN NEW; END';
    CREATE FUNCTION one() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1; END';
    CREATE DOMAIN amount AS bigint;
    CREATE TABLE notes (id int PRIMARY KEY, n bigint); INSERT INTO notes VALUES (0, 0);
    CREATE TABLE filled (n bigint DEFAULT one());
    CREATE TABLE limited (n amount)";
const PATH: &str = "SET LOCAL search_path = early, odd, public";
const READ: &str = "SELECT n FROM notes WHERE id = 0";
const WRITE: &str = "UPDATE notes SET n = 1 WHERE id = 0";
const TRIGGER: &str =
    "CREATE TRIGGER fill BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION fill()";
const REPLACE: &str =
    "CREATE OR REPLACE FUNCTION odd.one() RETURNS bigint LANGUAGE sql AS 'SELECT total()'";

/// Each statement is keyed at first, and reads `cells` once its change has been made.
const CHANGES: [(&str, &str); 9] = [
    (WRITE, TRIGGER),
    (WRITE, "ALTER TABLE notes ADD CHECK (total() >= 0)"),
    (WRITE, "CREATE RULE also AS ON UPDATE TO notes DO ALSO SELECT total()"),
    (READ, "DO 'BEGIN DROP TABLE notes; CREATE VIEW notes AS SELECT 0 AS id, total() AS n; END'"),
    (
        READ,
        "DO 'BEGIN ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; \
         CREATE POLICY open ON notes USING (total() >= 0); END'",
    ),
    ("SELECT one() FROM notes WHERE id = 0", REPLACE),
    ("INSERT INTO filled VALUES (DEFAULT)", REPLACE),
    (
        "INSERT INTO limited VALUES (5)",
        "ALTER DOMAIN amount ADD CHECK (VALUE >= total()) NOT VALID",
    ),
    (
        "SELECT n::amount + 0 FROM notes WHERE id = 0",
        "ALTER DOMAIN amount ADD CHECK (VALUE >= total()) NOT VALID",
    ),
];

/// The service has one connection, which has run the statement in earlier transactions if it `is_known`.
async fn prepare(fleet: &Fleet, statement: &str, is_known: bool) {
    let schema = format!("DROP SCHEMA IF EXISTS odd CASCADE; {SCHEMA}");
    fleet.bypass(1).await.batch_execute(&schema).await.unwrap();
    for _ in 0..if is_known { 3 } else { 0 } {
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("{PATH}\n{statement}")).await.expect(statement);
        assert!(is_free(fleet, &bump(0)).await);
    }
}

async fn start() -> Fleet {
    let fleet = Fleet::start(1).await;
    let grant = "GRANT CREATE ON DATABASE postgres TO clerk";
    fleet.session(1, "postgres").await.batch_execute(grant).await.unwrap();
    fleet
}

#[tokio::test]
async fn a_change_that_another_session_makes_is_seen_by_the_next_statement() {
    let fleet = start().await;
    for (statement, change) in CHANGES {
        prepare(&fleet, statement, true).await;
        fleet.bypass(1).await.batch_execute(&format!("{PATH}; {change}")).await.unwrap();
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("{PATH}\n{statement}")).await.expect(change);
        assert!(!is_free(&fleet, &bump(0)).await, "{statement} after {change}");
    }
}

/// The statement is first parsed in that same transaction, or else in an earlier one.
#[tokio::test]
async fn a_change_that_the_transaction_makes_is_seen_by_its_next_statement() {
    let fleet = start().await;
    for ((statement, change), is_known) in
        CHANGES.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        prepare(&fleet, statement, is_known).await;
        let txn = fleet.begin().await;
        let lines = format!("{PATH}\n{statement}\n{statement}\nunlocked {change}\n{statement}");
        sql(&txn, 1, &lines).await.expect(change);
        assert!(!is_free(&fleet, &bump(0)).await, "{statement} after {change}");
    }
}

#[tokio::test]
async fn a_trigger_that_is_made_while_a_statement_waits_for_its_table_is_seen() {
    let fleet = start().await;
    for is_known in [false, true] {
        prepare(&fleet, WRITE, is_known).await;
        let (session, txn) = (fleet.bypass(1).await, fleet.begin().await);
        session.batch_execute(&format!("BEGIN; {PATH}; {TRIGGER}")).await.unwrap();
        let commit = async {
            fleet.wait_until_blocked(1, 1).await;
            session.batch_execute("COMMIT").await.unwrap();
        };
        let lines = format!("{PATH}\n{WRITE}");
        tokio::join!(sql(&txn, 1, &lines), commit).0.unwrap();
        assert!(!is_free(&fleet, &bump(0)).await);
    }
}

#[tokio::test]
async fn a_statement_whose_table_has_lost_its_key_or_been_hidden_locks_the_table() {
    let fleet = start().await;
    for (change, table) in [
        ("ALTER TABLE odd.notes DROP CONSTRAINT notes_pkey", "odd.notes"),
        ("CREATE SCHEMA early; CREATE TABLE early.notes AS TABLE odd.notes", "early.notes"),
    ] {
        prepare(&fleet, READ, true).await;
        fleet.bypass(1).await.batch_execute(change).await.unwrap();
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("{PATH}\n{READ}")).await.unwrap();
        assert!(!is_free(&fleet, &format!("INSERT INTO {table} VALUES (0, 1)")).await, "{change}");
    }
}

#[tokio::test]
async fn a_role_with_rights_to_some_columns_can_run_a_statement_that_another_has_run() {
    let fleet = Fleet::start(1).await;
    let tenant =
        "CREATE ROLE tenant; GRANT SELECT, UPDATE (n) ON cells TO tenant; GRANT tenant TO clerk";
    fleet.session(1, "postgres").await.batch_execute(tenant).await.unwrap();
    for role in ["NONE", "NONE", "NONE", "tenant", "tenant", "NONE"] {
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("SET LOCAL ROLE {role}\n{}", bump(0))).await.unwrap();
        txn.commit().await.unwrap();
    }
    assert_eq!(fleet.read(1, 0).await, 6);
}
