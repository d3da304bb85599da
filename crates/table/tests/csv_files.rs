//! CSV as people save it gives the same rows as a clean file, or a refusal that says where and why.

mod common;

use std::io::Write;

use common::{assert_refused, read};
use proptest::prelude::*;
use xorcast_table::Table;
use xorcast_table::limits::{FILE_BYTES_MAX, ROW_BYTES_MAX};

const TABLE: &str = "(meter_id VARCHAR NOT NULL, kw DECIMAL(9, 3))";
const CLEAN: &str = "meter_id,kw\nA,1.5\nCafé,\n";
const ROWS: &str = "A,1.500\nCafé,\n";

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

fn many_rows(count: usize) -> String {
    (0..count).map(|row| format!("M{row:06},{}.125\n", row % 1000)).collect()
}

#[test]
fn other_spellings_give_the_same_rows() {
    for text in [
        CLEAN,
        "\u{feff}meter_id,kw\r\nA,1.5\r\nCafé,\r\n\r\n",
        "meter_id,kw\rA,1.5\rCafé,\r",
        "meter_id;kw\nA;1.5\nCafé;\n",
        "sep=;\nmeter_id;kw\nA;1,5\nCafé;\n",
        "meter_id\tkw\nA\t1.5\nCafé\t\n",
        "kw|meter_id\n1.5|A\n|Café",
        "KW,note,Meter ID\n1.5,\"x,\ny\",A\n,5\" pipe,Café\n",
        ",meter_id,kw\n0,A,1.5\n1,Café,\n",
        "\"meter_id\",\"kw\"\n\"A\",\"1.5\"\n\"Café\",\"\"\n",
        "meter_id, kw\n A , 1.5\n \"Café\", \n",
        "\"Load, north\nMeridian,\n\nmeter_id,kw\n\nA,1.5\n,\n  \nCafé,\n,,,\n",
        "meter_id,kw,\nA,1.5\nCafé,\n",
        "meter_id,kw\nA,1.5\n\u{feff}meter_id,kw\nCafé,\n",
    ] {
        assert_eq!(read(TABLE, text).as_deref(), Ok(ROWS), "{text:?}");
    }
    assert_eq!(read(TABLE, "meter_id,kw").as_deref(), Ok(""));
    assert_eq!(read(TABLE, "meter_id,kw\r\n").as_deref(), Ok(""));
}

#[test]
fn compression_and_encodings_give_the_same_rows() {
    let (head, tail) = CLEAN.split_at(15);
    let zstd = |text: &str| zstd::encode_all(text.as_bytes(), 1).unwrap();
    let utf16 = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [gzip(CLEAN), [gzip(head), gzip(tail)].concat(), [zstd(head), zstd(tail)].concat(), utf16] {
        assert_eq!(read(TABLE, bytes).as_deref(), Ok(ROWS));
    }
    let latin = b"meter_id,kw\nA,1.5\nCaf\xe9,\n";
    assert_refused(TABLE, latin, "in, line 3, column \"meter_id\": \"Caf\u{fffd}\" is not UTF-8; declare");
    assert_eq!(read(&format!("{TABLE} WITH (encoding = 'windows-1252')"), latin).as_deref(), Ok(ROWS));
}

#[test]
fn a_refusal_names_the_first_bad_line_and_its_column() {
    let message = r#"in, line 5, column "kw": "1.2345" has more decimal places than DECIMAL(9, 3) holds; declare a DECIMAL with more, or DOUBLE"#;
    assert_eq!(read(TABLE, "Title\nmeter_id,kw\n\"two\nlines\",1\nA,1.2345\n,1\nB\n").unwrap_err(), message);
    for end in ["\n", "\r\n", "\r"] {
        let text = format!("meter_id,kw\n{},1\n", many_rows(50_000)).replace('\n', end);
        assert_refused(TABLE, text, "in, line 50002, column \"meter_id\": the value is missing");
    }
}

