//! The commands that look into a cluster, run as on one of its machines.

use std::{fs, process::Command, time::Instant};

use amalgam_daemon::Cluster;
use amalgam_lab::{cluster::Spec, faults::Fault};
use amalgam_wire::{
    HostId,
    local::{Call, Commit},
};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::fixture::*;

/// Has one host's directory, and so reaches the others only through that host's daemon.
struct Operator<'a>(&'a Fixture, HostId);

impl Operator<'_> {
    fn run(&self, command: &str) -> (i32, String, String) {
        let mut amalgam = Command::new(BINARY);
        amalgam.args(command.split(' ')).arg("--dir").arg(self.0.layout().host(self.1));
        let output = amalgam.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
    }

    fn json(&self, command: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{command} --json")).1).unwrap()
    }

    /// Runs a command until it says all of this.
    #[track_caller]
    fn sees(&self, command: &str, parts: &[&str]) -> (i32, String) {
        eventually(|| {
            let (code, out, errors) = self.run(command);
            let said = out + &errors;
            let missed = parts.iter().find(|part| !said.contains(**part));
            ensure!(missed.is_none(), "{missed:?} is not in:\n{said}");
            println!("$ amalgam {command}\n{said}");
            Ok((code, said))
        })
    }
}

fn find(list: &Value, is_it: impl Fn(&Value) -> bool) -> Result<&Value> {
    list.as_array().unwrap().iter().find(|it| is_it(it)).with_context(|| format!("not in {list}"))
}

#[test]
fn with_a_majority_cut_off_the_commands_alone_lead_to_the_waiter_its_holder_and_the_reason() {
    let cluster = Fixture::start(8, |spec| Spec { rigged: true, ..spec });
    let file = Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let guardians = |host: HostId| -> Vec<HostId> {
        file.hosts[host as usize].guardians.iter().map(|name| file.find(name).unwrap()).collect()
    };
    let absent = guardians(0)[..2].to_vec();
    let is_lost = |host: &HostId| *host == 0 || absent.contains(host);
    let keeps_majority = |host| guardians(host).into_iter().filter(is_lost).count() <= 1;
    let participant = (0..8).find(|host| !is_lost(host) && keeps_majority(*host)).unwrap();
    let operator =
        Operator(&cluster, (0..8).rfind(|it| !is_lost(it) && *it != participant).unwrap());
    assert_eq!(operator.sees("status", &["8 open", "8 sound"]).0, 0);

    let mut holder = cluster.begin(0).unwrap();
    holder.call(participant, "billing", "deposit acme 1").unwrap();
    let cut = cluster.apply(Fault::Cut { one_way: false }, &absent).unwrap();
    holder.probe.send(Commit { tag: 3, txn: holder.id }).unwrap();
    eventually(|| cluster.status(0)?.in_doubt.pop().context("it is not deciding"));
    let mut waiter = cluster.begin(participant).unwrap();
    let (service, payload) = ("billing".into(), "deposit acme 1".into());
    let call = Call {
        tag: 2,
        txn: waiter.id,
        host: Some(participant),
        service,
        payload,
        ..Call::default()
    };
    waiter.probe.send(call).unwrap();

    // From here on the operator knows only what the commands say.
    let (code, _) = operator.sees("status", &["2 down", "without a majority", "2 of 4"]);
    assert_eq!(code, 1);
    let stuck = eventually(|| {
        let txns = operator.json("txns");
        let row = find(&txns, |row| row["why"].as_str().unwrap().contains("has waited"))?;
        Ok(row["txn"].as_str().unwrap().to_owned())
    });
    assert_eq!(stuck, waiter.id.to_string());
    let (holder_id, explain) = (holder.id.to_string(), format!("txn {stuck}"));
    let [first, second] = [0, 1].map(|at| format!("host {} is down or cut off", absent[at]));
    let lock = format!("\"acme\" of billing on host {participant}, which {holder_id} holds");
    let reason = "host 0's decision is not yet on a majority";
    let count = "The log of host 0 needs 3 of its 4 replicas and has 2";
    let (code, _) = operator.sees(&explain, &[&lock, reason, count, &first, &second, "Not seen: "]);
    assert_eq!(code, 1);
    let tree = &operator.json(&explain)[1]["branches"];
    let below = &tree[participant.to_string()];
    assert_eq!([&tree["0"]["phase"], &below["phase"]], ["deciding", "voted"]);
    assert_eq!([&below["superior"], &below["vote"]], [&json!(0), &json!("recoverable")]);
    let wait = &operator.json("top --interval-ms 100")["longest_waits"][0];
    assert_eq!([&wait["txn"], &wait["holder"], &wait["key"]], [&*stuck, &holder_id, "acme"]);
    operator.sees("top --interval-ms 100", &["DOWN: hosts", "Longest waits", &holder_id]);

    // The birth host goes too, and only the participant is left to tell.
    let dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    let reason = "neither host 0 nor a majority of its replicas answers";
    operator.sees("txns --in-doubt", &[&holder_id, reason]);
    operator.sees(&format!("txn {holder_id}"), &[reason, "and has 1", "nobody may decide alone"]);
    operator.sees("log pins", &[&holder_id]);

    cluster.heal(cut).unwrap();
    cluster.heal(dead).unwrap();
    drop(waiter);
    operator.sees("status", &["8 open", "8 sound"]);
    assert_eq!(operator.sees("txns", &["no transaction is running"]).0, 0);
}

