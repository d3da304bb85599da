//! Which job is a window's result, and which schedule goes first.

use xorcast_catalog::*;
use xorcast_model::*;

use crate::commands::*;

fn scheduled(id: &str) -> Submission {
    Submission { schedule: Some("s".into()), provisional: true, ..submission(id) }
}

/// Commits a job, and returns the window's result and its final result.
fn run(state: &mut State, submission: Submission) -> [String; 2] {
    let (job, output, stats) = (submission.id.clone(), Output { parts: Vec::new() }, JobStats::default());
    state.apply(Command::Submit(submission)).unwrap();
    state.apply(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0 }).unwrap();
    [false, true].map(|only_final| state.results("s", None, only_final, 1).pop().map(|job| job.id).unwrap_or_default())
}

fn receipt(id: u64) -> Command {
    let (source, files) =
        (Source::new(NodeId(0), Source::INGEST), vec![(Digest::of(&file(0, id).content.0), "f".into())]);
    intake(Intake::Receipt { source, window: WINDOW, window_s: 900, files })
}

fn withdraw(id: u64) -> Command {
    intake(Intake::Withdraw { node: NodeId(0), window: WINDOW, file: format!("{id}.csv"), by: Stamp::default() })
}

fn schedule() -> Schedule {
    let (tables, format, options) = ([TABLE.into()].into(), Default::default(), Default::default());
    Schedule { sql: "q".into(), tables, format, options, from: WINDOW, window_s: 900, grace_ms: 0, coverage: None }
}

fn set(name: &str, priority: Option<i32>) -> Command {
    let (name, reach, columns, by) = (name.into(), Reach::default(), vec!["n".into()], Stamp::default());
    Command::Schedules(ScheduleChange::Set { name, schedule: schedule(), priority, reach, columns, by })
}

fn remove(name: &str) -> Command {
    Command::Schedules(ScheduleChange::Remove { name: name.into(), by: Stamp::default() })
}

fn order(state: &State) -> String {
    state.ranked_schedules().into_iter().map(|it| it.name).collect()
}

#[test]
fn a_job_that_could_read_less_does_not_replace_a_result() {
    let mut state = after([add(file(0, 1)), add(file(10, 2))]);
    let mut result_after = |id: &str, leave_out: &[u16]| {
        let leave_out = leave_out.iter().copied().map(SegmentId).collect();
        run(&mut state, Submission { leave_out, ..scheduled(id) })[0].clone()
    };
    assert_eq!(result_after("nothing", &[0, 1]), "");
    assert_eq!(result_after("half", &[1]), "half");
    assert_eq!(result_after("nothing again", &[0, 1]), "half");
    assert_eq!(result_after("all", &[]), "all");
    assert_eq!(result_after("half again", &[0]), "all");
    apply(&mut state, [expire(0), expire(20_000), add(file(0, 3))]);
    assert_eq!(run(&mut state, scheduled("straggler"))[0], "all");
}

#[test]
fn a_final_result_is_served_until_the_next_and_says_what_it_lacks() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    assert_eq!(run(&mut state, scheduled("a")), ["a", "a"]);
    apply(&mut state, [add(file(0, 2))]);
    assert_eq!(run(&mut state, scheduled("b")), ["b", "a"]);
    assert_eq!(state.results("s", None, true, 1)[0].since_pin.later_rows, 5);
    apply(&mut state, [receipt(2)]);
    assert_eq!(run(&mut state, scheduled("c")), ["c", "c"]);
}

#[test]
fn a_result_without_withdrawn_files_replaces_one_with_them() {
    let mut state = after([add(file(0, 1)), add(file(0, 2)), receipt(1), receipt(2)]);
    run(&mut state, scheduled("both"));
    apply(&mut state, [withdraw(1)]);
    assert_eq!(run(&mut state, scheduled("one")), ["one", "one"]);
    // No receipt names the file that takes its place, and the last final result is known to be wrong.
    apply(&mut state, [withdraw(2), add(file(0, 3))]);
    assert_eq!(run(&mut state, scheduled("other")), ["other", ""]);
    apply(&mut state, [withdraw(3), receipt(4)]);
    assert_eq!(run(&mut state, scheduled("none")), ["none", ""]);
}

