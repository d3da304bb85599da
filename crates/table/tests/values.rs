//! A value is read exactly, or refused with the option that would resolve it.

mod common;

use common::{assert_refused, read};
use proptest::prelude::*;

/// Each case is a cell and its output or, after `!`, words of its refusal.
#[track_caller]
fn check(kind: &str, options: &str, cases: &[(&str, &str)]) {
    let with = if options.is_empty() { String::new() } else { format!("WITH ({options})") };
    let table = format!("(n INT, v {kind}) {with}");
    for (cell, expected) in cases {
        let text = format!("n;v\n1;{cell}\n");
        match expected.strip_prefix('!') {
            Some(words) => assert_refused(&table, text, words),
            None => assert_eq!(read(&table, text), Ok(format!("1,{expected}\n")), "{cell}"),
        }
    }
}

#[test]
fn decimals_and_integers_are_never_rounded() {
    let cases =
        [("1", "1.00"), ("-.5", "-0.50"), ("+7.", "7.00"), ("-0.00", "0.00"), ("1.2300000000000000000", "1.23")];
    check("DECIMAL(6, 2)", "", &cases);
    check("DECIMAL(6, 2)", "", &[("1.25E+2", "125.00"), ("50e-3", "0.05"), ("\u{2212}3", "-3.00"), ("0e99", "0.00")]);
    check("DECIMAL(6, 2)", "", &[("9999.99", "9999.99"), ("10000", "!out of range"), ("1e99999", "!out of range")]);
    check("DECIMAL(6, 2)", "", &[("1.005", "!more decimal places"), ("1.2.3", "!not a valid"), ("1e", "!not a valid")]);
    check("DECIMAL(38, 0)", "", &[(&"9".repeat(38), &"9".repeat(38)), (&"9".repeat(39), "!out of range")]);
    check("TINYINT", "", &[("-128", "-128"), ("128", "!out of range"), ("5.0", "5"), ("5.5", "!decimal places")]);
    check("BIGINT", "", &[("-9223372036854775808", "-9223372036854775808"), ("9223372036854775808", "!out of range")]);
}

#[test]
fn floats_are_the_nearest_one() {
    check(
        "DOUBLE",
        "",
        &[("-1.6653345369377348e-16", "-1.6653345369377348e-16"), ("NaN", ""), ("-nan", ""), ("-Infinity", "-inf")],
    );
    check("REAL NOT NULL", "", &[("nan", "!NaN is read as NULL")]);
    check("DOUBLE", "", &[("1e999", "!out of range"), ("1e-999", "!out of range"), ("-0e5", "-0.0")]);
    check("REAL", "", &[("0.1", "0.1"), ("1e39", "!out of range")]);
}

#[test]
fn a_comma_is_a_decimal_mark_only_when_declared_or_beyond_doubt() {
    check("DOUBLE", "", &[("1,5", "1.5"), ("0,125", "0.125"), ("1 234,5", "1234.5"), ("1,234", "!decimal_mark")]);
    check("DOUBLE", "decimal_mark = ','", &[("1,234", "1.234"), ("1.234", "!thousands_mark")]);
    check("DOUBLE", "decimal_mark = ',', thousands_mark = '.'", &[("1.234", "1234.0"), ("-1.234,5", "-1234.5")]);
    check("DOUBLE", "thousands_mark = ','", &[("1,234,567.5", "1234567.5"), ("1,5", "!valid"), ("0,125", "!valid")]);
    assert_refused("(v DOUBLE)", "n;v\n1;1,5\n2;1.234\n", "decimal_mark");
    assert_refused("(v DOUBLE, n INT)", "n;v\n15.000;1,5\n", "thousands_mark");
}

#[test]
fn missing_values_are_empty_or_declared() {
    check("INT", "", &[("", ""), (" ", ""), ("?", "!declare null = '?'")]);
    check("INT", "null = ('?', '-999')", &[("?", ""), ("\"?\"", ""), ("-999", ""), ("", ""), ("-99", "-99")]);
    check("VARCHAR", "null = 'NA'", &[("NA", ""), ("NAN", "NAN"), (" 007 ", " 007 "), ("=1+1", "=1+1")]);
    check("BOOLEAN", "", &[("TRUE", "True"), ("n", "False"), ("1", "True"), ("2", "!not a valid BOOLEAN")]);
}

