//! Aborts as errors.

use std::fmt;

use crate::{Abort, Answer, CallResult, HostId, Reason};

/// The detail is all of an abort that every SDK passes on, so it says this.
const IN_LINE: &str = "a lock's queue is too long, so a retry waits for its turn";

impl Abort {
    /// The refusal of a lock that will invite the retry.
    pub fn in_line() -> Self {
        Self::new(Reason::Overload, IN_LINE)
    }

    /// Whether it is [such a refusal](Self::in_line).
    pub fn is_in_line(&self) -> bool {
        self.reason() == Reason::Overload && self.detail == IN_LINE
    }

    /// The refusal of a call to a host that cannot keep up. The retry waits until that has room for it.
    pub fn behind(host: HostId) -> Self {
        let detail = format!("host {host} cannot keep up, so a retry waits for its turn");
        Self { lost_host: Some(host), ..Self::new(Reason::Overload, detail) }
    }

    /// Whether it is [such a refusal](Self::behind).
    pub fn is_behind(&self) -> bool {
        self.reason() == Reason::Overload && self.lost_host.is_some()
    }

    /// An abort with no cycle attached.
    pub fn new(reason: Reason, detail: impl Into<String>) -> Self {
        Self { reason: reason.into(), detail: detail.into(), ..Self::default() }
    }

    /// The refusal of a host that takes no such work, since it is being drained or stopped.
    pub fn draining(host: HostId) -> Self {
        Self::lost(host, format!("host {host} is draining"))
    }

    /// A failure for want of a host, or of one of its services.
    pub fn lost(host: HostId, detail: impl Into<String>) -> Self {
        Self { lost_host: Some(host), ..Self::new(Reason::Failure, detail) }
    }
}

impl Reason {
    /// The reason in one word.
    pub fn word(self) -> &'static str {
        match self {
            Self::Failure => "failure",
            Self::Deadlock => "deadlock",
            Self::Timeout => "timeout",
            Self::Requested => "requested",
            Self::Vetoed => "vetoed",
            Self::Overload => "overload",
            Self::Conflict => "conflict",
        }
    }
}

impl fmt::Display for Abort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "aborted ({})", self.reason().word())?;
        match self.plan_call {
            Some(call) => write!(f, " at call {call} of its plan: ")?,
            None => write!(f, ": ")?,
        }
        // A server chooses the text, which must not begin a line of its own or steer a terminal.
        self.detail.chars().try_for_each(|it| match it.is_control() {
            true => write!(f, "{}", it.escape_default()),
            false => write!(f, "{it}"),
        })
    }
}

impl std::error::Error for Abort {}

impl From<Answer> for CallResult {
    fn from(answer: Answer) -> Self {
        Self { answer: Some(answer), changed_nothing: None }
    }
}

impl From<Abort> for CallResult {
    fn from(abort: Abort) -> Self {
        Answer::Aborted(abort).into()
    }
}
