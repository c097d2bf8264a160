//! A client gets what PostgreSQL itself would give, or a refusal that its driver raises.

use amalgam_postgres::tokio_postgres::{Client, error::ErrorPosition, types::Type};
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Proxy, ask, joined,
    sessions::{expect, log_in, message},
};
use crate::{
    fleet::{BANKS, Fleet, bump, get},
    isolation::is_free,
};

const SCHEMA: &str = r#"
    CREATE ROLE guest; CREATE ROLE "default"; GRANT guest, "default" TO clerk; GRANT SELECT, UPDATE ON cells TO guest;
    SET ROLE clerk; CREATE SEQUENCE numbers;
    CREATE FUNCTION act(text, text) RETURNS text LANGUAGE sql AS $$SELECT CASE $1
        WHEN 'role' THEN set_config('role', $2, true) WHEN 'work_mem' THEN set_config('work_mem', $2, true)
        WHEN 'app.a' THEN set_config('app.a', $2, true) END$$;
    CREATE FUNCTION wipe() RETURNS void LANGUAGE sql AS 'DELETE FROM cells'"#;

/// A client of the proxy, and one of the other bank's PostgreSQL.
pub async fn start() -> (Fleet, Proxy, [Client; 2]) {
    let (fleet, proxy) = Proxy::start().await;
    for bank in BANKS {
        fleet.session(bank, "postgres").await.batch_execute(SCHEMA).await.unwrap();
    }
    let clients = [proxy.connect().await, fleet.bypass(2).await];
    (fleet, proxy, clients)
}

/// Sends each line to both.
pub async fn assert_alike(lines: &str) {
    let (_fleet, _proxy, [proxied, direct]) = start().await;
    let mut differences = Vec::new();
    for text in lines.lines() {
        let answers = [ask(&proxied, text).await, ask(&direct, text).await];
        differences.extend((answers[0] != answers[1]).then_some((text.trim(), answers)));
    }
    assert!(differences.is_empty(), "{differences:?}");
}

