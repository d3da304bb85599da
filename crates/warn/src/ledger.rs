//! What one result has of each key. Keys go by their places in a ledger, so that weeks of results fit in memory.

use std::collections::BTreeMap;

use crate::finding::KEYS_MAX;

/// Shares go by hundredths of a percent, rounded up.
pub(crate) const WHOLE: u16 = 10_000;

#[derive(Default)]
pub struct Ledger {
    pub(crate) places: BTreeMap<String, usize>,
}

/// The names of a result's columns, by their options.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    pub key: String,
    pub count: Option<String>,
    pub expected: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// By place. `None` if the result has no column of the key's name.
    pub(crate) marks: Option<Vec<Mark>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mark {
    Absent,
    /// It has a row, which counts nothing.
    Named,
    /// This share of what is due.
    Lacks(u16),
    /// Nothing says what is due.
    Unstated {
        is_heard: bool,
    },
    /// One of its rows has more than is due, which could hide a loss.
    Excess,
}

/// The sums over a key's rows.
struct Sums {
    count: u64,
    due: Option<u64>,
    has_excess: bool,
}

impl Mark {
    pub fn is_heard(self) -> bool {
        matches!(self, Self::Lacks(..WHOLE) | Self::Unstated { is_heard: true } | Self::Excess)
    }
}

impl Tally {
    pub fn keys(&self) -> usize {
        self.marks.iter().flatten().filter(|&&it| it != Mark::Absent).count()
    }

    pub(crate) fn mark(&self, place: usize) -> Mark {
        self.marks.as_ref().and_then(|it| it.get(place).copied()).unwrap_or(Mark::Absent)
    }
}

impl Sums {
    fn mark(&self) -> Mark {
        match self.due.filter(|&it| it > 0).map(u128::from) {
            None => Mark::Unstated { is_heard: self.count > 0 },
            Some(_) if self.has_excess => Mark::Excess,
            Some(due) => {
                let share = ((due - u128::from(self.count)) * u128::from(WHOLE)).div_ceil(due) as u16;
                Mark::Lacks(share.min(WHOLE - u16::from(self.count > 0)))
            }
        }
    }
}

/// Of any type, since a division gives a DOUBLE.
fn whole_number(cell: &str) -> Option<u64> {
    cell.parse::<f64>().ok().filter(|it| *it >= 0.0 && it.fract() == 0.0).map(|it| it as u64)
}

impl Ledger {
    pub fn keys(&self) -> usize {
        self.places.len()
    }

    /// A count that is empty, or is none, counts as 0.
    pub fn tally(&mut self, csv: &[u8], columns: &Columns) -> Result<Tally, String> {
        let (mut reader, mut row) = (csv::Reader::from_reader(csv), csv::StringRecord::new());
        let header = reader.headers().map_err(|error| error.to_string())?;
        let place = |name: Option<&String>| header.iter().position(|it| name.is_some_and(|name| it == name));
        let Some(key) = place(Some(&columns.key)) else { return Ok(Tally::default()) };
        let (count, due) = (place(columns.count.as_ref()), place(columns.expected.as_ref()));
        let mut sums = Vec::<Option<Sums>>::new();
        while reader.read_record(&mut row).map_err(|error| error.to_string())? {
            let next = self.places.len();
            let place = match self.places.get(&row[key]) {
                Some(&place) => place,
                None if next < KEYS_MAX => *self.places.entry(row[key].to_owned()).or_insert(next),
                None => return Err(format!("{:?} has over {KEYS_MAX} values", columns.key)),
            };
            sums.resize_with(sums.len().max(place + 1), || None);
            let own = sums[place].get_or_insert(Sums { count: 0, due: Some(0), has_excess: false });
            let [count, due] = [count, due].map(|at| whole_number(&row[at?]));
            own.count = own.count.saturating_add(count.unwrap_or(0));
            own.due = own.due.zip(due).map(|(sum, due)| sum.saturating_add(due));
            own.has_excess |= count > due;
        }
        let mark = |sums: Sums| if columns.count.is_some() { sums.mark() } else { Mark::Named };
        Ok(Tally { marks: Some(sums.into_iter().map(|it| it.map_or(Mark::Absent, mark)).collect()) })
    }
}
