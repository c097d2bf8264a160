//! Asks the servers about all the edges of a sweep's knots at once, and chooses victims from those that stand.
//!
//! A confirmation asks about one cycle, so any server of that cycle can let it down, and liars can take turns at
//! that. A poll picks the cycle only after the servers have answered, and they are not asked again. An edge was
//! seen before the poll began and is vouched for after, which is all that a [confirmation](super::confirm) needs.
//!
//! It costs a question for each edge, so it follows a sweep only while a server is [doubted](super::witnesses).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use amalgam_wire::{
    HostId, Time, TxnId,
    deadlock::{Accusation, AskStands, Claim, Edge, Look, Queue, Testimony},
};
use rustc_hash::FxHashMap;

use super::{
    graph::{Builder, Knots, Queues},
    knot::VISITS_PER_TURN,
    post::Post,
    routes::Routes,
    untangling::Untangling,
};

/// The servers share these evenly, so that no server's edges can crowd out another's. One with more is not asked:
/// a part of a large knot would give other victims than the sweep's, and each of those refutes its accusations.
const EDGES_MAX: usize = 1024;
/// While answers are missing, it looks at the others this often.
const INTERVAL: Duration = Duration::from_millis(200);
/// As long as a server may take to answer.
const LIFETIME: Duration = Duration::from_millis(2500);

pub(super) struct Poll {
    pub id: u64,
    active: FxHashMap<TxnId, u32>,
    stage: Stage,
    /// For each question that is out, a queue of one waiter, which comes last, and its blockers.
    asked: BTreeMap<u32, Arc<Queue>>,
    standing: Vec<Arc<Queue>>,
    has_news: bool,
    look_at: Time,
    end: Time,
}

enum Stage {
    Building(Box<Builder>),
    /// With each server's share of the edges, and what is left of that, unless it is exceeded.
    Listing(Knots, usize, BTreeMap<(HostId, u64), Option<usize>>),
    Listening,
    Choosing(Box<Untangling>),
}

impl Poll {
    pub fn new(id: u64, queues: Queues, active: FxHashMap<TxnId, u32>) -> Self {
        let stage = Stage::Building(Builder::new(queues, active.clone(), Look::Overdue).into());
        let (asked, standing, has_news, look_at, end) = Default::default();
        Self { id, active, stage, asked, standing, has_news, look_at, end }
    }

    pub fn handle_testimony(&mut self, Testimony { question, yes }: Testimony) {
        if let Some(wait) = self.asked.remove(&question).filter(|_| yes) {
            self.standing.push(wait);
            self.has_news = true;
        }
    }

    /// None if it has work to do now.
    pub fn rests_until(&self) -> Option<Time> {
        let is_resting = matches!(self.stage, Stage::Listening) && !self.asked.is_empty();
        is_resting.then_some(if self.has_news { self.look_at } else { self.end })
    }

    pub fn is_over(&self, now: Time) -> bool {
        let expects_more = !self.asked.is_empty() && now < self.end;
        matches!(self.stage, Stage::Listening) && !self.has_news && !expects_more
    }

    /// Does the work of one turn.
    pub fn advance(&mut self, now: Time, routes: &Routes, post: &mut Post) -> Vec<Accusation> {
        if self.rests_until().is_some_and(|until| now < until) {
            return Vec::new();
        }
        match &mut self.stage {
            Stage::Building(builder) => {
                if builder.advance() {
                    let knots = builder.knots();
                    let share = EDGES_MAX.div_ceil(knots.servers().max(1));
                    self.stage = Stage::Listing(knots, share, BTreeMap::new());
                }
            }
            Stage::Listing(knots, share, left) => {
                let mut visits = 0;
                while visits < VISITS_PER_TURN {
                    let Some(knot) = knots.next() else {
                        self.asked.retain(|_, it| left[&(it.id.host, it.id.reporter)].is_some());
                        self.ask(now, routes, post);
                        break;
                    };
                    visits += 4 * knot.size();
                    let waits = knot.single_waits(|queue, edges| {
                        let left = left.entry((queue.host, queue.reporter)).or_insert(Some(*share));
                        *left = left.and_then(|it| it.checked_sub(edges));
                        left.is_some()
                    });
                    let questions = self.asked.len() as u32..;
                    self.asked.extend(questions.zip(waits.into_iter().map(Arc::new)));
                }
            }
            Stage::Listening => {
                if std::mem::take(&mut self.has_news) {
                    let queues = self.standing.iter().cloned().collect();
                    self.stage =
                        Stage::Choosing(Untangling::new(queues, self.active.clone()).into());
                    self.look_at = now + INTERVAL;
                }
            }
            Stage::Choosing(untangling) => {
                let mut accusations = untangling.advance(now);
                for accusation in &mut accusations {
                    // No accusation that a liar keeps waiting may hold it up.
                    accusation.precedence.look = Look::Blameless.into();
                    accusation.is_polled = Some(true);
                    self.active.remove(&accusation.precedence.victim);
                }
                if untangling.is_done() {
                    self.stage = Stage::Listening;
                }
                return accusations;
            }
        }
        Vec::new()
    }

    fn ask(&mut self, now: Time, routes: &Routes, post: &mut Post) {
        for (&question, queue) in &self.asked {
            let (wait, obstacles) = queue.claims.split_last().expect("it has a waiter");
            let edge = |it: &Claim| Edge {
                wait: wait.id,
                waiter: wait.txn,
                obstacle: it.id,
                blocker: it.txn,
            };
            // A wait that has ended meanwhile is no cause for doubt.
            let (edges, look) = (obstacles.iter().map(edge).collect(), Look::Usual.into());
            let ask = AskStands { question, queue: queue.id, edges, look };
            post.send(routes.to(queue.id.host), self.id, ask);
        }
        (self.stage, self.look_at, self.end) = (Stage::Listening, now + INTERVAL, now + LIFETIME);
    }
}
