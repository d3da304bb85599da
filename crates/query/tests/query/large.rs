//! More rows than a task has memory for.

use std::fmt::Write;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::prelude::*;
use xorcast_model::meter::peak_of;

use crate::cluster::{Cluster, Tables};

const ROWS: u64 = 3_000_000;
const HEAVY_ROWS: u64 = ROWS / 5 * 3;

/// One key has 60% of the rows. Within each key, `v` takes every number below its count of rows.
static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let mut csv = String::from("k,id,v\n");
    for id in 0..ROWS {
        let (k, v) = match id.checked_sub(HEAVY_ROWS) {
            None => ("heavy", id * 1_000_003 % HEAVY_ROWS),
            Some(rest) => (["a", "b"][rest as usize % 2], rest / 2),
        };
        writeln!(csv, "{k},{id},{v}").unwrap();
    }
    let mut tables = Tables::default();
    tables.add("CREATE TABLE t (k VARCHAR, id BIGINT, v DOUBLE)", &csv, 4, &mut StdRng::seed_from_u64(0));
    tables
});

fn run(sql: &str) -> String {
    let mut cluster = Cluster::new(0);
    cluster.resources.working_bytes_max = 8 << 20;
    String::from_utf8(cluster.run(&TABLES, sql).unwrap()).unwrap()
}

#[test]
fn a_heavy_key_has_an_exact_median() {
    assert_eq!(run("SELECT k, median(v) AS m FROM t GROUP BY k"), "k,m\na,299999.5\nb,299999.5\nheavy,899999.5\n");
    assert_eq!(run("SELECT median(id) AS m FROM t"), "m\n1499999.5\n");
}

#[test]
fn a_heavy_key_has_exact_windows() {
    let lag = "SELECT k, sum(step) AS n FROM (SELECT k, v - lag(v) OVER (PARTITION BY k ORDER BY v) AS step FROM t) GROUP BY k";
    assert_eq!(run(lag), "k,n\na,599999.0\nb,599999.0\nheavy,1799999.0\n");
    let share = "SELECT count(*) AS n FROM (SELECT v, avg(v) OVER (PARTITION BY k) AS mean FROM t) WHERE v > mean";
    assert_eq!(run(share), format!("n\n{}\n", ROWS / 2));
}

#[test]
fn joins_and_groups_spill() {
    assert_eq!(run("SELECT count(*) AS n FROM t l JOIN t r ON l.id = r.id + 5"), format!("n\n{}\n", ROWS - 5));
    assert_eq!(run("SELECT count(DISTINCT v) AS n FROM t"), format!("n\n{HEAVY_ROWS}\n"));
    assert_eq!(run("SELECT count(*) AS n FROM t WHERE id NOT IN (SELECT id + 7 FROM t)"), "n\n7\n");
}

#[test]
fn a_join_holds_whichever_side_has_less_of_a_heavy_key() {
    // The first and the last join many rows to many. A filter marks only the last as small.
    let sides = [
        ("(SELECT k, min(id) AS id FROM t GROUP BY k, floor(v / 600000))", 3 * HEAVY_ROWS + 2 * 600_000),
        ("(SELECT k, min(id) AS id FROM t GROUP BY k)", ROWS),
        ("(SELECT k, id FROM t WHERE id % 600000 = 0)", 3 * HEAVY_ROWS + 2 * 600_000),
    ];
    for (few, rows) in sides {
        for from in [format!("t l JOIN {few} r"), format!("{few} l JOIN t r")] {
            let mut cluster = Cluster::new(1);
            cluster.resources.working_bytes_max = 8 << 20;
            let sql = format!("SELECT count(l.id + r.id) AS n FROM {from} ON l.k = r.k");
            assert_eq!(cluster.run(&TABLES, &sql).unwrap(), format!("n\n{rows}\n").as_bytes(), "{from}");
        }
    }
}

