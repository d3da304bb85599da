//! A box's sources: which of them owe receipts, and what each still owes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use super::box_ledger::BoxLedger;
use super::content::SourceIndex;
use super::{Refusal, Rules, Shortfall, Source};

const SOURCES_PER_BOX_MAX: usize = 256;
pub(super) const AWAITED_NAMES_MAX: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceRecord {
    pub name: String,
    pub(super) standing: Standing,
    pub receipts: Option<(Window, Window)>,
    pub(super) has_held_files: bool,
    /// Its own files, withdrawn or not. A push of a file that a spool accounts for does not make the box a second source.
    pub files: u64,
    /// An operator has given up its receipts for earlier windows.
    pub excused_before: Window,
    pub accounts: BTreeMap<Window, Account>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Standing {
    /// The box has not said whether it has a folder.
    Presumed,
    Feeding,
    Stopped,
    /// On an operator's word: a pusher counts even before its first file, and a folder is no archive.
    Announced,
    /// An operator has stopped it, and so given up what it still owed of the windows before this one.
    Retired {
        owed_before: Window,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Account {
    pub has_receipt: bool,
    /// An operator has stood in for the receipt.
    pub is_excused: bool,
    pub has_excused_files: bool,
    /// Each with its name or, if a pusher has named twins, their names.
    pub awaited: BTreeMap<Digest, Vec<String>>,
    pub struck_off: BTreeSet<Digest>,
    pub unnamed_files: u32,
}

impl Account {
    pub fn is_vouched_for(&self) -> bool {
        self.has_receipt || self.is_excused
    }
}

impl SourceRecord {
    pub fn shortfall(&self, window: Window) -> Option<Shortfall> {
        if !self.counts() {
            // It owes nothing more. But a file that its receipt left out is probably half written, and counts twice.
            let unnamed_files = self.accounts.get(&window).filter(|it| it.has_receipt)?.unnamed_files;
            return (unnamed_files > 0).then(|| Shortfall { unnamed_files, ..Shortfall::default() });
        }
        let mut shortfall = Shortfall { lacks_receipt: !self.is_vouched_for(window), ..Shortfall::default() };
        if let Some(account) = self.accounts.get(&window) {
            shortfall.awaited_files = account.awaited.len() as u32;
            shortfall.awaited_names =
                account.awaited.values().take(AWAITED_NAMES_MAX).map(|names| names.join(" or ")).collect();
            shortfall.unnamed_files = account.unnamed_files;
        }
        Some(shortfall).filter(|it| *it != Shortfall::default())
    }

    pub fn is_vouched_for(&self, window: Window) -> bool {
        window < self.excused_before || self.accounts.get(&window).is_some_and(Account::is_vouched_for)
    }

    pub fn has_sent_receipt(&self, window: Window) -> bool {
        self.accounts.get(&window).is_some_and(|account| account.has_receipt)
    }

    pub fn is_spool(&self) -> bool {
        self.name != Source::INGEST
    }

    pub fn is_announced(&self) -> bool {
        self.standing == Standing::Announced
    }

    fn is_retired(&self) -> bool {
        matches!(self.standing, Standing::Retired { .. })
    }

    pub fn has_given_up(&self, window: Window) -> bool {
        match (self.accounts.get(&window).filter(|it| it.has_receipt), self.standing) {
            (Some(account), _) => !account.struck_off.is_empty() || (self.is_retired() && !account.awaited.is_empty()),
            (None, Standing::Retired { owed_before }) if window < owed_before => true,
            (None, _) => self.is_vouched_for(window),
        }
    }

    /// Whether the window's shortfall has this file.
    pub fn awaits(&self, window: Window, sha256: Digest) -> bool {
        self.counts() && self.accounts.get(&window).is_some_and(|account| account.awaited.contains_key(&sha256))
    }

    pub fn counts(&self) -> bool {
        match self.standing {
            Standing::Stopped | Standing::Retired { .. } => false,
            Standing::Announced => true,
            Standing::Presumed | Standing::Feeding => self.is_spool() || self.files > 0 || self.receipts.is_some(),
        }
    }
}

impl BoxLedger {
    /// Those that owe receipts.
    pub fn sources(&self) -> impl Iterator<Item = &SourceRecord> {
        self.sources.iter().filter(|source| source.counts())
    }

    /// With those that have been stopped.
    pub fn all_sources(&self) -> impl Iterator<Item = (SourceIndex, &SourceRecord)> {
        (0..).zip(&self.sources)
    }

    pub fn source(&self, index: SourceIndex) -> &SourceRecord {
        &self.sources[usize::from(index)]
    }

    pub fn source_mut(&mut self, index: SourceIndex) -> &mut SourceRecord {
        &mut self.sources[usize::from(index)]
    }

    /// With those that have been stopped.
    pub fn source_names(&self) -> impl Iterator<Item = &str> {
        self.sources.iter().map(|source| source.name.as_str())
    }

    pub fn has_spool(&self) -> bool {
        self.sources
            .iter()
            .any(|source| source.is_spool() && matches!(source.standing, Standing::Feeding | Standing::Announced))
    }

    pub fn expects_receipts(&self) -> bool {
        self.has_spool() || self.sources.iter().any(|it| it.receipts.is_some() || it.standing == Standing::Announced)
    }

    /// `None` once the box has said whether it has a folder, and until then whether it is counted on.
    pub fn unheard(&self) -> Option<bool> {
        self.find(Source::SPOOL)
            .map_or(Some(false), |it| (self.sources[it].standing == Standing::Presumed).then_some(true))
    }

    fn find(&self, name: &str) -> Option<usize> {
        self.sources.iter().position(|source| source.name == name)
    }

    fn record(&mut self, name: &str, standing: Standing) -> &mut SourceRecord {
        let index = self.find(name).unwrap_or_else(|| {
            self.sources.push(SourceRecord {
                name: name.to_owned(),
                standing,
                receipts: None,
                has_held_files: false,
                files: 0,
                excused_before: Window::EARLIEST,
                accounts: BTreeMap::new(),
            });
            self.sources.len() - 1
        });
        &mut self.sources[index]
    }

    pub fn check_room<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Result<(), Refusal> {
        let is_folder = |name: &String| !name.starts_with('.');
        let new = names.into_iter().filter(|name| is_folder(name) && self.find(name).is_none()).count();
        if new + self.sources.iter().filter(|source| is_folder(&source.name)).count() > SOURCES_PER_BOX_MAX {
            return Err(Refusal::Invalid(format!("a table may have {SOURCES_PER_BOX_MAX} source folders on a box")));
        }
        Ok(())
    }

    /// A source that is heard from feeds, even if it had been stopped.
    pub fn hear_from(&mut self, name: &str) -> SourceIndex {
        let source = self.record(name, Standing::Feeding);
        source.has_held_files = true;
        if source.standing != Standing::Announced {
            source.standing = Standing::Feeding;
        }
        self.find(name).expect("it was just recorded") as SourceIndex
    }

    /// The source owes receipts from now on, whatever has come from it.
    pub fn announce(&mut self, name: &str, rules: Rules) {
        let index = self.hear_from(name);
        if name == Source::INGEST || (name != Source::SPOOL && rules >= Rules::Third) {
            self.source_mut(index).standing = Standing::Announced;
        }
    }

    /// Its sources, without anything that they have sent.
    pub fn successor(&self, rules: Rules) -> Option<Self> {
        let mut next = Self::default();
        for source in self.sources() {
            let standing = match source.standing {
                Standing::Feeding if source.is_spool() => Standing::Feeding,
                Standing::Feeding if source.receipts.is_some() => Standing::Announced,
                Standing::Announced => Standing::Announced,
                Standing::Feeding if rules >= Rules::Third => Standing::Feeding,
                _ => continue,
            };
            let heir = next.record(&source.name, standing);
            heir.has_held_files = source.has_held_files;
            // A pusher without receipts counts by its files, and does not make the table expect any.
            heir.files = u64::from(!heir.counts());
        }
        (!next.sources.is_empty()).then_some(next)
    }

    pub fn presume(&mut self) {
        self.record(Source::SPOOL, Standing::Presumed);
    }

    /// What the box has said since may have been lost.
    pub fn presume_again(&mut self) {
        let source = self.record(Source::SPOOL, Standing::Presumed);
        if let Standing::Retired { owed_before } = source.standing {
            source.excused_before = source.excused_before.max(owed_before);
        }
        if !source.counts() {
            source.standing = Standing::Presumed;
        }
    }

    pub fn deny(&mut self) {
        let source = self.record(Source::SPOOL, Standing::Stopped);
        if source.standing == Standing::Presumed {
            source.standing = Standing::Stopped;
        }
    }

    /// The table's own folder is a source too, unless it has only ever held folders.
    pub fn open_spool(&mut self, folders: &BTreeSet<String>, holds_files: bool) {
        folders.iter().for_each(|name| _ = self.hear_from(name));
        let has_held_folders = self.sources.iter().any(|source| !source.name.starts_with('.'));
        let own = self.record(Source::SPOOL, Standing::Feeding);
        own.has_held_files |= holds_files;
        if own.has_held_files || !has_held_folders {
            own.standing = Standing::Feeding;
        } else if !own.is_retired() {
            own.standing = Standing::Stopped;
        }
    }

    /// Those of the box's sources that an operator means: one, or all.
    pub fn chosen(&self, name: Option<&str>) -> Vec<SourceIndex> {
        let is_meant = |source: &SourceRecord| source.counts() && name.is_none_or(|name| name == source.name);
        self.all_sources().filter(|(_, source)| is_meant(source)).map(|(index, _)| index).collect()
    }

    /// False if there is no such source.
    pub fn stop(&mut self, name: Option<&str>, owed_before: Option<Window>, rules: Rules) -> bool {
        let chosen = self.chosen(name);
        let stopped = owed_before.map_or(Standing::Stopped, |owed_before| Standing::Retired { owed_before });
        for &index in &chosen {
            self.excuse_files(index, |_| true);
            let source = self.source_mut(index);
            (source.standing, source.has_held_files, source.files) = (stopped, false, 0);
        }
        if name.is_none() {
            self.deny();
            // A pusher whose files are all awaited does not count yet, and would once one is withdrawn.
            let idle = self.sources.iter_mut().filter(|it| rules >= Rules::Fourth && it.standing == Standing::Feeding);
            idle.for_each(|source| source.standing = Standing::Stopped);
        }
        !chosen.is_empty()
    }

    pub fn stopped(&self) -> impl Iterator<Item = &String> {
        self.sources.iter().filter(|source| source.standing == Standing::Stopped).map(|source| &source.name)
    }

    /// For a source that was stopped under earlier rules.
    pub fn retire(&mut self, name: &str, owed_before: Window) {
        self.record(name, Standing::Stopped).standing = Standing::Retired { owed_before };
    }

    /// For a listing of 0.3.0.
    pub fn adopt_source(&mut self, name: &str) -> SourceIndex {
        self.record(name, if name == Source::INGEST { Standing::Feeding } else { Standing::Stopped });
        self.find(name).expect("it was just recorded") as SourceIndex
    }
}
