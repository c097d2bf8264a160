//! Finding the log on a disk, and starting a new one.
//!
//! The log runs from the highest floor in any label to the first place where no intact frame is.
//! Each header *vouches* for all that was durable when it was written, earlier segments included:
//!
//! | found | verdict |
//! | --- | --- |
//! | no files | empty |
//! | the marker of an unfinished erase, or no label at all | damaged |
//! | no file, or a short one, for the floor or for the segment after a seal | damaged |
//! | beyond the end, a header that vouches for the end | damaged: the end had been durable |
//! | a label that names a later place as durable, or an end that cannot be read | damaged |
//! | beyond the end, only pieces of batches that were under way | sound, with a torn tail |
//!
//! A start reads only the labels of the segments below the restart point, and leaves their frames
//! to the [`readback`](super::readback).
//!
//! A start that has met damage first mends what it can from the [`mirror`]. Every start takes from there what a torn tail lacks.
//!
//! If the disk has no room to mend a segment or to mirror the last one, the start fails and can be tried again.
//!
//! A damaged log can be *salvaged*: recovery then steps over each hole, and over each file that is
//! missing. If the last segment ends in a hole, the log goes on in the next.
//!
//! A log of an earlier version is read as it is. Its spares get keyed labels, and its last plain
//! segment gets nothing more but a seal.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    io,
};

use bytes::Bytes;

use super::{
    Location, PAGE_BYTES,
    disk::{self, Storage, read_what_is_left, write_durably},
    format::{Batch, HEADER_BYTES, Header, Identity, LABEL_BYTES, Label, Marks, Position},
    mirror::{self, End},
    segments::{SPARES_MAX, Segments},
};
use crate::{Config, Error};

/// This empty file exists from when a log is given up until it is replaced. What is removed meanwhile
/// was a damaged log.
pub const ERASE_MARKER: u64 = 0;
const FIRST_SEGMENT: u64 = 1;

/// Where recovery begins to read frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// At the first.
    Floor,
    /// At the latest restart point. If that leaves any out, the whole log is read back afterwards.
    RestartPoint,
    /// The same from the last save, which is as late as can be. It is for a log with damage before that.
    LastSave,
    /// At the first, and on past all damage. Each hole is shown as an empty frame, and the whole log is
    /// read back afterwards.
    Salvage,
}

/// A log on disk, all of it durable.
#[derive(Default)]
pub struct Found {
    pub segments: Segments,
    pub marks: Marks,
    pub end: Position,
    pub last_frame: Location,
    /// Recovery has not shown all frames.
    pub has_skipped: bool,
}

/// What the labels say of a log's cluster.
#[derive(Debug, PartialEq)]
pub enum Naming {
    /// There is no label.
    Unlabelled,
    /// All are of earlier versions, which named none.
    Unnamed,
    /// Some name one. Recovery refuses the log unless that is its own.
    Named,
}

/// Reads the labels, and changes nothing.
pub fn naming(storage: &mut impl Storage) -> Result<Naming, Error> {
    let files = storage.list()?;
    let labels = read_labels(storage, &files)?;
    Ok(match labels.iter().any(|(label, _)| label.identity != Identity::PLAIN) {
        true => Naming::Named,
        false if labels.is_empty() => Naming::Unlabelled,
        false => Naming::Unnamed,
    })
}

