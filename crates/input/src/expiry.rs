//! Expires input, by the time that the grid agrees on and by no box's own.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use xorcast_model::Window;

use crate::listing::Listing;
use crate::shelf::{BlockId, Place};
use crate::table::{TableData, count};
use crate::window::{Expiry, Voucher, WindowFacts};
use crate::{Input, Position, Rule, Rules};

pub const DEFAULT_RETENTION_S: u64 = 24 * 3600;
/// Of one table's files that have expired. Each takes about 100 bytes.
pub(crate) const FILES_REMEMBERED_MAX: usize = 1 << 17;
/// Of a file that is pushed into every window.
pub(crate) const EXPIRED_LISTINGS_MAX: usize = 128;

/// Windows by table.
pub type Spared = BTreeMap<String, BTreeSet<Window>>;

impl TableData {
    pub fn has_ever_expired(&self, window: Window) -> bool {
        self.expiries.get(window).is_some_and(|expiry| expiry.had_begun)
            || self.expired_runs.range(..=window).next_back().is_some_and(|(_, &last)| window <= last)
    }

    /// An operator may call a window refilled by mistake, since the same command dismisses refused files. So it also needs
    /// its rows back, or a receipt.
    pub fn is_expired(&self, window: Window) -> bool {
        let is_refilled = || {
            let facts = self.windows.get(&window).filter(|facts| facts.is_called_refilled)?;
            let (stored, is_vouched_for) = (facts.stored(), facts.has_voucher(Voucher::Operator));
            let has_rows_back = match self.expiries.get(window) {
                Some(&Expiry { thinned_at: Some(_), known, .. }) if stored.digest == known.digest => true,
                // With a key, a count proves nothing, since it has a row as often as it came. The same files do.
                Some(&Expiry { rows: Some(rows), known, .. }) => {
                    stored.totals.rows >= rows
                        && (!self.table.has_key || stored.digest == known.digest || is_vouched_for)
                }
                _ => is_vouched_for,
            };
            Some(has_rows_back || facts.has_voucher(Voucher::Receipt))
        };
        self.has_ever_expired(window) && is_refilled() != Some(true)
    }

    /// Call it before a file is withdrawn. The window may then never have as many rows again.
    pub fn note_thinning(&mut self, window: Window, now: Position) {
        let is_known = |it: &&mut Expiry| it.rows.is_some_and(|rows| it.known.totals.rows >= rows);
        self.expiries.0.get_mut(&window).filter(is_known).into_iter().for_each(|it| it.thinned_at = Some(now));
    }

    fn is_undated(&self) -> bool {
        self.untraced.is_some()
            || self.windows.values().any(|facts| !facts.is_dated)
            || self.versions.values().any(|it| it.unix_ms.is_none())
    }

    fn cutoff_unix_ms(&self, now_unix_ms: i64, default_retention_s: u64) -> i64 {
        now_unix_ms.saturating_sub_unsigned(self.table.retention_s.unwrap_or(default_retention_s).saturating_mul(1000))
    }

    fn versions_replaced_before(&self, cutoff_unix_ms: i64) -> impl Iterator<Item = Position> {
        let pairs = self.versions.iter().tuple_windows();
        pairs.filter(move |(_, (_, next))| next.unix_ms.is_some_and(|it| it < cutoff_unix_ms)).map(|((&at, _), _)| at)
    }

