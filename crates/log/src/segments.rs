//! Which file holds which segment, and the housekeeping that keeps empty ones ready: released files
//! are labelled anew, more are created if those do not suffice, and a surplus is removed.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use super::{
    disk::Work,
    format::{Identity, Label, Marks, Position},
    retry::FULL_DISK_RETRY,
};
use amalgam_wire::Time;

/// The next segment, and one in reserve: a full disk shows while there is still room to clean up.
const SPARES_MIN: u64 = 2;
/// Up to here released files are kept, which saves writing zeros when the log grows again.
pub const SPARES_MAX: u64 = 4;
/// No spare is made while files are removed, so one chore takes no more than this.
const REMOVALS_MAX: u64 = 16;
/// Others may fill or free the disk at any time, so a host that is awake asks this often.
const MEASURE_INTERVAL: Duration = Duration::from_millis(100);

/// The labelled files: released ones, those in use, and spares.
#[derive(Debug, Default)]
pub struct Segments {
    format: u32,
    identity: Identity,
    segment_bytes: u32,
    /// The segment in `files[0]`; the others follow without gaps.
    first: u64,
    files: VecDeque<u64>,
    /// The segments whose files are missing or cut short, and so cannot be reused.
    pub unfit: BTreeSet<u64>,
    /// The highest in a durable label. A file above their floor that vanished would look like damage.
    recorded: Marks,
    /// One chore at a time keeps the labels on disk free of gaps.
    busy: bool,
    /// The last spare, while the chore has borrowed it.
    marked: Option<u64>,
    /// Whether the chore writes the label of a mirror, which a seal would write too.
    marks_mirror: bool,
    /// How many spares it keeps beyond the least.
    extra_spares: u64,
    short_of_space: bool,
    /// On the disk, after the last chore.
    free_bytes: Option<u64>,
    measured_at: Time,
    /// How many files it had when it was refused another, although the disk said that it had room.
    quota: Option<u64>,
    create_at: Time,
}

