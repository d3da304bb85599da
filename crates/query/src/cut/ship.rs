//! Decides what the inputs of a stage put on the wire.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::functions::datetime::expr_fn::date_trunc;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr, lit};
use itertools::Itertools;
use xorcast_model::engine::{Bets, StageId};

use super::flow::{self, Branch, Keyed};
use super::key::{self, Lineage};
use super::{InputSpec, Role, StageSpec, Tokens, cutoff};
use crate::leaf::{self, Leaf, Origin};
use crate::rewrite;
use crate::sql::{self, Compiled, is_whole_minutes};

pub fn by_hash(keyed: Keyed) -> Result<StageSpec> {
    let (mut inputs, mut reduce, mut shape) = (Vec::new(), keyed.plan, None);
    for (index, port) in keyed.ports.into_iter().enumerate() {
        let values = Lineage::of_values(&port.variables);
        let key: Option<Vec<Expr>> = keyed.key.iter().map(|part| values.trace(part)).collect();
        let key = key.ok_or_else(|| internal_datafusion_err!("a key has a variable that its port lacks"))?;
        // All ports must coarsen alike, so the first decides.
        let shape = shape.get_or_insert_with(|| run_keeping_shape(&key, &port.branches[0].plan));
        let key = key.into_iter().zip(shape).filter_map(|(part, grain)| grain.apply(part)).collect_vec();
        let is_port = |origin: &Origin| matches!(origin, Origin::Port(port) if *port == index);

        let only = port.branches.iter().exactly_one().ok().filter(|branch| branch.source.is_some());
        if let Some((input, steps)) = only.and_then(|branch| undecoded(branch, &key, index).transpose()).transpose()? {
            reduce = replace_leaf(reduce, is_port, &steps)?;
            inputs.push(input);
            continue;
        }
        let stand_in = only.filter(|_| keyed.merge.is_some()).and_then(|branch| uncombined(branch, &key).transpose());
        if let Some((input, steps)) = stand_in.transpose()? {
            let states = leaf::scan(Origin::Port(index), steps.schema());
            let both = [states, steps].map(|plan| Branch { source: None, plan });
            reduce = replace_leaf(reduce, is_port, &flow::union(both.into()))?;
            inputs.push(input);
        }
        inputs.extend(feed(port.branches, index, &Tokens::Hash(key)));
    }
    if let [input] = &mut inputs[..] {
        input.cutoff = cutoff::for_map(&reduce, &input.map);
    }
    Ok(StageSpec { bets: keyed.bets, ..stage(inputs, reduce, keyed.merge.map_or(Role::Rows, Role::Combines)) })
}

/// An input that leaves the branch's steps to the reducer, and those steps.
fn undecoded(branch: &Branch, key: &[Expr], port: usize) -> Result<Option<(InputSpec, LogicalPlan)>> {
    let Some((map, key)) = before_cheap_steps(&branch.plan, key) else { return Ok(None) };
    let steps = replace_leaf(branch.plan.clone(), |_| true, &leaf::scan(Origin::Port(port), map.schema()))?;
    let (source, may_skip_map) = (branch.source.clone(), matches!(map, LogicalPlan::Filter(_)));
    Ok(Some((
        InputSpec { source, port, map, may_skip_map, stands_in: false, cutoff: None, tokens: Tokens::Hash(key) },
        steps,
    )))
}

/// The same for a branch that ends by combining, to stand in for it on a second port.
fn uncombined(branch: &Branch, key: &[Expr]) -> Result<Option<(InputSpec, LogicalPlan)>> {
    let (LogicalPlan::Aggregate(combine), Some(key), false) =
        (&branch.plan, key_below(&branch.plan, key), key.is_empty())
    else {
        return Ok(None);
    };
    let rows = Branch { source: branch.source.clone(), plan: LogicalPlan::clone(&combine.input) };
    let Some((input, steps)) = undecoded(&rows, &key, 1)? else { return Ok(None) };
    Ok(Some((InputSpec { stands_in: true, ..input }, rewrite::with_inputs(&branch.plan, [steps])?)))
}

/// The key in terms of the input of a projection or an aggregate.
pub fn key_below(node: &LogicalPlan, key: &[Expr]) -> Option<Vec<Expr>> {
    let inputs = rewrite::columns(node.inputs().first()?.schema());
    let lineage = inputs.into_iter().filter_map(|column| Some((column.try_as_col()?.clone(), column)));
    let lineage = lineage.collect::<Lineage>().through(node);
    key.iter().map(|part| lineage.trace(part)).collect()
}

