//! Every change to the fleet, one after the other, under the standard mix and its checker. The
//! history names no fault, so the checker excuses nothing.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use amalgam_lab::{
    cells,
    check::check,
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
    history::{Attempt, Final, Header, History, Outcome},
    replay::{Options, Sink, replay},
    trace::{FaultLine, Trace},
    workload::Workload,
};
use amalgam_wire::HostId;
use anyhow::{Result, ensure};

use crate::{
    fixture::{BINARY, eventually},
    fleet::{add, fleet, free_address, members},
};

/// The third would be volatile, and a restart would need an excuse.
const SERVICES: u16 = 2;
const RATE: f64 = 300.0;

/// The driver takes transactions in batches, so it must be allowed to run ahead.
const LEAD: Duration = Duration::from_secs(3);

/// Records, and tells the operator which hosts have begun something that committed.
struct Watched {
    history: Mutex<History>,
    working: Mutex<BTreeSet<HostId>>,
}

impl Sink for &Watched {
    fn header(&mut self, header: &Header) -> Result<()> {
        self.history.lock().unwrap().header(header)
    }

    fn attempt(&mut self, attempt: Attempt) -> Result<()> {
        if attempt.outcome == Outcome::Committed {
            self.working.lock().unwrap().insert(attempt.from.into());
        }
        self.history.lock().unwrap().attempt(attempt)
    }

    fn fault(&mut self, line: FaultLine) -> Result<()> {
        self.history.lock().unwrap().fault(line)
    }

    fn final_cell(&mut self, cell: Final) -> Result<()> {
        self.history.lock().unwrap().final_cell(cell)
    }
}

struct Operator<'a> {
    directory: &'a Path,
    watched: &'a Watched,
    /// The latest that has a host runs it.
    machines: Vec<LocalCluster>,
}

fn spec(directory: &Path, hosts: Hosts) -> Spec {
    let mut spec = Spec { hosts, ..Spec::new(BINARY, directory, 0) };
    spec.settings.grace_s = Some(8);
    (0..SERVICES).fold(spec, |spec, index| {
        spec.service(&cells::service_name(index), ["cells", &index.to_string()])
    })
}

impl Operator<'_> {
    fn start(&mut self, host: HostId) {
        let spec = spec(self.directory, Hosts::Existing(vec![host]));
        self.machines.push(LocalCluster::start(spec).unwrap());
    }

    fn machine(&self, host: HostId) -> &LocalCluster {
        self.machines.iter().rfind(|machine| machine.hosts().contains(&host)).unwrap()
    }

    /// Waits until all is well, and each of these hosts has committed since.
    fn settle(&self, step: &str, hosts: &[HostId]) {
        fleet(self.directory, "show --wait");
        self.watched.working.lock().unwrap().clear();
        eventually(|| {
            let working = self.watched.working.lock().unwrap();
            ensure!(
                hosts.iter().all(|it| working.contains(it)),
                "after {step} only {working:?} commit"
            );
            Ok(())
        });
        eprintln!(
            "{step}: {} attempts so far",
            self.watched.history.lock().unwrap().attempts.len()
        );
    }

    fn grow_to_six(&mut self) {
        let directory = self.directory;
        let mut hosts: Vec<HostId> = (0..11).collect();
        self.settle("the start", &hosts);
        assert_eq!(fleet(directory, "show --wait")["can_grow"], true);
        let mut command = Command::new(BINARY);
        command.args(["fleet", "grow", "--dir"]).arg(directory).stderr(Stdio::piped());
        let mut growing = command.spawn().unwrap();
        let mut progress = BufReader::new(growing.stderr.take().unwrap()).lines();
        let is_under_way = |line: String| line.contains("are copied") && !line.contains(": 0 of");
        let was_under_way = progress.any(|line| is_under_way(line.unwrap()));
        let killed = self.machine(2).apply(Fault::Kill, &[2]).unwrap();
        growing.kill().unwrap();
        growing.wait().unwrap();
        assert!(was_under_way);
        self.machine(2).heal(killed).unwrap();
        self.settle("the interruption", &hosts);
        assert_ne!(fleet(directory, "show --wait")["misplaced"], 0);

        let grown = fleet(directory, "grow");
        assert_eq!((&grown["misplaced"], &grown["can_grow"]), (&0.into(), &false.into()));
        hosts.push(add(directory));
        self.start(11);
        let report = fleet(directory, "regroup");
        let sets = hosts.iter().map(|&ward| BTreeSet::from_iter(members(&report, ward)));
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(sets).iter().map(BTreeSet::len)), [6, 6]);
        self.settle("growing", &hosts);
        assert!(self.machines.iter().all(|machine| machine.exits().is_empty()));
    }

    fn change_everything(&mut self) {
        let directory = self.directory;
        let mut hosts: Vec<HostId> = (0..8).collect();
        self.settle("the start", &hosts);
        for _ in 0..4 {
            hosts.push(add(directory));
            self.start(hosts[hosts.len() - 1]);
        }
        self.settle("growing", &hosts);

        // Nobody does anything about this death until the groups have.
        self.machine(3).apply(Fault::Kill, &[3]).unwrap();
        let deadline = Instant::now() + Duration::from_secs(90);
        while guards(directory, 3) {
            assert!(Instant::now() < deadline, "a dead guardian has kept its seats");
            thread::sleep(Duration::from_millis(500));
        }
        fleet(directory, &format!("replace 3 --address {}", free_address()));
        self.start(3);
        self.settle("replacing", &hosts);

        fleet(directory, "remove 1 --yes");
        self.machine(6).apply(Fault::Kill, &[6]).unwrap();
        fleet(directory, "remove 6 --dead --yes");
        hosts.retain(|host| ![1, 6].contains(host));
        self.settle("removing", &hosts);

        fleet(directory, "rotate --authority");
        self.settle("rotating", &hosts);

        for &host in &hosts {
            let machine = self.machine(host);
            machine.heal(machine.terminate(host).unwrap()).unwrap();
            fleet(directory, "show --wait");
        }
        self.settle("restarting", &hosts);
        let exits: Vec<_> = self.machines.iter().flat_map(LocalCluster::exits).collect();
        assert!(matches!(&exits[..], [removed] if removed.host == 1), "{exits:?}");
    }
}

