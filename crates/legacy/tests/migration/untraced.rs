//! What an old log does not know counts as expired, or as owed.

use xorcast_book as book;
use xorcast_input as input;
use xorcast_legacy::state::*;
use xorcast_model::*;

const HOUR_MS: i64 = 3_600_000;

fn nth(index: i64) -> Window {
    Window { start_unix_s: index * 900 }
}

fn apply(state: &mut State, commands: impl IntoIterator<Item = Command>) {
    commands.into_iter().for_each(|command| _ = state.apply(command).unwrap());
}

fn with_table() -> State {
    let (mut state, by) = (State::default(), Stamp::default());
    apply(&mut state, [Command::CreateTable { name: "t".into(), definition: "t".into(), is_lookup: false, by }]);
    state
}

/// As 0.3.0 did.
fn push(index: i64, name: &str, hour: i64) -> Command {
    let (node, segment, objects) = Default::default();
    let file = File { node, segment, name: name.into(), content: Digest::of(name.as_bytes()), rows: 5, objects };
    Command::AddFile { table: "t".into(), window: nth(index), file, unix_ms: hour * HOUR_MS }
}

fn expire(hour: i64) -> Command {
    Command::Expire { now_unix_ms: hour * HOUR_MS, default_retention_s: 86_400 }
}

fn age(state: &mut book::State, hour: i64) {
    let (agreed_unix_ms, (spared, spared_versions)) = (hour * HOUR_MS, Default::default());
    let age = input::Command::Age { agreed_unix_ms, default_retention_s: None, spared, spared_versions };
    state.apply(age.into()).unwrap();
}

fn expired<const N: usize>(state: &book::State, indexes: [i64; N]) -> [bool; N] {
    indexes.map(|index| state.input().window("t", nth(index)).is_expired)
}

#[test]
fn a_result_stays_current_though_its_window_expired_out_of_order() {
    let mut old = with_table();
    apply(&mut old, [push(0, "a", 1), push(1, "b", 1), push(2, "c", 1)]);
    let (windows, tables) = ([nth(1)].into(), ["t".to_owned()].into());
    let submission = Submission { id: "j".into(), windows, tables, ..Submission::default() };
    let (output, stats) = (Output { parts: Vec::new() }, JobStats::default());
    let commit = Command::Commit { job: "j".into(), attempt: 1, output, stats, unix_ms: 0 };
    apply(&mut old, [Command::SubmitV1(v1_of(submission)), commit, push(0, "late", 20), expire(26)]);
    let mut new = old.convert();
    age(&mut new, 27);
    assert_eq!(expired(&new, [0, 1, 2, 100]), [false, true, true, false]);
    assert!(!new.has_other_input(&new.job("j").unwrap()));
}

fn v1_of(
    Submission { id, sql, windows, tables, format, options, provisional, leave_out, schedule, by, .. }: Submission,
) -> v1::Submission {
    v1::Submission { id, sql, windows, tables, format, options, provisional, leave_out, schedule, by }
}

#[test]
fn the_windows_of_a_table_that_has_none_left_count_as_expired_unless_it_is_young() {
    let mut old = with_table();
    let mut young = old.clone().convert();
    age(&mut young, 2);
    assert_eq!(expired(&young, [-500, 0, 8]), [false; 3]);

    apply(&mut old, [push(0, "a", 1), expire(26)]);
    let mut new = old.convert();
    assert!(expired(&new, [0]) == [true] && new.input().has_undated_input());
    age(&mut new, 27);
    assert_eq!(expired(&new, [0, 100]), [true, false]);
}

#[test]
fn a_folder_whose_name_now_stands_for_one_source_of_the_grid_stays_owed() {
    let mut old = State::default();
    let (source, by) = (Source::new(NodeId(4), "@south"), Stamp::default());
    apply(
        &mut old,
        [
            Command::Recovery(RecoveryChange::Rules(Rules::LATEST)),
            Command::CreateTable { name: "t".into(), definition: "t".into(), is_lookup: false, by: by.clone() },
            Command::Intake { table: "t".into(), intake: Intake::StartFeeding { source, by } },
        ],
    );
    let shortfalls = old.convert().input().wholeness("t", nth(9), true).shortfalls;
    assert!(shortfalls.iter().any(|(source, _)| *source == input::Source::new(NodeId(4), "@south")));
}
