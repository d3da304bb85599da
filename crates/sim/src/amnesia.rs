//! A run in which far more than s boxes forget: they return with old or empty disks, while others remember.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Obstacle, Role};
use xorcast_model::{NodeId, Window};
use xorcast_node::Node;
use xorcast_node::api::{JobState, Submit};

use crate::Promise;
use crate::clients::{self, Request, TABLE};
use crate::nemesis::{self, Fault, Images};
use crate::script::{self, PROGRESS_LIMIT, VERBS, until};
use crate::world::World;

const WHO: &str = "simulator";
/// Enough for every box to have noted a job, under any loss that a scenario has.
const SETTLING_TIME: Duration = Duration::from_secs(6);
/// Enough for a log to start, if it were going to.
const TEMPTATION_TIME: Duration = Duration::from_secs(6);

/// Which boxes forget, and what the others do. In each, the cluster has enough to go on to notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Plot {
    /// The power fails the moment that a client has an output. Fewer than half of the boxes forget.
    Sudden,
    /// More than a quarter of the boxes remember.
    Outnumbered,
    /// Only the voters stop, and the rest run on.
    VotersAlone,
    /// All but a few forget, and those are away while the log starts and goes on.
    LateWitnesses,
}

pub async fn forget_and_recover(world: &World<'_>) {
    for round in 0..world.pick(&[1, 1, 2]) {
        let plot = world.pick(&[Plot::Sudden, Plot::Outnumbered, Plot::VotersAlone, Plot::LateWitnesses]);
        world.history.note(format_args!("amnesia: {plot:?}"));
        play(world, plot, &format!("{}-{round}", world.scenario.seed)).await;
    }
}

async fn play(world: &World<'_>, plot: Plot, name: &str) {
    let fresh_job = async |kind: &str| {
        let (name, window) = (format!("{name}-{kind}"), Window { start_unix_s: 900 * world.history.now() as i64 });
        deliver(world, window, &name).await;
        let request = Request { id: name, sql: format!("{} {TABLE}", world.pick(&VERBS)), window };
        script::must_end_well(world, &request).await;
        request
    };
    let mut jobs = vec![fresh_job("early").await];
    let images: Images = world.disks.iter().map(|(&node, disk)| (node, disk.snapshot())).collect();
    if world.chance(0.3) {
        // The forgotten history then has a term that the old disks would come to again.
        cut_the_power(world).await;
    }
    jobs.push(fresh_job("late").await);
    if plot != Plot::Sudden {
        sleep(SETTLING_TIME).await;
    }
    let (forgetful, aware) = cast(world, plot);
    if aware.is_empty() {
        return;
    }
    world.history.count(format!("amnesia: {plot:?}"));
    let mut held = Vec::new();
    for job in jobs.iter().filter(|_| plot != Plot::Sudden) {
        held.extend(is_held_by(world, &job.id, &aware).await.then_some(job));
    }
    let mut stopped = if plot == Plot::VotersAlone { Vec::new() } else { aware.clone() };
    // A log that is to start again by itself needs most of its voters' disks.
    let wiped_share = if plot == Plot::LateWitnesses { 0.0 } else { world.pick(&[0.0, 0.0, 0.5, 1.0]) };
    let (wiped, old): (Vec<_>, Vec<_>) = forgetful.iter().partition(|_| world.chance(wiped_share));
    nemesis::inflict(world, Fault::Crash, &stopped, false, &images);
    nemesis::inflict(world, Fault::Wipe, &wiped, false, &images);
    nemesis::inflict(world, Fault::RollBack, &old, false, &images);
    if plot == Plot::Sudden {
        // Only a bare majority is sure to have noted the last job, so none of the rest may come late.
        nemesis::relieve(world, Fault::Crash, &std::mem::take(&mut stopped)).await;
    }
    nemesis::relieve(world, Fault::RollBack, &forgetful).await;
    if plot == Plot::LateWitnesses && until(TEMPTATION_TIME, async || script::log_answers(world).await).await {
        fresh_job("forked").await;
        nemesis::relieve(world, Fault::Crash, &stopped).await;
        return must_halt_and_recover(world, &aware, &jobs, &held).await;
    }
    nemesis::relieve(world, Fault::Crash, &stopped).await;
    if plot == Plot::LateWitnesses {
        // It may have started just now.
        sleep(SETTLING_TIME).await;
    }
    if until(TEMPTATION_TIME, async || script::log_answers(world).await).await {
        world.history.count("amnesia: a voter that remembered led");
    } else if plot != Plot::LateWitnesses && world.healthy().into_iter().any(|node| says_halted(world, node)) {
        return world.history.broke(Promise::Durable, "an old log was started, though witnesses were in reach".into());
    } else {
        force_recovery(world).await;
    }
    check_jobs(world, &jobs, &held).await;
    fresh_job("after").await;
}

/// Those that forget, and those that do not.
fn cast(world: &World<'_>, plot: Plot) -> (Vec<NodeId>, Vec<NodeId>) {
    let voters = BTreeSet::from_iter([Role::Leader, Role::Follower].into_iter().flat_map(|it| world.with_role(it)));
    let mut boxes = world.healthy();
    world.random(|rng| boxes.shuffle(rng));
    if plot == Plot::VotersAlone || world.chance(0.7) {
        boxes.sort_by_key(|node| !voters.contains(node));
    }
    let (all, quarter) = (boxes.len(), boxes.len() / 4);
    let most = all - quarter - 1;
    let count = match plot {
        Plot::Sudden => (all - 1) / 2,
        Plot::Outnumbered => world.random(|rng| rng.random_range(voters.len().min(most)..=most)),
        Plot::VotersAlone => voters.len().min(most),
        Plot::LateWitnesses => all - quarter.min(world.pick(&[1, 2, quarter])),
    };
    let aware = boxes.split_off(count);
    (boxes, aware)
}