/// `None` for an empty disk. On a disk that it reports as damaged it has changed no intact frame.
pub fn recover(
    config: &Config,
    storage: &mut impl Storage,
    start: Start,
    mut visit: impl FnMut(Location, Bytes),
) -> Result<Option<Found>, Error> {
    let files = storage.list()?;
    if files.is_empty() {
        return Ok(None);
    }
    let is_lenient = matches!(start, Start::LastSave | Start::Salvage);
    if is_lenient {
        mend_labels(config, storage, &files)?;
    }
    let mut survey = Survey::take(config, storage, &files)?;
    if start == Start::Salvage && survey.identity == Identity::PLAIN {
        return damaged("a log of an earlier version cannot be salvaged");
    } else if is_lenient {
        survey.place_unlabelled(storage, &files)?;
    }
    let mut last_frame = Location::default();
    let mut visit = |location, contents: Option<&[u8]>| {
        last_frame = contents.map_or(last_frame, |_| location);
        // A copy, since a slice would keep the whole segment in memory.
        visit(location, Bytes::copy_from_slice(contents.unwrap_or_default()));
    };
    let (identity, Marks { floor, restart_point, last_save, .. }) = (survey.identity, survey.marks);
    let mut place = match start {
        Start::Floor | Start::Salvage => identity.start_of(floor),
        Start::RestartPoint => identity.start_of(restart_point),
        Start::LastSave => identity.start_of(restart_point).max(last_save),
    };
    let has_skipped = place > identity.start_of(floor) || start == Start::Salvage;
    for skipped in floor..place.segment {
        match is_lenient {
            true => survey.do_without(skipped, &files)?,
            false => _ = survey.file(skipped)?,
        }
    }
    let mut buffer = Vec::new();
    let (end, lost_pages) = 'segments: loop {
        if start == Start::Salvage {
            survey.do_without(place.segment, &files)?;
        }
        let mut lost_pages = survey.read(storage, place.segment, &mut buffer)?;
        let mut may_mend = is_lenient;
        while let Some(stop) = replay(identity, place, &buffer, &mut |at, it| visit(at, Some(it))) {
            let Position { segment, offset } = stop;
            if std::mem::take(&mut may_mend) && survey.mend(storage, segment, &mut buffer)? {
                (place, lost_pages) = (stop, Vec::new());
                continue;
            } else if !survey.is_damaged_at(storage, stop, &buffer, &lost_pages)?
                && survey.complete_tail(storage, stop, &mut buffer)?
            {
                lost_pages.retain(|&page| page < offset);
                match replay(identity, stop, &buffer, &mut |at, it| visit(at, Some(it))) {
                    Some(end) => break 'segments (end, lost_pages),
                    None => break,
                }
            } else if start != Start::Salvage {
                return damaged(format!("bad frame in segment {segment} at {offset}"));
            }
            visit(Location { segment, offset, len: 0 }, None);
            let Some(next) = frame_after(identity, stop, &buffer) else {
                survey.extend_to(storage, segment + 1, &files)?;
                break;
            };
            place = next;
        }
        place = identity.start_of(place.segment + 1);
    };
    if end.segment < restart_point {
        return damaged("it ends before its restart point");
    }
    if identity == Identity::PLAIN {
        survey.identity = Identity::new(config, end.segment + 1);
    }
    survey.marks.durable = end;
    let is_mirrored = config.is_mirrored;
    let mut kept = survey.settle(storage, end, &mut buffer, lost_pages, is_mirrored)?;
    for (file, _) in files.into_iter().filter(|(file, _)| !kept.contains(file)) {
        if !survey.may_hold_missing_segment(file) {
            disk::remove_if_present(storage, file)?;
        }
    }
    // The running log would make that file too, but give it only the frames that follow.
    let has_spare = survey.marks.floor + kept.len() as u64 > end.segment + 1;
    if is_mirrored && !has_spare && survey.identity.is_keyed(end.segment) {
        kept.push_back(survey.make_mirror(storage, end, &buffer)?);
    }
    let Survey { format, identity, segment_bytes, marks, unfit, .. } = survey;
    let mut segments =
        Segments::new(format, identity, segment_bytes, marks, kept, storage.free_bytes());
    segments.unfit = unfit;
    Ok(Some(Found { segments, marks, end, last_frame, has_skipped }))
}

