//! The column `missing_share` of a table of results. A result's yardstick was fixed at its commit, and outputs never change,
//! so a job that reads the column can be reproduced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use xorcast_archive::{cells_at, place_of};
use xorcast_catalog::{Bundle, Coverage, Edition, Evidence, Usual, Yardstick, Yardsticks};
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
const TOO_MANY_COUNTS: &str =
    "missing_share would need the counts of too many keys: name some, or leave that column out";

pub(super) struct Shares {
    engine: Arc<dyn Engine>,
    yardsticks: BTreeMap<Window, (u32, Arc<Yardstick>)>,
    counts: Vec<(Coverage, Counts)>,
    /// What is left of a yardstick's evidence where meters may have moved, and [`Usual::moved`].
    moved: BTreeMap<Window, (Evidence, Option<u64>)>,
}

#[derive(Default)]
struct Counts {
    /// The results that have the two columns.
    counted: BTreeSet<Edition>,
    /// By the key's cell, in order once all are in.
    by_key: BTreeMap<Vec<u8>, Vec<(Edition, u64)>>,
    total: usize,
    keys_of: BTreeMap<Edition, usize>,
    /// All keys count as the empty one.
    are_totals: bool,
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
            let count = str::from_utf8(count).ok().and_then(xorcast_live::count_in).unwrap_or(NO_COUNT);
            let key = if self.are_totals { &[] } else { key };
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
            _ => Err(Error::invalid(TOO_MANY_COUNTS)),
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

    fn most(&self, key: &[u8], editions: &[Edition]) -> Option<u64> {
        editions.iter().filter_map(|&it| self.of(key, it)).max()
    }

    /// Each key's count in `own`, and its highest in the `earlier` results.
    fn changes(&self, own: Edition, earlier: &[Edition]) -> impl Iterator<Item = (u64, u64)> {
        let most = |key: &[u8], all: &[Edition]| self.most(key, all).unwrap_or(0);
        self.by_key.keys().map(move |key| (most(key, &[own]), most(key, earlier)))
    }
}

impl Shares {
    /// The columns by which its results are judged.
    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.counts.iter().map(|(coverage, _)| &coverage.key)
    }

    fn counts_by(&self, coverage: &Coverage) -> Option<&Counts> {
        self.counts.iter().find(|(it, _)| it == coverage).map(|(_, counts)| counts)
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
            let due = coverage.of_expected().and_then(|it| self.counts_by(&it));
            let keys = place_of(text, &coverage.key).into_iter().flat_map(|place| cells_at(text, place));
            for (row, key) in keys.enumerate() {
                let window = window_of(row);
                let Some((revision, yardstick)) = self.yardsticks.get(&window) else { continue };
                let Yardstick::ByKey { coverage: own, evidence, alike, others, .. } = &**yardstick else { continue };
                if own != coverage {
                    continue;
                }
                let (alike, others) = (editions(window, alike), editions(window, others));
                let (evidence, moved) = self.moved.get(&window).copied().unwrap_or((*evidence, None));
                let counted = |all: &[Edition]| Vec::from_iter(all.iter().map(|it| counts.counted.contains(it)));
                let evidence = evidence.unless_uncounted(&counted(&alike), &counted(&others));
                let usual = match due {
                    Some(due) => due.of(key, (window, *revision)).and_then(Usual::stated),
                    None => Some(Usual { alike: counts.most(key, &alike), other: counts.most(key, &others), moved }),
                };
                let is_counted =
                    |(count, usual): &(u64, Usual)| ![Some(*count), usual.alike, usual.other].contains(&Some(NO_COUNT));
                let counted = counts.of(key, (window, *revision)).zip(usual).filter(is_counted);
                shares[row] = counted.and_then(|(count, usual)| evidence.share(count, usual));
            }
        }
        shares
    }
}

fn editions(own: Window, peers: &[(i64, u32)]) -> Vec<Edition> {
    peers.iter().map(|&it| Yardstick::edition(own, it)).collect()
}

fn only(bundles: &[Bundle], is_needed: impl Fn(Edition) -> bool) -> Vec<Bundle> {
    let needed = bundles.iter().filter_map(|Bundle { store, results, bytes }| {
        let results = Vec::from_iter(results.iter().filter(|it| is_needed((it.window, it.revision))).cloned());
        (!results.is_empty()).then(|| Bundle { store: store.clone(), results, bytes: *bytes })
    });
    needed.collect()
}

