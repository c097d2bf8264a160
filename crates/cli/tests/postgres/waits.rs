//! Cycles that PostgreSQL cannot see, and waits that only look like one.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use amalgam::{Abort, Caller, Error, HostId, Reason, Result};
use futures::{StreamExt, TryStreamExt, future::join_all, stream::FuturesUnordered};
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};

use crate::fleet::{
    BANKS, Fleet, assert_broken, bump, eventually, first_abort, get, signal, sql, stop_asleep, tea,
};

/// A host and a request. Host 3 is the inventory.
type Step<'a> = (HostId, &'a str);
const TEA: Step = (3, "add tea 1");

async fn take(txn: &Caller, (host, request): Step<'_>) -> Result<()> {
    txn.shared()
        .call(host, if host == 3 { "inventory" } else { "db" }, request.to_owned())
        .await
        .map(drop)
}

/// Each member takes its first step, and then all take their second. Exactly one must be told of a
/// deadlock, within 3 s, and the others commit.
async fn break_cycle(fleet: &Fleet, members: &[[Step<'_>; 2]]) -> (Abort, Duration) {
    let mut txns = Vec::new();
    for ([first, _], host) in members.iter().zip(&fleet.hosts) {
        txns.push(host.begin().await.unwrap());
        take(txns.last().unwrap(), *first).await.unwrap();
    }
    let closed = Instant::now();
    let ends = txns.into_iter().zip(members).map(|(txn, [_, second])| async move {
        let victim = take(&txn, *second).await.err().map(|error| (error, closed.elapsed()));
        assert_eq!(txn.commit().await.is_ok(), victim.is_none());
        victim
    });
    let victims: Vec<_> = join_all(ends).await.into_iter().flatten().collect();
    let [(Error::Aborted(abort), took)] = &victims[..] else { panic!("{victims:?}") };
    assert_eq!(abort.reason(), Reason::Deadlock, "{abort}");
    assert!(*took < Duration::from_secs(3), "{took:?}");
    (abort.clone(), *took)
}

#[tokio::test]
async fn a_cycle_across_two_instances_costs_one_victim() {
    let (fleet, row) = (Fleet::start(2).await, &*bump(0));
    let mut times = Vec::new();
    for _ in 0..41 {
        let (abort, took) =
            break_cycle(&fleet, &[[(1, row), (2, row)], [(2, row), (1, row)]]).await;
        assert_eq!(abort.cycle.iter().map(|wait| wait.host).sum::<u32>(), 1 + 2);
        times.push(took);
    }
    times.sort();
    println!("broken in {:?} at the median, {:?} at most", times[20], times[40]);
    assert_eq!([fleet.read(1, 0).await, fleet.read(2, 0).await], [41, 41]);
    fleet.settle().await;
}

#[tokio::test]
async fn so_does_one_through_any_kind_of_lock_and_a_native_service() {
    let (fleet, row) = (Fleet::start(4).await, &*bump(0));
    for lock in [
        row,
        "LOCK cells",
        "lock a name of the adapter's own",
        "SELECT pg_advisory_xact_lock(7)",
        "INSERT INTO cells SELECT max(id) + 1, 0 FROM cells ON CONFLICT DO NOTHING",
    ] {
        let ring = [[(1, lock), TEA], [TEA, (2, row)], [(2, row), (1, lock)]];
        assert_eq!(break_cycle(&fleet, &ring).await.0.cycle.len(), 3, "{lock}");
    }
    let (first, second) = ((1, row), (1, &*bump(1)));
    let (abort, _) = break_cycle(&fleet, &[[first, second], [second, first]]).await;
    assert_eq!(abort.cycle.len(), 2, "the detector is quicker than PostgreSQL's own");
    fleet.settle().await;
}

#[tokio::test]
async fn a_pool_is_stuck_only_if_all_its_holders_are() {
    let (fleet, seat) = (Fleet::start(2).await, (1, "SELECT 1"));
    let (stuck, idle, waiter) = (fleet.begin().await, fleet.begin().await, fleet.begin().await);
    take(&stuck, seat).await.unwrap();
    take(&idle, seat).await.unwrap();
    take(&waiter, TEA).await.unwrap();
    let finish = async |txn: amalgam::Transaction, step| {
        take(&txn, step).await?;
        txn.commit().await
    };
    let leave = async {
        sleep(Duration::from_millis(700)).await;
        idle.commit().await
    };
    tokio::try_join!(finish(stuck, TEA), finish(waiter, seat), leave).unwrap();

    let (abort, _) = break_cycle(&fleet, &[[seat, TEA], [seat, TEA], [TEA, seat]]).await;
    assert!(abort.cycle.iter().any(|wait| wait.key == "a connection"), "{abort:?}");
    fleet.settle().await;
}

#[tokio::test]
async fn those_who_wait_for_a_name_keep_no_connection_from_others_and_their_queue_is_short() {
    let (fleet, hot) = (Fleet::start(2).await, &*format!("lock hot\n{}", bump(0)));
    let holder = fleet.begin().await;
    take(&holder, (1, hot)).await.unwrap();
    let host = fleet.hosts[0].with_yielding(true);
    let update = async || {
        let txn = host.begin().await?;
        take(&txn, (1, hot)).await?;
        txn.commit().await
    };
    let mut updates: FuturesUnordered<_> = (0..10).map(|_| update()).collect();
    for _ in 0..8 {
        let Some(Err(Error::Aborted(abort))) = updates.next().await else { panic!("it got in") };
        assert_eq!(abort.reason(), Reason::Overload);
    }
    assert_eq!(fleet.read(1, 1).await, 0);
    holder.commit().await.unwrap();
    assert_eq!(updates.try_collect::<Vec<_>>().await.unwrap().len(), 2);
    assert_eq!(fleet.read(1, 0).await, 3);

    // One that only reads hears of no end, and lets go at its vote.
    for _ in 0..2 {
        let reader = fleet.begin().await;
        take(&reader, (1, "lock hot")).await.unwrap();
        reader.commit().await.unwrap();
    }
    fleet.settle().await;
}

#[tokio::test]
async fn a_cycle_that_postgres_breaks_is_a_deadlock_too() {
    let fleet = Fleet::start(2).await;
    let (txn, stranger) = (fleet.begin().await, fleet.bypass(1).await);
    let patient = format!("BEGIN; SET deadlock_timeout = '1min'; {}", bump(1));
    stranger.batch_execute(&patient).await.unwrap();
    sql(&txn, 1, &bump(0)).await.unwrap();
    let close = async {
        fleet.wait_until_blocked(1, 1).await;
        sql(&txn, 1, &bump(1)).await.unwrap_err()
    };
    let row = bump(0);
    let (survived, error) = tokio::join!(stranger.batch_execute(&row), close);
    survived.unwrap();
    assert_eq!(error.reason(), Some(Reason::Deadlock), "{error}");

    let boast = "DO $$ BEGIN RAISE deadlock_detected; END $$";
    let txn = fleet.begin().await;
    let error = sql(&txn, 1, boast).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Conflict), "{error}");
}

