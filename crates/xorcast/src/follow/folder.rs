//! Files in a folder.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use xorcast_model::Window;

use super::files::{CURSOR_FILE, Files, file_name};
use crate::exit::bad_file;
use crate::files::WholeFile;

pub struct Folder(PathBuf);

impl Folder {
    pub fn create(dir: PathBuf) -> Result<Self> {
        fs::create_dir_all(&dir).map_err(bad_file(&dir))?;
        WholeFile::check(&dir.join(CURSOR_FILE)).map(|()| Self(dir))
    }

    pub fn write(&self, window: Window, parquet: &[u8]) -> Result<()> {
        WholeFile::create(&self.0.join(file_name(window)))?.finish_with(parquet)
    }
}

pub fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        content => Ok(Some(content.map_err(bad_file(path))?)),
    }
}

#[async_trait]
impl Files for Folder {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(read_if_there(&self.0.join(name))?.map(Bytes::from))
    }

    async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        // It may have been deleted, to have everything copied again.
        fs::create_dir_all(&self.0).map_err(bad_file(&self.0))?;
        WholeFile::create(&self.0.join(name))?.finish_with(&content)
    }
}
