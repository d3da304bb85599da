//! Which job is a window's result, and which schedule goes first.

use xorcast_book::*;
use xorcast_model::*;

use crate::commands::*;

pub fn scheduled(id: &str) -> Submission {
    Submission { schedule: Some("s".into()), provisional: true, ..submission(id) }
}

/// Commits a job, and returns the window's result and its final result.
pub fn run(state: &mut State, submission: Submission) -> [String; 2] {
    let (job, output, stats) = (submission.id.clone(), Output { parts: Vec::new() }, JobStats::default());
    state.apply(Command::Submit(submission)).unwrap();
    state.apply(Command::Commit { job, attempt: 1, output, stats, unix_ms: 0, yardstick: None }).unwrap();
    [false, true].map(|only_final| state.results("s", None, only_final, 1).pop().map(|job| job.id).unwrap_or_default())
}

pub fn receipt(id: u64) -> Command {
    let (source, files) =
        (Source::new(NodeId(0), Source::INGEST), vec![(Digest::of(&file(0, id).content.0), "f".into())]);
    intake(Intake::Receipt { source, window: WINDOW, via: BOX, is_pushed: true, seen: Position::MAX, files })
}

pub fn withdraw(id: u64) -> Command {
    intake(Intake::Withdraw {
        whom: Whom::Box(NodeId(0)),
        window: WINDOW,
        file: format!("{id}.csv"),
        by: Stamp::default(),
    })
}

fn schedule() -> Schedule {
    let (tables, format, options) = ([TABLE.into()].into(), Default::default(), Default::default());
    Schedule {
        sql: "q".into(),
        tables,
        format,
        options,
        from: WINDOW,
        window_s: 900,
        grace_ms: 0,
        coverage: None,
        deadline_ms: None,
        keep_s: None,
        alert: None,
    }
}

pub fn set(name: &str, priority: Option<i32>) -> Command {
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
    assert!(state.input().unsealed().unwrap().files(TABLE, WINDOW, None, 1).is_empty());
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
fn removing_a_schedule_cancels_its_jobs_and_one_that_is_on_its_way() {
    let mut state = after([set("s", None), add(file(0, 1)), Command::Submit(scheduled("j"))]);
    let late = Command::Schedules(ScheduleChange::Submit { submission: scheduled("k"), seen: state.position() });
    apply(&mut state, [Command::Submit(submission("by hand")), remove("s"), late]);
    assert!(matches!(state.job("j").unwrap().state, JobState::Cancelled(_)));
    assert!(state.running_jobs().map(|job| &job.id).eq(["by hand"]));
}

#[test]
fn a_scheduled_job_that_another_has_followed_is_not_tried_again() {
    let mut state = after([add(file(0, 1)), Command::Submit(scheduled("j")), cancel()]);
    assert!(job(&mut state.clone(), Command::Submit(scheduled("j"))).is_running());
    run(&mut state, Submission { sql: "mended".into(), ..scheduled("j.2") });
    assert!(state.apply(Command::Submit(scheduled("j"))).unwrap_err().to_string().contains("a later job"));
}
