//! The expiry of idempotent requests' results.

use amalgam_wire::{
    STORE_REQUEST_PREFIX,
    store::{
        DeleteExpired, FindResult, KeepResult, StoreReply, StoreRequest, User, store_request::Kind,
    },
};
use prost::Message;

use super::*;
use crate::store::requests::REPLY_PREFIX;

fn request(key: u64) -> FindResult {
    FindResult { key: key.to_string().into(), fingerprint: vec![7; 32].into() }
}

fn keeping(key: u64) -> Kind {
    Kind::KeepResult(KeepResult {
        request: request(key),
        result: "done".into(),
        keep_ms: 100,
        encoding: None,
    })
}

impl Rig {
    pub(super) fn ask(&mut self, txn: u64, unix_ms: u64, kind: Kind) -> StoreReply {
        self.now += Duration::from_millis(unix_ms - std::mem::replace(&mut self.unix_ms, unix_ms));
        self.try_ask(txn, kind, None).unwrap()
    }

    pub(super) fn try_ask(
        &mut self,
        txn: u64,
        kind: Kind,
        user: Option<User>,
    ) -> Result<StoreReply, Stop> {
        let request =
            [STORE_REQUEST_PREFIX, &StoreRequest { kind: Some(kind), user }.encode_to_vec()]
                .concat();
        let time = std::time::UNIX_EPOCH + Duration::from_millis(self.unix_ms);
        let reply = self.attempt(txn, |it| it.answer(time, &request))?;
        Ok(StoreReply::decode(&reply[REPLY_PREFIX.len()..]).unwrap())
    }

    fn keep(&mut self, txn: u64, unix_ms: u64, key: u64) {
        self.ask(txn, unix_ms, keeping(key));
        self.vote(txn);
    }

    fn has_result(&mut self, unix_ms: u64, key: u64) -> bool {
        let reply = self.ask(9999, unix_ms, Kind::FindResult(request(key)));
        self.end(9999, false);
        reply.result.is_some()
    }
}

#[test]
fn concurrent_requests_delete_all_expired_results_and_no_others() {
    let mut rig = Rig::new(Durability::Recoverable);
    for (unix_ms, keys) in [(0, 0..100), (50, 100..110), (100, 110..140)] {
        keys.clone().for_each(|key| rig.keep(key, unix_ms, key));
        rig = rig.restarted();
        keys.for_each(|key| rig.end(key, true));
    }
    assert_eq!(rig.contents().len(), 2 * 40);
    assert!((0..140).all(|key| rig.has_result(149, key) == (key >= 100)));
}

#[test]
fn a_key_that_is_used_again_after_its_expiry_keeps_its_new_result() {
    let mut rig = Rig::new(Durability::Recoverable);
    for (txn, unix_ms, key) in [(1, 0, 7), (2, 100, 7), (3, 150, 8)] {
        assert!(!rig.has_result(unix_ms, key));
        rig.keep(txn, unix_ms, key);
        rig.end(txn, true);
    }
    assert!(rig.has_result(199, 7));
    assert_eq!(rig.contents().len(), 2 * 2);
}

#[test]
fn a_result_that_has_not_expired_cannot_be_replaced() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.keep(1, 0, 7);
    rig.end(1, true);
    assert!(matches!(rig.try_ask(2, keeping(7), None), Err(Stop::Rejected(_))));
}

#[test]
fn a_jump_of_the_wall_clock_expires_no_result() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.keep(1, 0, 7);
    rig.end(1, true);
    rig = rig.restarted();
    rig.unix_ms = 1_000_000;
    rig.keep(2, 1_000_000, 8);
    rig.end(2, true);
    assert!(rig.has_result(1_000_099, 7));
    assert!(!rig.has_result(1_000_100, 7));
}

#[test]
fn the_results_of_a_full_store_expire_although_it_keeps_restarting() {
    let mut rig = Rig::new(Durability::Recoverable);
    let Kind::KeepResult(keep) = keeping(7) else { unreachable!() };
    rig.ask(1, 0, Kind::KeepResult(KeepResult { keep_ms: 10_000, ..keep }));
    rig.vote(1);
    rig.end(1, true);
    for run in 0..5 {
        rig = rig.restarted();
        assert!(rig.has_result(2_000 * run, 7), "{run}");
        // This is what an owner does when its result finds no room.
        let (txn, unix_ms) = (10 + run, 2_000 * (run + 1));
        if rig.ask(txn, unix_ms, Kind::FindResult(request(8))).has_expired() {
            rig.ask(txn, unix_ms, Kind::DeleteExpired(DeleteExpired {}));
        }
        rig.vote(txn);
        rig.end(txn, true);
    }
    assert!(!rig.has_result(10_000, 7));
}

#[test]
fn a_result_is_given_only_to_the_user_who_saved_it() {
    let user = |uid, name: &str| Some(User { uid, name: name.into() });
    let mut rig = Rig::new(Durability::Recoverable);
    rig.try_ask(1, keeping(7), user(1000, "web")).unwrap();
    rig.vote(1);
    rig.end(1, true);
    for (uid, name, is_same) in
        [(998, "web", true), (1000, "", true), (1000, "mail", false), (998, "", false)]
    {
        match rig.restarted().try_ask(2, Kind::FindResult(request(7)), user(uid, name)) {
            Ok(reply) => assert!(is_same && reply.result.is_some(), "{uid} {name}"),
            Err(stop) => assert!(!is_same && matches!(stop, Stop::Rejected(_)), "{uid} {name}"),
        }
    }
}
