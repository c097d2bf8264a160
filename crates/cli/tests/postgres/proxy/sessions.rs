//! What a client's statements mean, whatever its driver.

use amalgam::Reason;
use amalgam_postgres::tokio_postgres::{Client, NoTls};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{MIXED, PASSWORD, Proxy, ask, count_tea, joined};
use crate::fleet::{assert_broken, bump, connect, eventually, first_abort, get, sql, tea};

/// Runs each text, and compares its answer.
pub async fn expect(client: &Client, script: &[(&str, &str)]) {
    for (step, (text, answer)) in script.iter().enumerate() {
        assert_eq!(ask(client, text).await, *answer, "step {step}: {text}");
    }
}

#[tokio::test]
async fn a_client_that_joins_nothing_gets_the_answers_that_postgres_gives() {
    let (fleet, proxy) = Proxy::start().await;
    let (proxied, direct, bump, get) =
        (proxy.connect().await, fleet.bypass(2).await, &*bump(1), &*get(1));
    let deferred = "CREATE TABLE d (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)";
    let scripts: [&[&str]; 14] = [
        &[
            "SET default_transaction_read_only = on",
            "BEGIN",
            "RESET ALL",
            bump,
            "COMMIT",
            "RESET ALL",
        ],
        &[
            "SELECT set_config('app.a', '1', false), set_config('app.b', '2', true)",
            "SHOW app.a",
            "SELECT current_setting('app.b', true)",
        ],
        &[
            "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
            "SELECT current_setting('app.a', true)",
        ],
        &["", ";", "-- nothing", bump, get, "COMMIT", "ROLLBACK"],
        &["BEGIN", bump, get, "ROLLBACK", get],
        &[
            "START TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "SAVEPOINT a",
            bump,
            "RELEASE a",
            "END",
            get,
        ],
        &["BEGIN", bump, "SELECT 1 / 0", get, "COMMIT", get],
        &[&format!("{bump}; SELECT 1 / 0"), get, &format!("{bump}; COMMIT; SELECT 1 / 0"), get],
        &["BEGIN READ ONLY", get, bump, "COMMIT", get, "BEGIN NOW"],
        &["SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", bump, "RESET ALL", bump, get],
        &[
            "SELEC",
            "SELECT 'open",
            "TABLE nothing",
            "INSERT INTO cells VALUES (1, 0)",
            "SET nothing = 1",
        ],
        &[deferred, "BEGIN", "INSERT INTO d VALUES (1), (1)", "COMMIT", "SELECT count(*) FROM d"],
        &[
            "SET work_mem = '7MB'",
            "BEGIN",
            "SET work_mem = '8MB'",
            "SHOW work_mem",
            "ROLLBACK",
            "SHOW work_mem",
        ],
        &[
            "BEGIN",
            "SET LOCAL work_mem = '9MB'",
            "SHOW work_mem",
            "RESET work_mem",
            "SHOW work_mem",
            "COMMIT",
        ],
    ];
    for text in scripts.concat() {
        assert_eq!(ask(&proxied, text).await, ask(&direct, text).await, "{text}");
    }
}

#[tokio::test]
async fn what_cannot_work_on_a_shared_connection_is_refused() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    for text in [
        "COPY cells FROM STDIN",
        "LISTEN news",
        "PREPARE TRANSACTION 'mine'",
        "COMMIT AND CHAIN",
        "SELECT pg_advisory_lock(1)",
        "SELECT set_config(lower('search_path'), 'a', false)",
        "SET synchronous_commit = off",
        "SET seed = 0.5",
        "SET client_encoding = 'LATIN1'",
        "SET amalgam.reads = loose",
    ] {
        assert_eq!(ask(&client, &format!("{}; {text}", bump(0))).await, "error 0A000", "{text}");
        assert_eq!(ask(&client, &get(0)).await, "0", "{text}");
    }
}

