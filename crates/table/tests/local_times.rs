//! Times that take more than their own cell to read: clock changes, interval ends, and a date beside a time.

mod common;

use common::{assert_refused, read};

fn new_york(options: &str) -> String {
    format!("(ts TIMESTAMP, id VARCHAR, kw DECIMAL(3, 1) NOT NULL) WITH (time_zone = 'America/New_York', {options})")
}

/// Each row is `HH:MM`, then perhaps `,ID` and `,KW`.
fn file(day: &str, rows: &str) -> String {
    let row = |row: &str| format!("{day} {row}{}\n", [",A,1", ",1", ""][row.matches(',').count()]);
    format!("ts,id,kw\n{}", rows.split(' ').map(row).collect::<String>())
}

/// The UTC times of day.
#[track_caller]
fn times(options: &str, day: &str, rows: &str) -> String {
    let rows = read(&new_york(options), file(day, rows)).unwrap();
    rows.lines().map(|row| &row[11..16]).collect::<Vec<_>>().join(" ")
}

const AUTUMN: &str = "2026-11-01";
const SPRING: &str = "2026-03-08";
const IN_ORDER: &str = "repeated_hour = 'in_order'";

#[test]
fn both_passes_of_the_repeated_hour_are_read_in_order() {
    for (rows, instants) in [
        ("00:30 01:00 01:30 01:00 01:30 02:00", "04:30 05:00 05:30 06:00 06:30 07:00"),
        ("01:00 01:00", "05:00 06:00"),
        ("01:15 01:45 01:30", "05:15 05:45 06:30"),
        ("01:00,A 01:00,B 01:00,A 01:00,B", "05:00 05:00 06:00 06:00"),
        ("01:00,A 01:00,A 02:00,A 00:00,B 01:00,B 01:00,B", "05:00 06:00 07:00 04:00 05:00 06:00"),
    ] {
        assert_eq!(times(IN_ORDER, AUTUMN, rows), instants);
    }
}

#[test]
fn the_order_holds_from_block_to_block_and_from_year_to_year() {
    let pass = |day: &str| (0..20_000).map(|id| format!("{day} 01:00,M{id},1\n")).collect::<String>();
    let text = format!("ts,id,kw\n{}{}", pass("2025-11-02").repeat(2), pass(AUTUMN).repeat(2));
    let rows = read(&new_york(IN_ORDER), text).unwrap();
    for hour in ["2025-11-02T05", "2025-11-02T06", "2026-11-01T05", "2026-11-01T06"] {
        assert_eq!(rows.matches(hour).count(), 20_000);
    }
}

#[test]
fn an_order_that_does_not_tell_the_passes_apart_is_refused() {
    for (rows, words) in [
        ("01:00 01:30 02:00", "only one pass"),
        ("01:00,A 01:00,A 01:00,B", "only one pass"),
        ("01:00 01:00 01:30 01:30", "line 5, column \"ts\": \"2026-11-01 01:30:00\" happened twice"),
        ("02:00,B 01:00 01:00 00:00", "not in order"),
    ] {
        assert_refused(&new_york(IN_ORDER), file(AUTUMN, rows), words);
    }
}

#[test]
fn one_pass_is_mapped_as_declared_but_two_are_not_merged() {
    assert_eq!(times("repeated_hour = 'later'", AUTUMN, "02:00,B 01:30,A 01:00,B 09:00,A"), "07:00 06:30 06:00 14:00");
    assert_eq!(times("repeated_hour = 'earlier'", AUTUMN, "00:30 01:00 01:30"), "04:30 05:00 05:30");
    for choice in ["earlier", "later"] {
        let table = new_york(&format!("repeated_hour = '{choice}'"));
        assert_refused(&table, file(AUTUMN, "01:00 01:30 01:00 01:30"), "declare repeated_hour = 'in_order'");
    }
}