impl Segments {
    pub fn new(
        format: u32,
        identity: Identity,
        segment_bytes: u32,
        recorded: Marks,
        files: VecDeque<u64>,
        free_bytes: Option<u64>,
    ) -> Self {
        let first = recorded.floor;
        Self {
            format,
            identity,
            segment_bytes,
            first,
            files,
            recorded,
            free_bytes,
            ..Self::default()
        }
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Whether a file is labelled for a segment after `head`. No frame is written to that yet.
    fn has_spare(&self, head: u64) -> bool {
        self.end() > head + 1
    }

    /// How many spares there are beyond the most that it keeps by choice.
    pub fn surplus_spares(&self, head: u64) -> u64 {
        self.end().saturating_sub(head + 1 + SPARES_MAX)
    }

    pub fn segment_bytes(&self) -> u32 {
        self.segment_bytes
    }

    /// The file of a segment, once its label is durable.
    pub fn file(&self, segment: u64) -> Option<u64> {
        self.files.get(segment.checked_sub(self.first)? as usize).copied()
    }

    /// The file that holds the second copy of a segment's forces. Once there is one, it stays.
    pub fn mirror_of(&self, segment: u64) -> Option<u64> {
        self.file(segment + 1).or(self.marked.filter(|_| self.end() == segment + 1))
    }

    pub fn recorded_floor(&self) -> u64 {
        self.recorded.floor
    }

    pub fn is_short_of_space(&self) -> bool {
        self.short_of_space
    }

    /// Keeps so many spares from now on, within the bounds. A log may be cramped with all of them.
    pub fn want_spares(&mut self, spares: u64, head: u64, is_cramped: bool) {
        self.extra_spares = spares.clamp(SPARES_MIN, SPARES_MAX) - SPARES_MIN;
        self.review_shortage(head, is_cramped);
    }

    /// A shortage lasts until it has both its spares and its reserve.
    pub fn review_shortage(&mut self, head: u64, is_cramped: bool) {
        self.short_of_space &= self.busy || is_cramped || self.end() <= head + self.spares();
    }

    fn spares(&self) -> u64 {
        SPARES_MIN + self.extra_spares
    }

    /// How many bytes there are beyond this place, in its files and in those that it could create.
    pub fn room_after(&self, place: Position) -> u64 {
        let allowed = self.quota.map_or(u64::MAX, |quota| quota.saturating_sub(self.file_count()));
        let more = allowed.min(self.free_bytes.unwrap_or(u64::MAX) / u64::from(self.segment_bytes));
        self.room_with(more, place)
    }

    /// The same, in the files that it has.
    pub fn room_in_files_after(&self, place: Position) -> u64 {
        self.room_with(0, place)
    }

    fn room_with(&self, more_files: u64, place: Position) -> u64 {
        let segments = (self.first + self.file_count() + more_files).saturating_sub(place.segment);
        segments.saturating_mul(self.segment_bytes.into()).saturating_sub(place.offset.into())
    }

    fn file_count(&self) -> u64 {
        self.files.len() as u64 + u64::from(self.marked.is_some())
    }

    /// Asks the disk how much room it has, if the last answer is old.
    pub fn start_measuring(&mut self, now: Time) -> Option<Work> {
        let is_old = self.free_bytes.is_some() && now.since(self.measured_at) >= MEASURE_INTERVAL;
        (is_old && !std::mem::replace(&mut self.busy, true)).then_some(Work::Measure)
    }

    pub fn handle_measured(&mut self, now: Time, free_bytes: Option<u64>) {
        (self.busy, self.marks_mirror) = (false, false);
        (self.free_bytes, self.measured_at) = (free_bytes, now);
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// When the next chore may start, if `head` is being written and nothing below `floor` is needed.
    /// A log that is cramped keeps asking for more files, and so hears when the disk has room again.
    pub fn chore_at(&self, floor: u64, head: u64, is_cramped: bool) -> Option<Time> {
        if self.busy {
            None
        } else if self.first < floor {
            Some(Time::default())
        } else {
            (self.end() <= head + self.spares() || is_cramped).then_some(self.create_at)
        }
    }

    /// Starts the chore that [`Self::chore_at`] announced. A log with mirrors says how far it has `sent` forces.
    pub fn start_chore(
        &mut self,
        marks: Marks,
        head: u64,
        sent: Option<Position>,
        is_cramped: bool,
    ) -> Work {
        self.busy = true;
        let label = self.next_label(marks);
        let is_vacant = sent.is_some_and(|it| it <= self.identity.start_of(label.segment - 1));
        if self.first >= marks.floor {
            // Files are numbered after their first segment, so no other has this number.
            Work::Create { file: label.segment, label, is_vacant }
        } else if self.unfit.remove(&self.first) {
            // Until a label has the new floor, a start finds a hole here, as the last one did.
            Work::Remove { files: vec![self.take_oldest()] }
        } else if label.segment <= head + SPARES_MAX || is_cramped {
            Work::Relabel { file: self.take_oldest(), label, is_vacant }
        } else if self.first < self.recorded.floor {
            // A log that is being written may soon have a use for the rest.
            let count = ((self.recorded.floor - self.first) / SPARES_MAX).clamp(1, REMOVALS_MAX);
            let files = (0..count).map(|_| self.take_oldest()).collect();
            self.unfit = self.unfit.split_off(&self.first);
            Work::Remove { files }
        } else {
            // The last spare records the new floor, and then the surplus can go.
            let (file, label) = self.borrow_last_spare(marks);
            Work::Relabel { file, label, is_vacant: false }
        }
    }

    /// Names the durable end in the label of the segment that is being `forced`, of its mirror if asked, and of the
    /// last spare after `head`. A start misses the first two if they are lost, but cannot know of the third.
    pub fn start_marking(
        &mut self,
        marks: Marks,
        forced: u64,
        with_mirror: bool,
        head: u64,
    ) -> Work {
        self.busy = true;
        let spare = self.has_spare(head).then(|| self.borrow_last_spare(marks).into());
        let durable = marks.durable.max(self.identity.start_of(forced));
        let labelled = |segment| {
            let label = self.next_label(Marks { durable, ..self.recorded });
            Some((self.file(segment)?, Label { segment, ..label }))
        };
        let own = labelled(forced).filter(|_| self.identity.is_keyed(forced));
        let mirror = labelled(forced + 1).filter(|_| with_mirror);
        self.marks_mirror = mirror.is_some();
        Work::Mark { in_use: own.into_iter().chain(mirror).collect(), spare }
    }

    pub fn is_marking_mirror(&self) -> bool {
        self.marks_mirror
    }

    /// With a new label for it.
    fn borrow_last_spare(&mut self, marks: Marks) -> (u64, Label) {
        let file = self.files.pop_back().expect("there are spares");
        self.marked = Some(file);
        (file, self.next_label(marks))
    }

    /// A label for this segment which says that the seal before it is durable.
    pub fn label_after_seal(&self, segment: u64) -> Label {
        let marks = Marks { durable: self.identity.start_of(segment), ..self.recorded };
        Label { segment, ..self.next_label(marks) }
    }

    fn next_label(&self, marks: Marks) -> Label {
        let Self { format, identity, segment_bytes, .. } = *self;
        Label { format, identity, segment: self.end(), segment_bytes, marks }
    }

    pub fn handle_labelled(&mut self, file: u64, label: Label) {
        self.marked = None;
        self.files.push_back(file);
        self.quota.take_if(|quota| self.files.len() as u64 > *quota);
        self.recorded = label.marks;
    }

    pub fn handle_removed(&mut self, files: u64) {
        self.busy = false;
        self.free_bytes =
            self.free_bytes.map(|it| it.saturating_add(files * u64::from(self.segment_bytes)));
    }

    pub fn handle_no_space(&mut self, now: Time, free_bytes: Option<u64>) {
        self.handle_measured(now, Some(0));
        let seems_free = free_bytes.is_none_or(|it| it >= self.segment_bytes.into());
        self.quota = seems_free.then_some(self.files.len() as u64);
        self.short_of_space = true;
        self.create_at = now + FULL_DISK_RETRY;
    }

    fn end(&self) -> u64 {
        self.first + self.files.len() as u64
    }

    fn take_oldest(&mut self) -> u64 {
        self.first += 1;
        self.files.pop_front().expect("a released segment has a file")
    }
}
