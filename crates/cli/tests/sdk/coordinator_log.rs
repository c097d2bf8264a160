//! What a host does after a restart, when other hosts may hold its commits.
//!
//! Eight hosts make two copysets. Transactions are born in one and write in the other, so either side
//! can lose its majority while the other keeps it.

use std::time::Duration;

use amalgam::{
    HostId, Reason, Status,
    store::{self, Durability},
};
use amalgam_daemon::Cluster;
use amalgam_lab::{
    cluster::Spec,
    faults::{Applied, Fault},
};
use serde_json::{Value, json};

use crate::{
    fleet::{Fleet, amalgam, eventually, obey, size::replicas},
    tripwire::Tripwire,
};

const BIRTH: HostId = 0;

/// The participant has the stores "logged", which uses the coordinator log, and "plain".
struct Stage {
    fleet: Fleet,
    participant: HostId,
    /// Between "logged" and its daemon.
    wire: Tripwire,
}

impl Stage {
    async fn new(adjust: impl FnOnce(&mut Spec)) -> Self {
        let adjust = |spec: &mut Spec| {
            // However slowly the test runs, no host counts as idle.
            spec.settings.trust_idle_s = Some(900);
            adjust(spec);
        };
        let fleet = Fleet::implicit(2 * replicas(), adjust).await;
        let is_apart = |host: &HostId| !guardians(&fleet, BIRTH).contains(host);
        let participant = (1..).find(is_apart).unwrap();
        let wire = Tripwire::new(fleet.path("wire"), fleet.cluster.socket(participant));
        tokio::spawn(store::serve(wire.socket.clone(), "logged", Durability::Recoverable, obey));
        fleet.wait_for_server(participant, "logged").await;
        let plain = Durability::Recoverable.with_two_phase_commit();
        fleet.add_store(participant, "plain", plain).await;
        for store in ["logged", "plain"] {
            fleet.call(participant, store, "put key first").await;
        }
        fleet.settle().await;
        Self { fleet, participant, wire }
    }

    /// In a transaction that needs no host outside the participant's copyset.
    async fn call_nearby(&self, store: &str, request: &str) -> String {
        let host = self.participant;
        let call = |mut txn: amalgam::Caller| async move {
            txn.call(host, store, request.to_owned()).await
        };
        let reply = self.fleet.hosts[guardians(&self.fleet, host)[0] as usize].transact(call).await;
        String::from_utf8(reply.unwrap().into()).unwrap()
    }

    fn apply(&self, fault: Fault, host: HostId) -> Applied {
        self.fleet.cluster.apply(fault, &[host]).unwrap()
    }

    /// With half of the group killed, the participant's replicas cannot show that they remember all its votes.
    fn crash_half_the_group(&self, fault: Fault) -> Applied {
        let guardians = guardians(&self.fleet, self.participant);
        let hosts = [&[self.participant], &guardians[2..=replicas() as usize / 2]].concat();
        self.fleet.cluster.apply(fault, &hosts).unwrap()
    }

    /// Leaves the birth group with half of its replicas, and starts the participant again. The guardians go
    /// first, so that nobody can take over. Returns what brings those guardians back.
    fn restart_without_birth_group(&self, stopped: Applied) -> Applied {
        let guardian = self.fleet.cluster.apply(Fault::Kill, &self.lost_guardians()).unwrap();
        let _for_good = self.apply(Fault::Kill, BIRTH);
        self.fleet.cluster.heal(stopped).unwrap();
        guardian
    }

    fn lost_guardians(&self) -> Vec<HostId> {
        guardians(&self.fleet, BIRTH)[..replicas() as usize / 2 - 1].to_vec()
    }

    async fn assert_waits_for_nobody(&self, stopped: Applied) {
        let _for_good = self.restart_without_birth_group(stopped);
        self.fleet.wait_for_server(self.participant, "logged").await;
        assert!(self.status().await.awaited_groups.is_empty());
        assert_eq!(self.call_nearby("logged", "get key").await, "first");
    }

    async fn status(&self) -> Status {
        self.fleet.hosts[self.participant as usize].status().await.unwrap()
    }

