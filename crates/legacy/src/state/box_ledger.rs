//! One box's part of a table's ledger. A file is known by its SHA-256, whichever of the box's sources brings it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xorcast_model::{Digest, Window};

use super::content::{Content, Progress, SourceIndex};
use super::digest_map::{DigestMap, bucket_of};
use super::standing::{Account, SourceRecord};
use super::{File, Label, RECEIPT_FILES_MAX, Rejection, Rules, Source, window_after};

/// Forgetting one loses only its reason: a receipt still waits for the file.
const REJECTIONS_MAX: usize = 1_000;
/// Of those that no kept window accounts for. Forgetting one makes a receipt that names it wait until it comes again.
const FILES_WITHOUT_ROWS_MAX: usize = 256;
/// More stay, as many as one receipt can name, if they came this shortly before the newest.
const FILES_WITHOUT_ROWS_SPAN_S: i64 = 86_400;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BoxLedger {
    pub sources: Vec<SourceRecord>,
    contents: DigestMap<Content>,
    pub(super) rejections: Vec<(SourceIndex, Digest, Rejection)>,
}

impl BoxLedger {
    pub fn has_receipt(&self, window: Window) -> bool {
        self.sources.iter().any(|source| source.accounts.get(&window).is_some_and(Account::is_vouched_for))
    }

    /// An operator's word does not count here.
    pub fn has_own_receipt(&self, window: Window) -> bool {
        self.sources.iter().any(|source| source.has_sent_receipt(window))
    }

    /// Whether an operator has stood in for a receipt or a file of the window, so that it may lack rows of this box.
    pub fn has_given_up(&self, window: Window) -> bool {
        self.sources.iter().any(|source| source.has_given_up(window))
    }

    pub fn windows_awaiting(&self, sha256: Digest) -> Vec<Window> {
        let accounts = self.sources.iter().flat_map(|source| &source.accounts);
        accounts.filter(|(_, account)| account.awaited.contains_key(&sha256)).map(|(&window, _)| window).collect()
    }

    /// Whether some window no longer waits for this file.
    pub fn has_struck_off(&self, sha256: Digest) -> bool {
        self.sources.iter().flat_map(|it| it.accounts.values()).any(|account| account.struck_off.contains(&sha256))
    }

    pub fn struck_off(&self, window: Window) -> BTreeSet<Digest> {
        self.sources.iter().filter_map(|it| it.accounts.get(&window)).flat_map(|it| &it.struck_off).copied().collect()
    }

    pub fn content(&self, sha256: Digest) -> Option<Content> {
        self.contents.get(sha256)
    }

    /// The file of which this is a listing. It looks at all of the box's files.
    pub fn listed_as(&self, file: &File) -> Option<(Digest, Content)> {
        self.contents().find(|(_, content)| content.is_listed_as(file))
    }

    /// The name of the source that brought a listed file.
    pub fn source_of(&self, file: &File) -> Option<&str> {
        Some(&self.source(self.listed_as(file)?.1.source).name)
    }

    pub fn contents(&self) -> impl Iterator<Item = (Digest, Content)> {
        self.contents.iter()
    }

    /// Every change to a file goes through here, which keeps its source's accounts in step.
    pub fn update(&mut self, sha256: Digest, source: SourceIndex, change: impl FnOnce(&mut Content)) {
        let mut content = self.take(sha256).unwrap_or(Content::of_source(source));
        change(&mut content);
        if self.source(source).is_spool() && !self.source(content.source).is_spool() {
            content.source = source;
        }
        if content.progress != Progress::Awaited {
            self.rejections.retain(|&(_, rejected, _)| rejected != sha256);
        }
        for source in self.sources.iter_mut().filter(|_| content.progress != Progress::Awaited) {
            let is_spool = source.is_spool();
            let settled = source
                .accounts
                .iter_mut()
                .filter(|(window, it)| !it.awaited.is_empty() && content.settles(**window, is_spool));
            settled.for_each(|(_, account)| _ = account.awaited.remove(&sha256));
        }
        self.book(&content, 1);
        self.contents.set(sha256, Some(content));
    }

    fn take(&mut self, sha256: Digest) -> Option<Content> {
        let content = self.content(sha256)?;
        self.contents.set(sha256, None);
        self.book(&content, -1);
        Some(content)
    }

