//! Times reading a file and writing it again, on one core: `speed SCHEMA_FILE DATA_FILE`.

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use xorcast_table::{ParquetWriter, Table, write_csv_rows};

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let [_, schema, data] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: speed SCHEMA_FILE DATA_FILE".into());
    };
    let table = Table::parse(&std::fs::read_to_string(schema)?)?;
    let batches: Vec<_> = table.read(data, data)?.collect::<Result<_, _>>()?;
    let row_count: usize = batches.iter().map(RecordBatch::num_rows).sum();
    let time = |name: &str, work: &dyn Fn() -> Outcome| -> Outcome {
        let mut best = Duration::MAX;
        for _ in 0..15 {
            let start = Instant::now();
            work()?;
            best = best.min(start.elapsed());
        }
        println!("{name:16}{:7.1} ns a row", best.as_nanos() as f64 / row_count as f64);
        Ok(())
    };
    time("read", &|| Ok(table.read(data, data)?.try_for_each(|batch| black_box(batch).map(drop))?))?;
    time("write CSV", &|| {
        let mut out = Vec::new();
        for batch in &batches {
            write_csv_rows(batch, &mut out)?;
            black_box(&mut out).clear();
        }
        Ok(())
    })?;
    time("write Parquet", &|| {
        let mut writer = ParquetWriter::new(&table.schema())?;
        batches.iter().try_for_each(|batch| writer.write(batch).map(drop))?;
        Ok(writer.finish().map(drop)?)
    })
}
