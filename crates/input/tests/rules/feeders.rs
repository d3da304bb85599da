//! A table says who feeds its spools.

use std::collections::BTreeSet;

use xorcast_input::*;
use xorcast_model::NodeId;

use crate::commands::*;
use crate::lost_spools::folder;

const THIRD: NodeId = NodeId(2);

fn declare(state: &mut State, takes_only_announced: bool) {
    alter_to(state, Traits { takes_only_announced: Some(takes_only_announced), ..PLAIN });
}

pub fn announced(commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = after([]);
    declare(&mut state, true);
    apply(&mut state, commands);
    state
}

fn roll_call(presumed: &[NodeId], without: &[NodeId]) -> Command {
    let [presumed, without] = [presumed, without].map(|it| it.iter().copied().collect());
    intake(Intake::RollCall { presumed, without })
}

fn may_feed(state: &State) -> BTreeSet<NodeId> {
    state.may_feed_by_now(TABLE, 3)
}

#[test]
fn any_silent_box_may_feed_a_table_that_has_a_spool_unless_it_was_stopped() {
    let mut state = after(vouched(WINDOW, 1).into_iter().chain([roll_call(&[], &[BOX, OTHER, THIRD])]));
    assert_eq!(may_feed(&state), [].into());
    apply(&mut state, [open(0, &[], true)]);
    assert_eq!(may_feed(&state), [OTHER, THIRD].into());
    apply(&mut state, [stop_feeding(THIRD, None), receipt(WINDOW, &[])]);
    assert_eq!(lacks_after(&mut state, roll_call(&[OTHER, THIRD], &[])), "n001 has sent no receipt");
    declare(&mut state, true);
    assert_eq!((lacks_after(&mut state, roll_call(&[OTHER], &[])), may_feed(&state)), (String::new(), [].into()));
    declare(&mut state, false);
    assert_eq!(lacks(&state), "n001 has sent no receipt");
}

/// The box is asked now, when the windows before this one have closed.
fn deny(state: &mut State, node: NodeId, closed: i64) {
    let denial = Denial { seen: state.position, unix_s: nth(closed).start_unix_s };
    apply(state, [roll_call(&[], &[node]), intake(Intake::Denials { boxes: vec![node..=node], denial })]);
}

fn lacks_in(state: &State, index: i64) -> Vec<NodeId> {
    state.wholeness(TABLE, nth(index), false).shortfalls.iter().filter_map(|it| it.1.via).collect()
}

#[test]
fn a_silent_box_owes_only_the_windows_that_it_has_not_answered_for() {
    let excuse = Intake::DeclareLost { whom: Whom::Box(BOX), window: None, before: nth(9), by: Stamp::default() };
    let mut state = after([open(0, &[], true), receipt(WINDOW, &[]), intake(excuse)]);
    deny(&mut state, OTHER, 3);
    // A correction is no news. A backlog is, and so is a window that was still open.
    apply(&mut state, sent(BOX, Source::SPOOL, 1).into_iter().chain([receipt(NEXT, &[]), roll_call(&[OTHER], &[])]));
    assert_eq!([0, 1, 2, 3].map(|it| lacks_in(&state, it).contains(&OTHER)), [false, false, true, true]);
    assert!(!state.given_up(TABLE, WINDOW).contains(&OTHER));
    // It has come back with a collector, which owes them all.
    apply(&mut state, [open(1, &[], true)]);
    assert!(lacks_in(&state, 0).contains(&OTHER));
}

#[test]
fn the_roll_is_called_until_every_box_without_a_folder_has_answered_for_a_window() {
    let is_called = |state: &State| state.has_called_the_roll(TABLE, || [WINDOW].into());
    let to_call = |state: &State, closed| Vec::from_iter(state.roll_to_call(TABLE, nth(closed).start_unix_s));
    let mut state = after([open(0, &[], true)]);
    [OTHER, THIRD].into_iter().for_each(|node| deny(&mut state, node, 1));
    assert_eq!(
        (to_call(&state, 1), to_call(&state, 2), state.may_deny(TABLE)),
        (vec![], vec![OTHER, THIRD], [].into())
    );
    apply(&mut state, [receipt(WINDOW, &[])]);
    deny(&mut state, OTHER, 1);
    assert_eq!((is_called(&state), to_call(&state, 1), state.may_deny(TABLE)), (false, vec![THIRD], [THIRD].into()));
    deny(&mut state, THIRD, 1);
    assert!(is_called(&state));
}

