//! Tables, their windows, and what is left of those that expired or were dropped.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_input::import::{Expiry, TableImport, WindowImport};
use xorcast_input::{self as input, Input, Rules};
use xorcast_model::Window;

use super::former::FormerWindows;
use super::sources::source_of;
use crate::state::queries::readings_range;
use crate::state::ranges::steps;
use crate::state::results::LATEST;
use crate::state::tables::TableData;
use crate::state::{Position, Source, State, Table};

const DEFAULT_WINDOW_S: u32 = 900;

impl TableData {
    /// The log learnt it with a table's first file. Every release wrote a definition's options in this one way.
    pub(super) fn learn_calendar(&mut self) {
        if self.window_s == 0 && !self.table.is_lookup {
            let option = self.table.definition.rsplit_once("window_seconds = '");
            let stated = option.and_then(|(_, rest)| rest.split_once('\'')?.0.parse().ok());
            self.window_s = stated.filter(|&seconds| seconds > 0).unwrap_or(DEFAULT_WINDOW_S);
        }
    }

    fn converted_spills(&self) -> BTreeMap<Window, input::Spills> {
        let known = self.spills.iter().flat_map(|(&window, spills)| spills.0.iter().map(move |&run| (window, run)));
        let unknown = self.windows.iter().filter(|(_, files)| files.may_spill_anywhere);
        let mut spills = BTreeMap::<_, input::Spills>::new();
        for (window, run) in known.chain(unknown.map(|(&window, _)| (window, (Window::EARLIEST, LATEST)))) {
            spills.entry(window).or_default().add_run(run);
        }
        spills
    }

    pub(super) fn first_listed_at(&self, window: Window) -> Option<Position> {
        let own = self.windows.get(&window)?.files().values().map(|listed| listed.added_at).min();
        self.late.listings(window, None, 0).map(|listed| listed.added_at).chain(own).min()
    }
}

impl State {
    pub(super) fn converted_input(&self) -> Input {
        let (mut input, pinned) = (Input::default(), self.first_pins());
        input.set_rules(Rules::V1);
        for (name, data) in &self.tables {
            let facts =
                if data.table.is_lookup { TableImport::default() } else { self.remains(name, pinned.get(name)) };
            let former = FormerWindows::new(&self.additions.gone_files, name, facts.expiries.keys().copied().collect());
            input.import(
                self.converted_table(data, facts),
                data.converted_files(&self.additions.other_names, former, self.position),
                self.position,
            );
        }
        let names = pinned.keys().chain(self.additions.dropped_sources.keys()).chain(self.recovery.lost_input.keys());
        for name in BTreeSet::from_iter(names.filter(|name| self.windowed(name).is_none())) {
            let table = input::Table { name: name.clone(), created_at: self.position, ..input::Table::default() };
            let facts = TableImport { table, is_dropped: true, ..self.remains(name, pinned.get(name)) };
            input.import(facts, std::iter::empty(), self.position);
        }
        input
    }

    pub(super) fn alterations(&self) -> impl Iterator<Item = (String, Position)> {
        let altered = self.tables.iter().filter(|(_, data)| !data.replaced_definitions.is_empty());
        altered.map(|(name, data)| (name.clone(), data.defined_at()))
    }

    pub(super) fn windowed(&self, name: &str) -> Option<&TableData> {
        self.tables.get(name).filter(|data| !data.table.is_lookup)
    }

    /// That of a dropped table is not known.
    pub(super) fn likely_window_s(&self, table: &str) -> u32 {
        self.windowed(table).map_or(DEFAULT_WINDOW_S, |data| data.window_s)
    }

