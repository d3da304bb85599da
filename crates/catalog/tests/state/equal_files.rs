//! The same bytes on two boxes: a copy, or two collectors' readings.

use std::time::Duration;

use itertools::Itertools;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;
use crate::departed::*;

fn first() -> [Command; 2] {
    [spool(1, &[WINDOW]), receipt(WINDOW, &[1])]
}

fn second() -> [Command; 2] {
    [resent(spooled(Source::SPOOL, 1, &[WINDOW])), heirs_receipt(Source::SPOOL, &[1])]
}

fn side_by_side() -> State {
    after(first().into_iter().chain(second()))
}

fn keep() -> Command {
    intake(Intake::KeepRefusedRows { window: WINDOW, by: Stamp::default() })
}

fn withdraw_from(node: NodeId) -> Command {
    intake(Intake::Withdraw { node, window: WINDOW, file: sha256(1).to_string(), by: Stamp::default() })
}

fn left(nodes: &[NodeId]) -> Command {
    Command::Departed(nodes.iter().copied().collect())
}

#[track_caller]
fn assert_waits_with_both(state: &State) {
    assert!(
        lacks(state).contains("so one may be a copy") && rows(state)[0] == 10,
        "{} {:?}",
        lacks(state),
        rows(state)
    );
    assert!(state.clone().apply(dismiss()).unwrap_err().to_string().contains(&sha256(1).to_string()));
    assert!(matches!(state.clone().apply(Command::Submit(submission("new"))), Err(Refusal::Incomplete(_))));
    assert!(state.windows_awaited(TABLE, &[WINDOW].into(), NEXT, |_| Some(Duration::MAX)).contains(&WINDOW));
    for (word, expected) in [(keep(), 10), (withdraw_from(BOX), 5), (withdraw_from(HEIR), 5)] {
        let mut state = state.clone();
        apply(&mut state, [word, Command::Submit(submission("new")), stop(), left(&[BOX, HEIR])]);
        assert!(!lacks(&state).contains("copy") && rows(&state)[0] == expected, "{}", lacks(&state));
    }
}

#[test]
fn equal_files_of_two_boxes_that_are_both_waited_for_count_unasked_in_any_order() {
    for order in first().into_iter().chain(second()).permutations(4) {
        let mut state = after([open(1, &[], true)]);
        for (index, command) in order.iter().chain(&order).enumerate() {
            let job = Submission { provisional: true, ..submission(&index.to_string()) };
            state.apply(command.clone()).unwrap();
            _ = state.apply(Command::Submit(job));
        }
        assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![10]), "{order:?}");
    }
}

