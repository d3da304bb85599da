//! What one result of an alert says of each key. A row raises a warning by itself. The lack of one proves nothing,
//! unless the results behind it had that key's readings.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Terms, Version};

const KEY_BYTES_MAX: usize = 256;
const KEYS_MAX: usize = 200_000;
const CELL_BYTES_MAX: usize = 256;
/// Of one result. Further warnings go without figures.
const FIGURES_BYTES_MAX: usize = 1 << 20;

/// The other cells of a key's first row, by column.
pub type Figures = BTreeMap<String, String>;

/// The missing share of each key that a result had or should have had.
pub type Shares = BTreeMap<String, Option<f64>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub version: Version,
    /// Its window had a result before.
    pub is_revision: bool,
    pub firing: BTreeMap<String, Figures>,
    /// The keys for which the alert's condition is NULL.
    pub undecided: BTreeSet<String>,
    pub sight: Sight,
}

/// What is known of the results behind a finding.
#[derive(Clone, Debug, PartialEq)]
pub enum Sight {
    /// They are being read. No warning waits for that to be raised.
    Pending,
    /// They say nothing of its window, for this reason. Such a finding does not keep its alert from going stale.
    Blind(String),
    /// All must vouch for a key, and one of them by its readings. Those nearest to the readings come last.
    Through(Vec<Witness>),
}

/// One of the results behind a finding, by its name.
#[derive(Clone, Debug, PartialEq)]
pub enum Witness {
    /// It counts readings by the key.
    Counts(String, Shares),
    /// It has only a column of the key's name, with these values.
    Names(String, BTreeSet<String>),
    /// Why it vouches for no key.
    Lacks(String),
    /// By key, why it does not vouch for that one.
    Doubts(BTreeMap<String, String>),
}

impl Witness {
    /// For a result whose input may still grow. `--max-missing` is for readings that stay away, so a key may lack only as
    /// much as it still lacks in the window `before`. A collector that is merely late would else clear it in every window.
    pub fn of_late_readings(result: &str, shares: &Shares, before: &Shares) -> Self {
        let late = shares.iter().filter(|&(key, &share)| share > before.get(key).copied().flatten().or(Some(0.0)));
        Self::Doubts(late.map(|(key, _)| (key.clone(), format!("{result} lacks readings that may yet come"))).collect())
    }

    fn doubt(&self, key: &str, missing_max: f64) -> Option<String> {
        match self {
            Self::Counts(result, shares) => match shares.get(key) {
                Some(Some(share)) if *share <= missing_max => None,
                Some(Some(share)) => Some(format!("{result} lacks {:.2}% of its readings", share * 100.0)),
                Some(None) => Some(format!("{result} cannot tell how many of its readings are missing")),
                None => Some(format!("{result} has no row for it")),
            },
            Self::Names(result, keys) => (!keys.contains(key)).then(|| format!("{result} has no row for it")),
            Self::Lacks(reason) => Some(reason.clone()),
            Self::Doubts(reasons) => reasons.get(key).cloned(),
        }
    }
}

impl Finding {
    /// From an alert's output.
    pub fn read(version: Version, is_revision: bool, csv: &[u8], terms: &Terms) -> Result<Self, String> {
        let mut reader = csv::Reader::from_reader(csv);
        let header = reader.headers().map_err(|error| error.to_string())?.clone();
        let place = |name: &str| place_of(&header, name);
        let (key, when) = (place(&terms.key)?, terms.when.as_deref().map(place).transpose()?);
        let shown = |at: &usize| *at != key && Some(*at) != when;
        let (mut firing, mut undecided, mut bytes) = (BTreeMap::new(), BTreeSet::new(), 0);
        for row in reader.records() {
            let row = row.map_err(|error| error.to_string())?;
            if row[key].len() > KEY_BYTES_MAX || firing.len() + undecided.len() > KEYS_MAX {
                return Err(format!("an alert may have {KEYS_MAX} keys, each of {KEY_BYTES_MAX} bytes at most"));
            }
            match when.map(|at| &row[at]) {
                Some(cell) if cell.eq_ignore_ascii_case("false") || cell == "0" => {}
                Some("") => _ = undecided.insert(row[key].to_owned()),
                _ if firing.contains_key(&row[key]) => {}
                _ => {
                    let cells = (0..header.len()).filter(shown).map(|at| (&header[at], &row[at]));
                    let cells = cells.map(|(name, cell)| (name, &cell[..cell.floor_char_boundary(CELL_BYTES_MAX)]));
                    let kept = cells.take_while(|(name, cell)| {
                        bytes += name.len() + cell.len();
                        bytes <= FIGURES_BYTES_MAX
                    });
                    firing.insert(row[key].to_owned(), kept.map(|(name, cell)| (name.into(), cell.into())).collect());
                }
            }
        }
        Ok(Self { version, is_revision, firing, undecided, sight: Sight::Pending })
    }

