//! `xorcast bench`: times jobs on a cluster of its own, and checks every answer.

mod args;
mod breakdown;
mod churn;
mod clock;
mod faults;
mod figures;
mod ingest;
mod logs;
mod meeting;
mod session;
mod standing;
mod storm;
mod streams;

use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::json;
use xorcast_model::Shuffle;
use xorcast_model::engine::OutputFormat;
use xorcast_workload::Filing;

pub use self::args::Args;
use self::args::Clock;
use self::figures::{Run, Summary, airtime_table, header};
use self::session::Session;
use crate::config::{CONFIG_FILE, Config};
use crate::exit::{bad_input, print, print_lines};
use crate::files::{WholeFile, sha256_of, temporary_folder, write_json};
use crate::generate::Workload;
use crate::host::now_unix_ms;
use crate::input::boxes_needed;
use crate::task::{REFERENCE_MEMORY_MIB, Task, TaskArgs};

pub async fn bench(args: Args) -> Result<()> {
    let mut args = args.with_preset();
    args.json.iter().try_for_each(|path| WholeFile::check(path))?;
    if args.early_faults && args.clock != Clock::Standing {
        return Err(bad_input("--early-faults needs --clock standing"));
    }
    let strikes_leader = args.strike_leader || !args.strike_leader_in.is_empty();
    if strikes_leader && !matches!(args.clock, Clock::Standing | Clock::Paced) {
        return Err(bad_input("--strike-leader and --strike-leader-in need --clock standing or paced"));
    }
    if args.starves() && !matches!(args.clock, Clock::Standing | Clock::Paced) {
        return Err(bad_input("starved segments need --clock standing or paced"));
    }
    let has_further = args.further_schedules > 0 || args.further_queries > 0;
    if has_further && (args.clock != Clock::Standing || args.workload != Workload::Meters) {
        return Err(bad_input("--further-schedules and --further-queries need --clock standing and --workload meters"));
    }
    if args.power_cut && args.clock != Clock::Placed {
        return Err(bad_input("--power-cut needs --clock placed"));
    }
    if args.late_share != 0.0 && args.clock != Clock::Ingest {
        return Err(bad_input("--late-share needs --clock ingest"));
    }
    if args.clock == Clock::Ingest && (args.cluster.is_some() || args.faults > 0) {
        return Err(bad_input("--clock ingest runs on one machine, without faults"));
    }
    if let Some(dir) = &args.cluster {
        let network = Config::load(&dir.join(CONFIG_FILE))?.network;
        args.grid.segments.get_or_insert(network.segments.len() as u16);
        args.grid.nodes_per_segment.get_or_insert((network.boxes.len() / network.segments.len()) as u16);
    }
    let folder = temporary_folder()?;
    let output = folder.path().join("output.csv");
    if let Some(earlier) = args.check.as_deref().map(standing::EarlierRun::read).transpose()? {
        args.expect_sha256 = Some(earlier.output_sha256.clone());
        return earlier.check(&prepare(&mut args, folder.path(), &output).await?.0, &output).await;
    }
    if args.clock == Clock::Streams && args.cluster.is_some() {
        return Err(bad_input("--clock streams runs on one machine"));
    }
    if args.clock == Clock::Storm && args.window_seconds < 60 {
        return Err(bad_input("a storm needs windows of 60 s or more"));
    }
    if args.clock == Clock::Paced {
        if args.data.is_some() || args.workload == Workload::Terasort {
            return Err(bad_input("--clock paced makes its own readings"));
        }
        (args.file_gap, args.last_gap) = (args.file_seconds as f64, args.file_seconds as f64);
        return standing::paced::run(&args, folder.path()).await;
    }
    if matches!(args.clock, Clock::Storm | Clock::Streams) {
        if args.data.is_some() || args.faults > 0 || args.workload != Workload::Meters {
            return Err(bad_input("this clock has its own input, and takes no --faults"));
        }
        return match args.clock {
            Clock::Storm => storm::run(&args, folder.path()).await,
            _ => streams::run(&args, folder.path()).await,
        };
    }
    let (task, expected_sha256) = prepare(&mut args, folder.path(), &output).await?;
    if args.clock == Clock::Standing {
        return standing::run(&args, &task, &expected_sha256, &output).await;
    }
    if args.clock == Clock::Ingest {
        return ingest::run(&args, &task, &expected_sha256, &output).await;
    }

    let shuffles: Vec<Shuffle> = args.shuffle.iter().map(|&shuffle| shuffle.into()).collect();
    let mut session = Session::start(&args, &task).await?;
    let (mut fault_span_s, mut without_faults, mut runs) = (args.fault_span, None, Vec::<Run>::new());
    while runs.len() < shuffles.len() * usize::from(args.repeats) {
        if args.clock == Clock::Cold && (without_faults.is_some() || !runs.is_empty()) {
            session.stop().await?;
            session = Session::start(&args, &task).await?;
        }
        let (repeat, shuffle) = (runs.len() / shuffles.len(), shuffles[runs.len() % shuffles.len()]);
        let seed = args.seed_of_run(repeat);
        let strikes = fault_span_s.map(|span_s| session.draw_faults(span_s, seed)).unwrap_or_default();
        let run = session.run(shuffle, strikes, &output).await?;
        let sha256 = run.output_sha256.as_deref().unwrap_or_default();
        ensure!(sha256.eq_ignore_ascii_case(&expected_sha256), "WRONG ANSWER: SHA-256 {sha256}, not {expected_sha256}");
        let (seconds, job_s, faults) = (run.seconds, run.job_s(), run.faults());
        print(format_args!("{shuffle:?}, {faults} faults: {seconds:.2} s, of which {job_s:.2} s from the submission"))?;
        if args.faults > 0 && fault_span_s.is_none() {
            without_faults = Some(run);
        } else {
            runs.push(run);
        }
        // A cluster's first job is often its slowest, and faults spread over its time would miss the later ones.
        fault_span_s = args.fault_span.or(Some(fault_span_s.unwrap_or(job_s).min(job_s)));
    }

    let config = &session.cluster().config;
    let bits_per_second = config.network.segments[0].share_bits_per_second;
    let summaries: Vec<_> = shuffles.iter().map(|&shuffle| Summary::of(&runs, shuffle, bits_per_second)).collect();
    summaries.iter().try_for_each(|summary| print_lines(summary.table()))?;
    runs.iter()
        .max_by(|a, b| a.seconds.total_cmp(&b.seconds))
        .into_iter()
        .try_for_each(|run| print_lines(airtime_table(run)))?;
    let mut figures = header(&args, config, &expected_sha256);
    figures["input"] = json!(session.inputs());
    figures["explanation"] = json!(session.explanation().await?);
    figures["summary"] = json!(summaries);
    figures["without_faults"] = json!(without_faults);
    figures["runs"] = json!(runs);
    args.json.iter().try_for_each(|path| write_json(path, &figures))?;
    session.stop().await
}

