//! The log as a server sees it: a stream of its own records, to write, force, scan and cut.

use std::time::Duration;

use amalgam_wire::{
    Abort, Lsn, Reason, Style, TxnId,
    local::{Attach, Attached, CheckpointWanted, Forced, Scan, Scanned, Seize, Write},
    record::{Data, Enrolled, Restoring, Tail},
};
use rustc_hash::FxHashMap;

use super::{
    Duty, Servers,
    bookmarks::{self, Occasion},
    previews::{self, Previews},
    quota::Quota,
};
use crate::{
    Config, SessionId, Time,
    context::{Awaiting, Context, Violation},
    ledger::Stream,
    replica::{Replicas, Ticket},
    txn::{Manager, Table},
};

/// Only a server that ignores the rule to wait for its forces can make this much pile up.
const BACKLOG_BYTES_MAX: usize = 256 << 20;
/// For each server, so that none is refused for what another has asked.
const FORCES_MAX: usize = 1 << 15;
/// About what a record takes besides its data.
const RECORD_OVERHEAD_BYTES: u64 = 64;
/// While a server waits for room, the host asks its own disk and its guardians this often.
const ROOM_INTERVAL: Duration = Duration::from_millis(500);
const SCANS_MAX: usize = 16;
const SCAN_RECORDS_MAX: u32 = 4096;

/// The stream of an attached server, with what it has written but the ledger has yet to see.
struct Cursor {
    server: String,
    /// See [`Stream::shift`]. All LSNs here are those of the log.
    shift: u64,
    tail: Lsn,
    next: Lsn,
    bytes: u64,
    kept_bytes: u64,
    /// The part of those that was the last checkpoint itself, as far as this run can tell, or what the server
    /// has said since was live, if that is less.
    checkpoint_bytes: u64,
    /// Where its records ended when it last moved its tail, as far as this run can tell.
    kept_until: Lsn,
    /// Twice what it last said was live, since a crash may cut one checkpoint short, and all redo since.
    reserve_bytes: u64,
    /// What it last said was live, or 0.
    live_bytes: u64,
    /// The one that it has been asked for.
    checkpoint: Option<Checkpoint>,
    /// It has been closed for going over so many bytes, as its checkpoint may after the quota was lowered.
    /// It is asked for none until it has more.
    outgrown_bytes: u64,
    /// What it has written outside transactions since it attached or moved its tail.
    bulk_bytes: u64,
    /// The redo that it has written since it was last asked for a checkpoint, or may have.
    redo_bytes: u64,
    /// The room that other servers' checkpoints still needed when it last wrote.
    promised_bytes: u64,
    forces: usize,
    scans: usize,
    /// Where the records begin of each transaction that it was in doubt about when it attached.
    in_doubt_from: FxHashMap<TxnId, Lsn>,
}

#[derive(Default)]
struct Checkpoint {
    written_bytes: u64,
    /// The transactions that it may be waiting for have been aborted, and no other has written since.
    is_way_cleared: bool,
}

enum AfterForce {
    Attached { tag: u64, in_doubt: Vec<(TxnId, Option<Lsn>)> },
    Forced { tag: u64, next: Lsn },
}

#[derive(Default)]
pub(crate) struct Streams {
    cursors: FxHashMap<SessionId, Cursor>,
    /// Attach requests that wait for the host to open, or for their server to.
    waiting: Vec<(SessionId, u64)>,
    /// The sessions that hold a name for an admin, and are no process of its server.
    seizures: Vec<SessionId>,
    forces: Awaiting<(SessionId, AfterForce)>,
    /// The forces that are done, of servers that must not go on before the disks have more room, or
    /// before their host knows that it still has their service. With each its tag, and where its records end.
    withheld: Vec<(SessionId, u64, Lsn)>,
    asks_for_room_at: Time,
    /// Some server's redo would be refused, unless the disks have got room since they last said.
    is_short_of_room: bool,
    /// The most of the log that any server has taken in this run. It spares a look at each of them in every turn.
    used_bytes_max: u64,
    scans: FxHashMap<u64, (SessionId, Scan)>,
    last_scan: u64,
    previews: Previews,
    quota: Quota,
    /// The quota that each server was closed for going over, until it moves its tail.
    outgrown: FxHashMap<String, u64>,
    /// How far each server was over the present quota when it was first found so.
    excesses: FxHashMap<String, u64>,
}

