//! A file that comes to its box again counts once, by either route.

use itertools::Itertools;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn the_same_bytes_by_both_routes_count_once_where_the_spool_puts_them() {
    for windows in [&[WINDOW][..], &[WINDOW, NEXT]] {
        let pushed = add(File { objects: vec![object(9)], ..file(0, 1) });
        for order in [pushed, spool(1, windows), receipt(WINDOW, &[1])].into_iter().permutations(3) {
            let state = after(order.iter().chain(&order).cloned());
            assert_eq!((rows(&state), lacks(&state)), (vec![5; windows.len()], String::new()), "{order:?}");
        }
    }
}

#[test]
fn two_pushed_files_with_the_same_bytes_both_count() {
    let mut state = after([add(file(0, 1))]);
    let twin = add(File { name: "copy".into(), objects: vec![object(2)], ..file(0, 1) });
    let said = Delivered { is_new: true, earlier: Vec::new(), twin: Some("1.csv".into()) };
    assert_eq!((state.apply(twin), rows(&state)), (Ok(Applied::Delivered(said)), vec![10]));
    state.apply(withdraw("copy")).unwrap();
    assert_eq!(rows(&state), [5]);
}

#[test]
fn a_pushers_receipt_names_each_twin_and_each_window_of_the_same_bytes() {
    let twin = || add(File { name: "copy".into(), objects: vec![object(2)], ..file(0, 1) });
    let naming = |window, names: &[&str]| {
        let files = names.iter().map(|&name| (sha256(1), name.into())).collect();
        intake(Intake::Receipt { source: Source::new(BOX, Source::INGEST), window, window_s: 900, files })
    };
    let mut state = after([add(file(0, 1)), naming(WINDOW, &["1.csv", "copy"])]);
    assert_eq!(lacks(&state), "n000/.ingest has not delivered \"1.csv or copy\"");
    assert_eq!(lacks_after(&mut state.clone(), twin()), "");
    assert_eq!((lacks_after(&mut state, withdraw("copy")), rows(&state)), (String::new(), vec![5]));

    let mut state = after([add(file(0, 1)), twin(), naming(WINDOW, &["1.csv"])]);
    assert_eq!(lacks(&state), "n000/.ingest has delivered a file that no receipt names");
    assert_eq!(lacks_after(&mut state, naming(WINDOW, &["1.csv", "copy"])), "");

    let mut state = after([push(NEXT, File { objects: vec![object(2)], ..file(0, 1) }), naming(WINDOW, &["1.csv"])]);
    assert_eq!(lacks(&state), "n000/.ingest has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, add(file(0, 1))), "");
}

#[test]
fn a_push_does_not_stand_in_for_a_file_that_a_spool_would_split() {
    let mut state = after([add(File { objects: vec![object(9)], ..file(0, 1) }), receipt(WINDOW, &[1])]);
    assert_eq!(lacks(&state), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), "");
}

#[test]
fn a_lost_file_that_comes_again_takes_the_place_of_its_listing() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), Command::Submit(submission("j"))]);
    let mut again = spooled(Source::SPOOL, 1, &[WINDOW]);
    again.parts[0].1.objects = vec![object(2)];
    let asked = Delivered { earlier: vec![object(1)], ..Delivered::default() };
    assert_eq!(state.apply(intake(Intake::Deliver(again.clone()))), Ok(Applied::Delivered(asked)));
    again.replaces.insert(ObjectId(1));
    assert_eq!(state.apply(intake(Intake::Deliver(again))), Ok(Applied::Delivered(Delivered::default())));
    assert_eq!((pinned(&state, "j", TABLE), state.unlisted(&[1, 2].map(ObjectId))), (vec![2], vec![ObjectId(1)]));
}

#[test]
fn a_pushed_window_is_not_whole_while_the_spool_lists_the_same_file_in_parts() {
    let named = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1]);
    let mut state = after([add(File { objects: vec![object(9)], ..file(0, 1) }), named, receipt(WINDOW, &[])]);
    assert_eq!(lacks(&state), "");
    let whole = spooled(Source::SPOOL, 1, &[WINDOW, NEXT]);
    let newer = Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole.clone() };
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(newer))), "n000 has not delivered \"1.csv\"");
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
}

