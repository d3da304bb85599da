//! Two releases at once: who runs which, who should lead meanwhile, and the end of the way back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Command, Leadership, Release, Rules, Wish};
use xorcast_model::wire;
use xorcast_net::{Class, Service};

use crate::{Error, ErrorKind, Node, Result, api};

const AWAIT_VERSION: Service = Service(77);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A change of leader is over long before this, which is a quarter of a window at most.
const CLOSE_DISTANCE_MS_MIN: i64 = 15_000;
const NAMED_MAX: usize = 20;
const NEWS_WAIT_MAX: Duration = Duration::from_secs(10);

pub(crate) fn start(node: &Node) {
    let catalog = node.catalog.clone();
    node.link.serve(AWAIT_VERSION, move |_, request| {
        let (catalog, rules) = (catalog.clone(), Rules::of(wire::decode(&request).unwrap_or_default()));
        let heard = async move {
            while catalog.rules() < rules {
                sleep(LOOK_EVERY / 5).await;
            }
        };
        async move { wire::encode(&timeout(NEWS_WAIT_MAX, heard).await.is_ok()) }
    });
    node.spawn(follow_most_boxes(node.clone()));
}

/// Keeps the lead, and so the jobs, with the engine that most boxes have.
async fn follow_most_boxes(node: Node) {
    let duty = async |lead: Leadership| {
        loop {
            sleep(LOOK_EVERY).await;
            let voters = lead.voters_of_commoner_engine();
            let wish = || {
                lead.state(|state| Wish {
                    successor: voters[lead.context.random() as usize % voters.len()],
                    has_running_job: state.running_jobs().next().is_some(),
                    is_close_near: state.schedules().values().any(|it| is_close_near(it.window_s, node.best_unix_ms())),
                })
            };
            lead.wish((!voters.is_empty()).then(wish));
        }
    };
    node.catalog.while_leading(duty).await;
}

/// Before it or after it.
fn is_close_near(window_s: u32, now_unix_ms: i64) -> bool {
    let window_ms = i64::from(window_s) * 1000;
    let past_ms = now_unix_ms.rem_euclid(window_ms);
    past_ms.min(window_ms - past_ms) < CLOSE_DISTANCE_MS_MIN.min(window_ms / 4)
}

impl Node {
    pub async fn upgrade(&self) -> Result<api::Upgrade> {
        // This waits out an election, or says who is away.
        self.catalog.position(self.deadline()).await?;
        let (grid, found) = (self.link.grid(), self.catalog.releases().await);
        let mut releases = BTreeMap::<_, Vec<_>>::new();
        for (&node, Release { name, cluster_versions, engine, zone_rules }) in &found {
            let (first, last) = cluster_versions.clone().into_inner();
            releases.entry((last, first, *engine, zone_rules.clone(), name.clone())).or_default().push(grid.name(node));
        }
        let release = |((last_cluster_version, first_cluster_version, engine, time_zone_rules, name), boxes)| {
            api::Release { name, first_cluster_version, last_cluster_version, engine, time_zone_rules, boxes }
        };
        let log = self.catalog.status();
        Ok(api::Upgrade {
            cluster_version: log.cluster_version.unwrap_or_default(),
            leader: log.leader.map(|node| grid.name(node)),
            releases: releases.into_iter().map(release).collect(),
            silent: grid.nodes().filter(|node| !found.contains_key(node)).map(|node| grid.name(node)).collect(),
        })
    }

    /// A repeat changes nothing.
    pub async fn finalize(&self, who: &str, request: api::Finalize) -> Result<api::Upgrade> {
        let found = self.upgrade().await?;
        let refuse = |why: String| Err(Error::new(ErrorKind::NotNow, format!("nothing was finalized: {why}")));
        let Some((newest, older)) = found.releases.split_last() else { return refuse("no box answers".into()) };
        if !older.is_empty() {
            let boxes = some_of(&Vec::from_iter(older.iter().flat_map(|it| it.boxes.clone())));
            return refuse(format!("release {} is not on {boxes}", newest.name));
        }
        let (version, s) = (newest.last_cluster_version, usize::from(self.policy.faults_max));
        if version <= found.cluster_version {
            self.await_boxes_in_reach(version).await;
            return Ok(found);
        }
        if found.silent.len() > if request.leave_behind { s } else { 0 } {
            let boxes = some_of(&found.silent);
            return refuse(format!("no answer from {boxes}. Bring them back, or leave up to {s} behind"));
        }
        let what = format!("finalized release {}: the cluster version is {version}", newest.name);
        let (node, by) = (self.clone(), self.stamp(who));
        self.to_the_end(async move {
            node.catalog.upgrade(version, node.deadline()).await.map_err(Error::unavailable)?;
            node.propose(Command::Note { what, by }).await
        })
        .await?;
        self.await_boxes_in_reach(version).await;
        Ok(api::Upgrade { cluster_version: version, ..found })
    }

    /// Each hears of a version with the leader's next pulse, and refuses what it brings until then.
    async fn await_boxes_in_reach(&self, version: u32) {
        let boxes = Vec::from_iter(self.link.grid().nodes().filter(|&it| self.link.is_up(it)));
        let answers = self.link.multicall_by_segment(&boxes, AWAIT_VERSION, Class::Control, wire::encode(&version));
        _ = timeout(NEWS_WAIT_MAX, answers.count()).await;
    }
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(NAMED_MAX) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(" "), rest.len()),
        _ => names.join(" "),
    }
}
