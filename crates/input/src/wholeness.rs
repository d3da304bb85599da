//! Whether a window is whole. A pin, `doctor`, `table feeds`, the console and retention all ask this one function.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Digest, NodeId, Window};

use crate::effect::Note;
use crate::source::{SourceFacts, Standing};
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Cause, Doubt, Input, Label, NO_BOX, RefusedFile, Rule, Shortfall, Source, Unvouched, Wholeness};

const AWAITED_NAMES_MAX: usize = 3;
const DOUBTS_PER_SOURCE_MAX: usize = 16;

impl TableData {
    /// Whoever submits a job by hand vouches for it, if the table has no spool and has never had a receipt.
    pub fn wholeness(&self, window: Window, is_scheduled: bool) -> Wholeness {
        let mut shortfalls = BTreeMap::<Source, Shortfall>::new();
        let mut refused = BTreeSet::new();
        let mut refuse = |source, name: &String, reason: &String| {
            let node = self.box_of(source).unwrap_or_default();
            refused.insert(RefusedFile { window, node, name: name.clone(), reason: reason.clone() });
        };
        let doubts = self.doubts(window);
        for (source, doubt) in &doubts {
            if let Cause::Flawed(reason) = &doubt.cause {
                refuse(source, &Label::new(&doubt.name, doubt.sha256).of_strays().to_string(), reason);
            }
            let own = &mut shortfalls.entry(source.clone()).or_default().doubts;
            own.extend((own.len() < DOUBTS_PER_SOURCE_MAX).then(|| doubt.clone()));
        }
        if is_scheduled || self.expects_receipts() {
            for (source, facts, voucher) in self.vouchers(window) {
                if (facts.is_owed() && voucher.is_none()) || facts.has_untaken_files() {
                    let shortfall = shortfalls.entry(source.clone()).or_default();
                    (shortfall.lacks_receipt, shortfall.is_undecided) = (true, facts.is_undecided());
                    shortfall.unvouched = facts.stream.as_ref().and_then(|it| it.obstacle(window, self.table.window_s));
                    if self.own_voucher(source, window).is_some_and(Voucher::is_in_doubt) {
                        shortfall.unvouched = Some(Unvouched::SpoolWasLost);
                    }
                }
            }
            for (source, note, count) in self.notes(window) {
                let is_owed = || self.sources.get(source).is_some_and(|it| self.is_owed_for(it, window));
                match note {
                    // Even a stopped source's: it is probably half written, and counts twice.
                    Note::Unnamed => shortfalls.entry(source.clone()).or_default().unnamed_files = count,
                    Note::Awaited { names } if is_owed() => {
                        let Shortfall { awaited_files, awaited_names, .. } =
                            shortfalls.entry(source.clone()).or_default();
                        *awaited_files += count;
                        awaited_names.extend((awaited_names.len() < AWAITED_NAMES_MAX).then(|| names.clone()));
                    }
                    Note::Refused { name, reason, is_awaited, .. }
                        if is_owed() && (*is_awaited || self.voucher(source, window).is_none()) =>
                    {
                        refuse(source, name, reason);
                    }
                    _ => {}
                }
            }
        }
        for (source, shortfall) in &mut shortfalls {
            shortfall.via = match shortfall.unvouched {
                Some(Unvouched::HeldBy(node)) => Some(node),
                _ => self.box_of(source),
            };
        }
        // No box is missing for a debt.
        for load in self.withdrawn_loads(window) {
            shortfalls.entry(load.source.clone()).or_default().withdrawn_load.get_or_insert(Box::new(load));
        }
        Wholeness {
            is_expired: self.is_expired(window) || self.is_lost(window),
            // That depends on the rules, which `Input::wholeness` knows.
            is_sourceless: false,
            shortfalls: shortfalls.into_iter().collect(),
            refused_files: refused.into_iter().collect(),
        }
    }

