//! Proposes a table for some files. All guessing is here, where a person sees it: each type is one that reads every cell.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::io::Read;
use std::path::{Path, PathBuf};

use arrow::array::{Array, AsArray, StringArray};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use rustc_hash::{FxBuildHasher, FxHashMap};
use xorcast_model::CheckedPath;
use xorcast_model::engine::{EngineError, Result};

use super::column::{Cells, Column, Quoting};
use super::markers::Markers;
use super::number::Numbers;
use super::rows::Span;
use super::{Fault, header, number, origin, text};
use crate::definition::{match_key, quoted};
use crate::{Table, csv_header, excerpt, literal, visible, write_csv_rows};

const ROWS_SHOWN: usize = 5;
/// Of all columns together.
const SPELLINGS_MAX: usize = 1 << 23;
const MARKERS: [&str; 9] = ["NA", "N/A", "n/a", "NaN", "nan", "NULL", "null", "-", "?"];
const TIME_FORMATS: [&str; 8] = [
    "%d/%m/%Y %H:%M",
    "%m/%d/%Y %H:%M",
    "%d/%m/%Y %H:%M:%S",
    "%m/%d/%Y %H:%M:%S",
    "%d.%m.%Y %H:%M",
    "%m.%d.%Y %H:%M",
    "%d.%m.%Y %H:%M:%S",
    "%m.%d.%Y %H:%M:%S",
];
/// By the digits of a time of these years.
const UNIX_FORMATS: [(usize, &str); 4] = [(10, "%s"), (13, "unix_ms"), (16, "unix_us"), (19, "unix_ns")];
/// These have as many digits as Unix seconds.
const TEN_DIGIT_FORMATS: [&str; 2] = ["%Y%m%d%H", "%y%m%d%H%M"];

/// One way to read a column.
struct Candidate {
    sql_type: String,
    option: Option<String>,
    table: Table,
}

impl Candidate {
    fn is_number(&self) -> bool {
        self.table.schema().field(0).data_type().is_numeric()
    }
}

#[derive(Default)]
struct Guess {
    name: String,
    /// Those that have read every cell so far, the narrowest first. It is `None` until there is a value.
    candidates: Option<Vec<Candidate>>,
    markers: Vec<&'static str>,
    /// Then it cannot be in a key.
    has_empty_cell: bool,
    /// A comma in it cannot group thousands.
    has_shown_comma: bool,
    /// Why it is left as text, though a type would read it.
    doubt: Option<String>,
    /// Its Parquet file says so.
    is_typed_as_text: bool,
    /// By the bits of each number, a hash of its text.
    spellings: FxHashMap<u64, u64>,
}

