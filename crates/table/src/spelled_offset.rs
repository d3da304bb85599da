//! Finds an offset that a pattern spells out, as the `Z` of `%H:%M:%SZ`. To chrono that is only text to match.

use chrono::format::{Item, Numeric};

const BETWEEN_WORDS: [char; 7] = [' ', '(', ')', '[', ']', ',', '_'];

/// In seconds ahead of UTC.
pub fn of(items: &[Item]) -> Option<i32> {
    // A minus is a separator too, as in `%H-%M-00`. It begins an offset only after a time that has none.
    let (mut text, mut minus_is_sign) = (String::new(), false);
    for item in items {
        match item {
            Item::Literal(it) | Item::Space(it) => text += it,
            Item::OwnedLiteral(it) | Item::OwnedSpace(it) => text += it,
            field => {
                if let Some(offset_s) = in_text(&text, minus_is_sign) {
                    return Some(offset_s);
                }
                if matches!(field, Item::Numeric(Numeric::Minute, _)) {
                    minus_is_sign = !text.ends_with('-');
                }
                text.clear();
            }
        }
    }
    in_text(&text, minus_is_sign)
}

/// In all the fixed text between two fields.
fn in_text(text: &str, minus_is_sign: bool) -> Option<i32> {
    let text = text.to_ascii_uppercase();
    let words = || text.split(BETWEEN_WORDS);
    let is_zulu = |word: &str| word.strip_suffix('Z').is_some_and(|it| !it.contains(char::is_alphabetic));
    let is_utc = text.contains("UTC") || text.contains("GMT") || words().any(is_zulu);
    let after = |sign| words().find_map(|word| length_s(word.rsplit_once(sign)?.1));
    // A bare `-00` is a fixed count of seconds.
    let behind = after('-').filter(|&s| (is_utc || minus_is_sign) && (s > 0 || !text.ends_with("-00")));
    after('+').or(behind.map(|s| -s)).or(is_utc.then_some(0))
}

/// `2`, `02`, `0200` or `02:00`.
fn length_s(digits: &str) -> Option<i32> {
    let (hours, minutes) = digits.split_once(':').or(digits.split_at_checked(2)).unwrap_or((digits, ""));
    let minutes = if minutes.is_empty() { "00" } else { minutes };
    let (hours, minutes): (u8, u8) = (hours.parse().ok()?, minutes.parse().ok().filter(|_| minutes.len() == 2)?);
    (hours <= 18 && minutes < 60).then(|| (i32::from(hours) * 60 + i32::from(minutes)) * 60)
}
