//! Holds each window's results against the files that were acknowledged, and against the clock.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::{Instant, timeout};
use xorcast_model::{NodeId, Window};
use xorcast_node::{Node, api};
use xorcast_vault::margin;

use super::weather::Weather;
use super::{DEADLINE_MS, FILES_PER_WINDOW, REQUEST_WAIT, SCHEDULE, TABLE, WINDOW_S, insist};
use crate::Promise;
use crate::engine::rows_of;
use crate::script::{PROGRESS_LIMIT, until};
use crate::world::World;

/// Late files bring a revision every few seconds. A segment that comes and goes must not bring one each time.
const JOBS_PER_WINDOW_MAX: usize = 12;

struct Acknowledged {
    window: Window,
    node: NodeId,
    is_before_close: bool,
}

pub struct Oracle<'a> {
    world: &'a World<'a>,
    verb: &'a str,
    files: RefCell<BTreeMap<String, Acknowledged>>,
}

impl<'a> Oracle<'a> {
    pub fn new(world: &'a World<'a>, verb: &'a str) -> Self {
        Self { world, verb, files: RefCell::default() }
    }

    pub fn note_acknowledged(&self, window: Window, node: NodeId, name: String) {
        // The grid's clock may be 2 s ahead.
        let is_before_close = self.world.unix_ms() + 2_000 < window.close_unix_ms(WINDOW_S);
        self.files.borrow_mut().insert(name, Acknowledged { window, node, is_before_close });
    }

    /// It must come by the deadline, with all that the spared boxes can read.
    pub async fn check_first_result(&self, window: Window, weather: &Weather<'_>) {
        let (world, close_unix_ms) = (self.world, window.close_unix_ms(WINDOW_S));
        let left = Duration::from_millis((close_unix_ms + DEADLINE_MS - world.unix_ms()).try_into().unwrap_or(0));
        let Ok(job) = timeout(left, self.result(window, weather)).await else {
            let jobs = world.ask(weather.spared_box(), REQUEST_WAIT, async |node| node.jobs(None, 3).await.ok()).await;
            let jobs = Vec::from_iter(jobs.into_iter().flatten().flatten().map(|it| (it.job_id, it.state)));
            return world.history.broke(Promise::Progress, format!("{window} has no result by its deadline: {jobs:?}"));
        };
        let took_ms = world.unix_ms() - close_unix_ms;
        world.history.note(format_args!("{} after {took_ms} ms, without {:?}", job.job_id, job.left_out_segments));
        world.history.count(format!("first results within {:2} s", (took_ms / 3_000 + 1) * 3));
        world.history.count(format!("first results that leave out {} segments", job.left_out_segments.len()));
        let lacking =
            self.readable_files_lacking(&job, window, weather.spared_box(), |node| !weather.spares(node)).await;
        if let Some(name) = lacking.iter().find(|&it| self.files.borrow().get(it).is_some_and(|it| it.is_before_close))
        {
            world.history.broke(Promise::RightBytes, format!("{} lacks {name}, which could be read", job.job_id));
        }
    }

    /// With no operator, it must get every file that has not been wiped, and be final if that is all.
    pub async fn check_last_result(&self, window: Window, weather: &Weather<'_>) {
        let all = self.world.disks.len() * FILES_PER_WINDOW as usize;
        let is_settled = async || {
            let has_all = self.files.borrow().values().filter(|it| it.window == window).count() == all;
            let job = self.result(window, weather).await;
            self.readable_files_lacking(&job, window, weather.spared_box(), |node| weather.has_wiped(node))
                .await
                .is_empty()
                && has_all
                && job.provisional != (job.left_out_segments.is_empty() && job.left_out_files.is_empty())
        };
        if !until(PROGRESS_LIMIT, is_settled).await {
            self.world.history.broke(Promise::Progress, format!("{window} has not caught up after the storm"));
        }
    }