    /// A window's sums go with it, so its files need a visit only to let go of their objects.
    pub fn expire(&mut self, windows: &BTreeSet<Window>, files_remembered: usize, rules: Rules, now: Position) {
        let mut visited = BTreeSet::new();
        if rules.has(Rule::KnownResends) {
            self.pass_on_set_aside_rows(windows);
        }
        for &window in windows {
            // Stragglers that expire in their turn say nothing of what the window once had.
            let was_whole = !self.is_expired(window);
            let is_short_refill = was_whole && self.has_ever_expired(window) && self.may_lack_unowed_files(window);
            let short_since = self.refilled_short_since(window).filter(|_| rules.has(Rule::RememberedInput));
            let Some(facts) = self.windows.remove(&window) else { continue };
            let expiry = self.expiries.0.entry(window).or_default();
            expiry.short_since = short_since;
            if was_whole || expiry.at.is_empty() {
                (expiry.known, expiry.known_from) = (facts.stored(), expiry.at.last().copied().unwrap_or(0));
            }
            expiry.rows = expiry.rows.max(Some(facts.stored().totals.rows).filter(|_| was_whole));
            expiry.had_begun |= facts.has_begun();
            if rules.has(Rule::KnownResends) {
                let was_so_before = expiry.was_all_named.unwrap_or(expiry.at.is_empty());
                expiry.was_all_named = Some(was_so_before && facts.is_all_named());
                expiry.was_refilled_short = expiry.was_refilled_short.or(is_short_refill.then_some(true));
            }
            if self.loaders.is_some() && facts.has_standing_load() {
                expiry.linked =
                    Some(facts.linked().chain(expiry.linked.take().into_iter().flatten()).unique().collect());
            }
            expiry.at.push(now);
            for (&id, &is_visited) in &facts.blocks {
                self.shelf.blocks[&id].windows -= 1;
                let is_spent = self.shelf.blocks[&id].windows == 0;
                self.spent.extend(is_spent.then_some(id));
                visited.extend((is_visited || is_spent).then_some(id));
            }
            self.shelf.close(window);
            // Where nobody noted the times of its rows, every query would need the window for ever.
            if self.spills.get(&window).is_some_and(|it| it.0.first().is_some_and(|run| run.0 == Window::EARLIEST)) {
                self.spills.remove(&window);
            }
            self.touched.insert(window);
        }
        let mut remembered = 0;
        let forgotten = self.spent.iter().rev().copied().skip_while(|id| {
            remembered += self.shelf.blocks[id].files as usize;
            remembered <= files_remembered
        });
        for id in Vec::from_iter(forgotten) {
            self.spent.remove(&id);
            visited.remove(&id);
            self.forget_block(id, now);
        }
        visited.into_iter().for_each(|id| self.visit(id, now));
    }

    /// A file's set-aside rows stand under its previous window. If that expires, the one before it takes its place.
    /// Where its files differ in that, only their blocks could tell, which may be out of reach.
    fn pass_on_set_aside_rows(&mut self, expiring: &BTreeSet<Window>) {
        let mut heirs = BTreeMap::new();
        let earlier =
            |it: &WindowFacts| Vec::from_iter(it.segments.values().flat_map(|it| it.set_aside_rows.keys().copied()));
        for (window, facts) in expiring.iter().filter_map(|it| self.windows.get_key_value(it)) {
            let heir = earlier(facts).into_iter().map(|it| heirs.get(&it).copied().unwrap_or(it)).all_equal_value();
            heirs.extend(heir.ok().map(|it| (Some(*window), it)));
        }
        let all = self.windows.iter().take_while(|_| !heirs.is_empty());
        let following = all.filter(|(_, facts)| earlier(facts).iter().any(|it| heirs.contains_key(it)));
        for window in Vec::from_iter(following.map(|it| *it.0)) {
            for part in self.windows[&window].segments.values_mut() {
                for (previous, rows) in std::mem::take(&mut part.set_aside_rows) {
                    count(&mut part.set_aside_rows, heirs.get(&previous).copied().unwrap_or(previous), rows, true);
                }
            }
        }
    }

    pub fn forget_block(&mut self, id: BlockId, now: Position) {
        let Some(manifest) = self.shelf.blocks[&id].manifest else {
            return self.shelf.remove(id).iter().for_each(|file| self.forget(&file.listings, now));
        };
        for (window, listed_at) in self.shelf.drop_manifest(manifest).summary().listed_at {
            self.note_forgotten(window, self.expiries.after(window, listed_at), now);
        }
    }

