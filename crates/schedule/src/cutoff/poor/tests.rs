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

    /// Before the cut-off, and at it.
    async fn covers(&self) -> [Cover; 2] {
        let (mut complaints, grid) = (Complaints::default(), self.network.grid());
        complaints.note(self.links[0].ask_what_is_overdue(&[]).await, |_| true, Instant::now());
        [false, true].map(|is_due| complaints.judge(&view(&grid), is_due))
    }
}

fn view(grid: &Grid) -> View<'_> {
    View { grid, own: SegmentId(0), dead: [].into(), returned: [].into(), faults_max: FAULTS_MAX }
}

fn few(segments: &[u16]) -> Cover {
    Cover::Few(segments.iter().copied().map(SegmentId).collect())
}

#[tokio::test(start_paused = true)]
async fn a_question_to_many_thin_segments_takes_little_air() {
    let site = Site::new(Grid::uniform(80, 5), 1, 5_000_000).await;
    site.covers().await;
    let bytes = || [0, 30].map(|it| site.network.traffic(SegmentId(it)).bytes);
    let before = bytes();
    assert_eq!(site.covers().await, [few(&[]), few(&[])]);
    let spent = [bytes()[0] - before[0], bytes()[1] - before[1]];
    assert!(spent[0] < 40_000 && spent[1] < 5_000, "{spent:?}");
}

#[tokio::test(start_paused = true)]
async fn an_uplink_that_loses_half_is_found_and_no_other_is_blamed() {
    let mut found = 0;
    for seed in 0..60 {
        let site = Site::new(Grid::uniform([3, 5, 8][seed % 3], 4), seed as u64, 20_000_000).await;
        site.pull(|_| 3).await;
        site.network.set_uplink_loss(SegmentId(seed as u16 % 2), 0.5);
        site.pull(|_| 3).await;
        let ([_, cover], right) = (site.covers().await, if seed % 2 == 0 { Cover::Own } else { few(&[1]) });
        assert!([&right, &few(&[]), &Cover::MostAreLate].contains(&&cover), "seed {seed}: {cover:?}");
        found += usize::from(cover == right);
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
}

#[tokio::test(start_paused = true)]
async fn a_busy_segment_is_poor_only_at_the_cut_off_and_only_if_most_are_not() {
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
    for (is_route_bad, expected) in [(true, few(&[3])), (false, few(&[]))] {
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
        let (mut complaints, mut cover) = (Complaints::default(), few(&[]));
        for _ in 0..6 {
            let answers = site.links[0].ask_what_is_overdue(&complaints.take_doubted()).await;
            complaints.note(answers, |_| false, Instant::now());
            cover = complaints.judge(&view(&site.network.grid()), false);
            sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(cover, expected);
    }
}
