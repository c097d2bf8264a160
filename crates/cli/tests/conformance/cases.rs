//! What must hold for every SDK. The cases share one cluster, so each has keys of its own.

use std::{pin::pin, time::Duration};

use amalgam::PAYLOAD_BYTES_MAX;
use amalgam_lab::faults::Fault;
use amalgam_wire::STORE_REQUEST_PREFIX;
use data_encoding::HEXLOWER;
use tokio::time::{sleep, timeout};

use crate::{
    plan_cases::*,
    suite::{Owner, Part, STORE, Suite},
};

pub async fn run_all(suite: &mut Suite<'_>) {
    let owner = &mut suite.owner(0);
    macro_rules! run {
        ($($case:ident),* $(,)?) => {$(
            println!("case: {}", stringify!($case));
            $case(suite, owner).await;
        )*};
    }
    run!(
        commit_takes_effect_on_every_host,
        abort_leaves_no_trace,
        oversized_call_is_refused_and_the_transaction_goes_on,
        rejection_lets_the_transaction_go_on,
        half_a_call_never_commits,
        overlapping_calls_lose_no_update,
        parallel_calls_are_serializable,
        call_that_comes_back_may_change_what_its_caller_has_read,
        calls_after_an_abort_take_no_effect,
        nested_calls_belong_to_the_transaction,
        store_operations_see_their_own_writes,
        reader_waits_for_the_writers_commit,
        deadline_aborts_as_timeout,
        deadlock_aborts_one_member_as_deadlock,
        killed_owner_frees_its_locks,
        commits_survive_killed_stores_and_daemons,
    );
    if suite.parts.contains(&Part::Bytes) {
        run!(payloads_arrive_byte_for_byte);
    }
    if suite.parts.contains(&Part::LongWork) {
        run!(checkpoint_commits_and_keeps_locks, handed_over_transaction_outlives_its_first_owner);
    }
    if suite.parts.contains(&Part::Plans) {
        let owner = &mut suite.owner(0);
        plan_commits_all_its_calls_and_gives_their_replies_in_order(suite, owner).await;
        plan_names_the_call_that_has_aborted_it(suite, owner).await;
        plan_beyond_a_limit_is_refused(suite, owner).await;
        plan_with_a_key_takes_effect_once(suite, owner).await;
        plan_whose_handlers_race_is_made_again(suite, owner).await;
    }
    suite.fleet.settle().await;
}

async fn commit_takes_effect_on_every_host(suite: &Suite<'_>, owner: &mut Owner) {
    let id = owner.begin().await;
    for host in 0..3 {
        owner.put(host, "committed", "1").await;
    }
    owner.ok("commit").await;
    for host in 0..3 {
        assert_eq!(suite.get(host, "committed").await, "1");
    }
    assert_eq!(suite.owner(2).ok(&format!("resolve {id}")).await, "committed");
}

async fn abort_leaves_no_trace(suite: &Suite<'_>, owner: &mut Owner) {
    let id = owner.begin().await;
    owner.put(1, "aborted", "1").await;
    owner.ok("abort").await;
    assert_eq!(suite.get(1, "aborted").await, "none");
    assert_eq!(owner.ok(&format!("resolve {id}")).await, "aborted");
}

async fn payloads_arrive_byte_for_byte(_: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    let text = "\u{feff} \"é\" \\ \u{1f6a2}\r\n\0".into();
    let largest = |byte| vec![byte; PAYLOAD_BYTES_MAX - 1];
    let plain =
        [text, (0..=255).collect(), largest(0), largest(255)].map(|it| [b"=", &it[..]].concat());
    let like_a_stores = [&b""[..], b"\0", b"\x1a\0"].map(|it| [STORE_REQUEST_PREFIX, it].concat());
    for bytes in plain.iter().chain(&like_a_stores) {
        let payload = HEXLOWER.encode(bytes);
        let reply = owner.ok(&format!("call 1 {STORE} {payload}")).await;
        assert!(reply == payload, "{payload:.80} came back as {reply:.80}");
    }
    owner.ok("commit").await;
}

