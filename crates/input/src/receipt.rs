//! Receipts, and files that could not be read. Files and receipts may come in any order, and no clock matters.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Digest, NodeId, Window};

use crate::effect::Note;
use crate::file::{Claim, Progress, shortened};
use crate::shelf::hint_of_bytes;
use crate::table::TableData;
use crate::window::Voucher;
use crate::{Files, Position, Rejection, Rule, Rules, Source, Verdict, changed};

/// Every source may have sent the same unreadable bytes, such as none.
pub(crate) const HOLDERS_SEARCHED_MAX: usize = 16;

impl TableData {
    pub fn add_receipt(
        &mut self,
        source: &Source,
        window: Window,
        files: Vec<(Digest, String)>,
        is_pushed: bool,
        rules: Rules,
        now: Position,
    ) {
        self.has_begun_by(source, Some(window));
        let facts = self.source_mut(source);
        facts.receipts = Some(facts.receipts.map_or((window, window), |it| (it.0.min(window), it.1.max(window))));
        facts.resumed_with.get_or_insert(window);
        self.renew(window, true);
        let voucher = self.voucher_by_receipt(source, window, &files, rules);
        let mut named = BTreeMap::<_, Vec<_>>::new();
        files.into_iter().unique().for_each(|(sha256, name)| named.entry(sha256).or_default().push(name));
        // In order of block, so that each is unpacked once.
        let named = named.into_iter().map(|(sha256, names)| (self.find_or_add(source, sha256, window), names)).sorted();
        let (mut first_named, mut returned) = (BTreeSet::new(), Vec::new());
        for (place, mut names) in named {
            names.truncate(if is_pushed { names.len() } else { 1 });
            self.edit(place, |file, _| {
                first_named.extend(file.claims.is_empty().then_some(file.sha256));
                returned.extend(file.possible_menders.as_ref().map(|_| place));
                file.hear_from(source);
                file.named_through = file.named_through.max(Some(window));
                file.claim(Claim { window, source: source.clone(), is_pushed, names, at: now });
            });
            self.note_strays(place, rules);
        }
        returned.into_iter().for_each(|place| self.edit(place, |file, _| file.meet_fellows(&first_named)));
        // An operator only stands in for a receipt. A file that the receipt leaves out is probably half written.
        if self.window_mut(window).vouchers.insert(source.clone(), voucher).is_none_or(|it| it == Voucher::Operator) {
            self.note_news(window, rules, now);
            self.end_excuses(source, window);
        }
        self.end_outage_for(window);
    }

    fn end_excuses(&mut self, source: &Source, window: Window) {
        // Every source's first receipt comes here, and the search takes as long as there are sources.
        if !self.windows[&window].notes.contains_key(&(source.clone(), Note::Excused)) {
            return;
        }
        for (place, _) in self.files_noted(window..=window, |own, note| own == source && *note == Note::Excused) {
            self.edit(place, |file, _| {
                file.excused_through = None;
                file.end_excuses(|_| true);
            });
        }
    }

    pub fn reject(
        &mut self,
        source: &Source,
        via: NodeId,
        sha256: Digest,
        rejection: Rejection,
        rules: Rules,
        now: Position,
    ) -> Verdict {
        let Rejection { name, reason, windows, unpacked } = rejection;
        self.check_sources([source])?;
        self.check_may_spool(source)?;
        self.hear_from(source, Some(via), source.name != Source::INGEST);
        self.has_begun_by(source, windows.iter().min().copied());
        let own = windows.last().map(|&it| self.find_or_add(source, sha256, it)).or_else(|| self.find(source, sha256));
        let blocks = self.shelf.blocks_with(hint_of_bytes(sha256)).map(|(id, _)| id).take(HOLDERS_SEARCHED_MAX);
        let others = Vec::from_iter(blocks).into_iter().filter_map(|id| self.find_in(id, sha256));
        for place in BTreeSet::from_iter(others.chain(own)) {
            self.edit(place, |file, expiries| {
                if file.live_parts(expiries).any(|part| part.head.is_by_time) {
                    // These bytes were read before, here or by another source. Their rows count, and a mended copy may follow.
                    let was_sound = rules.has(Rule::KnownResends) && file.is_sound();
                    file.set_flaw(Some(&reason));
                    file.refused_since = was_sound.then_some(now);
                } else if Some(place) == own && file.progress != Progress::Withdrawn {
                    file.rejection = Some((name.clone(), shortened(&reason)));
                    file.rejected_in.extend(windows.iter().map(|&window| (window, now)));
                    if rules.has(Rule::KnownResends) {
                        file.unpacked = file.unpacked.or(unpacked);
                        file.first_refused_at.get_or_insert(now);
                    }
                }
                if Some(place) == own {
                    file.add_name(&name);
                }
            });
        }
        changed(true)
    }
}

impl Files<'_> {
    /// Whether a receipt of this source has named these bytes.
    pub fn is_named(&self, table: &str, source: &Source, sha256: Digest) -> bool {
        self.data(table).is_some_and(|data| {
            let mut files = data.files_in(data.blocks_of(source, hint_of_bytes(sha256)));
            files.any(|(_, file)| file.sha256 == sha256 && file.named_through.is_some())
        })
    }
}
