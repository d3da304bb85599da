//! A live result as its query gave it, without the shares that were added.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use xorcast_archive::{cells, lines, place_of};
use xorcast_catalog::Coverage;
use xorcast_live::PageShares;

pub(crate) struct Sheet {
    pub csv: Bytes,
    /// The missing share of each row, if its schedule has a key.
    pub row_shares: Vec<Option<f64>>,
    /// Of each key. It is 1 for a usual key that has no row.
    pub shares: BTreeMap<String, Option<f64>>,
}

impl Sheet {
    /// Cells keep their quotes, which tell empty text from NULL.
    pub fn new(figures: Bytes, own_rows: usize, coverage: Option<&Coverage>) -> Self {
        let places = coverage.and_then(|it| place_of(&figures, &it.key).zip(place_of(&figures, &it.count)));
        let (mut csv, mut row_shares, mut shares) = (Vec::new(), Vec::new(), BTreeMap::new());
        let Some((key, count)) = places else { return Self { csv: figures, row_shares, shares } };
        for (at, line) in lines(&figures).enumerate() {
            let cells = Vec::from_iter(cells(line));
            let Some((share, own)) = cells.split_last().filter(|it| it.1.len() > key.max(count)) else { continue };
            let is_added = at > own_rows && own.iter().enumerate().all(|(place, cell)| place == key || cell.is_empty());
            if !is_added {
                csv.extend([&line[..line.len() - share.len() - 1], b"\n"].concat());
            }
            if at > 0 {
                let share =
                    if is_added { Some(1.0) } else { str::from_utf8(share).ok().and_then(|it| it.parse().ok()) };
                row_shares.extend((!is_added).then_some(share));
                shares.insert(text_of(own[key]), share);
            }
        }
        Self { csv: csv.into(), row_shares, shares }
    }

    pub fn page_shares(&self) -> PageShares {
        PageShares { of_rows: self.row_shares.clone(), overall: None }
    }

    pub fn keys_in_reach(&self) -> BTreeSet<String> {
        self.shares.iter().filter(|it| *it.1 != Some(1.0)).map(|it| it.0.clone()).collect()
    }
}

fn text_of(cell: &[u8]) -> String {
    let cell = String::from_utf8_lossy(cell);
    cell.strip_prefix('"').and_then(|it| it.strip_suffix('"')).map_or(cell.to_string(), |it| it.replace("\"\"", "\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_and_the_rows_of_absent_keys_are_taken_out_again() {
        let coverage = Coverage { key: "k".into(), count: "n".into(), ..Coverage::default() };
        let figures = "t,k,n,missing_share\n\"\",\"a\n,\"\"\",45,0.1\n,new,,\n,dark,,\n";
        let Sheet { csv, row_shares, shares } = Sheet::new(figures.into(), 2, Some(&coverage));
        assert_eq!((&csv[..], row_shares), (&b"t,k,n\n\"\",\"a\n,\"\"\",45\n,new,\n"[..], vec![Some(0.1), None]));
        assert_eq!(shares, [("a\n,\"".into(), Some(0.1)), ("new".into(), None), ("dark".into(), Some(1.0))].into());
    }
}
