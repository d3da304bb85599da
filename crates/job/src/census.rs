//! How a stage's bytes are spread over tokens.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_model::engine::{SLOTS, Token};

/// A token is heavy if it has at least this share of the bytes counted.
const HEAVY_ONE_IN: u64 = 32_768;
/// If light tokens have more than this share of the bytes, those of one block are counted together.
const FORGOTTEN_ONE_IN: u64 = 8;
const TOKENS_TRACKED_MAX: usize = 4 * HEAVY_ONE_IN as usize;

/// The minutes of a key share a block, and are mostly on one segment.
pub fn end_of_block(token: Token) -> Token {
    token | (SLOTS as Token - 1)
}

/// A map that leaves so little of its input costs more to repeat on every holder than XOR could save.
pub fn is_sparse(output_bytes: u64, input_bytes: u64) -> bool {
    output_bytes * 16 < input_bytes
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// In token order, each token given as its distance from the one before, which is shorter on the wire.
    heavy: Vec<(Token, u64)>,
    /// The bytes of all other tokens, which are taken to be spread evenly.
    pub light_bytes: u64,
}

impl Census {
    pub fn light(light_bytes: u64) -> Self {
        Self { heavy: Vec::new(), light_bytes }
    }

    pub fn heavy(&self) -> impl Iterator<Item = (Token, u64)> + '_ {
        self.heavy.iter().scan(0, |token: &mut Token, &(distance, bytes)| {
            *token = token.wrapping_add(distance);
            Some((*token, bytes))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.light_bytes + self.heavy.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// Makes up for input that nobody counted in time. Without any count, the map is taken to keep all.
    pub fn scaled(mut self, counted_bytes: u64, input_bytes: u64) -> Self {
        if counted_bytes == 0 {
            return Self::light(input_bytes);
        }
        for bytes in self.heavy.iter_mut().map(|(_, bytes)| bytes).chain([&mut self.light_bytes]) {
            let whole = u128::from(*bytes) * u128::from(input_bytes.max(counted_bytes)) / u128::from(counted_bytes);
            *bytes = whole.try_into().unwrap_or(u64::MAX);
        }
        self
    }
}

/// Counts in bounded memory, by forgetting tokens that are too light so far.
#[derive(Default)]
pub struct Tally {
    by_token: FxHashMap<Token, u64>,
    total_bytes: u64,
}

impl Tally {
    pub fn add(&mut self, token: Token, bytes: u64) {
        *self.by_token.entry(token).or_default() += bytes;
        self.total_bytes += bytes;
        if self.by_token.len() > TOKENS_TRACKED_MAX {
            self.forget_light();
        }
    }

    pub fn add_census(&mut self, census: &Census) {
        census.heavy().for_each(|(token, bytes)| self.add(token, bytes));
        self.total_bytes += census.light_bytes;
    }

    pub fn into_census(mut self) -> Census {
        self.forget_light();
        let mut heavy: Vec<_> = self.by_token.into_iter().collect();
        heavy.sort_unstable();
        let light_bytes = self.total_bytes - heavy.iter().map(|(_, bytes)| bytes).sum::<u64>();
        for i in (1..heavy.len()).rev() {
            heavy[i].0 -= heavy[i - 1].0;
        }
        Census { heavy, light_bytes }
    }

    fn forget_light(&mut self) {
        let is_light = |_: &Token, bytes: &mut u64| *bytes * HEAVY_ONE_IN <= self.total_bytes;
        let light: Vec<_> = self.by_token.extract_if(is_light).collect();
        if light.iter().map(|(_, bytes)| bytes).sum::<u64>() * FORGOTTEN_ONE_IN > self.total_bytes {
            light
                .into_iter()
                .for_each(|(token, bytes)| *self.by_token.entry(end_of_block(token)).or_default() += bytes);
            self.by_token.retain(|token, bytes| !is_light(token, bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_tokens_stand_out_of_a_million_light_ones() {
        let mut tally = Tally::default();
        for token in 0..1_000_000 {
            tally.add(token * 4000 + 1, 10);
            tally.add([Token::MAX, 8][token as usize % 2], 2);
        }
        let census = tally.into_census();
        assert_eq!(census.heavy().collect::<Vec<_>>(), [(8, 1_000_000), (Token::MAX, 1_000_000)]);
        assert_eq!(census.light_bytes, 10_000_000);
    }
}