/// Has `read` take these results in as few slices as their counts allow. A volume may have more than can be held, the
/// more so if its members are judged by results that lie elsewhere.
pub(super) async fn in_slices<T, F>(bundles: Vec<Bundle>, read: impl Fn(Vec<Bundle>) -> F) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    let all = Vec::from_iter(Bundle::all_of(&bundles));
    let (mut rest, mut results_max, mut done) = (&all[..], all.len(), Vec::new());
    while !rest.is_empty() {
        let (slice, later) = rest.split_at(results_max.min(rest.len()));
        match read(only(&bundles, |it| slice.binary_search(&it).is_ok())).await {
            Err(error) if error.message == TOO_MANY_COUNTS && slice.len() > 1 => results_max = slice.len().div_ceil(2),
            outcome => {
                done.push(outcome?);
                rest = later;
            }
        }
    }
    Ok(done)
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
        let (mut results, all_keys) = (results.into_iter(), Reading::new(reading.table.clone(), None));
        for (count, yardstick) in runs {
            let (own, yardstick) = (Vec::from_iter(results.by_ref().take(count)), yardstick.map(Arc::new));
            let Some(yardstick) = yardstick else { continue };
            shares
                .yardsticks
                .extend(own.iter().map(|&((window, revision), _)| (window, (revision, yardstick.clone()))));
            let Yardstick::ByKey { coverage, evidence, alike, span_lookups, .. } = &*yardstick else { continue };
            for coverage in coverage.of_expected().iter().chain([coverage]) {
                if shares.counts_by(coverage).is_none() {
                    let counts = self.count_keys(reading, coverage, bundles.clone(), false).await?;
                    shares.counts.push((coverage.clone(), counts));
                }
            }
            // Results of cluster version 2 keep their shares: a key may have given away what all others have gained.
            for (own, _) in own.into_iter().filter(|_| *span_lookups == Some(true)) {
                let (earlier, mut gains) = (editions(own.0, alike), 0);
                if shares.counts_by(coverage).is_some_and(|it| it.changes(own, &earlier).any(|it| it.0 < it.1)) {
                    let needed = only(&bundles, |it| it == own || earlier.contains(&it));
                    let all = self.count_keys(&all_keys, coverage, needed, false).await?;
                    gains = all.changes(own, &earlier).map(|it| it.0.saturating_sub(it.1)).fold(0, u64::saturating_add);
                }
                shares.moved.insert(own.0, (*evidence, Some(gains)));
            }
        }
        self.allow_for_moves(&all_keys, &bundles, &mut shares).await?;
        reading.set_shares(shares);
        Ok(())
    }

    /// That takes the counts of all keys together, even of those that the query does not read.
    async fn allow_for_moves(&self, all_keys: &Reading, bundles: &[Bundle], shares: &mut Shares) -> Result<()> {
        for (coverage, _) in &shares.counts {
            let movable = shares.yardsticks.iter().filter_map(|(&window, (revision, yardstick))| match &**yardstick {
                Yardstick::ByKey { coverage: own, evidence, alike, others, moves: Some(moves), .. }
                    if own == coverage =>
                {
                    Some(((window, *revision), *evidence, *moves, editions(window, alike), editions(window, others)))
                }
                _ => None,
            });
            let movable = Vec::from_iter(movable);
            let needed = BTreeSet::from_iter(movable.iter().flat_map(|it| it.3.iter().chain(&it.4).chain([&it.0])));
            if needed.is_empty() {
                continue;
            }
            let totals = self.count_keys(all_keys, coverage, only(bundles, |it| needed.contains(&it)), true).await?;
            for (own, evidence, moves, alike, others) in movable {
                let usual = Usual { alike: totals.most(&[], &alike), other: totals.most(&[], &others), moved: None };
                shares.moved.insert(own.0, moves.leave(evidence, totals.of(&[], own).unwrap_or(0), usual));
            }
        }
        Ok(())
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

    async fn count_keys(
        &self,
        reading: &Reading,
        coverage: &Coverage,
        bundles: Vec<Bundle>,
        are_totals: bool,
    ) -> Result<Counts> {
        let (counting, coverage) = (Arc::new(reading.for_counts(coverage.clone())), coverage.clone());
        let fetched = self.fetch_unless_lost(&counting, bundles).await?;
        let engine = self.engine.clone();
        let count = move || {
            let mut counts = Counts { are_totals, ..Counts::default() };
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
        let (mut counts, coverage) =
            (Counts::default(), Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() });
        for (revision, keys) in [(1, 2), (2, COUNTS_MAX / 4)] {
            let text = String::from_iter((0..keys).map(|key| format!("{key},7\n")));
            counts.counted.insert((Window::UNTIMED, revision));
            counts.add(&coverage, format!("k,n\n{text}").as_bytes(), &|_| (Window::UNTIMED, revision)).unwrap();
        }
        assert_eq!([1, 2].map(|revision| counts.of(b"1", (Window::UNTIMED, revision))), [Some(7), None]);
    }

    #[tokio::test]
    async fn a_volume_with_too_many_counts_is_read_in_slices_that_have_each_result_once() {
        let result = |index: u32| xorcast_catalog::Bundled {
            window: Window { start_unix_s: i64::from(index) * 900 },
            revision: 1,
            member: index,
            is_provisional: false,
            dropped_columns: Vec::new(),
        };
        let store = xorcast_catalog::Store::Volume(Vec::new());
        let volume = Bundle { store, results: (0..10).map(result).collect(), bytes: 0 };
        let read_up_to = |results_max: usize| {
            in_slices(vec![volume.clone()], move |slice: Vec<Bundle>| async move {
                let members = Vec::from_iter(slice[0].results.iter().map(|it| it.member));
                if members.len() > results_max { Err(Error::invalid(TOO_MANY_COUNTS)) } else { Ok(members) }
            })
        };
        assert_eq!(read_up_to(10).await.unwrap().len(), 1);
        assert_eq!(read_up_to(4).await.unwrap(), [vec![0, 1, 2], vec![3, 4, 5], vec![6, 7, 8], vec![9]]);
        assert!(read_up_to(0).await.is_err());
    }
}