    fn converted_table(&self, data: &TableData, remains: TableImport) -> TableImport {
        let (Table { name, definition, is_lookup, created_at, retention_s }, window_s) =
            (data.table.clone(), data.window_s);
        let versions =
            data.versions.iter().map(|(at, it)| (*at, (it.clone().into(), data.version_dates.get(at).copied())));
        let windows = data.windows.iter().map(|(&window, files)| {
            let facts = WindowImport {
                vouchers: data.ledger.vouchers(window),
                changed_at: files.changed_at,
                keep_from_unix_ms: files.keep_from_unix_ms,
                is_dated: files.is_dated,
                is_called_refilled: data.tombstones.has_had(window) && !data.tombstones.has(window),
            };
            (window, facts)
        });
        TableImport {
            table: input::Table {
                name,
                definition,
                is_lookup,
                created_at,
                retention_s,
                window_s,
                ..Default::default()
            },
            replaced_definitions: data.replaced_definitions.clone(),
            versions: versions.collect(),
            windows: windows.collect(),
            expired_runs: data.tombstones.runs().collect(),
            spills: data.converted_spills(),
            untraced: self.untraced(data),
            ..remains
        }
    }

    /// What goes by a table's name, and so is there even if the table is not.
    fn remains(&self, name: &str, first_pins: Option<&BTreeMap<Window, Position>>) -> TableImport {
        let mut facts = TableImport {
            expiries: self.expiries(name, first_pins.unwrap_or(&BTreeMap::new())),
            lost: self.recovery.lost_input.get(name).cloned().unwrap_or_default(),
            ..TableImport::default()
        };
        let Some(ledger) = self.windowed(name).map(|data| &data.ledger).or(self.additions.dropped_sources.get(name))
        else {
            return facts;
        };
        facts.sources = ledger.converted_sources();
        facts.withdrawn.extend(ledger.equal_files.withdrawn_before.iter().map(|&it| ((it, Default::default()), 0)));
        for (node, _) in ledger.boxes() {
            // These may have been withdrawn. As a pusher's, they are in doubt if a spool brings them, and are not refused.
            let (struck_off, id) = (self.additions.withdrawn_if_named.of_box(name, node), self.table(name));
            let id = id.map_or(0, |table| table.created_at);
            facts.withdrawn.extend(struck_off.map(|(sha256, _)| ((sha256, source_of(node, Source::INGEST)), id)));
        }
        facts
    }

    /// For each window that has gone, and of which a job or a file still knows. Its files are forgotten, so any later
    /// withdrawal from it counts against the jobs that read them.
    fn expiries(&self, name: &str, first_pins: &BTreeMap<Window, Position>) -> BTreeMap<Window, Expiry> {
        let gone_at = |at| Expiry { at: vec![at], forgotten: Some((self.position, at)), ..Expiry::default() };
        let dropped_at = self.windowed(name).map_or(self.position, |data| data.table.created_at);
        let dropped = first_pins.iter().filter(|(_, pinned_at)| **pinned_at < dropped_at);
        let mut expiries = BTreeMap::from_iter(dropped.map(|(&window, _)| (window, gone_at(dropped_at))));
        let Some(data) = self.windowed(name) else { return expiries };

        let rows = self.additions.expired_rows.get(name);
        let mut known = BTreeSet::from_iter(first_pins.keys().chain(data.windows.keys()).copied());
        known.extend(rows.into_iter().flat_map(BTreeMap::keys));
        known.retain(|&window| data.tombstones.has_had(window));
        known.extend(data.ledger.boxes().flat_map(|(_, ledger)| ledger.contents()).flat_map(|(_, it)| it.expired));
        for window in known {
            let is_whole_again = !data.tombstones.has(window) && !self.is_short_refill(name, window);
            let rows = rows.and_then(|rows| rows.get(&window).copied()).or(is_whole_again.then_some(0));
            let at = data.first_listed_at(window).unwrap_or(self.position);
            expiries.insert(window, Expiry { had_begun: true, rows, ..gone_at(at) });
        }
        expiries
    }

    /// By table of readings, the windows that jobs have read, each with the first pin.
    fn first_pins(&self) -> BTreeMap<String, BTreeMap<Window, Position>> {
        let mut pins = BTreeMap::<_, BTreeMap<_, _>>::new();
        for job in self.jobs.since(0) {
            for (table, _) in job.pin.readings() {
                let window_s = self.likely_window_s(table);
                let ranged =
                    readings_range(&job.id, &job.pin.range).into_iter().flat_map(|it| steps(it.clone(), window_s));
                let own = pins.entry(table.clone()).or_default();
                ranged.chain(job.windows.iter().copied()).for_each(|it| _ = own.entry(it).or_insert(job.pin.position));
            }
        }
        pins
    }
}
