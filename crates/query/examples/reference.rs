//! Times the reference run: `reference SQL_FILE SCHEMA_FILE DIR [SCHEMA_FILE DIR]...` prints the result.

use std::error::Error;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use xorcast_model::engine::OutputFormat;
use xorcast_query::{Reference, TableFiles};

/// The files in the boxes' folders under `dir`.
fn files(dir: &Path) -> std::io::Result<Vec<PathBuf>> {
    let boxes = dir.read_dir()?.flatten().flat_map(|folder| folder.path().read_dir());
    Ok(boxes.flatten().flatten().map(|file| file.path()).collect())
}

fn cpu_seconds() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process can ask about itself");
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let mut tables = Vec::new();
    for pair in args[1..].chunks(2) {
        tables.push(TableFiles { definition: std::fs::read_to_string(&pair[0])?, files: files(pair[1].as_ref())? });
    }
    let run = Reference {
        tables,
        sql: std::fs::read_to_string(&args[0])?,
        now_unix_ms: 0,
        window: None,
        format: OutputFormat::Csv,
        scratch_dir: std::env::temp_dir(),
        memory_bytes_max: std::env::var("MEMORY_MIB").map_or(Ok(8192), |mib| mib.parse())? << 20,
    };
    let (start, read) = (Instant::now(), Mutex::new((0.0, 0.0)));
    let clocks = || (start.elapsed().as_secs_f64(), cpu_seconds());
    let progress = |_| *read.lock() = clocks();
    xorcast_query::reference(&run, &progress, &mut |piece| Ok(std::io::stdout().write_all(&piece)?))?;
    let (read, end) = (read.into_inner(), clocks());
    eprintln!("read {:.2} s, {:.2} CPU s; query {:.2} s, {:.2} CPU s", read.0, read.1, end.0 - read.0, end.1 - read.1);
    Ok(())
}
