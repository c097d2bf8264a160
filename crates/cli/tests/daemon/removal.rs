//! `amalgam fleet remove` where it could lose something, and what a removed host's key is still good for.

use std::{fs, io::Write, net::TcpStream, sync::Arc, thread, time::Duration};

use amalgam_daemon::Cluster;
use amalgam_lab::{
    cluster::{Hosts, Spec},
    faults::Fault,
};
use amalgam_wire::{
    HostId, Outcome,
    fleet::{Decrees, Gossip},
    frame::Framed,
    peer::Message,
    replica::{GroupMessage, Roster},
};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde_json::Value;

use crate::{
    fixture::*,
    fleet::{add, another_operator, fleet, free_address, gives_up, members, refused, start},
};

fn with_replicas(count: u32, replicas: u32, coordinator_log: Option<bool>) -> Fixture {
    Fixture::start(count, |mut spec| {
        spec.settings.coordinator_log = coordinator_log;
        Spec { hosts: Hosts::New { count, replicas: Some(replicas) }, ..spec }
    })
}

#[test]
fn a_host_whose_whole_group_is_down_is_not_taken_for_one_that_never_ran() {
    let cluster = Fixture::plain(7);
    let directory = cluster.directory();
    let host = add(directory);
    let added = start(directory, host);
    cluster.deposit(0, &[host]);
    let first = members(&fleet(directory, "show --wait"), host);
    let later = Vec::from_iter((0..7).filter(|it| !first.contains(it)).take(3));
    for (from, to) in first[1..].iter().zip(&later) {
        fleet(directory, &format!("move {host} --from {from} --to {to}"));
    }
    fleet(directory, "show --wait");
    drop(added);
    let down = cluster.apply(Fault::Kill, &later).unwrap();
    gives_up(directory, &format!("remove {host} --dead --yes"), "has no majority");
    gives_up(directory, &format!("replace {host}"), "do not answer");

    cluster.heal(down).unwrap();
    fleet(directory, &format!("replace {host}"));
    let _successor = start(directory, host);
    assert_eq!(eventually(|| cluster.begin(0)?.call(host, "billing", "balance acme")), "1");
}

#[test]
fn the_only_replica_of_a_log_is_removed_only_once_nobody_needs_it() {
    for coordinator_log in [true, false] {
        let cluster = with_replicas(3, 1, Some(coordinator_log));
        cluster.deposit(2, &[0, 1]);
        let down = cluster.apply(Fault::Kill, &[0]).unwrap();
        gives_up(
            cluster.directory(),
            "remove 2 --yes",
            "hosts 0 cannot say whether they still need it",
        );
        cluster.heal(down).unwrap();
        cluster.wait_ready(LIMIT).unwrap();
        cluster.deposit(2, &[0, 1]);
        fleet(cluster.directory(), "remove 2 --yes");
        cluster.heal(cluster.apply(Fault::Kill, &[0, 1]).unwrap()).unwrap();
        fleet(cluster.directory(), "show --wait");
        assert_eq!([0, 1].map(|host| cluster.balance(host)), [2, 2]);
    }
}

#[test]
fn with_one_replica_a_lost_host_takes_no_other_hosts_stores_along() {
    let cluster = with_replicas(3, 1, None);
    cluster.deposit(2, &[0]);
    cluster.deposit(0, &[0]);
    let _lost = cluster.apply(Fault::Kill, &[2]).unwrap();
    cluster.heal(cluster.apply(Fault::Kill, &[0]).unwrap()).unwrap();
    assert_eq!(cluster.balance(0), 2);
    fleet(cluster.directory(), "remove 2 --dead --yes");
}

