//! A host where a transaction has had to wait hears of its commit from the replicas. The owner is on host 0, which the
//! next hosts guard, and the store is on host 8.

use amalgam_core::Input;
use amalgam_wire::{
    HostId, Outcome, Style, TxnId, Vote,
    peer::{Message, Pong, Stored},
    replica::Body,
};

use crate::{
    stage::{Process, Stage, hears, replicas},
    without_proofs::set_word,
};

struct Plot {
    stage: Stage,
    owner: Process,
    store: Process,
    txn: TxnId,
}

/// A transaction that is ready to commit, and has waited for a lock in the store.
fn after_a_wait_at(mut stage: Stage, host: HostId) -> Plot {
    let (owner, store) = (stage.owner(0), stage.server(host, "store"));
    stage.warm_up(owner, &[store]);
    stage.contended.push(store);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    Plot { stage, owner, store, txn }
}

/// The same, with and without the operator's word on rollbacks.
fn plots() -> impl Iterator<Item = Plot> {
    [false, true].into_iter().map(|is_said| {
        let mut stage = Stage::new(16);
        set_word(&mut stage, 0..16, is_said);
        after_a_wait_at(stage, 8)
    })
}

fn quorum() -> HostId {
    replicas() / 2 + 1
}

fn is_append(message: &Message) -> bool {
    matches!(message, Message::Replica(it) if matches!(it.body, Some(Body::Append(_))))
}

impl Plot {
    /// Commits, while the root hears nothing and only so many replicas get its decision.
    fn commit_to(&mut self, holders: HostId) {
        self.stage.lose(move |from, to, it| to == 0 || from == 0 && to >= holders && is_append(it));
        self.stage.commit(self.owner, self.txn);
    }

    /// The decision turns up at one more guardian.
    fn deliver_to(&mut self, guardian: HostId) {
        let lost = self.stage.lost.clone().into_iter();
        for (from, to, append) in lost.filter(|(_, to, it)| *to == guardian && is_append(it)) {
            self.stage.input(to, Input::Message(from, append));
        }
    }

    /// Commits at a quorum, and gives what would have been sent to the store's host.
    fn intercept(&mut self) -> Vec<(HostId, Message)> {
        self.stage.lose(|from, to, it| to == 8 || from == 0 && to >= quorum() && is_append(it));
        self.stage.commit(self.owner, self.txn);
        let is_word = |it: &Message| matches!(it, Message::Deciding(_) | Message::Stored(_));
        let words = self.stage.lost.drain(..).filter(|(.., it)| is_word(it));
        words.map(|(from, _, it)| (from, it)).collect()
    }

    /// Whether the store hears of the commit, once its host has these messages.
    fn commits_on(&mut self, messages: impl IntoIterator<Item = (HostId, Message)>) -> bool {
        messages.into_iter().for_each(|(from, it)| self.stage.input(8, Input::Message(from, it)));
        self.stage.next(self.store).is_some()
    }
}

#[test]
fn a_watcher_lets_go_before_the_root_knows_and_the_commit_outlives_that_root() {
    for mut plot in plots().chain([after_a_wait_at(Stage::new(16), 2)]) {
        plot.commit_to(quorum());
        let Plot { mut stage, owner, store, txn } = plot;
        assert!(stage.ended(store));
        assert_eq!(stage.next(owner), None);

        stage.crash(0);
        stage.heal();
        assert_eq!(stage.outcome(14, txn), Outcome::Committed);
    }
}

#[test]
fn a_watcher_deep_in_the_tree_lets_go_and_tells_those_below_it() {
    let mut stage = Stage::new(16);
    let (owner, stores) = (stage.owner(0), [7, 8, 9].map(|host| stage.server(host, "store")));
    stage.warm_up(owner, &stores);
    stage.contended.push(stores[1]);
    let txn = stage.begin(owner);
    stores.into_iter().for_each(|store| stage.offer(store, txn, Vote::Recoverable));
    stage.call(txn, &[owner, stores[0], stores[1], stores[2]]);
    stage.lose(|_, to, _| to == 0);
    stage.commit(owner, txn);
    assert!(stage.ended(stores[1]) && stage.ended(stores[2]));
    assert_eq!(stage.next(stores[0]), None);

    stage.deliver_lost();
    assert!(stage.ended(stores[0]));
    assert_eq!(stores.map(|it| stage.next(it)), [None, None, None]);
}

#[test]
fn nobody_watches_a_transaction_that_has_not_waited_or_before_the_fleet_is_upgraded() {
    for (has_waited, protocol) in [(false, 12), (true, 11)] {
        let mut stage =
            Stage::with(16, |it| it.placement = it.placement.clone().with_protocol(protocol));
        let (owner, store) = (stage.owner(0), stage.server(8, "store"));
        stage.warm_up(owner, &[store]);
        stage.contended.extend(has_waited.then_some(store));
        stage.transact(owner, &[store]);
        for counter in ["messages_watchers", "urgent_batches"] {
            assert!((0..16).all(|host| stage.counter(host, counter) == 0), "{counter}");
        }
    }
}

