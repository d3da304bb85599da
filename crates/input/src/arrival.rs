//! What a delivery changes of its file's facts.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::Window;

use crate::file::{Claim, FileFacts, Progress};
use crate::first_reading::Novelty;
use crate::listing::{Head, Listing, Part};
use crate::window::Expiries;
use crate::{Delivered, Delivery, File, Position, Route};

/// A delivery that has passed its checks.
pub(crate) struct Arrival<'a> {
    pub delivery: &'a Delivery,
    /// For its new listing.
    pub head: Head,
    pub novelty: Novelty,
    pub defined_at: Position,
    pub expiries: &'a Expiries,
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
    pub fn enter(mut self, file: &mut FileFacts) -> (Delivered, Vec<Window>) {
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
                if self.novelty != Novelty::Unknown && file.live_parts(self.expiries).any(|it| it.window != parts[0].0)
                {
                    file.pushed_apart_at = Some(self.head.added_at);
                }
                return self.carry_out(self.plan(file, true), file);
            }
            // A push cannot add to a file that is listed by time, since it does not split its rows. Version 2 has the
            // box split them instead.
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
        match self.novelty {
            Novelty::Repeat => {
                if file.is_sound() {
                    file.set_flaw(None);
                }
                return self.carry_out(self.plan(file, false), file);
            }
            Novelty::NewReading => self.end_other_readings(file),
            Novelty::Split | Novelty::Unknown => {}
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

    /// Equal counts of rows do not show that two readings agree.
    fn end_other_readings(&self, file: &mut FileFacts) {
        let (table, Head { reading, added_at: now, .. }) = (file.table, &self.head);
        let is_other = |it: &Part| it.head.is_by_time && it.head.added_at > table && it.head.reading != *reading;
        file.take_back(is_other, *now, *now);
        if file.flaw.is_some() && self.delivery.flaw.is_none() && !std::mem::take(&mut file.kept).is_empty() {
            file.suspicion = Some("was kept without some rows, and they may have come in a mended file since".into());
        }
    }

    fn has_shape_of(&self, file: &FileFacts) -> bool {
        let own = self.delivery.parts.iter().map(|(window, it)| (*window, it.rows));
        self.delivery.is_complete && file.live_parts(self.expiries).map(|part| (part.window, part.rows)).eq(own)
    }

    fn outdates(&self, part: &Part) -> bool {
        self.delivery.has_optional_column && part.head.added_at < self.defined_at
    }

    fn reads_otherwise(&self, part: &Part) -> bool {
        self.novelty == Novelty::Repeat && part.head.reading != self.head.reading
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
        let Delivery { parts, replaces, .. } = self.delivery;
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
                    } else if self.outdates(&old) || (is_lost && self.reads_otherwise(&old)) {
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
        plan.wrong.extend(live.into_keys().filter(|it| is_open && self.head.is_by_time && self.delivery.covers(*it)));
        plan
    }

    /// Gives the new objects to every listing of the same rows, so that the jobs which pinned one can read it. Those know it
    /// by its box and segment. So where these have changed it ends, and later jobs get another.
    fn restore(&self, file: &mut FileFacts, windows: &BTreeSet<Window>) {
        let (parts, now) = (&self.delivery.parts, self.head.added_at);
        let copy_of = |old: &Part| {
            let new = &parts[parts.binary_search_by_key(&old.window, |it| it.0).ok()?];
            let is_alike = self.expiries.is_live(old) || old.head.reading == self.head.reading;
            let is_kept = old.head.withdrawn_at.is_none() && !self.expiries.has_taken(old);
            (windows.contains(&old.window) && self.is_same(old) && old.rows == new.1.rows && is_alike && is_kept)
                .then_some(new)
        };
        for old in
            Vec::from_iter(file.listings.iter_mut().filter_map(|it| it.split_off(|part| copy_of(part).is_some())))
        {
            let mut new = Listing::new(old.head.clone(), old.parts().filter_map(|part| copy_of(&part)));
            let Head { node, segment, .. } = std::mem::replace(&mut new.head, old.head.clone());
            if old.head.ended_at.is_none() && (node, segment) != (old.head.node, old.head.segment) {
                let head = Head { node, segment, added_at: now, read_at: Some(old.head.first_read_at()), ..old.head };
                file.listings.push(Listing { head, ..new.clone() });
                new.head.ended_at = Some(now);
            }
            file.listings.push(new);
        }
    }

    fn carry_out(&self, plan: Plan, file: &mut FileFacts) -> (Delivered, Vec<Window>) {
        let (Plan { delivered, listed, wrong, outdated, restored }, now) = (plan, self.head.added_at);
        let is_live = |part: &Part| self.is_same(part) && self.expiries.is_live(part);
        file.take_back(|part| self.is_same(part) && wrong.contains(&part.window), now, now);
        file.change_parts(|part| outdated.contains(&part.window) && is_live(part), |head| head.ended_at = Some(now));
        if self.novelty == Novelty::Unknown {
            file.listings
                .iter_mut()
                .for_each(|it| _ = it.split_off(|it| restored.contains_key(&it.window) && is_live(it)));
            file.add_listings(restored.into_values());
        } else {
            self.restore(file, &restored.into_keys().chain(listed.iter().map(|it| it.0)).collect());
        }
        file.add_listings([Listing::new(self.head.clone(), listed.iter().copied())]);
        let new = Vec::from_iter(listed.into_iter().filter(|(window, _)| !outdated.contains(window)));
        let delivered = Delivered { is_new: !new.is_empty(), was_reread: !outdated.is_empty(), ..delivered };
        // No operator has seen these rows.
        for (window, _) in &new {
            file.kept.remove(window);
            file.excused_through.take_if(|through| window <= through);
        }
        file.end_excuses(|window| new.binary_search_by_key(&window, |it| it.0).is_ok());
        (delivered, new.into_iter().filter(|(_, it)| it.rows > 0).map(|&(window, _)| window).collect())
    }
}
