//! Who may do what on the local socket, and with the daemon's files. Root can really be other
//! users, and then does so; anybody else is refused by a policy that names another.

use std::{
    fs::{self, Permissions},
    os::unix::{fs::PermissionsExt, net::UnixDatagram},
    path::Path,
    process::{Child, Command, Stdio},
};

use amalgam_daemon::Probe;
use amalgam_lab::faults::Fault;
use amalgam_wire::local::{Attach, Notice, Scan, Seize};
use nix::unistd::geteuid;

use crate::fixture::*;

/// Ends with the test.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Fixture {
    /// Runs a command that takes `--socket` against host 0.
    pub fn run(&self, args: &[&str]) -> (bool, String) {
        amalgam(self.directory(), &[args, &["--socket", "host-0/socket"]].concat())
    }

    /// Puts these tables at the end of host 0's config, in place of earlier ones, and reloads.
    pub fn try_policy(&self, tables: &str) -> (bool, String) {
        let path = self.layout().config(0);
        let text = fs::read_to_string(&path).unwrap();
        let base = text.split("# policy").next().unwrap();
        fs::write(path, format!("{base}# policy\n{tables}")).unwrap();
        self.run(&["reload"])
    }

    pub fn set_policy(&self, tables: &str) {
        assert_says(self.try_policy(tables).1, "Reloaded");
    }
}

#[track_caller]
pub fn assert_refused(notice: anyhow::Result<Notice>, why: &str) {
    match notice.unwrap() {
        Notice::Refused(refused) => assert_says(refused.why, why),
        other => panic!("it was let pass: {other:?}"),
    }
}

pub fn attach(name: &str) -> Attach {
    Attach {
        tag: 1,
        name: name.into(),
        style: amalgam_wire::Style::TwoPhase.into(),
        ..Attach::default()
    }
}

fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn a_name_that_is_another_users_cannot_be_taken_nor_its_log_read() {
    let cluster = Fixture::plain(1);
    let mut holder = cluster.probe(0);
    assert!(matches!(holder.ask(attach("vault")).unwrap(), Notice::Attached(_)));
    let mut bystander = cluster.begin(0).unwrap();

    cluster.set_policy(&format!("[access.services]\nvault = [\"{}\"]", geteuid().as_raw() + 1));
    assert_refused(holder.receive(), "has lost the right");
    let mut thief = cluster.probe(0);
    assert_refused(thief.ask(attach("vault")), "does not give vault to user");
    assert_refused(thief.ask(Scan { tag: 2, ..Scan::default() }), "only an attached server");

    let mut admin = cluster.probe(0);
    let seized = admin.ask(Seize { tag: 1, name: "vault".into() }).unwrap();
    assert!(matches!(seized, Notice::Attached(_)));
    assert_refused(admin.ask(Scan { tag: 2, ..Scan::default() }), "can only be dropped");

    bystander.call(0, "billing", "deposit acme 1").unwrap();
    bystander.commit().unwrap();
}

#[test]
fn a_wrong_policy_is_refused_with_its_line_and_the_old_one_stays() {
    let cluster = Fixture::plain(1);
    let (succeeded, said) = cluster.try_policy("[access.services]\nvault = [\"no-such-user\"]");
    assert!(succeeded);
    assert_says(said, "this machine has no no-such-user");
    let (succeeded, said) = cluster.try_policy("[access]\nclient = []");
    assert!(!succeeded);
    assert_says(&said, "amalgam.toml, line ");
    assert_says(&said, "unknown field `client`");
    assert_refused(cluster.probe(0).ask(attach("vault")), "does not give");
}

