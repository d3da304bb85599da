//! No line is skipped, and no value changed, on a guess.

mod common;

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use common::{assert_refused, parquet, read};

const TABLE: &str = "(meter VARCHAR, ts TIMESTAMP, kw DOUBLE, kvar DOUBLE)";
const PART: &str = "meter,ts,kw,kvar\nM1,2027-01-05 10:00,1,9\nM2,2027-01-05 10:00,1,9\n";

#[test]
fn a_part_with_other_columns_is_neither_titles_nor_a_footer() {
    let narrow = PART.replace(",kvar", "").replace(",9", "");
    let headless = narrow.split_once('\n').unwrap().1.to_owned();
    let footed = format!("{TABLE} WITH (footer = 'Exported')");
    for other in [narrow.replace(',', ";"), narrow.replace("meter,ts,kw", "id,at,power"), headless, narrow] {
        assert_refused(TABLE, format!("{other}{PART}"), "other columns stands above the header");
        assert_refused(&footed, format!("{PART}Exported\n{other}Exported\n"), "other columns stands below the footer");
    }
    let register = "meter,feeder\nM1,F1\nmeter,feeder,site\nM2,F1,S1\n";
    assert_refused("(meter VARCHAR, feeder VARCHAR, site VARCHAR)", register, "other columns");
    let remarks = "Meter,M1\nFrom,2027-01-05\nTo,2027-01-06\nPeak,2027-01-05 10:00,1\nLeast,2027-01-05 11:00,0\n";
    assert_eq!(read(&footed, format!("{remarks}{PART}Exported\n{remarks}")), read(TABLE, PART));
}

#[test]
fn another_header_or_a_row_of_units_is_no_bad_row() {
    let table = format!("{TABLE} WITH (bad_rows_percent = 50)");
    for (line, words) in [
        ("meter,ts,kvar,kw", "header that differs"),
        ("Zähler,Zeit,Blind,Wirk", "words in place of"),
        (",,MW,Mvar", "gives units"),
        (",,[kWh],", "gives units"),
        (",,degC,", "gives units"),
        (",,Reactive,Active", "gives units"),
        ("-,UTC,m3,MW", "gives units"),
    ] {
        assert_refused(&table, format!("{PART}{line}\nM3,2027-01-05 10:00,9,1\n"), words);
    }
    for line in [
        "M3,never,ERR,ERR",
        "north,,n/a,n/a",
        ",,offline,",
        "North,,Comm Fail,Fault",
        "north,2027-01-05 10:00,offline,offline",
    ] {
        assert_eq!(read(&table, format!("{PART}{line}\n")), read(TABLE, PART), "{line}");
    }
}

#[test]
fn a_row_without_its_key_is_bad_also_where_fillers_are_dropped() {
    let table = "(meter VARCHAR NOT NULL, ts TIMESTAMP, kw DOUBLE, kvar DOUBLE) \
                 WITH (bad_rows_percent = 50, time_zone = 'Europe/London', skipped_hour = 'drop')";
    assert_eq!(read(table, format!("{PART},2027-01-05 10:00,1,9\n")), read(TABLE, PART));
}

#[test]
fn a_whole_number_stays_a_reading_beside_a_fraction() {
    for key in [", PRIMARY KEY (meter, ts)", ""] {
        let options = "time_zone = 'Europe/Paris', skipped_hour = 'filler', optional = 'pf'";
        let table = format!("(meter VARCHAR, ts TIMESTAMP, wh INTEGER, pf DOUBLE{key}) WITH ({options})");
        assert_refused(&table, "meter,ts,wh,pf\nM1,2026-03-29 02:15,500,\n", "this row has a reading");
    }
}

#[test]
fn a_doubtful_value_is_refused_in_every_spelling() {
    let text = parquet([("v", Arc::new(StringArray::from(vec!["12.000"])) as ArrayRef)]);
    assert_refused("(v INTEGER)", text, "may be thousands");
    assert_refused("(v BIGINT)", "v\n1.90001e+12\n1.90002e+12\n", "lost its last digits");
    assert_refused("(v TIMESTAMP) WITH (timestamp_format = '%s')", "v\n1.79914e+09\n", "lost its last digits");
    assert_refused("(v TIMESTAMP) WITH (timestamp_format = '%d/%m/%Y %H:%M:%s')", "v\n05/01/2027 10:11:30\n", "line 2");
    assert_refused("(v TIME) WITH (time_format = '%H:%M%z')", "v\n10:00+0200\n", "line 2");
    // As R writes them: the first shows that no digit was dropped.
    assert_eq!(read("(v BIGINT)", "v\n1900010000001\n1.9e+12\n").unwrap(), "1900010000001\n1900000000000\n");
}

