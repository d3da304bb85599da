//! What `CREATE TABLE` accepts, and its canonical text.

use xorcast_table::Table;

#[test]
fn statements_that_mean_the_same_have_one_text_which_parses_to_itself() {
    let canonical = r#"CREATE TABLE "power" ("index" TIMESTAMP NOT NULL, "Load ""A""" DECIMAL(9, 3), "key" VARCHAR) WITH (null = '?', null = 'it''s', time_zone = 'Europe/Paris', lookup = 'true')"#;
    let typed = "\u{feff}-- a comment\r\ncreate table if not exists Power (Index datetime not null, \
        \"Load \"\"A\"\"\" numeric(9,3) null, key text) with (LOOKUP = true, time_zone = 'Europe/Paris', \
        null = ('it''s', '?', ''), encoding = 'utf8');";
    for text in [typed, canonical] {
        let info = Table::parse(text).unwrap().info();
        assert_eq!((info.name.as_str(), info.definition.as_str(), info.is_lookup), ("power", canonical, true));
    }
}

#[test]
fn every_type_and_option_survives_the_canonical_text() {
    let table = Table::parse(
        "CREATE TABLE t (a BOOLEAN, b TINYINT, c SMALLINT, d INT, e BIGINT, f REAL, g DOUBLE, h DOUBLE PRECISION, \
         i DECIMAL, j DATE, k TIME, l TIMESTAMP, m TIMESTAMP WITH TIME ZONE) WITH (timestamp_format = '%s', \
         date_format = '%d.%m.%Y', time_format = '%H%M', repeated_hour = 'later', decimal_mark = ',', \
         thousands_mark = '''', delimiter = '\\t', encoding = 'latin1', require_line_end = true, time_column = 'M', \
         skipped_hour = 'filler', series = ('b', 'C'), sub_microsecond = 'round', timestamp_columns = ('Day', 'At'), \
         interval_end_seconds = 900, header = false, comment = '#', footer = ('It''s', 'Total'))",
    )
    .unwrap();
    let again = Table::parse(table.definition()).unwrap();
    assert_eq!(format!("{again:?}"), format!("{table:?}"));
    assert_eq!(table.time_column(), Some(12));
}

#[test]
fn a_definition_that_0_3_0_stored_keeps_its_text() {
    let stored = "CREATE TABLE \"t\" (\"ts\" TIMESTAMP) WITH (null = '-999', null = '?', timestamp_format = '%s', \
        date_format = '%d.%m.%Y', time_format = '%H%M', time_zone = 'US/Eastern', repeated_hour = 'earlier', \
        decimal_mark = ',', thousands_mark = '''', delimiter = ';', encoding = 'windows-1252', window_seconds = '60', \
        require_line_end = 'true', lookup = 'true', time_column = 'ts')";
    assert_eq!(Table::parse(stored).unwrap().definition(), stored);
}

#[test]
fn the_only_timestamp_is_the_time_column() {
    let time_column = |columns| Table::parse(&format!("CREATE TABLE t ({columns})")).unwrap().time_column();
    assert_eq!(time_column("a INT, b TIMESTAMP"), Some(1));
    assert_eq!(time_column("a TIMESTAMP, b TIMESTAMP"), None);
}

#[test]
fn what_cannot_be_honoured_is_refused() {
    let chain = format!("t (a INT DEFAULT 1{})", "+(1)".repeat(15_000));
    let nested = format!("t (a INT DEFAULT {}1{})", "(".repeat(20_000), ")".repeat(20_000));
    let nested_type = format!("t (a {}INT{})", "Nullable(".repeat(5_000), ")".repeat(5_000));
    let long = format!("t (a INT) -- {}", "x".repeat(70_000));
    for (rest, words) in [
        ("t (a INT, \"A\" INT)", "declared twice"),
        ("t ()", "1 to 1000 columns"),
        ("s.t (a INT)", "a table's name"),
        ("\"../t\" (a INT)", "a table's name"),
        ("t (a BLOB)", "type \"BLOB\" is not supported"),
        ("t (a TIMESTAMP(9))", "is not supported"),
        ("t (a DECIMAL(40, 2))", "from 1 to 38"),
        ("t (a INT PRIMARY KEY)", "needs one TIMESTAMP column"),
        ("t (a INT PRIMARY KEY) WITH (lookup = true)", "takes no PRIMARY KEY"),
        ("t (ts TIMESTAMP, a INT, PRIMARY KEY (a))", "must include the time column \"ts\""),
        ("t (ts TIMESTAMP, PRIMARY KEY (ts, b))", "there is no column \"b\""),
        ("t (ts TIMESTAMP, PRIMARY KEY (ts, ts))", "a column twice"),
        ("t (ts TIMESTAMP PRIMARY KEY, PRIMARY KEY (ts))", "one PRIMARY KEY at most"),
        ("t (ts TIMESTAMP, a INT, PRIMARY KEY (ts, a)) WITH (optional = 'a')", "cannot be in the PRIMARY KEY"),
        ("t (ts TIMESTAMP PRIMARY KEY) WITH (version_column = 'ts')", "cannot be in the PRIMARY KEY"),
        ("t (ts TIMESTAMP, a INT) WITH (version_column = 'a')", "needs a PRIMARY KEY"),
        ("t (a INT) WITH (equal_files = 'drop')", "expected 'count'"),
        ("t (a INT, UNIQUE (a))", "would not be enforced"),
        ("t (a INT) AS SELECT 1", "only columns and WITH"),
        ("t (a INT); DROP TABLE t", "one CREATE TABLE"),
        ("t (a INT) WITH (nul = '?')", "the options are null,"),
        ("t (a INT) WITH (time_zone = 'Paris')", "such as 'Europe/Paris'"),
        ("t (a INT) WITH (timestamp_format = 'dd/MM/yyyy')", "expected a pattern"),
        ("t (a INT) WITH (timestamp_format = '%F %T %Z')", "%Z is ambiguous"),
        ("t (a INT) WITH (thousands_mark = '.')", "same as decimal_mark"),
        ("t (a INT) WITH (time_column = 'a')", "no TIMESTAMP column"),
        ("t (a INT) WITH (header = 'no')", "expected 'none' or 'ignored'"),
        ("t (a INT) WITH (series = 'b')", "there is no column \"b\""),
        ("t (a INT) WITH (interval_end_seconds = 900)", "need one TIMESTAMP column"),
        ("t (a TIMESTAMP) WITH (timestamp_columns = 'date')", "the date's column and the time's"),
        ("t (a INT) WITH (require_line_end = true, trust_last_line = true)", "contradict"),
        ("t (a INT", "table definition: expected ',' or ')'"),
        (&chain, "over the limit of 64 words"),
        (&nested, "table definition"),
        (&nested_type, "table definition"),
        (&long, "limit of 64 KiB"),
    ] {
        let message = Table::parse(&format!("CREATE TABLE {rest}")).unwrap_err().to_string();
        assert!(message.contains(words), "{message:?} lacks {words:?}");
    }
}
