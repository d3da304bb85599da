//! Bytes that have been read before are read in the same way again, though the options, the date or the route are others.
//!
//! Nearly every file is new, so a box first reads it as such. If that fails with [`Error::first_reading`], it starts over
//! with [`Ingester::reading_as`].

use xorcast_catalog::{FirstReading, Position, Refusal, Source, input};
use xorcast_model::Window;
use xorcast_model::engine::TableInfo;

use crate::{Digests, Error, Ingester, Result};

impl Error {
    pub fn first_reading(&self) -> Option<FirstReading> {
        let Self::Refused(Refusal::Input(input::Refusal::ReadBefore(first))) = self else { return None };
        Some(first.clone())
    }
}

impl Ingester {
    pub async fn reading_as(&self, first: FirstReading, table: &TableInfo) -> Result<Self> {
        let (engine, present) = (self.engine.clone(), table.definition.clone());
        let definition = self.cpu.brief(move || engine.with_columns_of(&first.definition, &present)).await?;
        Ok(Self { first_reading: Some(FirstReading { definition, ..first }), ..self.clone() })
    }

    /// The log checks this itself when it lists a file. Call it before finding fault with one, or with some of its rows.
    pub async fn check_is_unread(
        &self,
        table: &TableInfo,
        source: &Source,
        Digests { sha256, blake3, .. }: Digests,
        pushed_as: Option<(Window, String)>,
    ) -> Result<()> {
        if self.first_reading.is_some() || !self.catalog.rules().has_v2() {
            return Ok(());
        }
        let (table, source, deadline) = (table.name.clone(), source.clone(), self.catalog.deadline());
        let first = self.catalog.first_reading(table, source, [sha256, blake3], pushed_as, deadline).await?;
        first.map_or(Ok(()), |first| Err(Refusal::from(input::Refusal::ReadBefore(first)).into()))
    }

    /// The one that reads these bytes by time, for a file that will be gone by the time that the log could object.
    pub async fn for_bytes(&self, table: &TableInfo, source: &Source, digests: Digests) -> Result<Self> {
        match self.check_is_unread(table, source, digests, None).await {
            Err(error) => self.reading_as(error.first_reading().ok_or(error)?, table).await,
            Ok(()) => Ok(self.clone()),
        }
    }

    pub fn read_at(&self) -> Option<Position> {
        self.first_reading.as_ref().map(|first| first.at)
    }

    pub(crate) fn definition_for(&self, table: &TableInfo) -> String {
        self.first_reading.as_ref().map_or(&table.definition, |first| &first.definition).clone()
    }

    /// Reading it a third time would not help.
    pub(crate) fn explain(&self, error: Error) -> Error {
        let is_own =
            |asked: FirstReading| self.first_reading.iter().any(|it| (it.at, it.windows) == (asked.at, asked.windows));
        if !error.first_reading().is_some_and(is_own) {
            return error;
        }
        Error::invalid(
            "these bytes were taken before, and those rows still count. Read by the same options they now give others, \
             as when an added column has bad values. To have them read by the present options, withdraw the file first",
        )
    }
}
