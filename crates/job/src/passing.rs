//! Keys for work that the log knows nothing of. Nobody announces its end, so the key itself says when what is stored
//! under it may go.

use xorcast_model::Digest;
use xorcast_vault::Purpose;

const MARK: [u8; 6] = *b"passes";

pub fn passing_key(what: Digest, lapses_at_unix_s: i64) -> Digest {
    let mut key = what;
    key.0[..6].copy_from_slice(&MARK);
    key.0[6..11].copy_from_slice(&lapses_at_unix_s.to_le_bytes()[..5]);
    key
}

/// `None` for any other key.
pub fn lapses_at_unix_s(key: Digest) -> Option<i64> {
    key.0.starts_with(&MARK).then(|| key.0[6..11].iter().rev().fold(0, |sum, &byte| sum << 8 | i64::from(byte)))
}

/// An output that is never committed needs no copies.
pub(crate) fn output_purpose(job: Digest) -> Purpose {
    if lapses_at_unix_s(job).is_some() { Purpose::Intermediate { job } } else { Purpose::Output }
}
