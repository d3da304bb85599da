//! The windows of a run so far, and when there are enough.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use xorcast_model::Shuffle;

use super::check::Provisional;
use super::grid::Grid;
use super::outcome::Outcome;
use super::starving;
use super::trial::Turn;
use crate::bench::Args;
use crate::bench::breakdown::compare_with_limit;
use crate::bench::figures::{Summary, header};
use crate::exit::print_lines;
use crate::files::write_json;
use crate::task::Task;

/// For each window that is to count.
const TRIES_MAX: usize = 3;

pub struct Report<'a> {
    args: &'a Args,
    bits_per_second: u64,
    json: Value,
    windows: Vec<Value>,
    unchecked: Vec<Provisional>,
    /// The figures of the windows that count.
    counted: Vec<Vec<(String, f64)>>,
}

impl<'a> Report<'a> {
    pub fn new(args: &'a Args, grid: &Grid, expected_sha256: &str) -> Self {
        let config = &grid.cluster.config;
        let (bits_per_second, json) =
            (config.network.segments[0].share_bits_per_second, header(args, config, expected_sha256));
        Self { args, bits_per_second, json, windows: Vec::new(), unchecked: Vec::new(), counted: Vec::new() }
    }

    pub fn wants_more(&self) -> bool {
        let wanted = usize::from(self.args.repeats);
        self.counted.len() < wanted && self.windows.len() < TRIES_MAX * wanted
    }

    /// A window that replaces one which did not count is struck and starved as that was.
    pub fn next_turn(&self) -> Turn {
        let (args, place) = (self.args, self.counted.len() + 1);
        let strikes_leader = args.strike_leader || args.strike_leader_in.contains(&place);
        let starves = args.starves() && (args.starve_in.is_empty() || args.starve_in.contains(&place));
        Turn { number: self.windows.len() + 1, strikes_leader, starves }
    }

    pub fn add(&mut self, outcome: &Outcome, unchecked: Vec<Provisional>) -> Result<()> {
        print_lines(outcome.line())?;
        outcome.breakdown.iter().try_for_each(print_lines)?;
        if let Some(logs) = &self.args.logs {
            let jobs = Vec::from_iter(outcome.jobs.iter().chain(&outcome.further_jobs));
            write_json(&logs.join(format!("window-{}-jobs.json", outcome.window)), &jobs)?;
        }
        let mut figures = outcome.figures(self.bits_per_second);
        if self.args.starves() {
            figures.extend(starving::figures(outcome));
        }
        let mut window = json!(outcome);
        window["figures"] = json!(BTreeMap::from_iter(figures.clone()));
        self.windows.push(window);
        self.counted.extend(outcome.counts.then_some(figures));
        self.unchecked.extend(unchecked);
        // After every window, so that a long run that is cut short leaves its figures.
        self.write()
    }

    /// The provisional results whose files this machine has. Returns how many are left.
    pub async fn check(&mut self, task: &Task, output: &Path) -> Result<usize> {
        for result in std::mem::take(&mut self.unchecked) {
            if !result.check(task, output).await? {
                self.unchecked.push(result);
            }
        }
        self.write().map(|()| self.unchecked.len())
    }

    fn write(&mut self) -> Result<()> {
        self.json["unchecked"] = json!(self.unchecked);
        self.json["summary"] = json!(self.summary());
        self.json["windows"] = json!(self.windows);
        self.args.json.iter().try_for_each(|path| write_json(path, &self.json))
    }

    fn summary(&self) -> Summary {
        let mut counted = self.counted.clone();
        starving::compare_with_calm(&mut counted);
        compare_with_limit(&mut counted);
        Summary::new(Shuffle::Coded, counted)
    }

    pub fn end(self, unchecked: usize) -> Result<()> {
        let (counted, all) = (self.counted.len(), self.windows.len());
        print_lines(Summary { unchecked, ..self.summary() }.table())?;
        ensure!(
            unchecked == 0,
            "provisional results are not checked yet, as no machine has all the input: where it is, run `xorcast bench --check` on the first machine's JSON"
        );
        ensure!(
            counted == usize::from(self.args.repeats),
            "only {counted} of {all} windows had every fault before the commit: shorten --fault-span"
        );
        Ok(())
    }
}
