//! `amalgam service`, calls by name, and standbys.

use std::fs;

use amalgam::{
    Error, HostId, Outcome,
    store::{self, Durability},
};
use amalgam_daemon::Probe;
use amalgam_lab::faults::Fault;
use amalgam_wire::local::{Begin, Call, Commit, Notice};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::fleet::{Fleet, LIMIT, amalgam, eventually, obey};

impl Fleet {
    /// What the command has printed, or its error.
    pub async fn operate(&self, command: &str) -> Result<String, String> {
        let mut command = amalgam(&Vec::from_iter(command.split(' ')));
        let output = command.arg("--dir").arg(self.cluster.directory()).output().await.unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(out) } else { Err(out + &error) }
    }

    async fn service(&self, command: &str) -> Value {
        let said = self.operate(&format!("service {command} --json --timeout 60")).await.unwrap();
        serde_json::from_str::<Value>(&said).unwrap()["services"][0].take()
    }

    fn start_process(&self, host: HostId) -> JoinHandle<impl Send + use<>> {
        tokio::spawn(store::serve(
            self.cluster.socket(host),
            "shelf",
            Durability::Recoverable,
            obey,
        ))
    }

    async fn stock(&self, from: HostId, request: &str) -> String {
        let call = |mut txn: amalgam::Caller| async move {
            txn.call_service("stock", request.to_owned()).await
        };
        let reply = self.hosts[from as usize].transact(call).await.unwrap();
        String::from_utf8(reply.into()).unwrap()
    }
}

#[tokio::test]
async fn a_named_service_is_called_without_its_host() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.call(1, "inventory", "add tea 5").await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let early = txn.call_service("stock", "count tea").await;
    assert!(matches!(early, Err(Error::Refused(why)) if why.contains("no service is named")));
    drop(txn);

    for _ in 0..2 {
        let service = fleet.service("add stock --is inventory@1 --standby 2,3").await;
        assert_eq!([&service["host"], &service["standbys"][1]["host"]], [1, 3]);
    }
    for host in 0..4 {
        assert_eq!(fleet.stock(host, "add tea 1").await, (6 + host).to_string());
    }
    for (host, crates) in [(0, "0"), (1, "9"), (2, "9")] {
        assert_eq!(fleet.call(host, "inventory", "count tea").await, crates);
    }
    fs::write(fleet.path("script"), "call stock take tea 2").unwrap();
    let shell = format!("shell {}", fleet.path("script").display());
    assert_eq!(fleet.operate(&shell).await.unwrap(), "7\n");
    let table = "SERVICE  SERVER     HOST  STANDBYS\nstock    inventory  1     2, 3\n";
    eventually(async || fleet.operate("service list").await.unwrap() == table).await;
    fleet.settle().await;
}

#[tokio::test]
async fn naming_a_running_server_reports_no_outage_even_if_its_standby_is_not_ready() {
    let fleet = Fleet::start(&[]).await;
    let _process = fleet.start_process(1);
    fleet.wait_for_server(1, "shelf").await;
    let mut add = amalgam(&["service", "add", "stock", "--is", "shelf@1", "--standby", "2"]);
    let output = add.arg("--dir").arg(fleet.cluster.directory()).output().await.unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    assert!(!said.contains("no host runs") && !said.contains("[]"), "{said}");
    let listed = fleet.operate("service list").await.expect("the service runs, so it exits with 0");
    assert!(listed.contains("host 2 cannot take stock over now"), "{listed}");
}

