//! What is in a run's head and what is in its body. It is chosen from the data, so each frame states its own.

use crate::bits::{BitReader, BitWriter, width};
use crate::lane::Kind;
use crate::pattern::Pattern;
use crate::{Damaged, Decoded};

/// The stretches of time that a run may be confined to.
pub const PERIODS_SECONDS: [i64; 5] = [60, 900, 3_600, 86_400, 1_024 * 86_400];
/// The steps, in a column's own unit, in which times may be counted.
pub const TICKS: [i64; 4] = [1, 1_000, 1_000_000, 1_000_000_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The same in all of a run's rows.
    Head,
    Body,
    /// In the body, in ascending order. It tells apart the rows of a sparse run.
    Name,
    /// The head has the number of the period since 1970, and the body the ticks into it. They ascend, but in a sparse run.
    Clock(Clock),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    pub period_seconds: i64,
    /// In the column's unit, as is `tick`.
    pub period: i64,
    pub tick: i64,
    /// Enough for any of a period's ticks.
    pub tick_bits: u32,
}

impl Clock {
    pub fn new(period_seconds: i64, units_per_second: i64, tick: i64) -> Self {
        let period = period_seconds * units_per_second;
        Self { period_seconds, period, tick, tick_bits: width(((period - 1) / tick) as u64) }
    }
}

/// A promise that something depends on this timestamp column only through its Unix time, divided by `seconds` and
/// rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeGrain {
    pub column: usize,
    pub seconds: i64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub kind: Kind,
    pub role: Role,
    pub templates: Option<Pattern>,
}

impl Column {
    pub fn stored_kind(&self) -> Kind {
        self.templates.as_ref().map_or(self.kind, Pattern::kind)
    }

    /// The templates by which it is decoded as text, unless it is to [stay numbers](crate::runs::Runs::keep_numbers).
    pub fn spelling(&self) -> Option<&Pattern> {
        self.templates.as_ref().filter(|_| self.kind == Kind::Bytes)
    }

    pub fn in_head(&self) -> bool {
        !matches!(self.role, Role::Body | Role::Name)
    }

    pub fn in_body(&self) -> bool {
        self.role != Role::Head
    }
}

/// A frame's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    Plain = 1,
    /// Bodies have [short forms](crate::terse) for series.
    Terse = 2,
    /// For rows that form no series: values may be [scattered](crate::scatter), and a run has many names.
    Sparse = 3,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    pub columns: Vec<Column>,
    /// Each run is one row, all head, with an empty body. This is for rows that form no series.
    pub is_flat: bool,
    pub version: Version,
}

impl Layout {
    pub fn project(&self, columns: &[usize]) -> Self {
        Self { columns: columns.iter().map(|&column| self.columns[column].clone()).collect(), ..*self }
    }

    pub fn heads(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.in_head())
    }

    pub fn bodies(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.in_body())
    }

    /// Whether a run's head is enough to work out what depends on these columns.
    pub fn settles(&self, columns: &[usize], time_grain: Option<TimeGrain>) -> bool {
        columns.iter().all(|&column| match self.columns[column].role {
            Role::Head => true,
            Role::Body | Role::Name => false,
            Role::Clock(clock) => {
                time_grain.is_some_and(|grain| grain.column == column && grain.seconds % clock.period_seconds == 0)
            }
        })
    }

    /// Whether a run has a row each of many series, and not many rows of one.
    pub fn is_sparse(&self) -> bool {
        self.version == Version::Sparse && !self.is_flat
    }

    pub fn name(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.role == Role::Name)
    }

    pub fn has_text(&self) -> bool {
        self.columns.iter().any(|column| column.stored_kind() == Kind::Bytes)
    }

    pub fn write(&self, out: &mut BitWriter) {
        let index =
            |choices: &[i64], value| choices.iter().position(|&choice| choice == value).expect("a listed value");
        out.flag(self.is_flat);
        for column in &self.columns {
            if !self.is_flat && out.flag(column.in_body()) && matches!(column.kind, Kind::Time { .. }) {
                out.flag(column.in_head());
            }
            if self.is_sparse() && !column.in_head() {
                out.flag(column.role == Role::Name);
            }
            if let Role::Clock(clock) = column.role {
                out.count(index(&PERIODS_SECONDS, clock.period_seconds));
                out.put(index(&TICKS, clock.tick) as u64, 2);
            }
            if column.kind == Kind::Bytes {
                out.flag(column.templates.is_some());
                column.templates.iter().for_each(|templates| templates.write(out));
            }
        }
    }

    pub fn read(bits: &mut BitReader<'_>, kinds: &[Kind], version: Version) -> Decoded<Self> {
        let is_flat = bits.flag();
        let columns = kinds.iter().map(|&kind| {
            let role = match kind {
                _ if is_flat || !bits.flag() => Role::Head,
                Kind::Time { units_per_second } if bits.flag() => {
                    let period_seconds = PERIODS_SECONDS[bits.count(PERIODS_SECONDS.len() - 1)?];
                    let tick = TICKS[bits.take(2) as usize];
                    Role::Clock(Clock::new(period_seconds, units_per_second, tick))
                }
                _ if version == Version::Sparse && bits.flag() => Role::Name,
                _ => Role::Body,
            };
            let templates = (kind == Kind::Bytes && bits.flag()).then(|| Pattern::read(bits)).transpose()?;
            Ok(Column { kind, role, templates })
        });
        Ok(Self { columns: columns.collect::<Result<_, Damaged>>()?, is_flat, version })
    }
}
