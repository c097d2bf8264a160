//! What ends with a join, and what the calls of one transaction may do to each other.

use amalgam::Caller;
use amalgam_postgres::tokio_postgres::Client;

use super::{MIXED, Proxy, ask, compared, joined};
use crate::fleet::{bump, eventually, get};

const REFUSED: &str = "error 0A000";

#[tokio::test]
async fn a_call_inherits_no_setting_and_no_cursor_from_the_last() {
    let (fleet, _proxy, [client, _]) = compared::start().await;
    let txn = fleet.begin().await;
    let first =
        "DECLARE c CURSOR FOR SELECT 1; SELECT act('app.a', 'ada'), act('role', 'guest'); COMMIT";
    joined(&txn, &client, first).await.unwrap();
    let look = "SELECT concat(current_user, current_setting('app.a', true)); COMMIT";
    assert_eq!(joined(&txn, &client, look).await.unwrap(), "clerk");
    assert_eq!(
        joined(&txn, &client, "DECLARE c CURSOR FOR SELECT 2; FETCH c; COMMIT").await.unwrap(),
        "2"
    );
}

#[tokio::test]
async fn a_deferred_trigger_runs_under_the_settings_of_its_own_commit() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE TABLE posts (n int);
        CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            ASSERT current_setting('app.c') = '';
            UPDATE cells SET n = n + NEW.n WHERE id = current_setting('app.cell')::int; RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER add_up AFTER INSERT ON posts INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION add_up()";
    fleet.alter(schema).await;
    let (client, txn) = (proxy.connect().await, fleet.begin().await);
    for call in [
        "SET LOCAL app.cell = 0; INSERT INTO posts VALUES (1); SET LOCAL app.cell = 1; COMMIT",
        "SET LOCAL app.request = 2; SELECT set_config('app.cell', '1', true); INSERT INTO posts VALUES (2); COMMIT",
    ] {
        joined(&txn, &client, call).await.unwrap();
    }
    let look = format!("SET LOCAL app.cell = 3; {}; COMMIT", get(1));
    assert_eq!(joined(&txn, &client, &look).await.unwrap(), "0", "they have run early");
    txn.commit().await.unwrap();
    assert_eq!(ask(&client, &get(1)).await, "3");

    let txn = fleet.begin().await;
    for cell in [1, 2] {
        let call = format!("SET LOCAL app.cell = {cell}; INSERT INTO posts VALUES (1); COMMIT");
        joined(&txn, &client, &call).await.unwrap();
    }
    assert!(txn.commit().await.unwrap_err().to_string().contains("differ in app.cell"));
}

#[tokio::test]
async fn a_call_does_not_inherit_immediate_constraints() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let (client, txn) = (proxy.connect().await, fleet.begin().await);
    for call in [
        "SET CONSTRAINTS ALL IMMEDIATE; COMMIT",
        "INSERT INTO notes VALUES (99); INSERT INTO cells VALUES (99); COMMIT",
    ] {
        joined(&txn, &client, call).await.unwrap();
    }
    txn.commit().await.unwrap();
}

#[tokio::test]
async fn a_call_keeps_what_its_function_has_set_although_another_comes_between() {
    let (fleet, proxy, [client, _]) = compared::start().await;
    let texts = [
        "SELECT act('role', 'guest')",
        "SELECT 1 / (current_user = 'clerk')::int",
        "SELECT current_user",
    ];
    assert_eq!(
        overlap(&*fleet.begin().await, &[client, proxy.connect().await], texts).await,
        "guest"
    );
}

/// One call sends `first`. Another of its transaction then sends `between`, and the first goes on with `last`.
pub async fn overlap(
    txn: &Caller,
    clients: &[Client; 2],
    [first, between, last]: [&str; 3],
) -> String {
    let (give, given) = tokio::sync::oneshot::channel();
    let call = txn.shared().carry(
        |token| async {
            _ = give.send(token);
            std::future::pending::<()>().await
        },
        |_, _| true,
    );
    let talk = async {
        ask(&clients[0], &format!("SELECT amalgam_join('{}'); {first}", given.await.unwrap()))
            .await;
        joined(txn, &clients[1], &format!("{between}; COMMIT")).await.unwrap();
        let answer = ask(&clients[0], last).await;
        ask(&clients[0], "ROLLBACK").await;
        answer
    };
    tokio::select! {
        answer = talk => answer,
        Ok(()) = call => unreachable!(),
    }
}

