//! A statement that names its rows by an index locks those values alone, and sees no phantom.

use std::{cell::RefCell, time::Duration};

use amalgam::{Caller, Reason};
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::timeout;

use crate::{
    fleet::{Fleet, assert_broken, first_abort, sql, tea},
    keys::assert_waits,
    pairs::waits,
    queues::assert_passes_readers,
};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, region text, n int DEFAULT 0); CREATE INDEX ON accounts (region);
    INSERT INTO accounts SELECT id, 'r' || id % 3 FROM generate_series(1, 5) id;
    CREATE TABLE bills (id serial PRIMARY KEY, account bigint, state varchar(4) DEFAULT 'new', n int DEFAULT 0);
    CREATE INDEX ON bills (account, state);
    INSERT INTO bills (account) SELECT id % 4 + 1 FROM generate_series(0, 7) id;
    CREATE TABLE lines (bill int, place int, n int DEFAULT 0, PRIMARY KEY (bill, place));
    INSERT INTO lines SELECT id / 2, id % 2 FROM generate_series(2, 9) id;
    CREATE TABLE asks (account int);
    CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE bills SET account = NEW.account WHERE id = 3; RETURN NEW; END';
    CREATE TRIGGER bill BEFORE INSERT ON asks FOR EACH ROW EXECUTE FUNCTION bill()";
const SUM: &str = "SELECT count(*)::text FROM bills WHERE account = 1";
const ADD: &str = "INSERT INTO bills (account) VALUES (1)";
const JOIN: &str = "SELECT FROM bills b JOIN accounts a ON (b.account = a.id) WHERE b.account = 1";

