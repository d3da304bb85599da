//! Jobs and schedules from before the grid's s was lowered.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, JobOptions, Schedule, ScheduleChange, Submission};
use xorcast_model::Grid;
use xorcast_node::api::{JobState, Submit};

use crate::site::*;

/// More than three boxes can give.
const OLD: JobOptions = JobOptions { s: 3, shuffle: xorcast_model::Shuffle::Coded, deadline_ms: 300_000 };

async fn start() -> Site {
    let site = Site::start(Grid::uniform(1, 3), 1, |_| 0).await;
    site.deliver(0..3, -1).await;
    site.until_after_close(5_000).await;
    site
}

fn old_job(id: &str, schedule: Option<&str>) -> Command {
    let (id, sql, schedule) = (id.into(), "sort t".into(), schedule.map(String::from));
    let (windows, tables) = ([window(-1)].into(), ["t".into()].into());
    Command::Submit(Submission { id, sql, windows, tables, schedule, options: OLD, ..Default::default() })
}

#[tokio::test(start_paused = true)]
async fn a_schedule_runs_with_the_present_s_even_if_a_job_of_it_had_the_old() {
    let site = start().await;
    site.propose(old_job(&format!("s@{}", window(-1)), Some("s"))).await;
    site.schedule(0).await;
    let set = site.nodes[0].catalog.schedules(Instant::now() + Duration::from_secs(30)).await.unwrap().remove("s");
    let schedule = Schedule { options: OLD, from: window(-1), ..set.unwrap() };
    let (priority, reach, columns, by) = Default::default();
    site.propose(Command::Schedules(ScheduleChange::Set { name: "s".into(), schedule, priority, reach, columns, by }))
        .await;
    site.assert_output(&site.job(-1, ".2", 20).await, 0..3).await;
}

#[tokio::test(start_paused = true)]
async fn jobs_that_wait_for_boxes_hold_up_no_other() {
    let site = start().await;
    for id in ["a", "b"] {
        site.propose(old_job(id, None)).await;
    }
    sleep(Duration::from_secs(1)).await;
    let windows = vec![window(-1).to_string()];
    let request = Submit { job_id: "new".into(), sql: "sort t".into(), windows, ..Submit::default() };
    site.nodes[0].submit("test", request).await.unwrap();
    site.assert_output(&site.ended("new", 20).await, 0..3).await;
    assert_eq!(site.ended("a", 400).await.state, JobState::Failed);
}
