//! Makes the live results that somebody has asked for. Each is a job whose output is not committed. It mostly comes just
//! after a round, and then finds all the shuffling and reducing done.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_catalog::{RankedSchedule, Totals, window_after};
use xorcast_job::{Previewed, passing_key};
use xorcast_live::{
    Due, FIGURES_BYTES_MAX, Figures, FirstLook, Gathered, Label, NoFigures, Question, Shift, Usual, progress,
};
use xorcast_model::engine::OutputFormat;
use xorcast_model::{Digest, JobError, NodeId, Window, cbor};
use xorcast_net::Urgency;

use crate::basis::{Basis, Input};
use crate::deadline::is_belated;
use crate::turn::Turn;

/// How far back the newest window with rows is looked for.
const WINDOWS_SEARCHED: i64 = 5;
/// A segment may come back into reach, the usual counts change, or more readings fall due, with no new file.
const RECHECK_INTERVAL: Duration = Duration::from_secs(20);
const REST_MIN: Duration = Duration::from_secs(1);
/// For what a job has stored on boxes that do not hear of its end.
const LEFTOVERS_LAST_S: i64 = 600;

/// One schedule's figures, by window.
#[derive(Default)]
pub(crate) struct Publisher {
    open: Mutex<Option<Window>>,
    windows: Mutex<BTreeMap<Window, Arc<tokio::sync::Mutex<Published>>>>,
}

#[derive(Default)]
struct Published {
    answer: Option<Result<Figures, NoFigures>>,
    /// The change of input that it reflects, the digest of all else that it depends on, and when that was checked.
    basis: Option<(u64, Digest, Instant)>,
    /// What its shares go by: the usual counts, and the percent of those that were due.
    judged_by: (Option<Arc<Usual>>, u8),
    due: Due,
    has_had_first_look: bool,
    /// Live results leave half the time to other work.
    rests_until: Option<Instant>,
}

/// How far the open window's rounds have come.
pub(crate) struct Rounds {
    /// The change of input that they have taken in, if they are of any use.
    pub covered: Option<u64>,
    /// That input, if a round has just ended.
    pub input: Option<Input>,
}

impl Publisher {
    /// Answers all questions but those about closed windows that have rows.
    pub async fn answer_open(&self, turn: &Turn<'_>, shift: &Shift, questions: Vec<Question>, mut rounds: Rounds) {
        let RankedSchedule { name, schedule, .. } = turn.ranked();
        let (open, mut asked) = (Window::containing(turn.began.1 / 1000, schedule.window_s), Vec::new());
        for question in questions {
            let Some((window, mut change)) = find_rows(turn, question.window, open).await else {
                let of = question.window.map_or("its newest windows".to_owned(), |it| format!("window {it}"));
                shift.answer(
                    &question,
                    Err(NoFigures::NotNow(format!("schedule {name:?} has no rows in reach for {of}"))),
                );
                continue;
            };
            asked.push(window);
            if window < open {
                continue;
            }
            let input = rounds.input.take_if(|_| window == open);
            let awaits_round = window == open && input.is_none() && rounds.covered.is_some_and(|it| it != change);
            change = rounds.covered.filter(|_| input.is_some()).unwrap_or(change);
            let mut published = self.of(window).lock_owned().await;
            if !awaits_round {
                published.renew(turn, shift, window, change, input).await;
            }
            published.answer.iter().for_each(|answer| shift.answer(&question, answer.clone()));
        }
        self.windows.lock().retain(|window, _| asked.contains(window));
    }

    /// The windows before this one get no more rounds.
    pub fn note_open(&self, window: Window) {
        *self.open.lock() = Some(window);
    }

    /// A backlog can make this take long, so it runs beside the open window's work.
    pub async fn answer_closed(&self, turn: &Turn<'_>, shift: &Shift, question: &Question) {
        let find = async || {
            let open = (*self.open.lock())?;
            find_rows(turn, question.window, open).await.filter(|it| it.0 < open)
        };
        let Some((window, change)) = find().await else { return };
        let mut published = self.of(window).lock_owned().await;
        published.renew(turn, shift, window, change, None).await;
        // Another may have become the newest meanwhile.
        if find().await.is_some_and(|it| it.0 == window) {
            published.answer.iter().for_each(|answer| shift.answer(question, answer.clone()));
        }
    }

