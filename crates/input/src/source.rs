//! A table's sources, and which of them owe receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use xorcast_model::{NodeId, Window};

use crate::lost_spool::KnownFolder;
use crate::table::TableData;
use crate::{Denial, Folder, Input, Position, Refusal, Rule, Rules, Stream, check_name};

#[cfg(test)]
mod counted;

const FOLDERS_PER_BOX_MAX: usize = 256;
const NAMED_SOURCES_MAX: usize = 16_384;

/// Stands, among boxes, for the sources with `@` that have yet to come through any.
pub const NO_BOX: NodeId = NodeId(u16::MAX);

/// One collector.
#[derive(Debug, Default, Eq, Serialize, Deserialize, Encode, Decode)]
#[cfg_attr(not(test), derive(Clone, PartialEq, PartialOrd, Ord))]
pub struct Source {
    /// `None` for a name that starts with `@`, which is one source on whichever box.
    #[n(0)]
    pub node: Option<NodeId>,
    /// A folder inside the table's folder, or one of the two names below, which no such folder has.
    #[n(1)]
    pub name: String,
}

impl Source {
    /// The table's folder itself.
    pub const SPOOL: &str = ".";
    /// Whoever pushes files to the box, and gives no name.
    pub const INGEST: &str = ".ingest";

    pub fn new(node: NodeId, name: &str) -> Self {
        Self { node: Some(node).filter(|_| !name.starts_with('@')), name: name.to_owned() }
    }

    /// For a name that starts with `@`.
    pub fn named(name: &str) -> Self {
        Self { node: None, name: name.to_owned() }
    }

    /// As users see it, on a box that they call `node`.
    pub fn describe(node: &str, name: &str) -> String {
        match name {
            Self::SPOOL => node.to_owned(),
            _ if name.starts_with('@') => name.to_owned(),
            _ => format!("{node}/{name}"),
        }
    }

    /// Equal bytes from sources with one holder are one file.
    pub fn holder(&self) -> Self {
        if self.name == Self::INGEST { Self { node: self.node, name: Self::SPOOL.to_owned() } } else { self.clone() }
    }

    fn is_folder(&self) -> bool {
        !self.name.starts_with('.')
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Self::describe(&self.node.unwrap_or_default().to_string(), &self.name))
    }
}

/// The sources that an operator means.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Whom {
    /// All that belong to it.
    #[n(0)]
    Box(#[n(0)] NodeId),
    #[n(1)]
    Source(#[n(0)] Source),
}

impl Whom {
    pub fn new(node: NodeId, source: Option<&str>) -> Self {
        source.map_or(Self::Box(node), |name| Self::Source(Source::new(node, name)))
    }

    pub(crate) fn covers(&self, source: &Source) -> bool {
        match self {
            Self::Box(node) => source.node == Some(*node),
            Self::Source(own) => own == source,
        }
    }
}

impl fmt::Display for Whom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Box(node) => node.fmt(f),
            Self::Source(source) => source.fmt(f),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(flat)]
