//! What share of each key a live result probably lacks, judged by the schedule's committed results.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use xorcast_catalog::{BASELINE_WINDOWS, Coverage, Schedule};
use xorcast_model::{Digest, NodeId, Window, cbor};

use crate::keyed::Keyed;

const KEYS_MAX: usize = 200_000;
const COLUMN: &str = "missing_share";
/// Collectors deliver about once a minute. Older readings are due, however few any box has had.
const DUE_AFTER_MS: i64 = 90_000;
/// A key that has more than this, times what is due, does not report evenly through its window.
const EVEN_PACE_MAX: f64 = 1.05;

/// The count of each key.
pub type Tally = Keyed<u64>;

/// A stored format: each key's highest count in the last windows' results. Only a whole result lowers one that a whole one gave.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Usual {
    /// Of the SQL and the columns.
    #[n(0)]
    query: Digest,
    /// The last result that went into it, and whether that was whole.
    #[n(1)]
    last: (Window, bool),
    #[n(2)]
    has_had_whole: bool,
    /// Each with its age in results.
    #[n(3)]
    counts: Keyed<(u64, u8)>,
    /// Of each key whose highest count is not its newest: the last ones, newest first.
    #[cbor(n(4), default)]
    since: Keyed<[u64; BASELINE_WINDOWS]>,
}

fn query_of(schedule: &Schedule) -> Digest {
    Digest::of(&cbor::encode(&(&schedule.sql, &schedule.coverage, schedule.window_s)))
}

impl Usual {
    pub(crate) fn new(schedule: &Schedule) -> Self {
        Self {
            query: query_of(schedule),
            last: (Window::EARLIEST, false),
            has_had_whole: false,
            counts: Keyed::default(),
            since: Keyed::default(),
        }
    }

    pub fn is_for(&self, schedule: &Schedule) -> bool {
        self.query == query_of(schedule)
    }

    pub(crate) fn would_learn(&self, window: Window, is_whole: bool) -> bool {
        (window, is_whole) > self.last
    }

    pub(crate) fn with(&self, window: Window, is_whole: bool, tally: &Tally) -> Self {
        let (is_new, mut counts, mut since) = (window > self.last.0, BTreeMap::new(), BTreeMap::new());
        for key in self.counts.keys().chain(tally.keys().filter(|key| self.counts.get(key).is_none())) {
            let (mut last, count) = (self.since.get(key).unwrap_or_default(), tally.get(key));
            last.rotate_right(is_new.into());
            last[0] = count.unwrap_or(0);
            let (highest, age) = self.counts.get(key).unwrap_or_default();
            let age = age.saturating_add(is_new.into());
            let stays = usize::from(age) < BASELINE_WINDOWS || (self.has_had_whole && !is_whole);
            let candidates = last.into_iter().zip(0..).chain(stays.then_some((highest, age)));
            let best = candidates.max_by_key(|&(count, age)| (count, Reverse(age)));
            if let Some(best) = best.filter(|it| it.0 > 0 || count.is_some()) {
                counts.insert(key, best);
                since.extend((best.1 > 0).then_some((key, last)));
            }
        }
        Self {
            query: self.query,
            last: (window, is_whole),
            has_had_whole: self.has_had_whole || is_whole,
            counts: counts.into(),
            since: since.into(),
        }
    }

    /// To a hundredth of a percent, rounded up. Results that may have lacked rows themselves cannot show that none are missing.
    fn share(&self, key: &str, count: u64, progress: f64) -> Option<f64> {
        let whole = self.counts.get(key)?.0;
        let expected = (whole as f64 * progress).round().max(1.0);
        // All of its readings may be due already.
        if count < whole && count as f64 > (expected * EVEN_PACE_MAX).ceil() {
            return None;
        }
        Some(((expected - count as f64).max(0.0) * 1e4 / expected).ceil() / 1e4)
            .filter(|&it| self.has_had_whole || it > 0.0)
    }
}

