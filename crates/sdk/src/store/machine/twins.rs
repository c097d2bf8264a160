//! A last guard for threads that no flow names: a gateway's clients, and callers on 0.3.0's SDK.
//!
//! They show only by calls that overlap. If two such calls have read one value, it may be changed once,
//! and must then be read again before it is overwritten.

use bytes::Bytes;

use crate::KeyMap;

#[derive(Default)]
pub(super) struct Twins(KeyMap<Key>);

#[derive(Default)]
struct Key {
    readers: Readers,
    /// The last call to read it, and the readers before that. A call that goes on to change it is no reader.
    last_read: Option<(u64, Readers)>,
    changed_by: Option<u64>,
}

/// The latest calls that have read one and the same value.
#[derive(Clone, Copy, Default)]
struct Readers {
    count: u8,
    has_unnamed_task: bool,
    is_outdated: bool,
}

impl Twins {
    pub fn note_read(&mut self, call: u64, key: &Bytes, has_unnamed_task: bool) {
        let Key { readers, last_read, changed_by } = self.0.entry(key.clone()).or_default();
        if *changed_by != Some(call) && last_read.is_none_or(|it| it.0 != call) {
            *last_read = Some((call, *readers));
            if readers.is_outdated {
                *readers = Readers::default();
            }
            readers.count = readers.count.saturating_add(1);
            readers.has_unnamed_task |= has_unnamed_task;
        }
    }

    /// Returns whether the change may rest on an outdated value.
    pub fn note_change(&mut self, call: u64, key: &Bytes) -> bool {
        let Some(Key { readers, last_read, changed_by }) = self.0.get_mut(key) else {
            return false;
        };
        let own_read = last_read.take().filter(|it| it.0 == call);
        let is_blind = own_read.is_none() && changed_by.replace(call) != Some(call);
        let before = own_read.map_or(*readers, |it| it.1);
        (*readers, *changed_by) = (Readers { is_outdated: true, ..before }, Some(call));
        is_blind && before.is_outdated && before.has_unnamed_task && before.count > 1
    }
}
