//! Maps a stage's batches, a unit at a time and each unit once.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use xorcast_model::engine::{EngineError, Slots, Stage, TokenRange};
use xorcast_model::{Digest, Object, wire};

use super::stage::StageState;
use super::standing::{Mapping, UnitKey};
use crate::batches::Batches;
use crate::contents::Contents;
use crate::protocol::*;
use crate::{Env, slots};

const UNIT_BYTES_MAX: u64 = 4 << 20;
/// A chunk of a few late rows takes many times its bytes while it is mapped.
const UNIT_CHUNKS_MAX: usize = 2_048;
/// Enough to hide the round trips of rebuilding batches from shards.
pub const UNITS_MAPPED_AT_ONCE: usize = 8;
/// A holder that has lost more than this share of its objects, and more than these bytes, leaves the stage to others.
const LOST_PERCENT_MAX: u64 = 10;
const LOST_BYTES_MAX: u64 = 4 << 20;
/// Requests for a unit take turns. Those that waited for a fetch that failed share its failure, or each would repeat it.
const FAILURE_SHARING_TIME: Duration = Duration::from_millis(200);

pub struct CellInput {
    objects: Arc<Manifest>,
    by_batch: Vec<Vec<Unit>>,
    /// This box has lost so much of what it kept that fetching it again would hold up the job.
    has_lost_too_much: bool,
}

/// What one call of the map takes: some chunks of one batch and one input. All boxes cut a batch alike.
#[derive(Default)]
pub struct Unit {
    input: u16,
    /// Each chunk's object in the manifest, and its number there.
    chunks: Vec<(u32, u32)>,
    pub bytes: u64,
    content: OnceLock<Digest>,
    mapped: OnceCell<Mapping>,
    /// Set by the thread that maps, so that a map which outlasts a suspension is not lost with its request.
    output: Arc<OnceLock<Mapping>>,
    failed_fetch: Mutex<Option<(Instant, Failure)>>,
}

/// Map output, ready for a thread of its own to cut streams from.
#[derive(Clone)]
pub struct MapOutput {
    stage: Arc<dyn Stage>,
    /// In a standing stage, whether its tokens have slots.
    has_slots: Option<bool>,
    pub units: Vec<Mapping>,
}

impl MapOutput {
    pub fn of_standing(stage: Arc<dyn Stage>, has_slots: bool, units: Vec<Mapping>) -> Self {
        Self { stage, has_slots: Some(has_slots), units }
    }

    /// It has no rows in the others.
    pub fn slots(&self) -> Slots {
        self.units.iter().fold(0, |slots, unit| slots | unit.slots)
    }

    /// One stream or, with `parts`, a list of them. See [`Pull`].
    pub fn page(&self, mut ranges: &[TokenRange], parts: &[u32]) -> Outcome<Vec<u8>> {
        let stream = |ranges| {
            let mut out = Vec::new();
            self.stream(ranges, &mut out).map(|()| out)
        };
        if parts.is_empty() {
            return Ok(stream(ranges)?);
        }
        let mut part = |&count: &u32| {
            let own = ranges.split_off(..count as usize).ok_or_else(|| Failure::of_box("a task lacks its ranges"))?;
            Ok(Bytes::from(stream(own)?))
        };
        Ok(wire::encode(&parts.iter().map(&mut part).collect::<Outcome<Vec<_>>>()?).into())
    }

    /// Only a standing stage's streams are split.
    pub fn stream(&self, ranges: &[TokenRange], out: &mut Vec<u8>) -> Result<(), EngineError> {
        let units_with =
            |slots: Slots| Vec::from_iter(self.units.iter().filter(|it| it.slots & slots != 0).map(|it| &*it.output));
        let Some(has_slots) = self.has_slots else {
            return if self.units.is_empty() {
                Ok(())
            } else {
                self.stage.stream(&units_with(Slots::MAX), ranges, out)
            };
        };
        slots::each(self.slots()).try_for_each(|slot| {
            let (units, slots) = (units_with(1 << slot), if has_slots { 1 << slot } else { Slots::MAX });
            slots::write_piece(slot, out, |out| self.stage.stream_slots(&units, ranges, slots, out))
        })
    }
}

