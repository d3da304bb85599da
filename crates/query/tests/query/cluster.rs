//! Stands in for the cluster. A seed picks the batches, the tasks, the order of streams and what counts as large.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use itertools::Itertools;
use rand::prelude::*;
use xorcast_model::engine::{
    Bets, Engine, Lender, Mapped, OutputFormat, Plan, Printer, Query, QueryTable, Resources, Result, Source, Stage,
    StageId, StageInfo, Step, Token, TokenRange,
};
use xorcast_model::{Blob, MemoryBudget, Scratch};
use xorcast_query::engine;

pub const NOW_UNIX_MS: i64 = 1_799_145_000_000;
pub const LARGE_BYTES: u64 = 1 << 40;
/// Large for any other table, but boxes keep a lookup table of this size.
pub const KEPT_LOOKUP_BYTES: u64 = 12 << 20;

/// One for all tests, so that any lookup that it keeps has the chance to be taken for another.
static ENGINE: LazyLock<Arc<dyn Engine>> = LazyLock::new(engine);

#[derive(Clone, Default)]
pub struct Tables(BTreeMap<String, (String, Vec<Bytes>)>);

impl Tables {
    /// Deals the rows over `files` files.
    pub fn add(&mut self, definition: &str, csv: &str, files: usize, rng: &mut StdRng) {
        let (header, rows) = csv.split_once('\n').unwrap();
        let mut parts = vec![format!("{header}\n"); files];
        for row in rows.split_inclusive('\n') {
            parts.choose_mut(rng).unwrap().push_str(row);
        }
        for part in parts {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, part).unwrap();
            self.add_file(definition, file.path());
        }
    }

    pub fn add_file(&mut self, definition: &str, path: &Path) {
        let name = engine().parse_table(definition).unwrap().name;
        let (_, chunks) = self.0.entry(name).or_insert_with(|| (definition.to_owned(), Vec::new()));
        let mut keep = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        engine().read_file(definition, &path.into(), "rows.csv", &mut keep).unwrap();
    }

    pub fn chunks(&self, table: &str) -> &[Bytes] {
        &self.0[table].1
    }

    /// With only the rows that have the values which this query names.
    pub fn sifted_for(&self, sql: &str) -> Self {
        let (plan, mut sifted) = (self.plan(sql, OutputFormat::Csv, |_| false).unwrap(), self.clone());
        for (name, (definition, chunks)) in &mut sifted.0 {
            *chunks = ENGINE.sift(definition, &plan.values_read(name), chunks, usize::MAX).unwrap().concat();
        }
        sifted
    }

    pub fn plan(
        &self,
        sql: &str,
        format: OutputFormat,
        mut is_large: impl FnMut(&str) -> bool,
    ) -> Result<Arc<dyn Plan>> {
        self.plan_sized(sql, format, |name| is_large(name).then_some(LARGE_BYTES))
    }

    pub fn plan_sized(
        &self,
        sql: &str,
        format: OutputFormat,
        claimed_bytes: impl FnMut(&str) -> Option<u64>,
    ) -> Result<Arc<dyn Plan>> {
        ENGINE.plan(&self.query(sql, format, claimed_bytes))
    }

    fn query(&self, sql: &str, format: OutputFormat, mut claimed_bytes: impl FnMut(&str) -> Option<u64>) -> Query {
        let table = |(name, (definition, chunks)): (&String, &(String, Vec<Bytes>))| {
            let bytes = claimed_bytes(name).unwrap_or_else(|| total_bytes(chunks));
            QueryTable { name: name.clone(), definition: definition.clone(), bytes }
        };
        Query {
            sql: sql.into(),
            tables: self.0.iter().map(table).collect(),
            now_unix_ms: NOW_UNIX_MS,
            window: None,
            format,
        }
    }
}

