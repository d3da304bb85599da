//! Chooses a layout for some rows, cuts them into runs and codes the bodies.

use bytes::Bytes;
use xorcast_model::engine::Token;

use crate::arrays::Rows;
use crate::block::BlockWriter;
use crate::bodies::Bodies;
use crate::clock::{longest_tick, sort_by_value, split_times};
use crate::frame::fits_head;
use crate::groups::Groups;
use crate::intake::Intake;
use crate::lane::{Kind, Lane};
use crate::layout::{Clock, Column, Layout, PERIODS_SECONDS, Role, Version};
use crate::names;
use crate::packed::Packed;
use crate::pattern::Pattern;
use crate::runs::{RUN_ROWS_MAX, Runs};
use crate::series::Sample;
use crate::terse::{self, Forms};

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

/// Cuts rows, of which there must be some, in the one or two ways that suit them. Rows with different tokens never share
/// a run.
pub fn cut(rows: Rows, kinds: &[Kind], tokens: Option<&[Token]>) -> Vec<Cut> {
    let lane =
        |tokens: &[Token]| Lane { values: tokens.iter().map(|&token| token.into()).collect(), ..Lane::default() };
    Cutter { tokens: tokens.map(lane).map(Lane::pack), ..Cutter::of_rows(rows, kinds) }.into_parts()
}

pub fn cut_intake(rows: Intake, kinds: &[Kind]) -> Vec<Cut> {
    Cutter::of_intake(rows, kinds).into_parts()
}

/// For a query's rows. They mostly come key by key, in an order that a sparse run would lose.
pub fn cut_result(rows: Intake, kinds: &[Kind]) -> Runs {
    let cutter = Cutter::of_intake(rows, kinds);
    let sample = cutter.sample();
    let (series, time) = (sample.series().columns, sample.time);
    cutter.into_series(series, time).runs
}

/// Cuts rows so that `constant` is in the head, and each run is in one minute of `time`.
pub fn cut_by(rows: Rows, kinds: &[Kind], constant: &[usize], time: Option<usize>) -> Runs {
    let mut cutter = Cutter::of_rows(rows, kinds);
    cutter.split_by_columns(constant);
    if let Some(time) = time {
        cutter.split_by_time(time, &PERIODS_SECONDS[..1]);
    }
    cutter.into_runs(constant).runs
}

/// Cuts rows so that the head has those of `series` that fit it.
pub fn cut_intake_by(rows: Intake, kinds: &[Kind], mut series: Vec<usize>) -> Runs {
    let mut cutter = Cutter::of_intake(rows, kinds);
    series.retain(|&column| cutter.fits_head(column));
    cutter.split_by_columns(&series);
    cutter.into_runs(&series).runs
}

/// Text as numbers, if templates fit it.
fn numbered(kind: Kind, lane: Lane) -> (Lane<Packed>, Option<Pattern>) {
    match (kind == Kind::Bytes).then(|| Pattern::fit(&lane)).flatten() {
        Some((templates, numbers)) => (Lane::pack(numbers), Some(templates)),
        None => (Lane::pack(lane), None),
    }
}

pub struct Cutter {
    pub columns: Vec<Column>,
    /// Text with templates is numbers here.
    pub lanes: Vec<Lane<Packed>>,
    pub len: usize,
    tokens: Option<Lane<Packed>>,
    pub groups: Groups,
    /// The time column, with each row's period.
    periods: Option<(usize, Lane<Packed>)>,
}

impl Cutter {
    fn of_rows(Rows { lanes, len }: Rows, kinds: &[Kind]) -> Self {
        let (lanes, templates) = lanes.into_iter().zip(kinds).map(|(lane, &kind)| numbered(kind, lane)).unzip();
        Self::new((lanes, templates, len), kinds)
    }

    fn of_intake(rows: Intake, kinds: &[Kind]) -> Self {
        let (mut lanes, templates, len) = rows.into_numbered();
        let mut templates = Vec::from_iter(templates.into_iter().map(|it| it.map(Pattern::Decimal)));
        // The intake gives up on templates when a new one comes late.
        for ((lane, templates), &kind) in lanes.iter_mut().zip(&mut templates).zip(kinds) {
            if kind == Kind::Bytes && templates.is_none() {
                (*lane, *templates) = numbered(kind, std::mem::replace(lane, Lane::empty()).unpack());
            }
        }
        Self::new((lanes, templates, len), kinds)
    }

