//! Hosts in namespaces of their own, as in containers: with names, changing addresses and volumes that move.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    thread,
};

use amalgam_daemon::Probe;
use amalgam_wire::{Abort, HostId};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::{
    fixture::*,
    fleet::{fleet, refused},
};

const SCRIPT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/container/amalgam-container");

/// A private network, whose only name server is its `/etc/hosts`.
struct Site {
    directory: tempfile::TempDir,
    pods: BTreeMap<HostId, Pod>,
    pods_made: u32,
}

struct Pod {
    /// Its hostname, its IP address and its memory all go by this.
    number: u32,
    daemon: Child,
    service: Child,
}

impl Pod {
    fn socket(&self) -> PathBuf {
        format!("/run/memory-{}/socket", self.number).into()
    }
}

/// Runs the calling test again in namespaces that end with it, and there plays `story`.
fn in_a_site(story: fn(&mut Site)) {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["-rnmpf", "--mount-proc", "--kill-child"]).env("IN_A_SITE", "yes");
        command
    };
    let try_out = ["sh", "-c", "ip link add type bridge && ip link add type veth"];
    if env::var_os("IN_A_SITE").is_some() {
        let mut site = Site::new();
        story(&mut site);
        while let Some(&host) = site.pods.keys().next() {
            site.stop(host);
        }
    } else if unshare().args(try_out).status().is_ok_and(|it| it.success()) {
        let test = thread::current();
        let only = ["--exact", "--nocapture", test.name().unwrap()];
        assert!(unshare().arg(env::current_exe().unwrap()).args(only).status().unwrap().success());
    } else {
        eprintln!("skipped: this user cannot make namespaces with a bridge");
    }
}

impl Site {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let site = Self { directory, pods: BTreeMap::new(), pods_made: 0 };
        site.must(
            "mount -t tmpfs run /run; mkdir /run/volume
            echo 'hosts: files' > nsswitch; mount --bind nsswitch /etc/nsswitch.conf
            touch hosts; mount --bind hosts /etc/hosts
            ip link set lo up; ip link add switch up type bridge; ip addr add 10.9.0.254/24 dev switch",
        );
        site
    }

    fn shell(&self, script: &str) -> Command {
        let programs = Path::new(BINARY).parent().unwrap().display();
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(self.directory.path());
        command.env("PATH", format!("{programs}:{}", env::var("PATH").unwrap()));
        command
    }

    #[track_caller]
    fn must(&self, script: &str) -> String {
        let Output { status, stdout, stderr } = self.shell(script).output().unwrap();
        assert!(status.success(), "{script}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    fn operator(&self) -> PathBuf {
        self.directory.path().join("fleet")
    }

    fn install(&self, host: HostId) {
        self.must(&format!(
            "mkdir volume-{host}
            tar -c -C fleet/host-{host} . | AMALGAM_VOLUME=$PWD/volume-{host} {SCRIPT} install
            rm -r fleet/host-{host}"
        ));
    }

    /// Starts a new pod around the host's volume.
    fn schedule(&mut self, host: HostId) {
        self.pods_made += 1;
        let number = self.pods_made;
        self.must(&format!(
            "ip netns add pod-{number}; mkdir -p /run/amalgam; mkdir -m 777 /run/memory-{number}
            ip link add port-{number} up master switch type veth peer eth0 netns pod-{number}
            ip -n pod-{number} addr add 10.9.0.{number}/24 dev eth0
            ip -n pod-{number} link set eth0 up; ip -n pod-{number} link set lo up"
        ));
        self.start(host, number);
    }

    fn start(&mut self, host: HostId, number: u32) {
        let daemon = format!(
            "exec nsenter --net=/run/netns/pod-{number} unshare -um sh -ec 'hostname pod-{number}
            mount --bind volume-{host} /run/volume; mount --bind /run/memory-{number} /run/amalgam
            AMALGAM_VOLUME=/run/volume exec {SCRIPT} run'"
        );
        let service =
            format!("AMALGAM_SOCKET=/run/memory-{number}/socket exec amalgam freight billing");
        let [daemon, service] = [daemon, service].map(|it| self.shell(&it).spawn().unwrap());
        self.pods.insert(host, Pod { number, daemon, service });
    }

    fn stop(&mut self, host: HostId) -> u32 {
        let Pod { number, mut daemon, mut service } = self.pods.remove(&host).unwrap();
        service.kill().and_then(|()| service.wait()).unwrap();
        kill(Pid::from_raw(daemon.id() as i32), Signal::SIGTERM).unwrap();
        assert!(daemon.wait().unwrap().success());
        number
    }

    fn evict(&mut self, host: HostId) {
        let number = self.stop(host);
        self.must(&format!("ip link delete port-{number}"));
    }

    fn publish_names(&self) {
        let line = |(host, pod): (_, &Pod)| format!("10.9.0.{} m{host}\n", pod.number);
        self.set_names(&String::from_iter(self.pods.iter().map(line)));
    }

    fn set_names(&self, lines: &str) {
        fs::write(self.directory.path().join("hosts"), lines).unwrap();
    }

    /// Puts a dollar into the account on every host that runs, and checks the balances.
    #[track_caller]
    fn deposit(&self, balance: u32) {
        let birth = self.pods.values().next().unwrap().socket();
        let attempt = || {
            let mut txn = Txn::begin(&birth)?;
            for &host in self.pods.keys() {
                txn.call(host, "billing", "deposit acme 1")?;
                assert_eq!(txn.call(host, "billing", "balance acme")?, balance.to_string());
            }
            txn.commit().inspect_err(|error| assert!(error.is::<Abort>(), "{error:?}"))
        };
        eventually(attempt);
    }

    fn found(&mut self, hosts: u32, options: &str) -> String {
        let said = self.must(&format!("amalgam init --dir fleet {options} 2>&1"));
        (0..hosts).for_each(|host| self.install(host));
        (0..hosts).for_each(|host| self.schedule(host));
        self.publish_names();
        self.deposit(1);
        fleet(&self.operator(), "show --wait");
        said
    }

    fn cluster_with_a_small_last_disk(&self, hosts: u32, mib: u32) -> Fixture {
        let cluster = Fixture::start(hosts, |mut spec| {
            spec.settings.segment_bytes = Some(2 << 20);
            spec
        });
        let log = cluster.layout().log(hosts - 1).display().to_string();
        let shrink = format!(
            "cp -a {log} kept; mount -t tmpfs -o size={mib}m log {log}; cp -a kept/. {log}"
        );
        cluster.during(amalgam_lab::faults::Fault::Kill, &[hosts - 1], || self.must(&shrink));
        cluster
    }

    fn renumber_all(&mut self) {
        let hosts = Vec::from_iter(self.pods.keys().copied());
        hosts.iter().for_each(|&host| self.evict(host));
        hosts.iter().for_each(|&host| self.schedule(host));
        self.publish_names();
    }
}

