//! Describes the stages for people.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, binary_expr};
use itertools::Itertools;

use crate::cut::{Cut, InputSpec, Role, StageSpec, Tokens};
use crate::leaf::{Leaf, Origin, collect_sources, source_name};
use crate::rewrite::named;
use crate::run::FastReduce;

pub fn explain(cut: &Cut) -> String {
    let mut lines = Vec::new();
    for (index, stage) in cut.stages.iter().enumerate() {
        lines.push(format!("Stage {}: {}", index + 1, purpose(stage)));
        lines.extend(stage.inputs.iter().filter(|input| !input.stands_in).flat_map(input));
        let sides = stage.info().sides;
        if !sides.is_empty() {
            lines.push(format!("  give every box: {}", sides.iter().map(source_name).join(", ")));
        }
        lines.extend(steps("  reduce", &stage.reduce));
        let fast = FastReduce::new(&stage.reduce).filter(|_| stage.inputs.len() == 1);
        lines.extend(fast.map(|fast| format!("    on runs: {}", fast.operator_names().join("; "))));
        if stage.bets.even_key != 0 {
            lines.push(
                "  the key is what several steps share; if one value has too many rows, a finer key is used".into(),
            );
        }
        lines.extend(stage.print.iter().map(|print| {
            let key = names(print.key.iter().map(|key| &key.expr));
            format!("  a task with a large result sorts it, and stores the output of each {key} itself")
        }));
    }
    if let Some(finish) = &cut.finish {
        let mut sources = Vec::new();
        collect_sources(finish, false, &mut sources);
        let sources =
            if sources.is_empty() { "nothing".to_owned() } else { sources.iter().map(source_name).join(", ") };
        lines.push(format!("Finish: one box reads {sources} and writes the output"));
        lines.extend(steps("  steps", finish));
        if !cut.stages.is_empty() {
            lines.push("A stage whose result turns out to be large is followed by further stages.".to_owned());
        }
    }
    lines.iter().map(|line| format!("{line}\n")).collect()
}

fn purpose(stage: &StageSpec) -> &'static str {
    match stage.role {
        Role::Rows if stage.is_gathered() => "gather rows in one task",
        Role::Rows => "shuffle rows",
        Role::Combines(_) => "combine before the shuffle, which leaves little for coding to save",
        Role::Samples => "sample the sort keys",
        Role::Writes { .. } => "sort, and write the output in parts",
    }
}

fn input(input: &InputSpec) -> Vec<String> {
    let source = input.source.as_ref().map_or("small input".to_owned(), source_name);
    let key = match &input.tokens {
        Tokens::Hash(key) if key.is_empty() => "none".to_owned(),
        Tokens::Hash(key) => names(key),
        Tokens::Rank(order) => format!("ranges of {}", names(order.iter().map(|key| &key.expr))),
    };
    let passes = matches!((&input.tokens, Leaf::of(&input.map)), (Tokens::Hash(_), Some(_))) && input.source.is_some();
    let title = if input.may_skip_map { "    map, unless it would keep most rows" } else { "    map" };
    let map = match steps(title, &input.map) {
        Some(lookups) if passes => Some(format!("{lookups}; pass stored runs through")),
        steps => steps.or_else(|| passes.then(|| "    map: pass stored runs through".to_owned())),
    };
    let cutoff = input
        .cutoff
        .as_ref()
        .map(|it| format!("    where that drops most rows, keep the first {} of each partition", it.count));
    [format!("  read {source}"), format!("    key: {key}")].into_iter().chain(map).chain(cutoff).collect()
}

/// The operators that matter, in the order that they run.
fn steps(title: &str, plan: &LogicalPlan) -> Option<String> {
    let mut steps = Vec::new();
    collect_steps(plan, &mut steps);
    (!steps.is_empty()).then(|| format!("{title}: {}", steps.iter().dedup().join("; ")))
}

fn collect_steps(plan: &LogicalPlan, steps: &mut Vec<String>) {
    match Leaf::of(plan).map(|(leaf, _)| &leaf.origin) {
        Some(Origin::Side(side)) => collect_steps(side, steps),
        Some(Origin::Joined(joined)) => {
            collect_steps(&joined.rows, steps);
            collect_steps(&joined.lookup, steps);
            steps.push(format!("look up by {}", names(&joined.key)));
        }
        _ => {}
    }
    for input in plan.inputs() {
        collect_steps(input, steps);
    }
    steps.push(match plan {
        LogicalPlan::Filter(_) => "filter".to_owned(),
        LogicalPlan::Window(_) => "window".to_owned(),
        LogicalPlan::Aggregate(node) if node.group_expr.is_empty() => "aggregate".to_owned(),
        LogicalPlan::Aggregate(node) => format!("group by {}", names(&node.group_expr)),
        LogicalPlan::Join(node) => format!("{} join", node.join_type).to_lowercase(),
        LogicalPlan::AsOfJoin(_) => "as-of join".to_owned(),
        LogicalPlan::Sort(node) => node.fetch.map_or("sort".to_owned(), |rows| format!("first {rows}")),
        LogicalPlan::Unnest(_) => "unnest".to_owned(),
        LogicalPlan::RecursiveQuery(_) => "recursion".to_owned(),
        _ => return,
    });
}

fn names<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> String {
    exprs.into_iter().map(text).join(", ")
}

/// `expr` much as it was written, without the marks that keep the planner's own column names apart.
pub fn text(expr: &Expr) -> String {
    let plain = expr.clone().unalias_nested().data.transform_up(|part| {
        Ok(Transformed::yes(match &part {
            Expr::Column(column) => named(
                column
                    .name
                    .rsplit_once('#')
                    .map_or(column.name.as_str(), |(name, rest)| if name.is_empty() { rest } else { name }),
            ),
            Expr::Literal(value, _) if value.data_type().is_numeric() => named(value.to_string()),
            Expr::Literal(value, _) => named(format!("'{value}'")),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let precedence = op.precedence();
                binary_expr(
                    bracketed(left, |inner| inner < precedence),
                    *op,
                    bracketed(right, |inner| inner <= precedence),
                )
            }
            Expr::Negative(operand) => Expr::Negative(bracketed(operand, |_| true).into()),
            Expr::Not(operand) => !bracketed(operand, |_| true),
            _ => part,
        }))
    });
    plain.map_or_else(|_| expr.to_string(), |plain| plain.data.human_display().to_string())
}

/// DataFusion prints no brackets.
fn bracketed(operand: &Expr, needs_them: impl Fn(u8) -> bool) -> Expr {
    match operand {
        Expr::BinaryExpr(inner) if needs_them(inner.op.precedence()) => named(format!("({})", operand.human_display())),
        _ => operand.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expression_keeps_the_brackets_that_it_needs() {
        let kw = || named("kw");
        assert_eq!(text(&(kw() / (kw() - kw()) - kw() * kw())), "kw / (kw - kw) - kw * kw");
    }
}
