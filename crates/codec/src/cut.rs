//! Chooses a layout for some rows, cuts them into runs and codes the bodies.

use bytes::Bytes;
use xorcast_model::engine::Token;

use crate::arrays::Rows;
use crate::block::BlockWriter;
use crate::frame::fits_head;
use crate::groups::Groups;
use crate::lane::{Kind, Lane};
use crate::layout::{Clock, Column, Layout, PERIODS_SECONDS, Role};
use crate::runs::{RUN_ROWS_MAX, Runs};
use crate::series::Sample;
use crate::templates::Templates;

/// Runs that are shorter on average cost more than flat rows.
const RUN_ROWS_MEAN_MIN: usize = 3;
/// A longer period is not worth having once runs are this long on average.
const RUN_ROWS_MEAN_AMPLE: usize = 16;
/// A run ends at the row that takes its text past this.
const RUN_TEXT_BYTES_MAX: usize = 8 << 10;

pub struct Cut {
    pub runs: Runs,
    /// For each run, one of the given rows that has the same head and token.
    pub members: Vec<u32>,
    /// Its series take turns and have few rows each, so later rows would lengthen their runs.
    pub is_crowded: bool,
}

/// Cuts rows, of which there must be some, in the way that suits them. Rows with different tokens never share a run.
pub fn cut(rows: Rows, kinds: &[Kind], tokens: Option<&[Token]>) -> Cut {
    let mut cutter = Cutter::new(rows, kinds);
    let time = kinds.iter().position(|kind| matches!(kind, Kind::Time { .. }));
    let stored: Vec<Kind> = cutter.columns.iter().map(Column::stored_kind).collect();
    let is_name: Vec<bool> = kinds.iter().map(|&kind| kind == Kind::Bytes).collect();
    let sample = Sample { lanes: &cutter.lanes, kinds: &stored, is_name: &is_name, len: cutter.len, time };
    let mut series = sample.series_columns();
    series.retain(|&column| fits_head(stored[column], &cutter.lanes[column]));
    if series.is_empty() && time.is_none() {
        return cutter.flat();
    }
    cutter.split_by_columns(&series);
    if let Some(tokens) = tokens {
        let tokens = Lane { values: tokens.iter().map(|&token| token.into()).collect(), ..Lane::default() };
        cutter.groups.split_by(Kind::Integer, &tokens);
    }
    if cutter.groups.len() * RUN_ROWS_MEAN_MIN > cutter.len {
        return cutter.flat();
    }
    let is_crowded = cutter.is_crowded();
    if let Some(time) = time {
        cutter.split_by_time(time, &PERIODS_SECONDS);
    }
    Cut { is_crowded, ..cutter.into_runs(&series) }
}

/// Cuts rows so that `constant` is in the head, and each run is in one minute of `time`.
pub fn cut_by(rows: Rows, kinds: &[Kind], constant: &[usize], time: Option<usize>) -> Runs {
    let mut cutter = Cutter::new(rows, kinds);
    cutter.split_by_columns(constant);
    if let Some(time) = time {
        cutter.split_by_time(time, &PERIODS_SECONDS[..1]);
    }
    cutter.into_runs(constant).runs
}

struct Cutter {
    columns: Vec<Column>,
    /// Text with templates is numbers here.
    lanes: Vec<Lane>,
    len: usize,
    groups: Groups,
    /// The time column, with each row's period.
    periods: Option<(usize, Lane)>,
}

impl Cutter {
    fn new(Rows { mut lanes, len }: Rows, kinds: &[Kind]) -> Self {
        let columns = lanes.iter_mut().zip(kinds).map(|(lane, &kind)| {
            let fitted = if kind == Kind::Bytes { Templates::fit(lane) } else { None };
            let templates = fitted.map(|(templates, numbers)| {
                *lane = numbers;
                templates
            });
            Column { kind, role: Role::Body, templates }
        });
        Self { columns: columns.collect(), lanes, len, groups: Groups::whole(len), periods: None }
    }

    fn flat(mut self) -> Cut {
        self.columns.iter_mut().for_each(|column| column.role = Role::Head);
        let layout = Layout { columns: self.columns, is_flat: true };
        let runs = Runs { layout, heads: self.lanes, bodies: Bytes::new(), ends: vec![0; self.len] };
        Cut { runs, members: (0..self.len as u32).collect(), is_crowded: false }
    }

    /// In rows that are sorted by series, only half of the series start in the first half.
    fn is_crowded(&self) -> bool {
        let early = self.groups.firsts.iter().filter(|&&row| (row as usize) < self.len / 2).count();
        self.groups.len() * RUN_ROWS_MAX > self.len && 3 * early > 2 * self.groups.len()
    }

    fn split_by_columns(&mut self, columns: &[usize]) {
        for &column in columns {
            self.columns[column].role = Role::Head;
            self.groups.split_by(self.columns[column].stored_kind(), &self.lanes[column]);
        }
    }

