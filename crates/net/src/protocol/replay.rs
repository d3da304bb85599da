//! Which of a sender's recent frames have been seen.

use std::collections::VecDeque;

use super::header::SHORT_COUNTER_BITS;

/// A frame that this many later ones have overtaken is late: a quarter of a second at 200 Mbit/s.
const WINDOW_FRAMES: u64 = 4096;

#[derive(Debug, PartialEq, Eq)]
pub enum Novelty {
    New,
    Repeated,
    Late,
}

pub struct ReplayWindow {
    highest: u64,
    /// Bitmaps of 64 counters, by rising number. Empty ones are left out, since most peers send us few of their frames.
    words: VecDeque<(u64, u64)>,
}

impl ReplayWindow {
    pub fn new(counter: u64) -> Self {
        Self { highest: counter, words: VecDeque::new() }
    }

    /// The counter nearest to the highest so far that ends in these bits.
    pub fn widen(&self, low_bits: u64) -> u64 {
        let unused = 64 - SHORT_COUNTER_BITS;
        self.highest.wrapping_add_signed((low_bits.wrapping_sub(self.highest) << unused) as i64 >> unused)
    }

    /// Notes the counter of an authentic frame.
    pub fn record(&mut self, counter: u64) -> Novelty {
        self.highest = self.highest.max(counter);
        let oldest = (self.highest / 64).saturating_sub(WINDOW_FRAMES / 64 - 1);
        let (number, bit) = (counter / 64, 1 << (counter % 64));
        if number < oldest {
            return Novelty::Late;
        }
        while self.words.pop_front_if(|(it, _)| *it < oldest).is_some() {}
        // Frames nearly always come in order, so the search starts at the back.
        let place = self.words.iter().rposition(|&(it, _)| it < number).map_or(0, |before| before + 1);
        match self.words.get_mut(place).filter(|(it, _)| *it == number) {
            Some((_, seen)) if *seen & bit != 0 => return Novelty::Repeated,
            Some((_, seen)) => *seen |= bit,
            None => self.words.insert(place, (number, bit)),
        }
        Novelty::New
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_window_agrees_with_a_set() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut highest = (7 << SHORT_COUNTER_BITS) - 100_000;
        let mut window = ReplayWindow::new(highest);
        let mut seen = BTreeSet::new();
        for _ in 0..200_000 {
            let leap = if random.random_ratio(1, 5000) { 20_000 } else { 10 };
            let counter = random.random_range(highest - 5000..highest + leap);
            assert_eq!(window.widen(counter % (1 << SHORT_COUNTER_BITS)), counter);
            match window.record(counter) {
                Novelty::New => assert!(seen.insert(counter)),
                Novelty::Repeated => assert!(seen.contains(&counter)),
                Novelty::Late => assert!(highest - counter > WINDOW_FRAMES - 64),
            }
            highest = highest.max(counter);
            assert!(window.words.len() as u64 <= WINDOW_FRAMES / 64);
        }
    }

    #[test]
    fn a_peer_that_seldom_speaks_takes_little_room() {
        let mut window = ReplayWindow::new(0);
        for counter in (0..1_000_000).step_by(1500) {
            assert_eq!([window.record(counter), window.record(counter)], [Novelty::New, Novelty::Repeated]);
            assert!(window.words.len() <= 3);
        }
    }
}
