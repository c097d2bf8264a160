//! Tells a request that was sent again, after its response was lost, from one that asks for the same twice.
//!
//! A client cannot have lost a response that it has counted. Its count shows which those are only when it
//! equals the gateway's own.

use std::collections::{BTreeSet, HashMap};

/// The requests of one handle.
#[derive(Default)]
pub struct History {
    /// How many have succeeded or been rejected.
    answered: u64,
    /// The counts at which the client has shown that it had every answer.
    complete_at: BTreeSet<u64>,
    /// By the hash of each request, the count after its answer, once there is one.
    requests: HashMap<u64, Option<u64>>,
}

impl History {
    /// A client that has counted more has outlived a rollback of this machine, which has undone some of its
    /// work. The error is then the gateway's count.
    pub fn compare(&mut self, theirs: u64) -> Result<(), u64> {
        if theirs == self.answered {
            self.complete_at.insert(theirs);
        }
        if theirs > self.answered { Err(self.answered) } else { Ok(()) }
    }

    /// Notes a request. False if it equals one whose answer its client may not have had.
    pub fn begin(&mut self, hash: u64, theirs: u64) -> bool {
        let was_heard = |at| self.complete_at.range(at..).next().is_some_and(|&it| it <= theirs);
        self.requests.insert(hash, None).is_none_or(|answer| answer.is_some_and(was_heard))
    }

    /// A request that is not `counted` did nothing, and may be sent again.
    pub fn end(&mut self, hash: u64, is_counted: bool) {
        if is_counted {
            self.answered += 1;
            self.requests.entry(hash).and_modify(|answer| *answer = Some(self.answered));
        } else {
            self.requests.remove(&hash);
        }
    }
}