#[test]
fn a_null_marker_is_known_by_its_value() {
    for kind in ["TINYINT", "INT", "DECIMAL(2, 1)", "DECIMAL(9, 3)", "REAL", "DOUBLE"] {
        let spellings = ["-999.000", "-9.99e2", "\u{2212}999", "-0999", "-999.0000000000001", "nan"];
        check(kind, "null = ('-999', 'NaN')", &spellings.map(|cell| (cell, "")));
        check(kind, "null = '-9999,9'", &[("-9999.90", ""), ("-9999.900390625", "")]);
    }
    check(
        "DECIMAL(9, 3)",
        "null = '-999.0'",
        &[("-999", ""), ("-999,00", ""), ("-999.001", "-999.001"), ("999", "999.000")],
    );
    check("DECIMAL(9, 3)", "null = '-9,999'", &[("-9.999", "-9.999")]);
    assert_eq!(read("(n INT, v DECIMAL) WITH (null = '-9,999')", "n;v\n1;0,5\n2;-9,999\n").unwrap(), "1,0.500\n2,\n");
    check("INT", "null = '-9.999', decimal_mark = ',', thousands_mark = '.'", &[("-9999", "")]);
    check("BIGINT", "null = '9223372036854775807'", &[("9223372036854775806", "9223372036854775806")]);
    check("VARCHAR", "null = '0'", &[("000", "000"), ("=\"0\"", "")]);
    check("BOOLEAN", "null = '0'", &[("false", "False")]);
    check("DATE", "null = '1900-01-01', date_format = '%d/%m/%Y'", &[("1/1/1900", ""), ("1900-01-01 00:00", "")]);
    check("TIME", "null = '0:00'", &[("00:00:00", ""), ("24:00", "24:00:00")]);
    let tokyo = "null = '0001-01-01', time_zone = 'Asia/Tokyo'";
    check("TIMESTAMP", tokyo, &[("0001-01-01T00:00:00.0000000", ""), ("0001-01-01T00:00Z", "")]);
    check("TIMESTAMP", "null = '0', timestamp_format = '%s'", &[("0.0", ""), ("1970-01-01 00:00", "")]);
}

#[test]
fn advice_spells_a_marker_as_it_would_be_typed() {
    check("INT", "", &[("—", "!\"—\" is not a valid INTEGER; if it marks a missing value, declare null = '—'")]);
    check("DATE", "", &[("n'a", "!null = 'n''a'"), ("\\N", "!null = '\\N'"), ("нет данных", "!null = 'нет данных'")]);
    check("INT", "", &[("1\u{1b}2", "!\"1␛2\" is not")]);
    check(
        "INT",
        "",
        &[("#DIV/0!", "!null = '#DIV/0!'"), ("(3)", "!minus sign"), ("3 kW", "!alone"), ("３", "!0 to 9")],
    );
    assert_refused("(v INT)", b"v\n\x97\n", "is not UTF-8; declare the file's encoding");
}

#[test]
fn a_floats_noise_is_taken_off_but_real_digits_are_not() {
    let noisy = [
        ("0.30000000000000004", "0.300"),
        ("-2.6999999999999997", "-2.700"),
        ("3.000000000000000444e-01", "0.300"),
        ("0.0009999999999999998", "0.001"),
        ("999.9999999999999", "1000.000"),
        ("123456789.12300001", "123456789.123"),
    ];
    check("DECIMAL(18, 3)", "", &noisy);
    let real = ["0.3004", "0.300000000001", "0.30000000000001", "1000000000000.0004", "1e-17", "0.3333333333333333"];
    check("DECIMAL(18, 3)", "", &real.map(|cell| (cell, "!more decimal places")));
    check("DECIMAL(38, 3)", "", &[("100000000000000000000.000001", "!more decimal places")]);
    check("DECIMAL(4, 1)", "", &[("999.9999999999999", "!out of range")]);
    check("INT", "", &[("434.99999999999994", "435")]);
}

