//! `status` and `services` must fail while a server has a process that answers nobody.

use amalgam_wire::local::{Begin, Notice, Ready};
use bytes::Bytes;

use crate::{
    access::attach,
    backup::refused,
    fixture::*,
    floods::{answer, call, server},
};

fn passes(cluster: &Fixture, command: &str) -> bool {
    amalgam(cluster.directory(), &Vec::from_iter(command.split(' '))).0
}

#[test]
fn status_fails_while_a_server_is_still_starting() {
    let cluster = Fixture::plain(1);
    let mut slow = cluster.probe(0);
    assert!(matches!(slow.ask(attach("slow")).unwrap(), Notice::Attached(_)));
    for command in ["status --dir .", "services --dir ."] {
        refused(cluster.directory(), command, "takes no calls yet");
    }
    assert!(passes(&cluster, "services --dir . --may-be-missing slow"));
    slow.send(Ready {}).unwrap();
    slow.status().unwrap();
    assert!(passes(&cluster, "services --dir ."));
}

// Known issue: journal/bugs/status-passes-a-frozen-server.md
#[test]
#[should_panic(expected = "stands: status-passes-a-frozen-server")]
fn status_fails_while_a_running_server_is_frozen() {
    let cluster = Fixture::plain(1);
    // From here on it reads nothing.
    let _frozen = server(&cluster, "frozen");
    let mut owner = cluster.probe(0);
    let begun = owner.ask(Begin { tag: 1, timeout_ms: 2000, ..Begin::default() });
    let Ok(Notice::Begun(begun)) = begun else { panic!("{begun:?}") };
    owner.send(call(2, begun.txn, "frozen", Bytes::new())).unwrap();
    assert!(matches!(answer(&mut owner), amalgam_wire::Answer::Aborted(_)));
    assert!(!passes(&cluster, "services --dir ."), "stands: status-passes-a-frozen-server");
}
