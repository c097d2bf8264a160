//! One guardian, and a script in place of the others: for races too narrow for chance to find.

use amalgam_core::{
    Config, Outbox, Output, Placement, Time, log::MemoryStorage, replica::Replicas,
};
use amalgam_wire::{
    HostId, Outcome, TxnId,
    peer::Message,
    record::{Decided, RecordFrame},
    replica::{
        Append, Batch, Body, Entry, GroupMessage, Holding, LogCopy, Part, Poll, Position, Pulled,
    },
};
use prost::Message as _;

const NOW: Time = Time(1 << 40);

/// Host 3, as the last replica of host 0's log.
struct Guardian {
    replicas: Replicas,
    storage: MemoryStorage,
    out: Outbox,
    said: Vec<GroupMessage>,
}

impl Guardian {
    fn past_the_gate() -> Self {
        let mut config = Config::new(3, Placement::ring(4, 4));
        (config.segment_bytes, config.force_pace) = (8 << 10, std::time::Duration::ZERO);
        let mut storage = MemoryStorage::new();
        Replicas::init(&config, &mut storage).unwrap();
        let replicas = Replicas::recover(&config, &mut storage, NOW, 0).unwrap();
        let mut guardian = Self { replicas, storage, out: Outbox::default(), said: Vec::new() };
        guardian.settle();
        (0..3).for_each(|host| guardian.hear(host, 1, Holding::default()));
        guardian
    }

    fn hear(&mut self, from: HostId, term: u64, body: impl Into<Body>) {
        let message = GroupMessage { term, body: Some(body.into()), ..self.said[0].clone() };
        self.replicas.handle_message(NOW, from, message, &mut self.out);
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            self.replicas.flush(NOW, &mut self.out);
            match self.out.poll() {
                None => return,
                Some(Output::Message(_, Message::Replica(message))) => {
                    self.said.extend(Some(message).filter(|message| message.group == 0));
                }
                Some(Output::Disk(request)) => {
                    let reply = request.execute(&mut self.storage);
                    self.replicas.handle_disk(NOW, reply, &mut self.out);
                }
                Some(other) => panic!("{other:?}"),
            }
        }
    }
}

fn pulled(id: u64, tail: Append) -> Pulled {
    let copy = LogCopy { tail, snapshot: None }.encode_to_vec();
    let (whole_len, whole_checksum) = (copy.len() as u64, crc32c::crc32c(&copy));
    Pulled {
        id,
        part: Part { offset: 0, bytes: copy.into(), whole_len, whole_checksum },
        timing: None,
    }
}

#[test]
fn a_log_that_ends_in_a_later_term_but_lacks_a_committed_entry_is_left_alone() {
    let entry = |term| Entry { term, ..Entry::default() };
    for (term, index) in [(3, 1), (3, 2)] {
        let mut guardian = Guardian::past_the_gate();

        // Host 2 won term 4, and has committed two entries of term 2 with the help of others.
        let entries = vec![entry(2), entry(2)];
        guardian.hear(2, 4, Append { entries, commit: 3, ..Append::default() });

        // Host 1 had won term 3 without both, and got no further.
        let last = Position { term, index };
        guardian.hear(1, 4, Holding { last, ..Holding::default() });
        let Some(Body::Pull(pull)) = guardian.said.pop().unwrap().body else { panic!("no pull") };
        guardian.hear(1, 4, pulled(pull.id, Append { after: last, ..Append::default() }));
        assert_eq!(guardian.replicas.ledger(0).unwrap().term(), 2);
    }
}

#[test]
fn a_copy_does_not_replace_what_the_leader_counts_as_matched() {
    let txn = TxnId { birth: 0, term: 2, sequence: 1 };
    let records = vec![RecordFrame { record: Some(Decided { txn, ..Decided::default() }.into()) }];
    let decision = Batch { records, ..Batch::default() }.encode_to_vec().into();
    let opening = |term| Entry { term, ..Entry::default() };
    let log = |entries| Append { entries, ..Append::default() };
    let mut guardian = Guardian::past_the_gate();

    // Host 1 won term 3 without the decision, and got no further. The guardian starts to pull.
    guardian.hear(1, 3, Holding { last: Position { term: 3, index: 2 }, ..Holding::default() });
    let Some(Body::Pull(pull)) = guardian.said.pop().unwrap().body else { panic!("no pull") };

    // Host 2 wins term 4 with the decision. Its first append is cut short before its own entry.
    guardian.hear(2, 4, log(vec![opening(2), Entry { batch: decision, ..opening(2) }]));

    // The copy arrives, and is the better log.
    guardian.hear(1, 3, pulled(pull.id, log(vec![opening(2), opening(3)])));

    // Host 2 has committed the decision, and believes that the guardian holds it.
    guardian.hear(2, 4, Poll { round: 1, commit: 2, ..Poll::default() });
    assert_ne!(guardian.replicas.ledger(0).unwrap().outcome(txn), Outcome::Aborted);
}
