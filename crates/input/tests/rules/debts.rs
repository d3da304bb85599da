//! Who owes which windows, and how far a receipt's line or an operator's word reaches.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

pub fn declare_lost(source: &str, window: Window) -> Command {
    let (whom, by) = (Whom::new(BOX, Some(source)), Stamp::default());
    intake(Intake::DeclareLost { whom, window: Some(window), before: nth(9), by })
}

#[test]
fn the_loss_of_one_window_excuses_no_file_in_another_that_has_its_receipt() {
    let state = after([spool(1, &[WINDOW, NEXT]), receipt(WINDOW, &[]), declare_lost(".", NEXT)]);
    assert!(state.wholeness(TABLE, NEXT, true).is_whole());
    assert_eq!(lacks(&state), "n000 has delivered a file that no receipt names");
}

#[test]
fn one_line_names_one_push() {
    let state =
        after([add(file(0, 1)), receipt_via(BOX, Source::INGEST, WINDOW, &[])].into_iter().chain(vouched(NEXT, 1)));
    assert_eq!(lacks(&state), "n000/.ingest has delivered a file that no receipt names");
}

#[test]
fn a_source_that_has_come_through_no_box_leaves_a_trace() {
    let state = after([start_feeding(BOX, "@x"), declare_lost("@x", WINDOW)]);
    assert_eq!((state.later_sources(TABLE, NEXT).len(), given_up(state)), (1, 1));
}

#[test]
fn a_query_needs_the_windows_that_a_new_collector_owes_since_the_old_one_stopped() {
    let change = [start_feeding(OTHER, "."), stop_feeding(BOX, None), receipt_via(OTHER, ".", nth(4), &[])];
    let state = after([receipt(WINDOW, &[])].into_iter().chain(change));
    assert_eq!(state.windows_needed(TABLE, nth(1)..nth(5), nth(9)).unwrap().within.len(), 4);
}

#[test]
fn a_source_that_resumes_does_not_owe_its_pause() {
    let by = Stamp { unix_ms: nth(1).start_unix_s * 1000, ..Stamp::default() };
    let stop = intake(Intake::StopFeeding { whom: Whom::Box(OTHER), by });
    for resume in [receipt_via(OTHER, ".", nth(4), &[]), open(1, &[], true)] {
        let pause = [receipt_via(OTHER, ".", WINDOW, &[]), stop.clone(), receipt(NEXT, &[])];
        let state = after(pause.into_iter().chain([resume, receipt(nth(3), &[])]));
        assert_eq!([2, 3].map(|it| state.wholeness(TABLE, nth(it), true).is_whole()), [true, false]);
    }
}

#[test]
fn an_expired_window_cannot_be_declared_lost() {
    let mut state = after(sent(OTHER, ".", 1).into_iter().chain([receipt(WINDOW, &[]), expire(0), expire(2_000_000)]));
    assert!(state.apply(declare_lost(".", WINDOW)).is_err_and(|it| it.to_string().contains("has expired")));
}

#[test]
fn a_late_row_of_an_expired_window_makes_no_debtor() {
    let mut state = after(sent(OTHER, ".", 1).into_iter().chain([receipt(WINDOW, &[]), expire(0), expire(2_000_000)]));
    apply(&mut state, [spool(2, &[WINDOW, NEXT]), receipt(NEXT, &[2])]);
    assert_eq!(state.windows(TABLE, Some(NEXT), 1, true)[0].missing_boxes, []);
    assert!(state.feeds(TABLE, NEXT, true).iter().all(|feed| feed.shortfalls.is_empty()));
}

#[test]
fn one_row_of_a_wrong_year_does_not_make_its_window_needed_for_all_time_until_then() {
    let mut spills = Spills::default();
    (-96..0).chain([1_000_000]).chain(-200..-96).for_each(|index| spills.add(nth(index)));
    let mut state = after([Command::NoteSpills { table: TABLE.into(), window: WINDOW, spills }, add(file(0, 1))]);
    let is_needed =
        |state: &State, at| !state.windows_needed(TABLE, nth(at)..nth(at + 1), NEXT).unwrap().spilling.is_empty();
    assert_eq!([-150, 5, 1_000_000].map(|it| is_needed(&state, it)), [true, false, true]);
    let mut withdrawn = state.clone();
    apply(&mut withdrawn, [withdraw("1.csv")]);
    apply(&mut state, [expire(0), expire(2_000_000), dismiss()]);
    assert!(!is_needed(&withdrawn, 1_000_000) && !is_needed(&state, 1_000_000));
}

#[test]
fn the_windows_between_a_backup_and_its_restore_are_shown_as_owed() {
    let mut state =
        after(sent(BOX, ".", 1).into_iter().chain([age(nth(2).start_unix_s * 1000 + 1_500, None, Spared::new())]));
    let now = state.advance();
    state.input.transplant(&Transplant::default(), &[BOX].into(), nth(5).start_unix_s * 1000, now);
    apply(&mut state, [age(nth(5).start_unix_s * 1000, None, Spared::new())]);
    assert_eq!(state.feeds(TABLE, nth(5), true)[0].shortfalls.len(), 3);
}

fn stream_that_a_box_holds() -> Command {
    let word = Word {
        patience: Patience::default(),
        hold: Hold::Rows,
        run: 1,
        marks: Marks::default(),
        spans: Spans::default(),
        through_unix_ms: 0,
        has_lost_rows: false,
        now_unix_ms: 0,
        lead_ms: 0,
        census: None,
        skips: None,
    };
    deliver(Delivery { word: Some(word), ..spooled("@x", 1, &[nth(1), nth(3)]) })
}

#[test]
fn a_query_needs_an_empty_window_of_which_a_box_may_hold_rows() {
    let state = after([stream_that_a_box_holds()]);
    assert_eq!(state.windows_needed(TABLE, nth(2)..nth(3), nth(9)).unwrap().within, [NEXT].into());
}

#[test]
fn no_roll_is_called_for_a_table_that_has_only_streams() {
    let state = after([stream_that_a_box_holds(), start_feeding(BOX, "@y")]);
    assert_eq!(state.unheard(TABLE, [BOX, OTHER].into_iter()), []);
}

#[test]
fn a_load_goes_on_vouching_when_its_copy_is_withdrawn() {
    let load = |via, source| {
        intake(Intake::Load { files: vec![spooled_on(via, source, 1, &[nth(1), nth(3)])], by: Stamp::default() })
    };
    let state = after([load(OTHER, "@load"), load(BOX, "@copy"), withdraw("1.csv")]);
    assert!([nth(1), nth(3)].into_iter().all(|it| state.wholeness(TABLE, it, true).is_whole()));
}
