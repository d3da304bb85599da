//! Bytes that have been read before are read in the same way again, though the options, the date or the route are others.
//!
//! Nearly every file is new, so a box first reads it as such. If that fails with [`Error::first_reading`], it starts over
//! with [`Ingester::reading_as`].

use xorcast_catalog::{FirstReading, Position, Refusal, Rule, Source, input};
use xorcast_model::engine::{FileNotes, Gain, Rereading, TableInfo};
use xorcast_model::{CheckedPath, Window};

use crate::{Delivery, Digests, Error, Ingester, Result};

const READ_OTHERWISE: &str = "these bytes were taken before, and those rows still count. Read by the same options they now give \
    others, as when an added column has bad values. To have them read by the present options, withdraw the file first";

/// How one file is read again.
#[derive(Clone)]
pub struct Repeat {
    /// With the definition to read it by.
    first: FirstReading,
    gain: Gain,
    /// When the table had that definition's options.
    at: Position,
}

impl Error {
    pub fn first_reading(&self) -> Option<FirstReading> {
        let Self::Refused(Refusal::Input(input::Refusal::ReadBefore(first))) = self else { return None };
        Some(first.clone())
    }

    /// For a load, all of whose files have been read as the log said.
    pub fn without_rereading(self) -> Self {
        self.first_reading().map_or(self, |first| Self::invalid(format!("{}: {READ_OTHERWISE}", first.name)))
    }
}

impl Ingester {
    /// The one that reads a file for this table as an output.
    pub async fn for_outputs(&self, table: &TableInfo) -> Result<Self> {
        let (engine, definition) = (self.engine.clone(), table.definition.clone());
        let definition = self.cpu.brief(move || engine.definition_for_outputs(&definition)).await?;
        Ok(Self { definition_for_outputs: Some(definition), ..self.clone() })
    }

    /// The log had this `table` at `position`.
    pub async fn reading_as(
        &self,
        first: FirstReading,
        table: &TableInfo,
        position: Position,
        path: CheckedPath,
        name: String,
    ) -> Result<Self> {
        let (engine, present) = (self.engine.clone(), table.definition.clone());
        let is_output = self.definition_for_outputs.is_some();
        let plan = move || {
            let own = |it: &String| if is_output { engine.definition_for_outputs(it) } else { Ok(it.clone()) };
            let stored = first.stored_by.as_ref().unwrap_or(&first.definition);
            let Rereading { definition, gain } =
                engine.plan_rereading([&own(&first.definition)?, &own(stored)?, &own(&present)?], &path, &name)?;
            // A definition holds from the entry after the one that brings it.
            let at = if gain == Gain::ColumnsByPresentOptions { position + 1 } else { first.at };
            Result::Ok(Repeat { first: FirstReading { definition, ..first }, gain, at })
        };
        Ok(Self { repeat: Some(self.cpu.heavy(plan).await?), ..self.clone() })
    }

    pub fn first_reading(&self) -> Option<&FirstReading> {
        self.repeat.as_ref().map(|repeat| &repeat.first)
    }

    /// Only the columns that a file has not been stored with are news.
    pub(crate) fn check_gain(&self, notes: FileNotes) -> Result<FileNotes> {
        match self.repeat.as_ref().map(|repeat| repeat.gain) {
            Some(Gain::Nothing) => Ok(FileNotes { has_optional_column: false, ..notes }),
            Some(Gain::Ambiguous) => Err(Error::invalid(
                "these bytes were taken before, and those rows still count. The table's options have changed since, and give \
                 other values both in the added columns and in the stored ones. To have all of them read by the present options, \
                 withdraw the file first. To keep the first ones, set those again while you send it",
            )),
            _ => Ok(notes),
        }
    }

    /// The log checks this itself when it lists a file. Call it before finding fault with one, or with some of its rows.
    pub async fn check_is_unread(
        &self,
        table: &TableInfo,
        source: &Source,
        Digests { sha256, blake3, .. }: Digests,
        pushed_as: Option<(Window, String)>,
    ) -> Result<()> {
        if self.repeat.is_some() || !self.catalog.rules().has(Rule::KnownResends) {
            return Ok(());
        }
        let (table, source, deadline) = (table.name.clone(), source.clone(), self.catalog.deadline());
        let first = self.catalog.first_reading(table, source, [sha256, blake3], pushed_as, deadline).await?;
        first.map_or(Ok(()), |first| Err(Refusal::from(input::Refusal::ReadBefore(first)).into()))
    }

    /// The one that reads these bytes by time, for a file that will be gone by the time that the log could object.
    pub async fn for_bytes(
        &self,
        table: &TableInfo,
        position: Position,
        source: &Source,
        digests: Digests,
        file: &Delivery,
    ) -> Result<Self> {
        match self.check_is_unread(table, source, digests, None).await {
            Err(error) => {
                self.reading_as(
                    error.first_reading().ok_or(error)?,
                    table,
                    position,
                    file.path.clone(),
                    file.name.clone(),
                )
                .await
            }
            Ok(()) => Ok(self.clone()),
        }
    }

    pub fn read_at(&self) -> Option<Position> {
        self.repeat.as_ref().map(|repeat| repeat.at)
    }

    pub(crate) fn definition_for(&self, table: &TableInfo) -> String {
        let present = self.definition_for_outputs.as_ref().unwrap_or(&table.definition);
        self.first_reading().map_or(present, |first| &first.definition).clone()
    }

    /// Reading it a third time would not help.
    pub(crate) fn explain(&self, error: Error) -> Error {
        let is_own = |asked: FirstReading| {
            self.first_reading().is_some_and(|it| (it.at, it.windows) == (asked.at, asked.windows))
        };
        if error.first_reading().is_some_and(is_own) { Error::invalid(READ_OTHERWISE) } else { error }
    }
}
