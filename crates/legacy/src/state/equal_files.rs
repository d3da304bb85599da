//! Two files with the same rows may be one file and its copy, or the readings of two collectors. The log cannot tell.
//!
//! Both count unasked only while they look like the second: two boxes feed side by side, and each is waited for. Otherwise
//! neither is dropped. Their windows wait until an operator withdraws one, or says that both count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, NodeId, Window};

use super::content::{Content, Progress, SourceIndex};
use super::ledger::Ledger;
use super::refused_rows::{DOUBTS_NAMED_MAX, FileKey};
use super::tables::TableData;
use super::{Label, Refusal, Rules, State};

/// Of one table. A clone shares them until they change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EqualFiles {
    /// Another box has had the same bytes, and no operator has said that both count.
    pub(super) undecided: Arc<BTreeSet<FileKey>>,
    pub(super) doubts: Arc<BTreeMap<FileKey, Doubt>>,
    /// From a dropped table of this name. They may have been wrong only by its definition.
    pub(super) withdrawn_before: Arc<BTreeSet<Digest>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Doubt {
    pub source: SourceIndex,
    name: String,
    pub other: FileKey,
    pub cause: Cause,
    /// Those that wait.
    pub(super) windows: BTreeSet<Window>,
}

/// A stored format: add variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Cause {
    /// One of the two sources is gone, or an operator has stood in for it. Its collector may have turned to the other box.
    SourceEnded,
    /// A result was final with the other file and without this one.
    Unowed,
    /// The other file had been withdrawn when this one came.
    Withdrawn,
    /// The other file has other bytes, and is from a folder of the same box that may be an archive.
    SameRows,
    /// It had been withdrawn before its table was dropped and made again.
    WithdrawnBefore,
}

impl Cause {
    /// Otherwise the doubt ends once no other file is left.
    fn is_withdrawal(self) -> bool {
        matches!(self, Self::Withdrawn | Self::WithdrawnBefore)
    }
}

impl EqualFiles {
    pub(super) fn of_box(&self, node: NodeId) -> impl Iterator<Item = (FileKey, &Doubt)> {
        self.doubts.range(keys_of(node)).map(|(&key, doubt)| (key, doubt))
    }

    pub(super) fn sources_in_doubt(&self) -> impl Iterator<Item = (NodeId, SourceIndex)> {
        self.doubts.iter().map(|(&(node, _), doubt)| (node, doubt.source))
    }

    /// What an operator must hear of this source's first file that holds the window back.
    pub(super) fn question(&self, node: NodeId, source: SourceIndex, window: Window) -> Option<String> {
        let (key, doubt) = self.of_box(node).find(|(_, it)| it.source == source && it.windows.contains(&window))?;
        Some(doubt.describe(key))
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn is_in_doubt(&self, key: FileKey) -> bool {
        self.doubts.contains_key(&key)
    }

    pub(super) fn is_unowed_copy(&self, copy: FileKey, first: FileKey) -> bool {
        self.doubts.get(&copy).is_some_and(|it| (it.other, it.cause) == (first, Cause::Unowed))
    }
}

impl Doubt {
    fn describe(&self, (_, sha256): FileKey) -> String {
        let (name, (other, other_sha256)) = (&self.name, self.other);
        let what = match self.cause {
            Cause::SourceEnded | Cause::Unowed => format!("the same bytes as a file of {other}"),
            Cause::Withdrawn => format!("the same bytes as a file that was withdrawn from {other}"),
            Cause::WithdrawnBefore => {
                "the same bytes as a file that was withdrawn before the table was made again".into()
            }
            Cause::SameRows => format!("the same rows as a file from another folder (digest {other_sha256})"),
        };
        format!("{name:?} (digest {sha256}) with {what}, so one may be a copy")
    }
}

fn keys_of(node: NodeId) -> std::ops::RangeInclusive<FileKey> {
    (node, Digest([0; 16]))..=(node, Digest([u8::MAX; 16]))
}

/// Pushed files in different windows are different files.
fn may_repeat(own: &Content, other: &Content, window: Window) -> bool {
    !other.windows.is_empty() && (own.is_split || other.is_split || other.windows.contains(&window))
}

impl Ledger {
    /// What the other boxes know of these bytes.
    fn besides(&self, node: NodeId, sha256: Digest) -> Vec<(NodeId, Content)> {
        let others = self.boxes().filter(|&(other, _)| other != node);
        others.filter_map(|(other, ledger)| Some((other, ledger.content(sha256)?))).collect()
    }

