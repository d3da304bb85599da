//! Receipts that the log writes for a stream.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

const SOURCE: &str = "@north";
const PATIENCE: Patience = Patience { lateness_s: Some(30), silence_s: 60 };
/// [`WINDOW`] starts at 900 s.
const DUE_S: i64 = 1_830;

fn marks(runs: &[(u64, u64)]) -> Marks {
    runs.iter().fold(Marks::default(), |marks, &(run, serial)| marks.with(Mark { run, serial }))
}

fn word(hold: Hold, first_s: i64, last_s: i64) -> Word {
    let (mut spans, unix_ms) = (Spans::default(), last_s * 1000);
    spans.add((first_s * 1000, unix_ms), 0);
    Word {
        patience: PATIENCE,
        hold,
        run: 1,
        marks: marks(&[(1, last_s as u64)][..usize::from(hold != Hold::Writes)]),
        spans,
        through_unix_ms: unix_ms,
        has_lost_rows: false,
        now_unix_ms: unix_ms,
        lead_ms: 0,
        census: None,
        skips: None,
    }
}

fn rows(via: NodeId, id: u64, word: Word) -> Command {
    deliver(Delivery { word: Some(word), ..spooled_on(via, SOURCE, id, &[WINDOW]) })
}

fn say(via: NodeId, word: Word) -> Command {
    let word = Word { spans: Spans::default(), ..word };
    intake(Intake::Stream { source: Source::named(SOURCE), via, word, seen: Position::MAX })
}

fn obstacle(state: &State, window: Window) -> Option<Unvouched> {
    let wholeness = state.wholeness(TABLE, window, true);
    let why = wholeness.shortfalls.first().and_then(|(_, it)| it.unvouched);
    assert_eq!(wholeness.is_whole(), why.is_none(), "{wholeness:?}");
    why
}

#[test]
fn a_window_is_whole_once_the_rows_have_passed_its_close_by_the_lateness() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, DUE_S - 1))]);
    assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::NotPassed));
    apply(&mut state, [rows(BOX, 2, word(Hold::Rows, DUE_S, DUE_S))]);
    assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [None, Some(Unvouched::NotPassed)]);
}

#[test]
fn no_window_is_whole_without_a_declared_lateness() {
    let patience = Patience { lateness_s: None, ..PATIENCE };
    let state = after([rows(BOX, 1, Word { patience, ..word(Hold::Rows, 0, 9_000) })]);
    assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::Undeclared));
}

#[test]
fn a_gap_holds_a_window_back_until_some_box_fills_it() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 0, 1_000)), rows(BOX, 2, word(Hold::Rows, 1_061, 2_730))]);
    assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [Some(Unvouched::Gap), None]);
    apply(&mut state, [rows(OTHER, 3, Word { through_unix_ms: 2_730_000, ..word(Hold::Rows, 1_030, 1_030) })]);
    assert_eq!(obstacle(&state, WINDOW), None);
}

#[test]
fn a_box_that_may_hold_rows_is_waited_for_however_short_the_gap() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, 1_000)), rows(OTHER, 2, word(Hold::Rows, 1_001, 9_000))]);
    assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::HeldBy(BOX)));
    apply(&mut state, [say(BOX, word(Hold::Nothing { seen: 1 }, 0, 0))]);
    assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::HeldBy(BOX)), "that word was overtaken");
    let seen = state.position;
    apply(&mut state, [say(BOX, word(Hold::Nothing { seen }, 0, 0))]);
    assert_eq!(obstacle(&state, WINDOW), None);
}

#[test]
fn a_box_that_has_answered_for_nothing_is_waited_for_briefly_and_once() {
    let mut state =
        after([rows(BOX, 1, word(Hold::Writes, 900, 1_000)), rows(OTHER, 2, word(Hold::Writes, 1_001, DUE_S))]);
    assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::HeldBy(BOX)));
    apply(&mut state, [rows(OTHER, 3, word(Hold::Writes, DUE_S, DUE_S + 10))]);
    assert_eq!(obstacle(&state, WINDOW), None);
    apply(&mut state, [rows(OTHER, 4, word(Hold::Writes, DUE_S, DUE_S + 900))]);
    assert_eq!(obstacle(&state, NEXT), None);
}

