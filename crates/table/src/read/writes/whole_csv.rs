//! A message of CSV travels whole, as the one value of a JSON object. Only its table can say which lines are rows.

use std::io::Cursor;

use arrow::datatypes::DataType;
use bytes::Bytes;
use encoding_rs::mem::{decode_latin1, encode_latin1_lossy, is_str_latin1};
use serde::{Deserialize, Serialize};
use xorcast_model::engine::Result;

use super::message::filled_lines;
use super::records::Records;
use crate::Table;
use crate::definition::match_key;
use crate::options::Headless;
use crate::read::csv::CsvFile;
use crate::read::origin::{self, Origin};
use crate::read::{BadRows, Fault, number, rows, text, thousands};

#[derive(Serialize, Deserialize)]
enum Wrapped {
    #[serde(rename = "xorcast.csv")]
    Text(String),
    /// It is not UTF-8, so each character stands for one byte.
    #[serde(rename = "xorcast.csv_bytes")]
    Bytes(String),
}

pub fn wrap(message: &[u8]) -> String {
    let wrapped = match str::from_utf8(message) {
        Ok(text) => Wrapped::Text(text.into()),
        Err(_) => Wrapped::Bytes(decode_latin1(message).into()),
    };
    serde_json::to_string(&wrapped).expect("any text can be JSON")
}

pub fn unwrap(object: &[u8]) -> Option<Bytes> {
    object.strip_prefix(b"{\"xorcast.csv")?;
    match serde_json::from_slice(object).ok()? {
        Wrapped::Text(text) => Some(text.into()),
        Wrapped::Bytes(text) => is_str_latin1(&text).then(|| encode_latin1_lossy(&text).into_owned().into()),
    }
}

/// As in a file, a fault of the whole refuses every row. `number` is the message's place in its write.
pub fn cut(records: &mut Records, message: &Bytes, number: u64) -> Result<()> {
    let (names, cells) = match read(records.table, message) {
        Ok(rows) => rows,
        Err(fault) => {
            let (problem, rows) = (fault.in_file("the message"), filled_lines(message).count().max(2) - 1);
            (0..rows).for_each(|_| records.refuse(number, &problem));
            return Ok(());
        }
    };
    let mut cells = cells.split_inclusive(|&byte| byte == 0).map(|cell| &cell[..cell.len() - 1]).peekable();
    while cells.peek().is_some() {
        let mut is_text = true;
        for (name, cell) in names.iter().zip(&mut cells).filter(|(name, _)| !name.is_empty()) {
            let Some(column) = records.column(name) else { continue };
            is_text &= str::from_utf8(cell).map(|cell| records.set_word(column, cell)).is_ok();
        }
        // The message has been judged as a file.
        records.trust_points();
        match is_text {
            true => records.keep(number)?,
            false => records.refuse(number, "a row of the message has bytes that its encoding lacks; check encoding"),
        }
    }
    Ok(())
}