#[test]
fn hosts_with_names_follow_their_new_addresses_and_then_start_without_a_name_server() {
    in_a_site(|site| {
        let unknown = site.must("! amalgam init --dir fleet --machines m0,m1,m2,m3 2>&1");
        assert_says(unknown, "cannot find the machine m0");
        // Debian gives a machine's own name that address.
        site.set_names("127.0.1.1 m0\n10.9.0.2 m1\n10.9.0.3 m2\n10.9.0.4 m3\n");
        assert_says(site.found(4, "--machines m0,m1,m2,m3"), "loopback address 127.0.1.1");
        site.renumber_all();
        site.deposit(2);
        fleet(&site.operator(), "show --wait");

        let numbers = [0, 1, 2, 3].map(|host| site.stop(host));
        site.set_names("");
        (0..).zip(numbers).for_each(|(host, number)| site.start(host, number));
        site.deposit(3);
    });
}

#[test]
fn a_fleet_whose_ip_addresses_have_all_changed_goes_on_after_readdress() {
    in_a_site(|site| {
        site.found(4, "--machines 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4");
        let operator = &site.operator();
        refused(operator, "readdress 10.9.0.1=10.9.0.254", "host 0 answers now, but would not");
        refused(operator, "readdress 10.9.0.1=10.9.0.2", "is the address of host 1");
        refused(operator, "readdress 10.9.0.9=m0", "no host is at 10.9.0.9");
        site.must(r#"sed -i '1i listen = "0.0.0.0:7400"' volume-*/host/amalgam.toml"#);
        site.renumber_all();
        for pod in site.pods.values() {
            eventually(|| Probe::connect(&pod.socket(), LIMIT)?.status());
        }
        for _ in 0..2 {
            fleet(
                operator,
                "readdress 10.9.0.1=m0 10.9.0.2=M1 10.9.0.3=10.9.0.7 10.9.0.4:7400=m3:7400",
            );
        }
        site.deposit(2);
    });
}

#[test]
fn a_readdress_that_has_reached_no_host_can_be_repeated() {
    in_a_site(|site| {
        site.found(4, "--machines 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4");
        site.must(r#"sed -i '1i listen = "0.0.0.0:7400"' volume-*/host/amalgam.toml"#);
        // The second time, only the operator's directory has the first decree.
        for _ in 0..2 {
            (0..4).for_each(|host| site.evict(host));
            site.must("rm -f volume-*/host/cluster.changes");
            (0..4).for_each(|host| site.schedule(host));
            site.publish_names();
            for pod in site.pods.values() {
                eventually(|| Probe::connect(&pod.socket(), LIMIT)?.status());
            }
            fleet(&site.operator(), "readdress 10.9.0.1=m0 10.9.0.2=m1 10.9.0.3=m2 10.9.0.4=m3");
        }
        site.deposit(2);
    });
}

#[test]
fn a_volume_moves_to_a_new_pod_beside_a_dead_host_and_needs_no_operator() {
    in_a_site(|site| {
        site.found(6, "--machines m0,m1,m2,m3,m4,m5 --no-lookup");
        site.evict(5);
        for (host, balance) in [(0, 2), (1, 3)] {
            site.evict(host);
            site.schedule(host);
            site.publish_names();
            site.deposit(balance);
        }
        let again = format!("! AMALGAM_VOLUME=volume-0 {SCRIPT} install 2>&1");
        assert_says(site.must(&again), "has a host already");
    });
}

#[test]
fn readdress_refuses_names_that_only_the_operators_machine_knows() {
    in_a_site(|site| {
        site.found(4, "--machines 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4");
        let said = site.must(
            "echo '10.9.0.1 dock' > own-hosts
            ! unshare -m sh -ec 'mount --bind own-hosts /etc/hosts
            amalgam fleet --dir fleet readdress 10.9.0.1=dock' 2>&1",
        );
        assert_says(said, "could not dial its peers afterwards");
    });
}

#[test]
fn a_machine_that_is_added_again_does_not_share_the_domain_of_the_host_that_left_it() {
    in_a_site(|site| {
        site.found(4, "--machines 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4");
        site.stop(3);
        fleet(&site.operator(), "replace 3 --address 10.9.0.254:7400");
        let hosts = &fleet(&site.operator(), "add 10.9.0.4:7400")["hosts"];
        assert_ne!(hosts[3]["failure_domain"], hosts[4]["failure_domain"]);
    });
}

#[test]
fn a_backup_whose_disk_is_full_deletes_its_expired_cuts_and_goes_on() {
    in_a_site(|site| {
        site.found(4, "--machines 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4");
        site.must(
            "mkdir vault; mount -t tmpfs -o size=256k vault vault
            while amalgam backup --dir fleet --to vault; do :; done
            amalgam backup --dir fleet --to vault --keep 0s
            amalgam backup verify vault",
        );
    });
}

#[test]
fn a_standby_with_a_small_disk_is_not_ready() {
    in_a_site(|site| {
        let cluster = site.cluster_with_a_small_last_disk(8, 24);
        let _stores = [0, 7].map(|host| crate::backup::start_store(&cluster, host, "shelf"));
        for key in 0..40 {
            crate::standbys::ask(&cluster, 0, "shelf", &format!("{key}={}", "x".repeat(500_000)));
        }
        crate::backup::run(
            cluster.directory(),
            "service add stock --is shelf@0 --standby 7 --dir .",
        );
        let command = "service move stock --to 7 --dir . --timeout 20";
        crate::backup::refused(cluster.directory(), command, "no room");
    });
}

#[test]
fn a_service_that_outgrows_its_disk_fails_over() {
    in_a_site(|site| {
        let cluster = site.cluster_with_a_small_last_disk(8, 48);
        let _first = crate::backup::start_store(&cluster, 7, "shelf");
        crate::standbys::ask(&cluster, 7, "shelf", "tea=1");
        let command = "service add stock --is shelf@7 --standby 0 --dir .";
        crate::backup::run(cluster.directory(), command);
        let _standby = crate::backup::start_store(&cluster, 0, "shelf");
        for key in 0..500 {
            crate::standbys::ask(&cluster, 7, "shelf", &format!("{key}={}", "x".repeat(100_000)));
        }
        assert!(cluster.status(0).unwrap().servers.contains(&"shelf".into()));
    });
}

#[test]
fn a_server_that_waits_for_no_force_cannot_fill_the_disk() {
    in_a_site(|site| {
        let cluster = site.cluster_with_a_small_last_disk(1, 32);
        let _store = crate::backup::start_store(&cluster, 0, "shelf");
        let mut torrent = crate::greed::server(&cluster, "torrent");
        let write =
            |lsn| amalgam_wire::local::Write { lsn, txn: None, data: vec![7; 1 << 17].into() };
        thread::spawn(move || (0..512).try_for_each(|lsn| torrent.send(write(lsn))).is_ok());
        let records = || cluster.probe(0).status().unwrap().counters["records"];
        eventually(|| {
            let before = records();
            thread::sleep(std::time::Duration::from_secs(2));
            anyhow::ensure!(before > 100 && before == records(), "it still writes");
            Ok(())
        });
        crate::standbys::ask(&cluster, 0, "shelf", "key=value");
    });
}
