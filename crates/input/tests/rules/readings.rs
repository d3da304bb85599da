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
    let rejection = Rejection { name: "1.csv".into(), reason: "no".into(), windows: [WINDOW].into(), unpacked: None };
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

#[test]
fn a_file_that_a_job_leaves_out_stays_out_when_it_is_stored_again() {
    for (via, is_pinned_first) in [(0, true), (1, false)] {
        let (mut state, windows) = (after([deliver(from(0))]), [WINDOW].into());
        let files = state.unsealed().unwrap().listed_files(TABLE, WINDOW).into_iter().map(|it| it.0).collect();
        let left_out = LeftOut { segments: &[].into(), files: Some(&files) };
        let mut again = Delivery { replaces: [ObjectId(1)].into(), ..from(via) };
        again.parts[0].1.objects = vec![Object { bytes: 104, ..object(2) }];
        let read = |state: &mut State| {
            let now = state.advance();
            state.read(TABLE, &windows, left_out, now).unwrap()
        };
        let first = is_pinned_first.then(|| read(&mut state));
        apply(&mut state, [deliver(again)]);
        let reading = first.unwrap_or_else(|| read(&mut state));
        assert_eq!(state.unsealed().unwrap().files_read(TABLE, &reading, &windows, left_out), Some(Vec::new()));
    }
}

#[test]
fn the_same_bytes_under_a_folder_with_another_value_are_a_new_lookup_version() {
    let load = |name: &str, id| {
        let files = vec![File { name: name.into(), objects: vec![object(id)], ..file(0, 1) }];
        Command::LoadLookup {
            table: "meters".into(),
            set_aside_rows: None,
            files,
            seen: Position::MAX,
            by: Stamp::default(),
        }
    };
    let mut state = after([create("meters", true), load("feeder=a/1.csv", 1)]);
    assert_eq!(state.apply(load("feeder=a/1.csv", 2)), Ok(Applied::Unchanged));
    assert_eq!(state.apply(load("feeder=b/1.csv", 3)), Ok(Applied::Changed));
}

fn under(folder: &str) -> File {
    File { name: format!("{folder}/1.csv"), ..file(0, 1) }
}

#[test]
fn the_same_bytes_under_another_folder_do_not_clear_a_result_of_withdrawn_ones() {
    let mut state = after([add(under("feeder=a"))]);
    let job = pin(&mut state, WINDOW);
    apply(&mut state, [add(under("feeder=b")), withdraw("feeder=a/1.csv")]);
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn pushes_under_two_folders_are_not_split_into_one_file() {
    let mut state = after([add(under("meter=a")), add(under("meter=b"))]);
    let by_time = Delivery { route: Route::PushedByTime, ..delivery(Source::INGEST, vec![(WINDOW, under("meter=a"))]) };
    assert!(state.apply(deliver(by_time)).is_err());
    assert_eq!(rows(&state), [10]);
}

#[test]
fn a_lost_file_of_an_older_reader_that_returns_with_other_values_outdates_its_results() {
    for (has_other_values, is_written_off) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut state, mut again) = (after([]), spooled(".", 1, &[WINDOW]));
        state.input.set_rules(Rules::V1);
        apply(&mut state, sent(BOX, ".", 1));
        state.input.set_rules(Rules::V2);
        let (job, lost) = (pin(&mut state, WINDOW), [object(1).id].into());
        if is_written_off {
            let (segment, windows, by) = (Default::default(), [WINDOW].into(), Stamp::default());
            apply(&mut state, [intake(Intake::WriteOff { segment, windows, lost, by })]);
        } else {
            again.replaces = lost;
        }
        let digest = object(if has_other_values { 2 } else { 1 }).digest;
        again.parts[0].1.objects = vec![xorcast_model::Object { digest, ..object(2) }];
        apply(&mut state, [deliver(again)]);
        assert_eq!((job.since(&state).is_current, job.objects(&state) == [2]), (!has_other_values, !has_other_values));
        assert_eq!((pin(&mut state, WINDOW).objects(&state), lacks(&state)), (vec![2], String::new()));
    }
}

#[test]
fn the_set_aside_rows_of_a_left_out_file_are_not_taken_off_again_once_it_has_gone() {
    for removal in [vec![withdraw("1.csv")], vec![expire(0), expire(2_000_000)]] {
        let mut state = after([flawed(from(0))]);
        let files = state.unsealed().unwrap().listed_files(TABLE, WINDOW).into_iter().map(|it| it.0).collect();
        let left_out = LeftOut { segments: &[].into(), files: Some(&files) };
        let counted = state.unsealed().unwrap().set_aside_rows_of(TABLE, &[WINDOW].into(), left_out);
        assert_eq!(state.still_set_aside(TABLE, &counted), 2);
        for command in removal {
            state.apply(command).unwrap();
        }
        assert_eq!(state.still_set_aside(TABLE, &counted), 0);
    }
}

/// Its keepers may have swept its objects, as the recovered log did not list them.
#[test]
fn a_box_that_missed_its_answer_and_a_forced_recovery_must_store_its_file_anew() {
    let mut state = after([]);
    let stored = |state: &State| deliver(Delivery { stored_after: state.position, ..spooled(".", 1, &[WINDOW]) });
    let old = stored(&state);
    assert!(is_new(&mut state.clone(), old.clone()));
    state.position += 1 << POSITION_BITS;
    assert_eq!(state.apply(old), Err(Refusal::Swept));
    let new = stored(&state);
    assert!(is_new(&mut state, new));
}
