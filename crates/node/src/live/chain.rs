//! The live result of a schedule that reads results. The box that is asked works it out alone, from the live results
//! below it and from its own copy of the history, so it needs neither the log nor a job.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{RankedSchedule, schedule_behind, window_after};
use xorcast_live::{Briefing, FIGURES_BYTES_MAX, Figures, Label, NoFigures, PageId, Question, Recall, first_recent};
use xorcast_model::engine::{Query, RESULTS_PREFIX};
use xorcast_model::{Digest, Window, cbor};

use super::CHAIN_LOOK_INTERVAL;
use super::chain_run::{Keys, RUN_TIME_MAX};
use super::sheet::Sheet;
use crate::{Error, Node};

/// So many closed windows are taken as they are now, and not from the history.
const FRESH_WINDOWS: i64 = 2;
const CHAIN_TIME_MAX: Duration = Duration::from_secs(900);
/// A large result that a client asks for must not push out the one that an alert follows.
const KEPT_BYTES_MAX: usize = 2 * FIGURES_BYTES_MAX as usize;
/// Since it was last asked for.
const KEPT_FOR: Duration = Duration::from_secs(100);

/// A live result, with what it was made from.
pub(crate) struct Made {
    pub schedule: String,
    pub figures: Figures,
    pub sheet: Sheet,
    /// Unless it reads just one window of readings.
    pub recipe: Option<Recipe>,
}

/// All that it takes to run a chained schedule's query again.
pub(crate) struct Recipe {
    pub briefing: Arc<Briefing>,
    pub query: Query,
    pub inputs: Inputs,
    pub keys: Arc<Keys>,
    /// The live results of its own time among the inputs.
    pub behind: Vec<Arc<Made>>,
}

/// One chain runs at a time, so that many readers of a box cost the work of one.
#[derive(Default)]
pub(crate) struct Chains {
    turn: tokio::sync::Mutex<()>,
    /// Each alert that waits for its turn subscribes.
    waiting_alerts: watch::Sender<()>,
    /// By the digest of all that each depends on.
    made: parking_lot::Mutex<VecDeque<(Digest, Instant, Arc<Made>)>>,
    /// Or each who asks at once would make a sheet of their own.
    reading: tokio::sync::Mutex<()>,
}

/// Where a window's rows come from.
#[derive(Clone)]
pub(crate) enum Rows {
    Live(Arc<Made>),
    Kept { id: PageId, is_provisional: bool },
}

/// By table, each window that should have rows.
pub(crate) type Inputs = BTreeMap<String, BTreeMap<Window, Option<Rows>>>;

/// What one request goes by.
pub(super) struct Setting {
    pub briefing: Arc<Briefing>,
    pub all: Vec<RankedSchedule>,
    pub now_unix_ms: i64,
    is_for_alert: bool,
    pages: BTreeSet<PageId>,
    /// By schedule and window, since many paths may lead to one.
    asked: parking_lot::Mutex<BTreeMap<(String, Window), Arc<Answer>>>,
}

type Answer = tokio::sync::OnceCell<Result<Arc<Made>, NoFigures>>;

/// A schedule that took longer than its window would never catch up.
fn chain_time_max(window_s: u32) -> Duration {
    Duration::from_secs(window_s.into()).clamp(RUN_TIME_MAX, CHAIN_TIME_MAX)
}

impl Chains {
    fn find(&self, digest: Digest) -> Option<Arc<Made>> {
        let made = &mut *self.made.lock();
        made.retain(|it| it.1.elapsed() < KEPT_FOR);
        let (.., found) = made.remove(made.iter().position(|it| it.0 == digest)?)?;
        made.push_front((digest, Instant::now(), found.clone()));
        Some(found)
    }

    /// When a long run for a client must end.
    async fn until_alert_is_kept_waiting(&self) {
        sleep(RUN_TIME_MAX).await;
        while self.waiting_alerts.is_closed() {
            sleep(CHAIN_LOOK_INTERVAL).await;
        }
    }

    fn keep(&self, digest: Digest, new: Made) -> Arc<Made> {
        let (made, new, mut bytes) = (&mut *self.made.lock(), Arc::new(new), 0);
        made.retain(|it| (&it.2.schedule, it.2.figures.label.window) != (&new.schedule, new.figures.label.window));
        made.push_front((digest, Instant::now(), new.clone()));
        made.truncate(
            made.iter().take_while(|it| (bytes += it.2.sheet.csv.len(), bytes).1 <= KEPT_BYTES_MAX).count().max(1),
        );
        new
    }
}