    pub fn visit(&mut self, id: BlockId, now: Position) {
        if let Some(manifest) = self.shelf.blocks[&id].manifest {
            return self.shelf.release_objects_of(manifest);
        }
        for index in 0..self.shelf.blocks[&id].files as usize {
            self.edit(Place(id, index), |_, _| {});
            let listings = &mut self.shelf.files_mut(id)[index].listings;
            let has_expired = |listing: &Listing| listing.parts().all(|part| self.expiries.has_taken(&part));
            let surplus = listings
                .iter()
                .filter(|it| !it.head.is_by_time && has_expired(it))
                .count()
                .saturating_sub(EXPIRED_LISTINGS_MAX);
            let oldest =
                Vec::from_iter(listings.extract_if(.., |it| !it.head.is_by_time && has_expired(it)).take(surplus));
            self.forget(&oldest, now);
        }
    }

    fn forget(&mut self, listings: &[Listing], now: Position) {
        for part in listings.iter().flat_map(Listing::parts).filter(|part| part.rows > 0) {
            self.note_forgotten(part.window, self.expiries.end_of(&part), now);
        }
    }

    fn note_forgotten(&mut self, window: Window, counted_until: Option<Position>, now: Position) {
        if let (Some(expiry), end) = (self.expiries.0.get_mut(&window), counted_until.unwrap_or(now)) {
            expiry.forgotten = Some(expiry.forgotten.map_or((now, end), |(at, through)| (at, through.max(end))));
        }
    }
}

impl Input {
    /// Whether some input has come since the last `Command::Age`, and so has no date to expire from.
    pub fn has_undated_input(&self) -> bool {
        self.tables.values().any(|data| data.is_undated())
    }

    pub fn overdue_windows(&self, now_unix_ms: i64, default_retention_s: u64) -> Spared {
        let overdue = self.tables.iter().map(|(name, data)| {
            let cutoff_unix_ms = data.cutoff_unix_ms(now_unix_ms, default_retention_s);
            let old =
                data.windows.iter().filter(|(_, facts)| facts.is_dated && facts.keep_from_unix_ms < cutoff_unix_ms);
            (name.clone(), BTreeSet::from_iter(old.map(|(&window, _)| window)))
        });
        overdue.filter(|(_, windows)| !windows.is_empty()).collect()
    }

    pub fn overdue_versions(&self, now_unix_ms: i64, default_retention_s: u64) -> BTreeSet<Position> {
        let tables = self.tables.values();
        tables.flat_map(|it| it.versions_replaced_before(it.cutoff_unix_ms(now_unix_ms, default_retention_s))).collect()
    }

    pub(crate) fn date(&mut self, now_unix_ms: i64) -> bool {
        let undated = self.names_where(TableData::is_undated);
        for name in &undated {
            let data = &mut *self.tables[name];
            data.date_untraced(now_unix_ms);
            for window in Vec::from_iter(data.windows.iter().filter(|(_, facts)| !facts.is_dated).map(|(&it, _)| it)) {
                let facts = &mut *data.windows[&window];
                (facts.keep_from_unix_ms, facts.is_dated) = (facts.keep_from_unix_ms.max(now_unix_ms), true);
            }
            for version in
                Vec::from_iter(data.versions.iter().filter(|(_, it)| it.unix_ms.is_none()).map(|(&at, _)| at))
            {
                data.versions[&version].unix_ms = Some(now_unix_ms);
            }
        }
        !undated.is_empty()
    }

    pub(crate) fn expire(
        &mut self,
        now_unix_ms: i64,
        default_retention_s: u64,
        spared: &Spared,
        spared_versions: &BTreeSet<Position>,
        now: Position,
    ) -> bool {
        let versions = &self.overdue_versions(now_unix_ms, default_retention_s) - spared_versions;
        let mut did_expire = !versions.is_empty();
        for name in self.names_where(|data| versions.iter().any(|it| data.versions.contains_key(it))) {
            versions.iter().for_each(|version| _ = self.tables[&name].versions.remove(version));
        }
        for (name, mut windows) in self.overdue_windows(now_unix_ms, default_retention_s) {
            windows.retain(|window| spared.get(&name).is_none_or(|spared| !spared.contains(window)));
            if !windows.is_empty() {
                self.tables[&name].expire(&windows, FILES_REMEMBERED_MAX, self.rules, now);
                did_expire = true;
            }
        }
        did_expire
    }
}
