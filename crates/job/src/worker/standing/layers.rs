//! Cuts a segment's input into layers, and remembers which layers each segment's inputs are made of.
//!
//! Rival delegates may cut the same input differently. Any list of layers whose names add up to an input's is right.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::timeout_at;
use xorcast_coding::Layout;
use xorcast_model::engine::{Query, Slots};
use xorcast_model::{Digest, SegmentId, wire};
use xorcast_vault::Broadcast;

use super::maps::{Heard, decoded_bytes_max};
use super::state::Standing;
use crate::batches::Dealing;
use crate::contents::{Contents, take_all};
use crate::coordinator::{Work, outline};
use crate::protocol::*;
use crate::worker::Shared;
use crate::worker::map::MapOutput;
use crate::worker::stage::StageState;

/// What one layer brings each member of a cell. More would not fit in one wave.
const LAYER_BYTES_PER_MEMBER_MAX: u64 = SCHEDULED_TASK_BYTES_MAX * 2 / 3;
/// Of each segment. Results of an older input are made again.
const LAYERINGS_KEPT: usize = 8;
const LAYERINGS_PASSED_ON: usize = 3;
/// A layer's map output makes room for the next one's once nobody has asked for it so long.
const IDLE_TIME_MIN: Duration = Duration::from_millis(100);

pub type Layering = Arc<[Contents]>;

/// A layer of this box's segment.
pub struct OwnLayer {
    pub name: Contents,
    pub stage: Digest,
    /// Each with its input.
    pub objects: Vec<(u16, Digest)>,
    pub bytes: u64,
    /// It has fewer chunks than its cell has batches, so most of its streams would find no partners for XOR.
    pub is_sparse: bool,
    /// Of where the objects are.
    placement: Digest,
    pub sent: Layer,
}

fn placement_of(entries: &Manifest) -> Digest {
    Digest::of(&wire::encode(&Vec::from_iter(entries.iter().map(|it| &it.object).sorted_by_key(|it| it.id))))
}

impl OwnLayer {
    pub fn open(sent: Layer) -> Outcome<Arc<Self>> {
        let (input, mut entries) = (wire::decode_compressed::<StageSpec>(&sent.spec)?.input, Manifest::new());
        for (cell, manifest) in (0..).zip(&sent.manifests) {
            let manifest = manifest.strip_prefix(&*manifest_label(input, cell));
            let manifest = manifest.ok_or_else(|| Failure::of_box("a layer has another's manifest"))?;
            entries.extend(wire::decode_compressed::<Manifest>(manifest)?);
        }
        let layout = entries.first().and_then(|it| Layout::of(&it.object.placement.cell));
        let chunks: u64 = entries.iter().map(|it| u64::from(it.object.chunks)).sum();
        Ok(Arc::new(Self {
            is_sparse: layout.is_some_and(|it| chunks < it.batches().into()),
            name: entries.iter().map(Entry::contents).sum(),
            stage: Digest::of(&sent.spec),
            objects: entries.iter().map(|it| (it.input, it.object.digest)).collect(),
            bytes: entries.iter().map(|it| it.object.bytes).sum(),
            placement: placement_of(&entries),
            sent,
        }))
    }
}

/// It knows nothing of time.
#[derive(Default)]
pub struct Layerings {
    /// Newest first.
    by_segment: BTreeMap<SegmentId, VecDeque<(Contents, Layering)>>,
    /// Each has no rows in the others.
    slots: BTreeMap<Contents, Slots>,
    own: BTreeMap<Contents, Arc<OwnLayer>>,
    shuffled: BTreeSet<Contents>,
    /// By crew and segment, the last input that was delivered to this box.
    pub delivered: BTreeMap<(u16, SegmentId), Contents>,
    /// What each segment has said is probably its last input.
    pub last: Input,
    /// Of this box's segment.
    pub finality: Finality,
}

impl Layerings {
    pub fn get(&self, segment: SegmentId, whole: Contents) -> Option<Layering> {
        let known = self.by_segment.get(&segment).into_iter().flatten().find(|it| it.0 == whole);
        known.map(|it| it.1.clone()).or_else(|| (whole == Contents::default()).then(Layering::default))
    }

    pub fn latest(&self, segment: SegmentId) -> (Contents, Layering) {
        self.by_segment.get(&segment).and_then(VecDeque::front).cloned().unwrap_or_default()
    }

    pub fn slots(&self, layer: Contents) -> Slots {
        self.slots.get(&layer).copied().unwrap_or(Slots::MAX)
    }

    pub fn narrow(&mut self, layer: Contents, slots: Slots) {
        *self.slots.entry(layer).or_insert(slots) &= slots;
    }

    pub fn own(&self, layer: Contents) -> Option<Arc<OwnLayer>> {
        self.own.get(&layer).cloned()
    }

