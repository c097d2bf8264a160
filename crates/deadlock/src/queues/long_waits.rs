//! Remembers who has waited long, and for whom. Only operators read it.

use amalgam_wire::{
    Delays, Time, TxnId,
    deadlock::{Claim, QueueId, change::Kind},
    inspect::Delay,
};

use super::{FRONT, QueueCopy, Queues, place_of};

/// The last that has let go of a lock after long, or else the last of all.
#[derive(Clone, Copy)]
pub(super) struct FormerHolder {
    txn: TxnId,
    until: Time,
    was_long: bool,
}

impl Queues {
    /// Sees a change before it is applied.
    pub(super) fn note_ends(&mut self, now: Time, id: QueueId, change: Option<&Kind>) {
        let Some(copy) = self.copies.get_mut(&id) else { return };
        let ended = match change {
            Some(Kind::Close(_)) => {
                let waits =
                    copy.claims.range(FRONT..).filter_map(|(_, it)| copy.long_wait(now, it));
                return waits.for_each(|it| self.long_waits.note(it));
            }
            Some(&Kind::Remove(claim)) => claim,
            Some(&Kind::Put(claim)) if place_of(claim) < FRONT => claim.id,
            _ => return,
        };
        let Some(&(place, since)) = copy.places.get(&ended) else { return };
        let claim = copy.claims[&place];
        if place >= FRONT {
            return copy.long_wait(now, &claim).into_iter().for_each(|it| self.long_waits.note(it));
        }
        let was_long = now.since(since) >= Delays::SHORTEST;
        if was_long || copy.former_holder.is_none_or(|it| !it.was_long) {
            copy.former_holder = Some(FormerHolder { txn: claim.txn, until: now, was_long });
        }
    }
}

impl QueueCopy {
    /// For a wait that ends now.
    fn long_wait(&self, now: Time, wait: &Claim) -> Option<Delay> {
        let began = self.since(wait);
        let took = Some(now.since(began)).filter(|&it| it >= Delays::SHORTEST)?;
        let present = self.claims.range(..FRONT).map(|(_, it)| it).find(|it| it.txn != wait.txn);
        let lasting = present.filter(|it| now.since(self.since(it)) >= took / 2);
        let former = self.former_holder.filter(|it| it.until >= began && it.txn != wait.txn);
        Some(Delay {
            txn: wait.txn,
            server: self.server.clone(),
            took_ms: took.as_millis() as u64,
            key: Some(self.key.escape_ascii().to_string()),
            holder: (lasting.map(|it| it.txn))
                .or(former.map(|it| it.txn))
                .or(present.map(|it| it.txn)),
        })
    }
}
