//! Real links on a simulated network, with traffic like a job's.

use std::future::ready;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use xorcast_model::{Grid, SegmentId};
use xorcast_net::sim::Network;
use xorcast_net::{Class, Link, Service};

use super::*;

const PULL: Service = Service(200);
const FAULTS_MAX: usize = 2;

struct Site {
    network: Network,
    links: Vec<Link>,
}

impl Site {
    async fn new(grid: Grid, seed: u64, bits_per_second: u64) -> Self {
        let network = Network::with_rate(grid, seed, bits_per_second);
        let links = Vec::from_iter(network.grid().nodes().map(|node| network.attach(node)));
        let page = |_, length: Bytes| ready(vec![0; length.len() * 1_000].into());
        links.iter().for_each(|link| link.serve(PULL, page));
        sleep(Duration::from_secs(1)).await;
        Self { network, links }
    }

    /// For some seconds, each box pulls so many kB from every box of the other segments, again and again.
    async fn pull(&self, kilobytes: impl Fn(SegmentId) -> usize) {
        let (grid, kilobytes) = (&self.network.grid(), &kilobytes);
        let keep_pulling = async |(link, (&node, member)): (&Link, (&NodeId, &xorcast_model::Member))| {
            while grid.segment_of(link.id()) != Some(member.segment) {
                _ = link.call(node, PULL, Class::Plain, vec![0; kilobytes(member.segment)].into()).await;
                sleep(Duration::from_millis(700)).await;
            }
        };
        let pulls = itertools::iproduct!(&self.links, &grid.members).map(keep_pulling);
        _ = timeout(Duration::from_secs(4), join_all(pulls)).await;
    }

    async fn ask(&self, complaints: &mut Complaints) {
        let answers = self.links[0].ask_what_is_overdue(&complaints.take_trials()).await;
        complaints.note(answers.unwrap(), |_| true, Instant::now());
    }

    /// The suspects before the cut-off, and at it.
    async fn covers(&self) -> [Cover; 2] {
        let (mut complaints, grid) = (Complaints::default(), self.network.grid());
        self.ask(&mut complaints).await;
        [false, true].map(|is_due| complaints.suspect(&view(&grid), is_due))
    }

    /// All that are poor at any of so many questions.
    async fn ever_poor(&self, questions: usize, is_cut_off_due: bool) -> Vec<u16> {
        let (mut complaints, grid, mut poor) = (Complaints::default(), self.network.grid(), BTreeSet::new());
        for _ in 0..questions {
            self.ask(&mut complaints).await;
            let suspects = complaints.suspect(&view(&grid), is_cut_off_due);
            poor.extend(complaints.judge(&view(&grid), &suspects, is_cut_off_due, Instant::now()));
            sleep(Duration::from_millis(500)).await;
        }
        poor.into_iter().map(|it| it.0).collect()
    }

    /// The verdict at the cut-off, while the pulls go on.
    async fn poor_amid(&self, kilobytes: impl Fn(SegmentId) -> usize) -> Vec<u16> {
        tokio::join!(biased; self.pull(kilobytes), self.ever_poor(6, true)).1
    }

    async fn pause_for(&self, nodes: std::ops::Range<u16>, ms: u64) {
        nodes.clone().for_each(|node| self.network.pause(NodeId(node)));
        sleep(Duration::from_millis(ms)).await;
        nodes.for_each(|node| self.network.resume(NodeId(node)));
    }
}

fn view(grid: &Grid) -> View<'_> {
    View { grid, own: SegmentId(0), dead: [].into(), returned: [].into(), faults_max: FAULTS_MAX }
}

fn few(segments: &[u16]) -> Cover {
    Cover::Few(segments.iter().copied().map(SegmentId).collect())
}

#[tokio::test(start_paused = true)]
async fn a_question_to_many_thin_segments_takes_little_air_and_blames_only_the_poor_ones() {
    let site = Site::new(Grid::uniform(80, 5), 1, 5_000_000).await;
    site.covers().await;
    let bytes = || [0, 30].map(|it| site.network.traffic(SegmentId(it)).bytes);
    let before = bytes();
    assert_eq!(site.covers().await, [few(&[]), few(&[])]);
    let spent = [bytes()[0] - before[0], bytes()[1] - before[1]];
    assert!(spent[0] < 40_000 && spent[1] < 5_000, "{spent:?}");

    site.network.set_uplink_loss(SegmentId(30), 0.8);
    site.network.set_route_loss(SegmentId(0), SegmentId(50), 1.0);
    let mut found = BTreeSet::from_iter(site.ever_poor(6, false).await);
    // One that seems dark is left out as well.
    found.extend((0..80).filter(|it| (0..5).all(|nth| !site.links[0].is_up(NodeId(5 * it + nth)))));
    assert_eq!(found, [30, 50].into());
}

#[tokio::test(start_paused = true)]
async fn an_uplink_that_loses_half_is_found_and_no_other_is_blamed() {
    let mut found = 0;
    for seed in 0..60 {
        let site = Site::new(Grid::uniform([3, 5, 12][seed % 3], 4), seed as u64, 20_000_000).await;
        site.pull(|_| 3).await;
        site.network.set_uplink_loss(SegmentId(seed as u16 % 2), 0.5);
        site.pull(|_| 3).await;
        let ([_, cover], right) = (site.covers().await, if seed % 2 == 0 { Cover::Own } else { few(&[1]) });
        assert!([&right, &few(&[]), &Cover::MostAreLate].contains(&&cover), "seed {seed}: {cover:?}");
        let poor = site.poor_amid(|_| 3).await;
        assert!(poor.iter().all(|&it| it == 1 && seed % 2 == 1), "seed {seed}: {poor:?}");
        found += usize::from(cover == right && poor.len() == seed % 2);
    }
    assert!(found >= 55, "{found}");
}

