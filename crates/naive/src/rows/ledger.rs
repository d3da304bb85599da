//! What clients sent and were told, and the three rules that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_input::{Applied, Intake, Reading, Stamp, Wholeness};
use xorcast_model::SegmentId;

use super::grid::{Answer, Grid, Row};
use super::step::*;
use crate::real::{self, TABLE};
use crate::step::{WINDOWS, Window};
use crate::{Counts, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    RowsStay,
    RowsCountOnce,
    WithdrawnRowsStayOut,
}

type Check = Result<(), (Rule, String)>;

#[derive(Default)]
pub struct Ledger {
    pub counts: Counts,
    /// As they were first acknowledged, since any withdrawal.
    acknowledged: BTreeMap<File, Answer>,
    /// What each source's receipts name, and whether those are pushed.
    sent: BTreeMap<(Source, bool), BTreeSet<File>>,
    /// Expired or written off, and not sent since.
    gone: BTreeSet<(File, Window)>,
    /// By content, the files that may go on counting: the copies that the operator was shown, and left.
    withdrawn: BTreeMap<(u8, bool), BTreeSet<File>>,
    /// An operator has said that their rows count.
    kept: BTreeSet<File>,
    /// Those that an operator has been shown as refused, and has then given up.
    dismissed: BTreeSet<File>,
    jobs: Vec<Job>,
}

struct Job {
    window: Window,
    without: BTreeSet<SegmentId>,
    reading: Reading,
    rows: Vec<(Row, File)>,
    has_expired: bool,
    holds_withdrawn: bool,
}

fn values(rows: &[(Row, File)]) -> Vec<Row> {
    rows.iter().map(|it| it.0).collect()
}

impl Ledger {
    pub fn follow(&mut self, grid: &mut Grid, step: Step) -> Check {
        let files_in = |grid: &Grid, window| grid.rows_of(&grid.files(window)).into_iter().map(|it| it.1);
        match step {
            Step::Send { file, way, via, is_lost } => {
                let Ok(answer) = grid.send(file, way, via, is_lost) else { return self.check(grid) };
                if way != Way::Load {
                    self.sent.entry((file.source, way == Way::Push)).or_default().insert(file);
                }
                self.hear(file, answer)?;
            }
            Step::Vouch => {
                for ((&(source, is_pushed), files), window) in self.sent.iter().cartesian_product(WINDOWS) {
                    let own = files.iter().copied().filter(|it| !is_pushed || it.first_window() == window);
                    grid.vouch(source, window, &Vec::from_iter(own), is_pushed);
                }
            }
            Step::Set(options) => grid.set(options),
            Step::Age => grid.oldest_plausible = 1,
            Step::Withdraw(file, window) if grid.withdraw(file, window) => {
                let stays =
                    |it: &File| !grid.has_key && self.withdrawn.get(&file.text()).is_none_or(|left| left.contains(it));
                let left = WINDOWS.flat_map(|it| files_in(grid, it)).filter(|it| *it != file && stays(it)).collect();
                self.withdrawn.insert(file.text(), left);
                self.acknowledged.remove(&file);
                self.kept.retain(|it| *it != file && !(grid.has_key && it.text() == file.text()));
                self.jobs.iter_mut().for_each(|job| job.holds_withdrawn |= job.rows.iter().any(|it| it.1 == file));
            }
            Step::Withdraw(..) => {}
            Step::Dismiss { window, keep_rows } => {
                let dismiss = Intake::Dismiss { window: real::window(window), keep_rows, by: Stamp::default() };
                let Wholeness { refused_files: shown, shortfalls, .. } =
                    grid.input.wholeness(TABLE, real::window(window), true);
                if grid.take_in(dismiss) == Ok(Applied::Changed) {
                    let doubts = |file: File| {
                        shortfalls.iter().filter(move |it| it.0 == file.source.real()).flat_map(|it| &it.1.doubts)
                    };
                    let is_kept = |file: &File| keep_rows && doubts(*file).any(|it| it.name == file.name());
                    self.kept.extend(WINDOWS.flat_map(|it| files_in(grid, it)).filter(is_kept));
                    let is_shown = |file: &&File| {
                        shown.iter().any(|it| (Source::Spool(it.node.0), &it.name) == (file.source, &file.name()))
                    };
                    self.dismissed.extend(self.sent.values().flatten().filter(is_shown));
                }
            }
            Step::WriteOff { segment, window } => {
                self.gone.extend(grid.write_off(segment, window).into_iter().map(|it| (it, window)))
            }
            Step::Expire(window) => {
                self.gone.extend(files_in(grid, window).map(|file| (file, window)));
                self.jobs.iter_mut().for_each(|job| job.has_expired |= job.window == window);
                grid.expire(window);
            }
            Step::Run { window, without } => {
                grid.position += 1;
                let without = BTreeSet::from_iter(without.map(SegmentId));
                let reading = grid
                    .input
                    .read(TABLE, &[real::window(window)].into(), &without, grid.position)
                    .expect("it was made");
                let files = Vec::from_iter(grid.files(window).into_iter().filter(|it| !without.contains(&it.segment)));
                self.jobs.push(Job {
                    window,
                    without,
                    reading,
                    rows: grid.rows_of(&files),
                    has_expired: false,
                    holds_withdrawn: false,
                });
            }
        }
        self.check(grid)
    }

