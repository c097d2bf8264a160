//! Parallel calls of one transaction whose statements interleave.

use amalgam::{Bytes, Result, flows::RACE};
use amalgam_postgres::Sql;
use tokio::sync::watch;

use crate::fleet::{Fleet, bump, sql};

/// Runs the statements in this order, each in the first or in the second of two parallel calls. Gives the veto, if any.
async fn interleave(
    fleet: &Fleet,
    turn: &watch::Sender<usize>,
    steps: &[(usize, &str)],
) -> Option<String> {
    let script = |call| {
        let own = steps.iter().enumerate().filter(|(_, step)| step.0 == call);
        String::from_iter(own.map(|(number, step)| format!("{number} {}\n", step.1)))
    };
    turn.send_replace(0);
    let (txn, scripts) = (fleet.begin().await, [script(0), script(1)]);
    let ended = tokio::try_join!(sql(&txn, 1, &scripts[0]), sql(&txn, 1, &scripts[1]));
    ended.err().map(|it| it.to_string())
}

/// Each line of a request has the number of its turn.
async fn take_turns(mut txn: Sql, request: Bytes, turn: watch::Sender<usize>) -> Result<Bytes> {
    for (number, text) in
        str::from_utf8(&request).unwrap().lines().filter_map(|it| it.split_once(' '))
    {
        turn.subscribe().wait_for(|it| it.to_string() == number).await.unwrap();
        match text.strip_prefix("unlocked ") {
            Some(text) => txn.unlocked().execute(text, &[]).await?,
            None => txn.execute(text, &[]).await?,
        };
        turn.send_modify(|it| *it += 1);
    }
    Ok(Bytes::new())
}

async fn assert_vetoes(cases: &[(&[(usize, &str)], bool)]) {
    let (mut fleet, turn) = (Fleet::start(2).await, watch::Sender::new(0));
    fleet.alter("CREATE FUNCTION choose() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.tenant = b; END'").await;
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    let shared = turn.clone();
    let handler = move |txn, request| take_turns(txn, request, shared.clone());
    let (socket, database) = (fleet.cluster.socket(1), fleet.database(1));
    tokio::spawn(async move { amalgam_postgres::serve(socket, "db", database, handler).await });
    fleet.wait_for_servers(1, 2).await;
    for &(steps, is_vetoed) in cases {
        let veto = interleave(&fleet, &turn, steps).await;
        assert_eq!(
            veto.as_ref().map(|it| it.contains(RACE)),
            is_vetoed.then_some(true),
            "{steps:?}: {veto:?}"
        );
    }
}

#[tokio::test]
async fn writes_that_show_nothing_may_not_interleave_as_no_order_of_their_calls_would() {
    let set = |cell, value| format!("UPDATE cells SET n = {value} WHERE id = {cell}");
    let copy = "UPDATE cells SET n = n + (SELECT n FROM cells WHERE id = 1) WHERE id = 2";
    let (deposit, empty) = (&*bump(1), &*set(1, 0));
    assert_vetoes(&[
        (&[(0, copy), (1, deposit), (0, empty)], true),
        (
            &[
                (0, "INSERT INTO cells SELECT 20, n FROM cells WHERE id = 1"),
                (1, deposit),
                (0, empty),
            ],
            true,
        ),
        (&[(0, &set(1, 5)), (1, &set(1, 6)), (1, &set(2, 6)), (0, &set(2, 5))], true),
        (&[(0, deposit), (1, empty), (0, deposit)], true),
        (&[(0, deposit), (1, deposit), (0, deposit)], false),
        (&[(0, &set(1, 5)), (1, &set(1, 6)), (0, &set(2, 5)), (1, &set(2, 6))], false),
    ])
    .await;
}

#[tokio::test]
async fn no_call_goes_on_under_another_calls_settings() {
    let (own, work) = ("SET LOCAL app.tenant = a", &*bump(0));
    assert_vetoes(&[
        (&[(0, own), (1, "SET LOCAL app.tenant = b"), (0, work)], true),
        (&[(0, own), (1, "SELECT set_config('app.tenant', 'b', true)"), (0, work)], true),
        (&[(0, own), (1, "unlocked SELECT choose()"), (0, work)], true),
        (&[(0, work), (1, "SET LOCAL ROLE clerk"), (0, work)], true),
        (&[(0, own), (1, own), (0, work), (1, work)], false),
    ])
    .await;
}