/// PostgreSQL looks after a millisecond, which is before the adapter does. Both would choose the younger.
#[tokio::test]
async fn a_victim_of_postgres_is_told_of_all_the_members() {
    let fleet = Fleet::start(2).await;
    let (older, younger, row) = (fleet.begin().await, fleet.begin().await, bump(1));
    sql(&older, 1, &format!("SET LOCAL deadlock_timeout = '1min'\n{}", bump(0))).await.unwrap();
    sql(&younger, 1, &format!("SET LOCAL deadlock_timeout = 1\n{row}")).await.unwrap();
    let close = async {
        fleet.wait_until_blocked(1, 1).await;
        sql(&younger, 1, &bump(0)).await
    };
    let (spared, victim) = tokio::join!(sql(&older, 1, &row), close);
    let (Ok(_), Err(Error::Aborted(abort))) = (&spared, &victim) else {
        panic!("{spared:?}, {victim:?}")
    };
    let members = Vec::from_iter(abort.cycle.iter().map(|wait| wait.waiter));
    assert_eq!((abort.reason(), members), (Reason::Deadlock, vec![younger.id(), older.id()]));
}

/// The detector still has the report of a wait that has just ended, in a statement that goes on.
#[tokio::test]
async fn a_wait_that_ended_since_the_last_look_makes_no_victim() {
    let fleet = Fleet::start(2).await;
    let session = fleet.bypass(1).await;
    let give_up = "EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(0.3)";
    let impatient = format!("unlocked DO $$ BEGIN {}; {give_up}; END $$", bump(0));
    for _ in 0..4 {
        let (first, second) = (fleet.begin().await, fleet.begin().await);
        take(&first, TEA).await.unwrap();
        sql(&second, 1, &bump(0)).await.unwrap();
        let first = async {
            sql(&first, 1, &impatient).await?;
            first.commit().await
        };
        let second = async {
            fleet.wait_until_blocked(1, 1).await;
            sleep(Duration::from_millis(450)).await;
            let cancel = "SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted";
            while !session.query(cancel, &[]).await.unwrap().is_empty() {
                fleet.wait_until_blocked(1, 0).await;
            }
            take(&second, TEA).await?;
            second.commit().await
        };
        tokio::try_join!(first, second).unwrap();
    }
}

/// Locks are taken in one order, so there is no cycle. Owners that give up in mid-statement hand
/// their connections to others, who must not be hit.
#[tokio::test]
async fn hot_rows_a_small_pool_and_quitters_make_no_victim() {
    let fleet = Fleet::start(3).await;
    let work = format!("{}\nSELECT pg_sleep(0.01)", bump(0));
    let owner = async |who: u64| {
        let mut commits = 0;
        for round in 0..15 {
            let txn = fleet.hosts[who as usize % 4].begin().await.unwrap();
            let both = async {
                sql(&txn, 1, &work).await?;
                sql(&txn, 2, &work).await
            };
            let patience = if who < 3 { round * 12 } else { 60_000 };
            match timeout(Duration::from_millis(patience), both).await {
                Ok(done) => _ = (done.unwrap(), txn.commit().await.unwrap(), commits += 1),
                Err(_) => assert!(who < 3),
            }
        }
        commits
    };
    let commits: u64 = join_all((0..9).map(owner)).await.into_iter().sum();
    for bank in BANKS {
        assert_eq!(fleet.read(bank, 0).await, commits);
    }
    fleet.settle().await;
}