    /// Whether its source no longer speaks for a file in one of these windows.
    fn has_ended(&self, node: NodeId, content: &Content, windows: &[Window]) -> bool {
        let source = self.of(node).expect("it has the file").source(content.source);
        !source.counts()
            || windows.iter().any(|&window| source.is_vouched_for(window) && !source.has_sent_receipt(window))
    }

    /// The doubt as it stands now, if it does.
    fn renewed(&self, key @ (node, _): FileKey, mut doubt: Doubt) -> Option<Doubt> {
        let own = self.content(key)?;
        let mut others = match doubt.cause {
            Cause::SameRows => Vec::from_iter(self.content(doubt.other).map(|it| (node, it))),
            _ => self.besides(node, doubt.other.1),
        };
        let waits = |&window: &Window| {
            doubt.cause.is_withdrawal() || others.iter().any(|(_, other)| may_repeat(&own, other, window))
        };
        (doubt.source, doubt.windows) = (own.source, own.windows.iter().copied().filter(waits).collect());
        others.retain(|(_, other)| !other.windows.is_empty());
        if !doubt.cause.is_withdrawal() && others.iter().all(|&(other, _)| other != doubt.other.0) {
            doubt.other.0 = others.first()?.0;
        }
        Some(doubt).filter(|it| !it.windows.is_empty())
    }

    /// The listings of the files that are meant may have changed.
    pub(super) fn review_equal_files(&mut self, is_meant: impl Fn(Digest) -> bool) {
        let meant = self.equal_files.doubts.iter().filter(|(key, it)| is_meant(key.1) || is_meant(it.other.1));
        for (key, doubt) in Vec::from_iter(meant.map(|(&key, doubt)| (key, self.renewed(key, doubt.clone())))) {
            let doubts = Arc::make_mut(&mut self.equal_files.doubts);
            match doubt {
                Some(doubt) => _ = doubts.insert(key, doubt),
                None => _ = doubts.remove(&key),
            }
        }
    }

    /// For a table that is made again. A file that still counts on another box was withdrawn only as a copy.
    pub(super) fn withdrawals_for_successor(&self) -> EqualFiles {
        let contents = self.boxes().flat_map(|(_, ledger)| ledger.contents());
        let own = contents.filter(|(_, it)| it.progress == Progress::Withdrawn).map(|(sha256, _)| sha256);
        let earlier = self.equal_files.withdrawn_before.iter().copied();
        let counts =
            |&sha256: &Digest| self.boxes().any(|(_, it)| it.content(sha256).is_some_and(|it| !it.windows.is_empty()));
        EqualFiles {
            withdrawn_before: Arc::new(own.filter(|it| !counts(it)).chain(earlier).collect()),
            ..EqualFiles::default()
        }
    }

