//! Lists a file's rows, once.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::{Digest, Window};

use crate::file::{Claim, FileFacts, Progress, packed_copy_of};
use crate::listing::{Head, Listing, Part};
use crate::recovery::check_seen;
use crate::shelf::{Place, hint_of_bytes};
use crate::table::TableData;
use crate::window::Expiries;
use crate::{Delivered, Delivery, File, Position, Refusal, Route, Source, check_name};

impl TableData {
    pub fn deliver(&mut self, mut delivery: Delivery, now: Position) -> Result<Delivered, Refusal> {
        self.check_delivery(&delivery, now)?;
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
        if !is_loaded && (source.name != Source::INGEST || self.shelf.files(place.0)[place.1].source == *source) {
            self.hear_from(source, Some(delivery.via), route == Route::Spooled);
        }
        parts.iter().map(|&(window, _)| window).chain([home]).for_each(|it| self.renew(it, route != Route::Pushed));

        let suspicion = self.earlier_withdrawal(&delivery, &self.shelf.blocks[&place.0].holder);
        let may_differ = delivery.has_optional_column && !self.replaced_definitions.is_empty();
        let reading = if may_differ { Head::reading_by(&self.table.definition) } else { 0 };
        let head = Head { is_by_time: route != Route::Pushed, reading, added_at: now, ..Head::default() };
        let defined_at = self.defined_at();
        let (mut delivered, grown) = self.edit(place, |file, expiries| {
            if suspicion.is_some()
                && file.progress != Progress::Acknowledged
                && file.live_parts(expiries).next().is_none()
            {
                (file.suspected_at, file.suspicion) = (Some(now), suspicion);
            }
            let head = Head { suspected_at: file.suspected_at, ..head };
            Arrival { delivery: &delivery, head, defined_at, expiries }.enter(file)
        });
        grown.into_iter().for_each(|window| self.window_mut(window).grew_at = now);
        if parts.iter().any(|(_, file)| file.rows > 0) {
            self.look_for_equals(place, [sha256, blake3].into_iter().chain(delivery.unpacked));
        }
        if is_loaded || delivery.word.is_some() {
            self.edit(place, |file, _| file.named_through = file.named_through.max(Some(home)));
        }
        if let Some(word) = delivery.word.clone().filter(|_| delivery.is_complete) {
            delivered.lagging = self.hear_word(source, delivery.via, word, now);
        }
        delivered.starts_debt =
            !was_owed && is_owed(self) && (self.expects_receipts() || self.loaded != Default::default());
        Ok(delivered)
    }

    fn check_delivery(&mut self, delivery: &Delivery, now: Position) -> Result<(), Refusal> {
        let Delivery { ref source, ref parts, via, sha256, blake3, route, stored_after, .. } = *delivery;
        check_seen(stored_after, self.defined_at(), now)?;
        self.check_sources([source])?;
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
        (!undoes_it).then(|| match table == self.table.created_at {
            true => format!("was withdrawn from {source} before"),
            false => "was withdrawn before the table was made again".to_owned(),
        })
    }

    /// Once one file with this content is known to be shared, so are all others that have rows.
    fn look_for_equals(&mut self, place: Place, digests: impl Iterator<Item = Digest>) {
        for digest in digests {
            let is_equal = |file: &FileFacts| file.sha256 == digest || file.unpacked == Some(digest);
            'blocks: for id in Vec::from_iter(self.shelf.blocks_with(hint_of_bytes(digest)).map(|(id, _)| id)) {
                self.shelf.open(id);
                let equals = Vec::from_iter(self.shelf.files(id).iter().positions(is_equal).map(|it| Place(id, it)));
                for other in equals.into_iter().filter(|&it| it != place) {
                    self.edit(place, |file, _| file.is_shared = true);
                    if self.edit(other, |file, _| std::mem::replace(&mut file.is_shared, true)) {
                        break 'blocks;
                    }
                }
            }
        }
    }
}

