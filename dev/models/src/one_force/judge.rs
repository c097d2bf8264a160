//! The judges. They know only the final logs and what owners and handlers saw, and none of the rules.

use std::collections::BTreeMap;

use super::{
    env::Tick,
    history::{Access, History, Told, Value, View},
    ledger::Ledger,
    log::Record,
    message::{Digest, TxnId},
};

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Violation {
    /// An owner was told one outcome, and the birth host's log has the other.
    WrongOutcome,
    LostCommit,
    UncommittedWrite,
    /// A write was applied twice, or over a value other than the one that it had read.
    LostUpdate,
    DirtyRead,
    NotStrictlySerializable,
    OwnerSawMix,
    OwnerSawStaleValue,
    OwnerSawErasedHistory,
    HandlerSawMix,
    HandlerSawStaleValue,
    /// Everything was mended, and a lock was still never freed.
    Stuck,
}

pub type Verdict<T = ()> = Result<T, (Violation, String)>;

/// A set of commits, by their indexes.
type Set = u128;

struct Commit<'a> {
    txn: TxnId,
    accesses: &'a [Access],
    /// When an owner first heard of it.
    told_at: Tick,
}

/// A transaction, and for an owner the calls that it has made.
#[derive(Clone, Copy, Debug)]
struct Reader<'a> {
    txn: TxnId,
    made: Option<&'a [Digest]>,
}

/// Where some reads fall among the commits.
#[derive(Default)]
struct Place {
    after: Set,
    before: Set,
    /// A read missed a commit whose owner had been told before the read's call was made.
    is_stale: bool,
}

struct Judge<'a> {
    history: &'a History,
    commits: Vec<Commit<'a>>,
    /// For each key, the values that were applied and their commits, in order.
    versions: BTreeMap<usize, Vec<(Value, usize)>>,
}

pub fn judge(ledgers: &[&Ledger], history: &History) -> Verdict {
    let mut judge = Judge { history, commits: Vec::new(), versions: BTreeMap::new() };
    let mut applied: Vec<&Access> = Vec::new();
    for ledger in ledgers {
        for entry in ledger.log.after(0) {
            match &entry.record {
                Record::Decision { txn, named, view }
                    if !named.is_empty() && ledger.is_decided(*txn) =>
                {
                    judge.commits.push(Commit { txn: *txn, accesses: view, told_at: Tick::MAX });
                }
                Record::BranchEnd { committed: Some(ballot), .. } => {
                    applied.extend(&ballot.work.redo)
                }
                _ => {}
            }
        }
    }
    judge.check_outcomes()?;
    judge.check_writes(&applied)?;
    let successors = judge.check_serializability()?;
    history.owner_views.iter().try_for_each(|view| judge.check_owner(view, &successors))?;
    judge.check_handlers(&successors)
}

