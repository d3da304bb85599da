//! Holds the runs of several sorts, still compressed, so that each series' rows can be sorted together once more.
//!
//! A box that hears 100,000 meters has only a few seconds of each in one sort, and a run's head and first values cost as
//! much as eight rows.

use bytes::Bytes;
use xorcast_model::engine::Result;

use crate::arrays::Rows;
use crate::chunk::{chunk_of, read_heads};
use crate::cut::cut_intake_by;
use crate::frame::FRAME_RUNS_MAX;
use crate::intake::Intake;
use crate::lane::{Kind, Lane};
use crate::layout::Role;
use crate::runs::Runs;

const PART_BITS: u32 = 8;
/// Parts are sorted together until they have this much, which mostly stays in the cache.
const MERGE_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Pile {
    /// The frames of each part of the series.
    parts: Vec<Vec<Bytes>>,
    bytes: usize,
    /// The columns that name a series.
    series: Vec<usize>,
}

impl Pile {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Cuts them by the series of the runs so far. A file's last rows may be too few to show a series.
    pub fn add_rows(&mut self, kinds: &[Kind], rows: Intake) -> Result<()> {
        self.add(kinds, &cut_intake_by(rows, kinds, self.series.clone()))
    }

    pub fn add(&mut self, kinds: &[Kind], runs: &Runs) -> Result<()> {
        self.series = runs.layout.heads().filter(|(_, it)| it.role == Role::Head).map(|(index, _)| index).collect();
        let mut dealt = vec![Vec::new(); 1 << PART_BITS];
        for (run, hash) in series_hashes(runs, &self.series)?.into_iter().enumerate() {
            dealt[(hash >> (u64::BITS - PART_BITS)) as usize].push(run);
        }
        self.parts.resize(dealt.len(), Vec::new());
        for (part, own) in self.parts.iter_mut().zip(dealt) {
            for own in own.chunks(FRAME_RUNS_MAX) {
                let frame = chunk_of(kinds, runs, own, true);
                self.bytes += frame.len();
                part.push(frame);
            }
        }
        Ok(())
    }

    /// Gives back all the rows. Those of a series come in one call, unless its part is more than one sort takes.
    pub fn drain(
        &mut self,
        kinds: &[Kind],
        sort_bytes_max: usize,
        mut sort: impl FnMut(Rows) -> Result<()>,
    ) -> Result<()> {
        let (mut rows, all) = (Rows::new(kinds.len()), vec![true; kinds.len()]);
        for part in std::mem::take(self).parts {
            for frame in part {
                let runs = read_heads(kinds, &frame, &all)?;
                for run in 0..runs.len() {
                    rows.len += runs.decode_many(run..run + 1, &all, &mut rows.lanes)?;
                    if rows.memory_bytes() >= sort_bytes_max {
                        sort(rows.take())?;
                    }
                }
            }
            if rows.memory_bytes() >= MERGE_BYTES {
                sort(rows.take())?;
            }
        }
        if rows.len > 0 { sort(rows) } else { Ok(()) }
    }
}

/// Goes by the names themselves, because each sort may have numbered them by other templates.
fn series_hashes(runs: &Runs, series: &[usize]) -> Result<Vec<u64>> {
    let mut hashes = vec![0_u64; runs.len()];
    for &index in series {
        let (mut names, kind) = (Lane::default(), runs.layout.columns[index].kind);
        runs.decode_heads(index, 0..runs.len(), &mut names)?;
        for (run, hash) in hashes.iter_mut().enumerate() {
            *hash = (hash.rotate_left(29) ^ names.fingerprint(kind, run)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        }
    }
    Ok(hashes)
}