#[test]
fn dead_and_frozen_hosts_show_as_down_and_hold_up_no_command() {
    let cluster = Fixture::plain(6);
    let operator = Operator(&cluster, 0);
    let _dead = cluster.apply(Fault::Kill, &[4]).unwrap();
    operator.sees("status", &["5 open, 1 down", "one failure from losing their majority"]);
    let _frozen = cluster.apply(Fault::Pause, &[5]).unwrap();
    for command in ["txns", "waits", "deadlocks", "log pins", "top --interval-ms 100"] {
        let began = Instant::now();
        let (code, _, errors) = operator.run(command);
        assert!(began.elapsed() < LIMIT && code == 1, "{command}: {errors}");
        assert!(errors.contains('4') && errors.contains('5'), "{command}: {errors}");
    }
    let status = operator.json("status");
    assert_eq!([&status["hosts"][4]["state"], &status["hosts"][5]["state"]], ["down", "down"]);
    for host in [4, 5] {
        assert_eq!(Operator(&cluster, host).run("status").0, 2);
    }
}

#[test]
fn top_counts_what_commits_and_aborts_on_other_hosts() {
    let cluster = Fixture::plain(2);
    std::thread::scope(|scope| {
        let watching = scope.spawn(|| {
            eventually(|| {
                let fleet = Operator(&cluster, 0).json("top --interval-ms 200")["fleet"].take();
                let figures = ["commits", "forces", "p99_us", "fsync_p99_us"].map(|it| &fleet[it]);
                let mut figures = figures.into_iter().chain([&fleet["aborts"]["requested"]]);
                ensure!(figures.all(|figure| figure.as_f64() > Some(0.0)), "{fleet}");
                Ok(())
            })
        });
        while !watching.is_finished() {
            cluster.deposit(1, &[1]);
            drop(cluster.begin(1));
        }
    });
}

#[test]
fn a_log_is_read_and_judged_without_its_daemon_and_is_not_touched() {
    let cluster = Fixture::plain(1);
    let operator = Operator(&cluster, 0);
    let txn = cluster.deposit(0, &[0]);
    (0..3).for_each(|_| _ = cluster.deposit(0, &[0]));
    assert_eq!(operator.run("log verify").0, 0);
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    let segment = cluster.layout().log(0).join("00000001.segment");
    let mut bytes = fs::read(&segment).unwrap();

    // A torn tail is no damage, and a start would wipe it.
    *bytes.last_mut().unwrap() = 1;
    fs::write(&segment, &bytes).unwrap();
    assert_eq!(operator.sees("log verify", &["is sound", "billing"]).0, 0);
    let (_, dump, _) = operator.run(&format!("log dump --txn {txn} --json"));
    let lines: Vec<Value> = dump.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.iter().map(|line| &line["kind"]).collect::<Vec<_>>(), ["data", "decided"]);
    assert!(fs::read(&segment).unwrap() == bytes);

    let offset = lines[0]["at"]["offset"].as_u64().unwrap();
    bytes[offset as usize + 30] ^= 1;
    fs::write(&segment, &bytes).unwrap();
    let place = format!("bad frame in segment 1 at {offset}");
    assert_eq!(operator.sees("log verify", &[&place]).0, 1);
    assert_eq!(operator.sees("log dump", &[&place]).0, 1);
    assert!(fs::read(&segment).unwrap() == bytes);
}

