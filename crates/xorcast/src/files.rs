//! Reading the files that users name, and writing files whole or not at all.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use tempfile::{NamedTempFile, TempDir};

use crate::exit::{bad_file, bad_input};

const TEXT_BYTES_MAX: u64 = 1 << 20;

/// A schema or a query.
pub fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    fs::File::open(path)
        .and_then(|file| file.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes))
        .map_err(bad_file(path))?;
    if bytes.len() as u64 > TEXT_BYTES_MAX {
        return Err(bad_file(path)(format!("longer than the limit of {TEXT_BYTES_MAX} bytes")));
    }
    let text = String::from_utf8(bytes).map_err(|_| bad_file(path)("not UTF-8 text: save it as UTF-8"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// A folder's entries in name order, without hidden ones.
pub fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.map_err(bad_file(dir))?;
    paths.retain(|path| !name_of(path).starts_with('.'));
    paths.sort();
    Ok(paths)
}

/// Under `TMPDIR`, and removed when dropped.
pub fn temporary_folder() -> Result<TempDir> {
    TempDir::with_prefix("xorcast-").map_err(bad_file(&std::env::temp_dir()))
}

pub fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned()
}

/// A file that appears under its name only when it is complete and synced.
pub struct WholeFile {
    pub draft: NamedTempFile,
    path: PathBuf,
}

impl WholeFile {
    pub fn create(path: &Path) -> Result<Self> {
        Self::with_mode(path, 0o666)
    }

    pub fn create_secret(path: &Path) -> Result<Self> {
        Self::with_mode(path, 0o600)
    }

    /// Fails now, before any work, if `path` could not be written later.
    pub fn check(path: &Path) -> Result<()> {
        Self::create(path).map(drop)
    }

    fn with_mode(path: &Path, mode: u32) -> Result<Self> {
        // Renaming onto a link would replace the link, and onto a device the device.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path)).map_err(bad_file(path))?;
        let (Some(dir), false) = (path.parent(), path.exists() && !path.is_file()) else {
            return Err(bad_file(&path)("not a regular file"));
        };
        let draft =
            tempfile::Builder::new().prefix(".xorcast").permissions(Permissions::from_mode(mode)).tempfile_in(dir);
        let draft =
            draft.map_err(|error| bad_input(format_args!("cannot write {}: {}", path.display(), error.kind())))?;
        Ok(Self { draft, path })
    }

    pub fn finish(self) -> Result<()> {
        let describe = || format!("cannot write {}", self.path.display());
        self.draft.as_file().sync_all().with_context(describe)?;
        self.draft.persist(&self.path).with_context(describe)?;
        fs::File::open(self.path.with_file_name("")).and_then(|dir| dir.sync_all()).with_context(describe)
    }

    pub fn finish_with(mut self, bytes: &[u8]) -> Result<()> {
        self.draft.write_all(bytes).with_context(|| format!("cannot write {}", self.path.display()))?;
        self.finish()
    }
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    WholeFile::create(path)?.finish_with((serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

pub fn sha256_of(path: &Path) -> Result<String> {
    let mut file = fs::File::open(path).map_err(bad_file(path))?;
    let mut sha256 = ring::digest::Context::new(&ring::digest::SHA256);
    let mut buffer = vec![0; 1 << 16];
    loop {
        match file.read(&mut buffer).map_err(bad_file(path))? {
            0 => return Ok(hex::encode(sha256.finish())),
            len => sha256.update(&buffer[..len]),
        }
    }
}