    /// Runs a command with one host's directory, for its exit code and output.
    async fn run(&self, host: HostId, command: &str) -> (i32, String) {
        let mut command = amalgam(&command.split(' ').collect::<Vec<_>>());
        command.arg("--dir").arg(self.fleet.cluster.layout().host(host));
        let output = command.output().await.unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    }

    /// The fields of the records of one kind in a host's own log.
    async fn logged(&self, host: HostId, kind: &str) -> Vec<Value> {
        self.logged_on(host, host, kind).await
    }

    /// How many witnesses the participant's log names last, in the replica on this host.
    async fn witnesses_on(&self, host: HostId) -> Option<u64> {
        self.logged_on(host, self.participant, "witnesses").await.last()?["replicas"].as_u64()
    }

    async fn logged_on(&self, host: HostId, group: HostId, kind: &str) -> Vec<Value> {
        let (_, dump) = self.run(host, &format!("log dump --group {group} --json")).await;
        let lines = dump.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line["kind"] == kind).map(|mut line| line["fields"].take()).collect()
    }

    /// Runs `amalgam status` on the participant's machine until it says all of this.
    async fn status_says(&self, parts: &[&str]) -> i32 {
        let mut code = 0;
        eventually(async || {
            let said;
            (code, said) = self.run(self.participant, "status").await;
            println!("{said}");
            let said = said.split_whitespace().collect::<Vec<_>>().join(" ");
            parts.iter().all(|part| said.contains(part))
        })
        .await;
        code
    }
}

fn guardians(fleet: &Fleet, host: HostId) -> Vec<HostId> {
    let file = Cluster::load(&fleet.cluster.layout().cluster_file()).unwrap();
    file.hosts[host as usize].guardians.iter().map(|name| file.find(name).unwrap()).collect()
}

#[tokio::test]
async fn a_commit_whose_redo_only_its_birth_group_has_outlives_the_participant() {
    let stage = Stage::new(|spec| spec.rigged = true).await;
    let (fleet, participant) = (&stage.fleet, stage.participant);
    let group = [vec![participant], guardians(fleet, participant)].concat();
    for (fault, with_guardians) in [false, true]
        .into_iter()
        .flat_map(|it| [(Fault::Kill, it), (Fault::PowerLoss, it), (Fault::Wipe, it)])
    {
        // After a plain kill the redo may still be in the page cache.
        let is_lost = with_guardians && !matches!(fault, Fault::Kill);
        let value = format!("{fault:?}-{with_guardians}");
        let from_memory = async || fleet.counter(participant, "votes_from_memory").await;
        let before = from_memory().await;
        eventually(async || {
            let statuses = group.iter().map(|&host| fleet.hosts[host as usize].status());
            let statuses = futures::future::join_all(statuses).await;
            fleet.call(participant, "logged", "put other 1").await;
            statuses.iter().all(|it| it.as_ref().is_ok_and(|it| it.open && it.caught_up()))
                && from_memory().await > before
        })
        .await;
        // This forces all that the participant has logged so far.
        fleet.call(participant, "plain", "put other 1").await;
        fleet.settle().await;

        let mut txn = fleet.hosts[BIRTH as usize].begin().await.unwrap();
        let (id, write) = (txn.unproved_id(), stage.wire.hold("Write"));
        let hang_disks = async {
            let write = write.await;
            let hung = fleet.cluster.apply(Fault::SlowDisk(Duration::from_secs(30)), &group);
            write.deliver();
            hung.unwrap()
        };
        let call = txn.call(participant, "logged", format!("put key {value}"));
        let (reply, hung) = tokio::join!(call, hang_disks);
        reply.unwrap();
        txn.commit().await.unwrap();

        let theirs = if is_lost { Fault::PowerLoss } else { Fault::Kill };
        let others = with_guardians.then(|| fleet.cluster.apply(theirs, &group[1..]).unwrap());
        let down = stage.apply(fault, participant);
        [hung, down].into_iter().chain(others).for_each(|it| fleet.cluster.heal(it).unwrap());
        assert_eq!(fleet.call(participant, "logged", "get key").await, value);
        assert!(!is_lost || fleet.counter(participant, "records_collected").await == 1, "{value}");
        let is_its_redo = |it: &Value| it["txn"] == json!(id) && it["host"] == participant;
        assert!(stage.logged(BIRTH, "redo").await.iter().any(is_its_redo));
        fleet.settle().await;
    }
    // Its own group has it all now, and the birth host lets go of its copies.
    eventually(async || !stage.logged(BIRTH, "released").await.is_empty()).await;
    let stopped = fleet.cluster.terminate(participant).unwrap();
    let _for_good = stage.restart_without_birth_group(stopped);
    assert_eq!(stage.call_nearby("logged", "get key").await, "Wipe-true");
}