#[test]
fn what_is_not_this_table_is_refused() {
    for (text, words) in [
        ("", "it is empty"),
        ("\n\n", "it is empty"),
        ("A,1.5\nB,2\n", "it is not a table with a header"),
        ("<html>\n<body>502</body>\n", "it is not a table with a header"),
        ("\u{7f}ELF\0\0\0", "it is not a table in CSV"),
        ("PK\u{3}\u{4}", "spreadsheet or a zip"),
        ("meter_id,kwh\n", "line 1: no column is named \"kw\""),
        ("meter_id,kw,KW\n", "two columns are named \"kw\""),
        ("A,1\nmeter_id,kw\nB,2\n", "line 1: a row of data stands above the header"),
        ("meter_id,kw\nA,1\nB,1,5\n", "line 3: the header has 2 cells and this row 3"),
        ("meter_id,kw\nA,1\n7,5,\n", "line 3: the header has 2 cells and this row 3"),
        ("meter_id,kw\n\"A\"B,1\n", "stray quote"),
        ("meter_id,kw\nA\0\0,1\n", "zero byte"),
    ] {
        assert_refused(TABLE, text, words);
    }
}

#[test]
fn a_row_of_units_is_named_as_the_cause() {
    assert_refused(TABLE, "meter_id,kw,volts\n,kW,V\nA,1,240\n", "if this row gives units, remove it");
}

#[test]
fn a_spreadsheets_total_is_refused_but_a_channel_called_total_is_not() {
    assert_refused(TABLE, "meter_id,site,kw\nA,x,1\nB,y,2\nTotal,,3\n", "line 4: the last row looks like a total");
    assert!(read(TABLE, "meter_id,site,kw\nTotal,,1\nB,y,2\nTotal,,3\n").is_ok());
}

#[test]
fn a_footer_is_skipped_once_it_is_declared() {
    let declared = format!("{TABLE} WITH (footer = ('Exported by', 'Total'))");
    for footer in [",\nExported by the app,\n", "Exported by the app", "\n\"Exported by us, today\",x\nPage,1 of 1\n"] {
        assert_refused(TABLE, format!("{CLEAN}{footer}"), "declare footer = 'Exported by'");
        assert_eq!(read(&declared, format!("{CLEAN}{footer}")).as_deref(), Ok(ROWS));
    }
    assert_eq!(read(&declared, CLEAN).as_deref(), Ok(ROWS));
    assert_eq!(read(&declared, format!("{CLEAN}Total,1.5 kW\n").repeat(2)), Ok(ROWS.repeat(2)));
    assert_refused(&declared, format!("{CLEAN}Total,1.5 kW\nB,2\n"), "line 5: a row of data stands below the footer");
    assert_refused(&declared, format!("{CLEAN}Total\n{}", "more\n".repeat(100)), "limit of 100 lines");
    assert!(!read(TABLE, "meter_id,kw\nM1,1\nM2\n").unwrap_err().contains("footer"));
}

#[test]
fn comments_are_skipped_once_they_are_declared() {
    let (text, declared) = ("meter_id,kw\nA,1.5\n# restart, 7\n#\nCafé,\n", format!("{TABLE} WITH (comment = '#')"));
    assert_refused(TABLE, text.replace(", 7", ", at 7"), "declare comment = '#'");
    assert_eq!(read(&declared, format!("#B,2\n{text}")).as_deref(), Ok(ROWS));
    assert_refused(&declared, "meter_id,kw\nA,1\n# a,\"b\nB,2\nC\",3\n", "line 3");
    assert_eq!(read(TABLE, "#7\nmeter_id,kw\n#7,1\n").as_deref(), Ok("#7,1.000\n"));
}

#[test]
fn what_stands_above_the_header_may_come_again_with_it() {
    for title in ["Load report\n", "Site,North\n"] {
        assert_eq!(read(TABLE, format!("{title}{CLEAN}").repeat(2)), Ok(ROWS.repeat(2)));
    }
    let block = |kind: &str, kw: &str| format!("#group,true,false\n#datatype,string,{kind}\n,meter_id,kw\n,A,{kw}\n\n");
    assert_eq!(read(TABLE, block("double", "1.5") + &block("long", "2")).as_deref(), Ok("A,1.500\nA,2.000\n"));
}

