//! A randomized model of the commit with one force, on machines that can be rolled back.
//!
//! A virtual machine that returns to a snapshot holds the same bits as one that was paused. So another
//! machine must see each reply before anybody relies on it, and nothing else needs to wait:
//!
//! 1. A call leaves at once. Its root writes a record of it meanwhile.
//! 2. The return is one entry in the callee's log. It holds a *ballot*, the branch's vote and redo.
//! 3. The caller uses the return once it is *proved*: three of the callee's first four replicas say that
//!    they have it in memory.
//! 4. The birth host forces one decision, which names the ballots that commit and holds their redo.
//! 5. A new term may lack entries that were only in memory. Unless three replicas show that it does not,
//!    the ward collects its committed redo from the birth groups before it serves again.
//!
//! | modules | what they hold |
//! | --- | --- |
//! | [`rules`] | every rule in a sentence |
//! | [`root`], [`participant`], [`handler`], [`caller`], [`accounts`], [`news`], [`host`] | transactions |
//! | [`proofs`], [`witnesses`], [`gap`] | proofs from memory, and what follows when memory is lost |
//! | [`log`], [`ledger`], [`writer`], [`replica`], [`election`], [`group`] | the replicated log |
//! | [`world`], [`mod@env`], [`scenario`], [`aims`], [`workload`], [`faults`] | one seed's run |
//! | [`history`], [`judge`] | the promises |
//!
//! An election is one step, guardians are machines of their own, and news travels whole. There are no
//! bad disks, changes of members, calls during a `Prepare`, tokens or deadlines. [`search`] says how to run
//! more seeds, and how to print the story of one.

mod accounts;
mod aims;
mod caller;
mod counterexamples;
mod election;
mod env;
mod faults;
mod gap;
mod group;
mod handler;
mod history;
mod host;
mod judge;
mod ledger;
mod log;
mod message;
mod news;
mod participant;
mod proofs;
mod replica;
mod root;
mod rules;
mod scenario;
mod search;
mod witnesses;
mod workload;
mod world;
mod writer;

use self::{
    counterexamples::COUNTEREXAMPLES, history::Event, rules::Rules, search::search, world::play,
};

#[test]
fn every_promise_holds_with_all_rules() {
    let findings = search(0..30_000, Rules::default(), 1);
    assert_eq!(findings.failures, []);
    for event in [
        Event::Commit,
        Event::BallotRestored,
        Event::RollbackFoundByFence,
        Event::LaterWorkUndone,
        Event::StaleCall,
    ] {
        assert!(findings.counts.contains_key(&event), "no seed had a {event:?}");
    }
}

#[test]
fn every_promise_holds_in_groups_of_six() {
    let first = env::FIRST_SEED_OF_SIX;
    assert_eq!(search(first..first + 30_000, Rules::default(), 1).failures, []);
}

#[test]
fn removing_any_one_rule_breaks_a_promise() {
    for &rule in rules::ALL {
        let pinned = COUNTEREXAMPLES.iter().find(|(removed, ..)| *removed == rule);
        let &(_, seed, expected) =
            pinned.unwrap_or_else(|| panic!("{rule:?} has no counterexample"));
        let violation = |rules| play(seed, rules, false).0.err().map(|(violation, _)| violation);
        assert_eq!(
            violation(Rules::default().without(rule)),
            Some(expected),
            "seed {seed} without {rule:?}"
        );
        assert_eq!(violation(Rules::default()), None, "seed {seed} with all rules");
    }
}
