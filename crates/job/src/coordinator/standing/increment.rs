//! Has every share take in some new files. The coordinator talks to one delegate in each cell, which sees to the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use xorcast_model::engine::Slots;
use xorcast_model::{NodeId, Shuffle};
use xorcast_net::Class;

use super::shares::Share;
use super::spreading::Located;
use crate::attempts::{Attempt, Finish, Race, delegation};
use crate::batches::Dealing;
use crate::coordinator::outline::Outlined;
use crate::coordinator::registry::Phase;
use crate::coordinator::timeline::Timeline;
use crate::protocol::*;
use crate::worker::Shared;

/// With more new input for each share, slow pings alone decide nothing.
const PINGED_BYTES_MAX: u64 = 3 << 20;

pub struct Increment<'a> {
    pub worker: &'a Shared,
    /// Of the new files.
    pub outlined: Arc<Outlined>,
    pub history: &'a Outlined,
    pub is_round: bool,
    /// These five are as in [`Terms`].
    pub has_stand_ins: bool,
    pub shuffle: Option<Shuffle>,
    pub maps_once: bool,
    pub foreign_share: Option<f64>,
    pub bundles: bool,
    pub are_results_large: bool,
    pub oldest_generation: u32,
}

/// The boxes that one delegate speaks for: a cell that has new files, or owners, or both.
struct Crew {
    members: Vec<NodeId>,
    /// Of the new files.
    cell: Option<u16>,
    shares: Vec<usize>,
}

impl Increment<'_> {
    /// For each share, the box that has done it and its task, unless none could. It adds to `bundles`.
    pub async fn run(
        &self,
        shares: &[Share],
        bundles: &mut Vec<Located>,
        timeline: &mut Timeline<'_>,
    ) -> Outcome<Vec<Option<(NodeId, WaveId, Updated)>>> {
        let link = &self.worker.env.link;
        let _published = self.worker.registry.publish(self.outlined.clone());
        self.worker.registry.touch(self.outlined.job, self.history);
        let attempt = self.worker.registry.next_attempt(link, self.outlined.key());
        timeline.enter(Phase::Shuffle);
        let (crews, terms, mut numbers) = (self.crews(shares), self.terms(shares), 0..);
        let race =
            Race::in_turn(link, crews.iter().map(|crew| delegation(link, &crew.members)).collect(), terms.pings());
        let ask = |Attempt { work, node }, _: &_| {
            let Crew { members, cell, shares: own } = &crews[work];
            let manifest = cell.map(|cell| (cell, self.outlined.manifests[usize::from(cell)].clone()));
            let order = UpdateCell {
                introduction: Introduce { coordinator: link.id(), spec: self.outlined.spec.clone(), manifest },
                members: members.clone(),
                id: WaveId { attempt, number: numbers.next().expect("there is no last one") },
                shares: own.iter().map(|&index| self.order(index, &shares[index])).collect(),
                terms,
            };
            async move { call(link, node, Class::Control, &order).await }
        };
        let Finish { done, mishaps } = race.run(ask).await?;
        timeline.note_mishaps(&link.grid(), mishaps, "delegates_moved");

        let mut updates: Vec<_> = shares.iter().map(|_| None).collect();
        for (crew, (delegate, answer)) in crews.iter().zip(done).filter_map(|(crew, done)| Some((crew, done?))) {
            timeline.note_mishaps(&link.grid(), answer.mishaps, "tasks_moved");
            timeline.add_bytes("shuffle_sent", answer.load.sent_bytes);
            timeline.add_bytes("shuffle_delivered", answer.load.delivered_bytes);
            if let Some(summary) = answer.bundle {
                let outputs = answer.shares.iter().map(|done| done.as_ref().map(|(_, updated)| &updated.output));
                let bundled =
                    crew.shares.iter().zip(outputs).filter(|it| matches!(it.1, Some(ShareOutput::Bundled { .. })));
                let ranges = bundled.flat_map(|(&index, _)| shares[index].ranges.clone()).collect();
                bundles.push(Located { summary, delegate, members: crew.members.clone(), ranges });
            }
            for (&index, done) in crew.shares.iter().zip(answer.shares) {
                done.iter().for_each(|(_, updated)| timeline.add_task(&updated.traffic));
                updates[index] = done.map(|(node, updated)| (node, WaveId { attempt, number: index as u32 }, updated));
            }
        }
        Ok(updates)
    }

    /// A share goes with the first cell that its owner is in.
    fn crews(&self, shares: &[Share]) -> Vec<Crew> {
        let crew = |members: &[NodeId], cell| Crew { members: members.to_vec(), cell, shares: Vec::new() };
        let new = (0..).zip(&self.outlined.cells).map(|(cell, it)| crew(&it.cell.members, Some(cell)));
        let mut crews = Vec::from_iter(new.chain(self.history.cells.iter().map(|it| crew(&it.cell.members, None))));
        let mut homes = BTreeMap::new();
        for (place, crew) in crews.iter().enumerate().rev() {
            homes.extend(crew.members.iter().map(|&node| (node, place)));
        }
        for (index, share) in shares.iter().enumerate() {
            let home = *homes.entry(share.owner).or_insert_with(|| {
                crews.push(crew(&[share.owner], None));
                crews.len() - 1
            });
            crews[home].shares.push(index);
        }
        crews.retain(|crew| !crew.members.is_empty() && (crew.cell.is_some() || !crew.shares.is_empty()));
        crews
    }

    fn terms(&self, shares: &[Share]) -> Terms {
        let new_bytes = self.outlined.input_bytes();
        Terms {
            shuffle: self.shuffle,
            growth: new_bytes as f64 / self.history.input_bytes().max(1) as f64,
            oldest_generation: self.oldest_generation,
            early_slots: self.early_slots(),
            maps_once: self.maps_once,
            foreign_share: self.foreign_share,
            bundles: self.bundles,
            is_overhearing: self.history.standing.as_ref().is_some_and(|it| !it.topics.is_empty()),
            has_stand_ins: self.has_stand_ins,
            is_patient: self.is_round || self.are_results_large,
            is_large: new_bytes > PINGED_BYTES_MAX * shares.len() as u64,
        }
    }

    /// New rows of the slots that the history has too are mostly late ones, and few.
    fn early_slots(&self) -> Slots {
        let is_overheard = self.outlined.cells[0].dealing == Dealing::Overheard;
        let standing =
            self.history.standing.iter().filter(|it| it.has_slots && is_overheard && !self.are_results_large);
        standing.flat_map(|it| &it.layer_slots).fold(0, |all, slots| all | slots)
    }

    fn order(&self, index: usize, share: &Share) -> ShareOrder {
        let reduce = match (self.are_results_large, self.is_round) {
            (true, true) => Reduce::Nothing,
            (true, false) => Reduce::Whole,
            (false, _) => Reduce::Touched { and: if share.results.is_some() { share.stale_slots } else { Slots::MAX } },
        };
        let (ranges, follows) = (share.ranges.clone(), share.tasks.clone());
        let results = share.results.as_ref().filter(|_| self.bundles).cloned();
        ShareOrder { number: index as u32, owner: share.owner, ranges, follows, bytes: share.bytes, reduce, results }
    }
}
