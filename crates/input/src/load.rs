//! Loads: history, corrections and forecasts. A load vouches for its own rows, and its source owes nothing for it.

use std::collections::BTreeSet;

use xorcast_model::Digest;

use crate::coverage::key_of;
use crate::first_reading::folders_of;
use crate::links::windows_by_file;
use crate::shelf::hint_of_bytes;
use crate::source::Standing;
use crate::table::TableData;
use crate::{Delivered, Delivery, Label, Position, Refusal, Route, Rule, Rules};

/// Counting a window once for each file that has rows of it. One entry of the log lists them all.
pub const LOAD_PARTS_MAX: usize = 40_000;

impl TableData {
    /// All of them count, or none.
    pub fn load(&mut self, deliveries: Vec<Delivery>, rules: Rules, now: Position) -> Result<Delivered, Refusal> {
        let windows = || deliveries.iter().flat_map(|it| &it.parts).map(|&(window, _)| window);
        if windows().count() > LOAD_PARTS_MAX {
            return Err(too_large());
        }
        let before = self.clone();
        if let Some((first, last)) = windows().min().zip(windows().max()).filter(|_| !rules.has(Rule::LoadSpans)) {
            self.loaded.add((first.start_unix_s * 1000, last.close_unix_ms(self.table.window_s) - 1), 1);
        }
        let files = windows_by_file(&deliveries);
        if rules.has(Rule::LoadSpans) {
            self.link_windows(&files);
        }
        let (mut new_files, mut last_file) = (BTreeSet::new(), None);
        let mut deliveries = deliveries.into_iter().peekable();
        while let Some(delivery) = deliveries.next() {
            let identity = |it: &Delivery| (it.source.clone(), it.sha256, it.blake3, it.unpacked);
            let is_inside_a_file =
                last_file.replace(identity(&delivery)) == last_file && deliveries.peek().map(identity) == last_file;
            let name = delivery.parts.first().map(|(_, file)| Label::bare(&file.name)).unwrap_or_default();
            let file = (delivery.source.clone(), delivery.sha256, name);
            let delivered = self.deliver(Delivery { route: Route::Loaded, ..delivery }, rules, now);
            new_files.extend(delivered.inspect_err(|_| self.clone_from(&before))?.is_new.then_some(file));
            // Only then can the next entry find this file, which may be its own or an equal one.
            if !is_inside_a_file {
                self.shelf.settle(now);
            }
        }
        for (source, sha256, name) in &new_files {
            self.note_replacement(source, name, &files[&key_of(source, *sha256)]);
        }
        if rules.has(Rule::LoadSpans) {
            self.revive_results(files.into_values().flat_map(|it| it.into_keys()).collect());
        }
        Ok(Delivered { is_new: !new_files.is_empty(), ..Delivered::default() })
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
