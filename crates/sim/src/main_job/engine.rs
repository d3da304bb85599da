//! An engine that has only the main job. It sums runs by key, and charges what the real one takes for their rows.

use std::any::Any;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xorcast_catalog::window_after;
use xorcast_model::engine::*;
use xorcast_model::processor::spend;
use xorcast_model::{Blob, CheckedPath, Digest, Window};
use xorcast_net::Class;
use xorcast_net::sim::Network;
use xorcast_toy::Toy;

use super::meters::Meters;
use super::part::{Part, Whole};
use super::runs::{Form, HEADER, Run};
use super::timeline::{Step as Phase, Timeline};
use super::traffic::Traffic;

// For each row. journal/charging-for-processors.md says where these come from.
const PARSE_NS: u64 = 1_000;
const ROSTER_NS: u64 = 60;
const MAP_NS: u64 = 15;
const STREAM_NS: u64 = 50;
const REDUCE_NS: u64 = 250;
const PRINT_NS: u64 = 1_750;
const PLAN_NS: u64 = 5_000_000;

const CHUNK_BYTES: usize = 32 << 10;
const WRITER: StageId = 2;

/// All boxes of a part share one.
#[derive(Clone)]
pub struct Readings {
    whole: Arc<Whole>,
    pub tally: Arc<Mutex<Tally>>,
    /// By the digest of their chunks. Every box of a segment maps the same files, and sharing them saves the simulator's memory.
    mapped: Arc<Mutex<FxHashMap<u64, Weak<MappedRuns>>>>,
}

#[derive(Default)]
pub struct Tally {
    pub bytes: Worked,
    pub timeline: Timeline,
    pub traffic: Traffic,
}

#[derive(Clone, Copy, Default)]
pub struct Worked {
    pub parsed: u64,
    /// Some box had already worked out their result.
    pub reduced_again: u64,
}

impl Readings {
    /// It also counts the network's frames.
    pub fn new(part: &Part, network: &Network) -> Self {
        let readings = Self { whole: part.whole.clone(), tally: Arc::default(), mapped: Arc::default() };
        let tally = readings.tally.clone();
        network.tap(move |frame| {
            let Tally { timeline, traffic, .. } = &mut *tally.lock();
            traffic.note(&frame, timeline.since_close());
            match frame.class {
                _ if frame.is_far => {}
                Class::Coded => timeline.note(Phase::Coded, frame.bytes),
                Class::Plain => timeline.note(Phase::Plain, frame.bytes),
                Class::Output => timeline.note(Phase::Written, frame.bytes),
                _ => {}
            }
        });
        readings
    }
}

fn spend_on_rows(ns: u64, runs: impl IntoIterator<Item = Run>) -> u64 {
    let rows = runs.into_iter().map(|it| u64::from(it.rows)).sum();
    spend(ns * rows);
    rows
}

fn read_all(form: Form, blobs: &[Blob]) -> Result<Vec<Run>> {
    let mut runs = Vec::new();
    for blob in blobs {
        runs.extend(form.read(&blob.read_all()?));
    }
    runs.sort_unstable();
    Ok(runs)
}

fn print(results: Vec<Run>, tally: &Mutex<Tally>) -> Bytes {
    tally.lock().timeline.note(Phase::Printed, results.len() as u64);
    spend(PRINT_NS * results.len() as u64);
    String::from_iter(results.into_iter().map(Run::line)).into()
}

impl Engine for Readings {
    fn parse_table(&self, definition: &str) -> Result<TableInfo> {
        Toy::default().parse_table(definition)
    }

    fn read_file(&self, _: &str, _: &CheckedPath, name: &str, sink: Sink<'_>) -> Result<u64> {
        let mut runs = self.whole.meters.runs_of(name);
        runs.sort_by_key(|it| it.token());
        let bytes: usize = runs.iter().map(|it| Form::Stored.bytes(it.rows)).sum();
        self.tally.lock().bytes.parsed += bytes as u64;
        let chunks = bytes.div_ceil(CHUNK_BYTES).min(runs.len());
        (0..chunks).try_for_each(|first| sink(Form::Stored.chunk(runs.iter().copied().skip(first).step_by(chunks))))?;
        Ok(spend_on_rows(PARSE_NS, runs))
    }

