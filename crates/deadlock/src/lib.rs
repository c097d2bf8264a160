//! Finds cycles of waits across hosts, confirms them, and names their victims.
//!
//! 1. Servers report the waits that last, and `queues` keeps a copy.
//! 2. A quick `search` pulls a small part of the graph to one host. `searches` starts one for each of the
//!    `suspects`, within a `budget`. While waits last, `sweeps` also has some host make a `sweep`, which
//!    pulls all of it, and is the guarantee. `graph` finds the knots in what was pulled.
//! 3. A `confirmation` asks the servers and roots of a knot what still stands. Their hosts pass that on as `checks`.
//! 4. `knot` chooses victims from what is vouched for, and their roots abort those `victims`.
//!
//! The first two steps work on copies of any age. Where a link is cut, letters find other `routes`.

#[macro_use]
extern crate amalgam_planted;

mod budget;
mod checks;
mod components;
mod confirmation;
mod confirmations;
mod cycles;
mod graph;
mod knot;
mod outline;
mod patience;
mod post;
mod queues;
mod routes;
mod search;
mod searches;
mod sieve;
mod suspects;
mod sweep;
mod sweeps;
#[cfg(test)]
mod tests;
mod untangling;
mod victims;

use std::sync::Arc;

use amalgam_wire::{
    HostId, SessionId, Time, TxnId, Wait,
    deadlock::{
        Accusation, AskWaits, Claim, DetectorMessage, FromDetector, Letter, Report, Route,
        Sighting, ToDetector, letter::Kind, to_detector,
    },
    inspect::{self, Question},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub use self::queues::Entries;
use self::{
    checks::Checks,
    confirmation::Source,
    confirmations::Confirmations,
    post::Post,
    queues::Queues,
    routes::{Routes, Ways, direct},
    searches::Searches,
    sweeps::Sweeps,
    victims::{Verdict, Victims},
};

/// What the detector needs to know of this host's transactions.
pub trait Transactions {
    /// The transaction was born here, and has neither aborted nor got all its votes. Once that has
    /// ended it never returns.
    fn is_active(&self, txn: TxnId) -> bool;

    /// This host can tell that its owner has asked to commit. It then seldom waits, so it is left to sweeps.
    fn is_ending(&self, txn: TxnId) -> bool;

    /// Those that are here and may yet wait, and when each came, by this host's clock.
    fn arrivals(&self) -> impl Iterator<Item = (TxnId, Time)>;

    /// When the transaction will be aborted, unless it has ended.
    fn deadline(&self, txn: TxnId) -> Option<Time>;

    /// The transaction's age, if it has come to this host.
    fn age(&self, txn: TxnId) -> Option<u64>;

    /// Who began the transaction, on its birth host. By default one user runs them all.
    fn user(&self, _: TxnId) -> u32 {
        0
    }

    /// The other hosts to which this one has calls outstanding for the transaction.
    fn callees(&self, txn: TxnId) -> Vec<HostId>;

    /// The host that first called this one for the transaction.
    fn superior(&self, txn: TxnId) -> Option<HostId>;

    /// The session is a server that the transaction has called. Nobody else may say that it waits.
    fn has_joined(&self, txn: TxnId, session: SessionId) -> bool;

    /// The name of the server that a session is, if it is one.
    fn server_name(&self, session: SessionId) -> Option<&str>;
}

/// Takes the detector's outputs.
pub trait Sink {
    /// A message for another host's detector.
    fn send(&mut self, to: HostId, message: DetectorMessage);
    /// Takes room for one notice to a local server. False if that server has left too much unread.
    fn reserve_notice(&mut self, session: SessionId) -> bool;
    /// A notice for a local server.
    fn notify(&mut self, session: SessionId, notice: FromDetector);
    /// Adds to a counter.
    fn add(&mut self, counter: &'static str, amount: u64);

    /// Adds one to a counter.
    fn count(&mut self, event: &'static str) {
        self.add(event, 1);
    }
}

/// One host's detector.
pub struct Detector {
    host: HostId,
    /// Added to a session's id when other hosts see it, so that no later run uses the same number.
    run: u64,
    queues: Queues,
    searches: Searches,
    sweeps: Sweeps,
    confirmations: Confirmations,
    checks: Checks,
    victims: Victims,
    turned_away: Vec<TxnId>,
    post: Post,
}

impl Detector {
    /// The detector of one of so many hosts, which knows nothing yet. `seed` differs from run to run.
    pub fn new(host: HostId, hosts: u32, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            host,
            run: random.random(),
            queues: Queues::new(host),
            searches: Searches::new(random.random()),
            sweeps: Sweeps::new(random.random()),
            confirmations: Confirmations::new(random.random()),
            checks: Checks::default(),
            victims: Victims::default(),
            turned_away: Vec::new(),
            post: Post::new(host, hosts),
        }
    }

    /// A message has come from this host, or the link to it has broken.
    pub fn note_link(&mut self, host: HostId, is_linked: bool) {
        self.post.note_link(host, is_linked);
    }

    /// While packets or processors are short, sweeps are rarer, repeat less and make no new links.
    pub fn set_lull(&mut self, lull: std::time::Duration) {
        self.post.lull = lull;
    }

    /// Whether this host is short of processor time.
    pub fn set_strained(&mut self, is_strained: bool) {
        self.post.is_strained = is_strained;
    }

    /// The cluster has this many hosts now.
    pub fn grow_to(&mut self, hosts: u32) {
        self.post.hosts = hosts;
    }

    /// Takes a local process's report or answer. Returns the transactions whose waits it has no room
    /// for, which must be aborted.
    pub fn handle_request(
        &mut self,
        now: Time,
        session: SessionId,
        request: ToDetector,
        txns: &impl Transactions,
    ) -> Vec<TxnId> {
        match request.kind {
            Some(to_detector::Kind::Report(it)) => {
                return self.handle_report(now, session, it, txns);
            }
            Some(to_detector::Kind::Checked(checked)) => {
                self.checks.handle_checked(session, checked, &mut self.post);
            }
            Some(to_detector::Kind::Invite(_)) | None => {}
        }
        Vec::new()
    }

    /// From now on, whoever reports may have so many queues and claims.
    pub fn allow_entries(&mut self, most: Entries) {
        self.queues.allow(most);
    }

    /// How many a session has, and all those of its user.
    pub fn entries_of(&self, session: SessionId) -> Entries {
        self.queues.entries_of(self.reporter(session))
    }

    /// The session is this local user's. Servers of one user are rationed together.
    pub fn note_user(&mut self, session: SessionId, user: u32) {
        self.queues.note_user(self.reporter(session), user);
    }

    /// Takes a message from another detector.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: HostId,
        message: DetectorMessage,
        txns: &impl Transactions,
        out: &mut impl Sink,
    ) {
        for letter in self.post.open(now, from, message) {
            self.handle_letter(now, from, letter, txns, out);
        }
    }

    /// How many queues and claims it holds.
    pub fn entries(&self) -> usize {
        self.queues.entries()
    }

    /// Forgets the waits of a session that has closed.
    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.queues.forget(self.reporter(session));
        self.checks.forget(session);
    }

    /// Fires timers, and sends what has gathered. Called at the end of every turn.
    pub fn flush(&mut self, now: Time, txns: &impl Transactions, out: &mut impl Sink) {
        self.post.handle_time(now);
        self.searches.handle_time(now, &self.queues, txns, &mut self.post, out);
        loop {
            let Self { host, queues, searches, sweeps, confirmations, post, .. } = self;
            while let Some(knot) = searches.poll_knot() {
                if !confirmations.has_alike(&knot) {
                    let source = source_of_search(direct(*host), Routes::default());
                    confirmations.begin(now, knot, source, out);
                }
            }
            sweeps.handle_time(now, queues, confirmations, post, out);
            confirmations.handle_time(now, post, out);
            if !post.has_local() {
                break;
            }
            while let Some(letter) = self.post.poll_local() {
                self.handle_letter(now, self.host, letter, txns, out);
            }
        }
        self.sweeps.note_backlog(now, &self.confirmations, &mut self.post);
        self.post.flush(now, out);
    }

    /// Takes a confirmed cycle. Its first waiter was born here, and must be aborted at once.
    pub fn poll_victim(&mut self) -> Option<Vec<Wait>> {
        self.victims.poll()
    }

    /// Takes a waiter for which a sweep has no time. It must be aborted as overload.
    pub fn poll_turned_away(&mut self) -> Option<TxnId> {
        self.turned_away.pop()
    }

    /// When [`Self::flush`] must be called at the latest.
    pub fn wake_at(&self) -> Option<Time> {
        let times = [
            self.searches.wake_at(),
            self.sweeps.wake_at(),
            self.confirmations.wake_at(),
            self.post.wake_at(),
        ];
        times.into_iter().flatten().min()
    }

    fn reporter(&self, session: SessionId) -> u64 {
        session.0.wrapping_add(self.run)
    }

    fn session(&self, reporter: u64) -> SessionId {
        SessionId(reporter.wrapping_sub(self.run))
    }

    fn handle_report(
        &mut self,
        now: Time,
        session: SessionId,
        report: Report,
        txns: &impl Transactions,
    ) -> Vec<TxnId> {
        let Some(server) = txns.server_name(session) else { return Vec::new() };
        // A great age would spare its waiter in a deadlock, so the server's word is not taken for that either.
        let age_of = |wait: &Claim| {
            txns.has_joined(wait.txn, session).then(|| txns.age(wait.txn).unwrap_or(wait.age))
        };
        let applied =
            self.queues
                .apply(now, self.reporter(session), server, report, age_of, |txn| txns.user(txn));
        for claim in applied.moved {
            self.searches.handle_claim(now, claim);
            self.sweeps.handle_claim(now, &self.post);
        }
        let has_joined = |&(txn, reporter): &_| txns.has_joined(txn, self.session(reporter));
        applied.turned_away.into_iter().filter(has_joined).map(|(txn, _)| txn).collect()
    }

    fn handle_letter(
        &mut self,
        now: Time,
        sender: HostId,
        letter: Letter,
        txns: &impl Transactions,
        out: &mut impl Sink,
    ) {
        if !letter.ahead.is_empty() {
            if sender != self.host {
                out.count("detector_letters_relayed");
            }
            return self.post.relay(sender, letter);
        }
        let Letter { topic, kind: Some(kind), behind, .. } = letter else { return };
        let from = routes::back(self.host, sender, &behind);
        let Self { queues, searches, sweeps, confirmations, post, .. } = self;
        match kind {
            Kind::Seek(seek) => {
                let mut sighting = Sighting { txn: seek.txn, ..Sighting::default() };
                sighting.active = txns.is_active(seek.txn);
                if sighting.active || seek.txn.birth != self.host {
                    sighting.callees = txns.callees(seek.txn);
                    queues.add_waits(&mut sighting, seek);
                }
                post.send(from, topic, sighting);
            }
            Kind::Sighting(it) => searches.handle_sighting(now, topic, (from.host, it), post),
            Kind::AskNeighbours(ask) => {
                sweeps.make_way_in_a_lull(now, ask.rank, post);
                let mut answer = sweeps.neighbours(now, ask, queues, txns);
                let shows = answer.has_waits && Some(answer.entries) <= ask.entries_max;
                answer.is_showing = shows.then_some(true);
                post.send(from.clone(), topic, answer);
                if shows {
                    let ask = AskWaits { rank: ask.rank, tries: ask.tries, entries_max: None };
                    self.show(now, (from, topic, ask), txns);
                }
            }
            Kind::Neighbours(it) => sweeps.handle_neighbours(now, topic, from, it, post),
            Kind::AskWaits(ask) => self.show(now, (from, topic, ask), txns),
            Kind::Waits(waits) => sweeps.handle_waits(now, topic, from.host, waits),
            Kind::Choosing(it) => sweeps.handle_choosing(now, it, post),
            Kind::TurnAway(it) => {
                self.turned_away.extend(it.txns.into_iter().filter(|&txn| txns.is_active(txn)));
            }
            Kind::Accusation(it) => self.handle_accusation(now, from, it, txns, out),
            Kind::AskActive(ask) => post.send(from, topic, self.victims.testify(now, ask, txns)),
            Kind::AskStands(ask) => {
                let session = self.session(ask.queue.reporter);
                let server = (session, |txn| txns.has_joined(txn, session));
                self.checks.pass_on((from, topic, ask), server, &self.queues, &mut self.post, out);
            }
            Kind::Testimony(it) => confirmations.handle_testimony(now, topic, it),
        }
    }

    fn show(
        &mut self,
        now: Time,
        (to, topic, ask): (Route, u64, AskWaits),
        txns: &impl Transactions,
    ) {
        let Self { run, queues, sweeps, post, turned_away, .. } = self;
        // No confirmation would accept such a wait, so it could only take up room.
        queues.retain_waits(|txn, it| txns.has_joined(txn, SessionId(it.wrapping_sub(*run))));
        if let Some(entries_max) = ask.entries_max {
            turned_away.extend(queues.shrink_to(entries_max as usize, |txn| txns.user(txn)));
        }
        for part in sweeps.show(now, ask, queues, txns, post) {
            post.send(to.clone(), topic, part);
        }
    }

    fn handle_accusation(
        &mut self,
        now: Time,
        accuser: Route,
        accusation: Accusation,
        txns: &impl Transactions,
        out: &mut impl Sink,
    ) {
        match self.victims.judge(now, &accusation, txns) {
            Verdict::Dismissed => {}
            Verdict::Condemned => out.count("deadlocks"),
            Verdict::Unconfirmed(knot) if self.confirmations.has_alike(&knot) => {}
            Verdict::Unconfirmed(knot) => {
                let mut onward = Routes::default();
                accusation.detours.into_iter().for_each(|route| onward.note(route));
                self.confirmations.begin(now, knot, source_of_search(accuser, onward), out);
            }
        }
    }

    /// Adds the waits and the recent deadlocks that an operator has asked for.
    pub fn inspect(&self, now: Time, question: &Question, report: &mut inspect::Report) {
        self.queues.inspect(now, question, report);
        if question.deadlocks {
            report.deadlocks = self.victims.recent(now);
        }
    }
}

/// That of a knot which no sweep of this host has found.
fn source_of_search(finder: Route, onward: Routes) -> Source {
    Source { ways: Arc::new(Ways { finder, onward }), counter: "accusations", give_up_at: None }
}
