//! Finds out what became of a commit whose owner was told `unknown`.
//!
//! Unknown outcomes come in crowds, and when the hosts or the recorder itself are slow. So no answer is
//! thrown away for being late, and the questions slow down with the answers.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use amalgam::{Effect, Host};
use amalgam_wire::{HostId, TxnId};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep_until},
};

use crate::history::Outcome;

/// The pause between two questions. It doubles with each that is still open, but only so often.
const PAUSE: Duration = Duration::from_millis(20);
const DOUBLINGS_MAX: usize = 4;

/// Every host that can be reached from here.
pub struct Informants(Vec<Informant>);

struct Informant {
    host: HostId,
    socket: PathBuf,
    connection: OnceCell<Host>,
}

impl Informants {
    /// `connected` gives the connections that are there already.
    pub fn new(sockets: &[(u16, PathBuf)], connected: impl Fn(u16) -> Option<Host>) -> Self {
        let new = |(host, socket)| Informant {
            host: HostId::from(host),
            socket,
            connection: OnceCell::new_with(connected(host)),
        };
        Self(sockets.iter().cloned().map(new).collect())
    }

    /// Those that are asked about a transaction of `birth`, unless that is all the others of `hosts`.
    pub fn if_only_some(&self, birth: u16, hosts: u16) -> Box<[u16]> {
        let is_some = self.0.len() < hosts.into();
        self.asked_about(birth.into()).filter(|_| is_some).map(|it| it.host as u16).collect()
    }

    fn asked_about(&self, birth: HostId) -> impl Iterator<Item = &Informant> {
        self.0.iter().filter(move |it| it.host != birth || self.0.len() == 1)
    }

    /// Asks other hosts than its birth host, if there are any, until one knows.
    pub async fn resolve(&self, txn: TxnId, is_past_hope: impl Fn() -> bool) -> Option<Outcome> {
        let mut others: Vec<_> = self.asked_about(txn.birth).collect();
        others.shuffle(&mut SmallRng::seed_from_u64(u64::from(txn.birth) << 32 ^ txn.sequence));
        // A new connection takes several turns of the recorder, which may be long ones.
        others.sort_by_key(|it| !it.connection.initialized());
        ask_around(others.into(), |it| it.ask(txn), is_past_hope).await
    }
}

/// No question waits for an earlier one, since that host may be paused or cut off too. But no host has
/// two at a time.
async fn ask_around<H: Copy, T, F: Future<Output = Option<T>>>(
    mut idle: VecDeque<H>,
    ask: impl Fn(H) -> F,
    is_past_hope: impl Fn() -> bool,
) -> Option<T> {
    let (mut open, mut asked_at) = (FuturesUnordered::new(), None);
    while !is_past_hope() {
        let pause = PAUSE * (1 << open.len().saturating_sub(1).min(DOUBLINGS_MAX));
        tokio::select! {
            biased;
            Some((host, answer)) = open.next() => match answer {
                Some(outcome) => return Some(outcome),
                None => idle.push_back(host),
            },
            () = sleep_until(asked_at.map_or_else(Instant::now, |at| at + pause)) => {
                asked_at = Some(Instant::now());
                if let Some(host) = idle.pop_front() {
                    let answer = ask(host);
                    open.push(async move { (host, answer.await) });
                }
            }
        }
    }
    None
}

impl Informant {
    async fn ask(&self, txn: TxnId) -> Option<Outcome> {
        let host = self.connection.get_or_try_init(|| Host::connect(&self.socket)).await.ok()?;
        match host.outcome(txn).await.ok()? {
            Effect::TookEffect => Some(Outcome::Committed),
            Effect::NoEffect => Some(Outcome::Aborted),
            Effect::Undecided | Effect::Forgotten => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::time::sleep;

    use super::*;

    /// When the outcome is learned, and after how many questions. Host 0 answers after `delay`, and
    /// knows from `known_after` on. The others are paused, unless they are `alike`.
    async fn learn(hosts: u32, alike: bool, delay_ms: u64, known_after_ms: u64) -> (u128, u32) {
        let (start, questions) = (Instant::now(), Cell::new(0));
        let ask = |host| {
            questions.set(questions.get() + 1);
            async move {
                if host > 0 && !alike {
                    pending::<()>().await;
                }
                let knows = start.elapsed() >= Duration::from_millis(known_after_ms);
                sleep(Duration::from_millis(delay_ms)).await;
                knows.then_some(())
            }
        };
        let gives_up = || start.elapsed().as_secs() >= 60;
        ask_around((0..hosts).collect(), ask, gives_up).await.expect("it is learned");
        (start.elapsed().as_millis(), questions.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_counts_and_breeds_few_questions() {
        assert_eq!(learn(1, true, 3000, 0).await, (3000, 1));
        let (ms, questions) = learn(100, true, 3000, 0).await;
        assert!(ms == 3000 && questions < 15, "{questions} questions in {ms} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn quick_hosts_are_asked_often_and_paused_ones_are_passed_over() {
        assert!(learn(8, true, 1, 1000).await.0 <= 1025);
        assert!(learn(3, false, 1, 1000).await.0 <= 1050);
    }
}
