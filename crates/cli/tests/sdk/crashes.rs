//! SIGKILL of each process, at each step of commit, of recovery and of a checkpoint.
//!
//! An owner on host 0 moves one crate from a server on host 1 to a server on host 2. All three are
//! real processes behind tripwires. After each crash both servers are read at once, and must agree
//! with each other, with `outcome`, and with whatever the owner was told.
//!
//! Every test runs on all four of the paths that a vote can take.

use std::time::Duration;

use amalgam::{HostId, TxnId};
use amalgam_lab::faults::Fault;
use freight::shipping::stock;
use tokio::{process::Child, time::sleep};

use crate::{
    fleet::{ALL, Fleet, amalgam},
    tripwire::{Held, Tripwire},
};

const OWNER: HostId = 0;
const SOURCE: HostId = 1;
const SINK: HostId = 2;
const CRATES: u64 = 1000;

const MOVE: &str = "call 1 inventory take tea 1\ncall 2 inventory add tea 1\n";
const READ: &str = "call 1 inventory count coffee\n";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Votes {
    /// The servers are asked at commit, and write their redo then.
    Asked,
    /// They come with the replies. The source also reads, so it has a lock that is not logged. The
    /// sink is asked only for the step that holds its ballot.
    Offered,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    CoordinatorLog,
    TwoPhaseCommit,
}

type Path = (Votes, Protocol);

const PATHS: [Path; 4] = [
    (Votes::Asked, Protocol::CoordinatorLog),
    (Votes::Offered, Protocol::CoordinatorLog),
    (Votes::Asked, Protocol::TwoPhaseCommit),
    (Votes::Offered, Protocol::TwoPhaseCommit),
];

/// Whose frame is on its way. While the sink's ballot is, the source's host has voted.
const ASKED_STEPS: [(HostId, &str); 13] = [
    (OWNER, "Begun"),
    (OWNER, "Call"),
    (SOURCE, "Invoke"),
    (SOURCE, "Reply"),
    (OWNER, "Returned"),
    (SINK, "Reply"),
    (OWNER, "Commit"),
    (SOURCE, "Prepare"),
    (SOURCE, "Write"),
    (SOURCE, "Ballot"),
    (SINK, "Ballot"),
    (OWNER, "Finished"),
    (SOURCE, "End"),
];

/// With the coordinator log, the source's host has voted from `Returned` on, and has forced nothing.
const OFFERED_STEPS: [(HostId, &str); 12] = [
    (OWNER, "Begun"),
    (OWNER, "Call"),
    (SOURCE, "Invoke"),
    (SOURCE, "Write"),
    (SOURCE, "Reply"),
    (OWNER, "Returned"),
    (SINK, "Write"),
    (SINK, "Reply"),
    (OWNER, "Commit"),
    (SINK, "Ballot"),
    (OWNER, "Finished"),
    (SOURCE, "End"),
];

const RECOVERY_STEPS: [&str; 5] = ["Attach", "Attached", "Scan", "Scanned", "Ready"];

/// The processes and the daemons that die together, by host.
#[derive(Clone, Copy, Debug)]
struct Victims {
    processes: &'static [HostId],
    daemons: &'static [HostId],
}

const THE_OWNER: Victims = Victims { processes: &[OWNER], daemons: &[] };
const A_SERVER: Victims = Victims { processes: &[SOURCE], daemons: &[] };
const THE_ROOT: Victims = Victims { processes: &[], daemons: &[OWNER] };
const A_SUBORDINATE: Victims = Victims { processes: &[], daemons: &[SOURCE] };
const EVERYTHING: Victims = Victims { processes: &[OWNER, SOURCE, SINK], daemons: &ALL };

struct Stage {
    fleet: Fleet,
    votes: Votes,
    protocol: Protocol,
    wires: [Tripwire; 3],
    processes: [Option<Child>; 3],
    moved: u64,
}

impl Stage {
    async fn new((votes, protocol): Path) -> Self {
        println!("{votes:?}, {protocol:?}");
        let fleet = Fleet::start(&[]).await;
        let wire = |host| Tripwire::new(fleet.path(&format!("{host}")), fleet.cluster.socket(host));
        let wires = [OWNER, SOURCE, SINK].map(wire);
        wires.iter().for_each(|wire| wire.strip_offers(votes == Votes::Asked));
        if protocol == Protocol::TwoPhaseCommit {
            wires.iter().for_each(Tripwire::ask_for_two_phase_commit);
        }
        let read = if votes == Votes::Offered { READ } else { "" };
        std::fs::write(fleet.path("script"), format!("begin\n{MOVE}{read}commit\n")).unwrap();
        let mut stage =
            Self { fleet, votes, protocol, wires, processes: Default::default(), moved: 0 };
        for host in [SOURCE, SINK] {
            stage.spawn(host);
            stage.fleet.wait_for_server(host, "inventory").await;
        }
        stage.fleet.call(SOURCE, "inventory", &format!("add tea {CRATES}")).await;
        stage.check(None).await;
        stage
    }

