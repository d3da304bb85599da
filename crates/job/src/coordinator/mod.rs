//! Runs a job's stages one after another, then makes its output durable.

mod bets;
mod buckets;
mod deal;
mod ledger;
mod milestones;
mod outline;
mod prepare;
mod preview;
mod printed;
mod registry;
mod stage;
mod standing;
mod suspension;
mod timeline;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use xorcast_model::engine::{Lender, Plan, QueryTable, Source, StageId, StageInfo, Step, TokenRange};
use xorcast_model::{Blob, JobError, JobStats, NodeId, Object, Output, OutputPart, Scratch};
use xorcast_vault::Purpose;

pub use self::milestones::Milestones;
use self::outline::Outlined;
pub(crate) use self::outline::{Work, as_held, outline};
pub use self::preview::{Previewed, preview};
pub use self::registry::{Phase, Registry};
pub use self::standing::Led;
use self::suspension::{Headway, Setbacks, Yielding};
use self::timeline::Timeline;
use crate::batches::Dealing;
use crate::protocol::*;
use crate::results::Results;
use crate::worker::Shared;
use crate::{Env, JobSpec, output};

const FETCHES_AT_ONCE: usize = 8;
/// Each loses the reduces that are under way, so then the job stays on.
const REUSE_SUSPENSIONS_MAX: u32 = 3;
/// Side inputs other than lookup tables travel to every box in one message.
const SIDE_BYTES_MAX: usize = xorcast_net::MESSAGE_BYTES_MAX * 3 / 4;

/// The chunks of a table or of a finished stage.
#[derive(Clone, Default)]
struct Dataset {
    objects: Vec<Object>,
    /// Results so small that only the coordinator has them.
    inline: Vec<Blob>,
}

enum Tried {
    /// As `run_stage` gives them.
    Ran(Option<Vec<ledger::Kept>>),
    Lost(StageId),
}

struct Run<'a> {
    worker: &'a Arc<Shared>,
    env: &'a Env,
    job: JobSpec,
    scratch: Scratch,
    datasets: BTreeMap<Source, Dataset>,
    steps: milestones::Steps,
    heirs: Vec<NodeId>,
    /// When it began, or left its last milestone.
    milestone_at: Instant,
    timeline: Timeline<'a>,
    yielding: Yielding,
    /// A suspension has cost it more tasks than it had finished.
    starts_small: bool,
    /// It only brings its series' shares up to date, and has no output.
    is_round: bool,
    /// It has dealt the tokens of a standing stage.
    has_founded: bool,
    ended: DropGuard,
    /// The plan starts from its map.
    lender: Option<Lender>,
    preview: Option<preview::Preview>,
    /// For the key of the stage that runs.
    room: bets::Room,
}

pub async fn run(worker: &Arc<Shared>, env: &Env, job: JobSpec, heirs: Vec<NodeId>) -> Outcome<(Output, JobStats)> {
    let mut run = Run::new(worker, env, job, false);
    run.heirs = heirs;
    let announcing = run.yielding.clone().announce(worker, run.job.key);
    let parts = tokio::select! { biased;
        parts = run.all_steps() => parts?,
        never = announcing => match never {},
    };
    Ok((Output { parts }, run.timeline.end()))
}

/// Runs the stages that can stand, from the first on.
pub async fn round(worker: &Arc<Shared>, env: &Env, job: JobSpec) -> Outcome<()> {
    Run::new(worker, env, job, true).all_steps().await.map(drop)
}

impl<'a> Run<'a> {
    fn new(worker: &'a Arc<Shared>, env: &'a Env, mut job: JobSpec, is_round: bool) -> Self {
        let table = |(name, objects)| (Source::Table(name), Dataset { objects, inline: Vec::new() });
        let datasets = std::mem::take(&mut job.tables).into_iter().map(table).collect();
        let (timeline, scratch) = (Timeline::begin(&worker.registry, job.key), env.resources.scratch.for_job());
        Self {
            worker,
            env,
            yielding: Yielding::new(job.is_suspended.clone(), env.cpu.is_background()),
            job,
            scratch,
            datasets,
            steps: Default::default(),
            heirs: Vec::new(),
            milestone_at: Instant::now(),
            timeline,
            is_round,
            starts_small: false,
            has_founded: false,
            ended: CancellationToken::new().drop_guard(),
            lender: None,
            preview: None,
            room: bets::Room { memory_bytes: env.resources.scratch.budget().limit_bytes() as u64, growth: 1 },
        }
    }