#[tokio::test]
async fn a_generated_script_gets_the_answers_that_postgres_gives() {
    let (_fleet, _proxy, [proxied, direct]) = start().await;
    let statements = Vec::from_iter(include_str!("drivers/statements.sql").lines());
    let (random, mut sent) = (&mut SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..1500 {
        let text = statements.choose(random).unwrap();
        sent.push(text);
        assert_eq!(
            ask(&proxied, text).await,
            ask(&direct, text).await,
            "after {:#?}",
            &sent[sent.len().saturating_sub(25)..]
        );
    }
}

#[tokio::test]
async fn a_name_in_quotes_or_before_a_dot_is_no_keyword() {
    assert_alike(
        r#"SET search_path TO "default"; SHOW search_path
           SET ROLE "default"; SELECT current_user
           SET schema.version = 2; SHOW schema.version
           SET session.user_id = 5; SHOW session.user_id
           SET local.a = 1
           SHOW local.a"#,
    )
    .await;
}

#[tokio::test]
async fn a_setting_is_made_although_a_function_has_changed_it() {
    assert_alike(
        "SET app.a = 'ada'; SELECT act('app.a', 'bob'); SHOW app.a
         SELECT act('app.a', 'bob'); SET app.a = 'ada'; SHOW app.a
         SELECT act('work_mem', '7MB'); RESET work_mem; SHOW work_mem
         SELECT act('work_mem', '7MB'); RESET ALL; SHOW work_mem
         SELECT act('role', 'guest'); RESET ALL; SELECT current_user
         SELECT act('role', 'guest'); RESET ROLE; SELECT current_user",
    )
    .await;
}

#[tokio::test]
async fn what_a_function_sets_for_the_session_lasts() {
    assert_alike(
        "CREATE FUNCTION become(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.a', $1, false); SET LOCAL app.b = 'é\\'; END$$
         SET app.a = 'ada'; SET app.b = 0
         SELECT become('bob')
         SELECT current_setting('app.a') || current_setting('app.b')
         BEGIN; SELECT become('cy'); ROLLBACK; SHOW app.a
         DO 'BEGIN SET ROLE guest; END'
         SELECT current_user",
    )
    .await;
}

#[tokio::test]
async fn a_second_cursor_can_be_read_beside_the_first() {
    assert_alike(
        "CREATE TABLE notes AS SELECT 7
         BEGIN; DECLARE a CURSOR FOR TABLE cells; DECLARE b CURSOR FOR TABLE notes; FETCH b
         FETCH a",
    )
    .await;
}

#[tokio::test]
async fn resetting_the_authorization_drops_the_role() {
    assert_alike(
        "SET ROLE guest; SET SESSION AUTHORIZATION DEFAULT; SELECT current_user
         SET ROLE guest; RESET SESSION AUTHORIZATION; SELECT current_user",
    )
    .await;
}

#[tokio::test]
async fn a_set_config_that_does_not_run_makes_no_local_role_last() {
    let (_fleet, _proxy, [client, _]) = start().await;
    for unrun in [
        "SELECT set_config('role', 'x', false) WHERE false",
        "SELECT CASE WHEN false THEN set_config('role', 'x', false) END",
        "SELECT coalesce('', set_config('role', 'x', false))",
        "EXPLAIN SELECT set_config('role', 'x', false)",
    ] {
        ask(&client, &format!("SET LOCAL ROLE guest; {unrun}")).await;
        assert_eq!(ask(&client, "SELECT current_user").await, "clerk", "{unrun}");
    }
    let run = "SELECT set_config('role', 'guest', false) WHERE true";
    expect(&client, &[(run, "guest"), (run, "guest"), ("SELECT current_user", "guest")]).await;
}

#[tokio::test]
async fn a_read_only_transaction_changes_nothing() {
    let writes = "WITH gone AS (DELETE FROM cells RETURNING id) SELECT count(*) FROM gone
                  EXPLAIN ANALYZE DELETE FROM cells
                  SELECT wipe()
                  SELECT nextval('numbers')
                  SELECT nextval('numbers') FROM cells WHERE id = 0
                  SELECT setval('numbers', 7)
                  SHOW transaction_read_only
                  SELECT (count(*), max(last_value), bool_or(is_called)) FROM cells, numbers";
    let script = format!(
        "SET default_transaction_read_only = on\n{writes}\nSET amalgam.reads = unlocked\n{writes}"
    );
    assert_alike(&script).await;
}

#[tokio::test]
async fn a_text_is_read_as_postgres_reads_it() {
    assert_alike(
        "SELECT 1; SELECT E'\\xc3\\xa9'
         SELECT 'a' ||-- one; two\r 'b'
         SELECT count(*) FROM cells WHERE n::text = 'max_parallel_workers'
         SELECT json_arrayagg(n) FROM cells WHERE id IN (1, 2)
         DELETE FROM cells WHERE id = 0; COMMIT; typo
         SELECT count(*) FROM cells",
    )
    .await;
}

#[tokio::test]
async fn a_commit_fails_if_only_the_proxy_has_spoiled_its_block() {
    let (_fleet, proxy) = Proxy::start().await;
    let refused = format!("BEGIN; {}; LISTEN news", bump(0));
    let script = [(&*refused, "error 0A000"), ("COMMIT", "error 0A000"), (&get(0), "0")];
    expect(&proxy.connect().await, &script).await;
}

#[tokio::test]
async fn a_read_only_transaction_makes_no_write_that_postgres_overlooks() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("SELECT lo_create(7)").await;
    for reads in ["locked", "unlocked"] {
        for write in ["SELECT lo_unlink(7)", "EXPLAIN ANALYZE CREATE TABLE t AS SELECT 1"] {
            let text = format!("BEGIN READ ONLY; SET amalgam.reads = {reads}; {write}; ROLLBACK");
            expect(&proxy.connect().await, &[(&text, "error 25006")]).await;
        }
    }
}

#[tokio::test]
async fn what_would_be_ignored_in_silence_is_refused() {
    let (_fleet, proxy) = Proxy::start().await;
    for first in [
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET default_transaction_isolation = 'repeatable read'",
    ] {
        let script = [
            (first, ""),
            (&get(0), "0"),
            ("SET amalgam.reads = unlocked", ""),
            (&get(0), "error 0A000"),
        ];
        expect(&proxy.connect().await, &script).await;
    }
    let update = "UPDATE pg_settings SET setting = 'a' WHERE name = 'search_path'";
    expect(&proxy.connect().await, &[("SELECT amalgam_lock(('a'))", ""), (update, "error 0A000")])
        .await;
}