    pub fn of_flat(runs: Runs) -> Self {
        let (kinds, templates): (Vec<_>, _) = runs.layout.columns.into_iter().map(|it| (it.kind, it.templates)).unzip();
        Self::new((runs.heads.into_iter().map(Lane::pack).collect(), templates, runs.ends.len()), &kinds)
    }

    /// Lanes that have `templates` are numbers.
    fn new((lanes, templates, len): (Vec<Lane<Packed>>, Vec<Option<Pattern>>, usize), kinds: &[Kind]) -> Self {
        let columns =
            kinds.iter().zip(templates).map(|(&kind, templates)| Column { kind, role: Role::Body, templates });
        Self { columns: columns.collect(), lanes, len, tokens: None, groups: Groups::whole(len), periods: None }
    }

    /// Some of the rows, of which there must be one.
    pub fn part(&self, rows: &[u32]) -> Self {
        let part = |kind: Kind, lane: &Lane<Packed>| {
            let mut part = Lane::default();
            part.gather(kind, lane, rows.iter().map(|&row| row as usize));
            Lane::pack(part)
        };
        Self {
            columns: self.columns.clone(),
            lanes: self
                .columns
                .iter()
                .zip(&self.lanes)
                .map(|(column, lane)| part(column.stored_kind(), lane))
                .collect(),
            len: rows.len(),
            tokens: self.tokens.as_ref().map(|tokens| part(Kind::Integer, tokens)),
            groups: Groups::whole(rows.len()),
            periods: None,
        }
    }