async fn cut_the_power(world: &World<'_>) {
    let all = world.healthy();
    nemesis::inflict(world, Fault::Crash, &all, false, &Images::new());
    nemesis::relieve(world, Fault::Crash, &all).await;
    if !until(PROGRESS_LIMIT, async || script::log_answers(world).await).await {
        world.history.broke(Promise::Progress, "the log did not start after a power cut that lost nothing".into());
    }
}

async fn deliver(world: &World<'_>, window: Window, name: &str) {
    // A forced recovery may have begun with an empty log.
    let create = async |node: &Node| node.create_table(WHO, TABLE.into()).await.is_ok();
    until(PROGRESS_LIMIT, async || world.ask(world.pick(&world.healthy()), PROGRESS_LIMIT, create).await == Some(true))
        .await;
    if !clients::ingest(world, world.pick(&world.healthy()), window, name, Instant::now() + PROGRESS_LIMIT).await {
        world.history.broke(Promise::Progress, format!("a grid without faults could not ingest {name}"));
    }
}

/// Whether these boxes have every part of the job's output.
async fn is_held_by(world: &World<'_>, id: &str, boxes: &[NodeId]) -> bool {
    let read = async |node: &Node| node.catalog.job(id.into(), Instant::now() + PROGRESS_LIMIT).await;
    let job = world.ask(world.pick(&world.healthy()), PROGRESS_LIMIT, read).await.and_then(Result::ok).flatten();
    let output = job.as_ref().and_then(|job| job.output()).filter(|output| !output.parts.is_empty());
    output.is_some_and(|output| {
        output.parts.iter().all(|part| part.object.placement.keepers.iter().any(|keeper| boxes.contains(&keeper.node)))
    })
}

fn says_halted(world: &World<'_>, node: NodeId) -> bool {
    world.process(node).is_some_and(|it| matches!(it.node.catalog.status().obstacle, Some(Obstacle::Halted { .. })))
}

async fn must_halt_and_recover(world: &World<'_>, witnesses: &[NodeId], jobs: &[Request], held: &[&Request]) {
    if !until(PROGRESS_LIMIT, async || world.healthy().into_iter().all(|node| says_halted(world, node))).await {
        return world.history.broke(Promise::OneResult, "a witness disagrees, and not every box says so".into());
    }
    world.history.count("amnesia: halts");
    if world.chance(0.5) {
        // The halt must outlast both its leader and its witnesses.
        let all = world.healthy();
        nemesis::inflict(world, Fault::Crash, &all, false, &Images::new());
        nemesis::relieve(world, Fault::Crash, &Vec::from_iter(all.into_iter().filter(|it| !witnesses.contains(it))))
            .await;
    }
    if until(TEMPTATION_TIME, async || script::log_answers(world).await).await {
        return world.history.broke(Promise::OneResult, "a halted log went on by itself".into());
    }
    let away = Vec::from_iter(world.faults.borrow().now.clone());
    nemesis::relieve(world, Fault::Crash, &away).await;
    sleep(SETTLING_TIME).await;
    force_recovery(world).await;
    check_jobs(world, jobs, held).await;
}

async fn force_recovery(world: &World<'_>) {
    world.history.note("an operator forces recovery");
    world.history.count("forced recoveries");
    let force = async |node: &Node| node.recover(WHO).await.is_ok();
    if !until(PROGRESS_LIMIT, async || {
        world.ask(world.pick(&world.healthy()), PROGRESS_LIMIT, force).await == Some(true)
    })
    .await
    {
        world.history.broke(Promise::Progress, "an operator could not recover the log".into());
    }
    script::confirm_tables(world).await;
}

/// Sends each job again, on a window that has changed. It may be refused, unless a box that remembers holds its output.
async fn check_jobs(world: &World<'_>, jobs: &[Request], held: &[&Request]) {
    let check = async |job: &Request| {
        deliver(world, job.window, &format!("{}-more", job.id)).await;
        let is_owed = held.iter().any(|it| it.id == job.id);
        let gave_output = async || {
            let Some(output) =
                world.ask(world.pick(&world.healthy()), PROGRESS_LIMIT, async |it| run(it, job).await).await.flatten()
            else {
                return false;
            };
            if world.history.jobs()[&job.id].output.as_ref() != Some(&output) {
                world.history.broke(Promise::OneResult, format!("job {} has given two different outputs", job.id));
            }
            true
        };
        match until(if is_owed { PROGRESS_LIMIT } else { Duration::ZERO }, gave_output).await {
            true => world.history.count("amnesia: outputs kept"),
            false if is_owed => world.history.broke(Promise::Durable, format!("job {} is held, but was lost", job.id)),
            false => world.history.count("amnesia: outputs refused"),
        }
    };
    join_all(jobs.iter().map(check)).await;
}

async fn run(node: &Node, Request { id, sql, window }: &Request) -> Option<Vec<u8>> {
    let (windows, deadline_s) = (vec![window.to_string()], Some(clients::JOB_DEADLINE.as_secs_f64()));
    node.submit(WHO, Submit { job_id: id.clone(), sql: sql.clone(), windows, deadline_s, ..Submit::default() })
        .await
        .ok()?;
    node.job(id, 4 * clients::JOB_DEADLINE).await.ok().filter(|job| job.state == JobState::Committed)?;
    Some(node.output(id, 0).await.ok()?.pieces.try_collect::<Vec<_>>().await.ok()?.concat())
}