#[tokio::test]
async fn no_client_gets_the_settings_of_another() {
    let (fleet, proxy) = Proxy::start().await;
    let (tenant, other) = (proxy.connect().await, proxy.connect().await);
    fleet
        .session(1, "postgres")
        .await
        .batch_execute("GRANT CREATE ON DATABASE postgres TO clerk")
        .await
        .unwrap();
    let schema =
        "CREATE SCHEMA a; SET search_path = a; CREATE TABLE cells (id int PRIMARY KEY, n int);
                  INSERT INTO cells VALUES (0, 7)";
    expect(&tenant, &[(schema, ""), (&get(0), "7")]).await;
    let hidden = "DO $$BEGIN SET search_path = a; END$$";
    expect(&other, &[(&get(0), "0")]).await;
    expect(&proxy.connect().await, &[(hidden, "")]).await;
    eventually(async || fleet.hosts[1].status().await.unwrap().transactions == 0).await;
    let txn = fleet.begin().await;
    for (client, value) in [(&other, "0"), (&tenant, "7"), (&other, "0")] {
        assert_eq!(joined(&txn, client, &format!("{}; COMMIT", get(0))).await.unwrap(), value);
    }
    let name =
        joined(&txn, &other, "SET application_name = mine; SHOW application_name; COMMIT").await;
    assert!(name.unwrap().starts_with("amalgam:"));
}

#[tokio::test]
async fn a_rollback_aborts_a_joined_transaction_only_if_it_has_written() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, txn) = (proxy.connect().await, fleet.begin().await);
    tea(&txn).await.unwrap();
    joined(&txn, &client, &format!("{}; ROLLBACK", get(0))).await.unwrap();
    txn.commit().await.unwrap();

    let txn = fleet.begin().await;
    tea(&txn).await.unwrap();
    let undone = joined(&txn, &client, &format!("{}; ROLLBACK", bump(0))).await;
    assert_eq!(undone.unwrap_err().reason(), Some(Reason::Vetoed));
    assert!(txn.commit().await.is_err());
    assert_eq!(
        [ask(&client, &get(0)).await, count_tea(&*fleet.begin().await).await.unwrap()],
        ["0", "1"]
    );
}

#[tokio::test]
async fn nothing_commits_by_itself_after_a_failed_join_or_an_abort() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, bump) = (&proxy.connect().await, &*bump(0));
    let forged = "SELECT amalgam_join('forged')";
    expect(client, &[(forged, "error 22023"), (bump, "error 25P02"), ("COMMIT", "")]).await;
    expect(client, &[("BEGIN", ""), (bump, ""), (forged, "error 25001"), ("COMMIT", "")]).await;
    assert!(client.execute("SELECT amalgam_join($1)", &[&None::<&str>]).await.is_err());
    expect(client, &[(bump, "error 25P02"), ("COMMIT", "")]).await;

    for next in [bump, "COMMIT"] {
        let mut txn = fleet.begin().await;
        let send = |token| async move {
            ask(client, &format!("SELECT amalgam_join('{token}'); {bump}")).await
        };
        assert!(txn.carry(send, |_, _| false).await.is_err());
        eventually(async || fleet.hosts[1].status().await.unwrap().transactions == 0).await;
        expect(client, &[(next, "error 40001"), ("ROLLBACK", "")]).await;
    }
    assert_eq!(ask(client, &get(0)).await, "0");
}

#[tokio::test]
async fn a_client_that_goes_away_aborts_its_transaction_as_a_failure() {
    let (fleet, proxy) = Proxy::start().await;
    let holder = proxy.connect().await;
    ask(&holder, &format!("BEGIN; {}", bump(1))).await;
    // Between statements, and while one waits for a lock.
    for (second, waiters) in [(get(2), 0), (bump(1), 1)] {
        let (mut txn, mut stream, fleet) = (fleet.begin().await, log_in(&proxy).await, &fleet);
        let send = |token| async move {
            let text = format!("SELECT amalgam_join('{token}'); {}; {second}\0", bump(0));
            stream.write_all(&message(b'Q', text.as_bytes())).await.unwrap();
            let writers = "SELECT mode FROM pg_locks WHERE relation = 'cells'::regclass AND mode = 'RowExclusiveLock'";
            eventually(async || fleet.peek(1, writers).await.len() == 2).await;
            fleet.wait_until_blocked(1, waiters).await;
        };
        assert_eq!(txn.carry(send, |_, _| true).await.unwrap_err().reason(), Some(Reason::Failure));
        assert_eq!(ask(&proxy.connect().await, &get(0)).await, "0");
    }
}

