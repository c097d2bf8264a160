//! News: how a transaction that has lost a lock is stopped before it can be shown a mix.
//!
//! Locks normally go only when their transaction has ended and all its handlers have stopped. A host that
//! frees them sooner publishes one of two facts first:
//!
//! - **A term is closed.** Each new term of a host says so of its earlier ones.
//! - **A transaction is dead.** This is for one that cannot be waited for, or whose server has lost its locks.
//!
//! Every message that can bring data or free a lock carries all the news that its receiver may lack, and a host
//! logs news before any later record. So the commit that overwrites what a doomed transaction has read brings
//! the news to each host before it brings the new value, and that host stops the transaction. This is the orphan
//! detection of Argus. An ordinary abort makes no news. A call that [names a closed term](terms) needs no death, and
//! most other deaths are [rationed](ration).
//!
//! A message carries only what has [changed](changes) since the last one to the same host, and two digests. By
//! those the receiver sees that it has missed an update. It then holds that sender's messages, and asks for all.
//! A digest only names a table, so hosts need not compute it alike. 0.4.0 does it otherwise, which costs at most one such question.
//!
//! A first message would carry a row for every host. In a wide fleet it carries none once the news has spread, since the
//! receiver most likely has the same table. There the changes also go [packed](tape), since each crosses every link.

mod changes;
mod ration;
mod tape;
mod terms;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use amalgam_wire::{
    HostId, Stamp, TxnId,
    peer::{AskNews, Message, NewsUpdate},
    record::NewsRow,
};
use prost::Message as _;
use rustc_hash::FxHashMap;

use self::{
    changes::Changes,
    ration::Ration,
    tape::{Seen, Tape},
    terms::OpenTerms,
};
use crate::{Config, Outbox, Time, ledger::News, relays, replica::Replicas};

/// The question for all the news is repeated this often, as long as messages keep coming.
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// Messages that have been held for longer, or beyond this number, count as lost.
const HOLDING_TIME_MAX: Duration = Duration::from_secs(1);
const HELD_MAX: usize = 4096;
/// News has spread once so many peers have shown that their tables equal this host's.
const PEERS_TO_AGREE: u32 = 8;
/// The version of the protocol that has packed changes.
const PACKED_SINCE: u32 = 12;

/// This host's news, and what its peers have of it.
#[derive(Default)]
pub(crate) struct Newsfeed {
    news: News,
    changes: Changes,
    tape: Tape,
    seen: Seen,
    /// How many peers have shown the same table since it last changed.
    agreeing: u32,
    is_logging: bool,
    /// A longer row is logged in pieces, since a record must fit a segment.
    record_bytes_max: usize,
    /// The hosts of which others have lately said that a term has ended.
    deposed: Vec<HostId>,
    unheeded: Unheeded,
    /// The version and the digest that each peer was last sent.
    told: FxHashMap<HostId, (u64, u64)>,
    /// The latest digest of each peer's news of which this host has all.
    heard: FxHashMap<HostId, u64>,
    /// The digest of the last ledger's news that it has taken.
    last_ledger: u64,
    held: BTreeMap<HostId, Held>,
    released: VecDeque<(HostId, Message)>,
    pub open_terms: OpenTerms,
    pub ration: Ration,
}

/// What the news has added since the host last stopped the transactions that it dooms.
#[derive(Default)]
pub(crate) struct Unheeded {
    /// The hosts that have a new term.
    pub terms: Vec<HostId>,
    /// The transactions that have died, by birth host.
    pub deaths: Vec<(HostId, Range<Stamp>)>,
}

struct Held {
    messages: Vec<Message>,
    since: Time,
    ask_at: Time,
}

impl Newsfeed {
    pub fn new(config: &Config) -> Self {
        Self { record_bytes_max: config.record_bytes_max(), ..Self::default() }
    }

    pub fn table(&self) -> &News {
        &self.news
    }

