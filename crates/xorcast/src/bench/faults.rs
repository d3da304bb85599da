//! Which boxes are struck in a run, how and when. Every machine draws the same.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::cluster::Fault;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    /// After the last acknowledgement.
    pub at_s: f64,
    pub fault: Fault,
    pub node: String,
}

/// `count` different boxes, in order of time.
pub fn draw(mut boxes: Vec<String>, kinds: &[Fault], count: usize, span_s: f64, seed: u64) -> Vec<Strike> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut kinds = kinds.to_vec();
    boxes.shuffle(&mut random);
    kinds.shuffle(&mut random);
    let strike = |(node, &fault)| Strike { at_s: random.random::<f64>() * span_s, fault, node };
    let mut strikes: Vec<_> = boxes.into_iter().zip(kinds.iter().cycle()).take(count).map(strike).collect();
    strikes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    strikes
}

pub fn remedy(fault: Fault) -> Fault {
    match fault {
        Fault::Pause => Fault::Resume,
        Fault::Slow | Fault::Cut => Fault::Heal,
        _ => Fault::Restart,
    }
}
