//! Works out what a query needs of some results, and turns that into chunks of the table `results.NAME`.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use xorcast_archive::{Index, header_of, keep_rows, place_of};
use xorcast_catalog::{Bundle, Bundled, Coverage, Edition, Store};
use xorcast_model::engine::{
    self, EmptyCell, OutputFormat, Plan, QueryTable, ResultFile, RowNote, SHARE_COLUMN, Sink, WantedCells,
    check_may_go_on,
};
use xorcast_model::{Blob, Scratch};

use super::empty_cells::EmptyCells;
use super::share_column::Shares;
use crate::Result;
use crate::archive::{NEIGHBOURS_BYTES_MAX, OpenVolume};

/// They give a few megabytes of text.
const BLOCKS_AT_ONCE: usize = 32;
/// A longer output is not held in one piece. It has no shares by key.
const TEXT_BYTES_MAX: usize = xorcast_catalog::COUNTED_BYTES_MAX as usize;
/// Its manifest, its index and one block, as a rule.
const VOLUME_BYTES_MIN: u64 = 16 << 10;

/// One query's reading of one table of results.
pub(crate) struct Reading {
    pub table: QueryTable,
    /// Without one, everything is wanted.
    plan: Option<Arc<dyn Plan>>,
    columns: Option<Vec<usize>>,
    /// If it reads only these two columns, for another's shares.
    counted: Option<Coverage>,
    shares: OnceLock<Shares>,
    pub(super) empty_cells: EmptyCells,
    /// By header.
    wanted: parking_lot::Mutex<BTreeMap<Vec<u8>, Arc<WantedCells>>>,
}

/// What is to be fetched of a bundle.
pub(crate) enum Need {
    Output(Bundle),
    /// Some members, each whole.
    Members(OpenVolume, Vec<Bundled>),
    Blocks(OpenVolume, Blocks<u32>),
}

pub(crate) struct Blocks<T> {
    pub table: usize,
    pub chunks: Vec<T>,
    /// By their numbers. All have the same dropped columns.
    pub members: BTreeMap<u32, Bundled>,
}

pub(crate) enum Fetched {
    File(ResultFile, Bundled),
    Blocks(Arc<Index>, Blocks<Bytes>),
}

/// Takes a CSV file, and the result that each of its rows is from.
type TextSink<'a> = &'a mut dyn for<'r> FnMut(Vec<u8>, &dyn Fn(usize) -> &'r Bundled) -> Result<()>;

impl Need {
    pub fn least_bytes(bundle: &Bundle) -> u64 {
        match bundle.store {
            Store::Loose(..) => bundle.objects().map(|it| it.bytes).sum(),
            Store::Volume(_) => VOLUME_BYTES_MIN,
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        match self {
            Self::Output(bundle) => Self::least_bytes(bundle),
            Self::Members(volume, members) => {
                volume.bytes_of(volume.index.chunks_of(&Vec::from_iter(members.iter().map(|it| it.member))).len())
            }
            Self::Blocks(volume, blocks) => volume.bytes_of(blocks.chunks.len()),
        }
    }
}

impl Fetched {
    /// The header is empty unless they are CSV.
    pub fn editions_and_header(&self) -> Result<(Vec<Edition>, Vec<u8>)> {
        let edition = |it: &Bundled| (it.window, it.revision);
        Ok(match self {
            Self::File(file, result) => {
                (vec![edition(result)], header_of(&bytes_of(file, OutputFormat::Csv)?.unwrap_or_default()).to_vec())
            }
            Self::Blocks(index, it) => {
                (it.members.values().map(edition).collect(), index.tables()[it.table].header.clone())
            }
        })
    }
}

/// `None` if it has another format, or is too long.
pub(super) fn bytes_of(file: &ResultFile, format: OutputFormat) -> Result<Option<Vec<u8>>> {
    let fits = file.format == format && file.pieces.iter().map(Blob::len).sum::<usize>() <= TEXT_BYTES_MAX;
    let pieces = fits.then(|| file.pieces.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>());
    Ok(pieces.transpose()?.map(|pieces| pieces.concat()))
}

impl Reading {
    pub fn new(table: QueryTable, plan: Option<Arc<dyn Plan>>) -> Self {
        let (columns, (shares, empty_cells, wanted)) =
            (plan.as_ref().and_then(|it| it.columns_read(&table.name)), Default::default());
        Self { table, plan, columns, counted: None, shares, empty_cells, wanted }
    }

    pub(super) fn for_counts(&self, coverage: Coverage) -> Self {
        Self { counted: Some(coverage), ..Self::new(self.table.clone(), self.plan.clone()) }
    }

    pub(super) fn reads_shares(&self) -> bool {
        self.plan.as_ref().map_or(self.table.definition.contains(SHARE_COLUMN), |plan| plan.reads_shares(&self.table))
    }

