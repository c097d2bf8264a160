//! Users other than this one, which only root can really be.

use amalgam_wire::{NEVER_BEGUN, Outcome, TxnId, local::*};

use super::*;

const POLICY: &str = r#"
    clients = ["@500"]
    inspectors = ["1002"]
    admins = ["1003", "nobody-of-this-name"]
    services = { billing = ["1001"] }
"#;

pub fn guard(limits: &str) -> Guard {
    Guard::new(toml::from_str(POLICY).unwrap(), toml::from_str(limits).unwrap(), 4096)
}

pub fn identity(uid: u32, groups: &[u32]) -> Identity {
    Identity { pid: uid as i32, uid, groups: groups.into(), is_trusted: uid == 0 }
}

fn client(guard: &mut Guard, uid: u32) -> Client {
    guard.admit(identity(uid, &[500]), 8192).unwrap()
}

/// As the daemon does it: a refusal passes the guard on its way back.
fn ask(guard: &mut Guard, client: &mut Client, request: impl Into<Request>) -> Option<Request> {
    let mut request = request.into();
    match guard.judge(client, &mut request, |_| true, || 0) {
        Ok(()) => return Some(request),
        Err(Ruling::Refuse(notice)) => guard.note(client, &notice),
        Err(Ruling::Withhold { issue, why, .. }) => {
            for tag in [issue.tag, issue.returned_tag] {
                guard.note(client, &amalgam_wire::local::Refused { tag, why: why.clone() }.into());
            }
        }
        Err(Ruling::Expel(_) | Ruling::PushBack(..)) => {}
    }
    None
}

/// Plays the core's part, and gives the transaction and the age that the core was asked for.
fn begin(guard: &mut Guard, client: &mut Client, id: u64, age: Option<u64>) -> Option<Begun> {
    let Request::Begin(begin) =
        ask(guard, client, Begin { tag: 1, timeout_ms: 1, age, ..Default::default() })?
    else {
        unreachable!()
    };
    let txn = TxnId { birth: 0, term: 1, sequence: id };
    let begun = Begun { tag: 1, txn, age: begin.age.unwrap_or(id), ..Begun::default() };
    guard.note(client, &begun.into());
    Some(begun)
}

#[test]
fn each_user_may_do_what_the_policy_says_and_no_more() {
    let attach = |name: &str| Attach { name: name.into(), ..Attach::default() }.into();
    let requests: [Request; 8] = [
        Begin::default().into(),
        attach("billing"),
        attach("unlisted"),
        AskStatus::default().into(),
        amalgam_wire::inspect::Inspect::default().into(),
        Reload::default().into(),
        amalgam_wire::local::Terminate::default().into(),
        Seize::default().into(),
    ];
    let cases = [
        (identity(0, &[]), "y.yyyyyy"),
        (identity(1000, &[7, 500]), "y......."),
        (identity(1001, &[]), "yy......"),
        (identity(1002, &[]), "...yy..."),
        (identity(1003, &[]), "...yyyyy"),
    ];
    let mut guard = guard("");
    for (identity, expected) in cases {
        let may = requests.iter().map(|request| {
            let mut client = guard.admit(identity.clone(), 8192).unwrap();
            ask(&mut guard, &mut client, request.clone()).map_or('.', |_| 'y')
        });
        assert_eq!(may.collect::<String>(), expected, "{identity:?}");
    }
    assert!(guard.admit(identity(500, &[1001]), 8192).is_err());
    assert_eq!(guard.access.unknown(), ["nobody-of-this-name"]);
}

#[test]
fn plans_leave_half_of_a_limit_to_other_requests_and_give_their_share_back() {
    let mut guard = guard("connection = { requests = 20 }");
    let client = &mut client(&mut guard, 1000);
    let plan = |tag, calls| {
        let plan = Some(Plan { calls: vec![PlannedCall::default(); calls], key: None }.into());
        Begin { tag, plan, ..Begin::default() }
    };
    let txn = TxnId { birth: 0, term: 1, sequence: 1 };
    assert!(ask(&mut guard, client, plan(1, 10)).is_some());
    assert!(ask(&mut guard, client, plan(2, 1)).is_none());
    guard.note(client, &Begun { tag: 1, txn, ..Begun::default() }.into());
    assert!(ask(&mut guard, client, plan(2, 1)).is_none());
    ask(&mut guard, client, Commit { tag: 1, txn }).unwrap();
    assert!(ask(&mut guard, client, plan(2, 1)).is_none());
    let outcome = Outcome::Committed.into();
    guard.note(client, &Finished { tag: 1, outcome, abort: None }.into());
    assert!(ask(&mut guard, client, plan(2, 10)).is_some());
    assert!((10..20).all(|tag| ask(&mut guard, client, AskOutcome { tag, txn }).is_some()));
}

