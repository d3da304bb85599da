//! Leaves out of a broadcast the names that its receivers have heard from its sender before.
//!
//! A box hears nearly the same meters every minute, and their names are half of a sparse row, or more. So both ends keep a
//! sorted *list* of names for each head, and a run only says which of them it has. The receiver gets back the very chunks
//! that the sender had. Nothing that is stored depends on a list.

mod picks;

use arrow::datatypes::Schema;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use xorcast_model::engine::Result;
use xxhash_rust::xxh3::Xxh3;

use crate::bits::{BitReader, BitWriter, prefetch};
use crate::block::BlockWriter;
use crate::chunk::{CHUNK_ROWS_MAX, is_sparse, read_heads, read_runs, stored_kinds, write_chunk};
use crate::frame::fits_head;
use crate::lane::{Kind, Lane};
use crate::layout::Role;
use crate::runs::{RUN_ROWS_MAX, Runs, read_block};
use crate::terse::{self, Forms};
use crate::{Damaged, Decoded, ensure, names};

/// A roster that has more starts again. That is 260,000 numbers or 130,000 UUIDs.
const BYTES_MAX: usize = 2 << 20;
/// What a list takes beside its names.
const LIST_BYTES: usize = 160;
/// Larger objects are sent as they are, which bounds what a few bytes are restored to.
const RESTORED_BYTES_MAX: usize = 4 << 20;
const CHUNKS_MAX: usize = 4_096;
const COLUMNS_MAX: usize = 4_096;
/// A longer list is shared by several runs, and each reads only its own stretch.
const PREFETCHED_BYTES_MAX: usize = 8 * RUN_ROWS_MAX;

/// See [`xorcast_model::engine::Roster`].
#[derive(Default)]
pub struct Roster {
    numbers: FxHashMap<Head, usize>,
    lists: Vec<List>,
    bytes: usize,
    /// How many objects it has restored.
    restored: u64,
}

#[derive(Default)]
struct List {
    names: Lane,
    /// The last restored object that had a run of it. An object's first such run brings the list's news.
    met_in: u64,
}

/// The kind of the names, and a hash of what their run's rows share. Heads that collide only share a list.
type Head = (Kind, u64);

/// A chunk whose runs have names.
struct Named {
    runs: Runs,
    column: usize,
    heads: Vec<Head>,
}

impl Named {
    fn of(runs: Runs) -> Option<Self> {
        let (column, mut hashes) = (runs.layout.name()?, vec![0_u64; runs.len()]);
        for (index, head) in runs.layout.heads().filter(|(_, it)| it.role == Role::Head) {
            for (run, hash) in hashes.iter_mut().enumerate() {
                let print = runs.heads[index].fingerprint(head.stored_kind(), run);
                *hash = (hash.rotate_left(29) ^ print).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            }
        }
        let kind = runs.layout.columns[column].stored_kind();
        Some(Self { heads: hashes.into_iter().map(|hash| (kind, hash)).collect(), runs, column })
    }

    fn forms(&self, column: usize, rows: usize) -> Forms {
        Forms::of(self.runs.layout.version, &self.runs.layout.columns[column], rows)
    }

    /// Unless a name is NULL.
    fn bodies(&self) -> Option<Vec<Body<'_>>> {
        let body = |run: usize| -> Decoded<Body<'_>> {
            let mut bits = BitReader::new(self.runs.body(run));
            let rows = bits.count(RUN_ROWS_MAX - 1)? + 1;
            let (start, mut before_names, mut names) = (bits, bits, Lane::default());
            for (index, column) in self.runs.layout.bodies().take_while(|&(index, _)| index <= self.column) {
                before_names = bits;
                names.clear();
                read_block(&mut bits, self.forms(index, rows), column.stored_kind(), rows, &mut names)?;
            }
            ensure(names.nulls.is_empty() && fits_head(self.heads[run].0, &names))?;
            let rest_bits = (8 * self.runs.body(run).len()).checked_sub(bits.position()).ok_or(Damaged)?;
            Ok(Body { front: (start, before_names.position() - start.position()), names, rest: (bits, rest_bits) })
        };
        (0..self.runs.len()).map(body).collect::<Decoded<_>>().ok()
    }

    /// The chunk with other bodies.
    fn chunk(&self, kinds: &[Kind], bodies: &[u8], ends: &[usize]) -> Bytes {
        let body = |run: usize| &bodies[run.checked_sub(1).map_or(0, |last| ends[last])..ends[run]];
        write_chunk(kinds, &self.runs.layout, &self.runs.heads, (0..ends.len()).map(body), true)
    }
}

