//! The traffic that each box makes. Every pattern puts the same useful bytes on segment 0.

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, SegmentId, wire};
use xorcast_net::{Class, Link, SPRAY_BYTES_MAX, Service};

pub const RUN: Service = Service(1);
pub const SINK: Service = Service(2);
const PULL: Service = Service(3);

/// The boxes that take part on one segment.
const CELL_BOXES: usize = 25;
const PULLS_IN_FLIGHT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Pattern {
    /// Nothing, for as long as the others would take at 200 Mbit/s.
    Idle,
    /// One box sprays.
    SprayOne,
    /// Every box sprays, each frame to four others.
    SprayAll,
    /// Every box multicalls the others with 500 kB at a time.
    Ingest,
    /// One box pulls a single message from another segment.
    PullOne,
    /// Every box pulls 2 kB at a time from all over the grid.
    PullSmall,
    /// The same with 2 kB to 2 MB, most of them small.
    PullMixed,
    /// On all segments at once, half sprays and half pulls in both directions.
    Shuffle,
    /// Every box pulls 4.5 kB at a time, on average, as in a job whose keys have homes.
    AllPullSmall,
    /// The same with 40 kB, as in a job whose keys have none.
    AllPullLarge,
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub pattern: Pattern,
    pub bytes: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub failed_calls: usize,
    /// This box's view of the grid's health has changed.
    pub alarmed: bool,
    pub airtime_bytes: u64,
}

pub fn serve(link: &Link) {
    let zeros = Bytes::from(vec![0; xorcast_net::MESSAGE_BYTES_MAX]);
    let own = (link.clone(), zeros.clone());
    link.on_spray(SINK, |_, _| {});
    link.serve(SINK, async |_, _| Bytes::new());
    link.serve(PULL, move |_, request| std::future::ready(zeros.slice(..wire::decode::<usize>(&request).unwrap())));
    link.serve(RUN, move |_, request| {
        let (link, zeros) = own.clone();
        async move {
            let (health, before) = (link.health(), link.counters().sent);
            let failed_calls = run(&link, &zeros, wire::decode(&request).unwrap()).await;
            let airtime_bytes = link.counters().sent.since(&before).total();
            wire::encode(&Report { failed_calls, alarmed: health.has_changed().unwrap(), airtime_bytes })
        }
    });
}

/// The boxes that have work in this pattern.
pub fn workers(link: &Link, pattern: Pattern) -> Vec<NodeId> {
    let grid = link.grid();
    let cell = |segment| grid.nodes_on(segment).take(CELL_BOXES);
    match pattern {
        Pattern::Idle => vec![NodeId(0)],
        Pattern::SprayOne | Pattern::PullOne => cell(SegmentId(0)).last().into_iter().collect(),
        Pattern::Shuffle | Pattern::AllPullSmall | Pattern::AllPullLarge => {
            grid.segments().into_iter().flat_map(cell).collect()
        }
        _ => cell(SegmentId(0)).collect(),
    }
}

/// Returns how many calls failed.
async fn run(link: &Link, zeros: &Bytes, Run { pattern, bytes }: Run) -> usize {
    let (grid, mut random) = (link.grid(), SmallRng::seed_from_u64(link.id().0.into()));
    let segment = grid.members[&link.id()].segment;
    let cell: Vec<_> = grid.nodes_on(segment).take(CELL_BOXES).collect();
    let far: Vec<_> = grid.nodes().filter(|&node| grid.segment_of(node) != Some(segment)).collect();
    let own_bytes = bytes / cell.len();

    let spray = async |bytes: usize| {
        let audience = |index: usize| (0..4).fold(0, |mask, step| mask | 1 << ((index + 3 * step) % cell.len()));
        let frame = |index| (audience(index), zeros.slice(..SPRAY_BYTES_MAX));
        link.spray(SINK, Class::Coded, 0, &cell, (0..bytes / SPRAY_BYTES_MAX).map(frame).collect()).await;
        0
    };
    let mut pull = async |mut bytes: usize, size: fn(f64) -> usize| {
        let mut calls = Vec::new();
        while bytes > 0 {
            let len = size(random.random()).min(bytes);
            calls.push(link.call(*far.choose(&mut random).unwrap(), PULL, Class::Plain, wire::encode(&len)));
            bytes -= len;
        }
        let replies: Vec<_> = stream::iter(calls).buffer_unordered(PULLS_IN_FLIGHT).collect().await;
        replies.iter().filter(|reply| reply.is_err()).count()
    };
    let mixed = |chance: f64| (2000.0 / chance.max(0.001)) as usize;
    match pattern {
        Pattern::Idle => {
            tokio::time::sleep(std::time::Duration::from_secs_f64(bytes as f64 / 25e6)).await;
            0
        }
        Pattern::SprayOne => spray(bytes).await,
        Pattern::SprayAll => spray(own_bytes).await,
        Pattern::Ingest => {
            let files = own_bytes.div_ceil(500_000);
            let file = |_| link.multicall(&cell, SINK, Class::Ingest, zeros.slice(..own_bytes / files));
            let replies: Vec<_> =
                stream::iter((0..files).map(file).collect::<Vec<_>>()).flatten_unordered(2).collect().await;
            replies.iter().filter(|(_, reply)| reply.is_err()).count()
        }
        Pattern::PullOne => pull(bytes, |_| xorcast_net::MESSAGE_BYTES_MAX).await,
        Pattern::PullSmall => pull(own_bytes, |_| 2000).await,
        Pattern::PullMixed => pull(own_bytes, mixed).await,
        Pattern::Shuffle => tokio::join!(spray(own_bytes / 2), pull(own_bytes / 4, mixed)).1,
        Pattern::AllPullSmall => pull(own_bytes / 2, |chance| 500 + (8000.0 * chance) as usize).await,
        Pattern::AllPullLarge => pull(own_bytes / 2, |chance| 30_000 + (20_000.0 * chance) as usize).await,
    }
}
