//! Deals a cell's waiting buckets into the tasks of its next wave.
//!
//! XOR gains most when all tasks of a wave are the same size. So a wave's quota is that of its largest bucket if need
//! be, and large buckets go first, which also leaves a short last wave.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::batches::Batches;

/// More waves hide more of the reduce behind the shuffle, and lose less to a fault. Each costs a round of pulls.
const WAVES_WANTED: u64 = 4;
/// Shorter streams differ too much in length for XOR to gain its r.
const STREAM_BYTES_MIN: u64 = 3 << 10;
/// What a member holds for one wave is r times the quota.
const SIDE_INFORMATION_BYTES_MAX: u64 = 24 << 20;
const QUOTA_BYTES_MAX: u64 = 5 << 20;
/// A larger bucket has no partners for XOR, and is pulled in pages.
pub const SCHEDULED_TASK_BYTES_MAX: u64 = 12 << 20;
/// Less is not worth a box's round of pulls.
const TASK_BYTES_MIN: u64 = 24 << 10;

/// The size of a task, for a cell with this much to do for each reducer.
pub fn quota(batches: &Batches, bytes_per_reducer: u64) -> u64 {
    let most = QUOTA_BYTES_MAX.min(SIDE_INFORMATION_BYTES_MAX / u64::from(batches.layout.r()));
    let quota = (bytes_per_reducer / WAVES_WANTED)
        .max(u64::from(batches.layout.batches()) * STREAM_BYTES_MIN)
        .max(TASK_BYTES_MIN * 8);
    let waves = (bytes_per_reducer / quota).max(bytes_per_reducer.div_ceil(most)).max(1);
    (bytes_per_reducer / waves).max(TASK_BYTES_MIN)
}

/// `waiting` has each bucket's number and bytes, largest first. Returns the bucket numbers of at most `reducers` tasks.
pub fn deal(waiting: &[(u32, u64)], reducers: usize, quota: u64) -> Vec<Vec<u32>> {
    let bytes: u64 = waiting.iter().map(|(_, bytes)| bytes).sum();
    let tasks = reducers.min(bytes.div_ceil(TASK_BYTES_MIN).max(1) as usize).min(waiting.len());
    let share = bytes / tasks.max(1) as u64;
    let waves = ((share + quota / 2) / quota).max(1);
    let largest = waiting.iter().map(|&(_, bytes)| bytes).find(|&bytes| bytes <= SCHEDULED_TASK_BYTES_MAX);
    let quota = (share / waves).max(largest.unwrap_or(0));
    let is_last = waves == 1 || share <= quota + quota / 8;

    let mut dealt = vec![Vec::new(); tasks];
    let mut loads: BinaryHeap<_> = (0..tasks).map(|task| Reverse((0, task))).collect();
    for &(bucket, bytes) in waiting {
        let Some(mut least) = loads.peek_mut() else { break };
        let Reverse((load, task)) = &mut *least;
        let is_giant = bytes > SCHEDULED_TASK_BYTES_MAX;
        if dealt[*task].is_empty()
            || (!is_giant && *load <= SCHEDULED_TASK_BYTES_MAX && (is_last || *load + bytes <= quota))
        {
            dealt[*task].push(bucket);
            *load += bytes.max(1);
        }
    }
    dealt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_with_a_large_bucket_fills_the_other_tasks_to_match() {
        let waiting: Vec<_> = (0..).zip([3_000_000].into_iter().chain([100_000; 200])).collect();
        let sizes: Vec<_> = deal(&waiting, 4, 1_000_000).iter().map(Vec::len).collect();
        assert_eq!(sizes, [1, 30, 30, 30]);
    }

    #[test]
    fn a_small_remainder_is_one_task() {
        assert_eq!(deal(&[(7, 100), (8, 0), (9, 0)], 25, 1_000_000), [[7, 8, 9]]);
    }
}
