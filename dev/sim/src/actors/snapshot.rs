//! An owner's snapshot: it opens one on some stores, and reads all their cells, one store after the other.

use std::collections::BTreeMap;

use amalgam::snapshot::{Opening, StoreName};
use amalgam_core::Time;
use amalgam_wire::{
    Answer, HostId, STORE_REPLY_PREFIX, STORE_REQUEST_PREFIX, TxnId,
    local::{Begin, Call, Cancel, Confirm, Notice},
    store::{Read, StoreReply, StoreRequest, store_request::Kind},
};
use bytes::Bytes;
use prost::Message;

use super::{Context, LONG_DEADLINE, Service, decode};
use crate::{
    dice::{ms, us},
    truth::{Cell, SnapshotId, StoreId},
};

/// In a large cluster, snapshots of most stores would be all that a run does.
const USUAL_STORES_MAX: u32 = 8;

pub struct SnapshotTry {
    /// That of its Begin, which is also the timer between its reads.
    pub tag: u64,
    asked_at: Time,
    id: SnapshotId,
    /// The snapshot, and then its asker until it is open.
    txns: Vec<TxnId>,
    /// Those that it has yet to read.
    stores: Vec<(StoreName, StoreId)>,
    stage: Stage,
    /// By tag.
    replies: BTreeMap<u64, Option<Bytes>>,
}

enum Stage {
    Opening(Opening),
    Confirming,
    Reading,
}

impl SnapshotTry {
    /// It leaves some stores out, which then order transactions behind its back.
    pub fn begin(tag: u64, cx: &mut Context) -> Self {
        let workload = cx.workload;
        let services = [Service::Stock, Service::Bills].into_iter();
        let services = services.filter(|it| workload.services.contains(it));
        let mut places = Vec::from_iter(
            services.flat_map(|it| (0..workload.hosts_called).map(move |host| (host, it))),
        );
        places.extend((workload.roaming_hosts > 0).then_some((HostId::MAX, Service::Roaming)));
        let share = (1000 * USUAL_STORES_MAX / places.len().max(1) as u32).min(700);
        places.retain(|_| cx.dice.chance(share));
        let stores = Vec::from_iter(places.into_iter().map(|(host, service)| {
            let at = if service == Service::Roaming { workload.roaming_from } else { Some(host) };
            (
                StoreName { host: at, name: service.name().into() },
                StoreId { host, service, life: 0 },
            )
        }));
        cx.send(begin(tag));
        let stage = Stage::Opening(Opening::new(stores.iter().map(|it| it.0.clone()).collect()));
        let (id, replies) = (cx.truth.begin_snapshot(), BTreeMap::new());
        Self { tag, asked_at: cx.now, id, txns: Vec::new(), stores, stage, replies }
    }

    /// Whether this notice is for it.
    pub fn awaits(&self, notice: &Notice) -> bool {
        notice.tag().is_some_and(|tag| tag == self.tag || self.replies.contains_key(&tag))
    }

    /// False once it is over.
    pub fn handle(&mut self, notice: Notice, tags: &mut u64, cx: &mut Context) -> bool {
        match notice {
            Notice::Begun(begun) => {
                cx.truth.begin(begun.txn, self.asked_at, LONG_DEADLINE, cx.displaced);
                self.txns.push(begun.txn);
                if self.txns.len() == 1 {
                    cx.send(begin(self.tag));
                    return true;
                }
                self.go_on(tags, cx)
            }
            Notice::Returned(returned)
                if let Some(Answer::Reply(reply)) = returned.result.answer.clone() =>
            {
                self.replies.insert(returned.tag, Some(reply));
                self.replies.values().any(Option::is_none) || self.take_replies(tags, cx)
            }
            _ => false,
        }
    }

    /// Makes the next calls. False if there are none.
    pub fn go_on(&mut self, tags: &mut u64, cx: &mut Context) -> bool {
        let is_asking = matches!(&self.stage, Stage::Opening(it) if it.is_asking());
        let txn = self.txns[usize::from(is_asking)];
        let calls = match (&self.stage, self.stores.last()) {
            (Stage::Opening(opening), _) => opening.calls(),
            (Stage::Confirming, _) => {
                for &txn in &self.txns {
                    *tags += 1;
                    self.replies.insert(*tags, None);
                    cx.send(Confirm { tag: *tags, txn, within: None });
                }
                return true;
            }
            (Stage::Reading, Some((store, _))) => {
                let read = StoreRequest { kind: Some(Kind::Read(Read::default())), user: None };
                vec![(store.clone(), [STORE_REQUEST_PREFIX, &read.encode_to_vec()].concat().into())]
            }
            (Stage::Reading, None) => {
                cx.count("sim_snapshots_read");
                return false;
            }
        };
        for (StoreName { host, name }, payload) in calls {
            *tags += 1;
            self.replies.insert(*tags, None);
            cx.send(Call { tag: *tags, txn, host, service: name, payload, ..Call::default() });
        }
        !self.replies.is_empty()
    }

    fn take_replies(&mut self, tags: &mut u64, cx: &mut Context) -> bool {
        let replies = Vec::from_iter(std::mem::take(&mut self.replies).into_values().flatten());
        match &mut self.stage {
            Stage::Opening(opening) => match opening.advance(replies) {
                Ok(true) => self.stage = Stage::Confirming,
                Ok(false) => {}
                Err(_) => return false,
            },
            Stage::Confirming => {
                let txn = self.txns.remove(1);
                cx.truth.abandon(txn);
                cx.send(Cancel { txn });
                self.stage = Stage::Reading;
            }
            Stage::Reading => {
                self.show(&replies[0], cx);
                let dawdle = cx.dice.span(us(10), ms(200));
                cx.after(dawdle, self.tag);
                return true;
            }
        }
        self.go_on(tags, cx)
    }

    /// A cell after the page's end is not shown, unless the page is far from full.
    fn show(&mut self, reply: &[u8], cx: &mut Context) {
        let (_, store) = self.stores.pop().expect("it has read one");
        let body = reply.strip_prefix(STORE_REPLY_PREFIX).expect("a store has replied");
        let entries = StoreReply::decode(body).expect("it arrives as it was sent").entries;
        let is_shown =
            |key: &u8| body.len() < 32 << 10 || entries.iter().any(|it| it.key[0] > *key);
        for key in (0..cx.workload.keys).filter(is_shown) {
            let entry = entries.iter().find(|it| it.key[..] == [key]);
            let saw = entry.and_then(|it| decode(&it.value).next());
            cx.truth.show_snapshot((self.id, self.txns[0]), Cell { store, key }, saw);
        }
    }

    /// The owner gives it up, or has lost its daemon.
    pub fn abandon(self, cx: &mut Context) -> Vec<Cancel> {
        self.txns.iter().for_each(|&txn| cx.truth.abandon(txn));
        self.txns.into_iter().map(|txn| Cancel { txn }).collect()
    }
}

fn begin(tag: u64) -> Begin {
    let timeout_ms = LONG_DEADLINE.as_millis() as u32;
    Begin { tag, timeout_ms, is_snapshot: Some(true), ..Begin::default() }
}
