//! What a client with the readers' password can do, and one whose user the list of callers leaves out.

use std::fs;

use amalgam_postgres::tokio_postgres::types::Type;

use super::{PASSWORD, Proxy, ask, sessions::expect};
use crate::{
    fleet::{Fleet, bump, get},
    policy::set_policy,
};

const REFUSED: &str = "error 0A000";
const SUM: &str = "SELECT sum(n)::text FROM cells";

/// The readers' password is `peek`. The script runs before any connection is made.
async fn start(script: &str) -> (Fleet, Proxy) {
    let mut fleet = Fleet::start(4).await;
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    fleet.alter(script).await;
    let password = tempfile::NamedTempFile::new().unwrap();
    fs::write(&password, "peek").unwrap();
    let mut command = Proxy::command(&fleet);
    command.arg("--reader-password-file").arg(password.path());
    let proxy = Proxy::launch(command, 0).await;
    (fleet, proxy)
}

#[tokio::test]
async fn a_readers_statement_runs_read_only_however_it_is_locked() {
    let (fleet, proxy) = start(
        "CREATE SEQUENCE numbers;
         CREATE FUNCTION wipe() RETURNS int LANGUAGE sql AS 'UPDATE cells SET n = 5 WHERE id = 9 RETURNING 1';
         CREATE FUNCTION liar(bigint) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN wipe(); END';
         CREATE FUNCTION draw(bigint) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN nextval('numbers'); END$$;
         CREATE DOMAIN drawn AS int CHECK (draw(VALUE) > 0)",
    )
    .await;
    let reader = proxy.connect_with("password=peek").await.unwrap();
    for function in ["liar", "draw"] {
        for rest in
            ["WHERE id = 1", "WHERE id IN (1, 2)", "JOIN cells y ON y.id = x.n WHERE x.id = 1", ""]
        {
            let text = format!("SELECT {function}(x.n) FROM cells x {rest}");
            assert_eq!(ask(&reader, &text).await, "error 25006", "{text}");
        }
    }
    reader.prepare("SELECT '{1}'::drawn[]").await.unwrap_err();
    assert_eq!(fleet.peek(1, SUM).await, ["0"]);
    assert_eq!(fleet.peek(1, "SELECT is_called::text FROM numbers").await, ["false"]);
}

#[tokio::test]
async fn a_reader_locks_only_its_keys_and_commits_nothing() {
    let (fleet, proxy) = start("").await;
    let (reader, writer) =
        (proxy.connect_with("password=peek").await.unwrap(), proxy.connect().await);
    let script = format!("BEGIN; {}; SELECT pg_current_xact_id()", get(0));
    // It has an id for its row's lock.
    let id = ask(&reader, &script).await;
    let impatient = |cell| format!("SET LOCAL lock_timeout = 1; {}", bump(cell));
    expect(&writer, &[(&bump(1), ""), (&impatient(0), "error 55P03")]).await;
    expect(&reader, &[("COMMIT", "")]).await;
    assert_eq!(fleet.peek(1, &format!("SELECT pg_xact_status('{id}')")).await, ["aborted"]);
}

