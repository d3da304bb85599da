//! Results whose input is given up, expires, or comes again.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::results::withdraw;
use crate::roll_ups::{load, ranked, run};

pub fn declare_lost(window: Option<Window>) -> Command {
    intake(Intake::DeclareLost { whom: Whom::Box(BOX), window, before: nth(4), by: Stamp::default() })
}

#[test]
fn a_window_that_is_declared_lost_gets_a_final_empty_result() {
    for window in [None, Some(nth(2))] {
        let mut state = after([vouched(nth(1), 1), vouched(nth(3), 2)].concat().into_iter().chain([load(nth(1))]));
        let due =
            |state: &State| Vec::from_iter(state.scheduled_windows(&ranked(state, "load"), Window::EARLIEST..nth(9)));
        assert_eq!(due(&state), [3, 1].map(nth));
        state.apply(declare_lost(window)).unwrap();
        assert_eq!(due(&state), [3, 2, 1].map(nth));
        assert!(!run(&mut state, "load", nth(2)).is_provisional());
    }
}

#[test]
fn rows_that_expire_without_reaching_a_result_stay_among_its_later_rows() {
    let mut state = after(vouched(nth(1), 1).into_iter().chain([load(nth(1))]));
    let id = run(&mut state, "load", nth(1)).id;
    for (round, file_id) in [(1, 2), (2, 3)] {
        apply(&mut state, [push(nth(1), file(0, file_id)), expire(round << 40), expire(round << 41)]);
        assert!(state.windows(TABLE, None, 1).is_empty());
        assert_eq!(state.job(&id).unwrap().since_pin.later_rows, 5 * round as u64);
    }
}

#[test]
fn an_expired_window_that_is_called_whole_replaces_no_result_that_read_more() {
    let mut state = after([vouched(nth(1), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1))]));
    let result = run(&mut state, "load", nth(1));
    apply(&mut state, [expire(1 << 40), expire(1 << 41), push(nth(1), file(0, 3))]);
    state.apply(intake(Intake::Dismiss { keep_rows: false, window: nth(1), by: Stamp::default() })).unwrap();
    assert!(state.lacks_input_of(&result));
    apply(&mut state, [push(nth(1), file(0, 4)), declare_lost(None)]);
    assert!(state.lacks_input_of(&result), "as many rows may be other ones");
    apply(&mut state, vouched(nth(1), 4));
    assert!(!state.lacks_input_of(&result));
}

#[test]
fn a_withdrawal_lets_an_expired_window_run_on_fewer_rows_only_if_its_receipts_are_met() {
    let mut state = after([vouched(nth(1), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(1))]));
    let (result, by) = (run(&mut state, "load", nth(1)), Stamp::default());
    let withdraw =
        intake(Intake::Withdraw { whom: Whom::Box(NodeId(0)), window: nth(1), file: "2.csv".into(), by: by.clone() });
    apply(&mut state, [withdraw, expire(1 << 40), expire(1 << 41), push(nth(1), File { rows: 1, ..file(0, 3) })]);
    apply(&mut state, [declare_lost(None), intake(Intake::Dismiss { keep_rows: false, window: nth(1), by })]);
    assert!(state.lacks_input_of(&result));
    let [file, receipt] = vouched(nth(1), 1);
    apply(&mut state, [vouched(nth(1), 3)[1].clone(), receipt, declare_lost(None)]);
    assert!(state.lacks_input_of(&result), "a file that it names was given up");
    assert_eq!(state.stuck_windows().get("load"), Some(&nth(1)), "its result is void, and only a backfill replaces it");
    state.apply(file).unwrap();
    assert!(!state.lacks_input_of(&result));
}

#[test]
fn a_job_by_hand_takes_an_expired_window_for_whole_only_once_it_has_its_rows_back() {
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41), add(file(0, 1))]);
    state.apply(intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() })).unwrap();
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
    state.apply(add(file(0, 2))).unwrap();
    assert!(!job(&mut state, Command::Submit(submission("j"))).is_provisional());
}

#[test]
fn a_short_refill_that_expires_does_not_lower_what_the_window_had() {
    let dismiss = || intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() });
    let mut state = after([add(file(0, 1)), add(file(0, 2)), expire(1 << 40), expire(1 << 41)]);
    apply(&mut state, [add(file(0, 3)), dismiss(), expire(1 << 42), expire(1 << 43), add(file(0, 4)), dismiss()]);
    assert!(state.apply(Command::Submit(submission("j"))).unwrap_err().to_string().contains("has expired"));
}

