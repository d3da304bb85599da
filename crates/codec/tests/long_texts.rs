//! Long texts that compress well are read a few at a time.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use xorcast_codec::{ChunkWriter, MapOutput, RunSet, read_chunks, write_stream};
use xorcast_model::Scratch;
use xorcast_model::engine::TokenRange;

fn long_rows() -> RecordBatch {
    let texts = StringArray::from_iter_values((0..32).map(|it| format!("{it}-{}", "x".repeat(1_000_000))));
    RecordBatch::try_from_iter([("meter", Arc::new(texts) as _)]).unwrap()
}

#[test]
fn a_set_of_runs_is_bounded_by_their_texts_too() {
    let (rows, scratch, mut stream) = (long_rows(), Scratch::unlimited(), Vec::new());
    let schema = rows.schema();
    let mapped = MapOutput::from_batches(0, &schema, &[rows], &Vec::from_iter(0..32), &scratch).unwrap();
    write_stream(&[&mapped], &[TokenRange::ALL], &mut stream).unwrap();
    let blobs = [scratch.keep(stream).unwrap()];
    let fits = |runs_max| RunSet::read(0, &schema, &blobs, runs_max).unwrap().is_some();
    assert_eq!([100_000, 1_000_000].map(fits), [false, true]);
}

#[test]
fn a_batch_of_chunks_is_bounded_by_what_they_decode_to() {
    let rows = long_rows();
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
