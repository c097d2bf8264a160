//! What is taken for damage, and what is not.

use super::*;

/// The contents of a segment's first frame, with the headers that a client would expect segments to
/// come to have at those places. `guess` is what it believes of the log.
pub fn forgery(rig: &Rig, guess: Identity) -> Bytes {
    let first = rig.log.segments.identity().start_of(1);
    let (mut offset, mut bytes) = (first.offset + rig.log.open.header_bytes(), Vec::new());
    for segment in (1..=30).cycle().take(150) {
        let mut batch = Batch::new(guess, Position { segment, offset });
        batch.push(&[]);
        batch.vouch_only_for(guess.start_of(segment).offset);
        offset = batch.end().offset;
        bytes.extend(batch.bytes);
    }
    bytes.into()
}

/// Stores the value in one segment after another, so that the spares still hold it.
pub fn store_and_release(rig: &mut Rig, value: Bytes) {
    for _ in 0..10 {
        let frame = rig.append_bytes(value.clone());
        rig.release_below(frame.segment);
        rig.settle();
    }
}

#[test]
fn stored_values_that_look_like_headers_do_not_make_a_sound_log_count_as_damaged() {
    for guess in [Identity::PLAIN, Identity::default()] {
        let mut rig = Rig::new(0);
        let value = forgery(&rig, guess);
        store_and_release(&mut rig, value);
        rig.restart().unwrap();
    }
    // The forgery is good but for the salt.
    let mut rig = Rig::new(0);
    let value = forgery(&rig, rig.log.segments.identity());
    store_and_release(&mut rig, value);
    assert!(is_damaged(&rig.disk));
}

#[test]
fn a_file_of_another_cluster_is_refused_and_nothing_is_changed() {
    let ours = three_segments();
    let theirs = Rig::with(0, Config { cluster: 7, ..config() });
    let mut label = [0; LABEL_BYTES as usize];
    theirs.disk.clone().read(1, 0, &mut label).unwrap();
    let mut mixed = ours.disk.clone();
    mixed.write(2, 0, &label).unwrap();
    for mut disk in [theirs.disk, mixed] {
        let files = disk.list().unwrap();
        assert!(matches!(recover(&mut disk), Err(Error::Unusable(why)) if why.contains("cluster")));
        assert_eq!(disk.list().unwrap(), files);
    }
}

#[test]
fn once_the_log_has_rested_the_loss_of_its_last_batches_is_damage() {
    let mut rig = three_segments();
    let last = Vec::from_iter((0..5).map(|_| rig.force(10)));
    rig.rest();
    assert_eq!(rig.log.mark_at(), None, "a label calls for no other");
    // A start writes the labels again.
    for _ in 0..2 {
        for frame in &last {
            let mut disk = rig.disk.clone();
            let zeros = vec![0; (SEGMENT_BYTES - frame.offset) as usize];
            disk.write(frame.segment, frame.offset.into(), &zeros).unwrap();
            assert!(is_damaged(&disk));
        }
        rig.restart().unwrap();
    }
}

#[test]
fn a_log_without_a_mirror_notices_the_loss_of_its_rested_end_without_any_spare() {
    for capacity in [None, Some(SEGMENT_BYTES.into())] {
        let mut rig = Rig::new(0);
        rig.disk.set_capacity(capacity);
        let last = rig.force(100);
        rig.rest();
        rig.files().into_iter().skip(1).for_each(|spare| rig.disk.remove(spare).unwrap());
        assert!(!is_damaged(&rig.disk));
        rig.disk.write(last.segment, last.offset.into(), &[0; 120]).unwrap();
        assert!(is_damaged(&rig.disk));
    }
}

#[test]
fn a_log_that_is_put_to_rest_names_its_end_at_once() {
    let mut rig = three_segments();
    while !rig.log.hurry_to_rest() {
        rig.settle();
    }
    let last = rig.last_appended();
    rig.disk.flip_bit(last.segment, u64::from(last.offset) + 50, 0);
    assert!(is_damaged(&rig.disk));
}

