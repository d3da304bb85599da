//! What cluster version 2 infers about loads, and that finalizing keeps what it has settled.

use xorcast_input::*;

use crate::commands::*;
use crate::loads::{self, gaps, give_up_all, load, loaded, named, of_rows, vouch, withdraw_loaded};

fn after(commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = State::default();
    state.input.set_rules(Rules::V2);
    apply(&mut state, [create(TABLE, false)].into_iter().chain(commands));
    state
}

fn finalized(state: &State) -> State {
    let mut state = state.clone();
    state.input.set_rules(Rules::V3);
    state
}

/// They must be the same once the upgrade is finalized.
fn whole(state: &State) -> Vec<i64> {
    assert_eq!(loads::whole(&finalized(state)), loads::whole(state), "finalizing has changed them");
    loads::whole(state)
}

#[test]
fn a_load_makes_its_windows_whole_unless_a_source_owes_them() {
    let mut state = after([load(vec![spooled("@load", 1, &[nth(1), nth(3)])])]);
    let whole = |state: &State| [0, 1, 2, 3, 4].map(|it| state.wholeness(TABLE, nth(it), true).is_whole());
    assert_eq!(whole(&state), [false, true, true, true, false]);
    apply(&mut state, [receipt(nth(3), &[])]);
    assert_eq!(whole(&state), [false, false, false, true, false]);
}

#[test]
fn an_empty_window_inside_a_load_gets_a_result_unless_a_file_beside_it_is_withdrawn() {
    let mut state = after([load(vec![loaded(1, &[-1, 1]), loaded(2, &[3, 5]), loaded(3, &[7, 9])])]);
    assert!(state.wholeness(TABLE, NEXT, true).is_whole() && state.window(TABLE, NEXT).is_vouched_for);
    assert_eq!(state.last_begun(TABLE, nth(0)..nth(3)), Some(NEXT));
    apply(&mut state, [withdraw_loaded(2, 3)]);
    assert_eq!(whole(&state), [0, 1, 7, 8, 9]);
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
        (declare(None), (0..8).collect(), vec![0, 3, 4, 7]),
    ] {
        let mut state = state.clone();
        apply(&mut state, [command]);
        assert_eq!((whole(&state), state.last_begun(TABLE, nth(0)..nth(5))), (expected, Some(nth(4))));
        assert!(state.window(TABLE, nth(4)).is_vouched_for || given_up.is_empty());
        assert_eq!(Vec::from_iter((0..9).filter(|&it| !state.given_up(TABLE, nth(it)).is_empty())), given_up);
    }
}

#[test]
fn loads_of_hourly_readings_join_where_no_hour_is_missing() {
    let state = after([(1, [0, 4]), (2, [8, 12]), (4, [24, 28])].map(|(id, it)| load(vec![loaded(id, &it)])));
    assert_eq!(whole(&state), Vec::from_iter((0..=12).chain(24..=28)));
}

#[test]
fn a_late_row_or_a_correction_does_not_vouch_for_a_load_that_never_came() {
    let mut state = after([load(vec![loaded(1, &[1, 2])]), load(vec![loaded(3, &[1, 5, 6])])]);
    apply(&mut state, [load(vec![loaded(4, &[1, 6])]), load(vec![loaded(5, &[2, 5])])]);
    assert_eq!(whole(&state), [1, 2, 5, 6]);
    apply(&mut state, [withdraw_loaded(5, 2), vouch(2, 3), vouch(5, 6)]);
    assert_eq!(whole(&state), [1, 2, 5, 6]);
}

#[test]
fn a_row_that_comes_into_an_empty_stretch_leaves_the_rest_of_it_whole() {
    let state = after([load(vec![loaded(1, &[1, 5])]), load(vec![loaded(2, &[3])])]);
    assert_eq!(whole(&state), [1, 2, 3, 4, 5]);
}

#[test]
fn a_load_of_version_1_vouches_only_until_it_is_withdrawn() {
    for rules_of_withdrawal in [Rules::V1, Rules::V2] {
        let mut state = after([]);
        state.input.set_rules(Rules::V1);
        apply(&mut state, [load(vec![loaded(1, &[1, 3]), loaded(2, &[6, 8])]), load(vec![loaded(3, &[10])])]);
        state.input.set_rules(rules_of_withdrawal);
        apply(&mut state, [withdraw_loaded(2, 6)]);
        state.input.set_rules(Rules::V2);
        assert_eq!(whole(&state), [1, 2, 3, 10]);
    }
}