impl Streams {
    pub fn attach(&mut self, cx: &mut Context, session: SessionId, attach: Attach) {
        match cx.servers.claim(session, &attach) {
            Err(why) => cx.refuse(session, attach.tag, why),
            Ok(()) => self.waiting.push((session, attach.tag)),
        }
    }

    /// An attachment like any other, but a mistyped name must not become a server.
    pub fn seize(&mut self, cx: &mut Context, txns: &Table, session: SessionId, seize: Seize) {
        let Seize { tag, name } = seize;
        if !txns.has_opened() {
            cx.refuse(session, tag, "this host is not open");
        } else if stream(cx, &name).is_none() {
            cx.refuse(session, tag, "this host has never had a server of that name");
        } else {
            let waiting = self.waiting.len();
            self.attach(cx, session, Attach { tag, name, ..Attach::default() });
            self.seizures.extend((self.waiting.len() > waiting).then_some(session));
        }
    }

    pub fn log_bytes(&self, session: SessionId) -> u64 {
        self.cursors.get(&session).map_or(0, Cursor::used_bytes)
    }

    pub fn has_room_for_own(
        &self,
        replicas: &Replicas,
        config: &Config,
        session: SessionId,
        bytes: usize,
    ) -> bool {
        self.cursors.get(&session).is_none_or(|it| !it.would_fill(replicas, config, bytes as u64))
    }

    pub fn note_live_bytes(&mut self, cx: &Context, session: SessionId, bytes: u64) {
        if let Some(cursor) = self.cursors.get_mut(&session) {
            (cursor.live_bytes, cursor.reserve_bytes) = (bytes, bytes.saturating_mul(2));
            // That may bring on a checkpoint, which would only stall the host unless it fits.
            if bytes < cursor.checkpoint_bytes && bytes <= cx.replicas.room_for_records() {
                cursor.checkpoint_bytes = bytes;
            }
        }
    }

    pub fn set_quota(&mut self, bytes: u64) {
        if std::mem::replace(&mut self.quota, Quota(bytes)).0 != bytes {
            self.excesses.clear();
        }
    }

    pub fn excess_bytes(&mut self, session: SessionId) -> u64 {
        let cursor = self.cursors.get(&session).filter(|it| it.used_bytes() > self.quota.0);
        cursor.map_or(0, |it| {
            *self.excesses.entry(it.server.clone()).or_insert(it.used_bytes() - self.quota.0)
        })
    }

    pub fn note_outgrown(&mut self, session: SessionId) {
        if let Some(cursor) = self.cursors.get(&session) {
            self.outgrown.insert(cursor.server.clone(), self.quota.0);
        }
    }

    /// Goes on with the servers that may start now.
    pub fn flush(&mut self, cx: &mut Context, txns: &Table) {
        let may_start = |&mut (session, _): &mut _| {
            txns.has_opened()
                && cx.servers.of(session).is_some_and(|id| !cx.servers[id].is_closed())
        };
        for (session, tag) in Vec::from_iter(self.waiting.extract_if(.., may_start)) {
            self.settle(cx, txns, session, tag);
        }
        for &(session, _) in self.waiting.iter().filter(|_| txns.has_opened()) {
            self.previews.flush(cx, session, &mut self.last_scan);
        }
        if cx.replicas.least_room_on_guardians() < cx.config.segment_bytes.into() {
            for (&session, cursor) in &mut self.cursors {
                cursor.ask_for_early_checkpoint(cx, session, self.quota);
            }
        }
        self.answer_forces(cx);
    }

