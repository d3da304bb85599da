//! Long texts that compress well are read a few at a time.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use xorcast_codec::{ChunkWriter, read_chunks};

#[test]
fn a_batch_of_chunks_is_bounded_by_what_they_decode_to() {
    let texts = StringArray::from_iter_values((0..32).map(|it| format!("{it}-{}", "x".repeat(1_000_000))));
    let rows = RecordBatch::try_from_iter([("meter", Arc::new(texts) as _)]).unwrap();
    let (mut writer, mut chunks) = (ChunkWriter::for_result(rows.schema()), Vec::new());
    let mut keep = |chunk| {
        chunks.push(Ok(chunk));
        Ok(())
    };
    writer.push(&rows, &mut keep).unwrap();
    writer.finish(&mut keep).unwrap();
    let (mut chunks, mut count) = (chunks.into_iter().peekable(), 0);
    while chunks.peek().is_some() {
        let batch = read_chunks(&rows.schema(), &mut chunks, &[0]).unwrap();
        assert!(batch.num_rows() <= 4, "{}", batch.num_rows());
        count += batch.num_rows();
    }
    assert_eq!(count, 32);
}
