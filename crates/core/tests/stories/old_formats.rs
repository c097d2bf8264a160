//! Logs that earlier builds wrote. In each, four real daemons were killed just after five transactions that
//! were born on host 0, and each put a key `crate-N` into the store `inventory` on hosts 1 and 2.
//!
//! A file of `old_formats/` is named for its format, and lists the segments of all four hosts. Each has its
//! host (4 bytes), its number (8), its length (4), how many bytes follow (4), and those bytes. The rest is zeros.

use amalgam_core::{
    Placement,
    log::{FORMAT, MemoryStorage, Storage, format_of},
};
use amalgam_wire::{Style, local};
use bytes::Buf;

use crate::stage::{Stage, hears};

/// The disks, and the cluster that their labels name.
fn load(format: u32) -> ([MemoryStorage; 4], u64) {
    let path = format!("{}/tests/stories/old_formats/{format}.bin", env!("CARGO_MANIFEST_DIR"));
    let (bytes, mut disks) = (std::fs::read(path).unwrap(), [(); 4].map(|()| MemoryStorage::new()));
    let (mut rest, mut cluster) = (&bytes[..], 0);
    while rest.has_remaining() {
        let (disk, file) = (&mut disks[rest.get_u32_le() as usize], rest.get_u64_le());
        disk.create(file, rest.get_u32_le().into()).unwrap();
        let len = rest.get_u32_le() as usize;
        let contents = rest.copy_to_bytes(len);
        disk.write(file, 0, &contents).and_then(|()| disk.sync(file)).unwrap();
        if format >= 5 && len >= 44 {
            cluster = (&contents[36..]).get_u64_le();
        }
    }
    (disks, cluster)
}

#[test]
fn the_commits_in_a_log_of_every_earlier_format_are_kept() {
    for format in (1..FORMAT).rev() {
        let (mut stage, (disks, cluster)) = (Stage::new(4), load(format));
        (0..4).for_each(|host| stage.crash(host));
        for (host, mut disk) in (0..).zip(disks) {
            assert_eq!(format_of(&mut disk).unwrap(), Some(format));
            stage.put_disk(host, disk);
            stage.reconfigure(host, |config| {
                config.cluster = cluster;
                if format >= 3 {
                    let others = |ward| (0..4).filter(|&it| it != ward).collect();
                    config.placement = Placement::new((0..4).map(others).collect());
                }
            });
        }
        stage.pass_ms(5000);
        for host in [1, 2] {
            assert_eq!(format_of(&mut stage.backup(host)).unwrap(), Some(FORMAT));
            let (server, in_doubt) = stage.attach(host, "inventory", Style::TwoPhase);
            assert_eq!(in_doubt, []);
            stage.ask(server, local::Scan { tag: 1, from: 0, limit: None, txn: None });
            let records = hears!(stage, server, Scanned).records;
            for key in (0..5).map(|it| format!("crate-{it}")) {
                let mut committed = records.iter().filter(|it| !it.aborted);
                let is_there = committed.any(|it| String::from_utf8_lossy(&it.data).contains(&key));
                assert!(is_there, "format {format}: host {host} lacks {key}");
            }
        }
    }
}
