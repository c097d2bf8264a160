//! What a machine knows of its host's earlier runs, besides what the log says.
//!
//! The *marker* is kept in the machine's memory, so it outlives a daemon, but not a reboot, and no
//! backup carries it. It says how far the log was durable, and which replicas held all that they had
//! promised. The driver stores it after each turn, before it carries out any of that turn's outputs.
//! So nobody has been promised anything beyond that end, and a start compares its log with it:
//!
//! | the log | verdict |
//! | --- | --- |
//! | reaches the end, and has the same incarnations | those replicas have forgotten nothing |
//! | ends sooner, or has an earlier incarnation | it is an old disk, and is rebuilt like a lost one |
//! | is another, or there is no marker | it may be old |
//!
//! A run on an empty or old disk must not make the machine forget that. So the marker keeps each replica's last
//! mark, with the end of its log, until there is a new one. A replica that reaches its mark is not old for another's sake.
//!
//! A log whose own replica is not yet rebuilt, as when the true one was not mounted, may still fill
//! seats in other groups. That puts the true log behind in those, and says nothing of its other replicas.
//!
//! The driver also remembers, on its disk, the machine on which the host last passed its gates. A start
//! on any other is a *replacement*, whose forerunner may still run.
//!
//! Each start writes new promises. On a full disk a loop of crashes would so use up the cleaner's reserve.
//! There a start therefore cleans first. Meanwhile its replicas do nothing, and the marker stays as it was.

use std::cmp::Ordering;

use amalgam_wire::{
    HostId,
    replica::{Mark, Marker, Place},
};

use super::{
    OWN, Replicas,
    disk::Disk,
    group::{Group, count_of},
};
use crate::{Fatal, Outbox, Time, log::Location};

/// What the machine knew, until the replicas start.
pub(super) struct Recalled {
    marker: Option<Marker>,
    is_replacement: bool,
    /// The groups whose replicas are given up.
    old: Vec<HostId>,
}

/// The last mark that each replica has had on this machine, each with its end.
#[derive(Default)]
pub(super) struct Marked {
    marks: Vec<Mark>,
}

fn marks_of<'a>(groups: &'a [Group], disk: &'a Disk) -> impl Iterator<Item = Mark> + 'a {
    let own = &groups[OWN];
    let while_rebuilding = (own.store.promises.rebuilding && !own.is_salvaged()).then_some(true);
    groups.iter().filter_map(move |group| Some(Mark { while_rebuilding, ..group.mark(disk)? }))
}

impl Replicas {
    /// Takes what the machine knows, before any other input. Without it, a start is like a reboot.
    pub fn recall(
        &mut self,
        now: Time,
        marker: Option<&Marker>,
        is_replacement: bool,
        out: &mut Outbox,
    ) -> Result<(), Fatal> {
        let end = self.shared.disk.durable_end();
        // A run without a current replica has promised nothing, and may have had a log that was erased.
        let is_short = |it: &Marker| (end.segment, end.offset) < (it.segment, it.offset);
        let is_shown =
            |it: &Group| (!it.store.promises.rebuilding || it.is_salvaged()) && !it.is_halted();
        if let Some(&Marker { segment, offset, ref current, ref former, .. }) = marker {
            let with_end =
                |it: &Mark| Mark { end: it.end.or(Some(Place { segment, offset })), ..*it };
            self.marked.marks = current.iter().chain(former).map(with_end).collect();
        }
        // The ends of two logs do not compare, but a log that was made later has later incarnations.
        let compare = |mark: &Mark| {
            let group = self.groups.iter().find(|it| it.store.group == mark.group && is_shown(it));
            let is_short =
                mark.end.is_some_and(|it| (end.segment, end.offset) < (it.segment, it.offset));
            let counts = count_of(group?.incarnation()?).cmp(&count_of(mark.incarnation));
            Some(counts.then(if is_short { Ordering::Less } else { Ordering::Equal }))
        };
        // A run on a log that is behind begins by giving up its own replica, which only a new incarnation undoes. So a log
        // whose own replica is as it was marked has had no such run, and cannot have grown to the mark's end in one.
        let own = &self.groups[OWN];
        let is_true_log = !own.store.promises.rebuilding
            && self.marked.marks.iter().any(|it| {
                (it.group, Some(it.incarnation)) == (own.store.group, own.incarnation())
                    && compare(it) == Some(Ordering::Equal)
            });
        let was_behind = marker.is_some_and(|it| it.behind) && !is_true_log;
        let passed = marker
            .into_iter()
            .filter(|it| is_short(it) && !planted!("short-log-resumes"))
            .flat_map(|it| &it.current);
        let missed = self.marked.marks.iter().filter(|it| compare(it) == Some(Ordering::Less));
        // A log that shows its own replica is not the one that was being rebuilt.
        let (refilled, missed): (Vec<&Mark>, Vec<_>) = missed
            .chain(passed)
            .partition(|it| it.while_rebuilding() && is_shown(&self.groups[OWN]));
        let is_behind = was_behind || !missed.is_empty();
        let refilled = Vec::from_iter(refilled.iter().map(|it| it.group));
        // A run on another log may have filled other seats. It has promised nothing in these.
        let former = marker.iter().flat_map(|it| &it.former);
        let whole = former
            .filter(|it| !was_behind && it.end.is_some() && compare(it) == Some(Ordering::Equal));
        let whole = Vec::from_iter(whole.map(|it| it.group));
        let is_news = is_behind && self.groups.iter().any(is_shown);
        let is_unmarked = self.marked.marks.iter().all(|it| it.group != own.store.group);
        let condemned = own.incarnation().filter(|_| is_news && is_unmarked && is_shown(own));
        // The mark that has shown it to be old may be replaced. This one keeps it old if it comes again.
        self.marked.marks.extend(condemned.map(|incarnation| Mark {
            group: own.store.group,
            incarnation,
            end: Some(Place { segment: u64::MAX, offset: 0 }),
            while_rebuilding: None,
        }));
        self.was_behind = is_news && whole.is_empty() || was_behind;
        self.has_forerunner = is_replacement && !self.groups[OWN].is_unused();
        let turn = &mut self.shared.turn(now, out);
        let is_old = |group: &HostId| is_news && !whole.contains(group) || refilled.contains(group);
        let old = Vec::from_iter(self.groups.iter().map(|it| it.store.group).filter(is_old));
        if is_news {
            if self.groups[OWN].roster().members.len() == 1 {
                return Err(Fatal::Unusable(
                    "its log lacks what the last run wrote, and no guardian has a copy. To go on \
                     without that, delete the marker"
                        .into(),
                ));
            }
            tracing::warn!("the log lacks what the last run wrote, and will be rebuilt");
            turn.out.count("old_logs_noticed");
        } else if !old.is_empty() {
            tracing::warn!(groups = ?old, "a run on an empty disk has filled these seats, so their replicas will be rebuilt");
        }
        let recalled = Recalled { marker: marker.cloned(), is_replacement, old };
        self.cleaner.set_reserve(&self.groups, turn);
        if turn.disk.log.is_cramped(0) && !is_behind && recalled.old.is_empty() {
            turn.out.count("starts_put_off");
            self.put_off = Some(recalled);
        } else {
            self.start_replicas(now, recalled, out);
        }
        Ok(())
    }