/// Each `#` is a small number. Each gives one text, which depends on all that it has read.
const READS: [&str; 16] = [
    "SELECT array_agg((id, n, state) ORDER BY id)::text FROM bills WHERE account = #",
    "SELECT count(*) || ' ' || coalesce(sum(n), 0) FROM bills WHERE account IN (#, #) AND n < 3",
    "SELECT concat(id, ' ', n) FROM bills WHERE account = # ORDER BY n DESC, id LIMIT 1",
    "SELECT concat(id, ' ', n) FROM bills WHERE account = '#' AND state = 'new' ORDER BY id FOR UPDATE",
    "SELECT concat(state, sum(n)) FROM bills WHERE (account, state) IN ((#, 'new'), (#, 'paid'))
     GROUP BY state ORDER BY state",
    "SELECT DISTINCT n::text FROM bills WHERE account = ANY(ARRAY[#, #]) ORDER BY 1 DESC",
    "SELECT array_agg((place, n) ORDER BY place)::text FROM lines WHERE bill = #",
    "SELECT array_agg((id, n) ORDER BY id)::text FROM accounts WHERE region = 'r#'",
    "SELECT array_agg((b.id, a.n) ORDER BY b.id)::text FROM bills b JOIN accounts a ON b.account = a.id
     WHERE b.account = #",
    "SELECT array_agg((b.id, b.n) ORDER BY b.id)::text FROM accounts a, bills b
     WHERE b.account = a.id AND a.region = 'r#' AND b.state = 'new'",
    "SELECT array_agg((a.id, b.id) ORDER BY a.id, b.id)::text FROM accounts a
     LEFT JOIN bills b ON a.id = b.account AND b.state = 'paid' AND a.id = # WHERE a.region = 'r#'",
    "SELECT array_agg((bills.id, a.n, l.n) ORDER BY bills.id, l.place)::text FROM bills
     LEFT JOIN accounts a ON a.id = bills.account LEFT JOIN lines l ON l.bill = bills.id WHERE bills.id IN (#, #)",
    "SELECT array_agg(b.id ORDER BY b.id)::text FROM bills a JOIN bills b ON a.account = b.account WHERE a.id = #",
    "SELECT array_agg(b.id ORDER BY b.id)::text FROM bills b LEFT JOIN accounts a ON a.id = b.account AND a.id = #",
    "SELECT concat(account, ' ', n) FROM bills WHERE id = #",
    "SELECT sum(n)::text FROM bills WHERE account = # OR account = #",
];
const WRITES: [&str; 19] = [
    "INSERT INTO bills (id, account) VALUES (1#, #) ON CONFLICT DO NOTHING",
    "INSERT INTO bills (id, account, state) VALUES (#, # + 0, 'paid   ') ON CONFLICT DO NOTHING",
    "INSERT INTO bills (id, account) VALUES (#, #) ON CONFLICT (id) DO UPDATE SET account = excluded.account",
    "INSERT INTO bills (id, account) SELECT 1#, # ON CONFLICT DO NOTHING",
    "UPDATE bills SET account = # WHERE id = #",
    "UPDATE bills SET account = account % 5 + 1 WHERE id = 1#",
    "UPDATE bills SET state = 'paid' WHERE id = #",
    "UPDATE bills SET state = 'new', n = n + 1 WHERE account = #",
    "UPDATE bills SET account = # WHERE account = # AND state = 'paid'",
    "UPDATE bills SET n = n + 1 WHERE id = #",
    "DELETE FROM bills WHERE id = 1#",
    "DELETE FROM bills WHERE account = # AND n > 1",
    "INSERT INTO asks VALUES (#)",
    "INSERT INTO lines VALUES (#, #) ON CONFLICT DO NOTHING",
    "DELETE FROM lines WHERE bill = #",
    "UPDATE accounts SET region = 'r#', n = n + 1 WHERE id = #",
    "UPDATE accounts SET n = n + 1 WHERE region = 'r#'",
    "DELETE FROM accounts WHERE id = #",
    "INSERT INTO accounts VALUES (#, 'r#') ON CONFLICT DO NOTHING",
];

async fn start(connections: usize) -> Fleet {
    let fleet = Fleet::start(connections).await;
    fleet.alter(SCHEMA).await;
    fleet
}

fn draw(forms: &[&str], random: &mut SmallRng) -> String {
    let form = forms.choose(random).unwrap().replace('\n', " ");
    let digit = |it| if it == '#' { char::from(random.random_range(b'1'..=b'6')) } else { it };
    form.chars().map(digit).collect()
}

/// More runs, with other seeds, for `SETS_SEED=N`.
fn seed() -> u64 {
    std::env::var("SETS_SEED").map_or(1, |it| it.parse().unwrap())
}

#[tokio::test]
async fn a_statement_that_names_indexed_values_holds_up_nobody_with_other_values() {
    let fleet = start(4).await;
    let others = "SELECT sum(n) FROM bills WHERE account = 2\nINSERT INTO bills (account) VALUES (2)
                  UPDATE bills SET account = 3, state = 'paid' WHERE id = 2\nDELETE FROM bills WHERE account = 3
                  INSERT INTO accounts VALUES (9, 'r9')\nUPDATE accounts SET n = 1 WHERE id = 2
                  INSERT INTO lines VALUES (2, 7)";
    for statement in [
        SUM,
        &format!("{SUM}\n{ADD}\nUPDATE bills SET n = 1 WHERE id = 1\n{SUM}"),
        "SELECT state, count(*) FROM bills WHERE bills.account IN (1, 77) GROUP BY 1",
        "SELECT * FROM bills WHERE account = 1 AND state = 'new' ORDER BY id LIMIT 1 FOR UPDATE",
        "UPDATE bills SET n = n + 1 WHERE account = 1",
        "DELETE FROM lines WHERE bill = 1",
        JOIN,
        "SELECT FROM accounts a LEFT JOIN bills b ON b.account = a.id JOIN lines l ON l.bill = b.id WHERE a.id = 1",
    ] {
        let (txn, other) = (fleet.begin().await, fleet.begin_briefly().await);
        sql(&txn, 1, statement).await.expect(statement);
        sql(&other, 1, others).await.expect(statement);
    }
}

#[tokio::test]
async fn a_set_stays_as_it_is_however_a_row_would_enter_or_leave() {
    let fleet = start(4).await;
    fleet.alter("ALTER TABLE bills ALTER account SET DEFAULT 1").await;
    for write in [
        ADD,
        "INSERT INTO bills (n) VALUES (1)",
        "INSERT INTO bills (account) VALUES (0.9)",
        "UPDATE bills SET account = DEFAULT WHERE id = 2",
        "UPDATE bills SET account = 2 WHERE id = 1",
        "UPDATE bills SET account = 1 WHERE account = 2",
        "DELETE FROM bills WHERE id = 5",
        "INSERT INTO asks VALUES (1)",
        &format!("unlocked {ADD}"),
        "TRUNCATE bills",
    ] {
        for read in [SUM, JOIN] {
            assert_waits(&fleet, read, write).await;
            assert_waits(&fleet, write, read).await;
        }
    }
}

#[tokio::test]
async fn a_table_gets_no_heir_while_its_keys_or_values_are_locked() {
    let fleet = start(4).await;
    fleet.alter("CREATE TABLE old_bills (LIKE bills INCLUDING CONSTRAINTS)").await;
    for write in ["CREATE TABLE heir () INHERITS (bills)", "ALTER TABLE old_bills INHERIT bills"] {
        for read in [SUM, JOIN, "SELECT FROM bills WHERE id = 1"] {
            assert_waits(&fleet, read, write).await;
            assert_waits(&fleet, write, read).await;
        }
    }
}

#[tokio::test]
async fn a_read_whose_values_cannot_be_told_apart_takes_the_wider_lock() {
    let fleet = start(4).await;
    let schema = "
        CREATE TABLE odd (name citext, price numeric, code char(3), n int,
                          twice int GENERATED ALWAYS AS (n * 2) STORED);
        CREATE INDEX ON odd (name); CREATE INDEX ON odd (price); CREATE INDEX ON odd (code); CREATE INDEX ON odd (twice);
        CREATE INDEX ON odd (abs(n));
        INSERT INTO bills (account) SELECT 9 FROM generate_series(0, 10000)";
    fleet.session(1, "postgres").await.batch_execute("CREATE EXTENSION citext").await.unwrap();
    fleet.alter(schema).await;
    for (read, write) in [
        ("SELECT FROM odd WHERE name = 'a'", "INSERT INTO odd (name) VALUES ('A')"),
        ("SELECT FROM odd WHERE price = 1", "INSERT INTO odd (price) VALUES ('1.0')"),
        ("SELECT FROM odd WHERE code = 'a'", "INSERT INTO odd (code) VALUES ('a ')"),
        ("SELECT FROM odd WHERE twice = 2", "INSERT INTO odd (n) VALUES (1)"),
        ("SELECT FROM odd WHERE abs(n) = 1", "INSERT INTO odd (n) VALUES (-1)"),
        (
            "SELECT FROM bills b JOIN odd o ON o.name = b.state::citext WHERE b.id = 1",
            "INSERT INTO odd (name) VALUES ('NEW')",
        ),
        ("SELECT count(*) FROM bills WHERE account = 9", "DELETE FROM bills WHERE id = 10009"),
    ] {
        assert!(waits(&fleet, read, write).await, "{write} did not wait for {read}");
    }
}

/// PostgreSQL itself says which writes change a read's answer.
#[tokio::test]
async fn a_generated_write_that_changes_the_answer_of_a_read_by_an_index_waits_for_it() {
    let (fleet, random) = (start(4).await, &mut SmallRng::seed_from_u64(seed()));
    let (direct, mut tried) = (fleet.bypass(1).await, 0);
    while tried < 150 {
        let (read, write) = (draw(&READS, random), draw(&WRITES, random));
        let mut answers = Vec::new();
        for first in ["", &write] {
            direct.batch_execute(&format!("BEGIN; {first}")).await.expect(first);
            let rows = direct.query(&read, &[]).await.expect(&read);
            answers.push(Vec::from_iter(rows.iter().map(|it| it.get::<_, Option<String>>(0))));
            direct.batch_execute("ROLLBACK").await.unwrap();
        }
        if answers[0] != answers[1] {
            assert!(waits(&fleet, &read, &write).await, "{write} did not wait for {read}");
            assert!(waits(&fleet, &write, &read).await, "{read} did not wait for {write}");
            tried += 1;
        }
    }
}

/// Owners run random transactions at once. A second database then runs those that committed one after the other, in the
/// order in which they had all their locks, and must give each read the same answer.
#[tokio::test]
async fn random_transactions_read_what_postgres_gives_when_it_runs_them_in_turn() {
    let (fleet, history) = (&start(8).await, &RefCell::new(Vec::new()));
    let owner = async |who: u64| {
        let random = &mut SmallRng::seed_from_u64(seed() << 8 | who);
        for _ in 0..50 {
            let steps = Vec::from_iter((0..random.random_range(1..5)).map(|_| {
                let is_read = random.random_ratio(3, 5);
                (is_read, draw(if is_read { &READS } else { &WRITES }, random))
            }));
            let steps = &steps;
            let work = |txn: Caller| async move {
                let mut seen = Vec::new();
                for (is_read, text) in steps {
                    let answer = sql(&txn, 1, text).await?;
                    seen.push((text.clone(), is_read.then_some(answer)));
                }
                history.borrow_mut().push((false, seen));
                Ok(history.borrow().len() - 1)
            };
            let place = fleet.hosts[who as usize % 4].transact(work).await.unwrap();
            history.borrow_mut()[place].0 = true;
        }
    };
    join_all((0..6).map(owner)).await;
    fleet.settle().await;
    let judge = fleet.bypass(2).await;
    judge.batch_execute(SCHEMA).await.unwrap();
    for (text, answer) in history.take().into_iter().filter(|it| it.0).flat_map(|it| it.1) {
        let rows = judge.query(&text, &[]).await.expect(&text);
        if let Some(answer) = answer {
            let right = rows.first().and_then(|it| it.get::<_, Option<String>>(0));
            assert_eq!(answer, right.unwrap_or_default(), "{text}");
        }
    }
    let all = "SELECT b::text FROM bills b UNION ALL SELECT a::text FROM accounts a
               UNION ALL SELECT l::text FROM lines l ORDER BY 1";
    assert_eq!(fleet.peek(1, all).await, fleet.peek(2, all).await);
}

#[tokio::test]
async fn a_transaction_cannot_commit_once_another_session_has_added_a_row_to_its_set() {
    let fleet = start(4).await;
    let (session, add) = (fleet.bypass(1).await, "INSERT INTO bills (id, account) VALUES (99, 1)");
    for read in [SUM, JOIN, "DELETE FROM bills WHERE account = 1"] {
        for then in [
            "SHOW role",
            SUM,
            "UPDATE bills SET n = 1 WHERE id = 99",
            "DELETE FROM bills WHERE id = 99",
            "UPDATE bills SET account = 2 WHERE account = 1 AND state = 'new'",
            "DELETE FROM bills WHERE id > 9",
            &format!("{add} ON CONFLICT (id) DO UPDATE SET n = 1"),
        ] {
            let txn = fleet.begin().await;
            sql(&txn, 1, read).await.unwrap();
            session.batch_execute(add).await.unwrap();
            _ = sql(&txn, 1, then).await;
            let ended = txn.commit().await.map_err(|it| it.reason());
            assert_eq!(ended, Err(Some(Reason::Conflict)), "{read}, {then}");
            session.batch_execute("DELETE FROM bills WHERE id = 99").await.unwrap();
        }
    }

    // The row enters while the update waits for it.
    let txn = fleet.begin().await;
    sql(&txn, 1, SUM).await.unwrap();
    session.batch_execute("BEGIN; UPDATE bills SET account = 1 WHERE id = 2").await.unwrap();
    let commit = async {
        fleet.wait_until_blocked(1, 1).await;
        session.batch_execute("COMMIT").await.unwrap();
    };
    let (updated, ()) = tokio::join!(sql(&txn, 1, "UPDATE bills SET n = 1 WHERE id = 2"), commit);
    assert_eq!(updated.unwrap_err().reason(), Some(Reason::Conflict));
}

/// Its vote is all that is left of the insert when the service starts again.
#[tokio::test]
async fn a_set_is_not_read_while_an_earlier_run_has_a_row_for_it_prepared() {
    let mut fleet = start(4).await;
    let (late, commit) = fleet.leave_in_doubt(ADD).await;
    fleet.stop_service(1).await;
    fleet.start_service(1);
    fleet.wait_for_servers(1, 2).await;
    let reader = fleet.begin().await;
    let mut read = Box::pin(sql(&reader, 1, SUM));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err());
    late.deliver();
    let is_committed = commit.await.unwrap().is_ok();
    assert_eq!(read.await.unwrap(), if is_committed { "3" } else { "2" });
}

