//! What a spooled file is called in the log and among the refused.
//!
//! Collectors reuse names, so a label is the name with a digest of the content: `07.csv~3fa9c2d41b0e77aa`.

use xorcast_model::Digest;

const DIGEST_DIGITS: usize = 16;
/// Leaves room for the digest and the endings within the 255 bytes of a name.
const NAME_BYTES_MAX: usize = 200;

pub(super) fn of(name: &str, content: Digest) -> String {
    let name = split(name).unwrap_or(name);
    format!("{}~{}", &name[..name.floor_char_boundary(NAME_BYTES_MAX)], &content.to_string()[..DIGEST_DIGITS])
}

/// True of a refused file that was moved back.
pub(super) fn is_label(name: &str) -> bool {
    split(name).is_some_and(|name| name.len() <= NAME_BYTES_MAX + "-rows".len())
}

/// For the rows of this file that are set aside.
pub(super) fn of_strays(label: &str) -> String {
    label.rsplit_once('~').map_or(label.into(), |(name, digest)| format!("{name}-rows~{digest}"))
}

fn split(label: &str) -> Option<&str> {
    let (name, digest) = label.rsplit_once('~')?;
    (digest.len() == DIGEST_DIGITS && digest.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(name)
}
