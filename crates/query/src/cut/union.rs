//! Places a UNION ALL. Inputs that differ only in their select lists share one stage.

use datafusion::common::Result;
use datafusion::logical_expr::{LogicalPlan, Union};
use itertools::Itertools;

use super::Cutter;
use super::flow::{Branch, Flow, Keyed};
use crate::rewrite;

impl Cutter<'_> {
    pub(super) fn union(&mut self, union: &Union) -> Result<Flow> {
        let inputs: Vec<Flow> = union.inputs.iter().map(|input| self.flow(input)).try_collect()?;
        let cores = inputs.iter().map(core_of).collect_vec();
        let mut branches = Vec::new();
        for (input, core) in inputs.into_iter().zip(&cores) {
            let input = match (input, core) {
                (Flow::Keyed(keyed), Some((_, plan))) if cores.iter().filter(|&other| other == core).count() > 1 => {
                    let selects = select_lists(&keyed.plan).cloned().collect_vec();
                    let shared = self.branches(Flow::Keyed(Keyed { plan: plan.clone(), ..keyed }))?;
                    selects.iter().rev().try_fold(Flow::of_branches(shared), Flow::then)?
                }
                (input, _) => input,
            };
            for Branch { source, plan } in self.branches(input)? {
                branches.push(Branch { source, plan: rewrite::renamed(plan, &union.schema)? });
            }
        }
        Ok(Flow::of_branches(branches))
    }
}

/// The projections at the top of a plan, from the last to the first.
fn select_lists(plan: &LogicalPlan) -> impl Iterator<Item = &LogicalPlan> {
    std::iter::successors(Some(plan), |node| node.inputs().first().copied())
        .take_while(|node| matches!(node, LogicalPlan::Projection(_)))
}

/// The maps of an open stage, and its reduce plan without the last select lists.
fn core_of(flow: &Flow) -> Option<(Vec<LogicalPlan>, LogicalPlan)> {
    let Flow::Keyed(Keyed { plan, ports, .. }) = flow else { return None };
    let maps = ports.iter().flat_map(|port| &port.branches).map(|branch| branch.plan.clone()).collect();
    Some((maps, select_lists(plan).last().map_or(plan, |first| first.inputs()[0]).clone()))
}
