//! How long a datagram may be on the way to each segment.
//!
//! A tunnel may drop long packets without a word. When a transfer loses the same frames again and again, though its
//! polls are answered, we assume the worst of that segment at once, and send long datagrams in `pieces`. Padded probes
//! then look for the real limit. Only an answer raises it, so a lost probe does no harm, and a false alarm ends with the
//! first probe that gets through.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_model::{NodeId, SegmentId};

use super::clock::Time;
use super::header::{DATAGRAM_BYTES_MAX, IP_AND_UDP_BYTES};
use super::pieces::PIECE_BYTES_MAX;
use crate::NarrowPath;

/// A search tries the full size this often, and then halves its steps.
const FULL_PROBES: u32 = 4;
const HALVINGS: u32 = (DATAGRAM_BYTES_MAX - PIECE_BYTES_MAX).ilog2() + 1;
/// Searches are repeated, twice as far apart each time, since the tunnel may be mended.
const FIRST_REST: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(300);

struct Path {
    /// The box that showed it.
    to: NodeId,
    /// The longest datagram that is known to pass.
    bytes_max: usize,
    /// In the present search.
    probes: u32,
    searches: u32,
    probe_at: Time,
}

/// Only those that are narrow.
#[derive(Default)]
pub struct Paths(BTreeMap<SegmentId, Path>);

impl Paths {
    pub fn bytes_max(&self, segment: impl FnOnce() -> Option<SegmentId>) -> usize {
        let path = if self.0.is_empty() { None } else { segment().and_then(|segment| self.0.get(&segment)) };
        path.map_or(DATAGRAM_BYTES_MAX, |path| path.bytes_max)
    }

    pub fn suspect(&mut self, segment: SegmentId, to: NodeId, now: Time) {
        if self.0.get(&segment).is_none_or(|path| path.searches > 0) {
            self.0.insert(segment, Path { to, bytes_max: PIECE_BYTES_MAX, probes: 0, searches: 0, probe_at: now });
        }
    }

    pub fn retain(&mut self, is_up: impl Fn(NodeId) -> bool) {
        self.0.retain(|_, path| is_up(path.to));
    }

    pub fn note_passed(&mut self, to: NodeId, bytes: usize) {
        self.0.retain(|_, path| {
            path.bytes_max = path.bytes_max.max(if path.to == to { bytes } else { 0 });
            path.bytes_max < DATAGRAM_BYTES_MAX
        });
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.0.values().map(|path| path.probe_at).min()
    }

    /// A probe that is due: its receiver and its length. The next one for that path follows `interval` later.
    pub fn next_probe(&mut self, now: Time, interval: Duration) -> Option<(NodeId, usize)> {
        let path = self.0.values_mut().find(|path| path.probe_at <= now)?;
        path.probes += 1;
        let step = 1 << (FULL_PROBES + HALVINGS - path.probes);
        path.probe_at = now + interval;
        if step == 1 {
            path.probe_at += FIRST_REST.saturating_mul(2u32.saturating_pow(path.searches)).min(REST_MAX);
            (path.probes, path.searches) = (0, path.searches + 1);
        }
        Some((path.to, (path.bytes_max + step).min(DATAGRAM_BYTES_MAX)))
    }

    pub fn is_searching(&self) -> bool {
        self.0.values().any(|path| path.searches == 0)
    }

    /// Those that a whole search has borne out.
    pub fn narrow(&self) -> Vec<NarrowPath> {
        let searched = self.0.values().filter(|path| path.searches > 0);
        searched.map(|path| NarrowPath { to: path.to, mtu: path.bytes_max + IP_AND_UDP_BYTES }).collect()
    }
}