    /// A server waits for its force before it writes more. So one whose checkpoint does not fit stops
    /// here, while the disks still take everybody else's records.
    fn answer_forces(&mut self, cx: &mut Context) {
        let room = cx.replicas.room_for_records();
        self.withheld.retain(|&(session, tag, next)| {
            let Some(cursor) = self.cursors.get_mut(&session) else { return false };
            // A standby may have taken over with a copy that lacks these records. Only the claim will tell.
            let duty = cx.servers.of(session).map(|id| cx.servers[id].duty);
            if matches!(duty, Some(Duty::Claiming | Duty::Standby)) {
                return true;
            }
            if cursor.is_out_of_room(&cx.config, room) {
                cursor.ask_for_small_checkpoint(cx, session, self.quota);
            }
            let must_wait = cursor.is_out_of_room(&cx.config, room);
            if !must_wait {
                cursor.forces -= 1;
                bookmarks::give(cx, session, next, Occasion::Forced);
                cx.notify(session, Forced { tag });
            }
            must_wait
        });
        let left = room.saturating_sub(cx.replicas.backlog_bytes() as u64);
        let is_ample = left / 2 >= self.used_bytes_max.max(cx.config.segment_bytes.into());
        if !cx.runs(is_ample && !self.is_short_of_room && self.withheld.is_empty()) {
            return;
        }
        self.is_short_of_room = self.cursors.values().any(|it| it.is_short_of_room(cx, room));
        for (&session, cursor) in &mut self.cursors {
            if cursor.is_out_of_room(&cx.config, left) {
                cursor.ask_for_small_checkpoint(cx, session, self.quota);
                self.is_short_of_room = true;
            }
        }
        if self.wake_at().is_some_and(|at| at <= cx.now) {
            self.asks_for_room_at = cx.now + ROOM_INTERVAL;
            // Guardians say how much room they have when they answer a poll.
            cx.replicas.confirm();
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.withheld.is_empty() || self.is_short_of_room).then_some(self.asks_for_room_at)
    }

    /// What the checkpoints of the other servers have yet to write.
    fn promised_beside(&self, session: SessionId) -> u64 {
        let others = self.cursors.iter().filter(|&(&other, _)| other != session);
        let left =
            |it: &Cursor| Some(it.live_bytes.saturating_sub(it.checkpoint.as_ref()?.written_bytes));
        others.filter_map(|(_, it)| left(it)).fold(0, u64::saturating_add)
    }

    /// After this force, each of the server's records has its fate in the ledger, or belongs to one
    /// of the transactions that are in doubt now, whose ends are held until the server is ready.
    fn settle(&mut self, cx: &mut Context, txns: &Table, session: SessionId, tag: u64) {
        let Some(id) = cx.servers.of(session) else { return };
        // A later run can then tell a service that is down from one that does not exist, and knows
        // whether other hosts may hold its redo.
        let (server, coordinator_log) =
            (cx.servers[id].name.clone(), cx.servers[id].coordinator_log);
        let marks_cuts = cx.servers[id].marks_cuts.then_some(true);
        let prepares_outside =
            (cx.servers[id].style == Style::TwoPhase && !coordinator_log).then_some(true);
        if !self.seizures.contains(&session) {
            let enrolled = Enrolled {
                server,
                coordinator_log,
                marks_cuts,
                prepares_outside,
                is_retired: None,
            };
            cx.replicas.write(enrolled.into());
        }
        cx.servers.start_recovery(cx.now, id);
        let then = AfterForce::Attached { tag, in_doubt: txns.joined_by(id) };
        self.forces.push(cx.replicas.force(), (session, then));
    }

    pub fn ready(&mut self, cx: &mut Context, session: SessionId) -> Result<(), Violation> {
        let quota = self.quota;
        self.cursor(session)?.ask_for_checkpoint_if_due(cx, session, quota);
        if let Some(id) = cx.servers.of(session) {
            cx.servers.finish_recovery(cx.now, id, &mut cx.out);
        }
        Ok(())
    }