#[test]
fn a_watcher_waits_for_a_quorum() {
    for mut plot in plots() {
        plot.commit_to(quorum() - 1);
        assert_eq!(plot.stage.next(plot.store), None);
        plot.deliver_to(replicas() - 1);
        assert!(plot.stage.ended(plot.store));
    }
}

#[test]
fn no_replica_speaks_to_a_watcher_before_its_disk_has_the_decision() {
    for (mut plot, slow) in plots().zip([0, 1]) {
        plot.stage.hang_disks([slow]);
        plot.commit_to(quorum());
        assert_eq!(plot.stage.next(plot.store), None);
        plot.stage.resume_disks();
        assert!(plot.stage.ended(plot.store));
    }
}

#[test]
fn the_word_of_a_guardian_that_has_since_lost_its_disk_completes_no_quorum() {
    for mut plot in plots() {
        let backup = plot.stage.backup(1);
        plot.commit_to(quorum() - 1);
        plot.stage.lose(|from, to, _| from == 0 || to == 0);
        plot.stage.swap_disk(1, backup);
        let words = plot.stage.counter(replicas() - 1, "messages_watchers");
        plot.deliver_to(replicas() - 1);
        assert_eq!(plot.stage.counter(replicas() - 1, "messages_watchers"), words + 1);
        assert_eq!(plot.stage.next(plot.store), None);
    }
}

#[test]
fn a_watcher_counts_no_repeat_no_stranger_and_no_word_of_another_branch_or_epoch() {
    for mut plot in plots() {
        let mut words = plot.intercept();
        let Some((last, Message::Stored(word))) = words.pop() else { panic!("{words:?}") };
        assert!(!plot.commits_on(words.iter().chain(&words).cloned()), "a repeat");
        assert!(!plot.commits_on([(12, word.clone().into())]), "a stranger");
        let mut forked = word.clone();
        forked.entry.checksum = word.entry.checksum.map(|it| !it);
        assert!(!plot.commits_on([(last, forked.into())]), "another branch");
        let later = Stored { epoch: word.epoch + 1, ..word.clone() };
        assert!(!plot.commits_on([(last, later.into())]), "another epoch");
        assert!(plot.commits_on([(last, word.into())]));
    }
}

#[test]
fn the_words_may_reach_a_watcher_before_the_commit_that_they_are_about() {
    for mut plot in plots() {
        let mut words = plot.intercept();
        let (from, mut deciding) = words.remove(0);
        assert!(
            deciding.news_mut().is_some_and(|it| it.is_some()),
            "it frees locks, so it has news"
        );
        assert!(!plot.commits_on(words));
        assert!(plot.commits_on([(from, deciding)]));
    }
}

#[test]
fn a_watcher_takes_no_decision_that_reaches_the_log_in_a_later_term() {
    for mut plot in plots() {
        let mut words = plot.intercept();
        for (_, message) in &mut words {
            match message {
                Message::Deciding(it) => it.word.entry.position.term += 1,
                Message::Stored(word) => word.entry.position.term += 1,
                _ => unreachable!(),
            }
        }
        assert!(!plot.commits_on(words));
    }
}

/// Otherwise nothing would show that the root's group was restored to before a commit that the watcher has.
#[test]
fn a_watcher_logs_that_it_has_seen_the_batch_of_the_decision() {
    for mut plot in plots() {
        let words = plot.intercept();
        let end = plot.stage.host(0).replicas().own_ledger().watermarks().own();
        plot.stage.lose(|from, to, _| (from, to) == (0, 8));
        assert!(plot.commits_on(words));
        plot.stage.pass_ms(1000);
        let seen =
            plot.stage.host(8).replicas().own_ledger().watermarks().seen().of(0).last().copied();
        assert_eq!(seen, end);
    }
}

/// A host shows another what it has seen of it in its first message, and again on each new link.
#[test]
fn a_root_goes_on_serving_when_a_watcher_shows_it_a_commit_that_it_has_yet_to_count() {
    for Plot { mut stage, owner, store, txn } in plots() {
        let (bystander, local) = (stage.owner(0), stage.server(0, "local"));
        let other = stage.work(bystander, &[local], Vote::Recoverable);
        stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)));
        stage.commit(owner, txn);
        assert!(stage.ended(store));

        stage.input(8, Input::LinkLost(0));
        stage.input(8, Input::Message(0, Pong::default().into()));
        let caller = stage.owner(8);
        let third = stage.begin(caller);
        stage.send_call(caller, None, third, local);
        assert!(stage.status(0).open);
        hears!(stage, local, Invoke);

        stage.deliver_lost();
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        stage.commit(bystander, other);
        assert_eq!(stage.finished(bystander), Ok(Outcome::Committed));
    }
}

#[test]
fn a_watcher_that_loses_power_before_the_root_knows_waits_for_its_redo() {
    for Plot { mut stage, owner, store, txn } in plots() {
        stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)));
        stage.commit(owner, txn);
        assert!(stage.ended(store));

        stage.lose_power(8..8 + replicas());
        stage.pass_ms(20);
        let store = stage.start(8, "store", Style::TwoPhase);
        assert_eq!(stage.attached(store), None);
        stage.heal();
        stage.pass_ms(2000);
        assert_eq!(stage.attached(store), Some(Vec::new()));
        assert_eq!(stage.scan(store), [false]);
    }
}
