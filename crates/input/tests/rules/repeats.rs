//! A file that comes again counts once, by either route.

use itertools::Itertools;
use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn a_file_is_listed_once_and_its_name_keeps_its_content() {
    let mut state = after([add(file(0, 1))]);
    assert!(!is_new(&mut state, add(File { objects: vec![object(2)], ..file(0, 1) })));
    let other = File { name: "1.csv".into(), ..file(0, 3) };
    assert!(matches!(state.apply(add(other.clone())), Err(Refusal::FileDiffers { .. })));
    assert!(is_new(&mut state, add(File { node: NodeId(1), ..other })));
    assert_eq!(state.windows(TABLE, None, 10, false)[0].totals, Totals { files: 2, rows: 10, bytes: 200 });
    assert_eq!(state.unlisted(&[1, 2, 3].map(ObjectId)), [ObjectId(2)]);
}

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
    let said = Delivered { is_new: true, twin: Some("1.csv".into()), ..Delivered::default() };
    assert_eq!((state.apply(twin), rows(&state)), (Ok(Applied::Delivered(said)), vec![10]));
    state.apply(withdraw("copy")).unwrap();
    assert_eq!(rows(&state), [5]);
}

#[test]
fn a_pushers_receipt_names_each_twin_and_each_window_of_the_same_bytes() {
    let twin = || add(File { name: "copy".into(), objects: vec![object(2)], ..file(0, 1) });
    let naming = |window, names: &[&str]| {
        let files = names.iter().map(|&name| (sha256(1), name.into())).collect();
        intake(Intake::Receipt {
            source: Source::new(BOX, Source::INGEST),
            window,
            files,
            via: BOX,
            is_pushed: true,
            seen: Position::MAX,
        })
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
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let job = pin(&mut state, WINDOW);
    let mut again = spooled(Source::SPOOL, 1, &[WINDOW]);
    again.parts[0].1.objects = vec![object(2)];
    let asked = Delivered { earlier: vec![object(1)], ..Delivered::default() };
    assert_eq!(state.apply(intake(Intake::Deliver(again.clone()))), Ok(Applied::Delivered(asked)));
    again.replaces.insert(ObjectId(1));
    assert_eq!(state.apply(intake(Intake::Deliver(again))), Ok(Applied::Delivered(Delivered::default())));
    assert_eq!((job.objects(&state), state.unlisted(&[1, 2].map(ObjectId))), (vec![2], vec![ObjectId(1)]));
}

#[test]
fn a_pushed_window_is_not_whole_while_the_spool_lists_the_same_file_in_parts() {
    let named = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1]);
    let mut state = after([add(File { objects: vec![object(9)], ..file(0, 1) }), named, receipt(WINDOW, &[])]);
    assert_eq!(lacks(&state), "");
    let whole = spooled(Source::SPOOL, 1, &[WINDOW, NEXT]);
    let newer = Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole.clone() };
    assert!(lacks_after(&mut state, deliver(newer)).starts_with("n000 has not delivered \"1.csv\""));
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
}

#[test]
fn a_file_that_is_read_again_is_neither_late_nor_withdrawn_and_makes_no_other_look_stale() {
    let files = [spool(1, &[WINDOW]), spool(2, &[WINDOW]), spool(3, &[WINDOW, NEXT])];
    let mut state = after(files.into_iter().chain([receipt(WINDOW, &[1, 2, 3])]));
    let job = pin(&mut state, WINDOW);
    alter(&mut state);
    let stored_after = state.position;
    for id in [1, 2] {
        let again = reread(Delivery { stored_after, ..spooled(Source::SPOOL, id, &[WINDOW]) });
        assert_eq!(state.apply(again), Ok(Applied::Delivered(Delivered { was_reread: true, ..Delivered::default() })));
    }
    assert_eq!(job.since(&state), SincePin::default());
    let pushed = reread(delivery(Source::INGEST, vec![(WINDOW, File { rows: 10, ..file(0, 3) })]));
    assert!(state.apply(pushed).unwrap_err().to_string().contains("put it into the spool again"));
    state.apply(withdraw("1.csv")).unwrap();
    assert_eq!(job.since(&state), SincePin { has_withdrawn_input: true, ..SincePin::default() });
}

#[test]
fn a_file_that_is_read_again_is_kept_as_long_as_a_new_one() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), expire(2_000_000)]);
    alter(&mut state);
    apply(&mut state, [reread(spooled(Source::SPOOL, 1, &[WINDOW])), expire(2_009_000), expire(2_011_000)]);
    assert_eq!(rows(&state), [5]);
    state.apply(expire(2_020_000)).unwrap();
    assert!(rows(&state).is_empty());
}

#[test]
fn a_job_keeps_its_input_when_a_lost_file_is_stored_again_in_other_bytes() {
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let job = pin(&mut state, WINDOW);
    let mut again = Delivery { replaces: [ObjectId(1)].into(), ..spooled(Source::SPOOL, 1, &[WINDOW]) };
    again.parts[0].1.objects = vec![Object { bytes: 104, ..object(2) }];
    state.apply(intake(Intake::Deliver(again))).unwrap();
    assert_eq!(job.objects(&state), [2]);
}
