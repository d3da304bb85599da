//! The first sound reading of some bytes is the file. A new one is a new fact.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

fn from(node: u16) -> Delivery {
    spooled_on(NodeId(node), "@x", 1, &[WINDOW])
}

fn flawed(delivery: Delivery) -> Command {
    deliver(Delivery { flaw: Some("it has bad rows".into()), set_aside_rows: 2, ..delivery })
}

#[test]
fn a_withdrawn_file_that_is_read_by_other_options_clears_no_result() {
    let mut state = after([add(file(0, 1))]);
    let job = pin(&mut state, WINDOW);
    apply(&mut state, [withdraw("1.csv"), add(file(0, 1))]);
    assert!(job.since(&state).is_current);
    alter(&mut state);
    apply(&mut state, [withdraw("1.csv"), add(file(0, 1))]);
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn a_flawed_file_that_is_mended_keeps_nothing_of_its_old_reading() {
    let mut state = after([flawed(from(0))]);
    let job = pin(&mut state, WINDOW);
    alter(&mut state);
    apply(&mut state, [deliver(from(1))]);
    assert_eq!(pin(&mut state, WINDOW).objects(&state), [10_001]);
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn a_flawed_file_that_was_kept_loses_no_rows_and_gains_none_unasked() {
    let both = || spooled("@x", 1, &[WINDOW, NEXT]);
    let mut state = after([flawed(both()), receipt_via(BOX, "@x", WINDOW, &[1]), keep()]);
    _ = state.apply(flawed(spooled("@x", 1, &[NEXT])));
    assert_eq!((rows(&state), lacks(&state)), (vec![5, 5], String::new()));
    assert!(lacks_after(&mut state, deliver(both())).contains("mended"));
}

#[test]
fn a_narrower_reading_takes_nothing_away_even_after_another_source_could_not_read_the_bytes() {
    let rejection = Rejection { name: "1.csv".into(), reason: "no".into(), windows: [WINDOW].into() };
    let reject = Intake::Reject { source: Source::new(OTHER, "."), via: OTHER, sha256: sha256(1), rejection };
    let mut state = after([spool(1, &[WINDOW, NEXT]), intake(reject)]);
    _ = state.apply(spool(1, &[NEXT]));
    assert_eq!(rows(&state), [5, 5]);
}

#[test]
fn a_file_that_fails_over_moves_to_its_new_segment_only_for_later_jobs() {
    let mut state = after([deliver(from(0))]);
    let [without_old, without_new] = [0, 1].map(|segment| pin_all(&mut state, &[WINDOW], &[SegmentId(segment)]));
    let whole = pin(&mut state, WINDOW);
    assert!(!is_new(&mut state, deliver(Delivery { replaces: [ObjectId(1)].into(), ..from(10) })));
    assert_eq!((without_old.objects(&state), without_new.objects(&state)), (vec![], vec![100_001]));
    assert_eq!(pin_all(&mut state, &[WINDOW], &[SegmentId(0)]).objects(&state), [100_001]);
    assert!(whole.since(&state).is_current && !state.lists(ObjectId(1)));
    apply(&mut state, [withdraw("1.csv")]);
    assert_eq!([without_old, without_new].map(|it| it.since(&state).has_withdrawn_input), [false, true]);
}

#[test]
fn a_job_reads_the_copy_of_a_file_that_was_written_off_and_has_returned() {
    let mut state = after([deliver(from(0))]);
    let job = pin(&mut state, WINDOW);
    let (windows, lost, by) = ([WINDOW].into(), [ObjectId(1)].into(), Stamp::default());
    apply(&mut state, [intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by }), deliver(from(1))]);
    assert_eq!((job.objects(&state), job.since(&state).is_current), (vec![10_001], true));
}

#[test]
fn a_push_of_a_file_that_goes_by_time_is_not_taken_for_one_window() {
    let mut state = after([spool(1, &[WINDOW])]);
    let now = state.advance();
    assert!(matches!(state.input.apply(push(NEXT, file(0, 1)), now), Err(Refusal::NeedsSplit { .. })));
}
