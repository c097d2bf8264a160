//! Short ways to write a history. Times are in milliseconds.
//!
//! There are five hosts. A cell whose key starts with `v` is volatile, and all cells are on host 1.

use amalgam_lab::{
    check::{Rule, Verdict, check},
    history::*,
};

pub const EMPTY: Cell = Cell { writer: None, value: 0 };

pub fn name(id: u64) -> AttemptId {
    AttemptId { id, try_index: 0 }
}

/// A cell that transaction `id` left with this value.
pub fn by(id: u64, value: i64) -> Cell {
    Cell { writer: Some(name(id)), value }
}

/// An attempt, born on host 0. Each of its steps takes a millisecond.
pub struct Txn(Attempt);

pub fn txn(id: u64, begin_ms: u64) -> Txn {
    let begin_us = begin_ms * 1000;
    Txn(Attempt { id, due_us: begin_us, begin_us, end_us: begin_us, ..Attempt::default() })
}

impl Txn {
    /// Moves the attempt's clock.
    pub fn at(mut self, ms: u64) -> Self {
        self.0.end_us = ms * 1000;
        self
    }

    pub fn read(self, key: &str, saw: Cell) -> Self {
        self.op(key, None, Some(saw))
    }

    pub fn add(self, key: &str, delta: i64, saw: Cell) -> Self {
        self.op(key, Some(delta), Some(saw))
    }

    pub fn bump(self, key: &str, delta: i64) -> Self {
        self.add(key, delta, EMPTY).but(|op| (op.kind, op.saw) = (OpKind::Bump, None))
    }

    pub fn wait_to_read(self, key: &str) -> Self {
        self.op(key, None, None)
    }

    pub fn wait_to_add(self, key: &str) -> Self {
        self.op(key, Some(1), None)
    }

    /// Changes the last operation.
    pub fn but(mut self, change: impl FnOnce(&mut Op)) -> Self {
        change(self.0.ops.last_mut().unwrap());
        self
    }

    fn op(mut self, key: &str, delta: Option<i64>, saw: Option<Cell>) -> Self {
        let CellId { host, service, key } = cell(key);
        let kind = if delta.is_some() { OpKind::Add } else { OpKind::Read };
        let sent_us = self.0.end_us;
        self.0.end_us += 1000;
        let done_us = saw.map(|_| self.0.end_us);
        self.0.ops.push(Op {
            kind,
            host,
            service,
            key,
            delta,
            sent_us,
            done_us,
            saw,
            ..Op::default()
        });
        self
    }

    pub fn commit(self) -> Attempt {
        self.ask(1, Outcome::Committed)
    }

    /// Asks to commit, and is answered after a while.
    pub fn ask(self, after_ms: u64, outcome: Outcome) -> Attempt {
        let asked_us = self.0.end_us;
        Attempt { commit_us: Some(asked_us), end_us: asked_us + after_ms * 1000, outcome, ..self.0 }
    }

    /// Is told `unknown`, and finds out later.
    pub fn resolve(self, outcome: Outcome, at_ms: u64) -> Attempt {
        let unknown = self.ask(1, Outcome::Unknown);
        Attempt { resolved: Some(outcome), resolved_us: Some(at_ms * 1000), ..unknown }
    }

    pub fn abort(self, reason: Reason) -> Attempt {
        Attempt { outcome: Outcome::Aborted, reason: Some(reason), ..self.0 }
    }

    pub fn victim(self, cycle: &[u64]) -> Attempt {
        Attempt { cycle: cycle.iter().copied().map(name).collect(), ..self.abort(Reason::Deadlock) }
    }
}

fn cell(key: &str) -> CellId {
    CellId { host: 1, service: key.starts_with('v').into(), key: key.into() }
}

#[must_use]
#[derive(Clone)]
pub struct Script(pub History);

pub fn run(attempts: impl IntoIterator<Item = Attempt>) -> Script {
    let services = [("stock", State::Recoverable), ("names", State::Volatile)];
    let services = services.map(|(name, state)| Service::new(name, state));
    let mut history = History::new(Header::new("script", 5, services.into()));
    history.attempts.extend(attempts);
    Script(history)
}

impl Script {
    pub fn finally(mut self, key: &str, saw: Cell) -> Self {
        self.0.finals.push(Final { cell: cell(key), saw });
        self
    }

    pub fn fault(mut self, kind: FaultKind, hosts: &[u16], at_ms: u64, for_ms: u64) -> Self {
        let (at_us, for_us) = (at_ms * 1000, Some(for_ms * 1000));
        self.0.faults.push(Fault { kind, hosts: hosts.into(), at_us, for_us });
        self
    }

    pub fn clock_error(mut self, ms: u64) -> Self {
        self.0.header.clock_error_us = Some(ms * 1000);
        self
    }

    /// Says that each host is guarded by the three that follow it.
    pub fn ring(mut self) -> Self {
        let group = |ward: u16| (ward..ward + 4).map(|host| host % 5).collect();
        self.0.header.replica_groups = Some((0..5).map(group).collect());
        self
    }

    /// Six hosts, which all guard each other.
    pub fn six(mut self) -> Self {
        self.0.header.hosts = 6;
        self.0.header.replica_groups = Some(vec![(0..6).collect(); 6]);
        self
    }

    #[track_caller]
    pub fn passes(self) -> Verdict {
        let verdict = check(&self.0);
        assert!(verdict.is_clean(), "{verdict}");
        verdict
    }

    /// Returns the counter-example.
    #[track_caller]
    pub fn breaks(self, rule: Rule) -> String {
        let mut verdict = check(&self.0);
        assert_eq!(verdict.broken.keys().collect::<Vec<_>>(), [&rule], "{verdict}");
        verdict.violations.remove(0).story
    }
}