#[tokio::test]
async fn a_portal_shows_the_rows_as_they_were_when_it_was_bound() {
    let (_fleet, _proxy, clients) = start().await;
    for mut client in clients {
        let block = client.transaction().await.unwrap();
        let portal = block.bind("SELECT id FROM cells", &[]).await.unwrap();
        block.batch_execute("DELETE FROM cells").await.unwrap();
        assert_eq!(block.query_portal(&portal, 4).await.unwrap().len(), 4);
        assert_eq!(block.query_portal(&portal, 0).await.unwrap().len(), 6);
    }
}

#[tokio::test]
async fn a_prepared_statement_gets_no_columns_in_another_order() {
    let (_fleet, _proxy, clients) = start().await;
    for client in clients {
        expect(&client, &[("CREATE TABLE goods AS SELECT 1 AS price, 2 AS cost", "")]).await;
        let statement = client.prepare("SELECT * FROM goods").await.unwrap();
        expect(&client, &[("ALTER TABLE goods DROP price, ADD price int", "")]).await;
        assert_eq!(
            client.query(&statement, &[]).await.unwrap_err().code().unwrap().code(),
            "0A000"
        );
    }
}

#[tokio::test]
async fn a_parameter_that_equals_several_keys_locks_them_all() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE events (id bigint PRIMARY KEY); INSERT INTO events VALUES (1::bigint << 60)").await;
    let client = proxy.connect().await;
    ask(&client, "BEGIN").await;
    let rows = client
        .query_typed("SELECT id FROM events WHERE id = $1", &[(&2f64.powi(60), Type::FLOAT8)])
        .await;
    assert_eq!(rows.unwrap().len(), 1);
    assert!(!is_free(&fleet, "INSERT INTO events VALUES ((1::bigint << 60) + 1)").await);
}

#[tokio::test]
async fn an_error_comes_with_its_notices_and_its_place() {
    let (_fleet, proxy, clients) = start().await;
    let (mut stream, mut answer) = (log_in(&proxy).await, Vec::new());
    let block = message(b'Q', b"DO $$BEGIN RAISE WARNING 'first'; RAISE 'second'; END$$\0");
    stream.write_all(&[block, message(b'X', b"")].concat()).await.unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).split_once("Mfirst").unwrap().1.contains("Msecond"));
    for client in clients {
        let error = client.batch_execute("SELECT 1; SELECT nobody").await.unwrap_err();
        assert_eq!(error.as_db_error().unwrap().position(), Some(&ErrorPosition::Original(18)));
    }
}

#[tokio::test]
async fn what_a_function_sets_for_the_transaction_or_resets_does_not_last() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE FUNCTION act(name text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
        IF name = '' THEN RESET app.a; ELSE PERFORM set_config('app.a', name, true); END IF; END$$";
    fleet.alter(schema).await;
    let client = proxy.connect_with("options=--app.a=ada").await.unwrap();
    for call in ["SELECT act('bob')", "SELECT act('')"] {
        expect(&client, &[(call, ""), ("SHOW app.a", "ada")]).await;
    }
}

#[tokio::test]
async fn a_function_may_use_the_number_that_it_has_drawn() {
    assert_alike(
        "CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers'); SELECT currval('numbers') FROM cells$$
         SELECT nextval('numbers'); SELECT draw() > 1",
    )
    .await;
}

#[tokio::test]
async fn a_set_that_never_runs_makes_no_local_setting_last() {
    assert_alike(
        "CREATE FUNCTION ensure() RETURNS void LANGUAGE plpgsql AS $$BEGIN IF current_setting('app.a') = '' THEN SET app.a = guest; END IF; END$$
         SET app.a = ''
         SELECT act('app.a', 'ada'); SELECT ensure()
         SHOW app.a
         SELECT act('app.a', ''); SELECT ensure()
         SHOW app.a",
    )
    .await;
}

