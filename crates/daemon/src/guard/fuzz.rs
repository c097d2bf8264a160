//! Any requests of any users, with any answers in any order. No count may go below zero, and when
//! all have gone nothing may be left on their accounts.

use amalgam_fuzz::{fuzz, mutate};
use amalgam_wire::{TxnId, inspect::Inspect, local::*};
use prost::Message;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    tests::{guard, identity},
    *,
};

const INPUTS: u64 = 5000;

/// Tags and transactions are few, so that they meet.
fn request_and_notice(rng: &mut SmallRng) -> (Request, Notice) {
    let (tag, age) = (rng.random_range(0..12), rng.random_range(0..4));
    let txn = TxnId { birth: 0, term: 1, sequence: rng.random_range(0..4) };
    let requests: [Request; 13] = [
        Begin { tag, timeout_ms: 9, age: Some(age), ..Default::default() }.into(),
        Call { tag, txn, payload: "call".into(), ..Call::default() }.into(),
        Commit { tag, txn }.into(),
        Cancel { txn }.into(),
        Checkpoint { tag, txn, timeout_ms: 9 }.into(),
        HandOver { tag, txn, ..HandOver::default() }.into(),
        TakeOver { tag, ..TakeOver::default() }.into(),
        Issue { tag, returned_tag: tag + 1, txn, ..Issue::default() }.into(),
        Redeem { tag, ..Redeem::default() }.into(),
        Attach { tag, name: "billing".into(), ..Attach::default() }.into(),
        Seize { tag, name: "billing".into() }.into(),
        Write::default().into(),
        Inspect { tag, ..Inspect::default() }.into(),
    ];
    let notices: [Notice; 6] = [
        Begun { tag, txn, age, timeout_ms: rng.random_bool(0.3).then_some(9), ..Begun::default() }
            .into(),
        Finished { tag, outcome: rng.random_range(0..3), abort: None }.into(),
        Issued { tag, ..Issued::default() }.into(),
        Attached { tag, ..Attached::default() }.into(),
        Returned { tag, ..Returned::default() }.into(),
        Refused { tag, ..Refused::default() }.into(),
    ];
    let sound = requests.choose(rng).unwrap().clone();
    let bytes = RequestFrame { request: Some(sound.clone()) }.encode_to_vec();
    let spoilt = RequestFrame::decode(&*mutate::message(rng, &bytes, &bytes)).ok();
    let spoilt = spoilt.and_then(|frame| frame.request).filter(|_| rng.random_ratio(1, 3));
    (spoilt.unwrap_or(sound), notices.choose(rng).unwrap().clone())
}

#[test]
fn accounts() {
    fuzz(|rng| {
        let mut guard = guard("transaction_s = 1\nuser = { transactions = 4, requests = 6 }");
        let connect = |guard: &mut Guard, uid| guard.admit(identity(uid, &[500]), 8192).unwrap();
        let mut clients = [0, 1001, 1001, 1002, 1003].map(|uid| connect(&mut guard, uid));
        for step in 0..INPUTS {
            let client = &mut clients[rng.random_range(0..5)];
            let (mut request, notice) = request_and_notice(rng);
            guard.begin_turn(5);
            match guard.judge(client, &mut request, |_| step % 8 > 0, || 0) {
                Ok(()) | Err(Ruling::PushBack(..) | Ruling::Withhold { .. }) => {}
                Err(Ruling::Refuse(refusal)) => guard.note(client, &refusal),
                Err(Ruling::Expel(_)) => {
                    let next = connect(&mut guard, client.identity.uid);
                    guard.forget(std::mem::replace(client, next));
                }
            }
            guard.note(client, &notice);
            guard.note_buffers(client, step as usize % 7).unwrap();
        }
        clients.into_iter().for_each(|client| guard.forget(client));
        for user in guard.users.values_mut() {
            user.forget_ended_offers(|_| false);
            assert_eq!((user.connections, user.used), (0, Amounts::default()));
        }
        assert!(guard.processes.is_empty());
        INPUTS
    });
}
