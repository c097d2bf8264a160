//! Parallel parts of one transaction that read a row in one call, and write it in another.

use std::sync::Arc;

use amalgam::{
    Bytes, Caller, Reason, Result, Style,
    server::{Server, serve},
};
use tokio::sync::{Mutex, watch};

use crate::fleet::{Fleet, bump, get, sql};

const SET: &str = "UPDATE cells SET n = $ WHERE id = 0";

/// Makes a call for each line, in which `;` parts statements, and `$` is one more than the first call's answer.
/// The first two handlers both read before either goes on.
#[derive(Clone, Default)]
struct Relay {
    reads: watch::Sender<u32>,
    turn: Arc<Mutex<()>>,
}

impl Server for Relay {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        let mut calls = str::from_utf8(&request).unwrap().lines();
        let read: u64 = sql(&txn, 1, calls.next().unwrap()).await?.parse().unwrap();
        self.reads.send_modify(|it| *it += 1);
        self.reads.subscribe().wait_for(|&it| it >= 2).await.unwrap();
        let _turn = self.turn.lock().await;
        for call in calls {
            sql(&txn, 1, &call.replace('$', &(read + 1).to_string()).replace(';', "\n")).await?;
        }
        Ok(Bytes::new())
    }
}

impl Relay {
    async fn start() -> (Fleet, Self) {
        let (fleet, relay) = (Fleet::start(2).await, Self::default());
        fleet.alter("ALTER TABLE cells ADD note bigint, ADD at timestamptz").await;
        let (socket, server) = (fleet.cluster.socket(3), relay.clone());
        let start = move |_| std::future::ready(Ok(server.clone()));
        tokio::spawn(serve(socket, "relay", Style::Stateless, start));
        fleet.wait_for_servers(3, 2).await;
        (fleet, relay)
    }
}

async fn both(mut txn: Caller, [one, other]: &[String; 2]) -> Result<()> {
    tokio::try_join!(txn.call(3, "relay", one.clone()), txn.call(3, "relay", other.clone()))
        .map(drop)
}

