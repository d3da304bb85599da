//! What a spooled file is called in the log and among the refused.

use std::fmt;

use xorcast_model::Digest;

const DIGEST_DIGITS: usize = 16;
/// Fewer might be a file's name.
const DIGEST_DIGITS_MIN: usize = 8;
/// Leaves room for the digest and the endings within the 255 bytes of a name.
const NAME_BYTES_MAX: usize = 200;

/// Collectors reuse names, so a label is the name with the start of the file's SHA-256: `07.csv~3fa9c2d41b0e77aa`.
pub struct Label {
    pub name: String,
    digits: String,
}

impl Label {
    /// A refused file that was moved back keeps its first name.
    pub fn new(name: &str, sha256: Digest) -> Self {
        let name = Self::bare(name);
        let name = name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned();
        Self { name, digits: sha256.to_string()[..DIGEST_DIGITS].to_owned() }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (name, digits) = text.rsplit_once('~')?;
        let is_digest = digits.len() == DIGEST_DIGITS && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        is_digest.then(|| Self { name: name.to_owned(), digits: digits.to_owned() })
    }

    /// The name in a label, or the text itself if it is none.
    pub fn bare(text: &str) -> String {
        Self::parse(text).map_or_else(|| text.to_owned(), |label| label.name)
    }

    /// Whether an operator's `text` names the file that was listed as `name`.
    pub fn stands_for(text: &str, name: &str, sha256: Digest) -> bool {
        name == text || Self::bare(name) == text || Self::new(name, sha256).to_string() == text
    }

    /// Whether an operator's `text` is the start of this digest, or all of the SHA-256 of which it is half.
    pub fn gives_digest(text: &str, sha256: Digest) -> bool {
        let (digits, known) = (text.to_ascii_lowercase(), sha256.to_string());
        digits.len() >= DIGEST_DIGITS_MIN && (known.starts_with(&digits) || digits.starts_with(&known))
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}~{}", self.name, self.digits)
    }
}
