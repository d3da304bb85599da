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
fn known_issue_it_is_not_counted_in_both_together() {
    assert_eq!(counted_in(&[WINDOW, NEXT]), 0);
}