#[tokio::test]
async fn a_restart_keeps_only_its_stores_closed_and_says_why_until_the_birth_group_is_back() {
    let stage = Stage::new(|_| {}).await;
    let (fleet, participant) = (&stage.fleet, stage.participant);
    assert_eq!(stage.witnesses_on(participant).await, Some(replicas().into()));
    let guardian = stage.restart_without_birth_group(stage.crash_half_the_group(Fault::Kill));

    // The end of the last commit was not forced, so its key is in doubt, as in any two-phase commit.
    assert_eq!(stage.call_nearby("plain", "put other second get other").await, "second");
    let until = format!("{participant} logged the groups of host 0 answer");
    let parts = ["1 waiting", "waits for the groups of host 0", &until, "without a majority"];
    assert_eq!(stage.status_says(&parts).await, 1);
    let mut txn = fleet.hosts[participant as usize].begin().await.unwrap();
    let refusal = txn.call(participant, "logged", "get key").await.unwrap_err();
    assert_eq!(refusal.reason(), Some(Reason::Failure));
    drop(txn);
    let status = stage.status().await;
    assert_eq!((status.servers, status.awaited_groups), (vec!["plain".into()], vec![BIRTH]));

    fleet.cluster.heal(guardian).unwrap();
    assert_eq!(stage.call_nearby("logged", "get key").await, "first");
    assert!(stage.status().await.awaited_groups.is_empty());
    stage.status_says(&[&format!("{} open, 1 down", 2 * replicas() - 1)]).await;
}