    pub async fn check_that_jobs_are_few(&self, windows: usize, weather: &Weather<'_>) {
        let jobs = insist(self.world, weather.spared_box(), async |node| node.jobs(None, 1_000).await).await;
        jobs.iter().for_each(|job| self.world.history.count(format!("jobs: {:?}", job.state)));
        if jobs.len() > windows * JOBS_PER_WINDOW_MAX {
            self.world.history.broke(Promise::NoLeak, format!("{windows} windows took {} jobs", jobs.len()));
        }
    }

    async fn result(&self, window: Window, weather: &Weather<'_>) -> api::Job {
        let (schedule, window) = (SCHEDULE.into(), Some(window.to_string()));
        let query = api::ResultQuery { schedule, window, provisional: true, wait_ms: 60_000, ..Default::default() };
        insist(self.world, weather.spared_box(), async |node| node.await_result(&query).await).await.job
    }

    /// A manifest whose keepers are all lost takes its files out of reach, and the job must name its segment.
    async fn files_in_reach(
        &self,
        node: &Node,
        job: &api::Job,
        window: Window,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<xorcast_catalog::File>> {
        let leader = self.world.process(node.catalog.status().leader?)?.node;
        let mut state = leader.catalog.lead().await.state(Clone::clone);
        for manifest in state.input().manifests_in(TABLE, window) {
            let mut boxes = self.world.scenario.grid.nodes_on(manifest.segment());
            let is_named = job.provisional && boxes.any(|it| job.missing_boxes.contains(&it.to_string()));
            if !(is_named && manifest.stored.object.placement.keepers.iter().all(|it| is_lost(it.node))) {
                state.unseal(&manifest, leader.catalog.manifests().open(&manifest).await.ok()?);
            }
        }
        Some(state.with_files(|it| it.input().files(TABLE, window, None, 1_000)).0)
    }

    /// Checks the job's bytes and what it says that it lacks. Gives the listed files with rows that it has not read, and that can be
    /// read without the boxes that are `is_lost`.
    pub async fn readable_files_lacking(
        &self,
        job: &api::Job,
        window: Window,
        via: NodeId,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> Vec<String> {
        let (id, history) = (&job.job_id, &self.world.history);
        let look = async |node: &Node| {
            let deadline = Instant::now() + REQUEST_WAIT;
            let input = node.catalog.pinned_input(id.clone(), deadline).await??;
            // A manifest behind a thin uplink neither comes nor fails, and must leave time to read the output.
            let listed = match node.catalog.files(TABLE.into(), window, None, 1_000, deadline - REQUEST_WAIT / 2).await
            {
                Ok(files) => files,
                Err(error) => self.files_in_reach(node, job, window, &is_lost).await.ok_or(error)?,
            };
            let pieces: Vec<_> = node.output(id, 0).await?.pieces.try_collect().await?;
            Ok((BTreeSet::from_iter(input.files.into_values().flatten().map(|it| it.name)), listed, pieces.concat()))
        };
        let Ok((read, listed, output)) = timeout(REQUEST_WAIT, insist(self.world, via, look)).await else {
            history.broke(Promise::Durable, format!("{id} cannot be read"));
            return Vec::new();
        };
        if output != xorcast_toy::reference(self.verb, &Vec::from_iter(read.iter().flat_map(|name| rows_of(name)))) {
            history.broke(Promise::RightBytes, format!("{id} differs from the reference run"));
        }
        let is_named = |node: NodeId| job.provisional && job.missing_boxes.contains(&node.to_string());
        for (name, file) in self.files.borrow().iter() {
            if file.window == window && !read.contains(name) && !is_named(file.node) {
                history.broke(Promise::Final, format!("{id} lacks {name}, and does not say so"));
            }
        }
        let is_readable =
            |file: &xorcast_catalog::File| file.rows > 0 && file.objects.iter().all(|it| margin(it, &is_lost) >= 0);
        listed.into_iter().filter(|it| !read.contains(&it.name) && is_readable(it)).map(|it| it.name).collect()
    }
}
