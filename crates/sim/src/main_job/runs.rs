//! Readings that take their real room, but cost the simulator little: a run stands for all of a feeder's rows of a minute in one file.

use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use xorcast_model::engine::{SLOTS, Token};

/// So that a run fits in a chunk.
pub const RUN_ROWS_MAX: u32 = 4_000;
pub const HEADER: &str = "feeder,minute,readings,checksum,rest\n";
const HEAD_BYTES: usize = 12;
const FILLER_STARTS: usize = 1 << 20;

/// It does not compress.
static FILLER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; FILLER_STARTS + Form::Stored.bytes(RUN_ROWS_MAX)];
    SmallRng::seed_from_u64(0).fill_bytes(&mut bytes);
    bytes
});

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Run {
    /// A feeder, and a minute in the low bits.
    pub key: u32,
    pub rows: u32,
    pub checksum: u32,
}

impl Run {
    pub fn token(self) -> Token {
        let minute_bits = SLOTS as u32 - 1;
        (self.key / SLOTS as u32).wrapping_mul(0x9e37_79b1) & !minute_bits | self.key & minute_bits
    }

    pub fn plus(self, other: Self) -> Self {
        Self { key: other.key, rows: self.rows + other.rows, checksum: self.checksum.wrapping_add(other.checksum) }
    }

    fn filler(self, bytes: usize) -> &'static [u8] {
        &FILLER[self.checksum as usize % FILLER_STARTS..][..bytes]
    }

    /// 88 bytes, which compress to about a third.
    pub fn line(self) -> String {
        let (feeder, minute, rest) = (self.key / SLOTS as u32, self.key % SLOTS as u32, hex::encode(self.filler(20)));
        format!("F{feeder:05},2027-01-15T08:{minute:02}:00Z,{:08},{:010},{rest}\n", self.rows, self.checksum)
    }
}

/// The sizes are those of journal/sparse-rows.md: 7.4 bytes a row when stored, and 4.4 on the air.
#[derive(Clone, Copy)]
pub enum Form {
    Stored,
    Abridged,
    Result,
}

impl Form {
    pub fn bytes(self, rows: u32) -> usize {
        match self {
            Self::Stored => 6 + 7 * rows as usize,
            Self::Abridged => HEAD_BYTES.max(6 + 4 * rows as usize),
            Self::Result => 28,
        }
    }

    pub fn write(self, runs: impl IntoIterator<Item = Run>, out: &mut Vec<u8>) {
        for run in runs {
            [run.key, run.rows, run.checksum].into_iter().for_each(|it| out.put_u32_le(it));
            out.extend_from_slice(run.filler(self.bytes(run.rows) - HEAD_BYTES));
        }
    }

    pub fn chunk(self, runs: impl IntoIterator<Item = Run>) -> Bytes {
        let mut bytes = Vec::new();
        self.write(runs, &mut bytes);
        bytes.into_boxed_slice().into()
    }

    pub fn read(self, mut bytes: &[u8]) -> impl Iterator<Item = Run> {
        std::iter::from_fn(move || {
            let head = (!bytes.is_empty()).then(|| bytes[..HEAD_BYTES].as_chunks().0)?;
            let [key, rows, checksum] = [0, 1, 2].map(|it| u32::from_le_bytes(head[it]));
            let (run, (own, rest)) = (Run { key, rows, checksum }, bytes.split_at(self.bytes(rows)));
            assert!(own[HEAD_BYTES..] == *run.filler(own.len() - HEAD_BYTES), "a run is damaged");
            bytes = rest;
            Some(run)
        })
    }
}
