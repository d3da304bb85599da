//! How long a table's input and a query's output are kept.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, DEFAULT_RETENTION_S, Leadership, Position, Spared, State, input};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;
use xorcast_schedule::needed_input;
use xorcast_store::Disk;

use crate::services::FREE_BYTES;
use crate::{Error, Node, Result, api};

/// A window must outlive its own close, or it would expire before its job is submitted.
const RETENTION_WINDOWS_MIN: u64 = 2;
const INTERVAL: Duration = Duration::from_secs(5);
/// How long the agreed time is carried on by this box's monotonic clock.
const AGREEMENT_AGE_MAX: Duration = Duration::from_secs(60);
/// With less on more than s boxes, windows that are past their time must make room.
const FREE_BYTES_MIN: u64 = 1 << 30;
const FREE_BYTES_WAIT_MAX: Duration = Duration::from_secs(5);
/// Of a table's waiting windows, one in so many goes at each look at disks that are short.
const RELEASE_DIVISOR: usize = 10;

const QUERY_KEEP_TIME: Duration = Duration::from_secs(600);
/// Of every voter's memory. Past this the queries that ended first are forgotten early.
const ENDED_QUERY_BYTES_MAX: usize = 48 << 20;
const QUERY_BATCH_TIME: Duration = Duration::from_secs(60);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
const FORGOTTEN_AT_ONCE_MAX: usize = 1_000;

pub(crate) fn serve(node: &Node, disk: Arc<dyn Disk>) {
    node.link.serve(FREE_BYTES, move |_, _| {
        let disk = disk.clone();
        async move { wire::encode(&disk.free_bytes().await.ok()) }
    });
}

/// Dates new input and expires old, for as long as this box leads.
pub(crate) async fn keep(node: &Node, lead: Leadership) {
    let mut agreement = None::<(Instant, i64)>;
    let (mut disks_seen_at, mut up_since) = (None::<Instant>, BTreeMap::new());
    loop {
        let up = Vec::from_iter(node.link.grid().nodes().filter(|&it| node.link.is_up(it)));
        up_since = up.into_iter().map(|it| (it, up_since.get(&it).copied().unwrap_or_else(Instant::now))).collect();

        if lead.state(|state| !state.input().tables().is_empty())
            && agreement.is_none_or(|it| it.0.elapsed() > AGREEMENT_AGE_MAX)
        {
            let warn = |error: &Error| tracing::warn!(%error, "no input expires");
            agreement = node.agreed_unix_ms().await.inspect_err(warn).ok().map(|unix_ms| (Instant::now(), unix_ms));
        }
        if let Some((at, unix_ms)) = agreement {
            let agreed_unix_ms = unix_ms.saturating_add(at.elapsed().as_millis() as i64);
            let (seen, mut spared) = needed_now(node, &lead, agreed_unix_ms, up_since.clone()).await;
            if !spared.is_empty() && disks_seen_at.is_none_or(|at| at.elapsed() > AGREEMENT_AGE_MAX) {
                disks_seen_at = Some(Instant::now());
                if are_disks_short(node).await {
                    tracing::error!(
                        "the disks are short, so the oldest windows that wait for a source or a job expire"
                    );
                    spared
                        .values_mut()
                        .for_each(|it| (0..it.len().div_ceil(RELEASE_DIVISOR)).for_each(|_| _ = it.pop_first()));
                }
            }
            let age = |default_retention_s, spared| {
                Command::from(input::Command::Age {
                    agreed_unix_ms,
                    default_retention_s,
                    spared,
                    spared_versions: Default::default(),
                })
            };
            if lead.state(|state| state.has_overdue_input(agreed_unix_ms, DEFAULT_RETENTION_S, &spared)) {
                _ = lead.propose(age(Some(DEFAULT_RETENTION_S), spared).as_of(seen)).await;
            } else if lead.state(|state| state.input().has_undated_input()) {
                _ = lead.propose(age(None, Spared::new())).await;
            }
        }
        sleep(INTERVAL).await;
    }
}

/// With the position that it was worked out at. A thousand windows that catch up take too long to hold up the log.
async fn needed_now(
    node: &Node,
    lead: &Leadership,
    now_unix_ms: i64,
    up_since: BTreeMap<NodeId, Instant>,
) -> (Position, Spared) {
    let has_overdue = |state: &State| !state.input().overdue_windows(now_unix_ms, DEFAULT_RETENTION_S).is_empty();
    let (seen, state) = lead.state(|state| (state.position(), has_overdue(state).then(|| state.clone())));
    let Some(state) = state else { return (seen, Spared::new()) };
    let up_for = BTreeMap::from_iter(up_since.into_iter().map(|(node, since)| (node, since.elapsed())));
    (seen, node.cpu.brief(move || needed_input(&state, now_unix_ms, &|node| up_for.get(&node).copied())).await)
}