#[test]
fn a_box_that_has_lost_its_disk_vouches_only_for_later_windows() {
    let wiped =
        |first_s, last_s| Word { run: 2, marks: marks(&[(2, last_s as u64)]), ..word(Hold::Rows, first_s, last_s) };
    let before = rows(BOX, 1, word(Hold::Rows, 900, 1_000));
    let state = after([before, say(BOX, wiped(1_001, 1_001)), rows(BOX, 2, wiped(1_001, 2_730))]);
    assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [Some(Unvouched::Untrusted), None]);
}

#[test]
fn an_older_copy_of_a_disk_is_told_from_a_restart_however_much_it_has_written_since() {
    for (had, expected) in [(999, Some(Unvouched::Untrusted)), (1_000, None), (1_005, None)] {
        let marks = marks(&[(1, had), (2, 5_000), (3, 6_000)]);
        let back = |first_s, last_s| Word { run: 3, marks: marks.clone(), ..word(Hold::Rows, first_s, last_s) };
        let before = rows(BOX, 1, word(Hold::Rows, 900, 1_000));
        let overtaken = say(BOX, word(Hold::Rows, 990, 990));
        let state = after([before, overtaken, say(BOX, back(1_001, 1_001)), rows(BOX, 2, back(1_001, 2_730))]);
        assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [expected, None]);
    }
}

#[test]
fn an_operator_can_give_up_a_box_that_held_rows() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, 1_000))]);
    let stop = Intake::StopFeeding { whom: Whom::Box(BOX), by: Stamp { unix_ms: 1_100_000, ..Stamp::default() } };
    apply(&mut state, [intake(stop), rows(OTHER, 2, word(Hold::Rows, 1_001, 2_730))]);
    assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [Some(Unvouched::Untrusted), None]);
}

#[test]
fn a_box_that_holds_rows_can_be_named_after_its_source_has_moved_on() {
    let state = after([rows(BOX, 1, word(Hold::Rows, 900, 1_000)), rows(OTHER, 2, word(Hold::Rows, 1_001, 2_730))]);
    assert_eq!(state.known_feeders(TABLE), [BOX, OTHER]);
}

#[test]
fn a_stream_owes_the_history_before_it_only_until_its_loss_is_answered() {
    let (files, by) = (vec![spooled("@load", 9, &[nth(0)])], Stamp::default());
    let mut state = after([intake(Intake::Load { files, by: by.clone() })]);
    state.input.note_final(TABLE, nth(0)..WINDOW, 1);
    let lost = Word { has_lost_rows: true, ..word(Hold::Rows, 1_900, 1_900) };
    apply(&mut state, [rows(BOX, 1, word(Hold::Rows, 900, DUE_S)), say(BOX, lost)]);
    assert_eq!(obstacle(&state, nth(0)), Some(Unvouched::Untrusted));
    let whom = Whom::Source(Source::named(SOURCE));
    apply(&mut state, [intake(Intake::DeclareLost { whom, window: Some(NEXT), before: NEXT, by })]);
    assert_eq!(obstacle(&state, nth(0)), None);
}

#[test]
fn giving_up_stands_in_for_whatever_is_owed_and_says_so() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, 1_000)), receipt_via(OTHER, "@south", WINDOW, &[7])]);
    assert!(state.is_overdue(TABLE, NEXT));
    apply(&mut state, [intake(Intake::GiveUp { before: NEXT, by: Stamp::default() })]);
    assert!(state.wholeness(TABLE, WINDOW, true).is_whole() && !state.is_overdue(TABLE, NEXT));
    assert_eq!(state.given_up(TABLE, WINDOW), [BOX, OTHER].into());
    assert!(!state.wholeness(TABLE, NEXT, true).is_whole());
}

#[test]
fn a_loss_puts_earlier_receipts_in_doubt_until_an_operator_has_answered_it() {
    for window in [None, Some(NEXT)] {
        let lost = Word { has_lost_rows: true, ..word(Hold::Rows, 1_900, 1_900) };
        let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, DUE_S)), say(BOX, lost)]);
        assert_eq!(obstacle(&state, WINDOW), Some(Unvouched::Untrusted));
        let whom = Whom::Source(Source::named(SOURCE));
        apply(&mut state, [intake(Intake::DeclareLost { whom, window, before: NEXT, by: Stamp::default() })]);
        assert_eq!((obstacle(&state, WINDOW), state.given_up(TABLE, WINDOW)), (None, [].into()));
    }
}