#[test]
fn a_final_result_with_a_withdrawn_file_does_not_come_back_when_its_window_expires() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    assert_eq!(run(&mut state, scheduled("wrong")), ["wrong", "wrong"]);
    apply(&mut state, [withdraw(1), add(file(0, 2)), add(file(0, 3))]);
    assert_eq!(run(&mut state, scheduled("more")), ["more", ""]);
    apply(&mut state, [expire(1 << 42), expire(1 << 43)]);
    assert!(state.files(TABLE, WINDOW, None, 1).is_empty());
    assert!(state.results("s", None, true, 1).is_empty());
}

#[test]
fn schedules_go_by_priority_and_then_by_when_they_were_made() {
    let mut state = after([set("c", None), set("a", None), set("d", Some(-1)), set("b", Some(2))]);
    assert_eq!(order(&state), "bcad");
    apply(&mut state, [set("b", None), set("d", Some(0)), remove("c"), set("c", None)]);
    assert_eq!(order(&state), "badc");
}

#[test]
fn schedules_of_0_3_0_get_their_order_from_the_audit_trail_or_their_first_jobs() {
    let old = |name: &str, schedule| Command::SetSchedule { name: name.into(), schedule, by: Stamp::default() };
    let made = |name| old(name, Some(schedule()));
    let changed = |name| old(name, Some(Schedule { grace_ms: 1, ..schedule() }));
    let mut state = after([made("a"), made("s"), add(file(0, 1)), Command::Submit(scheduled("j")), made("b")]);
    let mut forgetful = state.clone();
    apply(&mut state, [old("a", None), made("a"), changed("s"), Command::Schedules(ScheduleChange::Adopt)]);
    assert_eq!(order(&state), "sba");

    apply(&mut forgetful, [old("a", None), old("b", None)]);
    apply(&mut forgetful, (0..20_000).map(|_| Command::Note { what: "x".into(), by: Stamp::default() }));
    apply(&mut forgetful, [made("b"), changed("s"), set("a", None)]);
    assert_eq!(order(&forgetful), "sba");
}

#[test]
fn removing_a_schedule_cancels_its_jobs_and_one_that_is_on_its_way() {
    let mut state = after([set("s", None), add(file(0, 1)), Command::Submit(scheduled("j"))]);
    let late = Command::Schedules(ScheduleChange::Submit { submission: scheduled("k"), seen: state.position() });
    apply(&mut state, [Command::Submit(submission("by hand")), remove("s"), late]);
    assert!(matches!(state.job("j").unwrap().state, JobState::Cancelled(_)));
    assert!(state.running_jobs().map(|job| &job.id).eq(["by hand"]));
}

#[test]
fn the_last_revision_is_the_result_in_whatever_order_a_forced_recovery_takes_them_back() {
    let (ids, mut lost) = (["s@w", "s@w.2", "s@w.10"], after([]));
    for (number, id) in (1..).zip(ids) {
        apply(&mut lost, [add(file(0, number)), receipt(number)]);
        assert_eq!(run(&mut lost, scheduled(id))[1], id);
    }
    let restore = |committed, started| Command::Recovery(RecoveryChange::Restore { committed, started });
    for order in itertools::Itertools::permutations(ids.into_iter(), ids.len()) {
        // A witness that holds no output may come first, and know only some of the IDs.
        for retired in [&[][..], &ids[2..], &ids] {
            let mut state = after([restore(Vec::new(), retired.iter().map(ToString::to_string).collect())]);
            apply(&mut state, order.iter().map(|id| restore(vec![lost.job(id).unwrap()], Vec::new())));
            assert_eq!(state.results("s", None, true, 1)[0].id, ids[2], "{order:?} after {retired:?}");
            assert!(ids.iter().all(|id| state.job(id).unwrap().output().is_some()));
        }
    }
}

