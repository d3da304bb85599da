//! Runs rounds of each schedule's job while its window is open, for as long as this box leads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Leadership, PinnedInput, RankedSchedule, State};
use xorcast_job::Worker;
use xorcast_model::{Digest, Moment, NodeId, Object, SegmentId, Window, wire};
use xorcast_net::Link;

use crate::RECENT_WINDOWS;
use crate::close::{Nearness, nearness};
use crate::deadline::Deadline;
use crate::pace::{Outlook, Pace};
use crate::relocation::{CLOSE_DISTANCE_MS_MIN, better_leader};
use crate::{Scheduler, series_name};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

struct StepDown<'a>(&'a Worker);

impl Drop for StepDown<'_> {
    fn drop(&mut self) {
        self.0.step_down();
    }
}

/// The first schedule's rounds wait for no other's.
pub(crate) async fn run(scheduler: &Scheduler, lead: &Leadership) {
    let (_step_down, background) = (StepDown(&scheduler.worker), scheduler.worker.in_background());
    tokio::join!(
        scheduler.worker.take_over(),
        run_in_turn(scheduler, lead, &scheduler.worker, 0..1),
        run_in_turn(scheduler, lead, &background, 1..usize::MAX)
    );
}

async fn run_in_turn(scheduler: &Scheduler, lead: &Leadership, worker: &Worker, places: Range<usize>) {
    let (mut paces, mut moved_for) = (BTreeMap::<Digest, Pace>::new(), None);
    loop {
        sleep(LOOK_INTERVAL).await;
        let schedules = lead.state(State::ranked_schedules);
        if schedules.is_empty() {
            worker.retain_series(|_| false);
        }
        for place in places.start..places.end.min(schedules.len()) {
            let Some(now_unix_ms) = scheduler.host.grid_unix_ms().await else { break };
            let kept = recent_series(&schedules, now_unix_ms);
            worker.retain_series(|series| kept.contains(series));
            paces.retain(|series, _| kept.contains(series));
            let (RankedSchedule { name, schedule, .. }, ahead) = (&schedules[place], &schedules[..=place]);
            let window = Window::containing(now_unix_ms / 1000, schedule.window_s);
            let (changed_at, bytes) = lead.state(|state| state.last_change(&schedule.tables, window));
            let series = series_name(name, window);
            let outlook = Outlook {
                changed_at,
                bytes,
                boxes: scheduler.link.grid().members.len() as u64,
                has_lost_owner: worker.has_lost_owner(series),
                close_unix_ms: window.close_unix_ms(schedule.window_s),
                window_ms: i64::from(schedule.window_s) * 1000,
            };
            let (pace, began) = (paces.entry(series).or_default(), Instant::now());
            let must_yield =
                || lead.state(|state| is_pressed(state, ahead, now_unix_ms + began.elapsed().as_millis() as i64));
            let reads_one_window = schedules[place].range(window).is_none();
            if window < schedule.from || !reads_one_window || !pace.is_due(&outlook, now_unix_ms) || must_yield() {
                continue;
            }
            let own = schedule.clone();
            let Ok(mut input) = lead.study(move |state| state.input_so_far(&own, window, now_unix_ms)).await else {
                continue;
            };
            let (objects, unfit) = do_without_unfit(scheduler, lead, &mut input);
            let may_move = place == 0 && outlook.close_unix_ms - now_unix_ms > CLOSE_DISTANCE_MS_MIN;
            if may_move
                && !pace.is_hurried(&outlook, now_unix_ms)
                && let Some(successor) = successor(&scheduler.link, lead, &input)
                && moved_for.replace(series) != Some(series)
            {
                tracing::info!(%successor, "handing over to a voter on a quieter segment");
                lead.hand_over(successor).await;
                continue;
            }
            let key = Digest::of(&wire::encode(&(series, lead.term(), changed_at, now_unix_ms)));
            let (_running, is_suspended) = watch::channel(false);
            let mut spec =
                scheduler.host.job_spec(key, input, Some((name, window)), schedule.options.shuffle, is_suspended);
            spec.series.iter_mut().for_each(|series| series.is_hurried = pace.is_hurried(&outlook, now_unix_ms));
            let pressed = async {
                while !must_yield() {
                    sleep(LOOK_INTERVAL).await;
                }
            };
            let has_more = tokio::select! { biased;
                outcome = worker.round(spec) => outcome.inspect_err(|error| tracing::warn!(name, %error, "a round failed")).ok(),
                () = pressed => None,
                () = until_hindered(scheduler, Deadline::of(schedule), &unfit) => None,
            };
            worker.release(key);
            if has_more.is_none() && !must_yield() {
                scheduler.lookout.check_packs(&objects).await;
            }
            tracing::info!(schedule = name, %window, bytes, took = ?began.elapsed(), ?has_more, "round");
            pace.note(&outlook, now_unix_ms, began.elapsed(), has_more);
        }
    }
}

