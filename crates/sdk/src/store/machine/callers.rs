//! Finds the updates that a transaction's parallel parts would lose, by reading a key in one call and overwriting
//! it in another. Such a part, a caller, is a handler of any server, or a task that its SDK has named. While a
//! caller runs, any call that is not made from within it is parallel to it.

use amalgam_wire::{UNNAMED_TASK, local::Invoke};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::skew::Skew;
use crate::store::KeyRange;

/// A caller's older scans are merged.
const SCANS_MAX: usize = 64;

/// Time is the number of changes so far.
#[derive(Default)]
pub(super) struct Callers {
    now: u64,
    running: FxHashMap<u64, Running>,
    keys: FxHashMap<Bytes, History>,
    /// The pages that have been scanned for each caller, and when.
    scans: FxHashMap<u64, Vec<(KeyRange, u64)>>,
    skew: Skew,
}

#[derive(Default)]
struct Running {
    /// Its handlers, outermost first, and then its tasks.
    callers: Vec<u64>,
    handlers: usize,
    has_own_number: bool,
    has_unnamed_task: bool,
    has_changed: bool,
    /// When it has read each key, and whether it saw the whole value.
    read: FxHashMap<Bytes, (u64, bool)>,
    scanned: Vec<(KeyRange, u64)>,
}

#[derive(Default)]
struct History {
    changed_at: u64,
    changed_by: Option<u64>,
    /// For each caller of the last change, when the last one from outside it was made.
    changers: Vec<(u64, u64)>,
    reads: FxHashMap<u64, Read>,
    /// The latest calls that have read one and the same value without changing it.
    twins: Twins,
}

#[derive(Clone, Copy)]
struct Read {
    at: u64,
    /// The caller has changed the key since. It may go on with calls that each read and write by themselves.
    is_used: bool,
}

#[derive(Default)]
struct Twins {
    at: u64,
    count: usize,
    has_unnamed_task: bool,
}

impl History {
    fn changed_outside_at(&self, caller: u64) -> u64 {
        self.changers.iter().find(|it| it.0 == caller).map_or(self.changed_at, |it| it.1)
    }
}

impl Callers {
    pub fn begin(&mut self, invoke: &Invoke) {
        // A handler of this store is a caller too, whose number shows in a call that comes back.
        if let Some(parent) = invoke.parent.and_then(|it| self.running.get_mut(&it))
            && !std::mem::replace(&mut parent.has_own_number, true)
            && let Some(&number) = invoke.callers.get(parent.handlers)
        {
            parent.callers.insert(parent.handlers, number);
            parent.handlers += 1;
        }
        let tasks = invoke.tasks.iter().filter(|&&it| it != UNNAMED_TASK);
        self.running.entry(invoke.call).or_insert_with(|| Running {
            callers: invoke.callers.iter().chain(tasks).copied().collect(),
            handlers: invoke.callers.len(),
            has_unnamed_task: invoke.tasks.contains(&UNNAMED_TASK),
            ..Running::default()
        });
    }

    /// Only now do its callers learn what it has read.
    pub fn end(&mut self, number: u64) {
        let Some(call) = self.running.remove(&number) else { return };
        if !call.has_changed {
            let ranges = call.scanned.iter().map(|(range, _)| range);
            self.skew.note_reads(&call.callers[..call.handlers], call.read.keys(), ranges);
        }
        for (key, (at, is_whole)) in call.read {
            let History { changed_by, reads, twins, .. } = self.keys.entry(key).or_default();
            let read = Read { at, is_used: *changed_by == Some(number) };
            for &caller in &call.callers {
                // Only a read of the whole value makes up for an outdated one.
                let known = reads.entry(caller).or_insert(read);
                *known = if is_whole { read } else { *known };
            }
            if !read.is_used {
                if twins.at < at {
                    *twins = Twins { at, ..Twins::default() };
                }
                twins.count += 1;
                twins.has_unnamed_task |= call.has_unnamed_task;
            }
        }
        for &caller in call.callers.iter().filter(|_| !call.has_changed && !call.scanned.is_empty())
        {
            let scans = self.scans.entry(caller).or_default();
            scans.extend_from_slice(&call.scanned);
            let older = scans.drain(..scans.len().saturating_sub(SCANS_MAX)).reduce(merge);
            scans.splice(..0, older);
        }
    }

    pub fn note_read(&mut self, call: u64, key: &Bytes, is_whole: bool) {
        let Some(call) = self.running.get_mut(&call) else { return };
        let known = call.read.entry(key.clone()).or_insert((self.now, false));
        *known = if is_whole { (self.now, true) } else { *known };
    }

    pub fn note_scan(&mut self, call: u64, range: &KeyRange) {
        let Some(call) = self.running.get_mut(&call) else { return };
        if !call.callers.is_empty() {
            call.scanned.push((range.clone(), self.now));
        }
    }

    /// Returns whether the change may rest on something that a parallel call has changed since.
    pub fn note_change(&mut self, number: u64, key: &Bytes, overwrites: bool) -> bool {
        let Some(call) = self.running.get_mut(&number) else { return false };
        let history = self.keys.entry(key.clone()).or_default();
        let is_blind = !call.read.get(key).is_some_and(|&(_, is_whole)| is_whole);
        let changers: Vec<_> =
            call.callers.iter().map(|&it| (it, history.changed_outside_at(it))).collect();
        let is_outdated = |&(caller, changed_at): &(u64, u64)| {
            let mut scans = self.scans.get(&caller).into_iter().flatten();
            let scan = scans.rfind(|(range, _)| range.start <= key && range.ends_after(key));
            let scan = scan.map(|&(_, at)| Read { at, is_used: false });
            let reads = scan.into_iter().chain(history.reads.get(&caller).copied());
            let read = reads.max_by_key(|it| it.at);
            read.is_some_and(|it| it.at < changed_at && (is_blind || !it.is_used))
        };
        // Tasks without names show only by calls that overlap. Two have read the value, and one has changed it.
        let Twins { at, count, has_unnamed_task } = history.twins;
        let has_twin = has_unnamed_task && count > 1 && at < history.changed_at;
        let is_lost = changers.iter().any(is_outdated)
            || has_twin && is_blind && history.changed_by != Some(number);
        for &(caller, _) in changers.iter().filter(|_| overwrites && !is_lost) {
            if history.reads.contains_key(&caller) || self.scans.contains_key(&caller) {
                history.reads.insert(caller, Read { at: self.now, is_used: true });
            }
        }
        self.now += 1;
        call.has_changed = true;
        (history.changed_at, history.changed_by) = (self.now, Some(number));
        history.changers = changers;
        overwrites && (is_lost || self.skew.note_write(&call.callers[..call.handlers], key))
    }
}

/// One scan that is at least as wide and as old as both.
fn merge((one, at): (KeyRange, u64), (other, _): (KeyRange, u64)) -> (KeyRange, u64) {
    let end = one.end.zip(other.end).map(|(one, other)| one.max(other));
    (KeyRange { start: one.start.min(other.start), end }, at)
}
