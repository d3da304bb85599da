//! Refused files of which rows are listed, and their mended copies.

use std::time::Duration;

use itertools::Itertools;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

const OTHER_BOX: NodeId = NodeId(1);

/// A spooled file with so many rows in each window.
pub fn named(name: &str, id: u64, rows: &[(Window, u64)]) -> Delivery {
    let mut delivery = spooled(Source::SPOOL, id, &Vec::from_iter(rows.iter().map(|&(window, _)| window)));
    for ((_, file), &(_, rows)) in delivery.parts.iter_mut().zip(rows) {
        (file.name, file.rows) = (Label::new(name, sha256(id)).to_string(), rows);
    }
    delivery
}

pub fn sound(name: &str, id: u64, rows: &[(Window, u64)]) -> Command {
    intake(Intake::Deliver(named(name, id, rows)))
}

/// A file called `data.csv`, two of whose rows have no time.
pub fn refusal(id: u64, rows: &[(Window, u64)]) -> [Command; 3] {
    let listing = Delivery { is_complete: false, set_aside_rows: 2, ..named("data.csv", id, rows) };
    let rejection = Rejection { name: "data.csv-rows".into(), reason: "no time".into(), windows: [WINDOW].into() };
    let reject = Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(id), rejection };
    [intake(Intake::Deliver(listing)), intake(reject), receipt(WINDOW, &[id])]
}

fn keep() -> Command {
    intake(Intake::KeepRefusedRows { window: WINDOW, by: Stamp::default() })
}

fn declare_lost() -> Command {
    intake(Intake::DeclareLost { node: BOX, source: None, window: Some(WINDOW), before: NEXT, by: Stamp::default() })
}

fn stop(source: Option<&str>) -> Command {
    intake(Intake::StopFeeding { node: BOX, source: source.map(Into::into), by: Stamp::default() })
}

fn unreadable(node: NodeId, id: u64) -> Command {
    let rejection = Rejection { name: "data.csv".into(), reason: "line 3".into(), windows: [WINDOW].into() };
    intake(Intake::Reject { source: Source::new(node, Source::SPOOL), sha256: sha256(id), rejection })
}

/// A file of the window from this source, and its receipt.
fn vouched_by(node: NodeId, source: &str, id: u64, rows: u64) -> [Command; 2] {
    let mut delivery = Delivery { source: Source::new(node, source), ..named("data.csv", id, &[(WINDOW, rows)]) };
    delivery.parts[0].1.node = node;
    [intake(Intake::Deliver(delivery)), receipt_of(Source::new(node, source), WINDOW, &[id])]
}

fn copy(id: u64, rows: u64) -> [Command; 2] {
    vouched_by(BOX, Source::SPOOL, id, rows)
}

fn ten_rows_refused() -> [Command; 3] {
    refusal(1, &[(WINDOW, 10)])
}

fn after_keeping() -> State {
    let state = after(ten_rows_refused().into_iter().chain([dismiss()]));
    assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![10]));
    state
}