/// The names of its columns, and the cells of its rows with a zero byte after each.
fn read(table: &Table, message: &Bytes) -> std::result::Result<(Vec<String>, Vec<u8>), Fault> {
    let mut table = table.clone();
    let schema = table.schema();
    let may_lack =
        schema.fields().iter().enumerate().filter(|(at, it)| table.takes_null(it) && table.time_column() != Some(*at));
    table.options.optional = may_lack.map(|(_, field)| match_key(field.name())).collect();
    table.options.requires_line_end = false;
    // Local times are settled later, where one in doubt costs only its row.
    table.options.time_zone = None;
    // UTF-8 with commas and a header is taken whatever the table's files are like.
    table.options.encoding.take_if(|_| str::from_utf8(message).is_ok() && !message.contains(&0));
    let mut named = table.clone();
    named.options.header = None;
    let by_names = open(&named, message).or_else(|_| {
        named.options.delimiter = Some(b',');
        open(&named, message)
    });
    // A header is ignored only if it has no column in another's place.
    let order = origin::keys_in_order(&table);
    let is_in_place = |(at, key): (usize, &String)| !order.contains(key) || order.get(at) == Some(key);
    let ignores_header = table.options.header == Some(Headless::Ignored);
    let mut file = match by_names {
        Ok(file) if ignores_header && file.header.keys.iter().enumerate().all(is_in_place) => {
            open(&table, message).unwrap_or(file)
        }
        Ok(file) => file,
        Err(_) => open(&table, message)?,
    };
    if let Some(problem) = table.misspelling_in_file(&[], file.has_unnamed_values(), &file.header.origins) {
        return Err(Fault::whole(problem));
    }
    let (mut cells, is_padded, is_decoded) = (Vec::new(), file.header.is_padded, str::from_utf8(message).is_err());
    let mut keep = |cell: &[u8]| {
        let is_garbled = is_decoded && memchr::memmem::find(cell, "\u{fffd}".as_bytes()).is_some();
        cells.extend(match cell {
            _ if is_garbled => &[u8::MAX][..],
            _ if rows::between_quotes(cell).is_some_and(<[u8]>::is_empty) => &[],
            _ if is_padded => cell.trim_ascii(),
            _ => cell,
        });
        cells.push(0);
    };
    file.gives_any_last_row = true;
    while file.next_batch_showing(Some(&mut BadRows::default()), Some(&mut keep))?.is_some() {}
    if table.options.decimal_mark.is_none() && table.options.thousands_mark.is_none() {
        exchange_marks(&table, &file, &mut cells);
    }
    let mut names = if file.header.headless.is_some() { order } else { file.header.keys };
    if let Some(time) = table.time_column().filter(|&it| matches!(file.header.origins[it], Origin::DateAndTime(..))) {
        // As in a file, the date and the time go before a column that has both.
        let whole = match_key(schema.field(time).name());
        let is_unread = |name: &&mut String| **name == whole && !table.options.timestamp_columns.contains(name);
        names.iter_mut().filter(is_unread).for_each(String::clear);
    }
    Ok((names, cells))
}

/// If the message shows decimal commas, and no point that cannot group thousands. Its rows will be read with others', by points.
fn exchange_marks(table: &Table, file: &CsvFile, cells: &mut [u8]) {
    let (schema, mut kinds) = (table.schema(), vec![None; file.header.keys.len()]);
    for (field, origin) in schema.fields().iter().zip(&file.header.origins).filter(|it| it.0.data_type().is_numeric()) {
        origin.positions().into_iter().for_each(|position| kinds[position] = Some(field.data_type()));
    }
    let is_marker = |cell: &[u8]| table.options.nulls.iter().any(|it| it.as_bytes() == rows::content(cell));
    let numbers = cells.split(|&byte| byte == 0).zip(kinds.iter().cycle()).filter(|it| !is_marker(it.0));
    let mut numbers = numbers.filter_map(|(cell, &kind)| Some((rows::content(cell), kind?)));
    // Among whole numbers `7,5` is bad by either mark, and so speaks for neither.
    let shows_comma = |(cell, kind): (&[u8], &DataType)| {
        let mut places = cell.iter().rev().take_while(|&&byte| byte != b',');
        number::decimal_mark_shown([cell].into_iter()) == Some(',')
            && (!thousands::is_whole(kind) || places.all(|&digit| digit == b'0'))
    };
    if numbers.clone().any(|it| thousands::is_fraction(it.0)) || !numbers.any(shows_comma) {
        return;
    }
    for (cell, kind) in cells.split_mut(|&byte| byte == 0).zip(kinds.iter().cycle()) {
        if kind.is_some() && !is_marker(cell) {
            cell.iter_mut()
                .filter(|byte| b",.".contains(byte))
                .for_each(|mark| *mark = if *mark == b',' { b'.' } else { b',' });
        }
    }
}

fn open(table: &Table, message: &Bytes) -> std::result::Result<CsvFile, Fault> {
    let open = |table: &Table| {
        CsvFile::open(table, text::decode_plain(Cursor::new(message.clone()), table.options.encoding)?, "")
    };
    let file = open(table)?;
    let is_absent = |column: usize| matches!(file.header.origins[column], Origin::Folder(_));
    match (0..file.header.origins.len()).any(is_absent) {
        // Their NULLs then take next to no memory, however many short rows there are.
        true => open(&table.with_type(DataType::Boolean, is_absent)),
        false => Ok(file),
    }
}