#[test]
fn a_dead_services_data_goes_only_when_an_admin_says_so() {
    let cluster = Fixture::plain(4);
    cluster.deposit(1, &[0]);
    let delete = ["retire", "billing", "--delete-its-data"];
    assert_says(cluster.run(&delete).1, "another process is already the server");
    assert_says(cluster.run(&["retire", "biling"]).1, "never had a server of that name");

    let when_gone = |args: &[&str], words| {
        eventually(|| {
            let said = cluster.run(args).1;
            anyhow::ensure!(said.contains(words), said);
            Ok(())
        });
    };
    cluster.during(Fault::KillService(0), &[0], || when_gone(&delete[..2], "has 1 record;"));
    assert_eq!(cluster.balance(0), 1);
    cluster.during(Fault::KillService(0), &[0], || when_gone(&delete, "deleted 1 record."));
    cluster.during(Fault::Wipe, &[0], || ());
    assert_eq!(cluster.balance(0), 0);
    cluster.deposit(1, &[0]);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn files_that_others_could_use_are_closed_to_them_with_a_complaint() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        amalgam(
            directory.path(),
            &[
                "init",
                "--hosts",
                "1",
                "--replicas",
                "1",
                "--set=machines_are_never_rolled_back=true",
                "--dir",
                "."
            ]
        )
        .0
    );
    let path = |name| directory.path().join("host-0").join(name);
    let segment = fs::read_dir(path("log")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(
        [mode(&path("host.key")), mode(&path("log")), mode(&segment)],
        [0o600, 0o700, 0o600]
    );

    let cases = [("host.key", 0o644, 0o600), ("log", 0o755, 0o700), ("amalgam.toml", 0o666, 0o644)];
    cases.iter().for_each(|&(name, wide, _)| chmod(&path(name), wide));
    let mut daemon = Command::new(BINARY);
    daemon.arg("daemon").arg(path("amalgam.toml")).stderr(fs::File::create(path("said")).unwrap());
    let _daemon = Process(daemon.spawn().unwrap());
    eventually(|| Probe::connect(&path("socket"), LIMIT));
    let said = fs::read_to_string(path("said")).unwrap();
    for (name, wide, narrow) in cases {
        assert_says(&said, &format!("{name} was open to other users, with mode {wide:o}"));
        assert_eq!(mode(&path(name)), narrow);
    }
}

#[test]
fn the_map_and_its_directory_are_closed_to_other_writers() {
    let cluster = Fixture::plain(1);
    crate::fleet::fleet(cluster.directory(), "rotate");
    let path = |name: &str| cluster.layout().host(0).join(name);
    let names = ["cluster.toml", "cluster.changes", "host.pem", "."];
    cluster.during(Fault::Kill, &[0], || names.iter().for_each(|name| chmod(&path(name), 0o777)));
    assert_eq!(names.map(|name| mode(&path(name))), [0o755; 4]);
}

#[test]
fn not_even_root_starts_from_the_files_of_a_third_user() {
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can give files away");
    }
    let cluster = Fixture::plain(1);
    let dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    std::os::unix::fs::chown(cluster.layout().config(0), Some(61_000), None).unwrap();
    cluster.heal(dead).unwrap();
    assert_says(cluster.wait_for_exit(), "amalgam.toml belongs to user 61000");
}

#[test]
fn the_service_manager_hears_of_readiness_once_the_socket_answers_and_then_of_opening() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        amalgam(
            directory.path(),
            &["init-old-size", "--hosts", "2", "--replicas", "2", "--dir", "."]
        )
        .0
    );
    let path = |name: &str| directory.path().join(name);
    let manager = UnixDatagram::bind(path("notify")).unwrap();
    manager.set_read_timeout(Some(LIMIT)).unwrap();
    let hear = || {
        let mut datagram = [0; 1024];
        let len = manager.recv(&mut datagram).unwrap();
        String::from_utf8(datagram[..len].to_vec()).unwrap()
    };
    let daemon = |config| {
        let mut daemon = Command::new(BINARY);
        daemon.arg("daemon").arg(path(config)).stderr(Stdio::null());
        daemon
    };
    let _first = Process(
        daemon("host-0/amalgam.toml").env("NOTIFY_SOCKET", path("notify")).spawn().unwrap(),
    );
    let first_word = hear();
    let mut probe = Probe::connect(&path("host-0/socket"), LIMIT).unwrap();
    let status = probe.status().unwrap();
    assert!(!status.open);
    assert_eq!(first_word, format!("READY=1\nSTATUS={}\n", status.standing));

    let _second = Process(daemon("host-1/amalgam.toml").spawn().unwrap());
    while !hear().contains("STATUS=open") {}
}