#[test]
fn a_branch_in_doubt_about_a_log_with_no_replica_left_ends_at_the_operators_word() {
    let cluster = with_replicas(3, 1, Some(true));
    let directory = cluster.directory();
    (0..2).for_each(|_| _ = cluster.deposit(2, &[0]));
    cluster.deposit(0, &[0]);
    let mut undecided = cluster.begin(2).unwrap();
    undecided.call(0, "billing", "deposit acme 100").unwrap();
    let down = cluster.apply(Fault::Kill, &[0]).unwrap();
    let _lost = cluster.apply(Fault::Kill, &[2]).unwrap();
    cluster.heal(down).unwrap();
    eventually(|| cluster.begin(0));
    assert_eq!(cluster.status(0).unwrap().in_doubt[0].txn, undecided.id);
    refused(directory, "remove 2 --dead --yes", "hosts 0 need the word of host 2");
    fleet(directory, "remove 2 --dead --yes --accept-data-loss");
    assert_eq!(cluster.balance(0), 3);
    fleet(directory, "show --wait");
}

#[test]
fn after_a_power_loss_stores_get_their_commits_from_the_log_of_a_removed_host() {
    let cluster = Fixture::rigged(9);
    let birth = members(&fleet(cluster.directory(), "show --wait"), 0);
    let store = (0..9).find(|host| !birth.contains(host)).unwrap();
    (0..5).for_each(|_| _ = cluster.deposit(0, &[store]));
    let rest = Vec::from_iter(1..9);
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    let group = members(&fleet(cluster.directory(), "remove 0 --dead --yes"), store);
    for (lost, balance) in [(&group, 6), (&rest, 7)] {
        cluster.deposit(birth[1], &[store]);
        cluster.during(Fault::PowerLoss, lost, || ());
        assert_eq!(cluster.balance(store), balance);
    }
}

#[test]
fn stores_wait_for_no_removed_host_once_its_log_is_dissolved() {
    let cluster = Fixture::start(9, |mut spec| {
        spec.settings.outcome_retention_s = Some(1);
        spec
    });
    let birth = members(&fleet(cluster.directory(), "show --wait"), 0);
    let store = (0..9).find(|host| !birth.contains(host)).unwrap();
    cluster.deposit(0, &[store]);
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    fleet(cluster.directory(), "remove 0 --dead --yes");
    eventually(|| {
        let report = fleet(cluster.directory(), "show --wait");
        let groups = report["groups"].as_array().unwrap();
        anyhow::ensure!(groups.iter().all(|it| it["ward"] != 0), "its log is still kept");
        Ok(())
    });
    // A later host hears of the removed one only as news.
    let late = add(cluster.directory());
    let added = start(cluster.directory(), late);
    cluster.deposit(store, &[store, late]);
    let down = added.apply(Fault::Kill, &[late]).unwrap();
    cluster.during(Fault::Kill, &Vec::from_iter(1..9), || added.heal(down).unwrap());
    assert_eq!(cluster.balance(store), 2);
    assert_eq!(eventually(|| cluster.begin(store)?.call(late, "billing", "balance acme")), "1");
}

#[test]
fn with_two_replicas_the_guardian_of_a_removed_host_answers_for_it() {
    let cluster = with_replicas(6, 2, None);
    (0..2).for_each(|_| _ = cluster.deposit(0, &[4]));
    let down = cluster.apply(Fault::Kill, &[4]).unwrap();
    assert!(!members(&fleet(cluster.directory(), "remove 0 --yes"), 0).contains(&0));
    cluster.heal(down).unwrap();
    assert_eq!(cluster.balance(4), 2);
}

#[test]
fn a_host_is_not_removed_while_its_own_log_needs_it_for_a_majority() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    let txn = cluster.deposit(0, &[4]);
    fleet(directory, "show --wait");
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(directory, "remove 0 --yes", "would have no majority without it");
    fleet(directory, "move 0 --from 3");
    fleet(directory, "remove 0 --yes");
    assert_eq!(eventually(|| decided(cluster.probe(6).outcome(txn)?)), Outcome::Committed);
}

/// With the defaults it takes four of five.
#[test]
fn nor_while_a_group_of_five_would_be_left_with_three() {
    let cluster = with_replicas(8, 5, None);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(directory, "remove 0 --yes", "would have no majority without it");
    fleet(directory, "move 0 --from 3");
    fleet(directory, "remove 0 --yes");
}

