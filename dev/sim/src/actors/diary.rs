//! A server with a recovery scheme of its own, which uses the shared log directly.

use std::collections::VecDeque;

use amalgam_core::Time;
use amalgam_wire::{
    Lsn, TxnId,
    local::{Attach, Attached, Force, MoveTail, Notice, Scan, Scanned, Write},
};
use bytes::Bytes;

use super::{Actor, Context, Service};
use crate::{dice::ms, truth::require};

#[derive(Default)]
pub struct Diary {
    phase: Phase,
    tail: Lsn,
    /// The first record in `unforced`.
    forced: Lsn,
    unforced: VecDeque<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Detached,
    /// The records below this one were forced before it asked.
    Attaching(Lsn),
    /// This record must come next.
    Scanning(Lsn),
    Writing,
    /// It has forced all that it wrote, and writes no more.
    Closed,
}

impl Diary {
    fn attach(&mut self, cx: &mut Context) {
        self.phase = Phase::Attaching(cx.truth.forced_below(cx.host));
        let service = Service::Diary;
        cx.send(Attach {
            tag: 1,
            name: service.name().into(),
            style: service.style().into(),
            ..Attach::default()
        });
    }

    fn handle_attached(&mut self, Attached { tail, next, .. }: Attached, cx: &mut Context) {
        if let (Phase::Attaching(forced), false) = (self.phase, cx.displaced || cx.is_reverted) {
            cx.truth.judge_extent(cx.host, tail, next, forced);
        }
        (self.tail, self.forced) = (tail, next);
        self.scan(tail, cx);
    }

    fn scan(&mut self, from: Lsn, cx: &mut Context) {
        self.phase = Phase::Scanning(from);
        let limit = cx.dice.chance(500).then(|| cx.dice.spread(1, 30));
        cx.send(Scan { tag: 1, from, limit, txn: None });
    }

    fn handle_scanned(&mut self, scanned: Scanned, cx: &mut Context) {
        let Phase::Scanning(mut expected) = self.phase else { return };
        let host = cx.host;
        for record in scanned.records {
            let in_turn = record.lsn == expected;
            require!(cx.truth, in_turn, Durability, "host {host} skips record {expected}");
            cx.truth.fix_record(host, record.lsn, record.data);
            expected += 1;
        }
        if scanned.next.is_some() {
            return self.scan(expected, cx);
        }
        let whole = expected == self.forced;
        require!(cx.truth, whole, Durability, "host {host} ends a scan before {expected}");
        self.phase = Phase::Writing;
        self.write(cx);
    }

    fn write(&mut self, cx: &mut Context) {
        if cx.working {
            for _ in 0..cx.dice.between(0, 3) {
                let words = cx.dice.spread(4, cx.workload.record_bytes_max).div_ceil(8);
                let data = Bytes::from(cx.dice.any().to_le_bytes().repeat(words as usize));
                cx.send(Write { lsn: self.next(), txn: None, data: data.clone() });
                self.unforced.push_back(data);
            }
            let rest = cx.dice.about(cx.workload.rest * 2);
            cx.after(rest, 0);
        } else {
            self.phase = Phase::Closed;
        }
        if !cx.working || cx.dice.chance(600) {
            cx.send(Force { tag: self.next() + 1 });
        }
        if cx.dice.chance(100) {
            self.move_tail(cx);
        }
    }

    fn handle_forced(&mut self, below: Lsn, cx: &mut Context) {
        while self.forced < below {
            let data = self.unforced.pop_front().expect("it wrote what it forced");
            cx.truth.fix_record(cx.host, self.forced, data);
            self.forced += 1;
        }
    }

    fn move_tail(&mut self, cx: &mut Context) {
        self.tail += u64::from(cx.dice.between(0, (self.forced - self.tail) as u32));
        cx.truth.move_tail(cx.host, self.tail);
        cx.send(MoveTail { lsn: self.tail });
    }

    fn next(&self) -> Lsn {
        self.forced + self.unforced.len() as Lsn
    }
}

impl Actor for Diary {
    fn connected(&mut self, cx: &mut Context) {
        self.attach(cx);
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        match (notice, self.phase) {
            (Notice::Attached(attached), _) => self.handle_attached(attached, cx),
            (Notice::Scanned(scanned), _) => self.handle_scanned(scanned, cx),
            (Notice::Forced(forced), _) => self.handle_forced(forced.tag - 1, cx),
            (Notice::CheckpointWanted(_), Phase::Writing) => self.move_tail(cx),
            (Notice::CheckpointWanted(_), _) => {}
            // The daemon has yet to notice that the last holder of the name is dead.
            (Notice::Refused(_), Phase::Attaching(_)) => cx.after(ms(10), 0),
            (other, _) => require!(cx.truth, false, Conduct, "a diary was told {other:?}"),
        }
    }

    fn timer(&mut self, _: u64, cx: &mut Context) {
        if self.phase == Phase::Writing { self.write(cx) } else { self.attach(cx) }
    }

    fn disconnected(&mut self, _: &mut Context) {
        *self = Self::default();
    }

    fn awaited(&self) -> Vec<(TxnId, Time)> {
        Vec::new()
    }

    fn unfinished(&self) -> Option<String> {
        let done = self.phase == Phase::Closed && self.unforced.is_empty();
        (!done).then(|| format!("is {:?} with {} unforced", self.phase, self.unforced.len()))
    }
}
