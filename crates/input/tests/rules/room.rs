//! What bounds the windows and files that a table keeps in every voter.

use xorcast_input::*;
use xorcast_model::cbor;

use crate::commands::*;

#[test]
fn known_issue_nothing_bounds_the_windows_of_many_narrow_files_together() {
    let narrow = WIDE_WINDOWS_MIN as i64 - 1;
    let file = |number: i64| {
        let windows = Vec::from_iter((number * narrow..(number + 1) * narrow).map(nth));
        deliver(spooled("@north", 1_000_000 * (number as u64 + 1), &windows))
    };
    let [few, many] = [10, 40].map(|files| after((0..files).map(file)));
    assert!(cbor::encode(&*many).len() > 3 * cbor::encode(&*few).len());
    assert_eq!(many.room_for_wide_writes(TABLE), WIDE_PARTS_MAX);
}

/// The soak run allows a voter 3 kB for a result, which may stand for any number of files.
#[test]
fn known_issue_the_files_of_an_expired_window_take_more_room_than_the_soak_allows_a_result() {
    let bytes_with = |files: u64| {
        let spooled = (1..=files).map(|id| spool(id, &[WINDOW]));
        let named = receipt(WINDOW, &Vec::from_iter(1..=files));
        let state = after(spooled.chain([named, expire(0), expire(1 << 40)]));
        assert!(by_hand(&state).is_expired);
        cbor::encode(&*state).len()
    };
    assert!(bytes_with(101) > bytes_with(1) + 3_000);
}
