//! For each read, and each write that changes its answer, the write must wait.

use std::time::Duration;

use amalgam::Reason;
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    fleet::{Fleet, sql},
    isolation::is_free,
};

/// Whether this write waits for a transaction that has made this read.
pub async fn waits(fleet: &Fleet, read: &str, write: &str) -> bool {
    let reader = fleet.begin().await;
    sql(&reader, 1, read).await.expect(read);
    let writer = fleet.hosts[0].with_timeout(Duration::from_secs(20)).begin().await.unwrap();
    let written = sql(&writer, 1, &format!("SET LOCAL lock_timeout = 1\n{write}")).await;
    written
        .inspect_err(|it| assert_eq!(it.reason(), Some(Reason::Conflict), "{write}: {it}"))
        .is_err()
}

/// Each `#` is a value of the key, and `@` is the table.
const READS: [&str; 12] = [
    "SELECT n FROM @ WHERE k = #",
    "SELECT n FROM @ WHERE k = # AND n > 0",
    "SELECT n FROM @ WHERE k IN (#, #, #)",
    "SELECT n FROM @ WHERE k IN (#, #, #) ORDER BY k LIMIT 1",
    "SELECT count(*) FROM @ WHERE k IN (#, #)",
    "SELECT n FROM @ WHERE (k, n) IN ((#, 0), (#, 1))",
    "SELECT n FROM @ WHERE k = # OR k = #",
    "SELECT n FROM @ WHERE k >= # FOR UPDATE",
    "UPDATE @ SET n = n + 1 WHERE k IN (#, #) RETURNING n",
    "DELETE FROM @ WHERE k = # AND n = 1 RETURNING n",
    "INSERT INTO @ VALUES (#, 5), (#, 6) ON CONFLICT DO NOTHING RETURNING n",
    "INSERT INTO @ AS t VALUES (#, 5) ON CONFLICT (k) DO UPDATE SET n = 7 WHERE t.n = 1 RETURNING n",
];
const WRITES: [&str; 5] = [
    "INSERT INTO @ VALUES (#, 1)",
    "INSERT INTO @ SELECT #, 1",
    "UPDATE @ SET n = 1 WHERE k = #",
    "UPDATE @ SET k = # WHERE k = #",
    "DELETE FROM @ WHERE k = #",
];
/// Types of keys, each with a cast that drivers add.
const KINDS: [(&str, &str); 5] = [
    ("int", "bigint"),
    ("text", "varchar"),
    ("char(3)", "varchar"),
    ("numeric", "int"),
    ("code", "text"),
];

#[tokio::test]
async fn a_generated_write_that_changes_the_answer_of_a_read_waits_for_it() {
    let (fleet, random) = (Fleet::start(4).await, &mut SmallRng::seed_from_u64(1));
    let direct = fleet.bypass(1).await;
    fleet.alter("CREATE DOMAIN code AS text").await;
    for (number, (kind, cast)) in KINDS.into_iter().enumerate() {
        let table = format!("t{number}");
        fleet.alter(&format!("CREATE TABLE {table} (k {kind} PRIMARY KEY, n int); INSERT INTO {table} VALUES ('1', 0), ('3', 0)")).await;
        let mut draw = |forms: &[&str]| {
            let mut text = forms.choose(random).unwrap().replace('@', &table);
            let cast = [String::new(), format!("::{cast}")].choose(random).unwrap().clone();
            while text.contains('#') {
                text = text.replacen(
                    '#',
                    &format!("'{}'{cast}", [1, 2, 3, 4].choose(random).unwrap()),
                    1,
                );
            }
            text
        };
        let mut tried = 0;
        while tried < 40 {
            let (read, write) = (draw(&READS), draw(&WRITES));
            let mut answers = Vec::new();
            for first in ["", &write] {
                if direct.batch_execute(&format!("BEGIN; {first}")).await.is_ok() {
                    let all =
                        format!("WITH r AS ({read}) SELECT concat(array_agg(r ORDER BY r)) FROM r");
                    answers
                        .push(direct.query_one(&all, &[]).await.expect(&read).get::<_, String>(0));
                }
                direct.batch_execute("ROLLBACK").await.unwrap();
            }
            if answers.last() != answers.first() {
                assert!(waits(&fleet, &read, &write).await, "{write} did not wait for {read}");
                tried += 1;
            }
        }
    }
}