#[tokio::test]
async fn calls_that_overlap_lose_no_update() {
    let (fleet, proxy) = Proxy::start().await;
    let clients = [proxy.connect().await, proxy.connect().await];
    let put =
        |cell| format!("INSERT INTO cells VALUES ({cell}, 1) ON CONFLICT (id) DO UPDATE SET n = 1");
    let parts = "CREATE TABLE parts (LIKE cells INCLUDING ALL) PARTITION BY RANGE (id);
                 CREATE TABLE rest PARTITION OF parts DEFAULT; INSERT INTO parts TABLE cells";
    fleet.alter(parts).await;
    let part = |id| format!("UPDATE parts SET n = 1 WHERE id = {id}");
    let (scan, set) = ("SELECT sum(n) FROM cells", "UPDATE cells SET n = 1 WHERE id = 0");
    for (texts, answer) in [
        ([&*get(0), set, set], REFUSED),
        ([&get(99), &put(99), &put(99)], REFUSED),
        ([scan, set, "UPDATE cells SET n = 1"], REFUSED),
        ([&format!("SET LOCAL amalgam.reads = unlocked; {}", get(0)), set, set], REFUSED),
        ([&format!("{} RETURNING n", put(0)), set, set], REFUSED),
        (
            [
                &get(0),
                &format!("SET LOCAL amalgam.reads = unlocked; WITH a AS ({set}) SELECT 1"),
                set,
            ],
            REFUSED,
        ),
        (["SELECT n FROM parts WHERE id = 0", &part(0), &part(0)], REFUSED),
        (["SELECT n FROM parts WHERE id = 0", &part(1), &part(0)], ""),
        ([&get(0), &bump(1), set], ""),
        ([scan, &put(1), &put(0)], ""),
        ([&bump(0), &bump(0), &bump(0)], ""),
        ([&get(0), set, &format!("{}; {set}", get(0))], REFUSED),
    ] {
        assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, answer, "{texts:?}");
    }
}

#[tokio::test]
async fn calls_that_overlap_lose_no_update_that_unlocked_code_makes() {
    let (fleet, proxy) = Proxy::start().await;
    let set = "UPDATE cells SET n = 1 WHERE id = 0";
    let schema = format!(
        "CREATE FUNCTION put() RETURNS void LANGUAGE sql AS '{set}'; CREATE TABLE notes AS SELECT 0 AS n;
         CREATE FUNCTION note() RETURNS void LANGUAGE sql AS 'UPDATE notes SET n = 1'"
    );
    fleet.alter(&schema).await;
    let connect = async || {
        proxy.connect_with(&format!("options='{MIXED} --amalgam.reads=unlocked'")).await.unwrap()
    };
    let clients = [connect().await, connect().await];
    for (between, last, answer) in [
        ("SELECT put()", "SELECT put()", REFUSED),
        (&format!("DO 'BEGIN {set}; END'"), set, REFUSED),
        (set, &format!("EXPLAIN ANALYZE {set}"), REFUSED),
        ("SELECT note()", "SELECT put()", ""),
        ("SELECT put()", "SELECT abs(1)", "1"),
    ] {
        let texts = [&get(0), between, last];
        assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, answer, "{texts:?}");
    }
}

#[tokio::test]
async fn lastval_and_currval_give_no_number_of_a_trial_or_of_another_call() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE audit (id serial);
        CREATE TABLE lines (id serial, of int REFERENCES orders); CREATE TABLE notes (of int REFERENCES orders);
        INSERT INTO orders SELECT FROM generate_series(1, 100);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit DEFAULT VALUES; RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON notes EXECUTE FUNCTION audit()";
    fleet.alter(schema).await;
    let (clients, order) =
        ([proxy.connect().await, proxy.connect().await], "INSERT INTO orders VALUES (DEFAULT)");
    let then = async |text| ask(&clients[0], &format!("{order}; {text}")).await;
    assert_eq!(
        then("INSERT INTO lines (of) VALUES (currval('orders_id_seq')) RETURNING of").await,
        "101"
    );
    assert_eq!(then("INSERT INTO notes VALUES (lastval()) RETURNING of").await, REFUSED);
    fleet.alter("CREATE FUNCTION draw() RETURNS bigint RETURN nextval('orders_id_seq')").await;
    assert_eq!(
        ask(
            &clients[0],
            "SELECT draw(); INSERT INTO lines (of) SELECT lastval() FROM cells LIMIT 1"
        )
        .await,
        REFUSED
    );
    fleet.alter("CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()").await;
    assert_eq!(then("SELECT lastval()").await, REFUSED);
    let texts = [order, order, "SELECT currval('orders_id_seq')"];
    assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, REFUSED);
}