    fn of(&self, window: Window) -> Arc<tokio::sync::Mutex<Published>> {
        self.windows.lock().entry(window).or_default().clone()
    }
}

/// That window or else the newest, if it has rows, with the last change of its input.
async fn find_rows(turn: &Turn<'_>, named: Option<Window>, open: Window) -> Option<(Window, u64)> {
    let schedule = &turn.ranked().schedule;
    let newest = (0..WINDOWS_SEARCHED).map(|back| window_after(open, -back * i64::from(schedule.window_s)));
    for window in named.map_or(Vec::from_iter(newest), |it| vec![it]) {
        if let (change, 1..) = turn.basis.last_change(schedule, window).await {
            return Some((window, change));
        }
    }
    None
}

fn rows_by_box(Gathered { files, .. }: &Gathered) -> BTreeMap<NodeId, u64> {
    let mut rows = BTreeMap::new();
    files.values().flatten().for_each(|file| *rows.entry(file.node).or_default() += file.rows);
    rows
}

impl Published {
    async fn renew(&mut self, turn: &Turn<'_>, shift: &Shift, window: Window, change: u64, input: Option<Input>) {
        let (RankedSchedule { name, schedule, .. }, live) = (turn.ranked(), &turn.scheduler.live);
        let (began, now_unix_ms) = (Instant::now(), turn.unix_ms());
        let is_of_island = matches!(turn.basis, Basis::Island(_));
        let is_closed = now_unix_ms >= window.close_unix_ms(schedule.window_s);
        let usual = live.briefing().usual.get(name).filter(|it| it.is_for(schedule)).cloned();
        let rest = (name, window, &schedule.sql, &schedule.coverage, is_closed, is_of_island, usual.as_deref());
        let rest = Digest::of(&cbor::encode(&rest));
        let is_current =
            self.basis.is_some_and(|it| (it.0, it.1) == (change, rest) && it.2.elapsed() < RECHECK_INTERVAL);
        if is_current || (input.is_none() && Some(began) < self.rests_until) || turn.must_yield(window) {
            return;
        }
        let input = match input {
            Some(input) => Some(input),
            None => turn.input(window, true).await,
        };
        let Some(input @ Input { gathered, .. }) = &input else {
            self.answer = Some(Err(NoFigures::NotNow(format!("a table of schedule {name:?} is gone, or not loaded"))));
            self.basis = Some((change, rest, began));
            return;
        };
        let lookups = gathered.input.files.iter().filter(|it| !gathered.files.contains_key(it.0)).flat_map(|it| it.1);
        let lookups = Vec::from_iter(lookups.map(|file| file.content));
        let definitions = Vec::from_iter(gathered.input.query.tables.iter().map(|it| &it.definition));
        // A file that is read again keeps its name and its bytes.
        let objects = gathered.files.keys().flat_map(|table| gathered.input.objects(table));
        let objects = objects.fold(0, |sum: u128, it| sum.wrapping_add(u128::from_le_bytes(it.digest.0)));
        let others = cbor::encode(&(rest, lookups, definitions, Digest(objects.to_le_bytes())));
        let id = shift.name(gathered.files.clone(), Digest::of(&others)).await;
        let (log_heard_unix_ms, rows) = (live.log_heard_unix_ms().filter(|_| is_of_island), rows_by_box(gathered));
        let before = if is_closed || usual.is_none() { BTreeMap::new() } else { rows_before(turn, window).await };
        let progress = progress(now_unix_ms - window.start_unix_s * 1000, schedule.window_s, &rows, &before);
        let judged_by = (usual.clone(), usual.as_ref().map_or(0, |_| (progress * 100.0) as u8));
        let mut label = Label {
            id,
            window,
            as_of_unix_ms: input.as_of_unix_ms.unwrap_or(now_unix_ms),
            segments: gathered.files.values().flatten().map(|file| file.segment).collect(),
            log_heard_unix_ms: log_heard_unix_ms.unwrap_or(now_unix_ms),
            is_of_island,
            bytes: 0,
            conflicting_rows: 0,
            recall: None,
        };
        if let Some(Ok(figures)) = &mut self.answer
            && figures.label.id.starts_with(&label.id)
        {
            (figures.label.log_heard_unix_ms, label.as_of_unix_ms) =
                (label.log_heard_unix_ms, figures.label.as_of_unix_ms);
            if self.judged_by == judged_by {
                self.basis = Some((change, rest, began));
                return;
            }
        }
        if usual.is_some() && !is_closed && !self.has_had_first_look {
            self.due = Due::default();
            self.due.first_look = first_look(turn, window, input).await;
            // One that has failed shows no key to be even, and is tried again.
            self.has_had_first_look = self.due.first_look.as_ref().is_none_or(|it| it.tally.keys().next().is_some());
        }
        let key = key_for(turn, &label.id);
        let urgency = if is_belated(schedule, window, now_unix_ms) { Urgency::Background } else { Urgency::Early };
        let preview = |mut spec: xorcast_job::JobSpec| {
            spec.query.format = OutputFormat::Csv;
            urgency.scope(turn.worker.preview(spec, FIGURES_BYTES_MAX))
        };
        let outcome = turn.work(key, window, input, preview).await;
        let failed = |error: &JobError| NoFigures::NotNow(format!("schedule {name:?} has no live result: {error}"));
        match outcome {
            Some(Ok(Previewed { frames, conflicting_rows })) => {
                (self.judged_by, label.conflicting_rows) = (judged_by, conflicting_rows);
                let coverage = schedule.coverage.clone();
                let mut due = self.due.clone();
                due.progress = progress;
                let compose =
                    move || (Figures::new(label, &frames, coverage.as_ref(), usual.as_deref(), &mut due), due);
                let (figures, due) = live.cpu.heavy(compose).await;
                (self.answer, self.basis, self.due) = (Some(figures), Some((change, rest, began)), due);
            }
            Some(Err(error @ JobError::Query(_))) => {
                (self.answer, self.basis) = (Some(Err(failed(&error))), Some((change, rest, began)));
            }
            Some(Err(error)) => tracing::warn!(schedule = name, %window, %error, "a live result failed"),
            None => {}
        }
        tracing::debug!(schedule = name, %window, took = ?began.elapsed(), "live result");
        self.rests_until = Some(Instant::now() + began.elapsed().max(REST_MIN));
    }
}