#[test]
fn giving_up_old_windows_leaves_newer_ones_in_doubt() {
    let lost = Word { has_lost_rows: true, ..word(Hold::Rows, 2_800, 2_800) };
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, 2_730)), say(BOX, lost)]);
    apply(&mut state, [intake(Intake::GiveUp { before: NEXT, by: Stamp::default() })]);
    assert_eq!([WINDOW, NEXT].map(|it| obstacle(&state, it)), [None, Some(Unvouched::Untrusted)]);
}

#[test]
fn a_loss_reaches_as_far_ahead_as_the_sources_rows_were_through_any_box() {
    let ahead = Word { lead_ms: 200_000, ..word(Hold::Writes, 900, 1_700) };
    let lost = Word { has_lost_rows: true, spans: Spans::default(), ..word(Hold::Rows, 1_710, 1_710) };
    let state = after([rows(BOX, 1, ahead), say(OTHER, lost), rows(OTHER, 2, word(Hold::Rows, 1_710, 2_800))]);
    assert_eq!(obstacle(&state, NEXT), Some(Unvouched::Untrusted));
}

#[test]
fn wide_writes_use_up_a_tables_room_for_them_until_they_expire() {
    let write = |id, windows| {
        let windows = Vec::from_iter((0..windows).map(nth));
        deliver(Delivery { word: Some(word(Hold::Writes, 900, 900)), ..spooled(SOURCE, id, &windows) })
    };
    let mut state = after([write(1, 200), write(2, 200), write(2, 200), write(3, 63)]);
    assert_eq!(state.room_for_wide_writes(TABLE), WIDE_PARTS_MAX - 400);
    apply(&mut state, [1 << 40, 1 << 41].map(expire));
    assert_eq!(state.room_for_wide_writes(TABLE), WIDE_PARTS_MAX);
}

#[test]
fn rows_that_have_expired_earn_no_receipt() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, 1_799))]);
    apply(&mut state, [2_000_000, 1 << 40, 1 << 41].map(expire));
    assert!(state.wholeness(TABLE, WINDOW, true).is_expired);
    apply(&mut state, [rows(BOX, 2, word(Hold::Rows, 1_799, DUE_S))]);
    _ = state.apply(dismiss());
    assert!(!state.wholeness(TABLE, WINDOW, true).is_whole());
}

#[test]
fn a_streams_first_receipt_does_not_vouch_for_rows_that_have_expired() {
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 0, 1_300)), rows(BOX, 2, word(Hold::Rows, 1_301, 1_700))]);
    apply(&mut state, [expire(0), expire(2_000_000), rows(BOX, 3, word(Hold::Rows, 1_701, DUE_S)), dismiss()]);
    assert!(!state.wholeness(TABLE, WINDOW, true).is_whole());
}

/// From a backup without input of 1,700 s, when a meter was 200 s ahead and had a stray row in the far future.
fn restored_with_a_fast_meter(more: impl IntoIterator<Item = Command>) -> State {
    let ahead = Some(Word { lead_ms: 200_000, ..word(Hold::Rows, 900, 1_700) });
    let mut state = after([deliver(Delivery { word: ahead, ..spooled(SOURCE, 1, &[WINDOW, NEXT, nth(9)]) })]);
    apply(&mut state, more);
    let now = state.advance();
    state.input.shed_readings(Some(1_700_000), now);
    let now = state.advance();
    state.input.transplant(&Transplant::default(), &[].into(), 1_710_000, now);
    state
}