pub enum Standing {
    /// The box has not said whether it has a folder.
    #[default]
    #[n(0)]
    Presumed,
    /// A folder that is neither announced nor has had a receipt. For each box that has it, whether it holds files.
    #[n(1)]
    Undecided(#[n(0)] BTreeMap<NodeId, bool>),
    /// Such a folder, once an operator has stopped it.
    #[n(2)]
    Archive,
    #[n(3)]
    Feeding,
    /// What it still owed of earlier windows is given up.
    #[n(4)]
    Stopped {
        #[n(0)]
        owed_before: Window,
    },
}

impl Standing {
    pub const ABSENT: Self = Self::Stopped { owed_before: Window::EARLIEST };
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct SourceFacts {
    #[n(0)]
    pub standing: Standing,
    /// It has a folder, or an operator has announced it.
    #[n(1)]
    pub is_collector: bool,
    /// The box that it was last heard through.
    #[n(2)]
    pub via: Option<NodeId>,
    /// The first and the last window for which it has sent a receipt.
    #[n(3)]
    pub receipts: Option<(Window, Window)>,
    /// The window of its first receipt since it was last stopped.
    #[n(4)]
    pub resumed_with: Option<Window>,
    /// All that it has ever delivered, less those that a spool accounts for.
    #[n(5)]
    pub own_files: u64,
    /// An operator has stood in for its receipts of earlier windows.
    #[n(6)]
    pub excused_before: Option<Window>,
    /// These two tell whether a table's own folder is a source. An operator who stops it says that it only holds others.
    #[n(7)]
    pub has_held_files: bool,
    #[n(8)]
    pub has_held_sources: bool,
    /// It writes its rows straight to boxes.
    #[n(9)]
    pub stream: Option<Box<Stream>>,
    /// When an operator stopped it, if it has not fed since. Version 1 does not say.
    #[n(15)]
    pub paused_at: Option<Position>,
    /// From after its last receipt before that, until it fed again. It owes no window that starts before the end.
    #[n(16)]
    pub pause: Option<Range<Window>>,
    /// Version 1 does not say.
    #[n(20)]
    pub folder: Option<KnownFolder>,
    /// For a source with `@`, on each box that has one. From version 3 on.
    #[n(21)]
    pub folders: Option<BTreeMap<NodeId, KnownFolder>>,
    /// An operator has stopped this box since it last told of a folder or denied one, so its silence holds nothing back.
    /// From version 3 on, like the rest.
    #[n(22)]
    pub is_left_alone: Option<bool>,
    /// Its box's last, unless that has told of a folder since.
    #[n(23)]
    pub denial: Option<Denial>,
    /// When it was last stopped, nothing but its silence spoke for a collector.
    #[n(24)]
    pub was_only_presumed: Option<bool>,
    #[n(26)]
    pub beginning: Option<crate::beginnings::Beginning>,
    /// A table's own folder was a source, until it turned out to hold others. From version 4 on.
    #[n(27)]
    pub was_source: Option<bool>,
}

impl SourceFacts {
    pub fn is_owed(&self) -> bool {
        match self.standing {
            Standing::Presumed | Standing::Undecided(_) => true,
            Standing::Feeding => self.is_collector || self.receipts.is_some() || self.own_files > 0,
            Standing::Archive | Standing::Stopped { .. } => false,
        }
    }

    pub fn is_undecided(&self) -> bool {
        matches!(self.standing, Standing::Undecided(_))
    }

    pub fn has_untaken_files(&self) -> bool {
        matches!(&self.standing, Standing::Undecided(boxes) if boxes.values().any(|&has_files| has_files))
    }

    /// For a table's own folder: its box's last word is that there is none, and no operator has stopped it since.
    pub fn is_denied(&self) -> bool {
        let is_denied = match self.denial {
            Some(_) => matches!(self.standing, Standing::Stopped { .. }),
            None => self.standing == Standing::ABSENT && !self.has_held_sources,
        };
        is_denied && self.is_left_alone.is_none()
    }

    /// What an operator gave up in stopping it stays so.
    pub fn presume(&mut self) {
        if let Standing::Stopped { owed_before } = self.standing {
            self.excused_before = self.excused_before.max(Some(owed_before));
        }
        (self.standing, self.was_only_presumed) = (Standing::Presumed, None);
    }

    pub fn collects(&self) -> bool {
        self.is_undecided() || (self.standing == Standing::Feeding && self.is_collector)
    }

    /// In a table that is made again.
    pub fn successor(&self, rules: Rules) -> Option<Self> {
        (self.is_owed() || self.standing == Standing::Archive).then(|| Self {
            is_collector: self.is_collector || self.receipts.is_some(),
            receipts: None,
            resumed_with: None,
            excused_before: None,
            pause: None,
            beginning: None,
            was_source: None,
            folder: None,
            folders: None,
            paused_at: None,
            denial: None,
            stream: self.stream.as_ref().filter(|_| rules.has(Rule::StreamFronts)).and_then(|it| it.successor()),
            ..self.clone()
        })
    }
}

impl TableData {
    pub fn expects_receipts(&self) -> bool {
        self.sources.values().any(|it| it.collects() || it.receipts.is_some())
    }

    pub fn sources_of(&self, node: Option<NodeId>) -> impl Iterator<Item = (&Source, &SourceFacts)> {
        self.sources.range(Source { node, name: String::new() }..).take_while(move |(source, _)| source.node == node)
    }

    pub fn source_mut(&mut self, source: &Source) -> &mut SourceFacts {
        self.sources.entry(source.clone()).or_insert_with(|| SourceFacts { via: source.node, ..Default::default() })
    }

    pub fn is_feeding(&self, source: &Source) -> bool {
        self.sources.get(source).is_some_and(|it| it.standing == Standing::Feeding)
    }

    pub fn box_of(&self, source: &Source) -> Option<NodeId> {
        source.node.or_else(|| self.sources.get(source)?.via)
    }