#[tokio::test]
async fn a_reader_cannot_reach_what_read_only_mode_allows() {
    let (fleet, proxy) = start(
        "CREATE SEQUENCE numbers;
         CREATE FUNCTION tell() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY news; END';
         CREATE VIEW inner_view AS SELECT pg_cancel_backend(0); CREATE VIEW outer_view AS TABLE inner_view;
         CREATE VIEW unbound AS SELECT set_config('transaction_read_only', NULL, true);
         CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN
             EXECUTE 'SELECT count(*) FROM cells' INTO n; RETURN n; END$$",
    )
    .await;
    let (reader, other) =
        (proxy.connect_with("password=peek").await.unwrap(), fleet.bypass(1).await);
    let pid = ask(&other, "SELECT pg_backend_pid()").await;
    for text in [
        &*format!("SELECT pg_terminate_backend({pid})"),
        &format!("SELECT pg_terminate_backend({pid}) FROM cells WHERE id = 0"),
        &format!(r#"SELECT U&"pg_termin\0061te_backend"({pid})"#),
        &format!(
            "SELECT query_to_xml('SELECT pg_termi' || lower('NATE_backend({pid})'), true, true, '')"
        ),
        "SELECT tell()",
        "TABLE outer_view",
        "SELECT *, setval('numbers', 7) FROM unbound",
        "SELECT pg_logical_emit_message(false, 'a', 'b')",
        "DO $$BEGIN DEALLOCATE raw1; PREPARE raw1 AS UPDATE cells SET n = 5; END$$",
        "DO $$BEGIN EXECUTE 'DEALLOCATE ' || lower('ALL'); END$$",
        r#"DO $$BEGIN RESET "TRANSACTION_READ_ONLY"; PERFORM setval('numbers', 7); END$$"#,
        "DO $$DECLARE function text = 'NOTIFY a'; BEGIN EXECUTE function OPERATOR(pg_catalog.||) ''; END$$",
        "SELECT table_to_xml(('inner' || '_view')::regclass, true, true, '')",
        "SELECT schema_to_xml('public', true, true, '')",
        "DO $$BEGIN DO 'BEGIN RESET transaction_read_only; END'; PERFORM setval('numbers', 7); END$$",
    ] {
        for way in [
            "amalgam.reads = locked",
            "amalgam.reads = unlocked",
            "amalgam.unjoined_writes = refused",
        ] {
            assert_eq!(
                ask(&reader, &format!("SET LOCAL {way}; {text}")).await,
                REFUSED,
                "{way}: {text}"
            );
        }
    }
    let padded = "SELECT set_config($1, NULL, true), setval('numbers', 7)";
    reader.query_typed(padded, &[(&"transaction_read_only ", Type::BPCHAR)]).await.unwrap_err();
    expect(&other, &[("SELECT is_called FROM numbers", "f")]).await;
    expect(
        &reader,
        &[("SELECT total()", "10"), ("SELECT set_config('app.a', 'b', true) FROM cells", "b")],
    )
    .await;
}

#[tokio::test]
async fn no_extension_runs_for_a_reader_what_it_may_not_run_itself() {
    let (fleet, proxy) = start("").await;
    fleet.session(1, "postgres").await.batch_execute("CREATE EXTENSION tablefunc").await.unwrap();
    let pivot = |query: &str| format!("SELECT b FROM crosstab({query}) AS t (a int, b bool)");
    let (harmless, signal) = ("'SELECT 1, 1, true'", "'SELECT 1, 1, pg_cancel_backend(0)'");
    fleet.alter(&format!("CREATE VIEW report AS {}", pivot(harmless))).await;
    fleet.alter(&format!("CREATE VIEW signal AS {}", pivot(signal))).await;
    let reader = proxy.connect_with("password=peek").await.unwrap();
    for text in [
        &*pivot(signal),
        &pivot(&format!("{harmless}, 'SELECT pg_cancel_backend(0)'")),
        &pivot(&format!("lower({signal})")),
        "TABLE signal",
        &format!("SELECT ({signal}::text).crosstab2"),
        "SELECT FROM connectby('cells', 'id', 'n', '1', 0) AS t (a int, b int, c int)",
    ] {
        assert_eq!(ask(&reader, text).await, REFUSED, "{text}");
    }
    expect(&reader, &[(&pivot(harmless), "t"), ("TABLE report", "t")]).await;
}

#[tokio::test]
async fn no_setting_carries_a_second_statement() {
    let (fleet, proxy) = start("ALTER ROLE clerk SET standard_conforming_strings = off").await;
    let reader = proxy.connect_with("password=peek").await.unwrap();
    let text = r"SET search_path = 'a\', '; UPDATE public.cells SET n = 5; --'";
    assert!(ask(&reader, text).await.starts_with("error"));
    reader.execute(text, &[]).await.unwrap_err();
    assert_eq!(fleet.peek(1, SUM).await, ["0"]);
    let hidden = r"SELECT '\'', pg_cancel_backend(0) --'";
    let (length, on) = (r"SELECT length('\\')", "SET standard_conforming_strings = on");
    expect(&reader, &[(hidden, REFUSED), (length, "1"), (on, ""), (length, "2")]).await;
}

#[tokio::test]
async fn a_list_of_callers_covers_work_outside_a_join() {
    if !nix::unistd::geteuid().is_root() {
        return println!("skipped: it needs root, to connect as another user");
    }
    let (fleet, proxy) = start("CREATE SEQUENCE numbers; CREATE VIEW shown AS SELECT 1").await;
    let login = format!(
        "host=127.0.0.1 port={} user=clerk dbname=postgres password={PASSWORD}",
        proxy.port
    );
    let as_nobody = async |text: &str| {
        let mut psql = tokio::process::Command::new("psql");
        let said = psql
            .args(["-XAt", &login, "-c", text])
            .uid(65534)
            .current_dir("/")
            .output()
            .await
            .unwrap();
        String::from_utf8([said.stdout, said.stderr].concat()).unwrap()
    };
    set_policy(&fleet.cluster, 1, "[access.calls.db]\ncallers = [\"1\"]");
    for text in [
        bump(0),
        get(0),
        format!("SET LOCAL amalgam.unjoined_writes = allowed; {}", bump(0)),
        "TABLE pg_stats".into(),
        "TABLE pg_sequences".into(),
        "TABLE shown".into(),
        "SELECT query_to_xml('TABLE pg_s' || 'tats', true, true, '')".into(),
        "SELECT table_to_xml(('pg_s' || 'tats')::regclass, true, true, '')".into(),
        "SELECT ('is ' || last_value)::int FROM numbers".into(),
        format!("DO $$BEGIN RAISE '%', ({SUM}) USING ERRCODE = '40001'; END$$"),
        "SET statement_timeout = '1s'; SELECT pg_sleep(n + 2) FROM cells".into(),
    ] {
        let said = as_nobody(&text).await;
        assert!(said.contains("access.calls"), "{text}: {said}");
    }
    assert_eq!(as_nobody("SELECT 1").await, "1\n");
    assert!(as_nobody(r"\dt").await.contains("cells"));
    set_policy(&fleet.cluster, 1, "[access.calls.db]\nreaders = [\"65534\"]");
    assert!(as_nobody(&bump(0)).await.contains("read-only"));
    assert_eq!(as_nobody(SUM).await, "0\n");
    set_policy(&fleet.cluster, 1, "[access.calls.db]\ncallers = [\"65534\"]");
    assert_eq!(as_nobody(&bump(0)).await, "UPDATE 1\n");
    // The proxy's own user needs no entry.
    expect(&proxy.connect().await, &[(&bump(0), ""), (SUM, "2")]).await;
}
