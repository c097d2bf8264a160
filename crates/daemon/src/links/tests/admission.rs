//! Who is refused, and who is not.

use std::net::TcpStream;

use amalgam_wire::{
    fleet::{Decree, Decrees, News, Restate, Revocation, Revoke},
    frame::Framed,
};
use rustls::{pki_types::UnixTime, time_provider::TimeProvider};

use super::*;
use crate::{certificate, links::admission::STRANGERS_MAX};

fn decreed(
    directory: &Path,
    config: &HostConfig,
    decree: Decree,
) -> anyhow::Result<Option<Cluster>> {
    let layout = Layout(directory.to_owned());
    let signer = certificate::read(&layout.authority()).unwrap();
    let authority = Authority::load(&layout.authority_key(), &config.cluster, &signer).unwrap();
    let signed = vec![authority.sign(decree).unwrap()];
    config.cluster.with(Decrees::from(signed), &certificate::read(&config.tls.authority).unwrap())
}

fn removal(host: HostId) -> Decree {
    Restate { host, state: State::Removed.into(), clock: 1, is_unsettled: None }.into()
}

#[test]
fn a_removed_host_and_a_replaced_machine_lose_their_live_links_and_get_no_new_ones() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let revoke =
        |host| Revoke { hosts: vec![Revocation { host, serial: 2, address: None }] }.into();
    for (stays, goes) in [(0, 1), (1, 0)] {
        for decree in [removal(goes as HostId), revoke(goes as HostId)] {
            let mut ends: Vec<End> = configs.iter().map(End::start).collect();
            ends[goes].say(stays as HostId, 1);
            run_until(&mut ends, |ends| ends[stays].heard.len() == 1);

            let map = decreed(directory.path(), &configs[stays], decree).unwrap().unwrap();
            let End { links, turn, .. } = &mut ends[stays];
            links.adopt(&map, links.credentials.authorities.clone(), turn).unwrap();
            run_until(&mut ends, |ends| ends[goes].losses == 1);

            ends.iter_mut().for_each(|end| end.turn.now = end.turn.now + REDIAL_PAUSE);
            ends[stays].say(goes as HostId, 2);
            run_until(&mut ends, |ends| ends[stays].losses == 2);
            ends[goes].say(stays as HostId, 3);
            run_until(&mut ends, |ends| !ends[goes].links.mail.is_empty());
            (0..10).for_each(|_| ends.iter_mut().for_each(End::take_turn));
            assert_eq!((ends[stays].heard.len(), ends[goes].heard.len()), (1, 0));
        }
    }
}

#[test]
fn only_the_clusters_own_authority_changes_its_map() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (configs, _) = (cluster(ours.path(), 2), cluster(theirs.path(), 2));
    assert!(decreed(ours.path(), &configs[0], removal(1)).unwrap().is_some());
    let error = decreed(theirs.path(), &configs[0], removal(1)).unwrap_err();
    assert!(error.to_string().contains("no trusted authority"), "{error}");
}

#[test]
fn decrees_add_up_alike_in_any_order() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let restate = |host, state: State, clock| {
        Restate { host, state: state.into(), clock, is_unsettled: None }.into()
    };
    let moved = |serial, to: Option<&str>| {
        Revoke { hosts: vec![Revocation { host: 0, serial, address: to.map(Into::into) }] }.into()
    };
    let mut decrees: Vec<Decree> = vec![
        removal(1),
        restate(1, State::Active, 9),
        restate(0, State::Draining, 5),
        restate(0, State::Active, 5),
        restate(0, State::Closed, 4),
        moved(7, Some("10.0.0.7:1")),
        moved(8, Some("10.0.0.8:1")),
        moved(9, None),
    ];
    for seed in 0..20 {
        rand::seq::SliceRandom::shuffle(&mut decrees[..], &mut SmallRng::seed_from_u64(seed));
        let mut config = HostConfig::load(&Layout(directory.path().into()).config(0)).unwrap();
        for decree in &decrees {
            config.cluster = decreed(directory.path(), &config, decree.clone()).unwrap().unwrap();
        }
        let [first, second] = &config.cluster.hosts[..] else { panic!() };
        assert_eq!((first.state, second.state), (State::Draining, State::Removed));
        assert_eq!((first.serial_min, first.address.to_string()), (9, "10.0.0.8:1".into()));
        assert_ne!(config.cluster.digest(), configs[0].cluster.digest());
    }
}