    pub fn sample(&self) -> Sample<'_> {
        let kinds = Vec::from_iter(self.columns.iter().map(|column| column.kind));
        Sample::new(&self.lanes, &kinds, self.columns.iter().map(Column::stored_kind), self.len)
    }

    /// With those of `series` in the head that fit it.
    pub fn into_series(mut self, mut series: Vec<usize>, time: Option<usize>) -> Cut {
        series.retain(|&column| self.fits_head(column));
        self.split_by_columns(&series);
        self.split_by_tokens();
        self.into_groups(&series, time)
    }

    /// Makes runs of the groups that it has, unless they are too short.
    pub fn into_groups(mut self, series: &[usize], time: Option<usize>) -> Cut {
        if series.is_empty() && time.is_none() || self.are_groups_short() {
            return self.flat();
        }
        let is_crowded = self.name().is_none() && self.is_crowded();
        if let Some(time) = time {
            self.split_by_time(time, &PERIODS_SECONDS);
        }
        Cut { is_crowded, ..self.into_runs(series) }
    }

    pub fn are_groups_short(&self) -> bool {
        self.groups.len() * RUN_ROWS_MEAN_MIN > self.len
    }

    fn name(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.role == Role::Name)
    }

    pub fn fits_head(&self, column: usize) -> bool {
        fits_head(self.columns[column].stored_kind(), &self.lanes[column])
    }

    fn flat(mut self) -> Cut {
        self.columns.iter_mut().for_each(|column| column.role = Role::Head);
        let layout = Layout { columns: self.columns, is_flat: true, version: Version::Sparse };
        let runs = Runs {
            layout,
            heads: self.lanes.into_iter().map(Lane::unpack).collect(),
            bodies: Bytes::new(),
            ends: vec![0; self.len],
        };
        Cut { runs, members: (0..self.len as u32).collect(), is_crowded: false }
    }

    /// In rows that are sorted by series, only half of the series start in the first half.
    fn is_crowded(&self) -> bool {
        let early = self.groups.firsts.iter().filter(|&&row| (row as usize) < self.len / 2).count();
        self.groups.len() * RUN_ROWS_MAX > self.len && 3 * early > 2 * self.groups.len()
    }

    pub fn split_by_tokens(&mut self) {
        self.tokens.iter().for_each(|tokens| self.groups.split_by(Kind::Integer, tokens));
    }

    pub fn split_by_columns(&mut self, columns: &[usize]) {
        for &column in columns {
            self.groups.split_by(self.columns[column].stored_kind(), &self.lanes[column]);
        }
    }

    /// Takes the shortest period that leaves runs long, or hardly more of them than there are series.
    fn split_by_time(&mut self, time: usize, periods_seconds: &[i64]) {
        let Kind::Time { units_per_second } = self.columns[time].kind else { unreachable!("a timestamp column") };
        let (times, series) = (&mut self.lanes[time], self.groups.len());
        let runs_max = (self.len / RUN_ROWS_MEAN_AMPLE).max(series * 5 / 2);
        let tick = longest_tick(&times.values, units_per_second);
        for &period_seconds in periods_seconds {
            let period = period_seconds * units_per_second;
            let (numbers, ticks) = split_times(&times.values, period, tick);
            let periods = Lane { values: numbers, nulls: times.nulls.clone(), ..Lane::empty() };
            self.groups.split_by(Kind::Integer, &periods);
            if self.groups.len() <= runs_max || Some(&period_seconds) == periods_seconds.last() {
                self.columns[time].role = Role::Clock(Clock::new(period_seconds, units_per_second, tick));
                (times.values, self.periods) = (ticks, Some((time, periods)));
                return;
            }
            self.groups.rejoin(series);
        }
    }

    /// Runs come in order of period and then of `series`, last column first, so that their heads compress.
    fn into_runs(mut self, series: &[usize]) -> Cut {
        series.iter().for_each(|&column| self.columns[column].role = Role::Head);
        let (name, time) = (self.name(), self.periods.as_ref().map(|&(time, _)| time));
        let version = name.map(|_| Version::Sparse).or(time.map(|_| Version::Terse)).unwrap_or(Version::Plain);
        let Self { columns, mut lanes, groups, mut periods, .. } = self;
        let layout = Layout { columns, is_flat: false, version };
        let mut of_groups = Lane::many(lanes.len());
        let mut take = |index: usize| std::mem::replace(&mut lanes[index], Lane::empty());
        for (index, column) in layout.heads() {
            let source = periods.take_if(|(time, _)| *time == index).map(|(_, lane)| lane);
            let source = source.unwrap_or_else(|| take(index));
            of_groups[index].gather(column.stored_kind(), &source, groups.firsts.iter().map(|&row| row as usize));
        }
        let ordered = series.iter().copied().filter(|&column| layout.columns[column].stored_kind() != Kind::Bytes);
        let mut order: Vec<usize> = (0..groups.len()).collect();
        for column in ordered.chain(time) {
            order.sort_by_cached_key(|&group| of_groups[column].values[group]);
        }
        let firsts = groups.firsts.clone();
        let (places, group_ends) = groups.into_places(&order);
        let body_columns = Vec::from_iter(layout.bodies().map(|(index, column)| (index, column.stored_kind())));
        let bodies = Bodies::new(body_columns.iter().map(|&(index, kind)| (kind, take(index))), &places);
        drop(places);

        let sorted = body_columns.iter().position(|&(index, _)| Some(index) == name.or(time));
        let (mut writer, mut run) = (BlockWriter::default(), Lane::default());
        writer.integers.may_scatter = layout.is_sparse();
        let (mut members, mut ends, mut rows, mut start) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for group in order {
            let span = std::mem::replace(&mut start, group_ends[group]) as usize..group_ends[group] as usize;
            rows.clear();
            rows.extend(span.start as u32..span.end as u32);
            if let Some(sorted) = sorted {
                bodies.gather(sorted, &rows, &mut run);
                match name {
                    Some(_) => names::sort(&mut rows, body_columns[sorted].1, &run),
                    None => sort_by_value(&mut rows, &run.values),
                }
            }
            let mut rest = rows.as_slice();
            while !rest.is_empty() {
                let (own, later) = rest.split_at(run_len(rest, &bodies));
                writer.out.count(own.len() - 1);
                for (column, &(index, kind)) in body_columns.iter().enumerate() {
                    bodies.gather(column, own, &mut run);
                    terse::write(&mut writer, Forms::of(version, &layout.columns[index], own.len()), kind, &run);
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
fn run_len(rows: &[u32], bodies: &Bodies) -> usize {
    let len = rows.len().min(RUN_ROWS_MAX);
    if !bodies.has_text() {
        return len;
    }
    let mut bytes = 0;
    let overflows = |&row: &u32| {
        bytes += bodies.text_bytes(row);
        bytes > RUN_TEXT_BYTES_MAX
    };
    rows[..len].iter().position(overflows).map_or(len, |last| last + 1)
}
