//! `amalgam fleet rotate --authority`: no key that is needed gets lost, and the old one is of no use.

use std::{fs, process::Command, thread, time::Duration};

use amalgam_lab::faults::Fault;
use amalgam_wire::fleet::{Decree, DecreeFrame, Decrees, Signed, Trust};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use prost::Message;

use crate::{bad_input::is_turned_away, fixture::*, fleet::*};

#[test]
fn two_new_authorities_at_once_leave_the_directory_with_the_right_key() {
    let cluster = Fixture::plain(4);
    for _ in 0..8 {
        thread::scope(|scope| {
            (0..3).for_each(|_| {
                _ = scope.spawn(|| try_fleet(cluster.directory(), "rotate --authority"))
            });
        });
        fleet(cluster.directory(), "rotate");
    }
}

#[test]
fn a_rotation_that_another_has_overtaken_does_not_overwrite_its_key() {
    let cluster = Fixture::plain(4);
    let mut slow = Command::new(BINARY);
    slow.args(["fleet", "rotate", "--authority", "--dir", "."]).current_dir(cluster.directory());
    // It is stopped while it waits for the paused host, and has the others' answers.
    let mut slow = cluster.during(Fault::Pause, &[3], || {
        let slow = slow.spawn().unwrap();
        thread::sleep(Duration::from_secs(1));
        kill(Pid::from_raw(slow.id() as i32), Signal::SIGSTOP).unwrap();
        crate::access::Process(slow)
    });
    fleet(cluster.directory(), "rotate --authority");
    kill(Pid::from_raw(slow.0.id() as i32), Signal::SIGCONT).unwrap();
    slow.0.wait().unwrap();
    fleet(cluster.directory(), "rotate");
}

#[test]
fn the_old_key_makes_no_good_certificate_while_a_host_is_down() {
    rotate_and_forge(Fixture::plain(4));
}

#[test]
fn the_old_key_makes_no_good_certificate_before_an_upgrade_is_finalized() {
    let cluster = Fixture::plain(4);
    cluster.during(Fault::Kill, &cluster.hosts(), || crate::upgrade::forget_protocol(&cluster));
    let cluster = rotate_and_forge(cluster);
    assert_eq!(fleet(cluster.directory(), "rotate 0")["authorities"].to_string(), "[1]");
}

/// A thief makes a certificate for host 0 with the first authority's key.
fn forge(cluster: &Fixture) -> tempfile::TempDir {
    let forged = copy(&cluster.layout().host(0), &["host.pem", "host.key"]);
    let issuer = first_authority(cluster);
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let mut params = rcgen::CertificateParams::new(["host-0.amalgam".into()]).unwrap();
    params.serial_number = Some(1000.into());
    fs::write(forged.path().join("host.pem"), params.signed_by(&key, &issuer).unwrap().pem())
        .unwrap();
    fs::write(forged.path().join("host.key"), key.serialize_pem()).unwrap();
    forged
}

/// Host 0 misses a new authority, and a thief has the old key.
fn rotate_and_forge(cluster: Fixture) -> Fixture {
    let forged = forge(&cluster);
    cluster.during(Fault::Kill, &[0], || {
        refused(another_operator(&cluster).path(), "rotate --authority", "does not know their");
        refused(cluster.directory(), "rotate --authority", "Missed: 0");
        assert!(is_turned_away(&cluster, forged.path()));
    });
    cluster.deposit(0, &[0, 1]);
    cluster
}

fn authority_key(cluster: &Fixture) -> rcgen::KeyPair {
    let key = fs::read_to_string(cluster.directory().join("authority.key")).unwrap();
    rcgen::KeyPair::from_pem(&key).unwrap()
}

fn first_authority(cluster: &Fixture) -> rcgen::Issuer<'static, rcgen::KeyPair> {
    let mut name = rcgen::CertificateParams::default();
    name.distinguished_name.push(rcgen::DnType::CommonName, "Amalgam authority 0");
    rcgen::Issuer::new(name, authority_key(cluster))
}

/// The contents of a `cluster.changes` with only this decree.
pub fn changes_with(cluster: &Fixture, decree: Decree, slot: Option<u64>) -> Vec<u8> {
    let decree = DecreeFrame { decree: Some(decree), slot, ..Default::default() }.encode_to_vec();
    let signature = rcgen::SigningKey::sign(&authority_key(cluster), &decree).unwrap().into();
    let body = Decrees::from(vec![Signed { decree: decree.into(), signature }]).encode_to_vec();
    [b"amalgam changes 1\n", &crc32c::crc32c(&body).to_le_bytes()[..], &body].concat()
}

