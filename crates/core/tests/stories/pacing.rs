//! Paced links, and the work that passes them. The owner is on host 0, and the store on host 8, which the next hosts guard.

use std::time::Duration;

use amalgam_core::{Input, Time};
use amalgam_wire::{
    HostId, Outcome,
    peer::Message,
    replica::{Body, GroupMessage},
};

use crate::stage::{Process, Stage, replicas};

fn warm() -> (Stage, Process, Process) {
    let mut stage = Stage::new(16);
    let (owner, store) = (stage.owner(0), stage.server(8, "store"));
    stage.warm_up(owner, &[store]);
    (stage, owner, store)
}

/// Host 8's latest round trips to its guardians have all taken this long.
fn time_links(stage: &mut Stage, round_trip_ms: u32) {
    for _ in 0..48 {
        stage.pass_ms(1);
        let echo_us = Some((stage.now.0 as u32).wrapping_sub(round_trip_ms * 1000));
        for guardian in 9..8 + replicas() {
            let message = GroupMessage { group: 8, echo_us, ..GroupMessage::default() };
            stage.input(8, Input::Message(guardian, message.into()));
        }
    }
}

/// Host 8's packets have queued, and the pacing has put an end to that.
fn paced() -> (Stage, Process, Process) {
    let (mut stage, owner, store) = warm();
    [0, 10, 0].into_iter().for_each(|it| time_links(&mut stage, it));
    (stage, owner, store)
}

/// A first call uses up the links' packets of this interval.
fn use_links(stage: &mut Stage, store: Process) {
    let other = stage.owner(0);
    stage.write_once(other, store);
    assert_eq!(stage.returned(other), Ok(()));
}

/// The host's loop has long waited for a core for this share of its time.
fn starve(stage: &mut Stage, host: HostId, share: f32) {
    stage.pass_ms(3000);
    let now = stage.now;
    stage.host(host).note_wait_for_core(Time(now.0 - 3_000_000), Duration::ZERO);
    stage.host(host).note_busy(Time(now.0 - 3_000_000), Duration::ZERO);
    stage.host(host).note_busy(now, Duration::from_secs(2));
    stage.host(host).note_wait_for_core(now, Duration::from_secs(3).mul_f32(share));
}

#[test]
fn a_host_that_waits_for_cores_paces_its_links_unless_they_are_quicker_than_the_interval() {
    for (share, round_trip_ms, is_paced) in [(0.5, 1, true), (0.05, 1, false), (0.5, 0, false)] {
        let (mut stage, owner, store) = warm();
        starve(&mut stage, 8, share);
        time_links(&mut stage, round_trip_ms);
        use_links(&mut stage, store);
        stage.write_once(owner, store);
        assert_eq!(stage.next(owner).is_none(), is_paced);
        assert_eq!(stage.counter(8, "returns_proved_first") > 0, is_paced);
        if is_paced {
            stage.pass_ms(round_trip_ms.into());
            assert_eq!(stage.returned(owner), Ok(()));
        }
    }
}

#[test]
fn a_host_that_waits_for_cores_tells_its_guardians_until_it_no_longer_does() {
    let (mut stage, owner, store) = warm();
    for (share, asked_ms) in [(0.2, Some(2)), (0.5, Some(4)), (0.0, None)] {
        starve(&mut stage, 8, share);
        stage.lose(|from, _, it| from == 8 && matches!(it, Message::Replica(_)));
        let txn = stage.write_once(owner, store);
        let Some((_, _, Message::Replica(sent))) = stage.lost.first() else { panic!("no entry") };
        assert_eq!(sent.interval_ms, asked_ms);
        stage.deliver_lost();
        assert_eq!(stage.returned(owner), Ok(()));
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert!(stage.ended(store));
    }
}

#[test]
fn a_host_paces_its_links_to_peers_that_ask_for_it() {
    for interval_ms in [Some(1), None] {
        let (mut stage, owner, store) = warm();
        time_links(&mut stage, 1);
        use_links(&mut stage, store);
        for guardian in 9..8 + replicas() {
            let message =
                GroupMessage { group: 8, sent_us: Some(1), interval_ms, ..GroupMessage::default() };
            stage.input(8, Input::Message(guardian, message.into()));
        }
        stage.write_once(owner, store);
        if interval_ms.is_some() {
            assert_eq!(stage.next(owner), None);
            stage.pass_ms(1);
        }
        assert_eq!(stage.returned(owner), Ok(()));
    }
}