#[test]
fn a_file_that_may_be_the_other_pass_is_refused() {
    // The night is cut into two files at each place in turn. What is taken must have its true time.
    let night = [
        ("00:30", "04:30"),
        ("01:00", "05:00"),
        ("01:30", "05:30"),
        ("01:00", "06:00"),
        ("01:30", "06:30"),
        ("02:00", "07:00"),
    ];
    for choice in ["earlier", "later"] {
        let table = new_york(&format!("repeated_hour = '{choice}'"));
        for part in (0..night.len()).flat_map(|start| (start..night.len()).map(move |end| start..=end)) {
            let (clocks, instants): (Vec<_>, Vec<_>) = night[part].iter().copied().unzip();
            if let Ok(rows) = read(&table, file(AUTUMN, &clocks.join(" "))) {
                assert_eq!(Vec::from_iter(rows.lines().map(|row| &row[11..16])), instants, "{choice}");
            }
        }
        assert_refused(&table, file(AUTUMN, "00:30,A 01:00,A 02:00,A 01:00,B"), "declare single_pass = true");
    }
    assert_eq!(times("repeated_hour = 'later', single_pass = true", AUTUMN, "01:00,A 01:00,B"), "06:00 06:00");
    assert_eq!(times("repeated_hour = 'later', lookup = true", AUTUMN, "01:00,A 01:00,B"), "06:00 06:00");
}

#[test]
fn a_column_that_counts_rows_does_not_hide_the_second_pass() {
    let table = |options: &str| {
        format!(
            "(ts TIMESTAMP, id INT, kw DOUBLE) WITH (time_zone = 'America/New_York', repeated_hour = 'earlier'{options})"
        )
    };
    let counted = file(AUTUMN, "00:30,1 01:00,2 01:30,3 01:00,4 01:30,5 02:00,6");
    assert_refused(&table(""), &counted, "series = ");
    assert_refused(&table(", single_pass = true"), &counted, "the file has it twice");
    assert!(read(&table(", single_pass = true"), file(AUTUMN, "01:00,1 01:00,2 01:30,1 01:30,2")).is_ok());
    assert!(read(&table(", single_pass = true, series = 'id'"), file(AUTUMN, "01:00,1 01:00,2")).is_ok());
}

#[test]
fn a_series_is_told_by_its_ids_or_by_the_declared_columns() {
    let text = file(AUTUMN, "01:00,7,1 01:00,8,2 01:00,7,3 01:00,8,4");
    let hours = |columns: &str, series: &str| {
        let table = format!("(ts TIMESTAMP, {columns}) WITH (time_zone = 'America/New_York', {IN_ORDER}{series})");
        read(&table, &text).map(|rows| rows.lines().map(|row| &row[12..13]).collect::<String>())
    };
    assert_eq!(hours("id INT, kw DOUBLE", "").as_deref(), Ok("5566"));
    assert_eq!(hours("id VARCHAR, kw INT", "").as_deref(), Ok("5566"));
    assert!(hours("id INT, kw INT", "").unwrap_err().contains("series = "));
    assert_eq!(hours("id INT, kw INT", ", series = 'id'").as_deref(), Ok("5566"));
}

#[test]
fn a_row_in_the_skipped_hour_goes_as_declared() {
    let (fillers, reading) = ("01:00 02:00,A, 02:30,A,0 03:00", "01:00 02:30 03:00");
    assert_refused(&new_york("null = ''"), file(SPRING, reading), "declare skipped_hour = 'filler'");
    assert_eq!(times("skipped_hour = 'filler'", SPRING, fillers), "06:00 07:00");
    assert_refused(&new_york("skipped_hour = 'filler'"), file(SPRING, reading), "this row has a reading");
    assert_refused(&new_york("skipped_hour = 'filler'"), file(SPRING, "02:00,A, 03:00,A,"), "line 3, column \"kw\"");
    assert_eq!(times("skipped_hour = 'drop'", SPRING, reading), "06:00 07:00");
    assert_eq!(times("skipped_hour = 'shift'", SPRING, reading), "06:00 07:30 07:00");
    assert_eq!(times("skipped_hour = 'filler'", SPRING, "02:00,A,"), "");
}

