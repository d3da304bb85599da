//! The words of a refusal: what is wrong with a cell or a line, and which option would read it.

use arrow::datatypes::DataType;

use super::column::Misfit;
use super::rows;
use crate::definition::type_name;
use crate::options::Options;
use crate::{excerpt, literal, visible};

pub const MISSING: &str = "the value is missing, but the column is NOT NULL";
pub const DEFAULT: &str = "it gives a default for empty cells, which would be NULL; write the values into the rows, \
    or if none is empty, declare comment = '#'";
pub const STRAY_QUOTE: &str = "a stray quote takes the lines below it into one cell; double those inside quotes";
pub const ZERO_BYTE: &str = "has a zero byte, so the file is damaged";
pub const NOT_UTF8: &str = "is not UTF-8; declare the file's encoding, such as encoding = 'windows-1252'";

#[cold]
pub fn explain(misfit: Misfit, cell: &[u8], data_type: &DataType, options: &Options) -> String {
    let (value, kind) = (excerpt(cell), type_name(data_type));
    match misfit {
        Misfit::OutOfRange => format!("{value} is out of range for {kind}"),
        Misfit::TooPrecise if data_type.is_numeric() => format!(
            "{value} has more decimal places than {kind} holds; declare a DECIMAL with more, or DOUBLE{}",
            if cell.len() > 4 && !cell[cell.len() - 4].is_ascii_digit() { ", or else thousands_mark" } else { "" }
        ),
        Misfit::TooPrecise => format!("{value} is more precise than {kind} holds"),
        Misfit::SubMicrosecond => {
            format!("{value} is more precise than {kind} holds; declare sub_microsecond = 'truncate' or 'round'")
        }
        Misfit::LostDigits => format!(
            "{value} was saved as a float, and may have lost its last digits; write them all{}",
            if data_type.is_numeric() { ", or declare DOUBLE" } else { "" }
        ),
        Misfit::Malformed => match str::from_utf8(cell) {
            Ok(text) => format!("{value} is not a valid {kind}{}", cure(text, data_type, options)),
            Err(_) => format!("{value} {NOT_UTF8}"),
        },
    }
}

fn cure(cell: &str, data_type: &DataType, options: &Options) -> String {
    const MARKER_CHARS_MAX: usize = 16;
    let may_be_marker = (1..=MARKER_CHARS_MAX).contains(&cell.chars().count())
        && (cell.starts_with('#') || !cell.contains(char::is_numeric))
        && cell.chars().all(|character| visible(character) == character);
    let has_other_sign = cell.ends_with('-') || (cell.starts_with('(') && cell.ends_with(')'));
    let (option, format, example) = match data_type {
        _ if may_be_marker => return format!("; if it marks a missing value, declare null = {}", literal(cell)),
        _ if !cell.contains(char::is_numeric) => return String::new(),
        _ if !cell.contains(|character: char| character.is_ascii_digit()) => return "; write the digits 0 to 9".into(),
        DataType::Date32 => ("date_format", &options.date_format, "'%d/%m/%Y' or '%m/%d/%Y'"),
        DataType::Time64(_) => ("time_format", &options.time_format, "'%I:%M %p'"),
        DataType::Timestamp(..) => {
            ("timestamp_format", &options.timestamp_format, "'%d/%m/%Y %H:%M', '%m/%d/%Y %H:%M' or '%s'")
        }
        number if number.is_numeric() && has_other_sign => return "; write a minus sign before the digits".into(),
        number if number.is_numeric() && cell.contains(char::is_alphabetic) => {
            return "; write the number alone, without words or a unit".into();
        }
        number if number.is_numeric() && cell.contains([',', '.', '\'', ' ', '\u{a0}', '\u{202f}']) => {
            return "; if that is how the file writes numbers, declare decimal_mark or thousands_mark".into();
        }
        _ => return String::new(),
    };
    match format {
        Some(format) => format!(" in {option} = {}", literal(&format.text)),
        None => format!(" in ISO 8601; for another form declare {option}, such as {example}"),
    }
}

/// Those by which a line that begins with this cell could be skipped in every file.
pub fn first_words(first_cell: &[u8]) -> Option<String> {
    const WORDS_MAX: usize = 2;
    let text = String::from_utf8_lossy(rows::content(first_cell));
    // What follows the first words, such as a date, would differ from file to file.
    let stable = text.split(|it: char| it.is_ascii_digit() || it == '"' || visible(it) != it).next().unwrap_or("");
    let start: String = stable.split_inclusive(' ').take(WORDS_MAX).flat_map(str::chars).take(30).collect();
    match start.trim_end() {
        _ if start.starts_with('#') => Some("#".into()),
        // That is more likely the start of an ID, which would match rows.
        _ if stable.len() < text.len() && stable.ends_with(|it: char| it.is_alphabetic() || "-_".contains(it)) => None,
        "" => None,
        start => Some(start.into()),
    }
}

/// `lines` are each a place and its text.
pub fn skipped_titles(lines: &[String]) -> Option<String> {
    const SHOWN_MAX: usize = 5;
    let cure = "a row must stand below the header";
    match lines {
        [] => None,
        [line] => Some(format!("{line}, stands above the header, and was skipped as a title; {cure}")),
        _ => {
            let (count, shown) = (lines.len(), lines[..lines.len().min(SHOWN_MAX)].join("; "));
            Some(format!("{count} lines stand above the header, and were skipped as titles ({shown}); {cure}"))
        }
    }
}

pub fn delimiter_name(delimiter: u8) -> String {
    if delimiter == b'\t' { "a tab".into() } else { literal(&char::from(delimiter).to_string()) }
}