#[tokio::test]
async fn a_read_that_only_seems_to_name_its_rows_is_locked() {
    let fleet = Fleet::start(4).await;
    let schema = "
        CREATE TABLE tags (name citext); CREATE UNIQUE INDEX ON tags (name text_ops); INSERT INTO tags VALUES ('x');
        CREATE TABLE users (id int PRIMARY KEY, mail text); CREATE UNIQUE INDEX ON users (lower(mail));
        INSERT INTO users VALUES (1, 'a');
        CREATE FUNCTION convert(int, text) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM cells';
        CREATE MATERIALIZED VIEW kept AS TABLE cells;
        CREATE FUNCTION sly() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN
            n = count(*) FROM kept; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN RETURN n; END';
        CREATE TABLE pieces (id int) PARTITION BY LIST (id); CREATE TABLE seven AS SELECT 7 AS id;
        SELECT lo_from_bytea(7, 'a')";
    fleet.session(1, "postgres").await.batch_execute("CREATE EXTENSION citext").await.unwrap();
    fleet.alter(schema).await;
    let mut unlocked = Vec::new();
    for (read, write) in [
        ("SELECT FROM tags WHERE name = 'x'", "INSERT INTO tags VALUES ('X')"),
        (
            "INSERT INTO users VALUES (2, 'A'), (2, 'b') ON CONFLICT DO NOTHING",
            "DELETE FROM users WHERE id = 1",
        ),
        ("SELECT convert(id, mail) FROM users WHERE id = 1", "INSERT INTO cells VALUES (99)"),
        (
            "SELECT FROM users WHERE mail = '' ||-- '' AND id = 1 AND mail =\r 'b'",
            "INSERT INTO users VALUES (3, 'b')",
        ),
        ("SELECT sly()", "REFRESH MATERIALIZED VIEW kept"),
        (
            "unlocked TABLE pieces\nSELECT FROM pieces WHERE id = 7",
            "ALTER TABLE pieces ATTACH PARTITION seven FOR VALUES IN (7)",
        ),
        ("SELECT lo_get(7)", "SELECT lo_put(7, 0, 'b')"),
        ("SELECT lo_get(7)", "unlocked SELECT lo_unlink(7)"),
        ("SELECT lo_put(7, 0, 'b')", "SELECT lo_get(7)"),
    ] {
        fleet.settle().await;
        unlocked.extend((!waits(&fleet, read, write).await).then_some(read));
    }
    assert!(unlocked.is_empty(), "{unlocked:#?}");
}

#[tokio::test]
async fn a_key_with_a_backslash_locks_only_its_row() {
    let fleet = Fleet::start(4).await;
    fleet
        .alter(
            r"CREATE TABLE files (path text PRIMARY KEY, n int); INSERT INTO files VALUES ('a\b')",
        )
        .await;
    for (key, write) in [
        (r"'a\b'", r"DELETE FROM files WHERE path = E'a\\b'"),
        (r"E'c\\'", r"INSERT INTO files VALUES ('c\')"),
        ("'d'", r"INSERT INTO files VALUES (E'\x64')"),
    ] {
        let update = format!("UPDATE files SET n = 1 WHERE path = {key}");
        assert!(waits(&fleet, &update, write).await, "{write}");
        fleet.settle().await;
        assert!(!waits(&fleet, &update, "INSERT INTO files VALUES ('other')").await, "{update}");
    }
}

#[tokio::test]
async fn a_function_that_nobody_calls_locks_no_table() {
    let fleet = Fleet::start(2).await;
    fleet
        .alter("CREATE FUNCTION size() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM cells; END")
        .await;
    let txn = fleet.begin().await;
    sql(&txn, 1, "SELECT 1").await.unwrap();
    assert!(is_free(&fleet, "LOCK cells").await);
}

#[tokio::test]
async fn the_reader_of_a_view_that_is_refreshed_concurrently_does_not_commit() {
    let fleet = Fleet::start(2).await;
    fleet
        .alter("CREATE MATERIALIZED VIEW kept AS TABLE cells; CREATE UNIQUE INDEX ON kept (id)")
        .await;
    for own in ["GRANT SELECT ON kept TO PUBLIC", "REFRESH MATERIALIZED VIEW kept"] {
        fleet.commit(&format!("TABLE kept\n{own}\nTABLE kept")).await.unwrap();
    }
    let readers = [fleet.begin().await, fleet.begin().await];
    for reader in &readers {
        sql(reader, 1, "TABLE kept").await.unwrap();
    }
    fleet.alter("UPDATE cells SET n = 1; REFRESH MATERIALIZED VIEW CONCURRENTLY kept").await;
    let [again, done] = readers;
    for ended in [sql(&again, 1, "TABLE kept").await.map(drop), done.commit().await] {
        assert_eq!(ended.unwrap_err().reason(), Some(Reason::Conflict));
    }
}

#[tokio::test]
async fn a_migration_waits_for_those_who_have_relied_on_what_it_changes() {
    let fleet = Fleet::start(4).await;
    let define =
        |name, it| format!("CREATE OR REPLACE FUNCTION {name}() RETURNS int IMMUTABLE RETURN {it}");
    fleet.alter(&format!("{}; CREATE VIEW scaled AS SELECT factor()", define("factor", 1))).await;
    let (replace, mut wrong) = (define("factor", 100), Vec::new());
    for (read, write, must_wait) in [
        ("SELECT factor()", &*replace, true),
        ("TABLE scaled", &replace, true),
        ("SELECT n * factor() FROM cells WHERE id = 0", &replace, true),
        ("SELECT factor()", &format!("unlocked {replace}"), true),
        (
            "DROP TABLE IF EXISTS a\nCREATE TABLE b ()",
            "DROP TABLE IF EXISTS b\nCREATE TABLE a ()",
            true,
        ),
        ("SELECT factor()", &define("other", 1), false),
        ("SELECT count(*) FROM cells", &replace, false),
    ] {
        fleet.settle().await;
        wrong.extend(
            (waits(&fleet, read, write).await != must_wait).then(|| format!("{read}; {write}")),
        );
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
