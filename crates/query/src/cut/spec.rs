//! What the cutter makes: stages, as logical plans.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr};
use xorcast_model::engine::{Bets, Source, StageId, StageInfo};
use xorcast_operators::Cutoff;

use super::flow::FEW_ROWS_MAX;
use crate::leaf::{Leaf, Origin, collect_sources};

pub struct Cut {
    pub stages: Vec<StageSpec>,
    /// Sorts the output on one box. Without it, the last stage writes the output.
    pub finish: Option<LogicalPlan>,
}

pub struct StageSpec {
    pub id: StageId,
    /// Those with a source come first.
    pub inputs: Vec<InputSpec>,
    pub reduce: LogicalPlan,
    pub role: Role,
    pub bets: Bets,
    pub print: Option<PrintSpec>,
}

/// How any part of a stage's result becomes text of the output.
pub struct PrintSpec {
    pub stage: StageId,
    /// Sorts that result.
    pub sorted: LogicalPlan,
    /// The start of the order. Rows that agree on it are in one task.
    pub key: Vec<SortExpr>,
    pub columns: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    Rows,
    /// Its inputs are partial aggregates, and this plan merges some of them into fewer.
    Combines(LogicalPlan),
    /// Picks the splitters for a sort.
    Samples,
    /// Sorts by the splitters of an earlier stage, and prints this many columns.
    Writes {
        splitters: StageId,
        columns: usize,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct InputSpec {
    /// Without one, each box works out all the rows for itself, and a task takes those in its ranges.
    pub source: Option<Source>,
    /// The leaf of the reduce plan that its rows go to.
    pub port: usize,
    pub map: LogicalPlan,
    /// The map is only a filter, which the reduce plan applies too. A batch that would keep most rows skips it.
    pub may_skip_map: bool,
    /// It is not one of the stage's inputs, but takes the first one's place for a batch that combining does not shrink.
    pub stands_in: bool,
    /// The reduce keeps only these of its rows. A batch in which most others can be told drops them.
    pub cutoff: Option<Cutoff>,
    pub tokens: Tokens,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Tokens {
    /// With no expressions, all rows go to the task that has token 0.
    Hash(Vec<Expr>),
    Rank(Vec<SortExpr>),
}

impl StageSpec {
    pub fn info(&self) -> StageInfo {
        let mut sides = Vec::new();
        if let Role::Writes { splitters, .. } = self.role {
            sides.push(Source::Stage(splitters));
        }
        for input in &self.inputs {
            collect_sources(&input.map, input.source.is_some(), &mut sides);
        }
        collect_sources(&self.reduce, true, &mut sides);
        StageInfo {
            id: self.id,
            inputs: self
                .inputs
                .iter()
                .filter(|input| !input.stands_in)
                .filter_map(|input| input.source.clone())
                .collect(),
            sides,
            combines: matches!(self.role, Role::Combines(_) | Role::Samples) || self.inputs.iter().all(keeps_few_rows),
            writes_output: matches!(self.role, Role::Writes { .. }),
            bets: self.bets,
        }
    }

    pub fn is_gathered(&self) -> bool {
        self.inputs.iter().all(|input| input.tokens == Tokens::Hash(Vec::new()))
    }

    /// A CTE that is used twice is planned twice, but need not run twice.
    pub fn does_the_same_as(&self, other: &Self) -> bool {
        (&self.inputs, &self.reduce, &self.role) == (&other.inputs, &other.reduce, &other.role)
            && self.inputs.iter().map(|input| &input.map).chain([&self.reduce]).all(is_told_by_equality)
    }
}

fn keeps_few_rows(input: &InputSpec) -> bool {
    matches!(&input.map, LogicalPlan::Sort(sort) if sort.fetch.is_some_and(|rows| rows <= FEW_ROWS_MAX))
}

/// Plans compare their leaves by name, which says all only of stored and shuffled rows.
pub fn is_told_by_equality(plan: &LogicalPlan) -> bool {
    let walk = plan.apply_with_subqueries(|node| {
        let is_plain = matches!(Leaf::of(node), Some((Leaf { origin: Origin::Stored(_) | Origin::Port(_), .. }, _)));
        let is_opaque = matches!(node, LogicalPlan::TableScan(_)) && !is_plain;
        Ok(if is_opaque { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    walk.is_ok_and(|end| end != TreeNodeRecursion::Stop)
}
