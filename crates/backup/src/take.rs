//! Takes a backup. An object may expire or move while it does, so it then goes on with a later state of the log.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xorcast_book::State;
use xorcast_input::Manifest;
use xorcast_model::{Digest, Grid, NodeId, Object, ObjectId};

use crate::contents::{Item, REQUESTS_AT_ONCE_MAX, describe, in_batches, items, read_manifest};
use crate::format::{LATEST, POINTS, Point, object_file, point_file, point_name, position_of};
use crate::{Content, Error, Remote, Result, Store, seal};

/// An object that is still listed, and could not be read in so many passes, is taken to be out of reach.
const TRIES_MAX: u32 = 3;
/// Each pass takes a fraction of the time of the one before, unless the grid drops input faster than it can be copied.
const PASSES_MAX: usize = 20;
const NAMED_MAX: usize = 5;
/// Their files are in memory. They are of a few windows, and so of all segments.
const MANIFESTS_AT_ONCE_MAX: usize = 256;

#[derive(Clone, Copy, Default)]
pub struct TakeOptions {
    pub with_input: bool,
    /// What the store has already is not read and checked.
    pub trusts_store: bool,
    pub accepts_loss: bool,
}

#[derive(Debug, Default)]
pub struct Taken {
    pub point: String,
    pub objects: usize,
    pub new_objects: usize,
    pub new_bytes: u64,
    pub catalog_bytes: usize,
    /// Those of the new ones that the store had, but damaged.
    pub mended_objects: usize,
    /// What it had to do without.
    pub lost: Vec<String>,
}

enum Outcome {
    WasThere,
    Copied { bytes: u64, was_damaged: bool },
    Unreadable(String),
}

struct Copier<'a, S, R> {
    store: &'a S,
    remote: &'a R,
    options: TakeOptions,
    stored: BTreeSet<Digest>,
    /// How often each could not be read, and why not.
    failures: BTreeMap<ObjectId, (u32, String)>,
    taken: Taken,
}

pub async fn take(store: &impl Store, remote: &impl Remote, options: TakeOptions) -> Result<Taken> {
    let (stored, failures, taken) = Default::default();
    let mut copier = Copier { store, remote, options, stored, failures, taken };
    let earlier_points = store.list(POINTS).await?;
    for _ in 0..PASSES_MAX {
        remote.wait_for_turn(copier.taken.catalog_bytes as u64).await?;
        let snapshot = remote.snapshot().await?;
        let state = snapshot.state()?;
        // A nightly backup must not bury the last real one, if it runs between a disaster and the restore.
        if state.is_empty() && store.has(LATEST).await? {
            return Err(Error::Invalid("this grid is empty, and the place has a backup: restore that first".into()));
        }
        copier.taken.catalog_bytes = snapshot.state.len();
        let mut missing = copier.copy_state(&state, &snapshot.terms.grid).await?;
        if missing.iter().any(|(_, object)| copier.failures[&object.id].0 < TRIES_MAX) {
            continue;
        }
        let digests = missing.iter().map(|(_, object)| object.digest).collect();
        let written_off = state.written_off_results();
        missing.retain(|(owner, object)| !owner.has_ended() && !written_off.contains(&object.id));
        let lost = Vec::from_iter(missing.iter().map(|(owner, _)| describe(owner)).unique());
        if let (Some((_, object)), false) = (missing.first(), options.accepts_loss) {
            let (_, reason) = &copier.failures[&object.id];
            let (count, named) = (missing.len(), lost.iter().take(NAMED_MAX).join("; "));
            return Err(Error::Failed(format!(
                "no backup was made, as {count} objects cannot be read now ({reason}), among them {named}. \
                 Try again when their boxes are back, or do without them by --accept-loss"
            )));
        }
        let name = point_name(snapshot.terms.unix_ms, state.position(), options.with_input);
        let point = Point { name: name.clone(), snapshot, has_input: options.with_input, lost: digests };
        store.put(&point_file(&name), seal(&point)).await?;
        name_latest(store, &name, &earlier_points).await?;
        return Ok(Taken { point: name, lost, ..copier.taken });
    }
    Err(Error::Failed("no backup was made, as objects kept expiring before they were copied".into()))
}

/// Of the backups that have ended since this one began, `latest` gets that of the last state. No clock decides that, or a wrong
/// one would hide all later backups. Whoever writes last looks again, so two that cross agree.
async fn name_latest(store: &impl Store, own: &str, earlier_points: &BTreeSet<String>) -> Result<()> {
    let mut written = None;
    loop {
        let new = &store.list(POINTS).await? - earlier_points;
        let last = new.into_iter().chain([own.to_owned()]).filter_map(|it| Some((position_of(&it)?, it))).max();
        let Some((_, name)) = last.as_ref().filter(|_| last != written) else { return Ok(()) };
        store.put(LATEST, format!("{name}\n").into()).await?;
        written = last;
    }
}