    fn book(&mut self, content: &Content, sign: i8) {
        let source = self.source_mut(content.source);
        if content.progress != Progress::Awaited {
            source.files = source.files.saturating_add_signed(sign.into());
        }
        for window in content.unnamed() {
            let unnamed = &mut source.accounts.entry(window).or_default().unnamed_files;
            *unnamed = unnamed.saturating_add_signed(sign.into());
        }
    }

    pub fn add_receipt(&mut self, name: &str, window: Window, files: Vec<(Digest, String)>, rules: Rules) {
        let index = self.hear_from(name);
        let source = self.source_mut(index);
        source.receipts = Some(source.receipts.map_or((window, window), |it| (it.0.min(window), it.1.max(window))));
        let (is_spool, account) = (source.is_spool(), source.accounts.entry(window).or_default());
        if !std::mem::replace(&mut account.has_receipt, true) && account.has_excused_files {
            let is_excused = |content: &Content| (content.source, content.excused_through) == (index, Some(window));
            for (sha256, _) in Vec::from_iter(self.contents().filter(|(_, content)| is_excused(content))) {
                self.update(sha256, index, |content| content.excused_through = None);
            }
        }
        let mut named = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().unique().for_each(|(sha256, name)| named.entry(sha256).or_default().push(name));
        for (sha256, mut names) in named.into_iter().sorted_by_key(|&(sha256, _)| bucket_of(sha256)) {
            self.contents.open(Some(bucket_of(sha256)));
            names.truncate(if is_spool { 1 } else { names.len() });
            self.update(sha256, index, |content| content.name(window, names.len()));
            let content = self.content(sha256).expect("it was just named");
            let is_awaited = !content.settles(window, is_spool);
            let account = self.source_mut(index).accounts.entry(window).or_default();
            if rules >= Rules::Third && content.progress == Progress::Withdrawn {
                account.struck_off.insert(sha256);
            }
            if is_awaited && !account.struck_off.contains(&sha256) {
                account.awaited.insert(sha256, names);
            }
        }
        self.contents.open(None);
    }

    /// The files of these windows are as if no receipt had named them, from the first such window on. Their
    /// sources owe those receipts again, so that an operator can stand in for a box that is gone.
    pub fn forget_names(&mut self, windows: &BTreeSet<Window>, rules: Rules) {
        let first_meant = |content: &Content| {
            let named = content.windows.iter().copied().chain(content.named_through);
            named.filter(|&it| windows.contains(&it) && Some(it) <= content.named_through).min()
        };
        let meant = self.contents().filter_map(|(sha256, it)| Some((sha256, it.source, first_meant(&it)?)));
        for (sha256, source, first) in Vec::from_iter(meant) {
            let before = Window { start_unix_s: first.start_unix_s - 1 };
            self.update(sha256, source, |content| content.named_through = Some(before));
            for window in self.content(sha256).into_iter().flat_map(|it| it.windows).filter(|&it| it >= first) {
                // Any of the box's sources may have been the one that named it.
                for (_, owing) in (0..).zip(&mut self.sources).filter(|it| it.0 == source || rules >= Rules::Fourth) {
                    owing.accounts.entry(window).and_modify(|it| it.has_receipt = false);
                }
            }
        }
    }

    /// The window waits until the spool has listed all of the file.
    pub fn await_rest(&mut self, source: SourceIndex, window: Window, sha256: Digest, name: &str) {
        let account = self.source_mut(source).accounts.entry(window).or_default();
        account.awaited.insert(sha256, vec![Label::bare(name)]);
    }

    /// A file that the spool once took is refused now. Its windows wait for an operator, since a mended copy may follow.
    pub fn await_anew(&mut self, sha256: Digest, name: &str) {
        let is_listed = |it: &Content| it.progress == Progress::Acknowledged && it.is_split && !it.windows.is_empty();
        if let Some(content) = self.content(sha256).filter(is_listed) {
            self.update(sha256, content.source, |content| content.progress = Progress::Awaited);
            content.windows.iter().for_each(|&window| self.await_rest(content.source, window, sha256, name));
        }
    }

    pub fn reject(&mut self, name: &str, sha256: Digest, rejection: Rejection) {
        let source = self.hear_from(name);
        self.rejections.retain(|&(_, rejected, _)| rejected != sha256);
        if self.content(sha256).is_none_or(|content| content.progress == Progress::Awaited) {
            self.rejections.drain(..self.rejections.len().saturating_sub(REJECTIONS_MAX - 1));
            self.rejections.push((source, sha256, rejection));
        }
    }