#[test]
fn an_interval_is_no_offset_wherever_it_stands() {
    for times in [["10:00", "10:00-10:15"], ["09:45-10:00", "09:00-10:00"]] {
        let file = format!("meter,ts\nM1,2027-01-05 {}\nM2,2027-01-05 {}\n", times[0], times[1]);
        assert_refused("(meter VARCHAR, ts TIMESTAMP)", file, "may name an interval");
    }
    read("(meter VARCHAR, ts TIMESTAMP)", "meter,ts\nM1,2027-01-05 04:45-05:00\nM1,2027-01-05 04:50-05:00\n").unwrap();
}

#[test]
fn an_inferred_type_gives_every_cell_back() {
    for (name, text, column, note) in [
        ("a.csv", "point\n1008901023817458010100\n", "point VARCHAR", "lose some of its digits"),
        ("a.csv", "kwh\n987\n\"1,234\"\n", "kwh VARCHAR", "may group thousands"),
        ("a.csv", "kwh;pf\n1,234;0,5\n", "kwh DECIMAL", "decimal_mark = ','"),
        ("a.csv", "region,kwh\nEU,NA\nNA,50\n", "kwh VARCHAR", "would also empty"),
        ("a.csv", "region,kwh\nEU,NA\nUS,50\n", "kwh BIGINT", "null = 'NA'"),
        ("meter_id=M1/a.csv", "kwh\n1\n", "meter_id VARCHAR", "1,M1"),
        ("a.csv", "ts\n05.01.2027 10:00\n", "ts VARCHAR", "Choose one"),
        ("a.csv", "ts\n15.01.2027 10:00\n", "ts TIMESTAMP", "2027-01-15"),
        ("a.csv", "ts\n2027010510\n", "ts VARCHAR", "Choose one"),
        ("a.csv", "ts\n1800000000\n", "ts TIMESTAMP", "2027-01-15"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let draft = xorcast_table::infer("t", &[(file.path().into(), name.into())]).unwrap();
        assert!(draft.contains(column) && draft.contains(note), "{draft}");
    }
}

#[test]
fn a_padded_file_that_is_cut_before_its_last_value_is_refused() {
    assert_refused("(meter VARCHAR, kw DOUBLE)", "meter, kw\nM1, 1\nM2, ", "looks cut short");
}

#[test]
fn a_default_of_influxdb_is_not_taken_for_null() {
    let file = |default: &str| {
        format!("#datatype,string,string,double\n#default,_result,{default},\n,result,meter,kw\n,,,1\n")
    };
    let table = "(result VARCHAR, meter VARCHAR, kw DOUBLE)";
    assert_eq!(read(table, file("")).unwrap(), ",,1.0\n");
    for file in [file("M1"), file("") + "\n" + &file("M1")] {
        assert_refused(table, file, "gives a default");
    }
}

#[test]
fn a_files_details_are_no_other_part() {
    let (unix, rows) = ("(ts TIMESTAMP, kw DOUBLE) WITH (timestamp_format = '%s')", "ts,kw\n1799143200,1\n");
    assert_eq!(read(unix, format!("VT1 ratio,11000,110,V\nVT2 ratio,11000,110,V\n{rows}")), read(unix, rows));
    assert_eq!(read(TABLE, format!("Meter,kW,Exported\nM1,peak,2027-01-06\n\n{PART}")), read(TABLE, PART));
}

#[test]
fn pairs_of_names_and_values_and_a_total_for_each_day_are_no_other_part() {
    for clock in ["", " 00:00"] {
        let pairs = format!(
            "Start,2027-01-05{clock},Interval,15\nEnd,2027-01-06{clock},Rows,2\nMade,2027-01-07{clock},Version,2\n"
        );
        let narrow = PART.replace(",kvar", "").replace(",9", "");
        assert_eq!(read(&TABLE.replace(", kvar DOUBLE", ""), pairs + &narrow).unwrap().lines().count(), 2);
    }
    let (footed, days) = (format!("{TABLE} WITH (footer = 'Daily')"), "Daily totals\n2027-01-05,1.5\n2027-01-06,2.5\n");
    assert_eq!(read(&footed, format!("{PART}{days}")), read(TABLE, PART));
    assert_refused(&footed, PART.replace(" 10:00", "") + days, "other columns");
}

fn draft(bytes: impl AsRef<[u8]>) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    xorcast_table::infer("t", &[(file.path().into(), "a".into())]).unwrap()
}

