//! Changes some rows of a lookup table: its next version is the rows that stay, and the new files.

use xorcast_catalog::{Refusal, Rule, Submission};
use xorcast_ingest::Delivery;
use xorcast_net::Class;

use crate::push::Pushed;
use crate::{Error, Node, Result, api};

impl Node {
    /// The files' rows take the place of all those that have one of their values in `column`.
    pub async fn merge(
        &self,
        who: &str,
        table: &str,
        column: String,
        mut files: Vec<Pushed>,
    ) -> Result<Vec<api::Acknowledged>> {
        let (seen, table) = self.ingester().position_and_table(table).await?;
        let table = self.table_info(table.definition).await?;
        if !table.is_lookup {
            let advice = "Give it a PRIMARY KEY and a version_column, and send rows with a higher version";
            return Err(Error::invalid(format!("only a lookup table can be merged into. {advice}")));
        }
        self.check_is_not_doubted(&table.name).await?;
        let current = self.catalog.lookup_versions(table.name.clone(), self.deadline()).await?.pop_last();
        let (scratch, mut chunks) = (self.scratch.for_job(), Vec::new());
        let objects = Vec::from_iter(current.into_iter().flat_map(|(_, it)| it.files).flat_map(|file| file.objects));
        for object in &objects {
            let (fetched, scratch) = (self.vault.fetch_all(Class::Output, object).await?, scratch.clone());
            let keep =
                move || fetched.into_iter().map(|chunk| scratch.keep(chunk)).collect::<std::io::Result<Vec<_>>>();
            chunks.extend(self.cpu.brief(keep).await?);
        }
        let new = Vec::from_iter(files.iter().map(|it| (it.delivery.path.clone(), it.delivery.name.clone())));
        let (engine, definition) = (self.engine.clone(), table.definition.clone());
        let mut kept = scratch.new_file()?;
        let write = move || {
            let rows =
                engine.rows_to_keep(&definition, &column, &new, &chunks, &mut |piece| Ok(kept.write(&piece)?))?;
            Result::Ok((rows, kept.finish()?))
        };
        let (kept_rows, path) = self.intake.heavy(write).await?;
        files.push(Delivery { name: "unchanged rows".into(), path, content: None }.into());
        // The log refuses this if the table was loaded after `seen`, so that no other change is lost.
        let mut acknowledged = self.load_lookup(who, &table, files, Some(seen)).await?;
        acknowledged.pop();
        if let Some(first) = acknowledged.first_mut() {
            first.replaced_rows = first.replaced_rows.map(|all| all.saturating_sub(kept_rows));
            first.kept_rows = Some(kept_rows);
        }
        Ok(acknowledged)
    }

    /// A load ends the doubt of a version, so it must not be made from that version.
    async fn check_is_not_doubted(&self, table: &str) -> Result<()> {
        let reading = Submission { tables: [table.to_owned()].into(), ..Submission::default() };
        if self.catalog.rules().has(Rule::RestoreDoubts)
            && let Err(refusal @ Refusal::Incomplete(_)) =
                self.catalog.pin_digest(reading.into(), self.deadline()).await?
        {
            return Err(refusal.into());
        }
        Ok(())
    }
}