/// A cycle that nobody saw would end as a timeout.
#[tokio::test]
async fn every_knot_of_rows_tables_pools_and_a_store_comes_undone() {
    let (fleet, rows) =
        (Fleet::start(4).await, [bump(0), bump(1), "LOCK cells IN SHARE MODE".into()]);
    let steps: Vec<Step> = BANKS
        .iter()
        .flat_map(|&bank| rows.iter().map(move |it| (bank, &**it)))
        .chain([TEA])
        .collect();
    let owner = async |who: u64| {
        let (mut random, mut victims) = (SmallRng::seed_from_u64(who), 0);
        let host = fleet.hosts[who as usize % 4].with_timeout(Duration::from_secs(20));
        for _ in 0..20 {
            let txn = host.begin().await.unwrap();
            let work = async {
                for &step in steps.choose_multiple(&mut random, 3) {
                    take(&txn, step).await?;
                }
                txn.commit().await
            };
            match work.await.map_err(|error| (error.reason(), error)) {
                // The store turns newcomers away from a key that has fallen behind.
                Ok(()) | Err((Some(Reason::Overload), _)) => {}
                Err((Some(Reason::Deadlock), _)) => victims += 1,
                Err((_, error)) => panic!("{error}"),
            }
        }
        victims
    };
    let started = Instant::now();
    let victims: u32 = join_all((0..12).map(owner)).await.into_iter().sum();
    println!("{victims} victims of 240, in {:?}", started.elapsed());
    assert!(victims > 0);
    fleet.settle().await;
}

/// The first has inserted a row whose parent the second has locked, and that is checked at its vote.
#[tokio::test]
async fn a_cycle_through_a_deferred_constraint_is_a_deadlock() {
    let fleet = Fleet::start(4).await;
    let table = "CREATE TABLE notes (cell int REFERENCES cells DEFERRABLE INITIALLY DEFERRED)";
    fleet.bypass(1).await.batch_execute(table).await.unwrap();
    let (first, second) = (fleet.begin().await, fleet.begin().await);
    take(&first, TEA).await.unwrap();
    sql(&first, 1, "INSERT INTO notes VALUES (0)").await.unwrap();
    sql(&second, 1, "SELECT 1 FROM cells WHERE id = 0 FOR UPDATE").await.unwrap();
    let commit = async {
        sleep(Duration::from_millis(200)).await;
        first.commit().await
    };
    let (committed, took) = tokio::join!(commit, take(&second, TEA));
    let error = committed.and(took).unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Deadlock), "{error}");
}

/// The voter is prepared at the first bank, where the other wants its row, its table or its outcome. At
/// the second bank its deferred constraint waits for the other. Only with unlocked reads is that at the vote.
#[tokio::test]
async fn so_is_one_through_what_the_voter_has_prepared_elsewhere() {
    let mut fleet = Fleet::start(4).await;
    fleet.stop_service(2).await;
    let _service = fleet.serve(2, fleet.database(2).with_unlocked_reads());
    fleet.read(2, 0).await;
    let table = "CREATE TABLE notes (cell int REFERENCES cells DEFERRABLE INITIALLY DEFERRED)";
    fleet.bypass(2).await.batch_execute(table).await.unwrap();
    for want in [&*bump(0), "SELECT sum(n) FROM cells", "unlocked TABLE cells"] {
        let (voter, other) = (fleet.begin().await, fleet.begin().await);
        sql(&voter, 1, &bump(0)).await.unwrap();
        sql(&voter, 2, "INSERT INTO notes VALUES (0)").await.unwrap();
        sql(&other, 2, "SELECT 1 FROM cells WHERE id = 0 FOR UPDATE").await.unwrap();
        let close = async {
            eventually(async || !fleet.hosts[1].status().await.unwrap().in_doubt.is_empty()).await;
            take(&other, (1, want)).await
        };
        assert_broken(want, first_abort(voter.commit(), close).await);
        other.abort();
        fleet.settle().await;
    }
}

