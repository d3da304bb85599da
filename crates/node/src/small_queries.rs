//! A small query runs on the box that is asked, and leaves nothing in the log.
//!
//! The leader says what a job would pin, and refuses what it would refuse a job. The box fetches just the chunks that the
//! query needs, and runs the job's own plan. Whatever turns out to be too large, too slow or wrong is left to a job.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use xorcast_catalog::{Glance, PinnedInput};
use xorcast_model::engine::{self, Conflicts, EngineError, Plan, Query, Resources, Sink, Source, Step, TokenRange};
use xorcast_model::motion::{Motion, Waiting};
use xorcast_model::{Blob, Cpu};
use xorcast_net::Class;

use crate::schedule::result_rows::{Need, Reading};
use crate::sifting::Listings;
use crate::{Error, Node, OutputFile, Result};

/// To fetch for one query, and for all of a box's together.
const FETCHED_BYTES_MAX: u64 = 16 << 20;
const AIRTIME_MAX: Duration = Duration::from_secs(1);
/// Of readings, for one query while a schedule's result is due. All boxes may be fetching as much.
const PRESSED_AIRTIME_MAX: Duration = Duration::from_millis(5);
/// A query counts for at least this, which bounds their number.
const FETCHED_BYTES_MIN: u64 = FETCHED_BYTES_MAX / 64;
const FETCHES_AT_ONCE_MAX: usize = 128;
/// Of chunks that it keeps, and of its answer.
pub(crate) const ROWS_BYTES_MAX: usize = 8 << 20;
const MAPPED_CHUNKS_MAX: usize = 64;
const RUN_TIME_MAX: Duration = Duration::from_secs(2);
/// Each holds a list of its objects, and their sifted rows.
const SIFTED_QUERIES_MAX: usize = 4;

pub(crate) struct Room {
    pub resources: Resources,
    fetched_bytes: Semaphore,
    /// Of those who wait for a turn. All move whenever one gets it.
    queue: Motion,
    pub sifted_queries: Semaphore,
}

impl Room {
    pub fn new(resources: Resources) -> Self {
        Self {
            resources,
            fetched_bytes: Semaphore::new(FETCHED_BYTES_MAX as usize),
            queue: Motion::default(),
            sifted_queries: Semaphore::new(SIFTED_QUERIES_MAX),
        }
    }

    /// Whatever a client has run on this box waits here, before it copies or fetches any input. A large one runs alone.
    pub async fn turn_for(&self, input_bytes: u64) -> SemaphorePermit<'_> {
        let bytes = input_bytes.clamp(FETCHED_BYTES_MIN, FETCHED_BYTES_MAX) as u32;
        let turn = async { Waiting::moving_while(|| false).until(self.fetched_bytes.acquire_many(bytes)).await };
        self.queue.carry(turn).await.expect("it is never closed")
    }
}