#[test]
fn a_spreadsheets_guard_is_not_part_of_the_value() {
    check("VARCHAR", "", &[("=\"0054\"", "0054"), ("\"=\"\"0054\"\"\"", "0054"), ("=\"\"", ""), ("=A1", "=A1")]);
    check("BIGINT", "", &[("=\"0054\"", "54"), ("\"=\"\"0054\"\"\"", "54")]);
    check("DATE", "", &[("=\"2027-01-05\"", "2027-01-05")]);
}

#[test]
fn a_day_may_end_at_24_00() {
    let next_day = "2027-01-01T00:00:00Z";
    check("TIMESTAMP", "timestamp_format = '%m/%d/%Y %H:%M'", &[("12/31/2026 24:00", next_day)]);
    check("TIMESTAMP", "timestamp_format = '%m/%d/%Y %H:%M'", &[("12/31/2026 24:15", "!not a valid")]);
    check("TIMESTAMP", "timestamp_format = '%Y%m%d%H'", &[("2026123124", next_day)]);
    check("TIMESTAMP", "timestamp_format = '%T %d.%m.%Y'", &[("24:00:00 31.12.2026", next_day)]);
    check("TIME", "", &[("24:00", "24:00:00")]);
    check("TIME", "time_format = '%H%M'", &[("2400", "24:00:00"), ("2401", "!not a valid")]);
}

#[test]
fn what_is_finer_than_a_microsecond_needs_a_declared_rule() {
    for (kind, format, cell, truncated, rounded) in [
        ("TIME", "", "10:00:00.0666667", "10:00:00.066666", "10:00:00.066667"),
        ("TIME", "", "10:00:00.0000000001", "10:00:00", "10:00:00"),
        ("TIMESTAMP", "", "2026-12-31 23:59:59.9999999", "2026-12-31T23:59:59.999999Z", "2027-01-01T00:00:00Z"),
        ("TIMESTAMP", "%D %T%.f", "01/05/27 10:00:00.0000005", "2027-01-05T10:00:00Z", "2027-01-05T10:00:00.000001Z"),
        ("TIMESTAMP", "%s", "1799143200.0000007", "2027-01-05T10:00:00Z", "2027-01-05T10:00:00.000001Z"),
    ] {
        let format = if format.is_empty() { "null = ''".into() } else { format!("timestamp_format = '{format}'") };
        check(kind, &format, &[(cell, "!declare sub_microsecond")]);
        check(kind, &format!("{format}, sub_microsecond = 'truncate'"), &[(cell, truncated)]);
        check(kind, &format!("{format}, sub_microsecond = 'round'"), &[(cell, rounded)]);
    }
}

#[test]
fn a_unix_time_may_have_a_fraction() {
    let cases = [("1799143200.0", "2027-01-05T10:00:00Z"), ("-1.25", "1969-12-31T23:59:58.750000Z")];
    check("TIMESTAMP", "timestamp_format = '%s'", &cases);
    check("TIMESTAMP", "timestamp_format = '%s%.f'", &cases);
    check("TIMESTAMP", "timestamp_format = 'unix_ms'", &[("1799143200000.5", "2027-01-05T10:00:00.000500Z")]);
}

#[test]
fn iso_times_need_no_declaring() {
    for cell in [
        "2027-01-05T10:15:00Z",
        "2027-01-05 10:15",
        "2027/1/5 10:15:00.000000000 UTC",
        "2027-01-05T11:15:00+01:00",
        "2027-01-05 04:45:00 -0530",
        "05-JAN-2027 10:15 AM",
    ] {
        check("TIMESTAMP", "", &[(cell, "2027-01-05T10:15:00Z")]);
    }
    check("TIMESTAMP", "", &[("1969-12-31 23:59:59.5", "1969-12-31T23:59:59.500000Z")]);
    check("TIMESTAMP", "", &[("2027-01-05 24:00", "2027-01-06T00:00:00Z"), ("2027-01-05 24:01", "!not a valid")]);
    check("TIMESTAMP", "", &[("2027-01-05 10:15:00.0000001", "!more precise"), ("2027-02-29", "!not a valid")]);
    check("TIMESTAMP", "", &[("2027-01-05 10:15 CET", "!not a valid"), ("2016-12-31 23:59:60", "!not a valid")]);
    check("DATE", "", &[("2027-01-05 00:00:00", "2027-01-05"), ("2027-01-05 10:00", "!more precise")]);
    check("TIME", "", &[("7:05", "07:05:00"), ("12:30:01.25 AM", "00:30:01.250000"), ("24:01", "!not a valid")]);
}

