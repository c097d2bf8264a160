//! One consistent cut through the logs of all hosts, taken while they go on committing.
//!
//! It is Chandy and Lamport's snapshot, with a marker ahead of every message, since links may lose messages.
//!
//! 1. The command *arms* every host that answers.
//! 2. It then has each *take* the cut: log a `Cut` record, keep the ledger as it is just before that record, and
//!    send the marker ahead of each message. A host that gets the marker takes the cut before it handles the message.
//!    So no record before the cut rests on one after it, and the cut is a state that a power loss could have left.
//! 3. Last, each host *confirms* that it has been in the cut throughout. One that has restarted may have sent
//!    messages without the marker, and so may one that was never armed. Either spoils the cut.
//!
//! The log of a host that is down needs no record. It stands still while a guardian leads its group, so that guardian
//! supplies it, if it has led in one term from step 1 to step 3. A log on a full disk stands still too, so its host only
//! has a majority confirm that it leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    backup::{Arm, BackupReply, ReadLedger, ReadRecords},
    peer::Message,
    record,
};
use bytes::Bytes;

use super::{Answer, Progress, restore_points::RestorePoints};
use crate::{
    Time,
    context::Context,
    replica::{Standing, Takeover, Ticket},
};

/// A host gives a cut up when the command has been silent for this long.
const LEASE: Duration = Duration::from_secs(30);
const LEDGER_PAGE_BYTES: usize = 256 << 10;
const LOG_IS_GONE: &str = "its replica no longer has the log as it was at the cut";

pub(super) struct Cut {
    pub id: u64,
    pub archive: u64,
    pub lapses_at: Time,
    pub restore_points: RestorePoints,
    armed: BTreeSet<HostId>,
    stage: Stage,
    has_own_log: bool,
    /// That which stands in for the record.
    confirmation: Ticket,
    /// The groups that this host leads in their wards' places.
    takeovers: Vec<Takeover>,
    /// Who waits for the present stage to be reached.
    asker: Option<u64>,
    /// The encoded ledgers that are being read, by group.
    images: BTreeMap<HostId, Bytes>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Armed,
    Taken,
    Confirmed,
    /// By a message from this host, which is not armed.
    Spoiled(HostId),
}

impl Cut {
    pub fn arm(cx: &mut Context, id: u64, arm: Arm) -> (Self, BackupReply) {
        let (own, mut reply) = (cx.config.host, BackupReply::default());
        let has_own_log = cx.replicas.standing() == Standing::Open;
        if has_own_log {
            cx.replicas.pin_at_cut(id);
            reply.groups.push(own);
        }
        let mut takeovers = Vec::new();
        let hosts = cx.config.placement.hosts();
        for group in arm.orphans.into_iter().filter(|&it| it != own && it < hosts) {
            if cx.replicas.is_dissolved(group) {
                reply.dissolved.push(group);
            } else if let Some(it) = cx.replicas.confirm_takeover(cx.now, group, &mut cx.out) {
                cx.replicas.pin_now(group);
                takeovers.push(it);
                reply.groups.push(group);
            } else {
                cx.replicas.doubt(cx.now, group, &mut cx.out);
            }
        }
        let cut = Self {
            id,
            archive: arm.archive,
            lapses_at: cx.now + LEASE,
            restore_points: RestorePoints::default(),
            armed: arm.hosts.into_iter().collect(),
            stage: Stage::Armed,
            has_own_log,
            confirmation: Ticket::default(),
            takeovers,
            asker: None,
            images: BTreeMap::new(),
        };
        (cut, reply)
    }

    pub fn renewed(&mut self, now: Time) -> &mut Self {
        self.lapses_at = now + LEASE;
        self
    }

    pub fn note_message(&mut self, cx: &mut Context, from: HostId, message: &Message) {
        if matches!(message, Message::Watermarks(it) if it.cut == Some(self.id)) {
            self.take(cx);
        } else if self.stage == Stage::Armed
            && !self.armed.contains(&from)
            && !planted!("cut-hears-strangers")
        {
            self.stage = Stage::Spoiled(from);
        }
    }