pub(crate) struct CancelOnDrop(pub Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(crate) fn too_large() -> Error {
    Error::unavailable("it is too large for one box")
}

impl Node {
    /// After an error, a job may still answer.
    pub(crate) async fn answer_here(
        &self,
        Glance { job, input, is_pressed, .. }: &mut Glance,
        listings: &Listings,
    ) -> Result<OutputFile> {
        let bytes = input.files.keys().flat_map(|table| input.objects(table)).map(|it| it.bytes).sum();
        if *is_pressed && self.link.airtime(self.link.grid().segment_of(self.link.id()), bytes) > PRESSED_AIRTIME_MAX {
            return Err(Error::unavailable("a schedule needs the air"));
        }
        let plan = self.plan_for_here(input.query.clone()).await?;
        let sifted = Box::pin(self.sift_all(&input.query, &plan, listings)).await?;
        let (pieces, conflicting_rows) = self.run_here_with(input, sifted, plan).await?;
        job.note_conflicts(conflicting_rows, self.catalog.rules());
        Ok(OutputFile {
            format: job.format,
            is_provisional: job.is_provisional(),
            since_pin: job.since_pin,
            bytes: pieces.iter().map(|it| it.len() as u64).sum(),
            pieces: stream::iter(pieces).map(|piece| Ok(piece.read_all()?)).boxed(),
        })
    }

    pub(crate) fn in_background(&self) -> Self {
        self.on(self.cpu.in_background())
    }

    pub(crate) fn in_first_lane(&self) -> Self {
        self.on(self.first_cpu.clone())
    }

    pub(crate) fn on(&self, cpu: Cpu) -> Self {
        let mut node = self.clone();
        (node.intake, node.cpu) = (cpu.for_intake(), cpu);
        node
    }

    /// It holds each table whole.
    pub(crate) async fn plan_for_here(&self, mut query: Query) -> Result<Arc<dyn Plan>> {
        query.tables.iter_mut().for_each(|table| table.bytes = 0);
        self.plan(query).await
    }

    /// Gives the output, and the conflicting rows.
    pub(crate) async fn run_here(&self, input: &PinnedInput, plan: Arc<dyn Plan>) -> Result<(Vec<Blob>, u64)> {
        self.run_here_with(input, Vec::new(), plan).await
    }

    async fn run_here_with(
        &self,
        input: &PinnedInput,
        sifted: Vec<(Source, Vec<Bytes>)>,
        plan: Arc<dyn Plan>,
    ) -> Result<(Vec<Blob>, u64)> {
        let PinnedInput { query: Query { tables, .. }, files, results } = input;
        let segment = self.link.grid().segment_of(self.link.id());
        let is_quick = |bytes| self.link.airtime(segment, bytes) <= AIRTIME_MAX;
        let is_small = |bytes| bytes <= FETCHED_BYTES_MAX && is_quick(bytes);
        let objects = Vec::from_iter(files.iter().flat_map(|(table, files)| {
            files.iter().flat_map(|file| &file.objects).map(move |object| (Source::Table(table.clone()), object))
        }));
        let (mut bytes, mut readings) = (objects.iter().map(|(_, it)| it.bytes).sum::<u64>(), Vec::new());
        for (table, bundles) in
            Vec::from_iter(tables.iter().filter_map(|it| Some((it.clone(), results.get(&it.name)?.clone()))))
        {
            let reading = Arc::new(Reading::new(table, Some(plan.clone())));
            let own = reading.clone();
            let bundles = self.cpu.planning(move || own.narrow(bundles)).await?;
            // To open a volume costs about as much as to read a key of it.
            if !is_small(bytes + bundles.iter().map(Need::least_bytes).sum::<u64>()) {
                return Err(too_large());
            }
            let needs = self.all_needs(&reading, bundles.clone(), FETCHES_AT_ONCE_MAX).await?;
            bytes += needs.iter().map(Need::stored_bytes).sum::<u64>();
            readings.push((reading, bundles, needs));
        }
        if !is_small(bytes) {
            return Err(too_large());
        }

        let _room = self.query_room.turn_for(bytes).await;
        let fetch = |(source, object)| async move {
            Ok::<_, Error>((source, self.vault.fetch_all(Class::Output, object).await?))
        };
        let fetches = stream::iter(Vec::from_iter(objects.into_iter().map(fetch)));
        let (stored, mut fetched): (Vec<_>, _) =
            (fetches.buffered(FETCHES_AT_ONCE_MAX).try_collect().await?, Vec::new());
        for (reading, bundles, needs) in readings {
            let (rows, ()) = futures::try_join!(
                self.fetch_needs(&reading, needs, FETCHES_AT_ONCE_MAX),
                self.add_shares(&reading, &bundles)
            )?;
            fetched.push((reading, rows));
        }

        let (cancel, (started, has_started)) = (CancelOnDrop(Arc::default()), oneshot::channel());
        let resources = &self.query_room.resources;
        let resources =
            Resources { scratch: resources.scratch.for_job(), abandoned: cancel.0.clone(), ..resources.clone() };
        let run = self.cpu.heavy(move || {
            _ = started.send(());
            let (mut sources, mut answer) = (BTreeMap::<Source, Vec<Blob>>::new(), Vec::new());
            for (source, chunks) in stored.into_iter().chain(sifted) {
                chunks.into_iter().try_for_each(keeper(
                    sources.entry(source).or_default(),
                    &resources,
                    ROWS_BYTES_MAX,
                ))?;
            }
            for (reading, rows) in fetched {
                let mut keep = keeper(
                    sources.entry(Source::Table(reading.table.name.clone())).or_default(),
                    &resources,
                    ROWS_BYTES_MAX,
                );
                reading.read(rows, &*plan, &resources.abandoned, &mut keep)?;
            }
            let conflicting_rows = run_alone(
                &*plan,
                sources,
                &resources,
                ROWS_BYTES_MAX,
                &mut keeper(&mut answer, &resources, ROWS_BYTES_MAX),
            )?;
            Ok((answer, conflicting_rows))
        });
        tokio::select! { biased;
            answer = run => answer,
            () = async { _ = has_started.await; tokio::time::sleep(RUN_TIME_MAX).await } => {
                Err(Error::unavailable("it takes too long on one box"))
            }
        }
    }
}

pub(crate) fn keeper<'a>(
    kept: &'a mut Vec<Blob>,
    resources: &'a Resources,
    bytes_max: usize,
) -> impl FnMut(Bytes) -> engine::Result<()> + Send + 'a {
    let mut bytes = kept.iter().map(Blob::len).sum::<usize>();
    move |piece| {
        bytes += piece.len();
        if bytes > bytes_max {
            return Err(EngineError::Local(too_large().message));
        }
        kept.push(resources.scratch.keep(piece)?);
        Ok(())
    }
}

