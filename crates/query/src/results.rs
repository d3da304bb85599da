//! Turns a schedule's result into chunks, without the rows that a query's filters are sure to drop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch, TimestampMicrosecondArray};
use arrow::compute::{and_kleene, filter_record_batch, or_kleene};
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, TableScan};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use xorcast_codec::ChunkWriter;
use xorcast_model::Window;
use xorcast_model::engine::{NamedValues, Result, ResultFile, Sink, Source, WantedCells, WantedValues};
use xorcast_table::{Table, read_result, result_places};

use crate::leaf::{Leaf, Origin, projection};
use crate::rewrite::only_columns;
use crate::{error, sql};

pub fn read(
    table: &Table,
    file: &ResultFile,
    uses: Option<&Uses>,
    sort_bytes_max: usize,
    chunks: Sink<'_>,
) -> Result<()> {
    let mut writer = ChunkWriter::sorting(table.schema(), sort_bytes_max);
    read_result(table, file, &mut |batch| {
        let columns = batch.columns().iter().map(sql::canonical_floats).collect();
        let mut batch = RecordBatch::try_new(batch.schema(), columns).map_err(error::failed)?;
        if let Some(wanted) = uses.and_then(|uses| uses.verdicts(batch.num_rows(), |it| batch.project(it).ok())) {
            batch = filter_record_batch(&batch, &wanted).map_err(error::failed)?;
        }
        writer.push(&batch, chunks)
    })?;
    writer.finish(chunks)
}

/// Each place where a plan reads one table.
pub struct Uses(Vec<Use>);

struct Use {
    columns: Vec<usize>,
    /// Those tests of the filter straight above it that cannot fail. Each has the table's columns that it takes.
    tests: Vec<(Vec<usize>, Arc<dyn PhysicalExpr>)>,
    /// The only values that the filter lets some columns have, as CSV spells them.
    values: BTreeMap<usize, Vec<String>>,
}

