//! No line of a CSV file that could be a row is dropped, and no other line becomes one, without a refusal.

mod common;

use common::{assert_refused, read};

const READINGS: &str = "(meter VARCHAR, site VARCHAR, kw INTEGER)";
const REGISTER: &str = "(meter VARCHAR, feeder VARCHAR)";
const HEADER: &str = "meter,site,kw\n";

#[test]
fn odd_quotes_in_a_column_that_is_not_read_swallow_no_rows() {
    for (first, last) in [(r#""6\" duct""#, r#""4\" duct""#), (r#""see below"#, r#"4" duct"#), ("\"", "\"")] {
        let text = format!("meter,site,kw,note\nA,x,1,{first}\nB,y,2,ok\nC,z,3,{last}\n");
        for table in [READINGS, "(meter VARCHAR, site VARCHAR)", "(meter VARCHAR, kw INTEGER, note VARCHAR)"] {
            assert_refused(table, &text, "line 2");
        }
    }
    let footer = format!("{READINGS} WITH (footer = 'Note')");
    assert_refused(&footer, format!("{HEADER}A,x,1\nNote,\"see\nB,y,2\n4\" duct\n"), "line 3");
}

#[test]
fn notes_that_swallow_nothing_are_still_skipped() {
    let text = "meter,site,kw,note\nA,x,1,\"a \\\"b\\\" c\"\nB,y,2,\"one,\ntwo, \"\"three\"\"\"\n";
    assert_eq!(read(READINGS, text).as_deref(), Ok("A,x,1\nB,y,2\n"));
}

#[test]
fn zeros_hide_no_rows_in_any_column() {
    let zeros = "\0".repeat(4096);
    assert_refused(READINGS, format!("meter,site,kw,note\nA,x,1,o{zeros}k\nZ,y,3,ok\n"), "line 2: it has a zero byte");
    assert_refused(READINGS, format!("{zeros}x,1\n{HEADER}Z,y,3\n"), "zero byte");
}

#[test]
fn a_row_is_never_taken_for_a_title() {
    for (table, text) in [
        (REGISTER, "0001,F1\nmeter,feeder\n"),
        (REGISTER, "Main Street,North\nmeter,feeder\n"),
        (REGISTER, "M0001,\nmeter,feeder\n"),
        ("(meter VARCHAR)", "Abbey\nmeter\nzoo\n"),
        (READINGS, "A,x,\nmeter,site,kw\n"),
        ("(meter VARCHAR, kw DECIMAL(9, 3))", "A;1,5\nmeter;kw\nz;3,5\n"),
        ("(meter VARCHAR, kw DECIMAL(9, 3))", "A;1,500\nmeter;kw\nz;3,5\n"),
    ] {
        assert_refused(table, text, "line 1: a row of data stands above the header");
    }
    assert_refused("(m VARCHAR, kw DOUBLE) WITH (header = 'ignored', delimiter = ';')", "A;1,5\n", "a row of data");
    assert_eq!(read(&format!("{REGISTER} WITH (header = 'ignored')"), "a,b\nA,F1\n").as_deref(), Ok("A,F1\n"));
    for title in ["Register,", "Printed by:,", "Register of 2027"] {
        assert_eq!(read(REGISTER, format!("{title}\nmeter,feeder\nA,F1\n")).as_deref(), Ok("A,F1\n"));
    }
}

#[test]
fn a_row_is_never_taken_for_part_of_a_footer() {
    let table = format!("{REGISTER} WITH (footer = 'Note')");
    assert_refused(&table, "meter,feeder\nA,F1\nNote: added later\nB,F2\n", "line 4: a row of data stands below");
}

#[test]
fn joined_files_give_the_rows_of_their_parts() {
    let quoted = "\"meter\",\"site\",\"kw\"\n";
    for start in [format!("Load report,,\n{HEADER}"), format!("\u{feff}{quoted}"), format!("\u{feff}Report\n{HEADER}")]
    {
        assert_eq!(read(READINGS, format!("{start}A,x,1\n{start}B,y,2\n")).as_deref(), Ok("A,x,1\nB,y,2\n"), "{start}");
    }
    let headless = format!("{READINGS} WITH (header = 'none')");
    // The marks fall on every place around the end of a block.
    assert_eq!(read(&headless, "\u{feff}AB,x,1\n".repeat(300_000)), Ok("AB,x,1\n".repeat(300_000)));
    assert_eq!(read(READINGS, format!("Report,,\n{HEADER}Report,,\nB,y,2\n")).as_deref(), Ok("Report,,\nB,y,2\n"));
    let months = format!("January,,\n{HEADER}A,x,1\nFebruary,,\n{HEADER}B,y,2\n");
    assert_refused(READINGS, months, "line 4: it may be the title of the next part");
}

#[test]
fn a_total_is_seen_at_the_end_of_any_part() {
    let (part, blanks) = (format!("{HEADER}A,x,1\nTotal,,1\n"), ",,\n".repeat(200_000));
    for text in [part.repeat(2), format!("{part}{HEADER}B,y,2\n"), part.replace("Total", "Total:"), part + &blanks] {
        assert_refused(READINGS, text, "line 3: the last row looks like a total");
    }
}

#[test]
fn ditto_marks_swallow_no_rows() {
    let with_number = "(meter VARCHAR, feeder VARCHAR, kva INT)";
    for (table, text) in [
        (REGISTER, "meter,feeder\nM1,\"\nM2,\"\n"),
        (REGISTER, "meter,feeder\nM1,\"\nM2,F2\nM3,\"\n"),
        (REGISTER, "meter,feeder\nM1, \"\r\nM2, F2\r\nM3, \"\r\n"),
        (REGISTER, "meter,feeder\n\",F1\n\",F2\n"),
        (REGISTER, "meter,feeder\nM1,\"\nM2,6\"\n"),
        (REGISTER, "meter,feeder\nM1,\"see below\nM2,F2\nM3,as above\"\n"),
        (REGISTER, "meter,feeder,note\nM1,F1,\"\n\nM2,F2,x\nM3,F2,\"\n"),
        (with_number, "meter,feeder,kva\nM1,\",\nM2,F2,\nM3,\",\n"),
        (with_number, "meter,feeder,kva\nM1,\",n/a\nM2,\",5\n"),
        ("(feeder VARCHAR)", "feeder\n\"\nF2\n\"\n"),
    ] {
        assert_refused(table, text, "line 2: a quoted cell takes in lines that look like rows");
    }
}

#[test]
fn addresses_and_notes_may_span_lines() {
    for note in [
        "Mr Smith\n12 High St, Leeds, UK",
        "Mr Smith\n12 High St,Leeds,UK",
        "\n12 High St, Leeds, 90210",
        "Mr Smith\nFlat 2, 12, High St\nLeeds, Yorkshire,",
        "Visited\nJan 5, 2027, all well",
        "Visited\nJan 5, 2027, all well\n\nFeb 5, 2027, at 10:30",
    ] {
        let text = format!("meter,kw,note\nM1,5,\"{note}\"\n");
        assert_eq!(read("(meter VARCHAR, kw VARCHAR)", &text).as_deref(), Ok("M1,5\n"), "{note}");
        assert_eq!(read("(meter VARCHAR, kw INT, note VARCHAR)", &text), Ok(format!("M1,5,\"{note}\"\n")));
    }
    assert!(read("(note VARCHAR)", "note\n\"one\ntwo\nthree\nfour 4\"\n").is_ok());
}

#[test]
fn rows_with_gaps_are_not_taken_for_titles() {
    let (table, header) = ("(site VARCHAR, feeder VARCHAR, note VARCHAR)", "site,feeder,note\n");
    for (above, below) in [
        ("High Street 7,F7,\n", ""),
        ("M-07,,\n", ""),
        ("Abbey Road,F1,\nHigh Street,F2,\nMill Lane,F3,\n", ""),
        ("Abbey Road,F1,\n", "the Wharf,F2,old\n"),
        ("Meter01,,\n", "Meter02,F2,\n"),
        ("Meter01,,\nMeter02,,\nMeter03,,\n", ""),
        ("#7,F1,x\n", ""),
    ] {
        assert_refused(table, format!("{above}{header}{below}"), "line 1: a row of data stands above the header");
    }
    let names = String::from_iter(('A'..='Z').map(|initial| format!("{initial} Street,,\n")));
    assert_refused(table, names + header, "a row of data stands above the header");
}

#[test]
fn one_line_of_text_above_the_header_is_refused_unless_something_shows_it_to_be_a_title() {
    for (table, text) in [
        (REGISTER, "Abbey Road,North\nmeter,feeder\nM1,F1\n"),
        (REGISTER, "spare,none\nmeter,feeder\nM1,F1\n"),
        (REGISTER, "spare,\nmeter,feeder\nM1,F1\nold,\n"),
        (REGISTER, "Abbey,\nmeter,feeder\nthe Wharf,F1\nZoo,F2\n"),
        (REGISTER, "zoo,\nmeter,feeder\nMill,F1\nAbbey,F2\n"),
        (READINGS, "spare,north yard,\nmeter,site,kw\nM1,x1,1\nM2,x2,\n"),
        (READINGS, "Abbey,,\nmeter,site,kw\nnorth,x,1\nsouth,y,2\n"),
        ("(meter VARCHAR)", "spare\nmeter\nM1\n"),
        ("(meter VARCHAR)", "Abbey Road\nmeter\nM1\n12 Mill Lane\n"),
    ] {
        assert_refused(table, text, "line 1: a row of data stands above the header");
    }
}

#[test]
fn a_title_is_told_from_the_rows_below_it() {
    let numbers = "(meter VARCHAR, a INT, b INT)";
    for (table, title, header, row) in [
        ("(meter VARCHAR)", "Meters to exclude", "meter", "M1"),
        ("(meter VARCHAR)", "Register\n2027-01-05", "meter", "M1"),
        ("(meter VARCHAR)", "Register\n", "meter", "M1"),
        (numbers, "Export_2027,,", "meter,a,b", "M1,1,2"),
        (numbers, "Sheet1,,", "meter,a,b", "M1,1,2"),
        (numbers, "Report,,", "meter,a,b", "M1,,"),
        (numbers, "Sheet1,,", "meter,a,b", "M1,1,2\nM1,3,4"),
        (numbers, "Load report,,\nNorth region,,\nAll meters,,\n2027,,", "meter,a,b", "M1,1,2"),
        (REGISTER, "# exported by tool, version 2", "meter,feeder", "M1,F1"),
        (REGISTER, "Site:,North\nExported,2027-01-05", "meter,feeder", "M1,F1"),
        (READINGS, "Name,Smith,\nAccount number,123,", "meter,site,kw", "M1,x,1"),
    ] {
        let text = format!("{title}\n{header}\n{row}\n");
        assert_eq!(read(table, &text), Ok(format!("{row}\n")), "{title}");
        assert_eq!(read(table, text.repeat(2)), Ok(format!("{row}\n").repeat(2)), "{title}");
    }
}

#[test]
fn a_later_part_with_another_header_or_encoding_is_refused() {
    for (table, text) in [
        (REGISTER, "meter,feeder\nM1,F1\nFeeder,Meter\nF2,M2\n"),
        (REGISTER, "meter,feeder,x\nM1,F1,1\nmeter,feeder,y\nM2,F2,2\n"),
        (REGISTER, "meter,feeder,phase\nM1,F1,a\nmeter,phase,circuit\nM2,b,F2\n"),
        ("(day DATE, high DOUBLE)", "day,high\n2027-01-05,1\nday,low\n2027-01-05,0\n"),
        ("(day DATE, high DOUBLE) WITH (null = ('day', 'low'))", "day,high\n2027-01-05,1\nday,low\n2027-01-05,0\n"),
        ("(meter VARCHAR)", "meter,x\nM1,1\nmeter,y\nM2,2\n"),
        ("(meter VARCHAR)", "meter,x\nM1,1\nx,meter\n2,M2\n"),
    ] {
        assert_refused(table, text, "line 3: it is a header that differs from the first");
    }
    assert_eq!(read("(meter VARCHAR)", "meter,kind\nM1,meter\n").as_deref(), Ok("M1\n"));
    for encoding in ["windows-1252", "gbk"] {
        let table = format!("{REGISTER} WITH (encoding = '{encoding}', header = 'none')");
        assert_refused(&table, "M1,F1\n\u{feff}Mühle,F2\n", "a later part of it has the byte-order mark of UTF-8");
    }
}

#[test]
fn a_total_is_seen_above_other_summaries_and_after_an_empty_cell() {
    for ending in ["Total,,3\nAverage,,2\n", "Sum,,3\nMin,,1\nMax:,,2\n", ",Total,3\n", "Average,,2\n"] {
        assert_refused(READINGS, format!("{HEADER}A,x,1\nB,y,2\n{ending}"), "line 4: the last row looks like a total");
    }
    for rows in ["A,x,1\nMax,,2\n", ",Total,1\n,L1,1\n,Total,2\n", "Mean,,1\nMax,,2\nMean,,3\nMax,,4\n"] {
        assert_eq!(read(READINGS, format!("{HEADER}{rows}")).as_deref(), Ok(rows));
    }
}

#[test]
fn subtotals_do_not_excuse_the_total() {
    let rows = "A,x,1\nSubtotal,,1\nB,y,2\nSubtotal,,2\nTotal,,3\n";
    assert_refused(READINGS, format!("{HEADER}{rows}"), "line 6: the last row looks like a total");
}

#[test]
fn a_mean_is_a_channel_if_its_only_gap_is_one_that_every_row_has() {
    for rows in ["min,,1\navg,,2\nmax,,3\n", ",mean,2\n"] {
        assert_eq!(read(READINGS, format!("{HEADER}{rows}")).as_deref(), Ok(rows));
    }
}

#[test]
fn a_total_is_seen_whatever_summaries_follow_it() {
    for below in ["Stdev,,1\n", "Total,,3\n", "Total kvarh,,7\n95th percentile,,2\nMax,,2\n", "Checked by,,\n"] {
        let part = format!("{HEADER}A,x,1\nB,y,2\nTotal,,3\n{below}");
        for text in [part.clone(), format!("{part}{HEADER}C,z,1\n")] {
            assert_refused(READINGS, text, "looks like a total");
        }
    }
    for label in ["Total kWh", "TOTAL (2 meters)", "Sum of kw"] {
        assert_refused(READINGS, format!("{HEADER}A,x,1\nB,y,2\n{label},,3\n"), "line 4: it looks like a total");
    }
    for rows in [
        "A,x,1\nSummit,,2\n",
        "Total,,3\nB,,2\n",
        "A,,1\nTotal,,3\nB,,2\n",
        "A,x,1\nTotal,x,3\nB,,2\n",
        "Total,,1\nTotal,,2\n",
    ] {
        assert_eq!(read(READINGS, format!("{HEADER}{rows}")).as_deref(), Ok(rows));
    }
    let channels = "L1,2027-01-05,230,5\nL1,2027-01-06,231,6\nTotal,2027-01-05,,15\nTotal,2027-01-06,,16\n";
    let table = "(channel VARCHAR, day DATE, volts INT, kw INT)";
    assert_eq!(read(table, format!("channel,day,volts,kw\n{channels}")).as_deref(), Ok(channels));
}

#[test]
fn a_whole_row_begins_no_footer() {
    let (table, rows) = ("(name VARCHAR, day DATE, kw INT) WITH (footer = 'Total')", "Acme,2027-01-05,1\n");
    for name in ["TotalEnergies", "Total Gas", "Total,,1\nTotalEnergies", "Total", "Total:", "Totals"] {
        assert_refused(table, format!("name,day,kw\n{rows}{name},2027-01-05,500\n"), "begins as the footer does");
    }
    assert_refused(table, format!("name,day,kw\n{rows}TotalEnergies,2027-01-05,\n"), "begins as the footer does");
    assert_refused(table, "name,day,kw,note\nTotal,2027-01-05,1\n", "begins as the footer does");
    for footer in ["Total kWh,,1", "Totalled,by,us", "Total as of,2027-01-05"] {
        assert_eq!(read(table, format!("name,day,kw\n{rows}{footer}\n")).as_deref(), Ok(rows));
    }
    let totalled = "name,kw\nA,1\nTotal,1\n";
    assert_refused("(name VARCHAR, kw INT) WITH (footer = 'Total')", totalled, "declare comment = 'Total,'");
    assert_eq!(read("(name VARCHAR, kw INT) WITH (comment = 'Total,')", totalled).as_deref(), Ok("A,1\n"));
}

#[test]
fn no_refusal_advises_an_option_that_would_skip_rows() {
    for rows in [
        "Electric usage,2027-01-05,1\nElectric usage,2027-01-06,2\n",
        "Electric usage,2027-01-05,1,\nElectric usage,2027-01-06\n",
        "Electric usage,2027-01-05,1,\nElectric meter,2027-01-06,1,a,b\nGas,2027-01-06,1,\n",
        "#7,2027-01-05,1,\n#8,2027-01-05\n",
    ] {
        let refusal = read("(kind VARCHAR, day DATE, kwh INT)", format!("kind,day,kwh,notes\n{rows}")).unwrap_err();
        assert!(!refusal.contains("footer") && !refusal.contains("comment"), "{refusal}");
    }
}

#[test]
fn rows_may_leave_out_their_last_cells_once_that_is_declared() {
    let (table, text) =
        ("(day DATE, kwh INT, note VARCHAR)", "day,kwh,note\n2027-01-05,1\n2027-01-06,2,x\n2027-01-07,3");
    assert_refused(table, format!("{text}\n"), "declare short_rows = 'pad'");
    let padding = format!("{table} WITH (short_rows = 'pad')");
    assert_eq!(read(&padding, format!("{text}\n")).as_deref(), Ok("2027-01-05,1,\n2027-01-06,2,x\n2027-01-07,3,\n"));
    assert_refused(&padding, text.replace(",x", ""), "cut short");
    assert_refused(&padding, format!("{text}\n2027-01-08\n"), "line 5");
    assert_refused(&padding, format!("{text},x,y\n"), "needs quotes");
}

#[test]
fn rows_that_all_end_in_a_delimiter_may_differ_in_how_many() {
    let table = "(day DATE, kwh INT)";
    assert_eq!(read(table, "day;kwh;;\n2027-01-05;;\n2027-01-06;2;;\n").as_deref(), Ok("2027-01-05,\n2027-01-06,2\n"));
    assert_refused(table, "day;kwh;;\n2027-01-05;1;\n2027-01-06;2;5;\n", "line 3");
}
