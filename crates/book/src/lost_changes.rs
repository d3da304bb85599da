//! Lookup versions and schedules that a lost history has, or may have, replaced. No result is final with the old ones.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{self as input, POSITION_BITS, Position, Rule, TableId};
use xorcast_model::engine::LATEST_PREFIX;
use xorcast_model::{Digest, Window, cbor};

use crate::changes::Review;
use crate::command::Verdict;
use crate::lost_input::OutdatedResults;
use crate::ranges::{Extent, LATEST};
use crate::{Command, Job, Rank, ScheduleChange, State, window_after};

/// An operator's last word on a lookup table or a schedule, as boxes keep it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct LastChange {
    #[n(0)]
    name: String,
    #[n(1)]
    said: Said,
    #[n(2)]
    to: Target,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
enum Target {
    /// Only the digest of its contents. The version's packs may be gone, and its list of them may be large.
    #[n(0)]
    Lookup(#[n(0)] Digest),
    #[n(1)]
    Schedule(#[n(0)] Box<ScheduleWord>),
}

/// A setting or a removal. A recovery repeats either, whether or not its log has the schedule.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
struct ScheduleWord {
    #[n(0)]
    change: ScheduleChange,
    /// The schedule's, after a setting.
    #[n(1)]
    rank: Option<Rank>,
    /// Those that it was written for. Others of the same names will not do.
    #[n(2)]
    tables: BTreeMap<String, TableId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct Said {
    #[n(0)]
    at: Position,
    #[n(1)]
    unix_ms: i64,
}

/// Two histories may have run side by side. Their order is known only if position and clock agree.
impl PartialOrd for Said {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let (by_position, by_clock) = (self.at.cmp(&other.at), self.unix_ms.cmp(&other.unix_ms));
        let is_known = self.at >> POSITION_BITS != other.at >> POSITION_BITS || by_position != by_clock.reverse();
        (is_known || self == other).then(|| by_position.then(by_clock))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct LastChanges {
    /// With the time from which the present version is in doubt.
    #[n(0)]
    lookups: BTreeMap<String, (Said, Option<Window>)>,
    #[n(1)]
    schedules: BTreeMap<String, Said>,
    /// Schedules whose last change this log lacks, with that change if it is known to be the last.
    #[n(2)]
    outdated: BTreeMap<String, Option<ScheduleWord>>,
    /// Those that were asked for in a lost history.
    #[n(3)]
    backfills: BTreeSet<(String, Window, Window)>,
    /// By schedule, those that no input of this log has outdated yet.
    #[n(4)]
    pub outdated_results: BTreeMap<String, OutdatedResults>,
    /// When a recovery last repeated a change of each schedule, and whether its log had had that.
    #[n(5)]
    repeated: Option<BTreeMap<String, (Position, bool)>>,
}

impl LastChange {
    pub(crate) fn subject_and_position(&self) -> (Digest, Position) {
        (Digest::of(&cbor::encode(&(&self.name, matches!(self.to, Target::Lookup(_))))), self.said.at)
    }
}

impl State {
    /// Whether the schedule was changed in a lost history, and that change does not fit this one.
    pub fn is_schedule_outdated(&self, name: &str) -> bool {
        self.last_changes.as_ref().is_some_and(|it| it.outdated.contains_key(name))
    }

    /// Leaves aside what the last forced recovery has made or removed.
    pub(crate) fn had_schedule_at_recovery(&self, name: &str) -> bool {
        match self.last_changes.as_ref().and_then(|it| it.repeated.as_ref()?.get(name)) {
            Some(&(at, was_known)) if !input::was_recovered_between(at, self.position) => was_known,
            _ => self.schedules.contains_key(name),
        }
    }

    /// One that the schedule was last set on in a lost history. This one may have another of that name.
    pub(crate) fn lost_table_of(&self, schedule: &str) -> Option<&String> {
        let word = self.last_changes.as_ref()?.outdated.get(schedule)?.as_ref()?;
        word.tables.iter().find(|&(table, &id)| self.input.table_id(table) != Some(id)).map(|(table, _)| table)
    }

    /// Those that a lost history had, and that cannot be set in this one.
    pub(crate) fn lost_schedules(&self) -> impl Iterator<Item = (&String, Window)> {
        let outdated = self.last_changes.iter().flat_map(|it| &it.outdated);
        outdated.filter(|(name, _)| !self.schedules.contains_key(*name)).map(|(name, word)| match word {
            Some(ScheduleWord { change: ScheduleChange::Set { schedule, .. }, .. }) => (name, schedule.from),
            _ => (name, Window { start_unix_s: 0 }),
        })
    }

    /// Whether a lookup table that was in doubt for this job still is.
    pub fn has_doubted_lookup(&self, job: &Job) -> bool {
        let is_doubted = |table| self.last_changes.as_ref().and_then(|it| it.lookups.get(table)?.1).is_some();
        job.pin.gaps.doubted_tables.iter().flatten().any(is_doubted)
    }

    pub(crate) fn doubted_lookup_names(&self) -> impl Iterator<Item = &String> {
        let doubted = self.last_changes.iter().flat_map(|it| &it.lookups).filter(|(_, it)| it.1.is_some());
        doubted.map(|(name, _)| name).filter(|name| self.input.lookup_version(name, None).is_some())
    }

    /// Whether a schedule was last set on another table of this name.
    pub(crate) fn was_replaced_in_lost_history(&self, table: &str) -> bool {
        let words = self.last_changes.iter().flat_map(|it| it.outdated.values().flatten());
        words.filter_map(|word| word.tables.get(table)).any(|&id| self.input.table_id(table) < Some(id))
    }

    /// Those among the tables that a job over these windows cannot be final with.
    pub(crate) fn doubted_lookups(&self, tables: &BTreeSet<String>, extent: Extent) -> BTreeSet<String> {
        let Some(LastChanges { lookups, .. }) = &self.last_changes else { return BTreeSet::new() };
        let end = || {
            let window_s = tables.iter().map(|it| self.input.window_s(it)).fold(1, u32::max);
            let last = extent.windows.last().map(|&it| window_after(it, window_s.into()));
            let end = last.max(extent.range.map(|it| it.end));
            // Whatever names no time is about the present.
            end.filter(|_| !tables.iter().any(|it| it.starts_with(LATEST_PREFIX))).unwrap_or(LATEST)
        };
        let is_doubted = |table: &&String| {
            lookups.get(*table).and_then(|it| it.1).is_some_and(|from| end() > from)
                && self.input.lookup_version(table, None).is_some()
        };
        tables.iter().filter(is_doubted).cloned().collect()
    }

    /// For a command that has been applied.
    pub(crate) fn last_change_after(&self, command: &Command) -> Option<LastChange> {
        let known = self.last_changes.as_ref()?;
        let (name, at, by, to) = match command {
            Command::Input(input::Command::LoadLookup { table, by, .. }) => {
                (table, known.lookups.get(table)?.0.at, by, Target::Lookup(self.lookup_digest(table)?))
            }
            Command::Schedules(
                change @ (ScheduleChange::Set { name, by, .. } | ScheduleChange::Remove { name, by }),
            ) => {
                // A retry may come after another change, which has a caution of its own.
                let said = known.schedules.get(name).filter(|it| it.unix_ms == by.unix_ms)?;
                let set = self.schedules.get(name);
                let tables = set.iter().flat_map(|it| &it.schedule.tables);
                let tables = tables.filter_map(|it| Some((it.clone(), self.input.table_id(it)?))).collect();
                let word = ScheduleWord { change: change.clone(), rank: set.map(|it| it.rank), tables };
                (name, said.at, by, Target::Schedule(word.into()))
            }
            _ => return None,
        };
        Some(LastChange { name: name.clone(), said: Said { at, unix_ms: by.unix_ms }, to })
    }

    fn lookup_digest(&self, table: &str) -> Option<Digest> {
        let objects = self.input.lookup_version(table, None)?.1.files.iter().flat_map(|file| &file.objects);
        Some(Digest::of(&cbor::encode(&Vec::from_iter(objects.map(|it| it.digest)))))
    }

    /// An operator has loaded the table, be it with the same files, or has called its version right.
    pub(crate) fn confirm_lookup(&mut self, table: &str, unix_ms: i64) {
        if self.rules().has(Rule::KeptCautions) {
            self.judge_lookup(table, Said { at: self.position, unix_ms }, None);
        }
    }

    /// A former grid may have loaded other versions after this time. Cluster version 2 doubts no more than that.
    pub(crate) fn doubt_lookups_from(&mut self, time: Window) {
        for table in self.input.tables().into_iter().filter(|it| it.is_lookup) {
            let from = &mut self.last_changes.get_or_insert_default().lookups.entry(table.name).or_default().1;
            *from = Some(from.map_or(time, |earlier| earlier.min(time)));
        }
    }

    fn judge_lookup(&mut self, table: &str, said: Said, doubted_from: Option<Window>) {
        let before = self.last_changes.get_or_insert_default().lookups.insert(table.to_owned(), (said, doubted_from));
        if before.and_then(|it| it.1) != doubted_from {
            self.reconsider_provisional_results(|tables| tables.contains(table));
        }
    }

    /// Whatever an operator sets or removes now overrules all that may yet be handed in.
    pub(crate) fn change_schedules_for_good(&mut self, change: ScheduleChange) -> Verdict {
        let word = match &change {
            ScheduleChange::Set { name, by, .. } | ScheduleChange::Remove { name, by }
                if self.rules().has(Rule::KeptCautions) =>
            {
                Some((name.clone(), Said { at: self.position, unix_ms: by.unix_ms }))
            }
            _ => None,
        };
        let applied = self.change_schedules(change, None)?;
        if let Some((name, said)) = word {
            let known = self.last_changes.get_or_insert_default();
            if known.outdated.remove(&name).is_some() {
                self.plans_changed_at = self.position;
            }
            known.schedules.insert(name, said);
        }
        Ok(applied)
    }

    /// They come in any order.
    pub(crate) fn recall_change(&mut self, LastChange { name, said, to }: LastChange) {
        let contents = self.lookup_digest(&name);
        let known = self.last_changes.get_or_insert_default();
        match to {
            Target::Lookup(digest) => {
                let own = known.lookups.get(&name).map(|it| it.0).unwrap_or_default();
                let doubted_from = (contents != Some(digest)).then_some(Window::EARLIEST);
                match said.partial_cmp(&own) {
                    Some(Ordering::Greater) => self.judge_lookup(&name, said, doubted_from),
                    None if doubted_from.is_some() => self.judge_lookup(&name, own, doubted_from),
                    _ => {}
                }
            }
            Target::Schedule(word) => {
                let own = known.schedules.entry(name.clone()).or_default();
                match said.partial_cmp(own) {
                    Some(Ordering::Greater) => {
                        *own = said;
                        known.outdated.insert(name, Some(*word));
                    }
                    None if word.rank.is_some() || self.schedules.contains_key(&name) => {
                        known.outdated.insert(name, None);
                    }
                    _ => {}
                }
                // One may fit only after another.
                while self.repeat_a_lost_change() {}
            }
        }
    }

    pub(crate) fn recall_backfill(&mut self, (name, first, last): (String, Window, Window)) {
        self.last_changes.get_or_insert_default().backfills.insert((name.clone(), first, last));
        let Some(series) = self.series.get(&name) else { return };
        let lost = series.slots_in(first..window_after(last, 1)).filter(|(_, slot)| slot.lost_revision > 0);
        let windows = BTreeSet::from_iter(lost.map(|(window, _)| window));
        let touched = series.tables.iter().map(|table| (table.clone(), windows.clone())).collect();
        self.note_touched(touched, Review::All);
        self.plans_changed_at = self.position;
    }

    /// Whether a lost job may have replaced this one by another query. It is then void, and its backfill is owed again.
    pub(crate) fn has_lost_backfill(&self, job: &Job) -> bool {
        job.slot().zip(self.last_changes.as_ref()).is_some_and(|((name, window), known)| {
            known.backfills.iter().any(|(of, first, last)| of == name && (first..=last).contains(&&window))
                && self.has_lost_revision_after(job)
        })
    }

    /// Just after the last job that the lost one had followed.
    pub(crate) fn lost_backfill_at(&self, name: &str, window: Window) -> Option<Position> {
        self.slot(name, window).filter(|slot| slot.lost_revision > 0)?;
        self.result(name, window).filter(|result| self.has_lost_backfill(result))?;
        self.revisions(name, window).filter(|job| self.has_lost_backfill(job)).map(|job| job.pin.position + 1).max()
    }

    fn repeat_a_lost_change(&mut self) -> bool {
        let outdated = self.last_changes.get_or_insert_default().outdated.clone();
        outdated.into_iter().filter_map(|(name, word)| Some((name, word?))).any(|(name, word)| {
            let ScheduleWord { mut change, rank, .. } = word;
            if let (ScheduleChange::Set { schedule, .. }, Some(of)) = (&mut change, self.schedules.get(&name)) {
                schedule.keep_s = schedule.keep_s.zip(of.schedule.keep_s).map(|(lost, own)| lost.max(own));
            }
            if let ScheduleChange::Set { by, .. } | ScheduleChange::Remove { by, .. } = &mut change {
                *by = crate::recovery::recovery_stamp(by.unix_ms);
            }
            let was_known = self.had_schedule_at_recovery(&name);
            if self.lost_table_of(&name).is_some() || self.change_schedules(change, rank).is_err() {
                return false;
            }
            let known = self.last_changes.get_or_insert_default();
            known.outdated.remove(&name);
            known.repeated.get_or_insert_default().insert(name, (self.position, was_known));
            true
        })
    }
}
