//! Users' text stays text on a terminal. Any writer chooses the keys of its readings, and they turn up in reasons and errors.

/// It moves the cursor, begins an escape code, or turns the text around.
fn acts(it: char) -> bool {
    it.is_control() || matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// As JSON spells it, so JSON keeps its meaning.
fn spelt_out(text: &str, kept: &[char]) -> String {
    let spell = |it| if acts(it) && !kept.contains(&it) { format!("\\u{:04x}", u32::from(it)) } else { it.into() };
    text.chars().map(spell).collect()
}

pub fn one_line(text: &str) -> String {
    spelt_out(text, &[])
}

pub fn lines(text: &str) -> String {
    spelt_out(text, &['\n', '\t'])
}

/// Quotes a name that could be taken for another, or for the words around it.
pub fn legible(name: &str) -> String {
    let quoted = format!("{name:?}");
    let is_plain = !name.is_empty() && !name.contains(' ') && quoted.len() == name.len() + 2;
    if is_plain { name.to_owned() } else { quoted }
}

#[test]
fn users_text_cannot_act_on_a_terminal() {
    let text = "süd\x1b[2J\r\n\t\u{9b}\u{202e}";
    assert_eq!(one_line(text), r"süd\u001b[2J\u000d\u000a\u0009\u009b\u202e");
    assert_eq!(lines(text), "süd\\u001b[2J\\u000d\n\t\\u009b\\u202e");
    let json = serde_json::to_string_pretty(&[text]).unwrap();
    assert_eq!(serde_json::from_str::<Vec<String>>(&lines(&json)).unwrap(), [text]);
}
