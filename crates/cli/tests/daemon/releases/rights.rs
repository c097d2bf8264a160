//! A host of 0.3.0 neither says who calls nor heeds a call that may only read.

use amalgam_lab::faults::Fault;

use super::{Release, edit_config};
use crate::fixture::*;

#[test]
#[ignore = "scripts/test-upgrades runs it"]
fn lists_of_callers_fail_closed_beside_the_previous_release() {
    let (old, new) = (Release::named_by("AMALGAM_PREVIOUS"), Release::this());
    let temporary = tempfile::tempdir().unwrap();
    let (directory, cluster) = (temporary.path(), &old.found(temporary.path(), ""));
    let reader = format!("readers = [\"{}\"]", nix::unistd::geteuid());
    for (host, access) in [(1, "calls.billing.callers = [\"root\"]"), (2, ""), (3, &reader)] {
        new.install(directory, host);
        edit_config(directory, host, "[settings]\n", &format!("[access]\n{access}\n[settings]\n"));
        cluster.during(Fault::KillManager, &[host], || ());
    }
    cluster.deposit(2, &[0, 1]);
    cluster.deposit(0, &[2]);
    for (from, to, why) in [(0, 1, "upgrade the caller's host"), (3, 0, "upgrade is finished")] {
        eventually(|| {
            let error = cluster.try_deposit(from, &[to]).expect_err("it was let pass");
            if error.to_string().contains(why) { Ok(()) } else { Err(error) }
        });
    }
    assert_eq!([0, 1].map(|it| cluster.balance(it)), [1, 1]);
}