#[track_caller]
fn assert_waits_for_a_decision(state: &State) {
    let mut state = state.clone();
    assert!(state.apply(dismiss()).is_err_and(|it| it.to_string().contains("still count")), "{:?}", rows(&state));
    assert!(lacks(&state).starts_with("n000 refused"), "{}", lacks(&state));
    assert!(state.feeds(TABLE, NEXT).iter().flat_map(|it| &it.shortfalls).any(|it| it.1.awaited_files > 0));
    assert_eq!(lacks_after(&mut state.clone(), keep()), "");
    state.apply(withdraw(&sha256(1).to_string())).unwrap();
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

pub fn supersede(mending: Mending) -> Command {
    intake(Intake::Supersede { mending, by: Stamp::default() })
}

#[test]
fn neither_a_name_nor_a_count_nor_an_order_decides_on_the_rows_of_a_refused_file() {
    for (rows, is_first) in [1, 2, 10, 12, 13].into_iter().cartesian_product([false, true]) {
        let mut commands = [ten_rows_refused().to_vec(), copy(2, rows).to_vec()];
        commands.rotate_left(is_first.into());
        assert_waits_for_a_decision(&after(commands.concat()));
    }
}

#[test]
fn the_mended_copy_of_one_file_does_not_take_out_its_namesake() {
    let withdrawn = [refusal(2, &[(WINDOW, 10)]).to_vec(), vec![withdraw(&sha256(2).to_string())]].concat();
    for namesake in [withdrawn, vec![unreadable(BOX, 2), receipt(WINDOW, &[2])]] {
        assert_waits_for_a_decision(&after(ten_rows_refused().into_iter().chain(namesake).chain(copy(3, 12))));
    }
}

#[test]
fn rows_that_were_kept_wait_again_for_each_new_file_of_their_box_and_window() {
    let mut state = after_keeping();
    apply(&mut state, vouched_by(OTHER_BOX, Source::SPOOL, 2, 12));
    assert_eq!(lacks_after(&mut state, sound("data.csv", 3, &[(NEXT, 12)])), "");
    for id in [4, 5] {
        apply(&mut state, copy(id, 1));
        assert_waits_for_a_decision(&state);
        apply(&mut state, [keep()].into_iter().chain(copy(id, 1)).chain(ten_rows_refused()));
        assert_eq!(lacks(&state), "");
    }
    state.apply(sound("half.csv", 6, &[(WINDOW, 3)])).unwrap();
    assert_eq!(lacks_after(&mut state, withdraw("half.csv")), "");
}

#[test]
fn rows_that_were_kept_wait_again_for_a_second_try_that_is_refused_too() {
    let mut state = after_keeping();
    let [mut listing, rest @ ..] = refusal(2, &[(WINDOW, 11)]);
    let Command::Intake { intake: Intake::Deliver(delivery), .. } = &mut listing else { unreachable!() };
    delivery.parts[0].1.name = Label::new("data-2.csv", sha256(2)).to_string();
    apply(&mut state, [listing].into_iter().chain(rest));
    assert_waits_for_a_decision(&state);
}

#[test]
fn giving_up_a_source_does_not_keep_its_refused_rows_beside_another_file() {
    for word in [declare_lost(), stop(Some(Source::SPOOL))] {
        let steps = [vec![word], vouched_by(BOX, "new", 2, 12).to_vec()];
        for order in steps.into_iter().permutations(2) {
            assert_waits_for_a_decision(&after(ten_rows_refused().into_iter().chain(order.concat())));
        }
    }
    assert_eq!(lacks_after(&mut after(ten_rows_refused()), declare_lost()), "");
}

#[test]
fn a_collector_that_was_stopped_may_send_the_copy_through_any_box() {
    let steps = [vec![stop(None)], vouched_by(OTHER_BOX, Source::SPOOL, 2, 12).to_vec()];
    for order in steps.into_iter().permutations(2) {
        let mut state = after(ten_rows_refused().into_iter().chain(order.concat()));
        assert_eq!(state.apply(declare_lost()), Ok(Applied::Unchanged));
        assert_waits_for_a_decision(&state);
        state.apply(open(0, &[], true)).unwrap();
        assert_waits_for_a_decision(&state);
    }
}

#[test]
fn a_job_by_hand_waits_for_rows_in_doubt_though_it_needs_no_receipts() {
    let [listing, rejection, _] = ten_rows_refused();
    let mut state = after([listing, rejection, stop(None), add(file(0, 2))]);
    assert!(matches!(state.apply(Command::Submit(submission("j"))), Err(Refusal::Incomplete(_))));
    apply(&mut state, [keep(), Command::Submit(submission("j"))]);
}

#[test]
fn a_file_of_a_box_that_has_left_is_in_doubt_once_another_box_refuses_it() {
    let departure = [Command::Departed([BOX].into()), stop(None), unreadable(OTHER_BOX, 1)];
    let mended = vouched_by(OTHER_BOX, Source::SPOOL, 2, 10);
    assert_waits_for_a_decision(&after(copy(1, 10).into_iter().chain(departure).chain(mended)));
}

#[test]
fn refused_rows_that_another_box_inherits_are_still_guarded() {
    let pushed = File { node: OTHER_BOX, objects: vec![object(9)], ..file(0, 1) };
    let mut state = after_keeping();
    apply(&mut state, [Command::Departed([BOX].into()), stop(None), add(pushed)]);
    apply(&mut state, vouched_by(OTHER_BOX, Source::SPOOL, 2, 12));
    assert!(state.apply(dismiss()).unwrap_err().to_string().contains("still count"));
}

#[test]
fn refused_rows_can_be_kept_and_are_guarded_after_their_refusal_is_forgotten() {
    let rejection = Rejection { name: "other.csv".into(), reason: "line 3".into(), windows: [NEXT].into() };
    let source = Source::new(BOX, Source::SPOOL);
    let reject = |id| Intake::Reject { source: source.clone(), sha256: sha256(id), rejection: rejection.clone() };
    let mut state = after(ten_rows_refused().into_iter().chain((10..1_100).map(reject).map(intake)));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
    apply(&mut state, copy(2, 12));
    assert_waits_for_a_decision(&state);
}

#[test]
fn a_refusal_is_remembered_for_as_long_as_a_window_waits_for_its_file() {
    let rejection = Rejection { name: "1.csv".into(), reason: "line 1".into(), windows: [NEXT].into() };
    let reject = intake(Intake::Reject { source: Source::new(BOX, Source::SPOOL), sha256: sha256(1), rejection });
    let spared = [(TABLE.into(), [WINDOW].into())].into();
    let expiry = Command::AgeSparing { agreed_unix_ms: 1 << 41, default_retention_s: 10, spared };
    let mut state = after([reject, receipt(WINDOW, &[1]), expire(0), expiry]);
    assert!(lacks(&state).starts_with("n000 refused"), "{}", lacks(&state));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn a_window_with_rows_in_doubt_is_kept_past_its_retention() {
    let overdue = [WINDOW].into();
    for word in [dismiss(), stop(Some(Source::SPOOL))] {
        let mut state = after(ten_rows_refused().into_iter().chain([word]).chain(vouched_by(BOX, "new", 2, 12)));
        assert_eq!(state.windows_awaited(TABLE, &overdue, NEXT, |_| Some(Duration::MAX)), overdue);
        state.apply(keep()).unwrap();
        assert!(state.windows_awaited(TABLE, &overdue, NEXT, |_| Some(Duration::MAX)).is_empty());
    }
}

#[test]
fn a_refused_file_that_is_taken_after_all_does_not_count_beside_a_copy() {
    let mut state = after_keeping();
    apply(&mut state, copy(1, 10).into_iter().chain(copy(2, 12)));
    assert_eq!(lacks(&state), "");
    let mut state = after_keeping();
    apply(&mut state, copy(2, 12).into_iter().chain(copy(1, 10)));
    assert_waits_for_a_decision(&state);
}

#[test]
fn a_history_with_a_few_strays_waits_for_nobody_once_it_is_whole() {
    let whole = Delivery { set_aside_rows: 1, ..spooled(Source::SPOOL, 1, &[nth(0), WINDOW]) };
    let newer = Delivery { parts: whole.parts[1..].to_vec(), is_complete: false, ..whole.clone() };
    let mut state = after(copy(2, 9).into_iter().chain([receipt(WINDOW, &[1]), intake(Intake::Deliver(newer))]));
    assert!(lacks(&state) == "n000 has not delivered \"1.csv\"" && state.possible_copies(TABLE, WINDOW).is_empty());
    assert_eq!(lacks_after(&mut state, intake(Intake::Deliver(whole))), "");
}

#[test]
fn a_file_gives_way_only_to_a_copy_that_still_counts_in_all_its_windows() {
    let mut state = after(refusal(1, &[(nth(0), 890), (WINDOW, 10)]));
    apply(&mut state, [sound("a.csv", 2, &[(WINDOW, 12)]), sound("b.csv", 3, &[(nth(0), 889), (WINDOW, 12)])]);
    apply(&mut state, [sound("c.csv", 4, &[(nth(0), 890), (WINDOW, 12)]), receipt(WINDOW, &[2, 3, 4])]);
    let [PossibleCopy { mending, listings, .. }] = &state.possible_copies(TABLE, WINDOW)[..] else { panic!() };
    assert_eq!(
        Vec::from_iter(listings.iter().map(|(refused, copy)| (refused.rows, copy.rows))),
        [(890, 890), (10, 12)]
    );
    let mut stale = state.clone();
    stale.apply(withdraw("c.csv")).unwrap();
    assert_eq!((stale.apply(supersede(mending.clone())), rows(&stale)), (Ok(Applied::Unchanged), vec![1_779, 34]));
    assert_eq!(
        [(); 2].map(|()| state.apply(supersede(mending.clone()))),
        [Ok(Applied::Changed), Ok(Applied::Unchanged)]
    );
    assert_eq!(rows(&state), [1_779, 36]);
}

#[test]
fn refused_rows_of_earlier_rules_are_guarded_and_an_operators_word_on_them_stands() {
    for rules in [Rules::First, Rules::Second] {
        let mut state = after_under(rules, copy(2, 1).into_iter().chain(ten_rows_refused()));
        let mut undecided = state.clone();
        undecided.apply(latest_rules()).unwrap();
        assert_waits_for_a_decision(&undecided);
        state.apply(dismiss()).unwrap();
        assert_eq!(lacks_after(&mut state, latest_rules()), "");
        apply(&mut state, copy(3, 1));
        assert_waits_for_a_decision(&state);
    }
}

#[test]
fn refused_rows_of_earlier_rules_are_not_kept_just_because_only_a_later_receipt_names_their_file() {
    let [listing, rejection, _] = refusal(1, &[(WINDOW, 10), (NEXT, 10)]);
    let commands = copy(2, 12).into_iter().chain([listing, rejection, receipt(NEXT, &[1]), latest_rules()]);
    assert_waits_for_a_decision(&after_under(Rules::Second, commands));
}

#[test]
fn refused_rows_are_forgotten_with_their_window() {
    let mut state = after(ten_rows_refused().into_iter().chain(copy(2, 12)).chain([expire(1 << 40), expire(1 << 41)]));
    apply(&mut state, copy(2, 12));
    assert_eq!(lacks_after(&mut state, dismiss()), "");
}

#[test]
fn known_issue_a_mended_copy_through_another_box_counts_twice_if_it_comes_after_the_rows_were_kept() {
    let mut state = after_keeping();
    apply(&mut state, vouched_by(OTHER_BOX, Source::SPOOL, 2, 12));
    assert_eq!((lacks(&state), rows(&state)), (String::new(), vec![22]));
}

#[test]
fn a_file_that_no_receipt_names_stands_in_for_no_refused_one() {
    let mut state = after(ten_rows_refused().into_iter().chain([sound("cut.csv", 2, &[(WINDOW, 11)])]));
    assert!(state.possible_copies(TABLE, WINDOW).is_empty());
    state.apply(receipt(WINDOW, &[2])).unwrap();
    assert_eq!(state.possible_copies(TABLE, WINDOW).len(), 1);
}

#[test]
fn known_issue_a_mended_copy_through_another_box_counts_twice_after_declare_lost() {
    let mut state = after(ten_rows_refused().into_iter().chain(vouched_by(OTHER_BOX, Source::SPOOL, 2, 12)));
    assert_eq!((lacks_after(&mut state, declare_lost()), rows(&state)), (String::new(), vec![22]));
}
