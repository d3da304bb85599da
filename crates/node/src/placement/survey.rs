//! Reads from the log what each segment takes in and how fast jobs ran. Any box can, and all find the same.

use std::collections::BTreeMap;

use xorcast_catalog::{File, Job, JobFilter, JobState, PAGE_ITEMS_MAX};
use xorcast_coding::{Layout, Workload};
use xorcast_model::{JobStats, SegmentId, Window};

use super::Plan;
use crate::{Node, Result};

const DAY_S: f64 = 86_400.0;
/// A day of them, if they last 15 minutes.
const WINDOWS_MAX: usize = 96;
const JOBS_MAX: usize = 16;
/// Of a job's map phase, what goes to planning and round trips.
const MAP_FIXED_S: f64 = 0.05;
/// Until a job has shuffled: the main job, on a third of a server core.
const ASSUMED_PACE: Pace = Pace { map_bytes_per_s: 90e6, local_share: 0.9, crossing_share: 0.1 };

pub struct Survey {
    /// The newest window that has files and has begun.
    pub newest: Window,
    /// No box should have placed a file of this window or a later one. The one before may have files on their way.
    pub first_free: Window,
    pub has_timed_jobs: bool,
    /// Those that take in any files.
    pub segments: BTreeMap<SegmentId, Workload>,
}

/// What a segment takes in a day, over all tables.
#[derive(Default)]
struct Intake {
    bytes: f64,
    files: f64,
    shard_bytes: f64,
}

#[derive(Clone, Copy)]
struct Pace {
    map_bytes_per_s: f64,
    local_share: f64,
    crossing_share: f64,
}

pub fn committed() -> JobFilter {
    JobFilter { only_committed: true, ..JobFilter::default() }
}

impl Node {
    /// `None` until a window is complete.
    pub(crate) async fn survey_workload(&self, plan: &Plan) -> Result<Option<Survey>> {
        let jobs = self.catalog.jobs(committed(), None, JOBS_MAX, self.deadline()).await?;
        let future = Window { start_unix_s: self.grid_unix_ms().await? / 1000 + 1 };
        let (mut intakes, mut tables) = (BTreeMap::<SegmentId, Intake>::new(), Vec::new());
        for table in self.tables().await?.into_iter().filter(|table| !table.is_lookup) {
            let mut windows =
                self.catalog.windows(table.name.clone(), Some(future), WINDOWS_MAX, self.deadline()).await?;
            windows.retain(|it| it.totals.bytes > 0);
            let Some(newest) = windows.first().map(|it| it.window) else { continue };
            if !jobs.iter().any(|job| job.windows.contains(&newest)) {
                windows.remove(0);
            }
            // The window of median size stands for all, so that neither an outage nor a backlog sways the choice.
            windows.sort_by_key(|it| it.totals.bytes);
            let usual = windows.get(windows.len() / 2);
            let per_day = DAY_S / f64::from(table.window_s);
            if let Some(usual) = usual {
                let add = |file: &File| intakes.entry(file.segment).or_default().add(file, per_day);
                self.visit_files(&table.name, usual.window, add).await?;
            }
            tables.push((usual.map_or(0.0, |it| it.totals.bytes as f64 * per_day), table.window_s, newest));
        }
        let Some(&(_, window_s, newest)) = tables.iter().max_by(|a, b| a.0.total_cmp(&b.0)) else { return Ok(None) };
        let free = tables.iter().map(|&(_, window_s, newest)| newest.start_unix_s + 2 * i64::from(window_s));
        let first_free = Window { start_unix_s: free.fold(i64::MIN, i64::max) };

        let measured = self.pace(&jobs, plan, &intakes);
        let Pace { map_bytes_per_s, local_share, crossing_share } = measured.unwrap_or(ASSUMED_PACE);
        let windows_per_day = DAY_S / f64::from(window_s);
        let workload = |(&segment, intake): (&SegmentId, &Intake)| {
            let workload = Workload {
                members: self.cell_under(plan, segment, first_free)?.members.len(),
                link_bytes_per_s: self.link.share_bits_per_second(segment)? as f64 / 8.0,
                map_bytes_per_s,
                memory_bytes: self.scratch.budget().limit_bytes() as f64,
                window_bytes: intake.bytes / windows_per_day,
                window_files: intake.files / windows_per_day,
                windows_per_day,
                shard_share: intake.shard_bytes / intake.bytes.max(1.0),
                local_share,
                crossing_share,
            };
            Some((segment, workload))
        };
        let segments: BTreeMap<_, _> = intakes.iter().filter_map(workload).collect();
        Ok((!segments.is_empty()).then_some(Survey {
            newest,
            first_free,
            has_timed_jobs: measured.is_some(),
            segments,
        }))
    }

