//! A file of two windows has a set-aside row, and comes again after the first has expired.

use xorcast_input::*;
use xorcast_model::Window;

use crate::commands::*;

fn counted_in(windows: &[Window]) -> u64 {
    let file = || Delivery { set_aside_rows: 1, ..spooled(Source::SPOOL, 1, &[WINDOW, NEXT]) };
    let mut state = after([deliver(file()), expire(0), age(1 << 40, Some(1), [(TABLE.into(), [NEXT].into())].into())]);
    assert!(state.wholeness(TABLE, WINDOW, true).is_expired);
    apply(&mut state, [deliver(file())]);
    pin_all(&mut state, windows, &[]).reading.set_aside_rows
}

#[test]
fn it_counts_once_in_the_second() {
    assert_eq!(counted_in(&[NEXT]), 1);
}

#[test]
fn it_counts_once_in_both_together() {
    assert_eq!(counted_in(&[WINDOW, NEXT]), 1);
}

/// Two files overlap, and come again. Gives the counts of all four windows, the first, the middle two and the last.
fn counted_after_expiry_of_all_but(spared: &[i64]) -> [u64; 4] {
    let all = [0, 1, 2, 3].map(nth);
    let file =
        |id, windows, set_aside_rows| deliver(Delivery { set_aside_rows, ..spooled(Source::SPOOL, id, windows) });
    let files = || [file(1, &all[..3], 1), file(2, &all[1..], 10)];
    let expiry = age(1 << 40, Some(1), [(TABLE.into(), spared.iter().copied().map(nth).collect())].into());
    let mut state = after(files().into_iter().chain([expire(0), expiry]).chain(files()));
    [&all[..], &all[..1], &all[1..3], &all[3..]].map(|it| pin_all(&mut state, it, &[]).reading.set_aside_rows)
}

#[test]
fn those_of_overlapping_files_count_once_however_many_windows_have_expired() {
    for spared in [&[1, 2, 3][..], &[2, 3], &[3], &[], &[0, 1, 3]] {
        assert_eq!(counted_after_expiry_of_all_but(spared), [11, 1, 11, 10], "{spared:?}");
    }
}

/// So a job over several such windows does not give the count.
#[test]
fn they_are_miscounted_if_a_window_expires_before_one_that_only_some_of_its_files_have() {
    assert_eq!(counted_after_expiry_of_all_but(&[0, 2, 3]), [1, 1, 0, 10]);
}