/// Visits a segment's frames from `place` on, and returns where they end unless that is at a seal.
pub fn replay(
    identity: Identity,
    mut place: Position,
    bytes: &[u8],
    visit: &mut impl FnMut(Location, &[u8]),
) -> Option<Position> {
    let (segment, header_bytes) = (place.segment, identity.header_bytes(place.segment) as usize);
    loop {
        let rest = &bytes[place.offset as usize..];
        let Some(header) = Header::decode(identity, place, rest) else { return Some(place) };
        if header.is_seal() {
            return None;
        }
        let leaves_room_for_seal = |it: &&[u8]| it.len() + 2 * header_bytes <= rest.len();
        let contents = header.contents(rest).filter(leaves_room_for_seal);
        let Some(contents) = contents else { return Some(place) };
        if !header.is_padding() {
            visit(Location { segment, offset: place.offset, len: contents.len() as u32 }, contents);
        }
        place.offset += header.frame_bytes();
    }
}

/// The next header in this segment. A plain one could be part of a stored value, so those are followed
/// but not searched for.
pub fn frame_after(identity: Identity, hole: Position, bytes: &[u8]) -> Option<Position> {
    let (at, len) = (|offset| Position { offset, ..hole }, bytes.len() as u32);
    let header = |offset| Header::decode(identity, at(offset), &bytes[offset as usize..]);
    let offset = match header(hole.offset) {
        Some(header) => hole.offset.checked_add(header.frame_bytes()),
        None if identity.is_keyed(hole.segment) => {
            (hole.offset..len).find(|&offset| header(offset).is_some())
        }
        None => None,
    };
    offset.filter(|&offset| offset < len).map(at)
}

fn damaged<T>(why: impl Into<String>) -> Result<T, Error> {
    Err(Error::Damaged(why.into()))
}

/// The labels of the files that are whole, each with its file.
fn read_labels(
    storage: &mut impl Storage,
    files: &[(u64, u64)],
) -> Result<Vec<(Label, u64)>, Error> {
    let mut labels = Vec::new();
    for &(file, len) in files.iter().filter(|(_, len)| *len >= LABEL_BYTES.into()) {
        let mut bytes = [0; LABEL_BYTES as usize];
        read_what_is_left(storage, file, &mut bytes)?;
        let whole = Label::decode(&bytes)?.filter(|label| len == label.segment_bytes.into());
        labels.extend(whole.map(|label| (label, file)));
    }
    Ok(labels)
}

/// Without any label no frame can be checked, and the whole log would be given up.
fn mend_labels(
    config: &Config,
    storage: &mut impl Storage,
    files: &[(u64, u64)],
) -> Result<(), Error> {
    for &(file, len) in files.iter().filter(|(_, len)| *len >= LABEL_BYTES.into()) {
        let mut bytes = [0; LABEL_BYTES as usize];
        read_what_is_left(storage, file, &mut bytes)?;
        if Label::decode(&bytes)?.is_none()
            && let Some(label) = Label::guess(&bytes)
            && (label.identity.cluster, label.segment_bytes.into()) == (config.cluster, len)
        {
            write_durably(storage, file, 0, &label.encode())?;
        }
    }
    Ok(())
}

/// What the labels say.
struct Survey {
    /// See [`Config::format`].
    format: u32,
    identity: Identity,
    /// By segment.
    files: BTreeMap<u64, u64>,
    /// The segments among those whose files are missing or cut short.
    unfit: BTreeSet<u64>,
    marks: Marks,
    segment_bytes: u32,
    is_mirrored: bool,
}

