//! How an owner finds the state that its snapshot shows. It does no I/O, so every language and the simulator use it.
//!
//! A transaction takes its last lock before it asks to commit, and frees none until then. So those that have asked by
//! some *moment*, and do commit, are a prefix of the serial order, whichever servers connect them. They include all
//! that were acknowledged earlier. The snapshot is that prefix, and the task is to find a moment for which it is known.
//!
//! 1. Each store *pauses*: it names the writers that it has, and makes new ones wait. Those cannot ask to commit.
//! 2. The writers' birth hosts say which are still *working*, again and again until a round finds no change. The moment
//!    is just before that round: all others had asked to commit by then, and these had not. A round that asks only one
//!    host is a moment by itself.
//! 3. Each store resumes, and confirms that its pause had lasted. It then waits for the included writers to end.
//!
//! So a pause lasts a few round trips, and waits for no writer. It also ends by itself, and the next is then longer.
//! A rehearsal without a pause comes first, so that a host that is down or slow to wake holds no writer up.
//! See `journal/snapshots.md`.

use std::collections::BTreeSet;

use amalgam_wire::{
    Abort, Reason, TxnId,
    store::{Pause, Resume, StoreReply, Working, store_request::Kind},
};
use bytes::Bytes;
use itertools::Itertools;
use prost::Message;

use super::{PAUSE_MAX, StoreName};
use crate::store::{reply_of, request_of};

const FIRST_PAUSE_MS: u32 = 50;

/// The calls that open a snapshot, in stages. [`crate::Host::with_snapshot`] makes them by itself.
///
/// Begin two transactions as snapshots: the real one, and an [asker](Self::is_asking). Make all [`Self::calls`], and give
/// their replies to [`Self::advance`], until that says that it is open. Then [confirm](crate::Caller::confirm) both,
/// since an old copy of a replaced host may have answered, and end the asker.
#[derive(Clone, Debug)]
pub struct Opening {
    stores: Vec<StoreName>,
    stage: Stage,
    round: u32,
    /// 0 in a rehearsal.
    pause_ms: u32,
    /// Those that each store has named.
    writers: Vec<Vec<TxnId>>,
    /// Those of them that were working when last asked about, or have not been yet.
    working: BTreeSet<TxnId>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Pause,
    Ask,
    Resume,
}

impl Opening {
    /// For a transaction that has begun as a snapshot.
    pub fn new(stores: Vec<StoreName>) -> Self {
        let (writers, working) = Default::default();
        Self { stores, stage: Stage::Pause, round: 1, pause_ms: 0, writers, working }
    }