/// A delivery that has passed its checks.
struct Arrival<'a> {
    delivery: &'a Delivery,
    /// For its new listing.
    head: Head,
    defined_at: Position,
    expiries: &'a Expiries,
}

/// What becomes of a delivery's parts.
#[derive(Default)]
struct Plan<'a> {
    delivered: Delivered,
    listed: Vec<&'a (Window, File)>,
    /// Windows in which the file has other rows than were listed.
    wrong: BTreeSet<Window>,
    /// Windows in which it was listed without a column.
    outdated: BTreeSet<Window>,
    /// Listings with new objects for lost ones. Jobs that pinned those read these.
    restored: BTreeMap<Window, Listing>,
}

impl<'a> Arrival<'a> {
    /// Also gives the windows that have new rows.
    fn enter(mut self, file: &mut FileFacts) -> (Delivered, Vec<Window>) {
        let Delivery { ref source, ref parts, ref flaw, route, is_complete, .. } = *self.delivery;
        file.hear_from(source);
        parts.first().into_iter().for_each(|(_, it)| file.add_name(&it.name));
        (file.blake3, file.rejection) = (self.delivery.blake3, None);
        file.unpacked = self.delivery.unpacked.or(file.unpacked);
        if file.progress == Progress::Withdrawn {
            // A push undoes a withdrawal. A spool's receipt then waits for the spool's copy again.
            let pushers =
                |window: &Window| file.claims.iter().filter(|it| it.window == *window).map(|it| it.is_pushed).min();
            file.struck_off.retain(|window, _| pushers(window) == Some(true));
            file.progress = Progress::Awaited;
        }
        let has_live_parts = file.live_parts(self.expiries).next().is_some();
        if route == Route::Pushed {
            let is_empty = file.progress == Progress::Acknowledged && parts[0].1.rows == 0;
            if file.route == Route::Pushed || !(has_live_parts || is_empty) {
                (file.route, file.progress) = (route, Progress::Acknowledged);
                file.set_flaw(flaw.as_deref());
                file.set_aside_rows = self.delivery.set_aside_rows;
                return self.carry_out(self.plan(file, true), file);
            }
            // A push cannot add to a file that is listed by time, since it does not split its rows.
            self.head.is_by_time = true;
            if self.has_shape_of(file) {
                return self.carry_out(self.plan(file, false), file);
            }
            let earlier = file.live_parts(self.expiries).flat_map(|part| part.file(file.blake3).objects).collect();
            return (Delivered { earlier, ..Delivered::default() }, Vec::new());
        }
        if file.route == Route::Pushed {
            self.replace_pushes(file);
        }
        if !has_live_parts || file.route != Route::Spooled {
            file.route = route;
        }
        let is_open = file.progress == Progress::Awaited
            || !has_live_parts
            || file.flaw.is_some()
            || file.live_parts(self.expiries).any(|part| self.outdates(&part));
        let plan = self.plan(file, is_open);
        let is_news = !plan.listed.is_empty() || !plan.wrong.is_empty() || flaw.is_some() != file.flaw.is_some();
        if is_open && (is_complete || is_news) {
            file.progress = if is_complete { Progress::Acknowledged } else { Progress::Awaited };
            file.set_aside_rows = self.delivery.set_aside_rows;
        }
        file.set_flaw(flaw.as_deref());
        self.carry_out(plan, file)
    }

    fn has_shape_of(&self, file: &FileFacts) -> bool {
        let own = self.delivery.parts.iter().map(|(window, it)| (*window, it.rows));
        self.delivery.is_complete && file.live_parts(self.expiries).map(|part| (part.window, part.rows)).eq(own)
    }

    fn outdates(&self, part: &Part) -> bool {
        self.delivery.has_optional_column && part.head.added_at < self.defined_at
    }

