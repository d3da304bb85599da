//! How the log stores a delivery's parts. Those that are successive excerpts of one object take a few bytes each.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorcast_model::{Window, wire};

use super::File;

type Part = (Window, File);

/// Bounds what a short entry can inflate to.
const SEQUELS_MAX: usize = 1024;

/// A part that is like the one before it, but for the next excerpt.
#[derive(Serialize, Deserialize)]
struct Sequel {
    later_s: i64,
    rows: u64,
    chunks: u32,
    bytes: u64,
}

impl Sequel {
    fn between(before: &Part, part @ (window, file): &Part) -> Option<Self> {
        let (later_s, object) = (window.start_unix_s.checked_sub(before.0.start_unix_s)?, file.objects.first()?);
        let sequel = Self { later_s, rows: file.rows, chunks: object.chunks, bytes: object.bytes };
        (sequel.after(before)? == *part).then_some(sequel)
    }

    fn after(&self, (window, file): &Part) -> Option<Part> {
        let [last] = &file.objects[..] else { return None };
        let object = last.whole().excerpt(last.excerpt?.first_chunk.checked_add(last.chunks)?, self.chunks, self.bytes);
        let window = Window { start_unix_s: window.start_unix_s.checked_add(self.later_s)? };
        Some((window, File { rows: self.rows, objects: vec![object], ..file.clone() }))
    }
}

/// The parts that are no sequel, and then the sequels of each, compressed. Those are left out if there are none.
pub fn serialize<S: Serializer>(parts: &[Part], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut firsts, mut sequels) = (Vec::new(), Vec::<Vec<Sequel>>::new());
    for (index, part) in parts.iter().enumerate() {
        let before = index.checked_sub(1).filter(|&before| before < SEQUELS_MAX);
        match before.and_then(|before| Sequel::between(&parts[before], part)) {
            Some(sequel) => sequels[firsts.len() - 1].push(sequel),
            None => {
                firsts.push(part);
                sequels.push(Vec::new());
            }
        }
    }
    let sequels = (firsts.len() < parts.len()).then(|| wire::encode_compressed(&sequels));
    (firsts, sequels).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Part>, D::Error> {
    let (firsts, sequels) = <(Vec<Part>, Option<Bytes>)>::deserialize(deserializer)?;
    let Some(sequels) = sequels else { return Ok(firsts) };
    let sequels: Vec<Vec<Sequel>> = wire::decode_compressed(&sequels).map_err(Error::custom)?;
    let malformed = || Error::custom("a delivery's parts do not follow from each other");
    if sequels.len() != firsts.len() || sequels.iter().map(Vec::len).sum::<usize>() > SEQUELS_MAX {
        return Err(malformed());
    }
    let mut parts = Vec::new();
    for (first, sequels) in firsts.into_iter().zip(sequels) {
        parts.push(first);
        for sequel in sequels {
            parts.push(parts.last().and_then(|before| sequel.after(before)).ok_or_else(malformed)?);
        }
    }
    Ok(parts)
}
