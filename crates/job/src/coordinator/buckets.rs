//! Cuts the tokens into buckets, and gives each bucket to a cell.
//!
//! A heavy key gets a bucket of its own, in the cell that has most of it, so that few of its rows cross segments. Light
//! keys go with the heavy one after them or, where there are many, in buckets that fill up the idler cells.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use xorcast_model::engine::{SLOTS, Token, TokenRange};

use crate::census::{Census, end_of_block};

/// Each range is named in every pull, so more would cost more airtime than their locality saves.
const HEAVY_BUCKETS_PER_REDUCER_MAX: usize = 256;
/// Tokens of up to this many times the mean bucket may share one. It is then at most a quarter of a reducer's part.
const SMALL_TIMES_MEAN: u64 = 2;
const LIGHT_BUCKETS_PER_REDUCER: u64 = 32;
const LIGHT_BUCKET_BYTES: std::ops::RangeInclusive<u64> = 4 << 10..=1 << 20;
/// So that the coordinator's memory does not follow the counts that it is told. Buckets grow past 64 GiB in all.
const LIGHT_BUCKETS_MAX: u64 = 1 << 16;
/// A cell with this share of a bucket gets it, however busy it is.
const HOME_PERCENT_MIN: u64 = 40;
/// One with so many times an even share gets it while it has room.
const CLAIM_TIMES_EVEN: u64 = 2;
/// Odd, and near the golden section of the slots, so that any stretch of places is spread evenly over them.
const STRIPE_STRIDE: Token = 13;
const TOKENS: u64 = 1 << Token::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bucket {
    pub range: TokenRange,
    pub bytes: u64,
    pub cell: u16,
    /// One slot of a block that is too large for one box.
    pub is_stripe: bool,
}

impl Bucket {
    pub fn new(range: TokenRange, bytes: u64, cell: u16) -> Self {
        Self { range, bytes, cell, is_stripe: false }
    }

    /// Buckets with neighbouring places are dealt to one box. Neighbouring minutes of a large key must not be, because
    /// they are reduced at the same time.
    pub fn place(&self) -> Token {
        let (token, slots) = (self.range.first, SLOTS as Token);
        if self.is_stripe { token - token % slots + token % slots * STRIPE_STRIDE % slots } else { token }
    }
}

pub struct CellCensus {
    pub census: Census,
    pub reducers: u32,
}

/// A bucket with its bytes in each cell.
struct Stretch {
    range: TokenRange,
    bytes_by_cell: Vec<u64>,
}

impl Stretch {
    fn bytes(&self) -> u64 {
        self.bytes_by_cell.iter().sum()
    }
}

/// Covers each token that is not in `finished` exactly once. `finished` is sorted and disjoint, and some cell has
/// reducers. With `whole_task_bytes`, neighbours are joined into buckets that each make a task.
pub fn cut(cells: &[CellCensus], finished: &[TokenRange], whole_task_bytes: Option<u64>) -> Vec<Bucket> {
    let mut stretches = stretches(cells);
    if let Some(task_bytes) = whole_task_bytes {
        // Cuts fall at multiples of the size, so errors do not add up to one more task, which would get no XOR.
        let (total, mut passed) = (stretches.iter().map(Stretch::bytes).sum::<u64>(), stretches[0].bytes());
        let last_task = (total + task_bytes / 2).max(task_bytes) / task_bytes - 1;
        let mut task = passed / 2 / task_bytes;
        stretches.dedup_by(|next, joined| {
            let own_task = ((passed + next.bytes() / 2) / task_bytes).min(last_task);
            let joins = std::mem::replace(&mut task, own_task) == own_task;
            passed += next.bytes();
            if joins {
                joined.range.last = next.range.last;
                joined.bytes_by_cell.iter_mut().zip(&next.bytes_by_cell).for_each(|(bytes, more)| *bytes += more);
            }
            joins
        });
    }
    let mut buckets = Vec::new();
    for (stretch, cell) in stretches.iter().zip(assign(cells, &stretches)) {
        let pieces = subtract(stretch.range, finished);
        buckets.extend(pieces.iter().map(|&range| Bucket::new(range, stretch.bytes() / pieces.len() as u64, cell)));
    }
    buckets
}

