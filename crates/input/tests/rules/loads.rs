//! Loads count whole, vouch for their own rows, and start no debt.

use xorcast_input::*;

use crate::commands::*;

fn load(files: Vec<Delivery>) -> Command {
    intake(Intake::Load { files, by: Stamp::default() })
}

#[test]
fn a_load_makes_its_windows_whole_unless_a_source_owes_them() {
    let mut state = after([load(vec![spooled("@load", 1, &[nth(1)]), spooled("@load", 2, &[nth(3)])])]);
    let whole = |state: &State| [0, 1, 2, 3, 4].map(|it| state.wholeness(TABLE, nth(it), true).is_whole());
    assert_eq!(whole(&state), [false, true, true, true, false]);
    apply(&mut state, [receipt(nth(3), &[])]);
    assert_eq!(whole(&state), [false, false, false, true, false]);
}

#[test]
fn one_file_that_is_refused_keeps_all_from_counting() {
    let (mut state, swept) = (after([]), Delivery { stored_after: 0, ..spooled("@load", 2, &[NEXT]) });
    assert_eq!(state.apply(load(vec![spooled("@load", 1, &[WINDOW]), swept])), Err(Refusal::Swept));
    assert_eq!(state.windows(TABLE, None, 9, true), []);
}

#[test]
fn a_file_that_a_load_has_twice_counts_once() {
    let state = after([load(vec![spooled("@load", 1, &[WINDOW]); 2])]);
    assert_eq!(rows(&state), [5]);
}