#[test]
fn no_inferred_type_makes_two_texts_one() {
    for (text, column, note) in [
        ("v\n1.1\n1.2\n1.10\n", "v VARCHAR", "\"1.10\""),
        ("v;w\n1,1;0,5\n1,10;1\n", "v VARCHAR", "\"1,10\""),
        ("v\n+44\n44\n", "v VARCHAR", "\"44\""),
        ("v\n12E3\n11000\n", "v VARCHAR", "\"12E3\""),
        ("v\n054\n", "v VARCHAR", "\"054\""),
        ("region,v\nNA,1\nNA,NA\n", "v BIGINT", "region has no value but NA"),
        ("v\n1.10\n1.10\n2.5\n1e-05\n0.0\n-0.0\n", "v DECIMAL", ""),
        ("v\n9007199254740992\n9007199254740993\n", "v BIGINT", ""),
    ] {
        let draft = draft(text);
        assert!(draft.contains(column) && draft.contains(note), "{draft}");
    }
    let text = |cell| Arc::new(StringArray::from(vec![cell])) as ArrayRef;
    let draft = draft(parquet([("v", text("1.10")), ("ts", text("2027-01-05 10:00"))]));
    assert!(["v VARCHAR", "ts TIMESTAMP", "v is left as text"].iter().all(|it| draft.contains(it)), "{draft}");
}

#[test]
fn a_filler_has_no_whole_number_but_those_that_are_declared_to_name_its_meter() {
    let table = |key: &str, option: &str| {
        let options = format!("time_zone = 'Europe/Paris', skipped_hour = 'filler'{option}");
        format!("(meter VARCHAR, ts TIMESTAMP, n INTEGER, pf DOUBLE{key}) WITH ({options})")
    };
    let file =
        |rows: &str| rows.split(' ').fold("meter,ts,n,pf\n".to_owned(), |all, it| all + "M1,2026-03-29 " + it + "\n");
    let rows = |table: &str, rows| read(table, file(rows)).unwrap().lines().count();
    for key in ["", ", PRIMARY KEY (meter, ts)"] {
        for doubtful in [
            "02:15,500,",
            "01:45,480,0.9 02:15,500, 03:00,510,0.9",
            "01:45,500,0 02:15,500,0",
            "01:30,480,0.9 01:45,500,0.9 02:15,500, 03:00,510,0.9",
            "01:45,500,0.9 02:15,500,",
            "01:45,7,0.9 01:45,8,0.9 02:15,7, 02:15,8,",
        ] {
            assert_refused(&table(key, ""), file(doubtful), "may be a reading");
        }
        assert_refused(&table(key, ", interval_end_seconds = 900"), file("01:45,480, 03:00,500,"), "may be a reading");
        assert_eq!(rows(&table(key, ""), "01:45,480,0.9 02:15,0, 02:30,,0"), 1);
        let declared = table(key, ", series = ('meter', 'n')");
        assert_eq!(rows(&declared, "01:45,7,0.9 01:45,8,0.9 02:15,7, 02:15,8,"), 2);
        assert_eq!(rows(&declared, "02:00,7,0 03:00,7,0.9"), 1);
        assert_eq!(rows(&declared, "02:15,7,"), 0);
    }
    assert_eq!(rows(&table(", PRIMARY KEY (meter, n, ts)", ""), "02:15,7,"), 0);
}

#[test]
fn our_own_parquet_loads_back_with_the_date_and_time_that_ended_each_interval() {
    let table =
        "(day DATE, clock TIME, ts TIMESTAMP) WITH (timestamp_columns = ('day', 'clock'), interval_end_seconds = 900)";
    let (file, text) = (tempfile::NamedTempFile::new().unwrap(), "day,clock\n2027-01-05,10:15\n");
    std::fs::write(&file, text).unwrap();
    let parsed = xorcast_table::Table::parse(&format!("CREATE TABLE t {table}")).unwrap();
    let stored = parsed.read(file.path(), "a").unwrap().next().unwrap().unwrap();
    for rows in [stored.project(&[0, 1]).unwrap(), stored] {
        let mut writer = xorcast_table::ParquetWriter::new(&rows.schema()).unwrap();
        assert_eq!(read(table, [writer.write(&rows).unwrap(), writer.finish().unwrap()].concat()), read(table, text));
    }
}