    /// Whether the asker makes the calls of the present stage. A transaction fails with any host that it has called,
    /// and a long snapshot must not depend on every host that happened to have a writer.
    pub fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::Ask)
    }

    /// The callees and payloads of the present stage, to be called in parallel and with no escaping.
    pub fn calls(&self) -> Vec<(StoreName, Bytes)> {
        let (round, stores) = (self.round, self.stores.iter().cloned());
        match self.stage {
            Stage::Pause => {
                let pause = request_of(Kind::Pause(Pause { round, ms: self.pause_ms }));
                stores.map(|store| (store, pause.clone())).collect()
            }
            Stage::Ask => (self.working.iter().copied().chunk_by(|txn| txn.birth).into_iter())
                .map(|(host, txns)| {
                    ((host, "").into(), Working { txns: txns.collect() }.encode_to_vec().into())
                })
                .collect(),
            Stage::Resume => (stores.zip(&self.writers))
                .map(|(store, writers)| {
                    let included = writers.iter().filter(|it| !self.working.contains(it));
                    let resume = Resume { round, included: included.copied().collect() };
                    (store, request_of(Kind::Resume(resume)))
                })
                .collect(),
        }
    }

    /// Takes the replies, in the order of the calls. True once the snapshot is open.
    pub fn advance(&mut self, replies: Vec<Bytes>) -> Result<bool, Abort> {
        match self.stage {
            Stage::Pause => {
                self.writers = self.of_stores(replies)?.into_iter().map(|it| it.writers).collect();
                self.working = self.writers.iter().flatten().copied().collect();
                self.stage = Stage::Ask;
                if self.working.is_empty() {
                    self.stop_asking();
                }
            }
            Stage::Ask => {
                let (before, hosts) = (std::mem::take(&mut self.working).len(), replies.len());
                for reply in replies {
                    let malformed = |_| Abort::new(Reason::Vetoed, "a host's answer was malformed");
                    self.working.extend(Working::decode(reply).map_err(malformed)?.txns);
                }
                let is_a_moment = hosts == 1
                    || self.working.len() == before
                    || self.working.is_empty()
                    || planted!("snapshot-asks-once");
                if is_a_moment || self.pause_ms == 0 {
                    self.stop_asking();
                }
            }
            Stage::Resume if self.of_stores(replies)?.iter().all(StoreReply::is_open) => {
                return Ok(true);
            }
            Stage::Resume if u128::from(self.pause_ms) >= PAUSE_MAX.as_millis() => {
                let why = "the snapshot's stores and their writers' hosts did not all answer within \
                           a second; `amalgam status` and `amalgam slow` may show why";
                return Err(Abort::new(Reason::Overload, why));
            }
            Stage::Resume => self.pause_for(2 * self.pause_ms),
        }
        Ok(false)
    }

    fn stop_asking(&mut self) {
        match self.pause_ms {
            0 => self.pause_for(FIRST_PAUSE_MS),
            _ => self.stage = Stage::Resume,
        }
    }

    fn pause_for(&mut self, ms: u32) {
        (self.stage, self.round, self.pause_ms) = (Stage::Pause, self.round + 1, ms);
    }

    fn of_stores(&self, replies: Vec<Bytes>) -> Result<Vec<StoreReply>, Abort> {
        let no_store =
            |store| format!("{store} is no store, so leave it out of the snapshot's list");
        (self.stores.iter().zip(replies))
            .map(|(store, it)| {
                reply_of(it).ok_or_else(|| Abort::new(Reason::Vetoed, no_store(store)))
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use amalgam_wire::{STORE_REPLY_PREFIX, STORE_REQUEST_PREFIX, store::StoreRequest};

    use super::*;

    const WRITERS: [TxnId; 3] = [born_on(4), born_on(5), born_on(6)];

    const fn born_on(birth: u32) -> TxnId {
        TxnId { birth, term: 1, sequence: 1 }
    }

    impl Opening {
        fn request(&self) -> Option<Kind> {
            let payload = self.calls().remove(0).1;
            StoreRequest::decode(payload.strip_prefix(STORE_REQUEST_PREFIX)?).unwrap().kind
        }

        /// Answers a stage as the one store would, or as hosts on which these are working.
        fn answer(&mut self, working: &[TxnId], is_open: bool) -> Result<bool, Abort> {
            let reply = |(to, _): (StoreName, _)| match to.name.is_empty() {
                true => {
                    let own = working.iter().filter(|it| Some(it.birth) == to.host);
                    Working { txns: own.copied().collect() }.encode_to_vec().into()
                }
                false => {
                    let (writers, is_open) = (WRITERS.into(), Some(is_open));
                    let reply = StoreReply { writers, is_open, ..StoreReply::default() };
                    [STORE_REPLY_PREFIX, &reply.encode_to_vec()].concat().into()
                }
            };
            self.advance(self.calls().into_iter().map(reply).collect())
        }
    }

    #[test]
    fn hosts_are_asked_until_none_has_news() {
        let mut opening = Opening::new(vec![(1, "stock").into()]);
        // The rehearsal and the pause.
        (0..3).for_each(|_| assert_eq!(opening.answer(&WRITERS, false), Ok(false)));
        // The last may have used what the second has committed since its host answered.
        for working in [&WRITERS[..2], &WRITERS[..1], &WRITERS[..1]] {
            assert_eq!(opening.request(), None);
            assert_eq!(opening.answer(working, false), Ok(false));
        }
        let resume = Resume { round: 2, included: WRITERS[1..].into() };
        assert_eq!(opening.request(), Some(Kind::Resume(resume)));
        assert_eq!(opening.answer(&[], true), Ok(true));
    }

    #[test]
    fn a_pause_that_has_not_lasted_is_tried_again_for_longer_and_then_given_up() {
        let (mut opening, mut pauses) = (Opening::new(vec![(1, "stock").into()]), Vec::new());
        let abort = loop {
            if let Some(Kind::Pause(pause)) = opening.request() {
                pauses.push(pause.ms);
            }
            match opening.answer(&WRITERS, false) {
                Ok(is_open) => assert!(!is_open),
                Err(abort) => break abort,
            }
        };
        assert_eq!(pauses, [0, 50, 100, 200, 400, 800, 1600]);
        assert_eq!(abort.reason(), Reason::Overload);
    }
}
