//! The windows in which a file had rows before it expired or went with its table.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use xorcast_model::{Digest, Window};

use crate::state::gone_files::{GoneFile, GoneFiles, PRINT_BYTES};
use crate::state::late_files::unpack;

pub struct FormerWindows {
    runs: BTreeMap<[u8; PRINT_BYTES], Vec<RangeInclusive<Window>>>,
    /// The gone windows that still matter.
    known: BTreeSet<Window>,
}

impl FormerWindows {
    pub fn new(gone: &GoneFiles, table: &str, known: BTreeSet<Window>) -> Self {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for batch in gone.batches.iter().filter(|batch| batch.table == table) {
            for (&print, file) in batch.prints.as_chunks().0.iter().zip(unpack::<GoneFile>(&batch.files)) {
                runs.entry(print).and_modify(|it| it.extend_from_slice(&file.runs)).or_insert(file.runs);
            }
        }
        Self { runs, known }
    }

    pub fn of(&self, digests: [Digest; 2]) -> BTreeSet<Window> {
        let runs = digests.iter().filter_map(|digest| self.runs.get(&digest.0[..PRINT_BYTES])).flatten();
        runs.flat_map(|run| self.known.range(run.clone())).copied().collect()
    }
}
