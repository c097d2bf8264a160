//! Which claims on one lock exclude each other.

use crate::{deadlock, inspect};

macro_rules! conflicts {
    ($claim:ty) => {
        impl $claim {
            /// Whether two transactions cannot have these at once. Readers share a lock, and so do adders.
            pub fn conflicts_with(&self, other: &Self) -> bool {
                self.exclusive || other.exclusive || self.adds() != other.adds()
            }
        }
    };
}

conflicts!(deadlock::Claim);
conflicts!(inspect::Claim);
