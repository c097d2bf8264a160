//! A birth host counts what each user has there, from whichever hosts.

use amalgam_core::{
    Input,
    rights::Client,
    shares::{Allowance, Held, UserId},
};
use amalgam_wire::{
    HostId, Identity, Outcome, Reason, TxnId,
    local::{Begin, Call, Cancel, Confirm, Notice, Plan, PlannedCall},
};

use crate::stage::{Process, Stage, hears};

const BIRTH: HostId = 0;
const ALLOWANCE: Allowance = Allowance { transactions: None, requests: 2, call_bytes: 1000 };

fn start(local: &[(&str, Held)]) -> Stage {
    let mut stage = Stage::with(4, |config| config.transactions_max = 16);
    let local = local.iter().map(|&(name, held)| (UserId::new(name, 0), held));
    stage.host(BIRTH).shares_mut().note_local(ALLOWANCE, local);
    stage
}

/// The user has another number on each host.
fn owner(stage: &mut Stage, host: HostId, user: &str) -> Process {
    let owner = stage.owner(host);
    let identity = Identity { user: user.into(), uid: 1000 + host, host, server: None }.into();
    let client = Client { identity, is_reader: false, is_limited: user != "root" };
    stage.host(host).note_client(owner.session, client);
    owner
}

fn request() -> Begin {
    Begin { tag: 1, timeout_ms: 60_000, birth_host: Some(BIRTH), ..Begin::default() }
}

fn begin(stage: &mut Stage, owner: Process) -> Option<TxnId> {
    stage.ask(owner, request());
    match stage.next(owner).expect("it does not wait") {
        Notice::Begun(it) => Some(it.txn),
        Notice::Finished(it) => {
            let abort = it.abort.unwrap();
            assert_eq!(abort.reason(), Reason::Overload);
            assert!(abort.detail.ends_with("(limits.user.transactions)"), "{abort}");
            None
        }
        other => panic!("{other:?}"),
    }
}

fn take_all(stage: &mut Stage, owner: Process) -> Vec<TxnId> {
    std::iter::from_fn(|| begin(stage, owner)).collect()
}

#[test]
fn a_user_gets_half_of_what_the_others_leave_from_all_hosts_together() {
    let mut stage = start(&[("ann", [3, 0, 0])]);
    let owners = [(1, "ann"), (2, "ann"), (2, "bob"), (3, "bob")];
    let owners = owners.map(|(host, user)| owner(&mut stage, host, user));
    assert_eq!(owners.map(|it| take_all(&mut stage, it).len()), [5, 0, 4, 0]);

    let root = owner(&mut stage, 1, "root");
    assert!((0..7).all(|_| begin(&mut stage, root).is_some()));
}

#[test]
fn a_users_share_comes_back_however_its_transactions_end() {
    let mut stage = start(&[]);
    let [first, second] = [1, 2].map(|host| owner(&mut stage, host, "ann"));
    let txns = take_all(&mut stage, first);
    stage.commit(first, txns[0]);
    assert_eq!(stage.finished(first), Ok(Outcome::Committed));
    stage.ask(first, Cancel { txn: txns[1] });
    assert_eq!(take_all(&mut stage, second).len(), 2);
    stage.input(first.host, Input::Disconnected(first.session));
    assert_eq!(take_all(&mut stage, second).len(), 6);
    stage.input(BIRTH, Input::LinkLost(second.host));
    assert!(stage.host(BIRTH).shares().remote().is_empty());
}

#[test]
fn calls_and_plans_count_against_their_user_on_the_birth_host() {
    let mut stage = start(&[]);
    let store = stage.server(3, "store");
    let [first, second] = [1, 2].map(|host| owner(&mut stage, host, "ann"));
    let txns = [first, second].map(|it| begin(&mut stage, it).unwrap());
    let call = |tag, txn, bytes| {
        let (host, service, payload) = (Some(store.host), store.name.into(), vec![0; bytes].into());
        Call { tag, txn, host, service, payload, ..Call::default() }
    };
    stage.ask(first, call(2, txns[0], 600));
    stage.ask(second, call(2, txns[1], 600));
    assert!(hears!(stage, second, Refused).why.ends_with("(limits.user.call_mib)"));

    let plan = Plan { calls: vec![PlannedCall::default()], ..Plan::default() };
    stage.ask(second, Begin { plan: Some(plan.into()), ..request() });
    let abort = hears!(stage, second, Finished).abort.unwrap();
    assert!(abort.detail.ends_with("(limits.user.requests)"), "{abort}");

    stage.ask(second, call(3, txns[1], 1));
    stage.ask(second, Confirm { tag: 4, txn: txns[1], ..Confirm::default() });
    assert!(hears!(stage, second, Refused).why.ends_with("(limits.user.requests)"));

    stage.ask(first, Cancel { txn: txns[0] });
    stage.ask(second, Cancel { txn: txns[1] });
    stage.pass_ms(100);
    assert!(stage.host(BIRTH).shares().remote().is_empty());
}
