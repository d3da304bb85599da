//! Every path from a local time to an instant, and back, follows the same, current rules.

use xorcast_query::{Reference, TableFiles, engine, reference};

/// The cells of a one-column result.
fn answer(table: &str, cells: &[&str], expr: &str) -> Vec<String> {
    outcome(table, cells, expr).unwrap_or_else(|error| panic!("{expr}: {error}"))
}

fn outcome(table: &str, cells: &[&str], expr: &str) -> xorcast_model::engine::Result<Vec<String>> {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("t.csv");
    std::fs::write(&path, format!("v\n{}\n", cells.join("\n"))).unwrap();
    let run = Reference {
        tables: vec![TableFiles { definition: format!("CREATE TABLE t {table}"), files: vec![path] }],
        sql: format!("SELECT {expr} AS x FROM t ORDER BY v"),
        now_unix_ms: 0,
        window: None,
        format: Default::default(),
        scratch_dir: dir.path().into(),
        memory_bytes_max: 128 << 20,
    };
    let mut file = Vec::new();
    let mut keep = |piece: bytes::Bytes| {
        file.extend(piece);
        Ok(())
    };
    reference(&run, &|_| (), &mut keep)?;
    Ok(String::from_utf8(file).unwrap().lines().skip(1).map(str::to_owned).collect())
}

#[test]
fn all_paths_agree_on_new_rules_and_in_the_far_future() {
    // Vancouver has kept UTC-7 since 2026. Paris has summer time for as long as no law ends it.
    for (zone, day, eve, midnight_utc, offset) in [
        ("America/Vancouver", "2027-01-05", "2027-01-05", "07", "-07:00"),
        ("America/Vancouver", "2025-01-05", "2025-01-05", "08", "-08:00"),
        ("Europe/Paris", "2100-07-05", "2100-07-04", "22", "+02:00"),
        ("Europe/Paris", "2250-07-05", "2250-07-04", "22", "+02:00"),
        ("Europe/Paris", "2250-01-05", "2250-01-04", "23", "+01:00"),
    ] {
        let (local, utc) = (format!("{day} 00:30:00"), format!("{eve}T{midnight_utc}:30:00Z"));
        let from_local = |table: &str, expr: &str| assert_eq!(answer(table, &[&local], expr), [&*utc], "{expr}");
        from_local(&format!("(v TIMESTAMP) WITH (time_zone = '{zone}')"), "v");
        from_local("(v TIMESTAMP)", &format!("v AT TIME ZONE '{zone}' AT TIME ZONE 'UTC'"));
        from_local("(v VARCHAR)", &format!("(v || ' {zone}')::TIMESTAMPTZ"));
        from_local("(v VARCHAR)", &format!("to_timestamp(v || ' {zone}', '%F %T %Z')"));
        from_local("(v VARCHAR)", &format!("to_timestamp_seconds('{local} {zone}', '%d/%m/%Y', '%F %T %Z')"));

        let from_utc =
            |expr: String, right: String| assert_eq!(answer("(v TIMESTAMP)", &[&utc], &expr), [right], "{expr}");
        let (clock, zoned) = (
            format!("(v AT TIME ZONE 'UTC' AT TIME ZONE '{zone}')"),
            format!("('{day}'::TIMESTAMP + INTERVAL 1 HOUR)"),
        );
        from_utc(format!("{clock}::DATE"), day.into());
        from_utc(format!("to_char(to_local_time({clock} AT TIME ZONE '{zone}'), '%F %T')"), local.clone());
        from_utc(format!("to_char({zoned} AT TIME ZONE '{zone}', '%:z')"), offset.into());
        from_utc(
            format!("date_trunc('day', {clock} AT TIME ZONE '{zone}') AT TIME ZONE 'UTC'"),
            format!("{eve}T{midnight_utc}:00:00Z"),
        );
    }
}

