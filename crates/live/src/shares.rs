//! What share of each key a live result probably lacks, judged by the schedule's committed results.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use xorcast_catalog::{Coverage, Evidence, Moves, Position, Schedule};
use xorcast_model::{Digest, NodeId, Window, cbor};

use crate::keyed::Keyed;

pub(crate) const KEYS_MAX: usize = 200_000;
const COLUMN: &str = "missing_share";
/// Collectors deliver about once a minute. Older readings are due, however few any box has had.
const DUE_AFTER_MS: i64 = 90_000;
/// A key that has more than this, times what is due, does not report evenly through its window.
const EVEN_PACE_MAX: f64 = 1.05;
/// The same for a [`FirstLook`]. Collectors are not in step, so a first file may be twice as long as the usual one.
const EVEN_FIRST_PACE_MAX: f64 = 2.0;

/// The count of each key.
pub type Tally = Keyed<u64>;

/// A stored format: each key's highest count in the results that the next one will be compared with.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Usual {
    /// Of the SQL and the columns.
    #[n(0)]
    query: Digest,
    /// The last result that went into it, and whether that was whole.
    #[n(1)]
    last: (Window, bool),
    /// A count that is level with these lacks nothing.
    #[n(2)]
    is_complete: bool,
    /// Each with a number that only 0.7.0 and earlier read.
    #[n(3)]
    counts: Keyed<(u64, u8)>,
    /// The versions of the last result's lookup tables.
    #[cbor(n(5), default)]
    lookups: Vec<Position>,
    /// Some counts are by other versions than the present ones, so meters may have moved between keys.
    #[cbor(n(6), default)]
    spans_lookups: bool,
    /// Of results with other SQL or lookup tables, where they are higher. They only rule out a share of 0.
    #[cbor(n(7), default)]
    others: Tally,
    /// The highest count of all keys together: in the results behind `counts`, and in those with other lookup tables.
    #[cbor(n(8), default)]
    totals: (Option<u64>, Option<u64>),
}

/// A committed result.
pub(crate) struct Counted {
    pub window: Window,
    pub is_whole: bool,
    pub has_same_sql: bool,
    pub lookups: Vec<Position>,
    pub tally: Arc<Tally>,
}

/// How much of one window's readings should be there by now.
#[derive(Clone, Default)]
pub struct Due {
    /// The share of those of a key that reports evenly.
    pub progress: f64,
    /// The keys that were last seen to have more than that, with their counts. Time does not make those count as even.
    ahead: Tally,
    /// Until it has been judged.
    pub first_look: Option<FirstLook>,
    /// The counts in the window's first files, and the progress that those stood for.
    first: Option<(Tally, f64)>,
}

/// The counts in each box's first file. They stand in for the figures that nobody asked for earlier in the window.
#[derive(Clone)]
pub struct FirstLook {
    pub tally: Tally,
    /// Of all that there are now.
    pub share_of_rows: f64,
}

fn highest<'a>(counts: impl Iterator<Item = (&'a str, u64)>) -> BTreeMap<&'a str, u64> {
    let mut highest = BTreeMap::new();
    for (key, count) in counts {
        let most = highest.entry(key).or_default();
        *most = count.max(*most);
    }
    highest
}

fn part_of(count: u64, progress: f64) -> u64 {
    ((count as f64 * progress).round() as u64).max(count.min(1))
}

pub(crate) fn query_of(schedule: &Schedule) -> Digest {
    Digest::of(&cbor::encode(&(&schedule.sql, &schedule.coverage, schedule.window_s)))
}