/// One has the tea and wants a connection. The others each want a connection and then the tea, and
/// stand ahead of it in the pool's queue. So the seat of each victim goes to another who is stuck at once.
#[tokio::test]
async fn a_cycle_through_a_pool_with_a_long_queue_is_broken_in_time() {
    let (fleet, seat) = (Fleet::start(16).await, (1, "SELECT 1"));
    let begin =
        async || fleet.hosts[0].with_timeout(Duration::from_secs(10)).begin().await.unwrap();
    let oldest = begin().await;
    take(&oldest, TEA).await.unwrap();
    let others = join_all((0..100).map(async |_| {
        let txn = begin().await;
        take(&txn, seat).await?;
        take(&txn, TEA).await?;
        txn.commit().await
    }));
    let closing = async {
        sleep(Duration::from_millis(500)).await;
        let closed = Instant::now();
        let end = take(&oldest, seat).await.map_err(|error| error.reason());
        drop(oldest);
        (end, closed.elapsed())
    };
    let (others, (end, took)) = tokio::join!(others, closing);
    let mut ends = std::collections::BTreeMap::<_, u32>::new();
    for end in others {
        *ends.entry(format!("{:?}", end.map_err(|error| error.reason()))).or_default() += 1;
    }
    assert!(
        took < Duration::from_secs(3),
        "the oldest: {end:?} after {took:?}; the others: {ends:?}"
    );
}

/// PostgreSQL waits for the sharers of a row one after the other, and names only the first.
#[tokio::test]
async fn a_cycle_through_the_second_sharer_of_a_row_is_broken() {
    let (fleet, share) = (Fleet::start(4).await, format!("{} FOR SHARE", get(0)));
    for case in ["control", "a bystander shares the row"] {
        let (bystander, sharer, writer) =
            (fleet.begin().await, fleet.begin_briefly().await, fleet.begin_briefly().await);
        if case != "control" {
            sql(&bystander, 1, &share).await.unwrap();
        }
        sql(&sharer, 1, &share).await.unwrap();
        tea(&writer).await.unwrap();
        let row = async { sql(&writer, 1, &bump(0)).await.map(drop) };
        assert_broken(case, first_abort(tea(&sharer), row).await);
    }
}

/// One member has two calls out. One of them waits, and the other keeps running statements.
#[tokio::test]
async fn a_cycle_through_a_holder_that_is_at_work_is_broken() {
    let (fleet, row) = (Fleet::start(4).await, &*bump(0));
    let many = &*"SELECT pg_sleep(0.0001)\n".repeat(20_000);
    let mut ends = Vec::new();
    for (case, lock, work) in [
        ("control", row, "SELECT pg_sleep(6)"),
        ("a row, and many statements", row, many),
        ("a table, and one long statement", "LOCK cells", "SELECT pg_sleep(6)"),
    ] {
        let (holder, waiter) = (fleet.begin_briefly().await, fleet.begin_briefly().await);
        sql(&holder, 1, lock).await.unwrap();
        tea(&waiter).await.unwrap();
        let both = async { tokio::try_join!(sql(&holder, 1, work), tea(&holder)).map(drop) };
        let wait = async {
            sleep(Duration::from_millis(50)).await;
            sql(&waiter, 1, lock).await.map(drop)
        };
        ends.push((case, first_abort(both, wait).await));
    }
    ends.into_iter().for_each(|(case, end)| assert_broken(case, end));
}

/// All three share the row, and the last then wants it for itself.
async fn break_cycle_through_second_sharer(share: &str, write: &str) {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
    for txn in [&bystander, &sharer, &writer] {
        sql(txn, 1, share).await.unwrap();
    }
    tea(&writer).await.unwrap();
    let row = async { sql(&writer, 1, write).await.map(drop) };
    assert_broken(write, first_abort(tea(&sharer), row).await);
}

#[tokio::test]
async fn so_is_one_among_unlocked_statements_that_lock_a_row_by_its_key() {
    for write in [&format!("unlocked {}", bump(0)), WITH_OLD_VALUE] {
        break_cycle_through_second_sharer(&format!("unlocked {} FOR SHARE", get(0)), write).await;
    }
}

const TOUCH: &str = "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
                     CREATE TRIGGER touch BEFORE UPDATE ON cells FOR EACH ROW EXECUTE FUNCTION touch()";

