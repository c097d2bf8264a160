//! A host's part in backups: it takes a consistent [`cut`] with all others, and [`import`]s a restored server.
//!
//! [`Ledgers`] is for the commands, and says what a whole cut adds up to.

mod cut;
mod import;
mod restore_points;

use std::collections::VecDeque;

use amalgam_wire::{
    HostId,
    backup::{BackupOrder, BackupReply, Step},
    local::CutMarked,
    peer::Message,
    record::Data,
};

use self::{cut::Cut, import::Import};
pub use crate::ledger::Ledgers;
use crate::{SessionId, Time, context::Context};

/// Set in the tokens of a backup's reads, and in no server's.
const READ_BIT: u64 = 1 << 63;

/// The refusal of a host that is in another backup's cut.
pub const BUSY_WITH_ANOTHER: &str = "a backup to another directory is under way";

/// The reply to an order, or why it is refused.
pub type Answer = Result<BackupReply, String>;

/// A reply, unless that has to wait.
type Progress = Result<Option<BackupReply>, String>;

#[derive(Default)]
pub(crate) struct Backups {
    cut: Option<Cut>,
    import: Option<Import>,
    /// Each with the number that the driver gave its order.
    answers: VecDeque<(u64, Answer)>,
}

impl Backups {
    pub fn handle_order(&mut self, cx: &mut Context, asker: u64, order: BackupOrder) {
        if let Some(answer) = self.carry_out(cx, asker, order).transpose() {
            self.answers.push_back((asker, answer));
        }
    }

    fn carry_out(&mut self, cx: &mut Context, asker: u64, order: BackupOrder) -> Progress {
        let cut = self.cut.as_mut().filter(|it| it.id == order.cut);
        let cut = cut.map(|it| it.renewed(cx.now)).ok_or("it has restarted, or given this cut up");
        match order.step.ok_or("that order needs a newer build")? {
            Step::Arm(arm) => {
                if self.cut.as_ref().is_some_and(|it| it.archive != arm.archive) {
                    return Err(BUSY_WITH_ANOTHER.into());
                }
                self.release(cx);
                let (cut, reply) = Cut::arm(cx, order.cut, arm);
                self.cut = Some(cut);
                Ok(Some(reply))
            }
            Step::Take(_) => cut?.handle_take(cx, asker),
            Step::Confirm(_) => cut?.handle_confirm(cx, asker),
            Step::ReadLedger(read) => cut?.read_ledger(cx, read),
            Step::ReadRecords(read) if read.cut_at.is_some() => {
                cut::read_unpinned(cx, asker | READ_BIT, &read)
            }
            Step::ReadRecords(read) => cut?.read_records(cx, asker | READ_BIT, &read),
            Step::Release(_) => {
                if cut.is_ok() {
                    self.release(cx);
                }
                Ok(Some(BackupReply::default()))
            }
            Step::Import(_) if self.import.is_some() => Ok(Some(BackupReply::default())),
            Step::Import(import) => {
                self.import = Some(Import::write(cx, asker, import)?);
                Ok(None)
            }
        }
    }

    /// Must see each message from a peer before anything else does.
    pub fn note_message(&mut self, cx: &mut Context, from: HostId, message: &Message) {
        if let Some(cut) = &mut self.cut {
            cut.note_message(cx, from, message);
        }
    }

    pub fn handle_marked(&mut self, session: SessionId, marked: CutMarked) {
        if let Some(cut) = &mut self.cut {
            cut.restore_points.handle_marked(session, marked);
        }
    }

    /// Whether a read has this module's token.
    pub fn has_read(token: u64) -> bool {
        token & READ_BIT != 0
    }

    pub fn handle_read(&mut self, token: u64, records: Vec<Data>) {
        let reply = BackupReply { records, ..BackupReply::default() };
        self.answers.push_back((token & !READ_BIT, Ok(reply)));
    }

    /// Whether only some of this server's records have been restored.
    pub fn is_restoring(&self, cx: &Context, server: &str) -> bool {
        self.import.as_ref().is_some_and(|it| it.server == server)
            || cx.replicas.own_ledger().stream(server).is_some_and(|it| it.restoring.is_some())
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(cut) = &mut self.cut {
            cut.restore_points.flush(cx.now);
            self.answers.extend(cut.poll_answer(cx));
            if cut.lapses_at <= cx.now || cx.replicas.do_pins_take_needed_room() {
                cx.out.count("cuts_given_up");
                self.release(cx);
            }
        }
        if let Some(import) = self.import.take_if(|it| it.force <= cx.replicas.forced()) {
            self.answers.push_back((import.asker, Ok(import.reply(cx))));
        }
    }

    pub fn poll_answer(&mut self) -> Option<(u64, Answer)> {
        self.answers.pop_front()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.cut.as_ref().map(|it| it.restore_points.wake_at().unwrap_or(it.lapses_at))
    }

    fn release(&mut self, cx: &mut Context) {
        (self.cut, cx.out.cut) = (None, None);
        cx.replicas.unpin();
    }
}
