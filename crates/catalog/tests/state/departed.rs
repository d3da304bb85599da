//! Files of a box that has left the grid, which come again through another.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

pub const HEIR: NodeId = NodeId(1);

pub fn departure() -> Command {
    Command::Departed([BOX].into())
}

pub fn stop() -> Command {
    intake(Intake::StopFeeding { node: BOX, source: None, by: Stamp::default() })
}

/// With other objects, as another box stores them.
fn through_heir(mut delivery: Delivery) -> Delivery {
    delivery.source.node = HEIR;
    for (_, file) in &mut delivery.parts {
        (file.node, file.objects) = (HEIR, vec![object(file.objects[0].id.0 + 1_000)]);
    }
    delivery
}

pub fn resent(delivery: Delivery) -> Command {
    intake(Intake::Deliver(through_heir(delivery)))
}

pub fn pushed_whole(id: u64) -> Delivery {
    delivery(Source::INGEST, vec![(WINDOW, File { rows: 10, ..file(0, id) })])
}

pub fn heirs_receipt(source: &str, ids: &[u64]) -> Command {
    receipt_of(Source::new(HEIR, source), WINDOW, ids)
}

#[test]
fn a_file_of_a_box_that_has_left_counts_once_when_another_box_sends_it_again() {
    let again = |id| {
        let mut delivery =
            Delivery { source: Source::new(NodeId(1), Source::SPOOL), ..spooled(Source::SPOOL, id, &[WINDOW, NEXT]) };
        delivery.parts.iter_mut().for_each(|(_, file)| file.node = NodeId(1));
        intake(Intake::Deliver(delivery))
    };
    let mut state =
        after([spool(1, &[WINDOW, NEXT]), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2]), withdraw("2.csv")]);
    let grid = [NodeId(1)].into();
    let departed = Command::Departed(state.newly_departed(&grid).unwrap());
    apply(&mut state, [departed, Command::Submit(submission("j")), again(1), again(1)]);
    assert_eq!(lacks_after(&mut state, receipt_of(Source::new(NodeId(1), Source::SPOOL), WINDOW, &[1])), "");
    assert_eq!((rows(&state), pinned(&state, "j", TABLE), state.newly_departed(&grid)), (vec![5, 5], vec![1], None));
    assert_eq!(state.job("j").unwrap().since_pin, SincePin::default());
    assert_eq!(state.apply(again(2)), Err(Refusal::Withdrawn));
}

#[test]
fn a_push_leaves_the_rows_in_the_windows_where_the_departed_spool_put_them() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), receipt(WINDOW, &[1]), receipt(NEXT, &[1]), departure(), stop()]);
    state.apply(Command::Submit(submission("j"))).unwrap();
    let stands_in = Delivered { earlier: vec![object(1), object(101)], ..Delivered::default() };
    for _ in 0..2 {
        assert_eq!(state.apply(resent(pushed_whole(1))), Ok(Applied::Delivered(stands_in.clone())));
    }
    assert_eq!(
        (lacks_after(&mut state, heirs_receipt(Source::INGEST, &[1])), rows(&state)),
        (String::new(), vec![5, 5])
    );
    assert_eq!((state.job("j").unwrap().since_pin, pinned(&state, "j", TABLE)), (SincePin::default(), vec![1]));
    let withdraw = Intake::Withdraw { node: HEIR, window: WINDOW, file: "1.csv".into(), by: Stamp::default() };
    state.apply(intake(withdraw)).unwrap();
    assert!(rows(&state) == [0, 0] && state.job("j").unwrap().since_pin.has_withdrawn_input);
    apply(&mut state, [cancel(), expire(1 << 40), expire(1 << 41)]);
    assert_eq!(state.object_count(), 0);
}

