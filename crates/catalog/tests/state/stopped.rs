//! What a source still owed when an operator stopped it.

use xorcast_catalog::*;

use crate::commands::*;

fn stop(unix_ms: i64) -> Command {
    intake(Intake::StopFeeding { node: BOX, source: Some("b".into()), by: Stamp { who: "ops".into(), unix_ms } })
}

fn receipt_of_b(ids: &[u64]) -> Command {
    receipt_of(Source::new(BOX, "b"), WINDOW, ids)
}

fn two_sources() -> [Command; 3] {
    [open(0, &["b"], true), spool(1, &[WINDOW]), receipt(WINDOW, &[1])]
}

#[test]
fn a_receipt_or_a_file_that_a_stopped_source_still_owed_is_given_up() {
    for rules in [Rules::First, Rules::Second, Rules::LATEST] {
        for (sent, expected) in [(None, 1), (Some(receipt_of_b(&[2])), 1), (Some(receipt_of_b(&[])), 0)] {
            let mut state = after_under(rules, two_sources().into_iter().chain(sent).chain([stop(2_000_000)]));
            apply(&mut state, [Command::Submit(submission("early")), latest_rules(), open(0, &[], true)]);
            assert_eq!((state.baselines("early").given_up.len(), given_up(state)), (expected, expected), "{rules:?}");
        }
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
