//! Statements whose cost once grew much faster than their length.

use itertools::Itertools;

use crate::{cluster, corpus};

fn run(sql: &str, seed: u64) -> String {
    let run = || cluster::run(&corpus::tables(0), sql, seed).unwrap();
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(xorcast_model::STACK_BYTES);
        thread.spawn_scoped(scope, run).unwrap().join().unwrap()
    })
}

fn nested(depth: usize, inner: &str, around: &str) -> String {
    (0..depth).fold(inner.to_owned(), |inner, _| around.replace('@', &inner))
}

#[test]
fn a_case_may_nest_deeply_with_operators_and_calls_between() {
    for (inner, around, wanted) in [
        ("grp", "CASE WHEN grp > 0 THEN @ + 1 ELSE 0 END", "33"),
        ("grp", "CASE WHEN grp > 3 THEN 0 ELSE 1 + @ END", "33"),
        ("grp", "CASE WHEN @ + 1 > 0 THEN grp END", "3"),
        ("grp", "CASE grp WHEN 2 THEN @ + 0.5 END", "17.0"),
        ("grp / 2", "CASE WHEN grp < 3 THEN @ * 2 END", "1073741824.0"),
        ("'a'", "CASE WHEN grp > 0 THEN upper(@) END", "A"),
        ("DATE '2027-01-01'", "CASE WHEN grp > 0 THEN @ + INTERVAL 1 DAY END", "2027-01-31T00:00:00Z"),
        // It would divide by zero in the rows that do not get so far.
        ("6 // (grp - 1)", "CASE WHEN grp <> 1 THEN @ + 1 END", "36"),
    ] {
        let sql = format!("SELECT max({}) AS n FROM samples", nested(30, inner, around));
        assert_eq!(run(&sql, 0), format!("n\n{wanted}\n"), "{around}");
    }
    let failing = nested(30, "6 // (grp - 1)", "CASE WHEN grp > 0 THEN @ + 1 END");
    cluster::run(&corpus::tables(0), &format!("SELECT max({failing}) FROM samples"), 0).unwrap_err();
}

#[test]
fn position_may_nest_deeply() {
    let sql = format!("SELECT {} AS n, position('b' IN 'ab') AS m", nested(40, "1", "position('21', @::VARCHAR)"));
    assert_eq!(run(&sql, 0), "n,m\n1,2\n");
}

#[test]
fn a_union_may_have_many_sides() {
    let sql = (0..150).map(|n| format!("SELECT id + {n} AS n FROM samples WHERE id < 1")).join(" UNION ALL ");
    for seed in 0..4 {
        assert_eq!(run(&sql, seed), format!("n\n{}\n", (0..150).join("\n")));
    }
}

#[test]
fn a_union_may_have_many_joins() {
    let side = |n| format!("SELECT b.id AS n FROM samples a JOIN samples b ON a.id + {n} = b.id WHERE a.id < 1");
    let sql = (0..48).map(side).join(" UNION ALL ");
    for seed in 0..4 {
        assert_eq!(run(&sql, seed), format!("n\n{}\n", (0..48).join("\n")));
    }
}

#[test]
fn many_cross_joins_of_one_row_end() {
    let tables = (0..130).map(|n| format!("one t{n}")).join(" CROSS JOIN ");
    let sql = format!("WITH one AS (SELECT id FROM samples WHERE id = 1) SELECT count(*) AS n FROM {tables}");
    assert_eq!(run(&sql, 0), "n\n1\n");
}