    async fn all_steps(&mut self) -> Outcome<Vec<OutputPart>> {
        let (engine, query) = (self.env.engine.clone(), self.job.query.clone());
        let plan = self.env.cpu.planning(move || engine.plan(&query)).await?;
        let own_plan = self.resume(plan).await?;
        let borrowing = if self.steps.finished.is_empty() { self.borrowing(&own_plan).await? } else { None };
        let (mut plan, mut loan) = match borrowing {
            Some((plan, loan)) => (plan, Some(loan)),
            None => (self.as_rounds_left_it(own_plan.clone()).await, None),
        };
        loop {
            self.timeline.enter(Phase::Plan);
            let (planner, so_far) = (plan.clone(), self.steps.finished.clone());
            let info = match self.env.cpu.planning(move || planner.next_step(&so_far)).await? {
                Step::Run(info) => info,
                Step::Finish(_) if self.is_round => return Ok(Vec::new()),
                Step::Finish(sources) => match self.finish(plan.clone(), self.steps.finished.clone(), sources).await {
                    Err(failure) if let Some(bet) = bet_lost_by(&*plan, &failure) => {
                        self.steps.lost_bets.push(bet);
                        plan = plan.losing(bet);
                        continue;
                    }
                    outcome => return outcome,
                },
            };
            self.leave_milestone();
            let tried = self.try_stage(&plan, &info, loan.take()).await;
            // The lender's map may fail on a row that this query leaves out. Any other such failure will come again.
            let may_be_lenders = self.lender.is_some() && self.steps.finished.is_empty() && !self.is_round;
            if may_be_lenders && matches!(tried, Err(Failure::Job(JobError::Query(_)))) {
                self.lender = None;
                plan = self.as_rounds_left_it(own_plan.clone()).await;
                continue;
            }
            let outputs = match tried? {
                Tried::Ran(Some(outputs)) => outputs,
                Tried::Ran(None) => return Ok(Vec::new()),
                Tried::Lost(bet) => {
                    plan = self.lose(plan, &info, bet);
                    continue;
                }
            };
            if let [ledger::Kept::Output(output)] = &outputs[..] {
                self.timeline
                    .count_at_least("conflicting_rows", self.steps.conflicts.add(&info, output.conflicting_rows));
                return Ok(output.parts.clone());
            }
            if info.writes_output {
                return self.join_parts(&*plan, outputs).await;
            }
            let (mut dataset, mut printed, mut bytes, mut conflicts) = (Dataset::default(), Vec::new(), 0, 0);
            for output in outputs {
                match output {
                    ledger::Kept::Inline { chunks, weight, conflicting_rows } => {
                        conflicts += conflicting_rows;
                        bytes += weight;
                        dataset.inline.extend(chunks);
                    }
                    ledger::Kept::Stored(stored) if !stored.frames.is_empty() => {
                        conflicts += stored.conflicting_rows;
                        printed.push(stored);
                    }
                    ledger::Kept::Stored(StoredParts { parts, conflicting_rows, .. }) => {
                        conflicts += conflicting_rows;
                        bytes += parts.iter().map(|part| part.bytes).sum::<u64>();
                        dataset.objects.extend(parts.into_iter().map(|part| part.object));
                    }
                    _ => unreachable!("a stage ends with its results stored"),
                }
            }
            self.timeline.count_at_least("conflicting_rows", self.steps.conflicts.add(&info, conflicts));
            self.datasets.insert(Source::Stage(info.id), dataset);
            if printed.is_empty() {
                self.steps.finished.push((info.id, bytes));
            } else if bytes <= bets::UNPRINTED_BYTES_MAX {
                return self.join_printed(plan, info, printed).await;
            } else {
                plan = self.lose(plan, &info, info.bets.prints);
            }
        }
    }

    /// Runs a stage, unless one of its bets turns out to be lost.
    async fn try_stage(
        &mut self,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        loan: Option<standing::Loan>,
    ) -> Outcome<Tried> {
        if info.bets.small_results != 0 && !self.has_rounds(info) {
            return Ok(Tried::Lost(info.bets.small_results));
        }
        match self.run_stage(plan, info, loan).await {
            // A key that is too large for a box fails as a query. Any other such failure will come again.
            Err(Failure::Job(JobError::Query(reason))) if info.bets.even_key != 0 => {
                self.timeline.note("key_changed", Vec::new(), reason);
                Ok(Tried::Lost(info.bets.even_key))
            }
            Err(failure) if let Some(bet) = bet_lost_by(&**plan, &failure) => Ok(Tried::Lost(bet)),
            outcome => outcome.map(|outputs| self.judge_round(info, outputs)),
        }
    }