impl StageState {
    /// Maps those of the units that are not mapped yet.
    pub async fn map(&self, input: &CellInput, units: Vec<&Unit>) -> Outcome<MapOutput> {
        let stage = self.engine().await?.clone();
        let mut mappings: Vec<_> = units.iter().map(|unit| unit.mapped.get().cloned()).collect();
        let unmapped = units.iter().zip(&mut mappings).filter(|(_, mapping)| mapping.is_none());
        let map = async |(unit, mapping): (&&Unit, &mut Option<_>)| {
            self.mapping_of(&stage, input, unit).await.map(|mapped| *mapping = Some(mapped))
        };
        let mapping: Vec<_> = unmapped.map(map).collect();
        let mapping = async { stream::iter(mapping).buffer_unordered(UNITS_MAPPED_AT_ONCE).try_collect::<()>().await };
        self.preparing(mapping).await?;
        let has_slots = self.spec.standing.as_ref().map(|standing| standing.has_slots);
        Ok(MapOutput { stage, has_slots, units: mappings.into_iter().map(|it| it.expect("just mapped")).collect() })
    }

    pub async fn map_batches(&self, cell: u16, batches: &[u32]) -> Outcome<MapOutput> {
        let input = self.input(cell, None).await?;
        self.map(input, input.units(batches)).await
    }

    /// Each batch's map output by itself.
    pub async fn map_each(&self, cell: u16, batches: &[u32]) -> Outcome<BTreeMap<u32, MapOutput>> {
        let (input, mut all) = (self.input(cell, None).await?, self.map_batches(cell, batches).await?);
        let mut units = std::mem::take(&mut all.units).into_iter();
        let mut output_of = |batch: u32| MapOutput {
            units: units.by_ref().take(input.by_batch[batch as usize].len()).collect(),
            ..all.clone()
        };
        Ok(batches.iter().map(|&batch| (batch, output_of(batch))).collect())
    }

    async fn mapping_of(&self, stage: &Arc<dyn Stage>, input: &CellInput, unit: &Unit) -> Outcome<Mapping> {
        let Some(standing) = &self.spec.standing else {
            return unit
                .mapped
                .get_or_try_init(|| self.map_unit(stage, input, unit, unit.output.clone()))
                .await
                .cloned();
        };
        let cached = || {
            self.caches.maps.get_or_map(input.key_of(standing, unit), self.map_unit(stage, input, unit, Arc::default()))
        };
        // A wave needs all its output at once, but a count of the whole input must leave the cache free to evict it.
        if standing.charter.is_none() { cached().await } else { unit.mapped.get_or_try_init(cached).await.cloned() }
    }

