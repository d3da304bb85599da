//! Says how a query would run, and what coding would save.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_coding::Layout;
use xorcast_model::engine::{Engine, OutputFormat, Plan, Query, Step};
use xorcast_model::{Cell, SegmentId, Window};

use crate::jobs::parse_windows;
use crate::placement::name_of;
use crate::trial::Trial;
use crate::{Node, Result, api};

#[derive(Serialize, Deserialize)]
pub(crate) struct Sketching(Query);

/// What follows from the plan alone.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sketch {
    tables: Vec<String>,
    stages: String,
    advice: String,
}

impl Trial for Sketching {
    const NAME: &str = "sketching";
    type Finding = Sketch;

    fn run(self, engine: &dyn Engine) -> Result<Sketch> {
        let plan = engine.plan(&self.0)?;
        let first = plan.next_step(&[])?;
        let advice = format!("As a schedule: {}\n{}", describe_reuse(&*plan, &first), describe_coding(&first));
        Ok(Sketch { tables: plan.tables(), stages: plan.explain(), advice })
    }
}

impl Node {
    pub async fn explain(&self, request: api::Explain) -> Result<api::Explanation> {
        let windows = parse_windows(&request.windows)?;
        let mut query = self.query(&request.sql, OutputFormat::Csv).await?;
        self.add_result_tables(&mut query).await?;
        let read = self.try_out(Sketching(query.clone())).await?.tables;
        query.tables.retain(|table| read.contains(&table.name));
        let mut by_segment = BTreeMap::new();
        for table in &mut query.tables {
            table.bytes = self.weigh(&table.name, &windows, &mut by_segment).await?;
        }
        let Sketch { stages, advice, .. } = self.try_out(Sketching(query)).await?;
        let mut lines = vec![stages];
        let (placement, _) = self.placement_plan().await?;
        let survey = self.survey_workload(&placement).await?;
        let window = windows.first().copied().or(survey.as_ref().map(|it| it.newest));
        for segment in self.link.grid().segments() {
            let cell = self.cell_under(&placement, segment, window.unwrap_or(Window { start_unix_s: 0 }));
            lines.extend(cell.and_then(|cell| describe_cell(segment, &cell, by_segment.get(&segment).copied())));
            lines.extend(survey.as_ref().and_then(|survey| self.placement_reasons(&placement, survey, segment)));
        }
        lines.push(advice);
        Ok(api::Explanation { text: lines.join("\n") })
    }

    /// The bytes that a job would pin now. Those of windows are also added to the segments that took them in.
    async fn weigh(
        &self,
        table: &str,
        windows: &BTreeSet<Window>,
        by_segment: &mut BTreeMap<SegmentId, u64>,
    ) -> Result<u64> {
        let bytes_of = |file: &xorcast_catalog::File| file.objects.iter().map(|object| object.bytes).sum::<u64>();
        let current = self.catalog.lookup_versions(table.to_owned(), self.deadline()).await?.into_values().next_back();
        let mut total = current.iter().flat_map(|version| &version.files).map(bytes_of).sum();
        for &window in windows {
            let add = |file: &xorcast_catalog::File| {
                *by_segment.entry(file.segment).or_default() += bytes_of(file);
                total += bytes_of(file);
            };
            self.visit_files(table, window, add).await?;
        }
        Ok(total)
    }
}

fn describe_coding(first: &Step) -> &'static str {
    match first {
        Step::Finish(_) => "Coding will not help: nothing is shuffled.",
        Step::Run(stage) if stage.combines => "Coding will not help: rows are combined before the shuffle.",
        Step::Run(_) => {
            "Coding helps rows whose keys are reduced on their own segment. A row that crosses segments is sent \
             once, uncoded. The bytes above assume that every row and column is shuffled, and none crosses."
        }
    }
}

fn describe_reuse(plan: &dyn Plan, first: &Step) -> &'static str {
    let Step::Run(stage) = first else { return "there is no stage to run while the window is open." };
    match stage.may_stand().then(|| plan.reuse(stage)).flatten().map(|reuse| reuse.has_slots) {
        Some(true) if stage.bets.small_results != 0 => {
            "the first stage runs while the window is open. If its results are small, it keeps the time in its key, and new \
             files redo only the minutes that they touch. Otherwise the stages are as above, and new files redo the reduce."
        }
        Some(true) => {
            "the first stage runs while the window is open. New files redo only the minutes that they touch, and later stages."
        }
        Some(false) => {
            "the first stage shuffles while the window is open. New files redo its reduce where they have rows, and later stages."
        }
        None => "all of it runs after the close, since it reads the time or its first stage writes the output.",
    }
}

fn describe_cell(segment: SegmentId, cell: &Cell, bytes: Option<u64>) -> Option<String> {
    let (layout, members, design) = (Layout::of(cell)?, cell.members.len(), name_of(cell.design));
    let (r, batches, gain) = (layout.r(), layout.batches(), layout.gain());
    let mut line =
        format!("segment {}: a cell of {members} boxes, {design}, {batches} batches, gain {gain}", segment.0);
    if let Some(input_mb) = bytes.map(|bytes| bytes as f64 / 1e6) {
        let plain_mb = input_mb * (1.0 - f64::from(r) / members as f64);
        let coded_mb = plain_mb / f64::from(gain);
        line += &format!("; input {input_mb:.2} MB, shuffle {coded_mb:.2} MB coded or {plain_mb:.2} MB plain");
    }
    Some(line)
}
