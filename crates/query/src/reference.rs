//! The single-machine run: the same stages as on a cluster, with threads for boxes and a scratch file for the network.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use xorcast_model::engine::{
    Conflicts, EngineError, Mapped, OutputFormat, Plan, Query, QueryTable, Resources, Result, Sink, Source, Stage,
    StageInfo, Step, Token, TokenRange,
};
use xorcast_model::{Blob, MemoryBudget, OwnWindow, STACK_BYTES, Scratch};

use crate::engine;
use crate::run::{keep_in, weigh_chunks};

/// Fewer threads run if each would have less memory than this.
const THREAD_BYTES_MIN: usize = 128 << 20;
/// The size of a map's batch, and of a reduce task. Smaller ones are used if threads would be idle.
const WORK_BYTES: std::ops::RangeInclusive<usize> = (64 << 10)..=(4 << 20);
/// A stored byte may need this much memory while it is mapped or sorted.
const WORKING_BYTES_PER_BYTE: usize = 128;
/// A key that several operators share is given up if one task would have more.
const SHARED_KEY_BYTES_MAX: usize = 4 * *WORK_BYTES.end();
/// Tasks are cut at multiples of this many tokens.
const BIN_BITS: u32 = 14;

#[derive(Clone, Debug)]
pub struct Reference {
    pub tables: Vec<TableFiles>,
    pub sql: String,
    pub now_unix_ms: i64,
    pub window: Option<OwnWindow>,
    pub format: OutputFormat,
    /// Where to spill.
    pub scratch_dir: PathBuf,
    pub memory_bytes_max: usize,
}

#[derive(Clone, Debug)]
pub struct TableFiles {
    /// The table's `CREATE TABLE` statement.
    pub definition: String,
    pub files: Vec<PathBuf>,
}

/// How far the files have been read, which is most of the work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub bytes_read: u64,
    pub bytes_total: u64,
    pub rows_read: u64,
}

/// Gives the conflicting rows. After an error, what `file` was given must be thrown away.
pub fn reference(run: &Reference, progress: &(dyn Fn(Progress) + Sync), file: Sink<'_>) -> Result<u64> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(run.memory_bytes_max / THREAD_BYTES_MIN).max(1);
    let resources = Resources {
        scratch: Scratch::new(MemoryBudget::new(run.memory_bytes_max / 4), run.scratch_dir.clone()),
        working_bytes_max: run.memory_bytes_max / 2 / threads,
        abandoned: Default::default(),
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES).build();
    pool.map_err(|error| EngineError::Local(error.to_string()))?.install(|| {
        let mut query = Query {
            sql: run.sql.clone(),
            tables: Vec::new(),
            now_unix_ms: run.now_unix_ms,
            window: run.window.clone(),
            format: run.format,
        };
        for table in &run.tables {
            let name = engine().parse_table(&table.definition)?.name;
            query.tables.push(QueryTable { name, definition: table.definition.clone(), bytes: 0 });
        }
        // Bad SQL is refused before any file is read.
        let needed = engine().plan(&query)?.tables();
        let tables = query.tables.iter().zip(&run.tables).filter(|(table, _)| needed.contains(&table.name));
        let stored = read_files(&tables.collect_vec(), &resources.scratch, progress)?;
        let mut machine = Machine { stored, resources, conflicts: Conflicts::default() };
        for table in &mut query.tables {
            let schema = xorcast_table::Table::parse(&table.definition)?.schema().clone();
            table.bytes = weigh_chunks(&schema, &machine.chunks(&Source::Table(table.name.clone())))?;
        }
        machine.run(engine().plan(&query)?, file).map(|()| machine.conflicts.total())
    })
}

fn total_bytes(chunks: &[Blob]) -> usize {
    chunks.iter().map(Blob::len).sum()
}