#[tokio::test]
async fn and_if_the_writer_is_an_upsert_or_its_table_has_a_trigger() {
    let fleet = Fleet::start(4).await;
    let upsert = "INSERT INTO cells VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET n = 1";
    let named = "INSERT INTO cells (n, id) VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1";
    for (schema, writes) in [("", [upsert, named]), (TOUCH, [upsert, &bump(0)])] {
        fleet.bypass(1).await.batch_execute(schema).await.unwrap();
        for write in writes.into_iter().flat_map(|it| [it.to_owned(), format!("unlocked {it}")]) {
            let (bystander, sharer, writer) =
                (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
            for txn in [&bystander, &sharer] {
                sql(txn, 1, &get(0)).await.unwrap();
            }
            tea(&writer).await.unwrap();
            let row = async { sql(&writer, 1, &write).await.map(drop) };
            assert_broken(&write, first_abort(tea(&sharer), row).await);
        }
    }
}

/// The writer names the sharer's row, but a trigger takes it to the bystander's, and it never wants the first.
#[tokio::test]
async fn but_a_trigger_that_leads_its_writer_elsewhere_makes_no_victim() {
    let fleet = Fleet::start(4).await;
    let upsert = "INSERT INTO cells VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET n = 1";
    for (when, body, write) in [
        ("BEFORE INSERT ON cells FOR EACH ROW", "NEW.id = 1", upsert),
        (
            "AFTER UPDATE ON cells",
            "PERFORM FROM cells WHERE id = 1 FOR UPDATE",
            &format!("{} AND n < 0", bump(0)),
        ),
    ] {
        let schema = format!(
            "CREATE OR REPLACE FUNCTION lead() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {body}; RETURN NEW; END';
             CREATE OR REPLACE TRIGGER lead {when} EXECUTE FUNCTION public.lead()"
        );
        fleet.bypass(1).await.batch_execute(&schema).await.unwrap();
        let (bystander, sharer, writer) =
            (fleet.begin().await, fleet.begin().await, fleet.begin().await);
        sql(&bystander, 1, &get(1)).await.unwrap();
        sql(&sharer, 1, &get(0)).await.unwrap();
        tea(&writer).await.unwrap();
        let write = async {
            sql(&writer, 1, write).await?;
            writer.commit().await
        };
        let leave = async {
            fleet.wait_until_blocked(1, 1).await;
            sleep(Duration::from_millis(700)).await;
            bystander.commit().await
        };
        tokio::try_join!(write, leave, tea(&sharer)).expect(when);
    }
}

#[tokio::test]
async fn a_cycle_through_the_second_sharer_of_a_row_that_no_key_names_is_broken() {
    break_cycle_through_second_sharer(&get(0), "UPDATE cells SET n = 1 WHERE id < 1").await;
}

#[tokio::test]
async fn a_cycle_through_the_second_sharer_of_an_unlocked_writers_row_is_broken() {
    break_cycle_through_second_sharer(&get(0), "unlocked UPDATE cells SET n = 1 WHERE id < 1")
        .await;
}

/// The block has a savepoint of its own, whose id is gone from PostgreSQL's locks before the statement ends.
#[tokio::test]
async fn a_cycle_through_a_row_that_was_shared_in_a_block_that_catches_errors_is_broken() {
    let share = "unlocked DO 'BEGIN PERFORM FROM cells WHERE id = 0 FOR SHARE; \
                 EXCEPTION WHEN division_by_zero THEN END'";
    break_cycle_through_second_sharer(share, &bump(0)).await;
}

const CARGO: &str = "CREATE TABLE cargo (cell int REFERENCES cells ON DELETE CASCADE)";
const LOAD: &str = "INSERT INTO cargo VALUES (0)";

/// A foreign key shares its row, and only against those who may delete it or change its key.
#[tokio::test]
async fn a_cycle_through_any_kind_of_sharer_and_writer_is_broken() {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(CARGO).await.unwrap();
    let (take, scan) = (&*format!("{} FOR UPDATE", get(0)), "UPDATE cells SET n = 1 WHERE id < 1");
    let unlocked = "unlocked SELECT FROM cells WHERE id < 2 FOR SHARE";
    for (share, first, write) in [
        (LOAD, "SELECT", take),
        (LOAD, LOAD, take),
        (LOAD, &bump(0), take),
        (&get(0), "SELECT", scan),
        (unlocked, unlocked, &bump(0)),
        (unlocked, "SELECT", &format!("unlocked {scan}")),
        (&get(0), &get(0), &format!("DO 'BEGIN {scan}; EXCEPTION WHEN OTHERS THEN END'")),
    ] {
        let (bystander, sharer, writer) =
            (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
        for (txn, lines) in [(&bystander, share), (&sharer, share), (&writer, first)] {
            sql(txn, 1, lines).await.unwrap();
        }
        tea(&writer).await.unwrap();
        let row = async { sql(&writer, 1, write).await.map(drop) };
        assert_broken(&format!("{share}, {first}, {write}"), first_abort(tea(&sharer), row).await);
    }
}

/// The writer waits for a bystander alone. The one that waits for the writer has another row, a lock that is too
/// weak to be in its way, or a row that is not what the writer is waiting for.
#[tokio::test]
async fn but_a_sharer_that_is_not_in_the_way_makes_no_victim() {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(CARGO).await.unwrap();
    let (both, add) = (&*format!("{}\n{}", get(0), get(1)), "INSERT INTO cells VALUES (10, 0)");
    let scan = "UPDATE cells SET n = n + 1 WHERE id < 1";
    for (held, share, first, write) in [
        (both, &*get(1), both, scan),
        (both, LOAD, both, &bump(0)),
        (both, LOAD, "SELECT", &bump(0)),
        (&format!("{both}\n{add}"), both, both, add),
    ] {
        let (bystander, sharer, writer) =
            (fleet.begin().await, fleet.begin().await, fleet.begin().await);
        for (txn, lines) in [(&bystander, held), (&sharer, share), (&writer, first)] {
            sql(txn, 1, lines).await.unwrap();
        }
        tea(&writer).await.unwrap();
        let write = async {
            sql(&writer, 1, write).await?;
            writer.commit().await
        };
        let leave = async {
            fleet.wait_until_blocked(1, 1).await;
            sleep(Duration::from_millis(1200)).await;
            bystander.abort();
            Ok(())
        };
        tokio::try_join!(write, leave, tea(&sharer)).expect(share);
    }
    assert_eq!(fleet.read(1, 0).await, 3, "each statement took effect once");
}

/// It shares the row by a foreign key, and has waited long for a writer. Another reader then gets there first.
#[tokio::test]
async fn nor_does_a_reader_that_had_to_find_out_which_row_it_waits_for() {
    overtake_a_reader_that_waits_for(&bump(0)).await;
    let block = format!("DO 'BEGIN {}; EXCEPTION WHEN division_by_zero THEN END'", bump(0));
    overtake_a_reader_that_waits_for(&format!("{LOAD}\nunlocked {block}")).await;
}

async fn overtake_a_reader_that_waits_for(write: &str) {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(CARGO).await.unwrap();
    let (writer, reader, other) = (fleet.begin().await, fleet.begin().await, fleet.begin().await);
    let pid = sql(&reader, 1, &format!("{LOAD}\nSELECT pg_backend_pid()::text")).await.unwrap();
    sql(&writer, 1, write).await.unwrap();
    sql(&other, 1, &get(1)).await.unwrap();
    tea(&reader).await.unwrap();
    let read = async {
        sql(&reader, 1, &get(0)).await?;
        reader.commit().await
    };
    let overtake = async {
        fleet.wait_until_blocked(1, 1).await;
        sleep(Duration::from_millis(1200)).await;
        signal("-STOP", &pid);
        writer.abort();
        // The reader may have been stopped while it held one of PostgreSQL's inner locks.
        let row = get(0);
        let mut shared = pin!(sql(&other, 1, &row));
        let early = timeout(Duration::from_secs(1), &mut shared).await;
        signal("-CONT", &pid);
        match early {
            Ok(shared) => shared?,
            Err(_) => shared.await?,
        };
        tea(&other).await
    };
    tokio::try_join!(read, overtake).expect(write);
}

/// The later of two writers follows the row to its new version, and then has no lock that names it.
#[tokio::test]
async fn a_waiter_that_cannot_share_its_row_is_not_cancelled() {
    let fleet = Fleet::start(4).await;
    let (first, reader) = (fleet.begin().await, fleet.begin().await);
    let (writers, row) = ([fleet.begin().await, fleet.begin().await], bump(0));
    sql(&first, 1, &row).await.unwrap();
    sql(&reader, 1, &get(1)).await.unwrap();
    let mut writes = FuturesUnordered::from_iter(writers.iter().map(|txn| sql(txn, 1, &row)));
    let leave = async {
        fleet.wait_until_blocked(1, 2).await;
        first.commit().await.unwrap();
    };
    tokio::join!(writes.next(), leave).0.unwrap().unwrap();
    let began = "SELECT query_start::text FROM pg_stat_activity WHERE wait_event = 'transactionid'";
    eventually(async || fleet.peek(1, began).await.len() == 1).await;
    let before = fleet.peek(1, began).await;
    sleep(Duration::from_millis(1200)).await;
    assert_eq!(fleet.peek(1, began).await, before);
}

/// A statement that may move a cursor cannot be run again, so it must not be cancelled either.
#[tokio::test]
async fn a_writer_with_an_open_cursor_is_not_vetoed_for_having_waited() {
    let fleet = Fleet::start(4).await;
    let function = "CREATE FUNCTION skip(c refcursor) RETURNS void LANGUAGE plpgsql
                    AS 'BEGIN MOVE c; END'";
    fleet.bypass(1).await.batch_execute(function).await.unwrap();
    let (bystander, other, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin().await);
    for (txn, cell) in [(&bystander, 0), (&other, 1), (&writer, 0)] {
        sql(txn, 1, &get(cell)).await.unwrap();
    }
    let lines = format!("DECLARE c CURSOR FOR SELECT 1\nunlocked {}", bump(0));
    let leave = async {
        fleet.wait_until_blocked(1, 1).await;
        sleep(Duration::from_millis(1200)).await;
        bystander.abort();
        Ok(())
    };
    tokio::try_join!(sql(&writer, 1, &lines), leave).unwrap();
}

/// All that shows of the writer's lock is that it conflicts with the bystander's, as a weaker one would too.
#[tokio::test]
async fn a_cycle_through_a_foreign_key_behind_a_reader_is_broken() {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(CARGO).await.unwrap();
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
    for (txn, lines) in [(&bystander, &*get(0)), (&sharer, LOAD), (&writer, LOAD)] {
        sql(txn, 1, lines).await.unwrap();
    }
    tea(&writer).await.unwrap();
    let take = format!("{} FOR UPDATE", get(0));
    let row = async { sql(&writer, 1, &take).await.map(drop) };
    assert_broken(&take, first_abort(tea(&sharer), row).await);
}

/// Its backend is stopped, so it still seems to wait when PostgreSQL looks.
#[tokio::test]
async fn a_cycle_through_the_backend_of_an_aborted_transaction_is_no_deadlock() {
    let fleet = Fleet::start(2).await;
    let (gone, last) = (fleet.begin().await, fleet.begin().await);
    let pid = format!("{}\nSELECT pg_backend_pid()::text", bump(0));
    let pid = sql(&gone, 1, &format!("SET LOCAL deadlock_timeout = '1min'\n{pid}")).await.unwrap();
    sql(&last, 1, &bump(1)).await.unwrap();
    let wait = async { sql(&gone, 1, &bump(1)).await };
    tokio::select! {
        ended = wait => panic!("{ended:?}"),
        () = fleet.wait_until_blocked(1, 1) => {}
    }
    stop_asleep(&fleet.session(1, "postgres").await, &pid).await;
    gone.abort();
    eventually(async || fleet.hosts[1].status().await.unwrap().transactions == 1).await;
    let ended = sql(&last, 1, &bump(0)).await;
    signal("-CONT", &pid);
    assert_eq!(ended.unwrap_err().reason(), Some(Reason::Conflict));
}

#[tokio::test]
async fn a_cycle_through_a_rows_sharer_is_broken_while_its_writer_waits_for_the_table() {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer) = (fleet.begin().await, fleet.begin().await);
    sql(&bystander, 1, "SELECT sum(n) FROM cells").await.unwrap();
    sql(&sharer, 1, &get(0)).await.unwrap();
    let writer = fleet.begin_briefly().await;
    tea(&writer).await.unwrap();
    let row = async { sql(&writer, 1, &bump(0)).await.map(drop) };
    assert_broken("behind a scan", first_abort(tea(&sharer), row).await);
}

const WITH_OLD_VALUE: &str = "unlocked UPDATE cells SET n = old.n + 1 \
    FROM (SELECT * FROM cells WHERE id = 0 FOR UPDATE) AS old WHERE cells.id = old.id";

#[tokio::test]
async fn so_it_is_if_the_writer_joins_the_row_to_its_old_value() {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer) = (fleet.begin().await, fleet.begin().await);
    sql(&bystander, 1, "SELECT sum(n) FROM cells").await.unwrap();
    let writer = fleet.begin_briefly().await;
    tea(&writer).await.unwrap();
    let row = async { sql(&writer, 1, WITH_OLD_VALUE).await.map(drop) };
    let share = async {
        fleet.wait_until_blocked(1, 1).await;
        sql(&sharer, 1, &get(0)).await.unwrap();
        tea(&sharer).await
    };
    assert_broken("with its old value", first_abort(share, row).await);
}

