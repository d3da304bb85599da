//! Maps a stage's batches, a unit at a time and each unit once.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use xorcast_model::engine::{EngineError, Slots, Stage, TokenRange};
use xorcast_model::{Digest, Object, wire};

use super::stage::StageState;
use super::standing::{Mapping, UnitKey};
use crate::batches::{Batches, Dealing};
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
    is_overheard: bool,
    /// This box has lost so much of what it kept that fetching it again would hold up the job.
    has_lost_too_much: bool,
}

/// What one call of the map takes: some chunks of one batch, one input and one layer. All boxes cut a batch alike.
#[derive(Default)]
pub struct Unit {
    input: u16,
    pub layer: u32,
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
    /// One stream or, with `parts`, a list of them. See [`Pull`].
    pub fn page(&self, mut ranges: &[TokenRange], parts: &[u32], wanted: Slots) -> Outcome<Vec<u8>> {
        let stream = |ranges| {
            let mut out = Vec::new();
            self.stream(ranges, wanted, &mut out).map(|()| out)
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

    /// Only a standing stage's streams are split, and leave slots out.
    pub fn stream(&self, ranges: &[TokenRange], wanted: Slots, out: &mut Vec<u8>) -> Result<(), EngineError> {
        let units_with =
            |slots: Slots| Vec::from_iter(self.units.iter().filter(|it| it.slots & slots != 0).map(|it| &*it.output));
        let Some(has_slots) = self.has_slots else {
            return if self.units.is_empty() {
                Ok(())
            } else {
                self.stage.stream(&units_with(Slots::MAX), ranges, out)
            };
        };
        slots::each(self.units.iter().fold(0, |slots, unit| slots | unit.slots) & wanted).try_for_each(|slot| {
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
        stream::iter(mapping).buffer_unordered(UNITS_MAPPED_AT_ONCE).try_collect::<()>().await?;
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

    /// The map output of those of these layers of which this box still has every object as it overheard it, and the other layers.
    pub async fn overheard_layers(&self, cell: u16, layers: Option<Vec<u32>>) -> Outcome<(MapOutput, Vec<u32>)> {
        let (standing, input, stage) = (self.standing()?, self.input(cell, None).await?, self.engine().await?);
        let (mut units, mut lacking) = (Vec::new(), Vec::new());
        for layer in layers.unwrap_or_else(|| input.entries().iter().map(|it| it.layer).unique().collect()) {
            let mapped = |it: &Entry| self.caches.overheard.get((standing.key, it.input, it.object.digest))?.mapped();
            match input.entries().iter().filter(|it| it.layer == layer).map(mapped).collect::<Option<Vec<_>>>() {
                Some(mappings) => units.extend(mappings),
                None => lacking.push(layer),
            }
        }
        Ok((MapOutput { stage: stage.clone(), has_slots: Some(standing.has_slots), units }, lacking))
    }

    /// Whether this box can map the batch without asking another for its chunks.
    pub fn holds(&self, cell: u16, input: &CellInput, batch: u32, member: u8) -> bool {
        match self.spec.standing.as_ref().filter(|_| input.is_overheard) {
            Some(standing) => {
                let Entry { input, object, .. } = &input.objects[batch as usize];
                self.caches.overheard.get((standing.key, *input, object.digest)).is_some()
            }
            None => self.batches(cell).is_held_by(batch, member),
        }
    }

    async fn mapping_of(&self, stage: &Arc<dyn Stage>, input: &CellInput, unit: &Unit) -> Outcome<Mapping> {
        let Some(standing) = &self.spec.standing else {
            return unit
                .mapped
                .get_or_try_init(|| self.map_unit(stage, input, unit, unit.output.clone()))
                .await
                .cloned();
        };
        if input.is_overheard {
            let key = (standing.key, unit.input, input.objects[unit.chunks[0].0 as usize].object.digest);
            let heard =
                self.caches.overheard.get(key).ok_or_else(|| Failure::of_box("the box has not overheard a file"))?;
            return Ok(heard.map(&self.env.cpu, stage.clone(), unit.input, standing.has_slots).await?);
        }
        let cached = || {
            self.caches.maps.get_or_map(input.key_of(standing, unit), self.map_unit(stage, input, unit, Arc::default()))
        };
        // A round's waves all need the same output, but a history must leave the cache free to evict it.
        if self.is_history() { cached().await } else { unit.mapped.get_or_try_init(cached).await.cloned() }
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
    pub fn new(env: &Env, batches: &Batches, dealing: Dealing, objects: Manifest) -> Self {
        let (mut by_batch, is_overheard) =
            (Vec::from_iter(batches.all().map(|_| Vec::<Unit>::new())), dealing == Dealing::Overheard);
        for (number, entry @ &Entry { input, layer, ref object, .. }) in (0..).zip(&objects) {
            if is_overheard {
                let chunks = vec![(number, 0)];
                by_batch[number as usize].push(Unit {
                    input,
                    layer,
                    chunks,
                    bytes: object.bytes,
                    ..Default::default()
                });
                continue;
            }
            let chunk_bytes = object.bytes.div_ceil(object.chunks.max(1).into());
            for (chunk, batch) in (0..).zip(batches.of_chunks(object, entry.held_mask())) {
                let units = &mut by_batch[batch as usize];
                if units.last().is_none_or(|it| {
                    (it.input, it.layer) != (input, layer)
                        || it.bytes + chunk_bytes > UNIT_BYTES_MAX
                        || it.chunks.len() >= UNIT_CHUNKS_MAX
                }) {
                    units.push(Unit { input, layer, ..Default::default() });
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
        Self { objects: Arc::new(objects), by_batch, is_overheard, has_lost_too_much }
    }

    pub fn units(&self, batches: &[u32]) -> Vec<&Unit> {
        batches.iter().flat_map(|&batch| &self.by_batch[batch as usize]).collect()
    }

    pub fn entries(&self) -> &[Entry] {
        &self.objects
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