    pub fn write(
        &mut self,
        cx: &mut Context,
        txns: &mut Manager,
        session: SessionId,
        Write { lsn, txn, mut data }: Write,
    ) -> Result<(), Violation> {
        let (limit, promised_bytes) = (self.quota, self.promised_beside(session));
        let cursor = self.cursor(session)?;
        cursor.promised_bytes = promised_bytes;
        // A full disk takes no tail either, so redo must leave room there for the next checkpoint too. If
        // the last was so large that no redo would be let in, it must at least leave room for the others.
        let disk = cursor.share_of_disk(cx);
        let keeps_room = |it: &Quota| it.0 < limit.0 && cursor.checkpoint_bytes < it.0 / 16 * 7;
        let quota =
            disk.filter(|it| keeps_room(it) && !planted!("redo-fills-the-disk")).unwrap_or(limit);
        let expected = cursor.next - cursor.shift;
        if lsn != expected {
            return Err(Violation(format!("wrote record {lsn}, but {expected} is next")));
        }
        let lsn = cursor.next;
        if cx.replicas.backlog_bytes() > BACKLOG_BYTES_MAX {
            return Err(Violation("wrote too much without waiting for a force".into()));
        }
        let chunks = cursor.checkpoint.as_ref().map_or(0, |it| it.written_bytes);
        let (bytes, used) = (data.len() as u64, cursor.used_bytes());
        let live = (cursor.reserve_bytes - cursor.live_bytes).min(used.saturating_sub(chunks));
        let is_over_quota = !quota.has_room_for_redo(bytes, used, chunks, cursor.reserve_bytes)
            || cursor.checkpoint.is_some()
                && !quota.has_room_after_checkpoint(bytes, cursor.redo_bytes, live);
        let is_over_disk = disk.is_some_and(|it| !it.has_room_for_redo(bytes, used, chunks, 0));
        let is_refused = txn.is_some() && (is_over_quota || is_over_disk);
        if is_refused {
            // It still takes its number, since the server has counted it.
            data.clear();
        } else if txn.is_some() {
            cursor.reserve_bytes = cursor.reserve_bytes.saturating_add(data.len() as u64);
            cursor.redo_bytes = cursor.redo_bytes.saturating_add(bytes);
            // The server may have written this before it heard of the checkpoint, which then waits for it.
            if let Some(checkpoint) = &mut cursor.checkpoint {
                checkpoint.is_way_cleared = false;
            }
        } else if let Some(checkpoint) = &mut cursor.checkpoint {
            checkpoint.written_bytes += data.len() as u64 + RECORD_OVERHEAD_BYTES;
        }
        cursor.bulk_bytes += if txn.is_none() { bytes } else { 0 };
        cursor.next = lsn.saturating_add(1);
        cursor.bytes = cursor.bytes.saturating_add(data.len() as u64);
        let mut record = Data { server: cursor.server.clone(), lsn, txn, data, ..Data::default() };
        if let Some((txn, server)) = txn.zip(cx.servers.of(session)) {
            record.void = is_refused || !txns.note_record(&mut cx.for_txns(), server, txn, &record);
            cx.servers.note_cramped(server, None);
            if is_refused {
                let (name, host) = (&cursor.server, cx.config.host);
                let why = if quota.0 < limit.0 || !is_over_quota {
                    let room = cx.replicas.room_on_disk();
                    let room = room.filter(|&it| it == cx.replicas.room_for_records());
                    cx.servers.note_cramped(server, room);
                    "its disk is too small"
                } else {
                    "limits.log_mib"
                };
                let detail = format!("{name:?} on host {host} has no room in the log ({why})");
                let abort = Abort::new(Reason::Overload, detail);
                txns.refuse_record(&mut cx.for_txns(), server, txn, abort.clone());
                // The tail cannot pass an undecided record, whose owner may idle for an hour.
                if let Some(it @ Checkpoint { written_bytes: 0, is_way_cleared: false }) =
                    &mut cursor.checkpoint
                {
                    it.is_way_cleared = true;
                    txns.abort_writers(&mut cx.for_txns(), server, &abort);
                }
                if is_over_quota {
                    cursor.ask_for_checkpoint(cx, session, quota);
                }
            }
        }
        cx.replicas.write(record.into());
        cursor.ask_for_checkpoint_if_due(cx, session, quota);
        self.used_bytes_max = cursor.used_bytes().max(self.used_bytes_max);
        Ok(())
    }