#[tokio::test]
async fn a_function_may_set_or_reset_a_setting_of_the_session() {
    assert_alike(
        "CREATE FUNCTION become(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN IF $1 IS NULL THEN RESET app.a; ELSE PERFORM set_config('app.a', $1, false); END IF; END$$
         SET app.a = ada
         SELECT become('bob')
         SHOW app.a
         SELECT become(NULL)
         SELECT concat(current_setting('app.a', true))
         SET ROLE guest
         DO 'BEGIN RESET ROLE; END'
         SELECT current_user",
    )
    .await;
}

#[tokio::test]
async fn a_setting_lasts_although_its_code_could_also_make_it_locally() {
    assert_alike(
        "SET app.a = ada
         DO 'BEGIN IF false THEN SET LOCAL app.a = eve; ELSE SET app.a = bob; END IF; END'
         SHOW app.a",
    )
    .await;
}

/// Draws a number, and then calls a function that runs `first` and reads it.
async fn assert_currval_is_right_or_vetoed(first: &str) {
    let (fleet, proxy) = Proxy::start().await;
    let schema = format!(
        "CREATE TABLE tasks (id serial, parent bigint); CREATE TABLE audit (n int);
         CREATE FUNCTION step() RETURNS bigint LANGUAGE plpgsql AS $$DECLARE inserted_id bigint; BEGIN
             {first}; inserted_id = currval('tasks_id_seq');
             INSERT INTO tasks (parent) SELECT inserted_id FROM cells LIMIT 1; RETURN inserted_id; END$$"
    );
    fleet.alter(&schema).await;
    let parent =
        ask(&proxy.connect().await, "INSERT INTO tasks (parent) VALUES (0); SELECT step()").await;
    assert!(matches!(&*parent, "1" | "error 0A000"), "its parent is {parent}");
}

#[tokio::test]
async fn a_name_or_a_comment_hides_no_wrong_currval() {
    assert_currval_is_right_or_vetoed("-- INSERT INTO tasks\n /* nextval() */ NULL").await;
}

#[tokio::test]
async fn an_insert_into_another_table_hides_no_wrong_currval() {
    assert_currval_is_right_or_vetoed("INSERT INTO audit VALUES (1)").await;
}

#[tokio::test]
async fn a_function_that_inserts_gets_no_wrong_lastval_of_its_caller() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE TABLE tasks (id serial, parent bigint); CREATE TABLE audit (n int);
        CREATE FUNCTION parent() RETURNS bigint RETURN lastval();
        CREATE FUNCTION step() RETURNS bigint LANGUAGE sql AS 'INSERT INTO audit VALUES (1);
            WITH it AS (SELECT parent()) INSERT INTO tasks (parent) SELECT parent FROM it, cells LIMIT 1 RETURNING parent'";
    fleet.alter(schema).await;
    let parent =
        ask(&proxy.connect().await, "INSERT INTO tasks (parent) VALUES (0); SELECT step()").await;
    assert!(matches!(&*parent, "1" | "error 0A000"), "its parent is {parent}");
}

