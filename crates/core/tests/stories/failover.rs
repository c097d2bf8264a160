//! A store that begins on host 4, and has standbys on hosts 8 and 12. The owner is on host 0. No two of those hosts
//! share a guardian.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use amalgam_core::{Input, Placement, Service};
use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Style, TxnId, Vote,
    local::{Begin, Force, Notice, Ready, Reply, Write},
    peer::Message,
};

use crate::{
    restarts::committed,
    stage::{Process, Stage, hears, replicas},
};

const HOSTS: u32 = 16;
const CANDIDATES: [HostId; 3] = [4, 8, 12];

pub struct Play {
    pub stage: Stage,
    pub owner: Process,
    /// The last process that was started on each host.
    pub stores: BTreeMap<HostId, Process>,
}

fn map_with(candidates: &[HostId]) -> Placement {
    let (name, server, hosts) = ("stock".into(), "store".into(), CANDIDATES.into());
    let service = Service {
        name,
        server,
        first: 4,
        candidates: candidates.into(),
        hosts,
        ..Service::default()
    };
    Placement::ring(HOSTS, replicas()).with_services(vec![service])
}

impl Play {
    /// The store runs on host 4, and has no name in the fleet yet.
    fn unnamed() -> Self {
        let mut stage = Stage::new(HOSTS);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        stage.warm_up(owner, &[store]);
        Self { stage, owner, stores: [(4, store)].into() }
    }

    pub fn new() -> Self {
        let mut play = Self::unnamed();
        play.set_candidates(&CANDIDATES);
        [8, 12].into_iter().for_each(|host| play.start(host));
        play.stage.warm_up(play.owner, &[play.stores[&4]]);
        play
    }

    fn set_candidates(&mut self, candidates: &[HostId]) {
        let up = Vec::from_iter((0..HOSTS).filter(|&it| self.stage.is_up(it)));
        self.stage.give_map(map_with(candidates), &up);
    }

    pub fn start(&mut self, host: HostId) {
        self.stores.insert(host, self.stage.start(host, "store", Style::TwoPhase));
    }

    pub fn commit_at(&mut self, host: HostId) -> TxnId {
        self.stage.transact(self.owner, &[self.stores[&host]])
    }

    /// Its peers see their links break.
    pub fn kill(&mut self, host: HostId) {
        self.stage.crash(host);
        for peer in Vec::from_iter((0..HOSTS).filter(|&it| self.stage.is_up(it))) {
            self.stage.input(peer, Input::LinkLost(host));
        }
    }

    pub fn take(&mut self, host: HostId) {
        let now = self.stage.now;
        self.stage.host(host).take_service(now, "stock").unwrap();
        self.stage.pass_ms(0);
    }

    /// The process on this host starts within 3 s. These are the commits that it finds.
    #[track_caller]
    pub fn open(&mut self, host: HostId) -> Vec<TxnId> {
        let store = self.stores[&host];
        let in_doubt = (0..600).find_map(|_| {
            self.stage.pass_ms(5);
            self.stage.attached(store)
        });
        assert_eq!(in_doubt, Some(vec![]), "{:?}", self.stage.host(host).service_states());
        self.stage.ask(store, Ready {});
        committed(&mut self.stage, store).into_iter().flatten().collect()
    }

    /// The process on this host has been closed, and attaches again.
    #[track_caller]
    pub fn restart_evicted(&mut self, host: HostId) {
        let last = std::iter::from_fn(|| self.stage.next(self.stores[&host])).last();
        assert!(matches!(last, Some(Notice::Refused(_))), "its last notice is {last:?}");
        self.start(host);
    }

    #[track_caller]
    pub fn move_service(&mut self, from: HostId, to: HostId) -> Vec<TxnId> {
        self.take(to);
        let commits = self.open(to);
        self.restart_evicted(from);
        commits
    }

    /// The hosts that believe that they serve.
    pub fn serving(&mut self) -> Vec<HostId> {
        let stage = &mut self.stage;
        let serves = |&it: &HostId| {
            stage.is_up(it) && stage.host(it).service_states().iter().any(|it| it.serves)
        };
        CANDIDATES.into_iter().filter(serves).collect()
    }