    /// Why a key that does not fire may not be clear either.
    pub(crate) fn doubt(&self, key: &str, missing_max: f64) -> Option<String> {
        match &self.sight {
            _ if self.undecided.contains(key) => Some("the alert's condition is NULL for it".into()),
            Sight::Pending => Some("its readings are being counted".into()),
            Sight::Blind(reason) => Some(reason.clone()),
            Sight::Through(_) if self.counts().next().is_none() => {
                Some("no schedule behind the alert counts readings by its key".into())
            }
            Sight::Through(witnesses) => witnesses.iter().rev().find_map(|it| it.doubt(key, missing_max)),
        }
    }

    /// With the live result of its window, which could read what its own job had to leave out.
    pub fn helped_by(mut self, mut live: Self) -> Self {
        let raised = std::mem::take(&mut live.firing).into_iter().filter(|(key, _)| live.has_readings_of(key));
        self.firing = raised.chain(self.firing).collect();
        Self { undecided: live.undecided, sight: live.sight, ..self }
    }

    /// A forecast without its weather has no rows, and would raise nothing for as long as that lasts.
    pub(crate) fn note_empty_witness(&mut self) {
        let Sight::Through(witnesses) = &self.sight else { return };
        let is_empty = |it: &&Witness| matches!(it, Witness::Names(_, keys) if keys.is_empty());
        if let Some(Witness::Names(result, _)) = witnesses.iter().find(is_empty) {
            self.sight = Sight::Blind(format!("{result} has no rows"));
        }
    }

    /// Those that have readings, or should have.
    pub(crate) fn keys(&self) -> BTreeSet<&String> {
        self.counts().flat_map(BTreeMap::keys).chain(&self.undecided).collect()
    }

    /// Whether any of the key's readings are behind it.
    pub(crate) fn has_readings_of(&self, key: &str) -> bool {
        self.counts().any(|shares| shares.get(key).is_some_and(|&share| share != Some(1.0)))
    }

    fn counts(&self) -> impl Iterator<Item = &Shares> {
        let witnesses = if let Sight::Through(witnesses) = &self.sight { &witnesses[..] } else { &[] };
        witnesses.iter().filter_map(|it| if let Witness::Counts(_, shares) = it { Some(shares) } else { None })
    }
}

fn place_of(header: &csv::StringRecord, name: &str) -> Result<usize, String> {
    let place = header.iter().position(|column| column == name);
    place.ok_or_else(|| format!("the query has no column {name:?}: it has {:?}", Vec::from_iter(header)))
}

/// The values of a column, or `None` if there is no such column.
pub fn keys_in(csv: &[u8], column: &str) -> Result<Option<BTreeSet<String>>, String> {
    let (mut reader, mut row, mut keys) = (csv::Reader::from_reader(csv), csv::StringRecord::new(), BTreeSet::new());
    let Ok(place) = place_of(reader.headers().map_err(|error| error.to_string())?, column) else { return Ok(None) };
    while reader.read_record(&mut row).map_err(|error| error.to_string())? {
        if !keys.contains(&row[place]) && keys.insert(row[place].to_owned()) && keys.len() > KEYS_MAX {
            return Err(format!("{column:?} has over {KEYS_MAX} values"));
        }
    }
    Ok(Some(keys))
}
