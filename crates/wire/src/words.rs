//! The protocol's enums as people and JSON see them.

use serde::{Serialize, Serializer};

use crate::{
    TxnId, Vote,
    inspect::{Phase, Polling},
};

macro_rules! words {
    ($kind:ty: $($variant:ident $word:literal),*) => {
        impl $kind {
            /// In a word or two.
            pub fn word(self) -> &'static str {
                match self { $(Self::$variant => $word),* }
            }

            pub(crate) fn serialize<S: Serializer>(number: &i32, to: S) -> Result<S::Ok, S::Error> {
                Self::try_from(*number).ok().map(Self::word).serialize(to)
            }
        }
    };
}

words!(Vote: Abort "abort", ReadOnly "read-only", Volatile "volatile", Recoverable "recoverable");
words!(Phase:
    Working "working", Voting "voting", Voted "voted", Deciding "deciding", Lingering "committed");
words!(Polling: NotAsked "not asked", Asked "asked", Agreed "agreed");

impl Serialize for TxnId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}
