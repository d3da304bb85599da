//! Chooses each segment's r and design from what the grid measures, unless the policy fixes them.
//!
//! The leader writes a change to the log for windows that have not begun, so every box has read it by the time that it
//! places a file of one. A box that goes by an older plan only makes a second cell in that window: each object records
//! its own design, and no answer depends on this module.

mod plan;
mod survey;

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Leadership};
use xorcast_coding::{Cost, Layout};
use xorcast_model::{Cell, Design, SegmentId, Window, wire};
use xorcast_vault::Purpose;

pub(crate) use self::plan::Plan;
pub(crate) use self::survey::Survey;
use crate::{Node, Result};

const SETTING: &str = "placement";
const AUTHOR: &str = "automatic placement";
const REVIEW_POLL: Duration = Duration::from_secs(2);
/// A box reads the plan for each new window, and this often besides, in case a misdated file ran ahead.
const PLAN_AGE_MAX: Duration = Duration::from_secs(300);

/// The plan as this box last read it, when, and for which window.
#[derive(Default)]
pub(crate) struct KnownPlan(Mutex<Option<(Plan, Instant, Window)>>);

pub(crate) async fn run(node: Node) {
    if node.policy.r.is_some() {
        return;
    }
    node.catalog.while_leading(|lead| review_after_jobs(&node, lead)).await;
}

/// Just after a job the grid is idle, and there is something new to go by.
async fn review_after_jobs(node: &Node, lead: Leadership) {
    let mut reviewed = None;
    loop {
        sleep(REVIEW_POLL).await;
        let latest = lead.state(|state| state.latest_jobs().find(|it| it.output().is_some()).map(|it| it.pin.position));
        if latest != reviewed {
            reviewed = latest;
            if let Err(error) = node.review_placement().await {
                tracing::warn!(%error, "the placement was not reviewed");
            }
        }
    }
}

impl Node {
    /// The design for this box's files of a window. `None` leaves it to the vault.
    pub(crate) async fn design_for(&self, window: Window) -> Result<Option<Design>> {
        let segment = self.link.grid().segment_of(self.link.id()).filter(|_| self.policy.r.is_none());
        let Some(segment) = segment else { return Ok(None) };
        let mut known = self.known_plan.0.lock().await;
        if known.as_ref().is_none_or(|(_, at, read_for)| window > *read_for || at.elapsed() > PLAN_AGE_MAX) {
            tokio::select! { biased;
                () = self.live.until_on_island() => {}
                plan = self.placement_plan() => *known = Some((plan?.0, Instant::now(), window)),
            }
        }
        Ok(known.as_ref().and_then(|(plan, ..)| plan.design(segment, window)))
    }

    /// With the version of its setting.
    pub(crate) async fn placement_plan(&self) -> Result<(Plan, u64)> {
        let setting = self.catalog.setting(SETTING.to_owned(), self.deadline()).await?;
        Ok(setting.map(|it| (wire::decode(&it.value).unwrap_or_default(), it.version)).unwrap_or_default())
    }

    pub(crate) fn cell_under(&self, plan: &Plan, segment: SegmentId, window: Window) -> Option<Cell> {
        let design = plan.design(segment, window).filter(|_| self.policy.r.is_none());
        self.vault.cell(segment, Purpose::Input { window }, design)
    }

    async fn review_placement(&self) -> Result<()> {
        let (mut plan, replaces_version) = self.placement_plan().await?;
        let Some(survey) = self.survey_workload(&plan).await? else { return Ok(()) };
        // One change is seen at work before the next is made.
        if plan.last_change().is_some_and(|from| from > survey.newest) {
            return Ok(());
        }
        let mut reasons = Vec::new();
        for (&segment, workload) in &survey.segments {
            let cell = self.cell_under(&plan, segment, survey.first_free);
            let Some(layout) = cell.as_ref().and_then(Layout::of) else { continue };
            let chosen = workload.choose(&layout, self.policy.flash_bytes_per_day_max());
            if chosen.design != layout.design() {
                plan.change(segment, survey.first_free, chosen.design);
                let (from, new, old) = (survey.first_free, describe(&chosen), describe(&workload.cost(&layout)));
                reasons.push(format!("from window {from}, segment {} takes {new}, in place of {old}", segment.0));
            }
        }
        if reasons.is_empty() {
            return Ok(());
        }
        let (name, value) = (SETTING.to_owned(), wire::encode(&plan).to_vec());
        self.propose(Command::SetSetting { name, replaces_version, value, by: self.stamp(AUTHOR) }).await?;
        for what in reasons {
            tracing::info!(what, "placement");
            self.propose(Command::Note { what, by: self.stamp(AUTHOR) }).await?;
        }
        Ok(())
    }

    /// What was measured on a segment, what the designs would cost, and what follows.
    pub(crate) fn placement_reasons(&self, plan: &Plan, survey: &Survey, segment: SegmentId) -> Option<String> {
        const RIVALS_NAMED_MAX: usize = 3;
        let workload = survey.segments.get(&segment)?;
        let layout = Layout::of(&self.cell_under(plan, segment, survey.first_free)?)?;
        let (cost, budget) = (workload.cost(&layout), self.policy.flash_bytes_per_day_max());
        let measured = format!(
            "{:.1} MB a window, a link of {:.0} Mbit/s, a box maps {:.1} MB/s{}, {:.0}% is shuffled in the cell",
            workload.window_bytes / 1e6,
            workload.link_bytes_per_s * 8e-6,
            workload.map_bytes_per_s / 1e6,
            if survey.has_timed_jobs { "" } else { " (assumed)" },
            workload.local_share * 100.0
        );
        let why = if self.policy.r.is_some() { "fixed" } else { "automatic" };
        let verdict = if cost.flash_bytes_per_day > budget { "OVER" } else { "within" };
        let rivals = workload.costs().into_iter().filter(|it| it.design != cost.design).take(RIVALS_NAMED_MAX);
        let rivals: String = rivals.map(|it| format!("\n  or {}", describe(&it))).collect();
        let (from, budget_gb) = (survey.first_free, budget / 1e9);
        Some(format!(
            "  measured: {measured}\n  {why}, by window {from}: {}, {verdict} the budget of {budget_gb} GB{rivals}",
            describe(&cost)
        ))
    }
}

pub(crate) fn name_of(design: Design) -> String {
    match design {
        Design::Subsets { r } => format!("subsets, r={r}"),
        Design::Resolvable { r } => format!("resolvable, r={r}"),
    }
}

fn describe(cost: &Cost) -> String {
    let (design, flash_gb) = (name_of(cost.design), cost.flash_bytes_per_day / 1e9);
    format!("{design} ({:.1} s a job, at most {flash_gb:.1} GB of flash a day)", cost.seconds)
}
