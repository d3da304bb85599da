//! From a request's body to its answer.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::timeout_at;
use xorcast_catalog::{Refusal, Rule, Source};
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
    /// So many do not show their table, and count against each that the write has rows of.
    pub garbled_rows: u64,
    pub unread_columns: Vec<String>,
    /// Of a collector's rows, only the good ones were taken. All must come again once the box has the grid's time.
    pub awaits_clock: bool,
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

/// What becomes of a body with refused rows depends on what its sender does about them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sender {
    /// It is told that nothing was stored, if there are too many.
    OfWholeBodies,
    /// It is told so only if no row is good.
    OfLines,
    /// It has acknowledged the rows already, and can tell nobody.
    Collector,
}

type Result<T> = std::result::Result<T, Error>;

impl Streams {
    /// Takes all of a body or none, unless so few of its rows are bad that a file would be taken.
    pub async fn write(&self, table: &str, format: WriteFormat, request: Request) -> Result<Taken> {
        let known = self.0.tables.get(table).await?;
        check_takes_writes(&known.info)?;
        self.take(vec![(known, format)], Taken::default(), &request, Sender::OfWholeBodies).await
    }

    /// Takes every good line, as InfluxDB does, since its senders drop a batch that is refused. With `only_table`, the
    /// lines of other tables are refused.
    pub async fn write_lines(&self, only_table: Option<&str>, tick_ns: i64, request: Request) -> Result<Taken> {
        self.take_lines(only_table, tick_ns, &request, Sender::OfLines).await
    }

    pub(crate) async fn take_lines(
        &self,
        only_table: Option<&str>,
        tick_ns: i64,
        request: &Request,
        sender: Sender,
    ) -> Result<Taken> {
        let (engine, body) = (self.0.ingester.engine.clone(), request.body.clone());
        let (mut parts, mut names, mut taken) = (Vec::new(), Vec::new(), Taken::default());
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
                    names.push(measurement.clone());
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
        if taken.refused.rows > 0 {
            let (engine, body) = (self.0.ingester.engine.clone(), request.body.clone());
            taken.garbled_rows = self.0.ingester.cpu.decoding(move || engine.garbled_lines(&body, &names)).await;
        }
        self.take(parts, taken, request, sender).await
    }

    /// Lines that are all refused make no source of their table. They count against one that exists, since their sender drops them.
    pub(crate) async fn take(
        &self,
        parts: Vec<(Arc<Known>, WriteFormat)>,
        mut taken: Taken,
        request: &Request,
        sender: Sender,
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
            if written.strays.rows > 0 && sender == Sender::Collector {
                taken.awaits_clock |= agreed.is_err();
            } else if written.strays.rows > 0 {
                agreed.clone()?;
            }
            if sender == Sender::OfWholeBodies {
                check_tolerance(&known, &written)?;
            }
            read.push((known, written));
        }
        let deadline = shared.ingester.catalog.deadline();
        for (known, mut written) in read {
            taken.rows += written.sightings.len() as u64;
            [&written.bad, &written.strays].into_iter().for_each(|rows| taken.refused.join(rows.clone()));
            shared.note_unread(&known.table.name, &written.unread_columns);
            taken.unread_columns.extend(written.unread_columns.iter().cloned());
            written.bad.rows += taken.garbled_rows;
            if taken.awaits_clock {
                (written.bad, written.strays, written.refused_by_window) = Default::default();
            }
            let is_taken = sender != Sender::OfLines || !written.sightings.is_empty();
            if (!written.sightings.is_empty() || written.refused_rows() > 0)
                && (is_taken || self.is_source(&known.table.name, &request.source).await)
            {
                answers.push(shared.admit(known, written, request, sender).await?);
            }
        }
        drop(turn);
        let unsure =
            || ingest::Error::unavailable("the rows are not safe yet: send them again, here or to another box");
        let answers = answers.into_iter().map(|answer| async move { answer.await.unwrap_or_else(|_| Err(unsure())) });
        timeout_at(deadline, try_join_all(answers)).await.map_err(|_| unsure())??;
        Ok(taken)
    }

    /// One that an operator has stopped is none.
    async fn is_source(&self, table: &str, source: &str) -> bool {
        let (shared, catalog) = (&self.0, &self.0.ingester.catalog);
        if !shared.ingester.live.is_adrift()
            && let Ok(Some(stream)) = catalog.stream(table.into(), Source::named(source), catalog.deadline()).await
        {
            return stream.stopped_unix_ms.is_none();
        }
        shared.streams.lock().contains_key(&(table.to_owned(), source.to_owned()))
    }

    async fn read(&self, known: &Known, format: WriteFormat, request: &Request, now_unix_ms: i64) -> Result<Written> {
        let plausible = plausible_windows(now_unix_ms / 1000, known.info.window_s);
        let (body, folder) = (request.body.clone(), self.0.ingester.scratch.dir().into());
        let ignores_unknown_fields = !self.0.ingester.catalog.rules().has(Rule::ThirdTableOptions);
        let mut write =
            Write { format, body, plausible, folder, ignores_unknown_fields, old_backslashes_through_unix_ms: None };
        let written = self.read_as(known, write.clone()).await?;
        if written.has_doubled_backslash {
            write.old_backslashes_through_unix_ms = self.0.version_1_through_unix_ms(known, &request.source).await?;
        }
        if write.old_backslashes_through_unix_ms.is_some() { self.read_as(known, write).await } else { Ok(written) }
    }

    async fn read_as(&self, known: &Known, write: Write) -> Result<Written> {
        let (engine, definition) = (self.0.ingester.engine.clone(), known.info.definition.clone());
        Ok(self.0.ingester.cpu.decoding(move || engine.read_write(&definition, &write)).await?)
    }
}

fn check_tolerance(known: &Known, written: &Written) -> ingest::Result<()> {
    let (mut refused, rows) = (written.bad.clone(), written.sightings.len() as u64 + written.refused_rows());
    refused.join(written.strays.clone());
    match known.info.intake.allows(refused.rows, rows) {
        true => Ok(()),
        false => Err(ingest::Error::invalid(format!("nothing was stored. {}", refused.describe(rows)))),
    }
}