#[test]
fn a_sort_splits_by_as_many_columns_as_it_needs() {
    let mut cluster = Cluster::new(0);
    cluster.resources.working_bytes_max = 512 << 20;
    let output = String::from_utf8(cluster.run(&TABLES, "SELECT k, id FROM t ORDER BY k DESC").unwrap()).unwrap();
    let ids = output.lines().skip(1).map(|line| line.split_once(',').unwrap().1.parse::<u64>().unwrap());
    assert!(ids.eq((0..HEAVY_ROWS).chain((HEAVY_ROWS + 1..ROWS).step_by(2)).chain((HEAVY_ROWS..ROWS).step_by(2))));
    assert!(cluster.tokens_max > 1000, "{}", cluster.tokens_max);
}

#[test]
fn a_sort_spills() {
    let output = run("SELECT id, v FROM t ORDER BY id DESC");
    let ids = output.lines().skip(1).map(|line| line.split_once(',').unwrap().0.parse::<u64>().unwrap());
    assert!(ids.eq((0..ROWS).rev()));
}

#[test]
fn a_join_spills_a_key_that_is_heavy_on_both_sides() {
    let side = |step| format!("(SELECT CASE WHEN id % {step} = 0 THEN id END AS k, id, v FROM t)");
    let from = |kind| format!("FROM {} l {kind} JOIN {} r ON l.k = r.k", side(2), side(3));
    let counts = |kind| run(&format!("SELECT count(l.id) AS l, count(r.id) AS r, count(*) AS n {}", from(kind)));
    assert_eq!(counts("FULL"), format!("l,r,n\n{ROWS},{ROWS},{}\n", 2 * ROWS - ROWS / 6));
    assert_eq!(counts("LEFT"), format!("l,r,n\n{ROWS},{},{ROWS}\n", ROWS / 6));
}

#[test]
fn ordered_aggregates_spill() {
    let list = "SELECT k, ids[1] AS id, array_length(ids) AS n FROM (SELECT k, array_agg(id ORDER BY id DESC) AS ids FROM t GROUP BY k)";
    assert_eq!(run(list), "k,id,n\na,2999998,600000\nb,2999999,600000\nheavy,1799999,1800000\n");
    for others in ["", ", count(*) AS n"] {
        let firsts = format!(
            "SELECT first_value(named_struct('k', k, 'id', id) ORDER BY id) AS s{others} FROM t GROUP BY id // 4"
        );
        let least = if others.is_empty() { "4" } else { "min(n)" };
        let sql = format!("SELECT max(s['id']) AS id, count(s['k']) AS groups, {least} AS n FROM ({firsts})");
        assert_eq!(run(&sql), "id,groups,n\n2999996,750000,4\n");
    }
}

#[test]
fn an_ordered_window_with_no_key_is_spread_over_tasks() {
    let tiles = "SELECT id, ntile(3) OVER w AS tile, sum(id) OVER w AS so_far FROM t WINDOW w AS (ORDER BY id)";
    let sql = format!(
        "SELECT tile, min(id) AS id, bool_and(2 * so_far = id * (id + 1)) AS adds_up FROM ({tiles}) GROUP BY 1"
    );
    let mut cluster = Cluster::new(0);
    assert_eq!(cluster.run(&TABLES, &sql).unwrap(), b"tile,id,adds_up\n1,0,True\n2,1000000,True\n3,2000000,True\n");
    assert!(cluster.tokens_max > 1000, "{}", cluster.tokens_max);
}

#[test]
fn a_large_limit_spills() {
    assert_eq!(run("SELECT id FROM t ORDER BY id DESC LIMIT 2 OFFSET 2500000"), "id\n499999\n499998\n");
}

#[test]
fn in_and_not_in_are_split_by_key_wherever_they_stand() {
    let count = |test: &str| run(&format!("SELECT count(*) AS n FROM t a WHERE {test}"));
    assert_eq!(count("k = 'a' OR id NOT IN (SELECT id + 7 FROM t)"), "n\n600007\n");
    assert_eq!(count("(id IN (SELECT nullif(id + 7, 7) FROM t)) IS NULL"), "n\n8\n");
    assert_eq!(count("v NOT IN (SELECT v + 0.5 FROM t b WHERE b.id = a.id)"), format!("n\n{ROWS}\n"));
}

