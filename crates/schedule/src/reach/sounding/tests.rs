use xorcast_model::Grid;
use xorcast_net::sim::Network;

use super::*;
use crate::reach::routes::Verdict;

const OWN: SegmentId = SegmentId(0);

struct Site {
    network: Network,
    boxes: Vec<(Link, Distances)>,
}

impl Site {
    async fn new(grid: Grid, seed: u64, bits_per_second: u64) -> Self {
        let network = Network::with_rate(grid, seed, bits_per_second);
        let boxes = Vec::from_iter(network.grid().nodes().map(|node| (network.attach(node), Distances::default())));
        boxes.iter().for_each(|(link, distances)| serve(link, distances));
        sleep(Duration::from_secs(1)).await;
        Self { network, boxes }
    }

    async fn poor_after(&self, soundings: usize) -> Vec<SegmentId> {
        let ((link, distances), mut verdict) = (&self.boxes[0], Verdict::default());
        for _ in 0..soundings {
            verdict.note(sound(link, distances, OWN).await.unwrap(), OWN);
        }
        Vec::from_iter(verdict.poor)
    }

    /// What one sounding blames, if no second one corrects it.
    async fn poor_by_one(&self) -> Vec<SegmentId> {
        let ((link, distances), mut verdict) = (&self.boxes[0], Verdict::default());
        let routes = sound(link, distances, OWN).await.unwrap();
        verdict.note(routes.clone(), OWN);
        verdict.note(routes, OWN);
        Vec::from_iter(verdict.poor)
    }
}

#[tokio::test(start_paused = true)]
async fn a_sounding_of_many_thin_segments_blames_only_the_poor_ones() {
    let site = Site::new(Grid::uniform(80, 2), 1, 20_000_000).await;
    let (network, lossy, unrouted) = (&site.network, SegmentId(30), SegmentId(50));
    for _ in 0..2 {
        let before = network.traffic(lossy).bytes;
        assert_eq!(site.poor_by_one().await, []);
        assert!(network.traffic(lossy).bytes - before < 150_000);
    }

    (0..80).filter(|&it| it != lossy.0).for_each(|it| network.set_route_loss(lossy, SegmentId(it), 0.8));
    network.set_route_loss(OWN, unrouted, 1.0);
    sleep(Duration::from_secs(6)).await;
    let check = |found: Vec<SegmentId>| {
        // It may just then seem dark, which leaves it out as well.
        assert!(found == [lossy, unrouted] || found == [unrouted] && !site.boxes[0].0.is_up(NodeId(60)), "{found:?}");
    };
    check(site.poor_by_one().await);
    check(site.poor_after(2).await);
}

#[tokio::test(start_paused = true)]
async fn a_sounding_of_sixteen_thin_segments_leaves_them_their_air() {
    let site = Site::new(Grid::uniform(16, 2), 1, 5_000_000).await;
    let before = site.network.traffic(SegmentId(5)).bytes;
    assert_eq!(site.poor_after(4).await, []);
    let each = site.boxes[0].0.airtime(Some(OWN), site.network.traffic(SegmentId(5)).bytes - before) / 4;
    assert!(each < Duration::from_millis(130), "{each:?}");
}

#[tokio::test(start_paused = true)]
async fn far_segments_are_not_poor_until_their_route_is() {
    let site = Site::new(Grid::uniform(3, 2), 1, 200_000_000).await;
    site.network.set_round_trip_between_segments(Duration::from_millis(450));
    for ((link, distances), segment) in site.boxes.iter().flat_map(|it| (0..3).map(move |to| (it, SegmentId(to)))) {
        distances.note(segment, round_trip(link, segment).await.unwrap());
    }
    assert_eq!(site.poor_after(3).await, []);
    site.network.set_uplink_rate(SegmentId(2), Some(256_000));
    assert_eq!(site.poor_after(2).await, [SegmentId(2)]);
}

#[tokio::test(start_paused = true)]
async fn an_uplink_that_loses_half_is_found_and_no_other_is_blamed() {
    let mut found_in_time = 0;
    for seed in 0..60 {
        let site = Site::new(Grid::uniform([3, 5, 12][seed % 3], 3), seed as u64, 20_000_000).await;
        let lossy = SegmentId(seed as u16 % 2);
        site.network.set_uplink_loss(lossy, 0.5);
        let found = site.poor_after(3).await;
        assert!(found.iter().all(|&it| it == lossy), "seed {seed}: {found:?}");
        found_in_time += found.len();
    }
    // With only two routes, it may be lucky for longer.
    assert!(found_in_time >= 55, "{found_in_time}");
}
