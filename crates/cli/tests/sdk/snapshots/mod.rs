//! Snapshots on a running cluster, and `amalgam store`.

mod beside;
mod checker;
mod faults;

use std::time::Duration;

use amalgam::{
    Bytes, Caller, Error, Reason, Result,
    snapshot::{BYTES_MAX, Entries, OPEN_MAX},
    store::{self, Access, Durability, KeyRange},
};
use amalgam_lab::faults::Fault;
use serde_json::{Value, json};

use crate::fleet::{Fleet, LIMIT, amalgam, eventually, obey, restart_store};

const BOTH: [(u32, &str); 2] = [(1, "cells"), (2, "cells")];

async fn start() -> Fleet {
    let fleet = Fleet::implicit(4, |_| {}).await;
    for (host, name) in BOTH {
        fleet.add_store(host, name, Durability::Recoverable).await;
    }
    fleet
}

fn assert_aborted<T: std::fmt::Debug>(result: Result<T>, reason: Reason, words: &str) {
    let error = result.unwrap_err();
    assert!(error.reason() == Some(reason) && error.to_string().contains(words), "{error}");
}

#[tokio::test]
async fn a_snapshot_neither_waits_for_a_writer_nor_keeps_one_waiting() {
    let fleet = start().await;
    fleet.call(1, "cells", "put a 1 via 2 cells put b 1").await;
    let mut writer = fleet.hosts[3].with_timeout(LIMIT).begin().await.unwrap();
    writer.call(1, "cells", "put a 2").await.unwrap();

    let mut snapshot =
        fleet.hosts[0].with_timeout(LIMIT).with_snapshot(BOTH).begin().await.unwrap();
    assert_eq!(snapshot.call(1, "cells", "get a").await.unwrap(), "1");
    assert_eq!(snapshot.call(2, "cells", "get b").await.unwrap(), "1");
    writer.call(2, "cells", "put b 2 put c 2").await.unwrap();
    writer.commit().await.unwrap();
    for (request, value) in [("get a", "1"), ("via 2 cells get b", "1"), ("via 2 cells get c", "")]
    {
        assert_eq!(snapshot.call(1, "cells", request).await.unwrap(), value);
    }
    snapshot.commit().await.unwrap();

    let nested = |mut txn: Caller| async move { txn.call(1, "cells", "via 2 cells get b").await };
    assert_eq!(fleet.hosts[0].snapshot([(1, "cells")], nested).await.unwrap(), "2");
    fleet.settle().await;
}

#[tokio::test]
async fn what_a_snapshot_may_not_do_is_refused_with_the_reason() {
    let fleet = Fleet::start(&["cranes"]).await;
    for (host, name) in BOTH {
        fleet.add_store(host, name, Durability::Recoverable).await;
    }
    let host = fleet.hosts[0].with_snapshot([BOTH[0]]);
    for (service, request, words) in [
        ("cells", "put a 1", "snapshot"),
        ("cells", "via 2 cells get a", "lacks a store"),
        ("cranes", "borrow", "\"cranes\" on host 1 cannot join a snapshot"),
    ] {
        let called = host.begin().await.unwrap().call(1, service, request).await;
        assert_aborted(called, Reason::Vetoed, words);
    }
    let heir = host.begin().await.unwrap().checkpoint().await;
    assert_aborted(heir.map(drop), Reason::Vetoed, "cannot make a checkpoint");
    let nobody = fleet.hosts[0].with_snapshot([(1, "nobody")]).begin().await.map(drop);
    assert!(matches!(nobody, Err(Error::Rejected(why)) if why.contains("no service named")));
    assert_eq!(fleet.call(1, "cells", "get a").await, "");
}

