//! A store with early locks and standbys sells seats, while it is backed up and moved and its host fails.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Error, HostId, Once, Plan, Reason, Result,
    store::{self, Access, Durability, Topic},
};
use amalgam_lab::faults::Fault;
use futures::future::join_all;

use crate::fleet::{Fleet, eventually};

/// Each show has so many seats, and so many buyers.
const SEATS: usize = 12;
const BUYERS: usize = 16;
const AT_ONCE: usize = 32;
/// The shop's hosts. The buyers and their notes are on host 2.
const SHOPS: [HostId; 3] = [0, 1, 3];

static HAS_SEEN_A_MIX: AtomicBool = AtomicBool::new(false);

/// Takes `buy BUYER`, `note BUYER` and `list`.
async fn shop(mut txn: Access, request: Bytes) -> Result<Bytes> {
    match Vec::from_iter(text(&request).split(' '))[..] {
        ["buy", buyer] => {
            let number: usize = buyer.parse().unwrap();
            let show = number / BUYERS;
            let sold = txn.get_for_update(format!("sold/{show}")).await?;
            let sold = sold.map_or(0, |it| text(&it).parse().unwrap());
            if number.is_multiple_of(23) {
                let seats = list(&mut txn, &format!("list/{show}/")).await?;
                HAS_SEEN_A_MIX.fetch_or(seats.len() != sold, Relaxed);
            }
            if sold == SEATS {
                return Err(Error::rejected("sold out"));
            }
            txn.put(format!("sold/{show}"), (sold + 1).to_string()).await?;
            txn.put(format!("list/{show}/{sold}"), format!("{buyer}:{sold}")).await?;
            txn.add("sales", 1, ..).await?;
            txn.publish("sales", buyer).await?;
            Ok(sold.to_string().into())
        }
        ["note", buyer] => txn.put(format!("list/{buyer}"), buyer).await.map(|()| Bytes::new()),
        _ => {
            let count = txn.count("sales").await?;
            Ok(format!("{count} {}", list(&mut txn, "list/").await?.join(" ")).into())
        }
    }
}

async fn list(txn: &mut Access, prefix: &str) -> Result<Vec<String>> {
    let (mut scan, mut values) = (txn.scan_prefix(prefix), Vec::new());
    while let Some((_, value)) = scan.next().await? {
        values.push(text(&value).into());
    }
    Ok(values)
}

fn text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap()
}

fn serve(fleet: &Fleet, host: HostId, name: &'static str) {
    let options = Durability::Recoverable.with_early_locks();
    tokio::spawn(store::serve(fleet.cluster.socket(host), name, options, shop));
}

struct Purchase {
    began: Instant,
    ended: Instant,
    result: Result<Option<usize>>,
}

#[derive(Default)]
struct Sale {
    buyers: Cell<usize>,
    purchases: RefCell<BTreeMap<usize, Purchase>>,
    is_over: Cell<bool>,
}

impl Sale {
    /// Some buyers have an idempotency key, some have little time, and some send no plan.
    async fn buy(&self, fleet: &Fleet) {
        while !self.is_over.get() {
            let (buyer, began) = (self.buyers.replace(self.buyers.get() + 1), Instant::now());
            let (host, mut plan) = (&fleet.hosts[2], Plan::new());
            let (buy, note) = (&format!("buy {buyer}"), &format!("note {buyer}"));
            plan.call_service("shop", buy.clone()).call(2, "notes", note.clone());
            let (once, brief) = (Once::new(buy, (2, "notes")), Duration::from_millis(40));
            let work = |mut txn: Caller| async move {
                txn.call(2, "notes", note.clone()).await?;
                txn.call_service("shop", buy.clone()).await
            };
            let replies = match buyer % 29 {
                0 => host.transact(work).await.map(|it| Some(vec![it])),
                1..5 => host.run_plan_once(&once, &plan).await.map(|it| it.replies),
                5..9 => {
                    let hasty = host.with_timeout(brief).with_patience(brief);
                    hasty.run_plan(&plan).await.map(|it| it.replies)
                }
                _ => host.run_plan(&plan).await.map(|it| it.replies),
            };
            let result = replies.map(|it| it.map(|it| text(&it[0]).parse().unwrap()));
            let purchase = Purchase { began, ended: Instant::now(), result };
            self.purchases.borrow_mut().insert(buyer, purchase);
        }
    }

    fn judge(&self, seats: &BTreeMap<usize, usize>) {
        let purchases = self.purchases.borrow();
        for (buyer, Purchase { ended, result, .. }) in purchases.iter() {
            let seat = seats.get(buyer);
            match result {
                Ok(told) => assert!(seat.is_some_and(|it| told.is_none_or(|told| told == *it))),
                Err(Error::Unknown(_)) => {}
                Err(Error::Aborted(abort)) if abort.reason() == Reason::Vetoed => {
                    let first = buyer / BUYERS * BUYERS;
                    let show = seats.range(first..first + BUYERS);
                    let earlier = show.filter(|(other, _)| purchases[other].began < *ended);
                    assert_eq!((seat, earlier.count()), (None, SEATS), "{buyer}: {abort}");
                }
                Err(error) => assert_eq!(seat, None, "{buyer}: {error}"),
            }
        }
    }
}