impl Made {
    /// Itself, and all that is behind it. Each comes once.
    pub fn chain(&self) -> Vec<&Self> {
        let (mut chain, mut next) = (vec![self], 0);
        while let Some(made) = chain.get(next) {
            for below in made.recipe.iter().flat_map(|it| &it.behind) {
                if !chain.iter().any(|&it| std::ptr::eq(it, &**below)) {
                    chain.push(below);
                }
            }
            next += 1;
        }
        chain
    }
}

impl Setting {
    fn schedule(&self, name: &str) -> Result<&RankedSchedule, NoFigures> {
        self.all.iter().find(|it| it.name == name).ok_or_else(|| NoFigures::NoSchedule(name.to_owned()))
    }

    /// An island trusts its own live result more than a provisional one, which may have left its segment out.
    fn kept(&self, table: &str, window: Window, is_on_island: bool) -> Option<Rows> {
        let listed = self.briefing.history.get(table)?.listed.get(&window);
        let editions = self.pages.range(PageId::new(table, window, 0)..=PageId::new(table, window, u64::MAX));
        let (first, last) = (*editions.clone().next()?, *editions.last()?);
        let is_provisional = listed.is_none_or(|it| it.is_provisional || it.edition != last.edition);
        let id = if first.edition == 0 && is_provisional && is_on_island { first } else { last };
        Some(Rows::Kept { id, is_provisional })
    }
}

impl Node {
    /// Of any schedule that has live results. Without a window, it is that of the newest rows in reach.
    pub(crate) async fn made_live(&self, name: &str, window: Option<Window>) -> Result<Arc<Made>, NoFigures> {
        self.made_for(name, window, false).await
    }

    pub(crate) async fn made_for_alert(&self, name: &str, window: Window) -> Result<Arc<Made>, NoFigures> {
        self.made_for(name, Some(window), true).await
    }

    async fn made_for(&self, name: &str, window: Option<Window>, is_for_alert: bool) -> Result<Arc<Made>, NoFigures> {
        let (briefing, now_unix_ms) = (self.live.briefing(), self.best_unix_ms());
        let pages = if briefing.history.is_empty() { [].into() } else { self.live.pages_kept(&briefing.history).await };
        let setting = Setting {
            all: briefing.all_schedules(),
            briefing,
            now_unix_ms,
            is_for_alert,
            pages,
            asked: Default::default(),
        };
        let of = setting.schedule(name)?;
        if let Some(reason) = xorcast_live::obstacle(of, &setting.all, &setting.briefing.history) {
            return Err(NoFigures::Invalid(reason));
        }
        let window = match window {
            Some(window) => window,
            None => Window::containing(self.newest_below(&setting, of).await?.start_unix_s, of.schedule.window_s),
        };
        xorcast_live::check_window(of, window, now_unix_ms / 1000)?;
        self.make(&setting, of, window).await
    }

