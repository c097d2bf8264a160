//! Notices that a service's handlers have gone or have never come, which the daemon cannot see.

use std::{convert::Infallible, time::Duration};

use tokio::{sync::watch, time::timeout};

/// The daemon forgets what it was told when it restarts.
const REPEAT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Attendance(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// The clients that wait for a call.
    pollers: usize,
    work: Work,
}

/// How work has come to the service so far.
#[derive(Clone, Copy, Default, PartialEq)]
enum Work {
    /// Its handlers may never have started.
    #[default]
    None,
    /// Its handlers have shown themselves, and need not poll.
    OnlyTokens,
    /// It has been polled or called.
    Calls,
}

/// Counts as a handler until it is dropped.
pub struct Poller<'a>(&'a Attendance);

impl Attendance {
    pub fn poll(&self) -> Poller<'_> {
        self.0.send_modify(|it| (it.pollers, it.work) = (it.pollers + 1, Work::Calls));
        Poller(self)
    }

    pub fn note_call(&self) {
        self.0.send_if_modified(|it| {
            std::mem::replace(&mut it.work, Work::Calls) == Work::OnlyTokens
        });
    }

    pub fn note_join(&self) {
        self.0.send_if_modified(|it| {
            let is_first = it.work == Work::None;
            if is_first {
                it.work = Work::OnlyTokens;
            }
            is_first
        });
    }

    /// Says true while nobody has polled for `idle`, and then false.
    pub async fn watch(&self, idle: Duration, say_unattended: impl Fn(bool)) -> Infallible {
        let mut changes = self.0.subscribe();
        loop {
            _ = changes.wait_for(|it| it.work != Work::OnlyTokens && it.pollers == 0).await;
            // Any change from here on is a first join or a poll, even one that is over at once.
            if timeout(idle, changes.changed()).await.is_err() {
                say_unattended(true);
                while timeout(REPEAT, changes.changed()).await.is_err() {
                    say_unattended(true);
                }
                say_unattended(false);
            }
        }
    }
}

impl Drop for Poller<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|it| it.pollers -= 1);
    }
}
