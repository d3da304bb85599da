//! Clients that behave as the command line does: they try a box, and another if that one fails them.

use std::cell::Cell;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Refusal, Role, Stamp};
use xorcast_model::{Digest, NodeId, Shuffle, Window};
use xorcast_node::api::{self, JobState};
use xorcast_node::{Delivery, ErrorKind, Node};

use crate::Promise;
use crate::world::World;

pub const TABLE: &str = "readings";
const WHO: &str = "simulator";
const PAUSE: Duration = Duration::from_millis(200);
/// How long a job may wait for boxes that are away.
pub const JOB_DEADLINE: Duration = Duration::from_secs(5);

/// Clients start impatient, so that requests are also dropped half way.
fn patience(attempt: u32) -> Duration {
    Duration::from_secs(2 + 3 * u64::from(attempt))
}

/// Returns whether the file was acknowledged. It exists only on its own box.
pub async fn ingest(world: &World<'_>, node: NodeId, window: Window, name: &str, until: Instant) -> bool {
    world.history.sending_file(name, window);
    let delivery = Delivery { name: name.into(), path: name.into(), content: Some(Digest::of(name.as_bytes())) };
    for attempt in 0.. {
        let request = async |it: &Node| it.ingest(WHO, TABLE, Some(window), vec![delivery.clone()]).await;
        match world.ask(node, patience(attempt), request).await {
            Some(Ok(_)) => {
                world.history.note(format_args!("{node} acknowledged {name}"));
                world.history.count("files acknowledged");
                world.history.file_acknowledged(name);
                return true;
            }
            Some(Err(error)) if error.kind != ErrorKind::Unavailable => {
                world.history.broke(Promise::Durable, format!("{node} refused {name}: {error}"));
            }
            Some(Err(error)) => world.history.note(format_args!("{node} could not take {name}: {error}")),
            None => {}
        }
        if Instant::now() > until || world.faults.borrow().for_good.contains(&node) {
            break;
        }
        sleep(PAUSE).await;
    }
    false
}

#[derive(Clone, Debug)]
pub struct Request {
    pub id: String,
    pub sql: String,
    pub window: Window,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// And the output was read and checked.
    Committed,
    Failed(String),
    Cancelled,
    IdTaken,
    EmptyWindow,
    /// The last that the client heard.
    GaveUp(String),
}

fn submission(world: &World<'_>, Request { id, sql, window }: &Request) -> api::Submit {
    api::Submit {
        job_id: id.clone(),
        sql: sql.clone(),
        windows: vec![window.to_string()],
        shuffle: world.pick(&[Shuffle::Coded, Shuffle::Coded, Shuffle::Coded, Shuffle::Plain]),
        deadline_s: Some(JOB_DEADLINE.as_secs_f64()),
        new_id: world.may_have_forgotten() && world.history.jobs().get(id).is_none_or(|it| it.output.is_none()),
        ..Default::default()
    }
}

pub async fn submit(world: &World<'_>, node: &Node, request: &Request) -> xorcast_node::Result<api::Job> {
    node.submit(WHO, submission(world, request)).await
}

/// For a job of which nothing is promised.
pub async fn submit_and_wait(world: &World<'_>, request: &Request) {
    let run = async |it: &Node| {
        submit(world, it, request).await?;
        it.job(&request.id, JOB_DEADLINE).await
    };
    world.ask(world.any_box(), patience(2), run).await;
}

/// Submits once, waits for the end, and reads the output.
pub async fn run_job(world: &World<'_>, request: &Request, until: Instant) -> Ending {
    let Request { id, sql, window } = request;
    let submit = submission(world, request);
    world.history.sending_job(id);
    let (mut is_accepted, mut last_heard) = (false, "nothing".to_owned());
    let mut failures = 0;
    let mut node = world.any_box();
    let ending = loop {
        if Instant::now() > until {
            break Ending::GaveUp(last_heard);
        }
        let asked = world.history.now();
        let wait = Duration::from_secs(1);
        let ask =
            async |it: &Node| if is_accepted { it.job(id, wait).await } else { it.submit(WHO, submit.clone()).await };
        match world.ask(node, patience(failures), ask).await {
            Some(Ok(job)) => {
                world.history.told_job(id, sql, *window, job.state == JobState::Committed, asked);
                (is_accepted, last_heard) = (true, format!("{:?}", job.state));
                match job.state {
                    JobState::Running => continue,
                    JobState::Failed => break Ending::Failed(job.reason.unwrap_or_default()),
                    JobState::Cancelled => break Ending::Cancelled,
                    JobState::Committed => match read_output(world, node, &job, patience(failures)).await {
                        Ok(()) => break Ending::Committed,
                        Err(error) => last_heard = format!("committed, but unreadable: {error}"),
                    },
                }
            }
            Some(Err(error)) => match error.kind {
                ErrorKind::IdTaken => break Ending::IdTaken,
                ErrorKind::NotNow if error.message == Refusal::EmptyWindow(*window).to_string() => {
                    world.history.told_empty(*window, asked);
                    break Ending::EmptyWindow;
                }
                ErrorKind::NotFound if is_accepted => world.history.told_missing(id, asked),
                ErrorKind::Unavailable => last_heard = error.message,
                _ => world.history.broke(Promise::Durable, format!("{node} refused job {id}: {error}")),
            },
            None => {}
        }
        failures += 1;
        node = world.box_for_attempt(failures);
        sleep(PAUSE).await;
    };
    world.history.note(format_args!("{node} on job {id} ({sql}): {ending:?}"));
    ending
}

