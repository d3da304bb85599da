//! Tells the log which folders a table's folder holds, and learns which of them are sources.
//!
//! A folder is one once it is announced, or has a receipt in a table that every box may feed.
//! Until then it may be an archive, and its files stay where they are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use xorcast_catalog::input::{FolderIds, ONLY_ANNOUNCED, Rule, Rules};
use xorcast_catalog::{Applied, Intake, Source};
use xorcast_ingest::{Error, Ingester, Result};
use xorcast_model::NodeId;

use crate::folder::{Contents, Folder, Scan, takes_own};
use crate::pace::{REST_PER_FILE, retry_delay};

pub(crate) struct Sources {
    ingester: Ingester,
    table: String,
    /// The folders whose files may be taken.
    names: BTreeSet<String>,
    told: Option<Told>,
    /// The others are not listed again before this, so that a large archive slows no scan.
    next_listing: Instant,
}

/// What the log last heard.
struct Told {
    folders: BTreeMap<String, Contents>,
    holds_files: bool,
    ids: BTreeMap<String, u64>,
    rules: Rules,
    /// Ends once one of the other folders is a source, by an operator's word or a receipt through another box.
    announcement: Option<AbortOnDropHandle<()>>,
}

impl Sources {
    pub fn new(ingester: Ingester, table: String) -> Self {
        Self { ingester, table, names: BTreeSet::new(), told: None, next_listing: Instant::now() }
    }

    pub fn tell_again(&mut self) {
        self.told = None;
    }

    /// Whether only a change in the folders can change which of them are sources.
    pub fn are_settled(&self) -> bool {
        self.told.as_ref().is_some_and(|it| it.announcement.is_none())
    }

    /// The log has heard of every folder in the scan. `on_told` is called if it had to be told.
    pub async fn scan(&mut self, folder: &Folder, on_told: impl Fn()) -> Result<Scan> {
        loop {
            let scan = match self.list(folder.clone()).await {
                // The log must still learn that this box feeds the table, or results would be final without it.
                Err(error) if self.told.is_none() => return self.tell(folder, &Scan::default()).await.and(Err(error)),
                scan => scan?,
            };
            if !self.is_news(&scan) {
                return Ok(scan);
            }
            let scanned = self.names.clone();
            self.tell(folder, &scan).await?;
            on_told();
            if self.names == scanned {
                return Ok(scan);
            }
        }
    }

    /// Of the first folder that has files and was not announced, in a table that takes no other.
    pub fn warning(&self, scan: &Scan) -> Option<String> {
        let inner = scan.folders.iter().filter(|(_, it)| it.has_files).map(|(name, _)| name.as_str());
        let mut with_files = scan.holds_files.then_some(Source::SPOOL).into_iter().chain(inner);
        let name = with_files.find(|&it| self.names.contains(ONLY_ANNOUNCED) && !self.names.contains(it))?;
        Some(format!(
            "source {name:?} was not announced, and the table has sources = 'announced'. So its files are left where they \
             are, and results do without them. If a collector writes there, run `xorcast table start-feeding --table {} \
             --node NODE --source {name}`. Otherwise move them out of the spool",
            self.table
        ))
    }

    async fn list(&mut self, folder: Folder) -> Result<Scan> {
        let recent = self.told.as_ref().filter(|_| Instant::now() < self.next_listing);
        let (names, known) = (self.names.clone(), recent.map(|told| told.folders.clone()).unwrap_or_default());
        let scan = self.ingester.cpu.brief(move || folder.scan(&names, &known)).await?;
        self.next_listing = self.next_listing.max(Instant::now() + REST_PER_FILE * scan.names_left_alone as u32);
        Ok(scan)
    }

    fn is_news(&self, scan: &Scan) -> bool {
        let Some(Told { folders, holds_files, ids, rules, announcement }) = &self.told else { return true };
        !folders.keys().eq(scan.folders.keys())
            || scan.folders.iter().any(|(name, contents)| !self.names.contains(name) && *contents != folders[name])
            || (&scan.ids, self.ingester.catalog.rules()) != (ids, *rules)
            || (scan.holds_files && !holds_files && !folders.is_empty())
            || announcement.as_ref().is_some_and(|it| it.is_finished())
    }

    async fn tell(&mut self, folder: &Folder, scan: &Scan) -> Result<()> {
        let (node, folders, holds_files) = (self.ingester.link.id(), scan.folders.clone(), scan.holds_files);
        let grid = runs_of(self.ingester.link.grid().nodes().collect());
        let (folder, inner) = (folder.clone(), Vec::from_iter(folders.keys().cloned()));
        let rules = self.ingester.catalog.rules();
        let has_stood_alone =
            !rules.has(Rule::DeclaredSources) && self.ingester.cpu.brief(move || folder.has_stood_alone(&inner)).await;
        let ids =
            Some(FolderIds { by_source: scan.ids.clone(), now_unix_ms: self.ingester.host.grid_unix_ms().await? });
        let open = Intake::OpenSpool { node, folders: folders.clone(), holds_files, grid, has_stood_alone, ids };
        let Applied::Sources(names) = self.ingester.take_in(&self.table, open).await? else {
            return Err(Error::unavailable("the log did not say which folders are sources"));
        };
        let others = folders.keys().map(String::as_str).filter(|&it| !names.contains(it));
        let others = others.chain((!takes_own(&names)).then_some(Source::SPOOL));
        let others = Vec::from_iter(others.map(|it| Source::new(node, it)));
        let announcement = (!others.is_empty()).then(|| {
            AbortOnDropHandle::new(tokio::spawn(until_one_feeds(self.ingester.clone(), self.table.clone(), others)))
        });
        self.ingester.live.note_sources(&self.table, &names);
        (self.names, self.told) =
            (names, Some(Told { folders, holds_files, ids: scan.ids.clone(), rules, announcement }));
        Ok(())
    }
}

async fn until_one_feeds(ingester: Ingester, table: String, sources: Vec<Source>) {
    let catalog = ingester.catalog.unhurried();
    loop {
        sleep(retry_delay(&ingester)).await;
        if catalog.any_feeds(table.clone(), sources.clone(), catalog.deadline()).await.unwrap_or(false) {
            return;
        }
    }
}

pub(crate) fn runs_of(boxes: BTreeSet<NodeId>) -> Vec<RangeInclusive<NodeId>> {
    let mut runs = Vec::<RangeInclusive<NodeId>>::new();
    for id in boxes {
        match runs.last_mut() {
            Some(run) if run.end().0 + 1 == id.0 => *run = *run.start()..=id,
            _ => runs.push(id..=id),
        }
    }
    runs
}
