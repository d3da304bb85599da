//! No call or step takes more memory than the process can spare. It has a process of its own, as it limits all of that.

use xorcast_model::engine::{OutputFormat, Result};
use xorcast_query::{Reference, reference};

/// `s` is a text of 30,000 letters, which the planner does not know.
fn run(select: &str, rows: usize) -> Result<String> {
    xorcast_model::meter::set_spare_bytes(200 << 20);
    let job = Reference {
        tables: Vec::new(),
        sql: format!(
            "SELECT {select} AS n FROM (SELECT value, repeat('x', 30000 + value // {rows}) AS s FROM range({rows}))"
        ),
        now_unix_ms: 0,
        window: None,
        format: OutputFormat::Csv,
        scratch_dir: std::env::temp_dir(),
        memory_bytes_max: 256 << 20,
    };
    let mut output = Vec::new();
    reference(&job, &|_| (), &mut |bytes| {
        output.extend(bytes);
        Ok(())
    })?;
    Ok(String::from_utf8(output).unwrap())
}

fn assert_stopped(select: &str, rows: usize, reason: &str) {
    let error = run(select, rows).expect_err(select).to_string();
    assert!(error.contains(reason), "{select:.80}: {error}");
}

#[test]
fn a_call_that_would_give_gigabytes_is_not_made() {
    let many = ["s"; 1500];
    for call in [
        "regexp_replace(s, '.', s, 'g')".to_owned(),
        "replace(s, 'x', s)".to_owned(),
        "array_to_string(range(30000), s)".to_owned(),
        "array_replace_all(string_split(s, ''), 'x', s)".to_owned(),
        "array_resize([s], 30000, s)".to_owned(),
        "array_repeat([s], 30000)".to_owned(),
        "lpad(s, 20000000, '𝄞')".to_owned(),
        format!("concat_ws(s, {})", ["value"; 1500].join(", ")),
        format!("concat({})", many.join(", ")),
        format!("[{}]", many.join(", ")),
        format!("{}s{}", "encode(".repeat(20), ", 'hex')".repeat(20)),
        ["repeat(s, 100)"; 20].join(" || "),
    ] {
        assert_stopped(&call, 1, "over 32 MiB");
    }
}

#[test]
fn a_call_that_would_take_hours_is_not_made() {
    for call in [
        "levenshtein(s || s, s)",
        "array_has_any(range(length(s) * 2), range(-60000, 0))",
        "repeat(s, 100) LIKE '%' || s || '_y'",
        "repeat(s, 100) ~ '(.{100}){100}y'",
        "regexp_count(repeat(s, 30), '.*[^x]|x')",
        "ltrim(repeat(s, 100), s)",
    ] {
        assert_stopped(call, 1, "lengths multiply");
    }
}

#[test]
fn a_step_that_would_copy_a_value_to_every_row_is_not_taken() {
    let (separator, long) = ("x".repeat(30_000), "CASE WHEN value = 0 THEN repeat('x', 1000000 + value) END");
    assert_stopped(&format!("string_agg(value::VARCHAR, '{separator}')"), 60_000, "cannot spill");
    assert_stopped(&format!("max({long}) OVER (PARTITION BY value // 2000)"), 2_000, "cannot spill");
    assert_stopped("s || unnest(range(60000))", 1, "cannot spill");
    assert_stopped("string_agg(value::VARCHAR, ',') OVER (ORDER BY value // 20000)", 20_000, "over 128 MiB");
}

#[test]
fn a_batch_is_judged_by_what_it_gives_and_not_by_the_worst_case() {
    assert_eq!(run("sum(length(regexp_replace(s, '^x', repeat('y', 200))))", 200).unwrap(), "n\n6039800\n");
}

#[test]
fn a_batch_that_grows_too_much_is_made_again_in_slices() {
    assert_eq!(run("sum(length(replace(value::VARCHAR || 'z', 'z', s)))", 10_000).unwrap(), "n\n300038890\n");
}
