//! A server that gets more calls at once than it can keep up with.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use amalgam::{
    Bytes, Reason,
    store::{self, Durability},
};
use amalgam_wire::{Answer, local::Invoke};

use crate::daemon::{Daemon, hears, id};

#[tokio::test]
async fn a_server_makes_replies_no_faster_than_its_daemon_reads_them() {
    static MADE: AtomicU64 = AtomicU64::new(0);
    let handle = async |_, _| {
        MADE.fetch_add(1, Relaxed);
        Ok(vec![0; 1 << 20].into())
    };
    let mut daemon =
        Daemon::start(|path| store::serve(path, "s", Durability::Volatile, handle)).await;
    daemon.attach().await;
    for call in 0..100 {
        daemon.invoke(call, id(1), "").await;
    }
    for read in 0..100 {
        hears!(daemon, Reply);
        assert!(MADE.load(Relaxed) < read + 20);
    }
}

#[tokio::test]
async fn calls_that_have_waited_long_behind_other_transactions_are_turned_away() {
    let handle = async |_, _| {
        std::thread::sleep(Duration::from_millis(5));
        Ok(Bytes::new())
    };
    for is_one_transaction in [false, true] {
        let mut daemon =
            Daemon::start(|path| store::serve(path, "s", Durability::Volatile, handle)).await;
        daemon.attach().await;
        for call in 0..50 {
            let txn = id(if is_one_transaction { 0 } else { call });
            daemon
                .tell(Invoke {
                    call,
                    txn,
                    timeout_ms: (call > 0).then_some(20),
                    ..Invoke::default()
                })
                .await;
        }
        let mut turned_away = 0;
        for _ in 0..50 {
            if let Some(Answer::Aborted(abort)) = hears!(daemon, Reply).result.answer {
                assert_eq!(abort.reason(), Reason::Overload);
                turned_away += 1;
            }
        }
        assert_eq!(turned_away == 0, is_one_transaction);
    }
}

#[tokio::test]
async fn handlers_that_can_all_go_on_at_once_are_each_polled_only_a_few_times() {
    const CALLS: u64 = 5000;
    static GATE: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(0);
    static POLLS: AtomicU64 = AtomicU64::new(0);
    let handle = async |_, request: Bytes| {
        if request == "open" {
            GATE.add_permits(CALLS as usize);
        }
        let mut passed = std::pin::pin!(GATE.acquire());
        let counted = std::future::poll_fn(|context| {
            POLLS.fetch_add(1, Relaxed);
            passed.as_mut().poll(context)
        });
        drop(counted.await);
        Ok(request)
    };
    let durability = Durability::Volatile;
    let mut daemon = Daemon::start(|path| store::serve(path, "store", durability, handle)).await;
    daemon.attach().await;
    for call in 1..=CALLS {
        daemon.invoke(call, id(call), if call == CALLS { "open" } else { "wait" }).await;
    }
    for _ in 0..CALLS {
        hears!(daemon, Reply);
    }
    assert!(POLLS.load(Relaxed) < 5 * CALLS, "{POLLS:?}");
}