#[test]
fn a_window_is_not_final_again_on_less_input_than_a_recovered_result_read() {
    let mut state = after([add(file(0, 1)), receipt(1)]);
    let mut lost = state.clone();
    run(&mut lost, scheduled("s@w"));
    apply(&mut lost, [add(file(0, 2)), receipt(2)]);
    run(&mut lost, scheduled("s@w.2"));
    let restore =
        |id| Command::Recovery(RecoveryChange::Restore { committed: vec![lost.job(id).unwrap()], started: Vec::new() });
    let is_whole = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).is_empty();
    apply(&mut state, [restore("s@w")]);
    assert!(is_whole(&state), "it read just what the log has");
    apply(&mut state, [restore("s@w.2")]);
    assert_eq!(run(&mut state, scheduled("s@w.3")), ["s@w.2", "s@w.2"]);
    let dismiss = intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() });
    apply(&mut state, [add(file(0, 2)), receipt(1), receipt(2), dismiss]);
    assert_eq!(run(&mut state, scheduled("s@w.4")), ["s@w.4", "s@w.4"]);
}

#[test]
fn a_file_whose_withdrawal_went_in_a_forced_recovery_is_in_no_final_result() {
    let mended = [file(0, 2), File { objects: vec![Object { bytes: 7, ..object(2) }], ..file(0, 2) }];
    for mended in mended {
        let mut state = after([add(file(0, 1)), receipt(1)]);
        run(&mut state, scheduled("s@w"));
        let mut lost = state.clone();
        apply(&mut lost, [withdraw(1), add(mended.clone()), receipt(2)]);
        run(&mut lost, scheduled("s@w.2"));
        let restore = RecoveryChange::Restore { committed: vec![lost.job("s@w.2").unwrap()], started: Vec::new() };
        let dismiss = intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() });
        apply(&mut state, [Command::Recovery(restore), add(mended), receipt(2), dismiss]);
        let is_whole = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).is_empty();
        assert!(!is_whole(&state));
        apply(&mut state, [withdraw(1)]);
        assert!(is_whole(&state));
    }
}

#[test]
fn a_final_result_is_withheld_while_a_later_one_may_have_been_lost() {
    let mut state = after([add(file(0, 1)), receipt(1), set("s", None)]);
    let id = format!("s@{WINDOW}");
    assert_eq!(run(&mut state, scheduled(&id))[1], id);
    let started = vec![format!("{id}.2")];
    apply(&mut state, [Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started })]);
    assert_eq!([true, false].map(|only_final| state.results("s", None, only_final, 1).len()), [0, 1]);
    apply(&mut state, [intake(Intake::Dismiss { window: WINDOW, by: Stamp::default() })]);
    assert_eq!(state.results("s", None, true, 1)[0].id, id);
}

#[test]
fn a_scheduled_job_that_another_has_followed_is_not_tried_again() {
    let mut state = after([add(file(0, 1)), Command::Submit(scheduled("j")), cancel()]);
    assert!(job(&mut state.clone(), Command::Submit(scheduled("j"))).is_running());
    run(&mut state, Submission { sql: "mended".into(), ..scheduled("j.2") });
    assert!(state.apply(Command::Submit(scheduled("j"))).unwrap_err().to_string().contains("a later job"));
}

#[test]
fn a_file_that_was_stored_by_a_history_that_was_given_up_is_not_listed() {
    let mut state = after([]);
    let of_lost_history = state.position() + 100;
    apply(&mut state, [Command::Recovery(RecoveryChange::Open { identity: LogIdentity::default(), epoch: 1 })]);
    let deliver = |stored_after| {
        intake(Intake::Deliver(Delivery { stored_after, ..delivery(Source::SPOOL, vec![(WINDOW, file(0, 1))]) }))
    };
    assert_eq!(state.apply(deliver(of_lost_history)), Err(Refusal::Swept));
    assert!(state.apply(deliver(state.position())).is_ok());
}

/// What a box would hand in of a command that was applied to `lost`.
fn recalled(lost: &mut State, command: Command) -> Command {
    lost.apply(command.clone()).unwrap();
    let (key, caution) = (Digest::of(&lost.position().to_le_bytes()), lost.caution_after(&command).unwrap());
    Command::Recovery(RecoveryChange::Recall { key, caution })
}

