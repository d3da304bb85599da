//! A warning always has an owner. Every box keeps on its disk what the log may lack of the board: what its island has found,
//! and what a history knew that a forced recovery has ended. It hands that to whichever box judges, until the log has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Leadership, Position, WARNINGS, was_recovered_between};
use xorcast_log::record::{self, Content};
use xorcast_model::{Digest, cbor};
use xorcast_net::Class;
use xorcast_warn::Board;

use super::watch::LOOK_INTERVAL;
use crate::Node;
use crate::services::KEPT_WARNINGS;

const FILE: &str = "live/warnings";
const TRANSFER_WAIT_MAX: Duration = Duration::from_secs(20);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);
/// A box that judges an island may have begun anew unnoticed.
const REMINDER_INTERVAL: Duration = Duration::from_secs(60);
/// A new leader settles, and a box tries again, in less. One whose board finds no room must not stop every backup.
const HAND_IN_WAIT_MAX: Duration = Duration::from_secs(30);
const BOARDS_AT_ONCE: usize = 16;
const MERGED_REMEMBERED_MAX: usize = 4_096;

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Call {
    /// From an island's first box.
    #[n(0)]
    Keep(#[cbor(n(0), with = "cbor::shared")] Bytes),
    /// All boxes of an island have the same, so only one is asked to send it.
    #[n(1)]
    Offer(#[n(0)] Digest),
    #[n(2)]
    HandIn(#[cbor(n(0), with = "cbor::shared")] Bytes),
    /// From the leader, with the log's position: whether the box has anything left to hand in.
    #[n(3)]
    Owes(#[n(0)] Position),
}

#[derive(Encode, Decode)]
#[cbor(index_only)]
enum Answer {
    #[n(0)]
    Later,
    #[n(1)]
    Send,
    /// By an island, so the box must go on keeping it.
    #[n(2)]
    Merged,
    #[n(3)]
    Logged,
    #[n(4)]
    Owing,
}

/// This box's copy, as a sealed board.
#[derive(Default)]
pub(super) struct Kept {
    sealed: watch::Sender<Option<Bytes>>,
    merging: Mutex<()>,
    /// The boards of all histories before this position's are merged in.
    saved_before: AtomicU64,
}

/// The boards that are handed to the box that judges.
#[derive(Default)]
pub(super) struct Inbox {
    invited: BTreeMap<Digest, Instant>,
    arrived: BTreeMap<Digest, Bytes>,
    merged: BTreeSet<Digest>,
}

impl Kept {
    pub fn sealed(&self) -> Option<Bytes> {
        self.sealed.borrow().clone()
    }

    pub async fn merge(&self, node: &Node, other: Bytes) {
        self.merge_and(node, Some(other), |_| ()).await;
    }

    async fn merge_and(&self, node: &Node, other: Option<Bytes>, then: fn(&mut Board)) {
        let (_turn, own) = (self.merging.lock().await, self.sealed());
        let merge = move || {
            let mut board = Board::open(other.as_deref());
            board.merge(Board::open(own.as_deref()));
            then(&mut board);
            (!board.levels.is_empty()).then(|| Bytes::from(board.seal())).filter(|it| Some(it) != own.as_ref())
        };
        if let Some(sealed) = node.cpu.brief(merge).await {
            self.sealed.send_replace(Some(sealed));
        }
    }
}

impl Inbox {
    pub fn take(&mut self) -> BTreeMap<Digest, Bytes> {
        std::mem::take(&mut self.arrived)
    }

    pub fn note_merged(&mut self, digests: Vec<Digest>) {
        if self.merged.len() > MERGED_REMEMBERED_MAX {
            self.merged.clear();
        }
        self.invited.retain(|it, _| !digests.contains(it));
        self.merged.extend(digests);
    }

    fn answer(&mut self, digest: Digest, is_leaders: bool) -> Answer {
        self.invited.retain(|_, at| at.elapsed() < RETRY_DELAY_MAX);
        if self.merged.contains(&digest) {
            if is_leaders { Answer::Logged } else { Answer::Merged }
        } else if self.invited.len() < BOARDS_AT_ONCE && !self.invited.contains_key(&digest) {
            self.invited.insert(digest, Instant::now());
            Answer::Send
        } else {
            Answer::Later
        }
    }
}

pub(super) fn start(node: &Node) {
    let own = node.clone();
    node.link.serve(KEPT_WARNINGS, move |_, request| {
        let node = own.clone();
        async move {
            let answer = match (cbor::decode(&request), node.watches.present()) {
                (Ok(Call::Offer(digest)), Some(watch)) => watch.inbox.lock().answer(digest, watch.is_leaders),
                (Ok(Call::HandIn(sealed)), Some(watch)) => {
                    let arrived = &mut watch.inbox.lock().arrived;
                    arrived.extend((arrived.len() < BOARDS_AT_ONCE).then(|| (Digest::of(&sealed), sealed)));
                    Answer::Later
                }
                (Ok(Call::Keep(sealed)), watch) => {
                    drop(watch);
                    node.watches.kept.merge(&node, sealed).await;
                    Answer::Later
                }
                (Ok(Call::Owes(position)), _) if owes(&node, position) => Answer::Owing,
                _ => Answer::Later,
            };
            cbor::encode(&answer)
        }
    });
    let own = node.clone();
    node.spawn(async move {
        tokio::join!(biased; save_lost_histories(&own), store(&own), hand_in(&own));
    });
}

/// For as long as this box judges an island. A box that misses it is handed it by the others, if it comes to judge.
pub(super) async fn spread(node: &Node) {
    let mut news = node.watches.kept.sealed.subscribe();
    loop {
        let sealed = news.borrow_and_update().clone();
        if let Some(sealed) = sealed {
            let others = node.live.boxes_in_reach().into_iter().filter(|&it| it != node.link.id());
            let (boxes, call) = (Vec::from_iter(others), Call::Keep(sealed));
            let replies = node.link.multicall_by_segment(&boxes, KEPT_WARNINGS, Class::Plain, cbor::encode(&call));
            _ = timeout(TRANSFER_WAIT_MAX, replies.count()).await;
        }
        _ = news.changed().await;
    }
}

/// Returns once the log has what the boxes in reach have kept, after a cut or a forced recovery.
pub(crate) async fn until_handed_in(node: &Node, lead: &Leadership) {
    let (call, mut boxes) = (Call::Owes(lead.state(|it| it.position())), Vec::from_iter(node.link.grid().nodes()));
    let wait = async {
        while !boxes.is_empty() {
            boxes.retain(|&it| node.link.is_up(it));
            let replies = node.link.multicall_by_segment(&boxes, KEPT_WARNINGS, Class::Plain, cbor::encode(&call));
            let replies: Vec<_> =
                replies.take_until(sleep(RETRY_DELAY_MAX.mul_f64(node.link.slowness()))).collect().await;
            let is_owing = |reply: &Bytes| matches!(cbor::decode(reply), Ok(Answer::Owing));
            boxes = replies.into_iter().filter(|it| it.1.as_ref().is_ok_and(is_owing)).map(|it| it.0).collect();
            if !boxes.is_empty() {
                sleep(LOOK_INTERVAL).await;
            }
        }
    };
    if timeout(HAND_IN_WAIT_MAX.mul_f64(node.link.slowness()), wait).await.is_err() {
        tracing::warn!(?boxes, "a backup lacks the warnings that these boxes have yet to hand in");
    }
}

/// A box that has yet to hear of a forced recovery has the lost history's board only in its briefing.
fn owes(node: &Node, position: Position) -> bool {
    let kept = &node.watches.kept;
    let saved_before = kept.saved_before.load(Ordering::Acquire);
    let has_board = node.live.briefing().settings.contains_key(WARNINGS);
    was_recovered_between(saved_before, if has_board { position } else { node.live.briefed_at() })
        || kept.sealed().is_some()
}

async fn save_lost_histories(node: &Node) {
    loop {
        node.watches.kept.saved_before.store(node.live.briefed_at(), Ordering::Release);
        let board = node.live.until_history_is_lost().await.settings.get(WARNINGS).map(|it| it.value.clone().into());
        node.watches.kept.merge_and(node, board, Board::orphan).await;
    }
}

/// Nothing waits for the disk. A copy that is damaged is done without, as the island's other boxes have one too.
async fn store(node: &Node) {
    let (disk, kept) = (&*node.live.disk, &node.watches.kept);
    let mut news = kept.sealed.subscribe();
    if let Ok(Content::Cbor(sealed)) = record::read_whole(disk, FILE).await {
        kept.merge(node, sealed).await;
    }
    while news.changed().await.is_ok() {
        let sealed = news.borrow_and_update().clone();
        let outcome = match sealed {
            Some(sealed) => disk.put(FILE, record::frame(sealed)).await,
            None => disk.remove(FILE).await,
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "after a restart, this box may lack warnings that the log does not have");
        }
    }
}

async fn hand_in(node: &Node) {
    let (kept, mut delay) = (&node.watches.kept, LOOK_INTERVAL);
    let judge = || (node.live.coordinator(), node.link.incarnation(node.live.coordinator()), node.live.is_on_island());
    let call = async |to, call: Call| {
        let reply = node.link.call(to, KEPT_WARNINGS, Class::Plain, cbor::encode(&call));
        cbor::decode(&timeout(TRANSFER_WAIT_MAX.mul_f64(node.link.slowness()), reply).await.ok()?.ok()?).ok()
    };
    loop {
        _ = kept.sealed.subscribe().wait_for(Option::is_some).await.map(drop);
        let (Some(sealed), asked) = (kept.sealed(), judge()) else { continue };
        let pause = match call(asked.0, Call::Offer(Digest::of(&sealed))).await {
            Some(Answer::Logged) => {
                kept.sealed.send_if_modified(|it| it.take_if(|it| *it == sealed).is_some());
                delay = LOOK_INTERVAL;
                continue;
            }
            Some(Answer::Send) => {
                call(asked.0, Call::HandIn(sealed)).await;
                delay
            }
            Some(Answer::Merged) => REMINDER_INTERVAL,
            Some(Answer::Later | Answer::Owing) | None => delay,
        };
        let end = Instant::now() + pause;
        while Instant::now() < end && judge() == asked {
            sleep(LOOK_INTERVAL / 2).await;
        }
        delay = if judge() == asked { RETRY_DELAY_MAX.min(delay * 2) } else { LOOK_INTERVAL };
    }
}