    fn read_by_window(
        &self,
        definition: &str,
        path: &CheckedPath,
        name: &str,
        _: RangeInclusive<Window>,
        _: RangeInclusive<Window>,
        sink: TimedSink<'_>,
    ) -> Result<()> {
        let plan = self.whole.board.lock().plan.clone().expect("files come after the plan").what;
        let back_s = i64::from(self.whole.job.windows - 1 - Meters::window_of(name)) * i64::from(plan.window_s);
        let window = window_after(plan.window, -back_s);
        let rows = self.read_file(definition, path, name, &mut |chunk| sink(Timed::Chunk(window, chunk)))?;
        sink(Timed::Rows(window, rows))
    }

    fn roster(&self) -> Option<Box<dyn Roster>> {
        Some(Box::new(Names { are_known: false }))
    }

    fn plan(&self, _: &Query) -> Result<Arc<dyn Plan>> {
        spend(PLAN_NS);
        Ok(Arc::new(self.clone()))
    }
}

/// A box's first file names all its meters.
struct Names {
    are_known: bool,
}

impl Names {
    fn next_form(&mut self) -> Form {
        if std::mem::replace(&mut self.are_known, true) { Form::Abridged } else { Form::Stored }
    }
}

impl Roster for Names {
    fn abridge(&mut self, _: &str, chunks: &[Bytes]) -> Option<Bytes> {
        let (form, mut all) = (self.next_form(), Vec::new());
        for chunk in chunks {
            let abridged = form.chunk(Form::Stored.read(chunk).inspect(|&run| _ = spend_on_rows(ROSTER_NS, [run])));
            all.put_u32(abridged.len() as u32);
            all.put(abridged);
        }
        Some(all.into())
    }

    fn restore(&mut self, abridged: &Bytes) -> Result<Vec<Bytes>> {
        let (form, mut rest, mut chunks) = (self.next_form(), abridged.clone(), Vec::new());
        while let Ok(bytes) = rest.try_get_u32() {
            let runs = Vec::from_iter(form.read(&rest.split_to(bytes as usize)));
            chunks.push(Form::Stored.chunk(runs.iter().copied()));
            spend_on_rows(ROSTER_NS, runs);
        }
        Ok(chunks)
    }
}

impl Plan for Readings {
    fn tables(&self) -> Vec<String> {
        vec![super::TABLE.into()]
    }

    fn next_step(&self, finished: &[(StageId, u64)]) -> Result<Step> {
        let (inputs, bets) = (vec![Source::Table(super::TABLE.into())], Bets::default());
        Ok(match finished {
            [] => Step::Run(StageInfo { id: 0, inputs, sides: vec![], combines: false, writes_output: false, bets }),
            _ => Step::Finish(vec![Source::Stage(0)]),
        })
    }

    fn losing(self: Arc<Self>, _: StageId) -> Arc<dyn Plan> {
        self
    }

    fn writer_after(&self, info: &StageInfo) -> Option<StageInfo> {
        let (inputs, sides) = (vec![Source::Stage(0)], vec![Source::Stage(1)]);
        Some(StageInfo { id: WRITER, inputs, sides, writes_output: true, ..info.clone() })
    }

    fn splitters(&self, _: &StageInfo, sample: &[Bytes], parts: usize, _: &Resources) -> Result<Vec<Bytes>> {
        let mut runs = Vec::from_iter(sample.iter().flat_map(|chunk| Form::Result.read(chunk)));
        runs.sort_unstable();
        Ok(vec![Form::Result.chunk((1..parts).filter_map(|part| runs.get(part * runs.len() / parts).copied()))])
    }

    fn reuse(&self, _: &StageInfo) -> Option<Reuse> {
        Some(Reuse { fingerprint: Digest::default(), has_slots: true, is_map_light: true })
    }

    fn stage(&self, info: &StageInfo, sides: Vec<Vec<Blob>>, _: &Resources) -> Result<Arc<dyn Stage>> {
        let splitters = (info.id == WRITER).then(|| read_all(Form::Result, &sides[0])).transpose()?;
        Ok(Arc::new(Load { splitters, readings: self.clone() }))
    }

    fn finish(
        &self,
        _: &[(StageId, u64)],
        _: &[Source],
        inputs: Vec<Vec<Blob>>,
        _: &Resources,
        _: &AtomicBool,
        sink: Sink<'_>,
    ) -> Result<()> {
        sink(self.output_header())?;
        sink(print(read_all(Form::Result, &inputs[0])?, &self.tally))
    }

