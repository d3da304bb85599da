//! Gives an answer's rows to a client that may stop reading for any length of time.
//!
//! Decoding Parquet takes megabytes. So only a few answers do it at once, a stretch at a time, and the rows wait in a file.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::BytesMut;
use futures::stream;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::RowGroupMetaData;
use pgwire::api::results::{FieldInfo, QueryResponse};
use pgwire::messages::data::DataRow;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::sync::Semaphore;
use xorcast_model::DiskReserve;

use crate::rows::{Outcome, encode};
use crate::{code, error};

const DECODING_AT_ONCE_MAX: usize = 2;
const STRETCH_BYTES: usize = 16 << 20;
const BATCH_BYTES: i64 = 1 << 20;
const BATCH_ROWS_MAX: i64 = 1_024;
const BUFFER_BYTES: usize = 16 << 10;

pub struct Answers {
    /// For files without a name.
    pub dir: PathBuf,
    reserve: DiskReserve,
    turns: Arc<Semaphore>,
}

impl Answers {
    pub fn new(dir: PathBuf, reserve: DiskReserve) -> Arc<Self> {
        Arc::new(Self { dir, reserve, turns: Arc::new(Semaphore::new(DECODING_AT_ONCE_MAX)) })
    }

    pub fn of_parquet(self: &Arc<Self>, fields: Vec<FieldInfo>, parquet: File) -> QueryResponse {
        let fields = Arc::new(fields);
        let rest = Undecoded { answers: self.clone(), fields: fields.clone(), parquet, group: 0, offset: 0 };
        let next = |state| async {
            let unsendable = |problem| error(code::SYSTEM_ERROR, format!("the answer cannot be sent: {problem}"));
            next_row(state).await.map_err(unsendable)
        };
        QueryResponse::new(fields, stream::try_unfold((None, rest), next))
    }
}

struct Undecoded {
    answers: Arc<Answers>,
    fields: Arc<Vec<FieldInfo>>,
    parquet: File,
    group: usize,
    /// In rows of that group.
    offset: usize,
}

/// One row or more, each with its length before it.
struct Stretch {
    file: BufReader<tokio::fs::File>,
    rows: usize,
}

type Rest = (Option<Stretch>, Undecoded);

async fn next_row((mut stretch, mut rest): Rest) -> Outcome<Option<(DataRow, Rest)>> {
    if stretch.is_none() {
        let turn = rest.answers.turns.clone().acquire_owned().await?;
        (stretch, rest) = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            Outcome::Ok((rest.decode_stretch()?, rest))
        })
        .await??;
    }
    let Some(Stretch { mut file, rows }) = stretch else { return Ok(None) };
    let mut data = BytesMut::zeroed(file.read_u32().await? as usize);
    file.read_exact(&mut data).await?;
    let row = DataRow::new(data, rest.fields.len().try_into()?);
    Ok(Some((row, ((rows > 1).then(|| Stretch { file, rows: rows - 1 }), rest))))
}

impl Undecoded {
    fn decode_stretch(&mut self) -> Outcome<Option<Stretch>> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(self.parquet.try_clone()?)?;
        let groups = builder.metadata().row_groups();
        while groups.get(self.group).is_some_and(|group| self.offset as i64 >= group.num_rows()) {
            (self.group, self.offset) = (self.group + 1, 0);
        }
        let Some(batch_rows) = groups.get(self.group).map(batch_rows) else { return Ok(None) };
        let builder = builder.with_row_groups(vec![self.group]).with_offset(self.offset).with_batch_size(batch_rows);
        let (mut file, mut rows, mut bytes) = (BufWriter::new(tempfile::tempfile_in(&self.answers.dir)?), 0, 0);
        for batch in builder.build()? {
            let encoded = encode(&batch?, &self.fields)?;
            let batch_bytes = encoded.iter().map(|row| size_of::<u32>() + row.len()).sum();
            self.answers.reserve.admit(batch_bytes)?;
            for row in &encoded {
                file.write_all(&u32::try_from(row.len())?.to_be_bytes())?;
                file.write_all(row)?;
            }
            (rows, bytes) = (rows + encoded.len(), bytes + batch_bytes);
            if bytes >= STRETCH_BYTES {
                break;
            }
        }
        let mut file = file.into_inner()?;
        file.rewind()?;
        self.offset += rows;
        Ok(Some(Stretch { file: BufReader::with_capacity(BUFFER_BYTES, file.into()), rows }))
    }
}

fn batch_rows(group: &RowGroupMetaData) -> usize {
    // A dictionary can make long texts look short.
    let sizes = group.columns().iter().map(|it| it.unencoded_byte_array_data_bytes().unwrap_or(it.uncompressed_size()));
    (BATCH_BYTES * group.num_rows() / sizes.sum::<i64>().max(1)).clamp(1, BATCH_ROWS_MAX) as usize
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringArray};
    use futures::TryStreamExt;
    use parquet::arrow::ArrowWriter;
    use pgwire::api::portal::Format;

    use super::*;
    use crate::rows::{fields, text_column};

    #[tokio::test]
    async fn every_row_comes_once_across_stretches_and_row_groups() {
        let texts = Vec::from_iter((0..5_000).map(|number| format!("{number:5000}")));
        let column: ArrayRef = Arc::new(StringArray::from(texts.clone()));
        let batch = RecordBatch::try_from_iter([("t", column)]).unwrap();
        let mut writer = ArrowWriter::try_new(tempfile::tempfile().unwrap(), batch.schema(), None).unwrap();
        for (first, rows) in [(0, 4_999), (4_999, 1)] {
            writer.write(&batch.slice(first, rows)).and_then(|()| writer.flush()).unwrap();
        }
        let fields = fields(&[text_column("t")], &Format::UnifiedText).unwrap();
        let answers = Answers::new(std::env::temp_dir(), DiskReserve::default());
        let mut response = answers.of_parquet(fields, writer.into_inner().unwrap());
        let rows: Vec<_> = response.data_rows().try_collect().await.unwrap();
        assert!(rows.iter().map(|row| &row.data[4..]).eq(texts.iter().map(String::as_bytes)));
    }
}
