use xorcast_catalog::{Intake, Position, input};

use super::*;
use crate::test_log::*;

const BOXES: u16 = 1_200;

/// More boxes owe window 1 than a job's gaps can list.
fn with_many_owing() -> Log {
    let mut log = Log::new(0, &[]);
    log.set("s", &[LOAD], 1, 900, 0);
    (0..BOXES).for_each(|node| vouch_for_nothing(&mut log, node, 0));
    log.push(LOAD, 1);
    log
}

fn vouch_for_nothing(log: &mut Log, node: u16, index: i64) {
    let (via, window, files) = (NodeId(node), nth(index), Vec::new());
    let source = Source::new(via, Source::INGEST);
    let intake = Intake::Receipt { source, window, via, is_pushed: true, seen: Position::MAX, files };
    log.apply(input::Command::Intake { table: LOAD.into(), intake });
}

#[test]
fn a_first_job_waits_for_boxes_that_its_gaps_would_not_list() {
    let mut log = with_many_owing();
    let Command::Schedules(ScheduleChange::Set { name, schedule, priority, reach, columns, by }) =
        setting("s", &[LOAD], 1, 900, 0)
    else {
        unreachable!()
    };
    let schedule = xorcast_catalog::Schedule { grace_ms: 3_000, ..schedule };
    log.apply(Command::Schedules(ScheduleChange::Set { name, schedule, priority, reach, columns, by }));
    let (grid, arrivals, pages, verdicts) = &Default::default();
    let (down, now_unix_ms) = (&(0..1_100).map(NodeId).collect(), nth(1).close_unix_ms(900) + 100);
    let outlook = Outlook { state: &log.0, grid, down, arrivals, pages, faults_max: 1, verdicts, now_unix_ms };
    assert_eq!(outlook.awaited()[0].boxes.len(), 100);
    assert_eq!(outlook.orders().commands, []);
}

#[test]
fn a_box_beyond_that_list_is_no_longer_named_once_it_has_vouched() {
    let mut log = with_many_owing();
    log.catch_up(NOW_UNIX_MS);
    assert!(log.result("s").pin.gaps.missing_boxes.contains(&NodeId(BOXES - 1)));
    vouch_for_nothing(&mut log, BOXES - 1, 1);
    log.catch_up(2 * NOW_UNIX_MS);
    assert!(!log.result("s").pin.gaps.missing_boxes.contains(&NodeId(BOXES - 1)));
}

#[test]
fn twice_the_history_makes_a_look_at_most_twice_the_work() {
    let cost = |windows: i64| {
        let mut log = Log::new(windows, &[]);
        log.set("load", &[LOAD], 1, 900, 0);
        log.set("forecast", &["results.load"], 1, 900, 2_688 * 900);
        log.set("alert", &["results.forecast"], 1, 900, 0);
        let now_unix_ms = nth(windows + 9).close_unix_ms(900);
        for of in log.0.ranked_schedules() {
            for submission in backlog(&log.0, &of, 1, now_unix_ms, &Vec::from_iter((1..=windows).map(nth))) {
                let id = submission.id.clone();
                log.apply(Command::Submit(submission));
                log.commit(id);
            }
        }
        assert_eq!(log.0.windows_run("alert").count(), windows as usize);
        (1..=windows).for_each(|index| log.push_from(0, LOAD, index, -index));
        let now_unix_ms = nth(windows + 20).close_unix_ms(900);
        let (grid, down, arrivals, pages, verdicts) = &Default::default();
        let look = |state: &State| {
            Outlook { state, grid, down, arrivals, pages, faults_max: 1, verdicts, now_unix_ms }.orders().commands
        };
        let (commands, effort) = xorcast_catalog::effort_of(|| log.0.study(look));
        assert!(!commands.is_empty());
        effort
    };
    let [short, long] = [100, 200].map(cost);
    assert!(long * 10 <= short * 23, "{short} and {long}");
}
