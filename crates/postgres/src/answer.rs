//! Gives an answer's rows to a client that may stop reading for any length of time.
//!
//! Decoding Parquet takes megabytes. So only a few answers do it at once, a stretch at a time, and the rows wait on the disk.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::stream;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::RowGroupMetaData;
use pgwire::api::results::{FieldInfo, QueryResponse};
use pgwire::messages::data::DataRow;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use xorcast_model::{Blob, CheckedFile, Scratch};
use xorcast_table::ParquetBytes;

use crate::rows::{Outcome, encode};
use crate::{code, error};

const DECODING_AT_ONCE_MAX: usize = 2;
const STRETCH_BYTES: u64 = 16 << 20;
const BATCH_BYTES: i64 = 1 << 20;
const BATCH_ROWS_MAX: i64 = 1_024;
/// A waiting client holds one in memory.
const PIECE_BYTES: usize = 32 << 10;

pub struct Answers {
    scratch: Scratch,
    turns: Arc<Semaphore>,
}

impl Answers {
    pub fn new(scratch: Scratch) -> Arc<Self> {
        Arc::new(Self { scratch, turns: Arc::new(Semaphore::new(DECODING_AT_ONCE_MAX)) })
    }

    pub fn of_parquet(self: &Arc<Self>, fields: Vec<FieldInfo>, parquet: CheckedFile) -> QueryResponse {
        let fields = Arc::new(fields);
        let rest = Undecoded { answers: self.clone(), fields: fields.clone(), parquet, group: 0, offset: 0 };
        let next = |state| async {
            let unsendable = |problem| error(code::SYSTEM_ERROR, format!("the answer cannot be sent: {problem}"));
            next_row(state).await.map_err(unsendable)
        };
        QueryResponse::new(fields, stream::try_unfold((Stretch::default(), rest), next))
    }
}

struct Undecoded {
    answers: Arc<Answers>,
    fields: Arc<Vec<FieldInfo>>,
    parquet: CheckedFile,
    group: usize,
    /// In rows of that group.
    offset: usize,
}

/// Whole rows, each with its length before it.
#[derive(Default)]
struct Stretch {
    piece: Bytes,
    later_pieces: VecDeque<Blob>,
}

type Rest = (Stretch, Undecoded);

async fn next_row((mut stretch, mut rest): Rest) -> Outcome<Option<(DataRow, Rest)>> {
    if stretch.piece.is_empty() {
        if stretch.later_pieces.is_empty() {
            let turn = rest.answers.turns.clone().acquire_owned().await?;
            (stretch.later_pieces, rest) = spawn_blocking(move || {
                let _turn = turn;
                Outcome::Ok((rest.decode_stretch()?, rest))
            })
            .await??;
        }
        let Some(piece) = stretch.later_pieces.pop_front() else { return Ok(None) };
        stretch.piece = spawn_blocking(move || piece.read_all()).await??;
    }
    let row_bytes = stretch.piece.get_u32() as usize;
    let row = DataRow::new(stretch.piece.split_to(row_bytes).into(), rest.fields.len().try_into()?);
    Ok(Some((row, (stretch, rest))))
}

impl Undecoded {
    /// It has no pieces at the end of the answer.
    fn decode_stretch(&mut self) -> Outcome<VecDeque<Blob>> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(ParquetBytes(self.parquet.clone()))?;
        let groups = builder.metadata().row_groups();
        while groups.get(self.group).is_some_and(|group| self.offset as i64 >= group.num_rows()) {
            (self.group, self.offset) = (self.group + 1, 0);
        }
        let Some(batch_rows) = groups.get(self.group).map(batch_rows) else { return Ok(VecDeque::new()) };
        let builder = builder.with_row_groups(vec![self.group]).with_offset(self.offset).with_batch_size(batch_rows);
        let (scratch, mut pieces, mut piece) = (self.answers.scratch.for_job(), VecDeque::new(), Vec::new());
        for batch in builder.build()? {
            for row in encode(&batch?, &self.fields)? {
                piece.put_u32(row.len().try_into()?);
                piece.put_slice(&row);
                self.offset += 1;
                if piece.len() >= PIECE_BYTES {
                    pieces.push_back(scratch.spill(&std::mem::take(&mut piece))?);
                }
            }
            if scratch.spilled_bytes() >= STRETCH_BYTES {
                break;
            }
        }
        if !piece.is_empty() {
            pieces.push_back(scratch.spill(&piece)?);
        }
        Ok(pieces)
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
    use xorcast_model::CheckedPath;

    use super::*;
    use crate::rows::{fields, text_column};

    fn answer_of(texts: &[String]) -> (CheckedPath, QueryResponse) {
        let column: ArrayRef = Arc::new(StringArray::from(texts.to_vec()));
        let batch = RecordBatch::try_from_iter([("t", column)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        for (first, rows) in [(0, texts.len() - 1), (texts.len() - 1, 1)] {
            writer.write(&batch.slice(first, rows)).and_then(|()| writer.flush()).unwrap();
        }
        let mut file = Scratch::unlimited().new_file().unwrap();
        file.write(&writer.into_inner().unwrap()).unwrap();
        let (path, fields) = (file.finish().unwrap(), fields(&[text_column("t")], &Format::UnifiedText).unwrap());
        (path.clone(), Answers::new(Scratch::unlimited()).of_parquet(fields, path.open().unwrap()))
    }

    #[tokio::test]
    async fn every_row_comes_once_across_stretches_and_row_groups() {
        let texts = Vec::from_iter((0..5_000).map(|number| format!("{number:5000}")));
        let rows: Vec<_> = answer_of(&texts).1.data_rows().try_collect().await.unwrap();
        assert!(rows.iter().map(|row| &row.data[4..]).eq(texts.iter().map(String::as_bytes)));
    }

    #[tokio::test]
    async fn an_answer_that_the_disk_has_damaged_is_an_error() {
        let (path, mut response) = answer_of(&["1001 kW".into(), "7 kW".into()]);
        let mut bytes = std::fs::read(path.as_path()).unwrap();
        let digit = bytes.windows(4).position(|it| it == b"1001").unwrap();
        bytes[digit] ^= 2;
        std::fs::write(path.as_path(), bytes).unwrap();
        let error = response.data_rows().try_collect::<Vec<_>>().await.unwrap_err();
        assert!(error.to_string().contains("disk gave back other bytes"), "{error}");
    }
}
