//! Runs a job's stages one after another, then makes its output durable.

mod bench;
mod buckets;
mod copies;
mod deal;
mod desk;
mod ledger;
mod outline;
mod prepare;
mod stage;
mod timeline;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use tokio::sync::watch;
use xorcast_model::engine::{Plan, Source, StageId, StageInfo, Step};
use xorcast_model::{Blob, Digest, JobError, JobStats, Object, Output, OutputPart, Scratch};
use xorcast_vault::Purpose;

pub use self::desk::{Desk, Phase};
use self::timeline::Timeline;
use crate::protocol::*;
use crate::results::Results;
use crate::worker::Shared;
use crate::{Env, JobSpec};

const FETCHES_AT_ONCE: usize = 8;
/// Side inputs travel to every box in one message.
const SIDE_BYTES_MAX: usize = xorcast_net::MESSAGE_BYTES_MAX * 3 / 4;

/// The chunks of a table or of a finished stage.
#[derive(Default)]
struct Dataset {
    objects: Vec<Object>,
    /// Results so small that only the coordinator has them.
    inline: Vec<Blob>,
}

struct Run<'a> {
    worker: &'a Arc<Shared>,
    env: &'a Env,
    job: JobSpec,
    scratch: Scratch,
    datasets: BTreeMap<Source, Dataset>,
    timeline: Timeline<'a>,
}

pub async fn run(worker: &Arc<Shared>, env: &Env, mut job: JobSpec) -> Outcome<(Output, JobStats)> {
    let table = |(name, objects)| (Source::Table(name), Dataset { objects, inline: Vec::new() });
    let datasets = std::mem::take(&mut job.tables).into_iter().map(table).collect();
    let timeline = Timeline::begin(&worker.desk, job.key);
    let mut run = Run { worker, env, job, scratch: env.resources.scratch.for_job(), datasets, timeline };
    let announcing = announce_suspensions(worker, run.job.key, run.job.is_suspended.clone());
    let parts = tokio::select! { biased;
        parts = run.all_steps() => parts?,
        never = announcing => match never {},
    };
    Ok((Output { parts }, run.timeline.end()))
}

/// Apart from the stages, because the boxes hold a stage's memory after its end too.
async fn announce_suspensions(worker: &Shared, job: Digest, mut is_suspended: watch::Receiver<bool>) -> Infallible {
    while is_suspended.wait_for(|&it| it).await.is_ok() {
        // A box that has not heard by the time the job goes on need not hear.
        let telling = worker.tell_all(Release::Suspended(job)).then(|()| future::pending());
        tokio::select! { biased;
            () = is_suspended.wait_for(|&it| !it).map(drop) => {}
            () = telling => {}
        }
    }
    future::pending().await
}

