//! Changes to the cluster's map, as they travel.

use crate::fleet::{Decrees, Signed};

impl From<Vec<Signed>> for Decrees {
    fn from(signed: Vec<Signed>) -> Self {
        Self { signed, has_more: None }
    }
}