    /// Grows with every change of the table.
    pub fn version(&self) -> u64 {
        self.changes.version()
    }

    /// Whether this host would still have all its news after its whole group has lost power.
    pub fn is_forced(&self, replicas: &Replicas) -> bool {
        replicas.own_ledger().news().digest() == self.news.digest() || planted!("news-unforced")
    }

    /// The host leads its group in a new term, and so may write to its log.
    pub fn open(&mut self, host: HostId, term: u64, replicas: &mut Replicas) {
        if !self.is_logging {
            let logged = replicas.own_ledger().news().clone();
            logged.rows().for_each(|row| self.learn(&row, replicas));
            let unlogged =
                self.news.rows().filter(|row| logged.row(row.host).as_ref() != Some(row));
            unlogged.for_each(|row| self.log(row, replicas));
            self.is_logging = true;
        }
        if !planted!("no-news-of-terms") || self.news.term(host) == 0 {
            self.learn(&NewsRow { host, term, dead: Vec::new() }, replicas);
        }
    }

    pub fn learn(&mut self, row: &NewsRow, replicas: &mut Replicas) {
        let Some(row) = self.news.unknown(row) else { return };
        if (1..row.term).contains(&self.news.term(row.host)) {
            self.deposed.push(row.host);
        }
        if self.news.term(row.host) < row.term {
            self.unheeded.terms.push(row.host);
        }
        let stamp = |sequence| Stamp { term: row.term, sequence };
        let on_death =
            |it: Range<u64>| self.unheeded.deaths.push((row.host, stamp(it.start)..stamp(it.end)));
        if self.news.merge_noting(&row, on_death) {
            self.changes.note(&row, self.news.ranges(row.host));
            self.tape.note(&row);
            self.agreeing = 0;
            if self.is_logging && !planted!("news-unlogged") {
                self.log(row, replicas);
            }
        }
    }

    fn log(&self, mut row: NewsRow, replicas: &mut Replicas) {
        if row.encoded_len() <= self.record_bytes_max {
            return replicas.write(row.into());
        }
        let dead = row.dead.split_off(row.dead.len() / 4 * 2);
        let rest = NewsRow { dead, ..row };
        self.log(row, replicas);
        self.log(rest, replicas);
    }

    pub fn take_deposed(&mut self) -> impl Iterator<Item = HostId> {
        self.deposed.drain(..)
    }

    pub fn take_unheeded(&mut self) -> Unheeded {
        mem::take(&mut self.unheeded)
    }

    pub fn declare_dead(&mut self, txn: TxnId, replicas: &mut Replicas) {
        let dead = vec![txn.sequence, txn.sequence.saturating_add(1)];
        self.learn(&NewsRow { host: txn.birth, term: txn.term, dead }, replicas);
    }

    /// Takes the news of a group for which this host is about to answer, and that of the group's term.
    pub fn learn_from_ledger(&mut self, group: HostId, replicas: &mut Replicas) {
        let Some(ledger) = replicas.ledger(group).filter(|_| !planted!("verdict-without-news"))
        else {
            return;
        };
        let term = NewsRow { host: group, term: ledger.term(), dead: Vec::new() };
        // A burst of verdicts must not copy the whole table for each.
        let digest = ledger.news().digest();
        let has_other =
            mem::replace(&mut self.last_ledger, digest) != digest && digest != self.news.digest();
        let rows = Vec::from_iter(has_other.then(|| ledger.news().rows()).into_iter().flatten());
        rows.iter().chain([&term]).for_each(|row| self.learn(row, replicas));
    }