    /// Takes the shortest period that leaves runs long, or hardly more of them than there are series.
    fn split_by_time(&mut self, time: usize, periods_seconds: &[i64]) {
        let Kind::Time { units_per_second } = self.columns[time].kind else { unreachable!("a timestamp column") };
        let times = &mut self.lanes[time];
        let runs_max = (self.len / RUN_ROWS_MEAN_AMPLE).max(self.groups.len() * 5 / 2);
        let tick = turn_to_ticks(&mut times.values, units_per_second);
        for &period_seconds in periods_seconds {
            let period = period_seconds * units_per_second;
            let periods = Lane {
                values: periods_of(&times.values, period / tick),
                nulls: times.nulls.clone(),
                ..Lane::default()
            };
            let mut groups = self.groups.clone();
            groups.split_by(Kind::Integer, &periods);
            if groups.len() <= runs_max || Some(&period_seconds) == periods_seconds.last() {
                let starts = periods.values.iter().map(|number| number.wrapping_mul(period / tick));
                times.values.iter_mut().zip(starts).for_each(|(at, start)| *at = at.wrapping_sub(start));
                self.columns[time].role = Role::Clock(Clock { period_seconds, period, tick });
                (self.groups, self.periods) = (groups, Some((time, periods)));
                return;
            }
        }
    }

    /// Runs come in order of period and then of `series`, last column first, so that their heads compress.
    fn into_runs(self, series: &[usize]) -> Cut {
        let Self { columns, mut lanes, groups, periods, .. } = self;
        let layout = Layout { columns, is_flat: false };
        let ordered = series.iter().rev().filter(|&&column| layout.columns[column].stored_kind() != Kind::Bytes);
        let ordered: Vec<&Lane> =
            periods.iter().map(|(_, lane)| lane).chain(ordered.map(|&column| &lanes[column])).collect();
        let mut order: Vec<usize> = (0..groups.len()).collect();
        for lane in ordered.iter().rev() {
            order.sort_by_cached_key(|&group| lane.values[groups.firsts[group] as usize]);
        }
        let firsts = groups.firsts.clone();
        let (places, group_ends) = groups.into_places(&order);
        let mut spare = Vec::new();
        for (index, column) in layout.bodies() {
            lanes[index].scatter(column.stored_kind(), &places, &mut spare);
        }
        drop((places, spare));

        let texts = layout.bodies().filter(|(_, column)| column.stored_kind() == Kind::Bytes);
        let texts: Vec<&Lane> = texts.map(|(index, _)| &lanes[index]).collect();
        let (mut writer, mut run) = (BlockWriter::default(), Lane::default());
        let (mut members, mut ends, mut rows, mut start) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for group in order {
            rows.clear();
            rows.extend(start..group_ends[group]);
            start = group_ends[group];
            if let Some((time, _)) = periods {
                sort_by_value(&mut rows, &lanes[time].values);
            }
            let mut rest = rows.as_slice();
            while !rest.is_empty() {
                let (own, later) = rest.split_at(run_len(rest, &texts));
                writer.out.count(own.len() - 1);
                for (index, column) in layout.bodies() {
                    run.clear();
                    run.gather(column.stored_kind(), &lanes[index], own.iter().map(|&row| row as usize));
                    writer.write(column.stored_kind(), &run, 0..own.len());
                }
                members.push(firsts[group]);
                ends.push(writer.out.align());
                rest = later;
            }
        }

        let mut heads = Lane::many(lanes.len());
        for (index, column) in layout.heads() {
            let source = periods.as_ref().filter(|(time, _)| *time == index).map_or(&lanes[index], |(_, lane)| lane);
            heads[index].gather(column.stored_kind(), source, members.iter().map(|&row| row as usize));
        }
        Cut { runs: Runs { layout, heads, bodies: writer.out.finish().into(), ends }, members, is_crowded: false }
    }
}

/// How many of a group's remaining rows the next run takes.
fn run_len(rows: &[u32], texts: &[&Lane]) -> usize {
    let len = rows.len().min(RUN_ROWS_MAX);
    if texts.is_empty() {
        return len;
    }
    let mut bytes = 0;
    let overflows = |&row: &u32| {
        bytes += texts.iter().map(|lane| lane.bytes_at(row as usize).len()).sum::<usize>();
        bytes > RUN_TEXT_BYTES_MAX
    };
    rows[..len].iter().position(overflows).map_or(len, |last| last + 1)
}

/// A stable sort. Rows arrive almost in order of time, which suits an insertion sort, until it has moved too many.
fn sort_by_value(rows: &mut [u32], values: &[i64]) {
    let mut moves_left = 8 * rows.len();
    for next in 1..rows.len() {
        let (row, mut at) = (rows[next], next);
        while at > 0 && values[rows[at - 1] as usize] > values[row as usize] {
            rows[at] = rows[at - 1];
            at -= 1;
        }
        rows[at] = row;
        match moves_left.checked_sub(next - at) {
            Some(left) => moves_left = left,
            None => return rows.sort_by_key(|&row| values[row as usize]),
        }
    }
}

/// Turns times into counts of the longest tick that they all are multiples of, and returns that tick.
fn turn_to_ticks(times: &mut [i64], units_per_second: i64) -> i64 {
    // Dividing by a constant is several times faster.
    let mut tick = 1;
    while tick < units_per_second && times.iter().all(|time| time % 1_000 == 0) {
        times.iter_mut().for_each(|time| *time /= 1_000);
        tick *= 1_000;
    }
    tick
}

fn periods_of(ticks: &[i64], period_ticks: i64) -> Vec<i64> {
    let (mut period, mut own_ticks) = (0, 0..0);
    let period_of = |at: &i64| {
        if !own_ticks.contains(at) {
            period = at.div_euclid(period_ticks);
            own_ticks = period.saturating_mul(period_ticks)..period.saturating_add(1).saturating_mul(period_ticks);
        }
        period
    };
    ticks.iter().map(period_of).collect()
}