/// The writer knew of no index, and so claimed nothing.
#[tokio::test]
async fn an_index_that_is_still_being_built_is_not_relied_on() {
    let fleet = start(4).await;
    let (writer, reader) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 1, "UPDATE bills SET n = 7 WHERE id = 1").await.unwrap();
    let build = fleet.alter("CREATE INDEX CONCURRENTLY ON bills (n)");
    let read = async {
        fleet.wait_until_blocked(1, 1).await;
        let read =
            sql(&reader, 1, "SET LOCAL lock_timeout = 1\nSELECT FROM bills WHERE n = 7").await;
        writer.abort();
        read
    };
    assert_eq!(tokio::join!(build, read).1.unwrap_err().reason(), Some(Reason::Conflict));
}

#[tokio::test]
async fn a_cycle_through_a_set_is_broken() {
    let fleet = start(4).await;
    for (first, second) in [(SUM, ADD), (ADD, SUM), (JOIN, "DELETE FROM bills WHERE id = 1")] {
        let (holder, waiter) = (fleet.begin_briefly().await, fleet.begin_briefly().await);
        sql(&holder, 1, first).await.unwrap();
        tea(&waiter).await.unwrap();
        let set = async { sql(&waiter, 1, second).await.map(drop) };
        assert_broken(second, first_abort(tea(&holder), set).await);
    }
}

