//! The column `missing_share` of a table of results. A result's yardstick was fixed at its commit, and outputs never change,
//! so a job that reads the column can be reproduced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_archive::{cells_at, place_of};
use xorcast_catalog::{Bundle, Bundled, Coverage, Edition, Usual, Yardstick, Yardsticks};
use xorcast_model::engine::{Engine, OutputFormat, ResultFile, RowNote};
use xorcast_model::{Scratch, Window};
use xorcast_vault::Unread;

use super::missing::counts_as_csv;
use super::result_rows::{Fetched, Reading, bytes_of};
use crate::{Error, Node, Result};

/// For a cell that is not a whole number. It outlasts sums and comparisons.
const NO_COUNT: u64 = u64::MAX;
const FETCHES_AT_ONCE_MAX: usize = 64;
/// The shares of a result with more are unknown.
const KEYS_MAX: usize = 200_000;
/// Of keys in results, which is about 50 MB.
const COUNTS_MAX: usize = 2_000_000;

pub(super) struct Shares {
    engine: Arc<dyn Engine>,
    yardsticks: BTreeMap<Window, (u32, Arc<Yardstick>)>,
    counts: Vec<(Coverage, Counts)>,
    /// See [`Usual::moved`].
    moved: BTreeMap<Window, u64>,
}

#[derive(Default)]
struct Counts {
    /// The results that have the two columns.
    counted: BTreeSet<Edition>,
    /// By the key's cell, in order once all are in.
    by_key: BTreeMap<Vec<u8>, Vec<(Edition, u64)>>,
    total: usize,
    keys_of: BTreeMap<Edition, usize>,
}

impl Counts {
    fn add(&mut self, coverage: &Coverage, text: &[u8], edition_of: &dyn Fn(usize) -> Edition) -> Result<()> {
        let Some((key, count)) = place_of(text, &coverage.key).zip(place_of(text, &coverage.count)) else {
            return Ok(());
        };
        for (row, (key, count)) in cells_at(text, key).zip(cells_at(text, count)).enumerate() {
            let edition = edition_of(row);
            if !self.counted.contains(&edition) {
                continue;
            }
            let count = str::from_utf8(count).ok().and_then(|it| it.parse().ok()).unwrap_or(NO_COUNT);
            if !self.by_key.contains_key(key) {
                self.by_key.insert(key.to_vec(), Vec::new());
                self.total += 4;
            }
            let counts = self.by_key.get_mut(key).expect("it was just added");
            // A window's revisions take turns.
            match counts.iter_mut().rev().take_while(|(it, _)| it.0 == edition.0).find(|(it, _)| *it == edition) {
                Some((_, sum)) => *sum = sum.saturating_add(count),
                None => {
                    counts.push((edition, count));
                    self.total += 1;
                    if *self.keys_of.entry(edition).and_modify(|keys| *keys += 1).or_insert(1) > KEYS_MAX {
                        self.forget(edition);
                    }
                }
            }
        }
        match self.total {
            ..=COUNTS_MAX => Ok(()),
            _ => Err(Error::invalid(
                "missing_share would need the counts of too many keys: name some, or leave that column out",
            )),
        }
    }

    fn forget(&mut self, edition: Edition) {
        self.counted.remove(&edition);
        self.by_key.retain(|_, counts| {
            counts.retain(|(it, _)| *it != edition);
            !counts.is_empty()
        });
        self.total = self.by_key.values().map(|counts| 4 + counts.len()).sum();
    }

    fn of(&self, key: &[u8], edition: Edition) -> Option<u64> {
        let counts = self.by_key.get(key)?;
        let own = counts[counts.partition_point(|(it, _)| *it < edition)..].iter().take_while(|(it, _)| *it == edition);
        own.map(|&(_, count)| count).reduce(u64::saturating_add)
    }

    /// Each key's count in `own`, and its highest in the `earlier` results.
    fn changes(&self, own: Edition, earlier: &[Edition]) -> impl Iterator<Item = (u64, u64)> {
        let most = |key: &[u8], all: &[Edition]| all.iter().filter_map(|&it| self.of(key, it)).max().unwrap_or(0);
        self.by_key.keys().map(move |key| (most(key, &[own]), most(key, earlier)))
    }
}