#[tokio::test]
async fn a_statement_can_be_cancelled() {
    let (fleet, proxy) = Proxy::start().await;
    let (holder, waiter, bump) = (proxy.connect().await, proxy.connect().await, &bump(0));
    ask(&holder, &format!("BEGIN; {bump}")).await;
    let cancel = async {
        fleet.wait_until_blocked(1, 1).await;
        waiter.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(ask(&waiter, bump), cancel).0, "error 57014");
    ask(&holder, "COMMIT").await;
    assert_eq!(ask(&waiter, &get(0)).await, "1");
}

#[tokio::test]
async fn a_deadlock_through_the_proxy_is_broken_and_named() {
    let (fleet, proxy) = Proxy::start().await;
    let (a, b) = (proxy.connect().await, proxy.connect().await);
    let (one, other, write) =
        (fleet.begin().await, fleet.begin().await, &format!("{}; COMMIT", bump(0)));
    joined(&one, &a, write).await.unwrap();
    tea(&other).await.unwrap();
    let waits = async { joined(&other, &b, write).await.map(drop) };
    assert_broken("with a store", first_abort(tea(&one), waits).await);

    let (first, second) = (&bump(1), &bump(2));
    expect(&a, &[("BEGIN", ""), (first, "")]).await;
    expect(&b, &[("ROLLBACK; BEGIN", ""), (second, "")]).await;
    let (a, b) = tokio::join!(ask(&a, second), ask(&b, first));
    assert_eq!(a + &b, "error 40P01");
}

#[tokio::test]
async fn a_client_that_joins_nothing_waits_for_a_commit_that_is_on_its_way() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, txn) = (proxy.connect().await, fleet.begin().await);
    joined(&txn, &client, &format!("{}; COMMIT", bump(0))).await.unwrap();
    sql(&txn, 2, &bump(0)).await.unwrap();
    let (vote, commit) = (fleet.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
    let vote = vote.await;
    eventually(async || fleet.prepared(1).await.len() == 1).await;
    let read = tokio::spawn(async move { ask(&client, &get(0)).await });
    fleet.wait_until_blocked(1, 1).await;
    vote.deliver();
    commit.await.unwrap().unwrap();
    assert_eq!(read.await.unwrap(), "1");
}

#[tokio::test]
async fn a_response_with_the_digest_of_another_run_aborts() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.connect().await;
    for is_same_run in [true, false] {
        let text = |token| {
            format!(
                "SELECT amalgam_join('{token}'); SELECT amalgam_lock('a'); SELECT amalgam_digest('ok'); COMMIT"
            )
        };
        let send = |token| async move { ask(client, &text(token)).await };
        let digest = |it: &String| if is_same_run { it.clone() } else { "0".repeat(16) };
        let carried = fleet.begin().await.carry_with_digest(send, |_, _| true, digest).await;
        assert_eq!(
            carried.err().and_then(|it| it.reason()),
            (!is_same_run).then_some(Reason::Failure)
        );
    }
}

#[tokio::test]
async fn a_prepared_statement_gets_no_rows_of_another_type() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    let statement = client.prepare("SELECT n FROM cells WHERE id = 0").await.unwrap();
    expect(&client, &[("ALTER TABLE cells ALTER n TYPE float8", "")]).await;
    assert_eq!(client.query(&statement, &[]).await.unwrap_err().code().unwrap().code(), "0A000");
}

