//! Upgrades under load, between this build and others. `scripts/test-upgrades` builds those and runs these tests.

mod last;
mod load;
mod one_stop;
mod rights;
mod rolling;

use std::{
    env, fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::Command,
};

use amalgam_lab::cluster::{Hosts, LocalCluster, Spec};
use amalgam_wire::HostId;

use crate::fixture::*;

const ALL: [HostId; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// An `amalgam` binary.
struct Release(PathBuf);

impl Release {
    fn this() -> Self {
        Self(BINARY.into())
    }

    fn named_by(variable: &str) -> Self {
        Self(env::var_os(variable).expect("scripts/test-upgrades sets this").into())
    }

    fn command(&self, directory: &Path, args: &str) -> Command {
        let mut command = Command::new(&self.0);
        command.current_dir(directory).args(args.split(' '));
        command
    }

    /// Whether the command succeeded, and all that it said.
    fn run(&self, directory: &Path, args: &str) -> (bool, String) {
        let output = self.command(directory, args).output().unwrap();
        (
            output.status.success(),
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        )
    }

    #[track_caller]
    fn expect(&self, directory: &Path, args: &str, succeeds: bool, part: &str) {
        let (succeeded, said) = self.run(directory, args);
        assert!(succeeded == succeeds && said.contains(part), "{args}: {said}");
    }

    /// The host runs this release from its next start on.
    fn install(&self, directory: &Path, host: HostId) {
        let link = directory.join(format!("amalgam-{host}"));
        _ = fs::remove_file(&link);
        symlink(&self.0, link).unwrap();
    }

    /// Makes and starts a cluster, with these lines under `[settings]`. Its services stay on this release.
    fn found(&self, directory: &Path, settings: &str) -> Fixture {
        self.found_with(directory, "--dir .", settings)
    }

    /// The same, with these options for `init`.
    fn found_with(&self, directory: &Path, options: &str, settings: &str) -> Fixture {
        self.expect(directory, &format!("init --hosts {} {options}", ALL.len()), true, "");
        for host in ALL {
            self.install(directory, host);
            edit_config(directory, host, "[settings]\n", &format!("[settings]\n{settings}\n"));
        }
        let launcher = directory.join("amalgam");
        fs::write(&launcher, "#!/bin/sh\nexec \"$0-$AMALGAM_HOST\" \"$@\"\n").unwrap();
        fs::set_permissions(&launcher, PermissionsExt::from_mode(0o755)).unwrap();
        let spec = Spec { hosts: Hosts::Existing(ALL.into()), ..Spec::new(launcher, directory, 0) };
        Fixture::around(
            LocalCluster::start(spec.service("billing", ["freight", "billing"])).unwrap(),
        )
    }
}

fn edit_config(directory: &Path, host: HostId, old: &str, new: &str) {
    let config = directory.join(format!("host-{host}/amalgam.toml"));
    let text = fs::read_to_string(&config).unwrap();
    assert_says(&text, old);
    fs::write(config, text.replace(old, new)).unwrap();
}