    async fn map_unit(
        &self,
        stage: &Arc<dyn Stage>,
        input: &CellInput,
        unit: &Unit,
        output: Arc<OnceLock<Mapping>>,
    ) -> Outcome<Mapping> {
        if let Some(output) = output.get() {
            return Ok(output.clone());
        }
        if let Some((at, failure)) = &*unit.failed_fetch.lock()
            && at.elapsed() < FAILURE_SHARING_TIME
        {
            return Err(failure.clone());
        }
        let _permit = self.mapping.acquire().await;
        // Requests that are being served outlive the stage, and would go on mapping.
        if self.stop.is_cancelled() {
            return Err(Failure::of_box("the stage has stopped"));
        }
        let Env { vault, cpu, .. } = &self.env;
        let (reader, objects, wanted) = (self.reader.clone(), input.objects.clone(), unit.chunks.clone());
        let (stage, number, has_slots) =
            (stage.clone(), unit.input.into(), self.spec.standing.as_ref().map(|it| it.has_slots));
        let map = move |chunks: Vec<Option<Bytes>>| {
            if let Some(output) = output.get() {
                return Ok(output.clone());
            }
            let mapped = stage.map(number, &Vec::from_iter(chunks.into_iter().flatten()))?;
            let mapping = match has_slots {
                Some(has_slots) => Mapping::weighed(mapped, has_slots)?,
                None => Mapping::unweighed(mapped),
            };
            Ok::<_, EngineError>(output.get_or_init(|| mapping).clone())
        };
        // One piece of work, as each hand-over between threads wakes two, and the chunks leave the cache.
        let read_and_map = move || {
            let read = |&(object, chunk): &(u32, u32)| reader.read(&objects[object as usize].object, chunk);
            let chunks: Vec<_> = wanted.iter().map(read).collect();
            if chunks.iter().all(Option::is_some) { Ok(map(chunks)) } else { Err((chunks, map)) }
        };
        let (mut chunks, map) = match cpu.heavy(read_and_map).await {
            Ok(mapped) => return Ok(mapped?),
            Err(unfinished) => unfinished,
        };

        let lacking: Vec<_> = (0..chunks.len()).filter(|&i| chunks[i].is_none()).collect();
        tracing::debug!(chunks = lacking.len(), "fetching");
        let fetches = lacking.chunk_by(|&a, &b| unit.chunks[a].0 == unit.chunks[b].0).map(async |of_one_object| {
            let numbers: Vec<_> = of_one_object.iter().map(|&i| unit.chunks[i].1).collect();
            vault.fetch(&input.objects[unit.chunks[of_one_object[0]].0 as usize].object, &numbers).await
        });
        let fetched = try_join_all(fetches).await.map_err(Failure::from);
        let fetched =
            fetched.inspect_err(|failure| *unit.failed_fetch.lock() = Some((Instant::now(), failure.clone())))?;
        for (&i, chunk) in lacking.iter().zip(fetched.into_iter().flatten()) {
            chunks[i] = Some(chunk);
        }
        assert!(chunks.iter().all(Option::is_some), "each chunk is read or fetched");
        Ok(cpu.heavy(move || map(chunks)).await?)
    }
}

impl CellInput {
    pub fn new(env: &Env, batches: &Batches, objects: Manifest) -> Self {
        let mut by_batch = Vec::from_iter(batches.all().map(|_| Vec::<Unit>::new()));
        for (number, entry @ &Entry { input, ref object, .. }) in (0..).zip(&objects) {
            let chunk_bytes = object.bytes.div_ceil(object.chunks.max(1).into());
            for (chunk, batch) in (0..).zip(batches.of_chunks(object, entry.held_mask())) {
                let units = &mut by_batch[batch as usize];
                if units.last().is_none_or(|it| {
                    it.input != input || it.bytes + chunk_bytes > UNIT_BYTES_MAX || it.chunks.len() >= UNIT_CHUNKS_MAX
                }) {
                    units.push(Unit { input, ..Default::default() });
                }
                let unit = units.last_mut().expect("just made sure");
                unit.chunks.push((number, chunk));
                unit.bytes += chunk_bytes;
            }
        }
        let is_kept = |object: &&Object| object.placement.keepers.iter().any(|keeper| keeper.node == env.link.id());
        let kept = objects.iter().map(|entry| &entry.object).filter(is_kept);
        let kept_bytes: u64 = kept.clone().map(|object| object.bytes).sum();
        let lost_bytes: u64 = kept.filter(|object| !env.vault.has(object.id)).map(|object| object.bytes).sum();
        let has_lost_too_much = lost_bytes > LOST_BYTES_MAX && lost_bytes * 100 > kept_bytes * LOST_PERCENT_MAX;
        Self { objects: Arc::new(objects), by_batch, has_lost_too_much }
    }

    pub fn units(&self, batches: &[u32]) -> Vec<&Unit> {
        batches.iter().flat_map(|&batch| &self.by_batch[batch as usize]).collect()
    }

    pub fn contents(&self) -> Contents {
        self.objects.iter().map(Entry::contents).sum()
    }

    pub fn check_fit(&self) -> Outcome<()> {
        if self.has_lost_too_much { Err(Failure::of_box("the box has lost much of its input")) } else { Ok(()) }
    }

    /// By content, so that any stage that has the same chunks finds their output.
    fn key_of(&self, standing: &StandingSpec, unit: &Unit) -> UnitKey {
        let content = unit.content.get_or_init(|| {
            let chunks =
                unit.chunks.iter().map(|&(object, chunk)| (self.objects[object as usize].object.digest, chunk));
            Digest::of(&wire::encode(&(unit.input, Vec::from_iter(chunks))))
        });
        (standing.key, *content)
    }
}
