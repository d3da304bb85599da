//! What can befall a leader, each timed in simulated time. The `elections` example runs these over many seeds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use xorcast_catalog::Config;
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::sim::{Cable, Conditions};
use xorcast_net::{Class, Service};

use crate::harness::*;

const LOG: Service = Service(16);
const FLOOD: Service = Service(200);
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub segments: u16,
    pub boxes_per_segment: u16,
    pub s: u16,
    /// Round trips of 60 ms, 0.5% loss, and syncs of 10 to 100 ms.
    pub has_field_links: bool,
}

impl Site {
    pub async fn up(self, seed: u64) -> Cluster {
        let config = Config::new(self.s, seed);
        let cluster = Cluster::with_rate(self.segments, self.boxes_per_segment, config, 20_000_000).founded().await;
        if self.has_field_links {
            cluster.network.set_conditions(Conditions { loss: 0.005, ..Conditions::default() });
            cluster.network.set_round_trip_between_segments(Duration::from_millis(60));
            cluster.set_sync_ms(10, 100);
        }
        sleep(Duration::from_millis(3_000 + seed % 100 * 7)).await;
        cluster
    }
}

#[derive(Debug, Default)]
pub struct Succession {
    /// Until a box that was spared serves.
    pub took: Duration,
    /// How much of that time no box at all led.
    pub leaderless: Duration,
    /// New leaders, until five seconds after that.
    pub terms: usize,
}

impl Cluster {
    /// Every box keeps a few long control calls to the leader going, and gets as many from it.
    pub fn flood_leader(&self) -> JoinSet<()> {
        let (leader, mut calls) = (self.leader(), JoinSet::new());
        self.links.values().for_each(|link| link.serve(FLOOD, async |_, request| request));
        let others = self.links.keys().filter(|&&it| it != leader);
        for (from, to) in others.flat_map(|&it| [(it, leader), (leader, it)].repeat(2)) {
            let link = self.links[&from].clone();
            calls.spawn(async move {
                loop {
                    _ = link.call(to, FLOOD, Class::Control, Bytes::from(vec![0; 6_000])).await;
                    sleep(LOOK_EVERY).await;
                }
            });
        }
        calls
    }

    /// Some box asks for a change every 50 ms.
    pub fn keep_writing(&self) -> JoinSet<()> {
        let mut writers = JoinSet::new();
        for (turn, catalog) in self.running.values().rev().step_by(3).take(4).cloned().enumerate() {
            writers.spawn(async move {
                for round in 0.. {
                    let write = catalog.propose(set(format!("{turn}-{round}"), 300), within(10));
                    _ = tokio::join!(write, sleep(Duration::from_millis(200)));
                }
            });
        }
        writers
    }

    /// The leader's log says nothing for so long, as when its threads are busy. Its link runs on.
    pub async fn hold_up_leader(&self, time: Duration) {
        let (leader, until) = (self.leader(), Instant::now() + time);
        for &node in self.running.keys() {
            self.network.intercept(node, |service, handler| {
                Arc::new(move |from, request| {
                    let (handler, is_held) = (handler.clone(), service == LOG && from == leader);
                    let due = if is_held { until } else { Instant::now() };
                    sleep_until(due).then(move |()| handler(from, request)).boxed()
                })
            });
        }
        sleep_until(until).await;
    }

    pub fn segment_of_leader(&self) -> SegmentId {
        self.network.grid().members[&self.leader()].segment
    }

    /// Watches from a fault on, for a minute at most.
    pub async fn succession(&self, is_struck: impl Fn(NodeId) -> bool) -> Succession {
        let terms_now = || self.running.values().filter_map(|it| Some(it.lead().now_or_never()?.term()));
        let first = terms_now().max();
        let (began, mut found, mut terms) = (Instant::now(), Succession::default(), BTreeSet::new());
        let mut ends_at = None;
        while Instant::now() < ends_at.unwrap_or(began + Duration::from_secs(60)) {
            let leaders = Vec::from_iter(self.running.iter().filter(|it| it.1.lead().now_or_never().is_some()));
            terms.extend(terms_now().filter(|&it| Some(it) > first));
            if ends_at.is_none() {
                found.took = began.elapsed();
                found.leaderless += LOOK_EVERY * u32::from(leaders.is_empty());
                ends_at = leaders.iter().any(|it| !is_struck(*it.0)).then(|| within(5));
            }
            sleep(LOOK_EVERY).await;
        }
        Succession { terms: terms.len(), ..found }
    }
}