#[test]
fn a_load_that_is_written_off_leaves_its_windows_final() {
    let (windows, lost) = ([nth(1), nth(3)].into(), [object(1).id, object(101).id].into());
    let write_off = Intake::WriteOff { segment: Default::default(), windows, lost, by: Stamp::default() };
    let state = after([load(vec![loaded(1, &[1, 3])]), intake(write_off)]);
    assert_eq!((whole(&state), rows(&state)), (vec![1, 2, 3], vec![0, 0]));
}

#[test]
fn an_expired_window_is_filled_again_by_all_its_files_but_a_withdrawn_one() {
    let files = |ids: &[u64]| load(ids.iter().map(|&id| spooled("@load", id, &[WINDOW])).collect());
    let mut state = after([files(&[1, 2, 3]), expire(0), expire(2_000_000), files(&[1, 2]), withdraw("1.csv")]);
    assert_eq!(lacks_after(&mut state, dismiss()), "expired");
    assert_eq!(lacks_after(&mut state, files(&[3])), "");
}

#[test]
fn a_window_waits_for_the_namesake_of_each_withdrawn_file() {
    let file = |id, windows: &[i64], name| load(vec![named(loaded(id, windows), name)]);
    let files = [file(1, &[1], "1.csv"), file(2, &[1], "2.csv"), file(3, &[1], "3.csv")];
    let mut state = after(files.into_iter().chain([withdraw_loaded(1, 1), withdraw_loaded(2, 1)]));
    for command in [file(4, &[1], "1.csv"), of_rows(named(loaded(5, &[1, 2]), "2.csv"), 4), file(3, &[1], "3.csv")] {
        assert_eq!(lacks_after(&mut state, command), "no source");
    }
    assert_eq!(lacks_after(&mut state, file(7, &[1], "2.csv")), "");
}