    /// Of this box's segment, if it knows every layer.
    pub fn own_layering(&self, segment: SegmentId, whole: Contents) -> Option<Vec<Arc<OwnLayer>>> {
        self.get(segment, whole)?.iter().map(|&name| self.own(name)).collect()
    }

    pub fn note_wave(&mut self, layer: Contents) {
        self.shuffled.insert(layer);
    }

    pub fn has_had_wave(&self, layer: Contents) -> bool {
        self.shuffled.contains(&layer)
    }

    pub fn own_layers(&self) -> impl Iterator<Item = &Arc<OwnLayer>> {
        self.own.values()
    }

    pub fn with_slots(&self, layers: &[Contents]) -> Vec<(Contents, Slots)> {
        layers.iter().map(|&layer| (layer, self.slots(layer))).collect()
    }

    /// A layering is filed under the sum of its layers, whatever anybody says that it is.
    pub fn add(&mut self, segment: SegmentId, layers: impl IntoIterator<Item = (Contents, Slots)>) {
        let layering = Layering::from_iter(layers.into_iter().map(|(layer, slots)| {
            self.narrow(layer, slots);
            layer
        }));
        let (whole, known) = (layering.iter().copied().sum(), self.by_segment.entry(segment).or_default());
        known.retain(|it| it.0 != whole);
        known.truncate(LAYERINGS_KEPT - 1);
        known.push_front((whole, layering));
    }

    /// False if some layer is neither known nor among the new ones.
    fn add_own(&mut self, segment: SegmentId, new: Vec<Arc<OwnLayer>>, layers: Vec<(Contents, Slots)>) -> bool {
        self.own.extend(new.into_iter().map(|layer| (layer.name, layer)));
        let is_known = layers.iter().all(|(layer, _)| self.own.contains_key(layer));
        if is_known {
            self.add(segment, layers);
        }
        is_known
    }

    /// Oldest first.
    pub fn newest(&self) -> Vec<(SegmentId, Vec<(Contents, Slots)>)> {
        let of_segment = |(&segment, known): (_, &VecDeque<(_, Layering)>)| {
            Vec::from_iter(known.iter().take(LAYERINGS_PASSED_ON).rev().map(|it| (segment, self.with_slots(&it.1))))
        };
        self.by_segment.iter().flat_map(of_segment).collect()
    }

    pub fn merge(&mut self, own: SegmentId, new: Vec<Arc<OwnLayer>>, all: Vec<(SegmentId, Vec<(Contents, Slots)>)>) {
        self.own.extend(new.into_iter().map(|layer| (layer.name, layer)));
        for (segment, layers) in all {
            match segment == own {
                true => _ = self.add_own(segment, Vec::new(), layers),
                false => self.add(segment, layers),
            }
        }
    }

    fn forget_unused(&mut self) {
        let used = BTreeSet::from_iter(self.by_segment.values().flatten().flat_map(|it| it.1.iter().copied()));
        self.own.retain(|layer, _| used.contains(layer));
        self.slots.retain(|layer, _| used.contains(layer));
        self.shuffled.retain(|layer| used.contains(layer));
    }

    /// Takes the known layers out of these objects, the most recently used first. Each comes with its objects if those have moved.
    pub fn take_known(&self, segment: SegmentId, entries: &mut Manifest) -> Vec<(Arc<OwnLayer>, Option<Manifest>)> {
        let layers = self.by_segment.get(&segment).into_iter().flatten().flat_map(|it| it.1.iter());
        let mut seen = BTreeSet::new();
        let take = |name: &Contents| {
            let layer = self.own(*name).filter(|_| !entries.is_empty() && seen.insert(*name))?;
            let names = Vec::from_iter(layer.objects.iter().map(|&(input, object)| Contents::of(input, object)));
            let taken = take_all(entries, &names, Entry::contents)?;
            let has_moved = placement_of(&taken) != layer.placement;
            Some((layer, has_moved.then_some(taken)))
        };
        layers.filter_map(take).collect()
    }
}

/// Each part is of one cell, and fits in one wave.
pub fn cut(entries: Manifest) -> Vec<Manifest> {
    let mut by_cell = BTreeMap::<_, (Vec<Manifest>, u64)>::new();
    for entry in entries.into_iter().sorted_by_key(|it| (it.input, it.object.digest)) {
        let (cell, bytes) = (entry.object.placement.cell.clone(), entry.object.bytes);
        let bytes_max = LAYER_BYTES_PER_MEMBER_MAX * cell.members.len() as u64;
        let (parts, filled) = by_cell.entry(cell).or_default();
        if parts.is_empty() || *filled + bytes > bytes_max {
            parts.push(Manifest::new());
            *filled = 0;
        }
        parts.last_mut().expect("just made sure").push(entry);
        *filled += bytes;
    }
    by_cell.into_values().flat_map(|it| it.0).collect()
}

