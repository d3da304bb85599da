//! JSON objects, one on each line. A body that is one array of them, or one object, may be spread over lines.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;
use xorcast_model::engine::{EngineError, Result};

use super::records::Records;
use super::{BODY, Intake};
use crate::excerpt;

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

pub fn read(intake: &mut Intake) -> Result<()> {
    let body = intake.write.body.strip_prefix(crate::read::blocks::MARK).unwrap_or(&intake.write.body);
    let (unit, objects): (_, Box<dyn Iterator<Item = &[u8]>>) = if body.trim_ascii_start().starts_with(b"[") {
        let items: Vec<&RawValue> =
            serde_json::from_slice(body).map_err(|error| EngineError::Invalid(format!("{BODY}: {error}")))?;
        ("item", Box::new(items.into_iter().map(|item| item.get().as_bytes())))
    } else if serde_json::from_slice::<&RawValue>(body).is_ok() {
        ("line", Box::new([body].into_iter()))
    } else {
        ("line", Box::new(body.split(|&byte| byte == b'\n')))
    };
    let mut records = Records::new(intake, unit);
    for (number, object) in (1..).zip(objects).filter(|(_, object)| !object.trim_ascii().is_empty()) {
        match fill(&mut records, object) {
            Ok(()) => records.keep(number)?,
            Err(problem) => records.refuse(number, problem),
        }
    }
    records.finish()
}

/// A number keeps its digits, and so never passes through a float.
fn fill(records: &mut Records, object: &[u8]) -> std::result::Result<(), String> {
    let malformed =
        |error: serde_json::Error| format!("{} is not a JSON object (at column {})", excerpt(object), error.column());
    for (Text(name), value) in serde_json::from_slice::<BTreeMap<Text, &RawValue>>(object).map_err(malformed)? {
        let Some(column) = records.column(&name) else { continue };
        match value.get().as_bytes() {
            b"null" => {}
            [b'"', ..] => records.set_text(column, &serde_json::from_str::<Text>(value.get()).map_err(malformed)?.0),
            [b'{' | b'[', ..] => return Err(format!("{} holds a list or an object", excerpt(name.as_bytes()))),
            _ => records.set_number(column, value.get()),
        }
    }
    Ok(())
}
