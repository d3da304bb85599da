//! What a design costs a cell in time and in flash, and which design to take. `journal/choosing-r.md` has the fit.

use xorcast_model::Design;

use crate::Layout;

/// The share of a segment's capacity that a shuffle fills with payload.
const LINK_EFFICIENCY: f64 = 0.92;
/// Planning, the round trips of a wave, the output and the commit.
const FIXED_S: f64 = 0.17;
/// CPU costs, each as the bytes that a box could map in the same time: to count one byte by key, which only one of its
/// holders does, to cut it into a stream and XOR it, and to reduce it; to map one batch; to schedule one stream.
const COUNT_COST: f64 = 0.5;
const CUT_COST: f64 = 0.4;
const REDUCE_COST: f64 = 8.3;
const BATCH_COST: f64 = 29_000.0;
const STREAM_COST: f64 = 30.0;
/// Streams of this length differ so much that XOR gains half of what it might.
const RAGGED_STREAM_BYTES: f64 = 260.0;
/// A stream's digest, length and framing.
const STREAM_OVERHEAD_BYTES: f64 = 32.0;
/// A pack's header, its part-filled last block, and the file's entry in the log.
const FLASH_BYTES_PER_FILE: f64 = 20e3;
/// With one copy, every box that is away costs a rebuild from shards, which doubles a job's time.
const R_MIN: u8 = 2;
/// The costs were not fitted beyond this.
const R_MAX: u8 = 8;
/// A design must save this much of a job's time, and this many seconds, to replace the one in use.
const SAVING_MIN: (f64, f64) = (0.05, 0.1);
/// It must also be faster if the map's speed is wrong by this factor, either way. Then noise cannot undo the change.
const SPEED_ERROR: f64 = 1.25;
/// A design must fit into this share of the budget to be taken up, so that a slightly larger window does not undo it.
const BUDGET_SHARE_MAX: f64 = 0.9;
/// Of designs this close to the fastest, the one that writes least is best.
const NEAR_FASTEST: f64 = 1.03;

/// One segment's usual window, and the job that reads it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Workload {
    pub members: usize,
    pub link_bytes_per_s: f64,
    /// Of one box.
    pub map_bytes_per_s: f64,
    /// What a box can keep of its map output before it spills.
    pub memory_bytes: f64,
    /// Compressed.
    pub window_bytes: f64,
    pub window_files: f64,
    pub windows_per_day: f64,
    /// The size of one erasure shard, over that of its chunk.
    pub shard_share: f64,
    /// Map output over input: what is reduced in the cell, and what is reduced on other segments.
    pub local_share: f64,
    pub crossing_share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    pub design: Design,
    /// From submission to commit.
    pub seconds: f64,
    /// On a box that holds batches.
    pub flash_bytes_per_day: f64,
}

impl Workload {
    pub fn cost(&self, layout: &Layout) -> Cost {
        let (r, batches, gain) = (f64::from(layout.r()), f64::from(layout.batches()), f64::from(layout.gain()));
        let holders = f64::from(layout.holding().count_ones());
        let (held_share, output_share) = (r / holders, self.local_share + self.crossing_share);
        let (held_bytes, local_bytes) = (self.window_bytes * held_share, self.window_bytes * self.local_share);

        let (waves, cut_work) = waves(layout, local_bytes);
        let streams = batches * holders * waves;
        let raggedness = RAGGED_STREAM_BYTES / (RAGGED_STREAM_BYTES + local_bytes / streams);
        let real_gain = gain - (gain - 1.0) * raggedness;
        let coded_bytes = (local_bytes + streams * STREAM_OVERHEAD_BYTES) * (1.0 - held_share) / real_gain;
        // About as much enters a segment as leaves it.
        let crossing_bytes = 2.0 * self.window_bytes * self.crossing_share;
        let air_s = (coded_bytes + crossing_bytes) / (self.link_bytes_per_s * LINK_EFFICIENCY);

        let map_s = Self::map_work(layout, self.window_bytes, self.local_share) / self.map_bytes_per_s;
        let reduce_work = self.window_bytes * output_share / holders * REDUCE_COST;
        let cpu_s = (cut_work * (waves - 1.0) + reduce_work) / self.map_bytes_per_s;
        // One wave is reduced while the next is on the air.
        let seconds = FIXED_S + map_s + air_s.max(cpu_s) + air_s.min(cpu_s) / waves;

        let shard_bytes = (self.window_bytes - held_bytes) * self.shard_share;
        let spilled_bytes = (held_bytes * output_share - self.memory_bytes).max(0.0);
        let flash_bytes = held_bytes + shard_bytes + spilled_bytes + self.window_files * FLASH_BYTES_PER_FILE;
        Cost { design: layout.design(), seconds, flash_bytes_per_day: flash_bytes * self.windows_per_day }
    }