/// Only one run of a call can confirm, however often its machine is rolled back.
#[tokio::test]
async fn a_call_without_a_digest_ends_well_only_once_its_run_is_confirmed() {
    let (fleet, proxy) = &Proxy::start_with(|fleet| fleet.wire(1).socket.clone()).await;
    for end in ["COMMIT", "ROLLBACK"] {
        eventually(async || proxy.connect_with("").await.is_ok()).await;
        let (client, mut txn) = (proxy.connect().await, fleet.begin().await);
        let (give, given) = tokio::sync::oneshot::channel();
        let send = |token| async {
            _ = give.send(token);
            std::future::pending::<()>().await
        };
        let talk = async {
            ask(&client, &format!("SELECT amalgam_join('{}'); {}", given.await.unwrap(), get(0)))
                .await;
            let confirmation = fleet.wire(1).hold("Confirm");
            tokio::join!(ask(&client, end), async { drop(confirmation.await) }).0
        };
        assert_eq!(tokio::join!(talk, txn.carry(send, |_, _| true)).0, "error 40001", "{end}");
    }
}

#[tokio::test]
async fn a_call_that_reads_only_another_column_again_loses_no_update() {
    let (fleet, proxy) = Proxy::start().await;
    let clients = [proxy.connect().await, proxy.connect().await];
    let last = "SELECT id FROM cells WHERE id = 0; UPDATE cells SET n = 1 WHERE id = 0";
    let answer = overlap(&*fleet.begin().await, &clients, [&get(0), &bump(0), last]).await;
    assert_eq!(answer, REFUSED, "it overwrote the other call's update");
}

#[tokio::test]
async fn calls_that_overlap_lose_no_update_that_is_made_in_another_way() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "SELECT lo_from_bytea(7, 'a'); CREATE TABLE posts (id int PRIMARY KEY);
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE cells SET n = 5; RETURN NULL; END';
        CREATE TRIGGER post AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION post()";
    fleet.alter(schema).await;
    let clients = [proxy.connect().await, proxy.connect().await];
    let (set, put) = ("UPDATE cells SET n = 1 WHERE id = 0", "SELECT lo_put(7, 0, 'b')");
    let days = "CREATE TABLE days (id int PRIMARY KEY, day date UNIQUE, n int);
        INSERT INTO days VALUES (1, '2020-01-01'), (2, NULL);
        CREATE FUNCTION up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE days SET n = 1 WHERE id = NEW.id - 1; RETURN NULL; END';
        CREATE TRIGGER up AFTER UPDATE ON days FOR EACH ROW EXECUTE FUNCTION up()";
    fleet.alter(days).await;
    let (total, reset) = ("SELECT n FROM days WHERE id = 1", "UPDATE days SET n = 0 WHERE id = 1");
    let upsert = "INSERT INTO days VALUES (9, '2020-01-01') ON CONFLICT (day) DO UPDATE SET n = 1";
    fleet.alter("CREATE TABLE dates (day date PRIMARY KEY, n int)").await;
    let new = "INSERT INTO dates VALUES ('2020-01-01', 1)";
    let make = "SELECT lo_from_bytea(0, 'a') > 0";
    for (texts, answer) in [
        (["SELECT lo_get(7)", put, put], REFUSED),
        ([make, make, make], "t"),
        ([&get(0), &format!("{}; {set}", get(1)), &bump(1)], REFUSED),
        ([&get(0), &format!("{}; {set}", get(2)), &bump(1)], ""),
        ([total, upsert, reset], REFUSED),
        (
            [
                "SELECT n FROM dates WHERE day = '2020-01-01'",
                new,
                &format!("{new} ON CONFLICT (day) DO UPDATE SET n = 1"),
            ],
            REFUSED,
        ),
        (["DECLARE c CURSOR FOR TABLE cells", set, &format!("FETCH c; {set}")], REFUSED),
        ([total, "UPDATE days SET n = 1 WHERE id = 2", reset], REFUSED),
        ([&get(0), set, "TRUNCATE cells; INSERT INTO cells VALUES (0, 1)"], REFUSED),
        (
            [&get(0), "SET LOCAL amalgam.reads = unlocked; INSERT INTO posts VALUES (1)", set],
            REFUSED,
        ),
        ([&get(0), set, &format!("{} AND n < 0; {set}", get(0))], REFUSED),
    ] {
        assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, answer, "{texts:?}");
    }
}

