//! Takes a backup. An object may expire or move while it does, so it then goes on with a later state of the log.

use std::collections::{BTreeMap, BTreeSet};

use chrono::DateTime;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xorcast_book::State;
use xorcast_model::{Digest, Grid, Object};

use crate::contents::{Item, REQUESTS_AT_ONCE_MAX, batches, describe, items, read_manifest};
use crate::format::{LATEST, Point, object_file, point_file};
use crate::{Content, Error, Remote, Result, Store, seal};

/// An object that is still listed, and could not be read in so many passes, is taken to be out of reach.
const TRIES_MAX: u32 = 3;
/// Each pass takes a fraction of the time of the one before, unless the grid drops input faster than it can be copied.
const PASSES_MAX: usize = 20;
const NAMED_MAX: usize = 5;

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

struct Copier<'a, S, R> {
    store: &'a S,
    remote: &'a R,
    options: TakeOptions,
    stored: BTreeSet<Digest>,
    /// How often each could not be read, and why not.
    failures: BTreeMap<Digest, (u32, String)>,
    taken: Taken,
}

pub async fn take(store: &impl Store, remote: &impl Remote, options: TakeOptions) -> Result<Taken> {
    let (stored, failures, taken) = Default::default();
    let mut copier = Copier { store, remote, options, stored, failures, taken };
    for _ in 0..PASSES_MAX {
        remote.wait_for_turn(copier.taken.catalog_bytes as u64).await?;
        let snapshot = remote.snapshot().await?;
        let state = snapshot.state()?;
        // A nightly backup must not bury the last real one, if it runs between a disaster and the restore.
        if state.is_empty() && store.has(LATEST).await? {
            return Err(Error::Invalid("this grid is empty, and the place has a backup: restore that first".into()));
        }
        copier.taken.catalog_bytes = snapshot.state.len();
        let missing = copier.copy_state(&state, &snapshot.terms.grid).await?;
        let failures = Vec::from_iter(missing.iter().map(|(_, object)| &copier.failures[&object.digest]));
        if failures.iter().any(|(tries, _)| *tries < TRIES_MAX) {
            continue;
        }
        let lost = Vec::from_iter(missing.iter().map(|(owner, _)| describe(owner)).unique());
        if let (Some((_, reason)), false) = (failures.first(), options.accepts_loss) {
            let (count, named) = (missing.len(), lost.iter().take(NAMED_MAX).join("; "));
            return Err(Error::Failed(format!(
                "no backup was made, as {count} objects cannot be read now ({reason}), among them {named}. \
                 Try again when their boxes are back, or do without them by --accept-loss"
            )));
        }
        let time = DateTime::from_timestamp_millis(snapshot.terms.unix_ms).unwrap_or_default();
        let kind = if options.with_input { "-with-input" } else { "" };
        let name = format!("{}-{}{kind}", time.format("%Y%m%dT%H%M%SZ"), state.position());
        let digests = missing.iter().map(|(_, object)| object.digest).collect();
        let point = Point { name: name.clone(), snapshot, has_input: options.with_input, lost: digests };
        store.put(&point_file(&name), seal(&point)).await?;
        store.put(LATEST, format!("{name}\n").into()).await?;
        return Ok(Taken { point: name, lost, ..copier.taken });
    }
    Err(Error::Failed("no backup was made, as objects kept expiring before they were copied".into()))
}

impl<S: Store, R: Remote> Copier<'_, S, R> {
    /// Gives what it could not read.
    async fn copy_state(&mut self, state: &State, grid: &Grid) -> Result<Vec<Item>> {
        self.taken.objects = 0;
        let mut missing = self.copy_all(items(state, self.options.with_input), grid).await?;
        for manifest in state.input().manifests().filter(|it| it.objects > 0) {
            if self.options.with_input && self.stored.contains(&manifest.stored.object.digest) {
                let sealed = read_manifest(self.store, manifest).await?;
                let files = sealed.objects(&manifest.table).map(|(owner, object)| (owner.into(), object));
                missing.extend(self.copy_all(files.collect(), grid).await?);
            }
        }
        Ok(missing)
    }

    async fn copy_all(&mut self, mut items: Vec<Item>, grid: &Grid) -> Result<Vec<Item>> {
        self.taken.objects += items.len();
        items.retain(|(_, object)| !self.stored.contains(&object.digest));
        let is_given_up = |it: &Object| self.failures.get(&it.digest).is_some_and(|(tries, _)| *tries >= TRIES_MAX);
        let due = items.iter().filter(|(_, it)| !is_given_up(it)).unique_by(|(_, it)| it.digest).cloned().collect_vec();
        for batch in batches(&due) {
            self.copy_batch(batch, grid).await?;
        }
        items.retain(|(_, object)| !self.stored.contains(&object.digest));
        Ok(items)
    }

    async fn copy_batch(&mut self, batch: &[Item], grid: &Grid) -> Result<()> {
        let Self { store, remote, options, .. } = *self;
        // `None` if it is not there.
        let is_whole = async |object: &Object| match options.trusts_store {
            true => Ok::<_, Error>(store.has(&object_file(object.digest)).await?.then_some(true)),
            false => Ok(store.get(&object_file(object.digest)).await?.map(|it| Content::of(object, &it).is_some())),
        };
        let looks = stream::iter(batch).map(|(_, object)| is_whole(object)).buffered(REQUESTS_AT_ONCE_MAX);
        let mut due = Vec::new();
        for ((_, object), is_whole) in batch.iter().zip(looks.try_collect::<Vec<_>>().await?) {
            match is_whole {
                Some(true) => _ = self.stored.insert(object.digest),
                found => due.push((object, found.is_some())),
            }
        }
        if !due.is_empty() {
            remote.wait_for_turn(due.iter().map(|(object, _)| object.bytes).sum()).await?;
        }
        let copy = async |(object, was_damaged)| Ok((object, was_damaged, copy(store, remote, grid, object).await?));
        let mut copies = stream::iter(due).map(copy).buffer_unordered(REQUESTS_AT_ONCE_MAX);
        while let Some((object, was_damaged, failure)) = copies.try_next().await? {
            if let Some(reason) = failure {
                let known = self.failures.entry(object.digest).or_default();
                *known = (known.0 + 1, reason);
            } else {
                self.stored.insert(object.digest);
                self.taken.new_objects += 1;
                self.taken.new_bytes += object.bytes;
                self.taken.mended_objects += usize::from(was_damaged);
            }
        }
        Ok(())
    }
}

/// Gives why the grid could not read it. It fails only if the store does.
async fn copy(store: &impl Store, remote: &impl Remote, grid: &Grid, object: &Object) -> Result<Option<String>> {
    // A keeper has some or all of it, and the rest is near.
    let mut boxes = object.placement.keepers.iter().map(|it| it.node).collect_vec();
    let first = object.id.0 as usize % boxes.len().max(1);
    boxes.rotate_left(first);
    boxes.sort_by_key(|it| !object.placement.cell.members.contains(it));
    match remote.fetch(grid, &boxes, object).await {
        Ok(sealed) if Content::of(object, &sealed).is_some() => {
            store.put(&object_file(object.digest), sealed).await.map(|()| None)
        }
        Ok(_) => Ok(Some("it was damaged on the way".into())),
        Err(Error::Failed(reason)) => Ok(Some(reason)),
        Err(error) => Err(error),
    }
}