#[test]
fn day_and_month_are_never_guessed() {
    check("TIMESTAMP", "", &[("16/12/2006 17:24", "!declare timestamp_format"), ("1381323977", "!timestamp_format")]);
    check("DATE", "", &[("01/02/2024", "!declare date_format")]);
    check("DATE", "date_format = '%d/%m/%Y'", &[("1/2/2024", "2024-02-01"), ("2024-02-01", "2024-02-01")]);
    check("DATE", "date_format = '%d/%m/%Y'", &[("1/2/24", "!in date_format"), ("12/16/2024", "!in date_format")]);
    check("DATE", "date_format = '%Y-%d-%m'", &[("2024-01-02", "2024-02-01"), ("2024-01-13", "!in date_format")]);
    let fraction = [("01/02/2024 10:15:00.5", "2024-01-02T10:15:00.500000Z")];
    check("TIMESTAMP", "timestamp_format = '%m/%d/%Y %H:%M:%S.%f'", &fraction);
    check("TIMESTAMP", "timestamp_format = '%s', time_zone = 'Asia/Tokyo'", &[("1381323977", "2013-10-09T13:06:17Z")]);
    check("TIMESTAMP", "timestamp_format = '%s'", &[("1381323977000", "!out of range")]);
    check("TIMESTAMP", "timestamp_format = 'unix_ms'", &[("1381323977250", "2013-10-09T13:06:17.250000Z")]);
}

#[test]
fn local_times_that_the_clocks_skip_or_repeat_are_refused() {
    let paris = "time_zone = 'Europe/Paris'";
    check(
        "TIMESTAMP",
        paris,
        &[("2027-01-05 11:15", "2027-01-05T10:15:00Z"), ("2027-07-05 12:15", "2027-07-05T10:15:00Z")],
    );
    check("TIMESTAMP", paris, &[("2020-03-29 02:30", "!never happened"), ("2020-10-25 02:30", "!repeated_hour")]);
    check("TIMESTAMP", paris, &[("2020-10-25 02:30+01:00", "2020-10-25T01:30:00Z")]);
    for (choice, instant) in [("earlier", "2020-10-25T00:30:00Z"), ("later", "2020-10-25T01:30:00Z")] {
        check(
            "TIMESTAMP",
            &format!("{paris}, repeated_hour = '{choice}', single_pass = true"),
            &[("2020-10-25 02:30", instant)],
        );
    }
}

#[test]
fn a_time_does_not_depend_on_the_row_above() {
    let table = "(t TIMESTAMP) WITH (time_zone = 'Europe/Paris')";
    let cells = ["11:15:01+05:00", "11:15:02", "11:15:03Z", "11:15:04 PM", "11:15:05", "11:15:06.5", "11:16:07"];
    let lines = cells.map(|time| format!("2027-01-05 {time}\n"));
    let alone: String = lines.iter().map(|line| read(table, format!("t\n{line}")).unwrap()).collect();
    assert_eq!(read(table, format!("t\n{}", lines.concat())), Ok(alone));
}

proptest! {
    #[test]
    fn a_bare_number_reads_as_it_does_in_quotes(
        cells in prop::collection::vec("-?[0-9]{0,9}([.,][0-9]{0,8})?|[-+.,/:0-9é]{1,9}", 12),
        scale in 0..9,
        mark in "[.,]",
    ) {
        // Bare cells take a short cut that quoted ones do not.
        for kind in [format!("DECIMAL(8, {scale})"), "SMALLINT".into()] {
            let table = format!("(n INT, v {kind}) WITH (decimal_mark = '{mark}')");
            for cell in &cells {
                let [bare, quoted] = ["", "\""].map(|quote| read(&table, format!("n;v\n1;{quote}{cell}{quote}\n")));
                prop_assert_eq!(bare, quoted);
            }
        }
    }

    #[test]
    fn a_decimal_reads_as_the_digits_it_was_made_from(bits: i128, shift in 2..127u32, scale in 1..20usize) {
        let units = bits >> shift;
        let digits = format!("{:0width$}", units.unsigned_abs(), width = scale + 1);
        let (sign, (whole, fraction)) = (if units < 0 { "-" } else { "" }, digits.split_at(digits.len() - scale));
        let text = format!("{sign}{whole}.{fraction}");
        let spellings = [text.as_str(), text.trim_end_matches('0'), &format!("{units}e-{scale}")];
        check(&format!("DECIMAL(38, {scale})"), "", &spellings.map(|cell| (cell, text.as_str())));
    }
}

