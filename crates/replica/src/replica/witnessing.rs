//! When the memory of a ward's replicas may prove its entries, and whether they have kept that memory.
//!
//! An entry is *proved* once a quorum holds it in its own term, on disk or only in memory. No other entry can then
//! be proved in its place in that term, even if the ward's machine is rolled back. Memory can be lost, so:
//!
//! 1. Before the first such proof of a term, the ward forces a record that names its *witnesses*: the incarnation
//!    of each replica. Until then every proof is a force.
//! 2. A guardian that restarts is masked until the others have forced an entry without it. That shows that the ward
//!    has all that the guardian may have forgotten. If they cannot, the ward begins a new term.
//! 3. A ward that is idle or about to stop forces an entry, and then records that it has no witnesses. The second
//!    record alone would not do, since it could be all that is left of a history that a rollback has erased.
//! 4. A new term that finds witnesses in the ledger has a gap, unless enough of them
//!    [remember](Memory).
//! 5. With the operator's word on rollbacks, the record also says that the ward *skips proofs*, and it does so once
//!    that is forced. Only the run that wrote it then has all that it has said, so any later run has a gap.
//!    When the word is taken back, the ward names its witnesses again. That record follows all that was not proved.

use std::time::Duration;

use amalgam_wire::{
    HostId,
    record::{Pledge, Record, Witnesses},
    replica::Batch,
};
use prost::Message;

use super::{OWN, Quorums, Replicas, Ticket, Turn, group::Group, writer::Writer};
use crate::{Config, Time};

/// The force that lets a guardian back in needs the other disks, of which one may hang. It is given up when
/// they have got no further for this long, unless so many are slow that a new term would be no quicker.
const MASKING_TIME_MAX: Duration = Duration::from_millis(500);
/// The same if they get further, but complete no force. Decisions wait meanwhile.
const CATCHING_UP_TIME_MAX: Duration = Duration::from_millis(1500);

/// Whether the witnesses of an earlier term can show that the log has all that they witnessed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Memory {
    /// Enough of them have said so.
    Whole,
    /// Enough of them have run ever since, and some have yet to say so.
    Unknown,
    /// Too many have restarted, or a ward that skipped proofs has.
    Lost,
}

pub(super) struct Witnessing {
    /// The term to which `state` belongs.
    term: Option<u64>,
    state: State,
    /// When a proof was last asked for.
    used_at: Option<Time>,
    idle_time: Duration,
    with_votes: bool,
    /// While its last record says that it skips proofs: the force of the first that did.
    skips_from: Option<Ticket>,
    /// The last term in which this run has named witnesses.
    named_in: Option<u64>,
    pub is_stopping: bool,
    readmission: Option<Readmission>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Every proof is a force.
    Off,
    /// The same, until the record of the witnesses is forced.
    Starting(Ticket),
    On,
    /// The same, and the record that there are none follows this force.
    Ending(Ticket),
}

/// A force that lets the masked guardians back in.
struct Readmission {
    force: Ticket,
    incarnations: Vec<u64>,
    /// The last force that was done, and when.
    forced: (Ticket, Time),
    /// See [`Group::reached_unmasked`].
    reached: u64,
    give_up_at: Time,
}

impl Witnessing {
    pub fn new(config: &Config) -> Self {
        Self {
            term: None,
            state: State::Off,
            used_at: None,
            idle_time: config.trust_idle,
            with_votes: config.coordinator_log,
            skips_from: None,
            named_in: None,
            is_stopping: false,
            readmission: None,
        }
    }

    /// Notes that a proof is wanted, and says whether memory may give it.
    pub fn takes_proof(&mut self, now: Time, term: Option<u64>) -> bool {
        self.used_at = Some(now);
        self.state == State::On && self.term == term && !planted!("proofs-are-forces")
    }

    /// Whether the log says that proofs are skipped. It counts only while memory may give them.
    pub fn skips_proofs(&self, forced: Ticket) -> bool {
        self.skips_from.is_some_and(|force| force <= forced || planted!("skipping-unforced"))
    }

    pub fn is_off(&self) -> bool {
        self.state == State::Off
    }

    pub fn flush(
        &mut self,
        forced: Ticket,
        writer: &mut Writer,
        group: &mut Group,
        turn: &mut Turn,
    ) {
        if self.term != writer.open_term() {
            (self.term, self.state, self.readmission) = (writer.open_term(), State::Off, None);
        }
        let Some(term) = self.term else { return };
        self.used_at.take_if(|at| turn.now.since(*at) >= self.idle_time);
        let is_wanted = self.used_at.is_some() && !self.is_stopping && group.has_guardians();
        let skips = turn.directory.map.waives_proofs();
        self.state = match self.state {
            _ if group.masks_any() => return self.readmit(forced, writer, group, turn),
            State::Off if is_wanted && !group.store.ledger.has_gap() => {
                self.skips_from = None;
                State::Starting(self.name_witnesses(term, skips, writer, group))
            }
            State::Starting(force) if force <= forced || planted!("witnesses-unforced") => {
                State::On
            }
            State::On if !is_wanted => State::Ending(force_pledge(b"no more witnesses", writer)),
            State::On if skips != self.skips_from.is_some() => {
                turn.out.count("proofs_switched");
                self.name_witnesses(term, skips, writer, group);
                State::On
            }
            State::Ending(force) if force <= forced || planted!("witnesses-end-at-once") => {
                writer.write(Witnesses { term, ..Witnesses::default() }.into());
                writer.force();
                State::Off
            }
            state => state,
        };
        group.set_masking(self.state != State::Off);
    }