    /// What one box does before the first wave can be sent, in bytes of map. Over the time that it took, this is
    /// `map_bytes_per_s`.
    pub fn map_work(layout: &Layout, input_bytes: f64, local_share: f64) -> f64 {
        let each_copy = input_bytes + f64::from(layout.batches()) * BATCH_COST;
        let all_boxes = each_copy * f64::from(layout.r()) + input_bytes * COUNT_COST;
        all_boxes / f64::from(layout.holding().count_ones()) + waves(layout, input_bytes * local_share).1
    }

    /// The design to use in place of `current`, which is `current` itself unless it breaks the budget or another is
    /// clearly faster. If no design keeps the budget, it is the one that writes least.
    pub fn choose(&self, current: &Layout, flash_bytes_per_day_max: f64) -> Cost {
        let (in_use, current, costs) = (current, self.cost(current), self.costs());
        let by_flash = |a: &Cost, b: &Cost| a.flash_bytes_per_day.total_cmp(&b.flash_bytes_per_day);
        let affordable =
            costs.iter().copied().filter(|it| it.flash_bytes_per_day <= flash_bytes_per_day_max * BUDGET_SHARE_MAX);
        let fastest_s = affordable.clone().map(|it| it.seconds).fold(f64::INFINITY, f64::min);
        let best = affordable.filter(|it| it.seconds <= fastest_s * NEAR_FASTEST).min_by(by_flash);
        if current.flash_bytes_per_day > flash_bytes_per_day_max {
            return best.or(costs.into_iter().min_by(by_flash)).unwrap_or(current);
        }
        let saving_min_s = (current.seconds * SAVING_MIN.0).max(SAVING_MIN.1);
        let wins_at = |design, factor| {
            let other = Self { map_bytes_per_s: self.map_bytes_per_s * factor, ..*self };
            Layout::new(design, self.members).is_some_and(|it| other.cost(&it).seconds < other.cost(in_use).seconds)
        };
        let is_sure = |best: &Cost| wins_at(best.design, SPEED_ERROR) && wins_at(best.design, 1.0 / SPEED_ERROR);
        best.filter(|best| current.seconds - best.seconds >= saving_min_s && is_sure(best)).unwrap_or(current)
    }

    /// Of every design that codes, fastest first.
    pub fn costs(&self) -> Vec<Cost> {
        let designs = (R_MIN..(self.members as u8).min(R_MAX + 1))
            .flat_map(|r| [Design::Subsets { r }, Design::Resolvable { r }]);
        let layouts = designs.filter_map(|design| Layout::new(design, self.members));
        let layouts = layouts.filter(|layout| layout.gain() > 1 && layout.is_practical());
        let mut costs: Vec<_> = layouts.map(|layout| self.cost(&layout)).collect();
        costs.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
        costs
    }
}

