//! Runs a backlog of small windows many at once.
//!
//! The leader deals out batches. A box runs each window's job by itself, and writes their outputs as one volume. Most boxes
//! note the IDs, and then one entry submits and commits the jobs. Until then the log knows nothing, so a crash costs only
//! time. The scheduler meanwhile goes on from the newest end, and takes whatever is too large or fails here.

mod worker;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Applied, Command, Finished, Leadership, State, Submission};
use xorcast_model::{Digest, NodeId, cbor, wire};
use xorcast_net::Class;
use xorcast_schedule::{backlog, backlog_windows};
use xorcast_vault::Far;

use self::worker::{Done, Order, Outcome};
use crate::services::RUN_BATCH;
use crate::{Error, Node, Result};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Windows that wait for a box are looked at in vain, and a day of them takes a while.
const IDLE_PER_LOOK: u32 = 30;
/// The scheduler is through with fewer before this has begun.
const BACKLOG_MIN: usize = 32;
const BACKLOG_MAX: usize = 20_000;
/// The log's thread takes a few dozen milliseconds over them.
const BATCH_WINDOWS_MAX: usize = 256;
/// The same for windows that read many others, or are read by many: see [`State::weight_of_a_commit`].
const BATCH_WEIGHT_MAX: usize = 1 << 16;
const BATCHES_AT_ONCE_MAX: usize = 16;
/// Of the input of one batch.
const BATCH_AIRTIME_MAX: Duration = Duration::from_secs(5);
/// A box of release 0.8.0 cannot tell whether its work moves.
const BATCH_WAIT_MAX: Duration = Duration::from_secs(600);
/// After a pass in which nothing could be committed.
const RETRY_DELAY: Duration = Duration::from_secs(20);
const LEFT_MAX: usize = 100_000;

pub(crate) fn start(node: &Node) {
    worker::serve(node);
    let own = node.clone();
    node.spawn(async move { own.catalog.while_leading(|lead| run(&own, lead)).await });
}

async fn run(node: &Node, lead: Leadership) {
    // The jobs that are left to the scheduler.
    let (mut left, mut look_time) = (BTreeSet::<String>::new(), Duration::ZERO);
    loop {
        sleep(LOOK_INTERVAL.max(look_time * IDLE_PER_LOOK)).await;
        if lead.state(|state| state.series_names().next().is_none()) {
            continue;
        }
        node.until_quiet(&lead, Duration::ZERO).await;
        let Ok(now_unix_ms) = node.grid_unix_ms().await else { continue };
        let (began, state) = (Instant::now(), lead.state(State::clone));
        let (seen, found) = (state.position(), node.first_backlog(state, now_unix_ms, &left).await);
        look_time = if found.is_none() { began.elapsed().min(LOOK_INTERVAL) } else { Duration::ZERO };
        let Some((backlog, size_max)) = found else { continue };
        let boxes = node.writers(Digest::of(&wire::encode(&now_unix_ms)));
        let at_once = (boxes.len() * 3 / 4).clamp(1, BATCHES_AT_ONCE_MAX);
        let size = backlog.len().div_ceil(at_once).max(BACKLOG_MIN).min(size_max);
        let runs = backlog.chunks(size).zip(boxes.iter().take(at_once).cycle());
        let runs =
            Vec::from_iter(runs.map(|(submissions, &runner)| node.run_batch(&lead, submissions.to_vec(), runner)));
        // They commit oldest first, so that each result is judged by those before it.
        let (mut batches, mut has_gained) = (stream::iter(runs).buffered(at_once), false);
        while let Some(batch) = batches.next().await {
            let committed = async {
                let (jobs, volume, unfit) = batch?;
                has_gained |= !unfit.is_empty();
                left.extend(unfit);
                let Some(volume) = volume else { return Ok(()) };
                // It may have waited minutes for its turn, and no survey looks after it until it is listed.
                if !node.vault.is_still_stored(&volume.objects, Some(Far::Volume)).await {
                    return Err(Error::unavailable("their volume has lost pieces"));
                }
                let unix_ms = node.best_unix_ms();
                let batch = lead.study(move |state| state.batch(seen, volume, jobs, unix_ms)).await;
                has_gained |= matches!(lead.propose(Command::CommitBatch(batch)).await?, Applied::Volume(_));
                Result::Ok(())
            };
            if let Err(error) = committed.await {
                tracing::warn!(%error, "cannot run these windows together now");
            }
            if lead.state(|state| state.has_other_plans_since(seen)) {
                has_gained = true;
                break;
            }
        }
        if left.len() > LEFT_MAX {
            left.clear();
        }
        if !has_gained {
            sleep(RETRY_DELAY).await;
        }
    }
}

