//! Senders write to boxes while those are struck, and retry through others. Every row that got a success must count, and
//! no window may be final without a row that came within its lateness.

mod sender;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::sleep;
use xorcast_catalog::window_after;
use xorcast_model::{NodeId, Window};
use xorcast_node::stream::Ack;
use xorcast_node::{Node, api};
use xorcast_toy::Row;

use self::sender::Sender;
use crate::engine::{SILENCE_S, STREAM};
use crate::nemesis::{Fault, Images, inflict, relieve};
use crate::script::{self, PROGRESS_LIMIT};
use crate::storm::{insist, until};
use crate::world::World;
use crate::{Promise, Scenario};

const TABLE: &str = "meters";
const SCHEDULE: &str = "rows";
const WHO: &str = "simulator";
const WINDOW_S: u32 = 20;
const WINDOWS: i64 = 6;
/// A wiped box learns of its streams when their next window is due, which a broker's outage may put off.
const LOSS_REPORT_MS_MAX: i64 = (WINDOW_S as i64 + sender::DOWN_S_MAX) * 1000;
/// From this seed on, the first box that is struck is put back on a copy of its disk.
const FIRST_SEED_WITH_COPIES: u64 = 1_000;
/// With these, sources also have several wrong clocks or report by intervals, the table is altered, boxes hand their rows on as
/// for a drain, and pages are damaged.
const VARIED_SEEDS: std::ops::Range<u64> = 2_000..1_000_000;
/// With these of them, some clocks are slow by more than the lateness, each `ALTER` changes the values that are stored, and a
/// drained box is switched off for good.
const HARSH_SEEDS: std::ops::Range<u64> = 500_000..1_000_000;
/// Each `ALTER` adds this much more to the values. It is far more than a run's times differ by, so a value shows both.
const SHIFT_STEP: u64 = 1_000_000;

pub fn scenario(seed: u64) -> Scenario {
    let storm = crate::storm::scenario(seed);
    let mut grid = storm.grid.clone();
    grid.members.retain(|_, member| member.segment.0 < 3);
    Scenario { grid, policy: xorcast_node::Policy { faults_max: 2, ..storm.policy }, ..storm }
}

pub async fn run(world: &World<'_>) {
    let first = window_after(Window::containing(world.unix_ms() / 1000, WINDOW_S), WINDOW_S.into());
    let windows = Vec::from_iter((0..WINDOWS).map(|it| window_after(first, it * i64::from(WINDOW_S))));
    let (lateness_s, end_unix_ms) = (world.pick(&[0, 0, 3, 25]), windows[windows.len() - 1].close_unix_ms(WINDOW_S));
    // `sort` gives every row. The toy engine has no keys, so the oracle takes equal rows for one.
    let (name, sql, from) = (SCHEDULE.into(), format!("sort {TABLE}"), Some(first.to_string()));
    let interval_s = if is_varied(world) { world.pick(&[0, 0, 10, 20]) } else { 0 };
    let interval = if interval_s > 0 { format!(" interval {interval_s}") } else { String::new() };
    let (definition, schedule) = (
        format!("{TABLE} {WINDOW_S}{STREAM}{lateness_s}{interval}"),
        api::SetSchedule { name, sql, from, ..Default::default() },
    );
    insist(world, NodeId(0), async |node| node.create_table(WHO, definition.clone()).await).await;
    insist(world, NodeId(0), async |node| node.set_schedule(WHO, schedule.clone()).await).await;

    let senders = Vec::from_iter((0..world.pick(&[1, 2, 4])).map(|it| Sender::new(world, it, lateness_s, interval_s)));
    let judge = async {
        // A source is owed from its first write.
        script::until(PROGRESS_LIMIT, async || senders.iter().all(Sender::has_written)).await;
        let untrusted_unix_ms = strike(world, &senders, end_unix_ms).await;
        until(world, end_unix_ms + i64::from(lateness_s) * 1000).await;
        // A loss holds back no later window. That may be an hour away, if a meter is so fast.
        let after_loss =
            untrusted_unix_ms.map(|it| window_after(Window::containing(it / 1000, WINDOW_S), WINDOW_S.into()));
        let after_loss = after_loss
            .filter(|it| (0..WINDOWS).contains(&((it.start_unix_s - end_unix_ms / 1000) / i64::from(WINDOW_S))));
        for window in windows.iter().copied().chain(after_loss) {
            let excuse = match () {
                () if Some(window.start_unix_s * 1000) < untrusted_unix_ms => Some("a lost disk"),
                () if senders.iter().any(|it| it.has_gap_near(window, lateness_s)) => Some("a gap"),
                () => None,
            };
            until(world, window.close_unix_ms(WINDOW_S) + i64::from(lateness_s) * 1000).await;
            await_last_result(world, &senders, window, excuse.is_none()).await;
            world
                .history
                .count(format!("windows that may wait for an operator after: {}", excuse.unwrap_or("nothing")));
        }
        check_finals(world, &senders).await;
        // Whatever was lost, an operator can end the wait.
        for source in senders.iter().map(Sender::source) {
            let request = || api::DeclareLost {
                table: TABLE.into(),
                node: None,
                source: Some(source.clone()),
                window: None,
                file: None,
            };
            insist(world, world.box_for_attempt(2), async |node| node.declare_lost(WHO, request()).await).await;
        }
        for &window in windows.iter().filter(|&&it| !promised(&senders, it).is_empty()) {
            await_last_result(world, &senders, window, true).await;
        }
    };
    tokio::select! { biased; () = judge => {}, _ = join_all(senders.iter().map(Sender::run)) => {} }
}

