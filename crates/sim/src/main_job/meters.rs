//! What each box hears, in the shape that `xorcast-workload` calls metro, with a reading of each meter every minute.

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use xorcast_model::NodeId;
use xorcast_model::engine::SLOTS;

use super::MainJob;
use super::runs::{HEADER, RUN_ROWS_MAX, Run};

const FEEDERS_PER_BOX: usize = 6;
const FEEDER_SIZE_EXPONENT: f64 = -0.6;
const FAR_SHARE: f64 = 0.1;
/// Of a file's rows, those of its own minute and of each before it. The oldest are corrections.
const SHARES_BY_AGE: [f64; 4] = [0.72, 0.275, 0.003, 0.002];

pub struct Meters {
    seed: u64,
    feeders: usize,
    /// By box, each feeder that it hears and how many of its meters.
    heard: Vec<Vec<(u32, u32)>>,
}

impl Meters {
    pub fn new(job: &MainJob, seed: u64) -> Self {
        let (rng, segments, per_segment) = (&mut SmallRng::seed_from_u64(seed), job.segments.into(), job.boxes.into());
        let boxes: usize = usize::checked_mul(segments, per_segment).expect("both are small");
        let mut sizes = Vec::from_iter((1..=boxes * FEEDERS_PER_BOX).map(|it| (it as f64).powf(FEEDER_SIZE_EXPONENT)));
        sizes.shuffle(rng);
        let meters_per_size = f64::from(job.meters) * segments as f64 / sizes.iter().sum::<f64>();
        let any_feeder = WeightedIndex::new(&sizes).expect("they are positive");
        let reach = Vec::from_iter((0..per_segment).map(|_| rng.random_range(-0.85_f64..0.85).exp()));
        let mean_reach = reach.iter().sum::<f64>() / per_segment as f64;
        let hear = |node: usize| {
            let (reach, mut meters) = (reach[node % per_segment] / mean_reach, vec![0; sizes.len()]);
            for feeder in (node / per_segment..sizes.len()).step_by(segments) {
                meters[feeder] = (sizes[feeder] * meters_per_size * reach * (1.0 - FAR_SHARE)).round() as u32;
            }
            (0..(f64::from(job.meters) * reach * FAR_SHARE) as u32).for_each(|_| meters[rng.sample(&any_feeder)] += 1);
            (0..).zip(meters).filter(|it| it.1 > 0).collect()
        };
        Self { seed, feeders: sizes.len(), heard: (0..boxes).map(hear).collect() }
    }

    pub fn file_name(node: NodeId, window: u32, minute: u32) -> String {
        format!("{}-{window}-{minute}.csv", node.0)
    }

    fn numbers_in(file_name: &str) -> [u32; 3] {
        let numbers = file_name.split(['-', '.']).filter_map(|it| it.parse().ok());
        Vec::from_iter(numbers).try_into().expect("it is from `file_name`")
    }

    pub fn window_of(file_name: &str) -> u32 {
        Self::numbers_in(file_name)[1]
    }

    pub fn runs_of(&self, file_name: &str) -> Vec<Run> {
        let [node, window, minute] = Self::numbers_in(file_name);
        let rng =
            &mut SmallRng::seed_from_u64(self.seed << 32 ^ u64::from(window << 24 ^ (node * SLOTS as u32 + minute)));
        let mut runs = Vec::new();
        for &(feeder, meters) in &self.heard[node as usize] {
            // Rounding at a random point deals even a single meter's reading fairly.
            let (mut due, mut dealt) = (rng.random::<f64>(), 0);
            for (of_minute, share) in (0..=minute).rev().zip(SHARES_BY_AGE) {
                due += share * f64::from(meters);
                while dealt < due as u32 {
                    let rows = RUN_ROWS_MAX.min(due as u32 - dealt);
                    runs.push(Run { key: feeder * SLOTS as u32 + of_minute, rows, checksum: rng.random() });
                    dealt += rows;
                }
            }
        }
        runs
    }

    /// The output over these files, worked out in one place.
    pub fn reference<'a>(&self, file_names: impl Iterator<Item = &'a str>) -> Vec<u8> {
        let mut sums = vec![Run::default(); self.feeders * SLOTS];
        for run in file_names.flat_map(|name| self.runs_of(name)) {
            sums[run.key as usize] = sums[run.key as usize].plus(run);
        }
        let lines = sums.into_iter().filter(|it| it.rows > 0).map(Run::line);
        String::from_iter(std::iter::once(HEADER.to_owned()).chain(lines)).into_bytes()
    }
}
