//! Finds an offset that a pattern spells out, as the `Z` of `%H:%M:%SZ`. To chrono that is only text to match.

use chrono::format::{Fixed, Item, Numeric};

/// In seconds ahead of UTC.
pub fn of(items: &[Item]) -> Option<i32> {
    // A minus is a separator too, as in `%H-%M-00`. It begins an offset only after a time that has none.
    let (mut has_minutes, mut follows_minus, mut minus_separates) = (false, false, false);
    for item in items {
        let text = match item {
            Item::Literal(text) => text,
            Item::OwnedLiteral(text) => &**text,
            Item::Numeric(Numeric::Minute, _) => {
                (has_minutes, minus_separates) = (true, follows_minus);
                continue;
            }
            Item::Numeric(Numeric::Second, _) | Item::Fixed(Fixed::Nanosecond) => continue,
            _ => "",
        };
        follows_minus = text.ends_with('-');
        let word = text.trim_matches(['(', ')', '[', ']', ',', '_']).to_ascii_uppercase();
        let offset_s = match word.strip_prefix("UTC").or(word.strip_prefix("GMT")) {
            Some("") => Some(0),
            Some(rest) => signed_s(rest),
            None if word == "Z" || word.strip_suffix('Z').is_some_and(|it| !it.contains(char::is_alphabetic)) => {
                Some(0)
            }
            None if word.starts_with('+') || (has_minutes && !minus_separates) => signed_s(&word),
            None => None,
        };
        if offset_s.is_some() {
            return offset_s;
        }
    }
    None
}

/// `+2`, `+02`, `+0200` or `+02:00`.
fn signed_s(text: &str) -> Option<i32> {
    let (sign, digits) = text.strip_prefix('+').map(|it| (1, it)).or(text.strip_prefix('-').map(|it| (-1, it)))?;
    let (hours, minutes) = digits.split_once(':').or(digits.split_at_checked(2)).unwrap_or((digits, ""));
    let (hours, minutes): (u8, u8) = (hours.parse().ok()?, if minutes.is_empty() { 0 } else { minutes.parse().ok()? });
    (hours <= 18 && minutes < 60).then(|| sign * (i32::from(hours) * 60 + i32::from(minutes)) * 60)
}