#[test]
fn an_offset_that_a_pattern_spells_out_goes_before_the_time_zone() {
    let in_paris = |pattern: &str, cell: &str| {
        let table = format!("(ts TIMESTAMP) WITH (time_zone = 'Europe/Paris', timestamp_format = '{pattern}')");
        read(&table, format!("ts\n{cell}\n")).unwrap()
    };
    for (pattern, cell, hour) in [
        ("%Y-%m-%dT%H:%M:%SZ", "2027-01-05T10:00:00Z", 10),
        ("%Y%m%dT%H%M%S%.fz", "20270105T100000.0z", 10),
        ("%d/%m/%Y %H:%M (UTC)", "05/01/2027 10:00 (UTC)", 10),
        ("%a %b %d %T GMT %Y", "Tue Jan 05 10:00:00 GMT 2027", 10),
        ("%d/%m/%Y %H:%M+02:00", "05/01/2027 10:00+02:00", 8),
        ("%d/%m/%Y %H:%M -0500", "05/01/2027 10:00 -0500", 15),
        ("%d/%m/%Y %H:%M-05", "05/01/2027 10:00-05", 15),
        ("%d/%m/%Y %H:%M UTC+2", "05/01/2027 10:00 UTC+2", 8),
        ("%d/%m/%Y %H:%M GMT%z", "05/01/2027 10:00 GMT+0200", 8),
        ("%d/%m/%Y %H:%M:00+02:00", "05/01/2027 10:00:00+02:00", 8),
        ("%d/%m/%Y %H:%M GMT +0200", "05/01/2027 10:00 GMT +0200", 8),
        ("%d/%m/%Y %T.000UTC", "05/01/2027 10:00:00.000UTC", 10),
        ("%d/%m/%Y %T+02:00[Europe/Athens]", "05/01/2027 10:00:00+02:00[Europe/Athens]", 8),
        ("%d/%m/%Y %T-000", "05/01/2027 10:00:00-000", 9),
        ("%d/%m/%Y %H%M-00", "05/01/2027 1000-00", 9),
        ("%d.%m.%Y %H:%M MEZ", "05.01.2027 10:00 MEZ", 9),
        ("%Y-%m-%d-%H-%M-00", "2027-01-05-10-00-00", 9),
        ("%Y-%m-%d %H-00", "2027-01-05 10-00", 9),
    ] {
        assert_eq!(in_paris(pattern, cell), format!("2027-01-05T{hour:02}:00:00Z\n"), "{pattern}");
    }
    let apart =
        "(ts TIMESTAMP) WITH (time_zone = 'Europe/Paris', timestamp_columns = ('d', 't'), time_format = '%H%MZ')";
    assert_eq!(read(apart, "d,t\n2027-01-05,1000Z\n").as_deref(), Ok("2027-01-05T10:00:00Z\n"));
}

#[test]
fn the_end_of_a_day_is_not_taken_for_the_next_date() {
    assert_refused("(day DATE)", "day\n2027-01-05 24:00\n", "more precise than DATE");
    assert_refused("(day DATE) WITH (date_format = '%d/%m/%Y %H:%M')", "day\n05/01/2027 24:00\n", "more precise");
}

#[test]
fn a_whole_number_that_was_saved_as_a_float_without_its_last_digits_is_no_id() {
    let lost = ["8.7168712e+17", "-9.007199254740992E15", "1.90001E+12", "1E+11"]
        .map(|it| (it, "!may have lost its last digits"));
    let whole = [
        ("1e+12", "!may have lost its last digits"),
        ("1.23456789E12", "1234567890000"),
        ("1.900012345678E+12", "1900012345678"),
        ("1.2E+5", "120000"),
        ("871687120000000011.0", "871687120000000011"),
    ];
    for kind in ["BIGINT", "DECIMAL(20, 0)"] {
        check(kind, "", &[&lost[..], &whole].concat());
    }
    check("BIGINT", "null = '1e20'", &[("1e20", ""), ("1.0E+20", "")]);
}