impl Node {
    /// The jobs of the first schedule that has a backlog, oldest first, and how many fit in a batch. Other work on the
    /// background's threads gets its turn after each batch's worth.
    async fn first_backlog(
        &self,
        state: State,
        now_unix_ms: i64,
        left: &BTreeSet<String>,
    ) -> Option<(Vec<Submission>, usize)> {
        let (cpu, s) = (self.cpu.in_background(), self.policy.faults_max);
        for of in state.ranked_schedules() {
            let (copy, own) = (state.clone(), of.clone());
            let list = move || Vec::from_iter(backlog_windows(&copy, &own, now_unix_ms).take(BACKLOG_MAX));
            let (windows, mut jobs) = (cpu.planning(list).await, Vec::new());
            let size_max = (BATCH_WEIGHT_MAX / state.weight_of_a_commit(&of.name)).clamp(1, BATCH_WINDOWS_MAX);
            for piece in windows.chunks(size_max).filter(|_| windows.len() >= BACKLOG_MIN) {
                let (mut copy, own, piece) = (state.clone(), of.clone(), piece.to_vec());
                jobs.extend(cpu.planning(move || copy.study(|it| backlog(it, &own, s, now_unix_ms, &piece))).await);
            }
            jobs.retain(|it| !left.contains(&it.id));
            if jobs.len() >= BACKLOG_MIN {
                jobs.reverse();
                return Some((jobs, size_max));
            }
        }
        None
    }

    /// Gives the jobs that have run, their volume, and the IDs of those that cannot run so. Any others did not fit in.
    async fn run_batch(
        &self,
        lead: &Leadership,
        submissions: Vec<Submission>,
        runner: NodeId,
    ) -> Result<(Vec<Finished>, Option<xorcast_catalog::Volume>, Vec<String>)> {
        self.until_quiet(lead, BATCH_AIRTIME_MAX).await;
        let own = self.clone();
        let (order, mut jobs, mut unfit) =
            lead.study_files(move |state| own.order_of(state, submissions.clone())).await?;
        if jobs.is_empty() {
            return Ok((jobs, None, unfit));
        }
        let call = self.link.call(runner, RUN_BATCH, Class::Repair, cbor::encode_compressed(&order));
        let reply = timeout(BATCH_WAIT_MAX, self.link.unless_hung(call)).await.map_err(Error::unavailable)?;
        let hangs = || Error::unavailable(format!("{} hangs", self.link.grid().name(runner)));
        let reply = reply.ok_or_else(hangs)?.map_err(Error::unavailable)?;
        let Done { volume, outputs } =
            cbor::decode::<Outcome>(&reply).map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        jobs.truncate(outputs.len());
        let mut outputs = outputs.into_iter();
        jobs.retain_mut(|job| match outputs.next().flatten() {
            Some(figures) => {
                (job.output_bytes, job.conflicting_rows) = figures;
                true
            }
            None => {
                unfit.push(job.submission.id.clone());
                false
            }
        });
        lead.have_all_witnessed(jobs.iter().map(|it| it.submission.id.clone()).collect()).await?;
        Ok((jobs, volume, unfit))
    }

    fn order_of(
        &self,
        state: &xorcast_catalog::WithFiles<'_>,
        submissions: Vec<Submission>,
    ) -> (Order, Vec<Finished>, Vec<String>) {
        let schedule = submissions.first().and_then(|it| it.schedule.clone()).unwrap_or_default();
        let key = state.schedules().remove(&schedule).and_then(|it| Some(it.coverage?.key));
        let mut order = Order { engine: self.engine_version(), schedule, key, jobs: Vec::new() };
        let (mut jobs, mut unfit, mut bytes) = (Vec::new(), Vec::new(), 0);
        for submission in submissions.into_iter().filter(|it| !state.has_job(&it.id)) {
            let Ok(Some(glance)) = state.glance(submission.clone()) else {
                unfit.push(submission.id);
                continue;
            };
            bytes += glance.input.files.values().flatten().flat_map(|it| &it.objects).map(|it| it.bytes).sum::<u64>();
            order.jobs.extend(glance.job.slot().map(|(_, window)| (window, glance.job.revision, glance.input.clone())));
            jobs.push(Finished {
                submission,
                read: glance.read,
                output_bytes: 0,
                conflicting_rows: 0,
                yardstick: None,
            });
            if self.own_airtime(bytes) > BATCH_AIRTIME_MAX {
                break;
            }
        }
        (order, jobs, unfit)
    }
}