const SETTERS: &str = "
    CREATE FUNCTION become(text) RETURNS text RETURN set_config('app.a', $1, false)
    CREATE FUNCTION log_in(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN become($1); END'
    CREATE FUNCTION greet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM log_in(NEW.name); RETURN NULL; END'
    CREATE TABLE visits (name text); CREATE TRIGGER greet AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION greet()
    CREATE VIEW door AS SELECT set_config('app.a', 'door', false)
    CREATE FUNCTION switch(text) RETURNS void LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SET app.a = %L', $1); END$$
    CREATE FUNCTION choose(text, bool) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.a', $1, $2)$$";

#[tokio::test]
async fn a_setting_that_nested_or_dynamic_code_makes_lasts_or_is_refused() {
    let (fleet, proxy) = &Proxy::start().await;
    fleet.alter(&SETTERS.replace('\n', ";")).await;
    let computed = "DO $$BEGIN PERFORM set_config('app.' || 'a', 'eve', false); END$$";
    // What lasts in a transaction of the proxy's, and in a joined one. Nothing if it is refused.
    for (text, own, in_join) in [
        ("SELECT log_in('bob')", Some("bob"), Some("bob")),
        ("INSERT INTO visits VALUES ('cy')", Some("cy"), Some("cy")),
        ("TABLE door", Some("door"), Some("door")),
        ("SELECT switch('di')", Some("di"), Some("di")),
        ("SELECT choose('ed', false)", Some("ed"), None),
        ("SELECT choose('ed', true)", Some("ada"), None),
        ("SELECT choose('', false), choose('ed', true)", Some(""), None),
        ("SET LOCAL app.a = flo; SELECT log_in('flo')", Some("flo"), None),
        ("DO 'BEGIN RESET ALL; END'", Some(""), Some("")),
        (
            "SET LOCAL app.a = flo; DO $$BEGIN IF false THEN SET app.a = 'gus'; END IF; END$$",
            Some("ada"),
            Some("ada"),
        ),
        (computed, None, None),
    ] {
        for (is_joined, lasting) in [(false, own), (true, in_join)] {
            let (client, call) = (proxy.connect().await, format!("{text}; COMMIT"));
            let reads = if text.contains("RESET") { "unlocked" } else { "locked" };
            ask(&client, &format!("SET app.a = ada; SET amalgam.reads = {reads}; COMMIT; BEGIN"))
                .await;
            let txn = fleet.begin().await;
            let answer = match is_joined {
                true => joined(&txn, &client, &call).await.unwrap_or("error 0A000".into()),
                false => {
                    ask(&client, &format!("SET LOCAL amalgam.unjoined_writes = allowed; {call}"))
                        .await
                }
            };
            _ = txn.commit().await;
            assert_eq!(
                answer.starts_with("error"),
                lasting.is_none(),
                "{text}, {is_joined}: {answer}"
            );
            expect(&client, &[("ROLLBACK", ""), ("SHOW app.a", lasting.unwrap_or("ada"))]).await;
        }
    }
}

#[tokio::test]
async fn the_last_part_of_a_portal_counts_only_its_own_rows() {
    let (_fleet, proxy) = Proxy::start().await;
    let (mut stream, mut answer) = (log_in(&proxy).await, Vec::new());
    let open = [message(b'P', b"\0TABLE cells\0\0\0"), message(b'B', &[0; 8])].concat();
    let all =
        [open, message(b'E', &[0, 0, 0, 0, 4]).repeat(3), message(b'S', b""), message(b'X', b"")];
    stream.write_all(&all.concat()).await.unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("SELECT 2\0"));
}

#[tokio::test]
async fn a_setting_lasts_although_only_a_table_spells_its_name() {
    assert_alike(
        "CREATE TABLE scripts AS SELECT 'SET app.a = bob' AS text
         DO 'BEGIN EXECUTE (TABLE scripts); END'
         SELECT concat(current_setting('app.a', true))
         UPDATE scripts SET text = 'SELECT set_config(''app.b'', ''cy'', false); SET LOCAL app.c = 1'
         DO 'DECLARE s text; BEGIN FOR s IN TABLE scripts LOOP EXECUTE s; END LOOP; END'
         SELECT concat(current_setting('app.b', true), current_setting('app.c', true))",
    )
    .await;
}

#[tokio::test]
async fn a_script_that_does_not_run_keeps_no_joined_client_from_committing() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = r#"CREATE TABLE scripts AS VALUES (1, 'SELECT 1'), (2, 'SET app.b = 1'),
                      (3, 'Reset e.g. this; SELECT set_config(name, ''x'', false); SET app.%s = "')"#;
    fleet.alter(schema).await;
    let (txn, client) = (fleet.begin().await, proxy.connect().await);
    let call = "DO 'BEGIN EXECUTE (SELECT column2 FROM scripts WHERE column1 = 1); END'; SHOW app.a; COMMIT";
    assert_eq!(joined(&txn, &client, call).await.unwrap(), "");
    txn.commit().await.unwrap();
    expect(&client, &[("SHOW app.a", ""), ("SHOW app.b", "")]).await;
}

#[tokio::test]
async fn a_row_of_text_that_spells_a_clients_setting_refuses_no_commit() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE TABLE notes AS VALUES ('SET app.a TO DEFAULT'), ('SET app.a = ada')";
    fleet.alter(schema).await;
    let client = proxy.connect().await;
    for own in ["", "SET LOCAL app.a = bob;"] {
        let call = format!(
            "SET LOCAL app.a = ada; DO $$DECLARE q text = 'TABLE notes'; BEGIN {own} EXECUTE q; END$$; SELECT 1; COMMIT"
        );
        assert_eq!(joined(&*fleet.begin().await, &client, &call).await, Ok("1".into()), "{own}");
        expect(&client, &[("SHOW app.a", "")]).await;
    }
}

