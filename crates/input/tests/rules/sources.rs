//! Which sources owe receipts, and what an operator can say for them.

use itertools::Itertools;
use xorcast_input::*;
use xorcast_model::*;

use crate::commands::*;

#[test]
fn every_box_and_folder_owes_a_receipt_until_it_is_denied_or_stopped() {
    let mut state = after([open(2, &["a", "b"], false), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]);
    let owing = |state: &State| {
        state.feeds(TABLE, NEXT, false).iter().filter(|it| !it.shortfalls.is_empty()).map(|it| &it.source).join(" ")
    };
    assert_eq!(owing(&state), "n001 n002/a n002/b");
    state.apply(intake(Intake::RollCall { presumed: [].into(), without: [BOX, NodeId(1)].into() })).unwrap();
    state.apply(receipt_of(Source::new(NodeId(2), "a"), WINDOW, &[])).unwrap();
    state.apply(open(2, &["a"], true)).unwrap();
    assert_eq!(owing(&state), "n002 n002/b");
    let stop =
        |source: &str| intake(Intake::StopFeeding { whom: Whom::new(NodeId(2), Some(source)), by: Stamp::default() });
    assert_eq!(lacks_after(&mut state, stop(".")), "n002/b has sent no receipt");
    assert_eq!(lacks_after(&mut state, stop("b")), "");
    assert!(matches!(state.apply(stop("c")), Err(Refusal::NotFeeding { .. })));
}

#[test]
fn a_table_without_receipts_is_final_by_hand_and_never_by_a_schedule() {
    let mut state = after([add(file(0, 1))]);
    assert!(by_hand(&state).is_whole());
    assert_eq!(lacks(&state), "n000/.ingest has sent no receipt");
    state.apply(add(file(1, 2))).unwrap();
    state.apply(receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1])).unwrap();
    assert_eq!(by_hand(&state).shortfalls[0].0, Source::new(OTHER, Source::INGEST));
    for node in [BOX, NodeId(1)] {
        state.apply(intake(Intake::StopFeeding { whom: Whom::Box(node), by: Stamp::default() })).unwrap();
    }
    assert_eq!(lacks(&state), "no source");
}

#[test]
fn a_pusher_stays_a_source_when_its_only_file_is_withdrawn() {
    assert_eq!(lacks(&after([add(file(0, 1)), withdraw("1.csv")])), "n000/.ingest has sent no receipt");
}

#[test]
fn an_operator_vouches_for_what_has_come_and_not_for_what_comes_later() {
    let lost = intake(Intake::DeclareLost { whom: Whom::Box(BOX), window: None, before: NEXT, by: Stamp::default() });
    let mut state = after([spool(1, &[WINDOW])]);
    assert_eq!(lacks_after(&mut state, lost), "");
    assert!(!state.wholeness(TABLE, NEXT, true).is_whole());
    assert_eq!(lacks_after(&mut state, spool(2, &[WINDOW])), "n000 has delivered a file that no receipt names");
}

#[test]
fn an_operator_cannot_excuse_a_file_that_a_receipt_leaves_out_whichever_comes_first() {
    let by = Stamp::default;
    let stop = intake(Intake::StopFeeding { whom: Whom::Box(BOX), by: by() });
    let declare = intake(Intake::DeclareLost { whom: Whom::Box(BOX), window: Some(WINDOW), before: NEXT, by: by() });
    let other_source = receipt_of(Source::new(NodeId(1), Source::INGEST), WINDOW, &[]);
    for excuse in [stop, declare] {
        let start = [other_source.clone(), spool(1, &[WINDOW]), spool(2, &[WINDOW])];
        assert_eq!(lacks_after(&mut after(start.clone()), excuse.clone()), "");
        for order in [excuse, receipt(WINDOW, &[2])].into_iter().permutations(2) {
            let mut state = after(start.iter().chain(&order).cloned());
            assert_eq!(lacks(&state), "n000 has delivered a file that no receipt names", "{order:?}");
            assert_eq!(lacks_after(&mut state, withdraw("1.csv")), "");
        }
    }
}

#[test]
fn an_operators_word_is_safe_to_repeat() {
    let stop = intake(Intake::StopFeeding { whom: Whom::new(BOX, Some("a")), by: Stamp::default() });
    let mut state = after([open(0, &["a"], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1, 2])]);
    for command in [withdraw("1.csv"), withdraw("2.csv"), stop] {
        assert_eq!([(); 2].map(|()| state.apply(command.clone())), [Ok(Applied::Changed), Ok(Applied::Unchanged)]);
    }
    assert!(state.apply(withdraw("3.csv")).is_err());
}

#[test]
fn a_source_that_an_operator_has_announced_is_owed_though_its_box_once_had_no_folder() {
    let denial = intake(Intake::RollCall { presumed: [].into(), without: [NodeId(1)].into() });
    let mut state = after([spool(1, &[WINDOW]), receipt(WINDOW, &[1]), denial.clone()]);
    let source = Source::new(NodeId(1), Source::SPOOL);
    state.apply(intake(Intake::StartFeeding { source, by: Stamp::default() })).unwrap();
    assert_eq!(lacks_after(&mut state, denial), "n001 has sent no receipt");
}

#[test]
fn a_spools_receipt_is_for_the_table_that_the_spool_knows() {
    let mut state = after([]);
    let (source, seen) = (Source::new(BOX, "north"), state.position);
    let receipt =
        intake(Intake::Receipt { source, via: BOX, window: WINDOW, is_pushed: false, files: Vec::new(), seen });
    for command in [receipt.clone(), drop_table(&state, TABLE), create(TABLE, false)] {
        state.apply(command).unwrap();
    }
    assert_eq!(state.apply(receipt), Err(Refusal::Swept));
}

