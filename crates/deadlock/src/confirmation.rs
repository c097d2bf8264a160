//! Makes sure of one knot, and only then chooses its victims.
//!
//! It asks the servers whether the knot's claims are still there, and the members' roots whether those are still
//! active. Every one of these facts was seen before the confirmation began and is vouched for after, and none of them
//! returns once it has ended. So all that are vouched for were true together when it began. No clocks are compared,
//! and loss, delay or a restart can only leave a part of the knot out.
//!
//! Victims are chosen from the part that is vouched for. So a server that denies its waits, or answers nothing, takes
//! only its own waits out, and the cycles of the others are broken all the same.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use amalgam_wire::{
    HostId, Time,
    deadlock::{Accusation, AskActive, AskStands, Precedence, Testimony, letter::Kind},
};
use petgraph::graph::NodeIndex;

use super::{
    Sink,
    knot::{Culling, Knot, Nodes, VISITS_PER_NODE, VISITS_PER_TURN},
    patience::Patience,
    post::Post,
    routes::Ways,
    untangling::STALE_AFTER,
};

/// A server may answer all the edges of a question with one no, and then an edge that has just ended
/// voids the others.
const EDGES_PER_QUESTION: usize = 64;
const MEMBERS_PER_QUESTION: usize = 256;
/// What it costs to send a question and to take its answer, and what each of its members and claims adds.
const VISITS_PER_QUESTION: usize = 32;
const VISITS_PER_SUBJECT: usize = 4;

/// Answers count for so long after the questions have gone out.
const LIFETIME: Duration = Duration::from_millis(2800);
/// While some are missing, it chooses from the others once none has come for so long, or the first has waited so long.
const QUIET: Duration = Duration::from_millis(100);
const NEWS_AGE_MAX: Duration = Duration::from_millis(400);
/// After an answer that is this late, the roots that answered in half the time are asked again. So a cycle that
/// has lost a member meanwhile loses no second one.
const LATE: Duration = Duration::from_millis(500);

/// Where a knot was found.
#[derive(Clone)]
pub(super) struct Source {
    pub ways: Arc<Ways>,
    /// It counts the accusations.
    pub counter: &'static str,
    /// From then on there is no time to judge suspects, and those that are left are turned away.
    pub give_up_at: Option<Time>,
}

pub(super) struct Confirmation {
    knot: Knot,
    source: Source,
    /// Empty until its first turn.
    questions: Vec<Question>,
    /// How many have no answer.
    open: usize,
    /// It has gone through so many in this round of asking.
    asked: usize,
    /// When it first had asked them all, or last turned to the roots again.
    asked_at: Option<Time>,
    ends_at: Time,
    /// None after its last repeat.
    patience: Option<Patience>,
    heard_at: Time,
    /// When the first yes came that no choice has seen.
    news_since: Option<Time>,
    vouched: Nodes,
    /// The clock of each root, in its last yes.
    clocks: BTreeMap<HostId, u64>,
    culling: Option<Box<Culling>>,
    last_turn: Time,
    is_refuted: bool,
    has_accused: bool,
}

struct Question {
    /// Members with one root, or else waits in one table of one server, each followed by an obstacle.
    subjects: Vec<NodeIndex>,
    is_for_root: bool,
    answered_at: Option<Time>,
}

impl Confirmation {
    pub fn new(now: Time, knot: Knot, source: Source) -> Self {
        Self {
            vouched: vec![planted!("no-confirmation"); knot.nodes()],
            knot,
            source,
            questions: Vec::new(),
            open: 0,
            asked: 0,
            asked_at: None,
            ends_at: now + LIFETIME,
            patience: Some(Patience::due_at(now)),
            heard_at: now,
            news_since: planted!("no-confirmation").then_some(now),
            clocks: BTreeMap::new(),
            culling: None,
            last_turn: now,
            is_refuted: false,
            has_accused: false,
        }
    }

    pub fn knot(&self) -> &Knot {
        &self.knot
    }