#[tokio::test]
async fn ordinary_dynamic_sql_is_not_taken_to_make_a_setting() {
    let (fleet, proxy, [client, _]) = start().await;
    let schema = "CREATE TABLE notes (text text); GRANT ALL ON notes TO guest;
        CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            EXECUTE 'UPDATE cells' || ' SET ' || 'n = n + 1'; EXECUTE 'UPDATE cells ' || format('SET %I = 1', 'n');
            RAISE DEBUG 'set nothing.'; RETURN NULL; END$$;
        CREATE TRIGGER count_it AFTER INSERT ON notes EXECUTE FUNCTION count_it(); ALTER ROLE clerk SET role = guest";
    expect(&client, &[(schema, "")]).await;
    let (txn, call) = (
        fleet.begin().await,
        "INSERT INTO notes VALUES ('Reset password.') RETURNING current_user; COMMIT",
    );
    assert_eq!(joined(&txn, &proxy.connect().await, call).await.unwrap(), "guest");
}

#[tokio::test]
async fn a_cursor_with_hold_outlives_its_commit() {
    assert_alike(
        r#"UPDATE cells SET n = 1; DECLARE "A" NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM cells ORDER BY id; FETCH "A"
           DELETE FROM cells
           FETCH FORWARD 2 FROM "A"
           BEGIN; DECLARE b CURSOR WITH HOLD FOR SELECT 1; FETCH NEXT IN "A"; ROLLBACK
           FETCH b
           DECLARE "A" CURSOR WITH HOLD FOR SELECT 1
           FETCH ALL "A"
           FETCH "A"
           CLOSE "A"
           FETCH "A""#,
    )
    .await;
}

#[tokio::test]
async fn clients_that_make_a_setting_in_every_transaction_keep_their_backends() {
    let (_fleet, proxy) = Proxy::start().await;
    let (mut clients, mut pids) = (Vec::new(), std::collections::BTreeSet::new());
    for name in ["app.a", "app.a", "app.b"] {
        clients.push((proxy.connect().await, name));
    }
    for (client, name) in clients.iter().cycle().take(60) {
        let text = format!("SELECT pg_backend_pid(), set_config('{name}', 'ada', true)");
        pids.insert(ask(client, &text).await);
    }
    for _ in 0..20 {
        let text = "SELECT pg_backend_pid(), set_config('app.a', 'ada', true)";
        pids.insert(ask(&proxy.connect().await, text).await);
    }
    assert!(pids.len() < 15, "{pids:?}");
}

#[tokio::test]
async fn no_write_is_committed_for_a_row_that_was_never_fetched() {
    let (fleet, proxy) = Proxy::start().await;
    let take = "CREATE FUNCTION take(int) RETURNS int LANGUAGE sql AS 'UPDATE cells SET n = n + 1 WHERE id = $1 RETURNING id'";
    fleet.alter(take).await;
    let (mut client, sum) = (proxy.connect().await, "SELECT sum(n) FROM cells");
    // As drivers ask for one row.
    let (mut stream, mut answer) = (log_in(&proxy).await, Vec::new());
    let open =
        [message(b'P', b"\0SELECT take(id) FROM cells\0\0\0"), message(b'B', &[0; 8])].concat();
    stream
        .write_all(
            &[open, message(b'E', &[0, 0, 0, 0, 1]), message(b'S', b""), message(b'X', b"")]
                .concat(),
        )
        .await
        .unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    assert_eq!(ask(&client, sum).await, "1");
    for (fetches, is_committed) in [(1, false), (3, true)] {
        let block = client.transaction().await.unwrap();
        let portal = block.bind("SELECT take(id) FROM cells", &[]).await.unwrap();
        for _ in 0..fetches {
            block.query_portal(&portal, 4).await.unwrap();
        }
        assert_eq!(block.commit().await.is_ok(), is_committed);
    }
    assert_eq!(ask(&client, sum).await, "11");
}