/// Makes this the only decree, as if a command had been interrupted after it.
pub fn give_all_hosts(cluster: &Fixture, decree: Decree) {
    let file = changes_with(cluster, decree, None);
    cluster.during(Fault::Kill, &cluster.hosts(), || {
        let hosts = cluster.hosts().into_iter().map(|host| cluster.layout().host(host));
        for directory in hosts.chain([cluster.directory().into()]) {
            fs::write(directory.join("cluster.changes"), &file).unwrap();
        }
    });
}

/// A new authority that no rotation has followed. Returns a directory with its key.
fn begin_a_rotation(cluster: &Fixture) -> tempfile::TempDir {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, "Amalgam authority 1");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let certificate =
        params.signed_by(&key, &first_authority(cluster)).unwrap().der().to_vec().into();
    give_all_hosts(cluster, Trust { generation: 1, certificate, known: Vec::new() }.into());
    let operator = copy(cluster.directory(), &["cluster.toml", "authority.pem", "cluster.changes"]);
    fs::write(operator.path().join("authority.key"), key.serialize_pem()).unwrap();
    operator
}

#[test]
fn finalizing_an_upgrade_ends_the_key_that_an_earlier_release_has_left_good() {
    let cluster = Fixture::plain(4);
    let forged = forge(&cluster);
    cluster.during(Fault::Kill, &cluster.hosts(), || crate::upgrade::forget_protocol(&cluster));
    let operator = begin_a_rotation(&cluster);
    fleet(operator.path(), "upgrade --finalize");
    cluster.during(Fault::Kill, &[0], || {
        assert!(is_turned_away(&cluster, forged.path()));
        refused(operator.path(), "rotate", "key is void");
    });
    cluster.deposit(0, &[0, 1]);
}

#[test]
fn a_rotation_retires_no_authority_while_it_does_not_know_the_certificate_of_a_silent_host() {
    let cluster = Fixture::plain(4);
    let operator = begin_a_rotation(&cluster);
    cluster.during(Fault::Kill, &[3], || refused(operator.path(), "rotate", "STILL GOOD"));
    cluster.deposit(0, &[3]);
    assert_eq!(fleet(operator.path(), "rotate")["authorities"].to_string(), "[1]");
}

#[test]
fn any_operator_ends_the_old_key_after_an_interrupted_rotation_while_a_host_is_down() {
    let cluster = Fixture::plain(4);
    let first = amalgam_fleet::Fleet::open(cluster.layout().clone(), LIMIT, |_| ());
    first.unwrap().renew_authority().unwrap();
    let files = ["cluster.toml", "cluster.changes", "authority.pem", "authority.key"];
    let second = copy(cluster.directory(), &files);
    cluster.during(Fault::Kill, &[3], || refused(second.path(), "rotate", "key is void"));
    cluster.deposit(0, &[3]);
}

#[test]
fn replacing_a_silent_host_lets_any_operator_end_the_old_key() {
    let cluster = Fixture::plain(4);
    let first = begin_a_rotation(&cluster);
    let files = ["cluster.toml", "cluster.changes", "authority.pem", "authority.key"];
    let second = copy(first.path(), &files);
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(second.path(), "rotate 0 1 2", "STILL GOOD");
    fleet(first.path(), "replace 3");
    assert_eq!(fleet(second.path(), "rotate 0")["authorities"].to_string(), "[1]");
}

#[test]
fn the_old_key_is_kept_while_only_one_host_knows_the_new_authority() {
    let (cluster, others) = (Fixture::plain(5), [1, 2, 3, 4]);
    let operator = amalgam_fleet::Fleet::open(cluster.layout().clone(), LIMIT, |_| ());
    operator.unwrap().renew_authority().unwrap();
    // As if they had died just before the decree came.
    let away = cluster.apply(Fault::Kill, &others).unwrap();
    for host in others {
        fs::remove_file(cluster.layout().host(host).join("cluster.changes")).unwrap();
    }
    refused(cluster.directory(), "rotate", "needs a majority");
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    cluster.heal(away).unwrap();
    others.iter().for_each(|&host| _ = eventually(|| cluster.status(host)));
    fleet(cluster.directory(), "replace 0 --old-machine-is-off");
}
