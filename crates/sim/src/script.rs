//! The course of one run: windows under fire, a calm in which all must be readable, and then the worst last blows.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::{Instant, sleep};
use xorcast_catalog::Role;
use xorcast_model::{NodeId, Window};

use crate::clients::{self, Ending, JOB_DEADLINE, Request, TABLE};
use crate::nemesis::{self, Fault, Images};
use crate::world::World;
use crate::{Outcome, Promise, Regime, Scenario};

/// A wait for a box that stays down never ends, so this tells the two apart.
pub const PROGRESS_LIMIT: Duration = Duration::from_secs(60);
/// How long clients keep trying while the cluster owes them nothing.
const STORM_LIMIT: Duration = Duration::from_secs(8);
pub const VERBS: [&str; 6] = ["group", "group", "rekey", "rekey", "sort", "combine"];

pub async fn play(scenario: &Scenario, story: impl AsyncFnOnce(&World<'_>)) -> Outcome {
    let world = World::new(scenario);
    let history = &world.history;
    if scenario.main_job.as_ref().is_none_or(|part| part.index == 0) {
        history.note(scenario);
    } else {
        history.note("another thread begins");
    }
    let keep_step = async {
        match &scenario.main_job {
            Some(part) => part.whole.lockstep.keep_step(part.index, &world.network).await,
            None => std::future::pending().await,
        }
    };
    tokio::select! { biased;
        () = keep_step => {}
        () = history.broken.cancelled() => {}
        () = acts(&world, story) => {}
    }
    let airtime: Vec<_> = scenario.grid.segments().into_iter().map(|it| world.network.traffic(it).bytes).collect();
    history.note(format_args!("airtime {airtime:?}, digest of all frames {:016x}", world.network.digest()));
    world.disks.keys().for_each(|&node| world.crash(node));
    let mut outcome = history.outcome();
    drop(world);
    sleep(Duration::from_secs(30)).await;
    let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
    if tasks > 0 {
        let what = format!("{tasks} tasks outlived their boxes");
        outcome.violation.get_or_insert(crate::Violation { promise: Promise::NoLeak, what });
    }
    outcome
}

async fn acts(world: &World<'_>, story: impl AsyncFnOnce(&World<'_>)) {
    join_all(world.disks.keys().map(|&node| world.start(node))).await;
    if world.scenario.main_job.as_ref().is_some_and(|part| part.index > 0) {
        return story(world).await;
    }
    let create = async |node: &xorcast_node::Node| {
        node.found(None).await?;
        node.create_table("simulator", TABLE.into()).await
    };
    if let failure @ (None | Some(Err(_))) = world.ask(world.any_box(), PROGRESS_LIMIT, create).await {
        return world.history.broke(Promise::Progress, format!("a new cluster did not start: {failure:?}"));
    }
    await_recovery(world).await;
    tokio::select! { biased;
        never = clients::count_for_ever(world), if world.scenario.regime != Regime::Amnesia && world.readings.is_none() => never,
        () = story(world) => {}
    }
}

pub async fn windows_and_aftermath(world: &World<'_>) {
    let mut images = Images::new();
    let windows: Vec<_> = (0..world.scenario.windows).map(|i| Window { start_unix_s: 900 * i64::from(i) }).collect();
    for &window in &windows {
        if images.is_empty() || world.chance(0.5) {
            images = world.disks.iter().map(|(&node, disk)| (node, disk.snapshot())).collect();
        }
        under_fire(world, window, &images).await;
    }
    world.history.note("calm");
    if world.scenario.regime == Regime::Beyond {
        return check_that_nothing_hangs(world).await;
    }
    if world.scenario.regime == Regime::Storm {
        recover_from_outage(world).await;
    }
    check_every_job(world).await;
    await_recovery(world).await;
    if world.chance(0.3) {
        let all = world.healthy();
        nemesis::inflict(world, Fault::Crash, &all, false, &images);
        world.history.count("power cuts after the calm");
        nemesis::relieve(world, Fault::Crash, &all).await;
        recover_from_outage(world).await;
        await_recovery(world).await;
    }
    spend_the_remaining_faults(world, &images).await;
    for (index, &window) in windows.iter().enumerate() {
        must_end_well(world, &Request { id: format!("last-{index}"), sql: format!("group {TABLE}"), window }).await;
    }
    check_every_job(world).await;
    if world.chance(0.1) {
        check_that_memory_is_freed(world).await;
    }
}