/// Cuts each block that is more than a box's part of its cell into its slots. A heavy block ends its bucket.
pub fn stripe(buckets: Vec<Bucket>, cells: &[CellCensus]) -> Vec<Bucket> {
    let mut loads = vec![0; cells.len()];
    buckets.iter().for_each(|bucket| loads[usize::from(bucket.cell)] += bucket.bytes);
    let (slots, mut striped) = (SLOTS as Token, Vec::new());
    for bucket @ Bucket { range, bytes, cell, .. } in buckets {
        let (part, first) =
            (loads[usize::from(cell)] / u64::from(cells[usize::from(cell)].reducers), range.last - range.last % slots);
        if bytes <= part || range.last % slots != slots - 1 || first < range.first {
            striped.push(bucket);
            continue;
        }
        striped.extend((range.first < first).then(|| Bucket::new(TokenRange { last: first - 1, ..range }, 0, cell)));
        let stripe = |token| Bucket {
            range: TokenRange { first: token, last: token },
            bytes: bytes / u64::from(slots),
            cell,
            is_stripe: true,
        };
        striped.extend((first..=range.last).map(stripe));
    }
    striped
}

fn stretches(cells: &[CellCensus]) -> Vec<Stretch> {
    let reducers = cells.iter().map(|cell| u64::from(cell.reducers)).sum::<u64>().max(1);
    let mut light: Vec<_> = cells.iter().map(|cell| cell.census.light_bytes).collect();
    let mut by_token = BTreeMap::<Token, Vec<(usize, u64)>>::new();
    for (cell, CellCensus { census, .. }) in cells.iter().enumerate() {
        census.heavy().for_each(|(token, bytes)| by_token.entry(token).or_default().push((cell, bytes)));
    }
    let weight = |shares: &[(usize, u64)]| shares.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let total_bytes = light.iter().sum::<u64>() + by_token.values().map(|shares| weight(shares)).sum::<u64>();
    let heavy_max = reducers as usize * HEAVY_BUCKETS_PER_REDUCER_MAX;
    // Before any key loses its home, the minutes of the smaller ones share a bucket.
    if by_token.len() > heavy_max {
        let is_small =
            |_: &Token, shares: &mut Vec<_>| weight(shares) * heavy_max as u64 <= total_bytes * SMALL_TIMES_MEAN;
        for (token, shares) in Vec::from_iter(by_token.extract_if(.., is_small)) {
            by_token.entry(end_of_block(token)).or_default().extend(shares);
        }
    }
    let mut heavy: Vec<_> = by_token.into_iter().collect();
    if heavy.len() > heavy_max {
        heavy.sort_by_cached_key(|(_, shares)| Reverse(weight(shares)));
        heavy.drain(heavy_max..).flat_map(|(_, shares)| shares).for_each(|(cell, bytes)| light[cell] += bytes);
        heavy.sort_unstable();
    }

    let bucket_bytes = (total_bytes / reducers / LIGHT_BUCKETS_PER_REDUCER)
        .clamp(*LIGHT_BUCKET_BYTES.start(), *LIGHT_BUCKET_BYTES.end());
    let width_max = TOKENS / light.iter().sum::<u64>().div_ceil(bucket_bytes).clamp(1, LIGHT_BUCKETS_MAX);
    let mut stretches = Vec::new();
    let mut first = 0;
    let end = heavy.last().is_none_or(|&(token, _)| token < Token::MAX).then(|| (Token::MAX, Vec::new()));
    for (token, shares) in heavy.into_iter().chain(end) {
        while first <= u64::from(token) {
            let width = width_max.min(u64::from(token) + 1 - first);
            let share_of = |&bytes: &u64| (u128::from(bytes) * u128::from(width) / u128::from(TOKENS)) as u64;
            let range = TokenRange { first: first as Token, last: (first + width - 1) as Token };
            stretches.push(Stretch { range, bytes_by_cell: light.iter().map(share_of).collect() });
            first += width;
        }
        let last = stretches.last_mut().expect("the token's stretch was just added");
        shares.into_iter().for_each(|(cell, bytes)| last.bytes_by_cell[cell] += bytes);
    }
    stretches
}