    /// What the next message to this peer must carry.
    pub fn update_for(&mut self, to: HostId, config: &Config) -> NewsUpdate {
        let digest = self.news.digest();
        let (version, since) = self.told.insert(to, (self.version(), digest)).unwrap_or_default();
        let may_have_all = self.heard.get(&to) == Some(&digest) || self.agreeing >= PEERS_TO_AGREE;
        if version == self.version()
            || version == 0 && may_have_all && relays::is_wide(self.changes.hosts())
        {
            return NewsUpdate { digest, ..NewsUpdate::default() };
        }
        let map = &config.placement;
        let may_pack = relays::is_wide(map.hosts()) && map.protocol() >= PACKED_SINCE;
        let packed = may_pack.then(|| self.tape.since(version)).flatten();
        let rows = packed.is_none().then(|| self.changes.since(version, &self.news));
        NewsUpdate { digest, since: Some(since), rows: rows.unwrap_or_default(), packed }
    }

    /// The answer to a peer that has missed an update.
    pub fn all_for(&mut self, to: HostId) -> NewsUpdate {
        let digest = self.news.digest();
        self.told.insert(to, (self.version(), digest));
        NewsUpdate { digest, since: Some(0), rows: self.news.rows().collect(), packed: None }
    }

    /// Takes the news out of a message. Gives the message back unless it must wait for earlier news.
    pub fn admit(
        &mut self,
        now: Time,
        (from, mut message): (HostId, Message),
        replicas: &mut Replicas,
        out: &mut Outbox,
    ) -> Option<Message> {
        self.open_terms.note_message(from, &message);
        let is_informed = match message.news_mut().map(Option::take) {
            Some(update) => self.take(from, update.unwrap_or_default(), replicas),
            // These must not overtake the calls that they are about.
            None if matches!(message, Message::Cancel(_) | Message::Probe(_)) => true,
            None => return Some(message),
        };
        if self.held.get(&from).is_some_and(|held| now.since(held.since) >= HOLDING_TIME_MAX) {
            self.held.remove(&from);
        }
        if (is_informed || planted!("missed-news-ignored")) && !self.held.contains_key(&from) {
            return Some(message);
        }
        let held =
            self.held.entry(from).or_insert(Held { messages: Vec::new(), since: now, ask_at: now });
        if held.messages.len() < HELD_MAX {
            held.messages.push(message);
        }
        if held.ask_at <= now {
            held.ask_at = now + ASK_INTERVAL;
            out.count("news_asked_for");
            out.send(from, AskNews {});
        }
        None
    }

    /// A peer has sent all its news.
    pub fn handle_all(
        &mut self,
        now: Time,
        from: HostId,
        all: NewsUpdate,
        replicas: &mut Replicas,
    ) {
        if self.take(from, all, replicas)
            && let Some(held) = self.held.remove(&from)
            && now.since(held.since) < HOLDING_TIME_MAX
        {
            self.released.extend(held.messages.into_iter().map(|message| (from, message)));
        }
    }

    /// The next message that no longer waits.
    pub fn poll_released(&mut self) -> Option<(HostId, Message)> {
        self.released.pop_front()
    }

    /// The peer may have restarted, with less news than its earlier messages came with.
    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.told.remove(&peer);
        self.held.remove(&peer);
    }

    /// True if this host now has all the news that the sender had.
    fn take(&mut self, from: HostId, update: NewsUpdate, replicas: &mut Replicas) -> bool {
        let since = update.since.unwrap_or(update.digest);
        let mut has_base =
            since == 0 || since == self.news.digest() || self.heard.get(&from) == Some(&since);
        if update.digest != self.news.digest() {
            let unseen = self.seen.sift(update.packed.as_deref().unwrap_or_default());
            has_base &= unseen.is_some();
            let rows = update.rows.iter().chain(unseen.iter().flatten());
            rows.for_each(|row| self.learn(row, replicas));
        }
        self.deposed.retain(|&host| host != from);
        let has_all = has_base || update.digest == self.news.digest();
        if has_all && self.heard.insert(from, update.digest) != Some(update.digest) {
            self.agreeing += u32::from(update.digest == self.news.digest());
        }
        has_all
    }
}
