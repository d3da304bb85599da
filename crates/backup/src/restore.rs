//! Restores a backup: checks all of it, stores its objects anew, fits its state to the new grid, and hands that to the log.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xorcast_book::{Owner, RestoreStep, State};
use xorcast_input::{Command, Rules, Sealing, Source, Stamp, Stored, Transplant};
use xorcast_model::{Digest, Grid, NodeId, SegmentId, Window, cbor};

use crate::contents::{Item, REQUESTS_AT_ONCE_MAX, describe, in_batches, items, read_manifest};
use crate::format::{Point, damaged, object_file};
use crate::successors::successors;
use crate::{Content, Error, Kind, Placing, Remote, Result, Store, Terms};

const PASSES_MAX: usize = 5;
/// The leader sends each to every voter.
const PIECE_BYTES: usize = 128 << 10;
const MANIFEST_CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct RestoreOptions {
    /// The newest, if none is named.
    pub point: Option<String>,
    /// Old and new names of boxes.
    pub renames: Vec<(String, String)>,
    /// Tells this run from any other.
    pub key: u64,
}

#[derive(Debug, Default)]
pub struct Restored {
    pub point: String,
    pub taken_unix_ms: i64,
    pub has_input: bool,
    /// An earlier run had finished, so this one did nothing.
    pub was_done: bool,
    pub objects: usize,
    pub bytes: u64,
    /// What the backup did without.
    pub lost: Vec<String>,
    /// The old boxes that have sources and no successor: each one's table, old name, and name in the new grid.
    pub orphans: Vec<(String, String, String)>,
    /// They run as they were at the backup.
    pub schedules: Vec<String>,
}

pub async fn restore(store: &impl Store, remote: &impl Remote, options: RestoreOptions) -> Result<Restored> {
    let (mut point, terms) = (Point::read(store, options.point.as_deref()).await?, remote.terms().await?);
    let (old, key) = (&point.snapshot.terms.clone(), options.key);
    if old.cluster_version > terms.cluster_version {
        return Err(Error::Invalid(format!(
            "the backup has cluster version {}, and this grid only {}: upgrade it first",
            old.cluster_version, terms.cluster_version
        )));
    }
    let mut state = point.snapshot.state()?;
    point.lost.extend(left_out_counts(store, &state).await?);
    state.set_rules(Rules::of(terms.cluster_version));
    let boxes = successors(&old.grid, state.input().boxes(), &terms.grid, &options.renames)?;
    let mut lost = unseal(store, &point, &mut state).await?;
    state.wind_up(terms.unix_ms);
    if !point.has_input {
        // A backup from the future was dated by a wrong clock, or is restored by one.
        state.shed_readings(Some(old.unix_ms).filter(|&it| it <= terms.unix_ms));
    }
    let (gone, items): (Vec<_>, Vec<_>) =
        items(&state, true).into_iter().partition(|(_, object)| point.lost.contains(&object.digest));
    lost.extend(gone.iter().filter(|(owner, _)| !owner.has_ended()).map(|(owner, _)| describe(owner)).unique());
    let takers_of = |(owner, object): &Item| {
        let home = if let Owner::File { node, .. } = owner { old.grid.segment_of(*node) } else { None };
        takers(&terms.grid, home, object.id.0)
    };
    let segment_of = |item: &Item| terms.grid.segment_of(takers_of(item)[0]);
    for_each(&items, segment_of, async |(_, object)| Content::read(store, object).await.map(drop)).await?;

    let mut to = Transplant { boxes, objects: BTreeMap::new() };
    let restored = Restored {
        point: point.name.clone(),
        taken_unix_ms: old.unix_ms,
        has_input: point.has_input,
        was_done: !remote.step(RestoreStep::Begin { key, point: point.name.clone() }).await?,
        objects: items.len(),
        bytes: items.iter().map(|(_, object)| object.bytes).sum(),
        lost,
        orphans: orphans(&state, &to, &old.grid, &terms.grid),
        schedules: state.schedules().into_keys().collect(),
    };
    if restored.was_done {
        return Ok(restored);
    }
    let place = async |item @ (owner, object): &Item| {
        let placing = Placing { kind: kind_of(&state, owner), chunks: Content::read(store, object).await?.chunks };
        let new = remote.place(&terms.grid, &takers_of(item), &placing).await?;
        match (new.digest, new.chunks, new.bytes) == (object.digest, object.chunks, object.bytes) {
            true => Ok(new),
            false => Err(damaged(&object_file(object.digest), "has another object's bytes")),
        }
    };
    // Nothing looks after these objects until the log lists them, so the last pass finds them all there.
    for pass in 0.. {
        let placed = in_batches(&items, segment_of, async |batch| {
            let olds = batch.iter().map(|(_, object)| (object.id, object.digest)).collect_vec();
            let name = Digest::of(&cbor::encode(&olds));
            let known = match olds.iter().map(|(id, _)| to.objects.get(id).cloned()).collect::<Option<Vec<_>>>() {
                None => remote.placed_before(name).await,
                known => known,
            };
            let objects = match known {
                Some(objects) if remote.can_read(&objects).await? => objects,
                _ => {
                    let objects: Vec<_> =
                        stream::iter(batch).map(|it| place(it)).buffered(REQUESTS_AT_ONCE_MAX).try_collect().await?;
                    remote.note_placed(name, &objects).await;
                    objects
                }
            };
            Ok(olds.into_iter().map(|(id, _)| id).zip(objects).collect())
        });
        let placed = BTreeMap::from_iter(placed.await?);
        if placed == to.objects {
            break;
        } else if pass == PASSES_MAX {
            return Err(Error::Failed("nothing was restored, as the grid keeps losing what it has stored".into()));
        }
        to.objects = placed;
    }
    state.transplant(&to, &old.grid, &terms.grid, terms.unix_ms);
    seal_again(remote, &terms, &mut state).await?;

    let bytes = cbor::encode(&state);
    for (index, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
        remote.step(RestoreStep::Piece { key, index, bytes: bytes.slice_ref(piece) }).await?;
    }
    // The leader fills in the settings and the stamp.
    let (digest, taken_unix_ms, settings, by) = (Digest::of(&bytes), old.unix_ms, Default::default(), Stamp::default());
    remote.step(RestoreStep::Finish { key, point: point.name, digest, taken_unix_ms, settings, by }).await?;
    Ok(restored)
}

