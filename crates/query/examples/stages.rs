//! Times each stage's map, streams and reduce on one core, in CPU nanoseconds for each row of the table.
//!
//!     stages SCHEMA QUERY.sql... -- FILE...
//!
//! The digest of the output shows whether a change kept the answer.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
use bytes::Bytes;
use itertools::Itertools;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rayon::prelude::*;
use xorcast_model::engine::{Mapped, Plan, Query, QueryTable, Resources, Source, Step, Token, TokenRange};
use xorcast_model::{Blob, Scratch};

/// About as on a busy box.
const BATCH_CHUNKS: usize = 25;
const TASK_BYTES: usize = 4 << 20;
const WORKING_BYTES_MAX: usize = 128 << 20;

fn main() -> Result<()> {
    let args = std::env::args().skip(1).collect_vec();
    let (texts, files) = args.split(|arg| arg == "--").collect_tuple().context("usage: SCHEMA QUERY... -- FILE...")?;
    let (engine, definition) = (xorcast_query::engine(), std::fs::read_to_string(&texts[0])?);
    let read = |file: &String| -> Result<(u64, Vec<Bytes>)> {
        let mut chunks = Vec::new();
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        Ok((engine.read_file(&definition, &file.into(), file, &mut keep)?, chunks))
    };
    let (rows, chunks): (Vec<_>, Vec<_>) = files.par_iter().map(read).collect::<Result<_>>()?;
    let (rows, chunks) = (rows.iter().sum::<u64>(), chunks.concat());
    let (name, bytes) = (engine.parse_table(&definition)?.name, chunks.iter().map(|chunk| chunk.len() as u64).sum());
    println!("{rows} rows, {bytes} bytes");
    for path in &texts[1..] {
        let tables = vec![QueryTable { name: name.clone(), definition: definition.clone(), bytes }];
        let query = Query {
            sql: std::fs::read_to_string(path)?,
            tables,
            now_unix_ms: 0,
            window: None,
            format: Default::default(),
        };
        println!("{path}");
        run(&*engine.plan(&query)?, BTreeMap::from([(Source::Table(name.clone()), chunks.clone())]), rows)?;
    }
    Ok(())
}

fn run(plan: &dyn Plan, mut stored: BTreeMap<Source, Vec<Bytes>>, rows: u64) -> Result<()> {
    let resources = Resources {
        scratch: Scratch::unlimited(),
        working_bytes_max: WORKING_BYTES_MAX,
        abandoned: Default::default(),
    };
    let blobs = |stored: &BTreeMap<Source, Vec<Bytes>>, sources: &[Source]| -> std::io::Result<Vec<Vec<Blob>>> {
        sources
            .iter()
            .map(|source| stored[source].iter().map(|chunk| resources.scratch.keep(chunk.clone())).collect())
            .collect()
    };
    let (mut finished, mut output) = (Vec::new(), Vec::new());
    loop {
        let mut keep = |piece| {
            output.push(piece);
            Ok(())
        };
        let info = match plan.next_step(&finished)? {
            Step::Run(info) => info,
            Step::Finish(sources) => {
                break plan.finish(
                    &finished,
                    &sources,
                    blobs(&stored, &sources)?,
                    &resources,
                    &false.into(),
                    &mut keep,
                )?;
            }
        };
        let stage = plan.stage(&info, blobs(&stored, &info.sides)?, &resources)?;
        let [mut map_us, mut stream_us, mut reduce_us] = [0; 3];
        let mut mapped = Vec::new();
        for (input, source) in info.inputs.iter().enumerate() {
            for batch in stored[source].chunks(BATCH_CHUNKS) {
                mapped.push(timed(&mut map_us, || stage.map(input, batch))?);
            }
        }
        for task in tasks(&mapped.iter().map(|one| &**one).collect_vec())? {
            let mut streams = Vec::new();
            timed(&mut stream_us, || mapped.iter().try_for_each(|one| stage.stream(&[&**one], &[task], &mut streams)))?;
            let streams = vec![resources.scratch.keep(streams)?];
            timed(&mut reduce_us, || stage.reduce(&[task], streams, &AtomicBool::new(false), &mut keep))?;
        }
        let [map, stream, reduce] = [map_us, stream_us, reduce_us].map(|us| us as f64 * 1e3 / rows as f64);
        println!("  stage {}: map {map:.1}, streams {stream:.1}, reduce {reduce:.1}", finished.len() + 1);
        if info.writes_output {
            break;
        }
        finished.push((info.id, output.iter().map(|chunk| chunk.len() as u64).sum()));
        stored.insert(Source::Stage(info.id), std::mem::take(&mut output));
    }
    println!("  output {:016x}", xxhash_rust::xxh3::xxh3_64(&output.concat()));
    Ok(())
}

fn tasks(mapped: &[&dyn Mapped]) -> Result<Vec<TokenRange>> {
    let mut weights = BTreeMap::<Token, usize>::new();
    for one in mapped {
        one.weigh(&mut |token, bytes| *weights.entry(token).or_default() += bytes as usize)?;
    }
    let (mut tasks, mut first, mut bytes) = (Vec::new(), 0, 0);
    for (token, weight) in weights {
        if bytes > 0 && bytes + weight > TASK_BYTES {
            tasks.push(TokenRange { first, last: token - 1 });
            (first, bytes) = (token, 0);
        }
        bytes += weight;
    }
    tasks.push(TokenRange { first, last: Token::MAX });
    Ok(tasks)
}

fn timed<T>(total_us: &mut i64, work: impl FnOnce() -> T) -> T {
    let now = || {
        getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |used| (used.user_time() + used.system_time()).num_microseconds())
    };
    let start = now();
    let outcome = work();
    *total_us += now() - start;
    outcome
}