fn read_files(
    tables: &[(&QueryTable, &TableFiles)],
    scratch: &Scratch,
    report: &(dyn Fn(Progress) + Sync),
) -> Result<BTreeMap<Source, Vec<Blob>>> {
    let mut files = Vec::new();
    for (table, path) in tables.iter().flat_map(|(table, given)| given.files.iter().map(move |path| (table, path))) {
        let metadata = path.metadata().map_err(|error| EngineError::Invalid(format!("{}: {error}", path.display())))?;
        files.push((table, path, metadata.len()));
    }
    let progress = Mutex::new(Progress { bytes_total: files.iter().map(|file| file.2).sum(), ..Progress::default() });
    let read = files.par_iter().with_max_len(1).map(|(table, path, bytes)| {
        let mut chunks = Vec::new();

        let rows = engine().read_file(
            &table.definition,
            &path.into(),
            &path.display().to_string(),
            &mut keep_in(scratch, &mut chunks),
        )?;
        let mut progress = progress.lock();
        progress.bytes_read += bytes;
        progress.rows_read += rows;
        report(*progress);
        Ok((Source::Table(table.name.clone()), chunks))
    });
    let mut stored = BTreeMap::<Source, Vec<Blob>>::new();
    for (table, chunks) in read.collect::<Result<Vec<_>>>()? {
        stored.entry(table).or_default().extend(chunks);
    }
    Ok(stored)
}

struct Machine {
    stored: BTreeMap<Source, Vec<Blob>>,
    resources: Resources,
    conflicts: Conflicts,
}

impl Machine {
    fn chunks(&self, source: &Source) -> Vec<Blob> {
        self.stored.get(source).cloned().unwrap_or_default()
    }

    fn work_bytes(&self, total_bytes: usize) -> usize {
        let fair_share = total_bytes / (4 * rayon::current_num_threads());
        fair_share
            .min(self.resources.working_bytes_max / WORKING_BYTES_PER_BYTE)
            .clamp(*WORK_BYTES.start(), *WORK_BYTES.end())
    }

    fn all_chunks(&self, sources: &[Source]) -> Vec<Vec<Blob>> {
        sources.iter().map(|source| self.chunks(source)).collect()
    }

    /// The header waits for the first rows, since only a run that has written nothing can begin again.
    fn run(&mut self, plan: Arc<dyn Plan>, file: Sink<'_>) -> Result<()> {
        let (mut first, mut pieces) = (None, 0);
        let outcome = self.run_steps(plan.clone(), &mut |piece| {
            pieces += 1;
            if pieces == 1 {
                first = Some(piece);
                return Ok(());
            }
            first.take().into_iter().chain([piece]).try_for_each(&mut *file)
        });
        match outcome {
            Err(error)
                if pieces <= 1
                    && let Some(bet) = plan.bet_lost_by(&error.to_string()) =>
            {
                self.run_steps(plan.losing(bet), file)
            }
            outcome => outcome.and_then(|()| first.map_or(Ok(()), file)),
        }
    }