#[test]
fn a_box_that_was_stopped_is_awaited_again_once_it_has_answered() {
    for had_a_collector in [false, true] {
        let mut state = after([open(0, &[], true), roll_call(&[OTHER], &[THIRD])]);
        apply(&mut state, had_a_collector.then(|| open(1, &["north"], true)));
        apply(&mut state, [stop_feeding(OTHER, None), receipt(nth(99), &[]), roll_call(&[OTHER], &[])]);
        assert_eq!((lacks_in(&state, 99), state.may_deny(TABLE).contains(&OTHER)), (vec![], true));
        deny(&mut state, OTHER, 100);
        apply(&mut state, [receipt(nth(100), &[]), roll_call(&[OTHER], &[])]);
        assert_eq!((lacks_in(&state, 99), lacks_in(&state, 100)), (vec![], vec![OTHER]));
        // Nor is that time a pause of the collector that it comes back with.
        apply(&mut state, [open(1, &["north"], true)]);
        assert!(lacks_in(&state, 100).contains(&OTHER));
    }
}

#[test]
fn only_an_operator_makes_an_announced_source() {
    let taken = |state: &mut State| match state.apply(open(1, &["north", "@x"], true)) {
        Ok(Applied::Sources(names)) => Vec::from_iter(names.into_iter().filter(|it| it != ONLY_ANNOUNCED)),
        other => panic!("{other:?}"),
    };
    let mut state = announced([start_feeding(BOX, "@x"), receipt_via(BOX, "@x", WINDOW, &[])]);
    assert_eq!((taken(&mut state), lacks(&state)), (vec!["@x".to_owned()], String::new()));
    for word in sent(OTHER, Source::SPOOL, 1).into_iter().chain(sent(OTHER, "north", 1)) {
        assert!(matches!(state.apply(word), Err(Refusal::NotFeeding { .. })));
    }
    apply(&mut state, [start_feeding(OTHER, Source::SPOOL), stop_feeding(BOX, Some("@x"))]);
    assert_eq!((taken(&mut state), lacks(&state)), (vec![".".to_owned()], "n001 has sent no receipt".to_owned()));
}

#[test]
fn finalizing_gives_a_table_the_sources_that_fit_it_until_it_declares_them() {
    for (feeders, is_announced) in [(0, false), (1, true), (2, false)] {
        let mut state = State::default();
        state.input.set_rules(Rules::V2);
        let folders = (0..feeders).map(|node| open(node, &[], true));
        apply(&mut state, [create(TABLE, false)].into_iter().chain(folders).chain([roll_call(&[], &[OTHER, THIRD])]));
        let before = (may_feed(&state), lacks(&state));
        state.input.set_rules(Rules::V3);
        alter(&mut state);
        assert_eq!((state.takes_only_announced(TABLE), (may_feed(&state), lacks(&state))), (is_announced, before));
        declare(&mut state, false);
        alter(&mut state);
        state.input.set_rules(Rules::V3);
        assert!(!state.takes_only_announced(TABLE));
    }
}

#[test]
fn a_source_that_fails_over_is_in_doubt_while_it_shows_less_than_before() {
    let vouch = |via, ids: &[u64]| receipt_via(via, "@x", WINDOW, ids);
    let files = |via, id| deliver(spooled_on(via, "@x", id, &[WINDOW]));
    let before = announced([start_feeding(BOX, "@x"), files(BOX, 1), vouch(BOX, &[1]), files(OTHER, 2)]);
    for receipts in [vec![vouch(OTHER, &[1, 2])], vec![vouch(OTHER, &[]), vouch(OTHER, &[1, 2]), vouch(OTHER, &[2])]] {
        let mut state = before.clone();
        apply(&mut state, receipts);
        assert_eq!(lacks(&state), "");
    }
    for word in [vouch(OTHER, &[1, 2]), crate::debts::declare_lost("@x", WINDOW)] {
        let mut state = before.clone();
        apply(&mut state, [vouch(OTHER, &[2]), vouch(OTHER, &[2]), vouch(BOX, &[1])]);
        assert!(lacks(&state).contains("@x has a new spool"));
        assert_eq!(lacks_after(&mut state, word), "");
    }
}

#[test]
fn a_named_source_that_loses_its_folder_is_in_doubt_on_that_box() {
    for (via, is_whole) in [(BOX, false), (OTHER, true)] {
        let lost = [start_feeding(BOX, "@x"), folder("@x", 1), folder("@x", 2)];
        assert_eq!(lacks(&announced(lost.into_iter().chain(sent(via, "@x", 1)))).is_empty(), is_whole);
    }
}

#[test]
fn finalizing_past_version_3_shuts_no_collector_out() {
    let mut state = State::default();
    state.input.set_rules(Rules::V2);
    apply(&mut state, [create(TABLE, false), open(0, &[], true), roll_call(&[], &[OTHER, THIRD])]);
    state.input.set_rules(Rules::V4);
    assert!(!state.takes_only_announced(TABLE));
}

#[test]
fn silent_boxes_may_still_feed_a_table_whose_only_spool_was_stopped() {
    let state = after([open(0, &[], true), roll_call(&[], &[OTHER, THIRD]), stop_feeding(BOX, None)]);
    assert_eq!(may_feed(&state), [OTHER, THIRD].into());
}