#[test]
fn help_lists_the_commands_and_shells_complete_them() {
    let (_, help) = amalgam(".".as_ref(), &["--help"]);
    let at = |part| help.find(part).unwrap_or_else(|| panic!("{part} is not in {help}"));
    assert!(at("  status ") < at("  daemon ") && at("  daemon ") < at("  bench "));
    assert_says(amalgam(".".as_ref(), &["completions", "bash"]).1, "--in-doubt");
}

#[test]
fn an_idle_holder_is_traced_to_its_process_and_aborted_and_a_commit_is_not() {
    let cluster = Fixture::plain(4);
    let (operator, pid) = (Operator(&cluster, 3), std::process::id());
    let committed = cluster.deposit(0, &[1]);
    let mut holder = cluster.begin(0).unwrap();
    holder.call(1, "billing", "deposit acme 100").unwrap();
    let held = holder.id;
    let waiter = std::thread::scope(|scope| {
        let waiter = scope.spawn(|| cluster.try_deposit(2, &[1]).unwrap());
        operator.sees("waits", &["acme"]);
        operator.sees(&format!("txn {held}"), &[&format!("owned by process {pid} of user")]);
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert_eq!(operator.run(&format!("abort {held}")).0, 0);
        waiter.join().unwrap()
    });
    assert_says(holder.commit().unwrap_err(), "an operator");
    assert_eq!(
        operator
            .sees(&format!("abort {committed}"), &["NOT aborted. Its outcome is took_effect"])
            .0,
        1
    );
    assert_eq!(operator.sees("abort 9.1.1", &["there is no host 9"]).0, 2);
    assert_eq!(cluster.balance(1), 2);

    operator.sees("slow", &[&held.to_string(), "aborted"]);
    let slow = operator.json("slow");
    let [held, waiter] = [held, waiter].map(|id| find(&slow, |it| it["txn"] == json!(id)).unwrap());
    assert!(held["owner_ms"].as_u64() >= Some(200) && held["abort"].is_string(), "{held}");
    assert!(waiter["calls_ms"].as_u64() >= Some(200) && waiter["abort"].is_null(), "{waiter}");
    assert_eq!((&waiter["owner"]["pid"], &waiter["called_hosts"]), (&json!(pid), &json!([1])));
    assert_eq!(operator.json("slow --last 0"), json!([]));
}

#[test]
fn status_names_each_hosts_release_and_fits_the_terminal() {
    let cluster = Fixture::plain(4);
    let _dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    let release = format!(
        "{} (protocol {}) on hosts 0, 1",
        env!("CARGO_PKG_VERSION"),
        amalgam_wire::PEER_VERSION
    );
    let parts = [&release, "VM generation shows on hosts 0, 1", "Host 3:", "and are shut out."];
    let (_, unwrapped) = Operator(&cluster, 0).sees("status", &parts);
    assert!(unwrapped.lines().any(|line| line.len() > 120), "{unwrapped}");
    for width in [40, 80, 120] {
        // `script` gives the command a terminal.
        let command = format!("stty cols {width} rows 24 && \"$AMALGAM\" status --dir host-0");
        let mut script = Command::new("script");
        script.args(["-qc", &command, "/dev/null"]).env("AMALGAM", BINARY).env_remove("COLUMNS");
        let shown = script.current_dir(cluster.directory()).output().unwrap().stdout;
        let shown = String::from_utf8(shown).unwrap();
        println!("{shown}");
        assert!(shown.lines().all(|line| line.len() <= width));
        let words = Vec::from_iter(shown.split_whitespace()).join(" ");
        parts.iter().for_each(|part| assert_says(&words, part));
    }
}