    fn output_header(&self) -> Bytes {
        HEADER.into()
    }

    fn explain(&self) -> String {
        "each feeder's load".into()
    }
}

struct Load {
    /// Only the stage that writes the output has them.
    splitters: Option<Vec<Run>>,
    readings: Readings,
}

/// In token order.
struct MappedRuns(Form, Vec<(Token, Run)>);

impl Mapped for MappedRuns {
    fn weigh(&self, visit: &mut dyn FnMut(Token, u32)) -> Result<()> {
        self.1.iter().for_each(|&(token, run)| visit(token, self.0.bytes(run.rows) as u32));
        Ok(())
    }
}

impl Load {
    fn form(&self) -> Form {
        if self.splitters.is_some() { Form::Result } else { Form::Stored }
    }

    /// A result is one row, however many it counts.
    fn spend(&self, ns: u64, runs: impl Iterator<Item = Run>) -> u64 {
        spend_on_rows(ns, runs.map(|run| if self.splitters.is_some() { Run { rows: 1, ..run } } else { run }))
    }
}

impl Stage for Load {
    fn map(&self, _: usize, chunks: &[Bytes]) -> Result<Arc<dyn Mapped>> {
        let token = |run: Run| match &self.splitters {
            None => run.token(),
            Some(all) => (((all.partition_point(|it| *it <= run) as u64) << Token::BITS) / (all.len() as u64 + 1)) as _,
        };
        let sorted = || {
            let runs = chunks.iter().flat_map(|it| self.form().read(it));
            let mut runs = Vec::from_iter(runs.map(|run| (token(run), run)));
            runs.sort_by_key(|it| it.0);
            runs.shrink_to_fit();
            Arc::new(MappedRuns(self.form(), runs))
        };
        if self.splitters.is_some() {
            let mapped = sorted();
            self.spend(MAP_NS, mapped.1.iter().map(|it| it.1));
            return Ok(mapped);
        }
        let digest = chunks.iter().fold(0, |digest, chunk| xxhash_rust::xxh3::xxh3_64_with_seed(chunk, digest));
        let known = self.readings.mapped.lock().get(&digest).and_then(Weak::upgrade);
        let mapped = known.unwrap_or_else(sorted);
        self.readings.mapped.lock().insert(digest, Arc::downgrade(&mapped));
        let rows = self.spend(MAP_NS, mapped.1.iter().map(|it| it.1));
        self.readings.tally.lock().timeline.note(Phase::Mapped, rows);
        Ok(mapped)
    }

    fn stream_slots(
        &self,
        mapped: &[&dyn Mapped],
        ranges: &[TokenRange],
        slots: Slots,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for &mapped in mapped {
            let mut rest = &(mapped as &dyn Any).downcast_ref::<MappedRuns>().expect("our own").1[..];
            for range in ranges {
                rest = &rest[rest.partition_point(|it| it.0 < range.first)..];
                let within = rest.iter().take_while(|it| it.0 <= range.last);
                wanted.extend(within.filter(|it| slots >> (it.0 as usize % SLOTS) & 1 == 1).map(|it| it.1));
            }
        }
        self.spend(STREAM_NS, wanted.iter().copied());
        self.form().write(wanted, out);
        Ok(())
    }

    fn reduce(&self, _: &[TokenRange], streams: Vec<Blob>, _: &AtomicBool, sink: Sink<'_>) -> Result<u64> {
        let runs = read_all(self.form(), &streams)?;
        if self.splitters.is_some() {
            return sink(print(runs, &self.readings.tally)).map(|()| 0);
        }
        let rows = self.spend(REDUCE_NS, runs.iter().copied());
        let (mut results, mut tally) = (Vec::new(), self.readings.tally.lock());
        tally.timeline.note(Phase::Reduced, rows);
        for group in runs.chunk_by(|a, b| a.key == b.key) {
            let result = group.iter().copied().fold(Run::default(), Run::plus);
            if !self.readings.whole.results.lock().insert(result) {
                tally.bytes.reduced_again += group.iter().map(|it| Form::Stored.bytes(it.rows) as u64).sum::<u64>();
            }
            results.push(result);
        }
        let per_chunk = CHUNK_BYTES / Form::Result.bytes(1);
        results.chunks(per_chunk).try_for_each(|some| sink(Form::Result.chunk(some.iter().copied()))).map(|()| 0)
    }
}
