//! One meter's readings: a load that holds a level for a while, with heavy-tailed noise, and a drifting voltage.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::{Exp1, StandardNormal};

use crate::random_for;

const LEVEL_HOLDS_S: f64 = 90.0;
const BUSINESS_SHARE: f64 = 0.02;
const SOLAR_SHARE: f64 = 0.08;

/// Gives the same readings whichever box hears it.
pub struct Meter {
    random: SmallRng,
    usual_w: f64,
    solar_w: f64,
    var_per_w: f64,
    level_w: f64,
    level_decivolts: f64,
}

impl Meter {
    pub fn new(seed: u64, number: usize) -> Self {
        let mut random = random_for(seed, "meter", number);
        let mut meter = Self {
            usual_w: 735.0 * log_normal(&mut random, 0.9) * if random.random_bool(BUSINESS_SHARE) { 30.0 } else { 1.0 },
            solar_w: if random.random_bool(SOLAR_SHARE) { 3000.0 } else { 0.0 },
            var_per_w: random.random_range(-0.1..0.45),
            level_w: 0.0,
            level_decivolts: 2400.0 + normal(&mut random, 25.0),
            random,
        };
        meter.switch_level();
        meter
    }

    fn switch_level(&mut self) {
        self.level_w = self.usual_w * log_normal(&mut self.random, 0.6) - self.solar_w;
    }

    /// The watts, vars and decivolts so many seconds after the last.
    pub fn read(&mut self, period_s: usize) -> [i32; 3] {
        if self.random.random_bool(1.0 - (1.0 - 1.0 / LEVEL_HOLDS_S).powi(period_s as i32)) {
            self.switch_level();
        }
        let (random, level_w) = (&mut self.random, self.level_w);
        self.level_decivolts += normal(random, 0.7 * (period_s as f64).sqrt());
        [
            level_w + student_t4(random) * (3.0 + 0.01 * level_w.abs()),
            level_w * self.var_per_w + student_t4(random) * (2.0 + 0.005 * level_w.abs()),
            self.level_decivolts + normal(random, 1.2),
        ]
        .map(|value| value.round() as i32)
    }
}

fn normal(random: &mut SmallRng, deviation: f64) -> f64 {
    random.sample::<f64, _>(StandardNormal) * deviation
}

pub fn log_normal(random: &mut SmallRng, deviation: f64) -> f64 {
    normal(random, deviation).exp()
}

/// Chi-squared with four degrees of freedom is twice the sum of two exponentials.
fn student_t4(random: &mut SmallRng) -> f64 {
    let sum = random.sample::<f64, _>(Exp1) + random.sample::<f64, _>(Exp1);
    normal(random, 1.0) / (sum / 2.0).sqrt()
}
