//! How long each field of a request may be.
//!
//! A daemon passes fields on to other hosts, quotes them in errors and repeats them in reports. So
//! each is bounded once, where it enters, and far enough below the size of a frame to allow for
//! that. What a program must get exactly is refused if it is too long. What is only read by people
//! is cut short, since an error about an error helps nobody.

use crate::{
    Abort, Answer, Reason,
    local::{Attach, Follow, Plan, Quit, Redeem, Refused, Request, Seize, TakeOver},
};

/// The most that one call, reply or log record may carry.
pub const PAYLOAD_BYTES_MAX: usize = 1 << 20;
/// The longest name of a server.
pub const NAME_BYTES_MAX: usize = 128;
/// How much of a lock's key is kept, to show to people.
pub const KEY_BYTES_MAX: usize = 256;
/// How much is kept of the text of a rejection or an abort.
pub const TEXT_BYTES_MAX: usize = 4096;
/// How much of a cycle an abort shows.
pub const CYCLE_WAITS_MAX: usize = 4096;
/// The most calls in a plan. A [label](crate::flows::Label::of_plan) has a byte for their places.
pub const PLAN_CALLS_MAX: usize = 256;
/// The most that all of a plan's calls may carry, and all of its replies.
pub const PLAN_BYTES_MAX: usize = 2 << 20;
/// The longest idempotency key.
pub const IDEMPOTENCY_KEY_BYTES_MAX: usize = 1024;
const FINGERPRINT_BYTES: usize = 32;
const NAME: &str = "a server's name";
const TOKEN_BYTES_MAX: usize = 256;

impl Request {
    /// Cuts short what may be cut, and refuses a request that is still too long. A refusal with tag
    /// 0 is for a request that has no answer, and so closes the connection.
    pub fn bound(&mut self) -> Result<(), Refused> {
        match self {
            Self::Begin(begin) => {
                begin.label.iter_mut().for_each(|it| cut(it, NAME_BYTES_MAX));
                begin.traceparent.iter_mut().for_each(|it| cut(it, NAME_BYTES_MAX));
                begin.plan.iter().try_for_each(|plan| plan.check(begin.tag))?;
            }
            Self::Call(call) => {
                check(call.tag, NAME, call.service.len(), NAME_BYTES_MAX)?;
                check(call.tag, "a call", call.payload.len(), PAYLOAD_BYTES_MAX)?;
            }
            Self::Attach(Attach { tag, name, bookmark, .. }) => {
                check(*tag, NAME, name.len(), NAME_BYTES_MAX)?;
                check(
                    *tag,
                    "a bookmark",
                    bookmark.as_ref().map_or(0, |it| it.len()),
                    TOKEN_BYTES_MAX,
                )?;
            }
            Self::Seize(Seize { tag, name }) | Self::Follow(Follow { tag, name, .. }) => {
                check(*tag, NAME, name.len(), NAME_BYTES_MAX)?;
            }
            Self::AskFirstHost(it) => check(it.tag, NAME, it.service.len(), NAME_BYTES_MAX)?,
            Self::Redeem(Redeem { tag, token }) | Self::TakeOver(TakeOver { tag, token }) => {
                check(*tag, "a token", token.len(), TOKEN_BYTES_MAX)?;
            }
            Self::Write(write) => check(0, "a record", write.data.len(), PAYLOAD_BYTES_MAX)?,
            Self::CutMarked(it) => it.failure.iter_mut().for_each(|it| cut(it, TEXT_BYTES_MAX)),
            Self::Reply(reply) => reply.result.answer.iter_mut().for_each(Answer::bound),
            Self::Quit(Quit { abort, .. }) => {
                if abort.reason() != Reason::Deadlock {
                    abort.cycle = Vec::new();
                }
                abort.bound();
            }
            // A secret counts only if it has exactly 16 bytes, and is not kept otherwise.
            Self::HandOver(_) | Self::Issue(_) | Self::Recall(_) => {}
            // These are not passed on as they are. The detector and the inspector bound their copies.
            Self::Deadlock(_) | Self::Inspect(_) => {}
            // The daemon replaces all of it but the number.
            Self::AskRights(_) => {}
            // These hold only numbers. They are listed so that a new request cannot be overlooked.
            Self::Hello(_)
            | Self::Commit(_)
            | Self::Cancel(_)
            | Self::AskOutcome(_)
            | Self::Terminate(_)
            | Self::Confirm(_)
            | Self::Checkpoint(_)
            | Self::Ready(_)
            | Self::Attendance(_)
            | Self::Ballot(_)
            | Self::Force(_)
            | Self::Scan(_)
            | Self::MoveTail(_)
            | Self::AskStatus(_)
            | Self::Previewed(_)
            | Self::LocksKept(_)
            | Self::Reload(_) => {}
        }
        Ok(())
    }
}

