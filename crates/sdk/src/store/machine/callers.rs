//! Finds the updates that parallel handlers of other servers would lose, by reading a key in one call and
//! overwriting it in another. While a handler runs, any call that is not made from within it is parallel to it.

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(super) struct Callers {
    /// For each running call that has any, the handlers from within which it is made, outermost first.
    by_call: FxHashMap<u64, Vec<u64>>,
    readers: FxHashMap<Bytes, Readers>,
}

/// The handlers for which a key has been read, by whether a parallel call has changed it since.
#[derive(Default)]
struct Readers {
    current: FxHashSet<u64>,
    outdated: FxHashSet<u64>,
}

impl Callers {
    pub fn begin(&mut self, call: u64, callers: &[u64]) {
        if !callers.is_empty() {
            self.by_call.insert(call, callers.to_vec());
        }
    }

    pub fn end(&mut self, call: u64) {
        self.by_call.remove(&call);
    }

    /// Only a read of the whole value makes up for an outdated one.
    pub fn note_read(&mut self, call: u64, key: &Bytes, is_whole: bool) {
        let Some(callers) = self.by_call.get(&call) else { return };
        let readers = self.readers.entry(key.clone()).or_default();
        readers.current.extend(callers);
        callers.iter().filter(|_| is_whole).for_each(|it| _ = readers.outdated.remove(it));
    }

    /// Returns whether the innermost of its callers that has read the key has an outdated value.
    pub fn note_change(&mut self, call: u64, key: &Bytes) -> bool {
        let Some(Readers { current, outdated }) = self.readers.get_mut(key) else { return false };
        let callers = self.by_call.get(&call).map_or(&[][..], Vec::as_slice);
        outdated.extend(current.extract_if(|it| !callers.contains(it)));
        let reader = callers.iter().rfind(|it| current.contains(it) || outdated.contains(it));
        reader.is_some_and(|it| outdated.contains(it))
    }
}
