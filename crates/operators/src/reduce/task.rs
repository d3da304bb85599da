//! Puts a task's runs in order, and pulls them through the steps piece by piece.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::compute::SortOptions;
use datafusion::common::{Result, resources_err};
use itertools::Itertools;
use xorcast_model::engine::EngineError;

use super::expression::Expression;
use super::frame::{Frame, truths};
use super::head::Classes;
use super::source::{Source, external};

/// A few columns of this many rows stay in a core's own cache.
const FRAME_ROWS_MAX: usize = 8192;

/// None of the frames is empty.
pub type Frames = Box<dyn Iterator<Item = Result<Frame>> + Send>;

/// An operator that has partitions or groups.
pub trait Operator: Debug + Send + Sync {
    /// `input` holds whole partitions. All of it is read before this returns.
    fn run(self: Arc<Self>, input: Input) -> Result<Frames>;
}

#[derive(Clone, Debug)]
pub enum Step {
    Project(Arc<[Expression]>),
    Filter(Arc<Expression>),
    /// With the classes of runs that its partitions stay within.
    Operate(Arc<dyn Operator>, Classes),
}

pub struct Task {
    source: Source,
    steps: Vec<Step>,
    /// The runs, such that every operator's partitions lie together. Ranges of runs are ranges of this.
    order: Vec<u32>,
    /// The rows before each place in `order`, and last all of them.
    rows_before: Vec<usize>,
    /// For each step, the places in `order` where a partition cannot go on, if it has partitions.
    breaks: Vec<Option<Vec<u32>>>,
    working_bytes_max: usize,
    pub cancelled: Arc<AtomicBool>,
}

impl Task {
    pub fn new(source: Source, mut steps: Vec<Step>, working_bytes_max: usize) -> Self {
        let mut order = (0..source.len() as u32).collect_vec();
        if let Some(minutes) = source.minutes()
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
        Self { source, steps, order, rows_before, breaks, working_bytes_max, cancelled: Arc::default() }
    }

    /// Ranges of runs whose results do not depend on each other.
    pub fn pieces(&self) -> Vec<Range<usize>> {
        self.cut(0..self.order.len(), self.breaks.iter().flatten().last().map(Vec::as_slice))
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
pub struct Input {
    task: Arc<Task>,
    depth: usize,
    runs: Range<usize>,
}

impl Input {
    pub fn of_source(task: &Arc<Task>, runs: Range<usize>) -> Self {
        Self { task: task.clone(), depth: 0, runs }
    }

    pub fn of_result(task: &Arc<Task>, runs: Range<usize>) -> Self {
        Self { task: task.clone(), depth: task.steps.len(), runs }
    }

    pub fn frames(&self) -> Frames {
        let task = self.task.clone();
        let Some(depth) = self.depth.checked_sub(1) else {
            return Box::new(task.cut(self.runs.clone(), None).into_iter().map(move |runs| {
                if task.cancelled.load(Ordering::Relaxed) {
                    return Err(external(EngineError::Local("the task was cancelled".into())));
                }
                task.source.decode(&task.order[runs])
            }));
        };
        let below = move |runs| Self { task: task.clone(), depth, runs };
        match &self.task.steps[depth] {
            Step::Project(exprs) => {
                let exprs = exprs.clone();
                Box::new(below(self.runs.clone()).frames().map(move |frame| {
                    let frame = frame?;
                    Ok(Frame { columns: exprs.iter().map(|expr| expr.column(&frame)).try_collect()?, ..frame })
                }))
            }
            Step::Filter(predicate) => {
                let predicate = predicate.clone();
                let filtered = below(self.runs.clone()).frames().map(move |frame| {
                    let frame = frame?;
                    let keep = truths(&predicate.typed_array(&frame)?);
                    frame.filter(keep)
                });
                Box::new(filtered.filter_ok(|frame| frame.rows() > 0))
            }
            Step::Operate(operator, _) => {
                let operator = operator.clone();
                let pieces = self.task.cut(self.runs.clone(), self.task.breaks[depth].as_deref());
                let run = move |piece| operator.clone().run(below(piece));
                Box::new(pieces.into_iter().map(run).flatten_ok().map(Result::flatten))
            }
        }
    }

    /// What one operator may hold. The others of a chain mostly hold a frame or two.
    pub fn bytes_max(&self) -> usize {
        self.task.working_bytes_max / 2
    }

    /// This error leaves the piece to DataFusion, which can spill.
    pub fn check_room(&self, bytes: usize) -> Result<()> {
        if bytes <= self.bytes_max() { Ok(()) } else { resources_err!("a partition needs {bytes} bytes") }
    }
}

pub fn single(frame: Option<Frame>) -> Frames {
    Box::new(frame.into_iter().map(Ok))
}