    /// The files whose rows count in no final result, until an operator has withdrawn or kept them.
    pub fn doubts(&self, window: Window) -> Vec<(Source, Doubt)> {
        let minds_equal_files = !self.table.has_key && !self.table.counts_equal_files;
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (source, note, _) in self.notes(window) {
            if let (Note::Shared { likenesses, sha256, .. }, true) = (note, minds_equal_files) {
                likenesses.iter().for_each(|it| holders.entry(it).or_default().push((source, sha256)));
            }
        }
        // Without a key, a file that came after a flawed one was kept may be its mended copy.
        let grew_at = self.windows.get(&window).filter(|_| !self.table.has_key).map_or(0, |facts| facts.grew_at);
        let doubts = self.notes(window).filter_map(|(source, note, _)| {
            let (sha256, name, cause) = match note {
                Note::Flawed { sha256, name, reason, kept_at } if *kept_at < Some(grew_at) => {
                    (sha256, name, Cause::Flawed(reason.clone()))
                }
                Note::Suspect { sha256, name, why } => (sha256, name, Cause::Other(why.clone())),
                Note::Shared { sha256, name, likenesses, is_by_time, is_kept: false }
                    if !self.table.counts_equal_files =>
                {
                    // Two pushes into different windows are no pair. A push and a file that goes by time are, anywhere,
                    // and even with a key, since no one job need read both.
                    let unlike = |&likeness: &Digest| {
                        let mut from =
                            self.shared.range((likeness, !is_by_time, Source::default(), Digest::default())..);
                        from.next().filter(|it| (it.0, it.1) == (likeness, !is_by_time)).map(|it| &it.2)
                    };
                    let mut here = likenesses.iter().filter_map(|it| holders.get(it)).flatten();
                    let here = here.find(|&&it| it != (source, sha256)).map(|it| it.0);
                    let other = here.or_else(|| likenesses.iter().find_map(unlike))?;
                    let is_original =
                        self.windows[&window].notes.contains_key(&(source.clone(), Note::Original(*sha256)));
                    (
                        sha256,
                        name,
                        if is_original { Cause::CopiedBy(other.clone()) } else { Cause::EqualTo(other.clone()) },
                    )
                }
                _ => return None,
            };
            Some((source.clone(), Doubt { name: name.clone(), sha256: *sha256, cause }))
        });
        // A file may equal another both by its bytes and by its rows.
        let is_equal = |it: &Doubt| matches!(it.cause, Cause::EqualTo(_) | Cause::CopiedBy(_));
        let doubts =
            doubts.dedup_by(|a, b| (&a.0, a.1.sha256) == (&b.0, b.1.sha256) && is_equal(&a.1) && is_equal(&b.1));
        self.doubts_of_skipped(window).chain(doubts).collect()
    }

    fn notes(&self, window: Window) -> impl Iterator<Item = (&Source, &Note, u32)> {
        let notes = self.windows.get(&window).into_iter().flat_map(|facts| &facts.notes);
        notes.map(|((source, note), &count)| (source, note, count as u32))
    }

    fn own_voucher(&self, source: &Source, window: Window) -> Option<Voucher> {
        self.windows.get(&window)?.vouchers.get(source)
    }

    /// Any receipt is one here, even if it is in doubt.
    pub fn voucher(&self, source: &Source, window: Window) -> Option<Voucher> {
        let own =
            self.own_voucher(source, window).map(|it| if it == Voucher::Operator { it } else { Voucher::Receipt });
        own.or_else(|| standing_voucher(self.sources.get(source)?, window))
    }

    pub fn lacks_retired_source(&self, window: Window) -> bool {
        self.sources.iter().any(|(source, facts)| {
            !facts.is_owed()
                && facts.receipts.is_some_and(|(first, last)| (first..=last).contains(&window))
                && self.voucher(source, window) != Some(Voucher::Receipt)
        })
    }

