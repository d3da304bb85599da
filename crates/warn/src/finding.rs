//! What one result of an alert says of each key. A true row raises a warning by itself. A false one proves nothing until
//! the results behind it have been judged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::{Judgement, Terms, Version};

const KEY_BYTES_MAX: usize = 256;
pub(crate) const KEYS_MAX: usize = 200_000;
const CELL_BYTES_MAX: usize = 256;
/// Of one result. Further warnings go without figures.
const FIGURES_BYTES_MAX: usize = 1 << 20;

/// The other cells of a key's first row, by column.
pub type Figures = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq)]
pub struct Finding {
    pub version: Version,
    pub firing: BTreeMap<String, Figures>,
    /// The keys for which the alert's condition is false in every row.
    pub safe: BTreeSet<String>,
    /// The rest.
    pub undecided: BTreeSet<String>,
    pub sight: Sight,
}

/// What is known of the results behind a finding.
#[derive(Clone, Debug, PartialEq)]
pub enum Sight {
    /// They are being read. No warning waits for that to be raised.
    Pending,
    Judged(Judgement),
}

impl Finding {
    /// From an alert's output.
    pub fn read(version: Version, csv: &[u8], terms: &Terms) -> Result<Self, String> {
        let mut reader = csv::Reader::from_reader(csv);
        let header = reader.headers().map_err(|error| error.to_string())?.clone();
        let place = |name: &str| place_of(&header, name);
        let (key, when) = (place(&terms.key)?, terms.when.as_deref().map(place).transpose()?);
        let shown = |at: &usize| *at != key && Some(*at) != when;
        let (mut firing, mut safe, mut undecided, mut bytes) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new(), 0);
        for row in reader.records() {
            let row = row.map_err(|error| error.to_string())?;
            if row[key].len() > KEY_BYTES_MAX || [firing.len(), safe.len(), undecided.len()].contains(&(KEYS_MAX + 1)) {
                return Err(format!("an alert may have {KEYS_MAX} keys, each of {KEY_BYTES_MAX} bytes at most"));
            }
            match when.map(|at| &row[at]) {
                Some(cell) if cell.eq_ignore_ascii_case("false") || cell == "0" => _ = safe.insert(row[key].to_owned()),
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
        undecided.retain(|key| !firing.contains_key(key));
        safe.retain(|key| !firing.contains_key(key) && !undecided.contains(key));
        Ok(Self { version, firing, safe, undecided, sight: Sight::Pending })
    }

    pub(crate) fn judgement(&self) -> Option<&Judgement> {
        if let Sight::Judged(judgement) = &self.sight { Some(judgement) } else { None }
    }

    /// Why a key that does not fire is not clear either.
    pub(crate) fn doubt(&self, key: &str) -> Option<String> {
        let Some(Judgement { clear, doubts, holds_all, .. }) = self.judgement() else {
            return Some("its readings are being counted".into());
        };
        let reason = doubts.get(key).or(holds_all.as_ref()).map_or("the newest result has no row for it", |it| it);
        (!clear.contains(key)).then(|| reason.to_owned())
    }

    /// A key that has lost its row with its readings must not pass for clear.
    pub(crate) fn miss_keys_of(&mut self, earlier: &Self) {
        let Sight::Judged(judgement) = &mut self.sight else { return };
        let Some(reason) = judgement.why_keys_may_lack().map(Arc::<str>::from) else { return };
        let Judgement { clear, doubts, .. } = judgement;
        let judged = earlier.judgement().into_iter().flat_map(|it| it.clear.iter().chain(it.doubts.keys()));
        let keys = earlier.firing.keys().chain(&earlier.safe).chain(&earlier.undecided).chain(judged);
        let gone =
            keys.filter(|&key| !clear.contains(key) && !doubts.contains_key(key) && !self.firing.contains_key(key));
        let gone = BTreeSet::from_iter(gone).into_iter().take(KEYS_MAX.saturating_sub(doubts.len()));
        doubts.extend(gone.map(|key| (key.clone(), reason.clone())));
    }

    /// With the live result of its window, which could read what its own job had to leave out.
    pub fn helped_by(self, mut live: Self) -> Self {
        let raised =
            std::mem::take(&mut live.firing).into_iter().filter(|it| live.has_readings_of(&it.0) == Some(true));
        Self { version: self.version, firing: raised.chain(self.firing).collect(), ..live }
    }

    /// `None` unless it has been judged, and some result behind it counts by the key.
    pub(crate) fn has_readings_of(&self, key: &str) -> Option<bool> {
        Some(self.judgement()?.heard.as_ref()?.contains(key))
    }
}

fn place_of(header: &csv::StringRecord, name: &str) -> Result<usize, String> {
    let place = header.iter().position(|column| column == name);
    place.ok_or_else(|| format!("the query has no column {name:?}: it has {:?}", Vec::from_iter(header)))
}
