//! Finds the answers that a client has missed, by comparing its count with the gateway's.
//!
//! A missed answer matters if it was a rejection, or if the client has sent that request again.

use std::collections::HashMap;

use amalgam::{Abort, Error, Reason, Result};

/// The requests of one handle.
#[derive(Default)]
pub struct History {
    /// How many have succeeded or been rejected.
    answered: u64,
    /// By the hash of each request, the count that came with it, once it is answered.
    requests: HashMap<u64, Option<u64>>,
    has_rejection: bool,
    has_equal_requests: bool,
}

impl History {
    /// A client that has counted more has outlived a rollback of this machine, which has undone some of its
    /// work. The error is then the gateway's count.
    pub fn compare(&self, theirs: u64) -> Result<(), u64> {
        if theirs > self.answered { Err(self.answered) } else { Ok(()) }
    }

    /// Notes a request. False if it equals one whose answer its client cannot have had.
    pub fn begin(&mut self, hash: u64, theirs: u64) -> bool {
        let Some(earlier) = self.requests.insert(hash, None) else { return true };
        self.has_equal_requests = true;
        earlier.is_some_and(|count| count < theirs)
    }

    pub fn end<T>(&mut self, hash: u64, theirs: u64, answer: &Result<T>) {
        if let Ok(_) | Err(Error::Rejected(_)) = answer {
            self.answered += 1;
            self.has_rejection |= answer.is_err();
            self.requests.entry(hash).and_modify(|count| *count = Some(theirs));
        } else {
            // It did nothing, and may be sent again.
            self.requests.remove(&hash);
        }
    }

    /// Why work that ends with this count must not commit.
    pub fn objection(&self, theirs: u64) -> Option<Abort> {
        let (reason, what) = match (self.has_equal_requests, self.has_rejection) {
            _ if theirs == self.answered => return None,
            (true, _) => (Reason::Failure, "has sent a request twice"),
            (false, true) => (Reason::Vetoed, "one of its requests was rejected"),
            (false, false) => return None,
        };
        Some(Abort::new(reason, format!("a gateway's client has missed an answer, and {what}")))
    }
}
