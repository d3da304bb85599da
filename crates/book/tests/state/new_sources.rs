//! What a source owes of the time before it was heard of.

use xorcast_book::*;
use xorcast_input::Rules;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, run};

fn newcomer() -> Source {
    Source::new(NodeId(1), Source::INGEST)
}

/// Three whole windows, of which the first two have had their results. Then another box's source is announced.
fn after_a_new_source() -> State {
    let mut state = after((0..3).flat_map(|index| vouched(nth(index), index as u64)).chain([load(nth(0))]));
    (0..2).for_each(|index| _ = run(&mut state, "load", nth(index)));
    apply(&mut state, [intake(Intake::StartFeeding { source: newcomer(), by: Stamp::default() })]);
    state
}

fn finals(state: &mut State) -> [bool; 3] {
    [0, 1, 2].map(|index| !run(state, "load", nth(index)).is_provisional())
}

#[test]
fn a_new_source_owes_no_window_that_was_final_before_it_came() {
    let mut state = after_a_new_source();
    assert_eq!(finals(&mut state), [true, true, false]);
    assert!(state.result("load", nth(0)).unwrap().pin.given_up.is_empty());
}

#[test]
fn it_owes_them_from_the_first_of_which_it_sends_a_row_or_a_receipt() {
    let (source, via, seen) = (newcomer(), NodeId(1), Position::MAX);
    let receipt = intake(Intake::Receipt { source, window: nth(0), via, is_pushed: true, seen, files: Vec::new() });
    for (command, expected) in [(push(nth(1), file(1, 9)), [true, false, false]), (receipt, [true, false, false])] {
        let mut state = after_a_new_source();
        apply(&mut state, [command]);
        assert_eq!(finals(&mut state), expected);
    }
}

#[test]
fn it_owes_them_all_after_a_forced_recovery_which_may_have_lost_its_files() {
    let mut state = after_a_new_source();
    let roll = RecoveryChange::CallTheRoll { key: Digest::default(), grid: Default::default() };
    apply(&mut state, [Command::Recovery(roll)]);
    assert!(run(&mut state, "load", nth(0)).pin.gaps.missing_boxes.contains(&NodeId(1)));
}

#[test]
fn it_owes_no_loaded_history_that_had_its_results_but_still_the_time_before_that() {
    let parts = vec![(nth(1), file(0, 1))];
    let mut state =
        after([intake(Intake::Load { files: vec![delivery("@load", parts)], by: Stamp::default() }), load(nth(0))]);
    run(&mut state, "load", nth(1));
    apply(&mut state, [intake(Intake::StartFeeding { source: newcomer(), by: Stamp::default() })]);
    let is_whole = |index| state.gaps_in(&[TABLE.into()].into(), &[nth(index)].into(), None, true).is_empty();
    assert_eq!([0, 1, 2].map(is_whole), [false, true, false]);
}

#[test]
fn it_owes_a_window_that_was_not_final_yet_though_a_later_one_was() {
    let mut state = after(vouched(nth(1), 1).into_iter().chain([load(nth(0))]));
    run(&mut state, "load", nth(1));
    apply(&mut state, [intake(Intake::StartFeeding { source: newcomer(), by: Stamp::default() })]);
    apply(&mut state, [0, 2].into_iter().flat_map(|index| vouched(nth(index), index as u64)));
    assert_eq!(finals(&mut state), [false, true, false]);
}

/// The first two of three windows became final in a batch, by these rules.
fn finals_after_a_batch(rules: Rules) -> [bool; 3] {
    let mut state = after((0..3).flat_map(|index| vouched(nth(index), index as u64)).chain([load(nth(0))]));
    state.set_rules(rules);
    let finished = |window| {
        let (windows, schedule) = ([window].into(), Some("load".into()));
        let submission = Submission { windows, schedule, ..submission(&scheduled_id("load", window, 1)) };
        let read = state.pin_digest(&submission).unwrap();
        Finished { submission, read, output_bytes: 1, conflicting_rows: 0, yardstick: None }
    };
    let (jobs, members) = ([0, 1].map(nth).map(finished).into(), [0, 1].map(|it| (nth(it), 1)).into());
    let volume = Volume { id: 0, schedule: "load".into(), members, weight: 0, objects: vec![object(1 << 20)] };
    let batch = Command::CommitBatch(state.batch(state.position(), volume, jobs, 0));
    apply(&mut state, [batch]);
    state.set_rules(Rules::default());
    apply(&mut state, [intake(Intake::StartFeeding { source: newcomer(), by: Stamp::default() })]);
    finals(&mut state)
}

#[test]
fn nor_does_it_owe_those_that_became_final_in_a_batch() {
    assert_eq!(finals_after_a_batch(Rules::default()), [true, true, false]);
}

#[test]
fn known_issue_it_owes_those_that_became_final_in_a_batch_before_the_upgrade_from_0_8_0() {
    assert_eq!(finals_after_a_batch(Rules::V3), [false; 3]);
}

#[test]
fn known_issue_a_source_owes_history_that_is_loaded_after_it_came() {
    let mut state = after(vouched(nth(5), 5).into_iter().chain([load(nth(0))]));
    let files = vec![delivery("@load", vec![(nth(1), file(1, 1))])];
    apply(&mut state, [intake(Intake::Load { files, by: Stamp::default() })]);
    assert!(run(&mut state, "load", nth(1)).pin.gaps.missing_boxes.contains(&BOX));
}

#[test]
fn known_issue_a_box_that_never_answered_owes_every_window_until_it_is_stopped() {
    let mut state = after([load(nth(0))]);
    let roll = RecoveryChange::CallTheRoll { key: Digest::default(), grid: [NodeId(1)].into() };
    apply(&mut state, [Command::Recovery(roll)].into_iter().chain(vouched(nth(900), 1)));
    assert!(run(&mut state, "load", nth(900)).is_provisional());
    apply(&mut state, [intake(Intake::StopFeeding { whom: Whom::Box(NodeId(1)), by: Stamp::default() })]);
    assert!(!run(&mut state, "load", nth(900)).is_provisional());
}
