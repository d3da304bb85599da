//! JSON objects, one after another or in arrays.

use std::borrow::Cow;
use std::fmt;

use bytes::Bytes;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use xorcast_model::engine::Result;

use super::records::{Format, Records};
use super::whole_csv;
use crate::excerpt;
use crate::read::blocks::MARK;

/// An object with this name stands for a row that could not be cut into cells. Its value says why.
pub const REFUSED: &str = "xorcast.refused";
pub const REFUSED_TEXT: &str = "xorcast.text";

/// Ends the last line of each message in a collector's file. To any other reader it is a line's end.
pub const MESSAGE_END: &str = " \t \n";

#[derive(Clone)]
pub struct Json {
    body: Bytes,
    lines_before: u64,
}

impl Json {
    pub fn new(body: Bytes) -> Self {
        Self { body, lines_before: 0 }
    }

    pub fn messages(mut self) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let end = memchr::memmem::find(&self.body, MESSAGE_END.as_bytes());
            let body = self.body.split_to(end.map_or(self.body.len(), |at| at + MESSAGE_END.len()));
            let message = Self { body, lines_before: self.lines_before };
            self.lines_before += memchr::memchr_iter(b'\n', &message.body).count() as u64;
            Some(message).filter(|it| !it.body.is_empty())
        })
    }
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Format for Json {
    fn cut(&self, records: &mut Records) -> Result<()> {
        let body = self.body.strip_prefix(MARK).unwrap_or(&self.body);
        let is_array = body.trim_ascii_start().starts_with(b"[");
        records.unit = if is_array { "item" } else { "line" };
        records.take_dates_and_times();
        for (item, (line, object)) in (1..).zip(items(body)) {
            let number = if is_array { item } else { self.lines_before + line };
            if let Some(message) = whole_csv::unwrap(object) {
                whole_csv::cut(records, &message, number)?;
                continue;
            }
            match fill(records, object).and_then(|()| records.problem().map_or(Ok(()), Err)) {
                Ok(()) => records.keep(number)?,
                Err(problem) => (0..=further_objects(object)).for_each(|_| records.refuse(number, &problem)),
            }
        }
        Ok(())
    }
}

/// How many objects follow another within this one, as in a batch that a wrapper or a stray quote has made one item of.
fn further_objects(item: &[u8]) -> u64 {
    fn in_arrays(value: &Value) -> usize {
        match value {
            Value::Array(items) => items.iter().map(|it| in_arrays(it).max(it.is_object().into())).sum(),
            Value::Object(fields) => fields.values().map(in_arrays).sum(),
            _ => 0,
        }
    }
    let in_broken = |text: &[u8]| {
        let marks = Vec::from_iter(text.iter().copied().filter(|it| !it.is_ascii_whitespace() && *it != b','));
        let has_name =
            |rest: &[u8]| memchr::memchr(b'"', rest).is_some_and(|end| end > 0 && rest[end..].starts_with(b"\":"));
        memchr::memmem::find_iter(&marks, b"}{\"").filter(|at| has_name(&marks[at + 3..])).count()
    };
    let count = match serde_json::from_slice::<Value>(item) {
        Ok(object) => match object[REFUSED_TEXT].as_str() {
            Some(text) => in_broken(text.as_bytes()),
            None => in_arrays(&object).saturating_sub(1),
        },
        Err(_) => in_broken(item),
    };
    count as u64
}

/// What should be objects, each with the number of its line. A broken one ends before the next line that begins one.
/// An array that is never closed ends in an empty item.
pub fn items(body: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let is_sound = serde_json::Deserializer::from_slice(body).into_iter::<&RawValue>().all(|it| it.is_ok());
    let (mut rest, mut line, mut is_in_array) = (body, 1, false);
    std::iter::from_fn(move || {
        loop {
            match rest.first() {
                None => return std::mem::take(&mut is_in_array).then_some((line, rest)),
                Some(b'\n') => line += 1,
                Some(b'[') if !is_in_array => is_in_array = true,
                Some(b']') if is_in_array => is_in_array = false,
                Some(b',' | b' ' | b'\t' | b'\r') => {}
                Some(_) => break,
            }
            rest = &rest[1..];
        }
        let item = rest.split_off(..item_length(rest, is_in_array, is_sound))?;
        let next = line + memchr::memchr_iter(b'\n', item).count() as u64;
        Some((std::mem::replace(&mut line, next), item))
    })
}

fn item_length(text: &[u8], is_in_array: bool, is_sound: bool) -> usize {
    let (mut depth, mut is_in_string, mut is_escaped) = (0_usize, false, false);
    let is_bracketed = matches!(text[0], b'{' | b'[');
    for (at, &byte) in text.iter().enumerate() {
        match byte {
            b'\n' if is_in_string || !is_bracketed || (!is_sound && text.get(at + 1) == Some(&b'{')) => return at,
            _ if is_escaped => is_escaped = false,
            b'"' => is_in_string = !is_in_string,
            _ if is_in_string => is_escaped = byte == b'\\',
            b',' | b']' if depth == 0 && is_in_array => return at,
            b'{' | b'[' => depth += 1,
            b'}' | b']' if depth == 1 && is_bracketed => return at + 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    text.len()
}

fn fill(records: &mut Records, object: &[u8]) -> std::result::Result<(), String> {
    if object.is_empty() {
        return Err("the array is never closed, so it may be cut short".into());
    }
    let mut parser = serde_json::Deserializer::from_slice(object);
    match parser.deserialize_map(Filler(records)).and_then(|problem| parser.end().map(|()| problem)) {
        Ok(problem) => problem.map_or(Ok(()), Err),
        Err(error) => Err(format!("{} is not a JSON object (at column {})", excerpt(object), error.column())),
    }
}

/// Sees every name, also one that comes twice. A number keeps its digits, and so never passes through a float.
struct Filler<'a, 'b>(&'a mut Records<'b>);

impl<'de> Visitor<'de> for Filler<'_, '_> {
    /// What is wrong with it.
    type Value = Option<String>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut pairs: A) -> std::result::Result<Self::Value, A::Error> {
        const REASON_CHARS_MAX: usize = 400;
        let (Self(records), mut problem) = (self, None);
        while let Some((Text(name), value)) = pairs.next_entry::<Text, &RawValue>()? {
            let text = || serde_json::from_str::<Text>(value.get()).map(|it| it.0).map_err(serde::de::Error::custom);
            if name == REFUSED {
                problem = Some(text()?.chars().take(REASON_CHARS_MAX).map(crate::visible).collect());
            }
            let Some(column) = problem.is_none().then(|| records.column(&name)).flatten() else { continue };
            match value.get().as_bytes() {
                b"null" => {}
                [b'"', ..] => records.set_text(column, &text()?),
                [b'{' | b'[', ..] => problem = Some(format!("{} holds a list or an object", excerpt(name.as_bytes()))),
                _ => records.set_number(column, value.get()),
            }
        }
        Ok(problem)
    }
}
