//! Loads: history, corrections and forecasts. A load vouches for its own rows, and its source owes nothing for it.

use std::collections::BTreeSet;

use itertools::Itertools;
use xorcast_model::Digest;

use crate::debts::Payer;
use crate::first_reading::folders_of;
use crate::shelf::hint_of_bytes;
use crate::source::Standing;
use crate::table::TableData;
use crate::times::{Times, time_of};
use crate::{Delivered, Delivery, Label, Position, Refusal, Route, Rule, Rules, Source, check_name};

/// Counting a window once for each file that has rows of it. One entry of the log lists them all.
pub const LOAD_PARTS_MAX: usize = 40_000;

impl TableData {
    /// All of them count, or none. They take the place of the withdrawn files that are `replaced`.
    pub fn load(
        &mut self,
        deliveries: Vec<Delivery>,
        replaced: &[String],
        rules: Rules,
        now: Position,
    ) -> Result<Delivered, Refusal> {
        if deliveries.iter().map(|it| it.parts.len()).sum::<usize>() > LOAD_PARTS_MAX {
            return Err(too_large());
        }
        let before = self.clone();
        let is_new = match rules.has(Rule::LoadDebts) {
            true => self.load_in_place_of(deliveries, replaced, rules, now),
            false => self.load_by_guesses(deliveries, rules, now),
        };
        Ok(Delivered { is_new: is_new.inspect_err(|_| *self = before)?, ..Delivered::default() })
    }

    fn load_in_place_of(
        &mut self,
        deliveries: Vec<Delivery>,
        replaced: &[String],
        rules: Rules,
        now: Position,
    ) -> Result<bool, Refusal> {
        let source = deliveries.iter().map(|it| it.source.clone()).all_equal_value().ok();
        let with_rows = deliveries.iter().flat_map(|it| &it.parts).filter(|(_, file)| file.rows > 0);
        let window_s = self.table.window_s;
        let times = Times::from_iter(with_rows.map(|&(window, _)| time_of(window, window_s)));
        self.coverage_mut().loaded.add(times.runs());
        if rules.has(Rule::PinnedDoubts) {
            self.note_outages_beside(&times, now);
            self.coverage_mut().payers_noted_from.get_or_insert(now);
        }
        let notes_payers = !replaced.is_empty() && rules.has(Rule::PinnedDoubts);
        let files = BTreeSet::from_iter(deliveries.iter().filter(|_| notes_payers).map(|it| it.sha256));
        let is_new = !self.list_loaded(deliveries, rules, now)?.is_empty();
        let places = Vec::from_iter(files.into_iter().filter_map(|it| self.find(source.as_ref()?, it)));
        let has_paid = !places.is_empty() && places.iter().all(|&it| self.file_at(it).paid_for.is_some());
        for text in replaced.iter().unique() {
            check_name("a file's name", text)?;
            let source =
                source.as_ref().ok_or(Refusal::Invalid("only files of one source can replace another".into()))?;
            let paid = self.pay_for_file(source, text, Payer { is_new, has_paid }, rules)?;
            places.iter().filter(|_| !paid.is_empty()).for_each(|&it| self.note_payment(it, &paid));
        }
        Ok(is_new)
    }

    /// Gives the source, the SHA-256 and the name of each file that is new.
    pub fn list_loaded(
        &mut self,
        deliveries: Vec<Delivery>,
        rules: Rules,
        now: Position,
    ) -> Result<BTreeSet<(Source, Digest, String)>, Refusal> {
        let (mut new_files, mut last_file) = (BTreeSet::new(), None);
        let mut deliveries = deliveries.into_iter().peekable();
        while let Some(delivery) = deliveries.next() {
            let identity = |it: &Delivery| (it.source.clone(), it.sha256, it.blake3, it.unpacked);
            let is_inside_a_file =
                last_file.replace(identity(&delivery)) == last_file && deliveries.peek().map(identity) == last_file;
            let name = delivery.parts.first().map(|(_, file)| Label::bare(&file.name)).unwrap_or_default();
            let file = (delivery.source.clone(), delivery.sha256, name);
            let delivered = self.deliver(Delivery { route: Route::Loaded, ..delivery }, rules, now)?;
            new_files.extend(delivered.is_new.then_some(file));
            // Only then can the next entry find this file, which may be its own or an equal one.
            if !is_inside_a_file {
                self.shelf.settle(now);
            }
        }
        Ok(new_files)
    }

    /// That of an equal file under the same folders. A column that was added for one of them must not hide the copy.
    pub fn content_before_alter(&self, Delivery { former_contents, parts, .. }: &Delivery) -> Option<Digest> {
        let folders = folders_of(&parts.first()?.1.name);
        former_contents.iter().flatten().copied().find(|&content| {
            let mut files = self.files_in(self.shelf.blocks_with(hint_of_bytes(content)).map(|(id, _)| id));
            !self.replaced_definitions.is_empty()
                && files.any(|(_, it)| it.content() == content && it.names.iter().any(|it| folders_of(it) == folders))
        })
    }

    /// Its source must be known, so that an operator can withdraw its files.
    pub fn note_loaded(&mut self, Delivery { source, via, parts, .. }: &Delivery) {
        if !self.sources.contains_key(source) {
            let facts = self.source_mut(source);
            (facts.standing, facts.via) = (Standing::ABSENT, Some(*via));
        }
        parts.iter().for_each(|&(window, _)| self.window_mut(window).is_loaded = true);
    }
}

pub fn too_large() -> Refusal {
    Refusal::Invalid(format!(
        "a load may have {LOAD_PARTS_MAX} windows, counted once for each file that has rows of them: load fewer at a time"
    ))
}