#[test]
fn a_named_zone_in_text_is_never_taken_for_utc() {
    let cells = ["2027-03-28 02:30:00 Europe/Paris", "2027-10-31 02:30:00 Europe/Paris"];
    let by_pattern = answer("(v VARCHAR)", &cells, "to_timestamp(v, '%F %T %Z')");
    assert_eq!(by_pattern, ["2027-03-28T01:30:00Z", "2027-10-31T01:30:00Z"]);
    let cells = ["05/01/2027", "2027-01-05 America/Vancouver"];
    let mixed = answer("(v VARCHAR)", &cells, "to_timestamp(v, '%F %Z', '%d/%m/%Y')");
    assert_eq!(mixed, ["2027-01-05T00:00:00Z", "2027-01-05T07:00:00Z"]);
}

/// The values are DuckDB's, with Paris as its session's zone.
#[test]
fn days_are_added_across_changes_of_the_clocks() {
    for (utc, expr, right) in [
        ("2027-03-29 00:30:00", "# - INTERVAL '1 day'", "2027-03-28T01:30:00Z"),
        ("2027-03-27 01:30:00", "# + INTERVAL '1 day'", "2027-03-28T01:30:00Z"),
        ("2027-10-30 00:30:00", "INTERVAL '1 day' + #", "2027-10-31T00:30:00Z"),
        ("2027-11-01 01:30:00", "# - INTERVAL '1 day'", "2027-10-31T01:30:00Z"),
        ("2027-02-28 01:30:00", "# + INTERVAL '1 month'", "2027-03-28T01:30:00Z"),
        ("2027-08-31 00:30:00", "# + 2 * INTERVAL '1 month'", "2027-10-31T01:30:00Z"),
        ("2027-03-27 11:00:00", "# + INTERVAL '1 day 1 hour'", "2027-03-28T11:00:00Z"),
        ("2027-03-27 11:00:00", "# + INTERVAL '24 hours'", "2027-03-28T11:00:00Z"),
        // DuckDB gives 01:00, which is after the time itself.
        ("2027-10-31 00:30:00", "date_trunc('hour', #)", "2027-10-31T00:00:00Z"),
        ("2027-10-31 01:30:00", "date_trunc('hour', #)", "2027-10-31T01:00:00Z"),
        ("2027-10-31 01:30:00", "date_trunc('day', #)", "2027-10-30T22:00:00Z"),
    ] {
        // A reading in the repeated hour would name only its later pass, so the zone is put on by a cast.
        let zoned = "arrow_cast(v::TIMESTAMPTZ, 'Timestamp(µs, \"Europe/Paris\")')";
        assert_eq!(answer("(v TIMESTAMP)", &[utc], &expr.replace('#', zoned)), [right], "{utc}: {expr}");
    }
}

#[test]
fn the_version_names_the_rules() {
    let release = engine().zone_rules().unwrap();
    assert!(release >= "2026f" && engine().version().ends_with(&format!("(time-zone rules {release})")));
}

#[test]
fn an_instant_stays_one_beside_a_date_and_in_quotes() {
    let day = "DATE '2020-01-01'";
    for instant in [
        format!("coalesce(v, {day})"),
        format!("greatest({day}, v)"),
        format!("(CASE WHEN v < {day} THEN {day} ELSE v END)"),
        format!("[{day}, v][2]"),
        format!("greatest({day}, v AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'Asia/Tokyo')"),
        format!("(SELECT max(u) FROM (SELECT {day} AS u UNION ALL SELECT v FROM t))"),
        "list_max(generate_series(DATE '2027-01-05', v, INTERVAL 1 HOUR))".to_owned(),
        "'2027-01-05T10:00:00Z'".to_owned(),
        "'2027-01-05 12:00+02:00'".to_owned(),
    ] {
        for local in [format!("{instant} AT TIME ZONE 'Europe/Paris'"), format!("timezone('Europe/Paris', {instant})")]
        {
            assert_eq!(answer("(v TIMESTAMPTZ)", &["2027-01-05T10:00Z"], &local), ["2027-01-05T11:00:00Z"], "{local}");
        }
    }
    for reading in ["v", "'2027-01-05 11:00'"] {
        let instant = format!("{reading} AT TIME ZONE 'Europe/Paris'");
        assert_eq!(answer("(v VARCHAR)", &["2027-01-05 11:00"], &instant), ["2027-01-05T10:00:00Z"]);
    }
}