#[test]
fn an_unreadable_page_is_damage_only_if_it_may_have_held_a_frame() {
    let config = Config { segment_bytes: 4 * PAGE_BYTES, ..config() };
    let mut rig = Rig::with(0, config);
    rig.force(PAGE_BYTES as usize);
    for (file, page) in (1..=3).flat_map(|file| (0..4).map(move |page| (file, page))) {
        let mut disk = rig.disk.clone();
        disk.lose_sector(file, u64::from(page * PAGE_BYTES));
        assert_eq!(is_damaged(&disk), file == 1 && page < 2, "page {page} of file {file}");
    }
}

/// A disk whose bytes are intact, but which fails the reads that this picks by their file and range.
struct Flaky<F>(MemoryStorage, F);

impl<F: FnMut(u64, std::ops::Range<u64>) -> bool> Storage for Flaky<F> {
    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        if self.1(file, offset..offset + buffer.len() as u64) {
            return Err(std::io::ErrorKind::InvalidData.into());
        }
        self.0.read(file, offset, buffer)
    }

    fn list(&mut self) -> std::io::Result<Vec<(u64, u64)>> {
        self.0.list()
    }

    fn create(&mut self, file: u64, len: u64) -> std::io::Result<()> {
        self.0.create(file, len)
    }

    fn remove(&mut self, file: u64) -> std::io::Result<()> {
        self.0.remove(file)
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write(file, offset, bytes)
    }

    fn sync(&mut self, file: u64) -> std::io::Result<()> {
        self.0.sync(file)
    }
}

#[test]
fn a_read_that_fails_for_a_moment_during_a_start_destroys_nothing() {
    // After an upgrade the log ends at the start of a segment.
    let mut upgraded = Rig::plain(0);
    upgraded.force(1000);
    upgraded.restart().unwrap();
    upgraded.log.sync();
    upgraded.settle();
    for rig in [three_segments(), upgraded] {
        for reads in 0..20 {
            // So many reads succeed, and the next two fail.
            let mut left = reads;
            let mut disk = Flaky(rig.disk.clone(), |_, _| {
                left -= 1;
                (-2..0).contains(&left)
            });
            SharedLog::recover(config(), &mut disk, Start::Floor, |_, _| {}).unwrap();
            let (_, condition, frames) = recover(&mut disk.0).unwrap();
            assert!(condition == Condition::Sound && frames == rig.appended, "after {reads} reads");
        }
    }
}

#[test]
fn a_start_from_the_last_save_leaves_alone_the_pages_that_it_cannot_read() {
    let config = Config { segment_bytes: 8 * PAGE_BYTES, ..config() };
    let mut rig = Rig::with(0, config);
    rig.force(3 * PAGE_BYTES as usize);
    let save = rig.log.begin_save();
    rig.append(10);
    rig.log.end_save(save);
    while !rig.log.hurry_to_rest() {
        rig.settle();
    }
    for page in 0..3 {
        let bad = u64::from(page * PAGE_BYTES);
        let is_bad = |file, range: std::ops::Range<u64>| file == 1 && range.contains(&bad);
        let mut disk = Flaky(rig.disk.clone(), is_bad);
        let (_, condition) =
            SharedLog::recover(config, &mut disk, Start::LastSave, |_, _| {}).unwrap();
        assert_eq!(condition, Condition::Sound);
        let (_, condition, frames) = recover(&mut disk.0).unwrap();
        assert!(condition == Condition::Sound && frames == rig.appended, "page {page} is gone");
    }
}

#[test]
fn an_unreadable_page_is_damage_even_if_nothing_vouches_for_its_frames() {
    let mut rig = Rig::with(0, Config { segment_bytes: 4 * PAGE_BYTES, ..config() });
    rig.force(10);
    rig.force(PAGE_BYTES as usize);
    let mut torn = rig.disk.clone();
    torn.flip_bit(1, PAGE_BYTES.into(), 0);
    rig.disk.lose_sector(1, PAGE_BYTES.into());
    assert_eq!([&torn, &rig.disk].map(is_damaged), [false, true]);
}
