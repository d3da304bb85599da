//! The leader has other boxes write volumes, between the schedules' jobs, and lets old results expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use xorcast_archive::{Loose, Stock, Stored, Task, tasks};
use xorcast_catalog::{Applied, Command, Leadership, State};
use xorcast_model::{Digest, NodeId, Object, Window, cbor, wire};
use xorcast_net::Class;
use xorcast_schedule::{LOOSE_WINDOWS, is_quiet_for};
use xorcast_vault::{Far, margin};

use super::writer::{Order, Written};
use crate::services::WRITE_VOLUME;
use crate::{Error, Node, Result};

const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const QUIET_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A schedule that cannot keep up would otherwise fill the flash.
const QUIET_WAIT_MAX: Duration = Duration::from_secs(600);
const ORDERS_AT_ONCE_MAX: usize = 4;
const VOLUMES_CONSIDERED_MAX: usize = 256;
const WRITE_WAIT_MIN: Duration = Duration::from_secs(120);
/// An order moves about its weight through the writer's segment: a third in, and half out.
const WRITE_AIRTIMES_MAX: u32 = 16;
/// What has failed waits, so that it holds up nothing else.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// By schedule, window and revision.
type Failed = BTreeMap<(String, Window, u32), Instant>;

pub(super) async fn run(node: &Node, lead: Leadership) {
    let (mut failed, mut has_more) = (Failed::new(), false);
    loop {
        if !std::mem::take(&mut has_more) {
            sleep(LOOK_INTERVAL).await;
        }
        if lead.state(|state| state.series_names().next().is_none()) {
            continue;
        }
        let Ok(now_unix_ms) = node.grid_unix_ms().await else { continue };
        has_more |= expire(node, &lead, now_unix_ms).await;
        failed.retain(|_, at| at.elapsed() < RETRY_DELAY);
        let (own, skipped) = (node.clone(), failed.clone());
        let orders = lead.study(move |state| own.orders(state, &skipped, now_unix_ms)).await;
        let Some(weight) = orders.iter().map(weight_of).max() else { continue };
        node.until_quiet(&lead, node.own_airtime(weight)).await;
        let writers = node.writers(Digest::of(&wire::encode(&now_unix_ms)));
        let work =
            Vec::from_iter(orders.iter().zip(writers).map(|(order, writer)| node.carry_out(&lead, order, writer)));
        for (order, outcome) in orders.iter().zip(join_all(work).await) {
            has_more |= outcome.is_ok();
            if let Err(error) = outcome {
                tracing::warn!(schedule = order.schedule, %error, "cannot put old results together now");
                failed.extend(
                    members_of(order).map(|(window, it)| ((order.schedule.clone(), window, it), Instant::now())),
                );
            }
        }
    }
}

/// Says whether anything has. It cannot be undone, so it goes by a time that most boxes agree on.
async fn expire(node: &Node, lead: &Leadership, now_unix_ms: i64) -> bool {
    let (due, mut has_changed) = (|unix_ms| lead.study(move |state| state.due_to_expire(unix_ms)), false);
    if !due(now_unix_ms).await.is_empty()
        && let Ok(agreed_unix_ms) = node.agreed_unix_ms().await
    {
        for (schedule, before) in due(agreed_unix_ms.min(now_unix_ms)).await {
            has_changed |= lead.propose(Command::ExpireResults { schedule, before }).await == Ok(Applied::Changed);
        }
    }
    has_changed
}

fn weight_of(order: &Order) -> u64 {
    let loose = order.loose.iter().flat_map(|(.., output)| &output.parts).map(|part| part.bytes);
    loose.chain(order.volumes.iter().map(|(it, _)| it.weight)).sum()
}

fn members_of(order: &Order) -> impl Iterator<Item = (Window, u32)> {
    let firsts = order.volumes.iter().filter_map(|(it, _)| it.members.first().copied());
    order.loose.iter().map(|&(window, revision, _)| (window, revision)).chain(firsts)
}

impl Node {
    pub(crate) fn own_airtime(&self, bytes: u64) -> Duration {
        self.link.airtime(self.link.grid().segment_of(self.link.id()), bytes)
    }

    pub(crate) async fn until_quiet(&self, lead: &Leadership, needed: Duration) {
        let give_up = Instant::now() + QUIET_WAIT_MAX;
        while Instant::now() < give_up
            && !self.grid_unix_ms().await.is_ok_and(|now| lead.state(|state| is_quiet_for(state, now, needed)))
        {
            sleep(QUIET_CHECK_INTERVAL).await;
        }
    }