    fn standing(&mut self, host: HostId) -> String {
        self.stage.host(host).service_states().remove(0).standing
    }
}

fn is_role(message: &Message) -> bool {
    matches!(message, Message::RoleAnswer(_))
}

#[test]
fn the_first_standby_serves_every_commit_soon_after_the_host_is_killed() {
    let mut play = Play::new();
    let mut commits = vec![play.commit_at(4), play.commit_at(4)];
    for (host, standby) in [(4, 8), (8, 12)] {
        let killed_at = play.stage.now;
        play.kill(host);
        assert_eq!(play.open(standby), commits);
        assert!(play.stage.now.millis_since(killed_at) < 300);
        assert_eq!(play.serving(), [standby]);
        commits.push(play.commit_at(standby));
    }
}

#[test]
fn a_vote_of_the_dead_host_counts_exactly_if_it_was_decided_before_the_takeover() {
    for (vote, is_decided) in
        [(Vote::Recoverable, true), (Vote::Recoverable, false), (Vote::ReadOnly, false)]
    {
        let mut play = Play::new();
        let txn = play.stage.work(play.owner, &[play.stores[&4]], vote);
        play.stage.crash(4);
        if is_decided {
            play.stage.commit(play.owner, txn);
            assert_eq!(play.stage.finished(play.owner), Ok(Outcome::Committed));
        }
        play.take(8);
        assert_eq!(play.open(8), Vec::from_iter(is_decided.then_some(txn)));
        if !is_decided {
            play.stage.commit(play.owner, txn);
            assert_eq!(play.stage.finished(play.owner), Err(Reason::Failure));
        }
    }
}

#[test]
fn a_service_that_moves_back_and_forth_keeps_every_commit_once() {
    let (mut play, mut commits) = (Play::new(), Vec::new());
    for (from, to) in [(4, 8), (8, 4), (4, 12), (12, 8), (8, 4)] {
        commits.push(play.commit_at(from));
        assert_eq!(play.move_service(from, to), commits);
        assert_eq!(play.serving(), [to]);
    }
}