#[test]
fn a_host_that_never_ran_leaves_nothing_behind_whenever_its_guardians_restart() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    for restarts_first in [false, true] {
        let host = add(directory);
        if restarts_first {
            cluster.heal(cluster.apply(Fault::Kill, &[0, 1, 2, 3]).unwrap()).unwrap();
            (0..4).for_each(|host| _ = eventually(|| cluster.begin(host)));
        }
        fleet(directory, &format!("remove {host} --dead --yes"));
        cluster.during(Fault::Kill, &[0, 1, 2, 3], || ());
        cluster.during(Fault::Wipe, &[1], || ());
        assert_eq!(fleet(directory, "show --wait")["groups"].as_array().unwrap().len(), 4);
    }
}

#[test]
fn a_dead_host_is_removed_although_its_groups_wait_for_it_at_the_gate() {
    let cluster = Fixture::plain(8);
    cluster.deposit(0, &[0]);
    fleet(cluster.directory(), "show --wait");
    let _dead = cluster.apply(Fault::Kill, &[2]).unwrap();
    let (restarted, wiped) = (cluster.apply(Fault::Kill, &[1]), cluster.apply(Fault::Wipe, &[0]));
    [restarted, wiped].into_iter().for_each(|it| cluster.heal(it.unwrap()).unwrap());
    [0, 1].into_iter().for_each(|host| _ = eventually(|| cluster.status(host)));
    eventually(|| {
        let args = ["fleet", "remove", "2", "--dead", "--yes", "--dir", "."];
        let (succeeded, said) = amalgam(cluster.directory(), &args);
        anyhow::ensure!(succeeded, "{said}");
        Ok(())
    });
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_drain_after_a_removal_that_gave_up_lets_calls_in_again() {
    let cluster = Fixture::plain(5);
    let _endless = cluster.begin(4).unwrap();
    gives_up(cluster.directory(), "remove 4 --yes", "transactions are still under way");
    assert_eq!(fleet(cluster.directory(), "drain 4")["hosts"][4]["state"], "draining");
    cluster.deposit(0, &[4]);
}

/// Links to a higher host with another's key, and tells it that the log of host 0 was founded anew.
fn forge_roster(cluster: &Fixture, from: HostId, to: HostId) -> anyhow::Result<impl Write + use<>> {
    forge_roster_of((0, 0), cluster, from, to)
}

fn forge_roster_of(
    (group, first_member): (HostId, HostId),
    cluster: &Fixture,
    from: HostId,
    to: HostId,
) -> anyhow::Result<impl Write + use<>> {
    let (file, mut roots) = (|name| cluster.layout().host(from).join(name), RootCertStore::empty());
    roots.add(CertificateDer::from_pem_file(file("authority.pem"))?)?;
    let chain = vec![CertificateDer::from_pem_file(file("host.pem"))?];
    #[allow(deprecated, reason = "the daemon uses it too")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(file("host.key"))?)?;
    config.alpn_protocols = vec![b"amalgam".into()];
    let tls = ClientConnection::new(Arc::new(config), format!("host-{to}.amalgam").try_into()?)?;
    let address =
        Cluster::load(&cluster.layout().cluster_file())?.hosts[to as usize].address.look_up()?[0];
    let mut line = StreamOwned::new(tls, TcpStream::connect(address)?);

    let (members, incarnations) = (vec![first_member, 1, 2, 3], vec![0; 4]);
    let roster = Roster { group, epoch: 9, founded: 9, members, incarnations, ..Roster::default() };
    let forged = GroupMessage { epoch: Some(9), body: Some(roster.into()), ..Default::default() };
    let mut greeting_and_more = bytes::BytesMut::from(&[1; 16][..]);
    greeting_and_more.extend([amalgam_wire::PEER_VERSION.to_le_bytes(); 3].as_flattened());
    Message::from(forged).write(&mut greeting_and_more)?;
    line.write_all(&greeting_and_more)?;
    line.flush()?;
    Ok(line)
}

#[test]
fn a_host_that_was_down_during_a_removal_does_not_believe_the_removed_key() {
    let cluster = Fixture::plain(7);
    cluster.deposit(0, &[0]);
    let asleep = cluster.apply(Fault::Kill, &[6]).unwrap();
    let report = fleet(cluster.directory(), "remove 5 --yes");

    let paused = cluster.apply(Fault::Pause, &[0, 1, 2, 3, 4]).unwrap();
    cluster.heal(asleep).unwrap();
    let _line = eventually(|| forge_roster(&cluster, 5, 6));
    thread::sleep(Duration::from_millis(300));
    cluster.heal(paused).unwrap();
    cluster.deposit(6, &[6]);
    assert_eq!(fleet(cluster.directory(), "show --wait")["groups"][0]["epoch"], 0);
    assert_eq!(cluster.balance(0), 1);
    assert_says(&report["message"], "Not told, for want of an answer: host 6");
}

#[test]
fn a_host_that_was_cut_off_during_a_removal_does_not_believe_the_removed_key() {
    let cluster = Fixture::rigged(7);
    fleet(cluster.directory(), "show --wait");
    let _cuts = [0, 1, 2, 3, 4].map(|host| cluster.apply(Fault::CutLink, &[host, 6]).unwrap());
    // Nor does this operator reach host 6.
    let operator = another_operator(&cluster);
    let file = operator.path().join("cluster.toml");
    let address = Cluster::load(&file).unwrap().hosts[6].address.to_string();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&address, &free_address()))
        .unwrap();
    let _dead = cluster.apply(Fault::Kill, &[5]).unwrap();
    fleet(operator.path(), "remove 5 --dead --yes");

    // A look at the maps does for a second.
    thread::sleep(Duration::from_secs(1));
    let _line = forge_roster(&cluster, 5, 6).unwrap();
    thread::sleep(Duration::from_secs(1));
    let (_, shown) = amalgam(cluster.directory(), &["fleet", "show", "--json", "--dir", "."]);
    assert!(!shown.contains(r#""epoch": 9"#), "it has believed the removed key");
}

#[test]
fn a_host_that_missed_the_removal_of_two_of_its_guardians_does_not_believe_their_keys() {
    let cluster = Fixture::plain(7);
    let guardians = members(&fleet(cluster.directory(), "show --wait"), 6)[1..3].to_vec();
    let asleep = cluster.apply(Fault::Kill, &[6]).unwrap();
    fleet(cluster.directory(), &format!("remove {} --yes", guardians[0]));
    let truth = fleet(cluster.directory(), &format!("remove {} --yes", guardians[1]));
    let others = Vec::from_iter((0..6).filter(|host| !guardians.contains(host)));
    let _away = cluster.apply(Fault::Kill, &others).unwrap();
    cluster.heal(asleep).unwrap();

    let link = |&host: &HostId| eventually(|| forge_roster(&cluster, host, 6));
    let mut lines = Vec::from_iter(guardians.iter().map(link));
    let mut no_news = bytes::BytesMut::new();
    Message::from(Gossip { news: Some(Decrees::default().into()) }).write(&mut no_news).unwrap();
    // An answer counts only after its question, so each says a few times that nothing has changed.
    for _ in 0..10 {
        thread::sleep(Duration::from_millis(200));
        lines.iter_mut().for_each(|line| _ = line.write_all(&no_news).and(line.flush()));
    }

    // `show` ignores the rosters of a host that lacks the seals. Anybody may pass those on.
    let file = cluster.layout().cluster_file();
    let changes = fs::read(file.with_extension("changes")).unwrap();
    let after_checksum = &changes.strip_prefix(b"amalgam changes 1\n").unwrap()[4..];
    let decrees: Decrees = prost::Message::decode(after_checksum).unwrap();
    let (count, mut news) = (decrees.signed.len() as u64, bytes::BytesMut::new());
    Message::from(Gossip { news: Some(decrees.into()) }).write(&mut news).unwrap();
    lines.iter_mut().for_each(|line| _ = line.write_all(&news).and(line.flush()));
    eventually(|| {
        let map = Cluster::load(&cluster.layout().host(6).join("cluster.toml"))?;
        anyhow::ensure!(map.changes() == count, "host 6 lacks the seals");
        Ok(())
    });
    let shown = shown_once_host_6_answers(&cluster);
    let groups = shown["groups"].as_array().unwrap();
    assert!(groups.iter().all(|it| it["epoch"] != 9), "it has believed the removed keys");
    assert_eq!(groups[0]["epoch"], truth["groups"][0]["epoch"]);
    assert_eq!(members(&shown, 0), members(&truth, 0));
}

/// The report of `fleet show`, whatever problems it lists.
fn shown_once_host_6_answers(cluster: &Fixture) -> Value {
    eventually(|| {
        let (_, said) = amalgam(cluster.directory(), &["fleet", "show", "--json", "--dir", "."]);
        let report = serde_json::Deserializer::from_str(&said).into_iter::<Value>().next();
        let report = report.transpose()?.unwrap_or_default();
        anyhow::ensure!(report["hosts"][6]["answers"] == true, "{said}");
        Ok(report)
    })
}

#[test]
fn the_sealed_rosters_are_shown_while_only_a_host_that_missed_a_removal_answers() {
    let cluster = Fixture::plain(7);
    let guardian = members(&fleet(cluster.directory(), "show --wait"), 6)[1];
    let asleep = cluster.apply(Fault::Kill, &[6]).unwrap();
    let truth = fleet(cluster.directory(), &format!("remove {guardian} --yes"));
    let others = Vec::from_iter((0..6).filter(|&host| host != guardian));
    let _away = cluster.apply(Fault::Kill, &others).unwrap();
    cluster.heal(asleep).unwrap();
    assert_eq!(members(&shown_once_host_6_answers(&cluster), 6), members(&truth, 6));
}

/// Host 6 starts alone, and two guardians that were removed meanwhile forge a roster of this group.
fn deceive_host_6(group: HostId, first_member: HostId) -> (Fixture, impl FnOnce(&Fixture)) {
    let cluster = Fixture::plain(7);
    cluster.deposit(0, &[0]);
    let guardians = members(&fleet(cluster.directory(), "show --wait"), 6)[1..3].to_vec();
    let asleep = cluster.apply(Fault::Kill, &[6]).unwrap();
    for host in &guardians {
        fleet(cluster.directory(), &format!("remove {host} --yes"));
    }
    let others = Vec::from_iter((0..6).filter(|host| !guardians.contains(host)));
    let away = cluster.apply(Fault::Kill, &others).unwrap();
    cluster.heal(asleep).unwrap();

    let link =
        |&host: &HostId| eventually(|| forge_roster_of((group, first_member), &cluster, host, 6));
    let mut lines = Vec::from_iter(guardians.iter().map(link));
    let mut no_news = bytes::BytesMut::new();
    Message::from(Gossip { news: Some(Decrees::default().into()) }).write(&mut no_news).unwrap();
    for _ in 0..15 {
        thread::sleep(Duration::from_millis(200));
        lines.iter_mut().for_each(|line| _ = line.write_all(&no_news).and(line.flush()));
    }
    (cluster, move |cluster: &Fixture| cluster.heal(away).unwrap())
}

#[test]
fn what_removed_keys_have_told_a_stale_host_costs_no_log_its_replicas() {
    let (cluster, bring_the_rest_back) = deceive_host_6(0, 0);
    bring_the_rest_back(&cluster);
    cluster.deposit(6, &[6]);
    assert_ne!(fleet(cluster.directory(), "show --wait")["groups"][0]["epoch"], 9);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_host_that_reaches_only_removed_keys_does_not_stop_on_their_roster() {
    let (cluster, bring_the_rest_back) = deceive_host_6(6, 0);
    assert!(cluster.status(6).is_ok(), "it has stopped on the word of removed keys");
    bring_the_rest_back(&cluster);
    cluster.deposit(6, &[6]);
}

// Bound: journal/bugs/stale-host-believes-removed-keys.md
#[test]
fn a_stale_host_believes_the_removed_keys_of_a_majority_of_its_group() {
    let (cluster, bring_the_rest_back) = deceive_host_6(6, 6);
    let counters = cluster.status(6).unwrap().counters;
    let is_loss = |it: &String| it == "replicas_dropped" || it.starts_with("copies_set_aside");
    assert!(counters.keys().any(is_loss), "it has told a thief from its guardians");
    bring_the_rest_back(&cluster);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_removal_does_not_succeed_while_a_majority_of_some_group_has_not_heard_of_it() {
    let cluster = Fixture::plain(9);
    let down = cluster.apply(Fault::Kill, &[5, 6, 7]).unwrap();
    fleet(cluster.directory(), "drain 8");
    eventually(|| {
        let args = ["fleet", "remove", "8", "--yes", "--dir", ".", "--timeout", "1"];
        let (succeeded, said) = amalgam(cluster.directory(), &args);
        assert!(!succeeded, "{said}");
        anyhow::ensure!(said.contains("have not heard that"), "{said}");
        Ok(())
    });
    cluster.heal(down).unwrap();
    fleet(cluster.directory(), "remove 8 --yes");
}

/// Host 6 knows only the roster in which it and its guardian are a majority.
#[test]
fn nor_while_a_majority_of_an_earlier_roster_has_not() {
    let cluster = with_replicas(7, 3, None);
    let guardian = members(&fleet(cluster.directory(), "show --wait"), 6)[1];
    let asleep = cluster.apply(Fault::Kill, &[6]).unwrap();
    fleet(cluster.directory(), &format!("drain {guardian}"));
    let remove =
        ["fleet", "remove", &guardian.to_string(), "--yes", "--dir", ".", "--timeout", "1"];
    for _ in 0..2 {
        eventually(|| {
            let (succeeded, said) = amalgam(cluster.directory(), &remove);
            assert!(!succeeded, "{said}");
            anyhow::ensure!(said.contains("hosts 6 have not heard that"), "{said}");
            Ok(())
        });
    }
    cluster.heal(asleep).unwrap();
    fleet(cluster.directory(), &format!("remove {guardian} --yes"));
}

/// An empty disk knows only the first rosters, and most members of each are gone.
#[test]
fn a_host_is_rebuilt_after_most_of_the_first_hosts_were_removed() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    cluster.deposit(3, &[3]);
    // Each is guarded by the first hosts, since no later one runs yet.
    let added = [(); 3].map(|()| add(directory));
    let _running = added.map(|host| start(directory, host));
    for host in 0..3 {
        fleet(directory, &format!("remove {host} --yes"));
    }
    fleet(directory, "show --wait");
    cluster.heal(cluster.apply(Fault::Wipe, &[3]).unwrap()).unwrap();
    assert_eq!(cluster.balance(3), 1);
}

/// Hosts 3 to 6 are most of the fleet that they know of, though they guard nobody.
#[test]
fn a_removal_minds_the_majority_of_a_fleet_that_has_grown_since() {
    let cluster = with_replicas(3, 3, None);
    let directory = cluster.directory();
    let add_edge = || fleet(directory, &format!("add {} --edge", free_address()));
    add_edge();
    let _leaving = start(directory, 3);
    (4..7).for_each(|_| _ = add_edge());
    let _later = [(); 2].map(|()| start(directory, add(directory)));
    let remove = ["fleet", "remove", "3", "--yes", "--dir", ".", "--timeout", "1"];
    eventually(|| {
        let (succeeded, said) = amalgam(directory, &remove);
        assert!(!succeeded, "{said}");
        anyhow::ensure!(said.contains("hosts 4, 5, 6 have not heard that"), "{said}");
        Ok(())
    });
    let _awake = start(directory, 4);
    fleet(directory, "remove 3 --yes");
}

#[test]
fn two_hosts_that_never_ran_do_not_block_each_others_removal() {
    let cluster = Fixture::plain(4);
    let added = [(); 2].map(|()| add(cluster.directory()));
    cluster.heal(cluster.apply(Fault::Kill, &[0, 1, 2, 3]).unwrap()).unwrap();
    (0..4).for_each(|host| _ = cluster.balance(host));
    added
        .iter()
        .for_each(|host| _ = fleet(cluster.directory(), &format!("remove {host} --dead --yes")));
}