impl Usual {
    /// Results by other lookup tables than the last one's give shares only if none by the same is whole.
    pub(crate) fn new(query: Digest, results: &[Counted], is_partial: bool) -> Option<Self> {
        let last = results.iter().filter(|it| it.has_same_sql).max_by_key(|it| it.window)?;
        let is_exact = |it: &Counted| it.has_same_sql && it.lookups == last.lookups;
        let has_exact_whole = results.iter().any(|it| it.is_whole && is_exact(it));
        let (alike, others): (Vec<_>, Vec<_>) =
            results.iter().partition(|it| if has_exact_whole { is_exact(it) } else { it.has_same_sql });
        let [counts, mut higher] = [&alike, &others].map(|all| highest(all.iter().flat_map(|it| it.tally.iter())));
        higher.retain(|key, count| Some(&*count) > counts.get(key));
        let moved = others.iter().filter(|it| it.lookups != last.lookups);
        Some(Self {
            query,
            last: (last.window, last.is_whole),
            is_complete: !is_partial && alike.iter().any(|it| it.is_whole),
            counts: BTreeMap::from_iter(counts.into_iter().map(|(key, count)| (key, (count, 0)))).into(),
            lookups: last.lookups.clone(),
            spans_lookups: !alike.iter().all(|it| is_exact(it)),
            others: higher.into(),
            totals: (alike.iter().map(|it| it.tally.total()).max(), moved.map(|it| it.tally.total()).max()),
        })
    }

    /// With the highest counts of further results: of those by the last one's query, and of the others.
    pub(crate) fn raised(self, [alike, others]: [Tally; 2]) -> Self {
        let counts = highest(self.counts.iter().map(|(key, (count, _))| (key, count)).chain(alike.iter()));
        let mut higher = highest(self.others.iter().chain(others.iter()));
        higher.retain(|key, count| Some(&*count) > counts.get(key));
        let counts = BTreeMap::from_iter(counts.into_iter().map(|(key, count)| (key, (count, 0)))).into();
        Self { counts, others: higher.into(), ..self }
    }

    /// For figures that say themselves what is due. That may be for the whole window, or for the buckets so far. Only
    /// what the `last` result said shows which, and where it is less than that, the larger share is given.
    pub(crate) fn stated(expected: &Tally, last: Option<&Self>, progress: f64) -> Self {
        let whole = |key| match (expected.get(key), last.and_then(|it| it.counts.get(key))) {
            (Some(0), _) => None,
            (own, None) => own.filter(|_| progress >= 1.0),
            (Some(own), Some((before, _))) if own >= before => Some(own),
            (own, Some((before, _))) => Some(before.max((own.unwrap_or(0) as f64 / progress) as u64)),
        };
        let keys = expected.keys().chain(last.iter().flat_map(|it| it.counts.keys()));
        let tally = Arc::new(BTreeMap::from_iter(keys.filter_map(|key| Some((key, whole(key)?)))).into());
        let all = Counted { window: Window::EARLIEST, is_whole: true, has_same_sql: true, lookups: Vec::new(), tally };
        Self::new(Digest::default(), &[all], false).expect("there is a result")
    }

    /// For judging figures that are made with these versions of the lookup tables.
    pub(crate) fn for_lookups(self: &Arc<Self>, lookups: &[Position]) -> Arc<Self> {
        if self.lookups == lookups { self.clone() } else { Arc::new(Self { spans_lookups: true, ..Self::clone(self) }) }
    }

    pub fn is_for(&self, schedule: &Schedule) -> bool {
        self.query == query_of(schedule)
    }

    fn expected(&self, key: &str, progress: f64) -> Option<u64> {
        Some(part_of(self.counts.get(key)?.0, progress))
    }