    fn spawn(&mut self, host: HostId) {
        let mut command = match host {
            OWNER => amalgam(&["shell", self.fleet.path("script").to_str().unwrap()]),
            _ => amalgam(&["freight", "inventory"]),
        };
        command.arg("--socket").arg(&self.wires[host as usize].socket);
        self.processes[host as usize] = Some(command.spawn().unwrap());
    }

    /// Starts the owner, and returns when all has stopped behind this frame.
    async fn run_until(&mut self, (host, kind): (HostId, &'static str)) -> Held {
        let holds_ballot = (host, kind) == (SINK, "Ballot");
        self.wires[SINK as usize].strip_offers(self.votes == Votes::Asked || holds_ballot);
        let before = self.votes_of_source().await;
        let held = self.wires[host as usize].hold(kind);
        self.spawn(OWNER);
        let held = held.await;
        let is_implicit = self.protocol == Protocol::CoordinatorLog;
        let has_voted_unasked = is_implicit && self.votes == Votes::Offered;
        if holds_ballot && !has_voted_unasked {
            self.fleet.wait_for(SOURCE, |status| !status.in_doubt.is_empty()).await;
        }
        if holds_ballot || kind == "Commit" {
            let after = self.votes_of_source().await;
            let has_voted = holds_ballot || has_voted_unasked;
            let expected = [has_voted_unasked, has_voted && !has_voted_unasked];
            assert_eq!([0, 1].map(|it| after[it] > before[it]), expected, "it took another path");
        }
        sleep(Duration::from_millis(20)).await;
        held
    }

    /// How many were proved from memory, and how many forced.
    async fn votes_of_source(&self) -> [u64; 2] {
        let count = async |name| self.fleet.counter(SOURCE, name).await;
        [count("votes_from_memory").await, count("votes_forced").await]
    }

    /// Kills the victims and starts them again, all but the owner. `held` is a frame of `host`'s,
    /// which is lost if either end of its connection dies.
    async fn crash(&mut self, victims: Victims, host: HostId, held: Held) {
        let killed = self.fleet.cluster.apply(Fault::Kill, victims.daemons).unwrap();
        for &victim in victims.processes {
            if let Some(process) = &mut self.processes[victim as usize] {
                _ = process.kill().await;
            }
        }
        match victims.processes.contains(&host) || victims.daemons.contains(&host) {
            true => drop(held),
            false => held.deliver(),
        }
        self.fleet.cluster.heal(killed).unwrap();
        let servers = victims.processes.iter().filter(|&&victim| victim != OWNER);
        servers.for_each(|&server| self.spawn(server));
    }

    /// Checks the owner's transaction, and says whether it committed.
    async fn verify(&mut self) -> bool {
        let owner = self.processes[OWNER as usize].take().unwrap();
        let output = owner.wait_with_output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let id = said.lines().find_map(|line| line.strip_prefix("begun ")?.parse().ok());
        let committed = self.check(id).await;
        assert!(committed || !said.contains("committed"), "an acknowledged commit is lost");
        assert!(!committed || !said.contains("aborted"), "an abort left a trace: {said}");
        committed
    }

    async fn check(&mut self, id: Option<TxnId>) -> bool {
        let reader = &self.fleet.hosts[3];
        let read = |mut txn| async move {
            tokio::try_join!(stock(&mut txn, SOURCE, "tea"), stock(&mut txn, SINK, "tea"))
        };
        let stocks = reader.transact(read).await.unwrap();
        let committed = match id {
            Some(id) => reader.resolve(id).await.unwrap(),
            None => false,
        };
        self.moved += u64::from(committed);
        assert_eq!(stocks, (CRATES - self.moved, self.moved));
        self.fleet.settle().await;
        // The next owner gets one try, so the hosts must have found each other again.
        self.fleet.hosts[OWNER as usize].transact(read).await.unwrap();
        committed
    }
}

async fn crash_at_every_step_of_commit(victims: Victims) {
    for path in PATHS {
        let steps = if path.0 == Votes::Asked { &ASKED_STEPS[..] } else { &OFFERED_STEPS };
        let mut stage = Stage::new(path).await;
        let mut fates = Vec::new();
        for &step in steps {
            println!("{step:?}");
            let held = stage.run_until(step).await;
            stage.crash(victims, step.0, held).await;
            fates.push(stage.verify().await);
        }
        assert!(fates.contains(&false) && fates.ends_with(&[true, true]), "{fates:?}");
    }
}

/// The source dies in doubt, and the victims die while it recovers.
async fn crash_at_every_step_of_recovery(victims: Victims, path: Path) {
    let mut stage = Stage::new(path).await;
    for step in RECOVERY_STEPS {
        println!("{step}");
        let ballot = stage.run_until((SINK, "Ballot")).await;
        let held = stage.wires[SOURCE as usize].hold(step);
        stage.processes[SOURCE as usize].take().unwrap().kill().await.unwrap();
        stage.spawn(SOURCE);
        stage.crash(victims, SOURCE, held.await).await;
        ballot.deliver();
        stage.verify().await;
    }
}

#[tokio::test]
async fn the_owner_dies_during_commit() {
    crash_at_every_step_of_commit(THE_OWNER).await;
}

#[tokio::test]
async fn a_server_dies_during_commit() {
    crash_at_every_step_of_commit(A_SERVER).await;
}

#[tokio::test]
async fn the_root_dies_during_commit() {
    crash_at_every_step_of_commit(THE_ROOT).await;
}

#[tokio::test]
async fn a_subordinate_dies_during_commit() {
    crash_at_every_step_of_commit(A_SUBORDINATE).await;
}

#[tokio::test]
async fn everything_dies_during_commit() {
    crash_at_every_step_of_commit(EVERYTHING).await;
}

#[tokio::test]
async fn something_dies_during_recovery() {
    for victims in [A_SERVER, THE_ROOT, A_SUBORDINATE, EVERYTHING] {
        println!("{victims:?}");
        for path in PATHS {
            crash_at_every_step_of_recovery(victims, path).await;
        }
    }
}

#[tokio::test]
async fn daemons_die_again_and_again_while_they_start() {
    for path in PATHS {
        crash_again_and_again(path).await;
    }
}

async fn crash_again_and_again(path: Path) {
    let mut stage = Stage::new(path).await;
    for victims in [THE_ROOT, A_SUBORDINATE, EVERYTHING] {
        for step in [(OWNER, "Commit"), (SINK, "Ballot"), (SOURCE, "End")] {
            let held = stage.run_until(step).await;
            stage.crash(victims, step.0, held).await;
            for ms in [0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32] {
                sleep(Duration::from_millis(ms)).await;
                stage.fleet.bounce(Fault::Kill, victims.daemons);
            }
            stage.verify().await;
        }
    }
}

#[tokio::test]
async fn something_dies_during_a_checkpoint() {
    for path in PATHS {
        crash_at_every_step_of_a_checkpoint(path).await;
    }
}

async fn crash_at_every_step_of_a_checkpoint(path: Path) {
    let mut stage = Stage::new(path).await;
    // Long names make a state of several chunks, and each round of writes about doubles the log.
    let skus = ["a", "b", "c", "d"].map(|letter| letter.repeat(150 << 10));
    let mut added = 0;
    for victims in [A_SERVER, A_SUBORDINATE, EVERYTHING] {
        for step in ["CheckpointWanted", "Force", "Forced", "MoveTail"] {
            let mut held = Box::pin(stage.wires[SOURCE as usize].hold(step));
            let held = loop {
                let sku = &skus[added % skus.len()];
                let mut txn = stage.fleet.hosts[0].begin().await.unwrap();
                let id = txn.unproved_id();
                let add = async {
                    txn.call(SOURCE, "inventory", format!("add {sku} 1")).await?;
                    txn.commit().await
                };
                tokio::select! {
                    held = &mut held => break (held, id),
                    added = add => added.unwrap(),
                }
                added += 1;
            };
            stage.crash(victims, SOURCE, held.0).await;
            added += usize::from(stage.fleet.hosts[3].resolve(held.1).await.unwrap());
            for (index, sku) in skus.iter().enumerate() {
                let count = stage.fleet.call(SOURCE, "inventory", &format!("count {sku}")).await;
                assert_eq!(
                    count,
                    (added + skus.len() - 1 - index).div_euclid(skus.len()).to_string()
                );
            }
            stage.check(None).await;
        }
    }
}