#[test]
fn a_file_that_is_read_again_is_neither_late_nor_withdrawn_and_makes_no_other_look_stale() {
    let files = [spool(1, &[WINDOW]), spool(2, &[WINDOW]), spool(3, &[WINDOW, NEXT])];
    let mut state = after(files.into_iter().chain([receipt(WINDOW, &[1, 2, 3]), Command::Submit(submission("j"))]));
    alter(&mut state);
    let stored_after = state.position();
    for id in [1, 2] {
        let again = intake(Intake::Reread(Delivery { stored_after, ..spooled(Source::SPOOL, id, &[WINDOW]) }));
        assert_eq!(state.apply(again), Ok(Applied::Changed));
    }
    assert_eq!(state.job("j").unwrap().since_pin, SincePin::default());
    let pushed = intake(Intake::Reread(delivery(Source::INGEST, vec![(WINDOW, File { rows: 10, ..file(0, 3) })])));
    assert!(state.apply(pushed).unwrap_err().to_string().contains("put it into the spool again"));
    state.apply(withdraw("1.csv")).unwrap();
    assert_eq!(state.job("j").unwrap().since_pin, SincePin { has_withdrawn_input: true, ..SincePin::default() });
}

#[test]
fn a_file_that_is_read_again_is_kept_as_long_as_a_new_one() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), expire(2_000_000)]);
    alter(&mut state);
    apply(
        &mut state,
        [intake(Intake::Reread(spooled(Source::SPOOL, 1, &[WINDOW]))), expire(2_009_000), expire(2_011_000)],
    );
    assert_eq!(rows(&state), [5]);
    state.apply(expire(2_020_000)).unwrap();
    assert!(rows(&state).is_empty());
}

#[test]
fn a_job_keeps_its_input_when_a_lost_file_is_stored_again_in_other_bytes() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), Command::Submit(submission("j"))]);
    let mut again = Delivery { replaces: [ObjectId(1)].into(), ..spooled(Source::SPOOL, 1, &[WINDOW]) };
    again.parts[0].1.objects = vec![Object { bytes: 104, ..object(2) }];
    state.apply(intake(Intake::Deliver(again))).unwrap();
    assert_eq!(pinned(&state, "j", TABLE), [2]);
}

#[test]
fn a_file_that_an_earlier_release_listed_counts_once_and_can_be_named_when_it_comes_again() {
    let old = spooled(Source::SPOOL, 1, &[WINDOW]).parts.remove(0).1;
    let old = File { name: Label::new("1.csv", old.content).to_string(), objects: vec![object(7)], ..old };
    let mut state = after([
        Command::StartFeeding { table: TABLE.into(), node: BOX, from: Window::EARLIEST },
        Command::AddFile { table: TABLE.into(), window: WINDOW, file: old, unix_ms: 0 },
    ]);
    assert!(lacks_after(&mut state, receipt(WINDOW, &[1])).contains("a file that no receipt names"));
    assert_eq!((lacks_after(&mut state, spool(1, &[WINDOW, NEXT])), rows(&state)), (String::new(), vec![5, 5]));
}

#[test]
fn a_file_that_the_last_release_listed_can_be_pushed_again_after_its_receipt() {
    let mut state = after([Command::AddFile { table: TABLE.into(), window: WINDOW, file: file(0, 1), unix_ms: 0 }]);
    let files = vec![(Digest::of(&file(0, 1).content.0), "1.csv".into())];
    let receipt = Intake::Receipt { source: Source::new(BOX, Source::INGEST), window: WINDOW, window_s: 900, files };
    assert!(lacks_after(&mut state, intake(receipt)).contains("has not delivered"));
    assert_eq!((lacks_after(&mut state, add(file(0, 1))), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_file_of_0_3_0_whose_rows_now_fall_into_other_windows_counts_once_when_it_comes_again() {
    let old = spooled(Source::SPOOL, 1, &[WINDOW]).parts.remove(0).1;
    let old = File { name: Label::new("1.csv", old.content).to_string(), objects: vec![object(7)], ..old };
    let listed = Command::AddFile { table: TABLE.into(), window: WINDOW, file: old, unix_ms: 0 };
    assert_eq!(rows(&after([listed, spool(1, &[NEXT])])), [0, 5]);
}