impl Survey {
    fn take(
        config: &Config,
        storage: &mut impl Storage,
        files: &[(u64, u64)],
    ) -> Result<Self, Error> {
        let mut labels = read_labels(storage, files)?;
        let mut named = labels.iter().map(|it| it.0.identity).filter(|&it| it != Identity::PLAIN);
        if let Some(Identity { cluster, .. }) = named
            .clone()
            .find(|it| it.cluster != config.cluster && !planted!("foreign-labels-taken"))
        {
            let ours = config.cluster;
            let why = format!("it belongs to the cluster {cluster:016x}, and this is {ours:016x}");
            return Err(Error::Unusable(why));
        }
        if files.iter().any(|&(file, _)| file == ERASE_MARKER) {
            return damaged("it was found damaged before, or was being erased");
        }
        let identity = named.next().unwrap_or(Identity::PLAIN);
        // A crash may have come before all the spares of an earlier version had keyed labels.
        labels.retain(|(it, _)| it.identity != Identity::PLAIN || !identity.is_keyed(it.segment));
        let Some(&(Label { segment_bytes, .. }, _)) = labels.first() else {
            return damaged("no file is a whole segment");
        };
        let (mut files, mut marks) = (BTreeMap::new(), Marks::default());
        for (label, file) in labels {
            let fits = [identity, Identity::PLAIN].contains(&label.identity)
                && label.segment_bytes == segment_bytes
                && file <= label.segment;
            if !fits || files.insert(label.segment, file).is_some() {
                return damaged(format!("file {file} belongs to another log"));
            }
            marks = marks.max(label.marks);
        }
        Ok(Self {
            format: config.format,
            identity,
            files,
            unfit: BTreeSet::new(),
            marks,
            segment_bytes,
            is_mirrored: config.is_mirrored,
        })
    }

    /// Finds the segments whose labels are damaged, or whose files are short. Any of their keyed headers gives them away.
    fn place_unlabelled(
        &mut self,
        storage: &mut impl Storage,
        files: &[(u64, u64)],
    ) -> Result<(), Error> {
        let mut buffer = vec![0; self.segment_bytes as usize];
        let mut unlabelled = files.to_vec();
        unlabelled.retain(|&(file, _)| !self.files.values().any(|&it| it == file));
        let last = self.files.keys().next_back().copied().unwrap_or_default();
        for (file, len) in unlabelled {
            read_what_is_left(storage, file, &mut buffer)?;
            let segments = (self.marks.floor..last).take(files.len());
            let missing = Vec::from_iter(segments.filter(|it| !self.files.contains_key(it)));
            // It may also have what is left of the mirror of the segment before its own.
            let found = missing.into_iter().rfind(|&segment| {
                file <= segment
                    && self.headers(self.identity.start_of(segment), &buffer).next().is_some()
            });
            self.files.extend(found.map(|segment| (segment, file)));
            self.unfit.extend(found.filter(|_| len != self.segment_bytes.into()));
        }
        Ok(())
    }

    /// If a segment has no file, it gets the number that no other can have. That reads as one hole.
    fn do_without(&mut self, segment: u64, files: &[(u64, u64)]) -> Result<(), Error> {
        if let Entry::Vacant(missing) = self.files.entry(segment) {
            missing.insert(segment);
            self.unfit.insert(segment);
        }
        if self.unfit.len() > files.len() {
            damaged("most of its files are missing")
        } else {
            Ok(())
        }
    }

    /// A file that cannot be read today may yet turn out to be that segment, and the last copy.
    fn may_hold_missing_segment(&self, file: u64) -> bool {
        let is_known = self.files.values().any(|&it| it == file);
        !is_known && self.unfit.last().is_some_and(|&segment| file <= segment)
    }

    /// Makes a file for the log to go on in, if this segment is beyond all that it has.
    fn extend_to(
        &mut self,
        storage: &mut impl Storage,
        segment: u64,
        files: &[(u64, u64)],
    ) -> Result<(), Error> {
        if self.files.range(segment..).next().is_some() || files.iter().any(|it| it.0 == segment) {
            return Ok(());
        }
        let Self { format, identity, segment_bytes, marks, .. } = *self;
        disk::create(
            storage,
            segment,
            Label { format, identity, segment, segment_bytes, marks },
            false,
        )?;
        self.files.insert(segment, segment);
        Ok(())
    }

