//! Where a table of forecasts has holes. No receipt says what it owes, so its own rhythm does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_model::Window;

use crate::Roster;
use crate::roster::Series;

const TIMES_MAX: usize = 100_000;

/// What the log knows of such a table.
#[derive(Clone, Debug, PartialEq)]
pub struct Calendar {
    pub window_s: u32,
    /// The time that is read, from the first window that has ever had rows.
    pub owed: Range<Window>,
    /// Windows in or near that time which have rows, in order.
    pub filled: Vec<Window>,
}

pub struct Census {
    /// Those that tell series apart.
    pub columns: Vec<String>,
    /// By series, in seconds.
    times: BTreeMap<Series, BTreeSet<i64>>,
    /// Of the time that is owed.
    start: i64,
    due: BTreeSet<i64>,
}

impl Census {
    /// Each row of `csv` has a time, and then the name of a series.
    pub fn read(csv: &[u8], Calendar { window_s, owed, filled }: &Calendar) -> Result<Self, String> {
        let (mut reader, mut times) = (csv::Reader::from_reader(csv), BTreeMap::<_, BTreeSet<i64>>::new());
        let columns = reader.headers().map_err(|error| error.to_string())?.iter().skip(1).map(str::to_owned).collect();
        for row in reader.records() {
            let row = row.map_err(|error| error.to_string())?;
            let series = Vec::from_iter(row.iter().skip(1).map(str::to_owned));
            times.entry(series).or_default().insert(row[0].parse().map_err(|_| "a row has no time")?);
        }
        let gaps = times.values().flat_map(|it| it.iter().zip(it.iter().skip(1)).map(|(one, next)| next - one));
        let gaps = gaps.chain(filled.windows(2).map(|it| it[1].start_unix_s - it[0].start_unix_s));
        let step_s = gaps.min().unwrap_or((*window_s).into());
        let (start, end) = (owed.start.start_unix_s, owed.end.start_unix_s);
        let known = times.values().flatten().copied().chain(filled.iter().map(|it| it.start_unix_s)).next();
        let first = start + (known.unwrap_or(start) - start).rem_euclid(step_s);
        let due = BTreeSet::from_iter((first..end).step_by(step_s as usize).take(TIMES_MAX + 1));
        if due.len() > TIMES_MAX {
            Err(format!("it has over {TIMES_MAX} times"))
        } else {
            Ok(Self { columns, times, start, due })
        }
    }

    /// The roster gains the series that it lacks, and just its own are then due.
    pub fn enrol(&mut self, roster: &mut Roster) {
        self.times.retain(|_, it| it.last().copied() >= roster.since.map(|it| it.start_unix_s));
        roster.series.extend(self.times.keys().cloned());
        roster.series.iter().for_each(|it| _ = self.times.entry(it.clone()).or_default());
    }

    /// Those that it has or should have.
    pub fn times(&self) -> Vec<i64> {
        BTreeSet::from_iter(self.times.values().flat_map(|it| it.range(self.start..)).chain(&self.due).copied())
            .into_iter()
            .collect()
    }

    /// A series that should have values for this time, and has none. Its name may be empty.
    pub fn lacking(&self, time: i64) -> Option<&[String]> {
        let short = self.times.iter().find(|it| !it.1.contains(&time)).map(|it| &it.0[..]);
        short.or(self.times.is_empty().then_some(&[])).filter(|_| self.due.contains(&time))
    }
}