    pub fn size(&self) -> usize {
        self.knot.size()
    }

    pub fn handle_testimony(&mut self, now: Time, testimony: Testimony) {
        let question = self.questions.get_mut(testimony.question as usize);
        let Some(question) = question.filter(|it| it.answered_at.is_none()) else { return };
        (question.answered_at, self.open, self.heard_at) = (Some(now), self.open - 1, now);
        let is_from_old_root = question.is_for_root && testimony.at_us.is_none();
        let unanswered = if is_from_old_root { question.subjects.split_off(1) } else { Vec::new() };
        let ended = BTreeSet::from_iter(testimony.ended);
        let vouches = testimony.yes || !ended.is_empty();
        for (place, node) in (0..).zip(&question.subjects).filter(|_| vouches) {
            self.vouched[node.index()] |= !ended.contains(&place) || planted!("ended-claim-counts");
        }
        let root = self.knot.claim(question.subjects[0]).txn.birth;
        self.clocks.extend(testimony.at_us.map(|at| (root, at)));
        unanswered.chunks(1).for_each(|member| self.add_question(member, true));
        self.is_refuted |= !testimony.yes;
        if !vouches {
            return;
        }
        self.news_since.get_or_insert(now);
        if let Some(asked_at) = self.asked_at.filter(|&it| now.since(it) >= LATE)
            && !planted!("roots-are-asked-once")
        {
            self.reopen_roots(asked_at + LATE / 2);
            (self.asked_at, self.news_since) = (Some(now), Some(now));
        }
    }

    /// When it wants its next turn. None if it is over.
    pub fn due(&self, now: Time, post: &Post) -> Option<Time> {
        if self.culling.is_some() {
            return Some(now);
        } else if self.ends_at <= now {
            return None;
        } else if self.is_asking() {
            return Some(now);
        }
        let end = (self.open > 0).then_some(self.ends_at);
        [self.choose_at(), self.repeat_at(post), end].into_iter().flatten().min()
    }

    /// Does the work of one turn at most, and says how many visits that was.
    pub fn advance(&mut self, now: Time, id: u64, post: &mut Post, out: &mut impl Sink) -> usize {
        if now.since(std::mem::replace(&mut self.last_turn, now)) >= STALE_AFTER {
            self.source.give_up_at = None;
        }
        if let Some(culling) = &mut self.culling {
            let accusations = culling.advance();
            if self.source.give_up_at.is_some_and(|at| at <= now) {
                post.turn_away(culling.give_up().collect(), &self.source.ways.onward);
            }
            self.culling.take_if(|it| it.is_done());
            self.accuse(accusations, post, out);
            VISITS_PER_TURN
        } else if self.ends_at <= now {
            0
        } else if self.is_asking() {
            self.ask(now, id, post)
        } else if self.choose_at().is_some_and(|at| at <= now) {
            self.news_since = None;
            let (accusations, rest) = self.knot.only(&self.vouched).choose(now);
            self.culling = rest.map(Box::new);
            self.accuse(accusations, post, out);
            VISITS_PER_NODE * self.size()
        } else if self.repeat_at(post).is_some_and(|at| at <= now) {
            self.patience.take_if(|it| !it.persist(now, post.round_trip));
            self.asked = self.patience.map_or(self.asked, |_| 0);
            0
        } else {
            0
        }
    }

    /// Counts how it has ended, unless it had a victim.
    pub fn finish(self, out: &mut impl Sink) {
        match (self.has_accused, self.is_refuted) {
            (true, _) => {}
            (false, true) => out.count("confirmations_refuted"),
            (false, false) => out.count("confirmations_abandoned"),
        }
    }

    fn is_asking(&self) -> bool {
        self.asked_at.is_none() || self.asked < self.questions.len()
    }

    fn choose_at(&self) -> Option<Time> {
        let since = self.news_since?;
        Some(if self.open == 0 { since } else { (self.heard_at + QUIET).min(since + NEWS_AGE_MAX) })
    }