    /// Makes a segment whole from its mirror, on the disk and in `bytes`. False unless that leaves no
    /// frame missing.
    fn mend(
        &mut self,
        storage: &mut impl Storage,
        segment: u64,
        bytes: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let Self { format, identity, segment_bytes, marks: Marks { floor, .. }, .. } = *self;
        if !identity.is_keyed(segment) || !self.files.contains_key(&(segment + 1)) {
            return Ok(false);
        }
        let (file, is_unfit) = (self.file(segment)?, self.unfit.contains(&segment));
        // A file that is cut short is made anew, so the mirror must have all that it has.
        let mut merged = if is_unfit { vec![0; bytes.len()] } else { bytes.clone() };
        let mut mirror = Vec::new();
        let lost_pages = self.read(storage, segment + 1, &mut mirror)?;
        let is_whole =
            match mirror::merge(identity, identity.start_of(segment), &mut merged, &mirror) {
                End::Sealed => true,
                End::Mirrored(end) => {
                    // After a seal, the next segment's first force may have torn the mirror.
                    let has_seal =
                        |bytes: &[u8]| self.headers(end, bytes).any(|header| header.is_seal());
                    !has_seal(bytes)
                        && !has_seal(&mirror)
                        && !self.goes_on_at(storage, end, &mirror, &lost_pages)?
                        && !self.vouches_for(end, segment, &mirror)
                }
                End::Unmirrored(_) => false,
            };
        if !is_whole {
            return Ok(false);
        } else if is_unfit {
            self.make_anew(storage, segment)?;
        }
        // The label comes last, so that a start which follows a crash comes here again.
        write_durably(storage, file, 0, &merged)?;
        if Label::decode(merged.first_chunk().expect("it is longer than a label"))?.is_none() {
            let marks = Marks { floor, restart_point: floor, ..Marks::default() };
            let label = Label { format, identity, segment, segment_bytes, marks }.encode();
            write_durably(storage, file, 0, &label)?;
            merged[..label.len()].copy_from_slice(&label);
        }
        self.unfit.remove(&segment);
        *bytes = merged;
        Ok(true)
    }

    /// Replaces a segment's file with one of zeros. On a full disk that takes the room of the old one,
    /// and of a spare if need be. The old one stays if the disk says that this is not enough.
    fn make_anew(&mut self, storage: &mut impl Storage, segment: u64) -> Result<(), Error> {
        let file = self.file(segment)?;
        let len = storage.list()?.into_iter().find(|it| it.0 == file).map_or(0, |it| it.1);
        let lacking = u64::from(self.segment_bytes).saturating_sub(len);
        for needs_spare in [false, true] {
            if needs_spare && !self.give_up_spare(storage, segment + 1)? {
                break;
            } else if storage.free_bytes().is_none_or(|it| it >= lacking) {
                disk::remove_if_present(storage, file)?;
                match disk::create_blank(storage, file, self.segment_bytes) {
                    Err(error) if disk::is_full(&error) => {}
                    result => return Ok(result?),
                }
            }
        }
        Err(io::Error::from(io::ErrorKind::StorageFull).into())
    }

    /// Removes the last file, if it comes after this segment's and holds no frame.
    fn give_up_spare(&mut self, storage: &mut impl Storage, segment: u64) -> Result<bool, Error> {
        let Some((&last, &file)) = self.files.range(segment + 1..).next_back() else {
            return Ok(false);
        };
        let Self { format, identity, segment_bytes, marks, .. } = *self;
        let mut bytes = Vec::new();
        let lost_pages = self.read(storage, last, &mut bytes)?;
        let has_frames = |it| self.headers(identity.start_of(it), &bytes).next().is_some();
        let is_empty = lost_pages.is_empty() && !has_frames(last) && !has_frames(last - 1);
        if !is_empty || self.unfit.contains(&segment) {
            return Ok(false);
        }
        // Its label may be the only one with the latest marks.
        let label = Label { format, identity, segment, segment_bytes, marks };
        write_durably(storage, self.file(segment)?, 0, &label.encode())?;
        storage.remove(file)?;
        self.files.remove(&last);
        Ok(true)
    }

