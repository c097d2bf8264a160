//! Keeps the records that servers write outside transactions from delaying their host's decisions.
//!
//! A force covers all records before it, and the log writes about a segment at a time. So only that much of such *bulk*
//! is let in at once. A server's further record waits here, and so do all its later requests, which may rest on it.
//! A driver reads no more from that server meanwhile.

use std::collections::VecDeque;

use amalgam_wire::local::{Request, Write};
use rustc_hash::FxHashMap;

use crate::{SessionId, context::Context};

/// The protocol lets a server write so much before it waits for a force.
const BYTES_MAX: usize = 4 << 20;
/// A server that has less than this share on its way does not wait for the others.
const SMALL_DIVISOR: usize = 256;

#[derive(Default)]
pub(crate) struct Bulk {
    /// What the disks of a majority may yet lack, as batch, writer and bytes.
    unsettled: VecDeque<(u64, SessionId, usize)>,
    bytes: usize,
    bytes_by_writer: FxHashMap<SessionId, usize>,
    /// The requests that wait, and the order in which their servers get turns.
    waiting: FxHashMap<SessionId, VecDeque<Request>>,
    turns: VecDeque<SessionId>,
}

impl Bulk {
    /// Gives the request back if it may be handled now, and otherwise keeps it.
    pub fn pass(&mut self, cx: &mut Context, from: SessionId, request: Request) -> Option<Request> {
        if let Some(requests) = self.waiting.get_mut(&from) {
            requests.push_back(request);
        } else if self.has_room(cx, from, &request) {
            return Some(request);
        } else {
            cx.out.count("bulk_held_back");
            self.waiting.insert(from, [request].into());
            self.turns.push_back(from);
        }
        None
    }

    /// Takes out a request that waits no longer.
    pub fn poll(&mut self, cx: &Context) -> Option<(SessionId, Request)> {
        self.settle(cx.replicas.settled_batches());
        let at = self.turns.iter().position(|&it| self.has_room(cx, it, &self.waiting[&it][0]))?;
        let session = self.turns.remove(at)?;
        let mut requests = self.waiting.remove(&session)?;
        let request = requests.pop_front()?;
        if !requests.is_empty() {
            self.waiting.insert(session, requests);
            self.turns.push_back(session);
        }
        Some((session, request))
    }

    /// The log has just taken such a record.
    pub fn note_written(&mut self, cx: &Context, writer: SessionId, bytes: usize) {
        let batch = cx.replicas.last_batch();
        let earlier = self.unsettled.pop_back_if(|it| (it.0, it.1) == (batch, writer));
        self.unsettled.push_back((batch, writer, earlier.map_or(0, |it| it.2) + bytes));
        *self.bytes_by_writer.entry(writer).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn holds_back(&self, session: SessionId) -> bool {
        self.waiting.contains_key(&session)
    }

    /// Nothing has been answered that waits here, so it is lost like any request on its way.
    pub fn handle_disconnected(&mut self, session: SessionId) {
        if self.waiting.remove(&session).is_some() {
            self.turns.retain(|&it| it != session);
        }
    }

    fn has_room(&self, cx: &Context, writer: SessionId, request: &Request) -> bool {
        let most = BYTES_MAX.min(cx.config.segment_bytes as usize);
        if self.bytes <= most {
            return true;
        }
        let own = self.bytes_by_writer.get(&writer).copied().unwrap_or(0);
        match request {
            Request::Write(Write { txn: None, data, .. }) => {
                own + data.len() <= most / SMALL_DIVISOR
            }
            _ => own <= most,
        }
    }

    fn settle(&mut self, settled: u64) {
        while let Some((_, writer, bytes)) = self.unsettled.pop_front_if(|it| it.0 <= settled) {
            self.bytes -= bytes;
            let left = self.bytes_by_writer.remove(&writer).map(|it| it - bytes);
            self.bytes_by_writer.extend(left.filter(|&it| it > 0).map(|it| (writer, it)));
        }
    }
}
