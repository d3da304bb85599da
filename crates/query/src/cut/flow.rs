//! Where the rows of a subplan are.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan, Union};
use itertools::Itertools;
use xorcast_model::engine::{Bets, Source};

use super::key::{self, Lineage};
use crate::leaf::{self, Origin};
use crate::rewrite::{self, with_inputs};

/// A gathered stage with no more rows than this is known to be small before it runs.
pub const FEW_ROWS_MAX: usize = 1000;

#[expect(clippy::large_enum_variant, reason = "a query has only a few")]
pub enum Flow {
    /// Constants and small results: any box can work out all of it.
    Local(LogicalPlan),
    /// The union of these, wherever their chunks are held.
    Spread(Vec<Branch>),
    /// In the tasks of a stage that can still take more operators.
    Keyed(Keyed),
}

/// A plan that can be run on each batch of its source by itself.
#[derive(Clone)]
pub struct Branch {
    /// Missing if the plan is local.
    pub source: Option<Source>,
    pub plan: LogicalPlan,
}

#[derive(Clone)]
pub struct Keyed {
    pub ports: Vec<Port>,
    /// The reduce plan so far.
    pub plan: LogicalPlan,
    /// Rows that agree on these meet. They are written in terms of [`key::variable`]s.
    pub key: Vec<Expr>,
    pub lineage: Lineage,
    /// Set if the ports carry partial aggregates.
    pub merge: Option<LogicalPlan>,
    pub bets: Bets,
    /// The rows were shuffled for another query.
    pub is_lent: bool,
}

#[derive(Clone)]
pub struct Port {
    pub branches: Vec<Branch>,
    /// What each of the key's variables is in these rows.
    pub variables: Vec<Expr>,
}

impl Flow {
    pub fn scan(source: Source, plan: LogicalPlan) -> Self {
        Self::Spread(vec![Branch { source: Some(source), plan }])
    }

    pub fn of_branches(branches: Vec<Branch>) -> Self {
        let is_local = branches.iter().all(|branch| branch.source.is_none());
        if is_local { Self::Local(union(branches)) } else { Self::Spread(branches) }
    }

    pub fn is_in_one_place(&self) -> bool {
        match self {
            Self::Local(_) => true,
            Self::Spread(_) => false,
            Self::Keyed(keyed) => keyed.is_in_one_place(),
        }
    }

    /// Runs `node` on the rows where they are.
    pub fn then(self, node: &LogicalPlan) -> Result<Self> {
        self.map(|input| with_inputs(node, [input]), |lineage| lineage.through(node))
    }

    pub fn map(
        self,
        build: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
        trace: impl FnOnce(&Lineage) -> Lineage,
    ) -> Result<Self> {
        Ok(match self {
            Self::Local(plan) => Self::Local(build(plan)?),
            Self::Spread(branches) => {
                let extend = |Branch { source, plan }| build(plan).map(|plan| Branch { source, plan });
                Self::Spread(branches.into_iter().map(extend).try_collect()?)
            }
            Self::Keyed(keyed) => {
                Self::Keyed(Keyed { lineage: trace(&keyed.lineage), plan: build(keyed.plan)?, ..keyed })
            }
        })
    }
}

impl Keyed {
    /// Opens a stage with one port.
    pub fn shuffle(branches: Vec<Branch>, exprs: &[Expr]) -> Result<Self> {
        let schema = branches[0].plan.schema().clone();
        let lineage = Lineage::of_variables(&schema);
        // A part that cannot be traced holds a subquery. Leaving it out only makes the key coarser.
        let key = exprs.iter().filter_map(|expr| lineage.trace(expr)).filter(key::varies).unique().collect();
        let ports = vec![Port { branches, variables: rewrite::columns(&schema) }];
        Ok(Self { lineage, ..Self::new(ports, leaf::scan(Origin::Port(0), &schema), key) })
    }

    fn new(ports: Vec<Port>, plan: LogicalPlan, key: Vec<Expr>) -> Self {
        Self { ports, plan, key, lineage: Lineage::default(), merge: None, bets: Bets::default(), is_lent: false }
    }

    /// Opens a stage in which the rows of several ports meet by their keys.
    pub fn meet(
        ports: Vec<(Vec<Branch>, Vec<Expr>)>,
        build: impl FnOnce(Vec<LogicalPlan>) -> Result<LogicalPlan>,
    ) -> Result<Self> {
        let ports = ports.into_iter().map(|(branches, variables)| Port { branches, variables }).collect_vec();
        let scan = |(index, port): (usize, &Port)| leaf::scan(Origin::Port(index), port.branches[0].plan.schema());
        let plan = build(ports.iter().enumerate().map(scan).collect())?;
        let key = (0..ports[0].variables.len()).map(key::variable).collect();
        Ok(Self::new(ports, plan, key))
    }