    pub(super) fn forget_expired_equal_files(&mut self) {
        self.review_equal_files(|_| true);
        let is_listed = |&key: &FileKey| self.content(key).is_some_and(|it| !it.windows.is_empty());
        self.equal_files.undecided = Arc::new(self.equal_files.undecided.iter().copied().filter(is_listed).collect());
    }
}

impl TableData {
    /// An earlier doubt about the file stays as it is. A pushed file is listed even without rows, and is then in none.
    pub(super) fn doubt(&mut self, key @ (node, _): FileKey, other: FileKey, cause: Cause) {
        let own = self.ledger.content(key).filter(|_| !self.ledger.equal_files.doubts.contains_key(&key));
        let Some(own) = own else { return };
        let new = Doubt { source: own.source, name: String::new(), other, cause, windows: BTreeSet::new() };
        let Some(mut doubt) = self.ledger.renewed(key, new) else { return };
        let listing =
            self.of_box_in(&doubt.windows.last().into_iter().copied().collect(), node, |it| own.is_listed_as(it));
        let Some((_, file)) = listing.iter().find(|(_, file)| file.rows > 0) else { return };
        doubt.name = Label::bare(&file.name);
        Arc::make_mut(&mut self.ledger.equal_files.doubts).insert(key, doubt);
    }
}

impl State {
    /// A file has just been listed, in this window and perhaps others. It has taken the place of any departed box's.
    pub(super) fn look_for_equal_files(
        &mut self,
        table: &str,
        key @ (node, sha256): FileKey,
        window: Window,
        had_left: bool,
    ) {
        let ledger = &self.tables[table].ledger;
        let Some(own) = ledger.content(key).filter(|_| self.follows(Rules::Fourth)) else { return };
        let (departed, others): (Vec<_>, Vec<_>) =
            ledger.besides(node, sha256).into_iter().partition(|(other, _)| self.additions.departed.contains(other));
        let is_doubted =
            |(key, it): (&FileKey, &Doubt)| key.1 == sha256 && (own.is_split || it.windows.contains(&window));
        let was_in_doubt = ledger.equal_files.doubts.iter().any(is_doubted);
        // A push is how an operator undoes a withdrawal. A file that takes the place of one that counted brings nothing back.
        let has_counted = !was_in_doubt && departed.iter().any(|(_, it)| it.progress == Progress::Acknowledged);
        let may_revive = own.is_split && !has_counted;
        let (listed, unlisted): (Vec<_>, Vec<_>) = others.into_iter().partition(|(_, it)| may_repeat(&own, it, window));
        let withdrawn = unlisted.iter().find(|(_, it)| may_revive && it.progress == Progress::Withdrawn);
        // Between two pushers, each window has a pair of its own.
        let concerned = |it: &Content| if own.is_split || it.is_split { it.windows.clone() } else { vec![window] };
        let unowed = || {
            listed.first().filter(|(other, it)| {
                ledger.expects_receipts() && self.was_final_with(table, *other, it, &concerned(it))
            })
        };
        let has_ended = had_left || was_in_doubt || ledger.has_ended(node, &own, &concerned(&own));
        let ended = || listed.iter().find(|(other, it)| has_ended || ledger.has_ended(*other, it, &concerned(it)));
        let doubt = (unowed().map(|it| (it.0, Cause::Unowed)))
            .or_else(|| ended().map(|it| (it.0, Cause::SourceEnded)))
            .or(withdrawn.map(|it| (it.0, Cause::Withdrawn)))
            .or((may_revive && ledger.equal_files.withdrawn_before.contains(&sha256))
                .then_some((node, Cause::WithdrawnBefore)));
        let data = self.tables.get_mut(table).expect("it has the file");
        if !listed.is_empty() {
            let keys = listed.iter().map(|&(other, _)| (other, sha256)).chain([key]);
            Arc::make_mut(&mut data.ledger.equal_files.undecided).extend(keys);
        }
        doubt.into_iter().for_each(|(other, cause)| data.doubt(key, (other, sha256), cause));
    }

    /// Whether a job was final with a box's file in one of these windows.
    fn was_final_with(&self, table: &str, node: NodeId, file: &Content, windows: &[Window]) -> bool {
        // A file's newest window is listed first.
        let since = windows.iter().max().map(|&newest| self.tables[table].first_added(newest)(node, file));
        since.is_some_and(|since| self.has_final_job(table, windows, since))
    }

    /// An operator has stopped or stood in for a source of this box, or the box has left.
    pub(super) fn doubt_files_of_ended_sources(&mut self, table: &str, node: NodeId) {
        let (data, has_left) =
            (self.tables.get_mut(table).expect("it has the box"), self.additions.departed.contains(&node));
        for key in Vec::from_iter(data.ledger.equal_files.undecided.range(keys_of(node)).copied()) {
            if data.ledger.content(key).is_some_and(|it| has_left || data.ledger.has_ended(node, &it, &it.windows)) {
                data.doubt(key, key, Cause::SourceEnded);
            }
        }
    }