#[tokio::test]
async fn the_check_of_a_foreign_key_is_no_read_that_a_parallel_call_could_outdate() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells)").await;
    let clients = [proxy.connect().await, proxy.connect().await];
    let note = |cell| format!("INSERT INTO notes SELECT {cell} RETURNING cell");
    let texts = [&*note(0), &format!("{}; {}", note(1), bump(1)), &bump(0)];
    assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, "");
    fleet.alter("CREATE TABLE orders (id serial PRIMARY KEY, n int)").await;
    let (order, set) =
        ("INSERT INTO orders (n) VALUES (0) RETURNING id", "UPDATE orders SET n = 1");
    let texts = [order, &format!("{order}; {set} WHERE id = 2"), &format!("{set} WHERE id = 1")];
    assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, "");
}

#[tokio::test]
async fn a_write_that_locks_a_row_which_it_does_not_name_has_read_it() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE TABLE audit (n bigint); CREATE VIEW shown AS TABLE cells;
        CREATE VIEW taken AS SELECT * FROM cells FOR UPDATE;
        CREATE TABLE base (n bigint); ALTER TABLE cells INHERIT base";
    fleet.alter(schema).await;
    let clients = [proxy.connect().await, proxy.connect().await];
    for source in ["shown FOR UPDATE", "taken", "base FOR SHARE"] {
        let read = format!("INSERT INTO audit SELECT n FROM {source} RETURNING n");
        let texts = [&read, &bump(0), "UPDATE cells SET n = 1 WHERE id = 0"];
        assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, REFUSED, "{source}");
    }
}

#[tokio::test]
async fn calls_that_overlap_lose_no_update_of_a_row_whose_key_was_generated() {
    let (fleet, proxy) = Proxy::start().await;
    let clients = [proxy.connect().await, proxy.connect().await];
    fleet.alter("ALTER TABLE cells ALTER id SET DEFAULT 99").await;
    let (new, scan) = ("INSERT INTO cells (n) VALUES (5) RETURNING n", "SELECT sum(n) FROM cells");
    let set = |cell| format!("UPDATE cells SET n = 1 WHERE id = {cell}");
    let mut wrong = Vec::new();
    for (texts, answer) in [
        ([&*get(99), new, &set(99)], REFUSED),
        ([scan, new, &set(99)], REFUSED),
        ([scan, new, "DELETE FROM cells WHERE id IN (0, 99)"], REFUSED),
        ([new, &bump(99), &set(99)], REFUSED),
        (
            [&format!("UPDATE cells SET n = 1 WHERE id IN (0, 99); {new}"), &bump(99), &set(99)],
            REFUSED,
        ),
        ([scan, new, &format!("{}; {}", set(0), set(0))], ""),
        ([&format!("{scan}; {}", set(0)), new, &set(0)], ""),
        ([new, &bump(0), &format!("{}; {}", bump(0), set(99))], ""),
    ] {
        let given = overlap(&*fleet.begin().await, &clients, texts).await;
        wrong.extend((given != answer).then(|| format!("{texts:?} gave {given:?}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_setting_that_fails_since_postgres_is_away_aborts_as_a_failure() {
    let (fleet, proxy) = &Proxy::start().await;
    let client = &proxy.joining().await;
    let request = |token| async move {
        ask(client, &format!("SELECT amalgam_join('{token}')")).await;
        fleet.databases.kill(0);
        let answer = ask(client, "SET LOCAL work_mem = '5MB'").await;
        assert!(answer.starts_with("error 57P"), "{answer}");
    };
    let mut txn = fleet.hosts[1].begin().await.unwrap();
    let error = match txn.carry(request, |_, _| true).await {
        Ok(()) => txn.commit().await.unwrap_err(),
        Err(error) => error,
    };
    assert_eq!(error.reason(), Some(amalgam::Reason::Failure), "{error}");
}