    pub fn with_plan(self, plan: LogicalPlan) -> Self {
        Self { plan, lineage: Lineage::default(), ..self }
    }

    pub fn is_in_one_place(&self) -> bool {
        self.key.is_empty()
    }

    /// Takes off the last projections, if they only rename. Two uses of one CTE differ in nothing else.
    pub fn without_renaming(mut self) -> Self {
        while let LogicalPlan::Projection(last) = &self.plan
            && last.expr.iter().map(|expr| expr.clone().unalias_nested().data).eq(rewrite::columns(last.input.schema()))
        {
            self.plan = LogicalPlan::clone(&last.input);
        }
        self
    }

    pub fn has_few_rows(&self) -> bool {
        self.is_in_one_place() && self.plan.max_rows().is_some_and(|rows| rows <= FEW_ROWS_MAX)
    }

    /// Whether rows that agree on `exprs` are already in one task.
    pub fn has_together(&self, exprs: &[Expr]) -> bool {
        let known = self.traced(exprs);
        self.key.iter().all(|part| self.follows(part, &known))
    }

    /// Those of `exprs` that are known for each shuffled row.
    fn traced(&self, exprs: &[Expr]) -> Vec<Expr> {
        exprs.iter().filter_map(|expr| self.lineage.trace(expr)).filter(key::varies).unique().collect()
    }

    /// Whether rows that agree on `known` agree on `part`.
    fn follows(&self, part: &Expr, known: &[Expr]) -> bool {
        // In a zone, a change of the clocks may fall inside a bucket.
        let is_plain_time = |part| matches!(self.type_of(part), Some(DataType::Timestamp(_, None)));
        key::follows_from(part, known)
            || (known.iter().any(|finer| key::holds_whole(part, finer)) && is_plain_time(part))
    }

    fn type_of(&self, part: &Expr) -> Option<DataType> {
        let Port { branches, variables } = &self.ports[0];
        key::type_of(&Lineage::of_values(variables).trace(part)?, branches[0].plan.schema())
    }

    pub fn is_time(&self, part: &Expr) -> bool {
        matches!(self.type_of(part), Some(DataType::Timestamp(..)))
    }

    pub fn times(&self) -> Vec<Expr> {
        self.key.iter().filter(|part| self.is_time(part)).cloned().collect()
    }

    /// Whether the operators so far could do with this in their key.
    fn allows(&self, part: &Expr) -> bool {
        self.key.contains(part) || (self.follows(part, &self.key) && self.cannot_fail(part))
    }

    /// The finest key that both the operators so far and `exprs` could do with.
    pub fn shared_with(&self, exprs: &[Expr]) -> Vec<Expr> {
        let wanted = self.traced(exprs);
        let kept = self.key.iter().filter(|part| self.follows(part, &wanted)).cloned().collect_vec();
        let coarser = wanted.iter().filter(|part| self.allows(part) && !self.follows(part, &kept));
        kept.iter().chain(coarser).cloned().collect()
    }

    fn cannot_fail(&self, part: &Expr) -> bool {
        self.ports.iter().all(|Port { branches, variables }| {
            let part = Lineage::of_values(variables).trace(part);
            part.is_some_and(|part| key::cannot_fail(&part, branches[0].plan.schema()))
        })
    }

    /// Takes `exprs` for the key, if they would do for the operators so far. That is no bet, since their rows must meet
    /// anyway, unless an aggregate would have left few of them and the key loses its time.
    pub fn coarsen_to(&mut self, exprs: &[Expr]) -> bool {
        if self.has_together(exprs) {
            return true;
        }
        let wanted = self.traced(exprs);
        let loses_time = !self.times().is_empty() && !wanted.iter().any(|part| self.is_time(part));
        let aggregates = self.plan.exists(|node| Ok(matches!(node, LogicalPlan::Aggregate(_)))).unwrap_or(true);
        let can_coarsen = exprs.iter().all(|expr| self.lineage.trace(expr).is_some())
            && !wanted.is_empty()
            && wanted.iter().all(|part| self.allows(part))
            && !(loses_time && aggregates);
        if can_coarsen {
            self.key = wanted;
        }
        can_coarsen
    }
}

/// One plan for all the rows of `branches`, on a box that has all their chunks.
pub fn union(mut branches: Vec<Branch>) -> LogicalPlan {
    if branches.len() == 1 {
        return branches.remove(0).plan;
    }
    let schema = branches[0].plan.schema().clone();
    LogicalPlan::Union(Union { inputs: branches.into_iter().map(|branch| Arc::new(branch.plan)).collect(), schema })
}