#[test]
fn only_a_server_whose_user_is_named_for_that_may_have_anothers_log_marked() {
    let policy = r#"
        admins = ["1003"]
        successors = ["1004"]
        services = { billing = ["0", "1001", "1003", "1004"] }
    "#;
    let mut guard = Guard::new(toml::from_str(policy).unwrap(), Limits::default(), 4096);
    for (uid, may) in [(0, true), (1001, false), (1003, false), (1004, true)] {
        let follow = Follow { tag: 2, host: 1, name: "billing".into() };
        let mut client = client(&mut guard, uid);
        assert!(ask(&mut guard, &mut client, follow.clone()).is_none(), "it is no server yet");
        ask(&mut guard, &mut client, Attach { name: "billing".into(), ..Attach::default() })
            .unwrap();
        assert_eq!(ask(&mut guard, &mut client, follow).is_some(), may, "{uid}");
    }
}

#[test]
fn a_users_connections_share_its_limits_and_leave_others_theirs() {
    let guard = &mut guard("connections_per_user = 2\nuser.transactions = 2");
    let [mut one, mut two, mut other] = [1000, 1000, 2000].map(|uid| client(guard, uid));
    assert!(guard.admit(Identity { pid: 9, ..identity(1000, &[500]) }, 8192).is_err());
    begin(guard, &mut one, 1, None).unwrap();
    begin(guard, &mut two, 2, None).unwrap();
    assert!(begin(guard, &mut two, 3, None).is_none());
    begin(guard, &mut other, 4, None).unwrap();
    guard.forget(one);
    begin(guard, &mut two, 5, None).unwrap();
    client(guard, 1000);
}

#[test]
fn two_users_together_leave_room_for_a_third() {
    let guard = &mut guard("");
    let mut users = [1000, 2000].map(|uid| client(guard, uid));
    let is_any_refused =
        (0..4096).any(|id| begin(guard, &mut users[id as usize % 2], id, None).is_none());
    assert!(is_any_refused, "two users hold all of the host's transactions");
    (5000..9096).for_each(|id| _ = begin(guard, &mut users[id as usize % 2], id, None));
    let mut third = client(guard, 3000);
    assert!((10_000..10_500).all(|id| begin(guard, &mut third, id, None).is_some()));
}

#[test]
fn hand_overs_that_nobody_took_leave_other_users_their_share() {
    let guard = &mut guard("");
    let mut giver = client(guard, 1000);
    for id in 0..100 {
        let txn = begin(guard, &mut giver, id, None).unwrap().txn;
        ask(guard, &mut giver, HandOver { tag: 3, txn, ..HandOver::default() }).unwrap();
        guard.note(&mut giver, &Issued { tag: 3, ..Issued::default() }.into());
    }
    guard.forget(giver);
    let mut other = client(guard, 2000);
    assert!((1000..3048).all(|id| begin(guard, &mut other, id, None).is_some()));
}

#[test]
fn a_transaction_counts_until_it_is_really_out_of_the_users_hands() {
    let guard = &mut guard("user.transactions = 1");
    let mut greedy = client(guard, 1000);
    let txn = begin(guard, &mut greedy, 1, None).unwrap().txn;

    ask(guard, &mut greedy, Commit { tag: 2, txn }).unwrap();
    ask(guard, &mut greedy, Cancel { txn }).unwrap();
    assert!(begin(guard, &mut greedy, 2, None).is_none());
    guard.note(&mut greedy, &Refused { tag: 2, why: "calls are outstanding".into() }.into());
    assert!(begin(guard, &mut greedy, 2, None).is_none());

    ask(guard, &mut greedy, HandOver { tag: 3, txn, ..HandOver::default() }).unwrap();
    guard.note(&mut greedy, &Issued { tag: 3, ..Issued::default() }.into());
    guard.forget(greedy);
    let (mut greedy, mut taker) = (client(guard, 1000), client(guard, 2000));
    assert!(begin(guard, &mut greedy, 2, None).is_none());

    ask(guard, &mut taker, TakeOver { tag: 4, ..TakeOver::default() }).unwrap();
    guard.note(
        &mut taker,
        &Begun { tag: 4, txn, age: 1, timeout_ms: Some(1), ..Begun::default() }.into(),
    );
    begin(guard, &mut greedy, 2, None).unwrap();
    assert!(begin(guard, &mut taker, 3, None).is_none());
}

