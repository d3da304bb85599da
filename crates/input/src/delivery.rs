//! Lists a file's rows, once.

use itertools::Itertools;
use xorcast_model::Digest;

use crate::arrival::Arrival;
use crate::file::{FileFacts, Progress, packed_copy_of};
use crate::first_reading::Novelty;
use crate::listing::{Head, Part};
use crate::persistent::Shared;
use crate::recovery::check_seen;
use crate::shelf::{Place, hint_of_bytes};
use crate::table::TableData;
use crate::{Delivered, Delivery, Position, Refusal, Route, Rule, Rules, Source, check_name};

impl TableData {
    pub fn deliver(&mut self, mut delivery: Delivery, rules: Rules, now: Position) -> Result<Delivered, Refusal> {
        self.check_delivery(&delivery, now)?;
        if rules.has(Rule::KnownResends) {
            delivery.unpacked = self.content_before_alter(&delivery).or(delivery.unpacked);
        }
        let may_differ = delivery.has_optional_column && !self.replaced_definitions.is_empty();
        let reading = if may_differ { Head::reading_by(&self.table.definition) } else { 0 };
        let mut head = Head { is_by_time: delivery.route != Route::Pushed, reading, added_at: now, ..Head::default() };
        let novelty = if rules.has(Rule::KnownResends) {
            self.check_undoing(&delivery)?;
            self.check_reading(&delivery, &mut head)?
        } else {
            Novelty::Unknown
        };
        let is_loaded = delivery.route == Route::Loaded;
        if is_loaded {
            self.note_loaded(&delivery);
            delivery.route = Route::PushedByTime;
        }
        let is_owed = |data: &Self| data.sources.get(&delivery.source).is_some_and(|it| it.is_owed());
        let was_owed = is_owed(self);
        let Delivery { ref source, ref parts, sha256, blake3, route, arrived_in, .. } = delivery;
        let home = parts.last().map_or(arrived_in, |&(window, _)| window);
        let place = self.find_or_add(source, sha256, home);
        if let Some(unnamed) = self.find(source, blake3).filter(|&it| it != place) {
            self.learn_sha256(unnamed, place);
        }
        let is_heard = !is_loaded && !self.is_from_before_stop(source, delivery.via, delivery.word.as_ref());
        if is_heard && (source.name != Source::INGEST || self.shelf.files(place.0)[place.1].source == *source) {
            self.hear_from(source, Some(delivery.via), route == Route::Spooled);
            self.shorten_pause(source, home);
            self.has_begun_by(source, parts.iter().map(|&(window, _)| window).chain([home]).min());
        }
        parts.iter().map(|&(window, _)| window).chain([home]).for_each(|it| self.renew(it, route != Route::Pushed));

        let suspicion = self.earlier_withdrawal(&delivery, &self.shelf.blocks[&place.0].holder);
        let suspicion = suspicion.or_else(|| self.earlier_dismissal(&delivery));
        if rules.has(Rule::KnownResends) && suspicion.is_some() && self.is_withdrawn(source, sha256) {
            // It loses its tombstone now, though nobody has undone the withdrawal.
            self.dismissed.get_or_insert_default().insert(delivery.unpacked.unwrap_or(sha256));
        }
        let is_new = novelty == Novelty::NewReading;
        let suspicion = suspicion.or_else(|| is_new.then(|| self.namesake(&delivery)).flatten());
        let suspicion = suspicion.or_else(|| is_new.then(|| self.copy_read_otherwise(&delivery)).flatten());
        let suspicion =
            suspicion.map(|why| (why, None)).or_else(|| is_new.then(|| self.mended_copy(&delivery)).flatten());
        let (defined_at, row_digest) =
            (self.defined_at(), delivery.row_digest.filter(|_| rules.has(Rule::KnownResends)));
        let is_unwatched = rules.has(Rule::OwedReceipts) && !is_loaded && !self.expects_receipts();
        let (mut delivered, grown) = self.edit(place, |file, expiries| {
            if let Some((why, menders)) = suspicion
                && file.progress != Progress::Acknowledged
                && file.live_parts(expiries).next().is_none()
            {
                (file.suspected_at, file.suspicion, file.possible_menders) = (Some(now), Some(why), menders);
            }
            // While a twin counts, the bytes have no tombstone.
            if (novelty, route, source.node) == (Novelty::NewReading, Route::Pushed, None)
                && file.progress == Progress::Acknowledged
                && file.parts().any(|it| it.head.withdrawn_at.is_some() && it.head.added_at > file.table)
            {
                let why = format!("has come as {:?} after a copy was withdrawn", parts[0].1.name);
                file.suspected_at = Some(now);
                file.set_suspicion(why);
            }
            if is_loaded && rules.has(Rule::LoadDebts) {
                file.loaded_by = Some(source.clone());
            }
            file.row_digest = row_digest.or(file.row_digest.filter(|_| !is_new));
            let head = Head { suspected_at: file.suspected_at, ..head };
            let outcome = Arrival { delivery: &delivery, head, novelty, defined_at, expiries }.enter(file);
            file.pushed_in_part_at =
                file.pushed_in_part_at.or(is_unwatched.then_some(now)).filter(|_| file.progress == Progress::Awaited);
            outcome
        });
        if rules.has(Rule::KnownResends) {
            self.note_returns(place, rules, now);
            self.take_back_moved_pushes(place, now);
        }
        if delivered.is_new && rules.has(Rule::ProvedStreams) {
            self.count_if_wide(&delivery);
        }
        grown.into_iter().for_each(|window| self.window_mut(window).grew_at = now);
        for &(window, _) in parts {
            if self.windows.get(&window).is_some_and(|it| it.news_at.is_none()) {
                self.note_news(window, rules, now);
            }
        }
        if parts.iter().any(|(_, file)| file.rows > 0) {
            self.look_for_equals(
                place,
                [sha256, blake3].into_iter().chain(delivery.unpacked).chain(row_digest),
                rules,
                now,
            );
        }
        if self.coverage.is_some() && self.shelf.files_mut(place.0)[place.1].suspicion.is_some() {
            self.coverage_mut().note_return(delivery.unpacked.unwrap_or(sha256), true);
        }
        if is_loaded || delivery.word.is_some() {
            self.edit(place, |file, _| file.named_through = file.named_through.max(Some(home)));
        } else {
            self.note_strays(place, rules);
        }
        self.weigh_skipped(source, parts.iter().map(|&(window, _)| window));
        if let Some(word) = delivery.word.clone().filter(|_| delivery.is_complete) {
            delivered.lagging = self.hear_word(source, delivery.via, word, rules, now);
        }
        delivered.starts_debt = !was_owed && is_owed(self) && (self.expects_receipts() || self.has_had_loads());
        Ok(delivered)
    }

