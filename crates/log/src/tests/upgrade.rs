//! Logs that version 4 wrote.

use super::{
    damage::{forgery, store_and_release},
    *,
};

#[test]
fn a_plain_log_goes_on_as_a_keyed_one_whatever_fails_meanwhile() {
    fail_everywhere(Rig::plain);
}

#[test]
fn a_plain_log_gets_no_more_plain_frames_and_its_old_ones_can_be_read() {
    let mut rig = with_restart_point_in(Rig::plain(0));
    assert_eq!(naming(&mut rig.disk).unwrap(), Naming::Unnamed);
    rig.restart().unwrap();
    assert_eq!(naming(&mut rig.disk).unwrap(), Naming::Named);
    let frame = rig.force(10);
    assert_eq!((frame.segment, frame.offset), (6, LABEL_BYTES));
    rig.read(rig.appended.keys().copied().collect());
    rig.settle();
    assert!(rig.reads.is_empty());
    rig.restart().unwrap();
}

#[test]
fn headers_that_were_forged_into_the_spares_of_a_plain_log_do_not_make_it_count_as_damaged() {
    let mut rig = Rig::plain(0);
    let value = forgery(&rig, Identity::PLAIN);
    store_and_release(&mut rig, value);
    rig.restart().unwrap();
}

#[test]
fn a_flipped_bit_before_the_last_batch_of_a_plain_log_is_damage() {
    let mut rig = with_restart_point_in(Rig::plain(0));
    rig.force(10);
    for frame in rig.appended.keys().rev().skip(1) {
        for offset in [0, 15, 50] {
            let mut disk = rig.disk.clone();
            disk.flip_bit(frame.segment, u64::from(frame.offset + offset), 0);
            assert!(is_damaged(&disk), "{frame:?}");
        }
    }
}