    /// For every source that it concerns, whose word the window rests on.
    fn vouchers(&self, window: Window) -> impl Iterator<Item = (&Source, &SourceFacts, Option<Voucher>)> {
        let own = self.windows.get(&window).map(|facts| &facts.vouchers);
        self.sources.iter().filter_map(move |(source, facts)| {
            let own = match own.and_then(|vouchers| vouchers.get(source)) {
                Some(voucher) if voucher.is_in_doubt() => None,
                Some(Voucher::AcceptedReceipt) => Some(Voucher::Operator),
                own => own,
            };
            let is_in_doubt = facts.stream.as_ref().is_some_and(|it| it.may_have_lost_rows_of(window));
            let voucher = own.or(standing_voucher(facts, window));
            let voucher = voucher.filter(|&it| !(is_in_doubt && it == Voucher::Receipt));
            (voucher.is_some() || self.concerns(facts, window)).then_some((source, facts, voucher))
        })
    }
}

fn standing_voucher(source: &SourceFacts, window: Window) -> Option<Voucher> {
    (Some(window) < source.excused_before.max(source.pause.as_ref().map(|it| it.end))).then_some(Voucher::Operator)
}

impl Input {
    /// A lookup table lacks nothing.
    pub fn wholeness(&self, table: &str, window: Window, is_scheduled: bool) -> Wholeness {
        let data = self.data(table).filter(|data| !data.table.is_lookup);
        let is_sourceless = is_scheduled && data.is_some_and(|data| data.is_sourceless(window, self.rules));
        Wholeness { is_sourceless, ..data.map(|data| data.wholeness(window, is_scheduled)).unwrap_or_default() }
    }

    /// The files of a window whose rows count in no final result.
    pub fn doubts(&self, table: &str, window: Window) -> Vec<(Source, Doubt)> {
        self.data(table).map(|data| data.doubts(window)).unwrap_or_default()
    }

    /// The boxes of which the window may lack rows by an operator's word, though they owe nothing.
    pub fn given_up(&self, table: &str, window: Window) -> BTreeSet<NodeId> {
        let no_box = self.rules.has(Rule::OwedReceipts).then_some(NO_BOX);
        self.given_up_sources(table, window).into_values().filter_map(|node| node.or(no_box)).collect()
    }

    /// Their sources, each with its box if it has one.
    pub fn given_up_sources(&self, table: &str, window: Window) -> BTreeMap<&Source, Option<NodeId>> {
        let Some(data) = self.data(table).filter(|data| !data.is_expired(window)) else { return BTreeMap::new() };
        let unvouched = data.vouchers(window).filter(|&(_, facts, voucher)| match (voucher, &facts.standing) {
            (None, Standing::Stopped { owed_before }) => window < *owed_before,
            _ => voucher == Some(Voucher::Operator),
        });
        let noted = data.notes(window).filter(|&(source, note, _)| match note {
            Note::Awaited { .. } => !data.sources.get(source).is_some_and(|it| data.is_owed_for(it, window)),
            _ => *note == Note::GivenUp,
        });
        let sources = unvouched.map(|it| it.0).chain(noted.map(|it| it.0)).chain(data.given_up_loaders(window));
        sources.map(|source| (source, data.box_of(source))).collect()
    }

    /// An operator's word does not count here.
    pub fn has_every_receipt(&self, table: &str, window: Window) -> bool {
        let mut vouchers = self.data(table).into_iter().flat_map(|data| data.vouchers(window));
        vouchers.all(|(_, facts, voucher)| !facts.is_owed() || voucher == Some(Voucher::Receipt))
    }

    /// Whether a source that sent receipts in the window's time, and has been stopped since, has none for it.
    pub fn lacks_retired_source(&self, table: &str, window: Window) -> bool {
        self.data(table).is_some_and(|data| data.lacks_retired_source(window))
    }

    /// Whether the window is whole by its sources' own receipts, and every file that they name has come or was withdrawn.
    pub fn has_met_receipts(&self, table: &str, window: Window) -> bool {
        let mut notes = self.data(table).into_iter().flat_map(|data| data.notes(window));
        self.has_every_receipt(table, window)
            && self.wholeness(table, window, true).is_whole()
            && notes.all(|(_, note, _)| *note != Note::StruckOff)
    }
}
