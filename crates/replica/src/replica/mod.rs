//! The replica groups on one host: its own, and those that it guards, on one shared log.
//!
//! A record's way: the host writes it as the `ward`, and the `writer` gathers it into a batch. The
//! host's own `group` replicates that as one entry of its `consensus` log. Each replica's `store`
//! writes the entry to its `disk` and, once it is committed, applies it to the ledger. An `event`
//! then tells the host. The `cleaner` wins back space, and the `scrubber` looks for damage.
//!
//! The `directory` says who is in which group, and `rosters` makes and drops replicas to match. What
//! a void replica held is set `aside`.
//! This file holds the replicas, and passes each input to the one that it is for.

mod aside;
mod cleaner;
mod consensus;
mod directory;
mod disk;
mod ends;
mod event;
mod group;
mod haste;
mod inspect;
mod lags;
mod marker;
mod operator;
mod parts;
mod pins;
mod quorums;
pub mod reopening;
mod rosters;
mod scrubber;
mod store;
mod turn;
mod ward;
mod witnessing;
mod writer;

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId,
    replica::{GroupMessage, Roster},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub use self::quorums::{BAD_DISKS_BORNE, STRAGGLER_WAIT};
use self::{
    cleaner::Cleaner,
    disk::{Disk, Done, Reader},
    group::Group,
    marker::{Marked, Recalled},
    scrubber::Scrubber,
    store::Indexer,
    turn::{Quiet, Shared, Turn},
    ward::Read,
    witnessing::Witnessing,
    writer::Writer,
};
pub use self::{
    event::{Event, Standing, Ticket},
    group::{EPOCHS_PER_CHANGE, census_panel, last_resort_epoch},
    haste::Haste,
    inspect::Examined,
    lags::{Lags, Pace},
    operator::Report,
    quorums::{Quorums, quorum},
    store::{
        founding::restore,
        rescue::{Rescue, Rescued},
    },
    witnessing::Memory,
};
use crate::{
    Config, Fatal, Outbox, Output, Time,
    ledger::Ledger,
    log::{DiskReply, Location, Storage},
};

/// A replica's place in its group: the ward or its executor first, then the guardians. One past the last
/// stands for a learner.
type Seat = usize;

const WARD: Seat = 0;

/// The place of the host's own group among those that it keeps.
const OWN: usize = 0;

/// With answers slower than this, a takeover could not wait for them and still be over in 5 s.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(300);

/// How long the aftermath of a commit waits for a force to take it along: its end record, the news
/// that it is committed, and the entries for a guardian that rests. Alone, each costs as much as a force.
const LINGER: Duration = Duration::from_millis(750);

/// Some of the disk's chores have no timer, and ride on any flush that comes so long after the last whole one.
const QUIET_MAX: Duration = Duration::from_millis(10);

/// All the replicas that this host keeps.
pub struct Replicas {
    groups: Vec<Group>,
    writer: Writer,
    witnessing: Witnessing,
    /// The host's reads that have run into a gap.
    stalled_reads: Vec<Read>,
    cleaner: Cleaner,
    scrubber: Scrubber,
    /// After a start from a restart point, until all of the log has been read.
    indexer: Option<Indexer>,
    shared: Shared,
    /// After a start, the groups whose rosters may be ahead of the replicas on the disk.
    unchecked: Vec<HostId>,
    /// A last resort voids the other replicas, so nobody hears of it until this frame is durable.
    refounded: Vec<(Option<Location>, Roster)>,
    /// The frame with which an operator last tried the disk.
    checked_with: Option<Location>,
    /// The disk is full, so the replicas wait for the cleaner before they start.
    put_off: Option<Recalled>,
    /// The log was found behind its marker.
    was_behind: bool,
    marked: Marked,
    /// This run has taken over from another machine, whose replicas it may not all know of yet.
    has_forerunner: bool,
    /// The last force and the last confirmation that the host has been told of.
    forced: Ticket,
    confirmed: Ticket,
    /// Why the host does not serve even while it leads its group.
    objection: Option<Standing>,
    /// What the driver keeps of a damaged log.
    pub kept_bytes: u64,
}

/// A poll by a guardian that leads its group.
#[derive(Clone, Copy)]
pub struct Takeover {
    group: HostId,
    epoch: u64,
    term: u64,
    round: u64,
}

fn earliest<const N: usize>(times: [Option<Time>; N]) -> Option<Time> {
    times.into_iter().flatten().min()
}

