//! Rows that a sender writes straight to a box, and what a table declares about rows that are late or bad.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Blob, Window};

/// How long a stream's rows are waited for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Patience {
    /// Without it no box vouches for a stream.
    #[n(0)]
    pub lateness_s: Option<u32>,
    /// A longer gap between a source's rows may hide an outage.
    #[n(1)]
    pub silence_s: u32,
}

impl Patience {
    pub fn silence_ms(self) -> i64 {
        i64::from(self.silence_s) * 1000
    }

    /// The time that a source's rows and the grid's clock must both reach, before a box vouches for the window.
    pub fn due_unix_ms(self, window: Window, window_s: u32) -> Option<i64> {
        Some(window.close_unix_ms(window_s).saturating_add(i64::from(self.lateness_s?) * 1000))
    }

    /// The latest such time that `unix_ms` has reached.
    pub fn last_due_unix_ms(self, unix_ms: i64, window_s: u32) -> Option<i64> {
        let since_ms =
            unix_ms.saturating_sub(i64::from(self.lateness_s?) * 1000).rem_euclid(i64::from(window_s) * 1000);
        Some(unix_ms.saturating_sub(since_ms))
    }
}

/// Who feeds a table's spools.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpoolSources {
    /// Any box may, so a window waits for each silent one.
    EveryBox,
    /// Only those that an operator has named.
    Announced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IntakeRules {
    pub patience: Patience,
    /// Sources that still owe a window so long after its close are given up.
    pub give_up_after_s: Option<u32>,
    /// Of a million rows in a file, so many may have a value that cannot be read, or no usable time.
    pub bad_rows_ppm: u32,
    /// Its input also outlasts the loss of its segment's disks.
    pub survives_segment: bool,
    /// As declared.
    pub sources: Option<SpoolSources>,
    /// A box answers for a write that no other has witnessed.
    pub accepts_lone_writes: bool,
    /// One of its options that 0.7.0 could not read.
    pub third_version_option: Option<&'static str>,
    /// How far a [`Sighting`] is after the time by which its row has a window.
    pub sighting_lag_ms: i64,
}

impl IntakeRules {
    pub fn allows(self, bad_rows: u64, all_rows: u64) -> bool {
        tolerates(self.bad_rows_ppm, bad_rows, all_rows)
    }

    pub fn window_of(self, sighting: &Sighting, window_s: u32) -> Window {
        Window::containing((sighting.unix_ms - self.sighting_lag_ms).div_euclid(1000), window_s)
    }
}

pub fn tolerates(bad_rows_ppm: u32, bad_rows: u64, all_rows: u64) -> bool {
    u128::from(bad_rows) * 1_000_000 <= u128::from(all_rows) * u128::from(bad_rows_ppm)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteFormat {
    /// CSV or Parquet, read as a file would be.
    File,
    /// A JSON object on each line.
    Json,
    /// InfluxDB's line protocol. Only the lines of this measurement are read.
    Lines { measurement: String, tick_ns: i64 },
}

#[derive(Clone)]
pub struct Write {
    pub format: WriteFormat,
    pub body: Bytes,
    /// Rows of other windows are left out.
    pub plausible: RangeInclusive<Window>,
    /// Where a file may be made for a moment.
    pub folder: PathBuf,
    /// The upgrade is not finalized, so a row that would need `ignored_columns` is taken.
    pub ignores_unknown_fields: bool,
    /// In a line up to this time, two backslashes in a tag are one, as they were for 0.6.0.
    pub old_backslashes_through_unix_ms: Option<i64>,
}

/// One statement's rows, which another protocol has cut into cells.
#[derive(Clone)]
pub struct Cells {
    pub columns: Vec<String>,
    /// Each has whole rows. Each cell is ended by a zero byte, and an empty one is NULL.
    pub pieces: Vec<Blob>,
    /// A number's point is its decimal mark, whatever the table's files have.
    pub has_sql_numbers: bool,
}

/// What a write holds for one table.
#[derive(Clone, Debug, Default)]
pub struct Written {
    /// Opaque, and readable by every later release.
    pub rows: Bytes,
    /// One for each of those rows.
    pub sightings: Vec<Sighting>,
    /// Rows that cannot be read.
    pub bad: Refusals,
    /// Rows whose time is in no plausible window.
    pub strays: Refusals,
    /// How many of both kinds have a time in each plausible window.
    pub refused_by_window: BTreeMap<Window, u64>,
    pub unread_columns: Vec<String>,
    /// See [`Write::old_backslashes_through_unix_ms`].
    pub has_doubled_backslash: bool,
}

impl Written {
    pub fn refused_rows(&self) -> u64 {
        self.bad.rows + self.strays.rows
    }
}

/// A meter was heard at some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// A hash of the row's key, less its time.
    pub meter: u64,
    /// For a row that ends an interval, the interval's last moment.
    pub unix_ms: i64,
}

/// Rows that were left out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Refusals {
    pub rows: u64,
    /// What is wrong with the first few, each with its line.
    pub reasons: Vec<String>,
}

impl Refusals {
    const REASONS_MAX: usize = 10;

    pub fn add(&mut self, reason: impl FnOnce() -> String) {
        self.rows += 1;
        self.reasons.extend((self.reasons.len() < Self::REASONS_MAX).then(reason));
    }

    pub fn describe(&self, all_rows: u64) -> String {
        format!("{} of {all_rows} rows were refused: {}", self.rows, self.reasons.join("; "))
    }

    pub fn join(&mut self, other: Self) {
        self.rows += other.rows;
        self.reasons.extend(other.reasons);
        self.reasons.truncate(Self::REASONS_MAX);
    }
}

/// `reason` is what is wrong with the first.
pub fn too_many_bad_rows(reason: &str, bad_rows: u64, all_rows: u64) -> String {
    format!("{reason} ({bad_rows} of {all_rows} rows cannot be read, which is over bad_rows_percent)")
}