#[test]
fn an_instant_keeps_its_zone_through_casts_and_functions() {
    let day = "date_trunc('day', v AT TIME ZONE 'Europe/Berlin')";
    for instant in [
        format!("{day}::TIMESTAMPTZ"),
        format!("TRY_CAST({day} AS TIMESTAMP WITH TIME ZONE)"),
        format!("{day}::TIMESTAMPTZ(3)"),
        format!("([{day}]::TIMESTAMPTZ[])[1]"),
        format!("to_timestamp({day})"),
        format!("to_timestamp_seconds({day})"),
        format!("time_bucket('1 day', {day})"),
        "time_bucket('1 day', v, 'Europe/Berlin')".into(),
        "time_bucket(INTERVAL '1 day', v AT TIME ZONE 'Asia/Tokyo', 'Europe/Berlin')".into(),
    ] {
        let next_day = format!("({instant} + INTERVAL '1 day')::VARCHAR");
        assert_eq!(answer("(v TIMESTAMP)", &["2026-10-25 12:00"], &next_day), ["2026-10-26 00:00:00+01"], "{instant}");
    }
}

#[test]
fn every_parser_reads_a_fraction_alike() {
    let pattern = "'%Y %H:%M:%S.%f'";
    for time in [
        format!("strptime(v, {pattern})"),
        format!("to_timestamp(v, {pattern})"),
        format!("to_timestamp(v, left(v, 0) || {pattern})"),
        format!("to_timestamp_millis(v, {pattern})"),
        format!("to_time(v, {pattern})"),
    ] {
        assert_eq!(
            answer("(v VARCHAR)", &["2027 10:00:00.250"], &format!("strftime({time}, '%f')")),
            ["250000"],
            "{time}"
        );
    }
}

#[test]
fn a_date_beside_an_instant_starts_in_its_zone() {
    let instant = "(v AT TIME ZONE 'Europe/Paris')";
    for (expr, right) in [
        (format!("{instant} >= DATE '2026-07-01'"), "True"),
        (format!("{instant} BETWEEN {instant}::DATE AND DATE '2026-07-02'"), "True"),
        (format!("epoch({instant} - {instant}::DATE)"), "1800.0"),
    ] {
        assert_eq!(answer("(v TIMESTAMP)", &["2026-07-01 00:30"], &expr), [right], "{expr}");
    }
}

#[test]
fn a_date_starts_in_an_instants_zone_wherever_the_two_meet() {
    let wrong = [
        ("($I, 1) >= ($D, 1)", "True"),
        ("(1, $M) IN ((1, $D), (2, $D))", "True"),
        ("[$M] = [$D]", "True"),
        ("list_contains([$D], $M)", "True"),
        ("list_contains([$M], $D)", "True"),
        ("nullif($M, $D) IS NULL", "True"),
        ("least($I, $D) = $M", "True"),
        ("coalesce(nullif($I, $I), $D) = $M", "True"),
        ("(CASE WHEN v IS NULL THEN $I ELSE $D END) = $M", "True"),
        ("(SELECT count(DISTINCT u) FROM (SELECT $M AS u FROM t UNION ALL SELECT $D))", "1"),
        ("date_diff('day', $D, v AT TIME ZONE 'America/New_York')", "0"),
        ("date_diff('minute', $D, $I)", "30"),
        ("array_length(generate_series($D, $I, INTERVAL 10 MINUTE))", "4"),
        ("(SELECT count(d) FROM t ASOF JOIN (SELECT $D AS d) MATCH_CONDITION ($I >= d))", "1"),
    ]
    .into_iter()
    .map(|(expr, right)| (expr, right, outcome("(v TIMESTAMP)", &["2026-07-01 00:30"], &spelt(expr))))
    .filter(|(_, right, found)| !found.as_ref().is_ok_and(|it| it == &[*right]));
    assert_eq!(Vec::from_iter(wrong.map(|it| format!("{it:?}"))), [""; 0]);
    for expr in [
        "(SELECT a = b FROM (SELECT [$M] AS a, [$D] AS b FROM t))",
        "(SELECT a = b FROM (SELECT (1, $M) AS a, (1, $D) AS b FROM t))",
    ] {
        let refusal = outcome("(v TIMESTAMP)", &["2026-07-01 00:30"], &spelt(expr)).unwrap_err();
        assert!(refusal.to_string().contains("AT TIME ZONE"), "{expr}: {refusal}");
    }
}