    /// A file that was refused, and that no receipt names, gets a record too.
    pub fn expect(&mut self, sha256: Digest) -> Option<Content> {
        if let Some(&(source, ..)) = self.rejections.iter().find(|&&(_, rejected, _)| rejected == sha256) {
            self.update(sha256, source, |_| {});
        }
        self.content(sha256)
    }

    /// With those that an operator has dismissed.
    pub fn rejections(&self) -> impl Iterator<Item = (Digest, &Rejection)> {
        self.rejections.iter().map(|(_, sha256, rejection)| (*sha256, rejection))
    }

    pub fn rejection(&self, sha256: Digest) -> Option<&Rejection> {
        self.rejections().find(|&(it, _)| it == sha256).map(|(_, rejection)| rejection)
    }

    /// Those that a receipt for the window waits for, and those that one may yet name.
    pub fn rejections_in(&self, window: Window) -> impl Iterator<Item = (Digest, &Rejection)> {
        self.rejections.iter().filter_map(move |(brought_by, sha256, rejection)| {
            let holds_back = |(index, source): &(SourceIndex, &SourceRecord)| {
                let account = source.accounts.get(&window);
                let is_suspected = index == brought_by && rejection.windows.contains(&window);
                account.is_some_and(|it| it.awaited.contains_key(sha256))
                    || (is_suspected
                        && !source.is_vouched_for(window)
                        && account.is_none_or(|it| !it.struck_off.contains(sha256)))
            };
            let mut sources = self.all_sources().filter(|(_, source)| source.counts());
            sources.any(|it| holds_back(&it)).then_some((*sha256, rejection))
        })
    }

    /// The files that receipts for the window name and that have not come, each with its name.
    pub fn awaited(&self, window: Window) -> impl Iterator<Item = (Digest, &String)> {
        let accounts = self.sources().filter_map(move |source| source.accounts.get(&window));
        accounts
            .flat_map(|account| &account.awaited)
            .flat_map(|(&sha256, names)| names.iter().map(move |name| (sha256, name)))
    }

    /// The window no longer waits for this file. If it comes after all, it counts.
    pub fn strike_off(&mut self, window: Window, sha256: Digest) {
        for account in self.sources.iter_mut().map(|source| source.accounts.entry(window).or_default()) {
            account.awaited.remove(&sha256);
            account.struck_off.insert(sha256);
        }
    }

    /// A push has listed a file after all. It has not split the rows, so a spool's receipt waits for the spool's copy again.
    pub fn await_again(&mut self, sha256: Digest, name: &str) {
        let Some(content) = self.content(sha256) else { return };
        let source = self.source_mut(content.source);
        let is_spool = source.is_spool();
        for (&window, account) in source.accounts.iter_mut().filter(|_| is_spool) {
            let is_named = account.has_receipt && Some(window) <= content.named_through;
            if account.struck_off.remove(&sha256) && is_named && !content.settles(window, true) {
                account.awaited.insert(sha256, vec![name.to_owned()]);
            }
        }
    }

    /// An operator vouches for what the sources have delivered of one window, or of all before a time. False if there
    /// is no such source.
    pub fn give_up(&mut self, name: Option<&str>, only: Option<Window>, before: Window) -> bool {
        let (chosen, is_meant) = (self.chosen(name), |window: Window| only.map_or(window < before, |it| it == window));
        for &index in &chosen {
            self.excuse_files(index, is_meant);
            let source = self.source_mut(index);
            match only {
                Some(window) => source.accounts.entry(window).or_default().is_excused = true,
                None => source.excused_before = source.excused_before.max(before),
            }
            for (_, account) in source.accounts.iter_mut().filter(|(window, _)| is_meant(**window)) {
                account.struck_off.extend(std::mem::take(&mut account.awaited).into_keys());
            }
        }
        !chosen.is_empty()
    }

