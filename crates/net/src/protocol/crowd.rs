//! Keeps the polls of all boxes together from filling the one segment that they wait for.
//!
//! A box cannot see who else is waiting. But a crowd makes everybody wait, so the longer a box has waited, the less often it asks.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use xorcast_model::NodeId;

use super::courier::Courier;

/// With its answer.
const POLL_BYTES: u64 = 200;
const SHARE_ONE_IN: u64 = 4;

/// The least pause after a poll to this box, when polls have gone on for so long. It grows until the whole grid's would take
/// a quarter of that box's segment, and `times` that. On a small grid this is less than any other pause.
pub fn pause(to: NodeId, waited: Duration, times: u32, courier: &Courier) -> Duration {
    let topology = &courier.topology;
    let Some(segment) = topology.grid.segment_of(to).filter(|&it| it != courier.segment) else { return Duration::ZERO };
    let segment = &topology.segments[&segment];
    let far_boxes = (topology.grid.members.len() - segment.members.len()) as u64;
    let all =
        Duration::from_micros(far_boxes * POLL_BYTES * 8 * SHARE_ONE_IN * 1_000_000 / segment.share_bits_per_second);
    // Those who began together would come back together.
    let chance = FxBuildHasher.hash_one((courier.me, to, courier.now())) % 256;
    (waited / 2).min(all.div_f64(topology.slowness) * times).mul_f64(0.75 + chance as f64 / 512.0)
}