#[test]
fn an_intervals_end_is_stored_as_its_start() {
    let hourly = "interval_end_seconds = 3600";
    assert_eq!(times(hourly, "2027-01-05", "01:00 24:00 12:00Z"), "05:00 04:00 11:00");
    // Meters stamp the end that falls on a change by the old clock, or by the new.
    for rows in ["01:00 02:00 04:00", "01:00 03:00 04:00"] {
        assert_eq!(times(hourly, SPRING, rows), "05:00 06:00 07:00");
    }
    let with_filler = format!("{hourly}, skipped_hour = 'filler'");
    assert_eq!(times(&with_filler, SPRING, "01:00 02:00 03:00,A, 04:00"), "05:00 06:00 07:00");
    for rows in ["01:00 02:00 02:00 03:00", "01:00 01:00 02:00 03:00"] {
        assert_eq!(times(&format!("{hourly}, {IN_ORDER}"), AUTUMN, rows), "04:00 05:00 06:00 07:00");
    }
}

#[test]
fn a_date_and_a_time_in_separate_columns_make_the_timestamp() {
    let table = |options: &str| format!("(ts TIMESTAMP, n INT) WITH (timestamp_columns = ('Date', 'Time'), {options})");
    let (text, rows) = (
        "Time;n;Date\n7:15;1;31/12/2026\n24:00;2;31/12/2026\n;3;\n",
        "2026-12-31T07:15:00Z,1\n2027-01-01T00:00:00Z,2\n,3\n",
    );
    for options in ["date_format = '%d/%m/%Y'", "timestamp_format = '%d/%m/%Y %H:%M'"] {
        assert_eq!(read(&table(options), text).as_deref(), Ok(rows));
    }
    assert_refused("(ts TIMESTAMP, n INT)", text, "declare timestamp_columns");
    assert_refused(&table("null = ''"), text, "line 2, column \"ts\": \"31/12/2026\" is not a valid DATE");
    assert_refused(&table("null = ''"), "date,time,n\n2027-01-05,,1\n", "is not a valid TIME");
    let hours = table("header = 'none', time_format = '%H', time_zone = 'Asia/Tokyo'");
    assert_eq!(read(&hours, "2027-01-05,24,1\n").as_deref(), Ok("2027-01-05T15:00:00Z,1\n"));
}

#[test]
fn a_lookup_table_does_not_merge_the_passes() {
    let table = new_york("repeated_hour = 'earlier', lookup = true");
    assert_refused(&table, file(AUTUMN, "00:45 01:30 01:30"), "the file has it twice");
    for ratio in ["INT", "DOUBLE"] {
        let table = table.replace("VARCHAR", "BIGINT").replace("DECIMAL(3, 1)", ratio);
        assert!(read(&table, file(AUTUMN, "01:00,1001,40 01:00,1002,40")).is_ok());
        assert_refused(&table, file(AUTUMN, "01:00,1001,40 01:00,1001,40"), "the file has it twice");
    }
}

#[test]
fn an_only_file_is_refused_if_it_shows_the_other_pass() {
    let options = "repeated_hour = 'earlier', only_file = true";
    assert_refused(&new_york(options), file(AUTUMN, "01:00 01:30 02:00"), "may be either pass");
    assert_eq!(times(options, AUTUMN, "01:00 01:30"), "05:00 05:30");
    assert_eq!(times(options, AUTUMN, "00:30 01:30 02:00"), "04:30 05:30 07:00");
}

#[test]
fn an_echoed_or_swapped_row_is_not_taken_for_the_change() {
    for rows in [
        "00:45 01:00 01:15 01:15 01:30",
        "01:00 01:00 01:01",
        "01:00 01:02 01:01 01:03",
        "00:59 01:00 01:00",
        "00:15 01:00 01:01 01:01 01:02 01:03",
        "01:10 01:10",
    ] {
        assert_refused(&new_york(IN_ORDER), file(AUTUMN, rows), "order cannot tell");
    }
    assert_eq!(times(IN_ORDER, AUTUMN, "01:10 01:10 02:10"), "05:10 06:10 07:10");
    assert_eq!(times(IN_ORDER, AUTUMN, "00:00 01:00 01:00 01:05 02:00"), "04:00 05:00 06:00 06:05 07:00");
    assert_refused(&new_york(IN_ORDER), file(AUTUMN, "01:15 01:00 00:45"), "not in order");
}

