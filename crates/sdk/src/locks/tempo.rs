//! Notices when a busy lock stops moving.
//!
//! Everybody who joins its queue then brings locks of their own to a stop, and within a few hundred
//! milliseconds every busy lock in the fleet waits for another. That knot takes far longer to untie
//! than the stall that caused it. So newcomers are turned away until the lock moves again, and the
//! detector is told of the holder, which is aborted if it is itself only waiting for a lock.
//!
//! A lock that has not been changing hands has no tempo, so any crowd may wait for a slow holder.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

/// A lock has a tempo after so many changes of hands, and loses it after this long without one.
const MOVES_MIN: u32 = 6;
const MEMORY: Duration = Duration::from_secs(2);

/// It has stopped when one holder has kept it this long, and twice as long as usual.
const STOP_MIN: Duration = Duration::from_millis(40);

/// The locks that somebody has lately found taken.
#[derive(Debug, Default)]
pub(super) struct Tempos {
    tempos: FxHashMap<Bytes, Tempo>,
    swept_at: Duration,
}

/// As newcomers have seen it.
#[derive(Debug, Default)]
struct Tempo {
    holder: Option<u64>,
    moved_at: Duration,
    moves: u32,
    usual: Duration,
    stop_seen_at: Duration,
}

/// What a newcomer finds.
#[derive(Debug, PartialEq)]
pub(super) enum Motion {
    Usual,
    /// `is_news` once in a while.
    Stopped {
        is_news: bool,
    },
}

impl Tempos {
    /// A newcomer finds the lock free, or held by the claim with this id.
    pub fn observe(&mut self, now: Duration, key: &Bytes, holder: Option<u64>) -> Motion {
        let is_fresh = |tempo: &Tempo| now.saturating_sub(tempo.moved_at) < MEMORY;
        let Some(tempo) = self.tempos.get_mut(key).filter(|tempo| is_fresh(tempo)) else {
            if holder.is_some() {
                if now.saturating_sub(self.swept_at) >= MEMORY {
                    self.swept_at = now;
                    self.tempos.retain(|_, tempo| is_fresh(tempo));
                }
                let tempo = Tempo { holder, moved_at: now, ..Tempo::default() };
                self.tempos.insert(key.clone(), tempo);
            }
            return Motion::Usual;
        };
        let still = now.saturating_sub(tempo.moved_at);
        if holder.is_some() && holder == tempo.holder {
            if tempo.moves < MOVES_MIN || still < STOP_MIN.max(2 * tempo.usual) {
                return Motion::Usual;
            }
            let is_news = now.saturating_sub(tempo.stop_seen_at) >= STOP_MIN;
            if is_news {
                tempo.stop_seen_at = now;
            }
            return Motion::Stopped { is_news };
        }
        let moves = MOVES_MIN.min(tempo.moves + 1);
        let usual = (tempo.usual * (moves - 1) + still) / moves;
        *tempo = Tempo { holder, moved_at: now, moves, usual, ..Tempo::default() };
        Motion::Usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A newcomer every `gap_ms`. The holder changes `moves` times, and then stays. Returns from
    /// when and until when it counts as stopped.
    fn stop(moves: u64, gap_ms: u64) -> Option<(u64, u64)> {
        let (mut tempos, key) = (Tempos::default(), Bytes::from("key"));
        let stopped: Vec<_> = (0..500)
            .filter(|&step| {
                let now = Duration::from_millis(step * gap_ms);
                tempos.observe(now, &key, Some(step.min(moves))) != Motion::Usual
            })
            .map(|step| (step - moves) * gap_ms)
            .collect();
        Some((*stopped.first()?, stopped.last()? + gap_ms))
    }

    #[test]
    fn only_a_lock_that_was_moving_can_stop_and_not_for_long() {
        assert_eq!(stop(20, 10), Some((40, 2000)));
        assert_eq!(stop(20, 100), Some((200, 2000)));
        assert_eq!(stop(3, 10), None);
    }
}
