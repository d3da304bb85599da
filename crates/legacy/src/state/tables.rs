//! Tables, with their windows and versions.

use std::collections::BTreeMap;
use std::ops::Bound;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use super::box_ledger::BoxLedger;
use super::files::WindowFiles;
use super::late_files::LateFiles;
use super::ledger::Ledger;
use super::retention::{Part, Tombstones};
use super::{
    Applied, File, PAGE_ITEMS_MAX, Position, Refusal, Rules, Source, Stamp, State, Totals, Verdict, check_name,
};

/// Past this, the windows that changed longest ago are packed. An open file takes about half a kilobyte.
const OPEN_FILES_MAX: u64 = 25_000;
/// Of which the sources are remembered.
const DROPPED_TABLES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub definition: String,
    pub is_lookup: bool,
    pub created_at: Position,
    pub retention_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowSummary {
    pub window: Window,
    pub totals: Totals,
    pub refused_files: u64,
    /// Boxes with a source whose receipts and files for this window do not agree.
    pub missing_boxes: Vec<NodeId>,
    /// When a file was last added or withdrawn.
    pub changed_at: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupVersion {
    pub loaded: Stamp,
    pub files: Vec<File>,
}

impl LookupVersion {
    pub fn has_contents_of(&self, files: &[File]) -> bool {
        self.files.iter().map(|file| file.content).eq(files.iter().map(|file| file.content))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TableData {
    pub table: Table,
    pub windows: BTreeMap<Window, WindowFiles>,
    pub late: LateFiles,
    pub versions: BTreeMap<Position, LookupVersion>,
    /// When the leader first saw each version.
    pub version_dates: BTreeMap<Position, i64>,
    pub ledger: Ledger,
    pub tombstones: Tombstones,
    /// When a window last expired, or a file was withdrawn.
    pub last_removal: Position,
    /// When a file of each window was last withdrawn. This outlives the window, as its results do.
    pub last_withdrawals: BTreeMap<Window, Position>,
    /// As its boxes read it from the definition. It is 0 until the first file.
    pub window_s: u32,
    /// These outlive their windows, so that a query learns of rows that expired under another window.
    pub spills: BTreeMap<Window, super::Spills>,
    /// By the position at which each was replaced.
    pub replaced_definitions: BTreeMap<Position, String>,
}

impl TableData {
    pub fn new(table: Table) -> Self {
        let (windows, versions, version_dates, ledger, tombstones, spills, replaced_definitions) = Default::default();
        Self {
            table,
            windows,
            late: LateFiles::default(),
            versions,
            version_dates,
            ledger,
            tombstones,
            last_removal: 0,
            last_withdrawals: BTreeMap::new(),
            window_s: 0,
            replaced_definitions,
            spills,
        }
    }

    /// Retention starts again. For a window that goes by the time, it does not start before the close.
    pub fn touch(&mut self, window: Window, window_s: u32, is_by_time: bool) -> &mut WindowFiles {
        self.window_s = window_s;
        let files = self.windows.entry(window).or_default();
        files.is_dated = false;
        if is_by_time {
            files.keep_from_unix_ms = files.keep_from_unix_ms.max(window.close_unix_ms(window_s));
        }
        files
    }

    pub fn check_sources<'a>(
        &self,
        node: NodeId,
        names: impl IntoIterator<Item = &'a String> + Clone,
    ) -> Result<(), Refusal> {
        for name in names.clone() {
            check_name("a source's name", name)?;
            if name.starts_with('.') && ![Source::SPOOL, Source::INGEST].contains(&name.as_str()) {
                return Err(Refusal::Invalid("a source's name cannot start with a dot".into()));
            }
        }
        self.ledger.of(node).unwrap_or(&BoxLedger::default()).check_room(names)
    }
}

impl State {
    pub fn table(&self, name: &str) -> Option<Table> {
        self.tables.get(name).map(|data| data.table.clone())
    }

    pub fn tables(&self) -> Vec<Table> {
        self.tables.values().map(|data| data.table.clone()).collect()
    }

    pub fn lookup_versions(&self, table: &str) -> BTreeMap<Position, LookupVersion> {
        self.tables.get(table).map(|data| data.versions.clone()).unwrap_or_default()
    }

    /// Newest first.
    pub fn windows(&self, table: &str, before: Option<Window>, limit: usize) -> Vec<WindowSummary> {
        let Some(data) = self.tables.get(table) else { return Vec::new() };
        let needs_receipts = self.needs_receipts(table);
        let summary = |(&window, files): (&Window, &WindowFiles)| WindowSummary {
            window,
            totals: files.totals,
            refused_files: data.ledger.refused_files(window).count() as u64,
            missing_boxes: data
                .ledger
                .shortfalls(window)
                .filter(|_| needs_receipts)
                .map(|it| it.0.node)
                .dedup()
                .collect(),
            changed_at: files.changed_at,
        };
        let older = data.windows.range((Bound::Unbounded, before.map_or(Bound::Unbounded, Bound::Excluded)));
        older.rev().take(limit.min(PAGE_ITEMS_MAX)).map(summary).collect()
    }

    pub fn file(&self, table: &str, window: Window, node: NodeId, name: &str) -> Option<File> {
        self.tables.get(table)?.file(window, node, name)
    }

    /// In order of box and name.
    pub fn files(&self, table: &str, window: Window, after: Option<(NodeId, String)>, limit: usize) -> Vec<File> {
        self.tables.get(table).map(|data| data.page(window, after, limit.min(PAGE_ITEMS_MAX))).unwrap_or_default()
    }

    pub(super) fn create_table(&mut self, name: String, definition: String, is_lookup: bool) -> Verdict {
        check_name("a table's name", &name)?;
        match self.tables.get(&name) {
            Some(data) if data.table.definition == definition => Ok(Applied::Unchanged),
            // The script that set up an older collector still works.
            Some(data) if data.replaced_definitions.values().contains(&definition) => Ok(Applied::Unchanged),
            Some(_) => Err(Refusal::TableExists(name)),
            None => {
                let table =
                    Table { name: name.clone(), definition, is_lookup, created_at: self.position, retention_s: None };
                let ledger = self.additions.dropped_sources.remove(&name).filter(|_| !is_lookup).unwrap_or_default();
                self.tables.insert(name, TableData { ledger, ..TableData::new(table) });
                Ok(Applied::Changed)
            }
        }
    }

    pub(super) fn drop_table(&mut self, name: String) -> Verdict {
        if let Some(job) = self.running_jobs().find(|job| job.pin.tables.contains_key(&name)) {
            return Err(Refusal::TableInUse { table: name, job: job.id.clone() });
        }
        let data = self.table_mut(&name)?;
        let (windows, versions) =
            (data.windows.keys().copied().collect(), Vec::from_iter(data.versions.keys().copied()));
        let ledger = data.ledger.clone();
        if self.follows(Rules::Third) {
            self.note_going(&name, &windows, ledger.listed());
        } else if self.follows(Rules::Second) {
            self.additions.former_files.add(ledger.listed().map(|(_, sha256, _)| sha256), self.position);
        }
        self.drop_windows(&name, &windows);
        versions.into_iter().for_each(|version| self.drop_part(&name, Part::Version(version)));
        self.additions.refilled.remove(&name);
        self.additions.expired_rows.remove(&name);
        self.additions.other_names.forget_table(&name);
        self.additions.withdrawn_if_named.forget_table(&name);
        if let Some(data) = self.tables.remove(&name).filter(|_| self.follows(Rules::Second)) {
            self.note_stranded(data.table.created_at);
            self.remember_dropped(data);
        }
        self.marks.tables.remove(&name);
        Ok(Applied::Changed)
    }

    /// A table of the same name may follow.
    fn remember_dropped(&mut self, TableData { table, ledger, .. }: TableData) {
        let sources = ledger.successor(&self.additions.departed, self.rules());
        let dropped = &mut self.additions.dropped_sources;
        if sources.has_sources() || !sources.equal_files.is_empty() {
            (DROPPED_TABLES_MAX - 1..dropped.len()).for_each(|_| _ = dropped.pop_first());
            dropped.insert(table.name, sources);
        }
    }

    pub(super) fn load_lookup(&mut self, table: &str, files: Vec<File>, loaded: Stamp) -> Verdict {
        let (position, follows_second) = (self.position, self.follows(Rules::Second));
        let data = self.table_mut(table)?;
        if !data.table.is_lookup {
            return Err(Refusal::NotLookup(table.to_owned()));
        }
        let stored = |files: &[File]| Vec::from_iter(files.iter().flat_map(|it| &it.objects).map(|it| it.digest));
        let is_current = |(&version, current): (&Position, &LookupVersion)| {
            // The same files may have a column that the table has gained since.
            let has_more = follows_second && version < data.defined_at() && stored(&current.files) != stored(&files);
            current.has_contents_of(&files) && !has_more
        };
        if data.versions.last_key_value().is_some_and(is_current) {
            return Ok(Applied::Unchanged);
        }
        data.versions.insert(position, LookupVersion { loaded, files: files.clone() });
        self.objects.list(files.iter().flat_map(|file| &file.objects));
        Ok(Applied::Changed)
    }

    pub(super) fn restore_lookup(&mut self, table: &str, version: Position, files: Vec<File>) -> Verdict {
        self.condemned.check(files.iter().flat_map(|file| &file.objects))?;
        let loaded = self.table_mut(table)?.versions.get_mut(&version).filter(|loaded| loaded.has_contents_of(&files));
        let lost = std::mem::replace(&mut loaded.ok_or(Refusal::ObjectMoved)?.files, files.clone());
        self.objects.list(files.iter().flat_map(|file| &file.objects));
        self.objects.unlist(lost.iter().flat_map(|file| &file.objects));
        Ok(Applied::Changed)
    }

    pub(super) fn pack_idle_windows(&mut self) {
        let windows = self.tables.values_mut().flat_map(|data| data.windows.values_mut());
        let mut open: Vec<_> = windows.filter(|files| files.is_open()).collect();
        if open.iter().map(|files| files.files().len() as u64).sum::<u64>() <= OPEN_FILES_MAX {
            return;
        }
        open.sort_by_key(|files| std::cmp::Reverse(files.opened_at));
        let mut newer_files = 0;
        for files in open {
            if newer_files > OPEN_FILES_MAX {
                files.pack();
            }
            newer_files += if files.is_open() { files.files().len() as u64 } else { 0 };
        }
    }

    pub(super) fn table_mut(&mut self, name: &str) -> Result<&mut TableData, Refusal> {
        self.tables.get_mut(name).ok_or_else(|| Refusal::NoTable(name.to_owned()))
    }

    pub(super) fn windowed_mut(&mut self, name: &str) -> Result<&mut TableData, Refusal> {
        let data = self.table_mut(name)?;
        if data.table.is_lookup { Err(Refusal::IsLookup(name.to_owned())) } else { Ok(data) }
    }
}