/// Each buyer's seat. The shop's list must have no hole, and agree with its counter and with the notes.
fn seats_in(shop: &[u8], notes: &[u8]) -> BTreeMap<usize, usize> {
    let number = |word: &str| word.parse::<usize>().unwrap();
    let mut words = text(shop).split_whitespace();
    let count = number(words.next().unwrap());
    let sales = Vec::from_iter(words.map(|it| it.split_once(':').unwrap()));
    let seats = BTreeMap::from_iter(sales.iter().map(|&(it, seat)| (number(it), number(seat))));
    assert_eq!([sales.len(), seats.len()], [count; 2]);
    let taken = BTreeSet::from_iter(seats.iter().map(|(buyer, &seat)| (buyer / BUYERS, seat)));
    assert!(taken.iter().all(|&(show, seat)| seat == 0 || taken.contains(&(show, seat - 1))));
    let paid = BTreeSet::from_iter(text(notes).split_whitespace().skip(1).map(number));
    assert_eq!(paid, seats.keys().copied().collect());
    seats
}

async fn await_takers(fleet: &Fleet) {
    let count = async || {
        let counts = SHOPS.map(async |host| {
            let status = fleet.hosts[host as usize].status().await.ok()?;
            status.counters.get("locks_taken_early").copied()
        });
        join_all(counts).await
    };
    let before = count().await;
    let has_grown = |(new, old): (&Option<u64>, &Option<u64>)| *new > Some(old.unwrap_or(0) + 20);
    eventually(async || count().await.iter().zip(&before).any(has_grown)).await;
}

#[tokio::test]
async fn no_sale_is_lost_and_no_false_veto_told_through_backups_moves_and_failovers() {
    let fleet = &Fleet::implicit(4, |spec| {
        (spec.rigged, spec.settings.checkpoint_bytes) = (true, Some(16 << 10));
    })
    .await;
    for (host, name) in SHOPS.map(|it| (it, "shop")).into_iter().chain([(2, "notes")]) {
        serve(fleet, host, name);
        fleet.wait_for_server(host, name).await;
    }
    fleet.operate("service add shop --is shop@0 --standby 1,3 --timeout 60").await.unwrap();
    let (sale, vault) = (Sale::default(), fleet.path("vault").display().to_string());
    let move_to = async |host| {
        fleet.operate(&format!("service move shop --to {host} --timeout 60")).await.unwrap();
        await_takers(fleet).await;
    };
    let operator = async {
        await_takers(fleet).await;
        fleet.operate(&format!("backup --to {vault}")).await.unwrap();
        move_to(1).await;
        for fault in [Fault::Pause, Fault::Cut { one_way: false }, Fault::PowerLoss] {
            move_to(0).await;
            let harm = fleet.cluster.apply(fault, &[0]).unwrap();
            let buyers = sale.buyers.get();
            let has_sold = |(_, it): (&usize, &Purchase)| it.result.is_ok();
            eventually(async || sale.purchases.borrow().range(buyers..).any(has_sold)).await;
            fleet.cluster.heal(harm).unwrap();
        }
        sale.is_over.set(true);
    };
    tokio::join!(operator, join_all((0..AT_ONCE).map(|_| sale.buy(fleet))));

    move_back(fleet).await;
    let seats =
        seats_in(&fleet.call(0, "shop", "list").await, &fleet.call(2, "notes", "list").await);
    sale.judge(&seats);
    assert!(!HAS_SEEN_A_MIX.load(Relaxed));
    assert_eq!(events(fleet).await, Vec::from_iter(seats.keys().copied()));

    for (host, name, copy) in [(0, "shop", "old-shop"), (2, "notes", "old-notes")] {
        let restore = format!("restore {vault} --service {name} --host {host} --as {copy}");
        fleet.operate(&restore).await.unwrap();
        serve(fleet, host, copy);
        fleet.wait_for_server(host, copy).await;
    }
    let shop = fleet.call(0, "old-shop", "list").await;
    let saved = seats_in(&shop, &fleet.call(2, "old-notes", "list").await);
    assert!(!saved.is_empty() && saved.iter().all(|(buyer, seat)| seats[buyer] == *seat));
}

async fn move_back(fleet: &Fleet) {
    fleet.operate("service move shop --to 0 --timeout 60").await.unwrap();
    fleet.settle().await;
}

/// The buyers of whom events tell, in ascending order.
async fn events(fleet: &Fleet) -> Vec<usize> {
    let topic = &Topic { host: 0, store: "shop".into(), name: "sales".into() };
    let take = |txn: Caller| async move {
        let events = topic.fetch(&txn).await?;
        topic.acknowledge(&txn, &events).await.map(|()| events)
    };
    let mut buyers = Vec::new();
    while let events @ [_, ..] = &fleet.hosts[0].transact(take).await.unwrap()[..] {
        buyers.extend(events.iter().map(|it| text(&it.data).parse::<usize>().unwrap()));
    }
    buyers.sort_unstable();
    buyers
}
