//! The delays and the slices are what was asked for.

use std::time::{Duration, Instant};

use rand::{SeedableRng, rngs::SmallRng};

use super::{network::DelayLine, *};
use crate::report::Latency;

fn is_near(actual: u64, expected: u64) -> bool {
    actual.abs_diff(expected) * 10 < expected
}

#[test]
fn two_ways_add_up_to_the_round_trip() {
    for (text, p50_us, p99_us) in [("2", 2000, 2000), ("2,5", 2000, 5000), ("3,30", 3000, 30_000)] {
        let (one_way, rng) =
            (text.parse::<Spread>().unwrap().half(), &mut SmallRng::seed_from_u64(1));
        let trips = (0..100_000).map(|_| one_way.draw(rng) + one_way.draw(rng));
        let trips: Latency = trips.map(|trip| trip.as_micros() as u64).collect();
        assert!(is_near(trips.p50_us, p50_us) && is_near(trips.p99_us, p99_us), "{trips:?}");
    }
    assert!(["", "0", "5,2", "1,x", "inf", "NaN"].iter().all(|it| it.parse::<Spread>().is_err()));
}

#[test]
fn a_packet_passes_those_of_other_connections_only() {
    let (mut line, start) = (DelayLine::new("2,20".parse().unwrap(), 1), Instant::now());
    for number in 0..200 {
        let mut packet = [number % 2; 25];
        packet[24] = number;
        line.push(&packet, start + Duration::from_micros(100) * number.into());
    }
    assert!(line.pop_due(start).is_none() && line.time_to_next(start).is_some());
    let arrived = std::iter::from_fn(|| line.pop_due(start + Duration::from_secs(60)));
    let numbers: Vec<_> = arrived.map(|packet| packet[24]).collect();
    assert!(numbers.len() == 200 && !numbers.is_sorted());
    assert!([0, 1].into_iter().all(|own| numbers.iter().filter(|&it| it % 2 == own).is_sorted()));
}

#[test]
fn slices_take_their_share_and_none_is_over_half_a_second() {
    let slices: Slices = "0-3:30/5,400".parse().unwrap();
    let (lost, kept): (Vec<_>, Vec<_>) = slices.turns().take(100_000).unzip();
    let [lost_us, kept_us] =
        [&lost, &kept].map(|it| it.iter().sum::<Duration>().as_micros() as u64);
    assert!(is_near(lost_us * 1000 / (lost_us + kept_us), 300));
    assert_eq!(lost.iter().max(), Some(&Duration::from_millis(500)));
    assert!(["0-3", "0:30", "0:100/5", "3-0:30/5"].iter().all(|it| it.parse::<Slices>().is_err()));
}