    pub(super) fn set_shares(&self, shares: Shares) {
        _ = self.shares.set(shares);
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

    fn wanted(&self, header: &[u8]) -> Result<WantedCells> {
        let known = &mut *self.wanted.lock();
        if !known.contains_key(header) {
            let wanted = self.plan.as_ref().map(|plan| plan.cells_read(&self.table, header)).transpose()?;
            let all = || WantedCells { places: (0..header.len()).collect(), values: BTreeMap::new() };
            known.insert(header.to_vec(), Arc::new(wanted.unwrap_or_else(all)));
        }
        let mut wanted = WantedCells::clone(&known[header]);
        wanted
            .places
            .extend(self.shares.get().into_iter().flat_map(Shares::keys).filter_map(|it| place_of(header, it)));
        if let Some(Coverage { key, count, .. }) = &self.counted {
            wanted.places = [key, count].into_iter().filter_map(|it| place_of(header, it)).collect();
            wanted.values.retain(|&place, _| Some(place) == place_of(header, key));
        }
        Ok(wanted)
    }

    pub(super) fn needs(&self, bundle: Bundle, volume: Option<OpenVolume>) -> Result<Vec<Need>> {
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
            let chunks = rows.chunks_with(&self.wanted(&rows.header)?);
            // A roll-up reads a few results whole, and its next window the next few.
            let are_few =
                results.iter().map(|it| volume.index.bytes_of(it.member)).sum::<u64>() <= NEIGHBOURS_BYTES_MAX / 4;
            if are_few
                && chunks.len() > BLOCKS_AT_ONCE
                && chunks.len() == volume.index.chunks_of(&[results[0].member]).len()
            {
                return Ok(Need::Members(volume.clone(), results));
            }
            let members = results.into_iter().map(|it| (it.member, it));
            Ok(Need::Blocks(volume.clone(), Blocks { table, chunks, members: members.collect() }))
        };
        groups.into_iter().map(need).collect()
    }

    /// Gives `take` the wanted rows, a few megabytes at a time. What cannot be read so comes back.
    pub(super) fn texts(&self, fetched: Fetched, take: TextSink<'_>) -> Result<Option<ResultFile>> {
        match fetched {
            Fetched::File(file, result) => {
                let Some(text) =
                    bytes_of(&file, OutputFormat::Csv)?.filter(|_| file.lone_empty_cell == EmptyCell::Either)
                else {
                    return Ok(Some(file));
                };
                // To pass over a line is far quicker than to parse it.
                let wanted = self.wanted(header_of(&text))?;
                let by_text = wanted.values.iter().find(|(_, it)| !it.are_integers && !it.texts.contains(""));
                take(by_text.map(|(&place, it)| keep_rows(&text, place, &it.texts)).unwrap_or(text), &|_| &result)?;
            }
            Fetched::Blocks(index, Blocks { table, chunks, members }) => {
                let table = &index.tables()[table];
                let wanted = self.wanted(&table.header)?;
                for chunks in chunks.chunks(BLOCKS_AT_ONCE) {
                    let rows = table.select(chunks, &wanted, |it| members.contains_key(&it))?;
                    take(rows.csv, &|row| &members[&rows.members[row]])?;
                }
            }
        }
        Ok(None)
    }

    /// Gives `read` one file after another. It blocks.
    pub fn files(&self, fetched: Vec<Fetched>, read: &mut dyn FnMut(&ResultFile) -> engine::Result<()>) -> Result<()> {
        // The rows of a key in a year's results are hundreds of short texts, and each file has a cost of its own.
        const JOINED_BYTES_MAX: usize = 1 << 20;
        let mut joined = None::<(Vec<u8>, ResultFile)>;
        let mut flush = |joined: Option<(Vec<u8>, ResultFile)>| match joined {
            Some((text, file)) if text.is_empty() => Ok(read(&file)?),
            Some((text, file)) => {
                Result::Ok(read(&ResultFile { pieces: vec![Scratch::unlimited().keep(text)?], ..file })?)
            }
            None => Ok(()),
        };
        for one in fetched {
            let rest = self.texts(one, &mut |text, result_of| {
                let (header, rows) = (header_of(&text), xorcast_archive::cells_at(&text, 0).count());
                if rows == 0 {
                    return Ok(());
                }
                let is_other = |(earlier, file): &mut (Vec<u8>, ResultFile)| {
                    !earlier.starts_with(header)
                        || file.dropped_columns != result_of(0).dropped_columns
                        || earlier.len() > JOINED_BYTES_MAX
                };
                flush(joined.take_if(is_other))?;
                let (all, file) = joined
                    .get_or_insert_with(|| (header.to_vec(), self.file(result_of(0), Vec::new(), OutputFormat::Csv)));
                let mut shares =
                    self.shares.get().map(|it| it.of_rows(&text, |row| result_of(row).window)).into_iter().flatten();
                let note = |it: &Bundled| RowNote {
                    window: it.window,
                    is_provisional: it.is_provisional,
                    missing_share: shares.next().flatten(),
                };
                file.row_notes.extend((0..rows).map(result_of).map(note));
                all.extend_from_slice(&text[header.len()..]);
                Ok(())
            })?;
            let rest = match (rest, self.shares.get()) {
                (Some(file), Some(shares)) => Some(shares.add_to(file)?),
                (rest, _) => rest,
            };
            flush(rest.map(|file| (Vec::new(), file)))?;
        }
        flush(joined)
    }

    pub fn read(&self, fetched: Vec<Fetched>, plan: &dyn Plan, cancelled: &AtomicBool, chunks: Sink<'_>) -> Result<()> {
        self.files(fetched, &mut |file| {
            check_may_go_on(cancelled).and_then(|()| plan.read_result(&self.table, file, chunks))
        })
    }

    pub fn file(&self, result: &Bundled, pieces: Vec<Blob>, format: OutputFormat) -> ResultFile {
        ResultFile {
            pieces,
            format,
            window: result.window,
            is_provisional: result.is_provisional,
            missing_share: None,
            row_notes: Vec::new(),
            wanted_columns: self.columns.clone(),
            dropped_columns: result.dropped_columns.clone(),
            lone_empty_cell: EmptyCell::Either,
        }
    }
}
