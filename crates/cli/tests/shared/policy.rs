//! Changes a running host's `[access]`.

use std::{fs, process::Command};

use amalgam_lab::cluster::LocalCluster;

/// Puts these tables at the end of the host's config, in place of earlier ones, and reloads. Returns all that it said.
pub fn set_policy(cluster: &LocalCluster, host: u32, tables: &str) -> String {
    let path = cluster.layout().config(host);
    let text = fs::read_to_string(&path).unwrap();
    let base = text.split("# policy").next().unwrap();
    fs::write(path, format!("{base}# policy\n{tables}")).unwrap();
    let mut reload = Command::new(env!("CARGO_BIN_EXE_amalgam"));
    let said = reload.args(["reload", "--socket"]).arg(cluster.socket(host)).output().unwrap();
    String::from_utf8([said.stdout, said.stderr].concat()).unwrap()
}