async fn read_output(world: &World<'_>, node: NodeId, job: &api::Job, patience: Duration) -> Result<(), String> {
    let id = &job.job_id;
    let read = async |it: &Node| -> Result<_, xorcast_node::Error> {
        let deadline = Instant::now() + patience;
        it.catalog.job(id.clone(), deadline).await?.inspect(|job| check_copies(world, job, None));
        let input = it.catalog.pinned_input(id.clone(), deadline).await??;
        let pieces: Vec<_> = it.output(id, 0).await?.pieces.try_collect().await?;
        Ok((input.files.into_values().flatten().map(|file| file.name).collect::<Vec<_>>(), pieces.concat()))
    };
    let (pinned, output) = world.ask(node, patience, read).await.ok_or("no answer")?.map_err(|it| it.message)?;
    if world.history.jobs()[id].output.is_none() {
        world.history.count("jobs committed");
        let is_routine = |kind| ["plan", "map", "shuffle", "reduce", "output", "wave", "wave_end"].contains(&kind);
        for event in job.timeline.iter().filter(|event| !event.boxes.is_empty() && !is_routine(&*event.kind)) {
            world.history.count(format!("in committed jobs: {}", event.kind));
        }
    }
    world.history.told_output(id, &pinned, output);
    Ok(())
}

/// Looks at the disks themselves. A disk or a pack that was lost after the job `began` is given the benefit of the doubt.
pub fn check_copies(world: &World<'_>, job: &xorcast_catalog::Job, began: Option<Instant>) {
    let wanted = 2.max(world.scenario.s() + 1);
    for part in job.output().iter().flat_map(|output| &output.parts) {
        let name = pack_name(&part.object);
        let has_copy = |node: &NodeId| {
            let faults = world.faults.borrow();
            let last_lost = faults.disk_last_lost.get(node).max(faults.pack_last_lost.get(&(*node, name.clone())));
            let is_excused = last_lost.is_some_and(|&at| Some(at) >= began);
            is_excused || world.disks[node].files().iter().any(|it| it.name == name)
        };
        let copies = part.object.placement.keepers.iter().filter(|keeper| has_copy(&keeper.node)).count();
        if copies < wanted {
            world.history.broke(Promise::Durable, format!("a committed output is on {copies} disks, not {wanted}"));
        }
    }
}

pub fn pack_name(object: &xorcast_model::Object) -> String {
    format!("packs/{:016x}", object.id.0)
}

pub async fn cancel(world: &World<'_>, id: &str) {
    let node = world.any_box();
    world.history.note(format_args!("cancelling job {id} through {node}"));
    world.ask(node, patience(0), async |it| it.cancel(WHO, id).await).await;
}

/// Counts up in the log, and reads the count back wherever it may be stale: above all on boxes that believe they lead.
pub async fn count_for_ever(world: &World<'_>) -> ! {
    const NAME: &str = "counter";
    let known = Cell::new(0);
    let soon = || Instant::now() + Duration::from_secs(1);
    let write = async {
        loop {
            let (node, replaces_version) = (world.box_for_attempt(2), known.get());
            let command =
                Command::SetSetting { name: NAME.into(), replaces_version, value: vec![], by: Stamp::default() };
            match world.ask(node, patience(0), async |it| it.catalog.propose(command, soon()).await).await {
                Some(Ok(_)) => known.set(known.get().max(replaces_version + 1)),
                Some(Err(xorcast_catalog::Error::Refused(Refusal::SettingChanged { version, .. }))) => {
                    if version < replaces_version {
                        world
                            .history
                            .broke(Promise::Durable, format!("the log went back from {replaces_version} to {version}"));
                    }
                    known.set(known.get().max(version));
                }
                _ => {}
            }
            sleep(world.up_to(Duration::from_secs(1))).await;
        }
    };
    let read = async |node, floor| {
        let read = world.ask(node, patience(0), async |it| it.catalog.setting(NAME.into(), soon()).await);
        if let Some(Ok(setting)) = read.await {
            let version = setting.map_or(0, |setting| setting.version);
            if version < floor {
                world
                    .history
                    .broke(Promise::Linearizable, format!("{node} read {version} after {floor} was committed"));
            }
            known.set(known.get().max(version));
        }
    };
    let reads = futures::stream::unfold((), async |()| {
        sleep(Duration::from_millis(250)).await;
        let leaders = world.with_role(Role::Leader);
        Some((if leaders.len() > 1 { world.pick(&leaders) } else { world.any_box() }, ()))
    });
    let reads = futures::StreamExt::for_each_concurrent(reads, None, |node| read(node, known.get()));
    tokio::join!(biased; reads, write).1
}
