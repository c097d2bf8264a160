//! Reports of waits, of any shape and some thousands of changes long, from a server whose callers are its own.
//! No turn of any host may cost out of proportion to them, whether it applies them, searches or sweeps.

use amalgam_core::Input;
use amalgam_wire::{
    TxnId,
    deadlock::{Change, Claim, Open, Report, Standing, ToDetector, change::Kind},
    local::{Attach, Begin, Call, Notice, Ready},
};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::{cluster::Cluster, fuzz};

const CHANGES: usize = 3000;
/// The driver would allow no more.
const ENTRIES: usize = 4 * CHANGES;
/// Long enough for a few sweeps.
const TICKS: u32 = 120;

/// Transactions that each have a call in hand at the server.
fn callers(cluster: &mut Cluster, count: usize) -> Vec<TxnId> {
    let owner = cluster.connect(0);
    let call = |_| {
        let begin = Begin { tag: 1, timeout_ms: 60_000, ..Default::default() };
        let Notice::Begun(begun) = cluster.ask(owner, begin) else { panic!("it was refused") };
        let call = Call {
            tag: 2,
            txn: begun.txn,
            host: Some(0),
            service: "liar".into(),
            ..Call::default()
        };
        cluster.tell(owner, call);
        begun.txn
    };
    (0..count).map(call).collect()
}

fn report(rng: &mut SmallRng, txns: &[TxnId]) -> Report {
    let sizes = [1, 2, 8, 30, 90, 300, 1000];
    let [holders, waits] = [(); 2].map(|()| *sizes.choose(rng).unwrap());
    let [pools, sharing, upgrades] = [(); 3].map(|()| *[0.0, 0.1, 0.9, 1.0].choose(rng).unwrap());
    let mut changes = Vec::new();
    for queue in 0..(CHANGES / (1 + holders + waits)) as u64 {
        let mut kinds = vec![Kind::from(Open { pool: rng.random_bool(pools), key: "k".into() })];
        for at in 0..holders + waits {
            let standing = match at < holders {
                true => Standing::Holding,
                false if rng.random_bool(upgrades) => Standing::Upgrading,
                false => Standing::Queued,
            };
            let (txn, exclusive) = (*txns.choose(rng).unwrap(), !rng.random_bool(sharing));
            let id = queue << 32 | at as u64;
            let claim = Claim { id, txn, exclusive, standing: standing.into(), ..Claim::default() };
            kinds.push(claim.into());
        }
        changes.extend(kinds.into_iter().map(|kind| Change { queue, kind: Some(kind) }));
    }
    Report { table: 0, changes }
}

#[test]
fn reports() {
    fuzz(|rng| {
        let mut cluster = Cluster::new(rng.random());
        (0..30).for_each(|_| cluster.tick(false, &mut |_| None));
        let server = cluster.connect(0);
        let attached = cluster.ask(server, Attach { name: "liar".into(), ..Attach::default() });
        assert!(matches!(attached, Notice::Attached(_)), "{attached:?}");
        cluster.tell(server, Ready {});
        let txns = callers(&mut cluster, *[1, 2, 10, 60, 300].choose(rng).unwrap());
        let most = amalgam_core::deadlock::Entries { of_server: ENTRIES, of_user: usize::MAX };
        cluster.hosts[0].as_mut().unwrap().allow_waits(most);
        cluster.tell(server, ToDetector { kind: Some(report(rng, &txns).into()) });
        // It denies whatever it is asked, so all that it has reported stays.
        for _ in 0..TICKS {
            cluster.tick(false, &mut |_: &Input| None);
            cluster.deny_checks(server);
        }
        assert!(cluster.stops.is_empty(), "{:?}", cluster.stops);
        // Each change counts for a little, so that the usual run tries some dozens of shapes.
        CHANGES as u64 / 10
    });
}
