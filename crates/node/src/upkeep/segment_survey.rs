//! A steward's survey of the files in its segment's manifests. It outlasts leaders, and its questions stay on the segment.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use minicbor::{Decode, Encode};
use tokio::sync::{OwnedMutexGuard, oneshot};
use xorcast_catalog::{Manifest, Owner, Position};
use xorcast_model::{Digest, NodeId, Object, cbor, wire};
use xorcast_vault::{Far, Look};

use super::steward::Order;
use super::survey::{Confirmed, Extent, Shortfall, Survey};
use super::urgency::Urgency;
use crate::Node;
use crate::monitor::Redundancy;

/// The leader paces repairs, so each must be short. But each stores the manifest anew.
const MEND_AIRTIME_MAX: Duration = Duration::from_secs(2);

/// They are read, and their keepers asked, in one round trip. Each may have some thousand objects.
const MANIFESTS_AT_ONCE_MAX: usize = 16;

/// Objects to restore, each without some keepers.
pub(super) type Due = (Manifest, Short);
type Short = Vec<(Object, Option<Far>, BTreeSet<NodeId>)>;

#[derive(Default)]
pub(super) struct SegmentSurvey {
    heads: BTreeMap<Position, Manifest>,
    /// Of the manifests that have been read.
    keepers: BTreeMap<Position, BTreeSet<NodeId>>,
    confirmed: Confirmed,
    due: BTreeMap<Position, Due>,
    /// Repairs that a survey found after the leader had given it up.
    unheard: Option<Findings>,
}

#[derive(Encode, Decode)]
pub(super) struct Findings {
    /// A [`Redundancy`].
    #[cbor(n(0), with = "minicbor::bytes")]
    harm: Vec<u8>,
    #[n(1)]
    pub mends: Vec<Mend>,
    /// Manifests that could not be read, so that nothing confirms their objects.
    #[n(2)]
    pub unread: Vec<Position>,
    /// The keepers of the objects that are short of copies. 0.6.0 does not say.
    #[n(3)]
    pub needed: Option<BTreeSet<NodeId>>,
}

#[derive(Encode, Decode)]
pub(super) struct Mend {
    #[n(0)]
    pub manifest: Position,
    #[n(1)]
    pub urgency: Urgency,
    #[n(2)]
    pub margin: i32,
    #[n(3)]
    pub airtime: Duration,
}

impl Findings {
    pub fn harm(&self) -> Option<Redundancy> {
        wire::decode(&self.harm).ok()
    }
}

/// Changes when the manifest itself is moved.
pub(super) fn mark_of(manifest: &Manifest) -> u32 {
    u128::from_le_bytes(Digest::of(&cbor::encode(&manifest.stored)).0) as u32
}

impl SegmentSurvey {
    pub fn take_due(&mut self, manifest: Position) -> Option<Due> {
        self.due.remove(&manifest)
    }

    /// A survey that outlasts the leader's patience goes on. If it finds all well, the next has little to ask. If not, the
    /// next gives its findings.
    pub async fn run_to_the_end(
        mut own: OwnedMutexGuard<Self>,
        node: Node,
        order: Order,
    ) -> crate::Result<Result<Findings, BTreeSet<Position>>> {
        if let Some(findings) = own.unheard.take() {
            return Ok(Ok(findings));
        }
        let (done, outcome) = oneshot::channel();
        node.clone().spawn_for_request(async move {
            if let Err(Ok(findings)) = done.send(own.run(&node, order).await) {
                // Boxes may have failed since, so these findings confirm nothing.
                let unread = own.heads.keys().copied().collect();
                own.unheard = Some(Findings { unread, ..findings }).filter(|it| !it.mends.is_empty());
            }
        });
        outcome.await.map_err(crate::Error::unavailable)
    }

    /// Fails with the manifests whose heads it lacks.
    async fn run(&mut self, node: &Node, order: Order) -> Result<Findings, BTreeSet<Position>> {
        let Order { s, away, manifests, heads, far_tables } = order;
        self.heads.extend(heads.into_iter().map(|it| (it.id, it)));
        self.heads.retain(|id, it| manifests.get(id) == Some(&mark_of(it)));
        self.keepers.retain(|id, _| manifests.contains_key(id));
        if self.heads.len() < manifests.len() {
            return Err(manifests.into_keys().filter(|id| !self.heads.contains_key(id)).collect());
        }
        let mut unread = Vec::new();
        let new = Vec::from_iter(self.heads.values().filter(|it| !self.keepers.contains_key(&it.id)));
        for group in new.chunks(MANIFESTS_AT_ONCE_MAX) {
            for (manifest, objects) in read(node, group, &mut unread).await {
                let keepers = objects.iter().flat_map(|(_, it)| &it.placement.keepers).map(|it| it.node);
                self.keepers.insert(manifest.id, keepers.collect());
            }
        }
        loop {
            if let Some(findings) = self.survey(node, s, &far_tables, &away, unread.clone()).await {
                return Ok(findings);
            }
        }
    }