#[test]
fn a_restore_leaves_a_window_that_only_a_fast_meter_had_reached_to_declare_lost() {
    let mut state = restored_with_a_fast_meter([]);
    assert_eq!([WINDOW, NEXT, nth(9)].map(|it| state.window(TABLE, it).is_expired), [true, false, true]);
    let later = Delivery { word: Some(word(Hold::Rows, 1_710, 2_730)), ..spooled(SOURCE, 2, &[NEXT]) };
    apply(&mut state, [deliver(later)]);
    assert_eq!(obstacle(&state, NEXT), Some(Unvouched::Untrusted), "it lacks the fast meter's rows");
    let whom = Whom::Source(Source::named(SOURCE));
    apply(&mut state, [intake(Intake::DeclareLost { whom, window: Some(NEXT), before: NEXT, by: Stamp::default() })]);
    assert_eq!(obstacle(&state, NEXT), None);
    let pinned = pin(&mut state, NEXT);
    apply(&mut state, [deliver(spooled(SOURCE, 1, &[WINDOW, NEXT, nth(9)]))]);
    assert_eq!(pinned.since(&state).later_rows, 5, "the very write that was shed counts again");
}

#[test]
fn known_issue_such_a_window_is_not_whole_without_that_word_though_all_its_rows_come_again() {
    let mut state = restored_with_a_fast_meter([]);
    let again = Delivery { word: Some(word(Hold::Rows, 1_710, 9_000)), ..spooled(SOURCE, 1, &[WINDOW, NEXT, nth(9)]) };
    apply(&mut state, [deliver(again)]);
    assert_eq!(obstacle(&state, NEXT), Some(Unvouched::Untrusted));
}

#[test]
fn but_it_expires_one_that_had_any_other_file() {
    assert!(restored_with_a_fast_meter([push(NEXT, file(0, 7))]).window(TABLE, NEXT).is_expired);
}

/// So many rows have been refused since the count `began`. With `previous`, they may be of that window.
fn refused(began: u64, window: Window, previous: Option<Window>, rows: u64) -> Command {
    let count = SkipCount { began: Mark { run: 1, serial: began }, previous };
    let skips = Some(Box::new(Skips { counts: SkipCounts([((window, count), rows)].into()), bad_rows_ppm: 100_000 }));
    say(BOX, Word { skips, ..word(Hold::Rows, DUE_S, DUE_S) })
}

fn keep_rows(state: &State) -> Command {
    let choice = Choice { keep_rows: true, ..Choice::default() };
    let files = state.unsealed().unwrap().dismissal(TABLE, WINDOW, &choice).unwrap();
    intake(Intake::DismissFiles { window: WINDOW, files, calls_refilled: false, by: Default::default() })
}

#[test]
fn refused_rows_hold_their_window_back_while_they_are_over_the_tolerance() {
    let is_whole = |state: &State| state.wholeness(TABLE, WINDOW, true).is_whole();
    let five_rows = |id| rows(BOX, id, word(Hold::Rows, 900, DUE_S));
    let mut state = after([five_rows(1), five_rows(2), refused(1, WINDOW, None, 1), refused(1, WINDOW, None, 1)]);
    assert!(is_whole(&state));
    apply(&mut state, [refused(2, WINDOW, None, 1)]);
    let said = state.wholeness(TABLE, WINDOW, true).shortfalls[0].1.to_string();
    assert!(said.contains("over bad_rows_percent") && said.contains("dismiss --keep-rows"), "{said}");
    apply(&mut state, [3, 4].map(five_rows));
    assert!(is_whole(&state));
}

#[test]
fn an_operator_gives_up_only_the_refused_rows_that_were_shown() {
    let is_whole = |state: &State| state.wholeness(TABLE, WINDOW, true).is_whole();
    let mut state = after([rows(BOX, 1, word(Hold::Rows, 900, DUE_S)), refused(1, WINDOW, None, 1_000)]);
    let early = keep_rows(&state);
    apply(&mut state, [refused(1, WINDOW, None, 1_001), early]);
    assert!(!is_whole(&state));
    let late = keep_rows(&state);
    apply(&mut state, [late]);
    assert!(is_whole(&state));
}

#[test]
fn a_refused_row_without_a_time_counts_once_in_a_job_of_both_its_windows() {
    let first = rows(BOX, 1, word(Hold::Rows, 900, DUE_S));
    let state = after([first, refused(1, WINDOW, None, 3), refused(1, NEXT, Some(WINDOW), 3)]);
    let count = |windows: &[Window]| {
        let windows = windows.iter().copied().collect();
        state.read(TABLE, &windows, &std::collections::BTreeSet::new(), Position::MAX).unwrap().set_aside_rows
    };
    assert_eq!([&[WINDOW][..], &[NEXT], &[WINDOW, NEXT]].map(count), [3; 3]);
}
