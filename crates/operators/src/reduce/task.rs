//! Puts a task's runs in order, and pulls them through the steps piece by piece.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::common::{Result, resources_err};
use itertools::Itertools;

use super::Limits;
use super::expression::{Expression, Shape};
use super::frame::{Frame, truths};
use super::head::{Classes, Head};
use super::source::Source;

/// A few columns of this many rows stay in a core's own cache.
const FRAME_ROWS_MAX: usize = 8192;

/// None of the frames is empty.
pub type Frames<'a> = Box<dyn Iterator<Item = Result<Frame>> + 'a>;

/// An operator that has partitions or groups.
pub trait Operator: Debug {
    /// For people.
    fn name(&self) -> &'static str;

    /// `input` holds whole partitions. The last operator of a chain reads all of it before it returns.
    fn run<'a>(&'a self, input: Input<'a>) -> Result<Frames<'a>>;
}

#[derive(Debug)]
pub enum Step {
    /// Runs for which this is not true are not even decoded. It comes before all other steps.
    SkipRuns(Arc<Head>),
    Project(Vec<Expression>),
    Filter(Expression),
    /// With the classes of runs that its partitions stay within.
    Operate(Box<dyn Operator>, Classes),
}

pub struct Task<'a> {
    source: Source<'a>,
    steps: Vec<Step>,
    /// The runs, such that every operator's partitions lie together. Ranges of runs are ranges of this.
    order: Vec<u32>,
    /// The rows before each place in `order`, and last all of them.
    rows_before: Vec<usize>,
    /// For each step, the places in `order` where a partition cannot go on, if it has partitions.
    breaks: Vec<Option<Vec<u32>>>,
    limits: Limits<'a>,
    /// By the start of the runs in which they were found, since a later operator may read those twice.
    conflicting_rows: RefCell<BTreeMap<usize, u64>>,
}

impl<'a> Task<'a> {
    pub fn new(source: Source<'a>, mut steps: Vec<Step>, limits: Limits<'a>) -> Self {
        let mut order = (0..source.run_count() as u32).collect_vec();
        for step in &steps {
            if let Step::SkipRuns(test) = step {
                let passes = truths(&test.values);
                order.retain(|&run| passes.value(test.classes.of_run[run as usize] as usize));
            }
        }
        // An aggregate of no rows still has a row, and gives it only for a piece. The filter itself drops this run.
        if order.is_empty() && source.run_count() > 0 {
            order.push(0);
        }
        if let Some(Shape::Time(minutes)) = source.shapes().iter().find(|shape| matches!(shape, Shape::Time(_)))
            && let Ok(ranks) = minutes.sorted_classes(SortOptions::default())
        {
            order = sorted_by(&order, |run| ranks[minutes.classes.of_run[run as usize] as usize], ranks.len());
        }
        // An operator can start afresh only where those before it do, so each one's classes take in the last one's.
        let mut scopes: Vec<Option<Classes>> = Vec::new();
        for step in &mut steps {
            let Step::Operate(_, reach) = step else {
                scopes.push(None);
                continue;
            };
            let reach = std::mem::replace(reach, Classes::one(0));
            let scope = scopes.iter().flatten().last().map(|inner| inner.join(&reach)).unwrap_or(reach);
            order = sorted_by(&order, |run| scope.of_run[run as usize], scope.count);
            scopes.push(Some(scope));
        }
        let breaks_of = |scope: Classes| {
            let class = |place: usize| order.get(place).map(|&run| scope.of_run[run as usize]);
            (1..=order.len()).filter(|&place| class(place) != class(place - 1)).map(|place| place as u32).collect()
        };
        let breaks = scopes.into_iter().map(|scope| scope.map(breaks_of)).collect();
        let mut rows_before = vec![0];
        order.iter().for_each(|&run| rows_before.push(rows_before[rows_before.len() - 1] + source.rows(run)));
        Self { source, steps, order, rows_before, breaks, limits, conflicting_rows: RefCell::default() }
    }

    /// Since the last call.
    pub fn take_conflicting_rows(&self) -> u64 {
        self.conflicting_rows.take().into_values().sum()
    }