fn key_for(turn: &Turn<'_>, what: &str) -> Digest {
    passing_key(Digest::of(&cbor::encode(&(what, turn.unix_ms()))), turn.unix_ms() / 1000 + LEFTOVERS_LAST_S)
}

/// `None` if those are all the files. They go by name, and any one file would show a key that reports only once.
async fn first_look(turn: &Turn<'_>, window: Window, input: &Input) -> Option<FirstLook> {
    let (coverage, mut first) = (turn.ranked().schedule.coverage.clone()?, input.clone());
    let (mut rows, mut first_rows) = (0, 0);
    for (_, files) in first.gathered.input.files.iter_mut().filter(|it| input.gathered.files.contains_key(it.0)) {
        rows += Totals::of(&*files).rows;
        files.sort_by(|a, b| (a.node, a.rows == 0, &a.name).cmp(&(b.node, b.rows == 0, &b.name)));
        files.dedup_by_key(|it| it.node);
        first_rows += Totals::of(&*files).rows;
    }
    let share_of_rows = (first_rows < rows).then(|| first_rows as f64 / rows as f64)?;
    let preview = |mut spec: xorcast_job::JobSpec| {
        (spec.query.format, spec.series) = (OutputFormat::Csv, None);
        turn.worker.preview(spec, FIGURES_BYTES_MAX)
    };
    let frames = turn.work(key_for(turn, &turn.ranked().name), window, &first, preview).await;
    let frames = frames.and_then(Result::ok).map(|it| it.frames).unwrap_or_default();
    Some(turn.scheduler.live.cpu.heavy(move || FirstLook::new(&frames, &coverage, share_of_rows)).await)
}

async fn rows_before(turn: &Turn<'_>, window: Window) -> BTreeMap<NodeId, u64> {
    let before = turn.input(window_after(window, -i64::from(turn.ranked().schedule.window_s)), true).await;
    before.map(|it| rows_by_box(&it.gathered)).unwrap_or_default()
}