#[tokio::test]
async fn closed_stores_open_once_an_operator_reopens_the_birth_group_as_status_suggests() {
    let stage = Stage::new(|_| {}).await;
    stage.fleet.call(stage.participant, "logged", "put key second").await;
    let _for_good = stage.restart_without_birth_group(stage.crash_half_the_group(Fault::Wipe));
    let parts = ["waits for the groups of host 0", "`amalgam fleet reopen` gives the groups of"];
    assert_eq!(stage.status_says(&parts).await, 1);

    let off =
        stage.lost_guardians().iter().fold(BIRTH.to_string(), |off, it| format!("{off},{it}"));
    let mut reopen =
        amalgam(&["fleet", "reopen", "--no-disk-was-restored", "--machines-off", &off, "--dir"]);
    let output = reopen.arg(stage.fleet.cluster.directory()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(stage.call_nearby("logged", "get key").await, "second");
}

#[tokio::test]
async fn a_store_that_has_lost_a_read_lock_stays_closed_until_that_transaction_ends() {
    let stage = Stage::new(|spec| spec.settings.patience_ms = Some(60_000)).await;
    let (fleet, participant) = (&stage.fleet, stage.participant);
    let mut txn = fleet.hosts[BIRTH as usize].begin().await.unwrap();
    txn.call(participant, "logged", "put other 1 get key").await.unwrap();
    // Its vote stands, and the root cannot hear that it should abort.
    let mut birth_group = guardians(fleet, BIRTH);
    birth_group.push(BIRTH);
    let paused = fleet.cluster.apply(Fault::Pause, &birth_group).unwrap();
    let invoke = stage.wire.hold("Invoke");
    let mut other = fleet.hosts[participant as usize].begin().await.unwrap();
    let (lost, ()) = tokio::join!(other.call(participant, "logged", "get key"), async {
        drop(invoke.await);
    });
    assert_eq!(lost.unwrap_err().reason(), Some(Reason::Failure));

    let until = format!("{participant} logged {} ends", txn.id());
    assert_eq!(stage.status_says(&["1 waiting", "keeps 1 server closed", &until]).await, 1);
    assert_eq!(stage.status().await.servers, ["plain"]);

    fleet.cluster.heal(paused).unwrap();
    assert_eq!(stage.call_nearby("logged", "get other").await, "");
    assert!(txn.commit().await.is_err());
    assert_eq!(stage.status_says(&[&format!("{} open", 2 * replicas())]).await, 0);
}

#[tokio::test]
async fn after_sigterm_a_restart_waits_for_nobody() {
    let stage = Stage::new(|_| {}).await;
    let stopped = stage.fleet.cluster.terminate(stage.participant).unwrap();
    assert_eq!(stage.witnesses_on(stage.participant).await, Some(0));
    stage.fleet.bounce(Fault::Kill, &guardians(&stage.fleet, stage.participant));
    stage.assert_waits_for_nobody(stopped).await;
}

#[tokio::test]
async fn a_restart_waits_for_nobody_if_the_guardians_remember() {
    let stage = Stage::new(|_| {}).await;
    stage.assert_waits_for_nobody(stage.apply(Fault::Kill, stage.participant)).await;
}

#[tokio::test]
async fn a_host_that_was_idle_waits_for_nobody_after_a_crash() {
    let stage = Stage::new(|spec| spec.settings.trust_idle_s = Some(1)).await;
    eventually(async || {
        let mut copies = 0;
        for guardian in guardians(&stage.fleet, stage.participant) {
            copies += usize::from(stage.witnesses_on(guardian).await == Some(0));
        }
        copies >= 2 && stage.witnesses_on(stage.participant).await == Some(0)
    })
    .await;
    stage.assert_waits_for_nobody(stage.crash_half_the_group(Fault::Kill)).await;
}

#[tokio::test]
async fn a_restart_waits_for_nobody_if_the_cluster_requires_two_phase_commit() {
    let stage = Stage::new(|spec| spec.settings.coordinator_log = Some(false)).await;
    let counters = stage.status().await.counters;
    assert!(counters["votes_forced"] >= 2 && !counters.contains_key("votes_from_memory"));
    assert!(stage.logged(BIRTH, "redo").await.is_empty());
    stage.assert_waits_for_nobody(stage.crash_half_the_group(Fault::Kill)).await;
}

/// A restart fills a gap in a server's records with one that is empty and aborted.
#[tokio::test]
async fn a_server_that_decodes_every_record_starts_again_after_a_crash() {
    use amalgam::{
        Bytes, Caller, Error, Result, Style, TxnId, Vote,
        server::{self, Log, Offer, Server, Start},
    };

    struct Meter(Log);

    impl Server for Meter {
        const COORDINATOR_LOG: bool = true;

        async fn handle(&self, txn: Caller, tons: Bytes) -> Result<Bytes> {
            self.0.write(Some(txn.id()), tons).map(|_| Bytes::new())
        }

        fn offer(&self, _: TxnId) -> Option<Offer> {
            Some(Vote::Recoverable.into())
        }
    }

    async fn recover(Start { log, .. }: Start) -> Result<Meter> {
        let mut records = log.scan(log.tail());
        while let Some(record) = records.next().await? {
            <[u8; 8]>::try_from(&record.data[..]).map_err(Error::rejected)?;
        }
        Ok(Meter(log))
    }

    let fleet = Fleet::implicit(4, |_| {}).await;
    let serving =
        tokio::spawn(server::serve(fleet.cluster.socket(1), "meter", Style::TwoPhase, recover));
    let unload = async || {
        let mut txn = fleet.hosts[0].begin().await?;
        txn.call(1, "meter", vec![5; 8]).await.map(|_| txn)
    };
    for kills in 0..4 {
        crate::fleet::eventually(async || serving.is_finished() || unload().await.is_ok()).await;
        assert!(!serving.is_finished(), "after {kills} kills: {:?}", serving.await);
        tokio::time::sleep(Duration::from_millis(200)).await;
        let _unfinished = unload().await.unwrap();
        unload().await.unwrap().commit().await.unwrap();
        fleet.bounce(Fault::KillManager, &[1]);
    }
}