/// s voters restart. The moment that they count as recovered, s others die.
pub async fn lose_voters_after_a_restart(world: &World<'_>) {
    let (window, images, s) = (Window { start_unix_s: 0 }, Images::new(), world.scenario.s());
    deliver(world, window, "file".into()).await;
    let voters = [world.with_role(Role::Leader), world.with_role(Role::Follower)].concat();
    nemesis::inflict(world, Fault::Crash, &voters[s + 1..], false, &images);
    sleep(Duration::from_secs(2)).await;
    nemesis::relieve(world, Fault::Crash, &voters[s + 1..]).await;
    await_recovery(world).await;
    nemesis::inflict(world, Fault::Crash, &voters[..s], true, &images);
    must_end_well(world, &Request { id: "job".into(), sql: format!("group {TABLE}"), window }).await;
}

/// Files arrive, then jobs race each other and late files. Faults strike during both.
async fn under_fire(world: &World<'_>, window: Window, images: &Images) {
    let strike_within = async |period| {
        sleep(world.up_to(period)).await;
        nemesis::strike(world, images).await;
    };
    let strikes = |period| join_all((0..world.pick(&[0, 0, 1, 1, 2])).map(move |_| strike_within(period)));
    let ambush = async |_| {
        nemesis::lie_in_wait(world, &job_id(window, 0)).await;
        nemesis::strike(world, images).await;
    };
    let files = async |kind: &str, count: usize, period: Duration| {
        let file = async |index| {
            sleep(world.up_to(period)).await;
            deliver(world, window, format!("{}-{}-{kind}{index}", world.scenario.seed, window.start_unix_s)).await;
        };
        join_all((0..count).map(file)).await;
    };
    let boxes = world.disks.len();
    let (early, late) = world.random(|rng| (rng.random_range(1..=boxes.min(100) + 2), rng.random_range(0..3)));
    let work = async {
        files("file", early, Duration::from_millis(300)).await;
        let jobs = join_all((0..world.pick(&[1, 1, 2, 3])).map(|index| race(world, window, index)));
        let ambushes = join_all((0..world.pick(&[0, 1, 1, 2])).map(ambush));
        tokio::join!(biased; jobs, ambushes, files("late", late, Duration::from_secs(1)), strikes(Duration::from_secs(2)));
    };
    tokio::join!(biased; work, strikes(Duration::from_millis(500)));
}

fn limit(world: &World<'_>) -> Instant {
    Instant::now() + if world.scenario.regime == Regime::Within { PROGRESS_LIMIT } else { STORM_LIMIT }
}

async fn deliver(world: &World<'_>, window: Window, name: String) {
    let node = world.any_box();
    let is_acknowledged = clients::ingest(world, node, window, &name, limit(world)).await;
    if !is_acknowledged && world.scenario.regime == Regime::Within && !world.faults.borrow().ever.contains(&node) {
        world.history.broke(Promise::Progress, format!("healthy box {node} could not ingest {name}"));
    }
}

fn job_id(window: Window, index: usize) -> String {
    format!("job-{}-{index}", window.start_unix_s)
}

