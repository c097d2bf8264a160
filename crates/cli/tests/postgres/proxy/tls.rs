//! TLS between a driver and the proxy, and between the proxy and PostgreSQL. And the password for readers.

use std::{fs, net::TcpListener, path::Path, process::Stdio};

use amalgam_lab::postgres::{Instances, Setup};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
};

use super::{PASSWORD, Proxy, ask};
use crate::fleet::{BINARY, Fleet, bump, connect, eventually, get};

const IS_SECURE: &str =
    "SET amalgam.reads = unlocked; SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";

/// Writes `root`, and for `localhost` and the role `postgres` a `cert` and its `key`. `stranger` has signed nothing.
fn make_certificates(folder: &Path) {
    let authority = |name: &str| {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        fs::write(folder.join(name), format!("\u{feff}{}", issuer.pem())).unwrap();
        issuer
    };
    let (root, _, key) = (authority("root"), authority("stranger"), KeyPair::generate().unwrap());
    let mut params = CertificateParams::new(["localhost".into()]).unwrap();
    params.distinguished_name.push(rcgen::DnType::CommonName, "postgres");
    fs::write(folder.join("cert"), params.signed_by(&key, &root).unwrap().pem()).unwrap();
    fs::write(folder.join("key"), key.serialize_pem()).unwrap();
}

#[tokio::test]
async fn the_link_to_the_database_is_as_secure_as_its_sslmode_asks_or_is_not_made() {
    let (fleet, folder) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    make_certificates(folder.path());
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let mut setup = Setup::unsynced(1);
    setup.settings.extend(["listen_addresses=127.0.0.1".into(), format!("port={port}")]);
    let _server = Instances::start(setup).unwrap();
    let address = format!("hostaddr=127.0.0.1 port={port} user=postgres");
    let admin = connect(&address).await;
    // What a client of a proxy with these options hears, or why that does not start.
    let link = async |options: &str| {
        let (mut command, log) = (Command::new(BINARY), folder.path().join("log"));
        command.args([
            "postgres",
            "db",
            &format!("{address} {options}"),
            "--adopted-by",
            "db@0",
            "--listen",
            ".",
        ]);
        command
            .arg("--socket")
            .arg(fleet.cluster.socket(0))
            .current_dir(&folder)
            .env("HOME", folder.path());
        let mut proxy =
            command.stderr(fs::File::create(&log).unwrap()).kill_on_drop(true).spawn().unwrap();
        let (mut answer, proxied) =
            (String::new(), format!("host={} port=6432 user=postgres", folder.path().display()));
        eventually(async || {
            answer = fs::read_to_string(&log).unwrap();
            let Ok((client, task)) = super::tokio_postgres::connect(&proxied, super::NoTls).await
            else {
                return answer.contains("error connecting");
            };
            tokio::spawn(task);
            answer = ask(&client, IS_SECURE).await;
            true
        })
        .await;
        proxy.kill().await.unwrap();
        fleet.wait_for_servers(0, 1).await;
        answer
    };
    assert_eq!(link("").await, "f");
    assert!(link("sslmode=require").await.contains("it has no TLS"));

    let put = async |name: &str, text: String| {
        let lines = format!(
            "SELECT regexp_split_to_table('{}', '\\n')",
            text.trim_start_matches('\u{feff}')
        );
        admin
            .batch_execute(&format!("COPY ({lines}) TO PROGRAM 'umask 077; cat > {name}'"))
            .await
            .unwrap();
    };
    let file = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    for (name, from) in [("server.crt", "cert"), ("server.key", "key"), ("root.crt", "root")] {
        put(name, file(from)).await;
    }
    for text in [
        "ALTER SYSTEM SET ssl = on",
        "ALTER SYSTEM SET ssl_ca_file = 'root.crt'",
        "SELECT pg_reload_conf()",
    ] {
        admin.batch_execute(text).await.unwrap();
    }
    eventually(async || ask(&admin, "SHOW ssl").await == "on").await;
    for (options, expected) in [
        ("", "t"),
        ("sslmode=allow", "f"),
        ("sslmode=require", "t"),
        ("sslmode=verify-ca sslrootcert=root", "t"),
        ("host=localhost sslmode=verify-full sslrootcert=root", "t"),
        ("host=other sslmode=verify-full sslrootcert=root", "not valid for name"),
        ("sslmode=verify-full sslrootcert=root", "not valid for name"),
        ("sslmode=verify-ca sslrootcert=stranger", "invalid peer certificate"),
        ("sslmode=require sslrootcert=stranger", "invalid peer certificate"),
    ] {
        let answer = link(options).await;
        assert!(
            answer == expected || expected.len() > 1 && answer.contains(expected),
            "{options}: {answer}"
        );
    }

    put("pg_hba.conf", "hostssl all all 127.0.0.1/32 cert".into()).await;
    admin.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    eventually(async || super::tokio_postgres::connect(&address, super::NoTls).await.is_err())
        .await;
    assert_eq!(link("sslmode=allow sslcert=cert sslkey=key").await, "t");
}