#[test]
fn a_time_that_is_made_of_dates_is_read_in_an_instants_zone() {
    let next = "($M + INTERVAL '1 day')";
    let wrong = [
        format!("{next} = $D + INTERVAL '1 day'"),
        "$I >= $D + INTERVAL '30 minutes' AND $I < $D + TIME '00:31'".into(),
        "$I BETWEEN $D + INTERVAL '1 minute' AND $D + INTERVAL '1 hour'".into(),
        "$M = date_trunc('month', $D + 3)".into(),
        "$M = $D::TIMESTAMP".into(),
        "date_diff('minute', $D - INTERVAL '1 hour', $I) = 90".into(),
        format!("least({next} + INTERVAL '1 hour', $D + INTERVAL '1 day') = {next}"),
        format!("{next} = coalesce($D + INTERVAL '1 day', '9999-12-31')"),
        format!("{next} IN (SELECT $D + INTERVAL '1 day')"),
        format!("(SELECT count(*) = 1 FROM t JOIN (SELECT max($D + INTERVAL '1 day') AS e FROM t) d ON {next} = d.e)"),
        "(SELECT count(*) = 1 FROM t, generate_series($D, $D + 2, INTERVAL '1 day') AS g (d) WHERE d = $M)".into(),
        // These are in UTC.
        "$I <> v AND $I = v - INTERVAL '2 hours' AND $I = TIMESTAMP '2026-06-30 22:30'".into(),
        "$I = least(v - INTERVAL '2 hours', $D + INTERVAL '1 day')".into(),
    ]
    .into_iter()
    .map(|expr| (outcome("(v TIMESTAMP)", &["2026-07-01 00:30"], &spelt(&expr)), expr))
    .filter(|(found, _)| !found.as_ref().is_ok_and(|it| it == &["True"]));
    assert_eq!(Vec::from_iter(wrong.map(|it| format!("{it:?}"))), [""; 0]);
}

#[test]
fn inside_a_row_or_a_list_a_time_that_is_made_of_dates_is_read_in_the_zone_or_refused() {
    let found = |expr: &str| {
        let expr = expr.replace("$N", "($M + INTERVAL '1 day')").replace("$E", "($D + INTERVAL '1 day')");
        outcome("(v TIMESTAMP)", &["2026-07-01 00:30"], &spelt(&expr))
    };
    for expr in [
        "($N, 1) = ($E, 1)",
        "[$N] = [$E]",
        "($N, $I) = ($E, v - INTERVAL '2 hours')",
        "(SELECT $N = r['e'] AND $I <> r['v'] FROM (SELECT v, named_struct('v', v, 'e', $E) AS r FROM t))",
    ] {
        assert_eq!(found(expr).unwrap(), ["True"], "{expr}");
    }
    for expr in [
        "(SELECT a = b FROM (SELECT [$N] AS a, [$E] AS b FROM t))",
        "(SELECT a = b FROM (SELECT (v, $N) AS a, (v, $E) AS b FROM t))",
    ] {
        assert!(found(expr).unwrap_err().to_string().contains("AT TIME ZONE"), "{expr}");
    }
}

#[test]
fn text_in_quotes_is_read_as_the_boolean_beside_it() {
    let expr = "v = 'true' AND 'f' <> v AND v IN ('no', 'TRUE') AND v || 'x' <> 'x'";
    assert_eq!(outcome("(v BOOLEAN)", &["false", "true"], expr).unwrap(), ["False", "True"]);
    assert!(outcome("(v BOOLEAN)", &["true"], "v = 'perhaps'").is_err());
}

/// `$I` is an instant in Paris, `$M` the midnight before it, and `$D` its date.
fn spelt(expr: &str) -> String {
    let with_instant = expr.replace("$M", "date_trunc('day', $I)").replace("$I", "(v AT TIME ZONE 'Europe/Paris')");
    with_instant.replace("$D", "DATE '2026-07-01'")
}
