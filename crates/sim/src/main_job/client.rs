//! Waits for the last window's results, and checks each.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::Label;
use xorcast_model::NodeId;
use xorcast_node::{Node, api};

use super::timeline::Step;
use super::{NEWS_INTERVAL, REQUEST_WAIT, SCHEDULE, Trial, news};
use crate::Promise;
use crate::storm::until;

const SLICE_BYTES_MIN: u64 = 256 << 10;

impl Trial<'_> {
    pub async fn judge(&self) {
        until(self.world, self.close_unix_ms).await;
        let mut results = Vec::new();
        _ = timeout(Duration::from_secs(self.job.patience.into()), self.hear_results(&mut results)).await;
        self.board().end = Some(news(self.world, ()));
        if results.last().is_some_and(|it| self.is_last(it)) {
            self.check_all(results.pop()).await;
            self.board().counts.figures.last_byte = Some(self.since_close());
        }
        self.check_all(results).await;
        // The other parts count once they hear of the end.
        sleep(self.part.whole.lockstep.news_delay() + 2 * NEWS_INTERVAL).await;
    }

    /// It is final, or says that it lacks only what the storm has struck.
    fn is_last(&self, job: &api::Job) -> bool {
        let excused = BTreeSet::from_iter(self.stormbound.borrow().iter().map(NodeId::to_string));
        !job.provisional || !excused.is_empty() && job.missing_boxes.iter().all(|it| excused.contains(it))
    }

    async fn hear_results(&self, results: &mut Vec<api::Job>) {
        while results.last().is_none_or(|it| !self.is_last(it)) {
            let (schedule, window) = (SCHEDULE.into(), Some(self.plan.window.to_string()));
            let (after, shares) = (results.last().map(|it| it.job_id.clone()), Some(false));
            let query = api::ResultQuery { schedule, window, provisional: true, after, wait_ms: 4_000, shares };
            let job = self.insist(self.plan.client, async |node| node.await_result(&query).await).await.job;
            let (id, left_out) = (&job.job_id, &job.left_out_segments);
            self.note(format_args!("{id} is heard of: provisional {}, without {left_out:?}", job.provisional));
            self.note(format_args!("{:.2?} {:?} {:?}", job.seconds, job.counts, job.bytes));
            self.step(Step::Heard);
            let counts = &mut self.board().counts;
            counts.figures.first_result.get_or_insert(self.since_close());
            counts.figures.final_result = self.is_last(&job).then(|| self.since_close());
            counts.job_ids.insert(id.clone());
            results.push(job);
        }
    }

    async fn check_all(&self, results: impl IntoIterator<Item = api::Job>) {
        for job in results {
            if timeout(REQUEST_WAIT, self.check(&job)).await.is_err() {
                self.world.history.broke(Promise::Durable, format!("{} cannot be read", job.job_id));
                return pending().await;
            }
        }
    }

    /// A large output comes in slices, as the commands fetch it, but only through sound boxes of this thread's segments.
    async fn fetch(&self, job: &api::Job) -> Vec<u8> {
        let (id, grid, struck) = (&job.job_id, &self.world.scenario.grid, self.board().struck_at.clone());
        let is_sound = |node: &&NodeId| !struck.contains_key(node) && !self.plan.harms.contains_key(node);
        let sound = self.world.disks.keys().filter(is_sound);
        let by_segment = BTreeMap::from_iter(sound.map(|&node| (grid.segment_of(node), node)));
        let slices = by_segment.len().min((job.output_bytes.unwrap_or(0) / SLICE_BYTES_MIN) as usize) as u32;
        if slices < 2 {
            let whole = async |node: &Node| Ok(node.output(id, 0).await?.pieces.try_collect::<Vec<_>>().await?);
            return self.insist(self.plan.client, whole).await.concat();
        }
        let fetch = async |(slice, node)| {
            let read = async |node: &Node| node.output_slice(id, slice, slices).await?.0.pieces.try_collect().await;
            self.insist::<Vec<Bytes>>(node, read).await.concat()
        };
        let frames = join_all((0..slices).zip(by_segment.into_values()).map(fetch)).await.concat();
        zstd::decode_all(&*frames).unwrap_or_default()
    }

    /// A final result must have every file, whatever the grid says that it has read.
    async fn check(&self, job: &api::Job) {
        let (id, grid, history) = (&job.job_id, &self.world.scenario.grid, &self.world.history);
        let output = self.fetch(job).await;
        let withdrawn = self.withdrawn_name();
        let names_of = |node| self.names(node, self.job.windows - 1).filter(|it| Some(it) != withdrawn.as_ref());
        let mut read = BTreeSet::from_iter(grid.nodes().flat_map(names_of));
        if job.provisional {
            let pinned =
                async |node: &Node| Ok(node.catalog.pinned_input(id.clone(), Instant::now() + REQUEST_WAIT).await??);
            let pinned = self.insist(self.plan.client, pinned).await;
            read = pinned.files.into_values().flatten().map(|it| Label::bare(&it.name)).collect();
        }
        let is_named = |node: &NodeId| job.provisional && job.missing_boxes.contains(&node.to_string());
        if let Some(name) = grid.nodes().filter(|it| !is_named(it)).flat_map(names_of).find(|it| !read.contains(it)) {
            history.broke(Promise::Final, format!("{id} lacks {name}, and does not say so"));
        }
        if withdrawn.as_ref().is_some_and(|it| read.contains(it)) {
            history.broke(Promise::Final, format!("{id} reads a file that was withdrawn"));
        }
        if output != self.part.whole.meters.reference(read.iter().map(String::as_str)) {
            history.broke(Promise::RightBytes, format!("{id} differs from the reference run"));
        }
    }
}
