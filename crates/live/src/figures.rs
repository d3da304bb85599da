//! A live result.

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use xorcast_catalog::Coverage;
use xorcast_model::{SegmentId, Window, cbor};

use crate::shares::with_shares;
use crate::{Due, FirstLook, NoFigures, Usual, tally};

pub const FIGURES_BYTES_MAX: u64 = 32 << 20;
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Label {
    #[n(0)]
    pub id: String,
    #[n(1)]
    pub window: Window,
    #[n(2)]
    pub as_of_unix_ms: i64,
    #[n(3)]
    pub segments: BTreeSet<SegmentId>,
    #[n(4)]
    pub log_heard_unix_ms: i64,
    #[n(5)]
    pub is_of_island: bool,
    /// Of the CSV.
    #[n(6)]
    pub bytes: u64,
    #[cbor(n(7), default)]
    pub conflicting_rows: u64,
    /// If it reads results of other windows, or is made from one that does.
    #[n(8)]
    pub recall: Option<Recall>,
}

/// How complete and how old the history behind a live result is.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Recall {
    /// Those of other schedules' results that it should have read, beside its own time, and any of forecasts that it lacks.
    #[n(0)]
    pub windows: u32,
    #[n(1)]
    pub missing: u32,
    /// Those that were provisional, or only live.
    #[n(2)]
    pub provisional: u32,
    /// The newest that was final.
    #[n(3)]
    pub last_final: Option<Window>,
}

impl Recall {
    /// `None` is a window without a result.
    pub fn note(&mut self, window: Window, is_final: Option<bool>) {
        let (missing, provisional) = (is_final.is_none().into(), (is_final == Some(false)).into());
        self.add(&Self { windows: 1, missing, provisional, last_final: (is_final == Some(true)).then_some(window) });
    }

    pub fn add(&mut self, other: &Self) {
        self.windows += other.windows;
        self.missing += other.missing;
        self.provisional += other.provisional;
        self.last_final = self.last_final.max(other.last_final);
    }
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Figures {
    #[n(0)]
    pub label: Label,
    /// CSV, by zstd. In a reply it is empty if the asker has it.
    #[cbor(n(1), with = "cbor::shared")]
    pub compressed: Bytes,
    /// With a key, so many of the first rows are the query's own. A box of 0.8.0 does not say.
    #[cbor(n(2), default)]
    pub own_rows: usize,
}

impl FirstLook {
    /// From a job's output as zstd frames.
    pub fn new(frames: &[Bytes], coverage: &Coverage, share_of_rows: f64) -> Self {
        let tally = zstd::decode_all(&*frames.concat()).ok().and_then(|csv| tally(&csv, coverage).ok());
        Self { tally: tally.unwrap_or_default(), share_of_rows }
    }
}

impl Figures {
    /// From a job's output as zstd frames.
    pub fn new(
        label: Label,
        frames: &[Bytes],
        coverage: Option<&Coverage>,
        usual: Option<&Usual>,
        due: &mut Due,
    ) -> Result<Self, NoFigures> {
        let compose = || -> std::io::Result<_> {
            let (mut csv, mut own_rows) = (zstd::decode_all(&*frames.concat())?, 0);
            if let Some(coverage) = coverage {
                // Figures without shares are better than none.
                let tally = tally(&csv, coverage).ok();
                let expected = coverage.of_expected().map(|it| crate::tally(&csv, &it).ok());
                let stated = expected.map(|it| Some(Usual::stated(&it?, usual, due.progress)));
                let usual = stated.as_ref().map_or(usual, Option::as_ref).filter(|_| tally.is_some());
                (csv, own_rows) = with_shares(&csv, &tally.unwrap_or_default(), coverage, usual, due)?;
            }
            let compressed = zstd::bulk::compress(&csv, ZSTD_LEVEL)?;
            // The same files may get other shares later, and boxes that have an ID do not fetch it again.
            let id = format!("{}-{}", label.id, &xorcast_model::Digest::of(&csv).to_string()[..8]);
            Ok(Self {
                label: Label { id, bytes: csv.len() as u64, ..label },
                compressed: Bytes::copy_from_slice(&compressed),
                own_rows,
            })
        };
        compose().map_err(|error| NoFigures::NotNow(format!("the live result cannot be written: {error}")))
    }

    /// The CSV.
    pub fn reader(&self) -> std::io::Result<impl std::io::Read + Send + use<>> {
        zstd::Decoder::with_buffer(std::io::Cursor::new(self.compressed.clone()))
    }
}
