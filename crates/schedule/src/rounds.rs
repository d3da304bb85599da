//! Runs rounds of each schedule's job while its window is open, and makes the live results that are asked for. The leader
//! does, and so does the first box of an island.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{PinnedInput, RankedSchedule};
use xorcast_job::{JobSpec, Worker};
use xorcast_live::Shift;
use xorcast_model::{Digest, SegmentId, Window, wire};
use xorcast_net::Link;

use crate::basis::{Basis, Input, Taken};
use crate::cutoff::Alarm;
use crate::pace::{Outlook, Pace};
use crate::publisher::{Publisher, Rounds};
use crate::turn::{Break, Turn};
use crate::{RECENT_WINDOWS, Scheduler, ranges, sample};

pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const READERS_LOOK_INTERVAL: Duration = Duration::from_millis(500);

struct StepDown<'a>(&'a Worker, Basis<'a>);

impl Drop for StepDown<'_> {
    fn drop(&mut self) {
        if let Basis::Island(_) = self.1 {
            self.0.retain_series(&BTreeSet::new());
        }
        self.0.step_down();
    }
}

/// The first schedule's rounds wait for no other's.
pub(crate) async fn run(scheduler: &Scheduler, basis: Basis<'_>) {
    let _alone = scheduler.coordinating.lock().await;
    let (_step_down, background) = (StepDown(&scheduler.worker, basis), scheduler.worker.in_background());
    let shift = Shift::begin(&scheduler.live, basis.schedules(scheduler));
    tokio::join!(
        run_in_turn(scheduler, basis, &shift, &scheduler.worker, 0..1),
        run_in_turn(scheduler, basis, &shift, &background, 1..usize::MAX),
        watch_for_readers(scheduler, &shift)
    );
}

/// A bad uplink can keep files from live figures without making any work late.
async fn watch_for_readers(scheduler: &Scheduler, shift: &Shift) {
    loop {
        sleep(READERS_LOOK_INTERVAL).await;
        if shift.has_questions() && scheduler.link.has_had_unanswered() {
            scheduler.lookout.raise(Alarm::Slow);
        }
    }
}

/// Schedules that take turns.
struct Lane<'a> {
    scheduler: &'a Scheduler,
    basis: Basis<'a>,
    shift: &'a Shift,
    worker: &'a Worker,
    places: Range<usize>,
    publishers: Mutex<BTreeMap<String, Arc<Publisher>>>,
}

/// An open window's rounds.
#[derive(Default)]
struct Progress {
    pace: Pace,
    /// Its keys have their homes, or the window before could give them none.
    is_dealt: bool,
    /// The last that took in all there was, if no figures were made of it.
    unpublished: Option<Taken>,
}

async fn run_in_turn(scheduler: &Scheduler, basis: Basis<'_>, shift: &Shift, worker: &Worker, places: Range<usize>) {
    let lane = Lane { scheduler, basis, shift, worker, places, publishers: Mutex::default() };
    tokio::join!(biased; tend_open_windows(&lane), tend_closed_windows(&lane), Box::pin(tend_ranges(&lane)));
}

/// A range's first round is long, and no live figures may wait for it.
async fn tend_ranges(&Lane { scheduler, basis, worker, ref places, .. }: &Lane<'_>) {
    let mut paces = BTreeMap::<String, (Window, Progress)>::new();
    loop {
        sleep(LOOK_INTERVAL).await;
        let schedules = basis.schedules(scheduler);
        paces.retain(|name, _| schedules.iter().any(|it| it.name == *name));
        for place in (places.start..places.end.min(schedules.len())).filter(|&it| !schedules[it].reach.is_one_window())
        {
            let Some(now_unix_ms) = basis.unix_ms(scheduler).await else { break };
            let (schedules, of) = (&schedules[..=place], &schedules[place]);
            let window = Window::containing(now_unix_ms / 1000, of.schedule.window_s);
            if window >= of.schedule.from
                && ranges::stock(scheduler, basis, of, window).is_some_and(|it| it.wants_rounds)
            {
                let (own, progress) = paces.entry(of.name.clone()).or_insert_with(|| (window, Progress::default()));
                if std::mem::replace(own, window) != window {
                    *progress = Progress::default();
                }
                let turn = Turn { scheduler, basis, worker, schedules, began: (Instant::now(), now_unix_ms) };
                round_if_due(&turn, window, progress, false, &|| false).await;
            }
        }
    }
}

