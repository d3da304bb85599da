//! When the lead moves, and when it stays. All times are simulated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, RngSeed};
use xorcast_catalog::{Config, Role, Wish};
use xorcast_model::{Cpu, Work};
use xorcast_net::Service;

use crate::harness::*;
use crate::strikes::*;

const WIDE: Site = Site { segments: 25, boxes_per_segment: 2, s: 12, has_field_links: false };
const SMALL: Site = Site { segments: 4, boxes_per_segment: 4, s: 3, has_field_links: false };

/// The runtime makes random choices too, so without this a seed would not name one run.
fn replay<T>(seed: u64, story: impl Future<Output = T>) -> T {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().unwrap().block_on(story)
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_control_traffic_costs_neither_the_lead_nor_much_time() {
    for (segments, boxes_per_segment) in [(3, 25), (80, 2)] {
        let slowest = commit_in_flood(Site { segments, boxes_per_segment, ..WIDE }, 0).await;
        assert!(slowest.is_some_and(|it| it < Duration::from_millis(400)), "{segments} segments: {slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_stays_and_a_stuck_one_goes() {
    let cluster = SMALL.up(0).await;
    let (lead, _writers) = (cluster.running[&cluster.leader()].lead().await, cluster.keep_writing());
    for _ in 0..5 {
        cluster.hold_up_leader(Duration::from_millis(2_500)).await;
        wait(1).await;
    }
    assert!(lead.lost().now_or_never().is_none());
    let stuck = cluster.leader();
    let (found, ()) =
        tokio::join!(cluster.succession(|it| it == stuck), cluster.hold_up_leader(Duration::from_secs(20)));
    assert!(found.took < Duration::from_secs(4), "{found:?}");
}

#[test]
fn a_strike_costs_one_quick_election_even_after_a_busy_time() {
    for seed in 0..12 {
        for (has_field_links, has_been_busy, limit_ms) in [(false, true, 600), (true, false, 950), (true, true, 950)] {
            let found = replay(seed, strike(Site { has_field_links, ..WIDE }, 0, has_been_busy, seed));
            assert!(found.terms == 1 && found.took < Duration::from_millis(limit_ms), "seed {seed}: {found:?}");
        }
    }
}

/// Its misses have been as rare as one in 200. `XORCAST_SEEDS=3000` runs more.
fn a_sound_voter_takes_over_promptly(uplink: Uplink) {
    for seed in 0..std::env::var("XORCAST_SEEDS").map_or(300, |count| count.parse().unwrap()) {
        let found = replay(seed, spoil_uplink(SMALL, uplink, seed));
        let is_prompt = found.leaderless < Duration::from_secs(2) && found.took < Duration::from_secs(6);
        assert!(found.terms == 1 && is_prompt, "seed {seed}: {found:?}");
    }
}

#[test]
fn a_leader_behind_a_lossy_uplink_leads_until_a_sound_voter_takes_over() {
    a_sound_voter_takes_over_promptly(Uplink::Loses(0.65));
}

#[test]
fn a_leader_behind_a_very_lossy_uplink_leads_until_a_sound_voter_takes_over() {
    a_sound_voter_takes_over_promptly(Uplink::Loses(0.8));
}

#[test]
fn a_leader_behind_a_thin_uplink_leads_until_a_sound_voter_takes_over() {
    a_sound_voter_takes_over_promptly(Uplink::Carries { bits_per_second: 256_000 });
}

#[test]
fn a_leader_behind_a_lossy_port_leads_until_a_sound_voter_takes_over() {
    for seed in 0..10 {
        let found = replay(seed, spoil_uplink(SMALL, Uplink::PortLoses(0.7), seed));
        assert!(found.terms == 1 && found.took < Duration::from_secs(6), "seed {seed}: {found:?}");
    }
}

#[test]
fn a_leader_whose_segment_is_full_keeps_the_lead() {
    let site = Site { boxes_per_segment: 4, ..WIDE };
    assert_eq!([0, 1].map(|seed| replay(seed, crowd_leader(site, 30_000_000, 6, seed))), [0; 2]);
}

#[test]
fn known_issue_calls_that_overflow_thin_uplinks_make_the_voters_elect_again_and_again() {
    let story = async {
        let cluster = Site { boxes_per_segment: 4, ..WIDE }.up(0).await;
        let segments = cluster.network.grid().segments();
        segments.into_iter().for_each(|it| cluster.network.set_uplink_rate(it, Some(8_000_000)));
        crowd_leader_of(cluster, 6_000_000, 20).await
    };
    let changes = replay(0, story);
    assert!(changes >= 2, "{changes}");
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_leader_whose_machine_stalls_for_half_a_second_is_replaced() {
    let cluster = SMALL.up(0).await;
    let leader = cluster.leader();
    cluster.network.pause(leader);
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.network.resume(leader);
    wait(2).await;
    assert_ne!(cluster.leader(), leader);
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_second_uplink_that_fails_just_after_one_has_recovered_keeps_the_lead() {
    let cluster = Site { segments: 7, ..SMALL }.up(0).await;
    let (first, segment, _writers) = (cluster.leader(), cluster.segment_of_leader(), cluster.keep_writing());
    cluster.network.set_uplink_rate(segment, Some(500_000));
    cluster.running[&first].lead().await.lost().await;
    cluster.network.set_uplink_rate(segment, None);
    wait(30).await;
    let second = cluster.leader();
    cluster.network.set_uplink_rate(cluster.segment_of_leader(), Some(500_000));
    assert_eq!(cluster.succession(|it| it == second).await.terms, 0);
}

/// Each new leader's uplink turns thin. Counts the leaders that follow.
async fn thin_each_leaders_uplink(recovers: bool, seed: u64) -> usize {
    let cluster = Site { segments: 7, ..SMALL }.up(seed).await;
    let (_writers, mut thin, ends_at) = (cluster.keep_writing(), Vec::new(), within(15));
    while tokio::time::Instant::now() < ends_at && thin.len() < 3 {
        if cluster.with_role(Role::Leader).len() == 1 && thin.last() != Some(&cluster.segment_of_leader()) {
            thin.last().filter(|_| recovers).inspect(|&&it| cluster.network.set_uplink_rate(it, None));
            thin.push(cluster.segment_of_leader());
            cluster.network.set_uplink_rate(cluster.segment_of_leader(), Some(500_000));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    thin.len() - 1
}

#[test]
fn trouble_that_follows_the_lead_moves_it_once_and_a_second_failure_moves_it_again() {
    for seed in 0..5 {
        let changes = [true, false].map(|recovers| replay(seed, thin_each_leaders_uplink(recovers, seed)));
        assert_eq!(changes, [1, 2], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_lead_stays_when_no_voter_would_do_better() {
    let cluster = SMALL.up(0).await;
    let (lead, _writers) = (cluster.running[&cluster.leader()].lead().await, cluster.keep_writing());
    for round_trip_ms in [100, 250, 450] {
        cluster.network.set_round_trip_between_segments(Duration::from_millis(round_trip_ms));
        wait(40).await;
    }
    assert!(lead.lost().now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_fails_at_its_work_hands_over_until_most_voters_have_failed() {
    let cluster = SMALL.up(0).await;
    let mut leaders = Vec::new();
    for _ in 0..120 {
        for (node, lead) in cluster.running.iter().filter_map(|(&node, it)| Some((node, it.lead().now_or_never()?))) {
            leaders.extend((leaders.last() != Some(&node)).then_some(node));
            lead.note_failure();
        }
        wait(1).await;
    }
    assert_eq!(leaders.len(), usize::from(SMALL.s) + 1, "{leaders:?}");
}

/// Release 0.8.0 cannot read the request to examine itself, whose number is 27.
#[tokio::test(start_paused = true)]
async fn voters_that_cannot_examine_themselves_neither_unseat_a_leader_nor_get_the_lead() {
    for (older, terms) in [(1, 1), (usize::from(SMALL.s) * 2, 0)] {
        let cluster = SMALL.up(0).await;
        let (leader, refusals) = (cluster.leader(), Arc::new(AtomicUsize::new(0)));
        let older = cluster.with_role(Role::Follower)[..older].to_vec();
        for &node in &older {
            cluster.network.intercept(node, |service, handler| {
                let refusals = refusals.clone();
                Arc::new(move |from, request| {
                    let head = request.strip_suffix(&[0x81, 0x18, 27]).filter(|_| service == Service(16));
                    let unknown = head.map(|head| [head, &[0x81, 0x18, 0xff]].concat().into());
                    refusals.fetch_add(unknown.is_some().into(), Relaxed);
                    handler(from, unknown.unwrap_or(request))
                })
            });
        }
        cluster.running[&leader].lead().await.note_failure();
        assert_eq!(cluster.succession(|it| it == leader).await.terms, terms);
        assert!(refusals.load(Relaxed) >= older.len() && !older.contains(&cluster.leader()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_threads_hang_goes_unless_all_hang() {
    let mut cluster = Cluster::new(2, 3, Config::new(1, 0));
    let mut cpus = BTreeMap::new();
    for node in cluster.nodes() {
        cluster.cpu = cpus.entry(node).or_insert_with(Cpu::simulated).clone();
        cluster.start(&[node]);
    }
    cluster.client().found(None, within(300)).await.unwrap();
    wait(5).await;
    for work in [Work::Brief, Work::Planning, Work::Scheduling, Work::Heavy] {
        let hung = cluster.leader();
        cpus[&hung].set_simulated_cost(Duration::from_secs(30));
        assert_eq!(cluster.succession(|it| it == hung).await.terms, 0, "it is only slow");
        cpus[&hung].set_simulated_cost(Duration::ZERO);
        cpus.values().for_each(|cpu| cpu.set_simulated_hang(Some(work)));
        assert_eq!(cluster.succession(|it| it == hung).await.terms, 0, "{work:?}");
        cpus.iter().filter(|it| *it.0 != hung).for_each(|it| it.1.set_simulated_hang(None));
        let found = cluster.succession(|it| it == hung).await;
        assert!(found.terms == 1 && found.took < Duration::from_secs(20), "{work:?}: {found:?}");
        cpus[&hung].set_simulated_hang(None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_log_or_catalog_answers_nobody_goes() {
    for hung in [Service(16), Service(17)] {
        let cluster = SMALL.up(0).await;
        let leader = cluster.leader();
        cluster.network.intercept(leader, |service, handler| match service == hung {
            true => Arc::new(|_, _| std::future::pending().boxed()),
            false => handler,
        });
        let found = cluster.succession(|it| it == leader).await;
        assert!(found.terms == 1 && found.took < Duration::from_secs(20), "{hung:?}: {found:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_cannot_reach_a_segment_goes() {
    for (is_own, (is_mute, is_deaf)) in
        itertools::iproduct!([true, false], [(true, false), (false, true), (true, true)])
    {
        let cluster = SMALL.up(0).await;
        let (leader, own, _writers) = (cluster.leader(), cluster.segment_of_leader(), cluster.keep_writing());
        let grid = cluster.network.grid();
        let lost = grid.segments().into_iter().find(|&it| (it == own) == is_own).unwrap();
        let boxes = Vec::from_iter(grid.nodes_on(lost));
        cluster.network.block(&[leader], if is_mute { &boxes } else { &[] });
        cluster.network.block(if is_deaf { &boxes } else { &[] }, &[leader]);
        let found = cluster.succession(|it| it == leader).await;
        assert!(found.terms == 1 && found.took < Duration::from_secs(10), "{is_own} {is_mute} {is_deaf}: {found:?}");
    }
}

#[test]
fn a_segment_that_all_reach_badly_or_not_at_all_moves_no_lead() {
    for (seed, loss) in itertools::iproduct!(0..5, [0.5, 0.8, 0.9, 0.95, 1.0]) {
        let story = async {
            let cluster = Site { s: 1, ..SMALL }.up(seed).await;
            let (leader, own, _writers) = (cluster.leader(), cluster.segment_of_leader(), cluster.keep_writing());
            let grid = cluster.network.grid();
            cluster.network.set_uplink_loss(grid.members[&cluster.with_role(Role::Follower)[0]].segment, loss);
            grid.nodes_on(own).filter(|&it| it != leader).for_each(|it| cluster.network.detach(it));
            cluster.succession(|it| it == leader).await.terms
        };
        assert_eq!(replay(seed, story), 0, "seed {seed}, {loss}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_only_busy_does_not_excuse_its_successor() {
    let cluster = Site { segments: 7, ..SMALL }.up(0).await;
    let (first, _writers) = (cluster.leader(), cluster.keep_writing());
    cluster.hold_up_leader(Duration::from_millis(1_200)).await;
    wait(1).await;
    cluster.running[&first].lead().await.step_down().await;
    wait(10).await;
    let second = cluster.leader();
    assert_ne!(first, second);
    cluster.network.set_uplink_rate(cluster.segment_of_leader(), Some(500_000));
    let found = cluster.succession(|it| it == second).await;
    assert!(found.terms == 1 && found.took < Duration::from_secs(10), "{found:?}");
}

#[tokio::test(start_paused = true)]
async fn a_wish_waits_for_a_close_however_long_that_takes() {
    let cluster = SMALL.up(0).await;
    let (lead, successor) = (cluster.running[&cluster.leader()].lead().await, cluster.with_role(Role::Follower)[0]);
    lead.wish(Some(Wish { successor, has_running_job: false, is_close_near: true }));
    wait(60).await;
    assert!(lead.lost().now_or_never().is_none());
    lead.wish(Some(Wish { successor, has_running_job: false, is_close_near: false }));
    wait(1).await;
    assert_eq!(cluster.leader(), successor);
}