impl Shares {
    /// The columns by which its results are judged.
    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.counts.iter().map(|(coverage, _)| &coverage.key)
    }

    /// That of a result which has no keys.
    fn overall(&self, window: Window) -> Option<f64> {
        if let Yardstick::Overall(share) = *self.yardsticks.get(&window)?.1 { share } else { None }
    }

    /// For a file that is read whole.
    pub fn add_to(&self, file: ResultFile) -> Result<ResultFile> {
        let ResultFile { window, is_provisional, .. } = file;
        let counts = match self.yardsticks.get(&window).map(|(_, it)| &**it) {
            Some(Yardstick::ByKey { coverage, .. }) => counts_in_parquet(&*self.engine, &file, coverage)?,
            _ => None,
        };
        let shares = counts.into_iter().flat_map(|text| self.of_rows(&text, |_| window));
        let row_notes = shares.map(|missing_share| RowNote { window, is_provisional, missing_share }).collect();
        Ok(ResultFile { missing_share: self.overall(window), row_notes, ..file })
    }

    /// One for each row of a CSV file.
    pub fn of_rows(&self, text: &[u8], window_of: impl Fn(usize) -> Window) -> Vec<Option<f64>> {
        let mut shares = Vec::from_iter((0..cells_at(text, 0).count()).map(|row| self.overall(window_of(row))));
        for (coverage, counts) in &self.counts {
            let keys = place_of(text, &coverage.key).into_iter().flat_map(|place| cells_at(text, place));
            for (row, key) in keys.enumerate() {
                let window = window_of(row);
                let Some((revision, yardstick)) = self.yardsticks.get(&window) else { continue };
                let Yardstick::ByKey { coverage: own, evidence, alike, others, .. } = &**yardstick else { continue };
                let earlier = |all: &[(i64, u32)]| Vec::from_iter(all.iter().map(|&it| Yardstick::edition(window, it)));
                let (alike, others) = (earlier(alike), earlier(others));
                let most = |all: &[Edition]| all.iter().filter_map(|&it| counts.of(key, it)).max();
                let is_known = |it: &Edition| counts.counted.contains(it);
                let is_blind = alike.is_empty() && !others.is_empty() && !others.iter().any(is_known);
                if own == coverage && !is_blind && alike.iter().all(is_known) {
                    let usual =
                        Usual { alike: most(&alike), other: most(&others), moved: self.moved.get(&window).copied() };
                    let is_counted = |&count: &u64| ![Some(count), usual.alike, usual.other].contains(&Some(NO_COUNT));
                    shares[row] = counts
                        .of(key, (window, *revision))
                        .filter(is_counted)
                        .and_then(|count| evidence.share(count, usual));
                }
            }
        }
        shares
    }
}

fn counts_in_parquet(engine: &dyn Engine, file: &ResultFile, coverage: &Coverage) -> Result<Option<Vec<u8>>> {
    let parquet = bytes_of(file, OutputFormat::Parquet)?;
    parquet.map_or(Ok(None), |parquet| counts_as_csv(engine, parquet.into(), coverage))
}

impl Node {
    /// It must come before the rows are read, and does nothing unless the query reads the column.
    pub(crate) async fn add_shares(&self, reading: &Arc<Reading>, bundles: &[Bundle]) -> Result<()> {
        if !reading.reads_shares() {
            return Ok(());
        }
        let results = Vec::from_iter(
            bundles.iter().flat_map(|it| &it.results).map(|it| ((it.window, it.revision), it.is_provisional)),
        );
        self.add_shares_of(reading, results).await
    }

    /// Each result comes with whether it is read as provisional.
    pub(super) async fn add_shares_of(&self, reading: &Reading, results: Vec<(Edition, bool)>) -> Result<()> {
        let asked = self.catalog.yardsticks(reading.table.name.clone(), results.clone(), self.deadline());
        let Yardsticks { runs, bundles } =
            asked.await?.ok_or_else(|| Error::unavailable("the results have expired"))?;
        let mut shares = Shares {
            engine: self.engine.clone(),
            yardsticks: BTreeMap::new(),
            counts: Vec::new(),
            moved: BTreeMap::new(),
        };
        let mut results = results.into_iter();
        for (count, yardstick) in runs {
            let (own, yardstick) = (Vec::from_iter(results.by_ref().take(count)), yardstick.map(Arc::new));
            let Some(yardstick) = yardstick else { continue };
            shares
                .yardsticks
                .extend(own.iter().map(|&((window, revision), _)| (window, (revision, yardstick.clone()))));
            let Yardstick::ByKey { coverage, alike, span_lookups, .. } = &*yardstick else { continue };
            let place = shares.counts.iter().position(|(it, _)| it == coverage).unwrap_or(shares.counts.len());
            if place == shares.counts.len() {
                shares.counts.push((coverage.clone(), self.count_keys(reading, coverage, bundles.clone()).await?));
            }
            for (own, _) in own.into_iter().filter(|_| *span_lookups == Some(true)) {
                let earlier = Vec::from_iter(alike.iter().map(|&it| Yardstick::edition(own.0, it)));
                let has_fall = shares.counts[place].1.changes(own, &earlier).any(|(count, usual)| count < usual);
                let moved = if has_fall { self.gains(reading, coverage, &bundles, own, &earlier).await? } else { 0 };
                shares.moved.insert(own.0, moved);
            }
        }
        reading.set_shares(shares);
        Ok(())
    }

