//! A monitor's measure of a box's cable: the share of roll calls that the box never answers.
//!
//! An answer counts however late it comes, so a box that is slow or paused does not look as if it lost packets.

/// The weight of one roll call. A loss of 30% shows in about 7 s.
const WEIGHT: f32 = 1.0 / 32.0;
const LOSSY_FROM: f32 = 0.2;
const SOUND_BELOW: f32 = 0.08;
const SEVERE_FROM: f32 = 0.27;

/// A box that loses packets is asked this many times as often before it is given up. At a loss of 35% each way, that
/// makes a false alarm as rare as it otherwise is at 10%.
pub const LOSSY_TRIES: u32 = 3;

#[derive(Default)]
pub struct Loss(f32);

impl Loss {
    /// For a box that an earlier monitor has judged.
    pub fn inherited(is_lossy: bool) -> Self {
        Self(if is_lossy { LOSSY_FROM } else { 0.0 })
    }

    pub fn note_call(&mut self) {
        self.0 = (self.0 + WEIGHT).min(1.0);
    }

    pub fn note_answer(&mut self) {
        self.0 = (self.0 - WEIGHT).max(0.0);
    }

    /// To be asked just before each roll call.
    pub fn judge(&mut self, was_lossy: bool) -> bool {
        let is_lossy = self.0 >= if was_lossy { SOUND_BELOW } else { LOSSY_FROM };
        self.0 *= 1.0 - WEIGHT;
        is_lossy
    }

    pub fn is_severe(&self) -> bool {
        self.0 >= SEVERE_FROM
    }
}
