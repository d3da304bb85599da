//! Hands standing stages from one coordinator to the next.
//!
//! After each round or job, the coordinator broadcasts a checkpoint to its cell. A checkpoint has the results, or
//! where they are, with the input that they reflect, so an old one is as right as a new one, and only leaves more to do.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::OnceCell;
use tokio::time::sleep;
use xorcast_model::engine::StageId;
use xorcast_model::{Digest, NodeId, wire};
use xorcast_net::{Class, Link};

use super::{Standing, StandingId};
use crate::coordinator::outline::Outlined;
use crate::protocol::*;
use crate::worker::{CHECKPOINT_BYTES_MAX, Shared};

// The last coordinator may have gone because its segment is hard to reach, and every job waits for these.
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);
/// Beyond the checkpoint's airtime.
const FETCH_WAIT_MAX: Duration = Duration::from_secs(1);

/// Each cell has its own manifest. Without the coordinator's copy, only a box that has missed it needs a stand-in, until the next round.
const MANIFEST_BYTES_MAX: usize = 400 << 10;
const RESULT_BYTES_MAX: usize = CHECKPOINT_BYTES_MAX * 5 / 6;

/// What earlier coordinators have left. It is asked for once in each term.
pub type Inheritance = OnceCell<BTreeMap<StandingId, Bequest>>;

pub struct Bequest {
    label: CheckpointLabel,
    holders: Vec<NodeId>,
    fetched: OnceCell<()>,
}

impl Shared {
    /// Tells the boxes of a stage's new history, and leaves a checkpoint with some of them.
    pub async fn hand_out(self: Arc<Self>, id: StandingId) {
        let Some(mut standing) = self.standings.known.lock().get(&id).cloned() else { return };
        let Some(history) = standing.history.clone() else { return };
        let link = &self.env.link;
        crate::coordinator::prepare::announce(link.clone(), history.clone()).await;
        let own_cell = history.cells.iter().find(|cell| cell.member(link.id()).is_some());
        let members = own_cell.or(history.cells.first()).into_iter().flat_map(|it| it.cell.members.iter().copied());
        let holders = Vec::from_iter(members.filter(|&node| node != link.id() && link.is_up(node)));
        let (key, generation) = (standing.key, standing.generation);
        let encode = move || {
            let mut history = Outlined::clone(&history);
            if history.manifests.iter().map(Bytes::len).sum::<usize>() > MANIFEST_BYTES_MAX {
                history.manifests.clear();
            }
            standing.shares.drop_loose_results(RESULT_BYTES_MAX);
            wire::encode_compressed(&(standing, history))
        };
        let content = self.env.cpu.brief(encode).await;
        if content.len() <= CHECKPOINT_BYTES_MAX {
            let label =
                CheckpointLabel { id, key, generation, digest: Digest::of(&content), bytes: content.len() as u64 };
            self.spawn(multicall(link, &holders, Class::Output, &Checkpoint { label, content }).count());
        }
    }

    /// Adopts every stage that has a checkpoint. The boxes would drop it if nobody vouched for it.
    pub async fn take_over(&self) {
        let inheritance = self.standings.inheritance.lock().clone();
        for &id in inheritance.get_or_init(|| ask_for_checkpoints(&self.env.link)).await.keys() {
            self.standing(id).await;
        }
    }

    /// The stages of a series that `standing` may know.
    pub(super) async fn standing_stages(&self, series: Digest) -> Vec<StageId> {
        let inheritance = self.standings.inheritance.lock().clone();
        let inherited = inheritance.get_or_init(|| ask_for_checkpoints(&self.env.link)).await;
        let known = self.standings.known.lock();
        inherited.keys().chain(known.keys()).filter(|id| id.0 == series).map(|id| id.1).collect()
    }

    /// What this box knows of a stage, from its own work or from an earlier coordinator's.
    pub(super) async fn standing(&self, id: StandingId) -> Option<Standing> {
        let inheritance = self.standings.inheritance.lock().clone();
        if let Some(bequest) = inheritance.get_or_init(|| ask_for_checkpoints(&self.env.link)).await.get(&id) {
            bequest.fetched.get_or_init(|| self.adopt(bequest)).await;
        }
        self.standings.known.lock().get(&id).cloned()
    }

    async fn adopt(&self, Bequest { label, holders, .. }: &Bequest) {
        let (link, request) = (&self.env.link, FetchCheckpoint(label.key));
        let airtime = link.airtime(link.grid().segment_of(link.id()), label.bytes);
        let mut patience = pin!(sleep(FETCH_WAIT_MAX.mul_f64(link.slowness()) + 4 * airtime));
        for &holder in holders.iter().filter(|&&holder| link.keeps_pace(holder)) {
            let content = tokio::select! { biased;
                           content = call(link, holder, Class::Output, &request) => content.unwrap_or_default(),
            () = &mut patience => return,
                           () = link.straggles(holder) => continue,
                       };
            let digest = label.digest;
            let open = move || (Digest::of(&content) == digest).then(|| wire::decode_compressed(&content).ok())?;
            let opened: Option<(Standing, Outlined)> = self.env.cpu.brief(open).await;
            if let Some((standing, history)) = opened {
                let history = Some(self.registry.publish(Arc::new(history)));
                self.standings.known.lock().entry(label.id).or_insert(Standing { history, ..standing });
                return;
            }
        }
    }
}

/// The newest checkpoint of each stage. A whole cell has each, so once any is found, the slowest boxes are not waited for.
async fn ask_for_checkpoints(link: &Link) -> BTreeMap<StandingId, Bequest> {
    let nodes = Vec::from_iter(link.grid().nodes().filter(|&node| link.is_up(node)));
    let answers = multicall_by_segment(link, &nodes, Class::Control, &TakeOver(link.id()))
        .take_until(sleep(ANSWER_WAIT_MAX.mul_f64(link.slowness())));
    let (mut answers, mut newest) = (pin!(answers.enumerate()), BTreeMap::new());
    while let Some((index, (node, labels))) = answers.next().await {
        for label in labels.into_iter().flatten() {
            let bequest = || Bequest { label, holders: Vec::new(), fetched: OnceCell::new() };
            let known = newest.entry(label.id).or_insert_with(bequest);
            if label.generation > known.label.generation {
                *known = bequest();
            }
            known.holders.extend((label == known.label).then_some(node));
        }
        if !newest.is_empty() && index * 4 >= nodes.len() * 3 {
            break;
        }
    }
    newest
}