#[test]
fn a_lookup_version_stays_while_a_window_that_read_it_may_run_again() {
    let load = load_names;
    let tables = [TABLE.into(), "names".into()].into();
    let scheduled = Submission { tables, schedule: Some("s".into()), provisional: true, ..submission("j") };
    let mut state = after([
        create("names", true),
        load(2),
        intake(Intake::Deliver(delivery(Source::SPOOL, vec![(WINDOW, file(0, 1))]))),
    ]);
    let lookups = job(&mut state, Command::Submit(scheduled.clone())).pin.versions;
    for command in [commit(1, 10), load(3), expire(0), expire(20_000)] {
        state.apply(command).unwrap();
    }
    state.apply(Command::Submit(Submission { id: "again".into(), lookups, ..scheduled })).unwrap();
    assert_eq!(pinned(&state, "again", "names"), [2]);
}

#[test]
fn a_forecast_does_not_hide_that_a_windows_readings_went_with_a_former_grid() {
    let forecast = Intake::Load { files: vec![delivery("f", vec![(nth(2), file(0, 2))])], by: Stamp::default() };
    let forecast = xorcast_input::Command::Intake { table: "forecast".into(), intake: forecast }.into();
    let bytes = cbor::encode(&after(vouched(nth(1), 1).into_iter().chain([create("forecast", false), forecast])));
    let (key, point, digest, settings) = (1, String::from("p"), Digest::of(&bytes), Default::default());
    let by = Stamp { unix_ms: 9_000_000, ..Stamp::default() };
    let steps = [
        RestoreStep::Begin { key, point: point.clone() },
        RestoreStep::Piece { key, index: 0, bytes },
        RestoreStep::Finish { key, point, digest, taken_unix_ms: 1_800_000, settings, by },
    ];
    let mut state = State::default();
    apply(&mut state, steps.map(Command::Restore));
    assert_eq!(state.restored_unix_s(), Some(9_000));
    assert!(state.may_have_lost_all_rows(&[TABLE.into(), "forecast".into()].into(), &(nth(2)..nth(3))));
    assert!(!state.may_have_lost_all_rows(&["forecast".into()].into(), &(nth(2)..nth(3))));
}

#[test]
fn a_refill_lacks_a_retired_source_however_many_rows_another_brings() {
    let mut state = after(vouched(nth(1), 1).into_iter().chain([load(nth(1))]));
    let (result, by) = (run(&mut state, "load", nth(1)), Stamp::default());
    let stop = intake(Intake::StopFeeding { whom: Whom::Box(BOX), by: by.clone() });
    apply(&mut state, [expire(1 << 40), expire(1 << 41), stop, push(nth(1), file(1, 2)), push(nth(1), file(1, 3))]);
    let (via, files) = (NodeId(1), [2, 3].map(|id| delivery(Source::INGEST, vec![(nth(1), file(1, id))])));
    let (source, files) = (files[0].source.clone(), files.map(|it| (it.sha256, it.parts[0].1.name.clone())).into());
    let receipt = Intake::Receipt { source, window: nth(1), via, is_pushed: true, seen: Position::MAX, files };
    apply(&mut state, [receipt, Intake::Dismiss { keep_rows: false, window: nth(1), by }].map(intake));
    assert!(state.lacks_input_of(&result));
}

#[test]
fn a_backfill_counts_no_copies_of_rows_in_a_keyed_table_that_was_made_again() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(0), 2)].concat().into_iter().chain([load(nth(0))]));
    run(&mut state, "load", nth(0));
    let (traits, by) = (Traits { has_key: true, window_s: 900, ..Traits::default() }, Stamp::default());
    let keyed = xorcast_input::Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by };
    let remade = [crate::roll_ups::remove("load"), drop_table(&state, TABLE), keyed.into(), load(nth(0))];
    apply(&mut state, remade.into_iter().chain([3, 4].map(|id| push(nth(0), file(0, id)))));
    assert!(state.backfill_plan("load", nth(0), nth(1)).unwrap().windows.is_empty(), "as many rows may be copies");
}