    fn run_steps(&mut self, mut plan: Arc<dyn Plan>, file: Sink<'_>) -> Result<()> {
        let mut finished = Vec::new();
        loop {
            let info = match plan.next_step(&finished)? {
                Step::Run(info) => info,
                Step::Finish(sources) => {
                    return plan.finish(
                        &finished,
                        &sources,
                        self.all_chunks(&sources),
                        &self.resources,
                        &false.into(),
                        file,
                    );
                }
            };
            if info.bets.small_results != 0 {
                plan = plan.losing(info.bets.small_results);
                continue;
            }
            let stage = plan.stage(&info, self.all_chunks(&info.sides), &self.resources)?;
            let mapped = self.map(&*stage, &info)?;
            let mapped = mapped.iter().map(|mapped| &**mapped).collect_vec();
            let reduce = |tasks: &[TokenRange]| -> Result<(Vec<Blob>, u64)> {
                let results = tasks.par_iter().with_max_len(1).map(|&task| self.reduce(&*stage, &mapped, task));
                let (chunks, conflicting_rows): (Vec<_>, Vec<_>) = results.collect::<Result<_>>()?;
                Ok((chunks.concat(), conflicting_rows.into_iter().sum()))
            };
            let (tasks, largest_bytes) = cut_tasks(&mapped, |bytes| self.work_bytes(bytes))?;
            if info.bets.even_key != 0 && largest_bytes > SHARED_KEY_BYTES_MAX {
                plan = plan.losing(info.bets.even_key);
                continue;
            }
            if info.writes_output {
                file(plan.output_header())?;
                for wave in tasks.chunks(rayon::current_num_threads()) {
                    reduce(wave)?.0.iter().try_for_each(|piece| file(piece.read_all()?))?;
                }
                return Ok(());
            }
            let (chunks, conflicting_rows) = match reduce(&tasks) {
                Err(EngineError::Memory(_)) if info.bets.even_key != 0 => {
                    plan = plan.losing(info.bets.even_key);
                    continue;
                }
                reduced => reduced?,
            };
            self.conflicts.add(&info, conflicting_rows);
            let weights = chunks.iter().map(|chunk| stage.weigh_result(&chunk.read_all()?));
            finished.push((info.id, weights.sum::<Result<_>>()?));
            self.stored.insert(Source::Stage(info.id), chunks);
        }
    }

    fn map(&self, stage: &dyn Stage, info: &StageInfo) -> Result<Vec<Arc<dyn Mapped>>> {
        let mut batches = Vec::new();
        for (input, chunks) in self.all_chunks(&info.inputs).into_iter().enumerate() {
            let bytes = total_bytes(&chunks);
            let batch_chunks = (chunks.len() * self.work_bytes(bytes) / bytes.max(1)).max(1);
            batches.extend(chunks.chunks(batch_chunks).map(|batch| (input, batch.to_vec())));
        }
        let map = |(input, batch): &(usize, Vec<Blob>)| {
            stage.map(*input, &batch.iter().map(Blob::read_all).collect::<std::io::Result<Vec<Bytes>>>()?)
        };
        batches.par_iter().with_max_len(1).map(map).collect()
    }

    fn reduce(&self, stage: &dyn Stage, mapped: &[&dyn Mapped], task: TokenRange) -> Result<(Vec<Blob>, u64)> {
        let (scratch, mut streams, mut stream) = (&self.resources.scratch, Vec::new(), Vec::new());
        for &one in mapped {
            stage.stream(&[one], &[task], &mut stream)?;
            // One heavy key can make a task of any size.
            if stream.len() > *WORK_BYTES.end() {
                streams.push(scratch.keep(std::mem::take(&mut stream))?);
            }
        }
        streams.push(scratch.keep(stream)?);
        let mut result = Vec::new();
        let conflicting_rows =
            stage.reduce(&[task], streams, &AtomicBool::new(false), &mut keep_in(scratch, &mut result))?;
        Ok((result, conflicting_rows))
    }
}

/// Ranges of about equal weight that cover every token, and the bytes of the largest that could not be cut.
fn cut_tasks(mapped: &[&dyn Mapped], work_bytes: impl Fn(usize) -> usize) -> Result<(Vec<TokenRange>, usize)> {
    let mut bins = vec![0; 1 << (Token::BITS - BIN_BITS)];
    for one in mapped {
        one.weigh(&mut |token, bytes| bins[(token >> BIN_BITS) as usize] += bytes as usize)?;
    }
    let (task_bytes, largest_bytes) = (work_bytes(bins.iter().sum()), bins.iter().copied().max().unwrap_or(0));
    let (mut tasks, mut first, mut bytes) = (Vec::new(), 0, 0);
    for (bin, weight) in (0..).zip(bins) {
        if bytes > 0 && bytes + weight > task_bytes {
            tasks.push(TokenRange { first, last: (bin << BIN_BITS) - 1 });
            (first, bytes) = (bin << BIN_BITS, 0);
        }
        bytes += weight;
    }
    tasks.push(TokenRange { first, last: Token::MAX });
    Ok((tasks, largest_bytes))
}