#[test]
fn a_point_that_may_group_thousands_is_not_read_as_a_fraction_of_zero() {
    let (table, mixed) = ("(meter VARCHAR, kwh BIGINT)", "meter;kwh\nA;950\nB;12.000\n");
    assert_refused(table, mixed, "line 3, column \"kwh\": \"12.000\" may be thousands");
    let with = |options| read(&format!("{table} WITH ({options})"), mixed);
    assert_eq!(with("decimal_mark = ',', thousands_mark = '.'").as_deref(), Ok("A,950\nB,12000\n"));
    assert_eq!(with("decimal_mark = '.'").as_deref(), Ok("A,950\nB,12\n"));
    assert_eq!(read(table, "meter,kwh\nA,950.000\nB,12.000\nC,0.000\n").as_deref(), Ok("A,950\nB,12\nC,0\n"));
    assert_refused(table, mixed.replace(';', ","), "may be thousands");
    assert_refused("(meter VARCHAR, kwh DECIMAL(12, 0))", mixed.replace(';', ","), "may be thousands");
}

#[test]
fn round_thousands_alone_are_read_as_units_only_if_the_file_shows_its_decimal_mark() {
    let table = "(meter VARCHAR, kwh BIGINT)";
    for kind in ["BIGINT", "DECIMAL(12, 0)"] {
        for text in ["meter;kwh\nA;3.000\nB;12.000\n", "meter\tkwh\tday\nA\t3.000\t5.1.2027\nB\t0\t6.1.2027\n"] {
            assert_refused(&table.replace("BIGINT", kind), text, "line 2, column \"kwh\": \"3.000\" may be thousands");
        }
    }
    for (other, value) in [("0.000", 0), ("1234.000", 1234), ("7.0", 7)] {
        assert_eq!(read(table, format!("meter;kwh\nA;3.000\nB;{other}\n")), Ok(format!("A,3\nB,{value}\n")));
    }
    let long = format!("meter;kwh;pf\nA;3.000;0.98\n{}", "A;3.000;1\n".repeat(99_999));
    assert_eq!(read(table, long), Ok("A,3\n".repeat(100_000)));
    let marked = format!("{table} WITH (null = '-999')");
    assert_eq!(read(&marked, "meter;kwh\nA;3\nB;-999.000\n").as_deref(), Ok("A,3\nB,\n"));
}

/// These are also the bytes of 3 and 12 with three places.
#[test]
fn commas_between_cells_do_not_say_what_a_point_means() {
    let (table, text) = ("(meter VARCHAR, kwh BIGINT)", "meter,kwh\nA,3.000\nB,12.000\n");
    assert_refused(table, text, "\"3.000\" may be thousands; declare decimal_mark");
    let with = |options| read(&format!("{table} WITH ({options})"), text);
    assert_eq!(with("decimal_mark = '.'").as_deref(), Ok("A,3\nB,12\n"));
    assert_eq!(with("decimal_mark = ',', thousands_mark = '.'").as_deref(), Ok("A,3000\nB,12000\n"));
}

#[test]
fn the_label_of_an_interval_is_not_taken_for_an_offset() {
    let file = |gap: &str, times: &[&str]| String::from_iter(times.iter().map(|it| format!("2027-01-05{gap}{it}\n")));
    let (whole, parts) = ("(ts TIMESTAMP)", "(ts TIMESTAMP) WITH (timestamp_columns = ('day', 'time'))");
    for labels in [&["10:00-10:15"][..], &["9:45-10:00", "10:00-10:15"], &["00:00-04:00", "04:00-08:00"]] {
        assert_refused(whole, format!("ts\n{}", file(" ", labels)), "may name an interval");
        assert_refused(parts, format!("day,time\n{}", file(",", labels)), "may name an interval");
    }
    for (gap, times) in [
        ("T", &["04:00-05:00"][..]),
        (" ", &["04:00:00-05:00"]),
        (" ", &["04:00-05:00", "04:15-05:00", "04:30-05:00", "04:45-05:00", "05:00-05:00"]),
        (" ", &["04:00-05:00", "04:30-05:00"]),
        (" ", &["10:00-03:30", "10:15-03:30"]),
    ] {
        read(whole, format!("ts\n{}", file(gap, times))).unwrap();
    }
    let declared = "(ts TIMESTAMP) WITH (timestamp_format = '%Y-%m-%d %H:%M%z')";
    assert_eq!(read(declared, "ts\n2027-01-05 04:00-05:00\n").as_deref(), Ok("2027-01-05T09:00:00Z\n"));
}