/// Gives the objects that are left, and the segments whose files were taken out. Lookup tables are always read whole.
fn do_without_unfit(
    scheduler: &Scheduler,
    lead: &Leadership,
    input: &mut PinnedInput,
) -> (Vec<Object>, BTreeSet<SegmentId>) {
    let has_windows = |name: &str| lead.state(|state| state.input().table(name).is_some_and(|it| !it.is_lookup));
    let mut readings = Vec::from_iter(input.files.iter_mut().filter(|(name, _)| has_windows(name)).map(|it| it.1));
    let reach = scheduler.lookout.reach(scheduler.host.least_faults_max());
    let unfit = reach.unfit_for_rounds(readings.iter().flat_map(|files| files.iter()));
    readings.iter_mut().for_each(|files| files.retain(|file| !unfit.contains(&file.segment)));
    (readings.into_iter().flatten().flat_map(|file| file.objects.clone()).collect(), unfit)
}

/// Has the routes sounded if a round takes long, and resolves once a further segment is found poor.
async fn until_hindered(scheduler: &Scheduler, deadline: Deadline, unfit: &BTreeSet<SegmentId>) {
    sleep(Duration::from_millis(deadline.doubt_ms().unsigned_abs())).await;
    let doubted_at = Instant::now();
    while scheduler.lookout.reach(scheduler.host.least_faults_max()).unfit_for_rounds([]).is_subset(unfit) {
        scheduler.lookout.doubt(doubted_at.elapsed());
        sleep(LOOK_INTERVAL).await;
    }
}

/// Only once most boxes have delivered, and while no job would have to start again.
fn successor(link: &Link, lead: &Leadership, input: &PinnedInput) -> Option<NodeId> {
    let (grid, files) = (link.grid(), || input.files.values().flatten());
    let origins = BTreeSet::from_iter(files().map(|file| file.node));
    if origins.len() * 4 < grid.members.len() * 3 || lead.state(|state| state.running_jobs().next().is_some()) {
        return None;
    }
    let mut bytes = BTreeMap::new();
    for file in files() {
        *bytes.entry(Some(file.segment)).or_default() += file.objects.iter().map(|it| it.bytes).sum::<u64>();
    }
    let airtime = |segment| link.airtime(segment, bytes.get(&segment).copied().unwrap_or(0));
    let is_fit = |&voter: &NodeId| origins.contains(&voter) && link.keeps_pace(voter) && !link.is_avoided(voter);
    let voters = lead.voters().into_iter().filter(is_fit).chain([link.id()]);
    better_leader(link.id(), &voters.map(|voter| (voter, airtime(grid.segment_of(voter)))).collect())
}

/// Of the open windows, and of those in which late rows should cost only what they change.
fn recent_series(schedules: &[RankedSchedule], now_unix_ms: i64) -> BTreeSet<Digest> {
    let mut recent = BTreeSet::new();
    for RankedSchedule { name, schedule, .. } in schedules {
        let window =
            |back| Window::containing(now_unix_ms / 1000 - back * i64::from(schedule.window_s), schedule.window_s);
        recent.extend((0..=RECENT_WINDOWS as i64).map(|back| series_name(name, window(back))));
    }
    recent
}

/// Whether one of these schedules is about to make its newest window's first result, or is at it.
fn is_pressed(state: &State, schedules: &[RankedSchedule], now_unix_ms: i64) -> bool {
    schedules.iter().any(|it| {
        let closed = Moment::new(now_unix_ms, it.schedule.window_s).closed;
        let jobs = Vec::from_iter(state.revisions(&it.name, closed));
        let is_at_first = jobs.iter().any(|job| job.is_running()) && jobs.iter().all(|job| job.output().is_none());
        is_at_first || nearness(state, it, now_unix_ms) == Nearness::Closing
    })
}