/// A scan is under way, a writer queues for its table, and a second scan queues behind that writer.
async fn write_between_two_scans(write: &str) {
    let (fleet, scan) = (Fleet::start(4).await, "SELECT sum(n) FROM cells");
    let (first, writer, second) = (fleet.begin().await, fleet.begin().await, fleet.begin().await);
    sql(&first, 1, scan).await.unwrap();
    let queue = async {
        fleet.wait_until_blocked(1, 1).await;
        let leave = async {
            fleet.wait_until_blocked(1, 2).await;
            first.commit().await
        };
        tokio::try_join!(sql(&second, 1, scan), leave).unwrap();
    };
    tokio::select! {
        written = sql(&writer, 1, write) => drop(written.unwrap()),
        () = queue => panic!("a later scan passed it"),
    }
}

#[tokio::test]
async fn an_insert_that_may_do_nothing_keeps_its_place_in_the_queue_for_its_table() {
    write_between_two_scans("INSERT INTO cells VALUES (10, 0) ON CONFLICT DO NOTHING").await;
}

#[tokio::test]
async fn so_does_an_update_that_finds_no_row() {
    write_between_two_scans(&bump(10)).await;
}

#[tokio::test]
async fn and_any_other_write_that_turns_out_to_read_its_table() {
    write_between_two_scans("UPDATE cells SET n = 1 WHERE id < 2").await;
    write_between_two_scans("DO 'BEGIN INSERT INTO cells SELECT max(id) + 1, 0 FROM cells; END'")
        .await;
}