    pub fn force(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        tag: u64,
    ) -> Result<(), Violation> {
        let cursor = self.cursor(session)?;
        if cursor.forces >= FORCES_MAX {
            cx.refuse(session, tag, format!("at most {FORCES_MAX} forces may be outstanding"));
            return Ok(());
        }
        cursor.forces += 1;
        let then = AfterForce::Forced { tag, next: cursor.next };
        self.forces.push(cx.replicas.force(), (session, then));
        Ok(())
    }

    pub fn scan(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        scan: Scan,
    ) -> Result<(), Violation> {
        self.last_scan += 1;
        let token = self.last_scan;
        let cursor = self.cursor(session)?;
        if cursor.scans >= SCANS_MAX {
            cx.refuse(session, scan.tag, format!("at most {SCANS_MAX} scans may run at once"));
            return Ok(());
        }
        cursor.scans += 1;
        let limit = scan.limit.unwrap_or(u32::MAX).clamp(1, SCAN_RECORDS_MAX);
        let from = scan.from.saturating_add(cursor.shift).max(cursor.tail);
        cx.replicas.read(token, &cursor.server, from, limit as usize);
        self.scans.insert(token, (session, scan));
        Ok(())
    }

    pub fn move_tail(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lsn: Lsn,
    ) -> Result<(), Violation> {
        let cursor = self.cursor(session)?;
        if lsn > cursor.next - cursor.shift {
            return Err(Violation(format!("moved its tail to {lsn}, past its last record")));
        }
        let lsn = lsn + cursor.shift;
        // Records on their way to the ledger are kept too, unless the tail passes some of them.
        let in_ledger = |from| cx.replicas.stream_bytes(&cursor.server, from);
        let passes_them = stream(cx, &cursor.server).is_some_and(|stream| lsn > stream.next);
        let on_their_way =
            if passes_them { 0 } else { cursor.bytes.saturating_sub(in_ledger(cursor.tail)) };
        let kept_bytes = in_ledger(cursor.tail.max(lsn)) + on_their_way;
        cursor.tail = cursor.tail.max(lsn);
        (cursor.bytes, cursor.kept_bytes, cursor.kept_until) =
            (kept_bytes, kept_bytes, cursor.next);
        cursor.checkpoint_bytes =
            cursor.checkpoint.as_ref().map_or(kept_bytes, |it| it.written_bytes.min(kept_bytes));
        (cursor.checkpoint, cursor.outgrown_bytes, cursor.bulk_bytes) = (None, 0, 0);
        let (server, lsn) = (cursor.server.clone(), cursor.tail);
        let is_retired = lsn == cursor.next && self.seizures.contains(&session);
        self.outgrown.remove(&server);
        cx.replicas.write(Tail { server: server.clone(), lsn, kept_bytes }.into());
        if is_retired {
            cx.replicas
                .write(Restoring { server: server.clone(), first: lsn, source: None }.into());
            cx.replicas
                .write(Enrolled { server, is_retired: Some(true), ..Enrolled::default() }.into());
        }
        cx.out.count("checkpoints");
        Ok(())
    }

    pub fn handle_short_of_space(&mut self, cx: &mut Context) {
        for (&session, cursor) in &mut self.cursors {
            cursor.ask_for_small_checkpoint(cx, session, self.quota);
        }
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some((session, then)) = self.forces.pop_done(done) {
            let Some(id) = cx.servers.of(session) else { continue };
            match then {
                AfterForce::Forced { tag, next } => self.withheld.push((session, tag, next)),
                AfterForce::Attached { tag, in_doubt } => {
                    let name = &cx.servers[id].name;
                    let mut cursor =
                        Cursor::new(cx, name, self.outgrown.get(name).copied().unwrap_or(0));
                    let (tail, next) = (cursor.tail, cursor.next);
                    cursor.in_doubt_from =
                        in_doubt.iter().map(|&(txn, first)| (txn, first.unwrap_or(next))).collect();
                    let in_doubt = Vec::from_iter(in_doubt.into_iter().map(|(txn, _)| txn));
                    self.previews.finish(cx, session, !in_doubt.is_empty());
                    bookmarks::give(cx, session, next, Occasion::Attached);
                    let (tail, next) = (tail - cursor.shift, next - cursor.shift);
                    self.used_bytes_max = cursor.used_bytes().max(self.used_bytes_max);
                    self.cursors.insert(session, cursor);
                    cx.notify(session, Attached { tag, tail, next, in_doubt });
                }
            }
        }
        self.answer_forces(cx);
    }

