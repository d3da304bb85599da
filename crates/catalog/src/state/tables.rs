//! Tables, with their windows and versions.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use super::files::{Listed, WindowFiles};
use super::{
    Applied, Feed, File, PAGE_ITEMS_MAX, Position, Refusal, Stamp, State, Totals, Verdict, changed, check_name,
};

/// Past this, the windows that changed longest ago are packed. An open file takes about half a kilobyte.
const OPEN_FILES_MAX: u64 = 25_000;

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
    /// Boxes that feed the table and have not marked this window's end, or have a gap in it.
    pub missing_boxes: Vec<NodeId>,
    pub newest_unix_ms: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupVersion {
    pub loaded: Stamp,
    pub files: Vec<File>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TableData {
    pub table: Table,
    pub windows: BTreeMap<Window, WindowFiles>,
    pub versions: BTreeMap<Position, LookupVersion>,
    pub feeds: BTreeMap<NodeId, Feed>,
    /// The span of the windows that expired while boxes fed the table.
    expired: Option<RangeInclusive<Window>>,
}

impl TableData {
    pub fn has_expired(&self, window: Window) -> bool {
        self.expired.as_ref().is_some_and(|expired| expired.contains(&window))
    }

    /// Every box has long since marked an expired window, so a straggler that reopens it would pass for all of it.
    pub fn window_mut(&mut self, window: Window, node: NodeId, unix_ms: i64) -> &mut WindowFiles {
        let has_expired = self.has_expired(window);
        self.windows.entry(window).or_insert_with(|| {
            let mut files = WindowFiles::new(unix_ms);
            if has_expired {
                files.refused.insert((node, String::new()), "the window's earlier files have expired".into());
            }
            files
        })
    }
}

/// A window or a lookup version.
enum Part {
    Window(Window),
    Version(Position),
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
        let summary = |(&window, files): (&Window, &WindowFiles)| WindowSummary {
            window,
            totals: files.totals,
            refused_files: files.refused.len() as u64,
            missing_boxes: self.missing_boxes(table, window).into_iter().collect(),
            newest_unix_ms: files.newest_unix_ms,
        };
        let older = data.windows.range((Bound::Unbounded, before.map_or(Bound::Unbounded, Bound::Excluded)));
        older.rev().take(limit.min(PAGE_ITEMS_MAX)).map(summary).collect()
    }

    pub fn file(&self, table: &str, window: Window, node: NodeId, name: &str) -> Option<File> {
        let files = self.tables.get(table)?.windows.get(&window)?.files();
        files.get(&(node, name.to_owned())).map(|listed| listed.file.clone())
    }

    /// In order of box and name.
    pub fn files(&self, table: &str, window: Window, after: Option<(NodeId, String)>, limit: usize) -> Vec<File> {
        let Some(files) = self.tables.get(table).and_then(|data| data.windows.get(&window)) else { return Vec::new() };
        let files = files.files();
        let later = files.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.take(limit.min(PAGE_ITEMS_MAX)).map(|(_, listed)| listed.file.clone()).collect()
    }

    /// Whether `Command::Expire` would drop anything.
    pub fn has_expired_input(&self, now_unix_ms: i64, default_retention_s: u64) -> bool {
        !self.expired(now_unix_ms, default_retention_s).is_empty()
    }

    pub(super) fn create_table(&mut self, name: String, definition: String, is_lookup: bool) -> Verdict {
        check_name("a table's name", &name)?;
        match self.tables.get(&name) {
            Some(data) if data.table.definition == definition => Ok(Applied::Unchanged),
            Some(_) => Err(Refusal::TableExists(name)),
            None => {
                let table =
                    Table { name: name.clone(), definition, is_lookup, created_at: self.position, retention_s: None };
                let (windows, versions, feeds) = Default::default();
                self.tables.insert(name, TableData { table, windows, versions, feeds, expired: None });
                Ok(Applied::Changed)
            }
        }
    }

    pub(super) fn drop_table(&mut self, name: String) -> Verdict {
        if let Some(job) = self.running_jobs().find(|job| job.pin.tables.contains_key(&name)) {
            return Err(Refusal::TableInUse { table: name, job: job.id.clone() });
        }
        let data = self.table_mut(&name)?;
        let windows = data.windows.keys().copied().map(Part::Window);
        for part in windows.chain(data.versions.keys().copied().map(Part::Version)).collect::<Vec<_>>() {
            self.drop_part(&name, part);
        }
        self.tables.remove(&name);
        self.continuities.of_feeds.remove(&name);
        self.continuities.excused.remove(&name);
        Ok(Applied::Changed)
    }

    pub(super) fn add_file(&mut self, table: &str, window: Window, file: File, unix_ms: i64) -> Verdict {
        check_name("a file's name", &file.name)?;
        let position = self.position;
        let files = self.windowed_mut(table)?.window_mut(window, file.node, unix_ms);
        let key = (file.node, file.name.clone());
        let verdict = match files.open(position).get(&key) {
            Some(listed) if listed.file.content == file.content => Ok(Applied::Unchanged),
            Some(_) => Err(Refusal::FileDiffers { node: file.node, window, name: file.name }),
            None => {
                files.totals.add(&file);
                files.refused.remove(&key);
                files.newest_unix_ms = files.newest_unix_ms.max(unix_ms);
                files.open(position).insert(key, Listed { added_at: position, file: file.clone() });
                self.objects.list(&file.objects);
                Ok(Applied::Changed)
            }
        };
        self.pack_idle_windows();
        verdict
    }

    pub(super) fn load_lookup(&mut self, table: &str, files: Vec<File>, loaded: Stamp) -> Verdict {
        let position = self.position;
        let data = self.table_mut(table)?;
        if !data.table.is_lookup {
            return Err(Refusal::NotLookup(table.to_owned()));
        }
        let contents = |files: &[File]| files.iter().map(|file| file.content).collect::<Vec<_>>();
        if data.versions.values().next_back().is_some_and(|current| contents(&current.files) == contents(&files)) {
            return Ok(Applied::Unchanged);
        }
        data.versions.insert(position, LookupVersion { loaded, files: files.clone() });
        self.objects.list(files.iter().flat_map(|file| &file.objects));
        Ok(Applied::Changed)
    }

    pub(super) fn expire(&mut self, now_unix_ms: i64, default_retention_s: u64) -> Verdict {
        let expired = self.expired(now_unix_ms, default_retention_s);
        let verdict = changed(!expired.is_empty());
        for (table, part) in expired {
            self.drop_part(&table, part);
        }
        verdict
    }

    fn expired(&self, now_unix_ms: i64, default_retention_s: u64) -> Vec<(String, Part)> {
        let mut expired = Vec::new();
        for (name, data) in &self.tables {
            let retention_ms = data.table.retention_s.unwrap_or(default_retention_s).saturating_mul(1000);
            let cutoff_unix_ms = now_unix_ms.saturating_sub_unsigned(retention_ms);
            let readers = || self.running_jobs().filter(|job| job.pin.tables.contains_key(name));
            for (window, files) in &data.windows {
                if files.newest_unix_ms < cutoff_unix_ms && !readers().any(|job| job.windows.contains(window)) {
                    expired.push((name.clone(), Part::Window(*window)));
                }
            }
            for (&version, (&next, successor)) in data.versions.keys().zip(data.versions.iter().skip(1)) {
                let is_read = readers().any(|job| (version..next).contains(&job.pin.position));
                if successor.loaded.unix_ms < cutoff_unix_ms && !is_read {
                    expired.push((name.clone(), Part::Version(version)));
                }
            }
        }
        expired
    }

    fn drop_part(&mut self, table: &str, part: Part) {
        let Some(data) = self.tables.get_mut(table) else { return };
        match part {
            Part::Window(window) => {
                if !data.feeds.is_empty() {
                    let (first, last) = data.expired.take().map_or((window, window), RangeInclusive::into_inner);
                    data.expired = Some(first.min(window)..=last.max(window));
                }
                if let Some(files) = data.windows.remove(&window) {
                    self.objects.unlist(files.files().values().flat_map(|listed| &listed.file.objects));
                }
                let oldest = data.windows.keys().next().map_or(window, |&oldest| oldest.min(window));
                for continuity in self.continuities.of_feeds.get_mut(table).into_iter().flat_map(BTreeMap::values_mut) {
                    continuity.forget_before(oldest.start_unix_s);
                }
            }
            Part::Version(version) => {
                if let Some(loaded) = data.versions.remove(&version) {
                    self.objects.unlist(loaded.files.iter().flat_map(|file| &file.objects));
                }
            }
        }
    }

    pub(super) fn pack_idle_windows(&mut self) {
        let windows = self.tables.values_mut().flat_map(|data| data.windows.values_mut());
        let mut open: Vec<_> = windows.filter(|files| files.is_open()).collect();
        open.sort_by_key(|files| std::cmp::Reverse(files.opened_at));
        let mut newer_files = 0;
        for files in open {
            if newer_files > OPEN_FILES_MAX {
                files.pack();
            }
            newer_files += files.totals.files;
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
