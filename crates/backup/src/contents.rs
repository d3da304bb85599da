//! Which objects a state needs.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xorcast_book::{Owner, State, is_query_id};
use xorcast_input::{Manifest, Sealed};
use xorcast_model::{Object, SegmentId};

use crate::format::{damaged, object_file};
use crate::{Content, Result, Store};

/// What is moved at once on one segment.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_OBJECTS_MAX: usize = 256;
/// Of one batch.
pub const REQUESTS_AT_ONCE_MAX: usize = 8;
/// So many batches are in memory.
const SEGMENTS_AT_ONCE_MAX: usize = 16;

pub type Item = (Owner, Object);

/// A manifest stands for its files.
pub fn items(state: &State, with_input: bool) -> Vec<Item> {
    let is_kept = |(owner, _): &Item| match owner {
        Owner::File { .. } => with_input,
        Owner::Output { job } => !is_query_id(job),
        _ => true,
    };
    // A listing that has ended may share its object with one that counts.
    let kept = state.objects().filter(is_kept).sorted_by_key(|(owner, _)| owner.has_ended());
    kept.unique_by(|(_, object)| object.id).collect()
}

/// Each segment has air of its own, so segments work side by side, each on one batch at a time.
pub async fn in_batches<T>(
    items: &[Item],
    segment_of: impl Fn(&Item) -> Option<SegmentId>,
    work: impl AsyncFn(&[&Item]) -> Result<Vec<T>>,
) -> Result<Vec<T>> {
    let by_segment = items.iter().into_group_map_by(|it| segment_of(it)).into_iter().sorted_by_key(|it| it.0);
    let work_through = async |items: Vec<&Item>| stream::iter(batches(&items)).then(|it| work(it)).try_concat().await;
    stream::iter(by_segment).map(|it| work_through(it.1)).buffer_unordered(SEGMENTS_AT_ONCE_MAX).try_concat().await
}

fn batches<'a, 'b>(items: &'a [&'b Item]) -> impl Iterator<Item = &'a [&'b Item]> {
    let (mut bytes, mut objects) = (0, 0);
    items.chunk_by(move |(_, last), (_, next)| {
        (bytes, objects) = (bytes + last.bytes, objects + 1);
        let has_room = bytes + next.bytes <= BATCH_BYTES && objects < BATCH_OBJECTS_MAX;
        if !has_room {
            (bytes, objects) = (0, 0);
        }
        has_room
    })
}

pub async fn read_manifest(store: &impl Store, Manifest { stored, .. }: &Manifest) -> Result<Sealed> {
    let bytes = Content::read(store, &stored.object).await?.chunks.concat();
    Sealed::open(stored, &bytes).map_err(|_| damaged(&object_file(stored.object.digest), "is not a list of files"))
}

pub fn describe(owner: &Owner) -> String {
    match owner {
        Owner::File { table, window, name, .. } => format!("file {name:?} of table {table:?}, window {window}"),
        Owner::Lookup { table, version } => format!("version {version} of lookup table {table:?}"),
        Owner::Output { job } => format!("the output of job {job:?}"),
        Owner::Volume { id } => format!("volume {id} of old results"),
        Owner::Counts { schedule } => format!("the highest counts of schedule {schedule:?}"),
        Owner::Manifest { name, .. } => name.clone(),
    }
}