#[tokio::test]
async fn a_snapshot_has_limits_on_its_age_its_memory_and_its_like() {
    const VALUE_BYTES: usize = 64 << 20;
    let fleet = Fleet::implicit(4, |_| {}).await;
    let fill = async |mut txn: Access, key: Bytes| match key.strip_prefix(b"size ") {
        Some(key) => Ok(format!("{:?}", txn.size(key).await?).into()),
        None => txn.put(key, vec![7; VALUE_BYTES]).await.map(|()| Bytes::new()),
    };
    tokio::spawn(store::serve(fleet.cluster.socket(1), "large", Durability::Volatile, fill));
    fleet.wait_for_server(1, "large").await;
    let host = fleet.hosts[0].with_timeout(LIMIT).with_snapshot([(1, "large")]);

    let mut open = Vec::new();
    while open.len() < OPEN_MAX {
        open.push(host.begin().await.unwrap());
    }
    assert_aborted(host.begin().await.map(drop), Reason::Overload, "64 snapshots already");
    drop(open);
    fleet.settle().await;

    // Each keeps the whole of the value that is then replaced.
    fleet.call(1, "large", "a").await;
    let mut open = Vec::new();
    while open.len() < BYTES_MAX / VALUE_BYTES {
        open.push(host.begin().await.unwrap());
    }
    fleet.call(1, "large", "a").await;
    fleet.call(1, "large", "size a").await;
    let mut sizes = Vec::new();
    for mut snapshot in open {
        sizes.push(snapshot.call(1, "large", "size a").await);
    }
    sizes.retain(|it| *it != Ok(format!("Some({VALUE_BYTES})").into()));
    assert_eq!(sizes.len(), 1);
    assert_aborted(sizes.remove(0), Reason::Overload, "limit of 256 MiB");

    let brief = host.with_timeout(Duration::from_secs(2));
    eventually(async || {
        let Ok(mut snapshot) = brief.begin().await else { return false };
        loop {
            if let Err(error) = snapshot.call(1, "large", "size a").await {
                return error.to_string().contains("the snapshot is too old");
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_fails_once_its_store_or_that_host_has_restarted() {
    let fleet = Fleet::implicit(4, |_| {}).await;
    let serve = || store::serve(fleet.cluster.socket(1), "cells", Durability::Recoverable, obey);
    let mut serving = tokio::spawn(serve());
    fleet.wait_for_server(1, "cells").await;
    for restarts_host in [false, true] {
        let host = fleet.hosts[0].with_timeout(LIMIT).with_snapshot([BOTH[0]]);
        let mut snapshot = host.begin().await.unwrap();
        match restarts_host {
            true => fleet.bounce(Fault::Kill, &[1]),
            false => serving = restart_store(serving, serve()).await,
        }
        fleet.call(1, "cells", &format!("put a {restarts_host}")).await;
        assert!(matches!(snapshot.call(1, "cells", "get a").await, Err(Error::Aborted(_))));
    }
}

/// Sets a key to so many bytes, which differ, or deletes it for none.
async fn sized(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let (size, key) = request.split_first_chunk().unwrap();
    match u32::from_le_bytes(*size) {
        0 => txn.delete(key).await?,
        size => txn.put(key, pattern(size)).await?,
    }
    Ok(Bytes::new())
}

fn pattern(size: u32) -> Vec<u8> {
    (0..size).map(|at| (at % 251 + size % 2) as u8).collect()
}

#[tokio::test]
async fn entries_of_any_size_come_whole_and_as_they_were() {
    let fleet = Fleet::implicit(4, |_| {}).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "sized", Durability::Recoverable, sized));
    fleet.wait_for_server(1, "sized").await;
    let set = async |entries: &[(&[u8], u32)]| {
        let work = |mut txn: Caller| async move {
            for (key, size) in entries {
                txn.call(1, "sized", [&size.to_le_bytes(), *key].concat()).await?;
            }
            Ok(())
        };
        fleet.hosts[0].transact(work).await.unwrap()
    };
    let before: [(&[u8], u32); 5] =
        [(b"", 1), (b"a", 65_519), (b"b", 1_500_000), (b"c", 70_000), (b"\xff\xff", 3)];
    set(&before).await;
    let snapshot = fleet.hosts[0].with_snapshot([(1, "sized")]).begin().await.unwrap();
    set(&[(b"a", 0), (b"aa", 5), (b"b", 900_001), (b"c", 2_000_001)]).await;
    let mut entries = Entries::new(&snapshot, (1, "sized").into(), KeyRange::default());
    for (key, size) in before {
        assert!(entries.next().await.unwrap().unwrap() == (key.into(), pattern(size).into()));
    }
    assert_eq!(entries.next().await.unwrap(), None);
}

#[tokio::test]
async fn an_admin_reads_any_store_with_readable_keys() {
    let fleet = start().await;
    fleet
        .call(1, "cells", "put crate/1 tea put crate/2 thé put z\t\x1b \n via 2 cells put a 1")
        .await;
    let run = async |words: &[&str]| {
        let mut command = amalgam(&[&["store"], words].concat());
        let output = command.arg("--dir").arg(fleet.cluster.directory()).output().await.unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), text)
    };
    for (words, code, text) in [
        (&["get", "1/cells", "crate/2"][..], 0, "thé\n"),
        (&["get", "1/cells", r"z\t\x1b", "--raw"], 0, "\n"),
        (&["get", "1/cells", "crate"], 1, "\"cells\" on host 1 has no key crate\n"),
        (&["scan", "1/cells"], 0, "crate/1\ttea\ncrate/2\tthé\nz\\t\\x1b\t\\n\n"),
        (&["scan", "1/cells", "--prefix", "crate/", "--from", "crate/2"], 0, "crate/2\tthé\n"),
        (&["scan", "1/cells", "--limit", "1"], 0, "crate/1\ttea\n"),
        (&["scan", "3/cells"], 2, "Error: rejected: host 3 has no service named \"cells\"\n"),
    ] {
        assert_eq!(run(words).await, (code, text.into()), "{words:?}");
    }
    let (_, lines) = run(&["export", "1/cells", "2/cells", "--before", "crate/2"]).await;
    assert_eq!(
        Vec::from_iter(lines.lines().map(|it| serde_json::from_str::<Value>(it).unwrap())),
        [
            json!({"host": 1, "store": "cells", "key": "crate/1", "value": "tea"}),
            json!({"host": 2, "store": "cells", "key": "a", "value": "1"}),
        ]
    );
}

#[tokio::test]
async fn a_snapshot_outlives_a_host_that_it_has_only_asked_about_a_writer() {
    let fleet = start().await;
    let mut writer = fleet.hosts[3].with_timeout(LIMIT).begin().await.unwrap();
    writer.call(1, "cells", "put a 1").await.unwrap();
    let mut snapshot =
        fleet.hosts[0].with_timeout(LIMIT).with_snapshot(BOTH).begin().await.unwrap();
    let killed = fleet.cluster.apply(Fault::Kill, &[3]).unwrap();
    fleet.call(1, "cells", "put a 2").await;
    assert_eq!(snapshot.call(1, "cells", "get a").await.unwrap(), "");
    snapshot.commit().await.unwrap();
    fleet.cluster.heal(killed).unwrap();
}
