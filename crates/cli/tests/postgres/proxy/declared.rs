//! Settings of the user's own work only if they are declared, and then alike for all clients.

use super::{Proxy, ask, compared, joined, sessions::expect};
use crate::fleet::{BINARY, eventually};

const REFUSED: &str = "error 0A000";
/// Tells an empty setting from a null one.
const QUOTED: &str = "SELECT quote_nullable(current_setting('app.a', true))";

/// Runs a script that nothing spells.
fn hidden(script: &str) -> String {
    let backwards = String::from_iter(script.chars().rev());
    format!("DO $$BEGIN EXECUTE reverse($a${backwards}$a$); END$$")
}

#[tokio::test]
async fn a_declared_setting_is_empty_whatever_other_clients_have_done() {
    let (fleet, proxy, [first, _]) = compared::start().await;
    let fail = "CREATE FUNCTION fail() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET app.a = 1; RETURN 1 / 0; END'";
    expect(&first, &[(QUOTED, "''"), (fail, "")]).await;
    for text in [
        "SET app.a = 1; SELECT 1; RESET app.a",
        "BEGIN; SET LOCAL app.a = 1; SELECT n FROM cells WHERE id = 0; ROLLBACK",
        "SELECT set_config('app.a', '', true)",
        "SELECT act('app.a', 'ada')",
        "SELECT act('app.a', 'ada')::int",
        "SELECT fail()",
        "SET app.a = 1; RESET app.a",
    ] {
        let (maker, other) = (proxy.connect().await, proxy.connect().await);
        ask(&maker, text).await;
        expect(&other, &[(QUOTED, "''"), ("SHOW app.a", "")]).await;
        expect(&maker, &[(QUOTED, "''")]).await;
    }
    // Nor does it depend on the other clients of its transaction.
    let (txn, read) = (fleet.begin().await, format!("{QUOTED}; COMMIT"));
    for (call, answer) in
        [(&*read, "''"), ("SET LOCAL app.a = 1; SELECT 1; COMMIT", "1"), (&read, "''")]
    {
        assert_eq!(joined(&txn, &proxy.connect().await, call).await.unwrap(), answer);
    }
}

#[tokio::test]
async fn a_declared_setting_keeps_the_default_of_its_role() {
    let (fleet, proxy) = Proxy::start().await;
    let defaults = "ALTER ROLE clerk SET app.a = 'ada'";
    fleet.session(1, "postgres").await.batch_execute(defaults).await.unwrap();
    let client = proxy.connect().await;
    eventually(async || ask(&client, QUOTED).await == "'ada'").await;
}

#[tokio::test]
async fn a_declared_setting_lasts_although_nothing_spells_its_name() {
    let (set, local) = (hidden("SET app.a = bob"), hidden("SET LOCAL app.a = cy"));
    compared::assert_alike(&format!(
        "{set}
         {QUOTED}
         {local}
         {QUOTED}
         SET app.a = ada
         SET LOCAL app.a = bob; {set}
         {QUOTED}"
    ))
    .await;
}

#[tokio::test]
async fn a_joined_commit_is_refused_if_hidden_sql_may_have_made_a_setting_last() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, set) = (proxy.connect().await, hidden("SET app.a = bob"));
    assert!(joined(&*fleet.begin().await, &client, &format!("{set}; COMMIT")).await.is_err());
    expect(&client, &[("ROLLBACK", ""), (QUOTED, "''")]).await;
    let call = format!("{set}; {QUOTED}; RESET app.a; COMMIT");
    assert_eq!(joined(&*fleet.begin().await, &client, &call).await.unwrap(), "'bob'");
}

#[tokio::test]
async fn to_load_a_library_does_not_count_as_making_its_settings() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, call) =
        (proxy.joining().await, format!("{}; SELECT 1; COMMIT", hidden("SELECT 1")));
    assert_eq!(joined(&*fleet.begin().await, &client, &call).await.unwrap(), "1");
    let script =
        [("SET plpgsql.print_strict_params = on", ""), ("SHOW plpgsql.print_strict_params", "on")];
    expect(&client, &script).await;
}