/// Several clients submit one ID through different boxes, not always with the same query.
async fn race(world: &World<'_>, window: Window, index: usize) {
    let id = job_id(window, index);
    let sql = |verb| format!("{verb} {TABLE}");
    let usual = if world.chance(0.03) { "fail" } else { world.pick(&VERBS) };
    let verbs: Vec<_> =
        (0..world.pick(&[1, 2, 3])).map(|_| if world.chance(0.2) { world.pick(&VERBS) } else { usual }).collect();
    let is_cancelled = world.chance(0.1);
    let client = async |verb| {
        sleep(world.up_to(Duration::from_millis(50))).await;
        let request = Request { id: id.clone(), sql: sql(verb), window };
        let ending = clients::run_job(world, &request, limit(world)).await;
        let is_owed = world.scenario.regime == Regime::Within;
        match ending {
            Ending::Failed(_) if verb == "fail" => {}
            Ending::Failed(_) | Ending::GaveUp(_) if is_owed => {
                world.history.broke(Promise::Progress, format!("job {id} with at most s faults: {ending:?}"));
            }
            Ending::Failed(_) => world.history.count("jobs failed under more than s faults"),
            Ending::Cancelled if !is_cancelled => {
                world.history.broke(Promise::OneResult, format!("no one cancelled {id}"))
            }
            Ending::IdTaken if verbs.iter().all(|other| *other == verb) => {
                world.history.broke(Promise::OneResult, format!("job {id} is called taken, but has only one query"));
            }
            Ending::IdTaken => world.history.count("racing queries refused"),
            _ => {}
        }
    };
    let cancel = async {
        if is_cancelled {
            sleep(world.up_to(Duration::from_millis(500))).await;
            clients::cancel(world, &id).await;
        }
    };
    tokio::join!(biased; join_all(verbs.iter().copied().map(client)), cancel);
}

pub fn healthy_with_role(world: &World<'_>, role: Role) -> Option<NodeId> {
    let healthy = world.healthy();
    world.with_role(role).into_iter().find(|node| healthy.contains(node))
}

pub async fn until(limit: Duration, is_so: impl AsyncFn() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !is_so().await {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(250)).await;
    }
    true
}

pub async fn log_answers(world: &World<'_>) -> bool {
    let tables = async |node: &xorcast_node::Node| node.tables().await.is_ok();
    world.ask(world.box_for_attempt(2), Duration::from_secs(2), tables).await == Some(true)
}

/// A voter that has not caught up still counts as a fault. One that has yet to load its log calls itself a client.
async fn await_recovery(world: &World<'_>) {
    let behind = || {
        let status = |node| world.process(node).map(|it| it.node.catalog.status());
        let voters = healthy_with_role(world, Role::Leader).and_then(status).map(|it| it.voters).unwrap_or_default();
        let is_behind = |&node: &NodeId| match status(node).map(|it| it.role) {
            Some(Role::Client) => voters.contains(&node),
            role => role == Some(Role::Recovering),
        };
        Vec::from_iter(world.healthy().into_iter().filter(is_behind))
    };
    if !until(PROGRESS_LIMIT, async || behind().is_empty()).await {
        world.history.broke(Promise::Progress, format!("voters never caught up: {:?}", behind()));
    }
}

/// The cluster must recover by itself if no box is lost. Otherwise it may need an operator, whose word is true here,
/// since at most s are.
pub async fn recover_from_outage(world: &World<'_>) {
    let may_need_operator = !world.faults.borrow().lost().is_empty();
    let recovers = async || {
        if until(Duration::from_secs(5), async || log_answers(world).await).await {
            return true;
        }
        if may_need_operator {
            world.history.note("an operator forces recovery");
            world.history.count("forced recoveries");
            let force = async |node: &xorcast_node::Node| {
                node.catalog.force_recovery(Instant::now() + Duration::from_secs(2)).await
            };
            world.ask(world.box_for_attempt(2), PROGRESS_LIMIT, force).await;
        }
        false
    };
    if !until(PROGRESS_LIMIT, recovers).await {
        world.history.broke(Promise::Progress, "the log did not recover".into());
    } else if world.may_have_forgotten() {
        confirm_tables(world).await;
    }
}

/// The operator's word after a forced recovery, without which nothing is final.
pub async fn confirm_tables(world: &World<'_>) {
    let confirm = async |node: &xorcast_node::Node| {
        let tables = Vec::from_iter(node.unconfirmed_tables().await.ok()?.into_iter().map(|it| it.table));
        let request = xorcast_node::confirming::Confirm { tables, ..Default::default() };
        (request.tables.is_empty() || node.confirm("simulator", request).await.is_ok()).then_some(())
    };
    let confirms = async || world.ask(world.box_for_attempt(2), PROGRESS_LIMIT, confirm).await.flatten().is_some();
    if !until(PROGRESS_LIMIT, confirms).await {
        world.history.broke(Promise::Progress, "an operator could not confirm the tables".into());
    }
}