    async fn newest_below<'a>(&self, setting: &'a Setting, mut of: &'a RankedSchedule) -> Result<Window, NoFigures> {
        while let Some(source) = of.reach.results.keys().find_map(|it| schedule_behind(it)) {
            of = setting.schedule(source)?;
        }
        let question = Question { schedule: of.name.clone(), window: None };
        Ok(self.live.figures(question, None, Duration::ZERO).await?.label.window)
    }

    fn make<'a>(
        &'a self,
        setting: &'a Setting,
        of: &'a RankedSchedule,
        window: Window,
    ) -> BoxFuture<'a, Result<Arc<Made>, NoFigures>> {
        let answer = setting.asked.lock().entry((of.name.clone(), window)).or_default().clone();
        let make = async move || match of.reach.is_one_window() {
            true => self.make_plain(setting, of, window).await,
            false => self.make_chained(setting, of, window).await,
        };
        async move { answer.get_or_init(make).await.clone() }.boxed()
    }

    async fn make_plain(&self, setting: &Setting, of: &RankedSchedule, window: Window) -> Result<Arc<Made>, NoFigures> {
        let question = Question { schedule: of.name.clone(), window: Some(window) };
        let figures = self.live.figures(question, None, Duration::ZERO).await?;
        let digest = Digest::of(figures.label.id.as_bytes());
        let _turn = self.chains.reading.lock().await;
        match self.chains.find(digest) {
            Some(made) => Ok(made),
            None => self.finish(setting, of, digest, figures, None).await,
        }
    }

    async fn make_chained(
        &self,
        setting: &Setting,
        of: &RankedSchedule,
        window: Window,
    ) -> Result<Arc<Made>, NoFigures> {
        let own_time = window..window_after(window, of.schedule.window_s.into());
        let (mut inputs, mut recall, mut behind) = (Inputs::new(), Recall::default(), Vec::new());
        for table in of.schedule.tables.iter().filter(|&it| !setting.briefing.lookups.contains_key(it)) {
            let all = self.rows_of(setting, of, window, table).await?;
            let (own, is_results) =
                (Vec::from_iter(all.range(own_time.clone()).map(|it| it.1)), schedule_behind(table).is_some());
            if is_results && own.iter().all(|it| it.is_none()) {
                return Err(NoFigures::NotNow(format!("{table} has no rows in reach for window {window}")));
            } else if !is_results
                && all.range(own_time.end..).next().is_some()
                && all.range(own_time.end..).all(|it| it.1.is_none())
            {
                return Err(NoFigures::NotNow(format!(
                    "this box has no rows of table {table:?} after window {window}"
                )));
            }
            for rows in own {
                if let Some(Rows::Live(made)) = rows {
                    behind.push(made.clone());
                }
            }
            for (window, rows) in all.iter().filter(|it| is_results && *it.0 < window) {
                recall.note(*window, rows.as_ref().map(|it| matches!(it, Rows::Kept { is_provisional: false, .. })));
            }
            let shelf = setting.briefing.history.get(table).filter(|_| !is_results);
            let lacking =
                all.iter().filter(|it| it.1.is_none() && shelf.is_some_and(|own| own.may_have_more(*it.0, None)));
            lacking.for_each(|it| recall.note(*it.0, None));
            inputs.insert(table.clone(), all);
        }
        let named = inputs.values().flat_map(BTreeMap::values).flatten().map(|rows| match rows {
            Rows::Live(made) => made.figures.label.id.clone(),
            Rows::Kept { id, is_provisional } => format!("{id:?}{is_provisional}"),
        });
        let lookups =
            of.schedule.tables.iter().map(|it| (setting.briefing.lookups.get(it), setting.briefing.tables.get(it)));
        let (named, usual) = (Vec::from_iter(named), setting.briefing.usual.get(&of.name).map(|it| &**it));
        let digest = Digest::of(&cbor::encode(&(of, window, named, Vec::from_iter(lookups), &recall, usual)));
        let label = self.label(window, &behind, digest, recall);
        if let Some(made) = self.chains.find(digest) {
            return Ok(made);
        }
        let waiting = setting.is_for_alert.then(|| self.chains.waiting_alerts.subscribe());
        let _turn = self.chains.turn.lock().await;
        drop(waiting);
        if let Some(made) = self.chains.find(digest) {
            return Ok(made);
        }
        let failed = |error| NoFigures::NotNow(format!("schedule {:?} has no live result: {error}", of.name));
        let recipe = Recipe::new(setting, of, &label, inputs, behind);
        let node = self.on(self.cpu.for_chains());
        let time_max = chain_time_max(of.schedule.window_s);
        let figures = tokio::select! { biased;
            figures = timeout(time_max, node.run_chained(of, label, &recipe)) => {
                figures.unwrap_or_else(|_| Err(Error::invalid(format!("it takes one box over {} s", time_max.as_secs()))))
            }
            () = self.chains.until_alert_is_kept_waiting(), if !setting.is_for_alert => {
                Err(Error::unavailable("this box is working for an alert"))
            }
        };
        self.finish(setting, of, digest, figures.map_err(failed)?, Some(recipe)).await
    }

    /// Each window of a table that this window's job would read, unless it has not begun or is owed no result.
    async fn rows_of(
        &self,
        setting: &Setting,
        of: &RankedSchedule,
        own: Window,
        table: &str,
    ) -> Result<BTreeMap<Window, Option<Rows>>, NoFigures> {
        let source = schedule_behind(table).map(|name| setting.schedule(name)).transpose()?;
        let of_table = || Some(setting.briefing.history.get(table)?.table.as_ref()?.window_s);
        let window_s = source.map(|it| it.schedule.window_s).or_else(of_table);
        let window_s =
            window_s.ok_or_else(|| NoFigures::NotNow(format!("table {table:?} is not loaded, or not kept yet")))?;
        let (mut range, now_unix_s) = (of.range(own).unwrap_or(own..own), setting.now_unix_ms / 1000);
        range.end = window_after(range.end, of.reach.forecast_s().filter(|_| source.is_none()).unwrap_or(0).into());
        let (open, is_on_island) = (Window::containing(now_unix_s, window_s), self.live.is_on_island());
        let rows = async |window: Window| {
            let kept = setting.kept(table, window, is_on_island);
            let Some(source) = source else { return Ok(Some((window, kept))) };
            // As for a job, a later window counts only once it has closed.
            if window >= open.max(window_after(own, of.schedule.window_s.into())) {
                return Ok(None);
            }
            let is_fresh = window >= window_after(open, -FRESH_WINDOWS * i64::from(window_s));
            let is_wanted_live = match kept {
                None => {
                    window >= first_recent(now_unix_s, window_s) && (window >= own || window >= source.schedule.from)
                }
                Some(Rows::Kept { is_provisional, .. }) => {
                    is_fresh && (window >= own || (is_provisional && is_on_island))
                }
                Some(Rows::Live(_)) => false,
            };
            let rows = match is_wanted_live && window <= open {
                false => kept,
                true => match self.make(setting, source, window).await {
                    Ok(made) => Some(Rows::Live(made)),
                    Err(NoFigures::NotNow(_)) if source.schedule.window_s != of.schedule.window_s || window != own => {
                        kept
                    }
                    Err(error) => Some(kept.ok_or(error)?),
                },
            };
            // A backfill may have given it a history from before its start.
            let listed = setting.briefing.history.get(table).and_then(|it| it.listed.keys().next());
            let first = listed.map_or(source.schedule.from, |&it| it.min(source.schedule.from));
            Ok((rows.is_some() || (first..=open).contains(&window)).then_some((window, rows)))
        };
        let starts = (range.start.start_unix_s..range.end.start_unix_s).step_by(window_s as usize);
        let all = try_join_all(Vec::from_iter(starts.map(|start_unix_s| rows(Window { start_unix_s })))).await?;
        Ok(all.into_iter().flatten().collect())
    }

    /// Its ID begins as that of the first result behind it does, so that it finds that one's files.
    fn label(&self, window: Window, behind: &[Arc<Made>], digest: Digest, mut recall: Recall) -> Label {
        let labels = || behind.iter().map(|it| &it.figures.label);
        labels().flat_map(|it| &it.recall).for_each(|it| recall.add(it));
        let (now_unix_ms, is_of_island) = (self.best_unix_ms(), self.live.is_on_island());
        Label {
            id: format!("{}-{}", labels().next_back().map_or("live", |it| &it.id), &digest.to_string()[..8]),
            window,
            as_of_unix_ms: labels().map(|it| it.as_of_unix_ms).max().unwrap_or(now_unix_ms),
            segments: labels().flat_map(|it| it.segments.clone()).collect(),
            log_heard_unix_ms: self.live.log_heard_unix_ms().unwrap_or(now_unix_ms),
            is_of_island,
            bytes: 0,
            conflicting_rows: labels().map(|it| it.conflicting_rows).sum(),
            recall: Some(recall).filter(|it| it.windows > 0),
        }
    }

    async fn finish(
        &self,
        setting: &Setting,
        of: &RankedSchedule,
        digest: Digest,
        figures: Figures,
        recipe: Option<Recipe>,
    ) -> Result<Arc<Made>, NoFigures> {
        let (own, coverage) = (figures.clone(), of.schedule.coverage.clone());
        let read = move || {
            let mut csv = Vec::new();
            own.reader()?.read_to_end(&mut csv).map(|_| Sheet::new(Bytes::from(csv), own.own_rows, coverage.as_ref()))
        };
        let sheet = self.cpu.brief(read).await.map_err(|error| NoFigures::NotNow(error.to_string()))?;
        let (table, window) = (format!("{RESULTS_PREFIX}{}", of.name), figures.label.window);
        let is_closed = window.close_unix_ms(of.schedule.window_s) <= setting.now_unix_ms;
        if figures.label.is_of_island && is_closed && setting.briefing.history.contains_key(&table) {
            let (id, segments) = (PageId::new(&table, window, 0), figures.label.segments.clone());
            self.live.keep_live_page(id, sheet.csv.clone(), sheet.page_shares(), segments).await;
        }
        Ok(self.chains.keep(digest, Made { schedule: of.name.clone(), figures, sheet, recipe }))
    }
}
