//! Finds the columns that name a series, such as a meter, from the data alone.
//!
//! A column names a series if a row is more like the last row with the same value there than like the row before it in
//! time. A wrong guess costs bytes, never rows.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::bits::{width, zigzag};
use crate::lane::{Kind, Lane, Numbers};
use crate::packed::Packed;

/// How many of a column's values are followed through the rows, and how far.
const PIVOTS: usize = 48;
const PAIRS_PER_PIVOT_MAX: usize = 12;
const PAIRS_MAX: usize = 256;
/// About what a run's head and first values cost.
const RUN_BITS: usize = 64;
/// A series must save this much a row.
const SAVING_BITS_MIN: usize = 3;
/// With no series, a column must keep its value for this long to be in the head.
const STRETCH_ROWS_MIN: usize = 12;
/// Each candidate costs a pass over the rows.
const CANDIDATES_MAX: usize = 32;
const STARTS_MAX: usize = 4;
/// Enough to tell meters from their transformers.
const NAMED_ROWS: usize = 512;

pub struct Series {
    /// Those that are constant in a series, led by those that tell series apart.
    pub columns: Vec<usize>,
    /// A series is one meter's readings. Otherwise it may be those of many.
    pub is_meter: bool,
}

#[derive(Clone, Copy)]
pub struct Candidate {
    pub column: usize,
    pub is_text: bool,
    pub distinct: usize,
}

/// Two rows, the earlier first.
type Pair = (usize, usize);

pub struct Sample<'a> {
    lanes: &'a [Lane<Packed>],
    /// As the lanes have them.
    kinds: Vec<Kind>,
    /// The columns that are text, or were before templates made them numbers.
    is_name: Vec<bool>,
    len: usize,
    pub time: Option<usize>,
}

/// The rows that a trial looks at, each with a hash of the columns chosen so far. At first, that is all of them.
type Scope = Option<Vec<(usize, u64)>>;

/// What came of following a few values of some columns.
struct Trial {
    columns: Vec<usize>,
    pivots: Pivots,
    /// Neighbours in a series.
    near: Vec<Pair>,
    /// Rows of one series that lie far apart. In a sorted file, neighbours are alike whatever column pairs them.
    far: Vec<Pair>,
    /// For each 16 rows.
    near_bits: usize,
    far_bits: usize,
}

impl Trial {
    fn bits(&self) -> usize {
        (3 * self.near_bits + self.far_bits) / 4
    }
}

#[derive(Clone, Copy)]
struct Pivot {
    row: usize,
    seen: usize,
    last_seen: usize,
}

struct Pivots {
    by_key: FxHashMap<u64, Pivot>,
    by_top_bits: Box<[bool; 4096]>,
}

impl Pivots {
    fn new(rows: impl Iterator<Item = (usize, u64)>) -> Self {
        let by_key: FxHashMap<_, _> = rows.map(|(row, key)| (key, Pivot { row, seen: 0, last_seen: 0 })).collect();
        let mut by_top_bits = Box::new([false; 4096]);
        by_key.keys().for_each(|key| by_top_bits[(key >> 52) as usize] = true);
        Self { by_key, by_top_bits }
    }

    #[inline]
    fn find(&mut self, key: u64) -> Option<&mut Pivot> {
        if self.by_top_bits[(key >> 52) as usize] { self.by_key.get_mut(&key) } else { None }
    }
}

impl<'a> Sample<'a> {
    pub fn new(lanes: &'a [Lane<Packed>], kinds: &[Kind], stored: impl Iterator<Item = Kind>, len: usize) -> Self {
        Self {
            lanes,
            kinds: stored.collect(),
            is_name: kinds.iter().map(|&kind| kind == Kind::Bytes).collect(),
            len,
            time: kinds.iter().position(|kind| matches!(kind, Kind::Time { .. })),
        }
    }

