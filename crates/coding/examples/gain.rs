//! Prints what XOR gains over plain transmission, by design, for a model of one segment's window.
//!
//! Boxes and feeders are as uneven as in the main job's data. A run is one meter's minute, of about 150 bytes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use xorcast_coding::{Layout, Mask, Schedule, Want, members_of};
use xorcast_model::Design;

const MEMBERS: usize = 25;
const METERS: usize = 140_000;
const FEEDERS: usize = 150;
const MINUTES: usize = 15;
const RUNS_PER_CHUNK: usize = 60;

#[derive(Clone, Copy)]
struct Options {
    waves: usize,
    tiled_slots: bool,
    padded: bool,
    dead: Mask,
}

fn main() {
    let chosen = Options { waves: 4, tiled_slots: true, padded: false, dead: 0 };
    let columns = [
        ("1 wave", Options { waves: 1, ..chosen }),
        ("4 waves", chosen),
        ("8 waves", Options { waves: 8, ..chosen }),
        ("random slots", Options { tiled_slots: false, ..chosen }),
        ("padded", Options { padded: true, ..chosen }),
        ("2 dead", Options { dead: 1 << 3 | 1 << 17, ..chosen }),
    ];
    println!("| Design | Batches | {} |", columns.map(|(name, _)| name).join(" | "));
    let designs = (2..=4).map(|r| Design::Subsets { r }).chain((3..=6).map(|r| Design::Resolvable { r }));
    for (design, layout) in designs.filter_map(|design| Some((design, Layout::new(design, MEMBERS)?))) {
        let gains = columns.map(|(_, options)| format!("{:.2}", gain(layout, options)));
        println!("| {design:?} | {} | {} |", layout.batches(), gains.join(" | "));
    }
}

fn gain(layout: Layout, options: Options) -> f64 {
    let runs = place_runs(layout, options.tiled_slots);
    let live = layout.holding() & !options.dead;
    let reducers: Vec<_> = members_of(live).collect();
    let task_of_key = deal_keys(&runs, options.waves * reducers.len());
    let mut bytes = vec![vec![0; layout.batches() as usize]; options.waves * reducers.len()];
    runs.iter().for_each(|&(key, batch, run_bytes)| bytes[task_of_key[key]][batch as usize] += run_bytes);

    let (mut coded, mut plain) = (0, 0);
    for wave in bytes.chunks(reducers.len()) {
        let mut wants = Vec::new();
        for (&receiver, by_batch) in reducers.iter().zip(wave) {
            let lacking = (0..).map(|batch| layout.holders(batch % layout.batches())).zip(by_batch);
            for (holders, &bytes) in lacking.filter(|(holders, _)| holders & 1 << receiver == 0) {
                wants.push(Want { receiver, holders: layout.group(holders, receiver) & holders & live, bytes });
            }
        }
        coded += if options.padded { padded_bytes(&wants) } else { Schedule::coded(&wants).total_bytes() };
        plain += Schedule::plain(&wants).total_bytes();
    }
    plain as f64 / coded as f64
}

/// Each run's key, batch and bytes.
fn place_runs(layout: Layout, tiled_slots: bool) -> Vec<(usize, u32, u32)> {
    let mut rng = StdRng::seed_from_u64(1);
    let feeders = WeightedIndex::new((0..FEEDERS).map(|rank| (4.0 * rank as f64 + 1.0).powf(-0.6))).unwrap();
    let boxes = WeightedIndex::new((0..MEMBERS).map(|_| rng.random_range(-0.87f64..0.87).exp())).unwrap();
    let mut feeders_by_box = vec![Vec::new(); MEMBERS];
    (0..METERS).for_each(|_| feeders_by_box[rng.sample(&boxes)].push(rng.sample(&feeders)));
    feeders_by_box.iter_mut().for_each(|feeders| feeders.sort());

    let (mut runs, mut next_slot) = (Vec::new(), 0);
    for (minute, feeders) in (0..MINUTES).flat_map(|minute| feeders_by_box.iter().map(move |feeders| (minute, feeders)))
    {
        let chunks = feeders.len().div_ceil(RUNS_PER_CHUNK) as u32;
        let first_slot = if tiled_slots { next_slot } else { rng.random_range(0..1 << 20) };
        next_slot += chunks;
        for (run, feeder) in (0..).zip(feeders) {
            runs.push((
                feeder * MINUTES + minute,
                layout.batch_of_slot(first_slot + run % chunks),
                rng.random_range(110..190),
            ));
        }
    }
    runs
}

/// Largest keys first, each to the lightest task, with the heaviest tasks sharing a wave.
fn deal_keys(runs: &[(usize, u32, u32)], tasks: usize) -> Vec<usize> {
    let mut sizes = vec![0u64; FEEDERS * MINUTES];
    runs.iter().for_each(|&(key, _, bytes)| sizes[key] += u64::from(bytes));
    let mut keys = Vec::from_iter(0..sizes.len());
    keys.sort_by_key(|&key| Reverse(sizes[key]));
    let (mut loads, mut task_of_key) = (vec![0; tasks], vec![0; sizes.len()]);
    for key in keys {
        task_of_key[key] = (0..tasks).min_by_key(|&task| loads[task]).unwrap();
        loads[task_of_key[key]] += sizes[key];
    }
    task_of_key
}

/// The papers' way: equal pieces, with each packet as long as its longest piece.
fn padded_bytes(wants: &[Want]) -> usize {
    let mut groups = BTreeMap::<Mask, BTreeMap<u8, usize>>::new();
    for want in wants.iter().filter(|want| want.holders != 0) {
        *groups.entry(want.holders | 1 << want.receiver).or_default().entry(want.receiver).or_default() +=
            want.bytes as usize;
    }
    let cost = |(&group, wanted): (&Mask, &BTreeMap<u8, usize>)| {
        let longest =
            |sender| wanted.iter().filter(|&(&receiver, _)| receiver != sender).map(|(_, &bytes)| bytes).max();
        members_of(group)
            .filter_map(longest)
            .map(|bytes| bytes.div_ceil(group.count_ones() as usize - 1))
            .sum::<usize>()
    };
    groups.iter().map(cost).sum()
}