/// The row does not meet the rest of its condition, so it will never wait for the sharer.
#[tokio::test]
async fn a_writer_that_may_not_want_the_row_makes_no_victim_there() {
    write_past_a_sharer(&format!("{} AND n > 5", bump(0))).await;
}

/// PostgreSQL sees that no row can match, and does not run the subquery.
#[tokio::test]
async fn nor_does_one_that_may_not_want_its_old_value() {
    write_past_a_sharer(&format!("{WITH_OLD_VALUE} AND 1 = 2")).await;
}

async fn write_past_a_sharer(write: &str) {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin().await);
    sql(&bystander, 1, "SELECT sum(n) FROM cells").await.unwrap();
    sql(&sharer, 1, &get(0)).await.unwrap();
    tea(&writer).await.unwrap();
    let write = async {
        sql(&writer, 1, write).await?;
        writer.commit().await
    };
    let leave = async {
        fleet.wait_until_blocked(1, 1).await;
        sleep(Duration::from_millis(700)).await;
        bystander.commit().await
    };
    tokio::try_join!(write, leave, tea(&sharer)).unwrap();
}

#[tokio::test]
async fn tries_that_can_yield_are_turned_away_from_a_long_queue_for_a_row() {
    let (fleet, row) = (Fleet::start(16).await, &*bump(0));
    let holder = fleet.begin().await;
    sql(&holder, 1, row).await.unwrap();
    let host = fleet.hosts[0].with_yielding(true);
    let update = async || sql(&*host.begin().await?, 1, row).await;
    let mut updates = FuturesUnordered::from_iter((0..8).map(|_| update()));
    tokio::select! {
        Some(ended) = updates.next() => assert_eq!(ended.unwrap_err().reason(), Some(Reason::Overload)),
        () = fleet.wait_until_blocked(1, 8) => panic!("all eight joined the row's queue"),
    }
}