fn guards(directory: &Path, host: usize) -> bool {
    let (_, said) = crate::fixture::amalgam(directory, &["fleet", "show", "--json", "--dir", "."]);
    let report: serde_json::Value = serde_json::from_str(&said).unwrap();
    !report["hosts"][host]["guards"].as_array().unwrap().is_empty()
}

/// Ends the load also when the test fails.
struct Over<'a>(&'a AtomicBool);

impl Drop for Over<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn the_fleet_grows_shrinks_and_restarts_under_load_and_no_promise_is_broken() {
    let hosts_read = under_load(8, 4, |operator| operator.change_everything());
    assert_eq!(hosts_read, 10, "the cells of every host that is left are read back");
}

#[test]
fn a_fleet_with_six_replicas_takes_the_same_changes_under_load() {
    assert_eq!(under_load(8, 6, |operator| operator.change_everything()), 10);
}

#[test]
fn logs_grow_from_four_replicas_to_six_under_load_through_an_interruption_and_a_crash() {
    assert_eq!(under_load(11, 4, |operator| operator.grow_to_six()), 12);
}

/// Checks the history, and returns how many hosts' cells were read back at its end.
fn under_load(count: u32, replicas: u32, operate: fn(&mut Operator)) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let founders =
        LocalCluster::start(spec(directory, Hosts::New { count, replicas: Some(replicas) }));
    // It is aimed at all twelve hosts throughout, so it meets each as that comes and goes.
    let workload = Workload { retries: 1, ..Workload::new(12, SERVICES, RATE, 3600.0, 1) };
    let watched =
        Watched { history: History::new(workload.header()).into(), working: Mutex::default() };
    let (is_over, began) = (AtomicBool::new(false), Instant::now());
    let mut operator = Operator { directory, watched: &watched, machines: vec![founders.unwrap()] };

    let transactions = workload.transactions().take_while(|transaction| {
        let due = began + Duration::from_micros(transaction.at_us);
        thread::sleep(due.saturating_duration_since(Instant::now() + LEAD));
        !is_over.load(Relaxed)
    });
    let trace =
        Trace { header: workload.header(), faults: Vec::new(), transactions: transactions.map(Ok) };
    let options =
        Options { cluster: Some(directory.to_owned()), attach: true, ..Options::default() };
    thread::scope(|scope| {
        let load = scope.spawn(|| replay(trace, &options, &mut &watched));
        let over = Over(&is_over);
        operate(&mut operator);
        drop(over);
        load.join().unwrap().unwrap();
    });

    let history = watched.history.lock().unwrap();
    let verdict = check(&history);
    eprintln!("{verdict}");
    assert!(verdict.is_clean() && history.attempts.iter().all(|it| it.decided().is_some()));
    let read: BTreeSet<_> = history.finals.iter().map(|it| it.cell.host).collect();
    read.len()
}