fn is_varied(world: &World<'_>) -> bool {
    VARIED_SEEDS.contains(&world.scenario.seed)
}

fn is_harsh(world: &World<'_>) -> bool {
    HARSH_SEEDS.contains(&world.scenario.seed)
}

/// It is repeated until it succeeds, so that no earlier one can overtake a later one.
async fn alter(world: &World<'_>, senders: &[Sender<'_>]) {
    let alters = senders[0].alters.get() + 1;
    let statement = format!("{TABLE} shift {}", alters * SHIFT_STEP);
    insist(world, world.box_for_attempt(2), async |node| node.alter_table(WHO, statement.clone()).await).await;
    senders.iter().for_each(|it| it.alters.set(alters));
    world.history.note(format_args!("altered: {statement}"));
    world.history.count("alters that changed values");
}

/// All that the box has answered for must still count, and no window may wait for it.
async fn drain(world: &World<'_>, holder: NodeId) {
    let command = async |node: &Node| node.hand_over(api::HandOver { node: holder.to_string() }).await.is_ok();
    let is_done = world.ask(world.box_for_attempt(2), Duration::from_secs(10), command).await == Some(true);
    if is_done && world.faults.borrow().lost().is_empty() && world.healthy().contains(&holder) {
        inflict(world, Fault::Crash, &[holder], true, &Images::new());
        world.history.count("drained boxes switched off");
    }
}

/// An operator's command, which may meet a box that is away.
async fn operate(world: &World<'_>, holder: NodeId) {
    let (alters, request) = (world.chance(0.7), api::HandOver { node: holder.to_string() });
    let command = async |node: &Node| match alters {
        true => node.alter_table(WHO, format!("{TABLE} shift 0")).await.is_ok(),
        false => node.hand_over(request).await.is_ok(),
    };
    let is_done = world.ask(world.box_for_attempt(2), Duration::from_secs(10), command).await == Some(true);
    world.history.count(format!("{} that succeeded: {is_done}", if alters { "alters" } else { "hand-overs" }));
}

fn puts_back_copies(world: &World<'_>) -> bool {
    world.scenario.seed >= FIRST_SEED_WITH_COPIES && !is_varied(world)
}

/// If a disk was lost that may have had rows to itself, gives the latest time that the grid must fear those to have.
async fn strike(world: &World<'_>, senders: &[Sender<'_>], end_unix_ms: i64) -> Option<i64> {
    use Fault::*;
    let (mut images, mut lost_lead_s, mut reported_unix_ms) = (Images::new(), None, i64::MIN);
    let holds_rows = senders.iter().any(|it| it.ack == Ack::Box);
    while world.unix_ms() < end_unix_ms {
        // Often just as a window is due.
        let gap =
            Duration::from_millis((i64::from(WINDOW_S) * 1000 - world.unix_ms() % (i64::from(WINDOW_S) * 1000)) as u64);
        sleep(if world.chance(0.3) {
            gap + world.up_to(Duration::from_secs(1))
        } else {
            world.up_to(Duration::from_secs(20))
        })
        .await;
        let victim = match world.chance(0.8) {
            true => senders[world.pick(&Vec::from_iter(0..senders.len()))].node(),
            false => world.with_role(xorcast_catalog::Role::Leader).pop().unwrap_or_default(),
        };
        let has_lost_one = !world.faults.borrow().lost().is_empty();
        if !world.healthy().contains(&victim) {
            continue;
        }
        let mut fault = world.pick(
            &[Crash, Crash, Crash, Cut, Pause, Deaf, Mute, Slow, FullDisk, Wipe][..10 - usize::from(has_lost_one)],
        );
        // The copy is so fresh that what it lacks may leave no gap, and the log may have heard nothing since.
        if puts_back_copies(world) && !has_lost_one {
            images.insert(victim, world.disks[&victim].snapshot());
            sleep(world.up_to(Duration::from_secs(SILENCE_S.into()))).await;
            fault = RollBack;
        }
        // A box that answers only for listed rows is not missed.
        let stays = fault == Crash && !holds_rows && !has_lost_one && world.chance(0.3);
        let has_page = world.disks[&victim].files().iter().any(|it| it.name.starts_with("streams/"));
        let damaged_share = if is_harsh(world) && has_page { 0.3 } else { 0.1 };
        let damages_page = is_varied(world) && !has_lost_one && !stays && world.chance(damaged_share);
        let fault = if damages_page { Damage } else { fault };
        let losers = senders.iter().filter(|it| fault.loses_disk() && it.may_have_rows_on(victim));
        lost_lead_s = lost_lead_s.max(losers.map(Sender::lead_s).max());
        let delays_report = fault.loses_disk() || world.unix_ms() < reported_unix_ms;
        inflict(world, fault, &[victim], stays, &images);
        let pages =
            world.disks[&victim].files().into_iter().filter(|it| damages_page && it.name.starts_with("streams/"));
        if pages.take(1).any(|page| world.disks[&victim].corrupt(&page.name, None)) {
            world.history.count("pages damaged");
        }
        if is_harsh(world) {
            if world.chance(0.3) {
                alter(world, senders).await;
            } else if world.chance(0.3) {
                drain(world, senders[0].node()).await;
            }
        } else if is_varied(world) && world.chance(0.3) {
            operate(world, senders[0].node()).await;
        }
        if !stays {
            sleep(Duration::from_secs(world.pick(&[0, 1, 4, 12, 35]))).await;
            relieve(world, fault, &[victim]).await;
        }
        if delays_report {
            reported_unix_ms = world.unix_ms() + LOSS_REPORT_MS_MAX;
        }
    }
    lost_lead_s.map(|it| reported_unix_ms + it * 1000)
}

