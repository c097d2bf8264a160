//! A daemon that listens to peers and operators, but has not opened its log.

use std::time::Duration;

use amalgam_core::Time;
use anyhow::Result;
use mio::Events;

use crate::{
    clock::{Clock, Wait},
    links::Links,
    poller::{Source, Turn},
    stop::Stop,
    supervisor,
};

const ASK_INTERVAL: Duration = Duration::from_millis(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// What such a daemon waits for.
pub trait Waiter {
    /// Takes the mail that has come.
    fn read_mail(&mut self, links: &mut Links, turn: &mut Turn);

    /// Asks the peers for news.
    fn ask(&self, links: &mut Links, now: Time);

    /// In words, why it still waits, if it does.
    fn obstacle(&self, now: Time) -> Option<String>;
}

/// Returns true once nothing is in the way, or false if the daemon is told to stop first.
pub fn wait(
    waiter: &mut impl Waiter,
    mut links: Links,
    turn: &mut Turn,
    stop: &mut Stop,
) -> Result<bool> {
    let (mut clock, mut events) = (Clock::new(&turn.poller)?, Events::with_capacity(1024));
    let (mut ask_at, mut warn_at) = (clock.now(), clock.now());
    loop {
        turn.now = clock.now();
        for event in &events {
            match event.token().into() {
                Source::Signal => stop.on_signal(turn.now)?,
                Source::LinkListener => links.accept(turn)?,
                Source::Connection(id) => links.on_ready(id, event, turn),
                Source::Wake | Source::SessionListener | Source::Session(_) => {}
            }
        }
        waiter.read_mail(&mut links, turn);
        if ask_at <= turn.now {
            ask_at = turn.now + ASK_INTERVAL;
            waiter.ask(&mut links, turn.now);
        }
        links.flush(turn);
        // There is no core to hear them yet.
        turn.inputs.clear();
        if stop.deadline.is_some() {
            return Ok(false);
        }
        let Some(obstacle) = waiter.obstacle(turn.now) else { return Ok(true) };
        if warn_at <= turn.now {
            warn_at = turn.now + WARNING_INTERVAL;
            tracing::warn!("{obstacle}");
            supervisor::say(&obstacle);
        }
        let due = links.wake_at().map_or(ask_at, |at| at.min(ask_at));
        let is_due = clock.wake_by(due)? == Wait::Over;
        turn.poller.wait(&mut events, is_due.then_some(Duration::ZERO))?;
    }
}