#[test]
fn a_unix_time_that_a_spreadsheet_shortened_is_refused() {
    let exact = "2027-01-05T09:06:40Z";
    let lost = "!may have lost its last digits";
    check("TIMESTAMP", "timestamp_format = 'unix_ms'", &[("1.79914E+12", lost), ("1.79914e+12", lost)]);
    check("TIMESTAMP", "timestamp_format = '%s'", &[("1.8E+09", lost), ("1.79914E9", exact)]);
    check("TIMESTAMP", "timestamp_format = '%s', null = '-999'", &[("1.799140000E+09", exact), ("-9.99E+02", "")]);
}

#[test]
fn a_sign_is_no_digit_of_a_group() {
    for sign in ["+", "-", "\u{2212}"] {
        assert_refused("(kwh DECIMAL(12, 3))", format!("kwh\n\"{sign}123,456\"\n"), "thousands_mark");
        read("(kwh DECIMAL(12, 3))", format!("kwh\n\"{sign}0,456\"\n")).unwrap();
    }
}

#[test]
fn a_number_that_marks_missing_readings_is_no_time_of_day() {
    check("TIME", "time_format = '%H%M', null = ('0', '99:99')", &[("0000", "00:00:00"), ("0", ""), ("99:99", "")]);
    check("TIME", "null = '0:00'", &[("00:00:00", "")]);
}

/// These are also the bytes of times in New York, Chicago and Los Angeles.
#[test]
fn labels_that_could_be_offsets_are_refused_until_the_file_or_the_table_says_which() {
    let (whole, parts) = ("(ts TIMESTAMP)", "(ts TIMESTAMP) WITH (timestamp_columns = ('day', 'time'))");
    for labels in [&["04:00-05:00"][..], &["04:45-05:00"; 2], &["22:00-06:00"], &["00:00-06:00", "06:00-08:00"]] {
        let file = |gap: &str| String::from_iter(labels.iter().map(|it| format!("2027-01-05{gap}{it}\n")));
        assert_refused(whole, format!("ts\n{}", file(" ")), "may name an interval");
        assert_refused(parts, format!("day,time\n{}", file(",")), "declare a timestamp_format with %z");
    }
    // The whole file counts, however it falls into blocks.
    let long = format!("ts\n{}2027-01-05 04:01-05:00\n", "2027-01-05 04:00-05:00\n".repeat(99_999));
    assert!(read(whole, long).unwrap().ends_with("2027-01-05T09:01:00Z\n"));
}

#[test]
fn a_pattern_takes_midnight_as_its_date_and_a_fraction_after_a_comma() {
    let time = |pattern: &str, cell: &str| {
        read(&format!("(ts TIMESTAMP) WITH (timestamp_format = '{pattern}', delimiter = ';')"), format!("ts\n{cell}\n"))
            .ok()
    };
    assert_eq!(time("%m/%d/%Y %I:%M:%S %p", "1/5/2027").unwrap(), "2027-01-05T00:00:00Z\n");
    for (pattern, cell) in [("%m/%d/%Y %H:%M %z", "1/5/2027"), ("%m/%d/%Y %H:%M", "1/5/202"), ("%Y%m%d%H", "20270105")]
    {
        assert_eq!(time(pattern, cell), None, "{pattern}");
    }
    for fraction in ["25", "250", "250000"] {
        let read = time("%d.%m.%Y, %H:%M:%S,%f", &format!("05.01.2027, 10:00:00,{fraction}"));
        assert_eq!(read.unwrap(), "2027-01-05T10:00:00.250000Z\n");
    }
}
