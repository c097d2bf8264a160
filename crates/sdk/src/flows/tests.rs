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
    /// Of its call, in its caller's batch.
    place: u32,
}

#[derive(Default)]
struct World {
    calls: u64,
    rule: KeyRule,
}

impl Party {
    fn new(mut sender: Sender, call: Option<u64>, callers: Vec<u64>, tasks: Vec<u64>) -> Self {
        (0..3).for_each(|_| _ = sender.add_flow());
        Self { sender, call, callers, tasks, place: 0 }
    }

    fn owner() -> Self {
        Self::new(Sender::default(), None, vec![], vec![])
    }

    fn user(&self, flow: u32) -> User {
        User { origin: Origin::new(0, self.call.unwrap(), &self.callers, &self.tasks), flow }
    }
}

impl World {
    /// Creates a call, and sends it at once.
    fn send(&mut self, from: &mut Party, flow: u32) -> Party {
        let created_at = from.sender.create(flow);
        self.send_created(from, flow, created_at)
    }

    /// Sends a call as daemons would pass it on, and returns its handler.
    fn send_created(&mut self, from: &mut Party, flow: u32, created_at: u32) -> Party {
        self.calls += 1;
        let own = from.call.map(|it| handler_number(0, it));
        let callers = Vec::from_iter(from.callers.iter().copied().chain(own).take(CALLERS_MAX));
        let (labels, place) = from.sender.send(flow, created_at);
        let tasks = from.tasks.iter().copied().chain(labels).take(TASKS_MAX).collect();
        let sender = Sender::for_handler(callers.len());
        Party { place, ..Party::new(sender, Some(self.calls), callers, tasks) }
    }

    /// A call that returns before the next is made.
    fn call(&mut self, from: &mut Party, flow: u32) -> Party {
        let handler = self.send(from, flow);
        from.sender.end(flow, handler.place);
        handler
    }

    fn fan_out(&mut self, from: &mut Party) -> [Party; 2] {
        let handlers =
            [(); 2].map(|()| from.sender.create(0)).map(|at| self.send_created(from, 0, at));
        handlers.iter().for_each(|it| from.sender.end(0, it.place));
        handlers
    }

    fn overwrite(&mut self, handler: &Party) -> Result<(), String> {
        let checked = self.rule.check_overwrite(&handler.user(0), &Bytes::from("tea"));
        checked.map_err(|it| it.detail).and_then(|()| self.touch(handler, 0, Exclusive))
    }

    fn count_up(&mut self, handler: &Party) -> Result<(), String> {
        self.touch(handler, 0, Shared).and_then(|()| self.overwrite(handler))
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
fn one_flow_that_calls_in_turn_may_do_anything_at_any_depth() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    for (hops, mode) in [1, 3, 40, 1, 16, 17, 2].into_iter().zip([Shared, Exclusive].repeat(4)) {
        let handler = world.descend(&mut owner, hops);
        assert_eq!(handler.tasks.len(), usize::from(world.calls > 1));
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
    assert_eq!(world.touch(&after, 0, Exclusive), Ok(()));
}

#[test]
fn a_call_that_joins_one_without_a_label_is_of_its_batch() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let (mut one, mut other) = (world.send(&mut owner, 0), world.send(&mut owner, 0));
    let (first, second) = (world.call(&mut one, 0), world.call(&mut other, 0));
    world.touch(&second, 0, Exclusive).unwrap();
    assert!(world.touch(&first, 0, Shared).is_err());
    (0..2).for_each(|place| owner.sender.end(0, place));
    let after = world.descend(&mut owner, 2);
    assert_eq!(world.touch(&after, 0, Exclusive), Ok(()));
}

#[test]
fn a_call_that_joins_another_follows_one_that_had_returned_before_both() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let before = world.descend(&mut owner, 2);
    world.touch(&before, 0, Exclusive).unwrap();
    let (_, mut joiner) = (world.send(&mut owner, 0), world.send(&mut owner, 0));
    let reader = world.call(&mut joiner, 0);
    assert_eq!(world.touch(&reader, 0, Shared), Ok(()), "they ran in turn");
}