    fn hear(&mut self, file: File, answer: Answer) -> Check {
        answer.rows.iter().filter(|_| answer.is_acknowledged).for_each(|row| _ = self.gone.remove(&(file, row.window)));
        if let Some(first) = self.acknowledged.get(&file) {
            *self.counts.entry("acknowledged files that came again").or_default() += 1;
            let is_moved = answer.is_split && !first.is_split;
            let is_same =
                if is_moved { answer.rows[0].is_null == first.rows[0].is_null } else { answer.rows == first.rows };
            ensure!(is_same || !answer.is_acknowledged, Rule::RowsStay, "{file:?} is acknowledged with other rows");
            // Its sender has asked for its rows to go into the windows of their times.
            if is_moved {
                self.acknowledged.remove(&file);
            }
        }
        if answer.is_acknowledged {
            self.acknowledged.entry(file).or_insert(answer);
        }
        Ok(())
    }

    fn check(&mut self, grid: &Grid) -> Check {
        for window in WINDOWS {
            let rows = &grid.rows_of(&grid.files(window));
            for (&file, first) in &self.acknowledged {
                let has = Vec::from_iter(rows.iter().filter(|it| it.1 == file).map(|it| &it.0));
                let is_right = first.rows.iter().filter(|it| it.window == window).eq(has.iter().copied());
                let is_gone = has.is_empty() && self.gone.contains(&(file, window));
                ensure!(is_right || is_gone, Rule::RowsStay, "window {window} has {has:?} of {file:?}");
            }
            if !rows.is_empty() && grid.input.wholeness(TABLE, real::window(window), true).is_whole() {
                self.check_final(rows, grid.has_key)?;
            }
            self.jobs.iter().filter(|job| job.window == window).try_for_each(|job| job.check(grid, rows))?;
        }
        Ok(())
    }

    fn check_final(&mut self, rows: &[(Row, File)], has_key: bool) -> Check {
        for &(row, file) in rows {
            let mut copies =
                Vec::from_iter(rows.iter().filter(|it| (it.0.content, it.0.line) == (row.content, row.line)));
            // Other content is known to have the same rows only if it was dismissed in favour of that.
            let is_unasked = file.has_footer && self.dismissed.contains(&file) && !self.kept.contains(&file);
            copies.retain(|it| it.1.has_footer == file.has_footer || is_unasked);
            let are_meant =
                copies.iter().map(|it| it.1).all_unique() && copies.iter().all(|it| self.kept.contains(&it.1));
            ensure!(has_key || copies.len() == 1 || are_meant, Rule::RowsCountOnce, "a final result has {copies:?}");
            let may_count =
                self.withdrawn.get(&file.text()).is_none_or(|left| left.contains(&file)) || self.kept.contains(&file);
            ensure!(may_count, Rule::WithdrawnRowsStayOut, "a final result has {row:?} of {file:?}");
            let kind = match file.source {
                Source::Stream => "final rows of streams",
                Source::Loader => "final rows of loads",
                _ => "final rows of collectors",
            };
            *self.counts.entry(kind).or_default() += 1;
        }
        Ok(())
    }
}

impl Job {
    fn check(&self, grid: &Grid, now: &[(Row, File)]) -> Check {
        let Self { window, without, reading, rows, .. } = self;
        let (windows, input) = (&[real::window(*window)].into(), grid.input.unsealed().expect("nothing is sealed"));
        let pinned = input.files_read(TABLE, reading, windows, without).map(|files| values(&grid.rows_of(&files)));
        let is_same = pinned.as_ref().map_or(self.has_expired, |it| *it == values(rows));
        ensure!(is_same, Rule::RowsStay, "a job read {rows:?}, and its input is now {pinned:?}");
        let since = input.since_pin(TABLE, reading, windows, without);
        if without.is_empty() && !input.window(TABLE, real::window(*window)).is_expired && values(rows) != values(now) {
            ensure!(!since.is_current, Rule::RowsStay, "a job that read {rows:?} is current with {now:?}");
            let has_lost_rows = !values(rows).iter().all(|row| values(now).contains(row));
            let is_hidden = self.holds_withdrawn && has_lost_rows && !since.has_withdrawn_input;
            ensure!(!is_hidden, Rule::WithdrawnRowsStayOut, "a job does not say that it holds a withdrawn file");
        }
        Ok(())
    }
}
