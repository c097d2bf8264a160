//! How a host whose locks are in demand learns of a commit half a round trip before the root could tell it.
//!
//! The root names such a host as a *watcher* of its decision, and sends it the commit in advance. Each replica of the
//! root's log then tells the watcher what it tells the root: that the entry is on its disk, in the entry's own term.
//! The watcher counts as the root does, and acts on the commit once a quorum has spoken. It is a learner of Paxos.
//!
//! A replica that restarts may have forgotten what it said, so the root drops the word of any incarnation that it
//! knows to be over. A watcher knows nothing of the group, and is stricter. It adds up only words that are the same in
//! every field: the entry with its checksum, the epoch, and the incarnations that the sender knew when it took the
//! entry. A replica that recovers hears a member of each such quorum. That member did not know the new incarnation when
//! it took the entry, so it has answered afterwards, and the recovering replica has the entry again.
//!
//! The root sends its usual commit too. So a word that is lost, or does not count, costs only time.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Commit, Deciding, Stored},
};
use rustc_hash::FxHashMap;

use super::Manager;
use crate::{Time, context::TxnContext, replica::quorum};

/// How long the words about one entry are kept, and those of how many entries.
const TALLY_LIFE: Duration = Duration::from_millis(500);
const TALLIES_MAX: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Watcher {
    tallies: FxHashMap<Stored, Tally>,
    /// The same, oldest first.
    begun_at: VecDeque<(Time, Stored)>,
}

#[derive(Default)]
struct Tally {
    holders: Vec<HostId>,
    /// The commits that wait for this entry. They may come before the words or after them.
    commits: Vec<Deciding>,
}

impl Watcher {
    /// Changes the tally of an entry, and gives the commits that wait no longer.
    fn update(
        &mut self,
        now: Time,
        mut word: Stored,
        change: impl FnOnce(&mut Tally),
    ) -> Vec<Deciding> {
        while let Some((_, old)) = self.begun_at.pop_front_if(|(at, _)| {
            now.since(*at) >= TALLY_LIFE || self.tallies.len() >= TALLIES_MAX
        }) {
            self.tallies.remove(&old);
        }
        let needed =
            quorum(word.incarnations.len()) - usize::from(planted!("watcher-hears-one-less"));
        word.incarnations.retain(|_| !planted!("watcher-mixes-incarnations"));
        word.epoch *= u64::from(!planted!("watcher-mixes-epochs"));
        word.entry.checksum.take_if(|_| planted!("watcher-mixes-branches"));
        let tally = self.tallies.entry(word).or_insert_with_key(|word| {
            self.begun_at.push_back((now, word.clone()));
            Tally::default()
        });
        change(tally);
        if tally.holders.len() >= needed { std::mem::take(&mut tally.commits) } else { Vec::new() }
    }
}

impl Manager {
    /// A root has proposed to commit, in an entry whose replicas will speak to this host.
    pub(super) fn handle_deciding(&mut self, cx: &mut TxnContext, from: HostId, it: Deciding) {
        // In a later term the decision is void, although its entry commits.
        let is_in_time =
            it.word.entry.position.term == it.txn.term || planted!("watcher-takes-a-void-decision");
        if is_in_time
            && [it.txn.birth, it.word.group] == [from; 2]
            && self.table.get(it.txn).is_some()
        {
            let done = self.watcher.update(cx.now, it.word.clone(), |tally| tally.commits.push(it));
            self.commit_watched(cx, done);
        }
    }

    pub(super) fn handle_stored(&mut self, cx: &mut TxnContext, from: HostId, word: Stored) {
        if from == word.group || cx.log.groups().guardians(word.group).contains(&from) {
            let done = self.watcher.update(cx.now, word, |tally| {
                if !tally.holders.contains(&from) || planted!("watcher-counts-a-word-twice") {
                    tally.holders.push(from);
                }
            });
            self.commit_watched(cx, done);
        }
    }

    fn commit_watched(&mut self, cx: &mut TxnContext, commits: Vec<Deciding>) {
        for Deciding { txn, ballots, watermark, .. } in commits {
            // Whatever this host logs from now on may rest on that entry.
            if !planted!("watcher-sees-no-watermark") {
                cx.see(watermark);
            }
            self.step(cx, txn, |branch, cx, shared| {
                if let Some(superior) = branch.superior() {
                    cx.out.count("commits_watched");
                    let commit = Commit { txn, delayed: false, ballots, news: None };
                    branch.handle_commit(cx, shared, superior, commit);
                }
            });
        }
    }
}
