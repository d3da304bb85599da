//! A box of each segment, its steward, stores the segment's manifests, surveys their files and repairs them.
//!
//! The leader asks whichever box is up, and hears only summaries. A steward keeps nothing that it cannot find out again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use minicbor::{Decode, Encode};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use xorcast_catalog::{Manifest, Mended, Position, Stored};
use xorcast_model::cbor::{self, Cbor};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::Class;
use xorcast_vault::{Protection, Purpose};

use super::segment_survey::{Findings, SegmentSurvey};
use crate::services::STEWARD;
use crate::{Error, Node, Result};

const CHUNK_BYTES: usize = 64 << 10;
/// A first survey reads a day's manifests, and asks about every pack.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(120);
/// A mend begins no further object after this, so that what it has restored gets listed.
const MENDING_TIME: Duration = Duration::from_secs(15);
const RESTORES_AT_ONCE_MAX: usize = 8;
/// Another box has become the segment's steward.
const UNASKED_MAX: Duration = Duration::from_secs(30 * 60);

/// Each reply is a `Result<_, String>`.
#[derive(Encode, Decode)]
#[cbor(flat)]
enum Request {
    /// [`Stored`]
    #[n(0)]
    Store(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// `Result<Findings, Vec<Position>>`: the latter are the manifests whose heads the steward needs.
    #[n(1)]
    Survey(#[n(0)] SegmentId, #[n(1)] Order),
    /// [`Mended`]
    #[n(2)]
    Mend(#[n(0)] SegmentId, #[n(1)] Position, #[n(2)] u8),
}

#[derive(Clone, Encode, Decode)]
pub(super) struct Order {
    #[n(0)]
    pub s: u8,
    /// For how long the leader has had no answer from each box that is away.
    #[n(1)]
    pub away: BTreeMap<NodeId, Duration>,
    /// Each manifest of the segment, with a digest of its head.
    #[n(2)]
    pub manifests: BTreeMap<Position, u32>,
    #[n(3)]
    pub heads: Vec<Manifest>,
    #[n(10)]
    pub far_tables: BTreeSet<String>,
}

/// By segment. A box stands in for those that are dark.
type Surveys = parking_lot::Mutex<BTreeMap<SegmentId, (Instant, std::sync::Arc<Mutex<SegmentSurvey>>)>>;

pub(super) fn serve(node: &Node) {
    let vault = node.vault.clone();
    node.catalog.manifests().fetch_with(move |object| {
        let vault = vault.clone();
        async move { Ok(vault.fetch_all(Class::Repair, &object).await.map_err(|it| it.to_string())?.concat().into()) }
    });
    let (own, surveys) = (node.clone(), std::sync::Arc::new(Surveys::default()));
    node.link.serve(STEWARD, move |_, request| {
        let (node, surveys) = (own.clone(), surveys.clone());
        let survey_of = move |segment| {
            let surveys = &mut *surveys.lock();
            surveys.retain(|_, (asked_at, _)| asked_at.elapsed() < UNASKED_MAX);
            let (asked_at, survey) = surveys.entry(segment).or_insert_with(|| (Instant::now(), Default::default()));
            *asked_at = Instant::now();
            survey.clone()
        };
        async move {
            match cbor::decode_compressed(&request) {
                Ok(Request::Store(bytes)) => reply(store(&node, bytes.into()).await),
                Ok(Request::Survey(segment, order)) => {
                    reply(SegmentSurvey::run_to_the_end(survey_of(segment).lock_owned().await, node, order).await)
                }
                Ok(Request::Mend(segment, id, s)) => {
                    let due = survey_of(segment).lock().await.take_due(id);
                    reply(mend(&node, due, s).await)
                }
                Err(error) => reply::<()>(Err(Error::invalid(error))),
            }
        }
    });
}

fn reply<T: Cbor>(answer: Result<T>) -> Bytes {
    cbor::encode_compressed(&answer.map_err(|error| error.to_string()))
}

/// Whole copies on s + 1 boxes, of which some are on other segments.
async fn store(node: &Node, bytes: Bytes) -> Result<Stored> {
    let chunks = bytes.chunks(CHUNK_BYTES).map(|chunk| bytes.slice_ref(chunk)).collect();
    let object = node.vault.put(chunks, Purpose::Output).await?;
    Ok(Stored { object, digest: node.catalog.manifests().keep(bytes) })
}

async fn mend(node: &Node, due: Option<super::segment_survey::Due>, s: u8) -> Result<Mended> {
    let (manifest, short) = due.ok_or_else(|| Error::unavailable("the steward has yet to survey the manifest"))?;
    let (mut sealed, _hold) = (node.catalog.manifests().open(&manifest).await?, node.vault.hold_puts());
    let (mut moved, mut failure) = (BTreeMap::new(), None);
    let end = Instant::now() + MENDING_TIME;
    let restore = async |(object, far, lost)| {
        let restored = node.vault.restore_by_keeper(&object, Protection::Shards, far, s, &lost).await;
        restored.map(|restored| (object.id, restored))
    };
    let restores = Vec::from_iter(short.into_iter().map(restore));
    let mut outcomes =
        std::pin::pin!(stream::iter(restores).take_until(sleep_until(end)).buffer_unordered(RESTORES_AT_ONCE_MAX));
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok((id, restored)) => _ = moved.insert(id, restored),
            Err(error) => failure = Some(error),
        }
    }
    if let Some(error) = failure.filter(|_| moved.is_empty()) {
        return Err(error.into());
    }
    sealed.move_objects(&moved);
    let objects = moved.iter().any(|(&id, it)| it.id != id).then(|| sealed.object_ids().into_iter().collect());
    Ok(Mended { manifest: manifest.id, stored: store(node, sealed.to_bytes()).await?, objects })
}

/// The last box but one, as the last is the segment's gatherer. For a dark segment, some other box that stays the same.
fn steward_of(node: &Node, segment: SegmentId) -> NodeId {
    let (link, grid) = (&node.link, node.link.grid());
    let own = Vec::from_iter(grid.nodes_on(segment).filter(|&it| link.is_up(it)));
    let stand_in = || {
        let all = Vec::from_iter(grid.nodes());
        let from = usize::from(segment.0) * 7919 % all.len().max(1);
        all[from..].iter().chain(&all).copied().find(|&it| link.is_up(it))
    };
    own.get(own.len().saturating_sub(2)).copied().or_else(stand_in).unwrap_or(link.id())
}

async fn ask<T: Cbor>(node: &Node, segment: SegmentId, request: Request) -> Result<T> {
    let call = node.link.call(steward_of(node, segment), STEWARD, Class::Repair, cbor::encode_compressed(&request));
    let reply = timeout(ANSWER_WAIT_MAX.mul_f64(node.link.slowness()), call).await.map_err(Error::unavailable)?;
    let answer: std::result::Result<T, String> =
        cbor::decode_compressed(&reply.map_err(Error::unavailable)?).map_err(Error::unavailable)?;
    answer.map_err(Error::unavailable)
}

pub(super) async fn store_on(node: &Node, segment: SegmentId, bytes: &[u8]) -> Result<Stored> {
    ask(node, segment, Request::Store(bytes.to_vec())).await
}

pub(super) async fn survey(
    node: &Node,
    manifests: &[&Manifest],
    far_tables: &BTreeSet<String>,
    away: &BTreeMap<NodeId, Duration>,
) -> Result<Findings> {
    let (segment, s) = (manifests[0].segment(), node.least_faults_max());
    let ids = manifests.iter().map(|it| (it.id, super::segment_survey::mark_of(it))).collect();
    let mut order = Order { s, away: away.clone(), manifests: ids, heads: Vec::new(), far_tables: far_tables.clone() };
    let unknown: BTreeSet<Position> = match ask(node, segment, Request::Survey(segment, order.clone())).await? {
        Ok(findings) => return Ok(findings),
        Err(unknown) => unknown,
    };
    order.heads.extend(manifests.iter().filter(|it| unknown.contains(&it.id)).map(|&it| it.clone()));
    let findings: std::result::Result<Findings, BTreeSet<Position>> =
        ask(node, segment, Request::Survey(segment, order)).await?;
    findings.map_err(|_| Error::unavailable("the segment's steward has changed"))
}

/// Repairs the shortest of the files that the last survey found in a manifest.
pub(super) async fn mend_on(node: &Node, segment: SegmentId, manifest: Position) -> Result<Mended> {
    ask(node, segment, Request::Mend(segment, manifest, node.least_faults_max())).await
}