    pub(crate) async fn visit_files(&self, table: &str, window: Window, mut visit: impl FnMut(&File)) -> Result<()> {
        let mut after = None;
        loop {
            let page = self.catalog.files(table.to_owned(), window, after, PAGE_ITEMS_MAX, self.deadline()).await?;
            page.iter().for_each(&mut visit);
            let Some(last) = page.last() else { return Ok(()) };
            after = Some((last.node, last.name.clone()));
        }
    }

    /// Medians over the recent jobs that matter: those that coded all their input, the scheduled if there are any, and not the small.
    fn pace(&self, jobs: &[Job], plan: &Plan, intakes: &BTreeMap<SegmentId, Intake>) -> Option<Pace> {
        let input_bytes = |job: &Job| job.pin.tables.values().map(|totals| totals.bytes as f64).sum::<f64>();
        let bytes = |stats: &JobStats, name: &str| stats.bytes.get(name).map_or(0.0, |&bytes| bytes as f64);
        let coded = jobs.iter().filter_map(|job| match &job.state {
            JobState::Committed(it)
                if bytes(&it.stats, "shuffle_delivered") > 0.0 && bytes(&it.stats, "reused") == 0.0 =>
            {
                Some((job, &it.stats))
            }
            _ => None,
        });
        let has_scheduled = coded.clone().any(|(job, _)| job.schedule.is_some());
        let jobs = coded.filter(|(job, _)| job.schedule.is_some() == has_scheduled);
        let largest = jobs.clone().map(|(job, _)| input_bytes(job)).fold(1.0, f64::max);
        let all_bytes = intakes.values().map(|intake| intake.bytes).sum::<f64>().max(1.0);
        let pace_of = |(job, stats): (&Job, &JobStats)| {
            let (input, &window) = (input_bytes(job), job.windows.last()?);
            let local = ["held", "decoded", "repaired", "pulled_in_cell"].map(|name| bytes(stats, name));
            let local_share = local.iter().sum::<f64>() / input;
            // The map lasts as long as that of the cell with most to do.
            let work = intakes.iter().filter_map(|(&segment, intake)| {
                let layout = Layout::of(&self.cell_under(plan, segment, window)?)?;
                Some(Workload::map_work(&layout, input * intake.bytes / all_bytes, local_share))
            });
            let map_s = (*stats.counts.get("map_ms")? as f64 / 1e3 - MAP_FIXED_S).max(MAP_FIXED_S / 5.0);
            Some(Pace {
                map_bytes_per_s: work.reduce(f64::max)? / map_s,
                local_share,
                crossing_share: bytes(stats, "cross_segment") / input,
            })
        };
        let paces: Vec<_> = jobs.filter(|(job, _)| input_bytes(job) * 2.0 >= largest).filter_map(pace_of).collect();
        let median = |figure: fn(&Pace) -> f64| {
            let mut values: Vec<_> = paces.iter().map(figure).collect();
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied()
        };
        Some(Pace {
            map_bytes_per_s: median(|it| it.map_bytes_per_s)?,
            local_share: median(|it| it.local_share)?,
            crossing_share: median(|it| it.crossing_share)?,
        })
    }
}

impl Intake {
    fn add(&mut self, file: &File, per_day: f64) {
        self.files += per_day;
        for object in &file.objects {
            self.bytes += object.bytes as f64 * per_day;
            // Keepers outside the cell count too, because its boxes keep as much for other cells.
            let placement = &object.placement;
            let keepers_per_member = (placement.keepers.len() as f64 / placement.cell.members.len() as f64).max(1.0);
            self.shard_bytes += object.bytes as f64 * per_day * keepers_per_member / f64::from(placement.k);
        }
    }
}
