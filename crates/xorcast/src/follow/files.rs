//! A Parquet file for each window. Readers of such folders pass over names that start with `_` or `.`.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{BooleanArray, RecordBatch, new_null_array};
use async_trait::async_trait;
use bytes::Bytes;
use xorcast_model::Window;
use xorcast_table::ParquetWriter;

use super::Sink;
use super::delivery::{Delivery, PROVISIONAL, Rows, reader};
use crate::exit::bad_input;

pub const CURSOR_FILE: &str = "_cursor";
/// Lists the files that `export` wrote, which have the same names as a follower's.
pub const EXPORTED_FILE: &str = ".exported";

#[async_trait]
pub trait Files: Send + Sync {
    async fn get(&self, name: &str) -> Result<Option<Bytes>>;

    /// Whole or not at all, and durably.
    async fn put(&self, name: &str, content: Bytes) -> Result<()>;
}

/// Some file systems take no colon.
pub fn file_name(window: Window) -> String {
    format!("{}.parquet", window.to_string().replace(':', ""))
}

#[async_trait]
impl<T: Files> Sink for T {
    async fn cursor(&mut self) -> Result<Option<String>> {
        let cursor = self.get(CURSOR_FILE).await?;
        if cursor.is_none() && self.get(EXPORTED_FILE).await?.is_some() {
            return Err(bad_input("the destination has an export, whose files would be replaced"));
        }
        Ok(cursor.map(|it| String::from_utf8(it.into())).transpose()?)
    }

    fn upload_bytes(&self, parquet: &Bytes) -> Result<usize> {
        Ok(parquet.len())
    }

    async fn advance(&mut self, from: Option<&str>, delivery: &Delivery, to: &str) -> Result<bool> {
        let name = file_name(delivery.window);
        let parquet = match &delivery.rows {
            Rows::Replace(parquet) => Some(parquet.clone()),
            &Rows::Mark { is_provisional } => {
                self.get(&name).await?.map(|it| marked(&it, is_provisional)).transpose()?
            }
            Rows::Keep => None,
        };
        let cursor = (CURSOR_FILE, Bytes::from(to.to_owned()));
        for (name, content) in parquet.map(|it| (name.as_str(), it)).into_iter().chain([cursor]) {
            if self.cursor().await?.as_deref() != from {
                return Ok(false);
            }
            self.put(name, content).await?;
        }
        Ok(true)
    }
}

/// The column after `provisional` is the missing share, which is then unknown.
fn marked(parquet: &Bytes, is_provisional: bool) -> Result<Bytes> {
    let reader = reader(parquet)?;
    let place = reader.schema().index_of(PROVISIONAL)?;
    let (mut writer, mut file) = (ParquetWriter::new(reader.schema())?, Vec::new());
    for batch in reader.build()? {
        let (schema, mut columns, rows) = batch?.into_parts();
        columns[place] = Arc::new(BooleanArray::from(vec![is_provisional; rows]));
        columns[place + 1..].iter_mut().for_each(|it| *it = new_null_array(it.data_type(), rows));
        file.extend(writer.write(&RecordBatch::try_new(schema, columns)?)?);
    }
    file.extend(writer.finish()?);
    Ok(file.into())
}
