//! The topics of which a folder has had a message. A retained one of any other has not had its turn.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use xorcast_model::Digest;

/// It has a digest of each. Only a new folder gets one.
pub const HEARD_FILE: &str = ".topics";
const DIGEST_BYTES: usize = size_of::<Digest>();
/// A sender may give each message a topic of its own.
const BYTES_MAX: usize = 8 << 20;

pub struct Heard {
    path: PathBuf,
    /// `None` if there were too many, or the folder is older than its file.
    topics: Option<BTreeSet<Digest>>,
}

impl Heard {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let topics = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => Some(bytes?.as_chunks().0.iter().copied().map(Digest).collect()),
        };
        Ok(Self { path, topics })
    }

    pub fn may_have(&self, topic: &str) -> bool {
        self.topics.as_ref().is_none_or(|it| it.contains(&Digest::of(topic.as_bytes())))
    }

    /// Call it once their rows are synced.
    pub fn add<'a>(&mut self, topics: impl Iterator<Item = &'a str>) -> io::Result<()> {
        let Some(known) = &mut self.topics else { return Ok(()) };
        let new = topics.map(|it| Digest::of(it.as_bytes())).filter(|&it| known.insert(it));
        let new = Vec::from_iter(new.flat_map(|it| it.0));
        if new.is_empty() {
            return Ok(());
        } else if known.len() * DIGEST_BYTES > BYTES_MAX {
            self.topics = None;
            return fs::remove_file(&self.path);
        }
        let file = OpenOptions::new().write(true).open(&self.path)?;
        // A crash may have left a part of one.
        file.write_all_at(&new, file.metadata()?.len().next_multiple_of(DIGEST_BYTES as u64))?;
        file.sync_data()
    }
}
