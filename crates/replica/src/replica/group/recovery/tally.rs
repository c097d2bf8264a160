//! The rule of recovery, as a function of the answers so far.

use amalgam_wire::replica::Position;

use crate::replica::{Quorums, Seat, WARD};

/// What another replica held, at some moment after it had noted the asker's incarnation.
#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    /// It has lost its disk, or lacks what earlier epochs committed.
    Empty,
    /// Its log ends here, but its disk may have gone back in time.
    MayBeOld(Position),
    /// Its log ends here, and has all that it has ever acknowledged.
    UpToDate(Position),
}

/// What the recovering replica knows of itself and its group.
pub struct Asker {
    pub last: Position,
    /// So many up-to-date replicas can vouch for it. None if no number can.
    pub vouchers_needed: Option<usize>,
    /// Even with those, it needs the count of answers and the best of all their logs.
    pub needs_count: bool,
    /// It must not copy a branch unawares, since it could not leave that again. So it pulls only once it has its count.
    pub minds_forks: bool,
    /// The seats whose hosts were removed. Their disks count as lost.
    pub removed: Vec<Seat>,
    /// The seats that alone know what it promised in a reopening.
    pub fellow_survivors: Vec<Seat>,
    /// The seats on another branch of a fork, which it could take in place of its own.
    pub other_branch: Vec<Seat>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Enough up-to-date replicas have shown logs that are no better than the asker's.
    VouchedFor,
    /// This seat has a log that the asker must copy first.
    Pull(Seat),
    /// The asker's log is the best of several that overlap every majority. Some of those may be old, so
    /// it also takes [`Tally::has_count`].
    Best,
    Wait,
}

/// Where the asker stands if the logs have [forked](crate::replica::group::fork). The longest log then need not
/// be the one with the commits.
#[derive(Clone, Copy, PartialEq)]
pub enum Fork {
    NoneSeen,
    /// Its log may end before the fork, and it may have forgotten either branch.
    Undecided,
    OnOneSide,
}

pub struct Tally {
    quorums: Quorums,
    own: Seat,
    /// By seat.
    answers: Vec<Option<Answer>>,
    pub fork: Fork,
}

impl Tally {
    pub fn new(quorums: Quorums, own: Seat) -> Self {
        assert!(own < quorums.replicas, "only a member recovers");
        Self { quorums, own, answers: vec![None; quorums.replicas], fork: Fork::NoneSeen }
    }

    pub fn verdict(&self, asker: &Asker) -> Verdict {
        let best_of = |seats: &mut dyn Iterator<Item = Seat>| {
            seats.filter_map(|seat| Some((self.last_of(seat)?, seat))).max()
        };
        let better = best_of(&mut self.others()).filter(|&(last, _)| last > asker.last);
        let is_matched =
            |&seat: &Seat| self.answers[seat].is_some() && self.last_of(seat) <= Some(asker.last);
        // Only a ward that was rolled back writes two branches, so a fork shows that it has forgotten one.
        let is_found_out = |seat| seat == WARD && self.fork == Fork::OnOneSide && asker.needs_count;
        let vouches = |seat: &Seat| {
            self.is_up_to_date(*seat)
                && !is_found_out(*seat)
                && is_matched(seat)
                && !asker.other_branch.contains(seat)
        };
        let vouchers = self.others().filter(vouches).count() + usize::from(planted!("narrow-gate"));
        let has_vouchers = |needed| vouchers >= needed || planted!("no-gate");
        let matches_survivors = asker.fellow_survivors.iter().all(is_matched)
            || planted!("survivor-forgets-the-reopening");
        let has_best_of_count =
            self.has_count(asker) && (better.is_none() || self.fork == Fork::OnOneSide);

        if asker.minds_forks && !self.has_count(asker)
            || self.fork == Fork::Undecided && better.is_none()
        {
            return Verdict::Wait;
        } else if asker.vouchers_needed.is_some_and(has_vouchers)
            && matches_survivors
            && (has_best_of_count || !asker.needs_count)
        {
            return Verdict::VouchedFor;
        }
        match better.or(best_of(&mut asker.other_branch.iter().copied())) {
            Some((_, holder)) => Verdict::Pull(holder),
            None if self.logs() >= self.quorums.overlap_of_others() => Verdict::Best,
            None => Verdict::Wait,
        }
    }

    /// Whether so many have answered that one of them has each commit, although two disks may be bad.
    pub fn has_count(&self, asker: &Asker) -> bool {
        let heard = self.heard() + usize::from(planted!("recovery-hears-one-less"));
        let has_survivors = asker.fellow_survivors.iter().all(|&it| self.answers[it].is_some());
        heard >= self.quorums.recovery && has_survivors || self.silent(asker).is_empty()
    }

    /// The seats that have not answered, and still could.
    pub fn silent(&self, asker: &Asker) -> Vec<Seat> {
        self.seats_with(|it| it.is_none()).filter(|it| !asker.removed.contains(it)).collect()
    }

    /// How many have answered, the asker included.
    pub fn heard(&self) -> usize {
        1 + self.answers.iter().flatten().count()
    }

    /// How many of the others have shown a log.
    pub fn logs(&self) -> usize {
        self.others().filter_map(|seat| self.last_of(seat)).count()
    }

    pub fn of(&self, seat: Seat) -> Option<Answer> {
        self.answers[seat]
    }

    pub fn last_of(&self, seat: Seat) -> Option<Position> {
        match self.answers[seat]? {
            Answer::Empty => None,
            Answer::MayBeOld(last) | Answer::UpToDate(last) => Some(last),
        }
    }

    pub fn is_up_to_date(&self, seat: Seat) -> bool {
        matches!(self.answers[seat], Some(Answer::UpToDate(_)))
    }

    pub fn may_be_old(&self) -> impl Iterator<Item = Seat> {
        self.seats_with(|it| matches!(it, Some(Answer::MayBeOld(_))))
    }

    pub fn seats_with(&self, is_meant: fn(Option<Answer>) -> bool) -> impl Iterator<Item = Seat> {
        self.others().filter(move |&seat| is_meant(self.answers[seat]))
    }

    /// Any answer of one incarnation will do. So it keeps the surest, and of two such the easier to match.
    pub fn note(&mut self, seat: Seat, answer: Answer) {
        use Answer::{Empty, MayBeOld, UpToDate};
        assert_ne!(seat, self.own, "a replica does not answer itself");
        self.answers[seat] = Some(match (self.answers[seat], answer) {
            _ if self.fork == Fork::Undecided => answer,
            (Some(UpToDate(one)), UpToDate(other)) => UpToDate(one.min(other)),
            (Some(MayBeOld(one)), MayBeOld(other)) => MayBeOld(one.min(other)),
            (Some(earlier @ UpToDate(_)), _) | (Some(earlier), Empty) => earlier,
            _ => answer,
        });
    }

    /// From now on that seat's log counts as no better than `last`.
    pub fn lower(&mut self, seat: Seat, last: Position) {
        if let Some(Answer::MayBeOld(told) | Answer::UpToDate(told)) = &mut self.answers[seat] {
            *told = last.min(*told);
        }
    }

    /// True if that seat had answered.
    pub fn forget(&mut self, seat: Seat) -> bool {
        self.answers[seat].take().is_some()
    }

    pub fn others(&self) -> impl Iterator<Item = Seat> + use<> {
        let own = self.own;
        (0..self.quorums.replicas).filter(move |&seat| seat != own)
    }
}