#[test]
fn a_spool_splits_a_file_that_was_pushed_to_the_departed_box_into_whichever_window() {
    for (windows, expected) in [(&[WINDOW][..], &[5][..]), (&[NEXT], &[0, 5]), (&[nth(0), NEXT], &[5, 0, 5])] {
        let mut state = after([add(file(0, 1)), Command::Submit(submission("j")), departure()]);
        apply(&mut state, [resent(spooled(Source::SPOOL, 1, windows)), resent(spooled(Source::SPOOL, 1, windows))]);
        assert_eq!(rows(&state), expected);
        assert_eq!(state.job("j").unwrap().since_pin.has_withdrawn_input, windows != [WINDOW]);
        assert_eq!(state.files(TABLE, windows[0], None, 9)[0].objects, [object(1_001)]);
    }
}

#[test]
fn a_push_takes_the_place_of_one_pushed_twin() {
    let twin = || File { name: "twin".into(), objects: vec![object(2)], ..file(0, 1) };
    let mut state = after([add(file(0, 1)), add(twin()), departure()]);
    for file in [twin(), file(0, 1), twin()] {
        state.apply(resent(delivery(Source::INGEST, vec![(WINDOW, file)]))).unwrap();
        assert_eq!(rows(&state), [10]);
    }
}

#[test]
fn a_push_cannot_bring_a_new_column_to_a_file_that_the_departed_spool_has_split() {
    let mut state = after([spool(1, &[WINDOW, NEXT]), departure()]);
    alter(&mut state);
    let refusal = state.apply(intake(Intake::Reread(through_heir(pushed_whole(1))))).unwrap_err();
    assert!(refusal.to_string().contains("put it into the spool again"));
}

#[test]
fn a_compressed_copy_of_a_departed_boxs_file_is_refused() {
    let mut copy = spooled(Source::SPOOL, 2, &[WINDOW]);
    copy.source.node = HEIR;
    (copy.parts[0].1.node, copy.parts[0].1.objects[0].digest) = (HEIR, object(1).digest);
    let mut state = after([spool(1, &[WINDOW]), departure()]);
    assert_eq!(state.apply(intake(Intake::Deliver(copy))), Err(Refusal::Copy { original: "1.csv".into() }));
}

#[test]
fn a_copy_that_came_before_the_box_had_left_counts_once_from_then_on() {
    let (split, pushed) = (spooled(Source::SPOOL, 1, &[WINDOW, NEXT]), pushed_whole(1));
    for (first, copy) in itertools::iproduct!([&split, &pushed], [&split, &pushed]) {
        let windows = || first.parts.iter().map(|&(window, _)| window);
        let submit =
            |id| Command::Submit(Submission { windows: windows().collect(), provisional: true, ..submission(id) });
        let vouch = windows().map(|window| receipt_of(first.source.clone(), window, &[1]));
        let mut state =
            after([intake(Intake::Deliver(first.clone()))].into_iter().chain(vouch).chain([submit("once")]));
        apply(&mut state, [resent(copy.clone()), submit("twice"), departure()]);
        let expected = if [first, copy] == [&pushed; 2] { &[10][..] } else { &[5, 5] };
        assert_eq!(rows(&state), expected);
        assert!(state.job("twice").unwrap().since_pin.has_withdrawn_input);
        assert!(first != copy || !state.job("once").unwrap().since_pin.has_withdrawn_input);
        apply(&mut state, [resent(copy.clone()), Command::Departed([BOX, NodeId(9)].into())]);
        assert_eq!(rows(&state), expected);
    }
}

#[test]
fn the_same_bytes_of_two_boxes_that_fed_side_by_side_both_count_when_one_leaves() {
    let copy = resent(spooled(Source::SPOOL, 1, &[WINDOW]));
    assert_eq!(rows(&after([spool(1, &[WINDOW]), copy, spool(2, &[NEXT]), departure()])), [10, 5]);
}

#[test]
fn two_boxes_that_had_the_same_bytes_before_keep_both_their_last_files_when_one_leaves() {
    let both = |id, window| [spool(id, &[window]), resent(spooled(Source::SPOOL, id, &[window]))];
    assert_eq!(rows(&after([both(1, WINDOW), both(2, NEXT)].concat().into_iter().chain([departure()]))), [10, 10]);
}

