//! Asks this host's servers what a confirmation wants to know. Only they know: the detector's copy may be behind.

use std::collections::BTreeMap;

use amalgam_wire::{
    SessionId, TxnId,
    deadlock::{AskStands, Check, Checked, Edge, FromDetector, QueueId, Route, Testimony},
};

use super::{Sink, post::Post, queues::Queues};

/// Of one server. Beyond that, its oldest is forgotten.
const CHECKS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Checks {
    unanswered: BTreeMap<SessionId, BTreeMap<u64, PassedOn>>,
    last_id: u64,
}

struct PassedOn {
    asker: Route,
    topic: u64,
    question: u32,
    amendment: Amendment,
}

/// How a check differs from its question.
#[derive(Default)]
struct Amendment {
    /// The claims that it leaves out, numbered as in a testimony.
    ended: Vec<u32>,
    /// For each of its edges, the place of the one that it stands for.
    places: Vec<u32>,
}

impl Checks {
    /// `session` is the one that the question is for, and `has_joined` knows the transactions that may wait there.
    pub fn pass_on(
        &mut self,
        (asker, topic, ask): (Route, u64, AskStands),
        (session, has_joined): (SessionId, impl Fn(TxnId) -> bool),
        queues: &Queues,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        let (question, table) = (ask.question, ask.queue.table);
        let (edges, amendment) = amend(ask, has_joined, queues);
        if edges.is_empty() || !out.reserve_notice(session) {
            return post.send(asker, topic, Testimony { question, ..Testimony::default() });
        }
        self.last_id += 1;
        let unanswered = self.unanswered.entry(session).or_default();
        if unanswered.len() == CHECKS_MAX {
            unanswered.pop_first();
        }
        unanswered.insert(self.last_id, PassedOn { asker, topic, question, amendment });
        let check = Check { id: self.last_id, table, edges };
        out.notify(session, FromDetector { kind: Some(check.into()) });
    }

    pub fn handle_checked(&mut self, session: SessionId, checked: Checked, post: &mut Post) {
        let check = self.unanswered.get_mut(&session).and_then(|it| it.remove(&checked.id));
        let Some(PassedOn { asker, topic, question, amendment }) = check else { return };
        let Amendment { mut ended, places } = amendment;
        let fallen =
            checked.fallen.iter().take(places.len() + 1).map(|&it| places.get(it as usize));
        match fallen.collect::<Option<Vec<_>>>() {
            _ if checked.stands => {}
            Some(fallen) if (1..=places.len()).contains(&fallen.len()) => {
                ended.extend(fallen.into_iter().flat_map(|at| [2 * at, 2 * at + 1]));
            }
            _ => ended.clear(),
        }
        let yes = checked.stands && ended.is_empty();
        post.send(asker, topic, Testimony { question, yes, ended, at_us: None });
    }

    pub fn forget(&mut self, session: SessionId) {
        self.unanswered.remove(&session);
    }
}

/// The edges to ask the server about. A claim that is known to have ended takes no other with it.
fn amend(
    ask: AskStands,
    has_joined: impl Fn(TxnId) -> bool,
    queues: &Queues,
) -> (Vec<Edge>, Amendment) {
    let (mut edges, mut amendment) = (Vec::new(), Amendment::default());
    if ask.queues.is_empty() {
        // It has come from 0.3.0, or by way of it.
        let may_know = ask.edges.iter().all(|edge| has_joined(edge.waiter));
        return (if may_know && queues.contains(ask.queue) { ask.edges } else { edges }, amendment);
    }
    for (at, edge) in (0..).zip(ask.edges) {
        let queue = ask.queues.get(at as usize).map(|&queue| QueueId { queue, ..ask.queue });
        let proofs = queue.map(|it| queues.proofs_of(it, edge, has_joined(edge.waiter)));
        let proofs @ [of_wait, of_obstacle] = proofs.unwrap_or_default();
        let ended = (2 * at..).zip(proofs).filter(|(_, proof)| proof.is_none());
        amendment.ended.extend(ended.map(|(place, _)| place));
        if let Some(proof) = of_wait.or(of_obstacle) {
            edges.push(proof);
            amendment.places.push(at);
        }
    }
    (edges, amendment)
}