pub fn sample(branches: &[Branch], order: &[SortExpr]) -> StageSpec {
    let reduce = leaf::scan(Origin::Port(0), branches[0].plan.schema());
    let stored = branches.iter().filter(|branch| branch.source.is_some()).cloned().collect();
    stage(feed(stored, 0, &Tokens::Rank(order.to_vec())), reduce, Role::Samples)
}

pub fn ranges(branches: Vec<Branch>, query: &Compiled, splitters: StageId) -> StageSpec {
    let reduce = sql::sort(leaf::scan(Origin::Port(0), branches[0].plan.schema()), query.order.clone(), None);
    let role = Role::Writes { splitters, columns: query.header.len() };
    stage(feed(branches, 0, &Tokens::Rank(query.order.clone())), reduce, role)
}

fn feed(branches: Vec<Branch>, port: usize, tokens: &Tokens) -> Vec<InputSpec> {
    let input = |Branch { source, plan }| InputSpec {
        source,
        port,
        map: plan,
        may_skip_map: false,
        stands_in: false,
        cutoff: None,
        tokens: tokens.clone(),
    };
    branches.into_iter().map(input).collect()
}

fn stage(mut inputs: Vec<InputSpec>, reduce: LogicalPlan, role: Role) -> StageSpec {
    inputs.sort_by_key(|input| (input.source.is_none(), input.stands_in));
    StageSpec { id: 0, inputs, reduce, role, bets: Bets::default(), print: None }
}

fn replace_leaf(plan: LogicalPlan, matches: impl Fn(&Origin) -> bool, new: &LogicalPlan) -> Result<LogicalPlan> {
    let replace = |node: LogicalPlan| match Leaf::of(&node) {
        Some((leaf, _)) if matches(&leaf.origin) => Ok(Transformed::yes(new.clone())),
        _ => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_up(replace)?.data)
}

enum Grain {
    Exact,
    Minute,
    Dropped,
}

impl Grain {
    fn apply(&self, part: Expr) -> Option<Expr> {
        match self {
            Self::Exact => Some(part),
            Self::Minute => Some(date_trunc(lit("minute"), part)),
            Self::Dropped => None,
        }
    }
}

/// Chunks hold runs of one series' minute. A key with a name and an instant or a minute in it is fine enough without
/// its seconds and its measurements, and then leaves those runs whole.
fn run_keeping_shape(key: &[Expr], plan: &LogicalPlan) -> Vec<Grain> {
    let types = key.iter().map(|part| part.get_type(plan.schema()).unwrap_or(DataType::Null)).collect_vec();
    let written = key_below(plan, key).unwrap_or_else(|| key.to_vec());
    let is_instant =
        |index: usize| matches!(types[index], DataType::Timestamp(_, None)) && !is_whole_minutes(&written[index]);
    let has_time = (0..key.len()).any(is_instant) || written.iter().any(key::is_minute);
    let has_series = has_time && types.iter().any(DataType::is_string);
    let grain = |index: usize| match &types[index] {
        _ if has_series && is_instant(index) => Grain::Minute,
        measure if has_series && (measure.is_floating() || measure.is_decimal()) => Grain::Dropped,
        _ => Grain::Exact,
    };
    (0..key.len()).map(grain).collect()
}

/// Stored runs can be shuffled without being decoded. That pays if the steps above the scan would drop no column.
/// Returns the scan with its filter, if it has one, and the key in its terms.
fn before_cheap_steps(plan: &LogicalPlan, key: &[Expr]) -> Option<(LogicalPlan, Vec<Expr>)> {
    let (mut node, mut key) = (plan, key.to_vec());
    loop {
        match node {
            LogicalPlan::Projection(projection) => {
                key = key_below(node, &key)?;
                node = &projection.input;
            }
            LogicalPlan::Filter(filter) if Leaf::of(&filter.input).is_some() => break,
            LogicalPlan::TableScan(_) => break,
            _ => return None,
        }
    }
    let is_no_wider = node.schema().fields().len() <= plan.schema().fields().len();
    (is_no_wider && (Leaf::of(node).is_some() || key.iter().all(|part| key::cannot_fail(part, node.schema()))))
        .then(|| (node.clone(), key))
}