impl Plan {
    /// What its calls carry in all.
    pub fn payload_bytes(&self) -> usize {
        self.calls.iter().map(|call| call.payload.len()).sum()
    }

    /// Refuses a plan that is beyond a limit, for the request with this tag.
    pub fn check(&self, tag: u64) -> Result<(), Refused> {
        if self.calls.len() > PLAN_CALLS_MAX {
            let why = format!("a plan has at most {PLAN_CALLS_MAX} calls: use `transact` for more");
            return Err(Refused { tag, why });
        }
        for call in &self.calls {
            check(tag, NAME, call.service.len(), NAME_BYTES_MAX)?;
            check(tag, "a call", call.payload.len(), PAYLOAD_BYTES_MAX)?;
        }
        if let Some(key) = &self.key {
            check(tag, NAME, key.store.len(), NAME_BYTES_MAX)?;
            check(tag, "an idempotency key", key.key.len(), IDEMPOTENCY_KEY_BYTES_MAX)?;
            check(tag, "a fingerprint", key.fingerprint().len(), FINGERPRINT_BYTES)?;
        }
        check(tag, "a plan, in all its calls,", self.payload_bytes(), PLAN_BYTES_MAX)
    }
}

impl Answer {
    fn bound(&mut self) {
        match self {
            Self::Reply(reply) if reply.len() > PAYLOAD_BYTES_MAX => {
                *self = Self::Aborted(Abort::new(Reason::Vetoed, "a reply was too large"));
            }
            Self::Reply(_) => {}
            Self::Rejected(why) => cut(why, TEXT_BYTES_MAX),
            Self::Aborted(abort) => {
                // No reply can report a deadlock, and each host of the transaction would copy the cycle many times.
                abort.cycle = Vec::new();
                abort.bound();
            }
        }
    }
}

impl Abort {
    /// Cuts its explanation short, if that is too long. The reason stays.
    pub fn bound(&mut self) {
        cut(&mut self.detail, TEXT_BYTES_MAX);
        self.cycle.truncate(CYCLE_WAITS_MAX);
        for wait in &mut self.cycle {
            cut(&mut wait.server, NAME_BYTES_MAX);
            if wait.key.len() > KEY_BYTES_MAX {
                wait.key = wait.key[..KEY_BYTES_MAX].to_vec().into();
            }
        }
    }

    /// Leaves only the reason and a line of text, for a recipient that has no room for more.
    pub fn abridge(&mut self) {
        cut(&mut self.detail, 128);
        self.cycle = Vec::new();
    }
}

fn check(tag: u64, what: &str, bytes: usize, bytes_max: usize) -> Result<(), Refused> {
    let refusal = || Refused { tag, why: format!("{what} has at most {bytes_max} bytes") };
    (bytes <= bytes_max).then_some(()).ok_or_else(refusal)
}

fn cut(text: &mut String, bytes_max: usize) {
    if text.len() > bytes_max {
        *text = text[..text.floor_char_boundary(bytes_max)].into();
    }
}
