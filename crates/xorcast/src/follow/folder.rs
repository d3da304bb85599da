//! A folder with a Parquet file for each window. Readers of such folders pass over names that start with `_` or `.`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use async_trait::async_trait;
use xorcast_model::Window;

use super::{Delivery, Sink, file_name};
use crate::exit::bad_file;
use crate::files::WholeFile;

pub const CURSOR_FILE: &str = "_cursor";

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

pub fn read_if_there(path: &Path) -> Result<Option<String>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text.map_err(bad_file(path))?)),
    }
}

#[async_trait]
impl Sink for Folder {
    async fn cursor(&mut self) -> Result<Option<String>> {
        read_if_there(&self.0.join(CURSOR_FILE))
    }

    async fn replace(&mut self, delivery: &Delivery) -> Result<()> {
        self.write(delivery.window, &delivery.parquet)
    }

    async fn save_cursor(&mut self, cursor: &str) -> Result<()> {
        WholeFile::create(&self.0.join(CURSOR_FILE))?.finish_with(cursor.as_bytes())
    }
}