async fn for_each<T>(
    items: &[Item],
    segment_of: impl Fn(&Item) -> Option<SegmentId>,
    work: impl AsyncFn(&Item) -> Result<T>,
) -> Result<Vec<T>> {
    in_batches(items, segment_of, async |batch| {
        stream::iter(batch).map(|it| work(it)).buffer_unordered(REQUESTS_AT_ONCE_MAX).try_collect().await
    })
    .await
}

/// The program of 0.7.0 could back up a grid of version 3, and did not know its stored counts. Results can give them again.
async fn left_out_counts(store: &impl Store, state: &State) -> Result<Vec<Digest>> {
    let mut left_out = Vec::new();
    let counts = state.objects().filter(|(owner, _)| matches!(owner, Owner::Counts { .. }));
    for (_, object) in counts.filter(|_| state.rules() == Rules::V3) {
        if !store.has(&object_file(object.digest)).await? {
            left_out.push(object.digest);
        }
    }
    Ok(left_out)
}

/// Brings every file into the state, and gives the manifests that the backup did without.
async fn unseal(store: &impl Store, point: &Point, state: &mut State) -> Result<Vec<String>> {
    let mut lost = Vec::new();
    while let Some(manifest) = { state.input().manifests().next().cloned() } {
        if point.lost.contains(&manifest.stored.object.digest) {
            change_sealing(state, Sealing::GiveUp(manifest.id))?;
            lost.push(manifest.to_string());
        } else {
            state.unseal(&manifest, read_manifest(store, &manifest).await?);
        }
    }
    Ok(lost)
}

/// The voters have no room for all files of a large grid.
async fn seal_again(remote: &impl Remote, terms: &Terms, state: &mut State) -> Result<()> {
    let (whole, mut files) = (state.clone(), state.input().unsealed_files());
    for draft in whole.input().drafts(i64::MAX, whole.position(), whole.position()) {
        if files <= terms.unsealed_files_max {
            break;
        }
        let sealed = state.input().contents_of(&draft);
        let bytes = sealed.to_bytes();
        let chunks = bytes.chunks(MANIFEST_CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)).collect();
        let boxes = takers(&terms.grid, Some(draft.segment), state.position());
        let object = remote.place(&terms.grid, &boxes, &Placing { kind: Kind::Copies, chunks }).await?;
        change_sealing(state, Sealing::Seal(draft, Stored { object, digest: Digest::of(&bytes) }))?;
        files = files.saturating_sub(sealed.file_count());
    }
    Ok(())
}

fn change_sealing(state: &mut State, change: Sealing) -> Result<()> {
    state.apply(Command::Sealing(change).into()).map(drop).map_err(|refusal| Error::Failed(refusal.to_string()))
}

fn kind_of(state: &State, owner: &Owner) -> Kind {
    let input = |table: &str, window| Kind::Input {
        definition: state.input().table(table).map(|it| it.definition).unwrap_or_default(),
        window,
    };
    match owner {
        Owner::File { table, window, .. } => input(table, *window),
        Owner::Lookup { table, .. } => input(table, Window { start_unix_s: 0 }),
        Owner::Volume { .. } => Kind::Volume,
        Owner::Output { .. } | Owner::Counts { .. } | Owner::Manifest { .. } => Kind::Copies,
    }
}

/// The boxes to ask, best first. Input goes to the segment of its old number if there is one, and all else is dealt out.
fn takers(grid: &Grid, home: Option<SegmentId>, turn: u64) -> Vec<NodeId> {
    let (segments, mut boxes) = (grid.segments(), grid.nodes().collect_vec());
    let home = home.map(|it| if segments.contains(&it) { it } else { segments[usize::from(it.0) % segments.len()] });
    boxes.sort_by_key(|&it| home.is_some() && grid.segment_of(it) != home);
    let near = home.map_or(boxes.len(), |it| grid.nodes_on(it).count());
    boxes[..near].rotate_left(turn as usize % near);
    boxes
}

fn orphans(state: &State, to: &Transplant, old: &Grid, new: &Grid) -> Vec<(String, String, String)> {
    let boxes = state.input().sources_of_boxes().filter_map(|(table, &Source { node, .. })| Some((table, node?)));
    let left = boxes.dedup().filter(|(_, node)| !new.members.contains_key(&to.node(*node)));
    left.map(|(table, node)| (table.to_owned(), old.name(node), new.name(to.node(node)))).collect()
}