pub fn tally(output: &[u8], coverage: &Coverage) -> Result<Tally, String> {
    let mut reader = csv::Reader::from_reader(output);
    let header = reader.headers().map_err(|error| error.to_string())?;
    let column = |name: &String| {
        let position = header.iter().position(|column| column == name);
        position.ok_or_else(|| format!("the query has no column {name:?}: it has {:?}", Vec::from_iter(header)))
    };
    let (key, count) = (column(&coverage.key)?, column(&coverage.count)?);
    let mut tally = BTreeMap::<String, u64>::new();
    for row in reader.records() {
        let row = row.map_err(|error| error.to_string())?;
        let rows = row[count].parse().map_err(|_| format!("{:?} is not a count", coverage.count))?;
        let sum = tally.entry(row[key].to_owned()).or_default();
        *sum = sum.saturating_add(rows);
        if tally.len() > KEYS_MAX {
            return Err(format!("{:?} has over {KEYS_MAX} values", coverage.key));
        }
    }
    Ok(tally.into())
}

/// The share of a window's readings that should be there by now: as much as the boxes that are furthest have, of their
/// rows in the window before. Keys cannot tell, since an island may lack a part of every one.
pub fn progress(elapsed_ms: i64, window_s: u32, rows: &BTreeMap<NodeId, u64>, before: &BTreeMap<NodeId, u64>) -> f64 {
    let of_window = |ms: i64| (ms as f64 / 1e3 / f64::from(window_s)).clamp(0.0, 1.0);
    let ratio = |(node, &rows): (&NodeId, &u64)| Some(rows as f64 / *before.get(node).filter(|&&it| it > 0)? as f64);
    let mut ratios = Vec::from_iter(rows.iter().filter_map(ratio));
    ratios.sort_by(|a, b| b.total_cmp(a));
    match ratios.get(ratios.len() / 4) {
        Some(ratio) if of_window(elapsed_ms) < 1.0 => {
            ratio.clamp(of_window(elapsed_ms - DUE_AFTER_MS), of_window(elapsed_ms))
        }
        _ => of_window(elapsed_ms),
    }
}

