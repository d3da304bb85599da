//! From a request's body to its answer.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::timeout_at;
use xorcast_catalog::Refusal;
use xorcast_ingest::{self as ingest, plausible_windows};
use xorcast_model::Digest;
use xorcast_model::engine::EngineError;
use xorcast_model::writes::{Refusals, Write, WriteFormat, Written};

use crate::tables::Known;
use crate::{Streams, check_takes_writes};

/// When a write is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ack {
    /// Once its rows would survive the loss of any s boxes.
    #[default]
    Grid,
    /// Once they are synced on this box.
    Box,
}

pub struct Request {
    /// With its `@`.
    pub source: String,
    pub ack: Ack,
    pub body: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Taken {
    pub rows: u64,
    /// The rows that were left out. Sending them again would not help.
    pub refused: Refusals,
    /// So many of those are for no table.
    pub rows_without_table: u64,
    /// And so many for one that the sender may not write to.
    pub forbidden_rows: u64,
    pub unread_columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// Smaller writes would be taken.
    #[error("{0}")]
    TooLarge(String),
    #[error(transparent)]
    Other(#[from] ingest::Error),
}

impl Error {
    /// Whether the same write would be refused again.
    pub(crate) fn is_for_good(&self) -> bool {
        matches!(self, Self::TooLarge(_) | Self::Other(ingest::Error::Invalid(_)))
    }
}

impl From<EngineError> for Error {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Memory(limit) => Self::TooLarge(limit),
            error => Self::Other(error.into()),
        }
    }
}

type Result<T> = std::result::Result<T, Error>;

impl Streams {
    /// Takes all of a body or none, unless so few of its rows are bad that a file would be taken.
    pub async fn write(&self, table: &str, format: WriteFormat, request: Request) -> Result<Taken> {
        let known = self.0.tables.get(table).await?;
        check_takes_writes(&known.info)?;
        let judge = |known: &Known, Written { sightings, bad, strays, .. }: &Written| {
            let rows = sightings.len() as u64 + bad.rows + strays.rows;
            let refused = match known.info.intake.allows(bad.rows, rows) {
                true if ingest::allows_strays(strays.rows, rows) => return Ok(()),
                true => strays,
                false => bad,
            };
            Err(ingest::Error::invalid(format!("nothing was stored. {}", refused.describe(rows))))
        };
        self.take(vec![(known, format)], Taken::default(), &request, None, judge).await
    }

    /// Takes every good line, as InfluxDB does, since its senders drop a batch that is refused. With `only_table`, the
    /// lines of other tables are refused.
    pub async fn write_lines(&self, only_table: Option<&str>, tick_ns: i64, request: Request) -> Result<Taken> {
        self.take_lines(only_table, tick_ns, &request, None).await
    }

    pub(crate) async fn take_lines(
        &self,
        only_table: Option<&str>,
        tick_ns: i64,
        request: &Request,
        uncounted_rows: Option<u64>,
    ) -> Result<Taken> {
        let (engine, body) = (self.0.ingester.engine.clone(), request.body.clone());
        let (mut parts, mut taken) = (Vec::new(), Taken::default());
        for (measurement, lines) in self.0.ingester.cpu.decoding(move || engine.measurements(&body)).await? {
            let may_write = |name: &str| only_table.is_none_or(|only| [name, &name.to_lowercase()].contains(&only));
            let known = match may_write(&measurement) {
                true => self.0.tables.get(&measurement).await,
                false => {
                    taken.forbidden_rows += lines.rows;
                    Err(ingest::Error::invalid("this sender is for another table"))
                }
            };
            let problem = match known.and_then(|it| check_takes_writes(&it.info).map(|()| it)) {
                Ok(known) if may_write(&known.table.name) => {
                    parts.push((known, WriteFormat::Lines { measurement, tick_ns }));
                    continue;
                }
                Ok(_) | Err(ingest::Error::Refused(Refusal::NoTable(_))) => {
                    taken.rows_without_table += lines.rows;
                    "there is no such table".to_owned()
                }
                Err(error @ ingest::Error::Unavailable(_)) => return Err(error.into()),
                Err(error) => error.to_string(),
            };
            let reasons = lines.reasons.first().map(|place| format!("{place}: {problem}"));
            taken.refused.join(Refusals { rows: lines.rows, reasons: Vec::from_iter(reasons) });
        }
        self.take(parts, taken, request, uncounted_rows, |_, _| Ok(())).await
    }