    /// Where the same bytes come both ways they count once, in the windows of their times.
    fn replace_pushes(&self, file: &mut FileFacts) {
        let now = self.head.added_at;
        file.progress = Progress::Awaited;
        if self.has_shape_of(file) {
            file.change_parts(|part| self.expiries.is_live(part), |head| head.is_by_time = true);
            return;
        }
        // A window that has lost the pushed rows waits for the rest of the file.
        let waiting = file.live_parts(self.expiries).filter(|_| !self.delivery.is_complete).map(|part| part.window);
        for window in Vec::from_iter(waiting) {
            file.claim(Claim {
                window,
                source: file.source.clone(),
                is_pushed: false,
                names: vec![file.name()],
                at: now,
            });
            file.struck_off.remove(&window);
        }
        file.take_back(|part| self.expiries.is_live(part), now, now);
    }

    /// A pushed file's twins are other files.
    fn is_same(&self, part: &Part) -> bool {
        self.head.is_by_time || part.head.name == self.delivery.parts[0].1.name
    }

    /// A file that `is_open` has just the rows that this delivery says. Any other keeps those that it has had.
    fn plan(&self, file: &FileFacts, is_open: bool) -> Plan<'a> {
        let Delivery { parts, replaces, listed_from, is_complete, .. } = self.delivery;
        let (same, twins): (Vec<_>, Vec<_>) = file.live_parts(self.expiries).partition(|part| self.is_same(part));
        let mut live = BTreeMap::from_iter(same.into_iter().map(|part| (part.window, part)));
        let had = BTreeSet::from_iter(file.parts().filter(|it| !is_open && file.belongs(it)).map(|it| it.window));
        let mut plan = Plan::default();
        for part @ (window, new) in parts {
            match live.remove(window) {
                None if is_open || had.contains(window) => {
                    plan.delivered.twin = twins.iter().find(|it| it.window == *window).map(|it| it.head.name.clone());
                }
                None => continue,
                Some(old) => {
                    let is_lost = old.wholes().any(|object| replaces.contains(&object.id));
                    if old.rows != new.rows && (is_lost || self.outdates(&old) || (is_open && self.head.is_by_time)) {
                        plan.wrong.insert(*window);
                    } else if self.outdates(&old) {
                        plan.outdated.insert(*window);
                    } else {
                        let objects = old.file(new.content).objects;
                        if is_lost {
                            let mut restored = Listing::new(old.head.clone(), [part]);
                            restored.head.name.clone_from(&old.head.name);
                            plan.restored.insert(*window, restored);
                        } else if objects != new.objects {
                            plan.delivered.earlier.extend(objects);
                        }
                        continue;
                    }
                }
            }
            plan.listed.push(part);
        }
        let is_covered = |window: &Window| {
            listed_from.is_none_or(|it| *window < it)
                && (*is_complete || parts.first().is_some_and(|it| it.0 <= *window))
        };
        plan.wrong.extend(live.into_keys().filter(|it| is_open && self.head.is_by_time && is_covered(it)));
        plan
    }

    fn carry_out(&self, plan: Plan, file: &mut FileFacts) -> (Delivered, Vec<Window>) {
        let (Plan { delivered, listed, wrong, outdated, restored }, now) = (plan, self.head.added_at);
        let is_live = |part: &Part| self.is_same(part) && self.expiries.is_live(part);
        file.take_back(|part| self.is_same(part) && wrong.contains(&part.window), now, now);
        file.change_parts(|part| outdated.contains(&part.window) && is_live(part), |head| head.ended_at = Some(now));
        file.listings.iter_mut().for_each(|it| _ = it.split_off(|it| restored.contains_key(&it.window) && is_live(it)));
        file.add_listings(restored.into_values().chain([Listing::new(self.head.clone(), listed.iter().copied())]));
        let new = Vec::from_iter(listed.into_iter().filter(|(window, _)| !outdated.contains(window)));
        let delivered = Delivered { is_new: !new.is_empty(), was_reread: !outdated.is_empty(), ..delivered };
        // No operator has seen these rows.
        for (window, _) in &new {
            file.kept.remove(window);
            file.excused_through.take_if(|through| window <= through);
        }
        (delivered, new.into_iter().filter(|(_, it)| it.rows > 0).map(|&(window, _)| window).collect())
    }
}
