//! The calls that fetch what a [`Reading`] needs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Bundle, Bundled, Edition, Store};
use xorcast_model::Blob;
use xorcast_model::engine::OutputFormat;
use xorcast_net::Class;

use super::result_rows::{Blocks, Fetched, Need, Reading};
use crate::{Error, Node, Result};

impl Node {
    pub(crate) async fn all_needs(
        &self,
        reading: &Arc<Reading>,
        bundles: Vec<Bundle>,
        at_once: usize,
    ) -> Result<Vec<Need>> {
        let open = |bundle: Bundle| async move {
            let Store::Volume(objects) = &bundle.store else { return Ok((bundle, None)) };
            let volume = self.open_volume(objects, Class::Output).await?;
            Ok::<_, Error>((bundle, Some(volume)))
        };
        let opens = stream::iter(Vec::from_iter(bundles.into_iter().map(open)));
        let (opened, reading): (Vec<_>, _) = (opens.buffered(at_once).try_collect().await?, reading.clone());
        let needs = move || {
            opened.into_iter().map(|(bundle, volume)| reading.needs(bundle, volume)).collect::<Result<Vec<_>>>()
        };
        Ok(self.cpu.planning(needs).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn fetch_needs(
        &self,
        reading: &Reading,
        needs: Vec<Need>,
        at_once: usize,
    ) -> Result<Vec<Fetched>> {
        let fetches = Vec::from_iter(needs.into_iter().map(|need| self.fetch_need(reading, need)));
        stream::iter(fetches).buffered(at_once).try_concat().await
    }

    async fn fetch_need(&self, reading: &Reading, need: Need) -> Result<Vec<Fetched>> {
        let scratch = self.scratch.for_job();
        let keep = |piece: Bytes| {
            let scratch = scratch.clone();
            async move { Ok(self.cpu.brief(move || scratch.keep(piece)).await?) }
        };
        let mut files = Vec::new();
        match need {
            Need::Blocks(volume, Blocks { table, chunks, members }) => {
                let chunks = self.volume_chunks(&volume, &chunks, Class::Output).await?;
                files.push(Fetched::Blocks(volume.index, Blocks { table, chunks, members }));
            }
            Need::Output(Bundle { store: Store::Loose(output, format), mut results, .. }) => {
                let pieces = self.inflated(output.parts.into(), 0).and_then(keep).try_collect().await?;
                files.push(self.whole_file(reading, results.remove(0), pieces, format).await?);
            }
            Need::Output(_) => unreachable!("a volume is opened"),
            Need::Members(volume, results) => {
                for result in results {
                    let bytes = self.member_of(&volume, result.member).await?;
                    // A Parquet file ends in `PAR1`.
                    let format = if bytes.ends_with(b"\n") { OutputFormat::Csv } else { OutputFormat::Parquet };
                    files.push(self.whole_file(reading, result, vec![keep(bytes).await?], format).await?);
                }
            }
        }
        Ok(files)
    }

    pub(super) async fn whole_file(
        &self,
        reading: &Reading,
        result: Bundled,
        pieces: Vec<Blob>,
        format: OutputFormat,
    ) -> Result<Fetched> {
        let (engine, file) = (self.engine.clone(), reading.file(&result, pieces, format));
        let (has_one, mut file) = self.cpu.brief(move || (engine.has_lone_empty_cell(&file), file)).await;
        if has_one? {
            let ids = self.ids_of(&reading.table.name, [(result.window, result.revision)].into()).await?;
            file.lone_empty_cell = reading.empty_cells.of(self, &ids.concat()).await?;
        }
        Ok(Fetched::File(file, result))
    }

    /// Newest first.
    pub(crate) async fn ids_of(&self, table: &str, results: BTreeSet<Edition>) -> Result<Vec<String>> {
        Ok(self.catalog.job_ids(table.to_owned(), results, self.deadline()).await?)
    }
}