/// A `CREATE TABLE` statement, and then the first rows as it reads them, in a comment.
pub fn infer(name: &str, files: &[(PathBuf, String)]) -> Result<String> {
    let (first, first_name) = files.first().ok_or_else(|| EngineError::Invalid("there are no files".into()))?;
    let mut guesses = columns(first).map_err(|fault| fault.in_file(first_name))?;
    let folders = origin::partition_folders(first_name).filter_map(|folder| folder.split_once('='));
    let folders = folders.map(|(name, _)| match_key(&percent_decode_str(name).decode_utf8_lossy()));
    let folders = folders.filter(|it| guesses.iter().all(|guess| guess.name != *it)).unique().collect_vec();
    guesses.extend(folders.into_iter().map(|name| Guess { name, ..Guess::default() }));
    let spellings_max = SPELLINGS_MAX / guesses.len();
    let as_text = guesses.iter().map(|it| format!("{} VARCHAR", quoted(&it.name))).join(", ");
    let as_text = Table::parse(&format!("CREATE TABLE t ({as_text})"))?;
    let mut unread = BTreeSet::new();
    for (path, name) in files {
        let reader = as_text.read(path, name)?;
        unread.extend(reader.unread_columns.clone());
        for batch in reader {
            let batch = batch?;
            guesses
                .iter_mut()
                .zip(batch.columns())
                .try_for_each(|(guess, cells)| guess.see(cells.as_string(), spellings_max))?;
        }
    }
    rule_out_guesses(&mut guesses);
    let (mut columns, mut options, mut notes) = (Vec::new(), Vec::<String>::new(), Vec::new());
    // A column of nothing else may be an unused channel, or the region NA.
    let unclear = guesses.iter().filter(|it| it.candidates.is_none()).flat_map(|it| &it.markers).collect_vec();
    let mut awaits_markers = false;
    for guess in &guesses {
        let (candidates, name) = (guess.candidates.as_deref().unwrap_or_default(), spelled(&guess.name));
        let clashes = |it: &&Candidate| {
            let key = |option: &String| option.split(' ').next().map(str::to_owned);
            it.option.iter().any(|own| options.iter().any(|other| other != own && key(other) == key(own)))
        };
        let chosen = match Vec::from_iter(candidates.iter().filter(|it| !clashes(it)))[..] {
            [one, other, ..] if one.sql_type == other.sql_type && one.option.is_some() => {
                notes.push(format!(
                    "{name} is a TIMESTAMP with {}, or with {}. Choose one",
                    one.option.iter().format(""),
                    other.option.iter().format("")
                ));
                None
            }
            ref all => all.first().copied(),
        };
        notes.extend(guess.doubt.iter().map(|doubt| format!("{name} is left as text: {doubt}")));
        if guess.candidates.is_none() && !guess.markers.is_empty() {
            let markers = guess.markers.join(" and ");
            notes.push(format!("{name} has no value but {markers}. If that is real text, it must be no null marker"));
        }
        let cuts = chosen.is_some_and(|it| it.table.options.sub_microsecond.is_some());
        notes.extend(cuts.then(|| format!("{name} has fractions of a microsecond, which are cut")));
        options.extend(chosen.and_then(|it| it.option.clone()));
        for marker in guess.markers.iter().filter(|_| chosen.is_some()) {
            let option = format!("null = {}", literal(marker));
            if unclear.contains(&marker) {
                awaits_markers = true;
                notes.push(format!("{marker} in {name} is refused. If it means no value in every column, add {option}. Otherwise make {name} a VARCHAR"));
            } else {
                options.push(option);
            }
        }
        columns.push((name, chosen.map_or("VARCHAR", |it| &it.sql_type)));
    }
    notes.extend(
        unread.iter().map(|it| format!("Only some files have {it:?}. To store it, add it and declare it optional")),
    );
    let of_type = |kind: &str| Vec::from_iter(columns.iter().filter(|it| it.1 == kind).map(|it| it.0.as_str()));
    if let [time, ref others @ ..] = of_type("TIMESTAMP")[..] {
        options.extend((!others.is_empty()).then(|| format!("time_column = {}", literal(time.trim_matches('"')))));
        let with_gaps = Vec::from_iter(guesses.iter().filter(|it| it.has_empty_cell).map(|it| spelled(&it.name)));
        let whole = of_type("VARCHAR").into_iter().filter(|name| with_gaps.iter().all(|it| it != name));
        let key = whole.chain([time]).join(", ");
        notes.push(format!("If that tells every row apart, add PRIMARY KEY ({key}). Times without an offset are UTC, unless you declare time_zone"));
    }
    let with =
        if options.is_empty() { String::new() } else { format!(" WITH ({})", options.iter().unique().format(", ")) };
    let columns = columns.iter().map(|(name, kind)| format!("  {name} {kind}")).join(",\n");
    let statement = format!("CREATE TABLE {} (\n{columns}\n){with};", spelled(name));

    let table = Table::parse(&statement)?;
    let mut shown = csv_header(&table.schema());
    let reader = table.read(first, first_name)?;
    let mut reader = if awaits_markers { reader.setting_bad_rows_aside() } else { reader };
    if let Some(batch) = reader.next().transpose()? {
        write_csv_rows(&batch.slice(0, batch.num_rows().min(ROWS_SHOWN)), &mut shown)?;
    }
    let shown = String::from_utf8_lossy(&shown);
    let remarks = notes.iter().map(String::as_str).chain(["The first rows, as they are read:"]).chain(shown.lines());
    Ok(format!(
        "{statement}\n{}",
        remarks.map(|line| format!("-- {}", String::from_iter(line.chars().map(visible)))).format("\n")
    ))
}

/// An option holds for the whole table, so some can only be judged by all columns.
fn rule_out_guesses(guesses: &mut [Guess]) {
    if !guesses.iter().any(|it| it.has_shown_comma && it.best().is_some()) {
        for guess in guesses.iter_mut().filter(|it| it.best().is_some_and(|it| it.table.options.decimal_mark.is_some()))
        {
            guess.leave_as_text(
                "its commas may group thousands. Declare decimal_mark = ',' or thousands_mark = ','".into(),
            );
        }
    }
    loop {
        let texts = guesses.iter().filter(|it| {
            it.best().is_none() && ((it.candidates.is_some() && it.doubt.is_none()) || it.is_typed_as_text)
        });
        let words = texts.flat_map(|it| it.markers.clone()).collect_vec();
        let shared =
            |guess: &Guess| guess.markers.iter().copied().find(|it| words.contains(it) && guess.best().is_some());
        let Some((marker, guess)) = guesses.iter_mut().find_map(|it| Some((literal(shared(it)?), it))) else { return };
        guess.leave_as_text(format!("it needs null = {marker}, which would also empty that text in another column"));
    }
}

