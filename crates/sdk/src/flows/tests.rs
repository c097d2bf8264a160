//! Senders label their calls, and one server's rule judges them.

use amalgam_wire::flows::{CALLERS_MAX, TASKS_MAX, handler_number};
use bytes::Bytes;
use proptest::prelude::*;

use super::*;
use crate::{
    locks::Mode::{self, Add, Exclusive, Shared},
    store::KeyRange,
};

/// An owner or a handler, with three flows.
#[derive(Clone)]
struct Party {
    sender: Sender,
    call: Option<u64>,
    callers: Vec<u64>,
    tasks: Vec<u64>,
}

#[derive(Default)]
struct World {
    calls: u64,
    rule: KeyRule,
}

impl Party {
    fn new(mut sender: Sender, call: Option<u64>, callers: Vec<u64>, tasks: Vec<u64>) -> Self {
        (0..3).for_each(|_| _ = sender.add_flow());
        Self { sender, call, callers, tasks }
    }

    fn owner() -> Self {
        Self::new(Sender::default(), None, vec![], vec![])
    }

    fn user(&self, flow: u32) -> User {
        User { origin: Origin::new(0, self.call.unwrap(), &self.callers, &self.tasks), flow }
    }
}

impl World {
    /// Sends a call as daemons would pass it on, and returns its handler.
    fn send(&mut self, from: &mut Party, flow: u32) -> Party {
        self.calls += 1;
        let own = from.call.map(|it| handler_number(0, it));
        let callers = Vec::from_iter(from.callers.iter().copied().chain(own).take(CALLERS_MAX));
        let tasks = from.tasks.iter().copied().chain(from.sender.send(flow, false));
        let sender = Sender::for_handler(self.calls, callers.len());
        Party::new(sender, Some(self.calls), callers, tasks.take(TASKS_MAX).collect())
    }

    /// A call that overlaps with none.
    fn call(&mut self, from: &mut Party, flow: u32) -> Party {
        from.sender.create(flow);
        let handler = self.send(from, flow);
        from.sender.end(flow);
        handler
    }

    fn fan_out(&mut self, from: &mut Party) -> [Party; 2] {
        (0..2).for_each(|_| from.sender.create(0));
        let handlers = [(); 2].map(|()| self.send(from, 0));
        (0..2).for_each(|_| from.sender.end(0));
        handlers
    }

    /// The handler at the end of a chain of so many calls.
    fn descend(&mut self, from: &mut Party, hops: usize) -> Party {
        let first = self.call(from, 0);
        (1..hops).fold(first, |mut it, _| self.call(&mut it, 0))
    }

    fn touch(&mut self, handler: &Party, flow: u32, mode: Mode) -> Result<(), String> {
        self.rule.note(&handler.user(flow), &Bytes::from("tea"), mode).map_err(|it| it.detail)
    }
}

#[test]
fn one_flow_that_calls_in_turn_has_no_labels_and_may_do_anything_at_any_depth() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    for (hops, mode) in [1, 3, 40, 1, 16, 17, 2].into_iter().zip([Shared, Exclusive].repeat(4)) {
        let handler = world.descend(&mut owner, hops);
        assert_eq!(handler.tasks, []);
        assert_eq!(world.touch(&handler, 0, mode), Ok(()));
    }
}

#[test]
fn two_flows_share_a_key_only_to_read_it_or_only_to_add_to_it() {
    for first in [Shared, Add, Exclusive] {
        for second in [Shared, Add, Exclusive] {
            let (mut world, mut owner) = (World::default(), Party::owner());
            let (one, other) = (world.call(&mut owner, 0), world.call(&mut owner, 2));
            world.touch(&one, 0, first).unwrap();
            let passes = world.touch(&other, 0, second).is_ok();
            assert_eq!(passes, first == second && first != Exclusive, "{first:?} {second:?}");
        }
    }
}

#[test]
fn the_veto_names_both_flows_the_key_and_the_way_out() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let handler = world.call(&mut owner, 0);
    world.touch(&handler, 1, Shared).unwrap();
    let veto = world.touch(&handler, 2, Exclusive).unwrap_err();
    for part in ["flows 1 and 2 of a handler at depth 1", "\"tea\"", "`shared()`"] {
        assert!(veto.contains(part), "{veto}");
    }
}

