//! A window's digest goes by its rows alone, and tells whether a job is current.

use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

const CURRENT: SincePin = SincePin { is_current: true, later_rows: 0, has_withdrawn_input: false };

fn digest(state: &State) -> Digest {
    state.window(TABLE, WINDOW).content.digest
}

#[test]
fn the_digest_depends_on_the_files_and_not_on_their_order_route_or_box() {
    let both = digest(&after([spool(1, &[WINDOW]), spool(2, &[WINDOW])]));
    assert_eq!(digest(&after([add(file(12, 2)), spool(3, &[WINDOW]), add(file(1, 1)), withdraw("3.csv")])), both);
    assert_ne!(digest(&after([spool(1, &[WINDOW]), spool(3, &[WINDOW])])), both);
    assert_ne!(digest(&after([add(file(0, 1)), add(file(1, 1))])), digest(&after([])));
}

#[test]
fn a_job_stays_current_while_its_window_expires_and_is_filled_again() {
    let commands = [spool(1, &[WINDOW]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])];
    let mut state = after(commands.clone());
    let job = pin(&mut state, WINDOW);
    for round in [40, 42] {
        apply(&mut state, [expire(1 << round), expire(2 << round)]);
        assert_eq!(job.files(&state), None);
        for command in commands.iter().cloned().chain([dismiss()]) {
            assert_eq!(job.since(&state), CURRENT);
            state.apply(command).unwrap();
        }
        assert_eq!((job.since(&state), job.objects(&state), lacks(&state)), (CURRENT, vec![1, 2], String::new()));
    }
}

#[test]
fn withdrawing_a_copy_leaves_the_originals_job_current_though_its_window_has_expired() {
    let mut state = after(sent(BOX, Source::SPOOL, 1));
    let job = pin(&mut state, WINDOW);
    apply(&mut state, [expire(1 << 40), expire(1 << 41)].into_iter().chain(sent(OTHER, Source::SPOOL, 1)));
    state.apply(withdraw_from(OTHER, "1.csv")).unwrap();
    assert_eq!(job.since(&state), CURRENT);
}

#[test]
fn a_job_is_not_current_in_a_table_that_was_made_again_with_the_same_files() {
    let mut state = after([spool(1, &[WINDOW])]);
    let job = pin(&mut state, WINDOW);
    remake(&mut state);
    assert_eq!(state.object_count(), 0);
    apply(&mut state, sent(BOX, Source::SPOOL, 1));
    assert_eq!((job.since(&state), job.files(&state), lacks(&state)), (SincePin::default(), None, String::new()));
}

#[test]
fn a_job_holds_nothing_of_a_segment_that_it_left_out() {
    let mut state = after([add(file(0, 1)), add(file(12, 2))]);
    let job = pin_all(&mut state, &[WINDOW], &[SegmentId(1)]);
    assert_eq!((job.objects(&state), state.boxes_on(TABLE, WINDOW, &job.left_out)), (vec![1], [NodeId(12)].into()));
    apply(&mut state, [withdraw_from(NodeId(12), "2.csv"), add(file(12, 3))]);
    assert_eq!(job.since(&state), SincePin { later_rows: 5, ..CURRENT });
}

#[test]
fn lost_files_that_are_written_off_are_given_up_void_no_job_and_count_if_they_come_again() {
    let (far, own) = (NodeId(12), Source::SPOOL);
    let mut state = after([sent(BOX, own, 1), sent(far, own, 2), sent(far, own, 3)].concat());
    let whole = pin(&mut state, WINDOW);
    let (lost, by) = ([1, 120_002].map(ObjectId).into(), Stamp::default());
    let write_off = intake(Intake::WriteOff { segment: SegmentId(1), windows: [WINDOW].into(), lost, by });
    assert_eq!([(); 2].map(|()| state.apply(write_off.clone())), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
    assert_eq!((pin(&mut state, WINDOW).objects(&state), given_up(state.clone())), (vec![1, 120_003], 1));
    assert_eq!(whole.since(&state), SincePin::default());
    apply(&mut state, sent(far, own, 2));
    assert_eq!((whole.since(&state), given_up(state)), (CURRENT, 0));
}

#[test]
fn a_withdrawal_reaches_the_jobs_of_a_file_that_expired_too_long_ago_to_be_remembered() {
    let mut state = after([spool(1, &[WINDOW])]);
    let job = pin(&mut state, WINDOW);
    apply(
        &mut state,
        (1..15).map(|it| receipt(nth(it + 1), &Vec::from_iter((0..10_000).map(|id| it as u64 * 10_000 + id)))),
    );
    apply(&mut state, [expire(1 << 40), expire(1 << 41), spool(1, &[WINDOW])]);
    assert_eq!(job.since(&state).later_rows, 5, "it has been forgotten");
    state.apply(withdraw("1.csv")).unwrap();
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn a_file_that_went_by_its_blake3_counts_once_where_it_now_belongs_and_can_be_named() {
    for (windows, expected) in [(&[WINDOW, NEXT][..], [5, 5]), (&[NEXT], [0, 5])] {
        let old = spooled(Source::SPOOL, 1, &[WINDOW]);
        let mut state =
            after([deliver(Delivery { sha256: old.blake3, is_complete: false, ..old }), receipt(WINDOW, &[1])]);
        assert!(lacks(&state).contains("a file that no receipt names"));
        assert_eq!((lacks_after(&mut state, spool(1, windows)), rows(&state)), (String::new(), expected.into()));
    }
}

#[test]
fn a_job_whose_file_gave_way_to_an_equal_one_stays_good_when_its_table_is_dropped() {
    let mut state = after(sent(BOX, Source::SPOOL, 1));
    let job = pin(&mut state, WINDOW);
    apply(&mut state, sent(OTHER, Source::SPOOL, 1).into_iter().chain([withdraw("1.csv")]));
    assert_eq!(job.since(&state), CURRENT);
    remake(&mut state);
    assert!(!job.since(&state).has_withdrawn_input);
    apply(&mut state, sent(OTHER, Source::SPOOL, 1).into_iter().chain([withdraw_from(OTHER, "1.csv")]));
    assert!(job.since(&state).has_withdrawn_input);
}

#[test]
fn withdrawn_bytes_that_another_spool_brings_do_not_clear_a_job_that_holds_them() {
    let mut state = after(sent(BOX, Source::SPOOL, 1));
    let job = pin(&mut state, WINDOW);
    apply(&mut state, [withdraw("1.csv")].into_iter().chain(sent(OTHER, Source::SPOOL, 1)));
    assert!(job.since(&state).has_withdrawn_input);
    let later = pin(&mut state, WINDOW);
    apply(&mut state, [withdraw_from(OTHER, "1.csv")].into_iter().chain(sent(OTHER, "@x", 1)));
    apply(&mut state, [expire(1 << 40), expire(1 << 41)]);
    assert_eq!([job, later].map(|it| it.since(&state).has_withdrawn_input), [true, true]);
}