#[test]
fn really_different_users_get_only_what_they_are_given() {
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can be other users");
    }
    let [daemon, biller, client, watcher, admin, stranger] = [0, 1, 2, 3, 4, 5].map(|n| 61_000 + n);
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    chmod(directory.path(), 0o755);
    for (name, binary) in [("amalgam", BINARY), ("amalgam-lab", env!("CARGO_BIN_EXE_amalgam-lab"))]
    {
        let by_copy = || Command::new("cp").arg(binary).arg(path(name)).status().map(drop);
        fs::hard_link(binary, path(name)).or_else(|_| by_copy()).unwrap();
    }
    assert!(
        amalgam(
            directory.path(),
            &[
                "init",
                "--hosts",
                "1",
                "--replicas",
                "1",
                "--set=machines_are_never_rolled_back=true",
                "--dir",
                "."
            ]
        )
        .0
    );
    let policy = format!(
        "[access]\nclients = [\"@62000\"]\ninspectors = [\"{watcher}\"]\nadmins = [\"{admin}\"]\n\
         services.billing = [\"{biller}\"]\nservices.files = [\"{client}\"]\n"
    );
    let config = path("host-0/amalgam.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &policy).unwrap();
    Command::new("chown").args(["-R", &daemon.to_string()]).arg(path("host-0")).status().unwrap();
    fs::write(path("deposit"), "call 0 billing deposit acme 7").unwrap();

    let command = |uid: u32, line: &str| {
        let groups = if uid > stranger { "--groups=5,62000" } else { "--clear-groups" };
        let mut command = Command::new("setpriv");
        command.args([&format!("--reuid={uid}"), &format!("--regid={uid}"), groups]);
        command.args(line.split(' ')).current_dir(directory.path());
        command.env("AMALGAM_SOCKET", "host-0/socket");
        command
    };
    let said = |uid, line: &str| {
        let output = command(uid, line).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let (deposit, status) =
        ("./amalgam shell deposit --socket host-0/socket", "./amalgam status --dir host-0");
    let _daemon = Process(
        command(daemon, "./amalgam daemon host-0/amalgam.toml")
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let billing = Process(command(biller, "./amalgam freight billing").spawn().unwrap());
    let member_of_the_group = stranger + 1;
    eventually(|| {
        let output = command(member_of_the_group, deposit).output()?;
        anyhow::ensure!(output.status.success(), "{output:?}");
        Ok(())
    });
    assert_says(said(watcher, status), "open");
    let never_begun = amalgam_wire::TxnId { birth: 0, term: 0, sequence: 1 };
    let outcome = format!("./amalgam outcome {never_begun} --socket host-0/socket");
    assert_says(said(member_of_the_group, &outcome), "aborted");
    assert_says(said(admin, "./amalgam reload"), "Reloaded");

    let allow = |tables: &str| {
        let text = fs::read_to_string(&config).unwrap();
        fs::write(&config, format!("{}# calls\n{tables}", text.split("# calls").next().unwrap()))
            .unwrap();
        assert_says(said(admin, "./amalgam reload"), "Reloaded");
    };
    fs::write(path("balance"), "call 0 billing balance acme").unwrap();
    let balance = "./amalgam shell balance --socket host-0/socket";
    allow(&format!("calls.billing.readers = [\"{client}\"]"));
    assert_says(said(member_of_the_group, balance), "user 61006 of host 0 may not call");
    assert_says(said(client, deposit), "may only read");
    assert_eq!(said(client, balance), "7\n");
    allow(&format!("readers = [\"{member_of_the_group}\", \"{watcher}\"]"));
    assert_says(said(member_of_the_group, deposit), "may only read");
    assert_eq!(said(watcher, balance), "7\n");
    allow("");

    drop(billing);
    assert_says(said(client, "./amalgam freight billing"), "does not give billing to user 61002");
    assert_says(said(client, "./amalgam freight names"), "does not give names to user 61002");
    assert_says(said(stranger, deposit), "user 61005 is not named");
    assert_says(said(watcher, deposit), "not among access.clients");
    assert_says(said(client, status), "not among access.inspectors");
    assert_says(said(watcher, "./amalgam reload"), "not among access.admins");
    assert_says(said(biller, "./amalgam retire billing --delete-its-data"), "access.admins");
    assert_says(said(admin, "./amalgam retire billing"), "has 1 record;");
    assert_says(said(admin, "cat host-0/host.key"), "Permission denied");
    assert_says(said(biller, "ls host-0/log"), "Permission denied");
}