    /// When an idle ward does without its witnesses.
    pub fn look_at(&self) -> Option<Time> {
        self.used_at.filter(|_| self.state == State::On).map(|at| at + self.idle_time)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.readmission.as_ref().map(|it| it.give_up_at)
    }

    fn name_witnesses(
        &mut self,
        term: u64,
        skips: bool,
        writer: &mut Writer,
        group: &Group,
    ) -> Ticket {
        let incarnations = group.store.promises.incarnations.clone();
        let (epoch, with_votes) = (Some(group.roster().epoch), Some(self.with_votes));
        let skips_proofs = skips.then_some(true);
        writer.write(Witnesses { term, incarnations, epoch, with_votes, skips_proofs }.into());
        let force = writer.force();
        self.skips_from = skips.then(|| self.skips_from.unwrap_or(force));
        self.named_in = Some(term);
        force
    }

    fn readmit(&mut self, forced: Ticket, writer: &mut Writer, group: &mut Group, turn: &mut Turn) {
        let incarnations = &group.store.promises.incarnations;
        self.readmission.take_if(|it| it.incarnations != *incarnations);
        let give_up_at = turn.now + MASKING_TIME_MAX + 4 * turn.answer_time;
        let readmission = self.readmission.get_or_insert_with(|| Readmission {
            force: force_pledge(
                &Vec::from_iter(incarnations.iter().flat_map(|it| it.to_le_bytes())),
                writer,
            ),
            incarnations: incarnations.clone(),
            forced: (forced, turn.now),
            reached: group.reached_unmasked(),
            give_up_at,
        });
        if readmission.forced.0 < forced {
            (readmission.forced, readmission.give_up_at) = ((forced, turn.now), give_up_at);
        }
        let reached_before = std::mem::replace(&mut readmission.reached, group.reached_unmasked());
        let is_catching_up = reached_before < readmission.reached
            && turn.now.since(readmission.forced.1) < CATCHING_UP_TIME_MAX;
        if is_catching_up || readmission.give_up_at <= turn.now && !group.lacks_only_masked() {
            readmission.give_up_at = give_up_at;
        }
        if readmission.force <= forced {
            turn.out.count("guardians_readmitted");
            group.unmask(turn);
            if let Some(term) =
                self.term.filter(|_| matches!(self.state, State::Starting(_) | State::On))
            {
                self.name_witnesses(term, self.skips_from.is_some(), writer, group);
            }
        } else if !group.has_quorum_unmasked() || readmission.give_up_at <= turn.now {
            turn.out.count("terms_ended_for_a_restart");
            group.resign(turn);
        } else {
            return group.hedge(turn);
        }
        self.readmission = None;
    }
}

fn force_pledge(what: &[u8], writer: &mut Writer) -> Ticket {
    writer.write(Pledge { checksum: crc32c::crc32c(what) }.into());
    writer.force()
}

impl Replicas {
    /// Whether this group's ward may be skipping proofs, by all that this replica holds. A ward that is paused may not
    /// have said that its last entries are committed, so those count too.
    pub fn shows_skipped_proofs(&self, group: HostId) -> bool {
        let mut stores = self.groups.iter().map(|group| &group.store);
        let Some(store) = stores.find(|store| store.group == group) else { return false };
        let batches = store.unapplied().filter_map(|entry| Batch::decode(entry.batch).ok());
        let mut records = batches.flat_map(|batch| batch.records).filter_map(|frame| frame.record);
        store.ledger.witnesses().is_some_and(Witnesses::skips_proofs)
            || records.any(|it| matches!(it, Record::Witnesses(it) if it.skips_proofs()))
    }

    /// What the witnesses in this host's ledger say of their term.
    ///
    /// A proof was in a quorum. Those who remember must share two replicas with it, since one may have been rolled
    /// back. Three replicas cannot bear that in any case, and need share only one.
    pub fn memory(&self) -> Memory {
        let group = &self.groups[OWN];
        let Some(witnesses) = group.store.ledger.witnesses() else { return Memory::Whole };
        if group.has_handed_over(witnesses.term) {
            return Memory::Whole;
        }
        if witnesses.skips_proofs() && !planted!("witnesses-vouch-for-skipped-proofs") {
            // The ward proposes its own records again, unless it is rolled back or its log is founded anew.
            let has_run_on = self.witnessing.named_in == Some(witnesses.term)
                && self.shared.directory.map.waives_proofs()
                && witnesses.epoch() == group.roster().epoch;
            return if has_run_on { Memory::Whole } else { Memory::Lost };
        }
        let Quorums { replicas: seats, memory: needed, .. } = group.quorums;
        let has_run_on = |&seat: &usize| {
            witnesses.epoch() == group.roster().epoch
                && (witnesses.incarnations.get(seat) == group.store.promises.incarnations.get(seat)
                    || planted!("restarted-witness-counts"))
        };
        let running = || (0..seats).filter(has_run_on);
        if running().filter(|&seat| group.remembers(seat, witnesses.term)).count() >= needed {
            Memory::Whole
        } else if running().count() >= needed {
            Memory::Unknown
        } else {
            Memory::Lost
        }
    }
}