async fn await_last_result(world: &World<'_>, senders: &[Sender<'_>], window: Window, is_whole: bool) {
    let (schedule, start) = (SCHEDULE.into(), Some(window.to_string()));
    let query = api::ResultQuery { schedule, window: start, provisional: true, ..Default::default() };
    let last = std::cell::Cell::new(None);
    let is_settled = async || {
        let result =
            world.ask(world.box_for_attempt(2), PROGRESS_LIMIT, async |it| it.await_result(&query).await).await;
        let Some(Ok(api::ScheduleResult { job, .. })) = result else {
            return !is_whole && promised(senders, window).is_empty();
        };
        let read = readings_of(world, &job).await;
        let lacking = promised(senders, window).iter().filter(|&(row, alters)| read.get(row) < Some(alters)).count();
        let is_settled = lacking == 0 && !(is_whole && job.provisional);
        last.set(Some((lacking, job.job_id, job.missing_sources)));
        is_settled
    };
    // Older windows run again after a rest.
    if !script::until(5 * PROGRESS_LIMIT, is_settled).await {
        let last = last.take();
        let promise = if last.as_ref().is_some_and(|it| it.0 > 0) { Promise::Durable } else { Promise::Progress };
        world.history.broke(promise, format!("{window} does not settle: {last:?}"));
    }
}

fn promised(senders: &[Sender<'_>], window: Window) -> BTreeMap<Row, u64> {
    senders.iter().flat_map(|it| it.safe_rows(window)).collect()
}

/// Senders keep their rows in order, so even a window's first final result has all but those of clocks that are too slow.
async fn check_finals(world: &World<'_>, senders: &[Sender<'_>]) {
    let jobs = insist(world, world.box_for_attempt(2), async |node| node.jobs(None, 1_000).await).await;
    for job in jobs.iter().filter(|it| it.state == api::JobState::Committed) {
        let window: Window = job.windows[0].parse().expect("the box wrote it");
        let read = readings_of(world, job).await;
        let rows = BTreeSet::from_iter(read.keys().copied());
        let made = BTreeSet::from_iter(senders.iter().flat_map(|it| it.made_rows(window)));
        let timely = BTreeSet::from_iter(senders.iter().flat_map(|it| it.timely_rows(window)));
        world.history.count(format!("results that are final: {}", !job.provisional));
        if !rows.is_subset(&made) {
            world.history.broke(Promise::RightBytes, format!("{} has a row that nobody sent", job.job_id));
        } else if let Some(row) = timely.difference(&rows).next().filter(|_| !job.provisional) {
            world.history.broke(Promise::Final, format!("{} is final without {row:?}", job.job_id));
        }
    }
}

/// The rows as they were sent, each with the number of the last `ALTER` by which it was read.
async fn readings_of(world: &World<'_>, job: &api::Job) -> BTreeMap<Row, u64> {
    let least = world.unix_ms() as u64 / 1000 - SHIFT_STEP / 2;
    let as_sent = |(meter, value): Row| {
        let alters = if is_harsh(world) { value.saturating_sub(least) / SHIFT_STEP } else { 0 };
        ((meter, value - alters * SHIFT_STEP), alters)
    };
    rows_of(world, job).await.into_iter().map(as_sent).collect()
}

async fn rows_of(world: &World<'_>, job: &api::Job) -> BTreeSet<Row> {
    let read = async |node: &Node| node.output(&job.job_id, 0).await?.pieces.try_collect::<Vec<_>>().await;
    let text = insist(world, world.box_for_attempt(2), read).await.concat();
    String::from_utf8_lossy(&text).lines().filter_map(xorcast_toy::parse_line).map(|(row, _)| row).collect()
}