    /// Gives each key's share. Results that may have lacked rows themselves cannot show that none are missing.
    fn judge<'a>(
        &'a self,
        tally: &'a Tally,
        coverage: &Coverage,
        due: &'a mut Due,
    ) -> impl Fn(&str) -> Option<f64> + use<'a> {
        let exceeds = |key: &str, count: u64, progress, pace: f64| {
            self.expected(key, progress).is_some_and(|it| count as f64 > (it as f64 * pace).ceil())
        };
        let first_look = due.first_look.take();
        let is_ahead = |&(key, count): &(&str, u64)| {
            let has_more = exceeds(key, count, due.progress, EVEN_PACE_MAX);
            let began_unevenly = first_look.as_ref().is_some_and(|look| {
                look.tally.get(key).is_none_or(|first| {
                    let pace = if first >= count { EVEN_PACE_MAX } else { EVEN_FIRST_PACE_MAX };
                    exceeds(key, first, due.progress * look.share_of_rows, pace)
                })
            });
            let had_more = due.progress < 1.0 && (due.ahead.get(key) == Some(count) || began_unevenly);
            self.counts.get(key).is_some_and(|(whole, _)| count < whole) && (has_more || had_more)
        };
        due.ahead = BTreeMap::from_iter(tally.iter().filter(is_ahead)).into();
        due.first.get_or_insert_with(|| match first_look {
            Some(look) => (look.tally, due.progress * look.share_of_rows),
            None => (tally.clone(), due.progress),
        });
        let due = &*due;
        let evidence = if coverage.expected.is_some() { Evidence::Vouched } else { Evidence::Comparable };
        let evidence = evidence.unless_partial(!self.is_complete);
        let [alike, other] = [self.totals.0, self.totals.1].map(|it| it.map(|total| part_of(total, due.progress)));
        // The counts of an earlier release have no total.
        let totals = xorcast_catalog::Usual { alike: alike.or(Some(u64::MAX)), other, moved: None };
        let moves = Moves::of(coverage, self.spans_lookups, other.is_some()).filter(|_| coverage.expected.is_none());
        let (evidence, moved) = moves.map_or((evidence, None), |it| it.leave(evidence, tally.total(), totals));
        move |key| {
            let (count, even) = (tally.get(key).unwrap_or(0), self.expected(key, due.progress)?);
            // All the readings of a key that is ahead may be due already.
            if due.ahead.get(key).is_some() {
                return None;
            }
            // So may those of one that has had none since the first files. Of two shares that fit, the larger is given.
            let is_silent = due.first.as_ref().is_some_and(|(first, progress)| {
                first.get(key) >= Some(count) && due.progress > progress * EVEN_FIRST_PACE_MAX
            });
            let progress = if is_silent && count < even { 1.0 } else { due.progress };
            let (alike, other) = (self.expected(key, progress), self.others.get(key).map(|it| part_of(it, progress)));
            evidence.share(count, xorcast_catalog::Usual { alike, other, moved })
        }
    }
}

