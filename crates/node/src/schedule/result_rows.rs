//! Fetches what a query needs of a bundle of results, and turns that into chunks of the table `results.NAME`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use xorcast_archive::Index;
use xorcast_catalog::{Bundle, Bundled, Store};
use xorcast_model::engine::{EmptyCell, OutputFormat, Plan, QueryTable, ResultFile, RowNote, Sink, WantedCells};
use xorcast_model::{Blob, Scratch};
use xorcast_net::Class;

use super::empty_cells::EmptyCells;
use crate::archive::OpenVolume;
use crate::{Node, Result};

/// They give a few megabytes of text.
const BLOCKS_AT_ONCE: usize = 32;

/// One query's reading of one table of results.
pub(crate) struct Reading {
    pub table: QueryTable,
    /// Without one, everything is wanted.
    pub plan: Option<Arc<dyn Plan>>,
    columns: Option<Vec<usize>>,
    empty_cells: EmptyCells,
    /// By header.
    wanted: parking_lot::Mutex<BTreeMap<Vec<u8>, Arc<WantedCells>>>,
}

/// What is to be fetched of a bundle.
pub(crate) enum Need {
    Output(Bundle),
    /// Some members, which are in none of its tables.
    Members(OpenVolume, Vec<Bundled>),
    Blocks(OpenVolume, Blocks<u32>),
}

pub(crate) struct Blocks<T> {
    table: usize,
    wanted: Arc<WantedCells>,
    chunks: Vec<T>,
    /// By their numbers. All have the same dropped columns.
    members: BTreeMap<u32, Bundled>,
}

pub(crate) enum Fetched {
    File(ResultFile),
    Blocks(Arc<Index>, Blocks<Bytes>),
}

impl Need {
    pub fn stored_bytes(&self) -> u64 {
        match self {
            Self::Output(bundle) => bundle.objects().map(|it| it.bytes).sum(),
            Self::Members(_, members) if members.is_empty() => 0,
            Self::Members(volume, members) => members.iter().map(|it| volume.index.bytes_of(it.member)).sum(),
            Self::Blocks(volume, blocks) => volume.bytes_of(blocks.chunks.len()),
        }
    }
}

impl Reading {
    pub fn new(table: QueryTable, plan: Option<Arc<dyn Plan>>) -> Self {
        let columns = plan.as_ref().and_then(|plan| plan.columns_read(&table.name));
        Self { table, plan, columns, empty_cells: EmptyCells::default(), wanted: Default::default() }
    }

    /// Leaves out the results that the query rules out by their windows. It blocks.
    pub fn narrow(&self, mut bundles: Vec<Bundle>) -> Result<Vec<Bundle>> {
        let Some(plan) = &self.plan else { return Ok(bundles) };
        let windows = Vec::from_iter(bundles.iter().flat_map(|it| &it.results).map(|it| it.window));
        let mut verdicts = plan.results_read(&self.table, &windows)?.into_iter();
        bundles.iter_mut().for_each(|bundle| bundle.results.retain(|_| verdicts.next() != Some(false)));
        bundles.retain(|it| !it.results.is_empty());
        Ok(bundles)
    }

    fn wanted(&self, header: &[u8]) -> Result<Arc<WantedCells>> {
        let known = &mut *self.wanted.lock();
        if !known.contains_key(header) {
            let wanted = self.plan.as_ref().map(|plan| plan.cells_read(&self.table, header)).transpose()?;
            let all = || WantedCells { places: (0..header.len()).collect(), values: BTreeMap::new() };
            known.insert(header.to_vec(), Arc::new(wanted.unwrap_or_else(all)));
        }
        Ok(known[header].clone())
    }

    /// It blocks.
    pub fn needs(&self, bundle: Bundle, volume: Option<OpenVolume>) -> Result<Vec<Need>> {
        let Some(volume) = volume else { return Ok(vec![Need::Output(bundle)]) };
        let mut groups = BTreeMap::<_, Vec<Bundled>>::new();
        for result in bundle.results {
            groups
                .entry((volume.index.table_of(result.member), result.dropped_columns.clone()))
                .or_default()
                .push(result);
        }
        let need = |((table, _), results): ((Option<usize>, _), Vec<Bundled>)| {
            let Some((table, rows)) = table.and_then(|it| Some((it, volume.index.tables().get(it)?))) else {
                return Ok(Need::Members(volume.clone(), results));
            };
            let (wanted, members) =
                (self.wanted(&rows.header)?, results.into_iter().map(|it| (it.member, it)).collect());
            Ok(Need::Blocks(volume.clone(), Blocks { table, chunks: rows.chunks_with(&wanted), wanted, members }))
        };
        groups.into_iter().map(need).collect()
    }

