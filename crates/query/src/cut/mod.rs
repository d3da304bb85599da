//! Cuts a logical plan into stages.
//!
//! The plan is walked from its leaves. Each subplan is a [`Flow`], which says where its rows are. An operator joins its
//! input's flow if the rows that it needs together already are, and starts a new stage if not.
//!
//! Some choices depend on whether a finished stage's result was small, and on whether a bet on the data was lost. A
//! [`StageId`] records the answers that led to it, so any box can make the same cut again from the id alone.

mod aggregate;
mod borrow;
mod bound;
mod cutoff;
mod flow;
mod join;
mod key;
mod lookup;
mod narrow;
mod sets;
mod ship;
mod slabs;
mod spec;
mod union;
mod window;

use std::collections::BTreeMap;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use xorcast_model::engine::{OutputFormat, Source, StageId};

pub use self::borrow::{has_map, lent_by};
use self::bound::{RECURSION_ROWS_MAX, SERIES_ROWS_MAX, bounded};
use self::flow::{Branch, Flow, Keyed};
pub use self::lookup::looks_up_on_heads;
pub use self::spec::{Cut, InputSpec, PrintSpec, Role, StageSpec, Tokens};
use crate::leaf::{self, Leaf, Origin};
use crate::rewrite::with_inputs;
use crate::sql::{Compiled, with_copies};

/// A source up to this size may be given whole to every box.
const SIDE_BYTES_MAX: u64 = 1 << 20;
/// So may lookup tables up to this size, which boxes keep from job to job.
const LOOKUP_BYTES_MAX: u64 = 64 << 20;
/// One box sorts and writes a result up to this size.
const FINISH_BYTES_MAX: u64 = 8 << 20;
/// The low bits of a stage's id count stages. Each of the next is set if a result was found large.
const ORDINAL_BITS: u32 = 8;
/// Each bit from this on is set if a bet was lost.
const BETS_FROM_BIT: u32 = 16;
pub const BET_BITS: StageId = StageId::MAX << BETS_FROM_BIT;
/// The bet that a join's rows are few enough to hold if they are stored in few bytes. Long texts may compress to nothing.
pub const SHORT_ROWS_BET: StageId = 1 << (StageId::BITS - 1);

pub fn ordinal(id: StageId) -> usize {
    id as usize % (1 << ORDINAL_BITS)
}

/// What is known of the sizes of the stages' results. They are taken to be small unless this says otherwise.
#[derive(Clone, Copy, Default)]
pub struct Sizes<'a> {
    /// The answers that led to this stage.
    pub behind: StageId,
    pub measured: &'a [(StageId, u64)],
}

impl Sizes<'_> {
    pub const ALL_LARGE: Self = Self { behind: !SHORT_ROWS_BET, measured: &[] };
}

struct Cutter<'a> {
    table_bytes: &'a BTreeMap<String, u64>,
    lookups: &'a [String],
    sizes: Sizes<'a>,
    /// Another query's map, until a stage has taken it.
    lent: Option<&'a InputSpec>,
    questions: u32,
    bets: u32,
    answers: StageId,
    stages: Vec<StageSpec>,
    /// From the root to the node that is being placed.
    path: Vec<LogicalPlan>,
}

/// The first stage takes `lent` for its map if it can.
pub fn cut(
    query: &Compiled,
    format: OutputFormat,
    table_bytes: &BTreeMap<String, u64>,
    sizes: Sizes,
    lent: Option<&InputSpec>,
) -> Result<Cut> {
    let lookups = &query.lookups;
    let mut cutter = Cutter {
        table_bytes,
        lookups,
        sizes,
        lent,
        questions: 0,
        bets: 0,
        answers: sizes.behind & SHORT_ROWS_BET,
        stages: Vec::new(),
        path: Vec::new(),
    };
    let flow = cutter.flow(&query.plan)?;
    let finish = cutter.output(flow, query, format)?;
    if lent.is_some() {
        // Rows that are kept anyway are not worth thinning.
        cutter.stages.iter_mut().take(1).flat_map(|stage| &mut stage.inputs).for_each(|input| input.cutoff = None);
    }
    Ok(Cut { stages: cutter.stages, finish })
}