async fn are_disks_short(node: &Node) -> bool {
    let boxes = Vec::from_iter(node.link.grid().nodes().filter(|&it| node.link.is_up(it)));
    let answers = node.link.multicall_by_segment(&boxes, FREE_BYTES, Class::Control, wire::encode(&()));
    let free = answers
        .take_until(sleep(FREE_BYTES_WAIT_MAX))
        .map(|(_, answer)| wire::decode::<Option<u64>>(&answer.ok()?).ok()?);
    let short = free.filter(|free| std::future::ready(free.is_some_and(|it| it < FREE_BYTES_MIN))).count().await;
    short > node.policy.faults_max.into()
}

/// The leader's own monotonic clock times this, so no wrong date can take an output from under its reader.
pub(crate) async fn forget_queries(node: Node) {
    let duty = async |lead: Leadership| {
        let mut ended = EndedQueries::default();
        loop {
            sleep(QUERY_INTERVAL).await;
            let due = ended.due(lead.state(|state| state.ended_query_bytes()), Instant::now());
            for ids in due.chunks(FORGOTTEN_AT_ONCE_MAX) {
                _ = lead.propose(Command::ForgetQueries { ids: ids.to_vec() }).await;
            }
        }
    };
    node.catalog.while_leading(duty).await;
}

/// Each with the time when it was first seen to have ended, oldest first.
#[derive(Default)]
struct EndedQueries(VecDeque<(Instant, String)>);

impl EndedQueries {
    /// Those to forget now. `bytes` has all that the log still knows. One that has only just ended stays for its reader.
    fn due(&mut self, bytes: Vec<(String, usize)>, now: Instant) -> Vec<String> {
        let bytes = BTreeMap::from_iter(bytes);
        let (mut new, mut total) = (bytes.clone(), bytes.values().sum::<usize>());
        self.0.retain(|(_, id)| new.remove(id).is_some());
        // They go in batches, so that a dashboard's queries do not cost the log an entry every second.
        let is_time = self.0.front().is_some_and(|(at, _)| now - *at > QUERY_KEEP_TIME + QUERY_BATCH_TIME);
        let due = self.0.iter().take_while(|(at, id)| {
            let is_due = total > ENDED_QUERY_BYTES_MAX || (is_time && now - *at > QUERY_KEEP_TIME);
            total -= bytes[id];
            is_due
        });
        let due = due.map(|(_, id)| id.clone()).collect();
        self.0.extend(new.into_keys().map(|id| (now, id)));
        due
    }
}

impl Node {
    pub async fn set_retention(&self, who: &str, request: api::SetRetention) -> Result<()> {
        let table = self.table_info(self.table(&request.table).await?.definition).await?;
        let least_s = RETENTION_WINDOWS_MIN * u64::from(table.window_s);
        if request.retention_s < least_s {
            return Err(Error::invalid(format!("input must be kept for at least two windows, which is {least_s} s")));
        }
        for of in self.catalog.ranked_schedules(self.deadline()).await? {
            let read_s = u64::from(of.schedule.window_s) + u64::from(of.reach.beyond_s());
            if !table.is_lookup && of.schedule.tables.contains(&table.name) && read_s > request.retention_s {
                return Err(Error::invalid(format!(
                    "each job of schedule {:?} reads {read_s} s of this table",
                    of.name
                )));
            }
        }
        let (table, retention_s) = (table.name, Some(request.retention_s));
        self.propose_unless_overtaken(input::Command::SetRetention { table, retention_s, by: self.stamp(who) }.into())
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ended_queries_go_after_their_time_and_sooner_if_they_fill_the_voters() {
        let (mut ended, start) = (EndedQueries::default(), Instant::now());
        let mut due = |ids: &str, after_s| {
            let sizes = ids.chars().map(|id| (id.to_string(), ENDED_QUERY_BYTES_MAX / 2)).collect();
            ended.due(sizes, start + Duration::from_secs(after_s)).concat()
        };
        assert_eq!([due("z", 0), due("yz", 1), due("xyz", 2), due("xy", 600)], ["", "", "z", ""]);
        assert_eq!(due("xy", 700), "yx");
    }
}
