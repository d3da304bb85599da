//! After a restore or a forced recovery, the log cannot know what it has lost of a table: files, withdrawals, a definition,
//! or the SQL of a schedule over it. So until an operator confirms it, nothing that reads the table is final or current, and
//! neither its input nor its results expire.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use xorcast_input::{Intake, Position, Route, Rule};
use xorcast_model::Window;

use crate::ranges::{ALL_TIME, Extent};
use crate::result_tables::results_table;
use crate::{Job, Refusal, State, schedule_behind};

/// By name, so that a table which is made again stays among them.
pub(crate) type UnconfirmedTables = BTreeMap<String, Unconfirmed>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub struct Unconfirmed {
    #[n(0)]
    since: Position,
    /// Its files may be meant for two definitions, and nothing in them says for which.
    #[n(1)]
    pub holds_spools: bool,
    /// The first and the last window that got files between the loss and an alteration.
    #[n(2)]
    pub read_before_alteration: Option<(Window, Window)>,
}

impl State {
    /// With the lookup tables of which boxes know a later version.
    pub fn unconfirmed_tables(&self) -> BTreeMap<String, Unconfirmed> {
        let lookups = self.doubted_lookup_names().map(|name| (name.clone(), Unconfirmed::default()));
        let own = self.unconfirmed.iter().flatten();
        let own = own.map(|(name, it)| (name.clone(), Unconfirmed { holds_spools: self.holds_spools(name), ..*it }));
        lookups.chain(own).collect()
    }

