//! Chooses a layout for some rows, cuts them into runs and codes the bodies.

use bytes::Bytes;
use xorcast_model::engine::Token;

use crate::arrays::Rows;
use crate::block::BlockWriter;
use crate::frame::fits_head;
use crate::groups::Groups;
use crate::intake::Intake;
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
const COUNTED_MAX: usize = 63;

pub struct Cut {
    pub runs: Runs,
    /// For each run, one of the given rows that has the same head and token.
    pub members: Vec<u32>,
    /// Its series take turns and have few rows each, so later rows would lengthen their runs.
    pub is_crowded: bool,
}

/// Cuts rows, of which there must be some, in the way that suits them. Rows with different tokens never share a run.
pub fn cut(rows: Rows, kinds: &[Kind], tokens: Option<&[Token]>) -> Cut {
    cut_with(Cutter::new(rows, Vec::new(), kinds), kinds, tokens)
}

pub fn cut_intake(rows: Intake, kinds: &[Kind]) -> Cut {
    let (rows, templates) = rows.into_numbered();
    cut_with(Cutter::new(rows, templates, kinds), kinds, None)
}

fn cut_with(mut cutter: Cutter, kinds: &[Kind], tokens: Option<&[Token]>) -> Cut {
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
    let mut cutter = Cutter::new(rows, Vec::new(), kinds);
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
    /// Lanes that have `templates` are numbers already.
    fn new(Rows { mut lanes, len }: Rows, mut templates: Vec<Option<Templates>>, kinds: &[Kind]) -> Self {
        templates.resize(kinds.len(), None);
        let columns = lanes.iter_mut().zip(kinds).zip(templates).map(|((lane, &kind), templates)| {
            let templates = templates.or_else(|| {
                let (templates, numbers) = (kind == Kind::Bytes).then(|| Templates::fit(lane))??;
                *lane = numbers;
                Some(templates)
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
        let Self { columns, mut lanes, groups, mut periods, .. } = self;
        let (layout, time) = (Layout { columns, is_flat: false }, periods.as_ref().map(|&(time, _)| time));
        // The rows of a head's lane are then no longer needed, and its pages are warm.
        let (mut of_groups, mut spare) = (Lane::many(lanes.len()), Vec::new());
        for (index, column) in layout.heads() {
            let source = periods.take_if(|(time, _)| *time == index).map(|(_, lane)| lane);
            let source = source.unwrap_or_else(|| std::mem::take(&mut lanes[index]));
            of_groups[index].gather(column.stored_kind(), &source, groups.firsts.iter().map(|&row| row as usize));
            spare = source.values;
        }
        let ordered = series.iter().copied().filter(|&column| layout.columns[column].stored_kind() != Kind::Bytes);
        let mut order: Vec<usize> = (0..groups.len()).collect();
        for column in ordered.chain(time) {
            order.sort_by_cached_key(|&group| of_groups[column].values[group]);
        }
        let firsts = groups.firsts.clone();
        let (places, group_ends) = groups.into_places(&order);
        for (index, column) in layout.bodies() {
            lanes[index].scatter(column.stored_kind(), &places, &mut spare);
        }
        drop((places, spare));

        let texts = layout.bodies().filter(|(_, column)| column.stored_kind() == Kind::Bytes);
        let texts: Vec<&Lane> = texts.map(|(index, _)| &lanes[index]).collect();
        let (mut writer, mut run) = (BlockWriter::default(), Lane::default());
        let (mut members, mut ends, mut rows, mut start) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for group in order {
            let span = std::mem::replace(&mut start, group_ends[group]) as usize..group_ends[group] as usize;
            rows.clear();
            rows.extend(span.start as u32..span.end as u32);
            if let Some(time) = time {
                sort_by_value(&mut rows, &lanes[time].values[span.clone()]);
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
                members.push(group as u32);
                ends.push(writer.out.align());
                rest = later;
            }
        }

        let mut heads = Lane::many(lanes.len());
        for (index, column) in layout.heads() {
            heads[index].gather(column.stored_kind(), &of_groups[index], members.iter().map(|&group| group as usize));
        }
        members.iter_mut().for_each(|group| *group = firsts[*group as usize]);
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

/// A stable sort of consecutive rows, which have these values.
fn sort_by_value(rows: &mut [u32], values: &[i64]) {
    let first = rows[0];
    // The seconds of a minute are counted, which takes no branch that depends on how late a row came.
    if values.len() <= u8::MAX.into() && values.iter().fold(0, |bits, value| bits | value) as u64 <= COUNTED_MAX as u64
    {
        let mut next = [0_u8; COUNTED_MAX + 1];
        values.iter().for_each(|&value| next[value as usize & COUNTED_MAX] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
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

/// Turns times into counts of the longest tick that they all are multiples of, and returns that tick.
fn turn_to_ticks(times: &mut [i64], units_per_second: i64) -> i64 {
    // Dividing by a constant is several times faster.
    fn divide<const TICK: i64>(times: &mut [i64], units_per_second: i64) -> Option<i64> {
        (TICK <= units_per_second && times.iter().all(|time| time % TICK == 0)).then(|| {
            times.iter_mut().for_each(|time| *time /= TICK);
            TICK
        })
    }
    let longest_first = [divide::<1_000_000_000>, divide::<1_000_000>, divide::<1_000>];
    longest_first.iter().find_map(|divide| divide(times, units_per_second)).unwrap_or(1)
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
