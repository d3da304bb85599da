//! The one text of each value, as DuckDB spells it: in a cast, in a list or a row, and in `array_to_string`.

use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringArray, StringBuilder, StructArray};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, resources_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast, lit, try_cast};
use xorcast_model::engine::check_room;

use super::kernel::{Args, Kernel};
use super::lists::items_of;
use super::time::intervals::IN_DAYS;
use crate::error::external;

/// Quotes within quotes can double it at each level.
const NESTED_TEXT_BYTES_MAX: usize = 32 << 20;
const BATCH_TEXT_BYTES_MAX: usize = 1 << 30;

const SPELL: Kernel = Kernel {
    name: "as_text",
    takes: "a value",
    types: |args| Some((args.to_vec(), DataType::Utf8)),
    compute: |args| Ok(Arc::new(spell(&args.arrays[0])?)),
};
const SPELL_ITEMS: Kernel = Kernel {
    name: "items_as_text",
    takes: "a list",
    types: |args| Some((args.to_vec(), DataType::new_list(DataType::Utf8, true))),
    compute: |args| spell_parts(&args.arrays[0], &args.result),
};
/// Takes a list or a row, and a NULL of the type that it has once some parts are text.
const SPELL_PARTS: Kernel =
    Kernel { name: "parts_as_text", types: |args| Some((args.to_vec(), args.last()?.clone())), ..SPELL_ITEMS };
/// Takes a list of text, a separator, and perhaps what to write for NULL.
const JOIN_ITEMS: Kernel = Kernel { name: "array_to_string", compute: join_items, ..SPELL };

/// Rewrites the top of `expr`, whose operands must have been given their types.
pub fn rewrite(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (Expr::Cast(Cast { expr: value, field: to }) | Expr::TryCast(TryCast { expr: value, field: to })) = expr else {
        return Ok(None);
    };
    let Ok(from) = value.get_type(schema) else { return Ok(None) };
    let spelled = with_parts_spelled(&from, to.data_type());
    let text = match &spelled {
        same if *same == from => return Ok(None),
        DataType::Utf8 => SPELL.call(vec![*value.clone()]),
        _ => SPELL_PARTS.call(vec![*value.clone(), lit(ScalarValue::try_new_null(&spelled)?)]),
    };
    // Other parts may still fail to convert.
    Ok(Some(match expr {
        Expr::TryCast(_) if spelled.is_nested() => try_cast(text, to.data_type().clone()),
        _ => text.cast_to(to.data_type(), schema)?,
    }))
}

/// The value that `text` spells.
pub fn source(text: &Expr) -> Option<&Expr> {
    match text {
        Expr::Cast(cast) if cast.field.data_type().is_string() => Some(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == SPELL.name => call.args.first(),
        _ => None,
    }
}

/// The call to make in place of `array_to_string`.
pub fn joined(args: &[Expr], schema: &DFSchema) -> Result<Expr> {
    let list = match args[0].get_type(schema)? {
        DataType::List(_) => args[0].clone(),
        _ => args[0].clone().cast_to(&DataType::new_list(DataType::Utf8, true), schema)?,
    };
    let texts = args[1..].iter().map(|text| text.clone().cast_to(&DataType::Utf8, schema));
    Ok(JOIN_ITEMS.call([Ok(SPELL_ITEMS.call(vec![list]))].into_iter().chain(texts).collect::<Result<_>>()?))
}

/// Whether Arrow would spell it otherwise.
fn has_own_spelling(data_type: &DataType) -> bool {
    use DataType::{Duration, Float32, Float64, Interval, List, Struct, Time64, Timestamp};
    matches!(data_type, Float32 | Float64 | Time64(_) | Timestamp(..) | Duration(_) | Interval(_) | List(_) | Struct(_))
}

/// `from`, with text for each part that has its own spelling and is text in `to`.
fn with_parts_spelled(from: &DataType, to: &DataType) -> DataType {
    let part = |own: &FieldRef, twin: &FieldRef| {
        Arc::new(own.as_ref().clone().with_data_type(with_parts_spelled(own.data_type(), twin.data_type())))
    };
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => DataType::List(part(from, to)),
        (DataType::Struct(from), DataType::Struct(to)) => {
            let twin = |place, own: &FieldRef| to.find(own.name()).map(|(_, twin)| twin).or(to.get(place));
            let parts = from.iter().enumerate().map(|(place, own)| part(own, twin(place, own).unwrap_or(own)));
            DataType::Struct(parts.collect())
        }
        _ if to.is_string() && has_own_spelling(from) => DataType::Utf8,
        _ => from.clone(),
    }
}

