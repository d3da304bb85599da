//! Collectors' receipts.

use xorcast_ingest::Receipt;

/// No line may be passed over, since its file would then not be waited for.
pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let Ok(Receipt(files)) = Receipt::parse(&text) else { return };
    let lines =
        Vec::from_iter(text.trim_start_matches('\u{feff}').split(['\n', '\r']).filter(|it| !it.trim().is_empty()));
    if files.is_empty() {
        return assert_eq!(lines.concat().trim(), "none");
    }
    assert_eq!(files.len(), lines.len());
    for ((digest, _), line) in files.iter().zip(lines) {
        assert!(line.to_ascii_lowercase().trim_start_matches('\\').starts_with(&digest.to_string()));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let digits = "0123456789abcDEF".repeat(4);
    let lines = format!("\u{feff}{digits}  a b.csv\r\n\n\\{digits} *out/{}\n", "é".repeat(130));
    vec![lines.into(), b"none\n".into()]
}