#[test]
fn a_spooled_file_without_rows_is_never_in_doubt() {
    let empty =
        |node| Delivery { source: Source::new(node, Source::SPOOL), parts: Vec::new(), ..spooled("", 1, &[WINDOW]) };
    let mut state = after([intake(Intake::Deliver(empty(BOX))), spool(2, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    let again = [intake(Intake::Deliver(empty(HEIR))), heirs_receipt(Source::SPOOL, &[1])];
    apply(&mut state, [Command::Submit(submission("j"))].into_iter().chain(again));
    assert_eq!(lacks_after(&mut state, departure()), "");
}

#[test]
fn a_pushed_file_without_rows_is_never_in_doubt() {
    let empty = || delivery(Source::INGEST, vec![(WINDOW, File { rows: 0, ..file(0, 2) })]);
    let named = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[2]);
    let mut state = after(vouched(WINDOW, 1).into_iter().chain([intake(Intake::Deliver(empty())), named]));
    apply(&mut state, [Command::Submit(submission("j")), resent(empty()), heirs_receipt(Source::INGEST, &[2])]);
    assert_eq!([lacks(&state), lacks_after(&mut state, departure())], ["", ""]);
}

#[test]
fn a_file_that_another_box_sends_after_a_final_result_waits_for_an_operator() {
    let mut state = after(first().into_iter().chain([Command::Submit(submission("j"))]).chain(second()));
    assert_waits_with_both(&state);
    let feeds = state.feeds(TABLE, NEXT);
    assert!(feeds[1].shortfalls[0].1.to_string().contains("the same bytes as a file of n000"), "{feeds:?}");
    apply(&mut state, [spool(2, &[NEXT]), departure()]);
    assert_waits_with_both(&state);
}

#[test]
fn equal_files_wait_for_an_operator_once_either_box_leaves_or_is_stopped() {
    let stop_heir = intake(Intake::StopFeeding { node: HEIR, source: None, by: Stamp::default() });
    for end in [vec![departure()], vec![left(&[HEIR]), left(&[HEIR, BOX])], vec![stop(), departure()], vec![stop_heir]]
    {
        let mut state = side_by_side();
        apply(&mut state, end);
        assert_waits_with_both(&state);
    }
    assert_waits_with_both(&after(first().into_iter().chain([stop()]).chain(second())));
}

#[test]
fn an_operator_does_not_vouch_unawares_for_a_file_that_another_box_has_too() {
    let lost =
        Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by: Stamp::default() };
    for order in [vec![intake(lost)], second().to_vec()].into_iter().permutations(2) {
        assert_waits_with_both(&after([spool(1, &[WINDOW])].into_iter().chain(order.concat())));
    }
}

#[test]
fn a_copy_is_in_doubt_though_only_the_first_of_its_windows_was_final_or_stood_in_for() {
    let lost =
        Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by: Stamp::default() };
    let copy = vec![resent(spooled(Source::SPOOL, 1, &[WINDOW, NEXT])), heirs_receipt(Source::SPOOL, &[1])];
    let (was_final, lost) = (vec![receipt(WINDOW, &[1]), Command::Submit(submission("j"))], vec![intake(lost)]);
    for steps in [[&was_final, &copy], [&lost, &copy], [&copy, &lost]] {
        assert_waits_with_both(&after(
            [spool(1, &[WINDOW, NEXT])].into_iter().chain(steps.into_iter().flatten().cloned()),
        ));
    }
}

#[test]
fn a_pusher_may_catch_up_newest_first_with_the_same_bytes_as_another() {
    let pushed = |window: Window| {
        delivery(
            Source::INGEST,
            vec![(window, File { objects: vec![object(window.start_unix_s as u64)], ..file(0, 1) })],
        )
    };
    let named = |node, window| receipt_of(Source::new(node, Source::INGEST), window, &[1]);
    let mut state = after([WINDOW, NEXT].map(|it| [intake(Intake::Deliver(pushed(it))), named(BOX, it)]).concat());
    let job = Command::Submit(Submission { windows: [NEXT].into(), ..submission("j") });
    apply(&mut state, [resent(pushed(NEXT)), named(HEIR, NEXT), job, resent(pushed(WINDOW))]);
    assert_eq!(lacks_after(&mut state, named(HEIR, WINDOW)), "");
    assert!(lacks_after(&mut state, departure()).contains("may be a copy") && rows(&state) == [10, 10]);
}

#[test]
fn a_table_without_receipts_asks_only_when_a_box_has_left() {
    let again = resent(delivery(Source::INGEST, vec![(WINDOW, file(0, 1))]));
    let mut state = after([add(file(0, 1)), Command::Submit(submission("j")), again, Command::Submit(submission("k"))]);
    state.apply(departure()).unwrap();
    assert!(state.apply(Command::Submit(submission("l"))).unwrap_err().to_string().contains("may be a copy"));
    assert_eq!(state.feeds(TABLE, NEXT).iter().map(|it| it.shortfalls.len()).collect_vec(), [1]);
    apply(&mut state, [withdraw_from(BOX), Command::Submit(submission("l"))]);
    assert!(state.feeds(TABLE, NEXT).is_empty());
}

#[test]
fn pushed_files_of_different_windows_are_no_pair() {
    let again = resent(delivery(Source::INGEST, vec![(NEXT, file(0, 1))]));
    let mut state = after(vouched(WINDOW, 1).into_iter().chain([Command::Submit(submission("j")), again]));
    assert_eq!(lacks_after(&mut state, heirs_receipt(Source::INGEST, &[])), "");
    assert_eq!(lacks_after(&mut state, departure()), "");
}

#[test]
fn a_withdrawn_file_that_another_boxs_spool_takes_waits_for_an_operator() {
    let mut state = after(first().into_iter().chain([withdraw("1.csv")]).chain(second()));
    assert!(lacks(&state).contains("was withdrawn from n000"), "{}", lacks(&state));
    assert!(lacks_after(&mut state, departure()).contains("was withdrawn from n000"));
    assert_eq!(lacks_after(&mut state.clone(), keep()), "");
    assert_eq!((lacks_after(&mut state, withdraw_from(HEIR)), rows(&state)), (String::new(), vec![0]));
}