#[test]
fn a_paced_host_sends_a_return_only_once_its_guardians_have_proved_it() {
    let (mut stage, owner, store) = paced();
    stage.lose(|from, to, _| from == 8 && to > 9);
    stage.write_once(owner, store);
    stage.pass_ms(100);
    assert_eq!(stage.next(owner), None, "one guardian is no proof");
    stage.hang_disks(8..14);
    stage.deliver_lost();
    assert_eq!(stage.returned(owner), Ok(()));
    assert_eq!(stage.counter(8, "returns_proved_first"), 1);
}

#[test]
fn a_paced_host_sends_its_entries_together_and_needs_no_word_to_the_caller() {
    let (mut stage, owner, store) = paced();
    stage.lose(|from, to, it| from > 8 && to == 0 && matches!(it, Message::Witnessed(_)));
    use_links(&mut stage, store);
    let (others, began) = ([(); 4].map(|()| stage.owner(0)), stage.now);
    others.into_iter().for_each(|it| _ = stage.write_once(it, store));
    let txn = stage.write_once(owner, store);
    while stage.counter(8, "returns_proved_first") == 1 {
        stage.pass_ms(1);
    }
    assert_eq!(stage.counter(8, "returns_proved_first"), 6);
    assert!(stage.now.since(began) <= Duration::from_millis(4) && stage.lost.is_empty());
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_transaction_that_has_waited_for_a_lock_passes_the_pacing_unless_the_queue_still_stands() {
    for (round_trip_ms, passes) in [(0, true), (50, false)] {
        let (mut stage, owner, store) = paced();
        time_links(&mut stage, round_trip_ms);
        use_links(&mut stage, store);
        stage.contended.push(store);
        stage.write_once(owner, store);
        assert_eq!(stage.next(owner).is_some(), passes);
    }
}

#[test]
fn the_pacing_ends_by_itself() {
    let (mut stage, owner, store) = paced();
    stage.pass_ms(5000);
    use_links(&mut stage, store);
    stage.write_once(owner, store);
    assert_eq!(stage.returned(owner), Ok(()));
    assert_eq!(stage.counter(8, "returns_proved_first"), 0);
}

#[test]
fn a_least_interval_paces_links_on_which_nothing_has_ever_queued() {
    let interval = Duration::from_millis(3);
    let mut stage = Stage::with(16, |config| config.packet_interval = interval);
    let (owner, store) = (stage.owner(0), stage.server(8, "store"));
    // Even a first transaction needs time to pass.
    let first = stage.write_once(owner, store);
    stage.pass_ms(100);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, first);
    stage.pass_ms(5000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(store));
    stage.lose(|from, to, it| from > 8 && to == 0 && matches!(it, Message::Witnessed(_)));
    use_links(&mut stage, store);
    let txn = stage.write_once(owner, store);
    stage.pass_ms(2);
    assert_eq!(stage.next(owner), None, "its entry waits for the end of the interval");
    stage.pass_ms(1);
    assert_eq!(stage.returned(owner), Ok(()));
    assert!(stage.lost.is_empty(), "no guardian has sent the caller a word");
    stage.commit(owner, txn);
    stage.pass_ms(6);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn the_guardians_that_rest_also_get_the_entry_of_a_contended_transaction() {
    for is_contended in [false, true] {
        let (mut stage, owner, store) = warm();
        let local = stage.owner(8);
        (0..20).for_each(|_| _ = stage.transact(local, &[store]));
        stage.contended.extend(is_contended.then_some(store));
        stage.lose(|from, _, it| {
            from == 8
                && matches!(it, Message::Replica(it) if matches!(it.body, Some(Body::Append(_))))
        });
        stage.write_once(owner, store);
        let reached = std::collections::BTreeSet::from_iter(stage.lost.iter().map(|it| it.1));
        assert_eq!(
            reached.len() as u32,
            if is_contended { replicas() - 1 } else { replicas() / 2 }
        );
    }
}