#[test]
fn an_as_of_join_on_one_key_spills() {
    // Of one key, the right side has the IDs that end in 0, and the left side all from 0 to 1,799,999.
    let right = "(SELECT k, id * 10 AS id, nullif(id % 2, 0) AS odd FROM t WHERE k = 'heavy')";
    for (comparison, matched, odd, distance) in
        [(">=", HEAVY_ROWS, 900_000, 8_100_000), ("<", HEAVY_ROWS, 900_000, -9_900_000_i64)]
    {
        let join = format!("t a ASOF JOIN {right} b MATCH_CONDITION (a.id {comparison} b.id) ON a.k = b.k");
        let sql = format!("SELECT count(*) AS n, count(b.id) AS m, count(odd) AS o, sum(a.id - b.id) AS d FROM {join}");
        assert_eq!(run(&sql), format!("n,m,o,d\n{ROWS},{matched},{odd},{distance}\n"));
    }
}

#[test]
fn a_long_value_is_not_copied_to_every_row_of_a_batch() {
    let long = "SELECT repeat('x', 300000 + min(id)) AS s FROM t";
    for from in [format!("t, ({long})"), format!("(SELECT *, ({long}) AS s FROM t)")] {
        let sql = format!("SELECT sum(length(s || id)) AS n FROM {from} WHERE id BETWEEN 10000 AND 19999");
        assert_eq!(run(&sql), "n\n3000050000\n");
    }
    let whole = "SELECT max(s) FROM (SELECT string_agg(k, '') OVER () AS s FROM t WHERE id < 100000)";
    assert!(Cluster::new(0).run(&TABLES, whole).unwrap_err().to_string().contains("over 128 MiB in all"));
}

#[test]
fn long_rows_are_sorted() {
    let output = run("SELECT id % 300 AS g, array_agg(v) AS vs FROM t GROUP BY 1");
    assert_eq!((output.lines().count(), output.matches(".0").count() as u64), (301, ROWS));
}

#[test]
fn regular_rows_are_not_taken_for_few() {
    let mut cluster = Cluster::new(0);
    cluster.large_share = 0.0;
    let sql = "SELECT count(*) AS n FROM t a JOIN (SELECT DISTINCT id // 4 AS id FROM t) b USING (id)";
    assert_eq!(cluster.run(&TABLES, sql).unwrap(), format!("n\n{}\n", ROWS / 4).as_bytes());
    assert!(cluster.stages.iter().all(|stage| stage.sides.is_empty()), "{:?}", cluster.stages);
}

