//! Results that would be too much for the coordinator's segment stay in their cells. After each increment the delegate bundles
//! them, and every member keeps a copy. A bundle is named by its content, and a lost one is reduced again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::timeout;
use xorcast_model::engine::Slots;
use xorcast_model::{Digest, NodeId, wire};
use xorcast_net::{Class, Link};
use xxhash_rust::xxh3::xxh3_64;

use crate::attempts::{Attempt, Race, delegation};
use crate::protocol::*;
use crate::worker::Shared;
use crate::worker::stage::StageState;

/// Of one that a round makes, before compression. Each round multicasts it whole.
const ROUND_BUNDLE_BYTES_MAX: usize = 4 << 20;
/// Of all that a box keeps, apart from the newest.
const KEPT_BYTES_MAX: usize = 12 << 20;
const SAMPLE_BYTES_WANTED: usize = 600;
const DELIVERY_TIME_MAX: Duration = Duration::from_secs(20);

/// Oldest first.
#[derive(Default)]
pub struct Bundles(Mutex<VecDeque<(BundleId, KeepBundle)>>);

impl Bundles {
    pub fn keep(&self, new: KeepBundle) {
        let (id, mut kept) = (BundleId::of(&new.content), self.0.lock());
        kept.retain(|(known, it)| it.key != new.key || *known != id && it.generation >= new.oldest_generation);
        while kept.iter().map(|(_, it)| it.content.len()).sum::<usize>() > KEPT_BYTES_MAX {
            kept.pop_front();
        }
        kept.push_back((id, new));
    }

    pub fn content(&self, id: BundleId) -> Outcome<Bytes> {
        let content = self.0.lock().iter().find(|it| it.0 == id).map(|it| it.1.content.clone());
        content.ok_or_else(|| Failure::of_box("the box lacks its cell's results"))
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.0.lock().retain(|(_, it)| is_live(&it.key));
    }
}

/// Asks the first of the holders, and others if it cannot.
pub async fn fetch(link: &Link, id: BundleId, holders: Vec<NodeId>) -> Option<Bytes> {
    let ask = async |Attempt { node, .. }| {
        let content = call(link, node, Class::Output, &FetchBundle(id)).await?;
        if BundleId::of(&content) == id { Ok(content) } else { Err(Failure::of_box("a bundle fails its digest")) }
    };
    let finish = Race::in_turn(link, vec![holders.into()], false).run(|attempt, _| ask(attempt)).await;
    Some(finish.ok()?.done.pop()??.1)
}

/// What each share's results were before the increment. A share whose results cannot be had is told to reduce all its slots.
pub async fn recall(stage: &StageState, order: &mut UpdateCell) -> Vec<SlotResults> {
    let (link, mut opened) = (&stage.env.link, BTreeMap::new());
    let named = order.shares.iter().flat_map(|share| &share.results).flat_map(|it| &it.bundled);
    for id in BTreeSet::from_iter(named.map(|it| it.bundle)) {
        let content = match stage.caches.bundles.content(id) {
            Ok(content) => Some(content),
            Err(_) => fetch(link, id, delegation(link, &order.members).neighbours).await,
        };
        let open = move || wire::decode_compressed::<Bundle>(&content?).ok();
        opened.extend(stage.env.cpu.brief(open).await.map(|bundle| (id, bundle)));
    }
    let mut recall = |ShareResults { bundled, mut loose }| {
        for Bundled { bundle, token, .. } in bundled {
            for (slot, chunks) in opened.get_mut(&bundle)?.remove(&token)? {
                loose.entry(slot).or_default().extend(chunks);
            }
        }
        Some(loose)
    };
    let recall = |share: &mut ShareOrder| {
        share.results.take().and_then(&mut recall).unwrap_or_else(|| {
            share.reduce = Reduce::Touched { and: Slots::MAX };
            SlotResults::new()
        })
    };
    order.shares.iter_mut().map(recall).collect()
}

/// Puts the new results in the place of the old, and leaves in the answer only where they are.
pub async fn bundle(
    worker: &Shared,
    stage: &StageState,
    order: &UpdateCell,
    before: Vec<SlotResults>,
    answer: &mut CellUpdated,
) -> Outcome<()> {
    let (standing, link) = (stage.standing()?, &worker.env.link);
    let (mut bundle, mut places) = (Bundle::new(), Vec::new());
    for ((share, mut results), done) in order.shares.iter().zip(before).zip(&mut answer.shares) {
        let Some((_, Updated { output, .. })) = done else { continue };
        let ShareOutput::BySlot(slots) = output else { continue };
        let (token, reduced) = (share.ranges[0].first, replace_slots(&mut results, std::mem::take(slots)));
        places.push((output, token, results.len() as u8, bytes_of_slots(&results), reduced));
        bundle.insert(token, results);
    }
    let bytes: usize = places.iter().map(|place| place.3).sum();
    if standing.is_round && bytes > ROUND_BUNDLE_BYTES_MAX {
        places.into_iter().for_each(|(output, ..)| *output = ShareOutput::TooLarge);
        return Ok(());
    }
    let is_sampled = !standing.is_round;
    let seal = move || {
        let (content, chunks) =
            (wire::encode_compressed(&bundle), bundle.values().flat_map(BTreeMap::values).flatten());
        let conflicting_rows = chunks.clone().map(|chunk| chunk.conflicting_rows).sum();
        let sample = sample(chunks.filter(|_| is_sampled).map(|chunk| chunk.content.clone()).collect());
        (BundleSummary { id: BundleId::of(&content), bytes: bytes as u64, conflicting_rows, sample }, content)
    };
    let (summary, content) = stage.env.cpu.brief(seal).await;
    for (output, token, slots, bytes, reduced) in places {
        let place = Bundled { bundle: summary.id, token, slots, bytes: bytes as u32 };
        *output = ShareOutput::Bundled { place, reduced };
    }
    let (key, generation, oldest_generation) = (standing.key, standing.generation, order.terms.oldest_generation);
    let request = KeepBundle { key, generation, oldest_generation, content };
    let others = Vec::from_iter(order.members.iter().copied().filter(|&it| it != link.id() && link.is_up(it)));
    worker.spawn(timeout(DELIVERY_TIME_MAX, multicall(link, &others, Class::Output, &request).count()));
    worker.caches.bundles.keep(request);
    answer.bundle = Some(summary);
    Ok(())
}

fn sample(mut chunks: Vec<Bytes>) -> Vec<Bytes> {
    chunks.retain(|chunk| !chunk.is_empty());
    chunks.sort_by_cached_key(|chunk| xxh3_64(chunk));
    let mut bytes = 0;
    let is_wanted = |chunk: &Bytes| {
        bytes += chunk.len();
        bytes - chunk.len() < SAMPLE_BYTES_WANTED
    };
    chunks.into_iter().take_while(is_wanted).collect()
}

/// Only for as long as this box has the stage, or nothing would free it.
pub async fn receive(worker: Arc<Shared>, request: KeepBundle) -> Outcome<()> {
    let stages = worker.stages.lock();
    let has_stage = stages.values().flat_map(|stage| &stage.spec.standing).any(|it| it.key == request.key);
    has_stage.then(|| worker.caches.bundles.keep(request)).ok_or_else(|| Failure::of_box("the stage is unknown"))
}
