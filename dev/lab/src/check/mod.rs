//! The history checker: did a run keep the five promises?
//!
//! Every write returns the cell that it replaced, so the order of each cell's versions is in the
//! history and nothing has to be searched for. Checking costs one sort of the operations by cell
//! and one walk of a graph.
//!
//! | module | question |
//! | --- | --- |
//! | `index` | which attempts committed, and is the record itself sound? |
//! | `visit` | did a commit see one version of a cell, and then its own writes? |
//! | `versions` | do a cell's versions form one chain, and did every reader see the newest? |
//! | `blind` | which version has a plan replaced whose replies were lost? |
//! | `counters` | is every read of a counter the sum of the right bumps? |
//! | `order` | is there one order of all commits that agrees with the clock? |
//! | `decision` | was every request to commit decided in time? |
//! | `stranded` | were the locks of a lost owner or birth host freed in time? |
//! | `victims` | could the cycle that each victim died for have existed? |
//! | `stuck` | did a cycle provably stand for too long? |
//! | `outages` | what do the recorded faults excuse? |
//!
//! The checker is sound: it reports only what no correct system could have done. Where a history
//! does not show enough, the verdict says so.

mod blind;
mod cells;
mod counters;
mod decision;
mod index;
mod order;
mod outages;
mod story;
mod stranded;
mod stuck;
mod verdict;
mod versions;
mod victims;
mod visit;

use index::Index;
pub use verdict::{Doubt, Promise, Rule, Verdict, Violation};

use crate::history::History;

/// Judges a history.
pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    let index = Index::new(history, &mut verdict);
    let dependencies = cells::check(&index, &mut verdict);
    order::check(&index, dependencies, &mut verdict);
    decision::check(&index, &mut verdict);
    stranded::check(&index, &mut verdict);
    victims::check(&index, &mut verdict);
    stuck::check(&index, &mut verdict);
    verdict
}
