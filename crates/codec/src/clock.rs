//! Times as a run has them: a period, and ticks into it in ascending order.

use fearless_simd::{Level, dispatch};

use crate::packed::Packed;

const COUNTED_MAX: usize = 63;
/// Fewer rows are sorted sooner by insertion.
const COUNTED_ROWS: std::ops::RangeInclusive<usize> = 8..=u8::MAX as usize;

/// The longest tick that all times are multiples of.
pub fn longest_tick(times: &Packed, units_per_second: i64) -> i64 {
    // Dividing by a constant is several times faster.
    fn divides<const TICK: i64>(times: &Packed, units_per_second: i64) -> Option<i64> {
        let mut divides = TICK <= units_per_second;
        times.for_each_block(|_, times| {
            divides =
                divides && dispatch!(Level::new(), _ => times.iter().fold(true, |all, time| all & (time % TICK == 0)));
        });
        divides.then_some(TICK)
    }
    let longest_first = [divides::<1_000_000_000>, divides::<1_000_000>, divides::<1_000>];
    longest_first.iter().find_map(|divides| divides(times, units_per_second)).unwrap_or(1)
}

/// Each time's period, and its ticks into that.
pub fn split_times(times: &Packed, period: i64, tick: i64) -> (Packed, Packed) {
    let (mut periods, mut ticks, mut numbers) = (Packed::default(), Packed::default(), Vec::new());
    let (mut number, mut own_times) = (0, 0..0);
    let divide = exact_division(tick);
    times.for_each_block(|_, times| {
        numbers.clear();
        numbers.extend(times.iter().map(|time| {
            if !own_times.contains(time) {
                number = time.div_euclid(period);
                own_times = number.saturating_mul(period)..number.saturating_add(1).saturating_mul(period);
            }
            number
        }));
        dispatch!(Level::new(), _ => for (time, number) in times.iter_mut().zip(&numbers) {
            *time = divide(time.wrapping_sub(number.wrapping_mul(period)));
        });
        periods.extend(&numbers);
        ticks.extend(times);
    });
    (periods, ticks)
}

/// Divides multiples of `divisor`, by a shift and a multiplication with the inverse of its odd part.
fn exact_division(divisor: i64) -> impl Fn(i64) -> i64 {
    let (zeros, odd) = (divisor.trailing_zeros(), divisor >> divisor.trailing_zeros());
    // Each of Newton's steps doubles the bits that are right, from three.
    let inverse = (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2_i64.wrapping_sub(odd.wrapping_mul(inverse))));
    move |multiple| (multiple >> zeros).wrapping_mul(inverse)
}

/// A stable sort of consecutive rows, which have these values.
pub fn sort_by_value(rows: &mut [u32], values: &[i64]) {
    let first = rows[0];
    // The seconds of a minute are counted, which takes no branch that depends on how late a row came.
    if COUNTED_ROWS.contains(&values.len())
        && values.iter().fold(0, |bits, value| bits | value) as u64 <= COUNTED_MAX as u64
    {
        let (mut next, mut before) = ([0_u8; COUNTED_MAX + 1], 0);
        values.iter().for_each(|&value| next[value as usize & COUNTED_MAX] += 1);
        for counts in next.as_chunks_mut().0 {
            // The product has in each byte the sum of the bytes up to it.
            let own = u64::from_le_bytes(*counts);
            let sums = (own + before).wrapping_mul(0x0101_0101_0101_0101);
            (*counts, before) = ((sums - own).to_le_bytes(), sums >> 56);
        }
        for (row, &value) in (first..).zip(values) {
            let next = &mut next[value as usize & COUNTED_MAX];
            rows[usize::from(*next)] = row;
            *next += 1;
        }
        return;
    }
    // Rows arrive almost in order of time, which suits an insertion sort, until it has moved too many.
    let value = |row: u32| values[(row - first) as usize];
    let mut moves_left = 8 * rows.len();
    for next in 1..rows.len() {
        let (row, mut at) = (rows[next], next);
        while at > 0 && value(rows[at - 1]) > value(row) {
            rows[at] = rows[at - 1];
            at -= 1;
        }
        rows[at] = row;
        match moves_left.checked_sub(next - at) {
            Some(left) => moves_left = left,
            None => return rows.sort_by_key(|&row| value(row)),
        }
    }
}