    /// Damage to the last forces looks like a torn tail, so `bytes` get whatever the mirror has beyond
    /// `stop`. False, and no change, if that shows that a frame which both lack had been durable, or if the
    /// mirror cannot be read there and the log has no end mark.
    fn complete_tail(
        &self,
        storage: &mut impl Storage,
        stop: Position,
        bytes: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let Position { segment, offset } = stop;
        let is_marked = |at: Position| {
            !self.is_mirrored
                || bytes[at.offset as usize..].starts_with(&self.identity.end_mark(at))
        };
        if !self.identity.is_keyed(segment) || self.files.range(segment + 1..).next().is_none() {
            return Ok(true);
        } else if !self.files.contains_key(&(segment + 1)) {
            // A segment that has had no force still begins with the mirror of the one before.
            let is_unused = stop == self.identity.start_of(segment)
                && !bytes[offset as usize..].starts_with(&[0; HEADER_BYTES as usize]);
            return Ok(is_unused || is_marked(stop));
        }
        let (mut merged, mut mirror) = (bytes.clone(), Vec::new());
        let lost_pages = self.read(storage, segment + 1, &mut mirror)?;
        match mirror::merge(self.identity, stop, &mut merged, &mirror) {
            // A start writes only its last segment again.
            End::Sealed => {
                write_durably(storage, self.file(segment)?, offset, &merged[offset as usize..])?
            }
            End::Mirrored(end) | End::Unmirrored(end) => {
                let is_hidden =
                    [&bytes[..], &mirror].iter().any(|it| self.hide_frame(&lost_pages, end, it));
                if self.vouches_for(end, segment, &mirror)
                    || is_hidden && !is_marked(stop) && !is_marked(end)
                {
                    return Ok(false);
                }
            }
        }
        *bytes = merged;
        Ok(true)
    }

    /// Whether frames are missing where a replay of these bytes has stopped.
    fn is_damaged_at(
        &self,
        storage: &mut impl Storage,
        stop: Position,
        bytes: &[u8],
        lost_pages: &[u32],
    ) -> Result<bool, Error> {
        Ok(self.unfit.contains(&stop.segment)
            || self.goes_on_at(storage, stop, bytes, lost_pages)?)
    }

    /// Whether a frame at this place of these bytes is known to have been durable, or cannot be read.
    fn goes_on_at(
        &self,
        storage: &mut impl Storage,
        stop: Position,
        bytes: &[u8],
        lost_pages: &[u32],
    ) -> Result<bool, Error> {
        Ok(stop < self.marks.durable && !planted!("durable-end-ignored")
            || self.hide_frame(lost_pages, stop, bytes) && !planted!("unreadable-end-ignored")
            || self.is_vouched_for(storage, stop)?)
    }

    /// Whether any of these pages holds a part of the frame at this place of these bytes.
    fn hide_frame(&self, pages: &[u32], at: Position, bytes: &[u8]) -> bool {
        let header = Header::decode(self.identity, at, &bytes[at.offset as usize..]);
        let frame_bytes =
            header.map_or(self.identity.header_bytes(at.segment), |it| it.frame_bytes());
        pages.iter().any(|&page| {
            page + PAGE_BYTES > at.offset && page.saturating_sub(at.offset) < frame_bytes
        })
    }

    /// The headers from `start` on, at whatever offsets.
    ///
    /// A stored value may look like a plain one, by design or by chance. So such a header needs its
    /// contents too, and in a segment that may hold no frame at all, only the first place counts.
    fn headers(&self, start: Position, bytes: &[u8]) -> impl Iterator<Item = Header> {
        let is_keyed = self.identity.is_keyed(start.segment);
        let is_searched = is_keyed || start > self.identity.start_of(start.segment);
        let end = if is_searched { self.segment_bytes } else { start.offset + 1 };
        // No header begins with four zeros, and most of a spare file has never been written.
        let is_used = |page: &[u8]| page != [0; PAGE_BYTES as usize];
        let pages = bytes.chunks(PAGE_BYTES as usize).rposition(is_used).map_or(0, |last| last + 1);
        (start.offset..end.min(PAGE_BYTES.saturating_mul(pages as u32))).filter_map(move |offset| {
            let rest = &bytes[offset as usize..];
            let header = Header::decode(self.identity, Position { offset, ..start }, rest)?;
            (is_keyed || !is_searched || header.contents(rest).is_some()).then_some(header)
        })
    }