#[tokio::test]
async fn a_proxy_with_a_certificate_serves_only_clients_that_use_tls() {
    let (mut fleet, folder) = (Fleet::start(2).await, tempfile::tempdir().unwrap());
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    make_certificates(folder.path());
    fs::write(folder.path().join("password"), PASSWORD).unwrap();
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let mut command = Proxy::command(&fleet);
    command.args(["--tls-cert", "cert", "--tls-key", "key", "--password-file", "password"]);
    let _proxy = command
        .args(["--listen", &format!("127.0.0.1:{port}")])
        .current_dir(&folder)
        .spawn()
        .unwrap();
    let psql = async |mode: &str, query: &str| {
        let address = format!(
            "host=localhost hostaddr=127.0.0.1 port={port} user=clerk dbname=postgres password={PASSWORD} sslmode={mode}"
        );
        let mut command = Command::new("psql");
        let output = command
            .args(["-XAt", &address, "-c", query])
            .stdin(Stdio::null())
            .output()
            .await
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().to_owned()
    };
    let root = folder.path().join("root");
    fs::write(&root, fs::read_to_string(&root).unwrap().trim_start_matches('\u{feff}')).unwrap();
    let verified = &format!("verify-full sslrootcert={}", root.display());
    eventually(async || psql(verified, &get(0)).await == "0").await;
    assert_eq!(psql(verified, "SELECT repeat('x', 5000000)").await.len(), 5_000_000);
    assert!(psql("disable", &get(0)).await.contains("the proxy requires TLS"));

    // What follows the request in the clear must not count as sent within TLS.
    let (mut stream, mut answer) =
        (TcpStream::connect(("127.0.0.1", port)).await.unwrap(), Vec::new());
    stream.write_all([8, 80_877_103, 9_u32].map(u32::to_be_bytes).as_flattened()).await.unwrap();
    stream.read_to_end(&mut answer).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("in the clear"));
}

#[tokio::test]
async fn the_password_for_readers_allows_no_write() {
    let (mut fleet, file) = (Fleet::start(2).await, tempfile::NamedTempFile::new().unwrap());
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    fs::write(&file, "reports\n").unwrap();
    let mut command = Proxy::command(&fleet);
    command.arg("--reader-password-file").arg(file.path());
    let proxy = Proxy::launch(command, 0).await;
    for before in [
        "SELECT 1",
        "BEGIN READ WRITE",
        "SET TRANSACTION READ WRITE",
        "SET default_transaction_read_only = off",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
        "SELECT set_config('transaction_read_only', 'off', true)",
        "SET amalgam.reads = unlocked",
        "RESET ALL",
    ] {
        let reader = proxy.connect_with("password=reports").await.unwrap();
        for write in [
            &*bump(0),
            "CREATE TABLE t ()",
            "DO 'BEGIN DELETE FROM cells; END'",
            "SELECT lo_create(7)",
        ] {
            let answer = ask(&reader, &format!("{before}; {write}; COMMIT")).await;
            assert!(answer.starts_with("error"), "{before}; {write}");
            ask(&reader, "ROLLBACK").await;
        }
        assert_eq!(ask(&reader, &get(0)).await, "0");
    }
    assert_eq!(ask(&proxy.connect().await, &format!("{}; {}", bump(0), get(0))).await, "1");
}