fn find(groups: &mut [Group], ward: HostId) -> Option<&mut Group> {
    groups.iter_mut().find(|group| group.store.group == ward)
}

impl Replicas {
    /// Creates this host's replicas on an empty disk. Only ever for a new cluster.
    pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        store::init(config, storage)
    }

    /// Creates the replica that founds the group of a host which is added later. Only ever once.
    pub fn join(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        store::join(config, storage)
    }

    /// Starts from whatever the disk holds. `seed` differs from run to run.
    pub fn recover(
        config: &Config,
        storage: &mut impl Storage,
        now: Time,
        seed: u64,
    ) -> Result<Self, Fatal> {
        let (mut disk, directory, stores) = store::recover(config, storage)?;
        stores.iter().for_each(|store| store.note_end(&mut disk));
        // Only a replica that has others can be mended.
        disk.ends.is_wanted = !config.placement.guardians(config.host).is_empty();
        let mut indexer = disk.log.is_reading_back().then(|| Indexer::new(config, &stores));
        if let Some(indexer) = &mut indexer
            && store::is_overgrown(config.restart_segments, &disk, &directory, stores.iter())
        {
            indexer.read_now(config.restart_segments, &mut disk, storage)?;
        }
        let reopened = directory.news_in_map();
        let refuted = stores.iter().filter(|it| directory.is_refuted(&it.promises.roster));
        let refuted = Vec::from_iter(refuted.map(|it| it.promises.roster.group));
        let mut rng = SmallRng::seed_from_u64(seed ^ now.0);
        Ok(Self {
            indexer,
            groups: stores.into_iter().map(|store| Group::recovered(store, &disk, now)).collect(),
            writer: Writer::new(rng.random_range(1..u64::MAX), disk.limits.batch_bytes),
            witnessing: Witnessing::new(config),
            stalled_reads: Vec::new(),
            cleaner: Cleaner::new(config),
            scrubber: Scrubber::new(config, now),
            refounded: Vec::new(),
            checked_with: None,
            put_off: None,
            was_behind: false,
            marked: Marked::default(),
            has_forerunner: false,
            forced: Ticket::default(),
            confirmed: Ticket::default(),
            objection: None,
            kept_bytes: 0,
            unchecked: directory
                .changed()
                .map(|it| it.group)
                .chain(config.placement.wards(config.host))
                .chain(refuted)
                .collect(),
            shared: Shared {
                disk,
                rng,
                directory,
                handed_over: reopened,
                events: VecDeque::new(),
                answer_time: Duration::ZERO,
                lags: Lags::default(),
                skips_idle_parts: config.skips_idle_parts,
                quiet: None,
            },
        })
    }

    /// What this replica has applied of a group's log: always a true prefix, however old.
    pub fn ledger(&self, group: HostId) -> Option<&Ledger> {
        let mut stores = self.groups.iter().map(|group| &group.store);
        stores.find(|store| store.group == group).map(|store| &store.ledger)
    }

    /// Whether a server of this group's ward may keep its state elsewhere, by all that this replica holds.
    pub fn may_have_outside_state(&self, group: HostId) -> Option<bool> {
        let mut stores = self.groups.iter().map(|group| &group.store);
        stores.find(|store| store.group == group).map(|store| store.may_have_outside_state())
    }

    /// Somebody waits for an answer from this guarded group. Unless its ward shows that it is in
    /// charge, the guardians take over. Repeated for as long as the wait lasts.
    pub fn doubt(&mut self, now: Time, group: HostId, out: &mut Outbox) {
        if let Some(group) = find(&mut self.groups, group) {
            group.doubt(&mut self.shared.turn(now, out));
        }
    }

    /// Whether this host leads that group, with all that was committed before its term in its ledger.
    pub fn leads(&self, group: HostId) -> bool {
        self.groups.iter().any(|it| it.store.group == group && it.open_term().is_some())
    }

    /// If this host leads a group in its ward's place, asks a majority afresh whether it still does.
    pub fn confirm_takeover(
        &mut self,
        now: Time,
        group: HostId,
        out: &mut Outbox,
    ) -> Option<Takeover> {
        let group = find(&mut self.groups[OWN + 1..], group)?;
        let (term, epoch) = (group.open_term()?, group.roster().epoch);
        let round = group.poll_all(&mut self.shared.turn(now, out));
        Some(Takeover { group: group.store.group, epoch, term, round })
    }

    /// Whether a majority has said yes. None if this host has lost that lead.
    pub fn is_confirmed(&self, it: Takeover) -> Option<bool> {
        let group = self.groups.iter().find(|group| group.store.group == it.group)?;
        let leads = (group.roster().epoch, group.open_term()) == (it.epoch, Some(it.term));
        leads.then(|| group.confirmed_round() >= it.round)
    }

    /// Says how slow answers are at present. Hosts that are short of CPU would otherwise depose each
    /// other, and every election is more work that decides nothing.
    pub fn expect_answers_in(&mut self, time: Duration) {
        self.shared.answer_time = time.min(ANSWER_TIME_MAX);
    }

    /// Which hosts are short of processor time.
    pub fn lags(&self) -> &Lags {
        &self.shared.lags
    }

    /// For what those hosts say.
    pub fn lags_mut(&mut self) -> &mut Lags {
        &mut self.shared.lags
    }

    /// Every replica here votes and acknowledges.
    pub fn has_passed_gates(&self) -> bool {
        self.is_every_member(Group::has_passed_gate)
    }

    /// Every replica here has passed its gate, and has all its records on the disk. Until then this
    /// disk may be the one bad disk that each of its groups survives.
    pub fn is_caught_up(&self) -> bool {
        self.is_every_member(Group::is_caught_up)
    }

    /// Whether any group is known to have been reopened or founded anew. What its replicas now hold
    /// may then be less than some held before.
    pub fn knows_refounding(&self) -> bool {
        self.shared.directory.changed().any(|roster| roster.founded > 0)
    }

    fn is_every_member(&self, is_good: fn(&Group, &Disk) -> bool) -> bool {
        let mut members = self.groups.iter().filter(|group| !group.is_learner());
        self.unchecked.is_empty() && members.all(|group| is_good(group, &self.shared.disk))
    }

    /// The disk has refused more room.
    pub fn is_short_of_space(&self) -> bool {
        self.shared.disk.log.is_short_of_space()
    }

    /// How many more bytes of this host's records fit on its own disk and on those of a majority, once
    /// their garbage is won back.
    pub fn room_for_records(&self) -> u64 {
        self.room_on_disk().unwrap_or(u64::MAX).min(self.groups[OWN].room_on_guardians())
    }

    /// The same, of the guardian that has the least.
    pub fn least_room_on_guardians(&self) -> u64 {
        self.groups[OWN].least_room()
    }

    /// The same, of this host's own disk.
    pub fn room_on_disk(&self) -> Option<u64> {
        let disk = &self.shared.disk;
        let records: u64 = self.groups.iter().map(|group| group.store.index.live_bytes()).sum();
        let overhead = cleaner::WORKING_SEGMENTS * disk.limits.frame_bytes as u64;
        Some(disk.capacity_bytes?.saturating_sub(disk.log.footprint(records) + overhead))
    }

    /// The size of the spare files in which the log keeps its reserve after a shortage.
    pub fn surplus_spare_bytes(&self) -> u64 {
        self.shared.disk.log.surplus_spare_bytes()
    }

    /// The disk hangs or is full, and has taken all the entries that it can.
    pub fn is_blocked(&self, now: Time) -> bool {
        self.shared.disk.is_blocked(now)
    }

    /// Takes a message from another replica. It may be nonsense.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: HostId,
        message: GroupMessage,
        out: &mut Outbox,
    ) {
        if message.pass_to.is_some() || message.passed_on.is_some() {
            let (group, turn) =
                (find(&mut self.groups, message.group), &mut self.shared.turn(now, out));
            if let Some((from, message)) =
                group.and_then(|it| it.take_detoured(from, message, turn))
            {
                self.handle_message(now, from, message, out);
            }
            return;
        }
        if self.put_off.is_some() || self.has_no_room_for(now, &message) {
            return;
        }
        self.follow_rosters(now, out);
        if self.screen(now, from, &message, out)
            && let Some(group) = find(&mut self.groups, message.group)
        {
            group.handle_message(from, message, &mut self.shared.turn(now, out));
        }
        self.follow_rosters(now, out);
        self.writer.observe(&mut self.groups[OWN], &mut self.shared.turn(now, out));
    }

    /// The link to a peer broke or was refused; messages may be lost.
    pub fn handle_link_lost(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        let turn = &mut self.shared.turn(now, out);
        self.groups.iter_mut().for_each(|group| group.handle_link_lost(peer, turn));
    }

    /// A peer that was down is back.
    pub fn handle_peer_back(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        let turn = &mut self.shared.turn(now, out);
        self.groups.iter_mut().for_each(|group| group.handle_peer_back(peer, turn));
    }

    /// Takes the disk's answer.
    pub fn handle_disk(&mut self, now: Time, reply: DiskReply, out: &mut Outbox) {
        let turn = self.shared.turn(now, out);
        turn.disk.log.handle_disk(now, reply, turn.out);
        self.drain_disk(now, out);
    }

    /// Fires timers, and sends and writes what has gathered. Called at the end of every turn. About half of all turns do
    /// no more than add records to a batch, and in those only the writer runs.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        self.drain_disk(now, out);
        self.index_read_back(out);
        if self.put_off.is_none() {
            self.flush_ward(now, out);
        }
        if self.is_quiet(now) {
            debug_assert_eq!(self.shared.quiet, self.shared.quiet.map(|it| self.quiet(it.since)));
            return;
        }
        let turn = &mut self.shared.turn(now, out);
        let mut is_steady = self.put_off.is_none() && self.indexer.is_none();
        if self.put_off.is_none() {
            self.groups.iter_mut().for_each(|group| is_steady &= group.flush(turn));
            self.groups.iter_mut().for_each(|group| group.store.repeat_promises(turn.disk));
        }
        if let Some(indexer) = &mut self.indexer {
            self.cleaner.follow_readback(indexer, &mut self.groups, turn);
        }
        self.cleaner.flush(&mut self.groups, turn);
        self.scrubber.flush(&self.groups, &mut self.shared.turn(now, out));
        self.start_if_cleaned(now, out);
        self.shared.disk.flush(now, out);
        self.drain_disk(now, out);
        self.shared.disk.room = self.room_on_disk();
        self.note_marks();
        self.shared.quiet = (is_steady && !self.shared.disk.needs_room()).then(|| self.quiet(now));
    }

    /// The groups and the disk have had no input since their last flush, and no timer is due.
    fn is_quiet(&self, now: Time) -> bool {
        let is_later = |at: Option<Time>| at.is_none_or(|at| now < at);
        self.shared.quiet.is_some_and(|it| now < it.since + QUIET_MAX)
            && !self.shared.disk.has_news()
            && is_later(self.wake_at())
            && is_later(self.look_at())
    }

    fn quiet(&self, since: Time) -> Quiet {
        let groups = || self.groups.iter().filter(|_| self.put_off.is_none());
        let (disk, grace) = (&self.shared.disk, self.shared.directory.grace);
        let wake_at =
            groups().filter_map(|it| earliest([it.wake_at(disk), it.dismissal_at(grace)]));
        Quiet { since, wake_at: wake_at.min(), look_at: groups().filter_map(Group::look_at).min() }
    }

    fn timers_of_groups(&self) -> Quiet {
        self.shared.quiet.unwrap_or_else(|| self.quiet(Time::default()))
    }

    fn flush_ward(&mut self, now: Time, out: &mut Outbox) {
        if self.groups.iter().any(Group::is_learner) || !self.shared.skips_idle_parts {
            self.dismiss_learners(now, out);
            self.drop_needless_copies();
        }
        self.outbid_rivals(now, out);
        if self.groups[OWN].run.is_upgraded && !self.is_replacement() {
            self.groups[OWN].end_upgrade(&mut self.shared.turn(now, out));
        }
        std::mem::take(&mut self.stalled_reads).into_iter().for_each(|read| self.start_read(read));
        // Besides writing entries, which the disk notes, these two only poll and let guardians back in.
        let is_idle = !self.writer.has_unpolled() && !self.groups[OWN].masks_any();
        let quiet = self.shared.quiet.filter(|_| is_idle);
        let turn = &mut self.shared.turn(now, out);
        self.witnessing.flush(self.forced, &mut self.writer, &mut self.groups[OWN], turn);
        self.writer.flush(&mut self.groups[OWN], turn);
        self.shared.quiet = quiet;
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.shared.events.pop_front()?;
        match event {
            Event::Forced(ticket) => self.forced = ticket,
            Event::Confirmed(ticket) => self.confirmed = ticket,
            _ => {}
        }
        Some(event)
    }

    /// When [`Self::flush`] should be called even if all is idle, to look for dead guardians, or
    /// to put the log to rest.
    pub fn look_at(&self) -> Option<Time> {
        earliest([
            self.timers_of_groups().look_at,
            self.cleaner.look_at(),
            self.scrubber.look_at(),
            self.witnessing.look_at(),
            self.shared.disk.sync_at(),
            self.shared.disk.log.mark_at(),
        ])
    }

    /// Before a stop, in place of [`Self::flush`]: saves, and has a label name the log's end. True once
    /// that is done.
    pub fn come_to_rest(&mut self, now: Time, out: &mut Outbox) -> bool {
        self.cleaner.save_now(&mut self.groups, &mut self.shared.turn(now, out));
        let is_at_rest = self.shared.disk.log.hurry_to_rest();
        self.shared.disk.flush(now, out);
        is_at_rest
    }

    /// When [`Self::flush`] must be called at the latest, for work that is under way.
    pub fn wake_at(&self) -> Option<Time> {
        let disk = &self.shared.disk;
        earliest([
            self.timers_of_groups().wake_at,
            self.writer.wake_at(),
            self.witnessing.wake_at(),
            self.cleaner.wake_at(disk),
            disk.log.wake_at(),
        ])
    }

    /// Whether the cleaner may yet win room back.
    fn is_cleaning(&self, now: Time) -> bool {
        self.indexer.is_some() || self.cleaner.is_busy() || self.shared.disk.log.is_making_room(now)
    }

    /// Each start of another replica, and each new term, takes a promise. While the cleaner needs all the
    /// room that is left, such news is lost like any message, and comes again.
    fn has_no_room_for(&self, now: Time, message: &GroupMessage) -> bool {
        let is_news = |Group { store, .. }: &Group| {
            let mut incarnations = message.incarnations.iter().zip(&store.promises.incarnations);
            store.group == message.group
                && (message.term > store.promises.term
                    || incarnations.any(|(told, known)| told > known))
        };
        self.shared.disk.is_down_to_one_pass()
            && self.is_cleaning(now)
            && self.groups.iter().any(is_news)
    }

    fn index_read_back(&mut self, out: &mut Outbox) {
        let (Some(indexer), disk) = (&mut self.indexer, &mut self.shared.disk) else { return };
        if let Err(fatal) = indexer.step(disk, out) {
            return out.push(Output::Stop(fatal));
        }
        if let Some(indexer) = self.indexer.take_if(|_| !disk.log.is_reading_back()) {
            indexer.finish(self.groups.iter_mut().map(|group| &mut group.store), disk);
            out.count("readbacks");
        }
    }

    /// A replica here has heard of another copy of this host. That is no successor if a majority of
    /// the host's own group has followed this run since.
    fn outbid_rivals(&mut self, now: Time, out: &mut Outbox) {
        let Some(heard_at) = self.groups.iter().filter_map(Group::rival_heard_at).max() else {
            return;
        };
        let turn = &mut self.shared.turn(now, out);
        if self.groups[OWN].answered(now).is_some_and(|answered| answered >= heard_at) {
            self.groups.iter_mut().for_each(|group| group.outbid_rival(turn));
            self.writer.observe(&mut self.groups[OWN], turn);
        } else if !self.groups[OWN].is_polling() {
            self.groups[OWN].poll_all(turn);
        }
    }

    fn drain_disk(&mut self, now: Time, out: &mut Outbox) {
        while let Some(done) = self.shared.disk.poll() {
            let turn = &mut self.shared.turn(now, out);
            match done {
                Done::Synced => {
                    self.groups.iter_mut().for_each(|group| group.handle_synced(turn));
                    self.writer.observe(&mut self.groups[OWN], turn);
                }
                Done::Read(_, Err(fatal)) => turn.out.push(Output::Stop(fatal)),
                Done::Read(Reader::Caller { token }, Ok(records)) => {
                    turn.events.push_back(Event::Read(token, records));
                }
                Done::Read(Reader::Puller { group, request }, Ok(records)) => {
                    if let Some(group) = find(&mut self.groups, group) {
                        group.send_fetched(request, records, turn);
                    }
                }
                Done::Read(Reader::Scrubber, Ok(_)) => self.scrubber.handle_read(turn.now),
                Done::Read(Reader::Cleaner, Ok(records)) => {
                    self.cleaner.handle_read(records, &mut self.groups, turn);
                }
            }
        }
        self.follow_rosters(now, out);
    }
}
