//! Judges a plan's [bets](xorcast_model::engine::Bets) by what the run finds. It knows nothing of time.

use std::collections::BTreeMap;

use crate::census::Census;

/// A lighter key holds nothing up for as long as a further stage would.
const HOT_BYTES_MIN: u64 = 1 << 20;
/// A box may have this many times its part, and also one in so many of all bytes.
const PARTS_MAX: u64 = 2;
const HOT_ONE_IN: u64 = 8;
/// Of the memory that a box has for rows.
const MEMORY_ONE_IN: u64 = 4;
/// To change the key after a window's first round costs a shuffle of all its rows so far, so that takes a hotter one.
const LATE_FACTOR: u64 = 2;
/// Most windows get about so many files from each box.
const FILES_PER_WINDOW: u64 = 15;
/// Smaller results cost a round little air.
const LARGE_RESULT_BYTES_MIN: u64 = 256 << 10;
/// A round sends several minutes' results, across segments and uncoded, for each minute's rows. Past this share of the rows
/// they cost more than to reduce all rows again at the close.
const LARGE_RESULT_ONE_IN: u64 = 100;
/// The coordinator prints no more than this weight of results.
pub const UNPRINTED_BYTES_MAX: u64 = 16 << 20;

/// What a key that several operators share is measured against.
#[derive(Clone, Copy)]
pub struct Room {
    pub memory_bytes: u64,
    /// How many times its present input the stage will have in the end.
    pub growth: u64,
}

/// The sizes of a standing stage.
pub struct Shares {
    pub bytes: Vec<u64>,
    /// `None` if they are too large to keep.
    pub result_bytes: Option<u64>,
}

pub fn growth_of_round(files: usize, origins: usize) -> u64 {
    (FILES_PER_WINDOW * origins as u64 / files.max(1) as u64).clamp(1, FILES_PER_WINDOW)
}

impl Room {
    pub fn has_hot_token<'a>(self, cells: impl Iterator<Item = &'a Census>, boxes: u64) -> bool {
        let (mut by_token, mut total) = (BTreeMap::<_, u64>::new(), 0);
        for census in cells {
            census.heavy().for_each(|(token, bytes)| *by_token.entry(token).or_default() += bytes);
            total += census.bytes();
        }
        let largest = by_token.into_values().max().unwrap_or(0).saturating_mul(self.growth);
        largest > self.key_bytes_max() || self.is_hot(largest, total.saturating_mul(self.growth), boxes)
    }

    /// A key may turn hot while the window is open.
    pub fn has_hot_share(self, shares: &Shares, boxes: u64) -> bool {
        let largest = shares.bytes.iter().max().unwrap_or(&0) / LATE_FACTOR;
        self.is_hot(largest, shares.bytes.iter().sum(), boxes)
    }

    fn key_bytes_max(self) -> u64 {
        (self.memory_bytes / MEMORY_ONE_IN).max(HOT_BYTES_MIN)
    }

    fn is_hot(self, largest: u64, total: u64, boxes: u64) -> bool {
        largest > HOT_BYTES_MIN.max(total / boxes.max(1) * PARTS_MAX)
            && largest > (total / HOT_ONE_IN).min(self.key_bytes_max())
    }
}

impl Shares {
    /// Or will have, when rows and results are `growth` times as many.
    pub fn have_large_results(&self, growth: u64) -> bool {
        let small_bytes = (LARGE_RESULT_BYTES_MIN / growth).max(self.bytes.iter().sum::<u64>() / LARGE_RESULT_ONE_IN);
        self.result_bytes.is_none_or(|bytes| bytes > small_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::census::Tally;

    const MB: u64 = 1 << 20;

    fn is_hot(keys_mb: &[u64], light_mb: u64, boxes: u64, growth: u64) -> bool {
        let mut tally = Tally::default();
        (0..).zip(keys_mb).for_each(|(token, mb)| tally.add(token * 99, mb * MB / growth / 2));
        let cells = [tally.into_census(), Census::light(light_mb * MB / growth / 2)];
        Room { memory_bytes: 192 * MB, growth }.has_hot_token(cells.iter().chain(&cells), boxes)
    }

    #[test]
    fn a_key_is_hot_if_it_leaves_the_other_boxes_idle_or_outgrows_its_own() {
        for growth in [1, 15] {
            assert!(!is_hot(&[8, 5, 4], 220, 100, growth), "the largest of 600 feeders");
            assert!(!is_hot(&[22, 15], 2300, 2000, growth), "the largest of 12,000");
            assert!(is_hot(&[30; 3], 0, 100, growth), "three phases");
            assert!(!is_hot(&[30; 3], 0, 4, growth), "as many values as boxes");
            assert!(is_hot(&[20], 80, 100, growth), "a fifth of the keys are NULL");
            assert!(is_hot(&[60; 4], 0, 4, growth), "even, but too large for a box");
        }
        assert!(!is_hot(&[1], 0, 100, 1), "too small to matter");
    }
}
