//! Loads count whole, vouch for their own rows, and owe a file only in place of one that is withdrawn.

use xorcast_input::*;

use crate::commands::*;

pub fn load(files: Vec<Delivery>) -> Command {
    intake(Intake::Load { files, by: Stamp::default() })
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

pub fn loaded(id: u64, windows: &[i64]) -> Delivery {
    spooled("@load", id, &Vec::from_iter(windows.iter().copied().map(nth)))
}

pub fn whole(state: &State) -> Vec<i64> {
    (0..40).filter(|&it| state.wholeness(TABLE, nth(it), true).is_whole()).collect()
}

pub fn withdraw_loaded(id: u64, window: i64) -> Command {
    let (whom, file) = (Whom::Source(Source::named("@load")), format!("{id}.csv"));
    intake(Intake::Withdraw { whom, window: nth(window), file, by: Stamp::default() })
}

pub fn vouch(from: i64, to: i64) -> Command {
    intake(Intake::VouchForSpan { span: nth(from)..nth(to), by: Stamp::default() })
}

pub fn gaps(state: &State) -> Vec<(i64, i64)> {
    state.gaps_of_loads(TABLE).iter().rev().map(|it| (it.start.start_unix_s / 900, it.end.start_unix_s / 900)).collect()
}

pub fn of_rows(mut file: Delivery, rows: u64) -> Command {
    file.parts.iter_mut().for_each(|(_, part)| part.rows = rows);
    load(vec![file])
}

pub fn named(mut file: Delivery, name: &str) -> Delivery {
    file.parts.iter_mut().for_each(|(_, part)| part.name = Label::new(name, file.sha256).to_string());
    file
}

#[test]
fn the_windows_of_a_load_that_never_came_wait_for_it_or_for_an_operator() {
    let state = after([load(vec![loaded(1, &[1, 2])]), load(vec![loaded(3, &[5, 6])])]);
    assert_eq!((whole(&state), state.last_begun(TABLE, nth(0)..nth(5))), (vec![1, 2, 5, 6], Some(nth(2))));
    assert_eq!([0, 4, 5].map(|it| state.gap_between_loads(TABLE, nth(it)..nth(9))), [Some(nth(3)), Some(nth(4)), None]);
    let declare = |window| {
        let whom = Whom::Source(Source::named("@load"));
        intake(Intake::DeclareLost { whom, window, before: nth(8), by: Stamp::default() })
    };
    for (command, expected, given_up) in [
        (load(vec![loaded(2, &[3, 4])]), vec![1, 2, 3, 4, 5, 6], vec![]),
        (declare(Some(nth(4))), vec![1, 2, 4, 5, 6], vec![4]),
        (declare(None), (1..7).collect(), vec![3, 4]),
    ] {
        let mut state = state.clone();
        apply(&mut state, [command]);
        assert_eq!((whole(&state), state.last_begun(TABLE, nth(0)..nth(5))), (expected, Some(nth(4))));
        assert!(state.window(TABLE, nth(4)).is_vouched_for || given_up.is_empty());
        assert_eq!(Vec::from_iter((0..9).filter(|&it| !state.given_up(TABLE, nth(it)).is_empty())), given_up);
    }
}

#[test]
fn a_load_that_is_written_off_leaves_its_windows_final() {
    let (windows, lost) = ([nth(1), nth(3)].into(), [object(1).id, object(101).id].into());
    let write_off = Intake::WriteOff { segment: Default::default(), windows, lost, by: Stamp::default() };
    let state = after([load(vec![loaded(1, &[1, 3])]), intake(write_off)]);
    assert_eq!((whole(&state), rows(&state)), (vec![1, 3], vec![0, 0]));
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
fn nothing_waits_for_a_withdrawn_file_whose_copy_stays() {
    let copy = Delivery { unpacked: Some(sha256(1)), ..loaded(2, &[1, 3]) };
    for id in [1, 2] {
        let state = after([load(vec![loaded(1, &[1, 3]), copy.clone()]), vouch(1, 4), withdraw_loaded(id, 1)]);
        assert_eq!(whole(&state), [1, 2, 3]);
    }
}

#[test]
fn a_loaded_file_of_which_a_window_was_lost_is_whole_again_once_it_is_loaded_again() {
    let mut state = after([load(vec![loaded(1, &[0, 1, 3])])]);
    let now = state.advance();
    state.input.lose(TABLE, &[WINDOW].into(), None, now);
    assert!(state.feeds(TABLE, nth(9), true)[0].shortfalls.len() == 3, "its withdrawal may be among what was lost");
    apply(&mut state, [load(vec![loaded(1, &[0, 1, 3])]), dismiss()]);
    assert_eq!(whole(&state), [0, 1, 3]);
}

#[test]
fn a_time_inside_a_loaded_window_is_no_gap() {
    let state = after([load(vec![loaded(1, &[0, 1, 2])])]);
    assert_eq!(state.gap_between_loads(TABLE, window_after(nth(0), 1)..nth(9)), None);
}

#[test]
fn nights_between_files_are_named_and_final_once_a_span_is_stated() {
    let day = |it: i64| loaded(it as u64 + 1, &Vec::from_iter(96 * it + 32..96 * it + 64));
    let mut state = after([load([0, 1, 2, 4].map(day).into())]);
    assert_eq!(gaps(&state), [(64, 128), (160, 224), (256, 416)]);
    apply(&mut state, [vouch(0, 96), vouch(96, 288), vouch(384, 480)]);
    assert_eq!((gaps(&state), whole(&state).len()), (vec![(288, 384)], 40));
    assert_eq!([9, 300, 999].map(|it| state.last_begun(TABLE, nth(-9)..nth(it))), [8, 287, 479].map(nth).map(Some));
    assert!(state.given_up(TABLE, nth(70)).is_empty());
}

#[test]
fn a_span_is_refused_if_it_has_no_window_or_reaches_far_ahead() {
    let mut state = after([load(vec![loaded(1, &[0])])]);
    assert_eq!(
        [(3, 3), (3, 1), (0, 98), (0, 97)].map(|it| state.apply(vouch(it.0, it.1)).is_ok()),
        [false, false, false, true]
    );
}

#[test]
fn a_stated_span_pays_for_no_later_withdrawal() {
    let mut state =
        after([load(vec![loaded(1, &[1]), loaded(2, &[3]), loaded(3, &[5])]), vouch(0, 7), withdraw_loaded(2, 3)]);
    assert_eq!((whole(&state), gaps(&state)), (vec![0, 1, 5, 6], vec![(2, 5)]));
    apply(&mut state, [vouch(2, 5)]);
    assert_eq!((whole(&state), gaps(&state)), (Vec::from_iter(0..7), vec![]));
}

#[test]
fn loads_can_be_given_up_behind_many_windows_of_a_stopped_collector() {
    let mut state = after([load(vec![loaded(1, &[0, 1]), loaded(2, &[4, 5])])]);
    let whom = Whom::Source(Source::named("@load"));
    let declare = intake(Intake::DeclareLost { whom, window: None, before: nth(99), by: Stamp::default() });
    apply(&mut state, (6..80).map(|it| receipt(nth(it), &[])).chain([stop_feeding(BOX, None), declare]));
    assert!(state.wholeness(TABLE, nth(2), true).is_whole());
}

pub fn give_up_all(source: &str) -> Command {
    let whom = Whom::Source(Source::named(source));
    intake(Intake::DeclareLost { whom, window: None, before: nth(12), by: Stamp::default() })
}

#[test]
fn a_copy_is_known_by_the_content_that_it_had_before_its_folder_became_a_column() {
    for (name, is_whole) in [("m=A/x.gz", false), ("m=B/x.gz", true)] {
        let mut state = after([load(vec![Delivery { unpacked: Some(sha256(8)), ..named(loaded(1, &[1]), "m=A/x") }])]);
        alter(&mut state);
        let (unpacked, former_contents) = (Some(sha256(9)), Some(vec![sha256(8)]));
        apply(&mut state, [load(vec![Delivery { unpacked, former_contents, ..named(loaded(2, &[1]), name) }])]);
        assert_eq!(by_hand(&state).is_whole(), is_whole);
    }
}

pub fn replacing(name: &str, files: Vec<Delivery>) -> Command {
    let load = Box::new(Intake::Load { files, by: Stamp::default() });
    intake(Intake::Replacement { load, replaced: vec![name.into()] })
}

fn give_up_window(source: &str, window: i64) -> Command {
    crate::debts::declare_lost(source, nth(window))
}

fn keep_rows(window: i64) -> Command {
    intake(Intake::Dismiss { window: nth(window), keep_rows: true, by: Stamp::default() })
}

fn in_debt(state: &State) -> Vec<i64> {
    let lacks = |it| state.wholeness(TABLE, nth(it), false).shortfalls;
    (0..40).filter(|&it| lacks(it).iter().any(|it| it.1.withdrawn_load.is_some())).collect()
}

fn refusal(state: &mut State, command: Command) -> String {
    state.apply(command).unwrap_err().to_string()
}

#[test]
fn a_load_vouches_for_no_empty_window_however_its_rows_are_spaced() {
    let mut state = after([load(vec![loaded(3, &[1, 4, 5])]), load(vec![loaded(1, &[0, 1]), loaded(2, &[7, 9])])]);
    assert_eq!((whole(&state), gaps(&state)), (vec![0, 1, 4, 5, 7, 9], vec![(2, 4), (6, 7), (8, 9)]));
    assert_eq!(state.windows_needed(TABLE, nth(3)..nth(9), nth(99)).unwrap().unloaded, Some(nth(3)));
    apply(&mut state, [receipt(nth(4), &[])]);
    assert_eq!(whole(&state), [4]);
}

#[test]
fn no_file_replaces_a_withdrawn_one_by_its_name_its_size_or_its_source() {
    let mut state = after([load(vec![loaded(1, &[1, 2]), loaded(2, &[1, 2])]), withdraw_loaded(1, 1)]);
    alter_to(&mut state, Traits { has_key: true, ..PLAIN });
    let packed = Delivery { unpacked: Some(sha256(2)), ..loaded(3, &[1, 2]) };
    for file in [packed, named(loaded(4, &[1, 2]), "1.csv"), named(loaded(5, &[1, 2]), "meter=2/day.csv")] {
        apply(&mut state, [of_rows(file, 5), dismiss()]);
        assert_eq!((whole(&state), in_debt(&state)), (vec![], vec![1, 2]));
    }
    let elsewhere = replacing("1.csv", vec![spooled("@south", 6, &[nth(1)])]);
    assert!(refusal(&mut state, elsewhere).contains("These are owed: \"1.csv\""));
    apply(&mut state, [replacing("1.csv", vec![loaded(6, &[1])]), replacing("1.csv", vec![loaded(6, &[1])])]);
    assert_eq!(whole(&state), [1, 2]);
    assert!(refusal(&mut state, replacing("2.csv", vec![loaded(7, &[1])])).contains("run `table withdraw` first"));
}

#[test]
fn a_replacement_vouches_only_for_its_own_rows_and_what_was_stated() {
    let withdrawn = [load(vec![loaded(1, &[0, 2, 4]), loaded(2, &[0, 4])]), withdraw_loaded(1, 0)];
    for (words, expected) in [(vec![], vec![0, 1, 4]), (vec![vouch(0, 5)], Vec::from_iter(0..5))] {
        let mended = replacing(&sha256(1).to_string()[..8], vec![loaded(3, &[0, 1])]);
        assert_eq!(whole(&after(words.into_iter().chain(withdrawn.clone()).chain([mended]))), expected);
    }
}

#[test]
fn each_of_two_withdrawn_namesakes_needs_its_own_word() {
    let withdraw = |id| {
        let (whom, file) = (Whom::Source(Source::named("@load")), sha256(id).to_string());
        intake(Intake::Withdraw { whom, window: nth(1), file, by: Stamp::default() })
    };
    let day = |id| named(loaded(id, &[1]), &format!("m={id}/day.csv"));
    let mut state = after([load(vec![day(1), day(2)]), withdraw(1), withdraw(2)]);
    assert!(refusal(&mut state, replacing("day.csv", vec![day(3)])).contains("give the digest of one"));
    apply(&mut state, [replacing("m=1/day.csv", vec![day(3)])]);
    assert_eq!(in_debt(&state), [1]);
    apply(&mut state, [replacing("day.csv", vec![day(4)])]);
    assert_eq!(whole(&state), [1]);
}

#[test]
fn a_withdrawn_load_is_owed_beside_a_collector_whose_own_files_need_only_a_receipt() {
    let collected = sent(BOX, "@north", 7).into_iter().chain([receipt_via(BOX, "@north", NEXT, &[])]);
    let mut state = after(collected.chain([vouch(0, 9), load(vec![loaded(1, &[1])])]));
    let (whom, file) = (Whom::Source(Source::named("@north")), "7.csv".into());
    assert_eq!(
        lacks_after(&mut state, intake(Intake::Withdraw { whom, window: WINDOW, file, by: Stamp::default() })),
        ""
    );
    let owed = lacks_after(&mut state, withdraw_loaded(1, 1));
    assert!(owed.contains("xorcast load --table readings --source @load --replaces"), "{owed}");
    let give_up = intake(Intake::GiveUp { before: nth(9), by: Stamp::default() });
    apply(&mut state, [give_up_all("@north"), give_up, receipt_via(BOX, "@north", WINDOW, &[])]);
    assert_eq!(in_debt(&state), [0, 1]);
    for (word, is_given_up) in [(vouch(1, 2), false), (give_up_all("@load"), true), (give_up_window("@load", 1), true)]
    {
        let mut state = state.clone();
        assert_eq!(lacks_after(&mut state, word), "");
        assert_eq!(state.given_up_sources(TABLE, WINDOW).contains_key(&Source::named("@load")), is_given_up);
    }
}

#[test]
fn a_collector_that_also_loads_owes_a_withdrawn_load() {
    let mut state = after([receipt_via(BOX, "@load", WINDOW, &[]), load(vec![loaded(1, &[1])]), withdraw_loaded(1, 1)]);
    apply(&mut state, [receipt_via(BOX, "@load", WINDOW, &[])]);
    assert_eq!(in_debt(&state), [1]);
}

#[test]
fn excusing_a_collector_excuses_no_load_from_before_its_time() {
    let history = load(vec![loaded(1, &[1, 2]), loaded(3, &[5, 6])]);
    for (first, expected) in [(5, vec![(3, 5)]), (6, vec![(3, 5)]), (9, vec![(3, 5), (7, 9)])] {
        let late_row = deliver(spooled("@north", 9, &[nth(3), nth(first)]));
        let collected = [late_row, receipt_via(BOX, "@north", nth(first), &[9]), give_up_all("@north")];
        let mut state = after([history.clone()].into_iter().chain(collected));
        assert_eq!(gaps(&state), expected);
        assert!(expected.into_iter().flat_map(|it| it.0..it.1).all(|it| !whole(&state).contains(&it)));
        apply(&mut state, [give_up_all("@load")]);
        assert_eq!(whole(&state), Vec::from_iter(0..12));
    }
}

#[test]
fn no_word_pays_for_a_later_withdrawal() {
    for word in [give_up_window("@load", 1), give_up_all("@load"), vouch(1, 2)] {
        let turned_up = [load(vec![loaded(1, &[0]), loaded(3, &[2])]), word.clone(), load(vec![loaded(2, &[1])])];
        let mut state = after(turned_up.into_iter().chain([withdraw_loaded(2, 1)]));
        assert_eq!((whole(&state), in_debt(&state)), (vec![0, 2], vec![1]));
        apply(&mut state, [word]);
        assert_eq!(whole(&state), [0, 1, 2]);
    }
}

#[test]
fn giving_up_loads_covers_no_later_gap() {
    let first = load(vec![loaded(1, &[3]), loaded(2, &[5])]);
    let state = after([first, give_up_all("@load"), load(vec![loaded(3, &[1]), loaded(4, &[7])])]);
    assert_eq!((whole(&state), gaps(&state)), (vec![1, 3, 4, 5, 7], vec![(2, 3), (6, 7)]));
}

#[test]
fn a_withdrawn_file_that_comes_again_pays_for_nothing_until_it_is_kept() {
    let folder = || vec![loaded(1, &[0]), loaded(2, &[1, 4]), loaded(3, &[5])];
    let mut state = after([load(folder()), vouch(0, 6), withdraw_loaded(2, 1)]);
    assert!(refusal(&mut state, replacing("2.csv", folder())).contains("cannot replace itself"));
    apply(&mut state, [load(folder()), vouch(0, 6)]);
    assert_eq!(in_debt(&state), [1, 2, 3, 4]);
    for words in [vec![keep_rows(1)], vec![withdraw_loaded(2, 1), vouch(0, 6)]] {
        let mut state = state.clone();
        apply(&mut state, words);
        assert_eq!(whole(&state), Vec::from_iter(0..6));
    }
}

#[test]
fn a_query_reads_the_empty_windows_that_are_in_debt() {
    let state = after([load(vec![loaded(1, &[1, 4])]), vouch(0, 6), withdraw_loaded(1, 1)]);
    let WindowsNeeded { within, unloaded, .. } = state.windows_needed(TABLE, nth(2)..nth(4), nth(99)).unwrap();
    assert_eq!((within, unloaded), ([nth(2)].into(), None));
}

#[test]
fn a_debt_outlives_its_windows() {
    let files = |ids: &[u64]| load(ids.iter().map(|&id| loaded(id, &[1])).collect());
    let mut state =
        after([files(&[1, 2]), withdraw_loaded(1, 1), expire(0), expire(2_000_000), files(&[2]), dismiss()]);
    assert_eq!(in_debt(&state), [1]);
    assert_eq!(lacks_after(&mut state, replacing("1.csv", vec![loaded(3, &[1])])), "");
}

#[test]
fn an_empty_result_is_void_while_it_is_in_debt_even_in_a_new_table() {
    let announce = |state: &mut State| apply(state, [start_feeding(BOX, "@north")]);
    for change in [announce, remake] {
        let mut state = after([load(vec![loaded(1, &[0, 3]), loaded(2, &[4, 6])]), vouch(0, 7)]);
        let pins = [1, 2, 5].map(|it| (pin(&mut state, nth(it)).reading, [nth(it)].into()));
        let are_void = |state: &State| pins.each_ref().map(|(it, windows)| state.has_lost_cover(TABLE, it, windows));
        apply(&mut state, [withdraw_loaded(1, 0)]);
        change(&mut state);
        assert_eq!(are_void(&state), [true, true, false]);
        apply(&mut state, [load(vec![loaded(3, &[0, 3])]), vouch(0, 4)]);
        assert_eq!(are_void(&state), [false; 3]);
    }
}

#[test]
fn a_debt_passes_to_a_collectors_copy() {
    let mut state = after([load(vec![loaded(1, &[1])])].into_iter().chain(sent(BOX, Source::SPOOL, 1)));
    assert_eq!(lacks_after(&mut state, withdraw_loaded(1, 1)), "");
    let (whom, file) = (Whom::new(BOX, Some(Source::SPOOL)), "1.csv".into());
    apply(&mut state, [intake(Intake::Withdraw { whom, window: WINDOW, file, by: Stamp::default() })]);
    assert_eq!(in_debt(&state), [1]);
    assert_eq!(lacks_after(&mut state, replacing("1.csv", vec![loaded(2, &[1])])), "");
}

#[test]
fn excusing_a_collector_gives_up_none_of_its_withdrawn_loads() {
    let (source, by) = (Source::named("@load"), Stamp::default());
    let give_up = |file: &str, window| {
        intake(Intake::GiveUpLoad { source: source.clone(), file: file.into(), window, by: by.clone() })
    };
    let mut state =
        after([receipt_via(BOX, "@load", nth(0), &[]), load(vec![loaded(1, &[1, 2])]), withdraw_loaded(1, 1)]);
    let mut excused = state.clone();
    apply(&mut excused, [give_up_all("@load"), give_up_window("@load", 1)]);
    assert_eq!(in_debt(&excused), [1, 2]);
    assert!(excused.apply(give_up("2.csv", None)).is_err());
    apply(&mut excused, [give_up("1.csv", Some(nth(2)))]);
    assert_eq!((in_debt(&excused), whole(&excused).contains(&2)), (vec![1], true));
    // Nor does that excuse the collector.
    apply(&mut state, [give_up("1.csv", None)]);
    assert_eq!((in_debt(&state), whole(&state)), (vec![], vec![0]));
}

#[test]
fn a_withdrawn_replacement_owes_all_that_it_paid_for_unless_its_copy_stays() {
    let replaced =
        [load(vec![loaded(1, &[1, 2, 3])]), withdraw_loaded(1, 1), replacing("1.csv", vec![loaded(2, &[1])])];
    let mut state = after(replaced.clone());
    apply(&mut state, [withdraw_loaded(2, 1), replacing("2.csv", vec![loaded(3, &[2])])]);
    assert!(in_debt(&state).is_empty());
    apply(&mut state, [withdraw_loaded(3, 2)]);
    assert_eq!(in_debt(&state), [1, 2, 3]);

    let mut state = after(replaced);
    apply(&mut state, [load(vec![spooled("@copy", 2, &[nth(1)])]), withdraw_loaded(2, 1)]);
    assert!(in_debt(&state).is_empty());
    let (whom, file) = (Whom::Source(Source::named("@copy")), "2.csv".into());
    apply(&mut state, [intake(Intake::Withdraw { whom, window: nth(1), file, by: Stamp::default() })]);
    assert_eq!(in_debt(&state), [1, 2, 3]);
}

#[test]
fn a_load_that_is_repeated_pays_no_later_debt_of_the_same_name() {
    let export = |id, window| vec![named(loaded(id, &[window]), "export.csv")];
    let withdraw = |window| {
        let (whom, file) = (Whom::Source(Source::named("@load")), "export.csv".into());
        intake(Intake::Withdraw { whom, window: nth(window), file, by: Stamp::default() })
    };
    for (first_rules, is_refused) in [(Rules::V3, true), (Rules::default(), false)] {
        let mut state = after([]);
        state.input.set_rules(first_rules);
        apply(&mut state, [load(export(1, 1)), withdraw(1), replacing("export.csv", export(2, 1))]);
        state.input.set_rules(Rules::default());
        apply(&mut state, [load(export(3, 2)), withdraw(2)]);
        assert_eq!(state.apply(replacing("export.csv", export(2, 1))).is_err(), is_refused);
        assert_eq!(in_debt(&state), [2]);
        apply(&mut state, [replacing("export.csv", export(4, 2))]);
        assert!(in_debt(&state).is_empty());
    }
}

#[test]
fn a_query_reads_a_window_of_a_gap_that_was_given_up() {
    let state = after([load(vec![loaded(1, &[1]), loaded(2, &[4])]), give_up_all("@load")]);
    assert_eq!(state.windows_needed(TABLE, nth(1)..nth(5), nth(9)).unwrap().within, [1, 2, 4].map(nth).into());
}

#[test]
fn excusing_a_collectors_outage_leaves_a_gap_between_its_loads() {
    let around = [0, 5].map(|it| receipt_via(BOX, "@c", nth(it), &[]));
    let loads = [load(vec![loaded(1, &[1])]), load(vec![loaded(2, &[4])]), give_up_all("@c")];
    let mut state = after(around.into_iter().chain(loads));
    let is_whole = |state: &State| [2, 3].map(|it| whole(state).contains(&it));
    assert_eq!((is_whole(&state), state.gaps_of_loads(TABLE)), ([false; 2], vec![nth(2)..nth(4)]));
    apply(&mut state, [receipt_via(BOX, "@c", nth(2), &[])]);
    assert_eq!(is_whole(&state), [true, false]);
    apply(&mut state, [give_up_all("@load")]);
    assert_eq!(is_whole(&state), [true; 2]);
}

#[test]
fn corrections_on_both_sides_of_a_receipt_leave_no_gap() {
    let receipts = [0, 2].map(|it| receipt_via(BOX, "@c", nth(it), &[]));
    let state = after(receipts.into_iter().chain([give_up_all("@c"), load(vec![loaded(1, &[1]), loaded(2, &[4])])]));
    assert!(whole(&state).contains(&3) && state.gaps_of_loads(TABLE).is_empty());
}

#[test]
fn loads_that_fill_one_collectors_outage_have_a_gap_though_another_delivers() {
    let [own, other] = ["@c", "@other"].map(|source| move |it| receipt_via(BOX, source, nth(it), &[]));
    let loads = load(vec![loaded(1, &[1]), loaded(2, &[4])]);
    let mut state = after([own(0), other(0), other(2), loads.clone(), give_up_all("@c"), other(3)]);
    assert_eq!(state.gaps_of_loads(TABLE), [nth(2)..nth(4)]);
    apply(&mut state, [own(2)]);
    assert_eq!([2, 3].map(|it| whole(&state).contains(&it)), [true, false]);
    // These are corrections, on both sides of windows that are final.
    assert!(after([own(0), other(0), other(2), give_up_all("@c"), loads]).gaps_of_loads(TABLE).is_empty());
}

#[test]
fn an_outage_has_a_gap_where_its_load_was_replaced_by_one_of_another_time() {
    let around = [0, 5].map(|it| receipt_via(BOX, "@c", nth(it), &[]));
    let mut state = after(around.into_iter().chain([load(Vec::from([1, 2, 3].map(|it| loaded(it, &[it as _]))))]));
    apply(&mut state, [withdraw_loaded(2, 2), replacing("2.csv", vec![loaded(4, &[0])]), give_up_all("@c")]);
    assert_eq!(state.gaps_of_loads(TABLE), [nth(2)..nth(3)]);
}

#[test]
fn a_result_of_an_excused_window_is_void_while_later_loads_make_it_a_gap() {
    let mut state = after([0, 4].map(|it| receipt_via(BOX, "@c", nth(it), &[])).into_iter().chain([give_up_all("@c")]));
    let windows = [nth(2)].into();
    let reading = state.read(TABLE, &windows, &std::collections::BTreeSet::new(), 0).unwrap();
    apply(&mut state, [load(vec![loaded(1, &[1]), loaded(3, &[3])])]);
    assert!(state.has_lost_cover(TABLE, &reading, &windows));
    apply(&mut state, [give_up_all("@load")]);
    assert!(!state.has_lost_cover(TABLE, &reading, &windows));
}

#[test]
fn corrections_on_both_sides_of_expired_receipts_void_no_result_and_leave_no_gap() {
    let mut state = after([0, 1, 2, 3, 4].map(|it| receipt_via(BOX, "@c", nth(it), &[])));
    let windows = [nth(2)].into();
    let reading = state.read(TABLE, &windows, &std::collections::BTreeSet::new(), 0).unwrap();
    apply(&mut state, [expire(0), expire(10_000_000)]);
    assert!(state.window(TABLE, nth(2)).is_expired);
    apply(&mut state, [load(vec![loaded(1, &[1]), loaded(3, &[3])])]);
    assert!(!state.has_lost_cover(TABLE, &reading, &windows));
    assert_eq!(state.gaps_of_loads(TABLE), []);
}

#[test]
fn a_query_is_told_of_a_gap_after_its_neighbours_have_expired() {
    let state = after([load(vec![loaded(1, &[1]), loaded(3, &[3])]), expire(0), expire(10_000_000)]);
    assert!(state.window(TABLE, nth(3)).is_expired);
    assert_eq!(state.windows_needed(TABLE, nth(2)..nth(3), nth(9)).unwrap().unloaded, Some(nth(2)));
}

#[test]
fn an_outage_that_was_loaded_before_version_4_has_its_gap() {
    let mut state = after([]);
    state.input.set_rules(Rules::V3);
    apply(&mut state, [0, 5].map(|it| receipt_via(BOX, "@c", nth(it), &[])));
    apply(&mut state, [load(vec![loaded(1, &[1]), loaded(3, &[3])])]);
    state.input.set_rules(Rules::V4);
    apply(&mut state, [give_up_all("@c")]);
    assert_eq!(state.gaps_of_loads(TABLE), [nth(2)..nth(3)]);
}

#[test]
fn a_replacement_from_before_version_4_pays_no_longer_once_it_is_withdrawn() {
    let mut state = after([]);
    state.input.set_rules(Rules::V3);
    apply(
        &mut state,
        [load(vec![loaded(1, &[1, 2])]), withdraw_loaded(1, 1), replacing("1.csv", vec![loaded(2, &[1])])],
    );
    state.input.set_rules(Rules::V4);
    apply(&mut state, [load(vec![loaded(3, &[3])]), withdraw_loaded(3, 3)]);
    assert_eq!(in_debt(&state), [3]);
    apply(&mut state, [withdraw_loaded(2, 1)]);
    assert_eq!(in_debt(&state), [1, 2, 3]);
    apply(&mut state, [replacing("2.csv", vec![loaded(4, &[1])])]);
    assert_eq!(in_debt(&state), [3]);
}

#[test]
fn a_load_that_is_repeated_after_its_debt_was_forgotten_pays_no_namesake() {
    let export = |id, window| vec![named(loaded(id, &[window]), "export.csv")];
    let withdraw = |window| {
        let (whom, file) = (Whom::Source(Source::named("@load")), "export.csv".into());
        intake(Intake::Withdraw { whom, window: nth(window), file, by: Stamp::default() })
    };
    let mut state = after([load(export(1, 1)), withdraw(1), replacing("export.csv", export(2, 1))]);
    apply(&mut state, [load(vec![loaded(10, &[3])])]);
    for id in 10..1_034 {
        apply(&mut state, [withdraw_loaded(id, 3), replacing(&format!("{id}.csv"), vec![loaded(id + 1, &[3])])]);
    }
    apply(&mut state, [load(export(3, 2)), withdraw(2)]);
    assert!(state.apply(replacing("export.csv", export(2, 1))).is_err());
    assert_eq!(in_debt(&state), [2]);
    apply(&mut state, [replacing(&sha256(3).to_string(), export(2, 1))]);
    assert!(in_debt(&state).is_empty());
}

#[test]
fn a_new_source_owes_no_empty_window_that_was_final() {
    let stated = intake(Intake::VouchForSpan { span: nth(0)..nth(4), by: Stamp::default() });
    let mut state = after([load(vec![loaded(1, &[0, 3])]), stated]);
    state.input.note_final(TABLE, nth(0)..nth(2), 10);
    apply(&mut state, [start_feeding(BOX, "@c")]);
    state.input.note_final(TABLE, nth(2)..nth(3), 20);
    assert_eq!(whole(&state), [0, 1]);
    assert_eq!([1, 2].map(|it| state.window(TABLE, nth(it)).is_vouched_for), [true, false]);
    assert_eq!(state.last_begun(TABLE, nth(0)..nth(2)), Some(nth(1)));
}

#[test]
fn a_collectors_first_window_that_was_excused_and_final_does_not_become_a_gap() {
    let mut state = after([load(vec![loaded(1, &[0])]), intake(Intake::Deliver(spooled("@c", 2, &[nth(1)])))]);
    apply(&mut state, [give_up_all("@c")]);
    state.input.note_final(TABLE, nth(0)..nth(2), 10);
    apply(&mut state, [receipt_via(BOX, "@c", nth(3), &[])]);
    assert_eq!(state.gaps_of_loads(TABLE), [nth(2)..nth(3)]);
}

#[test]
fn a_file_that_is_withdrawn_again_can_be_replaced_by_the_same_load() {
    let round = [load(vec![loaded(1, &[1])]), withdraw_loaded(1, 1), replacing("1.csv", vec![loaded(2, &[1])])];
    assert!(in_debt(&after([round.clone(), round].concat())).is_empty());
}