async fn tend_closed_windows(&Lane { scheduler, basis, shift, worker, ref places, ref publishers }: &Lane<'_>) {
    loop {
        sleep(LOOK_INTERVAL).await;
        if !shift.has_questions() {
            continue;
        }
        let schedules = basis.schedules(scheduler);
        for place in places.start..places.end.min(schedules.len()) {
            let (schedules, name) = (&schedules[..=place], &schedules[place].name);
            let Some(publisher) = publishers.lock().get(name).cloned() else { continue };
            for question in shift.questions(name) {
                let Some(now_unix_ms) = basis.unix_ms(scheduler).await else { break };
                let turn = Turn { scheduler, basis, worker, schedules, began: (Instant::now(), now_unix_ms) };
                publisher.answer_closed(&turn, shift, &question).await;
            }
        }
    }
}

async fn tend_open_windows(&Lane { scheduler, basis, shift, worker, ref places, ref publishers }: &Lane<'_>) {
    let mut paces = BTreeMap::<Digest, Progress>::new();
    loop {
        sleep(LOOK_INTERVAL).await;
        let schedules = basis.schedules(scheduler);
        shift.note_schedules(&schedules);
        publishers
            .lock()
            .retain(|name, _| schedules.iter().skip(places.start).take(places.len()).any(|it| it.name == *name));
        if schedules.is_empty() {
            worker.retain_series(&BTreeSet::new());
        }
        for place in places.start..places.end.min(schedules.len()) {
            let Some(now_unix_ms) = basis.unix_ms(scheduler).await else { break };
            let kept = recent_series(scheduler, basis, &schedules, now_unix_ms);
            worker.retain_series(&kept);
            paces.retain(|series, _| kept.contains(series));
            let turn = Turn {
                scheduler,
                basis,
                worker,
                schedules: &schedules[..=place],
                began: (Instant::now(), now_unix_ms),
            };
            let RankedSchedule { name, schedule, .. } = turn.ranked();
            let (window, questions) =
                (Window::containing(now_unix_ms / 1000, schedule.window_s), shift.questions(name));
            if turn.ranked().range(window).is_some() {
                continue;
            }
            let is_watched = questions.iter().any(|it| it.window.is_none_or(|it| it == window));
            let publisher = publishers.lock().entry(name.clone()).or_default().clone();
            publisher.note_open(window);
            let mut rounds = Rounds { covered: None, input: None };
            if window >= schedule.from && (is_watched || basis.has_unasked_rounds(scheduler, place)) {
                let before = paces.get(&basis.series(name, sample::window_before(&turn, window)));
                // A new island would have to gather the window before while its readers wait.
                let may_sample = matches!(basis, Basis::Log(_)) || before.is_some_and(|it| it.pace.has_had_rounds());
                let series = basis.series(name, window);
                let inherited = || Progress { is_dealt: worker.has_charter(series), ..Progress::default() };
                let progress = paces.entry(series).or_insert_with(inherited);
                progress.is_dealt |= progress.pace.has_had_rounds();
                if place == 0 && may_sample && !progress.is_dealt && sample::is_due(&turn, window).await {
                    progress.is_dealt = sample::deal_keys(&turn, window).await;
                }
                rounds = advance(&turn, shift, window, progress, is_watched).await;
            }
            publisher.answer_open(&turn, shift, questions, rounds).await;
        }
    }
}

/// A reader who has waited long for first figures gets those of the last round, and the next round begins again after that.
async fn advance(turn: &Turn<'_>, shift: &Shift, window: Window, progress: &mut Progress, is_watched: bool) -> Rounds {
    let has_unpublished = progress.unpublished.is_some();
    let is_overdue = || has_unpublished && shift.is_overdue(&turn.ranked().name, window) && !turn.must_yield(window);
    let input = round_if_due(turn, window, progress, is_watched, &is_overdue).await;
    match progress.unpublished.take_if(|_| is_overdue()) {
        Some(taken) => {
            let input = turn.input(window, true).await.map(|it| it.limited_to(&taken));
            Rounds { covered: Some(taken.changed_at), input }
        }
        None => Rounds { covered: progress.pace.covered(), input },
    }
}

