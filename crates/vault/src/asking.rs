//! Asks keepers which of their packs they lack. A segment gets one question, since its boxes keep the same objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use xorcast_model::{Cpu, Keeper, NodeId, ObjectId, SegmentId, wire};
use xorcast_net::{CallError, Class, Link, Service};

use crate::confirm::{HEALTH_INTERVAL, Look};
use crate::keeper::reply;
use crate::shelf::Shelf;
use crate::{AUDIT, Vault};

/// A question and its answer may be as long as each other, and get half of the air.
const AIRTIMES_TO_ASK: u32 = 4;
/// So that a keeper with many packs, or a slow disk, shows that it is getting on.
const OBJECTS_PER_QUESTION_MAX: usize = 1024;
/// For so few, a relay would cost more time than it saves air.
const UNRELAYED_PACKS_MAX: usize = 256;
const HEADERS_PER_TURN: usize = 16;

/// IDs are random, so bytes are shorter on the wire than a varint.
type WireId = [u8; 8];
/// With a shard's number.
type Pack = (WireId, u8);
type Question = Vec<(WireId, BTreeSet<Keeper>)>;
type Replies = BoxStream<'static, (NodeId, Result<Bytes, CallError>)>;

/// Whether a keeper has its packs of each of some objects. `None` if it has not said.
pub type Answer = (NodeId, Option<Vec<(ObjectId, bool)>>);

/// What all questions of one call share.
struct Inquiry {
    look: Look,
    class: Class,
    wait: Duration,
    /// Questions that are asked at once share the air, and so end together.
    objects_at_once: usize,
    /// A thin link is not shared evenly, so a box is not silent while the answers of others still come.
    last_answer: Mutex<Instant>,
    silent: Mutex<BTreeSet<NodeId>>,
}

fn id_of(pack: Pack) -> ObjectId {
    ObjectId(u64::from_le_bytes(pack.0))
}

fn packs_on(node: NodeId, question: &Question) -> impl Iterator<Item = Pack> {
    let own = move |keeper: &&Keeper| keeper.node == node;
    question.iter().flat_map(move |(id, keepers)| keepers.iter().filter(own).map(|keeper| (*id, keeper.shard)))
}

/// Sends the boxes of one segment a question about so many packs.
pub fn ask_about(
    link: &Link,
    packs: usize,
    boxes: &[NodeId],
    service: Service,
    class: Class,
    request: Bytes,
) -> Replies {
    match packs <= UNRELAYED_PACKS_MAX {
        true => link.multicall(boxes, service, class, request),
        false => link.multicall_by_segment(boxes, service, class, request),
    }
}

pub fn serve(link: &Link, shelf: &Arc<Shelf>, cpu: &Cpu) {
    let (me, shelf, cpu) = (link.id(), shelf.clone(), cpu.clone());
    link.serve(AUDIT, move |_, request| {
        let answer = |(question, look)| lacking(shelf.clone(), cpu.clone(), packs_on(me, &question).collect(), look);
        let answer = OptionFuture::from(wire::decode_compressed(&request).ok().map(answer));
        answer.map(|lacking| lacking.as_ref().map(wire::encode).unwrap_or_default())
    });
}

/// Those of `packs` that are not here with a sound header and length, and without known damage.
async fn lacking(shelf: Arc<Shelf>, cpu: Cpu, mut packs: Vec<Pack>, look: Look) -> Vec<Pack> {
    packs.retain(|&pack| look == Look::Disk || shelf.known_shard(id_of(pack)) != Some(pack.1));
    let (present, mut lacking): (Vec<_>, Vec<_>) = packs.into_iter().partition(|&pack| shelf.has(id_of(pack)));
    // Behind a job's heavy work, a sound box would seem silent.
    for turn in present.chunks(HEADERS_PER_TURN) {
        let (shelf, mut turn) = (shelf.clone(), turn.to_vec());
        let read = move || {
            turn.retain(|&pack| {
                shelf.read_index(id_of(pack)).is_none() || shelf.known_shard(id_of(pack)) != Some(pack.1)
            });
            turn
        };
        lacking.extend(cpu.brief(read).await);
    }
    lacking
}