/// The leader and some followers crash, pause or are cut off, while the log is being written.
pub async fn strike(site: Site, followers: usize, has_been_busy: bool, seed: u64) -> Succession {
    let mut cluster = site.up(seed).await;
    let _writers = cluster.keep_writing();
    if has_been_busy {
        for ms in [300, 500, 700, 1_000, 1_400] {
            cluster.hold_up_leader(Duration::from_millis(ms)).await;
            wait(2).await;
        }
    }
    wait(1).await;
    let leader = cluster.leader();
    cluster.lose_leader_and(followers, seed);
    let found = cluster.succession(|it| it == leader).await;
    cluster.crash(&cluster.nodes());
    found
}

#[derive(Clone, Copy, Debug)]
pub enum Uplink {
    Loses(f64),
    Carries {
        bits_per_second: u64,
    },
    /// The uplink is sound, and the leader's own cable is not.
    PortLoses(f64),
}

pub async fn spoil_uplink(site: Site, uplink: Uplink, seed: u64) -> Succession {
    let mut cluster = site.up(seed).await;
    let (_writers, segment, grid) = (cluster.keep_writing(), cluster.segment_of_leader(), cluster.network.grid());
    wait(1).await;
    let leader = cluster.leader();
    match uplink {
        Uplink::PortLoses(loss) => cluster.network.set_cable_of(leader, Cable { loss, ..Cable::default() }),
        Uplink::Loses(share) => cluster.network.set_uplink_loss(segment, share),
        Uplink::Carries { bits_per_second } => cluster.network.set_uplink_rate(segment, Some(bits_per_second)),
    }
    let is_port = matches!(uplink, Uplink::PortLoses(_));
    let found =
        cluster.succession(|it| if is_port { it == leader } else { grid.segment_of(it) == Some(segment) }).await;
    cluster.crash(&cluster.nodes());
    found
}

/// The longest that the leader waits for a commit in 20 s of a flood. Nothing if it loses the lead.
pub async fn commit_in_flood(site: Site, seed: u64) -> Option<Duration> {
    let mut cluster = site.up(seed).await;
    let (lead, _flood) = (cluster.running[&cluster.leader()].lead().await, cluster.flood_leader());
    let commits = async {
        let (ends_at, mut longest) = (within(20), Duration::ZERO);
        while Instant::now() < ends_at {
            let began = Instant::now();
            lead.propose(set(format!("{:?}", ends_at - began), 300)).await.ok()?;
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(200)).await;
        }
        Some(longest)
    };
    let longest = commits.await;
    cluster.crash(&cluster.nodes());
    longest
}

/// Calls from other segments follow the lead, and come no slower when they get no answer. How often does it change?
pub async fn crowd_leader(site: Site, bits_per_second: u64, seconds: u64, seed: u64) -> usize {
    crowd_leader_of(site.up(seed).await, bits_per_second, seconds).await
}

pub async fn crowd_leader_of(mut cluster: Cluster, bits_per_second: u64, seconds: u64) -> usize {
    const CALL: [u8; 1_200] = [0; _];
    let (grid, _writers, ends_at) = (cluster.network.grid(), cluster.keep_writing(), within(seconds));
    cluster.links.values().for_each(|link| link.serve(FLOOD, async |_, _| Bytes::new()));
    let (mut terms, mut calls, mut callers) = (BTreeSet::new(), JoinSet::new(), cluster.links.values().cycle());
    let (mut leader, mut owed) = (cluster.leader(), 0.0);
    while Instant::now() < ends_at {
        for (&node, lead) in cluster.running.iter().filter_map(|(node, it)| Some((node, it.leading()?))) {
            leader = if terms.insert(lead.term()) { node } else { leader };
        }
        owed += bits_per_second as f64 * LOOK_EVERY.as_secs_f64() / 8.0 / CALL.len() as f64;
        let far = callers.by_ref().filter(|it| grid.segment_of(it.id()) != grid.segment_of(leader));
        for link in far.take(owed as usize) {
            owed -= 1.0;
            let call = link.call(leader, FLOOD, Class::Control, Bytes::from_static(&CALL));
            calls.spawn(tokio::time::timeout(Duration::from_millis(100), call));
        }
        while calls.try_join_next().is_some() {}
        sleep(LOOK_EVERY).await;
    }
    cluster.crash(&cluster.nodes());
    terms.len() - 1
}