    /// `uncounted_rows` were left out of earlier writes. They count with this one, if it has a good row. With `None`
    /// the box keeps that count.
    pub(crate) async fn take(
        &self,
        parts: Vec<(Arc<Known>, WriteFormat)>,
        mut taken: Taken,
        request: &Request,
        mut uncounted_rows: Option<u64>,
        judge: impl Fn(&Known, &Written) -> ingest::Result<()>,
    ) -> Result<Taken> {
        let (shared, mut read, mut answers) = (&self.0, Vec::new(), Vec::new());
        let agreed = shared.ingester.host.grid_unix_ms().await;
        let now_unix_ms = agreed.clone().unwrap_or_else(|_| shared.ingester.host.unix_ms());
        // A source's writes keep their order, or a small one could pass the close in front of a large one.
        let turn =
            shared.turns[usize::from(Digest::of(request.source.as_bytes()).0[0]) % shared.turns.len()].lock().await;
        for (known, format) in parts {
            let written = self.read(&known, format, request, now_unix_ms).await?;
            // A box that has started on an island has only its own clock, and refuses no row for good by that.
            if written.strays.rows > 0 {
                agreed.clone()?;
            }
            judge(&known, &written)?;
            read.push((known, written));
        }
        let (deadline, mut has_other_counts) = (shared.ingester.catalog.deadline(), false);
        for (known, mut written) in read {
            taken.rows += written.sightings.len() as u64;
            [&written.bad, &written.strays].into_iter().for_each(|rows| taken.refused.join(rows.clone()));
            shared.note_unread(&known.table.name, &written.unread_columns);
            taken.unread_columns.extend(written.unread_columns.iter().cloned());
            if !written.sightings.is_empty() {
                let kept_rows = shared.uncounted.take(&known.table);
                has_other_counts |= kept_rows > 0;
                written.bad.rows += kept_rows + uncounted_rows.as_mut().map_or(0, std::mem::take);
                let answer = shared.admit(known.clone(), written, request).await;
                let count_later = move || shared.uncounted.add(&known.table, kept_rows);
                answers.push((answer.inspect_err(|_| count_later())?, count_later));
            } else if uncounted_rows.is_none() && written.bad.rows + written.strays.rows > 0 {
                shared.uncounted.add(&known.table, written.bad.rows + written.strays.rows);
                has_other_counts = true;
            }
        }
        drop(turn);
        let unsure =
            || ingest::Error::unavailable("the rows are not safe yet: send them again, here or to another box");
        let answers = answers.into_iter().map(|(answer, count_later)| async move {
            answer.await.unwrap_or_else(|_| Err(unsure())).inspect_err(|_| count_later())
        });
        let outcome = timeout_at(deadline, try_join_all(answers)).await;
        if has_other_counts {
            shared.uncounted.save().await;
        }
        outcome.map_err(|_| unsure())??;
        Ok(taken)
    }

    async fn read(&self, known: &Known, format: WriteFormat, request: &Request, now_unix_ms: i64) -> Result<Written> {
        let (engine, definition) = (self.0.ingester.engine.clone(), known.info.definition.clone());
        let plausible = plausible_windows(now_unix_ms / 1000, known.info.window_s);
        let write =
            Write { format, body: request.body.clone(), plausible, folder: self.0.ingester.scratch.folder().into() };
        Ok(self.0.ingester.cpu.decoding(move || engine.read_write(&definition, &write)).await?)
    }
}