fn total_bytes(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

pub struct Cluster {
    rng: StdRng,
    stored: BTreeMap<Source, Vec<Bytes>>,
    /// The chance that the planner is told that a table or a result is huge.
    pub large_share: f64,
    pub large_table_bytes: u64,
    pub format: OutputFormat,
    pub resources: Resources,
    pub stages: Vec<StageInfo>,
    pub shuffled_bytes: usize,
    /// The most distinct tokens that any stage had.
    pub tokens_max: usize,
    /// If a query can borrow from this one, its first stage's second holder runs this one's map.
    pub lender_sql: Option<String>,
    pub has_borrowed: bool,
    pub loses_bets: bool,
    /// The chance that tasks print their results, where they may.
    pub printed_share: f64,
    pub has_printed: bool,
    /// Where it can, it writes the output with [`Plan::writer_after`].
    pub uses_writer: bool,
    /// The most that any stage found.
    pub conflicting_rows: u64,
}

/// The output as text, from a cluster that the seed shapes.
pub fn run(tables: &Tables, sql: &str, seed: u64) -> Result<String> {
    Ok(String::from_utf8(Cluster::new(seed).run(tables, sql)?).unwrap())
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let scratch = Scratch::new(MemoryBudget::new(*[0, 1 << 30].choose(&mut rng).unwrap()), std::env::temp_dir());
        Self {
            resources: Resources {
                scratch,
                working_bytes_max: *[64 << 10, 128 << 20].choose(&mut rng).unwrap(),
                abandoned: Default::default(),
            },
            large_share: [0.0, 1.0, 0.5, 0.5][seed as usize % 4],
            large_table_bytes: [LARGE_BYTES, KEPT_LOOKUP_BYTES, KEPT_LOOKUP_BYTES][seed as usize % 3],
            format: OutputFormat::Csv,
            stored: BTreeMap::new(),
            stages: Vec::new(),
            shuffled_bytes: 0,
            tokens_max: 0,
            lender_sql: None,
            has_borrowed: false,
            loses_bets: seed % 4 > 1,
            printed_share: [1.0, 0.0, 0.5, 0.5][seed as usize % 4],
            has_printed: false,
            uses_writer: false,
            conflicting_rows: 0,
            rng,
        }
    }

    pub fn run(&mut self, tables: &Tables, sql: &str) -> Result<Vec<u8>> {
        self.stored =
            tables.0.iter().map(|(name, (_, chunks))| (Source::Table(name.clone()), chunks.clone())).collect();
        let large = tables.0.keys().filter(|_| self.rng.random_bool(self.large_share)).collect_vec();
        let bytes = self.large_table_bytes;
        // Each box plans for itself.
        let query = |sql| tables.query(sql, self.format, |name| large.iter().any(|it| *it == name).then_some(bytes));
        let (mut coordinator, mut worker) = (ENGINE.plan(&query(sql))?, ENGINE.plan(&query(sql))?);
        let mut lender = None;
        if let Some(query) = self.lender_sql.as_deref().map(query)
            && let Step::Run(info) = ENGINE.plan(&query)?.next_step(&[])?
            && let lending = (Lender { query, info })
            && let Some(plans) = coordinator.borrowing(&lending).zip(worker.borrowing(&lending))
        {
            ((coordinator, worker), lender, self.has_borrowed) = (plans, Some(lending), true);
        }
        let (mut finished, mut file) = (Vec::new(), Vec::new());
        loop {
            let info = match coordinator.next_step(&finished)? {
                Step::Run(info) => info,
                Step::Finish(sources) => {
                    let mut write = |piece: Bytes| {
                        file.extend(piece);
                        Ok(())
                    };
                    coordinator.finish(
                        &finished,
                        &sources,
                        self.whole(&sources),
                        &self.resources,
                        &self.resources.abandoned,
                        &mut write,
                    )?;
                    return Ok(file);
                }
            };
            if let Some(bet) = self.lost_bet(&info) {
                // As in a job, only the first stage that is tried gets the loan.
                (coordinator, lender) = (coordinator.losing(bet), None);
                continue;
            }
            self.stages.push(info.clone());
            let sides = self.whole(&info.sides);
            let holder = match lender.take() {
                Some(Lender { query, info }) => {
                    ENGINE.plan(&query)?.stage(&info, self.whole(&info.sides), &self.resources)?
                }
                None => coordinator.stage(&info, sides.clone(), &self.resources)?,
            };
            let stage = worker.stage(&info, sides, &self.resources)?;
            let results = self.run_stage(&info, &*stage, &*holder)?;
            if let Some(printer) = stage.printer().filter(|_| self.rng.random_bool(self.printed_share)) {
                return self.print(coordinator.output_header(), &*printer, results);
            }
            let result = results.concat();
            if info.writes_output {
                return Ok([coordinator.output_header()].into_iter().chain(result).flatten().collect());
            }
            if let Some(writer) = self.uses_writer.then(|| coordinator.writer_after(&info)).flatten() {
                let sample = &result[..self.rng.random_range(0..=result.len())];
                let splitters = coordinator.splitters(&writer, sample, self.rng.random_range(1..9), &self.resources)?;
                self.stored.extend([(writer.inputs[0].clone(), result), (writer.sides[0].clone(), splitters)]);
                let sides = self.whole(&writer.sides);
                let stage = worker.stage(&writer, sides, &self.resources)?;
                let pieces = self.run_stage(&writer, &*stage, &*stage)?.concat();
                self.stages.push(writer);
                return Ok([coordinator.output_header()].into_iter().chain(pieces).flatten().collect());
            }
            let weight = result.iter().map(|chunk| stage.weigh_result(chunk)).sum::<Result<_>>()?;
            finished.push((info.id, if self.rng.random_bool(self.large_share) { LARGE_BYTES } else { weight }));
            self.stored.insert(Source::Stage(info.id), result);
        }
    }

    /// A run may lose any bet, whatever the rows are like.
    fn lost_bet(&mut self, info: &StageInfo) -> Option<StageId> {
        let Bets { even_key, small_results, prints } = info.bets;
        let chances = [(small_results, 0.5), (even_key, 0.3), (prints, 0.1)];
        let mut is_lost = |chance| self.loses_bets && self.rng.random_bool(chance);
        chances.into_iter().find(|&(bet, chance)| bet != 0 && is_lost(chance)).map(|(bet, _)| bet)
    }

    /// Each task prints its own result.
    fn print(&mut self, header: Bytes, printer: &dyn Printer, results: Vec<Vec<Bytes>>) -> Result<Vec<u8>> {
        let mut by_key = BTreeMap::<Vec<u8>, (usize, Vec<u8>)>::new();
        for (task, chunks) in results.into_iter().enumerate() {
            let chunks = chunks.into_iter().map(|chunk| self.resources.scratch.keep(chunk).unwrap()).collect_vec();
            let mut keys = Vec::new();
            printer.print(chunks.clone(), &self.resources.abandoned, &mut |key, text| {
                let (owner, all) = by_key.entry(key.to_vec()).or_insert((task, Vec::new()));
                assert_eq!(*owner, task, "two tasks have one key");
                all.extend(text);
                keys.push(key.to_vec());
                Ok(())
            })?;
            keys.dedup();
            assert!(keys.is_sorted() && keys.iter().all(|key| !key.is_empty()));
            assert!(keys.is_empty() || !printer.has_few_keys(&chunks, keys.len() - 1)?);
        }
        self.has_printed = true;
        Ok(header.into_iter().chain(by_key.into_values().flat_map(|(_, text)| text)).collect())
    }

    fn whole(&mut self, sources: &[Source]) -> Vec<Vec<Blob>> {
        let keep = |chunk: Bytes| self.resources.scratch.keep(chunk).unwrap();
        let mut shuffled = |source: &Source| {
            let mut chunks = self.stored[source].clone();
            chunks.shuffle(&mut self.rng);
            chunks.into_iter().map(keep).collect()
        };
        sources.iter().map(&mut shuffled).collect()
    }

    /// `other` is the same stage on a second holder, whose streams must match for XOR to work. Gives each task's result.
    fn run_stage(&mut self, info: &StageInfo, stage: &dyn Stage, other: &dyn Stage) -> Result<Vec<Vec<Bytes>>> {
        let (mut mapped, mut tokens) = (Vec::new(), Vec::new());
        for (input, source) in info.inputs.iter().enumerate() {
            let mut chunks = self.stored[source].clone();
            chunks.shuffle(&mut self.rng);
            for batch in chunks.chunks(self.rng.random_range(1..=4).max(chunks.len() / 8)) {
                let pair = [stage.map(input, batch)?, other.map(input, batch)?];
                pair[0].weigh(&mut |token, _| tokens.push(token))?;
                mapped.push(pair);
            }
        }
        self.tokens_max = self.tokens_max.max(tokens.iter().unique().count());
        let (mut results, mut conflicting_rows) = (Vec::new(), 0);
        for ranges in self.tasks(&tokens, info.writes_output) {
            mapped.shuffle(&mut self.rng);
            let (mut streams, mut bytes) = (Vec::new(), Vec::new());
            for group in mapped.chunks(self.rng.random_range(1..=3)) {
                let copy = |holder: usize| group.iter().map(|pair| &*pair[holder] as &dyn Mapped).collect_vec();
                let (start, mut twin) = (bytes.len(), Vec::new());
                stage.stream(&copy(0), &ranges, &mut bytes)?;
                other.stream(&copy(1), &ranges, &mut twin)?;
                assert!(bytes[start..] == twin, "two holders gave different streams");
                self.shuffled_bytes += twin.len();
                if self.rng.random() {
                    streams.push(self.resources.scratch.keep(std::mem::take(&mut bytes))?);
                }
            }
            streams.push(self.resources.scratch.keep(bytes)?);
            let mut result = Vec::new();
            let mut keep = |chunk| {
                result.push(chunk);
                Ok(())
            };
            conflicting_rows += stage.reduce(&ranges, streams, &self.resources.abandoned, &mut keep)?;
            results.push(result);
        }
        self.conflicting_rows = self.conflicting_rows.max(conflicting_rows);
        Ok(results)
    }

    /// Cuts at tokens that have rows, just after them, and anywhere.
    fn tasks(&mut self, tokens: &[Token], in_order: bool) -> Vec<Vec<TokenRange>> {
        let mut firsts = vec![0];
        for _ in 0..self.rng.random_range(0..12) {
            let used = tokens.choose(&mut self.rng).copied().unwrap_or(0);
            firsts.push([used, used.wrapping_add(1), self.rng.random()][self.rng.random_range(0..3)]);
        }
        let firsts = firsts.into_iter().sorted().dedup().collect_vec();
        let ranges = firsts
            .iter()
            .circular_tuple_windows()
            .map(|(&first, next)| TokenRange { first, last: next.wrapping_sub(1) });
        let mut tasks = BTreeMap::<usize, Vec<TokenRange>>::new();
        for (index, range) in ranges.enumerate() {
            tasks.entry(if in_order { index } else { self.rng.random_range(0..5) }).or_default().push(range);
        }
        tasks.into_values().collect()
    }
}
