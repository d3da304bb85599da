//! Says which of a list's names a run has: by those that it lacks, if it has most.

use crate::bits::{BitReader, BitWriter};
use crate::runs::RUN_ROWS_MAX;
use crate::{Decoded, ensure};

/// A longer list is shared by several runs, so each names its own stretch of it.
const WHOLE_LIST_MAX: usize = RUN_ROWS_MAX;

/// `places` ascend, and may repeat.
pub fn write(out: &mut BitWriter, places: &[usize], list_len: usize) {
    let mut distinct = places.to_vec();
    distinct.dedup();
    if places.len() > 1 {
        let repeats = Vec::from_iter((0..places.len() - 1).filter(|&row| places[row] == places[row + 1]));
        out.positions(repeats.into_iter(), places.len() - 1);
    }
    let (mut start, mut span) = (0, list_len);
    if list_len > WHOLE_LIST_MAX && out.flag(2 * distinct.len() < list_len && distinct.len() > 2) {
        (start, span) = (distinct[0], distinct[distinct.len() - 1] + 1 - distinct[0]);
        out.number(start as u64);
        out.number((span - distinct.len()) as u64);
    }
    if 2 * distinct.len() > span {
        let lacking = Vec::from_iter((0..span).filter(|at| distinct.binary_search(&(start + at)).is_err()));
        out.gaps(lacking.into_iter(), span);
    } else {
        out.gaps(distinct.iter().map(|place| place - start), span);
    }
}

/// Replaces `places`.
#[inline]
pub fn read(bits: &mut BitReader<'_>, rows: usize, list_len: usize, places: &mut Vec<usize>) -> Decoded<()> {
    let (mut repeats, mut count) = ([0_u8; RUN_ROWS_MAX], 0);
    if rows > 1 {
        bits.positions(rows - 1, |row| (repeats[count], count) = (row as u8, count + 1))?;
    }
    let (distinct, mut start, mut span) = (rows - count, 0, list_len);
    if list_len > WHOLE_LIST_MAX && bits.flag() {
        (start, span) = (bits.number() as usize, (bits.number() as usize).saturating_add(distinct));
    }
    ensure(distinct <= span && start.saturating_add(span) <= list_len)?;
    places.clear();
    if 2 * distinct > span {
        let mut next = start;
        bits.gaps(span - distinct, span, |at| places.extend(std::mem::replace(&mut next, start + at + 1)..start + at))?;
        places.extend(next..start + span);
    } else {
        bits.gaps(distinct, span, |at| places.push(start + at))?;
    }
    repeats[..count].iter().map(|&row| usize::from(row)).for_each(|row| places.insert(row, places[row]));
    Ok(())
}
