//! Keeps what all other segments send unasked from filling one.
//!
//! A box cannot see who else is waiting. But a crowd makes everybody wait, so the longer a box has waited, the less often it asks.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use xorcast_model::NodeId;

use super::courier::Courier;
use super::frame::FULL_FRAME_BYTES;

/// With its answer.
const POLL_BYTES: u64 = 200;
const SHARE_ONE_IN: u64 = 4;
/// What a switch is taken to hold.
const QUEUE_MS: u64 = 50;

/// So many from every other segment at once still fit this box's queue, as when all answer the leader.
pub fn frames_from_each_segment(to: NodeId, courier: &Courier) -> usize {
    let segments = &courier.topology.segments;
    let share = courier.topology.grid.segment_of(to).map_or(0, |it| segments[&it].share_bits_per_second);
    (share / 8_000 * QUEUE_MS) as usize / FULL_FRAME_BYTES / (segments.len() - 1).max(1)
}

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