/// Each stretch's cell: its home if it has one. Otherwise, largest stretches first, one that it spans, or the least loaded.
fn assign(cells: &[CellCensus], stretches: &[Stretch]) -> Vec<u16> {
    let able = || (0..cells.len()).filter(|&cell| cells[cell].reducers > 0);
    let home = |stretch: &Stretch| {
        let richest = able().max_by_key(|&cell| stretch.bytes_by_cell[cell]);
        // An even spread over two cells gives neither a claim.
        let percent_min = HOME_PERCENT_MIN.max(120 / able().count() as u64);
        richest.filter(|&cell| stretch.bytes_by_cell[cell] * 100 >= stretch.bytes() * percent_min)
    };
    let mut homes: Vec<_> = stretches.iter().map(home).collect();
    let mut loads = vec![0; cells.len()];
    homes
        .iter()
        .zip(stretches)
        .for_each(|(home, stretch)| home.iter().for_each(|&cell| loads[cell] += stretch.bytes()));
    let mut homeless: Vec<_> = (0..stretches.len()).filter(|&i| homes[i].is_none()).collect();
    homeless.sort_by_cached_key(|&i| Reverse(stretches[i].bytes()));
    let reducers: u64 = cells.iter().map(|cell| u64::from(cell.reducers)).sum();
    let (even_load, able_cells) = (stretches.iter().map(Stretch::bytes).sum::<u64>() / reducers, able().count() as u64);
    for i in homeless {
        let (bytes, bytes_in) = (stretches[i].bytes(), |&cell: &usize| stretches[i].bytes_by_cell[cell]);
        let load_with_it = |&cell: &usize| (loads[cell] + bytes) / u64::from(cells[cell].reducers);
        let spanned = able().filter(|cell| bytes_in(cell) > bytes / able_cells * CLAIM_TIMES_EVEN);
        let cell = spanned.filter(|cell| load_with_it(cell) <= even_load).max_by_key(bytes_in);
        let cell = cell.or_else(|| able().min_by_key(load_with_it)).expect("some cell has reducers");
        loads[cell] += bytes;
        homes[i] = Some(cell);
    }
    homes.into_iter().map(|home| home.expect("every stretch has a cell by now") as u16).collect()
}

pub fn subtract(range: TokenRange, holes: &[TokenRange]) -> Vec<TokenRange> {
    let (mut pieces, mut first) = (Vec::new(), Some(range.first));
    let overlapping = holes[holes.partition_point(|hole| hole.last < range.first)..].iter();
    for hole in overlapping.take_while(|hole| hole.first <= range.last) {
        pieces
            .extend(first.filter(|&first| first < hole.first).map(|first| TokenRange { first, last: hole.first - 1 }));
        first = hole.last.checked_add(1);
    }
    pieces.extend(first.filter(|&first| first <= range.last).map(|first| TokenRange { first, last: range.last }));
    pieces
}