fn loaded(id: u64) -> Command {
    intake(Intake::Load { files: vec![delivery("f", vec![(nth(0), file(0, id))])], by: Stamp::default() })
}

#[test]
fn a_short_load_into_a_table_that_was_made_again_replaces_no_result() {
    let mut state = after([loaded(1), loaded(2), load(nth(0))]);
    run(&mut state, "load", nth(0));
    let remade = [crate::roll_ups::remove("load"), drop_table(&state, TABLE), create(TABLE, false), load(nth(0))];
    apply(&mut state, remade);
    for (id, windows) in [(3, 0), (4, 1)] {
        apply(&mut state, [loaded(id)]);
        assert_eq!(state.backfill_plan("load", nth(0), nth(1)).unwrap().windows.len(), windows);
        assert_eq!(state.plan_backfill("load", nth(0)..nth(1), true).unwrap().windows.len(), 1);
    }
}

#[test]
fn a_refill_needs_the_files_that_had_been_loaded() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([loaded(2), load(nth(0))]));
    let result = run(&mut state, "load", nth(0));
    apply(
        &mut state,
        [expire(1 << 40), expire(1 << 41)].into_iter().chain([1, 3].map(|id| vouched(nth(0), id)).concat()),
    );
    state.apply(intake(Intake::Dismiss { keep_rows: false, window: nth(0), by: Stamp::default() })).unwrap();
    assert!(state.lacks_input_of(&result));
    apply(&mut state, [loaded(2)]);
    assert!(!state.lacks_input_of(&result));
}

#[test]
fn a_second_refill_needs_the_loaded_file_that_the_first_lacked() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([loaded(2), load(nth(0))]));
    let result = run(&mut state, "load", nth(0));
    for round in [1, 4] {
        let refill = [1, 3].map(|id| vouched(nth(0), id)).concat();
        apply(&mut state, [expire(round << 40), expire(round << 41)].into_iter().chain(refill));
        state.apply(intake(Intake::Dismiss { keep_rows: false, window: nth(0), by: Stamp::default() })).unwrap();
        assert!(state.lacks_input_of(&result), "{round}");
    }
}

#[test]
fn a_refill_without_an_expired_correction_leaves_the_old_result_outdated() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([load(nth(0))]));
    let result = run(&mut state, "load", nth(0));
    apply(&mut state, [expire(1 << 40), expire(1 << 41), loaded(2), expire(1 << 42), expire(1 << 43)]);
    assert!(state.since_pin(&result).is_outdated);
    apply(&mut state, vouched(nth(0), 1));
    state.apply(intake(Intake::Dismiss { keep_rows: false, window: nth(0), by: Stamp::default() })).unwrap();
    assert!(state.since_pin(&result).is_outdated);
    apply(&mut state, [expire(1 << 44), expire(1 << 45)]);
    assert!(state.since_pin(&result).is_outdated);
}

#[test]
fn rows_in_any_shorter_window_of_a_new_table_outdate_a_result() {
    for after_s in [0, 300, 600, 900] {
        let mut state = after([loaded(1), load(nth(0))]);
        let result = run(&mut state, "load", nth(0));
        let traits = xorcast_input::Traits { window_s: 300, ..Default::default() };
        let (name, definition, by) = (TABLE.into(), "shorter".into(), Stamp::default());
        let create = xorcast_input::Command::CreateTable { name, definition, traits, by }.into();
        let remade = [crate::roll_ups::remove("load"), drop_table(&state, TABLE), create];
        apply(&mut state, remade.into_iter().chain([push(xorcast_input::window_after(nth(0), after_s), file(0, 2))]));
        assert_eq!(state.since_pin(&result).is_outdated, after_s < 900, "{after_s}");
    }
}

#[test]
fn a_lookup_version_stays_for_a_window_that_was_given_up() {
    let tables = [TABLE.into(), "names".into()].into();
    let scheduled = Submission { tables, windows: [nth(2)].into(), schedule: Some("s".into()), ..submission("j") };
    let given_up = [create("names", true), load_names(2), declare_lost(None)];
    let mut state = after([vouched(nth(1), 1), vouched(nth(3), 4)].concat().into_iter().chain(given_up));
    let version = job(&mut state, Command::Submit(scheduled)).pin.versions["names"];
    apply(&mut state, [commit(1, 10), load_names(3), expire(1 << 40), expire(1 << 41), expire(1 << 42)]);
    assert!(state.has_lookup_version("names", version));
}