#[tokio::test]
async fn a_mistaken_command_names_its_cause_and_changes_nothing() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.call(0, "inventory", "add tea 5").await;
    fleet.service("add stock --is inventory@1").await;
    for (command, cause) in [
        ("service add 7up --is inventory@2", "begins with a letter"),
        ("service add goods --is inventory", "SERVER@HOST"),
        ("service add goods --is inventory@9", "there is no host 9"),
        ("service add goods --is invnetory@2", "no server \"invnetory\" runs"),
        ("service add goods --is inventory@2 --standby 2", "named twice"),
        ("service add goods --is inventory@2 --standby 1", "belongs to the service stock"),
        ("service add stock --is inventory@2", "already the name of inventory@1"),
        ("service add stock --is inventory@1 --standby 0", "its own server"),
        ("service move stock --to 0", "its own server"),
        ("service move stock --to 9", "there is no host 9"),
        ("service move goods --to 2", "no service is named"),
        ("fleet remove 1 --yes", "has no standby"),
    ] {
        let said = fleet.operate(command).await.unwrap_err();
        assert!(said.contains(cause), "{command}: {said}");
    }
    let unchanged = json!({"name": "stock", "server": "inventory", "host": 1, "standbys": []});
    assert_eq!(fleet.service("list").await, unchanged);
    assert_eq!(fleet.call(0, "inventory", "count tea").await, "5");
}

#[tokio::test]
async fn a_second_process_on_the_same_host_takes_over_when_the_first_ends() {
    let fleet = Fleet::start(&[]).await;
    let first = fleet.start_process(1);
    fleet.wait_for_server(1, "shelf").await;
    fleet.service("add stock --is shelf@1").await;
    let second = fleet.start_process(1);
    let is_waiting = |said: String| said.contains("running, 1 waiting");
    eventually(async || fleet.operate("services").await.is_ok_and(is_waiting)).await;
    fleet.stock(0, "put tea 5").await;
    assert!(!second.is_finished());
    first.abort();
    assert!(first.await.is_err());
    assert_eq!(fleet.stock(0, "get tea").await, "5");
}

#[tokio::test]
async fn a_call_fails_while_no_process_runs_and_works_again_afterwards() {
    let fleet = Fleet::start(&[]).await;
    let process = fleet.start_process(1);
    fleet.wait_for_server(1, "shelf").await;
    fleet.service("add stock --is shelf@1 --standby 2").await;
    fleet.stock(0, "put tea 5").await;
    process.abort();
    fleet.wait_for(1, |status| status.servers.is_empty()).await;
    let said = fleet.operate("service list").await.unwrap_err();
    assert!(said.contains("host 1: no process of \"shelf\" runs there"), "{said}");
    let failed = fleet.hosts[3].begin().await.unwrap().call_service("stock", "get tea").await;
    assert!(matches!(failed, Err(Error::Aborted(it)) if it.detail.contains("no host runs")));
    let _process = fleet.start_process(1);
    assert_eq!(fleet.stock(3, "get tea").await, "5");
}

#[tokio::test]
async fn a_standby_takes_over_with_every_commit_and_nothing_else() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.service("add stock --is inventory@1 --standby 2").await;
    for (dead, crates) in [(1, "5"), (2, "10"), (1, "15")] {
        assert_eq!(fleet.stock(0, "add tea 5").await, crates);
        let mut unfinished = fleet.hosts[3].begin().await.unwrap();
        unfinished.call_service("stock", "add tea 100").await.unwrap();
        let killed = fleet.cluster.apply(Fault::Kill, &[dead]).unwrap();
        assert_eq!(fleet.call(1, "inventory", "count tea").await, crates);
        assert!(matches!(unfinished.commit().await, Err(Error::Aborted(_))));
        assert_eq!(fleet.service("list").await["host"], 3 - dead);
        fleet.cluster.heal(killed).unwrap();
        fleet.operate("fleet show --wait --timeout 60").await.unwrap();
    }
}

#[tokio::test]
async fn a_move_that_was_given_up_can_be_run_again() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "shelf", Durability::Recoverable).await;
    fleet.service("add stock --is shelf@1").await;
    let said = fleet.operate("service move stock --to 3 --timeout 2").await.unwrap_err();
    assert!(said.contains("gave up waiting"), "{said}");
    fleet.stock(0, "put tea 5").await;
    let _process = fleet.start_process(3);
    for (to, before, after) in [(3, "5", "6"), (3, "6", "7"), (1, "7", "8")] {
        assert_eq!(fleet.service(&format!("move stock --to {to}")).await["host"], to);
        assert_eq!(fleet.stock(0, "get tea").await, before);
        fleet.stock(2, &format!("put tea {after}")).await;
    }
}