    /// Of what can be read now.
    fn orders(&self, state: &State, failed: &Failed, now_unix_ms: i64) -> Vec<Order> {
        let is_in_reach = |object: &Object| margin(object, |it| !self.link.is_up(it)) >= 0;
        let has_failed = |name: &str, (window, revision)| failed.contains_key(&(name.to_owned(), window, revision));
        let running = BTreeSet::from_iter(state.running_jobs().filter_map(|job| job.slot()));
        let newest = |name| (name, state.windows_run(name).nth(LOOSE_WINDOWS - 1).unwrap_or(Window::EARLIEST));
        let (loose_from, schedules) = (BTreeMap::from_iter(state.series_names().map(newest)), state.schedules());
        let mut loose = BTreeMap::<String, Vec<Loose>>::new();
        for job in state.loose_jobs() {
            let (Some((name, window)), Some(committed)) = (job.slot(), job.committed()) else { continue };
            if window < loose_from[name]
                && !running.contains(&(name, window))
                && !has_failed(name, (window, job.revision))
                && job.stored_objects().all(is_in_reach)
            {
                let (revision, bytes) = (job.revision, job.output_bytes().unwrap_or(0));
                let own = Loose { window, revision, bytes, committed_unix_ms: committed.unix_ms };
                loose.entry(name.to_owned()).or_default().push(own);
            }
        }
        let volumes = std::cell::LazyCell::new(|| Vec::from_iter(state.volumes().take(VOLUMES_CONSIDERED_MAX)));
        let order = |name: &str, task: Task| {
            let output = |it: &Loose| {
                let job = state.revisions(name, it.window).find(|job| job.revision == it.revision)?;
                Some((it.window, it.revision, job.output()?.clone()))
            };
            let with_members =
                |id| state.volume(id).map(|it| (it.clone(), state.jobs_in(&it).map(|it| it.0).collect()));
            Order {
                schedule: name.to_owned(),
                key: schedules.get(name).and_then(|it| Some(it.coverage.as_ref()?.key.clone())),
                loose: task.loose.iter().filter_map(output).collect(),
                volumes: task.volumes.into_iter().filter_map(with_members).collect(),
            }
        };
        let of_schedule = |(name, mut loose): (String, Vec<Loose>)| {
            loose.sort_by_key(|it| (it.window, it.revision));
            let own = volumes.iter().filter(|it| it.schedule == name && it.objects.iter().all(is_in_reach));
            let stored = own.filter_map(|it| {
                let first =
                    it.members.first().filter(|&&first| !has_failed(&name, first)).and(it.members.iter().min())?.0;
                Some(Stored { id: it.id, first, members: it.members.len(), weight: it.weight })
            });
            let stock =
                Stock { loose, volumes: stored.collect(), keep_s: schedules.get(&name).and_then(|it| it.keep_s) };
            tasks(&stock, self.volume_weight_max(), now_unix_ms).into_iter().map(move |task| (name.clone(), task))
        };
        loose
            .into_iter()
            .flat_map(of_schedule)
            .take(ORDERS_AT_ONCE_MAX)
            .map(|(name, task)| order(&name, task))
            .collect()
    }

    /// Any boxes will do, but best one to a segment, and neither voters nor the leader's neighbours.
    pub(crate) fn writers(&self, seed: Digest) -> Vec<NodeId> {
        let (grid, voters, me) = (self.link.grid(), self.catalog.status().voters, self.link.id());
        let reach = self.lookout.reach(self.least_faults_max().into());
        let mut boxes =
            Vec::from_iter(grid.nodes().filter(|&it| self.link.keeps_pace(it) && !reach.is_on_poor_segment(it)));
        boxes.sort_by_cached_key(|&it| {
            let is_near = grid.segment_of(it) == grid.segment_of(me);
            (it == me, voters.contains(&it), is_near, Digest::of(&wire::encode(&(seed, it))))
        });
        let mut segments = BTreeSet::new();
        let (firsts, others): (Vec<_>, Vec<_>) =
            boxes.into_iter().partition(|&it| segments.insert(grid.segment_of(it)));
        firsts.into_iter().chain(others).collect()
    }

    async fn carry_out(&self, lead: &Leadership, order: &Order, writer: NodeId) -> Result<()> {
        let limit = WRITE_WAIT_MIN + WRITE_AIRTIMES_MAX * self.own_airtime(weight_of(order));
        let reply = timeout(limit, self.link.call(writer, WRITE_VOLUME, Class::Repair, cbor::encode(order))).await;
        let reply = reply.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        let volume = cbor::decode::<Written>(&reply).map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        let (members, bytes) = (volume.members.len(), volume.objects.iter().map(|it| it.bytes).sum::<u64>());
        // It takes the place of sound outputs, and no survey has looked after its first objects since they were written.
        if !self.vault.is_still_stored(&volume.objects, Some(Far::Volume)).await {
            return Err(Error::unavailable("their volume has lost pieces"));
        }
        match lead.propose(Command::AddVolume(volume)).await? {
            Applied::Volume(_) => {
                tracing::info!(schedule = order.schedule, members, bytes, "put old results together");
                Ok(())
            }
            _ => Err(Error::unavailable("their windows are running again")),
        }
    }
}
