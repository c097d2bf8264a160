//! What became of a transaction, as anybody may ask.

use amalgam_wire::Outcome;

/// What is known of a transaction. Neither definite answer ever turns into the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It is still running, or its birth host's replicas cannot be reached.
    Undecided,
    /// It committed, and changed something or passed its locks on at a checkpoint.
    TookEffect,
    /// It aborted, or only read. It is safe to run again.
    NoEffect,
    /// It may have taken effect. It ended too long ago to tell, or its commit may have been lost.
    Forgotten,
}

impl Effect {
    /// As the commands and the gateway spell it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Undecided => "undecided",
            Self::TookEffect => "took_effect",
            Self::NoEffect => "no_effect",
            Self::Forgotten => "forgotten",
        }
    }
}

impl From<Outcome> for Effect {
    /// A log names only the commits that take effect.
    fn from(logged: Outcome) -> Self {
        match logged {
            Outcome::Undecided => Self::Undecided,
            Outcome::Committed => Self::TookEffect,
            Outcome::Aborted => Self::NoEffect,
            Outcome::Forgotten => Self::Forgotten,
        }
    }
}