    /// Gives `read` one file after another. It blocks.
    pub fn files(
        &self,
        fetched: Fetched,
        read: &mut dyn FnMut(&ResultFile) -> xorcast_model::engine::Result<()>,
    ) -> Result<()> {
        let (index, Blocks { table, wanted, chunks, members }) = match fetched {
            Fetched::File(file) => return Ok(read(&self.with_wanted_rows(file)?)?),
            Fetched::Blocks(index, blocks) => (index, blocks),
        };
        let Some(first) = members.values().next() else { return Ok(()) };
        for chunks in chunks.chunks(BLOCKS_AT_ONCE) {
            let rows = index.tables()[table].select(chunks, &wanted, |it| members.contains_key(&it))?;
            let row_notes = rows.members.iter().map(|it| note_of(&members[it])).collect();
            read(&ResultFile {
                row_notes,
                ..self.file(first, vec![Scratch::unlimited().keep(rows.csv)?], OutputFormat::Csv)
            })?;
        }
        Ok(())
    }

    pub fn read(&self, fetched: Fetched, plan: &dyn Plan, chunks: Sink<'_>) -> Result<()> {
        self.files(fetched, &mut |file| plan.read_result(&self.table, file, chunks))
    }

    /// To pass over a line is far quicker than to parse it. A piece may end anywhere, so this takes short files only.
    fn with_wanted_rows(&self, file: ResultFile) -> Result<ResultFile> {
        const BYTES_MAX: usize = 16 << 20;
        if file.format != OutputFormat::Csv || file.pieces.iter().map(Blob::len).sum::<usize>() > BYTES_MAX {
            return Ok(file);
        }
        let text = file.pieces.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>()?.concat();
        let wanted = self.wanted(xorcast_archive::header_of(&text))?;
        let by_text = wanted.values.iter().find(|(_, it)| !it.are_integers && !it.texts.contains(""));
        let Some((&place, values)) = by_text else { return Ok(file) };
        let pieces = vec![Scratch::unlimited().keep(xorcast_archive::keep_rows(&text, place, &values.texts))?];
        Ok(ResultFile { pieces, ..file })
    }

    fn file(&self, result: &Bundled, pieces: Vec<Blob>, format: OutputFormat) -> ResultFile {
        ResultFile {
            pieces,
            format,
            window: result.window,
            is_provisional: result.is_provisional,
            row_notes: Vec::new(),
            wanted_columns: self.columns.clone(),
            dropped_columns: result.dropped_columns.clone(),
            lone_empty_cell: EmptyCell::Either,
        }
    }
}

fn note_of(result: &Bundled) -> RowNote {
    RowNote { window: result.window, is_provisional: result.is_provisional }
}

impl Node {
    pub(crate) async fn needs(&self, reading: &Arc<Reading>, bundle: Bundle) -> Result<Vec<Need>> {
        let Store::Volume(objects) = &bundle.store else { return reading.needs(bundle, None) };
        let (volume, reading) = (self.open_volume(objects, Class::Output).await?, reading.clone());
        self.cpu.planning(move || reading.needs(bundle, Some(volume))).await
    }

    pub(crate) async fn fetch_need(&self, reading: &Reading, need: Need) -> Result<Vec<Fetched>> {
        let scratch = self.scratch.for_job();
        let keep = |piece: Bytes| {
            let scratch = scratch.clone();
            async move { Ok(self.cpu.brief(move || scratch.keep(piece)).await?) }
        };
        let mut files = Vec::new();
        match need {
            Need::Blocks(volume, Blocks { table, wanted, chunks, members }) => {
                let chunks = self.volume_chunks(&volume, &chunks, Class::Output).await?;
                return Ok(vec![Fetched::Blocks(volume.index, Blocks { table, wanted, chunks, members })]);
            }
            Need::Output(Bundle { store: Store::Loose(output, format), results, .. }) => {
                let pieces = self.inflated(output.parts.into(), 0).and_then(keep).try_collect().await?;
                files.push(self.whole_file(reading, &results[0], pieces, format).await?);
            }
            Need::Output(_) => unreachable!("a volume is opened"),
            Need::Members(volume, results) => {
                for result in results {
                    let bytes = Bytes::from(self.unpack(&volume, vec![result.member], Class::Output).await?.concat());
                    let format = if bytes.ends_with(b"\n") { OutputFormat::Csv } else { OutputFormat::Parquet };
                    files.push(self.whole_file(reading, &result, vec![keep(bytes).await?], format).await?);
                }
            }
        }
        Ok(files)
    }

    async fn whole_file(
        &self,
        reading: &Reading,
        result: &Bundled,
        pieces: Vec<Blob>,
        format: OutputFormat,
    ) -> Result<Fetched> {
        let (engine, file) = (self.engine.clone(), reading.file(result, pieces, format));
        let (has_one, mut file) = self.cpu.brief(move || (engine.has_lone_empty_cell(&file), file)).await;
        if has_one? {
            let ids = self.ids_of(&reading.table.name, BTreeSet::from([(result.window, result.revision)])).await?;
            file.lone_empty_cell = reading.empty_cells.of(self, &ids.concat()).await?;
        }
        Ok(Fetched::File(file))
    }

    /// Newest first.
    pub(crate) async fn ids_of(
        &self,
        table: &str,
        results: BTreeSet<(xorcast_model::Window, u32)>,
    ) -> Result<Vec<String>> {
        Ok(self.catalog.job_ids(table.to_owned(), results, self.deadline()).await?)
    }
}