pub fn overhear(worker: &Shared, broadcast: &Broadcast<'_>) {
    for standing in worker.standings.all() {
        let StandingSpec { key, has_slots, .. } = standing.charter.standing;
        for &(input, _) in standing.charter.topics.iter().filter(|(_, topic)| *topic == broadcast.topic) {
            let heard = worker.caches.overheard.add((key, input, broadcast.object.digest), broadcast.chunks.to_vec());
            standing.hearing.send_modify(|hearing| hearing.note(input, broadcast));
            let mapper = standing.planner.clone();
            let bytes_max = decoded_bytes_max(&mapper.env, standing.hearing.borrow().has_closed());
            standing.planner.spawn(async move {
                let engine = mapper.engine().await?.clone();
                Outcome::Ok(mapper.preparing(heard.map(&mapper.env.cpu, engine, input, has_slots, bytes_max)).await?)
            });
        }
    }
}

impl Shared {
    pub(super) fn make_layer(&self, standing: &Standing, entries: &Manifest) -> Outcome<Arc<OwnLayer>> {
        let StageSpec { info, .. } = &standing.planner.spec;
        let sides = Vec::from_iter(info.sides.iter().map(|_| Side::Chunks(Vec::new())));
        let (query, shunned) = (&Query::default(), &BTreeSet::new());
        let work = Work { job: standing.id, query, lender: None, info, sides: &sides, shunned };
        let spec = StandingSpec { charter: Some(standing.id), ..standing.charter.standing };
        let outlined = outline(&standing.planner.env, work, entries, Some(spec), Dealing::Whole);
        OwnLayer::open(Layer { spec: outlined.spec, manifests: outlined.manifests })
    }

    /// False if some layer is neither known nor among the new ones.
    pub(super) fn adopt_layering(
        &self,
        standing: &Standing,
        new: Vec<Arc<OwnLayer>>,
        layering: Vec<(Contents, Slots)>,
        finality: Finality,
    ) -> Outcome<bool> {
        let (segment, key) = (self.segment()?, standing.charter.standing.key);
        let covered = BTreeSet::from_iter(new.iter().flat_map(|it| &it.objects).map(|&(input, it)| (key, input, it)));
        if !covered.is_empty() {
            self.caches.overheard.cover(|object| covered.contains(object));
            self.drop_idle_layers(standing);
            if finality == Finality::Delivered {
                standing.hearing.send_modify(|hearing| hearing.note_ahead(new.iter().map(|it| it.name).collect()));
            }
            standing
                .hearing
                .send_modify(|hearing| hearing.note_cut(|input, object| covered.contains(&(key, input, object))));
        }
        Ok(standing.learn(|known| {
            known.finality = known.finality.max(finality);
            if finality != Finality::Open {
                known.last.insert(segment, layering.iter().map(|it| it.0).sum());
            }
            let is_known = known.add_own(segment, new, layering);
            if is_known {
                known.forget_unused();
            }
            is_known
        }))
    }

    pub(super) fn drop_idle_layers(&self, standing: &Standing) {
        self.drop_stages(|stage| stage.charter() == Some(standing.id) && stage.is_idle_for(IDLE_TIME_MIN));
    }

    pub(in crate::worker) async fn layer_stage(self: &Arc<Self>, layer: &OwnLayer) -> Outcome<Arc<StageState>> {
        let stage = self.adopt_stage(self.env.link.id(), &layer.sent.spec)?;
        for (cell, manifest) in (0..).zip(&layer.sent.manifests).take(stage.spec.cells.len()) {
            stage.input(cell, Some(manifest.clone())).await?;
        }
        Ok(stage)
    }

    /// Each object with its input, if this box has overheard them all.
    pub(super) async fn heard(&self, standing: &Standing, layer: &OwnLayer) -> Option<Vec<(u16, Arc<Heard>)>> {
        let key = standing.charter.standing.key;
        let heard = |&(input, object)| Some((input, self.caches.overheard.get((key, input, object))?));
        let mut hearing = standing.hearing.subscribe();
        let awaited_until = hearing.borrow().is_awaited_until(layer.name);
        loop {
            match layer.objects.iter().map(heard).collect() {
                Some(heard) => return Some(heard),
                None => timeout_at(awaited_until?, hearing.changed()).await.ok()?.ok()?,
            }
        }
    }

    /// All of its map output, if this box has overheard every object and could afford to map it.
    pub(super) async fn overheard(&self, standing: &Standing, layer: &OwnLayer) -> Option<MapOutput> {
        let (StandingSpec { has_slots, .. }, planner) = (standing.charter.standing, &standing.planner);
        let heard = self.heard(standing, layer).await?;
        let engine = planner.engine().await.ok()?;
        let bytes_max = decoded_bytes_max(&planner.env, standing.hearing.borrow().has_closed());
        let maps =
            heard.iter().map(|(input, it)| it.map(&planner.env.cpu, engine.clone(), *input, has_slots, bytes_max));
        let maps = planner.preparing(try_join_all(Vec::from_iter(maps))).await.ok()?;
        Some(MapOutput::of_standing(engine.clone(), has_slots, maps))
    }
}
