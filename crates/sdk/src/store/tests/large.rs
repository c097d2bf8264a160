//! Large values, and values that arrive in pieces.

use super::*;

impl Rig {
    /// Takes a step that waits for the log at most.
    fn paced(&mut self, txn: u64, step: impl Fn(&mut Attempt) -> Result<(), Stop>) {
        while let Err(stop) = self.attempt(txn, &step) {
            assert_eq!((stop, self.forcing), (Stop::Wait(Hurdle::Log(id(txn))), true));
            self.finish_force();
        }
    }
}

static KEY: Bytes = Bytes::from_static(b"a");

#[test]
fn an_append_that_is_in_doubt_keeps_readers_and_scans_out_after_a_restart() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.commit(1, &put("a", 1, 5000));
    rig.paced(2, |it| it.append(&KEY, &"more".into()));
    rig.vote(2);
    let mut rig = rig.restarted();
    assert!(matches!(rig.attempt(3, |it| it.size(&KEY)), Err(Stop::Wait(_))));
    assert!(matches!(rig.scan(4, KeyRange::default()), Err(Stop::Wait(_))));
    rig.end(2, true);
    assert_eq!(rig.attempt(3, |it| it.size(&KEY)), Ok(Some(5004)));
}

#[test]
fn a_large_write_that_is_given_up_commits_whole_or_not_at_all() {
    for (forces, vote) in [(0, Vote::Abort), (38, Vote::Recoverable), (50, Vote::Recoverable)] {
        let (mut rig, value) = (Rig::new(Durability::Recoverable), vec![7; 10 << 20].into());
        rig.paced(1, |it| it.put(&KEY, Some(&value)));
        assert_eq!(rig.attempt(1, |it| it.keep_pace()), Err(Stop::Wait(Hurdle::Log(id(1)))));
        (0..forces).for_each(|_| rig.finish_force());
        assert_eq!(rig.vote(1), vote);
        rig.end(1, vote != Vote::Abort);
        let found = rig.restarted().attempt(2, |it| it.get(&KEY, Mode::Shared)).unwrap();
        assert!(found == (vote != Vote::Abort).then_some(value));
    }
}

#[test]
fn a_write_past_a_limit_or_to_a_reserved_key_is_rejected_and_changes_nothing() {
    let zeros = |len| Bytes::from(vec![0; len]);
    let mut rig = Rig::new(Durability::Recoverable);
    rig.commit(1, &put("a", 1, 1));
    let results = rig.attempt(2, |it| {
        [
            it.put(&KEY, Some(&zeros(VALUE_BYTES_MAX + 1))),
            it.append(&KEY, &zeros(VALUE_BYTES_MAX)),
            it.put(&zeros(ENTRY_BYTES_MAX + 1), None),
            it.append(&zeros(1025), &KEY),
            it.put(&keys::RESERVED.into(), Some(&KEY)),
            it.publish("topic", &zeros((256 << 10) + 1)),
        ]
    });
    assert!(results.iter().all(|it| matches!(it, Err(Stop::Rejected(_)))), "{results:?}");
    assert_eq!(rig.vote(2), Vote::ReadOnly);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn values_of_any_size_agree_with_a_plain_map_through_aborts_checkpoints_and_crashes(
        steps in prop::collection::vec((
            prop::sample::select(vec!["", "a", "a\0"]),
            0..12u8,
            prop::sample::select(vec![0, 1, 200, 4095, 4096, 70_000, 256 << 10, 512 << 10, 700_000]),
            any::<usize>(),
        ), 40),
    ) {
        let noise: Bytes = (0..800_000u32).map(|it| (it.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
        let (mut rig, mut txn) = (Rig::new(Durability::Recoverable), 0);
        let (mut committed, mut seen) = (BTreeMap::<Bytes, Bytes>::new(), BTreeMap::new());
        for (key, kind, len, chance) in steps {
            let (key, bytes) = (Bytes::from(key), noise.slice(chance % 1000..).slice(..len));
            match kind {
                0 => {
                    rig.paced(txn, |it| it.put(&key, None));
                    seen.remove(&key);
                }
                1..3 => {
                    rig.paced(txn, |it| it.put(&key, Some(&bytes)));
                    seen.insert(key.clone(), bytes);
                }
                3..8 => {
                    rig.paced(txn, |it| it.append(&key, &bytes));
                    let value = seen.entry(key.clone()).or_default();
                    *value = [&value[..], &bytes].concat().into();
                }
                8 => rig.tell(CheckpointWanted {}),
                _ => {
                    prop_assert_ne!(rig.vote(txn), Vote::Abort);
                    rig = rig.restarted();
                    rig.end(txn, kind > 9);
                    if kind > 9 { committed = seen.clone() } else { seen = committed.clone() }
                    txn += 1;
                }
            }
            rig.paced(txn, |it| it.keep_pace());
            let value = seen.get(&key);
            let offset = chance % (value.map_or(0, Bytes::len) + 2);
            let slice = value.map(|it| it.slice(offset.min(it.len())..(offset + len).min(it.len())));
            prop_assert!(rig.attempt(txn, |it| it.get_slice(&key, offset, len)) == Ok(slice));
            prop_assert_eq!(rig.attempt(txn, |it| it.size(&key)), Ok(value.map(Bytes::len)));
            prop_assert!(rig.scan(txn, KeyRange::default()).unwrap().into_iter().eq(seen.clone()));
        }
        seen.keys().for_each(|key| rig.paced(txn, |it| it.put(key, None)));
        rig.vote(txn);
        rig.end(txn, true);
        prop_assert!(rig.machine.values().is_empty(), "a piece was left behind");
    }
}
