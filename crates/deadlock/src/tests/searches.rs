//! When quick searches begin.

use amalgam_wire::deadlock::Seek;

use super::*;

/// Host 0, where all transactions were born. Each has a call out to host 1.
struct Stage {
    detector: Detector,
    crowd: Crowd,
    out: Outbox,
    now: Time,
    /// Whether host 1 says at once that nobody waits there.
    is_prompt: bool,
    /// Its questions, with their topics, by message.
    unanswered: Vec<Vec<(u64, Seek)>>,
}

impl Stage {
    fn new(is_prompt: bool) -> Self {
        let (crowd, out) = (Crowd { callee: 1.into(), ..Crowd::default() }, Outbox::default());
        Self { detector: detector(), crowd, out, now: START, is_prompt, unanswered: Vec::new() }
    }

    fn count(&self, counter: &str) -> u64 {
        self.out.counters.get(counter).copied().unwrap_or(0)
    }

    fn report(&mut self, queue: u64, changes: impl IntoIterator<Item = change::Kind>) {
        let changes = changes.into_iter().map(|kind| Change { queue, kind: Some(kind) }).collect();
        let request = ToDetector { kind: Some(Report { table: 0, changes }.into()) };
        self.detector.handle_request(self.now, SessionId(1), request, &self.crowd);
        self.pass(0);
    }

    /// Transaction `queue` begins to wait for a younger one.
    fn wait(&mut self, queue: u64) {
        let holder = put(0, txn(queue + 1_000_000), Standing::Holding);
        self.report(queue, [Open::default().into(), holder, put(1, txn(queue), Standing::Queued)]);
    }

    /// So many waits, one after another, each of which is granted after `ms`. Says how many were searched.
    fn waits(&mut self, count: u64, ms: u64) -> usize {
        let is_searched = |_: &u64| {
            let before = self.count("searches");
            self.wait(0);
            self.pass(ms);
            self.report(0, [Close {}.into()]);
            self.count("searches") > before
        };
        (0..count).filter(is_searched).count()
    }

    /// How many milliseconds a lock that has stopped stands until its search.
    fn delay(&mut self) -> usize {
        let before = self.count("searches");
        self.wait(7);
        let is_put_off = |_: &u64| {
            let is_put_off = self.count("searches") == before;
            self.pass(1);
            is_put_off
        };
        (0..1000).take_while(is_put_off).count()
    }

    fn pass(&mut self, ms: u64) {
        for step in 0..=ms {
            self.now = self.now + Duration::from_millis(step.min(1));
            self.detector.flush(self.now, &self.crowd, &mut self.out);
            for (_, message) in self.out.messages.drain(..) {
                let seeks = message.letters.into_iter().filter_map(|it| match it.kind {
                    Some(Kind::Seek(seek)) => Some((it.topic, seek)),
                    _ => None,
                });
                self.unanswered.extend(Some(Vec::from_iter(seeks)).filter(|it| !it.is_empty()));
            }
            if self.is_prompt {
                self.answer(false);
            }
        }
    }

    /// Host 1 answers all that it has been asked. With `closes`, each holder waits there for its own waiter.
    fn answer(&mut self, closes: bool) {
        for seeks in std::mem::take(&mut self.unanswered) {
            let letter = |(topic, Seek { txn, origin }): (u64, Seek)| {
                let claim = |id, txn, standing: Standing| Claim {
                    id,
                    txn,
                    exclusive: true,
                    standing: standing.into(),
                    ..Claim::default()
                };
                let excerpt = origin.filter(|&it| closes && it != txn).map(|origin| Queue {
                    id: QueueId { host: 1, queue: txn.sequence, ..QueueId::default() },
                    claims: vec![
                        claim(0, origin, Standing::Holding),
                        claim(1, txn, Standing::Queued),
                    ],
                    ..Queue::default()
                });
                let seen =
                    Sighting { txn, excerpts: Vec::from_iter(excerpt), ..Sighting::default() };
                Letter { topic, kind: Some(seen.into()), ..Letter::default() }
            };
            let letters = seeks.into_iter().map(letter).collect();
            let message = DetectorMessage { letters, ..DetectorMessage::default() };
            self.detector.handle_message(self.now, 1, message, &self.crowd, &mut self.out);
        }
    }
}

#[test]
fn few_waits_are_all_searched_at_once() {
    let mut stage = Stage::new(true);
    assert_eq!(stage.waits(100, 110), 100);
    assert_eq!(stage.delay(), 0);
}

#[test]
fn of_many_that_are_granted_about_ten_a_second_are_searched() {
    let mut stage = Stage::new(true);
    stage.waits(100, 10);
    let searched = stage.waits(1000, 10);
    assert!(searched <= 200, "{searched} of the 1,000 waits of 10 s");
    assert!((9..=11).contains(&stage.delay()));
}

#[test]
fn however_long_locks_usually_stand_one_that_stops_is_searched_in_80_ms() {
    let mut stage = Stage::new(true);
    for _ in 0..20 {
        (100..150).for_each(|queue| stage.wait(queue));
        stage.pass(500);
        (100..150).for_each(|queue| stage.report(queue, [Close {}.into()]));
    }
    assert_eq!(stage.delay(), 80);
}

#[test]
fn the_grace_ends_with_time_and_with_a_cycle() {
    let mut stage = Stage::new(true);
    stage.waits(200, 10);
    stage.pass(1100);
    assert_eq!(stage.delay(), 0);

    let mut stage = Stage::new(true);
    stage.waits(200, 10);
    stage.is_prompt = false;
    stage.wait(1);
    for _ in 0..15 {
        stage.pass(1);
        stage.answer(true);
    }
    assert!(stage.count("confirmations_begun") > 0);
    assert_eq!(stage.delay(), 0);
}