#[test]
fn a_result_that_holds_withdrawn_rows_gives_way_to_one_that_leaves_a_segment_out() {
    let far = File { segment: SegmentId(7), ..file(1, 3) };
    let mut state = after([push(nth(1), file(0, 1)), push(nth(1), file(0, 2)), push(nth(1), far), load(nth(1))]);
    let first = run(&mut state, "load", nth(1)).revision;
    let withdraw =
        Intake::Withdraw { whom: Whom::Box(BOX), window: nth(1), file: "2.csv".into(), by: Stamp::default() };
    for (revision, change, chosen) in [(100, None, first), (101, Some(intake(withdraw)), 101)] {
        let id = scheduled_id("load", nth(1), revision);
        let (windows, schedule, leave_out) = ([nth(1)].into(), Some("load".into()), [SegmentId(7)].into());
        let partial = Submission { windows, schedule, leave_out, provisional: true, ..submission(&id) };
        let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
        let commit = Command::Commit { job: id, attempt: 1, output, stats, unix_ms: 0, yardstick: None };
        apply(&mut state, change.into_iter().chain([Command::Submit(partial), commit]));
        assert_eq!(state.result("load", nth(1)).unwrap().revision, chosen);
    }
}

fn spooled(windows: &[Window], id: u64) -> Command {
    let parts = windows.iter().map(|&window| (window, File { rows: 5 / windows.len() as u64, ..file(0, id) }));
    intake(Intake::Deliver(Delivery { route: Route::Spooled, ..delivery(Source::INGEST, parts.collect()) }))
}

#[test]
fn a_refill_needs_the_files_that_its_own_receipts_had_not_named() {
    let (by, [_, next_receipt]) = (Stamp::default, vouched(nth(1), 2));
    let stop = intake(Intake::StopFeeding { whom: Whom::Box(NodeId(1)), by: by() });
    for stray in [
        [spooled(&[nth(0)], 2), next_receipt.clone()],
        [next_receipt, spooled(&[nth(0)], 2)],
        [push(nth(0), file(1, 2)), stop],
    ] {
        let mut state = after(vouched(nth(0), 1).into_iter().chain(stray.clone()).chain([load(nth(0))]));
        let result = run(&mut state, "load", nth(0));
        apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
        apply(&mut state, [1, 3].map(|id| vouched(nth(0), id)).concat());
        apply(&mut state, [intake(Intake::Dismiss { keep_rows: false, window: nth(0), by: by() })]);
        assert!(!result.is_provisional() && state.lacks_input_of(&result));
        apply(&mut state, stray);
        assert!(!state.lacks_input_of(&result));
    }
}

#[test]
fn a_result_is_void_if_rows_that_were_pushed_into_its_expired_window_go_to_another() {
    for (windows, is_void) in [(vec![nth(0)], false), (vec![nth(0), nth(1)], true), (vec![nth(1)], true)] {
        let mut state = after(vouched(nth(0), 1).into_iter().chain([load(nth(0))]));
        let result = run(&mut state, "load", nth(0));
        apply(&mut state, [expire(1 << 40), expire(1 << 41), spooled(&windows, 1)]);
        assert_eq!(state.since_pin(&result).is_void, is_void);
    }
}

#[test]
fn pushed_rows_that_go_to_an_expired_window_void_nothing_until_it_is_refilled() {
    let mut state = after([vouched(nth(0), 1), vouched(nth(1), 2)].concat().into_iter().chain([load(nth(0))]));
    let result = run(&mut state, "load", nth(0));
    apply(&mut state, [expire(1 << 40), expire(1 << 41), spooled(&[nth(0), nth(1)], 1)]);
    assert!(!state.since_pin(&result).is_void);
    apply(&mut state, [intake(Intake::Dismiss { keep_rows: false, window: nth(1), by: Stamp::default() })]);
    assert!(state.since_pin(&result).is_void);
}