impl Cutter<'_> {
    fn flow(&mut self, node: &LogicalPlan) -> Result<Flow> {
        self.path.push(node.clone());
        let flow = self.place(node);
        self.path.pop();
        flow
    }

    fn place(&mut self, node: &LogicalPlan) -> Result<Flow> {
        let node = &self.with_small_subqueries(node)?;
        match node {
            LogicalPlan::TableScan(_) => Ok(match Leaf::of(node) {
                Some((Leaf { origin: Origin::Stored(source), .. }, _)) => Flow::scan(source.clone(), node.clone()),
                _ => Flow::Local(bounded(node.clone(), "a series", SERIES_ROWS_MAX)?),
            }),
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Unnest(_) => {
                self.flow(node.inputs()[0])?.then(node)
            }
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate),
            LogicalPlan::Sort(sort) => {
                let mut input = self.flow(&sort.input)?;
                if sort.fetch.is_some() && !input.is_in_one_place() {
                    input = input.then(node)?;
                }
                self.together(input, &[])?.then(node)
            }
            LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => self.join(node),
            LogicalPlan::Union(union) => self.union(union),
            LogicalPlan::RecursiveQuery(_) => self.recursion(node),
            _ => {
                let inputs = node.inputs().into_iter().map(|input| self.flow(input)).try_collect()?;
                self.gather(inputs, |plans| with_inputs(node, plans))
            }
        }
    }

    /// A scalar subquery runs first, and its one row goes to every box.
    fn with_small_subqueries(&mut self, node: &LogicalPlan) -> Result<LogicalPlan> {
        let node = node.clone().map_subqueries(|subquery| {
            subquery.map_children(|plan| {
                let flow = self.flow(&plan)?;
                let flow = if matches!(flow, Flow::Spread(_)) { self.together(flow, &[])? } else { flow };
                Ok(Transformed::yes(leaf::side(flow::union(self.branches(flow)?))))
            })
        })?;
        Ok(node.data)
    }

    /// Brings rows that agree on `exprs` together.
    fn together(&mut self, flow: Flow, exprs: &[Expr]) -> Result<Flow> {
        let mut flow = self.borrow(flow, exprs)?;
        if let Flow::Keyed(keyed) = &mut flow
            && (keyed.coarsen_to(exprs) || self.narrow(keyed, exprs))
        {
            return Ok(flow);
        }
        Ok(match self.settle(flow)? {
            Flow::Spread(branches) => Flow::Keyed(Keyed::shuffle(branches, exprs)?),
            local => local,
        })
    }

    /// Ends the open stage, if there is one. A small result is worth no further shuffle.
    fn settle(&mut self, flow: Flow) -> Result<Flow> {
        let branches = self.branches(flow)?;
        let reads_table = branches.iter().any(|branch| matches!(branch.source, Some(Source::Table(_))));
        if !reads_table && self.fits(&branches, SIDE_BYTES_MAX) {
            return Ok(Flow::Local(flow::union(branches)));
        }
        Ok(Flow::Spread(branches))
    }

    /// Runs an operator that has no key to split by in one task.
    fn gather(
        &mut self,
        inputs: Vec<Flow>,
        build: impl FnOnce(Vec<LogicalPlan>) -> Result<LogicalPlan>,
    ) -> Result<Flow> {
        let inputs = match <[Flow; 1]>::try_from(inputs) {
            Ok([Flow::Keyed(keyed)]) if keyed.is_in_one_place() => {
                let plan = build(vec![keyed.plan.clone()])?;
                return Ok(Flow::Keyed(keyed.with_plan(plan)));
            }
            Ok(input) => input.into(),
            Err(inputs) => inputs,
        };
        let inputs: Vec<Flow> = inputs.into_iter().map(|input| self.settle(input)).try_collect()?;
        let is_local = inputs.iter().all(|input| matches!(input, Flow::Local(_)));
        let inputs: Vec<Vec<Branch>> = inputs.into_iter().map(|input| self.branches(input)).try_collect()?;
        if is_local {
            return Ok(Flow::Local(build(inputs.into_iter().map(flow::union).collect())?));
        }
        let ports = inputs.into_iter().map(|branches| (branches, Vec::new())).collect();
        Ok(Flow::Keyed(Keyed::meet(ports, build)?))
    }

    /// Every round of a recursive query reads the one before, so the tables that it reads go to one task.
    fn recursion(&mut self, node: &LogicalPlan) -> Result<Flow> {
        let node = node.clone().transform_up(|part| self.with_small_subqueries(&part).map(Transformed::yes))?.data;
        let mut inputs = Vec::new();
        let is_table = |part: &LogicalPlan| Leaf::of(part).is_some() || with_copies(part).is_some();
        node.apply(|part| {
            if !is_table(part) {
                return Ok(TreeNodeRecursion::Continue);
            }
            inputs.push(self.flow(part)?);
            Ok(TreeNodeRecursion::Jump)
        })?;
        self.gather(inputs, |plans| {
            let mut plans = plans.into_iter();
            let replace = |part: LogicalPlan| match is_table(&part) {
                true => Ok(Transformed::new(plans.next().unwrap_or(part), true, TreeNodeRecursion::Jump)),
                false => Ok(Transformed::no(part)),
            };
            bounded(node.clone().transform_down(replace)?.data, "a recursive query", RECURSION_ROWS_MAX)
        })
    }

    /// Returns the plan that one box finishes with, or nothing if a stage writes the output.
    fn output(&mut self, mut flow: Flow, query: &Compiled, format: OutputFormat) -> Result<Option<LogicalPlan>> {
        let key_columns = match &mut flow {
            Flow::Keyed(keyed) if format == OutputFormat::Csv => self.narrow_for_output(keyed, &query.order),
            _ => None,
        };
        let earlier = self.stages.len();
        let mut branches = self.branches(flow)?;
        if let (Some(key_columns), Some(last)) = (key_columns, self.stages.get_mut(earlier)) {
            let sorted = crate::sql::sort(branches[0].plan.clone(), query.order.clone(), None);
            let key = query.order[..key_columns].to_vec();
            last.print = Some(PrintSpec { stage: last.id, sorted, key, columns: query.header.len() });
        }
        let reads_table = branches.iter().any(|branch| matches!(branch.source, Some(Source::Table(_))));
        if !self.fits(&branches, if reads_table { SIDE_BYTES_MAX } else { FINISH_BYTES_MAX }) {
            if format == OutputFormat::Csv {
                let sample = self.push(ship::sample(&branches, &query.order))?;
                self.push(ship::ranges(branches, query, sample))?;
                return Ok(None);
            }
            // A Parquet file cannot be joined from pieces, but its writer need not read whole tables.
            if reads_table {
                let keys = query.order.iter().map(|key| key.expr.clone()).collect_vec();
                branches = self.branches(Flow::Keyed(Keyed::shuffle(branches, &keys)?))?;
            }
        }
        Ok(Some(crate::sql::sort(flow::union(branches), query.order.clone(), None)))
    }

    /// The flow as rows that are stored somewhere. That ends its stage, if it has one.
    fn branches(&mut self, flow: Flow) -> Result<Vec<Branch>> {
        match flow {
            Flow::Local(plan) => Ok(vec![Branch { source: None, plan }]),
            Flow::Spread(branches) => Ok(branches),
            Flow::Keyed(keyed) => {
                let (columns, is_one_row) = (keyed.plan.schema().clone(), keyed.has_few_rows());
                let source = Source::Stage(self.push(ship::by_hash(keyed.without_renaming())?)?);
                let plan = leaf::scan(Origin::Stored(source.clone()), &columns);
                Ok(vec![Branch { source: (!is_one_row).then_some(source), plan }])
            }
        }
    }

    /// Reads the result of an earlier stage, if that did all that the open one has done so far.
    fn reuse(&mut self, flow: Flow) -> Result<Flow> {
        let Flow::Keyed(keyed) = &flow else { return Ok(flow) };
        let stage = ship::by_hash(keyed.clone().without_renaming())?;
        if self.stages.iter().any(|earlier| earlier.does_the_same_as(&stage)) { self.settle(flow) } else { Ok(flow) }
    }

    fn push(&mut self, mut stage: StageSpec) -> Result<StageId> {
        if let Some(twin) = self.stages.iter().find(|earlier| earlier.does_the_same_as(&stage)) {
            return Ok(twin.id);
        }
        if self.stages.len() == 1 << ORDINAL_BITS {
            return plan_err!("the query needs more than {} stages", self.stages.len());
        }
        stage.id = self.answers | self.stages.len() as StageId;
        self.stages.push(stage);
        Ok(self.stages[self.stages.len() - 1].id)
    }

    /// The bytes of the tables among the sources, and the stages among them.
    fn weigh(&self, branches: &[Branch]) -> (u64, Vec<StageId>) {
        let (mut bytes, mut stages) = (0, Vec::new());
        for source in branches.iter().flat_map(|branch| &branch.source) {
            match source {
                Source::Table(name) => bytes += self.table_bytes[name],
                Source::Stage(id) => stages.push(*id),
            }
        }
        (bytes, stages)
    }

    fn has_long_rows(&self) -> bool {
        self.answers & SHORT_ROWS_BET != 0
    }

    fn fits(&mut self, branches: &[Branch], bytes_max: u64) -> bool {
        if self.has_long_rows() {
            return branches.iter().all(|branch| branch.source.is_none());
        }
        let (table_bytes, stages) = self.weigh(branches);
        if table_bytes > bytes_max || stages.is_empty() {
            return table_bytes <= bytes_max;
        }
        // Once an id has no room for the answer, "large" is the one that is always safe.
        if ORDINAL_BITS + self.questions == BETS_FROM_BIT {
            return false;
        }
        let bit = 1 << (ORDINAL_BITS + self.questions);
        self.questions += 1;
        let measured = self.sizes.measured.iter().filter(|(id, _)| stages.contains(id)).map(|(_, bytes)| bytes);
        let fits = self.sizes.behind & bit == 0 && table_bytes + measured.sum::<u64>() <= bytes_max;
        self.answers |= if fits { 0 } else { bit };
        fits
    }
}