/// How many waves shuffle these bytes, and a box's work to build one.
///
/// The coordinator deals about four, or fewer to keep streams long, or more to bound a wave's memory. The number is not
/// rounded, because a step in the cost would make the choice flap.
fn waves(layout: &Layout, local_bytes: f64) -> (f64, f64) {
    let (r, batches) = (f64::from(layout.r()), f64::from(layout.batches()));
    let holders = f64::from(layout.holding().count_ones());
    let bytes_per_reducer = local_bytes / holders;
    let wanted = (bytes_per_reducer / (batches * 3e3).max(200e3) - 0.5).clamp(1.0, 4.0);
    let waves = wanted.max(bytes_per_reducer / (25e6 / r).min(5e6));
    (waves, bytes_per_reducer * r / waves * CUT_COST + batches * holders * STREAM_COST)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: f64 = 12e9;
    /// The main job's busiest segment.
    const USUAL: Workload = Workload {
        members: 25,
        link_bytes_per_s: 25e6,
        map_bytes_per_s: 90e6,
        memory_bytes: 150e6,
        window_bytes: 390e6,
        window_files: 375.0,
        windows_per_day: 96.0,
        shard_share: 0.1,
        local_share: 0.9,
        crossing_share: 0.1,
    };

    fn layout(design: Design, workload: &Workload) -> Layout {
        Layout::new(design, workload.members).unwrap()
    }

    fn chosen(workload: Workload, budget: f64) -> Layout {
        let first = layout(Layout::choose(workload.members, None), &workload);
        layout(workload.choose(&first, budget).design, &workload)
    }

    #[test]
    fn r_follows_whatever_is_scarce() {
        assert_eq!(chosen(USUAL, BUDGET).design(), Design::Resolvable { r: 5 });
        assert!(chosen(Workload { map_bytes_per_s: 5e6, ..USUAL }, BUDGET).r() < 4);
        assert!(chosen(Workload { link_bytes_per_s: 1e9, ..USUAL }, BUDGET).r() < 4);
        assert!(
            chosen(Workload { link_bytes_per_s: 2e6, local_share: 1.0, crossing_share: 0.0, ..USUAL }, 20e9).r() > 5
        );
        assert!(chosen(Workload { members: 6, window_bytes: 60e6, link_bytes_per_s: 5e6, ..USUAL }, BUDGET).r() > 3);
    }

    #[test]
    fn the_budget_is_kept_if_any_design_can_keep_it() {
        for gigabytes in 1..=12 {
            let budget = f64::from(gigabytes) * 1e9;
            let layout = chosen(USUAL, budget);
            let is_kept = USUAL.cost(&layout).flash_bytes_per_day <= budget;
            assert_eq!(is_kept, USUAL.costs().iter().any(|it| it.flash_bytes_per_day <= budget), "{gigabytes} GB");
            assert!(is_kept || layout.r() == R_MIN);
        }
    }

    #[test]
    fn noisy_measurements_never_bring_back_a_design_that_was_left() {
        for members in 1..=32 {
            for (map_mb, window_mb) in [2.0, 10.0, 40.0, 160.0].into_iter().flat_map(|a| (0..12).map(move |b| (a, b))) {
                let window_bytes = 1e6 * 1.9f64.powi(window_mb);
                let workload = Workload { members, map_bytes_per_s: map_mb * 1e6, window_bytes, ..USUAL };
                let mut taken = vec![chosen(workload, BUDGET).design()];
                for (speed, size) in [(0.85, 1.04), (1.15, 0.96), (0.85, 0.96), (1.15, 1.04)].repeat(3) {
                    let (map_bytes_per_s, window_bytes) = (workload.map_bytes_per_s * speed, window_bytes * size);
                    let current = layout(taken[taken.len() - 1], &workload);
                    let next = Workload { map_bytes_per_s, window_bytes, ..workload }.choose(&current, BUDGET).design;
                    if next != current.design() {
                        assert!(!taken.contains(&next), "{workload:?}: {taken:?}, then {next:?}");
                        taken.push(next);
                    }
                }
            }
        }
    }
}