    pub fn handle_read(&mut self, cx: &mut Context, token: u64, found: Vec<Data>) {
        let Some((session, scan)) = self.scans.remove(&token) else {
            return self.previews.handle_read(cx, token, found);
        };
        let Some(cursor) = self.cursors.get_mut(&session) else { return };
        cursor.scans -= 1;
        let stream = stream(cx, &cursor.server).expect("attaching made the stream");
        let next = found.last().map(|last| last.lsn + 1).filter(|&next| next < stream.next);
        let count = found.len() as u64;
        let records = found
            .into_iter()
            .filter(|record| record.lsn >= stream.tail)
            .map(|record| Data { txn: cursor.txn_shown_for(&record), ..record })
            .filter(|record| scan.txn.is_none() || record.txn == scan.txn)
            .map(|record| previews::show(stream, record))
            .collect();
        let next = next.map(|it| stream.shown(it));
        cx.out.add("records_scanned", count);
        cx.notify(session, Scanned { tag: scan.tag, records, next });
    }

    pub fn handle_previewed(&mut self, session: SessionId) {
        self.previews.handle_previewed(session);
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.previews.handle_disconnected(session);
        self.cursors.remove(&session);
        self.seizures.retain(|&it| it != session);
        self.forces.retain(|&(waiting, _)| waiting != session);
        self.waiting.retain(|&(waiting, _)| waiting != session);
    }

    pub fn is_idle(&self, servers: &Servers) -> bool {
        let stands_by =
            |&(it, _): &_| servers.of(it).is_some_and(|it| servers[it].duty == Duty::Standby);
        self.waiting.iter().all(stands_by) && self.forces.is_empty() && self.scans.is_empty()
    }

    fn cursor(&mut self, session: SessionId) -> Result<&mut Cursor, Violation> {
        let unattached = || Violation("only an attached server may do that".into());
        self.cursors.get_mut(&session).ok_or_else(unattached)
    }
}

impl Cursor {
    fn new(cx: &Context, server: &str, outgrown_bytes: u64) -> Self {
        let &Stream { tail, next, bytes, kept_bytes, shift, .. } =
            stream(cx, server).expect("attaching made the stream");
        let server = server.into();
        Self {
            server,
            shift: shift.min(tail).min(next),
            tail,
            next,
            bytes,
            kept_bytes,
            checkpoint_bytes: kept_bytes,
            kept_until: tail,
            reserve_bytes: u64::MAX,
            live_bytes: 0,
            checkpoint: None,
            outgrown_bytes,
            bulk_bytes: 0,
            redo_bytes: bytes,
            promised_bytes: 0,
            forces: 0,
            scans: 0,
            in_doubt_from: FxHashMap::default(),
        }
    }

    /// A birth host that was rolled back may have used the id of a commit again. That commit's records must not
    /// pass for those of the transaction in doubt.
    fn txn_shown_for(&self, record: &Data) -> Option<TxnId> {
        let is_earlier =
            |txn| self.in_doubt_from.get(&txn).is_some_and(|&first| record.lsn < first);
        record.txn.map(|txn| {
            if is_earlier(txn) && !planted!("reused-id-in-doubt") {
                TxnId::none_at(txn.birth)
            } else {
                txn
            }
        })
    }

    fn used_bytes(&self) -> u64 {
        let records = self.next.saturating_sub(self.tail);
        self.bytes.saturating_add(records.saturating_mul(RECORD_OVERHEAD_BYTES))
    }

    /// What it has on this disk, and could still have. None while a checkpoint would fit in the log's reserve.
    fn share_of_disk(&self, cx: &Context) -> Option<Quota> {
        if self.bytes < u64::from(cx.config.segment_bytes) {
            return None;
        }
        let on_disk = stream(cx, &self.server)?.bytes;
        Some(Quota(on_disk.saturating_add(cx.replicas.room_for_records())))
    }

