//! What bounds the windows that a table keeps in every voter.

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