    /// The tasks' outputs, in token order if they write the output. A round that can go no further gives none.
    async fn run_stage(
        &mut self,
        plan: &Arc<dyn Plan>,
        info: &StageInfo,
        loan: Option<standing::Loan>,
    ) -> Outcome<Option<Vec<ledger::Kept>>> {
        let (planner, asked) = (plan.clone(), info.clone());
        let reuse = match self.job.series.clone().filter(|_| info.may_stand() && self.lender.is_none()) {
            Some(series) => self.env.cpu.brief(move || planner.reuse(&asked)).await.map(|reuse| (series, reuse)),
            None => None,
        };
        if self.is_round && reuse.is_none() && loan.is_none() {
            return Ok(None);
        }
        let mut inputs = Manifest::new();
        for (input, source) in (0..).zip(&info.inputs) {
            inputs.extend(self.stored(source).await?.into_iter().map(|object| Entry { input, object, lacking: 0 }));
        }
        let origins = self.job.series.as_ref().filter(|_| self.is_round).map(|series| series.origins);
        self.room.growth = origins.map_or(1, |origins| bets::growth_of_round(inputs.len(), origins));
        let sides = self.sides(&info.sides).await?;
        let mut reused = Vec::new();
        // The boxes of a shunned cell may own keys.
        let may_reuse =
            !inputs.iter().any(|it| outline::is_on(&self.env.link, &it.object.placement.cell, &self.job.shunned));
        if let Some(loan) = loan.filter(|_| may_reuse) {
            reused = self.borrow(loan, plan, info, &sides, &inputs).await?;
        }
        if self.is_round && self.lender.is_some() {
            return Ok(None);
        }
        if let Some((series, reuse)) = reuse.filter(|_| may_reuse) {
            let stage = standing::Candidate { series, reuse, plan, info, sides: &sides, inputs: &inputs };
            if self.is_round {
                return self.round(&stage).await;
            }
            reused = self.reuse_in_turns(&stage).await?;
        }
        let covered: Vec<_> = reused.iter().flat_map(|(ranges, _)| ranges).copied().collect();
        let mut outputs: Vec<_> = reused.into_iter().map(|(_, kept)| kept).collect();
        if !buckets::is_exact_cover(covered.clone()) {
            outputs.extend(self.run_rest(info, &sides, &inputs, &covered).await?);
        }
        Ok(Some(outputs))
    }

    /// The ordinary stage, for all tokens that are not `covered`.
    async fn run_rest(
        &mut self,
        info: &StageInfo,
        sides: &[Side],
        inputs: &Manifest,
        covered: &[TokenRange],
    ) -> Outcome<Vec<ledger::Kept>> {
        let inputs = as_held(self.env, inputs).await;
        let outlined = outline(self.env, self.work_on(info, sides), &inputs, None, Dealing::Sliced);
        self.run_outlined(info, outlined, covered).await
    }

    /// A job may bring the shares a whole segment's backlog, so it must make way for a close as any stage does.
    async fn reuse_in_turns(
        &mut self,
        stage: &standing::Candidate<'_>,
    ) -> Outcome<Vec<(Vec<TokenRange>, ledger::Kept)>> {
        let (mut yielding, mut suspensions) = (self.yielding.clone(), 0);
        loop {
            self.until_resumed().await;
            tokio::select! { biased;
                () = yielding.until_due(), if suspensions < REUSE_SUSPENSIONS_MAX => suspensions += 1,
                results = self.reuse(stage) => return results,
            }
            self.timeline.enter(Phase::Suspended);
            self.timeline.count("suspensions", 1);
        }
    }

