//! Tells the operator what a recovery waits for, and what can be done about that.

use amalgam_wire::HostId;

use super::{Answer, Fork, Group, Recovery};
use crate::replica::{Seat, directory::Directory};

/// After so many rounds of questions, 750 ms, a recovery counts as stalled.
const ROUNDS_UNTIL_STALLED: u32 = 5;

const VOUCH: &str = "run `amalgam fleet vouch --no-disk-was-restored`";
const VOUCH_OFF: &str = "run `amalgam fleet vouch --old-machines-are-off`";
const LAST_RESORT: &str = "Otherwise see `amalgam fleet refound`";

impl Group {
    /// The hosts for which it has waited long.
    pub fn awaited(&self, directory: &Directory) -> Vec<HostId> {
        if self.awaits_census() {
            return self.census.awaited(self.roster(), directory);
        }
        let silent = self.stalled().map(|it| it.tally.silent(&self.asker(it, directory)));
        silent.into_iter().flatten().map(|seat| self.roster().members[seat]).collect()
    }

    /// Whether nothing but the operator's word can end its wait.
    pub fn awaits_operator(&self, directory: &Directory) -> bool {
        self.stalled().is_some_and(|it| self.needs_operator(it, directory))
            && self.has_heard_all(directory)
    }

    pub fn warn_if_stalled(&self, rounds: u32, directory: &Directory) {
        if rounds == ROUNDS_UNTIL_STALLED
            && let Some(stall) = self.stall(directory)
        {
            tracing::warn!(group = self.store.group, "a replica is at the gate: {stall}");
        }
    }

    pub fn stall(&self, directory: &Directory) -> Option<String> {
        let or_vouch =
            |wait| format!("{wait}. If that takes too long and no disk was restored, {VOUCH}");
        if self.awaits_own_group() {
            return Some(format!(
                "it has heard of another copy of this host, and waits for the host's own group to \
                 rule that out. If that copy is off for good, {VOUCH_OFF}"
            ));
        } else if self.awaits_census() {
            let wait = format!(
                "it waits for {} more of the fleet's hosts, which would know if its group has \
                 other members by now",
                self.census.lacking(self.roster(), directory)
            );
            return Some(if self.knows_of_bad_disk() { wait } else { or_vouch(wait) });
        }
        if self.is_lost_between_branches(directory) {
            return Some(
                "its own copy is lost, and the others' logs differ, since the machine that wrote them \
                 was reverted to a snapshot. If this lasts, see `amalgam fleet refound`"
                    .into(),
            );
        }
        let recovery @ Recovery { tally, .. } = self.stalled()?;
        if self.awaits_operator(directory) {
            return self.why_it_needs_the_operator(recovery);
        }
        let (is_lost, any_may_be_old) =
            (self.store.promises.rebuilding, tally.may_be_old().next().is_some());
        let silent = self.in_words(tally.seats_with(|it| it.is_none()));
        let empty = self.in_words(tally.seats_with(|it| it == Some(Answer::Empty)));
        let doubts_vouchers = self.quorums.rollback_can_mislead()
            && self.needs_count(directory)
            && !self.run.is_replacement()
            && tally.logs() - tally.may_be_old().count() >= self.quorums.overlap_of_others();
        let whom = match (silent, empty) {
            (Some(silent), _) if doubts_vouchers => {
                return Some(format!(
                    "it waits for {silent}, since its own copy {}, and a machine that answers may \
                     have been rolled back to a snapshot. If that takes too long, no machine was \
                     rolled back or cloned, and no disk was restored, {VOUCH}",
                    if is_lost { "is lost" } else { "may be old" }
                ));
            }
            (None, None) => return None,
            (None, Some(empty)) if !is_lost && tally.logs() + 1 >= self.quorums.overlap => {
                return Some(format!(
                    "it waits for the rebuilding of {empty}. If that waits for an operator, and no \
                     disk was restored, {VOUCH}"
                ));
            }
            (None, Some(empty)) => {
                return Some(format!("too few copies are left, with none on {empty}"));
            }
            (Some(silent), Some(empty)) => format!("{silent}, since there is no copy on {empty}"),
            (Some(silent), None) if !any_may_be_old => silent,
            (Some(silent), None) if is_lost => {
                format!("{silent}, since its own copy is lost and the others' may be old")
            }
            (Some(silent), None) => format!("{silent}, since the disks that answer may be old"),
        };
        let wait = format!("it waits for {whom}");
        let is_word_in_vain = tally.heard() < self.quorums.majority
            || self.founds_alone(recovery) && tally.heard() <= self.quorums.overlap;
        Some(if is_word_in_vain {
            wait
        } else if self.run.is_replacement() && self.node.last().index > 0 {
            format!(
                "{wait}. This host is on a new machine, which all must hear of. If the old one is \
                 off for good, {VOUCH_OFF}"
            )
        } else {
            or_vouch(wait)
        })
    }

    fn why_it_needs_the_operator(&self, recovery: &Recovery) -> Option<String> {
        Some(match self.rests_on_one_disk(recovery) {
            _ if recovery.tally.fork == Fork::Undecided => format!(
                "the others' logs differ, since the machine that wrote them was reverted to a \
                 snapshot, and it may have forgotten either. If no disk was restored, {VOUCH}. {LAST_RESORT}"
            ),
            true => format!(
                "it waits for an operator, since so many copies are lost that a commit may be only \
                 on {}, and that may be old. If no disk was restored, {VOUCH}. {LAST_RESORT}",
                self.in_words(recovery.tally.may_be_old())?
            ),
            false if !self.is_majority_behind(recovery) => format!(
                "it waits for an operator, since the log's files on {} were restored or moved, and \
                 later commits may have been only there. If one of those logs was merely moved while \
                 its daemon was stopped, {VOUCH} with `--on` that host. {LAST_RESORT}",
                self.in_words(self.unproven_copies(recovery).into_iter())?
            ),
            false => format!(
                "it waits for an operator, since most copies are lost or were behind, as those on \
                 {} were, and later commits may have been only there. If one of those hosts was merely \
                 away and its disk was not restored, {VOUCH} with `--on` that host. {LAST_RESORT}",
                self.in_words(self.seats_behind(recovery))?
            ),
        })
    }

    /// Its recovery, once that is taking long and is not for want of a pull.
    fn stalled(&self) -> Option<&Recovery> {
        let is_stalled = |it: &&Recovery| {
            it.rounds >= ROUNDS_UNTIL_STALLED
                && (self.copying.pull.is_none() || it.tally.fork == Fork::Undecided)
        };
        self.role.recovery().filter(is_stalled)
    }

    /// It has heard all, and has long been copying one branch after the other, since neither has enough holders.
    fn is_lost_between_branches(&self, directory: &Directory) -> bool {
        let is_torn = |it: &Recovery| {
            it.rounds >= ROUNDS_UNTIL_STALLED
                && it.tally.fork == Fork::OnOneSide
                && it.tally.seats_with(|it| it == Some(Answer::Empty)).next().is_some()
        };
        self.store.promises.rebuilding
            && self.role.recovery().is_some_and(is_torn)
            && self.has_heard_all(directory)
    }

    /// It has all that it needs of the members, and has waited long for the census.
    fn awaits_census(&self) -> bool {
        self.is_recovering()
            && self.census.ask_at.is_some()
            && self.census.rounds >= ROUNDS_UNTIL_STALLED
    }

    fn in_words(&self, seats: impl Iterator<Item = Seat>) -> Option<String> {
        let names = seats.map(|seat| format!("host {}", self.roster().members[seat]));
        names.reduce(|names, name| format!("{names} and {name}"))
    }
}
