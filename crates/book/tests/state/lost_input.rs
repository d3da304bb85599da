//! Final results whose files are written off, or whose load is withdrawn.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{load, run};

#[test]
fn an_empty_result_is_void_while_the_load_that_vouched_for_it_is_withdrawn() {
    let loaded = |id| {
        let file = || File { name: "1.csv".into(), ..file(0, id) };
        let parts = [0, 2].map(|it| (nth(it), File { objects: vec![object(id + 10 * it as u64)], ..file() }));
        Intake::Load { files: vec![delivery("@load", parts.into())], by: Stamp::default() }
    };
    let stated = intake(Intake::VouchForSpan { span: nth(0)..nth(3), by: Stamp::default() });
    let mended = intake(Intake::Replacement { load: Box::new(loaded(3)), replaced: vec!["1.csv".into()] });
    let mut state = after([intake(loaded(1)), stated, load(nth(0))]);
    run(&mut state, "load", nth(1));
    let whom = Whom::Source(Source::named("@load"));
    let withdraw = intake(Intake::Withdraw { whom, window: nth(0), file: "1.csv".into(), by: Stamp::default() });
    for (command, finals) in [(withdraw, 0), (intake(loaded(2)), 0), (mended, 1)] {
        apply(&mut state, [command]);
        assert_eq!(state.results("load", None, true, 9).len(), finals);
    }
}

#[test]
fn a_final_result_stays_current_while_its_written_off_files_return_one_by_one() {
    let mut state = after([1, 2, 3].map(|id| vouched(nth(1), id)).concat().into_iter().chain([load(nth(1))]));
    let id = run(&mut state, "load", nth(1)).id;
    let (windows, lost) = ([nth(1)].into(), [ObjectId(1), ObjectId(2)].into());
    let write_off = intake(Intake::WriteOff { segment: SegmentId(0), windows, lost, by: Stamp::default() });
    for command in [write_off.clone(), push(nth(1), file(0, 1)), write_off, push(nth(1), file(0, 2))] {
        apply(&mut state, [command]);
        assert_eq!(state.job(&id).unwrap().since_pin, SincePin::default());
    }
    apply(&mut state, [push(nth(1), file(0, 4))]);
    assert!(state.job(&id).unwrap().since_pin.is_outdated);
}

#[test]
fn known_issue_a_keyed_table_that_is_made_again_from_other_files_needs_a_word_for_its_backfill() {
    let mut state = after(vouched(nth(0), 1).into_iter().chain([load(nth(0))]));
    run(&mut state, "load", nth(0));
    let (traits, by) = (Traits { has_key: true, window_s: 900, ..Traits::default() }, Stamp::default());
    let keyed = xorcast_input::Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by };
    let remade = [crate::roll_ups::remove("load"), drop_table(&state, TABLE), keyed.into(), load(nth(0))];
    apply(&mut state, remade.into_iter().chain([push(nth(0), file(0, 2))]));
    let runs = |accepts| state.plan_backfill("load", nth(0)..nth(1), accepts).unwrap().windows.len();
    assert_eq!([false, true].map(runs), [0, 1]);
}

#[test]
fn a_result_stays_outdated_when_its_later_rows_expire_or_their_table_is_dropped() {
    let remake = |state: &mut State| {
        let commands = [crate::roll_ups::remove("load"), drop_table(state, TABLE), create(TABLE, false), load(nth(0))];
        apply(state, commands);
    };
    let age = |state: &mut State| apply(state, [expire(1 << 40), expire(1 << 41)]);
    for (before, afterwards) in [(&remake as &dyn Fn(&mut State), &age as &dyn Fn(&mut State)), (&age, &remake)] {
        let mut state = after(vouched(nth(0), 1).into_iter().chain([load(nth(0))]));
        let id = run(&mut state, "load", nth(0)).id;
        before(&mut state);
        assert_eq!(state.job(&id).unwrap().since_pin, SincePin::default());
        apply(&mut state, vouched(nth(0), 1).into_iter().chain(vouched(nth(0), 2)));
        let since = state.job(&id).unwrap().since_pin;
        assert!(since.is_outdated && since.later_rows > 0);
        afterwards(&mut state);
        assert_eq!(state.job(&id).unwrap().since_pin, since);
    }
}

#[test]
fn a_result_is_void_once_a_file_that_it_holds_is_in_doubt_for_the_withdrawal_of_its_copy() {
    let (traits, by) = (Traits { has_key: true, window_s: 900, ..Traits::default() }, Stamp::default());
    let keyed = xorcast_input::Command::CreateTable { name: TABLE.into(), definition: TABLE.into(), traits, by };
    let copy = |node| push(nth(0), File { objects: vec![object(10 + u64::from(node))], ..file(node, 2) });
    let whom = Whom::Box(NodeId(1));
    let withdraw = intake(Intake::Withdraw { whom, window: nth(0), file: "2.csv".into(), by: Stamp::default() });
    for holds_it in [true, false] {
        let mut state = State::default();
        apply(&mut state, [keyed.clone().into(), load(nth(0))]);
        apply(&mut state, vouched(nth(0), if holds_it { 2 } else { 1 }));
        assert!(!run(&mut state, "load", nth(0)).is_provisional());
        apply(&mut state, [copy(0), copy(1), withdraw.clone()]);
        assert_eq!(state.results("load", None, true, 1).is_empty(), holds_it);
        let feed = state.changes("load", Cursor::default(), 9).unwrap().unwrap().changes;
        assert_eq!(feed.last().unwrap().standing, Some(if holds_it { Standing::Void } else { Standing::Outdated }));
    }
}