impl Judge<'_> {
    /// A reader's commit need not be in any log, but then no writer may have committed under its id.
    fn check_outcomes(&mut self) -> Verdict {
        let writers = self.commits.len();
        for (view, told, at) in &self.history.told {
            let is_reader = view.accesses.iter().all(|access| access.wrote.is_none());
            match (told, self.commits[..writers].iter_mut().find(|commit| commit.txn == view.txn)) {
                (Told::Committed, Some(commit)) if commit.accesses == view.accesses => {
                    commit.told_at = commit.told_at.min(*at);
                }
                (Told::Committed, None) if is_reader => {
                    self.commits.push(Commit {
                        txn: view.txn,
                        accesses: &view.accesses,
                        told_at: *at,
                    });
                }
                (Told::Aborted, None) => {}
                _ => return Err((Violation::WrongOutcome, format!("{told:?}: {view:?}"))),
            }
        }
        Ok(())
    }

    /// The writes that were applied are exactly those that committed, each over the value that it read.
    fn check_writes(&mut self, applied: &[&Access]) -> Verdict {
        for commit in &self.commits {
            if let Some(lost) = commit
                .accesses
                .iter()
                .find(|write| write.wrote.is_some() && !applied.contains(write))
            {
                return Err((Violation::LostCommit, format!("{:?} {lost:?}", commit.txn)));
            }
        }
        for write in applied {
            let commit = self.commits.iter().position(|commit| commit.accesses.contains(write));
            let commit =
                commit.ok_or_else(|| (Violation::UncommittedWrite, format!("{write:?}")))?;
            let versions = self.versions.entry(write.key).or_default();
            if versions.last().map_or(Value::default(), |(value, _)| *value) != write.saw {
                return Err((Violation::LostUpdate, format!("{write:?}")));
            }
            versions.push((write.wrote.expect("redo holds only writes"), commit));
        }
        Ok(())
    }

    /// The write of the same transaction that an access has read, and what that writer had seen. A commit
    /// that only shares its id, from a history that a rollback has erased, is another transaction.
    fn own_write(&self, reader: Reader, access: &Access) -> Option<&[Access]> {
        let (writer, seen) =
            self.history.writers.get(&access.saw).filter(|(writer, _)| *writer == reader.txn)?;
        let write = seen.last().expect("the last access is the write");
        let is_other_commit = reader.made.is_some_and(|made| !made.contains(&write.origin))
            && self
                .commits
                .iter()
                .any(|commit| commit.txn == *writer && commit.accesses.contains(write));
        (!is_other_commit).then_some(seen)
    }

    fn place(&self, reader: Reader, accesses: &[Access]) -> Verdict<Place> {
        let mut place = Place::default();
        for access in accesses.iter().filter(|access| self.own_write(reader, access).is_none()) {
            let mut later = self.versions.get(&access.key).map_or(&[][..], Vec::as_slice);
            if access.saw != Value::default() {
                let seen = later.iter().position(|(value, _)| *value == access.saw);
                let seen =
                    seen.ok_or_else(|| (Violation::DirtyRead, format!("{reader:?} {access:?}")))?;
                place.after |= 1 << later[seen].1;
                later = &later[seen + 1..];
            }
            for &(_, commit) in later {
                place.before |= 1 << commit;
                place.is_stale |=
                    self.commits[commit].told_at < self.history.made_at[&access.origin];
            }
        }
        Ok(place)
    }

    /// Gives, for each commit, the commits that its data force to come later.
    fn check_serializability(&self) -> Verdict<Vec<Set>> {
        let mut by_data: Vec<Set> = vec![0; self.commits.len()];
        let mut by_time = by_data.clone();
        for (index, commit) in self.commits.iter().enumerate() {
            let place = self.place(Reader { txn: commit.txn, made: None }, commit.accesses)?;
            let begun_at =
                commit.accesses.iter().map(|access| self.history.made_at[&access.origin]).min();
            by_data[index] |= place.before & !(1 << index);
            for (other, earlier) in self.commits.iter().enumerate() {
                by_data[other] |= Set::from(contains(place.after, other)) << index;
                by_time[other] |= Set::from(Some(earlier.told_at) < begun_at) << index;
            }
        }
        let by_both = transitive_closure(
            by_data.iter().zip(by_time).map(|(data, time)| data | time).collect(),
        );
        match (0..by_both.len()).find(|&index| contains(by_both[index], index)) {
            Some(index) => {
                Err((Violation::NotStrictlySerializable, format!("{:?}", self.commits[index].txn)))
            }
            None => Ok(transitive_closure(by_data)),
        }
    }

    /// Even what an aborted transaction has seen must fit between two commits, and be fresh.
    fn check_view(
        &self,
        reader: Reader,
        accesses: &[Access],
        successors: &[Set],
        kinds: [Violation; 2],
    ) -> Verdict {
        let place = self.place(reader, accesses)?;
        let mut missed = (0..successors.len()).filter(|&commit| contains(place.before, commit));
        let is_mix = missed.any(|commit| (successors[commit] | 1 << commit) & place.after != 0);
        match [is_mix, place.is_stale].iter().position(|is_wrong| *is_wrong) {
            Some(kind) => Err((kinds[kind], format!("{reader:?} {accesses:?}"))),
            None => Ok(()),
        }
    }

    /// A value that the owner's own transaction wrote must come from one of this owner's calls. It
    /// brings along all that its writer had seen.
    fn check_owner(&self, view: &View, successors: &[Set]) -> Verdict {
        let reader = Reader { txn: view.txn, made: Some(&view.made) };
        let mut accesses = view.accesses.clone();
        for seen in view.accesses.iter().filter_map(|access| self.own_write(reader, access)) {
            let write = seen.last().expect("the last access is the write");
            let is_hidden = view.shown.contains(&write.origin) && !view.accesses.contains(write);
            if !view.made.contains(&write.origin) || is_hidden {
                return Err((Violation::OwnerSawErasedHistory, format!("{write:?} in {view:?}")));
            }
            accesses.extend(seen);
        }
        self.check_view(
            reader,
            &accesses,
            successors,
            [Violation::OwnerSawMix, Violation::OwnerSawStaleValue],
        )
    }

    /// Nothing is promised to a handler on a host that was ever a zombie, or below one.
    fn check_handlers(&self, successors: &[Set]) -> Verdict {
        for view in &self.history.handler_views {
            let above = view.call.request.path.iter().map(|(_, host)| *host);
            if !above
                .chain([view.call.caller, view.call.callee])
                .any(|host| self.history.was_zombie[host])
            {
                let kinds = [Violation::HandlerSawMix, Violation::HandlerSawStaleValue];
                self.check_view(
                    Reader { txn: view.call.txn, made: None },
                    &view.accesses,
                    successors,
                    kinds,
                )?;
            }
        }
        Ok(())
    }
}

fn contains(set: Set, index: usize) -> bool {
    set >> index & 1 == 1
}

fn transitive_closure(mut successors: Vec<Set>) -> Vec<Set> {
    for via in 0..successors.len() {
        for from in 0..successors.len() {
            if contains(successors[from], via) {
                successors[from] |= successors[via];
            }
        }
    }
    successors
}
