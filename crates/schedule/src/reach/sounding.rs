//! Times routes: one box of each segment has a sample echoed by other segments.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId, wire};
use xorcast_net::{Class, Link, Service};

use super::routes::{NEVER, Routes};

const ECHO: Service = Service(67);
const SOUND: Service = Service(68);

/// What a sounding takes of a usual segment's air, as far as the limits on a sample allow.
const AIRTIME_MS: u64 = 30;
const SAMPLE_BYTES_MIN: u64 = 4 << 10;
const SAMPLE_BYTES_MAX: u64 = 48 << 10;
const ECHO_WAIT_MAX: Duration = Duration::from_millis(800);
const REPORT_WAIT_MAX: Duration = Duration::from_millis(1_200);
/// Of one segment. Each may be faulty by itself.
const BOXES_ASKED_MAX: u32 = 5;
const PINGS: usize = 3;
/// With more, the samples for every route would fill the air, and make sound routes look poor.
const FULLY_SOUNDED_SEGMENTS_MAX: usize = 16;
/// Each segment then sounds those that are so many places away, on either side.
const STRIDES: [usize; 3] = [1, 4, 15];

pub fn serve(link: &Link) {
    link.serve(ECHO, |_, sample| ready(sample));
    let own = link.clone();
    link.serve(SOUND, move |_, _| {
        let link = own.clone();
        async move { wire::encode(&time_routes_from_here(&link).await) }
    });
}

/// Nothing if no box at all has answered, which may be this box's own doing.
pub async fn sound(link: &Link, own: SegmentId) -> Option<Routes> {
    let report = async |segment| {
        let is_there = |node| link.call(node, ECHO, Class::Control, Bytes::new()).map(move |it| it.ok().map(|_| node));
        let delegate = if segment == own { link.id() } else { first_answer(link, segment, is_there).await? };
        let reply = link.call(delegate, SOUND, Class::Control, Bytes::new()).await.ok()?;
        Some((segment, wire::decode::<Vec<(SegmentId, Duration)>>(&reply).ok()?))
    };
    let wait = REPORT_WAIT_MAX.mul_f64(link.slowness());
    let reports = Vec::from_iter(link.grid().segments().into_iter().map(|it| timeout(wait, report(it))));
    let (mut routes, mut is_answered) = (Routes::default(), false);
    for (from, times) in join_all(reports).await.into_iter().flatten().flatten() {
        is_answered |= times.iter().any(|&(_, took)| took != NEVER);
        times.into_iter().filter(|&(to, _)| to != from).for_each(|(to, took)| routes.note(from, to, took));
    }
    is_answered.then_some(routes)
}

