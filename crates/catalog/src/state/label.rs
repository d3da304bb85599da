//! What a spooled file is called in the log and among the refused.

use std::fmt;

use xorcast_model::Digest;

const DIGEST_DIGITS: usize = 16;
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

    /// For the rows of this file that are set aside.
    pub fn of_strays(&self) -> Self {
        Self { name: format!("{}-rows", self.name), digits: self.digits.clone() }
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}~{}", self.name, self.digits)
    }
}