    /// Before a window is dismissed, which fails if it has files in doubt and the operator does not `insist`.
    pub(super) fn check_has_no_equal_files(&self, table: &str, window: Window, insists: bool) -> Result<(), Refusal> {
        let doubts = self.tables[table].ledger.equal_files.doubts.iter().filter(|(_, it)| it.windows.contains(&window));
        let named =
            doubts.take(DOUBTS_NAMED_MAX).map(|(&key, it)| format!("{} has {}", key.0, it.describe(key))).join("; ");
        if insists || named.is_empty() {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "in window {window}, {named}. Run `table withdraw --file DIGEST` for each copy. If no row has come twice, run \
             `table dismiss --keep-rows`: then all equal files that those boxes have so far count, in any window"
        )))
    }

    /// Collectors that have equal files in this window have them in many, so one word covers all of the same two boxes.
    pub(super) fn keep_equal_files(&mut self, table: &str, window: Window) -> bool {
        let EqualFiles { undecided, doubts, withdrawn_before } =
            &mut self.tables.get_mut(table).expect("it was checked").ledger.equal_files;
        let boxes = |(key, doubt): (&FileKey, &Doubt)| (key.0.min(doubt.other.0), key.0.max(doubt.other.0));
        let pairs = BTreeSet::from_iter(doubts.iter().filter(|(_, it)| it.windows.contains(&window)).map(boxes));
        let is_meant = |it: &(&FileKey, &Doubt)| {
            it.1.windows.contains(&window)
                || (matches!(it.1.cause, Cause::SourceEnded | Cause::Unowed) && pairs.contains(&boxes(*it)))
        };
        let kept = BTreeSet::from_iter(doubts.iter().filter(is_meant).map(|(key, _)| key.1));
        if !kept.is_empty() {
            Arc::make_mut(doubts).retain(|key, _| !kept.contains(&key.1));
            Arc::make_mut(undecided).retain(|key| !kept.contains(&key.1));
            Arc::make_mut(withdrawn_before).retain(|it| !kept.contains(it));
        }
        !kept.is_empty()
    }

    /// Earlier rules kept no such record.
    pub(super) fn adopt_equal_files(&mut self) {
        for table in Vec::from_iter(self.tables.keys().cloned()) {
            let ledger = &mut self.tables.get_mut(&table).expect("it was just named").ledger;
            let listed = ledger.listed().map(|(node, sha256, _)| (sha256, node)).sorted().chunk_by(|it| it.0);
            let shared = listed.into_iter().map(|(_, holders)| holders.collect_vec()).filter(|it| it.len() > 1);
            let undecided = BTreeSet::from_iter(shared.flatten().map(|(sha256, node)| (node, sha256)));
            let nodes = Vec::from_iter(undecided.iter().map(|&(node, _)| node).dedup());
            ledger.equal_files.undecided = Arc::new(undecided);
            nodes.into_iter().for_each(|node| self.doubt_files_of_ended_sources(&table, node));
        }
    }

    pub(super) fn equal_files(&self) -> BTreeMap<String, EqualFiles> {
        let ledgers =
            self.additions.dropped_sources.iter().chain(self.tables.iter().map(|(name, data)| (name, &data.ledger)));
        ledgers.map(|(name, ledger)| (name.clone(), ledger.equal_files.clone())).collect()
    }

    /// After the sources of dropped tables.
    pub(super) fn restore_equal_files(&mut self, mut by_table: BTreeMap<String, EqualFiles>) {
        let live = self.tables.iter_mut().map(|(name, data)| (name, &mut data.ledger));
        for (name, ledger) in live.chain(&mut self.additions.dropped_sources) {
            ledger.equal_files = by_table.remove(name).unwrap_or_default();
        }
    }
}
