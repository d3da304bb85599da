//! Deals a cell's waiting buckets into the tasks of its next wave.
//!
//! XOR gains most when all tasks of a wave are the same size. So a wave's quota is that of its largest bucket if need
//! be, and large buckets go first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use xorcast_model::engine::Token;

use super::ledger::TaskId;
use crate::batches::Batches;
use crate::protocol::SCHEDULED_TASK_BYTES_MAX;

/// More waves hide more of the reduce behind the shuffle, and lose less to a fault. Each costs a round of pulls.
const WAVES_WANTED: u64 = 4;
/// Shorter streams differ too much in length for XOR to gain its r.
const STREAM_BYTES_MIN: u64 = 3 << 10;
/// What a member holds for one wave: r times the quota, less what the receivers hold themselves.
const SIDE_INFORMATION_BYTES_MAX: u64 = 32 << 20;
/// A design with very many batches gets more than the first, so that its streams are not far too short.
const QUOTA_BYTES_MAX: [u64; 2] = [5 << 20, 10 << 20];
/// A bucket of more than this share of a task is dealt by its size, and others by their tokens.
const LARGE_ONE_IN: u64 = 8;
/// Less is not worth a box's round of pulls.
pub const TASK_BYTES_MIN: u64 = 24 << 10;
/// Where no batch is mapped twice, a task pulls from every box of the grid. It should have this much for each of them.
const BYTES_PER_SERVER_WANTED: u64 = 12 << 10;
/// With fewer in its wave, a task has no peers by which to be found late.
const PEERS_WANTED: usize = 4;

/// The least that is worth a wave.
fn useful_bytes(batches: &Batches) -> u64 {
    (u64::from(batches.layout.batches()) * STREAM_BYTES_MIN).max(TASK_BYTES_MIN * 8)
}

/// The size of a task, for a cell with this much to do for each reducer.
pub fn quota(batches: &Batches, bytes_per_reducer: u64) -> u64 {
    let (r, members) = (u64::from(batches.layout.r()), u64::from(batches.layout.holding().count_ones()));
    let fitting = SIDE_INFORMATION_BYTES_MAX * members / (r * (members - r)).max(1);
    let most = (useful_bytes(batches) * 3 / 4).clamp(QUOTA_BYTES_MAX[0], QUOTA_BYTES_MAX[1]).min(fitting);
    let quota = (bytes_per_reducer / WAVES_WANTED).max(useful_bytes(batches));
    let waves = (bytes_per_reducer / quota).max(bytes_per_reducer.div_ceil(most)).max(1);
    (bytes_per_reducer / waves).max(TASK_BYTES_MIN)
}

/// A bucket in a cell's pool.
#[derive(Clone, Copy)]
pub struct Waiting {
    pub number: u32,
    pub first: Token,
    pub bytes: u64,
    /// The task that was hedged on it, and may still win.
    pub rival: Option<TaskId>,
}

/// `waiting` is in order of size, largest first. Returns the bucket numbers of at most `reducers` tasks.
///
/// A task that was hedged can win only if no copy has mixed its buckets with others. So these come last, which gives
/// it time, and apart. Calling a healthy box slow then costs at most the airtime of a wave that nothing waits for.
pub fn deal(waiting: &[Waiting], reducers: usize, quota: u64) -> Vec<Vec<u32>> {
    let mut by_rival = BTreeMap::<_, Vec<_>>::new();
    waiting.iter().for_each(|&bucket| by_rival.entry(bucket.rival).or_default().push(bucket));
    if let Some(unrivalled) = by_rival.get(&None) {
        return deal_evenly(unrivalled, reducers, quota);
    }
    let (bytes, spare) = (bytes_of(waiting).max(1), reducers.saturating_sub(by_rival.len()) as u64);
    let copy = |buckets: &Vec<_>| deal_evenly(buckets, 1 + (spare * bytes_of(buckets) / bytes) as usize, quota);
    by_rival.values().take(reducers).flat_map(copy).collect()
}

/// As [`deal`], for tasks that get nothing by XOR and must each ask `servers` boxes. Pulls would otherwise grow with the square
/// of the grid, and cost more than the few rows that they bring.
pub fn deal_for_pulls(waiting: &[Waiting], reducers: usize, quota: u64, servers: u32) -> Vec<Vec<u32>> {
    let task_bytes = (u64::from(servers) * BYTES_PER_SERVER_WANTED).clamp(TASK_BYTES_MIN, QUOTA_BYTES_MAX[0]);
    let tasks = (bytes_of(waiting).div_ceil(task_bytes) as usize).max(PEERS_WANTED);
    deal(waiting, reducers.min(tasks), quota.max(task_bytes))
}

fn bytes_of(buckets: &[Waiting]) -> u64 {
    buckets.iter().map(|bucket| bucket.bytes).sum()
}