/// Settles the grid's size, makes the input if there is none, and finds the right answer's digest.
async fn prepare(args: &mut Args, folder: &Path, output: &Path) -> Result<(Task, String)> {
    let expected =
        args.data.as_ref().map(|dir| dir.join("expected.csv")).filter(|it| args.sql.is_none() && it.exists());
    let known_sha256 = args.expect_sha256.clone().map(Ok).or(expected.map(|path| sha256_of(&path))).transpose()?;
    if args.cluster.is_some() && known_sha256.is_none() {
        return Err(bad_input("no machine has all the input, so give expected.csv in --data, or --expect-sha256"));
    }
    if args.data.is_none() {
        let start_unix_s = match args.clock {
            // A spool takes only recent rows. But an answer that is known is for their usual time.
            Clock::Standing if known_sha256.is_none() => (now_unix_ms() / 3_600_000 - 1) * 3600,
            Clock::Ingest => now_unix_ms() / 900_000 * 900,
            _ => Filing::default().start_unix_s,
        };
        args.recipe(Filing { start_unix_s, ..args.filing() }, args.own_boxes())?.write(folder).await?;
    }
    let mut files = TaskArgs::of_folder(args.data.as_deref().unwrap_or(folder));
    files.sql = args.sql.clone().unwrap_or(files.sql);
    let task = Task::read(&files, OutputFormat::Csv).await?;
    args.grid = args.grid.fit(boxes_needed(task.files()));
    let sha256 = match known_sha256 {
        Some(sha256) => sha256,
        None => task.reference(output, REFERENCE_MEMORY_MIB).await.and_then(|()| sha256_of(output))?,
    };
    Ok((task, sha256))
}