#[test]
fn nothing_waits_for_a_withdrawn_file_whose_copy_stays() {
    let copy = Delivery { unpacked: Some(sha256(1)), ..loaded(2, &[1, 3]) };
    for id in [1, 2] {
        let state = after([load(vec![loaded(1, &[1, 3]), copy.clone()]), withdraw_loaded(id, 1)]);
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
    assert_eq!(whole(&state), [0, 1, 2, 3]);
}

#[test]
fn stray_rows_of_a_load_vouch_for_no_day_between_in_whatever_order_loads_come() {
    let monday = || load(vec![loaded(1, &[0, 1, 2, 3])]);
    for late in 0..4 {
        let wednesday = || load(vec![loaded(3, &[late, 100, 101, 102, 103, 300])]);
        for loads in [[monday(), wednesday()], [wednesday(), monday()]] {
            assert_eq!(gaps(&after(loads)), [(4, 100), (104, 300)]);
        }
    }
}

#[test]
fn late_rows_vouch_for_no_hour_after_the_file_that_they_are_late_for() {
    for late in 0..4 {
        let files = [loaded(1, &[0, 1, 2, 3]), loaded(3, &[late, 8, 9])];
        for state in [after(files.clone().map(|it| load(vec![it]))), after([load(files.into_iter().rev().collect())])] {
            assert_eq!(whole(&state), [0, 1, 2, 3, 8, 9]);
        }
    }
    assert_eq!(whole(&after([load(vec![loaded(1, &[2, 3])]), load(vec![loaded(3, &[3, 5])])])), [2, 3, 5]);
}

#[test]
fn a_late_row_vouches_for_up_to_a_day_if_its_file_comes_first() {
    let state = after([load(vec![loaded(3, &[1, 4, 5])]), load(vec![loaded(1, &[0, 1])])]);
    assert_eq!(whole(&state), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn sources_that_read_at_different_minutes_leave_no_seam() {
    let day = |first: i64| load(vec![loaded(first as u64 + 1, &[first, first + 4, first + 8])]);
    for firsts in [[0, 2, 12, 14, 24, 26], [0, 2, 14, 12, 24, 26], [24, 26, 12, 14, 0, 2]] {
        assert_eq!(whole(&after(firsts.map(day))), Vec::from_iter(0..=34));
    }
}

#[test]
fn a_folder_that_is_loaded_again_with_a_mended_file_is_whole_again() {
    let folder = |id| load(vec![loaded(1, &[0, 2]), named(loaded(id, &[4, 6]), "2.csv"), loaded(3, &[8, 10])]);
    assert_eq!(whole(&after([folder(2), withdraw_loaded(2, 4), folder(4)])), Vec::from_iter(0..=10));
}

#[test]
fn a_load_joins_one_that_has_expired_and_a_gap_after_that_is_named() {
    let state = after([load(vec![loaded(1, &[0, 4])]), expire(0), expire(9_000_000)]);
    for (next, gap, begun) in [([8, 12], None, Some(nth(7))), ([16, 20], Some(nth(5)), None)] {
        let mut state = state.clone();
        apply(&mut state, [load(vec![loaded(2, &next)])]);
        assert_eq!(state.last_begun(TABLE, nth(0)..nth(8)), begun);
        assert_eq!(state.gap_between_loads(TABLE, nth(0)..nth(40)), gap);
    }
}

/// The whole windows, which are the same if the files come in one load, or each in its own in either order.
fn whole_however_loaded(files: &[&[i64]]) -> Vec<i64> {
    let files = Vec::from_iter((1..).zip(files).map(|(id, windows)| loaded(id, windows)));
    let apart = || files.iter().map(|file| load(vec![file.clone()]));
    let together = whole(&after([load(files.clone())]));
    assert_eq!([&whole(&after(apart())), &whole(&after(apart().rev()))], [&together; 2]);
    together
}

#[test]
fn nothing_vouches_for_a_missing_file_however_the_others_are_loaded() {
    assert_eq!(whole_however_loaded(&[&[0, 1], &[4, 5], &[8, 9]]), [0, 1, 4, 5, 8, 9]);
    assert_eq!(whole_however_loaded(&[&[0, 2], &[8, 10]]), [0, 1, 2, 8, 9, 10]);
    assert_eq!(whole_however_loaded(&[&[0], &[1], &[3], &[5], &[7], &[8]]), [0, 1, 3, 5, 7, 8]);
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
fn a_stated_span_pays_for_no_later_withdrawal() {
    let mut state =
        after([load(vec![loaded(1, &[1]), loaded(2, &[3]), loaded(3, &[5])]), vouch(0, 7), withdraw_loaded(2, 3)]);
    assert_eq!((whole(&state), gaps(&state)), (vec![0, 1, 5, 6], vec![(2, 5)]));
    apply(&mut state, [vouch(2, 5)]);
    assert_eq!((whole(&state), gaps(&state)), (Vec::from_iter(0..7), vec![]));
}

#[test]
fn daily_and_monthly_files_of_hourly_or_quarter_hourly_readings_need_no_word() {
    for (windows, step) in [(96, 1), (96, 4), (2880, 1), (2880, 4)] {
        let file = |it: i64| {
            loaded(
                10_000 * it as u64 + it as u64 + 1,
                &Vec::from_iter((it * windows..(it + 1) * windows).step_by(step)),
            )
        };
        let state = after([load([0, 1, 2, 4].map(file).into())]);
        assert_eq!(gaps(&state), [(3 * windows + 1 - step as i64, 4 * windows)]);
    }
}

#[test]
fn giving_up_loads_covers_no_later_withdrawal_and_no_later_gap() {
    let whom = Whom::Source(Source::named("@load"));
    let declare = intake(Intake::DeclareLost { whom, window: None, before: nth(40), by: Stamp::default() });
    let files = |it: [(u64, [i64; 2]); 2]| load(it.map(|(id, windows)| loaded(id, &windows)).into());
    let mut state =
        after([files([(1, [8, 9]), (2, [12, 13])]), files([(3, [14, 16]), (4, [17, 18])]), declare.clone()]);
    apply(&mut state, [withdraw_loaded(3, 14), files([(5, [0, 1]), (6, [20, 21])]), load(vec![loaded(7, &[30, 31])])]);
    assert_eq!(whole(&state), [0, 1, 8, 9, 10, 11, 12, 13, 17, 18, 19, 20, 21, 30, 31]);
    let gaps = [0, 8, 17].map(|it| state.gap_between_loads(TABLE, nth(it)..nth(40)));
    assert_eq!(gaps, [2, 14, 22].map(nth).map(Some));
    apply(&mut state, [declare]);
    assert_eq!(whole(&state), Vec::from_iter(0..40));
}

#[test]
fn corrections_of_loads_that_have_expired_vouch_for_nothing_between_them() {
    let days = load(vec![loaded(1, &[0, 1]), loaded(2, &[4, 5])]);
    let state = after([days, expire(0), expire(9_000_000), load(vec![loaded(3, &[0, 5])])]);
    assert_eq!(whole(&state), [0; 0]);
}

#[test]
fn corrections_vouch_for_no_more_when_they_are_loaded_again() {
    let fix = || load(vec![loaded(3, &[0, 3])]);
    assert_eq!(whole(&after([load(vec![loaded(1, &[0])]), load(vec![loaded(2, &[3])]), fix(), fix()])), [0, 3]);
}

#[test]
fn files_of_every_second_day_show_no_pace() {
    assert_eq!(whole_however_loaded(&[&[0], &[192], &[384]]), [0]);
}

#[test]
fn no_correction_and_no_other_source_pays_for_a_withdrawn_file() {
    let mut state = after([of_rows(loaded(1, &[1]), 8), of_rows(loaded(2, &[1]), 1)]);
    assert_eq!(lacks_after(&mut state, withdraw_loaded(1, 1)), "no source");
    assert_eq!(lacks_after(&mut state, of_rows(loaded(3, &[1]), 7)), "no source");
    assert_eq!(lacks_after(&mut state, of_rows(spooled("@south", 4, &[nth(1)]), 40)), "no source");
}

#[test]
fn a_later_file_with_as_many_rows_and_all_its_windows_replaces_one_withdrawn_file() {
    let state = after([of_rows(loaded(1, &[1, 2]), 6), withdraw_loaded(1, 1)]);
    for (windows, rows, lacks) in [(&[1, 2][..], 6, ""), (&[1, 2], 7, ""), (&[1, 2, 3], 4, ""), (&[1], 12, "no source")]
    {
        assert_eq!(lacks_after(&mut state.clone(), of_rows(loaded(2, windows), rows)), lacks);
    }
    let mut state = after([load(vec![loaded(1, &[1]), loaded(2, &[1])]), withdraw_loaded(1, 1), withdraw_loaded(2, 1)]);
    assert_eq!([3, 4].map(|id| lacks_after(&mut state, load(vec![loaded(id, &[1])]))), ["no source", ""]);
}

#[test]
fn another_meters_later_file_passes_for_the_replacement_of_a_withdrawn_one() {
    let meter = |id, name| load(vec![named(loaded(id, &[1]), name)]);
    assert_eq!(lacks(&after([meter(1, "1.csv"), withdraw_loaded(1, 1), meter(2, "meter=2/day.csv")])), "");
}

#[test]
fn a_stated_span_pays_for_a_withdrawn_file_however_few_rows_there_are() {
    let state =
        after([of_rows(loaded(1, &[0]), 72), withdraw_loaded(1, 0), of_rows(loaded(2, &[0, 4]), 3), vouch(0, 1)]);
    assert_eq!(whole(&state), [0, 1, 2, 3, 4]);
}

#[test]
fn gaps_between_files_do_not_pass_for_a_pace_because_they_recur() {
    assert_eq!(whole_however_loaded(&[&[0], &[2], &[4]]), [0, 2, 4]);
}

#[test]
fn a_load_of_version_1_vouches_for_a_file_that_it_lacks() {
    let mut state = after([]);
    state.input.set_rules(Rules::V1);
    apply(&mut state, [load(vec![loaded(1, &[0, 1]), loaded(3, &[4, 5])])]);
    state.input.set_rules(Rules::V2);
    assert_eq!(whole(&state), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_mended_file_takes_over_the_nights_of_the_withdrawn_one() {
    let day = |id, it: i64| loaded(id, &Vec::from_iter(96 * it + 32..96 * it + 64));
    let mut state = after([load(vec![day(1, 0), day(2, 1), day(3, 2)]), vouch(0, 288), withdraw_loaded(2, 128)]);
    assert_eq!(gaps(&state), [(64, 224)]);
    apply(&mut state, [load(vec![named(day(4, 1), "2.csv")])]);
    assert_eq!(gaps(&state), []);
}

#[test]
fn files_that_are_missing_at_one_time_of_two_days_are_no_nights() {
    let file = |it: i64| loaded(it as u64 + 1, &Vec::from_iter(24 * it..24 * it + 24));
    let state = after([load((0..16).filter(|it| ![5, 9].contains(it)).map(file).collect())]);
    assert_eq!(state.gap_between_loads(TABLE, nth(0)..nth(999)), Some(nth(120)));
}

#[test]
fn a_load_whose_pace_does_not_fit_its_windows_has_no_gap_between_its_files() {
    let file = |it: i64| loaded(it as u64 + 1, &Vec::from_iter((0..9).map(|step| 12 * it + step * 4 / 3)));
    assert_eq!(whole(&after([load((0..3).map(file).collect())])), Vec::from_iter(0..=34));
}

#[test]
fn a_stray_file_that_is_withdrawn_holds_back_its_own_window_only_if_rows_stay_there() {
    let mut state = after([load(vec![loaded(1, &[0, 4])]), load(vec![loaded(2, &[2])]), withdraw_loaded(2, 2)]);
    assert_eq!(whole(&state), [0, 1, 2, 3, 4]);
    apply(&mut state, [load(vec![loaded(3, &[2]), loaded(4, &[2])]), withdraw_loaded(3, 2)]);
    assert_eq!((whole(&state), gaps(&state)), (vec![0, 1, 3, 4], vec![(2, 3)]));
    assert_eq!(state.gap_between_loads(TABLE, nth(0)..nth(9)), Some(nth(2)));
}

#[test]
fn loads_can_be_given_up_behind_many_windows_of_a_stopped_collector() {
    let mut state = after([load(vec![loaded(1, &[0, 1]), loaded(2, &[4, 5])])]);
    let whom = Whom::Source(Source::named("@load"));
    let declare = intake(Intake::DeclareLost { whom, window: None, before: nth(99), by: Stamp::default() });
    apply(&mut state, (6..80).map(|it| receipt(nth(it), &[])).chain([stop_feeding(BOX, None), declare]));
    assert!(state.wholeness(TABLE, nth(2), true).is_whole());
}

#[test]
fn a_withdrawal_beside_a_gap_makes_no_pace() {
    let hours = [0, 2, 3, 4].map(|it| load(vec![loaded(it as u64 + 1, &[it])]));
    assert_eq!(whole(&after(hours.into_iter().chain([withdraw_loaded(4, 3)]))), [0, 2, 4]);
}

#[test]
fn a_slower_part_of_a_load_vouches_for_no_file_that_its_faster_part_lacks() {
    let quarters = (96..110).chain(113..130).map(|it| loaded(it as u64 + 1, &[it]));
    let state = after([load(quarters.chain([loaded(50, &Vec::from_iter((3..96).step_by(4)))]).collect())]);
    assert_eq!(state.gap_between_loads(TABLE, nth(0)..nth(999)), Some(nth(110)));
}

#[test]
fn excusing_a_collector_gives_up_no_load_from_before_its_time() {
    let files = load(vec![loaded(1, &[1]), loaded(2, &[3]), loaded(3, &[4]), loaded(4, &[10])]);
    let first_receipt = receipt_via(BOX, "@north", nth(8), &[]);
    let state = after([first_receipt, give_up_all("@north"), files, withdraw_loaded(3, 4), withdraw_loaded(4, 10)]);
    assert_eq!(
        (whole(&state), gaps(&state)),
        (Vec::from_iter([0, 1, 3].into_iter().chain(5..12)), vec![(2, 3), (4, 5)])
    );
    for word in [vouch(2, 5), give_up_all("@load")] {
        let mut state = state.clone();
        apply(&mut state, [word]);
        assert_eq!((whole(&state), gaps(&state)), (Vec::from_iter(0..12), vec![]));
    }
}

#[test]
fn neither_a_new_collector_nor_a_new_table_vouches_in_place_of_a_withdrawn_load() {
    let announce = |state: &mut State| apply(state, [start_feeding(BOX, "@north")]);
    for change in [announce, remake] {
        let mut state = after([load(vec![loaded(1, &[0, 3]), loaded(2, &[4, 6])])]);
        let pins = [1, 2, 5].map(|it| (pin(&mut state, nth(it)).reading, [nth(it)].into()));
        let are_void = |state: &State| pins.each_ref().map(|(it, windows)| state.has_lost_cover(TABLE, it, windows));
        apply(&mut state, [withdraw_loaded(1, 0)]);
        change(&mut state);
        assert_eq!(are_void(&state), [true, true, false]);
        apply(&mut state, [load(vec![named(loaded(3, &[0, 3]), "1.csv")])]);
        assert_eq!(are_void(&state), [false; 3]);
    }
}

#[test]
fn each_withdrawn_file_needs_a_replacement_in_its_windows() {
    let withdraw = |id, window| {
        let (whom, file) = (Whom::Source(Source::named("@load")), sha256(id).to_string());
        intake(Intake::Withdraw { whom, window: nth(window), file, by: Stamp::default() })
    };
    let day = |id, windows: &[i64]| load(vec![named(loaded(id, windows), "day.csv")]);
    let twins = after([day(1, &[1]), day(2, &[1]), withdraw(1, 1), withdraw(2, 1), day(3, &[1])]);
    let apart = after([day(1, &[1]), day(2, &[2]), withdraw(1, 1), withdraw(2, 2), day(3, &[1, 2])]);
    assert_eq!((whole(&twins), whole(&apart)), (vec![], vec![1, 2]));
}

#[test]
fn one_earlier_window_keeps_no_file_from_speaking_for_its_own_steps() {
    for first in [0, 2, 4] {
        let state =
            after([&[first][..], &[0, 4], &[0, 4, 8]].into_iter().zip(1..).map(|(it, id)| load(vec![loaded(id, it)])));
        assert_eq!(whole(&state), Vec::from_iter(0..=8));
    }
}

#[test]
fn a_late_row_for_a_lone_file_closes_no_gap() {
    let mut late = loaded(2, &[1, 5]);
    late.parts[0].1.rows = 1;
    let files = [loaded(1, &[1]), late];
    assert_eq!(whole(&after([load(files.to_vec())])), [1, 5]);
    assert_eq!(whole(&after(files.map(|it| load(vec![it])))), [1, 5]);
}

#[test]
fn an_hourly_file_replaces_no_withdrawn_one_of_quarter_hours() {
    let first = [load(vec![loaded(1, &[0, 4])]), load(vec![loaded(2, &[0, 1, 2, 3, 4])]), withdraw_loaded(2, 0)];
    let state = after(first.into_iter().chain([load(vec![loaded(3, &[0, 4])])]));
    assert!(!whole(&state).contains(&0));
}

#[test]
fn a_file_that_was_withdrawn_before_finalizing_is_owed_by_its_name() {
    let mut state = after([load(vec![loaded(1, &[1]), loaded(2, &[3]), loaded(3, &[5])]), vouch(0, 7)]);
    let empty = pin(&mut state, nth(2)).reading;
    apply(&mut state, [withdraw_loaded(2, 3)]);
    let mut state = finalized(&state);
    assert!(state.has_lost_cover(TABLE, &empty, &[nth(2)].into()));
    apply(&mut state, [loads::replacing("2.csv", vec![loaded(4, &[3])])]);
    assert_eq!(whole(&state), Vec::from_iter(0..7));
    assert!(!state.has_lost_cover(TABLE, &empty, &[nth(2)].into()));
}

#[test]
fn finalizing_states_no_window_that_has_rows() {
    let mut state = finalized(&after([load(vec![loaded(1, &[0, 1, 2]), loaded(2, &[3])])]));
    apply(&mut state, [withdraw_loaded(1, 0), loads::replacing("1.csv", vec![loaded(3, &[0])])]);
    assert_eq!(whole(&state), [0, 3]);
}