impl Guess {
    fn best(&self) -> Option<&Candidate> {
        self.candidates.as_ref()?.first()
    }

    fn leave_as_text(&mut self, doubt: String) {
        (self.candidates, self.doubt) = (Some(Vec::new()), Some(doubt));
    }

    fn see(&mut self, cells: &StringArray, spellings_max: usize) -> Result<()> {
        let (mut text, mut spans) = (Vec::new(), Vec::with_capacity(cells.len()));
        self.has_empty_cell |= cells.iter().any(|it| it.is_none_or(|it| it.trim().is_empty()));
        for cell in cells.iter().flatten().map(str::trim).filter(|it| !it.is_empty()) {
            if let Some(marker) = MARKERS.into_iter().find(|&it| it == cell) {
                self.markers.extend((!self.markers.contains(&marker)).then_some(marker));
                continue;
            }
            if self.candidates.is_none() {
                self.candidates = Some(candidates_for(&self.name, cell)?);
            }
            spans.push(Span { start: text.len() as u32, end: (text.len() + cell.len()) as u32 });
            text.extend_from_slice(cell.as_bytes());
        }
        let reads_all = |Candidate { table, .. }: &Candidate| {
            let (schema, options) = (table.schema(), &table.options);
            let (field, cells) =
                (schema.field(0), Cells { text: &text, spans: &spans, position: 0, width: 1, quoting: Quoting::Csv });
            let markers = &Markers::new(options, field.data_type());
            Column { cells, field, options, numbers: Numbers::new(options), markers }.convert().is_ok()
        };
        self.candidates.iter_mut().for_each(|candidates| candidates.retain(reads_all));
        let cells = || spans.iter().map(|span| span.of(&text));
        self.has_shown_comma |= number::decimal_mark_shown(cells()) == Some(',');
        if self.best().is_some() && cells().any(is_too_long_for_double) {
            self.candidates.iter_mut().for_each(|candidates| candidates.retain(|it| it.sql_type != "DOUBLE"));
            self.doubt = self.best().is_none().then(|| "a DOUBLE would lose some of its digits".into());
        }
        if self.best().is_some_and(Candidate::is_number)
            && let Some(doubt) =
                cells().find_map(|it| self.doubt_as_number(&String::from_utf8_lossy(it), spellings_max))
        {
            self.leave_as_text(doubt);
        }
        Ok(())
    }

    /// Why a cell that reads as a number may be a name.
    fn doubt_as_number(&mut self, cell: &str, spellings_max: usize) -> Option<String> {
        let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
        let problem = if self.is_typed_as_text {
            "is text in its Parquet file"
        } else if cell.len() > 1 && cell.starts_with('0') && is_digits(cell) {
            "would lose its leading zero"
        } else if cell.split_once(['e', 'E']).is_some_and(|(left, right)| is_digits(left) && is_digits(right)) {
            "may be an ID in hexadecimal"
        } else {
            // Longer ones may differ by less than a float shows.
            let is_short = cell.bytes().filter(u8::is_ascii_digit).count() <= f64::DIGITS as usize;
            let number = cell.replace(',', ".").parse::<f64>().ok().filter(|_| is_short)?.to_bits();
            let spelling = FxBuildHasher.hash_one(cell);
            if self.spellings.len() < spellings_max {
                self.spellings.entry(number).or_insert(spelling);
            }
            self.spellings.get(&number).filter(|&&first| first != spelling)?;
            "would equal another cell that is spelt otherwise. If they are readings, declare their type"
        };
        Some(format!("{} {problem}", excerpt(cell.as_bytes())))
    }
}

/// A long fraction is a float's own, but a long whole part is an ID or a count.
fn is_too_long_for_double(cell: &[u8]) -> bool {
    let whole = cell.iter().take_while(|byte| !b".,eE".contains(byte));
    whole.filter(|byte| byte.is_ascii_digit()).count() > f64::DIGITS as usize
}