/// A job's stages, each as one task. It gives up once its resources are abandoned, and gives the conflicting rows.
pub(crate) fn run_alone(
    plan: &dyn Plan,
    mut sources: BTreeMap<Source, Vec<Blob>>,
    resources: &Resources,
    stage_bytes_max: usize,
    file: Sink<'_>,
) -> engine::Result<u64> {
    let (mut finished, mut conflicts) = (Vec::new(), Conflicts::default());
    loop {
        let chunks_of =
            |all: &[Source]| Vec::from_iter(all.iter().map(|it| sources.get(it).cloned().unwrap_or_default()));
        let info = match plan.next_step(&finished)? {
            Step::Run(info) => info,
            Step::Finish(last) => {
                return plan
                    .finish(&finished, &last, chunks_of(&last), resources, &resources.abandoned, file)
                    .map(|()| conflicts.total());
            }
        };
        let (stage, mut streams) = (plan.stage(&info, chunks_of(&info.sides), resources)?, Vec::new());
        for (input, chunks) in chunks_of(&info.inputs).into_iter().enumerate() {
            for batch in chunks.chunks(MAPPED_CHUNKS_MAX) {
                let (batch, mut stream) =
                    (batch.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>()?, Vec::new());
                stage.stream(&[&*stage.map(input, &batch)?], &[TokenRange::ALL], &mut stream)?;
                streams.push(resources.scratch.keep(stream)?);
            }
        }
        if info.writes_output {
            file(plan.output_header())?;
            return stage
                .reduce(&[TokenRange::ALL], streams, &resources.abandoned, file)
                .map(|it| conflicts.add(&info, it));
        }
        let mut result = Vec::new();
        conflicts.add(
            &info,
            stage.reduce(
                &[TokenRange::ALL],
                streams,
                &resources.abandoned,
                &mut keeper(&mut result, resources, stage_bytes_max),
            )?,
        );
        finished
            .push((info.id, result.iter().map(|it| stage.weigh_result(&it.read_all()?)).sum::<engine::Result<_>>()?));
        sources.insert(Source::Stage(info.id), result);
    }
}