    pub fn series(&self) -> Series {
        let starts = self.trials(&[], &None);
        // A measurement can pass for a name, if the true name is in two columns. Text is seldom a measurement.
        let tried = if starts.first().is_some_and(|best| self.is_name[best.columns[0]]) { 1 } else { STARTS_MAX };
        let chosen = starts.into_iter().take(tried).map(|start| self.extend(start)).min_by_key(Trial::bits);
        let chosen = chosen.filter(|best| best.near_bits + 16 * SAVING_BITS_MIN <= self.baseline_bits(&best.near));
        let mut columns = chosen.as_ref().map_or(Vec::new(), |trial| trial.columns.clone());
        let follows = |&column: &usize| {
            let same = |a, b| self.lanes[column].same(self.kinds[column], a, b);
            let mostly_same = |pairs: &[Pair]| 10 * pairs.iter().filter(|(a, b)| !same(*a, *b)).count() <= pairs.len();
            match &chosen {
                Some(trial) => mostly_same(&trial.near) && mostly_same(&trial.far),
                // A query's result often comes key by key. As a head, that key need not be read for every row.
                None => {
                    let changes = spread(self.len, PAIRS_MAX).filter(|&row| !same(row.saturating_sub(1), row)).count();
                    changes * STRETCH_ROWS_MIN <= PAIRS_MAX.min(self.len)
                }
            }
        };
        let followers: Vec<_> = self.candidates().filter(|column| !columns.contains(column)).filter(follows).collect();
        columns.extend(followers);
        let neighbours = || spread(self.len, PAIRS_MAX).map(|row| (row.saturating_sub(1), row)).collect();
        let is_meter = self.is_meter(&columns, &chosen.map_or_else(neighbours, |trial| trial.near));
        Series { columns, is_meter }
    }

    /// A meter's readings come at even steps, or resemble the one before. Those of a feeder's many meters do neither.
    fn is_meter(&self, series: &[usize], pairs: &[Pair]) -> bool {
        let Some(times) = self.time.map(|time| &self.lanes[time].values) else { return false };
        let mut steps = Vec::from_iter(pairs.iter().map(|&(a, b)| times.at(b).wrapping_sub(times.at(a))));
        steps.sort_unstable();
        let usual = steps[steps.len() / 2];
        if 2 * steps.iter().filter(|&&step| step == usual).count() > steps.len() {
            return usual != 0;
        }
        let is_value = |column: usize| !self.is_name[column] && Some(column) != self.time && !series.contains(&column);
        let strangers = pairs.iter().map(|&(_, row)| (scramble(row as u64) as usize % self.len, row));
        self.bits_of(is_value, pairs.iter().copied()) + 16 * SAVING_BITS_MIN <= self.bits_of(is_value, strangers)
    }

    /// The columns that could name something, each with its distinct values among some of the rows.
    pub fn names(&self) -> Vec<Candidate> {
        let candidate = |column: usize| {
            let prints =
                spread(self.len, NAMED_ROWS).map(|row| self.lanes[column].fingerprint(self.kinds[column], row));
            Candidate { column, is_text: self.is_name[column], distinct: prints.collect::<FxHashSet<_>>().len() }
        };
        self.candidates().take(CANDIDATES_MAX).map(candidate).collect()
    }

    /// Adds columns while that saves bits. It may take several to name a series: a site and a channel, say.
    fn extend(&self, mut trial: Trial) -> Trial {
        let mut scope = None;
        loop {
            let column = trial.columns[trial.columns.len() - 1];
            let mut followed = Vec::new();
            let mut follow = |(row, key)| followed.extend(trial.pivots.find(key).map(|_| (row, key)));
            if scope.is_none() && self.kinds[column] == Kind::Integer {
                self.lanes[column].values.for_each_block(|start, values| {
                    (start..).zip(values).for_each(|(row, value)| follow((row, with_part(0, *value as u64))));
                });
            } else {
                (0..self.scope_len(&scope)).for_each(|at| follow(self.keyed_row(column, &scope, at)));
            }
            scope = Some(followed);
            match self.trials(&trial.columns, &scope).into_iter().next() {
                Some(finer) if finer.bits() + 16 * SAVING_BITS_MIN <= trial.bits() => trial = finer,
                _ => return trial,
            }
        }
    }

    fn candidates(&self) -> impl Iterator<Item = usize> {
        let can_name = |&column: &usize| self.is_name[column] || self.kinds[column] == Kind::Integer;
        (0..self.kinds.len()).filter(can_name).filter(|&column| !self.is_mostly_zero(column))
    }

    /// Zeros cost a body next to nothing. A flag that is seldom set would otherwise be in some files' heads and not in
    /// others', and their runs could not share a frame.
    fn is_mostly_zero(&self, column: usize) -> bool {
        let lane = &self.lanes[column];
        let is_number = !self.is_name[column];
        is_number
            && spread(self.len, PAIRS_MAX).filter(|&row| lane.values.at(row) != 0).count() * 10
                < PAIRS_MAX.min(self.len)
    }

