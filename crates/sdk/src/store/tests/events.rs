//! Events: their order, and who may delete them.

use amalgam_wire::store::{self, Acknowledge, Fetch, store_request::Kind};

use super::*;

impl Rig {
    fn publish(&mut self, txn: u64, event: &'static str) {
        self.attempt(txn, |it| it.publish("news", &event.into())).unwrap();
        assert_eq!(self.vote(txn), Vote::Recoverable);
    }

    fn fetch(&mut self) -> Vec<store::Event> {
        let reply = self.ask(99, 0, Kind::Fetch(Fetch { topic: "news".into(), held_after: None }));
        self.end(99, false);
        reply.events
    }

    fn fetch_data(&mut self) -> Vec<Bytes> {
        self.fetch().into_iter().map(|event| event.data).collect()
    }
}

fn acknowledging(event: &store::Event) -> Acknowledge {
    Acknowledge {
        topic: "news".into(),
        positions: vec![event.position.clone()],
        ..Default::default()
    }
}

#[test]
fn acknowledging_an_event_before_it_exists_does_not_hinder_its_publisher() {
    let [mut rig, mut twin] = [Durability::Recoverable; 2].map(Rig::new);
    twin.publish(1, "a");
    twin.end(1, true);
    rig.ask(2, 0, Kind::Acknowledge(acknowledging(&twin.fetch()[0])));
    rig.publish(1, "a");
    rig.end(1, true);
    assert_eq!(rig.vote(2), Vote::ReadOnly);
    assert_eq!(rig.fetch(), twin.fetch());
}

#[test]
fn events_keep_their_order_when_the_log_is_numbered_anew() {
    for is_in_doubt in [false, true] {
        let mut rig = Rig::new(Durability::Recoverable);
        (10..15).for_each(|txn| rig.commit(txn, &put("k", 1, 1)));
        rig.publish(1, "a");
        if !is_in_doubt {
            rig.end(1, true);
        }
        rig.log = vec![LogRecord { lsn: 0, ..rig.log.pop().unwrap() }];
        rig = rig.restarted();
        rig.end(1, true);
        rig.publish(2, "b");
        rig.end(2, true);
        assert_eq!(rig.fetch_data(), ["a", "b"]);
    }
}

#[test]
fn an_event_that_commits_after_later_ones_are_held_is_still_fetched() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.publish(1, "late");
    rig.publish(2, "held");
    rig.end(2, true);
    let hold = Acknowledge { receipts: vec!["r".into()], ..acknowledging(&rig.fetch()[0]) };
    rig.ask(3, 0, Kind::Acknowledge(hold));
    rig.end(3, true);
    assert_eq!(rig.fetch(), []);
    rig.end(1, true);
    assert_eq!(rig.fetch_data(), ["late"]);
}