impl Run<'_> {
    async fn all_steps(&mut self) -> Outcome<Vec<OutputPart>> {
        let (engine, query) = (self.env.engine.clone(), self.job.query.clone());
        let plan = self.env.cpu.brief(move || engine.plan(&query)).await?;
        let mut finished: Vec<(StageId, u64)> = Vec::new();
        loop {
            self.timeline.enter(Phase::Plan);
            let (planner, so_far) = (plan.clone(), finished.clone());
            let info = match self.env.cpu.brief(move || planner.next_step(&so_far)).await? {
                Step::Run(info) => info,
                Step::Finish(sources) => return self.finish(plan, sources).await,
            };
            let outputs = self.run_stage(&info).await?;
            if info.writes_output {
                return self.join_parts(&*plan, outputs).await;
            }
            let (mut dataset, mut bytes) = (Dataset::default(), 0);
            for output in outputs {
                match output {
                    ledger::Kept::Inline(chunks) => {
                        bytes += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
                        dataset.inline.extend(chunks);
                    }
                    ledger::Kept::Stored(parts) => {
                        bytes += parts.iter().map(|part| part.bytes).sum::<u64>();
                        dataset.objects.extend(parts.into_iter().map(|part| part.object));
                    }
                    ledger::Kept::Held(_) => unreachable!("a stage ends with its results stored"),
                }
            }
            finished.push((info.id, bytes));
            self.datasets.insert(Source::Stage(info.id), dataset);
        }
    }

    /// The tasks' outputs, in token order.
    async fn run_stage(&mut self, info: &StageInfo) -> Outcome<Vec<ledger::Kept>> {
        let mut inputs = Manifest::new();
        for (input, source) in (0..).zip(&info.inputs) {
            inputs.extend(self.stored(source).await?.into_iter().map(|object| (input, object)));
        }
        let mut sides = Vec::new();
        for source in &info.sides {
            sides.push(self.collect(source).await?.iter().map(Blob::read_all).collect::<Result<Vec<_>, _>>()?);
        }
        if sides.iter().flatten().map(Bytes::len).sum::<usize>() > SIDE_BYTES_MAX {
            let reason = format!("the query needs more than {} MiB to be copied to every box", SIDE_BYTES_MAX >> 20);
            return Err(Failure::Job(JobError::Query(reason)));
        }
        let outlined = outline::outline(self.env, &self.job, info, sides, inputs);
        let mut is_suspended = self.job.is_suspended.clone();
        loop {
            let run = stage::run(self.worker, &self.job, info, outlined.clone(), &self.scratch, &mut self.timeline);
            tokio::select! { biased;
                Ok(()) = is_suspended.wait_for(|&it| it).map_ok(drop) => {}
                outputs = run => return outputs,
            }
            self.timeline.enter(Phase::Suspended);
            self.timeline.count("suspensions", 1);
            _ = is_suspended.wait_for(|&it| !it).await;
        }
    }

    /// All of a dataset as objects, which can be mapped where they are held.
    async fn stored(&mut self, source: &Source) -> Outcome<Vec<Object>> {
        let dataset = self.datasets.entry(source.clone()).or_default();
        let inline = Results::of_chunks(self.scratch.clone(), std::mem::take(&mut dataset.inline));
        let parts = inline.store(self.env, Purpose::Intermediate { job: self.job.key }).await?;
        dataset.objects.extend(parts.into_iter().map(|part| part.object));
        Ok(dataset.objects.clone())
    }

    /// All of a dataset, on this box.
    async fn collect(&self, source: &Source) -> Outcome<Vec<Blob>> {
        let Some(dataset) = self.datasets.get(source) else { return Ok(Vec::new()) };
        let fetch = |object: &Object| {
            let (env, scratch, object) = (self.env.clone(), self.scratch.clone(), object.clone());
            async move {
                let chunks = env.vault.fetch(&object, &Vec::from_iter(0..object.chunks)).await?;
                let keep = move || chunks.into_iter().map(|chunk| scratch.keep(chunk)).collect::<Result<Vec<_>, _>>();
                Ok::<_, Failure>(env.cpu.brief(keep).await?)
            }
        };
        let fetches: Vec<_> = dataset.objects.iter().map(fetch).collect();
        let fetched = stream::iter(fetches).buffered(FETCHES_AT_ONCE).try_concat().await?;
        Ok([dataset.inline.clone(), fetched].concat())
    }

    async fn finish(&mut self, plan: Arc<dyn Plan>, sources: Vec<Source>) -> Outcome<Vec<OutputPart>> {
        self.timeline.enter(Phase::Output);
        let mut inputs = Vec::new();
        for source in &sources {
            self.until_resumed().await;
            inputs.push(self.collect(source).await?);
        }
        let (resources, mut file) = (self.env.resources.clone(), Results::new(self.scratch.clone()));
        let write =
            move || plan.finish(&sources, inputs, &resources, &mut |piece| file.push_output(&piece)).map(|()| file);
        let file = self.env.cpu.heavy(write).await?;
        self.until_resumed().await;
        file.store(self.env, Purpose::Output).await
    }

    async fn until_resumed(&mut self) {
        _ = self.job.is_suspended.wait_for(|&it| !it).await;
    }

    async fn join_parts(&mut self, plan: &dyn Plan, outputs: Vec<ledger::Kept>) -> Outcome<Vec<OutputPart>> {
        self.timeline.enter(Phase::Output);
        let mut header = Results::new(self.scratch.clone());
        header.push_output(&plan.output_header())?;
        let mut parts = header.store(self.env, Purpose::Output).await?;
        for output in outputs {
            let ledger::Kept::Stored(stored) = output else { unreachable!("tasks store the output that they write") };
            parts.extend(stored);
        }
        Ok(parts)
    }
}
