//! Finds the columns that name a series, such as a meter, from the data alone.
//!
//! A column names a series if a row is more like the last row with the same value there than like the row before it in
//! time. A wrong guess costs bytes, never rows.

use rustc_hash::FxHashMap;

use crate::bits::{width, zigzag};
use crate::lane::{Kind, Lane};

/// How many of a column's values are followed through the rows, and how far.
const PIVOTS: usize = 48;
const PAIRS_PER_PIVOT_MAX: usize = 12;
const PAIRS_MAX: usize = 256;
/// About what a run's head and first values cost.
const RUN_BITS: usize = 64;
/// A series must save this much a row.
const SAVING_BITS_MIN: usize = 3;
/// Each candidate costs a pass over the rows.
const CANDIDATES_MAX: usize = 32;

/// Two rows, the earlier first.
type Pair = (usize, usize);

pub struct Sample<'a> {
    pub lanes: &'a [Lane],
    pub kinds: &'a [Kind],
    /// The columns that were text before templates made them numbers.
    pub is_name: &'a [bool],
    pub len: usize,
    pub time: Option<usize>,
}

struct Trial {
    column: usize,
    pairs: Vec<Pair>,
    /// For each 16 rows.
    bits: usize,
}

impl Sample<'_> {
    /// The columns that are constant in a series, led by those that tell series apart.
    pub fn series_columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        let mut pairs: Vec<Pair> = self.spread(PAIRS_MAX).filter(|&row| row > 0).map(|row| (row - 1, row)).collect();
        let mut keys = None;
        let mut is_series = false;
        while let Some(trial) = self.best_trial(&columns, keys.as_deref()) {
            let baseline = if is_series { self.bits(pairs.iter().copied()) } else { self.baseline_bits(&trial.pairs) };
            if trial.bits + 16 * SAVING_BITS_MIN > baseline {
                break;
            }
            (pairs, is_series) = (trial.pairs, true);
            columns.push(trial.column);
            // A series has one row at a time. If not, it takes more columns to name one: a site and a channel, say.
            if self.time.is_some_and(|time| 4 * self.agreeing(time, &pairs) < pairs.len()) {
                break;
            }
            keys = Some((0..self.len).map(|row| self.key(trial.column, keys.as_deref(), row)).collect::<Vec<_>>());
        }
        let follows = |column: &usize| match is_series {
            true => 20 * self.agreeing(*column, &pairs) >= 19 * pairs.len(),
            false => self.spread(PAIRS_MAX).all(|row| self.lanes[*column].same(self.kinds[*column], 0, row)),
        };
        let followers: Vec<usize> =
            self.candidates().filter(|column| !columns.contains(column)).filter(follows).collect();
        columns.extend(followers);
        columns.retain(|&column| !self.is_mostly_zero(column));
        columns
    }

    fn candidates(&self) -> impl Iterator<Item = usize> {
        (0..self.kinds.len()).filter(|&column| matches!(self.kinds[column], Kind::Integer | Kind::Bytes))
    }

    /// Zeros cost a body next to nothing. A flag that is seldom set would otherwise be in some files' heads and not in
    /// others', and their runs could not share a frame.
    fn is_mostly_zero(&self, column: usize) -> bool {
        let lane = &self.lanes[column];
        let is_number = !self.is_name[column];
        is_number && self.spread(PAIRS_MAX).filter(|&row| lane.values[row] != 0).count() * 10 < PAIRS_MAX.min(self.len)
    }

    /// Rows from all over, at uneven steps so as not to fall in with a cycle in the data.
    fn spread(&self, count: usize) -> impl Iterator<Item = usize> {
        let count = count.min(self.len);
        let step = self.len / count.max(1);
        (0..count).map(move |index| index * self.len / count + scramble(index as u64) as usize % step)
    }

    #[inline]
    fn key(&self, column: usize, keys: Option<&[u64]>, row: usize) -> u64 {
        let own = self.lanes[column].fingerprint(self.kinds[column], row);
        (own ^ keys.map_or(0, |keys| keys[row].rotate_left(29))).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn best_trial(&self, chosen: &[usize], keys: Option<&[u64]>) -> Option<Trial> {
        let candidates = self.candidates().filter(|column| !chosen.contains(column)).take(CANDIDATES_MAX);
        candidates.filter_map(|column| self.trial(column, keys)).min_by_key(|trial| trial.bits)
    }

    fn trial(&self, column: usize, keys: Option<&[u64]>) -> Option<Trial> {
        let mut pivots: FxHashMap<u64, (usize, usize)> = FxHashMap::default();
        let mut maybe_pivot = [false; 4096];
        for key in self.spread(PIVOTS).map(|row| self.key(column, keys, row)) {
            pivots.insert(key, (0, 0));
            maybe_pivot[(key >> 52) as usize] = true;
        }
        let pairs_max = PAIRS_MAX.min(pivots.len() * PAIRS_PER_PIVOT_MAX);
        let mut pairs = Vec::new();
        for row in 0..self.len {
            let key = self.key(column, keys, row);
            if maybe_pivot[(key >> 52) as usize]
                && let Some((last, seen)) = pivots.get_mut(&key)
            {
                if (1..=PAIRS_PER_PIVOT_MAX).contains(seen) {
                    pairs.push((*last, row));
                    if pairs.len() == pairs_max {
                        break;
                    }
                }
                (*last, *seen) = (row, *seen + 1);
            }
        }
        let run_bits =
            if pairs.len() < pairs_max { 16 * RUN_BITS * pivots.len() / (pairs.len() + pivots.len()) } else { 0 };
        (pairs.len() >= 2 * pivots.len()).then(|| Trial {
            column,
            bits: self.bits(pairs.iter().copied()) + run_bits,
            pairs,
        })
    }

    /// The cost of these pairs' later rows with no series, when rows are sorted by time alone.
    fn baseline_bits(&self, pairs: &[Pair]) -> usize {
        let times: Vec<i64> =
            self.time.iter().flat_map(|&time| self.spread(64).map(move |row| self.lanes[time].values[row])).collect();
        let falls = times.windows(2).filter(|pair| pair[0] > pair[1]).count();
        if 8 * falls.min(times.len().saturating_sub(falls + 1)) <= times.len() / 4 {
            self.bits(pairs.iter().map(|&(_, row)| (row - 1, row)))
        } else {
            // Rows are in some other order, so a neighbour in time could be any row.
            self.bits(pairs.iter().map(|&(_, row)| (scramble(row as u64) as usize % self.len, row)))
        }
    }

    fn agreeing(&self, column: usize, pairs: &[Pair]) -> usize {
        pairs.iter().filter(|&&(a, b)| self.lanes[column].same(self.kinds[column], a, b)).count()
    }

    /// Roughly what 16 rows cost, each given the other row of its pair.
    fn bits(&self, pairs: impl ExactSizeIterator<Item = Pair>) -> usize {
        let count = pairs.len().max(1);
        let column_bits = |lane: &Lane, kind, (a, b): Pair| {
            let distance = lane.values[a].wrapping_sub(lane.values[b]);
            match kind {
                Kind::Bytes if lane.bytes_at(a) == lane.bytes_at(b) => 0,
                Kind::Bytes => 4 * lane.bytes_at(b).len().min(16) as u32,
                // At least a second: the same instant twice is no sign of a series.
                Kind::Time { units_per_second } => width(zigzag(distance / units_per_second)).max(2),
                Kind::Float64 => width(zigzag(distance >> 40)),
                Kind::Float32 => width(zigzag(distance >> 11)),
                Kind::Integer | Kind::Wide => width(zigzag(distance)),
            }
        };
        let row_bits =
            |pair| self.lanes.iter().zip(self.kinds).map(|(lane, &kind)| column_bits(lane, kind, pair)).sum::<u32>();
        16 * pairs.map(|pair| row_bits(pair) as usize).sum::<usize>() / count
    }
}

fn scramble(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()) >> 32
}
