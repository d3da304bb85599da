//! The rule for an all-clear against a naive twin, which follows the manual key by key and path by path, over the rows
//! themselves. `CLEARING_SEEDS=100000` tries more histories.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::prelude::*;
use xorcast_model::{SegmentId, Window};
use xorcast_warn::{
    Chain, Columns, Counting, Finding, Input, Ledger, Link, LinkKind, Read, Record, Statement, Statements, Terms,
    Version, judge,
};

const KEYS: [&str; 3] = ["a", "b", "c"];
const WINDOWS: i64 = 8;

/// Its key, count, what is due, and condition.
type Row = (&'static str, Option<u32>, Option<u32>, Option<bool>);

struct Made {
    record: Record,
    /// `None` if it has no column of the key's name.
    rows: Option<Vec<Row>>,
    before: Option<Vec<String>>,
    before_cut: Vec<String>,
}

struct History {
    terms: Terms,
    alert: String,
    schedules: BTreeMap<String, Statement>,
    results: BTreeMap<String, Made>,
}

/// How often things go wrong differs from seed to seed, so that some keys get through long chains.
struct Dice(StdRng, f64);

impl Dice {
    fn fault(&mut self, weight: f64) -> bool {
        self.0.random_bool((self.1 * weight).min(1.0))
    }

    fn statement(&mut self, index: usize, last: usize) -> Statement {
        let mut inputs = BTreeMap::new();
        for source in (0..index).filter(|&it| it + 1 == index || self.0.random_bool(0.3)) {
            inputs.insert(format!("results.s{source}"), Input::Results(format!("s{source}")));
        }
        let windowed = if self.0.random_bool(0.2) { Input::Forecasts } else { Input::Readings };
        for (table, input) in [("r", windowed.clone()), ("other", windowed), ("list", Input::Lookup)] {
            if inputs.is_empty() || self.0.random_bool(0.2) {
                inputs.insert(table.into(), input);
            }
        }
        let counting = match index {
            0 if !self.fault(4.0) => Counting::Stated,
            _ => {
                let all =
                    [Counting::Nothing, Counting::Nothing, Counting::Stated, Counting::Learnt, Counting::ByAnotherKey];
                *all[..if index == last { 4 } else { 5 }].choose(&mut self.0).unwrap()
            }
        };
        let mut is_handled = |input: &Input| match input {
            Input::Results(_) | Input::Readings => self.0.random_bool(0.5),
            _ => !self.fault(3.0),
        };
        let handled = Some(inputs.iter().filter(|it| is_handled(it.1)).map(|it| it.0.clone()).collect());
        Statement { counting, inputs, reads_other_windows: self.0.random_bool(0.4), handled }
    }

    fn row(&mut self, key: &'static str) -> Row {
        let count = *[Some(100), Some(100), Some(98), Some(95)].choose(&mut self.0).unwrap();
        let odd_count = *[None, Some(0), Some(60), Some(94), Some(101)].choose(&mut self.0).unwrap();
        let odd_due = *[None, Some(0)].choose(&mut self.0).unwrap();
        let condition = if self.fault(2.0) { None } else { Some(self.0.random_bool(0.1)) };
        (
            key,
            if self.fault(2.0) { odd_count } else { count },
            if self.fault(0.5) { odd_due } else { Some(100) },
            condition,
        )
    }

    fn read(&mut self, input: &Input, window: i64, looks_back: bool, made: &BTreeMap<String, Made>) -> Read {
        let mut read = Read::of(input.clone());
        match input {
            Input::Lookup => {}
            Input::Forecasts => read.is_out_of_reach = self.fault(1.0),
            Input::Readings => {
                read.is_short = [self.fault(6.0), looks_back && self.fault(3.0)];
                read.is_out_of_reach = read.is_short[1] && self.fault(3.0);
            }
            Input::Results(source) => {
                for at in (window - 2 * i64::from(looks_back)).max(0)..=window {
                    let kind = match at {
                        _ if at == window => LinkKind::Own,
                        _ if self.fault(0.5) => LinkKind::OutOfReach,
                        _ if self.fault(3.0) => LinkKind::Growing,
                        _ => LinkKind::Other,
                    };
                    let result = Some(format!("{source}@{at}")).filter(|it| made.contains_key(it));
                    read.links.push(Link { window: Window { start_unix_s: at }, result, kind });
                }
            }
        }
        read
    }
}

fn draw(seed: u64) -> History {
    let mut dice = Dice(StdRng::seed_from_u64(seed), [0.0, 0.01, 0.03, 0.08][seed as usize % 4]);
    let last = dice.0.random_range(0..4);
    let schedules = BTreeMap::from_iter((0..=last).map(|index| (format!("s{index}"), dice.statement(index, last))));
    let (alert, mut results) = (format!("s{last}"), BTreeMap::new());
    for (name, own) in &schedules {
        let has_key = *name == alert || own.counts_by_key() || dice.0.random_bool(0.8);
        for window in 0..WINDOWS {
            let keys = Vec::from_iter(KEYS.into_iter().flat_map(|it| [it, it]).filter(|_| !dice.fault(5.0)));
            let rows = has_key.then(|| keys.into_iter().map(|key| dice.row(key)).collect());
            let reads =
                own.inputs.iter().map(|it| (it.0.clone(), dice.read(it.1, window, own.reads_other_windows, &results)));
            let record = Record {
                schedule: name.clone(),
                reads: reads.collect(),
                is_of_earlier_sql: dice.fault(1.0),
                flaw: dice.fault(0.5).then(|| "is void".into()),
                ..Record::default()
            };
            let before = (window - 2..window).map(|it| format!("{name}@{it}")).filter(|it| results.contains_key(it));
            let before = dice.0.random_bool(0.3).then(|| before.collect());
            let before_cut = (window - 5..window - 1).map(|it| format!("{name}@{it}"));
            let before_cut = before_cut.filter(|it| results.contains_key(it)).collect();
            results.extend(
                (!dice.fault(0.5)).then(|| (format!("{name}@{window}"), Made { record, rows, before, before_cut })),
            );
        }
    }
    let (when, missing_max) =
        ((!dice.fault(1.0)).then(|| "over".into()), *[0.0, 0.05, 0.05].choose(&mut dice.0).unwrap());
    let terms = Terms { key: "k".into(), when, missing_max, window_s: 1, stale_after_ms: 0, defined_unix_ms: 0 };
    History { terms, alert, schedules, results }
}

impl Made {
    fn rows_of(&self, key: &str) -> Vec<Row> {
        self.rows.iter().flatten().copied().filter(|it| it.0 == key).collect()
    }

    fn share(&self, key: &str) -> Option<f64> {
        let rows = self.rows_of(key);
        let due: u32 = rows.iter().map(|it| it.2).sum::<Option<_>>()?;
        let count: u32 = rows.iter().map(|it| it.1.unwrap_or(0)).sum();
        (due > 0 && rows.iter().all(|it| it.1 <= it.2)).then(|| f64::from(due - count) / f64::from(due))
    }

    fn csv(&self) -> String {
        let cell = |it: Option<String>| it.unwrap_or_default();
        let line = |&(key, count, due, over): &Row| {
            let [count, due] = [count, due].map(|it| cell(it.map(|it| it.to_string())));
            format!("{key},{count},{due},{}\n", cell(over.map(|it| it.to_string())))
        };
        self.rows
            .as_ref()
            .map_or("total\n7\n".into(), |it| format!("k,n,due,over\n{}", String::from_iter(it.iter().map(line))))
    }
}

/// How a key stands to the segments that are out of reach.
#[derive(Clone, Copy)]
enum Cut {
    None,
    /// The last result in which it fired lacked all of them too.
    FiredWithout,
    Other,
}

/// The twin.
impl History {
    fn rests_on_a_count(&self, input: &Input) -> bool {
        let Input::Results(name) = input else { return false };
        let own = &self.schedules[name];
        own.counting == Counting::Stated
            || (own.counting != Counting::ByAnotherKey && own.inputs.values().any(|it| self.rests_on_a_count(it)))
    }

    /// By the options alone.
    fn is_answered_for(&self, own: &Statement, input: &Input) -> bool {
        self.rests_on_a_count(input) || (*input == Input::Readings && own.counting == Counting::Stated)
    }

    fn has_all_words(&self, name: &str) -> bool {
        let own = &self.schedules[name];
        own.inputs.iter().all(|(table, input)| match input {
            Input::Results(source) if self.rests_on_a_count(input) => self.has_all_words(source),
            _ => self.is_answered_for(own, input) || own.handles(table),
        })
    }

    fn passes(&self, name: &str, key: &str, is_newest: bool, cut: Cut) -> bool {
        let made @ Made { record, rows, before, before_cut } = &self.results[name];
        let (own, most) = (&self.schedules[&record.schedule], self.terms.missing_max);
        let has_readings = rows.iter().flatten().any(|it| it.1 > Some(0));
        if record.flaw.is_some()
            || (rows.is_some() && made.rows_of(key).is_empty())
            || (is_newest && own.counts_by_key() && !has_readings)
        {
            return false;
        }
        if own.counting == Counting::Stated {
            let usual = before.iter().flatten().filter_map(|it| self.results[it].share(key)).filter(|&it| it <= most);
            let if_late = if before.is_some() { usual.fold(0.0, f64::max) } else { most };
            let earlier = before_cut.iter().map(|it| self.results[it].share(key).filter(|&it| it <= most));
            let mut earlier = Vec::from_iter(earlier.map(|it| it.unwrap_or(0.0)));
            earlier.sort_by(|a, b| b.total_cmp(a));
            let excused = match cut {
                _ if !is_newest => most,
                Cut::None => if_late,
                Cut::FiredWithout => if_late.min(earlier.get(earlier.len() / 2).copied().unwrap_or(0.0)),
                Cut::Other => 0.0,
            };
            if made.share(key).is_none_or(|it| it > excused) {
                return false;
            }
        }
        let is_checked = self.rests_on_a_count(&Input::Results(record.schedule.clone()));
        let has_one_table = own.inputs.values().filter(|it| **it != Input::Lookup).count() == 1;
        record.reads.iter().all(|(table, read)| {
            let has_word = own.handles(table) && !record.is_of_earlier_sql;
            let is_known = match read.input {
                Input::Lookup => !is_newest,
                _ => {
                    self.is_answered_for(own, &read.input) && !read.is_short[1] && (has_one_table || !read.is_short[0])
                }
            };
            let link_passes = |link: &Link| {
                let passes = |is_newest| link.result.as_ref().is_some_and(|it| self.passes(it, key, is_newest, cut));
                match link.kind {
                    LinkKind::Own => passes(is_newest),
                    LinkKind::OutOfReach => false,
                    _ if !is_checked => true,
                    _ if !self.rests_on_a_count(&read.input) => true,
                    LinkKind::Growing => passes(false),
                    LinkKind::Other => has_word || passes(false),
                }
            };
            !read.is_out_of_reach && (!is_checked || has_word || is_known) && read.links.iter().all(link_passes)
        })
    }

    fn is_clear(&self, top: &str, key: &str, cut: Cut) -> bool {
        self.terms.when.is_some()
            && self.rests_on_a_count(&Input::Results(self.alert.clone()))
            && self.has_all_words(&self.alert)
            && self.results[top].rows_of(key).iter().all(|it| it.3 == Some(false))
            && self.passes(top, key, true, cut)
    }
}

/// Gives how many keys were clear, and how many were false and not clear.
fn check(seed: u64) -> [usize; 2] {
    let (history, mut ledger, mut random) = (draw(seed), Ledger::default(), StdRng::seed_from_u64(!seed));
    let History { terms, alert, schedules, results } = &history;
    let mut tally = |made: &Made| {
        let counting = schedules[&made.record.schedule].counting;
        let count = matches!(counting, Counting::Learnt | Counting::Stated).then(|| "n".into());
        let columns =
            Columns { key: "k".into(), count, expected: (counting == Counting::Stated).then(|| "due".into()) };
        Arc::new(ledger.tally(made.csv().as_bytes(), &columns).unwrap())
    };
    let tallies = BTreeMap::from_iter(results.iter().map(|(name, made)| (name, tally(made))));
    let record = |(name, made): (&String, &Made)| {
        let before = made.before.as_ref().map(|it| it.iter().map(|it| tallies[it].clone()).collect());
        let before_cut = made.before_cut.iter().map(|it| tallies[it].clone()).collect();
        (name.clone(), Record { tally: tallies[name].clone(), before, before_cut, ..made.record.clone() })
    };
    let (statements, mut counts) = (Statements::new(alert.clone(), schedules.clone()), [0; 2]);
    let mut chain = Chain { records: results.iter().map(record).collect(), ..Chain::default() };
    let mut unread_when_fired = BTreeMap::<String, BTreeSet<_>>::new();
    for window in (0..WINDOWS).filter(|it| results.contains_key(&format!("{alert}@{it}"))) {
        chain.top = format!("{alert}@{window}");
        chain.unread = (0..2).filter(|_| random.random_bool(0.2)).map(SegmentId).collect();
        let version = Version::before(0, Window { start_unix_s: window });
        let finding = Finding::read(version, results[&chain.top].csv().as_bytes(), terms).unwrap();
        let judgement = judge(terms, &statements, &chain, &ledger, &finding);
        for key in KEYS {
            let then = unread_when_fired.get(key).cloned().unwrap_or_default();
            let cut = match chain.unread.iter().all(|it| then.contains(it)) {
                _ if chain.unread.is_empty() => Cut::None,
                true => Cut::FiredWithout,
                false => Cut::Other,
            };
            let is_clear = history.is_clear(&chain.top, key, cut);
            assert_eq!(
                judgement.clear.contains(key) || judgement.excuses(key, &then),
                is_clear,
                "seed {seed}, {key} in {}: {judgement:?}",
                chain.top
            );
            let is_listed = finding.firing.contains_key(key) || is_clear || judgement.doubts.contains_key(key);
            assert!(is_listed || results[&chain.top].rows_of(key).is_empty(), "seed {seed}: {key} has no reason");
            counts[usize::from(!is_clear)] += usize::from(finding.safe.contains(key));
        }
        unread_when_fired.extend(finding.firing.into_keys().map(|key| (key, chain.unread.clone())));
    }
    counts
}

#[test]
fn the_rule_clears_just_the_keys_that_its_naive_twin_does() {
    let seeds = std::env::var("CLEARING_SEEDS").map_or(4_000, |it| it.parse().unwrap());
    let [clear, held] = (0..seeds).map(check).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(clear > held / 10 && held > clear / 10, "the histories try too little: {clear} clear, {held} held");
}