    fn check_delivery(&mut self, delivery: &Delivery, now: Position) -> Result<(), Refusal> {
        let Delivery { ref source, ref parts, via, sha256, blake3, route, stored_after, .. } = *delivery;
        check_seen(stored_after, self.defined_at(), now)?;
        self.check_sources([source])?;
        if route == Route::Spooled && delivery.word.is_none() {
            self.check_may_spool(source)?;
        }
        let is_one_file = parts.iter().map(|(_, file)| (file.segment, &file.name)).all_equal()
            && parts.iter().all(|(_, file)| (file.node, file.content) == (via, blake3));
        if !is_one_file || !parts.is_sorted_by(|a, b| a.0 < b.0) || (route == Route::Pushed && parts.len() != 1) {
            return Err(Refusal::Invalid("the parts of a delivery must be of one file, in order".into()));
        } else if route == Route::Spooled && [sha256, blake3].iter().any(|&it| self.is_withdrawn(source, it)) {
            return Err(Refusal::Withdrawn);
        }
        for (window, file) in parts {
            check_name("a file's name", &file.name)?;
            let was_removed = self.losses.get(window).is_some_and(|losses| {
                losses.withdrawn_at > stored_after
                    || losses.removals.keys().any(|it| it.withdrawn_at.is_none() && it.until > stored_after)
            });
            if was_removed || self.expiries.after(*window, stored_after).is_some() {
                return Err(Refusal::Swept);
            }
        }
        let ([(window, file)], Route::Pushed) = (&parts[..], route) else { return Ok(()) };
        if self.pushed_file(*window, source, &file.name).is_some_and(|listed| listed.content != blake3) {
            return Err(Refusal::FileDiffers { node: via, window: *window, name: file.name.clone() });
        }
        let place =
            [sha256, blake3].into_iter().filter(|_| delivery.has_optional_column).find_map(|it| self.find(source, it));
        let lacks_column = |part: Part| {
            part.head.is_by_time
                && part.head.added_at < self.defined_at()
                && (part.window, part.rows) != (*window, file.rows)
        };
        if place.is_some_and(|place| self.file_at(place).live_parts(&self.expiries).any(lacks_column)) {
            return Err(Refusal::NeedsSplit { name: file.name.clone() });
        }
        Ok(())
    }