async fn oversized_call_is_refused_and_the_transaction_goes_on(
    suite: &Suite<'_>,
    owner: &mut Owner,
) {
    owner.begin().await;
    owner.put(1, "oversized", "1").await;
    assert_eq!(owner.call(1, &"=".repeat(PAYLOAD_BYTES_MAX + 1)).await, "refused");
    owner.ok("commit").await;
    assert_eq!(suite.get(1, "oversized").await, "1");
}

async fn rejection_lets_the_transaction_go_on(suite: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    owner.put(1, "rejected", "1").await;
    assert_eq!(owner.call(1, "get rejected; reject").await, "rejected no");
    let answer = owner.ask("call 2 nobody ").await;
    assert!(answer.starts_with("rejected "), "{answer}");
    owner.ok("commit").await;
    assert_eq!(suite.get(1, "rejected").await, "1");
}

async fn half_a_call_never_commits(suite: &Suite<'_>, owner: &mut Owner) {
    for request in ["put half 1; reject", "put half 1; fail", "call 0 cells put half 1; reject"] {
        owner.begin().await;
        owner.put(2, "half", "1").await;
        assert_eq!(owner.call(1, request).await, "aborted vetoed");
        let answer = owner.ask("commit").await;
        assert!(answer.starts_with("aborted "), "{answer}");
        for host in 0..3 {
            assert_eq!(suite.get(host, "half").await, "none");
        }
    }
}

async fn overlapping_calls_lose_no_update(suite: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    let request = "get overlap; call 1 cells put overlap 1; put overlap 2";
    assert_eq!(owner.call(1, request).await, "aborted vetoed");
    assert_eq!(suite.get(1, "overlap").await, "none");
}

async fn parallel_calls_are_serializable(_: &Suite<'_>, owner: &mut Owner) {
    let vetoed = "aborted vetoed";
    for (requests, allowed) in [
        ("put p 1, wait, get p & put q 2, wait, get q", &["12"][..]),
        ("put r 1, wait, get t & put t 1, wait, get r", &["none1", "1none", vetoed]),
        (
            "append u a, wait, append u b & append u c, wait, append u d; call 1 cells get u",
            &["abcd", "cdab", vetoed],
        ),
    ] {
        owner.begin().await;
        let request = format!("both 1 cells {}", requests.replace("wait", "call 2 cells ="));
        let answer = owner.call(0, &request).await;
        assert!(allowed.contains(&answer.as_str()), "{requests}: {answer}");
    }
}

async fn call_that_comes_back_may_change_what_its_caller_has_read(
    suite: &Suite<'_>,
    owner: &mut Owner,
) {
    for way in ["", "call 2 cells ", "call 0 cells call 2 cells call 0 cells "] {
        owner.begin().await;
        let request =
            format!("put back 1; {way}call 1 cells append back 2; get back; append back 3");
        assert_eq!(owner.call(1, &request).await, "", "{way}");
        owner.ok("commit").await;
        assert_eq!(suite.get(1, "back").await, "123");
    }
    owner.begin().await;
    let request = "call 1 cells get back; put back 4; call 1 cells put back 5";
    assert_eq!(owner.call(1, request).await, "");
    owner.ok("commit").await;
}

async fn calls_after_an_abort_take_no_effect(suite: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    for request in ["fail", "put afterwards 1"] {
        assert_eq!(owner.call(1, request).await, "aborted vetoed");
    }
    assert_eq!(suite.get(1, "afterwards").await, "none");
}

async fn nested_calls_belong_to_the_transaction(suite: &Suite<'_>, owner: &mut Owner) {
    for (ending, left) in [("abort", "none"), ("commit", "1")] {
        owner.begin().await;
        assert_eq!(owner.call(1, "call 2 cells call 0 cells put nested 1").await, "");
        assert_eq!(owner.call(0, "get nested").await, "1");
        owner.ok(ending).await;
        assert_eq!(suite.get(0, "nested").await, left);
    }
}

async fn store_operations_see_their_own_writes(_: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    for (request, reply) in [
        ("put s/b x; append s/b y; get s/b", "xy"),
        ("put s/c 1; delete s/c; get s/c", "none"),
        ("put s/empty ; get s/empty", ""),
        ("add s/a 5; add s/a -2", "true"),
        ("add s/a -4", "false"),
        ("put s0 1; put s. 1; scan s/", "s/a=3,s/b=xy,s/empty=,"),
    ] {
        assert_eq!(owner.call(1, request).await, reply, "{request}");
    }
    owner.ok("commit").await;
}