#[tokio::test]
async fn a_removal_moves_the_hosts_service_away_and_it_can_still_fail_over() {
    let fleet = Fleet::start_with(5, &["inventory"], |_| {}).await;
    fleet.service("add stock --is inventory@4 --standby 2,3").await;
    fleet.stock(0, "add tea 5").await;
    let said = fleet.operate("fleet remove 4 --yes --timeout 60").await.unwrap();
    assert!(said.contains("Other hosts run its named services (stock)"), "{said}");
    let service = fleet.service("list").await;
    assert_eq!((&service["host"], service["standbys"].as_array().unwrap().len()), (&json!(2), 1));
    assert_eq!(fleet.call(4, "inventory", "add tea 1").await, "6");
    fleet.operate("fleet show --wait --timeout 60").await.unwrap();
    fleet.cluster.apply(Fault::Kill, &[2]).unwrap();
    assert_eq!(fleet.stock(0, "count tea").await, "6");
}

#[tokio::test]
async fn a_dead_host_is_removed_with_only_the_service_that_had_no_standby() {
    let fleet = Fleet::start_with(5, &["inventory", "billing"], |_| {}).await;
    fleet.service("add stock --is inventory@4 --standby 2").await;
    fleet.service("add money --is billing@4").await;
    fleet.stock(0, "add tea 5").await;
    fleet.cluster.apply(Fault::Kill, &[4]).unwrap();
    assert!(fleet.operate("fleet remove 4 --dead --yes").await.unwrap_err().contains("money"));
    fleet.operate("fleet remove 4 --dead --yes --accept-data-loss --timeout 60").await.unwrap();
    fleet.bounce(Fault::Kill, &[2]);
    assert_eq!(fleet.stock(0, "count tea").await, "5");
    assert_eq!(fleet.service("list").await["name"], "stock");
}

#[tokio::test]
async fn a_commit_does_not_overtake_a_call_that_waits_for_its_service() {
    let fleet = Fleet::start(&[]).await;
    let process = fleet.start_process(1);
    fleet.wait_for_server(1, "shelf").await;
    fleet.service("add stock --is shelf@1").await;
    process.abort();
    fleet.wait_for(1, |status| status.servers.is_empty()).await;
    let mut owner = Probe::connect(&fleet.cluster.socket(0), LIMIT).unwrap();
    let begun = owner.ask(Begin { tag: 1, timeout_ms: 60_000, ..Begin::default() }).unwrap();
    let Notice::Begun(begun) = begun else { panic!("{begun:?}") };
    owner
        .send(Call { tag: 2, txn: begun.txn, service: "stock".into(), ..Call::default() })
        .unwrap();
    let answers =
        [owner.ask(Commit { tag: 3, txn: begun.txn }), owner.receive()].map(Result::unwrap);
    let is_abort =
        |it: &Notice| matches!(it, Notice::Finished(it) if it.outcome() == Outcome::Aborted);
    assert!(answers.iter().any(is_abort), "{answers:?}");
}

#[tokio::test]
async fn a_store_with_plain_two_phase_commit_fails_over_with_its_commits() {
    let fleet = Fleet::start(&[]).await;
    let options = Durability::Recoverable.with_two_phase_commit();
    let start =
        |host| tokio::spawn(store::serve(fleet.cluster.socket(host), "plain", options, obey));
    start(1);
    fleet.wait_for_server(1, "plain").await;
    fleet.operate("service add plain --is plain@1 --standby 2").await.unwrap();
    start(2);
    fleet.call(1, "plain", "put tea 7").await;
    let _dead = fleet.cluster.apply(Fault::Kill, &[1]).unwrap();
    fleet.wait_for_server(2, "plain").await;
    assert_eq!(fleet.call(2, "plain", "get tea").await, "7");
}
