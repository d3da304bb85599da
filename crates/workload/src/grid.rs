//! Which feeder each meter is on, and which boxes hear it.

use std::fmt;
use std::str::FromStr;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{SliceRandom, index};

use crate::meter::log_normal;
use crate::random_for;

pub(crate) const METER_NUMBERS: usize = 1_000_000_000;
pub(crate) const FEEDERS_PER_BOX: usize = 6;
/// The feeder of rank k has meters in proportion to k to this power.
const FEEDER_SIZE_EXPONENT: f64 = -0.6;
/// Meters that a second box hears too, mostly one on the same segment.
const ECHO_SHARE: f64 = 0.03;
const ECHO_NEARBY_SHARE: f64 = 0.9;

/// How near to their feeder's own box the meters report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    /// 90% to any box on its segment, and the rest to any box at all.
    #[default]
    Metro,
    /// 80% to that very box, and 15% to any on its segment.
    Local,
    /// All to any box.
    Scattered,
    /// Half to any box on its segment, and the rest to any at all. The segment of rank k has a load in proportion to 1 / k.
    Uneven,
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Metro => "metro",
            Self::Local => "local",
            Self::Scattered => "scattered",
            Self::Uneven => "uneven",
        })
    }
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let all = [Self::Metro, Self::Local, Self::Scattered, Self::Uneven];
        let found = all.into_iter().find(|shape| shape.to_string() == text);
        found.ok_or_else(|| format!("{text:?} is not a shape: choose metro, local, scattered or uneven"))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Site {
    pub meter_number: usize,
    /// Says nothing about where the feeder is, or how large.
    pub feeder_number: usize,
}

impl Site {
    /// The meter's and the feeder's.
    pub fn names(&self) -> [String; 2] {
        [format!("M{:09}", self.meter_number), format!("F{:04}", self.feeder_number)]
    }

    /// On one of these feeders, for this share of all meters. Every box that hears the meter draws the same.
    pub fn switched(self, share: f64, feeders: usize, seed: u64) -> Self {
        let random = &mut random_for(seed, "switch", self.meter_number);
        if random.random_bool(share) { Self { feeder_number: random.random_range(0..feeders), ..self } } else { self }
    }
}

/// The meters that each box hears.
pub(crate) fn lay_out(segments: usize, per_segment: usize, meters: usize, shape: Shape, seed: u64) -> Vec<Vec<Site>> {
    let random = &mut random_for(seed, "grid", 0);
    let box_count = segments * per_segment;
    // Each feeder's number and own box, from the largest feeder down.
    let mut numbers: Vec<_> = (0..box_count * FEEDERS_PER_BOX).collect();
    let mut own_boxes: Vec<_> = numbers.iter().map(|feeder| feeder % box_count).collect();
    numbers.shuffle(random);
    own_boxes.shuffle(random);
    let sizes = (1..=numbers.len()).map(|rank| (rank as f64).powf(FEEDER_SIZE_EXPONENT));
    let sizes = WeightedIndex::new(sizes).expect("the weights are positive");
    let reach = WeightedIndex::new((0..per_segment).map(|_| log_normal(random, 0.5))).expect("they are positive");
    let beside = |node: usize, random: &mut SmallRng| node - node % per_segment + random.sample(&reach);
    let (on_own_box, on_own_segment) = match shape {
        Shape::Metro => (0.0, 0.9),
        Shape::Local => (0.8, 0.95),
        Shape::Scattered => (0.0, 0.0),
        Shape::Uneven => (0.0, 0.5),
    };
    let ranks = WeightedIndex::new((1..=segments).map(|rank| 1.0 / rank as f64)).expect("they are positive");
    let anywhere = |random: &mut SmallRng| match shape {
        Shape::Uneven => random.sample(&ranks) * per_segment,
        _ => random.random_range(0..box_count),
    };
    if shape == Shape::Uneven {
        own_boxes.fill_with(|| anywhere(random));
    }
    let mut heard = vec![Vec::new(); box_count];
    for meter_number in index::sample(random, METER_NUMBERS, meters) {
        let feeder = random.sample(&sizes);
        let site = Site { meter_number, feeder_number: numbers[feeder] };
        let node = match random.random::<f64>() {
            draw if draw < on_own_box => own_boxes[feeder],
            draw if draw < on_own_segment => beside(own_boxes[feeder], random),
            _ => beside(anywhere(random), random),
        };
        heard[node].push(site);
        if random.random_bool(ECHO_SHARE) {
            let is_nearby = random.random_bool(ECHO_NEARBY_SHARE);
            heard[if is_nearby { beside(node, random) } else { random.random_range(0..box_count) }].push(site);
        }
    }
    heard
}