#[test]
fn a_whole_copy_does_not_give_way_to_a_file_that_the_departed_box_had_listed_in_part() {
    let part = intake(Intake::Deliver(Delivery { is_complete: false, ..spooled(Source::SPOOL, 1, &[WINDOW]) }));
    let state = after([part, resent(pushed_whole(1)), heirs_receipt(Source::INGEST, &[1]), departure()]);
    assert!(state.files(TABLE, WINDOW, None, 9).iter().any(|it| (it.node, it.rows) == (HEIR, 10)));
}

#[test]
fn a_departure_finds_the_copies_on_a_box_that_has_files_of_its_own() {
    let own = [resent(spooled(Source::SPOOL, 2, &[WINDOW])), heirs_receipt(Source::SPOOL, &[2])];
    let mut state = after(own.into_iter().chain([spool(1, &[WINDOW]), receipt(WINDOW, &[1])]));
    let copy = [resent(spooled("moved", 1, &[WINDOW])), heirs_receipt("moved", &[1])];
    apply(&mut state, [Command::Submit(submission("j"))].into_iter().chain(copy));
    assert_eq!((lacks_after(&mut state, departure()), rows(&state)), (String::new(), vec![10]));
}

#[test]
fn a_departure_under_the_third_rules_took_any_last_equal_file_for_a_copy() {
    let commands = [spool(1, &[WINDOW]), resent(spooled(Source::SPOOL, 1, &[WINDOW])), departure()];
    assert_eq!(rows(&after_under(Rules::Third, commands)), [5]);
}

#[test]
fn a_pushed_file_that_comes_again_to_its_returned_box_waits_beside_the_heirs() {
    let (split, pushed) = (spooled(Source::SPOOL, 1, &[WINDOW, NEXT]), pushed_whole(1));
    for (between, last) in itertools::iproduct!([&split, &pushed], [&split, &pushed]) {
        let mut again = last.clone();
        again.parts.iter_mut().for_each(|(_, file)| file.objects = vec![object(file.objects[0].id.0 + 2_000)]);
        let mut state = after([intake(Intake::Deliver(pushed.clone())), departure(), resent(between.clone())]);
        apply(&mut state, [Command::Departed([].into()), intake(Intake::Deliver(again))]);
        assert!(lacks(&state).contains("may be a copy") && rows(&state).iter().sum::<u64>() == 20, "{}", lacks(&state));
    }
}

#[test]
fn no_receipt_of_the_heir_waits_for_a_file_that_was_withdrawn_from_the_departed_box() {
    for is_named_first in [false, true] {
        let mut state = after([spool(1, &[WINDOW]), withdraw("1.csv"), departure(), stop()]);
        apply(&mut state, is_named_first.then(|| heirs_receipt(Source::SPOOL, &[1])));
        assert_eq!(state.apply(resent(spooled(Source::SPOOL, 1, &[WINDOW]))), Err(Refusal::Withdrawn));
        assert_eq!(
            (lacks_after(&mut state, heirs_receipt(Source::SPOOL, &[1])), rows(&state)),
            (String::new(), vec![0])
        );
    }
}

#[test]
fn a_pusher_that_had_only_inherited_a_refused_file_stays_stopped_when_that_is_withdrawn() {
    let part = intake(Intake::Deliver(Delivery { is_complete: false, ..spooled(Source::SPOOL, 1, &[WINDOW]) }));
    let stop_heir = intake(Intake::StopFeeding { node: HEIR, source: None, by: Stamp::default() });
    let other = receipt_of(Source::new(NodeId(2), Source::INGEST), WINDOW, &[]);
    let mut state = after([other, part, departure(), stop(), resent(pushed_whole(1)), stop_heir]);
    let withdraw = Intake::Withdraw { node: HEIR, window: WINDOW, file: "1.csv".into(), by: Stamp::default() };
    assert_eq!(lacks_after(&mut state, intake(withdraw)), "");
}