    /// `None` if it must be done again.
    async fn survey(
        &mut self,
        node: &Node,
        s: u8,
        far_tables: &BTreeSet<String>,
        away: &BTreeMap<NodeId, Duration>,
        mut unread: Vec<Position>,
    ) -> Option<Findings> {
        let (grid, length) = (node.link.grid(), |node| away.get(&node).copied().unwrap_or_default());
        let keepers =
            BTreeSet::from_iter(self.keepers.values().flatten().copied().filter(|it| grid.members.contains_key(it)));
        // The leader has just had each look at its disk.
        let generations = node.vault.roll_call_of(keepers.iter().copied(), Look::Memory).await;
        let away = keepers.into_iter().filter(|it| !generations.contains_key(it)).map(|it| (it, length(it))).collect();
        let objects = self.heads.values().map(|it| it.objects as usize).sum();
        let extent = Extent {
            objects,
            position: self.heads.keys().next_back().map_or(0, |last| last + 1),
            far_tables: far_tables.clone(),
        };
        let mut survey = Survey::begin(&node.vault, s, extent, std::mem::take(&mut self.confirmed), generations, &away);
        let (mut harm, mut mends, mut due) =
            (Redundancy { margin: s.into(), ..Redundancy::default() }, Vec::new(), BTreeMap::new());
        let mut needed = BTreeSet::new();
        let changed = self.heads.range(survey.since()..).map(|(_, manifest)| manifest);
        let changed = Vec::from_iter(changed.filter(|it| self.keepers.contains_key(&it.id)));
        for group in changed.chunks(MANIFESTS_AT_ONCE_MAX) {
            let (mut page, mut listed) = (Vec::new(), Vec::new());
            for (manifest, objects) in read(node, group, &mut unread).await {
                listed.push((manifest, BTreeSet::from_iter(objects.iter().map(|(_, it)| it.id))));
                page.extend(objects);
            }
            let mut shortfalls = survey.check(page, length).await;
            for it in shortfalls.iter().filter(|it| it.is_exposed) {
                let own = harm.note_exposed(&it.owner, it.margin, it.is_lost, &grid);
                harm.count(own);
                needed.extend(it.keepers());
            }
            shortfalls.iter().filter(|it| it.is_unspread).for_each(|it| harm.note_unspread(&it.owner));
            for (manifest, ids) in listed {
                let own = shortfalls.extract_if(.., |it| ids.contains(&it.object.id)).collect();
                if let Some((mend, objects)) = plan(node, manifest, own) {
                    mends.push(mend);
                    due.insert(manifest.id, (manifest.clone(), objects));
                }
            }
        }
        if !unread.is_empty() {
            survey.note_left_out();
        }
        let is_complete;
        ((self.confirmed, is_complete), self.due) = (survey.end(), due);
        is_complete.then(|| Findings { harm: wire::encode(&harm).into(), mends, unread, needed: Some(needed) })
    }
}

/// Adds those that it cannot read to `unread`.
async fn read<'a>(
    node: &Node,
    group: &[&'a Manifest],
    unread: &mut Vec<Position>,
) -> Vec<(&'a Manifest, Vec<(Owner, Object)>)> {
    let (all, mut read) = (join_all(Vec::from_iter(group.iter().map(|it| objects_of(node, it)))).await, Vec::new());
    for (&manifest, objects) in group.iter().zip(all) {
        match objects {
            Some(objects) => read.push((manifest, objects)),
            None => unread.push(manifest.id),
        }
    }
    read
}

async fn objects_of(node: &Node, manifest: &Manifest) -> Option<Vec<(Owner, Object)>> {
    let (sealed, table) = (node.catalog.manifests().open(manifest).await.ok()?, manifest.table.clone());
    Some(node.cpu.brief(move || sealed.objects(&table).map(|(owner, it)| (owner.into(), it)).collect()).await)
}

/// The most urgent objects. Equals come in another order each time, so that one which fails keeps no other waiting.
fn plan(node: &Node, manifest: &Manifest, shortfalls: Vec<Shortfall>) -> Option<(Mend, Short)> {
    let mut due =
        Vec::from_iter(shortfalls.into_iter().filter_map(|it| Some((it.repair?, it.margin, (it.object, it.far)))));
    due.sort_by_cached_key(|&((urgency, _), margin, _)| (urgency, margin < 0, margin, node.catalog.context.random()));
    let &((urgency, _), margin, _) = due.first()?;
    let (mut mend, mut objects) =
        (Mend { manifest: manifest.id, urgency, margin, airtime: Duration::ZERO }, Vec::new());
    for ((_, lost), _, (object, far)) in due.into_iter().take_while(|it| it.0.0 == urgency) {
        if mend.airtime < MEND_AIRTIME_MAX {
            mend.airtime += super::repair::airtime(node, Some(manifest.segment()), &object);
            objects.push((object, far, lost));
        }
    }
    Some((mend, objects))
}