#[tokio::test]
async fn a_text_that_is_sent_again_is_parsed_for_its_table_as_that_is_now() {
    let (fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    for (table, condition) in [("keyed", "id = 0"), ("scanned", "id < 1")] {
        let schema = format!(
            "CREATE TABLE {table} (x real, id int PRIMARY KEY); INSERT INTO {table} VALUES (0, 0)"
        );
        fleet.bypass(1).await.batch_execute(&schema).await.unwrap();
        let read = format!("SELECT * FROM {table} WHERE {condition}");
        let query = |text: &str| message(b'Q', format!("{text}\0").as_bytes());
        // Its parameter has no type, and as a `real` it would be rounded.
        let write = [
            message(
                b'P',
                format!("\0UPDATE {table} SET x = $1 WHERE {condition}\0\0\0").as_bytes(),
            ),
            message(b'B', b"\0\0\0\0\0\x01\0\0\0\x0816777217\0\0"),
            message(b'E', &[0; 5]),
            message(b'S', b""),
            query(&read),
        ]
        .concat();
        let alter = query(&format!("ALTER TABLE {table} ALTER x TYPE float8"));
        let all =
            [query("BEGIN"), write.clone(), alter, write, query("COMMIT"), message(b'X', b"")];
        let mut stream = log_in(&proxy).await;
        stream.write_all(&all.concat()).await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(ask(&client, &read).await, "16777217", "{table}");
    }
}

#[tokio::test]
async fn a_login_needs_the_password_the_user_and_the_database() {
    let (fleet, mut proxy) = Proxy::start().await;
    for (wrong, code) in [
        ("password=guess", "28P01"),
        ("user=postgres", "28000"),
        ("dbname=other", "3D000"),
        ("options=--work_mem=x", "22023"),
    ] {
        assert_eq!(proxy.connect_with(wrong).await.unwrap_err().code().unwrap().code(), code);
    }
    let open = Proxy::command(&fleet).args(["--listen", "127.0.0.1:0"]).output().await.unwrap();
    assert!(
        !open.status.success() && String::from_utf8_lossy(&open.stderr).contains("--password-file")
    );

    proxy.process.kill().await.unwrap();
    fleet.wait_for_servers(1, 1).await;
    let directory = proxy.directory.path();
    let _process = Proxy::command(&fleet).arg("--listen").arg(directory).spawn().unwrap();
    let address = format!("host={} port=6432 user=clerk dbname=postgres", directory.display());
    eventually(async || amalgam_postgres::tokio_postgres::connect(&address, NoTls).await.is_ok())
        .await;
    assert_eq!(ask(&connect(&address).await, &get(0)).await, "0");
}

#[tokio::test]
async fn the_proxy_listens_beyond_loopback_only_if_it_is_told_to() {
    for (flags, complaint) in
        [(&[][..], "--allow-remote"), (&["--allow-remote"], "--password-file")]
    {
        let mut proxy = tokio::process::Command::new(crate::fleet::BINARY);
        proxy.args(["postgres", "db", "host=/nowhere", "--listen", "0.0.0.0:0"]).args(flags);
        let said = String::from_utf8(proxy.output().await.unwrap().stderr).unwrap();
        assert!(said.contains(complaint), "{said}");
    }
}

#[tokio::test]
async fn a_malformed_message_ends_only_its_own_connection() {
    let (_fleet, proxy) = Proxy::start().await;
    let bystander = proxy.connect().await;
    for (bytes, code) in [
        (message(b'Q', b"SELECT '\xe9'\0"), "22021"),
        (b"Q\x20\0\0\0".to_vec(), "54000"),
        (b"Q\0\0\0\0".to_vec(), "08P01"),
        (message(b'B', b"\0\0\0\0\0\x01\0\0\0\x09"), "08P01"),
        (message(b'D', b""), "08P01"),
        (message(b'?', b""), "08P01"),
        (message(b'F', &[0; 10]), "0A000"),
    ] {
        let (mut stream, mut answer) = (log_in(&proxy).await, Vec::new());
        stream.write_all(&bytes).await.unwrap();
        stream.read_to_end(&mut answer).await.unwrap();
        assert!(String::from_utf8_lossy(&answer).contains(&format!("FATAL\0C{code}")), "{bytes:?}");
        assert_eq!(ask(&bystander, &get(0)).await, "0");
    }
}

#[tokio::test]
async fn sigterm_ends_the_proxy() {
    let (_fleet, mut proxy) = Proxy::start().await;
    kill(Pid::from_raw(proxy.process.id().unwrap() as i32), Signal::SIGTERM).unwrap();
    eventually(async || proxy.process.try_wait().unwrap().is_some()).await;
}

pub fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub async fn log_in(proxy: &Proxy) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", proxy.port)).await.unwrap();
    let startup = format!("\0\x03\0\0user\0clerk\0database\0postgres\0options\0{MIXED}\0\0");
    stream.write_all(&message(0, startup.as_bytes())[1..]).await.unwrap();
    stream.write_all(&message(b'p', format!("{PASSWORD}\0").as_bytes())).await.unwrap();
    stream
}