#[test]
fn a_live_link_cannot_be_passed_off_as_another_hosts_or_as_a_certificate_without_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 3);
    for (shown, signer) in [(2, 2), (1, 2)] {
        let mut ends: Vec<End> = configs[..2].iter().map(End::start).collect();
        ends[1].say(0, 1);
        run_until(&mut ends, |ends| ends[0].heard.len() == 1);
        let tls = &only_connection(&ends[1]).tls;
        let prove = |host: usize| Credentials::load(&configs[host]).unwrap().prove(tls).unwrap();
        let mut proof = prove(shown);
        proof.signature = prove(signer).signature;
        ends[1].links.gossip(0, News::Renewed(proof));
        run_until(&mut ends, |ends| ends[0].losses == 1);
    }
}

#[test]
fn a_flood_of_connections_is_bounded_and_keeps_no_peer_out() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 3);
    let mut ends: Vec<End> = configs.iter().map(End::start).collect();
    ends[1].say(0, 1);
    run_until(&mut ends, |ends| ends[0].heard.len() == 1);

    let mut flood = std::collections::VecDeque::new();
    for count in 0..4 * STRANGERS_MAX {
        flood.push_back(TcpStream::connect(configs[0].listen).unwrap());
        flood.drain(..flood.len().saturating_sub(STRANGERS_MAX + 32));
        if count == 2 * STRANGERS_MAX {
            ends[2].say(0, 2);
        }
        ends.iter_mut().for_each(End::take_turn);
        assert!(ends[0].links.connections.len() <= STRANGERS_MAX + 6);
    }
    run_until(&mut ends, |ends| ends[0].heard.len() == 2);
    assert!(ends.iter().all(|end| end.losses == 0));
}

#[test]
fn an_expired_certificate_keeps_peers_away_but_not_the_operator_who_could_renew_it() {
    let directory = tempfile::tempdir().unwrap();
    let (configs, layout) = (cluster(directory.path(), 2), Layout(directory.path().into()));
    let first = certificate::read(&layout.authority()).unwrap();
    let authority = Authority::load(&layout.authority_key(), &configs[1].cluster, &first).unwrap();
    let pass = authority.issue(1, 1, 0).unwrap();
    fs::write(&configs[1].tls.certificate, pass.chain).unwrap();
    fs::write(&configs[1].tls.key, pass.key).unwrap();
    std::thread::sleep(Duration::from_secs(2));

    let mut ends: Vec<End> = configs.iter().map(End::start).collect();
    ends[1].say(0, 1);
    run_until(&mut ends, |ends| ends[1].losses == 1);
    assert_eq!((ends[0].heard.len(), ends[1].links.credentials.facts.days_left()), (0, -1));

    let layout = amalgam_fleet::Layout(layout.0);
    let operator =
        std::thread::spawn(|| amalgam_fleet::Fleet::open(layout, Duration::ZERO, |_| ()).is_ok());
    run_until(&mut ends, |ends| matches!(ends[1].links.mail[..], [Mail::Order(..)]));
    drop(ends);
    assert!(operator.join().unwrap());
}

