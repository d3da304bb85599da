//! TeraSort's input: random records of 100 bytes, 10 of them the key.

use std::io;
use std::path::Path;

use rand::Rng;
use rayon::prelude::*;

use crate::folder::{Folder, Progress, Written, require};
use crate::{TERASORT_SCHEMA_SQL, TERASORT_SQL, random_for};

const KEY_BYTES: usize = 10;
const PAYLOAD_BYTES: usize = 90;
const FILE_ROWS_MAX: u64 = 100_000;

/// Every byte is one of the 92 visible ASCII characters that need no quotes, so a record holds 81.5 bytes of entropy.
#[derive(Clone, Debug)]
pub struct TeraSort {
    /// They get equal shares.
    pub boxes: usize,
    pub rows: u64,
    pub seed: u64,
}

impl TeraSort {
    pub fn write(&self, dir: &Path, progress: Progress<'_>) -> io::Result<Written> {
        require(self.boxes > 0 && self.rows > 0, "a sort needs at least one box and one row")?;
        let file_count = (self.rows.div_ceil(FILE_ROWS_MAX) as usize).next_multiple_of(self.boxes);
        let folder = Folder::create(dir, TERASORT_SCHEMA_SQL, TERASORT_SQL, file_count, progress)?;
        let alphabet: Vec<u8> = (b'!'..=b'~').filter(|byte| !b",\"".contains(byte)).collect();
        (0..file_count).into_par_iter().try_for_each(|file| {
            let random = &mut random_for(self.seed, "records", file);
            let row_count = (self.rows + file as u64) / file_count as u64;
            let mut csv = b"sort_key,payload\n".to_vec();
            for _ in 0..row_count {
                for (length, end) in [(KEY_BYTES, b','), (PAYLOAD_BYTES, b'\n')] {
                    csv.extend((0..length).map(|_| alphabet[random.random_range(0..alphabet.len())]));
                    csv.push(end);
                }
            }
            folder.write(file % self.boxes, file / self.boxes, "csv", &csv, row_count as usize)
        })?;
        Ok(folder.finish())
    }
}