#[test]
fn a_word_about_one_source_does_not_give_up_a_box_whose_sources_are_unknown() {
    let mut state = after([open(1, &[], true), receipt_of(Source::new(NodeId(1), Source::SPOOL), WINDOW, &[])]);
    let (node, by, own) = (BOX, Stamp::default(), Some(Source::SPOOL));
    let lost = |source| {
        intake(Intake::DeclareLost {
            whom: Whom::new(node, source),
            window: Some(WINDOW),
            before: NEXT,
            by: by.clone(),
        })
    };
    for command in [lost(own), intake(Intake::StopFeeding { whom: Whom::new(node, own), by: by.clone() })] {
        assert!(state.apply(command).unwrap_err().to_string().contains("has not yet said which sources it has"));
    }
    assert_eq!(lacks(&state), "n000 has sent no receipt");
    assert_eq!(lacks_after(&mut state, lost(None)), "");
}

#[test]
fn a_pusher_that_an_operator_has_announced_is_owed_until_it_is_stopped() {
    let (source, by) = (Source::new(NodeId(1), Source::INGEST), Stamp::default());
    let mut state = after([intake(Intake::StartFeeding { source, by: by.clone() }), add(file(0, 1))]);
    assert!(!by_hand(&state).is_whole());
    let own = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[1]);
    assert_eq!(lacks_after(&mut state, own), "n001/.ingest has sent no receipt");
    assert_eq!(lacks_after(&mut state, intake(Intake::StopFeeding { whom: Whom::Box(NodeId(1)), by })), "");
}

#[test]
fn a_table_that_is_made_again_has_the_sources_that_owed_receipts() {
    let pusher = receipt_of(Source::new(NodeId(1), Source::INGEST), WINDOW, &[]);
    let mut state = after([open(0, &["north"], true), pusher, add(file(2, 1))]);
    let drop = drop_table(&state, TABLE);
    apply(&mut state, [drop, create(TABLE, false), open(0, &["north"], false)]);
    state.apply(receipt_of(Source::new(BOX, "north"), WINDOW, &[])).unwrap();
    assert_eq!(
        lacks(&state),
        "n000 has sent no receipt; n001/.ingest has sent no receipt; n002/.ingest has sent no receipt"
    );
}

#[test]
fn a_pusher_of_a_dropped_table_owes_receipts_only_once_the_next_one_has_any() {
    let mut state = after([add(file(1, 1))]);
    let drop = drop_table(&state, TABLE);
    apply(&mut state, [drop, create(TABLE, false), add(file(0, 2))]);
    assert!(by_hand(&state).is_whole());
    let own = receipt_of(Source::new(BOX, Source::INGEST), WINDOW, &[2]);
    assert_eq!(lacks_after(&mut state, own), "n001/.ingest has sent no receipt");
}

#[test]
fn a_file_that_was_declared_lost_counts_if_it_turns_up() {
    let lost = Intake::DeclareLost { whom: Whom::Box(BOX), window: Some(WINDOW), before: NEXT, by: Stamp::default() };
    let state = after([receipt(WINDOW, &[1]), intake(lost), spool(1, &[WINDOW])]);
    assert_eq!((rows(&state), lacks(&state)), (vec![5], String::new()));
}

fn stop(unix_ms: i64) -> Command {
    intake(Intake::StopFeeding { whom: Whom::new(BOX, Some("b")), by: Stamp { who: "ops".into(), unix_ms } })
}

fn receipt_of_b(ids: &[u64]) -> Command {
    receipt_of(Source::new(BOX, "b"), WINDOW, ids)
}

fn two_sources() -> [Command; 3] {
    [open(0, &["b"], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]
}

#[test]
fn a_receipt_or_a_file_that_a_stopped_source_still_owed_is_given_up() {
    for (sent, expected) in [(None, 1), (Some(receipt_of_b(&[2])), 1), (Some(receipt_of_b(&[])), 0)] {
        let state = after(two_sources().into_iter().chain(sent).chain([stop(2_000_000), open(0, &[], true)]));
        assert_eq!(given_up(state), expected);
    }
}

#[test]
fn a_stopped_source_owed_the_windows_that_had_begun_and_no_later_ones() {
    for (stopped_unix_ms, expected) in [(899_000, 0), (901_000, 1)] {
        let commands = [open(0, &["b"], true), stop(stopped_unix_ms), spool(1, &[WINDOW]), receipt(WINDOW, &[1])];
        assert_eq!(given_up(after(commands)), expected);
    }
}

#[test]
fn a_source_that_feeds_again_owes_what_it_did() {
    let mut state = after(two_sources().into_iter().chain([receipt_of_b(&[2]), stop(0)]));
    assert_eq!(lacks_after(&mut state, open(0, &["b"], true)), "n000/b has not delivered \"2.csv\"");
}

#[test]
fn a_pusher_is_owed_though_a_spool_brought_its_file_to_an_earlier_table() {
    let mut state = after([spool(1, &[WINDOW]), stop_feeding(BOX, None)]);
    remake(&mut state);
    apply(&mut state, sent(OTHER, Source::SPOOL, 1));
    assert!(lacks_after(&mut state, add(file(0, 1))).contains("n000/.ingest has sent no receipt"));
}