#[test]
fn columns_are_taken_by_position_where_that_is_declared() {
    let [none, ignored] = ["none", "ignored"].map(|header| format!("{TABLE} WITH (header = '{header}')"));
    assert_refused(TABLE, "A,1.5\n", "declare header = 'none'");
    for text in ["A,1.5\nCafé,\n", "\nA;1.5;\rCafé;;\r", "A\t1,500e0\nCafé\t\n".replace(',', ".").as_str(), CLEAN] {
        assert_eq!(read(&none, text).as_deref(), Ok(ROWS), "{text:?}");
    }
    assert_eq!(read(&none, "A,\nB,1\n").as_deref(), Ok("A,\nB,1.000\n"));
    assert_eq!(read(&none, "kw,meter_id\n1,2\n").as_deref(), Ok("2,1.000\n"));
    assert_refused(&none, "A;1,5\n", "declare delimiter");
    assert_refused(&none, "Load report,\nA,1\n", "if it is a title, declare comment");
    assert_refused(&none, "A,1,5\n", "does not have 2 cells");
    assert_refused(&none, "A,1\nB,x\n", "line 2, column \"kw\"");

    assert_refused("(v VARCHAR)", "v,v\n", "declare header = 'ignored'");
    assert_eq!(read(&ignored, "Title,\nv,v\nA,1.5\nv,v\nCafé,\n").as_deref(), Ok(ROWS));
    assert_refused(&ignored, "A,1.5\nB,2\n", "it is a row of data");
}

#[test]
fn an_empty_last_cell_with_no_line_end_is_refused_only_where_it_suggests_a_cut() {
    assert_eq!(read(TABLE, "meter_id,kw,remark\nA,1.5,checked\nCafé,,").as_deref(), Ok(ROWS));
    assert_refused(TABLE, format!("meter_id,kw,flag\n{}A,1,", "A,1,ok\n".repeat(5)), "trust_last_line = true");
    assert_refused(TABLE, CLEAN.trim_end(), "trust_last_line = true");
    assert_eq!(read(&format!("{TABLE} WITH (trust_last_line = true)"), CLEAN.trim_end()).as_deref(), Ok(ROWS));
}

#[test]
fn a_file_cut_anywhere_inside_a_line_is_refused() {
    let text = format!("meter_id,kw\n{}", many_rows(40_000));
    // The second range lies around the end of the reader's first block.
    for cut in (200..240).chain((256 << 10) - 20..(256 << 10) + 20) {
        let is_between_lines = text[cut - 1..=cut].contains('\n');
        match read(TABLE, &text[..cut]) {
            Ok(_) => assert!(is_between_lines, "{cut}"),
            Err(message) => assert!(!is_between_lines && message.contains("cut short"), "{cut}: {message}"),
        }
    }
    assert_refused(TABLE, "meter_id,kw\nA,1\n\"B,2\n", "line 3: a quote is never closed");
    assert_refused(&format!("{TABLE} WITH (require_line_end = true)"), "meter_id,kw\nA,1", "cut short");
}

#[test]
fn a_compressed_file_cut_anywhere_is_refused() {
    for bytes in [gzip(CLEAN), zstd::encode_all(CLEAN.as_bytes(), 1).unwrap()] {
        (4..bytes.len()).for_each(|cut| assert_refused(TABLE, &bytes[..cut], "cut short or damaged"));
    }
}

#[test]
fn limits_hold_exactly() {
    let with_row = |bytes: usize| format!("meter_id,kw\nA,1\n{},1\n{}", "x".repeat(bytes - 2), many_rows(1000));
    assert_eq!(read(TABLE, with_row(ROW_BYTES_MAX)).unwrap().lines().count(), 1002);
    assert_refused(TABLE, with_row(ROW_BYTES_MAX + 1), "line 3: a row is over the limit of 1 MiB");
    assert_refused(TABLE, gzip(&"x".repeat(8 << 20)), "over the limit of 1 MiB");
    assert!(read(TABLE, "title\n".repeat(99) + CLEAN).is_ok());
    assert_refused(TABLE, "title\n".repeat(100) + CLEAN, "not a table with a header");

    let sparse = tempfile::NamedTempFile::new().unwrap();
    sparse.as_file().set_len(FILE_BYTES_MAX + 1).unwrap();
    let error = Table::parse("CREATE TABLE t (a INT)").unwrap().read(sparse.path(), "in").err().unwrap();
    assert!(error.to_string().contains("limit of 64 GiB"));
}

