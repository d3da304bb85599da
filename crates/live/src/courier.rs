//! Gets the briefing to every box. It goes down a tree of segments, and one multicast spreads it on each. So the leader
//! sends it once, however large the grid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use minicbor::{Decode, Encode};
use tokio::time::{sleep, timeout};
use xorcast_catalog::{RECEIVERS, was_recovered_between};
use xorcast_model::{Digest, NodeId, cbor};
use xorcast_net::{Class, Service};

use crate::Live;
use crate::briefing::{Briefing, Sealed, Stamp};
use crate::calls::Request;

const BRANCHES: usize = 8;
/// How long a question waits for news, after which its asker may choose another box.
const WAIT_MAX: Duration = Duration::from_secs(20);
const TRANSFER_WAIT_MAX: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(1);
const BRIEFING_WAIT_MAX: Duration = Duration::from_secs(5);

/// Is answered once the box has a better one.
#[derive(Encode, Decode)]
struct Better(#[n(0)] Stamp);

#[derive(Encode, Decode)]
struct WhichStamp;

/// The reply names the objects of lookup tables that the box lacks.
#[derive(Encode, Decode)]
struct Keep(#[n(0)] Sealed);

#[derive(Encode, Decode)]
struct KeepLookup {
    #[n(0)]
    digest: Digest,
    #[cbor(n(1), with = "cbor::shared")]
    record: Bytes,
}

impl Request for Better {
    const SERVICE: Service = Service(101);
    type Reply = Sealed;
}

impl Request for WhichStamp {
    const SERVICE: Service = Service(102);
    type Reply = Stamp;
}

impl Request for Keep {
    const SERVICE: Service = Service(103);
    type Reply = BTreeSet<Digest>;
}

impl Request for KeepLookup {
    const SERVICE: Service = Service(104);
    const CLASS: Class = Class::Repair;
    type Reply = ();
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, Better(known)| {
        _ = timeout(WAIT_MAX, live.briefing.subscribe().wait_for(|held| held.sealed.stamp > known)).await.map(drop);
        live.sealed_for(known.edition)
    });
    live.serve(async |live: Live, WhichStamp| live.stamp());
    live.serve(async |live: Live, Keep(sealed)| {
        live.adopt(sealed, async |_| ()).await;
        live.sort_out_lookups().await
    });
    live.serve(async |live: Live, KeepLookup { digest, record }| live.keep_lookup(digest, record).await);
}

pub(crate) async fn run(live: &Live) {
    tokio::join!(biased; live.follow(), live.spread(), live.survey_island());
}

impl Live {
    /// Returns once every box in reach could go on with the present schedules on an island, or after a few seconds.
    pub async fn until_all_are_briefed(&self) {
        let wait = async {
            let mut schedules = self.catalog.ranked_schedules(self.catalog.deadline()).await.ok()?;
            schedules.sort_by_key(|it| !Briefing::covers(it));
            let receivers = self.catalog.setting(RECEIVERS.into(), self.catalog.deadline()).await.ok()?;
            let is_behind =
                |it: &Briefing| it.all_schedules() != schedules || it.settings.get(RECEIVERS) != receivers.as_ref();
            while !schedules.is_empty() && is_behind(&self.briefing()) {
                sleep(LOOK_INTERVAL / 20).await;
            }
            let (edition, mut boxes) = (self.stamp().edition, Vec::from_iter(self.link.grid().nodes()));
            loop {
                boxes.retain(|&it| self.link.is_up(it));
                let stamps: BTreeMap<_, _> = self.ask_all(&boxes, &WhichStamp, SURVEY_WAIT_MAX).collect().await;
                boxes.retain(|it| stamps.get(it).is_some_and(|stamp| stamp.edition < edition));
                if boxes.is_empty() {
                    return Some(());
                }
                sleep(LOOK_INTERVAL / 5).await;
            }
        };
        _ = timeout(BRIEFING_WAIT_MAX, wait).await;
    }

    /// Where the log was when this box's briefing was written.
    pub fn briefed_at(&self) -> xorcast_catalog::Position {
        self.stamp().edition.0
    }

    /// Gives the last briefing of a history that a forced recovery has ended, when the next one's takes its place.
    pub async fn until_history_is_lost(&self) -> Arc<Briefing> {
        let mut news = self.briefing.subscribe();
        loop {
            let before = news.borrow_and_update().clone();
            _ = news.changed().await;
            if was_recovered_between(before.sealed.stamp.edition.0, self.stamp().edition.0) {
                return before.briefing;
            }
        }
    }

    /// Those of this box's island, if it is on one.
    pub fn boxes_in_reach(&self) -> Vec<NodeId> {
        self.link.grid().nodes().filter(|&it| self.is_in_reach(it)).collect()
    }

    async fn follow(&self) {
        let mut trusts_parent = true;
        loop {
            let Some(above) = self.box_above(trusts_parent) else {
                self.until(|| self.box_above(trusts_parent).is_some()).await;
                continue;
            };
            let (before, mut leader) = (self.stamp(), self.catalog.leader());
            tokio::select! { biased;
                () = self.fetch_from(above) => {}
                _ = leader.changed() => continue,
            }
            // While there are schedules, the leader confirms the briefing more often than a question lasts.
            trusts_parent = self.stamp() != before || self.briefing().schedules.is_empty();
            if self.stamp() == before {
                sleep(LOOK_INTERVAL).await;
            }
        }
    }

    /// Only scribes have one. A segment that is set apart asks the leader too, or it would never hear of a new alert.
    fn box_above(&self, trusts_parent: bool) -> Option<NodeId> {
        let leader = *self.catalog.leader().borrow();
        let top =
            Some(leader.unwrap_or_else(|| self.first_box())).filter(|&it| it != self.link.id() && self.is_scribe())?;
        let mut scribes = Vec::from_iter(self.scribes());
        scribes.sort_by_key(|&(segment, _)| Some(segment) != self.link.grid().segment_of(top));
        let place = scribes.iter().position(|&(_, it)| it == self.link.id()).filter(|&it| it > 0 && trusts_parent);
        Some(place.map_or(top, |place| scribes[(place - 1) / BRANCHES].1))
    }

    async fn fetch_from(&self, node: NodeId) {
        let (question, wait) = (Better(self.stamp()), WAIT_MAX + TRANSFER_WAIT_MAX.mul_f64(self.link.slowness()));
        if let Ok(Some(sealed)) = timeout(wait, self.call(node, &question)).await {
            // If the segment is cut off meanwhile, the last edition is of more use than one without its lookup tables.
            let prepare = async |briefing: &Briefing| {
                if !self.fetch_lookups(briefing).await {
                    sleep(TRANSFER_WAIT_MAX).await;
                }
            };
            tokio::select! { biased;
                () = self.adopt(sealed, prepare) => {}
                () = self.until_adrift(), if !self.is_adrift() => {}
                () = sleep(TRANSFER_WAIT_MAX), if self.is_apart() => {}
            }
        }
    }

    /// A scribe sees to it that each of its neighbours has the edition, after a restart too.
    async fn spread(&self) {
        let (mut told, mut news) = (BTreeMap::new(), self.briefing.subscribe());
        loop {
            self.until(|| self.is_scribe()).await;
            _ = timeout(LOOK_INTERVAL, news.changed()).await;
            let sealed = news.borrow_and_update().sealed.clone();
            if sealed.stamp == Stamp::default() || !self.is_scribe() {
                continue;
            }
            let state = |node| (self.link.incarnation(node), sealed.stamp.edition);
            let untold = self.neighbours().into_iter().map(|node| (node, state(node)));
            let mut untold = BTreeMap::from_iter(untold.filter(|(node, state)| told.get(node) != Some(state)));
            if untold.is_empty() {
                continue;
            }
            self.fetch_lookups(&self.briefing()).await;
            let nodes = Vec::from_iter(untold.keys().copied());
            let lacking: BTreeMap<_, _> = self.ask_all(&nodes, &Keep(sealed), TRANSFER_WAIT_MAX).collect().await;
            untold.retain(|node, _| lacking.contains_key(node));
            for &digest in BTreeSet::from_iter(lacking.values().flatten()) {
                let Some(record) = self.lookup_record(digest).await else { continue };
                let nodes = Vec::from_iter(lacking.iter().filter(|it| it.1.contains(&digest)).map(|it| *it.0));
                let kept = self.ask_all(&nodes, &KeepLookup { digest, record }, TRANSFER_WAIT_MAX);
                let kept: BTreeMap<_, ()> = kept.collect().await;
                untold.retain(|node, _| kept.contains_key(node) || !nodes.contains(node));
            }
            told.extend(untold);
        }
    }

    /// The best briefing on an island may be with any box.
    async fn survey_island(&self) {
        let mut interval = Duration::ZERO;
        loop {
            if !self.is_adrift() {
                self.until_adrift().await;
                interval = LOOK_INTERVAL / 2;
            }
            let mut below = if self.is_scribe() { self.neighbours() } else { Vec::new() };
            if self.first_box() == self.link.id() {
                below.extend(self.scribes().into_values());
            }
            let below = Vec::from_iter(BTreeSet::from_iter(below));
            let stamps: Vec<_> = self.ask_all(&below, &WhichStamp, SURVEY_WAIT_MAX).collect().await;
            if let Some((node, _)) = stamps.into_iter().filter(|it| it.1 > self.stamp()).max_by_key(|it| it.1) {
                self.fetch_from(node).await;
            }
            sleep(interval).await;
            interval = (interval * 2).clamp(LOOK_INTERVAL, SURVEY_INTERVAL);
        }
    }
}
