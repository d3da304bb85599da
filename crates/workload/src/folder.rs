//! The folder that a workload fills.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// Told the files done and the files in all after each one, by one thread at a time.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Sync);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
}

pub(crate) struct Folder<'a> {
    input: PathBuf,
    file_count: u64,
    written: Mutex<Written>,
    progress: Progress<'a>,
}

impl<'a> Folder<'a> {
    /// Refuses to replace anything, or to mix with input that is already there.
    pub fn create(dir: &Path, schema: &str, job: &str, file_count: usize, progress: Progress<'a>) -> io::Result<Self> {
        let [input, schema_path, job_path] = ["input", "schema.sql", "job.sql"].map(|name| dir.join(name));
        if let Some(taken) = [&input, &schema_path, &job_path].into_iter().find(|path| path.exists()) {
            return Err(io::Error::new(ErrorKind::AlreadyExists, format!("{} exists already", taken.display())));
        }
        fs::create_dir_all(&input)?;
        fs::write(schema_path, schema)?;
        fs::write(job_path, job)?;
        Ok(Self { input, file_count: file_count as u64, written: Mutex::default(), progress })
    }

    pub fn write(&self, node: usize, file: usize, ending: &str, content: &[u8], rows: usize) -> io::Result<()> {
        let folder = self.input.join(format!("n{node:03}"));
        fs::create_dir_all(&folder)?;
        fs::write(folder.join(format!("{file:02}.{ending}")), content)?;
        let mut written = self.written.lock().expect("the progress callback does not panic");
        written.rows += rows as u64;
        written.bytes += content.len() as u64;
        written.files += 1;
        (self.progress)(written.files, self.file_count);
        Ok(())
    }

    pub fn finish(self) -> Written {
        self.written.into_inner().expect("the progress callback does not panic")
    }
}

pub(crate) fn require(holds: bool, rule: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidInput, rule)) }
}
