//! Turns a message into lines of JSON or line protocol, so that many can share a file and a bad one costs no other.

use serde_json::value::RawValue;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Json,
    Lines,
}

/// A message that cannot be read becomes a JSON string, which the box refuses, counts and keeps.
pub fn to_lines(table: &str, payload: &[u8]) -> (Kind, String) {
    let text = str::from_utf8(payload).ok().map(|it| it.trim_start_matches('\u{feff}').trim());
    let lines = text.and_then(|text| match text.split_once([',', ' ']) {
        _ if text.starts_with(['{', '[']) => Some((Kind::Json, objects(text)?)),
        Some((first, rest))
            if first.eq_ignore_ascii_case(table) && rest.lines().next().is_some_and(|it| it.contains('=')) =>
        {
            // An open quote would take the next messages with it.
            let quotes = text.replace("\\\\", "").replace("\\\"", "").matches('"').count();
            (quotes % 2 == 0 && !text.ends_with('\\')).then(|| (Kind::Lines, format!("{text}\n")))
        }
        _ => Some((Kind::Json, csv_rows(text)?)),
    });
    lines.unwrap_or_else(|| (Kind::Json, format!("{}\n", serde_json::Value::from(String::from_utf8_lossy(payload)))))
}

/// Numbers keep their digits.
fn objects(text: &str) -> Option<String> {
    let values =
        serde_json::Deserializer::from_str(text).into_iter::<&RawValue>().collect::<Result<Vec<_>, _>>().ok()?;
    let items = values.into_iter().flat_map(|it| serde_json::from_str(it.get()).unwrap_or_else(|_| vec![it]));
    // No string has a raw line break.
    items.map(|it: &RawValue| it.get().starts_with('{').then(|| it.get().replace(['\n', '\r'], " ") + "\n")).collect()
}

/// With commas and a header.
fn csv_rows(text: &str) -> Option<String> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::Headers).from_reader(text.as_bytes());
    let names = reader.headers().ok()?.clone();
    let object = |row: csv::StringRecord| serde_json::Value::from_iter(names.iter().zip(&row)).to_string() + "\n";
    let rows: String = reader.into_records().map(|row| row.ok().map(object)).collect::<Option<_>>()?;
    // An empty message only clears a topic.
    Some(rows).filter(|rows| !rows.is_empty() || text.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_becomes_whole_lines() {
        for (message, kind, lines) in [
            ("{\n\"kw\": 0.10}", Kind::Json, "{ \"kw\": 0.10}\n"),
            ("[{\"a\":1},{\"a\":2}]\n{\"a\":3}", Kind::Json, "{\"a\":1}\n{\"a\":2}\n{\"a\":3}\n"),
            ("a, b\n1,\"x,y\"", Kind::Json, "{\"a\":\"1\",\"b\":\"x,y\"}\n"),
            ("t,meter=a kw=1 7", Kind::Lines, "t,meter=a kw=1 7\n"),
            ("", Kind::Json, ""),
            ("t note=\"open 7", Kind::Json, "\"t note=\\\"open 7\"\n"),
            ("[[1]]", Kind::Json, "\"[[1]]\"\n"),
            ("a,b\n1", Kind::Json, "\"a,b\\n1\"\n"),
            ("23.5", Kind::Json, "\"23.5\"\n"),
        ] {
            assert_eq!(to_lines("t", message.as_bytes()), (kind, lines.to_owned()), "{message}");
        }
    }
}