    fn scope_len(&self, scope: &Scope) -> usize {
        scope.as_ref().map_or(self.len, Vec::len)
    }

    #[inline]
    fn keyed_row(&self, column: usize, scope: &Scope, at: usize) -> (usize, u64) {
        let (row, key) = scope.as_ref().map_or((at, 0), |scope| scope[at]);
        (row, with_part(key, self.lanes[column].fingerprint(self.kinds[column], row)))
    }

    /// Each way to add one column, best first.
    fn trials(&self, chosen: &[usize], scope: &Scope) -> Vec<Trial> {
        let candidates = self.candidates().filter(|column| !chosen.contains(column)).take(CANDIDATES_MAX);
        let mut trials: Vec<Trial> = candidates.filter_map(|column| self.trial(chosen, column, scope)).collect();
        trials.sort_by_key(Trial::bits);
        trials
    }

    fn trial(&self, chosen: &[usize], column: usize, scope: &Scope) -> Option<Trial> {
        let len = self.scope_len(scope);
        let mut pivots = Pivots::new(spread(len, PIVOTS).map(|at| self.keyed_row(column, scope, at)));
        let series = pivots.by_key.len();
        let pairs_max = PAIRS_MAX.min(series * PAIRS_PER_PIVOT_MAX);
        let (mut near, mut far, mut scanned, mut matched) = (Vec::new(), Vec::new(), 0, 0);
        while scanned < len && near.len() < pairs_max {
            let (row, key) = self.keyed_row(column, scope, scanned);
            if let Some(pivot) = pivots.find(key) {
                if pivot.seen == 0 {
                    far.push((row, pivot.row));
                } else if pivot.seen <= PAIRS_PER_PIVOT_MAX {
                    near.push((pivot.last_seen, row));
                }
                (pivot.last_seen, pivot.seen) = (row, pivot.seen + 1);
                matched += 1;
            }
            scanned += 1;
        }
        if near.len() < 2 * series {
            return None;
        }
        let run_bits = 16 * RUN_BITS * series / (matched * len as u64 / scanned as u64) as usize;
        let [near_bits, far_bits] = [&near, &far].map(|pairs| self.bits(pairs.iter().copied()) + run_bits);
        Some(Trial { columns: [chosen, &[column]].concat(), pivots, near, far, near_bits, far_bits })
    }

    /// The cost of these pairs' later rows with no series, when rows are sorted by time alone.
    fn baseline_bits(&self, pairs: &[Pair]) -> usize {
        let times: Vec<i64> = self
            .time
            .iter()
            .flat_map(|&time| spread(self.len, 64).map(move |row| self.lanes[time].values.at(row)))
            .collect();
        let falls = times.windows(2).filter(|pair| pair[0] > pair[1]).count();
        if 8 * falls.min(times.len().saturating_sub(falls + 1)) <= times.len() / 4 {
            self.bits(pairs.iter().map(|&(_, row)| (row - 1, row)))
        } else {
            // Rows are in some other order, so a neighbour in time could be any row.
            self.bits(pairs.iter().map(|&(_, row)| (scramble(row as u64) as usize % self.len, row)))
        }
    }

    /// Roughly what 16 rows cost, each given the other row of its pair.
    fn bits(&self, pairs: impl ExactSizeIterator<Item = Pair>) -> usize {
        self.bits_of(|_| true, pairs)
    }

    fn bits_of(&self, is_counted: impl Fn(usize) -> bool, pairs: impl ExactSizeIterator<Item = Pair>) -> usize {
        let count = pairs.len().max(1);
        let column_bits = |lane: &Lane<Packed>, kind, (a, b): Pair| {
            let distance = lane.values.at(a).wrapping_sub(lane.values.at(b));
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
        let columns = Vec::from_iter((0..self.kinds.len()).filter(|&column| is_counted(column)));
        let row_bits = |pair| columns.iter().map(|&it| column_bits(&self.lanes[it], self.kinds[it], pair)).sum::<u32>();
        16 * pairs.map(|pair| row_bits(pair) as usize).sum::<usize>() / count
    }
}

fn with_part(key: u64, part: u64) -> u64 {
    (part ^ key.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// Rows from all over, at uneven steps so as not to fall in with a cycle in the data.
fn spread(len: usize, count: usize) -> impl Iterator<Item = usize> {
    let count = count.min(len);
    (0..count).map(move |index| index * len / count + scramble(index as u64) as usize % (len / count))
}

fn scramble(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()) >> 32
}