#[test]
fn one_that_was_handed_over_and_has_ended_untaken_counts_no_longer() {
    let guard = &mut guard("user.transactions = 2");
    let mut user = client(guard, 1000);
    let [ended, _] = [1, 2].map(|id| {
        let txn = begin(guard, &mut user, id, None).unwrap().txn;
        ask(guard, &mut user, HandOver { tag: 3, txn, ..HandOver::default() }).unwrap();
        guard.note(&mut user, &Issued { tag: 3, ..Issued::default() }.into());
        txn
    });
    assert!(begin(guard, &mut user, 3, None).is_none());

    guard.begin_turn(1);
    let may_begin = [4, 5].map(|tag| {
        let mut request = Begin { tag, ..Begin::default() }.into();
        guard.judge(&mut user, &mut request, |txn| txn != ended, || 0).is_ok()
    });
    assert_eq!(may_begin, [true, false]);
}

#[test]
fn an_age_is_honoured_only_for_the_retry_of_that_users_own_failure() {
    let guard = &mut guard("");
    let [mut user, mut thief, mut root] = [1000, 2000, 0].map(|uid| client(guard, uid));
    assert_eq!(begin(guard, &mut user, 100, Some(1)).unwrap().age, 100);
    assert_eq!(begin(guard, &mut root, 101, Some(1)).unwrap().age, 1);
    assert_eq!(begin(guard, &mut user, 99, Some(NEVER_BEGUN)).unwrap().age, NEVER_BEGUN);

    let first = begin(guard, &mut user, 102, None).unwrap();
    ask(guard, &mut user, Cancel { txn: first.txn }).unwrap();
    assert_eq!(begin(guard, &mut thief, 103, Some(102)).unwrap().age, 103);
    let retry = begin(guard, &mut user, 104, Some(102)).unwrap();
    assert_eq!(retry.age, 102);
    assert_eq!(begin(guard, &mut user, 105, Some(102)).unwrap().age, 105);

    ask(guard, &mut user, Commit { tag: 2, txn: retry.txn }).unwrap();
    let committed = Finished { tag: 2, outcome: Outcome::Committed.into(), abort: None };
    guard.note(&mut user, &committed.into());
    assert_eq!(begin(guard, &mut user, 106, Some(102)).unwrap().age, 106);
}

#[test]
fn a_user_that_has_had_its_share_of_a_turn_waits_for_the_next() {
    let guard = &mut guard("");
    let [mut one, two, other] = [1000, 1000, 2000].map(|uid| client(guard, uid));
    guard.begin_turn(3);
    for _ in 0..8 {
        assert!(guard.has_turn(&two));
        guard.spend(&mut one, &AskStatus::default().into(), 8);
    }
    assert!(!guard.has_turn(&two) && guard.has_turn(&other));
    guard.begin_turn(3);
    assert!(guard.has_turn(&two));
}

#[test]
fn one_that_overdraws_its_share_sits_out_as_many_turns() {
    let guard = &mut guard("");
    let user = client(guard, 1000);
    guard.spend_on_reading(&user, amalgam_wire::frame::REQUEST_STEPS_MAX);
    let turns = (1..).find(|_| {
        guard.begin_turn(1);
        guard.has_turn(&user)
    });
    assert_eq!(turns, Some(4));
}

#[test]
fn what_remote_owners_hold_counts_against_their_user_and_leaves_others_less() {
    let mut guard = guard("");
    let clients = [1, 2].map(|uid| client(&mut guard, uid));
    // As its other hosts would show it, with the name that this machine may have for it.
    let shown = guard.vouch_for(&clients[0]).identity;
    guard.note_remote(&[(UserId::new(&shown.user, shown.uid), [2040, 0, 0])].into());
    let takes = clients.map(|mut client| {
        assert!(guard.vouch_for(&client).is_limited);
        (0..).take_while(|&id| begin(&mut guard, &mut client, id, None).is_some()).count()
    });
    assert_eq!(takes, [8, 1024]);
    let root = client(&mut guard, 0);
    assert!(!guard.vouch_for(&root).is_limited);
}