/// The middle one of the round trips to a few boxes of other segments, which change with the `turn`.
pub async fn far_round_trip(link: &Link, turn: usize) -> Option<Duration> {
    let grid = link.grid();
    let far =
        Vec::from_iter(grid.nodes().filter(|&it| grid.segment_of(it) != grid.segment_of(link.id()) && link.is_up(it)));
    let (began, wait) = (Instant::now(), ECHO_WAIT_MAX.mul_f64(link.slowness()));
    let ping = async |index: usize| {
        let call = link.call(far[(turn + index * far.len() / PINGS) % far.len()], ECHO, Class::Control, Bytes::new());
        if matches!(timeout(wait, call).await, Ok(Ok(_))) { began.elapsed() } else { NEVER }
    };
    let mut times = join_all(Vec::from_iter((0..PINGS.min(far.len())).map(ping))).await;
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

async fn time_routes_from_here(link: &Link) -> Vec<(SegmentId, Duration)> {
    let segments = partners(link);
    let sample = Bytes::from(vec![0; sample_bytes(link, &segments)]);
    let echo = |node| {
        let began = Instant::now();
        link.call(node, ECHO, Class::Control, sample.clone()).map(move |it| it.ok().map(|_| began.elapsed()))
    };
    let time = async |segment| (segment, first_answer(link, segment, echo).await.unwrap_or(NEVER));
    join_all(Vec::from_iter(segments.into_iter().map(time))).await
}

/// A poor uplink shows on any of its routes. A route that is lost by itself makes its far end seem dark, and takes no air.
fn partners(link: &Link) -> Vec<SegmentId> {
    let grid = link.grid();
    let all = grid.segments();
    let own = all.iter().position(|&it| Some(it) == grid.segment_of(link.id())).unwrap_or(0);
    let is_partner = |&(place, segment): &(usize, SegmentId)| {
        let distance = place.abs_diff(own);
        all.len() <= FULLY_SOUNDED_SEGMENTS_MAX
            || [distance, all.len() - distance].iter().any(|it| STRIDES.contains(it))
            || !grid.nodes_on(segment).any(|node| link.is_up(node))
    };
    all.iter().copied().enumerate().filter(is_partner).map(|(_, segment)| segment).collect()
}

fn sample_bytes(link: &Link, segments: &[SegmentId]) -> usize {
    let mut shares = Vec::from_iter(segments.iter().filter_map(|&it| link.share_bits_per_second(it)));
    shares.sort_unstable();
    let bytes = shares.get(shares.len() / 2).map_or(0, |usual| usual / 8_000 * AIRTIME_MS);
    // A segment sends and echoes a sample for each other one, and gets as many.
    (bytes / (4 * segments.len() as u64)).clamp(SAMPLE_BYTES_MIN, SAMPLE_BYTES_MAX) as usize
}

/// Asks more and more boxes of a segment, while none has answered.
async fn first_answer<T, F: Future<Output = Option<T>>>(
    link: &Link,
    segment: SegmentId,
    ask: impl Fn(NodeId) -> F,
) -> Option<T> {
    let mut boxes = Vec::from_iter(link.grid().nodes_on(segment).filter(|&it| it != link.id()));
    let turn = usize::from(link.id().0) % boxes.len().max(1);
    boxes.rotate_left(turn);
    boxes.sort_by_cached_key(|&it| (!link.is_up(it), link.is_avoided(it)));
    let (wait, ask) = (ECHO_WAIT_MAX.mul_f64(link.slowness()), &ask);
    let in_turn = async |(turn, node)| {
        sleep(wait * turn / BOXES_ASKED_MAX).await;
        ask(node).await
    };
    let asked = FuturesUnordered::from_iter((0..BOXES_ASKED_MAX).zip(boxes).map(in_turn));
    timeout(wait, asked.filter_map(ready).next()).await.ok()?
}

#[cfg(test)]
mod tests {
    use xorcast_model::Grid;
    use xorcast_net::sim::Network;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sounding_of_many_thin_segments_blames_only_the_poor_ones() {
        let network = Network::with_rate(Grid::uniform(80, 2), 1, 20_000_000);
        let links = Vec::from_iter(network.grid().nodes().map(|node| network.attach(node)).inspect(serve));
        let (own, lossy, unrouted) = (SegmentId(0), SegmentId(30), SegmentId(50));
        let poor = async || Vec::from_iter(sound(&links[0], own).await.unwrap().poor_segments(own));
        sleep(Duration::from_secs(1)).await;
        let before = network.traffic(lossy).bytes;
        assert_eq!(poor().await, []);
        assert!(network.traffic(lossy).bytes - before < 150_000);

        (0..80).filter(|&it| it != lossy.0).for_each(|it| network.set_route_loss(lossy, SegmentId(it), 0.8));
        network.set_route_loss(own, unrouted, 1.0);
        sleep(Duration::from_secs(6)).await;
        let found = poor().await;
        // It may just then seem dark, which leaves it out as well.
        assert!(found == [lossy, unrouted] || found == [unrouted] && !links[0].is_up(NodeId(60)), "{found:?}");
    }
}
