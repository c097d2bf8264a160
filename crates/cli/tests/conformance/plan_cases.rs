//! What must hold for every SDK that has plans.

use amalgam::{Once, PAYLOAD_BYTES_MAX, PLAN_CALLS_MAX, Plan};
use amalgam_wire::STORE_REQUEST_PREFIX;

use crate::suite::{Owner, STORE, Suite};

pub async fn plan_commits_all_its_calls_and_gives_their_replies_in_order(
    suite: &Suite<'_>,
    owner: &mut Owner,
) {
    let calls: [(_, &[u8]); _] = [
        (2, b"put planned two; get planned"),
        (0, b"put planned zero"),
        (1, b"=\0\xfe"),
        (1, STORE_REQUEST_PREFIX),
    ];
    let like_a_stores = STORE_REQUEST_PREFIX.escape_ascii();
    assert_eq!(owner.plan("-", &calls).await, format!("two,,=\\x00\\xfe,{like_a_stores}"));
    assert_eq!([suite.get(0, "planned").await, suite.get(2, "planned").await], ["zero", "two"]);
    assert_eq!(owner.plan("-", &[]).await, "");
}

pub async fn plan_names_the_call_that_has_aborted_it(suite: &Suite<'_>, owner: &mut Owner) {
    let nested = format!("call 2 {STORE} fail");
    for (place, bad) in [(0, "reject"), (1, "fail"), (2, &nested)] {
        let mut calls = vec![(0, &b"put unplanned 1"[..]), (1, b"put unplanned 1")];
        calls.insert(place, (1, bad.as_bytes()));
        assert_eq!(owner.plan("-", &calls).await, format!("aborted vetoed {place}"));
    }
    assert_eq!([suite.get(0, "unplanned").await, suite.get(1, "unplanned").await], ["none"; 2]);
}

pub async fn plan_beyond_a_limit_is_refused(suite: &Suite<'_>, owner: &mut Owner) {
    let (put, large) = ((0, &b"put oversized 1"[..]), vec![b'='; PAYLOAD_BYTES_MAX]);
    assert_eq!(owner.plan("-", &[put; PLAN_CALLS_MAX + 1]).await, "refused");
    assert_eq!(owner.plan("-", &[put, (1, &large), (2, &large)]).await, "refused");
    assert_eq!(suite.get(0, "oversized").await, "none");
}

/// Its replies are the same for Rust, whichever language has saved them.
pub async fn plan_with_a_key_takes_effect_once(suite: &Suite<'_>, owner: &mut Owner) {
    let request = "append keyed x; get keyed";
    for _ in 0..2 {
        assert_eq!(owner.plan("order", &[(2, request.as_bytes())]).await, "x");
    }
    let (once, mut plan) = (Once::new("order", (1, STORE)), Plan::new());
    let again = suite.fleet.hosts[2].run_plan_once(&once, plan.call(2, STORE, request)).await;
    assert_eq!(again.unwrap().replies.unwrap(), ["x"]);
    let other = owner.plan("order", &[(2, b"append keyed y")]).await;
    assert_eq!(other, "rejected the idempotency key order was used for another request");
    assert_eq!(suite.get(2, "keyed").await, "x");
}

pub async fn plan_whose_handlers_race_is_made_again(suite: &Suite<'_>, owner: &mut Owner) {
    let request = format!("call 2 {STORE} append raced x");
    assert_eq!(owner.plan("-", &[(0, request.as_bytes()), (1, request.as_bytes())]).await, ",");
    assert_eq!(suite.get(2, "raced").await, "xx");
}
