//! What the replicas of a log give to a host that [imports](super) a service from it.
//!
//! They keep nothing for that host. A committed record never changes, so any replica that has come as far as the
//! outline can supply it. If a tail has passed it meanwhile, the asker begins again.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId,
    peer::{AskOutline, CopyOutline, CopyPage, ReadCopy},
    record::{Data, Pledge},
};
use bytes::Bytes;

use crate::{
    context::Context,
    ledger::Stream,
    replica::{Standing, Takeover, Ticket},
};

/// Set in the tokens of these reads, and in no others.
const READ_BIT: u64 = 1 << 62;
/// An asker repeats its reads while the disk hangs.
const READS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Source {
    /// By asker and server: the latest question that waits until this host has shown that it leads the group.
    postponed: BTreeMap<(HostId, String), (AskOutline, Lead)>,
    reads: BTreeMap<u64, (HostId, ReadCopy)>,
    last_read: u64,
}

enum Lead {
    /// A poll would not do: a host that was rolled back still leads, and has forgotten commits.
    Own(Ticket),
    Taken(Takeover),
}

impl Source {
    pub fn handle_question(&mut self, cx: &mut Context, from: HostId, question: AskOutline) {
        let (group, key) = (question.group, (from, question.server.clone()));
        if group >= cx.config.placement.hosts() {
            return;
        }
        cx.share_roster(from, group);
        if question.after_fence.is_none() || planted!("outline-from-any-replica") {
            return outline(cx, &question).into_iter().for_each(|it| cx.send(from, it));
        }
        if self.postponed.get(&key).is_some_and(|(waiting, _)| *waiting == question) {
            return;
        }
        let lead = if group == cx.config.host && cx.replicas.standing() == Standing::Open {
            cx.replicas.write(Pledge { checksum: question.after_fence() as u32 }.into());
            Some(Lead::Own(cx.replicas.force()))
        } else {
            cx.replicas.confirm_takeover(cx.now, group, &mut cx.out).map(Lead::Taken)
        };
        match lead {
            Some(lead) => drop(self.postponed.insert(key, (question, lead))),
            None if question.is_overdue() && group != cx.config.host => {
                cx.replicas.doubt(cx.now, group, &mut cx.out)
            }
            None => {}
        }
    }

    pub fn handle_read_copy(&mut self, cx: &mut Context, from: HostId, read: ReadCopy) {
        self.last_read += 1;
        let (token, lsns) = (self.last_read | READ_BIT, read.from..read.until);
        if self.reads.len() < READS_MAX
            && stream_for(cx, &read).is_some()
            && cx.replicas.read_replica(token, read.end.host, &read.server, lsns)
        {
            self.reads.insert(token, (from, read));
        } else if read.end.host < cx.config.placement.hosts() {
            cx.send(from, CopyPage { read, records: Vec::new() });
        }
    }

    pub fn has_read(token: u64) -> bool {
        token >> 62 == READ_BIT >> 62
    }

    pub fn handle_read(&mut self, cx: &mut Context, token: u64, mut records: Vec<Data>) {
        let Some((asker, read)) = self.reads.remove(&token) else { return };
        match stream_for(cx, &read) {
            None => records.clear(),
            Some(stream) => records.iter_mut().for_each(|record| {
                record.server.clear();
                if stream.aborted.contains(&record.lsn) && !planted!("page-hides-aborts") {
                    (record.void, record.data) = (true, Bytes::new());
                }
            }),
        }
        cx.send(asker, CopyPage { read, records });
    }

    pub fn is_idle(&self) -> bool {
        self.postponed.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.postponed.retain(|&(asker, _), (question, lead)| {
            let leads = match *lead {
                Lead::Own(ticket) => Some(ticket <= cx.replicas.forced()),
                Lead::Taken(takeover) => cx.replicas.is_confirmed(takeover),
            };
            if leads == Some(true) {
                cx.news.learn_from_ledger(question.group, &mut cx.replicas);
                outline(cx, question).into_iter().for_each(|it| cx.send(asker, it));
            }
            leads == Some(false)
        });
    }
}

/// None from a log that is too old, or that may lack commits.
fn outline(cx: &Context, question: &AskOutline) -> Option<CopyOutline> {
    let AskOutline { group, ref server, term, .. } = *question;
    let may_answer = group != cx.config.host || cx.replicas.standing() == Standing::Open;
    let ledger = cx.replicas.ledger(group).filter(|it| may_answer && it.term() >= term)?;
    Some(CopyOutline {
        question: AskOutline { is_overdue: None, ..question.clone() },
        number: ledger.copy_number(server),
        end: ledger.watermarks().own().filter(|_| ledger.watermarks().losses().is_empty())?,
        births: ledger.unsettled_births(server).into_iter().collect(),
        excerpt: ledger.excerpt(server).encode(),
        news: None,
    })
}

/// The stream, if this replica knows the fate of all these records that the outline has as decided.
fn stream_for<'a>(cx: &'a Context, read: &ReadCopy) -> Option<&'a Stream> {
    let ledger = cx.replicas.ledger(read.end.host).filter(|it| it.copy(&read.server).is_some())?;
    let is_recent = ledger.watermarks().reaches(&read.end) || planted!("page-from-a-laggard");
    ledger.stream(&read.server).filter(|it| is_recent && it.tail <= read.from)
}