    /// Only in place of receipts that have not come. A file that one has left out stays unnamed.
    pub fn excuse_files(&mut self, index: SourceIndex, is_meant: impl Fn(Window) -> bool) {
        let accounts = &self.source(index).accounts;
        let is_open = |window: &Window| is_meant(*window) && accounts.get(window).is_none_or(|it| !it.has_receipt);
        let own = self.contents().filter(|(_, content)| content.source == index);
        let excused = own.filter_map(|(sha256, content)| Some((sha256, content.unnamed().filter(is_open).max()?)));
        for (sha256, window) in Vec::from_iter(excused) {
            self.source_mut(index).accounts.entry(window).or_default().has_excused_files = true;
            self.update(sha256, index, |content| content.excused_through = Some(window));
        }
    }

    /// Forgets the windows that are not `kept`, and the files that only they concern. A file without rows does not
    /// show which window's receipt will name it, so the newest of those stay. Gives the files that have lost their first listing, or a
    /// pushed one, as they were.
    pub fn retain_windows(&mut self, kept: &BTreeSet<Window>, rules: Rules) -> Vec<(Digest, Content)> {
        let is_kept = |window| kept.contains(&window);
        self.sources.iter_mut().for_each(|source| source.accounts.retain(|&window, _| is_kept(window)));
        let awaited = self.sources.iter().flat_map(|it| it.accounts.values().flat_map(|it| it.awaited.keys()));
        let awaited: BTreeSet<_> = awaited.collect();
        self.rejections.retain(|(_, sha256, rejection)| {
            rejection.windows.iter().any(|&window| is_kept(window))
                || (rules >= Rules::Third && awaited.contains(sha256))
        });
        let (mut without_rows, mut expiring) = (Vec::new(), Vec::new());
        self.contents.retain(|sha256, content| {
            let is_remembered = rules >= Rules::Second && content.matters_to(kept);
            let is_news = content.expired.is_empty() || !content.is_split;
            let loses_listing = !content.windows.iter().all(|&it| is_kept(it));
            expiring.extend((is_news && loses_listing).then(|| (*sha256, content.clone())));
            content.retain_windows(is_kept, is_remembered);
            let stays = is_remembered
                || !content.windows.is_empty()
                || content.named_through.is_some_and(is_kept)
                || awaited.contains(sha256);
            without_rows
                .extend((!stays && content.progress == Progress::Acknowledged).then(|| (*sha256, content.clone())));
            stays
        });
        without_rows.sort_by_key(|(_, content)| content.named_through);
        let newest = without_rows.last().and_then(|(_, content)| content.named_through);
        let recent = newest.map(|newest| window_after(newest, -FILES_WITHOUT_ROWS_SPAN_S));
        let recent = without_rows.iter().filter(|(_, it)| rules >= Rules::Second && it.named_through >= recent).count();
        let staying = without_rows.into_iter().rev().take(recent.clamp(FILES_WITHOUT_ROWS_MAX, RECEIPT_FILES_MAX));
        for (sha256, content) in staying.sorted_by_key(|&(sha256, _)| bucket_of(sha256)) {
            self.contents.open(Some(bucket_of(sha256)));
            self.contents.set(sha256, Some(content));
        }
        self.contents.open(None);
        expiring
    }

    /// Enters a listing of 0.3.0, under the only digest that it has.
    pub fn adopt_file(&mut self, blake3: Digest, window: Window, is_spooled: bool) {
        let name = if is_spooled { Source::SPOOL } else { Source::INGEST };
        let source = self.adopt_source(name);
        self.update(blake3, source, |content| {
            // 0.3.0 listed a spooled file window by window, and may have stopped half way.
            content.progress = if is_spooled { Progress::Awaited } else { Progress::Acknowledged };
            content.set_blake3(blake3);
            content.is_split |= is_spooled;
            content.windows.extend((!is_spooled || !content.windows.contains(&window)).then_some(window));
        });
    }

    pub fn adopt_refusal(&mut self, key: Digest, rejection: Rejection) {
        match (self.rejections.iter_mut().find(|it| it.1 == key), self.sources.iter().position(|it| it.is_spool())) {
            (Some((.., known)), _) => known.windows.extend(rejection.windows),
            (None, Some(source)) => self.rejections.push((source as SourceIndex, key, rejection)),
            (None, None) => {}
        }
    }

    /// A file that 0.3.0 listed has come again, and can now be named by a receipt.
    pub fn learn_sha256(&mut self, blake3: Digest, sha256: Digest) {
        if let Some(old) = self.take(blake3) {
            self.update(sha256, old.source, |content| content.take_over(old));
        }
    }
}
