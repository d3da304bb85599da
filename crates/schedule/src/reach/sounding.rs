//! Times routes: one box of each segment has a sample echoed by other segments.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use xorcast_model::{NodeId, SegmentId, wire};
use xorcast_net::{Class, Link, Service};

use super::distances::Distances;
use super::routes::{NEVER, Routes};

const ECHO: Service = Service(67);
const SOUND: Service = Service(68);

/// What a sounding's samples take of a usual segment's air.
const AIRTIME_MS: u64 = 30;
const SAMPLE_BYTES_MAX: u64 = 48 << 10;
/// Loss shows by the number of frames, not by their size. So this many empty echoes, one after another, go with each sample.
const EMPTY_ECHOES: u32 = 3;
/// A long sample needs as many, for credit each way. One more is for boxes that have yet to greet each other.
const ROUND_TRIPS: u32 = EMPTY_ECHOES + 1;
/// Both come on top of the calm round trips.
const ECHO_WAIT_MAX: Duration = Duration::from_millis(800);
const REPORT_WAIT_MAX: Duration = Duration::from_millis(1_200);
/// Of one segment. Each may be faulty by itself.
const BOXES_ASKED_MAX: u32 = 5;
/// More would answer slowness with load, and give a lossy route more chances to look sound.
const BOXES_SAMPLED_MAX: u32 = 2;
const PINGS: usize = 3;
/// With more, the samples for every route would fill the air, and make sound routes look poor.
const FULLY_SOUNDED_SEGMENTS_MAX: usize = 32;
/// Each segment then sounds those that are so many places away, on either side.
const STRIDES: [usize; 3] = [1, 4, 15];

pub fn serve(link: &Link, distances: &Distances) {
    link.serve(ECHO, |_, sample| ready(sample));
    let own = (link.clone(), distances.clone());
    link.serve(SOUND, move |_, spared| {
        let (link, distances) = own.clone();
        async move { wire::encode(&time_routes_from_here(&link, &distances, wire::decode(&spared).ok()).await) }
    });
}

async fn echo(link: &Link, node: NodeId, sample: Bytes) -> Option<Duration> {
    let began = Instant::now();
    link.call(node, ECHO, Class::Control, sample).await.ok().map(|_| began.elapsed())
}

async fn answering_box(link: &Link, segment: SegmentId, round_trip: Duration) -> Option<NodeId> {
    let is_there = |node| echo(link, node, Bytes::new()).map(move |it| it.map(|_| node));
    first_answer(link, segment, BOXES_ASKED_MAX, 2 * round_trip, is_there).await
}

/// The first call to a box may take two, so the second is timed.
pub async fn round_trip(link: &Link, segment: SegmentId) -> Option<Duration> {
    let node = answering_box(link, segment, ECHO_WAIT_MAX / 4).await?;
    timeout(ECHO_WAIT_MAX.mul_f64(link.slowness()), echo(link, node, Bytes::new())).await.ok()?
}

/// Nothing if no box at all has answered, which may be this box's own doing.
pub async fn sound(link: &Link, distances: &Distances, own: SegmentId) -> Option<Routes> {
    let report = async |segment| {
        let delegate =
            if segment == own { link.id() } else { answering_box(link, segment, distances.to(segment)).await? };
        let reply = link.call(delegate, SOUND, Class::Control, Bytes::new()).await.ok()?;
        Some((segment, wire::decode::<Vec<(SegmentId, Duration)>>(&reply).ok()?))
    };
    // To find and ask a delegate takes three round trips, and its own routes may be twice as long as ours.
    let wait = REPORT_WAIT_MAX.mul_f64(link.slowness()) + distances.longest() * (3 + 2 * ROUND_TRIPS);
    let reports = Vec::from_iter(link.grid().segments().into_iter().map(|it| timeout(wait, report(it))));
    let (mut routes, mut is_answered) = (Routes::default(), false);
    for (from, times) in join_all(reports).await.into_iter().flatten().flatten() {
        is_answered |= times.iter().any(|&(_, took)| took != NEVER);
        times.into_iter().filter(|&(to, _)| to != from).for_each(|(to, took)| routes.note(from, to, took));
    }
    is_answered.then_some(routes)
}

/// The middle one of the round trips to a few boxes of other segments, which change with the `turn`, each less what is `usual`.
pub async fn far_round_trip(link: &Link, usual: &Distances, turn: usize) -> Option<Duration> {
    let grid = link.grid();
    let far =
        Vec::from_iter(grid.nodes().filter(|&it| grid.segment_of(it) != grid.segment_of(link.id()) && link.is_up(it)));
    let wait = ECHO_WAIT_MAX.mul_f64(link.slowness());
    let ping = async |index: usize| {
        let node = far[(turn + index * far.len() / PINGS) % far.len()];
        let round_trips = if link.incarnation(node).is_some() { 1 } else { 2 };
        let usual = grid.segment_of(node).map_or(Duration::ZERO, |it| usual.to(it)) * round_trips;
        let took = timeout(wait + usual, echo(link, node, Bytes::new())).await.ok().flatten();
        took.map_or(NEVER, |it| it.saturating_sub(usual))
    };
    let mut times = join_all(Vec::from_iter((0..PINGS.min(far.len())).map(ping))).await;
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

/// By how much each took longer than it would in calm times.
async fn time_routes_from_here(
    link: &Link,
    distances: &Distances,
    spared: Option<SegmentId>,
) -> Vec<(SegmentId, Duration)> {
    let mut segments = partners(link);
    let sample = &Bytes::from(vec![0; sample_bytes(link, &segments)]);
    segments.retain(|&it| Some(it) != spared);
    let try_out = |node| async move {
        let began = Instant::now();
        let empty_echoes = async {
            for _ in 0..EMPTY_ECHOES {
                echo(link, node, Bytes::new()).await?;
            }
            Some(())
        };
        let (long, empty) = join(echo(link, node, sample.clone()), empty_echoes).await;
        long.and(empty).map(|()| began.elapsed())
    };
    let time = async |segment| {
        let usual = distances.to(segment) * ROUND_TRIPS + Duration::from_millis(AIRTIME_MS);
        let took = first_answer(link, segment, BOXES_SAMPLED_MAX, usual, try_out).await;
        (segment, took.map_or(NEVER, |it| it.saturating_sub(usual)))
    };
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
    (bytes / (4 * segments.len() as u64)).min(SAMPLE_BYTES_MAX) as usize
}

/// Asks more and more boxes of a segment, while none has answered in the `usual` time.
async fn first_answer<T, F: Future<Output = Option<T>>>(
    link: &Link,
    segment: SegmentId,
    boxes_max: u32,
    usual: Duration,
    ask: impl Fn(NodeId) -> F,
) -> Option<T> {
    let mut boxes = Vec::from_iter(link.grid().nodes_on(segment).filter(|&it| it != link.id()));
    let turn = usize::from(link.id().0) % boxes.len().max(1);
    boxes.rotate_left(turn);
    boxes.sort_by_cached_key(|&it| (!link.is_up(it), link.is_avoided(it)));
    let (wait, ask) = (ECHO_WAIT_MAX.mul_f64(link.slowness()), &ask);
    let in_turn = async |(turn, node): (u32, _)| {
        sleep(usual * turn.min(1) + wait * turn / boxes_max).await;
        ask(node).await
    };
    let asked = FuturesUnordered::from_iter((0..boxes_max).zip(boxes).map(in_turn));
    timeout(wait + 2 * usual, asked.filter_map(ready).next()).await.ok()?
}

#[cfg(test)]
mod tests;