#[test]
fn any_number_of_calls_in_turn_pass_beside_a_slow_one_which_still_clashes() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let mut slow = world.send(&mut owner, 0);
    for _ in 0..1000 {
        let handler = world.descend(&mut owner, 2);
        assert_eq!(world.touch(&handler, 0, Exclusive), Ok(()));
    }
    let reader = world.call(&mut slow, 0);
    assert!(world.touch(&reader, 0, Shared).unwrap_err().starts_with(RACE));
}

#[test]
fn a_chain_of_second_calls_may_be_of_any_depth() {
    let (mut world, mut party) = (World::default(), Party::owner());
    for _ in 0..40 {
        let first = world.call(&mut party, 0);
        assert_eq!(world.touch(&first, 0, Exclusive), Ok(()));
        party = world.call(&mut party, 0);
    }
}

#[test]
fn no_call_overwrites_a_change_that_has_raced_with_its_flows_read() {
    for how in ["overlap", "is passed", "overlaps the write", "in turn", "reads again", "counts up"]
    {
        let (mut world, mut owner) = (World::default(), Party::owner());
        let early = (how == "is passed").then(|| owner.sender.create(0));
        let [read, change] = match how {
            "overlap" | "reads again" | "counts up" => world.fan_out(&mut owner),
            "overlaps the write" => [world.call(&mut owner, 0), world.send(&mut owner, 0)],
            _ => {
                let read = world.call(&mut owner, 0);
                let at = early.unwrap_or_else(|| owner.sender.create(0));
                let change = world.send_created(&mut owner, 0, at);
                owner.sender.end(0, change.place);
                [read, change]
            }
        };
        world.touch(&read, 0, Shared).unwrap();
        world.count_up(&change).unwrap();
        if how == "reads again" {
            let again = world.call(&mut owner, 0);
            world.touch(&again, 0, Shared).unwrap();
        }
        let write = world.call(&mut owner, 0);
        let written =
            if how == "counts up" { world.count_up(&write) } else { world.overwrite(&write) };
        let is_lost = matches!(how, "overlap" | "is passed" | "overlaps the write");
        assert_eq!(written.is_err(), is_lost, "{how}: {written:?}");
    }
}

#[test]
fn each_voter_is_a_flow_that_comes_after_those_of_the_owner() {
    let (mut world, mut owner) = (World::default(), Party::owner());
    let voter = |server| Party::new(Sender::for_voter(server), None, vec![], vec![]);
    let handler = world.call(&mut owner, 1);
    world.touch(&handler, 0, Exclusive).unwrap();
    for _ in 0..2 {
        let handler = world.call(&mut voter(1), 0);
        assert_eq!(world.touch(&handler, 0, Exclusive), Ok(()));
    }
    let handler = world.call(&mut voter(2), 0);
    assert!(world.touch(&handler, 0, Shared).unwrap_err().contains("two voters"));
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
        party.sender.create(1);
        world.send(&mut party, 1);
        party = world.send(&mut party, 1);
    }
    let (one, other) = (world.call(&mut party, 0), world.call(&mut party, 1));
    assert_eq!(one.tasks, other.tasks);
    world.touch(&one, 0, Shared).unwrap();
    assert!(world.touch(&other, 0, Exclusive).is_err());
}

proptest! {
    /// Each step sends a call, or lets one of those return that are outstanding.
    #[test]
    fn the_handlers_of_two_calls_clash_exactly_if_those_have_overlapped(
        steps in prop::collection::vec(any::<Option<prop::sample::Index>>(), 0..200),
    ) {
        let (mut world, mut owner, mut rule) = (World::default(), Party::owner(), Rule::default());
        let (mut uses, mut outstanding) = (Vec::new(), Vec::<(usize, u32)>::new());
        for step in steps {
            if let Some(index) = step.filter(|_| !outstanding.is_empty()) {
                owner.sender.end(0, outstanding.remove(index.index(outstanding.len())).1);
                continue;
            }
            // A burst, so that many are outstanding.
            for _ in 0..if outstanding.is_empty() { uses.len() % 30 + 1 } else { 1 } {
                let mut handler = world.send(&mut owner, 0);
                let new = rule.begin(&world.call(&mut handler, 0).user(0), Exclusive);
                for (number, old) in uses.iter().enumerate() {
                    let overlaps = outstanding.iter().any(|it| it.0 == number);
                    prop_assert_eq!(rule.clash(&new, old).is_some(), overlaps);
                }
                outstanding.push((uses.len(), handler.place));
                uses.push(new);
            }
        }
    }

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
