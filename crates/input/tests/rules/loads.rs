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

/// As a box lists it: in entries of a few windows each, the newest first.
fn in_entries(file: &Delivery, parts_per_entry: usize) -> Vec<Delivery> {
    let (mut listed_from, blank) = (None, Delivery { parts: Vec::new(), ..file.clone() });
    let entry = |parts: &[(xorcast_model::Window, File)]| Delivery {
        parts: parts.to_vec(),
        listed_from: listed_from.replace(parts[0].0),
        is_complete: parts[0].0 == file.parts[0].0,
        ..blank.clone()
    };
    file.parts.rchunks(parts_per_entry).map(entry).collect()
}

/// This thread's, which a busy machine does not stretch.
fn cpu_ns() -> u64 {
    std::fs::read_to_string("/proc/thread-self/schedstat").unwrap().split(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_year_in_one_file_costs_about_as_much_as_in_many() {
    let cost = |windows_per_file: usize| {
        let file = |(id, windows)| {
            let mut entries = in_entries(&spooled("@load", id, windows), 256);
            for entry in &mut entries {
                let shared = object(entry.parts[0].0.start_unix_s as u64);
                entry.parts.iter_mut().for_each(|(_, part)| part.objects = vec![shared.clone()]);
            }
            entries
        };
        let year = Vec::from_iter((0..35_040).map(nth));
        let command = load((1..).zip(year.chunks(windows_per_file)).flat_map(file).collect());
        let began_ns = cpu_ns();
        assert!(after([command]).wholeness(TABLE, WINDOW, true).is_whole());
        cpu_ns() - began_ns
    };
    let (one, many) = (cost(35_040), cost(256));
    assert!(one < 5 * many, "{one} ns against {many}");
}

#[test]
fn an_empty_window_between_loads_gets_a_result_unless_one_of_them_is_withdrawn() {
    let mut state = after([load(vec![spooled("@load", 1, &[nth(1)])]), load(vec![spooled("@load", 2, &[nth(3)])])]);
    assert!(state.wholeness(TABLE, NEXT, true).is_whole() && state.window(TABLE, NEXT).is_vouched_for);
    assert_eq!(state.last_begun(TABLE, nth(0)..nth(3)), Some(NEXT));
    apply(&mut state, [withdraw("1.csv")]);
    assert!(state.wholeness(TABLE, NEXT, true).is_sourceless);
}

#[test]
fn an_expired_window_is_filled_again_by_all_its_files_but_a_withdrawn_one() {
    let files = |ids: &[u64]| load(ids.iter().map(|&id| spooled("@load", id, &[WINDOW])).collect());
    let mut state = after([files(&[1, 2, 3]), expire(0), expire(2_000_000), files(&[1, 2]), withdraw("1.csv")]);
    assert_eq!(lacks_after(&mut state, dismiss()), "expired");
    assert_eq!(lacks_after(&mut state, files(&[3])), "");
}

#[test]
fn expired_history_with_a_key_is_filled_again_from_a_new_export_on_an_operators_word() {
    let export = |id| load(vec![spooled("@load", id, &[WINDOW])]);
    let mut state = after([export(1), expire(0), expire(2_000_000), export(2)]);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    assert_eq!(lacks_after(&mut state, dismiss()), "expired");
    assert_eq!(lacks_after(&mut state, crate::debts::declare_lost("@load", WINDOW)), "");
}

#[test]
fn a_load_vouches_for_its_own_window_only_while_that_has_rows() {
    let files = |ids: &[u64]| load(ids.iter().map(|&id| spooled("@load", id, &[WINDOW])).collect());
    let mut state = after([files(&[1, 2]), withdraw("1.csv")]);
    assert!(state.wholeness(TABLE, WINDOW, true).is_whole());
    apply(&mut state, [withdraw("2.csv")]);
    assert!(state.wholeness(TABLE, WINDOW, true).is_sourceless);
    apply(&mut state, [files(&[3])]);
    assert!(state.wholeness(TABLE, WINDOW, true).is_whole());
}