/// The CSV with one more column, and a row for each usual key that it has none of. Its own bytes stay as they are.
pub(crate) fn with_shares(
    output: &[u8],
    tally: &Tally,
    coverage: &Coverage,
    usual: Option<&Usual>,
    progress: f64,
) -> csv::Result<Vec<u8>> {
    let share = |key: &str| {
        let share = usual.and_then(|usual| usual.share(key, tally.get(key).unwrap_or(0), progress));
        share.map_or(String::new(), |share| share.to_string())
    };
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(output);
    let (mut header, mut row, mut text) = (csv::StringRecord::new(), csv::StringRecord::new(), Vec::new());
    let mut start = 0;
    let mut copy_up_to = |end: u64, cell: &str| {
        let line = &output[std::mem::replace(&mut start, end as usize)..end as usize];
        text.extend([line.strip_suffix(b"\n").unwrap_or(line), b",", cell.as_bytes(), b"\n"].concat());
    };
    reader.read_record(&mut header)?;
    let mut names = [COLUMN.to_owned()].into_iter().chain((1..).map(|number| format!("{COLUMN}_{number}")));
    let name = names.find(|name| !header.iter().any(|it| it == name)).expect("there is no end of names");
    copy_up_to(reader.position().byte(), &name);
    let key_column = header.iter().position(|it| it == coverage.key).unwrap_or(0);
    while reader.read_record(&mut row)? {
        copy_up_to(reader.position().byte(), &share(&row[key_column]));
    }
    let mut writer = csv::Writer::from_writer(&mut text);
    for key in usual.iter().flat_map(|it| it.counts.keys()).filter(|key| tally.get(key).is_none()) {
        let cells = (0..header.len()).map(|column| if column == key_column { key } else { "" });
        writer.write_record(cells.chain([share(key).as_str()]))?;
    }
    writer.flush()?;
    drop(writer);
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(counts: &[(&str, u64)]) -> Tally {
        BTreeMap::from_iter(counts.iter().copied()).into()
    }

    fn usual(results: &[(bool, &[(&str, u64)])]) -> Usual {
        let last = (Window::EARLIEST, false);
        let none = Usual {
            query: Digest::default(),
            last,
            has_had_whole: false,
            counts: Keyed::default(),
            since: Keyed::default(),
        };
        (0..).zip(results).fold(none, |usual, (start_unix_s, (is_whole, counts))| {
            usual.with(Window { start_unix_s }, *is_whole, &tally(counts))
        })
    }

    #[test]
    fn a_long_storm_does_not_become_the_usual() {
        let (full, short): (&[_], &[_]) = (&[("a", 100)], &[("a", 50)]);
        let share =
            |is_whole, times| usual(&[vec![(true, full)], vec![(is_whole, short); times]].concat()).share("a", 50, 1.0);
        assert_eq!([share(false, 300), share(true, 3), share(true, 4)], [Some(0.5), Some(0.5), Some(0.0)]);
        assert_eq!([50, 25].map(|count| usual(&[(false, short)]).share("a", count, 1.0)), [None, Some(0.5)]);
    }

    #[test]
    fn the_highest_count_gives_way_to_the_highest_of_those_after_it() {
        let counts = [100, 99, 98, 97, 10, 10, 10, 10].map(|count| [("a", count)]);
        let results = Vec::from_iter(counts.iter().map(|it| (true, &it[..])));
        let highest = |results| usual(results).counts.get("a").unwrap().0;
        assert_eq!([4, 5, 6, 7, 8].map(|taken| highest(&results[..taken])), [100, 99, 98, 97, 10]);
    }

    #[test]
    fn a_key_that_reports_early_in_its_window_is_not_called_whole_until_it_is() {
        let usual = usual(&[(true, &[("a", 40)])]);
        assert_eq!([5, 10, 30, 40].map(|count| usual.share("a", count, 0.25)), [Some(0.5), Some(0.0), None, Some(0.0)]);
    }

    #[test]
    fn every_key_gets_its_share_and_the_text_is_kept() {
        let usual = usual(&[(true, &[("a\n,", 100), ("dark, too", 10)])]);
        let coverage = Coverage { key: "k".into(), count: "n".into() };
        let output = b"missing_share,k,n\n\"\",\"a\n,\",45\n,new,1\n";
        let text = with_shares(output, &tally(&[("a\n,", 45), ("new", 1)]), &coverage, Some(&usual), 0.5).unwrap();
        let expected = "missing_share,k,n,missing_share_1\n\"\",\"a\n,\",45,0.1\n,new,1,\n,\"dark, too\",,1\n";
        assert_eq!(String::from_utf8(text).unwrap(), expected);
    }

    #[test]
    fn a_hundred_thousand_keys_have_their_shares() {
        let coverage = Coverage { key: "k".into(), count: "n".into() };
        let output = |count| (0..100_000).fold("k,n\n".to_owned(), |csv, key| csv + &format!("T{key},{count}\n"));
        let count = |count| super::tally(output(count).as_bytes(), &coverage).unwrap();
        let usual: Usual = cbor::decode(&cbor::encode(&usual(&[]).with(Window::UNTIMED, true, &count(8)))).unwrap();
        let text = with_shares(output(6).as_bytes(), &count(6), &coverage, Some(&usual), 1.0).unwrap();
        assert_eq!(String::from_utf8(text).unwrap().lines().filter(|it| it.ends_with(",6,0.25")).count(), 100_000);
    }

    #[test]
    fn an_open_window_is_judged_by_the_boxes_that_are_furthest_and_by_the_clock() {
        let boxes = |rows: &[u64]| BTreeMap::from_iter((0..).map(NodeId).zip(rows.iter().copied()));
        let at = |minutes: i64, rows| progress(minutes * 60_000, 600, &boxes(rows), &boxes(&[100; 5]));
        assert_eq!(at(5, &[40, 40, 10, 0, 400]), 0.4);
        assert_eq!([at(5, &[10; 5]), at(5, &[90; 5]), at(5, &[]), at(10, &[90; 5])], [0.35, 0.5, 0.5, 1.0]);
    }
}