    pub fn check_sources<'a>(&self, sources: impl IntoIterator<Item = &'a Source>) -> Result<(), Refusal> {
        let new = Vec::from_iter(sources.into_iter().filter(|&it| !self.sources.contains_key(it)));
        for source @ Source { node, name } in &new {
            check_name("a source's name", name)?;
            if !source.is_folder() && ![Source::SPOOL, Source::INGEST].contains(&name.as_str()) {
                return Err(Refusal::Invalid("a source's name cannot start with a dot".into()));
            } else if node.is_none() != name.starts_with('@') {
                return Err(Refusal::Invalid("a source belongs to a box unless its name starts with @".into()));
            }
        }
        for (node, count) in new.iter().filter(|it| it.is_folder()).map(|it| it.node).counts().into_iter().sorted() {
            let (most, what) = match node {
                Some(_) => (FOLDERS_PER_BOX_MAX, "source folders on a box"),
                None => (NAMED_SOURCES_MAX, "sources whose names start with @"),
            };
            if count + self.sources_of(node).filter(|(source, _)| source.is_folder()).count() > most {
                return Err(Refusal::Invalid(format!("a table may have {most} {what}")));
            }
        }
        Ok(())
    }

    /// A source that is heard from feeds, even if it had been stopped.
    pub fn hear_from(&mut self, source: &Source, via: Option<NodeId>, is_collector: bool) {
        self.note_beginning(source);
        self.end_pause(source);
        let facts = self.source_mut(source);
        (facts.standing, facts.via, facts.has_held_files) = (Standing::Feeding, via.or(facts.via), true);
        facts.is_collector |= is_collector;
        facts.folder.iter_mut().for_each(|it| it.is_retired &= via.is_none());
    }

    /// It does not owe the windows that the others have closed without it.
    fn end_pause(&mut self, source: &Source) {
        if self.source_mut(source).paused_at.take().is_some() {
            let others = self.sources.iter().filter(|it| it.0 != source).filter_map(|(_, facts)| facts.receipts);
            let end = others.map(|(_, last)| crate::window_after(last, 1)).max();
            // A box that has been silent may have collected ever since it last denied a folder.
            let end = end.map(|end| source.node.and_then(|it| self.unanswered_from(it)).map_or(end, |it| it.min(end)));
            let facts = self.source_mut(source);
            let start = facts.receipts.map_or(Window::EARLIEST, |(_, last)| crate::window_after(last, 1));
            facts.pause = end.map(|end| start..end);
        }
    }

    /// A file whose newest rows are of its source's pause shows that it collected again by then, and may have a backlog.
    pub fn shorten_pause(&mut self, source: &Source, window: Window) {
        let pause = self.source_mut(source).pause.as_mut().filter(|pause| pause.contains(&window));
        pause.into_iter().for_each(|pause| pause.end = window);
    }

    pub fn presume(&mut self, node: NodeId) {
        let source = Source::new(node, Source::SPOOL);
        if !self.sources.contains_key(&source) {
            self.source_mut(&source);
        }
    }

    /// A box that has denied a folder may have been given one since.
    pub fn presume_again(&mut self, node: NodeId) {
        let own = self.sources.get_mut(&Source::new(node, Source::SPOOL));
        match own.filter(|it| it.is_denied()) {
            Some(own) if own.standing == Standing::ABSENT => own.standing = Standing::Presumed,
            Some(own) => own.presume(),
            None => {}
        }
    }

    pub fn deny(&mut self, node: NodeId) {
        let facts = self.source_mut(&Source::new(node, Source::SPOOL));
        if facts.standing == Standing::Presumed {
            facts.standing = Standing::ABSENT;
        }
    }

