//! The operators on runs against DataFusion's own, on random readings and random queries.

use std::sync::Arc;

use arrow::array::{
    Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionContext;
use itertools::Itertools;
use rand::prelude::*;
use xorcast_codec::{ChunkWriter, RunSet};
use xorcast_model::Scratch;
use xorcast_model::engine::Resources;
use xorcast_operators::{Execution, Pipeline, Source};

use crate::session::{lines, plan, session, table};

/// Readings with gaps, repeats and NULLs in every column but `id`, which breaks all ties.
fn readings(rng: &mut StdRng, count: usize) -> RecordBatch {
    let (meters, seconds) = (*[1, 6, 60].choose(rng).unwrap(), *[5, 200, 5000].choose(rng).unwrap());
    let (start, null_share) = (*[-100, 1_800_000_000].choose(rng).unwrap(), *[0.0, 0.02].choose(rng).unwrap());
    let mut some = |spread: i64| {
        (0..count).map(|_| (!rng.random_bool(null_share)).then(|| rng.random_range(0..spread))).collect_vec()
    };
    let (meter, moved) = (some(meters), some(50));
    let feeder =
        meter.iter().zip(moved).map(|(meter, moved)| Some(format!("f{}", meter.unwrap_or(0) % 3 + moved? / 49)));
    let times = some(seconds).into_iter().map(|second| second.map(|second| (start + second) * 1_000_000));
    let kw: Decimal128Array = some(4000).into_iter().map(|kw| kw.map(|kw| i128::from(kw - 1000))).collect();
    let volts: Float64Array = some(50).into_iter().map(|volts| volts.map(|volts| 230.0 + volts as f64 / 7.0)).collect();
    table([
        ("id", Arc::new(Int64Array::from_iter_values(0..count as i64))),
        ("ts", Arc::new(times.collect::<TimestampMicrosecondArray>())),
        ("meter", Arc::new(meter.iter().map(|meter| meter.map(|meter| format!("m{meter}"))).collect::<StringArray>())),
        ("feeder", Arc::new(feeder.collect::<StringArray>())),
        ("rev", Arc::new(some(3).into_iter().map(|rev| rev.map(|rev| rev as i32)).collect::<Int32Array>())),
        ("kw", Arc::new(kw.with_precision_and_scale(9, 3).unwrap())),
        ("volts", Arc::new(volts)),
    ])
}

fn pick(rng: &mut StdRng, choices: &[&str], counts: std::ops::RangeInclusive<usize>) -> Vec<String> {
    let count = rng.random_range(counts);
    choices.choose_multiple(rng, count).map(|choice| choice.to_string()).collect()
}

fn keys(rng: &mut StdRng) -> Vec<String> {
    let times = [
        "ts",
        "ts",
        "date_trunc('minute', ts)",
        "date_trunc('hour', ts)",
        "date_trunc('second', ts)",
        "date_bin(INTERVAL '5 minutes', ts)",
        "date_bin(INTERVAL '90 seconds', ts)",
        "date_bin(INTERVAL '1 minute', ts, TIMESTAMP '2000-01-01 00:00:30')",
        "date_part('minute', ts)",
        "date_part('second', ts)",
        "CAST(ts AS DATE)",
    ];
    let others = ["feeder", "meter", "feeder", "meter", "rev", "volts", "kw > 0", "length(meter)", "feeder || rev"];
    let keys = [pick(rng, &others, 0..=2), pick(rng, &times, 0..=1)].concat().into_iter().unique().collect_vec();
    if keys.is_empty() { vec!["meter".into(), "ts".into(), "feeder".into()] } else { keys }
}

fn order(rng: &mut StdRng) -> String {
    let directions = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"];
    let columns = pick(rng, &["ts", "rev", "kw", "volts", "meter", "feeder"], 0..=3);
    columns.iter().map(|column| format!("{column} {}, ", directions.choose(rng).unwrap())).join("") + "id"
}

const COLUMNS: &str = "id, ts, meter, feeder, rev, kw, volts";
const CALLS: [&str; 19] = [
    "count(*)",
    "count(kw)",
    "count(DISTINCT meter)",
    "count(DISTINCT ts)",
    "sum(kw)",
    "sum(volts)",
    "sum(w)",
    "avg(kw)",
    "min(w)",
    "max(w)",
    "max(ts)",
    "min(meter)",
    "max(kw) FILTER (WHERE rev = 1)",
    "median(kw)",
    "stddev(kw)",
    "quantile_disc(volts, 0.95)",
    "quantile_disc(meter, 0.5)",
    "bool_or(rev > 1)",
    "sum(DISTINCT rev)",
];

/// Each step keeps the table's columns and one more, `w`, so that any can follow any other.
fn step(rng: &mut StdRng, input: &str) -> String {
    let (keys, order) = (keys(rng).join(", "), order(rng));
    let call = CALLS[..10].choose(rng).unwrap();
    let ordered = ["lag(kw)", "lead(rev, 2, 7)", "row_number()", "rank()", "sum(kw)", "first_value(kw)", "max(w)"];
    let ordered = format!("{} OVER (PARTITION BY {keys} ORDER BY {order}", ordered.choose(rng).unwrap());
    let numbered = format!("row_number() OVER (PARTITION BY {keys} ORDER BY {order})");
    let tests =
        ["kw > 0", "meter <> 'm1'", "date_part('minute', ts) <> 1", "w > rev", "rev <> 0 AND 1 / rev = 1", "id < 0"];
    match rng.random_range(0..9) {
        0 => format!("SELECT * FROM ({input}) WHERE {}", tests.choose(rng).unwrap()),
        1 => format!("SELECT {COLUMNS}, w FROM (SELECT *, {numbered} AS n FROM ({input})) WHERE n = 1"),
        2 => format!("SELECT * FROM ({input}) QUALIFY {numbered} {}", ["= 1", "< 2", "<= 2"].choose(rng).unwrap()),
        3 => format!("SELECT DISTINCT ON ({keys}) * FROM ({input}) ORDER BY {keys}, {order}"),
        4 | 5 => format!("SELECT {COLUMNS}, {call} OVER (PARTITION BY {keys}) AS w FROM ({input})"),
        6 => format!("SELECT {COLUMNS}, {ordered}) AS w FROM ({input})"),
        7 => format!("SELECT {COLUMNS}, {ordered} ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING) AS w FROM ({input})"),
        _ => {
            let firsts = "min(id) AS id, ts, meter, max(feeder) AS feeder, min(rev) AS rev, max(kw) AS kw";
            format!("SELECT {firsts}, sum(volts) AS volts, count(*) AS w FROM ({input}) GROUP BY meter, ts")
        }
    }
}

fn random_query(rng: &mut StdRng) -> String {
    let input = (0..rng.random_range(0..4)).fold("SELECT *, kw AS w FROM t".to_owned(), |input, _| step(rng, &input));
    if rng.random_bool(0.3) {
        return input;
    }
    let keys = keys(rng);
    let select = [keys.clone(), pick(rng, &CALLS, 0..=5)].concat();
    let select = select.iter().enumerate().map(|(place, expr)| format!("{expr} AS c{place}")).join(", ");
    format!("SELECT {select} FROM ({input}) GROUP BY {}", keys.join(", "))
}

/// DISTINCT ON leaves a sort behind, which does not change which rows there are.
async fn unsorted_plan(session: &SessionContext, sql: &str) -> Result<LogicalPlan> {
    let unsort = |node| match node {
        LogicalPlan::Sort(sort) => Ok(Transformed::yes(Arc::unwrap_or_clone(sort.input))),
        other => Ok(Transformed::no(other)),
    };
    Ok(plan(session, sql).await?.transform_up(unsort)?.data)
}

struct Case {
    rows: RecordBatch,
    session: SessionContext,
    constant: Vec<usize>,
    time: Option<usize>,
    working_bytes_max: usize,
}

impl Case {
    fn new(rows: RecordBatch, working_bytes_max: usize) -> Self {
        Self { session: session(&rows, 1), rows, constant: vec![2, 3], time: Some(1), working_bytes_max }
    }

    fn start(&self, plan: &LogicalPlan) -> Option<Execution> {
        let pipeline = Pipeline::new(plan, self.session.state().execution_props())?;
        let (schema, mut chunks) = (self.rows.schema(), vec![]);
        // Each part is a file of its own, so that a series comes in several runs.
        let part_rows = self.rows.num_rows() / 3 + 1;
        for start in (0..self.rows.num_rows()).step_by(part_rows) {
            let mut keep = |chunk| {
                chunks.push(chunk);
                Ok(())
            };
            let mut writer = ChunkWriter::new(schema.clone());
            writer.push(&self.rows.slice(start, part_rows.min(self.rows.num_rows() - start)), &mut keep).unwrap();
            writer.finish(&mut keep).unwrap();
        }
        let projection = pipeline.leaf().schema().fields().iter().map(|field| schema.index_of(field.name()).unwrap());
        let runs = RunSet::from_chunks(&schema, &chunks, &self.constant, self.time).unwrap();
        let source = Source::new(runs, schema.clone(), &projection.collect_vec(), &self.constant, self.time).unwrap();
        let resources = Resources { scratch: Scratch::unlimited(), working_bytes_max: self.working_bytes_max };
        Some(pipeline.start(source, &resources).unwrap())
    }

    async fn run_datafusion(&self, plan: &LogicalPlan) -> Result<Vec<RecordBatch>> {
        let state = self.session.state();
        let physical = state.query_planner().create_physical_plan(plan, &state).await?;
        datafusion::physical_plan::collect(physical, state.task_ctx()).await
    }

    /// Whether any rows were left over, or nothing if the query has no pipeline.
    async fn check(&self, sql: &str) -> Option<bool> {
        let plan = unsorted_plan(&self.session, sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        let mut execution = self.start(&plan)?;
        let mut batches =
            execution.by_ref().collect::<Result<Vec<_>>>().unwrap_or_else(|error| panic!("{sql}: {error}"));
        let left_over = execution.left_over().map(|rows| rows.map(Result::unwrap).collect_vec());
        if let Some(rows) = &left_over {
            let rest =
                MemTable::try_new(rows[0].schema(), vec![vec![concat_batches(&rows[0].schema(), rows).unwrap()]]);
            let rest = provider_as_source(Arc::new(rest.unwrap()));
            let over_rest = plan.clone().transform_up(|mut node| {
                if let LogicalPlan::TableScan(scan) = &mut node {
                    (scan.source, scan.projection) = (rest.clone(), None);
                }
                Ok(Transformed::yes(node))
            });
            batches.extend(self.run_datafusion(&over_rest.unwrap().data).await.unwrap());
        }
        let twin = self.run_datafusion(&plan).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        let [ours, twin] = [batches, twin].map(|batches| lines(&batches).into_iter().sorted().collect_vec());
        let difference = ours.iter().zip_longest(&twin).find(|pair| pair.clone().both().is_none_or(|(a, b)| a != b));
        assert_eq!(difference, None, "{sql}\n{}", plan.display_indent());
        Some(left_over.is_some())
    }
}

/// Set `XORCAST_SEEDS` for a longer search.
#[tokio::test]
async fn random_queries_agree_with_datafusion() {
    let seeds = std::env::var("XORCAST_SEEDS").map_or(400, |seeds| seeds.parse().unwrap());
    let mut outcomes = vec![];
    for seed in 0..seeds {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = *[0, 3, 300, 300, 2000, 2000, 20_000].choose(rng).unwrap();
        let mut case = Case::new(readings(rng, count), *[1 << 16, 1 << 20, 1 << 27].choose(rng).unwrap());
        case.constant =
            [2, 3, 4].into_iter().filter(|&column| rng.random_bool(if column == 4 { 0.3 } else { 0.8 })).collect();
        case.time = rng.random_bool(0.8).then_some(1);
        outcomes.push(case.check(&random_query(rng)).await);
    }
    let counts = outcomes.into_iter().counts();
    assert!(counts[&Some(false)] as u64 > seeds * 2 / 3 && counts[&Some(true)] > 0, "{counts:?}");
}
