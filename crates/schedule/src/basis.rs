//! What rounds and live results go by: the log on its leader, and on an island what the boxes in reach know.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::time::Duration;

use tokio::time::sleep;
use xorcast_catalog::{Leadership, PinnedInput, RankedSchedule, Schedule, State};
use xorcast_live::{Gathered, Island};
use xorcast_model::{Digest, Moment, NodeId, Object, SegmentId, Window, wire};

use crate::close::{Nearness, nearness};
use crate::cutoff::Alarm;
use crate::deadline::Deadline;
use crate::{Scheduler, series_name};

/// Until then the log may well come back, so an island has rounds only if somebody asks for their results.
const ADRIFT_MIN: Duration = Duration::from_secs(20);
/// Live figures wait for a round, so it cannot have the time of a job.
const ROUND_PATIENCE: Duration = Duration::from_secs(2);
/// No deadline ends an island's work, so this does.
const ISLAND_WORK_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Copy)]
pub(crate) enum Basis<'a> {
    Log(&'a Leadership),
    Island(&'a Island),
}

/// What can be read of a window now.
#[derive(Clone)]
pub(crate) struct Input {
    pub gathered: Gathered,
    /// The segments whose files were taken out.
    unfit: BTreeSet<SegmentId>,
    /// If the files that have come since then were taken out too.
    pub as_of_unix_ms: Option<i64>,
}

/// Which files a round has taken in.
pub(crate) struct Taken {
    pub changed_at: u64,
    unix_ms: i64,
    files: BTreeSet<Digest>,
}

fn identity(node: NodeId, name: &str) -> Digest {
    Digest::of(&wire::encode(&(node, name)))
}

impl Input {
    pub fn taken(&self, changed_at: u64, unix_ms: i64) -> Taken {
        let files = self.gathered.input.files.values().flatten().map(|it| identity(it.node, &it.name)).collect();
        Taken { changed_at, unix_ms, files }
    }

    /// The SQL, the lookup tables and the withdrawals stay today's.
    pub fn limited_to(mut self, taken: &Taken) -> Self {
        let was_taken = |node, name: &str| taken.files.contains(&identity(node, name));
        for (table, named) in &mut self.gathered.files {
            named.retain(|it| was_taken(it.node, &it.name));
            let files = self.gathered.input.files.get_mut(table);
            files.into_iter().for_each(|files| files.retain(|it| was_taken(it.node, &it.name)));
        }
        Self { as_of_unix_ms: Some(taken.unix_ms), ..self }
    }
}

impl Basis<'_> {
    pub fn schedules(self, scheduler: &Scheduler) -> Vec<RankedSchedule> {
        match self {
            Self::Log(lead) => lead.state(State::ranked_schedules),
            Self::Island(_) => scheduler.live.briefing().schedules.clone(),
        }
    }

    /// An island may have too few clocks to agree.
    pub async fn unix_ms(self, scheduler: &Scheduler) -> Option<i64> {
        match self {
            Self::Log(_) => scheduler.host.grid_unix_ms().await,
            Self::Island(_) => Some((scheduler.live.unix_ms)()),
        }
    }

    /// What an island keeps rests on objects that the log does not list, so no leader may go on from it.
    pub fn series(self, schedule: &str, window: Window) -> Digest {
        match self {
            Self::Log(_) => series_name(schedule, window),
            Self::Island(_) => Digest::of(&wire::encode(&(series_name(schedule, window), "island"))),
        }
    }

    pub fn has_unasked_rounds(self, scheduler: &Scheduler, place: usize) -> bool {
        matches!(self, Self::Log(_)) || (place == 0 && scheduler.live.adrift_for() >= Some(ADRIFT_MIN))
    }

    /// A number that changes with the window's input, and the bytes of that.
    pub async fn last_change(self, schedule: &Schedule, window: Window) -> (u64, u64) {
        match self {
            Self::Log(lead) => lead.state(|state| state.last_change(&schedule.tables, window)),
            Self::Island(island) => island.last_change(schedule, window).await,
        }
    }

    /// Only a live result `needs_names` of its files.
    pub async fn input(
        self,
        scheduler: &Scheduler,
        of: &RankedSchedule,
        window: Window,
        now_unix_ms: i64,
        needs_names: bool,
    ) -> Option<Input> {
        let (lead, of) = match self {
            Self::Log(lead) => (lead, of.clone()),
            Self::Island(island) => {
                let gathered = island.input(&of.schedule, window, now_unix_ms).await?;
                // It may take a moment until the poor ones are passed over.
                let read = BTreeSet::from_iter(gathered.files.values().flatten().map(|file| file.segment));
                let unfit = &scheduler.lookout.poor_segments() - &read;
                return Some(Input { gathered, unfit, as_of_unix_ms: None });
            }
        };
        let gather = move |state: &xorcast_catalog::WithFiles<'_>| {
            let input = state.input_so_far(&of, window, now_unix_ms).ok()?;
            let is_lookup = |name: &&String| state.input().table(name).is_some_and(|it| it.is_lookup);
            let named = |name: &String| if needs_names { state.input().named_files(name, window) } else { Vec::new() };
            let files = of.schedule.tables.iter().filter(|it| !is_lookup(it)).map(|it| (it.clone(), named(it)));
            Some(Gathered { input, files: BTreeMap::from_iter(files) })
        };
        let gathered = lead.study_files(gather).await.ok()??;
        let mut input = Input { gathered, unfit: BTreeSet::new(), as_of_unix_ms: None };
        self.leave_out_unfit(scheduler, &mut input);
        Some(input)
    }

    /// Lookup tables are always read whole.
    pub fn leave_out_unfit(
        self,
        scheduler: &Scheduler,
        Input { gathered: Gathered { input, files }, unfit, .. }: &mut Input,
    ) {
        let mut readings = Vec::from_iter(input.files.iter_mut().filter(|it| files.contains_key(it.0)).map(|it| it.1));
        let reach = scheduler.lookout.reach(scheduler.host.least_faults_max());
        // The boxes in reach have vouched for an island's files.
        let judged = readings.iter().flat_map(|files| files.iter()).filter(|_| matches!(self, Self::Log(_)));
        unfit.extend(reach.unfit_for_rounds(judged));
        readings.iter_mut().for_each(|files| files.retain(|file| !unfit.contains(&file.segment)));
        files.values_mut().for_each(|files| files.retain(|file| !unfit.contains(&file.segment)));
    }

    /// A round without a segment moves its keys to another, and the next would move them back.
    pub fn is_unsettled(self, scheduler: &Scheduler) -> bool {
        matches!(self, Self::Log(_))
            && !scheduler.lookout.unsettled_segments(scheduler.host.least_faults_max()).is_empty()
    }

    /// Whether one of these schedules is about to make its newest window's first result or is at it before the deadline, or
    /// the last of them has a job for this window.
    pub fn is_pressed(self, schedules: &[RankedSchedule], window: Window, now_unix_ms: i64) -> bool {
        let Self::Log(lead) = self else { return false };
        let is_pressed = |state: &State, it: &RankedSchedule| {
            let Moment { closed, since_close_ms, .. } = Moment::new(now_unix_ms, it.schedule.window_s);
            let jobs = Vec::from_iter(state.revisions(&it.name, closed));
            let is_at_first = jobs.iter().any(|job| job.is_running()) && jobs.iter().all(|job| job.output().is_none());
            (is_at_first && since_close_ms < Deadline::of(&it.schedule).ms)
                || nearness(state, it, now_unix_ms) == Nearness::Closing
        };
        lead.state(|state| {
            schedules.iter().any(|it| is_pressed(state, it))
                || schedules.last().is_some_and(|it| state.revisions(&it.name, window).any(|job| job.is_running()))
        })
    }

    /// Resolves once work over this input waits for a poor segment. The boxes are asked what is overdue if it takes long.
    pub async fn until_held_up(self, scheduler: &Scheduler, input: &Input) {
        sleep(ROUND_PATIENCE.mul_f64(scheduler.link.slowness())).await;
        tokio::select! { biased;
            () = scheduler.lookout.until_poor_besides(input.unfit.clone()) => {}
            () = scheduler.lookout.keep_raised(Alarm::Slow) => {}
        }
    }

    pub async fn until_hopeless(self) {
        match self {
            Self::Log(_) => pending().await,
            Self::Island(_) => sleep(ISLAND_WORK_MAX).await,
        }
    }

    /// So that the next work goes without what is lost.
    pub async fn check_packs(self, scheduler: &Scheduler, Input { gathered, .. }: &Input) {
        let objects = |input: &PinnedInput, table: &String| Vec::<Object>::from_iter(input.objects(table).cloned());
        let of = |tables: Vec<&String>| Vec::from_iter(tables.into_iter().flat_map(|it| objects(&gathered.input, it)));
        match self {
            Self::Log(_) => scheduler.lookout.check_likely_losses(of(gathered.files.keys().collect())).await,
            Self::Island(island) => island.check_packs(&of(gathered.input.files.keys().collect())).await,
        }
    }
}