    /// Of all keys together, even those that the query does not read.
    async fn gains(
        &self,
        reading: &Reading,
        coverage: &Coverage,
        bundles: &[Bundle],
        own: Edition,
        earlier: &[Edition],
    ) -> Result<u64> {
        let is_needed = |it: &&Bundled| (it.window, it.revision) == own || earlier.contains(&(it.window, it.revision));
        let needed = bundles.iter().filter_map(|Bundle { store, results, bytes }| {
            let results = Vec::from_iter(results.iter().filter(is_needed).cloned());
            (!results.is_empty()).then(|| Bundle { store: store.clone(), results, bytes: *bytes })
        });
        let (all_keys, needed) = (Reading::new(reading.table.clone(), None), Vec::from_iter(needed));
        let counts = self.count_keys(&all_keys, coverage, needed).await?;
        Ok(counts.changes(own, earlier).map(|(count, usual)| count.saturating_sub(usual)).fold(0, u64::saturating_add))
    }

    /// Leaves out those that are lost for good, so that they make shares unknown and hold nothing up.
    async fn fetch_unless_lost(&self, counting: &Arc<Reading>, mut bundles: Vec<Bundle>) -> Result<Vec<Fetched>> {
        loop {
            let fetch = async {
                let needs = self.all_needs(counting, bundles.clone(), FETCHES_AT_ONCE_MAX).await?;
                self.fetch_needs(counting, needs, FETCHES_AT_ONCE_MAX).await
            };
            let error = match fetch.await {
                Err(error) => error,
                fetched => return fetched,
            };
            let objects = Vec::from_iter(bundles.iter().flat_map(Bundle::objects));
            let unread = self.vault.unreadable(objects).await?;
            let is_lost = |bundle: &mut Bundle| bundle.objects().any(|it| unread.get(&it.id) == Some(&Unread::Lost));
            if bundles.extract_if(.., is_lost).count() == 0 {
                return Err(error);
            }
        }
    }

    async fn count_keys(&self, reading: &Reading, coverage: &Coverage, bundles: Vec<Bundle>) -> Result<Counts> {
        let (counting, coverage) = (Arc::new(reading.for_counts(coverage.clone())), coverage.clone());
        let fetched = self.fetch_unless_lost(&counting, bundles).await?;
        let engine = self.engine.clone();
        let count = move || {
            let mut counts = Counts::default();
            for mut one in fetched {
                if let Fetched::File(file, _) = &mut one
                    && let Some(text) = counts_in_parquet(&*engine, file, &coverage)?
                {
                    (file.pieces, file.format) = (vec![Scratch::unlimited().keep(text)?], OutputFormat::Csv);
                }
                let (editions, header) = one.editions_and_header()?;
                if [&coverage.key, &coverage.count].iter().all(|name| place_of(&header, name).is_some()) {
                    counts.counted.extend(editions);
                    counting.texts(one, &mut |text, result_of| {
                        counts.add(&coverage, &text, &|row| (result_of(row).window, result_of(row).revision))
                    })?;
                }
            }
            counts.by_key.values_mut().for_each(|it| it.sort_unstable());
            Ok(counts)
        };
        self.cpu.heavy(count).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_with_too_many_keys_is_not_counted() {
        let (mut counts, coverage) = (Counts::default(), Coverage { key: "k".into(), count: "n".into() });
        for (revision, keys) in [(1, 2), (2, COUNTS_MAX / 4)] {
            let text = String::from_iter((0..keys).map(|key| format!("{key},7\n")));
            counts.counted.insert((Window::UNTIMED, revision));
            counts.add(&coverage, format!("k,n\n{text}").as_bytes(), &|_| (Window::UNTIMED, revision)).unwrap();
        }
        assert_eq!([1, 2].map(|revision| counts.of(b"1", (Window::UNTIMED, revision))), [Some(7), None]);
    }
}
