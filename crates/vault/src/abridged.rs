//! A multicast of input leaves out the names that the cell has heard from this box before.
//!
//! The box and each receiver keep a [`Roster`] of those names, in memory only. Receivers restore the chunks before they do
//! anything else, so nothing that is stored depends on it. One that is out of step is sent its pack, and the roster starts again.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};
use xorcast_model::engine::{Engine, Roster};
use xorcast_model::{NodeId, Object};
use xorcast_net::{Incarnation, Urgency};

use crate::Vault;
use crate::put::Content;

/// Meters that have gone are forgotten this often.
const AGE_MAX: Duration = Duration::from_secs(4 * 3600);
/// Each receiver that may have missed a multicast may cost a pack of its own next time.
const SILENT_SHARE_MAX: usize = 4;
/// On a faster link, objects that went one after another would wait longer for disks than they save in air.
const TURN_BITS_PER_SECOND_MAX: u64 = 50_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    roster: u64,
    /// How many objects it has taken in.
    objects: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Abridged {
    from: Step,
    bytes: Bytes,
}

struct Kept {
    roster: Box<dyn Roster>,
    step: Step,
}

struct Own {
    kept: Kept,
    /// Those who were sent the last object.
    receivers: BTreeMap<NodeId, Option<Incarnation>>,
    began: Instant,
}

#[derive(Default)]
pub struct Rosters {
    engine: OnceLock<Arc<dyn Engine>>,
    /// Locked while an abridged object is on its way, since receivers need them in order.
    own: Arc<tokio::sync::Mutex<Option<Own>>>,
    /// Cloned by each put without a deadline that has the lock, or waits for it.
    backlog: Arc<()>,
    by_origin: Mutex<BTreeMap<NodeId, Kept>>,
}

impl Rosters {
    fn start(&self, roster: u64) -> Option<Kept> {
        Some(Kept { roster: self.engine.get()?.roster()?, step: Step { roster, objects: 0 } })
    }

    /// `None` if this box is out of step. It blocks.
    pub fn restore(&self, origin: NodeId, Abridged { from, bytes }: Abridged) -> Option<Vec<Bytes>> {
        let known = self.by_origin.lock().remove(&origin).filter(|known| known.step == from);
        let mut kept = if from.objects == 0 { self.start(from.roster) } else { known }?;
        let chunks =
            kept.roster.restore(&bytes).inspect_err(|error| tracing::warn!(?origin, %error, "cannot restore")).ok()?;
        kept.step.objects += 1;
        self.by_origin.lock().insert(origin, kept);
        Some(chunks)
    }
}

/// One put's hold on this box's roster. Unless it [ends](Self::end) well, the roster starts again.
pub struct Turn {
    place: OwnedMutexGuard<Option<Own>>,
    own: Own,
    _backlog: Option<Arc<()>>,
    /// Until it is multicast.
    pub abridged: Option<Abridged>,
    pub is_anyone_out_of_step: bool,
}

impl Turn {
    pub fn end(mut self, object: &Object) {
        let is_silent = |node: &&NodeId| object.placement.keepers.iter().all(|keeper| keeper.node != **node);
        let are_most_heard =
            self.own.receivers.keys().filter(is_silent).count() * SILENT_SHARE_MAX <= self.own.receivers.len();
        *self.place = (self.abridged.is_none() && !self.is_anyone_out_of_step && are_most_heard).then_some(self.own);
    }
}

impl Vault {
    /// Without this, input is multicast whole.
    pub fn abridge_with(&self, engine: Arc<dyn Engine>) {
        _ = self.0.rosters.engine.set(engine);
    }

    /// An object that overtook the last would go whole, so a backlog would feed itself. They share the air either way, so
    /// waiting costs nothing, unless the last is stuck or yields to other traffic.
    fn patience_for_turn(&self, content: &Content, is_backlog: bool) -> Duration {
        let is_thin = self.has_share_under(TURN_BITS_PER_SECOND_MAX);
        let may_wait = is_thin && (is_backlog || Arc::strong_count(&self.0.rosters.backlog) == 1);
        let bytes = self.0.sending_bytes.load(Relaxed) + content.manifest.bytes();
        if may_wait { self.queueing_time_max(bytes) } else { Duration::ZERO }
    }

    /// For a multicast to those of `targets` that are near.
    pub(crate) async fn abridge(&self, content: &Arc<Content>, definition: String, targets: &[NodeId]) -> Option<Turn> {
        let (link, is_near) = (&self.0.link, self.is_near());
        // Most would be sent their packs.
        if self.lacks_multicast(targets) {
            return None;
        }
        let backlog = (Urgency::current() == Urgency::Background).then(|| self.0.rosters.backlog.clone());
        let patience = self.patience_for_turn(content, backlog.is_some());
        let mut place = timeout(patience, self.0.rosters.own.clone().lock_owned()).await.ok()?;
        let receivers = targets.iter().filter(|&&node| node != link.id() && is_near(node));
        let receivers = BTreeMap::from_iter(receivers.map(|&node| (node, link.incarnation(node))));
        let is_known = |own: &Own| receivers.iter().all(|(node, run)| own.receivers.get(node) == Some(run));
        let mut own = match place.take().filter(|own| is_known(own) && own.began.elapsed() < AGE_MAX) {
            Some(own) => own,
            None => {
                Own { kept: self.0.rosters.start(self.random())?, receivers: receivers.clone(), began: Instant::now() }
            }
        };
        let content = content.clone();
        let abridge = move || (own.kept.roster.abridge(&definition, &content.chunks), own);
        let (bytes, mut own) = self.0.cpu.brief(abridge).await;
        let Some(bytes) = bytes else {
            *place = Some(own);
            return None;
        };
        let abridged = Some(Abridged { from: own.kept.step, bytes });
        own.kept.step.objects += 1;
        Some(Turn { place, own: Own { receivers, ..own }, _backlog: backlog, abridged, is_anyone_out_of_step: false })
    }
}