/// A whole number of any type, since a division gives a DOUBLE. A sum over no rows is empty, and counts nothing.
pub fn count_in(cell: &str) -> Option<u64> {
    let number = if cell.is_empty() { Some(0.0) } else { cell.parse::<f64>().ok() };
    number.filter(|it| *it >= 0.0 && it.fract() == 0.0).map(|it| it as u64)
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
        let rows = count_in(&row[count]).ok_or_else(|| format!("{:?} is not a count", coverage.count))?;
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
/// Also gives the number of its own rows.
pub(crate) fn with_shares(
    output: &[u8],
    tally: &Tally,
    coverage: &Coverage,
    usual: Option<&Usual>,
    due: &mut Due,
) -> csv::Result<(Vec<u8>, usize)> {
    let share_of = usual.map(|usual| usual.judge(tally, coverage, due));
    let share = |key: &str| share_of.as_ref().and_then(|it| it(key)).map_or(String::new(), |share| share.to_string());
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(output);
    let (mut header, mut row, mut text) = (csv::StringRecord::new(), csv::StringRecord::new(), Vec::new());
    let (mut start, mut own_rows) = (0, 0);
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
        own_rows += 1;
    }
    let mut writer = csv::Writer::from_writer(&mut text);
    for key in usual.iter().flat_map(|it| it.counts.keys()).filter(|key| tally.get(key).is_none()) {
        let cells = (0..header.len()).map(|column| if column == key_column { key } else { "" });
        writer.write_record(cells.chain([share(key).as_str()]))?;
    }
    writer.flush()?;
    drop(writer);
    Ok((text, own_rows))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(counts: &[(&str, u64)]) -> Tally {
        BTreeMap::from_iter(counts.iter().copied()).into()
    }

    type Counts<'a> = &'a [(&'a str, u64)];

    /// Each result is whole or not, and has a version of the lookup table.
    fn usual_by(results: &[(bool, Position, Counts)]) -> Usual {
        let results = (0..).zip(results).map(|(start_unix_s, &(is_whole, version, counts))| Counted {
            window: Window { start_unix_s },
            is_whole,
            has_same_sql: true,
            lookups: vec![version],
            tally: tally(counts).into(),
        });
        Usual::new(Digest::default(), &Vec::from_iter(results), false).unwrap()
    }

    fn usual(results: &[(bool, &[(&str, u64)])]) -> Usual {
        usual_by(&Vec::from_iter(results.iter().map(|&(is_whole, counts)| (is_whole, 1, counts))))
    }

    fn due(progress: f64) -> Due {
        Due { progress, ..Due::default() }
    }

    impl Usual {
        fn share(&self, key: &str, count: u64, progress: f64) -> Option<f64> {
            self.judge(&tally(&[(key, count)]), &Coverage::default(), &mut due(progress))(key)
        }
    }

    #[test]
    fn a_key_that_was_ahead_has_no_share_while_the_window_only_catches_up_with_it() {
        let (usual, counts, mut due) = (usual(&[(true, &[("a", 40)])]), tally(&[("a", 30)]), due(0.0));
        let shares = [0.25, 0.75, 0.9, 1.0].map(|progress| {
            due.progress = progress;
            usual.judge(&counts, &Coverage::default(), &mut due)("a")
        });
        assert_eq!(shares, [None, None, None, Some(0.25)]);
    }

    #[test]
    fn first_figures_late_in_a_window_give_shares_only_to_keys_that_began_evenly() {
        let share = |first: &[(&str, u64)], count| {
            let first_look = Some(FirstLook { tally: tally(first), share_of_rows: 0.125 });
            usual(&[(true, &[("a", 40)])]).judge(
                &tally(&[("a", count)]),
                &Coverage::default(),
                &mut Due { first_look, ..due(0.8) },
            )("a")
        };
        assert_eq!(
            [share(&[("a", 30)], 30), share(&[("a", 10)], 30), share(&[("a", 6)], 6), share(&[], 30)],
            [None; 4]
        );
        assert_eq!(
            [(4, 32), (7, 32), (2, 16), (4, 4)].map(|it| share(&[("a", it.0)], it.1).unwrap()),
            [0.0, 0.0, 0.5, 0.9]
        );
    }

    /// All 40 were due in its first file, so it lacks 0.9. An even key that fell silent looks the same.
    #[test]
    fn a_key_that_is_silent_since_its_first_file_has_the_larger_share() {
        let (usual, counts) = (usual(&[(true, &[("a", 40)])]), tally(&[("a", 4)]));
        let share = |progress| {
            let first_look = Some(FirstLook { tally: counts.clone(), share_of_rows: 0.1 / progress });
            usual.judge(&counts, &Coverage::default(), &mut Due { first_look, ..due(progress) })("a")
        };
        assert_eq!([0.5, 1.0].map(share), [Some(0.9); 2]);
    }

    #[test]
    fn no_key_has_a_share_of_a_loss_if_a_lookup_table_may_have_moved_meters() {
        let before: &[_] = &[("a", 100), ("b", 100), ("c", 100)];
        let after: &[_] = &[("a", 50), ("b", 150), ("c", 10)];
        let (counts, coverage) = (tally(after), Coverage::default());
        let shares = |usual: &Usual| ["a", "b", "c"].map(usual.judge(&counts, &coverage, &mut due(1.0)));
        let old = Arc::new(usual(&[(true, before)]));
        assert_eq!(shares(&old.for_lookups(&[1])), [Some(0.5), Some(0.0), Some(0.9)]);
        assert_eq!(shares(&old.for_lookups(&[2])), [None; 3]);
        for is_whole in [false, true] {
            assert_eq!(shares(&usual_by(&[(true, 1, before), (is_whole, 2, after)])), [None; 3]);
        }
    }

    #[test]
    fn a_lasting_fall_does_not_become_the_usual() {
        let (full, short): (&[_], &[_]) = (&[("a", 100)], &[("a", 50)]);
        let share = |is_whole| usual(&[vec![(true, full)], vec![(is_whole, short); 9]].concat()).share("a", 50, 1.0);
        assert_eq!([false, true].map(share), [Some(0.5); 2]);
        assert_eq!([50, 25].map(|count| usual(&[(false, short)]).share("a", count, 1.0)), [None, Some(0.5)]);
    }

    #[test]
    fn a_key_that_reports_early_in_its_window_is_not_called_whole_until_it_is() {
        let usual = usual(&[(true, &[("a", 40)])]);
        assert_eq!([5, 10, 30, 40].map(|count| usual.share("a", count, 0.25)), [Some(0.5), Some(0.0), None, Some(0.0)]);
    }

    #[test]
    fn every_key_gets_its_share_and_the_text_is_kept() {
        let usual = usual(&[(true, &[("a\n,", 100), ("dark, too", 10)])]);
        let coverage = Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() };
        let output = b"missing_share,k,n\n\"\",\"a\n,\",45\n,new,1\n";
        let (text, own_rows) =
            with_shares(output, &tally(&[("a\n,", 45), ("new", 1)]), &coverage, Some(&usual), &mut due(0.5)).unwrap();
        let expected = "missing_share,k,n,missing_share_1\n\"\",\"a\n,\",45,0.1\n,new,1,\n,\"dark, too\",,1\n";
        assert_eq!((str::from_utf8(&text), own_rows), (Ok(expected), 2));
    }

    #[test]
    fn what_is_due_may_be_stated_for_the_window_or_for_its_buckets_so_far() {
        let last = usual(&[(true, &[("a", 240)])]);
        let share = |count, due, last| Usual::stated(&tally(&[("a", due)]), last, 0.5).share("a", count, 0.5);
        assert_eq!([240, 120].map(|due| share(120, due, Some(&last))), [Some(0.0); 2]);
        assert_eq!([240, 120].map(|due| share(60, due, Some(&last))), [Some(0.5); 2]);
        // A key that has fallen silent has no later buckets.
        assert_eq!(share(60, 60, Some(&last)), Some(0.5));
        assert_eq!(share(60, 120, None), None);
    }

    #[test]
    fn a_count_may_be_a_whole_number_of_any_type() {
        let coverage = Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() };
        let total = |cell| super::tally(format!("k,n\na,{cell}\n").as_bytes(), &coverage).ok().map(|it| it.total());
        assert_eq!(
            ["2", "2.0", "", "2.5", "-2", "NaN", "inf"].map(total),
            [Some(2), Some(2), Some(0), None, None, None, None]
        );
    }

    #[test]
    fn a_hundred_thousand_keys_have_their_shares() {
        let coverage = Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() };
        let output = |count| (0..100_000).fold("k,n\n".to_owned(), |csv, key| csv + &format!("T{key},{count}\n"));
        let count = |count| super::tally(output(count).as_bytes(), &coverage).unwrap();
        let usual: Usual = cbor::decode(&cbor::encode(&Usual::stated(&count(8), None, 1.0))).unwrap();
        let (text, _) = with_shares(output(6).as_bytes(), &count(6), &coverage, Some(&usual), &mut due(1.0)).unwrap();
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
