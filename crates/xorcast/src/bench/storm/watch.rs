//! The clients of a storm: they wait for each window's result, and for the live figures after each file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xorcast_model::SegmentId;
use xorcast_net::BoxConfig;
use xorcast_node::api::{Job, JobInput, LiveInput, LiveQuery, ResultQuery};

use super::answers::{Answer, Answers};
use super::collectors::Collectors;
use super::weather::Weather;
use super::{Calendar, SCHEDULE, now_unix_s, time_until};
use crate::bench::breakdown::{Facts, SegmentFacts};
use crate::bench::churn::Churn;
use crate::bench::clock::Close;
use crate::client::Client;
use crate::cluster::NodeState;
use crate::exit::print;
use crate::files::temporary_folder;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Less than the client gives one box to answer.
const WAIT_MS: u64 = 4000;

pub struct Watcher<'a> {
    pub calendar: Calendar,
    pub client: &'a Client,
    pub boxes: &'a [BoxConfig],
    /// This machine's.
    pub nodes: &'a [NodeState],
    pub answers: &'a Answers,
    pub collectors: &'a Collectors<'a>,
}

/// Boxes whose files a result must have. The last of them is asked for it.
struct Reach<'a> {
    boxes: Vec<&'a BoxConfig>,
    asked: &'a NodeState,
}

/// By this machine's clients. `None` where nothing came within the slot.
#[derive(Default, Serialize, Deserialize)]
pub struct Seen {
    pub window: usize,
    /// Of the result that stopped the clock.
    job_id: Option<String>,
    /// By spared segment.
    acknowledged_s: BTreeMap<u16, Option<f64>>,
    /// From the close, to a result with every spared segment's files.
    result_s: Vec<Option<f64>>,
    /// The same, until the client has all of that result.
    every_byte_s: Vec<f64>,
    /// On all machines.
    pub churn: Churn,
    /// From each landing before the close.
    live_s: Vec<Option<f64>>,
    island_live_s: Vec<Option<f64>>,
}

impl Seen {
    /// Adds what another machine saw of the same window.
    pub fn absorb(&mut self, other: Self) {
        self.window = other.window;
        self.job_id = self.job_id.take().or(other.job_id);
        self.acknowledged_s.extend(other.acknowledged_s);
        self.result_s.extend(other.result_s);
        self.every_byte_s.extend(other.every_byte_s);
        self.live_s.extend(other.live_s);
        self.island_live_s.extend(other.island_live_s);
    }

    /// `None` if no result came.
    pub fn facts<'a>(&self, close: Close, jobs: &'a [Job], segments: &[SegmentId]) -> Option<Facts<'a>> {
        let (result_s, job_id) = ((*self.result_s.first()?)?, self.job_id.as_deref()?);
        let asked = self.acknowledged_s.keys().last();
        let of = |SegmentId(segment): &SegmentId| {
            let spared = self.acknowledged_s.get(segment);
            SegmentFacts {
                acknowledged_s: spared.copied().flatten(),
                heard_s: (Some(segment) == asked).then_some(result_s),
                burdens: Vec::from_iter(spared.is_none().then(|| "struck by the storm".into())),
                is_afflicted: spared.is_none(),
            }
        };
        Some(Facts { close, result_s, jobs, job_id: job_id.into(), segments: segments.iter().map(of).collect() })
    }

    pub fn line(&self) -> String {
        let Self { window, result_s, every_byte_s, live_s, island_live_s, .. } = self;
        format!(
            "Window {window}: result {result_s:.2?}, every byte {every_byte_s:.2?}, live {live_s:.2?}, on the island {island_live_s:.2?}"
        )
    }

    pub fn is_served(&self) -> bool {
        self.live_s.iter().chain(&self.island_live_s).chain(&self.result_s).all(Option::is_some)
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
        let result = self.result_s.iter().flatten().map(named("close_to_result"));
        let fetched = self.every_byte_s.iter().map(named("close_to_every_byte"));
        let counts = self.churn.figures().into_iter().chain([("jobs", self.churn.jobs.len() as f64)]);
        let counts = counts.map(|(name, count)| (format!("{weather}.{name}"), count));
        result.chain(fetched).chain(live).chain(island).chain(counts).collect()
    }
}