    fn is_short_of_room(&self, cx: &Context, room: u64) -> bool {
        let used = self.used_bytes();
        let is_full = |disk: Quota| !disk.has_room_for_redo(0, used, 0, self.reserve_bytes);
        room / 2 < used && self.share_of_disk(cx).is_some_and(is_full)
    }

    /// Whether the disks are nearly full, and its checkpoint is not about to end. One of less than a
    /// segment fits in the log's reserve.
    fn is_out_of_room(&self, config: &Config, room: u64) -> bool {
        let segment_bytes = u64::from(config.segment_bytes);
        // What it wrote before it was asked may be a diary, which only the checkpoint can free.
        if self.checkpoint.as_ref().map_or(self.bulk_bytes, |it| it.written_bytes) <= segment_bytes
        {
            return false;
        }
        let size = match self.live_bytes {
            0 => self.bytes.saturating_sub(self.bulk_bytes),
            known => known,
        };
        room < 2 * segment_bytes
            && (size > self.bulk_bytes + room + segment_bytes || self.bulk_bytes / 9 * 8 > size)
    }

    /// A server that waits for no force must be stopped at a record.
    fn would_fill(&self, replicas: &Replicas, config: &Config, bytes: u64) -> bool {
        let left = replicas.room_for_records().saturating_sub(replicas.backlog_bytes() as u64);
        left < bytes && self.is_out_of_room(config, left)
    }

    /// Waiting until the stream has doubled keeps the cost of checkpoints in step with the writes.
    /// A small record costs each replica's disk and memory mostly by its overhead, so that counts too. It brings
    /// no checkpoint forward in a stream that is small anyway.
    fn ask_for_checkpoint_if_due(&mut self, cx: &mut Context, session: SessionId, quota: Quota) {
        let overhead =
            self.next.saturating_sub(self.kept_until).saturating_mul(RECORD_OVERHEAD_BYTES);
        let bytes = self.bytes.saturating_add(overhead.min(self.kept_bytes));
        if bytes.saturating_sub(self.kept_bytes.saturating_mul(2)) > cx.config.checkpoint_bytes
            || quota.is_nearly_used(self.used_bytes(), self.kept_bytes)
        {
            self.ask_for_checkpoint(cx, session, quota);
        }
    }

    /// A full guardian holds no server back, so it may stay full of records that a checkpoint would free.
    /// The redo pays for that checkpoint, whatever the server has said is live.
    fn ask_for_early_checkpoint(&mut self, cx: &mut Context, session: SessionId, quota: Quota) {
        let worth = (self.live_bytes / 4).max(cx.config.segment_bytes.into());
        let freed = self.bytes.saturating_sub(self.live_bytes);
        if self.live_bytes > 0 && freed.min(self.redo_bytes) > worth {
            self.ask_for_checkpoint(cx, session, quota);
        }
    }

    /// Asks for one that would free more than it writes, and fit in the log's reserve.
    fn ask_for_small_checkpoint(&mut self, cx: &mut Context, session: SessionId, quota: Quota) {
        if self.kept_bytes < u64::from(cx.config.segment_bytes) && self.bytes > 2 * self.kept_bytes
        {
            self.ask_for_checkpoint(cx, session, quota);
        }
    }

    fn ask_for_checkpoint(&mut self, cx: &mut Context, session: SessionId, quota: Quota) {
        // One that does not fit could neither end nor be given up, and would stall the server.
        let fits = || {
            let room = cx.replicas.room_for_records().saturating_sub(self.promised_bytes);
            self.live_bytes <= room.max(cx.config.segment_bytes.into())
        };
        if self.checkpoint.is_none() && quota.0 > self.outgrown_bytes && fits() {
            (self.checkpoint, self.redo_bytes) = (Some(Checkpoint::default()), 0);
            cx.notify(session, CheckpointWanted {});
        }
    }
}

fn stream<'a>(cx: &'a Context, server: &str) -> Option<&'a Stream> {
    cx.replicas.own_ledger().stream(server)
}