    /// Starts the replicas once the disk has room, or the cleaner can win none back.
    pub(super) fn start_if_cleaned(&mut self, now: Time, out: &mut Outbox) {
        let must_wait = self.is_cleaning(now) && self.shared.disk.log.is_cramped(0);
        if let Some(recalled) = self.put_off.take_if(|_| !must_wait) {
            self.start_replicas(now, recalled, out);
        }
    }

    fn start_replicas(&mut self, now: Time, recalled: Recalled, out: &mut Outbox) {
        let turn = &mut self.shared.turn(now, out);
        let is_being_upgraded = self.groups[OWN].is_being_upgraded(turn);
        for group in self.groups.iter_mut().filter(|it| !it.is_halted()) {
            let mut marks = recalled.marker.iter().flat_map(|it| &it.current);
            if recalled.old.contains(&group.store.group) {
                group.give_up_disk(turn);
            } else if let Some(mark) = marks.find(|it| it.group == group.store.group) {
                group.resume(mark.incarnation, turn);
            }
            if recalled.is_replacement {
                group.begin_as_replacement(turn);
            }
        }
        if is_being_upgraded {
            self.groups[OWN].note_upgrade(turn);
        }
    }

    /// What the driver must store before it carries out this turn's outputs.
    pub fn marker(&self) -> Marker {
        let mut marker = Marker::default();
        self.update_marker(&mut marker);
        marker
    }

    /// The same, in the memory of an earlier one.
    pub fn update_marker(&self, marker: &mut Marker) {
        if let Some(recalled) = &self.put_off {
            *marker = recalled.marker.clone().unwrap_or_default();
            return;
        }
        let Marker { segment, offset, behind, current, former } = marker;
        let disk = &self.shared.disk;
        Location { segment: *segment, offset: *offset, .. } = disk.durable_end();
        current.clear();
        if !self.is_superseded() {
            current.extend(marks_of(&self.groups, disk));
        }
        let is_former = |mark: &&Mark| current.iter().all(|it| it.group != mark.group);
        former.clear();
        former.extend(self.marked.marks.iter().filter(is_former));
        *behind = self.was_behind && current.is_empty();
    }

    /// To be called at the end of every turn.
    pub(super) fn note_marks(&mut self) {
        let (disk, marks) = (&self.shared.disk, &mut self.marked.marks);
        let Location { segment, offset, .. } = disk.durable_end();
        for mark in marks_of(&self.groups, disk) {
            let mark = Mark { end: Some(Place { segment, offset }), ..mark };
            match marks.iter_mut().find(|it| it.group == mark.group) {
                Some(last) => *last = mark,
                None => marks.push(mark),
            }
        }
        // Only the own replica's mark can stand in for those that go: every earlier log misses it.
        if self.groups[OWN].mark(disk).is_some() {
            // If it takes such a seat again, that may be with a lower incarnation.
            let has_seat =
                |group| self.groups.iter().any(|it| it.store.group == group && !it.is_learner());
            marks.retain(|mark| has_seat(mark.group));
        }
    }

    /// Whether another copy of this host may run, and some replica has not heard of this one. The
    /// driver stores that too, so that the next start is a replacement as well.
    pub fn is_replacement(&self) -> bool {
        self.put_off.as_ref().is_some_and(|it| it.is_replacement)
            || self.groups.iter().any(|group| group.run.is_replacement())
    }

    /// It stops since a newer copy holds its seat in a later term. A new start would only push that
    /// one out, so no supervisor should make one.
    pub fn is_superseded(&self) -> bool {
        self.groups[OWN].run.is_superseded
    }
}
