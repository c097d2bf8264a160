//! The expiry of idempotent requests' results.

use amalgam_wire::store::{FindResult, KeepResult, StoreReply, StoreRequest, store_request::Kind};
use prost::Message;

use super::*;
use crate::store::requests::{REPLY_PREFIX, REQUEST_PREFIX};

fn request(key: u64) -> FindResult {
    FindResult { key: key.to_string().into(), fingerprint: vec![7; 32].into() }
}

impl Rig {
    pub(super) fn ask(&mut self, txn: u64, unix_ms: u64, kind: Kind) -> StoreReply {
        let request = [REQUEST_PREFIX, &StoreRequest { kind: Some(kind) }.encode_to_vec()].concat();
        let time = std::time::UNIX_EPOCH + Duration::from_millis(unix_ms);
        let reply = self.attempt(txn, |it| it.answer(time, &request)).unwrap();
        StoreReply::decode(&reply[REPLY_PREFIX.len()..]).unwrap()
    }

    fn keep(&mut self, txn: u64, unix_ms: u64, key: u64) {
        let keep = KeepResult { request: request(key), result: "done".into(), keep_ms: 100 };
        self.ask(txn, unix_ms, Kind::KeepResult(keep));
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