impl Uses {
    pub fn of(plan: &LogicalPlan, table: &str) -> Self {
        let (mut uses, mut last_filter) = (Vec::new(), None::<Filter>);
        let walk = plan.apply_with_subqueries(|node| {
            match Leaf::of(node) {
                Some((leaf @ Leaf { origin: Origin::Stored(Source::Table(name)), .. }, scan)) if name == table => {
                    let filter = last_filter.take().filter(|it| std::ptr::eq(&*it.input, node));
                    uses.push(Use::new(leaf, scan, filter.map(|it| it.predicate)));
                }
                Some((Leaf { origin: Origin::Side(side), .. }, _)) => uses.extend(Self::of(side, table).0),
                _ => {}
            }
            if let LogicalPlan::Filter(filter) = node {
                last_filter = Some(filter.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        walk.expect("the visitor never fails");
        Self(uses)
    }

    pub fn columns(&self) -> Vec<usize> {
        self.0.iter().flat_map(|it| it.columns.clone()).collect()
    }

    /// For each window. It judges by the tests of `window_start` alone.
    pub fn may_read(&self, table: &Table, windows: &[Window]) -> Vec<bool> {
        let rows = |columns: &[usize]| {
            let &[column] = columns else { return None };
            let field = (table.time_column() == Some(column)).then(|| table.schema().field(column).clone())?;
            let starts = windows.iter().map(|it| it.start_unix_s.saturating_mul(1_000_000));
            let starts = TimestampMicrosecondArray::from_iter_values(starts);
            RecordBatch::try_new(Arc::new(Schema::new(vec![field])), vec![Arc::new(starts)]).ok()
        };
        match self.verdicts(windows.len(), rows) {
            Some(verdicts) => verdicts.iter().map(|it| it == Some(true)).collect(),
            None => vec![true; windows.len()],
        }
    }

    pub fn cells(&self, table: &Table, header: &[u8]) -> Result<WantedCells> {
        let (read, mut wanted) = (self.columns(), WantedCells::default());
        for (place, column) in result_places(table, header)?.into_iter().enumerate() {
            let Some(column) = column.filter(|it| read.contains(it)) else { continue };
            wanted.places.insert(place);
            let are_integers = table.schema().field(column).data_type().is_integer();
            wanted.values.extend(self.only_texts(column).map(|texts| (place, WantedValues { texts, are_integers })));
        }
        Ok(wanted)
    }

    /// The only values of a column that any use wants, if each names its own.
    fn only_texts(&self, column: usize) -> Option<BTreeSet<String>> {
        let of_uses = self.0.iter().map(|it| it.values.get(&column)).collect::<Option<Vec<_>>>()?;
        Some(of_uses.into_iter().flatten().cloned().collect())
    }

    pub fn named_values(&self, table: &Table) -> NamedValues {
        let schema = table.schema();
        let is_spelled_once = |it: &FieldRef| it.data_type().is_string() || it.data_type().is_integer();
        let columns = schema.fields().iter().positions(is_spelled_once).filter(|_| !self.0.is_empty());
        columns.filter_map(|column| Some((column, self.only_texts(column)?))).collect()
    }

    /// Which rows some use may want. A test is left out if `project` lacks its columns.
    fn verdicts(&self, rows: usize, project: impl Fn(&[usize]) -> Option<RecordBatch>) -> Option<BooleanArray> {
        let apply = |(columns, test): &(Vec<usize>, Arc<dyn PhysicalExpr>)| {
            test.evaluate(&project(columns)?).ok()?.into_array(rows).ok()?.as_boolean_opt().cloned()
        };
        let of_use = |it: &Use| {
            let mut verdicts = it.tests.iter().filter_map(apply);
            verdicts.next().and_then(|first| verdicts.try_fold(first, |all, next| and_kleene(&all, &next).ok()))
        };
        self.0.iter().map(of_use).reduce(|any, next| or_kleene(&any?, &next?).ok())?
    }
}

impl Use {
    fn new(leaf: &Leaf, scan: &TableScan, filter: Option<Expr>) -> Self {
        let (columns, schema) = (projection(leaf, scan), &scan.projected_schema);
        let compile = |test: &Expr| {
            let has_subquery = test.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).ok()?;
            if has_subquery || sql::can_fail(test, schema) {
                return None;
            }
            let used = test.column_refs().into_iter().map(|column| schema.maybe_index_of_column(column));
            let used = used.collect::<Option<Vec<_>>>()?.into_iter().sorted().collect_vec();
            let test = sql::SESSION.create_physical_expr(test.clone(), &only_columns(schema, &used).ok()?).ok()?;
            Some((used.into_iter().map(|at| columns[at]).collect(), test))
        };
        let tests = filter.iter().flat_map(split_conjunction).filter_map(compile).collect();
        let listed = filter.iter().flat_map(split_conjunction).filter_map(only_values);
        let values =
            listed.filter_map(|(it, texts)| Some((columns[schema.maybe_index_of_column(it)?], texts))).collect();
        Self { columns, tests, values }
    }
}

/// If a test holds only where one column of text or integers has one of some constants.
fn only_values(test: &Expr) -> Option<(&Column, Vec<String>)> {
    let text = |constant: &Expr| match constant.as_literal().filter(|it| !it.is_null())? {
        integer if integer.data_type().is_integer() => Some(integer.to_string()),
        other => other.try_as_str()?.map(str::to_owned),
    };
    match test {
        Expr::InList(it) if !it.negated => {
            Some((it.expr.try_as_col()?, it.list.iter().map(text).collect::<Option<_>>()?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            [(left, right), (right, left)].into_iter().find_map(|(a, b)| Some((a.try_as_col()?, vec![text(b)?])))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((column, some), (other, more)) = only_values(left).zip(only_values(right))?;
            (column == other).then(|| (column, [some, more].concat()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use xorcast_model::Scratch;
    use xorcast_model::engine::{Query, QueryTable};

    use super::*;

    /// Of four windows, a second apart, those that are read, and how many rows of each are kept.
    fn rows_kept(sql: &str) -> Vec<Option<usize>> {
        let definition = r#"CREATE TABLE "results.s" (unread VARCHAR, n BIGINT, window_start TIMESTAMP NOT NULL,
            provisional BOOLEAN NOT NULL) WITH (time_column = 'window_start')"#;
        let table = QueryTable { name: "results.s".into(), definition: definition.into(), bytes: 0 };
        let query =
            Query { sql: sql.replace('@', "'1970-01-01 00:00:0"), tables: vec![table.clone()], ..Query::default() };
        let (plan, schema) =
            (crate::engine().plan(&query).unwrap(), Table::parse(definition).unwrap().schema().clone());
        let windows = (0..4).map(|start_unix_s| Window { start_unix_s }).collect_vec();
        let count = |window| {
            let pieces = vec![Scratch::unlimited().keep("unread,n\na,1\nb,2\nc,\nd,0\n").unwrap()];
            let wanted_columns = plan.columns_read(&table.name);
            let file = ResultFile {
                pieces,
                format: Default::default(),
                window,
                is_provisional: false,
                missing_share: None,
                row_notes: Vec::new(),
                wanted_columns,
                dropped_columns: Vec::new(),
                lone_empty_cell: xorcast_model::engine::EmptyCell::Null,
            };
            let mut rows = 0;
            let mut count =
                |chunk: bytes::Bytes| xorcast_codec::read_chunk(&schema, &chunk, &[]).map(|it| rows += it.num_rows());
            plan.read_result(&table, &file, &mut count).unwrap();
            rows
        };
        let verdicts = plan.results_read(&table, &windows).unwrap();
        windows.into_iter().zip(verdicts).map(|(window, is_read)| is_read.then(|| count(window))).collect()
    }

    #[test]
    fn a_key_is_looked_up_only_if_every_use_names_its_values() {
        let definition = r#"CREATE TABLE "results.s" (k VARCHAR, n INTEGER, window_start TIMESTAMP NOT NULL)
            WITH (time_column = 'window_start')"#;
        let table = QueryTable { name: "results.s".into(), definition: definition.into(), bytes: 0 };
        for (rest, expected) in [
            ("WHERE k = 'a' AND n > 1", "2:a"),
            ("WHERE k IN ('a', 'b', 'c', 'd') AND n IN (7, -8)", "0:-8,7 2:a,b,c,d"),
            ("WHERE k = 'a' UNION ALL SELECT n FROM results.s WHERE 'b' = k", "2:a,b"),
            ("WHERE k = 'a' UNION ALL SELECT n FROM results.s", ""),
            ("WHERE k = 'a' OR n = 1", ""),
            ("WHERE k NOT IN ('a', 'b', 'c', 'd')", ""),
            ("WHERE lower(k) = 'a'", ""),
        ] {
            let sql = format!("SELECT n FROM results.s {rest}");
            let plan = crate::engine().plan(&Query { sql, tables: vec![table.clone()], ..Query::default() }).unwrap();
            let values = plan.cells_read(&table, b"N,gone,k\n").unwrap().values;
            let found = values.iter().map(|(place, it)| format!("{place}:{}", it.texts.iter().join(","))).join(" ");
            assert_eq!(found, expected, "{rest}");
        }
    }

    #[test]
    fn only_what_no_use_of_the_table_wants_is_left_out() {
        let (all, one) = (Some(4), Some(1));
        for (sql, kept) in [
            ("SELECT n FROM results.s", [all; 4]),
            ("SELECT n FROM results.s WHERE n = 2", [one; 4]),
            ("SELECT n FROM results.s WHERE n IS NULL AND window_start IN (@0', @3')", [one, None, None, one]),
            ("SELECT n FROM results.s WHERE n = 2 OR window_start = @1'", [one, all, one, one]),
            ("SELECT n FROM results.s WHERE 4 // n = 2", [all; 4]),
            ("SELECT * FROM (SELECT n FROM results.s ORDER BY n LIMIT 1) WHERE n = 2", [all; 4]),
            ("SELECT n FROM results.s WHERE window_start = @1' AND n = (SELECT max(n) FROM results.s)", [all; 4]),
            (
                "SELECT a.n FROM results.s a, results.s b WHERE a.window_start = @0' AND b.window_start = @2' AND b.n = 1",
                [all, None, one, None],
            ),
        ] {
            assert_eq!(rows_kept(sql), kept, "{sql}");
        }
    }
}