#[tokio::test]
async fn a_setting_that_is_not_declared_is_refused_by_its_name() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "
        CREATE FUNCTION put() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.x = 1; END';
        CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
        CREATE FUNCTION source() RETURNS text LANGUAGE sql AS $$SELECT current_setting('App.X', true)$$;
        CREATE FUNCTION parsed() RETURNS text RETURN current_setting('app.x', true);
        CREATE VIEW shown AS SELECT current_setting('app.x', true);
        CREATE TABLE notes (id int PRIMARY KEY, author text DEFAULT current_setting('app.x', true));
        CREATE TABLE secrets (tenant text);
        ALTER TABLE secrets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY own ON secrets USING (tenant = current_setting('app.x', true))";
    fleet.alter(schema).await;
    let client = proxy.connect().await;
    let definition = "CREATE FUNCTION unused() RETURNS text RETURN current_setting('app.x')";
    expect(&client, &[(definition, "")]).await;
    let assert_named = |error: amalgam_postgres::tokio_postgres::Error, what: &str| {
        let message = error.as_db_error().expect(what).message();
        assert!(message.ends_with("--setting app.x"), "{what}: {message}");
    };
    for reads in ["locked", "unlocked"] {
        for text in [
            "SET app.x = 1",
            "RESET app.x",
            "SHOW app.x",
            "SELECT set_config('app.x', '1', true)",
            "SELECT current_setting('app.x', true) FROM cells WHERE id = 0",
            "SELECT put()",
            "SELECT run('SET app.x = 1')",
            "SELECT source()",
            "SELECT parsed()",
            "TABLE shown",
            "INSERT INTO notes VALUES (1)",
            "TABLE secrets",
            "DO $$BEGIN EXECUTE 'SELECT current_setting(''app.x'', true)'; END$$",
        ] {
            let text = format!("SET LOCAL amalgam.reads = {reads}; {text}");
            assert_named(client.batch_execute(&text).await.expect_err(&text), &text);
        }
    }
    let read = client.query("SELECT current_setting($1, true)", &[&"app.x"]).await;
    assert_named(read.unwrap_err(), "a parameter");
    assert_named(proxy.connect_with("options=--app.x=1").await.unwrap_err(), "a login");
    assert!(fleet.peek(1, "SELECT author FROM notes").await.is_empty());
}

#[tokio::test]
async fn a_setting_whose_name_is_computed_is_refused() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE FUNCTION put(text) RETURNS text LANGUAGE sql AS $$SELECT set_config($1, '', true)$$;
                  CREATE FUNCTION parsed(text) RETURNS text RETURN current_setting($1, true)";
    fleet.alter(schema).await;
    let client = proxy.connect().await;
    for text in [
        "SELECT put('app.a')",
        "SELECT parsed('app.a')",
        "SELECT current_setting('app.' || 'a')",
        "DO $$BEGIN EXECUTE format('SET LOCAL app.%s = 1', 'a'); END$$",
    ] {
        assert_eq!(ask(&client, text).await, REFUSED, "{text}");
    }
}

#[tokio::test]
async fn row_security_and_defaults_work_by_a_declared_setting() {
    let (fleet, proxy) = Proxy::start().await;
    let schema =
        "CREATE TABLE notes (id int PRIMARY KEY, tenant text DEFAULT current_setting('app.a'));
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (tenant = current_setting('App.A', true))";
    fleet.alter(schema).await;
    let (client, txn) = (proxy.joining().await, fleet.begin().await);
    for (id, tenant) in ["ada", "bob"].iter().enumerate() {
        let call = format!(
            "SET LOCAL app.a = {tenant}; INSERT INTO notes VALUES ({id});
             SELECT string_agg(tenant, ' ') FROM notes; COMMIT"
        );
        assert_eq!(joined(&txn, &client, &call).await.unwrap(), *tenant);
    }
}

#[tokio::test]
async fn a_declaration_that_names_no_setting_stops_the_start() {
    for name in ["tenant", "app.", "app.tenant=ada", "app.a app.b"] {
        let mut proxy = tokio::process::Command::new(BINARY);
        let said =
            proxy.args(["postgres", "db", "host=/nowhere", "--setting", name]).output().await;
        let said = String::from_utf8(said.unwrap().stderr).unwrap();
        assert!(said.contains("such as app.tenant"), "{said}");
    }
}

// A bound: journal/bugs/postgres-hidden-setting-is-not-declared.md
#[tokio::test]
async fn an_undeclared_setting_that_only_hidden_sql_uses_ends_with_its_transaction() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    let note = hidden("INSERT INTO notes VALUES (current_setting('app.x', true))");
    let script = [
        ("CREATE TABLE notes (text text)", ""),
        (&format!("{}; {note}", hidden("SET app.x = bob")), ""),
        (&note, ""),
        ("SELECT concat(count(*), count(*) FILTER (WHERE text = 'bob')) FROM notes", "21"),
    ];
    expect(&client, &script).await;
}
