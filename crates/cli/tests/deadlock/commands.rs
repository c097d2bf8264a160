//! `amalgam waits` and `amalgam deadlocks`.

use serde_json::json;

use crate::yard::{Yard, ask, cycle_of, take};

#[tokio::test]
async fn waits_are_followed_across_hosts() {
    let yard = Yard::start().await;
    assert_eq!(yard.run(&["waits"]).await, "nobody is waiting\n");
    let txns = yard.begin().await;
    let [a, b, c, d] = &txns;
    take(a, "4 north write x").await;
    take(b, "3 south write \"y\"").await;
    yard.block(b, "4 north read x").await;
    yard.block(c, "3 south write \"y\"").await;
    yard.block(d, "3 south read \"y\"").await;
    let [a, b, c, d] = txns.each_ref().map(|txn| txn.unproved_id().to_string());

    let from_c = format!(
        "{c} waits at host 3, south, \"\\\"y\\\"\" for {b}\n{b} waits at host 4, north, \"x\" for {a}\n"
    );
    assert_eq!(yard.run(&["waits", &c]).await, from_c);
    let last = json!({
        "waiter": d, "host": 3, "server": "south", "key": "\\\"y\\\"", "waits_for": [b], "behind": c
    });
    assert_eq!(yard.json(&["waits", &d]).await[0], last);
    let dot = format!(
        "digraph waits {{\n  \"{b}\" -> \"{a}\" [label=\"host 4, north\\nx\", style=solid]\n}}\n"
    );
    assert_eq!(yard.run(&["waits", &b, "--format", "dot"]).await, dot);
}

#[tokio::test]
async fn a_deadlock_is_remembered_wherever_its_victim_was_born() {
    let yard = Yard::start().await;
    let [_, _, old, young] = yard.begin().await;
    take(&old, "1 north write a").await;
    take(&young, "4 north write b").await;
    let _survivor = ask(&old, "4 north write b");
    cycle_of(ask(&young, "1 north write a")).await;
    let (old, young) = (old.id().to_string(), young.id().to_string());

    let story = format!(
        "{young} was aborted:\n  {young} waits at host 1, north, \"a\" for {old}\n  \
         {old} waits at host 4, north, \"b\" for {young}\n"
    );
    assert_eq!(yard.run(&["deadlocks"]).await.split_once(" s ago, ").unwrap().1, story);
    assert_eq!(yard.json(&["deadlocks"]).await[0]["cycle"][1]["waiter"], old);
    let dot = yard.run(&["deadlocks", "--format", "dot"]).await;
    assert!(dot.contains(&format!("\"{young}\" [color=red]")), "{dot}");
}