    fn work_on<'w>(&'w self, info: &'w StageInfo, sides: &'w [Side]) -> Work<'w> {
        Work {
            job: self.job.key,
            query: &self.job.query,
            lender: self.lender.as_ref(),
            info,
            sides,
            shunned: &self.job.shunned,
        }
    }

    async fn sides(&mut self, sources: &[Source]) -> Outcome<Vec<Side>> {
        let (mut sides, mut bytes) = (Vec::new(), 0);
        for source in sources {
            sides.push(if self.is_lookup(source)? {
                Side::Lookup(self.stored(source).await?)
            } else {
                let chunks = self.collect(source).await?;
                bytes += chunks.iter().map(Blob::len).sum::<usize>();
                Side::Chunks(chunks.iter().map(Blob::read_all).collect::<Result<_, _>>()?)
            });
        }
        if bytes > SIDE_BYTES_MAX {
            let reason = format!("the query needs more than {} MiB to be copied to every box", SIDE_BYTES_MAX >> 20);
            return Err(Failure::Job(JobError::Query(reason)));
        }
        Ok(sides)
    }

    fn is_lookup(&self, source: &Source) -> Outcome<bool> {
        let is_read = |table: &&QueryTable| matches!(source, Source::Table(name) if *name == table.name);
        let Some(table) = self.job.query.tables.iter().find(is_read) else { return Ok(false) };
        Ok(self.env.engine.parse_table(&table.definition)?.is_lookup)
    }

    async fn run_outlined(
        &mut self,
        info: &StageInfo,
        outlined: Outlined,
        covered: &[TokenRange],
    ) -> Outcome<Vec<ledger::Kept>> {
        let (mut setbacks, mut remains, mut has_sent_sides) = (Setbacks::default(), stage::Remains::default(), false);
        loop {
            // A copy for each try, so that the boxes do not take a suspended stage for a running one.
            let (outlined, headway) = (Arc::new(outlined.clone()), watch::Sender::new(Headway::default()));
            let this_try = stage::Try {
                outlined: outlined.clone(),
                covered,
                starts_small: self.starts_small,
                room: (info.bets.even_key != 0 && covered.is_empty()).then_some(self.room),
                headway: &headway,
                remains: &mut remains,
            };
            tokio::select! { biased;
                () = self.yielding.clone().end_of_try(&setbacks, headway.subscribe()) => {}
                outputs = stage::run(self.worker, &self.job, info, this_try, &self.scratch, &mut self.timeline) => {
                    return outputs;
                }
            }
            self.starts_small |= headway.borrow().loses_most();
            setbacks.note(self.worker.registry.phase(self.job.key), *headway.borrow());
            if setbacks.keeps_losing_maps() && !has_sent_sides && outlined.spec.len() > prepare::UNASKED_SPEC_BYTES_MAX
            {
                // This transfer outlasts suspensions, and boxes keep what it brings.
                has_sent_sides = true;
                let announcing = prepare::announce(self.env.link.clone(), Arc::new(Outlined::clone(&outlined)));
                self.worker.spawn(self.ended.token().clone().run_until_cancelled_owned(announcing));
            }
            self.timeline.enter(Phase::Suspended);
            self.timeline.count("suspensions", 1);
            self.until_resumed().await;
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

    async fn finish(
        &mut self,
        plan: Arc<dyn Plan>,
        finished: Vec<(StageId, u64)>,
        sources: Vec<Source>,
    ) -> Outcome<Vec<OutputPart>> {
        self.timeline.enter(Phase::Output);
        let mut inputs = Vec::new();
        for source in &sources {
            self.until_resumed().await;
            inputs.push(self.collect(source).await?);
        }
        let (resources, mut file) =
            (self.env.resources.clone(), output::Writer::new(self.scratch.clone(), self.job.series.is_some())?);
        let guard = crate::worker::CancelOnDrop(Arc::default());
        let cancelled = guard.0.clone();
        let write = move || {
            plan.finish(&finished, &sources, inputs, &resources, &cancelled, &mut |piece| file.push(&piece))?;
            file.finish()
        };
        let (file, earlier) =
            tokio::join!(biased; self.env.cpu.heavy(write), output::stored(self.env, &self.job.earlier_output));
        self.until_resumed().await;
        let file = file?;
        if let Some(preview) = &mut self.preview {
            preview.check_size(file.text_bytes())?;
            preview.frames = self.env.cpu.brief(move || file.into_frames()).await?;
            return Ok(Vec::new());
        }
        let (parts, reused_bytes) = file.store(self.env, earlier).await?;
        self.timeline.add_bytes("output_reused", reused_bytes);
        Ok(parts)
    }

    async fn until_resumed(&mut self) {
        _ = self.job.is_suspended.wait_for(|&it| !it).await;
    }

    async fn join_parts(&mut self, plan: &dyn Plan, outputs: Vec<ledger::Kept>) -> Outcome<Vec<OutputPart>> {
        self.timeline.enter(Phase::Output);
        let mut header = Results::new(self.scratch.clone());
        header.push_output(&plan.output_header())?;
        let mut parts = header.store(self.env, crate::passing::output_purpose(self.job.key)).await?;
        for output in outputs {
            let ledger::Kept::Stored(stored) = output else { unreachable!("tasks store the output that they write") };
            parts.extend(stored.parts);
        }
        Ok(parts)
    }
}

fn bet_lost_by(plan: &dyn Plan, failure: &Failure) -> Option<StageId> {
    let (Failure::Memory(reason) | Failure::Job(JobError::Query(reason))) = failure else { return None };
    plan.bet_lost_by(reason)
}
