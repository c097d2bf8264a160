//! Small models of the protocols whose safety is hardest to see. `one_force`, `counting` and `stamps` play random
//! seeds, and the others are explored in full.
//!
//! A model states the protocol's rules, and can leave out any one of them. The tests show that the
//! promises hold with all the rules, and that each omission has a counter-example: so every rule
//! is needed, and the model is able to notice. `cargo test -p amalgam-models -- --nocapture` prints
//! the state counts and the counter-examples.
#![cfg(test)]

mod ballots;
mod commit;
mod completion;
mod counting;
mod deadlock;
mod early_locks;
mod failover;
mod following;
mod forgetting;
mod gate;
mod handover;
mod one_force;
mod stamps;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

/// Explores a model up to its first counter-example, and returns the property that this breaks.
fn broken_property<M>(model: M) -> Option<&'static str>
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let title = format!("{model:?}");
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{title}: {} states", checker.unique_state_count());
    let mut discoveries = checker.discoveries();
    let (wanted, unwanted): (Vec<_>, Vec<_>) = (checker.model().properties().into_iter())
        .partition(|property| property.expectation == stateright::Expectation::Sometimes);
    for property in unwanted {
        if let Some(path) = discoveries.remove(property.name) {
            println!("  breaks \"{}\": {:?}", property.name, path.into_actions());
            return Some(property.name);
        }
    }
    wanted.iter().for_each(|property| drop(checker.assert_any_discovery(property.name)));
    None
}