#[test]
fn a_query_knows_of_written_off_rows_until_they_are_back() {
    let mut state = after([1, 2].map(|id| add(file(0, id))));
    let (windows, lost) = ([WINDOW].into(), [ObjectId(1)].into());
    let write_off = intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() });
    let dismiss = intake(Intake::Dismiss { keep_rows: false, window: WINDOW, by: Stamp::default() });
    let refill = [[expire(1 << 40), expire(1 << 41)].as_slice(), &vouched(WINDOW, 2), &[dismiss]].concat();
    for (id, commands, written_off) in
        [(1, vec![write_off], Some(WINDOW)), (2, refill, Some(WINDOW)), (3, vouched(WINDOW, 1).into(), None)]
    {
        apply(&mut state, commands);
        assert_eq!(
            job(&mut state, Command::Submit(submission(&format!(".sql/{id:032}")))).pin.written_off,
            written_off
        );
    }
}

#[test]
fn a_window_stays_intact_through_withdrawals_and_through_no_other_loss() {
    let whole = after([1, 2].map(|id| add(file(0, id))));
    let intact_since = |state: &State| state.windows(&whole.input().tables()[0].name, None, 1)[0].intact_since.unwrap();
    let stays_intact = |change: &dyn Fn(&mut State)| {
        let mut state = whole.clone();
        change(&mut state);
        intact_since(&state) == intact_since(&whole)
    };
    let (windows, lost) = ([WINDOW].into(), [ObjectId(1)].into());
    let write_off = intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() });
    assert!(stays_intact(&|it| apply(it, [add(file(0, 3)), withdraw(1), withdraw(2), withdraw(3)])));
    assert!(!stays_intact(&|it| apply(it, [write_off.clone()])));
    assert!(!stays_intact(&|it| apply(it, [expire(1 << 40), expire(1 << 41), add(file(0, 2))])));
    assert!(!stays_intact(&|it| it.begin_epoch(1)));
}

#[test]
fn a_first_result_that_came_after_the_expiry_is_replaced_on_an_operators_word() {
    let mut state = after([push(nth(1), file(0, 1)), load(nth(1))]);
    state.shed_readings(None);
    apply(&mut state, [push(nth(1), file(0, 2))]);
    let result = run(&mut state, "load", nth(1));
    assert!(result.is_provisional() && state.lacks_input_of(&result));
    let dismiss = intake(Intake::Dismiss { keep_rows: false, window: nth(1), by: Stamp::default() });
    let refill = [push(nth(1), file(0, 1)), push(nth(1), file(0, 3)), dismiss, declare_lost(None)];
    apply(&mut state, refill.clone());
    assert!(!state.lacks_input_of(&result));
    let result = run(&mut state, "load", nth(1));
    assert!(!result.is_provisional() && !state.lacks_input_of(&result));
    state.shed_readings(None);
    apply(&mut state, refill);
    assert!(state.lacks_input_of(&result), "its own files have expired now");
}

#[test]
fn set_aside_rows_are_exact_or_not_known_whichever_windows_were_filled_again() {
    let file_in = |id, windows: std::ops::Range<i64>, set_aside_rows| {
        let parts = windows.map(|it| (nth(it), File { objects: vec![object(id + 10 * it as u64)], ..file(0, id) }));
        intake(Intake::Deliver(Delivery { set_aside_rows, ..delivery(Source::SPOOL, parts.collect()) }))
    };
    let files = || [file_in(1, 0..3, 1), file_in(2, 1..4, 10)];
    for spared in itertools::Itertools::powerset((0..4).map(nth)) {
        let (spared, spared_versions) = ([(TABLE.into(), spared.into_iter().collect())].into(), Default::default());
        let age = InputCommand::Age { agreed_unix_ms: 1 << 40, default_retention_s: Some(1), spared, spared_versions };
        let state = after(files().into_iter().chain([expire(0), age.clone().into()]).chain(files()));
        for (first, last) in (0..4).flat_map(|first| (first..4).map(move |last| (first, last))) {
            let reading =
                Submission { windows: (first..=last).map(nth).collect(), provisional: true, ..submission("j") };
            let pin = job(&mut state.clone(), Command::Submit(reading)).pin;
            let exact = u64::from(first < 3) + 10 * u64::from(last > 0);
            assert!(
                pin.set_aside_rows == exact || (pin.once_expired.is_some() && first < last),
                "{first} {last} {age:?}"
            );
        }
    }
}
