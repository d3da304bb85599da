//! Times how long this box takes to reach most voters. It runs on the links' own threads, in the airtime of consensus, so
//! it shows loss, a thin uplink, a bad port and a full queue, and not how busy any box is.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use xorcast_model::NodeId;
use xorcast_net::{CallError, Class, Link, Service};

use crate::context::Context;
use crate::raft::pulse::naps_on_time;

const ECHO: Service = Service(19);
/// One after another. Loss shows by the number of frames, so only the first has a sample.
pub const ROUND_TRIPS: u32 = 3;
/// One frame at an MTU of 1,280.
const FRAME: [u8; 1_100] = [0; _];
/// For all voters together, but each gets one. They fill an uplink of 1 Mbit/s for 0.4 s.
const FRAMES_MAX: usize = 24;

pub fn serve(link: &Link) {
    link.serve_on_own_thread(ECHO, |_, sample| sample);
}

/// Until most of these boxes have answered, or the `limit`. Nothing if this box's link has stalled meanwhile.
pub async fn time(context: &Context, voters: Vec<NodeId>, limit: Duration) -> Option<Duration> {
    let (link, class) = (context.link.clone(), context.class_of_consensus());
    let frames = (context.pace.batch_bytes / FRAME.len()).min(FRAMES_MAX) / voters.len().saturating_sub(1).max(2);
    let timing = async move {
        let (began, others) = (Instant::now(), voters.iter().filter(|&&it| it != link.id()));
        let needed = voters.len() / 2 + 1 - usize::from(voters.contains(&link.id()));
        let echoes = FuturesUnordered::from_iter(others.map(|&voter| visit(&link, voter, class, frames.max(1))));
        let reached = timeout(limit, echoes.filter(|&it| ready(it)).take(needed).count());
        tokio::select! { biased;
            () = async { while naps_on_time().await {} } => None,
            reached = reached => Some(if reached == Ok(needed) { began.elapsed() } else { limit }),
        }
    };
    context.link.on_own_thread(timing).await
}

async fn visit(link: &Link, voter: NodeId, class: Class, frames: usize) -> bool {
    let mut is_reached = !join_all((0..frames).map(|_| echo(link, voter, class, &FRAME))).await.contains(&false);
    for _ in 1..ROUND_TRIPS {
        is_reached = is_reached && echo(link, voter, class, &[]).await;
    }
    is_reached
}

pub async fn echo(link: &Link, node: NodeId, class: Class, sample: &'static [u8]) -> bool {
    // The latter is the answer of 0.7.0.
    matches!(link.call(node, ECHO, class, Bytes::from_static(sample)).await, Ok(_) | Err(CallError::NotServed))
}
