//! One result in the columns of its own SQL, for those who keep a copy. The schedule may have other columns by now.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Bundled, Job, WRITTEN_OFF_RESULTS, results_definition};
use xorcast_live::PageShares;
use xorcast_model::engine::{EmptyCell, OutputFormat, Plan, QueryTable, RESULTS_PREFIX, ResultFile};
use xorcast_model::{Scratch, cbor};

use super::result_rows::{Fetched, Reading};
use crate::{Error, ErrorKind, Node, OutputFile, Result, api};

impl Node {
    /// A follower waits for each result, so it must not queue behind analysts.
    pub async fn result_as_parquet(&self, request: api::ResultRows) -> Result<OutputFile> {
        self.in_background().convert_result(request).await
    }

    async fn convert_result(&self, api::ResultRows { id, mark }: api::ResultRows) -> Result<OutputFile> {
        let job = self.find_job(&id).await?;
        let (schedule, window) = job.slot().ok_or_else(|| Error::invalid(format!("job {id:?} is not a schedule's")))?;
        let is_provisional = mark || job.is_provisional();
        let result = Bundled { window, revision: job.revision, member: 0, is_provisional, dropped_columns: Vec::new() };
        let (output, scratch) = (self.output_of(&job, 0)?, self.scratch.for_job());
        if self.is_written_off(&job).await? {
            return Err(Error::new(ErrorKind::NotFound, format!("the output of job {id:?} {}", api::WRITTEN_OFF)));
        }
        let keep = |piece| {
            let scratch = scratch.clone();
            async move { Ok(self.cpu.brief(move || scratch.keep(piece)).await?) }
        };
        let pieces: Vec<_> = output.pieces.and_then(keep).try_collect().await?;

        let name = format!("{RESULTS_PREFIX}{schedule}");
        let table = |columns: &[String]| QueryTable {
            name: name.clone(),
            definition: results_definition(&name, columns),
            bytes: 0,
        };
        // CSV has no types, but its SQL tells them.
        let (likely, is_guess) = match self.plan_again(&job).await? {
            Some(plan) => (plan.result_columns(), false),
            None => (self.guess_columns(&job, &name).await?, true),
        };
        let engine = self.engine.clone();
        let file = Reading::new(table(&[]), None).file(&result, pieces.clone(), job.format);
        let columns = self.cpu.heavy(move || engine.columns_of_result(&file, &likely, is_guess)).await?;

        let reading = Arc::new(Reading::new(table(&columns), None));
        self.add_shares_if_countable(&reading, &result).await?;
        let (fetched, engine) = (self.whole_file(&reading, result, pieces, job.format).await?, self.engine.clone());
        let convert = move || {
            let (mut files, mut parquet) = (Vec::new(), Vec::new());
            reading.files(vec![fetched], &mut |file| {
                let is_text = file.lone_empty_cell == EmptyCell::Text;
                let lone_empty_cell = if is_text { EmptyCell::Text } else { EmptyCell::Null };
                files.push(ResultFile { lone_empty_cell, ..file.clone() });
                Ok(())
            })?;
            engine.results_as_parquet(&reading.table.definition, &files, &mut |piece| {
                parquet.push(scratch.keep(piece)?);
                Ok(())
            })?;
            Result::Ok(parquet)
        };
        let parquet = self.cpu.heavy(convert).await?;
        Ok(OutputFile {
            format: OutputFormat::Parquet,
            is_provisional,
            since_pin: job.since_pin,
            bytes: parquet.iter().map(|it| it.len() as u64).sum(),
            pieces: stream::iter(parquet).map(|it| Ok(it.read_all()?)).boxed(),
        })
    }

    /// The `missing_share` that a query of its table of results gets for this output.
    pub(crate) async fn share_column_of(&self, job: &Job, output: Bytes) -> Result<PageShares> {
        let (schedule, window) = job.slot().ok_or_else(|| Error::invalid(format!("{} is of no schedule", job.id)))?;
        let (revision, is_provisional, name) =
            (job.revision, job.is_provisional(), format!("{RESULTS_PREFIX}{schedule}"));
        let result = Bundled { window, revision, member: 0, is_provisional, dropped_columns: Vec::new() };
        let reading = Reading::new(QueryTable { definition: results_definition(&name, &[]), name, bytes: 0 }, None);
        self.add_shares_if_countable(&reading, &result).await?;
        let file = reading.file(&result, vec![Scratch::unlimited().keep(output)?], job.format);
        let note = move || {
            let mut shares = PageShares::default();
            reading.files(vec![Fetched::File(file, result)], &mut |file| {
                shares.of_rows.extend(file.row_notes.iter().map(|it| it.missing_share));
                shares.overall = file.missing_share;
                Ok(())
            })?;
            Ok(shares)
        };
        self.cpu.brief(note).await
    }

    async fn add_shares_if_countable(&self, reading: &Reading, result: &Bundled) -> Result<()> {
        match self.add_shares_of(reading, vec![((result.window, result.revision), result.is_provisional)]).await {
            // Its keys are too many to count, so its shares are unknown.
            Err(error) if error.kind == ErrorKind::Invalid => Ok(()),
            outcome => outcome,
        }
    }

    async fn is_written_off(&self, job: &Job) -> Result<bool> {
        let setting = self.catalog.setting(WRITTEN_OFF_RESULTS.into(), self.deadline()).await?;
        let lost: BTreeSet<_> = setting.and_then(|it| cbor::decode(&it.value).ok()).unwrap_or_default();
        Ok(!lost.is_disjoint(&job.stored_objects().map(|it| it.id).collect()))
    }

    /// Those that the schedule has now.
    async fn guess_columns(&self, job: &Job, table: &str) -> Result<Vec<String>> {
        match self.add_result_tables(&mut self.query(table, job.format).await?).await {
            Err(error) if error.kind == ErrorKind::Invalid => Ok(Vec::new()),
            columns => Ok(columns?.remove(table).unwrap_or_default()),
        }
    }

    /// On the tables that it read. `None` if one is forgotten, or this release refuses the SQL.
    pub(super) async fn plan_again(&self, job: &Job) -> Result<Option<Arc<dyn Plan>>> {
        let definitions = match job.definitions_among(&self.catalog.tables(self.deadline()).await?) {
            None if !self.may_have_old_boxes() => {
                self.catalog.definitions_read(job.id.clone(), self.deadline()).await?
            }
            known => known,
        };
        let Some(mut definitions) = definitions else { return Ok(None) };
        definitions
            .extend(job.pin.results.iter().map(|(name, it)| (name.clone(), results_definition(name, &it.columns))));
        let mut query = self.query(&job.sql, job.format).await?;
        query.tables.retain(|it| !definitions.contains_key(&it.name));
        query.tables.extend(definitions.into_iter().map(|(name, definition)| QueryTable {
            name,
            definition,
            bytes: 0,
        }));
        match self.plan(query).await {
            Err(error) if error.kind == ErrorKind::Invalid => Ok(None),
            plan => plan.map(Some),
        }
    }
}