async fn reader_waits_for_the_writers_commit(suite: &Suite<'_>, writer: &mut Owner) {
    let mut reader = suite.owner(2);
    reader.begin().await;
    writer.begin().await;
    writer.put(1, "isolated", "draft").await;
    let write = async {
        sleep(Duration::from_millis(200)).await;
        writer.put(1, "isolated", "final").await;
        writer.ok("commit").await;
    };
    assert_eq!(tokio::join!(reader.call(1, "get isolated"), write).0, "final");
    reader.ok("commit").await;
}

async fn deadline_aborts_as_timeout(suite: &Suite<'_>, owner: &mut Owner) {
    owner.ok("begin 2000").await;
    owner.put(1, "late", "1").await;
    // This read waits for the lock, and so for the deadline.
    assert_eq!(suite.get(1, "late").await, "none");
    assert_eq!(owner.ask("commit").await, "aborted timeout");
}

async fn deadlock_aborts_one_member_as_deadlock(suite: &Suite<'_>, first: &mut Owner) {
    let second = &mut suite.owner(1);
    second.begin().await;
    first.begin().await;
    first.put(1, "cycle", "first").await;
    second.put(2, "cycle", "second").await;
    let answers =
        tokio::join!(first.call(2, "put cycle first"), second.call(1, "put cycle second"));
    let (survivor, value) = match (answers.0.as_str(), answers.1.as_str()) {
        ("", "aborted deadlock") => (first, "first"),
        ("aborted deadlock", "") => (second, "second"),
        other => panic!("{other:?}"),
    };
    survivor.ok("commit").await;
    assert_eq!([suite.get(1, "cycle").await, suite.get(2, "cycle").await], [value; 2]);
}

async fn killed_owner_frees_its_locks(suite: &Suite<'_>, other: &mut Owner) {
    let mut owner = suite.owner(2);
    let id = owner.begin().await;
    owner.put(1, "orphan", "1").await;
    drop(owner);
    assert_eq!(suite.get(1, "orphan").await, "none");
    assert_eq!(other.ok(&format!("resolve {id}")).await, "aborted");
}

async fn commits_survive_killed_stores_and_daemons(suite: &mut Suite<'_>, owner: &mut Owner) {
    let id = owner.begin().await;
    owner.put(1, "durable", "kept").await;
    owner.ok("commit").await;
    suite.restart_stores().await;
    owner.begin().await;
    assert_eq!(owner.call(1, "get durable").await, "kept");
    owner.put(1, "durable", "lost").await;
    suite.fleet.bounce(Fault::Kill, &[0, 1, 2]);
    assert_eq!(owner.call(2, "=").await, "aborted failure");
    suite.wait_for_stores().await;
    owner.begin().await;
    assert_eq!(owner.call(1, "get durable").await, "kept");
    owner.ok("commit").await;
    assert_eq!(owner.ok(&format!("resolve {id}")).await, "committed");
}

async fn checkpoint_commits_and_keeps_locks(suite: &Suite<'_>, owner: &mut Owner) {
    owner.begin().await;
    owner.put(1, "long", "saved").await;
    owner.ok("checkpoint").await;
    let mut read = pin!(suite.get(1, "long"));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err(), "the lock was let go");
    owner.put(1, "long", "dropped").await;
    owner.ok("confirm").await;
    owner.ok("abort").await;
    assert_eq!(read.await, "saved");
}

async fn handed_over_transaction_outlives_its_first_owner(suite: &Suite<'_>, second: &mut Owner) {
    let mut first = suite.owner(0);
    first.begin().await;
    first.put(1, "handed", "1").await;
    let token = first.ok("hand-over").await;
    drop(first);
    second.ok(&format!("take-over {token}")).await;
    assert_eq!(second.call(1, "append handed 2").await, "");
    second.ok("commit").await;
    assert_eq!(suite.get(1, "handed").await, "12");
    assert_eq!(second.ask(&format!("take-over {token}")).await, "refused");
}