#[tokio::test(start_paused = true)]
async fn far_segments_are_not_poor_until_their_route_is() {
    let site = Site::new(Grid::uniform(3, 4), 1, 200_000_000).await;
    site.network.set_round_trip_between_segments(Duration::from_millis(450));
    site.pull(|_| 30).await;
    assert_eq!(site.covers().await, [few(&[]), few(&[])]);
    site.network.set_uplink_rate(SegmentId(2), Some(256_000));
    site.pull(|_| 30).await;
    assert_eq!(site.covers().await[1], few(&[2]));
    assert_eq!(site.poor_amid(|_| 30).await, [2]);
}

#[tokio::test(start_paused = true)]
async fn a_busy_segment_is_suspected_only_at_the_cut_off_and_only_if_most_are_not() {
    for (segments, busy, at_cut_off) in [(5, 3..4, few(&[3])), (5, 0..5, few(&[])), (2, 0..2, few(&[]))] {
        let site = Site::new(Grid::uniform(segments, 4), 1, 5_000_000).await;
        site.pull(|segment| if busy.contains(&segment.0) { 200 } else { 0 }).await;
        assert_eq!(site.covers().await, [few(&[]), at_cut_off], "{busy:?} of {segments}");
    }
}

#[tokio::test(start_paused = true)]
async fn relays_that_stop_just_as_they_are_asked_do_not_make_their_segment_poor() {
    let site = Site::new(Grid::uniform(3, 6), 1, 20_000_000).await;
    site.pull(|_| 3).await;
    [10, 11].into_iter().for_each(|node| site.network.pause(NodeId(node)));
    assert_eq!(site.covers().await, [few(&[]), few(&[])]);
}

#[tokio::test(start_paused = true)]
async fn one_wait_on_a_route_is_followed_up_until_it_is_clear_who_is_at_fault() {
    for (is_route_bad, expected) in [(true, vec![3]), (false, vec![])] {
        let site = Site::new(Grid::uniform(4, 4), 1, 20_000_000).await;
        site.pull(|_| 3).await;
        if is_route_bad {
            site.network.set_route_loss(SegmentId(2), SegmentId(3), 0.7);
            site.network.set_route_loss(SegmentId(3), SegmentId(2), 0.7);
        } else {
            site.network.pause(NodeId(12));
        }
        _ = timeout(Duration::from_secs(2), site.links[8].call(NodeId(12), PULL, Class::Plain, vec![0; 50].into()))
            .await;
        assert_eq!(site.ever_poor(6, false).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn faults_that_follow_each_other_do_not_add_up() {
    for is_cut_off_due in [false, true] {
        let site = Site::new(Grid::uniform(3, 6), 1, 20_000_000).await;
        let faults = async {
            for first in [6, 8, 10, 6, 8, 10] {
                site.pause_for(first..first + 2, 1_000).await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        let pulls = async { _ = (site.pull(|_| 3).await, site.pull(|_| 3).await) };
        assert!(tokio::join!(site.ever_poor(10, is_cut_off_due), faults, pulls).0.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_has_stalled_for_a_moment_is_a_suspect_and_no_more() {
    let site = Site::new(Grid::uniform(3, 6), 1, 20_000_000).await;
    site.pull(|_| 3).await;
    assert_eq!(tokio::join!(biased; site.pause_for(6..12, 700), site.covers()).1, [few(&[1]), few(&[1])]);
    sleep(Duration::from_secs(2)).await;
    assert!(tokio::join!(biased; site.pause_for(6..12, 700), site.ever_poor(6, true)).1.is_empty());
}

#[tokio::test(start_paused = true)]
async fn known_issue_stalls_in_quick_succession_make_a_sound_segment_poor() {
    let site = Site::new(Grid::uniform(3, 6), 1, 20_000_000).await;
    site.pull(|_| 3).await;
    let stalls = async {
        for _ in 0..4 {
            site.pause_for(6..12, 700).await;
            sleep(Duration::from_millis(400)).await;
        }
    };
    assert_eq!(tokio::join!(biased; stalls, site.ever_poor(4, false)).1, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_stalled_again_and_again_is_not_poor_for_long_and_a_lossy_one_stays_so() {
    for is_lossy in [false, true] {
        let site = Site::new(Grid::uniform(3, 6), 1, 20_000_000).await;
        site.pull(|_| 3).await;
        let (mut complaints, grid) = (Complaints::default(), site.network.grid());
        let mut is_poor = async || {
            let stall = site.pause_for(6..12, if complaints.proven_at.is_empty() { 700 } else { 0 });
            tokio::join!(biased; stall, site.ask(&mut complaints));
            let suspects = complaints.suspect(&view(&grid), false);
            let poor = complaints.judge(&view(&grid), &suspects, false, Instant::now());
            sleep(Duration::from_millis(500)).await;
            !poor.is_empty()
        };
        assert!(!is_poor().await && is_poor().await);
        site.network.set_uplink_loss(SegmentId(1), if is_lossy { 0.5 } else { 0.0 });
        let began = Instant::now();
        while is_poor().await && began.elapsed() < MEMORY {}
        assert_eq!(began.elapsed() > Duration::from_secs(3), is_lossy, "{:?}", began.elapsed());
    }
}