    /// Those among these tables, or behind them if they are results.
    pub fn unconfirmed_behind<'a>(&self, tables: impl IntoIterator<Item = &'a String>) -> BTreeSet<String> {
        let Some(unconfirmed) = &self.unconfirmed else { return BTreeSet::new() };
        self.tables_behind(tables).into_iter().filter(|table| unconfirmed.contains_key(table)).collect()
    }

    pub(crate) fn tables_behind<'a>(&self, tables: impl IntoIterator<Item = &'a String>) -> BTreeSet<String> {
        let (mut ahead, mut seen) = (Vec::from_iter(tables.into_iter().cloned()), BTreeSet::new());
        while let Some(table) = ahead.pop() {
            let series = schedule_behind(&table).and_then(|name| self.series.get(name));
            if seen.insert(table) {
                ahead.extend(series.into_iter().flat_map(|it| it.tables.iter().cloned()));
            }
        }
        seen
    }

    /// Those that a job over these windows cannot be final with.
    pub(crate) fn doubted_tables(&self, tables: &BTreeSet<String>, extent: Extent) -> Option<BTreeSet<String>> {
        Some(&self.unconfirmed_behind(tables) | &self.doubted_lookups(tables, extent)).filter(|it| !it.is_empty())
    }

    /// Whether what the job read may not be what its windows had last, and it does not say so itself.
    pub(crate) fn awaits_confirmation(&self, job: &Job) -> bool {
        job.pin.gaps.doubted_tables.is_none() && !self.unconfirmed_behind(job.pin.tables.keys()).is_empty()
    }

    /// Whether a lost history may have lifted the schedule's limit on what it keeps. One whose tables have gone waits for
    /// all that are unconfirmed.
    pub(crate) fn is_keep_unconfirmed(&self, schedule: &str) -> bool {
        let Some(unconfirmed) = &self.unconfirmed else { return false };
        let behind = self.tables_behind([&results_table(schedule)]);
        behind.iter().any(|it| unconfirmed.contains_key(it))
            || behind.iter().all(|it| self.input.table_id(it).is_none())
    }

    /// Those whose input does not expire, and whose withdrawals no push undoes.
    pub(crate) fn strictly_unconfirmed_tables(&self) -> impl Iterator<Item = &String> {
        self.unconfirmed.iter().flat_map(|it| it.keys()).filter(|_| self.rules().has(Rule::OrderedRecovery))
    }

    pub fn holds_spools(&self, table: &str) -> bool {
        let own = self.unconfirmed.as_ref().and_then(|it| it.get(table));
        own.is_some_and(|it| it.holds_spools || self.was_replaced_in_lost_history(table))
    }

    /// A spool that is refused so asks how the table stands, and learns that it must wait.
    pub(crate) fn check_is_not_held(&self, table: &str, intake: &Intake) -> Result<(), Refusal> {
        let is_spooled = match intake {
            Intake::Deliver(delivery) => delivery.route == Route::Spooled && delivery.word.is_none(),
            Intake::Receipt { is_pushed, .. } => !is_pushed,
            Intake::ShortReceipt { receipt, .. } => return self.check_is_not_held(table, receipt),
            _ => false,
        };
        if is_spooled && self.holds_spools(table) { Err(Refusal::Swept) } else { Ok(()) }
    }

    pub(crate) fn doubt_all_tables(&mut self) {
        self.input.tables().into_iter().for_each(|table| self.doubt_table(&table.name));
    }

    pub(crate) fn doubt_table(&mut self, table: &str) {
        if self.rules().has(Rule::ConfirmedTables) {
            let new = Unconfirmed { since: self.position, ..Unconfirmed::default() };
            self.unconfirmed.get_or_insert_default().entry(table.to_owned()).or_insert(new);
            self.plans_changed_at = self.position;
            self.begin_retelling(&[table.to_owned()].into());
        }
    }

    /// An operator has altered the table, or a box has handed in that a lost history did.
    pub(crate) fn hold_spools_if_unconfirmed(&mut self, table: &str) {
        let Some(own) = self.unconfirmed.as_mut().and_then(|it| it.get_mut(table)) else { return };
        // A withdrawal changes a window too, and reads no file.
        let fed_at = |window| match self.input.rules().has(Rule::OrderedRecovery) {
            true => self.input.grew_at(table, window),
            false => self.input.window(table, window).changed_at,
        };
        let fed = BTreeSet::from_iter(self.input.kept_windows(table, ALL_TIME).filter(|&it| fed_at(it) > own.since));
        own.holds_spools = true;
        own.read_before_alteration = fed.first().copied().zip(fed.last().copied());
    }

    pub(crate) fn confirm_all_tables(&mut self, unix_ms: i64) -> Result<(), Refusal> {
        let tables = self.unconfirmed_tables();
        if let Some((table, (first, last))) =
            tables.iter().find_map(|(name, it)| Some((name, it.read_before_alteration?)))
        {
            return Err(Refusal::Invalid(format!(
                "table {table:?} was altered after windows {first} to {last} had got files again, which keep the way in \
                 which they were read. Withdraw any that were made for the new definition. Then run `xorcast confirm \
                 --table {table}` first"
            )));
        }
        self.confirm_tables(tables.keys(), unix_ms);
        Ok(())
    }

    pub(crate) fn confirm_table(&mut self, table: &String, unix_ms: i64) -> Result<(), Refusal> {
        if self.input.table(table).is_none() && !self.unconfirmed_tables().contains_key(table) {
            return Err(Refusal::NoTable(table.clone()));
        }
        self.confirm_tables([table], unix_ms);
        Ok(())
    }

    fn confirm_tables<'a>(&mut self, tables: impl IntoIterator<Item = &'a String>, unix_ms: i64) {
        let mut confirmed = BTreeSet::new();
        for table in tables {
            confirmed.extend(self.unconfirmed.as_mut().and_then(|it| it.remove_entry(table)).map(|it| it.0));
            if self.doubted_lookup_names().any(|it| it == table) {
                self.confirm_lookup(table, unix_ms);
            }
        }
        self.unconfirmed.take_if(|it| it.is_empty());
        if !confirmed.is_empty() {
            self.reconsider_provisional_results(|_| true);
            self.begin_retelling(&confirmed);
            self.resume_retelling();
        }
    }

    /// The scheduler then looks at them again.
    pub(crate) fn reconsider_provisional_results(&mut self, is_meant: impl Fn(&BTreeSet<String>) -> bool) {
        self.plans_changed_at = self.position;
        for (name, series) in self.series.clone().iter().filter(|(_, series)| is_meant(&series.tables)) {
            let slots = series.slots_in(ALL_TIME);
            for (window, _) in slots.filter(|(_, slot)| slot.result.as_ref().is_some_and(|it| it.is_provisional)) {
                self.series_mut(name).slot_mut(window);
            }
        }
    }
}