#[test]
fn a_long_interval_starts_where_the_one_before_ended() {
    let starts = |seconds: u32, ends: &[&str]| {
        let text = format!("ts,id,kw\n{}", ends.iter().map(|end| format!("2026-{end},A,1\n")).collect::<String>());
        let rows = read(&new_york(&format!("interval_end_seconds = {seconds}")), text).unwrap();
        rows.lines().map(|row| &row[5..16]).collect::<Vec<_>>().join(" ")
    };
    let days = ["03-07 24:00", "03-08 24:00", "03-09 24:00", "11-01 24:00", "11-02 24:00"];
    assert_eq!(starts(86_400, &days), "03-07T05:00 03-08T05:00 03-09T04:00 11-01T04:00 11-02T05:00");
    assert_eq!(starts(86_400, &["03-08 06:00", "03-09 06:00"]), "03-07T11:00 03-08T10:00");
    assert_eq!(starts(21_600, &["03-08 06:00", "03-08 12:00", "11-01 06:00"]), "03-08T05:00 03-08T10:00 11-01T04:00");
    assert_eq!(starts(7_200, &["03-08 02:00", "03-08 04:00"]), "03-08T05:00 03-08T07:00");
    // These meters keep UTC.
    assert_eq!(starts(86_400, &["03-09 00:00Z"]), "03-08T00:00");
    assert_eq!(starts(86_400, &["03-09 01:00"]), "03-08T05:00");
}

#[test]
fn long_intervals_follow_the_clock_that_stamped_them() {
    for (zone, hours, ends, starts) in [
        ("Europe/London", 24, "10-25T00:00Z 10-26T00:00Z", "10-24T00 10-25T00"),
        ("Europe/London", 24, "10-26T00:00Z", "10-25T00"),
        ("Europe/London", 24, "10-25T00:00+01:00 10-26T00:00+00:00", "10-23T23 10-24T23"),
        ("Europe/Paris", 2, "03-29T02:00Z", "03-29T00"),
        ("Europe/Paris", 24, "03-29T22:00Z", "03-28T23"),
        // This meter keeps winter time all year.
        ("Europe/Paris", 24, "10-25T23:00Z 10-24T23:00Z", "10-24T23 10-23T23"),
        ("Europe/Paris", 3, "03-29T00:00 03-29T03:00 03-29T06:00", "03-28T20 03-28T23 03-29T01"),
    ] {
        let table = format!("(ts TIMESTAMP) WITH (time_zone = '{zone}', interval_end_seconds = {})", hours * 3600);
        let rows = read(&table, format!("ts\n2026-{}\n", ends.replace(' ', "\n2026-"))).unwrap();
        assert_eq!(Vec::from_iter(rows.lines().map(|row| &row[5..13])).join(" "), starts, "{zone} {ends}");
    }
}

#[test]
fn a_zero_at_the_end_of_the_skipped_hour_is_a_filler_only_beside_the_same_intervals_reading() {
    let options = "interval_end_seconds = 900, skipped_hour = 'filler'";
    assert_eq!(times(options, SPRING, "01:45,A,0 03:00,A,0 03:15,A,0"), "06:30 06:45 07:00");
    let two_meters = "01:45,B,0 02:00,A,1 02:45,A,0 03:00,A,0 03:00,B,0 03:15,A,1";
    assert_eq!(times(options, SPRING, two_meters), "06:30 06:45 06:45 07:00");
    assert_eq!(times(options, SPRING, "02:45,A,0 03:00,A,0"), "");
    assert_eq!(times(options, SPRING, "03:00,A,0"), "");
    assert_eq!(times(options, SPRING, "02:00,A,0 03:00,A,0"), "06:45");
    assert_eq!(times(options, SPRING, "03:15,A,0 03:00,A,0 01:45,A,0"), "07:00 06:45 06:30");
    // Each meter's two stamps are blocks apart.
    let rows = |row: &str| {
        String::from_iter((0..20_000).map(|id| format!("{SPRING} {}\n", row.replace('A', &id.to_string()))))
    };
    for stamps in [["02:00,A,0", "03:00,A,7"], ["02:00,A,", "03:00,A,7"], ["02:00,A,7", "03:00,A,0"]] {
        for [first, second] in [stamps, [stamps[1], stamps[0]]] {
            let read = read(&new_york(options), format!("ts,id,kw\n{}{}", rows(first), rows(second))).unwrap();
            assert_eq!((read.lines().count(), read.matches(",7.0\n").count()), (20_000, 20_000), "{first} {second}");
        }
    }
}