    /// While answers still come, the others are likely to be on their way.
    fn repeat_at(&self, post: &Post) -> Option<Time> {
        let patience = self.patience.filter(|_| self.open > 0)?;
        Some(patience.due().max(self.heard_at + post.round_trip.first_silence()))
    }

    fn reopen_roots(&mut self, answered_by: Time) {
        for question in self.questions.iter_mut().filter(|it| it.is_for_root) {
            if question.answered_at.take_if(|at| *at <= answered_by).is_some() {
                question.subjects.iter().for_each(|member| self.vouched[member.index()] = false);
                (self.open, self.asked) = (self.open + 1, 0);
            }
        }
    }

    fn list_questions(&mut self) {
        let (mut tables, mut roots) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for edge @ [wait, _] in self.knot.spanning_edges() {
            let id = self.knot.queue(wait).id;
            tables.entry((id.host, id.reporter, id.table)).or_default().extend(edge);
        }
        for member in self.knot.members() {
            roots.entry(self.knot.claim(member).txn.birth).or_default().push(member);
        }
        for claims in tables.values().flat_map(|it| it.chunks(2 * EDGES_PER_QUESTION)) {
            self.add_question(claims, false);
        }
        for members in roots.values().flat_map(|it| it.chunks(MEMBERS_PER_QUESTION)) {
            self.add_question(members, true);
        }
    }

    fn add_question(&mut self, subjects: &[NodeIndex], is_for_root: bool) {
        self.questions.push(Question {
            subjects: subjects.to_vec(),
            is_for_root,
            answered_at: None,
        });
        self.open += 1;
    }

    fn ask(&mut self, now: Time, id: u64, post: &mut Post) -> usize {
        let mut visits = 0;
        if self.questions.is_empty() {
            self.list_questions();
            visits += self.size();
        }
        let is_repeat = self.patience.is_none_or(|it| it.silences() > 0);
        while let Some(question) = self.questions.get(self.asked)
            && visits < VISITS_PER_TURN
        {
            if question.answered_at.is_none() {
                let (host, letter) = question.letter(self.asked as u32, &self.knot);
                post.send_by(self.source.ways.to(post.host(), host, is_repeat), id, letter);
                visits += VISITS_PER_QUESTION + VISITS_PER_SUBJECT * question.subjects.len();
            }
            self.asked += 1;
        }
        if self.asked_at.is_none() && self.asked == self.questions.len() {
            (self.asked_at, self.heard_at, self.ends_at) = (Some(now), now, now + LIFETIME);
        }
        visits
    }

    fn accuse(&mut self, accusations: Vec<Accusation>, post: &mut Post, out: &mut impl Sink) {
        let routes = &self.source.ways.onward;
        for mut accusation in accusations {
            let victim = accusation.precedence.victim;
            self.has_accused = true;
            // A later choice leaves it out, also if its root is asked again meanwhile.
            self.knot.remove(victim);
            accusation.vouched_at_us = self.clocks.get(&victim.birth).copied();
            accusation.is_polled = Some(true);
            accusation.detours = routes.detours_for(&accusation.steps);
            out.count(self.source.counter);
            post.send(routes.to(victim.birth), 0, accusation);
        }
    }
}

impl Question {
    /// The host to ask, and what.
    fn letter(&self, question: u32, knot: &Knot) -> (HostId, Kind) {
        let first = self.subjects[0];
        if self.is_for_root {
            let (txn, precedence) = (knot.claim(first).txn, Precedence::default());
            let others = self.subjects[1..].iter().map(|&it| knot.claim(it).txn).collect();
            return (txn.birth, AskActive { question, txn, precedence, others }.into());
        }
        let (queue, (pairs, _)) = (knot.queue(first).id, self.subjects.as_chunks());
        let queues = pairs.iter().map(|&[wait, _]| knot.queue(wait).id.queue).collect();
        let edges = pairs.iter().map(|&pair| knot.edge(pair)).collect();
        (queue.host, AskStands { question, queue, edges, queues, look: 0 }.into())
    }
}