    fn take(&mut self, cx: &mut Context) {
        if self.stage != Stage::Armed {
            return;
        }
        self.stage = Stage::Taken;
        cx.out.cut = Some(self.id).filter(|_| !planted!("cut-without-markers"));
        cx.out.count("cuts");
        if self.has_own_log {
            if cx.replicas.stands_still() {
                cx.replicas.pin_now(cx.config.host);
                self.confirmation = cx.replicas.confirm();
            } else {
                cx.replicas.write(record::Cut { id: self.id }.into());
                cx.replicas.force();
            }
            self.restore_points = RestorePoints::ask(cx, self.id);
        }
    }

    pub fn handle_take(&mut self, cx: &mut Context, asker: u64) -> Progress {
        self.take(cx);
        self.asker = Some(asker);
        Ok(None)
    }

    pub fn handle_confirm(&mut self, cx: &mut Context, asker: u64) -> Progress {
        if self.stage != Stage::Taken {
            return Err("it has not taken this cut".into());
        }
        for takeover in &mut self.takeovers {
            let again = cx.replicas.confirm_again(cx.now, *takeover, &mut cx.out);
            *takeover = again.ok_or("a group that it led has had an election")?;
        }
        (self.stage, self.asker, cx.out.cut) = (Stage::Confirmed, Some(asker), None);
        Ok(None)
    }

    pub fn poll_answer(&mut self, cx: &Context) -> Option<(u64, Answer)> {
        let asker = self.asker?;
        let is_done = match self.stage {
            Stage::Armed => Ok(false),
            // Until the record is committed, a rollback could make this host cut again, and later.
            Stage::Taken => Ok(!self.has_own_log
                || cx.replicas.pinned(cx.config.host).is_some()
                    && self.confirmation <= cx.replicas.confirmed()),
            Stage::Confirmed => (self.takeovers.iter())
                .try_fold(true, |all, &it| Some(cx.replicas.is_confirmed(it)? && all))
                .ok_or_else(|| "a group that it led has had an election".into()),
            Stage::Spoiled(by) => Err(format!("host {by} runs, but has not answered the backup")),
        };
        let restore_points = match self.stage {
            Stage::Confirmed => self.restore_points.all()?,
            _ => Vec::new(),
        };
        let reply = BackupReply { restore_points, ..BackupReply::default() };
        let answer = is_done.map(|it| it.then_some(reply)).transpose()?;
        self.asker = None;
        Some((asker, answer))
    }

    pub fn read_ledger(&mut self, cx: &Context, read: ReadLedger) -> Progress {
        let ledger = cx.replicas.pinned(read.group).ok_or(LOG_IS_GONE)?;
        let image = self.images.entry(read.group).or_insert_with(|| ledger.encode());
        let start = read.offset.min(image.len() as u64) as usize;
        let page = image.slice(start..image.len().min(start + LEDGER_PAGE_BYTES));
        Ok(Some(BackupReply { ledger: Some(page), ..BackupReply::default() }))
    }

    pub fn read_records(&self, cx: &mut Context, token: u64, read: &ReadRecords) -> Progress {
        match cx.replicas.read_pinned(token, read.group, &read.server, read.from) {
            true => Ok(None),
            false => Err(LOG_IS_GONE.into()),
        }
    }
}

/// A committed record never changes, so any replica that has come as far as the cut can supply it.
pub(super) fn read_unpinned(cx: &mut Context, token: u64, read: &ReadRecords) -> Progress {
    let has_them = cx.replicas.ledger(read.group).is_some_and(|ledger| {
        read.cut_at.is_some_and(|end| ledger.watermarks().reaches(&end))
            && ledger.stream(&read.server).is_some_and(|it| it.tail <= read.from)
    });
    let lsns = read.from..read.until();
    match has_them
        && !lsns.is_empty()
        && cx.replicas.read_replica(token, read.group, &read.server, lsns)
    {
        true => Ok(None),
        false => Err(LOG_IS_GONE.into()),
    }
}