    /// Ranges of runs whose results do not depend on each other.
    pub fn pieces(&self) -> Vec<Range<usize>> {
        self.cut(0..self.order.len(), self.breaks.iter().flatten().last().map(Vec::as_slice))
    }

    pub fn source_of(&self, runs: Range<usize>) -> Frames<'_> {
        Input { task: self, depth: 0, runs }.frames()
    }

    pub fn result_of(&self, runs: Range<usize>) -> Frames<'_> {
        Input { task: self, depth: self.steps.len(), runs }.frames()
    }

    /// Cuts `runs`, only at `breaks` if there are any, into ranges that each fill a frame or cannot be cut further.
    fn cut(&self, runs: Range<usize>, breaks: Option<&[u32]>) -> Vec<Range<usize>> {
        let (mut pieces, mut start) = (Vec::new(), runs.start);
        while start < runs.end {
            let rows_max = self.rows_before[start] + FRAME_ROWS_MAX;
            let full = start + self.rows_before[start + 1..=runs.end].partition_point(|&rows| rows <= rows_max).max(1);
            let end = breaks.map_or(full, |breaks| {
                let after = |place: usize| breaks.partition_point(|&other| other as usize <= place);
                breaks[after(start).max(after(full).saturating_sub(1))] as usize
            });
            pieces.push(start..end);
            start = end;
        }
        pieces
    }
}

/// A stable counting sort. Every rank is below `count`.
pub fn sorted_by(items: &[u32], rank: impl Fn(u32) -> u32, count: usize) -> Vec<u32> {
    let mut next = vec![0_u32; count + 1];
    items.iter().for_each(|&item| next[rank(item) as usize + 1] += 1);
    (1..count).for_each(|rank| next[rank] += next[rank - 1]);
    let mut sorted = vec![0; items.len()];
    for &item in items {
        let place = &mut next[rank(item) as usize];
        sorted[*place as usize] = item;
        *place += 1;
    }
    sorted
}

/// What the first `depth` steps make of some runs. It can be read more than once.
pub struct Input<'a> {
    task: &'a Task<'a>,
    depth: usize,
    runs: Range<usize>,
}

impl<'a> Input<'a> {
    pub fn frames(&self) -> Frames<'a> {
        let (task, runs) = (self.task, self.runs.clone());
        let Some(depth) = self.depth.checked_sub(1) else {
            let frames = task.cut(runs, None).into_iter().flat_map(|runs| task.source.frames(&task.order[runs]));
            return Box::new(frames.map(|frame| super::check_may_go_on(task.limits).and(frame)));
        };
        let below = move |runs| Self { task, depth, runs };
        match &task.steps[depth] {
            Step::SkipRuns(_) => below(runs).frames(),
            Step::Project(exprs) => Box::new(below(runs).frames().map(|frame| {
                let frame = frame?;
                Ok(Frame { columns: exprs.iter().map(|expr| expr.column(&frame)).try_collect()?, ..frame })
            })),
            Step::Filter(predicate) => {
                let filtered = below(runs).frames().map(|frame| {
                    let frame = frame?;
                    let keep = truths(&predicate.typed_array(&frame)?);
                    frame.filter(keep)
                });
                Box::new(filtered.filter_ok(|frame| frame.rows() > 0))
            }
            Step::Operate(operator, _) => {
                let pieces = task.cut(runs, task.breaks[depth].as_deref()).into_iter();
                Box::new(pieces.map(move |piece| operator.run(below(piece))).flatten_ok().map(Result::flatten))
            }
        }
    }

    pub fn note_conflicting_rows(&self, rows: u64) {
        self.task.conflicting_rows.borrow_mut().insert(self.runs.start, rows);
    }

    /// What one operator may hold. The others of a chain mostly hold a frame or two.
    pub fn bytes_max(&self) -> usize {
        self.task.limits.resources.working_bytes_max / 2
    }

    /// This error sets the piece aside, to be done in sections.
    pub fn check_room(&self, bytes: usize) -> Result<()> {
        if bytes <= self.bytes_max() { Ok(()) } else { resources_err!("a partition needs {bytes} bytes") }
    }
}

pub fn single(frame: Option<Frame>) -> Frames<'static> {
    Box::new(frame.into_iter().map(Ok))
}