impl<S: Store, R: Remote> Copier<'_, S, R> {
    /// Gives what it could not read.
    async fn copy_state(&mut self, state: &State, grid: &Grid) -> Result<Vec<Item>> {
        self.taken.objects = 0;
        let mut missing = self.copy_all(items(state, self.options.with_input), grid).await?;
        let manifests = state.input().manifests().filter(|it| self.options.with_input && it.objects > 0);
        let manifests = manifests.filter(|it| self.stored.contains(&it.stored.object.digest)).collect_vec();
        for group in manifests.chunks(MANIFESTS_AT_ONCE_MAX) {
            let files_of = async |manifest: &Manifest| {
                let sealed = read_manifest(self.store, manifest).await?;
                Ok(sealed.objects(&manifest.table).map(|(owner, object)| (owner.into(), object)).collect_vec())
            };
            let files = stream::iter(group).map(|it| files_of(it)).buffered(REQUESTS_AT_ONCE_MAX).try_concat().await?;
            missing.extend(self.copy_all(files, grid).await?);
        }
        missing.retain(|(_, object)| !self.stored.contains(&object.digest));
        Ok(missing)
    }

    async fn copy_all(&mut self, mut items: Vec<Item>, grid: &Grid) -> Result<Vec<Item>> {
        self.taken.objects += items.len();
        let is_given_up = |it: &Object| self.failures.get(&it.id).is_some_and(|(tries, _)| *tries >= TRIES_MAX);
        let mut tried = BTreeSet::from_iter(items.iter().filter(|(_, it)| is_given_up(it)).map(|(_, it)| it.id));
        // Of objects with the same bytes, each is tried until one can be read.
        loop {
            items.retain(|(_, object)| !self.stored.contains(&object.digest));
            let untried = items.iter().filter(|(_, object)| !tried.contains(&object.id));
            let due = untried.unique_by(|(_, object)| object.digest).cloned().collect_vec();
            if due.is_empty() {
                return Ok(items);
            }
            tried.extend(due.iter().map(|(_, object)| object.id));
            self.copy_each(&due, grid).await?;
        }
    }

    async fn copy_each(&mut self, due: &[Item], grid: &Grid) -> Result<()> {
        let segment_of = |(_, object): &Item| grid.segment_of(*givers(object).first()?);
        for (id, digest, outcome) in
            in_batches(due, segment_of, async |batch| self.copy_batch(batch, grid).await).await?
        {
            match outcome {
                Outcome::WasThere => _ = self.stored.insert(digest),
                Outcome::Copied { bytes, was_damaged } => {
                    self.stored.insert(digest);
                    self.taken.new_objects += 1;
                    self.taken.new_bytes += bytes;
                    self.taken.mended_objects += usize::from(was_damaged);
                }
                Outcome::Unreadable(reason) => {
                    let known = self.failures.entry(id).or_default();
                    *known = (known.0 + 1, reason);
                }
            }
        }
        Ok(())
    }

    async fn copy_batch(&self, batch: &[&Item], grid: &Grid) -> Result<Vec<(ObjectId, Digest, Outcome)>> {
        let looks = stream::iter(batch).map(|(_, object)| self.is_whole(object)).buffered(REQUESTS_AT_ONCE_MAX);
        let (mut outcomes, mut due) = (Vec::new(), Vec::new());
        for ((_, object), is_whole) in batch.iter().zip(looks.try_collect::<Vec<_>>().await?) {
            match is_whole {
                Some(true) => outcomes.push((object.id, object.digest, Outcome::WasThere)),
                found => due.push((object, found.is_some())),
            }
        }
        if !due.is_empty() {
            self.remote.wait_for_turn(due.iter().map(|(object, _)| object.bytes).sum()).await?;
        }
        let copy = async |(object, was_damaged): (&Object, _)| {
            Ok((object.id, object.digest, self.copy(grid, object, was_damaged).await?))
        };
        let copies = stream::iter(due).map(copy).buffer_unordered(REQUESTS_AT_ONCE_MAX);
        outcomes.extend(copies.try_collect::<Vec<_>>().await?);
        Ok(outcomes)
    }

    /// `None` if the store does not have it.
    async fn is_whole(&self, object: &Object) -> Result<Option<bool>> {
        let file = object_file(object.digest);
        match self.options.trusts_store {
            true => Ok(self.store.has(&file).await?.then_some(true)),
            false => Ok(self.store.get(&file).await?.map(|it| Content::of(object, &it).is_some())),
        }
    }

    async fn copy(&self, grid: &Grid, object: &Object, was_damaged: bool) -> Result<Outcome> {
        match self.remote.fetch(grid, &givers(object), object).await {
            Ok(sealed) if Content::of(object, &sealed).is_some() => {
                self.store.put(&object_file(object.digest), sealed).await?;
                Ok(Outcome::Copied { bytes: object.bytes, was_damaged })
            }
            Ok(_) => Ok(Outcome::Unreadable("it was damaged on the way".into())),
            Err(Error::Failed(reason)) => Ok(Outcome::Unreadable(reason)),
            Err(error) => Err(error),
        }
    }
}

/// The boxes to ask, best first. A keeper has some or all of it, and the rest is near.
fn givers(object: &Object) -> Vec<NodeId> {
    let mut boxes = object.placement.keepers.iter().map(|it| it.node).collect_vec();
    let first = object.id.0 as usize % boxes.len().max(1);
    boxes.rotate_left(first);
    boxes.sort_by_key(|it| !object.placement.cell.members.contains(it));
    boxes
}