#[test]
fn a_line_end_inside_a_cell_sets_no_row_apart() {
    let rows = "x,\"\n\"\nwords only,\n";
    assert_eq!(read("(a VARCHAR, b VARCHAR)", format!("a,b\n{rows}")).as_deref(), Ok(rows));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_text_that_the_csv_crate_writes_reads_back(
        rows in prop::collection::vec(("[ -~é\r\n\t]{0,40}x", "[\",;\n ab]{0,20}"), 1..40),
        delimiter in prop::sample::select(b",;\t|".to_vec()),
        quotes_all: bool,
        copies in prop::sample::select(vec![1, 500]),
    ) {
        let write = |builder: &mut csv::WriterBuilder, rows: &[(String, String)]| {
            let mut writer = builder.from_writer(Vec::new());
            rows.iter().try_for_each(|(a, b)| writer.write_record([a, b])).unwrap();
            String::from_utf8(writer.into_inner().unwrap()).unwrap()
        };
        let style = if quotes_all { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
        let text = |rows: &[_]| write(csv::WriterBuilder::new().delimiter(delimiter).quote_style(style), rows);
        let read = |text: String| read("(a VARCHAR, b VARCHAR)", format!("a{}b\n{text}", char::from(delimiter)));
        // Only if the same bytes are also rows of two cells with ditto marks or inches may they be refused.
        let is_refused_as_rows = |row: &(String, String)| {
            let text = text(std::slice::from_ref(row));
            let lines = Vec::from_iter(text.trim_end_matches('\n').split(['\r', '\n']));
            let may_be_row = |line: &str| line.contains(char::from(delimiter)) && line.matches('"').count() % 2 == 1;
            let are_rows = lines.len() > 1 && may_be_row(lines[0]) && may_be_row(lines[lines.len() - 1]);
            are_rows && read(text.clone()).is_err_and(|message| message.contains("look like rows"))
        };
        let rows = Vec::from_iter(rows.into_iter().filter(|row| !is_refused_as_rows(row)));
        let expected = write(&mut csv::WriterBuilder::new(), &rows).repeat(copies);
        prop_assert!(read(text(&rows).repeat(copies)) == Ok(expected));
    }

    #[test]
    fn no_bytes_cause_a_panic(cells in prop::collection::vec("[-0-9.,:eTZ \"\r\n\0é]{0,24}", 0..12)) {
        for kind in ["VARCHAR", "DECIMAL(38, 20)", "TINYINT", "REAL", "TIMESTAMP", "DATE", "TIME", "BOOLEAN"] {
            let outcome = read(&format!("(a {kind})"), format!("a\n{}", cells.join("\n")));
            prop_assert!(outcome.err().is_none_or(|message| message.starts_with("in")));
        }
    }
}

#[test]
fn a_byte_order_mark_goes_before_the_declared_encoding() {
    let table = format!("{TABLE} WITH (encoding = 'windows-1252')");
    assert_eq!(read(&table, format!("\u{feff}{CLEAN}")).as_deref(), Ok(ROWS));
    assert_eq!(read(&table, gzip(&format!("\u{feff}{CLEAN}"))).as_deref(), Ok(ROWS));
}

#[test]
fn bytes_that_the_encoding_lacks_are_refused() {
    assert_refused(&format!("{TABLE} WITH (encoding = 'shift_jis')"), b"meter_id,kw\nA\xfd,1\n", "not Shift_JIS");
    let wide: Vec<u8> = "\u{feff}kw,meter_id\n1,North\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_refused(TABLE, &wide[..wide.len() - 3], "not UTF-16LE");
}

#[test]
fn compressed_files_are_judged_by_their_own_end_marks() {
    assert_eq!(read(TABLE, [gzip(CLEAN), vec![0; 20_000]].concat()).as_deref(), Ok(ROWS));
    assert_refused(TABLE, [gzip(CLEAN), vec![0; 512], gzip(CLEAN)].concat(), "damaged");
    assert_eq!(read(TABLE, gzip(CLEAN.trim_end())).as_deref(), Ok(ROWS));
    let frame = zstd::encode_all(CLEAN.as_bytes(), 1).unwrap();
    let announcement = [&b"\x50\x2a\x4d\x18\x04\0\0\0"[..], &(frame.len() as u32).to_le_bytes()].concat();
    assert_eq!(read(TABLE, [&announcement[..], &frame].concat()).as_deref(), Ok(ROWS));
    assert_refused(TABLE, [&announcement[..], &frame, &announcement].concat(), "cut short");
    assert_refused(TABLE, b"\x28\xb5\x2f\xfd\0\xa8\x09\0\0x", "compress it without --long");
}

#[test]
fn a_comma_after_four_digits_is_a_decimal_mark() {
    assert_eq!(read(TABLE, "meter_id;kw\nA;12345,678\n").as_deref(), Ok("A,12345.678\n"));
}

#[test]
fn a_file_is_examined_for_unread_columns_and_an_open_last_line() {
    let examine = |options: &str, bytes: &[u8]| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        Table::parse(&format!("CREATE TABLE t {TABLE} {options}")).unwrap().examine(file.path(), "in").unwrap()
    };
    assert_eq!(examine("", b",meter_id,Power Factor,kw\n0,A,1,2\n").unread_columns, ["power_factor"]);
    let open = "meter_id,kw\nA,1\nB,9";
    assert_eq!(examine("", open.as_bytes()).open_last_line.as_deref(), Some("line 3"));
    assert_eq!(examine("", b"meter_id,kw,\nA,1\nB,9").open_last_line.as_deref(), Some("line 3"));
    assert_eq!(examine("WITH (trust_last_line = true)", open.as_bytes()).open_last_line, None);
    for whole in [&gzip(open)[..], b"meter_id,kw\nB,\"9\"", b"meter_id,kw,note\nB,9,x", b"meter_id,kw"] {
        assert_eq!(examine("", whole).open_last_line, None);
    }
}

