//! Functions of text for which DataFusion gives another answer than DuckDB.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListBuilder, StringArray, StringBuilder};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::functions::string::expr_fn::replace;
use datafusion::logical_expr::{Expr, Like, cast, lit};
use itertools::Either;

use super::kernel::{Args, Kernel, Types};
use super::planner::quoted;

const SUBSTRING: Kernel = Kernel {
    name: "substr",
    takes: "a text, a start and perhaps a length",
    types: |args| texts_then_integers(args, 1),
    compute: substring,
};
const SPLIT: Kernel = Kernel {
    name: "string_to_array",
    takes: "a text and a separator",
    types: |args| Some((texts_then_integers(args, 2)?.0, DataType::new_list(DataType::Utf8, true))),
    compute: split,
};
const SPLIT_PART: Kernel = Kernel {
    name: "split_part",
    takes: "a text, a separator and a place",
    types: |args| texts_then_integers(args, 2),
    compute: split_part,
};
const REPLACEMENT: Kernel = Kernel {
    name: "replacement",
    takes: "a replacement and a pattern",
    types: |args| texts_then_integers(args, 2),
    compute: |args| {
        let (texts, patterns) = (args.texts(0), args.texts(1));
        let one = |row| Some(replacement(&texts.get(row)?.replace('$', "$$"), patterns.get(row).copied()));
        Ok(Arc::new(args.each::<_, StringArray>(one)?))
    },
};

fn texts_then_integers(args: &[DataType], texts: usize) -> Types {
    let one = |place| if place < texts { DataType::Utf8 } else { DataType::Int64 };
    Some(((0..args.len()).map(one).collect(), DataType::Utf8))
}

/// The call to make in place of one whose arguments have their types.
pub fn in_place_of(function: &str, args: &[Expr]) -> Option<Expr> {
    let is_at_least = |arg: &Expr, least: i64| arg.as_literal().is_some_and(|it| *it >= ScalarValue::from(least));
    let (kernel, texts) = match (function, args) {
        ("substr", [_, start, length @ ..]) if is_at_least(start, 1) && length.iter().all(|it| is_at_least(it, 0)) => {
            return None;
        }
        ("substr", _) => (SUBSTRING, 1),
        ("string_to_array", [_, _]) => (SPLIT, 2),
        ("split_part", _) => (SPLIT_PART, 2),
        _ => return None,
    };
    let typed =
        |(place, arg): (usize, &Expr)| cast(arg.clone(), if place < texts { DataType::Utf8 } else { DataType::Int64 });
    Some(kernel.call(args.iter().enumerate().map(typed).collect()))
}

/// A start below zero counts from the end, and a length below zero counts back from the start.
fn substring(args: &Args) -> Result<ArrayRef> {
    let (texts, starts) = (args.texts(0), args.values::<Int64Type>(1)?);
    let lengths = (args.arrays.len() > 2).then(|| args.values::<Int64Type>(2)).transpose()?;
    let one = |row| {
        let (text, start) = (*texts.get(row)?, *starts.get(row)?);
        let start = if start < 0 { start + text.chars().count() as i64 } else { start - 1 };
        let end = lengths.as_ref().map_or(Some(i64::MAX), |lengths| Some(start.saturating_add(*lengths.get(row)?)))?;
        let byte = |letter: i64| text.char_indices().nth(letter.max(0) as usize).map_or(text.len(), |(byte, _)| byte);
        Some(Ok(&text[byte(start.min(end))..byte(start.max(end))]))
    };
    Ok(Arc::new(args.each::<_, StringArray>(one)?))
}

/// With no separator, each letter is a piece.
fn pieces<'a>(text: &'a str, separator: &'a str) -> impl Iterator<Item = &'a str> {
    if separator.is_empty() {
        Either::Left(text.split_inclusive(|_| true))
    } else {
        Either::Right(text.split(separator))
    }
}

fn split(args: &Args) -> Result<ArrayRef> {
    let (texts, separators, mut lists) = (args.texts(0), args.texts(1), ListBuilder::new(StringBuilder::new()));
    for row in 0..args.rows {
        match (texts.get(row), separators.get(row)) {
            (Some(text), Some(separator)) => lists.append_value(pieces(text, separator).map(Some)),
            (text, _) => lists.append_option(text.map(|text| [Some(text)])),
        }
    }
    Ok(Arc::new(lists.finish()))
}

fn split_part(args: &Args) -> Result<ArrayRef> {
    let (texts, separators, places) = (args.texts(0), args.texts(1), args.values::<Int64Type>(2)?);
    let one = |row| {
        let (text, separator, place) = (*texts.get(row)?, *separators.get(row)?, *places.get(row)?);
        let index = if place < 0 { place + pieces(text, separator).count() as i64 } else { place - 1 };
        Some(Ok(usize::try_from(index).ok().and_then(|index| pieces(text, separator).nth(index)).unwrap_or_default()))
    };
    Ok(Arc::new(args.each::<_, StringArray>(one)?))
}

/// Without ESCAPE, a backslash is a plain character. DataFusion would take it to escape the next.
pub fn with_plain_backslashes(mut like: Like) -> Like {
    if like.escape_char.is_none() && quoted(&like.pattern).is_none_or(|pattern| pattern.contains('\\')) {
        *like.pattern = replace(std::mem::take(&mut like.pattern), lit(r"\"), lit(r"\\"));
    }
    like
}

/// The third argument of `regexp_replace`. Only in a constant may `$1` name a group: in data, `$` is plain.
pub fn regexp_replacement(text: Expr, pattern: &Expr) -> Result<Expr> {
    let Some(constant) = quoted(&text) else {
        let typed = |arg| cast(arg, DataType::Utf8);
        return Ok(REPLACEMENT.call(vec![typed(text), typed(pattern.clone())]));
    };
    let names_no_group = |rest: &str| {
        let name = rest.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').next().unwrap_or_default();
        !name.is_empty() && !name.parse().is_ok_and(|group: usize| group <= groups(quoted(pattern)))
    };
    if constant.replace("$$", "").split('$').skip(1).any(names_no_group) {
        return plan_err!("in the replacement of regexp_replace, $ names a group that is not there: write $$ for a $");
    }
    replacement(constant, quoted(pattern)).map(lit)
}

fn groups(pattern: Option<&str>) -> usize {
    pattern.map_or(usize::MAX, |pattern| pattern.matches('(').count())
}

/// `\1` names a group by one digit, and `\\` is a backslash.
fn replacement(text: &str, pattern: Option<&str>) -> Result<String> {
    // A group that is not there gives nothing. It keeps DataFusion from reading a backslash and a digit once more.
    const BACKSLASH: &str = r"\${none}";
    let (mut letters, mut written) = (text.chars().peekable(), String::new());
    while let Some(letter) = letters.next() {
        match letters
            .next_if(|&next| letter == '\\' && (next == '\\' || next.is_ascii_digit()))
            .map(|it| it.to_digit(10))
        {
            Some(Some(group)) if group as usize > groups(pattern) => {
                return exec_err!("in the replacement of regexp_replace, \\{group} names a group that is not there");
            }
            Some(Some(group)) => written += &format!("${{{group}}}"),
            Some(None) => written += BACKSLASH,
            None => written.push(letter),
        }
    }
    Ok(written)
}