/// `to` differs from their type only in having text for some parts.
fn spell_parts(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(match to {
        _ if values.data_type() == to => values.clone(),
        DataType::List(item) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::try_new(item.clone(), offsets, spell_parts(&items, item.data_type())?, nulls)?)
        }
        DataType::Struct(fields) => {
            let parts = values.as_struct().columns().iter().zip(fields);
            let parts = parts.map(|(part, field)| spell_parts(part, field.data_type())).collect::<Result<_>>()?;
            Arc::new(StructArray::try_new(fields.clone(), parts, values.nulls().cloned())?)
        }
        _ => Arc::new(spell(values)?),
    })
}

fn spell(values: &ArrayRef) -> Result<StringArray> {
    let args = Args { arrays: vec![values.clone()], rows: values.len(), result: DataType::Utf8 };
    let by_arrow = || cast_with_options(values, &DataType::Utf8, &DEFAULT_CAST_OPTIONS);
    Ok(match values.data_type() {
        DataType::Float32 => values.as_primitive::<Float32Type>().iter().map(|it| it.map(float)).collect(),
        DataType::Float64 => values.as_primitive::<Float64Type>().iter().map(|it| it.map(float)).collect(),
        DataType::Time64(_) => args.times(0)?.into_iter().map(|it| it.map(clock)).collect(),
        DataType::Timestamp(..) => by_arrow()?.as_string::<i32>().iter().map(|it| it.map(timestamp)).collect(),
        DataType::Duration(_) => spell(&(IN_DAYS.compute)(&args)?)?,
        DataType::Interval(_) => {
            args.values::<IntervalMonthDayNanoType>(0)?.into_iter().map(|it| it.map(interval)).collect()
        }
        DataType::List(item) => {
            let (lists, is_nested) = (values.as_list::<i32>(), item.data_type().is_nested());
            let items = &spell(lists.values())?;
            let parts = |row| items_of(lists, row).unwrap_or_default().map(move |item| part(items, item, is_nested));
            in_brackets(values, ['[', ']'], parts)?
        }
        DataType::Struct(fields) => {
            let columns: &Vec<_> = &values.as_struct().columns().iter().map(spell).collect::<Result<_>>()?;
            // These are the names of the parts of `(a, b)`.
            let has_names = fields.iter().enumerate().any(|(place, field)| *field.name() != format!("c{place}"));
            let parts = |row| {
                fields.iter().zip(columns).map(move |(field, texts)| {
                    let value = part(texts, row, field.data_type().is_nested());
                    if has_names { format!("{}: {value}", in_quotes(field.name())).into() } else { value }
                })
            };
            in_brackets(values, if has_names { ['{', '}'] } else { ['(', ')'] }, parts)?
        }
        _ => by_arrow()?.as_string::<i32>().clone(),
    })
}

fn in_brackets<'a, P: Iterator<Item = Cow<'a, str>>>(
    values: &ArrayRef,
    [open, close]: [char; 2],
    parts: impl Fn(usize) -> P,
) -> Result<StringArray> {
    let (mut texts, mut text) = (StringBuilder::new(), String::new());
    for row in 0..values.len() {
        text.clear();
        for (place, part) in parts(row).enumerate() {
            _ = write!(text, "{}{part}", if place > 0 { ", " } else { "" });
            if text.len() > NESTED_TEXT_BYTES_MAX {
                return exec_err!("a list or a row has over {} MiB of text", NESTED_TEXT_BYTES_MAX >> 20);
            }
        }
        let bytes = texts.values_slice().len() + text.len();
        if bytes > BATCH_TEXT_BYTES_MAX {
            return resources_err!("one batch has over {} MiB of text", BATCH_TEXT_BYTES_MAX >> 20);
        }
        check_room(bytes).map_err(external)?;
        texts.append_option(values.is_valid(row).then(|| format!("{open}{text}{close}")));
    }
    Ok(texts.finish())
}

