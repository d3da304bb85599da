//! Where a table of forecasts has holes. No receipt says what it owes, so its own rhythm does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_model::Window;

const TIMES_MAX: usize = 100_000;
const EARLIER_WINDOWS: usize = 100;

/// What the log knows of such a table.
#[derive(Clone, Debug, PartialEq)]
pub struct Calendar {
    pub window_s: u32,
    /// The time that is read, from the first window that has ever had rows.
    pub owed: Range<Window>,
    /// Windows in or near that time which have rows, in order.
    pub filled: Vec<Window>,
}

impl Calendar {
    /// The census takes in these windows too, so that a series is missed even if all its rows of the owed time are gone.
    pub fn just_before(&self) -> BTreeSet<Window> {
        self.filled.iter().rev().filter(|&&it| it < self.owed.start).take(EARLIER_WINDOWS).copied().collect()
    }
}

pub struct Census {
    /// By series, in seconds.
    times: BTreeMap<Vec<String>, BTreeSet<i64>>,
    due: BTreeSet<i64>,
}

impl Census {
    /// Each row of `csv` has a time, and then the name of a series.
    pub fn read(csv: &[u8], Calendar { window_s, owed, filled }: &Calendar) -> Result<Self, String> {
        let mut times = BTreeMap::<_, BTreeSet<i64>>::new();
        for row in csv::Reader::from_reader(csv).records() {
            let row = row.map_err(|error| error.to_string())?;
            let series = Vec::from_iter(row.iter().skip(1).map(str::to_owned));
            times.entry(series).or_default().insert(row[0].parse().map_err(|_| "a row has no time")?);
        }
        let gaps = times.values().flat_map(|it| it.iter().zip(it.iter().skip(1)).map(|(one, next)| next - one));
        let gaps = gaps.chain(filled.windows(2).map(|it| it[1].start_unix_s - it[0].start_unix_s));
        let step_s = gaps.min().unwrap_or((*window_s).into());
        let (start, end) = (owed.start.start_unix_s, owed.end.start_unix_s);
        let known = times.values().flatten().copied().chain(filled.iter().map(|it| it.start_unix_s)).next();
        times.values_mut().for_each(|it| it.retain(|&time| time >= start));
        let first = start + (known.unwrap_or(start) - start).rem_euclid(step_s);
        let due = BTreeSet::from_iter((first..end).step_by(step_s as usize).take(TIMES_MAX + 1));
        if due.len() > TIMES_MAX { Err(format!("it has over {TIMES_MAX} times")) } else { Ok(Self { times, due }) }
    }

    /// Those that it has or should have.
    pub fn times(&self) -> Vec<i64> {
        BTreeSet::from_iter(self.times.values().flatten().chain(&self.due).copied()).into_iter().collect()
    }

    /// Whether some series should have values for this time, and has none.
    pub fn lacks(&self, time: i64) -> bool {
        self.due.contains(&time) && (self.times.is_empty() || self.times.values().any(|it| !it.contains(&time)))
    }
}