#[test]
fn a_result_that_is_read_three_times_is_finished_as_it_was_planned() {
    let mut cluster = Cluster::new(0);
    cluster.large_share = 0.0;
    let sql = "WITH s AS (SELECT id, max(sin(v)) AS v FROM t WHERE id < 400000 GROUP BY 1),
        c AS (SELECT id // 1000 AS g, median(v) AS v FROM s GROUP BY 1)
        SELECT count(a.v + b.v + d.v) AS n FROM c a JOIN c b ON b.g = a.g + 1 JOIN c d ON d.g = a.g - 1";
    assert_eq!(cluster.run(&TABLES, sql).unwrap(), b"n\n398\n");
}

#[test]
fn values_that_swell_are_made_a_few_rows_at_a_time_or_refused() {
    let sql = "SELECT sum(array_length(range(300000 + id % 2))) AS n FROM t WHERE id < 2000";
    assert_eq!(run(sql), "n\n600001000\n");
    let refusal = Cluster::new(0).run(&TABLES, "SELECT max(repeat(k, 3000000000 + id)) FROM t").unwrap_err();
    assert!(refusal.to_string().contains("a value of over 32 MiB"), "{refusal}");
}

#[test]
fn rows_are_sought_among_many_without_pairing_them() {
    let count = |test: &str| run(&format!("SELECT count(*) AS n FROM t WHERE {test}"));
    // The NULL on the right may be any ID of "b", and that on the left may be any key of the ID 9.
    let rows = "SELECT k, nullif(id + 8, 2000009) FROM t";
    assert_eq!(count(&format!("(CASE WHEN id <> 9 THEN k END, id) NOT IN ({rows})")), "n\n12\n");
    assert_eq!(count("id // 2 = ALL (SELECT id // 3000000 FROM t)"), "n\n2\n");
    assert_eq!(count("id <> ANY (SELECT id FROM t)"), format!("n\n{ROWS}\n"));
}

#[test]
fn many_rows_with_nulls_are_sought_without_pairing_them() {
    // Only an ID that is 1 more than a multiple of 100 may equal none of these rows.
    let rows = "SELECT CASE WHEN id % 100 > 0 THEN k END, id FROM t WHERE id % 100 <> 1";
    let row = "(CASE WHEN id % 200 > 2 THEN k END, id)";
    assert_eq!(run(&format!("SELECT count(*) AS n FROM t WHERE {row} NOT IN ({rows})")), "n\n30000\n");
}

#[test]
fn a_row_is_compared_with_all_of_its_key_at_once() {
    let count = |test: &str| run(&format!("SELECT count(*) AS n FROM t WHERE {test}"));
    assert_eq!(count("v >= ALL (SELECT v FROM t o WHERE o.k = t.k)"), "n\n3\n");
    assert_eq!(count("id * INTERVAL '1 second' >= ALL (SELECT id * INTERVAL '1 second' FROM t)"), "n\n1\n");
}

#[test]
fn a_frame_grows_or_shrinks_without_being_read_again() {
    let to_the_end = "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING";
    for (call, frame, right) in [
        ("median(id)", "", "id / 2"),
        ("sum(DISTINCT id)", "", "id * (id + 1) // 2"),
        ("count(DISTINCT id) FILTER (WHERE id > 0)", "", "id"),
        ("arg_min(id, id + 1)", to_the_end, "id"),
    ] {
        let rows = format!("SELECT id, {call} OVER (ORDER BY id {frame}) AS m FROM t WHERE id < 200000");
        assert_eq!(run(&format!("SELECT count(*) AS n FROM ({rows}) WHERE m = {right}")), "n\n200000\n", "{call}");
    }
}

#[test]
fn a_run_of_nulls_is_not_read_again_for_each_of_its_rows() {
    let to_the_end = "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING";
    for (call, frame) in [("lead(v", ""), ("lag(v, -1", ""), ("last_value(v", to_the_end)] {
        let ids = "SELECT id, CASE WHEN id = 5 THEN id END AS v FROM t WHERE id < 1000000";
        let rows = format!("SELECT {call} IGNORE NULLS) OVER (ORDER BY id {frame}) AS next FROM ({ids})");
        assert_eq!(run(&format!("SELECT sum(next) AS n FROM ({rows})")), "n\n25\n", "{call}");
    }
}

#[test]
fn a_frame_that_is_folded_anew_for_each_row_stops_when_it_is_cancelled() {
    let (numbers, ridge) = ("FROM range(500000)", "regr_ridge(value::DOUBLE, [sin(value), cos(value)], 0.01)");
    // The last is reduced without DataFusion's operators.
    let calls = [
        ("regr_count(value, value)", "ORDER BY value", numbers),
        (ridge, "ORDER BY value", numbers),
        ("regr_ridge(v, [sin(v), cos(v)], 0.01)", "PARTITION BY k ORDER BY id", "FROM t WHERE id < 100000"),
    ];
    for (call, order, rows) in calls {
        let (tables, mut cluster) = (&*TABLES, Cluster::new(0));
        let cancelled = cluster.resources.abandoned.clone();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(3));
            cancelled.store(true, Relaxed);
        });
        let call = format!("{call} OVER ({order} ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)");
        let sql = format!("SELECT count(n) FROM (SELECT {call} AS n {rows})");
        let error = cluster.run(tables, &sql).unwrap_err();
        assert!(error.to_string().contains("cancelled"), "{error}");
    }
}