    fn file(&self, segment: u64) -> Result<u64, Error> {
        match self.files.get(&segment) {
            Some(&file) => Ok(file),
            None => damaged(format!("segment {segment} is missing or cut short")),
        }
    }

    /// Returns the offsets of the pages that could not be read.
    fn read(
        &self,
        storage: &mut impl Storage,
        segment: u64,
        buffer: &mut Vec<u8>,
    ) -> Result<Vec<u32>, Error> {
        buffer.resize(self.segment_bytes as usize, 0);
        Ok(read_what_is_left(storage, self.file(segment)?, buffer)?)
    }

    fn is_vouched_for(&self, storage: &mut impl Storage, end: Position) -> Result<bool, Error> {
        let mut buffer = Vec::new();
        for &segment in self.files.keys().filter(|&&segment| segment >= end.segment) {
            self.read(storage, segment, &mut buffer)?;
            // The first force after a seal may have reached only its mirror.
            let is_next_mirror = segment == end.segment + 2 && self.identity.is_keyed(segment - 1);
            if self.vouches_for(end, segment, &buffer)
                || is_next_mirror && self.vouches_for(end, segment - 1, &buffer)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn vouches_for(&self, end: Position, segment: u64, bytes: &[u8]) -> bool {
        // The header at the end itself vouches for nothing beyond it.
        let beyond_end = Position { offset: end.offset + 1, ..end };
        let mut headers = self.headers(beyond_end.max(self.identity.start_of(segment)), bytes);
        headers.any(|header| Position { segment, offset: header.durable_offset } > end)
    }

    /// Makes the log durable as it was found, and returns its files, spares included. Whatever was
    /// under way is written again, because after a failed fsync the page cache shows bytes that no
    /// later fsync would save. `last` is the last segment as it was replayed: a second read might fail
    /// for once, and zeros would then replace frames that are intact. For the same reason the pages
    /// before `end` that could not be read stay as they are.
    fn settle(
        &self,
        storage: &mut impl Storage,
        end: Position,
        last: &mut [u8],
        mut lost_pages: Vec<u32>,
        is_mirrored: bool,
    ) -> Result<VecDeque<u64>, Error> {
        // A backlog that the crash took may have left many more spares, and no chore removes those.
        let kept: Vec<_> = (self.marks.floor..=end.segment + SPARES_MAX)
            .map_while(|segment| Some((segment, *self.files.get(&segment)?)))
            .collect();
        let Self { format, identity, segment_bytes, marks, .. } = *self;
        let label = |segment: u64| {
            let is_vacant =
                is_mirrored && segment > end.segment && end <= identity.start_of(segment - 1);
            Label { format, identity, segment, segment_bytes, marks }.encode_for_spare(is_vacant)
        };
        let follows_seal =
            end.segment > self.marks.floor && !self.unfit.contains(&(end.segment - 1));
        if end == self.identity.start_of(end.segment) && follows_seal {
            let (file, mut buffer) = (self.file(end.segment - 1)?, Vec::new());
            let unread = self.read(storage, end.segment - 1, &mut buffer)?;
            write_around(storage, file, &buffer, &unread)?;
            // The zeros may replace a part of that segment's mirror, whose rest must not pass for all of it.
            if is_mirrored && identity.is_keyed(end.segment - 1) && !lost_pages.contains(&0) {
                last[..LABEL_BYTES as usize].copy_from_slice(&label(end.segment));
                write_durably(storage, self.file(end.segment)?, 0, &last[..LABEL_BYTES as usize])?;
            }
        }
        // Zeros replace the torn tail, whose pieces might otherwise line up with future frames.
        if planted!("start-reads-twice") {
            read_what_is_left(storage, self.file(end.segment)?, last)?;
        }
        last[end.offset as usize..].fill(0);
        if is_mirrored && identity.is_keyed(end.segment) {
            let mark = identity.end_mark(end);
            last[end.offset as usize..][..mark.len()].copy_from_slice(&mark);
        }
        lost_pages.retain(|&page| page < end.offset);
        write_around(storage, self.file(end.segment)?, last, &lost_pages)?;
        // The last force may have reached only one of the two.
        if let Some(&mirror) = self.files.get(&(end.segment + 1))
            && is_mirrored
            && identity.is_keyed(end.segment)
        {
            let label = label(end.segment + 1);
            last[..label.len()].copy_from_slice(&label);
            write_around(storage, mirror, last, &lost_pages)?;
        }
        // To write a part of a page, the kernel would have to read the rest.
        let first = end.segment + u64::from(lost_pages.contains(&0));
        for &(segment, file) in kept.iter().filter(|(segment, _)| *segment >= first) {
            write_durably(storage, file, 0, &label(segment))?;
        }
        Ok(kept.into_iter().map(|(_, file)| file).collect())
    }

    /// Makes the file after the last segment, with the frames of that.
    fn make_mirror(
        &self,
        storage: &mut impl Storage,
        end: Position,
        last: &[u8],
    ) -> Result<u64, Error> {
        let Self { format, identity, segment_bytes, marks, .. } = *self;
        let segment = end.segment + 1;
        disk::create_blank(storage, segment, segment_bytes)?;
        // The label comes last, so that a part of the frames never passes for all.
        let frames = &last[LABEL_BYTES as usize..end.offset as usize];
        write_durably(storage, segment, LABEL_BYTES, frames)?;
        let label = Label { format, identity, segment, segment_bytes, marks };
        write_durably(storage, segment, 0, &label.encode_for_spare(frames.is_empty()))?;
        Ok(segment)
    }
}

/// Writes a whole segment durably, but for the pages at these offsets.
fn write_around(
    storage: &mut impl Storage,
    file: u64,
    bytes: &[u8],
    pages: &[u32],
) -> Result<(), Error> {
    let mut from = 0;
    for until in pages.iter().map(|&page| page as usize).chain([bytes.len()]) {
        if from < until {
            write_durably(storage, file, from as u32, &bytes[from..until])?;
        }
        from = until + PAGE_BYTES as usize;
    }
    Ok(())
}

/// Replaces whatever the disk holds with a log of these frames.
pub fn erase(
    storage: &mut impl Storage,
    format: u32,
    identity: Identity,
    segment_bytes: u32,
    frames: impl IntoIterator<Item: AsRef<[u8]>>,
) -> Result<(Found, Vec<Location>), Error> {
    let files = storage.list()?;
    if files.iter().all(|&(file, _)| file != ERASE_MARKER) {
        storage.create(ERASE_MARKER, 0)?;
    }
    for (file, _) in files.into_iter().filter(|&(file, _)| file != ERASE_MARKER) {
        storage.remove(file)?;
    }
    let marks = Marks { floor: FIRST_SEGMENT, restart_point: FIRST_SEGMENT, ..Marks::default() };
    let mut write = |Batch { start: Position { segment, offset }, bytes, .. }| {
        disk::create(
            storage,
            segment,
            Label { format, identity, segment, segment_bytes, marks },
            false,
        )?;
        write_durably(storage, segment, offset, &bytes)
    };
    let mut open = Batch::new(identity, identity.start_of(FIRST_SEGMENT));
    let mut locations = Vec::new();
    for frame in frames {
        let frame = frame.as_ref();
        if !open.has_room(frame, segment_bytes) {
            let next = open.successor();
            assert!(next.has_room(frame, segment_bytes), "a frame is longer than a segment");
            open.seal();
            write(std::mem::replace(&mut open, next))?;
        }
        locations.push(open.push(frame));
    }
    let end = open.end();
    write(open)?;
    storage.remove(ERASE_MARKER)?;

    let files = (FIRST_SEGMENT..=end.segment).collect();
    let segments = Segments::new(format, identity, segment_bytes, marks, files, None);
    let last_frame = locations.last().copied().unwrap_or_default();
    Ok((Found { segments, marks, end, last_frame, has_skipped: false }, locations))
}