#[tokio::test]
async fn parallel_handlers_that_change_what_the_other_has_used_are_vetoed() {
    let (fleet, relay) = Relay::start().await;
    let (row, scan) = (&*get(0), "SELECT sum(n)::text FROM cells");
    let upsert = "INSERT INTO cells VALUES (99, $) ON CONFLICT (id) DO UPDATE SET n = excluded.n";
    let unkeyed = |cell| format!("UPDATE cells SET n = $ WHERE id + 0 = {cell}");
    let mut wrong = Vec::new();
    for (read, writes, is_vetoed) in [
        (row, [SET; 2], true),
        (scan, [SET; 2], true),
        (scan, [upsert; 2], true),
        (row, [&*format!("{row};{SET}"); 2], true),
        (row, ["UPDATE cells SET n = coalesce($, n) WHERE id = 0"; 2], true),
        (row, ["UPDATE cells SET n = $ WHERE id < 1"; 2], true),
        (row, [&*bump(0); 2], true),
        (row, [&*format!("{row}\n{SET}\n{SET}"); 2], true),
        (row, [SET, "UPDATE cells SET note = $ WHERE id = 0"], true),
        (scan, [SET, "UPDATE cells SET n = $ WHERE id = 1"], true),
        (scan, [&unkeyed(0), &unkeyed(1)], true),
        (&get(1), [SET; 2], true),
        (&get(1), [&*bump(0); 2], false),
        (&get(1), [SET, "INSERT INTO cells VALUES (98, $)"], false),
        (&get(1), ["INSERT INTO cells VALUES (98, $)", "INSERT INTO cells VALUES (99, $)"], false),
    ] {
        relay.reads.send_replace(0);
        let txn = fleet.begin().await;
        let ended = both(txn.clone(), &writes.map(|it| format!("{read}\n{it}"))).await;
        if ended.clone().map_err(|it| it.reason()).err()
            != is_vetoed.then_some(Some(Reason::Vetoed))
        {
            wrong.push(format!("{read}, {writes:?}: {ended:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn transact_makes_handlers_that_have_raced_for_a_row_one_by_one() {
    let (fleet, _) = Relay::start().await;
    let requests = &[(); 2].map(|()| format!("{}\n{SET}", get(0)));
    fleet.hosts[0].transact(|txn| async move { both(txn, requests).await }).await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 2);
}

#[tokio::test]
async fn one_task_may_write_a_row_twice_after_two_parallel_reads() {
    let (fleet, row) = (Fleet::start(2).await, &*get(0));
    let txn = fleet.begin().await;
    tokio::try_join!(sql(&txn, 1, row), sql(&txn, 1, row)).unwrap();
    for value in ["1", "2"] {
        sql(&txn, 1, &SET.replace('$', value)).await.unwrap();
    }
    txn.commit().await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 2);
}

#[tokio::test]
async fn no_call_overwrites_a_change_that_was_made_in_the_background() {
    let fleet = Fleet::start(2).await;
    for reads_again in [false, true] {
        let mut txn = fleet.begin().await;
        let background = txn.call(1, "db", bump(0));
        sql(&txn, 1, &get(0)).await.unwrap();
        background.await.unwrap();
        if reads_again {
            sql(&txn, 1, &get(0)).await.unwrap();
        }
        let written = sql(&txn, 1, &SET.replace('$', "1")).await.map_err(|it| it.to_string());
        assert_eq!(written.is_err_and(|it| it.contains("would overwrite")), !reads_again);
    }
}

#[tokio::test]
async fn futures_whose_reads_of_a_row_overlap_lose_no_update() {
    let (fleet, both_have_read) = (Fleet::start(2).await, tokio::sync::Barrier::new(2));
    let txn = fleet.begin().await;
    let count_up = async |txn: Caller| {
        let read: u64 = sql(&txn, 1, &get(0)).await?.parse().unwrap();
        both_have_read.wait().await;
        sql(&txn, 1, &SET.replace('$', &(read + 1).to_string())).await
    };
    let error = tokio::try_join!(count_up(txn.clone()), count_up(txn.clone())).unwrap_err();
    assert!(error.to_string().contains("both use the rows of `UPDATE cells"), "{error}");
}

#[tokio::test]
async fn two_flows_of_one_handler_lose_no_update_of_a_row() {
    let fleet = Fleet::start(2).await;
    let lines = format!("{}\ncloning {}\n{}", get(0), bump(0), SET.replace('$', "1"));
    let error = sql(&*fleet.begin().await, 1, &lines).await.unwrap_err();
    assert!(error.to_string().contains("flows 0 and 1 of a handler at depth 1"), "{error}");
}

#[tokio::test]
async fn two_flows_lose_no_update_that_an_unlocked_function_makes() {
    let fleet = Fleet::start(2).await;
    let set = "UPDATE cells SET n = $1 WHERE id = 0 RETURNING n";
    fleet.alter(&format!("CREATE FUNCTION put(int) RETURNS bigint LANGUAGE sql AS '{set}'")).await;
    let txn = fleet.begin().await;
    let flows = [txn.clone(), txn.clone()];
    for flow in &flows {
        assert_eq!(sql(flow, 1, &format!("unlocked {}", get(0))).await.unwrap(), "0");
    }
    let error = sql(&flows[0], 1, "unlocked SELECT put(1)").await.unwrap_err();
    assert!(error.to_string().contains("both use the rows of `SELECT put(1)`"), "{error}");
}

#[tokio::test]
async fn a_flow_gives_no_row_a_key_that_another_has_looked_for() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    assert_eq!(sql(&txn, 1, &get(77)).await.unwrap(), "");
    let error = sql(&txn.clone(), 1, "UPDATE cells SET id = 77 WHERE id = 0").await.unwrap_err();
    assert!(error.to_string().contains("flows 0 and 1 of the owner"), "{error}");
}

#[tokio::test]
async fn flows_may_change_rows_of_their_own_whose_trigger_keeps_a_history() {
    let fleet = Fleet::start(2).await;
    let history = "CREATE TABLE history (n bigint);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN INSERT INTO history VALUES (NEW.n); RETURN NEW; END$$;
        CREATE TRIGGER note AFTER UPDATE ON cells FOR EACH ROW EXECUTE FUNCTION note()";
    fleet.alter(history).await;
    let txn = fleet.begin().await;
    for cell in 0..2 {
        sql(&txn.clone(), 1, &format!("UPDATE cells SET n = 5 WHERE id = {cell}")).await.unwrap();
    }
    txn.commit().await.unwrap();
    assert_eq!(fleet.commit("SELECT sum(n)::text FROM history").await.unwrap(), "10");
}
