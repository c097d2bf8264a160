//! Notices that a service's handlers have gone, which the daemon cannot see.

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
    /// It has been polled or called. One that only takes tokens needs no poller.
    takes_calls: bool,
}

/// Counts as a handler until it is dropped.
pub struct Poller<'a>(&'a Attendance);

impl Attendance {
    pub fn poll(&self) -> Poller<'_> {
        self.0.send_modify(|it| (it.pollers, it.takes_calls) = (it.pollers + 1, true));
        Poller(self)
    }

    pub fn note_call(&self) {
        self.0.send_if_modified(|it| !std::mem::replace(&mut it.takes_calls, true));
    }

    /// Says true while nobody has polled for `idle`, and then false.
    pub async fn watch(&self, idle: Duration, say_unattended: impl Fn(bool)) -> Infallible {
        let mut changes = self.0.subscribe();
        loop {
            _ = changes.wait_for(|it| it.takes_calls && it.pollers == 0).await;
            // Any change from here on is a poll, even one that is over at once.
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