/// It has quotes if it could be taken for NULL or for several parts.
fn part(texts: &StringArray, place: usize, is_nested: bool) -> Cow<'_, str> {
    let is_plain = |text: &str| {
        !text.is_empty()
            && text.trim_ascii() == text
            && !text.eq_ignore_ascii_case("null")
            && !text.contains(['"', '\'', '\\', '(', ')', ',', ':', '=', '[', ']', '{', '}'])
    };
    match texts.is_valid(place).then(|| texts.value(place)) {
        None => "NULL".into(),
        Some(text) if is_nested || is_plain(text) => text.into(),
        Some(text) => in_quotes(text).into(),
    }
}

fn in_quotes(text: &str) -> String {
    format!("'{}'", text.replace('\\', r"\\").replace('\'', r"\'"))
}

/// As with `string_agg`, a list of nothing but NULLs gives NULL.
fn join_items(args: &Args) -> Result<ArrayRef> {
    let (lists, separators) = (args.arrays[0].as_list::<i32>(), args.texts(1));
    let (items, fillers) = (lists.values().as_string::<i32>(), (args.arrays.len() > 2).then(|| args.texts(2)));
    let one = |row| {
        let (places, filler) = (items_of(lists, row)?, fillers.as_ref().and_then(|texts| texts.get(row).copied()));
        let known = |place| if items.is_valid(place) { Some(items.value(place)) } else { filler };
        let (texts, separator) = (Vec::from_iter(places.clone().filter_map(known)), *separators.get(row)?);
        (places.is_empty() || !texts.is_empty()).then(|| Ok(texts.join(separator)))
    };
    Ok(Arc::new(args.each::<_, StringArray>(one)?))
}

fn interval(span: IntervalMonthDayNano) -> String {
    let counts = [(span.months / 12, "year"), (span.months % 12, "month"), (span.days, "day")];
    let counted =
        |(count, unit): (i32, _)| format!("{count} {unit}{}", if count.unsigned_abs() == 1 { "" } else { "s" });
    let mut parts = Vec::from_iter(counts.into_iter().filter(|(count, _)| *count != 0).map(counted));
    let microseconds = span.nanoseconds / 1000;
    if microseconds != 0 || parts.is_empty() {
        parts.push(format!("{}{}", if microseconds < 0 { "-" } else { "" }, clock(microseconds.abs())));
    }
    parts.join(" ")
}

fn float(value: impl std::fmt::Debug) -> String {
    let text = format!("{value:?}").to_lowercase();
    match text.split_once('e').and_then(|(digits, power)| Some((digits, power.parse::<i32>().ok()?))) {
        Some((digits, power)) => format!("{digits}e{power:+03}"),
        None => text,
    }
}

/// Its hours may pass 23.
fn clock(microseconds: i64) -> String {
    let (seconds, fraction) = (microseconds / 1_000_000, microseconds % 1_000_000);
    let clock = format!("{:02}:{:02}:{:02}.{fraction:06}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    without_last_zeros(&clock).to_owned()
}

/// From `2027-01-05T10:15:00.500+01:00` to `2027-01-05 10:15:00.5+01`.
fn timestamp(text: &str) -> String {
    let (day, time) = text.split_once('T').unwrap_or((text, ""));
    let (clock, offset) = time.split_at(time.find(['+', '-', 'Z']).unwrap_or(time.len()));
    let offset = if offset == "Z" { "+00" } else { offset.strip_suffix(":00").unwrap_or(offset) };
    format!("{day} {}{offset}", without_last_zeros(clock))
}

fn without_last_zeros(clock: &str) -> &str {
    if clock.contains('.') { clock.trim_end_matches('0').trim_end_matches('.') } else { clock }
}