#[test]
fn a_transaction_that_has_joined_the_store_goes_on_and_commits_before_a_planned_move() {
    let mut play = Play::new();
    let (owner, store) = (play.owner, play.stores[&4]);
    let txn = play.stage.work(owner, &[store], Vote::Recoverable);
    play.take(8);
    play.stage.pass_ms(20);
    assert_eq!(play.standing(4), "handing over");
    play.stage.call(txn, &[owner, store]);
    play.stage.commit(owner, txn);
    assert_eq!(play.stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(play.open(8), [txn, txn]);
}

#[test]
fn a_planned_move_aborts_a_transaction_that_keeps_its_locks() {
    let mut play = Play::new();
    let txn = play.stage.work(play.owner, &[play.stores[&4]], Vote::Recoverable);
    assert_eq!(play.move_service(4, 8), []);
    play.stage.commit(play.owner, txn);
    assert_eq!(play.stage.finished(play.owner), Err(Reason::Failure));
}

#[test]
fn a_planned_move_waits_for_the_outcome_of_every_vote() {
    for vote in [Vote::ReadOnly, Vote::Recoverable] {
        let mut play = Play::new();
        let txn = play.stage.work(play.owner, &[play.stores[&4]], vote);
        play.stage.lose(|_, _, it| matches!(it, Message::Objection(_) | Message::Inquire(_)));
        play.take(8);
        play.stage.pass_ms(200);
        assert_eq!(play.serving(), [], "{vote:?}");
        play.stage.commit(play.owner, txn);
        assert_eq!(play.stage.finished(play.owner), Ok(Outcome::Committed));
        play.stage.heal();
        assert_eq!(play.open(8), Vec::from_iter((vote == Vote::Recoverable).then_some(txn)));
    }
}

#[test]
fn the_host_goes_on_serving_while_a_planned_move_waits_for_another_group() {
    let mut play = Play::new();
    (12..16).for_each(|host| play.kill(host));
    play.take(8);
    play.stage.pass_ms(2000);
    assert_eq!(play.standing(8), "taking over: waiting for the groups of hosts [12]");
    play.commit_at(4);
}

#[test]
fn a_standby_that_is_cut_off_from_the_host_does_not_disturb_it() {
    let mut play = Play::new();
    let term = play.stage.host(4).replicas().own_ledger().term();
    play.stage.lose(|from, to, _| [(4, 8), (8, 4)].contains(&(from, to)));
    play.stage.pass_ms(4000);
    assert_ne!(play.stage.counter(8, "service_claims"), 0);
    assert!(!play.standing(8).contains("copying"));
    assert_eq!(play.serving(), [4]);
    assert_eq!(play.stage.host(4).replicas().own_ledger().term(), term);
    let txn = play.commit_at(4);

    play.stage.restart_daemon(4);
    play.start(4);
    assert_eq!(play.open(4), [txn]);
}

#[test]
fn a_host_that_is_elected_again_keeps_its_process_if_nobody_else_has_served() {
    let mut play = Play::new();
    [8, 12].into_iter().for_each(|host| play.stage.kill(play.stores[&host]));
    let local = play.stage.owner(4);
    let txn = play.stage.begin(local);
    play.stage.lose(|from, to, _| from == 4 || to == 4);
    assert_eq!(play.stage.outcome(0, txn), Outcome::Aborted);
    play.stage.heal();
    play.stage.pass_ms(2000);
    assert_eq!(play.stage.counter(4, "service_claims"), 2);
    play.commit_at(4);
}

/// Host 4 is cut off, and does not know that host 8 has taken over and committed.
fn play_with_a_former_host() -> (Play, TxnId) {
    let mut play = Play::new();
    let txn = take_over_unnoticed(&mut play);
    (play, txn)
}

fn take_over_unnoticed(play: &mut Play) -> TxnId {
    play.stage.lose(|from, to, _| from == 4 || to == 4);
    play.take(8);
    play.open(8);
    let txn = play.commit_at(8);
    assert_eq!(play.serving(), [4, 8]);
    txn
}

#[test]
fn a_former_host_shows_its_own_callers_neither_a_reply_nor_a_veto() {
    for vetoes in [false, true] {
        let mut play = Play::new();
        let (local, store) = (play.stage.owner(4), play.stores[&4]);
        let txn = play.stage.begin(local);
        play.stage.send_call(local, None, txn, store);
        let call = hears!(play.stage, store, Invoke).call;
        take_over_unnoticed(&mut play);
        play.stage.heal();
        if vetoes {
            let result = Abort::new(Reason::Vetoed, "it is out of stock").into();
            play.stage.ask(store, Reply { call, result, ..Reply::default() });
        } else {
            play.stage.reply(store, call);
        }
        play.stage.pass_ms(1000);
        assert_eq!(play.stage.returned(local), Err(Reason::Failure), "{vetoes}");
    }
}

#[test]
fn a_former_host_stands_by_when_it_is_back_and_can_take_over_again() {
    let (mut play, txn) = play_with_a_former_host();
    play.stage.heal();
    play.stage.pass_ms(2000);
    assert_eq!(play.serving(), [8]);
    play.restart_evicted(4);
    play.stage.kill(play.stores[&12]);
    play.kill(8);
    assert_eq!(play.open(4), [txn]);
}

#[test]
fn a_standby_takes_over_when_the_process_is_gone_but_not_while_it_restarts() {
    let mut play = Play::new();
    let txn = play.commit_at(4);
    play.stage.kill(play.stores[&4]);
    play.stage.pass_ms(200);
    play.start(4);
    assert_eq!(play.open(4), [txn]);
    play.stage.kill(play.stores[&4]);
    assert_eq!(play.open(8), [txn]);
}

#[test]
fn a_host_that_has_yielded_gives_up_its_own_claim() {
    let mut play = Play::new();
    play.stage
        .lose(|_, to, it| to == 8 && matches!(it, Message::ClaimAnswer(it) if it.claim.group == 4));
    play.kill(4);
    play.stage.pass_ms(200);
    play.take(12);
    play.open(12);
    play.stage.deliver_lost();
    play.stage.pass_ms(200);
    assert_eq!(play.serving(), [12]);
}

#[test]
fn a_claim_needs_a_fresh_answer_from_every_group() {
    let mut play = Play::new();
    let answers = Rc::new(RefCell::new(Vec::new()));
    let kept = answers.clone();
    play.stage.lose(move |from, _, it| {
        kept.borrow_mut().extend(matches!(it, Message::ClaimAnswer(_)).then(|| (from, it.clone())));
        false
    });
    play.stage.restart_daemon(4);
    play.start(4);
    play.open(4);
    play.stage.lose(|_, to, it| {
        to == 4 && is_role(it) || matches!(it, Message::ClaimService(it) if it.group == 8)
    });
    play.move_service(4, 8);
    let txn = play.commit_at(8);

    play.take(4);
    play.stage.pass_ms(play.stage.patience_ms());
    assert_eq!(play.standing(4), "taking over: waiting for the groups of hosts [8]");
    assert_eq!(answers.borrow().len(), 2);
    answers.take().into_iter().for_each(|(from, it)| play.stage.input(4, Input::Message(from, it)));
    play.stage.pass_ms(200);
    assert_eq!(play.serving(), [8]);
    play.stage.heal();
    assert_eq!(play.open(4), [txn]);
}

#[test]
fn a_host_neither_answers_nor_claims_until_its_yield_is_forced() {
    let mut play = Play::new();
    play.stage.hang_disks(4..8);
    play.stage.lose(|from, _, it| {
        from == 4 && matches!(it, Message::ClaimAnswer(_) | Message::ClaimService(_))
    });
    play.take(8);
    play.stage.pass_ms(10);
    play.restart_evicted(4);
    play.stage.pass_ms(2000);
    assert_eq!(play.stage.lost, []);
}

#[test]
fn a_copy_gets_no_number_if_its_host_loses_the_lead_first() {
    let mut play = Play::new();
    let now = play.stage.now;
    play.stage.host(12).take_service(now, "stock").unwrap();
    let has_adopted = |it: &Message| {
        let bytes = prost::Message::encode_to_vec(&amalgam_wire::peer::MessageFrame {
            message: Some(it.clone()),
        });
        bytes.windows(9).any(|it| it == b"store\x12\x0c\x08\x02")
    };
    play.stage.lose(move |from, _, it| from == 12 && has_adopted(it));
    play.stage.pass_ms(20);
    assert_eq!(play.standing(12), "taking over: forcing its copy");
    play.stage.lose(|from, to, _| from == 12 || to == 12);
    play.take(8);
    play.open(8);
    let txn = play.commit_at(8);
    play.kill(8);
    play.stage.heal();
    assert_eq!(play.open(12), [txn]);
}

#[test]
fn naming_a_service_disturbs_no_transaction() {
    let mut play = Play::unnamed();
    let txn = play.stage.work(play.owner, &[play.stores[&4]], Vote::Recoverable);
    play.stores.insert(8, play.stage.server(8, "store"));
    play.set_candidates(&CANDIDATES);
    play.stage.commit(play.owner, txn);
    assert_eq!(play.stage.finished(play.owner), Ok(Outcome::Committed));
    play.restart_evicted(8);
    assert_eq!(play.move_service(4, 8), [txn]);
}

#[test]
fn a_host_with_its_own_records_under_the_servers_name_never_takes_over() {
    let mut play = Play::unnamed();
    let other = play.stage.server(8, "store");
    let (own, txn) = (play.stage.transact(play.owner, &[other]), play.commit_at(4));
    play.set_candidates(&CANDIDATES);
    play.start(12);
    play.kill(4);
    assert_eq!(play.open(12), [txn]);
    play.stage.pass_ms(2000);
    assert_eq!(committed(&mut play.stage, other), [Some(own)]);
}

#[test]
fn a_former_host_that_starts_with_a_map_from_before_the_service_stays_closed() {
    let mut play = Play::new();
    play.move_service(4, 8);
    let disk = play.stage.backup(4);
    play.stage.restore_directory(4, disk, Placement::ring(HOSTS, replicas()));
    play.start(4);
    play.stage.pass_ms(3000);
    assert!(play.stage.status(4).open);
    assert_eq!(play.stage.attached(play.stores[&4]), None);
}

#[test]
fn a_claim_does_not_need_the_group_of_a_host_that_is_no_longer_a_candidate() {
    let mut play = Play::new();
    let txn = play.commit_at(4);
    play.stage.lose(|_, _, it| matches!(it, Message::ClaimService(it) if it.group == 12));
    play.set_candidates(&[4, 8]);
    play.take(12);
    assert_eq!(play.serving(), [4]);
    play.kill(4);
    assert_eq!(play.open(8), [txn]);
}

#[test]
fn a_standby_that_the_dead_host_had_not_listed_yet_lets_another_take_over() {
    let mut play = Play::new();
    play.set_candidates(&[4, 12]);
    let txn = play.commit_at(4);
    play.stage.give_map(map_with(&CANDIDATES), &[8, 12]);
    play.kill(4);
    assert_eq!(play.open(12), [txn]);
}

#[test]
fn a_former_host_runs_no_handler_for_a_caller_that_knows_of_the_takeover() {
    let mut play = Play::new();
    let front = play.stage.styled_server(4, "front", Style::Stateless);
    play.stage.lose(|from, to, it| {
        (from == 4 || to == 4)
            && !matches!(it, Message::Call(_) | Message::AskNews(_) | Message::News(_))
    });
    play.open(8);
    let txn = play.stage.work(play.owner, &[play.stores[&8]], Vote::ReadOnly);
    play.stage.send_call(play.owner, None, txn, front);
    let call = hears!(play.stage, front, Invoke).call;
    play.stage.send_call(front, Some(call), txn, play.stores[&4]);
    assert_eq!(play.stage.next(play.stores[&4]), None);
    assert_eq!(play.stage.returned(front), Err(Reason::Failure));
}

#[test]
fn the_host_goes_on_serving_until_the_target_of_a_planned_move_has_its_records() {
    let mut play = Play::new();
    let first = play.commit_at(4);
    play.stage.pass_ms(1000);
    play.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
    play.take(8);
    play.stage.pass_ms(500);
    let second = play.commit_at(4);
    play.stage.heal();
    assert_eq!(play.open(8), [first, second]);
}

#[test]
fn a_vote_in_a_log_without_a_gap_does_not_count_after_the_takeover() {
    for vote in [Vote::Recoverable, Vote::Volatile, Vote::ReadOnly] {
        let mut play = Play::new();
        let other = play.stage.owner(1);
        let first = play.stage.transact(other, &[play.stores[&4]]);
        play.stage.ask(play.owner, Begin { tag: 1, timeout_ms: 60_000, ..Begin::default() });
        let txn = hears!(play.stage, play.owner, Begun).txn;
        play.stage.offer(play.stores[&4], txn, vote);
        play.stage.call(txn, &[play.owner, play.stores[&4]]);
        play.stage.pass_ms(play.stage.config(4).trust_idle.as_millis() as u64 + 2000);
        play.stage.crash(4);
        // With a gap, the standby would wait for this answer.
        play.stage.lose(|_, _, it| matches!(it, Message::Fence(it) if it.birth == 1));
        play.take(8);
        assert_eq!(play.open(8), [first]);
        play.stage.commit(play.owner, txn);
        assert_eq!(play.stage.finished(play.owner), Err(Reason::Failure), "{vote:?}");
    }
}

/// The service moves to a host that was added to its list. Then all replicas of its first host get old directories, from
/// before the list had that host, and the operator accepts the loss. `listed` is the list of that time, if any.
fn play_with_a_forgotten_move(listed: &[HostId], map_delay_ms: u64) -> (Play, Vec<TxnId>) {
    let mut play = Play::unnamed();
    if !listed.is_empty() {
        play.set_candidates(listed);
    }
    play.stage.pass_ms(15_000);
    let disks = Vec::from_iter((4..8).map(|host| (host, play.stage.backup(host))));
    let old_map = play.stage.config(4).placement.clone();
    play.set_candidates(&CANDIDATES);
    play.start(12);
    play.move_service(4, 12);
    let commits = vec![play.commit_at(12)];
    play.stage.pass_ms(15_000);
    (4..8).for_each(|host| play.kill(host));
    for (host, disk) in disks {
        play.stage.restore_directory(host, disk, old_map.clone());
    }
    play.start(4);
    play.stage.pass_ms(map_delay_ms);
    play.set_candidates(&CANDIDATES);
    for _ in 0..3 {
        play.stage.pass_ms(3000);
        let now = play.stage.now;
        (0..HOSTS).for_each(|host| _ = play.stage.host(host).accept_losses(now));
    }
    assert!(play.stage.status(4).open, "{}", play.stage.status(4).standing);
    play.stage.kill(play.stores[&4]);
    play.start(4);
    (play, commits)
}

#[test]
fn a_first_host_whose_log_has_lost_a_move_serves_neither_an_empty_nor_an_old_copy() {
    let lists = [&[][..], &[4, 8], &[4]];
    for (listed, map_delay_ms) in [0, 5000].into_iter().flat_map(|ms| lists.map(|it| (it, ms))) {
        let (mut play, commits) = play_with_a_forgotten_move(listed, map_delay_ms);
        play.stage.lose(|from, to, _| (12..16).contains(&from) && (4..8).contains(&to));
        play.stage.pass_ms(3000);
        assert_eq!(play.serving(), [12], "{listed:?}, {map_delay_ms}");
        play.stage.heal();
        play.stage.pass_ms(3000);
        assert_eq!(play.move_service(12, 4), commits, "{listed:?}");
    }
}

#[test]
fn a_former_host_confirms_no_force_while_it_asks_who_has_the_service() {
    let mut play = Play::new();
    let former = play.stores[&4];
    play.stage.lose(|from, to, _| from == 4 || to == 4);
    play.take(8);
    play.open(8);

    play.stage.lose(|_, _, it| is_role(it) || matches!(it, Message::ClaimService(_)));
    play.stage.ask(former, Write { lsn: 0, txn: None, data: "diary".into() });
    play.stage.ask(former, Force { tag: 5 });
    play.stage.pass_ms(2000);
    assert!(play.stage.status(4).open);
    play.stage.heal();
    play.stage.pass_ms(1000);
    hears!(play.stage, former, Refused);
}

#[test]
fn the_first_standby_takes_over_from_a_dead_process_whichever_asks_first() {
    for lag_ms in [0, 30, 60, 90] {
        let mut play = Play::unnamed();
        play.set_candidates(&CANDIDATES);
        play.start(12);
        play.stage.pass_ms(50);
        play.start(8);
        play.stage.pass_ms(500 + lag_ms);
        play.stage.input(4, Input::Disconnected(play.stores[&4].session));
        play.stage.pass_ms(2500);
        assert_eq!(play.serving(), [8], "after {lag_ms} ms");
    }
}

#[test]
fn the_first_host_opens_a_new_service_although_it_has_left_the_list() {
    let mut play = Play::unnamed();
    let commit = play.commit_at(4);
    // Its first claim waits for this group, until a rival's claim has come.
    (12..16).for_each(|host| play.kill(host));
    play.set_candidates(&[8, 12]);
    play.start(8);
    play.stage.pass_ms(3000);
    assert!(play.standing(4).starts_with("taking over"), "{}", play.standing(4));
    (12..16).for_each(|host| play.stage.restart(host));
    play.stage.pass_ms(3000);
    assert_eq!(play.move_service(4, 8), [commit]);
}

/// The writer changes the service on its new host, and a store on host 2. The handler has the service's old value.
#[test]
fn a_handler_on_a_former_host_gets_no_value_that_is_newer_than_its_own() {
    let mut play = Play::new();
    let (former, other, reader) =
        (play.stores[&4], play.stage.server(2, "store of others"), play.stage.owner(4));
    let txn = play.stage.begin(reader);
    play.stage.send_call(reader, None, txn, former);
    let call = hears!(play.stage, former, Invoke).call;
    play.stage.lose(|from, to, it| {
        let is_for_the_call =
            matches!(it, Message::Call(_) | Message::AskNews(_) | Message::News(_));
        (from == 4 || to == 4) && !is_for_the_call
    });
    play.take(8);
    play.open(8);
    play.stage.transact(play.owner, &[other, play.stores[&8]]);

    play.stage.send_call(former, Some(call), txn, other);
    assert_eq!(play.stage.next(other), None);
    assert_eq!(play.stage.counter(2, "stopped_by_news"), 1);
}

#[test]
fn a_former_host_runs_no_handler_after_a_standby_has_committed() {
    let (mut play, _) = play_with_a_former_host();
    let (former, reader) = (play.stores[&4], play.stage.owner(4));
    let txn = play.stage.begin(reader);
    play.stage.send_call(reader, None, txn, former);
    assert!(
        !matches!(play.stage.next(former), Some(Notice::Invoke(_))),
        "a handler runs on old values"
    );
}

#[test]
fn a_service_whose_process_hangs_fails_over() {
    let mut play = Play::new();
    let txn = play.stage.begin(play.owner);
    let (host, service) = (Some(4), "store".into());
    play.stage.ask(
        play.owner,
        amalgam_wire::local::Call { tag: 9, txn, host, service, ..Default::default() },
    );
    play.stage.pass_ms(19_000);
    play.open(8);
    play.stage.pass_ms(41_000);
    assert!(play.serving() == [8], "the service stays with the process that hangs");
}

#[test]
fn a_service_stays_with_a_process_whose_call_waits_until_its_deadline() {
    let mut play = Play::new();
    let (txn, store) = (play.stage.begin(play.owner), play.stores[&4]);
    play.stage.send_call(play.owner, None, txn, store);
    play.stage.pass_ms(11_000);
    assert!(play.stage.returned(play.owner).is_err());
    play.stage.reply_if_called(store);
    play.stage.pass_ms(60_000);
    assert_eq!(play.serving(), [4]);
}

#[test]
fn a_service_with_volatile_data_stays_with_a_process_that_may_be_only_slow() {
    let mut play = Play::new();
    let txn = play.stage.work(play.owner, &[play.stores[&4]], Vote::Volatile);
    play.stage.commit(play.owner, txn);
    assert_eq!(play.stage.finished(play.owner), Ok(Outcome::Committed));
    let txn = play.stage.begin(play.owner);
    play.stage.send_call(play.owner, None, txn, play.stores[&4]);
    play.stage.pass_ms(60_000);
    assert_eq!(play.serving(), [4]);
}

#[test]
fn a_standby_whose_process_hangs_as_it_starts_gives_way_to_the_next() {
    let mut play = Play::new();
    play.commit_at(4);
    play.kill(4);
    play.stage.pass_ms(3000);
    assert_eq!(play.serving(), [8]);
    play.stage.pass_ms(6000);
    assert_eq!(play.serving(), [12]);
}

#[test]
fn a_service_whose_process_keeps_dying_fails_over() {
    let mut play = Play::new();
    let txn = play.commit_at(4);
    for restarts in 1..=5 {
        play.stage.kill(play.stores[&4]);
        play.stage.pass_ms(100);
        play.start(4);
        play.stage.pass_ms(400);
        assert!(restarts > 3 || play.serving() == [4]);
    }
    assert_eq!(play.serving(), [8]);
    assert_eq!(play.open(8), [txn]);
}

#[test]
fn a_service_that_keeps_dying_on_two_hosts_reaches_the_third() {
    // The second is longer than the patience.
    for restart_ms in [100, 1500] {
        let mut play = Play::new();
        let txn = play.commit_at(4);
        for (bad, next) in [(4, 8), (8, 12)] {
            for _ in 0..5 {
                play.stage.kill(play.stores[&bad]);
                play.stage.pass_ms(restart_ms);
                play.start(bad);
                play.stage.pass_ms(400);
                if play.serving() != [bad] {
                    break;
                }
            }
            play.stage.pass_ms(500);
            assert_eq!((play.serving(), play.open(next)), (vec![next], vec![txn]));
            play.stage.kill(play.stores[&bad]);
            play.start(bad);
            play.stage.pass_ms(500);
        }
        // Now all have had their turn.
        play.stage.kill(play.stores[&12]);
        assert_eq!(play.open(4), [txn]);
    }
}

fn fill_first_disk(play: &mut Play) {
    let hog = play.stage.server(4, "hog");
    play.stage.resize_disk(4, 0);
    for lsn in 0..100 {
        if play.stage.host(4).replicas().is_short_of_space() {
            break;
        }
        play.stage.ask(hog, Write { lsn, txn: None, data: vec![7; 10_000].into() });
        play.stage.ask(hog, Force::default());
        play.stage.pass_ms(10);
        while play.stage.next(hog).is_some() {}
    }
}

#[test]
fn a_service_whose_disk_stays_full_is_not_closed_for_standbys_without_room() {
    let mut play = Play::new();
    [8, 12].into_iter().for_each(|host| play.stage.host(host).allow_log_bytes(100_000));
    let store = play.stores[&4];
    let first = play.stage.records(store).len() as u64;
    for lsn in first..first + 50 {
        play.stage.ask(store, Write { lsn, txn: None, data: vec![7; 10_000].into() });
    }
    play.stage.ask(store, Force::default());
    play.stage.pass_ms(3000);
    for host in [8, 12] {
        let obstacle = play.stage.host(host).service_states().remove(0).obstacle;
        assert!(obstacle.is_some_and(|it| it.contains("no room")));
    }
    fill_first_disk(&mut play);
    play.stage.pass_ms(10_000);
    let mut notices = std::iter::from_fn(|| play.stage.next(store));
    assert!(!notices.any(|it| matches!(it, Notice::Refused(_))), "it was closed in vain");
}

#[test]
fn a_service_whose_disk_stays_full_fails_over() {
    let mut play = Play::new();
    let txn = play.commit_at(4);
    fill_first_disk(&mut play);
    play.stage.pass_ms(4000);
    assert_eq!(play.serving(), [4]);
    assert_eq!(play.open(8), [txn]);
    play.commit_at(8);
}

#[test]
fn a_service_that_starts_slowly_stays_where_it_was_moved() {
    let mut play = Play::unnamed();
    play.stage.kill(play.stores[&4]);
    play.start(4);
    play.stage.pass_ms(12_000);
    play.open(4);
    play.set_candidates(&CANDIDATES);
    [8, 12].into_iter().for_each(|host| play.start(host));
    play.stage.pass_ms(1000);
    play.take(8);
    play.stage.pass_ms(12_000);
    assert_eq!((play.serving(), play.stage.counter(8, "service_claims")), (vec![8], 1));
}

#[test]
fn a_start_that_hangs_is_given_up_as_soon_as_the_one_before() {
    let mut play = Play::new();
    for _ in 0..3 {
        let before = play.serving()[0];
        play.take(8);
        play.stage.pass_ms(4500);
        assert_eq!(play.serving(), [8]);
        let after = if before == 4 { 12 } else { 4 };
        play.open(after);
        [before, 8].into_iter().for_each(|host| play.restart_evicted(host));
        play.stage.pass_ms(1000);
    }
}

#[test]
fn a_newly_named_service_opens_although_its_founders_claim_crosses_a_standbys() {
    for candidates in [CANDIDATES, [8, 4, 12]] {
        let mut play = Play::unnamed();
        play.stage.lose(|_, _, it| matches!(it, Message::ClaimService(_)));
        play.set_candidates(&candidates);
        play.start(8);
        play.stage.pass_ms(2000);
        play.stage.lose(|_, _, it| matches!(it, Message::ClaimAnswer(_)));
        for (from, to, claim) in std::mem::take(&mut play.stage.lost) {
            play.stage.input(to, Input::Message(from, claim));
        }
        play.stage.deliver_lost();
        for _ in 0..2000 {
            for host in [4, 8] {
                if matches!(play.stage.next(play.stores[&host]), Some(Notice::Refused(_))) {
                    play.start(host);
                }
            }
            play.stage.pass_ms(10);
        }
        assert!(!play.serving().is_empty(), "nobody serves with the list {candidates:?}");
    }
}