#[test]
fn a_median_moves_without_reading_its_frame_again() {
    let frame = "ORDER BY id ROWS BETWEEN 50000 PRECEDING AND 50000 FOLLOWING";
    let sql = format!(
        "SELECT count(*) AS n FROM (SELECT id, median(id) OVER ({frame}) AS m FROM t WHERE id < 300000) WHERE m = id"
    );
    assert_eq!(run(&sql), "n\n200000\n");
}

#[test]
fn one_long_row_in_a_join_leaves_a_later_sort_quick() {
    let long = "SELECT repeat('x', 600000 + min(id)) AS s, 0 AS id FROM t";
    let sql = format!(
        "SELECT max(n) AS n FROM (SELECT lag(length(s)) OVER (ORDER BY value) AS n FROM range(200000) LEFT JOIN ({long}) ON value = id)"
    );
    assert_eq!(run(&sql), "n\n600000\n");
}

#[test]
fn a_pattern_is_not_compiled_again_for_each_row() {
    let ids = (0..2000).map(|id| format!("^{}$", id * 3)).collect::<Vec<_>>().join("|");
    let count =
        |pattern: &str| run(&format!("SELECT count(*) AS n FROM t WHERE id < 100000 AND id::VARCHAR ~ ({pattern})"));
    assert_eq!(count(&format!("'{ids}'")), "n\n2000\n");
    assert_eq!(count("'^\\w{1,' || (40 + id % 3) || '}$'"), "n\n100000\n");
}

#[test]
fn fits_of_many_small_groups_take_little_more_memory_than_their_rows() {
    let inputs = Vec::from_iter((1..=32).map(|it| format!("sin({it} * v)"))).join(", ");
    let fits = format!("SELECT regr_ridge(v, [{inputs}], 0.01) AS fit FROM t WHERE id < 3000 GROUP BY id % 1500");
    LazyLock::force(&TABLES);
    let (answer, peak_bytes) = peak_of(|| run(&format!("SELECT count(fit) AS n FROM ({fits})")));
    assert!(answer == "n\n1500\n" && peak_bytes < 32 << 20, "{answer} with {peak_bytes} bytes");
}

#[test]
fn a_files_sort_keeps_to_a_quarter_of_a_small_boxs_memory() {
    let (mut csv, mut rng) = (String::from("ts,meter,kw\n"), StdRng::seed_from_u64(0));
    for row in 0..2_000_000 {
        writeln!(csv, "2027-01-05 10:00:0{},M{:07},{}", row / 1_000_000, row % 1_000_000, rng.random::<u32>()).unwrap();
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, csv).unwrap();
    let peak_mib = |memory_mib: usize| {
        let (engine, table) =
            (xorcast_query::engine_within(memory_mib << 20), "CREATE TABLE t (ts TIMESTAMP, meter VARCHAR, kw BIGINT)");
        let read = || engine.read_file(table, &file.path().into(), "a.csv", &mut |_| Ok(()));
        let (rows, bytes) = peak_of(read);
        assert_eq!(rows.unwrap(), 2_000_000);
        bytes >> 20
    };
    let peaks = [128, 512].map(peak_mib);
    assert!(peaks[0] <= 40 && peaks[1] > 40, "{peaks:?}");
}

/// Once its table has been altered, only its chunks show the log that a file which comes again has been read alike.
#[test]
fn known_issue_a_large_files_chunks_depend_on_the_boxs_memory() {
    let rows = (0..200_000_u64).map(|row| format!("M{},{}\n", row % 50_000, row * row % 100_003));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("meter,kw\n{}", String::from_iter(rows))).unwrap();
    let [small, large] = [2 << 20, 512 << 20].map(|memory_bytes| {
        let (engine, mut chunks) = (xorcast_query::engine_within(memory_bytes), Vec::new());
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        let rows = engine.read_file("CREATE TABLE t (meter VARCHAR, kw BIGINT)", &file.path().into(), "a", &mut keep);
        assert_eq!(rows.unwrap(), 200_000);
        chunks
    });
    assert!(small != large);
}
