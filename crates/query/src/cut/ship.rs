//! Decides what the inputs of a stage put on the wire.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, internal_datafusion_err};
use datafusion::functions::datetime::expr_fn::date_trunc;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, SortExpr, lit};
use itertools::Itertools;
use xorcast_model::engine::StageId;

use super::flow::{Branch, Keyed};
use super::key::{self, Lineage};
use super::{InputSpec, Role, StageSpec, Tokens};
use crate::leaf::{self, Leaf, Origin};
use crate::sql::{self, Compiled};

pub fn by_hash(keyed: Keyed) -> Result<StageSpec> {
    let (mut inputs, mut reduce, mut shape) = (Vec::new(), keyed.plan, None);
    for (index, port) in keyed.ports.into_iter().enumerate() {
        let values = Lineage::of_values(&port.variables);
        let key: Option<Vec<Expr>> = keyed.key.iter().map(|part| values.trace(part)).collect();
        let key = key.ok_or_else(|| internal_datafusion_err!("a key has a variable that its port lacks"))?;
        // All ports must coarsen alike, so the first decides.
        let shape =
            shape.get_or_insert_with(|| run_keeping_shape(&key, port.branches[0].plan.schema(), keyed.merge.is_none()));
        let key = key.into_iter().zip(shape).filter_map(|(part, grain)| grain.apply(part)).collect_vec();

        if let [Branch { source: source @ Some(_), plan }] = &port.branches[..]
            && let Some((map, key)) = before_cheap_steps(plan, &key)
        {
            let shuffled = leaf::scan(Origin::Port(index), map.schema());
            let steps = replace_leaf(plan.clone(), |_| true, &shuffled)?;
            reduce = replace_leaf(reduce, |origin| matches!(origin, Origin::Port(port) if *port == index), &steps)?;
            let may_skip_map = matches!(map, LogicalPlan::Filter(_));
            inputs.push(InputSpec {
                source: source.clone(),
                port: index,
                map,
                may_skip_map,
                tokens: Tokens::Hash(key),
            });
        } else {
            inputs.extend(feed(port.branches, index, &Tokens::Hash(key)));
        }
    }
    Ok(stage(inputs, reduce, keyed.merge.map_or(Role::Rows, Role::Combines)))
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
    let input =
        |Branch { source, plan }| InputSpec { source, port, map: plan, may_skip_map: false, tokens: tokens.clone() };
    branches.into_iter().map(input).collect()
}

fn stage(mut inputs: Vec<InputSpec>, reduce: LogicalPlan, role: Role) -> StageSpec {
    inputs.sort_by_key(|input| input.source.is_none());
    StageSpec { id: 0, inputs, reduce, role }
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

/// Chunks hold runs of one series' minute. A key with a name and an instant in it is fine enough without its seconds
/// and its measurements, and then leaves those runs whole.
fn run_keeping_shape(key: &[Expr], schema: &DFSchema, has_runs: bool) -> Vec<Grain> {
    let types = key.iter().map(|part| part.get_type(schema).unwrap_or(DataType::Null)).collect_vec();
    let is_instant =
        |index: usize| matches!((&key[index], &types[index]), (Expr::Column(_), DataType::Timestamp(_, None)));
    let has_series = has_runs && (0..key.len()).any(is_instant) && types.iter().any(DataType::is_string);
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
                let exprs = projection.expr.iter().map(|expr| expr.clone().unalias_nested().data);
                let lineage: Lineage = projection.schema.columns().into_iter().zip(exprs).collect();
                key = key.iter().map(|part| lineage.trace(part)).collect::<Option<_>>()?;
                node = &projection.input;
            }
            LogicalPlan::Filter(filter) if Leaf::of(&filter.input).is_some() => break,
            LogicalPlan::TableScan(_) => break,
            _ => return None,
        }
    }
    let is_no_wider = node.schema().fields().len() <= plan.schema().fields().len();
    (is_no_wider && key.iter().all(key::cannot_fail)).then(|| (node.clone(), key))
}