impl Watcher<'_> {
    pub async fn window(&self, number: usize, weather: &Weather) -> Result<Seen> {
        let spared = self.reach(|segment| weather.spares(segment));
        let island = self.reach(|segment| weather.cut_off.first() == Some(&segment));
        let files = self.calendar.files();
        let live = async |reach: &Option<Reach<'_>>, files| {
            try_join_all(reach.iter().flat_map(|reach| (0..files).map(move |file| self.live(number, file, reach))))
                .await
        };
        let own = BTreeSet::from_iter(self.nodes.iter().map(|node| node.segment).filter(|&it| weather.spares(it)));
        let acknowledged = own.into_iter().map(async |it| (it.0, self.collectors.acknowledged_s(number, it).await));
        // An island has no result at the close, so its last files count too.
        let (results, live_s, island_live_s, acknowledged_s) = tokio::try_join!(
            try_join_all(spared.iter().map(|spared| self.result(number, spared))),
            live(&spared, files - 1),
            live(&island, files),
            async { Ok(join_all(acknowledged).await.into_iter().collect()) },
        )?;
        let result_s = Vec::from_iter(results.iter().map(|it| it.as_ref().map(|(heard_s, ..)| *heard_s)));
        let every_byte_s = Vec::from_iter(results.iter().flatten().map(|(_, fetched_s, _)| *fetched_s));
        let (job_id, churn) = (results.into_iter().flatten().map(|(.., id)| id).next(), Churn::default());
        let seen =
            Seen { window: number, job_id, acknowledged_s, result_s, every_byte_s, churn, live_s, island_live_s };
        print(seen.line()).map(|()| seen)
    }

    /// `None` if another machine does the asking.
    fn reach(&self, is_in_reach: impl Fn(SegmentId) -> bool) -> Option<Reach<'_>> {
        let boxes = Vec::from_iter(self.boxes.iter().filter(|it| is_in_reach(it.segment)));
        let asked = self.nodes.iter().find(|node| boxes.last().is_some_and(|it| it.name == node.name))?;
        Some(Reach { boxes, asked })
    }

    /// When the last of these windows was final, if this machine does the asking.
    pub async fn finals(&self, windows: usize, weather: &Weather, wait: Duration) -> Result<Option<f64>> {
        let Some(_) = self.reach(|segment| weather.spares(segment)) else { return Ok(None) };
        let times = try_join_all((0..windows).map(|number| self.final_result(number, wait))).await?;
        Ok(times.into_iter().reduce(f64::max))
    }

    async fn final_result(&self, number: usize, wait: Duration) -> Result<f64> {
        let window = Some(self.calendar.window(number).to_string());
        let query = ResultQuery { schedule: SCHEDULE.into(), window, shares: Some(false), ..Default::default() };
        let job =
            self.client.await_result(query, wait).await.with_context(|| format!("window {number} is not final"))?;
        let heard_unix_s = now_unix_s();
        self.keep(number, &job).await.map(|_| heard_unix_s)
    }

    /// When the client heard of it, when it had it all, and its job.
    async fn result(&self, number: usize, spared: &Reach<'_>) -> Result<Option<(f64, f64, String)>> {
        let (close_unix_s, window) = (self.calendar.close_unix_s(number), self.calendar.window(number));
        sleep(time_until(close_unix_s)).await;
        let path =
            format!("/v1/result?schedule={SCHEDULE}&window={window}&provisional=true&shares=false&wait_ms={WAIT_MS}");
        let lacks = |job: &Job, node: &BoxConfig| {
            job.missing_boxes.contains(&node.name) || job.left_out_segments.contains(&node.segment.0)
        };
        let wait = async {
            let mut after = String::new();
            loop {
                match self.client.get_from::<Job>(spared.asked, &format!("{path}{after}")).await {
                    Ok(job) if !spared.boxes.iter().any(|node| lacks(&job, node)) => break (job, now_unix_s()),
                    Ok(job) => after = format!("&after={}", job.job_id),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        let Ok((job, heard_unix_s)) = timeout(time_until(self.calendar.close_unix_s(number + 1)), wait).await else {
            return Ok(None);
        };
        self.client.prefer(&spared.asked.name);
        Ok(Some((heard_unix_s - close_unix_s, self.keep(number, &job).await? - close_unix_s, job.job_id)))
    }

    /// Returns when the output had come.
    async fn keep(&self, window: usize, job: &Job) -> Result<f64> {
        let (id, folder) = (job.job_id.clone(), temporary_folder()?);
        let path = folder.path().join("output.csv");
        self.client.fetch(job.clone(), &path).await?;
        let (fetched_unix_s, output) = (now_unix_s(), std::fs::read(path)?.into());
        let input: JobInput = self.client.get("/v1/job/input", &[("id", &id)]).await?;
        let files = input.tables.into_iter().flat_map(|it| it.files).map(|it| (it.node, bare(&it.name)));
        self.answers.add(Answer {
            id,
            window,
            files: job.provisional.then(|| files.collect()),
            output,
            is_live: false,
        });
        Ok(fetched_unix_s)
    }

    /// Until one of `reach` has figures with this file of each of them.
    async fn live(&self, number: usize, file: usize, reach: &Reach<'_>) -> Result<Option<f64>> {
        let (landing_unix_s, node) = (self.calendar.landing_unix_s(number, file), reach.asked);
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
                if reach.boxes.iter().all(|node| count(&node.name) > file) {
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