/// Gives the input of a round that is watched, if it took all of that.
async fn round_if_due(
    turn: &Turn<'_>,
    window: Window,
    Progress { pace, unpublished, .. }: &mut Progress,
    is_watched: bool,
    must_make_way: &(impl Fn() -> bool + Sync),
) -> Option<Input> {
    let (Turn { scheduler, basis, worker, .. }, RankedSchedule { name, schedule, .. }) = (turn, turn.ranked());
    let (stock, series) = (ranges::stock(scheduler, *basis, turn.ranked(), window), basis.series(name, window));
    let (changed_at, bytes) = match &stock {
        Some(stock) => (stock.changed_at, stock.bytes),
        None => basis.last_change(schedule, window).await,
    };
    let outlook = Outlook {
        changed_at,
        bytes,
        boxes: scheduler.link.grid().members.len() as u64,
        lender_generation: worker.lender_generation(series),
        is_watched,
        close_unix_ms: window.close_unix_ms(schedule.window_s),
        window_ms: i64::from(schedule.window_s) * 1000,
    };
    let (began, now_unix_ms) = (Instant::now(), turn.unix_ms());
    if !pace.is_due(&outlook, now_unix_ms)
        || turn.must_yield(window)
        || must_make_way()
        || basis.is_unsettled(scheduler)
    {
        return None;
    }
    let (mut input, is_hurried) = (turn.input(window, is_watched).await?, pace.is_hurried(&outlook, now_unix_ms));
    let busiest = airtimes(&scheduler.link, &input.gathered.input).into_values().max().unwrap_or_default();
    let is_air_short = pace.is_air_short(busiest, now_unix_ms);
    let round = |mut spec: JobSpec| {
        if let Some(series) = &mut spec.series {
            (series.is_hurried, series.always_overhears) = (is_hurried, series.always_overhears || is_air_short);
            series.reads_a_range = stock.is_some();
            series.closes_in = turn.until_close(window);
            series.lasts = Duration::from_millis(
                (outlook.close_unix_ms - now_unix_ms + RECENT_WINDOWS as i64 * outlook.window_ms).unsigned_abs(),
            );
        }
        worker.round(spec)
    };
    let outcome = loop {
        let key = Digest::of(&wire::encode(&(series, scheduler.link.id(), changed_at, turn.unix_ms())));
        match turn.work_unless(must_make_way, key, window, &input, round).await {
            // The same files, so that the other segments have nothing to do but finish.
            Err(Break::HeldUp) => basis.leave_out_unfit(scheduler, &mut input),
            outcome => break outcome.ok(),
        }
    };
    if outcome.is_none() && must_make_way() {
        return None;
    }
    let is_done =
        outcome.is_some_and(|it| it.inspect_err(|error| tracing::warn!(name, %error, "a round failed")).is_ok());
    tracing::info!(schedule = name, %window, bytes, took = ?began.elapsed(), is_done, is_air_short, "round");
    pace.note(&outlook, now_unix_ms, began.elapsed(), is_done);
    is_done.then_some(())?;
    *unpublished = (!is_watched).then(|| input.taken(changed_at, now_unix_ms));
    is_watched.then_some(input)
}

/// Of each segment's files, as they are stored.
fn airtimes(link: &Link, input: &PinnedInput) -> BTreeMap<Option<SegmentId>, Duration> {
    let mut bytes = BTreeMap::new();
    for file in input.files.values().flatten() {
        *bytes.entry(Some(file.segment)).or_default() += file.objects.iter().map(|it| it.bytes).sum::<u64>();
    }
    bytes.into_iter().map(|(segment, bytes)| (segment, link.airtime(segment, bytes))).collect()
}

/// Of the open windows, and of those in which late rows should cost only what they change.
fn recent_series(
    scheduler: &Scheduler,
    basis: Basis<'_>,
    schedules: &[RankedSchedule],
    now_unix_ms: i64,
) -> BTreeSet<Digest> {
    let mut recent = BTreeSet::new();
    for ranked @ RankedSchedule { name, schedule, .. } in schedules {
        let window =
            |back| Window::containing(now_unix_ms / 1000 - back * i64::from(schedule.window_s), schedule.window_s);
        // Ranges overlap, so only the last closed one stays.
        let is_kept = |&back: &i64| {
            ranked.reach.is_one_window()
                || back <= 1 && ranges::stock(scheduler, basis, ranked, window(back)).is_some_and(|it| it.is_kept)
        };
        let windows = (0..=RECENT_WINDOWS as i64).filter(is_kept).map(window);
        recent.extend(windows.map(|it| basis.series(name, it)));
    }
    recent
}