#[test]
fn the_handlers_of_one_batch_are_flows_but_those_before_and_after_it_are_not() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let before = world.descend(&mut owner, 2);
    world.touch(&before, 0, Exclusive).unwrap();
    for _ in 0..2 {
        let [mut one, mut other] = world.fan_out(&mut owner);
        let (first, second) = (world.call(&mut one, 0), world.call(&mut other, 0));
        world.touch(&first, 0, Exclusive).unwrap();
        assert!(world.touch(&second, 0, Shared).unwrap_err().starts_with(RACE));
    }
    let after = world.descend(&mut owner, 2);
    assert_eq!((world.touch(&after, 0, Exclusive), after.tasks), (Ok(()), vec![]));
}

#[test]
fn a_call_that_joins_one_without_a_label_is_of_its_batch() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let (mut one, mut other) = (world.send(&mut owner, 0), world.send(&mut owner, 0));
    let (first, second) = (world.call(&mut one, 0), world.call(&mut other, 0));
    world.touch(&second, 0, Exclusive).unwrap();
    assert!(world.touch(&first, 0, Shared).is_err());
    (0..2).for_each(|_| owner.sender.end(0));
    let after = world.descend(&mut owner, 2);
    assert_eq!(world.touch(&after, 0, Exclusive), Ok(()));
}

// Known issue: journal/bugs/late-joining-call-clashes-with-an-earlier-one.md
#[test]
#[should_panic(expected = "they ran in turn")]
fn a_call_that_joins_another_follows_one_that_had_returned_before_both() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let before = world.descend(&mut owner, 2);
    world.touch(&before, 0, Exclusive).unwrap();
    let (_, mut joiner) = (world.send(&mut owner, 0), world.send(&mut owner, 0));
    let reader = world.call(&mut joiner, 0);
    assert_eq!(world.touch(&reader, 0, Shared), Ok(()), "they ran in turn");
}

#[test]
fn a_scan_clashes_with_another_flows_change_in_its_range_in_either_order() {
    for (prefix, scans_first) in [("t", true), ("t", false), ("r", true), ("r", false)] {
        let (mut world, mut owner) = (World::default(), Party::owner());
        let (handler, range) = (world.call(&mut owner, 0), KeyRange::default());
        let range = range.with_prefix(prefix.as_bytes());
        let passes = [scans_first, !scans_first].into_iter().all(|scans| match scans {
            true => world.rule.note_scan(&handler.user(0), &range).is_ok(),
            false => world.touch(&handler, 1, Add).is_ok(),
        });
        assert_eq!(passes, prefix == "r");
    }
}

#[test]
fn flows_that_are_too_deep_to_tell_apart_clash() {
    for hops in 14..20 {
        let (mut world, mut owner) = (World::default(), Party::owner());
        let mut deep = world.descend(&mut owner, hops);
        let (one, other) = (world.call(&mut deep, 0), world.call(&mut deep, 1));
        world.touch(&one, 0, Shared).unwrap();
        assert!(world.touch(&other, 0, Exclusive).is_err(), "{hops}");
    }
}

#[test]
fn flows_whose_labels_were_dropped_clash() {
    let (mut world, mut party) = (World::default(), Party::owner());
    while party.tasks.len() < TASKS_MAX {
        (0..2).for_each(|_| party.sender.create(1));
        world.send(&mut party, 1);
        party = world.send(&mut party, 1);
    }
    let (one, other) = (world.call(&mut party, 0), world.call(&mut party, 1));
    assert_eq!(one.tasks, other.tasks);
    world.touch(&one, 0, Shared).unwrap();
    assert!(world.touch(&other, 0, Exclusive).is_err());
}

proptest! {
    /// Each step is a call by a flow of the owner, which goes on by a flow of that handler.
    #[test]
    fn forgetting_replaced_uses_changes_no_verdict(
        steps in prop::collection::vec((0..2u32, 0..2u32, any::<bool>(), 0..3usize), 0..12),
    ) {
        let (mut world, mut owner) = (World::default(), Party::owner());
        let (mut rule, mut all, mut relay) = (Rule::default(), Vec::new(), None);
        for (outer, inner, is_new, mode) in steps {
            let kept = relay.take().filter(|_| !is_new);
            let relay = relay.insert(kept.unwrap_or_else(|| world.call(&mut owner, outer)));
            let (handler, mode) = (world.call(relay, inner), [Shared, Add, Exclusive][mode]);
            let new = rule.begin(&handler.user(0), mode);
            let clashes = all.iter().any(|old| rule.clash(&new, old).is_some());
            prop_assert_eq!(world.touch(&handler, 0, mode).is_err(), clashes);
            all.extend((!clashes).then_some(new));
        }
    }
}