struct Body<'a> {
    /// The blocks before the names, and how many bits they are.
    front: (BitReader<'a>, usize),
    names: Lane,
    rest: (BitReader<'a>, usize),
}

impl Roster {
    /// `None` if there is nothing to leave out, and then the roster is as it was. A [`crate::ChunkWriter`] must have
    /// written the chunks.
    pub fn abridge(&mut self, schema: &Schema, chunks: &[Bytes]) -> Option<Vec<u8>> {
        let kinds = stored_kinds(schema, chunks.iter().find(|chunk| is_sparse(chunk))?)?;
        let bytes = chunks.iter().map(Bytes::len).sum::<usize>();
        (bytes <= RESTORED_BYTES_MAX && chunks.len() <= CHUNKS_MAX && kinds.len() <= COLUMNS_MAX).then_some(())?;
        let all = vec![true; kinds.len()];
        let open = |chunk: &Bytes| {
            let is_alike = is_sparse(chunk) && stored_kinds(schema, chunk)? == kinds;
            Named::of(read_runs(&kinds, is_alike.then_some(chunk)?, &all).ok()?)
        };
        let opened = Vec::from_iter(chunks.iter().map(open));
        let bodies = Vec::from_iter(opened.iter().map(|named| Some((named.as_ref()?, named.as_ref()?.bodies()?))));
        let mut news = self.news(bodies.iter().flatten().flat_map(|(named, bodies)| named.heads.iter().zip(bodies)))?;

        let (mut out, mut writer) = (BitWriter::default(), names_writer());
        out.count(kinds.len());
        kinds.iter().for_each(|kind| out.count(kind.code().into()));
        out.put(checksum(chunks), u64::BITS);
        out.count(chunks.len());
        for (chunk, opened) in chunks.iter().zip(&bodies) {
            let abridged = opened.as_ref().map(|(named, bodies)| {
                let mut ends = Vec::with_capacity(bodies.len());
                for ((head, body), number) in named.heads.iter().zip(bodies).zip(self.numbers_of(&named.heads)) {
                    self.abridge_run(head.0, number, body, news.remove(head), &mut writer);
                    ends.push(writer.out.align());
                }
                named.chunk(&kinds, writer.out.drain(), &ends)
            });
            out.flag(abridged.is_some());
            let chunk = abridged.as_ref().unwrap_or(chunk);
            out.number(chunk.len() as u64);
            out.bytes(chunk);
        }
        self.keep_within_bounds();
        Some(out.finish())
    }

    /// For each head, the names that its list lacks, in order. `None` if there are no runs, or too many such names.
    fn news<'a>(&self, runs: impl Iterator<Item = (&'a Head, &'a Body<'a>)>) -> Option<FxHashMap<Head, Lane>> {
        let (mut news, mut bytes) = (FxHashMap::<Head, Lane>::default(), 0);
        let no_list = Lane::default();
        for (head @ &(kind, _), Body { names, .. }) in runs {
            let list = self.numbers.get(head).map_or(&no_list, |&number| &self.lists[number].names);
            let lacking = names::places(kind, list, names).zip(0..).filter(|(place, _)| place.is_err());
            bytes += if news.contains_key(head) || !list.is_empty() { 0 } else { LIST_BYTES };
            let new = news.entry(*head).or_default();
            bytes -= new.memory_bytes();
            new.gather(kind, names, Vec::from_iter(lacking.map(|(_, row)| row)).into_iter());
            bytes += new.memory_bytes();
            (bytes <= BYTES_MAX).then_some(())?;
        }
        news.iter_mut().for_each(|(&(kind, _), new)| *new = names::distinct(kind, new));
        (!news.is_empty()).then_some(news)
    }

    /// The object's first run of a head brings that head's `news`.
    fn abridge_run(
        &mut self,
        kind: Kind,
        number: usize,
        body: &Body<'_>,
        news: Option<Lane>,
        writer: &mut BlockWriter,
    ) {
        writer.out.count(body.names.len() - 1);
        if let Some(news) = news {
            writer.out.count(news.len());
            for start in (0..news.len()).step_by(RUN_ROWS_MAX) {
                let mut block = Lane::default();
                block.extend(kind, &news, start..news.len().min(start + RUN_ROWS_MAX));
                terse::write(writer, forms_of_news(kind), kind, &block);
            }
            self.learn(kind, number, &news);
        }
        let list = &self.lists[number].names;
        let places = names::places(kind, list, &body.names).map(|place| place.expect("it has been learned"));
        picks::write(&mut writer.out, &Vec::from_iter(places), list.len());
        let ((mut front, front_bits), (mut rest, rest_bits)) = (body.front, body.rest);
        writer.out.count(front_bits);
        writer.out.copy_bits(&mut front, front_bits);
        writer.out.copy_bits(&mut rest, rest_bits);
    }

    /// After an error the roster is of no more use.
    pub fn restore(&mut self, abridged: &Bytes) -> Result<Vec<Bytes>> {
        let mut bits = BitReader::new(abridged);
        let kind = |bits: &mut BitReader<'_>| Kind::of_code(bits.count(u8::MAX.into())? as u8).ok_or(Damaged);
        let kinds = (0..bits.count(COLUMNS_MAX)?).map(|_| kind(&mut bits)).collect::<Decoded<Vec<_>>>()?;
        let (sum, count, all) = (bits.take(u64::BITS), bits.count(CHUNKS_MAX)?, vec![true; kinds.len()]);
        let (mut chunks, mut writer, mut bytes) = (Vec::new(), names_writer(), 0);
        self.restored += 1;
        for _ in 0..count {
            let (is_abridged, len) = (bits.flag(), bits.number() as usize);
            let mut chunk = abridged.slice_ref(bits.bytes(len)?);
            if is_abridged {
                let named = Named::of(read_heads(&kinds, &chunk, &all)?).ok_or(Damaged)?;
                chunk = self.restore_chunk(&kinds, &named, &mut writer)?;
            }
            bytes += chunk.len();
            ensure(bytes <= RESTORED_BYTES_MAX)?;
            chunks.push(chunk);
        }
        self.keep_within_bounds();
        ensure(checksum(&chunks) == sum)?;
        Ok(chunks)
    }

    fn restore_chunk(&mut self, kinds: &[Kind], named: &Named, writer: &mut BlockWriter) -> Decoded<Bytes> {
        let (mut ends, mut places, mut names) = (Vec::with_capacity(named.heads.len()), Vec::new(), Lane::default());
        let (mut rows_in_all, mut bodies) = (0, BitReader::new(&named.runs.bodies));
        for ((&(kind, _), &end), number) in named.heads.iter().zip(&named.runs.ends).zip(self.numbers_of(&named.heads))
        {
            let rows = bodies.count(RUN_ROWS_MAX - 1)? + 1;
            rows_in_all += rows;
            if std::mem::replace(&mut self.lists[number].met_in, self.restored) != self.restored {
                self.read_news(kind, number, &mut bodies)?;
            }
            let list = &self.lists[number].names;
            picks::read(&mut bodies, rows, list.len(), &mut places)?;
            ensure(rows_in_all <= CHUNK_ROWS_MAX)?;
            names.clear();
            names.gather(kind, list, places.iter().copied());

            let front_bits = bodies.count(8 * end)?;
            let rest_bits = (8 * end).checked_sub(bodies.position() + front_bits).ok_or(Damaged)?;
            writer.out.count(rows - 1);
            writer.out.copy_bits(&mut bodies, front_bits);
            terse::write(writer, named.forms(named.column, rows), kind, &names);
            writer.out.copy_bits(&mut bodies, rest_bits);
            // The body ended on a whole byte, and what follows is the padding of its abridged form.
            ends.push(writer.out.drop_odd_bits());
        }
        Ok(named.chunk(kinds, writer.out.drain(), &ends))
    }

    fn read_news(&mut self, kind: Kind, number: usize, bits: &mut BitReader<'_>) -> Decoded<()> {
        let (count, mut news) = (bits.count(BYTES_MAX / size_of::<i64>())?, Lane::default());
        while news.len() < count {
            read_block(bits, forms_of_news(kind), kind, RUN_ROWS_MAX.min(count - news.len()), &mut news)?;
        }
        ensure(news.nulls.is_empty() && fits_head(kind, &news) && self.bytes + news.memory_bytes() <= 2 * BYTES_MAX)?;
        self.learn(kind, number, &news);
        Ok(())
    }

    /// Of these heads' lists, which it starts if need be. A minute has passed since they were last in any cache, so it
    /// asks for all at once.
    fn numbers_of(&mut self, heads: &[Head]) -> Vec<usize> {
        let number_of = |&head: &Head| {
            *self.numbers.entry(head).or_insert_with(|| {
                self.bytes += LIST_BYTES;
                self.lists.push(List::default());
                self.lists.len() - 1
            })
        };
        let numbers = Vec::from_iter(heads.iter().map(number_of));
        let names = Vec::from_iter(numbers.iter().map(|&number| &self.lists[number].names.values[..]));
        prefetch(names.into_iter(), PREFETCHED_BYTES_MAX);
        numbers
    }

    fn learn(&mut self, kind: Kind, number: usize, news: &Lane) {
        self.bytes += news.memory_bytes();
        let list = &mut self.lists[number].names;
        if !news.is_empty() {
            *list = if list.is_empty() { news.clone() } else { names::merged(kind, list, news) };
        }
    }

    fn keep_within_bounds(&mut self) {
        if self.bytes > BYTES_MAX {
            *self = Self::default();
        }
    }
}

fn names_writer() -> BlockWriter {
    let mut writer = BlockWriter::default();
    writer.integers.may_scatter = true;
    writer
}

fn forms_of_news(kind: Kind) -> Forms {
    if kind == Kind::Integer { Forms::Names(None) } else { Forms::None }
}

fn checksum(chunks: &[Bytes]) -> u64 {
    let mut hasher = Xxh3::new();
    for chunk in chunks {
        hasher.update(&(chunk.len() as u64).to_le_bytes());
        hasher.update(chunk);
    }
    hasher.digest()
}