#[test]
fn row_names_without_a_heading_do_not_shift_the_columns() {
    let table = "(meter VARCHAR, kw DOUBLE, note VARCHAR)";
    for text in [
        "\"meter\",\"kw\",\"note\"\n\"1\",1001,5,\n\"2\",1002,6,\n",
        "\"meter\"\t\"kw\"\t\"note\"\n\"north\"\t1001\t5\t\n",
        "meter,kw,note\n3,1001,5,\n7,1002,6,\n",
    ] {
        assert_refused(table, text, "line 2: the rows have one cell more than the header");
    }
    for (text, rows) in [("3,5,ok,\n7,6,,\n", "3,5.0,ok\n7,6.0,\n"), ("3,5,,\n3,6,,\n", "3,5.0,\n3,6.0,\n")] {
        assert_eq!(read(table, format!("meter,kw,note\n{text}")).as_deref(), Ok(rows));
    }
}

#[test]
fn unix_times_are_no_row_names_if_they_repeat_or_the_table_says_so() {
    let table = |more| format!("(ts TIMESTAMP, kw DOUBLE, kvar DOUBLE) WITH (timestamp_format = '%s'{more})");
    let (text, row) = ("ts,kw,kvar\n1799143200,17.2,5.5,\n", "2027-01-05T10:00:00Z,17.2,5.5\n");
    assert_eq!(read(&table(", trailing_delimiter = true"), text).as_deref(), Ok(row));
    assert_eq!(read(&table(""), format!("{text}1799143200,17.2,5.5,\n")), Ok(row.repeat(2)));
    assert_refused(&table(""), text, "declare trailing_delimiter = true");
}

#[test]
fn row_names_that_are_words_without_quotes_do_not_shift_the_columns() {
    for (table, text) in [
        ("(meter VARCHAR, kw DOUBLE, note VARCHAR)", "meter,kw,note\nnorth,1001,5,\nsouth,1002,6.5,\n"),
        ("(meter VARCHAR, kw DOUBLE, note VARCHAR)", "meter,kw,note\nnorth,M1,5,\n"),
        ("(meter VARCHAR, kw DOUBLE, kvar DOUBLE)", "meter\tkw\tkvar\nnorth\t1001\t5.5\t\n"),
        ("(meter VARCHAR, feeder VARCHAR)", "meter,feeder,note\n007,M1,F1,\n1900012345678,M2,F2,\n"),
        ("(kvar DOUBLE)", "kw,kvar,note\nnorth,1.5,0.3,\n"),
    ] {
        assert_refused(table, text, "line 2: the rows have one cell more than the header");
    }
}

#[test]
fn rows_may_end_in_a_delimiter_if_their_values_show_where_they_belong() {
    for (table, header, rows) in [
        ("(meter VARCHAR, day DATE, kwh INT)", "meter,day,kwh", "A,2027-01-05,7\n"),
        ("(day DATE, meter VARCHAR, kwh INT)", "day,meter,kwh", "2027-01-05,A,7\n"),
        ("(meter VARCHAR, kw DOUBLE)", "meter,kw", "A,1.5\nA,2.0\n"),
        ("(feeder VARCHAR, meter VARCHAR)", "feeder,meter", "F1,M1\nF1,M2\n"),
    ] {
        assert_eq!(read(table, format!("{header}\n{}", rows.replace('\n', ",\n"))).as_deref(), Ok(rows));
    }
}

