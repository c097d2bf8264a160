//! Bad input gets a clear error, and costs nobody else anything.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use amalgam_daemon::{Cluster, Probe, SocketPath};
use amalgam_lab::faults::Fault;
use amalgam_wire::local::{Commit, Hello, Notice};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

use crate::{access::Process, fixture::*};

#[track_caller]
fn assert_thrown_out(mut probe: Probe, why: &str) {
    let Notice::Refused(refused) = probe.receive().unwrap() else { panic!("it was let pass") };
    assert_eq!(refused.tag, 0);
    assert_says(refused.why, why);
    assert_says(probe.receive().unwrap_err(), "closed");
}

#[test]
fn a_bad_frame_ends_its_own_session_and_no_other() {
    let cluster = Fixture::plain(1);
    let mut bystander = cluster.begin(0).unwrap();
    bystander.call(0, "billing", "deposit acme 1").unwrap();
    let frames: [(&[u8], _); 3] =
        [(&[1, 0, 0, 0, 255], "malformed"), (&[255; 4], "over the limit"), (&[0; 4], "unknown")];
    for (frame, why) in frames {
        let mut offender = cluster.begin(0).unwrap();
        // The next offender gets this lock only if this one's transaction is aborted.
        assert_eq!(offender.call(0, "billing", "deposit offender 1").unwrap(), "1");
        offender.probe.send_bytes(frame).unwrap();
        assert_thrown_out(offender.probe, why);
    }
    let mut from_the_future = cluster.probe(0);
    from_the_future
        .send(Hello { version: 99, hides_ids: Some(true), waits_for_name: None })
        .unwrap();
    assert_thrown_out(from_the_future, "version");

    bystander.commit().unwrap();
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_flood_of_connections_leaves_the_log_some_open_files() {
    let cluster = Fixture::start(1, |spec| spec.service("files", ["freight", "files"]));
    let _killed = cluster.apply(Fault::KillManager, &[0]).unwrap();
    // The lock is free once the kill has taken effect.
    fs::File::open(cluster.layout().log(0)).unwrap().lock().unwrap();
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 256 && exec "$0" daemon "$1""#, BINARY]);
    let _daemon = Process(limited.arg(cluster.layout().config(0)).spawn().unwrap());
    let append = format!("append papers {}", "x".repeat(256 << 10));
    let mut txn = eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(0, "files", &append).map(|_| txn)
    });

    let socket = SocketPath::new(&cluster.socket(0)).unwrap();
    let _flood = Vec::from_iter((0..300).map(|_| UnixStream::connect(socket.as_path()).unwrap()));
    for _ in 0..48 {
        txn.call(0, "files", &append).unwrap();
    }
    txn.commit().unwrap();
}

#[test]
fn idle_connections_to_the_peers_port_leave_the_log_some_open_files() {
    let cluster = Fixture::start(1, |spec| spec.service("files", ["freight", "files"]));
    let _killed = cluster.apply(Fault::KillManager, &[0]).unwrap();
    fs::File::open(cluster.layout().log(0)).unwrap().lock().unwrap();
    let limited = |files: u32| {
        let mut daemon = Command::new("sh");
        daemon.args(["-c", &format!(r#"ulimit -n {files} && exec "$0" daemon "$1""#), BINARY]);
        daemon.arg(cluster.layout().config(0));
        daemon
    };
    let refusal = limited(64).output().unwrap();
    assert!(!refusal.status.success());
    assert_says(String::from_utf8_lossy(&refusal.stderr), "LimitNOFILE");

    let _daemon = Process(limited(128).spawn().unwrap());
    let append = format!("append papers {}", "x".repeat(256 << 10));
    let mut txn = eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(0, "files", &append).map(|_| txn)
    });
    let map = Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let port = map.hosts[0].address.look_up().unwrap()[0];
    let _flood = Vec::from_iter((0..200).map(|_| TcpStream::connect(port).unwrap()));
    for _ in 0..48 {
        txn.call(0, "files", &append).unwrap();
    }
    txn.commit().unwrap();
}

#[test]
fn a_call_to_an_unknown_service_is_rejected_and_the_transaction_goes_on() {
    let cluster = Fixture::plain(2);
    let mut txn = cluster.begin(0).unwrap();
    for host in [0, 1] {
        let error = txn.call(host, "astrology", "tell").unwrap_err();
        assert_says(&error, "rejected");
        assert_says(&error, "astrology");
    }
    txn.call(1, "billing", "deposit acme 1").unwrap();
    txn.commit().unwrap();
    assert_eq!(cluster.balance(1), 1);
}

#[test]
fn only_the_owner_can_commit() {
    let cluster = Fixture::plain(2);
    let mut txn = cluster.begin(0).unwrap();
    txn.call(1, "billing", "deposit acme 1").unwrap();
    for host in [0, 1] {
        let answer = cluster.probe(host).ask(Commit { tag: 7, txn: txn.id }).unwrap();
        let Notice::Refused(refused) = answer else { panic!("{answer:?}") };
        assert_eq!(refused.tag, 7);
        assert_says(refused.why, "own");
    }
    txn.call(1, "billing", "deposit acme 1").unwrap();
    txn.commit().unwrap();
    assert_eq!(cluster.balance(1), 2);
}

#[test]
fn a_second_daemon_on_a_directory_is_refused_and_leaves_the_first_alone() {
    let cluster = Fixture::plain(1);
    let (succeeded, said) = amalgam(cluster.directory(), &["daemon", "host-0/amalgam.toml"]);
    assert!(!succeeded);
    assert_says(said, "another daemon is using host-0/log");
    cluster.try_deposit(0, &[0]).unwrap();
}

#[test]
fn a_wrong_config_is_refused_with_its_line() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        amalgam(
            directory.path(),
            &["init-old-size", "--hosts", "2", "--replicas", "2", "--dir", "."]
        )
        .0
    );
    let cases = [
        ("amalgam.toml", "socket = \"socket\"", "sockett = 1", "line 5: unknown field `sockett`"),
        ("amalgam.toml", "\"host-0\"", "\"host-9\"", "line 2: the cluster file has no host"),
        ("amalgam.toml", "log = \"log\"", "log = log", "line 4:"),
        (
            "amalgam.toml",
            "[settings]",
            "[settings]\nmachines_are_never_set_back = true",
            "line 13: the setting machines_are_never_set_back was removed in 0.2.0",
        ),
        (
            "amalgam.toml",
            "[settings]",
            "[settings]\nmachines_never_freeze = true",
            "line 13: the setting machines_never_freeze was removed in 0.2.0, because calls no longer use leases. Delete that line",
        ),
        ("amalgam.toml", "[settings]", "[settings]\npatience_ms = 1", "line 13: 1 is not between"),
        ("amalgam.toml", "\"host.pem\"", "\"../host-1/host.pem\"", "is not for host 0"),
        ("amalgam.toml", "\"host.key\"", "\"../host-1/host.key\"", "is not the key of"),
        ("cluster.toml", "[\"host-0\"]", "[\"nobody\"]", "line 13: host-1 has an unknown guardian"),
        ("cluster.toml", "[\"host-0\"]", "[\"host-1\"]", "line 13: host-1 has two replicas in"),
        ("cluster.toml", ":2000", "/2000", "cluster.toml, line 8: invalid socket address"),
    ];
    for (file, right, wrong, complaint) in cases {
        let path = directory.path().join("host-0").join(file);
        let text = fs::read_to_string(&path).unwrap();
        assert_says(&text, right);
        fs::write(&path, text.replace(right, wrong)).unwrap();
        let (succeeded, said) = amalgam(directory.path(), &["daemon", "host-0/amalgam.toml"]);
        assert!(!succeeded);
        assert_says(said, complaint);
        fs::write(&path, text).unwrap();
    }
}