/// Crashes as many of an output's keepers as bring the boxes lost for good to s.
async fn spend_the_remaining_faults(world: &World<'_>, images: &Images) {
    let ids: Vec<_> = world.history.jobs().into_iter().filter(|(_, job)| job.output.is_some()).map(|it| it.0).collect();
    let copies =
        async |node: &xorcast_node::Node| Some(node.job(ids.last()?, Duration::ZERO).await.ok()?.output_copies);
    let keepers = world.ask(world.box_for_attempt(2), PROGRESS_LIMIT, copies).await.flatten().unwrap_or_default();
    let lost = world.faults.borrow().lost();
    let mut victims: Vec<_> = world.healthy().into_iter().filter(|node| !lost.contains(node)).collect();
    victims.sort_by_key(|node| !keepers.contains(&node.to_string()));
    victims.truncate(world.scenario.s() - lost.len());
    if !victims.is_empty() {
        nemesis::inflict(world, Fault::Crash, &victims, true, images);
    }
}

/// Submits every accepted job again. One that committed must give the same bytes, and any other must commit now.
async fn check_every_job(world: &World<'_>) {
    for (id, job) in world.history.jobs() {
        if let Some((sql, window, _)) = job.accepted {
            must_end_well(world, &Request { id, sql, window }).await;
        }
    }
}

pub async fn must_end_well(world: &World<'_>, request: &Request) {
    let deadline = Instant::now() + PROGRESS_LIMIT;
    let mut ending = clients::run_job(world, request, deadline).await;
    // It may have joined an attempt that was already doomed.
    if matches!(ending, Ending::Failed(_) | Ending::Cancelled) {
        ending = clients::run_job(world, request, deadline).await;
    }
    let promise = match ending {
        Ending::Committed | Ending::EmptyWindow => return,
        Ending::Failed(_) if request.sql.starts_with("fail") => return,
        Ending::IdTaken => Promise::OneResult,
        _ if world.history.jobs()[&request.id].committed.is_some() => Promise::Durable,
        _ => Promise::Progress,
    };
    world.history.broke(promise, format!("job {} with at most s boxes lost: {ending:?}", request.id));
}

/// While there is a leader, each job must end soon after its deadline.
async fn check_that_nothing_hangs(world: &World<'_>) {
    let is_settled = async || {
        let jobs = async |node: &xorcast_node::Node| node.jobs(None, 100).await.ok();
        let Some(leader) = healthy_with_role(world, Role::Leader) else { return true };
        let jobs = world.ask(leader, PROGRESS_LIMIT, jobs).await.flatten().unwrap_or_default();
        jobs.iter().all(|job| job.state != xorcast_node::api::JobState::Running)
    };
    sleep(Duration::from_secs(2)).await;
    if !until(PROGRESS_LIMIT + JOB_DEADLINE * world.history.jobs().len() as u32, is_settled).await {
        return world.history.broke(Promise::Progress, "a job neither committed nor failed".into());
    }
    for (id, job) in world.history.jobs() {
        if let (Some((sql, window, _)), Some(_)) = (job.accepted, job.committed) {
            clients::run_job(world, &Request { id, sql, window }, Instant::now()).await;
        }
    }
}

async fn check_that_memory_is_freed(world: &World<'_>) {
    let holders = || {
        let holds = |node: &NodeId| world.process(*node).is_some_and(|process| process.memory.used_bytes() > 0);
        world.healthy().into_iter().filter(holds).collect::<Vec<_>>()
    };
    if !until(5 * PROGRESS_LIMIT, async || holders().is_empty()).await {
        world.history.broke(Promise::NoLeak, format!("with no job running, {:?} still hold scratch space", holders()));
    }
}
