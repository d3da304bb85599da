//! Hands commands to the input, and keeps from it what jobs and schedules still need.

use std::collections::BTreeSet;

use xorcast_input::{Applied, Command, Feed, POSITION_BITS, Position, Spared, WindowSummary};
use xorcast_model::Window;

use crate::changes::Review;
use crate::command::Verdict;
use crate::ranges::ALL_TIME;
use crate::requests::Subject;
use crate::{State, window_after};

/// Of one table. A roll-up over results can run again for ever, but a version may be as large as a day of readings.
const ROLL_UP_VERSIONS_MAX: usize = 32;

impl State {
    /// A table that a schedule reads needs receipts.
    pub fn is_scheduled(&self, table: &str) -> bool {
        self.schedules.values().any(|it| it.schedule.tables.contains(table))
    }

    pub fn feeds(&self, table: &str, before: Window) -> Vec<Feed> {
        self.input.feeds(table, before, self.is_scheduled(table))
    }

    /// Newest first.
    pub fn windows(&self, table: &str, before: Option<Window>, limit: usize) -> Vec<WindowSummary> {
        let recovered_at = self.position >> POSITION_BITS << POSITION_BITS;
        let windows = self.input.windows(table, before, limit, self.is_scheduled(table)).into_iter();
        windows.map(|it| WindowSummary { intact_since: it.intact_since.max(Some(recovered_at)), ..it }).collect()
    }

    /// Whether an `Age` with this retention would drop anything.
    pub fn has_overdue_input(&self, now_unix_ms: i64, default_retention_s: u64, spared: &Spared) -> bool {
        let (mut spared, mut versions) = (spared.clone(), BTreeSet::new());
        self.spare_what_is_read(now_unix_ms, default_retention_s, &mut spared, &mut versions);
        let overdue = self.input.overdue_windows(now_unix_ms, default_retention_s);
        overdue.into_iter().any(|(table, windows)| !windows.is_subset(spared.entry(table).or_default()))
            || !self.input.overdue_versions(now_unix_ms, default_retention_s).is_subset(&versions)
    }

    pub(crate) fn take_in(&mut self, mut command: Command) -> Verdict {
        self.condemned.check_ids(command.object_ids())?;
        self.check_is_not_from_before_restore(&command)?;
        let (deed, subject) = (command.describe(), command.subject());
        let (mut altered, mut dropped, mut unconfirmed, mut outdated) = (None, None, None, Vec::new());
        let sets_retention = matches!(command, Command::SetRetention { .. });
        match &mut command {
            Command::AlterTable { name, .. } => altered = Some(name.clone()),
            Command::Intake { table, intake } => {
                self.check_is_not_held(table, intake)?;
                unconfirmed = self.strictly_unconfirmed_tables().find(|it| *it == table).cloned();
            }
            Command::DropTable { name, id, .. } if self.input.table_id(name) == Some(*id) => {
                self.check_can_be_dropped(name)?;
                (dropped, outdated) = (self.input.table(name), self.results_outdated_by(name));
            }
            Command::Age { agreed_unix_ms, default_retention_s: Some(retention_s), spared, spared_versions } => {
                self.spare_what_is_read(*agreed_unix_ms, *retention_s, spared, spared_versions);
            }
            _ => {}
        }
        let may_expire = matches!(command, Command::Age { .. });
        let (applied, touched) = match unconfirmed {
            Some(table) => self.input.apply_amid_resends(&table, command, self.position)?,
            None => self.input.apply(command, self.position)?,
        };
        outdated.into_iter().for_each(|job| self.jobs.put(job, self.input.rules()));
        let has_withdrawn = touched.iter().any(|(table, windows)| {
            windows.iter().any(|&it| self.input.window(table, it).withdrawn_at == self.position)
        });
        self.note_touched(touched, if deed.is_some() || has_withdrawn { Review::All } else { Review::Current });
        if applied == Applied::Changed {
            let is_redefined = altered.is_some() || dropped.is_some();
            if is_redefined {
                self.plans_changed_at = self.position;
            }
            if let Some(table) = altered {
                self.hold_spools_if_unconfirmed(&table);
                self.note_alteration(table);
            }
            if let Some(table) = dropped {
                self.alterations.remove(&table.name);
                self.note_dropped(&table);
            }
            if is_redefined || (may_expire && self.forget_expired_versions()) {
                self.review_roll_ups();
            }
            for subject in subject.map(Subject::Input).into_iter().chain(sets_retention.then_some(Subject::Retention)) {
                self.revisions.raise(subject, self.position);
            }
            deed.into_iter().for_each(|(by, what)| self.record(by, what));
        }
        Ok(applied.into())
    }

    fn spare_what_is_read(
        &self,
        now_unix_ms: i64,
        retention_s: u64,
        windows: &mut Spared,
        versions: &mut BTreeSet<Position>,
    ) {
        let unconfirmed = BTreeSet::from_iter(self.strictly_unconfirmed_tables());
        for (table, overdue) in self.input.overdue_windows(now_unix_ms, retention_s) {
            let is_held = unconfirmed.contains(&table);
            let readers = Vec::from_iter(self.running_jobs().filter(|job| job.pin.reads.contains_key(&table)));
            let read = overdue.into_iter().filter(|&window| is_held || readers.iter().any(|job| job.reads(window)));
            windows.entry(table).or_default().extend(read);
        }
        let overdue = self.input.overdue_versions(now_unix_ms, retention_s);
        if !overdue.is_empty() {
            let is_held = |&version: &Position| unconfirmed.iter().any(|table| self.has_lookup_version(table, version));
            versions.extend(overdue.into_iter().filter(is_held));
            versions.extend(self.running_jobs().flat_map(|job| job.pin.versions.values()));
            versions.extend(self.kept_roll_up_versions());
            versions.extend(self.versions_of_kept_windows());
        }
    }

    /// Those that the results have read or will read, whose own window still has readings.
    fn versions_of_kept_windows(&self) -> impl Iterator<Item = Position> {
        let slots = self.series.values().flat_map(|series| {
            let kept = series.tables.iter().flat_map(|table| self.input.kept_windows(table, ALL_TIME));
            kept.flat_map(|window| series.slots_in(series.containing(window)..window_after(window, 1)))
        });
        slots.filter_map(|(_, slot)| slot.result.clone()).flat_map(|result| {
            let backdated = self.backdated.as_ref().map(|_| self.backdated_versions(&self.jobs.at(result.position)));
            result.versions.into_iter().chain(backdated.unwrap_or_default().into_values())
        })
    }

    /// Says whether a roll-up had read any.
    fn forget_expired_versions(&mut self) -> bool {
        let (tables, before) = (self.input.tables(), self.roll_up_versions.len());
        self.roll_up_versions
            .retain(|&version| tables.iter().any(|it| self.input.lookup_version(&it.name, Some(version)).is_some()));
        self.roll_up_versions.len() < before
    }

    fn kept_roll_up_versions(&self) -> BTreeSet<Position> {
        let newest = |table: String| {
            let own =
                self.roll_up_versions.iter().rev().filter(move |&&version| self.has_lookup_version(&table, version));
            own.take(ROLL_UP_VERSIONS_MAX).copied()
        };
        self.input.tables().into_iter().filter(|table| table.is_lookup).flat_map(|table| newest(table.name)).collect()
    }
}