#[tokio::test]
async fn a_retry_after_a_lost_upgrade_reads_as_a_writer() {
    let fleet = start(4).await;
    let change = "UPDATE bills SET n = 1 WHERE id = 1";
    for (read, write) in
        [(SUM, ADD), ("SELECT FROM bills WHERE id = 1", change), ("TABLE bills", ADD)]
    {
        let (winner, loser) = (fleet.begin().await, fleet.begin().await);
        for txn in [&winner, &loser] {
            sql(txn, 1, read).await.unwrap();
        }
        let (one, other) = tokio::join!(sql(&winner, 1, write), sql(&loser, 1, write));
        let lost = [(one, &winner), (other, &loser)].into_iter().find(|it| it.0.is_err());
        let age = lost.expect("they deadlock").1.age();
        drop((winner, loser));
        fleet.settle().await;
        let (retry, rival) =
            (fleet.hosts[0].begin_aged(Some(age)).await.unwrap(), fleet.begin().await);
        sql(&retry, 1, read).await.unwrap();
        let mut reading = Box::pin(sql(&rival, 1, read));
        assert!(timeout(Duration::from_millis(150), &mut reading).await.is_err(), "{read}");
        sql(&retry, 1, write).await.unwrap();
        retry.commit().await.unwrap();
        reading.await.unwrap();
    }
}

#[tokio::test]
async fn readers_of_a_set_do_not_starve_a_writer_of_one_of_its_rows() {
    let fleet = start(4).await;
    for write in ["DELETE FROM bills WHERE id = 1", "UPDATE bills SET n = 1 WHERE account = 1", ADD]
    {
        assert_passes_readers(&fleet, SUM, write).await;
    }
}