/// Why a handshake with host 0 fails, if it does.
fn refusal(client: &Credentials, server: &Credentials) -> Option<String> {
    let mut ends: [rustls::Connection; 2] =
        [client.dial(0).unwrap().into(), server.accept().unwrap().into()];
    (0..4).find_map(|_| {
        let mut sealed = Vec::new();
        while ends[0].write_tls(&mut sealed).unwrap() > 0 {}
        ends.swap(0, 1);
        let mut unread = &sealed[..];
        while !unread.is_empty() {
            ends[0].read_tls(&mut unread).unwrap();
            if let Err(refusal) = ends[0].process_new_packets() {
                return Some(refusal.to_string());
            }
        }
        None
    })
}

/// The library would search these for a path, for seconds, before it found that no signature is good.
#[test]
fn a_strangers_long_chain_is_refused_unread_whoever_dials() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let host = Credentials::load(&cluster(ours.path(), 1)[0]).unwrap();
    let files = cluster(theirs.path(), 1).remove(0).tls;
    let [leaf, key, authority] =
        [files.certificate, files.key, files.authority].map(|it| fs::read_to_string(it).unwrap());
    let clock = std::sync::Arc::new(rustls::time_provider::DefaultTimeProvider);
    let chain = leaf + &authority.repeat(100);
    let stranger = Credentials::parse(&chain, &key, host.authorities.clone(), clock).unwrap();
    for (client, server) in [(&stranger, &host), (&host, &stranger)] {
        let refusal = refusal(client, server);
        assert!(refusal.as_ref().unwrap().contains("longer than any of ours"), "{refusal:?}");
    }
}

#[test]
fn a_clock_that_has_started_again_in_1970_takes_a_peers_certificate() {
    #[derive(Debug)]
    struct Unset;
    impl TimeProvider for Unset {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::ZERO))
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let peer = Credentials::load(&configs[0]).unwrap();
    let [chain, key] = [&configs[1].tls.certificate, &configs[1].tls.key]
        .map(|it| fs::read_to_string(it).unwrap());
    let late =
        Credentials::parse(&chain, &key, peer.authorities.clone(), std::sync::Arc::new(Unset));
    assert_eq!(refusal(&late.unwrap(), &peer), None);
}

#[test]
fn a_host_can_be_told_the_map_however_often_it_has_changed() {
    let directory = tempfile::tempdir().unwrap();
    let mut config = cluster(directory.path(), 2).remove(0);
    // Each stands for a few hundred rotations of a large fleet's certificates.
    for serial in 1..=3 {
        let revocation = Revocation { host: 1, serial, address: None };
        let decree = Revoke { hosts: vec![revocation; 500_000] }.into();
        config.cluster = decreed(directory.path(), &config, decree).unwrap().unwrap();
    }
    let news = crate::links::gossip::message(config.cluster.beyond(&Default::default()));
    assert!(news.write(&mut bytes::BytesMut::new()).is_ok(), "the decrees fit no frame");
}

#[test]
fn pages_of_decrees_add_up_to_the_map_and_a_removed_host_is_still_told_why() {
    let directory = tempfile::tempdir().unwrap();
    let mut config = cluster(directory.path(), 2).remove(0);
    let (mut empty, mut removed) = (config.cluster.clone(), config.cluster.clone());
    let bulk = |serial| {
        Revoke { hosts: vec![Revocation { host: 0, serial, address: None }; 500_000] }.into()
    };
    for decree in [bulk(1), bulk(2), bulk(3), removal(1)] {
        config.cluster = decreed(directory.path(), &config, decree).unwrap().unwrap();
    }
    let authority = certificate::read(&config.tls.authority).unwrap();
    for has_more in [true, true, false] {
        let page = config.cluster.beyond(&empty.held());
        assert_eq!(page.has_more(), has_more);
        empty = empty.with(page, &authority).unwrap().unwrap();
    }
    assert_eq!(empty.digest(), config.cluster.digest());

    let why = config.cluster.until_shut_out(1, 0);
    assert!(!why.has_more());
    removed = removed.with(why, &authority).unwrap().unwrap();
    assert_eq!(removed.present().count(), 1);
}
