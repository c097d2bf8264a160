//! Who makes a call, in words.

use std::fmt;

use crate::Identity;

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.user.as_str() {
            "" => write!(f, "user {} of host {}", self.uid, self.host),
            name => write!(f, "user {name} of host {}", self.host),
        }
    }
}
