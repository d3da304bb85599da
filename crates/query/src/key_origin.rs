//! Says of each output column whether lookup tables can move readings from one of its values to another.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use xorcast_model::engine::{KeyOrigin, Source};

use crate::leaf::{Leaf, Origin};
use crate::sql::{Compiled, with_copies};

/// What a value may depend on.
type Marks = u8;
const TIME: Marks = 1;
const LOOKUP: Marks = 2;
const BOTH: Marks = TIME | LOOKUP;

pub fn of_outputs(query: &Compiled) -> Vec<KeyOrigin> {
    let origin = |marks| match marks {
        BOTH => KeyOrigin::TimedLookup,
        LOOKUP => KeyOrigin::Lookup,
        _ => KeyOrigin::Readings,
    };
    of_columns(&query.plan, &query.lookups).into_iter().take(query.header.len()).map(origin).collect()
}

fn of_columns(node: &LogicalPlan, lookups: &[String]) -> Vec<Marks> {
    let node = with_copies(node).unwrap_or(node);
    let fields = node.schema().fields();
    if let Some((leaf, _)) = Leaf::of(node) {
        let is_lookup = matches!(&leaf.origin, Origin::Stored(Source::Table(name)) if lookups.contains(name));
        let source = if is_lookup { LOOKUP } else { 0 };
        return fields.iter().map(|it| source | if it.data_type().is_temporal() { TIME } else { 0 }).collect();
    }
    let inputs = node.inputs().into_iter().map(|it| (&**it.schema(), of_columns(it, lookups))).collect_vec();
    let of = |expr: &Expr| of_expr(expr, &inputs, lookups);
    let exprs = node.expressions().iter().map(of).fold(0, |all, one| all | one);
    let mut marks = match node {
        LogicalPlan::Projection(projection) => return projection.expr.iter().map(of).collect(),
        LogicalPlan::Aggregate(it) if it.group_expr.len() + it.aggr_expr.len() == fields.len() => {
            return it.group_expr.iter().chain(&it.aggr_expr).map(of).collect();
        }
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            return (0..fields.len()).map(|place| inputs.iter().fold(0, |all, it| all | it.1[place])).collect();
        }
        _ => {
            let all = inputs.iter().flat_map(|it| &it.1).fold(exprs, |all, one| all | one);
            let passed = |column| inputs.iter().find_map(|it| Some(it.1[it.0.maybe_index_of_column(&column)?]));
            node.schema().columns().into_iter().map(|column| passed(column).unwrap_or(all)).collect_vec()
        }
    };
    // Which of a lookup's rows a reading meets may then change with the time.
    if exprs == BOTH {
        marks.iter_mut().filter(|it| **it & LOOKUP != 0).for_each(|it| *it = BOTH);
    }
    marks
}

fn of_expr(expr: &Expr, inputs: &[(&DFSchema, Vec<Marks>)], lookups: &[String]) -> Marks {
    let mut marks = 0;
    _ = expr.exists(|part| {
        marks |= match part {
            Expr::Column(column) => {
                inputs.iter().find_map(|it| Some(it.1[it.0.maybe_index_of_column(column)?])).unwrap_or(0)
            }
            Expr::ScalarSubquery(it) => of_columns(&it.subquery, lookups).into_iter().fold(0, |all, one| all | one),
            _ => 0,
        };
        Ok(false)
    });
    marks
}

#[cfg(test)]
mod tests {
    use xorcast_model::engine::KeyOrigin::{Lookup, Readings, TimedLookup};
    use xorcast_model::engine::{Query, QueryTable};

    #[test]
    fn a_key_moves_with_time_only_if_its_lookup_is_met_by_time() {
        let table = |name: &str, rest| QueryTable {
            name: name.into(),
            definition: format!("CREATE TABLE {name} {rest}"),
            bytes: 0,
        };
        let tables = vec![
            table("r", "(ts TIMESTAMP, meter VARCHAR, site VARCHAR, kw DOUBLE, PRIMARY KEY (meter, ts))"),
            table("m", "(meter VARCHAR, feeder VARCHAR, since TIMESTAMP, h BIGINT) WITH (lookup = true)"),
        ];
        let cases = [
            ("SELECT feeder, date_trunc('minute', ts), count(kw) FROM r JOIN m USING (meter) GROUP BY 1, 2", Lookup),
            ("SELECT site, count(kw) FROM r JOIN m USING (meter) WHERE ts >= since GROUP BY 1", Readings),
            ("SELECT feeder, count(kw) FROM r JOIN m USING (meter) WHERE ts >= since GROUP BY 1", TimedLookup),
            ("SELECT feeder, count(kw) FROM r JOIN m USING (meter) WHERE since < now() GROUP BY 1", TimedLookup),
            ("SELECT feeder, count(kw) FROM r JOIN m ON r.meter = m.meter AND hour(ts) = h GROUP BY 1", TimedLookup),
            ("SELECT CASE WHEN ts < since THEN site ELSE feeder END FROM r JOIN m USING (meter)", TimedLookup),
        ];
        for (sql, origin) in cases {
            let query = Query { sql: sql.into(), tables: tables.clone(), ..Query::default() };
            assert_eq!(crate::engine().plan(&query).unwrap().key_origins()[0], origin, "{sql}");
        }
    }
}