const PROTOCOL: &str = "amalgam";

fn knock(cluster: &Fixture, identity: Option<&Fixture>, protocol: &str) -> std::io::Result<()> {
    greeting(cluster, identity.map(|of| of.layout().host(0)), protocol).map(drop)
}

/// Whether host 1 greets the holder of host 0's certificate in this directory as one who is shut out.
pub fn is_turned_away(cluster: &Fixture, directory: &Path) -> bool {
    greeting(cluster, Some(directory.into()), PROTOCOL).unwrap() == [0; 16]
}

/// Dials host 1, trusting it, and waits for its greeting.
fn greeting(
    cluster: &Fixture,
    identity: Option<PathBuf>,
    protocol: &str,
) -> std::io::Result<[u8; 16]> {
    let mut roots = RootCertStore::empty();
    let authority = CertificateDer::from_pem_file(cluster.directory().join("authority.pem"));
    roots.add(authority.unwrap()).unwrap();
    #[allow(deprecated, reason = "the daemon uses it too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(roots);
    let mut config = match identity {
        None => config.with_no_client_auth(),
        Some(host) => {
            let certificate = CertificateDer::from_pem_file(host.join("host.pem")).unwrap();
            let key = PrivateKeyDer::from_pem_file(host.join("host.key")).unwrap();
            config.with_client_auth_cert(vec![certificate], key).unwrap()
        }
    };
    config.alpn_protocols = vec![protocol.into()];
    let tls = ClientConnection::new(Arc::new(config), "host-1.amalgam".try_into().unwrap());
    let mut greeting = [0; 16];
    StreamOwned::new(tls.unwrap(), dial(cluster)).read_exact(&mut greeting).map(|()| greeting)
}

fn dial(cluster: &Fixture) -> TcpStream {
    let address = Cluster::load(&cluster.layout().cluster_file()).unwrap().hosts[1]
        .address
        .look_up()
        .unwrap()[0];
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(LIMIT)).unwrap();
    socket
}

#[test]
fn a_peer_needs_this_clusters_certificate_and_this_version() {
    let (cluster, other) = (Fixture::plain(2), Fixture::plain(1));
    knock(&cluster, Some(&cluster), PROTOCOL).unwrap();
    assert_says(knock(&cluster, None, PROTOCOL).unwrap_err(), "CertificateRequired");
    assert_says(knock(&cluster, Some(&other), PROTOCOL).unwrap_err(), "fatal alert");
    assert_says(knock(&cluster, Some(&cluster), "amalgam/7").unwrap_err(), "NoApplicationProtocol");

    let (mut babbler, mut mute) = (dial(&cluster), dial(&cluster));
    babbler.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    babbler.read_to_end(&mut Vec::new()).unwrap();
    mute.read_to_end(&mut Vec::new()).unwrap();

    cluster.deposit(0, &[0, 1]);
    assert_eq!(cluster.balance(1), 1);
}