    /// A file that went by its BLAKE3 has come again, and can now be named by a receipt.
    fn learn_sha256(&mut self, from: Place, to: Place) {
        let old = self.edit(from, |file, _| {
            let FileFacts { table, ref source, sha256, blake3, is_shared, .. } = *file;
            let blank = FileFacts { table, source: source.clone(), sha256, blake3, is_shared, ..FileFacts::default() };
            std::mem::replace(file, blank)
        });
        self.edit(to, |file, _| {
            if !old.listings.is_empty() {
                (file.blake3, file.progress, file.route) = (old.blake3, old.progress, old.route);
                (file.excused_through, file.kept) = (old.excused_through, old.kept);
                file.add_listings(old.listings);
            }
        });
    }

    /// A collector that sends its outbox again, through another box or to a new table, also sends what was withdrawn.
    fn earlier_withdrawal(&self, delivery: &Delivery, holder: &Source) -> Option<String> {
        let withdrawal =
            |digest: Digest| self.withdrawn.range((digest, Source::default())..).next().filter(|it| it.0.0 == digest);
        let content = delivery.unpacked.unwrap_or(delivery.sha256);
        let digests = [delivery.sha256, delivery.blake3, content, packed_copy_of(content)];
        let ((_, source), &table) = digests.into_iter().find_map(withdrawal)?;
        // An operator undoes a withdrawal by pushing the file to the same box.
        let is_its_own = |digest| self.withdrawn.contains_key(&(digest, holder.clone()));
        let undoes_it =
            delivery.route != Route::Spooled && holder.node.is_some() && digests.into_iter().any(is_its_own);
        (!undoes_it || self.is_amid_resends).then(|| match table == self.table.created_at {
            true => format!("was withdrawn from {source} before"),
            false => "was withdrawn before the table was made again".to_owned(),
        })
    }

    fn earlier_dismissal(&self, delivery: &Delivery) -> Option<String> {
        let dismissed = self.dismissed.as_ref()?;
        let was_dismissed = delivery.unpacked.iter().chain([&delivery.sha256]).any(|it| dismissed.contains(it));
        was_dismissed.then(|| "was dismissed or withdrawn before, and may have come as a mended file since".to_owned())
    }

    /// It would be another source's file, and the withdrawal would stand.
    fn check_undoing(&self, Delivery { source, sha256, parts, .. }: &Delivery) -> Result<(), Refusal> {
        let first = self.withdrawn.range((*sha256, Source::default())..).next().map(|((_, holder), _)| holder);
        let is_named_collector =
            |it: &&Source| it.node.is_none() && self.sources.get(*it).is_some_and(|it| it.is_collector);
        match first.filter(is_named_collector).filter(|it| self.is_withdrawn(it, *sha256)) {
            Some(named)
                if source.name == Source::INGEST
                    && parts.iter().any(|it| it.1.rows > 0)
                    && !self.has_bytes_of(source, *sha256) =>
            {
                Err(Refusal::Invalid(format!(
                    "these bytes were withdrawn from {named}. To undo that, push them with --source {named}, put them into its \
                     spool again, and run `table dismiss --keep-rows`"
                )))
            }
            _ => Ok(()),
        }
    }

    fn has_bytes_of(&self, source: &Source, sha256: Digest) -> bool {
        self.files_in(self.blocks_of(source, hint_of_bytes(sha256))).any(|(_, file)| file.sha256 == sha256)
    }

    /// Once one file with this content is known to be shared, so are all others that have rows.
    fn look_for_equals(&mut self, place: Place, digests: impl Iterator<Item = Digest>, rules: Rules, now: Position) {
        for digest in digests {
            let is_equal = |file: &Shared<FileFacts>| file.digests().contains(&digest);
            'blocks: for id in Vec::from_iter(self.shelf.blocks_with(hint_of_bytes(digest)).map(|(id, _)| id)) {
                self.shelf.open(id);
                let equals = Vec::from_iter(self.shelf.files(id).iter().positions(is_equal).map(|it| Place(id, it)));
                for other in equals.into_iter().filter(|&it| it != place) {
                    self.edit(place, |file, _| file.is_shared = true);
                    let was_shared = self.edit(other, |file, expiries| {
                        if rules.has(Rule::KnownResends)
                            && !file.is_shared
                            && file.live_parts(expiries).next().is_some()
                        {
                            file.copied_at = Some(now);
                        }
                        std::mem::replace(&mut file.is_shared, true)
                    });
                    if was_shared {
                        break 'blocks;
                    }
                }
            }
        }
    }
}