/// R writes the first for a row named `north`, with the meter 1001 and no reading.
#[test]
fn rows_that_fit_with_row_names_and_without_are_refused_until_the_table_says_which() {
    for (table, header, rows) in [
        ("(meter VARCHAR, kw INT)", "meter,kw", "north,1001\n"),
        ("(meter VARCHAR, kw DOUBLE, kvar DOUBLE)", "meter,kw,kvar", "A,1.5,0.3\nB,2.0,0.1\n"),
        ("(meter VARCHAR, feeder VARCHAR, kva INT)", "meter,feeder,kva", "M1,F1,\nM2,F1,\n"),
        ("(meter VARCHAR, since DATE, until DATE)", "meter,since,until", "A,2027-01-05,2027-01-06\n"),
        ("(since DATE, until DATE)", "since,until", "2027-01-05,2027-01-06\n"),
        ("(meter VARCHAR, kw DOUBLE)", "meter,kw", "A,1.5\nCafé,\n"),
    ] {
        let text = format!("{header}\n{}", rows.replace('\n', ",\n"));
        assert_refused(table, &text, "declare trailing_delimiter = true");
        assert_eq!(read(&format!("{table} WITH (trailing_delimiter = true)"), text).as_deref(), Ok(rows));
    }
}

#[test]
fn a_delimiter_at_the_end_of_each_line_hides_no_decimal_comma() {
    assert_refused(TABLE, "meter_id,kw,\nA,1,5,\nA,2,5,\n", "needs quotes");
    assert_eq!(read(TABLE, "meter_id,kw,\nA,1,a note\nB,2,\n").as_deref(), Ok("A,1.000\nB,2.000\n"));
}

#[test]
fn a_batch_is_bounded_by_the_cells_that_it_makes_and_not_by_its_text() {
    let names = Vec::from_iter((0..900).map(|it| format!("c{it}")));
    let columns = format!("meter_id VARCHAR, kw DECIMAL(9, 3), {} VARCHAR", names.join(" VARCHAR, "));
    let padded = Table::parse(&format!("CREATE TABLE t ({columns}) WITH (short_rows = 'pad')")).unwrap();
    let widen = |table: Table, name: &String| {
        let statement = format!("ALTER TABLE t ADD COLUMN {name} VARCHAR");
        xorcast_table::Alteration::parse(&statement).unwrap().apply(&table).unwrap()
    };
    let widened = names[..200].iter().fold(Table::parse(&format!("CREATE TABLE t {TABLE}")).unwrap(), widen);
    for (table, header) in [(padded, format!("meter_id,kw,{}", names.join(","))), (widened, "meter_id,kw".into())] {
        let (file, rows, mut read) = (tempfile::NamedTempFile::new().unwrap(), many_rows(30_000), Vec::new());
        std::fs::write(&file, format!("{header}\n{rows}")).unwrap();
        for batch in table.read(file.path(), "in").unwrap().map(Result::unwrap) {
            assert!(batch.num_rows() * batch.num_columns() < 1 << 20, "{} rows", batch.num_rows());
            xorcast_table::write_csv_rows(&batch.project(&[0, 1]).unwrap(), &mut read).unwrap();
        }
        assert!(read == rows.as_bytes());
    }
}

#[test]
fn later_batches_of_a_block_settle_its_marks() {
    let names = Vec::from_iter((0..900).map(|it| format!("c{it}")));
    for (kind, doubtful, telling, first) in
        [("DECIMAL(9, 3)", "109,310", "0,5", "A,109.310"), ("INT", "12.000", "12.000;0.5", "A,12")]
    {
        let columns = format!("meter_id VARCHAR, kw {kind}, {} VARCHAR", names.join(" VARCHAR, "));
        let rows = format!("A;{doubtful}\n").repeat(2_000);
        let read_with = |last: &str| {
            let text = format!("meter_id;kw;{}\n{rows}A;{last}\n", names.join(";"));
            read(&format!("({columns}) WITH (short_rows = 'pad')"), &text)
        };
        let all = read_with(telling).unwrap();
        assert!(all.starts_with(&format!("{first},")) && all.lines().count() == 2_001);
        assert!(read_with(doubtful).unwrap_err().contains("decimal_mark"));
    }
}
