//! A host's config and the cluster file.

use std::fs;

use amalgam_daemon::HostConfig;
use rand::{Rng, seq::IndexedRandom};

use crate::{fuzz, mutate};

const CONFIG: &str = r#"host = "b"
cluster = "cluster.toml"
log = "log"
socket = "socket"
listen = "[::1]:7000"
metrics = "0.0.0.0:9464"
tls = { authority = "a.pem", certificate = "b.pem", key = 'b.key' }

[settings]
segment_bytes = 4_194_304
patience_ms = 250

[access]
clients = ["@500", "root"]
admins = ["1003"]
services = { billing = ["1001"] }

[limits]
transaction_s = 60
user.call_mib = 8
"#;

const CLUSTER: &str = r#"[[host]]
name = "a"
address = "127.0.0.1:7001"
failure_domain = "x"
guardians = ["b"]

[[host]] # The last.
name = "b"
address = "127.0.0.1:7002"
failure_domain = "y"
edge = true
guardians = ["a"]
"#;

/// Swaps a value for another from either file, which often still parses.
fn swap_value(rng: &mut impl Rng, text: &str) -> String {
    let values: Vec<_> =
        CONFIG.lines().chain(CLUSTER.lines()).flat_map(|it| it.split_once(" = ")).collect();
    let mut lines: Vec<_> = text.lines().map(String::from).collect();
    let at = rng.random_range(0..lines.len());
    if let Some((key, _)) = lines[at].split_once(" = ") {
        lines[at] = format!("{key} = {}", values.choose(rng).unwrap().1);
    }
    lines.join("\n")
}

#[test]
fn files() {
    fuzz(|rng| {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["amalgam.toml", "cluster.toml"].map(|name| directory.path().join(name));
        let texts = [CONFIG, CLUSTER];
        for spoiled in [0, 1] {
            paths.iter().zip(texts).for_each(|(path, text)| fs::write(path, text).unwrap());
            HostConfig::load(&paths[0]).expect("the samples are sound");
            for _ in 0..2000 {
                let bytes = match rng.random_range(0..3) {
                    0 => swap_value(rng, texts[spoiled]).into_bytes(),
                    _ => {
                        mutate::bytes(rng, texts[spoiled].as_bytes(), texts[1 - spoiled].as_bytes())
                    }
                };
                // A new file, because ext4 flushes one that is truncated and written again.
                fs::remove_file(&paths[spoiled]).unwrap();
                fs::write(&paths[spoiled], bytes).unwrap();
                if let Err(error) = HostConfig::load(&paths[0]) {
                    let message = error.to_string();
                    assert!(
                        message.contains(", line ") || message.contains("cannot read"),
                        "{message}"
                    );
                }
            }
        }
        4000
    });
}