#[test]
fn a_withdrawal_that_is_recalled_takes_out_its_file_and_no_twin_and_only_once() {
    let twin = File { name: "twin.csv".into(), objects: vec![object(9)], ..file(0, 1) };
    for (others, left) in [(vec![], vec![]), (vec![add(twin)], vec!["twin.csv"])] {
        let mut state = after([add(file(0, 1))].into_iter().chain(others));
        let names = |state: &State| Vec::from_iter(state.files(TABLE, WINDOW, None, 9).into_iter().map(|it| it.name));
        let recall = recalled(&mut state.clone(), withdraw(1));
        apply(&mut state, [recall.clone()]);
        assert_eq!(names(&state), left);
        assert!(state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).expired.contains(&WINDOW));
        apply(&mut state, [add(file(0, 1)), recall]);
        assert_eq!(names(&state).len(), left.len() + 1, "an operator has undone it since");
    }
}

#[test]
fn a_spooled_file_that_came_and_was_withdrawn_in_lost_entries_is_not_taken_again() {
    let spooled = intake(Intake::Deliver(delivery(Source::SPOOL, vec![(WINDOW, file(0, 1)), (nth(2), file(0, 1))])));
    for is_in_log in [true, false] {
        let mut lost = after([spooled.clone()]);
        let mut state = after(is_in_log.then(|| spooled.clone()));
        apply(&mut state, [recalled(&mut lost, withdraw(1))]);
        let again = Delivery { stored_after: Position::MAX, ..delivery(Source::SPOOL, vec![(nth(2), file(0, 1))]) };
        assert_eq!(state.apply(intake(Intake::Deliver(again))), Err(Refusal::Withdrawn));
        assert!([WINDOW, nth(2)].iter().all(|&window| state.files(TABLE, window, None, 1).is_empty()));
    }
}

#[test]
fn a_restored_result_that_holds_a_withdrawn_file_is_not_final_even_in_an_empty_log() {
    let mut lost = after([add(file(0, 1)), receipt(1)]);
    assert_eq!(run(&mut lost, scheduled("s@w")), ["s@w", "s@w"]);
    let restore = RecoveryChange::Restore { committed: vec![lost.job("s@w").unwrap()], started: Vec::new() };
    let (restore, recall) = (Command::Recovery(restore), recalled(&mut lost, withdraw(1)));
    for order in [[restore.clone(), recall.clone()], [recall, restore]] {
        let mut state = State::default();
        apply(&mut state, [latest_rules()].into_iter().chain(order));
        assert_eq!([true, false].map(|only_final| state.results("s", None, only_final, 1).len()), [0, 1]);
    }
}

#[test]
fn an_announced_source_is_owed_in_a_table_that_is_made_again_after_a_recovery() {
    let source = Source::new(NodeId(3), Source::INGEST);
    let announce = intake(Intake::StartFeeding { source: source.clone(), by: Stamp::default() });
    let mut state = State::default();
    apply(&mut state, [latest_rules(), recalled(&mut after([]), announce), create(TABLE, false)]);
    assert_eq!(state.feeds(TABLE, WINDOW)[0].source, source);
}

#[test]
fn after_lost_entries_each_box_is_counted_on_until_it_has_denied_a_folder_again() {
    let (grid, key) = ([0, 1].map(NodeId), Digest::of(b""));
    let call = Command::Recovery(RecoveryChange::CallTheRoll { key, grid: grid.into() });
    let deny = intake(Intake::RollCall { presumed: [].into(), without: grid.into() });
    let lacking = |state: &State| state.gaps(&[TABLE.into()].into(), &[WINDOW].into()).missing_boxes;
    let mut state = after([add(file(0, 1)), receipt(1), deny.clone(), call.clone()]);
    assert_eq!(lacking(&state), grid.into());
    assert_eq!(state.unheard(TABLE, grid.into_iter()), grid.map(|node| (node, true)));
    apply(&mut state, [deny, call]);
    assert_eq!(lacking(&state), [].into());
}