impl Vault {
    /// A keeper of many packs answers in several parts. It is given up once it is down, or nobody has answered for `wait`.
    pub(crate) fn ask_keepers(
        &self,
        packs: impl IntoIterator<Item = (ObjectId, Keeper)>,
        look: Look,
        class: Class,
        wait: Duration,
    ) -> BoxStream<'_, Answer> {
        let (grid, mut by_segment) = (self.0.link.grid(), BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new());
        for (id, keeper) in packs {
            let objects = by_segment.entry(grid.segment_of(keeper.node)).or_default();
            objects.entry(id.0.to_le_bytes()).or_default().insert(keeper);
        }
        let objects_at_once = by_segment.values().map(|it| it.len().min(OBJECTS_PER_QUESTION_MAX)).sum();
        let (last_answer, silent) = (Mutex::new(Instant::now()), Mutex::default());
        let inquiry = Arc::new(Inquiry { look, class, wait, objects_at_once, last_answer, silent });
        let ask = |(segment, objects): (_, BTreeMap<_, _>)| {
            let (questions, inquiry) = (objects.into_iter().chunks(OBJECTS_PER_QUESTION_MAX), inquiry.clone());
            stream::iter(questions.into_iter().map(Vec::from_iter).collect_vec())
                .flat_map(move |question| self.ask_segment(segment, question, inquiry.clone()))
        };
        stream::select_all(by_segment.into_iter().map(ask)).boxed()
    }

    fn ask_segment(
        &self,
        segment: Option<SegmentId>,
        question: Question,
        inquiry: Arc<Inquiry>,
    ) -> BoxStream<'_, Answer> {
        let link = &self.0.link;
        let keepers = || question.iter().flat_map(|(_, keepers)| keepers).map(|keeper| keeper.node);
        let awaited = &BTreeSet::from_iter(keepers()) - &*inquiry.silent.lock();
        let asked = Vec::from_iter(awaited.iter().copied().filter(|&node| link.is_up(node)));
        let (packs, request) = (keepers().count(), wire::encode_compressed(&(&question, inquiry.look)));
        let replies = ask_about(link, packs, &asked, AUDIT, inquiry.class, request);
        let bytes = ((packs + inquiry.objects_at_once) * size_of::<Pack>()) as u64;
        let wait = inquiry.wait + AIRTIMES_TO_ASK * self.airtime(bytes).max(link.airtime(segment, bytes));
        let (began, shared) = (Instant::now(), Arc::new((question, asked, inquiry)));
        let next = move |(mut replies, mut awaited): (Replies, BTreeSet<NodeId>)| {
            let shared = shared.clone();
            async move {
                let (question, asked, inquiry) = &*shared;
                let (node, lacking) = loop {
                    let has_waited = began.max(*inquiry.last_answer.lock()).elapsed() >= wait;
                    if has_waited || !asked.iter().any(|node| awaited.contains(node) && link.is_up(*node)) {
                        break (*awaited.first()?, None);
                    }
                    if let Ok(Some((node, answer))) = timeout(HEALTH_INTERVAL, replies.next()).await {
                        break (node, reply::<BTreeSet<Pack>>(answer).ok());
                    }
                };
                awaited.remove(&node);
                match lacking {
                    Some(_) => *inquiry.last_answer.lock() = Instant::now(),
                    None => _ = inquiry.silent.lock().insert(node),
                }
                let words =
                    lacking.map(|it| packs_on(node, question).map(|own| (id_of(own), !it.contains(&own))).collect());
                Some(((node, words), (replies, awaited)))
            }
        };
        stream::unfold((replies, awaited), next).boxed()
    }
}