/// Whether the ranges, in any order, hold every token exactly once.
pub fn is_exact_cover(mut ranges: Vec<TokenRange>) -> bool {
    ranges.sort_unstable();
    let follows = |next: u64, range: &TokenRange| (u64::from(range.first) == next).then_some(u64::from(range.last) + 1);
    ranges.iter().try_fold(0, follows) == Some(TOKENS)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::census::Tally;

    fn cell(heavy: &[(Token, u64)], light_bytes: u64, reducers: u32) -> CellCensus {
        let mut tally = Tally::default();
        heavy.iter().for_each(|&(token, bytes)| tally.add(token, bytes));
        tally.add_census(&Census::light(light_bytes));
        CellCensus { census: tally.into_census(), reducers }
    }

    #[test]
    fn a_heavy_key_goes_to_the_cell_that_has_most_of_it_unless_that_cell_is_down() {
        let cell_of = |reducers, token| {
            let cells = [cell(&[(5, 9000), (6, 100)], 0, reducers), cell(&[(5, 1000), (6, 900)], 0, 3)];
            cut(&cells, &[], None)
                .iter()
                .find(|bucket| bucket.range.last == token)
                .map(|bucket| (bucket.cell, bucket.bytes))
        };
        assert_eq!((cell_of(3, 5), cell_of(3, 6)), (Some((0, 10_000)), Some((1, 1000))));
        assert_eq!(cell_of(0, 5), Some((1, 10_000)));
    }

    #[test]
    fn thousands_of_keys_keep_their_home_though_their_minutes_are_too_many_to_list() {
        let minutes = |key: u32| (0..15).map(move |minute| key.wrapping_mul(0x9e37_79b1) << 5 | minute);
        let census = |home: u32| {
            let bytes = |key: u32| if key % 2 == home { 9000 } else { 1000 };
            let tokens = (0..4000).flat_map(|key| minutes(key).map(move |token| (token, bytes(key))));
            cell(&Vec::from_iter(tokens), 0, 8)
        };
        let buckets = cut(&[census(0), census(1)], &[], None);
        let cell_of = |token| buckets[buckets.partition_point(|bucket| bucket.range.last < token)].cell;
        let at_home = (0..4000).filter(|&key| minutes(key).all(|token| u32::from(cell_of(token)) == key % 2));
        assert!(at_home.count() > 3800);
    }

    #[test]
    fn keys_that_span_a_few_of_many_cells_stay_in_one_of_those_and_the_cells_stay_even() {
        let spans = |key: u32, cell: u32| [key, key / 3 + 1, key / 7 + 2].iter().filter(|&it| it % 20 == cell).count();
        let keys = Vec::from_iter((0..2000).filter(|&key| (0..20).all(|cell| spans(key, cell) <= 1)));
        let heavy = |cell| Vec::from_iter(keys.iter().filter(|&&key| spans(key, cell) == 1).map(|&key| (key, 3000)));
        let buckets = cut(&Vec::from_iter((0..20).map(|it| cell(&heavy(it), 0, 25))), &[], None);
        let near = buckets.iter().filter(|it| spans(it.range.last, it.cell.into()) == 1).count();
        assert!(near * 10 >= keys.len() * 9, "{near} of {}", keys.len());
        let load = |cell| buckets.iter().filter(|it| it.cell == cell).map(|it| it.bytes).sum::<u64>();
        assert!((0..20).all(|cell| load(cell) <= (keys.len() as u64 / 20 + 1) * 9000));
    }

    #[test]
    fn keys_without_a_home_are_spread_by_the_cells_sizes() {
        let buckets = cut(&[cell(&[], 50 << 20, 6), cell(&[], 50 << 20, 2)], &[], None);
        let first_cell: u64 = buckets.iter().filter(|bucket| bucket.cell == 0).map(|bucket| bucket.bytes).sum();
        assert!(first_cell.abs_diff(75 << 20) < 1 << 20);
    }

    #[test]
    fn whole_tasks_come_to_as_many_as_their_size_implies() {
        for tasks in [16, 144, 240] {
            let buckets = cut(&[cell(&[], 1_200_000_000, 16)], &[], Some(1_200_000_000 / tasks));
            assert_eq!(buckets.len() as u64, tasks);
        }
    }

    proptest! {
        #[test]
        fn buckets_and_finished_ranges_cover_every_token_once(
            heavy in prop::collection::vec((prop_oneof![any::<u32>(), 0..4u32, u32::MAX - 3..=u32::MAX], 0..1u64 << 22), 0..600),
            light in 0..1u64 << 26,
            cuts in prop::collection::btree_set(prop_oneof![any::<u32>(), Just(0), Just(u32::MAX)], 0..20),
            whole_task_bytes in prop::option::of(1..1u64 << 24),
        ) {
            let finished: Vec<_> = Vec::from_iter(cuts).chunks_exact(2).map(|pair| TokenRange { first: pair[0], last: pair[1] }).collect();
            let buckets = cut(&[cell(&heavy, light, 1), cell(&heavy[..heavy.len() / 2], 0, 0)], &finished, whole_task_bytes);
            prop_assert!(buckets.iter().all(|bucket| bucket.cell == 0));
            prop_assert!(is_exact_cover(buckets.iter().map(|bucket| bucket.range).chain(finished).collect()));
        }
    }
}
