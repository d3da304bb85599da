//! Parts the rows of meters that have many from those of meters that have few, and cuts the latter.
//!
//! A run for each meter would have a row or two. So a *sparse* run has one row each of many meters that share something
//! broader, such as their feeder, and its rows are sorted by the meter's name. A wrong guess costs bytes, never rows.

use crate::cut::{Cut, Cutter};
use crate::groups::Groups;
use crate::layout::{Layout, Role};
use crate::runs::Runs;
use crate::series::{Candidate, Series};

/// Fewer rows stay flat.
const ROWS_MIN: usize = 32;
/// A meter's rows are cheaper as a series from so many on.
const SERIES_ROWS_MIN: u32 = 4;
/// Each part has chunks and frames of its own, so it needs one in so many rows.
const SPARSE_PART_RATIO: usize = 8;
const DENSE_PART_RATIO: usize = 16;
/// So many rows whose meter came before show which numbers belong to a meter, and which to a reading.
const REPEATS: std::ops::RangeInclusive<usize> = 8..=64;

/// Cuts flat `rows` that were sparse runs of this layout, and have gained columns that follow from their name.
pub fn cut_again(rows: Runs, layout: &Layout, name: usize) -> Runs {
    let cutter = Cutter::of_flat(rows);
    let sample = cutter.sample();
    let (time, mut broader) = (sample.time, sample.names());
    broader.retain(|it| layout.columns.get(it.column).is_none_or(|old| old.role == Role::Head));
    broader.retain(|it| cutter.fits_head(it.column));
    cutter.into_sparse(name, broader, time).runs
}

impl Cutter {
    pub fn into_parts(mut self) -> Vec<Cut> {
        let sample = self.sample();
        let (time, Series { mut columns, is_meter }) = (sample.time, sample.series());
        if time.is_none() || self.len < ROWS_MIN {
            return vec![self.into_series(columns, time)];
        }
        columns.retain(|&column| self.fits_head(column));
        let mut candidates = if is_meter && columns.is_empty() { Vec::new() } else { sample.names() };
        candidates.retain(|it| if is_meter { columns.contains(&it.column) } else { self.fits_head(it.column) });
        let Some(name) = name_among(&candidates) else { return vec![self.into_series(columns, time)] };

        self.groups.expected = if is_meter { 0 } else { self.len };
        self.split_by_columns(if is_meter { &columns } else { std::slice::from_ref(&name) });
        candidates.retain(|it| it.column != name && (is_meter || it.is_text || self.follows(name, it.column)));
        self.split_by_tokens();
        let sizes = self.groups.sizes();
        let sparse_rows = sizes.iter().filter(|&&size| size < SERIES_ROWS_MIN).sum::<u32>() as usize;
        if (self.len - sparse_rows) * DENSE_PART_RATIO < self.len {
            return vec![self.into_sparse(name, candidates, time)];
        }
        if sparse_rows * SPARSE_PART_RATIO < self.len {
            let cut = if is_meter { self.into_groups(&columns, time) } else { self.whole().into_series(columns, time) };
            return vec![cut];
        }

        let is_sparse = |row: &u32| sizes[self.groups.of_row[*row as usize] as usize] < SERIES_ROWS_MIN;
        let (sparse_rows, dense_rows): (Vec<u32>, _) = (0..self.len as u32).partition(is_sparse);
        let (sparse, dense) = (self.part(&sparse_rows), self.part(&dense_rows));
        drop(self);
        let series = if is_meter { columns } else { dense.sample().series().columns };
        let mut cuts = vec![dense.into_series(series, time), sparse.into_sparse(name, candidates, time)];
        for (cut, rows) in cuts.iter_mut().zip([dense_rows, sparse_rows]) {
            cut.members.iter_mut().for_each(|member| *member = rows[*member as usize]);
        }
        cuts
    }

    fn whole(mut self) -> Self {
        self.groups = Groups::whole(self.len);
        self
    }

    /// Whether a number is the same in the rows of one name, which are a group. If too few rows can tell, its place does.
    fn follows(&self, name: usize, column: usize) -> bool {
        let firsts = self.groups.of_row.iter().map(|&group| self.groups.firsts[group as usize] as usize);
        let repeats = Vec::from_iter(firsts.zip(0..).filter(|(first, row)| first != row).take(*REPEATS.end()));
        let (kind, lane) = (self.columns[column].stored_kind(), &self.lanes[column]);
        match REPEATS.contains(&repeats.len()) {
            true => 10 * repeats.iter().filter(|&&(first, row)| !lane.same(kind, first, row)).count() <= repeats.len(),
            false => column < name || column == name + 1 && self.columns[name].kind == kind,
        }
    }

    /// Takes into the head each of `broader` that leaves the runs long enough.
    fn into_sparse(self, name: usize, mut broader: Vec<Candidate>, time: Option<usize>) -> Cut {
        let (mut cutter, mut heads) = (self.whole(), Vec::new());
        cutter.columns[name].role = Role::Name;
        cutter.split_by_tokens();
        broader.retain(|_| !cutter.are_groups_short());
        broader.sort_by_key(|it| it.distinct);
        for Candidate { column, .. } in broader {
            let before = cutter.groups.len();
            cutter.split_by_columns(&[column]);
            if cutter.are_groups_short() { cutter.groups.rejoin(before) } else { heads.push(column) }
        }
        cutter.into_groups(&heads, time)
    }
}

/// The most varied text. A number is a name only if it is far more varied, since measurements are varied too.
fn name_among(candidates: &[Candidate]) -> Option<usize> {
    let most = candidates.iter().map(|it| it.distinct).max()?;
    let text = candidates.iter().rev().filter(|it| it.is_text).max_by_key(|it| it.distinct);
    let text = text.filter(|it| 4 * it.distinct >= 3 * most);
    text.or_else(|| candidates.iter().find(|it| 10 * it.distinct >= 9 * most)).map(|it| it.column)
}