    /// Gives the folders that are sources. The table's own is one too, unless it has only ever held its box's other sources.
    pub fn open_spool(
        &mut self,
        node: NodeId,
        folders: &BTreeMap<String, Folder>,
        holds_files: bool,
        has_stood_alone: bool,
        rules: Rules,
    ) -> Result<BTreeSet<String>, Refusal> {
        let folders = BTreeMap::from_iter(folders.iter().map(|(name, folder)| (Source::new(node, name), folder)));
        self.check_sources(folders.keys())?;
        self.forget_folders(node, rules, |source| !folders.contains_key(source));
        let mut sources = BTreeSet::new();
        for (source, folder) in &folders {
            let facts = self.source_mut(source);
            facts.via.get_or_insert(node);
            match (&mut facts.standing, folder.has_receipt) {
                (Standing::Presumed, false) => facts.standing = Standing::Undecided([(node, folder.has_files)].into()),
                (Standing::Undecided(boxes), false) => _ = boxes.insert(node, folder.has_files),
                (Standing::Archive, false) => {}
                _ => {
                    self.hear_from(source, None, true);
                    sources.insert(source.name.clone());
                }
            }
        }
        let own = self.source_mut(&Source::new(node, Source::SPOOL));
        own.has_held_files |= holds_files;
        own.is_left_alone = None;
        // A source that may fail over to this box says nothing of the box's own. Older versions went by the folders' ages.
        let is_declared = rules.has(Rule::DeclaredSources);
        own.has_held_sources |= sources.iter().any(|name| !(is_declared && name.starts_with('@')));
        let has_fed = own.standing == Standing::Feeding
            || if is_declared { !own.has_held_sources } else { own.standing == Standing::Presumed && has_stood_alone };
        let goes_on = has_fed && folders.keys().all(|source| source.node.is_none());
        if goes_on || own.has_held_files || (folders.is_empty() && !own.has_held_sources) {
            self.note_beginning(&Source::new(node, Source::SPOOL));
            self.end_pause(&Source::new(node, Source::SPOOL));
            let own = self.source_mut(&Source::new(node, Source::SPOOL));
            (own.standing, own.is_collector) = (Standing::Feeding, true);
        } else if !matches!(own.standing, Standing::Stopped { .. }) {
            if own.standing == Standing::Feeding && rules.has(Rule::OrderedRecovery) {
                own.was_source = Some(true);
            }
            own.standing = Standing::ABSENT;
        }
        self.source_mut(&Source::new(node, Source::SPOOL)).denial = None;
        Ok(sources)
    }

    pub fn forget_folders(&mut self, node: NodeId, rules: Rules, is_gone: impl Fn(&Source) -> bool) {
        let is_spent = |facts: &SourceFacts| facts.standing == Standing::Archive && facts.own_files == 0;
        let archives = self.sources_of(Some(node)).filter(|(source, facts)| is_spent(facts) && is_gone(source));
        Vec::from_iter(archives.map(|(source, _)| source.clone())).iter().for_each(|it| _ = self.sources.remove(it));
        let known = self.sources_of(Some(node)).chain(self.sources_of(None));
        let gone = known.filter(|(source, facts)| facts.is_undecided() && is_gone(source) && !facts.was_lost_on(node));
        for source in Vec::from_iter(gone.map(|(source, _)| source.clone())) {
            if let Standing::Undecided(boxes) = &mut self.source_mut(&source).standing {
                boxes.remove(&node);
                match (boxes.is_empty(), self.sources[&source].own_files) {
                    (true, 0) => _ = self.sources.remove(&source),
                    // Only an operator's word makes an archive.
                    (true, _) if rules.has(Rule::OrderedRecovery) => _ = self.sources.remove(&source),
                    (true, _) => self.source_mut(&source).standing = Standing::Archive,
                    (false, _) => {}
                }
            }
        }
    }
}

impl Input {
    pub fn expects_receipts(&self, table: &str) -> bool {
        self.data(table).is_some_and(TableData::expects_receipts)
    }

    /// Whether a folder's files may be taken.
    pub fn is_feeding(&self, table: &str, source: &Source) -> bool {
        self.data(table).is_some_and(|data| data.is_feeding(source))
    }

    /// Every box that the table has heard of, whether or not it still feeds.
    pub fn known_feeders(&self, table: &str) -> Vec<NodeId> {
        let holders = self.sources(table).flat_map(|(_, facts)| &facts.stream).flat_map(|it| it.holders.keys());
        self.sources(table).filter_map(|(_, facts)| facts.via).chain(holders.copied()).sorted().dedup().collect()
    }

    /// The boxes with a source that has sent no receipt for any window before `end`.
    pub fn later_sources(&self, table: &str, end: Window) -> BTreeSet<NodeId> {
        let owed = self.sources(table).map(|(_, facts)| facts).filter(|it| it.is_owed());
        owed.filter(|it| it.receipts.is_none_or(|(first, _)| first >= end)).map(|it| it.via.unwrap_or(NO_BOX)).collect()
    }

    /// For each source of these boxes, the last window for which it has sent a receipt.
    pub fn last_receipts(&self, table: &str, boxes: &BTreeSet<NodeId>) -> Vec<Window> {
        let own = self.sources(table).filter(|(_, facts)| boxes.contains(&facts.via.unwrap_or(NO_BOX)));
        own.filter_map(|(_, facts)| Some(facts.receipts?.1)).collect()
    }

    fn sources(&self, table: &str) -> impl Iterator<Item = (&Source, &SourceFacts)> {
        self.data(table).into_iter().flat_map(|data| &data.sources)
    }
}
