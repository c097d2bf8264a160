//! Runs whose transactions are written out, for the rules whose want chance seldom shows.
//!
//! Host 0 has its snapshot at [`SNAPSHOT`], and goes back to it at [`ROLLBACK`]. A seed still chooses the clocks, the
//! exact delays, and who asks for an outcome.

use super::{
    Rule::{self, *},
    env::{Env, SECOND, Shape, Time},
    message::HostId,
};

pub const SNAPSHOT: Time = 200;
pub const ROLLBACK: Time = 600;

/// What a handler or an owner does next. After the last a handler replies, and an owner commits.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Read(u8),
    Write(u8),
    Sleep(Time),
    Call(Target),
    Prepare,
    Abort,
    /// On host 0 it goes on in one way before the rollback, and in another after it.
    Either(Script, Script),
}

pub type Script = &'static [Step];

pub fn next_step(script: &mut Script, env: &Env) -> Option<Step> {
    match *script.split_off_first()? {
        Either(first, second) => {
            *script = if env.history == SECOND { second } else { first };
            next_step(script, env)
        }
        step => Some(step),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub host: HostId,
    pub server: usize,
    /// How much longer than usual the call is under way.
    pub delay: Time,
    /// None leaves it to chance.
    pub script: Option<Script>,
}

#[derive(Clone, Copy)]
pub struct Story {
    /// Without any one of these it has a mix.
    pub needs: &'static [Rule],
    /// When each begins, and where.
    pub transactions: &'static [(Time, HostId, Script)],
    /// Nothing that the first history logs reaches its guardians.
    pub first_history_loses: bool,
    pub shape: Shape,
}

use Step::*;

const fn call(host: HostId, script: Script) -> Step {
    Call(Target { host, server: 0, delay: 0, script: Some(script) })
}

const fn call_second_server(host: HostId, delay: Time, script: Script) -> Step {
    Call(Target { host, server: 1, delay, script: Some(script) })
}

const X: u8 = 0;
const Y: u8 = 1;

/// It gives host 0 a cover, and no server there a stamp.
const WARM_UP: (Time, HostId, Script) = (1, 0, &[call(3, &[])]);
/// It commits in the first history.
const WRITER: (Time, HostId, Script) = (250, 1, &[call(0, &[Write(X)]), call(1, &[Write(X)])]);
/// It takes the second history's old value to host 1.
const READER: (Time, HostId, Script) = (700, 0, &[call(0, &[Read(X), call(1, &[Read(X)])])]);

const PLAIN: Story = Story {
    needs: &[StampsOfTheBallots, StampInTheDecision, CallWaitsIfNotValid],
    transactions: &[WARM_UP, WRITER, READER],
    first_history_loses: false,
    shape: Shape::CALM,
};

pub const STORIES: [Story; 14] = [
    PLAIN,
    Story {
        needs: &[EarlyPassIsStamped],
        shape: Shape { early_chance: 1.0, ..Shape::CALM },
        ..PLAIN
    },
    // Host 1 restarts just after the commit.
    Story {
        needs: &[CeilingFirst, RestartAtTheCeiling],
        shape: Shape { restarts: 1, ..Shape::CALM },
        ..PLAIN
    },
    Story {
        needs: &[SharedLocksShareSeen],
        transactions: &[
            WARM_UP,
            WRITER,
            (700, 0, &[call(0, &[Read(X), call_second_server(1, 0, &[Read(X)])])]),
        ],
        shape: Shape { servers_share_locks: true, ..Shape::CALM },
        ..PLAIN
    },
    // The newer value is that of a commit which has never met host 0.
    Story {
        needs: &[StampOfTheNeeds],
        transactions: &[
            WARM_UP,
            WRITER,
            (450, 2, &[call(2, &[Write(X)]), call(1, &[Read(X)])]),
            (700, 0, &[call(0, &[Read(X), call(2, &[Read(X)])])]),
        ],
        ..PLAIN
    },
    // The reply to a call from before the snapshot reaches the second history.
    Story {
        needs: &[ReplyWaitsForItsNeeds],
        transactions: &[(100, 0, &[call(0, &[call(1, &[Sleep(700), Read(X)]), Read(X)])]), WRITER],
        ..PLAIN
    },
    // The handler with the old value is already running when the commit comes.
    Story {
        needs: &[CommitWaitsForHandlers],
        transactions: &[
            WARM_UP,
            (250, 0, &[call(0, &[Read(X), call(1, &[Sleep(1000), Read(X)])])]),
            (700, WRITER.1, WRITER.2),
        ],
        first_history_loses: true,
        ..PLAIN
    },
    // The second history aborts, and so frees the lock behind the argument of a call that it has forgotten.
    Story {
        needs: &[StampOfTheRoot, StampAboveTheLog, AbortIsStamped],
        transactions: &[
            (
                50,
                0,
                &[
                    call(1, &[Read(X)]),
                    Sleep(200),
                    Either(&[call(2, &[Sleep(1500), Read(X)])], &[Abort]),
                ],
            ),
            (900, 1, &[call(1, &[Write(X)]), call(2, &[Write(X)])]),
        ],
        first_history_loses: true,
        ..PLAIN
    },
    // A handler gets the second history's reply, and writes beside one that the first has called.
    Story {
        needs: &[ReplyIsAudited],
        transactions: &[(
            100,
            2,
            &[call(
                1,
                &[
                    call(0, &[Sleep(200), Either(&[call(1, &[Sleep(1000), Read(X)])], &[])]),
                    Write(X),
                    Sleep(2000),
                ],
            )],
        )],
        first_history_loses: true,
        ..PLAIN
    },
    // The old value passes through a host whose own cover is high.
    Story {
        needs: &[ValidOfTheWholePath, ConfirmTheWholePath],
        transactions: &[
            WARM_UP,
            WRITER,
            (500, 2, &[call(3, &[])]),
            (700, 0, &[call(0, &[Read(X), call(2, &[call(1, &[Read(X)])])])]),
        ],
        ..PLAIN
    },
    // The second transaction overwrites what the first has read, and so follows it, before the first commits.
    Story {
        needs: &[PrepareIsStamped],
        transactions: &[
            WARM_UP,
            (210, 2, &[call(1, &[Read(X)]), call(0, &[Write(X)]), Prepare, Sleep(1000)]),
            (450, 1, &[call(1, &[Write(X)])]),
            READER,
        ],
        ..PLAIN
    },
    // The second history gets a commit that follows one which it has forgotten.
    Story {
        needs: &[CommitWaitsForItsNeeds, ValueInTheEntry],
        transactions: &[
            (1, 2, &[call(0, &[Write(Y)]), Sleep(600), call(1, &[Read(X)])]),
            WRITER,
            (900, 0, &[call(0, &[Read(X), Read(Y)])]),
        ],
        ..PLAIN
    },
    // The second history aborts, and so frees the lock on host 1, while the first one's handlers still carry its value.
    Story {
        needs: &[ReplyEndsTheExemption, ReplyWaitsIfNotValid],
        transactions: &[
            (
                190,
                0,
                &[
                    Sleep(50),
                    Either(
                        &[call(2, &[call(3, &[call(1, &[Read(X)]), Sleep(1000)]), Read(X)])],
                        &[Abort],
                    ),
                ],
            ),
            (900, 1, &[call(1, &[Write(X)]), call(2, &[Write(X)])]),
        ],
        first_history_loses: true,
        ..PLAIN
    },
    // A handler of the first history holds up a commit of the second. A late call then joins that transaction.
    Story {
        needs: &[HeldReleaseRefusesCalls],
        transactions: &[
            (
                190,
                0,
                &[
                    Sleep(50),
                    Either(
                        &[call_second_server(1, 700, &[Read(X), Sleep(1500), Read(Y)])],
                        &[call(1, &[Write(X)])],
                    ),
                ],
            ),
            (250, 0, &[call(0, &[call(1, &[Sleep(5000)])])]),
            (1600, 2, &[call_second_server(1, 0, &[Write(X), Write(Y)])]),
        ],
        first_history_loses: true,
        ..PLAIN
    },
];