#[test]
fn a_third_box_that_takes_the_place_of_a_departed_one_does_not_end_the_doubt() {
    let mut third = Delivery { source: Source::new(NodeId(2), Source::SPOOL), ..spooled("", 1, &[WINDOW]) };
    (third.parts[0].1.node, third.parts[0].1.objects) = (NodeId(2), vec![object(7)]);
    let (mut state, named) = (side_by_side(), receipt_of(third.source.clone(), WINDOW, &[1]));
    apply(&mut state, [departure(), intake(Intake::Deliver(third)), named]);
    assert!(lacks(&state).starts_with("n002 has delivered \"1.csv\"") && rows(&state) == [10], "{}", lacks(&state));
}

#[test]
fn one_word_keeps_the_equal_files_of_two_boxes_in_all_windows() {
    let mut state = side_by_side();
    let vouch = [BOX, HEIR].map(|node| receipt_of(Source::new(node, Source::SPOOL), NEXT, &[2]));
    apply(&mut state, [spool(2, &[NEXT]), resent(spooled(Source::SPOOL, 2, &[NEXT]))].into_iter().chain(vouch));
    let is_next_final = |state: &State| state.gaps(&[TABLE.into()].into(), &[NEXT].into()).is_empty();
    state.apply(departure()).unwrap();
    assert!(!is_next_final(&state));
    state.apply(keep()).unwrap();
    assert!(is_next_final(&state) && rows(&state) == [10, 10]);
}

#[test]
fn a_pair_that_earlier_rules_left_is_put_to_an_operator() {
    let both = first().into_iter().chain(second());
    let mut state = after_under(Rules::Third, both.clone().chain([spool(2, &[NEXT]), departure()]));
    assert_eq!(lacks(&state), "");
    state.apply(latest_rules()).unwrap();
    assert_waits_with_both(&state);
    assert_eq!(lacks(&after_under(Rules::Third, both.chain([latest_rules()]))), "");
}

#[test]
fn a_result_with_the_last_file_of_a_box_that_leaves_and_its_equal_is_withheld() {
    let mut state = side_by_side();
    apply(&mut state, [Command::Submit(submission("j")), departure()]);
    assert!(state.job("j").unwrap().since_pin.has_withdrawn_input);
    assert_waits_with_both(&state);
}

#[test]
fn a_file_that_takes_the_place_of_the_only_one_is_no_copy_of_one_that_was_withdrawn() {
    let mut third = Delivery { source: Source::new(NodeId(2), Source::SPOOL), ..spooled("", 1, &[WINDOW]) };
    (third.parts[0].1.node, third.parts[0].1.objects) = (NodeId(2), vec![object(7)]);
    let (mut state, named) = (side_by_side(), receipt_of(third.source.clone(), WINDOW, &[1]));
    apply(&mut state, [withdraw_from(HEIR), departure(), intake(Intake::Deliver(third)), named]);
    assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![5]));
}

#[test]
fn a_doubt_about_one_window_holds_no_later_push_of_other_boxes() {
    let mut state = after((0..3).map(|node| add(File { objects: vec![object(node.into())], ..file(node, 1) })));
    state.apply(stop()).unwrap();
    for node in [1, 2] {
        let named = receipt_of(Source::new(NodeId(node), Source::INGEST), NEXT, &[1]);
        apply(&mut state, [push(NEXT, File { objects: vec![object(10 + u64::from(node))], ..file(node, 1) }), named]);
    }
    assert_eq!(state.gaps(&[TABLE.into()].into(), &[NEXT].into()).to_string(), "");
}

#[test]
fn a_doubt_goes_with_its_window() {
    let mut state = side_by_side();
    apply(&mut state, [stop(), expire(1 << 40), expire(1 << 41)].into_iter().chain(second()));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn known_issue_a_copy_counts_twice_while_two_boxes_vouch_for_it_and_no_result_was_final_before() {
    assert_eq!((lacks(&side_by_side()), rows(&side_by_side())), (String::new(), vec![10]));
}