/// The output has the very bytes that a meter which stamps in UTC would send for the interval before.
#[test]
fn a_csv_that_is_spelled_as_an_output_is_noted_if_it_would_move_and_can_keep_its_values() {
    let (file, output) = (tempfile::NamedTempFile::new().unwrap(), "#ü,2027-01-05T10:00:00Z,1.500\n");
    let table = |options: &str| format!("(feeder VARCHAR, ts TIMESTAMP, kw DECIMAL(9, 3)) WITH ({options})");
    let parsed = |options| xorcast_table::Table::parse(&format!("CREATE TABLE t {}", table(options))).unwrap();
    let is_noted = |options, row: &str| {
        std::fs::write(&file, format!("feeder,ts,kw\n{row}")).unwrap();
        parsed(options).may_be_output(file.path(), "in")
    };
    let zone = "time_zone = 'Europe/Paris'";
    assert!(!is_noted(zone, output) && is_noted(zone, "a,2027-01-05 10:00:00.000000,1.500\n"));
    for options in [
        "interval_end_seconds = 900",
        "decimal_mark = ',', thousands_mark = '.'",
        "encoding = 'windows-1252'",
        "comment = '#'",
        "footer = '#'",
        "null = '#ü'",
    ] {
        assert!(!is_noted(options, "a,2027-01-05 10:00,1\n") && is_noted(options, output), "{options}");
        let for_outputs = parsed(options).for_outputs();
        let definition = &for_outputs.definition()[for_outputs.definition().find('(').unwrap()..];
        assert_eq!(read(definition, format!("feeder,ts,kw\n{output}")).unwrap(), output);
    }
    let meters = "null = ('NA', '-999'), comment = '#', encoding = 'windows-1252'";
    for rows in ["a,{},1\n", "a,{},-999\n", "NA,{},NA\n", "a,{},1\n# the end\n"] {
        assert!(!is_noted(meters, &rows.replace("{}", "2027-01-05T10:00:00Z")), "{rows}");
    }
}

#[test]
fn a_draft_asks_whether_a_column_of_nothing_but_na_is_text() {
    let asking = draft("region,kw,pf\nNA,1,?\nNA,NA,1\n");
    let words = ["kw BIGINT", "WITH (null = '?');", "region has no value but NA", "add null = 'NA'"];
    assert!(words.iter().all(|it| asking.contains(it)), "{asking}");
    assert!(draft("region,kw\nEU,1\nEU,NA\n").contains("WITH (null = 'NA')"));
}

/// It has the shape in which a spreadsheet saves any title.
#[test]
fn known_issue_a_lone_row_of_one_word_above_the_header_passes_for_a_title() {
    assert_eq!(read("(meter VARCHAR, feeder VARCHAR)", "spare,\nmeter,feeder\nM1,F1\n").unwrap(), "M1,F1\n");
}

#[test]
fn a_parquet_row_that_is_set_aside_reads_back_as_it_was() {
    use arrow::array::{Date32Array, Float32Array, TimestampSecondArray};
    let table = |more: &str| {
        let formats = "timestamp_format = '%Y-%d-%mT%H:%M:%S', date_format = '%Y-%d-%m'";
        format!("(ts TIMESTAMP, day DATE, kw DOUBLE, n INTEGER) WITH ({formats}{more})")
    };
    let bytes = parquet([
        ("ts", Arc::new(TimestampSecondArray::from(vec![1_799_144_100])) as ArrayRef),
        ("day", Arc::new(Date32Array::from(vec![20_823]))),
        ("kw", Arc::new(Float32Array::from(vec![0.1]))),
        ("n", Arc::new(StringArray::from(vec!["?"]))),
    ]);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &bytes).unwrap();
    let strict = xorcast_table::Table::parse(&format!("CREATE TABLE t {}", table(""))).unwrap();
    let mut reader = strict.read(file.path(), "a").unwrap().setting_bad_rows_aside();
    assert!(reader.by_ref().all(|batch| batch.unwrap().num_rows() == 0));
    let (set_aside, mended) = ([reader.head.clone(), reader.take_bad_rows().csv].concat(), table(", null = '?'"));
    assert_eq!(read(&mended, set_aside).unwrap(), read(&mended, bytes).unwrap());
}

#[test]
fn a_draft_names_every_column_of_every_file_and_keeps_its_quotes() {
    let files = ["\"kw, mean\",meter\n1,a\n", "\"kw, mean\",meter,pf\n1,a,1\n"].map(|text| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        file
    });
    let draft =
        xorcast_table::infer("t", &files.each_ref().map(|it| (it.path().into(), "size=%22q%22/a".into()))).unwrap();
    for words in ["mean\" BIGINT", "\"pf\"", "1,a,\"\"\"q\"\"\""] {
        assert!(draft.contains(words), "{draft}");
    }
}

#[test]
fn a_suggested_key_has_no_column_with_an_empty_cell() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "meter,kvar,note,ts\nM1,,a,2027-01-05 10:00\nM2,,,2027-01-05 10:00\n").unwrap();
    let draft = xorcast_table::infer("t", &[(file.path().into(), "a".into())]).unwrap();
    assert!(draft.contains("PRIMARY KEY (meter, ts)"), "{draft}");
}
