//! Plays many seeds. The long runs are started by hand:
//!
//! ```sh
//! SEEDS=0..1000000 cargo test -p amalgam-models chosen_seeds -- --ignored --nocapture
//! SEEDS=0..50000 WITHOUT=Accounting,Mark cargo test ...    # with rules removed
//! SEEDS=1234 WITHOUT=Accounting cargo test ...             # the story of one seed
//! ```

use std::{env, ops::Range, thread};

use super::{
    env::FIRST_SEED_OF_SIX,
    history::Counts,
    judge::Violation,
    rules::{self, Rules},
    world::play,
};

#[derive(Debug, Default)]
pub struct Findings {
    pub seeds: u64,
    pub failures: Vec<(u64, Violation)>,
    pub counts: Counts,
}

/// Plays seeds until so many have failed.
pub fn search(seeds: Range<u64>, rules: Rules, failures_max: usize) -> Findings {
    let mut findings = Findings::default();
    for seed in seeds {
        let (verdict, counts) = play(seed, rules, false);
        findings.seeds += 1;
        counts
            .into_iter()
            .for_each(|(event, count)| *findings.counts.entry(event).or_default() += count);
        findings.failures.extend(verdict.err().map(|(violation, _)| (seed, violation)));
        if findings.failures.len() == failures_max {
            break;
        }
    }
    findings
}

#[test]
#[ignore = "a long run, set up by environment variables"]
fn chosen_seeds_keep_every_promise() {
    let without = env::var("WITHOUT").unwrap_or_default();
    let rules =
        without.split(',').filter(|name| !name.is_empty()).fold(Rules::default(), |rules, name| {
            let rule = rules::ALL.iter().find(|rule| format!("{rule:?}") == name);
            rules.without(*rule.unwrap_or_else(|| panic!("there is no rule {name}")))
        });
    let seeds = env::var("SEEDS").unwrap_or("0..1000000".into());
    let number = |text: &str| text.parse::<u64>().expect("SEEDS is a number, or FIRST..END");
    let Some((first, end)) = seeds.split_once("..") else {
        return play(number(&seeds), rules, true).0.unwrap();
    };
    let Findings { seeds, failures, counts } = search(number(first)..number(end), rules, 5);
    println!("without [{without}]: {seeds} seeds, failures {failures:?}\n{counts:?}");
    assert_eq!(failures, []);
}

#[test]
#[ignore = "prints the table of counterexamples anew, which takes some minutes"]
fn a_search_finds_a_counterexample_for_every_rule() {
    let first_failure = |rule| {
        let from = |first| {
            search(first..first + 300_000, Rules::default().without(rule), 1).failures.pop()
        };
        from(0).or_else(|| from(FIRST_SEED_OF_SIX))
    };
    let searches: Vec<_> =
        rules::ALL.iter().map(|&rule| (rule, thread::spawn(move || first_failure(rule)))).collect();
    for (rule, search) in searches {
        let (seed, violation) =
            search.join().unwrap().unwrap_or_else(|| panic!("no seed needs {rule:?}"));
        println!("    ({rule:?}, {seed}, {violation:?}),");
    }
}
