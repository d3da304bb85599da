//! Finds the queries that any few rows of a table will answer, such as `SELECT * FROM readings LIMIT 10`.

use datafusion::logical_expr::{LogicalPlan, SkipType};
use xorcast_model::engine::Source;

use crate::leaf::{Leaf, Origin};

/// How many rows it needs. The statement must have no `ORDER BY`, so that a sort is only how a `LIMIT` chooses.
pub fn rows_needed(mut plan: &LogicalPlan) -> Option<u64> {
    let (mut rows, mut skips) = (None, false);
    while Leaf::of(plan).is_none() {
        plan = match (crate::sql::with_copies(plan), plan) {
            (Some(copies), _) => copies,
            (_, LogicalPlan::Sort(sort)) => {
                // The pages of an OFFSET must all be cut from the same rows.
                rows = sort.fetch.filter(|_| !skips);
                &sort.input
            }
            (_, LogicalPlan::Limit(it)) => {
                skips = !matches!(it.get_skip_type(), Ok(SkipType::Literal(0)));
                &it.input
            }
            (_, LogicalPlan::Projection(it)) => &it.input,
            (_, LogicalPlan::SubqueryAlias(it)) => &it.input,
            (_, other) => {
                // Whatever is above a LIMIT may do as it likes.
                rows = None;
                let [only] = other.inputs()[..] else { return None };
                only
            }
        };
    }
    let is_table = matches!(Leaf::of(plan)?.0.origin, Origin::Stored(Source::Table(_)));
    rows.filter(|_| is_table).map(|it| it as u64)
}

#[cfg(test)]
mod tests {
    use xorcast_model::engine::{Query, QueryTable};

    #[test]
    fn only_a_limit_straight_above_a_table_asks_for_any_rows() {
        for key in ["", ", PRIMARY KEY (m, ts)"] {
            let definition = format!("CREATE TABLE r (ts TIMESTAMP, m INTEGER, kw INTEGER{key})");
            let tables = [("r", definition), ("l", "CREATE TABLE l (m INTEGER) WITH (lookup = true)".into())];
            let tables =
                Vec::from(tables.map(|(name, definition)| QueryTable { name: name.into(), definition, bytes: 0 }));
            for (sql, rows) in [
                ("SELECT * FROM r LIMIT 10", Some(10)),
                ("SELECT kw * 2 FROM (SELECT * FROM r) t LIMIT 10 OFFSET 0", Some(10)),
                ("SELECT * FROM r LIMIT 10 OFFSET 5", None),
                ("SELECT count(*) FROM (SELECT 1 FROM r LIMIT 7) WHERE true", Some(7)),
                ("SELECT * FROM r", None),
                ("SELECT * FROM r OFFSET 5", None),
                ("SELECT * FROM r ORDER BY ts, m, kw LIMIT 10", None),
                ("SELECT * FROM r WHERE kw > 1 LIMIT 10", None),
                ("SELECT * FROM r WHERE m = 1 LIMIT 10", None),
                ("SELECT DISTINCT m FROM r LIMIT 10", None),
                ("SELECT sum(kw) FROM r LIMIT 10", None),
                ("SELECT sum(kw) OVER () FROM r LIMIT 10", None),
                ("SELECT * FROM r a, r b LIMIT 10", None),
                ("SELECT (SELECT max(kw) FROM r) FROM r LIMIT 10", None),
                ("SELECT (SELECT max(kw) FROM r) FROM generate_series(1, 20) LIMIT 10", None),
                ("SELECT (SELECT max(kw) FROM r) FROM l LIMIT 10", None),
            ] {
                let query = Query { sql: sql.into(), tables: tables.clone(), ..Query::default() };
                assert_eq!(crate::outline::of(&query, &[]).unwrap().any_rows, rows, "{sql}{key}");
            }
        }
    }
}