/// A column's name and first value rule out some that would read it.
fn candidates_for(name: &str, first: &str) -> Result<Vec<Candidate>> {
    let (last_word, option) =
        (name.rsplit('_').next().unwrap_or(name), |name: &str, value: &str| Some(format!("{name} = '{value}'")));
    let mut kinds = Vec::new();
    if ["ts", "time", "timestamp"].contains(&last_word) {
        let digits = first
            .split('.')
            .next()
            .filter(|whole| !whole.starts_with('0') && whole.bytes().all(|it| it.is_ascii_digit()));
        let unix = UNIX_FORMATS.into_iter().filter(|it| digits.map(str::len) == Some(it.0));
        let dates = TEN_DIGIT_FORMATS.into_iter().filter(|_| digits.map(str::len) == Some(10));
        kinds.extend(
            unix.map(|it| it.1).chain(dates).map(|format| ("TIMESTAMP".to_owned(), option("timestamp_format", format))),
        );
    }
    if last_word != "id" {
        let places = if first.contains(['.', ',']) { 3 } else { 0 };
        let numbers =
            ["BIGINT", "DECIMAL(18, 3)", "DECIMAL(18, 6)", "DOUBLE"].map(str::to_owned).into_iter().skip(places / 3);
        kinds.extend(numbers.clone().map(|kind| (kind, None)));
        kinds.extend(numbers.filter(|it| it != "BIGINT").map(|kind| (kind, option("decimal_mark", ","))));
        let others = [
            (!first.contains(':')).then_some("DATE"),
            Some("TIMESTAMP"),
            Some("TIME"),
            (first.len() > 1).then_some("BOOLEAN"),
        ];
        kinds.extend(others.into_iter().flatten().map(|kind| (kind.to_owned(), None)));
        kinds.push(("TIMESTAMP".to_owned(), option("sub_microsecond", "truncate")));
        let patterns = TIME_FORMATS.into_iter().filter(|_| first.get(..4).is_some_and(|it| it.contains(['/', '.'])));
        kinds.extend(patterns.map(|format| ("TIMESTAMP".to_owned(), option("timestamp_format", format))));
    }
    let candidate = |(sql_type, option): (String, Option<String>)| {
        let with = option.as_ref().map(|it| format!("WITH ({it})")).unwrap_or_default();
        Ok(Candidate { table: Table::parse(&format!("CREATE TABLE t (c {sql_type}) {with}"))?, sql_type, option })
    };
    kinds.into_iter().map(candidate).collect()
}

/// Named by their match keys. A CSV file's header is its first line.
fn columns(path: &Path) -> std::result::Result<Vec<Guess>, Fault> {
    let column = |name: &str, is_typed_as_text| Guess { name: match_key(name), is_typed_as_text, ..Guess::default() };
    let (mut file, mut magic) = (CheckedPath::from(path).open()?, Vec::new());
    file.by_ref().take(4).read_to_end(&mut magic)?;
    let mut columns = if magic == b"PAR1" {
        super::parquet_footer::load(&file)?
            .schema()
            .fields()
            .iter()
            .map(|it| column(it.name(), it.data_type().is_string()))
            .collect()
    } else {
        let mut start = Vec::new();
        text::decode(magic, file, None, None)?
            .text
            .take(crate::limits::DEFINITION_BYTES_MAX as u64)
            .read_to_end(&mut start)?;
        let line = start
            .split(|byte| b"\r\n".contains(byte))
            .find(|it| !it.is_empty() && !it.starts_with(b"#"))
            .unwrap_or_default();
        let line = [line, b"\n"].concat();
        let cells = b"|\t;,".iter().filter_map(|&delimiter| header::row_at(&line, 0, delimiter)).max_by_key(Vec::len);
        Vec::from_iter(cells.iter().flatten().map(|cell| column(&header::cell_key(cell.of(&line)), false)))
    };
    columns.retain(|it| !it.name.is_empty());
    match columns.iter().find(|it| it.name.parse::<f64>().is_ok_and(f64::is_finite)) {
        None if !columns.is_empty() => Ok(columns),
        _ => Err(Fault::whole("its first line does not name its columns")),
    }
}

/// In quotes only if it needs them.
fn spelled(name: &str) -> String {
    let is_plain = !name.starts_with(char::is_numeric)
        && name.bytes().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_');
    let is_read_back = || Table::parse(&format!("CREATE TABLE t ({name} INT)")).is_ok();
    if is_plain && is_read_back() { name.to_owned() } else { quoted(name) }
}
