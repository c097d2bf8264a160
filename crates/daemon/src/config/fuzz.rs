//! Senseless decrees, from a peer and from the file. None is ever dropped, so one that made a host
//! panic would stop the whole fleet for good.

use std::fs;

use amalgam_core::{Config, Host, Input, Time, log::MemoryStorage};
use amalgam_fuzz::{fuzz, mutate};
use amalgam_wire::fleet::*;
use prost::Message;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use rustls::pki_types::pem::PemObject;

use super::{Cluster, Member};
use crate::{
    certificate::Der,
    setup::{Authority, host_name},
};

const FOUNDERS: u32 = 4;
const INPUTS: u64 = 500;

fn founders() -> Cluster {
    let member = |host| Member {
        name: host_name(host),
        address: "127.0.0.1:7000".parse().unwrap(),
        failure_domain: host_name(host),
        edge: false,
        guardians: (1..3).map(|step| host_name((host + step) % FOUNDERS)).collect(),
        state: State::Active,
        is_unsettled: false,
        serial_min: 0,
        former_addresses: Vec::new(),
    };
    Cluster::found((0..FOUNDERS).map(member).collect())
}

/// One of each kind, in an order that makes sense.
fn samples(authority: &Authority) -> Vec<Signed> {
    let (host, address) = (FOUNDERS, String::from("127.0.0.2:7000"));
    let revocation = Revocation { host: 1, serial: 2, address: Some(address.clone()) };
    let (failure_domain, guardians) = ("new".into(), vec![0, 1]);
    let admit = Admit { host, address, failure_domain, edge: false, guardians, serial: 1 };
    let decrees: [Decree; 7] = [
        Bid { host, ballot: 1, admit: Some(admit.clone()), ..Bid::default() }.into(),
        admit.into(),
        Restate { host, state: State::Draining.into(), clock: 2, is_unsettled: None }.into(),
        Restate { host: 2, state: State::Removed.into(), clock: 3, is_unsettled: None }.into(),
        Revoke { hosts: vec![revocation] }.into(),
        authority.beget().unwrap().0.into(),
        Retire { generation: 1, ..Retire::default() }.into(),
    ];
    decrees.into_iter().map(|decree| authority.sign(decree).unwrap()).collect()
}

/// Also says which one.
fn spoil_one(rng: &mut SmallRng, samples: &[Signed]) -> (Vec<Signed>, usize) {
    let (mut signed, at) = (samples.to_vec(), rng.random_range(0..samples.len()));
    let donor = &samples.choose(rng).unwrap().decree;
    signed[at].decree = mutate::message(rng, &samples[at].decree, donor).into();
    (signed, at)
}

#[test]
fn forged_decrees() {
    fuzz(|rng| {
        let (authority, certificate) = Authority::found().unwrap();
        let first = Der::from_pem_slice(certificate.as_bytes()).unwrap();
        let samples = samples(&authority);
        let sound = Decrees::from(samples.clone());
        let map = founders().with(sound, &first).unwrap().expect("they are new");
        for _ in 0..INPUTS {
            let (signed, at) = spoil_one(rng, &samples);
            let forged = Decrees::from(vec![signed[at].clone()]);
            assert!(!matches!(map.with(forged, &first), Ok(Some(_))));
        }
        INPUTS
    });
}

/// The spoiled decree is signed again, so this also tries what an authority might sign.
#[test]
fn the_file_of_changes() {
    fuzz(|rng| {
        let directory = tempfile::tempdir().unwrap();
        let [cluster_file, path] = ["a.toml", "a.changes"].map(|it| directory.path().join(it));
        let (authority, certificate) = Authority::found().unwrap();
        let first = Der::from_pem_slice(certificate.as_bytes()).unwrap();
        let samples = samples(&authority);
        let mut accepted = 0;
        for _ in 0..INPUTS {
            let (mut signed, at) = spoil_one(rng, &samples);
            signed[at] = authority.sign_encoded(signed[at].decree.to_vec()).unwrap();
            let body = Decrees::from(signed).encode_to_vec();
            let mut bytes = super::decrees::seal(&body);
            if rng.random_ratio(1, 5) {
                bytes = mutate::bytes(rng, &bytes, &body);
            }
            fs::write(&path, bytes).unwrap();
            let mut map = founders();
            if map.load_changes(&cluster_file, || Ok(first.clone())).is_ok() {
                accepted += 1;
                adopt(rng, &map);
            }
            fs::remove_file(&path).unwrap();
        }
        assert!(accepted > INPUTS / 20);
        INPUTS
    });
}

#[test]
fn nobody_becomes_the_authority_by_writing_to_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let [cluster_file, path] = ["a.toml", "a.changes"].map(|it| directory.path().join(it));
    let ((authority, certificate), (forger, _)) =
        (Authority::found().unwrap(), Authority::found().unwrap());
    let first = || Ok(Der::from_pem_slice(certificate.as_bytes())?);
    let load = |signed| {
        fs::write(&path, super::decrees::seal(&Decrees::from(signed).encode_to_vec())).unwrap();
        founders().load_changes(&cluster_file, first)
    };
    let mut signed = samples(&authority);
    load(signed.clone()).unwrap();
    signed.push(forger.sign(forger.beget().unwrap().0).unwrap());
    assert!(format!("{:#}", load(signed).unwrap_err()).contains("no trusted authority"));
}

/// A host hears of the map while it runs, and then starts with it.
fn adopt(rng: &mut SmallRng, map: &Cluster) {
    let (id, now) = (rng.random_range(0..FOUNDERS), Time(1 << 40));
    let config =
        |map: &Cluster| Config { segment_bytes: 8 << 10, ..Config::new(id, map.placement()) };
    let mut disk = MemoryStorage::new();
    Host::init(&config(&founders()), &mut disk).unwrap();
    let mut host = Host::recover(config(&founders()), &mut disk, now, 0).unwrap();
    host.handle(now, Input::Map(map.placement()));
    host.flush(now);
    if let Ok(mut host) = Host::recover(config(map), &mut disk, now, 0) {
        host.flush(now);
    }
}