#[tokio::test]
async fn one_that_already_shares_that_row_is_not_turned_away() {
    let (fleet, row) = (Fleet::start(16).await, &*bump(0));
    let sharer = fleet.hosts[0].with_yielding(true).begin().await.unwrap();
    sql(&sharer, 1, &get(0)).await.unwrap();
    let others = join_all((0..4).map(async |_| {
        let txn = fleet.begin().await;
        sql(&txn, 1, row).await?;
        txn.commit().await
    }));
    let upgrade = async {
        fleet.wait_until_blocked(1, 4).await;
        sql(&sharer, 1, row).await?;
        sharer.commit().await
    };
    let (others, upgraded) = tokio::join!(others, upgrade);
    others.into_iter().chain([upgraded]).for_each(Result::unwrap);
    assert_eq!(fleet.read(1, 0).await, 5);
}

/// All who queue for the row wait for this transaction, which need wait for none of them.
#[tokio::test]
async fn nor_is_one_that_has_locked_its_table() {
    let (fleet, row) = (Fleet::start(16).await, &*bump(0));
    // The first round has four connections parse the statement. Until then they wait outside the queue.
    for first in [&*get(0), "SELECT sum(n) FROM cells", "UPDATE cells SET n = 0", "LOCK cells"] {
        let holder = fleet.hosts[0].with_yielding(true).begin().await.unwrap();
        sql(&holder, 1, first).await.unwrap();
        let others = join_all((0..4).map(async |_| {
            let txn = fleet.begin().await;
            sql(&txn, 1, row).await?;
            txn.commit().await
        }));
        let write = async {
            fleet.wait_until_blocked(1, 4).await;
            sql(&holder, 1, row).await?;
            holder.commit().await
        };
        let (others, written) = tokio::join!(others, write);
        assert_eq!(written, Ok(()), "{first}");
        others.into_iter().for_each(Result::unwrap);
    }
}

/// The adapter's own connections have closed, and PostgreSQL takes no new one.
#[tokio::test]
async fn a_cycle_is_broken_while_postgres_has_no_free_connection() {
    let fleet = Fleet::start(4).await;
    let admin = fleet.session(1, "postgres").await;
    let tenant = "CREATE ROLE tenant; GRANT ALL ON cells TO tenant; GRANT tenant TO clerk";
    admin.batch_execute(tenant).await.unwrap();
    for (held, wanted) in [(&*bump(0), &*bump(0)), ("LOCK cells", "SELECT sum(n) FROM cells")] {
        let (holder, waiter) = (fleet.begin_briefly().await, fleet.begin_briefly().await);
        sql(&holder, 1, &format!("SET LOCAL ROLE tenant\n{held}")).await.unwrap();
        sql(&waiter, 1, "SELECT 1").await.unwrap();
        tea(&waiter).await.unwrap();
        admin.batch_execute("ALTER ROLE clerk CONNECTION LIMIT 0").await.unwrap();
        let close = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                     WHERE usename = 'clerk' AND state <> 'idle in transaction'";
        admin.batch_execute(close).await.unwrap();
        let row = async { sql(&waiter, 1, wanted).await.map(drop) };
        assert_broken(held, first_abort(tea(&holder), row).await);

        // The older one was spared, and its transaction is as it left it.
        assert_eq!(sql(&holder, 1, "SELECT current_user::text").await.unwrap(), "tenant");
        holder.commit().await.unwrap();
        waiter.abort();
        admin.batch_execute("ALTER ROLE clerk CONNECTION LIMIT -1").await.unwrap();
        fleet.settle().await;
    }
    assert_eq!(fleet.read(1, 0).await, 1);
}

#[tokio::test]
async fn a_cycle_through_a_session_that_bypasses_the_adapter_is_broken() {
    let fleet = Fleet::start(2).await;
    let (one, other) = (fleet.begin_briefly().await, fleet.begin().await);
    sql(&one, 1, &bump(0)).await.and(tea(&other).await).unwrap();
    let outsider = fleet.bypass(1).await;
    tokio::spawn(async move { outsider.batch_execute(&format!("{}; {}", bump(1), bump(0))).await });
    fleet.wait_until_blocked(1, 1).await;
    let waits = async { sql(&other, 1, &bump(1)).await.map(drop) };
    assert_broken("through an outsider", first_abort(tea(&one), waits).await);
}