#[test]
fn numbers_that_touch_keep_their_widths() {
    let table = |kind: &str, pattern: &str| format!("(v {kind}) WITH ({}_format = '{pattern}')", kind.to_lowercase());
    assert_eq!(
        read(&table("TIME", "%H%M"), "v\n0\n15\n130\n2400\n").as_deref(),
        Ok("00:00:00\n00:15:00\n01:30:00\n24:00:00\n")
    );
    assert_eq!(read(&table("TIME", "%H%M%S"), "v\n13000\n").as_deref(), Ok("01:30:00\n"));
    assert_eq!(read(&table("DATE", "%d%m%y"), "v\n10127\n").as_deref(), Ok("2027-01-01\n"));
    assert_refused(&table("DATE", "%Y%m%d"), "v\n2027115\n", "is not a valid DATE");
    assert_refused(&table("TIMESTAMP", "%d.%m.%Y %H%M"), "v\n5.1.2027 130\n", "is not a valid TIMESTAMP");
}

#[test]
fn an_offset_on_the_date_is_not_dropped() {
    let table = "(ts TIMESTAMP) WITH (timestamp_columns = ('date', 'time'))";
    assert_refused(table, "date,time\n2027-01-05T00:00+01:00,10:00\n", "has an offset");
}

#[test]
fn readings_by_both_clocks_of_the_spring_night_do_not_merge() {
    let table = |more: &str| {
        format!(
            "(m VARCHAR, ts TIMESTAMP, kwh INT) WITH (time_zone = 'Europe/Paris', interval_end_seconds = 3600{more})"
        )
    };
    let (old, new) = ("A,2027-03-28 02:00,5\n", "A,2027-03-28 03:00,6\n");
    for more in ["", ", skipped_hour = 'filler'", ", skipped_hour = 'drop'"] {
        for rows in [[old, new], [new, old]] {
            assert_refused(&table(more), format!("m,ts,kwh\n{}", rows.concat()), "a reading for that by both clocks");
        }
        let two_meters = read(&table(more), format!("m,ts,kwh\n{old}{}", new.replace('A', "B")));
        assert_eq!(two_meters.as_deref(), Ok("A,2027-03-28T00:00:00Z,5\nB,2027-03-28T00:00:00Z,6\n"));
    }
}

#[test]
fn a_series_may_have_its_newest_rows_first() {
    for (interval, times) in [
        ("", "00:30 01:00 01:30 01:00 01:30 02:00"),
        ("", "00:00 01:00 01:00 02:00"),
        (", interval_end_seconds = 1800", "00:30 01:00 01:30 01:00 01:30 02:00 02:30"),
        (", interval_end_seconds = 3600", "00:00 01:00 02:00 02:00 03:00"),
    ] {
        let table =
            format!("(ts TIMESTAMP, kw INT) WITH (time_zone = 'Europe/Dublin', repeated_hour = 'in_order'{interval})");
        let rows = Vec::from_iter(times.split(' ').enumerate().map(|(kw, it)| format!("2026-10-25 {it},{kw}\n")));
        let rising = read(&table, format!("ts,kw\n{}", rows.concat())).unwrap();
        let falling = read(&table, format!("ts,kw\n{}", String::from_iter(rows.into_iter().rev()))).unwrap();
        assert!(falling.lines().eq(rising.lines().rev()), "{falling}");
    }
    let table = "(ts TIMESTAMP) WITH (time_zone = 'Europe/Dublin', repeated_hour = 'in_order')";
    for times in
        ["02:00 01:00 01:30 01:00 01:30 00:30", "02:00 01:30 01:00 01:30 01:00 02:30", "02:00 01:30 01:00 00:30"]
    {
        let rows = String::from_iter(times.split(' ').map(|it| format!("2026-10-25 {it}\n")));
        assert_refused(table, format!("ts\n{rows}"), "order");
    }
}
