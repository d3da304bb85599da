//! The versions of lookup tables. Each goes by the position at which it was loaded.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::recovery::check_seen;
use crate::table::TableData;
use crate::{File, Input, Position, Refusal, Rule, Rules, Stamp, Verdict, changed};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct LookupVersion {
    #[n(0)]
    pub loaded: Stamp,
    #[n(1)]
    pub files: Vec<File>,
    /// The bad rows of its files. Version 1 does not say.
    #[n(2)]
    pub set_aside_rows: Option<u64>,
}

impl LookupVersion {
    pub fn has_contents_of(&self, files: &[File]) -> bool {
        self.files.iter().map(|file| file.content).eq(files.iter().map(|file| file.content))
    }
}

impl Input {
    pub fn lookup_versions(&self, table: &str) -> BTreeMap<Position, LookupVersion> {
        self.data(table).iter().flat_map(|data| &data.versions).map(|(&at, it)| (at, it.loaded.clone())).collect()
    }

    /// That version, or else the current one.
    pub fn lookup_version(&self, table: &str, version: Option<Position>) -> Option<(Position, &LookupVersion)> {
        let versions = &self.data(table)?.versions;
        let version = version.or(versions.get_max().map(|&(at, _)| at))?;
        Some((version, &versions.get(&version)?.loaded))
    }
}

impl TableData {
    pub fn load_lookup(&mut self, new: LookupVersion, seen: Position, rules: Rules, now: Position) -> Verdict {
        check_seen(seen, self.defined_at(), now)?;
        if !self.table.is_lookup {
            return Err(Refusal::NotLookup(self.table.name.clone()));
        }
        let files = &new.files;
        let stored = |files: &[File]| Vec::from_iter(files.iter().flat_map(|it| &it.objects).map(|it| it.digest));
        let is_current = self.versions.get_max().is_some_and(|(version, current)| {
            // The same files may have a column that the table has gained since, or other values in their folders' names.
            let is_moved =
                rules.has(Rule::KnownResends) && current.loaded.files.iter().map(folders).ne(files.iter().map(folders));
            let has_more = (*version < self.defined_at() || is_moved) && stored(&current.loaded.files) != stored(files);
            current.loaded.has_contents_of(files) && !has_more
        });
        if !is_current {
            self.versions.entry(now).or_default().loaded = new;
        }
        changed(!is_current)
    }

    pub fn restore_lookup(&mut self, version: Position, files: Vec<File>) -> Verdict {
        let lost = self.versions.get_mut(&version).filter(|it| it.loaded.has_contents_of(&files));
        lost.ok_or(Refusal::ObjectMoved)?.loaded.files = files;
        changed(true)
    }
}

fn folders(file: &File) -> Option<&str> {
    file.name.rsplit_once('/').map(|(folders, _)| folders)
}
