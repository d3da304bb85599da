//! The clients of a storm: they wait for each window's result, and for the live figures after each file.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{OptionFuture, try_join_all};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use xorcast_node::api::{Job, JobInput, LiveInput, LiveQuery, ResultQuery};

use super::answers::{Answer, Answers};
use super::weather::Weather;
use super::{Calendar, SCHEDULE, now_unix_s, time_until};
use crate::client::Client;
use crate::cluster::NodeState;
use crate::exit::print;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Less than the client gives one box to answer.
const WAIT_MS: u64 = 4000;

pub struct Watcher<'a> {
    pub calendar: Calendar,
    pub client: &'a Client,
    pub nodes: &'a [NodeState],
    pub answers: &'a Answers,
}

/// `None` where nothing came within the slot.
#[derive(Serialize)]
pub struct Seen {
    window: usize,
    /// From the close, to a result with every spared segment's files.
    result_s: Option<f64>,
    /// From each landing before the close.
    live_s: Vec<Option<f64>>,
    island_live_s: Vec<Option<f64>>,
}

impl Seen {
    pub fn is_served(&self) -> bool {
        self.live_s.iter().chain(&self.island_live_s).chain([&self.result_s]).all(Option::is_some)
    }

    pub fn figures(&self, stormy_windows: usize) -> Vec<(String, f64)> {
        let weather = match self.window {
            0 => "calm",
            number if number <= stormy_windows => "storm",
            _ => "after",
        };
        let named = |name: &'static str| move |seconds: &f64| (format!("{weather}.{name}_s"), *seconds);
        let live = self.live_s.iter().flatten().map(named("files_to_live"));
        let island = self.island_live_s.iter().flatten().map(named("files_to_live_on_island"));
        self.result_s.iter().map(named("close_to_result")).chain(live).chain(island).collect()
    }
}

impl Watcher<'_> {
    pub async fn window(&self, number: usize, weather: &Weather) -> Result<Seen> {
        let spared = Vec::from_iter(self.nodes.iter().filter(|node| weather.spares(node.segment)));
        let island = Vec::from_iter(self.nodes.iter().filter(|node| weather.cut_off.first() == Some(&node.segment)));
        let files = self.calendar.files();
        // An island has no result at the close, so its last files count too.
        let (result_s, live_s, island_live_s) = tokio::try_join!(
            self.result(number, &spared),
            try_join_all((0..files - 1).map(|file| self.live(number, file, &spared))),
            try_join_all((0..if island.is_empty() { 0 } else { files }).map(|file| self.live(number, file, &island))),
        )?;
        print(format_args!(
            "Window {number}: result {result_s:.2?}, live {live_s:.2?}, on the island {island_live_s:.2?}"
        ))?;
        Ok(Seen { window: number, result_s, live_s, island_live_s })
    }

    pub async fn final_result(&self, number: usize, wait: Duration) -> Result<()> {
        let window = Some(self.calendar.window(number).to_string());
        let query = ResultQuery { schedule: SCHEDULE.into(), window, shares: Some(false), ..Default::default() };
        let job =
            self.client.await_result(query, wait).await.with_context(|| format!("window {number} is not final"))?;
        self.keep(number, &job).await
    }

    async fn result(&self, number: usize, spared: &[&NodeState]) -> Result<Option<f64>> {
        let (close_unix_s, window) = (self.calendar.close_unix_s(number), self.calendar.window(number));
        sleep(time_until(close_unix_s)).await;
        let path =
            format!("/v1/result?schedule={SCHEDULE}&window={window}&provisional=true&shares=false&wait_ms={WAIT_MS}");
        let lacks = |job: &Job, node: &NodeState| {
            job.missing_boxes.contains(&node.name) || job.left_out_segments.contains(&node.segment.0)
        };
        let wait = async {
            let mut after = String::new();
            loop {
                match self.client.get_from::<Job>(spared[spared.len() - 1], &format!("{path}{after}")).await {
                    Ok(job) if !spared.iter().any(|node| lacks(&job, node)) => break (job, now_unix_s()),
                    Ok(job) => after = format!("&after={}", job.job_id),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        let heard = timeout(time_until(self.calendar.close_unix_s(number + 1)), wait).await.ok();
        OptionFuture::from(heard.as_ref().map(|(job, _)| self.keep(number, job))).await.transpose()?;
        Ok(heard.map(|(_, at_unix_s)| at_unix_s - close_unix_s))
    }

    async fn keep(&self, window: usize, job: &Job) -> Result<()> {
        let id = job.job_id.clone();
        let input: JobInput = self.client.get("/v1/job/input", &[("id", &id)]).await?;
        let files = input.tables.into_iter().flat_map(|it| it.files).map(|it| (it.node, bare(&it.name)));
        let output = self.client.download("/v1/job/output", &[("id", id.as_str()), ("provisional", "true")]).await?;
        self.answers.add(Answer {
            id,
            window,
            files: job.provisional.then(|| files.collect()),
            output,
            is_live: false,
        });
        Ok(())
    }

    /// Until one of `reach` has figures with this file of each of them.
    async fn live(&self, number: usize, file: usize, reach: &[&NodeState]) -> Result<Option<f64>> {
        let (landing_unix_s, node) = (self.calendar.landing_unix_s(number, file), reach[reach.len() - 1]);
        sleep(time_until(landing_unix_s)).await;
        let window = Some(self.calendar.window(number).to_string());
        let mut query = LiveQuery { schedule: SCHEDULE.into(), window, ..Default::default() };
        let slot = Duration::from_secs(self.calendar.file_s as u64);
        let wait = async {
            loop {
                let Ok((headers, output)) = self.client.live(query.clone(), Some(&node.name), slot).await else {
                    sleep(RETRY_DELAY).await;
                    continue;
                };
                let (age_s, id) =
                    (now_unix_s() - landing_unix_s, headers.get("xorcast-live-id").context("it has no ID")?);
                let id = query.after.insert(id.to_str()?.to_owned()).clone();
                let Ok(input) = self.client.get_from::<LiveInput>(node, &format!("/v1/live/input?id={id}")).await
                else {
                    continue;
                };
                let files = BTreeSet::from_iter(input.files.into_iter().map(|it| (it.node, bare(&it.name))));
                let count =
                    |node: &String| files.range((node.clone(), String::new())..).take_while(|it| it.0 == *node).count();
                if reach.iter().all(|node| count(&node.name) > file) {
                    self.answers.add(Answer { id, window: number, files: Some(files), output, is_live: true });
                    return anyhow::Ok(age_s);
                }
            }
        };
        timeout(slot, wait).await.ok().transpose()
    }
}

/// A listed file's name, without the digest that the log adds.
fn bare(label: &str) -> String {
    label.rsplit_once('~').map_or(label, |(name, _)| name).to_owned()
}