fn deal_evenly(waiting: &[Waiting], reducers: usize, quota: u64) -> Vec<Vec<u32>> {
    let bytes = bytes_of(waiting);
    let tasks = reducers.min(bytes.div_ceil(TASK_BYTES_MIN).max(1) as usize).min(waiting.len());
    let share = bytes / tasks.max(1) as u64;
    let largest = waiting.iter().map(|bucket| bucket.bytes).find(|&bytes| bytes <= SCHEDULED_TASK_BYTES_MAX);
    let waves = ((share + quota / 2) / quota).max(1);
    let size = (share / waves).max(largest.unwrap_or(0));
    let room = if share <= size + size / 8 { u64::MAX } else { size };
    let (large, small) = waiting.split_at(waiting.partition_point(|bucket| bucket.bytes > size / LARGE_ONE_IN));

    let mut dealt = vec![Vec::new(); tasks];
    let mut loads: BinaryHeap<_> = (0..tasks).map(|task| Reverse((0, task))).collect();
    for &Waiting { number, bytes, .. } in large {
        let Some(mut least) = loads.peek_mut() else { break };
        let Reverse((load, task)) = &mut *least;
        if *load == 0 || (bytes.max(*load) <= SCHEDULED_TASK_BYTES_MAX && *load + bytes <= room) {
            dealt[*task].push(number);
            *load += bytes;
        }
    }
    let open = loads.into_iter().map(|Reverse(entry)| entry).filter(|&(load, _)| load <= SCHEDULED_TASK_BYTES_MAX);
    top_up(&mut dealt, open.collect(), small.to_vec(), room);
    dealt.retain(|buckets| !buckets.is_empty());
    dealt
}

/// Fills the `open` tasks, each given with its load, to one level of at most `room`. Neighbouring buckets stay
/// together, since each range of a task is named in every pull and looked up in every batch.
fn top_up(dealt: &mut [Vec<u32>], mut open: Vec<(u64, usize)>, mut buckets: Vec<Waiting>, room: u64) {
    let weight = |bucket: &Waiting| bucket.bytes.max(1);
    open.sort_unstable();
    let levels = (1..).zip(&open).scan(buckets.iter().map(weight).sum::<u64>(), |poured, (tasks, (load, _))| {
        *poured += load;
        Some(poured.div_ceil(tasks))
    });
    let level = levels.min().unwrap_or(0).min(room);
    buckets.sort_unstable_by_key(|bucket| bucket.first);
    let (mut buckets, mut due, mut given) = (buckets.into_iter().peekable(), 0, 0);
    for (load, task) in open {
        due += level.saturating_sub(load);
        while let Some(bucket) = buckets.next_if(|bucket| given + weight(bucket).div_ceil(2) <= due) {
            given += weight(&bucket);
            dealt[task].push(bucket.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const QUOTA: u64 = 1_000_000;

    fn waiting(bytes: impl IntoIterator<Item = u64>) -> Vec<Waiting> {
        let mut waiting: Vec<_> =
            (0..).zip(bytes).map(|(i, bytes)| Waiting { number: i, first: i, bytes, rival: None }).collect();
        waiting.sort_by_key(|bucket| Reverse(bucket.bytes));
        waiting
    }

    #[test]
    fn a_wave_with_a_large_bucket_fills_the_other_tasks_to_match_with_neighbours() {
        let dealt = deal(&waiting([3_000_000].into_iter().chain([100_000; 200])), 4, QUOTA);
        assert_eq!(dealt, [0..1, 1..31, 31..61, 61..91].map(Vec::from_iter));
    }

    #[test]
    fn the_more_boxes_a_task_must_ask_the_fewer_tasks_there_are() {
        let tasks = |servers| deal_for_pulls(&waiting([10_000; 2400]), 25, QUOTA, servers);
        assert_eq!([25, 400, 2000].map(|servers| tasks(servers).len()), [25, 5, 5]);
        assert_eq!(tasks(400).concat().len(), 2400);
    }

    #[test]
    fn a_small_remainder_is_one_task() {
        assert_eq!(deal(&waiting([100, 0, 0]), 25, QUOTA), [[0, 1, 2]]);
    }

    #[test]
    fn the_buckets_of_hedged_tasks_come_last_and_apart() {
        let mut waiting = waiting([50_000; 7]);
        for (bucket, wave) in waiting.iter_mut().zip([0, 1, 0, 1, 0, 0]) {
            bucket.rival = Some(TaskId { wave, node: xorcast_model::NodeId(3) });
        }
        assert_eq!(deal(&waiting, 4, QUOTA), [[6]]);
        assert_eq!(deal(&waiting[..6], 4, QUOTA), [[0, 4], [2, 5], [1, 3]]);
        assert_eq!(deal(&waiting[..6], 1, QUOTA), [[0, 2, 4, 5]]);
    }

    proptest! {
        #[test]
        fn every_wave_deals_something_and_no_bucket_twice(
            bytes in prop::collection::vec(prop_oneof![0..3u64, 0..200_000u64, 0..20_000_000u64], 1..200),
            reducers in 1..30usize,
        ) {
            let mut waiting = waiting(bytes);
            while !waiting.is_empty() {
                let (dealt, before) = (deal(&waiting, reducers, QUOTA), waiting.len());
                prop_assert!((1..=reducers).contains(&dealt.len()));
                let dealt = dealt.concat();
                waiting.retain(|bucket| !dealt.contains(&bucket.number));
                prop_assert_eq!(waiting.len() + dealt.len(), before);
            }
        }
    }
}
